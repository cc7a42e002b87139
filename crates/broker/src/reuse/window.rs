//! What is cached for one scan and anchor.

use super::{
    MAX_AGE, WindowKey,
    margins::{Density, Margin, Steps},
    update::{Cached, Derived, Step},
};
use crate::{gather::Reader, memory::Reservation, strategy::Strategy};
use arrow_array::RecordBatch;
use baton_scan::{
    Partial,
    sieve::{self, Verdict},
};
use baton_types::{Interval, Millis, QueryError, Version};
use std::{borrow::Cow, time::Duration};
use tokio::time::Instant;

/// Requests that were sent in one order may arrive in another, so a shared window keeps the result before the last too.
const RESULTS_KEPT: usize = 2;
/// A query that is this late still finds a state of a shared window that it can add to.
const EARLIER_STATE_EVERY: Duration = Duration::from_secs(10);
/// Two queries that move a window within this time show that it has several viewers, who may overtake each other.
const SHARED_WITHIN: Duration = Duration::from_secs(2);
/// Partials up to this size are kept as they are. Larger ones are mostly analysts', which may never be asked for again.
const SMALL_BYTES: usize = 64 << 10;
/// Large partials are kept from their first query only if each of their bytes saves reading so many rows.
const ROWS_PER_BYTE: u64 = 32;
/// Finishing a partial is about so many times as fast as merging it.
const FINISHED_PER_MERGED: usize = 4;

/// The positions of a window's parts, in the order of their time.
pub(super) const EDGE: usize = 0;
pub(super) const SETTLED: usize = 1;
pub(super) const RECENT: usize = 2;

/// What decides how much of a window stays cached after a query.
#[derive(Clone, Copy)]
pub(super) struct Keeping {
    /// Nothing larger than this many bytes does.
    pub largest: usize,
    pub is_repeat: bool,
    pub is_dashboard: bool,
}

/// What a query takes from a window whose parts are up to date.
pub(super) trait Outcome: Sized + Send + 'static {
    /// The outcome, if a cached result is enough for it.
    fn of_result(_: RecordBatch) -> Option<Self> {
        None
    }

    /// See [`Window::advance`].
    fn of(
        window: &mut Window,
        at: (Interval, Version),
        keeping: Keeping,
        reserved: &Reservation,
    ) -> Result<Option<Self>, QueryError>;
}

impl Outcome for RecordBatch {
    fn of_result(rows: RecordBatch) -> Option<Self> {
        Some(rows)
    }

    fn of(
        window: &mut Window,
        at: (Interval, Version),
        keeping: Keeping,
        reserved: &Reservation,
    ) -> Result<Option<Self>, QueryError> {
        window.finish(at, keeping, reserved)
    }
}

/// All of a window's groups, to be merged with others. Its scan must have no `top`, and so no sieve.
pub(super) struct Unfinished(pub Partial);

impl Outcome for Unfinished {
    fn of(
        window: &mut Window,
        (wanted, _): (Interval, Version),
        keeping: Keeping,
        _: &Reservation,
    ) -> Result<Option<Self>, QueryError> {
        window.was_answered = true;
        let own = |whole: Cow<Partial>| if let Cow::Owned(whole) = whole { whole } else { whole.lean() };
        Ok(Some(Self(window.conclude(keeping, window.first_rows(wanted).0, own))))
    }
}

struct EarlierState {
    at: Instant,
    margin: Option<Margin>,
    parts: [Option<Cached<Partial>>; 3],
}

impl EarlierState {
    fn bytes(&self) -> usize {
        size_of::<Self>() + bytes_of(&self.margin, &self.parts)
    }
}

fn bytes_of(margin: &Option<Margin>, parts: &[Option<Cached<Partial>>]) -> usize {
    margin.iter().map(Margin::bytes).chain(parts.iter().flatten().map(|part| part.value.heap_bytes())).sum()
}

