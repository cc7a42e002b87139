//! What is cached for one scan and anchor, and how it is brought to another interval and version.

use super::background::RefreshBudget;
use crate::{
    corrections::ErasedRows,
    gather::{Reader, Replies},
    memory::Reservation,
    strategy::Strategy,
};
use arrow_array::RecordBatch;
use baton_catalog::{CatchUp, ScanPlan};
use baton_scan::{
    Partial,
    sieve::{self, Verdict},
};
use baton_types::{Interval, Intervals, Millis, QueryError, Version, scan::Scan};
use std::{borrow::Cow, ops::RangeInclusive, sync::Arc};

/// Requests that were sent in one order may arrive in another, so the result before the last is kept too.
const RESULTS_KEPT: usize = 2;
/// Partials up to this size are kept as they are. Larger ones are mostly analysts', which may never be asked for again.
const SMALL_BYTES: usize = 64 << 10;
/// A large body is kept from its first query only if each of its bytes saves reading so many rows.
const ROWS_PER_BYTE: u64 = 32;

/// A partial or a result for the rows in `interval`. Those rows are the same at all of `versions`.
pub(super) struct Cached<T> {
    pub interval: Interval,
    versions: RangeInclusive<Version>,
    value: T,
}

impl<T> Cached<T> {
    /// What has changed in the interval between the cached value and the pinned version. `None` if the value cannot be
    /// brought to that version.
    fn behind(&self, reader: &Reader) -> Option<CatchUp> {
        let subtractable = Some(&**reader.scan).filter(|scan| scan.is_subtractable());
        match reader.catalog.version {
            pinned if self.versions.contains(&pinned) => Some(CatchUp::default()),
            pinned if pinned < *self.versions.start() => None,
            _ => reader.table.plan_catch_up(*self.versions.end(), &self.interval.into(), subtractable),
        }
    }
}

impl Cached<Partial> {
    /// A copy that has neither indexes nor room to grow.
    fn lean(&self) -> Self {
        Self { interval: self.interval, versions: self.versions.clone(), value: self.value.lean() }
    }
}

/// What must be read, or has been, to bring a partial to an interval and a version.
pub(super) struct Update<T> {
    rows: T,
    /// What is then to be subtracted.
    erased: Option<ErasedRows>,
    /// Whether the rows add to the cached partial, or replace it.
    pub adds: bool,
    /// The time that is read, beside events that were saved since.
    pub gained: Intervals,
    interval: Interval,
    version: Version,
}

impl<'a> Update<ScanPlan<'a>> {
    /// Plans an update that extends the cached partial if that is possible, and otherwise one that replaces it.
    pub fn of(cached: &Option<Cached<Partial>>, interval: Interval, reader: &Reader<'a>) -> Self {
        let anew = || Self {
            rows: reader.plan(&interval.into()),
            erased: None,
            adds: false,
            gained: interval.into(),
            interval,
            version: reader.catalog.version,
        };
        cached.as_ref().and_then(|cached| Self::extending(cached, interval, reader)).unwrap_or_else(anew)
    }

    /// Plans an update that adds to the cached partial. `None` if the partial cannot be extended to `interval` and the
    /// pinned version.
    pub fn extending(cached: &Cached<Partial>, interval: Interval, reader: &Reader<'a>) -> Option<Self> {
        if !interval.covers(cached.interval) {
            return None;
        }
        let CatchUp { appended, has_erasures } = cached.behind(reader)?;
        let gained = Intervals::from(interval).subtract(&cached.interval.into());
        let mut rows = if gained.is_empty() { ScanPlan::default() } else { reader.plan(&gained) };
        // The cached interval may end within a bucket of a rolled-up leaf, which can be read only whole.
        if !rows.gone.is_empty() {
            return None;
        }
        rows.add_appended(appended);
        let erased = has_erasures.then(|| reader.erased_since(*cached.versions.end(), &cached.interval.into()));
        Some(Self { rows, erased, adds: true, gained, interval, version: reader.catalog.version })
    }

    pub fn subtracts(&self) -> bool {
        self.erased.is_some()
    }

