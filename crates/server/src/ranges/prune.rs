//! Which blocks of a section may have rows that a scan selects, judging by their least and greatest keys alone.
//!
//! This only saves fetching. The scan still tests every row that it is given, so a doubtful block is kept.

use baton_segment::{Excerpt, Fetched, Outline, Result};
use baton_types::{
    Column, Intervals, TIME,
    scan::{Expr, Filter},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

/// A filter that compares with more values than this is not used, since pruning cannot be cancelled.
const MAX_VALUES: usize = 2_048;

/// Calls `visit` with each column that the filter can prune by, and the number of values that it is compared with.
fn for_each_condition<'a>(filter: &'a Filter, visit: &mut impl FnMut(&'a Column, usize)) {
    match filter {
        Filter::All(operands) | Filter::Any(operands) => {
            operands.iter().for_each(|operand| for_each_condition(operand, visit))
        }
        Filter::In(Expr::Column(column), values) => visit(column, values.len().max(1)),
        Filter::Range(Expr::Column(column), ..) => visit(column, 2),
        _ => {}
    }
}

/// The columns whose dictionaries [`candidate_blocks`] needs.
pub fn columns(filter: &Filter) -> BTreeSet<&str> {
    let (mut names, mut values) = (BTreeSet::new(), 0);
    for_each_condition(filter, &mut |column, count| {
        names.insert(column.name.as_str());
        values += count;
    });
    if values <= MAX_VALUES { names } else { BTreeSet::new() }
}

/// For each block of the section, whether it may have a row in `intervals` that passes `filter`.
pub fn candidate_blocks(
    excerpt: &Excerpt,
    fetched: &Fetched,
    intervals: &Intervals,
    filter: &Filter,
) -> Result<Vec<bool>> {
    let mut pruner = Pruner { outlines: BTreeMap::new(), blocks: excerpt.blocks() };
    for name in columns(filter) {
        pruner.outlines.extend(excerpt.outline(name, fetched)?.map(|outline| (name, outline)));
    }
    let mut candidates = pruner.may_pass(filter).unwrap_or_else(|| vec![true; pruner.blocks]);
    if let Some(times) = excerpt.outline(TIME, fetched)? {
        let wanted: Vec<_> = intervals.iter().map(|interval| interval.from..=interval.to.saturating_sub(1)).collect();
        candidates = combine(candidates, &pruner.may_have(&times, &wanted), |a, b| a && b);
    }
    Ok(candidates)
}

struct Pruner<'a> {
    outlines: BTreeMap<&'a str, Outline<'a>>,
    blocks: usize,
}

impl Pruner<'_> {
    /// `None` if no block can be ruled out.
    fn may_pass(&self, filter: &Filter) -> Option<Vec<bool>> {
        match filter {
            Filter::All(operands) => {
                let each = operands.iter().filter_map(|operand| self.may_pass(operand));
                each.reduce(|all, operand| combine(all, &operand, |a, b| a && b))
            }
            Filter::Any(operands) => {
                let add = |any, operand| Some(combine(any, &self.may_pass(operand)?, |a, b| a || b));
                operands.iter().try_fold(vec![false; self.blocks], add)
            }
            Filter::In(Expr::Column(column), values) => {
                let outline = self.outline(column)?;
                let mut keys: Vec<_> = values.iter().filter_map(|value| outline.keys.key_of(value)).collect();
                keys.sort_unstable();
                Some(self.may_have(outline, &keys.into_iter().map(|key| key..=key).collect::<Vec<_>>()))
            }
            Filter::Range(Expr::Column(column), low, high) => {
                let outline = self.outline(column)?;
                Some(self.may_have(outline, &[outline.keys.keys_between(low.as_ref(), high.as_ref())]))
            }
            _ => None,
        }
    }

    /// A column of another kind than the filter expects is left for the scan to report.
    fn outline(&self, column: &Column) -> Option<&Outline<'_>> {
        self.outlines.get(column.name.as_str()).filter(|outline| outline.keys.kind() == column.kind.into())
    }

    /// For each block, whether its bounds overlap one of some ranges of keys, which must ascend.
    fn may_have(&self, outline: &Outline, keys: &[RangeInclusive<i64>]) -> Vec<bool> {
        let overlaps = |(min, max): (i64, i64)| {
            let first = keys.get(keys.partition_point(|range| *range.end() < min));
            first.is_some_and(|range| min.max(*range.start()) <= max.min(*range.end()))
        };
        (0..self.blocks).map(|block| overlaps(outline.block_bounds(block))).collect()
    }
}

fn combine(mut left: Vec<bool>, right: &[bool], operator: impl Fn(bool, bool) -> bool) -> Vec<bool> {
    left.iter_mut().zip(right).for_each(|(left, right)| *left = operator(*left, *right));
    left
}
