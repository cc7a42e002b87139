//! ORDER BY and LIMIT, without sorting or even finishing the rows that cannot be among the first.

use crate::vector::{Cell, Vector};
use baton_types::scan::{Order, Top};
use std::{cmp::Ordering, collections::BinaryHeap};

pub(crate) fn limit(top: &Top) -> usize {
    top.limit.map_or(usize::MAX, |limit| usize::try_from(limit).unwrap_or(usize::MAX))
}

/// A number that never falls along the order, though different cells may share it.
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

/// The rows that may be among the first `limit`, judging by the first column of the order alone.
pub(crate) fn candidates(first: &Vector, order: Order, limit: usize) -> Vec<u32> {
    if first.is_text || !first.nulls.is_empty() {
        return least((0..first.len()).map(|row| rank(first.get(row), order)), limit);
    }
    least(first.words.iter().map(|&word| rank(Cell::Word(word), order)), limit)
}

/// The positions of the `limit` least ranks, and of all that tie with them.
fn least(ranks: impl Iterator<Item = i64>, limit: usize) -> Vec<u32> {
    let (mut best, mut passed) = (BinaryHeap::new(), Vec::new());
    let mut bar = i64::MAX;
    for (rank, row) in ranks.zip(0..) {
        if rank <= bar {
            passed.push((rank, row));
            best.push(rank);
            if best.len() > limit {
                best.pop();
                bar = best.peek().copied().unwrap_or(i64::MIN);
            }
        }
    }
    passed.into_iter().filter(|&(rank, _)| rank <= bar).map(|(_, row)| row).collect()
}

/// Sorts and cuts. The other columns break ties, so that the result does not depend on the order of merging.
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
        rows.sort_unstable_by(compare);
    }
    columns.iter_mut().for_each(|column| *column = column.take(rows.iter().map(|it| it.1)));
}
