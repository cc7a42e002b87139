//! Checks the bytes that a scan has read from a mapped file, since those can rot at any time. See journal/rot.md.
//!
//! Blocks are checked soon after they were read, while they are still in the processor's cache. Directories, dictionaries
//! and indexes are checked when the scan leaves the input.

use super::columns_read::ColumnsRead;
use crate::error::Result;
use baton_segment::{Column, Section};
use baton_types::{Interval, TIME};
use std::ops::Range;

/// Blocks wait for their check until there are so many, so that short steps do not check the same block again and again.
const BLOCKS_AT_ONCE: usize = 32;

/// Some columns, and those of their blocks that have been read and not yet checked.
#[derive(Default)]
pub(crate) struct Unchecked<'a> {
    pub columns: ColumnsRead<'a>,
    /// Set unless times may be read in any block. They are compared with these intervals, in the blocks that lie in none.
    pub window: Option<&'a [Interval]>,
    blocks: Vec<usize>,
    /// Covers the blocks whose entries in the directories may have been read.
    entries: Option<Range<usize>>,
}

impl Unchecked<'_> {
    pub fn note_entries(&mut self, blocks: Range<usize>) {
        let known = self.entries.get_or_insert(blocks.clone());
        *known = known.start.min(blocks.start)..known.end.max(blocks.end);
    }

    pub fn note_blocks(&mut self, blocks: impl Iterator<Item = usize>) {
        for block in blocks {
            if self.blocks.last() != Some(&block) {
                self.note_entries(block..block + 1);
                self.blocks.push(block);
            }
        }
    }

    /// Call this only when the reading of the blocks that have been noted is over.
    pub fn check_if_many(&mut self, section: &Section) -> Result<()> {
        if self.blocks.len() < BLOCKS_AT_ONCE { Ok(()) } else { self.check_with(section, |_| Ok(())) }
    }

    pub fn check_all(&mut self, section: &Section) -> Result<()> {
        let entries = self.entries.take().unwrap_or_default();
        self.check_with(section, |column| column.check_entries(entries.clone()).and_then(|()| column.check_lookups()))
    }

    fn check_with(&mut self, section: &Section, more: impl Fn(&Column) -> baton_segment::Result<()>) -> Result<()> {
        let time = section.open_column(TIME).map(Column::serial);
        for column in self.columns.open_in(section) {
            if let Some(window) = self.window.filter(|_| Some(column.serial()) == time) {
                let is_read = |&block: &usize| {
                    let (min, max) = column.block_bounds(block);
                    self.columns.reads_times((min, max))
                        || !window.iter().any(|it| it.contains(min) && it.contains(max))
                };
                column.check_blocks(&Vec::from_iter(self.blocks.iter().copied().filter(is_read)))?;
            } else {
                column.check_blocks(&self.blocks)?;
            }
            more(column)?;
        }
        self.blocks.clear();
        Ok(())
    }
}

/// What a scan of one section has read: to select rows, and of the rows that it selected.
#[derive(Default)]
pub(crate) struct Reads<'a> {
    pub tested: Unchecked<'a>,
    pub selected: Unchecked<'a>,
}