/// All that is cached for one scan and anchor.
pub(super) struct Window {
    pub key: WindowKey,
    /// Nothing in it was read before this.
    pub created: Instant,
    /// How all the parts were read.
    pub strategy: Strategy,
    /// Where the recent part starts, unless that is at the anchor.
    pub split: Option<Millis>,
    /// The last query's rows before the margin's first cell.
    head: Option<Partial>,
    /// The time before the edge, if the window slides.
    pub margin: Option<Margin>,
    parts: [Option<Cached<Partial>>; 3],
    /// Invariant: what it has is of exactly the rows of all three parts, and of the margin.
    derived: Derived,
    /// For a shared window: its parts at two earlier moments, the later one first.
    earlier: [Option<Box<EarlierState>>; 2],
    is_shared: bool,
    moved_at: Option<Instant>,
    results: Vec<Cached<RecordBatch>>,
    pub density: Option<Density>,
    /// Set once the cells of a margin have failed.
    pub are_cells_unfit: bool,
    /// Cells of the time after the window's end.
    pub ahead: Option<Box<Margin>>,
    pub is_end_unfit: bool,
    pub was_answered: bool,
    /// The start of the last query that it, or the window with the anchor before, has answered.
    pub last_start: Option<Millis>,
    /// What it would cost to make again, in rows.
    pub worth: u64,
    scan_bytes: usize,
    /// What the cache takes its size to be.
    pub weight: u64,
}

impl Window {
    pub fn new(key: &WindowKey) -> Self {
        let (split, margin, parts, derived, earlier, moved_at, results, density, ahead, last_start) =
            Default::default();
        let mut window = Self {
            key: key.clone(),
            created: Instant::now(),
            strategy: Strategy::first(&key.scan),
            split,
            head: None,
            margin,
            parts,
            derived,
            earlier,
            is_shared: false,
            moved_at,
            results,
            density,
            are_cells_unfit: false,
            ahead,
            is_end_unfit: false,
            was_answered: false,
            last_start,
            worth: 0,
            scan_bytes: key.scan.estimated_bytes(),
            weight: 0,
        };
        // It is weighed with its scan from the start, since a query that fails never weighs it again.
        window.weight = window.bytes() as u64;
        window
    }

    /// Takes over what is still of use from the window that had the anchor before this one's.
    pub fn succeed(&mut self, former: &Self) {
        // Windows that were made together must not all grow too old together, so their rows go when their anchors move.
        let lifetime = Duration::from_millis(self.key.anchor.abs_diff(former.key.anchor));
        let may_keep_rows = former.created.elapsed() + 2 * lifetime < MAX_AGE;
        (self.last_start, self.density, self.is_shared) = (former.last_start, former.density, former.is_shared);
        let recent = former.parts[RECENT].as_ref().filter(|it| may_keep_rows && it.interval.from > self.key.anchor);
        if let Some(recent) = recent {
            self.restart_with(former.strategy.clone());
            (self.split, self.parts[RECENT]) = (Some(recent.interval.from), Some(recent.lean()));
            (self.created, self.worth) = (former.created, former.worth);
        }
    }

    pub fn part(&self, position: usize) -> Option<&Cached<Partial>> {
        self.parts[position].as_ref()
    }

    /// Gives a longer interval to the recent part, which must be right at `version`. `rows` are those of the time that it gains.
    pub fn grow_recent(&mut self, (interval, version): (Interval, Version), rows: Option<Partial>) {
        let Some(part) = &mut self.parts[RECENT] else { return };
        (part.interval, part.versions) = (interval, version..=version);
        if let Some(rows) = rows {
            self.derived.rows = None;
            let partials = self.derived.whole.iter_mut().chain([&mut part.value]);
            partials.for_each(|partial| partial.merge(&self.strategy.scan, &rows));
        }
    }

