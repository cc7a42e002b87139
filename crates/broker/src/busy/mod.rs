//! Lets the queries of a busy table ask few nodes, however many the cluster has. See docs/concepts/fan-out.md.
//!
//! A table's tail is spread over all ingesters and its files over all servers, so a query would ask most of them, and
//! more machines would only make it more expensive. So while a table is busy, this broker keeps a [`mirror`] of its
//! tail, and reads its busiest files from [`stripes`] of servers. Both only offer another place to read a piece of a
//! plan from.

mod fetch;
mod mirror;
mod run;
mod stripes;

pub(crate) use mirror::{Mirror, Mirrored};
pub(crate) use stripes::Stripes;

use crate::Broker;
use baton_catalog::{ScanPlan, Table};
use baton_types::{EnvExt, TableId};
use mirror::MirrorMemory;
use parking_lot::RwLock;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// How often the tables' traffic is looked at.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// A request to an ingester costs its two ends about as much CPU time as mirroring so many events does.
const EVENTS_PER_REQUEST: f64 = 300.0;
/// Mirroring a checkpoint costs as much as so many requests, however few events it has.
const REQUESTS_PER_CHECKPOINT: f64 = 2.0;

/// When a table counts as busy. The simulation lowers all of these.
#[derive(Clone, Copy, Debug)]
pub struct BusyConfig {
    /// A tail is mirrored only if it has at least so many leaders, and if that saves so many requests a second.
    pub fewest_ingesters: usize,
    pub least_tail_requests_per_s: f64,
    /// It must also save so many times what it costs.
    pub least_mirror_gain: f64,
    /// Files are striped only if there are at least so many servers, and so many scans a second that read files.
    pub fewest_servers: usize,
    pub least_file_scans_per_s: f64,
    /// A file's extra copies must save a request for each so many of their bytes. A request costs both its ends as much CPU time
    /// as copying 100 KB does, and a copy also takes the network, a disk and the page cache.
    pub bytes_per_request: f64,
    /// A mirror, or striping, ends when it has not been worthwhile for this long.
    pub idle_timeout: Duration,
}

impl Default for BusyConfig {
    fn default() -> Self {
        Self {
            fewest_ingesters: 3,
            least_tail_requests_per_s: 200.0,
            least_mirror_gain: 1.0,
            fewest_servers: 16,
            least_file_scans_per_s: 5.0,
            bytes_per_request: 32e3,
            idle_timeout: Duration::from_secs(60),
        }
    }
}

/// What a table has beside the copies that the catalog names.
#[derive(Clone, Default)]
pub(crate) struct Shortcuts {
    pub mirror: Option<Arc<Mirror>>,
    pub stripes: Option<Arc<Stripes>>,
}

/// How often a table has been scanned since the last review, and its current shortcuts.
#[derive(Default)]
struct Traffic {
    tail_scans: AtomicU64,
    tail_pieces: AtomicU64,
    file_scans: AtomicU64,
    shortcuts: RwLock<Shortcuts>,
}

/// Tracks which tables are busy, and holds their mirrors and stripes.
pub(crate) struct BusyTables {
    config: BusyConfig,
    memory: MirrorMemory,
    /// Bounded by the tables of the catalog.
    traffic: RwLock<BTreeMap<TableId, Arc<Traffic>>>,
}

impl BusyTables {
    pub fn new(config: BusyConfig, mirror_bytes: u64) -> Self {
        Self { config, memory: MirrorMemory::new(mirror_bytes), traffic: RwLock::default() }
    }

    /// Whether each mirror has had its whole tail, in bundles, at some moment `since` then.
    pub fn were_mirrors_level(&self, since: Instant) -> bool {
        self.traffic.read().values().all(|it| it.shortcuts.read().mirror.as_ref().is_none_or(|it| it.was_level(since)))
    }

    /// Counts a plan that is about to be read, and returns the table's shortcuts.
    pub fn observe(&self, table: TableId, plan: &ScanPlan) -> Shortcuts {
        let known = self.traffic.read().get(&table).cloned();
        let traffic = known.unwrap_or_else(|| self.traffic.write().entry(table).or_default().clone());
        if !plan.tails.is_empty() {
            traffic.tail_scans.fetch_add(1, Relaxed);
            traffic.tail_pieces.fetch_add(plan.tails.len() as u64, Relaxed);
        }
        if !plan.segments.is_empty() {
            traffic.file_scans.fetch_add(1, Relaxed);
        }
        let shortcuts = traffic.shortcuts.read().clone();
        shortcuts.stripes.iter().for_each(|stripes| stripes.observe(plan));
        shortcuts
    }
}

