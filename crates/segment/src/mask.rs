//! A bitmap of the rows of one block.

use crate::{
    format::{BLOCK, MASK_BYTES},
    pack::{self, Lane, Simd},
};
use std::ops::{BitAndAssign, BitOrAssign};

/// For each byte of a mask, a byte for each of its bits: -1 if that is set, and otherwise 0.
static FLAGS: [[i8; 8]; 256] = {
    let (mut table, mut n) = ([[0; 8]; 256], 0);
    while n < 256 * 8 {
        table[n / 8][n % 8] = -(((n / 8) >> (n % 8) & 1) as i8);
        n += 1;
    }
    table
};

/// A set of the rows of one block. Row `r` is bit `r % 64` of word `r / 64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mask(pub [u64; BLOCK / 64]);

impl Mask {
    pub const NONE: Self = Self([0; BLOCK / 64]);

    /// The rows below `rows`.
    #[inline]
    pub fn first(rows: usize) -> Self {
        if rows >= BLOCK {
            return Self([!0; BLOCK / 64]);
        }
        let mut mask = Self::NONE;
        mask.0[..rows / 64].fill(!0);
        mask.0[rows / 64] = (1 << (rows % 64)) - 1;
        mask
    }

    /// The rows whose item passes `test`.
    #[inline(always)]
    pub fn of<T: Copy>(items: &[T], test: impl Fn(T) -> bool) -> Self {
        let mut mask = Self::NONE;
        let (whole, rest) = items.as_chunks::<64>();
        for (word, items) in mask.0.iter_mut().zip(whole) {
            *word = word_of(items, &test);
        }
        if let Some(word) = mask.0.get_mut(whole.len()).filter(|_| !rest.is_empty()) {
            *word = word_of(rest, &test);
        }
        mask
    }

    /// The rows whose place has its bit set in `bitmap`. Places beyond the bitmap have none.
    #[inline]
    pub fn of_bits(bitmap: &[u32], places: &[u32]) -> Self {
        pack::test_bits(Simd::best(), bitmap, places)
    }

    #[inline]
    pub(crate) fn read(bytes: &[u8; MASK_BYTES]) -> Self {
        Self(std::array::from_fn(|i| u64::from_le_bytes(bytes.as_chunks().0[i])))
    }

    pub(crate) fn write(&self, to: &mut Vec<u8>) {
        to.extend_from_slice(self.0.map(u64::to_le_bytes).as_flattened());
    }

    #[inline]
    pub fn contains(&self, row: usize) -> bool {
        self.0[row / 64] >> (row % 64) & 1 == 1
    }

