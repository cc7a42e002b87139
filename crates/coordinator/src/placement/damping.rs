//! Slows the repair of a server that keeps coming back after it was taken for lost. The repair still begins after the
//! grace period, and the repair of other servers' segments does not wait for it.

use super::{Placement, SegmentKey, moves::PASSES_AT_ONCE, pace::CopyBudget};
use baton_catalog::SegmentEntry;
use baton_types::NodeId;
use std::collections::BTreeSet;
use tokio::time::Instant;

/// How fast the copies of one lost server may be replaced.
pub(super) struct Damping {
    /// See [`crate::members::Member::repair_slowdown`].
    pub slowdown: u32,
    budget: CopyBudget,
    /// The segments that wait for that budget.
    pub waiting: BTreeSet<SegmentKey>,
}

impl Damping {
    pub fn new(now: Instant) -> Self {
        Self { slowdown: 1, budget: CopyBudget::new(now), waiting: BTreeSet::new() }
    }

    fn is_open(&self, now: Instant) -> bool {
        self.slowdown == 1 || self.budget.is_paid(now)
    }
}

impl Placement {
    /// Whether the replacement of this holder's copy must wait. It need not if another copy is out of reach too.
    pub(super) fn is_damped(&self, segment: &SegmentEntry, holder: NodeId) -> bool {
        let serves = |id: &NodeId| self.server(*id).is_some_and(|it| it.serves(segment.id()));
        self.server(holder).is_some_and(|it| !it.damping.is_open(self.now))
            && segment.holders.iter().all(|id| *id == holder || serves(id))
    }

    /// Counts the replacement of one of this holder's copies.
    pub(super) fn charge_damping(&mut self, holder: NodeId, bytes: u64) {
        if self.server(holder).is_some_and(|it| it.damping.slowdown > 1) {
            let takers = self.servers.iter().filter(|it| it.is_available()).count() as u64;
            let full_rate = self.pace.node_bytes_per_s.saturating_mul(takers).min(self.pace.total_bytes_per_s);
            let (now, damping) = (self.now, &mut self.server_mut(holder).damping);
            damping.budget.pay(bytes, full_rate / u64::from(damping.slowdown), now);
        }
    }

    /// Hands the newest of the waiting segments back to repair, where their budgets allow.
    pub(super) fn resume_damped(&mut self) {
        for damping in self.servers.iter_mut().map(|it| &mut it.damping).filter(|it| it.is_open(self.now)) {
            let count = if damping.slowdown == 1 { usize::MAX } else { PASSES_AT_ONCE };
            self.needs_move.extend(std::iter::from_fn(|| damping.waiting.pop_first()).take(count));
        }
    }

    pub(super) fn has_damped(&self) -> bool {
        self.servers.iter().any(|it| !it.damping.waiting.is_empty())
    }
}
