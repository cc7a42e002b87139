//! What is cached for one scan and anchor.

use super::{
    MAX_AGE, WindowKey,
    background::RefreshBudget,
    edge::{PrefetchedEdge, SteppedEdge},
    family::Member,
    history::History,
    margins::Margins,
    motion::Motion,
    update::{Cached, Derived, Sources, Step},
};
use crate::{gather::Reader, memory::Reservation, strategy::Strategy};
use arrow_array::RecordBatch;
use baton_scan::{
    Partial,
    sieve::{self, Verdict},
};
use baton_types::{Interval, Millis, QueryError, Version};
use std::{borrow::Cow, sync::Arc, time::Duration};
use tokio::time::Instant;

/// Requests that were sent in one order may arrive in another, so the result before the last is kept too.
const RESULTS_KEPT: usize = 2;
/// A query that is this late still finds a state of the recent part that it can add to.
const EARLIER_STATE_EVERY: Duration = Duration::from_secs(10);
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

/// The edges of a window's further slides.
#[derive(Default)]
pub(super) enum LaterEdges {
    #[default]
    Unread,
    Read(Box<SteppedEdge>),
    /// They were too large, or late events changed them, so each edge is read by itself.
    Unfit,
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
        _: (Interval, Version),
        keeping: Keeping,
        _: &Reservation,
    ) -> Result<Option<Self>, QueryError> {
        window.was_answered = true;
        let own = |whole: Cow<Partial>| if let Cow::Owned(whole) = whole { whole } else { whole.lean() };
        Ok(Some(Self(window.conclude(keeping, own))))
    }
}

struct EarlierState {
    at: Instant,
    part: Cached<Partial>,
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
    parts: [Option<Cached<Partial>>; 3],
    /// Invariant: what it has is of exactly the rows of all three parts.
    derived: Derived,
    /// For a family's member: the recent part as it was at two earlier moments, the later one first.
    earlier: [Option<Box<EarlierState>>; 2],
    results: Vec<Cached<RecordBatch>>,
    pub next_edge: Option<Box<PrefetchedEdge>>,
    pub later_edges: LaterEdges,
    pub margins: Margins,
    pub was_answered: bool,
    /// `None` until a query has been answered.
    pub motion: Option<Motion>,
    /// `None` until it has tried to join a family, and again once nobody watches it.
    pub membership: Option<Option<Arc<Member>>>,
    pub credit: RefreshBudget,
    pub is_prefetch_queued: bool,
    scan_bytes: usize,
    /// What the cache takes its size to be.
    pub weight: u64,
}

