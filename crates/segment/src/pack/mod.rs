//! Bit-packing: value `i` takes bits `i * width..(i + 1) * width`, counted from the lowest bit of the first byte.
//!
//! Each kernel has a portable form here, and faster ones that are picked at run time.

pub mod automaton;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod quads;
mod simd;
#[cfg(test)]
mod tests;

use crate::{
    BLOCK, Mask,
    format::{MASK_BYTES, word},
};
pub use quads::{Quad, add_to_quads};
#[cfg(test)]
pub use simd::Level;
use simd::on;
pub use simd::{Simd, prefetch, vectorized};
use std::ops::Range;

/// Kernels may load this many bytes beyond the last value. Files are padded so that they can.
pub const SLACK: usize = 64;
/// The size of a line of the processor's cache.
pub const LINE_BYTES: usize = 64;
/// Up to this width every value lies within four bytes.
const NARROW: u8 = 25;

/// The width in bits for values in `0..=most`. It rounds up past the widths at which one value could straddle nine
/// bytes, or at which a pair of values below 32 bits could.
pub fn width_for(most: u64) -> u8 {
    match 64 - most.leading_zeros() {
        31 => 32,
        58.. => 64,
        bits => bits as u8,
    }
}

/// The bytes that `count` packed values take.
pub fn bytes_for(count: usize, width: u8) -> usize {
    (count * usize::from(width)).div_ceil(8)
}

/// Appends `values`, with `width` bits for each.
#[inline(always)]
pub fn pack(values: impl ExactSizeIterator<Item = u64>, width: u8, to: &mut Vec<u8>) {
    let (mut at, end) = (to.len(), to.len() + bytes_for(values.len(), width));
    to.resize(end + 8, 0);
    let (width, mut pending, mut bits) = (u32::from(width), 0, 0);
    for value in values {
        pending |= value << bits;
        to[at..at + 8].copy_from_slice(&pending.to_le_bytes());
        bits += width;
        at += bits as usize / 8;
        pending = pending.unbounded_shr(bits & !7);
        bits %= 8;
    }
    if bits > 0 {
        to[at] = pending as u8;
    }
    to.truncate(end);
}

/// Packed values. Invariant: `bytes` goes on for [`SLACK`] after them, and `width` is one of [`width_for`].
#[derive(Clone, Copy)]
pub struct Packed<'a> {
    bytes: &'a [u8],
    count: usize,
    width: u8,
}

impl<'a> Packed<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], count: usize, width: u8) -> Option<Self> {
        let fits = count <= u32::MAX as usize && bytes_for(count, width) + SLACK <= bytes.len();
        (fits && matches!(width, 0..=30 | 32..=57 | 64)).then_some(Self { bytes, count, width })
    }

    #[inline]
    pub fn len(self) -> usize {
        self.count
    }

    #[inline]
    pub fn width(self) -> u8 {
        self.width
    }

    /// The bytes after the last value.
    #[inline]
    pub fn following(self) -> &'a [u8] {
        &self.bytes[bytes_for(self.count, self.width)..]
    }

    /// The greatest value that fits.
    #[inline]
    pub fn ones(self) -> u64 {
        u64::MAX.unbounded_shr(64 - u32::from(self.width))
    }

    #[inline]
    pub fn get(self, i: usize) -> u64 {
        let bit = i * usize::from(self.width);
        word(self.bytes, bit / 8) >> (bit % 8) & self.ones()
    }

    /// The bytes that hold some of the values, counted from the start of `whole`, of which its own bytes must be a part.
    #[inline]
    pub fn place_in(self, whole: &[u8], values: Range<usize>) -> Range<usize> {
        let (start, width) = (self.bytes.as_ptr().addr() - whole.as_ptr().addr(), usize::from(self.width));
        start + values.start * width / 8..start + (values.end * width).div_ceil(8)
    }

    /// Writes `base` plus each value, and may overwrite the rest of `to`. The values must fit in a `T`.
    #[inline]
    pub fn unpack<T: Lane>(self, simd: Simd, base: T, to: &mut [T; BLOCK]) {
        assert!(self.count <= BLOCK && usize::from(self.width) <= 8 * size_of::<T>());
        on!(simd, Avx512 => avx512::unpack(self, base, to));
        on!(simd, Avx2 => avx2::unpack(self, base, to));
        to[..self.count].iter_mut().enumerate().for_each(|(i, to)| *to = base.plus(self.get(i)));
    }

    /// Fills `to` with `base` plus each value from the `first` on.
    #[inline]
    pub fn unpack_from<T: Lane>(self, simd: Simd, base: T, first: usize, to: &mut [T]) {
        /// Kernels start at a whole byte, as every eighth value does, and write up to so many values at a time.
        const VECTOR: usize = 16;
        assert!(first + to.len() <= self.count.min(BLOCK) && usize::from(self.width) <= 8 * size_of::<T>());
        let start = (first.next_multiple_of(8) - first).min(to.len());
        let end = to.len() - (to.len() - start) % VECTOR;
        (0..start).chain(end..to.len()).for_each(|i| to[i] = base.plus(self.get(first + i)));
        let middle = Self { bytes: &self.bytes[bytes_for(first + start, self.width)..], count: end - start, ..self };
        let to = &mut to[start..end];
        on!(simd, Avx512 => avx512::unpack(middle, base, to));
        on!(simd, Avx2 => avx2::unpack(middle, base, to));
        to.iter_mut().enumerate().for_each(|(i, to)| *to = base.plus(middle.get(i)));
    }

    /// Fills `to` with `base` plus the values in the mask's rows, if the processor can do that in one pass.
    #[inline]
    pub fn unpack_rows<T: Lane>(self, simd: Simd, base: T, rows: &Mask, to: &mut [T]) -> bool {
        assert!(self.count <= BLOCK && usize::from(self.width) <= 8 * size_of::<T>());
        on!(simd, Avx512 => avx512::unpack_rows(self, base, rows, to));
        let _ = (base, rows, to);
        false
    }

    /// Writes `base` plus the values at some positions, which must be below [`Self::len`] to mean anything.
    #[inline(always)]
    pub fn gather<T: Lane>(self, simd: Simd, base: T, positions: &[u16], to: &mut [T]) {
        assert!(positions.len() == to.len() && self.count <= BLOCK);
        if positions.len() > 4 {
            on!(simd, Avx512 => avx512::gather(self, base, positions, to));
        }
        if positions.len() >= 8 {
            on!(simd, Avx2 => avx2::gather(self, base, positions, to));
        }
        to.iter_mut().zip(positions).for_each(|(to, &i)| *to = base.plus(self.get(i.into())));
    }

    /// The positions whose value is in `low..=high`, which must fit the width and not be empty.
    #[inline]
    pub fn between(self, simd: Simd, low: u64, high: u64) -> Mask {
        assert!(self.count <= BLOCK);
        on!(simd, Avx512 => avx512::between(self, low, high - low));
        if self.width <= NARROW {
            on!(simd, Avx2 => avx2::between(self, low as u32, (high - low) as u32));
        }
        let mut values = [0i64; BLOCK];
        self.unpack(simd, low.wrapping_neg() as i64, &mut values);
        Mask::of(&values[..self.count], |value| value as u64 <= high - low)
    }
}

