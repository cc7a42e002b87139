//! Up to 1,024 keys of one column, and the kernels that work on them while they are packed.

use super::values::{Values, copy_from};
use crate::{
    Mask,
    format::{BLOCK, BlockEntry, MASK_BYTES},
    pack::{self, Aligned, Lane, Simd},
};
use std::{hint::select_unpredictable, ops::RangeInclusive};

/// From so many rows on, it is faster to unpack a block that has a mask than to find each row in it.
const MANY_ROWS: usize = BLOCK / 8;

/// A view of one block of a column.
///
/// In a coded column, nulls have the key 0, which behaves like any other code. In other columns nulls have no key,
/// match nothing, and unpack as [`Self::min`]: see [`Self::valid`]. Masks never hold rows beyond [`Self::rows`].
#[derive(Clone, Copy)]
pub struct Block<'a> {
    min: i64,
    max: i64,
    rows: usize,
    coded: bool,
    valid: Option<&'a [u8; MASK_BYTES]>,
    stored: Stored<'a>,
    values: Values<'a>,
}

/// The rows whose keys a block stores.
#[derive(Clone, Copy)]
enum Stored<'a> {
    All,
    /// The other rows have the key `min`.
    Sparse(&'a [u8; MASK_BYTES]),
    /// Each of the other rows has the key of the row before it.
    RunStarts(&'a [u8; MASK_BYTES]),
}

impl<'a> Block<'a> {
    #[inline(always)]
    pub(super) fn new(entry: BlockEntry, column: &'a [u8], rows: usize, coded: bool) -> Option<Self> {
        let (mut rest, mut valid, mut stored) = (column.get(entry.at as usize..)?, None, Stored::All);
        if entry.flags & BlockEntry::NULLS != 0 {
            let mask;
            (mask, rest) = rest.split_first_chunk()?;
            valid = Some(mask);
        }
        if entry.flags & (BlockEntry::SPARSE | BlockEntry::RUNS) != 0 {
            let mask;
            (mask, rest) = rest.split_first_chunk()?;
            stored = if entry.flags & BlockEntry::SPARSE != 0 { Stored::Sparse(mask) } else { Stored::RunStarts(mask) };
            if entry.flags & BlockEntry::ABSENT_ARE_NULL != 0 {
                valid = Some(mask);
            }
        }
        Some(Self { min: entry.min, max: entry.max, rows, coded, valid, stored, values: Values::new(entry, rest)? })
    }

    pub(super) fn is_sound(&self) -> bool {
        if self.min > self.max {
            return !self.coded && (self.min, self.max, self.values.len()) == (i64::MAX, i64::MIN, 0);
        }
        let all = Mask::first(self.rows);
        let valid = self.valid.map_or(all, Mask::read);
        let (stored, allowed) = match self.stored {
            Stored::All => (all, all),
            Stored::Sparse(present) => (Mask::read(present), valid),
            Stored::RunStarts(starts) if starts[0] & 1 == 1 => (Mask::read(starts), all),
            Stored::RunStarts(_) => return false,
        };
        !(self.coded && self.valid.is_some())
            && valid.without(&all).is_empty()
            && stored.without(&allowed).is_empty()
            && self.values.len() == stored.count()
            && self.values.is_sound()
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

    /// Fills `to` with `key - base` of each row from the `first` on. That must fit a `T`, as in [`Self::unpack_u32`].
    #[inline]
    pub fn unpack_from<T: Lane>(&self, base: i64, first: usize, to: &mut [T]) {
        let base = T::default().plus(self.min.wrapping_sub(base) as u64);
        match self.stored {
            _ if self.min >= self.max => to.fill(base),
            Stored::All => self.values.unpack_from(base, first, to),
            _ => copy_from(|all| self.unpack_onto(base, all), base, first, to),
        }
    }

    /// Fills `to` with `key - base` of each of many `rows`. That must fit a `T`, as in [`Self::unpack_u32`].
    pub fn unpack_rows<T: Lane>(&self, base: i64, rows: &Mask, to: &mut [T]) {
        let base = T::default().plus(self.min.wrapping_sub(base) as u64);
        match self.stored {
            _ if self.min >= self.max => to.fill(base),
            Stored::All if self.values.unpack_rows(base, rows, to) => {}
            _ => {
                let mut all = Aligned::zeroed();
                self.unpack_onto(base, &mut all.0);
                rows.compress(&all.0, to);
            }
        }
    }

    /// Writes the key of `rows[i]` to `to[i]`. Rows may come in any order.
    #[inline(always)]
    pub fn gather(&self, rows: &[u16], to: &mut [i64]) {
        self.gather_onto(self.min, rows, to);
    }

    /// Writes the positions and keys of all those `rows` whose key is not 0, and perhaps of some others. Returns how
    /// many it wrote. The rows must ascend.
    #[inline(always)]
    pub fn gather_nonzero(&self, rows: &[u16], positions: &mut [u16; BLOCK], keys: &mut [i64; BLOCK]) -> usize {
        match self.stored {
            _ if (self.min, self.max) == (0, 0) => 0,
            Stored::Sparse(present) if self.min == 0 && rows.len() == BLOCK => {
                self.values.unpack(0, keys);
                Mask::read(present).list(positions).len()
            }
            Stored::Sparse(present) if self.min == 0 && is_long_run(rows) => {
                let (present, before) = (Mask::read(present), Mask::first(rows[0].into()));
                let mut wanted = present.without(&before);
                let skipped = present.count() - wanted.count();
                wanted &= &Mask::first(usize::from(rows[0]) + rows.len());
                let count = wanted.list(positions).len();
                positions[..count].iter_mut().for_each(|position| *position -= rows[0]);
                self.values.unpack_from(0, skipped, &mut keys[..count]);
                count
            }
            Stored::Sparse(present) if self.min == 0 => {
                let mut count = 0;
                self.visit_packed(present, rows, |position, value| {
                    (positions[count], keys[count]) = (position as u16, value as i64);
                    count += 1;
                });
                count
            }
            _ => {
                if rows.len() == BLOCK {
                    self.unpack(keys)
                } else {
                    self.gather(rows, keys)
                }
                positions[..rows.len()].iter_mut().zip(0..).for_each(|(to, position)| *to = position);
                rows.len()
            }
        }
    }

    /// As [`Self::unpack_u32`], for some rows.
    #[inline(always)]
    pub fn gather_u32(&self, base: i64, rows: &[u16], to: &mut [u32]) {
        self.gather_onto(self.min.wrapping_sub(base) as u32, rows, to);
    }

    fn unpack_onto<T: Lane>(&self, base: T, to: &mut [T; BLOCK]) {
        match self.stored {
            _ if self.min >= self.max => to.fill(base),
            Stored::All => self.values.unpack(base, to),
            Stored::Sparse(present) => {
                let Aligned(stored) = &mut Aligned::zeroed();
                self.values.unpack(base, stored);
                pack::expand(Simd::best(), stored, &Mask::read(present), base, to);
            }
            Stored::RunStarts(starts) => {
                let Aligned(stored) = &mut Aligned::zeroed();
                self.values.unpack(base, stored);
                pack::repeat(Simd::best(), stored, starts, to);
            }
        }
    }

    #[inline(always)]
    fn gather_onto<T: Lane>(&self, base: T, rows: &[u16], to: &mut [T]) {
        let to = &mut to[..rows.len()];
        match self.stored {
            _ if self.min >= self.max => to.fill(base),
            Stored::All => self.values.gather(base, rows, to),
            _ if rows.len() >= MANY_ROWS => self.unpack_and_pick(base, rows, to),
            Stored::Sparse(present) => {
                to.fill(base);
                self.visit_packed(present, rows, |position, value| to[position] = base.plus(value));
            }
            Stored::RunStarts(starts) => self.gather_from_runs(starts, base, rows, to),
        }
    }

    #[inline(never)]
    fn unpack_and_pick<T: Lane>(&self, base: T, rows: &[u16], to: &mut [T]) {
        let Aligned(all) = &mut Aligned::zeroed();
        self.unpack_onto(base, all);
        to.iter_mut().zip(rows).for_each(|(to, &row)| *to = all[usize::from(row) % BLOCK]);
    }

    /// Gathers from a run-length encoded block. There must be fewer than [`MANY_ROWS`] rows.
    #[inline(always)]
    fn gather_from_runs<T: Lane>(&self, starts: &[u8; MASK_BYTES], base: T, rows: &[u16], to: &mut [T]) {
        let (starts, mut runs) = (Mask::read(starts), [0; MANY_ROWS]);
        let before = counts_before(&starts);
        for (run, &row) in runs.iter_mut().zip(rows) {
            let i = usize::from(row) % BLOCK / 64;
            *run = (before[i] + (starts.0[i] << (63 - row % 64)).count_ones() - 1) as u16;
        }
        self.values.gather(base, &runs[..rows.len()], to);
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
            let before = before.get_or_insert_with(|| counts_before(&Mask::read(present)));
            while hits != 0 {
                let hit = hits.trailing_zeros() as usize;
                let (i, bit) = place(rows[hit]);
                visit(
                    chunk * 64 + hit,
                    self.values.get((before[i] + (word(i) & ((1 << bit) - 1)).count_ones()) as usize),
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
        let matches = self.values.between(low.abs_diff(self.min), high.abs_diff(self.min));
        match self.stored {
            Stored::RunStarts(_) if matches.is_empty() => matches,
            _ => self.spread(matches, low == self.min),
        }
    }

    /// As [`Self::between`], with the same work whatever `keys` are, even if they are empty. So its time does not tell
    /// how they compare with the keys of any row.
    #[inline]
    pub fn between_blindly(&self, keys: &RangeInclusive<i64>) -> Mask {
        let (low, high) = (self.min.max(*keys.start()), self.max.min(*keys.end()));
        let offset = |key: i64| select_unpredictable(low <= high, key.wrapping_sub(self.min) as u64, 0);
        let rows = match self.min < self.max {
            true => self.spread(self.values.between_blindly(offset(low), offset(high)), low == self.min),
            false => self.keyed(),
        };
        rows.only_if(low <= high)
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

    /// Turns matches among the stored keys into rows.
    #[inline]
    fn spread(&self, mut matches: Mask, min_matches: bool) -> Mask {
        match self.stored {
            Stored::All => {}
            Stored::Sparse(present) => {
                let present = Mask::read(present);
                matches = pack::deposit(Simd::best(), &matches, &present);
                matches |= &self.keyed().without(&present).only_if(min_matches);
                return matches;
            }
            Stored::RunStarts(starts) => {
                matches = pack::deposit(Simd::best(), &matches.edges(), &Mask::read(starts)).fill_between_edges();
                matches &= &Mask::first(self.rows);
            }
        }
        if let Some(valid) = self.valid {
            matches &= &Mask::read(valid);
        }
        matches
    }
}

/// Whether these rows, which ascend, are neighbours, and so many that unpacking them is faster than gathering them.
#[inline(always)]
pub fn is_long_run(rows: &[u16]) -> bool {
    rows.len() >= MANY_ROWS / 2 && usize::from(rows[rows.len() - 1] - rows[0]) < rows.len()
}

/// For each word of a mask, how many rows the words before it have.
#[inline(always)]
fn counts_before(mask: &Mask) -> [u32; BLOCK / 64] {
    let mut before = [0; BLOCK / 64];
    for i in 1..BLOCK / 64 {
        before[i] = before[i - 1] + mask.0[i - 1].count_ones();
    }
    before
}
