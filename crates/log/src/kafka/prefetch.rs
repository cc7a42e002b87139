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
/// The same in a partition with large batches: one in the queue, and the next.
const LARGE_TURN_BYTES: u64 = 2 * MEMORY_PER_SLOT;
/// While memory is short, a turn ends this long after its consumer has got going. Opening one again usually takes a small share of that.
const TURN_LENGTH: Duration = Duration::from_secs(2);
/// Where getting going takes long, as with large batches to verify, the turn lasts this many times as long, up to the limit.
const LENGTH_PER_START: u32 = 4;
const LONGEST_TURN: Duration = Duration::from_secs(10);

/// The memory that all readers share.
#[derive(Clone)]
pub struct Buffers {
    all: Budget,
    /// The half of it that large turns may have. They queue here first, so ordinary ones never wait behind them all.
    for_large_turns: Budget,
}

impl Buffers {
    pub fn new(bytes: u64) -> Self {
        Self { all: Budget::new(bytes), for_large_turns: Budget::new(bytes / 2) }
    }

    fn turn_bytes(&self, is_large: bool) -> u64 {
        if is_large { LARGE_TURN_BYTES.min(self.for_large_turns.total()) } else { TURN_BYTES }
    }

    async fn wait_for_turn(self, is_large: bool) -> Turn {
        let bytes = self.turn_bytes(is_large);
        let large_share = if is_large { Some(self.for_large_turns.reserve(bytes).await) } else { None };
        Turn::new(self.all.reserve(bytes).await, large_share)
    }

    fn free_turn(&self, is_large: bool) -> Option<Turn> {
        let bytes = self.turn_bytes(is_large);
        let large_share = if is_large { Some(self.for_large_turns.try_reserve(bytes)?) } else { None };
        Some(Turn::new(self.all.try_reserve(bytes)?, large_share))
    }

    fn is_awaited(&self, turn: &Turn) -> bool {
        self.all.waiters() > 0 || turn.large_share.is_some() && self.for_large_turns.waiters() > 0
    }
}

struct Turn {
    _memory: Reservation,
    large_share: Option<Reservation>,
    /// When it began, until its first records have come.
    starting_since: Option<Instant>,
    ends: Instant,
}

impl Turn {
    fn new(memory: Reservation, large_share: Option<Reservation>) -> Self {
        let now = Instant::now();
        Self { _memory: memory, large_share, starting_since: Some(now), ends: now + TURN_LENGTH }
    }

    fn is_over(&self) -> bool {
        Instant::now() > self.ends
    }
}

/// One reader's claim on the memory.
pub struct Prefetch {
    buffers: Buffers,
    needs_large_turns: bool,
    turn: Option<Turn>,
    /// The reader's place in the queue for a turn, which it keeps from one wait to the next.
    queued: Option<BoxFuture<'static, Turn>>,
}

impl Prefetch {
    pub fn new(buffers: Buffers) -> Self {
        Self { buffers, needs_large_turns: false, turn: None, queued: None }
    }

    /// Returns whether turns have become larger, which ends the present one.
    pub fn resize_turns(&mut self, for_large_batches: bool) -> bool {
        let have_grown = !std::mem::replace(&mut self.needs_large_turns, for_large_batches) && for_large_batches;
        if have_grown {
            (self.turn, self.queued) = (None, None);
        }
        have_grown
    }

    /// Waits for at most `timeout`. Returns whether this reader has a turn.
    pub async fn wait_for_turn(&mut self, timeout: Duration) -> bool {
        let join_queue = || self.buffers.clone().wait_for_turn(self.needs_large_turns).boxed();
        let mut queued = self.queued.take().unwrap_or_else(join_queue);
        self.end_turn();
        self.turn = tokio::time::timeout(timeout, &mut queued).await.ok();
        self.queued = self.turn.is_none().then_some(queued);
        self.turn.is_some()
    }

    /// Says that the consumer has been opened, or `has_records`. The time until then is not the turn's, or it might be all of it.
    pub fn note_progress(&mut self, has_records: bool) {
        let Some(turn) = &mut self.turn else { return };
        if let Some(since) = turn.starting_since {
            turn.ends = Instant::now() + (since.elapsed() * LENGTH_PER_START).clamp(TURN_LENGTH, LONGEST_TURN);
            turn.starting_since.take_if(|_| has_records);
        }
    }

    /// Whether this reader has a turn or can have one at once. Ends a turn that is up, if others are waiting.
    pub fn keep_turn(&mut self) -> bool {
        match &self.turn {
            None => self.turn = self.buffers.free_turn(self.needs_large_turns),
            Some(turn) if turn.is_over() && self.buffers.is_awaited(turn) => self.turn = None,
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

    pub fn is_turn_over(&self) -> bool {
        self.turn.as_ref().is_some_and(Turn::is_over)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_ordinary_turn_does_not_wait_behind_large_ones() {
        let buffers = Buffers::new(100 << 20);
        let mut large: Vec<_> = (0..3).map(|_| Prefetch::new(buffers.clone())).collect();
        for (nth, reader) in large.iter_mut().enumerate() {
            reader.resize_turns(true);
            assert_eq!(reader.wait_for_turn(Duration::ZERO).await, nth == 0);
        }
        assert!(Prefetch::new(buffers).wait_for_turn(Duration::ZERO).await);
    }

    #[tokio::test]
    async fn a_turn_is_not_used_up_by_its_start_and_ends_only_for_a_waiter() {
        let buffers = Buffers::new(TURN_BYTES);
        let [mut first, mut second] = [(); 2].map(|()| Prefetch::new(buffers.clone()));
        let use_up = |reader: &mut Prefetch| reader.turn.as_mut().unwrap().ends = Instant::now() - TURN_LENGTH;
        assert!(first.keep_turn());
        use_up(&mut first);
        assert!(first.keep_turn() && !second.wait_for_turn(Duration::ZERO).await);
        first.note_progress(true);
        assert!(first.keep_turn());
        use_up(&mut first);
        first.note_progress(true);
        assert!(!first.keep_turn() && second.wait_for_turn(Duration::ZERO).await);
    }
}
