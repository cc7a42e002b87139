//! The few witnesses of which a poll needs only a majority, so that it waits for no slow node and asks no broker.
//!
//! Such a poll would miss a version that only a minority has. So nobody exposes a version before it is *held*: by a majority of
//! its quorum, or else by every broker, since a poll always counts its own broker. A version without a quorum is held at once,
//! and its polls ask everybody (`witnesses.rs`). No node stores any of this, since one that restarts reads the head before it
//! answers a poll. testing/models/pin.pml checks these rules.

use crate::{Catalog, Node, Refusal, Role, commit::require};
use baton_types::NodeId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// The members of a quorum. One that has been forgotten still counts, as a node that never answers.
pub type QuorumMembers = BTreeSet<NodeId>;

/// A version's quorum. It changes in two commits, so that the polls of older versions hear of the change before it matters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quorum {
    /// See [`crate::Witnesses::owner`].
    pub owner: u64,
    /// Empty if there is none.
    pub members: QuorumMembers,
    /// The members that are to take over. Polls must satisfy both. They may do so once this version is held.
    pub next: Option<QuorumMembers>,
}

impl Quorum {
    /// Those of which a poll needs a majority each. An empty one stands for all brokers and coordinators, and needs them all.
    fn polled(&self) -> impl Iterator<Item = &QuorumMembers> {
        [&self.members].into_iter().chain(&self.next)
    }

    pub fn polls_everybody(&self) -> bool {
        self.polled().any(BTreeSet::is_empty)
    }

    /// Whether the members of which `is_counted` holds are more than half.
    pub fn has_majority(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        is_majority(&self.members, is_counted)
    }
}

fn is_majority(members: &QuorumMembers, is_counted: impl Fn(NodeId) -> bool) -> bool {
    2 * members.iter().filter(|id| is_counted(**id)).count() > members.len()
}

impl Catalog {
    pub fn quorum(&self, owner: u64) -> &Quorum {
        static NONE: Quorum = Quorum { owner: 0, members: BTreeSet::new(), next: None };
        if self.quorum.owner == owner { &self.quorum } else { &NONE }
    }

    /// All brokers and coordinators.
    pub fn replicas(&self) -> impl Iterator<Item = (NodeId, &Arc<Node>)> {
        self.nodes.iter().filter(|(_, node)| node.role.has_replica()).map(|(id, node)| (*id, node))
    }

    /// The nodes that a poll asks.
    pub fn polled_nodes(&self, owner: u64) -> Vec<(NodeId, &Arc<Node>)> {
        let quorum = self.quorum(owner);
        if quorum.polls_everybody() {
            return self.replicas().collect();
        }
        let ids = quorum.members.iter().chain(quorum.next.iter().flat_map(|next| next.difference(&quorum.members)));
        ids.filter_map(|id| Some((*id, self.nodes.get(id)?))).collect()
    }

    /// Whether a poll that has brought its broker to this version has heard enough.
    pub fn is_poll_complete(&self, owner: u64, has_answered: impl Fn(&Arc<Node>) -> bool) -> bool {
        self.quorum(owner).polled().all(|members| match members.is_empty() {
            true => self.replicas().all(|(_, node)| has_answered(node)),
            false => is_majority(members, |id| self.nodes.get(&id).is_some_and(&has_answered)),
        })
    }

    /// Whether no poll can miss this version, given which nodes have it or a later one.
    pub fn is_held(&self, owner: u64, has_it: impl Fn(NodeId) -> bool) -> bool {
        let quorum = self.quorum(owner);
        quorum.members.is_empty()
            || quorum.has_majority(&has_it)
            || self.replicas().filter(|(_, node)| node.role == Role::Broker).all(|(id, _)| has_it(id))
    }

    pub(crate) fn set_quorum(&mut self, new: Quorum) -> Result<(), Refusal> {
        let old = self.quorum(new.owner);
        let is_announced = new.members == old.members || Some(&new.members) == old.next.as_ref();
        require!(is_announced, Stale, "a quorum must be announced before it takes over");
        self.quorum = Arc::new(new);
        Ok(())
    }
}
