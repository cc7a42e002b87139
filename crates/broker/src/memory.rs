//! The broker's memory for the partials that queries are merging, and for the results that are made from them.

use baton_types::QueryError;
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

/// The last quarter of the memory is kept for scans that hold at most this much, and for dashboards' scans of any size,
/// so that large scans never crowd them out.
const SMALL_BYTES: u64 = 4 << 20;

/// The memory that all of a broker's scans share.
pub(crate) struct MergeMemory {
    limit: u64,
    used: AtomicU64,
}

impl MergeMemory {
    pub fn new(limit: u64) -> Arc<Self> {
        Arc::new(Self { limit, used: AtomicU64::new(0) })
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }
}

/// What one scan holds. Merging on another thread shares it, so it is released only once that has ended too.
pub(crate) struct Reservation {
    memory: Arc<MergeMemory>,
    bytes: AtomicU64,
    is_cancelled: AtomicBool,
    is_protected: AtomicBool,
}

impl Reservation {
    /// Lets this scan use the quarter of the memory that is kept back from other large scans.
    pub fn protect(&self) {
        self.is_protected.store(true, Relaxed);
    }

    /// Reserves `bytes` more. It fails if the memory is not available, or if the scan has been cancelled.
    pub fn grow(&self, bytes: usize) -> Result<(), QueryError> {
        if self.is_cancelled.load(Relaxed) {
            return Err(QueryError::Cancelled);
        }
        if bytes == 0 {
            return Ok(());
        }
        let bytes = bytes as u64;
        let limit = self.memory.limit;
        let mine = self.bytes.load(Relaxed).saturating_add(bytes);
        if mine > limit / 2 {
            let mib = (limit / 2) >> 20;
            let advice = "group by less, filter, or approximate";
            return Err(QueryError::TooLarge(format!("merging needs over {mib} MiB; {advice}")));
        }
        let available = if mine <= SMALL_BYTES || self.is_protected.load(Relaxed) { limit } else { limit - limit / 4 };
        let take = |used: u64| Some(used + bytes).filter(|used| *used <= available);
        if self.memory.used.fetch_update(Relaxed, Relaxed, take).is_err() {
            return Err(QueryError::Overloaded("other large queries have this broker's memory; try again".into()));
        }
        self.bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    pub fn temporary(&self) -> Temporary<'_> {
        Temporary { whole: self, bytes: AtomicU64::new(0) }
    }
}

/// A part of a scan's reservation that is given back when it is dropped.
pub(crate) struct Temporary<'a> {
    whole: &'a Reservation,
    bytes: AtomicU64,
}

impl Temporary<'_> {
    pub fn grow(&self, bytes: usize) -> Result<(), QueryError> {
        self.whole.grow(bytes)?;
        self.bytes.fetch_add(bytes as u64, Relaxed);
        Ok(())
    }
}

impl Drop for Temporary<'_> {
    fn drop(&mut self) {
        let bytes = *self.bytes.get_mut();
        if bytes > 0 {
            self.whole.bytes.fetch_sub(bytes, Relaxed);
            self.whole.memory.used.fetch_sub(bytes, Relaxed);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.used.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

/// A scan's own handle on its reservation. Dropping it makes any merging that is still under way stop.
pub(crate) struct OwnedReservation(pub Arc<Reservation>);

impl OwnedReservation {
    pub fn new(memory: &Arc<MergeMemory>) -> Self {
        let (bytes, is_cancelled, is_protected) = Default::default();
        Self(Arc::new(Reservation { memory: memory.clone(), bytes, is_cancelled, is_protected }))
    }
}

impl Drop for OwnedReservation {
    fn drop(&mut self) {
        self.0.is_cancelled.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn large_scans_leave_room_for_small_ones_and_hold_memory_until_their_merging_has_stopped() {
        let memory = MergeMemory::new(100 << 20);
        let [first, second, small] = [(); 3].map(|()| OwnedReservation::new(&memory));
        assert!(matches!(first.0.grow(51 * MIB), Err(QueryError::TooLarge(_))));
        first.0.grow(50 * MIB).unwrap();
        second.0.grow(25 * MIB).unwrap();
        assert!(matches!(second.0.grow(1), Err(QueryError::Overloaded(_))));
        small.0.grow(MIB).unwrap();
        let dashboard = OwnedReservation::new(&memory);
        dashboard.0.protect();
        dashboard.0.grow(20 * MIB).unwrap();
        drop(dashboard);

        let merging = first.0.clone();
        drop(first);
        assert_eq!(merging.grow(0), Err(QueryError::Cancelled));
        assert!(second.0.grow(1).is_err());
        drop(merging);
        second.0.grow(20 * MIB).unwrap();
    }

    #[test]
    fn replies_that_are_arriving_count_as_their_scans_own_until_they_have_arrived() {
        let memory = MergeMemory::new(100 << 20);
        let scan = OwnedReservation::new(&memory);
        let (first, second) = (scan.0.temporary(), scan.0.temporary());
        first.grow(40 * MIB).unwrap();
        assert!(matches!(second.grow(40 * MIB), Err(QueryError::TooLarge(_))));
        drop((first, second));
        assert_eq!(memory.used.load(Relaxed), 0);
        scan.0.grow(50 * MIB).unwrap();
    }
}
