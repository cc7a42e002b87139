//! The erased rows that summaries still count, so that a query can subtract them instead of reading raw rows.
//!
//! A person's rows are scattered over all of a table's time, so a few deletions would put nearly every bucket of its
//! summaries out of date. A deletion that matches few rows therefore carries those rows in its tombstone, and says which
//! summaries have them. They are subtracted once each: a probe takes no row that an earlier tombstone hides, and its rows are
//! discarded at the commit if a change since then may have touched one of them.
//!
//! The same rows bring a broker's cached partial past the deletion, which would otherwise have to be computed again.

use crate::{PlannedSegment, Probe, ScanPlan, SegmentEntry, Table, Tombstone, table::Change};
use baton_types::{
    Column, FileId, Interval, Intervals, Summary, SummaryId, TIME, Version,
    scan::{Expr, Scan},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// All the corrections of one table may take this much of the catalog. Further deletions go without.
const MAX_TABLE_BYTES: usize = 16 << 20;

/// The rows that one deletion erased, and which summaries still count them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Corrections {
    /// Segment files with the erased rows, one for each raw file that had any, and one for the tails.
    pub files: Vec<Bytes>,
    /// For each of `files`, the raw segment that its rows are from, or `None` for the tails.
    sources: Vec<Option<FileId>>,
    /// The only columns that `files` have: those that `summaries` read, and the [leading one](Table::leading_column).
    columns: Vec<Column>,
    /// Whether `files` have every row that the tombstone hides, but for unprobed events.
    is_complete: bool,
    /// Sorted. The summaries whose sections can be corrected.
    summaries: Vec<SummaryId>,
    /// For a summary segment, the positions in `files` of all the erased rows that it counts. Of segments that are not listed,
    /// nothing is known.
    counted_by: BTreeMap<FileId, Vec<u16>>,
    /// The millisecond of each erased row.
    times: Intervals,
}

impl Corrections {
    /// The limit on one deletion's files and times. Its commit must stay well below what etcd takes in one request.
    pub const MAX_BYTES: usize = 512 << 10;

    fn bytes(&self) -> usize {
        self.files.iter().map(Bytes::len).sum::<usize>() + size_of_val(self.times.as_slice())
    }
}

impl Tombstone {
    /// The files of erased rows that a section of `host`, or of one of its attachments, must be corrected by.
    /// `None` if they are not known, so that the section is out of date wherever the tombstone reaches it.
    pub(crate) fn corrections_of(&self, host: &SegmentEntry, summary: SummaryId) -> Option<&[u16]> {
        let corrections = self.corrections.as_ref().filter(|it| it.summaries.binary_search(&summary).is_ok())?;
        corrections.counted_by.get(&host.id()).map(Vec::as_slice)
    }
}

impl Table {
    fn grouped_summaries(&self) -> impl Iterator<Item = (SummaryId, &Summary)> {
        self.physical.summaries.iter().map(|it| (it.id, &*it.definition)).filter(|(_, it)| !it.is_copy())
    }

    /// The columns of erased rows that corrections need, `__time` first. `None` if a probe of this version cannot make
    /// corrections: a rollback would bring back rows that it has not seen.
    pub fn columns_to_correct(&self) -> Option<Vec<Column>> {
        if self.tombstones.iter().any(|tombstone| tombstone.is_restorable()) {
            return None;
        }
        let mut columns = vec![self.spec.column(TIME)?.clone()];
        columns.extend(self.leading_column().cloned());
        for (_, summary) in self.grouped_summaries() {
            summary.for_each_input(&mut |input| match input {
                Expr::Column(column) if !columns.contains(column) => columns.push(column.clone()),
                _ => {}
            });
        }
        Some(columns)
    }

