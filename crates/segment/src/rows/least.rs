//! The least hashes of whole rows. They move with their rows, so they recognise a file's rows in any file that they are merged into.

use super::{Cells, Rows};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A merged file is recognised if one of so many rows is an old one.
const KEPT: usize = 32;

impl Rows {
    /// A hash of each row from `from` on, among those that were pushed as events or batches. It covers the values of the first
    /// `fields` that are not null, so it survives new and renamed columns. It is stored, so it must never change.
    pub fn row_hashes(&self, fields: usize, from: usize) -> Vec<u64> {
        let mut hashes = vec![0; self.own_rows - from];
        for (cells, gaps) in self.cells.iter().zip(&self.gaps).take(fields) {
            let (mut row, mut runs) = (cells.len() + gaps.rows, gaps.runs.iter().rev().peekable());
            for cell in (0..cells.len()).rev() {
                while let Some((_, skipped)) = runs.next_if(|(before, _)| *before as usize > cell) {
                    row -= *skipped as usize;
                }
                row -= 1;
                let Some(hash) = row.checked_sub(from).map(|it| &mut hashes[it]) else { break };
                let value = match cells {
                    Cells::Numbers { keys, valid } if valid[cell] => keys[cell] as u64,
                    Cells::Coded { codes, words } if codes[cell] != 0 => xxh3_64(words.get(codes[cell])),
                    _ => continue,
                };
                *hash = xxh3_64_with_seed(&value.to_le_bytes(), *hash);
            }
        }
        hashes
    }
}

/// Adds hashes of rows to the least ones so far.
pub fn keep_least(least: &mut BTreeSet<u64>, hashes: impl IntoIterator<Item = u64>) {
    for hash in hashes {
        if (least.len() < KEPT || Some(&hash) < least.last()) && least.insert(hash) && least.len() > KEPT {
            least.pop_last();
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Field, Kind, Rows};
    use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
    use std::sync::Arc;

    #[test]
    fn a_rows_hash_depends_only_on_its_values() {
        let fields = [("__time", Kind::Long), ("s", Kind::String), ("unused", Kind::Double)];
        let mut rows = Rows::with_fields(fields.map(|(name, kind)| Field { name: name.into(), kind }).into());
        let times: ArrayRef = Arc::new(Int64Array::from(vec![5, 5]));
        let texts = |texts: [_; 2]| ("s", Arc::new(StringArray::from(texts.to_vec())) as ArrayRef);
        for more in [Some(texts([None, Some("de")])), None, Some(texts([Some("de"), Some("")])), None] {
            let columns = [("__time", times.clone())].into_iter().chain(more);
            rows.push_batch(&RecordBatch::try_from_iter(columns).unwrap()).unwrap();
        }
        let all = rows.row_hashes(3, 0);
        let (null, de, empty) = (all[0], all[1], all[5]);
        assert!(null != de && null != empty && de != empty);
        assert_eq!(all, [null, de, null, null, de, empty, null, null]);
        (0..=all.len()).for_each(|from| assert_eq!(rows.row_hashes(2, from), all[from..]));
    }
}
