//! Kernels for AVX-512 with VBMI and VBMI2. One permute and one shift spread 64 packed bytes over lanes of any size.

use super::{LATER_RUNS, Lane, NARROW, Packed};
use crate::{BLOCK, Mask, format::MASK_BYTES};
use std::arch::x86_64::*;

/// For one width and size of lane: which bytes each quadword takes, and from which of its bits each byte then starts.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Shuffle([u8; 64], [u8; 64]);

/// By the logarithm of the lane's bytes, then by width.
static PLANS: [[Shuffle; 65]; 4] = {
    let mut plans = [[Shuffle([0; 64], [0; 64]); 65]; 4];
    let mut n = 0;
    while n < 4 * 65 * 64 {
        let (size, width, byte) = (n / 64 / 65, n / 64 % 65, n % 64);
        let start = byte / 8 * (8 >> size) * width;
        plans[size][width].0[byte] = (start / 8 + byte % 8) as u8;
        plans[size][width].1[byte] = (start % 8 + ((byte % 8) >> size) * width + 8 * (byte % (1 << size))) as u8;
        n += 1;
    }
    plans
};

/// Compiles functions for this level.
macro_rules! kernels {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx512vl,avx512dq,avx512cd,avx512vbmi,avx512vbmi2,bmi1,bmi2,lzcnt,popcnt")] $function)*
    };
}

