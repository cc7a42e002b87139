//! Folds rows that are returned as they are. With `ORDER BY` and a limit, most are dropped after a look at one column.

use crate::{
    error::Result,
    partial::{Rows, top},
    select::{batch::Batch, bound_expr::BoundExpr},
    vector::{Cell, Vector},
};
use baton_segment::{BLOCK, Mask, vectorized};
use baton_types::{
    Value,
    scan::{Order, Scan, Top},
};
use std::ops::Bound::{Excluded, Unbounded};

/// Searching a dictionary twice takes about as long as reading this many of its strings.
const MANY_STRINGS: usize = 64;
/// Fewer rows than this that tie in the order are left to the next pruning, which compares their other columns one by one.
const MANY_TIES: usize = 8;

#[derive(Default)]
pub(super) struct RowScratch {
    columns: Vec<Vector>,
    subset: Batch,
    /// Whether the partial has been pruned. Its first rows are then the best so far, in order, as many as the limit.
    is_pruned: bool,
}

/// Adds those of the batch's rows that may be in the result. Returns whether the partial was pruned.
pub(super) fn add_rows(
    partial: &mut Rows,
    scan: &Scan,
    bound_exprs: &mut [BoundExpr],
    batch: &Batch,
    scratch: &mut RowScratch,
) -> Result<bool> {
    scratch.columns.resize_with(bound_exprs.len(), Vector::default);
    let mut batch = batch;
    if let Some(top) = scan.top.as_ref().filter(|top| scratch.is_pruned && top::limit(top) > 0) {
        let may_search = scan.filter.as_restricted().is_none();
        let contenders = contenders(partial, (top, may_search), bound_exprs, batch, scratch)?;
        if contenders.is_empty() {
            return Ok(false);
        }
        batch.subset(contenders.list(&mut [0; BLOCK]), &mut scratch.subset);
        batch = &scratch.subset;
    }
    bound_exprs.iter_mut().zip(&mut scratch.columns).try_for_each(|(bound_expr, to)| bound_expr.eval(batch, to))?;
    let was_pruned = partial.append(scan, &scratch.columns, batch.len());
    scratch.is_pruned |= was_pruned;
    Ok(was_pruned)
}

/// Finds the batch's positions that do not sort after the last row of the result so far. Each column of the order is
/// computed only for the rows that tie in the columns before it.
fn contenders(
    partial: &Rows,
    (top, may_search): (&Top, bool),
    bound_exprs: &mut [BoundExpr],
    batch: &Batch,
    scratch: &mut RowScratch,
) -> Result<Mask> {
    let (mut ahead, mut tied) = (Mask::NONE, Mask::first(batch.len()));
    let columns = if top.order.is_empty() { 0 } else { bound_exprs.len() };
    for (nth, order) in top::whole_order(top, columns).enumerate() {
        if nth >= top.order.len() && tied.count() < MANY_TIES {
            break;
        }
        let last = partial.columns[order.column].get(top::limit(top) - 1);
        let values = &mut scratch.columns[order.column];
        if nth == 0 {
            (ahead, tied) = compare_expr(&mut bound_exprs[order.column], batch, last, order, may_search, values)?;
        } else {
            let room = &mut [0; BLOCK];
            batch.subset(tied.list(room), &mut scratch.subset);
            let (before, equal) =
                compare_expr(&mut bound_exprs[order.column], &scratch.subset, last, order, may_search, values)?;
            ahead |= &tied.at_ranks(&before);
            tied = tied.at_ranks(&equal);
        }
        if tied.is_empty() {
            break;
        }
    }
    ahead |= &tied;
    Ok(ahead)
}

/// As [`compare`], for an expression's values in a batch. Those of a column of strings are compared by their codes,
/// if one `may_search` its dictionary.
fn compare_expr(
    bound_expr: &mut BoundExpr,
    batch: &Batch,
    threshold: Cell,
    order: Order,
    may_search: bool,
    values: &mut Vector,
) -> Result<(Mask, Mask)> {
    if let (BoundExpr::Column(column), Cell::Text(text), MANY_STRINGS..) = (&*bound_expr, threshold, batch.len())
        && may_search
        && let Ok(text) = str::from_utf8(text)
    {
        let threshold = Value::String(text.into());
        let (low, high) =
            if order.descending { (Excluded(&threshold), Unbounded) } else { (Unbounded, Excluded(&threshold)) };
        let mut before = batch.between(column, &column.keys_between(low, high));
        if order.nulls_first {
            before |= &Mask::first(batch.len()).without(&batch.valid(column));
        }
        let equal = column.key_of(&threshold).map_or(Mask::NONE, |code| batch.between(column, &(code..=code)));
        return Ok((before, equal));
    }
    bound_expr.eval(batch, values)?;
    Ok(compare(values, threshold, order))
}

/// The values that come before `threshold` in this order, and those that equal it.
fn compare(values: &Vector, threshold: Cell, order: Order) -> (Mask, Mask) {
    if let (Cell::Word(threshold), true) = (threshold, values.nulls.is_empty()) {
        let flip = if order.descending { !0 } else { 0 };
        return vectorized(
            #[inline(always)]
            || {
                (
                    Mask::of(&values.words, |word| word ^ flip < threshold ^ flip),
                    Mask::of(&values.words, |word| word == threshold),
                )
            },
        );
    }
    let (mut before, mut equal) = (Mask::NONE, Mask::NONE);
    for row in 0..values.len() {
        match values.get(row).compare(threshold, order.descending, order.nulls_first) {
            std::cmp::Ordering::Less => before.insert(row),
            std::cmp::Ordering::Equal => equal.insert(row),
            std::cmp::Ordering::Greater => {}
        }
    }
    (before, equal)
}
