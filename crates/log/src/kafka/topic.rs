//! One topic of a Kafka cluster.

use super::{
    cluster::Cluster,
    native::{Description, NO_LEADER},
};
use crate::LogError;
use baton_types::{Offsets, Partition};
use parking_lot::Mutex;
use std::{
    fmt::Display,
    sync::Arc,
    time::{Duration, Instant},
};

/// A topic, with its last description.
pub struct Topic {
    pub cluster: Arc<Cluster>,
    pub name: String,
    /// When a description was last asked for with success, and the answer.
    last: Mutex<Option<(Instant, Description)>>,
}

impl Topic {
    pub fn new(cluster: Arc<Cluster>, name: &str) -> Self {
        Self { cluster, name: name.into(), last: Mutex::default() }
    }

    /// Describes the topic, by a request that was sent after this call began or less than `age` before.
    pub async fn describe(&self, age: Duration) -> Result<Description, LogError> {
        if let Some((_, description)) = self.last.lock().as_ref().filter(|(asked, _)| asked.elapsed() < age) {
            return Ok(description.clone());
        }
        let asked = Instant::now();
        let answer = self.cluster.describer.describe(&self.name).await;
        *self.last.lock() = answer.clone().ok().map(|description| (asked, description));
        answer.map_err(|why| self.unavailable(why))
    }

    /// The committed offsets that a partition holds. It blocks while it waits for Kafka.
    pub fn held(&self, partition: Partition) -> Result<Offsets, LogError> {
        let leader = self.leader_of(partition).unwrap_or(NO_LEADER);
        self.cluster.held(&self.name, partition, leader).map_err(|why| self.unavailable(why))
    }

    /// Whether compaction may have removed some of a partition's records. It blocks while it waits for Kafka.
    pub fn may_be_compacted(&self, partition: Partition) -> Result<bool, LogError> {
        let leader = self.leader_of(partition).unwrap_or(NO_LEADER);
        self.cluster.may_compact(&self.name, leader).map_err(|why| self.unavailable(why))
    }

    /// The broker that led the partition when the topic was last described.
    fn leader_of(&self, partition: Partition) -> Option<i32> {
        self.last.lock().as_ref().and_then(|(_, topic)| topic.leaders.get(partition.0 as usize).copied())
    }

    /// Whether the partition's leader is keeping this process waiting for its quota.
    pub fn is_throttled(&self, partition: Partition) -> bool {
        self.leader_of(partition).is_some_and(|leader| self.cluster.connector.quota.is_throttling(leader))
    }

    /// An error that may pass, which names the topic and its cluster.
    pub fn unavailable(&self, why: impl Display) -> LogError {
        let servers = &self.cluster.connector.servers;
        LogError::Unavailable(format!("cannot read the topic {} from Kafka at {servers}: {why}", self.name))
    }
}
