//! Arrays as PostgreSQL writes them in CSV, such as `{a,"b c",NULL}`.

use serde_json::Value;

/// The elements of an array of one dimension, as strings and nulls. `None` for any other text. If they `are_booleans`,
/// `t` and `f` become those.
pub(super) fn elements(text: &str, are_booleans: bool) -> Option<Vec<Value>> {
    let (mut rest, mut elements) = (text.strip_prefix('{')?.strip_suffix('}')?.trim(), Vec::new());
    while !rest.is_empty() {
        if !elements.is_empty() {
            rest = rest.strip_prefix(',')?.trim_start();
        }
        let (element, after) = match rest.strip_prefix('"') {
            Some(quoted) => unquote(quoted)?,
            None => bare(rest, are_booleans)?,
        };
        elements.push(element);
        rest = after.trim_start();
    }
    Some(elements)
}

/// The element without quotes that `text` starts with, and what follows it.
fn bare(text: &str, is_boolean: bool) -> Option<(Value, &str)> {
    let (word, after) = text.split_at(text.find([',', '{', '}', '"', '\\']).unwrap_or(text.len()));
    let element = match word.trim_end() {
        "" => return None,
        word if word.eq_ignore_ascii_case("null") => Value::Null,
        word @ ("t" | "f") if is_boolean => Value::Bool(word == "t"),
        word => word.into(),
    };
    Some((element, after))
}

/// The element up to the closing quote, and what follows that.
fn unquote(text: &str) -> Option<(Value, &str)> {
    let (mut letters, mut element) = (text.chars(), String::new());
    loop {
        match letters.next()? {
            '"' => return Some((element.into(), letters.as_str())),
            '\\' => element.push(letters.next()?),
            letter => element.push(letter),
        }
    }
}
