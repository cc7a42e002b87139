//! Says ahead of time which bytes a scan will read, for whoever fetches them from a disk or from deep storage.
//!
//! It asks an ordinary [`Selector`], so whatever prunes a scan also spares its reads.

use super::{STEP_ROWS, Selector, batch::Batch, batch::Picked, columns_read::ColumnsRead, predicate::Predicate};
use crate::error::Result;
use baton_segment::BLOCK;
use baton_types::work_budget;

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