    pub fn needs_correction(&self) -> bool {
        self.rows.needs_correction
    }

    pub async fn read(self, reader: &Reader<'a>, strategy: &Strategy) -> Result<Update<Replies>, QueryError> {
        let Self { rows, erased, adds, gained, interval, version } = self;
        Ok(Update { rows: reader.read(rows, strategy).await?, erased, adds, gained, interval, version })
    }
}

impl Update<Replies> {
    pub fn bytes(&self) -> usize {
        self.rows.bytes() + self.erased.as_ref().map_or(0, ErasedRows::effort)
    }

    /// Takes the cached partial, so that after an error none is left half merged. `None` if erased rows cannot be subtracted.
    fn apply(
        self,
        cached: Option<Cached<Partial>>,
        scan: &Scan,
        reserved: &Reservation,
    ) -> Result<Option<Cached<Partial>>, QueryError> {
        let Self { rows, erased, adds, interval, version, .. } = self;
        // An update that adds has read only the new rows, so without the cached partial the others would be missing.
        assert!(cached.is_some() || !adds, "the partial that an update extends must still be there");
        let cached = cached.filter(|_| adds);
        let versions = match &cached {
            Some(same) if same.interval == interval && rows.is_empty() && erased.is_none() => {
                *same.versions.start()..=version.max(*same.versions.end())
            }
            _ => version..=version,
        };
        let value = match (rows.merge_into(cached.map(|it| it.value), scan, reserved)?, erased) {
            (total, Some(erased)) => erased.subtract_from(total, scan),
            (total, None) => Some(total),
        };
        Ok(value.map(|value| Cached { interval, versions, value }))
    }
}

/// The edge that a window will have after its next slide.
pub(super) struct PrefetchedEdge {
    /// It can be merged only with a body that was read in the same way.
    strategy: Strategy,
    partial: Cached<Partial>,
}

impl PrefetchedEdge {
    /// `None` if it cannot be read in this way.
    pub async fn read(reader: &Reader<'_>, interval: Interval, strategy: Strategy) -> Result<Option<Self>, QueryError> {
        let update = Update::of(&None, interval, reader);
        if update.needs_correction() && !strategy.is_whole() {
            return Ok(None);
        }
        let update = update.read(reader, &strategy).await?;
        let (bytes, reserved) = (update.bytes(), reader.reservation());
        let merge =
            move || Ok(update.apply(None, &strategy.scan, &reserved)?.map(|it| Self { strategy, partial: it.lean() }));
        reader.work(bytes, merge).await
    }

    pub fn bytes(&self) -> usize {
        self.partial.value.heap_bytes()
    }
}

/// All that is cached for one scan and anchor.
pub(super) struct Window {
    /// How both partials were read.
    pub strategy: Strategy,
    pub edge: Option<Cached<Partial>>,
    pub body: Option<Cached<Partial>>,
    pub next_edge: Option<PrefetchedEdge>,
    /// The latest `from` that a query has been answered for.
    pub latest_start: Option<Millis>,
    results: Vec<Cached<RecordBatch>>,
    pub credit: RefreshBudget,
}

impl Window {
    /// What a window counts for in the cache beside its partials and results, in bytes.
    const OVERHEAD: usize = 1_024;

    pub fn new(scan: &Arc<Scan>) -> Self {
        let (edge, body, next_edge, latest_start, results, credit) = Default::default();
        Self { strategy: Strategy::first(scan), edge, body, next_edge, latest_start, results, credit }
    }

    /// Makes the prefetched edge the present one, if it is of this interval, and returns whether it did. One that the
    /// window has slid past is dropped.
    pub fn use_prefetched_edge(&mut self, edge: Interval) -> bool {
        let reached = self.next_edge.take_if(|next| next.partial.interval.from <= edge.from);
        let Some(next) = reached.filter(|it| it.partial.interval == edge && it.strategy.reads_like(&self.strategy))
        else {
            return false;
        };
        self.edge = Some(next.partial);
        true
    }

    /// Changes the strategy and drops both partials, since partials that were read in different ways cannot be merged.
    pub fn restart_with(&mut self, strategy: Strategy) {
        self.strategy = strategy;
        self.edge = None;
        self.body = None;
    }

