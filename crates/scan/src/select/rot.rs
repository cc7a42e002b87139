//! Checks the bytes that a scan has read from a mapped file, since those can rot at any time. See journal/rot.md.
//!
//! Blocks and their entries are checked soon after they were read, while they are still in the processor's cache.
//! Dictionaries and indexes are checked when the scan leaves the input.

use super::{
    batch::{Batch, is_cached},
    columns_read::ColumnsRead,
};
use crate::error::Result;
use baton_segment::{Column, Section};
use baton_types::{Interval, TIME};
use smallvec::SmallVec;
use std::{
    ops::Range,
    sync::{Arc, atomic::AtomicU32},
};

/// Blocks wait for their check until there are so many, so that short steps do not check the same block again and again.
const BLOCKS_AT_ONCE: usize = 32;
/// A block is *thin* if no more of its rows than this are read. Only their lines of the cache then need a check.
const THIN_ROWS: usize = 24;
/// Looking up a column's checksums of lines pays for so many thin blocks at once.
const LEAST_THIN_BLOCKS: usize = 4;
/// Clearing those checksums for so many blocks costs as much as checking one whole.
const BLOCKS_PER_THIN_BLOCK: usize = 16;

/// The entries of so many blocks between two that were read are checked too, which costs less than another pass.
const BRIDGED_ENTRIES: usize = 16;

/// Keeps the tables for [`Column::check_rows`] from scan to scan.
pub(crate) trait LineChecksums: Sync {
    /// If the column has none, it is made if that `is_worthwhile` and there is room.
    fn of(&self, column: &Column, is_worthwhile: bool) -> Option<Arc<[AtomicU32]>>;
}

/// Some columns, and those of their blocks that have been read and not yet checked.
#[derive(Default)]
pub(crate) struct Unchecked<'a> {
    pub columns: ColumnsRead<'a>,
    /// Set unless times may be read in any block. They are compared with these intervals, in the blocks that lie in none.
    pub window: Option<&'a [Interval]>,
    /// Without these, every block is checked whole.
    pub line_checksums: Option<&'a dyn LineChecksums>,
    /// Each with its place in `rows`, which is empty unless it is thin.
    blocks: Vec<(usize, Range<usize>)>,
    rows: Vec<u16>,
    /// The thin blocks so far, checked or not.
    thin_blocks: usize,
    /// They cover the blocks whose entries in the directories may have been read.
    entries: SmallVec<[Range<usize>; 2]>,
}

impl Unchecked<'_> {
    pub fn note_entries(&mut self, blocks: Range<usize>) {
        match self.entries.last_mut() {
            Some(last) if blocks.start <= last.end + BRIDGED_ENTRIES && last.start <= blocks.end + BRIDGED_ENTRIES => {
                *last = last.start.min(blocks.start)..last.end.max(blocks.end);
            }
            _ => self.entries.push(blocks),
        }
    }

    pub fn note_blocks(&mut self, blocks: impl Iterator<Item = usize>) {
        blocks.for_each(|block| self.note(block, &[]));
    }

    /// Notes the selected rows of all batches.
    pub fn note_selected(&mut self, batch: &Batch) {
        let most = if self.line_checksums.is_some() { THIN_ROWS } else { 0 };
        batch.selected_rows().for_each(|(block, rows)| self.note(block, if rows.len() <= most { rows } else { &[] }));
    }

    #[inline]
    fn note(&mut self, block: usize, rows: &[u16]) {
        if let Some((_, known)) = self.blocks.last_mut().filter(|last| last.0 == block) {
            return *known = 0..0;
        }
        self.note_entries(block..block + 1);
        self.blocks.push((block, self.rows.len()..self.rows.len() + rows.len()));
        self.rows.extend(rows);
    }

    /// Call this only when the reading of the blocks that have been noted is over.
    pub fn check_if_many(&mut self, section: &Section) -> Result<()> {
        if self.blocks.len() < BLOCKS_AT_ONCE { Ok(()) } else { self.check_with(section, |_| Ok(())) }
    }

    pub fn check_all(&mut self, section: &Section) -> Result<()> {
        self.check_with(section, Column::check_lookups)
    }

    /// Tells of each block whether a column is read in it.
    fn is_read(&self, section: &Section, column: &Column) -> impl Fn(usize) -> bool {
        let window = self.window.filter(|_| section.open_column(TIME).is_some_and(|it| it.serial() == column.serial()));
        move |block| {
            window.is_none_or(|window| {
                let (min, max) = column.block_bounds(block);
                self.columns.reads_times((min, max)) || !window.iter().any(|it| it.contains(min) && it.contains(max))
            })
        }
    }

    /// The mapped bytes that would be read and checked if these blocks were noted.
    pub fn bytes_to_read<'s>(&self, section: &'s Section, blocks: &[usize]) -> Vec<&'s [u8]> {
        let mut bytes = Vec::new();
        for column in self.columns.open_in(section) {
            let is_read = self.is_read(section, column);
            bytes.extend(blocks.iter().filter(|block| is_read(**block)).map(|&block| column.bytes_to_read(block)));
        }
        bytes
    }

    fn check_with(&mut self, section: &Section, more: impl Fn(&Column) -> baton_segment::Result<()>) -> Result<()> {
        let thin_blocks = self.blocks.iter().filter(|(_, rows)| !rows.is_empty()).count();
        self.thin_blocks += thin_blocks;
        let tables = self.line_checksums.filter(|_| thin_blocks >= LEAST_THIN_BLOCKS);
        let is_worthwhile = self.thin_blocks * BLOCKS_PER_THIN_BLOCK >= section.blocks();
        for column in self.columns.open_in(section) {
            let is_read = self.is_read(section, column);
            let read =
                self.blocks.iter().filter(|it| is_read(it.0)).map(|(block, rows)| (*block, &self.rows[rows.clone()]));
            match tables.filter(|_| !is_cached(column)).and_then(|tables| tables.of(column, is_worthwhile)) {
                Some(checksums) => column.check_rows(read, &checksums)?,
                None => column.check_blocks(read.map(|(block, _)| block))?,
            }
            self.entries.iter().try_for_each(|entries| column.check_entries(entries.clone()))?;
            more(column)?;
        }
        self.blocks.clear();
        self.rows.clear();
        self.entries.clear();
        Ok(())
    }
}

/// What a scan of one section has read: to select rows, and of the rows that it selected.
#[derive(Default)]
pub(crate) struct Reads<'a> {
    pub tested: Unchecked<'a>,
    pub selected: Unchecked<'a>,
}
