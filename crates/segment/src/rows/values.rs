//! Rows that are given one at a time, value by value.

use super::{Cells, Rows};
use crate::{Result, Split, double};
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

/// A few hundred rows on their way into [`Rows`]. They are appended a column at a time, which keeps one dictionary in
/// the processor's cache, and lets the cache misses of its lookups overlap.
pub struct RowBuffer {
    /// By field: its values that are not null, in the order of their rows.
    columns: Vec<Vec<Entry>>,
    /// The fields that have been given values. A wide table may have few in each row.
    filled: Vec<usize>,
    /// By row: its record's offset, and its position among that record's rows.
    origins: Vec<(Offset, u64)>,
}

#[derive(Clone, Copy)]
struct Entry {
    row: u32,
    /// A number's key, or where a text starts.
    key: i64,
    text_end: u32,
}

impl RowBuffer {
    pub fn for_rows(rows: &Rows) -> Self {
        Self { columns: vec![Vec::new(); rows.fields.len()], filled: Vec::new(), origins: Vec::new() }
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
        let (row, column) = (self.origins.len() as u32, &mut self.columns[field]);
        match column.last() {
            None => self.filled.push(field),
            Some(last) if last.row == row => drop(column.pop()),
            Some(_) => {}
        }
        let (key, text_end) = match value {
            RowValue::Null => return,
            RowValue::Long(long) => (long, 0),
            RowValue::Double(value) => (double::key(value), 0),
            RowValue::Text(range) => (range.start.into(), range.end),
        };
        column.push(Entry { row, key, text_end });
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
            let column = &mut buffer.columns[field];
            let mut rest = &column[..];
            while let (Some(first), Some(last)) = (rest.first(), rest.last()) {
                let has_no_gap = (last.row - first.row) as usize + 1 == rest.len();
                let run = || rest.iter().zip(first.row..).take_while(|(entry, row)| entry.row == *row).count();
                let (run, later) = rest.split_at(if has_no_gap { rest.len() } else { run() });
                match self.cells_from(field, first.row as usize) {
                    Cells::Coded { codes, words } => {
                        let range = |i: usize| Some(run[i].key as usize..run[i].text_end as usize);
                        words.intern_all(texts, run.len(), range, codes);
                    }
                    numbers => numbers.extend_keys(run.iter().map(|entry| entry.key)),
                }
                rest = later;
            }
            column.clear();
        }
        if let Some(field) = self.offset_field {
            self.cells_from(field, 0).extend_keys(buffer.origins.iter().map(|(offset, _)| offset.0 as i64));
        }
        if let Some((field, drawer)) = self.drawn_field {
            let draws = buffer.origins.iter().map(|(offset, position)| drawer.draw_of_row(offset.0, *position));
            self.cells_from(field, 0).extend_keys(draws);
        }
        self.own_rows += buffer.origins.len();
        buffer.origins.clear();
    }

    /// The field's cells, ready to take those of the `new_row`th of the rows that are being added.
    #[inline]
    fn cells_from(&mut self, field: usize, new_row: usize) -> &mut Cells {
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
