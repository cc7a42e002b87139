//! Schedules jobs on worker processes, by least attained service: nobody knows beforehand how long a job takes, so the
//! jobs that have run least go first.
//!
//! A lane has a fixed number of slots. A job that has run far longer than a waiting one is *preempted*: its process is
//! killed, and the job starts again later. It is then guaranteed a run twice as long, up to the lane's maximum. Jobs of
//! similar length do not preempt each other. No tenant starts two jobs in a row while a new job of another waits.
//!
//! A long query's job may need more than that maximum, so it is paused instead. It *lends* its slot, and has it back
//! when the borrower leaves. It is killed only for an ordinary query's job that needs the whole slot, since the paused
//! job's memory could not go to disk. Its runs then double without a maximum.
//!
//! An ordinary job that has proved slow lends its slot too, so that no new job waits for its guaranteed run. It has a
//! deadline, so it preempts a borrower as it would from the queue.

use baton_types::{AccountId, cpu_usage};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

/// A job is never preempted before it has run for this long.
pub const MIN_RUN: Duration = Duration::from_millis(100);
/// A running job is preempted only if it has run more than this many times as long as the waiting job has.
const PREEMPTION_RATIO: u32 = 4;
/// How often a waiting job looks whether a running one has become due for preemption.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A job that has been paused is guaranteed a turn of the pause's length divided by this, so borrowers cannot starve it.
const PAUSE_PER_TURN: u32 = 4;

pub struct Lane {
    slots: usize,
    /// The longest turn that a job can be guaranteed. It bounds how long a new job waits for a slot.
    max_guarantee: Duration,
    state: Mutex<State>,
    changed: Notify,
}

/// What a lane knows of a job.
#[derive(Clone, Copy, Default)]
pub struct Applicant {
    /// Its longest run so far.
    pub ran_before: Duration,
    /// Whether it belongs to a long query.
    pub is_long: bool,
    /// Whether it has run so long before that it should be paused rather than be guaranteed twice that.
    pub is_slow: bool,
    /// Whether a borrowed slot will not do for it.
    pub needs_whole_slot: bool,
    /// Whose it is. [`Lane::enter`] sets this.
    pub account: Option<AccountId>,
}

/// A job's longest run so far, and its number in the order of arrival.
type Key = (Duration, u64);

/// How the lane tells a job to make way.
#[derive(Default)]
struct Orders {
    stop: CancellationToken,
    pause: Notify,
}

#[derive(Default)]
struct State {
    arrivals: u64,
    waiting: BTreeMap<Key, (Applicant, Arc<Orders>)>,
    running: BTreeMap<Key, Running>,
    /// Among equals, the oldest and the newest take turns. In a flood of slow jobs, a quick one that has just arrived
    /// then need not wait for all of them, and still none waits for ever.
    newest_goes_next: bool,
    /// The account of the job that started last.
    last_account: Option<AccountId>,
}

struct Running {
    job: Applicant,
    orders: Arc<Orders>,
    since: Instant,
    /// The job is not preempted before this time.
    turn_ends: Instant,
    /// An ordinary job is not killed before this time, though it may be paused.
    run_ends: Instant,
    /// Whether it has been told to make way.
    is_leaving: bool,
    lender: Option<Box<Lender>>,
}

/// A paused job, whose slot another is using.
struct Lender {
    key: Key,
    job: Running,
}

impl Running {
    fn attained(&self) -> Duration {
        self.since.elapsed().max(self.job.ran_before)
    }

    fn can_lend(&self) -> bool {
        (self.job.is_long || self.job.is_slow) && self.lender.is_none()
    }

    /// Whether its turn is over, and it has run far longer than `waiting`.
    fn is_due_for(&self, waiting: &Applicant) -> bool {
        Instant::now() >= self.turn_ends && self.attained() > waiting.ran_before * PREEMPTION_RATIO
    }

    /// Whether preempting this job after its turn is allowed, and would give `waiting` a slot that it can use.
    fn makes_way_for(&self, waiting: &Applicant) -> bool {
        match self {
            _ if !waiting.needs_whole_slot => true,
            Self { lender: Some(_), .. } => false,
            Self { job, since, .. } if job.is_long => !waiting.is_long && since.elapsed() >= job.ran_before * 2,
            Self { job, run_ends, .. } if job.is_slow => Instant::now() >= *run_ends,
            _ => true,
        }
    }
}

impl State {
    /// The next to start among the waiting jobs that are `eligible`.
    fn next(&self, eligible: impl Fn(&Applicant) -> bool) -> Option<Key> {
        let is_anothers = |job: &Applicant| job.account != self.last_account && job.ran_before.is_zero();
        self.first_of(|job| is_anothers(job) && eligible(job)).or_else(|| self.first_of(eligible))
    }

