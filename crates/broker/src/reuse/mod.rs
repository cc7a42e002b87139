//! Cached partials, so that a sliding window computes only its edges.
//!
//! ```text
//! from ── edge ── anchor ────────────── body ──────────────── to
//! ```
//!
//! The anchor stays put while the window slides towards it. The body only grows: by the time that `to` has gained, and
//! by the events that have been saved since. The short edge is read again when `from` moves. A partial is named by the
//! rows that it stands for (an interval, at some versions), never by files, so seals and compaction do not touch it.
//!
//! Between queries, [`background`] keeps costly bodies usable, and [`prefetch`] reads what a window will need when it next slides.

mod background;
mod prefetch;
mod window;

use crate::{gather::Reader, miss_throttle::MissThrottle, shapes::ShapeKind, strategy::Strategy};
use arrow_array::RecordBatch;
use background::RefreshQueue;
use baton_types::{
    Interval, Millis, QueryError, TableId,
    scan::{Priority, Scan},
    time::{DAY, HOUR, MINUTE},
};
use foldhash::fast::FixedState;
use futures::future::try_join;
use prefetch::Prefetcher;
use quick_cache::{Weighter, sync::Cache};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    time::Instant,
};
use window::{Update, Window};

pub use background::BackgroundRefresh;
pub(crate) use background::refresh_in_background;
pub(crate) use prefetch::keep_prefetching;

/// The lengths that an edge may grow to, longest first. Each comes with the step by which the anchors of different
/// scans are staggered, so that they do not all move at once.
const EDGES: [(Millis, Millis); 4] = [(DAY, HOUR), (HOUR, MINUTE), (10 * MINUTE, MINUTE), (MINUTE, 1_000)];
/// An entry's partials may take at most the cache's size divided by this.
const LARGEST_SHARE: u64 = 8;
/// No entry is used for longer than this. That ends a wrong partial which no checksum can find, such as one that a
/// fault of memory has changed.
const MAX_AGE: Duration = Duration::from_secs(24 * 3_600);

#[derive(Clone, PartialEq, Eq, Hash)]
struct WindowKey {
    table: TableId,
    scan: Arc<Scan>,
    anchor: Millis,
    /// Kept apart so that a query that turns summaries off sees nothing that came from them.
    summaries: bool,
}

impl WindowKey {
    /// The window's key, and the key that it had before it slid to this anchor.
    fn of(reader: &Reader, window: Interval, now: Millis) -> (Self, Option<Self>) {
        let (closed_end, local_from) = (reader.table.closing.end(), reader.table.expiry.local_from);
        let (anchor, former) = anchor(window, now, reader.affinity, closed_end, local_from);
        let key = |anchor| Self {
            table: reader.table.id,
            scan: reader.scan.clone(),
            anchor,
            summaries: reader.uses_summaries(),
        };
        (key(anchor), former.map(key))
    }
}

/// A cached window. Its lock makes equal requests in flight share their work: those that waited find the result.
#[derive(Clone)]
struct Entry {
    window: Arc<Mutex<Window>>,
    bytes: u64,
    /// Nothing in it was read before this.
    created: Instant,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<WindowKey, Entry> for ByBytes {
    fn weight(&self, _: &WindowKey, entry: &Entry) -> u64 {
        entry.bytes
    }
}

/// The broker's cache of partials and results, by scan and anchor.
pub(crate) struct WindowCache {
    cache: Cache<WindowKey, Entry, ByBytes, FixedState>,
    largest: usize,
    miss_throttle: MissThrottle,
    refresh_queue: RefreshQueue,
    prefetcher: Prefetcher,
}

/// The time at which a window is cut into its edge and its body, and the anchor that it had before it slid to this one.
/// Before `closed_end` only summaries may be left, so there a window is cut at midnight or not at all. Before
/// `local_from` raw rows are in deep storage, so a window that starts at midnight there is not cut within a day, which
/// daily summaries could not answer.
fn anchor(
    window: Interval,
    now: Millis,
    stagger: u64,
    closed_end: Millis,
    local_from: Millis,
) -> (Millis, Option<Millis>) {
    let length = window.to.min(now) - window.from;
    let Some(&(edge, step)) = EDGES.iter().find(|(edge, _)| length >= 4 * edge) else { return (window.from, None) };
    let phase = match (window.from < closed_end, edge) {
        (false, DAY) if window.from < local_from && window.from.rem_euclid(DAY) == 0 => 0,
        (false, _) => (stagger % (edge / step) as u64) as Millis * step,
        (true, DAY) => 0,
        (true, _) => return (window.from, None),
    };
    let anchor = window.from + (phase - window.from).rem_euclid(edge);
    (anchor, Some(anchor - edge))
}

impl WindowCache {
    pub fn new(bytes: u64, background_refresh: BackgroundRefresh, least_prefetched_step: Millis, seed: u64) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .weight_capacity(bytes)
            .estimated_items_capacity((bytes / 8_192) as usize + 1)
            .shards(4)
            .build()
            .expect("the options are complete");
        let cache = Cache::with_options(options, ByBytes, FixedState::with_seed(seed), Default::default());
        Self {
            cache,
            largest: (bytes / LARGEST_SHARE) as usize,
            miss_throttle: MissThrottle::default(),
            refresh_queue: RefreshQueue::new(background_refresh),
            prefetcher: Prefetcher::new(least_prefetched_step),
        }
    }

