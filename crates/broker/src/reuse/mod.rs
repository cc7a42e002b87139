//! Cached partials, so that a sliding window computes only its edges.
//!
//! ```text
//! from ── edge ── anchor ────────────── body ──────────────── to
//! ```
//!
//! The anchor stays put while the window slides towards it. The body only grows: by the time that `to` has gained, and
//! by the events that have been saved since. The short edge is read again when `from` moves. A partial is named by the
//! rows that it stands for (an interval, at some versions), never by files, so seals and compaction do not touch it.

mod tend;

use crate::{
    gather::{Reader, Replies},
    openings::Openings,
    way::Way,
};
use arrow_array::RecordBatch;
use baton_catalog::Plan;
use baton_scan::{
    Partial,
    sieve::{self, Verdict},
};
use baton_types::{
    Interval, Intervals, Millis, QueryError, TableId, Version,
    scan::Scan,
    time::{DAY, HOUR, MINUTE},
};
use foldhash::fast::FixedState;
use futures::future::try_join;
use quick_cache::{Weighter, sync::Cache};
use std::{convert::Infallible, ops::RangeInclusive, sync::Arc};
use tend::{Credit, Rota};
use tokio::sync::Mutex;

pub use tend::Tending;
pub(crate) use tend::keep_tending;

/// The longest edge, and the step by which scans are staggered so that their anchors do not all move at once.
const EDGES: [(Millis, Millis); 4] = [(DAY, HOUR), (HOUR, MINUTE), (10 * MINUTE, MINUTE), (MINUTE, 1_000)];
/// Requests that were sent in one order may arrive in another, so the result before the last is kept too.
const RESULTS_KEPT: usize = 2;
const ENTRY_OVERHEAD: usize = 1_024;
/// No entry may have more than this share of the cache.
const LARGEST_SHARE: u64 = 8;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    table: TableId,
    scan: Arc<Scan>,
    anchor: Millis,
    /// Kept apart so that a query that turns summaries off sees nothing that came from them.
    summaries: bool,
}

/// Something that stands for the rows in `interval`, which are the same at all of `versions`.
struct Covered<T> {
    interval: Interval,
    versions: RangeInclusive<Version>,
    value: T,
}

struct Window {
    /// How both partials were read.
    way: Way,
    edge: Option<Covered<Partial>>,
    body: Option<Covered<Partial>>,
    results: Vec<Covered<RecordBatch>>,
    credit: Credit,
}

/// The lock makes equal requests in flight share their work: those that waited find the result.
#[derive(Clone)]
struct Entry {
    window: Arc<Mutex<Window>>,
    bytes: u64,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Entry> for ByBytes {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        entry.bytes
    }
}

pub(crate) struct Windows {
    cache: Cache<Key, Entry, ByBytes, FixedState>,
    largest: usize,
    openings: Openings,
    rota: Rota,
}

/// What must be read to bring a partial to a wanted interval and version.
struct Update<'a> {
    plan: Plan<'a>,
    /// Whether the plan adds to the cached partial, or replaces it.
    adds: bool,
}

fn anchor(window: Interval, now: Millis, stagger: u64) -> Millis {
    let length = window.to.min(now) - window.from;
    let Some(&(edge, step)) = EDGES.iter().find(|(edge, _)| length >= 4 * edge) else { return window.from };
    let phase = (stagger % (edge / step) as u64) as Millis * step;
    window.from + (phase - window.from).rem_euclid(edge)
}

impl<T> Covered<T> {
    /// The rows in its interval that the pinned version has beyond it. `None` if it cannot be brought to that version.
    fn behind<'a>(&self, reader: &Reader<'a>) -> Option<Plan<'a>> {
        let tails = match reader.catalog.version {
            pinned if self.versions.contains(&pinned) => Vec::new(),
            pinned if pinned < *self.versions.start() => return None,
            _ => reader.table.plan_appended(*self.versions.end(), &self.interval.into())?,
        };
        Some(Plan { parts: Vec::new(), tails })
    }
}

fn update<'a>(cached: Option<&Covered<Partial>>, wanted: Interval, reader: &Reader<'a>) -> Update<'a> {
    let extend = |cached: &Covered<Partial>| {
        let appended = wanted.covers(cached.interval).then(|| cached.behind(reader))??;
        let gained = Intervals::from(wanted).subtract(&cached.interval.into());
        let mut plan = if gained.is_empty() { Plan::default() } else { reader.plan(&gained) };
        plan.add_appended(appended.tails);
        Some(Update { plan, adds: true })
    };
    cached.and_then(extend).unwrap_or_else(|| Update { plan: reader.plan(&wanted.into()), adds: false })
}

/// Applies what was read for an [`Update`]. After an error the slot is empty, never half merged.
fn apply(
    slot: &mut Option<Covered<Partial>>,
    (adds, replies): (bool, Replies),
    interval: Interval,
    version: Version,
    scan: &Scan,
) -> Result<(), QueryError> {
    let cached = slot.take().filter(|_| adds);
    let versions = match &cached {
        Some(same) if same.interval == interval && replies.is_empty() => {
            *same.versions.start()..=version.max(*same.versions.end())
        }
        _ => version..=version,
    };
    *slot = Some(Covered { interval, versions, value: replies.merge_into(cached.map(|it| it.value), scan)? });
    Ok(())
}

