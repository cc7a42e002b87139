//! The real [`Log`], which passes each call to Kafka or to the built-in log.

use crate::{Log, LogError, Reader, Stream, builtin::client::Client, kafka::Topics};
use async_trait::async_trait;
use baton_catalog::{Bookmarks, LogIdentity};
use baton_types::{Budget, Millis, Offset, Offsets, Partition, TableId, shaping::Envelope};
use baton_wire::Transport;
use bytes::Bytes;
use std::sync::Arc;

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
        self.kafka.buffers = Budget::new(bytes);
        self
    }
}

#[async_trait]
impl Log for Logs {
    async fn partitions(&self, stream: &Stream) -> Result<u32, LogError> {
        match stream {
            Stream::Builtin(_) => Err(LogError::Invalid("the table says how many partitions it has".into())),
            Stream::Kafka(topic) => self.kafka.partitions(topic).await,
        }
    }

    async fn offsets_at(&self, stream: &Stream, time: Option<Millis>) -> Result<Vec<Offset>, LogError> {
        match stream {
            Stream::Builtin(_) => Err(LogError::Invalid("the built-in log is read from its start".into())),
            Stream::Kafka(topic) => self.kafka.offsets_at(topic, time).await,
        }
    }

    async fn sample(&self, stream: &Stream, count: usize) -> Result<Vec<(Bytes, Envelope)>, LogError> {
        match stream {
            Stream::Builtin(_) => Err(LogError::Invalid("query the table instead".into())),
            Stream::Kafka(topic) => self.kafka.sample(topic, count).await,
        }
    }

    fn reader(
        &self,
        stream: &Stream,
        partition: Partition,
        from: Offset,
        expected: Option<LogIdentity>,
        bookmarks: Bookmarks,
    ) -> Box<dyn Reader> {
        let expected = expected.filter(|log| *log != LogIdentity::default());
        match stream {
            Stream::Builtin(table) => self.builtin.reader(*table, partition, from, expected, bookmarks),
            Stream::Kafka(topic) => self.kafka.reader(topic, partition, from, expected, bookmarks),
        }
    }

    async fn append(
        &self,
        table: TableId,
        partition: Partition,
        once: Option<(String, u64)>,
        records: Vec<Bytes>,
    ) -> Result<Offsets, LogError> {
        self.builtin.append(table, partition, once, &records).await
    }

    async fn release(&self, stream: &Stream, partition: Partition, offset: Offset) -> Result<(), LogError> {
        match stream {
            Stream::Builtin(table) => self.builtin.release(*table, partition, offset).await,
            Stream::Kafka(_) => Ok(()),
        }
    }
}
