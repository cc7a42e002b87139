//! How one cached partial is brought to another interval and version. That needs nothing but the catalog, and with live shards
//! its cost grows neither with the partitions nor with the commits since.

use super::reason::Reason;
use crate::{
    corrections::ErasedRows,
    gather::{Reader, Replies},
    memory::Reservation,
};
use baton_catalog::{Change, ScanPlan};
use baton_scan::Partial;
use baton_types::{Interval, Intervals, QueryError, Version, live::Shard, scan::Scan};
use std::{ops::RangeInclusive, sync::Arc};

/// A partial or a result for the rows in `interval`. Those rows are the same at all of `versions`.
#[derive(Clone)]
pub(super) struct Cached<T> {
    pub interval: Interval,
    pub versions: RangeInclusive<Version>,
    pub value: T,
}

/// What has changed in a cached value's time, up to the pinned version.
#[derive(Clone, Copy, Default, PartialEq)]
struct Lag {
    /// Whether events may have been appended there.
    has_appends: bool,
    /// Whether rows have been erased there, which can be subtracted.
    has_erasures: bool,
}

/// All the table's changes after the version `since`, newest first, if it remembers them.
fn changes_after<'a>(reader: &Reader<'a>, since: Version) -> Result<impl Iterator<Item = &'a Change>, Reason> {
    let (changes, complete_after) = reader.table.changes_after(since);
    if complete_after == since { Ok(changes) } else { Err(Reason::Forgotten) }
}

impl<T> Cached<T> {
    /// Fails if the value cannot be brought to the pinned version.
    fn lag(&self, reader: &Reader) -> Result<Lag, Reason> {
        let (table, since, pinned) = (reader.table, *self.versions.end(), reader.catalog.version);
        if self.versions.contains(&pinned) || self.interval.is_empty() {
            return Ok(Lag::default());
        } else if pinned < since {
            return Err(Reason::Overtaken);
        }
        let (time, subtractable) = (self.interval.into(), Some(&**reader.scan).filter(|scan| scan.is_subtractable()));
        let matters = |change: &&Change| {
            change.spans.overlaps(self.interval) && !reader.broker.windows.erased_tenants.is_untouched(reader, change)
        };
        let (has_appends, revised) = match table.live().and_then(|live| Some((live, live.revisions_after(since)?))) {
            Some((live, revisions)) => {
                let has_appends = live.append_times.has_any_after(since, self.interval);
                (has_appends, table.plan_catch_up(revisions.filter(matters), &time, subtractable))
            }
            None => {
                let (appends, revisions): (Vec<_>, Vec<_>) =
                    changes_after(reader, since)?.filter(matters).partition(|change| change.appended.is_some());
                (!appends.is_empty(), table.plan_catch_up(revisions.into_iter(), &time, subtractable))
            }
        };
        Ok(Lag { has_appends, has_erasures: revised.ok_or(Reason::Revised)?.has_erasures })
    }

    /// Whether its rows are the same at the pinned version.
    pub fn is_current(&self, reader: &Reader) -> bool {
        self.lag(reader) == Ok(Lag::default())
    }
}

impl Cached<Partial> {
    /// A copy that has neither indexes nor room to grow.
    pub fn lean(&self) -> Self {
        Self { interval: self.interval, versions: self.versions.clone(), value: self.value.lean() }
    }
}

/// What must be read to bring a partial to an interval and the pinned version.
pub(super) struct Update<'a> {
    pub plan: ScanPlan<'a>,
    /// Set for a partial of cells, which this scan makes. An update that replaces those has no plan yet.
    pub cells: Option<Arc<Scan>>,
    pub reason: Reason,
    /// The margin may still have cells of a head's time, so no one scan can be divided between the two.
    pub is_head: bool,
    /// The time that is read from the table, beside events that were saved since.
    pub gained: Intervals,
    /// Complete but for its rows.
    pub step: Step,
}

/// An [`Update`] whose rows have been read.
pub(super) struct Step {
    pub replies: Replies,
    /// Its share of a scan that has read for several parts.
    pub share: Option<Partial>,
    /// What is then to be subtracted.
    erased: Option<Box<ErasedRows>>,
    /// Whether the rows add to the cached partial, or replace it.
    adds: bool,
    interval: Interval,
    version: Version,
}

impl<'a> Update<'a> {
    fn unplanned(interval: Interval, gained: Intervals, adds: bool, reader: &Reader<'a>) -> Self {
        let (plan, cells, replies, share, erased) = Default::default();
        let step = Step { replies, share, erased, adds, interval, version: reader.catalog.version };
        Self { plan, cells, reason: Reason::Cached, is_head: false, gained, step }
    }

    /// `reason` counts unless live shards have all that is gained.
    fn new(interval: Interval, gained: Intervals, adds: bool, reader: &Reader<'a>, reason: Reason) -> Self {
        let mut update = Self::unplanned(interval, gained, adds, reader);
        if !update.gained.is_empty() {
            update.plan = reader.plan_with_live(&update.gained, adds);
            update.note_plan(reason);
        }
        update
    }

    fn note_plan(&mut self, unless_live: Reason) {
        if !self.plan.is_empty() {
            self.reason = self.reason.min(if self.is_live() { Reason::Live } else { unless_live });
        }
    }

    /// Plans an update that replaces the partial.
    pub fn anew(interval: Interval, reader: &Reader<'a>, reason: Reason) -> Self {
        Self::new(interval, interval.into(), false, reader, reason)
    }

    /// Plans the reading of the time before a margin's first cell.
    pub fn of_head(interval: Interval, reader: &Reader<'a>) -> Self {
        Self { is_head: true, ..Self::anew(interval, reader, Reason::Start) }
    }

