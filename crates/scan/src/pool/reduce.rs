//! Merges the partitions of a partitioned group-by, on the pool's threads. Each lane takes one partition after another.

use super::{Account, Limits, conclude, queue::TimeSlice};
use crate::{
    Partial, ScanError, Stats,
    error::Result,
    fold::tables::CodeHashes,
    partitioned::{Runs, Storage, reduce::Reducer},
    select::cost::StepBudget,
};
use baton_types::scan::{Output, Scan};
use parking_lot::Mutex;
use std::{ops::Range, sync::Arc};
use tokio::sync::oneshot;

/// Some partitions of a group-by, and what is to be made of their finished groups.
#[derive(Clone)]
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
    shared: Mutex<Shared>,
    /// What the lanes and [`Shared::done`] hold, or `None` if the job runs on its caller, without a clock.
    account: Option<Account>,
}

/// Invariant: every partition is `unclaimed`, or with a lane that is `working`, or in `done`.
struct Shared {
    unclaimed: Range<usize>,
    working: usize,
    /// Of those lanes, the ones that will ask for another partition.
    claiming: usize,
    /// What the lanes that have left have made, with the bytes that it counts for.
    done: Option<(Partial, usize)>,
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
    /// Records that this lane now holds `bytes`, in the accounts of both the job and the pool.
    fn hold(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if let Some(account) = &self.job.account {
            account.change(before, bytes);
        }
    }

    /// Ends a step, after which the lane holds `bytes` in all.
    pub async fn step(&mut self, bytes: usize) -> Result<()> {
        let Some(account) = &self.job.account else { return Ok(()) };
        if bytes > self.bytes {
            self.hold(bytes);
            let (own, used) = account.own_and_used();
            check_memory(own, used, account.memory.budget, self.job.keeps_all_groups())?;
        }
        let Some(slice) = &mut self.slice else { return Ok(()) };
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
        self.hold(0);
    }
}

/// Whether a reduction that holds `own` of the `used` bytes of a pool may go on. It is told to try again only if others are
/// in its way. `keeps_all_groups` says that what it holds can only grow, whichever lanes leave.
fn check_memory(own: usize, used: usize, budget: usize, keeps_all_groups: bool) -> Result<()> {
    // Lanes leave between partitions when the pool is full, so it seldom gets this far over its budget. That is below the
    // point at which dashboards' scans are refused.
    let slack = budget / 8;
    if keeps_all_groups && own > budget || own > 2 * budget {
        let advice = "narrow it, or group by less";
        return Err(ScanError::TooLarge(format!(
            "the query needs more than --scan-memory allows on one node; {advice}"
        )));
    }
    if used > budget + slack && used.saturating_sub(own) > slack {
        return Err(ScanError::Overloaded("other queries hold a node's memory; try again".into()));
    }
    Ok(())
}

impl ReduceJob {
    pub fn new(
        reduction: Reduction,
        limits: Limits,
        (step, table_bytes): (StepBudget, usize),
        storage: Arc<Storage>,
        account: Option<Account>,
    ) -> (Arc<Self>, oneshot::Receiver<Result<Partial>>) {
        let (reply, outcome) = oneshot::channel();
        let shared =
            Shared { unclaimed: reduction.partitions.clone(), working: 0, claiming: 0, done: None, reply: Some(reply) };
        (Arc::new(Self { reduction, limits, step, table_bytes, storage, shared: Mutex::new(shared), account }), outcome)
    }

    fn keeps_all_groups(&self) -> bool {
        let Scan { output, top, .. } = &*self.reduction.next;
        matches!(output, Output::Rows(_)) && top.as_ref().is_none_or(|top| top.limit.is_none())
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
        let is_short = self.account.as_ref().is_some_and(|Account { memory, .. }| memory.used() > memory.budget);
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
        let mut monitor = LaneMonitor { job: self, slice: self.account.as_ref().map(|_| TimeSlice::start()), bytes: 0 };
        let mut partition = Some(first);
        while let Some(claimed) = partition {
            reducer.reduce(runs, claimed, &mut monitor).await?;
            if !self.limits.is_partitioned() {
                reducer.next.shrink_to_its_limit();
                self.limits.check(reducer.next.partial_bytes())?;
            }
            partition = self.claim(&mut claiming);
        }

        let (mut mine, _) = conclude(next, reducer.next.end()?, self.limits)?;
        loop {
            let mut shared = self.shared.lock();
            let Some((other, its_bytes)) = shared.done.take() else {
                shared.working -= 1;
                if shared.working == 0 && shared.unclaimed.is_empty() {
                    return Ok(Some(mine));
                }
                monitor.hold(mine.heap_bytes());
                shared.done = Some((mine, std::mem::take(&mut monitor.bytes)));
                return Ok(None);
            };
            drop(shared);
            monitor.bytes += its_bytes;
            mine.absorb(next, other);
            mine.shrink_beyond(self.limits.memory_bytes);
            (mine, _) = conclude(next, (mine, Stats::default()), self.limits)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reduction_that_is_alone_is_never_told_to_try_again() {
        for own in 0..300 {
            for keeps_all_groups in [false, true] {
                assert!(!matches!(check_memory(own, own + 5, 100, keeps_all_groups), Err(ScanError::Overloaded(_))));
            }
        }
        assert!(matches!(check_memory(101, 101, 100, true), Err(ScanError::TooLarge(_))));
        assert!(matches!(check_memory(201, 201, 100, false), Err(ScanError::TooLarge(_))));
        assert!(matches!(check_memory(60, 120, 100, true), Err(ScanError::Overloaded(_))));
    }
}
