//! The ingester: it turns partitions of the log into checkpoints and seals, and answers for their tails.
//!
//! ```text
//! log ─► read ─► checkpoint ─► save ─┐  leader             ┌─► answer
//!                                    ├───────► held ───────┼─► merge or seal ─► save  (leader)
//!           deep storage ─► follow ──┘  leader, follower   └─► bundle, across partitions
//! ```
//!
//! An ingester has no catalog: the coordinator tells it about its own tails. `held` and `policy` make the decisions, and
//! do no I/O. This module creates the duties and gives each what it needs. A module uses only those to its right:
//!
//! ```text
//! lead ───► stop, read, seal ► merge ─┬─► save ► pack ──┬─► context ► partition ► held ► memory ► policy ► config
//! follow, scrub ► repair ─────────────┴─► source, write │
//! answer ► bundle, pressure, probe ─────────────────────┘
//! ```
//!
//! `save` commits checkpoints through `tick ► slice`, which lie to the left of `pack`.
//!
//! In `dedupe`, `upkeep`, `answer`, `reader` and `compare` lie to the left of `repair`, and the others to the right of `partition`.

mod answer;
mod bundle;
mod config;
mod context;
mod dedupe;
mod follow;
mod group_offset;
mod held;
mod landmarks;
mod lead;
mod lost_ids;
mod memory;
mod merge;
mod pace;
mod pack;
mod partition;
mod phases;
mod policy;
mod pressure;
mod probe;
mod read;
mod repair;
mod save;
mod scrub;
mod seal;
mod slice;
mod source;
mod stop;
mod tick;
mod timing;
mod unread_fields;
mod write;

pub use config::Config;

use answer::Responder;
use async_trait::async_trait;
use baton_holder::Exchange;
use baton_log::Log;
use baton_scan::Pool;
use baton_storage::Store;
use baton_types::{Env, EnvExt, Format};
use baton_wire::{
    Assignments, CallError, CompareIds, CopyTail, CopyUnsaved, FetchSlice, Handler, Leader, Ping, Reach, Report,
    Request, Transport, WatchTailChanges, WatchTails, answer,
};
use bytes::Bytes;
use config::RETRY_PAUSE;
use context::Context;
use dedupe::{compare::IdComparer, reader::IdReader, upkeep::IdKeeper};
use follow::Follower;
use lead::PartitionLeader;
use pack::Packer;
use partition::PartitionState;
use probe::Prober;
use read::Checkpointer;
use repair::Repairer;
use save::Saver;
use seal::Sealer;
use slice::Slicer;
use source::LogSource;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tick::Ticker;
use tokio::{sync::Semaphore, time::sleep};

/// The timeout of one long poll for this node's assignments.
const WATCH_TIMEOUT: Duration = Duration::from_secs(3);
/// A write that has waited for deep storage is reported for this long, which spans two checkpoints.
const WAITS_REPORTED_FOR: Duration = Duration::from_secs(2);
/// For this long after such a write, the node is no better a leader than one whose writes are stuck.
const DOUBTFUL_AFTER_WAITING: Duration = Duration::from_secs(5);
/// About what a partition takes while it has no events. All together may take as much as the tails and the work on them.
const PARTITION_BYTES: usize = 32 << 10;
/// So many partitions run however small those budgets are set.
const MIN_RUNNING_PARTITIONS: usize = 4_096;

/// The ingester role: it runs the duties of each assigned partition, and handles other nodes' requests.
pub struct Ingester {
    context: Arc<Context>,
    /// The connection to the leading coordinator.
    coordinator: Arc<Leader>,
    exchange: Arc<Exchange>,
    responder: Responder,
    partition_leader: PartitionLeader,
    follower: Follower,
    repairer: Arc<Repairer>,
    slicer: Arc<Slicer>,
    /// Bounds the partitions whose duties run. The others wait.
    running_partitions: Semaphore,
}

