//! Reads what a cached window will need after its next slide, shortly before it slides.
//!
//! Most dashboards round the start of their window to a minute, so all of them slide in the same second. Each would then
//! wait for a server to read its new edge, and some for a whole new body. So when a window has been seen to slide by whole
//! minutes, we expect the same step again, and do that read at some moment of the seconds before. A refresh then waits for
//! no server. A wrong guess wastes one read, and cannot change an answer: the partial is cached under its own interval.

use super::{WindowKey, window::PrefetchedEdge};
use crate::{Broker, QueryOptions, gather::Reader, shapes::ShapeKind};
use baton_types::{Budget, Interval, Millis, QueryError, QueryId, Reservation, cpu_usage};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// The memory for the queue, which keeps each window's scan alive. Further windows are not prefetched.
const QUEUE_BYTES: u64 = 64 << 20;
/// Enough for 10,000 windows to be read within the time for them, even if each read takes 100 ms.
const CONCURRENT_PREFETCHES: usize = 64;
/// The least step is divided into so many ticks. For a minute, a tick is 20 ms.
const TICKS_PER_STEP: u32 = 3_000;
/// A read starts between so many ticks before its slide. For a minute that is 2 to 20 s, which is less than the ingesters'
/// seal lag, so the events that are saved meanwhile are still in the tail and can be added.
const LEAD_TICKS: std::ops::Range<u32> = 100..1_000;

/// A window that is expected to slide.
struct Prefetch {
    key: WindowKey,
    /// What it will be asked for first after the slide.
    expected: Interval,
    /// Its `from` until then.
    start: Millis,
    slides_at: Instant,
    /// The options of the query that saw the last slide, so that the same user is charged.
    options: QueryOptions,
    shape: ShapeKind,
    _memory: Reservation,
}

/// The schedule of prefetches.
pub(super) struct Prefetcher {
    least_step: Millis,
    /// By the time at which they are due, and the hash of their scans.
    queue: Mutex<BTreeMap<(Instant, u64), Prefetch>>,
    memory: Budget,
}

/// How long after `now` a window that has just moved its start by `step` will do so again, if that can be foreseen.
/// We take its length to be a multiple of its step, as in "the last day, from the start of a minute".
fn time_to_next_slide(start: Millis, step: Millis, least_step: Millis, now: Millis) -> Option<Millis> {
    let is_regular = step > 0 && step % least_step == 0 && start % least_step == 0;
    is_regular.then(|| step - (now - start).rem_euclid(step))
}

impl Prefetcher {
    pub fn new(least_step: Millis) -> Self {
        Self { least_step, queue: Mutex::default(), memory: Budget::new(QUEUE_BYTES) }
    }

    fn tick(&self) -> Duration {
        Duration::from_millis(self.least_step as u64) / TICKS_PER_STEP
    }

    /// Schedules a prefetch if the window's next slide can be foreseen. Call it after a query was answered for
    /// `wanted`, whose start is `step` later than that of the query before.
    pub fn schedule(&self, reader: &Reader, key: &WindowKey, wanted: Interval, step: Millis, now: Millis) {
        let Some(wait) = time_to_next_slide(wanted.from, step, self.least_step, now) else { return };
        let slides_at = Instant::now() + Duration::from_millis(wait as u64);
        let lead = self.tick() * (LEAD_TICKS.start + (reader.affinity % LEAD_TICKS.len() as u64) as u32);
        let expected = Interval::new(wanted.from + step, wanted.to.saturating_add(wait));
        let options = QueryOptions { trace: None, ..reader.options };
        let bytes = size_of::<Prefetch>() + key.scan.estimated_bytes();
        let Some(_memory) = self.memory.try_reserve(bytes as u64) else { return };
        let (key, start, shape) = (key.clone(), wanted.from, reader.shape);
        let prefetch = Prefetch { key, expected, start, slides_at, options, shape, _memory };
        self.queue.lock().insert((slides_at.checked_sub(lead).unwrap_or(slides_at), reader.affinity), prefetch);
    }

