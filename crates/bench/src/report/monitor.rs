//! The time series: every few seconds, one point of latencies, the table's size, and what the cluster uses.

use super::{Tally, outline, usage::Usage};
use crate::{client::Client, now};
use anyhow::Context;
use baton_types::{Span, time};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Reporting")]
pub struct MonitorArgs {
    /// How often to print a line
    #[arg(long, default_value = "10s")]
    interval: Span,
    // This shows what grows during a run. Its cost was not measured. It is off because it needs a file. Turn it on for
    // long runs, as in journal/levelling-off.md.
    /// Also write the time series to this file, in full, as NDJSON
    #[arg(long)]
    series: Option<PathBuf>,
    // With this or `pids`, the report has CPU time and memory. Its cost was not measured. It is off because it needs
    // Linux, and the nodes on this machine. Turn it on whenever they are, as in journal/measurements/growth.md.
    /// The folder of `baton up`, to report its nodes' CPU and memory, and what is in deep storage
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Other processes whose CPU and memory count, separated by commas
    #[arg(long, value_delimiter = ',')]
    pids: Vec<u32>,
}

#[derive(Default, Deserialize)]
struct ClusterFile {
    nodes: Vec<Node>,
    deep_storage: Option<PathBuf>,
}

#[derive(Deserialize)]
struct Node {
    name: String,
    pid: u32,
}

#[derive(Default, Serialize)]
struct DeepStorage {
    files: u64,
    bytes: u64,
    /// The size of the newest snapshot.
    catalog_bytes: u64,
}

pub struct Monitor {
    args: MonitorArgs,
    client: Client,
    table: String,
    series: Option<File>,
    usage: Mutex<Usage>,
}

impl Monitor {
    pub fn new(args: &MonitorArgs, client: &Client, table: &str) -> anyhow::Result<Self> {
        let create = |path: &PathBuf| File::create(path).with_context(|| format!("cannot create {}", path.display()));
        let series = args.series.as_ref().map(create).transpose()?;
        let (args, client, table) = (args.clone(), client.clone(), table.to_owned());
        let monitor = Self { args, client, table, series, usage: Mutex::default() };
        monitor.cluster().context("--dir: cannot read its cluster.json; give the folder of a running `baton up`")?;
        Ok(monitor)
    }

    /// Read afresh every time, since a node that is restarted has a new pid.
    fn cluster(&self) -> anyhow::Result<ClusterFile> {
        let Some(dir) = &self.args.dir else { return Ok(ClusterFile::default()) };
        Ok(serde_json::from_slice(&std::fs::read(dir.join("cluster.json"))?)?)
    }

    pub fn usage(&self) -> Usage {
        let nodes = self.cluster().unwrap_or_default().nodes.into_iter().map(|node| (node.pid, node.name));
        let mut usage = self.usage.lock();
        usage.read(nodes.chain(self.args.pids.iter().map(|pid| (*pid, pid.to_string()))).collect());
        usage.clone()
    }

    pub async fn follow(self: Arc<Self>, tally: Arc<Mutex<Tally>>) {
        let (started, mut before) = (Instant::now(), self.usage());
        for point in 1.. {
            tokio::time::sleep_until((started + self.args.interval.duration() * point).into()).await;
            let (recent, usage) = (tally.lock().take_recent(), self.usage());
            let (seconds, time, latencies) = (started.elapsed().as_secs(), time::format(now()), recent.summaries());
            let (table, deep) = tokio::join!(self.client.table_status(&self.table), self.deep_storage());
            let cores = usage.cores_since(&before);

            let mut text = format!("{seconds:>5} s {}", outline(&latencies));
            text += &format!(" | {} segments, lag {}", table["segments"], table["lag"]);
            text.extend(deep.as_ref().map(|deep| format!(" | {} files, {} MiB", deep.files, deep.bytes >> 20)));
            if !usage.anonymous_mib.is_empty() {
                let busy =
                    (usage.cluster_cpu_s() - before.cluster_cpu_s()) / self.args.interval.duration().as_secs_f64();
                text += &format!(" | {busy:.1} cores, {} MiB", usage.anonymous_mib.values().sum::<u64>());
            }
            println!("{text}");

            let point = json!({
                "seconds": seconds, "time": time, "latency_ms": latencies, "failures": recent.failures, "table": table,
                "deep_storage": deep, "cores": cores, "anonymous_mib": usage.anonymous_mib,
            });
            if let Some(Err(error)) = self.series.as_ref().map(|mut file| writeln!(file, "{point}")) {
                eprintln!("cannot write the series: {error}");
            }
            before = usage;
        }
    }

    async fn deep_storage(&self) -> Option<DeepStorage> {
        let dir = self.cluster().ok()?.deep_storage.filter(|dir| dir.is_dir())?;
        tokio::task::spawn_blocking(move || DeepStorage::measure(&dir)).await.ok()
    }
}

impl DeepStorage {
    fn measure(dir: &Path) -> Self {
        let sizes = |dir: &Path| {
            let entries = walkdir::WalkDir::new(dir).sort_by_file_name().into_iter().flatten();
            entries.filter(|entry| entry.file_type().is_file()).filter_map(|file| Some(file.metadata().ok()?.len()))
        };
        let (files, bytes) = sizes(dir).fold((0, 0), |(files, bytes), size| (files + 1, bytes + size));
        Self { files, bytes, catalog_bytes: sizes(&dir.join("catalog/snapshots")).last().unwrap_or(0) }
    }
}
