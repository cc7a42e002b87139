//! How long events wait, from Kafka's acknowledgement until they are saved, while each of three brokers fails in turn.
//!
//! `cargo run --release -p baton-testkit --example broker_outages -- target/release/baton kill|stop|pause`

use baton_testkit::{Cluster, Kafka, Producer};
use serde_json::json;
use std::{
    collections::VecDeque,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

const REPLICAS: [&[i32]; 3] = [&[1, 2, 3], &[2, 3, 1], &[3, 1, 2]];
const OUTAGE: Duration = Duration::from_secs(25);
/// After a broker is back, before the next one fails.
const CALM: Duration = Duration::from_secs(5);
/// Between two batches for a partition, and between two looks at what is saved.
const TICK: Duration = Duration::from_millis(50);
const BATCH_EVENTS: usize = 40;

#[derive(Default)]
struct Run {
    /// By partition: the last offset of each batch that is not saved yet, and when Kafka acknowledged it.
    waiting: [Mutex<VecDeque<(u64, Instant)>>; REPLICAS.len()],
    longest_wait_ms: AtomicU64,
    acknowledged: AtomicU64,
    is_over: AtomicBool,
}

impl Run {
    fn produce(&self, producer: Producer, partition: usize) {
        while !self.is_over.load(Relaxed) {
            let offsets = producer.send("t", partition as u32, [r#"{"__time": 0}"#; BATCH_EVENTS]);
            self.waiting[partition].lock().unwrap().push_back((offsets[BATCH_EVENTS - 1], Instant::now()));
            self.acknowledged.fetch_add(BATCH_EVENTS as u64, Relaxed);
            sleep(TICK);
        }
    }

    fn watch(&self, cluster: &Cluster) {
        while !self.is_over.load(Relaxed) {
            let offsets = cluster.get("/v1/tables/t/offsets").1;
            for (partition, waiting) in self.waiting.iter().enumerate() {
                let (saved, mut waiting) = (offsets[partition.to_string()]["saved"].as_u64(), waiting.lock().unwrap());
                if let Some((_, since)) = waiting.front() {
                    self.longest_wait_ms.fetch_max(since.elapsed().as_millis() as u64, Relaxed);
                }
                waiting.retain(|(offset, _)| Some(*offset) >= saved);
            }
            sleep(TICK);
        }
    }
}

fn main() {
    let [_, binary, fault] = &std::env::args().collect::<Vec<_>>()[..] else { panic!("give the binary and a fault") };
    let signal = match fault.as_str() {
        "kill" => libc::SIGKILL,
        "stop" => libc::SIGTERM,
        "pause" => libc::SIGSTOP,
        _ => panic!("the faults are kill, stop and pause"),
    };
    let (mut kafka, cluster, run) = (Kafka::start_brokers(3), Cluster::start(binary, &[]), &Run::default());
    kafka.create_topic_on("t", &REPLICAS, &[]);
    let columns = json!([{"name": "__time", "type": "timestamp"}]);
    let table = json!({"name": "t", "columns": columns, "source": {"kafka": kafka.address()}});
    assert_eq!(cluster.post("/v1/tables", &table.to_string()).0, 200);
    thread::scope(|scope| {
        for partition in 0..REPLICAS.len() {
            let producer = kafka.producer(&[("socket.timeout.ms", "3000"), ("request.timeout.ms", "3000")]);
            scope.spawn(move || run.produce(producer, partition));
        }
        scope.spawn(|| run.watch(&cluster));
        sleep(CALM);
        for broker in 1..=3 {
            run.longest_wait_ms.store(0, Relaxed);
            kafka.signal_broker(broker, signal);
            sleep(OUTAGE);
            kafka.restart_broker(broker);
            kafka.wait_for_in_sync("t", 3);
            sleep(CALM);
            println!("{fault} broker {broker}: the longest wait was {} ms", run.longest_wait_ms.load(Relaxed));
        }
        run.is_over.store(true, Relaxed);
    });
    sleep(CALM);
    let counted = cluster.post("/v1/sql", r#"{"query": "SELECT COUNT(*) FROM t"}"#).1;
    println!("{} events were acknowledged, and {} are counted", run.acknowledged.load(Relaxed), counted["rows"][0][0]);
}
