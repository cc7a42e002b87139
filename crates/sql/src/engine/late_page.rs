//! Finds a late page of rows that are ordered by time, without reading the rows before it.
//!
//! A scan would have to keep all that an `OFFSET` skips. Counts by day, and then by shorter buckets, tell in which bucket the
//! page starts, and how many rows lie before that. See journal/tools-cliffs.md.

use crate::plan::QueryPlan;
use baton_types::{
    Grain, Interval, Millis, QueryError, Snapshot, TableScan,
    scan::{Aggregate, Expr, Filter, Function, Order, Output, Scan, Top},
    time::{DAY, MINUTE, SECOND},
};
use datafusion::{
    arrow::{
        array::AsArray,
        datatypes::{Int64Type, TimestampMillisecondType},
    },
    logical_expr::{LogicalPlan, SkipType},
};
use std::sync::Arc;

/// Keeping so many rows takes about as long as one count.
const MANY_SKIPPED: u64 = 10_000;
/// Each divides the one before into at most 1,440 buckets.
const BUCKETS: [Millis; 4] = [DAY, MINUTE, SECOND, 1];

/// A scan whose rows are the last of those that a projection's scan gives.
pub(super) struct LatePage {
    pub scan: TableScan,
    /// How many rows it leaves out at the start.
    pub skipped: usize,
}

impl LatePage {
    /// The rows that the plan skips, and whether the latest come first, if it is worth looking for a late page of `scan`.
    pub fn wanted_by(plan: &QueryPlan, scan: &TableScan) -> Option<(u64, bool)> {
        let LogicalPlan::Limit(limit) = plan.logical.inputs().into_iter().next().filter(|_| plan.is_projection)? else {
            return None;
        };
        let (Ok(SkipType::Literal(offset)), Output::Rows(values)) = (limit.get_skip_type(), &scan.scan.output) else {
            return None;
        };
        let first = scan.scan.top.as_ref()?.order.first()?;
        let is_late = offset as u64 >= MANY_SKIPPED && scan.stages.is_empty() && values[first.column].is_time();
        is_late.then_some((offset as u64, first.descending))
    }

    pub async fn find(
        whole: &TableScan,
        (offset, descending): (u64, bool),
        snapshot: &dyn Snapshot,
    ) -> Result<Self, QueryError> {
        let (mut scan, mut searched, mut skipped) = (whole.clone(), whole.intervals.clone(), 0);
        for length in BUCKETS {
            let counting = Arc::new(counts_in_order(scan.scan.filter.clone(), length, descending));
            let counts =
                snapshot.scan(&TableScan { intervals: searched.clone(), scan: counting, ..whole.clone() }).await?;
            let starts = counts.column(0).as_primitive::<TimestampMillisecondType>().values();
            for (&start, &rows) in starts.iter().zip(counts.column(1).as_primitive::<Int64Type>().values()) {
                let bucket = Interval::new(start, start + length);
                if skipped + rows as u64 > offset {
                    searched = searched.intersect(&bucket.into());
                    break;
                }
                let Interval { from, to } = Interval::ALL;
                let later = if descending { Interval::new(from, bucket.from) } else { Interval::new(bucket.to, to) };
                (scan.intervals, skipped) = (scan.intervals.intersect(&later.into()), skipped + rows as u64);
                searched = searched.intersect(&later.into());
            }
            if offset - skipped < MANY_SKIPPED {
                break;
            }
        }
        if let Some(limit) = Arc::make_mut(&mut scan.scan).top.as_mut().and_then(|top| top.limit.as_mut()) {
            *limit = limit.saturating_sub(skipped);
        }
        Ok(Self { scan, skipped: skipped as usize })
    }
}

fn counts_in_order(filter: Filter, length: Millis, descending: bool) -> Scan {
    let keys = vec![Expr::TimeFloor(Grain::every(length))];
    let output =
        Output::Groups { keys, aggregates: vec![Aggregate { function: Function::Rows, filter: Filter::TRUE }] };
    let top = Top { order: vec![Order { column: 0, descending, nulls_first: false }], limit: None };
    Scan { top: Some(top), ..Scan::new(filter, output) }
}
