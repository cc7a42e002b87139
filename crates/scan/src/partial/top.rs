//! ORDER BY and LIMIT, without sorting or even finishing the rows that cannot be among the first.

use crate::{
    sketch::{hash_text, hash_word},
    vector::{Cell, Vector},
};
use baton_types::scan::{Order, Top};
use std::{cmp::Ordering, collections::BinaryHeap};

/// Up to so many rows, the memory that a stable sort takes does not matter.
const SHORT_RESULT: usize = 4_096;

pub(crate) fn limit(top: &Top) -> usize {
    top.limit.map_or(usize::MAX, |limit| usize::try_from(limit).unwrap_or(usize::MAX))
}

/// The order that was asked for, and then that of the other columns, which break ties.
pub(crate) fn whole_order(top: &Top, columns: usize) -> impl Iterator<Item = Order> {
    let others = (0..columns).filter(|&column| top.order.iter().all(|it| it.column != column));
    top.order.iter().copied().chain(others.map(|column| Order { column, descending: false, nulls_first: false }))
}

/// Maps a cell to an integer that never decreases along the sort order. Different cells may have the same rank.
#[inline]
pub(crate) fn rank(cell: Cell, order: Order) -> i64 {
    let ascending = match cell {
        Cell::Null => return if order.nulls_first { i64::MIN } else { i64::MAX },
        Cell::Word(word) => word,
        Cell::Text(text) => {
            let mut prefix = [0; 8];
            prefix.iter_mut().zip(text).for_each(|(place, &byte)| *place = byte);
            i64::from_be_bytes(prefix) ^ i64::MIN
        }
    };
    if order.descending { !ascending } else { ascending }
}

/// Finds the groups that may be among the first `limit`, and finishes as few columns as it can to do so. `column`
/// finishes one column, for the given groups or for all.
pub(crate) fn candidates<E>(
    top: &Top,
    (groups, columns): (usize, usize),
    column: impl Fn(usize, Option<&[u32]>) -> Result<Vector, E>,
) -> Result<Vec<u32>, E> {
    let (mut sure, mut tied) = (Vec::new(), None::<Vec<u32>>);
    for order in whole_order(top, columns) {
        let wanted = limit(top) - sure.len();
        if tied.as_ref().map_or(groups, Vec::len) / 2 <= wanted {
            break;
        }
        let cells = column(order.column, tied.as_deref())?;
        let (passed, threshold) = match cells.is_text || !cells.nulls.is_empty() {
            true => least((0..cells.len()).map(|row| rank(cells.get(row), order)), wanted),
            false => least(cells.words.iter().map(|&word| rank(Cell::Word(word), order)), wanted),
        };
        let mut next = Vec::new();
        for (rank, row) in passed {
            if rank < threshold { &mut sure } else { &mut next }
                .push(tied.as_ref().map_or(row, |tied| tied[row as usize]));
        }
        tied = Some(next);
        // Equal ranks of strings, or ranks that null shares, need not be equal values.
        if cells.is_text || threshold == i64::MIN || threshold == i64::MAX {
            break;
        }
    }
    sure.extend(tied.unwrap_or_else(|| (0..groups as u32).collect()));
    Ok(sure)
}

/// Returns the `limit` least ranks and all that tie with them, each with its position, and also the threshold that they
/// do not exceed.
fn least(ranks: impl Iterator<Item = i64>, limit: usize) -> (Vec<(i64, u32)>, i64) {
    let (mut best, mut passed) = (BinaryHeap::new(), Vec::new());
    let mut threshold = i64::MAX;
    for (rank, row) in ranks.zip(0..) {
        if rank <= threshold {
            passed.push((rank, row));
        }
        if rank < threshold {
            best.push(rank);
            if best.len() > limit {
                best.pop();
                threshold = best.peek().copied().unwrap_or(i64::MIN);
            }
        }
    }
    passed.retain(|it| it.0 <= threshold);
    (passed, threshold)
}

/// Sorts the rows and applies the limit. The other columns break ties, so that the result does not depend on the order
/// of merging.
pub(crate) fn apply(top: &Top, columns: &mut [Vector]) {
    let lead = |row: u32| top.order.first().map_or(0, |&it| rank(columns[it.column].get(row as usize), it));
    let mut rows: Vec<_> = (0..columns.first().map_or(0, Vector::len) as u32).map(|row| (lead(row), row)).collect();
    let in_full = |a: u32, b: u32| {
        let asked = top.order.iter().map(|it| columns[it.column].compare(a, b, it.descending, it.nulls_first));
        let others = columns.iter().map(|column| column.compare(a, b, false, false));
        asked.chain(others).find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
    };
    let compare = |a: &(i64, u32), b: &(i64, u32)| a.0.cmp(&b.0).then_with(|| in_full(a.1, b.1));
    if limit(top) < rows.len() && !top.order.is_empty() {
        rows.select_nth_unstable_by(limit(top), compare);
    }
    rows.truncate(limit(top));
    if !top.order.is_empty() {
        // A time series is a few runs that are in order already, which the stable sort only merges.
        if rows.len() <= SHORT_RESULT { rows.sort_by(compare) } else { rows.sort_unstable_by(compare) }
    }
    columns.iter_mut().for_each(|column| *column = column.take(rows.iter().map(|it| it.1)));
}

/// Puts groups into an order that follows from their `keys`, which are the first columns. That is ascending for one number
/// or time, and otherwise by a hash, which is several times faster than comparing strings.
pub(crate) fn order_by_keys_alone(keys: usize, columns: &mut [Vector]) {
    let word = |cell| match cell {
        // Early, but not the least long, which is a likely key.
        Cell::Null => i64::MIN + 0x9e37_79b9,
        Cell::Word(word) => word,
        Cell::Text(text) => hash_text(text) as i64,
    };
    let place = |row| columns[..keys].iter().map(|it| word(it.get(row))).reduce(|all, key| hash_word(all) as i64 ^ key);
    let mut rows: Vec<_> =
        (0..columns.first().map_or(0, Vector::len)).map(|row| (place(row).unwrap_or(0), row as u32)).collect();
    if !rows.is_sorted() {
        rows.sort_unstable();
        columns.iter_mut().for_each(|column| *column = column.take(rows.iter().map(|it| it.1)));
    }
}
