//! Hashes the keys of rows, and sums them up for the other side of a join.

use super::PageReader;
use crate::{Malformed, vector::Vector};
use baton_segment::vectorized;
use baton_types::shuffle::{KeyQuestion, KeySummary};
use xxhash_rust::xxh3::xxh3_64;

/// The word that is hashed in place of a null.
const NULL_WORD: u64 = 0x6e75_6c6c_6b65_7973;

#[inline(always)]
fn mix(hash: u64, word: u64) -> u64 {
    let mixed = (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
    mixed ^ (mixed >> 32)
}

/// Mixes a further key into each row's hash. Hashes start as zero. All nodes must agree on them.
pub(crate) fn add_to_hashes(key: &Vector, hashes: &mut [u64]) {
    if !key.is_text && key.nulls.is_empty() {
        return vectorized(
            #[inline(always)]
            || hashes.iter_mut().zip(&key.words).for_each(|(hash, &word)| *hash = mix(*hash, word as u64)),
        );
    }
    for (row, hash) in hashes.iter_mut().enumerate() {
        let word = if key.is_text { xxh3_64(key.text(row)) } else { key.words[row] as u64 };
        *hash = mix(*hash, if key.is_null(row) { NULL_WORD } else { word });
    }
}

/// Which of a Bloom filter's `words` has the bits of this hash, and those bits.
#[inline(always)]
fn bloom_bits(hash: u64, words: usize) -> (usize, u64) {
    let bit = |shift: u32| 1 << ((hash >> shift) % 64);
    ((((hash >> 32) * words as u64) >> 32) as usize, bit(0) | bit(6) | bit(12) | bit(18))
}

/// Whether a key with this hash may be in the filter, which must not be empty.
#[inline(always)]
pub(crate) fn may_contain(bloom: &[[u8; 8]], hash: u64) -> bool {
    let (word, bits) = bloom_bits(hash, bloom.len());
    u64::from_le_bytes(bloom[word]) & bits == bits
}

/// Answers a [`KeyQuestion`].
pub struct KeySummariser {
    question: KeyQuestion,
    bloom: Vec<u64>,
    ranges: Vec<(i64, i64)>,
    checksum: u64,
}

impl KeySummariser {
    pub fn new(question: KeyQuestion) -> Self {
        let ranges = vec![(i64::MAX, i64::MIN); question.ranged.len()];
        Self { bloom: vec![0; question.bloom_words as usize], ranges, question, checksum: 0 }
    }

    pub fn add_page(&mut self, page: &[u8]) -> Result<(), Malformed> {
        let mut reader = PageReader::new(page);
        while let Some(rows) = reader.next_rows()? {
            let column = |place: &u32| rows.columns.get(*place as usize).ok_or(Malformed);
            for (place, (least, greatest)) in self.question.ranged.iter().zip(&mut self.ranges) {
                let column = column(place)?;
                for (_, &word) in column.words.iter().enumerate().filter(|(row, _)| !column.is_null(*row)) {
                    (*least, *greatest) = (word.min(*least), word.max(*greatest));
                }
            }
            let mut hashes = vec![0; rows.len];
            for place in &self.question.keys {
                add_to_hashes(column(place)?, &mut hashes);
            }
            self.checksum = hashes.iter().fold(self.checksum, |sum, hash| sum.wrapping_add(hash | 1));
            if !self.bloom.is_empty() {
                for hash in hashes {
                    let (word, bits) = bloom_bits(hash, self.bloom.len());
                    self.bloom[word] |= bits;
                }
            }
        }
        Ok(())
    }

    fn merge(&mut self, other: &KeySummary) -> Result<(), Malformed> {
        Malformed::unless(
            other.bloom.len() == size_of_val(&self.bloom[..]) && other.ranges.len() == self.ranges.len(),
        )?;
        for (mine, theirs) in self.bloom.iter_mut().zip(other.bloom.as_chunks().0) {
            *mine |= u64::from_le_bytes(*theirs);
        }
        self.checksum = self.checksum.wrapping_add(other.checksum);
        for (mine, theirs) in self.ranges.iter_mut().zip(&other.ranges) {
            *mine = (mine.0.min(theirs.0), mine.1.max(theirs.1));
        }
        Ok(())
    }

    /// `others` answer the same question about other rows.
    pub fn finish_with(mut self, others: &[KeySummary]) -> Result<KeySummary, Malformed> {
        others.iter().try_for_each(|other| self.merge(other))?;
        let bloom: Vec<_> = self.bloom.into_iter().map(u64::to_le_bytes).collect();
        Ok(KeySummary { bloom: bloom.into_flattened().into(), ranges: self.ranges, checksum: self.checksum })
    }
}
