//! When raw files are rewritten. Only siblings are merged, so no summary is lost to compaction.

use super::{Task, View, Work, home::Home, runs, tier};
use baton_catalog::Part;
use baton_types::Level;

/// Merging stops here, whatever it would gain. Purging and a new sort key do not.
const MOST_REWRITES: u8 = 5;

pub(super) fn due(view: &View, home: Home, siblings: &[&Part]) -> Vec<Task> {
    let View { table, version, policy } = *view;
    let raw = || siblings.iter().copied().filter(|part| !part.is_summary() && !table.is_frozen(part, version));
    let full = policy.file_rows / 2;
    // Scattered rows are sorted out into their months once there are enough to make files that are worth having.
    let apart = |rows| (home == Home::Scattered && rows >= full / 4).then_some(Level::Month);
    let task = |kind, parts: &[&Part]| {
        let apart = apart(parts.iter().map(|part| part.rows()).sum());
        view.task(kind, parts, Work::Compact { file_rows: policy.file_rows, apart })
    };

    let small = raw().filter(|part| policy.compaction && part.rows() < full && part.rewrites() < MOST_REWRITES);
    let merged = tier(small.collect(), |count, rows, largest| {
        let grows_manyfold = count >= policy.fan_in && rows >= largest * (policy.fan_in as u64).div_ceil(2);
        grows_manyfold || rows >= full
    });
    let merges = runs(&merged, 2 * policy.file_rows).filter(|run| run.len() > 1);
    let mut tasks: Vec<_> = merges.map(|run| task("merge", run)).collect();

    let taken: std::collections::BTreeSet<_> = tasks.iter().flat_map(|task| task.locks.clone()).collect();
    for part in raw().filter(|part| !taken.contains(&part.id())) {
        if table.masks.iter().any(|mask| mask.over(part).is_some()) {
            tasks.push(task("purge", &[part]));
        } else if policy.compaction && part.as_of < table.layout_at {
            tasks.push(task("sort", &[part]));
        } else if policy.compaction && part.rewrites() == 0 && apart(part.rows()).is_some() {
            tasks.push(task("split", &[part]));
        }
    }
    tasks
}
