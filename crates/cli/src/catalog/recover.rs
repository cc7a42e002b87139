//! `baton catalog recover`: puts the newest version that deep storage or any running node has into an empty etcd.
//!
//! It fences the former catalog, then looks for that version, and then replaces the owner. A broker confirms a change only if it finds
//! no fence after the commit. So each confirmed change was made before the search, wherever the command is interrupted.

use super::missing_files;
use crate::{node::Storage, security::Security, terminal};
use anyhow::{Context, bail, ensure};
use baton_catalog::{Catalog, Node, Role, Snapshots};
use baton_storage::{CatalogAddress, CatalogHome, Identity, Store, Takeover};
use baton_types::{Env, SystemEnv, Version, time};
use baton_wire::{Credentials, GetCatalog, GetNewest, GetNewestWhole, TcpTransport, TransportExt};
use futures::future::join_all;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How long a node may take to say which version it has.
const ASK_TIMEOUT: Duration = Duration::from_secs(5);
/// A large catalog has hundreds of megabytes.
const WHOLE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Recover {
    // This lets a script recover without being asked. The gain was not measured. It is off because the running nodes
    // then stop. Turn it on in a scripted recovery. See journal/disasters.md.
    /// Do not ask
    #[arg(long)]
    yes: bool,
    // This lets a recovery go on when a confirmed change is nowhere to be found. The gain was not measured. It is off
    // because that change is then undone. Turn it on only when no node that may have it can be reached any more. See
    // journal/disasters.md.
    /// Go on even if a change that was confirmed to a client is lost
    #[arg(long)]
    allow_lost_changes: bool,
    #[command(flatten)]
    storage: Storage,
    #[command(flatten)]
    security: Security,
}

struct Found {
    /// The newest version that was found.
    catalog: Arc<Catalog>,
    /// The names of its brokers and coordinators that did not say which they have.
    silent: Vec<String>,
    /// The highest version that deep storage knows to have been confirmed to a client.
    confirmed: Version,
}

impl Found {
    fn unheard(&self) -> String {
        match self.silent.is_empty() {
            true => "Every broker and coordinator has answered.".into(),
            false => format!("These did not answer, and may have a later one: {}.", self.silent.join(", ")),
        }
    }

    /// `state` tells the operator what the command has done so far.
    fn require_confirmed_changes(&self, args: &Recover, state: &str) -> anyhow::Result<()> {
        let (confirmed, version, at) = (self.confirmed, self.catalog.version, time::format(self.catalog.at));
        ensure!(
            confirmed <= version || args.allow_lost_changes,
            "the change of version {confirmed} was confirmed to a client, but the newest version found is {version}. \
             {} {state}. Make those nodes reachable without restarting them, or add \
             --allow-lost-changes and repeat the changes since {at}",
            self.unheard()
        );
        Ok(())
    }
}

