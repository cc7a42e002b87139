//! The greatest counts or sums in two scans, if the winners stand out.
//!
//! The first totals buckets of groups. No group exceeds its bucket, so the second makes only the groups of the best
//! buckets. If the last of its winners beats every other bucket, they are the winners of all.

use super::{Source, finish, hash};
use arrow_array::{
    Array, RecordBatch,
    cast::AsArray,
    types::{Float64Type, Int64Type},
};
use baton_types::{
    ColumnType, QueryError, Value,
    scan::{Aggregate, Expr, Filter, Function, Order, Output, Scan, Top},
};
use std::ops::Bound;

const MAX_BUCKET_BITS: u32 = 20;
/// Leaves room for several lanes.
const BYTES_PER_BUCKET: usize = 512;
/// One bucket in this many is read again.
const KEPT: u64 = 256;
/// Covers the rounding of sums of doubles.
const SLACK: f64 = 1.0 + 1e-6;

/// Aggregates for a bucket: the rows that could put a group first by making it null, and the most that any can reach.
fn bound_of(Aggregate { function, filter }: &Aggregate, nulls_first: bool) -> Option<[Aggregate; 2]> {
    let rows_if = |filter| Aggregate { function: Function::Rows, filter };
    let and = |other| Filter::All(vec![filter.clone(), other]);
    let never = rows_if(Filter::Any(Vec::new()));
    let Function::Sum(value) = function else {
        let counts = matches!(function, Function::Rows | Function::Count(_) | Function::CountDistinct(_));
        return counts.then(|| [never, rows_if(filter.clone())]);
    };
    let (zero, double) = match value.kind() {
        ColumnType::Double => (Value::Double(0.0), value.clone()),
        _ => (Value::Long(0), Expr::ToDouble(Box::new(value.clone()))),
    };
    // NaN counts as positive, and so does one of the two infinities that add up to it.
    let positive = Filter::Range(value.clone(), Bound::Excluded(zero), Bound::Unbounded);
    let adds = and(Filter::Not(Box::new(Filter::IsNull(value.clone()))));
    let voids = if nulls_first { rows_if(Filter::Not(Box::new(adds))) } else { never };
    Some([voids, Aggregate { function: Function::Sum(double), filter: and(positive) }])
}

/// `None` for null.
fn number(result: &RecordBatch, column: usize, row: usize) -> Option<f64> {
    let array = Some(result.column(column)).filter(|array| array.is_valid(row))?;
    let long = array.as_primitive_opt::<Int64Type>().map(|longs| longs.value(row) as f64);
    Some(long.unwrap_or_else(|| array.as_primitive::<Float64Type>().value(row)))
}

/// `None` if the scan is not of this kind, or its winners do not stand out.
pub(super) async fn answer(
    source: &impl Source,
    scan: &Scan,
    memory: usize,
) -> Result<Option<RecordBatch>, QueryError> {
    let (Output::Groups { keys, aggregates }, Some(top)) = (&scan.output, &scan.top) else { return Ok(None) };
    let bits = (memory / BYTES_PER_BUCKET).max(1).ilog2().min(MAX_BUCKET_BITS);
    let kept = (1 << bits) / KEPT;
    let (Some(order), Some(limit @ 1..)) = (top.order.first().filter(|it| it.descending), top.limit) else {
        return Ok(None);
    };
    let ranked = order.column.checked_sub(keys.len()).filter(|_| limit <= kept && !keys.is_empty());
    let Some(bound) = ranked.and_then(|it| bound_of(&aggregates[it], order.nulls_first)) else { return Ok(None) };

    let greatest = [1, 2].map(|column| Order { column, descending: true, nulls_first: false });
    let output = Output::Groups { keys: vec![hash(keys, bits)], aggregates: bound.into() };
    let top = Some(Top { order: greatest.into(), limit: Some(kept + 1) });
    let buckets = finish(source, Scan { filter: scan.filter.clone(), output, top, sieve: None }, memory).await?;
    let (kept, total) = (kept as usize, |row| number(&buckets, 2, row).unwrap_or(0.0));
    let others = (buckets.num_rows() > kept).then(|| match number(&buckets, 1, kept) {
        Some(0.0) => total(kept) * SLACK,
        _ => f64::INFINITY,
    });
    if others.is_some_and(|others| !others.is_finite()) {
        return Ok(None);
    }

    let best = buckets.column(0).as_primitive::<Int64Type>().values().iter().take(kept);
    let mut best: Vec<_> = best.map(|&bucket| Value::Long(bucket)).collect();
    best.sort();
    let filter = Filter::All(vec![scan.filter.clone(), Filter::In(hash(keys, bits), best)]);
    let result = finish(source, Scan { filter, ..scan.clone() }, memory).await?;
    let beats = |others: f64| {
        let last = || number(&result, order.column, result.num_rows() - 1);
        result.num_rows() as u64 == limit && last().map_or(order.nulls_first, |last| last > others || last.is_nan())
    };
    Ok(others.is_none_or(beats).then_some(result))
}