kernels! {

pub fn run<R>(work: impl FnOnce() -> R) -> R {
    work()
}

/// `value` in each lane of `SIZE` bytes.
#[inline]
fn splat<const SIZE: usize>(value: u64) -> __m512i {
    match SIZE {
        1 => _mm512_set1_epi8(value as i8),
        2 => _mm512_set1_epi16(value as i16),
        4 => _mm512_set1_epi32(value as i32),
        _ => _mm512_set1_epi64(value as i64),
    }
}

/// Visits the values in numbered vectors with lanes of `SIZE` bytes. Lanes past the last value hold anything.
#[inline]
fn vectors<const SIZE: usize>(packed: Packed<'_>, mut visit: impl FnMut(usize, __m512i)) {
    let Shuffle(bytes, bits) = &PLANS[SIZE.ilog2() as usize][usize::from(packed.width)];
    // SAFETY: both arrays have 64 bytes.
    let [bytes, bits] = [bytes, bits].map(|plan| unsafe { _mm512_loadu_si512(plan.as_ptr().cast()) });
    let (ones, step) = (splat::<SIZE>(packed.ones()), 8 * usize::from(packed.width) / SIZE);
    for i in 0..packed.count.min(BLOCK).div_ceil(64 / SIZE) {
        // SAFETY: the load starts among the values, and `SLACK` bytes follow them.
        let raw = unsafe { _mm512_loadu_si512(packed.bytes.as_ptr().add(i * step).cast()) };
        visit(i, _mm512_and_si512(_mm512_multishift_epi64_epi8(bits, _mm512_permutexvar_epi8(bytes, raw)), ones));
    }
}

#[inline]
fn store<T: Lane>(vector: __m512i, i: usize, to: &mut [T]) {
    let lanes = 64 / size_of::<T>();
    // SAFETY: the slice has 64 bytes, and any bytes make a `T`.
    unsafe { _mm512_storeu_si512(to[i * lanes..][..lanes].as_mut_ptr().cast(), vector) }
}

pub fn unpack<T: Lane>(packed: Packed<'_>, base: T, to: &mut (impl AsMut<[T]> + ?Sized)) {
    let (base, to) = (base.into() as u64, to.as_mut());
    match size_of::<T>() {
        4 => vectors::<4>(packed, |i, values| store(_mm512_add_epi32(values, splat::<4>(base)), i, to)),
        _ => vectors::<8>(packed, |i, values| store(_mm512_add_epi64(values, splat::<8>(base)), i, to)),
    }
}

/// The positions whose value is from `low` to `low + range`.
pub fn between(packed: Packed<'_>, low: u64, range: u64) -> Mask {
    let mut mask = match packed.width {
        ..=8 => between_in::<1>(packed, low, range),
        9..=16 => between_in::<2>(packed, low, range),
        17..=32 => between_in::<4>(packed, low, range),
        _ => between_in::<8>(packed, low, range),
    };
    if packed.count < BLOCK {
        mask &= &Mask::first(packed.count);
    }
    mask
}

#[inline]
fn between_in<const SIZE: usize>(packed: Packed<'_>, low: u64, range: u64) -> Mask {
    let (low, range, mut bytes) = (splat::<SIZE>(low), splat::<SIZE>(range), [0; BLOCK / 8]);
    vectors::<SIZE>(packed, |i, values| {
        let bits: u64 = match SIZE {
            1 => _mm512_cmple_epu8_mask(_mm512_sub_epi8(values, low), range),
            2 => _mm512_cmple_epu16_mask(_mm512_sub_epi16(values, low), range).into(),
            4 => _mm512_cmple_epu32_mask(_mm512_sub_epi32(values, low), range).into(),
            _ => _mm512_cmple_epu64_mask(_mm512_sub_epi64(values, low), range).into(),
        };
        bytes[i * (8 / SIZE)..][..8 / SIZE].copy_from_slice(&bits.to_le_bytes()[..8 / SIZE]);
    });
    Mask::read(&bytes)
}

/// A mask's bits for each vector of `T`s.
#[inline]
fn lane_bits<T>(mask: &Mask, i: usize) -> u16 {
    // SAFETY: a mask has a bit for each of a block's rows, with the first in its first byte.
    unsafe {
        match size_of::<T>() {
            4 => *mask.0.as_ptr().cast::<u16>().add(i % (BLOCK / 16)),
            _ => (*mask.0.as_ptr().cast::<u8>().add(i % (BLOCK / 8))).into(),
        }
    }
}

/// Writes the lanes that have their bit set to `to`, from place `written` on, and counts them there.
#[inline]
fn append<T: Lane>(vector: __m512i, bits: u16, to: &mut [T], written: &mut usize) {
    let count = bits.count_ones() as usize;
    let vector = match size_of::<T>() {
        4 => _mm512_mask_compress_epi32(vector, bits, vector),
        _ => _mm512_mask_compress_epi64(vector, bits as u8, vector),
    };
    match to.get_mut(*written..*written + 64 / size_of::<T>()) {
        Some(room) => store(vector, 0, room),
        // An empty slice may point at no page, and a masked store to such an address is very slow although it writes nothing.
        None if count == 0 => {}
        None => {
            let (room, live) = (to[*written..][..count].as_mut_ptr(), (1u32 << (count * size_of::<T>() / 4)) - 1);
            // SAFETY: it touches only the `count` items of the room.
            unsafe { _mm512_mask_storeu_epi32(room.cast(), live as u16, vector) };
        }
    }
    *written += count;
}

pub fn compress<T: Lane>(items: &[T], mask: &Mask, to: &mut [T]) {
    assert!(items.len() <= BLOCK && mask.without(&Mask::first(items.len())).is_empty());
    let (whole, to, mut written) = (items.chunks_exact(64 / size_of::<T>()), &mut to[..mask.count()], 0);
    let (last, rest) = (whole.len(), whole.remainder());
    for (i, items) in whole.enumerate() {
        // SAFETY: the items have 64 bytes.
        append(unsafe { _mm512_loadu_si512(items.as_ptr().cast()) }, lane_bits::<T>(mask, i), to, &mut written);
    }
    if !rest.is_empty() {
        // SAFETY: it touches only the bytes of the rest.
        let rest = unsafe { _mm512_maskz_loadu_epi32((1 << (size_of_val(rest) / 4)) - 1, rest.as_ptr().cast()) };
        append(rest, lane_bits::<T>(mask, last), to, &mut written);
    }
}

pub fn unpack_rows<T: Lane>(packed: Packed<'_>, base: T, rows: &Mask, to: &mut [T]) -> bool {
    let (base, mut written) = (base.into() as u64, 0);
    let mut keep = |i, values| append(values, lane_bits::<T>(rows, i), to, &mut written);
    match size_of::<T>() {
        4 => vectors::<4>(packed, |i, values| keep(i, _mm512_add_epi32(values, splat::<4>(base)))),
        _ => vectors::<8>(packed, |i, values| keep(i, _mm512_add_epi64(values, splat::<8>(base)))),
    }
    true
}

/// Needs as many positions as `to` is long.
pub fn gather<T: Lane>(packed: Packed<'_>, base: T, positions: &[u16], to: &mut [T]) {
    let (base, bytes, width) = (base.into() as u64, packed.bytes.as_ptr(), splat::<4>(packed.width.into()));
    for (positions, to) in positions.chunks(16).zip(to.chunks_mut(16)) {
        let live = ((1u32 << positions.len().min(to.len())) - 1) as u16;
        // SAFETY: the load and the stores touch only the live lanes. No position exceeds the count, so every gather
        // starts among the values or at their end, and `SLACK` bytes follow them.
        unsafe {
            let positions = _mm512_cvtepu16_epi32(_mm256_maskz_loadu_epi16(live, positions.as_ptr().cast()));
            let bit = _mm512_madd_epi16(_mm512_min_epu32(positions, splat::<4>(packed.count as u64)), width);
            let (byte, shift) = (_mm512_srli_epi32::<3>(bit), _mm512_and_si512(bit, splat::<4>(7)));
            let narrow = (packed.width <= NARROW).then(|| {
                let values = _mm512_srlv_epi32(_mm512_i32gather_epi32::<1>(byte, bytes.cast()), shift);
                _mm512_and_si512(values, splat::<4>(packed.ones()))
            });
            if let (Some(values), 4) = (narrow, size_of::<T>()) {
                _mm512_mask_storeu_epi32(to.as_mut_ptr().cast(), live, _mm512_add_epi32(values, splat::<4>(base)));
                continue;
            }
            for half in [0, 8] {
                let part = |it| if half == 0 { _mm512_castsi512_si256(it) } else { _mm512_extracti64x4_epi64::<1>(it) };
                let values = match narrow {
                    Some(values) => _mm512_cvtepu32_epi64(part(values)),
                    None => {
                        let words = _mm512_i32gather_epi64::<1>(part(byte), bytes.cast());
                        let values = _mm512_srlv_epi64(words, _mm512_cvtepu32_epi64(part(shift)));
                        _mm512_and_si512(values, splat::<8>(packed.ones()))
                    }
                };
                let (to, values) = (to.as_mut_ptr().wrapping_add(half), _mm512_add_epi64(values, splat::<8>(base)));
                match size_of::<T>() {
                    4 => _mm256_mask_storeu_epi32(to.cast(), (live >> half) as u8, _mm512_cvtepi64_epi32(values)),
                    _ => _mm512_mask_storeu_epi64(to.cast(), (live >> half) as u8, values),
                }
            }
        }
    }
}

pub fn list(mask: &Mask, to: &mut [u16; BLOCK]) -> usize {
    let first: [u16; 32] = std::array::from_fn(|i| i as u16);
    // SAFETY: the array has 64 bytes.
    let (mut rows, mut count) = (unsafe { _mm512_loadu_si512(first.as_ptr().cast()) }, 0);
    for word in mask.0 {
        for bits in [word as u32, (word >> 32) as u32] {
            // SAFETY: each earlier step has added at most 32 to `count`, and this one stores 32 rows.
            unsafe { _mm512_storeu_si512(to.as_mut_ptr().add(count).cast(), _mm512_maskz_compress_epi16(bits, rows)) };
            count += bits.count_ones() as usize;
            rows = _mm512_add_epi16(rows, splat::<2>(32));
        }
    }
    count
}

/// Needs lanes of eight bytes, and a run that starts in the first row.
pub fn repeat<T: Lane>(values: &[T; BLOCK], starts: &[u8; MASK_BYTES], to: &mut [T; BLOCK]) {
    assert!(size_of::<T>() == 8);
    let mut started = 0;
    for (i, &byte) in starts.iter().enumerate() {
        let next = &values[started + usize::from(byte & 1) - 1..][..8];
        let later = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(LATER_RUNS[usize::from(byte)])));
        // SAFETY: eight lanes are 64 bytes.
        let next = unsafe { _mm512_loadu_si512(next.as_ptr().cast()) };
        store(_mm512_permutexvar_epi64(later, next), i, to);
        started += byte.count_ones() as usize;
    }
}

