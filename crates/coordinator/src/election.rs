//! Decides when to claim the leadership. Any claim is safe, because the sequence fences the last leader. The rules here
//! only avoid needless claims.
//!
//! The nodes vote with their heartbeats, by saying whether any leader welcomes them. So it does not matter whether a
//! standby can hear the leader, and a leader that is alive but of no use to most nodes, or to most of one role, loses its place.

use crate::{context::Context, leadership::Leadership, members::Votes, upgrade};
use baton_catalog::{Catalog, Draft, Op};
use baton_types::{Epoch, Version};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// How often a standby counts the votes.
const TICK: Duration = Duration::from_millis(50);
/// How long most of the nodes that a standby hears must be without a leader before it claims. One late reply is not enough.
const CONFIRMATION: Duration = Duration::from_millis(400);
/// How much longer it waits for each standby that ranks before it, so that they do not claim at the same time.
const STAGGER: Duration = Duration::from_millis(500);
/// The time that a new leader gets to welcome the nodes, before votes count against it.
const NEW_LEADER_GRACE: Duration = Duration::from_secs(1);
/// How long the catalog must stand still before a standby without a majority claims. It doubles with each such claim.
const STANDSTILL: Duration = Duration::from_millis(1_500);
/// Nodes that have had another leader for this long are on its side of any partition. Those on the other side notice
/// within about a second that they have none.
const SERVED_FOR: Duration = Duration::from_secs(2);
/// [`STANDSTILL`] doubles at most this often, to about six minutes.
const MAX_DOUBLINGS: u32 = 8;
/// How long one role must be without a leader before a standby claims. It doubles likewise, in case no coordinator suits all.
const ROLE_UNLED_FOR: Duration = Duration::from_secs(3);
/// That doubling is forgotten once every role has had a leader for this long.
const ROLES_LED_FOR: Duration = Duration::from_secs(60);
/// A leader that resigns welcomes nobody for this long, in which a standby can claim.
const RESIGNING_FOR: Duration = Duration::from_secs(5);
/// The least time between two resignations. It doubles likewise, since the others may have the same trouble.
const RESIGNATION_PAUSE: Duration = Duration::from_secs(15);

/// How a leader that cannot do its work lets a standby try.
#[derive(Default)]
pub(crate) struct Resignation {
    /// The term that this coordinator last offered, and when.
    last: Option<(Epoch, Instant)>,
    doublings: u32,
}

impl Resignation {
    pub fn offer(&mut self, epoch: Epoch, now: Instant) {
        if let Some((_, at)) = self.last {
            let pause = RESIGNATION_PAUSE * (1 << self.doublings);
            if now - at < pause {
                return;
            }
            self.doublings = if now - at < 4 * pause { (self.doublings + 1).min(MAX_DOUBLINGS / 2) } else { 0 };
        }
        tracing::warn!(%epoch, "this coordinator cannot do its work, and lets a standby take over");
        self.last = Some((epoch, now));
    }

    pub fn is_offered(&self, epoch: Epoch, now: Instant) -> bool {
        self.last.is_some_and(|(offered, at)| offered == epoch && now - at < RESIGNING_FOR)
    }
}

impl Votes {
    /// Whether most registered nodes have no leader. Without that, a standby must confirm the standstill by reading the
    /// head, since to a standby that is cut off from the sequence any catalog seems to stand still.
    fn is_majority(self) -> bool {
        2 * self.unled > self.registered
    }
}

/// What a standby has seen of the catalog and the votes, and since when. It does no I/O.
struct Candidate {
    epoch: Epoch,
    epoch_since: Instant,
    version: Version,
    version_since: Instant,
    /// Since when most of the nodes that are heard have been without a leader.
    wanted_since: Option<Instant>,
    /// Since when most of the nodes that are heard have had a leader.
    led_since: Option<Instant>,
    /// Claims made without a majority since this coordinator last saw one, or saw its nodes served by another leader.
    doubtful_claims: u32,
    /// Whether some role is without a leader, and since when that has been so or not.
    unled_role: (bool, Instant),
    /// Claims made lately for the sake of one role.
    claims_for_role: u32,
}

impl Candidate {
    fn new(now: Instant) -> Self {
        Self {
            epoch: Epoch::default(),
            epoch_since: now,
            version: Version::default(),
            version_since: now,
            wanted_since: None,
            led_since: None,
            doubtful_claims: 0,
            unled_role: (false, now),
            claims_for_role: 0,
        }
    }

    fn should_claim_for_role(&mut self, votes: Votes, now: Instant) -> bool {
        if self.unled_role.0 != votes.has_unled_role {
            self.unled_role = (votes.has_unled_role, now);
        }
        let lasted = now - self.unled_role.1.max(self.epoch_since);
        if !votes.has_unled_role && lasted >= ROLES_LED_FOR {
            self.claims_for_role = 0;
        }
        let claims =
            votes.has_unled_role && lasted >= ROLE_UNLED_FOR * (1 << self.claims_for_role) + STAGGER * votes.rank;
        self.claims_for_role = (self.claims_for_role + u32::from(claims)).min(MAX_DOUBLINGS);
        claims
    }

