//! Kernels for AVX2. Values are shuffled into the narrowest lanes that hold them, whichever bit they start at.

use super::{LATER_RUNS, Lane, NARROW, Packed};
use crate::{BLOCK, Mask, format::MASK_BYTES};
use std::{arch::x86_64::*, array::from_fn, mem::transmute};

/// For each byte, the positions of its ones.
static ONES: [[u16; 8]; 256] = {
    let (mut table, mut n) = ([[0; 8]; 256], 0usize);
    while n < 256 * 8 {
        let (byte, bit) = (n / 8, n % 8);
        table[byte][(byte & ((1 << bit) - 1)).count_ones() as usize] = bit as u16;
        n += 1;
    }
    table
};

/// For each width up to 8 and each of eight values: its two bytes, and the factor that moves it to the top of those.
static TINY: [[[u16; 8]; 2]; 9] = {
    let (mut table, mut n) = ([[[0; 8]; 2]; 9], 8);
    while n < 9 * 8 {
        let (width, i) = (n / 8, n % 8);
        table[width][0][i] = (i * width / 8) as u16 * 0x0101 + 0x0100;
        table[width][1][i] = 1 << (16 - width - i * width % 8);
        n += 1;
    }
    table
};

#[target_feature(enable = "avx2,bmi1,bmi2,fma,lzcnt,popcnt")]
pub fn run<R>(work: impl FnOnce() -> R) -> R {
    work()
}

/// For values that start at these bits: the four bytes of each, and its first bit in those.
#[inline]
#[target_feature(enable = "avx2")]
fn locate(bit: __m256i) -> (__m256i, __m256i) {
    let bytes = _mm256_mullo_epi32(_mm256_srli_epi32::<3>(bit), _mm256_set1_epi32(0x0101_0101));
    (_mm256_add_epi32(bytes, _mm256_set1_epi32(0x0302_0100)), _mm256_and_si256(bit, _mm256_set1_epi32(7)))
}

