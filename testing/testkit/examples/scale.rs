//! The target's counts of nodes and segments, as real processes and real, tiny files on one machine:
//!
//! ```text
//! cargo run -p baton-testkit --example scale -- target/release/baton [--segments N --servers N --ingesters N]
//! ```
//!
//! At full size it needs 11 GB and 2.7 million files in `TMPDIR`, which had best be in memory. It prints what it
//! measures, and fails only if an answer is wrong or missing.

use baton_segment::{Rows, Split};
use baton_testkit::{Cluster, wait_for};
use baton_types::{Offset, TableSpec, time::MINUTE};
use clap::Parser;
use serde_json::{Value, json};
use std::{
    ops::Range,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::{self, sleep},
    time::{Duration, Instant, SystemTime},
};

#[derive(Parser)]
struct Args {
    binary: PathBuf,
    #[arg(long, default_value_t = 900_000)]
    segments: u64,
    #[arg(long, default_value = "120")]
    servers: String,
    #[arg(long, default_value_t = 40)]
    ingesters: u64,
}

const FEW: u64 = 1_000;
const SEGMENTS_A_LOAD: u64 = 50_000;
const UPLOADERS: usize = 512;
const WINDOW: Duration = Duration::from_secs(15);
/// Segment `n` has one row, `n` minutes after the start of 2020.
const HISTORY_FROM: i64 = 1_577_836_800_000;

fn minute(number: u64) -> i64 {
    HISTORY_FROM + number as i64 * MINUTE
}

fn ok((status, body): (u16, Value)) -> Value {
    assert_eq!(status, 200, "{body}");
    body
}

fn load(cluster: &Cluster, spec: &TableSpec, numbers: Range<u64>) {
    let path = format!("/v1/tables/t/loads/{}", ok(cluster.post("/v1/tables/t/loads", "{}"))["load"].as_str().unwrap());
    let url = format!("{}{path}/files", cluster.url());
    let upload = |first| {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        for number in numbers.clone().skip(first).step_by(UPLOADERS) {
            let mut rows = Rows::new(spec);
            baton_decode::push_json(
                &mut rows,
                spec,
                json!({"__time": minute(number), "n": number}).to_string().as_bytes(),
                Offset(0),
            )
            .unwrap();
            let segment = rows.write(&Split::default()).unwrap().remove(0);
            agent.post(&url).send(&segment.bytes()[..]).unwrap().body_mut().read_to_vec().unwrap();
        }
    };
    thread::scope(|scope| (0..UPLOADERS).for_each(|first| drop(scope.spawn(move || upload(first)))));
    ok(cluster.post(&format!("{path}/finish"), &json!({"files": numbers.end - numbers.start}).to_string()));
}

/// Reads these segments without any cache, and checks the answer.
fn query(cluster: &Cluster, numbers: Range<u64>) -> (Duration, Value) {
    let [from, to] = [numbers.start, numbers.end].map(|number| baton_types::time::format(minute(number)));
    let sql = format!("SELECT COUNT(*), SUM(n) FROM t WHERE __time >= '{from}' AND __time < '{to}'");
    let started = Instant::now();
    let mut answer = ok(cluster.post("/v1/sql", &json!({"query": sql, "cache": false}).to_string()));
    assert_eq!(answer["rows"], json!([[numbers.end - numbers.start, numbers.sum::<u64>()]]));
    (started.elapsed(), answer["stats"].take())
}

fn metric(cluster: &Cluster, name: &str) -> f64 {
    let url = format!("{}/metrics", cluster.node("coordinator-0")["url"].as_str().unwrap());
    let text = cluster.request("GET", &url, &[], b"").1;
    text.lines()
        .filter(|line| line.starts_with(name))
        .filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok())
        .sum()
}

fn status(cluster: &Cluster) -> Value {
    ok(cluster.get("/v1/status"))
}

fn settle(cluster: &Cluster) {
    wait_for("the cluster to settle", || (status(cluster)["settled"] == true).then_some(()));
}

/// Runs `work` while every partition gets an event a second, and reports the handoffs meanwhile.
fn while_streaming(cluster: &Cluster, partitions: u64, label: &str, work: impl FnOnce()) {
    let handoffs = || ["sum", "count"].map(|part| metric(cluster, &format!("baton_handoff_seconds_{part}")));
    let (before, done) = (handoffs(), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            for partition in (0..partitions).cycle().take_while(|_| !done.load(Relaxed)) {
                let event = json!({"__time": SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64});
                ok(cluster.post(&format!("/v1/tables/t/events?partition={partition}"), &event.to_string()));
                sleep(Duration::from_secs(1) / partitions as u32);
            }
        });
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        done.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
    let (seconds, count) = (handoffs()[0] - before[0], handoffs()[1] - before[1]);
    println!("handoff {label}: {:.0} ms on average, over {count}", 1e3 * seconds / count);
}

/// The CPU seconds and the peak memory of the node that listens at this node's address now.
fn usage(cluster: &Cluster, name: &str) -> (f64, String) {
    let dir = cluster.node(name)["dir"].as_str().unwrap().to_owned() + "\0";
    let read = |process: &PathBuf, file| std::fs::read_to_string(process.join(file)).unwrap_or_default();
    let mut processes = std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let process = processes.find(|process| read(process, "cmdline").contains(&dir)).unwrap();
    let ticks: f64 = read(&process, "stat").split(' ').skip(13).take(2).map(|it| it.parse::<f64>().unwrap()).sum();
    let status = read(&process, "status");
    let mib =
        |name| status.split(name).nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10;
    (ticks / 100.0, format!("{} MiB resident, {} at the peak", mib("VmRSS:"), mib("VmHWM:")))
}

