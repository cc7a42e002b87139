//! Decides where in the timeline each sample is kept, and what it is built from. See docs/concepts/samples.md.
//!
//! A sample is an attachment of the highest segment whose sampled rows fit one file. So it is stored once, in files of like
//! size, and the sparser a level is, the fewer pieces a year of it has. The densest level is attached to raw files, since
//! writing it again whenever summaries merge would cost too much.

use super::{UpkeepContext, UpkeepTask, Work, summarise::is_stale};
use baton_catalog::{KeptSummary, SegmentEntry, SegmentPiece, Table, TableOp};
use baton_types::{
    Content, FileId, Interval, Intervals, Millis, SegmentMeta, Summary, SummaryId, Version,
    sample::{FIRST_LEVEL, LEVEL_STEP, Method, Sampling},
    scan::Scan,
};
use baton_wire::SampleSource;
use std::sync::Arc;

/// A segment that samples can be attached to, or a summary that is about to be made.
struct Host<'a> {
    /// The rows that its samples are drawn from. See [`rows_stood_for`].
    rows: u64,
    /// The end of its time.
    end: Millis,
    is_raw: bool,
    /// A segment that has the same ancestors.
    sibling: &'a SegmentEntry,
}

impl<'a> Host<'a> {
    /// An existing segment as a host.
    fn of(table: &Table, segment: &'a SegmentEntry) -> Self {
        Self {
            rows: rows_stood_for(table, segment),
            end: segment.file.spans.hull().to,
            is_raw: !segment.is_summary(),
            sibling: segment,
        }
    }

    /// The summary that is to be made above `covers`, as a host.
    fn above(table: &Table, covers: &[&'a SegmentEntry]) -> Self {
        let end = covers.iter().map(|segment| segment.file.spans.hull().to).max().unwrap_or(Millis::MIN);
        Self {
            rows: covers.iter().map(|segment| rows_stood_for(table, segment)).fold(0, u64::saturating_add),
            end,
            is_raw: false,
            sibling: covers[0],
        }
    }
}

/// The rows that a segment's samples are drawn from, with those that were left out before it was loaded.
fn rows_stood_for(table: &Table, segment: &SegmentEntry) -> u64 {
    segment.rows().saturating_mul(table.sampled_one_in(segment).into())
}

/// Whether a sample of rows that were loaded as one in `one_in` would be sparser than they are, and could be read.
fn thins_loaded_rows(sample: &KeptSummary, one_in: u32) -> bool {
    let is_of_rows = |it: Sampling| matches!(it.method, Method::Rows { .. });
    1 << level_of(sample) > u64::from(one_in)
        && Sampling::of_condition(&sample.definition.filter).is_some_and(is_of_rows)
}

/// Whether the table gets samples. One that has asked for none gets them once it is too large to be read raw quickly.
pub(super) fn are_built(UpkeepContext { table, policy, .. }: &UpkeepContext) -> bool {
    !table.physical.ladder.is_empty() || table.timeline.rows() >= policy.sample_rows
}

fn level_of(sample: &KeptSummary) -> u8 {
    sample.definition.sample_level().expect("it is one of the table's samples")
}

/// The current or former sample that a file holds, if it holds one.
fn held_by<'a>(table: &'a Table, segment: &SegmentEntry) -> Option<&'a KeptSummary> {
    let id = segment.sections().first()?.summary;
    table.physical.known_samples().find(|sample| sample.id == id)
}

pub(super) fn is_sample(table: &Table, segment: &SegmentEntry) -> bool {
    held_by(table, segment).is_some()
}

/// Whether a sample of so many rows is expected to fill at most half a file. The rest is room for what weights add.
fn fits(UpkeepContext { table, policy, .. }: &UpkeepContext, rows: u64, level: u8) -> bool {
    rows >> level <= policy.file.rows_like(table.timeline.rows(), table.timeline.bytes()) / 2
}

