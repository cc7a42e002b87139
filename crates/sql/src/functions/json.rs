//! Functions of JSON values, which they take and give as [canonical text](json). [`crate::typing::nested`] turns a query's calls
//! into these. A JSON null that would be a whole result is SQL's null instead.

use super::{
    array::array,
    scalar::{Call, Definition, check_length, define},
};
use crate::{
    error::{invalid, spend},
    pushdown::corrects_unusual_values,
};
use baton_types::{
    ColumnType::{self, Boolean, Double, Long, String as Text},
    Value,
    json::{self, Path, Step},
};
use datafusion::error::Result;
use std::collections::BTreeMap;

/// No stored or parsed value is nested so deeply. It bounds the stack and the time that it takes to list paths.
const MAX_PATH_STEPS: usize = 256;

/// Passes on a JSON scalar's text that is to be read as a time.
pub const TIME_TEXT: &str = "json_time_text";

/// Passes on a path that a query has computed, unless it has syntax that we lack.
pub const CHECKED_PATH: &str = "json_checked_path";

/// `PARSE_JSON` and `TRY_PARSE_JSON`. They give what a `json` column stores for the same text.
const PARSE: &str = "parse_exact_json";
const TRY_PARSE: &str = "try_parse_exact_json";

/// The function that `PARSE_JSON` is in the plan that is being made.
pub fn parser() -> &'static str {
    if corrects_unusual_values() { PARSE } else { "parse_json" }
}

/// The same for `TRY_PARSE_JSON`.
pub fn lenient_parser() -> &'static str {
    if corrects_unusual_values() { TRY_PARSE } else { "try_parse_json" }
}

/// These take what `JSON_VALUE` gives. See [`crate::typing`].
pub const SCALAR_EQUALITY_KEY: &str = "json_scalar_equality_key";
pub const SCALAR_SORT_KEY: &str = "json_scalar_sort_key";
/// The reverse of [`SCALAR_SORT_KEY`].
pub const SCALAR_OF_SORT_KEY: &str = "json_scalar_of_sort_key";
/// Gives -1, 0 or 1 as its first string is less than its second, equal or greater. Two numbers go by their values.
pub const SCALAR_COMPARISON: &str = "json_scalar_comparison";
/// As [`SCALAR_COMPARISON`], but fails where [`SCALAR_SORT_KEY`] would put the two otherwise.
pub const SCALAR_SORTED_COMPARISON: &str = "json_scalar_sorted_comparison";
/// Passes on a scalar that can only be ordered as text, unless it is a number.
pub const SCALAR_UNLESS_NUMBER: &str = "json_scalar_unless_number";

fn parse(text: &str) -> Result<Option<String>, json::Mismatch> {
    let canonical = |text: &str| json::canonical(text.as_bytes(), ColumnType::Json);
    let rounded = canonical(text)?;
    json::quote_long_numbers(text).map_or(Ok(rounded), |quoted| canonical(&quoted))
}

/// Makes `1` equal `1.0`. A spelling that no stored number has, such as `1.10` or `007`, is a string's, and equals only itself.
fn scalar_equality_key(scalar: &str) -> String {
    let is_number = scalar.parse::<f64>().is_ok()
        && json::canonical(scalar.as_bytes(), ColumnType::Json).is_ok_and(|it| it.as_deref() == Some(scalar));
    if is_number { json::equality_key(scalar) } else { scalar.into() }
}

/// A text that sorts as the number does, with all its digits: its sign as 0, 1 or 2, its magnitude, and then the digits.
fn number_sort_key(scalar: &str) -> Option<String> {
    /// It exceeds any magnitude, so that all have the same width and no sign.
    const MIDDLE: i64 = 5_000_000_000;
    let unsigned = scalar.strip_prefix('-').unwrap_or(scalar);
    scalar.parse::<f64>().ok().filter(|it| it.is_finite() && unsigned.starts_with(|it: char| it.is_ascii_digit()))?;
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let digits = digits.trim_start_matches('0');
    let magnitude = digits.len() as i64 - fraction.len() as i64 + i64::from(exponent.parse::<i32>().ok()?);
    Some(match digits.trim_end_matches('0') {
        "" => "1".into(),
        digits if unsigned == scalar => format!("2{}{digits}", MIDDLE + magnitude),
        digits => {
            let reversed: String = digits.bytes().map(|digit| char::from(b'0' + b'9' - digit)).collect();
            format!("0{}{reversed}~", MIDDLE - magnitude)
        }
    })
}

