//! What a scan does for a join that runs on the servers: it drops rows without a partner, and splits the others into partitions.

use super::{Aggregator, BoundScan};
use crate::{
    Input, Partial,
    error::Result,
    partial::Body,
    partitioned::RunWriter,
    select::{Columns, batch::Batch, bound_expr::BoundExpr},
    shuffle::{
        RowBuffer,
        keys::{add_to_hashes, may_contain},
    },
    vector::Vector,
};
use baton_segment::Mask;
use baton_types::shuffle::{PartnerFilter, Split};

/// A filter is given up for an input once it has kept over three quarters of this many rows.
const TRIAL_ROWS: usize = 1 << 16;
/// Longer strings are not read for a filter, since a step's budget does not count them.
const MAX_KEY_BYTES: usize = 256;
/// Making a run takes the rows' memory this many times.
const COPIES: usize = 3;

pub(super) struct Splitter {
    writer: RunWriter,
    split: Split,
    most_bytes: usize,
}

/// A [`PartnerFilter`] for one input.
pub(super) struct Partners<'a> {
    filter: &'a PartnerFilter,
    /// Empty until a row is selected.
    keys: Vec<BoundExpr<'a>>,
    tested: usize,
    kept: usize,
}

impl<'a> Partners<'a> {
    /// A summary has other columns than the filters name.
    pub fn of(input: &'a Input) -> Result<Vec<Self>> {
        let filters = if input.section()?.summary().is_none() { &input.partners[..] } else { &[] };
        let usable = filters.iter().filter(|filter| filter.bloom.len() >= size_of::<u64>());
        Ok(usable.map(|filter| Self { filter, keys: Vec::new(), tested: 0, kept: 0 }).collect())
    }

    fn narrow(&mut self, batch: &mut Batch, columns: Columns<'a>) -> Result<()> {
        if batch.selected() == 0 || self.tested >= TRIAL_ROWS && self.kept > self.tested / 4 * 3 {
            return Ok(());
        }
        if self.keys.is_empty() {
            self.keys = self.filter.keys.iter().map(|key| BoundExpr::bind(key, columns)).collect::<Result<_>>()?;
        }
        if self.keys.iter().any(|key| key.longest() > MAX_KEY_BYTES) {
            return Ok(());
        }
        let (mut values, mut hashes, bloom) = (Vector::default(), Vec::new(), self.filter.bloom.as_chunks().0);
        self.tested += batch.selected();
        batch.retain(|batch| {
            hashes.clear();
            hashes.resize(batch.len(), 0);
            for key in &mut self.keys {
                key.eval(batch, &mut values)?;
                add_to_hashes(&values, &mut hashes);
            }
            Ok(Mask::of(&hashes, |hash| may_contain(bloom, hash)))
        })?;
        self.kept += batch.selected();
        Ok(())
    }
}

impl Aggregator<'_> {
    /// Makes the aggregator write its rows out as runs. The scan must give rows, and have no top.
    pub fn splitting(self, writer: RunWriter, split: Split, memory_bytes: usize) -> Self {
        Self { splitter: Some(Splitter { writer, split, most_bytes: memory_bytes / COPIES }), ..self }
    }

    pub(super) fn drop_rows_without_partners<'b>(
        &mut self,
        bound_scan: &mut BoundScan<'b>,
        columns: Columns<'b>,
    ) -> Result<()> {
        bound_scan.partners.iter_mut().try_for_each(|partners| partners.narrow(&mut self.batch, columns))
    }

    /// Writes the rows out as a run, if they are enough or no more will come.
    pub(super) fn split_rows(&mut self, are_last: bool) -> Result<()> {
        let (Some(splitter), Body::Rows(rows)) = (&mut self.splitter, &mut self.partial.0) else { return Ok(()) };
        let mut buffer = RowBuffer { columns: std::mem::take(&mut rows.columns), len: rows.len };
        if !buffer.is_empty() && (are_last || buffer.is_full(splitter.most_bytes)) {
            splitter.writer.copy(0, buffer.take_run(splitter.split)?)?;
        }
        (rows.columns, rows.len) = (buffer.columns, buffer.len);
        if let Some(splitter) = self.splitter.take_if(|_| are_last) {
            self.partial = Partial(Body::Runs(splitter.writer.finish()));
        }
        Ok(())
    }
}
