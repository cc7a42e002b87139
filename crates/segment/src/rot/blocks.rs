//! A checksum for each block of a mapped column, learned a page at a time.
//!
//! The file has a checksum for each page of blocks. The first check of a block verifies its page, and leaves a checksum in
//! memory for each of that page's blocks. So opening a column reads only its head, and later checks read only their blocks.

use super::{Chunks, changed, continued};
use crate::{
    Result,
    format::{self, BlockEntry, ColumnEntry, PAGE_BLOCKS},
};
use bytes::Bytes;
use std::{ops::Range, sync::OnceLock};

/// The directory is checked in chunks of this size, which hold about ten entries.
const DIRECTORY_CHUNK_BYTES: usize = 256;

/// A running CRC, before each block of a page and after the last. It goes on from the page before if that was learned first.
type PageChecksums = [u32; PAGE_BLOCKS + 1];

/// The blocks of a mapped column, with what checks them.
pub(crate) struct Blocks {
    /// The column's whole extent.
    pub(super) bytes: Bytes,
    pub(super) count: usize,
    pub directory: Chunks<DIRECTORY_CHUNK_BYTES>,
    pages: Box<[OnceLock<PageChecksums>]>,
}

impl Blocks {
    /// `bytes` start with the column's extent. Its head is verified last, and so vouches for the checksums, and for whatever
    /// has been taken from the directory so far. A column without pages is all head.
    pub fn new(bytes: &Bytes, column: &ColumnEntry, count: usize) -> Result<Self> {
        let blocks = Self {
            bytes: bytes.slice(..column.blocks.bytes as usize),
            count,
            directory: Chunks::new(bytes.slice(..count * BlockEntry::BYTES)),
            pages: (0..count.div_ceil(PAGE_BLOCKS)).map(|_| OnceLock::new()).collect(),
        };
        if column.head_checksum.is_none() {
            for (number, page) in blocks.pages.iter().enumerate() {
                _ = page.set(blocks.compute(number)?);
            }
        }
        let head = column.head(count);
        head.verify(&bytes[..head.bytes as usize]).map(|()| blocks)
    }

    /// The memory that the checksums of so many blocks take.
    pub fn memory_bytes(count: usize) -> usize {
        count.div_ceil(PAGE_BLOCKS) * size_of::<OnceLock<PageChecksums>>()
            + Chunks::<DIRECTORY_CHUNK_BYTES>::memory_bytes(count * BlockEntry::BYTES)
    }

    /// Where a block starts, or the last one ends.
    #[inline(always)]
    pub fn start_of(&self, block: usize) -> usize {
        if block < self.count {
            BlockEntry::read(&self.bytes.as_chunks().0[block]).at as usize
        } else {
            self.bytes.len()
        }
    }

    /// The bytes of some blocks. A rotten directory may place them anywhere.
    #[inline(always)]
    pub(super) fn bytes_of(&self, blocks: Range<usize>) -> Result<&[u8]> {
        self.bytes.get(self.start_of(blocks.start)..self.start_of(blocks.end)).ok_or_else(changed)
    }

    /// The blocks that a check of this one reads.
    pub fn read_to_check(&self, block: usize) -> Range<usize> {
        let page = block / PAGE_BLOCKS;
        if self.pages[page].get().is_some() { block..block + 1 } else { format::blocks_of_page(page, self.count) }
    }

    fn compute(&self, page: usize) -> Result<PageChecksums> {
        let before = page.checked_sub(1).and_then(|before| self.pages[before].get());
        let mut checksums = [before.map_or(0, |it| it[PAGE_BLOCKS]); _];
        for (nth, block) in format::blocks_of_page(page, self.count).enumerate() {
            checksums[nth + 1] = continued(checksums[nth], self.bytes_of(block..block + 1)?);
        }
        Ok(checksums)
    }

    #[inline(never)]
    fn learn(&self, page: usize) -> Result<&PageChecksums> {
        let checksums = self.compute(page)?;
        let stored = format::word(&self.bytes, format::page_checksum_at(page, self.count));
        let found = format::checksum(self.bytes_of(format::blocks_of_page(page, self.count))?);
        crate::check!(found == stored, "a page fails its checksum");
        Ok(self.pages[page].get_or_init(|| checksums))
    }

    /// The running CRC before a block and after it.
    #[inline(always)]
    pub(super) fn around(&self, block: usize) -> Result<(u32, u32)> {
        let (page, nth) = (block / PAGE_BLOCKS, block % PAGE_BLOCKS);
        let checksums = self.pages[page].get().map_or_else(|| self.learn(page), Ok)?;
        Ok((checksums[nth], checksums[nth + 1]))
    }

    /// Checks some blocks. Neighbours are checked in one pass, which is twice as fast as a pass for each.
    pub fn check(&self, blocks: impl Iterator<Item = usize>) -> Result<()> {
        let check_run = |run: Range<usize>, (before, after): (u32, u32)| match run.is_empty() {
            false if continued(before, self.bytes_of(run)?) != after => Err(changed()),
            _ => Ok(()),
        };
        let (mut run, mut of_run) = (0..0, (0, 0));
        for block in blocks {
            let (before, after) = self.around(block)?;
            if block == run.end && before == of_run.1 {
                (run.end, of_run.1) = (block + 1, after);
            } else {
                check_run(run, of_run)?;
                (run, of_run) = (block..block + 1, (before, after));
            }
        }
        check_run(run, of_run)
    }
}
