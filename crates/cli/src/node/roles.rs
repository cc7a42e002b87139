//! Builds and starts each role from its configuration, storage, transport and thread pools.

use super::{Args, admission::Admitted, load_parts::LoadingServer, memory::MemoryPlan};
use baton_api::{Authenticator, Service};
use baton_broker::Broker;
use baton_catalog::{Node, Replica, Role, Snapshots};
use baton_coordinator::Coordinator;
use baton_ingest::Ingester;
use baton_log::{LogNode, Logs};
use baton_scan::{Pool, partitioned::Spill};
use baton_server::Server;
use baton_sql::{Engine, Limits};
use baton_storage::{DirStore, Store, etcd_runtime, require_vouching};
use baton_types::{Env, Millis, SystemEnv, Uptime};
use baton_wire::{Handler, Leader, Report, Transport};
use futures::{FutureExt, future::BoxFuture};
use std::{panic::AssertUnwindSafe, sync::Arc, time::Duration};
use tokio::runtime::{Handle, Runtime};

/// The rest of a server's disk is for its cache, for spills, and for copies that are on their way out.
const DISK_CAPACITY_PERCENT: u64 = 80;
/// The most of its disk that the cache of cold ranges may take.
const DISK_CACHE_PERCENT: u64 = 10;
/// Nothing counts the few megabytes that a thread takes while it plans, so a small broker has few such threads.
const MEMORY_PER_SQL_THREAD: usize = 256 << 20;
/// Verified signed tokens take at most a broker's memory divided by this. That is about 30,000 tokens for each GiB.
const VERIFIED_TOKENS_IN_MEMORY: usize = 64;

/// An ingester computes on this many threads, for encoding checkpoints, and on two more for each of its cores.
const INGEST_COMPUTE_THREADS: usize = 16;
/// How long a coordinator waits to batch commits when the catalog is in a bucket, where each commit costs two objects.
/// A checkpoint's commit usually arrives within this time and shares the cost.
const BUCKET_COMMIT_LINGER: Duration = Duration::from_secs(1);

/// A running role: its handler for other nodes' requests, and its readiness check.
pub struct Started {
    pub handler: Arc<dyn Handler>,
    pub ready: Arc<dyn Fn() -> bool + Send + Sync>,
    /// The service for clients, which only a broker has.
    pub service: Option<Arc<Service>>,
}

fn started<H: Handler>(role: Arc<H>, ready: fn(&H) -> bool) -> Started {
    Started { handler: role.clone(), ready: Arc::new(move || ready(&role)), service: None }
}

pub async fn start(
    node: Node,
    args: &Args,
    transport: Arc<dyn Transport>,
    admitted: &Admitted,
) -> anyhow::Result<Started> {
    let is_ingester = node.role == Role::Ingester;
    let compute =
        is_ingester.then(|| compute_pool(INGEST_COMPUTE_THREADS + 2 * args.settings.threads())).transpose()?;
    let env: Arc<dyn Env> = Arc::new(NodeEnv { tasks: Handle::current(), compute });
    let (settings, coordinators) = (&args.settings, args.coordinators.clone());
    let (threads, memory) = (settings.threads(), settings.memory());
    let plan = MemoryPlan::new(settings, node.role);
    #[cfg(target_os = "linux")]
    crate::allocator::limit_spares(plan.spare_bytes());
    #[cfg(target_os = "linux")]
    match node.role {
        Role::Ingester | Role::Server | Role::Log => super::pressure::watch(memory),
        Role::Broker => super::pressure::watch(memory - plan.sql_worker_bytes()),
        Role::Coordinator => {}
    }
    // Kafka may then serve a node from a replica in its own zone. The operator's properties come later, and so prevail.
    let rack = args.zone.clone().map(|zone| ("client.rack".to_owned(), zone));
    let kafka = Vec::from_iter(rack.into_iter().chain(settings.security.kafka()?));
    let logs = Logs::new(transport.clone(), args.log.clone());
    let log = || Arc::new(logs.with_kafka(kafka).with_kafka_memory(plan.kafka_bytes() as u64));
    let spill = Spill { folder: args.dir.clone(), bytes: settings.spill_disk.0 as u64 };
    let pool = || Pool::with_spill(threads, plan.pool_bytes(), Some(spill));
    let disk = args.data_dir();
    Ok(match node.role {
        Role::Log => {
            let log = LogNode::start_within(env.clone(), Arc::new(DirStore::shared(disk)?), memory).await?;
            let reporter = log.clone();
            let report = move || Report { problem: reporter.problem(), ..Report::default() };
            Leader::start(&env, transport, coordinators, node, report);
            started(log, |_| true)
        }
        Role::Ingester => {
            let config = plan.ingester(baton_ingest::Config::new(node, coordinators));
            let ingester =
                Ingester::start(env, config, transport.clone(), admitted.storage().deep.clone(), log(), pool().into());
            started(ingester, Ingester::is_ready)
        }
        Role::Server => {
            let mut config =
                plan.server(baton_server::Config { threads, ..baton_server::Config::new(node, coordinators) });
            config.fragments = Some(fragments(args, &plan)?);
            let disk = Arc::new(DirStore::mapped(disk)?);
            if let Some(disk_bytes) = disk.disk_bytes() {
                if config.capacity_bytes == 0 {
                    config.capacity_bytes = disk_bytes / 100 * DISK_CAPACITY_PERCENT;
                }
                config.read_through_disk_bytes =
                    config.read_through_disk_bytes.min(disk_bytes / 100 * DISK_CACHE_PERCENT);
            }
            let server = Server::start(env, config, transport, admitted.storage().deep.clone(), disk, pool().into());
            started(LoadingServer::new(server, threads), |it| it.server.is_ready())
        }
        Role::Coordinator => {
            let mut config = settings.coordinator.apply(baton_coordinator::Config::new(node, coordinators), memory);
            config.release_after = plan.ingester(crate::settings::Ingester::defaults()).release_after;
            if args.storage.has_catalog_in_bucket() {
                config.commit_linger = BUCKET_COMMIT_LINGER;
            }
            let (replica, deep) = catalog(&env, args, admitted);
            let (location, catalog) = (args.storage.location()?.to_string(), replica.clone());
            env.spawn(admitted.storage().deep.clone().keep_pulsing(location, move || catalog.newest().format).boxed());
            let (identity, store, catalog) = (admitted.storage().identity.clone(), deep.clone(), replica.clone());
            env.spawn(async move { require_vouching(&*store, &identity, || catalog.newest().format).await }.boxed());
            let folder = Arc::new(DirStore::shared(&args.dir)?);
            started(
                Coordinator::start(env, config, transport.clone(), replica, deep, folder, log()),
                Coordinator::is_ready,
            )
        }
        Role::Broker => {
            let mut config = plan.broker(baton_broker::Config::new(node, coordinators));
            config.pin.is_sequence_remote = !args.storage.etcd.is_empty() || args.storage.has_catalog_in_bucket();
            let (replica, deep) = catalog(&env, args, admitted);
            let log = log();
            let broker = Broker::start(env, config, transport.clone(), replica, deep, log.clone());
            baton_types::in_flight::set_limit(plan.in_flight_bytes());
            let threads = threads.min(memory.div_ceil(MEMORY_PER_SQL_THREAD));
            let workers = crate::sql_worker::config(plan.sql_worker_bytes(), args.dir.clone())?;
            let engine = Engine::with_processes(Limits { query_memory: settings.query_memory(), threads }, workers);
            let authenticator =
                Authenticator::new(settings.security.admin_token()?.as_deref(), memory / VERIFIED_TOKENS_IN_MEMORY);
            let service = Service::new(broker.clone(), engine, log, authenticator);
            tokio::spawn(baton_api::http::keep_taking_over(service.clone()));
            Started { service: Some(service.clone()), ..started(service, |service| service.broker.is_ready()) }
        }
    })
}

