//! Where one share ends and the next begins.
//!
//! Between values if possible: dictionaries are sorted, so a range of values is a comparison of packed keys, while a
//! range of hashes must be computed for every row in every pass.

use super::{Source, hash};
use crate::{
    partial::Body,
    vector::{Cell, to_double},
};
use baton_types::{
    ColumnType, QueryError, Value,
    scan::{Expr, Filter, Output, Scan},
};
use std::{
    ops::{Bound, Range},
    sync::Arc,
};

pub(super) const STEPS: usize = 1 << 10;
pub(super) const HASH_BITS: u32 = 62;
const SAMPLES: usize = 16 * STEPS;
/// A value that more than one in this many samples have would make a share that cannot be halved.
const RAREST_COMMON: usize = 256;

/// Divides the values of an expression into [`STEPS`] ranges that each have about as many of some items.
pub(super) struct Cuts {
    by: Expr,
    /// Where each range starts. Ascending, not null. The first is not used: that range takes all below, and null.
    starts: Vec<Value>,
}

fn value(cell: Cell, kind: ColumnType) -> Option<Value> {
    Some(match (cell, kind) {
        (Cell::Word(word), ColumnType::Double) => Value::Double(to_double(word)),
        (Cell::Word(word), ColumnType::Long | ColumnType::Timestamp) => Value::Long(word),
        (Cell::Text(text), _) => Value::String(str::from_utf8(text).ok()?.to_owned()),
        _ => return None,
    })
}

impl Cuts {
    /// The items are the `count` combinations of `parts` in the rows that pass `filter`. Items that are alike in the
    /// parts from `first` on fall into the same range.
    pub async fn sample(
        source: &impl Source,
        (filter, parts, first): (Filter, Vec<Expr>, usize),
        count: usize,
        memory: usize,
    ) -> Result<Self, QueryError> {
        let hashes = (0..STEPS as i64).map(|step| Value::Long(step << (HASH_BITS - STEPS.ilog2())));
        let by_hash = Self { by: hash(&parts[first..], HASH_BITS), starts: hashes.collect() };
        let below = Value::Long((1 << HASH_BITS) / (count / SAMPLES).max(1) as i64);
        let drawn = Filter::Range(hash(&parts, HASH_BITS), Bound::Unbounded, Bound::Excluded(below));
        let output = Output::Groups { keys: parts.clone(), aggregates: Vec::new() };
        let scan = Arc::new(Scan { filter: Filter::All(vec![filter, drawn]), output, top: None, sieve: None });
        let choose = move |partial: crate::Partial| {
            let (len, Body::Groups(groups)) = (partial.len(), partial.0) else { unreachable!("it is of groups") };
            for (column, by) in parts.into_iter().enumerate().skip(first) {
                let cells = groups.column(&[], column, 0..len as u32)?;
                let mut values: Vec<_> = (0..len).filter_map(|row| value(cells.get(row), by.kind())).collect();
                values.sort();
                let commonest =
                    values.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(0).max(len - values.len());
                if len > 0 && commonest * RAREST_COMMON <= len {
                    let starts = (0..STEPS).map(|step| values[step * values.len() / STEPS].clone()).collect();
                    return Ok(Some(Self { by, starts }));
                }
            }
            Ok(None)
        };
        match source.read(scan, memory, choose).await {
            // In little memory even the sample may not fit.
            Err(QueryError::TooLarge(_)) => Ok(by_hash),
            by_value => Ok(by_value?.unwrap_or(by_hash)),
        }
    }

    /// Holds for the rows in these ranges.
    pub fn filter(&self, steps: &Range<usize>) -> Filter {
        let end = self.starts.get(steps.end).cloned();
        let range = |low, high| Filter::Range(self.by.clone(), Bound::Included(low), high);
        match (steps.start, end) {
            (0, None) => Filter::TRUE,
            (0, Some(end)) => Filter::Not(Box::new(range(end, Bound::Unbounded))),
            (start, end) => range(self.starts[start].clone(), end.map_or(Bound::Unbounded, Bound::Excluded)),
        }
    }
}