fn compare_scalars(left: &str, right: &str) -> std::cmp::Ordering {
    let keys = number_sort_key(left).and_then(|left| Some((left, number_sort_key(right)?)));
    keys.map_or_else(|| left.cmp(right), |(left, right)| left.cmp(&right))
}

/// No one order has both 9 before 10 and `'10' < '1a' < '9'`, so a sort and a comparison cannot always agree.
fn compare_scalars_as_sorted(call: &Call) -> Result<Value> {
    let (left, right) = (call.text(0), call.text(1));
    let order = compare_scalars(left, right);
    let agrees = match (number_sort_key(left).is_some(), number_sort_key(right).is_some()) {
        (true, true) => order.is_ne() || scalar_equality_key(left) == scalar_equality_key(right),
        (true, false) => order.is_lt(),
        (false, true) => order.is_gt(),
        (false, false) => true,
    };
    if !agrees {
        return Err(invalid(format!(
            "ORDER BY and a comparison would put the JSON values '{left:.100}' and '{right:.100}' in different orders; \
             add RETURNING VARCHAR to both JSON_VALUEs for the order of text, or RETURNING DOUBLE for that of numbers"
        )));
    }
    Ok(Value::Long(order as i64))
}

/// The refusal of a path for which [`Path::has_unsupported_syntax`] holds.
pub fn unsupported_path(text: &str) -> String {
    format!(
        "a path has no methods, filters, wildcards or operators; if {text:?} has such a name, write it like $['a name']"
    )
}

/// A path that differs by row comes with its JSON value. It passes if that has such a member, since `JSON_PATHS` gives such paths.
fn checked_path(call: &Call) -> Result<Value> {
    let path = call.text(0);
    if Path::has_unsupported_syntax(path) {
        let is_member = match call.optional_text(1) {
            Some(text) => find(call, text, 0)?.is_some(),
            None => call.count() > 1,
        };
        if !is_member {
            return Err(invalid(unsupported_path(&format!("{path:.200}"))));
        }
    }
    Ok(Value::String(path.into()))
}

/// A number may well be a time, so null would be wrong. But its unit is not known.
fn time_text(call: &Call) -> Result<Value> {
    let text = call.text(0);
    if text.parse::<f64>().is_ok_and(f64::is_finite) {
        return Err(invalid(format!(
            "{text:.200} is a number, not a time; use RETURNING BIGINT and MILLIS_TO_TIMESTAMP"
        )));
    }
    Ok(Value::String(text.into()))
}

