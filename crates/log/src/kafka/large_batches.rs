//! Bounds how many large batches are inflated at once in this process. A turn covers them only once their topic is known
//! to have some (see `prefetch.rs`). One that finds no slot is fetched again later.

use parking_lot::{Condvar, Mutex};
use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

/// A reader that verifies its log holds one batch while it fetches the next.
const MIN_SLOTS: usize = 2;
/// There is one slot for this much of `--kafka-memory`.
pub const MEMORY_PER_SLOT: u64 = 128 << 20;
/// A thread of librdkafka waits this long for a slot. Its connection stands still meanwhile.
const SLOT_TIMEOUT: Duration = Duration::from_millis(250);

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
