//! `baton catalog recover`: puts the newest version that deep storage or any running node has into an empty etcd.

use super::missing_files;
use crate::{node::Storage, security::Security, terminal};
use anyhow::{Context, bail, ensure};
use baton_catalog::{Catalog, Node, Role, Snapshots};
use baton_storage::{CatalogAddress, CatalogHome, Takeover};
use baton_types::{Env, SystemEnv, Version, time};
use baton_wire::{Credentials, GetCatalog, GetNewest, GetNewestWhole, TcpTransport, TransportExt};
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// How long a node may take to say which version it has.
const ASK_TIMEOUT: Duration = Duration::from_secs(5);
/// A large catalog has hundreds of megabytes.
const WHOLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long, and how often, the copy of a change is looked for that was confirmed during the recovery.
const LAST_COPY_TIMEOUT: Duration = Duration::from_secs(10);
const COPY_POLL: Duration = Duration::from_millis(200);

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

/// The newest version that was found, and the names of its brokers and coordinators that did not say which they have.
struct Found {
    catalog: Arc<Catalog>,
    silent: Vec<String>,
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

    // A note is written after its commit, so whatever is read afterwards cannot be behind it by a race.
    let confirmed = former.newest_note(&*deep).await?;
    let env: Arc<dyn Env> = Arc::new(SystemEnv);
    let stored = Snapshots::of_owner(env.clone(), deep.clone(), former).newest_stored().await?;
    let stored = stored.context("--deep-storage has no intact snapshot of the catalog; copy one from a backup")?;
    let transport =
        TcpTransport::new(Credentials { tls: args.security.between_nodes()?, membership: Some(former.membership) });
    let Found { catalog, silent } = ask_nodes(&transport, stored).await?;
    require_lost(&transport, &catalog).await?;

    let (version, at) = (catalog.version, time::format(catalog.at));
    let unheard = match silent.is_empty() {
        true => "Every broker and coordinator has answered.".into(),
        false => format!("These did not answer, and may have a later one: {}.", silent.join(", ")),
    };
    ensure!(
        confirmed <= version || args.allow_lost_changes,
        "the change of version {confirmed} was confirmed to a client, but the newest version found is {version}. \
         {unheard} Nothing was changed. Make those nodes reachable without restarting them, or add \
         --allow-lost-changes and repeat the changes since {at}"
    );
    let effect = format!(
        "The newest version found is {version}, of {at}. {unheard} From now on the catalog {address} will own \
         {location}, at that version, and every node that uses it now will stop."
    );
    terminal::confirm(&effect, args.yes)?;
    // The former etcd may have come back while the question was open.
    if !args.yes {
        let now = ask_nodes(&transport, catalog.clone()).await?.catalog.version;
        ensure!(now == version, "the catalog has changed since the question. Nothing was changed; run this again");
    }

    takeover.announce(&*deep).await?;
    let snapshots = Snapshots::new(env.clone(), deep.clone(), &takeover.next.snapshots);
    snapshots.store(catalog.clone()).await?;
    takeover.replace_owner(&*deep).await?;

    // If the former etcd has come back, its nodes have confirmed changes until just now. Their copies may still be on their way.
    let (confirmed_last, mut catalog) = (former.newest_note(&*deep).await?, catalog);
    let deadline = Instant::now() + LAST_COPY_TIMEOUT;
    while confirmed_last > confirmed.max(catalog.version) && Instant::now() < deadline {
        sleep(COPY_POLL).await;
        let stored = Snapshots::of_owner(env.clone(), deep.clone(), former).newest_stored().await.ok().flatten();
        catalog = stored.filter(|it| it.version > catalog.version).unwrap_or(catalog);
    }
    if catalog.version > version {
        snapshots.store(catalog.clone()).await?;
    }
    if confirmed_last > catalog.version {
        baton_storage::note_restore(&*deep, env.now()).await?;
        let kept = catalog.version;
        terminal::report(&format!(
            "The confirmed changes after version {kept} are lost, up to {confirmed_last}. Repeat them.\n"
        ));
    }
    takeover.begin_empty(etcd, catalog.version).await?;
    terminal::report(&format!("The catalog {address} owns {location} now. Start all nodes again, with that --etcd.\n"));
    if let Some(missing) = missing_files(&catalog, &takeover.segments(&*deep).await?) {
        terminal::report(&format!(
            "{missing}\nNodes put back those that they have, and `baton status` names the rest.\n"
        ));
    }
    Ok(())
}

/// Asks the brokers and coordinators of `catalog` for a newer version, and then those of that one.
async fn ask_nodes(transport: &TcpTransport, mut catalog: Arc<Catalog>) -> anyhow::Result<Found> {
    loop {
        let ask = async |node: &Arc<Node>| {
            let request = GetNewest { name: node.name.clone(), known: catalog.version };
            (transport.call(&node.address, request, ASK_TIMEOUT).await.ok().map(|it| it.version), node.clone())
        };
        let answers = join_all(catalog.replicas().map(|(_, node)| ask(node))).await;
        let newest = answers.iter().max_by_key(|(version, _)| *version);
        let Some((_, node)) = newest.filter(|(version, _)| *version > Some(catalog.version)) else {
            let silent = answers.iter().filter(|(version, _)| version.is_none()).map(|(_, node)| node.name.clone());
            return Ok(Found { catalog, silent: silent.collect() });
        };
        let bytes = transport.call(&node.address, GetNewestWhole, WHOLE_TIMEOUT).await;
        let bytes = bytes.with_context(|| format!("{} has a newer version, but does not send it", node.name))?;
        catalog = Arc::new(baton_catalog::decode(&bytes)?);
        // A catalog that is alive would get newer for ever.
        require_lost(transport, &catalog).await?;
    }
}

/// Fails if a coordinator can read the former etcd, since whatever it committed from now on would be undone.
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
