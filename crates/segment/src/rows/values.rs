//! Rows that are given one at a time, value by value.

use super::{Cells, Rows};
use crate::{Mask, Result, Split, double};
use baton_types::{Column, Offset, Value};
use std::ops::Range;

/// A value of its field's [`Kind`](crate::Kind).
pub enum RowValue {
    Null,
    /// Also a time, and a boolean as 0 or 1.
    Long(i64),
    Double(f64),
    /// A range of the texts that [`Rows::append`] is given.
    Text(Range<u32>),
}

/// Some rows on their way into [`Rows`]. They are appended a column at a time, which keeps one dictionary in
/// the processor's cache, and lets the cache misses of its lookups overlap.
pub struct RowBuffer {
    /// By field, once it has had a value.
    columns: Vec<Option<Box<BufferedColumn>>>,
    /// The fields that have been given values. A wide table may have few in each row.
    filled: Vec<usize>,
    /// By row: its record's offset, and its position among that record's rows.
    origins: Vec<(Offset, u64)>,
}

#[derive(Clone)]
struct BufferedColumn {
    /// A number's key, or where a text starts and, in the upper half, where it ends.
    keys: [i64; RowBuffer::ROWS],
    has_value: [bool; RowBuffer::ROWS],
    is_filled: bool,
}

impl RowBuffer {
    /// The most rows that it holds.
    pub const ROWS: usize = u128::BITS as usize;

    pub fn for_rows(rows: &Rows) -> Self {
        Self { columns: vec![None; rows.fields.len()], filled: Vec::new(), origins: Vec::new() }
    }

    #[inline]
    pub fn rows(&self) -> usize {
        self.origins.len()
    }

    /// Gives the row that is being added a value, in the place of any that it has. `field` is a position in
    /// [`Rows::fields`]. The row must get a `__time` in [`Interval::ALL`](baton_types::Interval::ALL), and then be
    /// ended.
    #[inline(always)]
    pub fn set(&mut self, field: usize, value: RowValue) {
        let column = match &mut self.columns[field] {
            Some(column) if column.is_filled => column,
            unfilled => Self::begin_column(unfilled, field, &mut self.filled),
        };
        let row = self.origins.len();
        column.has_value[row] = !matches!(value, RowValue::Null);
        column.keys[row] = match value {
            RowValue::Null => 0,
            RowValue::Long(long) => long,
            RowValue::Double(value) => double::key(value),
            RowValue::Text(range) => i64::from(range.end) << u32::BITS | i64::from(range.start),
        };
    }

    #[cold]
    fn begin_column<'a>(
        column: &'a mut Option<Box<BufferedColumn>>,
        field: usize,
        filled: &mut Vec<usize>,
    ) -> &'a mut BufferedColumn {
        filled.push(field);
        let empty =
            || BufferedColumn { keys: [0; Self::ROWS], has_value: [false; Self::ROWS], is_filled: false }.into();
        let column = column.get_or_insert_with(empty);
        column.is_filled = true;
        column
    }

    /// Ends the row that is being added, which is the one at `position` among those of the record at `offset`.
    #[inline]
    pub fn end_row(&mut self, offset: Offset, position: u64) {
        self.origins.push((offset, position));
    }
}

impl Rows {
    /// Takes the buffer's rows, for which there must be [room](Self::make_room).
    pub fn append(&mut self, buffer: &mut RowBuffer, texts: &[u8]) {
        for field in buffer.filled.drain(..) {
            let column = buffer.columns[field].as_mut().expect("it has had a value");
            let has_value = &mut column.has_value[..buffer.origins.len()];
            let [low, high, ..] = Mask::of(has_value, |has| has).0;
            let (mut ahead, mut first) = (u128::from(high) << u64::BITS | u128::from(low), 0);
            while ahead != 0 {
                let skipped = ahead.trailing_zeros();
                let length = (ahead >> skipped).trailing_ones() as usize;
                ahead = ahead.unbounded_shr(skipped + length as u32);
                first += skipped as usize;
                let run = &column.keys[first..first + length];
                match self.cells_from(field, first) {
                    Cells::Coded { codes, words } => {
                        let range = |i: usize| Some(run[i] as u32 as usize..(run[i] as u64 >> u32::BITS) as usize);
                        words.intern_all(texts, run.len(), range, codes);
                    }
                    numbers => numbers.extend_keys(run.iter().copied()),
                }
                first += length;
            }
            has_value.fill(false);
            column.is_filled = false;
        }
        if let Some(field) = self.offset_field {
            self.cells_from(field, 0).extend_keys(buffer.origins.iter().map(|(offset, _)| offset.0 as i64));
        }
        if let Some((field, drawer)) = self.drawn_field {
            let draws = buffer.origins.iter().map(|(offset, position)| drawer.draw_of_row(offset.0, *position));
            self.cells_from(field, 0).extend_keys(draws);
        }
        self.complete_changes(buffer.origins.len(), buffer.origins.iter().map(|(_, position)| *position as i64));
        self.own_rows += buffer.origins.len();
        buffer.origins.clear();
    }

    /// The field's cells, ready to take those of the `new_row`th of the rows that are being added.
    #[inline]
    pub(super) fn cells_from(&mut self, field: usize, new_row: usize) -> &mut Cells {
        self.cells[field].seek(&mut self.gaps[field], self.own_rows + new_row);
        &mut self.cells[field]
    }

    /// Each row's values in these columns, as they would be stored and in a file's order. It is slow, and meant for
    /// previews.
    pub fn read_back(&self, columns: &[Column]) -> Result<Vec<Vec<Value>>> {
        let mut rows = Vec::new();
        for file in self.write(&Split::default())? {
            let section = &file.sections()[0];
            let stored = columns.iter().map(|column| section.column(&column.name)).collect::<Result<Vec<_>>>()?;
            let row = |row| {
                stored.iter().map(move |it| it.and_then(|it| Some(it.value(it.get(row)?))).unwrap_or(Value::Null))
            };
            rows.extend((0..section.rows()).map(|position| row(position).collect()));
        }
        Ok(rows)
    }
}
