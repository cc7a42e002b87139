//! Cached partials, so that a refresh of a sliding window reads little or nothing. See docs/concepts/caching.md.
//!
//! ```text
//! from ─ head ─ margin ── edge ── anchor ────────── settled ────────── split ── recent ── to
//! ```
//!
//! The anchor stays put while the window slides towards it, and the start takes its rows from the [`margins`]. The other
//! parts only grow: by the time that `to` has gained, and by the events that have been saved since. Those rows come from live
//! shards, in one scan for all parts ([`read`]). A part that cannot be brought up to date is read again by itself, and
//! [`reason`] counts why. Nothing is done between queries.
//!
//! A partial is named by the rows that it stands for (an interval, at some versions), never by files or offsets, so seals,
//! handoffs and compaction do not touch it.
//!
//! A scan that compares [`periods`] has a window for each. A broker that has just started gets its windows by [`lending`],
//! and one that stops passes them on by [`handover`].

mod deletions;
mod eviction;
mod forgetting;
mod handover;
mod lending;
mod margins;
mod periods;
mod read;
mod reason;
mod update;
mod window;

use crate::{Broker, gather::Reader, pin::Runs, shapes::ShapeKind, strategy::Strategy};
use arrow_array::RecordBatch;
use baton_catalog::Table;
use baton_types::{
    EnvExt, Interval, Millis, QueryError, TableId,
    live::TickNumber,
    scan::{Output, Priority, Scan},
    time::{DAY, HOUR, MINUTE},
};
use foldhash::fast::FixedState;
use margins::Steps;
use quick_cache::{Weighter, sync::Cache};
use reason::Reason;
use std::{
    convert::Infallible,
    hash::{Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, sleep, timeout},
};
use update::Update;
use window::{EDGE, Keeping, Outcome, RECENT, SETTLED, Window};

/// The lengths that an edge may grow to, longest first. Each comes with the step by which the anchors of different
/// scans are staggered, so that they do not all move at once.
const EDGES: [(Millis, Millis); 4] = [(DAY, HOUR), (HOUR, MINUTE), (10 * MINUTE, MINUTE), (MINUTE, 1_000)];
/// An entry's partials may take at most the cache's size divided by this.
const LARGEST_SHARE: u64 = 8;
/// No entry is used for longer than this. That ends a wrong partial which no checksum can find, such as one that a
/// fault of memory has changed.
const MAX_AGE: Duration = Broker::MAX_CACHE_AGE;

/// A query waits this long for another whose window ends over a minute later, and then reads for itself.
const LONGEST_NEEDLESS_WAIT: Duration = Duration::from_millis(200);
/// It waits this share of its timeout for any other. That one may have more time, and spend it on an old version whose files have gone.
const LOCK_WAIT_ONE_IN: u32 = 4;

/// A window's recent part is its last quarter, but at most this long. Few events come later than that.
const LONGEST_RECENT: Millis = 7 * DAY;

#[derive(Clone, PartialEq, Eq)]
struct WindowKey {
    table: TableId,
    /// The scan's hash.
    affinity: u64,
    anchor: Millis,
    /// Kept apart so that a query that turns summaries off sees nothing that came from them.
    summaries: bool,
    scan: Arc<Scan>,
}

impl Hash for WindowKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.table, self.affinity, self.anchor, self.summaries).hash(hasher);
    }
}

impl WindowKey {
    /// The window's key, and the anchor that it had before it slid to this one.
    fn of(reader: &Reader, window: Interval, now: Millis) -> (Self, Option<Millis>) {
        let Reader { table, affinity, .. } = *reader;
        let (anchor, former) = anchor(window, now, affinity, table.closing.end(), table.expiry.local_from);
        (
            Self { table: table.id, affinity, anchor, summaries: reader.uses_summaries(), scan: reader.scan.clone() },
            former,
        )
    }
}

/// A cached window. Its lock makes equal requests in flight share their work: those that waited find the result.
#[derive(Clone)]
struct Entry {
    window: Arc<tokio::sync::Mutex<Window>>,
    /// The end of the time that a query has last had to read for it, which others can tell without the lock.
    read_until: Arc<AtomicI64>,
    used: Arc<eviction::Use>,
    bytes: u64,
}