    /// Takes the parts that have overtaken a query, which ends at `end` and has pinned `version`, back to an earlier state. Under
    /// overload many requests pass each other, and computing their windows again would add to it. Returns whether any went back.
    pub fn go_back_to(&mut self, end: Millis, version: Version) -> bool {
        let is_ahead = |part: &Cached<Partial>| part.interval.to > end || *part.versions.start() > version;
        let mut has_gone_back = false;
        let states = || self.earlier.iter().flatten();
        for (position, part) in self.parts.iter_mut().enumerate().filter(|(_, it)| it.as_ref().is_some_and(is_ahead)) {
            self.is_shared = true;
            if let Some(earlier) = states().flat_map(|it| &it.parts[position]).find(|it| !is_ahead(it)) {
                (*part, has_gone_back) = (Some(earlier.clone()), true);
            }
        }
        if let Some(margin) = self.margin.as_mut().filter(|it| is_ahead(&it.rows))
            && let Some(earlier) = states().flat_map(|it| &it.margin).find(|it| !is_ahead(&it.rows))
            && earlier.rows.interval.to == margin.rows.interval.to
        {
            (*margin, has_gone_back) = (earlier.clone(), true);
        }
        if has_gone_back {
            self.derived = Derived::default();
        }
        has_gone_back
    }

    fn keep_earlier_state(&mut self) {
        let now = Instant::now();
        self.is_shared |= self.moved_at.replace(now).is_some_and(|at| now - at < SHARED_WITHIN);
        let is_due = self.earlier[0].as_ref().is_none_or(|it| now - it.at >= EARLIER_STATE_EVERY);
        if self.is_shared && is_due && self.parts[RECENT].is_some() {
            let margin = self.margin.as_ref().map(|it| Margin { rows: it.rows.lean(), steps: it.steps.clone() });
            let parts = self.parts.each_ref().map(|part| part.as_ref().map(Cached::lean));
            self.earlier = [Some(Box::new(EarlierState { at: now, margin, parts })), self.earlier[0].take()];
        }
    }

    /// Changes the strategy and drops the parts, since partials that were read in different ways cannot be merged.
    pub fn restart_with(&mut self, strategy: Strategy) {
        self.strategy = strategy;
        (self.head, self.margin, self.parts, self.derived, self.earlier) = Default::default();
    }

    /// Replaces its parts with some that were read without a sieve.
    pub fn restart_from(&mut self, parts: [Option<Cached<Partial>>; 3]) {
        self.restart_with(Strategy::first(&self.key.scan));
        self.split = parts[RECENT].as_ref().map(|recent| recent.interval.from).filter(|it| *it > self.key.anchor);
        self.parts = parts;
    }

    pub fn drop_margin(&mut self) {
        if self.margin.take().is_some() {
            self.derived.rows = None;
        }
    }

    /// Drops all that it has read.
    pub fn clear(&mut self) {
        self.restart_with(Strategy::first(&self.key.scan));
        (self.results, self.split, self.density, self.ahead) = Default::default();
        (self.are_cells_unfit, self.is_end_unfit, self.was_answered) = Default::default();
        self.created = Instant::now();
    }

    pub fn partial_bytes(&self) -> usize {
        bytes_of(&self.margin, &self.parts)
    }

    /// The cost of applying `steps` and finishing the result, as the bytes of partials that would take as long to merge.
    pub fn effort(&self, steps: &[Step]) -> usize {
        let of_steps: usize = steps.iter().map(Step::effort).sum();
        let of_margin = self.margin.as_ref().map_or(0, Margin::bytes);
        match (&self.derived, steps.iter().all(Step::only_adds)) {
            (Derived { rows: Some(_), .. }, true) if of_steps == 0 && self.margin.is_none() => 0,
            (Derived { whole: Some(whole), .. }, true) => {
                of_steps + (whole.decoded_bytes() + of_margin) / FINISHED_PER_MERGED
            }
            _ => of_steps + self.partial_bytes(),
        }
    }

