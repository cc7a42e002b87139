//! Kafka, through librdkafka. The catalog holds our offsets, so there are no consumer groups.
//!
//! `topic` asks what a topic is, `reader` decides what can be handed on, and `probe` reads for its checks. `prefetch`
//! bounds the readers' memory. `client` and `native` hold the unsafe calls.

mod client;
mod native;
mod prefetch;
mod probe;
mod reader;
mod sample;
mod topic;

use crate::{LogError, Reader};
use baton_catalog::{Bookmarks, LogIdentity};
use baton_types::{Budget, Offset, Partition};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use topic::Topic;

/// A topic's connections are closed when nobody has used it for this long.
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
        let entry = topics.entry((servers.into(), name.into()));
        let (topic, used) = entry.or_insert_with(|| (Arc::new(Topic::new(servers, name, &self.properties)), now));
        *used = now;
        topic.clone()
    }

    pub async fn partitions(&self, servers: &str, name: &str) -> Result<u32, LogError> {
        let (topic, now) = (self.get(servers, name), Instant::now());
        let described = tokio::task::spawn_blocking(move || topic.describe(now, Duration::ZERO)).await;
        Ok(described.map_err(|error| LogError::Unavailable(error.to_string()))??.partitions)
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
