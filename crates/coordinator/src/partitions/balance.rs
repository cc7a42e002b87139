//! Decides which ingester leads and which follows each partition, starting from the present assignment. It does no I/O.
//!
//! A live leader gives way only to a follower that has caught up with it, so balancing and draining never stall a partition.
//!
//! An ingester that is cut off from deep storage loses the partitions that it follows, and those that it leads and cannot
//! serve, but only to an ingester that is known to reach deep storage. So when deep storage is down for everybody, all keep
//! the tails that they hold, and go on answering for them.

use crate::members::{Liveness, Member};
use baton_types::{NodeId, Partition, TableId};
use baton_wire::Reach;
use std::collections::BTreeMap;

/// An ingester replaces followers that are cut off only while it is fetching fewer tails than this. If it turns out to
/// fare no better, the others keep the rest.
const RESCUES_AT_ONCE: i64 = 8;

/// One partition's leader and follower, and how they are doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Assignment {
    pub table: TableId,
    pub partition: Partition,
    pub leader: Option<NodeId>,
    pub follower: Option<NodeId>,
    /// Whether the follower holds the whole tail.
    pub follower_up_to_date: bool,
    /// Whether the leader sends heartbeats, but has been unable to save, or to fetch its tail, for a while. Or it falls behind its peers.
    pub stalled: bool,
}

/// How many partitions each ingester leads, or follows.
#[derive(Default)]
struct PartitionCounts {
    by_table: BTreeMap<(NodeId, TableId), i64>,
    in_all: BTreeMap<NodeId, i64>,
}

impl PartitionCounts {
    fn add(&mut self, node: Option<NodeId>, table: TableId, count: i64) {
        if let Some(node) = node {
            *self.by_table.entry((node, table)).or_default() += count;
            *self.in_all.entry(node).or_default() += count;
        }
    }

    /// How many partitions the node has of this table, and in all. Tables differ in their traffic, so each is spread by
    /// itself, and the total only breaks ties.
    fn of(&self, node: NodeId, table: TableId) -> (i64, i64) {
        (self.by_table.get(&(node, table)).copied().unwrap_or(0), self.in_all.get(&node).copied().unwrap_or(0))
    }

    /// Whether moving one of the table's partitions makes things more even.
    fn is_worth_moving(&self, table: TableId, from: NodeId, to: NodeId) -> bool {
        let (from, to) = (self.of(from, table), self.of(to, table));
        (from.0 - to.0, from.1 - to.1) >= (1, 2)
    }
}

/// The ingesters and their loads, while changes are being decided.
struct Balance<'a> {
    ingesters: BTreeMap<NodeId, &'a Member>,
    leads: PartitionCounts,
    follows: PartitionCounts,
    /// How many tails each ingester is fetching. One that is fetching any is given no other for the sake of balance.
    fetching_tails: BTreeMap<NodeId, i64>,
}

/// The assignments that should change now. Applied again and again, this reaches an even spread and stays there.
pub fn changes(assignments: &[Assignment], ingesters: &[Member]) -> Vec<Assignment> {
    let mut balance = Balance {
        ingesters: ingesters.iter().map(|it| (it.id, it)).collect(),
        leads: PartitionCounts::default(),
        follows: PartitionCounts::default(),
        fetching_tails: BTreeMap::new(),
    };
    assignments.iter().for_each(|assignment| balance.count(assignment, 1));
    let none_awaited = ingesters.iter().all(|it| it.liveness != Liveness::Awaited);
    let mut next = assignments.to_vec();
    balance.revise(&mut next, Balance::replace_leader);
    balance.revise(&mut next, Balance::replace_follower);
    if none_awaited && next == assignments {
        balance.revise(&mut next, Balance::promote);
    }
    if none_awaited && next == assignments {
        balance.revise(&mut next, Balance::move_follower);
    }
    next.into_iter().zip(assignments).filter(|(next, was)| next != *was).map(|(next, _)| next).collect()
}

fn is_cut_off(ingester: &Member) -> bool {
    ingester.deep_storage == Reach::CutOff
}

