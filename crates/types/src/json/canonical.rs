//! Makes canonical text, in one pass and without building a tree.

use super::{NULL, array, elements, scalar_text};
use crate::{ColumnType, Value, convert};
use serde::{
    Deserializer, Serialize,
    de::{DeserializeSeed, MapAccess, SeqAccess, Visitor},
};
use std::{borrow::Cow, fmt, ops::Range};

/// Below this size every whole number is exactly a double.
const MAX_EXACT_DOUBLE: u64 = 1 << 53;

/// Why a value does not fit an array or a `json` column.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Mismatch {
    #[error("malformed JSON: {0}")]
    Malformed(String),
    #[error("element {position} is not a {wanted}")]
    Element { position: usize, wanted: ColumnType },
}

/// What a column of this type stores for some JSON text. `None` is null.
pub fn canonical(json: &[u8], kind: ColumnType) -> Result<Option<String>, Mismatch> {
    let mut from = serde_json::Deserializer::from_slice(json);
    let text = canonical_of(&mut from, kind)?;
    from.end().map(|()| text).map_err(malformed)
}

/// What a column of this type stores for any value that describes itself, such as a `&serde_json::Value`.
///
/// An array's elements are converted where that loses nothing, and a lone scalar is an array of one.
pub fn canonical_of<'de>(from: impl Deserializer<'de>, kind: ColumnType) -> Result<Option<String>, Mismatch> {
    let mut bytes = Vec::new();
    Writer(&mut bytes).deserialize(from).map_err(malformed)?;
    let text = String::from_utf8(bytes).map_err(malformed)?;
    if text == NULL {
        return Ok(None);
    }
    let Some(wanted) = kind.element() else { return Ok(Some(text)) };
    let convert = |(position, element)| convert_element(element, wanted).ok_or(Mismatch::Element { position, wanted });
    let converted: Result<Vec<_>, _> = match elements(&text) {
        Some(elements) => elements.enumerate().map(convert).collect(),
        None => convert((0, text.as_str())).map(|only| vec![only]),
    };
    Ok(Some(array(converted?)))
}

fn malformed(error: impl fmt::Display) -> Mismatch {
    Mismatch::Malformed(error.to_string())
}

/// The canonical text of a scalar as one of another type. `None` if that would lose anything.
fn convert_element(element: &str, wanted: ColumnType) -> Option<Cow<'_, str>> {
    if element == NULL || (wanted == ColumnType::String && element.starts_with('"')) {
        return Some(element.into());
    }
    let scalar = scalar_text(element)?;
    let value = match wanted {
        ColumnType::Long => {
            // A number with a point or an exponent has been a double, which may have lost a large one's last digits.
            let is_exact = |long: &i64| {
                element.starts_with('"') || !element.contains(['.', 'e']) || long.unsigned_abs() < MAX_EXACT_DOUBLE
            };
            Value::Long(convert::long(&scalar).ok().filter(is_exact)?)
        }
        ColumnType::Double if ["NaN", "Infinity", "-Infinity"].contains(&&*scalar) => return Some(element.into()),
        ColumnType::Double => Value::Double(convert::double(&scalar).ok()?),
        ColumnType::Boolean => Value::Boolean(convert::boolean(&scalar).ok()?),
        ColumnType::String => Value::String(scalar.into_owned()),
        _ => return None,
    };
    Some(of_scalar(&value).into())
}

/// The canonical text of a scalar. JSON has no numbers for NaN and the infinities, so those are strings, as in replies.
pub fn of_scalar(value: &Value) -> String {
    match value {
        Value::Null => NULL.into(),
        Value::Boolean(boolean) => boolean.to_string(),
        Value::Long(long) => long.to_string(),
        Value::Double(double) if double.is_nan() => r#""NaN""#.into(),
        Value::Double(f64::INFINITY) => r#""Infinity""#.into(),
        Value::Double(f64::NEG_INFINITY) => r#""-Infinity""#.into(),
        // Adding zero makes a negative zero positive.
        Value::Double(double) => format!("{:?}", double + 0.0),
        Value::String(text) => serde_json::to_string(text).expect("any string can be written"),
    }
}

/// A serde visitor that appends the canonical text of the value that it is shown.
struct Writer<'a>(&'a mut Vec<u8>);

impl Writer<'_> {
    fn scalar<E: serde::de::Error>(self, value: impl Serialize) -> Result<(), E> {
        serde_json::to_writer(self.0, &value).map_err(E::custom)
    }
}

impl<'de> DeserializeSeed<'de> for Writer<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<(), D::Error> {
        from.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Writer<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a JSON value")
    }

    fn visit_unit<E: serde::de::Error>(self) -> Result<(), E> {
        self.scalar(())
    }

    fn visit_bool<E: serde::de::Error>(self, value: bool) -> Result<(), E> {
        self.scalar(value)
    }

    fn visit_i64<E: serde::de::Error>(self, value: i64) -> Result<(), E> {
        self.scalar(value)
    }

    fn visit_u64<E: serde::de::Error>(self, value: u64) -> Result<(), E> {
        self.scalar(value)
    }

    fn visit_f64<E: serde::de::Error>(self, value: f64) -> Result<(), E> {
        self.0.extend_from_slice(of_scalar(&Value::Double(value)).as_bytes());
        Ok(())
    }

    fn visit_str<E: serde::de::Error>(self, value: &str) -> Result<(), E> {
        self.scalar(value)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        self.0.push(b'[');
        while elements.next_element_seed(Writer(self.0))?.is_some() {
            self.0.push(b',');
        }
        close(self.0, b']');
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut from: A) -> Result<(), A::Error> {
        /// Where a member's name is, without its quotes, and where all of it is, with the comma after it.
        struct Member {
            name: Range<usize>,
            whole: Range<usize>,
        }
        let out = self.0;
        out.push(b'{');
        let first = out.len();
        let mut members = Vec::new();
        let mut start = first;
        while from.next_key_seed(Writer(out))?.is_some() {
            let name = start + 1..out.len() - 1;
            out.push(b':');
            from.next_value_seed(Writer(out))?;
            out.push(b',');
            members.push(Member { name, whole: start..out.len() });
            start = out.len();
        }
        let name = |member: &Member| &out[member.name.clone()];
        if !members.is_sorted_by(|a, b| name(a) < name(b)) {
            // Of a name that is given twice, the last value is kept.
            members.reverse();
            members.sort_by_key(name);
            members.dedup_by(|a, b| name(a) == name(b));
            let end = out.len();
            members.into_iter().for_each(|member| out.extend_from_within(member.whole));
            out.drain(first..end);
        }
        close(out, b'}');
        Ok(())
    }
}

/// Ends an array or an object whose every item was followed by a comma.
fn close(out: &mut Vec<u8>, bracket: u8) {
    out.pop_if(|last| *last == b',');
    out.push(bracket);
}