impl Window {
    pub fn new(key: &WindowKey) -> Self {
        let (split, parts, derived, results, next_edge, motion, membership, credit) = Default::default();
        let mut window = Self {
            key: key.clone(),
            created: Instant::now(),
            strategy: Strategy::first(&key.scan),
            split,
            parts,
            derived,
            earlier: Default::default(),
            results,
            next_edge,
            later_edges: LaterEdges::default(),
            margins: Margins::default(),
            was_answered: false,
            motion,
            membership,
            credit,
            is_prefetch_queued: false,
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
        (self.motion, self.membership) = (former.motion, former.membership.clone());
        let recent = former.parts[RECENT].as_ref().filter(|it| may_keep_rows && it.interval.from > self.key.anchor);
        if let Some(recent) = recent {
            self.restart_with(former.strategy.clone());
            (self.split, self.parts[RECENT]) = (Some(recent.interval.from), Some(recent.lean()));
            (self.created, self.credit.worth) = (former.created, former.credit.worth);
        }
    }

    pub fn part(&self, position: usize) -> Option<&Cached<Partial>> {
        self.parts[position].as_ref()
    }

    /// Its place in a family, if its parts can take cells.
    pub fn member(&self) -> Option<&Arc<Member>> {
        self.membership.as_ref()?.as_ref().filter(|_| self.strategy.can_be_whole())
    }

    pub fn sources<'r, 'a>(&'r self, reader: &'r Reader<'a>, history: &'r History) -> Sources<'r, 'a> {
        Sources { reader, history, member: self.member() }
    }

    /// Makes the prefetched edge the present one, if it starts at `from`, and returns whether it did. One that the
    /// window has slid past is dropped.
    pub fn use_prefetched_edge(&mut self, from: Millis) -> bool {
        let reached = self.next_edge.take_if(|next| next.interval().from <= from);
        let Some(next) = reached.filter(|it| it.interval().from == from && it.strategy.reads_like(&self.strategy))
        else {
            return false;
        };
        self.replace(EDGE, next.partial);
        true
    }

    pub fn replace(&mut self, position: usize, part: Cached<Partial>) {
        (self.parts[position], self.derived) = (Some(part), Derived::default());
    }

    /// Gives another interval to a part that is right at `version`. That must have the same rows, but for those that `add` adds.
    pub fn resize(
        &mut self,
        position: usize,
        (interval, version): (Interval, Version),
        add: Option<&dyn Fn(&mut Partial)>,
    ) {
        let Some(part) = &mut self.parts[position] else { return };
        (part.interval, part.versions) = (interval, version..=version);
        if let Some(add) = add {
            self.derived.rows = None;
            self.derived.whole.iter_mut().chain([&mut part.value]).for_each(add);
        }
    }

    /// Takes the recent part back to an earlier state, if it has overtaken a query that ends at `end` and has pinned `version`.
    /// Under overload many requests pass each other, and computing their windows again would add to it.
    pub fn go_back_to(&mut self, end: Millis, version: Version) -> bool {
        let is_ahead = |part: &Cached<Partial>| part.interval.to > end || *part.versions.start() > version;
        if !self.parts[RECENT].as_ref().is_some_and(is_ahead) {
            return false;
        }
        let Some(earlier) = self.earlier.iter().flatten().find(|it| !is_ahead(&it.part)) else { return false };
        self.replace(RECENT, earlier.part.clone());
        true
    }

    fn keep_earlier_state(&mut self) {
        let is_due = self.earlier[0].as_ref().is_none_or(|it| it.at.elapsed() >= EARLIER_STATE_EVERY);
        let takes_cells = matches!(&self.membership, Some(Some(member)) if !member.panel.only_watches);
        if let Some(recent) = self.parts[RECENT].as_ref().filter(|_| is_due && takes_cells) {
            self.earlier =
                [Some(Box::new(EarlierState { at: Instant::now(), part: recent.lean() })), self.earlier[0].take()];
        }
    }

    /// Changes the strategy and drops the parts, since partials that were read in different ways cannot be merged.
    pub fn restart_with(&mut self, strategy: Strategy) {
        self.strategy = strategy;
        (self.parts, self.derived, self.earlier) = Default::default();
    }

    /// Replaces its parts with some that were read without a sieve.
    pub fn restart_from(&mut self, parts: [Option<Cached<Partial>>; 3]) {
        self.restart_with(Strategy::first(&self.key.scan));
        self.split = parts[RECENT].as_ref().map(|recent| recent.interval.from).filter(|it| *it > self.key.anchor);
        self.parts = parts;
    }

    /// Drops all that it has read.
    pub fn clear(&mut self) {
        self.restart_with(Strategy::first(&self.key.scan));
        (self.results, self.next_edge, self.later_edges, self.split) = Default::default();
        (self.margins, self.was_answered) = Default::default();
        self.created = Instant::now();
    }

    pub fn partial_bytes(&self) -> usize {
        self.parts.iter().flatten().map(|part| part.value.heap_bytes()).sum()
    }

    /// The cost of applying `steps` and finishing the result, as the bytes of partials that would take as long to merge.
    pub fn effort(&self, steps: &[Step]) -> usize {
        let of_steps: usize = steps.iter().map(Step::effort).sum();
        match (&self.derived, steps.iter().all(Step::only_adds)) {
            (Derived { rows: Some(_), .. }, true) if of_steps == 0 => 0,
            (Derived { whole: Some(whole), .. }, true) => of_steps + whole.decoded_bytes() / FINISHED_PER_MERGED,
            _ => of_steps + self.partial_bytes(),
        }
    }

    pub fn bytes(&self) -> usize {
        let results: usize = self.results.iter().map(|result| result.value.get_array_memory_size()).sum();
        let next_edge = self.next_edge.as_deref().map_or(0, PrefetchedEdge::bytes) + self.margins.bytes();
        let edges = next_edge + if let LaterEdges::Read(edges) = &self.later_edges { edges.bytes() } else { 0 };
        let whole = self.derived.whole.as_ref().map_or(0, Partial::heap_bytes);
        let sieve = self.strategy.scan.sieve.as_ref().map_or(0, |sieve| self.scan_bytes + size_of_val(&sieve.open[..]));
        let panel = if matches!(self.membership, Some(Some(_))) { 2 * self.scan_bytes } else { 0 };
        let earlier: usize = self.earlier.iter().flatten().map(|it| it.part.value.heap_bytes()).sum();
        size_of::<Self>() + self.partial_bytes() + earlier + whole + edges + results + self.scan_bytes + sieve + panel
    }

    /// A cached result for `wanted` that is still right at the pinned version.
    pub fn result(&mut self, wanted: Interval, reader: &Reader, history: &History) -> Option<RecordBatch> {
        let sources = Sources { reader, history, member: None };
        let result = self.results.iter_mut().find(|it| it.interval == wanted && it.is_current(&sources))?;
        result.versions = *result.versions.start()..=reader.catalog.version.max(*result.versions.end());
        Some(result.value.clone())
    }

    /// Applies each step to the part at its position. A part for which that fails is dropped.
    pub fn apply(
        &mut self,
        steps: impl IntoIterator<Item = (usize, Step)>,
        reserved: &Reservation,
    ) -> Result<(), QueryError> {
        self.keep_earlier_state();
        let mut derived = std::mem::take(&mut self.derived);
        for (position, step) in steps {
            let part = &mut self.parts[position];
            *part = step.apply(part.take(), &mut derived, &self.strategy.scan, reserved)?;
        }
        if self.parts.iter().all(Option::is_some) {
            self.derived = derived;
        }
        Ok(())
    }

    /// Drops the indexes of large partials, which a dashboard would need again within seconds.
    pub fn make_lean(&mut self) {
        if self.partial_bytes() > SMALL_BYTES {
            self.parts.iter_mut().flatten().for_each(|part| *part = part.lean());
            self.derived.whole = None;
        }
    }

    /// Applies a step to each part, and returns the outcome for `wanted` at `version`. `None` means that the caller must plan
    /// and read again: a part had to be dropped, or the strategy has changed.
    pub fn advance<T: Outcome>(
        &mut self,
        steps: Vec<Step>,
        (wanted, version): (Interval, Version),
        keeping: Keeping,
        reserved: &Reservation,
    ) -> Result<Option<T>, QueryError> {
        self.apply(steps.into_iter().enumerate(), reserved)?;
        if self.parts.iter().any(Option::is_none) {
            return Ok(None);
        }
        let outcome = T::of(self, (wanted, version), keeping, reserved)?;
        if outcome.is_some() {
            self.strategy.succeeded();
        }
        Ok(outcome)
    }

    fn finish(
        &mut self,
        (wanted, version): (Interval, Version),
        keeping: Keeping,
        reserved: &Reservation,
    ) -> Result<Option<RecordBatch>, QueryError> {
        let (known, scan) = (self.derived.rows.take(), self.strategy.scan.clone());
        let conclude = |whole: Cow<Partial>| sieve::conclude(&whole, &scan, &|bytes| reserved.grow(bytes));
        let rows = match known.map_or_else(|| self.conclude(keeping, conclude), |it| Ok(Verdict::Exact(it)))? {
            Verdict::Exact(rows) => rows,
            Verdict::Again(sieve) => {
                self.restart_with(self.strategy.next(sieve));
                return Ok(None);
            }
        };
        if rows.get_array_memory_size() <= keeping.largest {
            self.was_answered = true;
            self.derived.rows = self.parts.iter().all(Option::is_some).then(|| rows.clone());
            self.results.retain(|result| result.interval != wanted);
            self.results.insert(0, Cached { interval: wanted, versions: version..=version, value: rows.clone() });
            self.results.truncate(RESULTS_KEPT);
        }
        Ok(Some(rows))
    }

    /// Merges the parts for `conclude`, and keeps of them what is worth its memory.
    fn conclude<T>(&mut self, keeping: Keeping, conclude: impl FnOnce(Cow<Partial>) -> T) -> T {
        let (Keeping { largest, is_repeat, is_dashboard }, scan) = (keeping, self.strategy.scan.clone());
        let bytes = self.partial_bytes();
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
        let (parts, _) = (std::mem::take(&mut self.parts), std::mem::take(&mut self.derived));
        let body_bytes: usize = parts[SETTLED..].iter().flatten().map(|part| part.value.heap_bytes()).sum();
        if bytes <= largest && (is_repeat || self.credit.worth >= body_bytes as u64 * ROWS_PER_BYTE) {
            let kept = self.parts.iter_mut().zip(&parts).skip(if is_repeat { EDGE } else { SETTLED });
            kept.for_each(|(kept, part)| *kept = part.as_ref().map(Cached::lean));
        } else {
            self.credit.worth = 0;
        }
        let mut whole = Partial::empty(&scan);
        parts.into_iter().flatten().for_each(|part| whole.absorb(&scan, part.value));
        conclude(Cow::Owned(whole))
    }
}
