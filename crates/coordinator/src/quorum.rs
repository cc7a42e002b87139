//! Chooses the quorum, and changes it. `baton_catalog::Quorum` says what it is for.

use crate::{
    members::{Liveness, Member},
    term::{TICK, Term},
    witnesses,
};
use baton_catalog::{Op, Quorum, QuorumMembers, Role};
use baton_types::Format;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::timeout;

/// Of three, any one may be slow. Of two, a poll would need both, and so would an answer even while the sequence works.
const QUORUM_SIZE: usize = 3;
/// A version that has not been held for this long is a problem for an operator.
const OVERDUE_AFTER: Duration = Duration::from_secs(2);

pub(crate) async fn keep_choosing(term: Arc<Term>) {
    let owner = term.replica.owner();
    // The first version in which this term has seen the present quorum and the next. Later ones may never be held.
    let mut announcement = term.catalog();
    loop {
        let catalog = term.catalog();
        if announcement.quorum(owner) != catalog.quorum(owner) || catalog.quorum(owner).next.is_none() {
            announcement = catalog.clone();
        }
        let Quorum { members, next, .. } = catalog.quorum(owner).clone();
        let chosen = choose(&members, &term.members(Role::Coordinator));
        let wanted = Some(chosen.clone()).filter(|chosen| *chosen != members);
        let step = if catalog.format < Format::V0_5 || wanted.is_none() && next.is_none() {
            None
        } else if wanted != next {
            Some(Quorum { owner, members, next: wanted })
        } else {
            // Brokers that have not heard of the next quorum must do so by their next poll.
            let is_announced = timeout(TICK, witnesses::until_exposable(&term, &announcement)).await.is_ok();
            is_announced.then_some(Quorum { owner, members: chosen, next: None })
        };
        if let Some(quorum) = step {
            tracing::info!(members = ?quorum.members, next = ?quorum.next, "the quorum changes");
            announcement = term.committer.commit(vec![Op::SetQuorum(quorum)]).await.unwrap_or(catalog);
        }
        tokio::time::sleep(TICK).await;
    }
}

/// Three coordinators that are up, with as few changes as may be. Without so many, a quorum stays while most of it is up, since it
/// then lets brokers do without the sequence. Otherwise there is none, so that one more failure does no harm.
fn choose(present: &QuorumMembers, coordinators: &[Member]) -> QuorumMembers {
    // A new leader has yet to hear from some. That is no reason to replace them, nor to take them in.
    let is_up =
        |it: &&Member| it.liveness == Liveness::Up || it.liveness == Liveness::Awaited && present.contains(&it.id);
    let (mut chosen, mut others): (Vec<_>, Vec<_>) =
        coordinators.iter().filter(is_up).partition(|it| present.contains(&it.id));
    if chosen.len() + others.len() < QUORUM_SIZE {
        let are_registered = present.iter().all(|id| coordinators.iter().any(|it| it.id == *id));
        return if are_registered && 2 * chosen.len() > present.len() { present.clone() } else { BTreeSet::new() };
    }
    while chosen.len() < QUORUM_SIZE {
        others.sort_by_key(|other| (chosen.iter().any(|it| it.node.zone == other.node.zone), other.id));
        chosen.push(others.remove(0));
    }
    chosen.iter().map(|it| it.id).collect()
}

/// Why this leader acknowledges nothing, for an operator.
pub(crate) fn problem(term: &Term) -> Option<String> {
    (term.holders.waiting_time() >= OVERDUE_AFTER).then(|| {
        "new versions of the catalog reach neither most coordinators nor every broker, so no change is confirmed and queries fail; \
         start the coordinators that are down, or run `baton node forget` for each broker that has stopped"
            .into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::Node;
    use baton_types::NodeId;

    /// `states` has a letter for each of the coordinators 1, 2 and so on, and so has `zones`.
    fn chosen(present: &[u32], states: &str, zones: &str) -> Vec<u32> {
        let member = |(id, (state, zone)): (u32, (char, char))| Member {
            id: NodeId(id),
            node: Node { name: id.to_string(), role: Role::Coordinator, address: id.to_string(), zone: zone.into() }
                .into(),
            liveness: match state {
                'u' => Liveness::Up,
                'w' => Liveness::Awaited,
                _ => Liveness::Away,
            },
            draining: false,
            steady: true,
            repair_slowdown: 1,
            incarnation: 0,
            threads: 1,
            job_bytes: 0,
            capacity_bytes: 0,
            deep_storage: Default::default(),
        };
        let coordinators: Vec<_> = (1..).zip(states.chars().zip(zones.chars())).map(member).collect();
        choose(&present.iter().copied().map(NodeId).collect(), &coordinators).iter().map(|id| id.0).collect()
    }

    #[test]
    fn a_quorum_is_three_coordinators_in_different_zones_or_none() {
        assert_eq!(chosen(&[], "uuuuu", "aabbc"), [1, 3, 5]);
        assert_eq!(chosen(&[], "uuw", "abc"), [0; 0]);
        assert_eq!(chosen(&[1, 2, 3], "uwwuu", "abcbc"), [1, 2, 3]);
        assert_eq!(chosen(&[1, 2, 3], "uu-uu", "abcbc"), [1, 2, 5]);
        assert_eq!(chosen(&[1, 2, 3], "uu-", "abc"), [1, 2, 3]);
        assert_eq!(chosen(&[1, 2, 3], "u--", "abc"), [0; 0]);
        assert_eq!(chosen(&[1, 2, 3], "uu", "ab"), [0; 0], "the third has been forgotten");
    }
}
