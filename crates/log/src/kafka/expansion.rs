//! Chooses how many bytes to ask of Kafka at once. Those are compressed bytes, and librdkafka inflates a whole reply, so a
//! topic is fetched in small replies until it is known how far its records expand.

/// The size of a reply for a topic of which nothing is known. Kafka always sends at least one batch.
pub const SMALLEST_REPLY_BYTES: u64 = 8 << 10;
/// Larger replies gain no speed.
const LARGEST_REPLY_BYTES: u64 = 1 << 20;
/// What a reply may inflate to, which is half of a turn's memory (see `prefetch.rs`).
const INFLATED_REPLY_BYTES: u64 = 8 << 20;
/// The bytes of records over which the expansion is measured. What has been fetched ahead is a small share of that.
const SAMPLE_BYTES: u64 = 16 << 20;
/// A consumer is replaced only if its replies are too large or too small by this factor.
const TOLERANCE: u64 = 4;

/// Measures the records that one client of a single partition gives against the bytes that it receives.
pub struct Expansion {
    /// The size of the client's replies.
    reply_bytes: u64,
    /// The bytes that the client had received when the sample began.
    received_before: u64,
    inflated: u64,
}

impl Expansion {
    pub fn new(reply_bytes: u64, received: u64) -> Self {
        Self { reply_bytes, received_before: received, inflated: 0 }
    }

    /// Adds records of `inflated` bytes, when the client has `received` so many in all. Returns the size that its replies
    /// should have instead, if any.
    pub fn add(&mut self, inflated: u64, received: u64) -> Option<u64> {
        self.inflated += inflated;
        if self.inflated < SAMPLE_BYTES {
            return None;
        }
        let fitting = (received - self.received_before).saturating_mul(INFLATED_REPLY_BYTES) / self.inflated;
        let fitting = fitting.clamp(SMALLEST_REPLY_BYTES, LARGEST_REPLY_BYTES);
        *self = Self::new(self.reply_bytes, received);
        (fitting >= self.reply_bytes * TOLERANCE || fitting * TOLERANCE <= self.reply_bytes).then_some(fitting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_are_large_only_for_records_that_expand_little() {
        let after = |reply_bytes, ratio| Expansion::new(reply_bytes, 7).add(SAMPLE_BYTES, 7 + SAMPLE_BYTES / ratio);
        assert_eq!(after(SMALLEST_REPLY_BYTES, 5), Some(LARGEST_REPLY_BYTES));
        assert_eq!(after(SMALLEST_REPLY_BYTES, 64), Some(128 << 10));
        assert_eq!(after(SMALLEST_REPLY_BYTES, 5_000), None);
        assert_eq!(after(LARGEST_REPLY_BYTES, 16), None);
        assert_eq!(after(LARGEST_REPLY_BYTES, 5_000), Some(SMALLEST_REPLY_BYTES));
    }
}
