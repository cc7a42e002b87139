//! The rows of a few records, between their decoder and `Rows`. Here a record can still be rejected whole.

use crate::{
    cell::Cell,
    rejection::{Rejection, Result},
    value::{Allowance, VALUE_BYTES, Value},
};
use std::ops::Range;

/// A row that repeats a text stores only its code, but must hash it. Hashing this many bytes counts as storing one.
const HASHED_BYTES_PER_BYTE: usize = 8;

/// The buffers for one batch of records. They are reused, to avoid allocating for each record.
#[derive(Default)]
pub struct Stage {
    /// Whether a row that is rejected leaves its record's other rows alive.
    pub spares_other_rows: bool,
    /// Whether a formula does without a faulty operand that it does not use. Where it gives no value, its own cell is a fault.
    pub is_lazy: bool,
    pub records: Vec<StagedRecord>,
    pub rows: Vec<StagedRow>,
    /// The rows' cells, each with the position of its input. An input that a row lacks is null. If a row has an input
    /// twice, the last cell counts.
    pub cells: Vec<(usize, Cell)>,
    /// The conversion errors that [`Cell::Fault`] refers to by position.
    pub faults: Vec<Rejection>,
    /// The texts that are not in the records as they are.
    pub scratch: Vec<u8>,
    /// The tokens of the objects and arrays that are being read.
    pub tokens: Vec<Value>,
    /// The scopes of the record that is being read. Each scope comes after those inside it.
    pub scopes: Vec<Scope>,
    /// While a record is exploded: its cells as they were read, and those of the values around the current scope.
    unexploded: Vec<(usize, Cell)>,
    outer: Vec<(usize, Cell)>,
}

/// A value on the way to the exploded rows. Its own cells go to each of the rows inside it.
pub struct Scope {
    pub cells: Range<usize>,
    /// How many scopes it has inside it, at any depth.
    pub inner_scopes: usize,
    pub is_row: bool,
}

pub struct StagedRecord {
    /// The first rejection of one of its rows, if the stage spares the others.
    pub spared_from: Option<Rejection>,
    pub rows: Range<usize>,
    pub rejection: Option<Rejection>,
    /// What is left of the record's allowance for its computed columns.
    pub allowance: Allowance,
}

pub struct StagedRow {
    pub record: usize,
    pub cells: Range<usize>,
    /// The row did not meet the `where`.
    pub is_filtered: bool,
}

impl Stage {
    /// Empties the stage for the next batch. `scratch` is kept, since it has the texts of the rows that are yet to be
    /// stored.
    pub fn clear(&mut self) {
        self.records.clear();
        self.rows.clear();
        self.cells.clear();
        self.faults.clear();
    }

    /// Ends the record whose cells start at `first_cell`, and which was read with this outcome.
    #[inline]
    pub fn end_record(&mut self, first_cell: usize, read: Result<()>, is_exploded: bool, mut allowance: Allowance) {
        let first_row = self.rows.len();
        let staged = read.and_then(|()| {
            // A record of several objects has a scope for each.
            if is_exploded || !self.scopes.is_empty() {
                return self.explode(first_cell, &mut allowance);
            }
            self.end_row(first_cell);
            Ok(())
        });
        self.tokens.clear();
        self.scopes.clear();
        self.records.push(StagedRecord {
            rows: first_row..self.rows.len(),
            rejection: staged.err(),
            spared_from: None,
            allowance,
        });
    }

    pub fn add_record_without_rows(&mut self, allowance: Allowance) {
        self.records.push(StagedRecord {
            rows: self.rows.len()..self.rows.len(),
            rejection: None,
            spared_from: None,
            allowance,
        });
    }

    #[inline]
    fn end_row(&mut self, first_cell: usize) {
        let cells = first_cell..self.cells.len();
        self.rows.push(StagedRow { record: self.records.len(), cells, is_filtered: false });
    }

    /// Puts rows in the place of the record's cells.
    fn explode(&mut self, first_cell: usize, allowance: &mut Allowance) -> Result<()> {
        self.scopes.push(Scope { cells: first_cell..self.cells.len(), inner_scopes: self.scopes.len(), is_row: false });
        self.outer.clear();
        self.unexploded.clear();
        self.unexploded.extend(self.cells.drain(first_cell..));
        let first_row = self.rows.len();
        self.add_rows(self.scopes.len() - 1, first_cell, allowance)?;
        self.rows[first_row..].reverse();
        Ok(())
    }

    /// Adds the rows inside a scope, the last first. The record's cells started at `first_cell`.
    fn add_rows(&mut self, scope: usize, first_cell: usize, allowance: &mut Allowance) -> Result<()> {
        let (outer_cells, first_inner) = (self.outer.len(), scope - self.scopes[scope].inner_scopes);
        let inner_before = |scopes: &[Scope], end: usize| {
            (end > first_inner).then(|| (end - 1, end - 1 - scopes[end - 1].inner_scopes))
        };
        // The scope's own cells are those between its inner scopes. They are gathered backwards, and then turned round.
        let (mut own, mut end) = (self.scopes[scope].cells.clone(), scope);
        let read = |cells: Range<usize>| self.unexploded[cells.start - first_cell..cells.end - first_cell].iter().rev();
        while let Some((inner, start)) = inner_before(&self.scopes, end) {
            self.outer.extend(read(self.scopes[inner].cells.end..own.end));
            (own.end, end) = (self.scopes[inner].cells.start, start);
        }
        self.outer.extend(read(own));
        self.outer[outer_cells..].reverse();
        if self.scopes[scope].is_row {
            let hashed = self.outer.iter().map(|(_, cell)| if let Cell::Text(text) = cell { text.len() } else { 0 });
            // The row's offset and draw are two more values.
            allowance.spend((self.outer.len() + 2) * VALUE_BYTES + hashed.sum::<usize>() / HASHED_BYTES_PER_BYTE)?;
            self.cells.extend_from_slice(&self.outer);
            self.end_row(self.cells.len() - self.outer.len());
        }
        end = scope;
        while let Some((inner, start)) = inner_before(&self.scopes, end) {
            self.add_rows(inner, first_cell, allowance)?;
            end = start;
        }
        self.outer.truncate(outer_cells);
        Ok(())
    }

    #[inline]
    pub fn cells_of(&self, row: usize) -> &[(usize, Cell)] {
        &self.cells[self.rows[row].cells.clone()]
    }

    /// What the row was given for this input.
    #[inline]
    pub fn cell(&self, row: usize, input: usize) -> Cell {
        self.cells_of(row).iter().rfind(|(it, _)| *it == input).map_or(Cell::Null, |(_, cell)| *cell)
    }

    /// Whether the row may still be stored.
    pub fn is_alive(&self, row: usize) -> bool {
        !self.rows[row].is_filtered && self.records[self.rows[row].record].rejection.is_none()
    }

    /// Rejects the row's record, unless that has happened already.
    pub fn reject(&mut self, row: usize, rejection: Rejection) {
        let StagedRow { record, is_filtered, .. } = &mut self.rows[row];
        let record = &mut self.records[*record];
        *is_filtered |= self.spares_other_rows;
        if self.spares_other_rows { &mut record.spared_from } else { &mut record.rejection }.get_or_insert(rejection);
    }
}