impl Entry {
    fn new(key: &WindowKey) -> Self {
        let window = Window::new(key);
        let (read_until, used) = (Arc::new(Millis::MIN.into()), Arc::default());
        Self { bytes: window.weight, window: Arc::new(window.into()), read_until, used }
    }

    /// Locks the window, and empties it if it is too old.
    async fn lock(&self) -> Locked {
        let mut window = self.window.clone().lock_owned().await;
        if window.created.elapsed() >= MAX_AGE {
            window.clear();
        }
        window
    }

    /// Returns once a query that ends at `to` has waited for long for one that reads later time too.
    async fn held_for_later_time(&self, to: Millis) {
        sleep(LONGEST_NEEDLESS_WAIT).await;
        while self.read_until.load(Relaxed) <= to.saturating_add(MINUTE) {
            sleep(LONGEST_NEEDLESS_WAIT).await;
        }
    }
}

type Locked = OwnedMutexGuard<Window>;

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
    margin_cells: u64,
    erased_tenants: deletions::ErasedTenants,
    /// When this broker started, or last heard that another is stopping.
    unsettled_at: parking_lot::Mutex<Instant>,
}

pub(crate) fn start_tasks(broker: &Arc<Broker>) {
    broker.env.start(forgetting::keep_forgetting(broker.clone()));
    broker.env.start(eviction::keep_evicting(broker.clone()));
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

/// Where the recent part of a window should start, on a border of the summaries' buckets.
fn split(window: Interval, now: Millis) -> Millis {
    let length = ((now - window.from) / 4).min(LONGEST_RECENT);
    let bucket = [DAY, HOUR].into_iter().find(|bucket| length >= *bucket).unwrap_or(MINUTE);
    (now - length).div_euclid(bucket) * bucket
}

/// Whether the rows on either side of `split` can be read apart, at no great cost. See [`anchor`].
fn can_split(table: &Table, body: Interval, split: Millis) -> bool {
    let is_raw = split >= table.closing.end().max(table.expiry.local_from);
    body.contains(split) && (is_raw || split.rem_euclid(DAY) == 0)
}

/// Whether a part for this older time would stay right while the stream changes the newer. It would not if late events keep reaching it,
/// which the last tick tells.
fn would_outlive_events(table: &Table, older: Interval) -> bool {
    let last_tick = table.next_tick().0.checked_sub(1).and_then(|last| table.saved_tick(TickNumber(last)));
    match last_tick {
        Some(tick) => !tick.spans.overlaps(older),
        None => table.live().is_some() || table.tails.iter().any(|tail| !tail.entries.is_empty()),
    }
}

/// Plans an update for the window's head and its margin, if it is to have them, and for each of its parts. Also says how the margin is divided.
fn plan<'a>(
    reader: &Reader<'a>,
    window: &mut Window,
    wanted: Interval,
    now: Millis,
) -> (Vec<Update<'a>>, Option<Steps>) {
    let (anchor, is_repeat) = (window.key.anchor, window.last_start.is_some());
    let body = Interval::new(anchor, wanted.to);
    let absent = match (is_repeat, window.was_answered) {
        (false, _) => Reason::Opening,
        (true, false) => Reason::Anchor,
        (true, true) => Reason::Dropped,
    };
    let extending =
        |window: &Window, position, interval| Update::extending(window.part(position).ok_or(absent)?, interval, reader);
    window.split.take_if(|split| !can_split(reader.table, body, *split));
    let recent = extending(window, RECENT, Interval::new(window.split.unwrap_or(anchor), wanted.to));
    // A split costs a read, so it is made only for a window that is likely to outlive a change to its rows.
    if recent.is_err() && window.split.is_none() && matches!(reader.scan.output, Output::Groups { .. }) {
        let is_watched = is_repeat || reader.shape == ShapeKind::Dashboard;
        let is_of_use = |split: &Millis| {
            can_split(reader.table, body, *split) && would_outlive_events(reader.table, Interval::new(anchor, *split))
        };
        window.split = Some(split(wanted, now)).filter(|it| is_watched && is_of_use(it));
    }
    let split = window.split.unwrap_or(anchor);
    let (margin, steps) = window.plan_margin(reader, wanted.from).unzip();
    let edge = Interval::new(margin.as_ref().map_or(wanted.from, |it| it.interval().to), anchor);
    let part = |position, interval| {
        extending(window, position, interval).unwrap_or_else(|reason| Update::anew(interval, reader, reason))
    };
    let recent = recent.unwrap_or_else(|reason| Update::anew(Interval::new(split, wanted.to), reader, reason));
    let parts = [part(EDGE, edge), part(SETTLED, Interval::new(anchor, split)), recent];
    let steps = steps.flatten();
    let head = steps.as_ref().map(|it| it.head(Interval::new(wanted.from, edge.from))).filter(|it| !it.is_empty());
    let head = head.map(|head| Update::of_head(head, reader));
    (head.into_iter().chain(margin).chain(parts).collect(), steps)
}