    /// Waits until a prefetch is due, and takes it from the queue.
    async fn next(&self) -> Prefetch {
        loop {
            if let Some(first) = self.queue.lock().first_entry().filter(|first| first.key().0 <= Instant::now()) {
                return first.remove();
            }
            sleep(self.tick() * LEAD_TICKS.start / 10).await;
        }
    }
}

/// Runs the prefetches as they become due, for as long as the broker runs.
pub(crate) async fn keep_prefetching(broker: Arc<Broker>) {
    let broker = &*broker;
    let due = stream::repeat(()).then(|()| broker.windows.prefetcher.next());
    let run = |prefetch: Prefetch| async move {
        // After the slide the query does the read itself, and must not wait for this one's lock.
        let time_left = prefetch.slides_at.saturating_duration_since(Instant::now());
        let read = cpu_usage::charged_to(prefetch.options.account, prefetch.read(broker, time_left));
        let is_done = !time_left.is_zero() && matches!(timeout(time_left, read).await, Ok(Ok(())));
        let outcome = if is_done { "done" } else { "missed" };
        metrics::counter!("baton_broker_prefetches_total", "outcome" => outcome).increment(1);
    };
    due.for_each_concurrent(CONCURRENT_PREFETCHES, run).await;
}

impl Prefetch {
    /// Reads the next edge or, if the slide will pass the anchor, the whole window with its next anchor.
    async fn read(&self, broker: &Broker, time_left: Duration) -> Result<(), QueryError> {
        let (windows, catalog) = (&broker.windows, broker.newest());
        let (Some(table), Some(entry)) = (catalog.tables.get(&self.key.table), windows.cache.peek(&self.key)) else {
            return Ok(());
        };
        let options = QueryOptions { id: QueryId(broker.env.random()), ..self.options };
        let mut reader = Reader::new(broker, &catalog, table, &self.key.scan, options);
        reader.shape = self.shape;
        let time_left = time_left.as_millis() as Millis;
        let (key, _) = WindowKey::of(&reader, self.expected, broker.env.now() + time_left);
        if key == self.key {
            // The lock is not held during the read, since the window's refreshes go on.
            let strategy = entry.window.lock().await.strategy.clone();
            let edge = PrefetchedEdge::read(&reader, Interval::new(self.expected.from, key.anchor), strategy).await?;
            let mut window = entry.window.clone().lock_owned().await;
            window.next_edge = edge.filter(|edge| edge.bytes() <= windows.largest);
            windows.store(key, entry, window);
            return Ok(());
        }
        let entry = windows.entry(&key);
        let window = entry.window.clone().lock_owned().await;
        // A body can only grow, so it must not end later than the next query's window does.
        let so_far = Interval::new(self.expected.from, self.expected.to - time_left);
        if window.was_answered() || so_far.to <= key.anchor {
            return Ok(());
        }
        let (mut window, _) = windows.update(&reader, window, key.anchor, so_far, false).await?;
        window.latest_start = Some(self.start);
        windows.store(key, entry, window);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::time::{DAY, HOUR, MINUTE, SECOND};

    #[test]
    fn only_a_slide_by_whole_minutes_is_expected_again() {
        let wait = |start, step, now| time_to_next_slide(start, step, MINUTE, now);
        assert_eq!(wait(7 * MINUTE, MINUTE, DAY + 7 * MINUTE + 5 * SECOND), Some(55 * SECOND));
        let half_past = 30 * MINUTE;
        assert_eq!(wait(half_past, HOUR, DAY + half_past + MINUTE), Some(59 * MINUTE), "in a zone such as India's");
        for (start, step) in [(MINUTE, 0), (MINUTE, -MINUTE), (MINUTE, 5 * SECOND), (MINUTE + 1, MINUTE)] {
            assert_eq!(wait(start, step, DAY), None);
        }
    }
}
