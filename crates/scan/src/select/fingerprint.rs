//! Evaluates a [`Fingerprint`], from the tables that scans share where it can.

use super::{Columns, batch::Batch, bound_expr::BoundExpr, cost::RowCost};
use crate::{
    ScanError, error::Result, fingerprint::Fingerprinter, fold::tables::CodeHashes, partial::dictionary::look_up,
    vector::Vector,
};
use baton_segment::vectorized;
use baton_types::{ColumnType, Value, scan::Fingerprint};
use std::sync::Arc;

/// The worst-case time to hash a string, apart from its length.
const HASH_NANOS: usize = 30;

pub(crate) struct BoundFingerprint<'a> {
    strings: Vec<Hashed<'a>>,
    bits: u8,
    pub tables: Option<&'a CodeHashes>,
    rows_seen: usize,
    codes: Vec<u32>,
    /// The lowest 32 bits for each row: of one string, and of all so far.
    of_one: Vec<u32>,
    of_all: Vec<u32>,
}

struct Hashed<'a> {
    bound_expr: BoundExpr<'a>,
    fingerprinter: Fingerprinter,
    by_code: Option<Arc<[u32]>>,
}

impl<'a> BoundFingerprint<'a> {
    pub fn bind(Fingerprint { secret, strings, bits }: &'a Fingerprint, columns: Columns<'a>) -> Result<Self> {
        if *bits > Fingerprint::MAX_BITS || strings.iter().any(|it| it.kind() != ColumnType::String) {
            return Err(ScanError::Internal("a fingerprint of the scan is malformed".into()));
        }
        let bind = |(position, string)| {
            let fingerprinter = Fingerprinter::new(*secret, position);
            Ok(Hashed { bound_expr: BoundExpr::bind(string, columns)?, fingerprinter, by_code: None })
        };
        let strings = strings.iter().enumerate().map(bind).collect::<Result<_>>()?;
        let (tables, rows_seen, codes, of_one, of_all) = Default::default();
        Ok(Self { strings, bits: *bits, tables, rows_seen, codes, of_one, of_all })
    }

    /// A bit for each value that it can have, which is set if that is among `values`.
    pub fn bitmap_of(&self, values: &[Value]) -> Vec<u32> {
        let mut bitmap = vec![0; usize::div_ceil(1 << self.bits, 32)];
        for value in values {
            if let Value::Long(value) = *value
                && value >> self.bits == 0
            {
                bitmap[value as usize / 32] |= 1 << (value % 32);
            }
        }
        bitmap
    }

    pub fn add_cost(&mut self, cost: &mut RowCost) {
        for Hashed { bound_expr, .. } in &mut self.strings {
            bound_expr.add_cost(cost);
            cost.add(HASH_NANOS, 3 * size_of::<u32>());
            cost.add_search(bound_expr.longest(), 1);
        }
    }

    /// Its value in each row of the batch. `strings` is scratch.
    pub fn read(&mut self, batch: &Batch, strings: &mut Vector) -> Result<&[u32]> {
        let Self { bits, tables, rows_seen, codes, of_one, of_all, .. } = self;
        *rows_seen += batch.len();
        of_one.resize(batch.len(), 0);
        of_all.clear();
        of_all.resize(batch.len(), 0);
        for Hashed { bound_expr, fingerprinter, by_code } in self.strings.iter_mut().filter(|_| batch.len() > 0) {
            if let (BoundExpr::Column(column), None, Some(tables)) = (&*bound_expr, &*by_code, *tables) {
                *by_code = tables.short_fingerprints_for(column, *fingerprinter, *rows_seen);
            }
            if let (BoundExpr::Column(column), Some(by_code)) = (&*bound_expr, &*by_code) {
                batch.codes(column, column.min(), codes);
                look_up(by_code, codes, of_one);
            } else {
                bound_expr.eval(batch, strings)?;
                of_one.fill(0);
                fingerprinter.for_each(strings, |row, fingerprint| of_one[row] = fingerprint as u32);
            }
            let (each, mask) = (of_all.iter_mut().zip(&*of_one), (1 << *bits) - 1);
            vectorized(
                #[inline(always)]
                move || each.for_each(|(all, one)| *all ^= one & mask),
            );
        }
        Ok(of_all)
    }

    pub fn eval(&mut self, batch: &Batch, to: &mut Vector) -> Result<()> {
        let values = self.read(batch, to)?;
        to.reset(ColumnType::Long);
        to.words.extend(values.iter().copied().map(i64::from));
        Ok(())
    }
}