impl Window {
    fn partial_bytes(&self) -> usize {
        [&self.edge, &self.body].into_iter().flatten().map(|covered| covered.value.heap_bytes()).sum()
    }

    fn bytes(&self) -> usize {
        let results: usize = self.results.iter().map(|result| result.value.get_array_memory_size()).sum();
        ENTRY_OVERHEAD + self.partial_bytes() + results
    }

    /// Keeps the partials only if they are at most `largest`.
    fn finish(&mut self, scan: &Scan, largest: usize) -> Result<Verdict, QueryError> {
        let keep = self.partial_bytes() <= largest;
        let (Some(edge), Some(mut body)) = (self.edge.take(), self.body.take()) else {
            unreachable!("both were just applied")
        };
        if !keep {
            body.value.absorb(scan, edge.value);
            return sieve::conclude(&body.value, scan);
        }
        let (edge, body) = (&self.edge.insert(edge).value, &self.body.insert(body).value);
        if edge.is_empty() {
            return sieve::conclude(body, scan);
        }
        let mut whole = body.clone();
        whole.merge(scan, edge);
        sieve::conclude(&whole, scan)
    }
}

impl Windows {
    pub fn new(bytes: u64, tending: Tending, seed: u64) -> Self {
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
            openings: Openings::default(),
            rota: Rota::new(tending),
        }
    }

    pub async fn answer(&self, reader: &Reader<'_>, wanted: Interval, now: Millis) -> Result<RecordBatch, QueryError> {
        let (version, largest) = (reader.catalog.version, self.largest);
        let anchor = anchor(wanted, now, reader.affinity);
        let key = Key { table: reader.table.id, scan: reader.scan.clone(), anchor, summaries: reader.uses_summaries() };
        let new = || {
            let window = Window {
                way: Way::first(reader.scan),
                edge: None,
                body: None,
                results: Vec::new(),
                credit: Credit::default(),
            };
            Ok::<_, Infallible>(Entry { window: Arc::new(Mutex::new(window)), bytes: ENTRY_OVERHEAD as u64 })
        };
        let Ok(entry) = self.cache.get_or_insert_with(&key, new);
        let mut window = entry.window.clone().lock_owned().await;

        for result in window.results.iter_mut().filter(|result| result.interval == wanted) {
            if result.behind(reader).is_some_and(|plan| plan.is_empty()) {
                result.versions = *result.versions.start()..=version.max(*result.versions.end());
                reader.trace.lock().reused = Some("the whole result");
                return Ok(result.value.clone());
            }
        }
        let (edge, body) = (Interval::new(wanted.from, anchor), Interval::new(anchor, wanted.to));
        let rows = loop {
            let for_edge = update(window.edge.as_ref(), edge, reader);
            let for_body = update(window.body.as_ref(), body, reader);
            reader.trace.lock().reused = match (for_edge.adds, for_body.adds) {
                (true, true) => Some("all but the newest rows"),
                (false, true) => Some("all but the window's two edges"),
                (_, false) => None,
            };
            let before = reader.trace.lock().effort();
            let both = try_join(reader.read(for_edge.plan, &window.way), reader.read(for_body.plan, &window.way));
            let (of_edge, of_body) = self.openings.pace(!for_body.adds, both).await?;

            // Nothing changes before this point, and what follows is one step, so a cancelled query leaves no trace.
            let kept = if for_body.adds { window.credit.worth } else { 0 };
            window.credit.worth = kept + reader.trace.lock().effort() - before;
            let effort = window.partial_bytes() + of_edge.bytes() + of_body.bytes();
            let (of_edge, of_body) = ((for_edge.adds, of_edge), (for_body.adds, of_body));
            let merge = move || {
                let scan = window.way.scan.clone();
                apply(&mut window.edge, of_edge, edge, version, &scan)?;
                apply(&mut window.body, of_body, body, version, &scan)?;
                let rows = match window.finish(&scan, largest)? {
                    Verdict::Exact(rows) => rows,
                    Verdict::Again(sieve) => {
                        (window.way, window.edge, window.body) = (window.way.next(sieve), None, None);
                        return Ok((window, None));
                    }
                };
                window.way.succeeded();
                if rows.get_array_memory_size() <= largest {
                    window.results.retain(|result| result.interval != wanted);
                    window
                        .results
                        .insert(0, Covered { interval: wanted, versions: version..=version, value: rows.clone() });
                    window.results.truncate(RESULTS_KEPT);
                }
                Ok::<_, QueryError>((window, Some(rows)))
            };
            let rows;
            (window, rows) = reader.work(effort, merge).await?;
            if let Some(rows) = rows {
                break rows;
            }
        };
        let bytes = window.bytes() as u64;
        self.rota.renew(&key, &entry.window, &mut window.credit);
        drop(window);
        if bytes > entry.bytes || bytes < entry.bytes / 2 {
            _ = self.cache.replace(key, Entry { bytes: bytes + bytes / 8, ..entry }, true);
        }
        Ok(rows)
    }
}
