//! Runs: what a thread's table held when it was full, in order of partition.
//!
//! A run has a [chunk](super::chunk) for each partition.

use super::{
    PARTITIONS,
    chunk::{Chunks, RunKey},
    storage::{SpillFile, Storage, Stored},
};
use crate::{
    ScanError,
    codec::{Reader, Writer},
    error::Result,
    partial::Groups,
};
use baton_types::scan::ChunkForm;
use bytes::Bytes;
use std::{fmt, io, ops::Range, sync::Arc};
use zstd::bulk::Compressor;

/// A run is judged by so many of its last bytes, which are totals if it has any.
const SAMPLE_BYTES: usize = 8 << 10;
/// A run that goes to disk is compressed if its sample shrinks so many times. Ordinary totals are narrow already, and do not.
const SPARSE_RATIO: usize = 4;
/// The quickest ordinary level is enough for zeros.
const COMPRESSION_LEVEL: i32 = 1;

struct Run {
    /// Where each partition's chunk starts, and where the last ends.
    starts: Vec<u32>,
    /// Set if each chunk is stored compressed: the same for those.
    compressed_starts: Option<Vec<usize>>,
    stored: Stored,
}

impl Run {
    fn range(&self, partitions: &Range<usize>) -> Range<usize> {
        self.starts[partitions.start] as usize..self.starts[partitions.end] as usize
    }

    /// The chunks of `partitions`.
    fn read(&self, partitions: &Range<usize>) -> Result<Bytes> {
        let range = self.range(partitions);
        let Some(starts) = &self.compressed_starts else { return self.stored.read(range) };
        let compressed = self.stored.read(starts[partitions.start]..starts[partitions.end])?;
        let chunks = zstd::bulk::decompress(&compressed, range.len()).ok().filter(|it| it.len() == range.len());
        chunks.map(Bytes::from).ok_or_else(|| self.stored.damaged())
    }
}

/// Whether a run has nearly only empty totals. So has one of a wide pivot, in which a group has had a row for only a few of its totals.
fn is_sparse(run: &[u8]) -> bool {
    let sample = &run[run.len().saturating_sub(SAMPLE_BYTES)..];
    zstd::bulk::compress(sample, COMPRESSION_LEVEL).is_ok_and(|it| it.len() * SPARSE_RATIO <= sample.len())
}

/// Compresses each chunk of a run by itself. Also gives where each then starts.
fn compress(run: &[u8], starts: &[u32]) -> io::Result<(Bytes, Vec<usize>)> {
    let (mut compressor, mut compressed, mut new_starts) = (Compressor::new(COMPRESSION_LEVEL)?, Vec::new(), vec![0]);
    for chunk in starts.windows(2) {
        compressed.extend(compressor.compress(&run[chunk[0] as usize..chunk[1] as usize])?);
        new_starts.push(compressed.len());
    }
    compressed.shrink_to_fit();
    Ok((compressed.into(), new_starts))
}

/// The groups of some rows, not yet merged: one group may be in many runs, but always in the same partition.
#[derive(Clone, Default)]
pub struct Runs(Vec<Arc<Run>>);

/// Some consecutive partitions of one run, as they travel between nodes.
pub struct Slice {
    pub chunk_bytes: Vec<u32>,
    pub chunks: Bytes,
}

impl fmt::Debug for Runs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} runs", self.len())
    }
}

impl Runs {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn append(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
    }

    /// The size of the chunks of `partitions`, in all runs together.
    pub fn bytes(&self, partitions: &Range<usize>) -> u64 {
        self.0.iter().map(|run| run.range(partitions).len() as u64).sum()
    }

    pub fn bytes_on_disk(&self) -> u64 {
        let on_disk = self.0.iter().filter(|run| run.stored.is_on_disk());
        on_disk.map(|run| run.range(&(0..PARTITIONS)).len() as u64).sum()
    }

