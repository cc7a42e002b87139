//! Writes a column's inverted index, which lists the rows that have each key.

use super::sort::{Sorter, bounds_of};
use crate::{
    BLOCK, Lane,
    format::RowList,
    pack::{pack, width_for},
};

/// Smaller sections get no index: all their blocks are compared in about a microsecond.
pub const LEAST_ROWS: usize = 32 * BLOCK;

/// Keys that lie closer together than this are sorted by counting them, in a table that stays in the processor's cache.
const MOST_COUNTED_KEYS: u64 = 1 << 18;

/// The rows in the order of their keys, and how many have each key. Nulls come first.
fn rows_by_key<T: Lane>(keys: &[T], valid: Option<&[bool]>) -> (Vec<u32>, Vec<u32>) {
    let (min, max) = bounds_of(keys);
    if valid.is_some() || max.abs_diff(min) >= MOST_COUNTED_KEYS {
        let mut sorter = Sorter::new(keys.len());
        sorter.by_numbers(&Vec::from_iter(keys.iter().map(|&key| key.into())), valid);
        let ((order, ties), mut counts, mut at) = (sorter.take(), Vec::new(), 0);
        for tie in ties {
            counts.extend((at..tie.start).map(|_| 1).chain([tie.end - tie.start]));
            at = tie.end;
        }
        counts.extend((at..keys.len() as u32).map(|_| 1));
        return (order, counts);
    }
    let (mut counts, mut order) = (vec![0u32; max.abs_diff(min) as usize + 1], vec![0; keys.len()]);
    keys.iter().for_each(|&key| counts[(key.into() - min) as usize] += 1);
    let mut next: Vec<_> =
        counts.iter().scan(0, |start, count| Some(std::mem::replace(start, *start + count))).collect();
    for (&key, row) in keys.iter().zip(0..) {
        let next = &mut next[(key.into() - min) as usize];
        order[*next as usize] = row;
        *next += 1;
    }
    counts.retain(|&count| count > 0);
    (order, counts)
}

pub fn write<T: Lane>(keys: &[T], valid: Option<&[bool]>, to: &mut Vec<u8>) {
    let (order, sizes) = rows_by_key(keys, valid);
    let (mut distinct, mut counts, mut starts) = (Vec::<i64>::new(), Vec::new(), Vec::new());
    let (mut lists, mut bits, mut rest) = (Vec::<u64>::new(), 0, &order[..]);
    for size in sizes {
        let rows = rest.split_off(..size as usize).expect("the sizes add up to the rows");
        if valid.is_some_and(|valid| !valid[rows[0] as usize]) {
            continue;
        }
        distinct.push(keys[rows[0] as usize].into());
        counts.push(rows.len() as u64);
        starts.push(bits as u64);
        if let Some(list) = RowList::of(rows.len(), keys.len()) {
            lists.resize((bits + list.bits) / 64 + 2, 0);
            for (i, &row) in rows.iter().enumerate() {
                let (low, at) = (u64::from(row) & ((1 << list.low_bits) - 1), bits + i * list.low_bits);
                lists[at / 64] |= low << (at % 64);
                lists[at / 64 + 1] |= low >> 1 >> (63 - at % 64);
                let high = bits + list.highs() + (row as usize >> list.low_bits) + i;
                lists[high / 64] |= 1 << (high % 64);
            }
            bits += list.bits;
        }
    }
    let least = distinct.first().copied().unwrap_or(0);
    let tables = [distinct.iter().map(|key| key.abs_diff(least)).collect(), counts, starts];
    let widths = tables.each_ref().map(|table: &Vec<u64>| width_for(table.iter().copied().max().unwrap_or(0)));
    to.extend_from_slice(&least.to_le_bytes());
    to.extend_from_slice(&(distinct.len() as u32).to_le_bytes());
    to.extend_from_slice(&widths);
    tables.into_iter().zip(widths).for_each(|(table, width)| pack(table.into_iter(), width, to));
    let end = to.len() + bits.div_ceil(8);
    lists.iter().for_each(|word| to.extend_from_slice(&word.to_le_bytes()));
    to.truncate(end);
}
