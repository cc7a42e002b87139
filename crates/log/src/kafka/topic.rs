//! What Kafka says about one topic. The topic's readers in this process share the questions.

use super::{
    client::{self, Client, ConnectFailure},
    native::{self, Description},
};
use crate::LogError;
use baton_types::{Offset, Offsets, Partition};
use parking_lot::Mutex;
use rdkafka::{ClientConfig, error::KafkaError};
use std::{
    fmt::Display,
    time::{Duration, Instant},
};

pub const PATIENCE: Duration = Duration::from_secs(3);

pub struct Topic {
    servers: String,
    pub name: String,
    properties: Vec<(String, String)>,
    /// Made anew after a failure, so that nothing which it has learned of the cluster can stay out of date.
    describer: Mutex<Option<Describer>>,
    /// When it was asked, and the answer.
    last: Mutex<Option<(Instant, Result<Description, LogError>)>>,
}

/// It never fetches: Kafka answers a connection's requests in order, so a question would wait behind a long poll.
struct Describer {
    client: Client,
    /// In the order in which they are asked. Those that were slow to answer move to the back.
    brokers: Vec<i32>,
}

impl Topic {
    pub fn new(servers: &str, name: &str, properties: &[(String, String)]) -> Self {
        Self {
            servers: servers.into(),
            name: name.into(),
            properties: properties.into(),
            describer: Mutex::default(),
            last: Mutex::default(),
        }
    }

    pub fn connect(&self, settings: &[(&str, &str)]) -> Result<Client, LogError> {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", &self.servers).set("client.id", "baton");
        config.set("reconnect.backoff.max.ms", "500").set("socket.timeout.ms", "5000");
        config.set("socket.connection.setup.timeout.ms", "3000").set("enable.metrics.push", "false");
        config.extend(self.properties.iter().cloned());
        config.extend(settings.iter().map(|&(key, value)| (key.into(), value.into())));
        client::connect(&config).map_err(|error| match error {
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
        let asked = Instant::now();
        let answer = self.ask_any_broker();
        // A failure vouches for nothing, so all who have waited for it may share it, rather than fail in turn.
        let shared_until = if answer.is_ok() { asked } else { Instant::now() };
        last.insert((shared_until, answer)).1.clone()
    }

    fn ask_any_broker(&self) -> Result<Description, LogError> {
        let mut kept = self.describer.lock();
        let mut describer = kept.take().map_or_else(|| self.new_describer(), Ok)?;
        client::poll(&describer.client);
        let answer = native::describe(&describer.client, &describer.brokers, &self.name, PATIENCE);
        let (description, asked) = answer.map_err(|error| self.failed(&describer.client, error))?;
        describer.brokers.rotate_left(asked - 1);
        *kept = Some(describer);
        Ok(description)
    }

    fn new_describer(&self) -> Result<Describer, LogError> {
        let client = self.connect(&[])?;
        let metadata =
            client.fetch_metadata(Some(&self.name), PATIENCE).map_err(|error| self.failed(&client, error))?;
        let mut brokers: Vec<_> = metadata.brokers().iter().map(|broker| broker.id()).collect();
        // Start with the one that has just answered, which also spreads the nodes' questions over the brokers.
        let first = brokers.iter().position(|id| *id == metadata.orig_broker_id()).unwrap_or(0);
        brokers.rotate_left(first);
        Ok(Describer { client, brokers })
    }

    /// The offsets that the partition holds, as far as `client` may read them.
    pub fn held(&self, client: &Client, partition: Partition) -> Result<Offsets, LogError> {
        let held = client.fetch_watermarks(&self.name, partition.0 as i32, PATIENCE);
        match held.map_err(|error| self.failed(client, error))? {
            (low @ 0.., high @ 0..) => Ok(Offset(low as u64)..Offset(high as u64)),
            _ => Err(self.unavailable("the partition's offsets are not known yet")),
        }
    }

    pub fn unavailable(&self, why: impl Display) -> LogError {
        LogError::Unavailable(format!("cannot read the topic {} from Kafka at {}: {why}", self.name, self.servers))
    }

    /// A request only ever times out. The reason is in what became of the client's attempts to connect.
    fn failed(&self, client: &Client, error: impl Display) -> LogError {
        self.unavailable(match client::connect_failure(client) {
            Some(ConnectFailure::Credentials(why)) => format!(
                "the credentials or certificates are refused ({why}); correct the file that --kafka-properties names, \
                 and restart the nodes"
            ),
            Some(ConnectFailure::Other(why)) => format!("{error} ({why})"),
            None => error.to_string(),
        })
    }
}