impl Balance<'_> {
    /// Adds an assignment to the counts, or takes it out if `count` is -1.
    fn count(&mut self, assignment: &Assignment, count: i64) {
        self.leads.add(assignment.leader, assignment.table, count);
        self.follows.add(assignment.follower, assignment.table, count);
        if let Some(follower) = assignment.follower
            && !assignment.follower_up_to_date
        {
            *self.fetching_tails.entry(follower).or_default() += count;
        }
    }

    /// Applies `rule` to each assignment in turn, and keeps the counts up to date.
    fn revise(&mut self, assignments: &mut [Assignment], rule: impl Fn(&Self, Assignment) -> Option<Assignment>) {
        for assignment in assignments {
            if let Some(next) = rule(self, *assignment) {
                self.count(assignment, -1);
                self.count(&next, 1);
                *assignment = next;
            }
        }
    }

    /// The ingester, unless it has fallen silent or been forgotten.
    fn present(&self, node: Option<NodeId>) -> Option<&Member> {
        self.ingesters.get(&node?).copied().filter(|it| matches!(it.liveness, Liveness::Up | Liveness::Awaited))
    }

    fn available(&self, except: Option<NodeId>) -> impl Iterator<Item = &Member> {
        self.ingesters.values().copied().filter(move |it| it.is_available() && Some(it.id) != except)
    }

    fn fetching(&self, ingester: &Member) -> i64 {
        self.fetching_tails.get(&ingester.id).copied().unwrap_or(0)
    }

    /// The available ingesters that are known to reach deep storage.
    fn with_deep_storage(&self, except: Option<NodeId>) -> impl Iterator<Item = &Member> {
        self.available(except).filter(|it| it.deep_storage == Reach::Fine)
    }

    /// How poor a follower `node` would be: whether it shares the leader's zone, and then how many partitions it follows.
    fn follower_cost(&self, assignment: Assignment, node: &Member) -> (bool, (i64, i64)) {
        let zone = self.present(assignment.leader).map(|leader| &leader.node.zone);
        (zone == Some(&node.node.zone), self.follows.of(node.id, assignment.table))
    }

    /// Replaces a leader that is silent, draining or stalled, if a suitable ingester can take over.
    fn replace_leader(&self, assignment: Assignment) -> Option<Assignment> {
        let (leader, follower) = (self.present(assignment.leader), self.present(assignment.follower));
        let successor =
            match leader {
                Some(leader) if leader.draining => {
                    follower.filter(|it| it.is_available() && !is_cut_off(it) && assignment.follower_up_to_date)
                }
                Some(leader) if assignment.stalled => {
                    let is_better = |it: &Member| it.steady || is_cut_off(leader) && it.deep_storage == Reach::Fine;
                    follower.filter(|it| it.is_available() && is_better(it) && assignment.follower_up_to_date)
                }
                Some(_) => None,
                None => follower.filter(|it| !is_cut_off(it) || self.with_deep_storage(None).next().is_none()).or_else(
                    || self.available(None).min_by_key(|it| (it.deep_storage, self.leads.of(it.id, assignment.table))),
                ),
            };
        Some(Assignment { leader: Some(successor?.id), follower: None, follower_up_to_date: false, ..assignment })
    }

    /// Replaces a follower that is missing, silent, draining or cut off from deep storage.
    fn replace_follower(&self, assignment: Assignment) -> Option<Assignment> {
        self.present(assignment.leader)?;
        let follower = match self.present(assignment.follower).filter(|it| !it.draining) {
            None => {
                self.available(assignment.leader).min_by_key(|it| (it.deep_storage, self.follower_cost(assignment, it)))
            }
            Some(follower) if is_cut_off(follower) => {
                let able = self.with_deep_storage(assignment.leader).filter(|it| self.fetching(it) < RESCUES_AT_ONCE);
                Some(able.min_by_key(|it| self.follower_cost(assignment, it))?)
            }
            Some(_) => return None,
        };
        let follower = follower.map(|it| it.id);
        (follower != assignment.follower).then_some(Assignment { follower, follower_up_to_date: false, ..assignment })
    }

    /// Whether the follower is to take over as soon as it can.
    fn should_take_over(&self, assignment: Assignment) -> bool {
        let pair = assignment.leader.zip(self.present(assignment.follower).filter(|it| it.steady));
        pair.is_some_and(|(leader, follower)| self.leads.is_worth_moving(assignment.table, leader, follower.id))
    }

    /// Swaps the leader and a follower that has caught up, if that evens out the leaders.
    fn promote(&self, assignment: Assignment) -> Option<Assignment> {
        (assignment.follower_up_to_date && self.should_take_over(assignment)).then_some(Assignment {
            leader: assignment.follower,
            follower: assignment.leader,
            ..assignment
        })
    }

    /// Changes a follower: to one that leads too little and will take over, or to one that is better placed.
    fn move_follower(&self, assignment: Assignment) -> Option<Assignment> {
        let (leader, follower) = (self.present(assignment.leader)?, self.present(assignment.follower)?);
        if !assignment.follower_up_to_date || leader.draining {
            return None;
        }
        let free = || self.available(assignment.leader).filter(|it| it.steady && self.fetching(it) == 0);
        let successor = free().filter(|it| self.leads.is_worth_moving(assignment.table, leader.id, it.id));
        let successor = successor.min_by_key(|it| self.leads.of(it.id, assignment.table));
        let better = || {
            let best = free().min_by_key(|it| self.follower_cost(assignment, it))?;
            let (near, was_near) = (self.follower_cost(assignment, best).0, self.follower_cost(assignment, follower).0);
            (near == was_near && self.follows.is_worth_moving(assignment.table, follower.id, best.id)
                || was_near && !near)
                .then_some(best)
        };
        Some(Assignment { follower: Some(successor.or_else(better)?.id), follower_up_to_date: false, ..assignment })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::{Node, Role};

    fn ingesters(count: u32, zones: u32) -> Vec<Member> {
        let member = |id| {
            let (name, address, zone) = (String::new(), String::new(), format!("{}", id % zones));
            let node = Node { name, role: Role::Ingester, address, zone }.into();
            Member {
                id: NodeId(id),
                node,
                liveness: Liveness::Up,
                draining: false,
                steady: true,
                repair_slowdown: 1,
                incarnation: 0,
                threads: 1,
                job_bytes: 0,
                capacity_bytes: 0,
                deep_storage: Reach::Fine,
            }
        };
        (0..count).map(member).collect()
    }

    /// Applies changes until there are none. A follower has caught up one round after it was named.
    fn settle(assignments: &mut [Assignment], ingesters: &[Member]) {
        for _ in 0..500 {
            let changes = changes(assignments, ingesters);
            if changes.is_empty() && assignments.iter().all(|assignment| assignment.follower_up_to_date) {
                return;
            }
            for assignment in &mut *assignments {
                let next =
                    changes.iter().find(|it| (it.table, it.partition) == (assignment.table, assignment.partition));
                let next = next.copied().unwrap_or(Assignment { follower_up_to_date: true, ..*assignment });
                assert!(
                    assignment.leader.is_none()
                        || next.leader == assignment.leader
                        || next.leader == assignment.follower && assignment.follower_up_to_date
                );
                *assignment = next;
            }
        }
        panic!("it does not come to rest");
    }

    #[test]
    fn a_partition_leaves_those_that_are_cut_off_from_deep_storage_only_for_one_that_is_not() {
        use Reach::*;
        // Ingester 0 leads and 1 follows. All have stalled lately.
        let next = |reaches: [Reach; 3], follower_up_to_date, stalled, leader_is_away: bool| {
            let mut ingesters = ingesters(3, 1);
            ingesters.iter_mut().zip(reaches).for_each(|(it, reach)| (it.deep_storage, it.steady) = (reach, false));
            ingesters[0].liveness = if leader_is_away { Liveness::Away } else { Liveness::Up };
            let (leader, follower) = (Some(NodeId(0)), Some(NodeId(1)));
            let assignment = Assignment {
                table: TableId(1),
                partition: Partition(0),
                leader,
                follower,
                follower_up_to_date,
                stalled,
            };
            changes(&[assignment], &ingesters).pop().map(|it| [it.leader, it.follower].map(|node| node.unwrap().0))
        };
        assert_eq!(next([CutOff, Fine, Fine], true, true, false), Some([1, 2]));
        assert_eq!(next([CutOff, CutOff, Fine], true, true, false), Some([0, 2]));
        assert_eq!(next([Fine, CutOff, Fine], false, false, false), Some([0, 2]));
        assert_eq!(next([Fine, CutOff, Fine], true, false, true), Some([2, 1]));
        assert_eq!(next([Fine, CutOff, CutOff], true, false, true), Some([1, 2]));
        assert_eq!(next([Fine, CutOff, Fine], true, false, false), Some([0, 2]), "it may be level only by the log");
        assert_eq!(next([CutOff, CutOff, Fine], true, false, false), Some([0, 2]));
        assert_eq!(next([CutOff, Fine, Fine], true, false, false), None, "nothing suffers");
        assert_eq!(next([CutOff, CutOff, Doubtful], true, true, false), None, "it may be everybody's trouble");
    }

    #[test]
    fn newcomers_get_an_even_share_and_lead_only_what_they_have_followed() {
        for (tables, partitions, zones) in [(1, 40, 3), (1, 4, 1), (10, 1, 2), (3, 7, 2), (2, 40, 1)] {
            let assignment = |n: u32| {
                let (table, partition) = (TableId((n / partitions).into()), Partition(n % partitions));
                Assignment {
                    table,
                    partition,
                    leader: None,
                    follower: None,
                    follower_up_to_date: false,
                    stalled: false,
                }
            };
            let mut assignments: Vec<_> = (0..tables * partitions).map(assignment).collect();
            for count in [1, 2, 3, 7, 40] {
                settle(&mut assignments, &ingesters(count, zones));
                let leads =
                    || (0..count).map(|id| assignments.iter().filter(|it| it.leader == Some(NodeId(id))).count());
                assert!(leads().max().unwrap() <= leads().min().unwrap() + 1, "{:?}", leads().collect::<Vec<_>>());
                for Assignment { leader, follower, .. } in assignments.iter().filter(|_| count > 1) {
                    let (leader, follower) = (leader.unwrap().0, follower.unwrap().0);
                    assert!(leader != follower && (zones == 1 || leader % zones != follower % zones));
                }
            }
        }
    }
}
