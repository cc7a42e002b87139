//! Turns one version of a table into the pieces that hold each of its rows exactly once (promises 1 and 2 in
//! ARCHITECTURE.md).

use crate::{SegmentEntry, Table, Tail, choose::Chooser, erasure::join_lists, table::Change, tombstone::Tombstone};
use baton_types::{
    FileRef, HiddenRows, Intervals, Offsets, Partition, SegmentMeta, Summary, SummarySection, TableId, Version,
    keyed::{History, KeyPiece},
    live::LivePiece,
    scan::Scan,
};
use serde::{Deserialize, Serialize};
use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};

/// The rows of one section of a file that lie in `intervals` and `offsets` and are not hidden.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentPiece {
    pub file: FileRef,
    pub section: u16,
    pub intervals: Intervals,
    pub offsets: Option<Offsets>,
    pub hidden: Vec<HiddenRows>,
    /// If this is set, the piece has only rows of these blocks. The section must be one of raw rows.
    #[serde(with = "baton_types::format::Since0_4")]
    pub blocks: Option<(u32, u32)>,
    /// Whether the scan may take the time of a summary's cell for that of its rows, as under `keep.grain`.
    #[serde(with = "baton_types::format::Since0_5")]
    pub at_grain: bool,
}

impl SegmentPiece {
    pub fn block_range(&self) -> Option<std::ops::Range<usize>> {
        self.blocks.map(|(first, end)| first as usize..end as usize)
    }
}

/// The rows of exactly these saved offsets (rule 3) that lie in `intervals` and are not hidden.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TailPiece {
    pub table: TableId,
    pub partition: Partition,
    pub offsets: Offsets,
    pub intervals: Intervals,
    pub hidden: Vec<HiddenRows>,
}

impl TailPiece {
    /// Whether a tombstone hides rows of only some of its offsets.
    pub fn is_fenced(&self) -> bool {
        self.hidden.iter().any(|hidden| hidden.below.is_some())
    }

    /// The same rows in pieces that are not fenced, and so can be read from bundles. It stays whole if those would be many.
    pub fn cut_at_fences(self) -> Vec<Self> {
        const MAX_PIECES: usize = 8;
        let fences = self.hidden.iter().filter_map(|hidden| hidden.below).filter(|fence| self.offsets.contains(fence));
        let mut edges: Vec<_> = fences.chain([self.offsets.start, self.offsets.end]).collect();
        edges.sort_unstable();
        edges.dedup();
        if edges.len() > MAX_PIECES + 1 {
            return vec![self];
        }
        let part = |pair: &[_]| {
            let offsets: Offsets = pair[0]..pair[1];
            let hidden = self.hidden.iter().filter(|hidden| hidden.below.is_none_or(|fence| offsets.end <= fence));
            let hidden = hidden.map(|hidden| HiddenRows { below: None, ..hidden.clone() }).collect();
            Self { offsets, hidden, intervals: self.intervals.clone(), ..self }
        };
        edges.windows(2).map(part).collect()
    }
}

/// A piece, together with the timeline's entry for the segment that it reads.
#[derive(Clone, Debug)]
pub struct PlannedSegment<'a> {
    pub segment: &'a SegmentEntry,
    pub piece: SegmentPiece,
}

impl PlannedSegment<'_> {
    /// The summary that it reads, if it reads one.
    pub fn summary(&self) -> Option<&SummarySection> {
        self.segment.sections().get(self.piece.section as usize)
    }
}

/// All the pieces that one scan must read.
#[derive(Clone, Debug, Default)]
pub struct ScanPlan<'a> {
    pub segments: Vec<PlannedSegment<'a>>,
    pub tails: Vec<TailPiece>,
    /// Only a reader that can plan again without these adds them, since their holders may not have them.
    pub live: Vec<LivePiece>,
    /// Whether the `live` pieces stand for the tails, so that earlier ticks have rows of their time, which are in `segments`.
    pub is_tail_live: bool,
    /// A table with a key has only these pieces, which go with the `history`.
    pub keys: Vec<KeyPiece>,
    pub history: Option<Arc<History>>,
    /// The time whose raw rows are gone or were never all loaded, and for which nothing else can answer. If there is any,
    /// the pieces are no answer.
    pub gone: Intervals,
    /// Whether some of its summaries count erased rows, which the reader must subtract: see [`Table::erased_in`].
    pub needs_correction: bool,
}

