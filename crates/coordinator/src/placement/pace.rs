//! Limits how fast repair and balancing copy segments, and check the originals of surplus copies. Handoffs, loads and jobs are not limited.

use std::time::Duration;
use tokio::time::Instant;

/// Opening, verifying and syncing a file costs about as much as this many bytes.
const MIN_BYTES: u64 = 64 << 10;
/// How far a budget may be spent ahead of time, so that small files need not wait for each other.
const BURST: Duration = Duration::from_millis(250);

/// The rates at which repair and balancing may copy.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The rate into any one server.
    pub node_bytes_per_s: u64,
    /// The rate out of deep storage, for all servers together.
    pub total_bytes_per_s: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self { node_bytes_per_s: 50 << 20, total_bytes_per_s: 2 << 30 }
    }
}

/// A rate limit that lets a file of any size through, and then stays closed for as long as that file takes at the rate.
pub(super) struct CopyBudget {
    paid_until: Instant,
    /// How many moves are under way.
    moves: usize,
    /// The bytes of those moves.
    bytes: u64,
}

impl CopyBudget {
    pub fn new(now: Instant) -> Self {
        Self { paid_until: now, moves: 0, bytes: 0 }
    }

    /// Whether another move may start. The moves under way count too, so that no queue builds up in front of a slow disk.
    pub fn is_open(&self, bytes_per_s: u64, most_moves: usize, now: Instant) -> bool {
        self.is_paid(now) && self.moves < most_moves && self.bytes <= bytes_per_s.saturating_mul(4)
    }

    /// Whether the rate allows more bytes now.
    pub fn is_paid(&self, now: Instant) -> bool {
        self.paid_until <= now + BURST
    }

    /// Counts bytes against the rate.
    pub fn pay(&mut self, bytes: u64, bytes_per_s: u64, now: Instant) {
        let seconds = bytes.max(MIN_BYTES) as f64 / bytes_per_s.max(1) as f64;
        self.paid_until = self.paid_until.max(now) + Duration::from_secs_f64(seconds.min(1e6));
    }

    pub fn start(&mut self, bytes: u64, bytes_per_s: u64, now: Instant) {
        self.pay(bytes, bytes_per_s, now);
        self.moves += 1;
        self.bytes += bytes;
    }

    pub fn end(&mut self, bytes: u64) {
        self.moves = self.moves.saturating_sub(1);
        self.bytes = self.bytes.saturating_sub(bytes);
    }
}
