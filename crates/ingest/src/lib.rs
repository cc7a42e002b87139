//! The ingester: it turns partitions of the log into checkpoints and seals, and answers for their tails.
//!
//! ```text
//! log ─► read ─► checkpoint ─► save ─┐  leader             ┌─► answer
//!                                    ├───────► held ───────┼─► merge or seal ─► save  (leader)
//!           deep storage ─► follow ──┘  leader, follower   └─► bundle, across partitions
//! ```
//!
//! `held` and `policy` decide, and do no I/O. An ingester has no catalog: the coordinator tells it about its own tails.

mod answer;
mod bundle;
mod follow;
mod held;
mod lead;
mod memory;
mod merge;
mod pack;
mod policy;
mod probe;
mod read;
mod repair;
mod save;
mod seal;
mod slot;
mod stop;
mod write;

use async_trait::async_trait;
use baton_catalog::Node;
use baton_decode::Registry;
use baton_holder::{DeepStore, Exchange};
use baton_log::Log;
use baton_scan::Pool;
use baton_storage::Store;
use baton_types::{Env, EnvExt, FileId, Partition, TableId, Version};
use baton_wire::{
    Assignments, CallError, CopyTail, CopyUnsaved, Handler, Leader, Ping, Reach, Report, Request, Transport,
    WatchTails, answer,
};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use slot::Slot;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

const WATCH_TIMEOUT: Duration = Duration::from_secs(3);
/// Between the attempts at something that has failed.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Checkpoints that are encoded at once. Each takes a thread, and one tick wakes every partition.
const PARSERS: usize = 16;

#[derive(Clone, Debug)]
pub struct Config {
    pub node: Node,
    pub coordinators: Vec<String>,
    pub checkpoint_interval: Duration,
    /// A checkpoint is made early once it has this many bytes of events.
    pub checkpoint_bytes: usize,
    /// A seal is made when this many rows are older than `seal_lag`, or the oldest is a chunk old.
    pub seal_rows: u64,
    /// How long rows normally stay in the tail, where caches read their deltas. At most half a chunk.
    pub seal_lag: Duration,
    /// So many thin checkpoints of a partition are merged into one.
    pub merged_checkpoints: usize,
    /// Rows that are still unsealed after this long are moved out of their packs, so that those can be deleted.
    pub pack_lifetime: Duration,
    /// Seals that may be encoded at once.
    pub seal_threads: usize,
    /// How old small bundles are before they are merged with each other.
    pub merge_after: Duration,
    /// How long rows outlive their handoff, for queries that were planned before it, unless memory is full.
    pub linger: Duration,
    /// How long the built-in log keeps events after their handoff.
    pub release_after: Duration,
    /// Between two checks of the tails' files in deep storage.
    pub scrub_interval: Duration,
    /// For all tails, and the events on their way into them.
    pub memory_bytes: usize,
    /// For the work on them: fetching, encoding and checking. It also bounds the size of a seal.
    pub work_bytes: u64,
}

impl Config {
    pub fn new(node: Node, coordinators: Vec<String>) -> Self {
        Self {
            node,
            coordinators,
            checkpoint_interval: Duration::from_secs(1),
            checkpoint_bytes: 32 << 20,
            seal_rows: 500_000,
            seal_lag: Duration::from_secs(30),
            merged_checkpoints: 16,
            pack_lifetime: Duration::from_secs(900),
            seal_threads: 4,
            merge_after: Duration::from_secs(2),
            linger: Duration::from_secs(3),
            release_after: Duration::from_secs(120),
            scrub_interval: Duration::from_secs(5),
            memory_bytes: 8 << 30,
            work_bytes: 4 << 30,
        }
    }
}

pub struct Ingester {
    env: Arc<dyn Env>,
    config: Config,
    leader: Arc<Leader>,
    deep: DeepStore,
    log: Arc<dyn Log>,
    registry: Registry,
    pool: Arc<Pool>,
    exchange: Arc<Exchange>,
    slots: RwLock<BTreeMap<(TableId, Partition), Arc<Slot>>>,
    /// The catalog version that `slots` reflect.
    version: AtomicU64,
    /// Of events that have been read and are not yet in a tail.
    unsaved_bytes: AtomicUsize,
    /// Of the files that are being fetched for tails that this node follows.
    following_bytes: AtomicUsize,
    held_bytes: Arc<memory::HeldBytes>,
    budgets: memory::Budgets,
    packer: pack::Packer,
    parsers: Arc<Semaphore>,
    encoders: Arc<Semaphore>,
    rereaders: Semaphore,
    probes: Mutex<probe::Probes>,
    started: Instant,
}

