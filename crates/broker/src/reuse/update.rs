//! How one cached partial is brought to another interval and version.

use super::{
    family::{Delta, Member},
    history::History,
    live::{Appended, Lag, read_parts},
};
use crate::{
    corrections::ErasedRows,
    gather::{Reader, Replies},
    memory::Reservation,
    strategy::Strategy,
};
use baton_catalog::{CatchUp, ScanPlan};
use baton_scan::Partial;
use baton_types::{Interval, Intervals, Millis, QueryError, Version, scan::Scan, time::SECOND};
use std::{ops::RangeInclusive, sync::Arc};

/// Gained time is read from the table if more commits than this have passed since it had no rows.
const MAX_COMMITS_FOR_GAINED_TIME: usize = 1_024;
/// Adding a cell takes about as long as merging so many bytes of partials.
const CELL_BYTES: usize = 32;

/// A partial or a result for the rows in `interval`. Those rows are the same at all of `versions`.
#[derive(Clone)]
pub(super) struct Cached<T> {
    pub interval: Interval,
    pub versions: RangeInclusive<Version>,
    pub value: T,
}

/// What updates are planned from.
pub(super) struct Sources<'r, 'a> {
    pub reader: &'r Reader<'a>,
    pub history: &'r History,
    /// Set if the partial can take its family's cells.
    pub member: Option<&'r Arc<Member>>,
}

/// The rows that an update takes from a family's cells.
#[derive(Default)]
struct Shared {
    /// Commits' cells, each with the seconds that are wanted of them.
    deltas: Vec<(Arc<Delta>, Interval)>,
    /// The newest commit whose appends are wanted, but are not among the cells. Nor are those of any before it.
    lacking: Option<Version>,
}

impl<T> Cached<T> {
    /// What has changed in the interval between the cached value and the pinned version, but for the appends after
    /// `appends_to`. `None` if the value cannot be brought to that version.
    fn behind(&self, Sources { reader, history, .. }: &Sources, appends_to: Version) -> Option<CatchUp> {
        let (since, pinned) = (*self.versions.end(), reader.catalog.version);
        if self.versions.contains(&pinned) {
            return Some(CatchUp::default());
        }
        if pinned < since || !history.covers(since, pinned) {
            return None;
        }
        let newer = history.up_to(pinned).take_while(|commit| commit.version > since);
        let changes = newer.filter(|commit| commit.spans.overlaps(self.interval)).flat_map(|commit| {
            let appends = if commit.version <= appends_to { &commit.appends[..] } else { &[] };
            commit.others.iter().chain(appends)
        });
        let subtractable = Some(&**reader.scan).filter(|scan| scan.is_subtractable());
        reader.table.plan_catch_up(changes, &self.interval.into(), subtractable)
    }

    /// Whether its rows are the same at the pinned version.
    pub fn is_current(&self, sources: &Sources) -> bool {
        if let Some(live) = sources.reader.table.live() {
            return self.lag(sources.reader, live) == Some(Lag::default());
        }
        let commits = sources.history.up_to(sources.reader.catalog.version);
        let newer = commits.take_while(|commit| commit.version > *self.versions.end());
        let mut appends =
            newer.filter(|commit| commit.spans.overlaps(self.interval)).flat_map(|commit| &commit.appends);
        !appends.any(|change| change.spans.overlaps(self.interval))
            && self.behind(sources, Version::default()).is_some_and(|it| !it.has_erasures)
    }

    /// The cells for what has been appended in its interval since, and for what has been appended in `gained` after the
    /// version `vacant`. `gained` starts where its interval ends.
    fn shared(&self, sources: &Sources, gained: Interval, vacant: Version) -> Shared {
        let (since, mut deltas) = (*self.versions.end(), Vec::new());
        let commits = sources.history.up_to(sources.reader.catalog.version);
        for commit in commits.take_while(|commit| commit.version > since.min(vacant)) {
            let wanted = if commit.version > since { Interval::new(self.interval.from, gained.to) } else { gained };
            // No deletion is subtracted from gained time, and a load's rows are in no cell.
            if commit.others.iter().any(|change| change.spans.overlaps(gained)) {
                return Shared { deltas, lacking: Some(commit.version) };
            }
            if commit.appends.is_empty() || !commit.spans.overlaps(wanted) {
                continue;
            }
            let seconds = whole_seconds(wanted, &commit.spans);
            match seconds.and_then(|seconds| Some((sources.member?.delta(commit)?, seconds))) {
                Some((delta, seconds)) if sources.member.is_some_and(|it| can_take(it, &delta, seconds)) => {
                    deltas.push((delta, seconds));
                }
                _ => return Shared { deltas, lacking: Some(commit.version) },
            }
        }
        Shared { deltas, lacking: None }
    }

