//! How often each value of a field occurs. It states in numbers what [`super::Event::get`] does with random bits.

use super::{
    Field::{self, *},
    Market, Mix,
    event::LARGEST_ONE_IN,
};
use std::sync::LazyLock;

impl Field {
    /// The advertiser of a campaign, the publisher of a domain, and so on.
    pub fn owner_of(self, code: u32) -> Option<(Self, u32)> {
        Some((self.owner()?, code >> self.octaves()?))
    }

    /// Of a field that queries filter by otherwise than with `=`.
    pub fn greatest_code(self) -> u32 {
        match self {
            EventType => 2,
            LatencyMs => 5 + 64 * 20 + 19,
            _ => (1 << self.octaves().expect("no query filters by it")) - 1,
        }
    }

    /// That an event has this value. For a campaign or a domain, that is given that the event has its owner.
    pub fn chance_of(self, code: u32, Market { advertisers, mix, .. }: Market) -> f64 {
        match self {
            Advertiser => {
                let largest = 1.0 / LARGEST_ONE_IN as f64;
                let chance = |rank: u32| match mix {
                    Mix::Simple => chance_of_rank(rank, advertisers.ilog2() + 1),
                    Mix::Production if rank == 1 => largest,
                    Mix::Production => (1.0 - largest) * chance_of_rank(rank / 2, advertisers.ilog2()) / 2.0,
                };
                let beyond = [2 * code, 2 * code + 1].into_iter().filter(|rank| *rank > advertisers);
                let ranks = beyond.chain([code]).filter(|_| code <= advertisers);
                ranks.map(chance).sum()
            }
            EventType => [0.9, 0.09, 0.01].get(code as usize).copied().unwrap_or(0.0),
            LatencyMs => code.checked_sub(5).map_or(0.0, |above| 0.5f64.powi(above as i32 / 20 + 1) / 20.0),
            _ => {
                let octaves = self.octaves().expect("no query filters by it");
                chance_of_rank(if self.owner_of(code).is_some() { code % (1 << octaves) } else { code }, octaves)
            }
        }
    }

    /// The inverse of [`Self::text`], for a string field.
    pub fn code(self, text: &str) -> Option<u32> {
        match self {
            EventType => (0..=self.greatest_code()).find(|code| self.text(*code) == text),
            Device => (1..=self.greatest_code()).find(|code| self.text(*code) == text),
            _ => {
                let digits = text.trim_end_matches("00x250").trim_matches(|it: char| !it.is_ascii_digit());
                digits.parse().ok().filter(|code| self.text(*code) == text)
            }
        }
    }

    pub fn mean_bid() -> f64 {
        static MEAN: LazyLock<f64> = LazyLock::new(|| mean_over_bids(f64::from));
        *MEAN
    }

    /// Of the events that are not mere bids, which cost nothing.
    pub fn mean_cost_if_won() -> f64 {
        fn of_bid(bid: u32) -> f64 {
            (50..100).map(|percent| f64::from(bid * percent / 100)).sum::<f64>() / 50.0
        }
        static MEAN: LazyLock<f64> = LazyLock::new(|| mean_over_bids(of_bid));
        *MEAN
    }
}

fn chance_of_rank(rank: u32, octaves: u32) -> f64 {
    let octave = rank.checked_ilog2().filter(|octave| *octave < octaves);
    octave.map_or(0.0, |octave| 1.0 / f64::from(octaves << octave))
}

fn mean_over_bids(value: impl Fn(u32) -> f64) -> f64 {
    let of_rank = |rank: u32| (0..80).map(|step| value(100 + rank * 80 + step)).sum::<f64>() / 80.0;
    (1..1 << 9).map(|rank| chance_of_rank(rank, 9) * of_rank(rank)).sum()
}
