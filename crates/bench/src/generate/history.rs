//! The events that are there before any stream starts.

use super::{Event, Market};
use baton_types::{Interval, Millis};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// `rows` events, evenly spaced over `[from, to)`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct History {
    pub seed: u64,
    #[serde(flatten)]
    pub market: Market,
    pub rows: u64,
    /// Unless this is 1, the rows are a sample of so many times as many events.
    pub one_in: u32,
    pub from: Millis,
    pub to: Millis,
}

impl History {
    pub fn event(&self, number: u64) -> Event {
        self.market.event(self.seed, number)
    }

    pub fn is_sampled(&self) -> bool {
        self.one_in > 1
    }

    /// With the events that its sample leaves out.
    pub fn events_per_ms(&self) -> f64 {
        self.rows as f64 * f64::from(self.one_in) / (self.to - self.from) as f64
    }

    /// The time of these rows, up to the next row.
    pub fn time_of(&self, numbers: Range<u64>) -> Interval {
        Interval::new(self.time(numbers.start), self.time(numbers.end).max(self.time(numbers.end - 1) + 1))
    }

    pub fn time(&self, number: u64) -> Millis {
        self.from + (u128::from(number) * (self.to - self.from) as u128 / u128::from(self.rows)) as Millis
    }

    /// How many of the events bear a time before `time`.
    pub fn count_before(&self, time: Millis) -> u64 {
        let since = (time.clamp(self.from, self.to) - self.from) as u128;
        (since * u128::from(self.rows)).div_ceil((self.to - self.from).max(1) as u128) as u64
    }
}
