//! The replayable event log: Kafka, or the built-in stand-in.

mod builtin;
pub mod divergence;
mod kafka;
mod logs;

pub use builtin::node::LogNode;
pub use logs::Logs;

use async_trait::async_trait;
use baton_catalog::{Bookmark, Bookmarks, LogIdentity};
use baton_types::{Offset, Offsets, Partition, TableId, TableSpec};
use bytes::Bytes;

/// A fetch has at most about this many bytes of records, or a single larger record.
pub const FETCH_BYTES: usize = 2 << 20;
/// A fetch has at most about this many records.
pub const FETCH_RECORDS: usize = 20_000;

/// A table's events. The built-in log goes by the table's id, so a new table of an old name starts empty.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    Builtin(TableId),
    Kafka { servers: String, topic: String },
}

impl Stream {
    pub fn of(id: TableId, spec: &TableSpec) -> Self {
        match &spec.source.kafka {
            Some(servers) => Self::Kafka { servers: servers.clone(), topic: spec.topic().to_owned() },
            None => Self::Builtin(id),
        }
    }
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum LogError {
    /// The log has lost the offset asked for, or no longer has what was read before it. A new reader can go on from
    /// `resume`, expecting `log` and the `bookmarks` before that. Bookmarks beyond it stand for records in doubt.
    #[error("{reason}")]
    Lost {
        reason: String,
        resume: Offset,
        log: LogIdentity,
        bookmarks: Bookmarks,
        /// The cause is Kafka's retention.
        is_expired: bool,
    },
    /// Try again. For an append the outcome is unknown.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Invalid(String),
}

/// All the committed records in `offsets`, which start where the last fetch ended and may be empty.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// Keep it with `offsets.end`, to pass as `expected`. It may change from fetch to fetch with nothing lost.
    pub log: LogIdentity,
    pub offsets: Offsets,
    pub records: Vec<(Offset, Bytes)>,
    /// For the records, if there are any.
    pub bookmark: Option<Bookmark>,
    /// How far the partition reaches, as far as the reader knows.
    pub end: Offset,
}

#[async_trait]
pub trait Log: Send + Sync + 'static {
    /// How many partitions a Kafka topic has now.
    async fn partitions(&self, stream: &Stream) -> Result<u32, LogError>;

    /// Up to `count` of a Kafka topic's latest records.
    async fn sample(&self, _stream: &Stream, _count: usize) -> Result<Vec<Bytes>, LogError> {
        Err(LogError::Invalid("this log gives no samples".into()))
    }

    /// Reads from `from` on. If `expected` is given and the log is another one, what was there counts as lost.
    /// So it does if the log contradicts the `bookmarks`, which are those of the records before `from`.
    fn reader(
        &self,
        stream: &Stream,
        partition: Partition,
        from: Offset,
        expected: Option<LogIdentity>,
        bookmarks: Bookmarks,
    ) -> Box<dyn Reader>;

    /// Durably appends to the built-in log. A repeated producer and sequence appends nothing and gives the same offsets.
    async fn append(
        &self,
        table: TableId,
        partition: Partition,
        once: Option<(String, u64)>,
        records: Vec<Bytes>,
    ) -> Result<Offsets, LogError>;

    /// Tells the built-in log that the records before `offset` are not needed any more. Kafka is left alone.
    /// Repeat it now and then: a log that restarts may forget. `Offset(u64::MAX)` says that the table is gone.
    async fn release(&self, stream: &Stream, partition: Partition, offset: Offset) -> Result<(), LogError>;
}

#[async_trait]
pub trait Reader: Send {
    /// Waits up to about 100 ms for records. After an error, or if dropped unfinished, it has consumed nothing.
    async fn fetch(&mut self) -> Result<Fetched, LogError>;
}
