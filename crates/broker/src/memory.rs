//! The broker's memory for the partials that queries are merging, and for the results that are made from them.

use baton_types::{QueryError, QueryId};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

/// The last quarter of the memory is kept for scans that hold at most this much, and for dashboards' scans of any size,
/// so that large scans never crowd them out.
const SMALL_BYTES: u64 = 4 << 20;

/// A scan that holds less than this is left out of its query's sum, so that most scans take no lock.
const LISTED_BYTES: u64 = 256 << 10;

/// The memory that all of a broker's scans share.
pub(crate) struct MergeMemory {
    limit: u64,
    used: AtomicU64,
    /// The long scans that wait for memory, each with the bytes that it needs in all.
    waiting: Mutex<BTreeMap<Waiter, u64>>,
    waiters_so_far: AtomicU64,
    /// What the listed scans of each ordinary query hold together.
    by_query: Mutex<BTreeMap<QueryId, u64>>,
}

/// A long scan that waits for memory: the bytes that it holds meanwhile, and a number of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Waiter {
    holds: u64,
    number: u64,
}

impl MergeMemory {
    pub fn new(limit: u64) -> Arc<Self> {
        let (used, waiting, waiters_so_far, by_query) = Default::default();
        Arc::new(Self { limit, used, waiting, waiters_so_far, by_query })
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// What all large scans may hold together.
    fn for_large_scans(&self) -> u64 {
        self.limit - self.limit / 4
    }

    pub fn is_waiting(&self, waiter: Waiter) -> bool {
        self.waiting.lock().contains_key(&waiter)
    }
}

fn too_large(limit: u64) -> QueryError {
    let advice = "select fewer rows or columns, or group by less";
    QueryError::TooLarge(format!("merging a scan's results needs over {} MiB of --merge-memory; {advice}", limit >> 20))
}

/// One step of a long scan, which holds its total so far while it waits for the step's memory. Such scans must not wait
/// for each other, so the one that holds most keeps its total, and those that are in its way give theirs up.
pub(crate) struct Wait<'a> {
    total: &'a Reservation,
    waiter: Waiter,
}

impl<'a> Wait<'a> {
    pub fn new(total: &'a Reservation) -> Self {
        let number = total.memory.waiters_so_far.fetch_add(1, Relaxed);
        Self { total, waiter: Waiter { holds: total.bytes.load(Relaxed), number } }
    }

    /// Takes note of a try that was refused as overload, in which either the total grew or `step` did. Returns the scan
    /// for which this one must give up its total, if any. It fails if no wait could help.
    pub fn after_refusal(&self, step: &Reservation) -> Result<Option<Waiter>, QueryError> {
        let memory = &self.total.memory;
        let mut waiting = memory.waiting.lock();
        let needs = match (self.total.refused.swap(0, Relaxed), step.refused.load(Relaxed)) {
            // A node refused, and giving up memory here would not help that.
            (0, 0) => return Ok(None),
            (whole, 0) => whole,
            (_, for_step) => self.waiter.holds + for_step,
        };
        if needs > memory.for_large_scans() {
            return Err(too_large(memory.for_large_scans()));
        }
        waiting.insert(self.waiter, needs);
        let (&first, &first_needs) = waiting.last_key_value().expect("this one waits");
        let others_hold: u64 = waiting.range(..first).map(|(other, _)| other.holds).sum();
        let is_in_the_way = self.waiter.holds > 0 && first_needs + others_hold > memory.for_large_scans();
        Ok((first != self.waiter && is_in_the_way).then_some(first))
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.total.memory.waiting.lock().remove(&self.waiter);
    }
}

