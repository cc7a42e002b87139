//! Decides when raw rows are rolled up into leaves, and when leaves are merged and purged. All three are one kind of job.

use super::{UpkeepContext, UpkeepPolicy, UpkeepTask, Work, erase, has_tombstones, runs, sample, tier};
use baton_catalog::{SegmentEntry, SegmentPiece, Table};
use baton_types::{Interval, Intervals, Level, Millis, SegmentMeta, SummaryId, TenantRange};
use baton_wire::{Job, LeafSource, SampleSource};
use std::{collections::BTreeMap, sync::Arc};

/// Leaves are merged up to a file's bytes divided by this. A job holds all the cells of one summary in memory, where they
/// take several times their decoded size.
const LEAF_SHARE_OF_A_FILE: u64 = 8;
/// One leaf is built from at most this many files' worth of raw rows.
const MAX_FILES_PER_JOB: u64 = 16;
/// The bytes that a cell is assumed to take in a job's memory, beside its values. The estimate is generous.
const CELL_BYTES: u64 = 128;
/// A cell's values are assumed to take this many times their bytes in a file, which is enough for sketches.
const CELL_EXPANSION: u64 = 6;
/// A server gives the cells of one summary a job's memory divided by this.
const CELLS_SHARE_OF_A_JOB: u64 = 4;
/// Whatever memory servers have, the cells of one summary are to take no more than so many times a file's bytes.
const MAX_FILES_OF_CELLS: u64 = 4;

/// The roll-ups, and the merges and purges of leaves, that are due among `segments`, which no job has locked.
pub(super) fn due(context: &UpkeepContext, segments: &[&SegmentEntry]) -> Vec<UpkeepTask> {
    let UpkeepContext { table, version, policy, .. } = *context;
    // A leaf stays within a month where its inputs do, so that expiry removes it soon after its rows.
    let mut groups = BTreeMap::<(Interval, Millis, Option<TenantRange>), Vec<&SegmentEntry>>::new();
    let left_raw = table.days_left_raw();
    let awaited = awaited_days(table, &left_raw);
    let mut tasks = Vec::new();
    for &segment in segments.iter().filter(|segment| !segment.is_derived()) {
        let Some((start, days)) =
            first_days(table, segment, &left_raw).filter(|_| !table.is_frozen(segment, version, policy.format))
        else {
            continue;
        };
        let hull = segment.file.spans.hull();
        if segment.is_rolled_up() && awaited.overlaps(hull) {
            let parts = Intervals::from(hull).widen(&Level::Day.grain()).subtract(&awaited);
            tasks.push(context.task("split leaf", &[segment], Work::Split { parts }));
        } else {
            groups
                .entry((days, Level::Month.grain().floor(start), context.shard_of(segment)))
                .or_default()
                .push(segment);
        }
    }

    let rolled_up = if groups.is_empty() { Intervals::default() } else { table.rolled_up_days(Interval::ALL) };
    let rolled_up = rolled_up.subtract(&awaited);
    for ((days, ..), group) in groups {
        let task = |kind, segments: &[&SegmentEntry], days| context.task(kind, segments, Work::RollUp { days });
        let (samples, group): (Vec<&SegmentEntry>, Vec<&SegmentEntry>) =
            group.into_iter().partition(|it| it.rolled_up_sample().is_some());
        let (leaves, mut raw): (Vec<&SegmentEntry>, Vec<&SegmentEntry>) =
            group.into_iter().partition(|segment| segment.is_rolled_up());
        // Deleted rows are purged first, so that a roll-up which keeps failing does not keep them in their files.
        raw.retain(|segment| !has_tombstones(table, segment));
        // Within an hour the order does not change the cells. So files that are on one server go into one job.
        raw.sort_by_key(|segment| {
            (first_hour(segment), segment.holders.first().copied(), segment.file.spans.hull(), segment.id())
        });
        let due_days = Interval::new(days.from, days.to.min(table.closing.due_before));
        if let Some(first) = raw.first() {
            let files = files_per_job(context, days, first);
            let by_file: Vec<_> = runs(&raw, |segment| policy.fill(segment), policy.file.rows).collect();
            for of_an_hour in by_file.chunk_by(|one, next| first_hour(one[0]) == first_hour(next[0])) {
                let even = of_an_hour.len().div_ceil(of_an_hour.len().div_ceil(files));
                tasks.extend(of_an_hour.chunks(even).map(|runs| task("roll up", &runs.concat(), due_days)));
            }
        }

        let is_last = table.timeline.children(None, due_days).all(|segment| segment.is_rolled_up());
        for samples in by_consecutive_days(samples, &rolled_up) {
            tasks.extend(due_for_samples(context, samples, days, is_last));
        }
        for mut leaves in by_consecutive_days(leaves, &rolled_up) {
            // A leaf keeps its grain, whatever the table file says later.
            leaves.sort_by_key(|leaf| leaf.finest_level());
            for alike in leaves.chunk_by(|one, next| one.finest_level() == next.finest_level()) {
                tasks.extend(due_for_leaves(context, alike.to_vec(), days));
            }
        }
    }
    tasks
}

