//! Merges the partitions of a partitioned group-by, on the pool's threads. Each lane takes one partition after another.

use super::{Limits, Memory, conclude, queue::TimeSlice};
use crate::{
    Partial, ScanError, Stats,
    error::Result,
    fold::tables::CodeHashes,
    partitioned::{Runs, Storage, reduce::Reducer},
    select::cost::StepBudget,
};
use baton_types::scan::Scan;
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::sync::oneshot;

/// Some partitions of a group-by, and what is to be made of their finished groups.
pub struct Reduction {
    /// The scan that defines the groups' keys and aggregates.
    pub groups: Arc<Scan>,
    /// Every run that has groups in these partitions.
    pub runs: Runs,
    pub partitions: Range<usize>,
    /// The next stage. If it is a group-by, the limits must say that it is partitioned too.
    pub next: Arc<Scan>,
}

pub(super) struct ReduceJob {
    reduction: Reduction,
    limits: Limits,
    step: StepBudget,
    table_bytes: usize,
    storage: Arc<Storage>,
    /// `None` if the job runs on its caller, without a clock.
    memory: Option<Arc<Memory>>,
    shared: Mutex<Shared>,
}

/// Invariant: every partition is `unclaimed`, or with a lane that is `working`, or in `done`.
struct Shared {
    unclaimed: Range<usize>,
    working: usize,
    /// Of those lanes, the ones that will ask for another partition.
    claiming: usize,
    done: Option<Partial>,
    /// Taken when the job ends.
    reply: Option<oneshot::Sender<Result<Partial>>>,
}

/// What a lane calls between its steps. It accounts for the lane's memory, yields to other work, and stops the lane
/// when nobody waits for the result.
pub(crate) struct LaneMonitor<'a> {
    job: &'a ReduceJob,
    slice: Option<TimeSlice>,
    bytes: usize,
}

impl LaneMonitor<'_> {
    /// Ends a step, after which the lane holds `bytes` in all.
    pub async fn step(&mut self, bytes: usize) -> Result<()> {
        let (Some(memory), Some(slice)) = (&self.job.memory, &mut self.slice) else { return Ok(()) };
        if bytes > self.bytes {
            let used = memory.used.fetch_add(bytes - self.bytes, Relaxed) + bytes - self.bytes;
            self.bytes = bytes;
            // Lanes leave between partitions when the pool is full, so this is seldom reached. It is below the point
            // at which dashboards' scans are refused.
            if used > memory.budget + memory.budget / 8 {
                return Err(ScanError::Overloaded("other queries hold a node's memory; try again".into()));
            }
        }
        if slice.over().is_some() {
            if !self.job.is_wanted() {
                return Err(ScanError::Internal("nobody is waiting".into()));
            }
            slice.renew().await;
        }
        Ok(())
    }
}

impl Drop for LaneMonitor<'_> {
    fn drop(&mut self) {
        if let Some(memory) = &self.job.memory {
            memory.used.fetch_sub(self.bytes, Relaxed);
        }
    }
}

impl ReduceJob {
    pub fn new(
        reduction: Reduction,
        limits: Limits,
        (step, table_bytes): (StepBudget, usize),
        storage: Arc<Storage>,
        memory: Option<Arc<Memory>>,
    ) -> (Arc<Self>, oneshot::Receiver<Result<Partial>>) {
        let (reply, outcome) = oneshot::channel();
        let shared =
            Shared { unclaimed: reduction.partitions.clone(), working: 0, claiming: 0, done: None, reply: Some(reply) };
        (Arc::new(Self { reduction, limits, step, table_bytes, storage, memory, shared: Mutex::new(shared) }), outcome)
    }

    fn is_wanted(&self) -> bool {
        self.shared.lock().reply.as_ref().is_some_and(|reply| !reply.is_closed())
    }

    /// Runs one lane. The future is pending only when it has used up a time slice.
    pub async fn lane(self: Arc<Self>) {
        match super::contained_lane(self.work(), || self.is_wanted()).await {
            Ok(None) => {}
            Ok(Some(whole)) => self.end(Ok(whole)),
            Err(error) => self.end(Err(error)),
        }
    }

    fn end(&self, outcome: Result<Partial>) {
        if let Some(reply) = self.shared.lock().reply.take() {
            _ = reply.send(outcome);
        }
    }

    /// Hands a lane its next partition. While the pool's memory is short, only the last lane that is still claiming
    /// gets one. A lane that gets none must leave.
    fn claim(&self, claiming: &mut bool) -> Option<usize> {
        let is_short = self.memory.as_ref().is_some_and(|memory| memory.used.load(Relaxed) > memory.budget);
        let mut shared = self.shared.lock();
        let others = shared.claiming - usize::from(*claiming);
        let partition = if shared.reply.is_none() || is_short && others > 0 { None } else { shared.unclaimed.next() };
        if partition.is_some() && !*claiming {
            shared.working += 1;
        }
        *claiming = partition.is_some();
        shared.claiming = others + usize::from(*claiming);
        partition
    }

    /// Gives the job's result, if this lane is the last to end.
    async fn work(&self) -> Result<Option<Partial>> {
        let Reduction { groups, runs, next, .. } = &self.reduction;
        let mut claiming = false;
        let Some(first) = self.claim(&mut claiming) else { return Ok(None) };
        let hashes = CodeHashes::default();
        let aggregator = self.limits.aggregator(next, &hashes, self.step, self.table_bytes, &self.storage);
        let mut reducer = Reducer::new(groups, aggregator, &self.storage, self.table_bytes);
        let mut monitor = LaneMonitor { job: self, slice: self.memory.as_ref().map(|_| TimeSlice::start()), bytes: 0 };
        let mut partition = Some(first);
        while let Some(claimed) = partition {
            reducer.reduce(runs, claimed, &mut monitor).await?;
            if !self.limits.is_partitioned() {
                self.limits.check(reducer.next.partial_bytes())?;
            }
            partition = self.claim(&mut claiming);
        }

        let (mut mine, _) = conclude(next, reducer.next.end()?, self.limits)?;
        loop {
            let mut shared = self.shared.lock();
            let Some(other) = shared.done.take() else {
                shared.working -= 1;
                if shared.working == 0 && shared.unclaimed.is_empty() {
                    return Ok(Some(mine));
                }
                shared.done = Some(mine);
                return Ok(None);
            };
            drop(shared);
            mine.absorb(next, other);
            (mine, _) = conclude(next, (mine, Stats::default()), self.limits)?;
        }
    }
}
