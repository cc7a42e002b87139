//! When to claim the leadership. Any claim is safe, because the sequence fences the last leader; all this is about
//! not claiming in vain.
//!
//! The nodes vote with their heartbeats, by saying whether any leader welcomes them. So it does not matter whether a
//! standby can hear the leader, and a leader that is alive but of no use to anybody loses its place.

use crate::{context::Context, leadership::Leadership, members::Poll};
use baton_catalog::{Catalog, Draft, Op};
use baton_types::{Epoch, Version};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(50);
/// How long the vote must stand, and how much longer for each standby that goes before this one.
const CONFIRMATION: Duration = Duration::from_millis(400);
const STAGGER: Duration = Duration::from_millis(500);
/// The time that a new leader gets to welcome the nodes.
const HONEYMOON: Duration = Duration::from_secs(1);
/// How long the catalog must stand still before a standby with few votes claims. It doubles with each such claim.
const STANDSTILL: Duration = Duration::from_millis(1_500);
const MOST_DOUBLINGS: u32 = 8;

impl Poll {
    /// Without one, the head must confirm the standstill: to a standby that is cut off from it, any catalog stands still.
    fn is_majority(self) -> bool {
        2 * self.unled > self.registered
    }
}

struct Candidate {
    epoch: Epoch,
    epoch_since: Instant,
    version: Version,
    version_since: Instant,
    wanted_since: Option<Instant>,
    /// Claims made without a majority since this coordinator last saw one.
    doubtful_claims: u32,
}

impl Candidate {
    fn new(now: Instant) -> Self {
        let (epoch, version) = Default::default();
        Self { epoch, epoch_since: now, version, version_since: now, wanted_since: None, doubtful_claims: 0 }
    }

    fn should_claim(&mut self, epoch: Epoch, version: Version, poll: Poll, now: Instant) -> bool {
        if epoch != self.epoch {
            (self.epoch, self.epoch_since, self.wanted_since) = (epoch, now, None);
        }
        if version != self.version {
            (self.version, self.version_since) = (version, now);
        }
        if 2 * poll.heard > poll.registered {
            self.doubtful_claims = 0;
        }
        if 2 * poll.unled <= poll.heard || now - self.epoch_since < HONEYMOON {
            self.wanted_since = None;
            return false;
        }
        if now - *self.wanted_since.get_or_insert(now) < CONFIRMATION + STAGGER * poll.rank {
            return false;
        }
        if poll.is_majority() {
            return true;
        }
        // The nodes that we do not hear may be dead, or happy with a leader on the other side of a cut.
        let claims = now - self.version_since >= STANDSTILL * (1 << self.doubtful_claims);
        self.doubtful_claims = (self.doubtful_claims + u32::from(claims)).min(MOST_DOUBLINGS);
        claims
    }
}

/// Claims the leadership whenever that is called for, and keeps it in `current` for as long as it lasts.
pub(crate) async fn run(context: Arc<Context>, current: Arc<Mutex<Option<Arc<Leadership>>>>) {
    let address = &context.config.node.address;
    let is_vacant = |catalog: &Catalog| catalog.leader.as_ref().is_none_or(|leader| leader == address);
    let mut candidate = Candidate::new(Instant::now());
    loop {
        let (seen, now) = (context.replica.newest(), Instant::now());
        let poll = context.members.lock().poll(&seen, now);
        if (is_vacant(&seen) || candidate.should_claim(seen.epoch, seen.version, poll, now))
            && let Ok(head) = context.replica.head().await
            && (is_vacant(&head) || head.epoch == seen.epoch && (poll.is_majority() || head.version == seen.version))
        {
            let mut draft = Draft::new(&head, context.env.now(), context.env.random());
            let claim = [Op::Lead { address: address.clone() }, Op::Register(context.config.node.clone())];
            draft.add(claim).expect("a claim is never refused");
            let asked = Instant::now();
            if let Ok(catalog) = context.replica.commit(draft).await {
                tracing::info!(epoch = %catalog.epoch, ?poll, "this coordinator leads");
                metrics::counter!("baton_coordinator_terms_total").increment(1);
                metrics::gauge!("baton_coordinator_leads").set(1);
                let leadership = Leadership::begin(context.clone(), catalog, asked.elapsed());
                let term = leadership.term.clone();
                *current.lock() = Some(leadership);
                term.ended().await;
                *current.lock() = None;
                tracing::warn!(epoch = %term.epoch, "another coordinator leads now");
                metrics::gauge!("baton_coordinator_leads").set(0);
                // The newest version seen may still name this coordinator.
                _ = context.replica.head().await;
            }
        }
        sleep(TICK).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times at which a standby claims during ten minutes, if the leader takes its place back at once.
    fn claims(poll: Poll, leader_commits: bool) -> Vec<Duration> {
        let start = Instant::now();
        let (mut candidate, mut claims, mut version) = (Candidate::new(start), Vec::new(), 1);
        for tick in 0..12_000 {
            version += u64::from(leader_commits && tick % 10 == 0);
            let terms = claims.len() as u64;
            if candidate.should_claim(Epoch(terms), Version(version + terms), poll, start + TICK * tick) {
                claims.push(TICK * tick);
            }
        }
        claims
    }

    #[test]
    fn a_majority_without_a_leader_gets_one_even_if_the_old_one_commits() {
        let poll = Poll { registered: 6, heard: 5, unled: 5, rank: 0 };
        assert_eq!(claims(poll, true)[0], HONEYMOON + CONFIRMATION);
        assert_eq!(claims(Poll { rank: 1, ..poll }, true)[0], HONEYMOON + CONFIRMATION + STAGGER);
    }

    #[test]
    fn a_standby_that_hears_nobody_or_only_the_content_never_claims() {
        assert!(claims(Poll { registered: 6, heard: 0, unled: 0, rank: 0 }, false).is_empty());
        assert!(claims(Poll { registered: 6, heard: 5, unled: 1, rank: 0 }, false).is_empty());
    }

    #[test]
    fn a_minority_claims_only_a_catalog_that_stands_still_and_ever_less_often() {
        let poll = Poll { registered: 6, heard: 2, unled: 2, rank: 0 };
        assert!(claims(poll, true).is_empty());
        let claims = claims(poll, false);
        assert!(claims[0] == STANDSTILL && claims.len() < 10, "{claims:?}");
    }
}