    /// Builds the corrections of a deletion, or returns `None` if they are too large. `found` must have the `columns`
    /// of **all** visible raw rows that match within the deletion's `reach`, by segment or with `None` for the tails.
    /// `times` has the millisecond of each of those rows.
    pub fn corrections(
        &self,
        reach: &Intervals,
        columns: Vec<Column>,
        found: Vec<(Option<&SegmentEntry>, Bytes)>,
        times: Intervals,
    ) -> Option<Corrections> {
        let (sources, files): (Vec<_>, Vec<_>) =
            found.into_iter().map(|(raw, file)| (raw.map(SegmentEntry::id), file)).unzip();
        let counted_by = self.counted_by(reach, &sources)?;
        let mut summaries: Vec<_> = self.grouped_summaries().map(|(id, _)| id).collect();
        summaries.sort_unstable();
        let corrections = Corrections { files, sources, columns, is_complete: false, summaries, counted_by, times };
        Some(corrections).filter(|it| it.bytes() <= Corrections::MAX_BYTES)
    }

    /// [`Corrections::counted_by`] in this version. `None` if one of the raw segments has gone.
    fn counted_by(&self, reach: &Intervals, sources: &[Option<FileId>]) -> Option<BTreeMap<FileId, Vec<u16>>> {
        let near = self.timeline.descendants(None, reach.hull()).into_iter();
        let reached =
            near.filter(|segment| segment.is_derived() && !segment.is_attachment() && segment.file.spans.meets(reach));
        let mut counted_by: BTreeMap<_, _> = reached.map(|segment| (segment.id(), Vec::new())).collect();
        for (position, raw) in sources.iter().enumerate().filter_map(|(position, raw)| Some((position, (*raw)?))) {
            for above in self.timeline.ancestors(self.timeline.get(raw)?) {
                counted_by.entry(above.id()).or_default().push(u16::try_from(position).ok()?);
            }
        }
        Some(counted_by)
    }

    /// Whether a change may have touched a row at one of these milliseconds. If the change is a deletion with complete
    /// corrections, the exact times of its rows are compared. Comparing its whole minutes instead would cost one in
    /// some hundreds of concurrent deletions their corrections.
    fn may_have_touched(&self, change: &Change, times: &Intervals) -> bool {
        let erased = self.complete_corrections(change.version).filter(|_| change.only_removes);
        change.appended.is_none() && erased.map_or(&change.spans, |it| &it.times).meets(times)
    }

    /// What the tombstone of a deletion that is being committed may keep of its probe's corrections.
    pub(crate) fn admit_corrections(&self, interval: Interval, probe: &mut Probe) -> Option<Corrections> {
        let mut corrections = probe.corrections.take()?;
        let changes: Vec<_> = self.changes.after(probe.read_at)?.collect();
        // Another tombstone that hides one of these rows would have it subtracted twice, or from a summary that lacks it.
        let is_contested = changes.iter().any(|it| self.may_have_touched(it, &corrections.times));
        let held: usize =
            self.tombstones.iter().flat_map(|tombstone| &tombstone.corrections).map(Corrections::bytes).sum();
        let has_room = held + corrections.bytes() <= MAX_TABLE_BYTES;
        // No probe reads the rows of leaves, nor those that have come into the timeline since.
        corrections.is_complete = self.leaves(interval).next().is_none()
            && changes.iter().all(|it| it.only_removes || self.appended_to_tail(it).is_some());
        // Summaries that were committed during the probe would be out of date, and be renewed again and again. Their rows
        // are known if every match in the timeline is still in the file in which it was found.
        if corrections.is_complete
            && corrections.sources.iter().all(Option::is_some)
            && let Some(counted_by) = self.counted_by(&probe.times, &corrections.sources)
        {
            corrections.counted_by = counted_by;
        }
        (!is_contested && has_room).then_some(corrections)
    }

    /// The corrections of the deletion at `version`, if they have all the rows that it hides.
    fn complete_corrections(&self, version: Version) -> Option<&Corrections> {
        let tombstone =
            &self.tombstones[self.tombstones.binary_search_by_key(&version, |tombstone| tombstone.version).ok()?];
        tombstone.corrections.as_ref().filter(|it| it.is_complete && tombstone.reach.is_all_probed(&tombstone.fence))
    }

