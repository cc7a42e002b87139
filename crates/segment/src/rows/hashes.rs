//! A hash of each whole row, which does not depend on the file that it came from.

use super::{Cells, Rows};
use std::ops::Range;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

impl Rows {
    /// A hash of the values in some `fields`, for each of these `rows` among those that were pushed as events or batches. It is
    /// stored, so it must never change.
    pub fn row_hashes(&self, fields: Range<usize>, rows: Range<usize>) -> Vec<u64> {
        let mut hashes = vec![0u64; rows.len()];
        for (number, field) in (0..).zip(fields) {
            let (cells, gaps) = (&self.cells[field], &self.gaps[field]);
            let (mut row, mut runs) = (cells.len() + gaps.rows, gaps.runs.iter().rev().peekable());
            for cell in (0..cells.len()).rev() {
                while let Some((_, skipped)) = runs.next_if(|(before, _)| *before as usize > cell) {
                    row -= *skipped as usize;
                }
                row -= 1;
                let Some(place) = row.checked_sub(rows.start) else { break };
                let Some(hash) = hashes.get_mut(place) else { continue };
                let value = match cells {
                    Cells::Numbers { keys, valid } if valid[cell] => keys[cell] as u64,
                    Cells::Coded { codes, words } if codes[cell] != 0 => xxh3_64(words.get(codes[cell])),
                    _ => continue,
                };
                *hash = xxh3_64_with_seed(&value.to_le_bytes(), *hash ^ number);
            }
        }
        hashes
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
        let all = rows.row_hashes(0..3, 0..8);
        let (null, de, empty) = (all[0], all[1], all[5]);
        assert!(null != de && null != empty && de != empty);
        assert_eq!(all, [null, de, null, null, de, empty, null, null]);
        (0..7).for_each(|from| assert_eq!(rows.row_hashes(0..2, from..7), all[from..7]));
    }
}
