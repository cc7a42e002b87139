//! The real [`Log`], which passes each call to Kafka or to the built-in log.

use crate::{
    AppendOptions, FoundLandmarks, Log, LogError, Place, Reader, RoutedRecords, Stream, builtin::client::Client,
    kafka::Topics,
};
use async_trait::async_trait;
use baton_catalog::{Digest, GroupOffset, LogIdentity};
use baton_types::{Epoch, Offset, Offsets, Partition, Start, TableId, shaping::Envelope};
use baton_wire::{LogContents, ReleaseLogLater, RoutedReply, Transport};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};

/// A node's connections to the built-in log and to Kafka clusters.
pub struct Logs {
    builtin: Client,
    kafka: Topics,
}

impl Logs {
    /// `builtin` is the address of the log node, if the cluster has one. Nothing is connected until it is used.
    pub fn new(transport: Arc<dyn Transport>, builtin: Option<String>) -> Self {
        Self { builtin: Client { transport, address: builtin }, kafka: Topics::default() }
    }

    /// Adds librdkafka's properties, such as those for TLS and SASL. They cannot change what counts as committed.
    pub fn with_kafka(mut self, properties: Vec<(String, String)>) -> Self {
        self.kafka.properties = properties;
        self
    }

    /// Bounds the bytes that all Kafka readers together fetch ahead.
    pub fn with_kafka_memory(mut self, bytes: u64) -> Self {
        self.kafka.limit_memory(bytes);
        self
    }
}

#[async_trait]
impl Log for Logs {
    async fn describe(&self, stream: &Stream) -> Result<(LogIdentity, u32), LogError> {
        match stream {
            Stream::Builtin(_) => Err(LogError::Invalid("the table says how many partitions it has".into())),
            Stream::Kafka(topic) => self.kafka.describe(topic).await,
        }
    }

    fn has_builtin(&self) -> bool {
        self.builtin.address.is_some()
    }

    async fn builtin_identity(&self) -> Result<LogIdentity, LogError> {
        self.builtin.identity().await
    }

    async fn offsets_at(&self, stream: &Stream, start: Start) -> Result<Vec<Offset>, LogError> {
        match stream {
            Stream::Builtin(_) => Err(LogError::Invalid("the built-in log is read from its start".into())),
            // A time may lie behind an open transaction. But the latest events include those that are yet to be committed.
            Stream::Kafka(topic) if matches!(start, Start::At(_)) => {
                self.kafka.offsets_at(topic, start, crate::kafka::UNCOMMITTED).await
            }
            Stream::Kafka(topic) => self.kafka.offsets_at(topic, start, &[]).await,
        }
    }

    async fn written_ends(&self, stream: &Stream) -> Result<(LogIdentity, Vec<Offset>), LogError> {
        match stream {
            Stream::Builtin(_) => Err(LogError::Invalid("a reader knows where the built-in log ends".into())),
            Stream::Kafka(topic) => self.kafka.written_ends(topic).await,
        }
    }

    async fn sample(&self, stream: &Stream, count: usize) -> Result<Vec<(Bytes, Envelope)>, LogError> {
        match stream {
            Stream::Builtin(_) => Err(LogError::Invalid("query the table instead".into())),
            Stream::Kafka(topic) => self.kafka.sample(topic, count).await,
        }
    }

    fn reader(&self, stream: &Stream, partition: Partition, mut from: Place) -> Box<dyn Reader> {
        from.log = known(from.log);
        match stream {
            Stream::Builtin(table) => self.builtin.reader(*table, partition, from),
            Stream::Kafka(topic) => self.kafka.reader(topic, partition, from),
        }
    }

    async fn recheck(
        &self,
        stream: &Stream,
        partition: Partition,
        log: Option<LogIdentity>,
        offsets: Offsets,
        read: Digest,
    ) -> Result<Option<Offsets>, LogError> {
        match stream {
            Stream::Builtin(_) => Ok(None),
            Stream::Kafka(topic) => self.kafka.recheck(topic, partition, known(log), offsets, read).await,
        }
    }

    async fn is_intact(
        &self,
        stream: &Stream,
        partition: Partition,
        offsets: Offsets,
        read: Digest,
    ) -> Result<bool, LogError> {
        let Stream::Kafka(topic) = stream else { return Ok(true) };
        Ok(self.kafka.digest(topic, partition, offsets, read).await?.is_some_and(|(_, found)| found == read))
    }

    async fn commit_offset(
        &self,
        stream: &Stream,
        partition: Partition,
        table: TableId,
        epoch: Epoch,
        offset: Offset,
        patience: Duration,
    ) -> Option<GroupOffset> {
        let Stream::Kafka(topic) = stream else { return None };
        self.kafka.commit_offset(topic, partition, table, epoch, offset, patience).await
    }

    async fn committed_offset(
        &self,
        stream: &Stream,
        partition: Partition,
        committed: GroupOffset,
    ) -> Result<Option<Offset>, LogError> {
        let Stream::Kafka(topic) = stream else { return Ok(None) };
        self.kafka.committed_offset(topic, partition, committed).await
    }

    async fn furthest_committed(&self, stream: &Stream, partitions: u32) -> Result<Vec<Offset>, LogError> {
        let Stream::Kafka(topic) = stream else { return Ok(Vec::new()) };
        self.kafka.furthest_committed(topic, partitions).await
    }

    async fn landmarks(
        &self,
        stream: &Stream,
        partition: Partition,
        places: Vec<Offset>,
    ) -> Result<FoundLandmarks, LogError> {
        match stream {
            Stream::Builtin(_) => Ok(FoundLandmarks::default()),
            Stream::Kafka(topic) => self.kafka.landmarks(topic, partition, places).await,
        }
    }

    async fn append(
        &self,
        table: TableId,
        partition: Partition,
        options: AppendOptions,
        records: &[Bytes],
    ) -> Result<Offsets, LogError> {
        self.builtin.append(table, partition, options, records).await
    }

    async fn append_routed(
        &self,
        table: TableId,
        partitions: u32,
        options: AppendOptions,
        parts: Vec<RoutedRecords>,
    ) -> Result<RoutedReply, LogError> {
        self.builtin.append_routed(table, partitions, options, parts).await
    }

    async fn release(
        &self,
        stream: &Stream,
        partition: Partition,
        offset: Offset,
        expected: Option<LogIdentity>,
    ) -> Result<(), LogError> {
        match stream {
            Stream::Builtin(table) => self.builtin.release(*table, partition, offset, expected).await,
            Stream::Kafka(_) => Ok(()),
        }
    }

    async fn release_later(&self, release: ReleaseLogLater) -> Result<(), LogError> {
        self.builtin.release_later(release).await
    }

    async fn builtin_contents(&self) -> Result<LogContents, LogError> {
        self.builtin.contents().await
    }
}

/// Zero stands for an identity that is not known, and any log will do for that.
fn known(log: Option<LogIdentity>) -> Option<LogIdentity> {
    log.filter(|log| *log != LogIdentity::default())
}
