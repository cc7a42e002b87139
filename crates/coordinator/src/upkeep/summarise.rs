//! Decides when summaries are built, merged and brought up to date, and what they are built from.

use super::{UpkeepContext, UpkeepTask, Work, erase, has_tombstones, is_seal, runs, sample, scope::MergeScope, tier};
use baton_catalog::{KeptSummary, PlannedSegment, SegmentEntry, Table};
use baton_types::{
    FileId, Interval, Intervals, Level, Millis, SummaryId,
    scan::{Expr, Filter, Output, Scan},
    time::{MINUTE, SECOND},
};
use baton_wire::SectionSource;
use std::sync::Arc;

/// How many summaries of like size are merged at once while more are to come.
const FAN_IN: usize = 4;
/// The most summaries that one job merges.
const MAX_MERGED: usize = 64;
/// One summary is built from at most this many files' worth of raw rows.
pub(super) const FILES_PER_JOB: u64 = 16;
/// Where merges never pause, this many files' worth of rows are summarised regardless.
const MAX_FILES_WAITING: u64 = 4;
/// A seal waits this long, or for a chunk, for enough others to be merged with before it is summarised.
pub(super) const MAX_WAIT: Millis = 3 * MINUTE;
/// While a stream goes on, merged seals wait until the oldest of their rows ended this long ago, or two chunks ago.
/// Partitions seal in turn, so about a minute of all their rows is then summarised together, which shrinks it more.
const MERGED_SEALS_WAIT: Millis = 90 * SECOND;

/// The summary tasks that are due among the `siblings` of one scope. New summaries are made only among the timeline's
/// roots, while stale ones are renewed anywhere. `settling` says that raw files of the scope are still being merged.
pub(super) fn due(
    context: &UpkeepContext,
    scope: MergeScope,
    siblings: &[&SegmentEntry],
    settling: bool,
) -> Vec<UpkeepTask> {
    let UpkeepContext { table, now, policy, .. } = *context;
    let grouped = || table.physical.summaries.iter().filter(|summary| !summary.definition.is_copy());
    let task = |kind, segments: &[&SegmentEntry], absorb: bool| task(context, kind, segments, absorb);
    let (summaries, mut raw): (Vec<&SegmentEntry>, Vec<&SegmentEntry>) =
        siblings.iter().partition(|segment| segment.is_summary());
    let is_outdated =
        |segment: &SegmentEntry| context.has_outlived_rows(segment) || table.has_outdated_sections(segment);
    let (stale, fresh): (Vec<&SegmentEntry>, Vec<&SegmentEntry>) =
        summaries.iter().partition(|segment| is_stale(table, segment) || is_outdated(segment));

    // Children go first, since a parent's summary is cheap to build from theirs.
    let children = |segment: &SegmentEntry| table.timeline.children(Some(segment.id()), Interval::ALL);
    let ready = stale.into_iter().filter(|segment| {
        !children(segment).any(|child| is_stale(table, child))
            && (is_stale(table, segment) || !children(segment).any(|child| is_outdated(child)))
    });
    // Such rows stay while their replacement can be undone. A summary of them would be empty, and stale after each further one.
    let is_replaced =
        |segment: &SegmentEntry| !segment.is_summary() && table.rows_of(segment, &Intervals::all()).is_none();
    raw.retain(|segment| !is_replaced(segment));
    let renew = |segment| match children(segment).all(|child| is_replaced(child)) {
        true => context.task("drop summary", &[segment], Work::Dissolve(segment.id())),
        false => UpkeepTask {
            is_deferred: erase::may_wait(context, segment),
            // Coarse sketches can be in all of history.
            is_paced: !is_stale(table, segment) && !context.has_outlived_rows(segment),
            ..task("renew summary", &[segment], true)
        },
    };
    let mut tasks: Vec<_> = ready.map(renew).collect();
    // Samples are attached to summaries, so a table that has only samples gets summaries without any section.
    let needs_parents = grouped().next().is_some() || sample::are_built(context);
    if settling && !scope.is_open() || matches!(scope, MergeScope::Under(_)) || !needs_parents {
        return tasks;
    }

    // A seal that is summarised alone hardly shrinks, and can then be merged only with its siblings.
    let time_limit = MAX_WAIT.min(table.spec.chunk.0);
    let is_new = |segment: &SegmentEntry| is_seal(segment) && (now - segment.file.spans.hull().to).abs() < time_limit;
    if policy.compaction {
        // But a shard's next seal is long in coming, and meanwhile every query of all tenants would read this one raw.
        let is_due = |segment: &SegmentEntry| {
            matches!(segment.origin, baton_catalog::Origin::LiveShard { .. }) && segment.rows() >= policy.summary_rows
        };
        raw.retain(|segment| !is_new(segment) || policy.is_full(segment) || is_due(segment));
    }
    let is_recent = |segment: &&SegmentEntry| {
        (now - segment.file.spans.hull().to).abs() < MERGED_SEALS_WAIT.min(2 * table.spec.chunk.0)
    };
    let more_will_come = table.tails.iter().any(|tail| tail.cut < tail.saved);
    let is_gathering = more_will_come && raw.iter().all(|segment| segment.rewrites() > 0) && raw.iter().all(is_recent);
    let enough = if settling || is_gathering { MAX_FILES_WAITING * policy.file.rows } else { policy.summary_rows };
    if raw.iter().map(|segment| segment.rows()).sum::<u64>() >= enough {
        raw.sort_by_key(|segment| (segment.file.spans.hull(), segment.id()));
        // The first summaries that tuning chooses have all of history to catch up on, so they are paced.
        let is_paced = !scope.is_open() && !grouped().any(|summary| summary.is_declared);
        let runs = runs(&raw, SegmentEntry::rows, FILES_PER_JOB * policy.file.rows);
        tasks.extend(runs.map(|run| UpkeepTask { is_paced, ..task("summarise", run, false) }));
    }
    let grows_by_a_quarter = |rows, largest| rows >= largest + largest / 4;
    let merged = tier(fresh, SegmentEntry::rows, |count, rows, largest| {
        if scope.is_open() { count >= FAN_IN && rows >= 2 * largest } else { grows_by_a_quarter(rows, largest) }
    });
    for run in merged.chunks(MAX_MERGED).filter(|run| run.len() > 1) {
        // Summaries that do not fit one file together stay as they are, under a parent with coarser levels only.
        // Nothing merges them there, so neighbours that do fit are merged first.
        let worth_merging = |group: &[_]| {
            tier(group.to_vec(), SegmentEntry::rows, |_, rows, largest| grows_by_a_quarter(rows, largest))
        };
        let mut groups =
            neighbours_that_fit(context, run).into_iter().map(worth_merging).filter(|it| it.len() > 1).peekable();
        if groups.peek().is_none() {
            tasks.push(task("merge summaries", run, false));
        }
        tasks.extend(groups.map(|group| task("merge summaries", &group, true)));
    }
    tasks
}

