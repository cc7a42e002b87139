//! Finds the ingesters that go on saving, but fall ever further behind while their peers keep up, as with a narrow link or few
//! cores. This module does no I/O. See journal/overload-and-sick-nodes.md.

use super::stalls::LedPartition;
use baton_catalog::Catalog;
use baton_types::{NodeId, Offset, TableId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

/// A partition *falls behind* if what its log had this long ago is not yet saved, and under half of what came since.
const BEHIND_AFTER: Duration = Duration::from_secs(4);
/// A laggard is handed nothing for this long, since only partitions show whether it has recovered. If it lags again within as long
/// after that, the time doubles, up to the longest.
const FIRST_COOLDOWN: Duration = Duration::from_secs(60);
const LONGEST_COOLDOWN: Duration = Duration::from_secs(960);

/// How a partition stood when its present backlog was first seen.
#[derive(Clone, Copy)]
struct Mark {
    at: Instant,
    saved: Offset,
    lag: u64,
}

#[derive(Default)]
pub struct Laggards {
    marks: BTreeMap<LedPartition, Mark>,
    lagging: BTreeSet<(NodeId, TableId)>,
    /// When each ingester's cooldown ends, and its length.
    cooldowns: BTreeMap<NodeId, (Instant, Duration)>,
}

impl Laggards {
    /// `lags` are those of the partitions whose leaders read as fast as they can.
    pub fn observe(&mut self, catalog: &Catalog, lags: &BTreeMap<LedPartition, Option<u64>>, now: Instant) {
        let before = std::mem::take(&mut self.marks);
        // For each table and leader: how many of its partitions fall behind, and how many keep up.
        let mut counts = BTreeMap::<TableId, BTreeMap<NodeId, (usize, usize)>>::new();
        for (&leadership @ (node, table, partition), &lag) in lags {
            let tail = catalog.tables.get(&table).and_then(|table| table.tails.get(partition.0 as usize));
            let Some((tail, lag)) = tail.filter(|tail| tail.leader == Some(node)).zip(lag) else { continue };
            let unreached = before.get(&leadership).filter(|mark| lag > 0 && tail.saved.0 < mark.saved.0 + mark.lag);
            let mark = unreached.copied().unwrap_or(Mark { at: now, saved: tail.saved, lag });
            self.marks.insert(leadership, mark);
            // A leader that saves nothing has stalled, which has rules of its own.
            let progress = tail.saved.0.saturating_sub(mark.saved.0);
            let (behind, level) = counts.entry(table).or_default().entry(node).or_default();
            if now - mark.at < BEHIND_AFTER {
                *level += 1;
            } else if progress > 0 && lag > mark.lag + progress {
                *behind += 1;
            }
        }
        let were_lagging = std::mem::take(&mut self.lagging);
        for (table, of_nodes) in counts {
            let (all_led, all_level) =
                (catalog.tables[&table].tails.len(), of_nodes.values().map(|it| it.1).sum::<usize>());
            for (node, (behind, level)) in of_nodes.into_iter().filter(|(_, (behind, _))| *behind > 0) {
                let led = catalog.tables[&table].tails.iter().filter(|tail| tail.leader == Some(node)).count();
                // Its partitions' marks are of different ages, so not all show it at once.
                let is_slow = 2 * behind > led || were_lagging.contains(&(node, table));
                if is_slow && 3 * (all_level - level) > 2 * (all_led - led) {
                    self.lagging.insert((node, table));
                    self.cool_down(node, now);
                }
            }
        }
        self.cooldowns.retain(|_, (end, length)| now < *end + *length);
    }

    fn cool_down(&mut self, node: NodeId, now: Instant) {
        let length = match self.cooldowns.get(&node) {
            Some(&(end, length)) if now < end => length,
            Some(&(_, length)) => (2 * length).min(LONGEST_COOLDOWN),
            None => FIRST_COOLDOWN,
        };
        self.cooldowns.insert(node, (now + length, length));
    }

    /// Whether most of its partitions of the table fall behind, while over two thirds of the others keep up.
    pub fn is_lagging(&self, node: NodeId, table: TableId) -> bool {
        self.lagging.contains(&(node, table))
    }

    pub fn has_lagged(&self, node: NodeId, now: Instant) -> bool {
        self.cooldowns.get(&node).is_some_and(|(end, _)| now < *end)
    }
}