    /// The cells for all that it lacks of `interval`, unless some of that must be read from the table.
    fn all_shared(&self, sources: &Sources, interval: Interval) -> Option<Shared> {
        let (gained, pinned) = (Interval::new(self.interval.to, interval.to), sources.reader.catalog.version);
        if gained.is_empty() || interval.from != self.interval.from || !sources.history.covers(pinned, pinned) {
            return None;
        }
        let vacant = sources.history.last_vacant(gained, pinned, MAX_COMMITS_FOR_GAINED_TIME)?;
        Some(self.shared(sources, gained, vacant)).filter(|shared| shared.lacking.is_none())
    }
}

/// Whether a commit's cells can stand for its rows. For a member that only watches, they can if it has none. It never waits for
/// them, since how long they take depends on other tenants' rows.
fn can_take(Member { panel, .. }: &Member, delta: &Delta, seconds: Interval) -> bool {
    !panel.only_watches || matches!(delta.cells.get(), Some(Some(cells)) if cells.select(panel, seconds).is_empty())
}

/// Whole seconds that have the same of a commit's rows as `wanted` has. `None` if an end of it divides a second's rows.
fn whole_seconds(wanted: Interval, spans: &Intervals) -> Option<Interval> {
    let round = |end: Millis| {
        let before = end - end.rem_euclid(SECOND);
        let is_same = |other: &Millis| !spans.overlaps(Interval::new(end.min(*other), end.max(*other)));
        [before, before + SECOND].into_iter().find(is_same)
    };
    Some(Interval::new(round(wanted.from)?, round(wanted.to)?))
}

impl Cached<Partial> {
    /// A copy that has neither indexes nor room to grow.
    pub fn lean(&self) -> Self {
        Self { interval: self.interval, versions: self.versions.clone(), value: self.value.lean() }
    }
}

/// What must be read to bring a partial to an interval and the pinned version.
pub(super) struct Update<'a> {
    plan: ScanPlan<'a>,
    deltas: Vec<(Arc<Delta>, Interval)>,
    /// The time that is read from the table, beside events that were saved since.
    pub gained: Intervals,
    /// Complete but for its rows.
    step: Step,
}

/// An [`Update`] whose rows have been read.
pub(super) struct Step {
    replies: Replies,
    /// Commits' cells, each with those that were selected.
    cells: Vec<(Arc<Delta>, Vec<u32>)>,
    member: Option<Arc<Member>>,
    /// What is then to be subtracted.
    erased: Option<Box<ErasedRows>>,
    /// Whether the rows add to the cached partial, or replace it.
    adds: bool,
    interval: Interval,
    version: Version,
}

impl<'a> Update<'a> {
    fn new(interval: Interval, gained: Intervals, adds: bool, reader: &Reader<'a>) -> Self {
        let plan = if gained.is_empty() { ScanPlan::default() } else { reader.plan_with_live(&gained, adds) };
        let (replies, cells, member, erased) = Default::default();
        let step = Step { replies, cells, member, erased, adds, interval, version: reader.catalog.version };
        Self { plan, deltas: Vec::new(), gained, step }
    }

    /// Plans an update that replaces the partial.
    pub fn anew(interval: Interval, reader: &Reader<'a>) -> Self {
        Self::new(interval, interval.into(), false, reader)
    }

    /// Plans an update that adds to the cached partial. `None` if the partial cannot be extended to `interval` and the
    /// pinned version.
    pub fn extending(cached: &Cached<Partial>, interval: Interval, sources: &Sources<'_, 'a>) -> Option<Self> {
        if !interval.covers(cached.interval) {
            return None;
        }
        let (reader, since, end) = (sources.reader, *cached.versions.end(), cached.interval.to);
        if let Some(live) = reader.table.live() {
            return Self::extending_live(cached, interval, cached.lag(reader, live)?, reader);
        }
        let (shared, gained) = match cached.all_shared(sources, interval) {
            Some(shared) => (shared, Intervals::default()),
            None => {
                let gained = Intervals::from(interval).subtract(&cached.interval.into());
                (cached.shared(sources, Interval::new(end, end), since), gained)
            }
        };
        let CatchUp { appended, has_erasures } = cached.behind(sources, shared.lacking.unwrap_or_default())?;
        let mut update = Self { deltas: shared.deltas, ..Self::new(interval, gained, true, reader) };
        // The cached interval may end within a bucket of a rolled-up leaf, which can be read only whole.
        if !update.plan.gone.is_empty() {
            return None;
        }
        if update.is_shared() {
            // Joined with the pieces of the gained time, they would reach the offsets that the cells have.
            update.plan.tails.extend(appended);
        } else {
            update.plan.add_appended(appended);
        }
        update.step.erased = has_erasures.then(|| Box::new(reader.erased_since(since, &cached.interval.into())));
        update.step.member = sources.member.filter(|_| update.is_shared()).cloned();
        Some(update)
    }

