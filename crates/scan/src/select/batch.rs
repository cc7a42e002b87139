//! Selected rows of one section, gathered over several blocks so that later steps pay their fixed costs seldom.

use crate::vector::{Cell, Vector, to_word};
use baton_segment::{BLOCK, Block, Column, Kind, Mask, vectorized};
use std::ops::Range;

static EVERY_ROW: [u16; BLOCK] = {
    let (mut rows, mut row) = ([0; BLOCK], 0);
    while row < BLOCK {
        rows[row] = row as u16;
        row += 1;
    }
    rows
};

const BLOCKS_AHEAD: usize = 8;

/// Some rows of one block.
#[derive(Clone, Copy)]
pub(crate) struct Picked {
    pub block: usize,
    pub rows: Mask,
}

/// Small columns are likely to be in the processor's cache, so that loading them ahead would be wasted work.
pub(super) fn is_cached(column: &Column) -> bool {
    column.blocks() <= 32
}

/// How many rows they have in all.
pub(crate) fn count(picked: &[Picked]) -> usize {
    vectorized(
        #[inline(always)]
        || picked.iter().flat_map(|it| it.rows.0).map(|word| word.count_ones() as usize).sum(),
    )
}

#[derive(Default)]
pub(crate) struct Batch {
    /// None is empty.
    picked: Vec<Picked>,
    /// For each, the positions of its rows in the batch.
    places: Vec<Range<usize>>,
    /// Each row's number in its block, then leftovers. Whole blocks leave their stretch unwritten.
    rows: Vec<u16>,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.places.last().map_or(0, |last| last.end)
    }

    pub fn picked(&self) -> &[Picked] {
        &self.picked
    }

    /// Replaces its rows with the first of `picked`, until it has `enough`. Returns the others.
    pub fn fill<'p>(&mut self, mut picked: &'p [Picked], enough: usize) -> &'p [Picked] {
        self.picked.clear();
        self.places.clear();
        self.picked.reserve(picked.len());
        self.places.reserve(picked.len());
        vectorized(
            #[inline(always)]
            || {
                let mut len = 0;
                while len < enough
                    && let Some(next) = picked.split_off_first()
                {
                    if next.rows.is_empty() {
                        continue;
                    }
                    if self.rows.len() < len + BLOCK {
                        self.rows.resize(len + BLOCK + BLOCK / 8, 0);
                    }
                    let listed = self.rows[len..].first_chunk_mut().expect("just made room");
                    let count = if next.rows == Mask::first(BLOCK) { BLOCK } else { next.rows.list(listed).len() };
                    self.picked.push(*next);
                    self.places.push(len..len + count);
                    len += count;
                }
            },
        );
        picked
    }

    /// Each block, its rows, and the position of the first of them in the batch.
    #[inline]
    fn blocks(&self) -> impl Iterator<Item = (usize, &[u16], usize)> {
        let rows = |place: &Range<usize>| if place.len() == BLOCK { &EVERY_ROW } else { &self.rows[place.clone()] };
        self.picked.iter().zip(&self.places).map(move |(picked, place)| (picked.block, rows(place), place.start))
    }

    pub fn rows_of_first(&self) -> &[u16] {
        self.blocks().next().map_or(&[], |(_, rows, _)| rows)
    }

    /// Of `items`, one for each row, takes those of a subset's rows.
    pub fn pick<T: Copy + Default>(&self, subset: &Self, items: &[T], taken: &mut Vec<T>) {
        taken.resize(subset.len(), T::default());
        let mut wholes = self.picked.iter().zip(&self.places);
        vectorized(
            #[inline(always)]
            || {
                for (block, rows, start) in subset.blocks() {
                    let (whole, place) = wholes.find(|it| it.0.block == block).expect("it is a subset");
                    // A row's position is the number of rows before it.
                    let (words, mut before) = (&whole.rows.0, [place.start; BLOCK / 64]);
                    for i in 1..BLOCK / 64 {
                        before[i] = before[i - 1] + words[i - 1].count_ones() as usize;
                    }
                    for (to, &row) in taken[start..].iter_mut().zip(rows) {
                        let i = usize::from(row) % BLOCK / 64;
                        *to = items[before[i] + (words[i] & ((1 << (row % 64)) - 1)).count_ones() as usize];
                    }
                }
            },
        );
    }

    /// Lets `read` write an item for each row of each block.
    #[inline(always)]
    fn read<T: Copy + Default>(&self, column: &Column, to: &mut Vec<T>, read: impl Fn(Block, &Mask, &[u16], &mut [T])) {
        to.resize(self.len(), T::default());
        // Where rows are dense, the next batch probably has the next blocks. Else load what this one is about to need.
        let (dense, cached) = (self.len() >= 32 * self.picked.len(), is_cached(column));
        let mut ahead = self.blocks().take(if dense || cached { 0 } else { usize::MAX });
        ahead.by_ref().take(BLOCKS_AHEAD).for_each(|(block, rows, _)| column.prefetch(block, Some(rows)));
        for ((block, rows, start), picked) in self.blocks().zip(&self.picked) {
            if let Some((block, rows, _)) = ahead.next() {
                column.prefetch(block, Some(rows));
            } else if dense && !cached {
                column.prefetch(block + self.picked.len(), None);
            }
            read(column.block(block), &picked.rows, rows, &mut to[start..][..rows.len()]);
        }
    }

    /// Each row's key. That of a null means nothing, unless the column is coded.
    pub fn keys(&self, column: &Column, to: &mut Vec<i64>) {
        self.read(column, to, |block, mask, rows, to| match to.try_into() {
            Ok(whole) => block.unpack(whole),
            Err(_) => block.gather_listed(mask, rows, to),
        });
    }

    /// Each row's key less `base`, which must fit.
    pub fn codes(&self, column: &Column, base: i64, to: &mut Vec<u32>) {
        self.read(column, to, |block, _, rows, to| match to.try_into() {
            Ok(whole) => block.unpack_u32(base, whole),
            Err(_) => block.gather_u32(base, rows, to),
        });
    }

    pub fn mark_nulls(&self, column: &Column, to: &mut Vector) {
        for (block, rows, start) in self.blocks().filter(|it| column.has_nulls() && column.block(it.0).has_nulls()) {
            let valid = column.block(block).valid();
            to.nulls.resize(start, false);
            to.nulls.extend(rows.iter().map(|&row| !valid.contains(row.into())));
        }
    }

    /// Each row's value.
    pub fn values(&self, column: &Column, to: &mut Vector) {
        to.clear_text(column.kind().is_coded());
        self.keys(column, &mut to.words);
        if to.is_text {
            for word in &mut to.words {
                to.bytes.extend_from_slice(column.dictionary().bytes(*word as u32));
                *word = to.bytes.len() as i64;
            }
        } else if column.kind() == Kind::Double {
            to.words.iter_mut().for_each(|word| *word = to_word(column.double(*word)));
        }
        self.mark_nulls(column, to);
    }
}

/// What one of a column's keys stands for.
#[inline(always)]
pub(crate) fn cell(column: &Column, key: i64) -> Cell<'_> {
    match column.kind() {
        Kind::String | Kind::Binary if key == 0 => Cell::Null,
        Kind::String | Kind::Binary => Cell::Text(column.dictionary().bytes(key as u32)),
        Kind::Double => Cell::Word(to_word(column.double(key))),
        Kind::Long | Kind::Boolean => Cell::Word(key),
    }
}
