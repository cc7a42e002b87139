//! Finds bits that have rotted in a mapped file since its checksums were verified. See journal/rot.md.
//!
//! Small parts of such a file get a checksum in memory, when the file's own checksum of a larger part is verified. After a scan
//! has read some bytes, and before its result counts, only the parts that hold those are checked. Each checksum is a CRC that
//! goes on from the one before, so a run of parts is checked in one pass, which is twice as fast as a pass for each.

mod blocks;
mod lines;
mod rows;

pub(crate) use blocks::Blocks;
pub(crate) use rows::BlockRead;

use crate::{Error, Result};
use bytes::Bytes;
use std::{
    ops::Range,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
};

/// The checksums of an extent in which values are looked up take 0.4% of its size in memory.
const CHUNK_BYTES: usize = 1 << 10;
/// Once a value has been read for every so many chunks, checking all costs less than noting where further values lie.
const CHUNKS_PER_NOTED_VALUE: usize = 2;

/// The CRC of the bytes that have the CRC `before`, followed by `bytes`.
fn continued(before: u32, bytes: &[u8]) -> u32 {
    let mut crc = crc32fast::Hasher::new_with_initial(before);
    crc.update(bytes);
    crc.finalize()
}

#[cold]
fn changed() -> Error {
    Error::Corrupt("its bytes have changed since they were checked".into())
}

/// Some bytes of a mapped file, with a checksum for each chunk of `BYTES`.
pub(crate) struct Chunks<const BYTES: usize = CHUNK_BYTES> {
    bytes: Bytes,
    checksums: Box<[u32]>,
}

impl<const BYTES: usize> Chunks<BYTES> {
    /// The caller must verify the file's own checksum of these bytes afterwards, which then vouches for those of the chunks.
    pub fn new(bytes: Bytes) -> Self {
        let mut so_far = 0;
        let checksum = |chunk| {
            so_far = continued(so_far, chunk);
            so_far
        };
        Self { checksums: bytes.chunks(BYTES).map(checksum).collect(), bytes }
    }

    /// The memory that the checksums of so many bytes take.
    pub fn memory_bytes(bytes: usize) -> usize {
        bytes.div_ceil(BYTES) * size_of::<u32>()
    }

    /// The chunks that hold these bytes. A place that was read from rotten bytes may be anywhere.
    fn holding(&self, place: Range<usize>) -> Range<usize> {
        place.start / BYTES..place.end.div_ceil(BYTES).min(self.checksums.len())
    }

    fn check_run(&self, chunks: Range<usize>) -> Result<()> {
        if chunks.is_empty() {
            return Ok(());
        }
        let before = chunks.start.checked_sub(1).map_or(0, |chunk| self.checksums[chunk]);
        let bytes = &self.bytes[chunks.start * BYTES..self.bytes.len().min(chunks.end * BYTES)];
        if continued(before, bytes) == self.checksums[chunks.end - 1] { Ok(()) } else { Err(changed()) }
    }

    /// Checks some ranges of chunks. Neighbours that touch or overlap are checked as one.
    fn check_runs(&self, ranges: impl Iterator<Item = Range<usize>>) -> Result<()> {
        let mut run = 0..0;
        for next in ranges {
            if (run.start..=run.end).contains(&next.start) {
                run.end = run.end.max(next.end);
            } else {
                self.check_run(std::mem::replace(&mut run, next))?;
            }
        }
        self.check_run(run)
    }

    /// Checks the bytes in some places.
    pub fn check(&self, places: impl Iterator<Item = Range<usize>>) -> Result<()> {
        self.check_runs(places.map(|place| self.holding(place)))
    }
}

/// An extent in which values are looked up, such as a dictionary, with the chunks that have been read since their check.
///
/// All scans share it, because one scan may use what another has looked up, from a cache.
pub(crate) struct Lookups {
    chunks: Chunks,
    /// A bit for each chunk.
    unchecked: Box<[AtomicU64]>,
    /// How many values have been read since the last check. If they are [many](Self::are_many), no chunk counts as checked.
    values: AtomicUsize,
    /// It is held during a check, so that no scan takes a chunk for intact while another is still checking it. Once it is
    /// an error it stays one.
    outcome: Mutex<Result<()>>,
}

impl Lookups {
    pub fn new(chunks: Chunks) -> Self {
        let unchecked = (0..chunks.checksums.len().div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
        Self { chunks, unchecked, values: AtomicUsize::new(0), outcome: Mutex::new(Ok(())) }
    }

    /// Records that these bytes have just been read.
    #[inline]
    pub fn note(&self, place: Range<usize>) {
        for chunk in self.chunks.holding(place) {
            let (word, bit) = (&self.unchecked[chunk / 64], 1 << (chunk % 64));
            // Loading first keeps the cache line shared among the threads of a scan.
            if word.load(SeqCst) & bit == 0 {
                word.fetch_or(bit, SeqCst);
            }
        }
    }

    #[inline]
    fn are_many(&self, values: usize) -> bool {
        values * CHUNKS_PER_NOTED_VALUE > self.chunks.checksums.len()
    }

    /// Records that so many values have just been read. `note_each` notes their places, unless they are so many that
    /// they may as well have been everywhere.
    #[inline]
    pub fn note_values(&self, count: usize, note_each: impl FnOnce()) {
        if !self.are_many(self.values.load(SeqCst)) && !self.are_many(self.values.fetch_add(count, SeqCst) + count) {
            note_each();
        }
    }

    /// Checks all that has been read so far.
    pub fn check(&self) -> Result<()> {
        let mut outcome = self.outcome.lock().unwrap_or_else(PoisonError::into_inner);
        if self.are_many(self.values.swap(0, SeqCst)) && outcome.is_ok() {
            self.unchecked.iter().for_each(|word| word.store(0, SeqCst));
            *outcome = self.chunks.check_run(0..self.chunks.checksums.len());
        }
        for (position, word) in self.unchecked.iter().enumerate().filter(|(_, word)| word.load(SeqCst) != 0) {
            let left = std::iter::successors(Some(word.swap(0, SeqCst)), |bits| Some(bits & bits.wrapping_sub(1)));
            let chunks = left.take_while(|bits| *bits != 0).map(|bits| 64 * position + bits.trailing_zeros() as usize);
            if outcome.is_ok() {
                *outcome = self.chunks.check_runs(chunks.map(|chunk| chunk..chunk + 1));
            }
        }
        outcome.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_fails_exactly_the_checks_that_cover_its_chunk() {
        let sound: Bytes = (0..5 * CHUNK_BYTES + 7).map(|at| (at * at / 3) as u8).collect();
        for rotten in 0..6 {
            let mut bytes = sound.to_vec();
            bytes[rotten * CHUNK_BYTES + 6] ^= 1;
            for read in 0..1 << 6 {
                let chunks: Chunks = Chunks { bytes: bytes.clone().into(), ..Chunks::new(sound.clone()) };
                let places =
                    (0..6).filter(|chunk| read >> chunk & 1 == 1).map(|it| it * CHUNK_BYTES..it * CHUNK_BYTES + 1);
                let is_covered = read >> rotten & 1 == 1;
                assert_eq!(chunks.check(places.clone()).is_err(), is_covered);
                assert_eq!(chunks.check(places.clone().rev()).is_err(), is_covered);
                let lookups = Lookups::new(chunks);
                places.for_each(|place| lookups.note(place));
                assert_eq!(lookups.check().is_err(), is_covered);
            }
        }
    }
}
