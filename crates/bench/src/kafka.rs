//! Producing to Kafka.

use anyhow::{Context, bail};
use baton_types::Millis;
use rdkafka::{
    ClientConfig, ClientContext, Message,
    admin::{AdminClient, AdminOptions, NewTopic, TopicReplication},
    error::{KafkaError, RDKafkaErrorCode},
    producer::{BaseRecord, DeliveryResult, Producer as _, ProducerContext, ThreadedProducer},
};
use std::{
    sync::{
        OnceLock,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

const PAUSE: Duration = Duration::from_millis(5);

pub async fn create_topic(servers: &str, topic: &str, partitions: u32) -> anyhow::Result<()> {
    let admin: AdminClient<_> = ClientConfig::new().set("bootstrap.servers", servers).create()?;
    let broker_default = TopicReplication::Fixed(-1);
    let topics = [NewTopic::new(topic, partitions as i32, broker_default)];
    let created = admin.create_topics(&topics, &AdminOptions::new()).await;
    for result in created.with_context(|| format!("cannot reach Kafka at {servers}"))? {
        if let Err((_, code)) = result {
            bail!("cannot create the topic {topic}: {code}; choose a new one with --table");
        }
    }
    Ok(())
}

pub struct Producer {
    inner: ThreadedProducer<Deliveries>,
    topic: String,
}

#[derive(Default)]
struct Deliveries {
    /// The first that failed, or landed at another offset than the ledger says.
    problem: OnceLock<String>,
    longest: AtomicI64,
}

impl ClientContext for Deliveries {}

impl ProducerContext for Deliveries {
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, expected: usize) {
        if let Some(queued) = result.as_ref().ok().and_then(|message| message.timestamp().to_millis()) {
            self.longest.fetch_max(crate::now() - queued, Relaxed);
        }
        let problem = match result {
            // Kafka does not say where a batch landed that it had got before.
            Ok(message) if message.offset() < 0 || message.offset() == expected as i64 => return,
            Ok(message) => format!("the event for offset {expected} landed at {}", message.offset()),
            Err((error, _)) => error.to_string(),
        };
        self.problem.get_or_init(|| problem);
    }
}

impl Producer {
    pub fn new(servers: &str, topic: &str) -> anyhow::Result<Self> {
        let inner = ClientConfig::new()
            .set("bootstrap.servers", servers)
            .set("enable.idempotence", "true")
            .set("compression.type", "lz4")
            .set("queue.buffering.max.messages", "1000000")
            .create_with_context(Deliveries::default())?;
        Ok(Self { inner, topic: topic.to_owned() })
    }

    /// Queues each line as a record. The first is expected to land at `offset`.
    pub async fn send(&self, partition: usize, offset: u64, lines: &str) -> anyhow::Result<()> {
        for (line, offset) in lines.lines().zip(offset as usize..) {
            loop {
                let record = BaseRecord::<(), _, _>::with_opaque_to(&self.topic, offset);
                match self.inner.send(record.partition(partition as i32).payload(line)).map_err(|(error, _)| error) {
                    Err(KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull)) => tokio::time::sleep(PAUSE).await,
                    sent => break sent?,
                }
            }
        }
        self.delivered_so_far()
    }

    pub async fn flush(&self) -> anyhow::Result<()> {
        while self.inner.in_flight_count() > 0 {
            tokio::time::sleep(PAUSE).await;
        }
        self.delivered_so_far()
    }

    /// The longest that a record has been queued before Kafka had it.
    pub fn longest_delivery(&self) -> Millis {
        self.inner.context().longest.load(Relaxed)
    }

    fn delivered_so_far(&self) -> anyhow::Result<()> {
        self.inner.context().problem.get().map_or(Ok(()), |problem| bail!("producing to Kafka: {problem}"))
    }
}
