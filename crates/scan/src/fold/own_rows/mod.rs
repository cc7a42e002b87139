//! Runs the scan of a user who has a row filter, so that no hidden row decides what is skipped, what a row may cost, or
//! which error is met. See journal/tenants.md. Any other scan runs so if it would cost too much for a file's longest values.
//!
//! A step has three stages. The selector finds the rows that pass the row filter and the user's simple conditions. The
//! other conditions are applied to those, and what is left is aggregated. Each of the last two runs [in place](in_place),
//! on [shared](Columns::Shared) columns, if it is cheap and the rows' values are short. Otherwise it runs on [copies].
//!
//! Which rows share a step or a batch decides which error comes first, and the last digits of a sum. So each has a number
//! of the user's own rows, however many hidden ones lie between them: in a sorted file, that would tell of their values.

mod copies;
mod in_place;
mod row_set;

use super::{Aggregator, BoundScan, Outputs, leading_column};
use crate::{
    Input,
    error::Result,
    select::{
        Columns, STEP_ROWS, Selector,
        batch::{Batch, Picked},
        columns_read::ColumnsRead,
        cost::{RowCost, StepBudget},
        predicate::Predicate,
        price::{Price, SHORT_BYTES},
    },
};
use baton_segment::BLOCK;
use baton_types::scan::{Expr, Filter, Output, Scan};
use in_place::InPlace;
use row_set::RowSet;
use std::ops::Range;

/// What the user wrote, and how far the scan of one input has come with it.
pub(super) struct OwnRows<'a> {
    input: &'a Input,
    scan: &'a Scan,
    conditions: &'a Filter,
    /// Those of the conditions that the selector does not apply.
    remaining: Vec<&'a Filter>,
    /// They are made once a row has been found, so that their columns are not even opened before that.
    stages: Option<Stages<'a>>,
    /// How many rows the next step may have. It doubles, unless they turn out to be large or costly.
    pub most_rows: usize,
    /// How many of the rows that are left have been searched, and those of them that the selector has passed.
    searched: usize,
    found: RowSet,
}

/// The columns that the last two stages read, and how each can run in place.
struct Stages<'a> {
    tested: ColumnsRead<'a>,
    test: Option<(InPlace<'a>, Predicate<'a>, RowCost)>,
    aggregated: ColumnsRead<'a>,
    aggregation: Option<InPlace<'a>>,
}

impl<'a> Stages<'a> {
    fn in_place(&self) -> impl Iterator<Item = &InPlace<'a>> {
        self.test.iter().map(|(it, ..)| it).chain(&self.aggregation)
    }

    fn most_rows(&self) -> usize {
        self.in_place().fold(STEP_ROWS, |most, it| most.min(it.most_rows))
    }
}

impl<'a> OwnRows<'a> {
    /// `selector` has the scan's row filter.
    pub fn new(input: &'a Input, scan: &'a Scan, conditions: &'a Filter, selector: &mut Selector<'a>) -> Result<Self> {
        let remaining = selector.take_simple(conditions)?;
        if !remaining.is_empty() {
            selector.will_read(|| ColumnsRead::of_filter(conditions));
        }
        let (searched, found) = Default::default();
        Ok(Self { input, scan, conditions, remaining, stages: None, most_rows: BLOCK, searched, found })
    }

    pub fn held_bytes(&self, budget: StepBudget) -> usize {
        let Some(stages) = &self.stages else { return 0 };
        let tables = stages.test.iter().map(|(.., cost)| cost.held_bytes(budget));
        tables.chain(stages.in_place().map(|it| it.price.cost.held_bytes(budget))).sum()
    }

    fn add_tests(&self, price: &mut Price) -> Option<()> {
        self.remaining.iter().try_for_each(|condition| price.add_filter(condition))
    }

    fn add_output(&self, price: &mut Price) -> Option<()> {
        price.add_output(&self.scan.output, self.input.section().ok()?.summary().is_some())
    }

