//! Reads one partition ahead, on a thread of its own.
//!
//! librdkafka carries on at the same offset when a topic is deleted and made again, and skips what it cannot
//! decompress. So records are handed on only after Kafka has confirmed, later than they were received, that the topic
//! is still the same; and after any error we start afresh from the first offset that was not handed on.

use super::{
    native::{Item, PartitionConsumer},
    topic::{PATIENCE, Topic},
};
use crate::{Fetched, LogError, Reader};
use async_trait::async_trait;
use baton_catalog::LogIdentity;
use baton_types::{Offset, Partition};
use bytes::Bytes;
use rdkafka::types::RDKafkaRespErr;
use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::{sync::mpsc, time::timeout};

/// How often a reader that keeps up collects what has arrived. Collecting in bulk is what makes a record cheap.
const PACE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A fetch ends soon after either. A reader holds two, and what librdkafka has queued by [`SETTINGS`].
const FETCH_BYTES: usize = 2 << 20;
const FETCH_RECORDS: usize = 20_000;

const SETTINGS: &[(&str, &str)] = &[
    ("isolation.level", "read_committed"),
    ("auto.offset.reset", "error"),
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    // The only way to learn of the transaction markers and aborted records at a partition's end.
    ("enable.partition.eof", "true"),
    ("check.crcs", "true"),
    ("fetch.min.bytes", "262144"),
    ("fetch.wait.max.ms", "100"),
    ("fetch.queue.backoff.ms", "5"),
    ("fetch.error.backoff.ms", "100"),
    ("max.partition.fetch.bytes", "1048576"),
    ("queued.max.messages.kbytes", "4096"),
    ("queued.min.messages", "40000"),
];

pub struct KafkaReader {
    topic: Arc<Topic>,
    fetched: mpsc::Receiver<Result<Fetched, LogError>>,
}

#[async_trait]
impl Reader for KafkaReader {
    async fn fetch(&mut self) -> Result<Fetched, LogError> {
        let fetched = timeout(2 * PATIENCE, self.fetched.recv()).await.ok().flatten();
        fetched.unwrap_or_else(|| Err(self.topic.unavailable("it does not answer")))
    }
}

pub fn start(topic: Arc<Topic>, partition: Partition, next: Offset, expected: Option<LogIdentity>) -> KafkaReader {
    let (hand_on, fetched) = mpsc::channel(1);
    let reader = KafkaReader { topic: topic.clone(), fetched };
    thread::spawn(move || {
        let mut cursor = Cursor { topic, partition, next, expected, consumer: None, gone_back_to: None };
        loop {
            let fetched = cursor.advance();
            let failed = fetched.is_err();
            if hand_on.blocking_send(fetched).is_err() {
                return;
            }
            if failed {
                thread::sleep(RETRY_PAUSE);
            }
        }
    });
    reader
}

struct Cursor {
    topic: Arc<Topic>,
    partition: Partition,
    /// The first offset that has not been handed on.
    next: Offset,
    expected: Option<LogIdentity>,
    /// Positioned at `next`.
    consumer: Option<PartitionConsumer>,
    /// The partition was cut back below `next`. That stays a loss when it has grown past `next` again.
    gone_back_to: Option<Offset>,
}

impl Cursor {
    fn advance(&mut self) -> Result<Fetched, LogError> {
        let mut consumer = self.consumer.take().map_or_else(|| self.open(), Ok)?;
        let (mut next, mut payloads, mut ends, mut failure) = (self.next, Vec::new(), Vec::new(), None);
        let mut more = true;
        while more && failure.is_none() && payloads.len() < FETCH_BYTES && ends.len() < FETCH_RECORDS {
            more = consumer.take(|item| match item {
                _ if failure.is_some() => {}
                Item::Record(offset, _) if offset < next => {}
                Item::Record(offset, payload) => {
                    payloads.extend_from_slice(payload);
                    ends.push((offset, payloads.len()));
                    next = Offset(offset.0 + 1);
                }
                Item::End(offset) => next = next.max(offset),
                Item::Failure(code, why) => failure = Some((code, why)),
            });
        }
        let log = self.confirm(if more { Duration::ZERO } else { PACE })?;
        if let Some((code, why)) = failure.as_ref().filter(|_| next == self.next) {
            if *code == RDKafkaRespErr::RD_KAFKA_RESP_ERR__LOG_TRUNCATION {
                self.gone_back_to = Some(next.min(self.topic.held(self.partition)?.end));
            }
            return Err(self.check_held(log).err().unwrap_or_else(|| self.topic.unavailable(why)));
        }

        let (end, mut payloads, mut start) = (consumer.end().max(next), Bytes::from(payloads), 0);
        self.consumer = failure.is_none().then_some(consumer);
        let records =
            ends.into_iter().map(|(offset, end)| (offset, payloads.split_to(end - std::mem::replace(&mut start, end))));
        Ok(Fetched { log, offsets: std::mem::replace(&mut self.next, next)..next, records: records.collect(), end })
    }

    fn open(&mut self) -> Result<PartitionConsumer, LogError> {
        let log = self.confirm(Duration::ZERO)?;
        self.check_held(log)?;
        PartitionConsumer::start(self.topic.connect(SETTINGS)?, &self.topic.name, self.partition, self.next)
            .map_err(|why| self.topic.unavailable(why))
    }

    /// Asks Kafka whether the topic is still the one that `next` counts in.
    fn confirm(&mut self, pace: Duration) -> Result<LogIdentity, LogError> {
        let log = self.topic.describe(Instant::now(), pace)?.identity;
        if self.expected.is_some_and(|expected| expected != log) {
            let reason = format!("the topic {} has been deleted and created again", self.topic.name);
            return Err(LogError::Lost { reason, resume: self.topic.held(self.partition)?.start, log });
        }
        self.expected = Some(log).filter(|log| *log != LogIdentity::default());
        Ok(log)
    }

    fn check_held(&mut self, log: LogIdentity) -> Result<(), LogError> {
        let (held, next) = (self.topic.held(self.partition)?, self.next);
        if next > held.end {
            self.gone_back_to.get_or_insert(held.end);
        }
        let (what, resume) = match self.gone_back_to {
            Some(end) => (format!("was cut back to offset {end}, after it had been read up to {next}"), end),
            None if next < held.start => (format!("has deleted offsets {next} to {}", held.start), held.start),
            None => return Ok(()),
        };
        let reason = format!("partition {} of the Kafka topic {} {what}", self.partition, self.topic.name);
        Err(LogError::Lost { reason, resume: resume.max(held.start), log })
    }
}
