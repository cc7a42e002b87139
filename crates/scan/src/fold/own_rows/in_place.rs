//! Decides whether a part of a user's scan may read some of that user's rows where they are.

use super::row_set::RowSet;
use crate::{
    error::Result,
    select::{
        batch::Batch,
        columns_read::ColumnsRead,
        cost::StepBudget,
        price::{Price, SHORT_BYTES, longest_of},
    },
};
use baton_segment::{Column, Section, split_at_ends};

/// A part of a scan that has a [`Price`]. It may read the rows whose values are as short as that allows for.
pub(super) struct InPlace<'a> {
    price: Price,
    /// Whether every value in its columns is short by any price. Only the time that a scan takes may depend on this.
    pub is_all_short: bool,
    /// The most rows that a step may have: a power of two.
    pub most_rows: usize,
    /// The columns in which some row has a longer value, each with a bit for every code that is known to have none.
    long_columns: Vec<(&'a Column, Vec<u64>)>,
}

impl<'a> InPlace<'a> {
    pub fn new(price: Price, budget: StepBudget, section: &'a Section, columns: &ColumnsRead) -> Result<Self> {
        let (mut long_columns, mut is_all_short) = (Vec::new(), true);
        for (name, kind) in section.columns().filter(|(name, kind)| kind.is_coded() && columns.has(name)) {
            let column = section.column(name)?.expect("it is listed");
            is_all_short &= column.dictionary().longest() <= longest_of(kind, SHORT_BYTES);
            if column.dictionary().longest() > longest_of(kind, price.longest) {
                long_columns.push((column, Vec::new()));
            }
        }
        Ok(Self { price, is_all_short, most_rows: 1 << price.cost.rows_within(budget).ilog2(), long_columns })
    }

    /// Whether these rows have only short values. That follows from them alone.
    pub fn admits(&mut self, rows: &RowSet, batch: &mut Batch) -> bool {
        let (mut codes, mut bytes) = (Vec::new(), Vec::new());
        for (column, known) in &mut self.long_columns {
            let (dictionary, longest) = (column.dictionary(), longest_of(column.kind(), self.price.longest));
            known.resize(dictionary.len() / 64 + 1, 0);
            batch.select(rows.blocks());
            while batch.advance() {
                batch.keys(column, &mut codes);
                codes.retain(|&code| known[code as usize / 64] >> (code % 64) & 1 == 0);
                codes.sort_unstable();
                codes.dedup();
                for codes in codes.chunks(dictionary.values_per_chunk()) {
                    let mut ends = codes.to_vec();
                    bytes.clear();
                    dictionary.gather(&mut ends, &mut bytes);
                    if split_at_ends(&bytes, &ends).any(|value| value.len() > longest) {
                        return false;
                    }
                    codes.iter().for_each(|&code| known[code as usize / 64] |= 1 << (code % 64));
                }
            }
        }
        true
    }
}