    pub fn bytes(&self) -> usize {
        let results: usize = self.results.iter().map(|result| result.value.get_array_memory_size()).sum();
        let ahead = self.ahead.as_ref().map_or(0, |it| size_of::<Margin>() + it.bytes());
        let ends = ahead + self.head.as_ref().map_or(0, Partial::heap_bytes);
        let whole = self.derived.whole.as_ref().map_or(0, Partial::heap_bytes);
        let sieve = self.strategy.scan.sieve.as_ref().map_or(0, |sieve| self.scan_bytes + size_of_val(&sieve.open[..]));
        let scans = 1 + self.margin.iter().chain(self.ahead.as_deref()).flat_map(|it| &it.steps).count();
        let earlier: usize = self.earlier.iter().flatten().map(|it| it.bytes()).sum();
        size_of::<Self>() + self.partial_bytes() + earlier + whole + ends + results + scans * self.scan_bytes + sieve
    }

    /// A cached result for `wanted` that is still right at the pinned version.
    pub fn result(&mut self, wanted: Interval, reader: &Reader) -> Option<RecordBatch> {
        let result = self.results.iter_mut().find(|it| it.interval == wanted && it.is_current(reader))?;
        result.versions = *result.versions.start()..=reader.catalog.version.max(*result.versions.end());
        Some(result.value.clone())
    }

    /// Applies a step to each part, and any further ones before those to the head and the margin. Returns whether all could be kept.
    fn apply(
        &mut self,
        mut steps: Vec<Step>,
        cells: Option<Steps>,
        reserved: &Reservation,
    ) -> Result<bool, QueryError> {
        self.keep_earlier_state();
        let (mut derived, mut is_complete) = (std::mem::take(&mut self.derived), true);
        if self.head.take().is_some() {
            derived.rows = None;
        }
        if steps.len() > self.parts.len() + 1 {
            let head = steps.remove(0).apply(None, &mut Derived::default(), &self.strategy.scan, reserved)?;
            (self.head, derived.rows) = (Some(head.expect("nothing is subtracted from it").value), None);
        }
        let is_start_new = !steps[0].only_adds();
        let former = self.margin.take().map(|it| it.rows);
        if steps.len() > self.parts.len() {
            let mut own = Derived { whole: None, rows: derived.rows };
            let scan = cells.as_ref().map_or(&self.strategy.scan, |it| &it.scan);
            let rows = steps.remove(0).apply(former, &mut own, scan, reserved)?;
            (is_complete, derived.rows) = (rows.is_some(), own.rows);
            self.margin = rows.map(|rows| Margin { rows, steps: cells });
        } else if former.is_some() {
            derived.rows = None;
        }
        for (part, step) in self.parts.iter_mut().zip(steps) {
            *part = step.apply(part.take(), &mut derived, &self.strategy.scan, reserved)?;
        }
        if is_start_new || self.density.is_none() {
            self.note_density();
        }
        is_complete &= self.parts.iter().all(Option::is_some);
        if is_complete {
            self.derived = derived;
        }
        Ok(is_complete)
    }

    /// Applies the steps, and returns the outcome for `wanted` at `version`. `cells` says how the margin is divided. `None` means
    /// that the caller must plan and read again: a part had to be dropped, or the strategy has changed.
    pub fn advance<T: Outcome>(
        &mut self,
        (steps, cells): (Vec<Step>, Option<Steps>),
        (wanted, version): (Interval, Version),
        keeping: Keeping,
        reserved: &Reservation,
    ) -> Result<Option<T>, QueryError> {
        if !self.apply(steps, cells, reserved)? {
            return Ok(None);
        }
        let outcome = T::of(self, (wanted, version), keeping, reserved)?;
        if outcome.is_some() {
            self.strategy.succeeded();
        }
        if self.margin.as_ref().is_some_and(Margin::is_too_large) {
            self.drop_margin();
        }
        Ok(outcome)
    }

