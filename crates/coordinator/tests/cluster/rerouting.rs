//! When a rerouting ends.

use crate::rig::{COORDINATORS, Rig, seconds};
use async_trait::async_trait;
use baton_catalog::{LogIdentity, Op, TableOp};
use baton_log::{AppendOptions, Log, LogError, Place, Reader, Stream};
use baton_types::{Offset, Offsets, Partition, Start, TableId, TableSpec, time::DAY};
use bytes::Bytes;
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};
use tokio::time::sleep;

const TOPIC: LogIdentity = LogIdentity(7);

/// A Kafka topic without records, and its number of partitions.
struct EmptyTopic(AtomicU32);

#[async_trait]
impl Log for EmptyTopic {
    async fn describe(&self, _: &Stream) -> Result<(LogIdentity, u32), LogError> {
        Ok((TOPIC, self.0.load(Relaxed)))
    }

    async fn offsets_at(&self, _: &Stream, _: Start) -> Result<Vec<Offset>, LogError> {
        Ok(vec![Offset(0); self.0.load(Relaxed) as usize])
    }

    async fn written_ends(&self, stream: &Stream) -> Result<(LogIdentity, Vec<Offset>), LogError> {
        Ok((TOPIC, self.offsets_at(stream, Start::Latest).await?))
    }

    fn reader(&self, _: &Stream, _: Partition, _: Place) -> Box<dyn Reader> {
        unreachable!("a coordinator reads no records")
    }

    async fn append(&self, _: TableId, _: Partition, _: AppendOptions, _: &[Bytes]) -> Result<Offsets, LogError> {
        unreachable!("a coordinator appends nothing")
    }

    async fn release(&self, _: &Stream, _: Partition, _: Offset, _: Option<LogIdentity>) -> Result<(), LogError> {
        Ok(())
    }
}

async fn restart_coordinators(rig: &mut Rig, skew: i64) {
    for name in COORDINATORS {
        rig.process(name).kill();
        rig.start(name);
        rig.process(name).skew.store(skew, Relaxed);
    }
    sleep(seconds(20)).await;
}

#[tokio::test(start_paused = true)]
async fn a_rerouting_lasts_its_measured_time_through_leaps_of_the_clocks_and_restarts() {
    let (mut rig, topic) = (Rig::new(|_| {}).await, Arc::new(EmptyTopic(1.into())));
    rig.kafka = Some(topic.clone());
    restart_coordinators(&mut rig, 0).await;
    let spec = r#"{"name": "d", "columns": [{"name": "__time", "type": "timestamp"}, {"name": "n", "type": "long"}],
                   "source": {"kafka": "kafka:9092"}, "dedupe": {"by": ["n"], "within": "10m"}}"#;
    rig.propose(Op::CreateTable(TableSpec::from_json(spec).unwrap().into())).await.unwrap();
    let id = rig.catalog().await.tables.values().find(|table| table.spec.name == "d").unwrap().id;
    sleep(seconds(20)).await;
    // A rerouting would last for as long as nothing has been read.
    let skip = TableOp::Skip { partition: Partition(0), saved: Offset(0), resume: Offset(1), log: TOPIC };
    rig.propose(Op::Table(id, skip)).await.unwrap();
    topic.0.store(2, Relaxed);
    sleep(seconds(20)).await;

    // It must last 20 minutes, and no leader lasts that long.
    for days in 1..=3 {
        restart_coordinators(&mut rig, days * DAY).await;
        sleep(seconds(370)).await;
        assert!(rig.catalog().await.tables[&id].rerouting.is_some(), "after leap {days}");
    }
    restart_coordinators(&mut rig, 3 * DAY).await;
    sleep(seconds(370)).await;
    assert_eq!(rig.catalog().await.tables[&id].rerouting, None);
}
