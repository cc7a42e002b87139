//! The replayable log that events are read from: Kafka, or a built-in log for clusters without it.
//!
//! [`Log`] is what the roles see, and [`Logs`] implements it for both. A reader never passes over a loss in silence: if the
//! log no longer goes on from what was read, it fails with [`LogError::Lost`].

mod builtin;
pub mod divergence;
mod kafka;
mod logs;

pub use builtin::{is_same_disk, node::LogNode};
pub use logs::Logs;

use async_trait::async_trait;
use baton_catalog::{Bookmark, Bookmarks, Digest, GroupOffset, Landmarks, LogIdentity, LogPartition, NewRun, Tail};
use baton_types::{
    Credentials, Epoch, Millis, Offset, Offsets, Partition, Source, Start, TableId, TableSpec, shaping::Envelope,
};
use baton_wire::{AppendSender, LogContents, ReleaseLogLater, RoutedReply};
use bytes::Bytes;
use divergence::Evidence;
use std::time::Duration;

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

/// Where a reader starts, and what it expects of the log there.
#[derive(Clone, Debug, Default)]
pub struct Place {
    pub next: Offset,
    /// Where reading began. The log's records before it were never read.
    pub start: Offset,
    pub log: Option<LogIdentity>,
    /// The bookmarks of the records from `start` to `next`.
    pub bookmarks: Bookmarks,
    /// The caller will [truncate](Fetched::truncate) the fetch that reaches this offset, and make no other.
    pub limit: Option<Offset>,
}

impl Place {
    /// A place with no bookmarks to compare.
    pub fn at(next: Offset, log: Option<LogIdentity>) -> Self {
        Self { next, log, ..Self::default() }
    }

    /// The place after all that one of a table's partitions has saved.
    pub fn saved(spec: &TableSpec, partition: Partition, tail: &Tail) -> Self {
        let (next, start) = (tail.log_offset(tail.saved), tail.log_start(spec, partition));
        Self { next, start, log: tail.log, bookmarks: tail.bookmarks.clone(), limit: None }
    }
}

/// What an append says beside its records.
#[derive(Clone, Debug, Default)]
pub struct AppendOptions {
    /// A producer and its sequence number. Repeating those appends nothing, and returns the same offsets.
    pub once: Option<(String, u64)>,
    /// See [`baton_wire::AppendLog::user`].
    pub user: Option<String>,
    /// See [`baton_wire::AppendLog::user_mark`].
    pub user_mark: u32,
    /// See [`baton_wire::AppendLog::own_producer`].
    pub own_producer: Option<String>,
    /// See [`baton_wire::AppendLog::saved`].
    pub saved: Option<(LogIdentity, Offset)>,
    /// Whether it is an [`baton_wire::AppendInRun`].
    pub in_saved_run: bool,
    /// See [`baton_wire::AppendLog::refusal`].
    pub refusal: Option<String>,
    pub sender: Option<AppendSender>,
}

/// The records of one partition in [`Log::append_routed`].
pub struct RoutedRecords {
    pub partition: Partition,
    /// See [`baton_wire::RoutedPart::saved`].
    pub saved: Option<(LogIdentity, Offset)>,
    pub records: Vec<Bytes>,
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
    /// Nothing was appended. Commit this as a [`baton_catalog::TableOp::RecordRun`], and append again.
    #[error("the built-in log has restarted")]
    NewRun(NewRun),
    /// The call may succeed if it is repeated. For an append the outcome is unknown.
    #[error("{0}")]
    Unavailable(String),
    /// A fetch is still waiting for the client's quota. The log is well, and the call should be repeated.
    #[error(
        "Kafka keeps it waiting, because Baton has used up its quota there (consumer_byte_rate or request_percentage)"
    )]
    Throttled,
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
    /// The log's timestamps, each with the first of the consecutive records that have it. One that is unknown is not positive.
    pub times: Vec<(Offset, Millis)>,
    /// The key, headers and timestamp of each record if the stream asks for them, and otherwise empty.
    pub envelopes: Vec<Envelope>,
    /// The offsets, in order, of the records that have no value: Kafka's tombstones. Their payloads are empty.
    pub valueless: Vec<Offset>,
    /// The bookmark that stands for the records, if there are any.
    pub bookmark: Option<Bookmark>,
    /// The first offset that Kafka still has, as far as the reader knows.
    pub log_start: Offset,
    /// How far the partition reaches, as far as the reader knows.
    pub end: Offset,
    /// How many partitions its records may have been routed over, as the log said after they were fetched.
    pub log_partitions: u32,
    /// On what evidence the reader holds that the log goes on from its place.
    pub evidence: Evidence,
}