/// What the reviews remember of a table.
#[derive(Default)]
struct History {
    /// Its partitions' saved offsets, which grow by about one for each event.
    saved: Option<Vec<u64>>,
    mirror_worthwhile_at: Option<Instant>,
    striping_worthwhile_at: Option<Instant>,
}

impl History {
    /// Takes the counts of the last so many `seconds`.
    fn update(&mut self, config: &BusyConfig, table: &Table, traffic: &Traffic, seconds: f64) {
        let per_s = |count: &AtomicU64| count.swap(0, Relaxed) as f64 / seconds;
        let leaders = table.tails.iter().filter_map(|tail| tail.leader).collect::<BTreeSet<_>>().len();
        let requests = per_s(&traffic.tail_pieces).min(per_s(&traffic.tail_scans) * leaders as f64);
        let saved: Vec<_> = table.tails.iter().map(|tail| tail.saved.0).collect();
        // A partition that has new events is taken to have a checkpoint each second.
        let cost_of_partition = |(was, now): (u64, u64)| match now.saturating_sub(was) {
            0 => 0.0,
            events => {
                config.least_mirror_gain * (REQUESTS_PER_CHECKPOINT + events as f64 / seconds / EVENTS_PER_REQUEST)
            }
        };
        let were = self.saved.replace(saved.clone());
        let cost = were.map_or(f64::INFINITY, |were| were.into_iter().zip(saved).map(cost_of_partition).sum());
        let least_requests = config.least_tail_requests_per_s.max(cost);
        // Starting a mirror again copies the whole tail, so one that runs ends only at half the rate.
        let least_requests = least_requests / if traffic.shortcuts.read().mirror.is_some() { 2.0 } else { 1.0 };
        if leaders >= config.fewest_ingesters && requests >= least_requests {
            self.mirror_worthwhile_at = Some(Instant::now());
        }
        if per_s(&traffic.file_scans) >= config.least_file_scans_per_s {
            self.striping_worthwhile_at = Some(Instant::now());
        }
    }
}

/// Starts and ends the tables' mirrors and stripings.
pub(crate) async fn keep_reviewing(broker: Arc<Broker>) {
    let (busy, mut histories) = (&broker.busy, BTreeMap::<TableId, History>::new());
    let is_recent = |last: Option<Instant>| last.is_some_and(|at| at.elapsed() < busy.config.idle_timeout);
    loop {
        let started = Instant::now();
        sleep(REVIEW_INTERVAL).await;
        let (catalog, seconds) = (broker.newest(), started.elapsed().as_secs_f64());
        busy.traffic.write().retain(|table, _| catalog.tables.contains_key(table));
        histories.retain(|table, _| catalog.tables.contains_key(table));
        let tables = busy.traffic.read().clone();
        for (id, traffic) in tables {
            let Some(table) = catalog.tables.get(&id) else { continue };
            let history = histories.entry(id).or_default();
            history.update(&busy.config, table, &traffic, seconds);
            let former = traffic.shortcuts.read().mirror.clone();
            let is_worthwhile = table.live().is_none() && is_recent(history.mirror_worthwhile_at);
            let mirror = match (former, is_worthwhile && busy.memory.is_usable()) {
                (None, true) => Some(Mirror::start(&broker, id)),
                (Some(mirror), false) => {
                    mirror.stop();
                    None
                }
                (unchanged, _) => unchanged,
            };
            let mut stripes = None;
            if is_recent(history.striping_worthwhile_at) {
                let room = broker.leader.welcome().map_or(0, |welcome| welcome.extra_copy_bytes);
                let (catalog, table, now) = (catalog.clone(), table.clone(), broker.env.now());
                let (config, former) = (busy.config, traffic.shortcuts.read().stripes.clone());
                let plan = move || Stripes::plan(&catalog, &table, &config, (former.as_deref(), seconds), room, now);
                stripes = broker.env.compute(plan).await;
            }
            *traffic.shortcuts.write() = Shortcuts { mirror, stripes: stripes.map(Arc::new) };
        }
    }
}
