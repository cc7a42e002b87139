//! `baton up`: a cluster of separate processes on one machine, kept running until Ctrl-C.

mod layout;
mod ports;
mod process;

use crate::{
    client::{Client, Connection, Failure},
    machine,
    node::{self, CatalogUse, Storage, Vouching},
    security::Security,
    settings::Settings,
    terminal,
};
use anyhow::{Context, bail};
use baton_catalog::Role;
use baton_storage::JoinError;
use clap::value_parser;
use futures::future::join_all;
use layout::{Layout, Member};
use process::Process;
use reqwest::Method;
use std::{
    cell::Cell,
    fs,
    io::Write,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(50);
/// A cluster that answers queries is announced after this long even if some node is still catching up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);

/// Flags that are left out keep the value that they last had in this directory.
#[derive(clap::Args)]
pub struct Args {
    /// Holds all that the cluster stores; a used one is resumed
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Of the first broker; 0 takes a free one [default: 8888]
    #[arg(long)]
    port: Option<u16>,
    /// The first broker speaks PostgreSQL's protocol on this port; 0 turns that off [default: 5432 if it is free, and off with --port 0]
    #[arg(long, value_name = "PORT")]
    pg_port: Option<u16>,
    /// [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=256))]
    servers: Option<u16>,
    /// A restore begins with 0 [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=256))]
    ingesters: Option<u16>,
    /// [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=64))]
    brokers: Option<u16>,
    /// [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=8))]
    coordinators: Option<u16>,
    // This lets a tool kill a node and start it again in its own way. The gain was not measured. It is off because a
    // node ends on a panic, and relies on being restarted (journal/command-line.md). Turn it on for fault tests and for
    // measurements, like that of cold data in journal/measurements/other-schemas.md.
    /// Leave a node that dies dead
    #[arg(long)]
    no_restart: bool,
    #[command(flatten)]
    storage: Storage,
    #[command(flatten)]
    settings: Settings,
}

impl Args {
    fn count(&self, role: Role) -> Option<u16> {
        match role {
            Role::Log => None,
            Role::Ingester => self.ingesters,
            Role::Server => self.servers,
            Role::Coordinator => self.coordinators,
            Role::Broker => self.brokers,
        }
    }
}

/// `settings` are passed to every node. `beside` runs once the cluster answers; if it fails, the cluster stops.
pub async fn run(
    args: Args,
    settings: Vec<String>,
    beside: impl AsyncFnOnce(Connection) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let stop_requested = machine::stop_requested()?;
    let dir = std::path::absolute(args.dir.as_ref().context("say where the cluster is to be, with --dir DIR")?)?;
    let _lock = machine::claim(&dir)?;
    let file = dir.join("cluster.json");
    _ = fs::remove_file(&file);
    fs::create_dir_all(dir.join("logs"))?;
    until_former_nodes_have_ended(&dir).await;
    let is_new = !Layout::exists(&dir);
    let mut layout = Layout::resume(&dir, &args)?;
    // Storage is opened here so that a wrong address fails at once. The nodes themselves would keep retrying.
    let storage = layout.storage(&dir)?;
    storage.open_deep(Duration::ZERO).await?;
    storage.open_home(&args.settings.security, Duration::ZERO).await?;
    let first_broker = node::bind(([127, 0, 0, 1], layout.port).into(), "--port")?;
    let postgres = node::bind_postgres([127, 0, 0, 1].into(), layout.pg_port())?;
    let postgres_address = postgres.as_ref().map(|it| it.local_addr()).transpose()?;
    let ports = layout.settle(&dir)?;
    // The cluster is founded after the layout is saved, so that its random etcd prefix is never lost.
    let (security, vouching) = (&args.settings.security, if is_new { Vouching::Needed } else { Vouching::Done });
    if let Err(error) = storage.join(&dir, CatalogUse::Write("up"), vouching, security, Duration::ZERO).await {
        if is_new && matches!(error.downcast_ref(), Some(JoinError::Mismatch(_) | JoinError::Unvouched(_))) {
            // Otherwise the directory would insist on the flags that were wrong.
            Layout::forget(&dir);
        }
        return Err(error);
    }
    drop((first_broker, postgres));

    let members = layout.members(&dir, &ports, &args, &settings)?;
    let brokers = connections_to_brokers(&members, &args.settings.security)?;
    let first = Client::new(&brokers[0])?;
    let processes = members.iter().cloned().map(Process::new).collect();
    let published = file.clone();
    let mut cluster = Cluster { processes, file, deep_storage: layout.deep_storage(&dir), restart: !args.no_restart };
    cluster.processes.iter_mut().try_for_each(Process::start)?;
    let answering = Cell::new(false);
    let forgetting = async {
        join_all(layout.dropped_replicas().map(|name| forget(&first, name))).await;
        std::future::pending().await
    };
    let work = async {
        let broker = until_ready(&members, brokers).await?;
        answering.set(true);
        while !published.exists() {
            sleep(TICK / 5).await;
        }
        let (url, logs) = (broker.url.origin().ascii_serialization(), dir.join("logs"));
        terminal::report(&format!("Baton answers at {url}. Logs are in {}. Ctrl-C stops it.\n", logs.display()));
        if let Some(address) = postgres_address {
            terminal::report(&format!("PostgreSQL's clients connect to postgresql://{address}/druid.\n"));
        }
        beside(broker).await?;
        std::future::pending().await
    };
    let outcome = tokio::select! {
        biased;
        () = stop_requested => Ok(()),
        failed = work => failed,
        never = forgetting => never,
        failed = cluster.supervise(&answering) => failed,
    };
    cluster.stop().await;
    outcome
}

/// The nodes of a `baton up` that was killed are killed with it, but keep their ports and their directories' locks until
/// the kernel has taken them apart. A node that somebody has started by hand does not end, and its port or lock is then
/// reported as being in use.
async fn until_former_nodes_have_ended(dir: &Path) {
    let give_up = Instant::now() + node::STOP_TIMEOUT;
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let mut is_running = machine::is_claimed(&entry.path());
        while is_running && Instant::now() < give_up {
            // A pause follows the last look too, since a process lets go of its lock and of its ports one by one.
            is_running = machine::is_claimed(&entry.path());
            sleep(TICK).await;
        }
    }
}

