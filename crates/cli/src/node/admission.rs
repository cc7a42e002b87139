//! Checks that a node belongs to its cluster and is recent enough for it, at start-up and while the node runs.

use super::{
    Args,
    early_start::{self, EarlyStart},
    lone_log,
    storage::{CatalogUse, Joined, Storage, Vouching},
};
use anyhow::anyhow;
use baton_catalog::{Node, Op, Role};
use baton_storage::{DirStore, Identity, JoinError, Location, Mismatch, Store};
use baton_types::{Env, Format, Membership, SystemEnv, Version};
use baton_wire::{
    CallError, CannotStart, Credentials, GetFormat, GetNewestNote, GetStatus, MarkStorage, Propose, TcpTransport, Tls,
    TransportExt,
};
use futures::future::{join_all, try_join_all};
use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// How long a node that is starting waits for deep storage and etcd.
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a log node that knows its cluster waits for deep storage, which it does not need for its work.
const LOG_START_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node that cannot start tries to tell the coordinators so.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a leader may take to migrate the catalog. It first waits some seconds for every node's heartbeat.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How soon after asking for a mark a node must have looked for it. That is well before the mark is deleted.
const MARK_TIMEOUT: Duration = Duration::from_secs(MarkStorage::LIFETIME.as_secs() / 2);
/// A node that nobody has vouched for asks often and quietly for this long, since others may be starting with it.
const QUIET_VOUCHING: Duration = Duration::from_secs(5);
const QUIET_VOUCHING_POLL: Duration = Duration::from_millis(100);
const VOUCHING_POLL: Duration = Duration::from_secs(2);

/// The result of a node's successful check at start-up.
pub enum Admitted {
    WithStorage(Joined),
    Early(EarlyStart),
    /// A log node that has not reached its deep storage, with the identity that its folder records. One that was given no
    /// deep storage has none, and learns it from its coordinators. So does one that has done that since it last reached
    /// deep storage, since a restore may have outdated its folder's identity.
    LogAlone(Option<Identity>),
}

/// Joins the cluster, waiting without a timeout for one to be founded or vouched for. Each failure is reported to the coordinators, so
/// that `baton status` can show it.
pub async fn admit(node: &Node, args: &Args, tls: Option<Tls>) -> anyhow::Result<Admitted> {
    tokio::select! {
        biased;
        admitted = keep_trying_to_join(node, args, tls.clone()) => admitted,
        early = early_start::when_possible(node, args, tls) => Ok(Admitted::Early(early)),
    }
}

async fn keep_trying_to_join(node: &Node, args: &Args, tls: Option<Tls>) -> anyhow::Result<Admitted> {
    let transport = TcpTransport::new(Credentials { tls: tls.clone(), membership: None });
    let (started, mut vouching) = (Instant::now(), Vouching::Needed);
    loop {
        let error = match try_to_join(node, args, vouching).await {
            Ok(admitted) => return Ok(admitted),
            Err(error) => error,
        };
        if let Some(&JoinError::Unvouched(membership)) = error.downcast_ref() {
            let as_member = TcpTransport::new(Credentials { tls: tls.clone(), membership: Some(membership) });
            if early_start::running_coordinator(&as_member, node, args).await.is_some() {
                vouching = Vouching::Done;
                continue;
            }
            if started.elapsed() < QUIET_VOUCHING {
                sleep(QUIET_VOUCHING_POLL).await;
                continue;
            }
            sleep(VOUCHING_POLL).await;
        }
        let report = CannotStart { node: node.clone(), reason: format!("{error:#}") };
        join_all(args.coordinators.iter().map(|to| transport.call(to, report.clone(), REPORT_TIMEOUT))).await;
        if !matches!(error.downcast_ref(), Some(JoinError::NotFounded | JoinError::Unvouched(_))) {
            return Err(error);
        }
        tracing::warn!(error = report.reason, "cannot start yet; waiting");
    }
}

