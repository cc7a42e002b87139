//! Schedules jobs on worker processes, by least attained service: nobody knows beforehand how long a job takes, so the
//! jobs that have run least go first.
//!
//! A lane has a fixed number of slots. A job that has run far longer than a waiting one is *preempted*: its process is
//! killed, and the job starts again later. It is then guaranteed a run twice as long, up to the lane's maximum. Jobs of
//! similar length do not preempt each other.

use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

/// A job is never preempted before it has run for this long.
const MIN_RUN: Duration = Duration::from_millis(100);
/// A running job is preempted only if it has run more than this many times as long as the waiting job has.
const PREEMPTION_RATIO: u32 = 4;
/// How often a waiting job looks whether a running one has become due for preemption.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);

pub struct Lane {
    slots: usize,
    /// The longest run that a job can be guaranteed. It bounds how long a new job waits for a slot.
    max_guarantee: Duration,
    state: Mutex<State>,
    changed: Notify,
}

/// A job's longest run so far, and its number in the order of arrival.
type Waiter = (Duration, u64);

#[derive(Default)]
struct State {
    arrivals: u64,
    waiting: BTreeSet<Waiter>,
    running: BTreeMap<u64, Running>,
    /// Among equals, the oldest and the newest take turns. In a flood of slow jobs, a quick one that has just arrived
    /// then need not wait for all of them, and still none waits for ever.
    newest_goes_next: bool,
}

struct Running {
    since: Instant,
    ran_before: Duration,
    /// The job is not preempted before it has run for this long.
    guarantee: Duration,
    preempted: CancellationToken,
}

impl State {
    fn next(&self) -> Option<Waiter> {
        let oldest = *self.waiting.first()?;
        if self.newest_goes_next {
            self.waiting.range(..=(oldest.0, u64::MAX)).next_back().copied()
        } else {
            Some(oldest)
        }
    }

    /// Preempts the job that has run longest, if it must give way to one that has run for `ran`.
    fn preempt_for(&self, ran: Duration) {
        let leaving = self.running.values().filter(|job| job.preempted.is_cancelled()).count();
        let attained = |job: &&Running| job.since.elapsed().max(job.ran_before);
        let may_go = |job: &&Running| job.since.elapsed() >= job.guarantee && attained(job) > ran * PREEMPTION_RATIO;
        if let Some(job) = self.running.values().filter(may_go).max_by_key(attained)
            && leaving == 0
        {
            job.preempted.cancel();
        }
    }
}

/// A job's place, in the queue and then in a slot, until it is dropped.
pub struct Slot<'a> {
    lane: &'a Lane,
    waiter: Waiter,
    pub preempted: CancellationToken,
}

impl Lane {
    pub fn new(slots: usize, max_guarantee: Duration) -> Self {
        Self { slots, max_guarantee, state: Mutex::default(), changed: Notify::new() }
    }

    /// Waits for a slot. `ran_before` is the job's longest run so far.
    pub async fn enter(&self, ran_before: Duration) -> Slot<'_> {
        let waiter = {
            let mut state = self.state.lock();
            state.arrivals += 1;
            let waiter = (ran_before, state.arrivals);
            state.waiting.insert(waiter);
            waiter
        };
        let slot = Slot { lane: self, waiter, preempted: CancellationToken::new() };
        loop {
            let changed = self.changed.notified();
            if self.try_start(&slot) {
                return slot;
            }
            _ = timeout(RECHECK_INTERVAL, changed).await;
        }
    }

    fn try_start(&self, slot: &Slot) -> bool {
        let (mut state, (ran_before, number)) = (self.state.lock(), slot.waiter);
        if state.next() != Some(slot.waiter) {
            return false;
        }
        if state.running.len() >= self.slots {
            state.preempt_for(ran_before);
            return false;
        }
        state.waiting.remove(&slot.waiter);
        let guarantee = (ran_before * 2).clamp(MIN_RUN, self.max_guarantee);
        state.running.insert(
            number,
            Running { since: Instant::now(), ran_before, guarantee, preempted: slot.preempted.clone() },
        );
        state.newest_goes_next = !state.newest_goes_next;
        self.changed.notify_waiters();
        true
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut state = self.lane.state.lock();
        state.waiting.remove(&self.waiter);
        state.running.remove(&self.waiter.1);
        self.lane.changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::time::sleep;

    /// Runs a job that needs `length` without a break, and returns how long that took in all.
    async fn job(lane: &Lane, length: Duration) -> Duration {
        let (arrived, mut ran) = (Instant::now(), Duration::ZERO);
        loop {
            let slot = lane.enter(ran).await;
            let started = Instant::now();
            if slot.preempted.run_until_cancelled(sleep(length)).await.is_some() {
                return arrived.elapsed();
            }
            ran = ran.max(started.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_job_passes_a_flood_of_slow_ones_and_they_all_finish() {
        let lane = Lane::new(2, Duration::from_millis(400));
        let slow = join_all((0..100).map(|_| job(&lane, Duration::from_secs(10))));
        let quick = async {
            for _ in 0..50 {
                sleep(Duration::from_millis(700)).await;
                assert!(job(&lane, Duration::from_millis(5)).await < Duration::from_millis(500));
            }
        };
        tokio::join!(slow, quick);
    }
}
