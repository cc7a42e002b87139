//! Kafka, through librdkafka. The catalog holds our offsets, so no consumer group is joined.
//!
//! `reader` decides which records can be handed on, `session` verifies the log for it, and `probe` reads for those checks.
//! `recheck` compares what lies too far back for them, and `landmarks` what no digest covers. `group` tells a restored Kafka.
//! `cluster`, `describer`, `watermarks` and `quota` have what readers share, and `prefetch`, `inflation`, `large_batches` and `oversized`
//! bound their memory.
//! `client`, `native` and `inflation` hold the unsafe calls.

mod cleanup;
mod client;
mod cluster;
mod describer;
mod group;
#[cfg(target_os = "linux")]
mod inflation;
mod landmarks;
mod large_batches;
mod native;
#[cfg(target_os = "linux")]
mod oauth;
mod oversized;
mod prefetch;
mod probe;
mod quota;
mod reader;
mod recheck;
mod sample;
mod session;
mod topic;
mod watermarks;

use crate::{FoundLandmarks, KafkaTopic, LogError, Place, Reader};
use baton_catalog::{Digest, GroupOffset, LogIdentity};
use baton_types::{Credentials, Epoch, Offset, Offsets, Partition, Start, TableId};
use client::Connector;
use cluster::Cluster;
use parking_lot::Mutex;
use prefetch::Buffers;
use session::Position;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Semaphore;
use topic::Topic;

/// Properties of one client, beside those of its cluster.
type Settings = &'static [(&'static str, &'static str)];

/// For a client that sees past open transactions.
pub const UNCOMMITTED: Settings = &[("isolation.level", "read_uncommitted")];

/// A topic is forgotten when nobody has used it for this long, and a cluster's connections close with its last topic.
const FORGET_TOPIC_AFTER: Duration = Duration::from_secs(120);

/// Topics by their servers, credentials and name, each with the time of its last use. Tables with different credentials
/// share no connections.
type KnownTopics = BTreeMap<((String, Credentials), String), (Arc<Topic>, Instant)>;

/// All the Kafka topics that this process uses.
pub struct Topics {
    known: Mutex<KnownTopics>,
    /// The operator's properties for librdkafka.
    pub properties: Vec<(String, String)>,
    /// The memory for what all the readers have fetched ahead.
    buffers: Buffers,
    /// Lets one recheck run at a time, which bounds their memory and their load on Kafka.
    rechecks: Arc<Semaphore>,
}

impl Default for Topics {
    fn default() -> Self {
        Self {
            known: Mutex::default(),
            properties: Vec::new(),
            buffers: Buffers::new(u64::MAX),
            rechecks: Semaphore::new(1).into(),
        }
    }
}

impl Topics {
    pub fn limit_memory(&mut self, bytes: u64) {
        self.buffers = Buffers::new(bytes);
        large_batches::fit_to(bytes);
    }

    fn get(&self, KafkaTopic { servers, name, credentials, .. }: &KafkaTopic) -> Arc<Topic> {
        let mut topics = self.known.lock();
        let now = Instant::now();
        let login = (servers.clone(), credentials.clone());
        topics.retain(|_, (topic, used)| now - *used < FORGET_TOPIC_AFTER || Arc::strong_count(topic) > 1);
        let cluster = topics.iter().find(|((its, _), _)| *its == login).map(|(_, (topic, _))| topic.cluster.clone());
        let (topic, used) = topics.entry((login, name.clone())).or_insert_with(|| {
            let properties = self.properties.iter().cloned().chain(credentials.reveal().clone()).collect();
            let connector =
                Connector { servers: servers.clone(), properties, quota: Arc::default(), token: Arc::default() };
            (Arc::new(Topic::new(cluster.unwrap_or_else(|| Arc::new(Cluster::new(connector))), name)), now)
        });
        *used = now;
        topic.clone()
    }

