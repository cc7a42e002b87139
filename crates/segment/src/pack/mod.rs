//! Bit-packing: value `i` takes bits `i * width..(i + 1) * width`, counted from the lowest bit of the first byte.

use crate::{BLOCK, Mask, format::word};

/// Kernels may load this many bytes beyond the last value. Files are padded so that they can.
pub const SLACK: usize = 64;

/// The width that holds `0..=most`. Those are avoided at which one value (two, up to 32) could straddle nine bytes.
pub fn width_for(most: u64) -> u8 {
    match 64 - most.leading_zeros() {
        31 => 32,
        58.. => 64,
        bits => bits as u8,
    }
}

pub fn bytes_for(count: usize, width: u8) -> usize {
    (count * usize::from(width)).div_ceil(8)
}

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

    #[inline]
    fn ones(self) -> u64 {
        u64::MAX.unbounded_shr(64 - u32::from(self.width))
    }

    #[inline]
    pub fn get(self, i: usize) -> u64 {
        let bit = i * usize::from(self.width);
        word(self.bytes, bit / 8) >> (bit % 8) & self.ones()
    }

    pub fn unpack<T: Lane>(self, base: T, to: &mut [T; BLOCK]) {
        to[..self.count].iter_mut().enumerate().for_each(|(i, to)| *to = base.plus(self.get(i)));
    }

    pub fn gather<T: Lane>(self, base: T, rows: &[u16], to: &mut [T]) {
        to.iter_mut().zip(rows).for_each(|(to, &row)| *to = base.plus(self.get(row.into())));
    }

    /// The positions whose value is in `low..=high`.
    pub fn between(self, low: u64, high: u64) -> Mask {
        let mut values = [0; BLOCK];
        self.unpack(0i64, &mut values);
        Mask::of(&values[..self.count], |value| (low..=high).contains(&(value as u64)))
    }
}

/// What values are unpacked into.
pub trait Lane: Copy + Default {
    fn plus(self, value: u64) -> Self;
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

pub fn count(mask: &Mask) -> usize {
    mask.0.iter().map(|word| word.count_ones() as usize).sum()
}

pub fn list(mask: &Mask, to: &mut [u16; BLOCK]) -> usize {
    let mut count = 0;
    mask.for_each(|row| {
        to[count] = row as u16;
        count += 1;
    });
    count
}
