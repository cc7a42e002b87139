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

    let ripe = |fan_in: usize, rewrites: u8| {
        let small = raw().filter(|part| policy.compaction && part.rows() < full && part.rewrites() < rewrites);
        tier(small.collect(), |count, rows, largest| {
            let grows_manyfold = count >= fan_in && rows >= largest * (fan_in as u64).div_ceil(2);
            grows_manyfold || rows >= full
        })
    };
    // Where little more will arrive, a few files are merged too, as long as that leaves rewrites for the years ahead.
    let eager_rewrites = match home {
        _ if home.is_open() => 0,
        Home::Calendar { level: Level::Hour, .. } => 2,
        _ => 3,
    };
    let merged = [ripe(policy.fan_in, MOST_REWRITES), ripe(policy.fan_in.min(3), eager_rewrites)];
    let merged = merged.into_iter().find(|parts| parts.len() > 1).unwrap_or_default();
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
