//! The table of a partitioned scan while it reads a large input. See journal/packed-keys.md.
//!
//! A row's keys are packed into a few words, with codes in place of strings (`layout`). An `index` finds the group that has
//! those words. Strings are spelled only when the table is written out.

mod index;
mod layout;

use super::{
    key::{Key, KeyScratch},
    tables::CodeHashes,
};
use crate::{error::Result, partial::dictionary::Dictionary, partitioned::RunKey, select::batch::Batch};
use baton_types::{
    ColumnType,
    scan::{Aggregate, Function},
};
use index::Index;
use layout::Layout;

/// Numbers are cheap to write out twice, so their cache stays within the processor's.
const CACHE_BYTES_FOR_NUMBERS: usize = 256 << 10;
/// A string or a whole row that is written out twice costs more than a miss in the processor's cache does.
const CACHE_BYTES_FOR_STRINGS: usize = 8 << 20;
/// A dense table is cleared whole. That pays if it has at most so many bytes for each row.
const DENSE_BYTES_PER_ROW: usize = 32;
/// A table that is larger than the processor's cache anyway holds the groups of this many runs, so that more rows share one.
const RUNS_PER_LARGE_TABLE: usize = 16;

/// The groups of some rows of one input. Several of them may have the same keys, since partitions are merged anyway.
pub(super) struct PackedTable<'a> {
    layout: Layout<'a>,
    index: Index,
    /// If not, all groups share the number 0.
    has_aggregates: bool,
    /// Totals are made for this many groups at once, so that they are not copied as they grow.
    pub expected_groups: usize,
    /// The packed keys of the current batch.
    packed: Vec<u64>,
}

/// About the bits that a dense table takes for each possible key, if the aggregates' states are plain numbers.
fn dense_bits(aggregates: &[Aggregate]) -> Option<usize> {
    let words = |Aggregate { function, filter }: &Aggregate| match function {
        Function::Rows => Some(usize::from(!filter.is_true())),
        Function::Count(_) => Some(1),
        Function::Sum(it) | Function::Avg(it) | Function::Min(it) | Function::Max(it) => {
            (it.kind() != ColumnType::String).then_some(2)
        }
        Function::FirstRow(..) => Some(1 + usize::from(function.kind() == ColumnType::String)),
        _ => None,
    };
    let count_of_rows = usize::from(!aggregates.is_empty());
    Some(1 + 64 * (count_of_rows + aggregates.iter().map(words).sum::<Option<usize>>()?))
}

impl<'a> PackedTable<'a> {
    /// A table for about so many `rows`. While it is empty, it takes no more than `fixed_bytes`.
    pub fn new(keys: &[Key<'a>], aggregates: &[Aggregate], rows: usize, fixed_bytes: usize) -> Self {
        let layout = Layout::of(keys);
        let dense_keys =
            dense_bits(aggregates).map_or(0, |bits| fixed_bytes.min(rows * DENSE_BYTES_PER_ROW) * 8 / bits);
        let keeps_rows = aggregates.iter().any(|it| matches!(it.function, Function::FirstRow(..)));
        let cache_bytes =
            if layout.has_many_strings || keeps_rows { CACHE_BYTES_FOR_STRINGS } else { CACHE_BYTES_FOR_NUMBERS };
        let index = match layout.domain {
            Some(domain) if domain <= dense_keys => Index::dense(domain),
            _ => Index::cache(layout.width, cache_bytes.min(fixed_bytes)),
        };
        Self { index, layout, has_aggregates: !aggregates.is_empty(), expected_groups: 0, packed: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    /// The table is full when it has the groups of so many runs.
    pub fn most_runs(&self) -> usize {
        if self.layout.has_many_strings || matches!(self.index, Index::Dense { .. }) { RUNS_PER_LARGE_TABLE } else { 1 }
    }

    pub fn heap_bytes(&self) -> usize {
        self.index.heap_bytes()
    }

    /// Replaces `groups` with the number of each row's group, and returns a number that all are below. The values of
    /// computed keys go into their `dictionaries`.
    pub fn find_groups(
        &mut self,
        batch: &Batch,
        (keys, dictionaries): (&mut [Key], &mut [Dictionary]),
        scratch: &mut KeyScratch,
        groups: &mut Vec<u32>,
    ) -> Result<usize> {
        self.layout.pack(batch, (keys, dictionaries), (scratch, groups), &mut self.packed)?;
        groups.resize(batch.len(), 0);
        self.index.find_or_add(&mut self.packed, groups);
        if !self.has_aggregates {
            groups.fill(0);
            return Ok(1);
        }
        Ok(self.index.numbers().max(self.expected_groups))
    }

    /// Empties the table. `write` gets about `at_once` groups at a time: their keys, and their numbers.
    pub fn drain(
        &mut self,
        (dictionaries, hashes): (&[Dictionary], &CodeHashes),
        at_once: usize,
        mut write: impl FnMut(&[RunKey], &[u32]) -> Result<()>,
    ) -> Result<()> {
        let (packed, mut numbers) = self.index.take();
        if !self.has_aggregates {
            numbers.fill(0);
        }
        let groups = numbers.len();
        let at_once = groups.div_ceil((groups / at_once.max(1)).max(1));
        for (packed, numbers) in packed.chunks(at_once * self.layout.width).zip(numbers.chunks(at_once)) {
            write(&self.layout.unpack(packed, dictionaries, (hashes, groups)), numbers)?;
        }
        Ok(())
    }
}
