//! Scans that are too large to be answered at once are answered by several, all at the pinned version.

use crate::{gather::Reader, way::Way};
use arrow_array::RecordBatch;
use baton_scan::{Partial, split};
use baton_types::{EnvExt, Intervals, QueryError, scan::Scan};
use std::sync::Arc;

/// Each keeps several cores of every node busy for seconds, so more are refused.
pub(crate) const AT_ONCE: usize = 2;

struct Rows<'a> {
    whole: &'a Reader<'a>,
    intervals: &'a Intervals,
}

pub(crate) async fn answer(whole: &Reader<'_>, intervals: &Intervals) -> Result<RecordBatch, QueryError> {
    let busy =
        |_| QueryError::Overloaded("this broker is already running other very large group-bys; try again".into());
    let _turn = whole.broker.splitting.try_acquire().map_err(busy)?;
    metrics::counter!("baton_broker_split_scans_total").increment(1);
    split::answer(&Rows { whole, intervals }, whole.scan, whole.node_bytes).await
}

impl split::Source for Rows<'_> {
    async fn read<T: Send + 'static>(
        &self,
        scan: Arc<Scan>,
        memory_bytes: usize,
        reduce: impl FnOnce(Partial) -> Result<T, QueryError> + Send + 'static,
    ) -> Result<T, QueryError> {
        let reader = self.whole.for_part(&scan, memory_bytes);
        let (replies, scan) = (reader.read(reader.plan(self.intervals), &Way::as_it_is(&scan)).await?, scan.clone());
        self.whole.trace.lock().add_part(&reader.trace.lock());
        self.work(move || reduce(replies.merge_into(None, &scan)?)).await
    }

    async fn work<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.whole.broker.env.background(work).await
    }
}