    fn first_of(&self, eligible: impl Fn(&Applicant) -> bool) -> Option<Key> {
        let key_if_eligible = |(key, (job, _)): (&Key, &(Applicant, _))| eligible(job).then_some(*key);
        let oldest = self.waiting.iter().find_map(key_if_eligible)?;
        if self.newest_goes_next {
            self.waiting.range(..=(oldest.0, u64::MAX)).rev().find_map(key_if_eligible)
        } else {
            Some(oldest)
        }
    }

    /// Preempts the job that has borrowed the slot of an ordinary job, once it is due.
    fn reclaim_for(&mut self, key: Key) {
        for borrower in self.running.values_mut() {
            let lender = borrower.lender.as_ref().filter(|lender| lender.key == key).map(|lender| lender.job.job);
            if lender.is_some_and(|lender| !lender.is_long && borrower.is_due_for(&lender)) {
                borrower.is_leaving = true;
                borrower.orders.stop.cancel();
            }
        }
    }

    /// Preempts the job that has run longest, if it must give way to `waiting`.
    fn preempt_for(&mut self, waiting: &Applicant) {
        if self.running.values().any(|running| running.is_leaving) {
            return;
        }
        let may_go = |running: &&mut Running| running.is_due_for(waiting) && running.makes_way_for(waiting);
        if let Some(running) = self.running.values_mut().filter(may_go).max_by_key(|running| running.attained()) {
            running.is_leaving = true;
            if running.can_lend() && !waiting.needs_whole_slot {
                running.orders.pause.notify_one();
            } else {
                running.orders.stop.cancel();
            }
        }
    }
}

/// A job's place, in the queue and then in a slot, until it is dropped.
pub struct Slot<'a> {
    lane: &'a Lane,
    key: Key,
    orders: Arc<Orders>,
    /// Whether a paused job may hold some of the slot's memory.
    pub is_borrowed: bool,
}

impl Lane {
    pub fn new(slots: usize, max_guarantee: Duration) -> Self {
        Self { slots, max_guarantee, state: Mutex::default(), changed: Notify::new() }
    }

    /// Waits for a slot.
    pub async fn enter(&self, job: Applicant) -> Slot<'_> {
        let job = Applicant { account: cpu_usage::current_account(), ..job };
        let orders = Arc::<Orders>::default();
        let key = {
            let mut state = self.state.lock();
            state.arrivals += 1;
            let key = (job.ran_before, state.arrivals);
            state.waiting.insert(key, (job, orders.clone()));
            key
        };
        let mut slot = Slot { lane: self, key, orders, is_borrowed: false };
        loop {
            let changed = self.changed.notified();
            self.try_start(key, &job);
            if let Some(running) = self.state.lock().running.get(&key) {
                slot.is_borrowed = running.lender.is_some();
                return slot;
            }
            _ = timeout(RECHECK_INTERVAL, changed).await;
        }
    }

    fn try_start(&self, key: Key, job: &Applicant) {
        let mut state = self.state.lock();
        let has_room = state.running.len() < self.slots;
        // A job for which nobody makes way must not hold up those behind it.
        if state.next(|it| has_room || state.running.values().any(|running| running.makes_way_for(it))) != Some(key) {
            return;
        }
        if has_room { self.start(&mut state, key, None) } else { state.preempt_for(job) }
    }

    fn start(&self, state: &mut State, key: Key, lender: Option<Box<Lender>>) {
        let (job, orders) = state.waiting.remove(&key).expect("only a waiting job is next");
        // A long job that is killed in a borrowed slot gets one of its own next.
        let needs_no_guarantee = job.is_long || job.is_slow && lender.is_none();
        let (since, run_ends) = (Instant::now(), self.end_of_turn(job.ran_before * 2));
        let turn_ends = if needs_no_guarantee { self.end_of_turn(MIN_RUN) } else { run_ends };
        state.running.insert(key, Running { job, orders, since, turn_ends, run_ends, is_leaving: false, lender });
        state.newest_goes_next = !state.newest_goes_next;
        state.last_account = job.account;
        self.changed.notify_waiters();
    }

    fn end_of_turn(&self, length: Duration) -> Instant {
        Instant::now() + length.clamp(MIN_RUN, self.max_guarantee)
    }
}