/// The runs of days that leaves only reach across, and in which raw rows wait for a new list of summaries.
fn awaited_days(table: &Table, left_raw: &Intervals) -> Intervals {
    if left_raw.is_empty() {
        return Intervals::default();
    }
    let has_raw_rows = |days: &Interval| table.timeline.children(None, *days).any(|it| !it.is_rolled_up());
    left_raw.intersect(&table.days_to_split_at()).iter().filter(has_raw_rows).collect()
}

/// Groups leaves so that no day without a leaf lies between those of a group. A leaf across such a day would fix its
/// list of summaries before it has any rows.
fn by_consecutive_days<'a>(
    leaves: Vec<&'a SegmentEntry>,
    rolled_up: &Intervals,
) -> impl Iterator<Item = Vec<&'a SegmentEntry>> {
    let mut groups = BTreeMap::<usize, Vec<_>>::new();
    for leaf in leaves {
        let run = rolled_up.as_slice().partition_point(|days| days.to <= leaf.file.spans.hull().from);
        groups.entry(run).or_default().push(leaf);
    }
    groups.into_values()
}

/// Purges and merges leaves of summaries.
fn due_for_leaves(context: &UpkeepContext, leaves: Vec<&SegmentEntry>, days: Interval) -> Vec<UpkeepTask> {
    let UpkeepContext { table, policy, .. } = *context;
    let task = |kind, segments: &[&SegmentEntry]| context.task(kind, segments, Work::RollUp { days });
    // A summary that a deletion has dropped may have an erased value in its definition, even where no cell has it.
    let has_dropped_summary = |leaf: &SegmentEntry| {
        leaf.sections().iter().any(|section| table.kept_in(leaf).iter().all(|kept| kept.id != section.summary))
    };
    let (to_purge, clean): (Vec<&SegmentEntry>, Vec<&SegmentEntry>) =
        leaves.into_iter().partition(|leaf| context.needs_purge(leaf) || has_dropped_summary(leaf));
    let purge = |leaf| UpkeepTask { is_deferred: erase::may_wait(context, leaf), ..task("purge leaf", &[leaf]) };
    let mut tasks: Vec<_> = to_purge.into_iter().map(purge).collect();
    let (of_one_hour, clean) = merges_within_hours(context, clean);
    tasks.extend(of_one_hour.iter().map(|run| task("merge leaves", run)));
    let most_bytes = policy.file.bytes / LEAF_SHARE_OF_A_FILE;
    // Cells that compress well count by the memory that they take in a job. A run can come out half as large again
    // as is asked for.
    let bytes = |leaf: &SegmentEntry| {
        leaf.file.decoded_bytes.max((share_of_a_job(policy, leaf) * 1.5 * most_bytes as f64) as u64)
    };
    let small = clean.into_iter().filter(|leaf| policy.compaction && bytes(leaf) < most_bytes / 2).collect();
    let merged = tier(small, bytes, |_, total, largest| total >= largest + largest / 4);
    tasks.extend(runs(&merged, bytes, most_bytes).filter(|run| run.len() > 1).map(|run| task("merge leaves", run)));
    tasks
}

/// The start of the hour in which the segment starts. Leaves that start in the same hour have many of the same cells.
fn first_hour(segment: &SegmentEntry) -> Millis {
    Level::Hour.grain().floor(segment.file.spans.hull().from)
}