/// Picks from two vectors of the table at a time.
pub fn look_up<T: Lane>(table: &[T; BLOCK], entries: usize, places: &[u32], to: &mut [T; BLOCK]) {
    let lanes = 64 / size_of::<T>();
    let chunks = places.chunks_exact(lanes);
    let (done, rest) = (places.len() - chunks.remainder().len(), chunks.remainder());
    for (i, places) in chunks.enumerate() {
        // SAFETY: there are `lanes` places, which take 64 or 32 bytes.
        let places = unsafe {
            match size_of::<T>() {
                4 => _mm512_loadu_si512(places.as_ptr().cast()),
                _ => _mm512_cvtepu32_epi64(_mm256_loadu_si256(places.as_ptr().cast())),
            }
        };
        let mut found = _mm512_setzero_si512();
        for first in (0..entries).step_by(2 * lanes) {
            let pair = table[first..][..2 * lanes].as_ptr();
            // SAFETY: the pair has two vectors of lanes.
            let (low, high) = unsafe { (_mm512_loadu_si512(pair.cast()), _mm512_loadu_si512(pair.add(lanes).cast())) };
            found = match size_of::<T>() {
                4 => {
                    let reached = _mm512_cmpge_epu32_mask(places, splat::<4>(first as u64));
                    _mm512_mask_mov_epi32(found, reached, _mm512_permutex2var_epi32(low, places, high))
                }
                _ => {
                    let reached = _mm512_cmpge_epu64_mask(places, splat::<8>(first as u64));
                    _mm512_mask_mov_epi64(found, reached, _mm512_permutex2var_epi64(low, places, high))
                }
            };
        }
        store(found, i, to);
    }
    to[done..].iter_mut().zip(rest).for_each(|(to, &place)| *to = table[place as usize % BLOCK]);
}