/// What brings a cached partial result from an older version to this one.
#[derive(Clone, Debug, Default)]
pub struct CatchUp {
    /// The events whose rows are to be added to the partial.
    pub appended: Vec<TailPiece>,
    /// Whether the rows in the [`crate::Corrections`] of all newer tombstones are then to be subtracted, within its intervals.
    pub has_erasures: bool,
}

impl ScanPlan<'_> {
    pub fn len(&self) -> usize {
        self.segments.len() + self.tails.len() + self.live.len() + self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0 && self.gone.is_empty()
    }

    /// Adds what [`Table::plan_appended`] gave for other time, in the same version. Where a partition's new offsets are
    /// wanted in both ranges of time, they become one piece, so that their batches are opened once.
    pub fn add_appended(&mut self, appended: Vec<TailPiece>) {
        let planned = self.tails.len();
        for mut new in appended {
            // Each piece has all the offsets that have rows in its time, from its start on.
            let found = self.tails[..planned].binary_search_by_key(&new.partition, |it| it.partition);
            if let Some(old) = found.ok().map(|i| &mut self.tails[i])
                && old.hidden.is_empty()
                && new.hidden.is_empty()
                && new.offsets.start < old.offsets.end
            {
                new.intervals = new.intervals.union(&old.intervals);
                new.offsets.end = new.offsets.end.max(old.offsets.end);
                old.offsets.end = new.offsets.start.max(old.offsets.start);
            }
            self.tails.push(new);
        }
        self.tails.retain(|piece| !piece.offsets.is_empty());
    }

    /// Adds live pieces of other time, in the same version. Where the plan has all rows of some time from ticks that a new
    /// piece covers, the two become one, so that their runs are opened once.
    pub fn add_live(&mut self, pieces: Vec<LivePiece>) {
        let mut whole = std::mem::take(&mut self.live);
        for mut new in pieces {
            // No tick outside the planned piece has a row in its time, unless it stands for the tails.
            let is_covered = |it: &LivePiece| {
                let starts_alike =
                    new.ticks.start == it.ticks.start || !self.is_tail_live && new.ticks.start < it.ticks.start;
                it.shard == new.shard && starts_alike && it.ticks.end <= new.ticks.end
            };
            if let Some(position) = whole.iter().position(is_covered) {
                new.intervals = new.intervals.union(&whole.swap_remove(position).intervals);
            }
            self.live.push(new);
        }
        self.live.extend(whole);
    }
}

