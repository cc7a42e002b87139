//! The ids that a partition may be about to store, which no other partition stores meanwhile. See `compare.rs`.

use baton_types::{Millis, Offset, Partition, dedupe::EventId};
use baton_wire::ClaimRank;
use std::{cmp::Ordering, sync::Arc, time::Duration};
use tokio::time::Instant;

/// An abandoned claim that holds another partition up is given up after this long. Most are saved anew before.
const ABANDONED_PATIENCE: Duration = Duration::from_secs(3);
/// They are given up too when there are more than this many, which bounds their memory.
const MOST_ABANDONED: usize = 8;

/// The ids of a checkpoint that starts at `start`, in ascending order.
#[derive(Clone)]
pub struct Claim {
    pub start: Offset,
    pub ids: Arc<[EventId]>,
    pub rank: ClaimRank,
    pub standing: Standing,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// The other partitions are being asked.
    Asking,
    /// A partition of a lower rank has been let through meanwhile, so they must be asked again.
    Overtaken,
    Firm,
    /// The checkpoint was thrown away at this time. Its commit may still be on its way.
    Abandoned(Instant),
}

impl Claim {
    pub fn has_any(&self, ascending: &[EventId]) -> bool {
        let (mut own, mut other) = (0, 0);
        while let (Some(one), Some(another)) = (self.ids.get(own), ascending.get(other)) {
            let order = one.cmp(another);
            if order == Ordering::Equal {
                return true;
            }
            own += usize::from(order == Ordering::Less);
            other += usize::from(order == Ordering::Greater);
        }
        false
    }
}

/// Invariant: it has a claim for every checkpoint of its partition that could still commit under `token`.
#[derive(Default)]
pub struct Claims {
    pub token: Option<u64>,
    pub list: Vec<Claim>,
    /// Whether another partition has had to wait for an abandoned claim.
    pub is_in_the_way: bool,
}

impl Claims {
    /// Drops the claims whose checkpoints have been committed, or never can be.
    pub fn settle(&mut self, saved: Offset) {
        self.list.retain(|claim| claim.start >= saved);
        self.is_in_the_way &= self.abandoned().count() > 0;
    }

    pub fn withdraw(&mut self, claim: &Claim) {
        self.list.retain(|it| !Arc::ptr_eq(&it.ids, &claim.ids));
    }

    fn find(&mut self, claim: &Claim) -> Option<&mut Claim> {
        self.list.iter_mut().find(|it| Arc::ptr_eq(&it.ids, &claim.ids))
    }

    /// Makes a claim firm that no other partition has objected to. Returns `false` if it has been overtaken or given up.
    pub fn confirm(&mut self, claim: &Claim) -> bool {
        self.find(claim).filter(|it| it.standing == Standing::Asking).map(|it| it.standing = Standing::Firm).is_some()
    }

    /// Whether a `rival` for one of the claim's ids must wait. If not, the claim is overtaken.
    pub fn holds_up(&mut self, claim: &Claim, rival: ClaimRank) -> bool {
        // It may have gone with a token that the catalog has yet to replace.
        let Some(claim) = self.find(claim) else { return true };
        match claim.standing {
            Standing::Asking | Standing::Overtaken if rival < claim.rank => {
                claim.standing = Standing::Overtaken;
                return false;
            }
            Standing::Abandoned(_) => self.is_in_the_way = true,
            _ => {}
        }
        true
    }

    /// A partition with abandoned claims goes first, since others may be waiting for it to save those ids anew.
    pub fn next_rank(&self, now: Millis, partition: Partition) -> ClaimRank {
        ClaimRank(if self.abandoned().count() > 0 { Millis::MIN } else { now }, partition)
    }

    pub fn abandon_all(&mut self) {
        self.list.retain(|claim| !matches!(claim.standing, Standing::Asking | Standing::Overtaken));
        let firm = self.list.iter_mut().filter(|claim| claim.standing == Standing::Firm);
        firm.for_each(|claim| claim.standing = Standing::Abandoned(Instant::now()));
    }

    /// Whether the claims should be given up. That takes a new token, which voids all partitions' checkpoints on their way.
    pub fn are_a_burden(&self) -> bool {
        self.abandoned().count() > MOST_ABANDONED
            || self.is_in_the_way && self.abandoned().any(|at| at.elapsed() > ABANDONED_PATIENCE)
    }

    fn abandoned(&self) -> impl Iterator<Item = Instant> {
        self.list.iter().filter_map(|claim| if let Standing::Abandoned(at) = claim.standing { Some(at) } else { None })
    }
}
