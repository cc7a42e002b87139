//! A group's keys as one value, which is how chunks have them in [`ChunkForm::Joined`](baton_types::scan::ChunkForm).
//!
//! A single key stays as it is. Several are joined into one string of bytes. Each starts with a number that is 0 for
//! null, and otherwise one more than the count of the bytes that follow: a text's own, or a word's less its leading
//! zeros.

use super::PARTITION_BITS;
use crate::{
    codec::{Malformed, Reader, Writer},
    sketch::{hash_text, hash_word},
    vector::{Cell, Vector},
};
use baton_types::{ColumnType, scan::Expr};

/// Joins the keys of some groups, given the values of one key or more.
pub(super) fn join(mut keys: Vec<Vector>) -> Vector {
    if keys.len() == 1 {
        return keys.remove(0);
    }
    let (mut to, mut ends) = (Writer::default(), Vec::with_capacity(keys[0].len()));
    for group in 0..keys[0].len() {
        for values in &keys {
            let word;
            let bytes = match values.get(group) {
                Cell::Null => None,
                Cell::Word(number) => {
                    word = number.to_le_bytes();
                    Some(&word[..word.len() - number.leading_zeros() as usize / 8])
                }
                Cell::Text(text) => Some(text),
            };
            to.number(bytes.map_or(0, |bytes| bytes.len() as u64 + 1));
            to.0.extend_from_slice(bytes.unwrap_or_default());
        }
        ends.push(to.0.len() as i64);
    }
    Vector { is_text: true, words: ends, bytes: to.0, nulls: Vec::new() }
}

/// Reads joined keys, and returns each key's values.
pub(super) fn read(keys: &[Expr], from: &mut Reader) -> Result<Vec<Vector>, Malformed> {
    if keys.len() < 2 {
        return keys.iter().map(|key| Vector::read(key.kind(), from)).collect();
    }
    let mut columns: Vec<_> = keys.iter().map(|key| Vector::new(key.kind())).collect();
    split(&Vector::read(ColumnType::String, from)?, &mut columns).map(|()| columns)
}

fn split(joined: &Vector, columns: &mut [Vector]) -> Result<(), Malformed> {
    for mut from in (0..joined.len()).map(|group| Reader(joined.text(group))) {
        for column in &mut *columns {
            column.push(match from.number()?.checked_sub(1).map(|bytes| from.take(bytes)).transpose()? {
                None => Cell::Null,
                Some(text) if column.is_text => Cell::Text(text),
                Some(bytes) => Cell::Word(bytes.iter().rev().fold(0, |word, &byte| word << 8 | i64::from(byte))),
            });
        }
    }
    Ok(())
}

/// All nodes must compute it alike, or one group would be finished in two partitions.
fn hash(key: Cell) -> u64 {
    match key {
        Cell::Null => 0,
        Cell::Word(word) => hash_word(word),
        Cell::Text(text) => hash_text(text),
    }
}

/// Each group's partition.
pub(super) fn partitions(joined: &Vector) -> Vec<u8> {
    (0..joined.len()).map(|group| (hash(joined.get(group)) >> (u64::BITS - PARTITION_BITS)) as u8).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes of two releases share a group-by.
    #[test]
    fn every_release_puts_a_key_in_the_same_partition() {
        let hashes = [Cell::Null, Cell::Word(7), Cell::Text(b"de")].map(hash);
        assert_eq!(hashes, [0, 0x63cb_e1e4_5932_0dd7, 0x1abe_87e4_5f3c_3356]);
        assert_eq!(super::super::PARTITIONS, 256);
        let key = |cell, is_text| {
            let mut values = Vector { is_text, ..Vector::default() };
            values.push(cell);
            values
        };
        let keys = [key(Cell::Text(b"de"), true), key(Cell::Null, true), key(Cell::Word(258), false)];
        assert_eq!(join(keys.into()).text(0), b"\x03de\x00\x03\x02\x01");
    }

    #[test]
    fn keys_come_back_and_differ_when_only_their_boundaries_do() {
        let long = [b'x'; 300];
        let groups = [
            [Cell::Text(b"ab"), Cell::Text(b"c"), Cell::Word(0)],
            [Cell::Text(b"a"), Cell::Text(b"bc"), Cell::Word(0)],
            [Cell::Text(b""), Cell::Null, Cell::Null],
            [Cell::Null, Cell::Text(b""), Cell::Word(-1)],
            [Cell::Text(&long), Cell::Null, Cell::Word(256)],
        ];
        let key = |position: usize| {
            let mut values = Vector { is_text: position < 2, ..Vector::default() };
            groups.iter().for_each(|group| values.push(group[position]));
            values
        };
        let joined = join(vec![key(0), key(1), key(2)]);
        let mut columns = [true, true, false].map(|is_text| Vector { is_text, ..Vector::default() });
        split(&joined, &mut columns).unwrap();
        for (row, group) in groups.iter().enumerate() {
            assert_eq!(columns.each_ref().map(|column| column.get(row)), *group);
            assert!((0..row).all(|other| joined.text(other) != joined.text(row)));
        }
    }
}
