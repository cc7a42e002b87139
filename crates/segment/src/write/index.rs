//! Writes a column's inverted index, which lists the rows that have each key.

use super::sort::Sorter;
use crate::{
    BLOCK,
    format::{RowList, word},
    pack::{pack, width_for},
};

/// Smaller sections get no index: all their blocks are compared in about a microsecond.
pub const LEAST_ROWS: usize = 32 * BLOCK;

pub fn write(keys: &[i64], valid: Option<&[bool]>, to: &mut Vec<u8>) {
    let mut sorter = Sorter::new(keys.len());
    sorter.by_numbers(keys, valid);
    let (order, ties) = sorter.take();
    let (mut distinct, mut counts, mut starts) = (Vec::new(), Vec::new(), Vec::new());
    let (mut lists, mut bits, mut ties, mut at) = (Vec::new(), 0, ties.into_iter().peekable(), 0);
    while at < order.len() {
        let end = ties.next_if(|tie| tie.start as usize == at).map_or(at + 1, |tie| tie.end as usize);
        let rows = &order[std::mem::replace(&mut at, end)..end];
        if valid.is_some_and(|valid| !valid[rows[0] as usize]) {
            continue;
        }
        distinct.push(keys[rows[0] as usize]);
        counts.push(rows.len() as u64);
        starts.push(bits as u64);
        if let Some(list) = RowList::of(rows.len(), keys.len()) {
            lists.resize((bits + list.bits) / 8 + 8, 0);
            for (i, &row) in rows.iter().enumerate() {
                put(&mut lists, bits + i * list.low_bits, u64::from(row) & ((1 << list.low_bits) - 1));
                let high = bits + list.highs() + (row as usize >> list.low_bits) + i;
                lists[high / 8] |= 1 << (high % 8);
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
    to.extend_from_slice(&lists[..bits.div_ceil(8)]);
}

fn put(bytes: &mut [u8], bit: usize, value: u64) {
    let merged = word(bytes, bit / 8) | value << (bit % 8);
    bytes[bit / 8..][..8].copy_from_slice(&merged.to_le_bytes());
}
