//! The random numbers that decide which samples keep a row. docs/concepts/samples.md specifies them, so they must never change.

use super::FIRST_LEVEL;
use crate::{Column, ColumnType, DRAW, LoadId, Partition};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Sets the hashes of sampled values apart from those that sketches of distinct values use.
const VALUE_SEED: u64 = 0x7361_6d70_6c65;

pub fn draw_column() -> Column {
    Column { name: DRAW.to_owned(), kind: ColumnType::Long }
}

/// The output of the generator SplitMix64 at `position`, counted from 0, when it starts at `seed`.
#[inline(always)]
fn split_mix(seed: u64, position: u64) -> u64 {
    let state = seed.wrapping_add(position.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mixed = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

/// Gives each row of one partition, or of one loaded file, its draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DrawGenerator {
    seed: u64,
    /// The rows are one in so many of those that there were.
    one_in: u32,
}

impl DrawGenerator {
    pub fn of_seed(seed: u64) -> Self {
        Self { seed, one_in: 1 }
    }

    /// Adapts the generator to rows that were sampled at this rate before they came. Their hashes are spread over the
    /// lowest share of all hashes, as if the rows had been kept for having those.
    pub fn among_one_in(self, one_in: u32) -> Self {
        Self { one_in: one_in.max(1), ..self }
    }

    /// The generator of a partition. Rows are numbered by their offsets, so a checkpoint that is built again from the
    /// log has the same draws.
    pub fn of_partition(table: &str, partition: Partition) -> Self {
        Self::of_seed(split_mix(xxh3_64(table.as_bytes()), partition.0.into()))
    }

    /// The generator of a loaded file, whose rows are numbered by their positions. `upload` tells it from the load's
    /// other files.
    pub fn of_upload(load: LoadId, upload: u128) -> Self {
        Self::of_seed(xxh3_64_with_seed(&upload.to_le_bytes(), load.0))
    }

    /// The draw of a row. It is at least `k` with the probability 2^-k, for `k` from [`FIRST_LEVEL`] up. A lower draw
    /// is 0.
    #[inline(always)]
    pub fn draw(self, row: u64) -> i64 {
        let hash = split_mix(self.seed, row);
        let zeros = if self.one_in == 1 { hash } else { hash / u64::from(self.one_in) }.leading_zeros();
        if zeros < FIRST_LEVEL.into() { 0 } else { zeros.into() }
    }

    /// The draw of the row at `position` among those that one record was exploded into. Estimates need rows to be drawn
    /// independently, so each after the first gets a draw from a generator of the record's own.
    #[inline(always)]
    pub fn draw_of_row(self, record: u64, position: u64) -> i64 {
        if position == 0 { self.draw(record) } else { Self::of_seed(split_mix(self.seed, record)).draw(position) }
    }
}

/// The highest level at which a sample of values keeps this one.
#[inline(always)]
pub fn level_of_long(value: i64) -> i64 {
    split_mix(VALUE_SEED, value as u64).leading_zeros().into()
}

/// As [`level_of_long`], for the UTF-8 bytes of a string.
#[inline]
pub fn level_of_text(value: &[u8]) -> i64 {
    xxh3_64_with_seed(value, VALUE_SEED).leading_zeros().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_release_draws_alike() {
        assert_eq!(DrawGenerator::of_partition("t", Partition(3)).seed, 0x9d1c_4c21_b5fd_61ec);
        assert_eq!(DrawGenerator::of_upload(LoadId(1), 2).seed, 0x8756_763d_e0c6_5ecf);
        assert_eq!((0..1_000).map(level_of_long).sum::<i64>(), 1001);
        assert_eq!((0..=255).map(|byte| level_of_text(&[byte])).sum::<i64>(), 277);
    }
}
