//! How a busy table gets more copies than the catalog knows of: a mirror of its tail on a broker, and extra copies of
//! its busiest files on servers. Both are caches, so they can change who is asked but never what counts.

use baton_types::{FileRef, Intervals, Millis, NodeId, Offset, Offsets, Partition, SegmentMeta, TableId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Asks an ingester for the last batches that hold any of these saved offsets. It fails unless it holds all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyTail {
    pub table: TableId,
    pub partition: Partition,
    pub offsets: Offsets,
    /// The reply has as many batches as fit in this many decoded bytes, which may be none.
    pub most_bytes: u64,
}

/// Asks a partition's leader for the file of the checkpoint that starts at `from`, as soon as it has been encoded. That
/// is before it is saved, so it counts only if a commit then lists a file with its checksum. The reply has no file if
/// the checkpoint has been saved already, is larger than `most_bytes`, or takes long to come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyUnsaved {
    pub table: TableId,
    pub partition: Partition,
    pub from: Offset,
    pub most_bytes: u64,
}

/// A copy of exactly the valid events of `offsets`. In a reply, each batch starts where the one before it ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopiedBatch {
    pub offsets: Offsets,
    pub spans: Intervals,
    /// How long ago the batch was saved.
    pub age: Millis,
    pub segments: Vec<Bytes>,
}

/// Divides the servers, and the files of a table, into a few stripes. Every server keeps a copy of every busy file
/// of its stripe, so a query needs only one server from each stripe, and any one will do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Striping {
    pub table: TableId,
    /// The number of stripes. It is a power of two, so when it doubles, servers keep half of their copies and need no
    /// new ones.
    pub stripes: u32,
    /// New files that end after this time are copied by their stripe before they are committed. Others are when they are asked for.
    pub since: Millis,
}

impl Striping {
    pub fn stripe_of_server(&self, server: NodeId) -> usize {
        (server.0 % self.stripes.max(1)) as usize
    }

    /// The stripe that copies a new file ahead, if any does. A file is in the stripe of its first holder.
    /// So a stripe with more servers gets more of the work.
    pub fn stripe_of_file(&self, file: &SegmentMeta, holders: &[NodeId]) -> Option<usize> {
        let first = holders.first().filter(|_| file.spans.hull().to > self.since)?;
        Some(self.stripe_of_server(*first))
    }
}

/// Asks a server to make an extra copy of a file that is about to be committed. The reply comes once it has, or cannot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyAhead {
    pub file: FileRef,
}
