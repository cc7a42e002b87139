//! Accounts for the ingester's memory: the bytes that the tails hold, and the budgets for the work on them.

use crate::{config::Config, policy::MemoryUsage};
use baton_types::{Budget, Reservation};
use parking_lot::{Mutex, MutexGuard};
use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

/// All of a node's accounts of memory.
pub struct Memory {
    /// The most bytes for the tails, for what is on its way into them, and for the ids of tables with `dedupe`.
    limit: usize,
    /// The bytes on their way into tails that this node leads: events that have been read, and files being fetched.
    unsaved_bytes: AtomicUsize,
    inheriting_bytes: AtomicUsize,
    /// The bytes of the files that are being fetched for tails that this node follows.
    following_bytes: AtomicUsize,
    pub held_bytes: Arc<HeldBytes>,
    pub ids: Arc<IdMemory>,
    pub budgets: Budgets,
}

impl Memory {
    pub fn new(config: &Config) -> Self {
        Self {
            limit: config.memory_bytes,
            unsaved_bytes: AtomicUsize::default(),
            inheriting_bytes: AtomicUsize::default(),
            following_bytes: AtomicUsize::default(),
            held_bytes: Arc::default(),
            ids: Arc::new(IdMemory {
                limit: config.most_id_bytes.min(config.memory_bytes as u64 / 3 * 2),
                ..IdMemory::default()
            }),
            budgets: Budgets::new(config.work_bytes),
        }
    }

    /// An empty charge, for events on their way into a tail that this node leads.
    pub fn charge(&self) -> Charge<'_> {
        Charge { total: &self.unsaved_bytes, bytes: 0 }
    }

    /// An empty charge, for a file of a tail that this node leads.
    pub fn charge_inheriting(&self) -> Charge<'_> {
        Charge { total: &self.inheriting_bytes, bytes: 0 }
    }

    /// An empty charge, for a file of a tail that this node follows.
    pub fn charge_following(&self) -> Charge<'_> {
        Charge { total: &self.following_bytes, bytes: 0 }
    }

    pub fn usage(&self) -> MemoryUsage {
        let inheriting = self.inheriting_bytes.load(Relaxed);
        MemoryUsage {
            limit: self.limit - self.ids.bytes().min(self.ids.limit) as usize,
            led: self.unsaved_bytes.load(Relaxed) + inheriting + self.held_bytes.led.load(Relaxed),
            followed: self.following_bytes.load(Relaxed) + self.held_bytes.followed.load(Relaxed),
            backlog: inheriting + self.held_bytes.backlog.load(Relaxed),
        }
    }
}

/// The memory for work on the tails. Each kind of work has its own budget, so that checkpoints never wait for seals, and
/// nothing that waits for deep storage holds up what can be done without it.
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
    /// Files of ids that have been fetched, and those that are being written.
    pub id_files: Budget,
    pub id_merges: Budget,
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
            // These two go beyond the whole, but a partition encodes no checkpoint while it fetches ids.
            id_files: share(10),
            id_merges: share(3),
        }
    }
}

/// The memory of a checkpoint whose rows may be far larger than its records, which shows only while they are parsed. The
/// reservation grows while the budget has room. Beyond that, one checkpoint at a time may overdraw the budget. Waiting for
/// room could deadlock, since each checkpoint that waits holds some of the budget.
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

    /// Blocks the thread until this many bytes in all may be used.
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

/// The bytes that all tails hold. They are kept as running sums, since every partition asks many times a second.
#[derive(Default)]
pub struct HeldBytes {
    led: AtomicUsize,
    followed: AtomicUsize,
    backlog: AtomicUsize,
}

/// One tail's share of [`HeldBytes`], which counts until this is dropped.
pub struct TailCharge {
    totals: Arc<HeldBytes>,
    is_led: bool,
    bytes: usize,
    backlog: usize,
}

impl TailCharge {
    pub fn new(totals: Arc<HeldBytes>) -> Self {
        Self { totals, is_led: false, bytes: 0, backlog: 0 }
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

    /// See [`MemoryUsage::backlog`].
    pub fn set_backlog(&mut self, bytes: usize) {
        self.totals.backlog.fetch_add(bytes, Relaxed);
        self.totals.backlog.fetch_sub(std::mem::replace(&mut self.backlog, bytes), Relaxed);
    }
}

impl Drop for TailCharge {
    fn drop(&mut self) {
        self.set(false, 0);
        self.set_backlog(0);
    }
}

/// The memory for the ids of all the partitions that this node leads. They may take two thirds of the tails', since a tail
/// that is short of memory is only sealed sooner, while a window that is spilled is read again for each checkpoint.
#[derive(Default)]
pub struct IdMemory {
    limit: u64,
    bytes: AtomicU64,
    windows: AtomicU64,
}

impl IdMemory {
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }
}

/// One window's share of [`IdMemory`], which counts until this is dropped.
pub struct IdCharge {
    memory: Arc<IdMemory>,
    bytes: u64,
}

impl IdCharge {
    pub fn new(memory: Arc<IdMemory>) -> Self {
        memory.windows.fetch_add(1, Relaxed);
        Self { memory, bytes: 0 }
    }

    pub fn set(&mut self, bytes: u64) {
        // One step, so that no other thread sees both sizes counted and spills for that.
        self.memory.bytes.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
    }

    pub fn free_bytes(&self) -> u64 {
        self.memory.limit.saturating_sub(self.memory.bytes())
    }

    /// Whether all windows together have less than half of their memory.
    pub fn is_plentiful(&self) -> bool {
        self.memory.bytes() < self.memory.limit / 2
    }

    /// When the windows are too large together, those that have more than an equal share give way.
    pub fn must_shrink_to(&self) -> Option<u64> {
        let excess = self.memory.bytes().saturating_sub(self.memory.limit);
        let share = self.memory.limit / self.memory.windows.load(Relaxed);
        Some(self.bytes.saturating_sub(excess).max(share)).filter(|bytes| *bytes < self.bytes)
    }
}

impl Drop for IdCharge {
    fn drop(&mut self) {
        self.set(0);
        self.memory.windows.fetch_sub(1, Relaxed);
    }
}

/// Bytes that count in [`MemoryUsage`] until this is dropped.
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