pub const FUNCTIONS: &[Definition] = &[
    define(json::VALUE_FUNCTION, &[Text, Text], 2..=2, Text, |c| {
        Ok(found(c)?.and_then(json::scalar_text).map_or(Value::Null, |text| Value::String(text.into_owned())))
    }),
    define(TIME_TEXT, &[Text], 1..=1, Text, time_text),
    define(CHECKED_PATH, &[Text, Text], 1..=2, Text, checked_path),
    define("json_query", &[Text, Text], 2..=2, Text, |c| Ok(unless_null(found(c)?))),
    define("json_query_array", &[Text, Text], 2..=2, Text, |c| match found(c)? {
        Some(other) if other != json::NULL && json::elements(other).is_none() => array([other]),
        array => Ok(unless_null(array)),
    }),
    define("json_keys", &[Text, Text], 2..=2, Text, keys),
    define("json_paths", &[Text], 1..=1, Text, |c| {
        let mut paths = Vec::new();
        list_paths(c.text(0), &mut Path::default(), &mut paths, &mut 0)?;
        array(paths)
    }),
    // The arguments of `json_object` alternate between a member's name and the canonical text of its value.
    define("json_object", &[Text], 0..=usize::MAX, Text, object),
    define("json_merge", &[Text], 1..=usize::MAX, Text, merge_all),
    define(PARSE, &[Text], 1..=1, Text, |c| stored(parse(c.text(0)).map_err(|it| invalid(it.to_string()))?)),
    define(TRY_PARSE, &[Text], 1..=1, Text, |c| stored(parse(c.text(0)).unwrap_or(None))),
    define(SCALAR_EQUALITY_KEY, &[Text], 1..=1, Text, |c| Ok(Value::String(scalar_equality_key(c.text(0))))),
    define(SCALAR_SORT_KEY, &[Text], 1..=1, Text, |c| {
        Ok(Value::String(format!("{} {}", number_sort_key(c.text(0)).as_deref().unwrap_or("3"), c.text(0))))
    }),
    define(SCALAR_OF_SORT_KEY, &[Text], 1..=1, Text, |c| {
        Ok(Value::String(c.text(0).split_once(' ').unwrap_or_default().1.into()))
    }),
    define(SCALAR_COMPARISON, &[Text, Text], 2..=2, Long, |c| {
        Ok(Value::Long(compare_scalars(c.text(0), c.text(1)) as i64))
    }),
    define(SCALAR_SORTED_COMPARISON, &[Text, Text], 2..=2, Long, compare_scalars_as_sorted),
    define(SCALAR_UNLESS_NUMBER, &[Text], 1..=1, Text, |c| match number_sort_key(c.text(0)) {
        Some(_) => Err(invalid("with DISTINCT, an aggregate orders a JSON_VALUE's numbers only if it has RETURNING")),
        None => Ok(Value::String(c.text(0).into())),
    }),
    // These two round long numbers. They are what 0.4.0 has stored.
    define("parse_json", &[Text], 1..=1, Text, |c| {
        stored(json::canonical(c.text(0).as_bytes(), ColumnType::Json).map_err(|it| invalid(it.to_string()))?)
    }),
    define("try_parse_json", &[Text], 1..=1, Text, |c| {
        stored(json::canonical(c.text(0).as_bytes(), ColumnType::Json).unwrap_or(None))
    }),
    define(json::SORT_KEY_FUNCTION, &[Text], 1..=1, Text, |c| Ok(Value::String(json::sort_key(c.text(0))))),
    define(json::EQUALITY_KEY_FUNCTION, &[Text], 1..=1, Text, |c| Ok(Value::String(json::equality_key(c.text(0))))),
    define("string_to_json", &[Text], 1..=1, Text, |c| stored(Some(quoted(c.text(0))))),
    define("double_to_json", &[Double], 1..=1, Text, |c| stored(Some(json::of_scalar(&Value::Double(c.double(0)))))),
    // These take what JSON_VALUE gives, and make null of what does not convert.
    define(
        json::LONG_FUNCTION,
        &[Text],
        1..=1,
        Long,
        |c| Ok(json::to_long(c.text(0)).map_or(Value::Null, Value::Long)),
    ),
    define(json::DOUBLE_FUNCTION, &[Text], 1..=1, Double, |c| {
        Ok(json::to_double(c.text(0)).map_or(Value::Null, Value::Double))
    }),
    define(json::BOOLEAN_DIGIT_FUNCTION, &[Text], 1..=1, Text, |c| {
        let digits = match c.text(0) {
            "true" => "1",
            "false" => "0",
            other => other,
        };
        Ok(Value::String(digits.into()))
    }),
    define("as_boolean", &[Text], 1..=1, Boolean, |c| {
        Ok(json::to_boolean(c.text(0)).map_or(Value::Null, Value::Boolean))
    }),
];

pub fn unless_null(text: Option<&str>) -> Value {
    text.filter(|text| *text != json::NULL).map_or(Value::Null, |text| Value::String(text.into()))
}

pub fn quoted(text: &str) -> String {
    json::of_scalar(&Value::String(text.into()))
}

fn stored(text: Option<String>) -> Result<Value> {
    text.map_or(Ok(Value::Null), |text| check_length(text.len()).map(|()| Value::String(text)))
}

/// Returns the JSON value in the call's first argument at the path in its second.
fn found<'a>(call: &'a Call) -> Result<Option<&'a str>> {
    find(call, call.text(0), 1)
}

