//! The requests to the built-in log. Records travel packed, as the log stores them: each after its length.

use baton_catalog::LogIdentity;
use baton_types::{Offset, Partition, TableId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Answered once the records are durable, or with the reason why they never will be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendLog {
    pub table: TableId,
    pub partition: Partition,
    /// The producer and its sequence number.
    pub once: Option<(String, u64)>,
    pub records: Bytes,
}

/// Answered when there are records at `from`, or in about 100 ms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchLog {
    pub table: TableId,
    pub partition: Partition,
    pub from: Offset,
    /// The identity that came with the offset `from`.
    pub expected: Option<LogIdentity>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogReply {
    /// Consecutive batches, of which the first starts at `first` and holds the offset that was asked for.
    Batches {
        log: LogIdentity,
        /// The run that appended all of these batches.
        writer: LogIdentity,
        first: Offset,
        batches: Vec<Bytes>,
        end: Offset,
    },
    Lost {
        log: LogIdentity,
        reason: String,
        resume: Offset,
    },
    /// The offsets before the one that was asked for may now name other records than those that were read.
    Diverged {
        log: LogIdentity,
        reason: String,
        /// The first offset that the log has.
        start: Offset,
        /// The runs that have appended to the partition, in order, with the offset at which each stopped.
        writers: Vec<(LogIdentity, Offset)>,
    },
}

/// The records before `before` may be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseLog {
    pub table: TableId,
    pub partition: Partition,
    pub before: Offset,
}
