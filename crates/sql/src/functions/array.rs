//! Functions of arrays, which they take and give as [canonical text](json). [`crate::typing::nested`] turns a query's calls
//! into these. Equal elements have equal text, or are given as their keys, so most need not know the elements' type.

use super::scalar::{Call, Definition, check_length, define};
use crate::error::invalid;
use baton_types::{
    ColumnType::{self, Boolean, Long, String as Text},
    Value, json,
};
use datafusion::error::Result;
use std::{collections::HashSet, fmt::Write};

/// A list with no more bytes than this is searched from its start, which is faster than hashing its elements.
const SHORT_LIST_BYTES: usize = 128;

pub const FUNCTIONS: &[Definition] = &[
    // The arguments of `array_of` are the elements' canonical text, and may be null.
    define("array_of", &[Text], 0..=usize::MAX, Text, |c| {
        array((0..c.count()).map(|place| c.optional_text(place).unwrap_or(json::NULL)))
    }),
    define("array_length", &[Text], 1..=1, Long, |c| Ok(Value::Long(elements(c.text(0)).count() as i64))),
    // The canonical text of the element at an offset.
    define("array_element", &[Text, Long], 2..=2, Text, |c| {
        let element = usize::try_from(c.long(1)).ok().and_then(|offset| elements(c.text(0)).nth(offset));
        Ok(super::json::unless_null(element))
    }),
    define("array_contains", &[Text, Text], 2..=2, Boolean, |c| {
        // Most often one element is wanted, and one pass finds it.
        let (mut wanted, mut rest) = (elements(c.text(1)), elements(c.text(1)).skip(1));
        Ok(Value::Boolean(match (wanted.next(), rest.next()) {
            (Some(only), None) => elements(c.text(0)).any(|element| element == only),
            _ => elements(c.text(1)).all(membership(c.text(0))),
        }))
    }),
    define("array_overlap", &[Text, Text], 2..=2, Boolean, |c| {
        Ok(Value::Boolean(elements(c.text(0)).any(membership(c.text(1)))))
    }),
    // The offset of the first element that is in the second array.
    define("array_first_match", &[Text, Text], 2..=2, Long, |c| {
        Ok(elements(c.text(0)).position(membership(c.text(1))).map_or(Value::Null, |it| Value::Long(it as i64)))
    }),
    define("array_concat", &[Text, Text], 2..=2, Text, |c| array(elements(c.text(0)).chain(elements(c.text(1))))),
    define("array_slice", &[Text, Long, Long], 2..=3, Text, slice),
    define("array_to_string", &[Text, Text], 2..=2, Text, join),
    define("mv_filter_only", &[Text, Text], 2..=2, Text, |c| filter(c, true)),
    define("mv_filter_none", &[Text, Text], 2..=2, Text, |c| filter(c, false)),
    // The elements of all the arrays in an array. It is null if they all are.
    define("array_flatten", &[Text], 1..=1, Text, |c| {
        let arrays = elements(c.text(0));
        if arrays.clone().all(|it| it == json::NULL) { Ok(Value::Null) } else { array(arrays.flat_map(elements)) }
    }),
    // The second argument of the next four functions names the elements' type.
    define("array_convert", &[Text, Text], 2..=2, Text, convert),
    define("array_cast", &[Text, Text], 2..=2, Text, cast),
    define("array_sort_key", &[Text, Text], 2..=2, Text, |c| {
        let kind = element_type(c)?;
        let key: String = elements(c.text(0)).map(|element| sort_key(element, kind)).collect();
        Ok(Value::String(key))
    }),
    define("array_sorted_set", &[Text, Text], 2..=2, Text, |c| {
        let (kind, mut all) = (element_type(c)?, Vec::from_iter(elements(c.text(0))));
        all.sort_by_cached_key(|element| sort_key(element, kind));
        let mut seen = HashSet::new();
        all.retain(|element| seen.insert(json::equality_key(element)));
        array(all)
    }),
];

fn elements(array: &str) -> impl Iterator<Item = &str> + Clone {
    json::elements(array).into_iter().flatten()
}

