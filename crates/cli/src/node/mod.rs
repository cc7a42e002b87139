//! `baton node`: one role, put together with the real clock, network and disks.

mod admission;
mod drain;
mod early_start;
mod hangs;
mod load_parts;
mod lone_log;
mod memory;
mod observe;
#[cfg(target_os = "linux")]
mod pressure;
mod roles;
mod starting;
mod storage;

pub use storage::{CatalogUse, Storage, Vouching};

use crate::{machine, settings::Settings};
use anyhow::Context;
use baton_api::http::{self, Site};
use baton_catalog::{Node, Role};
use baton_types::Span;
use baton_wire::{Credentials, TcpTransport, Tls};
use futures::future::OptionFuture;
use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::sync::CancellationToken;

/// After SIGTERM, how long the requests in flight may take.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// How much of that time a broker may take to hand its windows over.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(7);
const DEFAULT_PG_PORT: u16 = 5432;

#[derive(clap::Subcommand)]
pub enum Command {
    /// The built-in log, for tables that do not read from Kafka
    Log(Args),
    /// Reads the log, saves its events, and answers for the newest
    Ingester(Args),
    /// Holds segments, answers for them, and runs compaction
    Server(Args),
    /// Assigns partitions and segments, and writes the catalog; one leads, others stand by
    Coordinator(Args),
    /// Takes clients' requests
    Broker(Args),
    /// Moves a node's partitions and segments elsewhere, and returns when it can be stopped
    Drain(drain::Target),
    /// Lets a drained node take work again
    Undrain(drain::Target),
    /// Removes a stopped node from the catalog
    Forget(drain::Target),
}

#[derive(clap::Args)]
pub struct Args {
    /// Unique in the cluster, and the same after a restart [default: ROLE@ the advertised address]
    #[arg(long)]
    name: Option<String>,
    /// The node's own directory
    #[arg(long)]
    dir: PathBuf,
    /// Where it listens for other nodes
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7700")]
    listen: SocketAddr,
    /// Where other nodes reach it [default: --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Where it serves /health, /ready and /metrics, and a broker its clients
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8888")]
    http: SocketAddr,
    // This lets PostgreSQL's clients on other machines in. The gain was not measured. Without it the protocol is served
    // on loopback only, and not at all if a real PostgreSQL or another broker has the port. Set it when such clients
    // must connect, and add --tls, since passwords are sent as they are. journal/clients.md covers the protocol, but no
    // entry covers this default.
    /// A broker speaks PostgreSQL's protocol on this port, at the address of --http; 0 for none [default: 5432 on loopback, if it is free]
    #[arg(long, value_name = "PORT")]
    pg_port: Option<u16>,
    // This keeps a copy of every segment when a whole zone is lost: in a simulated loss of one of three zones, no part
    // was left without a copy. The gain over having no zones was not measured. It is off because only the operator
    // knows which nodes fail together. Set it when the nodes span zones. See journal/placement.md.
    /// Copies are put in different zones [default: the node's name]
    #[arg(long)]
    zone: Option<String>,
    /// The advertised addresses of all coordinators
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    coordinators: Vec<String>,
    // This lets tables take events without Kafka. The gain was not measured, but an append costs 0.8 to 1.3 µs of CPU
    // time a record. It is off because it needs a log node, and production should use Kafka. Turn it on when a table
    // has no Kafka source, as `baton up` does. See journal/logs.md.
    /// The advertised address of the log node, if there is one
    #[arg(long, value_name = "HOST:PORT")]
    log: Option<String>,
    // This lets a broker restart without failing a query. The gain was not measured. It is zero because it only delays
    // the stop unless a load balancer watches /ready. Behind one, set it above the time that the balancer takes to
    // notice. journal/bugs/systemd_cuts_stop_delay.md covers how long a stop must then be given.
    /// After SIGTERM, how long it goes on serving while /ready fails, so that a load balancer can stop sending it clients
    #[arg(long, value_name = "DURATION", default_value = "0s")]
    stop_delay: Span,
    #[command(flatten)]
    storage: Storage,
    #[command(flatten)]
    settings: Settings,
}

impl Args {
    /// The folder of a server's copies, or of the built-in log's events.
    fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }
}

impl Command {
    /// The number of Tokio worker threads, which handle messages. Only a broker does its main work on them.
    pub fn workers(&self) -> usize {
        match self {
            Self::Broker(args) => args.settings.threads(),
            Self::Ingester(args) | Self::Server(args) => args.settings.threads().div_ceil(2).clamp(2, 8),
            _ => 2,
        }
    }

    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Log(args) => run(Role::Log, args).await,
            Self::Ingester(args) => run(Role::Ingester, args).await,
            Self::Server(args) => run(Role::Server, args).await,
            Self::Coordinator(args) => run(Role::Coordinator, args).await,
            Self::Broker(args) => run(Role::Broker, args).await,
            Self::Drain(target) => target.drain().await,
            Self::Undrain(target) => target.undrain().await,
            Self::Forget(target) => target.forget().await,
        }
    }
}