/// Notes what the cache supplies, and returns whether more than the start must be read anew.
fn trace_reuse(reader: &Reader, updates: &[Update]) -> bool {
    let [start @ .., settled, recent] = updates else { unreachable!("a window has three parts") };
    let is_kept = |update: &Update| update.adds() && !update.interval().is_empty();
    let is_miss = !settled.adds() && !settled.interval().is_empty() || !recent.adds();
    let mut trace = reader.trace.lock();
    trace.reused = match is_miss {
        false if start.iter().all(Update::adds) => Some("all but the newest rows"),
        false => Some("all but the window's two edges"),
        true => (is_kept(settled) || is_kept(recent)).then_some("a part of the window"),
    };
    trace.uncached = Some(updates.iter().flat_map(|update| update.gained.iter()).collect());
    trace.is_cache_corrected = updates.iter().any(Update::subtracts);
    is_miss
}

impl WindowCache {
    pub fn new(bytes: u64, margin_cells: u64, seed: u64) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            .weight_capacity(bytes)
            .estimated_items_capacity((bytes / 32_768) as usize + 1)
            .shards(4)
            .build()
            .expect("the options are complete");
        let cache = Cache::with_options(options, ByBytes, FixedState::with_seed(seed), Default::default());
        Self {
            cache,
            largest: (bytes / LARGEST_SHARE) as usize,
            margin_cells,
            erased_tenants: deletions::ErasedTenants::new(),
            unsettled_at: Instant::now().into(),
        }
    }

    /// Drops the windows that are too old to be used. One that is locked is in use, and its next query empties it.
    pub fn forget_old(&self) {
        self.cache.retain(|_, entry| !entry.window.try_lock().is_ok_and(|it| it.created.elapsed() >= MAX_AGE));
    }

    /// Answers the reader's scan for `wanted`, reading only what the cache lacks.
    pub async fn answer(
        &self,
        reader: &Reader<'_>,
        wanted: Interval,
        now: Millis,
        runs: &Runs,
    ) -> Result<RecordBatch, QueryError> {
        self.answer_as(reader, wanted, now, runs).await
    }

    async fn answer_as<T: Outcome>(
        &self,
        reader: &Reader<'_>,
        wanted: Interval,
        now: Millis,
        runs: &Runs,
    ) -> Result<T, QueryError> {
        let (key, former_anchor) = WindowKey::of(reader, wanted, now);
        let former = || self.cache.peek(&WindowKey { anchor: former_anchor?, ..key.clone() });
        let may_borrow = self.is_warming_up() && !self.cache.contains_key(&key) && former().is_none();
        let borrowed = if may_borrow { Box::pin(self.borrow(reader, &key)).await.map(Box::new) } else { None };
        let entry = self.entry(&key);
        entry.used.note_query();
        let mut window = tokio::select! {
            biased;
            window = entry.lock() => window,
            _ = timeout(reader.options.timeout / LOCK_WAIT_ONE_IN, entry.held_for_later_time(wanted.to)) => {
                let own = Entry::new(&key).lock().await;
                return Ok(Box::pin(self.update(reader, own, wanted, now, runs)).await?.1);
            }
        };
        if let Some(rows) = window.result(wanted, reader).and_then(T::of_result) {
            reader.trace.lock().reused = Some("the whole result");
            Reason::Cached.count();
            return Ok(rows);
        }
        if window.last_start.is_none()
            && let Some(former) = former()
            && let Ok(former) = former.window.try_lock()
        {
            window.succeed(&former);
        }
        if borrowed.and_then(|lent| lending::adopt(&mut window, *lent)).is_some() {
            reader.trace.lock().is_borrowed = true;
            // It has been asked for before, of the other broker.
            window.last_start = Some(wanted.from);
        }
        entry.read_until.store(wanted.to.min(now), Relaxed);
        let (mut window, rows) = self.update(reader, window, wanted, now, runs).await?;
        window.last_start = Some(wanted.from);
        entry.used.note_worth(window.worth);
        self.store(window);
        Ok(rows)
    }

    fn entry(&self, key: &WindowKey) -> Entry {
        let Ok(entry) = self.cache.get_or_insert_with(key, || Ok::<_, Infallible>(Entry::new(key)));
        entry
    }

    /// Brings the window's parts to `wanted` and to the reader's version, and gives their result.
    async fn update<T: Outcome>(
        &self,
        reader: &Reader<'_>,
        mut window: Locked,
        wanted: Interval,
        now: Millis,
        runs: &Runs,
    ) -> Result<(Locked, T), QueryError> {
        let (is_repeat, is_dashboard) = (window.last_start.is_some(), reader.shape == ShapeKind::Dashboard);
        let (has_slid, mut reason) = (is_repeat && !window.was_answered, Reason::Cached);
        reader.trace.lock().is_overtaken = window.go_back_to(wanted.to, reader.catalog.version);
        window.creep_to(reader, wanted.to, now).await;
        loop {
            let (updates, cells) = plan(reader, &mut window, wanted, now);
            // Erased rows can be subtracted only from all groups, and all parts must be read in the same way.
            if updates.iter().any(|it| it.plan.needs_correction) && !window.strategy.is_whole() {
                window.restart_with(Strategy::whole(reader.scan));
                continue;
            }
            let is_miss = trace_reuse(reader, &updates);
            reason = reason.min(read::reason_of(&updates, reader, &window.strategy));
            if is_repeat {
                if is_miss {
                    metrics::counter!("baton_broker_repaired_windows_total").increment(1);
                }
                // A report that is computed all over again is expected, but must not take the dashboards' place.
                let is_costly_again = is_miss && reader.shape == ShapeKind::Costly;
                *reader.priority.lock() = if is_costly_again { Priority::Foreseen } else { Priority::Refresh };
            }
            let before = reader.trace.lock().effort();
            let subtracts = updates.iter().any(Update::subtracts);
            let read = read::read_all(updates, reader, &window.strategy);
            let steps = match reader.broker.door.pace(&reader.options, is_miss && !has_slid, read).await {
                // Erased rows are read before they are subtracted, and the query must not fail on one of those.
                Err(QueryError::Invalid(_) | QueryError::TooLarge(_)) if subtracts => {
                    window.clear();
                    continue;
                }
                // Nor on a late event that the start has passed, or on having more cells than groups.
                Err(QueryError::Invalid(_) | QueryError::TooLarge(_)) if cells.is_some() => {
                    window.drop_margin();
                    window.are_cells_unfit = true;
                    continue;
                }
                read => read?,
            };
            let Some(steps) = steps else {
                reader.prepare_fallback().await;
                continue;
            };

            // No row is added before this point, and what follows is one step, so a cancelled query leaves the parts right.
            let kept = if reader.trace.lock().reused.is_some() { window.worth } else { 0 };
            let read = reader.trace.lock().effort() - before;
            window.worth = if is_miss { kept.max(read) } else { kept + read };
            let keeping = Keeping { largest: self.largest, is_repeat: is_repeat || runs.has_missed(), is_dashboard };
            let (effort, reserved, version) = (window.effort(&steps), reader.reservation(), reader.catalog.version);
            let advance =
                move || window.advance((steps, cells), (wanted, version), keeping, &reserved).map(|it| (window, it));
            let rows;
            (window, rows) = reader.work(effort, advance).await?;
            if let Some(rows) = rows {
                reason.count();
                return Ok((window, rows));
            }
        }
    }

    /// Releases a window that has changed, and has the cache weigh it again if its size has changed much.
    fn store(&self, mut window: Locked) {
        let bytes = window.bytes() as u64;
        if bytes > window.weight || bytes < window.weight / 2 {
            window.weight = bytes + bytes / 8;
            let (read_until, used) =
                self.cache.peek(&window.key).map(|it| (it.read_until, it.used)).unwrap_or_default();
            let (key, entry) = (
                window.key.clone(),
                Entry { window: Locked::mutex(&window).clone(), read_until, used, bytes: window.weight },
            );
            drop(window);
            _ = self.cache.replace(key, entry, true);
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