impl Slot<'_> {
    /// Returns once the job must be killed. Meanwhile it pauses the job whenever the lane says so. `pause` returns a
    /// guard that resumes the job when it is dropped.
    pub async fn until_preempted<F: Future>(&self, pause: impl Fn() -> F) {
        while self.orders.stop.run_until_cancelled(self.orders.pause.notified()).await.is_some() {
            let _paused = pause().await;
            self.lend();
            loop {
                let changed = self.lane.changed.notified();
                if self.lane.state.lock().running.contains_key(&self.key) {
                    break;
                }
                self.lane.state.lock().reclaim_for(self.key);
                _ = timeout(RECHECK_INTERVAL, changed).await;
            }
        }
    }

    /// Lends the slot to the next job that can use it, if one still waits.
    fn lend(&self) {
        let mut state = self.lane.state.lock();
        let job = Running { is_leaving: false, ..state.running.remove(&self.key).expect("only a running job pauses") };
        match state.next(|waiting| !waiting.needs_whole_slot) {
            Some(next) => self.lane.start(&mut state, next, Some(Box::new(Lender { key: self.key, job }))),
            None => drop(state.running.insert(self.key, job)),
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut state = self.lane.state.lock();
        state.waiting.remove(&self.key);
        if let Some(Running { lender: Some(lender), job, since, .. }) = state.running.remove(&self.key) {
            // Ordinary queries do not wait for what another long one has taken.
            let turn_ends = self.lane.end_of_turn(if job.is_long { MIN_RUN } else { since.elapsed() / PAUSE_PER_TURN });
            state.running.insert(lender.key, Running { turn_ends, ..lender.job });
        }
        for borrower in state.running.values_mut() {
            borrower.lender.take_if(|lender| lender.key == self.key);
        }
        self.lane.changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::time::sleep;

    const SECOND: Duration = Duration::from_secs(1);

    /// Runs a job that needs `length` in one run, and returns how long that took in all.
    async fn run(lane: &Lane, length: Duration, mut job: Applicant) -> Duration {
        let arrived = Instant::now();
        loop {
            let slot = lane.enter(job).await;
            // The job is paused while there is a second reference to this.
            let (started, pauses) = (Instant::now(), Arc::new(()));
            let work = async {
                let (mut left, tick) = (length, length.min(RECHECK_INTERVAL));
                while !left.is_zero() {
                    sleep(tick).await;
                    left = left.saturating_sub(tick * u32::from(Arc::strong_count(&pauses) == 1));
                }
            };
            tokio::select! {
                biased;
                () = work => return arrived.elapsed(),
                () = slot.until_preempted(|| async { pauses.clone() }) => {}
            }
            job.ran_before = job.ran_before.max(started.elapsed());
            job.needs_whole_slot |= job.is_long;
        }
    }

    async fn job(lane: &Lane, length: Duration) -> Duration {
        run(lane, length, Applicant::default()).await
    }

    /// How long each of `count` long jobs of a minute takes beside a dashboard, and the longest that the dashboard takes.
    async fn beside(count: usize, dashboard: Applicant, period: Duration) -> (Vec<Duration>, Duration) {
        let (lane, mut slowest) = (Lane::new(1, 10 * SECOND), Duration::ZERO);
        let long = Applicant { is_long: true, ..Applicant::default() };
        let refresh = async {
            for _ in 0..2_000 {
                sleep(period).await;
                slowest = slowest.max(run(&lane, SECOND, dashboard).await);
            }
        };
        let took = tokio::select! {
            biased;
            took = join_all((0..count).map(|_| run(&lane, 60 * SECOND, long))) => took,
            () = refresh => panic!("a long job starves"),
        };
        (took, slowest)
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenants_job_does_not_wait_for_anothers_backlog() {
        let lane = Lane::new(1, 10 * SECOND);
        let of = |nth| cpu_usage::charged_to(Some(AccountId(1, u64::from(nth == 50))), job(&lane, RECHECK_INTERVAL));
        assert_eq!(join_all((0..100).map(of)).await[50], 2 * RECHECK_INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn long_jobs_keep_their_progress_and_do_not_delay_a_dashboard() {
        for (count, period, most) in [(1, 4 * SECOND, 80), (3, 4 * SECOND, 250), (1, Duration::ZERO, 330)] {
            let (took, slowest) = beside(count, Applicant::default(), period).await;
            assert!(took.iter().all(|took| *took < most * SECOND), "{took:?}");
            assert!(slowest < SECOND * 3 / 2, "{slowest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_job_ends_beside_a_dashboard_that_needs_its_memory() {
        let (took, _) = beside(1, Applicant { needs_whole_slot: true, ..Applicant::default() }, 4 * SECOND).await;
        assert!(took[0] < 200 * SECOND, "{took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_job_lets_a_dashboard_in_at_once_and_does_not_wait_for_the_end_of_a_slower_one() {
        let (lane, slow) = (Lane::new(1, 10 * SECOND), Applicant { is_slow: true, ..Applicant::default() });
        let others = async {
            sleep(SECOND).await;
            assert!(job(&lane, SECOND).await < SECOND + MIN_RUN);
            job(&lane, 600 * SECOND).await
        };
        let (took, _) = tokio::join!(run(&lane, 9 * SECOND, Applicant { ran_before: 5 * SECOND, ..slow }), others);
        assert!(took < (9 + 1 + 5 * PREEMPTION_RATIO + 1) * SECOND, "{took:?}");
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
