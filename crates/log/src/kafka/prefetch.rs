//! Shares the memory for librdkafka's queues among the partitions that can fill them.
//!
//! A consumer with a backlog fetches ahead until its queue is full, so hundreds of them would take gigabytes. One that
//! keeps up has only what arrived in the last moment. So a consumer needs a *turn*, which is a reservation of memory, while it
//! has a backlog or nobody empties it. It is closed if it cannot have one. While there is memory for all, nobody waits.

use super::large_batches::MEMORY_PER_SLOT;
use baton_types::{Budget, Reservation};
use futures::{FutureExt, future::BoxFuture};
use std::time::{Duration, Instant};

/// The memory of one turn: a full queue with its bookkeeping, one more reply from Kafka, and the fetch that is made of them.
const TURN_BYTES: u64 = 16 << 20;
/// The same in a topic with large batches: one in the queue, and the next.
const LARGE_TURN_BYTES: u64 = 2 * MEMORY_PER_SLOT;
/// While memory is short, a turn ends after this long. Opening a consumer again takes a small share of that.
const TURN_LENGTH: Duration = Duration::from_secs(2);

/// One reader's claim on the memory.
pub struct Prefetch {
    budget: Budget,
    turn_bytes: u64,
    /// The reader's turn, and when it began.
    turn: Option<(Reservation, Instant)>,
    /// The reader's place in the queue for a turn, which it keeps from one wait to the next.
    queued: Option<BoxFuture<'static, Reservation>>,
}

impl Prefetch {
    pub fn new(budget: Budget) -> Self {
        Self { budget, turn_bytes: TURN_BYTES, turn: None, queued: None }
    }

    /// Returns whether turns have become larger, which ends the present one.
    pub fn resize_turns(&mut self, for_large_batches: bool) -> bool {
        let bytes = if for_large_batches { LARGE_TURN_BYTES } else { TURN_BYTES };
        let have_grown = std::mem::replace(&mut self.turn_bytes, bytes) < bytes;
        if have_grown {
            (self.turn, self.queued) = (None, None);
        }
        have_grown
    }

    /// Waits for at most `timeout`. Returns whether this reader has a turn.
    pub async fn wait_for_turn(&mut self, timeout: Duration) -> bool {
        let (budget, bytes) = (self.budget.clone(), self.turn_bytes);
        let mut queued = self.queued.take().unwrap_or_else(|| async move { budget.reserve(bytes).await }.boxed());
        self.turn = None;
        match tokio::time::timeout(timeout, &mut queued).await {
            Ok(reservation) => self.turn = Some((reservation, Instant::now())),
            Err(_) => self.queued = Some(queued),
        }
        self.turn.is_some()
    }

    /// Whether this reader has a turn or can have one at once. Ends a turn that is up, if others may be waiting.
    pub fn keep_turn(&mut self) -> bool {
        match &self.turn {
            None => {
                self.turn = self.budget.try_reserve(self.turn_bytes).map(|reservation| (reservation, Instant::now()))
            }
            Some((_, since)) if since.elapsed() > TURN_LENGTH && self.budget.available() < self.turn_bytes => {
                self.turn = None;
            }
            Some(_) => {}
        }
        self.turn.is_some()
    }

    pub fn end_turn(&mut self) {
        self.turn = None;
    }

    pub fn leave_queue(&mut self) {
        self.queued = None;
    }

    /// Whether the reader has had its turn for longer than [`TURN_LENGTH`].
    pub fn is_turn_over(&self) -> bool {
        self.turn.as_ref().is_some_and(|(_, since)| since.elapsed() > TURN_LENGTH)
    }
}