/// Has the cluster forget a node that it would otherwise wait for. It refuses if it has done so before, or if the node runs.
async fn forget(broker: &Client, name: String) {
    while let Err(Failure::Busy(_) | Failure::Unknown(_)) =
        broker.send(broker.request(Method::DELETE, &["nodes", &name])).await
    {
        sleep(4 * TICK).await;
    }
}

fn connections_to_brokers(members: &[Member], security: &Security) -> anyhow::Result<Vec<Connection>> {
    let brokers = members.iter().filter(|member| member.role == Role::Broker);
    let (token_file, ca) = (&security.admin_token_file, security.tls.as_ref().map(|dir| dir.join("ca.pem")));
    let connect = |it: &Member| Ok(Connection { url: it.url.parse()?, token_file: token_file.clone(), ca: ca.clone() });
    brokers.map(connect).collect()
}

/// Waits until a leader knows every node and every broker answers. Returns the first broker.
async fn until_ready(members: &[Member], mut brokers: Vec<Connection>) -> anyhow::Result<Connection> {
    for broker in &brokers {
        let (client, mut told) = (Client::new(broker)?, Instant::now());
        while let Err(failure) = client.post(&["sql"], &serde_json::json!({"query": "SELECT 1"})).await {
            if let Failure::Refused(why) | Failure::Denied(why) = failure {
                bail!("the cluster refuses `up` itself: {why}\nif it has users, add --admin-token-file");
            }
            if told.elapsed() > CATCH_UP_TIMEOUT {
                say(format!("still waiting for the cluster: {failure}"));
                told = Instant::now();
            }
            sleep(TICK).await;
        }
    }
    let client = Client::new(&brokers[0])?;
    let all_up = async {
        loop {
            let status = client.get(&["status"]).await.unwrap_or_default();
            let joined = |member: &Member| {
                let node = crate::sql::items(&status["nodes"]).find(|node| node["name"] == member.name);
                node.is_some_and(|node| !["catching_up", "away", "lost"].iter().any(|state| node["state"] == *state))
            };
            if members.iter().all(joined) {
                break;
            }
            sleep(TICK).await;
        }
    };
    _ = tokio::time::timeout(CATCH_UP_TIMEOUT, all_up).await;
    Ok(brokers.swap_remove(0))
}

/// Writes a line to standard error. A failure is ignored, so that the cluster keeps running if that stream is closed.
fn say(news: String) {
    _ = writeln!(std::io::stderr(), "{news}");
}

struct Cluster {
    processes: Vec<Process>,
    file: PathBuf,
    deep_storage: String,
    restart: bool,
}

impl Cluster {
    /// Keeps the nodes running and `cluster.json` up to date. Until the cluster first answers, a node that exits by
    /// itself makes `baton up` fail.
    async fn supervise(&mut self, answering: &Cell<bool>) -> anyhow::Result<()> {
        let mut stale = true;
        for tick in 0_u64.. {
            for process in &mut self.processes {
                if let Some(status) = process.reap() {
                    let Member { name, log, .. } = &process.member;
                    if !answering.get() && (status.code().is_some() || !self.restart) {
                        bail!("{name} could not start: {}\nits log is {}", process.last_log_line(), log.display());
                    }
                    say(format!("{name} ended ({status}); its log is {}", log.display()));
                    stale = true;
                }
                if self.restart && process.is_due() {
                    process.start().unwrap_or_else(|error| say(format!("{error:#}")));
                    stale = true;
                }
                if tick % 200 == 0 {
                    _ = process.trim_log();
                }
            }
            // Publishing fails on a full disk, and is then tried again at the next tick.
            stale &= !(answering.get() && stale && self.publish().is_ok());
            sleep(TICK).await;
        }
        unreachable!("ticks do not run out")
    }

    fn publish(&self) -> anyhow::Result<()> {
        let nodes: Vec<_> = self.processes.iter().map(|process| &process.member).collect();
        let cluster = serde_json::json!({"deep_storage": self.deep_storage, "pid": std::process::id(), "nodes": nodes});
        layout::write_json(&self.file, &cluster)
    }

    /// Stops the nodes, brokers first, so that queries in flight can still reach the other nodes. A node that does not
    /// stop in time is killed.
    async fn stop(mut self) {
        _ = fs::remove_file(&self.file);
        let give_up = Instant::now() + node::STOP_TIMEOUT;
        let (brokers, others) = self.processes.iter_mut().partition::<Vec<_>, _>(|it| it.member.role == Role::Broker);
        for mut group in [brokers, others] {
            group
                .iter()
                .for_each(|process| [libc::SIGTERM, libc::SIGCONT].into_iter().for_each(|it| process.signal(it)));
            while !group.is_empty() && Instant::now() < give_up {
                sleep(TICK / 5).await;
                group.retain_mut(|process| process.reap().is_none() && process.member.running);
            }
        }
    }
}
