//! Which servers and ingesters have all that the catalog says they hold. Until a node has, it is not ready.

use baton_types::NodeId;
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// For each node, the last incarnation that caught up. A restart gives a node a new incarnation, so it must catch up again.
#[derive(Default)]
pub(crate) struct CaughtUp(Mutex<BTreeMap<NodeId, u64>>);

impl CaughtUp {
    pub fn add(&self, incarnations: impl IntoIterator<Item = (NodeId, u64)>) {
        self.0.lock().extend(incarnations);
    }

    pub fn has(&self, node: NodeId, incarnation: u64) -> bool {
        self.0.lock().get(&node) == Some(&incarnation)
    }
}
