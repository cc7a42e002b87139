//! The bytes that a broker holds for requests under way: their bodies, the rows of their scans, their results, and the
//! replies that clients have not taken yet. There is one count for the whole process, as there is one memory.

use crate::QueryError;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A reservation of more than this must leave an eighth of the limit free, so that large requests never get a dashboard
/// refused.
pub const SMALL_BYTES: usize = 256 << 10;

static LIMIT: AtomicUsize = AtomicUsize::new(usize::MAX);
static RESERVED: AtomicUsize = AtomicUsize::new(0);
static OVERHEAD: AtomicUsize = AtomicUsize::new(0);
static REFUSALS: AtomicUsize = AtomicUsize::new(0);

/// Sets the limit on all reservations together. Until this is called, nothing is refused.
pub fn set_limit(bytes: usize) {
    LIMIT.store(bytes, Relaxed);
}

/// `None` on a node that is no broker.
pub fn limit() -> Option<usize> {
    Some(LIMIT.load(Relaxed)).filter(|limit| *limit != usize::MAX)
}

/// How often a reservation has been refused because of what others hold.
pub fn refusals() -> usize {
    REFUSALS.load(Relaxed)
}

/// Bytes that leave large reservations so much less room, until this is dropped. They are for connections, which must
/// neither be kept out by large requests nor get small ones refused. So they never wait, and their owner bounds them.
pub struct Overhead(usize);

impl Overhead {
    pub fn new(bytes: usize) -> Self {
        OVERHEAD.fetch_add(bytes, Relaxed);
        Self(bytes)
    }
}

impl Drop for Overhead {
    fn drop(&mut self) {
        OVERHEAD.fetch_sub(self.0, Relaxed);
    }
}

/// Bytes that count towards the limit until this is dropped.
#[derive(Debug, Default)]
pub struct Reservation {
    bytes: usize,
}

impl Reservation {
    pub fn new(bytes: usize) -> Result<Self, QueryError> {
        let mut reservation = Self::default();
        reservation.grow(bytes).map(|()| reservation)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Reserves more bytes, or fails and leaves the reservation as it was.
    pub fn grow(&mut self, more: usize) -> Result<(), QueryError> {
        let bytes = self.bytes.saturating_add(more);
        let limit = LIMIT.load(Relaxed);
        let limit = if bytes <= SMALL_BYTES { limit } else { limit / 8 * 7 };
        if bytes > limit {
            return Err(QueryError::TooLarge(
                "the request or its result is too large for this broker's --memory; ask for less at once".into(),
            ));
        }
        let limit = if bytes <= SMALL_BYTES { limit } else { limit.saturating_sub(OVERHEAD.load(Relaxed)) };
        RESERVED
            .fetch_update(Relaxed, Relaxed, |reserved| reserved.checked_add(more).filter(|total| *total <= limit))
            .inspect_err(|_| _ = REFUSALS.fetch_add(1, Relaxed))
            .map_err(|_| QueryError::Overloaded("other requests fill this broker's memory; try again".into()))?;
        self.bytes = bytes;
        Ok(())
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        let freed = self.bytes.saturating_sub(bytes);
        self.bytes -= freed;
        RESERVED.fetch_sub(freed, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