/// What one scan holds. Merging on another thread shares it, so it is released only once that has ended too.
pub(crate) struct Reservation {
    memory: Arc<MergeMemory>,
    bytes: AtomicU64,
    /// Its query, and how many of its bytes count in [`MergeMemory::by_query`].
    query: Option<QueryId>,
    listed: AtomicU64,
    /// The largest size to which it could not grow because the memory was taken, or zero.
    refused: AtomicU64,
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
            return Err(too_large(limit / 2));
        }
        let may_use_all = mine <= SMALL_BYTES || self.is_protected.load(Relaxed);
        let available = if may_use_all { limit } else { self.memory.for_large_scans() };
        let take = |used: u64| Some(used + bytes).filter(|used| *used <= available);
        if self.memory.used.fetch_update(Relaxed, Relaxed, take).is_err() {
            // Asking again would not help a query whose own scans take all but what small ones may have.
            let of_query = self.query.and_then(|query| self.memory.by_query.lock().get(&query).copied());
            if of_query.unwrap_or(0) + bytes > available - available / 8 {
                return Err(too_large(limit / 2));
            }
            self.refused.fetch_max(mine, Relaxed);
            return Err(QueryError::Overloaded("other large queries have this broker's memory; try again".into()));
        }
        self.bytes.fetch_add(bytes, Relaxed);
        self.list();
        Ok(())
    }

    /// Brings this scan's part of its query's sum up to date.
    fn list(&self) {
        let is_listed = self.bytes.load(Relaxed) >= LISTED_BYTES || self.listed.load(Relaxed) > 0;
        let Some(query) = self.query.filter(|_| is_listed) else { return };
        let (mut by_query, bytes) = (self.memory.by_query.lock(), self.bytes.load(Relaxed));
        let sum = by_query.remove(&query).unwrap_or(0) + bytes - self.listed.swap(bytes, Relaxed);
        if sum > 0 {
            by_query.insert(query, sum);
        }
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
            self.whole.list();
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.memory.used.fetch_sub(std::mem::take(self.bytes.get_mut()), Relaxed);
        self.list();
    }
}

/// A scan's own handle on its reservation. Dropping it makes any merging that is still under way stop.
pub(crate) struct OwnedReservation(pub Arc<Reservation>);

impl OwnedReservation {
    pub fn new(memory: &Arc<MergeMemory>) -> Self {
        Self::of_query(memory, None)
    }

    /// For a scan that is too large if the other scans of its `query` leave it no room. Those of a long query wait instead.
    pub fn of_query(memory: &Arc<MergeMemory>, query: Option<QueryId>) -> Self {
        let (bytes, listed, refused, is_cancelled, is_protected) = Default::default();
        Self(Arc::new(Reservation {
            memory: memory.clone(),
            bytes,
            query,
            listed,
            refused,
            is_cancelled,
            is_protected,
        }))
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
    fn a_querys_own_scans_are_no_overload() {
        let memory = MergeMemory::new(100 << 20);
        let [first, second, other] = [1, 1, 2].map(|query| OwnedReservation::of_query(&memory, Some(QueryId(query))));
        first.0.grow(45 * MIB).unwrap();
        assert!(matches!(second.0.grow(40 * MIB), Err(QueryError::TooLarge(_))));
        assert!(matches!(other.0.grow(40 * MIB), Err(QueryError::Overloaded(_))));
        drop(first);
        assert!(memory.by_query.lock().is_empty());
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

    #[test]
    fn long_scans_wait_neither_for_themselves_nor_for_each_other() {
        let memory = MergeMemory::new(100 << 20);
        let holding = |mib| {
            let total = OwnedReservation::new(&memory);
            total.0.grow(mib * MIB).map(|()| total).unwrap()
        };
        let refuse = |wait: &Wait, mib| {
            let step = OwnedReservation::new(&memory);
            assert!(matches!(step.0.grow(mib * MIB), Err(QueryError::Overloaded(_))));
            wait.after_refusal(&step.0)
        };
        let (large, small, passing) = (holding(40), holding(20), holding(10));
        assert!(matches!(refuse(&Wait::new(&large.0), 40), Err(QueryError::TooLarge(_))));

        // Both keep their totals while the end of another query would be enough.
        let (first, second) = (Wait::new(&large.0), Wait::new(&small.0));
        assert_eq!([refuse(&first, 10), refuse(&second, 10)], [Ok(None), Ok(None)]);
        drop(passing);
        assert_eq!([refuse(&first, 20), refuse(&second, 20)], [Ok(None), Ok(Some(first.waiter))]);
        assert_eq!(second.after_refusal(&holding(0).0), Ok(None), "a node's overload costs no total");
        let waiter = first.waiter;
        drop(first);
        assert!(!memory.is_waiting(waiter));
    }
}
