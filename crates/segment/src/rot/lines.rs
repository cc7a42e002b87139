//! A checksum for each cache line of a column's blocks, so that checking a few rows loads no bytes that the scan has not.
//!
//! The caller owns the table of those checksums, which starts as zeros. A line gets its checksum when it is first checked, from a
//! copy of its block that has passed its own check. A line that two blocks share has a checksum for the part of each.

use super::{Blocks, changed, continued};
use crate::{
    Result,
    pack::{LINE_BYTES, Simd, checksum_of_line},
    prefetch, vectorized,
};
use std::{
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

/// How many lines ahead a line and its checksum are prefetched.
const AHEAD: usize = 16;

/// The part of a line that lies in one block.
#[derive(Clone)]
pub(super) struct Line {
    block: u32,
    /// Its position in the table of checksums.
    slot: u32,
    place: Range<u32>,
}

impl Line {
    #[inline(always)]
    fn place(&self) -> Range<usize> {
        self.place.start as usize..self.place.end as usize
    }
}

impl Blocks {
    /// How far into a line the extent starts.
    #[inline(always)]
    fn skew(&self) -> usize {
        self.bytes.as_ptr().addr() % LINE_BYTES
    }

    /// The length of the table of checksums.
    pub fn slots_for_lines(&self) -> usize {
        self.lines_holding(0..self.bytes.len()).end + self.count
    }

    /// The lines that hold these bytes.
    #[inline(always)]
    pub(super) fn lines_holding(&self, place: Range<usize>) -> Range<usize> {
        let (start, end) = (place.start + self.skew(), place.end + self.skew());
        if start < end { start / LINE_BYTES..end.div_ceil(LINE_BYTES) } else { 0..0 }
    }

    /// One of the lines that hold the block at `place`.
    #[inline(always)]
    pub(super) fn line(&self, line: usize, block: usize, place: &Range<usize>) -> Line {
        let start = (line * LINE_BYTES).saturating_sub(self.skew()).max(place.start);
        let end = ((line + 1) * LINE_BYTES - self.skew()).min(place.end);
        Line { block: block as u32, slot: (line + block) as u32, place: start as u32..end as u32 }
    }

    pub(super) fn check_lines(&self, lines: &[Line], checksums: &[AtomicU32]) -> Result<()> {
        let simd = Simd::best();
        vectorized(
            #[inline(always)]
            || {
                for (nth, line) in lines.iter().enumerate() {
                    if let Some(later) = lines.get(nth + AHEAD) {
                        prefetch(checksums, later.slot as usize);
                        prefetch(&self.bytes, later.place.start as usize);
                    }
                    match checksums[line.slot as usize].load(Relaxed) {
                        0 => self.check_and_learn(line.block as usize, checksums)?,
                        known if known == checksum_of_line(simd, &self.bytes[line.place()]) => {}
                        _ => return Err(changed()),
                    }
                }
                Ok(())
            },
        )
    }

    /// Checks a block, and stores the checksums of all its lines.
    #[inline(never)]
    fn check_and_learn(&self, block: usize, checksums: &[AtomicU32]) -> Result<()> {
        let (place, (before, after)) = (self.start_of(block)..self.start_of(block + 1), self.around(block)?);
        // The compiler takes mapped bytes to be constant, and must not read those in place of the copy.
        let copy = std::hint::black_box(self.bytes.get(place.clone()).ok_or_else(changed)?.to_vec());
        if continued(before, &copy) != after {
            return Err(changed());
        }
        for line in self.lines_holding(place.clone()).map(|line| self.line(line, block, &place)) {
            let bytes = &copy[line.place().start - place.start..line.place().end - place.start];
            checksums[line.slot as usize].store(checksum_of_line(Simd::best(), bytes), Relaxed);
        }
        Ok(())
    }
}
