//! The replayable log that events are read from: Kafka, or a built-in log for clusters without it.
//!
//! [`Log`] is what the roles see, and [`Logs`] implements it for both. A reader never passes over a loss in silence: if the
//! log no longer goes on from what was read, it fails with [`LogError::Lost`].

mod builtin;
pub mod divergence;
mod kafka;
mod logs;

pub use builtin::node::LogNode;
pub use logs::Logs;

use async_trait::async_trait;
use baton_catalog::{Bookmark, Bookmarks, LogIdentity, LogPartition, Tail};
use baton_types::{Credentials, Millis, Offset, Offsets, Partition, Source, TableId, TableSpec, shaping::Envelope};
use bytes::Bytes;

/// A fetch has at most about this many bytes of records, or a single larger record.
pub const FETCH_BYTES: usize = 2 << 20;
/// A fetch has at most about this many records.
pub const FETCH_RECORDS: usize = 20_000;

/// Where a table's events are. The built-in log goes by the table's id, so a new table of an old name starts empty.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    Builtin(TableId),
    Kafka(KafkaTopic),
}

/// A Kafka topic, and how to connect to it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KafkaTopic {
    /// The cluster's bootstrap servers, separated by commas.
    pub servers: String,
    pub name: String,
    /// The table's own Kafka properties. They take the place of the node's properties of the same names.
    pub credentials: Credentials,
    /// Whether its readers give [`Fetched::envelopes`].
    pub with_envelopes: bool,
}

impl Stream {
    /// A topic that needs no credentials of its own, read without envelopes.
    pub fn kafka(servers: String, topic: &str) -> Self {
        Self::of_source(&Source { kafka: Some(servers), ..Source::default() }, topic, false)
    }

    /// A topic of the Kafka cluster that the source names.
    pub fn of_source(source: &Source, topic: &str, with_envelopes: bool) -> Self {
        let servers = source.kafka.clone().unwrap_or_default();
        let credentials = source.credentials.for_kafka();
        Self::Kafka(KafkaTopic { servers, name: topic.into(), credentials, with_envelopes })
    }

    /// One of a table's topics.
    pub fn of_topic(spec: &TableSpec, topic: &str) -> Self {
        Self::of_source(&spec.source, topic, spec.reads_envelopes())
    }

    /// What one of a table's partitions is read from, and its number there.
    pub fn of_partition(id: TableId, spec: &TableSpec, partition: Partition, tail: &Tail) -> (Self, Partition) {
        match tail.log_partition(spec, partition) {
            LogPartition::Builtin => (Self::Builtin(id), partition),
            LogPartition::Kafka { topic, partition } => (Self::of_topic(spec, &topic), partition),
        }
    }
}

/// Why a call to the log failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum LogError {
    /// The log has lost the offset asked for, or no longer has what was read before it. A new reader can go on from
    /// `resume`, expecting `log` and the `bookmarks` before that. Bookmarks beyond it stand for records in doubt.
    #[error("{reason}")]
    Lost {
        /// The offset from which a new reader can go on.
        reason: String,
        resume: Offset,
        log: LogIdentity,
        bookmarks: Bookmarks,
        /// Whether the cause is Kafka's retention.
        is_expired: bool,
    },
    /// The call may succeed if it is repeated. For an append the outcome is unknown.
    #[error("{0}")]
    Unavailable(String),
    /// The request is wrong, and repeating it will not help.
    #[error("{0}")]
    Invalid(String),
}

/// The result of one fetch: all the committed records in `offsets`, which start where the last fetch ended and may be empty.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// The log's identity. The caller stores it with `offsets.end`, and passes it to a later reader as `expected`. It may
    /// change from fetch to fetch with nothing lost.
    pub log: LogIdentity,
    pub offsets: Offsets,
    pub records: Vec<(Offset, Bytes)>,
    /// The key, headers and timestamp of each record if the stream asks for them, and otherwise empty.
    pub envelopes: Vec<Envelope>,
    /// The offsets, in order, of the records that have no value: Kafka's tombstones. Their payloads are empty.
    pub valueless: Vec<Offset>,
    /// The bookmark that stands for the records, if there are any.
    pub bookmark: Option<Bookmark>,
    /// How far the partition reaches, as far as the reader knows.
    pub end: Offset,
}

/// The operations on a log. The simulation has an implementation of its own.
#[async_trait]
pub trait Log: Send + Sync + 'static {
    /// How many partitions a Kafka topic has now.
    async fn partitions(&self, stream: &Stream) -> Result<u32, LogError>;

    /// For each of a Kafka topic's partitions, the offset of its first record from `time` on. If there is no such record, or
    /// no `time`, it is the partition's end.
    async fn offsets_at(&self, _stream: &Stream, _time: Option<Millis>) -> Result<Vec<Offset>, LogError> {
        Err(LogError::Invalid("this log is read from its start".into()))
    }

    /// Up to `count` of a Kafka topic's latest records.
    async fn sample(&self, _stream: &Stream, _count: usize) -> Result<Vec<(Bytes, Envelope)>, LogError> {
        Err(LogError::Invalid("this log gives no samples".into()))
    }

    /// Starts reading at `from`. Fetches fail with [`LogError::Lost`] if the log is not the `expected` one, or if it
    /// contradicts the `bookmarks`, which are those of the records before `from`.
    fn reader(
        &self,
        stream: &Stream,
        partition: Partition,
        from: Offset,
        expected: Option<LogIdentity>,
        bookmarks: Bookmarks,
    ) -> Box<dyn Reader>;

    /// Durably appends to the built-in log. `once` is a producer and its sequence number: repeating those appends nothing,
    /// and returns the same offsets.
    async fn append(
        &self,
        table: TableId,
        partition: Partition,
        once: Option<(String, u64)>,
        records: Vec<Bytes>,
    ) -> Result<Offsets, LogError>;

    /// Tells the built-in log that the records before `offset` are not needed any more. Kafka is left alone.
    /// The caller must repeat it now and then, since a log that restarts may forget. `Offset(u64::MAX)` says that the table
    /// is gone.
    async fn release(&self, stream: &Stream, partition: Partition, offset: Offset) -> Result<(), LogError>;
}

/// Reads one partition in order.
#[async_trait]
pub trait Reader: Send {
    /// Waits up to about 100 ms for records. After an error, or if dropped unfinished, it has consumed nothing.
    async fn fetch(&mut self) -> Result<Fetched, LogError>;
}
