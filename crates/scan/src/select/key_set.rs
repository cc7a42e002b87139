//! Tests rows against a long list of keys, such as a join's, with one load for each row.

use super::{batch::Batch, cost::RowCost};
use baton_segment::{BLOCK, Column, Mask, vectorized};

/// The worst-case time for one row, which is that of searching the list.
const SEARCH_NANOS: usize = 20;
/// The bitmap has a bit for each number between the least and the greatest key, if those are at most so many, and the next
/// so many for each key.
const FREE_BITS: u64 = 1 << 18;
const EXACT_BITS_PER_KEY: u64 = 512;
/// A bitmap that fits the processor's cache may have so many times more.
const CACHED_BITS: (u64, u64) = (1 << 23, 8);
/// Otherwise keys are hashed into at least so many bits for each.
const HASHED_BITS_PER_KEY: u64 = 64;
/// With at least this many of a block's rows, unpacking all is faster than gathering them.
const MANY_ROWS: usize = BLOCK / 3;

/// A bitmap of a list of keys. Every method must be given that list, which is sorted and not empty.
#[derive(Default)]
pub(crate) struct KeySet {
    /// It is made when it is first needed.
    words: Vec<u32>,
    /// Beside a hashed bitmap: the keys, each at or after the place of its word. The places between repeat the first key.
    table: Vec<i64>,
    /// Set if there is no memory for it. The list is then searched for each row.
    is_off: bool,
}

/// Which bit stands for a key.
#[derive(Clone, Copy)]
enum Bits {
    /// The key less `least`. The bit `beyond` is never set, and stands for all keys out of range.
    Exact { least: i64, beyond: u64 },
    /// The first so many bits of a hash. A key whose bit is set must still be looked up.
    Hashed(u32),
}

impl Bits {
    fn of(listed: &[i64]) -> Self {
        let (least, count) = (listed[0], listed.len() as u64);
        let most = count * EXACT_BITS_PER_KEY;
        match listed[listed.len() - 1].abs_diff(least) {
            last if last < FREE_BITS + most.max(CACHED_BITS.0.min(most * CACHED_BITS.1)).min(1 << 31) => {
                Self::Exact { least, beyond: last + 1 }
            }
            _ => Self::Hashed((count * HASHED_BITS_PER_KEY).next_power_of_two().ilog2().min(u32::BITS)),
        }
    }

    fn words(self) -> usize {
        match self {
            Self::Exact { beyond, .. } => beyond as usize / 32 + 1,
            Self::Hashed(bits) => (1 << bits) / 32,
        }
    }

    /// It is within [`Self::words`].
    #[inline(always)]
    fn of_key(self, key: i64) -> usize {
        match self {
            Self::Exact { least, beyond } => (key.wrapping_sub(least) as u64).min(beyond) as usize,
            Self::Hashed(bits) => ((key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bits)) as usize,
        }
    }
}

impl KeySet {
    pub fn add_cost(&mut self, listed: &[i64], cost: &mut RowCost) {
        let bits = Bits::of(listed);
        let word_bytes = size_of::<u32>() + if matches!(bits, Bits::Hashed(_)) { size_of::<i64>() } else { 0 };
        self.is_off = !cost.grant_table(bits.words() * word_bytes);
        cost.add(SEARCH_NANOS, 0);
    }

    /// As [`Self::narrow_block_blindly`], but faster if the block's keys are near the listed ones.
    pub fn narrow_block(&mut self, listed: &[i64], column: &Column, block: usize, rows: &mut Mask) {
        let (bits, (min, max)) = (Bits::of(listed), column.block_bounds(block));
        let is_near = |key: i64| key.abs_diff(listed[0]) < 1 << 30;
        if self.is_off || matches!(bits, Bits::Hashed(_)) || !is_near(min) || !is_near(max) || rows.count() < MANY_ROWS
        {
            return self.narrow_block_blindly(listed, column, block, rows);
        }
        let (block, mut places) = (column.block(block), [0; BLOCK]);
        self.prepare(listed, bits);
        // A key below the least wraps around to beyond the bitmap.
        block.unpack_u32(listed[0], &mut places);
        *rows &= &Mask::of_bits(&self.words, &places);
        *rows &= &block.valid();
    }

