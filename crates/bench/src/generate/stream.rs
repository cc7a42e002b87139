//! Live events: when each is due, what time it bears, and where in the log it lands.

use super::Event;
use baton_types::{
    Millis,
    time::{MINUTE, SECOND},
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const IS_LATE: u64 = 100;
const HOW_LATE: u64 = 101;

/// Events are dealt to the partitions in turn, so a partition and an offset name one event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub seed: u64,
    pub start: Millis,
    pub end: Millis,
    /// At least 1.
    pub events_per_s: u64,
    /// The first second of every minute carries this many times the rate. At least 1.
    pub burst: u64,
    /// This share of the events bears a time up to `late_by` before it is due, evenly scattered.
    pub late_share: f64,
    pub late_by: Millis,
    /// The offset of this stream's first event in each partition.
    pub first_offsets: Vec<u64>,
}

impl Stream {
    /// An endless stream into an empty log, without bursts or late events.
    pub fn steady(seed: u64, start: Millis, events_per_s: u64, partitions: usize) -> Self {
        let first_offsets = vec![0; partitions];
        Self { seed, start, end: Millis::MAX, events_per_s, burst: 1, late_share: 0.0, late_by: 0, first_offsets }
    }

    pub fn partitions(&self) -> usize {
        self.first_offsets.len()
    }

    /// The number of a partition's `index`th event.
    pub fn number(&self, partition: usize, index: u64) -> u64 {
        index * self.partitions() as u64 + partition as u64
    }

    /// The time that the event bears.
    pub fn time(&self, number: u64) -> Millis {
        let event = Event::new(self.seed, number);
        let late = (event.draw(IS_LATE) as f64) < self.late_share * u64::MAX as f64;
        let delay = if late { event.draw(HOW_LATE) % self.late_by.max(1) as u64 } else { 0 };
        self.due(number) - delay as Millis
    }

    /// When the event is to be sent.
    pub fn due(&self, number: u64) -> Millis {
        let position = number + self.position(self.start);
        let (minutes, rest) = (position / self.per_minute(), position % self.per_minute());
        let in_burst = self.burst * self.events_per_s;
        let within = match rest.checked_sub(in_burst) {
            None => rest * 1_000 / in_burst,
            Some(after) => 1_000 + after * 1_000 / self.events_per_s,
        };
        self.origin() + minutes as Millis * MINUTE + within as Millis
    }

    /// How many of a partition's events are due before `time`.
    pub fn due_before(&self, partition: usize, time: Millis) -> u64 {
        let all = self.position(time.clamp(self.start, self.end)) - self.position(self.start);
        all.saturating_sub(partition as u64).div_ceil(self.partitions() as u64)
    }

    /// A partition's events with those indexes, one JSON object a line.
    pub fn ndjson(&self, partition: usize, indexes: Range<u64>) -> String {
        let mut text = String::with_capacity((indexes.end - indexes.start) as usize * 300);
        for index in indexes {
            let number = self.number(partition, index);
            Event::new(self.seed, number).push_json(self.time(number), &mut text);
            text.push('\n');
        }
        text
    }

    fn origin(&self) -> Millis {
        self.start - self.start.rem_euclid(MINUTE)
    }

    fn per_minute(&self) -> u64 {
        (59 + self.burst) * self.events_per_s
    }

    /// How many events would be due before `time`, had the stream started at `origin`.
    fn position(&self, time: Millis) -> u64 {
        let (minutes, rest) = ((time - self.origin()) / MINUTE, (time - self.origin()) % MINUTE);
        let weighted = rest.min(SECOND) as u64 * self.burst + (rest - SECOND).max(0) as u64;
        minutes as u64 * self.per_minute() + (weighted * self.events_per_s).div_ceil(1_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counting_due_events_inverts_their_schedule() {
        let stream = Stream { burst: 4, ..Stream::steady(1, 1_700_000_012_345, 777, 3) };
        for time in (stream.start..stream.start + 3 * MINUTE).step_by(37) {
            for partition in 0..3 {
                let count = stream.due_before(partition, time);
                assert!(stream.due(stream.number(partition, count)) >= time);
                assert!(count == 0 || stream.due(stream.number(partition, count - 1)) < time);
            }
        }
    }
}
