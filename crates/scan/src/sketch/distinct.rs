//! APPROX_COUNT_DISTINCT: HyperLogLog with 8,192 registers (standard error 1.15%), and nearly exact while small.

use super::Sketch;
use crate::codec::{Malformed, Reader, Writer};
use baton_segment::{BLOCK, Mask, vectorized};

const INDEX_BITS: u32 = 13;
const REGISTERS: usize = 1 << INDEX_BITS;
/// The greatest value of a register.
const MAX_RANK: usize = 64 - INDEX_BITS as usize + 1;
/// A sparse entry is the first 26 bits of a hash, then in 6 bits the rank of the other 38.
const SPARSE_BITS: u32 = 26;
const MAX_SPARSE: usize = 512;
/// Up to this many entries are inserted one by one. More are appended, and sorted in.
const FEW_ENTRIES: usize = 8;
/// Finding the lowest register is worthwhile only for a batch of at least this many hashes.
const MANY_HASHES: usize = 256;
/// Once the lowest register has this rank, it rules out most hashes.
const HIGH_RANK: u8 = 2;

/// The finalizer of SplitMix64.
#[inline]
pub(crate) fn hash_word(word: i64) -> u64 {
    let mixed = (word as u64).wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

pub(crate) fn hash_text(text: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(text)
}

/// The position of the first 1 after the first `skip` bits.
#[inline]
fn rank(hash: u64, skip: u32) -> u8 {
    ((hash << skip) | (1 << (skip - 1))).leading_zeros() as u8 + 1
}

/// All that a sketch needs to know of a hash. It is never 0.
#[inline]
pub(crate) fn sparse_entry(hash: u64) -> u32 {
    ((hash >> (64 - SPARSE_BITS)) as u32) << 6 | u32::from(rank(hash, SPARSE_BITS))
}

/// A HyperLogLog sketch. It lists its entries while they are few, and then turns into registers.
#[derive(Clone, Debug)]
pub(crate) enum Distinct {
    /// Sorted and distinct; at most [`MAX_SPARSE`].
    Sparse(Vec<u32>),
    Dense(Box<[u8; REGISTERS]>),
}

impl Default for Distinct {
    fn default() -> Self {
        Self::Sparse(Vec::new())
    }
}

impl Distinct {
    pub fn add(&mut self, hash: u64) {
        self.add_entry(sparse_entry(hash));
    }

    /// Adds a hash if the sketch is dense, which allocates nothing. Returns whether the sketch is dense.
    #[inline(always)]
    pub fn add_if_dense(&mut self, hash: u64) -> bool {
        let Self::Dense(registers) = self else { return false };
        raise(registers, hash);
        true
    }

    /// Once every register is high, few hashes can raise one, and those are found with vector instructions.
    pub fn add_all(&mut self, hashes: &[u64]) {
        let Self::Dense(registers) = self else { return self.add_entries(hashes.iter().map(|&it| sparse_entry(it))) };
        vectorized(
            #[inline(always)]
            || {
                let lowest =
                    if hashes.len() < MANY_HASHES { 0 } else { registers.iter().fold(u8::MAX, |min, &it| min.min(it)) };
                if lowest < HIGH_RANK {
                    return hashes.iter().for_each(|&hash| raise(registers, hash));
                }
                for hashes in hashes.chunks(BLOCK) {
                    let promising = Mask::of(hashes, |hash| hash << INDEX_BITS <= u64::MAX >> lowest);
                    promising.list(&mut [0; BLOCK]).iter().for_each(|&row| raise(registers, hashes[usize::from(row)]));
                }
            },
        );
    }

    fn add_entries(&mut self, new: impl ExactSizeIterator<Item = u32>) {
        match self {
            Self::Sparse(entries) if new.len() > FEW_ENTRIES => {
                entries.extend(new);
                entries.sort();
                entries.dedup();
                if entries.len() > MAX_SPARSE {
                    self.registers();
                } else {
                    entries.shrink_to(2 * entries.len());
                }
            }
            _ => new.for_each(|entry| self.add_entry(entry)),
        }
    }

    fn add_entry(&mut self, entry: u32) {
        match self {
            Self::Dense(registers) => raise(registers, hash_of_entry(entry)),
            Self::Sparse(entries) => match entries.binary_search(&entry) {
                Ok(_) => {}
                Err(place) if entries.len() < MAX_SPARSE => entries.insert(place, entry),
                Err(_) => raise(self.registers(), hash_of_entry(entry)),
            },
        }
    }

    /// Makes the sketch dense if it is not yet, and returns its registers.
    fn registers(&mut self) -> &mut [u8; REGISTERS] {
        if let Self::Sparse(entries) = self {
            let mut registers = Box::new([0; REGISTERS]);
            entries.iter().for_each(|&entry| raise(&mut registers, hash_of_entry(entry)));
            *self = Self::Dense(registers);
        }
        let Self::Dense(registers) = self else { unreachable!("just made dense") };
        registers
    }

    /// Ertl's estimator ("New cardinality estimation algorithms for HyperLogLog sketches", 2017), which needs no
    /// tables to be unbiased from few values to many.
    pub fn estimate(&self) -> i64 {
        let registers = match self {
            Self::Sparse(entries) => return entries.len() as i64,
            Self::Dense(registers) => registers,
        };
        let mut histogram = [0u32; MAX_RANK + 1];
        registers.iter().for_each(|&rank| histogram[usize::from(rank)] += 1);
        let count = REGISTERS as f64;
        let filled = histogram[1..].iter().rev().fold(0.0, |sum, &registers| 0.5 * (sum + f64::from(registers)));
        let mut power = f64::from(histogram[0]) / count;
        let mut empty = power;
        for doublings in 0..32 {
            power *= power;
            empty += power * f64::from(1u32 << doublings);
        }
        (count * count / (2.0 * std::f64::consts::LN_2) / (filled + count * empty)).round() as i64
    }
}

#[inline]
fn raise(registers: &mut [u8; REGISTERS], hash: u64) {
    let register = &mut registers[(hash >> (64 - INDEX_BITS)) as usize];
    *register = rank(hash, INDEX_BITS).max(*register);
}

/// A hash that has this sparse entry.
#[inline]
pub(crate) fn hash_of_entry(entry: u32) -> u64 {
    u64::from(entry >> 6) << (64 - SPARSE_BITS) | (1 << (64 - SPARSE_BITS)) >> (entry & 63)
}

impl Sketch for Distinct {
    fn merge(&mut self, other: &Self) {
        match other {
            Self::Sparse(entries) => self.add_entries(entries.iter().copied()),
            Self::Dense(theirs) => {
                let mine = self.registers();
                vectorized(
                    #[inline(always)]
                    || mine.iter_mut().zip(theirs.iter()).for_each(|(mine, &theirs)| *mine = theirs.max(*mine)),
                );
            }
        }
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        match self {
            Self::Sparse(entries) => entries.capacity() * 4,
            Self::Dense(_) => REGISTERS,
        }
    }

    /// A byte string of entries or, told apart by its length, of registers.
    fn write(&self, to: &mut Writer) {
        match self {
            Self::Sparse(entries) => {
                to.number(entries.len() as u64 * 4);
                to.0.extend(entries.iter().flat_map(|entry| entry.to_le_bytes()));
            }
            Self::Dense(registers) => to.bytes(&registers[..]),
        }
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let bytes = from.bytes()?;
        if let Ok(registers) = <[u8; REGISTERS]>::try_from(bytes) {
            Malformed::unless(usize::from(registers.iter().fold(0, |max, &it| it.max(max))) <= MAX_RANK)?;
            return Ok(Self::Dense(Box::new(registers)));
        }
        let (entries, rest) = bytes.as_chunks();
        let entries: Vec<_> = entries.iter().map(|&entry| u32::from_le_bytes(entry)).collect();
        Malformed::unless(rest.is_empty() && entries.len() <= MAX_SPARSE && entries.is_sorted_by(|a, b| a < b))?;
        Ok(Self::Sparse(entries))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(words: impl Iterator<Item = i64>) -> Distinct {
        let mut sketch = Distinct::default();
        words.for_each(|word| sketch.add(hash_word(word)));
        sketch
    }

    #[test]
    fn the_error_is_small_at_every_size() {
        for count in [0, 1, 100, 512, 513, 2_000, 10_000, 20_000, 40_000, 300_000] {
            let error = |run: i64| (of((0..count).map(|i| (run << 40) + i * (run + 1))).estimate() - count) as f64;
            let deviation = ((0..40).map(|run| error(run).powi(2)).sum::<f64>() / 40.0).sqrt();
            assert!(deviation <= 0.015 * count as f64, "{deviation} at {count}");
        }
    }

    #[test]
    fn batches_and_merges_give_the_bytes_that_single_hashes_do() {
        let bytes = |sketch: &Distinct| {
            let mut to = Writer::default();
            sketch.write(&mut to);
            to.0
        };
        for count in [5, 100, 512, 513, 3_000, 700_000] {
            let hashes: Vec<_> = (0..count).chain(0..count / 2).map(hash_word).collect();
            let (mut batched, mut merged) = (Distinct::default(), Distinct::default());
            hashes.chunks(BLOCK).for_each(|batch| batched.add_all(batch));
            for batch in hashes.chunks(300).rev() {
                let mut part = Distinct::default();
                part.add_all(batch);
                merged.merge(&part);
            }
            let expected = bytes(&of(0..count));
            assert!(bytes(&batched) == expected && bytes(&merged) == expected, "{count}");
        }
    }

    #[test]
    fn stored_hashes_never_change() {
        assert_eq!((hash_word(0), hash_text(b"")), (0xe220_a839_7b1d_cdaf, 0x2d06_8005_38d3_94c2));
    }
}
