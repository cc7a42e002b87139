//! Answers a group-by that has a small limit but no order, without making all its groups.
//!
//! Any groups will do, but each must be whole. So the keys of a few rows are read first, and the scan is then kept to the
//! rows that have those.

use crate::gather::Reader;
use arrow_array::RecordBatch;
use baton_scan::values_of;
use baton_types::{
    Intervals, Value,
    scan::{Expr, Filter, Output, Scan, Top},
};
use std::{collections::BTreeSet, sync::Arc};

/// With a higher limit, the lists of several keys could let many more groups through.
const MAX_GROUPS: u64 = 1_000;
/// Neighbouring rows often share a group, so this many are read for each, and so many more.
const ROWS_PER_GROUP: u64 = 4;
const SPARE_ROWS: u64 = 512;

/// The result of the reader's scan, which has too many groups to be read whole. `None` if it must make them all.
pub(crate) async fn answer(reader: &Reader<'_>, intervals: &Intervals) -> Option<RecordBatch> {
    let Scan {
        output: Output::Groups { keys, .. }, top: Some(Top { order, limit: Some(limit @ 1..=MAX_GROUPS) }), ..
    } = &**reader.scan
    else {
        return None;
    };
    if !order.is_empty() || keys.is_empty() || keys.iter().any(|key| key.as_column().is_none()) {
        return None;
    }
    let top = Some(Top { order: Vec::new(), limit: Some(limit * ROWS_PER_GROUP + SPARE_ROWS) });
    let rows =
        read(reader, Scan { output: Output::Rows(keys.clone()), top, ..Scan::clone(reader.scan) }, intervals).await?;
    let columns: Vec<_> = rows.columns().iter().zip(keys).map(|(column, key)| values_of(column, key.kind())).collect();
    let groups: BTreeSet<Vec<_>> =
        (0..rows.num_rows()).map(|row| columns.iter().map(|it| &it[row]).collect()).collect();
    let groups = Vec::from_iter(groups);
    read(reader, narrowed(reader.scan, keys, groups.get(..*limit as usize)?), intervals).await
}

/// Reads another scan of the same table, and counts its work as the reader's.
async fn read(reader: &Reader<'_>, scan: Scan, intervals: &Intervals) -> Option<RecordBatch> {
    let scan = Arc::new(scan);
    let other = reader.for_scan(&scan);
    *other.trace.lock() = std::mem::take(&mut *reader.trace.lock());
    let rows = other.answer(intervals).await;
    *reader.trace.lock() = other.trace.into_inner();
    rows.ok()
}

/// The scan of these groups, and perhaps of some others that combine their keys.
fn narrowed(scan: &Scan, keys: &[Expr], groups: &[Vec<&Value>]) -> Scan {
    let is_listed = |(column, key): (usize, &Expr)| {
        let mut values: BTreeSet<_> = groups.iter().map(|group| group[column].clone()).collect();
        let is_null = values.remove(&Value::Null).then(|| Filter::IsNull(key.clone()));
        Filter::Any([Filter::In(key.clone(), values.into_iter().collect())].into_iter().chain(is_null).collect())
    };
    let mut narrowed = scan.clone();
    let conditions = match &mut narrowed.filter {
        Filter::Restricted { conditions, .. } => &mut **conditions,
        all => all,
    };
    *conditions = Filter::All(
        conditions.conjuncts().into_iter().cloned().chain(keys.iter().enumerate().map(is_listed)).collect(),
    );
    narrowed
}
