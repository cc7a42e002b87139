//! Kafka, through librdkafka. The catalog holds our offsets, so there are no consumer groups.
//!
//! `reader` decides what can be handed on, `session` verifies the log for it, and `probe` reads for those checks.
//! `cluster` and `describer` have what readers share, and `prefetch` bounds their memory. `client` and `native` hold the
//! unsafe calls.

mod client;
mod cluster;
mod describer;
mod native;
mod prefetch;
mod probe;
mod reader;
mod sample;
mod session;
mod topic;

use crate::{LogError, Reader};
use baton_catalog::{Bookmarks, LogIdentity};
use baton_types::{Budget, Offset, Partition};
use client::Connector;
use cluster::Cluster;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use topic::Topic;

/// A topic is forgotten when nobody has used it for this long, and a cluster's connections close with its last topic.
const UNUSED: Duration = Duration::from_secs(120);

/// By servers and name, with the time of the last use.
type Known = BTreeMap<(String, String), (Arc<Topic>, Instant)>;

pub struct Topics {
    known: Mutex<Known>,
    pub properties: Vec<(String, String)>,
    /// For what all the readers have fetched ahead.
    pub buffers: Budget,
}

impl Default for Topics {
    fn default() -> Self {
        Self { known: Mutex::default(), properties: Vec::new(), buffers: Budget::new(u64::MAX) }
    }
}

impl Topics {
    fn get(&self, servers: &str, name: &str) -> Arc<Topic> {
        let (mut topics, now) = (self.known.lock(), Instant::now());
        topics.retain(|_, (topic, used)| now - *used < UNUSED || Arc::strong_count(topic) > 1);
        let cluster = topics.iter().find(|((its, _), _)| its == servers).map(|(_, (topic, _))| topic.cluster.clone());
        let (topic, used) = topics.entry((servers.into(), name.into())).or_insert_with(|| {
            let connector = Connector { servers: servers.into(), properties: self.properties.clone() };
            (Arc::new(Topic::new(cluster.unwrap_or_else(|| Arc::new(Cluster::new(connector))), name)), now)
        });
        *used = now;
        topic.clone()
    }

    pub async fn partitions(&self, servers: &str, name: &str) -> Result<u32, LogError> {
        Ok(self.get(servers, name).describe(Duration::ZERO).await?.partitions())
    }

    pub async fn sample(&self, servers: &str, name: &str, count: usize) -> Result<Vec<bytes::Bytes>, LogError> {
        sample::latest(self.get(servers, name), count).await
    }

    pub fn reader(
        &self,
        servers: &str,
        name: &str,
        partition: Partition,
        from: Offset,
        expected: Option<LogIdentity>,
        bookmarks: Bookmarks,
    ) -> Box<dyn Reader> {
        Box::new(reader::start(self.get(servers, name), partition, from, expected, bookmarks, self.buffers.clone()))
    }
}