/// What values are unpacked into: four or eight plain bytes.
pub trait Lane: Copy + Default + Into<i64> {
    fn plus(self, value: u64) -> Self;
}

/// Room for a block's values, in which no vector straddles two cache lines.
#[repr(align(64))]
pub struct Aligned<T>(pub [T; BLOCK]);

impl<T: Lane> Aligned<T> {
    #[inline(always)]
    pub fn zeroed() -> Self {
        Self([T::default(); BLOCK])
    }
}

impl Lane for u32 {
    #[inline]
    fn plus(self, value: u64) -> Self {
        self.wrapping_add(value as Self)
    }
}

impl Lane for i64 {
    #[inline]
    fn plus(self, value: u64) -> Self {
        self.wrapping_add(value as Self)
    }
}

/// Writes the mask's rows to the start of `to`, and counts them.
#[inline]
pub fn list(simd: Simd, mask: &Mask, to: &mut [u16; BLOCK]) -> usize {
    on!(simd, Avx512 => avx512::list(mask, to));
    on!(simd, Avx2 => avx2::list(mask, to));
    let mut count = 0;
    mask.for_each(|row| {
        to[count] = row as u16;
        count += 1;
    });
    count
}

/// Writes `values`, in order, to the rows of `mask`, and `other` to all the rest.
pub fn expand<T: Lane>(simd: Simd, values: &[T; BLOCK], mask: &Mask, other: T, to: &mut [T; BLOCK]) {
    on!(simd, Avx512 => avx512::expand(values, mask, other, to));
    to.fill(other);
    let mut rows = [0; BLOCK];
    let count = list(simd, mask, &mut rows);
    rows[..count].iter().zip(values).for_each(|(&row, &value)| to[usize::from(row) % BLOCK] = value);
}

/// For each byte of a mask of run starts, how many runs start after its first row and up to each of its rows.
static LATER_RUNS: [[u8; 8]; 256] = {
    let (mut table, mut n) = ([[0; 8]; 256], 0usize);
    while n < 256 * 8 {
        let (byte, bit) = (n / 8, n % 8);
        table[byte][bit] = (byte >> 1 & ((1 << bit) - 1)).count_ones() as u8;
        n += 1;
    }
    table
};

/// Writes each of `values` to the rows of its run. The first row must start one.
pub fn repeat<T: Lane>(simd: Simd, values: &[T; BLOCK], starts: &[u8; MASK_BYTES], to: &mut [T; BLOCK]) {
    assert!(starts[0] & 1 == 1);
    if size_of::<T>() == 4 {
        on!(simd, Avx512 => avx2::repeat(values, starts, to));
        on!(simd, Avx2 => avx2::repeat(values, starts, to));
    }
    on!(simd, Avx512 => avx512::repeat(values, starts, to));
    let mut started = 0;
    for (&byte, to) in starts.iter().zip(to.as_chunks_mut::<8>().0) {
        let first = started + usize::from(byte & 1) - 1;
        *to = LATER_RUNS[usize::from(byte)].map(|later| values[(first + usize::from(later)) % BLOCK]);
        started += byte.count_ones() as usize;
    }
}

