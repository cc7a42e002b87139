//! Buffers that count against the broker's memory for as long as they live, however slow their client is.

use crate::{ApiError, Code};
use baton_types::{QueryError, in_flight::Reservation};
use bytes::Bytes;
use std::{
    ops::{Deref, DerefMut},
    time::Duration,
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

/// The size limit of a reply. A reply is built in memory before its status is sent, so that a 200 is never followed by
/// a failure.
const MAX_REPLY_BYTES: usize = 512 << 20;
/// Work on fewer bytes than this takes well under a millisecond, and stays on the threads that take requests.
pub const INLINE_BYTES: usize = 256 << 10;
/// How long a large message stays unread while it waits for room in the broker's memory.
pub const ROOM_TIMEOUT: Duration = Duration::from_secs(60);
/// A body or a message may take this long to arrive, and one second more for each `MIN_BYTES_PER_SECOND` that have arrived.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(20);
/// Time that a body has waited unread counts against that timeout, but leaves this much of it.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// That wait does not count while the body brings this many more bytes within each [`RESUMPTION_TIMEOUT`].
const STEADY_BYTES: usize = 32 << 10;
const MIN_BYTES_PER_SECOND: usize = 256 << 10;
const ROOM_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A body or a reply of fewer bytes is not counted against the broker's memory. A connection has only one at a time,
/// and the connection's own buffers are larger.
pub const UNCOUNTED_BYTES: usize = 4 << 10;

struct Counted<T> {
    bytes: T,
    _held: Reservation,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Counted<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

/// Keeps `held` until the last copy or slice of the bytes is dropped.
pub fn counted(bytes: impl AsRef<[u8]> + Send + 'static, held: Reservation) -> Bytes {
    Bytes::from_owner(Counted { bytes, _held: held })
}

/// Reserves memory for a message of known length that has not been read yet, waiting up to [`ROOM_TIMEOUT`] for it.
pub async fn wait_for_room(bytes: usize) -> Result<Reservation, QueryError> {
    let give_up = Instant::now() + ROOM_TIMEOUT;
    loop {
        match Reservation::new(bytes) {
            Err(QueryError::Overloaded(_)) if Instant::now() < give_up => sleep(ROOM_RETRY_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

/// When a client that began to send at `started` must have sent more than `arrived` bytes.
pub fn arrival_deadline(started: Instant, arrived: usize) -> Instant {
    started + ARRIVAL_TIMEOUT + Duration::from_secs((arrived / MIN_BYTES_PER_SECOND) as u64)
}

/// The arrival of a body that may have waited unread. A client that was kept waiting has its next bytes ready, so stalled
/// bodies that wait in line need not have the whole timeout one after another.
pub struct Arrival {
    resumed: Instant,
    /// The start that counts if the body stalls.
    started: Instant,
    /// When it last had another [`STEADY_BYTES`], and its length then.
    progress: (Instant, usize),
}

impl Arrival {
    /// For a body that began at `started`, and is read from now on.
    pub fn after_wait(started: Instant) -> Self {
        let resumed = Instant::now();
        let started = started + (resumed - started).saturating_sub(ARRIVAL_TIMEOUT - RESUMPTION_TIMEOUT);
        Self { resumed, started, progress: (resumed, 0) }
    }

    /// Takes note that `arrived` bytes are there by now, and gives the deadline for the next ones.
    pub fn deadline(&mut self, arrived: usize) -> Instant {
        if arrived >= self.progress.1 + STEADY_BYTES {
            self.progress = (Instant::now(), arrived);
        }
        let if_steady = arrival_deadline(self.resumed, arrived).min(self.progress.0 + RESUMPTION_TIMEOUT);
        arrival_deadline(self.started, arrived).max(if_steady)
    }
}

/// Runs `work`, which takes time in proportion to `bytes`. If those are many, this thread's other connections move to
/// another thread first.
pub fn off_network_thread<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    if bytes <= INLINE_BYTES { work() } else { tokio::task::block_in_place(work) }
}

/// A reply that is being written. Code that writes a lot must call [`Self::check`] regularly, which reserves the
/// memory.
#[derive(Default)]
pub struct ReplyBuffer {
    bytes: Vec<u8>,
    held: Reservation,
    /// Set once nobody waits for the reply any more.
    abandoned: Option<CancellationToken>,
}

impl ReplyBuffer {
    pub fn new(capacity: usize, abandoned: Option<CancellationToken>) -> Self {
        Self { bytes: Vec::with_capacity(capacity), held: Reservation::default(), abandoned }
    }

    /// Fails if the reply has outgrown the memory that it can get, or its client has left.
    #[inline]
    pub fn check(&mut self) -> Result<(), ApiError> {
        if self.bytes.len() <= self.held.bytes() + INLINE_BYTES { Ok(()) } else { self.reserve_written() }
    }

    pub fn check_wanted(&self) -> Result<(), QueryError> {
        let is_abandoned = self.abandoned.as_ref().is_some_and(CancellationToken::is_cancelled);
        if is_abandoned { Err(QueryError::Cancelled) } else { Ok(()) }
    }

    fn reserve_written(&mut self) -> Result<(), ApiError> {
        if self.bytes.len() > MAX_REPLY_BYTES {
            let limit = MAX_REPLY_BYTES >> 20;
            return Err(Code::TooLarge.because(format!("the result is larger than {limit} MiB; add a LIMIT")));
        }
        self.check_wanted()?;
        Ok(self.held.grow(self.bytes.len().saturating_sub(self.held.bytes()))?)
    }

    pub fn finish(mut self) -> Result<Bytes, ApiError> {
        if self.bytes.capacity() < UNCOUNTED_BYTES {
            return Ok(self.bytes.into());
        }
        self.reserve_written()?;
        Ok(counted(self.bytes, self.held))
    }
}

impl Deref for ReplyBuffer {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.bytes
    }
}

impl DerefMut for ReplyBuffer {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }
}

/// For writers that cannot call [`ReplyBuffer::check`] themselves. A failed check reaches them as an I/O error.
impl std::io::Write for ReplyBuffer {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.bytes.extend_from_slice(bytes);
        self.check().map(|()| bytes.len()).map_err(std::io::Error::other)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_bodies_that_wait_in_line_do_not_each_get_the_whole_timeout() {
        let started = Instant::now();
        for _ in 0..6 {
            tokio::time::sleep_until(Arrival::after_wait(started).deadline(0)).await;
        }
        assert_eq!(started.elapsed(), ARRIVAL_TIMEOUT + 5 * RESUMPTION_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_but_steady_body_loses_no_time_by_having_waited() {
        let seconds_until_cut_off = async |waited: u64, bytes_per_second: usize| {
            let started = Instant::now();
            tokio::time::sleep(Duration::from_secs(waited)).await;
            let (mut arrival, mut seconds) = (Arrival::after_wait(started), 0);
            while Instant::now() < arrival.deadline(seconds * bytes_per_second) {
                tokio::time::sleep(Duration::from_secs(1)).await;
                seconds += 1;
            }
            seconds
        };
        assert_eq!(seconds_until_cut_off(60, 100_000).await, seconds_until_cut_off(0, 100_000).await);
        assert_eq!([seconds_until_cut_off(60, 100).await, seconds_until_cut_off(0, 100).await], [2, 20]);
    }
}
