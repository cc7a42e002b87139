//! Feeds aggregates of a column of strings from its codes, so that few of the strings have to be read.

use super::{feed::Grouped, tables::CodeHashes};
use crate::{
    partial::{state::AggregateState, totals::Targets},
    select::{Columns, batch::values_of_keys, cost::RowCost},
    sketch::{hash_text, sparse_entry},
    vector::Vector,
};
use baton_segment::{BLOCK, Column, Mask, prefetch, vectorized};
use std::sync::{
    Arc,
    atomic::{
        AtomicU32,
        Ordering::{Acquire, Relaxed, Release},
    },
};

/// Clearing this many entries of a table costs less than reading one string.
const ENTRIES_PER_ROW: usize = 64;

/// Feeds `MIN` and `MAX` of strings. Codes sort as their strings do, so only a code that beats its group's best is
/// decoded.
pub(super) struct ExtremeCodes<'a> {
    pub column: &'a Column,
    is_greatest: bool,
    may_use_bounds: bool,
    /// For each group, the greatest [`Self::rank`] that its state has been given from this column.
    best: Vec<u32>,
    rows_seen: usize,
    improved: Vec<u32>,
}

impl<'a> ExtremeCodes<'a> {
    pub fn new(column: &'a Column, is_greatest: bool, among: Columns) -> Self {
        Self {
            column,
            is_greatest,
            may_use_bounds: !among.are_shared(),
            best: Vec::new(),
            rows_seen: 0,
            improved: Vec::new(),
        }
    }

    /// Better codes have greater ranks, and that of null has 0. This function is its own inverse.
    #[inline(always)]
    fn rank(is_greatest: bool, code: u32) -> u32 {
        if is_greatest { code } else { code.wrapping_neg() }
    }

    /// For when the groups have been numbered anew.
    pub fn forget_groups(&mut self) {
        self.best.clear();
    }

    /// Whether reading these rows could change any group, judging by their blocks' bounds.
    pub fn may_change(&self, rows: Grouped) -> bool {
        let (Targets::Same { group, .. }, true) = (rows.targets, self.may_use_bounds) else { return true };
        let (min, max) = rows.batch.bounds(self.column);
        let best_code = if self.is_greatest { max } else { min.max(1) };
        Self::rank(self.is_greatest, best_code as u32) > self.best.get(group as usize).copied().unwrap_or(0)
    }

    /// `codes` are those of `rows`, and none is that of null.
    pub fn feed(&mut self, state: &mut AggregateState, rows: Grouped, codes: &[u32], values: &mut Vector) {
        self.rows_seen += codes.len();
        if rows.groups > self.rows_seen * ENTRIES_PER_ROW {
            values_of_keys(self.column, codes.iter().map(|&code| code.into()), values);
            return state.add(rows.groups, rows.targets, values, None);
        }
        let Self { is_greatest, ref mut best, ref mut improved, .. } = *self;
        best.resize(rows.groups, 0);
        improved.clear();
        let mut offer = |group: u32, rank: u32| {
            if rank > best[group as usize] {
                best[group as usize] = rank;
                improved.push(group);
            }
        };
        if let Targets::Same { group, .. } = rows.targets {
            let greatest = vectorized(
                #[inline(always)]
                || codes.iter().fold(0, |greatest, &code| Self::rank(is_greatest, code).max(greatest)),
            );
            offer(group, greatest);
        } else {
            rows.targets.for_each(|row, group| offer(group, Self::rank(is_greatest, codes[row])));
        }
        improved.sort_unstable();
        improved.dedup();
        let best_codes = improved.iter().map(|&group| Self::rank(is_greatest, best[group as usize]).into());
        values_of_keys(self.column, best_codes, values);
        state.add(rows.groups, Targets::Each(improved), values, None);
    }
}

