//! A Bloom filter of a column's keys, so that the search for one numeric id skips the files that lack it.
//!
//! Strings need none, since a dictionary says exactly which of them a file has. Each key sets four bits of one word, so
//! a look-up is a single load.

use crate::{BLOCK, Column, Result, check, format::word, pack::SLACK, rot::Lookups};
use bytes::Bytes;

/// With this many bits for each distinct key, about one absent key in fifty is taken for present.
const BITS_PER_KEY: usize = 10;
/// A smaller section is searched in a few microseconds anyway.
const LEAST_ROWS: usize = 32 * BLOCK;
/// Keys that are less widely spread are more likely amounts than ids, and a filter would add a third or more to their
/// size.
const LEAST_SPREAD: u64 = 1 << 32;
const SAMPLES: usize = 256;

/// The finalizer of SplitMix64.
#[inline]
fn hash(key: i64) -> u64 {
    let mut hash = key as u64;
    hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ hash >> 31
}

/// Which of so many words a key sets bits in, and those bits.
#[inline]
fn locate(key: i64, words: usize) -> (usize, u64) {
    let hash = hash(key);
    let bits = (0..4).fold(0, |bits, i| bits | 1 << (hash >> (6 * i) & 63));
    (((u128::from(hash) * words as u128) >> 64) as usize, bits)
}

/// Whether a Bloom filter would help to search these longs, none of which is null. It does if they look like ids that
/// block bounds cannot prune: their middle half is widely spread, and most blocks span a large share of that spread.
pub fn is_worthwhile(keys: &[i64]) -> bool {
    if keys.len() < LEAST_ROWS {
        return false;
    }
    let mut sample: Vec<_> = keys.iter().copied().step_by(keys.len() / SAMPLES).collect();
    sample.sort_unstable();
    let spread = sample[sample.len() * 3 / 4].abs_diff(sample[sample.len() / 4]);
    let is_wide = |block: &&[i64]| block.iter().any(|key| key.abs_diff(block[0]) >= spread / 2);
    spread >= LEAST_SPREAD && 2 * keys.chunks(BLOCK).filter(is_wide).count() > keys.len() / BLOCK
}

/// Estimates the number of distinct keys, slightly too low. It counts the bits that they hit in a table with eight bits
/// for each key.
fn count_distinct(keys: &[i64]) -> usize {
    let mut seen = vec![0u8; keys.len()];
    for hash in keys.iter().map(|&key| hash(key)) {
        seen[((u128::from(hash) * keys.len() as u128) >> 64) as usize] |= 1 << (hash % 8);
    }
    seen.iter().map(|byte| byte.count_ones() as usize).sum()
}

/// Appends a Bloom filter of `keys` to `to`.
pub fn write(keys: &[i64], to: &mut Vec<u8>) {
    let mut words = vec![0u64; (count_distinct(keys) * BITS_PER_KEY).div_ceil(64)];
    for &key in keys {
        let (i, bits) = locate(key, words.len());
        words[i] |= bits;
    }
    words.iter().for_each(|word| to.extend_from_slice(&word.to_le_bytes()));
}

pub struct BloomFilter {
    bytes: Bytes,
    words: usize,
    /// Set if the bytes are mapped.
    pub lookups: Option<Lookups>,
}

impl BloomFilter {
    /// Opens a filter. `bytes` has its extent, followed by [`SLACK`] more bytes.
    pub fn open(bytes: Bytes) -> Result<Self> {
        let words = (bytes.len() - SLACK) / 8;
        check!(words > 0, "its Bloom filter is empty");
        Ok(Self { bytes, words, lookups: None })
    }

    #[inline]
    pub fn may_contain(&self, key: i64) -> bool {
        let (i, bits) = locate(key, self.words);
        let found = word(&self.bytes, 8 * i);
        self.lookups.iter().for_each(|lookups| lookups.note(8 * i..8 * i + 8));
        found & bits == bits
    }

    /// Checks that it has every key of its column. Otherwise a search would miss rows.
    pub fn verify(&self, column: &Column) -> Result<()> {
        let mut keys = [0; BLOCK];
        for block in (0..column.blocks()).map(|i| column.block(i)) {
            block.unpack(&mut keys);
            let mut has_all = true;
            block.valid().for_each(|row| has_all &= self.may_contain(keys[row]));
            check!(has_all, "its Bloom filter lacks a key");
        }
        Ok(())
    }
}