/// How a server runs its share of large joins and windows.
fn fragments(args: &Args, plan: &MemoryPlan) -> std::io::Result<baton_server::FragmentConfig> {
    let spill = Spill { folder: args.dir.join("spill"), bytes: args.settings.spill_disk.0 as u64 };
    Ok(baton_server::FragmentConfig {
        workers: baton_sql::process::FragmentPool::start(
            crate::sql_worker::fragment_config(plan.operator_bytes())?,
            spill,
        ),
        memory_bytes: Some(plan.operator_bytes() as u64).filter(|bytes| *bytes > 0),
    })
}

fn catalog(env: &Arc<dyn Env>, args: &Args, admitted: &Admitted) -> (Arc<Replica>, Arc<dyn Store>) {
    let joined = admitted.storage();
    let sequence = joined.catalog.clone().expect("coordinators and brokers open the catalog");
    let snapshots = Snapshots::of_owner(env.clone(), joined.deep.clone(), &joined.identity);
    let tasks = if args.storage.etcd.is_empty() { Handle::current() } else { etcd_runtime().clone() };
    let first = if let Admitted::Early(early) = admitted { early.take_catalog() } else { Arc::default() };
    (Replica::start_from(first, &NodeEnv { tasks, compute: None }, sequence, snapshots), joined.deep.clone())
}

/// The [`Env`] of a real node. If one of a role's own tasks panics, the process aborts so that it can be restarted,
/// since the node would otherwise look healthy and do nothing. Requests run in other tasks, where a panic fails only
/// the request.
struct NodeEnv {
    /// The runtime on which the role's tasks run.
    tasks: Handle,
    /// Takes the place of the runtime's own blocking threads for computing.
    compute: Option<&'static Runtime>,
}

/// Blocking threads of a bounded number, for the life of the process. One tick gives an ingester hundreds of tiny tasks, for
/// which Tokio's own pool would start over a hundred threads. That pool cannot be made smaller: calls to storage hang in it.
fn compute_pool(threads: usize) -> std::io::Result<&'static Runtime> {
    let mut pool = baton_types::threads::local_runtime();
    pool.max_blocking_threads(threads).thread_keep_alive(crate::IDLE_THREAD_LIFE).thread_name("compute");
    Ok(Box::leak(Box::new(pool.build()?)))
}

impl Env for NodeEnv {
    fn now(&self) -> Millis {
        SystemEnv.now()
    }

    fn random(&self) -> u64 {
        SystemEnv.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.tasks.spawn(AssertUnwindSafe(task).catch_unwind().map(|ended| ended.map_err(|_| std::process::abort())));
    }

    fn spawn_compute(&self, background: bool, work: Box<dyn FnOnce() + Send>) {
        match self.compute {
            Some(pool) if !background => drop(pool.spawn_blocking(work)),
            _ => SystemEnv.spawn_compute(background, work),
        }
    }

    fn uptime(&self) -> Option<Uptime> {
        SystemEnv.uptime()
    }
}