    pub fn was_answered(&self) -> bool {
        !self.results.is_empty()
    }

    pub fn partial_bytes(&self) -> usize {
        [&self.edge, &self.body].into_iter().flatten().map(|covered| covered.value.heap_bytes()).sum()
    }

    pub fn bytes(&self) -> usize {
        let results: usize = self.results.iter().map(|result| result.value.get_array_memory_size()).sum();
        let next_edge = self.next_edge.as_ref().map_or(0, PrefetchedEdge::bytes);
        Self::OVERHEAD + self.partial_bytes() + next_edge + results + self.strategy.scan.estimated_bytes()
    }

    /// A cached result for `wanted` that is still right at the pinned version.
    pub fn result(&mut self, wanted: Interval, reader: &Reader) -> Option<RecordBatch> {
        let mut alike = self.results.iter_mut().filter(|result| result.interval == wanted);
        let result =
            alike.find(|result| result.behind(reader).is_some_and(|it| it.appended.is_empty() && !it.has_erasures))?;
        result.versions = *result.versions.start()..=reader.catalog.version.max(*result.versions.end());
        Some(result.value.clone())
    }

    /// Applies both updates and returns the result. `None` means that the caller must plan and read again: a partial
    /// had to be dropped, or the strategy has changed. Nothing larger than `largest` bytes stays cached.
    pub fn advance(
        &mut self,
        edge: Update<Replies>,
        body: Update<Replies>,
        largest: usize,
        reserved: &Reservation,
    ) -> Result<Option<RecordBatch>, QueryError> {
        let (scan, interval, version) =
            (self.strategy.scan.clone(), Interval::new(edge.interval.from, body.interval.to), body.version);
        let edge = edge.apply(self.edge.take(), &scan, reserved)?;
        let (edge, mut body) = match (edge, body.apply(self.body.take(), &scan, reserved)?) {
            (Some(edge), Some(body)) => (edge, body),
            either => {
                (self.edge, self.body) = either;
                return Ok(None);
            }
        };
        let conclude = |whole: &Partial| sieve::conclude(whole, &scan, &|bytes| reserved.grow(bytes));
        let (bytes, is_first) = (edge.value.heap_bytes() + body.value.heap_bytes(), !self.was_answered());
        let is_expensive = self.credit.worth >= body.value.heap_bytes() as u64 * ROWS_PER_BYTE;
        let verdict = if bytes > largest || bytes > SMALL_BYTES && is_first && !is_expensive {
            self.credit.worth = 0;
            body.value.absorb(&scan, edge.value);
            conclude(&body.value)?
        } else if bytes > SMALL_BYTES {
            // The cache keeps lean copies, so the originals can be merged in place.
            self.edge = (!is_first).then(|| edge.lean());
            self.body = Some(body.lean());
            body.value.absorb(&scan, edge.value);
            conclude(&body.value)?
        } else {
            let (edge, mut whole) = (&self.edge.insert(edge).value, Cow::Borrowed(&self.body.insert(body).value));
            if !edge.is_empty() {
                whole.to_mut().merge(&scan, edge);
            }
            conclude(&whole)?
        };
        let rows = match verdict {
            Verdict::Exact(rows) => rows,
            Verdict::Again(sieve) => {
                self.restart_with(self.strategy.next(sieve));
                return Ok(None);
            }
        };
        self.strategy.succeeded();
        if rows.get_array_memory_size() <= largest {
            self.results.retain(|result| result.interval != interval);
            self.results.insert(0, Cached { interval, versions: version..=version, value: rows.clone() });
            self.results.truncate(RESULTS_KEPT);
        }
        Ok(Some(rows))
    }

    /// Applies an update to the body alone. If that fails, the body is dropped.
    pub fn extend_body(&mut self, update: Update<Replies>, reserved: &Reservation) {
        let grew = update.bytes() > 0;
        let body = update.apply(self.body.take(), &self.strategy.scan, reserved).ok().flatten();
        self.body = body.map(|body| if grew && body.value.heap_bytes() > SMALL_BYTES { body.lean() } else { body });
    }
}