    #[inline]
    pub fn insert(&mut self, row: usize) {
        self.0[row / 64] |= 1 << (row % 64);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |any, word| any | word) == 0
    }

    #[inline]
    pub fn count(&self) -> usize {
        pack::vectorized(|| self.0.iter().map(|word| word.count_ones()).sum::<u32>() as usize)
    }

    #[inline]
    pub fn without(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|i| self.0[i] & !other.0[i]))
    }

    /// Its rows, or none. It does not branch.
    #[inline]
    pub(crate) fn only_if(&self, holds: bool) -> Self {
        let kept = std::hint::select_unpredictable(holds, u64::MAX, 0);
        Self(self.0.map(|word| word & kept))
    }

    /// The rows that differ from the row before them. The row before the first counts as absent.
    #[inline]
    pub(crate) fn edges(&self) -> Self {
        let carry = |i: usize| i.checked_sub(1).map_or(0, |previous| self.0[previous] >> 63);
        Self(std::array::from_fn(|i| self.0[i] ^ (self.0[i] << 1 | carry(i))))
    }

    /// The inverse of [`Self::edges`].
    #[inline]
    pub(crate) fn fill_between_edges(mut self) -> Self {
        for shift in [1, 2, 4, 8, 16, 32] {
            self.0.iter_mut().for_each(|word| *word ^= *word << shift);
        }
        for i in 1..BLOCK / 64 {
            self.0[i] ^= (self.0[i - 1] as i64 >> 63) as u64;
        }
        self
    }

    /// Lists its rows, in order, at the start of `to`.
    #[inline]
    pub fn list<'a>(&self, to: &'a mut [u16; BLOCK]) -> &'a [u16] {
        let count = pack::list(Simd::best(), self, to);
        &to[..count]
    }

    /// Copies the items at the mask's rows to the start of `to`. `items` must have an item for each of those rows.
    #[inline]
    pub fn compress<T: Lane>(&self, items: &[T], to: &mut [T]) {
        pack::compress(Simd::best(), items, self, to);
    }

    /// Numbers the mask's rows in order, starting at `first`. For each that is also in `rows`, inserts its number into
    /// `numbers`.
    #[inline]
    pub fn number(&self, rows: &Self, first: usize, numbers: &mut Self) {
        pack::extract(Simd::best(), rows, self, first, numbers);
    }

    /// Keeps the mask's `n`th row, counting from 0, for each `n` in `ranks`.
    #[inline]
    pub fn at_ranks(&self, ranks: &Self) -> Self {
        pack::deposit(Simd::best(), ranks, self)
    }

    /// Replaces each item with what `new` makes of it and of a word that is all ones if the mask has its row, and otherwise 0.
    #[inline(always)]
    pub fn update(&self, items: &mut [i64], new: impl Fn(i64, i64) -> i64) {
        static UNUSED: [i64; BLOCK] = [0; BLOCK];
        self.combine(&UNUSED, items, move |_, item, ones| new(item, ones));
    }

    /// As [`Self::update`], but `new` is first given the row's item of `others`.
    #[inline(always)]
    pub fn combine(&self, others: &[i64], items: &mut [i64], new: impl Fn(i64, i64, i64) -> i64) {
        self.combine_and_note(others, items, move |other, item, ones| (new(other, item, ones), 0));
    }

    /// As [`Self::combine`], but `new` also gives some bits. Returns all those that any row gave.
    #[inline(always)]
    pub fn combine_and_note(
        &self,
        others: &[i64],
        items: &mut [i64],
        new: impl Fn(i64, i64, i64) -> (i64, i64),
    ) -> i64 {
        pack::vectorized(
            #[inline(always)]
            move || {
                // The compiler vectorizes a loop over bytes, but none over bits.
                let (mut flags, mut noted) = ([[0; 8]; MASK_BYTES], 0);
                for (flags, &byte) in flags.iter_mut().zip(self.0.map(u64::to_le_bytes).as_flattened()) {
                    *flags = FLAGS[usize::from(byte)];
                }
                for ((&other, item), &flag) in others[..items.len()].iter().zip(items).zip(flags.as_flattened()) {
                    let (changed, bits) = new(other, *item, flag.into());
                    *item = changed;
                    noted |= bits;
                }
                noted
            },
        )
    }

    #[inline]
    pub fn for_each(&self, mut visit: impl FnMut(usize)) {
        for (i, mut word) in self.0.into_iter().enumerate() {
            while word != 0 {
                visit(i * 64 + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
    }
}

/// A bit for each of up to 64 items.
#[inline(always)]
fn word_of<T: Copy>(items: &[T], test: &impl Fn(T) -> bool) -> u64 {
    let mut flags = [0; 64];
    flags.iter_mut().zip(items).for_each(|(flag, &item)| *flag = if test(item) { u8::MAX } else { 0 });
    flags.as_chunks().0.iter().rev().fold(0, |word, flags| word << 16 | top_bits(flags))
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn top_bits(bytes: &[u8; 16]) -> u64 {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
    // SAFETY: the load takes 16 bytes, and SSE2 is part of x86-64.
    unsafe { _mm_movemask_epi8(_mm_loadu_si128(bytes.as_ptr().cast())) as u64 }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn top_bits(bytes: &[u8; 16]) -> u64 {
    // The product gathers the top bits of eight bytes in its top byte.
    let gather = |bytes| (u64::from_le_bytes(bytes) & 0x8080_8080_8080_8080).wrapping_mul(0x0002_0408_1020_4081) >> 56;
    bytes.as_chunks().0.iter().rev().fold(0, |bits, &bytes| bits << 8 | gather(bytes))
}

impl BitAndAssign<&Self> for Mask {
    #[inline]
    fn bitand_assign(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(mine, theirs)| *mine &= theirs);
    }
}

impl BitOrAssign<&Self> for Mask {
    #[inline]
    fn bitor_assign(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(mine, theirs)| *mine |= theirs);
    }
}
