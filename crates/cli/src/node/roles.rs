//! What each role is made of.

use super::Args;
use anyhow::Context;
use axum::Router;
use baton_api::Service;
use baton_broker::Broker;
use baton_catalog::{Node, Replica, Role};
use baton_coordinator::Coordinator;
use baton_ingest::Ingester;
use baton_log::{LogNode, Logs};
use baton_scan::Pool;
use baton_server::Server;
use baton_sql::{Engine, Limits};
use baton_storage::{DirStore, EtcdSequence, Location, Store};
use baton_types::{Env, Millis, SystemEnv};
use baton_wire::{Handler, Leader, Report, TcpTransport, Transport};
use futures::{FutureExt, future::BoxFuture};
use std::{panic::AssertUnwindSafe, sync::Arc};

pub struct Started {
    pub handler: Arc<dyn Handler>,
    pub ready: Arc<dyn Fn() -> bool + Send + Sync>,
    pub routes: Router,
}

fn started<H: Handler>(role: Arc<H>, ready: fn(&H) -> bool) -> Started {
    Started { handler: role.clone(), ready: Arc::new(move || ready(&role)), routes: Router::new() }
}

pub async fn start(node: Node, args: &Args) -> anyhow::Result<Started> {
    let env: Arc<dyn Env> = Arc::new(CrashOnPanic);
    let transport: Arc<dyn Transport> = Arc::new(TcpTransport::default());
    let (settings, coordinators) = (&args.settings, args.coordinators.clone());
    let (threads, memory) = (settings.threads(), settings.memory());
    let log = || Arc::new(Logs::new(transport.clone(), args.log.clone()));
    let pool = || Pool::new(threads, settings.scan_memory());
    let disk = args.dir.join("data");
    Ok(match node.role {
        Role::Log => {
            let log = LogNode::start(env.clone(), Arc::new(DirStore::shared(disk)?)).await?;
            Leader::start(&env, transport, coordinators, node, Report::default);
            started(log, |_| true)
        }
        Role::Ingester => {
            let config = settings.ingester.apply(baton_ingest::Config::new(node, coordinators), memory);
            let ingester = Ingester::start(env, config, transport.clone(), deep(args).await?, log(), pool().into());
            started(ingester, Ingester::is_ready)
        }
        Role::Server => {
            let config = settings.server.apply(baton_server::Config::new(node, coordinators), memory);
            let disk = Arc::new(DirStore::mapped(disk)?);
            started(Server::start(env, config, transport, deep(args).await?, disk, pool().into()), Server::is_ready)
        }
        Role::Coordinator => {
            let config = settings.coordinator.apply(baton_coordinator::Config::new(node, coordinators), memory);
            let (replica, deep) = catalog(&env, args).await?;
            started(Coordinator::start(env, config, transport.clone(), replica, deep, log()), Coordinator::is_ready)
        }
        Role::Broker => {
            let config = settings.broker.apply(baton_broker::Config::new(node, coordinators), memory);
            let (replica, deep) = catalog(&env, args).await?;
            let broker = Broker::start(env, config, transport.clone(), replica, deep);
            let engine = Engine::new(Limits { query_memory: settings.query_memory(), threads });
            let routes = baton_api::http::broker(Service::new(broker.clone(), engine, log()));
            Started { routes, ..started(broker, Broker::is_ready) }
        }
    })
}

fn location(args: &Args) -> anyhow::Result<&Location> {
    args.storage.deep_storage.as_ref().context("say where the cluster's data is, with --deep-storage")
}

async fn deep(args: &Args) -> anyhow::Result<Arc<dyn Store>> {
    let location = location(args)?;
    location.open_store().await.with_context(|| format!("cannot use {location}; check --deep-storage"))
}

async fn catalog(env: &Arc<dyn Env>, args: &Args) -> anyhow::Result<(Arc<Replica>, Arc<dyn Store>)> {
    let (deep, prefix) = (deep(args).await?, args.storage.etcd_prefix.as_deref().unwrap_or("baton"));
    let sequence = match &args.storage.etcd[..] {
        [] => location(args)?.open_sequence().await.context("cannot keep the catalog in --deep-storage")?,
        etcd => Arc::new(EtcdSequence::connect(etcd, prefix).await.context("cannot reach etcd; check --etcd")?),
    };
    Ok((Replica::start(env.clone(), sequence, deep.clone()), deep))
}

/// A node that had lost one of its own tasks would look healthy and do nothing, so it stops, to be started again.
/// Requests run in other tasks, where a panic fails only the request.
struct CrashOnPanic;

impl Env for CrashOnPanic {
    fn now(&self) -> Millis {
        SystemEnv.now()
    }

    fn random(&self) -> u64 {
        SystemEnv.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(AssertUnwindSafe(task).catch_unwind().map(|ended| ended.map_err(|_| std::process::abort())));
    }

    fn spawn_compute(&self, background: bool, work: Box<dyn FnOnce() + Send>) {
        SystemEnv.spawn_compute(background, work);
    }
}