    /// Keeps those of a block's rows that are not null and whose key is listed. It looks at no bounds.
    pub fn narrow_block_blindly(&mut self, listed: &[i64], column: &Column, block: usize, rows: &mut Mask) {
        let (block, mut keys) = (column.block(block), [0; BLOCK]);
        *rows &= &block.valid();
        match rows.count() {
            0 => {}
            MANY_ROWS.. => {
                block.unpack(&mut keys);
                *rows = self.passing(listed, &keys, rows);
            }
            count => {
                block.gather(rows.list(&mut [0; BLOCK]), &mut keys[..count]);
                *rows = rows.at_ranks(&self.passing(listed, &keys[..count], &Mask::first(count)));
            }
        }
    }

    /// The same for the positions of a batch.
    pub fn narrow_batch(&mut self, listed: &[i64], column: &Column, batch: &Batch, positions: &mut Mask) {
        *positions &= &batch.valid(column);
        *positions = self.passing(listed, &batch.cached_keys(column), positions);
    }

    fn prepare(&mut self, listed: &[i64], bits: Bits) {
        if !self.words.is_empty() {
            return;
        }
        self.words.resize(bits.words(), 0);
        listed.iter().map(|&key| bits.of_key(key)).for_each(|bit| self.words[bit / 32] |= 1 << (bit % 32));
        if matches!(bits, Bits::Hashed(_)) {
            self.table.resize(bits.words(), listed[0]);
            for &key in listed {
                if let Some(place) = self.place_in_table(listed, bits, key) {
                    self.table[place] = key;
                }
            }
        }
    }

    /// Where a key is, or else would be put. A list can be made to crowd some places, and must then be searched.
    #[inline]
    fn place_in_table(&self, listed: &[i64], bits: Bits, key: i64) -> Option<usize> {
        const PLACES_TRIED: usize = 8;
        let mut places = (bits.of_key(key) / 32..).take(PLACES_TRIED).map(|place| place & (self.table.len() - 1));
        places.find(|&place| self.table[place] == key || self.table[place] == listed[0])
    }

    /// The positions `among` these at which `keys` has one that is listed.
    fn passing(&mut self, listed: &[i64], keys: &[i64], among: &Mask) -> Mask {
        let (bits, mut likely) = (Bits::of(listed), *among);
        if !self.is_off {
            self.prepare(listed, bits);
            let places = &mut [0; BLOCK][..keys.len()];
            vectorized(
                #[inline(always)]
                || places.iter_mut().zip(keys).for_each(move |(place, &key)| *place = bits.of_key(key) as u32),
            );
            likely &= &Mask::of_bits(&self.words, places);
            if matches!(bits, Bits::Exact { .. }) {
                return likely;
            }
        }
        let is_listed = |key| match (!self.is_off).then(|| self.place_in_table(listed, bits, key)).flatten() {
            Some(place) => self.table[place] == key,
            None => listed.binary_search(&key).is_ok(),
        };
        let mut found = Mask::NONE;
        likely.for_each(|row| found.0[row / 64] |= u64::from(is_listed(keys[row])) << (row % 64));
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_listed_keys_pass_however_far_apart_they_lie() {
        for (first, step) in [(-40, 3), (i64::MAX - 297, 3), (i64::MIN, 1_000), (i64::MIN, i64::MAX / 50), (0, 1 << 32)]
        {
            let listed: Vec<_> = (0..100_i64).map(|nth| first.wrapping_add(nth.wrapping_mul(step))).collect();
            let near = listed.iter().flat_map(|key| [-1, 0, 1, 64, 1 << 18].map(|by| key.wrapping_add(by)));
            let keys: Vec<_> = near.chain([i64::MIN, 0, i64::MAX]).collect();
            let among = Mask::first(keys.len()).without(&Mask::first(7));
            let mut expected = Mask::of(&keys, |key| listed.contains(&key));
            expected &= &among;
            for is_off in [false, true] {
                let passing = KeySet { is_off, ..KeySet::default() }.passing(&listed, &keys, &among);
                assert_eq!(passing.0, expected.0, "from {first} in steps of {step}");
            }
        }
    }
}
