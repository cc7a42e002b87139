//! Starts a server, an ingester or a broker while deep storage does not answer.
//!
//! A running coordinator has checked the cluster's identity against deep storage, and accepts connections only with that
//! identity. So a node that it answers may serve what it has. The node's own `--deep-storage` may still be wrong, so nothing
//! is read or written there until the usual checks have passed.

use super::{
    Args,
    storage::{CatalogUse, Joined, Places, Vouching},
};
use anyhow::{Context, ensure};
use baton_catalog::{Catalog, Node, Role};
use baton_storage::{CatalogHome, DeferredStore, DirStore, Identity, JoinError, Mismatch};
use baton_wire::{Credentials, GetCatalog, Ping, TcpTransport, Tls, TransportExt};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::time::{sleep, timeout};

/// The pause before each attempt to start without deep storage.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// A deep storage that names its owner within this time is worth waiting for.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
/// A large catalog has hundreds of megabytes.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(60);

/// What a node has that started on its coordinators' word.
pub struct EarlyStart {
    pub joined: Joined,
    deep: Arc<DeferredStore>,
    /// What a broker has in place of a snapshot.
    catalog: Mutex<Arc<Catalog>>,
}

/// Returns once the node can start without deep storage. A coordinator never can, and a log node has a way of its own.
pub async fn when_possible(node: &Node, args: &Args, tls: Option<Tls>) -> EarlyStart {
    if matches!(node.role, Role::Coordinator | Role::Log) {
        return std::future::pending().await;
    }
    loop {
        sleep(ATTEMPT_INTERVAL).await;
        match attempt(node, args, tls.clone()).await {
            Ok(early) => return early,
            Err(error) => tracing::debug!("cannot start without deep storage: {error:#}"),
        }
    }
}

async fn attempt(node: &Node, args: &Args, tls: Option<Tls>) -> anyhow::Result<EarlyStart> {
    let owner = async { anyhow::Ok(Identity::of_deep_storage(&*args.storage.open_deep(Duration::ZERO).await?).await?) };
    ensure!(!matches!(timeout(STORAGE_TIMEOUT, owner).await, Ok(Ok(_))), "it answers");

    let deep = Arc::new(DeferredStore::default());
    let (mut identity, mut home) = (Identity::of_folder(&DirStore::shared(&args.dir)?).await?, None);
    if node.role == Role::Broker {
        let etcd = home.insert(args.storage.open_home(&args.settings.security, Duration::ZERO).await?);
        ensure!(matches!(etcd, CatalogHome::Etcd(_)), "the catalog is there");
        let in_etcd = etcd.identity(&*deep).await?.filter(|it| it.catalog == etcd.address());
        ensure!(identity.is_none() || identity == in_etcd, "--dir and --etcd disagree");
        identity = in_etcd;
    }
    let identity = identity.context("this node does not know its cluster")?;

    let transport = &TcpTransport::new(Credentials { tls, membership: Some(identity.membership) });
    let coordinator = running_coordinator(transport, node, args).await.context("no coordinator answers")?;
    let mut catalog = Catalog::default();
    if node.role == Role::Broker {
        let bytes = transport.call(&coordinator, GetCatalog, CATALOG_TIMEOUT).await?;
        catalog = tokio::task::spawn_blocking(move || baton_catalog::decode(&bytes)).await??;
    }
    let places = Places { identity, deep: deep.clone(), home };
    let joined = args.storage.guard(places, &args.dir, CatalogUse::of(node), Duration::ZERO).await?;
    tracing::warn!("deep storage does not answer; starting without it");
    Ok(EarlyStart { joined, deep, catalog: Mutex::new(catalog.into()) })
}

/// The address of another coordinator that accepts the membership of `transport`, if one answers.
pub async fn running_coordinator(transport: &TcpTransport, node: &Node, args: &Args) -> Option<String> {
    let ping = async |to: &String| transport.call(to, Ping, PING_TIMEOUT).await.ok().map(|()| to.clone());
    let pings: FuturesUnordered<_> = args.coordinators.iter().filter(|to| **to != node.address).map(ping).collect();
    pings.filter_map(std::future::ready).next().await
}

impl EarlyStart {
    pub fn take_catalog(&self) -> Arc<Catalog> {
        std::mem::take(&mut self.catalog.lock().expect("nothing panics with this lock"))
    }

    /// Waits for deep storage, and lets the node use it. Fails if it is not this cluster's.
    pub async fn finish(&self, node: &Node, args: &Args) -> anyhow::Result<()> {
        let found = args
            .storage
            .verify(&args.dir, CatalogUse::of(node), Vouching::Done, &args.settings.security, Duration::MAX)
            .await?;
        ensure!(found.identity == self.joined.identity, JoinError::from(Mismatch::TakenOver));
        self.deep.open(found.deep);
        tracing::info!("deep storage answers, and is this cluster's");
        Ok(())
    }
}