/// The task that puts a summary above the segments. If it is to `absorb` them, it takes the place of those that are summaries.
pub(super) fn task(
    context: &UpkeepContext,
    kind: &'static str,
    segments: &[&SegmentEntry],
    absorb: bool,
) -> UpkeepTask {
    let table = context.table;
    let absorbs =
        segments.iter().filter(|segment| absorb && segment.is_summary()).map(|segment| segment.id()).collect();
    // A summary that the segments do not have yet is attached later, at the pace of such work.
    let is_known =
        |id: &SummaryId| segments.iter().all(|segment| !segment.is_summary() || table.has_tried(segment, *id));
    let is_wanted = context.wanted_above(segments.iter().copied());
    let grouped = table.physical.summaries.iter().filter(|summary| !summary.definition.is_copy() && is_wanted(summary));
    let summaries = grouped.map(|summary| summary.id).filter(is_known).collect();
    let samples = sample::of_new_summary(context, segments, absorb);
    // An absorbed summary's attachments go with it.
    let replaced_samples = if absorb { Vec::new() } else { sample::held_by_any(table, &samples, segments) };
    UpkeepTask { samples, replaced_samples, ..context.task(kind, segments, Work::Summarise { summaries, absorbs }) }
}

/// Cuts summaries, which are in order of time, into the longest groups that each fit one file.
fn neighbours_that_fit<'a, 'b>(
    context: &UpkeepContext,
    mut rest: &'b [&'a SegmentEntry],
) -> Vec<&'b [&'a SegmentEntry]> {
    let mut groups = Vec::new();
    while !rest.is_empty() {
        let count = (2..=rest.len()).take_while(|count| fit_one_file(context, &rest[..*count])).last().unwrap_or(1);
        groups.push(rest.split_off(..count).expect("within the slice"));
    }
    groups
}

