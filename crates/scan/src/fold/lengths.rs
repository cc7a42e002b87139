//! The lengths of a column's strings. Each is counted when a row first has it, and later scans remember it.

use super::tables::CodeHashes;
use crate::{
    error::Result,
    select::{
        Columns,
        batch::{Batch, values_of_keys},
        bound_expr::BoundExpr,
        cost::RowCost,
        numbers::Numbers,
    },
    vector::Vector,
};
use baton_segment::{BLOCK, Column, Kind, Mask, vectorized};
use baton_types::scan::Expr;
use std::sync::{
    Arc,
    atomic::{AtomicU16, Ordering::Relaxed},
};

/// The function that counts a string's characters.
const LENGTH: &str = "length";
/// Clearing this many entries of a table costs less than reading one string.
const ENTRIES_PER_ROW: usize = 128;

pub(super) struct Lengths<'a> {
    column: &'a Column,
    /// For each code its length plus 1, or 0 if that is not known or does not fit.
    table: Option<Arc<[AtomicU16]>>,
    has_room: bool,
    rows_seen: usize,
    codes: Vec<u32>,
}

impl<'a> Lengths<'a> {
    /// `None` unless the expression is the length of a column. Under a row filter, the lengths that are known would tell
    /// which strings other users' rows have.
    pub fn of(expr: &'a Expr, columns: Columns<'a>) -> Result<Option<Self>> {
        if let (Expr::Call(call), Columns::Section(_)) = (expr, columns)
            && let (LENGTH, [text @ Expr::Column(_)]) = (call.name.as_str(), &call.arguments[..])
            && let BoundExpr::Column(column) = BoundExpr::bind(text, columns)?
            && column.kind() == Kind::String
        {
            return Ok(Some(Self { column, table: None, has_room: false, rows_seen: 0, codes: Vec::new() }));
        }
        Ok(None)
    }

    pub fn add_cost(&mut self, cost: &mut RowCost) {
        self.has_room = cost.grant_table(self.column.dictionary().len() * size_of::<u16>());
        cost.add_value_of(self.column);
        cost.add_search(self.column.dictionary().longest(), 1);
    }

    pub fn read(&mut self, batch: &Batch, shared: &CodeHashes, to: &mut Numbers, texts: &mut Vector) {
        self.rows_seen += batch.len();
        if self.table.is_none() {
            let is_worthwhile = self.has_room && self.column.dictionary().len() <= self.rows_seen * ENTRIES_PER_ROW;
            self.table = shared.lengths_for(self.column, is_worthwhile);
        }
        let (table, codes) = (self.table.as_deref().unwrap_or_default(), &mut self.codes);
        batch.codes(self.column, 0, codes);
        to.present = batch.valid(self.column);
        to.bits.clear();
        to.bits
            .extend(codes.iter().map(|&code| table.get(code as usize).map_or(0, |it| i64::from(it.load(Relaxed))) - 1));
        let unknown = vectorized(
            #[inline(always)]
            || Mask::of(&to.bits, |length| length < 0),
        );
        if unknown.is_empty() {
            return;
        }
        let room = &mut [0; BLOCK];
        let unknown = unknown.list(room).iter().map(|&row| usize::from(row));
        values_of_keys(self.column, unknown.clone().map(|row| codes[row].into()), texts);
        for (nth, row) in unknown.enumerate() {
            let length = texts.text(nth).iter().filter(|&&byte| byte & 0xc0 != 0x80).count();
            to.bits[row] = length as i64;
            if let Some(entry) = table.get(codes[row] as usize) {
                entry.store(u16::try_from(length + 1).unwrap_or(0), Relaxed);
            }
        }
    }
}