pub fn count_bytes(bytes: &[u8; BLOCK], wanted: u8) -> usize {
    // SAFETY: each chunk has 64 bytes.
    let vectors = bytes.as_chunks::<64>().0.iter().map(|bytes| unsafe { _mm512_loadu_si512(bytes.as_ptr().cast()) });
    vectors.map(|bytes| _mm512_cmpeq_epi8_mask(bytes, splat::<1>(wanted.into())).count_ones() as usize).sum()
}

/// A table of up to four registers is picked from there. It must have from 1 to 2^31 entries.
pub fn gather_entries(table: &[u32], first: u32, places: &[u32], to: &mut [u32]) {
    let mut small = [0u32; 64];
    small.iter_mut().zip(table).for_each(|(to, entry)| *to = *entry);
    // SAFETY: each quarter has 64 bytes.
    let quarter = |nth: usize| unsafe { _mm512_loadu_si512(small.as_chunks::<16>().0[nth].as_ptr().cast()) };
    let ((whole, rest), (rooms, last_room)) = (places.as_chunks::<16>(), to.as_chunks_mut::<16>());
    for (places, room) in whole.iter().zip(rooms) {
        // SAFETY: the places have 64 bytes.
        let places = unsafe { _mm512_loadu_si512(places.as_ptr().cast()) };
        let at = _mm512_min_epu32(_mm512_sub_epi32(places, splat::<4>(first.into())), splat::<4>(table.len() as u64 - 1));
        let entries = match table.len() {
            ..=64 => {
                let low = _mm512_permutex2var_epi32(quarter(0), at, quarter(1));
                let high = _mm512_permutex2var_epi32(quarter(2), at, quarter(3));
                _mm512_mask_mov_epi32(low, _mm512_test_epi32_mask(at, splat::<4>(32)), high)
            }
            // SAFETY: no place is beyond the table's last.
            _ => unsafe { _mm512_i32gather_epi32::<4>(at, table.as_ptr().cast()) },
        };
        store(entries, 0, room);
    }
    last_room.iter_mut().zip(rest).for_each(|(to, &place)| *to = table[(place - first) as usize]);
}

/// A bitmap that fits two registers is picked from there.
pub fn test_bits(bitmap: &[u32], places: &[u32]) -> Mask {
    let (mut bytes, mut small) = ([0; MASK_BYTES], [0u32; 32]);
    small.iter_mut().zip(bitmap).for_each(|(to, word)| *to = *word);
    // SAFETY: each half has 64 bytes.
    let [low, high] = [0, 16].map(|half| unsafe { _mm512_loadu_si512(small[half..].as_ptr().cast()) });
    for (places, bytes) in places.chunks(16).zip(bytes.as_chunks_mut().0) {
        let live = ((1u32 << places.len()) - 1) as u16;
        // SAFETY: the load touches only the live lanes.
        let places = unsafe { _mm512_maskz_loadu_epi32(live, places.as_ptr().cast()) };
        let at = _mm512_srli_epi32::<5>(places);
        let within = _mm512_mask_cmplt_epu32_mask(live, at, splat::<4>(bitmap.len() as u64));
        let words = match bitmap.len() {
            ..=32 => _mm512_permutex2var_epi32(low, at, high),
            // SAFETY: it loads only words that are within the bitmap.
            _ => unsafe { _mm512_mask_i32gather_epi32::<4>(_mm512_setzero_si512(), within, at, bitmap.as_ptr().cast()) },
        };
        *bytes = _mm512_mask_test_epi32_mask(within, _mm512_rorv_epi32(words, places), splat::<4>(1)).to_le_bytes();
    }
    Mask::read(&bytes)
}

pub fn expand<T: Lane>(values: &[T; BLOCK], mask: &Mask, other: T, to: &mut [T; BLOCK]) {
    let (lanes, other, mut taken) = (64 / size_of::<T>(), other.into() as u64, 0);
    for i in 0..BLOCK / lanes {
        let bits = mask.0[i * lanes / 64] >> (i * lanes % 64) & ((1 << lanes) - 1);
        // SAFETY: each earlier step has added at most `lanes` to `taken`, and this one loads `lanes` values.
        let next = unsafe { _mm512_loadu_si512(values.as_ptr().add(taken).cast()) };
        match size_of::<T>() {
            4 => store(_mm512_mask_expand_epi32(splat::<4>(other), bits as u16, next), i, to),
            _ => store(_mm512_mask_expand_epi64(splat::<8>(other), bits as u8, next), i, to),
        }
        taken += bits.count_ones() as usize;
    }
}

}
