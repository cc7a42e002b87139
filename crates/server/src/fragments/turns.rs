//! Shares a server's memory for tasks among queries. Tasks get it in order of arrival, and one that has had its turn gives way
//! when another query's task waits. A long query's task does so by swapping its memory out to disk, and later goes on from where
//! it was. Any other is killed, and so is one that cannot swap out. Its next turn is twice as long, so it ends too.

use baton_types::{
    AccountId, Budget, QueryId, Reservation,
    shuffle::{Pace, TaskPace},
};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Nearly all tasks end far sooner.
const FIRST_TURN: Duration = Duration::from_secs(2);
/// The turns of a long query's task start to grow only after it has been killed this often.
const LONG_QUERY_KILLS: u32 = 8;
/// A task gives way only to one that has waited this long. One that has swapped in runs for at least as long.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// It also runs for the length of its pause divided by this, up to [`FIRST_TURN`], so that dashboards cannot starve it.
const PAUSE_PER_TURN: u32 = 4;
/// Jobs and other tenants' long queries are in no hurry. For them a task swaps out after the first time, or is killed after the second.
const TURNS_BESIDE_PATIENT_WORK: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(300)];
/// A process that has swapped out still takes some megabytes, which no budget counts.
const SWAPPED_PER_THREAD: usize = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub struct Turns {
    memory: Budget,
    /// The tasks that wait for memory, and since when.
    waiting: List<(Owner, Instant)>,
    /// The tasks that have swapped out, or are doing so.
    swapped: List<Owner>,
    most_swapped: usize,
    /// The long queries whose users are ahead of their shares of the CPU.
    paused: List<QueryId>,
}

#[derive(Clone, Copy, PartialEq)]
struct Owner {
    query: QueryId,
    account: Option<AccountId>,
    is_long: bool,
}

/// One task's next turn.
pub struct Turn<'a> {
    turns: &'a Turns,
    owner: Owner,
    kills: u32,
}

struct List<T>(Mutex<Vec<T>>);

/// An entry of a [`List`], until this is dropped.
pub struct Listed<'a, T: PartialEq>(&'a List<T>, T);

impl<T: PartialEq + Copy> List<T> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn add(&self, entry: T) -> Listed<'_, T> {
        self.0.lock().push(entry);
        Listed(self, entry)
    }

    fn count(&self, test: impl Fn(&T) -> bool) -> usize {
        self.0.lock().iter().filter(|it| test(it)).count()
    }
}

impl<T: PartialEq> Drop for Listed<'_, T> {
    fn drop(&mut self) {
        let mut list = self.0.0.lock();
        if let Some(place) = list.iter().position(|it| *it == self.1) {
            list.swap_remove(place);
        }
    }
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(CHECK_INTERVAL).await;
    }
}

impl Turns {
    pub fn new(memory: Budget, threads: usize) -> Self {
        let most_swapped = SWAPPED_PER_THREAD * threads;
        Self { memory, waiting: List::new(), swapped: List::new(), most_swapped, paused: List::new() }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory.total()
    }

    pub fn first(&self, query: QueryId, account: Option<AccountId>, is_long: bool) -> Turn<'_> {
        Turn { turns: self, owner: Owner { query, account, is_long }, kills: 0 }
    }

    /// Keeps the query's tasks from running until the result is dropped. Meanwhile they give way to anybody.
    pub fn pause(&self, query: QueryId) -> Listed<'_, QueryId> {
        self.paused.add(query)
    }
}

