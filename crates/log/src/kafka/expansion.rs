//! Chooses how many bytes to ask of Kafka at once. Those are compressed bytes, and librdkafka inflates a whole reply, so a
//! topic is fetched in small replies until it is known how far its records expand.

use std::time::{Duration, Instant};

/// The size of a reply for a topic of which nothing is known. Kafka always sends at least one batch.
pub const SMALLEST_REPLY_BYTES: u64 = 8 << 10;
/// Larger replies gain no speed.
const LARGEST_REPLY_BYTES: u64 = 1 << 20;
/// What a reply may inflate to, which is half of a turn's memory (see `prefetch.rs`).
const INFLATED_REPLY_BYTES: u64 = 8 << 20;
/// The bytes of records over which the expansion is measured. What has been fetched ahead is a small share of that.
const SAMPLE_BYTES: u64 = 16 << 20;
/// Small replies from a distant Kafka take long to fill a sample. It may then end after this long, which is within one turn.
const SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// Such a sample has the bytes of at least this many full replies, so that one which is still being inflated matters little.
const SAMPLE_REPLIES: u64 = 8;
/// A consumer is replaced only if its replies are too large or too small by this factor.
const TOLERANCE: u64 = 4;

/// Measures the records that one client of a single partition gives against the bytes that it receives.
pub struct Expansion {
    /// The size of the client's replies.
    reply_bytes: u64,
    /// The bytes that the client had received when the sample began.
    received_before: u64,
    inflated: u64,
    began: Instant,
}

impl Expansion {
    pub fn new(reply_bytes: u64, received: u64, now: Instant) -> Self {
        Self { reply_bytes, received_before: received, inflated: 0, began: now }
    }

    /// Adds records of `inflated` bytes, when the client has `received` so many in all. It `is_drained` if it holds no further
    /// records. Returns the size that its replies should have instead, if any.
    pub fn add(&mut self, inflated: u64, received: u64, is_drained: bool, now: Instant) -> Option<u64> {
        self.inflated += inflated;
        let sampled = received - self.received_before;
        let is_slow = is_drained && inflated > 0 && now - self.began >= SAMPLE_DURATION;
        if self.inflated < SAMPLE_BYTES && !(is_slow && sampled >= SAMPLE_REPLIES * self.reply_bytes) {
            return None;
        }
        let fitting = sampled.saturating_mul(INFLATED_REPLY_BYTES) / self.inflated;
        let fitting = fitting.clamp(SMALLEST_REPLY_BYTES, LARGEST_REPLY_BYTES);
        *self = Self::new(self.reply_bytes, received, now);
        (fitting >= self.reply_bytes * TOLERANCE || fitting * TOLERANCE <= self.reply_bytes).then_some(fitting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_are_large_only_for_records_that_expand_little() {
        let now = Instant::now();
        let after = |reply_bytes, ratio| {
            Expansion::new(reply_bytes, 7, now).add(SAMPLE_BYTES, 7 + SAMPLE_BYTES / ratio, false, now)
        };
        assert_eq!(after(SMALLEST_REPLY_BYTES, 5), Some(LARGEST_REPLY_BYTES));
        assert_eq!(after(SMALLEST_REPLY_BYTES, 64), Some(128 << 10));
        assert_eq!(after(SMALLEST_REPLY_BYTES, 5_000), None);
        assert_eq!(after(LARGEST_REPLY_BYTES, 16), None);
        assert_eq!(after(LARGEST_REPLY_BYTES, 5_000), Some(SMALLEST_REPLY_BYTES));
    }

    #[test]
    fn a_slow_sample_ends_early_unless_records_are_still_waiting() {
        let (began, enough) = (Instant::now(), SAMPLE_REPLIES * SMALLEST_REPLY_BYTES);
        let after = |bytes, is_drained, time| {
            Expansion::new(SMALLEST_REPLY_BYTES, 0, began).add(bytes, bytes, is_drained, began + time)
        };
        assert_eq!(after(enough, true, SAMPLE_DURATION), Some(LARGEST_REPLY_BYTES));
        assert_eq!(after(enough, false, SAMPLE_DURATION), None);
        assert_eq!(after(enough, true, SAMPLE_DURATION / 2), None);
        assert_eq!(after(enough / 2, true, SAMPLE_DURATION), None);
    }
}
