//! Up to 1,024 keys of one column, and the kernels that work on them while they are packed.

use crate::{
    Mask,
    format::{BLOCK, BlockEntry, MASK_BYTES},
    pack::{self, Lane, Packed, Simd},
};
use std::ops::RangeInclusive;

/// Nulls: in a coded column they have the key 0 like any other code. In other columns they have no key, match nothing,
/// and unpack as [`Self::min`]; see [`Self::valid`]. Masks never hold rows beyond [`Self::rows`].
#[derive(Clone, Copy)]
pub struct Block<'a> {
    min: i64,
    max: i64,
    rows: usize,
    coded: bool,
    valid: Option<&'a [u8; MASK_BYTES]>,
    /// If set, only these rows are packed, and the others have the key `min`.
    present: Option<&'a [u8; MASK_BYTES]>,
    /// Keys less `min`.
    packed: Packed<'a>,
}

impl<'a> Block<'a> {
    #[inline(always)]
    pub(super) fn new(entry: BlockEntry, column: &'a [u8], rows: usize, coded: bool) -> Option<Self> {
        let mut rest = column.get(entry.at as usize..)?;
        let mut mask = |flag: u8| {
            if entry.flags & flag == 0 {
                return Some(None);
            }
            let mask;
            (mask, rest) = rest.split_first_chunk()?;
            Some(Some(mask))
        };
        let (valid, present) = (mask(BlockEntry::NULLS)?, mask(BlockEntry::SPARSE)?);
        let packed = Packed::new(rest, entry.packed.into(), entry.width)?;
        Some(Self { min: entry.min, max: entry.max, rows, coded, valid, present, packed })
    }

    pub(super) fn is_sound(&self) -> bool {
        if self.min > self.max {
            return !self.coded && (self.min, self.max, self.packed.len()) == (i64::MAX, i64::MIN, 0);
        }
        let (all, range) = (Mask::first(self.rows), self.max.abs_diff(self.min));
        let valid = self.valid.map_or(all, Mask::read);
        let present = self.present.map(Mask::read);
        !(self.coded && self.valid.is_some())
            && valid.without(&all).is_empty()
            && present.is_none_or(|present| present.without(&valid).is_empty())
            && self.packed.len() == present.map_or(self.rows, |present| present.count())
            && self.packed.width() == pack::width_for(range)
            && (range.count_ones() == u32::from(self.packed.width())
                || self.packed.between(Simd::best(), 0, range) == Mask::first(self.packed.len()))
    }

    /// Whether most of its rows have the key 0, and take no room.
    pub(super) fn is_mostly_zero(&self) -> bool {
        self.min == 0 && (self.max == 0 || self.present.is_some())
    }

    #[inline]
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The least key. Greater than [`Self::max`] if no row has one.
    #[inline]
    pub fn min(&self) -> i64 {
        self.min
    }

    #[inline]
    pub fn max(&self) -> i64 {
        self.max
    }

    #[inline]
    pub fn has_nulls(&self) -> bool {
        self.valid.is_some() || self.min > self.max || self.coded && self.min == 0
    }

    /// The rows that are not null, in a column of any kind.
    #[inline]
    pub fn valid(&self) -> Mask {
        self.between(&(if self.coded { 1 } else { i64::MIN }..=i64::MAX))
    }

    /// One row's key, or `None` for null.
    #[inline]
    pub fn get(&self, row: usize) -> Option<i64> {
        assert!(row < self.rows);
        if self.min > self.max || self.valid.is_some_and(|valid| valid[row / 8] >> (row % 8) & 1 == 0) {
            return None;
        }
        let mut key = [0];
        self.gather(&[row as u16], &mut key);
        Some(key[0]).filter(|&key| !self.coded || key != 0)
    }

    /// Writes every row's key. What lies beyond [`Self::rows`] in `to` is undefined.
    #[inline]
    pub fn unpack(&self, to: &mut [i64; BLOCK]) {
        self.unpack_onto(self.min, to);
    }

    /// Writes every row's `key - base`, modulo 2^32. For codes, pass 0. Needs `max - min < 2^32`.
    #[inline]
    pub fn unpack_u32(&self, base: i64, to: &mut [u32; BLOCK]) {
        self.unpack_onto(self.min.wrapping_sub(base) as u32, to);
    }

    /// Writes the key of `rows[i]` to `to[i]`. Rows may come in any order.
    #[inline(always)]
    pub fn gather(&self, rows: &[u16], to: &mut [i64]) {
        self.gather_onto(self.min, rows, to);
    }

