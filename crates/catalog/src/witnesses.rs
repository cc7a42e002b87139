//! Which nodes may show a version to the outside, so that brokers can pin one without the sequence.
//!
//! Unless there is a quorum (`quorum.rs`), a broker's *poll* asks every registered broker and coordinator for its newest version, and goes on with the nodes of that
//! version. A *witness* is a node that every poll reaches, however old the version that it starts from: an earlier witness
//! knew of it before it became one. Only witnesses answer queries and acknowledge changes, so no poll misses a version that a
//! client has seen. testing/models/pin.pml checks these rules.

use crate::{Catalog, Node, Refusal, Role, commit::require};
use baton_types::NodeId;
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

/// The brokers and coordinators that every poll reaches.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Witnesses {
    /// See [`crate::Replica::owner`]. A takeover stops all earlier nodes, so their witnesses do not count.
    pub owner: u64,
    pub nodes: OrdSet<NodeId>,
}

impl Role {
    /// Whether nodes of this role have a replica of the catalog, and so are polled.
    pub fn has_replica(self) -> bool {
        matches!(self, Self::Broker | Self::Coordinator)
    }
}

impl Catalog {
    pub fn witnesses(&self, owner: u64) -> impl Iterator<Item = &Node> {
        let ids = self.witnesses.nodes.iter().filter(move |_| self.witnesses.owner == owner);
        ids.filter_map(|id| self.nodes.get(id)).map(|node| &**node)
    }

    /// Whether this very process is a witness. A second one of its name is not where polls go.
    pub fn is_witness(&self, owner: u64, node: &Node) -> bool {
        self.witnesses(owner).any(|it| (&it.name, it.role, &it.address) == (&node.name, node.role, &node.address))
    }

    /// Whether `node` may answer queries from this version, or as the leader acknowledge the next. While no broker is a
    /// witness, as in a new cluster or before format 9, none relies on a poll.
    pub fn may_be_exposed_by(&self, owner: u64, node: &Node) -> bool {
        self.is_witness(owner, node) || self.witnesses(owner).all(|it| it.role != Role::Broker)
    }

    /// Why `node` may expose nothing, for an operator.
    pub fn describe_missing_witnesses(&self, owner: u64, node: &Node) -> String {
        let names: Vec<_> = self.witnesses(owner).map(|it| it.name.as_str()).collect();
        format!(
            "{} at {} is new, and waits until a leading coordinator has made it known to one of {}. If all of those have \
             stopped for good, run `baton node forget` for each broker among them",
            node.name,
            node.address,
            names.join(", ")
        )
    }

    pub(crate) fn add_witnesses(&mut self, Witnesses { owner, nodes }: Witnesses) -> Result<(), Refusal> {
        require!(nodes.iter().all(|id| self.nodes.contains_key(id)), NotFound, "there is no such node");
        let earlier = self.witnesses.nodes.iter().filter(|_| self.witnesses.owner == owner).copied();
        let nodes = earlier.filter(|id| self.nodes.contains_key(id)).chain(nodes).collect();
        self.witnesses = Witnesses { owner, nodes };
        Ok(())
    }
}
