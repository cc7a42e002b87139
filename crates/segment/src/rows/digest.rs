//! A hash of rows that does not depend on how a file encodes them. It is stored, so it must never change.

use super::{Cells, Rows};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The 64-bit golden ratio, which is odd and has well-mixed bits.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

impl Rows {
    /// The sum of a hash of each value with its column's name, over the rows that were pushed as events or batches. So
    /// it ignores their order, and columns that are all null.
    pub fn digest(&self) -> u64 {
        let columns = self.fields.iter().zip(&self.cells);
        columns.map(|(field, cells)| cells.digest(xxh3_64(field.name.as_bytes()))).fold(0, u64::wrapping_add)
    }
}

impl Cells {
    fn digest(&self, seed: u64) -> u64 {
        match self {
            Self::Numbers { keys, valid } => {
                let hash = |(key, valid): (&i64, &bool)| {
                    let product = u128::from(*key as u64 ^ seed) * u128::from(MULTIPLIER);
                    if *valid { product as u64 ^ (product >> 64) as u64 } else { 0 }
                };
                keys.iter().zip(valid).map(hash).fold(0, u64::wrapping_add)
            }
            Self::Coded { codes, words } => {
                let values = (1..=words.len() as u32).map(|code| xxh3_64_with_seed(words.get(code), seed));
                let hashes: Vec<_> = [0].into_iter().chain(values).collect();
                codes.iter().map(|code| hashes[*code as usize]).fold(0, u64::wrapping_add)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Field, Kind, Rows};
    use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
    use std::sync::Arc;

    #[test]
    fn every_release_gives_the_same_digest() {
        let fields = [("__time", Kind::Long), ("s", Kind::String), ("unused", Kind::Double)];
        let mut rows = Rows::with_fields(fields.map(|(name, kind)| Field { name: name.into(), kind }).into());
        let times: ArrayRef = Arc::new(Int64Array::from(vec![5, 6]));
        let texts: ArrayRef = Arc::new(StringArray::from(vec![None, Some("de")]));
        rows.push_batch(&RecordBatch::try_from_iter([("__time", times), ("s", texts)]).unwrap()).unwrap();
        assert_eq!(rows.digest(), 0x5e37_6f64_6ffd_d97d);
    }
}
