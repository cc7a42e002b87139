//! What one holder has of one shard, and for which ticks it can answer. This does no I/O.

use super::run::Run;
use baton_scan::Input;
use baton_segment::Segment;
use baton_types::{
    FileId, Intervals,
    live::{LivePiece, Slice, TickId, TickNumber},
};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use tokio::time::Instant;

/// A tick that a commit has listed with rows for this shard, while its slice is not here.
#[derive(Clone)]
pub(super) struct Hole {
    pub id: TickId,
    pub slice: Slice,
    pub spans: Intervals,
    pub listed_at: Instant,
}

/// Why a piece cannot be answered now.
#[derive(Debug, PartialEq)]
pub(super) enum Lack {
    /// Rule 4: the ticks before this one have been dropped, or were never held.
    Dropped(TickNumber),
    /// Rule 5: this tick has not been listed yet.
    Unlisted(TickNumber),
    /// The slice of this tick, which was listed then, has not come.
    Hole(TickNumber, Instant),
    /// The piece means other ticks by these numbers, as after the catalog has been restored.
    OtherHistory,
}

struct HeldRun {
    run: Arc<Run>,
    /// It is false while the run is being merged, and once that has failed.
    may_merge: bool,
}

/// Invariant: the slice of each tick in `first..next()` is in exactly one run, or is a hole, or has no rows.
#[derive(Default)]
pub(super) struct HeldShard {
    first: TickNumber,
    ids: VecDeque<TickId>,
    holes: BTreeMap<TickNumber, Hole>,
    /// In the order of their first ticks.
    runs: Vec<HeldRun>,
}

impl HeldShard {
    /// The first tick that has not been listed.
    pub fn next(&self) -> TickNumber {
        TickNumber(self.first.0 + self.ids.len() as u64)
    }

    fn id_of(&self, tick: TickNumber) -> Option<TickId> {
        self.ids.get(tick.0.checked_sub(self.first.0)? as usize).copied()
    }

    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|it| it.run.bytes()).sum()
    }

    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    pub fn run_numbers(&self) -> impl Iterator<Item = u64> {
        self.runs.iter().filter_map(|it| Some(it.run.punctual?.number))
    }

    /// Notes a committed tick, whose slice is a hole until it is [filled](Self::fill). Returns whether that hole is new.
    pub fn list(&mut self, number: TickNumber, hole: Hole) -> bool {
        if number < self.first || self.id_of(number) == Some(hole.id) {
            return false;
        }
        if number != self.next() {
            *self = Self { first: number, ..Self::default() };
        }
        self.ids.push_back(hole.id);
        hole.slice.rows > 0 && self.holes.insert(number, hole).is_none()
    }

    /// The tick with this id, if it is a hole.
    pub fn hole_with(&self, id: TickId) -> Option<TickNumber> {
        self.holes.iter().rev().find(|(_, hole)| hole.id == id).map(|(number, _)| *number)
    }

    /// Puts a slice into a hole, but only if the commit has listed its checksum. Returns whether it did.
    pub fn fill(&mut self, number: TickNumber, segment: Segment) -> bool {
        let (checksum, rows) = (segment.file_ref(FileId::default()).checksum, segment.sections()[0].rows() as u64);
        let is_listed = self.holes.get(&number).is_some_and(|hole| hole.slice == Slice { checksum, rows });
        if is_listed && let Some(Hole { spans, listed_at, .. }) = self.holes.remove(&number) {
            self.insert(Run::of_slice(segment, number, spans, listed_at));
        }
        is_listed
    }

    fn insert(&mut self, run: Run) {
        let position = self.runs.partition_point(|it| it.run.range.start < run.range.start);
        self.runs.insert(position, HeldRun { run: Arc::new(run), may_merge: true });
    }

    /// Inputs with exactly the rows of the piece, each with its run.
    pub fn select(&self, piece: &LivePiece) -> Result<Vec<(Arc<Run>, Input)>, Lack> {
        let LivePiece { ticks, intervals, .. } = piece;
        if ticks.is_empty() {
            return Ok(Vec::new());
        } else if ticks.start < self.first {
            return Err(Lack::Dropped(self.first));
        } else if ticks.end > self.next() {
            return Err(Lack::Unlisted(self.next()));
        }
        if [ticks.start, TickNumber(ticks.end.0 - 1)].map(|it| self.id_of(it)) != [piece.first, piece.last].map(Some) {
            return Err(Lack::OtherHistory);
        }
        if let Some((number, hole)) = self.holes.range(ticks.clone()).find(|(_, hole)| hole.spans.meets(intervals)) {
            return Err(Lack::Hole(*number, hole.listed_at));
        }
        let input = |HeldRun { run, .. }: &HeldRun| run.input(ticks, intervals).map(|input| (run.clone(), input));
        Ok(self.runs.iter().filter_map(input).collect())
    }

    /// Gives up the ticks before `tick`. A run goes once all of its ticks have.
    pub fn drop_before(&mut self, tick: TickNumber) {
        if tick > self.first {
            self.ids.drain(..self.ids.len().min((tick.0 - self.first.0) as usize));
            self.first = tick;
            self.holes = self.holes.split_off(&tick);
            self.runs.retain(|it| it.run.range.end > tick);
        }
    }

    /// Gives up the run that ends first, and so all ticks up to its end.
    pub fn drop_oldest_run(&mut self) {
        self.drop_before(self.runs.iter().map(|it| it.run.range.end).min().unwrap_or(self.next()));
    }

    /// Gives up the runs that have a tick which was listed before `time`.
    pub fn drop_listed_before(&mut self, time: Instant) {
        let ends = self.runs.iter().filter(|it| it.run.listed.0 < time).map(|it| it.run.range.end);
        self.drop_before(ends.max().unwrap_or_default());
    }

    /// Runs that should be merged now. They are not offered again.
    pub fn start_merge(&mut self, most_bytes: u64) -> Option<Vec<Arc<Run>>> {
        let free = self.runs.iter().filter(|it| it.may_merge).map(|it| it.run.clone());
        let inputs = Run::next_merge(free.collect(), most_bytes)?;
        self.runs.iter_mut().filter(|it| is_among(it, &inputs)).for_each(|it| it.may_merge = false);
        Some(inputs)
    }

    /// Swaps exactly the inputs for the output, and only if all are still here.
    pub fn finish_merge(&mut self, inputs: &[Arc<Run>], output: Run) {
        if self.runs.iter().filter(|it| is_among(it, inputs)).count() == inputs.len() {
            self.runs.retain(|it| !is_among(it, inputs));
            self.insert(output);
        }
    }
}

fn is_among(held: &HeldRun, runs: &[Arc<Run>]) -> bool {
    runs.iter().any(|run| Arc::ptr_eq(run, &held.run))
}
