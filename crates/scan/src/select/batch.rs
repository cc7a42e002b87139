//! The selected rows of one step, which are processed a batch at a time.
//!
//! A batch spans as many blocks as it needs to fill up, so that the fixed costs of each batch are spread over many
//! rows. The data of the next rows is prefetched while the current ones are read.

use super::numbers::Numbers;
use crate::{error::Result, partial::totals::exact_sum, vector::Vector};
use baton_segment::{BLOCK, Block, Column, Kind, Lane, Mask, is_long_run, vectorized};
use std::{
    cell::{Cell, Ref, RefCell, RefMut},
    ops::{Range, RangeInclusive},
};

static EVERY_ROW: [u16; BLOCK] = {
    let (mut rows, mut row) = ([0; BLOCK], 0);
    while row < BLOCK {
        rows[row] = row as u16;
        row += 1;
    }
    rows
};

/// Values are prefetched at most this many blocks ahead, and their entries in the directory twice as many.
const AHEAD: usize = 16;
/// A batch that has fewer rows than this for each of its blocks is read row by row.
const THIN: usize = 8;
/// With at least this many of a block's rows, keeping their mask costs less than it saves.
const MASKED: usize = 64;
/// With at least this many of a block's rows, unpacking the whole block and dropping the others is faster than
/// gathering them.
const DENSE: usize = BLOCK / 4;
/// A batch remembers the keys of so many columns.
const CACHED_COLUMNS: usize = 4;

/// Some rows of one block.
#[derive(Clone, Copy)]
pub(crate) struct Picked {
    pub block: usize,
    pub rows: Mask,
}

impl Picked {
    /// All the block's rows that are among `rows`.
    #[inline]
    pub fn among(block: usize, rows: &Range<usize>) -> Self {
        let (from, to) = (rows.start.saturating_sub(block * BLOCK), (rows.end - block * BLOCK).min(BLOCK));
        Self { block, rows: if from == 0 { Mask::first(to) } else { Mask::first(to).without(&Mask::first(from)) } }
    }

    /// The same rows as these numbers in the section, which ascend.
    pub fn of_rows(rows: &[u32]) -> Vec<Self> {
        let of_block = |numbers: &[u32]| {
            let mut rows = Mask::NONE;
            numbers.iter().for_each(|&row| rows.insert(row as usize % BLOCK));
            Self { block: numbers[0] as usize / BLOCK, rows }
        };
        rows.chunk_by(|&a, &b| a as usize / BLOCK == b as usize / BLOCK).map(of_block).collect()
    }
}

/// Small columns are likely to be in the processor's cache, so that loading them ahead would be wasted work.
pub(super) fn is_cached(column: &Column) -> bool {
    column.blocks() <= 32
}

/// The selected rows of one block. There is at least one.
#[derive(Clone, Copy, Default)]
struct Run {
    block: u32,
    /// Where they are in [`Batch::rows`], unless they are the whole block.
    start: u32,
    len: u32,
    /// Its place in [`Batch::masks`], if it has one.
    mask: Option<u16>,
}

/// A column's serial, and its keys.
type CachedKeys = (Cell<Option<u64>>, RefCell<Vec<i64>>);