    /// Whether it can be read in one scan with the window's other updates of which this holds.
    pub fn can_be_joint(&self) -> bool {
        self.is_live() && !self.is_head
    }

    /// An update that replaces a partial with the cells that `scan` makes.
    pub fn anew_in_cells(interval: Interval, scan: Arc<Scan>, reader: &Reader<'a>, reason: Reason) -> Self {
        Self { cells: Some(scan), reason, ..Self::unplanned(interval, interval.into(), false, reader) }
    }

    /// Plans an update that adds to the cached partial, unless that cannot be extended to `interval` and the pinned version.
    pub fn extending(cached: &Cached<Partial>, interval: Interval, reader: &Reader<'a>) -> Result<Self, Reason> {
        if !interval.covers(cached.interval) {
            return Err(if cached.interval.to > interval.to { Reason::Overtaken } else { Reason::Start });
        }
        let (lag, since) = (cached.lag(reader)?, *cached.versions.end());
        let gained = Intervals::from(interval).subtract(&cached.interval.into());
        let reason = match reader.table.live() {
            None => Reason::NoShards,
            Some(_) if interval.from < cached.interval.from => Reason::Start,
            Some(_) => Reason::End,
        };
        let mut update = Self::new(interval, gained, true, reader, reason);
        if lag.has_appends {
            update.add_appended(since, &cached.interval.into(), reader)?;
        }
        update.step.erased = lag.has_erasures.then(|| Box::new(reader.erased_since(since, &cached.interval.into())));
        // The cached interval may end within a bucket of a rolled-up leaf, which can be read only whole.
        if update.plan.gone.is_empty() { Ok(update) } else { Err(Reason::Dropped) }
    }

    /// Adds the events that have been appended in `time` since a version, with no tombstone applied. They come from live shards
    /// if possible, and else from the ingesters.
    fn add_appended(&mut self, since: Version, time: &Intervals, reader: &Reader<'a>) -> Result<(), Reason> {
        let table = reader.table;
        let Some(rows) = table.ticks_since(since, time) else {
            let reason = if table.live().is_some() { Reason::Forgotten } else { Reason::NoShards };
            let appends = changes_after(reader, since)?.filter(|change| change.appended.is_some());
            self.plan.add_appended(table.plan_catch_up(appends, time, None).ok_or(reason)?.appended);
            self.reason = self.reason.min(reason);
            return Ok(());
        };
        if let Some(pieces) = reader.live_pieces(&rows) {
            self.plan.add_live(pieces);
            self.note_plan(Reason::End);
        } else {
            let tails = rows.piece(Shard(0)).and_then(|piece| table.tail_pieces_of(&piece));
            self.plan.add_appended(tails.ok_or(Reason::NoHolder)?);
            self.reason = self.reason.min(Reason::NoHolder);
        }
        Ok(())
    }

    pub fn interval(&self) -> Interval {
        self.step.interval
    }

    /// Whether it keeps the rows of a cached partial.
    pub fn adds(&self) -> bool {
        self.step.adds
    }

    pub fn subtracts(&self) -> bool {
        self.step.erased.is_some()
    }

    /// Whether it reads live shards, and nothing else.
    fn is_live(&self) -> bool {
        !self.plan.live.is_empty() && self.plan.len() == self.plan.live.len() && self.plan.gone.is_empty()
    }
}

/// What is derived from all the partials of a window. A [`Step`] keeps it right, or drops it.
#[derive(Default)]
pub(super) struct Derived {
    /// The partials but the margin's, merged.
    pub whole: Option<Partial>,
    /// The window's result, with how many of the margin's groups went into it.
    pub rows: Option<(arrow_array::RecordBatch, usize)>,
}

impl Step {
    pub fn only_adds(&self) -> bool {
        self.adds && self.erased.is_none()
    }

    /// The cost of applying it, as the bytes of partials that would take as long to merge.
    pub fn effort(&self) -> usize {
        self.replies.bytes()
            + self.share.as_ref().map_or(0, Partial::decoded_bytes)
            + self.erased.as_deref().map_or(0, ErasedRows::effort)
    }

    /// Takes the cached partial, so that after an error none is left half merged. `None` if erased rows cannot be
    /// subtracted. In either case the caller must drop `derived`.
    pub fn apply(
        self,
        cached: Option<Cached<Partial>>,
        derived: &mut Derived,
        scan: &Scan,
        reserved: &Reservation,
    ) -> Result<Option<Cached<Partial>>, QueryError> {
        let Self { replies, share, erased, adds, interval, version } = self;
        // An update that adds has read only the new rows, so without the cached partial the others would be missing.
        assert!(cached.is_some() || !adds, "the partial that an update extends must still be there");
        let Some(Cached { interval: former, versions, mut value }) = cached.filter(|_| adds) else {
            *derived = Derived::default();
            let value = replies.merge_into(share, scan, reserved)?;
            return Ok(Some(Cached { interval, versions: version..=version, value }));
        };
        let read = if replies.is_empty() { share } else { Some(replies.merge_into(share, scan, reserved)?) };
        let read = read.filter(|read| !read.is_empty());
        if read.is_none() && erased.is_none() {
            let since_first = *versions.start()..=version.max(*versions.end());
            let versions = if former == interval { since_first } else { version..=version };
            return Ok(Some(Cached { interval, versions, value }));
        }
        derived.rows = None;
        if let Some(read) = read {
            derived.whole.iter_mut().for_each(|whole| whole.merge(scan, &read));
            value.absorb(scan, read);
        }
        let value = match erased {
            Some(erased) => {
                derived.whole = None;
                erased.subtract_from(value, scan)
            }
            None => Some(value),
        };
        Ok(value.map(|value| Cached { interval, versions: version..=version, value }))
    }
}
