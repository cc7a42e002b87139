//! Runs the scan of a user who has a row filter, on copies of that user's own rows. See journal/row-filters.md.
//!
//! Only the row filter is bound to an input. The rows that pass it are copied into a small segment, whose dictionaries
//! and bounds follow from them alone, and all that the user wrote is bound to that copy. So no hidden row can decide
//! what is skipped, what a row may cost, or which error is met. There are two copies: of the columns that the user's
//! conditions read, and then of the other columns in the rows that those select.

use super::{Aggregator, BoundScan, Stats, leading_column};
use crate::{
    Input,
    error::Result,
    select::{STEP_ROWS, Selector, columns_read::ColumnsRead},
};
use baton_types::{TIME, scan::Filter};
use std::ops::Range;

/// What the user wrote, and how far the scan of one input has come with it.
pub(super) struct OwnRows<'a> {
    input: &'a Input,
    conditions: &'a Filter,
    tested: ColumnsRead<'a>,
    output: ColumnsRead<'a>,
    /// How many rows the next copy may have. It shrinks if they turn out to be large or costly.
    most_rows: usize,
}

impl<'a> OwnRows<'a> {
    pub fn new(input: &'a Input, conditions: &'a Filter, output: ColumnsRead<'a>) -> Self {
        Self { input, conditions, tested: ColumnsRead::of_filter(conditions), output, most_rows: STEP_ROWS }
    }

    /// Copies as many of the first or last `rows` as fit `most_bytes`, and at least one. Returns them with their copy.
    fn copy<'r>(
        &self,
        mut rows: &'r [u32],
        columns: &ColumnsRead,
        most_bytes: usize,
        backwards: bool,
    ) -> Result<(&'r [u32], Input)> {
        loop {
            match self.input.segment.copy_rows(self.input.section, rows, |name| columns.has(name), most_bytes)? {
                Some(copy) => return Ok((rows, Input::whole(copy, 0))),
                None => rows = &rows[leading(rows.len(), rows.len() / 2, backwards)],
            }
        }
    }
}

/// The first `count` of `len` positions, or the last.
fn leading(len: usize, count: usize, backwards: bool) -> Range<usize> {
    if backwards { len.saturating_sub(count)..len } else { 0..len.min(count) }
}

impl<'a> Aggregator<'a> {
    /// Takes one step among `rows`, from their start or their end. Returns how many of them it has dealt with.
    pub(super) fn fold_own_rows(
        &mut self,
        bound_scan: &mut BoundScan<'a>,
        rows: Range<usize>,
        backwards: bool,
    ) -> Result<usize> {
        // The user chooses the threshold. Of all columns' bounds, only those of the time are no secret.
        if leading_column(bound_scan.scan).is_some_and(|(name, _)| name == TIME) {
            self.apply_threshold(bound_scan)?;
        }
        if bound_scan.selector.selects_nothing() || self.is_satisfied() {
            return Ok(rows.len());
        }
        let BoundScan { selector, scan, own_rows: Some(own), step, .. } = bound_scan else {
            unreachable!("the scan has a row filter")
        };
        let (examined, before) = (selector.select(rows.clone(), &mut self.batch)?, self.stats);
        let mut visible = Vec::new();
        self.batch.list(&mut visible);
        // The rows that this step deals with, and those of them that are yet to pass the user's conditions.
        let mut taken = &visible[leading(visible.len(), own.most_rows, backwards)];
        let mut passed = Vec::new();
        if own.conditions.is_true() {
            passed.extend(taken);
        } else if !taken.is_empty() {
            let (copied, copy) = own.copy(taken, &own.tested, self.budget.bytes, backwards)?;
            let mut selector = Selector::new(&copy, own.conditions, self.budget)?;
            selector.check_cost(self.memory_bytes)?;
            let tested = leading(copied.len(), selector.step(), backwards);
            selector.select(tested.clone(), &mut self.batch)?;
            self.batch.list(&mut passed);
            passed.iter_mut().for_each(|row| *row = copied[*row as usize]);
            taken = &copied[tested];
        }
        let mut last = if backwards { taken.first() } else { taken.last() };
        if !passed.is_empty() {
            let (copied, copy) = own.copy(&passed, &own.output, self.budget.bytes, backwards)?;
            let mut on_copy = self.bind(scan, Selector::of_all_rows(&copy, self.budget)?)?;
            // A table must not hold the codes of a copy, which ends with this step.
            let added = loop {
                let added = leading(copied.len(), on_copy.step, backwards);
                if self.fold_rows(&mut on_copy, added.clone(), |_, _, _| Ok(()))? {
                    break &copied[added];
                }
            };
            if added.len() < passed.len() {
                last = if backwards { added.first() } else { added.last() };
            }
        }
        self.stats = Stats { selected: self.stats.selected, ..before };
        self.count(selector.section, examined);
        *step = selector.step().min(2 * *step);
        let Some(&last) = last else { return Ok(rows.len()) };
        let position = visible.partition_point(|&row| row < last);
        let done = if backwards { visible.len() - position } else { position + 1 };
        if done == visible.len() {
            own.most_rows = STEP_ROWS.min(own.most_rows.max(2 * done));
            return Ok(rows.len());
        }
        own.most_rows = STEP_ROWS.min(2 * done);
        Ok(if backwards { rows.end - last as usize } else { last as usize + 1 - rows.start })
    }
}