    fn stages(&mut self, budget: StepBudget) -> Result<&mut Stages<'a>> {
        if self.stages.is_none() {
            // Steps must be the same on a caller's thread, whose budget has less time.
            let (section, budget) = (self.input.section()?, StepBudget::of(budget.bytes));
            let (tested, aggregated) =
                (ColumnsRead::of_filter(self.conditions), ColumnsRead::of_output(&self.scan.output));
            let mut test = None;
            if let Some(price) = Price::within(budget, |it| self.add_tests(it)).filter(|_| !self.remaining.is_empty()) {
                let each = self.remaining.iter().map(|it| Predicate::bind(it, Columns::Shared(section)));
                let (mut predicate, mut cost) = (Predicate::all(each)?, RowCost::of_shared(budget));
                predicate.add_cost(&mut cost);
                let mut read = ColumnsRead::default();
                self.remaining.iter().for_each(|it| read.add_filter(it));
                test = Some((InPlace::new(price, budget, section, &read)?, predicate, cost));
            }
            let price = Price::within(budget, |it| self.add_output(it));
            let aggregation = price.map(|price| InPlace::new(price, budget, section, &aggregated)).transpose()?;
            self.stages = Some(Stages { tested, test, aggregated, aggregation });
        }
        Ok(self.stages.as_mut().expect("just made"))
    }
}

impl<'a> Aggregator<'a> {
    /// Adds all rows of an input and returns true, if that is sure to fit this aggregator's budget for one step. Otherwise
    /// it adds none. The caller must know that selecting them is quick.
    pub(super) fn fold_all_own_rows(&mut self, bound_scan: &mut BoundScan<'a>, own: &mut OwnRows<'a>) -> Result<bool> {
        let (section, before) = (bound_scan.selector.section, self.stats);
        // Lanes may read the inputs in another order, and would then compute other rows. They cannot resume a sieve.
        let can_fail = matches!(&own.scan.output, Output::Rows(values) if values.iter().any(Expr::can_fail));
        if can_fail && leading_column(own.scan).is_some() || own.scan.sieve.is_some() {
            return Ok(false);
        }
        self.apply_threshold(bound_scan)?;
        let mut rows = 0..section.rows();
        self.search(&mut bound_scan.selector, own, &rows, rows.len(), false)?;
        if own.found.is_empty() {
            return Ok(true);
        }
        let price = Price::at(SHORT_BYTES, |it| own.add_tests(it).and(own.add_output(it)));
        let nanos = price.map_or(usize::MAX, |it| it.cost.nanos.saturating_mul(own.found.len()));
        let has_tests = !own.remaining.is_empty();
        own.stages(self.budget)?;
        let Stages { test, aggregation, .. } = own.stages.as_mut().expect("just made");
        let mut is_short = |stage: Option<&mut InPlace>| match stage {
            Some(stage) => stage.are_all_short(&own.found, &mut self.batch),
            None => Ok(false),
        };
        if nanos > self.budget.nanos
            || has_tests && !is_short(test.as_mut().map(|(it, ..)| it))?
            || !is_short(aggregation.as_mut())?
        {
            self.stats = before;
            return Ok(false);
        }
        self.worst_nanos += nanos;
        while !rows.is_empty() {
            rows.start += self.fold_own_rows(bound_scan, own, rows.clone(), false)?;
        }
        Ok(true)
    }

    /// Takes one step among `rows`, from their start or their end. Returns how many of them it has dealt with. They must be
    /// all the rows that are left of a claim.
    pub(super) fn fold_own_rows(
        &mut self,
        bound_scan: &mut BoundScan<'a>,
        own: &mut OwnRows<'a>,
        rows: Range<usize>,
        backwards: bool,
    ) -> Result<usize> {
        if self.apply_threshold(bound_scan)? {
            // How far the search has run ahead depends on the hidden rows.
            (own.searched, own.found) = Default::default();
        }
        if bound_scan.selector.selects_nothing() || self.is_satisfied() {
            return Ok(rows.len());
        }
        let lacks_rows = |own: &OwnRows| own.found.len() < own.most_rows && own.searched < rows.len();
        let (step, mut examined) = (bound_scan.selector.step(), 0);
        while lacks_rows(own) && examined < step {
            examined += self.search(&mut bound_scan.selector, own, &rows, step, backwards)?.max(BLOCK);
        }
        if !lacks_rows(own) && !own.found.is_empty() {
            let most_rows = own.most_rows.min(own.stages(self.budget)?.most_rows());
            let mut taken = own.found.take_leading(most_rows, backwards);
            bound_scan.selector.note_read(taken.blocks())?;
            let done = self.test_and_add(bound_scan, own, &taken, backwards)?;
            taken.take_leading(done, backwards);
            own.found.extend(taken, !backwards);
            own.most_rows = STEP_ROWS.min(2 * done);
        }
        let dealt_with = match own.found.leading_row(backwards) {
            None => own.searched,
            Some(next) if backwards => rows.end - 1 - next,
            Some(next) => next - rows.start,
        };
        own.searched -= dealt_with;
        Ok(dealt_with)
    }

