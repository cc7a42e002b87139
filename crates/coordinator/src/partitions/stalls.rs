//! Finds the partition leaders whose heartbeats arrive, but who are cut off from the log, from deep storage or from the
//! coordinator's replies. This module does no I/O.

use baton_catalog::Catalog;
use baton_types::{NodeId, Offset, Partition, TableId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

/// A leader that reports trouble has stalled when `saved` has not moved for this long, which is several checkpoints.
const STALLED_AFTER: Duration = Duration::from_secs(4);
/// For this long after a stall, the ingester is handed nothing that a live leader has. So when every ingester has the same
/// trouble, a partition changes hands about once in this time.
const STALL_COOLDOWN: Duration = Duration::from_secs(60);

pub(super) type LedPartition = (NodeId, TableId, Partition);

/// The progress of the leaders that report trouble.
#[derive(Default)]
pub struct Stalls {
    /// Where each troubled leader's `saved` stands, and since when.
    progress: BTreeMap<LedPartition, (Offset, Instant)>,
    /// When each ingester was last seen to have stalled.
    stalled_at: BTreeMap<NodeId, Instant>,
}

impl Stalls {
    /// Takes note of how far the `troubled` leaders have saved.
    pub fn observe(&mut self, catalog: &Catalog, troubled: &BTreeSet<LedPartition>, now: Instant) {
        let before = std::mem::take(&mut self.progress);
        for &leadership @ (node, table, partition) in troubled {
            let tail = catalog.tables.get(&table).and_then(|table| table.tails.get(partition.0 as usize));
            let Some(tail) = tail.filter(|tail| tail.leader == Some(node)) else { continue };
            let unmoved = before.get(&leadership).filter(|(saved, _)| *saved == tail.saved);
            self.progress.insert(leadership, unmoved.copied().unwrap_or((tail.saved, now)));
            if self.is_stalled(leadership, now) {
                self.stalled_at.insert(node, now);
            }
        }
        self.stalled_at.retain(|_, at| now - *at < STALL_COOLDOWN);
    }

    pub fn is_stalled(&self, leadership: LedPartition, now: Instant) -> bool {
        self.progress.get(&leadership).is_some_and(|(_, since)| now - *since >= STALLED_AFTER)
    }

    /// Whether the ingester has stalled on any partition within the last [`STALL_COOLDOWN`].
    pub fn has_stalled(&self, node: NodeId) -> bool {
        self.stalled_at.contains_key(&node)
    }
}
