//! The hash table of one side of a join, and a cache of those of dimensions.

use crate::{error::spend, run::execute::column_bytes};
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, make_comparator},
        buffer::NullBuffer,
        compute::SortOptions,
    },
    common::{
        NullEquality,
        hash_utils::{QualityRandomState, create_hashes},
    },
    error::Result,
};
use quick_cache::{Weighter, sync::Cache};
use smallvec::SmallVec;
use std::sync::{Arc, Weak};

/// The steps for a row that is entered or looked up, beside the bytes of its keys.
const ROW_STEPS: usize = 24;
/// The table of fewer rows is made faster than a cache would pay back.
const MIN_CACHED_ROWS: usize = 64;
/// With so few, the cache has one shard, and a single table may fill it.
const EXPECTED_INDEXES: usize = 32;
const NO_ROW: u32 = u32::MAX;

/// The rows of a batch, chained by the hashes of their keys.
pub struct KeyIndex {
    /// The first row of each bucket. Their number is a power of two.
    first: Vec<u32>,
    /// For each row, the high half of its hash, and the next row of its bucket.
    links: Vec<(u32, u32)>,
}

fn hashes(keys: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    spend(rows * ROW_STEPS + keys.iter().map(column_bytes).sum::<usize>())?;
    let mut hashes = vec![0; rows];
    create_hashes(keys, &QualityRandomState::default(), &mut hashes)?;
    Ok(hashes)
}

impl KeyIndex {
    pub fn new(keys: &[ArrayRef], rows: usize) -> Result<Self> {
        let hashes = hashes(keys, rows)?;
        let buckets = rows.next_power_of_two();
        let mut index = Self { first: vec![NO_ROW; buckets], links: vec![(0, NO_ROW); rows] };
        for (row, hash) in hashes.into_iter().enumerate().rev() {
            let next = std::mem::replace(&mut index.first[hash as usize & (buckets - 1)], row as u32);
            index.links[row] = ((hash >> 32) as u32, next);
        }
        Ok(index)
    }

    /// The pairs of rows with equal keys, in the order of `other`'s rows: first their places in `own`, the keys that this
    /// was made from, and then those in `other`. Without keys, all rows pair up.
    pub fn pairs(
        &self,
        own: &[ArrayRef],
        other: &[ArrayRef],
        rows: usize,
        nulls: NullEquality,
    ) -> Result<[Vec<u32>; 2]> {
        let comparators = own.iter().zip(other).map(|(own, other)| make_comparator(own, other, SortOptions::default()));
        let comparators = comparators.collect::<Result<Vec<_>, _>>()?;
        let known = other.iter().fold(None, |all, key| NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref()));
        let known = known.filter(|_| nulls == NullEquality::NullEqualsNothing);
        let hashes = hashes(other, rows)?;
        // One bucket can hold all rows, so each of its rows is paid for as it is visited.
        let visit_steps = ROW_STEPS + other.iter().map(crate::run::execute::longest_string).sum::<usize>() / 8;
        let (mut visits, max_visits) = (0, baton_types::work_budget::left() as usize / visit_steps);
        let mut pairs = [Vec::with_capacity(rows), Vec::with_capacity(rows)];
        for (row, hash) in hashes.into_iter().enumerate() {
            let mut candidate = self.first[hash as usize & (self.first.len() - 1)];
            while candidate != NO_ROW && visits <= max_visits && known.as_ref().is_none_or(|it| it.is_valid(row)) {
                let (tag, next) = self.links[candidate as usize];
                if tag == (hash >> 32) as u32 && comparators.iter().all(|it| it(candidate as usize, row).is_eq()) {
                    pairs[0].push(candidate);
                    pairs[1].push(row as u32);
                }
                (candidate, visits) = (next, visits + 1);
            }
        }
        spend(visits * visit_steps)?;
        Ok(pairs)
    }
}

/// The addresses of the arrays that an index was made from.
type Addresses = SmallVec<[usize; 2]>;

#[derive(Clone)]
struct Cached {
    index: Arc<KeyIndex>,
    /// These keep the addresses from being given to other arrays, though not the arrays' values from being freed.
    _arrays: Arc<[Weak<dyn Array>]>,
}

#[derive(Clone)]
struct Bytes;

impl Weighter<Addresses, Cached> for Bytes {
    fn weight(&self, _: &Addresses, Cached { index, .. }: &Cached) -> u64 {
        (size_of_val(&index.first[..]) + size_of_val(&index.links[..]) + 512) as u64
    }
}

/// A broker returns the very same arrays for a scan whose result is unchanged, so their index need be made only once.
pub struct KeyIndexes(Cache<Addresses, Cached, Bytes>);

impl KeyIndexes {
    pub fn new(bytes: usize) -> Self {
        Self(Cache::with_weighter(EXPECTED_INDEXES, bytes as u64, Bytes))
    }

    pub fn forget(&self) {
        self.0.clear();
    }

    pub fn of(&self, keys: &[ArrayRef], rows: usize) -> Result<Arc<KeyIndex>> {
        if rows < MIN_CACHED_ROWS || keys.is_empty() {
            return KeyIndex::new(keys, rows).map(Arc::new);
        }
        let addresses: Addresses = keys.iter().map(|key| Arc::as_ptr(key).addr()).collect();
        if let Some(cached) = self.0.get(&addresses) {
            return Ok(cached.index);
        }
        let index = Arc::new(KeyIndex::new(keys, rows)?);
        self.0.insert(addresses, Cached { index: index.clone(), _arrays: keys.iter().map(Arc::downgrade).collect() });
        Ok(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use datafusion::arrow::array::Int64Array;

    #[test]
    fn an_index_is_kept_for_its_own_arrays_alone() {
        let indexes = KeyIndexes::new(1 << 20);
        // Each array is freed before the next is made, so that the allocator would give it the same address.
        for first in 0..50 {
            let keys: [ArrayRef; 1] = [Arc::new(Int64Array::from_iter_values(first..first + 100))];
            let index = indexes.of(&keys, 100).unwrap();
            assert!(Arc::ptr_eq(&index, &indexes.of(&keys, 100).unwrap()));
            let wanted: [ArrayRef; 1] = [Arc::new(Int64Array::from(vec![70]))];
            let pairs = index.pairs(&keys, &wanted, 1, NullEquality::NullEqualsNothing).unwrap();
            assert_eq!(pairs, [[70 - first as u32], [0]]);
        }
    }
}
