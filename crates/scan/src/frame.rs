//! The result of one stage of a scan, in memory, as the input of the next.

use crate::{
    Partial, Reserve, ScanError,
    error::Result,
    fold::Aggregator,
    partial::Groups,
    partitioned::keys,
    select::{batch::Batch, cost::StepBudget},
    vector::{Cell, Vector},
};
use arrow_array::{ArrayRef, RecordBatch};
use baton_segment::BLOCK;
use baton_types::{
    Column, ColumnType, QueryError,
    scan::{Output, Scan},
};

/// A table of decoded columns, which a later stage of a scan reads in place of a section.
pub(crate) struct Frame {
    rows: usize,
    columns: Vec<FrameColumn>,
    /// Each row's group keys in one value, as [`keys::pack`] made it, if there are several keys. They are unpacked only
    /// for the rows that are read.
    packed_keys: Vector,
}

struct FrameColumn {
    kind: ColumnType,
    /// `None` if the column is one of the frame's `packed_keys`.
    values: Option<Vector>,
    /// An upper bound on the length of the column's strings, in bytes.
    longest: usize,
}

impl FrameColumn {
    fn new(kind: ColumnType, values: Vector) -> Self {
        Self { kind, longest: values.longest(), values: Some(values) }
    }
}

impl Frame {
    pub fn of_arrays<'a>(columns: impl Iterator<Item = (ColumnType, &'a ArrayRef)>, rows: usize) -> Self {
        let column = |(kind, array)| FrameColumn::new(kind, Vector::from_arrow(array, kind));
        Self { rows, columns: columns.map(column).collect(), packed_keys: Vector::default() }
    }

    /// Makes a frame of the finished `groups`, which must come from the [`keys::packed_scan`] of `scan`.
    pub fn of_packed_groups(scan: &Scan, groups: Groups) -> Result<Self> {
        let Output::Groups { keys, aggregates } = &scan.output else { unreachable!("they are its groups") };
        let (rows, mut columns) = (groups.keys.len(), Vec::new());
        let finish = |(position, aggregate)| {
            let values = groups.state(position).finish(aggregate, &groups.rows, 0..rows as u32);
            let values = values.map_err(|error| ScanError::Invalid(error.to_string()))?;
            Ok(FrameColumn::new(aggregate.function.kind(), values))
        };
        let finished: Vec<_> = aggregates.iter().enumerate().map(finish).collect::<Result<_>>()?;
        let mut packed_keys = groups.keys.into_first_column().unwrap_or_default();
        if let [only] = &keys[..] {
            columns.push(FrameColumn::new(only.kind(), std::mem::take(&mut packed_keys)));
        } else {
            let longest = packed_keys.longest();
            let longest = |kind| if kind == ColumnType::String { longest } else { 0 };
            let packed = |kind| FrameColumn { kind, values: None, longest: longest(kind) };
            columns.extend(keys.iter().map(|key| packed(key.kind())));
        }
        columns.extend(finished);
        Ok(Self { rows, columns, packed_keys })
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn heap_bytes(&self) -> usize {
        let plain = self.columns.iter().filter_map(|column| column.values.as_ref());
        plain.chain([&self.packed_keys]).map(Vector::heap_bytes).sum()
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

    /// Replaces `to` with a column's value in each of the batch's rows.
    pub fn values(&self, position: usize, batch: &Batch, to: &mut Vector) -> Result<()> {
        let column = &self.columns[position];
        to.reset(column.kind);
        for (block, rows, _) in batch.blocks() {
            let rows = rows.iter().map(|&row| block * BLOCK + usize::from(row));
            match &column.values {
                Some(values) if !values.is_text && values.nulls.is_empty() => {
                    to.words.extend(rows.map(|row| values.words[row]));
                }
                Some(values) => rows.for_each(|row| to.push(values.get(row))),
                None => {
                    for row in rows {
                        to.push(self.unpack(row, position, to.is_text)?);
                    }
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn unpack(&self, row: usize, position: usize, is_text: bool) -> Result<Cell<'_>> {
        let key = keys::unpack(self.packed_keys.text(row), position, is_text);
        key.map_err(|error| ScanError::Internal(error.to_string()))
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
