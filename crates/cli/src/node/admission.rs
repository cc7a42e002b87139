//! Checks that a node belongs to its cluster and is recent enough for it, at start-up and while the node runs.

use super::{
    Args,
    storage::{CatalogUse, Joined, Storage},
};
use baton_catalog::{Node, Role};
use baton_storage::{DirStore, Identity, JoinError};
use baton_types::{Format, Membership};
use baton_wire::{CannotStart, Credentials, GetFormat, TcpTransport, Tls, TransportExt};
use futures::future::join_all;
use std::{future::pending, time::Duration};
use tokio::time::{sleep, timeout};

/// How long a node that is starting waits for deep storage and etcd.
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a log node that knows its cluster waits for deep storage, which it does not need for its work.
const LOG_START_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node that cannot start tries to tell the coordinators so.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// The result of a node's successful check at start-up.
pub enum Admitted {
    WithStorage(Joined),
    /// A log node that has not reached deep storage, with the cluster's identity if its folder records one.
    LogAlone(Option<Identity>),
}

/// Joins the cluster, waiting without a timeout for one to be founded. Each failure is reported to the coordinators, so
/// that `baton status` can show it.
pub async fn admit(node: &Node, args: &Args, tls: Option<Tls>) -> anyhow::Result<Admitted> {
    let transport = TcpTransport::new(Credentials { tls, membership: None });
    loop {
        let error = match try_to_join(node, args).await {
            Ok(admitted) => return Ok(admitted),
            Err(error) => error,
        };
        let report = CannotStart { node: node.clone(), reason: format!("{error:#}") };
        join_all(args.coordinators.iter().map(|to| transport.call(to, report.clone(), REPORT_TIMEOUT))).await;
        if !matches!(error.downcast_ref(), Some(JoinError::NotFounded)) {
            return Err(error);
        }
        tracing::warn!(error = report.reason, "cannot start yet; waiting");
    }
}

/// Returns, with the reason why the node must stop, only if its binary is too old for the cluster. It does not hold up the
/// start, since a node must be able to serve while no coordinator answers.
pub async fn too_old(node: Node, args: &Args, credentials: Credentials) -> anyhow::Error {
    let transport = TcpTransport::new(credentials);
    let own = (node.role == Role::Coordinator).then_some(&node.address);
    loop {
        let asks = args.coordinators.iter().chain(own).map(|to| transport.call(to, GetFormat, REPORT_TIMEOUT));
        match join_all(asks).await.into_iter().flatten().max().map(Format::readable) {
            None => sleep(REPORT_TIMEOUT).await,
            // An upgrade is not finished while a node of the cluster runs the old release.
            Some(Ok(_)) => break,
            Some(Err(error)) => {
                let report = CannotStart { node, reason: format!("this node is too old for its cluster: {error}") };
                join_all(args.coordinators.iter().map(|to| transport.call(to, report.clone(), REPORT_TIMEOUT))).await;
                return anyhow::anyhow!(report.reason);
            }
        }
    }
    drop(transport);
    pending().await
}

async fn try_to_join(node: &Node, args: &Args) -> anyhow::Result<Admitted> {
    let join = |catalog_use, time_limit| args.storage.join(&args.dir, catalog_use, &args.settings.security, time_limit);
    let catalog_use = match node.role {
        Role::Coordinator => CatalogUse::Write(&node.name),
        Role::Broker => CatalogUse::Read,
        Role::Ingester | Role::Server | Role::Log => CatalogUse::None,
    };
    if node.role == Role::Log {
        let remembered = Identity::of_folder(&DirStore::shared(&args.dir)?).await?;
        if args.storage.deep_storage.is_none() {
            return Ok(Admitted::LogAlone(remembered));
        }
        if remembered.is_some() {
            return match timeout(LOG_START_TIMEOUT, join(catalog_use, Duration::ZERO)).await {
                Ok(Ok(joined)) => Ok(Admitted::WithStorage(joined)),
                Ok(Err(error)) if matches!(error.downcast_ref(), Some(JoinError::Mismatch(_))) => Err(error),
                Ok(Err(_)) | Err(_) => Ok(Admitted::LogAlone(remembered)),
            };
        }
    }
    Ok(Admitted::WithStorage(join(catalog_use, START_TIMEOUT).await?))
}

impl Admitted {
    pub fn membership(&self) -> Option<Membership> {
        match self {
            Self::WithStorage(joined) => Some(joined.identity.membership),
            Self::LogAlone(identity) => identity.as_ref().map(|identity| identity.membership),
        }
    }

    /// The storage that the node has joined. Only a log node may have none, and then this panics.
    pub fn storage(&self) -> &Joined {
        match self {
            Self::WithStorage(joined) => joined,
            Self::LogAlone(_) => unreachable!("only a log node starts without deep storage"),
        }
    }

    /// Returns, with the reason why the node must stop, only if its deep storage is taken over by another owner.
    pub async fn revoked(&self, storage: &Storage) -> anyhow::Error {
        match self {
            Self::WithStorage(joined) => joined.deep.taken_over().await.into(),
            Self::LogAlone(Some(identity)) if storage.deep_storage.is_some() => {
                storage.taken_over(identity.clone()).await.map_or_else(|error| error, Into::into)
            }
            Self::LogAlone(_) => pending().await,
        }
    }
}