impl Fetched {
    /// Drops the records from `end` on, which must be the [`Place::limit`]. The reader is beyond them, and so of no further use.
    pub fn truncate(&mut self, end: Offset) {
        self.offsets.end = self.offsets.end.min(end);
        let kept = self.records.partition_point(|(offset, _)| *offset < end);
        if kept < self.records.len() {
            self.records.truncate(kept);
            self.envelopes.truncate(kept);
            self.times.retain(|(offset, _)| *offset < end);
            self.valueless.retain(|offset| *offset < end);
            // The built-in log's bookmark holds for each of its records. Kafka's does not, so its reader keeps to the limit.
            self.bookmark =
                self.bookmark.zip(self.records.last()).map(|(it, (offset, _))| Bookmark { offset: *offset, ..it });
        }
    }

    /// The records' Kafka keys, each with whether its record has a value.
    pub fn keys(&self) -> impl Iterator<Item = (&[u8], bool)> {
        let records = self.records.iter().zip(&self.envelopes);
        records
            .filter_map(|((offset, _), it)| Some((it.key.as_deref()?, self.valueless.binary_search(offset).is_err())))
    }
}

/// What [`Log::landmarks`] has found, and in which log.
#[derive(Debug, Default)]
pub struct FoundLandmarks {
    pub log: LogIdentity,
    /// The first offset that the partition still has.
    pub log_start: Offset,
    pub landmarks: Landmarks,
}

