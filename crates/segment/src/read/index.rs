//! Reads a column's inverted index, which lists the rows that have each key.

use super::Column;
use crate::{
    BLOCK, Error, Result, check,
    format::{RowList, word},
    pack::{Packed, SLACK, bytes_for, vectorized},
    rot::Lookups,
};
use bytes::Bytes;
use std::{hash::BuildHasher, ops::Range};

const HEADER_BYTES: usize = 15;
/// The bits that one unaligned load is sure to give.
const WINDOW: usize = 56;

/// The inverted index of one column.
///
/// Invariant: every list lies within the bytes. Only `Segment::verify` checks that the lists match the column.
pub struct Index {
    bytes: Bytes,
    section_rows: usize,
    /// Set if the bytes are mapped.
    pub(super) lookups: Option<Lookups>,
}

struct Tables<'a> {
    least: i64,
    /// Ascending, less `least`.
    keys: Packed<'a>,
    counts: Packed<'a>,
    /// The bit of `lists` at which each key's list starts.
    starts: Packed<'a>,
    lists: &'a [u8],
}

impl Index {
    pub(super) fn open(bytes: Bytes, section_rows: usize) -> Result<Self> {
        let index = Self { bytes, section_rows, lookups: None };
        let tables = index.tables().filter(|tables| tables.keys.len() <= section_rows);
        let Tables { counts, starts, lists, .. } =
            tables.ok_or_else(|| Error::Corrupt("an index is cut off".into()))?;
        for i in 0..counts.len() {
            check!(counts.get(i) > 0, "an index has a key without rows");
            let bits = RowList::of(counts.get(i) as usize, section_rows).map_or(0, |list| list.bits);
            let end = starts.get(i).saturating_add(bits as u64);
            check!(end.div_ceil(8) <= (lists.len() - SLACK) as u64, "an index's list is cut off");
        }
        Ok(index)
    }

    /// Compares the pairs of key and row in the lists with those in the column, by a sum of freshly seeded hashes.
    pub(super) fn verify(&self, column: &Column) -> Result<()> {
        let Tables { least, keys, counts, .. } = self.tables().expect("checked when opened");
        let (hasher, mut sum) = (foldhash::quality::RandomState::default(), 0u64);
        let (mut common, mut rows, mut previous, mut total) = (Vec::new(), Vec::new(), None, 0u64);
        for i in 0..keys.len() {
            let key = least.checked_add_unsigned(keys.get(i));
            total = total.saturating_add(counts.get(i));
            check!(key > previous && total <= self.section_rows as u64, "an index is malformed");
            previous = key;
            let key = key.expect("above none");
            rows.clear();
            if let Some(mut listing) = self.list(key) {
                listing.rows(0..usize::MAX, &mut rows);
                check!(rows.len() as u64 == counts.get(i), "an index's list is malformed");
                sum = rows.iter().fold(sum, |sum, &row| sum.wrapping_add(hasher.hash_one((key, row))));
            } else {
                common.push(key);
            }
        }
        let mut keys = [0; BLOCK];
        for (i, block) in (0..column.blocks()).map(|i| column.block(i)).enumerate() {
            let listed = block.between(&(i64::MIN..=i64::MAX)).without(&block.any_of(&common));
            block.unpack(&mut keys);
            listed.for_each(|row| sum = sum.wrapping_sub(hasher.hash_one((keys[row], (i * BLOCK + row) as u32))));
        }
        check!(sum == 0, "an index does not match its column");
        Ok(())
    }

