//! Chooses the windows that go when the cache is nearly full. See journal/what-a-panel-costs.md.
//!
//! Dashboards come back in a cycle, so the window that was used longest ago is the one that is needed next. And most windows in a
//! full cache are those of viewers who have left. So those whose next query is overdue go first. After them go the ones that save
//! least for their bytes, which are the same ones in each cycle, so that all others stay.

use super::WindowCache;
use crate::Broker;
use baton_types::EnvExt;
use metrics::{counter, gauge};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Windows go once the cache is fuller than the first share, until it is at the second. The rest is room for those that come before
/// the next look, since the cache would make room for them by a rule of its own.
const FULL: f64 = 0.85;
const AFTERWARDS: f64 = 0.8;
/// A window is overdue after so many of its longest pauses, and this long at least.
const PAUSES_UNTIL_OVERDUE: u32 = 3;
const SOONEST_OVERDUE: Duration = Duration::from_secs(90);
/// Opening a window takes about as long as reading so many rows, even if it has none.
const OPENING_ROWS: u64 = 200_000;

/// How a window has been used. It can be read without the window's lock.
pub(super) struct Use(Mutex<Used>);

#[derive(Clone, Copy)]
struct Used {
    at: Instant,
    /// The longest recent time between two of its queries.
    pause: Duration,
    /// See [`super::window::Window::worth`].
    worth: u64,
}

impl Default for Use {
    fn default() -> Self {
        Self(Used { at: Instant::now(), pause: Duration::ZERO, worth: 0 }.into())
    }
}

impl Use {
    pub fn note_query(&self) {
        let (mut used, now) = (self.0.lock(), Instant::now());
        (used.pause, used.at) = (now.duration_since(used.at).max(used.pause / 2), now);
    }

    /// See [`Used::rank`].
    pub fn rank(&self, bytes: u64, now: Instant) -> (bool, f64) {
        self.0.lock().rank(bytes, now)
    }

    pub fn note_worth(&self, worth: u64) {
        self.0.lock().worth = worth;
    }
}

impl Used {
    /// Whether the window is still expected, and how much it is worth keeping among its like.
    fn rank(self, bytes: u64, now: Instant) -> (bool, f64) {
        let (idle, saving) = (now.duration_since(self.at), (self.worth + OPENING_ROWS) as f64 / bytes.max(1) as f64);
        match idle < SOONEST_OVERDUE.max(self.pause * PAUSES_UNTIL_OVERDUE) {
            true => (true, saving),
            false => (false, saving / idle.as_secs_f64()),
        }
    }
}

/// Of windows with their uses and sizes, those that go so that `excess` bytes are freed, each with whether it was still expected.
fn victims<K>(windows: impl Iterator<Item = (K, Used, u64)>, mut excess: u64, now: Instant) -> Vec<(K, bool)> {
    let mut ranked: Vec<_> = windows.map(|(key, used, bytes)| (used.rank(bytes, now), bytes, key)).collect();
    ranked.sort_by(|(a, ..), (b, ..)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let needed = ranked.into_iter().take_while(|(_, bytes, _)| {
        let is_needed = excess > 0;
        excess = excess.saturating_sub(*bytes);
        is_needed
    });
    needed.map(|((is_expected, _), _, key)| (key, is_expected)).collect()
}

impl WindowCache {
    fn evict(&self, now: Instant) {
        let excess = self.cache.weight().saturating_sub((self.cache.capacity() as f64 * AFTERWARDS) as u64);
        let windows = self.cache.iter().map(|(key, entry)| (key, *entry.used.0.lock(), entry.bytes));
        for (key, is_expected) in victims(windows, excess, now) {
            self.cache.remove(&key);
            let state = if is_expected { "in_use" } else { "idle" };
            counter!("baton_broker_evicted_windows_total", "state" => state).increment(1);
        }
    }
}

pub(super) async fn keep_evicting(broker: Arc<Broker>) {
    loop {
        sleep(LOOK_INTERVAL).await;
        let (cache, now) = (&broker.windows.cache, Instant::now());
        gauge!("baton_broker_cached_windows").set(cache.len() as f64);
        gauge!("baton_broker_cached_window_bytes").set(cache.weight() as f64);
        if cache.weight() as f64 > cache.capacity() as f64 * FULL {
            let own = broker.clone();
            broker.env.compute(move || own.windows.evict(now)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn window(key: u32, (idle, pause): (u64, u64), worth: u64, bytes: u64, now: Instant) -> (u32, Used, u64) {
        (key, Used { at: now - Duration::from_secs(idle), pause: Duration::from_secs(pause), worth }, bytes)
    }

    #[test]
    fn windows_of_viewers_who_have_left_go_before_any_that_is_watched() {
        let now = Instant::now() + Duration::from_secs(10_000);
        let windows = [
            window(0, (29, 30), 0, 1_000, now),
            window(1, (200, 30), 1 << 30, 100, now),
            window(2, (3_000, 3_600), 0, 500, now),
            window(3, (100, 0), 0, 100, now),
            window(4, (1, 30), 1 << 30, 1_000, now),
        ];
        assert_eq!(victims(windows.into_iter(), 200, now), [(3, false), (1, false)]);
        assert_eq!(victims(windows.into_iter(), 1_201, now), [(3, false), (1, false), (0, true), (2, true)]);
    }

    #[test]
    fn a_cycle_that_does_not_fit_loses_the_same_windows_each_time() {
        let now = Instant::now() + Duration::from_secs(10_000);
        let at_second = |second: u64| {
            let windows =
                (0..30).map(|key| window(key, ((second + 30 - u64::from(key)) % 30, 30), 0, 100 + u64::from(key), now));
            victims(windows, 500, now)
        };
        assert!((0..30).all(|second| at_second(second) == [29, 28, 27, 26].map(|key| (key, true))));
    }
}
