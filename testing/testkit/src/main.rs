//! Runs one of the test servers in the foreground, for scripts.

use baton_testkit::{ConditionalPuts, Etcd, Illness, Kafka, MachineLimits, Proxy, S3, S3Fault, S3Router, SmallMachine};
use clap::Parser;
use serde_json::{Map, Value, json};
use std::{net::SocketAddr, path::PathBuf, time::Duration};
use tokio::signal::unix::{SignalKind, signal};

/// Starts a server, prints one line of JSON that says how to reach it, and stops it on Ctrl-C or SIGTERM.
#[derive(Parser)]
enum Server {
    /// One Kafka broker.
    Kafka {
        /// A topic to create. May be repeated.
        #[arg(long)]
        topic: Vec<String>,
        #[arg(long, default_value_t = 4)]
        partitions: u32,
    },
    /// Three etcd members.
    Etcd,
    /// S3 with the bucket `baton`. Each SIGUSR1 prints a line of JSON that counts its requests.
    S3 {
        /// Where the objects are kept.
        dir: PathBuf,
        #[arg(long, default_value = "127.0.0.1:0")]
        listen: SocketAddr,
        /// Let racing conditional puts all succeed, and sync nothing.
        #[arg(long)]
        racy: bool,
        /// Wait this long before each answer.
        #[arg(long)]
        delay_ms: Option<u64>,
        /// Have a cloud store's waits, stalls, bandwidth and refusals.
        #[arg(long, conflicts_with = "delay_ms")]
        like_cloud: bool,
    },
    /// Little memory and a slow disk, for the processes that enter its cgroups. It needs root and cgroups v1.
    SmallMachine {
        /// Where the disk's image is kept, and where it is mounted.
        dir: PathBuf,
        #[command(flatten)]
        limits: MachineLimits,
    },
    /// Makes several of those S3 servers look like one, for more bytes than one machine has room for.
    S3Router {
        /// The servers. Give every router the same ones, in the same order.
        #[arg(required = true, value_delimiter = ',', value_name = "HOST:PORT")]
        stores: Vec<String>,
        #[arg(long, default_value = "127.0.0.1:0")]
        listen: SocketAddr,
    },
    /// Stands in front of a node, which must advertise it, and makes it ill. Each SIGUSR1 moves on to the next illness.
    Proxy {
        /// Where the node listens.
        node: String,
        #[arg(long, default_value = "127.0.0.1:0")]
        listen: SocketAddr,
        #[arg(long, value_delimiter = ',', default_value = "slow,none,mute,none,lossy,none,halting,none")]
        illnesses: Vec<Illness>,
    },
}

fn main() {
    match Server::parse() {
        Server::Kafka { topic, partitions } => {
            let kafka = Kafka::start();
            topic.iter().for_each(|topic| kafka.create_topic(topic, partitions));
            announce_and_wait(json!({"kafka": kafka.address(), "pid": kafka.pid()}), || {});
        }
        Server::Etcd => {
            let etcd = Etcd::start();
            let pids: Vec<_> = (0..etcd.endpoints().len()).map(|member| etcd.pid(member)).collect();
            announce_and_wait(json!({"etcd": etcd.endpoints().join(","), "pids": pids}), || {});
        }
        Server::S3 { dir, listen, racy, delay_ms, like_cloud } => {
            let s3 = S3::start_at(&dir, listen, if racy { ConditionalPuts::Racy } else { ConditionalPuts::Atomic });
            s3.set_fault(
                delay_ms.map(Duration::from_millis).map(S3Fault::Delays).or(like_cloud.then_some(S3Fault::IsLikeCloud)),
            );
            let variables = s3_variables(s3.address());
            announce_and_wait(json!({"bucket": S3::BUCKET, "env": variables}), || println!("{}", json!(s3.requests())));
        }
        Server::SmallMachine { dir, limits } => {
            let machine = SmallMachine::start(&dir, limits);
            let stat = machine.block_folder().join("stat");
            announce_and_wait(json!({"mount": machine.mount(), "cgroups": machine.cgroups(), "stat": stat}), || {});
        }
        Server::S3Router { stores, listen } => {
            let router = S3Router::start(listen, stores);
            announce_and_wait(json!({"bucket": S3::BUCKET, "env": s3_variables(router.address())}), || {});
        }
        Server::Proxy { node, listen, illnesses } => {
            let (proxy, mut illnesses) = (Proxy::start(listen, &node), illnesses.into_iter().cycle());
            announce_and_wait(json!({"proxy": proxy.address()}), || proxy.set(illnesses.next().unwrap_or_default()));
        }
    }
}

fn s3_variables(address: SocketAddr) -> Map<String, Value> {
    S3::variables_for(address).into_iter().map(|(name, value)| (name, value.into())).collect()
}

#[tokio::main(flavor = "current_thread")]
async fn announce_and_wait(how_to_reach: Value, mut on_sigusr1: impl FnMut()) {
    let [mut interrupt, mut terminate, mut user] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::user_defined1()].map(|it| signal(it).unwrap());
    println!("{how_to_reach}");
    loop {
        tokio::select! {
            _ = interrupt.recv() => return,
            _ = terminate.recv() => return,
            _ = user.recv() => on_sigusr1(),
        }
    }
}