    #[inline]
    fn tables(&self) -> Option<Tables<'_>> {
        let (len, mut rest) = (word(&self.bytes, 8) as u32 as usize, &self.bytes[HEADER_BYTES..]);
        let mut table = |width: u8| {
            let table = Packed::new(rest, len, width)?;
            rest = &rest[bytes_for(len, width)..];
            Some(table)
        };
        let (keys, counts, starts) = (table(self.bytes[12])?, table(self.bytes[13])?, table(self.bytes[14])?);
        Some(Tables { least: word(&self.bytes, 0) as i64, keys, counts, starts, lists: rest })
    }

    /// How many rows have `key`, the bit at which their list starts, and all the lists.
    fn find(&self, key: i64) -> Option<(usize, usize, &[u8])> {
        let Tables { least, keys, counts, starts, lists } = self.tables().expect("checked when opened");
        let note = |place| self.lookups.iter().for_each(|lookups| lookups.note(Range::clone(&place)));
        let get = |table: Packed, i: usize| (table.get(i), note(table.place_in(&self.bytes, i..i + 1))).0;
        note(0..HEADER_BYTES);
        let wanted = Some(key.abs_diff(least)).filter(|_| key >= least && keys.len() > 0)?;
        let (mut i, mut span) = (0, keys.len());
        while span > 1 {
            i += if get(keys, i + span / 2) <= wanted { span / 2 } else { 0 };
            span -= span / 2;
        }
        (get(keys, i) == wanted).then(|| (get(counts, i) as usize, get(starts, i) as usize, lists))
    }

    /// The rows that have `key`. `None` if it is so common that it has no list: comparing blocks is faster then.
    pub fn list(&self, key: i64) -> Option<Listing<'_>> {
        let (list, start, lists) = match self.find(key) {
            Some((count, start, lists)) => (RowList::of(count, self.section_rows)?, start, lists),
            None => (RowList { count: 0, low_bits: 0, bits: 0 }, 0, &[][..]),
        };
        Some(Listing { index: self, lists, start, list, resume: Place::default() })
    }
}

/// A cursor over the rows that have one key. It remembers how far it has read, so that reading on does not decode the
/// earlier rows again.
pub struct Listing<'a> {
    index: &'a Index,
    lists: &'a [u8],
    /// The bit at which its list starts.
    start: usize,
    list: RowList,
    resume: Place,
}

/// A position in the unary part of an Elias-Fano list, with the number of ones before it. Each one stands for a row,
/// and the number of zeros before it gives the row's high bits.
#[derive(Clone, Copy, Default)]
struct Place {
    bit: usize,
    ones: usize,
}

impl Place {
    /// No later row has lower high bits, and no earlier one higher.
    fn high(self) -> usize {
        self.bit - self.ones
    }
}

impl Listing<'_> {
    pub fn count(&self) -> usize {
        self.list.count
    }

    /// Appends to `to`, in order, the listed rows that are within `rows`.
    pub fn rows(&mut self, rows: Range<usize>, to: &mut Vec<u32>) {
        let (wanted, before) = (rows.start..rows.end.min(self.index.section_rows), to.len());
        let ascends = vectorized(
            #[inline(always)]
            || {
                self.decode(wanted.clone(), to);
                to[before..].windows(2).fold(true, |ascends, pair| ascends & (pair[0] < pair[1]))
            },
        );
        if let Some(lookups) = &self.index.lookups {
            // The lists end the index's bytes, and the last bits of one are read as a whole word.
            let first = self.index.bytes.len() - self.lists.len() + self.start / 8;
            lookups.note(first..first + self.list.bits / 8 + 2 * size_of::<u64>());
        }
        // Rows fail to ascend only in a hostile file, and even then they must not be returned out of order.
        let found = if ascends { &to[before..] } else { &[] };
        let [from, end] = [wanted.start, wanted.end].map(|edge| found.partition_point(|&row| (row as usize) < edge));
        to.truncate(before + end);
        to.drain(before..before + from.min(end));
    }

    /// Appends the rows that are `wanted`, and a few around them.
    #[inline(always)]
    fn decode(&mut self, wanted: Range<usize>, to: &mut Vec<u32>) {
        let Self { lists, start, list, .. } = *self;
        let bits = |at: usize, count: usize| word(lists, (start + at) / 8) >> ((start + at) % 8) & ((1 << count) - 1);
        let (first, last) = (wanted.start >> list.low_bits, wanted.end >> list.low_bits);
        let mut at = if self.resume.high() < first { self.resume } else { Place::default() };
        let mut found = [0; WINDOW];
        while at.bit < list.bits - list.highs() && at.ones < list.count && at.high() <= last {
            if at.high() < last {
                self.resume = at;
            }
            let mut ones = bits(list.highs() + at.bit, WINDOW);
            let next = Place { bit: at.bit + WINDOW, ones: at.ones + ones.count_ones() as usize };
            if next.high() >= first {
                let found = &mut found[..next.ones.min(list.count) - at.ones];
                for (row, i) in found.iter_mut().zip(at.ones..) {
                    let high = at.bit + ones.trailing_zeros() as usize - i;
                    *row = (high << list.low_bits | bits(i * list.low_bits, list.low_bits) as usize) as u32;
                    ones &= ones - 1;
                }
                to.extend_from_slice(found);
            }
            at = next;
        }
    }
}
