//! Bounds how many large batches are inflated at once in this process. A turn covers them only once their partition is known
//! to have some (see `prefetch.rs`). One that finds no slot is fetched again later.

use parking_lot::{Condvar, Mutex};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// A reader that verifies its log holds one batch while it fetches the next.
const MIN_SLOTS: usize = 2;
/// There is one slot for this much of `--kafka-memory`.
pub const MEMORY_PER_SLOT: u64 = 128 << 20;
/// A thread of librdkafka waits this long for a slot. Its connection stands still meanwhile.
const SLOT_TIMEOUT: Duration = Duration::from_millis(250);
/// A reader expects large batches for at least this long after it has met one.
const LINGER: Duration = Duration::from_secs(30);

static SLOTS: AtomicUsize = AtomicUsize::new(MIN_SLOTS);
static TAKEN: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

pub fn fit_to(kafka_memory: u64) {
    SLOTS.store(MIN_SLOTS.max((kafka_memory / MEMORY_PER_SLOT) as usize), Relaxed);
}

/// What one client's threads tell its readers about large batches.
#[derive(Default)]
pub struct LargeBatches {
    /// Whether there has been one since this was last cleared.
    pub were_met: AtomicBool,
    /// How many have found no slot, and are yet to be reported as failed.
    pub postponed: AtomicUsize,
}

/// Whether one partition has large batches. Only a client that reads nothing else can tell.
#[derive(Default)]
pub struct Expectation {
    /// The reports of the reader's last such client. They outlast it, since it may have failed for want of a slot.
    reports: Arc<LargeBatches>,
    last_met: Option<Instant>,
}

impl Expectation {
    /// Goes by the `reports` of a new client from now on.
    pub fn watch(&mut self, reports: Arc<LargeBatches>) {
        self.take_report(Instant::now());
        self.reports = reports;
    }

    pub fn are_expected(&self) -> bool {
        self.last_met.is_some() || self.reports.were_met.load(Relaxed)
    }

    /// Says that the reader has had records, or has caught up. Only that ends an expectation, however long it waits for a turn.
    pub fn note_reading(&mut self, now: Instant) {
        self.take_report(now);
        self.last_met.take_if(|met| now.duration_since(*met) >= LINGER);
    }

    fn take_report(&mut self, now: Instant) {
        if self.reports.were_met.swap(false, Relaxed) {
            self.last_met = Some(now);
        }
    }
}

/// The right to hold one large batch.
pub struct Slot(());

impl Slot {
    pub fn if_free() -> Option<Self> {
        Self::take(Duration::ZERO)
    }

    pub fn after_wait() -> Option<Self> {
        Self::take(SLOT_TIMEOUT)
    }

    fn take(timeout: Duration) -> Option<Self> {
        let (mut taken, slots) = (TAKEN.lock(), SLOTS.load(Relaxed));
        FREED.wait_while_for(&mut taken, |taken| *taken >= slots, timeout);
        (*taken < slots).then(|| {
            *taken += 1;
            Self(())
        })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        *TAKEN.lock() -= 1;
        FREED.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expectation_outlasts_its_client_and_ends_only_by_reading() {
        let (mut batches, client) = (Expectation::default(), Arc::<LargeBatches>::default());
        batches.watch(client.clone());
        assert!(!batches.are_expected());
        client.were_met.store(true, Relaxed);
        assert!(batches.are_expected());
        batches.watch(Arc::default());
        let now = Instant::now();
        batches.note_reading(now);
        assert!(batches.are_expected());
        batches.note_reading(now + LINGER);
        assert!(!batches.are_expected());
    }
}