/// The share of what one job can build that a leaf takes. A job is safe if its inputs' shares add up to 1 at most.
fn share_of_a_job(policy: &UpkeepPolicy, leaf: &SegmentEntry) -> f64 {
    let cell_memory = leaf.sections().iter().map(|it| it.rows * CELL_BYTES + it.bytes * CELL_EXPANSION).max();
    let most_cell_memory = (policy.job_bytes / CELLS_SHARE_OF_A_JOB).min(policy.file.bytes * MAX_FILES_OF_CELLS);
    let by_cells = cell_memory.unwrap_or(0) as f64 / most_cell_memory as f64;
    by_cells.max(leaf.file.decoded_bytes as f64 / policy.file.bytes as f64)
}

/// How many files' worth of one hour's raw rows go into one leaf. The more, the more they shrink, but cells that do not
/// shrink would outgrow the job. So it goes by the leaves of the same day, and is one while there is none.
fn files_per_job(&UpkeepContext { table, policy, .. }: &UpkeepContext, days: Interval, raw: &SegmentEntry) -> usize {
    let day = Level::Day.grain().bucket(raw.file.spans.hull().from).intersect(days);
    let leaves = table.leaves(day).filter(|leaf| leaf.rolled_up_sample().is_none());
    let fitting_rows = leaves.map(|leaf| (leaf.rows() as f64 / share_of_a_job(policy, leaf)) as u64).max();
    (fitting_rows.unwrap_or(0) / policy.file.rows).clamp(1, MAX_FILES_PER_JOB) as usize
}

/// The runs of leaves that start in one hour and are to be merged, and the other leaves. A dense hour is rolled up by many
/// jobs, and their leaves come out about as large as the leaf of the whole hour.
fn merges_within_hours<'a>(
    context: &UpkeepContext,
    mut leaves: Vec<&'a SegmentEntry>,
) -> (Vec<Vec<&'a SegmentEntry>>, Vec<&'a SegmentEntry>) {
    let UpkeepContext { policy, .. } = *context;
    let bytes = |leaf: &SegmentEntry| leaf.file.decoded_bytes;
    leaves.sort_by_key(|leaf| (first_hour(leaf), bytes(leaf), leaf.id()));
    let (mut merges, mut others) = (Vec::new(), Vec::new());
    for mut rest in leaves.chunk_by(|one, next| policy.compaction && first_hour(one) == first_hour(next)) {
        while !rest.is_empty() {
            let mut filled = 0.0;
            let fits = |leaf: &&&SegmentEntry| {
                filled += share_of_a_job(policy, leaf);
                filled <= 1.0
            };
            let fitting = rest.iter().take_while(fits).count();
            let run = tier(rest[..fitting].to_vec(), bytes, |_, total, largest| total >= largest + largest / 4);
            if run.len() > 1 {
                rest = &rest[run.len()..];
                merges.push(run);
            } else {
                others.push(rest[0]);
                rest = &rest[1..];
            }
        }
    }
    (merges, others)
}

/// Purges and merges the leaves of each sample. Every roll-up adds some, so until the last one they are merged many at a time.
fn due_for_samples(
    context: &UpkeepContext,
    leaves: Vec<&SegmentEntry>,
    days: Interval,
    is_last: bool,
) -> Vec<UpkeepTask> {
    let UpkeepContext { policy, .. } = *context;
    let task = |kind, segments: &[&SegmentEntry]| context.task(kind, segments, Work::RollUp { days });
    let mut by_sample = BTreeMap::<Option<SummaryId>, Vec<&SegmentEntry>>::new();
    let mut tasks = Vec::new();
    let most_fill = policy.file.rows / 2;
    let fill = |leaf: &SegmentEntry| policy.fill(leaf);
    for leaf in leaves {
        if context.needs_purge(leaf) {
            tasks.push(UpkeepTask { is_deferred: erase::may_wait(context, leaf), ..task("purge sample", &[leaf]) });
        } else if policy.compaction && fill(leaf) < most_fill / 2 {
            by_sample.entry(leaf.rolled_up_sample()).or_default().push(leaf);
        }
    }
    let fan_in = if is_last { 2 } else { policy.fan_in };
    for small in by_sample.into_values() {
        let merged = tier(small, fill, |count, total, largest| count >= fan_in && total >= largest + largest / 4);
        tasks.extend(runs(&merged, fill, most_fill).filter(|run| run.len() > 1).map(|run| task("merge samples", run)));
    }
    tasks
}

