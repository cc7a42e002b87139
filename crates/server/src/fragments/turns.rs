//! Shares a server's memory for tasks among queries. Tasks get it in order of arrival, and one that has had its turn is killed
//! when another query's task waits. Its next turn is twice as long, so it ends too.

use baton_types::{Budget, QueryId};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Nearly all tasks end far sooner.
const FIRST_TURN: Duration = Duration::from_secs(2);
/// The turns of a long query's task start to grow only after it has given way this often.
const LONG_QUERY_KILLS: u32 = 8;
/// A task is killed only for one that has waited this long.
const MAX_WAIT: Duration = Duration::from_millis(250);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub struct Turns {
    memory: Budget,
    /// The ordinary queries that wait for memory, once for each task, and since when.
    waiting: Mutex<Vec<(QueryId, Instant)>>,
}

/// One task's next turn.
pub struct Turn<'a> {
    turns: &'a Turns,
    query: QueryId,
    is_long: bool,
    kills: u32,
}

/// An entry of [`Turns::waiting`], until this is dropped.
struct Waiting<'a>(&'a Turns, (QueryId, Instant));

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut waiting = self.0.waiting.lock();
        if let Some(place) = waiting.iter().position(|it| *it == self.1) {
            waiting.swap_remove(place);
        }
    }
}

impl Turns {
    pub fn new(memory: Budget) -> Self {
        Self { memory, waiting: Mutex::default() }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory.total()
    }

    pub fn first(&self, query: QueryId, is_long: bool) -> Turn<'_> {
        Turn { turns: self, query, is_long, kills: 0 }
    }

    fn wait(&self, query: QueryId) -> Waiting<'_> {
        let entry = (query, Instant::now());
        self.waiting.lock().push(entry);
        Waiting(self, entry)
    }
}

impl Turn<'_> {
    fn length(&self) -> Duration {
        let doublings = self.kills.checked_sub(if self.is_long { LONG_QUERY_KILLS } else { 0 });
        doublings.map_or(Duration::ZERO, |it| FIRST_TURN.saturating_mul(2_u32.saturating_pow(it)))
    }

    /// Runs `work` once `bytes` are free. Returns `None` if it had to give way.
    pub async fn take<T>(&mut self, bytes: u64, work: impl Future<Output = T>) -> Option<T> {
        let waiting = (!self.is_long).then(|| self.turns.wait(self.query));
        let _memory = self.turns.memory.reserve(bytes).await;
        drop(waiting);
        let is_held_up = |(query, since): &(QueryId, Instant)| *query != self.query && since.elapsed() >= MAX_WAIT;
        let must_give_way = async {
            sleep(self.length()).await;
            while !self.turns.waiting.lock().iter().any(is_held_up) {
                sleep(CHECK_INTERVAL).await;
            }
        };
        let ended = tokio::select! {
            biased;
            ended = work => Some(ended),
            () = must_give_way => None,
        };
        self.kills += u32::from(ended.is_none());
        ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// How long a task takes that needs all the memory for `length`.
    async fn run(turns: &Turns, query: u64, is_long: bool, length: Duration) -> Duration {
        let (started, mut turn) = (Instant::now(), turns.first(QueryId(query), is_long));
        while turn.take(u64::MAX / 2, async { sleep(length).await }).await.is_none() {}
        started.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_task_does_not_wait_for_a_slow_one_and_that_still_ends() {
        for is_long in [true, false] {
            let turns = Turns::new(Budget::new(1 << 20));
            let quick = async {
                for nth in 0..1_000 {
                    sleep(5 * SECOND).await;
                    let took = run(&turns, 2, false, SECOND).await;
                    assert!(took < SECOND * 3 / 2 || nth >= if is_long { LONG_QUERY_KILLS } else { 2 }, "{nth}");
                }
            };
            tokio::select! {
                took = run(&turns, 1, is_long, 60 * SECOND) => assert!(took < 240 * SECOND, "{took:?}"),
                () = quick => panic!("the slow task starves"),
            }
        }
    }
}