impl Turn<'_> {
    fn length(&self) -> Duration {
        let doublings = self.kills.checked_sub(if self.owner.is_long { LONG_QUERY_KILLS } else { 0 });
        doublings.map_or(Duration::ZERO, |it| FIRST_TURN.saturating_mul(2_u32.saturating_pow(it)))
    }

    fn is_paused(&self) -> bool {
        self.turns.paused.count(|query| *query == self.owner.query) > 0
    }

    /// Runs `work` once `bytes` are free. Returns `None` if it had to be killed.
    pub async fn take<T>(&mut self, bytes: u64, pace: &TaskPace, work: impl Future<Output = T>) -> Option<T> {
        let memory = self.reserve_to_start(bytes).await;
        let ended = tokio::select! {
            biased;
            ended = work => Some(ended),
            () = self.until_killed(memory, bytes, pace) => None,
        };
        self.kills += u32::from(ended.is_none());
        ended
    }

    /// A tenant's long queries start no task while another of theirs has swapped out, or all would end up on the disk.
    async fn reserve_to_start(&self, bytes: u64) -> Reservation {
        let has_swapped = || self.turns.swapped.count(|other| other.account == self.owner.account) > 0;
        self.reserve_unless(bytes, || self.owner.is_long && (self.is_paused() || has_swapped())).await
    }

    /// Stands in line for memory, except while it `must_stand_back`.
    async fn reserve_unless(&self, bytes: u64, must_stand_back: impl Fn() -> bool) -> Reservation {
        loop {
            until(|| !must_stand_back()).await;
            let _waiting = self.turns.waiting.add((self.owner, Instant::now()));
            tokio::select! {
                biased;
                () = until(&must_stand_back) => {}
                memory = self.turns.memory.reserve(bytes) => return memory,
            }
        }
    }

    /// If anybody waits for this task's memory: how long the task may run before it swaps out, and before it is killed.
    fn turn_beside_waiters(&self, least_run: Duration) -> Option<[Duration; 2]> {
        let (Turns { waiting, memory, .. }, own) = (self.turns, self.owner);
        let is_held_up = |(other, since): &(Owner, Instant)| {
            !other.is_long && other.query != own.query && since.elapsed() >= MAX_WAIT
        };
        if self.is_paused() {
            (memory.waiters() > 0).then_some([Duration::ZERO, self.length()])
        } else if waiting.count(is_held_up) > 0 {
            Some([least_run, self.length()])
        } else {
            let has_patient_waiters =
                memory.waiters() > waiting.count(|(it, _)| !it.is_long || it.account == own.account);
            let [swap_after, kill_after] = TURNS_BESIDE_PATIENT_WORK;
            (own.is_long && has_patient_waiters).then_some([swap_after, kill_after.max(self.length())])
        }
    }

    /// Holds the task's memory, and has it pause and swap out as others need.
    async fn until_killed(&self, mut memory: Reservation, bytes: u64, pace: &TaskPace) {
        let (started, mut resumed, mut least_run) = (Instant::now(), Instant::now(), Duration::ZERO);
        loop {
            pace.set(if self.is_paused() { Pace::Paused } else { Pace::Running });
            if let Some([swap_after, kill_after]) = self.turn_beside_waiters(least_run)
                && resumed.elapsed() >= swap_after
            {
                let (is_over, paused_at) = (started.elapsed() >= kill_after, Instant::now());
                // A task that has just started has nothing to lose.
                let is_worth_keeping = self.owner.is_long && (!is_over || started.elapsed() >= FIRST_TURN);
                if is_worth_keeping && let Some(_swapped) = self.swap_out(pace).await {
                    drop(memory);
                    memory = self.reserve_unless(bytes, || self.is_paused()).await;
                    pace.set(Pace::Running);
                } else if is_over {
                    return;
                }
                if is_worth_keeping {
                    least_run = (paused_at.elapsed() / PAUSE_PER_TURN).clamp(MAX_WAIT, FIRST_TURN);
                    resumed = Instant::now();
                }
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns `None` if the task still has its memory.
    async fn swap_out(&self, pace: &TaskPace) -> Option<Listed<'_, Owner>> {
        let Turns { swapped, most_swapped, .. } = self.turns;
        let listed = (swapped.count(|_| true) < *most_swapped).then(|| swapped.add(self.owner))?;
        pace.set(Pace::SwappingOut);
        until(|| pace.get() != Some(Pace::SwappingOut)).await;
        (pace.get() == Some(Pace::SwappedOut)).then_some(listed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// How long a task takes that needs all the memory for `length`. Each query has a tenant of its own.
    async fn run(turns: &Turns, query: u64, is_long: bool, can_pause: bool, length: Duration) -> Duration {
        let (started, mut turn) = (Instant::now(), turns.first(QueryId(query), Some(AccountId(query, 0)), is_long));
        loop {
            let pace = TaskPace::default();
            let work = async {
                let mut left = length;
                while !left.is_zero() {
                    if can_pause {
                        pace.allow_pauses();
                    }
                    sleep(CHECK_INTERVAL).await;
                    match pace.get() {
                        None | Some(Pace::Running) => left -= CHECK_INTERVAL,
                        Some(Pace::SwappingOut) => pace.set(Pace::SwappedOut),
                        Some(Pace::Paused | Pace::SwappedOut) => {}
                    }
                }
            };
            if turn.take(u64::MAX / 2, &pace, work).await.is_some() {
                return started.elapsed();
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_task_does_not_wait_for_a_slow_one_and_that_still_ends() {
        for (is_long, can_pause, prompt) in [(true, true, u32::MAX), (true, false, LONG_QUERY_KILLS), (false, true, 2)]
        {
            let turns = Turns::new(Budget::new(1 << 20), 1);
            let quick = async {
                for nth in 0..1_000 {
                    sleep(5 * SECOND).await;
                    let took = run(&turns, 2, false, true, SECOND).await;
                    assert!(took < SECOND * 3 / 2 || nth >= prompt, "{nth}");
                }
            };
            tokio::select! {
                took = run(&turns, 1, is_long, can_pause, 60 * SECOND) => assert!(took < 240 * SECOND, "{took:?}"),
                () = quick => panic!("the slow task starves"),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_task_keeps_its_progress_while_it_lets_jobs_and_other_tenants_in() {
        let memory = Budget::new(1 << 20);
        let turns = Turns::new(memory.clone(), 1);
        let others = async {
            sleep(SECOND).await;
            assert!(run(&turns, 2, true, true, SECOND).await < 12 * SECOND);
            assert!(tokio::time::timeout(12 * SECOND, memory.reserve(1)).await.is_ok());
            sleep(SECOND).await;
            let _paused = turns.pause(QueryId(1));
            assert!(run(&turns, 2, true, true, SECOND).await < 2 * SECOND);
            sleep(100 * SECOND).await;
        };
        let (took, ()) = tokio::join!(run(&turns, 1, true, true, 600 * SECOND), others);
        assert!((700..705).contains(&took.as_secs()), "{took:?}");
    }
}