    /// One run's chunk for a partition. It is empty if the run has no group there.
    pub(crate) fn chunk(&self, run: usize, partition: usize) -> Result<Bytes> {
        self.0[run].read(&(partition..partition + 1))
    }

    /// The error for a chunk of one run that fails its checksum.
    pub(crate) fn damaged(&self, run: usize) -> ScanError {
        self.0[run].stored.damaged()
    }

    /// Reads some partitions of one run. What comes from disk is checked here, so that damage is blamed on this node.
    pub fn slice(&self, run: usize, partitions: &Range<usize>) -> Result<Slice> {
        let run = &self.0[run];
        let starts = &run.starts[partitions.start..=partitions.end];
        let chunks = run.read(partitions)?;
        let chunk = |pair: &[u32]| &chunks[(pair[0] - starts[0]) as usize..(pair[1] - starts[0]) as usize];
        let is_damaged = |chunk: &[u8]| !chunk.is_empty() && Reader::checked(chunk).is_err();
        if run.stored.is_on_disk() && starts.windows(2).map(chunk).any(is_damaged) {
            return Err(run.stored.damaged());
        }
        Ok(Slice { chunk_bytes: starts.windows(2).map(|pair| pair[1] - pair[0]).collect(), chunks })
    }
}

/// Makes runs, on one thread.
pub(crate) struct RunWriter {
    storage: Arc<Storage>,
    file: SpillFile,
    /// How many times the groups have been partitioned before. Each round uses other bits of their hashes.
    depth: u32,
    runs: Runs,
}

impl RunWriter {
    pub fn new(storage: Arc<Storage>, depth: u32) -> Self {
        Self { storage, file: SpillFile::default(), depth, runs: Runs::default() }
    }

    pub fn finish(self) -> Runs {
        self.runs
    }

    /// Adds a run of one or more groups, which have these `numbers` among the `totals`. Without keys it goes to partition 0.
    pub fn write(&mut self, keys: &[RunKey], (totals, numbers): (&Groups, &[u32]), form: ChunkForm) -> Result<()> {
        let chunks = Chunks::of(keys, numbers, form, self.depth);
        let (mut to, mut starts) = (Writer(Vec::with_capacity(chunks.likely_bytes(totals))), vec![0]);
        for partition in 0..PARTITIONS {
            chunks.write(partition, totals, &mut to);
            let too_large = |_| ScanError::TooLarge("a few of the query's groups take gigabytes".into());
            starts.push(u32::try_from(to.0.len()).map_err(too_large)?);
        }
        to.0.shrink_to_fit();
        self.push(starts, to.0.into())
    }

    /// Adds the slice of a run that another node sent. Its first partition is `first`, and partitions outside it are
    /// empty.
    pub fn copy(&mut self, first: usize, Slice { chunk_bytes, chunks }: Slice) -> Result<()> {
        let total: u64 = chunk_bytes.iter().copied().map(u64::from).sum();
        if first + chunk_bytes.len() > PARTITIONS || total != chunks.len() as u64 || total > u32::MAX.into() {
            return Err(ScanError::Internal("another node sent malformed partitions".into()));
        }
        let mut starts = vec![0; first + 1];
        for bytes in chunk_bytes {
            starts.push(starts[starts.len() - 1] + bytes);
        }
        starts.resize(PARTITIONS + 1, total as u32);
        self.push(starts, chunks)
    }

    fn push(&mut self, starts: Vec<u32>, bytes: Bytes) -> Result<()> {
        if !bytes.is_empty() {
            let (bytes, compressed_starts) = if !self.storage.has_memory_for(bytes.len()) && is_sparse(&bytes) {
                let (bytes, starts) = compress(&bytes, &starts).map_err(|it| ScanError::Internal(it.to_string()))?;
                (bytes, Some(starts))
            } else {
                (bytes, None)
            };
            let stored = self.storage.store(bytes, &mut self.file)?;
            self.runs.0.push(Arc::new(Run { starts, compressed_starts, stored }));
        }
        Ok(())
    }
}