impl Ingester {
    /// Starts sending heartbeats, and working on the partitions that the coordinator assigns.
    pub fn start(
        env: Arc<dyn Env>,
        config: Config,
        transport: Arc<dyn Transport>,
        deep: Arc<dyn Store>,
        log: Arc<dyn Log>,
        pool: Arc<Pool>,
    ) -> Arc<Self> {
        let context = Arc::new(Context::new(env.clone(), config, deep.clone()));
        let prober = Arc::new(Prober::default());
        let exchange = Exchange::new(env.clone(), pool.clone(), transport.clone());
        let make_report = {
            let (context, prober, deep) = (context.clone(), prober.clone(), deep.clone());
            move || report(&context, prober.reach(), &*deep)
        };
        let Config { coordinators, node, .. } = &context.config;
        let coordinator = Leader::start(&env, transport.clone(), coordinators.clone(), node.clone(), make_report);

        let source = Arc::new(LogSource::new(log));
        let packer = Arc::new(Packer::new(context.clone()));
        let saver = Arc::new(Saver::new(context.clone(), coordinator.clone(), packer.clone()));
        let repairer = Arc::new(Repairer::new(context.clone(), source.clone(), saver.clone()));
        let slicer = Arc::new(Slicer::new(context.clone(), transport.clone()));
        let ticker = Arc::new(Ticker::new(context.clone(), coordinator.clone(), slicer.clone()));
        let comparer = IdComparer::new(coordinator.clone(), transport);
        let id_reader = Arc::new(IdReader { context: context.clone(), repairer: repairer.clone(), comparer });
        let partition_bytes = context.config.memory_bytes.saturating_add(context.config.work_bytes as usize);
        let ingester = Arc::new(Self {
            running_partitions: Semaphore::new(MIN_RUNNING_PARTITIONS.max(partition_bytes / PARTITION_BYTES)),
            responder: Responder { context: context.clone(), pool, exchange: exchange.clone() },
            partition_leader: PartitionLeader {
                checkpointer: Checkpointer::new(context.clone(), source.clone(), packer.clone(), id_reader.clone()),
                id_keeper: IdKeeper {
                    context: context.clone(),
                    source: source.clone(),
                    saver: saver.clone(),
                    reader: id_reader,
                    scrub_turns: Semaphore::new(1),
                },
                sealer: Sealer { context: context.clone(), saver: saver.clone() },
                context: context.clone(),
                source,
                saver,
                ticker: ticker.clone(),
            },
            follower: Follower { context: context.clone(), prober: prober.clone(), repairer: repairer.clone() },
            context: context.clone(),
            coordinator,
            exchange,
            repairer,
            slicer: slicer.clone(),
        });
        env.start(ingester.clone().watch_tails());
        env.start(bundle::run(context.clone()));
        env.start(pressure::run(context.clone()));
        env.start(ticker.run(packer.clone()));
        env.start(slicer.drop_old());
        env.start(packer.run());
        env.start(scrub::choose_files(context.clone()));
        env.start(prober.run(context, deep));
        ingester
    }

    /// Whether this node knows its partitions, and holds their tails.
    pub fn is_ready(&self) -> bool {
        self.context.version().0 > 0 && self.coordinator.welcome().is_some_and(|welcome| welcome.caught_up)
    }