pub fn array(elements: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Value> {
    let text = json::array(elements);
    check_length(text.len()).map(|()| Value::String(text))
}

/// Tells whether an element is in `list`, in a time that does not grow with the list.
fn membership(list: &str) -> impl Fn(&str) -> bool {
    let hashed: Option<HashSet<&str>> = (list.len() > SHORT_LIST_BYTES).then(|| elements(list).collect());
    move |element| hashed.as_ref().map_or_else(|| elements(list).any(|it| it == element), |all| all.contains(element))
}

fn element_type(call: &Call) -> Result<ColumnType> {
    let mut kinds = ColumnType::STORED.into_iter().chain([ColumnType::Json]);
    kinds.find(|kind| kind.name() == call.text(1)).ok_or_else(|| invalid("there is no such type of element"))
}

/// As in Druid, a slice that ends after the array is filled with nulls, and one that starts outside it is null.
fn slice(call: &Call) -> Result<Value> {
    let length = elements(call.text(0)).count() as i64;
    let (start, end) = (call.long(1), call.optional_long(2).unwrap_or(length));
    if !(0..=length.min(end)).contains(&start) {
        return Ok(Value::Null);
    }
    check_length((end - start) as usize)?;
    let filled = elements(call.text(0)).chain(std::iter::repeat(json::NULL));
    array(filled.take(end as usize).skip(start as usize))
}

/// As in Druid, a null element is written as `null`, unless it is the only one.
fn join(call: &Call) -> Result<Value> {
    if elements(call.text(0)).eq([json::NULL]) {
        return Ok(Value::Null);
    }
    let mut joined = String::new();
    for (place, element) in elements(call.text(0)).enumerate() {
        joined += if place > 0 { call.text(1) } else { "" };
        joined += &json::scalar_text(element).unwrap_or(element.into());
        check_length(joined.len())?;
    }
    Ok(Value::String(joined))
}

/// Keeps the elements of the first array that are in the second (`keep_listed`), or those that are not. The result is
/// null if no element is left.
fn filter(call: &Call, keep_listed: bool) -> Result<Value> {
    let is_listed = membership(call.text(1));
    let mut kept = elements(call.text(0)).filter(|element| is_listed(element) == keep_listed).peekable();
    if kept.peek().is_some() { array(kept) } else { Ok(Value::Null) }
}

/// Any JSON value as an array of scalars. An element that does not convert becomes null, and a scalar an array of one.
fn convert(call: &Call) -> Result<Value> {
    let (text, kind) = (call.text(0), element_type(call)?);
    let converted = |element| json::of_scalar(&json::to_value(element, kind));
    match json::elements(text) {
        Some(elements) => array(elements.map(converted)),
        None if json::scalar_text(text).is_some() => array([converted(text)]),
        None => Ok(Value::Null),
    }
}

/// Like [`convert`], but fails on what does not convert.
fn cast(call: &Call) -> Result<Value> {
    let (text, kind) = (call.text(0), element_type(call)?);
    let misfits = |element: &&str| *element != json::NULL && json::to_value(element, kind) == Value::Null;
    match json::elements(text).map_or_else(|| Some(text).filter(misfits), |mut all| all.find(misfits)) {
        Some(misfit) => Err(invalid(format!("{misfit:.200} is not a {kind}; TRY_CAST gives null instead"))),
        None => convert(call),
    }
}

/// Returns a string that sorts as the element does, with null first. No key is a prefix of another, so the concatenated
/// keys of an array's elements sort as the array does.
fn sort_key(element: &str, kind: ColumnType) -> String {
    let value = match kind {
        ColumnType::Json if element != json::NULL => Value::String(element.into()),
        _ => json::to_value(element, kind),
    };
    let mut key = String::from(if value == Value::Null { "0" } else { "1" });
    let bits = match value {
        Value::Null => return key,
        Value::String(text) => return key + &text.replace('\0', "\0\x01") + "\0\0",
        Value::Boolean(boolean) => return key + if boolean { "1" } else { "0" },
        Value::Long(long) => long,
        Value::Double(double) if double < 0.0 => double.to_bits() as i64 ^ i64::MAX,
        Value::Double(double) => double.to_bits() as i64,
    };
    write!(key, "{:016x}", bits ^ i64::MIN).expect("a string takes all");
    key
}
