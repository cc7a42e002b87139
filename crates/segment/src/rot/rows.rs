//! Checks some rows of a column. Where a block has few of them, only the lines on which their keys depend are checked.

use super::Blocks;
use crate::{
    Mask, Result,
    format::{BlockEntry, MASK_BYTES},
    pack::{LINE_BYTES, bytes_for},
    vectorized,
};
use std::{ops::Range, sync::atomic::AtomicU32};

/// Checking a line by itself takes as long as checking so many bytes of a run of chunks, most of which must be loaded for it.
const BYTES_PER_LONE_LINE: usize = 2 * LINE_BYTES;
/// A block whose neighbour is not checked takes a pass of its own, which costs as much as so many more bytes.
const LONE_BLOCK_BYTES: usize = 4 * LINE_BYTES;

/// A block of which some rows have been read.
pub(crate) struct BlockRead<'a> {
    pub block: usize,
    pub entry: BlockEntry,
    /// They ascend. If there are none, any may have been read.
    pub rows: &'a [u16],
}

impl BlockRead<'_> {
    #[inline(always)]
    fn bytes_of_numbers(&self) -> usize {
        bytes_for(self.entry.packed.into(), self.entry.width)
    }

    /// Gives `note` the places of all bytes that decide the rows' keys, in order: the masks, each row's own packed number, and
    /// all that follows those numbers. Kernels may load other rows' numbers too, but drop what they make of them.
    #[inline(always)]
    fn places(&self, bytes: &[u8], end: usize, mut note: impl FnMut(Range<usize>)) {
        let Self { entry, rows, .. } = *self;
        let (width, numbers) = (usize::from(entry.width), entry.at as usize + entry.masks() * MASK_BYTES);
        note(entry.at as usize..numbers);
        let mut note_number = |nth: usize| note(numbers + nth * width / 8..numbers + ((nth + 1) * width).div_ceil(8));
        if entry.flags & (BlockEntry::SPARSE | BlockEntry::RUNS) == 0 {
            rows.iter().for_each(|&row| note_number(row.into()));
        } else if let Some(stored) = bytes.get(..numbers).and_then(<[u8]>::last_chunk).map(Mask::read) {
            let has_number = |&row: &usize| entry.flags & BlockEntry::RUNS != 0 || stored.contains(row);
            for row in rows.iter().map(|&row| usize::from(row)).filter(has_number) {
                let before: u32 = stored.0[..row / 64].iter().map(|word| word.count_ones()).sum();
                let so_far = before + (stored.0[row / 64] << (63 - row % 64)).count_ones();
                note_number((so_far as usize).saturating_sub(1));
            }
        }
        note(numbers + self.bytes_of_numbers()..end);
    }
}

impl Blocks {
    /// The blocks' entries need a check of their own.
    #[inline(always)]
    pub fn check_rows<'a>(&self, reads: impl Iterator<Item = BlockRead<'a>>, checksums: &[AtomicU32]) -> Result<()> {
        let blocks = reads.size_hint().1.unwrap_or(0);
        let (mut lines, mut whole, mut end_before) = (Vec::with_capacity(4 * blocks), Vec::with_capacity(blocks), 0);
        vectorized(
            #[inline(always)]
            || {
                for read in reads {
                    // A rotten directory may place a block anywhere.
                    let block = read.entry.at as usize..self.start_of(read.block + 1).min(self.bytes.len());
                    let is_alone = std::mem::replace(&mut end_before, block.end) != block.start;
                    let most = (block.len() + usize::from(is_alone) * LONE_BLOCK_BYTES) / BYTES_PER_LONE_LINE;
                    let shared_bytes = block.len().saturating_sub(read.bytes_of_numbers());
                    if read.rows.is_empty() || read.rows.len() + shared_bytes / LINE_BYTES > most {
                        whole.push(read.block);
                        continue;
                    }
                    let (before, mut next) = (lines.len(), 0);
                    read.places(
                        &self.bytes,
                        block.end,
                        #[inline(always)]
                        |place| {
                            let Range { start, end } = self.lines_holding(place.start..place.end.min(block.end));
                            for line in start.max(next)..end {
                                lines.push(self.line(line, read.block, &block));
                                next = end;
                            }
                        },
                    );
                    if lines.len() - before > most {
                        lines.truncate(before);
                        whole.push(read.block);
                    }
                }
            },
        );
        self.check_lines(&lines, checksums)?;
        self.check(whole.into_iter())
    }
}