    fn should_claim(&mut self, epoch: Epoch, version: Version, votes: Votes, now: Instant) -> bool {
        if epoch != self.epoch {
            self.epoch = epoch;
            self.epoch_since = now;
            self.wanted_since = None;
            self.led_since = None;
        }
        if version != self.version {
            self.version = version;
            self.version_since = now;
        }
        self.led_since = (2 * votes.unled < votes.heard).then(|| self.led_since.unwrap_or(now));
        if 2 * votes.heard > votes.registered || self.led_since.is_some_and(|since| now - since >= SERVED_FOR) {
            self.doubtful_claims = 0;
        }
        if !votes.is_majority() && self.should_claim_for_role(votes, now) {
            return true;
        }
        if 2 * votes.unled <= votes.heard || now - self.epoch_since < NEW_LEADER_GRACE {
            self.wanted_since = None;
            return false;
        }
        if now - *self.wanted_since.get_or_insert(now) < CONFIRMATION + STAGGER * votes.rank {
            return false;
        }
        if votes.is_majority() {
            return true;
        }
        // The nodes that this standby does not hear may be dead, or may have a leader on the other side of a network partition.
        let claims = now - self.version_since >= STANDSTILL * (1 << self.doubtful_claims);
        self.doubtful_claims = (self.doubtful_claims + u32::from(claims)).min(MAX_DOUBLINGS);
        claims
    }
}

/// Claims the leadership whenever that is called for, and keeps it in `current` for as long as it lasts.
pub(crate) async fn run(context: Arc<Context>, current: Arc<Mutex<Option<Arc<Leadership>>>>) {
    let address = &context.config.node.address;
    let is_vacant = |catalog: &Catalog| catalog.leader.as_ref().is_none_or(|leader| leader == address);
    let mut candidate = Candidate::new(Instant::now());
    loop {
        let seen = context.replica.newest();
        let now = Instant::now();
        let votes = context.members.lock().votes(&seen, now);
        if (is_vacant(&seen) || candidate.should_claim(seen.epoch, seen.version, votes, now))
            && let Ok(head) = context.replica.head().await
            && (is_vacant(&head)
                || head.epoch == seen.epoch
                    && (votes.is_majority() || votes.has_unled_role || head.version == seen.version))
            && let Ok(migration) = upgrade::migration(&context, &head).await
        {
            let mut draft = Draft::new(&head, context.env.now(), context.env.random());
            let claim = [Op::Lead { address: address.clone() }, Op::Register(context.config.node.clone())];
            draft.add(claim.into_iter().chain(migration)).expect("a claim is never refused");
            let asked = Instant::now();
            if let Ok(catalog) = context.replica.commit(draft).await {
                tracing::info!(epoch = %catalog.epoch, poll = ?votes, "this coordinator leads");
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
    fn claims(votes: Votes, leader_commits: bool) -> Vec<Duration> {
        let start = Instant::now();
        let (mut candidate, mut claims, mut version) = (Candidate::new(start), Vec::new(), 1);
        for tick in 0..12_000 {
            version += u64::from(leader_commits && tick % 10 == 0);
            let terms = claims.len() as u64;
            if candidate.should_claim(Epoch(terms), Version(version + terms), votes, start + TICK * tick) {
                claims.push(TICK * tick);
            }
        }
        claims
    }

    #[test]
    fn a_majority_without_a_leader_gets_one_even_if_the_old_one_commits() {
        let votes = Votes { registered: 6, heard: 5, unled: 5, ..Votes::default() };
        assert_eq!(claims(votes, true)[0], NEW_LEADER_GRACE + CONFIRMATION);
        assert_eq!(claims(Votes { rank: 1, ..votes }, true)[0], NEW_LEADER_GRACE + CONFIRMATION + STAGGER);
    }

    #[test]
    fn a_standby_that_hears_nobody_or_only_the_content_never_claims() {
        assert!(claims(Votes { registered: 6, heard: 0, unled: 0, ..Votes::default() }, false).is_empty());
        assert!(claims(Votes { registered: 6, heard: 5, unled: 1, ..Votes::default() }, false).is_empty());
    }

    #[test]
    fn a_role_without_a_leader_gets_one_but_ever_less_often() {
        let claims = claims(Votes { registered: 8, heard: 8, unled: 2, rank: 0, has_unled_role: true }, true);
        assert!(claims[0] == ROLE_UNLED_FOR && claims.len() < 10, "{claims:?}");
    }

    #[test]
    fn a_leader_that_never_can_work_resigns_ever_less_often() {
        let (start, mut resignation, mut term) = (Instant::now(), Resignation::default(), 0);
        for now in (0..600).map(|second| start + Duration::from_secs(second)) {
            resignation.offer(Epoch(term), now);
            term += u64::from(resignation.is_offered(Epoch(term), now));
        }
        assert_eq!(term, 6);
    }

    #[test]
    fn a_minority_claims_only_a_catalog_that_stands_still_and_ever_less_often() {
        let votes = Votes { registered: 6, heard: 2, unled: 2, ..Votes::default() };
        assert!(claims(votes, true).is_empty());
        let claims = claims(votes, false);
        assert!(claims[0] == STANDSTILL && claims.len() < 10, "{claims:?}");
    }
}
