//! Decides when segments of raw rows are rewritten. Only siblings in the timeline are merged, so compaction loses no summary.

use super::{UpkeepContext, UpkeepTask, Work, divide, erase, runs, scope::MergeScope, tier};
use baton_catalog::SegmentEntry;
use baton_types::{Content, Intervals, Layout, Level, time::DAY};
use baton_wire::Cut;
use std::collections::BTreeSet;

/// Rows that have been rewritten this often are merged no more, which bounds write amplification. They are still rewritten
/// for a purge or a new sort key.
const MAX_REWRITES: u8 = 5;
/// This many full files within a day are cut anew along the sort key, so that a tenant's rows are on few servers. Thinner
/// data stays cut by time: there a tenant reads few files anyway, and every other query would have to read all shards.
const MIN_SHARDS: usize = 8;
/// One job cuts about this many files' worth of rows into shards, at most.
pub(super) const MAX_SHARDS: u64 = 16;

/// The merges, shardings, purges, sorts and splits that are due among the `siblings` of one scope.
pub(super) fn due(context: &UpkeepContext, scope: MergeScope, siblings: &[&SegmentEntry]) -> Vec<UpkeepTask> {
    let UpkeepContext { table, version, now, policy, division } = *context;
    let raw = || {
        siblings
            .iter()
            .copied()
            .filter(|segment| !segment.is_summary() && !table.is_frozen(segment, version, policy.format))
    };
    // Sizes are in rows, of which long ones count for several.
    let size = |segment: &SegmentEntry| policy.fill(segment);
    let full = policy.file.rows / 2;
    // Scattered rows are sorted out into their months once there are enough to make files that are worth having.
    let splits = |rows| scope == MergeScope::Scattered && rows >= full / 4;
    let cutting = |kind, segments: &[&SegmentEntry], cut| context.task(kind, segments, Work::Compact { cut });
    let task = |kind, segments: &[&SegmentEntry]| {
        let rows = segments.iter().map(|segment| size(segment)).sum();
        cutting(kind, segments, if splits(rows) { Cut::Months } else { Cut::Time })
    };
    // A purge that is due has a job of its own, since a merge can keep failing for the sake of another segment.
    let must_be_purged = |segment: &SegmentEntry| context.needs_purge(segment) && !erase::may_wait(context, segment);
    let movable = |rewrites| {
        let can_move = move |segment: &SegmentEntry| !segment.is_shard() && segment.rewrites() < rewrites;
        raw().filter(move |segment| policy.compaction && can_move(segment) && !must_be_purged(segment))
    };

    let mergeable = |fan_in: usize, rewrites: u8| {
        let small = movable(rewrites).filter(|segment| !policy.is_full(segment));
        tier(small.collect(), size, |count, rows, largest| {
            let grows_manyfold = count >= fan_in && rows >= largest * (fan_in as u64).div_ceil(2);
            grows_manyfold || rows >= full
        })
    };
    // Where little more will arrive, a few files are merged too, as long as that leaves rewrites for the years ahead.
    let eager_rewrites = match scope {
        _ if scope.is_open() || gets_more_seals(context, scope) => 0,
        MergeScope::Calendar { level: Level::Hour, .. } => 2,
        _ => 3,
    };
    let merged = [mergeable(policy.fan_in, MAX_REWRITES), mergeable(policy.fan_in.min(3), eager_rewrites)];
    let merged = merged.into_iter().find(|segments| segments.len() > 1).unwrap_or_default();
    // What does not fit in one file may be cut along the sort key, at a hidden value. Only a run's last segment passes its limit.
    let may_cut = policy.row_filters.is_empty()
        || table.physical.spec.sort_by.is_empty()
        || table.tenant().is_some_and(|tenant| policy.may_shard_by(tenant));
    let merges = runs(&merged, size, if may_cut { 2 * policy.file.rows } else { policy.file.rows }).map(|run| {
        let fits = may_cut || run.iter().map(|segment| size(segment)).sum::<u64>() <= policy.file.rows;
        if fits { run } else { &run[..run.len() - 1] }
    });
    let merges = merges.filter(|run| run.len() > 1);
    let merge = |run| divide::rewrite(context, "merge", run).unwrap_or_else(|| task("merge", run));
    let mut tasks: Vec<_> = merges.map(merge).collect();

    if division.is_some() {
        let merging: BTreeSet<_> = tasks.iter().flat_map(|task| task.locks.clone()).collect();
        let others = raw().filter(|it| policy.compaction && !merging.contains(&it.id()) && !must_be_purged(it));
        tasks.extend(divide::due(context, others.collect()));
    } else if table.physical.spec.sort_by.first().is_some_and(|key| policy.may_shard_by(key)) && !scope.is_open() {
        let mut whole: Vec<_> = movable(MAX_REWRITES).filter(|segment| policy.is_full(segment)).collect();
        whole.sort_by_key(|segment| (segment.file.spans.hull(), segment.id()));
        let is_due = |run: &&[&SegmentEntry]| {
            let time = run.iter().map(|it| it.file.spans.hull()).collect::<Intervals>().hull();
            // While more files may join them, they wait until they would fill as many whole files. Shards then come out fuller.
            let may_wait = MergeScope::of(time, now).is_open()
                && run.iter().map(|segment| size(segment)).sum::<u64>() < MIN_SHARDS as u64 * policy.file.rows;
            run.len() >= MIN_SHARDS && time.length() <= DAY && !may_wait
        };
        let dense = runs(&whole, size, MAX_SHARDS * policy.file.rows).filter(is_due);
        tasks.extend(dense.map(|run| cutting("shard", run, Cut::Key)));
    }

    let purge = |segment: &SegmentEntry, task| UpkeepTask { is_deferred: erase::may_wait(context, segment), ..task };
    for &seal in
        siblings.iter().filter(|it| table.is_purged_as_seal(it, version, policy.format) && context.needs_purge(it))
    {
        tasks.push(purge(seal, cutting("purge", &[seal], Cut::Seal)));
    }

    let taken: BTreeSet<_> = tasks.iter().flat_map(|task| task.locks.clone()).collect();
    for segment in raw().filter(|segment| !taken.contains(&segment.id())) {
        if context.needs_purge(segment) {
            tasks.push(purge(segment, task("purge", &[segment])));
        } else if policy.compaction && needs_sorting(context, segment) {
            tasks.push(UpkeepTask { is_paced: true, ..task("sort", &[segment]) });
        } else if policy.compaction && segment.rewrites() == 0 && splits(size(segment)) {
            tasks.push(task("split", &[segment]));
        }
    }
    tasks
}

