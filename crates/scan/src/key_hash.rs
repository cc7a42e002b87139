//! The hash of a group's keys, which decides its bucket in a sieve and its partition. All nodes must compute it alike.

use crate::{
    sketch::{hash_text, hash_word},
    vector::{Cell, Vector},
};
use baton_segment::{Column, vectorized};
use std::sync::Arc;

/// Hashes one key.
#[inline(always)]
fn hash(cell: Cell) -> u32 {
    match cell {
        Cell::Null => 1,
        Cell::Word(word) => (hash_word(word) >> 32) as u32,
        Cell::Text(text) => hash_text(text) as u32,
    }
}

pub(crate) fn hash_each(keys: &Vector) -> Vec<u32> {
    if keys.is_text {
        return (0..keys.len()).map(|row| hash(keys.get(row))).collect();
    }
    let mut hashes = vec![0; keys.len()];
    let to = &mut hashes[..];
    vectorized(
        #[inline(always)]
        move || {
            to.iter_mut().zip(&keys.words).for_each(|(to, &word)| *to = hash(Cell::Word(word)));
            to.iter_mut().zip(&keys.nulls).for_each(|(to, &null)| *to = if null { hash(Cell::Null) } else { *to });
        },
    );
    hashes
}

/// The hash of each of the column's strings, starting at its least code.
pub(crate) fn hash_of_each_code(column: &Column) -> Arc<[u32]> {
    let mut hashes = Vec::with_capacity((column.max() - column.min()) as usize + 1);
    column.dictionary().for_each(column.min() as u32..column.max() as u32 + 1, |code, text| {
        hashes.push(hash(if code == 0 { Cell::Null } else { Cell::Text(text) }));
    });
    hashes.into()
}

/// Adds a key to the hash of the keys before it, which is 0 at first. The top bits are the best mixed.
#[inline(always)]
pub(crate) fn combine(before: u32, key: u32) -> u32 {
    (before.rotate_left(15) ^ key).wrapping_mul(0x9e37_79b1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes of two releases share a sieve.
    #[test]
    fn every_release_puts_a_group_in_the_same_bucket() {
        assert_eq!([Cell::Null, Cell::Word(7), Cell::Text(b"de")].map(hash).into_iter().fold(0, combine), 0x9e28_3847);
    }
}
