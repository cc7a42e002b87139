//! Takes canonical text apart without parsing what is skipped.

use crate::{ColumnType, Value};
use std::borrow::Cow;

pub const NULL: &str = "null";

/// The length of the string at the start of `text`, with its quotes.
pub(super) fn string_length(text: &[u8]) -> usize {
    let mut at = 1;
    while at < text.len() {
        match text[at] {
            b'"' => return at + 1,
            b'\\' => at += 2,
            _ => at += 1,
        }
    }
    text.len()
}

/// The scalars, names and marks of `text`, in order. None is empty.
pub(super) fn tokens(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let length = match text.bytes().next()? {
            b'"' => string_length(text.as_bytes()),
            b'[' | b']' | b'{' | b'}' | b',' | b':' => 1,
            _ => text.find([',', ']', '}']).unwrap_or(text.len()),
        };
        let (token, rest) = text.split_at(length);
        text = rest;
        Some(token)
    })
}

/// Splits `text` at its first `separator` that is outside all strings, arrays and objects.
fn split_at_first(text: &str, separator: u8) -> (&str, &str) {
    let bytes = text.as_bytes();
    let mut at = 0;
    let mut depth = 0_usize;
    while at < bytes.len() {
        match bytes[at] {
            b'"' => at += string_length(&bytes[at..]) - 1,
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            byte if byte == separator && depth == 0 => return (&text[..at], &text[at + 1..]),
            _ => {}
        }
        at += 1;
    }
    (text, "")
}

fn items(text: &str, open: char, close: char) -> Option<impl Iterator<Item = &str> + Clone> {
    let mut rest = text.strip_prefix(open)?.strip_suffix(close)?;
    Some(std::iter::from_fn(move || {
        if rest.is_empty() {
            return None;
        }
        let (item, after) = split_at_first(rest, b',');
        rest = after;
        Some(item)
    }))
}

/// The text of each element. `None` if it is not an array.
pub fn elements(text: &str) -> Option<impl Iterator<Item = &str> + Clone> {
    items(text, '[', ']')
}

/// The text of each member's name, with its quotes, and of its value. `None` if it is not an object.
pub fn members(text: &str) -> Option<impl Iterator<Item = (&str, &str)> + Clone> {
    Some(items(text, '{', '}')?.map(|member| split_at_first(member, b':')))
}

/// A string's characters, or how a number or a boolean is written. `None` for null, an array or an object.
pub fn scalar_text(text: &str) -> Option<Cow<'_, str>> {
    match text.as_bytes().first()? {
        b'n' | b'[' | b'{' => None,
        b'"' if text.contains('\\') => serde_json::from_str(text).ok().map(Cow::Owned),
        b'"' => text[1..].strip_suffix('"').map(Cow::Borrowed),
        _ => Some(Cow::Borrowed(text)),
    }
}

/// A [`scalar_text`] as a double. True is 1 and false 0.
pub fn to_double(scalar: &str) -> Option<f64> {
    match scalar {
        "true" => Some(1.0),
        "false" => Some(0.0),
        "NaN" => Some(f64::NAN),
        "Infinity" => Some(f64::INFINITY),
        "-Infinity" => Some(f64::NEG_INFINITY),
        // Adding zero makes a negative zero positive.
        _ => scalar.parse::<f64>().ok().filter(|double| double.is_finite()).map(|double| double + 0.0),
    }
}

/// A [`scalar_text`] as a long, without its fraction. `None` if it is no number, or is out of range.
pub fn to_long(scalar: &str) -> Option<i64> {
    let fits = |double: &f64| double.abs() < i64::MAX as f64;
    scalar.parse().ok().or_else(|| to_double(scalar).filter(fits).map(|double| double as i64))
}

/// A [`scalar_text`] as a boolean. It must be one, or be 1 or 0.
pub fn to_boolean(scalar: &str) -> Option<bool> {
    match scalar {
        "true" | "1" => Some(true),
        "false" | "0" => Some(false),
        _ => None,
    }
}

/// Canonical text as a scalar of this type. It is null if it cannot be read as one.
pub fn to_value(text: &str, kind: ColumnType) -> Value {
    let value = scalar_text(text).and_then(|scalar| match kind {
        ColumnType::Long => to_long(&scalar).map(Value::Long),
        ColumnType::Double => to_double(&scalar).map(Value::Double),
        ColumnType::Boolean => to_boolean(&scalar).map(Value::Boolean),
        _ => Some(Value::String(scalar.into_owned())),
    });
    value.unwrap_or(Value::Null)
}