/// Whether the scope is below a summary that will be merged with those of its shard's next seals, which brings further files.
fn gets_more_seals(UpkeepContext { table, now, .. }: &UpkeepContext, scope: MergeScope) -> bool {
    let MergeScope::Under(summary) = scope else { return false };
    let root = table.timeline.get(summary).filter(|it| it.parent.is_none());
    let above = root.map(|root| MergeScope::of(root.file.spans.hull(), *now));
    table.is_sealed_by_shard() && matches!(above, Some(MergeScope::Calendar { level: Level::Hour, open: true, .. }))
}

/// Whether a raw segment lacks a layout that the table file or tuning asks for in its time.
fn needs_sorting(context: &UpkeepContext, segment: &SegmentEntry) -> bool {
    let Content::Rows { layout, .. } = &segment.file.content else { return false };
    let (physical, unknown) = (&context.table.physical, Layout::default());
    let (has, &(current, ref tuned)) = (context.layout_of(segment).unwrap_or(&unknown), physical.current_layout());
    let fails_tenants = physical.spec.sorts_by_tenant && !layout.by_tenant && !has.indexes.is_empty();
    let lacks_fixed = || layout.id != current && !has.satisfies(&physical.choices.fixed_layout(&context.table.spec));
    layout.id != current && segment.file.spans.meets(&physical.choices.rewrite) && !has.satisfies(tuned)
        || context.gets_fixed_layout(segment) && (fails_tenants || lacks_fixed())
}