/// The operations on a log. The simulation has an implementation of its own.
#[async_trait]
pub trait Log: Send + Sync + 'static {
    /// A Kafka topic's identity, and how many partitions it has now.
    async fn describe(&self, stream: &Stream) -> Result<(LogIdentity, u32), LogError>;

    /// Whether this node has been told where the built-in log is.
    fn has_builtin(&self) -> bool {
        true
    }

    /// The identity of the built-in log.
    async fn builtin_identity(&self) -> Result<LogIdentity, LogError> {
        Err(LogError::Invalid("there is no built-in log".into()))
    }

    /// For each of a Kafka topic's partitions, the offset that `start` stands for. If a partition has no record from that
    /// time on, it is the partition's end.
    async fn offsets_at(&self, stream: &Stream, start: Start) -> Result<Vec<Offset>, LogError>;

    /// A Kafka topic's identity, and where each of its partitions ends, beyond any open transaction. A reader knows only of
    /// what it may read.
    async fn written_ends(&self, stream: &Stream) -> Result<(LogIdentity, Vec<Offset>), LogError>;

    /// Up to `count` of a Kafka topic's latest records.
    async fn sample(&self, _stream: &Stream, _count: usize) -> Result<Vec<(Bytes, Envelope)>, LogError> {
        Err(LogError::Invalid("this log gives no samples".into()))
    }

    /// Starts reading at a place. Fetches fail with [`LogError::Lost`] if the log is not the one that is expected there, or
    /// if it contradicts the bookmarks.
    fn reader(&self, stream: &Stream, partition: Partition, from: Place) -> Box<dyn Reader>;

    /// Reads `offsets` of the topic `log` again, slowly. If their records contradict the digest of those that were `read`,
    /// it returns the offsets that it compared. The built-in log needs no digests.
    async fn recheck(
        &self,
        _stream: &Stream,
        _partition: Partition,
        _log: Option<LogIdentity>,
        _offsets: Offsets,
        _read: Digest,
    ) -> Result<Option<Offsets>, LogError> {
        Ok(None)
    }

    /// Like [`Self::recheck`], but says whether Kafka has all the records that were `read`, and no others.
    async fn is_intact(
        &self,
        _stream: &Stream,
        _partition: Partition,
        _offsets: Offsets,
        _read: Digest,
    ) -> Result<bool, LogError> {
        Ok(true)
    }

    /// Commits a table's `offset` to a consumer group that only this process writes. `None` if Kafka has not taken it within
    /// `patience`, and at once if it did not the last time. The group changes when Kafka may have lost one of its offsets.
    /// The offset goes back only in a later `epoch` of the table's partition, as after a skip.
    async fn commit_offset(
        &self,
        _stream: &Stream,
        _partition: Partition,
        _table: TableId,
        _epoch: Epoch,
        _offset: Offset,
        _patience: Duration,
    ) -> Option<GroupOffset> {
        None
    }

    /// What is left of such an offset, which is 0 if its group has none. `None` if that tells nothing, since it may have expired.
    async fn committed_offset(
        &self,
        _stream: &Stream,
        _partition: Partition,
        _committed: GroupOffset,
    ) -> Result<Option<Offset>, LogError> {
        Ok(None)
    }

    /// For each of a topic's first so many `partitions`, the highest offset that any of Baton's groups has, or 0.
    async fn furthest_committed(&self, _stream: &Stream, _partitions: u32) -> Result<Vec<Offset>, LogError> {
        Ok(Vec::new())
    }

    /// The landmark of the first record from each of the ascending `places` on, if Kafka still has that offset.
    async fn landmarks(
        &self,
        _stream: &Stream,
        _partition: Partition,
        _places: Vec<Offset>,
    ) -> Result<FoundLandmarks, LogError> {
        Ok(FoundLandmarks::default())
    }

    /// Durably appends to the built-in log.
    async fn append(
        &self,
        table: TableId,
        partition: Partition,
        options: AppendOptions,
        records: &[Bytes],
    ) -> Result<Offsets, LogError>;

    /// Durably appends to several of a table's `partitions` in the built-in log, all or nothing: see
    /// [`baton_wire::AppendRouted`]. Of the `options`, only those that this request has count.
    async fn append_routed(
        &self,
        _table: TableId,
        _partitions: u32,
        _options: AppendOptions,
        _parts: Vec<RoutedRecords>,
    ) -> Result<RoutedReply, LogError> {
        Err(LogError::Invalid("there is no built-in log".into()))
    }

    /// Tells the built-in log that the records before `offset` are not needed any more, if it is the `expected` log. Kafka is
    /// left alone. The caller must repeat it now and then, since a log that restarts may forget. `Offset(u64::MAX)` says that
    /// the table is gone.
    async fn release(
        &self,
        stream: &Stream,
        partition: Partition,
        offset: Offset,
        expected: Option<LogIdentity>,
    ) -> Result<(), LogError>;

    /// As [`Self::release`], but after a delay that the built-in log measures, so that it outlasts restarts.
    async fn release_later(&self, _release: ReleaseLogLater) -> Result<(), LogError> {
        Ok(())
    }

    /// The partitions that the built-in log has records of.
    async fn builtin_contents(&self) -> Result<LogContents, LogError> {
        Err(LogError::Invalid("there is no built-in log".into()))
    }
}

/// Reads one partition in order.
#[async_trait]
pub trait Reader: Send {
    /// Waits up to about 100 ms for records. After an error, or if dropped unfinished, it has consumed nothing.
    async fn fetch(&mut self) -> Result<Fetched, LogError>;
}
