//! Sorts the numbers of a window's rows: into partitions by counting, and then each partition by itself.

use crate::run::direct::{evaluate_key, evaluate_keys};
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, RecordBatch, UInt32Array},
        datatypes::{DataType, Field, Schema},
        row::{RowConverter, Rows, SortField},
    },
    common::resources_datafusion_err,
    error::Result,
    physical_expr::{PhysicalExpr, PhysicalSortExpr},
    physical_plan::aggregates::{group_values::new_group_values, order::GroupClustering},
};
use std::{ops::Range, sync::Arc};

/// A *position* is a place in `rows`.
pub struct Order {
    pub rows: UInt32Array,
    /// The position at which each partition starts, and then the number of rows.
    starts: Vec<u32>,
    keys: SortKeys,
}

/// Rows sort by their words, and then by the rest of their keys.
struct SortKeys {
    words: Vec<i64>,
    rest: Option<Rows>,
}

impl SortKeys {
    fn of(rows: &RecordBatch, order_by: &[PhysicalSortExpr]) -> Result<Self> {
        let mut columns = order_by.iter().map(|key| evaluate_key(&key.expr, rows)).collect::<Result<Vec<_>>>()?;
        let is_words =
            |it: &ArrayRef| it.null_count() == 0 && matches!(it.data_type(), DataType::Int64 | DataType::Timestamp(..));
        let (words, order_by) = match columns.first().is_some_and(is_words) {
            true => {
                let (first, flip) = (columns.remove(0).to_data(), if order_by[0].options.descending { !0 } else { 0 });
                (first.buffer::<i64>(0)[..first.len()].iter().map(|word| word ^ flip).collect(), &order_by[1..])
            }
            false => (vec![0; rows.num_rows()], order_by),
        };
        let fields = columns
            .iter()
            .zip(order_by)
            .map(|(it, key)| SortField::new_with_options(it.data_type().clone(), key.options));
        let rest = (!columns.is_empty()).then(|| RowConverter::new(fields.collect())?.convert_columns(&columns));
        Ok(Self { words, rest: rest.transpose()? })
    }
}

/// The number of each row's partition, and how many there are.
fn partitions(rows: &RecordBatch, partition_by: &[Arc<dyn PhysicalExpr>]) -> Result<(Vec<usize>, usize)> {
    if partition_by.is_empty() {
        return Ok((vec![0; rows.num_rows()], 1));
    }
    let keys = evaluate_keys(partition_by, rows)?;
    let fields: Vec<_> = keys.iter().map(|key| Field::new("", key.data_type().clone(), true)).collect();
    let mut known = new_group_values(Arc::new(Schema::new(fields)), &GroupClustering::None)?;
    let mut numbers = Vec::with_capacity(rows.num_rows());
    known.intern(&keys, &mut numbers)?;
    Ok((numbers, known.len()))
}

impl Order {
    pub fn of(
        rows: &RecordBatch,
        partition_by: &[Arc<dyn PhysicalExpr>],
        order_by: &[PhysicalSortExpr],
    ) -> Result<Self> {
        u32::try_from(rows.num_rows()).map_err(|_| resources_datafusion_err!("a window has too many rows"))?;
        let ((partition_of, partitions), keys) = (partitions(rows, partition_by)?, SortKeys::of(rows, order_by)?);
        let mut starts = vec![0_u32; partitions + 1];
        partition_of.iter().for_each(|partition| starts[partition + 1] += 1);
        (0..partitions).for_each(|partition| starts[partition + 1] += starts[partition]);

        let (mut sorted, mut next) = (vec![(0, 0); rows.num_rows()], starts.clone());
        for ((row, partition), &word) in (0_u32..).zip(partition_of).zip(&keys.words) {
            sorted[next[partition] as usize] = (word, row);
            next[partition] += 1;
        }
        for ends in starts.windows(2) {
            let partition = &mut sorted[ends[0] as usize..ends[1] as usize];
            partition.sort_unstable();
            if let Some(rest) = &keys.rest {
                let ties = partition.chunk_by_mut(|a, b| a.0 == b.0);
                ties.for_each(|tie| tie.sort_unstable_by_key(|&(_, row)| (rest.row(row as usize), row)));
            }
        }
        Ok(Self { rows: UInt32Array::from_iter_values(sorted.iter().map(|(_, row)| *row)), starts, keys })
    }

    pub fn row(&self, position: usize) -> usize {
        self.rows.values()[position] as usize
    }

    /// The position of each row.
    pub fn positions(&self) -> UInt32Array {
        let mut positions = vec![0; self.rows.len()];
        (0..).zip(self.rows.values()).for_each(|(position, &row)| positions[row as usize] = position);
        positions.into()
    }

    pub fn partitions(&self) -> impl Iterator<Item = Range<usize>> {
        self.starts.windows(2).map(|ends| ends[0] as usize..ends[1] as usize)
    }

    /// The first of `positions` and those after it that tie with it.
    pub fn peers(&self, positions: Range<usize>) -> Range<usize> {
        let (SortKeys { words, rest }, first) = (&self.keys, self.row(positions.start));
        let ties =
            |row: usize| words[row] == words[first] && rest.as_ref().is_none_or(|it| it.row(row) == it.row(first));
        positions.start..(positions.start + 1..positions.end).find(|it| !ties(self.row(*it))).unwrap_or(positions.end)
    }
}
