//! Answers `COUNT`, `MIN` and `MAX` of a whole section from the least and greatest keys of its columns, without reading
//! a row.

use super::Aggregator;
use crate::{
    error::Result,
    partial::{Body, totals::Targets},
    select::{Selector, batch::values_of_keys, find_column},
    vector::Vector,
};
use baton_segment::Column;
use baton_types::scan::{Expr, Function, Output, Scan};

/// Longer strings are left to an ordinary scan, whose steps are bounded in bytes.
const MAX_TEXT_BYTES: usize = 4 << 10;

/// For each `MIN` or `MAX`: its position among the aggregates, its column, and the key that is its answer.
pub(super) struct Bounds<'a>(Vec<(usize, &'a Column, i64)>);

impl<'a> Bounds<'a> {
    /// Returns `None` unless the columns' bounds are all that the scan needs of the selector's section.
    pub fn of(scan: &Scan, selector: &Selector<'a>) -> Result<Option<Self>> {
        let Output::Groups { keys, aggregates } = &scan.output else { return Ok(None) };
        if !keys.is_empty() || !selector.selects_all() || selector.section.summary().is_some() {
            return Ok(None);
        }
        let mut extremes = Vec::new();
        for (position, aggregate) in aggregates.iter().enumerate() {
            let wanted = match &aggregate.function {
                _ if !aggregate.filter.is_true() => return Ok(None),
                Function::Rows => continue,
                Function::Count(Expr::Column(column))
                | Function::Min(Expr::Column(column))
                | Function::Max(Expr::Column(column)) => column,
                _ => return Ok(None),
            };
            let column = find_column(selector.section, &wanted.name, wanted.kind.into())?;
            let Some(column) = column.filter(|it| !it.has_nulls() && it.dictionary().longest() <= MAX_TEXT_BYTES)
            else {
                return Ok(None);
            };
            match aggregate.function {
                Function::Min(_) => extremes.push((position, column, column.min())),
                Function::Max(_) => extremes.push((position, column, column.max())),
                _ => {}
            }
        }
        Ok(Some(Self(extremes)))
    }
}

impl Aggregator<'_> {
    /// Accounts for `rows` of the section's rows without reading them. The least and greatest values may be in other
    /// rows of the section, but the scan covers those too.
    pub(super) fn add_bounds(&mut self, Bounds(extremes): &Bounds, rows: usize) {
        let Body::Groups(groups) = &mut self.partial.0 else { unreachable!("only groups have bounds") };
        groups.rows.add(0, rows as i64);
        self.stats.raw += rows as u64;
        let mut value = Vector::default();
        for &(position, column, key) in extremes {
            values_of_keys(column, std::iter::once(key), &mut value);
            groups.states[position].add(1, Targets::Same { group: 0, rows: 1 }, &value, None);
        }
    }
}
