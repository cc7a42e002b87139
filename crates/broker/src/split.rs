//! Scans that are too large to be answered at once are answered by several, all at the pinned version.

use crate::{gather::Reader, way::Way};
use arrow_array::RecordBatch;
use baton_scan::{Partial, split};
use baton_types::{EnvExt, Intervals, QueryError, scan::Scan};
use std::sync::Arc;
use tokio::{
    sync::{Semaphore, SemaphorePermit, mpsc::Sender},
    time::{Instant, timeout},
};

/// Each keeps several cores of every node busy for seconds.
const AT_ONCE: usize = 2;
const MOST_WAITING: usize = 6;

/// Who may run a split scan, in order of arrival.
pub(crate) struct Turns {
    running: Semaphore,
    waiting: Semaphore,
}

impl Turns {
    pub fn new() -> Self {
        Self { running: Semaphore::new(AT_ONCE), waiting: Semaphore::new(MOST_WAITING) }
    }

    /// Waits for at most half of the time that is left, since a turn that comes too late to finish in is wasted.
    async fn take(&self, deadline: Instant) -> Result<SemaphorePermit<'_>, QueryError> {
        let turn = async {
            let _place = self.waiting.try_acquire().ok()?;
            timeout((deadline - Instant::now()) / 2, self.running.acquire()).await.ok()?.ok()
        };
        let busy = "this broker is already running other very large group-bys; try again";
        turn.await.ok_or_else(|| QueryError::Overloaded(busy.into()))
    }
}

/// The rows of a scan that has its turn.
pub(crate) struct Rows<'a> {
    whole: &'a Reader<'a>,
    intervals: &'a Intervals,
    _turn: SemaphorePermit<'a>,
}

impl<'a> Rows<'a> {
    /// `whole` must not have read anything, so that it holds no memory while it waits.
    pub async fn in_turn(
        whole: &'a Reader<'a>,
        intervals: &'a Intervals,
        deadline: Instant,
    ) -> Result<Self, QueryError> {
        let _turn = whole.broker.splitting.take(deadline).await?;
        metrics::counter!("baton_broker_split_scans_total").increment(1);
        Ok(Self { whole, intervals, _turn })
    }

    pub async fn answer(self) -> Result<RecordBatch, QueryError> {
        split::answer(&self, self.whole.scan, self.whole.node_bytes).await
    }

    pub async fn stream(self, to: Sender<RecordBatch>) -> Result<(), QueryError> {
        split::stream(&self, self.whole.scan, self.whole.node_bytes, &to).await
    }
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
        let reserved = reader.reservation();
        self.work(move || reduce(replies.merge_into(None, &scan, &reserved)?)).await
    }

    async fn work<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.whole.broker.env.background(work).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use std::time::Duration;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn a_few_wait_in_order_for_half_their_time_and_the_rest_are_refused_at_once() {
        let (turns, start) = (&Turns::new(), Instant::now());
        // Each runs for 10 s. It gives the second in which it began, or was refused.
        let scan = |seconds| async move {
            let turn = turns.take(start + Duration::from_secs(seconds)).await;
            let at = start.elapsed().as_secs();
            sleep(Duration::from_secs(10)).await;
            turn.map(|_| at).map_err(|_| at)
        };
        let outcomes = join_all([0, 99, 99, 8, 99, 99, 99, 99, 99].map(scan)).await;
        assert_eq!(outcomes, [Ok(0), Ok(0), Ok(10), Err(4), Ok(10), Ok(20), Ok(20), Ok(30), Err(0)]);
        assert_eq!((turns.running.available_permits(), turns.waiting.available_permits()), (AT_ONCE, MOST_WAITING));
    }
}
