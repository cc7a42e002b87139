//! What a record costs in each log: `cargo run --release -p baton-log --example read_cost`.

use baton_log::{Log, LogNode, Logs, Stream};
use baton_storage::DirStore;
use baton_testkit::{Kafka, cpu_time};
use baton_types::{Partition, SystemEnv, TableId};
use baton_wire::{TcpTransport, serve};
use bytes::Bytes;
use futures::future::join_all;
use std::{sync::Arc, time::Instant};
use tokio::net::TcpListener;

const PARTITIONS: u32 = 8;
const RECORDS: u64 = 400_000;

/// About 280 bytes of JSON.
fn event(n: u64) -> Bytes {
    let fields = (0..12)
        .map(|field| format!("\"column_{field}\":\"v{}\"", n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (62 - 3 * field)));
    format!("{{{}}}", fields.collect::<Vec<_>>().join(",")).into()
}

async fn measure(name: &str, work: impl Future<Output = Vec<()>>) {
    let (start, cpu, records) = (Instant::now(), cpu_time(), RECORDS as u32 * PARTITIONS);
    work.await;
    let rate = f64::from(records) / start.elapsed().as_secs_f64();
    println!("{name}: {rate:.0} records/s, {:?} of CPU each", (cpu_time() - cpu) / records);
}

async fn read(logs: &Logs, stream: &Stream) -> Vec<()> {
    let partition = async |partition| {
        let mut reader = logs.reader(stream, Partition(partition), Default::default());
        while reader.fetch().await.unwrap().offsets.end.0 < RECORDS {}
    };
    join_all((0..PARTITIONS).map(partition)).await
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let (events, dir): (Vec<_>, _) = ((0..RECORDS).map(event).collect(), tempfile::tempdir().unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let logs = Logs::new(Arc::new(TcpTransport::default()), Some(listener.local_addr().unwrap().to_string()));
    let node = LogNode::start(Arc::new(SystemEnv), Arc::new(DirStore::shared(&dir).unwrap())).await.unwrap();
    tokio::spawn(serve(listener, node));
    let append = async |partition| {
        for batch in events.chunks(1_000) {
            logs.append(TableId(0), Partition(partition), Default::default(), batch).await.unwrap();
        }
    };
    measure("built-in append, both ends", join_all((0..PARTITIONS).map(append))).await;
    measure("built-in read, both ends", read(&logs, &Stream::Builtin(TableId(0)))).await;

    let kafka = Kafka::start();
    for codec in ["none", "lz4", "zstd"] {
        kafka.create_topic(codec, PARTITIONS);
        let producer = kafka.producer(&[("compression.type", codec)]);
        (0..PARTITIONS).for_each(|partition| drop(producer.send(codec, partition, &events)));
        let stream = Stream::kafka(kafka.address(), codec);
        measure(&format!("Kafka read, {codec}, client only"), read(&logs, &stream)).await;
    }
}