    /// What the head and the margin have of `wanted`, and how many of the margin's groups that is.
    fn first_rows(&self, wanted: Interval) -> (Option<Partial>, usize) {
        let rows = self.margin.as_ref().and_then(|it| it.rows_in(wanted, &self.strategy.scan));
        let (mut rows, groups) = rows.map_or((None, 0), |(rows, groups)| (Some(rows.into_owned()), groups));
        if let Some(head) = &self.head {
            rows.get_or_insert_with(|| Partial::empty(&self.strategy.scan)).merge(&self.strategy.scan, head);
        }
        (rows, groups)
    }

    fn finish(
        &mut self,
        (wanted, version): (Interval, Version),
        keeping: Keeping,
        reserved: &Reservation,
    ) -> Result<Option<RecordBatch>, QueryError> {
        // As the start moves, the cells of an unchanged margin only become more or fewer.
        let (first, cells) = self.first_rows(wanted);
        let (known, scan) = (self.derived.rows.take().filter(|it| it.1 == cells), self.strategy.scan.clone());
        let conclude = |whole: Cow<Partial>| sieve::conclude(&whole, &scan, &|bytes| reserved.grow(bytes));
        let rows = match known.map_or_else(|| self.conclude(keeping, first, conclude), |it| Ok(Verdict::Exact(it.0)))? {
            Verdict::Exact(rows) => rows,
            Verdict::Again(sieve) => {
                self.restart_with(self.strategy.next(sieve));
                return Ok(None);
            }
        };
        if rows.get_array_memory_size() <= keeping.largest {
            self.was_answered = true;
            self.derived.rows = self.parts.iter().all(Option::is_some).then(|| (rows.clone(), cells));
            self.results.retain(|result| result.interval != wanted);
            self.results.insert(0, Cached { interval: wanted, versions: version..=version, value: rows.clone() });
            self.results.truncate(if self.is_shared { RESULTS_KEPT } else { 1 });
        }
        Ok(Some(rows))
    }

    /// Merges the margin's `first` rows and the parts for `conclude`, and keeps of them what is worth its memory.
    fn conclude<T>(&mut self, keeping: Keeping, first: Option<Partial>, conclude: impl FnOnce(Cow<Partial>) -> T) -> T {
        let (Keeping { largest, is_repeat, is_dashboard }, scan) = (keeping, self.strategy.scan.clone());
        let conclude = |mut whole: Cow<Partial>| {
            first.into_iter().for_each(|first| whole.to_mut().absorb(&scan, first));
            conclude(whole)
        };
        let bytes = bytes_of(&None, &self.parts);
        if bytes <= largest.min(SMALL_BYTES) || is_repeat && is_dashboard && bytes <= largest / 2 {
            if self.derived.whole.is_none() {
                let mut parts = self.parts.each_ref().map(|part| &part.as_ref().expect("all are there").value);
                parts.sort_by_key(|part| (!part.is_empty(), part.len()));
                let [least, middle, most] = parts;
                if middle.is_empty() {
                    return conclude(Cow::Borrowed(most));
                }
                let mut whole = most.clone();
                [middle, least].into_iter().for_each(|part| whole.merge(&scan, part));
                if !is_repeat {
                    return conclude(Cow::Owned(whole));
                }
                self.derived.whole = Some(whole);
            }
            return conclude(Cow::Borrowed(self.derived.whole.as_ref().expect("it was just made")));
        }

        // The cache keeps lean copies if any, so the originals can be merged in place.
        let fits = self.partial_bytes() <= largest;
        let (parts, _) = (std::mem::take(&mut self.parts), std::mem::take(&mut self.derived));
        if fits && (is_repeat || self.worth >= bytes_of(&None, &parts[SETTLED..]) as u64 * ROWS_PER_BYTE) {
            let kept = self.parts.iter_mut().zip(&parts).skip(if is_repeat { EDGE } else { SETTLED });
            kept.for_each(|(kept, part)| *kept = part.as_ref().map(Cached::lean));
        } else {
            (self.worth, self.margin, self.earlier) = Default::default();
        }
        let mut whole = Partial::empty(&scan);
        parts.into_iter().flatten().for_each(|part| whole.absorb(&scan, part.value));
        conclude(Cow::Owned(whole))
    }
}
