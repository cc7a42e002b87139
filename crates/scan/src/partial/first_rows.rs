//! The state of [`Function::FirstRow`](baton_types::scan::Function::FirstRow). See journal/funnels.md.
//!
//! Rows are appended a batch at a time, and each group points at its best. So no group allocates, whatever strings it has. The rows
//! that have lost are dropped from time to time.

use super::totals::Targets;
use crate::{
    codec::{Malformed, Reader, Writer},
    vector::{Cell, Vector},
};
use baton_types::scan::{Direction, Expr, RowOrder};

const NO_ROW: u32 = u32::MAX;
/// The strings of rows that have lost may take this much, besides as much as those of the others.
const SPARE_TEXT_BYTES: usize = 1 << 20;

/// The first row of each group.
#[derive(Clone, Debug)]
pub(super) struct FirstRows {
    directions: Vec<Direction>,
    /// There is at least one.
    columns: Vec<Vector>,
    /// Each group's row among the columns, or [`NO_ROW`].
    best: Vec<u32>,
    /// The bytes of all strings when the rows that had lost were last dropped.
    kept_text_bytes: usize,
}

impl FirstRows {
    pub fn new(RowOrder { values, directions }: &RowOrder) -> Self {
        let columns = values.iter().map(|it| Vector::new(it.kind())).collect();
        Self { directions: directions.clone(), columns, best: Vec::new(), kept_text_bytes: 0 }
    }

    pub fn grow(&mut self, groups: usize) {
        self.best.resize(groups, NO_ROW);
    }

    pub fn add(&mut self, targets: Targets, columns: &[Vector]) {
        let first = self.append(columns);
        targets.for_each(
            #[inline(always)]
            |row, group| self.offer(group, first + row as u32),
        );
        self.drop_losers();
    }

    pub fn merge(&mut self, other: &Self, targets: &[u32]) {
        let first = self.append(&other.columns);
        for (&row, &group) in other.best.iter().zip(targets).filter(|(row, _)| **row != NO_ROW) {
            self.offer(group, first + row);
        }
        self.drop_losers();
    }

    /// Returns the place of the first new row.
    fn append(&mut self, columns: &[Vector]) -> u32 {
        let first = self.columns[0].len();
        assert!(first + columns[0].len() < NO_ROW as usize, "memory runs out long before");
        self.columns.iter_mut().zip(columns).for_each(|(mine, theirs)| mine.append(theirs));
        first as u32
    }

    #[inline(always)]
    fn offer(&mut self, group: u32, row: u32) {
        let best = self.best[group as usize];
        self.best[group as usize] = if best == NO_ROW || self.precedes(row, best) { row } else { best };
    }

    #[inline(always)]
    fn precedes(&self, row: u32, other: u32) -> bool {
        let lead = &self.columns[0];
        let (word, others_word) = (lead.words[row as usize], lead.words[other as usize]);
        if !lead.is_text && lead.nulls.is_empty() && word != others_word {
            return (word > others_word) == self.directions[0].descending;
        }
        self.precedes_by_all_columns(row, other)
    }

    fn precedes_by_all_columns(&self, row: u32, other: u32) -> bool {
        let compare = |(column, it): (&Vector, &Direction)| column.compare(row, other, it.descending, it.nulls_first);
        self.columns.iter().zip(&self.directions).map(compare).find(|it| it.is_ne()).is_some_and(|it| it.is_lt())
    }

    fn text_bytes(&self) -> usize {
        self.columns.iter().map(|it| it.bytes.len()).sum()
    }

    /// Does nothing until they may be most of the memory, so that it takes constant time for each row.
    fn drop_losers(&mut self) {
        let (rows, groups) = (self.columns[0].len(), self.best.len());
        if rows <= 3 * groups && self.text_bytes() <= 2 * self.kept_text_bytes + SPARE_TEXT_BYTES.max(32 * groups) {
            return;
        }
        let mut winners = Vec::with_capacity(groups);
        for row in self.best.iter_mut().filter(|row| **row != NO_ROW) {
            winners.push(std::mem::replace(row, winners.len() as u32));
        }
        self.columns.iter_mut().for_each(|column| *column = column.take(winners.iter().copied()));
        self.kept_text_bytes = self.text_bytes();
    }

    pub fn finish(&self, column: usize, groups: impl Iterator<Item = u32>, out: &mut Vector) {
        let column = &self.columns[column];
        for row in groups.map(|group| self.best[group as usize]) {
            out.push(if row == NO_ROW { Cell::Null } else { column.get(row as usize) });
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.best.capacity() * size_of::<u32>() + self.columns.iter().map(Vector::heap_bytes).sum::<usize>()
    }

    pub fn write(&self, to: &mut Writer) {
        self.write_rows(self.best.clone(), to);
    }

    pub fn write_groups(&self, groups: &[u32], to: &mut Writer) {
        self.write_rows(groups.iter().map(|&group| self.best[group as usize]).collect(), to);
    }

    /// Writes the places of the groups without a row, and then the others' rows.
    fn write_rows(&self, mut rows: Vec<u32>, to: &mut Writer) {
        let empty: Vec<u32> = (0..rows.len() as u32).filter(|&place| rows[place as usize] == NO_ROW).collect();
        to.words_at(&empty, i64::from);
        rows.retain(|&row| row != NO_ROW);
        self.columns.iter().for_each(|column| column.take(rows.iter().copied()).write(to));
    }

    /// Fills an empty state.
    pub fn read(&mut self, values: &[Expr], groups: usize, from: &mut Reader) -> Result<(), Malformed> {
        self.best = vec![0; groups];
        for place in from.words()? {
            *self.best.get_mut(place as usize).ok_or(Malformed)? = NO_ROW;
        }
        let mut rows = 0;
        for row in self.best.iter_mut().filter(|row| **row != NO_ROW) {
            *row = rows;
            rows += 1;
        }
        self.columns = values.iter().map(|it| Vector::read(it.kind(), from)).collect::<Result<_, _>>()?;
        self.kept_text_bytes = self.text_bytes();
        Malformed::unless(self.columns.iter().all(|column| column.len() == rows as usize))
    }
}