/// All the selected rows of a step, and a cursor over them. The rows under the cursor are the current batch.
///
/// Invariant: the current batch has at most [`BLOCK`] rows, so a [`Mask`] can name its *positions*.
#[derive(Default)]
pub(crate) struct Batch {
    /// One run for each block that has selected rows, in order.
    runs: Vec<Run>,
    /// Each selected row's number within its block. Stale entries may follow.
    rows: Vec<u16>,
    /// The same rows, for some of the runs that have many.
    masks: Vec<Mask>,
    /// The runs of this batch, and their rows in all.
    current: Range<usize>,
    len: usize,
    /// The runs to prefetch while this batch is read. Earlier batches have prefetched the runs before them.
    loading: Range<usize>,
    /// The numbers of this batch's rows in the section, if the batch is [`THIN`]. Otherwise it is empty.
    spread: Vec<u32>,
    /// The columns that were read last, and how many have been read. Expressions often share them.
    cached: [CachedKeys; CACHED_COLUMNS],
    columns_read: Cell<usize>,
    /// A column's serial, and the sum of its keys.
    summed: Cell<Option<(u64, i128)>>,
    /// A cache of each row's inverse probability of being sampled, as words, with the identity of the call that
    /// computed them.
    inverse_probabilities: RefCell<(Option<u64>, Vec<i64>)>,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The cache of inverse probabilities. It is invalidated whenever the batch advances.
    pub fn inverse_probabilities(&self) -> RefMut<'_, (Option<u64>, Vec<i64>)> {
        self.inverse_probabilities.borrow_mut()
    }

    /// The number of selected rows, in all batches together.
    pub fn selected(&self) -> usize {
        self.runs.iter().map(|run| run.len as usize).sum()
    }

    /// The number of rows in this batch and the later ones.
    pub fn rows_ahead(&self) -> usize {
        self.runs[self.current.start..].iter().map(|run| run.len as usize).sum()
    }

    /// The number of blocks that have selected rows.
    pub fn selected_blocks(&self) -> usize {
        self.runs.len()
    }

    /// Those blocks, in order, with their rows.
    pub fn selected_rows(&self) -> impl Iterator<Item = (usize, &[u16])> {
        self.runs.iter().map(|&run| (run.block as usize, self.rows_of(run)))
    }

    fn restart(&mut self) {
        (self.current, self.len, self.loading) = (0..0, 0, 0..0);
    }

    /// Replaces the selection. There is no current batch until [`Self::advance`] is called.
    pub fn select(&mut self, picked: &[Picked]) {
        self.restart();
        self.runs.clear();
        self.masks.clear();
        vectorized(
            #[inline(always)]
            || {
                let mut start = 0;
                for Picked { block, rows } in picked.iter().filter(|it| !it.rows.is_empty()) {
                    let mut run = Run { block: *block as u32, start: start as u32, len: BLOCK as u32, mask: None };
                    if rows.0.iter().fold(!0, |all, word| all & word) != !0 {
                        if self.rows.len() < start + BLOCK {
                            self.rows.resize(start + BLOCK + BLOCK / 8, 0);
                        }
                        run.len = rows.list(self.rows[start..].first_chunk_mut().expect("just made room")).len() as u32;
                        start += run.len as usize;
                        if run.len as usize >= MASKED {
                            run.mask = u16::try_from(self.masks.len()).ok();
                            self.masks.push(*rows);
                        }
                    }
                    self.runs.push(run);
                }
            },
        );
    }

    /// As [`Self::select`], by the rows' numbers in the section, which ascend.
    pub fn select_listed(&mut self, listed: &[u32]) {
        self.restart();
        self.rows.clear();
        self.rows.extend(listed.iter().map(|&row| (row % BLOCK as u32) as u16));
        let blocks = listed.last().map_or(0, |last| (last - listed[0]) as usize / BLOCK + 2);
        self.runs.resize(blocks.min(listed.len()) + 1, Run::default());
        let (mut count, mut before) = (0, u32::MAX);
        for (&row, start) in listed.iter().zip(0..) {
            // Without a branch, which would often be mispredicted.
            self.runs[count].start = start;
            count += usize::from(row / BLOCK as u32 != before);
            before = row / BLOCK as u32;
        }
        self.runs.truncate(count);
        let mut end = listed.len() as u32;
        for run in self.runs.iter_mut().rev() {
            let Run { start, .. } = *run;
            *run = Run { block: listed[start as usize] / BLOCK as u32, start, len: end - start, mask: None };
            end = start;
        }
    }

    /// Goes on to the next batch, if there is one.
    pub fn advance(&mut self) -> bool {
        let (start, mut end) = (self.current.end, self.current.end);
        self.len = 0;
        while let Some(run) = self.runs.get(end).filter(|run| self.len + run.len as usize <= BLOCK) {
            (self.len, end) = (self.len + run.len as usize, end + 1);
        }
        self.current = start..end;
        let horizon = self.runs.len().min(end + (end - start + 1).min(AHEAD));
        self.loading = self.loading.end..horizon.max(self.loading.end);
        self.cached.iter().for_each(|(serial, _)| serial.set(None));
        self.columns_read.set(0);
        self.summed.set(None);
        self.inverse_probabilities.get_mut().0 = None;
        self.spread.clear();
        if self.len < THIN * (end - start) {
            self.number_rows();
            self.loading.end = self.loading.start.max(end);
        }
        self.len > 0
    }

    /// Goes through all batches, and appends the rows' numbers in the section to `to`.
    pub fn list(&mut self, to: &mut Vec<u32>) {
        while self.advance() {
            for (block, rows, _) in self.blocks() {
                to.extend(rows.iter().map(|&row| (block * BLOCK) as u32 + u32::from(row)));
            }
        }
    }

    fn number_rows(&mut self) {
        let runs = &self.runs[self.current.clone()];
        self.spread.resize(self.len, 0);
        runs.iter().for_each(|run| self.spread[(run.start - runs[0].start) as usize] = run.block * BLOCK as u32);
        let mut first_of_block = 0;
        for (number, &row) in self.spread.iter_mut().zip(&self.rows[runs[0].start as usize..]) {
            first_of_block = first_of_block.max(*number);
            *number = first_of_block + u32::from(row);
        }
    }

    /// Goes through all batches, and selects only the positions that `keeps` gives for each.
    pub fn retain(&mut self, mut keeps: impl FnMut(&Self) -> Result<Mask>) -> Result<()> {
        let (mut kept, room) = (Self::default(), &mut [0; BLOCK]);
        while self.advance() {
            self.add_to(keeps(self)?.list(room), &mut kept);
        }
        self.restart();
        (self.runs, self.rows) = (kept.runs, kept.rows);
        Ok(())
    }

    /// Makes `subset` the batch of the rows at `positions`, which ascend.
    pub fn subset(&self, positions: &[u16], subset: &mut Self) {
        subset.restart();
        subset.runs.clear();
        subset.rows.clear();
        self.add_to(positions, subset);
        subset.advance();
    }

    fn add_to(&self, mut positions: &[u16], other: &mut Self) {
        other.rows.reserve(positions.len());
        for (block, rows, first) in self.blocks() {
            let start = other.rows.len();
            if rows.len() == BLOCK {
                other.rows.extend_from_slice(positions);
            } else {
                other.rows.extend(positions.iter().map_while(|&position| rows.get(usize::from(position) - first)));
            }
            let len = other.rows.len() - start;
            if len > 0 {
                other.runs.push(Run { block: block as u32, start: start as u32, len: len as u32, mask: None });
            }
            positions = &positions[len..];
        }
    }

    #[inline(always)]
    fn mask_of(&self, run: Run) -> Option<&Mask> {
        run.mask.map(|place| &self.masks[usize::from(place)])
    }

    #[inline(always)]
    fn rows_of(&self, run: Run) -> &[u16] {
        if run.len as usize == BLOCK { &EVERY_ROW } else { &self.rows[run.start as usize..][..run.len as usize] }
    }

    /// Each block, its rows, and the position of the first of them.
    #[inline(always)]
    pub fn blocks(&self) -> impl Iterator<Item = (usize, &[u16], usize)> {
        self.runs[self.current.clone()].iter().scan(0, |end, &run| {
            let first = std::mem::replace(end, *end + run.len as usize);
            Some((run.block as usize, self.rows_of(run), first))
        })
    }

    /// Visits each block with its run and the position of that run's first row. Meanwhile it prefetches the next
    /// blocks, if `reads` says from their bounds that they will be read.
    #[inline(always)]
    fn read(&self, column: &Column, reads: impl Fn((i64, i64)) -> bool, mut visit: impl FnMut(Block, Run, usize)) {
        vectorized(
            #[inline(always)]
            || {
                let (mut loading, mut first) = (if is_cached(column) { 0..0 } else { self.loading.clone() }, 0);
                if loading.contains(&self.current.start) {
                    self.runs[loading.start..]
                        .iter()
                        .take(AHEAD)
                        .for_each(|run| column.prefetch_entry(run.block as usize));
                }
                for i in self.current.clone() {
                    while loading.start <= i + AHEAD
                        && let Some(next) = loading.next()
                    {
                        if let Some(later) = self.runs.get(next + AHEAD) {
                            column.prefetch_entry(later.block as usize);
                        }
                        let next = self.runs[next];
                        if reads(column.block_bounds(next.block as usize)) {
                            column.prefetch(next.block as usize, self.rows_of(next));
                        }
                    }
                    let run = self.runs[i];
                    visit(column.block(run.block as usize), run, first);
                    first += run.len as usize;
                }
            },
        );
    }

    /// Replaces `to` with each row's key. The key of a null means nothing, unless the column is coded.
    pub fn keys(&self, column: &Column, to: &mut Vec<i64>) {
        self.keys_where(column, |_| true, to);
    }

    /// Like [`Self::keys`], but reads only the blocks whose bounds `matter`. The rows of the other blocks get their
    /// block's least key. If no block matters it may return false, and `to` then holds nothing of use.
    #[inline]
    pub fn keys_where(&self, column: &Column, matter: impl Fn((i64, i64)) -> bool, to: &mut Vec<i64>) -> bool {
        to.resize(self.len, 0);
        if !self.spread.is_empty() {
            vectorized(
                #[inline(always)]
                || column.gather_spread(&self.spread, matter, to),
            );
            return true;
        }
        let mut any = false;
        self.read(
            column,
            &matter,
            #[inline(always)]
            |block, run, first| {
                let (to, matters) = (&mut to[first..][..run.len as usize], matter((block.min(), block.max())));
                any |= matters;
                match (<&mut [i64; BLOCK]>::try_from(&mut *to), self.mask_of(run)) {
                    (Ok(whole), _) if matters => block.unpack(whole),
                    (Ok(_), _) => {}
                    _ if !matters => to.fill(block.min()),
                    _ if is_long_run(self.rows_of(run)) => block.unpack_from(0, self.rows_of(run)[0].into(), to),
                    (_, Some(rows)) if run.len as usize >= DENSE => block.unpack_rows(0, rows, to),
                    _ => block.gather(self.rows_of(run), to),
                }
            },
        );
        any
    }

    /// As [`Self::keys_where`], but `to` is always filled.
    #[inline]
    pub fn keys_or_least(&self, column: &Column, matter: impl Fn((i64, i64)) -> bool, to: &mut Vec<i64>) {
        if !self.keys_where(column, matter, to) && self.current.len() == 1 {
            to.fill(self.bounds(column).0);
        }
    }

    /// Each row's key less `base`, which must fit.
    pub fn codes(&self, column: &Column, base: i64, to: &mut Vec<u32>) {
        to.resize(self.len, 0);
        if !self.spread.is_empty() {
            return to
                .iter_mut()
                .zip(&*self.cached_keys(column))
                .for_each(|(to, key)| *to = key.wrapping_sub(base) as u32);
        }
        self.read(
            column,
            |_| true,
            #[inline(always)]
            |block, run, first| {
                let to = &mut to[first..][..run.len as usize];
                match (<&mut [u32; BLOCK]>::try_from(&mut *to), self.mask_of(run)) {
                    (Ok(whole), _) => block.unpack_u32(base, whole),
                    _ if is_long_run(self.rows_of(run)) => block.unpack_from(base, self.rows_of(run)[0].into(), to),
                    (_, Some(rows)) if run.len as usize >= DENSE => block.unpack_rows(base, rows, to),
                    _ => block.gather_u32(base, self.rows_of(run), to),
                }
            },
        );
    }

    /// Returns the positions and keys of all rows whose key is not 0. It may include some whose key is 0.
    pub fn nonzero<'s>(&self, column: &Column, room: &'s mut (Vec<u16>, Vec<i64>)) -> (&'s [u16], &'s [i64]) {
        let ((positions, keys), mut count) = (room, 0);
        positions.resize(self.len + BLOCK, 0);
        keys.resize(self.len + BLOCK, 0);
        if !self.spread.is_empty() {
            for (&key, position) in self.cached_keys(column).iter().zip(0..) {
                (positions[count], keys[count]) = (position, key);
                count += usize::from(key != 0);
            }
            return (&positions[..count], &keys[..count]);
        }
        self.read(
            column,
            |_| true,
            #[inline(always)]
            |block, run, first| {
                let rows = self.rows_of(run);
                let positions = positions[count..].first_chunk_mut().expect("there is room");
                let found = block.gather_nonzero(rows, positions, keys[count..].first_chunk_mut().expect("likewise"));
                positions[..found].iter_mut().for_each(|position| *position += first as u16);
                count += found;
            },
        );
        (&positions[..count], &keys[..count])
    }

    /// The least and greatest key that its blocks have.
    pub fn bounds(&self, column: &Column) -> (i64, i64) {
        let each = self.runs[self.current.clone()].iter().map(|run| column.block_bounds(run.block as usize));
        each.fold((i64::MAX, i64::MIN), |all, it| (all.0.min(it.0), all.1.max(it.1)))
    }

    /// The positions whose key is in `keys`.
    pub fn between(&self, column: &Column, keys: &RangeInclusive<i64>) -> Mask {
        let has_mask = |run: &Run| run.mask.is_some() || run.len as usize == BLOCK;
        if self.len >= DENSE * self.current.len() && self.runs[self.current.clone()].iter().all(has_mask) {
            return self.positions(
                column,
                |_| true,
                #[inline(always)]
                |block| block.between(keys),
            );
        }
        let (all, mut found, low, high) = (self.cached_keys(column), self.valid(column), *keys.start(), *keys.end());
        vectorized(
            #[inline(always)]
            || found &= &Mask::of(&all, |key| (low <= key) & (key <= high)),
        );
        found
    }

    fn find_cached(&self, column: &Column) -> Option<&RefCell<Vec<i64>>> {
        self.cached.iter().find(|(serial, _)| serial.get() == Some(column.serial())).map(|(_, keys)| keys)
    }

    /// Each row's key. They must be given back before those of another column are asked for.
    pub fn cached_keys(&self, column: &Column) -> Ref<'_, [i64]> {
        let keys = self.find_cached(column).unwrap_or_else(|| {
            let (serial, keys) = &self.cached[self.columns_read.replace(self.columns_read.get() + 1) % CACHED_COLUMNS];
            serial.set(Some(column.serial()));
            self.keys(column, &mut keys.borrow_mut());
            keys
        });
        Ref::map(keys.borrow(), Vec::as_slice)
    }

    /// Each row's number, in a column that is not coded.
    pub fn numbers(&self, column: &Column, to: &mut Numbers) {
        // Unpacking a block again takes about as long as copying its keys twice.
        if self.current.len() == 1 && self.find_cached(column).is_none() {
            self.keys(column, &mut to.bits);
        } else {
            self.cached_keys(column)[..].clone_into(&mut to.bits);
        }
        if column.kind() == Kind::Double {
            column.to_bits(&mut to.bits);
        }
        to.present = self.valid(column);
    }

    pub fn cached_sum(&self, column: &Column) -> i128 {
        match self.summed.get() {
            Some((serial, sum)) if serial == column.serial() => sum,
            _ => {
                let sum = exact_sum(&self.cached_keys(column));
                self.summed.set(Some((column.serial(), sum)));
                sum
            }
        }
    }

    /// The positions that are not null.
    pub fn valid(&self, column: &Column) -> Mask {
        if !column.has_nulls() {
            return Mask::first(self.len);
        }
        let is_coded = column.kind().is_coded();
        if is_coded && (self.len < MASKED * self.current.len() || self.find_cached(column).is_some()) {
            return nonzero_positions(&self.cached_keys(column));
        }
        self.positions(
            column,
            |(min, max)| is_coded && min == 0 && max > 0,
            #[inline(always)]
            |block| block.valid(),
        )
    }

    /// The positions of the rows that `passing` gives for their block. See [`Self::read`] for `reads`.
    #[inline(always)]
    fn positions(&self, column: &Column, reads: impl Fn((i64, i64)) -> bool, passing: impl Fn(Block) -> Mask) -> Mask {
        let mut found = Mask::NONE;
        self.read(
            column,
            reads,
            #[inline(always)]
            |block, run, first| match (passing(block), self.mask_of(run)) {
                (passing, _) if run.len as usize == BLOCK => found = passing,
                (passing, Some(rows)) => rows.number(&passing, first, &mut found),
                (passing, None) => {
                    for (position, &row) in (first..).zip(self.rows_of(run)) {
                        found.0[position / 64] |= u64::from(passing.contains(row.into())) << (position % 64);
                    }
                }
            },
        );
        found
    }

    pub fn mark_nulls(&self, column: &Column, to: &mut Vector) {
        if column.has_nulls() {
            to.set_nulls(&self.valid(column), self.len);
        }
    }

    /// Each row's value.
    pub fn values(&self, column: &Column, to: &mut Vector) {
        self.keys(column, &mut to.words);
        decode_keys(column, to);
        if !to.is_text {
            self.mark_nulls(column, to);
        }
    }

    /// The values of the rows that are not null. Returns their positions.
    pub fn present_values(&self, column: &Column, to: &mut Vector) -> Mask {
        let present = self.valid(column);
        match present.count() {
            0 => to.words.clear(),
            count if count == self.len => self.keys(column, &mut to.words),
            _ => compress(&self.cached_keys(column), &present, &mut to.words),
        }
        decode_keys(column, to);
        present
    }
}

pub(crate) fn nonzero_positions<T: Lane>(keys: &[T]) -> Mask {
    vectorized(
        #[inline(always)]
        || Mask::of(keys, |key| key.into() != 0),
    )
}

/// Replaces `taken` with the `items` at some positions.
pub(crate) fn compress<T: Lane>(items: &[T], positions: &Mask, taken: &mut Vec<T>) {
    taken.resize(positions.count(), T::default());
    positions.compress(items, taken);
}

/// Replaces `to` with what some of a column's keys stand for.
pub(crate) fn values_of_keys(column: &Column, keys: impl Iterator<Item = i64>, to: &mut Vector) {
    to.words.clear();
    to.words.extend(keys);
    decode_keys(column, to);
}

/// Turns a vector whose words are keys of `column` into that of their values.
fn decode_keys(column: &Column, keys: &mut Vector) {
    keys.clear_text(column.kind().is_coded());
    if keys.is_text {
        if column.has_nulls() && keys.words.contains(&0) {
            keys.nulls.extend(keys.words.iter().map(|&code| code == 0));
        }
        column.dictionary().gather(&mut keys.words, &mut keys.bytes);
    } else if column.kind() == Kind::Double {
        column.unscale(&mut keys.words);
    }
}
