//! Leaders whose heartbeats are fine, but who are cut off from the log, from deep storage or from our replies. Pure.

use baton_catalog::Catalog;
use baton_types::{NodeId, Offset, Partition, TableId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

const STALL: Duration = Duration::from_secs(4);
/// For this long afterwards the ingester is handed nothing that a live leader has. So when the trouble is everybody's,
/// a partition changes hands about once in this time.
const DISTRUST: Duration = Duration::from_secs(60);

type Leadership = (NodeId, TableId, Partition);

#[derive(Default)]
pub struct Stalls {
    /// Where each troubled leader's `saved` stands, and since when.
    liveness: BTreeMap<Leadership, (Offset, Instant)>,
    stalled_at: BTreeMap<NodeId, Instant>,
}

impl Stalls {
    pub fn observe(&mut self, catalog: &Catalog, troubled: &BTreeSet<Leadership>, now: Instant) {
        let before = std::mem::take(&mut self.liveness);
        for &leadership @ (node, table, partition) in troubled {
            let tail = catalog.tables.get(&table).and_then(|table| table.tails.get(partition.0 as usize));
            let Some(tail) = tail.filter(|tail| tail.leader == Some(node)) else { continue };
            let unmoved = before.get(&leadership).filter(|(saved, _)| *saved == tail.saved);
            self.liveness.insert(leadership, unmoved.copied().unwrap_or((tail.saved, now)));
            if self.is_stalled(leadership, now) {
                self.stalled_at.insert(node, now);
            }
        }
        self.stalled_at.retain(|_, at| now - *at < DISTRUST);
    }

    pub fn is_stalled(&self, leadership: Leadership, now: Instant) -> bool {
        self.liveness.get(&leadership).is_some_and(|(_, since)| now - *since >= STALL)
    }

    pub fn has_stalled(&self, node: NodeId) -> bool {
        self.stalled_at.contains_key(&node)
    }
}
