//! What all the events of one table have in common.

use super::{Event, Field};
use serde::{Deserialize, Serialize};

/// How many advertisers there are, unless a run asks for another number.
pub const ADVERTISERS: u32 = 4_095;

/// Which events a table gets, and who asks what of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Mix {
    /// 14 columns with declared summaries, and five panels for each kind of dashboard
    #[default]
    Simple,
    /// 25 columns and no tuning by hand, tenants under a row filter, 48 panels, first openings and ad hoc queries
    Production,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Market {
    pub advertisers: u32,
    #[serde(default)]
    pub mix: Mix,
    pub cycle: Option<Cycle>,
}

/// Events repeat in all but their times and ids, so that the totals of any number of them take one pass over a cycle.
/// Their advertisers repeat sooner, so that one advertiser's events can be found without looking at the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cycle {
    /// After so many events the advertisers repeat.
    pub round: u64,
    pub rounds: u64,
}

impl Cycle {
    /// 520 million events, which is longer than any file or tail. Both numbers are primes, so that neither a partition
    /// nor a bucket of time gets the same events twice running.
    pub const LONG: Self = Self { round: 16_777_213, rounds: 31 };
    /// Longer than any history.
    pub const ENDLESS: Self = Self { round: 1 << 62, rounds: 1 };

    pub fn events(self) -> u64 {
        self.round * self.rounds
    }
}

impl Market {
    pub const fn simple(advertisers: u32) -> Self {
        Self { advertisers, mix: Mix::Simple, cycle: None }
    }

    pub fn cycle(self) -> Cycle {
        self.cycle.unwrap_or(Cycle::ENDLESS)
    }

    /// The columns, but for the time and the id.
    pub fn fields(self) -> &'static [Field] {
        match self.mix {
            Mix::Simple => &Field::ALL[..Field::City as usize],
            Mix::Production => &Field::ALL,
        }
    }

    #[inline]
    pub fn event(self, seed: u64, number: u64) -> Event {
        Event::new(seed, number, self)
    }
}
