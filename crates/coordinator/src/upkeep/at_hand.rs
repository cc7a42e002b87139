//! Has a shard's jobs wait for a server that holds their inputs. See journal/placing-by-shard.md.
//!
//! A shard's files are on few servers, and its jobs fall due together. Any other server would fetch all inputs from deep storage.

use super::UpkeepTask;
use baton_catalog::Table;
use baton_types::{Interval, NodeId};
use std::collections::{BTreeMap, BTreeSet};

impl UpkeepTask {
    /// The servers that have about as much of its inputs as any has. There are none unless it is of one shard. A task that
    /// removes rows has none either, since an erasure may be waiting for it.
    fn best_servers(&self, table: &Table) -> Vec<NodeId> {
        let locked = || self.locks.iter().filter_map(|id| table.timeline.get(*id));
        let shard = baton_types::TenantRange::around(locked().map(|segment| segment.file.tenants));
        if shard.is_none() || self.holders_relieved(table).is_some() {
            return Vec::new();
        }
        let mut held = BTreeMap::<NodeId, u64>::new();
        let children = self.locks.iter().flat_map(|id| table.timeline.children(Some(*id), Interval::ALL));
        for segment in locked().chain(children) {
            segment.holders.iter().for_each(|holder| *held.entry(*holder).or_default() += segment.file.file.bytes);
        }
        let most = held.values().copied().max().unwrap_or(0);
        held.into_iter().filter(|(_, bytes)| *bytes >= most / 4 * 3).map(|(server, _)| server).collect()
    }
}

/// Takes out the tasks whose best servers are `available`, but are not `vacant` or go to an earlier task.
pub(crate) fn take_waiting(
    tasks: &mut Vec<UpkeepTask>,
    table: &Table,
    available: &BTreeSet<NodeId>,
    mut vacant: BTreeSet<NodeId>,
) -> Vec<UpkeepTask> {
    let must_wait = |task: &mut UpkeepTask| {
        let best = task.best_servers(table);
        !best.iter().any(|server| vacant.remove(server)) && best.iter().any(|server| available.contains(server))
    };
    tasks.extract_if(.., must_wait).collect()
}
