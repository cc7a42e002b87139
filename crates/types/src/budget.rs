//! Memory that work reserves before it starts, so that the work which runs at once fits.

use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bytes are counted in units of this many, since a semaphore hands out at most 2^32 permits at once.
const UNIT_BYTES: u64 = 1 << 10;

/// An amount of memory that work reserves from. Clones share their bytes. Waiters are served in order, so large work is
/// not starved by small.
#[derive(Clone, Debug)]
pub struct Budget {
    free: Arc<Semaphore>,
    units: u32,
    /// Each caller that waits holds a weak reference to this.
    waiters: Arc<()>,
}

/// Bytes that are taken from a [`Budget`] until this is dropped. Move it into the work that uses them, which may
/// outlive its caller.
#[derive(Debug)]
#[must_use]
pub struct Reservation(OwnedSemaphorePermit);

impl Budget {
    pub fn new(bytes: u64) -> Self {
        let units = (bytes / UNIT_BYTES).clamp(1, u32::MAX.into()) as u32;
        Self { free: Arc::new(Semaphore::new(units as usize)), units, waiters: Arc::default() }
    }

    pub fn total(&self) -> u64 {
        u64::from(self.units) * UNIT_BYTES
    }

    pub fn available(&self) -> u64 {
        self.free.available_permits() as u64 * UNIT_BYTES
    }

    /// How many callers are waiting in [`Self::reserve`].
    pub fn waiters(&self) -> usize {
        Arc::weak_count(&self.waiters)
    }

    /// Waits until the bytes are free. Work that needs more than the whole budget gets all of it, and so runs alone.
    /// Whoever holds a reservation must not wait for a second from the same budget.
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        let _waiting = Arc::downgrade(&self.waiters);
        Reservation(self.free.clone().acquire_many_owned(self.units_for(bytes)).await.expect("it is never closed"))
    }

    /// As [`Self::reserve`], but `None` if the bytes are not free now.
    pub fn try_reserve(&self, bytes: u64) -> Option<Reservation> {
        self.free.clone().try_acquire_many_owned(self.units_for(bytes)).ok().map(Reservation)
    }

    fn units_for(&self, bytes: u64) -> u32 {
        bytes.div_ceil(UNIT_BYTES).min(self.units.into()) as u32
    }
}

impl Reservation {
    /// Gives back all but `bytes`.
    pub fn shrink_to(&mut self, bytes: u64) {
        let spare = self.0.num_permits().saturating_sub(bytes.div_ceil(UNIT_BYTES) as usize);
        drop(self.0.split(spare));
    }
}