/// For `APPROX_COUNT_DISTINCT`. Each string is hashed when a row first has it, and later scans remember the hash.
pub(super) struct HashedCodes<'a> {
    pub column: &'a Column,
    /// For each code, its string's [`sparse_entry`], or 0 if that is not known yet. There is no table until enough rows
    /// have come to make one worthwhile.
    table: Option<Arc<[AtomicU32]>>,
    has_room: bool,
    rows_seen: usize,
    is_shared: bool,
}

impl<'a> HashedCodes<'a> {
    pub fn new(column: &'a Column, among: Columns) -> Self {
        Self { column, table: None, has_room: false, rows_seen: 0, is_shared: among.are_shared() }
    }

    pub fn add_cost(&mut self, cost: &mut RowCost) {
        self.has_room = cost.grant_table(self.column.dictionary().len() * size_of::<u32>());
    }

    /// Replaces each of up to [`BLOCK`] codes with the [`sparse_entry`] of its string.
    pub fn hash(&mut self, codes: &mut [u32], shared: &CodeHashes, values: &mut Vector) {
        self.rows_seen += codes.len();
        if self.table.is_none() {
            let is_worthwhile = self.has_room && self.column.dictionary().len() <= self.rows_seen * ENTRIES_PER_ROW;
            let complete = |table| completed(table, self.column, codes.len());
            self.table = match (self.is_shared, is_worthwhile) {
                (true, true) => shared.cached_entries_for(self.column).and_then(complete),
                (true, false) => shared.entries.get(self.column).and_then(complete),
                (false, true) => Some(shared.entries_for(self.column)),
                (false, false) => shared.entries.get(self.column),
            };
        }
        let entry = |values: &Vector, row: usize| sparse_entry(hash_text(values.text(row)));
        let Some(table) = &self.table else {
            values_of_keys(self.column, codes.iter().map(|&code| code.into()), values);
            return codes.iter_mut().enumerate().for_each(|(row, code)| *code = entry(values, row));
        };
        codes.iter().for_each(|&code| prefetch(table, code as usize));
        let (mut unknown, room) = (Mask::of(codes, |code| table[code as usize].load(Relaxed) == 0), &mut [0; BLOCK]);
        if !unknown.is_empty() {
            // Rows that share a string are often neighbours.
            let mut previous = None;
            for &row in unknown.list(room) {
                if previous.replace(codes[usize::from(row)]) == Some(codes[usize::from(row)]) {
                    unknown.0[usize::from(row) / 64] ^= 1 << (row % 64);
                }
            }
            let new_codes = unknown.list(room).iter().map(|&row| codes[usize::from(row)]);
            values_of_keys(self.column, new_codes.clone().map(i64::from), values);
            new_codes.enumerate().for_each(|(row, code)| table[code as usize].store(entry(values, row), Relaxed));
        }
        codes.iter_mut().for_each(|code| *code = table[*code as usize].load(Relaxed));
    }
}

/// The table that scans share, if it has every code's entry. Which entries another has would tell a user with a row filter
/// which of its strings other users' rows have. So such scans fill it in the order of the codes, a few for each of their
/// `rows`. The entry of null counts how far they have come.
fn completed(table: Arc<[AtomicU32]>, column: &Column, rows: usize) -> Option<Arc<[AtomicU32]>> {
    const CODES_PER_ROW: usize = 4;
    const MOST_BYTES: usize = 1 << 20;
    let (dictionary, mut filled, mut bytes) = (column.dictionary(), table[0].load(Acquire) as usize, 0);
    let last = (table.len() - 1).min(filled + CODES_PER_ROW * rows);
    while filled < last && bytes < MOST_BYTES {
        let next = last.min(filled + dictionary.values_per_chunk());
        dictionary.for_each(filled as u32 + 1..next as u32 + 1, |code, text| {
            table[code as usize].store(sparse_entry(hash_text(text)), Relaxed);
            bytes += text.len();
        });
        table[0].fetch_max(next as u32, Release);
        filled = next;
    }
    (filled == table.len() - 1).then_some(table)
}
