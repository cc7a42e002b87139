//! Says ahead of time which bytes a scan will read, for whoever fetches them from a disk or from deep storage.
//!
//! It asks an ordinary [`Selector`], so whatever prunes a scan also spares its reads.

use super::{
    Input, STEP_ROWS, Selector,
    batch::{Batch, Picked},
    columns_read::ColumnsRead,
    cost::StepBudget,
    predicate::Predicate,
};
use crate::{error::Result, summary};
use baton_segment::BLOCK;
use baton_types::{
    scan::{Expr, Filter, Scan},
    work_budget,
};
use std::collections::BTreeSet;

/// What pruning one input may take, in the steps of [`work_budget`], since nothing can cancel it.
const STEPS_TO_PRUNE: u64 = 64 << 20;

/// The columns that a scan needs of one input, by their names in its section.
pub struct NeededColumns {
    pub all: BTreeSet<String>,
    /// Those that [`needed_blocks`] opens.
    pub to_prune: BTreeSet<String>,
    /// Those in which every selected row must have one of some values, so that an index would help.
    pub searched: BTreeSet<String>,
}

/// Finds them from the section's footer alone.
pub fn needed_columns(scan: &Scan, mut input: Input) -> Result<NeededColumns> {
    summary::prepare(scan, std::slice::from_mut(&mut input));
    let (section, filter) = (input.section()?, input.scan(scan)?.filter.prunable());
    let names = |columns: ColumnsRead| columns.names_in(section).map(str::to_owned).collect();
    let searched = filter.conjuncts().into_iter().filter_map(|condition| match condition {
        Filter::In(Expr::Column(column), _) => Some(column.name.clone()),
        _ => None,
    });
    Ok(NeededColumns {
        all: names(ColumnsRead::of_scan(&input, scan)),
        to_prune: names(ColumnsRead::to_select(&input, filter)),
        searched: searched.collect(),
    })
}

/// The blocks that may have a row which the scan selects, ascending. The input may be an [outline](baton_segment::Excerpt::outline).
/// A filter that is too costly here, or that fails, prunes nothing.
pub fn needed_blocks(scan: &Scan, mut input: Input) -> Result<Vec<usize>> {
    summary::prepare(scan, std::slice::from_mut(&mut input));
    let (filter, budget) = (input.scan(scan)?.filter.prunable(), StepBudget::of(0));
    match work_budget::within(STEPS_TO_PRUNE, || {
        Selector::new(&input, filter, budget).map(|mut it| it.blocks_to_test())
    }) {
        Ok(Ok(blocks)) => Ok(blocks),
        _ => Ok(Selector::of_all_rows(&Input { hidden: Vec::new(), ..input.clone() }, budget)?.blocks_to_test()),
    }
}

impl<'a> Selector<'a> {
    /// The blocks that it may test, ascending. This reads directories and indexes, but no block.
    pub fn blocks_to_test(&mut self) -> Vec<usize> {
        if self.listings.is_empty() {
            return self.candidates(0..self.section.blocks()).collect();
        }
        let (rows, step, mut blocks) = (self.section.rows(), self.step().max(BLOCK), Vec::new());
        for start in (0..rows).step_by(step) {
            self.list_rows(start..rows.min(start + step));
            blocks.extend(
                self.listed
                    .chunk_by(|a, b| *a as usize / BLOCK == *b as usize / BLOCK)
                    .map(|it| it[0] as usize / BLOCK),
            );
        }
        blocks
    }

    /// The mapped bytes that testing these blocks reads and checks.
    pub fn bytes_to_test(&self, blocks: &[usize]) -> Vec<&'a [u8]> {
        let is_settled = matches!(self.predicate, Predicate::Always(true)) && !self.listings.is_empty();
        let reads = self.reads.as_ref().filter(|_| !is_settled || self.has_row_filter);
        reads.map_or_else(Vec::new, |reads| reads.tested.bytes_to_read(self.section, blocks))
    }

    /// The columns that the caller [will read](Self::will_read), if the section is mapped.
    pub fn columns_of_caller(&self) -> Option<&ColumnsRead<'a>> {
        self.reads.as_ref().map(|reads| &reads.selected.columns)
    }

    /// The mapped bytes that the caller reads and checks in these blocks, as far as its columns are open.
    pub fn bytes_of_caller(&self, blocks: &[usize]) -> Vec<&'a [u8]> {
        self.reads.as_ref().map_or_else(Vec::new, |reads| reads.selected.bytes_to_read(self.section, blocks))
    }

    /// Whether it leaves out some rows, and is cheap enough to be run once more for the sake of reading less.
    pub fn is_worth_rehearsing(&self) -> bool {
        (self.has_row_filter || !self.selects_all()) && self.step() >= STEP_ROWS / 8
    }

    /// The rows that it selects. They have not been checked for rot, so they must decide nothing but what is fetched.
    pub fn rehearse(&mut self) -> Result<Vec<Picked>> {
        let (rows, step) = (self.section.rows(), self.step());
        let (mut all, mut batch, reads) = (Vec::new(), Batch::default(), self.reads.take());
        for start in (0..rows).step_by(step) {
            let (picked, examined) = self.pick(start..rows.min(start + step), &mut batch)?;
            all.extend_from_slice(picked);
            work_budget::spend(examined.rows as usize * self.cost.nanos)?;
        }
        self.reads = reads;
        Ok(all)
    }
}
