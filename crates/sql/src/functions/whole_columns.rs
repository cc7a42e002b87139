//! Computes arithmetic on longs, and shifts and buckets of times, for whole columns. A row at a time they take about 50 ns, which is
//! more than a join or a window does. Whatever could fail is left to the function's own definition, which has the messages.

use super::time::Effect;
use baton_types::Interval;
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, TimestampMillisecondArray},
        compute::kernels::numeric,
        datatypes::TimestampMillisecondType,
    },
    logical_expr::ColumnarValue,
    physical_expr_common::datum,
};
use std::sync::Arc;

pub fn arithmetic(name: &str, arguments: &[ColumnarValue]) -> Option<ColumnarValue> {
    let checked = match name {
        "add" => numeric::add,
        "subtract" => numeric::sub,
        "multiply" => numeric::mul,
        "divide" => numeric::div,
        "remainder" => numeric::rem,
        _ => return None,
    };
    datum::apply(&arguments[0], &arguments[1], checked).ok()
}

pub fn of_times(effect: Effect, times: &ArrayRef) -> Option<ColumnarValue> {
    let (times, mut are_usual) = (times.as_primitive_opt::<TimestampMillisecondType>()?, true);
    let usual = times.values().iter().map(|&time| {
        are_usual &= Interval::ALL.contains(time);
        time.clamp(Interval::ALL.from, Interval::ALL.to)
    });
    let results: Vec<_> = match effect {
        Effect::Shift(by) if by.checked_abs()? <= Interval::ALL.length() => usual.map(|time| time + by).collect(),
        Effect::Floor(grain) => {
            let mut bucket = grain.bucket(0);
            let floor = |time| {
                if !bucket.contains(time) {
                    bucket = grain.bucket(time);
                }
                bucket.from
            };
            usual.map(floor).collect()
        }
        _ => return None,
    };
    let results = TimestampMillisecondArray::new(results.into(), times.nulls().cloned());
    are_usual.then(|| ColumnarValue::Array(Arc::new(results)))
}
