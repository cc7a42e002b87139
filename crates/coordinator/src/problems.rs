//! Finds mistakes in how nodes were started, which only a coordinator can see or report. This module does no I/O.

use baton_catalog::Node;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// A process that has sent no heartbeat for this long is forgotten.
const PROCESS_MEMORY: Duration = Duration::from_secs(3);
/// Two processes with one name must be heard side by side for this long. A restart and a late heartbeat overlap for less.
const MIN_OVERLAP: Duration = Duration::from_secs(1);
/// A node that refuses to start exits, so its reason is shown for a while after it was given.
const REFUSAL_MEMORY: Duration = Duration::from_secs(60);
/// At most this many refusals are shown, since those that come from one mistake are all alike.
const MAX_REFUSALS: usize = 32;

struct Process {
    address: String,
    first_heard: Instant,
    last_heard: Instant,
}

/// Nodes that share a name, nodes that refused to start, and nodes that were restarted.
pub(crate) struct NodeProblems {
    /// The processes that send heartbeats, by name and incarnation.
    processes: BTreeMap<(String, u64), Process>,
    /// Each node's reason for refusing to start, and when it was last given, by the node's name.
    refusals: BTreeMap<String, (String, Instant)>,
    /// By the node's name: its latest incarnation, and when that took the place of another.
    restarts: BTreeMap<String, (u64, Option<Instant>)>,
    pruned: Instant,
}

impl NodeProblems {
    pub fn new(now: Instant) -> Self {
        Self { processes: BTreeMap::new(), refusals: BTreeMap::new(), restarts: BTreeMap::new(), pruned: now }
    }

    pub fn note_heartbeat(&mut self, node: &Node, incarnation: u64, now: Instant) {
        if now - self.pruned >= PROCESS_MEMORY {
            self.prune(now);
        }
        self.refusals.remove(&node.name);
        let latest = self.restarts.entry(node.name.clone()).or_insert((incarnation, None));
        if latest.0 != incarnation {
            *latest = (incarnation, Some(now));
        }
        let new = || Process { address: node.address.clone(), first_heard: now, last_heard: now };
        self.processes.entry((node.name.clone(), incarnation)).or_insert_with(new).last_heard = now;
    }

    /// When this coordinator last saw the node come back as a new process.
    pub fn restarted(&self, name: &str) -> Option<Instant> {
        self.restarts.get(name)?.1
    }

    pub fn note_refusal(&mut self, node: &Node, reason: &str, now: Instant) {
        if self.refusals.len() < MAX_REFUSALS || self.refusals.contains_key(&node.name) {
            let problem = format!("{} at {} cannot start: {reason}", node.name, node.address);
            self.refusals.insert(node.name.clone(), (problem, now));
        }
    }

    /// The current problems, worded for an operator.
    pub fn describe(&mut self, now: Instant) -> Vec<String> {
        self.prune(now);
        let mut problems = Vec::new();
        for (((name, _), one), ((next_name, _), other)) in self.processes.iter().zip(self.processes.iter().skip(1)) {
            let overlap =
                one.last_heard.min(other.last_heard).saturating_duration_since(one.first_heard.max(other.first_heard));
            if name == next_name && overlap >= MIN_OVERLAP {
                problems.push(format!(
                    "two nodes are called {name}, at {} and at {}; stop one, and start it with another --name",
                    one.address, other.address
                ));
            }
        }
        problems.extend(self.refusals.values().map(|(problem, _)| problem.clone()));
        problems
    }

    fn prune(&mut self, now: Instant) {
        self.processes.retain(|_, process| now - process.last_heard < PROCESS_MEMORY);
        self.refusals.retain(|_, (_, given)| now - *given < REFUSAL_MEMORY);
        self.pruned = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::Role;

    #[test]
    fn two_processes_with_one_name_are_told_from_a_restart() {
        let node = Node { name: "s".into(), role: Role::Server, address: "a:1".into(), zone: String::new() };
        let start = Instant::now();
        let (mut problems, at) = (NodeProblems::new(start), |millis| start + Duration::from_millis(millis));
        for (incarnation, millis) in [(1, 0), (1, 1_500), (2, 1_600), (1, 1_700), (2, 3_000)] {
            problems.note_heartbeat(&node, incarnation, at(millis));
        }
        assert!(problems.describe(at(3_000)).is_empty());
        problems.note_heartbeat(&node, 1, at(3_100));
        assert!(problems.describe(at(3_100))[0].contains("two nodes are called s"));
        assert!(problems.describe(at(9_000)).is_empty());
    }
}
