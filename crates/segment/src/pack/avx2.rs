//! Kernels for AVX2, for widths up to 25, at which every value lies within four bytes.

use super::{Lane, Packed};
use crate::{BLOCK, Mask};
use std::arch::x86_64::*;

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub fn run<R>(work: impl FnOnce() -> R) -> R {
    work()
}

/// Visits the values in numbered vectors of eight. Lanes past the last value hold anything.
#[inline]
#[target_feature(enable = "avx2")]
fn vectors(packed: Packed<'_>, mut visit: impl FnMut(usize, __m256i)) {
    let width = i32::from(packed.width);
    // The upper four values are shuffled from a load of their own, which starts `width / 2` bytes on.
    let [a, b, c, d, e, f, g, h] = [0, 1, 2, 3, 4, 5, 6, 7].map(|i| i * width - i / 4 * (width / 2 * 8));
    let bit = _mm256_setr_epi32(a, b, c, d, e, f, g, h);
    let bytes = _mm256_mullo_epi32(_mm256_srli_epi32::<3>(bit), _mm256_set1_epi32(0x0101_0101));
    let bytes = _mm256_add_epi32(bytes, _mm256_set1_epi32(0x0302_0100));
    let (shift, ones) = (_mm256_and_si256(bit, _mm256_set1_epi32(7)), _mm256_set1_epi32(packed.ones() as i32));
    for i in 0..packed.count.min(BLOCK).div_ceil(8) {
        // SAFETY: the loads end within 48 bytes of a value's start, and `SLACK` bytes follow the values.
        let raw = unsafe {
            let low = packed.bytes.as_ptr().add(i * width as usize);
            _mm256_loadu2_m128i(low.add(width as usize / 2).cast(), low.cast())
        };
        visit(i, _mm256_and_si256(_mm256_srlv_epi32(_mm256_shuffle_epi8(raw, bytes), shift), ones));
    }
}

#[target_feature(enable = "avx2")]
pub fn unpack<T: Lane>(packed: Packed<'_>, base: T, to: &mut [T; BLOCK]) {
    vectors(packed, |i, values| {
        // SAFETY: both types are 32 plain bytes.
        let values = unsafe { std::mem::transmute::<__m256i, [u32; 8]>(values) };
        to.as_chunks_mut().0[i] = values.map(|value| base.plus(value.into()));
    });
}

/// The positions whose value is from `low` to `low + range`.
#[target_feature(enable = "avx2")]
pub fn between(packed: Packed<'_>, low: u32, range: u32) -> Mask {
    let (low, range, mut bytes) = (_mm256_set1_epi32(low as i32), _mm256_set1_epi32(range as i32), [0; BLOCK / 8]);
    vectors(packed, |i, values| {
        let above = _mm256_sub_epi32(values, low);
        let within = _mm256_cmpeq_epi32(_mm256_min_epu32(above, range), above);
        bytes[i] = _mm256_movemask_ps(_mm256_castsi256_ps(within)) as u8;
    });
    let mut mask = Mask::read(&bytes);
    mask &= &Mask::first(packed.count);
    mask
}