impl Ingester {
    pub fn start(
        env: Arc<dyn Env>,
        config: Config,
        transport: Arc<dyn Transport>,
        deep: Arc<dyn Store>,
        log: Arc<dyn Log>,
        pool: Arc<Pool>,
    ) -> Arc<Self> {
        let ingester = Arc::new_cyclic(|this: &Weak<Self>| {
            let this = this.clone();
            let store = deep.clone();
            let report = move || {
                let report = this.upgrade().map(|this| this.report()).unwrap_or_default();
                Report { problem: report.problem.clone().or_else(|| store.problems().pop()), ..report }
            };
            Self {
                exchange: Exchange::new(env.clone(), pool.clone(), transport.clone()),
                leader: Leader::start(&env, transport, config.coordinators.clone(), config.node.clone(), report),
                deep: DeepStore::new(env.clone(), deep.clone()),
                budgets: memory::Budgets::new(config.work_bytes),
                encoders: Arc::new(Semaphore::new(config.seal_threads.max(1))),
                parsers: Arc::new(Semaphore::new(PARSERS)),
                packer: pack::Packer::default(),
                held_bytes: Arc::default(),
                rereaders: Semaphore::new(repair::rereads_at_once(config.work_bytes)),
                env,
                config,
                log,
                registry: Registry::default(),
                pool,
                slots: RwLock::default(),
                version: AtomicU64::default(),
                unsaved_bytes: AtomicUsize::default(),
                following_bytes: AtomicUsize::default(),
                probes: Mutex::default(),
                started: Instant::now(),
            }
        });
        ingester.env.start(ingester.clone().watch_tails());
        ingester.env.start(ingester.clone().bundle());
        ingester.env.start(ingester.clone().write_packs());
        ingester.env.start(ingester.clone().choose_checks());
        ingester.env.start(ingester.clone().probe(deep));
        ingester
    }

    /// It knows its partitions, and holds their tails.
    pub fn is_ready(&self) -> bool {
        self.version.load(Relaxed) > 0 && self.leader.welcome().is_some_and(|welcome| welcome.caught_up)
    }

    fn report(&self) -> Report {
        let slots = self.slots.read().clone();
        let usage = self.usage();
        metrics::gauge!("baton_ingest_memory_bytes").set((usage.led + usage.followed) as f64);
        let deep_storage = self.probes.lock().reach(Instant::now());
        let cut_off = || (deep_storage == Reach::CutOff).then(|| "it cannot reach deep storage".into());
        Report {
            partitions: slots.values().map(|slot| slot.report()).collect(),
            problem: slots.values().find_map(|slot| slot.problem()).or_else(cut_off),
            deep_storage,
            sealing: slots
                .values()
                .filter_map(|it| Some((it.table, it.partition, it.status.lock().seal_from?)))
                .collect(),
            ..Report::default()
        }
    }

    async fn watch_tails(self: Arc<Self>) {
        loop {
            let watch = WatchTails { node: self.config.node.name.clone(), after: Version(self.version.load(Relaxed)) };
            match self.leader.call(watch, WATCH_TIMEOUT).await {
                Ok(assignments) if assignments.version.0 >= self.version.load(Relaxed) => self.assign(assignments),
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    fn assign(self: &Arc<Self>, Assignments { version, tables }: Assignments) {
        self.version.store(version.0, Relaxed);
        let (mut former, mut slots) = (self.slots.read().clone(), BTreeMap::new());
        for table in tables {
            for assigned in &table.partitions {
                let key = (table.id, assigned.partition);
                let slot = former.remove(&key).unwrap_or_else(|| {
                    let slot =
                        Arc::new(Slot::new(table.id, assigned.partition, table.spec.clone(), self.held_bytes.clone()));
                    self.env.start(self.clone().tend(slot.clone()));
                    slot
                });
                slot.held.send_if_modified(|held| held.assign(&table, assigned, self.clock()));
                let others = assigned.sealers.iter().filter(|sealer| **sealer != self.leader.incarnation);
                slot.status.lock().failed_seals = others.count() as u32;
                slots.insert(key, slot);
            }
        }
        *self.slots.write() = slots;
        former.values().for_each(|slot| slot.closed.cancel());
    }

    /// All the work for one partition, for as long as this node leads or follows it.
    async fn tend(self: Arc<Self>, slot: Arc<Slot>) {
        let work = async {
            tokio::join!(self.lead(&slot), self.follow(&slot), self.drop_handed_off(&slot), self.scrub(&slot))
        };
        tokio::select! {
            biased;
            () = slot.closed.cancelled() => {}
            _ = work => {}
        }
    }

    fn clock(&self) -> held::Clock {
        held::Clock { steady: self.started.elapsed().as_millis() as i64, wall: self.env.now() }
    }

    fn new_file(&self) -> FileId {
        self.env.new_file(Version(self.version.load(Relaxed)))
    }
}

#[async_trait]
impl Handler for Ingester {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Ping(_) => answer::<Ping>(()),
            Request::RunScan(scan) => self.run_scan(scan).await,
            Request::CopyTail(copy) => answer::<CopyTail>(self.copy_tail(copy).await.map_err(CallError::Failed)?),
            Request::CopyUnsaved(copy) => answer::<CopyUnsaved>(self.copy_unsaved(copy).await),
            other => self.exchange.handle(other).await,
        }
    }
}