/// Returns, with the reason why the node must stop, only if it does not fit the running cluster. It does not hold up the
/// start, since a node must be able to serve while no coordinator answers.
pub async fn misfit(node: Node, args: &Args, credentials: Credentials, admitted: &Admitted) -> anyhow::Error {
    let transport = TcpTransport::new(credentials);
    let reach_storage = async {
        let Admitted::Early(early) = admitted else { return Ok(()) };
        early.finish(&node, args).await
    };
    let Err(reason) = tokio::try_join!(reach_storage, compare_with_coordinators(&transport, &node, args, admitted))
    else {
        drop(transport);
        return pending().await;
    };
    let report = CannotStart { node, reason: reason.to_string() };
    join_all(args.coordinators.iter().map(|to| transport.call(to, report.clone(), REPORT_TIMEOUT))).await;
    reason
}

async fn compare_with_coordinators(
    transport: &TcpTransport,
    node: &Node,
    args: &Args,
    admitted: &Admitted,
) -> anyhow::Result<()> {
    let own = (node.role == Role::Coordinator).then_some(&node.address);
    // An upgrade is not finished while a node of the cluster runs the old release, so one answer is enough.
    let format = loop {
        let asks = args.coordinators.iter().chain(own).map(|to| transport.call(to, GetFormat, REPORT_TIMEOUT));
        let replies = join_all(asks).await;
        let outdated = replies.iter().find(|reply| matches!(reply, Err(CallError::Outdated(_))));
        match (replies.iter().flatten().max(), outdated) {
            (Some(&format), _) if format >= Format::PREVIOUS => break format,
            (_, Some(Err(outdated))) => return Err(outdated.clone().into()),
            (Some(_), _) => drop(try_join_all(args.coordinators.iter().map(|to| ask_to_migrate(transport, to))).await?),
            (None, _) => {}
        }
        sleep(REPORT_TIMEOUT).await;
    };
    format.readable().map_err(|error| anyhow!("this node is too old for its cluster: {error}"))?;
    if let Admitted::LogAlone(_) = admitted {
        return Ok(());
    }
    let deep = &admitted.storage().deep;
    let others = args.coordinators.iter().filter(|address| Some(*address) != own);
    // A copy of deep storage has the same identity as the original, but not a file that has only just been written.
    for coordinator in others.cycle() {
        let asked = Instant::now();
        let look = async {
            let mark = transport.call(coordinator, MarkStorage, MARK_TIMEOUT).await.ok()?;
            // A store may answer 404 for a file that it has, so the mark is absent only if a listing lacks it too.
            let (folder, _) = mark.rsplit_once('/')?;
            Some(deep.get_if_exists(&mark).await.ok()?.is_some() || deep.list(folder).await.ok()?.contains(&mark))
        };
        match timeout(MARK_TIMEOUT, look).await {
            Ok(Some(true)) => break,
            Ok(Some(false)) if asked.elapsed() < MARK_TIMEOUT => return Err(Mismatch::NotSharedWithCoordinators.into()),
            _ => sleep(REPORT_TIMEOUT).await,
        }
    }
    Ok(())
}

/// Has a leader of the previous release finish the upgrade to that release, if nobody has done so. One of this release does
/// it by itself. It fails only if a node of a still older release is running.
async fn ask_to_migrate(transport: &TcpTransport, coordinator: &str) -> Result<(), CallError> {
    let Ok(status) = transport.call(coordinator, GetStatus, REPORT_TIMEOUT).await else { return Ok(()) };
    let mut nodes = status.nodes.into_iter();
    if let Some(outdated) = nodes.find(|it| it.build.as_ref().is_some_and(|build| build.format < Format::PREVIOUS)) {
        return Err(CallError::Outdated(outdated.node.name));
    }
    let op = Op::FinishUpgrade(Format::PREVIOUS);
    let proposal = Propose {
        stamp: status.version,
        id: SystemEnv.random(),
        op,
        receipt: None,
        premises: None,
        clock: SystemEnv.now(),
    };
    if let Err(error) = transport.call(coordinator, proposal, MIGRATION_TIMEOUT).await {
        tracing::warn!(%error, "cannot migrate the catalog yet; waiting");
    }
    Ok(())
}

