//! Runs what a user wrote on a copy of some of that user's rows. See journal/row-filters.md.
//!
//! The copy is a small segment, whose dictionaries and bounds follow from those rows alone. So the ordinary code can bind,
//! price and refuse anything there. But it costs many times what reading the rows in place does.

use super::row_set::RowSet;
use crate::{
    Input,
    error::Result,
    fold::{Aggregator, BoundScan, Outputs, Stats},
    select::{Selector, batch::Picked, columns_read::ColumnsRead, cost::with_metered_nanos},
};
use baton_types::scan::Filter;
use std::ops::Range;

/// A step goes on with further rows of a copy until it has taken its budget divided by this.
const GO_ON_SHARE: usize = 4;
/// About what it costs to test or add any rows, however few.
const FOLD_NANOS: usize = 2_000;

/// The first `count` of `len` positions, or the last.
fn leading(len: usize, count: usize, backwards: bool) -> Range<usize> {
    if backwards { len.saturating_sub(count)..len } else { 0..len.min(count) }
}

impl<'a> Aggregator<'a> {
    /// Copies as many of the first or last `rows` as fit a step, and at least one. Returns them with their copy.
    fn copy<'r>(
        &self,
        input: &Input,
        mut rows: &'r [u32],
        columns: &ColumnsRead,
        backwards: bool,
    ) -> Result<(&'r [u32], Input)> {
        loop {
            match input.segment.copy_rows(input.section, rows, |name| columns.has(name), self.budget.bytes)? {
                Some(copy) => return Ok((rows, Input::whole(copy, 0))),
                None => rows = &rows[leading(rows.len(), rows.len() / 2, backwards)],
            }
        }
    }

    /// Tests the first or last of some rows. Returns how many it has tested, and those that have passed.
    pub(super) fn test_copy(
        &mut self,
        input: &Input,
        conditions: &Filter,
        columns: &ColumnsRead,
        rows: &RowSet,
        backwards: bool,
    ) -> Result<(usize, RowSet)> {
        let (rows, mut passed) = (rows.list(), Vec::new());
        let (copied, copy) = self.copy(input, &rows, columns, backwards)?;
        let mut selector = Selector::new(&copy, conditions, self.budget)?;
        selector.check_cost(self.memory_bytes)?;
        let tested = self.while_cheap(copied.len(), backwards, |this, next_rows| {
            let next = next_rows(selector.step());
            selector.select(next.clone(), &mut this.batch)?;
            this.batch.list(&mut passed);
            Ok((next.len(), selector.cost.unmetered_nanos()))
        })?;
        passed.sort_unstable();
        passed.iter_mut().for_each(|row| *row = copied[*row as usize]);
        Ok((tested.len(), RowSet::of(Picked::of_rows(&passed))))
    }

    /// Adds the first or last of some rows to the partial. If it leaves any, it returns the next of them.
    pub(super) fn add_copy(
        &mut self,
        input: &Input,
        in_place: &mut BoundScan<'a>,
        columns: &ColumnsRead,
        rows: &RowSet,
        backwards: bool,
    ) -> Result<Option<u32>> {
        let (rows, before) = (rows.list(), self.stats);
        let (copied, copy) = self.copy(input, &rows, columns, backwards)?;
        let mut on_copy = self.bind(in_place.scan, Selector::of_all_rows(&copy, self.budget)?)?;
        let added = self.while_cheap(copied.len(), backwards, |this, next_rows| {
            let next = next_rows(on_copy.step);
            // A table must not hold the codes of a copy, which ends with this step.
            let is_added = this.fold_rows(&mut on_copy, next.clone(), |_, _, _| Ok(()))?;
            Ok((if is_added { next.len() } else { 0 }, on_copy.output_cost.unmetered_nanos()))
        })?;
        if self.partitioner.is_some() {
            // The table may have been written out.
            in_place.outputs.iter_mut().for_each(Outputs::forget_ids);
        }
        self.stats = Stats { selected: self.stats.selected, ..before };
        let left = &rows[leading(rows.len(), rows.len() - added.len(), !backwards)];
        Ok(if backwards { left.last() } else { left.first() }.copied())
    }

    /// Deals with the first or last of a copy's `rows`, and returns which. Copying and binding cost far more than a cheap
    /// row. So if the worst case allows only a few rows at a time, it goes on for as long as they turn out to be cheap.
    ///
    /// `deal` is given a way to ask for up to so many next rows. It returns how many it has dealt with, and the part of
    /// a row's worst case that is not metered.
    fn while_cheap(
        &mut self,
        rows: usize,
        backwards: bool,
        mut deal: impl FnMut(&mut Self, &dyn Fn(usize) -> Range<usize>) -> Result<(usize, usize)>,
    ) -> Result<Range<usize>> {
        let (mut done, mut nanos, most_bytes) = (0, 0, self.partial_bytes() + self.budget.bytes / GO_ON_SHARE);
        while done == 0 || done < rows && nanos < self.budget.nanos / GO_ON_SHARE && self.partial_bytes() < most_bytes {
            let next_rows = |most| {
                let next = leading(rows - done, most, backwards);
                if backwards { next } else { done..done + next.end }
            };
            let (dealt, metered) = with_metered_nanos(|| deal(self, &next_rows));
            let (count, unmetered) = dealt?;
            done += count;
            nanos = count.saturating_mul(unmetered).saturating_add(metered).saturating_add(nanos + FOLD_NANOS);
        }
        Ok(leading(rows, done, backwards))
    }
}
