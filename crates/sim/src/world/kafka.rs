//! What sets Kafka apart from the built-in log: holes among its offsets, a start above zero, partitions that appear,
//! and retention that does not wait for its readers.

use super::{Process, ms};
use async_trait::async_trait;
use baton_catalog::LogIdentity;
use baton_log::{Fetched, Log, LogError, Reader, Stream};
use baton_types::{Offset, Offsets, Partition, TableId};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::sleep;

const IDENTITY: LogIdentity = LogIdentity(7);

/// One topic, by partition.
#[derive(Default)]
pub struct Kafka(Mutex<Vec<Lane>>);

struct Lane {
    kept: Offsets,
    records: BTreeMap<Offset, Bytes>,
}

impl Kafka {
    pub const NAME: &str = "kafka";

    pub fn add_partition(&self, start: Offset) {
        self.0.lock().push(Lane { kept: start..start, records: BTreeMap::new() });
    }

    /// By partition.
    pub fn kept(&self) -> Vec<Offsets> {
        self.0.lock().iter().map(|lane| lane.kept.clone()).collect()
    }

    /// Leaves `hole` offsets unused after the record, as transaction markers and aborted records do.
    pub fn append(&self, partition: Partition, record: Bytes, hole: u64) -> Offset {
        let lane = &mut self.0.lock()[partition.0 as usize];
        let offset = lane.kept.end;
        lane.records.insert(offset, record);
        lane.kept.end.0 += 1 + hole;
        offset
    }

    pub fn forget(&self, partition: Partition) {
        let lane = &mut self.0.lock()[partition.0 as usize];
        lane.kept.start = lane.kept.end;
    }
}

#[derive(Clone)]
pub struct KafkaClient {
    pub kafka: Arc<Kafka>,
    pub process: Arc<Process>,
}

impl KafkaClient {
    async fn reach(&self) -> Result<(), LogError> {
        let world = &self.process.world;
        world.travel(true).await;
        if world.is_cut(self.process.name, Kafka::NAME) || world.happens("lost messages", |weather| weather.lost) {
            sleep(ms(100)).await;
            return Err(LogError::Unavailable("no broker answers".into()));
        }
        Ok(())
    }
}

#[async_trait]
impl Log for KafkaClient {
    async fn partitions(&self, _: &Stream) -> Result<u32, LogError> {
        self.reach().await.map(|()| self.kafka.0.lock().len() as u32)
    }

    fn reader(&self, _: &Stream, partition: Partition, from: Offset, _: Option<LogIdentity>) -> Box<dyn Reader> {
        Box::new(KafkaReader { client: self.clone(), partition, from })
    }

    async fn append(
        &self,
        _: TableId,
        _: Partition,
        _: Option<(String, u64)>,
        _: Vec<Bytes>,
    ) -> Result<Offsets, LogError> {
        Err(LogError::Invalid("this table reads from Kafka".into()))
    }

    async fn release(&self, _: &Stream, _: Partition, _: Offset) -> Result<(), LogError> {
        Ok(())
    }
}

struct KafkaReader {
    client: KafkaClient,
    partition: Partition,
    from: Offset,
}

#[async_trait]
impl Reader for KafkaReader {
    async fn fetch(&mut self) -> Result<Fetched, LogError> {
        let (KafkaClient { kafka, process }, lane) = (&self.client, self.partition.0 as usize);
        if kafka.0.lock()[lane].kept.end == self.from {
            sleep(ms(100)).await;
        }
        self.client.reach().await?;
        let Lane { kept, records } = &kafka.0.lock()[lane];
        if self.from < kept.start {
            return Err(LogError::Lost { reason: "retention has passed it".into(), resume: kept.start, log: IDENTITY });
        }
        // It may end inside a hole.
        let offsets = self.from..kept.end.min(Offset(self.from.0 + process.world.dice.spread(1, 200)));
        self.from = offsets.end;
        let records = records.range(offsets.clone()).map(|(offset, record)| (*offset, record.clone())).collect();
        Ok(Fetched { log: IDENTITY, offsets, records, end: kept.end })
    }
}
