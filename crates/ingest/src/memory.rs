//! Counts the bytes that the policies bound.

use crate::{Ingester, policy::Usage};
use baton_types::{Budget, Millis, Reservation};
use parking_lot::{Mutex, MutexGuard};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The memory for work on the tails. Each kind has its own, so that checkpoints never wait for seals, and nothing that
/// waits for deep storage holds up what can be done without it.
#[derive(Clone)]
pub struct Budgets {
    /// Replies of the built-in log that are on their way.
    pub fetches: Budget,
    /// Checkpoints and bundles that are being encoded.
    pub checkpoints: Budget,
    /// Held by the one checkpoint that may outgrow `checkpoints`. See [`Headroom`].
    pub overdraft: Arc<Mutex<()>>,
    /// Seals that are being encoded.
    pub seals: Budget,
    /// Seals from before their encoding until their commit.
    pub unsaved_seals: Budget,
    /// Files that have been fetched only to be checked.
    pub checks: Budget,
}

impl Budgets {
    pub fn new(bytes: u64) -> Self {
        let share = |percent: u64| Budget::new(bytes / 100 * percent);
        Self {
            fetches: share(15),
            checkpoints: share(30),
            overdraft: Arc::default(),
            seals: share(35),
            unsaved_seals: share(15),
            checks: share(5),
        }
    }
}

/// The memory of a checkpoint whose rows may be far larger than its records, which shows only while they are parsed. It grows
/// while the budget has room. Beyond that, one checkpoint at a time goes on, since each that waits holds some of the budget.
pub struct Headroom<'a> {
    budget: &'a Budget,
    overdraft: &'a Mutex<()>,
    covered_bytes: u64,
    reservations: Vec<Reservation>,
    overdrawn: Option<MutexGuard<'a, ()>>,
}

impl<'a> Headroom<'a> {
    /// `covered_bytes` have been reserved already.
    pub fn new(budgets: &'a Budgets, covered_bytes: u64) -> Self {
        let (budget, overdraft) = (&budgets.checkpoints, &*budgets.overdraft);
        Self { budget, overdraft, covered_bytes, reservations: Vec::new(), overdrawn: None }
    }

    /// Blocks the thread until so many bytes in all may be used.
    pub fn cover(&mut self, bytes: u64) {
        if bytes <= self.covered_bytes || self.overdrawn.is_some() {
            return;
        }
        let more = bytes - self.covered_bytes;
        match self.budget.try_reserve(more).filter(|_| more <= self.budget.total()) {
            Some(reservation) => self.reservations.push(reservation),
            None => self.overdrawn = Some(self.overdraft.lock()),
        }
        self.covered_bytes = bytes;
    }
}

/// What all tails hold. It is kept as a running sum, since every partition asks for it many times a second.
#[derive(Default)]
pub struct HeldBytes {
    led: AtomicUsize,
    followed: AtomicUsize,
}

/// One tail's part of [`HeldBytes`], until this is dropped.
pub struct TailCharge {
    totals: Arc<HeldBytes>,
    is_led: bool,
    bytes: usize,
}

impl TailCharge {
    pub fn new(totals: Arc<HeldBytes>) -> Self {
        Self { totals, is_led: false, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, is_led: bool, bytes: usize) {
        let total = |is_led| if is_led { &self.totals.led } else { &self.totals.followed };
        total(is_led).fetch_add(bytes, Relaxed);
        total(self.is_led).fetch_sub(self.bytes, Relaxed);
        (self.is_led, self.bytes) = (is_led, bytes);
    }
}

impl Drop for TailCharge {
    fn drop(&mut self) {
        self.set(false, 0);
    }
}

/// Bytes that count in [`Usage`] until this is dropped.
pub struct Charge<'a> {
    total: &'a AtomicUsize,
    bytes: usize,
}

impl Charge<'_> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, bytes: usize) {
        self.total.fetch_add(bytes, Relaxed);
        self.total.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Relaxed);
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Ingester {
    pub(crate) fn charge(&self) -> Charge<'_> {
        Charge { total: &self.unsaved_bytes, bytes: 0 }
    }

    /// For a file of a tail that this node follows.
    pub(crate) fn charge_following(&self) -> Charge<'_> {
        Charge { total: &self.following_bytes, bytes: 0 }
    }

    /// Whether more may be read. Rows that have been handed off linger only while that holds up no new ones: a query that
    /// still wants them reads their files.
    pub(crate) fn make_room(&self) -> bool {
        if self.usage().may_read() {
            return true;
        }
        for slot in self.slots.read().values() {
            slot.held.send_if_modified(|held| held.drop_handed_off(Millis::MAX) | held.drop_spare_copies());
        }
        self.usage().may_read()
    }

    pub(crate) fn usage(&self) -> Usage {
        Usage {
            limit: self.config.memory_bytes,
            led: self.unsaved_bytes.load(Relaxed) + self.held_bytes.led.load(Relaxed),
            followed: self.following_bytes.load(Relaxed) + self.held_bytes.followed.load(Relaxed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_that_outgrows_the_budget_takes_the_overdraft() {
        let budgets = Budgets::new(1 << 30);
        let (total, mut headroom) = (budgets.checkpoints.total(), Headroom::new(&budgets, 0));
        headroom.cover(total / 2);
        assert!(budgets.checkpoints.available() <= total / 2 && !budgets.overdraft.is_locked());
        headroom.cover(2 * total);
        assert!(budgets.overdraft.is_locked());
        drop(headroom);
        assert!(budgets.checkpoints.available() == total && !budgets.overdraft.is_locked());
    }
}
