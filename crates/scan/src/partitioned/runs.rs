//! Runs: what a thread's table held when it was full, in order of partition.
//!
//! A run has a chunk for each partition. A chunk is an encoded partial with [packed keys](super::keys) and a checksum,
//! so it is the same in memory, on disk and on the wire.

use super::{
    PARTITION_BITS, PARTITIONS, keys,
    storage::{SpillFile, Storage, Stored},
};
use crate::{
    ScanError,
    codec::{Reader, Writer},
    error::Result,
    partial::Groups,
    vector::Vector,
};
use bytes::Bytes;
use std::{fmt, ops::Range, sync::Arc};

struct Run {
    /// Where each partition's chunk starts, and where the last ends.
    starts: Vec<u32>,
    stored: Stored,
}

impl Run {
    fn range(&self, partitions: &Range<usize>) -> Range<usize> {
        self.starts[partitions.start] as usize..self.starts[partitions.end] as usize
    }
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
        self.0[run].stored.read(self.0[run].range(&(partition..partition + 1)))
    }

    /// The error for a chunk of one run that fails its checksum.
    pub(crate) fn damaged(&self, run: usize) -> ScanError {
        self.0[run].stored.damaged()
    }

    /// Reads some partitions of one run. What comes from disk is checked here, so that damage is blamed on this node.
    pub fn slice(&self, run: usize, partitions: &Range<usize>) -> Result<Slice> {
        let run = &self.0[run];
        let starts = &run.starts[partitions.start..=partitions.end];
        let chunks = run.stored.read(run.range(partitions))?;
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
    /// Beyond this depth, a hash has no unused bits left.
    pub const MAX_DEPTH: u32 = u64::BITS / PARTITION_BITS - 1;

    pub fn new(storage: Arc<Storage>, depth: u32) -> Self {
        Self { storage, file: SpillFile::default(), depth, runs: Runs::default() }
    }

    pub fn finish(self) -> Runs {
        self.runs
    }

    /// Adds a run of the groups, with these packed keys in place of their own. Groups without keys go to partition 0.
    pub fn write(&mut self, packed_keys: Option<&Vector>, groups: &Groups) -> Result<()> {
        let count = groups.keys.len();
        let shift = u64::BITS - (self.depth + 1) * PARTITION_BITS;
        let partition_of: Vec<u8> = match packed_keys {
            Some(packed) => (0..count).map(|group| (keys::hash(packed.get(group)) >> shift) as u8).collect(),
            None => vec![0],
        };
        let (order, ends) = sort_by_partition(&partition_of);

        /// A guess at a group's bytes beside its key's text, to spare the buffer most of its growing.
        const USUAL_BYTES: usize = 16;
        let mut to = Writer(Vec::with_capacity(count * USUAL_BYTES + packed_keys.map_or(0, |it| it.bytes.len())));
        let (mut starts, mut first) = (vec![0], 0);
        for end in ends {
            let members = &order[first..end];
            if !members.is_empty() {
                let start = to.0.len();
                if let Some(packed) = packed_keys {
                    packed.write_rows(members, &mut to);
                }
                groups.write_totals(members, &mut to);
                to.checksum_from(start);
            }
            let too_large = |_| ScanError::TooLarge("a few of the query's groups take gigabytes".into());
            starts.push(u32::try_from(to.0.len()).map_err(too_large)?);
            first = end;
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
            let stored = self.storage.store(bytes, &mut self.file)?;
            self.runs.0.push(Arc::new(Run { starts, stored }));
        }
        Ok(())
    }
}

/// The groups in order of partition, and where each partition ends among them.
fn sort_by_partition(partition_of: &[u8]) -> (Vec<u32>, [usize; PARTITIONS]) {
    let mut next = [0; PARTITIONS];
    partition_of.iter().for_each(|&partition| next[usize::from(partition)] += 1);
    let mut before = 0;
    for place in &mut next {
        before += std::mem::replace(place, before);
    }
    let mut order = vec![0; partition_of.len()];
    for (group, &partition) in (0..).zip(partition_of) {
        let place = &mut next[usize::from(partition)];
        order[*place] = group;
        *place += 1;
    }
    (order, next)
}