/// Whether these summaries fill at most half a file together, and so does each of their samples.
fn fit_one_file(context: &UpkeepContext, summaries: &[&SegmentEntry]) -> bool {
    let files = summaries.iter().flat_map(|segment| context.table.timeline.with_attachments(segment));
    let bytes: u64 = files.filter(|it| !sample::is_sample(context.table, it)).map(|it| it.file.decoded_bytes).sum();
    bytes <= context.policy.file.bytes / 2 && sample::can_be_absorbed(context, summaries)
}

/// Whether the segment is a summary of rows that have since been deleted or replaced.
pub(super) fn is_stale(table: &Table, segment: &SegmentEntry) -> bool {
    segment.is_summary() && has_tombstones(table, segment)
}

/// Whether building this level of a summary over `covers` is known not to be worthwhile. A level that shrank too little in
/// each of them can be worthwhile in their merge only if they share time buckets.
fn is_known_not_worthwhile(table: &Table, covers: &[&Arc<SegmentEntry>], summary: SummaryId, level: Level) -> bool {
    /// Neighbours in time share a bucket at their edges, which changes little.
    const MAX_OVERLAP: f64 = 1.25;
    let was_not_worthwhile = |segment: &SegmentEntry| {
        let mut sections = table.timeline.with_attachments(segment).flat_map(SegmentEntry::sections);
        table.has_tried(segment, summary) && !sections.any(|it| it.summary == summary && it.level == Some(level))
    };
    if !covers.iter().all(|segment| segment.is_summary() && was_not_worthwhile(segment)) {
        return false;
    }
    let buckets: Vec<_> = covers.iter().map(|segment| segment.file.spans.widen(&level.grain())).collect();
    let apart: f64 = buckets.iter().map(|it| it.length() as f64).sum();
    apart <= MAX_OVERLAP * buckets.iter().flat_map(Intervals::iter).collect::<Intervals>().length() as f64
}

/// What to build each section from: one for each summary and each level that tells the covered rows apart, coarsest first.
pub(super) fn sources(
    table: &Table,
    summaries: &[SummaryId],
    covers: &[&Arc<SegmentEntry>],
    absorbs: &[FileId],
    hull: Interval,
) -> Vec<SectionSource> {
    // No summary can answer for time that has only a sample of its rows.
    if covers.iter().all(|segment| table.sampled_one_in(segment) > 1) {
        return Vec::new();
    }
    let is_one_bucket = |level: Level| level.grain().bucket(hull.from).covers(hull);
    let coarsest = Level::FINE_TO_COARSE.into_iter().find(|level| is_one_bucket(*level)).unwrap_or(Level::Month);
    // These segments will be the children of the new summary.
    let mut below = Vec::new();
    for &segment in covers {
        if absorbs.contains(&segment.id()) {
            below.extend(table.timeline.children(Some(segment.id()), Interval::ALL));
        } else {
            below.push(segment);
        }
    }
    let rows = |planned: &PlannedSegment| planned.summary().map_or(planned.segment.rows(), |section| section.rows);

    let mut sources = Vec::new();
    for KeptSummary { id, definition, .. } in summaries.iter().filter_map(|id| table.physical.summary(*id)) {
        for level in Level::FINE_TO_COARSE.into_iter().rev().filter(|level| *level <= coarsest) {
            if is_known_not_worthwhile(table, covers, *id, level) {
                continue;
            }
            // The planner looks only at the time buckets and the quantiles of a scan, and asks which summaries will do.
            let aggregates = definition.aggregates().iter().filter(|it| it.is_quantile()).cloned().collect();
            let output = Output::Groups { keys: vec![Expr::TimeFloor(level.grain())], aggregates };
            let scan = Scan::new(Filter::TRUE, output);
            let plan = |tops: &[&'_ Arc<SegmentEntry>]| {
                let planned =
                    table.plan_segments(tops.iter().copied(), &scan, &Intervals::all(), |it| *it == **definition);
                (planned.iter().map(rows).sum(), planned.into_iter().map(|planned| planned.piece).collect())
            };
            sources.push(SectionSource {
                summary: definition.clone(),
                level,
                inputs: plan(covers).1,
                rows: plan(&below).0,
            });
        }
    }
    sources
}