    async fn watch_tails(self: Arc<Self>) {
        let mut known = Assignments::default();
        loop {
            match self.next_assignments(&known).await {
                Ok(assignments) if assignments.version >= known.version => {
                    self.slicer.assign(&assignments);
                    self.assign(&assignments);
                    known = assignments;
                }
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Waits for the assignments that follow the `known` ones.
    async fn next_assignments(&self, known: &Assignments) -> Result<Assignments, CallError> {
        let watch = WatchTails { node: self.context.config.node.name.clone(), after: known.version };
        if self.coordinator.format() >= Format::V0_4 {
            let changes = self.coordinator.call(WatchTailChanges(watch.clone()), WATCH_TIMEOUT).await?;
            match known.with_changes(changes) {
                Some(assignments) => return Ok(assignments),
                None => tracing::error!(version = %known.version, "the coordinator has other tails for this version"),
            }
        }
        self.coordinator.read(watch, WATCH_TIMEOUT).await
    }

    /// Starts the work on new partitions, updates the tails of known ones, and ends the work on all others.
    fn assign(self: &Arc<Self>, Assignments { version, tables }: &Assignments) {
        let context = &self.context;
        context.set_version(*version);
        *context.format.write() = self.coordinator.format();
        let mut former = context.partitions.read().clone();
        let mut partitions = BTreeMap::new();
        for table in tables {
            for assigned in &table.partitions {
                let key = (table.id, assigned.partition);
                let state = former.remove(&key).unwrap_or_else(|| {
                    let totals = context.memory.held_bytes.clone();
                    let state = Arc::new(PartitionState::new(table.id, assigned.partition, table.spec.clone(), totals));
                    context.env.start(self.clone().run_partition(state.clone()));
                    state
                });
                state.held.send_if_modified(|held| held.assign(table, assigned, context.clock()));
                let others = assigned.sealers.iter().filter(|sealer| **sealer != self.coordinator.incarnation);
                state.status.lock().failed_seals = others.count() as u32;
                partitions.insert(key, state);
            }
        }
        *context.partitions.write() = partitions;
        former.values().for_each(|state| state.closed.cancel());
    }

    /// Does all the work for one partition, for as long as this node leads or follows it.
    async fn run_partition(self: Arc<Self>, state: Arc<PartitionState>) {
        let duties = async || {
            tokio::join!(
                self.partition_leader.run(&state),
                self.follower.run(&state),
                seal::drop_handed_off(&self.context, &state),
                scrub::check_files(&self.context, &self.repairer, &state),
            )
        };
        let work = async {
            if self.running_partitions.available_permits() == 0 {
                let why = "it waits, since this node has too many partitions; add ingesters, or raise their --memory";
                state.status.lock().fetching = Some(why.into());
                state.status.lock().reading = Some(baton_wire::Ingestion::Full(why.into()));
            }
            let _running = self.running_partitions.acquire().await;
            state.status.lock().reading = None;
            Box::pin(duties()).await
        };
        tokio::select! {
            biased;
            () = state.closed.cancelled() => {}
            _ = work => {}
        }
    }
}

/// What a heartbeat tells the coordinator about this node.
fn report(context: &Context, deep_storage: Reach, store: &dyn Store) -> Report {
    let partitions = context.partitions.read().clone();
    let usage = context.memory.usage();
    metrics::gauge!("baton_ingest_memory_bytes").set((usage.led + usage.followed) as f64);
    metrics::gauge!("baton_ingest_id_bytes").set(context.memory.ids.bytes() as f64);
    let cut_off = || (deep_storage == Reach::CutOff).then(|| "it cannot reach deep storage".into());
    // Probes carry no bytes, so they may pass through a store that has no bandwidth left.
    let has_waited = context.deep.writes_waited_within(DOUBTFUL_AFTER_WAITING) == Some(true);
    Report {
        writes_wait: context.deep.writes_waited_within(WAITS_REPORTED_FOR),
        partitions: partitions.values().map(|state| state.report()).collect(),
        problem: partitions
            .values()
            .find_map(|state| state.problem())
            .or_else(cut_off)
            .or_else(|| store.problems().pop()),
        deep_storage: if has_waited { deep_storage.max(Reach::Doubtful) } else { deep_storage },
        sealing: partitions
            .values()
            .filter_map(|it| Some((it.table, it.partition, it.status.lock().seal_from?)))
            .collect(),
        ..Report::default()
    }
}

#[async_trait]
impl Handler for Ingester {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Ping(_) => answer::<Ping>(()),
            Request::RunScan(scan) => self.responder.run_scan(scan).await,
            Request::CopyTail(copy) => answer::<CopyTail>(self.responder.copy_tail(copy).await?),
            // A broker of 0.4.1 then copies the checkpoint after its commit.
            Request::CopyUnsaved(_) => answer::<CopyUnsaved>(None),
            Request::FetchSlice(fetch) => answer::<FetchSlice>(self.slicer.fetch(fetch)),
            Request::CompareIds(question) => {
                answer::<CompareIds>(self.partition_leader.id_keeper.reader.answer(question).await)
            }
            other => self.exchange.handle(other).await,
        }
    }
}
