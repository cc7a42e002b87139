//! Merges the partitions of a partitioned group-by, on the pool's threads. Each lane takes one partition after another.

use super::{Limits, Memory, conclude, queue::TimeSlice};
use crate::{
    Partial, ScanError, Stats,
    error::Result,
    fold::tables::CodeHashes,
    partitioned::{Runs, Storage, reduce::Reducer},
    select::cost::StepBudget,
};
use baton_types::scan::{Output, Scan};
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
    /// The part of that memory which the lanes and [`Shared::done`] hold.
    bytes: Mutex<usize>,
    shared: Mutex<Shared>,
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
    /// A refusal as too large is sent only once all lanes have given their memory back. The broker then asks for the
    /// groups in shares, and that must not find the pool full of this job.
    too_large: Option<(oneshot::Sender<Result<Partial>>, ScanError)>,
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
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if let Some(memory) = &self.job.memory {
            // The lock keeps another lane from seeing the change in only one account, and taking it for another query's.
            let mut own = self.job.bytes.lock();
            *own = own.wrapping_add(change);
            memory.used.fetch_add(change, Relaxed);
        }
    }

    /// Ends a step, after which the lane holds `bytes` in all.
    pub async fn step(&mut self, bytes: usize) -> Result<()> {
        let Some(memory) = &self.job.memory else { return Ok(()) };
        if bytes > self.bytes {
            self.hold(bytes);
            let own = self.job.bytes.lock();
            check_memory(*own, memory.used.load(Relaxed), memory.budget, self.job.keeps_all_groups())?;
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

impl Drop for ReduceJob {
    fn drop(&mut self) {
        if let Some(memory) = &self.memory {
            memory.used.fetch_sub(*self.bytes.get_mut(), Relaxed);
        }
        if let Some((reply, error)) = self.shared.get_mut().too_large.take() {
            _ = reply.send(Err(error));
        }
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
        memory: Option<Arc<Memory>>,
    ) -> (Arc<Self>, oneshot::Receiver<Result<Partial>>) {
        let (reply, outcome) = oneshot::channel();
        let shared = Shared {
            unclaimed: reduction.partitions.clone(),
            working: 0,
            claiming: 0,
            done: None,
            reply: Some(reply),
            too_large: None,
        };
        (
            Arc::new(Self {
                reduction,
                limits,
                step,
                table_bytes,
                storage,
                memory,
                bytes: Mutex::new(0),
                shared: Mutex::new(shared),
            }),
            outcome,
        )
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
        let mut shared = self.shared.lock();
        match (shared.reply.take(), outcome) {
            (Some(reply), Err(error @ ScanError::TooLarge(_))) => shared.too_large = Some((reply, error)),
            (Some(reply), outcome) => _ = reply.send(outcome),
            (None, _) => {}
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