/// Where a segment's unexpired rows start, and the closed days around that which keep the same list of summaries.
/// Returns `None` if the rows are to stay raw.
fn first_days(table: &Table, segment: &SegmentEntry, left_raw: &Intervals) -> Option<(Millis, Interval)> {
    // Only the start of a span is known to have a row, so a raw span that starts in `left_raw` is passed over whole.
    let mut spans = segment.file.spans.iter().map(|span| span.intersect(table.kept()));
    let is_left = |span: &Interval| !segment.is_rolled_up() && left_raw.contains(span.from);
    let start = spans.find(|span| !span.is_empty() && !is_left(span))?.from;
    let is_due = segment.is_rolled_up() || start < table.closing.due_before;
    let (days, _) = table.closing.closed_days_at(start).filter(|_| is_due)?;
    if segment.is_rolled_up() {
        return Some((start, days));
    }
    Intervals::from(days).subtract(left_raw).iter().find(|days| days.contains(start)).map(|days| (start, days))
}

/// The job that rolls up the segments' rows within `days`, all of which keep the same summaries. Their other rows stay raw.
/// The segments are all raw, all leaves of summaries with one finest level, or all leaves of one sample.
pub(super) fn job(table: &Table, segments: &[&Arc<SegmentEntry>], days: Interval) -> (Job, Vec<SampleSource>) {
    let (_, list) = table.closing.closed_days_at(days.from).expect("planned");
    let (samples, summaries): (Vec<_>, Vec<_>) = list.iter().partition(|it| it.definition.is_sample());
    let kept = Intervals::from(table.kept());
    let (within, outside) = (kept.intersect(&days.into()), kept.subtract(&days.into()));
    let rolled: Vec<_> =
        segments.iter().filter_map(|segment| Some((*segment, table.rows_of(segment, &within)?))).collect();
    let spans = rolled.iter().fold(Intervals::default(), |spans, (segment, piece)| {
        spans.union(&segment.file.spans.intersect(&piece.intervals))
    });

    let is_written = |id| !segments[0].is_rolled_up() || segments[0].rolled_up_sample() == Some(id);
    let samples = samples.into_iter().filter(|it| is_written(it.id)).map(|it| it.definition.clone()).collect();
    let samples = sample::chains(samples, |_| rolled.iter().map(|(_, piece)| piece.clone()).collect());
    if segments[0].rolled_up_sample().is_some() {
        return (Job::OnlySamples, samples);
    }

    let sources = summaries.iter().map(|summary| {
        let input = |(segment, piece): &(&Arc<SegmentEntry>, SegmentPiece)| {
            if !segment.is_rolled_up() {
                return Some(piece.clone());
            }
            let finest = segment.finest_level()?;
            let section =
                segment.sections().iter().position(|it| it.summary == summary.id && it.level == Some(finest))?;
            let intervals = segment.file.spans.intersect(&piece.intervals).widen(&finest.grain());
            Some(SegmentPiece { section: section as u16, intervals, ..piece.clone() })
        };
        LeafSource { summary: summary.definition.clone(), inputs: rolled.iter().filter_map(input).collect() }
    });
    let job = Job::RollUp {
        summaries: sources.collect(),
        spans: spans.coarsen(SegmentMeta::MAX_SPANS),
        stay_raw: segments.iter().filter_map(|segment| table.rows_of(segment, &outside)).collect(),
    };
    (job, samples)
}

/// The job that rewrites a leaf as one for each of the `parts`.
pub(super) fn split_job(table: &Table, leaf: &Arc<SegmentEntry>, parts: &Intervals) -> (Job, Vec<SampleSource>) {
    let (mut leaves, mut samples) = (Vec::new(), Vec::new());
    for days in parts.iter().filter(|days| table.rows_of(leaf, &days.intersect(table.kept()).into()).is_some()) {
        let (job, of_days) = job(table, &[leaf], days);
        samples.extend(of_days);
        if let Job::RollUp { summaries, spans, .. } = job {
            leaves.push((summaries, spans));
        }
    }
    (Job::SplitLeaf { parts: leaves }, samples)
}
