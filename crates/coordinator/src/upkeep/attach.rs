//! Brings a segment's files in line with the summaries that its table has now, without recomputing those that it has.
//!
//! A new summary, second copy or sample goes into a file of its own, which is attached to the segment. A dropped one is cut out of
//! its file by copying the other sections.

use super::{UpkeepContext, UpkeepTask, Work, sample, summarise::is_stale};
use baton_catalog::{KeptSummary, SegmentEntry, SegmentPiece, Table};
use baton_types::{
    FileId, HiddenRows, Interval, Intervals, Summary, SummaryId, SummarySection, SummaryShape, TIME, TableSpec,
    scan::Filter,
};

/// A segment's small attachments are repacked into one when it has more than this many.
const MAX_ATTACHMENTS: usize = 4;

/// The next task for the attachments of `host`, if one is due. `may_be_merged` says that a raw segment will probably be
/// replaced soon, and its attachments with it.
pub(super) fn due(context: &UpkeepContext, host: &SegmentEntry, may_be_merged: bool) -> Option<UpkeepTask> {
    let UpkeepContext { table, policy, .. } = *context;
    let task = |kind, work| UpkeepTask { is_paced: true, ..context.task(kind, &[host], work) };
    let is_dropped =
        |section: &SummarySection| table.physical.summaries_and_samples().all(|it| it.id != section.summary);
    let has_tombstones =
        |segment: &SegmentEntry| table.tombstones.iter().any(|tombstone| tombstone.over(segment).is_some());
    let attachments: Vec<_> = table.timeline.attachments(host.id()).collect();

    // A host with tombstones will be purged or renewed, which takes its attachments along.
    let is_useless = |segment: &SegmentEntry| {
        segment.sections().iter().all(is_dropped) || has_tombstones(segment) && !has_tombstones(host)
    };
    if let Some(useless) = attachments.iter().find(|segment| is_useless(segment)) {
        return Some(context.task("drop summary", &[host], Work::Dissolve(useless.id())));
    }
    if let Some(superfluous) = attachments.iter().find(|segment| sample::is_superfluous(context, host, segment)) {
        return Some(context.task("drop sample", &[host], Work::Dissolve(superfluous.id())));
    }
    // Outdated sections are renewed too. Repacked with a later file, they would pass for present ones.
    if has_tombstones(host) || table.has_outdated_sections(host) {
        return None;
    }
    if let Some(mixed) = table.timeline.with_attachments(host).find(|segment| segment.sections().iter().any(is_dropped))
    {
        return Some(task("repack", Work::Repack(vec![mixed.id()])));
    }

    let mut missing = table.physical.summaries.iter().filter(|summary| !table.has_tried(host, summary.id));
    if !host.is_summary() {
        if may_be_merged {
            return None;
        }
        let copy = missing.find(|summary| summary.definition.is_copy() && host.rows() >= policy.summary_rows);
        let work =
            |copy: &KeptSummary| Work::Copy { id: copy.id, clustering: copy.definition.clustering(&host.file.spans) };
        return copy.map(|copy| task("copy", work(copy))).or_else(|| sample::due(context, host));
    }
    // Children go first, since a parent's summary is cheap to build from theirs.
    let is_ready = |id: &SummaryId| {
        let mut below = table.timeline.children(Some(host.id()), Interval::ALL).filter(|child| child.is_summary());
        below.all(|child| table.has_tried(child, *id) && !is_stale(table, child))
    };
    let is_wanted = context.wanted_above(context.children_of(host));
    let ready: Vec<_> =
        missing.filter(|it| !it.definition.is_copy() && is_wanted(it)).map(|it| it.id).filter(is_ready).collect();
    if !ready.is_empty() {
        return Some(task("add summary", Work::Attach(ready)));
    }
    if let Some(task) = sample::due(context, host) {
        return Some(task);
    }
    let small_bytes = policy.file.bytes / 2 / (MAX_ATTACHMENTS as u64 + 1);
    let small = attachments
        .iter()
        .filter(|segment| segment.file.decoded_bytes <= small_bytes && !sample::is_sample(table, segment));
    let small: Vec<_> = small.map(|segment| segment.id()).take(MAX_ATTACHMENTS + 1).collect();
    (small.len() > MAX_ATTACHMENTS).then(|| task("repack", Work::Repack(small)))
}

/// The sections of these files that the table still has a use for.
pub(super) fn live_sections(table: &Table, files: &[FileId]) -> Vec<SegmentPiece> {
    let mut pieces = Vec::new();
    for segment in files.iter().map(|id| table.timeline.get(*id).expect("planned")) {
        let live = (0..).zip(segment.sections()).filter(|(_, it)| table.physical.summary(it.summary).is_some());
        pieces.extend(live.map(|(section, _)| SegmentPiece {
            file: segment.file.file,
            section,
            intervals: Intervals::all(),
            offsets: None,
            hidden: Vec::new(),
            blocks: None,
            at_grain: false,
        }));
    }
    pieces
}

/// The definition and inputs with which a second copy is written: `host` is compacted as if the table had the copy's
/// columns and order.
pub(super) fn copy_as_compaction(table: &Table, host: &SegmentEntry, copy: &Summary) -> (TableSpec, Vec<SegmentPiece>) {
    let (SummaryShape::Copy { columns, sort_by } | SummaryShape::Clustered { columns, sort_by, .. }) = &copy.shape
    else {
        unreachable!("it was planned as a copy")
    };
    let others = columns.iter().filter(|column| column.name != TIME);
    let columns = table.spec.column(TIME).into_iter().chain(others).cloned().collect();
    let spec = TableSpec { columns, sort_by: sort_by.clone(), indexes: Vec::new(), ..TableSpec::clone(&table.spec) };
    let mut input = table.rows_of(host, &table.kept().into());
    if let Some(input) = input.as_mut().filter(|_| !copy.filter.is_true()) {
        let filter = Filter::Not(Box::new(copy.filter.clone()));
        input.hidden.push(HiddenRows {
            blank: Vec::new(),
            interval: Interval::ALL,
            below: None,
            filter: filter.into(),
        });
    }
    (spec, input.into_iter().collect())
}
