//! Numeric functions: arithmetic on longs that fails instead of wrapping around, bitwise operations, square roots, and
//! the `HUMAN_READABLE_*` formats.

use super::scalar::{Call, Definition, define};
use crate::error::invalid;
use baton_types::{
    ColumnType::{Double, Long, String, Timestamp},
    Interval, Value,
    scan::Operator,
};
use datafusion::{
    arrow::{array::AsArray, datatypes::Float64Type},
    error::Result,
    logical_expr::Operator as Sql,
};
use std::sync::Arc;

/// The arithmetic operators: DataFusion's operator, our function that checks it for overflow on longs, and the scan's
/// operator.
pub const CHECKED: [(Sql, &str, Operator); 5] = [
    (Sql::Plus, "add", Operator::Add),
    (Sql::Minus, "subtract", Operator::Subtract),
    (Sql::Multiply, "multiply", Operator::Multiply),
    (Sql::Divide, "divide", Operator::Divide),
    (Sql::Modulo, "remainder", Operator::Remainder),
];

/// Passes on a divisor, and fails if it is zero.
pub const NONZERO: &str = "nonzero_divisor";
/// A long times a second and divided by a third, made whole as the [function](super::WHOLE) does that the fourth argument names.
pub const ROUNDED_RATIO: &str = "rounded_ratio";
/// The milliseconds that a count of seconds stands for.
pub const WHOLE_MILLIS: &str = "whole_millis";
/// The time that is a count times a unit of milliseconds after 1970, rounded by `floor` or `ceil`. Beyond all times it is the nearest.
pub const TIME_OF_COUNT: &str = "time_of_count";

const BY_ZERO: &str = "division by zero; SAFE_DIVIDE gives null instead";

const fn binary(name: &'static str, body: fn(&Call) -> Result<Value>) -> Definition {
    define(name, &[Long, Long], 2..=2, Long, body)
}

const fn readable(name: &'static str, body: fn(&Call) -> Result<Value>) -> Definition {
    define(name, &[Double, Long], 1..=2, String, body)
}

pub const FUNCTIONS: &[Definition] = &[
    binary("add", |c| checked(c, "+", i64::checked_add)),
    binary("subtract", |c| checked(c, "-", i64::checked_sub)),
    binary("multiply", |c| checked(c, "*", i64::checked_mul)),
    binary("divide", |c| checked(c, "/", i64::checked_div)),
    binary("remainder", |c| checked(c, "%", |a, b| (b != 0).then(|| a.wrapping_rem(b)))),
    define(NONZERO, &[Double], 1..=1, Double, |c| match c.double(0) {
        0.0 => Err(invalid(BY_ZERO)),
        divisor => Ok(Value::Double(divisor)),
    }),
    define(WHOLE_MILLIS, &[Double], 1..=1, Long, |c| match (c.double(0) * 1e3).round() {
        millis if millis.abs() < i64::MAX as f64 => Ok(Value::Long(millis as i64)),
        _ => Err(invalid(format!("{} seconds overflow a 64-bit count of milliseconds", c.double(0)))),
    }),
    define(TIME_OF_COUNT, &[Double, Double, String], 3..=3, Timestamp, |c| {
        let millis = c.double(0) * c.double(1);
        let whole = match c.text(2) {
            _ if millis.is_nan() => f64::INFINITY,
            // A smaller fraction is only the error of the product.
            _ if (millis - millis.round()).abs() <= 2.0 * f64::EPSILON * millis.abs() => millis.round(),
            "floor" => millis.floor(),
            _ => millis.ceil(),
        };
        Ok(Value::Long((whole as i64).clamp(Interval::ALL.from - 1, Interval::ALL.to)))
    }),
    define(ROUNDED_RATIO, &[Long, Long, Long, String], 4..=4, Long, rounded_ratio),
    binary("bitwise_and", |c| Ok(Value::Long(c.long(0) & c.long(1)))),
    binary("bitwise_or", |c| Ok(Value::Long(c.long(0) | c.long(1)))),
    binary("bitwise_xor", |c| Ok(Value::Long(c.long(0) ^ c.long(1)))),
    binary("bitwise_shift_left", |c| Ok(Value::Long(c.long(0).wrapping_shl(c.long(1) as u32)))),
    binary("bitwise_shift_right", |c| Ok(Value::Long(c.long(0).wrapping_shr(c.long(1) as u32)))),
    define("bitwise_complement", &[Long], 1..=1, Long, |c| Ok(Value::Long(!c.long(0)))),
    define("bitwise_convert_double_to_long_bits", &[Double], 1..=1, Long, |c| {
        Ok(Value::Long(c.double(0).to_bits() as i64))
    }),
    define("bitwise_convert_long_bits_to_double", &[Long], 1..=1, Double, |c| {
        Ok(Value::Double(f64::from_bits(c.long(0) as u64)))
    }),
    define("sqrt", &[Double], 1..=1, Double, |c| Ok(Value::Double(c.double(0).sqrt())))
        .with_array_form(|doubles| Arc::new(doubles.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::sqrt))),
    define("logarithm", &[Double, Double], 2..=2, Double, |c| Ok(Value::Double(logarithm(c.double(0), c.double(1))))),
    define("width_bucket", &[Double, Double, Double, Long], 4..=4, Long, width_bucket),
    readable("human_readable_binary_byte_format", |c| scaled(c, 1024.0, "iB", " B")),
    readable("human_readable_decimal_byte_format", |c| scaled(c, 1000.0, "B", " B")),
    readable("human_readable_decimal_format", |c| scaled(c, 1000.0, "", "")),
];

