//! The result of one stage of a scan, in memory, as the input of the next.

use crate::{
    Partial, Reserve, ScanError,
    error::Result,
    fold::Aggregator,
    partial::Groups,
    partitioned::KeyColumn,
    select::{batch::Batch, cost::StepBudget},
    vector::Vector,
};
use arrow_array::{ArrayRef, RecordBatch};
use baton_segment::BLOCK;
use baton_types::{
    Column, ColumnType, QueryError,
    scan::{Aggregate, Scan},
};

/// A table of decoded columns, which a later stage of a scan reads in place of a section.
pub(crate) struct Frame {
    rows: usize,
    columns: Vec<FrameColumn>,
}

struct FrameColumn {
    kind: ColumnType,
    values: Vector,
    /// If this is set, it says which of the values each row has.
    ids: Option<Vec<u32>>,
    /// An upper bound on the length of the column's strings, in bytes.
    longest: usize,
}

impl FrameColumn {
    fn new(kind: ColumnType, KeyColumn { values, ids }: KeyColumn) -> Self {
        Self { kind, longest: values.longest(), values, ids }
    }
}

/// Replaces `to` with the item of each of the batch's rows.
fn items_of<T: Copy>(batch: &Batch, items: &[T], to: &mut Vec<T>) {
    to.clear();
    for (block, rows, _) in batch.blocks() {
        let items = &items[block * BLOCK..];
        match rows.len() {
            BLOCK => to.extend_from_slice(&items[..BLOCK]),
            _ => to.extend(rows.iter().map(|&row| items[usize::from(row)])),
        }
    }
}

impl Frame {
    pub fn of_arrays<'a>(columns: impl Iterator<Item = (ColumnType, &'a ArrayRef)>, rows: usize) -> Self {
        let column = |(kind, array)| FrameColumn::new(kind, KeyColumn::plain(Vector::from_arrow(array, kind)));
        Self { rows, columns: columns.map(column).collect() }
    }

    /// Makes a frame of so many whole groups, and finishes their aggregates.
    pub fn of_groups(
        rows: usize,
        keys: impl Iterator<Item = (ColumnType, KeyColumn)>,
        (aggregates, totals): (&[Aggregate], Groups),
    ) -> Result<Self> {
        let mut columns: Vec<_> = keys.map(|(kind, key)| FrameColumn::new(kind, key)).collect();
        for (position, aggregate) in aggregates.iter().enumerate() {
            let values = totals.state(position).finish(aggregate, &totals.rows, 0..rows as u32);
            let values = values.map_err(|error| ScanError::Invalid(error.to_string()))?;
            columns.push(FrameColumn::new(aggregate.function.kind(), KeyColumn::plain(values)));
        }
        Ok(Self { rows, columns })
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn heap_bytes(&self) -> usize {
        let bytes = |it: &FrameColumn| it.values.heap_bytes() + it.ids.as_deref().map_or(0, size_of_val);
        self.columns.iter().map(bytes).sum()
    }

    /// The position of one of [`Scan::result_columns`].
    pub fn position(&self, column: &Column) -> Result<usize> {
        let has_its_type = |position: &usize| self.columns.get(*position).is_some_and(|it| it.kind == column.kind);
        let unknown = || ScanError::Internal(format!("the stage before has no {} {}", column.kind, column.name));
        Scan::result_position(&column.name).filter(has_its_type).ok_or_else(unknown)
    }

    pub fn longest(&self, position: usize) -> usize {
        self.columns[position].longest
    }

    pub fn has_nulls(&self, position: usize) -> bool {
        self.columns[position].values.nulls.contains(&true)
    }

    /// A column's distinct values, if its rows have [ids](Self::ids) among them.
    pub fn listed_values(&self, position: usize) -> Option<&Vector> {
        self.columns[position].ids.as_ref().map(|_| &self.columns[position].values)
    }

    /// Replaces `to` with the id of a column's value in each of the batch's rows.
    pub fn ids(&self, position: usize, batch: &Batch, to: &mut Vec<u32>) {
        items_of(batch, self.columns[position].ids.as_ref().expect("it has listed values"), to);
    }

    /// Replaces `to` with a column's value in each of the batch's rows.
    pub fn values(&self, position: usize, batch: &Batch, to: &mut Vector) {
        let FrameColumn { kind, values, ids, .. } = &self.columns[position];
        if !values.is_text && values.nulls.is_empty() && ids.is_none() {
            to.reset(*kind);
            return items_of(batch, &values.words, &mut to.words);
        }
        let mut places = Vec::with_capacity(batch.len());
        match ids {
            Some(ids) => items_of(batch, ids, &mut places),
            None => batch.blocks().for_each(|(block, rows, _)| {
                places.extend(rows.iter().map(|&row| (block * BLOCK) as u32 + u32::from(row)));
            }),
        }
        values.gather(&places, to);
    }
}

/// Runs a later `stage` over the whole `result` of `scan`, on this thread.
///
/// Between steps it asks `reserve` for memory, and stops if that fails. If the stage could take more than `most_nanos`,
/// it returns `None` before it reads any row.
pub fn run_stage(
    scan: &Scan,
    result: &RecordBatch,
    stage: &Scan,
    most_nanos: usize,
    reserve: Reserve,
) -> Result<Option<RecordBatch>, QueryError> {
    if result.get_array_memory_size() > most_nanos {
        return Ok(None);
    }
    crate::pool::check(stage)?;
    reserve(result.get_array_memory_size())?;
    let frame = Frame::of_arrays(scan.kinds().into_iter().zip(result.columns()), result.num_rows());
    let hashes = Default::default();
    let mut aggregator = Aggregator::new(stage, &hashes, StepBudget::of(0), usize::MAX);
    let mut bound_stage = aggregator.open_frame(&frame)?;
    let mut reserved = 0;
    let worst_nanos = if bound_stage.may_overrun { usize::MAX } else { bound_stage.worst_nanos };
    if worst_nanos > most_nanos {
        return Ok(None);
    }
    while !bound_stage.is_done() {
        let bytes = bound_stage.held_bytes + aggregator.heap_bytes();
        reserve(bytes.saturating_sub(reserved))?;
        reserved = reserved.max(bytes);
        baton_types::work_budget::watched(&|| reserve(0).is_ok(), || aggregator.fold_frame(&mut bound_stage))?;
    }
    let (partial, _): (Partial, _) = aggregator.end()?;
    partial.finish_within(stage, reserve).map(Some)
}