async fn run(role: Role, args: Args) -> anyhow::Result<()> {
    let stop_requested = machine::stop_requested()?;
    anyhow::ensure!(
        args.advertise.is_some() || !args.listen.ip().is_unspecified(),
        "other nodes cannot reach {}; add --advertise HOST:PORT",
        args.listen
    );
    let address = args.advertise.clone().unwrap_or_else(|| args.listen.to_string());
    let name = args.name.clone().unwrap_or_else(|| format!("{role}@{address}"));
    let node = Node { zone: args.zone.clone().unwrap_or_else(|| name.clone()), name, role, address };
    observe::start_logging(&args.settings)?;
    let metrics = observe::start_metrics(&node)?;
    observe::start_tracing(&args.settings, &node)?;
    let security = &args.settings.security;
    security.check_exposure(role, args.listen, args.http)?;
    let (node_tls, tls) = (security.between_nodes()?, security.for_clients()?);
    let expiries = security.expiries()?;
    tokio::spawn(expiries.clone().announce());
    let _dir = machine::claim(&args.dir)?;
    let (nodes, clients) = (bind(args.listen, "--listen")?, bind(args.http, "--http")?);
    let postgres = if role == Role::Broker { bind_postgres(args.http.ip(), args.pg_port)? } else { None };
    let (version, listen, http) = (env!("CARGO_PKG_VERSION"), args.listen, args.http);
    tracing::info!(node = node.name, version, %listen, %http, "starting");

    let (leaving, stop) = (CancellationToken::new(), CancellationToken::new());
    let broker = std::sync::OnceLock::new();
    let serve = async {
        let host_names = security.host_names(args.advertise.as_deref());
        let site =
            Site { router: starting::routes(role, metrics.clone()), tls: tls.clone(), host_names, service: None };
        let starting = starting::turn_clients_away(&clients, postgres.as_ref(), site.clone(), args.settings.memory())?;
        let admit = admission::admit(&node, &args, node_tls.clone());
        let Some(admitted) = stop.run_until_cancelled(admit).await else { return Ok(()) };
        let admitted = admitted?;
        if role == Role::Log && matches!(admitted, admission::Admitted::WithStorage(_)) {
            lone_log::forget_served(&args).await;
        }
        let credentials = Credentials { tls: node_tls, membership: admitted.membership() };
        let misfit = admission::misfit(node.clone(), &args, credentials.clone(), &admitted);
        let hang = hangs::watch();
        let transport = TcpTransport::new(credentials.clone()).reporting(move || hang().or_else(|| expiries.problem()));
        let transport = Arc::new(transport);
        admitted.spare_listings(role, &args, transport.clone());
        let start = roles::start(node, &args, transport, &admitted);
        let Some(started) = stop.run_until_cancelled(start).await else { return Ok(()) };
        let roles::Started { handler, ready, service } = started?;
        drop(starting);
        if let Some(service) = service.clone() {
            let (leaving, own, limit) =
                (leaving.clone(), service.broker.clone(), args.stop_delay.duration() + HANDOVER_TIMEOUT);
            let handover = tokio::spawn(async move {
                leaving.cancelled().await;
                own.note_leaving();
                _ = tokio::time::timeout(limit, own.hand_over_windows()).await;
            });
            _ = broker.set((service, handover));
        }
        let routes = service.clone().map_or_else(axum::Router::new, http::broker);
        let postgres = postgres.zip(service.clone());
        let postgres =
            postgres.map(|(port, service)| baton_api::postgres::serve(port, service, tls.clone(), stop.clone()));
        let site_service = service.clone();
        let metrics = move || {
            let (own, cluster) = (metrics(), OptionFuture::from(service.clone().map(http::gauges)));
            async move { own + &cluster.await.unwrap_or_default() }
        };
        let (leaving, node_tls) = (leaving.clone(), credentials.tls.clone());
        let ready = move || !leaving.is_cancelled() && !node_tls.as_ref().is_some_and(Tls::is_stranger) && ready();
        let router = http::probes(ready, metrics, site_service.clone(), routes);
        let serving_nodes = async {
            if credentials.membership.is_none() {
                return lone_log::serve(nodes, &args, credentials.tls, handler).await;
            }
            tokio::spawn(baton_wire::serve_with(nodes, credentials, handler));
            std::future::pending().await
        };
        let site = Site { router, service: site_service, ..site };
        let serving = futures::future::join(
            http::serve(clients, site, args.settings.memory(), stop.clone()),
            OptionFuture::from(postgres),
        );
        tokio::select! {
            _ = serving => Ok(()),
            Err(reason) = serving_nodes => Err(reason),
            reason = misfit => Err(reason),
            reason = admitted.revoked(&args.storage) => Err(reason),
        }
    };
    // A node that stops saves only its usage. What it has reported as saved is already durable, and the rest is redone.
    let stopped = async {
        stop_requested.await;
        tracing::info!("stopping");
        leaving.cancel();
        tokio::time::sleep(args.stop_delay.duration()).await;
        stop.cancel();
        tokio::time::sleep(STOP_TIMEOUT).await;
    };
    tokio::select! {
        served = serve => served?,
        () = stopped => {}
    }
    if let Some((service, handover)) = broker.into_inner() {
        _ = tokio::join!(service.save_usage(), handover);
    }
    Ok(())
}

/// Binds the port for PostgreSQL's protocol. If no `port` was chosen, failing to bind the default is only a warning,
/// since a real PostgreSQL or another broker may be using it.
pub fn bind_postgres(ip: IpAddr, port: Option<u16>) -> anyhow::Result<Option<TcpListener>> {
    match port {
        Some(0) => Ok(None),
        Some(port) => bind((ip, port).into(), "--pg-port").map(Some),
        None => {
            let usual = bind((Ipv4Addr::LOCALHOST, DEFAULT_PG_PORT).into(), "--pg-port");
            Ok(usual.inspect_err(|error| tracing::warn!("PostgreSQL's protocol is off: {error:#}")).ok())
        }
    }
}

pub fn bind(address: SocketAddr, flag: &str) -> anyhow::Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(8_192)
    };
    listen().with_context(|| format!("cannot listen on {address}; stop what is there, or choose another {flag}"))
}
