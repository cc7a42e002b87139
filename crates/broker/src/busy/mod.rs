//! Lets the queries of a busy table ask few nodes, however many the cluster has. See docs/concepts/fan-out.md.
//!
//! A table's files are spread over all servers, so a query would ask most of them, and more machines would only make it more
//! expensive. So while a table is busy, this broker reads its busiest files from [`stripes`] of servers. That only offers another
//! place to read a piece of a plan from.

mod stripes;

pub(crate) use stripes::Stripes;

use crate::Broker;
use baton_catalog::ScanPlan;
use baton_types::{EnvExt, TableId};
use parking_lot::RwLock;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// How often the tables' traffic is looked at.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);

/// When a table counts as busy. The simulation lowers all of these.
#[derive(Clone, Copy, Debug)]
pub struct BusyConfig {
    /// Files are striped only if there are at least so many servers, and so many scans a second that read files.
    pub fewest_servers: usize,
    pub least_file_scans_per_s: f64,
    /// A file's extra copies must save a request for each so many of their bytes. A request costs both its ends as much CPU time
    /// as copying 100 KB does, and a copy also takes the network, a disk and the page cache.
    pub bytes_per_request: f64,
    /// Striping ends when it has not been worthwhile for this long.
    pub idle_timeout: Duration,
}

impl Default for BusyConfig {
    fn default() -> Self {
        Self {
            fewest_servers: 16,
            least_file_scans_per_s: 5.0,
            bytes_per_request: 32e3,
            idle_timeout: Duration::from_secs(60),
        }
    }
}

/// How often a table has been scanned since the last review, and its current stripes.
#[derive(Default)]
struct Traffic {
    file_scans: AtomicU64,
    stripes: RwLock<Option<Arc<Stripes>>>,
}

/// Tracks which tables are busy, and holds their stripes.
pub(crate) struct BusyTables {
    config: BusyConfig,
    /// Bounded by the tables of the catalog.
    traffic: RwLock<BTreeMap<TableId, Arc<Traffic>>>,
}

impl BusyTables {
    pub fn new(config: BusyConfig) -> Self {
        Self { config, traffic: RwLock::default() }
    }

    /// Counts a plan that is about to be read, and returns the table's stripes.
    pub fn observe(&self, table: TableId, plan: &ScanPlan) -> Option<Arc<Stripes>> {
        let known = self.traffic.read().get(&table).cloned();
        let traffic = known.unwrap_or_else(|| self.traffic.write().entry(table).or_default().clone());
        if !plan.segments.is_empty() {
            traffic.file_scans.fetch_add(1, Relaxed);
        }
        traffic.stripes.read().clone().inspect(|stripes| stripes.observe(plan))
    }
}

/// Starts and ends the tables' stripings.
pub(crate) async fn keep_reviewing(broker: Arc<Broker>) {
    let (busy, mut worthwhile_at) = (&broker.busy, BTreeMap::<TableId, Instant>::new());
    loop {
        let started = Instant::now();
        sleep(REVIEW_INTERVAL).await;
        let (catalog, seconds) = (broker.newest(), started.elapsed().as_secs_f64());
        busy.traffic.write().retain(|table, _| catalog.tables.contains_key(table));
        worthwhile_at.retain(|_, at| at.elapsed() < busy.config.idle_timeout);
        let tables = busy.traffic.read().clone();
        for (id, traffic) in tables {
            let Some(table) = catalog.tables.get(&id) else { continue };
            if traffic.file_scans.swap(0, Relaxed) as f64 / seconds >= busy.config.least_file_scans_per_s {
                worthwhile_at.insert(id, Instant::now());
            }
            let mut stripes = None;
            if worthwhile_at.contains_key(&id) {
                let room = broker.leader.welcome().map_or(0, |welcome| welcome.extra_copy_bytes);
                let (catalog, table, now) = (catalog.clone(), table.clone(), broker.env.now());
                let (config, former) = (busy.config, traffic.stripes.read().clone());
                let plan = move || Stripes::plan(&catalog, &table, &config, (former.as_deref(), seconds), room, now);
                stripes = broker.env.compute(plan).await;
            }
            *traffic.stripes.write() = stripes.map(Arc::new);
        }
    }
}
