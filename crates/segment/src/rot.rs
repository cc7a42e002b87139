//! Finds bits that have rotted in a mapped file since its checksums were verified. See journal/rot.md.
//!
//! When an extent of such a file is opened, each small chunk of it gets a checksum in memory. After a scan has read some
//! bytes, and before its result counts, only the chunks that hold those are checked.

use crate::{Extent, Result, check, format};
use bytes::Bytes;
use std::{
    ops::Range,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

/// A chunk takes half a microsecond to check, and its checksum a two-thousandth of its size in memory.
const CHUNK_BYTES: usize = 8 << 10;

fn chunk_checksum(chunk: &[u8]) -> u32 {
    format::checksum(chunk) as u32
}

/// An extent of a mapped file, with a checksum for each of its chunks.
pub(crate) struct Chunks {
    bytes: Bytes,
    checksums: Box<[u32]>,
}

impl Chunks {
    /// `bytes` start with the extent. Its own checksum is verified last, and so vouches for those of the chunks, and for
    /// whatever has been taken from its bytes so far.
    pub fn new(bytes: &Bytes, extent: Extent) -> Result<Self> {
        let bytes = bytes.slice(..extent.bytes as usize);
        let checksums = bytes.chunks(CHUNK_BYTES).map(chunk_checksum).collect();
        extent.verify(&bytes).map(|()| Self { bytes, checksums })
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// The chunks that hold these bytes. A place that was read from rotten bytes may be anywhere.
    fn holding(&self, place: Range<usize>) -> Range<usize> {
        place.start / CHUNK_BYTES..place.end.div_ceil(CHUNK_BYTES).min(self.checksums.len())
    }

    fn check_chunk(&self, chunk: usize) -> Result<()> {
        let bytes = &self.bytes[chunk * CHUNK_BYTES..self.bytes.len().min((chunk + 1) * CHUNK_BYTES)];
        check!(chunk_checksum(bytes) == self.checksums[chunk], "its bytes have changed since they were checked");
        Ok(())
    }

    /// Checks the bytes in some places. A chunk that neighbouring places share is checked once.
    pub fn check(&self, places: impl Iterator<Item = Range<usize>>) -> Result<()> {
        let mut last = None;
        let chunks = places.flat_map(|place| self.holding(place));
        chunks.filter(|&chunk| last.replace(chunk) != Some(chunk)).try_for_each(|chunk| self.check_chunk(chunk))
    }
}

/// An extent in which values are looked up, such as a dictionary, with the chunks that have been read since their check.
///
/// All scans share it, because one scan may use what another has looked up, from a cache.
pub(crate) struct Lookups {
    chunks: Chunks,
    /// A bit for each chunk.
    unchecked: Box<[AtomicU64]>,
    /// It is held during a check, so that no scan takes a chunk for intact while another is still checking it. Once it is
    /// an error it stays one.
    outcome: Mutex<Result<()>>,
}

impl Lookups {
    pub fn new(chunks: Chunks) -> Self {
        let unchecked = (0..chunks.checksums.len().div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
        Self { chunks, unchecked, outcome: Mutex::new(Ok(())) }
    }

    /// Records that these bytes have just been read.
    #[inline]
    pub fn note(&self, place: Range<usize>) {
        for chunk in self.chunks.holding(place) {
            self.note_bits(chunk / 64, 1 << (chunk % 64));
        }
    }

    #[inline]
    fn note_bits(&self, word: usize, bits: u64) {
        // Loading first keeps the cache line shared among the threads of a scan.
        if self.unchecked[word].load(SeqCst) & bits != bits {
            self.unchecked[word].fetch_or(bits, SeqCst);
        }
    }

    /// Records that so many values have just been read. `note_each` notes their places, unless they are so many that
    /// they may as well have been everywhere.
    #[inline]
    pub fn note_values(&self, count: usize, note_each: impl FnOnce()) {
        let chunks = self.chunks.checksums.len();
        if count < chunks {
            return note_each();
        }
        for word in 0..self.unchecked.len() {
            self.note_bits(word, u64::MAX >> 64usize.saturating_sub(chunks - 64 * word));
        }
    }

    /// Checks all that has been read so far.
    pub fn check(&self) -> Result<()> {
        let mut outcome = self.outcome.lock().unwrap_or_else(PoisonError::into_inner);
        for (position, word) in self.unchecked.iter().enumerate().filter(|(_, word)| word.load(SeqCst) != 0) {
            let mut bits = word.swap(0, SeqCst);
            while bits != 0 && outcome.is_ok() {
                *outcome = self.chunks.check_chunk(64 * position + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
        outcome.clone()
    }
}