fn rounded_ratio(call: &Call) -> Result<Value> {
    let [long, factor, divisor] = [0, 1, 2].map(|place| i128::from(call.long(place)));
    let (dividend, divisor) = (long * factor * divisor.signum(), divisor.abs());
    let whole = dividend.checked_div(divisor).ok_or_else(|| invalid(BY_ZERO))?;
    let rest = dividend % divisor;
    let goes_outwards = match call.text(3) {
        "floor" => rest < 0,
        "ceil" => rest > 0,
        "round" => 2 * rest.abs() >= divisor,
        _ => false,
    };
    let rounded = i64::try_from(whole + if goes_outwards { rest.signum() } else { 0 });
    rounded.map(Value::Long).map_err(|_| invalid(format!("{dividend} / {divisor} overflows a 64-bit integer")))
}

/// The quotient of two logarithms can miss a whole number by a little, so a power of the base is recognised.
fn logarithm(base: f64, number: f64) -> f64 {
    let quotient = number.ln() / base.ln();
    let whole = quotient.round();
    if (quotient - whole).abs() < 1e-9 && base.powf(whole) == number { whole } else { quotient }
}

/// Which of so many equal buckets between two bounds has a number, from 1. The first bound is in the first bucket.
fn width_bucket(call: &Call) -> Result<Value> {
    let (number, first, last, count) = (call.double(0), call.double(1), call.double(2), call.long(3));
    if !(1..i32::MAX.into()).contains(&count) || first == last || !(last - first).is_finite() || number.is_nan() {
        return Err(invalid("WIDTH_BUCKET takes a number, two finite bounds that differ, and a positive count"));
    }
    let (number, first, last) = if first < last { (number, first, last) } else { (-number, -first, -last) };
    // Multiplying first keeps a whole number that lies on a bucket's edge out of the bucket before.
    let (offset, width) = (number - first, last - first);
    let before =
        Some(offset * count as f64 / width).filter(|it| it.is_finite()).unwrap_or(offset / width * count as f64);
    Ok(Value::Long(match number {
        _ if number < first => 0,
        _ if number >= last => count + 1,
        _ => (before as i64 + 1).min(count),
    }))
}

fn checked(call: &Call, sign: &str, operation: fn(i64, i64) -> Option<i64>) -> Result<Value> {
    let (left, right) = (call.long(0), call.long(1));
    operation(left, right).map(Value::Long).ok_or_else(|| match right {
        0 => invalid(BY_ZERO),
        _ => invalid(format!("{left} {sign} {right} overflows a 64-bit integer; cast to DOUBLE first")),
    })
}

fn scaled(call: &Call, base: f64, unit: &str, plain_unit: &str) -> Result<Value> {
    let digits @ 0..=3 = call.optional_long(1).unwrap_or(2) else {
        return Err(invalid("the precision must be 0 to 3"));
    };
    let mut number = call.double(0).trunc();
    let mut text = format!("{number}{plain_unit}");
    for prefix in "KMGTPE".chars() {
        if number.abs() >= base {
            number /= base;
            text = format!("{number:.0$} {prefix}{unit}", digits as usize);
        }
    }
    Ok(Value::String(text))
}
