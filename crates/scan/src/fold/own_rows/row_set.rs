//! Some rows of a section, which can be cut by their own number wherever blocks end.

use crate::select::batch::Picked;
use baton_segment::{BLOCK, Mask, vectorized};

/// Invariant: the blocks ascend, none is there twice, and each has a row.
#[derive(Clone, Default)]
pub(super) struct RowSet {
    blocks: Vec<Picked>,
    len: usize,
}

impl RowSet {
    pub fn of(mut blocks: Vec<Picked>) -> Self {
        blocks.retain(|it| !it.rows.is_empty());
        Self { len: vectorized(|| blocks.iter().map(|it| it.rows.count()).sum()), blocks }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn blocks(&self) -> &[Picked] {
        &self.blocks
    }

    /// The rows' numbers in the section.
    pub fn list(&self) -> Vec<u32> {
        let mut numbers = Vec::with_capacity(self.len);
        for Picked { block, rows } in &self.blocks {
            numbers.extend(rows.list(&mut [0; BLOCK]).iter().map(|&row| (block * BLOCK) as u32 + u32::from(row)));
        }
        numbers
    }

    /// The number of its first row, or of its last.
    pub fn leading_row(&self, backwards: bool) -> Option<usize> {
        let Picked { block, rows: Mask(words) } = if backwards { self.blocks.last() } else { self.blocks.first() }?;
        let mut taken = words.iter().enumerate().filter(|(_, word)| **word != 0);
        let (i, word) = if backwards { taken.next_back() } else { taken.next() }?;
        Some(block * BLOCK + 64 * i + if backwards { word.ilog2() } else { word.trailing_zeros() } as usize)
    }

    /// Adds rows that all come after its own, or before them.
    pub fn extend(&mut self, mut more: Self, backwards: bool) {
        if backwards || self.is_empty() {
            std::mem::swap(self, &mut more);
        }
        let mut later = more.blocks.into_iter().peekable();
        if let Some(last) = self.blocks.last_mut()
            && let Some(same) = later.next_if(|it| it.block == last.block)
        {
            last.rows |= &same.rows;
        }
        self.blocks.extend(later);
        self.len += more.len;
    }

    /// Takes out up to `most` of its first rows, or of its last.
    pub fn take_leading(&mut self, most: usize, backwards: bool) -> Self {
        if most >= self.len {
            return std::mem::take(self);
        }
        let later = self.split_off(if backwards { self.len - most } else { most });
        if backwards { later } else { std::mem::replace(self, later) }
    }

    /// Keeps its first `count` rows, which must be fewer than all, and returns the others.
    fn split_off(&mut self, count: usize) -> Self {
        let (mut whole, mut left) = (0, count);
        while let Some(rest) = left.checked_sub(self.blocks[whole].rows.count()) {
            (whole, left) = (whole + 1, rest);
        }
        let mut blocks = self.blocks.split_off(whole);
        if left > 0 {
            self.blocks.push(take_first(&mut blocks[0], left));
        }
        Self { blocks, len: std::mem::replace(&mut self.len, count) - count }
    }

    /// Its rows, with a block divided wherever a multiple of [`BLOCK`] of them ends. Batches then end just there.
    pub fn in_full_batches(&self) -> Vec<Picked> {
        let (mut divided, mut room) = (Vec::with_capacity(2 * self.blocks.len()), BLOCK);
        for mut picked in self.blocks.iter().copied() {
            let count = picked.rows.count();
            if count > room {
                divided.push(take_first(&mut picked, room));
                room += BLOCK;
            }
            divided.push(picked);
            room -= count;
        }
        divided
    }
}

fn take_first(picked: &mut Picked, count: usize) -> Picked {
    let rows = picked.rows.at_ranks(&Mask::first(count));
    picked.rows = picked.rows.without(&rows);
    Picked { block: picked.block, rows }
}
