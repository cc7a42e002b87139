//! The functions that make, combine and read single sketches. Here a sketch is its Base64, and a null is the empty set.

use super::scalar::{Argument, Call, Definition, define};
use crate::error::invalid;
use baton_types::{
    ColumnType::{Double, Long, String as Text},
    Value,
    datasketch::{
        BadSketch, Item, SetOperation,
        SketchKind::{self, Hll, Theta},
        SketchUnion, theta_operation,
    },
};
use datafusion::error::{DataFusionError, Result};
use serde_json::{Value as Json, json};

const MANY: usize = 1_000;

pub const FUNCTIONS: &[Definition] = &[
    define("to_theta", &[Text], 1..=1, Text, |c| of_value(c, Theta, |it| Item::Text(it))).taking_any_type(0..1),
    define("to_hll", &[Text], 1..=1, Text, |c| of_value(c, Hll, |it| Item::Text(it))).taking_any_type(0..1),
    define("to_hll_utf8", &[Text], 1..=1, Text, |c| of_value(c, Hll, |it| Item::Utf8(it))).taking_any_type(0..1),
    define("to_theta_of_json", &[Text], 1..=1, Text, |c| of_document(c, Theta, |it| Item::Text(it))),
    define("to_hll_of_json", &[Text], 1..=1, Text, |c| of_document(c, Hll, |it| Item::Text(it))),
    define("to_hll_utf8_of_json", &[Text], 1..=1, Text, |c| of_document(c, Hll, |it| Item::Utf8(it))),
    define("checked_theta", &[Text], 1..=1, Text, |c| sketch(Theta.checked_text(c.text(0).as_bytes()))),
    define("checked_hll", &[Text], 1..=1, Text, |c| sketch(Hll.checked_text(c.text(0).as_bytes()))),
    define("theta_sketch_union", &[Text], 1..=MANY, Text, |c| {
        Ok(Value::String(united(c, Theta, MANY)?.to_text(Theta)))
    })
    .taking_nulls(),
    define("hll_sketch_union", &[Text], 1..=MANY, Text, |c| Ok(Value::String(united(c, Hll, MANY)?.to_text(Hll))))
        .taking_nulls(),
    define("theta_sketch_intersect", &[Text], 1..=MANY, Text, |c| combined(c, SetOperation::Intersection))
        .taking_nulls(),
    define("theta_sketch_not", &[Text], 1..=MANY, Text, |c| combined(c, SetOperation::Difference)).taking_nulls(),
    define("theta_sketch_estimate", &[Text], 1..=1, Double, |c| Ok(Value::Double(united(c, Theta, 1)?.estimate())))
        .taking_nulls(),
    define("hll_sketch_estimate", &[Text, Long], 1..=2, Double, |c| {
        let estimate = united(c, Hll, 1)?.estimate();
        Ok(Value::Double(if c.long(1) == 0 { estimate } else { estimate.round() }))
    })
    .taking_nulls(),
    define("theta_sketch_estimate_with_error_bounds", &[Text, Long], 2..=2, Text, |c| {
        let [estimate, low, high] = with_bounds(c, Theta)?;
        let members = json!({"estimate": estimate, "highBound": high, "lowBound": low, "numStdDev": deviations(c)});
        Ok(Value::String(members.to_string()))
    })
    .taking_nulls(),
    define("hll_sketch_estimate_with_error_bounds", &[Text, Long], 1..=2, Text, |c| {
        Ok(Value::String(json!(with_bounds(c, Hll)?).to_string()))
    })
    .taking_nulls(),
];

pub fn defines(name: &str) -> bool {
    FUNCTIONS.iter().any(|it| it.names == name)
}

/// The kind of sketch that the function of this name gives, if it gives one.
pub fn kind_given_by(name: &str) -> Option<SketchKind> {
    let kind = if name.contains("theta") { Theta } else { Hll };
    (!name.contains("estimate") && defines(name)).then_some(kind)
}