    /// Of `rows`, which ascend, writes the positions and keys of at least those whose key is not 0, and counts them.
    #[inline(always)]
    pub fn gather_nonzero(&self, rows: &[u16], positions: &mut [u16; BLOCK], keys: &mut [i64; BLOCK]) -> usize {
        match self.present.filter(|_| self.min == 0) {
            None if (self.min, self.max) == (0, 0) => 0,
            None => {
                if rows.len() == BLOCK {
                    self.unpack(keys)
                } else {
                    self.gather(rows, keys)
                }
                positions[..rows.len()].iter_mut().zip(0..).for_each(|(to, position)| *to = position);
                rows.len()
            }
            Some(present) if rows.len() == BLOCK => {
                self.packed.unpack(Simd::best(), 0, keys);
                Mask::read(present).list(positions).len()
            }
            Some(present) => {
                let mut count = 0;
                self.visit_packed(present, rows, |position, value| {
                    (positions[count], keys[count]) = (position as u16, value as i64);
                    count += 1;
                });
                count
            }
        }
    }

    /// As [`Self::unpack_u32`], for some rows.
    #[inline(always)]
    pub fn gather_u32(&self, base: i64, rows: &[u16], to: &mut [u32]) {
        self.gather_onto(self.min.wrapping_sub(base) as u32, rows, to);
    }

    fn unpack_onto<T: Lane>(&self, base: T, to: &mut [T; BLOCK]) {
        match self.present {
            _ if self.min >= self.max => to.fill(base),
            None => self.packed.unpack(Simd::best(), base, to),
            Some(present) => {
                let mut packed = [base; BLOCK];
                self.packed.unpack(Simd::best(), base, &mut packed);
                pack::expand(Simd::best(), &packed, &Mask::read(present), base, to);
            }
        }
    }

    #[inline(always)]
    fn gather_onto<T: Lane>(&self, base: T, rows: &[u16], to: &mut [T]) {
        let to = &mut to[..rows.len()];
        match self.present {
            _ if self.min >= self.max => to.fill(base),
            None => self.packed.gather(Simd::best(), base, rows, to),
            Some(present) => {
                to.fill(base);
                self.visit_packed(present, rows, |position, value| to[position] = base.plus(value));
            }
        }
    }

    /// Visits those of `rows` that a sparse block has packed, with their position among `rows` and their value.
    #[inline(always)]
    fn visit_packed(&self, present: &[u8; MASK_BYTES], rows: &[u16], mut visit: impl FnMut(usize, u64)) {
        let word = |i: usize| u64::from_le_bytes(present.as_chunks().0[i]);
        let place = |row: u16| (usize::from(row) % BLOCK / 64, row % 64);
        let mut before = None;
        for (chunk, rows) in rows.chunks(64).enumerate() {
            // Without a branch for each row, which would often be mispredicted.
            let mut hits =
                rows.iter().rev().fold(0u64, |hits, &row| hits << 1 | word(place(row).0) >> place(row).1 & 1);
            if hits == 0 {
                continue;
            }
            if before.is_none() {
                let before = before.insert([0; BLOCK / 64]);
                for i in 1..BLOCK / 64 {
                    before[i] = before[i - 1] + word(i - 1).count_ones();
                }
            }
            while let (Some(before), 1..) = (&before, hits) {
                let hit = hits.trailing_zeros() as usize;
                let (i, bit) = place(rows[hit]);
                visit(
                    chunk * 64 + hit,
                    self.packed.get((before[i] + (word(i) & ((1 << bit) - 1)).count_ones()) as usize),
                );
                hits &= hits - 1;
            }
        }
    }

    /// The rows whose key is in `keys`. It costs nothing if the bounds decide.
    #[inline]
    pub fn between(&self, keys: &RangeInclusive<i64>) -> Mask {
        let (low, high) = (self.min.max(*keys.start()), self.max.min(*keys.end()));
        if low > high {
            return Mask::NONE;
        }
        if (low, high) == (self.min, self.max) {
            return self.keyed();
        }
        self.spread(self.packed.between(Simd::best(), low.abs_diff(self.min), high.abs_diff(self.min)), low == self.min)
    }

    /// The rows whose key is one of `keys`, which are sorted. Best for a few; it skips those outside the bounds.
    #[inline]
    pub fn any_of(&self, keys: &[i64]) -> Mask {
        let keys = &keys[keys.partition_point(|&key| key < self.min)..];
        let mut mask = Mask::NONE;
        keys.iter().take_while(|&&key| key <= self.max).for_each(|&key| mask |= &self.between(&(key..=key)));
        mask
    }

    /// The rows that have a key.
    #[inline]
    fn keyed(&self) -> Mask {
        if self.min > self.max { Mask::NONE } else { self.valid.map_or_else(|| Mask::first(self.rows), Mask::read) }
    }

    /// Turns matches among the packed values into rows.
    #[inline]
    fn spread(&self, mut matches: Mask, min_matches: bool) -> Mask {
        if let Some(present) = self.present.map(Mask::read) {
            matches = pack::deposit(Simd::best(), &matches, &present);
            if min_matches {
                matches |= &self.keyed().without(&present);
            }
        } else if let Some(valid) = self.valid {
            matches &= &Mask::read(valid);
        }
        matches
    }
}
