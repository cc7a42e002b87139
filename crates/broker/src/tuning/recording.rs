//! Puts a running scan into the query log, however it ends.

use crate::{Broker, QueryOptions, trace::Trace};
use baton_tuning::log::{CacheUse, LoggedScan, MeasuredCost};
use baton_types::{Intervals, Millis, QueryError, TableId, scan::Scan};
use std::sync::Arc;

/// A running scan that is to be logged. If this is dropped unfinished, the query was cancelled or ran out of time, and
/// the scan is logged without a cost.
pub(crate) struct Recording<'a> {
    broker: &'a Broker,
    at: Millis,
    user: u64,
    table: TableId,
    scan: &'a Arc<Scan>,
    window: &'a Intervals,
    is_pending: bool,
}

impl<'a> Recording<'a> {
    pub fn new(
        broker: &'a Broker,
        options: QueryOptions,
        at: Millis,
        table: TableId,
        scan: &'a Arc<Scan>,
        window: &'a Intervals,
    ) -> Self {
        Self { broker, at, user: options.user, table, scan, window, is_pending: options.is_logged }
    }

    /// Logs the scan. One that was refused as overload or timed out is logged too, since it needs tuning most. One that
    /// failed in any other way is not logged: it may be what made nodes fail, and tuning would run its expressions
    /// again.
    pub fn finish(mut self, outcome: Result<&Trace, &QueryError>) {
        match outcome {
            Ok(trace) => self.record(Some(trace)),
            Err(QueryError::Overloaded(_) | QueryError::Deadline) => self.record(None),
            Err(_) => self.is_pending = false,
        }
    }

    fn record(&mut self, trace: Option<&Trace>) {
        if !std::mem::take(&mut self.is_pending) {
            return;
        }
        let cost = trace.map(|trace| {
            let read = trace.read();
            MeasuredCost {
                cpu_us: read.cpu_us,
                raw_rows: read.raw,
                summary_rows: read.summarised,
                selected_rows: read.selected,
            }
        });
        let uncached = trace.and_then(|trace| trace.uncached.as_deref());
        let cache = match (trace.and_then(|trace| trace.reused), uncached) {
            (None, _) => CacheUse::Miss,
            (Some(_), Some(_)) => CacheUse::Partial,
            (Some(_), None) => CacheUse::Hit,
        };
        let entry = |count| LoggedScan {
            at: self.at,
            table: self.table,
            user: self.user,
            scan: self.scan.without_lookups(),
            window: self.window.clone(),
            read: if cache == CacheUse::Hit { Vec::new() } else { uncached.unwrap_or(self.window.as_slice()).to_vec() },
            cache,
            summaries: trace.map_or_else(Vec::new, Trace::summaries_read),
            cost,
            count,
        };
        self.broker.query_log.record(cache, cost.map_or(0, |cost| cost.cpu_us), entry);
    }
}

impl Drop for Recording<'_> {
    fn drop(&mut self) {
        // Tuning would take such a scan for one that the cache could not answer.
        self.is_pending &= !crate::pin::is_giving_way();
        self.record(None);
    }
}
