//! Adds up to four columns of doubles to totals that lie side by side.

use super::{Simd, simd::on};

/// Four totals, which one instruction can add to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[repr(align(32))]
pub struct Quad(pub [f64; 4]);

/// Adds each row of up to four `columns`, which have the bits of doubles, to the totals at its place. The number of totals
/// must be a power of two, and places count modulo that.
pub fn add_to_quads(totals: &mut [Quad], places: &[u32], columns: &[Vec<i64>]) {
    add(Simd::best(), totals, places, columns);
}

pub(super) fn add(simd: Simd, totals: &mut [Quad], places: &[u32], columns: &[Vec<i64>]) {
    assert!(totals.len().is_power_of_two());
    match columns {
        [a] => one_by_one(totals, places, [a]),
        [a, b] => one_by_one(totals, places, [a, b]),
        [a, b, c] => in_vectors(simd, totals, places, [a, b, c]),
        [a, b, c, d] => in_vectors(simd, totals, places, [a, b, c, d]),
        _ => panic!("a quad has four totals"),
    }
}

fn one_by_one<const N: usize>(totals: &mut [Quad], places: &[u32], columns: [&[i64]; N]) {
    let (columns, last) = (columns.map(|column| &column[..places.len()]), totals.len() - 1);
    let totals = &mut totals[..=last];
    for (row, &place) in places.iter().enumerate() {
        let Quad(totals) = &mut totals[place as usize & last];
        totals.iter_mut().zip(columns).for_each(|(total, column)| *total += f64::from_bits(column[row] as u64));
    }
}

fn in_vectors<const N: usize>(simd: Simd, totals: &mut [Quad], places: &[u32], columns: [&[i64]; N]) {
    on!(simd, Avx512 => transposed(totals, places, columns));
    on!(simd, Avx2 => transposed(totals, places, columns));
    one_by_one(totals, places, columns);
}

/// Turns four rows of each column into a vector for each row.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn transposed<const N: usize>(totals: &mut [Quad], places: &[u32], columns: [&[i64]; N]) {
    use std::arch::x86_64::*;
    let ((whole, rest), last) = (places.as_chunks::<4>(), totals.len() - 1);
    let (totals, chunks) = (&mut totals[..=last], columns.map(|column| &column.as_chunks::<4>().0[..whole.len()]));
    for (i, places) in whole.iter().enumerate() {
        let load = |column: usize| match chunks.get(column) {
            // SAFETY: a chunk has 32 bytes.
            Some(chunks) => unsafe { _mm256_loadu_pd(chunks[i].as_ptr().cast()) },
            None => _mm256_setzero_pd(),
        };
        let (a, b, c, d) = (load(0), load(1), load(2), load(3));
        let (even, odd) = (
            (_mm256_unpacklo_pd(a, b), _mm256_unpacklo_pd(c, d)),
            (_mm256_unpackhi_pd(a, b), _mm256_unpackhi_pd(c, d)),
        );
        let mut add = |place: u32, row| {
            let quad = totals[place as usize & last].0.as_mut_ptr();
            // SAFETY: a quad has 32 aligned bytes.
            unsafe { _mm256_store_pd(quad, _mm256_add_pd(_mm256_load_pd(quad), row)) };
        };
        add(places[0], _mm256_permute2f128_pd::<0x20>(even.0, even.1));
        add(places[1], _mm256_permute2f128_pd::<0x20>(odd.0, odd.1));
        add(places[2], _mm256_permute2f128_pd::<0x31>(even.0, even.1));
        add(places[3], _mm256_permute2f128_pd::<0x31>(odd.0, odd.1));
    }
    one_by_one(totals, rest, columns.map(|column| &column[4 * whole.len()..]));
}
