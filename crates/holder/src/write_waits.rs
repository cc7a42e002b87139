//! Whether a node's writes to deep storage have to wait, by comparison with its quickest. So a store that is always slow is not
//! taken for one that is overloaded. See journal/overload-and-sick-nodes.md.

use parking_lot::Mutex;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;

/// A write *waits* once it has taken this long, and twice the quickest write, and the time for its bytes at this rate.
const ALLOWANCE: Duration = Duration::from_millis(400);
const SLOWEST_BYTES_PER_MS: u64 = 10_000;
/// The quickest write is remembered for between this long and twice that.
const QUICKEST_MEMORY: Duration = Duration::from_secs(300);

#[derive(Default)]
struct State {
    /// From when each write that is under way counts as waiting, and its serial number.
    under_way: BTreeSet<(Instant, u64)>,
    begun: u64,
    /// The quickest of the last period and of the present one, and when that began.
    quickest: [Option<Duration>; 2],
    period_began: Option<Instant>,
    ended_at: Option<Instant>,
    waited_at: Option<Instant>,
}

#[derive(Default)]
pub struct WriteWaits(Mutex<State>);

/// A write that is under way. It ends when this is dropped.
pub(crate) struct Write<'a> {
    waits: &'a WriteWaits,
    began: Instant,
    key: (Instant, u64),
}

impl WriteWaits {
    pub(crate) fn begin(&self, bytes: u64) -> Write<'_> {
        let (mut state, began) = (self.0.lock(), Instant::now());
        let quickest = state.quickest.into_iter().flatten().min().unwrap_or_default();
        state.begun += 1;
        let key = (began + ALLOWANCE + 2 * quickest + Duration::from_millis(bytes / SLOWEST_BYTES_PER_MS), state.begun);
        state.under_way.insert(key);
        Write { waits: self, began, key }
    }

    /// Whether a write has waited within the last `time`. `None` if there has been no write.
    pub fn within(&self, time: Duration) -> Option<bool> {
        let (state, now) = (self.0.lock(), Instant::now());
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| now - at < time);
        let waits = state.under_way.first().is_some_and(|(due, _)| now >= *due) || is_recent(state.waited_at);
        (waits || is_recent(state.ended_at)).then_some(waits)
    }
}

impl Write<'_> {
    pub fn succeed(self) {
        let (mut state, now) = (self.waits.0.lock(), Instant::now());
        if state.period_began.is_none_or(|began| now - began >= QUICKEST_MEMORY) {
            (state.quickest, state.period_began) = ([state.quickest[1], None], Some(now));
        }
        state.quickest[1] = Some(state.quickest[1].unwrap_or(Duration::MAX).min(now - self.began));
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.waits.0.lock(), Instant::now());
        state.under_way.remove(&self.key);
        state.ended_at = Some(now);
        if now >= self.key.0 {
            state.waited_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn a_write_waits_if_it_is_far_slower_than_the_quickest_of_the_last_minutes() {
        let (waits, second) = (WriteWaits::default(), Duration::from_secs(1));
        let write = async |times: u32, bytes, millis| {
            for _ in 0..times {
                let write = waits.begin(bytes);
                sleep(Duration::from_millis(millis)).await;
                write.succeed();
            }
            waits.within(second / 100)
        };
        assert_eq!(waits.within(second), None);
        assert_eq!(write(3, 0, 50).await, Some(false));
        assert_eq!(write(1, 100 << 20, 5_000).await, Some(false), "it is large");
        assert_eq!(write(100, 0, 1_000).await, Some(true));
        assert_eq!(write(600, 0, 1_000).await, Some(false), "the store is always so");
        let _hangs = waits.begin(0);
        sleep(10 * second).await;
        assert_eq!(waits.within(second), Some(true));
    }
}