/// Whether `host` is the right segment for this sample of its rows to be attached to.
fn belongs_at(context: &UpkeepContext, host: &Host, sample: &KeptSummary) -> bool {
    let UpkeepContext { table, policy, .. } = context;
    let level = level_of(sample);
    let one_in = table.sampled_one_in(host.sibling);
    if host.end <= table.sample_kept_from(level) || one_in > 1 && !thins_loaded_rows(sample, one_in) {
        return false;
    }
    if level == FIRST_LEVEL {
        return host.is_raw && host.rows >= policy.summary_rows;
    }
    // The smallest summary has the second level. No level is kept with fewer rows than that has.
    let least_rows = (policy.summary_rows >> (FIRST_LEVEL + LEVEL_STEP)).max(1);
    let takes_it = |above: &Arc<SegmentEntry>| {
        fits(context, rows_stood_for(table, above), level) && !above.unprofitable.contains(&sample.id)
            || table.timeline.has_section(above, sample.id)
    };
    let will_get_a_parent = host.is_raw && host.sibling.parent.is_none();
    host.rows >> level >= least_rows
        && !will_get_a_parent
        && fits(context, host.rows, level)
        && !table.timeline.ancestors(host.sibling).any(takes_it)
}

/// The samples that belong at the segment, and that no job has tried to build there.
fn missing<'a>(context: &'a UpkeepContext, segment: &'a SegmentEntry) -> impl Iterator<Item = &'a KeptSummary> {
    let table = context.table;
    let host = Host::of(table, segment);
    let samples = table.physical.samples.iter().take_while(|_| are_built(context));
    samples.filter(move |sample| belongs_at(context, &host, sample) && !table.has_tried(segment, sample.id))
}

/// Whether the segment and all below it have the samples that sparser ones are built from.
fn is_complete(context: &UpkeepContext, segment: &SegmentEntry) -> bool {
    missing(context, segment).all(|sample| level_of(sample) == FIRST_LEVEL) && are_children_complete(context, segment)
}

fn are_children_complete(context: &UpkeepContext, segment: &SegmentEntry) -> bool {
    context.table.timeline.children(Some(segment.id()), Interval::ALL).all(|child| is_complete(context, child))
}

/// Builds the samples that a segment lacks. Children go first, since a sparse level is cheap to build from their dense ones.
pub(super) fn due(context: &UpkeepContext, host: &SegmentEntry) -> Option<UpkeepTask> {
    let samples: Vec<_> = missing(context, host).map(|sample| sample.id).collect();
    let children = || context.table.timeline.children(Some(host.id()), Interval::ALL);
    let is_ready = !samples.is_empty()
        && are_children_complete(context, host)
        && !children().any(|it| is_stale(context.table, it));
    is_ready.then(|| UpkeepTask { is_paced: true, samples, ..context.task("sample", &[host], Work::Sample) })
}

/// Whether an attachment is a sample that has aged out, that a segment above its host has too, or that is from an earlier
/// ladder and has been replaced.
pub(super) fn is_superfluous(context: &UpkeepContext, host: &SegmentEntry, attachment: &SegmentEntry) -> bool {
    let table = context.table;
    let has_current_samples = || {
        let mut upwards = std::iter::once(host).chain(table.timeline.ancestors(host).map(Arc::as_ref));
        upwards.all(|segment| missing(context, segment).next().is_none())
    };
    held_by(table, attachment).is_some_and(|sample| {
        host.file.spans.hull().to <= table.sample_kept_from(level_of(sample))
            || table.timeline.ancestors(host).any(|above| table.timeline.has_section(above, sample.id))
            || table.physical.sample(sample.id).is_none() && has_current_samples()
    })
}

/// The samples that a new summary above `covers` is made with. If most of its rows still wait for theirs, these are
/// attached later, at the pace of such work. But a summary that is to `absorb` others must replace the samples that go with
/// them, or estimates would read its rows raw meanwhile.
pub(super) fn of_new_summary(context: &UpkeepContext, covers: &[&SegmentEntry], absorb: bool) -> Vec<SummaryId> {
    let host = Host::above(context.table, covers);
    let loses_samples = |segment: &SegmentEntry| {
        absorb && context.table.timeline.attachments(segment.id()).any(|it| is_sample(context.table, it))
    };
    let is_ready =
        |segment: &&&SegmentEntry| !segment.is_summary() || loses_samples(segment) || is_complete(context, segment);
    let ready_rows: u64 = covers.iter().filter(is_ready).map(|segment| segment.rows()).sum();
    if !are_built(context) || 2 * ready_rows < covers.iter().map(|segment| segment.rows()).sum() {
        return Vec::new();
    }
    context.table.physical.samples.iter().filter(|sample| belongs_at(context, &host, sample)).map(|it| it.id).collect()
}