/// The function that checks that a text is a sketch.
pub fn checked(kind: SketchKind) -> &'static str {
    if kind == Theta { "checked_theta" } else { "checked_hll" }
}

/// The function that makes a sketch of an array or a JSON value.
pub fn of_json(kind: SketchKind) -> &'static str {
    if kind == Theta { "to_theta_of_json" } else { "to_hll_of_json" }
}

/// For a function that makes a sketch of a scalar, the one that does the same for an array or a JSON value.
pub fn for_json(name: &str) -> Option<&'static str> {
    FUNCTIONS.iter().map(|it| it.names).find(|it| it.strip_suffix("_of_json") == Some(name))
}

fn refusal(bad: BadSketch) -> DataFusionError {
    invalid(bad.to_string())
}

fn sketch(text: Result<String, BadSketch>) -> Result<Value> {
    text.map(Value::String).map_err(refusal)
}

fn of_value(call: &Call, kind: SketchKind, of_text: fn(&[u8]) -> Item) -> Result<Value> {
    let mut union = SketchUnion::default();
    match call.argument(0) {
        Some(Argument::Long(long)) => union.add(kind, Item::Long(long)),
        Some(Argument::Double(double)) => union.add(kind, Item::Double(double)),
        Some(Argument::Text(text)) => union.add(kind, of_text(text.as_bytes())),
        Some(Argument::Null) | None => {}
    }
    Ok(Value::String(union.to_text(kind)))
}

/// As Druid hashes a field of an event: a scalar by its own type, and each element of an array as text.
fn of_document(call: &Call, kind: SketchKind, of_text: fn(&[u8]) -> Item) -> Result<Value> {
    let unfit = || invalid("a sketch is made of a string, a number, or an array of strings or whole numbers");
    let mut union = SketchUnion::default();
    match serde_json::from_str(call.text(0)).map_err(|_| unfit())? {
        Json::Null => return Ok(Value::Null),
        Json::String(text) => union.add(kind, of_text(text.as_bytes())),
        Json::Number(number) if let Some(long) = number.as_i64() => union.add(kind, Item::Long(long)),
        Json::Number(number) if number.is_f64() => {
            union.add(kind, Item::Double(call.text(0).parse().map_err(|_| unfit())?))
        }
        Json::Array(elements) => {
            for element in elements {
                match element {
                    Json::Null => {}
                    Json::String(text) => union.add(kind, of_text(text.as_bytes())),
                    Json::Number(whole) if !whole.is_f64() => union.add(kind, of_text(whole.to_string().as_bytes())),
                    _ => return Err(unfit()),
                }
            }
        }
        _ => return Err(unfit()),
    }
    Ok(Value::String(union.to_text(kind)))
}

/// The union of the first arguments, of which there are at most `count`.
fn united(call: &Call, kind: SketchKind, count: usize) -> Result<SketchUnion> {
    let mut union = SketchUnion::default();
    let mut sketches = (0..call.count().min(count)).filter_map(|place| call.optional_text(place));
    sketches.try_for_each(|text| union.add_text(kind, text.as_bytes())).map_err(refusal)?;
    Ok(union)
}

fn combined(call: &Call, operation: SetOperation) -> Result<Value> {
    sketch(theta_operation(operation, (0..call.count()).map(|place| call.optional_text(place))))
}

fn deviations(call: &Call) -> i64 {
    call.optional_long(1).unwrap_or(1)
}

/// The estimate, and its lower and upper bound.
fn with_bounds(call: &Call, kind: SketchKind) -> Result<[f64; 3]> {
    let union = united(call, kind, 1)?;
    let [low, high] = union
        .bounds(deviations(call))
        .ok_or_else(|| invalid("a sketch's bounds are at 1, 2 or 3 standard deviations"))?;
    Ok([union.estimate(), low, high])
}