    /// Files with all the rows that the deletion at `version` hides, if it has those with this column.
    pub fn all_erased_rows(&self, version: Version, column: &Column) -> Option<&[Bytes]> {
        self.complete_corrections(version).filter(|it| it.columns.contains(column)).map(|it| &it.files[..])
    }

    /// Whether the tombstone of the deletion at `version` has all the rows that it hides, with the columns that a scan reads.
    pub(crate) fn has_all_erased_rows(&self, version: Version, scan: &Scan) -> bool {
        let Some(corrections) = self.complete_corrections(version) else { return false };
        let mut has_columns = true;
        scan.for_each_input(&mut |input| {
            has_columns &= input.as_column().is_none_or(|it| corrections.columns.contains(it))
        });
        has_columns
    }

    /// Hands on the corrections of `sources` to `heir`, the summary segment that a job has made of them. The job has
    /// applied the tombstones up to `as_of`, so only later ones matter. Without this, a summary that is renewed while
    /// deletions keep coming would be out of date from its start.
    pub(crate) fn inherit_corrections(&mut self, heir: FileId, as_of: Version, sources: &[Arc<SegmentEntry>]) {
        for tombstone in self.tombstones.iter_mut().filter(|tombstone| tombstone.version > as_of) {
            let Some(corrections) = &tombstone.corrections else { continue };
            let reached = sources.iter().filter(|source| tombstone.over(source).is_some());
            let known: Option<Vec<_>> = reached.map(|source| corrections.counted_by.get(&source.id())).collect();
            if let Some(positions) = known.map(|lists| lists.into_iter().flatten().copied().collect())
                && let Some(corrections) = &mut Arc::make_mut(tombstone).corrections
            {
                corrections.counted_by.insert(heir, positions);
            }
        }
    }

    /// Whether queries can subtract the tombstone's rows from every aggregate that a summary segment and its attachments have.
    /// Samples have no levels of time, and need no correction, since they are read through tombstones.
    pub fn can_correct(&self, segment: &SegmentEntry, tombstone: &Tombstone) -> bool {
        let host = self.timeline.host(segment);
        self.timeline.with_attachments(host).flat_map(SegmentEntry::sections).filter(|it| it.level.is_some()).all(
            |section| {
                let aggregates = self.definition_of(section.summary).map_or(&[][..], Summary::aggregates);
                tombstone.corrections_of(host, section.summary).is_some()
                    && aggregates.iter().all(|it| it.function.is_subtractable())
            },
        )
    }

    /// The erased rows that a piece's section counts, as segment files, by tombstone and oldest first. Only those within the
    /// piece's intervals are in its result.
    pub fn erased_in<'a>(
        &'a self,
        planned: &PlannedSegment<'a>,
    ) -> Vec<(Version, impl Iterator<Item = &'a Bytes> + use<'a>)> {
        let (segment, host) = (planned.segment, self.timeline.host(planned.segment));
        let summary = planned.summary().map(|section| section.summary);
        let erased = |tombstone: &'a Arc<Tombstone>| {
            let positions = tombstone.corrections_of(host, summary?).filter(|positions| !positions.is_empty())?;
            let files = &tombstone.corrections.as_ref()?.files;
            Some((tombstone.version, positions.iter().filter_map(|&position| files.get(usize::from(position)))))
        };
        self.tombstones.iter().filter(|tombstone| tombstone.version > segment.as_of).filter_map(erased).collect()
    }

    /// The same rows as `plan` has once it is corrected, from pieces that need no correction.
    pub fn replan_uncorrected<'a>(
        &'a self,
        mut plan: ScanPlan<'a>,
        scan: &Scan,
        answers: impl Fn(&Summary) -> bool,
    ) -> ScanPlan<'a> {
        for planned in std::mem::take(&mut plan.segments) {
            if self.erased_in(&planned).is_empty() {
                plan.segments.push(planned);
            } else {
                let host = self.timeline.get(self.timeline.host(planned.segment).id());
                plan.segments.extend(self.plan_segments(host.into_iter(), scan, &planned.piece.intervals, &answers));
            }
        }
        ScanPlan { needs_correction: false, ..plan }
    }
}