/// Returns the JSON value in `text` at the path that is the call's argument at `place`.
fn find<'a>(call: &Call, text: &'a str, place: usize) -> Result<Option<&'a str>> {
    let path = call.parsed(place, |path| path.parse::<Path>().map_err(|bad| invalid(bad.to_string())))?;
    // Each step of the path may read the whole document again, so the work budget is charged for every step.
    spend(text.len() * path.0.len().min(MAX_PATH_STEPS))?;
    Ok(path.find(text))
}

/// An array's keys are its offsets.
fn keys(call: &Call) -> Result<Value> {
    let text = found(call)?.unwrap_or(json::NULL);
    match (json::members(text), json::elements(text)) {
        (Some(members), _) => array(members.map(|(name, _)| name)),
        (_, Some(elements)) => array((0..elements.count()).map(|offset| format!("\"{offset}\""))),
        _ => Ok(Value::Null),
    }
}

/// As in Druid, an array of scalars has one path, and an empty object none.
fn list_paths(text: &str, path: &mut Path, paths: &mut Vec<String>, bytes: &mut usize) -> Result<()> {
    spend(text.len())?;
    let is_scalar = |text: &str| !text.starts_with(['{', '[']);
    let children: Vec<_> = match (json::members(text), json::elements(text)) {
        _ if path.0.len() == MAX_PATH_STEPS => return Err(invalid("a JSON value is nested too deeply")),
        (Some(members), _) => members.map(|(name, value)| (Step::Member(name.into()), value)).collect(),
        (_, Some(elements)) if !elements.clone().all(is_scalar) => (0..).map(Step::Element).zip(elements).collect(),
        _ => {
            paths.push(quoted(&path.to_string()));
            *bytes += paths[paths.len() - 1].len();
            return check_length(*bytes);
        }
    };
    for (step, child) in children {
        path.0.push(step);
        list_paths(child, path, paths, bytes)?;
        path.0.pop();
    }
    Ok(())
}

fn object(call: &Call) -> Result<Value> {
    let mut members = BTreeMap::new();
    for place in (0..call.count()).step_by(2) {
        let name = quoted(call.optional_text(place).ok_or_else(|| invalid("a key of JSON_OBJECT is null"))?);
        members.insert(name[1..name.len() - 1].to_owned(), call.optional_text(place + 1).unwrap_or(json::NULL));
    }
    let members: Vec<_> = members.iter().map(|(name, value)| format!("\"{name}\":{value}")).collect();
    stored(Some(format!("{{{}}}", members.join(","))))
}

/// Merges the JSON arguments from left to right, so later values win. Arguments that are SQL nulls are skipped.
fn merge_all(call: &Call) -> Result<Value> {
    let mut merged = json::NULL.to_owned();
    for text in (0..call.count()).filter_map(|place| call.optional_text(place)) {
        let earlier = std::mem::take(&mut merged);
        merge(&earlier, text, &mut merged)?;
        check_length(merged.len())?;
    }
    Ok(unless_null(Some(&merged)))
}

/// Appends the merger of two values. Objects are merged member by member, and arrays are put end to end. It works on
/// their texts, since a tree of small objects takes 80 times their size.
fn merge(earlier: &str, later: &str, merged: &mut String) -> Result<()> {
    spend(earlier.len() + later.len())?;
    if let (Some(earlier), Some(later)) = (json::members(earlier), json::members(later)) {
        // Canonical text has its members in the order of their names, without the quotes.
        let (mut earlier, mut later) = (earlier.peekable(), later.peekable());
        let mut separator = "";
        merged.push('{');
        while let Some(name) =
            [earlier.peek(), later.peek()].into_iter().flatten().map(|it| it.0).min_by_key(|it| &it[..it.len() - 1])
        {
            merged.extend([std::mem::replace(&mut separator, ","), name, ":"]);
            match (earlier.next_if(|it| it.0 == name), later.next_if(|it| it.0 == name)) {
                (Some((_, earlier)), Some((_, later))) => merge(earlier, later, merged)?,
                (earlier, later) => merged.extend(earlier.or(later).map(|(_, value)| value)),
            }
        }
        merged.push('}');
    } else if let (Some(earlier), Some(later)) = (json::elements(earlier), json::elements(later)) {
        *merged += &json::array(earlier.chain(later));
    } else {
        *merged += later;
    }
    Ok(())
}
