//! Rows that are added one at a time, value by value.

use super::Rows;
use crate::{Result, Split, double};
use baton_types::{Column, Offset, Value};
use std::ops::Range;

/// A value of its field's [`Kind`](crate::Kind).
pub enum RowValue<'a> {
    Null,
    /// Also a time, and a boolean as 0 or 1.
    Long(i64),
    Double(f64),
    /// A range of a buffer. Storing it is faster if the buffer goes on after it.
    Text(&'a [u8], Range<usize>),
}

impl Rows {
    /// Gives the row that is being added a value, in the place of any that it has. `field` is a position in
    /// [`Self::fields`]. The row must get a `__time` in [`Interval::ALL`](baton_types::Interval::ALL), and then be ended.
    #[inline(always)]
    pub fn set(&mut self, field: usize, value: RowValue) {
        let cells = &mut self.cells[field];
        cells.seek(&mut self.gaps[field], self.own_rows);
        match value {
            RowValue::Null => {}
            RowValue::Long(long) => cells.push_number(Some(long)),
            RowValue::Double(value) => cells.push_number(Some(double::key(value))),
            RowValue::Text(buffer, range) => cells.push_bytes(buffer, Some(range)),
        }
    }

    /// Ends the row that is being added, which is the one at `position` among those of the record at `offset`.
    #[inline]
    pub fn end_row(&mut self, offset: Offset, position: u64) {
        if let Some(field) = self.offset_field {
            self.set(field, RowValue::Long(offset.0 as i64));
        }
        if let Some((field, drawer)) = self.drawn_field {
            self.set(field, RowValue::Long(drawer.draw_of_row(offset.0, position)));
        }
        self.own_rows += 1;
    }

    /// Each row's values in these columns, as they would be stored and in a file's order. It is slow, and meant for previews.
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