impl Table {
    /// The pieces for a scan over `intervals`. It uses the summaries for which `answers` holds.
    pub fn plan(&self, scan: &Scan, intervals: &Intervals, answers: impl Fn(&Summary) -> bool) -> ScanPlan<'_> {
        self.plan_for_reader(scan, intervals, answers, false)
    }

    /// As [`Self::plan`]. A reader that `can_subtract` erased rows is also given the buckets that still count some.
    pub fn plan_for_reader(
        &self,
        scan: &Scan,
        intervals: &Intervals,
        answers: impl Fn(&Summary) -> bool,
        can_subtract: bool,
    ) -> ScanPlan<'_> {
        self.with_tails(self.plan_files(scan, intervals, answers, can_subtract), intervals)
    }

    /// As [`Self::plan_for_reader`], but without the tails, for a reader that has their rows from live shards.
    pub fn plan_files(
        &self,
        scan: &Scan,
        intervals: &Intervals,
        answers: impl Fn(&Summary) -> bool,
        can_subtract: bool,
    ) -> ScanPlan<'_> {
        let plan = self.plan_files_while(scan, intervals, answers, can_subtract, |_| true);
        let mut plan = plan.expect("every piece is accepted");
        let lacking = self.time_lacking_rows(&scan.filter, intervals);
        if !lacking.is_empty() {
            plan.gone = plan.gone.union(&lacking);
        }
        plan
    }

    /// As [`Self::plan_for_reader`], but in time that was loaded as a sample it reads the rows that were loaded, as if
    /// they were all. That is for callers that ask what the table stores, such as a deletion, and never for a client's
    /// query.
    pub fn plan_stored_rows(
        &self,
        scan: &Scan,
        intervals: &Intervals,
        answers: impl Fn(&Summary) -> bool,
        can_subtract: bool,
    ) -> ScanPlan<'_> {
        self.plan_while(scan, intervals, answers, can_subtract, |_| true).expect("every piece is accepted")
    }

    /// As [`Self::plan_stored_rows`], but returns `None` as soon as a piece of a segment is not `accepted`.
    pub(crate) fn plan_while(
        &self,
        scan: &Scan,
        intervals: &Intervals,
        answers: impl Fn(&Summary) -> bool,
        can_subtract: bool,
        accepted: impl FnMut(&PlannedSegment) -> bool,
    ) -> Option<ScanPlan<'_>> {
        Some(self.with_tails(self.plan_files_while(scan, intervals, answers, can_subtract, accepted)?, intervals))
    }

    /// A table with a key has its newest changes in its history.
    fn with_tails<'a>(&self, mut plan: ScanPlan<'a>, intervals: &Intervals) -> ScanPlan<'a> {
        if plan.history.is_none() {
            plan.tails = self.plan_tails(&intervals.intersect(&self.retained().into()));
        }
        plan
    }

    fn plan_files_while(
        &self,
        scan: &Scan,
        intervals: &Intervals,
        answers: impl Fn(&Summary) -> bool,
        can_subtract: bool,
        mut accepted: impl FnMut(&PlannedSegment) -> bool,
    ) -> Option<ScanPlan<'_>> {
        let wanted = intervals.intersect(&self.retained().into());
        if let Some(history) = self.history() {
            let keys = self.plan_keys(&history, &wanted);
            return Some(ScanPlan { keys, history: Some(Arc::new(history)), ..ScanPlan::default() });
        }
        let roots = self.timeline.children(None, wanted.hull()).filter(|segment| !segment.is_rolled_up());
        let chooser = Chooser::new(self, scan, wanted.hull(), &answers).with_subtraction(can_subtract);
        let segments = chooser.plan_while(roots, &wanted.intersect(&self.kept().into()), &mut accepted)?;
        let needs_correction = can_subtract && segments.iter().any(|planned| !self.erased_in(planned).is_empty());
        let in_forest = segments.len();
        let mut plan = ScanPlan { segments, needs_correction, ..ScanPlan::default() };
        self.plan_leaves(scan, &wanted, &answers, &mut plan);
        plan.segments[in_forest..].iter().all(accepted).then_some(plan)
    }

    /// The pieces for the tails' rows within `wanted`, in order of partition.
    pub fn plan_tails(&self, wanted: &Intervals) -> Vec<TailPiece> {
        let piece =
            |(partition, tail): (_, &Arc<Tail>)| Some(self.tail_piece(partition, tail.touching(wanted)?, wanted));
        self.partitions().filter_map(piece).collect()
    }

    /// The pieces for the rows in and below `tops`, none of which may be below another or a rolled-up leaf. Jobs plan
    /// with this too, so it does not leave out the expired rows that can be brought back.
    pub fn plan_segments<'a>(
        &'a self,
        tops: impl Iterator<Item = &'a Arc<SegmentEntry>>,
        scan: &Scan,
        intervals: &Intervals,
        answers: impl Fn(&Summary) -> bool,
    ) -> Vec<PlannedSegment<'a>> {
        let chooser = Chooser::new(self, scan, intervals.hull(), answers);
        chooser.plan_while(tops, &intervals.intersect(&self.kept().into()), |_| true).expect("every piece is accepted")
    }

    /// Plans the rows that a summary, a second copy or a sample stands for, from the segments that it was derived from.
    pub fn plan_below<'a>(
        &'a self,
        segment: &'a SegmentEntry,
        scan: &Scan,
        intervals: &Intervals,
        answers: impl Fn(&Summary) -> bool,
    ) -> Vec<PlannedSegment<'a>> {
        let host = self.timeline.host(segment);
        if host.is_summary() {
            self.plan_segments(self.timeline.children(Some(host.id()), intervals.hull()), scan, intervals, answers)
        } else {
            Vec::from_iter(self.rows_of(host, intervals).map(|piece| PlannedSegment { segment: host, piece }))
        }
    }

    /// The visible rows of a raw segment or a leaf within `wanted`, unless there are surely none.
    pub fn rows_of(&self, segment: &SegmentEntry, wanted: &Intervals) -> Option<SegmentPiece> {
        // A query can list many times, and each piece takes only those that concern it.
        let wanted = &wanted.touching(&segment.file.spans);
        let (intervals, hidden) = self.apply_tombstones(wanted, |tombstone| tombstone.over_during(segment, wanted));
        let piece = SegmentPiece {
            file: segment.file.file,
            section: 0,
            intervals,
            offsets: None,
            hidden,
            blocks: None,
            at_grain: false,
        };
        segment.file.spans.meets(&piece.intervals).then_some(piece)
    }

    /// Applies the tombstones to `wanted`. One that hides all of an interval shortens `wanted`, and the others are
    /// returned, to be applied row by row. `over` tells what a tombstone hides of the rows in question.
    pub(crate) fn apply_tombstones(
        &self,
        wanted: &Intervals,
        over: impl Fn(&Tombstone) -> Option<HiddenRows>,
    ) -> (Intervals, Vec<HiddenRows>) {
        let mut intervals = wanted.clone();
        let mut by_row = Vec::new();
        for hidden in self
            .tombstones
            .iter()
            .filter(|tombstone| wanted.overlaps(tombstone.interval))
            .filter_map(|tombstone| over(tombstone))
        {
            if hidden.below.is_none() && hidden.filter.is_true() {
                intervals = intervals.subtract(&hidden.interval.into());
            } else {
                by_row.push(hidden);
            }
        }
        (intervals, join_lists(by_row))
    }

    fn tail_piece(&self, partition: Partition, offsets: Offsets, wanted: &Intervals) -> TailPiece {
        if self.tombstones.is_empty() && wanted.as_slice().len() <= SegmentMeta::MAX_SPANS {
            return TailPiece { table: self.id, partition, offsets, intervals: wanted.clone(), hidden: Vec::new() };
        }
        let spans = LazyCell::new(|| self.tails[partition.0 as usize].spans_in(&offsets));
        // Pieces with equal intervals are read together, so only a long list of times is cut down to the partition's own.
        let own = (wanted.as_slice().len() > SegmentMeta::MAX_SPANS).then(|| wanted.touching(&spans));
        let (intervals, hidden) = self.apply_tombstones(own.as_ref().unwrap_or(wanted), |tombstone| {
            tombstone.over_stream(partition, &offsets, &spans)
        });
        TailPiece { table: self.id, partition, offsets, intervals, hidden }
    }

    /// The same rows as a piece of the tail has, from its files in deep storage, each with the time that it holds.
    pub fn tail_files<'a>(&'a self, piece: &TailPiece) -> impl Iterator<Item = (SegmentPiece, &'a Intervals)> {
        let entries = self.tails[piece.partition.0 as usize].entries_in(&piece.offsets);
        let files = entries.iter().flat_map(|entry| &entry.files);
        files.filter(|file| file.spans.meets(&piece.intervals)).map(|file| {
            let (intervals, offsets) = (piece.intervals.touching(&file.spans), Some(piece.offsets.clone()));
            (
                SegmentPiece {
                    file: file.file,
                    section: 0,
                    intervals,
                    offsets,
                    hidden: piece.hidden.clone(),
                    blocks: None,
                    at_grain: false,
                },
                &file.spans,
            )
        })
    }

    /// The offsets that a change has added, if it added events and they are still in the tail.
    pub(crate) fn appended_to_tail<'a>(&self, change: &'a Change) -> Option<&'a (Partition, Offsets)> {
        change.appended.as_ref().filter(|(partition, offsets)| offsets.start >= self.tails[partition.0 as usize].cut)
    }

    /// The rows in `intervals` that this version has and the older version `since` had not. `None` unless the only
    /// difference is events that are still in the tail. Expiry aside: the caller leaves out what has expired.
    pub fn plan_appended(&self, since: Version, intervals: &Intervals) -> Option<Vec<TailPiece>> {
        self.plan_catch_up(self.changes.after(since)?, intervals, None).map(|catch_up| catch_up.appended)
    }

    /// As [`Self::plan_appended`], for these `changes`, newest first. They may also be deletions whose rows can be subtracted
    /// from a partial of `subtractable`. Between the first and the last of them that append, none may be left out.
    pub fn plan_catch_up<'a>(
        &self,
        changes: impl Iterator<Item = &'a Change>,
        intervals: &Intervals,
        subtractable: Option<&Scan>,
    ) -> Option<CatchUp> {
        let mut appended = BTreeMap::<Partition, Offsets>::new();
        let mut has_erasures = false;
        for change in changes.filter(|change| change.spans.meets(intervals)) {
            if !change.only_removes {
                let (partition, offsets) = self.appended_to_tail(change)?;
                appended.entry(*partition).or_insert(offsets.clone()).start = offsets.start;
            } else if self.changes.narrowed(change).meets(intervals) {
                subtractable.filter(|scan| self.has_all_erased_rows(change.version, scan))?;
                has_erasures = true;
            }
        }
        // No tombstone is applied to the appended events. Any that one hides in `intervals` are among the rows that are
        // subtracted.
        let piece = |(partition, offsets)| TailPiece {
            table: self.id,
            partition,
            offsets,
            intervals: intervals.clone(),
            hidden: Vec::new(),
        };
        Some(CatchUp { appended: appended.into_iter().map(piece).collect(), has_erasures })
    }
}