/// Whether one summary could take over all the samples that these have now.
pub(super) fn can_be_absorbed(context: &UpkeepContext, summaries: &[&SegmentEntry]) -> bool {
    let table = context.table;
    let rows = Host::above(table, summaries).rows;
    let attachments = summaries.iter().flat_map(|segment| table.timeline.attachments(segment.id()));
    attachments.filter_map(|segment| held_by(table, segment)).all(|sample| fits(context, rows, level_of(sample)))
}

/// Chains the samples so that each method reads its `inputs` once, for its densest level.
pub(super) fn chains(
    mut samples: Vec<Arc<Summary>>,
    inputs: impl Fn(&Summary) -> Vec<SegmentPiece>,
) -> Vec<SampleSource> {
    samples.sort_by_key(|sample| sample.sample_level());
    let mut sources = Vec::<SampleSource>::new();
    for sample in samples {
        let holds_it = |denser: &Arc<Summary>| sample.filter.implies(&denser.filter);
        match sources.iter_mut().find(|source| source.samples.last().is_some_and(holds_it)) {
            Some(source) => source.samples.push(sample),
            None => sources.push(SampleSource { inputs: inputs(&sample), samples: vec![sample] }),
        }
    }
    sources
}

/// What to build these samples from, for the rows in and below the segments `tops`.
pub(super) fn sources(table: &Table, samples: &[SummaryId], tops: &[&Arc<SegmentEntry>]) -> Vec<SampleSource> {
    let samples = samples.iter().map(|id| table.physical.sample(*id).expect("planned").definition.clone());
    chains(samples.collect(), |densest| {
        let scan = Scan::count(densest.filter.clone());
        let holds_it = |other: &Summary| other.is_sample() && scan.filter.implies(&other.filter);
        let planned = table.plan_segments(tops.iter().copied(), &scan, &Intervals::all(), holds_it);
        planned.into_iter().map(|it| it.piece).collect()
    })
}

/// The attachments of `covers` that hold one of the samples.
pub(super) fn held_by_any(table: &Table, samples: &[SummaryId], covers: &[&SegmentEntry]) -> Vec<(SummaryId, FileId)> {
    let attachments = covers.iter().flat_map(|segment| table.timeline.attachments(segment.id()));
    let held = attachments.filter_map(|segment| Some((held_by(table, segment)?.id, segment.id())));
    held.filter(|(sample, _)| samples.contains(sample)).collect()
}

/// Takes the files of `samples` out of a job's outputs. A sample that did not come out as exactly one file has none.
pub(super) fn take_files(
    samples: &[SummaryId],
    outputs: &mut Vec<SegmentMeta>,
) -> Vec<(SummaryId, Option<SegmentMeta>)> {
    let take = |&id: &SummaryId| {
        let holds_it = |file: &mut SegmentMeta| match &file.content {
            Content::Summaries(sections) => sections.iter().any(|it| it.summary == id),
            Content::Rows { .. } => false,
        };
        let files: Vec<_> = outputs.extract_if(.., holds_it).collect();
        (id, <[SegmentMeta; 1]>::try_from(files).ok().map(|[file]| file))
    };
    samples.iter().map(take).collect()
}

/// Attaches the samples that were built to `host`, and drops those of `replaced` that were built.
pub(super) fn attach(
    read_at: Version,
    host: FileId,
    built: &[(SummaryId, Option<SegmentMeta>)],
    replaced: &[(SummaryId, FileId)],
) -> Vec<TableOp> {
    let is_built = |id: &SummaryId| built.iter().any(|(sample, file)| sample == id && file.is_some());
    let attached =
        built.iter().map(|(id, file)| TableOp::Attach { read_at, host, tried: vec![*id], file: file.clone() });
    attached.chain(replaced.iter().filter(|(id, _)| is_built(id)).map(|(_, file)| TableOp::Dissolve(*file))).collect()
}
