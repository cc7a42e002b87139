//! A checksum for each cache line of an extent, so that checking a few rows loads no bytes that the scan has not.
//!
//! The caller owns the table of those checksums, which starts as zeros. A line gets its checksum when it is first checked, from a
//! copy of the chunks around it that has passed their own check.

use super::{CHUNK_BYTES, Chunks};
use crate::{
    Result, check,
    pack::{LINE_BYTES, Simd, checksum_of_line},
    prefetch, vectorized,
};
use std::{
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

/// How many lines ahead a line and its checksum are prefetched.
const AHEAD: usize = 16;

impl Chunks {
    /// How far into a line the extent starts.
    #[inline(always)]
    fn skew(&self) -> usize {
        self.bytes.as_ptr().addr() % LINE_BYTES
    }

    /// The lines that hold these bytes. A place that was read from rotten bytes may be anywhere.
    #[inline(always)]
    pub fn lines_holding(&self, place: Range<usize>) -> Range<usize> {
        let (start, end) = (place.start + self.skew(), place.end.min(self.len()) + self.skew());
        if start < end { start / LINE_BYTES..end.div_ceil(LINE_BYTES) } else { 0..0 }
    }

    #[inline(always)]
    fn place_of(&self, line: usize) -> Range<usize> {
        (line * LINE_BYTES).saturating_sub(self.skew())..((line + 1) * LINE_BYTES - self.skew()).min(self.len())
    }

    pub fn check_lines(&self, lines: &[usize], checksums: &[AtomicU32]) -> Result<()> {
        let simd = Simd::best();
        vectorized(
            #[inline(always)]
            || {
                for (nth, &line) in lines.iter().enumerate() {
                    if let Some(&later) = lines.get(nth + AHEAD) {
                        prefetch(checksums, later);
                        prefetch(&self.bytes, later * LINE_BYTES);
                    }
                    let known = checksums[line].load(Relaxed);
                    if known == 0 {
                        self.check_and_learn(line, checksums)?;
                        continue;
                    }
                    let found = checksum_of_line(simd, &self.bytes[self.place_of(line)]);
                    check!(found == known, "its bytes have changed since they were checked");
                }
                Ok(())
            },
        )
    }

    /// Checks the chunks that hold a line, and stores the checksums of all lines within them.
    #[inline(never)]
    fn check_and_learn(&self, line: usize, checksums: &[AtomicU32]) -> Result<()> {
        let chunks = self.holding(self.place_of(line));
        let Range { start, end } = self.bytes_of(&chunks);
        let copy = &mut [0; 2 * CHUNK_BYTES][..end - start];
        copy.copy_from_slice(&self.bytes[start..end]);
        // The compiler takes mapped bytes to be constant, and must not read those in place of the copy.
        let copy = &*std::hint::black_box(copy);
        self.check_bytes(chunks, copy)?;
        for (line, place) in self.lines_holding(start..end).map(|line| (line, self.place_of(line))) {
            if start <= place.start && place.end <= end {
                let bytes = &copy[place.start - start..place.end - start];
                checksums[line].store(checksum_of_line(Simd::best(), bytes), Relaxed);
            }
        }
        Ok(())
    }
}