pub async fn run(args: Recover) -> anyhow::Result<()> {
    let (storage, location) = (&args.storage, args.storage.location()?);
    let deep = storage.open_deep(Duration::ZERO).await?;
    let home = storage.open_home(&args.security, Duration::ZERO).await?;
    let (CatalogHome::Etcd(etcd), address) = (&home, home.address()) else {
        bail!("name the new etcd, with --etcd");
    };
    ensure!(
        home.head(&*deep).await? == Version(0) && home.identity(&*deep).await?.is_none(),
        "the catalog {address} is not empty; give an empty etcd, or an --etcd-prefix that has not been used"
    );
    let takeover = Takeover::plan(&*deep, &home).await?;
    let former = takeover.former.as_ref().context("--deep-storage has no intact record of its cluster")?;
    ensure!(former.catalog != CatalogAddress::Files, "this cluster keeps its catalog in deep storage, and in no etcd");

    let env: Arc<dyn Env> = Arc::new(SystemEnv);
    let transport =
        TcpTransport::new(Credentials { tls: args.security.between_nodes()?, membership: Some(former.membership) });
    let shown = find(&env, &deep, former, &transport, None).await?;
    // A fenced catalog confirms nothing more, so it must be replaced even if its etcd has come back.
    if !former.is_fenced(&*deep).await? {
        require_lost(&transport, &shown.catalog).await?;
    }
    shown.require_confirmed_changes(&args, "Nothing was changed")?;
    let (version, at, unheard) = (shown.catalog.version, time::format(shown.catalog.at), shown.unheard());
    let effect = format!(
        "The newest version found is {version}, of {at}. {unheard} From now on the catalog {address} will own \
         {location}, at that version or a later one, and every node that uses it now will stop."
    );
    terminal::confirm(&effect, args.yes)?;

    former.fence(&*deep).await?;
    let found = find(&env, &deep, former, &transport, Some(shown.catalog)).await?;
    found.require_confirmed_changes(&args, "The former catalog confirms no more changes, so run this again")?;
    let Found { catalog, confirmed, .. } = found;
    takeover.announce(&*deep).await?;
    Snapshots::new(env.clone(), deep.clone(), &takeover.next.snapshots).store(catalog.clone()).await?;
    if confirmed > catalog.version {
        baton_storage::note_restore(&*deep, env.now()).await?;
        let kept = catalog.version;
        terminal::report(&format!(
            "The confirmed changes after version {kept} are lost, up to {confirmed}. Repeat them.\n"
        ));
    }
    takeover.commit_to_empty(&*deep, etcd, catalog.version).await?;
    terminal::report(&format!("The catalog {address} owns {location} now. Start all nodes again, with that --etcd.\n"));
    if let Some(missing) = missing_files(&catalog, &takeover.segments(&*deep).await?) {
        terminal::report(&format!(
            "{missing}\nNodes put back those that they have, and `baton status` names the rest.\n"
        ));
    }
    Ok(())
}

/// Looks in deep storage, and asks each broker and coordinator once, also those that only a newer version names.
async fn find(
    env: &Arc<dyn Env>,
    deep: &Arc<dyn Store>,
    former: &Identity,
    transport: &TcpTransport,
    known: Option<Arc<Catalog>>,
) -> anyhow::Result<Found> {
    // A note is written after its commit, so whatever is read afterwards cannot be behind it by a race.
    let confirmed = former.newest_note(&**deep).await?;
    let stored = Snapshots::of_owner(env.clone(), deep.clone(), former).newest_stored().await?;
    let newest = stored.into_iter().chain(known).max_by_key(|it| it.version);
    let mut catalog = newest.context("--deep-storage has no intact snapshot of the catalog; copy one from a backup")?;
    let mut has_answered = BTreeMap::new();
    loop {
        let key = |node: &Node| (node.name.clone(), node.address.clone());
        let ask = async |node: &Arc<Node>| {
            let request = GetNewest { name: node.name.clone(), known: catalog.version };
            (transport.call(&node.address, request, ASK_TIMEOUT).await.ok().map(|it| it.version), node.clone())
        };
        let unasked = catalog.replicas().filter(|(_, node)| !has_answered.contains_key(&key(node)));
        let answers = join_all(unasked.map(|(_, node)| ask(node))).await;
        has_answered.extend(answers.iter().map(|(version, node)| (key(node), version.is_some())));
        let newest = answers.iter().max_by_key(|(version, _)| *version);
        let Some((_, node)) = newest.filter(|(version, _)| *version > Some(catalog.version)) else {
            let silent = catalog.replicas().filter(|(_, node)| !has_answered[&key(node)]);
            let silent = silent.map(|(_, node)| node.name.clone()).collect();
            return Ok(Found { catalog, silent, confirmed });
        };
        let bytes = transport.call(&node.address, GetNewestWhole, WHOLE_TIMEOUT).await;
        let bytes = bytes.with_context(|| format!("{} has a newer version, but does not send it", node.name))?;
        catalog = Arc::new(baton_catalog::decode(&bytes)?);
    }
}

/// Fails if a coordinator can read the former etcd, since a recovery stops every node.
async fn require_lost(transport: &TcpTransport, catalog: &Catalog) -> anyhow::Result<()> {
    let reads = async |node: &Arc<Node>| {
        transport.call(&node.address, GetCatalog, ASK_TIMEOUT).await.ok().map(|_| node.name.clone())
    };
    let coordinators = catalog.replicas().filter(|(_, node)| node.role == Role::Coordinator);
    match join_all(coordinators.map(|(_, node)| reads(node))).await.into_iter().flatten().next() {
        Some(name) => bail!("the catalog is not lost: {name} can read it. Nothing was changed"),
        None => Ok(()),
    }
}
