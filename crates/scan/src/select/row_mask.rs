//! A set of a section's rows, as a bit for each.

use super::Input;
use baton_segment::{BLOCK, Mask};
use std::ops::Range;

/// Some of a section's rows. It takes memory only for the blocks from the first of them to the last.
#[derive(Clone, Debug, Default)]
pub struct RowMask {
    first_block: usize,
    masks: Vec<Mask>,
}

impl RowMask {
    pub fn of_range(rows: Range<usize>) -> Self {
        let before = |row: usize, block: usize| Mask::first(row.saturating_sub(block * BLOCK).min(BLOCK));
        let blocks = rows.start / BLOCK..rows.end.div_ceil(BLOCK);
        let masks = blocks.clone().map(|block| before(rows.end, block).without(&before(rows.start, block)));
        Self { first_block: blocks.start, masks: masks.collect() }
    }

    #[inline]
    pub fn block(&self, block: usize) -> &Mask {
        self.masks.get(block.wrapping_sub(self.first_block)).unwrap_or(&Mask::NONE)
    }

    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.block(row as usize / BLOCK).contains(row as usize % BLOCK)
    }

    pub fn len(&self) -> usize {
        self.masks.iter().map(Mask::count).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.masks.iter().all(Mask::is_empty)
    }

    pub fn heap_bytes(&self) -> usize {
        self.masks.capacity() * size_of::<Mask>()
    }

    /// Its rows, in ascending order.
    pub fn list(&self) -> Vec<u32> {
        let mut rows = Vec::with_capacity(self.len());
        for (block, mask) in (self.first_block..).zip(&self.masks) {
            mask.for_each(|row| rows.push((block * BLOCK + row) as u32));
        }
        rows
    }

    /// Adds the row if it is absent, and removes it otherwise.
    #[inline]
    pub fn flip(&mut self, row: u32) {
        let (block, row) = (row as usize / BLOCK, row as usize % BLOCK);
        self.blocks_mut(block..block + 1)[0].0[row / 64] ^= 1 << (row % 64);
    }

    pub fn add_all(&mut self, other: &Self) {
        let masks = self.blocks_mut(other.first_block..other.first_block + other.masks.len());
        let words = masks.iter_mut().zip(&other.masks).flat_map(|(mine, theirs)| mine.0.iter_mut().zip(theirs.0));
        words.for_each(|(mine, theirs)| *mine |= theirs);
    }

    pub fn without(mut self, other: &Self) -> Self {
        (self.first_block..).zip(&mut self.masks).for_each(|(block, mask)| *mask = mask.without(other.block(block)));
        self
    }

    #[inline]
    fn blocks_mut(&mut self, blocks: Range<usize>) -> &mut [Mask] {
        if blocks.is_empty() {
            return &mut [];
        } else if self.masks.is_empty() {
            self.first_block = blocks.start;
        } else if blocks.start < self.first_block {
            self.masks.splice(0..0, (blocks.start..self.first_block).map(|_| Mask::NONE));
            self.first_block = blocks.start;
        }
        let within = blocks.start - self.first_block..blocks.end - self.first_block;
        self.masks.resize(self.masks.len().max(within.end), Mask::NONE);
        &mut self.masks[within]
    }
}

impl Input {
    /// The same rows, without a mask that has all of the section's. Scans can then answer from its metadata.
    pub fn without_full_mask(mut self) -> Self {
        let rows = self.section().map(|section| section.rows()).ok();
        self.only.take_if(|only| Some(only.len()) == rows);
        self
    }
}

/// The rows must differ.
impl FromIterator<u32> for RowMask {
    fn from_iter<I: IntoIterator<Item = u32>>(rows: I) -> Self {
        let mut mask = Self::default();
        rows.into_iter().for_each(|row| mask.flip(row));
        mask
    }
}