    fn extending_live(cached: &Cached<Partial>, interval: Interval, lag: Lag, reader: &Reader<'a>) -> Option<Self> {
        let since = *cached.versions.end();
        let mut update = Self::new(interval, Intervals::from(interval).subtract(&cached.interval.into()), true, reader);
        if lag.has_appends {
            Appended::plan(reader, since, cached.interval)?.add_to(&mut update.plan);
        }
        update.step.erased = lag.has_erasures.then(|| Box::new(reader.erased_since(since, &cached.interval.into())));
        // The cached interval may end within a bucket of a rolled-up leaf, which can be read only whole.
        update.plan.gone.is_empty().then_some(update)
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

    pub fn is_shared(&self) -> bool {
        !self.deltas.is_empty()
    }

    /// Whether it reads from the table, and not only from cells.
    pub fn has_pieces(&self) -> bool {
        !self.plan.is_empty()
    }

    pub fn needs_correction(&self) -> bool {
        self.plan.needs_correction
    }

    /// Reads the rows of all `updates` at once. `None` if they must be planned again, because a family has failed to make some
    /// cells, or a live shard has no holder left.
    pub async fn read_all(
        updates: impl IntoIterator<Item = Self>,
        reader: &Reader<'a>,
        strategy: &Strategy,
    ) -> Result<Option<Vec<Step>>, QueryError> {
        let mut updates = Vec::from_iter(updates);
        if updates.iter().any(Self::has_pieces) {
            let plans: Vec<_> = updates.iter_mut().map(|it| std::mem::take(&mut it.plan)).collect();
            let starts: Vec<_> = updates.iter().map(|it| it.interval().from).collect();
            let Some(replies) = read_parts(reader, strategy, plans, &starts).await? else { return Ok(None) };
            updates.iter_mut().zip(replies).for_each(|(update, replies)| update.step.replies = replies);
        }
        let mut steps = Vec::with_capacity(updates.len());
        for Self { deltas, mut step, .. } in updates {
            for (delta, seconds) in deltas {
                let (Some(cells), Some(member)) = (delta.cells.wait().await, &step.member) else { return Ok(None) };
                let selected = cells.select(&member.panel, seconds);
                if !selected.is_empty() {
                    step.cells.push((delta, selected));
                }
            }
            steps.push(step);
        }
        Ok(Some(steps))
    }
}

/// What is derived from all the partials of a window. A [`Step`] keeps it right, or drops it.
#[derive(Default)]
pub(super) struct Derived {
    /// The partials, merged.
    pub whole: Option<Partial>,
    /// That, finished.
    pub rows: Option<arrow_array::RecordBatch>,
}

impl Step {
    pub fn only_adds(&self) -> bool {
        self.adds && self.erased.is_none()
    }

    /// The cost of applying it, as the bytes of partials that would take as long to merge.
    pub fn effort(&self) -> usize {
        let cells: usize = self.cells.iter().map(|(_, selected)| selected.len()).sum();
        self.replies.bytes() + cells * CELL_BYTES + self.erased.as_deref().map_or(0, ErasedRows::effort)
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
        let Self { replies, cells, member, erased, adds, interval, version } = self;
        // An update that adds has read only the new rows, so without the cached partial the others would be missing.
        assert!(cached.is_some() || !adds, "the partial that an update extends must still be there");
        let Some(Cached { interval: former, versions, mut value }) = cached.filter(|_| adds) else {
            *derived = Derived::default();
            let value = replies.merge_into(None, scan, reserved)?;
            return Ok(Some(Cached { interval, versions: version..=version, value }));
        };
        let read = (!replies.is_empty()).then(|| replies.merge_into(None, scan, reserved)).transpose()?;
        let read = read.filter(|read| !read.is_empty());
        if read.is_none() && cells.is_empty() && erased.is_none() {
            let since_first = *versions.start()..=version.max(*versions.end());
            let versions = if former == interval { since_first } else { version..=version };
            return Ok(Some(Cached { interval, versions, value }));
        }
        derived.rows = None;
        if let Some(read) = read {
            derived.whole.iter_mut().for_each(|whole| whole.merge(scan, &read));
            value.absorb(scan, read);
        }
        for (delta, selected) in cells {
            let (Some(Some(cells)), Some(member)) = (delta.cells.get(), &member) else {
                unreachable!("they were selected")
            };
            derived
                .whole
                .iter_mut()
                .chain([&mut value])
                .for_each(|partial| cells.add_to(partial, &member.panel, &selected));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_within_a_second_moves_to_the_side_that_has_no_rows() {
        let spans = Intervals::from(Interval::new(1_400, 3_200));
        let rounded = |from, to| whole_seconds(Interval::new(from, to), &spans).map(|it| (it.from, it.to));
        assert_eq!(rounded(2_000, 3_000), Some((2_000, 3_000)));
        assert_eq!(rounded(1_400, 3_200), Some((1_000, 4_000)));
        assert_eq!(rounded(-1, 1_300), Some((-1_000, 1_000)));
        assert_eq!(rounded(1_401, 4_000), None);
        assert_eq!(rounded(0, 3_199), None);
    }
}