    pub async fn describe(&self, topic: &KafkaTopic) -> Result<(LogIdentity, u32), LogError> {
        let description = self.get(topic).describe(Duration::ZERO).await?;
        Ok((description.identity, description.partitions()))
    }

    pub async fn offsets_at(
        &self,
        topic: &KafkaTopic,
        start: Start,
        settings: Settings,
    ) -> Result<Vec<Offset>, LogError> {
        let (_, partitions) = self.describe(topic).await?;
        let topic = self.get(topic);
        let ask = move || {
            topic.cluster.offsets_at(&topic.name, partitions, start, settings).map_err(|why| topic.unavailable(why))
        };
        cluster::run_blocking(ask).await
    }

    pub async fn written_ends(&self, topic: &KafkaTopic) -> Result<(LogIdentity, Vec<Offset>), LogError> {
        let (log, partitions) = self.describe(topic).await?;
        let topic = self.get(topic);
        let ask = move || topic.cluster.written_ends(&topic.name, partitions).map_err(|why| topic.unavailable(why));
        Ok((log, cluster::run_blocking(ask).await?))
    }

    pub async fn sample(
        &self,
        topic: &KafkaTopic,
        count: usize,
    ) -> Result<Vec<(bytes::Bytes, baton_types::shaping::Envelope)>, LogError> {
        sample::latest(self.get(topic), count).await
    }

    pub fn reader(&self, topic: &KafkaTopic, partition: Partition, from: Place) -> Box<dyn Reader> {
        let Place { next, start, log, bookmarks, limit } = from;
        let at = Position { topic: self.get(topic), partition, next, start, bookmarks };
        Box::new(reader::start(at, limit, log, topic.with_envelopes, self.buffers.clone()))
    }

    pub async fn landmarks(
        &self,
        topic: &KafkaTopic,
        partition: Partition,
        places: Vec<Offset>,
    ) -> Result<FoundLandmarks, LogError> {
        landmarks::read(self.get(topic), partition, places).await
    }

    pub async fn commit_offset(
        &self,
        topic: &KafkaTopic,
        partition: Partition,
        table: TableId,
        epoch: Epoch,
        offset: Offset,
        patience: Duration,
    ) -> Option<GroupOffset> {
        self.get(topic).cluster.groups.commit(table, (topic.name.clone(), partition), epoch, offset, patience).await
    }

    pub async fn furthest_committed(&self, topic: &KafkaTopic, partitions: u32) -> Result<Vec<Offset>, LogError> {
        let topic = self.get(topic);
        topic.cluster.groups.furthest(&topic.name, partitions).await.map_err(|why| topic.unavailable(why))
    }

    pub async fn committed_offset(
        &self,
        topic: &KafkaTopic,
        partition: Partition,
        committed: GroupOffset,
    ) -> Result<Option<Offset>, LogError> {
        let topic = self.get(topic);
        topic
            .cluster
            .groups
            .read(committed, (topic.name.clone(), partition))
            .await
            .map_err(|why| topic.unavailable(why))
    }

    /// See [`recheck::run`].
    pub async fn digest(
        &self,
        topic: &KafkaTopic,
        partition: Partition,
        offsets: Offsets,
        read: Digest,
    ) -> Result<Option<(Offsets, Digest)>, LogError> {
        let turn = self.rechecks.clone().acquire_owned().await.expect("it is never closed");
        recheck::run(self.get(topic), partition, offsets, read, turn).await
    }

    pub async fn recheck(
        &self,
        topic: &KafkaTopic,
        partition: Partition,
        log: Option<LogIdentity>,
        offsets: Offsets,
        read: Digest,
    ) -> Result<Option<Offsets>, LogError> {
        let compared = self.digest(topic, partition, offsets, read).await?;
        let changed = compared.and_then(|(offsets, found)| read.is_contradicted_by(&found).then_some(offsets));
        // The reader reports another topic, which says nothing about this one.
        let (found, _) = self.describe(topic).await?;
        Ok(changed.filter(|_| log.is_none_or(|log| log == found)))
    }
}
