//! Decides whether a part of a user's scan may read some of that user's rows where they are.
//!
//! It measures those rows' values even if no value in the file is long. Otherwise a scan's time would tell whether a hidden
//! one is.

use super::row_set::RowSet;
use crate::{
    error::Result,
    select::{
        batch::{Batch, compress},
        columns_read::ColumnsRead,
        cost::StepBudget,
        price::{Price, SHORT_BYTES, longest_of},
    },
};
use baton_segment::{Column, Mask, Section};
use baton_types::work_budget;

/// Clearing this many bits costs less than measuring one value.
const BITS_PER_ROW: usize = 1_024;

/// A part of a scan that has a [`Price`]. It may read the rows whose values are as short as that allows for.
pub(super) struct InPlace<'a> {
    pub price: Price,
    /// The most rows that a step may have: a power of two.
    pub most_rows: usize,
    /// The coded columns in which some of the user's rows may still have a long value.
    columns: Vec<Measured<'a>>,
}

struct Measured<'a> {
    column: &'a Column,
    /// A bit for every code that is known to be short. It stays empty until enough rows have come to make it worthwhile.
    known: Vec<u32>,
    rows_seen: usize,
}

impl<'a> InPlace<'a> {
    pub fn new(price: Price, budget: StepBudget, section: &'a Section, read: &ColumnsRead) -> Result<Self> {
        let mut columns = Vec::new();
        for (name, _) in section.columns().filter(|(name, kind)| kind.is_coded() && read.has(name)) {
            let column = section.column(name)?.expect("it is listed");
            columns.push(Measured { column, known: Vec::new(), rows_seen: 0 });
        }
        Ok(Self { price, most_rows: 1 << price.cost.rows_within(budget).ilog2(), columns })
    }

    /// Whether these rows have only short values.
    pub fn admits(&mut self, rows: &RowSet, batch: &mut Batch) -> Result<bool> {
        self.are_within(self.price.longest, rows, batch)
    }

    /// Whether these rows are short by any price. They must be all the rows that it will be asked about, and the first.
    pub fn are_all_short(&mut self, rows: &RowSet, batch: &mut Batch) -> Result<bool> {
        let are_short = self.are_within(SHORT_BYTES, rows, batch)?;
        if are_short {
            self.columns.clear();
        }
        Ok(are_short)
    }

    fn are_within(&mut self, longest: usize, rows: &RowSet, batch: &mut Batch) -> Result<bool> {
        if self.columns.is_empty() {
            return Ok(true);
        }
        let (mut codes, mut new) = (Vec::new(), Vec::new());
        batch.select(rows.blocks());
        while batch.advance() {
            for measured in &mut self.columns {
                batch.codes(measured.column, 0, &mut codes);
                compress(&codes, &measured.unknown(&codes), &mut new);
                new.dedup();
                work_budget::spend(codes.len() + new.len())?;
                if measured.column.dictionary().has_longer(&mut new, longest_of(measured.column.kind(), longest)) {
                    return Ok(false);
                }
                if !measured.known.is_empty() {
                    new.iter().for_each(|&code| measured.known[code as usize / 32] |= 1 << (code % 32));
                }
            }
        }
        Ok(true)
    }
}

impl Measured<'_> {
    /// The positions of the codes that are not known to be short.
    fn unknown(&mut self, codes: &[u32]) -> Mask {
        self.rows_seen += codes.len();
        let last_word = self.column.dictionary().len() / 32;
        if 32 * last_word > self.rows_seen * BITS_PER_ROW {
            return Mask::first(codes.len());
        }
        self.known.resize(last_word + 1, 0);
        Mask::first(codes.len()).without(&Mask::of_bits(&self.known, codes))
    }
}
