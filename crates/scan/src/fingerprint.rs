//! Computes [fingerprints](baton_types::scan::Fingerprint). All nodes must compute them alike. See journal/fingerprints.md.
//!
//! The fingerprint of several strings is the exclusive or of theirs, each under a key of its own. That of null is 0.

use crate::vector::{Cell, Vector};
use baton_segment::{Column, prefetch};
use baton_types::dedupe::IdKey;
use siphasher::sip128::SipHasher13;
use std::sync::Arc;

/// How many rows ahead an entry of a table is prefetched.
const AHEAD: usize = 32;

/// Hashes the strings at one position among those of a fingerprint.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fingerprinter(u64, u64);

impl Fingerprinter {
    pub fn new(IdKey(first, second): IdKey, position: usize) -> Self {
        let purpose = [b"grouping".as_slice(), &(position as u64).to_le_bytes()].concat();
        let (first, second) = SipHasher13::new_with_keys(first, second).hash(&purpose).as_u64();
        Self(first, second)
    }

    #[inline]
    fn of(self, text: &[u8]) -> u128 {
        SipHasher13::new_with_keys(self.0, self.1).hash(text).as_u128()
    }

    /// Gives the row and the fingerprint of each of `strings` that is not null.
    pub fn for_each(self, strings: &Vector, mut add_to_row: impl FnMut(usize, u128)) {
        for row in 0..strings.len() {
            if let Cell::Text(text) = strings.get(row) {
                add_to_row(row, self.of(text));
            }
        }
    }

    /// The fingerprint of each of the column's strings, starting at its least code.
    pub fn of_each_code(self, column: &Column) -> Arc<[u128]> {
        let mut table: Arc<[u128]> = (column.min()..=column.max()).map(|_| 0).collect();
        let (entries, least) = (Arc::get_mut(&mut table).expect("it is new"), column.min() as u32);
        column.dictionary().for_each(least.max(1)..column.max() as u32 + 1, |code, text| {
            entries[(code - least) as usize] = self.of(text);
        });
        table
    }
}

/// Adds to each row's fingerprint the entry of `table` at its place.
pub(crate) fn add_entries(table: &[u128], places: &[u32], fingerprints: &mut [u128]) {
    places.iter().take(AHEAD).for_each(|&place| prefetch(table, place as usize));
    for (row, (fingerprint, &place)) in fingerprints.iter_mut().zip(places).enumerate() {
        if let Some(&later) = places.get(row + AHEAD) {
            prefetch(table, later as usize);
        }
        *fingerprint ^= table[place as usize];
    }
}

/// The first or the second half of a fingerprint.
#[inline]
pub(crate) fn half(fingerprint: u128, nth: usize) -> i64 {
    (fingerprint >> (64 * nth)) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes of two releases share a group-by.
    #[test]
    fn a_fingerprint_follows_from_the_secret_the_position_and_the_string_alone() {
        let of = |secret, position| Fingerprinter::new(IdKey(secret, 2), position).of(b"de");
        assert_eq!(of(1, 0), 0xb8d1_cba1_0e56_a962_af95_2733_9384_deb5);
        assert!(of(1, 0) != of(1, 1) && of(1, 0) != of(3, 0));
    }
}