fn idle(cluster: &Cluster) {
    sleep(Duration::from_secs(8));
    settle(cluster);
    let look = || {
        let [commits, moved] = ["baton_commits_total", "baton_moved_bytes_total"].map(|name| metric(cluster, name));
        [commits, moved, 100.0 * usage(cluster, "coordinator-0").0 / WINDOW.as_secs_f64()]
    };
    let before = look();
    sleep(WINDOW);
    let after = look();
    let [commits, moved, cpu] = [0, 1, 2].map(|index| after[index] - before[index]);
    println!("idle for {WINDOW:?}: {commits} commits, {moved} bytes moved, the coordinator at {cpu:.1}% of a core");
}

fn lose_a_server(cluster: &mut Cluster, args: &Args) {
    cluster.signal("server-0", libc::SIGKILL);
    let (cluster, killed) = (&*cluster, Instant::now());
    while_streaming(cluster, args.ingesters, "during a repair", || {
        let (mut times, mut most) = (Vec::new(), 0);
        loop {
            let first = rand::random_range(0..=args.segments - FEW);
            times.push(query(cluster, first..first + FEW).0);
            let short = status(cluster)["tables"][0]["under_replicated"].as_u64().unwrap();
            most = most.max(short);
            if short == 0 && most > 0 {
                break;
            }
        }
        times.sort();
        println!(
            "a server is killed: {most} segments have two copies again after {:.1?}, grace included; \
             {} queries of {FEW} segments meanwhile, all right, median {:.1?}, slowest {:.1?}",
            killed.elapsed(),
            times.len(),
            times[times.len() / 2],
            times[times.len() - 1],
        );
    });
}

/// The console's picture of the table, and the SQL that could have drawn it.
fn timeline(cluster: &Cluster) {
    let sql = "SELECT origin, FLOOR(start_time TO MONTH), COUNT(*), SUM(num_rows) FROM sys.segments GROUP BY 1, 2";
    let time = |name: &str, ask: &dyn Fn() -> (u16, Value)| {
        let (started, cpu) = (Instant::now(), usage(cluster, "broker-0").0);
        let (status, body) = (0..10).map(|_| ask()).reduce(|_, last| last).unwrap();
        let (took, cpu) = (started.elapsed() / 10, 100.0 * (usage(cluster, "broker-0").0 - cpu));
        println!("{name}: {status} in {took:.1?} and {cpu:.0} ms of CPU, {} bytes", body.to_string().len());
    };
    time("the whole timeline", &|| cluster.get("/v1/tables/t/timeline"));
    time("a day of the timeline", &|| cluster.get("/v1/tables/t/timeline?interval=2020-01-01/2020-01-02"));
    time("sys.segments by month", &|| cluster.post("/v1/sql", &json!({"query": sql}).to_string()));
}

fn main() {
    let args = Args::parse();
    let flags = format!(
        "--servers {} --ingesters {} --no-restart --compaction false --repair-grace 10s --memory 8GiB",
        args.servers, args.ingesters
    );
    let mut cluster = Cluster::start(&args.binary, &flags.split(' ').collect::<Vec<_>>());
    let table = json!({"name": "t", "chunk": "2s", "source": {"partitions": args.ingesters},
                       "columns": [{"name": "__time", "type": "timestamp"}, {"name": "n", "type": "long"}]});
    ok(cluster.post("/v1/tables", &table.to_string()));
    let spec = TableSpec::from_json(&table.to_string()).unwrap();

    load(&cluster, &spec, 0..FEW);
    while_streaming(&cluster, args.ingesters, &format!("with {FEW} segments"), || sleep(WINDOW));
    idle(&cluster);
    let started = Instant::now();
    for first in (FEW..args.segments).step_by(SEGMENTS_A_LOAD as usize) {
        load(&cluster, &spec, first..args.segments.min(first + SEGMENTS_A_LOAD));
    }
    settle(&cluster);
    println!("loaded in {:.0?}: {} segments", started.elapsed(), status(&cluster)["tables"][0]["segments"]);
    while_streaming(&cluster, args.ingesters, &format!("with {} segments", args.segments), || sleep(WINDOW));
    idle(&cluster);

    for name in ["broker-0", "coordinator-0"] {
        println!("{name} after the load: {}", usage(&cluster, name).1);
        cluster.signal(name, libc::SIGKILL);
        let started = Instant::now();
        cluster.start_node(name);
        let ready = started.elapsed();
        settle(&cluster);
        println!("{name} is ready {ready:.2?} after its start: {}", usage(&cluster, name).1);
    }
    for turn in ["first", "second", "third"] {
        let (took, stats) = query(&cluster, 0..args.segments.min(50_000));
        println!("a wide query, the {turn} time: {took:.1?}, {stats}");
    }
    timeline(&cluster);
    lose_a_server(&mut cluster, &args);
    for name in ["broker-0", "coordinator-0", "server-1"] {
        println!("{name} at the end: {}", usage(&cluster, name).1);
    }
}