/// Writes the entry of `table` at each of up to [`BLOCK`] places, which must be below `entries` to mean anything.
pub fn look_up<T: Lane>(simd: Simd, table: &[T; BLOCK], entries: usize, places: &[u32], to: &mut [T; BLOCK]) {
    // Up to here, picking from registers beats loading each entry.
    if entries * size_of::<T>() <= 8 * 64 {
        on!(simd, Avx512 => avx512::look_up(table, entries, places, to));
    }
    to.iter_mut().zip(places).for_each(|(to, &place)| *to = table[place as usize % BLOCK]);
}

/// The positions of up to [`BLOCK`] places at which `bitmap` has a bit that is set.
pub fn test_bits(simd: Simd, bitmap: &[u32], places: &[u32]) -> Mask {
    assert!(places.len() <= BLOCK && bitmap.len() <= 1 << 27);
    on!(simd, Avx512 => avx512::test_bits(bitmap, places));
    Mask::of(places, |place| bitmap.get(place as usize / 32).unwrap_or(&0) >> (place % 32) & 1 == 1)
}

/// How many of the bytes are `wanted`.
#[inline]
pub fn count_bytes(bytes: &[u8; BLOCK], wanted: u8) -> usize {
    on!(Simd::best(), Avx512 => avx512::count_bytes(bytes, wanted));
    Mask::of(bytes, |byte| byte == wanted).count()
}

/// Writes the entry at each place, of a table that starts at the place `first`. The places must be within it.
pub fn gather_entries(table: &[u32], first: u32, places: &[u32], to: &mut [u32]) {
    /// A larger table is mostly out of the processor's cache, and a vector's gather overlaps few of its misses.
    const CACHED_ENTRIES: usize = 1 << 14;
    let to = &mut to[..places.len()];
    if table.len() > CACHED_ENTRIES {
        places.iter().for_each(|&place| prefetch(table, place.wrapping_sub(first) as usize));
    } else if !table.is_empty() {
        on!(Simd::best(), Avx512 => avx512::gather_entries(table, first, places, to));
    }
    to.iter_mut().zip(places).for_each(|(to, &place)| *to = table[(place - first) as usize]);
}

/// Writes the entry of a tiny table at each place, modulo its length.
pub fn translate(table: &[u32; 16], places: &[u32], to: &mut [u32]) {
    let (simd, to) = (Simd::best(), &mut to[..places.len()]);
    on!(simd, Avx512 => avx2::translate(table, places, to));
    on!(simd, Avx2 => avx2::translate(table, places, to));
    to.iter_mut().zip(places).for_each(|(to, &place)| *to = table[place as usize % 16]);
}

/// Writes the items in the mask's rows, all of which `items` must have, to the start of `to`.
pub fn compress<T: Lane>(simd: Simd, items: &[T], mask: &Mask, to: &mut [T]) {
    // An empty slice may point to no page. A store there takes 50 times as long as any other, even if it has no lanes.
    if mask.is_empty() {
        return;
    }
    on!(simd, Avx512 => avx512::compress(items, mask, to));
    let mut rows = [0; BLOCK];
    let count = list(simd, mask, &mut rows);
    to[..count].iter_mut().zip(&rows).for_each(|(to, &row)| *to = items[usize::from(row)]);
}

/// The inverse of [`deposit`]: adds to `ranks` the rank among the rows of `mask`, counted from `first`, of each of
/// `rows` that is in it. All those ranks must be below [`BLOCK`].
pub fn extract(simd: Simd, rows: &Mask, mask: &Mask, first: usize, ranks: &mut Mask) {
    on!(simd, Avx512 => avx2::extract(rows, mask, first, ranks));
    on!(simd, Avx2 => avx2::extract(rows, mask, first, ranks));
    let mut rank = first;
    mask.for_each(|row| {
        ranks.0[rank / 64] |= u64::from(rows.contains(row)) << (rank % 64);
        rank += 1;
    });
}

/// The rows of `mask` whose rank among its rows is in `ranks`.
pub fn deposit(simd: Simd, ranks: &Mask, mask: &Mask) -> Mask {
    on!(simd, Avx512 => avx2::deposit(ranks, mask));
    on!(simd, Avx2 => avx2::deposit(ranks, mask));
    let (mut rows, mut rank) = (Mask::NONE, 0);
    mask.for_each(|row| {
        rows.0[row / 64] |= u64::from(ranks.contains(rank)) << (row % 64);
        rank += 1;
    });
    rows
}

/// A CRC of a few bytes, which is fastest for a whole line. Which CRC it is depends on `simd`.
#[inline(always)]
pub fn checksum_of_line(simd: Simd, bytes: &[u8]) -> u32 {
    if let ([_line], []) = bytes.as_chunks::<LINE_BYTES>() {
        on!(simd, Avx512 => avx2::checksum_of_line(_line));
        on!(simd, Avx2 => avx2::checksum_of_line(_line));
    }
    crc32fast::hash(bytes)
}
