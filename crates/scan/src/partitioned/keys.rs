//! A group's keys as one value, so that a partition finds a group with one lookup however many keys it has.
//!
//! A single key stays as it is. Several are packed into one string of bytes. Each starts with a number that is 0 for
//! null, and otherwise one more than the count of the bytes that follow: a text's own, or a word's less its leading
//! zeros.

use crate::{
    codec::{Malformed, Reader, Writer},
    sketch::{hash_text, hash_word},
    vector::{Cell, Vector},
};
use baton_types::{
    ColumnType, Value,
    scan::{Expr, Output, Scan},
};

/// The scan whose partials are those of `scan` with their keys packed. It only describes them, and is never run.
pub(crate) fn packed_scan(scan: &Scan) -> Scan {
    let mut packed = scan.clone();
    if let Output::Groups { keys, .. } = &mut packed.output
        && keys.len() > 1
    {
        *keys = vec![Expr::Literal(Value::Null, ColumnType::String)];
    }
    packed
}

/// Packs the keys of some groups. Each key comes as its distinct values, and as the place of each group's among them.
pub(crate) fn pack(keys: &[(Vector, Vec<u32>)], groups: usize) -> Vector {
    let (mut to, mut ends) = (Writer::default(), Vec::with_capacity(groups));
    for group in 0..groups {
        for (values, places) in keys {
            match values.get(places[group] as usize) {
                Cell::Null => to.0.push(0),
                Cell::Word(word) => {
                    let leading_zeros = word.leading_zeros() as usize / 8;
                    to.0.push((size_of::<i64>() - leading_zeros + 1) as u8);
                    to.0.extend_from_slice(&word.to_le_bytes());
                    to.0.truncate(to.0.len() - leading_zeros);
                }
                Cell::Text(text) => {
                    to.number(text.len() as u64 + 1);
                    to.0.extend_from_slice(text);
                }
            }
        }
        ends.push(to.0.len() as i64);
    }
    Vector { is_text: true, words: ends, bytes: to.0, nulls: Vec::new() }
}

/// The key at `position` among those that were packed into `packed`.
#[inline]
pub(crate) fn unpack(packed: &[u8], position: usize, is_text: bool) -> Result<Cell<'_>, Malformed> {
    let mut from = Reader(packed);
    let mut next = || from.number()?.checked_sub(1).map(|bytes| from.take(bytes)).transpose();
    for _ in 0..position {
        next()?;
    }
    Ok(match next()? {
        None => Cell::Null,
        Some(text) if is_text => Cell::Text(text),
        Some(bytes) => Cell::Word(bytes.iter().rev().fold(0, |word, &byte| word << 8 | i64::from(byte))),
    })
}

/// The hash that decides a packed key's partition. All nodes must compute it alike, or one group would be finished in
/// two partitions.
#[inline]
pub(crate) fn hash(key: Cell) -> u64 {
    match key {
        Cell::Null => 0,
        Cell::Word(word) => hash_word(word),
        Cell::Text(text) => hash_text(text),
    }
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
            (values, vec![0])
        };
        let keys = [key(Cell::Text(b"de"), true), key(Cell::Null, true), key(Cell::Word(258), false)];
        assert_eq!(pack(&keys, 1).text(0), b"\x03de\x00\x03\x02\x01");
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
            (values, (0..groups.len() as u32).collect())
        };
        let packed = pack(&[key(0), key(1), key(2)], groups.len());
        for (row, group) in groups.iter().enumerate() {
            assert_eq!([0, 1, 2].map(|position| unpack(packed.text(row), position, position < 2).unwrap()), *group);
            assert!((0..row).all(|other| packed.text(other) != packed.text(row)));
        }
    }
}
