//! What Kafka says about one topic. The topic's readers in this process share the questions.

use super::native::{self, Description};
use crate::LogError;
use baton_types::{Offset, Offsets, Partition};
use parking_lot::Mutex;
use rdkafka::{
    ClientConfig,
    consumer::{BaseConsumer, Consumer},
    error::KafkaError,
};
use std::{
    fmt::Display,
    sync::OnceLock,
    time::{Duration, Instant},
};

pub const PATIENCE: Duration = Duration::from_secs(3);

pub struct Topic {
    servers: String,
    pub name: String,
    properties: Vec<(String, String)>,
    /// It never fetches: Kafka answers a connection's requests in order, so a question would wait behind a long poll.
    client: OnceLock<Result<BaseConsumer, LogError>>,
    /// When it was asked, and the answer.
    last: Mutex<Option<(Instant, Result<Description, LogError>)>>,
}

impl Topic {
    pub fn new(servers: &str, name: &str, properties: &[(String, String)]) -> Self {
        Self {
            servers: servers.into(),
            name: name.into(),
            properties: properties.into(),
            client: OnceLock::new(),
            last: Mutex::default(),
        }
    }

    pub fn connect(&self, settings: &[(&str, &str)]) -> Result<BaseConsumer, LogError> {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", &self.servers).set("client.id", "baton");
        config.set("reconnect.backoff.max.ms", "500").set("socket.timeout.ms", "5000");
        config.set("socket.connection.setup.timeout.ms", "3000").set("enable.metrics.push", "false");
        config.extend(self.properties.iter().cloned());
        config.extend(settings.iter().map(|&(key, value)| (key.into(), value.into())));
        config.create().map_err(|error| match error {
            // Its own text has the value, which may be a password.
            KafkaError::ClientConfig(_, _, key, _) => self.unavailable(format!("the property {key} will not do")),
            other => self.unavailable(other),
        })
    }

    /// The answer to a question that was asked after `since`, and at least `pace` after the one before.
    pub fn describe(&self, since: Instant, pace: Duration) -> Result<Description, LogError> {
        let mut last = self.last.lock();
        let due = last.as_ref().map_or(since, |(asked, _)| if *asked > since { since } else { *asked + pace });
        parking_lot::MutexGuard::unlocked(&mut last, || {
            std::thread::sleep(due.saturating_duration_since(Instant::now()))
        });
        if let Some((_, answer)) = last.as_ref().filter(|(asked, _)| *asked > since) {
            return answer.clone();
        }
        let (asked, client) = (Instant::now(), self.client()?);
        let answer = native::describe(client, &self.name, PATIENCE).map_err(|error| self.unavailable(error));
        last.insert((asked, answer)).1.clone()
    }

    /// The offsets that the partition holds, committed or not.
    pub fn held(&self, partition: Partition) -> Result<Offsets, LogError> {
        let held = self.client()?.fetch_watermarks(&self.name, partition.0 as i32, PATIENCE);
        match held.map_err(|error| self.unavailable(error))? {
            (low @ 0.., high @ 0..) => Ok(Offset(low as u64)..Offset(high as u64)),
            _ => Err(self.unavailable("the partition's offsets are not known yet")),
        }
    }

    pub fn unavailable(&self, why: impl Display) -> LogError {
        LogError::Unavailable(format!("cannot read the topic {} from Kafka at {}: {why}", self.name, self.servers))
    }

    fn client(&self) -> Result<&BaseConsumer, LogError> {
        let client = self.client.get_or_init(|| self.connect(&[("isolation.level", "read_uncommitted")]));
        client.as_ref().inspect(|client| native::drop_notices(client)).map_err(Clone::clone)
    }
}