/// Visits [`NARROW`] values in numbered vectors of eight. Lanes past the last value hold anything.
#[inline]
#[target_feature(enable = "avx2")]
fn vectors(packed: Packed<'_>, mut visit: impl FnMut(usize, __m256i)) {
    let width = i32::from(packed.width);
    // The upper four values are shuffled from a load of their own, which starts `width / 2` bytes on.
    let [a, b, c, d, e, f, g, h] = [0, 1, 2, 3, 4, 5, 6, 7].map(|i| i * width - i / 4 * (width / 2 * 8));
    let (bytes, shift) = locate(_mm256_setr_epi32(a, b, c, d, e, f, g, h));
    let ones = _mm256_set1_epi32(packed.ones() as i32);
    for i in 0..packed.count.min(BLOCK).div_ceil(8) {
        // SAFETY: the loads end within 48 bytes of a value's start, and `SLACK` bytes follow the values.
        let raw = unsafe {
            let low = packed.bytes.as_ptr().add(i * width as usize);
            _mm256_loadu2_m128i(low.add(width as usize / 2).cast(), low.cast())
        };
        visit(i, _mm256_and_si256(_mm256_srlv_epi32(_mm256_shuffle_epi8(raw, bytes), shift), ones));
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn narrow_lanes<T: Lane>(values: __m256i, base: T) -> [T; 8] {
    // SAFETY: both types are 32 plain bytes.
    unsafe { transmute::<__m256i, [u32; 8]>(values) }.map(|value| base.plus(value.into()))
}

#[inline]
#[target_feature(enable = "avx2")]
fn wide_lanes<T: Lane>(values: [__m256i; 2], base: T) -> [T; 8] {
    // SAFETY: both types are 64 plain bytes.
    unsafe { transmute::<[__m256i; 2], [u64; 8]>(values) }.map(|value| base.plus(value))
}

#[target_feature(enable = "avx2")]
pub fn unpack<T: Lane>(packed: Packed<'_>, base: T, to: &mut (impl AsMut<[T]> + ?Sized)) {
    let to = to.as_mut();
    if packed.width <= NARROW {
        return vectors(packed, |i, values| to.as_chunks_mut().0[i] = narrow_lanes(values, base));
    }
    // Each two values are shuffled from a load of their own.
    let (width, ones) = (usize::from(packed.width), _mm256_set1_epi64x(packed.ones() as i64));
    let loads: [usize; 4] = from_fn(|pair| 2 * pair * width / 8);
    let bits: [u64; 8] = from_fn(|i| (i * width - 8 * loads[i / 2]) as u64);
    let plan = [bits.map(|bit| bit / 8 * 0x0101_0101_0101_0101 + 0x0706_0504_0302_0100), bits.map(|bit| bit % 8)];
    // SAFETY: both types are 128 plain bytes.
    let [bytes, shifts] = unsafe { transmute::<[[u64; 8]; 2], [[__m256i; 2]; 2]>(plan) };
    for (i, to) in to.as_chunks_mut().0.iter_mut().take(packed.count.div_ceil(8)).enumerate() {
        let half = |half: usize| {
            // SAFETY: the loads end within 64 bytes of a value's start, and `SLACK` bytes follow the values.
            let raw = unsafe {
                let first = packed.bytes.as_ptr().add(i * width);
                _mm256_loadu2_m128i(first.add(loads[2 * half + 1]).cast(), first.add(loads[2 * half]).cast())
            };
            _mm256_and_si256(_mm256_srlv_epi64(_mm256_shuffle_epi8(raw, bytes[half]), shifts[half]), ones)
        };
        *to = wide_lanes([half(0), half(1)], base);
    }
}

/// Needs at least eight positions, and as many as `to` is long.
#[target_feature(enable = "avx2")]
pub fn gather<T: Lane>(packed: Packed<'_>, base: T, positions: &[u16], to: &mut [T]) {
    let (bytes, count) = (packed.bytes.as_ptr(), _mm_set1_epi16(packed.count as i16));
    let (width, seven) = (_mm256_set1_epi32(packed.width.into()), _mm256_set1_epi32(7));
    // The last eight overlap those before.
    for at in (0..positions.len().div_ceil(8)).map(|i| (8 * i).min(positions.len() - 8)) {
        // SAFETY: the load is of eight positions. None exceeds the count, so every gather starts among the values or
        // at their end, and `SLACK` bytes follow them.
        let values = unsafe {
            let positions = _mm_min_epu16(_mm_loadu_si128(positions[at..at + 8].as_ptr().cast()), count);
            let bit = _mm256_madd_epi16(_mm256_cvtepu16_epi32(positions), width);
            let (byte, shift) = (_mm256_srli_epi32::<3>(bit), _mm256_and_si256(bit, seven));
            if packed.width <= NARROW {
                let values = _mm256_srlv_epi32(_mm256_i32gather_epi32::<1>(bytes.cast(), byte), shift);
                narrow_lanes(_mm256_and_si256(values, _mm256_set1_epi32(packed.ones() as i32)), base)
            } else {
                let [bytes_at, shifts] = transmute::<[__m256i; 2], [[__m128i; 2]; 2]>([byte, shift]);
                let half = |half: usize| {
                    let words = _mm256_i32gather_epi64::<1>(bytes.cast(), bytes_at[half]);
                    let values = _mm256_srlv_epi64(words, _mm256_cvtepu32_epi64(shifts[half]));
                    _mm256_and_si256(values, _mm256_set1_epi64x(packed.ones() as i64))
                };
                wide_lanes([half(0), half(1)], base)
            }
        };
        to[at..at + 8].copy_from_slice(&values);
    }
}

/// The positions whose value, which is [`NARROW`], is from `low` to `low + range`.
#[target_feature(enable = "avx2")]
pub fn between(packed: Packed<'_>, low: u32, range: u32) -> Mask {
    let mut bytes = [0; BLOCK / 8];
    if (1..=8).contains(&packed.width) {
        between_tiny(packed, low as u16, range as u16, &mut bytes);
    } else {
        between_narrow(packed, low, range, &mut bytes);
        for i in packed.count / 32 * 32..packed.count {
            bytes[i / 8] |= u8::from((packed.get(i) as u32).wrapping_sub(low) <= range) << (i % 8);
        }
    }
    let mut mask = Mask::read(&bytes);
    if packed.count < BLOCK {
        mask &= &Mask::first(packed.count);
    }
    mask
}

/// As [`between_tiny`], in lanes of 32 bits. A vector has four values, and the four that come 16 later. It leaves
/// out those after the last full 32.
#[inline]
#[target_feature(enable = "avx2")]
fn between_narrow(packed: Packed<'_>, low: u32, range: u32, to: &mut [u8; BLOCK / 8]) {
    let (width, spare) = (usize::from(packed.width), 32 - u32::from(packed.width));
    // Every second load starts in the middle of a byte, if the width is odd.
    let [even, odd] = [0, 4 * width as i32 % 8].map(|first| {
        let bit = _mm256_mullo_epi32(_mm256_setr_epi32(0, 1, 2, 3, 0, 1, 2, 3), _mm256_set1_epi32(width as i32));
        let (bytes, shift) = locate(_mm256_add_epi32(bit, _mm256_set1_epi32(first)));
        (bytes, _mm256_sub_epi32(_mm256_set1_epi32(spare as i32), shift))
    });
    let [low, most] = [u64::from(low) << spare, u64::from(range) << spare | ((1 << spare) - 1)]
        .map(|it| _mm256_set1_epi32(it as i32 ^ i32::MIN));
    for (i, to) in to.as_chunks_mut().0.iter_mut().take(packed.count / 32).enumerate() {
        let outside = |first: usize, (bytes, shift)| {
            // SAFETY: the loads of 16 bytes start among the values, and `SLACK` bytes follow them.
            let raw = unsafe {
                let low = packed.bytes.as_ptr().add(4 * i * width + first * width / 8);
                _mm256_loadu2_m128i(low.add(2 * width).cast(), low.cast())
            };
            _mm256_cmpgt_epi32(_mm256_sub_epi32(_mm256_sllv_epi32(_mm256_shuffle_epi8(raw, bytes), shift), low), most)
        };
        let eight = |first| _mm256_packs_epi32(outside(first, even), outside(first + 4, odd));
        *to = (!_mm256_movemask_epi8(_mm256_packs_epi16(eight(0), eight(8)))).to_le_bytes();
    }
}

/// Compares 32 values at a time, each at the top of 16 bits. The bits below it cannot change the outcome.
#[inline]
#[target_feature(enable = "avx2")]
fn between_tiny(packed: Packed<'_>, low: u16, range: u16, to: &mut [u8; BLOCK / 8]) {
    let (width, spare) = (usize::from(packed.width), 16 - packed.width);
    // SAFETY: both types are 16 plain bytes.
    let [first, factors] =
        TINY[width].map(|it| unsafe { _mm256_broadcastsi128_si256(transmute::<[u16; 8], __m128i>(it)) });
    let second = _mm256_add_epi8(first, _mm256_set1_epi8(width as i8));
    // With the sign bits flipped, a signed comparison does for an unsigned one.
    let [low, most] =
        [low << spare, range << spare | ((1 << spare) - 1)].map(|it| _mm256_set1_epi16((it ^ 0x8000) as i16));
    for (i, to) in to.as_chunks_mut().0.iter_mut().take(packed.count.div_ceil(32)).enumerate() {
        // SAFETY: the loads end within 32 bytes of a value's start, and `SLACK` bytes follow the values.
        let raw = unsafe {
            let start = packed.bytes.as_ptr().add(i * 4 * width);
            _mm256_loadu2_m128i(start.add(2 * width).cast(), start.cast())
        };
        let outside = |bytes| {
            let values = _mm256_mullo_epi16(_mm256_shuffle_epi8(raw, bytes), factors);
            _mm256_cmpgt_epi16(_mm256_sub_epi16(values, low), most)
        };
        *to = (!_mm256_movemask_epi8(_mm256_packs_epi16(outside(first), outside(second)))).to_le_bytes();
    }
}

#[target_feature(enable = "avx2,bmi1,popcnt")]
pub fn list(mask: &Mask, to: &mut [u16; BLOCK]) -> usize {
    let mut count = 0;
    for (mut word, first) in mask.0.into_iter().zip((0..).step_by(64)) {
        if let ones @ ..=4 = word.count_ones() as usize {
            for to in &mut to[count..count + 4] {
                (*to, word) = (first as u16 + word.trailing_zeros() as u16, word & word.wrapping_sub(1));
            }
            count += ones;
            continue;
        }
        let mut first = _mm_set1_epi16(first);
        for byte in word.to_le_bytes() {
            // SAFETY: an entry has 16 bytes. Each earlier step has added at most 8 to `count`, and this one stores 8
            // rows.
            unsafe {
                let rows = _mm_add_epi16(_mm_loadu_si128(ONES[usize::from(byte)].as_ptr().cast()), first);
                _mm_storeu_si128(to.as_mut_ptr().add(count).cast(), rows);
            }
            count += byte.count_ones() as usize;
            first = _mm_add_epi16(first, _mm_set1_epi16(8));
        }
    }
    count
}

/// Needs lanes of four bytes, and a run that starts in the first row.
#[target_feature(enable = "avx2,popcnt")]
pub fn repeat<T: Lane>(values: &[T; BLOCK], starts: &[u8; MASK_BYTES], to: &mut [T; BLOCK]) {
    let mut started = 0;
    for (&byte, to) in starts.iter().zip(to.as_chunks_mut::<8>().0) {
        let next = &values[started + usize::from(byte & 1) - 1..][..8];
        let later = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(i64::from_le_bytes(LATER_RUNS[usize::from(byte)])));
        // SAFETY: eight lanes are at least 32 bytes.
        unsafe {
            let next = _mm256_loadu_si256(next.as_ptr().cast());
            _mm256_storeu_si256(to.as_mut_ptr().cast(), _mm256_permutevar8x32_epi32(next, later));
        }
        started += byte.count_ones() as usize;
    }
}

/// Needs as many places as `to` is long.
#[target_feature(enable = "avx2")]
pub fn translate(table: &[u32; 16], places: &[u32], to: &mut [u32]) {
    // SAFETY: both types are 64 plain bytes.
    let [low, high] = unsafe { transmute::<[u32; 16], [__m256; 2]>(*table) };
    let (places, to) = (places.as_chunks(), to.as_chunks_mut());
    for (&places, to) in places.0.iter().zip(to.0) {
        // SAFETY: all three types are 32 plain bytes.
        unsafe {
            let places = transmute::<[u32; 8], __m256i>(places);
            let [low, high] = [low, high].map(|half| _mm256_permutevar8x32_ps(half, places));
            let is_high = _mm256_castsi256_ps(_mm256_slli_epi32::<28>(places));
            *to = transmute::<__m256, [u32; 8]>(_mm256_blendv_ps(low, high, is_high));
        }
    }
    to.1.iter_mut().zip(places.1).for_each(|(to, &place)| *to = table[place as usize % 16]);
}

#[target_feature(enable = "bmi2,popcnt")]
pub fn deposit(ranks: &Mask, mask: &Mask) -> Mask {
    let (mut rows, mut rank) = (*mask, 0);
    for word in &mut rows.0 {
        let pair = u128::from(ranks.0[rank / 64]) | u128::from(*ranks.0.get(rank / 64 + 1).unwrap_or(&0)) << 64;
        let next = (pair >> (rank % 64)) as u64;
        rank += word.count_ones() as usize;
        *word = _pdep_u64(next, *word);
    }
    rows
}

#[target_feature(enable = "bmi2,popcnt")]
pub fn extract(rows: &Mask, mask: &Mask, mut rank: usize, ranks: &mut Mask) {
    const WORDS: usize = BLOCK / 64;
    for (&rows, &mask) in rows.0.iter().zip(&mask.0) {
        let bits = u128::from(_pext_u64(rows, mask)) << (rank % 64);
        // Where these indexes wrap around, there are no bits to add.
        ranks.0[rank / 64 % WORDS] |= bits as u64;
        ranks.0[(rank / 64 + 1) % WORDS] |= (bits >> 64) as u64;
        rank += mask.count_ones() as usize;
    }
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn checksum_of_line(line: &[u8; super::LINE_BYTES]) -> u32 {
    let mut crc = u32::MAX.into();
    for &word in line.as_chunks().0 {
        crc = _mm_crc32_u64(crc, u64::from_le_bytes(word));
    }
    crc as u32
}
