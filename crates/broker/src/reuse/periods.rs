//! Answers a scan that compares [periods](Period) from a cached window for each of them.

use super::{WindowCache, window::Unfinished};
use crate::{gather::Reader, pin::Runs, tuning::Recording};
use arrow_array::RecordBatch;
use baton_scan::{Partial, Period};
use baton_types::{Millis, QueryError};
use futures::future::try_join_all;

impl WindowCache {
    /// The result of the reader's scan over all its `periods`.
    pub async fn answer_by_period(
        &self,
        reader: &Reader<'_>,
        periods: Vec<Period>,
        now: Millis,
        runs: &Runs,
    ) -> Result<RecordBatch, QueryError> {
        let reads: Vec<_> = periods.iter().map(|period| self.read_period(reader, period, now, runs)).collect();
        let partials = try_join_all(reads).await?;
        let (bytes, scan) = (partials.iter().map(Partial::heap_bytes).sum(), reader.scan.clone());
        let reserved = reader.reservation();
        let finish = move || {
            reserved.grow(bytes)?;
            let mut total = Partial::empty(&scan);
            periods.iter().zip(partials).for_each(|(period, own)| period.merge(&own, &scan, &mut total));
            total.finish_within(&scan, &|bytes| reserved.grow(bytes))
        };
        reader.work(bytes, finish).await
    }

    /// Tuning hears of each period by itself, since a summary can serve only those.
    async fn read_period(
        &self,
        whole: &Reader<'_>,
        period: &Period,
        now: Millis,
        runs: &Runs,
    ) -> Result<Partial, QueryError> {
        let (reader, intervals) = (whole.for_part(&period.scan), period.interval.into());
        let recording = Recording::new(whole.broker, whole.options, now, whole.table.id, &period.scan, &intervals);
        let partial = self.answer_as(&reader, period.interval, now, runs).await;
        let trace = reader.trace.into_inner();
        recording.finish(partial.as_ref().map(|_| &trace));
        whole.trace.lock().add_period(trace);
        let Unfinished(partial) = partial?;
        whole.reserve(partial.heap_bytes()).map(|()| partial)
    }
}