async fn try_to_join(node: &Node, args: &Args, vouching: Vouching) -> anyhow::Result<Admitted> {
    let join = |catalog_use, time_limit| {
        args.storage.join(&args.dir, catalog_use, vouching, &args.settings.security, time_limit)
    };
    args.storage.require_apart_from(&args.data_dir())?;
    let catalog_use = CatalogUse::of(node);
    if node.role == Role::Log {
        if args.storage.deep_storage.is_none() {
            return Ok(Admitted::LogAlone(None));
        }
        let folder = DirStore::shared(&args.dir)?;
        let (remembered, served) = (Identity::of_folder(&folder).await?, lone_log::noted_in(&folder).await?);
        if remembered.is_some() || served.is_some() {
            let attempt = async {
                // The join compares deep storage only with the folder's identity.
                if let (None, Some(served)) = (&remembered, served) {
                    require_storage_of(served, &args.storage).await?;
                }
                join(catalog_use, Duration::ZERO).await
            };
            return match timeout(LOG_START_TIMEOUT, attempt).await {
                Ok(Ok(joined)) => Ok(Admitted::WithStorage(joined)),
                Ok(Err(error))
                    if matches!(error.downcast_ref(), Some(JoinError::Mismatch(_) | JoinError::Unvouched(_))) =>
                {
                    Err(error)
                }
                Ok(Err(_)) | Err(_) => Ok(Admitted::LogAlone(remembered.filter(|_| served.is_none()))),
            };
        }
    }
    Ok(Admitted::WithStorage(join(catalog_use, START_TIMEOUT).await?))
}

async fn require_storage_of(served: Membership, storage: &Storage) -> anyhow::Result<()> {
    let owner = Identity::of_deep_storage(&*storage.open_deep(Duration::ZERO).await?).await?;
    let (folder, deep) = (served.cluster, owner.ok_or(JoinError::NotFounded)?.membership.cluster);
    anyhow::ensure!(folder == deep, JoinError::from(Mismatch::ForeignFolder { folder, deep }));
    Ok(())
}

impl Admitted {
    pub fn membership(&self) -> Option<Membership> {
        match self {
            Self::WithStorage(joined) | Self::Early(EarlyStart { joined, .. }) => Some(joined.identity.membership),
            Self::LogAlone(identity) => identity.as_ref().map(|identity| identity.membership),
        }
    }

    /// The storage that the node has joined. Only a log node may have none, and then this panics.
    pub fn storage(&self) -> &Joined {
        match self {
            Self::WithStorage(joined) | Self::Early(EarlyStart { joined, .. }) => joined,
            Self::LogAlone(_) => unreachable!("only a log node starts without deep storage"),
        }
    }

    /// Has the node hear of confirmed changes from its coordinators, where listing their notes costs money.
    pub fn spare_listings(&self, role: Role, args: &Args, transport: Arc<TcpTransport>) {
        let (Self::WithStorage(joined) | Self::Early(EarlyStart { joined, .. })) = self else { return };
        if role == Role::Coordinator || !matches!(args.storage.deep_storage, Some(Location::Bucket { .. })) {
            return;
        }
        let source =
            Arc::new(NoteSource { transport, coordinators: args.coordinators.clone(), has_format: false.into() });
        joined.notes.prefer_coordinators(Box::new(move || Box::pin(source.clone().newest_note())));
    }

    /// Returns, with the reason why the node must stop, only if its deep storage is taken over by another owner.
    pub async fn revoked(&self, storage: &Storage) -> anyhow::Error {
        match self {
            Self::WithStorage(joined) | Self::Early(EarlyStart { joined, .. }) => joined.deep.taken_over().await.into(),
            Self::LogAlone(Some(identity)) => {
                storage.taken_over(identity.clone()).await.map_or_else(|error| error, Into::into)
            }
            Self::LogAlone(None) => pending().await,
        }
    }
}

/// Asks the coordinators for their newest note of a confirmed change.
struct NoteSource {
    transport: Arc<TcpTransport>,
    coordinators: Vec<String>,
    /// Whether the cluster is known to have the format that the request needs.
    has_format: AtomicBool,
}

impl NoteSource {
    async fn newest_note(self: Arc<Self>) -> Option<Version> {
        let ask = async |to: &String| {
            if !self.has_format.load(Relaxed)
                && self.transport.call(to, GetFormat, REPORT_TIMEOUT).await.ok()? < Format::V0_5
            {
                return None;
            }
            self.has_format.store(true, Relaxed);
            self.transport.call(to, GetNewestNote, REPORT_TIMEOUT).await.ok()?
        };
        join_all(self.coordinators.iter().map(ask)).await.into_iter().flatten().max()
    }
}
