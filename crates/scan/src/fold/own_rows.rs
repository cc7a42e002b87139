//! Runs the scan of a user who has a row filter, on copies of that user's own rows. See journal/row-filters.md.
//!
//! Only the row filter is bound to an input. The rows that pass it are copied into a small segment, whose dictionaries
//! and bounds follow from them alone, and all that the user wrote is bound to that copy. So no hidden row can decide
//! what is skipped, what a row may cost, or which error is met. There are two copies: of the columns that the user's
//! conditions read, and then of the other columns in the rows that those select.
//!
//! Which rows share a copy decides what they may cost and which error comes first. So a copy has a number of the user's
//! own rows, however many hidden ones lie between them: in a sorted file, that would tell of their values.

use super::{Aggregator, BoundScan, Stats, leading_column};
use crate::{
    Input,
    error::Result,
    select::{STEP_ROWS, Selector, columns_read::ColumnsRead, cost::with_metered_nanos},
};
use baton_segment::BLOCK;
use baton_types::{
    TIME,
    scan::{Filter, Scan},
};
use std::ops::Range;

/// A step goes on with further rows of a copy until it has taken its budget divided by this.
const GO_ON_SHARE: usize = 4;
/// About what it costs to test or add any rows, however few.
const FOLD_NANOS: usize = 2_000;

/// What the user wrote, and how far the scan of one input has come with it.
pub(super) struct OwnRows<'a> {
    input: &'a Input,
    conditions: &'a Filter,
    tested: ColumnsRead<'a>,
    output: ColumnsRead<'a>,
    /// How many rows the next copy may have. It doubles, unless they turn out to be large or costly.
    pub most_rows: usize,
    /// How many of the rows that are left have been searched for the next copy, and those that passed the row filter.
    searched: usize,
    found: Vec<u32>,
}

impl<'a> OwnRows<'a> {
    pub fn new(input: &'a Input, conditions: &'a Filter, output: ColumnsRead<'a>) -> Self {
        let tested = ColumnsRead::of_filter(conditions);
        Self { input, conditions, tested, output, most_rows: BLOCK, searched: 0, found: Vec::new() }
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
    /// Takes one step among `rows`, from their start or their end. Returns how many of them it has dealt with. They must be
    /// all the rows that are left of a claim.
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
        let BoundScan { selector, scan, own_rows: Some(own), .. } = bound_scan else {
            unreachable!("the scan has a row filter")
        };
        let searched = own.searched..rows.len().min(own.searched + selector.step());
        let next = match backwards {
            true => rows.end - searched.end..rows.end - searched.start,
            false => rows.start + searched.start..rows.start + searched.end,
        };
        let examined = selector.select(next, &mut self.batch)?;
        self.count(selector.section, examined);
        let known = own.found.len();
        self.batch.list(&mut own.found);
        own.found.rotate_left(if backwards { known } else { 0 });
        if own.found.is_empty() {
            return Ok(searched.end);
        }
        if own.found.len() < own.most_rows && searched.end < rows.len() {
            own.searched = searched.end;
            return Ok(0);
        }
        own.searched = 0;
        let (visible, before) = (std::mem::take(&mut own.found), self.stats);
        // The rows that this step deals with, and those of them that are yet to pass the user's conditions.
        let mut taken = &visible[leading(visible.len(), own.most_rows, backwards)];
        let mut passed = Vec::new();
        if own.conditions.is_true() {
            passed.extend(taken);
        } else {
            let (copied, copy) = own.copy(taken, &own.tested, self.budget.bytes, backwards)?;
            let mut selector = Selector::new(&copy, own.conditions, self.budget)?;
            selector.check_cost(self.memory_bytes)?;
            let tested = self.while_cheap(copied.len(), backwards, |this, next_rows| {
                let next = next_rows(selector.step());
                selector.select(next.clone(), &mut this.batch)?;
                this.batch.list(&mut passed);
                Ok((next.len(), selector.cost.unmetered_nanos()))
            })?;
            passed.sort_unstable();
            passed.iter_mut().for_each(|row| *row = copied[*row as usize]);
            taken = &copied[tested];
        }
        let mut last = if backwards { taken.first() } else { taken.last() };
        if !passed.is_empty() {
            let (copied, copy) = own.copy(&passed, &own.output, self.budget.bytes, backwards)?;
            let added = &copied[self.fold_copy(scan, &copy, copied.len(), backwards)?];
            if added.len() < passed.len() {
                last = if backwards { added.first() } else { added.last() };
            }
        }
        self.stats = Stats { selected: self.stats.selected, ..before };
        selector.note_read(taken);
        let last = *last.expect("a step takes a row at least");
        let position = visible.partition_point(|&row| row < last);
        let done = if backwards { visible.len() - position } else { position + 1 };
        own.most_rows = STEP_ROWS.min(2 * done);
        Ok(match (done == visible.len(), backwards) {
            (true, _) => searched.end,
            (false, true) => rows.end - last as usize,
            (false, false) => last as usize + 1 - rows.start,
        })
    }

    /// Adds the first or last of a copy's `rows`, and returns which.
    fn fold_copy(&mut self, scan: &'a Scan, copy: &Input, rows: usize, backwards: bool) -> Result<Range<usize>> {
        let mut on_copy = self.bind(scan, Selector::of_all_rows(copy, self.budget)?)?;
        self.while_cheap(rows, backwards, |this, next_rows| {
            let next = next_rows(on_copy.step);
            // A table must not hold the codes of a copy, which ends with this step.
            let is_added = this.fold_rows(&mut on_copy, next.clone(), |_, _, _| Ok(()))?;
            Ok((if is_added { next.len() } else { 0 }, on_copy.output_cost.unmetered_nanos()))
        })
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
