//! What the sequence costs its caller: `cargo run --release -p baton-storage --example head_read`.

use baton_storage::{BucketStore, EtcdSequence, FileSequence, Provider, Sequence};
use baton_testkit::{ConditionalPuts, Etcd, S3, cpu_time};
use baton_types::Version;
use std::{sync::Arc, time::Instant};

const COMMITS: u32 = 200;
const READS: u32 = 5_000;

async fn measure(name: &'static str, sequence: impl Sequence) {
    let start = Instant::now();
    for position in 1..=COMMITS {
        sequence.append(Version(position.into()), vec![0; 8_000].into()).await.unwrap();
    }
    let (append, start, cpu) = (start.elapsed() / COMMITS, Instant::now(), cpu_time());
    for _ in 0..READS {
        sequence.read(Version(u64::from(COMMITS) + 1)).await.unwrap();
    }
    let (read, cpu) = (start.elapsed() / READS, (cpu_time() - cpu) / READS);
    println!(
        "{name}: an append takes {append:.1?}; a read of nothing new {read:.1?}, and {cpu:.1?} of this process's CPU"
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let dir = tempfile::tempdir().unwrap();
    tokio::spawn(measure("directory", FileSequence::in_dir(&dir).await.unwrap())).await.unwrap();
    let etcd = Etcd::start();
    tokio::spawn(measure("etcd", EtcdSequence::connect(&etcd.endpoints(), "/baton").await.unwrap())).await.unwrap();
    drop(etcd);
    let s3 = S3::start(ConditionalPuts::Atomic);
    let store = Arc::new(BucketStore::open(Provider::S3, S3::BUCKET, "", s3.variables()).await.unwrap());
    tokio::spawn(measure("S3, served by this process", FileSequence::in_store(store).await.unwrap())).await.unwrap();
}
