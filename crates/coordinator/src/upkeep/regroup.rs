//! Undoes the cuts along a sort key that were made before a table had a tenant column.
//!
//! Those cuts divide a tenant's rows at other tenants' values. Sorting each file anew would leave them so divided, so the
//! files that were cut apart are rewritten together, even if they are below different summaries.

use super::{UpkeepContext, UpkeepTask, Work, compact::MAX_SHARDS, divide, runs};
use baton_catalog::SegmentEntry;
use baton_types::{FileId, Interval, Intervals, time::DAY};
use baton_wire::Cut;
use std::collections::BTreeSet;

/// The tasks for the files that touch `window`, and the files that must wait for one because another of them is `busy`.
pub(super) fn due(
    context: &UpkeepContext,
    window: Interval,
    busy: &BTreeSet<FileId>,
) -> (Vec<UpkeepTask>, Vec<FileId>) {
    let UpkeepContext { table, policy, .. } = *context;
    let (mut tasks, mut waiting) = (Vec::new(), Vec::new());
    let Some(tenant) = table.tenant().filter(|_| policy.compaction) else { return (tasks, waiting) };
    let hull = |files: &[&SegmentEntry]| files.iter().map(|it| it.file.spans.hull()).collect::<Intervals>().hull();
    let near = sorted_otherwise(context, tenant, window);
    if near.is_empty() {
        return (tasks, waiting);
    }
    let mut files = sorted_otherwise(context, tenant, hull(&near));
    files.sort_by_key(|it| (writing(context, it), it.file.spans.hull(), it.id()));
    let were_cut_apart = |a: &&SegmentEntry, b: &&SegmentEntry| {
        writing(context, a) == writing(context, b) && a.file.spans.hull().overlaps(b.file.spans.hull())
    };
    for group in files.chunk_by(were_cut_apart).filter(|group| hull(group).overlaps(window)) {
        let policy = &policy.grown_for(table, group);
        let most_rows = 2 * MAX_SHARDS * policy.file.rows;
        for run in runs(group, |it| policy.fill(it), most_rows).filter(|run| run.len() > 1) {
            let fits_a_file = run.iter().map(|it| policy.fill(it)).sum::<u64>() <= policy.file.rows;
            let cut = if fits_a_file || hull(run).length() > DAY { Cut::Time } else { Cut::Key };
            let context = &UpkeepContext { policy, ..*context };
            let task = divide::rewrite(context, "sort", run);
            let task = task.unwrap_or_else(|| context.task("sort", run, Work::Compact { cut }));
            match task.locks.iter().any(|id| busy.contains(id)) {
                true => waiting.extend(task.locks),
                false => tasks.push(UpkeepTask { is_paced: true, ..task }),
            }
        }
    }
    (tasks, waiting)
}

/// What the files of one job or one load have in common.
fn writing(context: &UpkeepContext, file: &SegmentEntry) -> impl Ord + use<> {
    (file.as_of, file.origin.name(), context.table.sampled_one_in(file))
}

/// The raw files that are sorted by another column than the `tenant`, and may be rewritten for that alone.
fn sorted_otherwise<'a>(context: &UpkeepContext<'a>, tenant: &str, window: Interval) -> Vec<&'a SegmentEntry> {
    let UpkeepContext { table, version, policy, .. } = *context;
    let is_due = |file: &&SegmentEntry| {
        context.layout_of(file).is_some_and(|layout| layout.sort_by.first().is_some_and(|key| key != tenant))
            && context.gets_fixed_layout(file)
            && !super::is_seal(file)
            && !table.is_frozen(file, version, policy.format)
            && !context.needs_purge(file)
    };
    table.timeline.descendants(None, window).into_iter().map(|file| &**file).filter(is_due).collect()
}