    /// Searches the next `count` of `rows`, and returns how many it had to examine.
    fn search(
        &mut self,
        selector: &mut Selector,
        own: &mut OwnRows,
        rows: &Range<usize>,
        count: usize,
        backwards: bool,
    ) -> Result<usize> {
        // It stops at a multiple of `count`, so that no block is read twice.
        let (from, to) = (rows.start + own.searched, rows.end - own.searched);
        let next = match backwards {
            true => rows.start.max((to - 1) / count * count)..to,
            false => from..rows.end.min((from + 1).next_multiple_of(count)),
        };
        own.searched += next.len();
        let (picked, examined) = selector.pick(next, &mut self.batch)?;
        own.found.extend(RowSet::of(picked.to_vec()), backwards);
        self.count(selector.section, examined);
        Ok(examined.rows as usize)
    }

    /// Runs the last two stages on the first or last of some rows, and returns on how many: at least one.
    fn test_and_add(
        &mut self,
        bound_scan: &mut BoundScan<'a>,
        own: &mut OwnRows<'a>,
        rows: &RowSet,
        backwards: bool,
    ) -> Result<usize> {
        let (input, conditions, has_tests) = (own.input, own.conditions, !own.remaining.is_empty());
        let Stages { tested, test, aggregated, aggregation } = own.stages(self.budget)?;
        let (mut done, mut passed) = (rows.len(), None);
        if let Some((in_place, predicate, _)) = test
            && in_place.admits(rows, &mut self.batch)?
        {
            let mut blocks = rows.blocks().to_vec();
            predicate.narrow(&mut blocks)?;
            passed = Some(RowSet::of(blocks));
        } else if has_tests {
            let tested = self.test_copy(input, conditions, tested, rows, backwards)?;
            (done, passed) = (tested.0, Some(tested.1));
        }
        let passed = passed.as_ref().unwrap_or(rows);
        if passed.is_empty() {
            return Ok(done);
        }
        if let Some(in_place) = aggregation
            && in_place.admits(passed, &mut self.batch)?
        {
            return self.add_in_place(bound_scan, passed).map(|()| done);
        }
        Ok(match self.add_copy(input, bound_scan, aggregated, passed, backwards)? {
            None => done,
            Some(next) if backwards => rows.len() - rows.list().partition_point(|&row| row <= next),
            Some(next) => rows.list().partition_point(|&row| row < next),
        })
    }

    fn add_in_place(&mut self, bound_scan: &mut BoundScan<'a>, rows: &RowSet) -> Result<()> {
        let columns = Columns::Shared(bound_scan.selector.section);
        if bound_scan.outputs.is_none() {
            bound_scan.output_cost = RowCost::of_shared(self.budget);
            let outputs = bound_scan.outputs.insert(Outputs::bind(bound_scan.scan, columns)?);
            outputs.add_cost(bound_scan.scan, columns, &mut bound_scan.output_cost)?;
        }
        self.batch.select(&rows.in_full_batches());
        self.add_selected(bound_scan, columns)
    }
}

/// Deals the selected rows out into full batches again, once a sieve has dropped some.
pub(super) fn fill_batches(batch: &mut Batch) {
    let mut rows = Vec::new();
    batch.list(&mut rows);
    batch.select(&RowSet::of(Picked::of_rows(&rows)).in_full_batches());
}
