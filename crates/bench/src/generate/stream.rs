//! Live events: when each is due, what time it bears, and where in the log it lands.

use super::{ADVERTISERS, Event, Market};
use baton_types::{
    Millis,
    time::{MINUTE, SECOND},
};
use serde::{Deserialize, Serialize};

const IS_LATE: u64 = 100;
const HOW_LATE: u64 = 101;
const IS_REPEAT: u64 = 102;
const HOW_FAR_BACK: u64 = 103;
/// A repeat comes up to about this many seconds after its original.
const LONGEST_REPEAT_S: u64 = 30;

/// Events are dealt to the partitions in turn, so a partition and an offset name one event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub seed: u64,
    #[serde(flatten)]
    pub market: Market,
    pub start: Millis,
    pub end: Millis,
    /// At least 1.
    pub events_per_s: u64,
    /// The first second of every minute carries this many times the rate. At least 1.
    pub burst: u64,
    /// This share of the events bears a time up to `late_by` before it is due, evenly scattered.
    pub late_share: f64,
    pub late_by: Millis,
    /// About this share of the records repeats an earlier one of its partition. Without it, events have no ids.
    pub repeat_share: Option<f64>,
    /// The offset of this stream's first event in each partition.
    pub first_offsets: Vec<u64>,
}

impl Stream {
    /// An endless stream into an empty log, without bursts, late events or repeats.
    pub fn steady(seed: u64, start: Millis, events_per_s: u64, partitions: usize) -> Self {
        let first_offsets = vec![0; partitions];
        Self {
            seed,
            start,
            end: Millis::MAX,
            events_per_s,
            burst: 1,
            late_share: 0.0,
            late_by: 0,
            repeat_share: None,
            market: Market::simple(ADVERTISERS),
            first_offsets,
        }
    }

    pub fn partitions(&self) -> usize {
        self.first_offsets.len()
    }

    /// The number of a partition's `index`th event.
    pub fn number(&self, partition: usize, index: u64) -> u64 {
        index * self.partitions() as u64 + partition as u64
    }

    pub fn event(&self, number: u64) -> Event {
        self.market.event(self.seed, number)
    }

    /// The number of the event that is sent again in this one's place, if one is. That is never a repeat itself.
    pub fn repeated(&self, number: u64) -> Option<u64> {
        let (may_repeat, partitions) = (|number| self.may_repeat(self.event(number)), self.partitions() as u64);
        may_repeat(number).then_some(())?;
        let reach = (self.events_per_s * LONGEST_REPEAT_S).div_ceil(partitions);
        let original = number.checked_sub((1 + self.event(number).draw(HOW_FAR_BACK) % reach) * partitions)?;
        (!may_repeat(original)).then_some(original)
    }

    fn may_repeat(&self, event: Event) -> bool {
        self.repeat_share.is_some_and(|share| event.draw(IS_REPEAT) < (share * u64::MAX as f64) as u64)
    }

    fn is_late(&self, event: Event) -> bool {
        event.draw(IS_LATE) < (self.late_share * u64::MAX as f64) as u64
    }

    /// Whether it is sure to be sent, and to bear the time when it is due. That is the same in every cycle.
    pub fn is_regular(&self, event: Event) -> bool {
        !self.may_repeat(event) && !self.is_late(event)
    }

    /// The time that the event bears.
    pub fn time(&self, number: u64) -> Millis {
        let event = self.event(number);
        let delay = if self.is_late(event) { event.draw(HOW_LATE) % self.late_by.max(1) as u64 } else { 0 };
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

    /// How many events are due before `time`.
    pub fn count_before(&self, time: Millis) -> u64 {
        self.position(time.clamp(self.start, self.end)) - self.position(self.start)
    }

    /// How many of a partition's events have numbers below this.
    pub fn index_of(&self, partition: usize, number: u64) -> u64 {
        number.saturating_sub(partition as u64).div_ceil(self.partitions() as u64)
    }

    /// How many of a partition's events are due before `time`.
    pub fn due_before(&self, partition: usize, time: Millis) -> u64 {
        self.index_of(partition, self.count_before(time))
    }

    /// Appends the `index`th record of a partition, as one JSON object.
    pub fn push_record(&self, partition: usize, index: u64, to: &mut String) {
        let number = self.number(partition, index);
        let number = self.repeated(number).unwrap_or(number);
        self.event(number).push_json(self.time(number), self.repeat_share.is_some(), to);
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
    fn the_repeats_are_just_the_records_that_were_sent_before() {
        let stream = Stream { repeat_share: Some(0.1), ..Stream::steady(1, 1_700_000_000_000, 10, 3) };
        let mut seen = std::collections::BTreeSet::new();
        for index in 0..5_000 {
            let mut record = String::new();
            stream.push_record(1, index, &mut record);
            assert_eq!(seen.insert(record), stream.repeated(stream.number(1, index)).is_none());
        }
        assert!((4_400..4_700).contains(&seen.len()));
    }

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