    /// Answers the reader's scan for `wanted`, reading only what the cache lacks.
    pub async fn answer(&self, reader: &Reader<'_>, wanted: Interval, now: Millis) -> Result<RecordBatch, QueryError> {
        let (key, former_key) = WindowKey::of(reader, wanted, now);
        let entry = self.entry(&key);
        let mut window = entry.window.clone().lock_owned().await;

        if let Some(rows) = window.result(wanted, reader) {
            reader.trace.lock().reused = Some("the whole result");
            return Ok(rows);
        }
        let former_start = || self.cache.peek(&former_key?)?.window.try_lock().ok()?.latest_start;
        let start_before = window.latest_start.or_else(former_start);
        let (mut window, rows) = self.update(reader, window, key.anchor, wanted, start_before.is_some()).await?;
        window.latest_start = start_before.max(Some(wanted.from)).filter(|_| window.was_answered());
        if let Some(start_before) = start_before.filter(|_| window.body.is_some()) {
            self.prefetcher.schedule(reader, &key, wanted, wanted.from - start_before, now);
        }
        self.refresh_queue.renew(&key, &entry.window, &mut window.credit);
        self.store(key, entry, window);
        Ok(rows)
    }

    /// The key's entry, which is new if it had none or one that was too old.
    fn entry(&self, key: &WindowKey) -> Entry {
        let new = || {
            // It is weighed with its scan from the start, since a query that fails never weighs it again.
            let window = Window::new(&key.scan);
            let bytes = window.bytes() as u64;
            Ok::<_, Infallible>(Entry { window: Arc::new(Mutex::new(window)), bytes, created: Instant::now() })
        };
        let Ok(mut entry) = self.cache.get_or_insert_with(key, new);
        if entry.created.elapsed() >= MAX_AGE {
            Ok(entry) = new();
            self.cache.insert(key.clone(), entry.clone());
        }
        entry
    }

    /// Brings the window's partials to `wanted` and to the reader's version, and gives their result. `is_repeat` says that
    /// the window has been answered before, with this anchor or the one before it.
    async fn update(
        &self,
        reader: &Reader<'_>,
        mut window: OwnedMutexGuard<Window>,
        anchor: Millis,
        wanted: Interval,
        is_repeat: bool,
    ) -> Result<(OwnedMutexGuard<Window>, RecordBatch), QueryError> {
        let largest = self.largest;
        let has_slid = is_repeat && !window.was_answered();
        let (edge, body) = (Interval::new(wanted.from, anchor), Interval::new(anchor, wanted.to));
        if window.use_prefetched_edge(edge) {
            reader.trace.lock().is_prefetched = true;
        }
        loop {
            let (edge, body) = (Update::of(&window.edge, edge, reader), Update::of(&window.body, body, reader));
            // Erased rows can be subtracted only from all groups, and both partials must be read in the same way.
            if (edge.needs_correction() || body.needs_correction()) && !window.strategy.is_whole() {
                window.restart_with(Strategy::whole(reader.scan));
                continue;
            }
            reader.trace.lock().reused = match (edge.adds, body.adds) {
                (true, true) => Some("all but the newest rows"),
                (false, true) => Some("all but the window's two edges"),
                (_, false) => None,
            };
            reader.trace.lock().uncached = Some(edge.gained.iter().chain(body.gained.iter()).collect());
            let is_miss = !body.adds;
            let before = reader.trace.lock().effort();
            reader.trace.lock().is_cache_corrected = edge.subtracts() || body.subtracts();
            if is_repeat {
                // A report that is computed all over again is expected, but must not take the dashboards' place.
                let is_costly_again = is_miss && reader.shape == ShapeKind::Costly;
                *reader.priority.lock() = if is_costly_again { Priority::Foreseen } else { Priority::Refresh };
            }
            let both = try_join(edge.read(reader, &window.strategy), body.read(reader, &window.strategy));
            let (edge, body) = self.miss_throttle.pace(is_miss && !has_slid, both).await?;

            // Nothing changes before this point, and what follows is one step, so a cancelled query leaves no trace.
            let kept = if is_miss { 0 } else { window.credit.worth };
            window.credit.worth = kept + reader.trace.lock().effort() - before;
            let effort = window.partial_bytes() + edge.bytes() + body.bytes();
            let reserved = reader.reservation();
            let advance = move || window.advance(edge, body, largest, &reserved).map(|rows| (window, rows));
            let rows;
            (window, rows) = reader.work(effort, advance).await?;
            if let Some(rows) = rows {
                return Ok((window, rows));
            }
        }
    }

    /// Releases a window that has changed, and has the cache weigh it again if its size has changed much.
    fn store(&self, key: WindowKey, entry: Entry, window: OwnedMutexGuard<Window>) {
        let bytes = window.bytes() as u64;
        drop(window);
        if bytes > entry.bytes || bytes < entry.bytes / 2 {
            _ = self.cache.replace(key, Entry { bytes: bytes + bytes / 8, ..entry }, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_of_whole_cold_days_is_not_cut_within_a_day() {
        let (year, never) = (Interval::new(100 * DAY, 465 * DAY), Interval::ALL.from);
        assert_eq!(anchor(year, year.to, 5, never, year.to - 8 * DAY).0, year.from);
        assert_eq!(anchor(year, year.to, 5, never, never).0, year.from + 5 * HOUR);
    }
}
