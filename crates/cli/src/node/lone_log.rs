//! A log node that runs without `--deep-storage` learns its cluster from its coordinators, and serves no other.

use super::Args;
use baton_storage::{DirStore, Identity, Store, StoreError};
use baton_types::Membership;
use baton_wire::{Credentials, Handler, Tls, membership_of, serve_with};
use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use std::{convert::Infallible, future::ready, sync::Arc, time::Duration};
use tokio::{net::TcpListener, time::sleep};

/// The file in the node's folder that says whom it has served.
const SERVED: &str = "served-cluster";
/// How often the coordinators are asked, since a restore gives the cluster another token.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// How often they are asked while the log serves nobody.
const FIRST_ASK_EVERY: Duration = Duration::from_millis(200);

/// Serves the nodes of the coordinators' cluster. Fails if that is not the cluster whose events the folder has.
pub async fn serve(
    listener: TcpListener,
    args: &Args,
    tls: Option<Tls>,
    handler: Arc<dyn Handler>,
) -> anyhow::Result<Infallible> {
    let (folder, listener) = (DirStore::shared(&args.dir)?, listener.into_std()?);
    let noted = noted_in(&folder).await?;
    // The node may have run with deep storage before, and the folder then belongs to the cluster that it joined.
    let joined = Identity::of_folder(&folder).await?.map(|identity| identity.membership);
    let mut served = noted.filter(|noted| joined.is_none_or(|joined| joined.cluster == noted.cluster)).or(joined);
    loop {
        let credentials = Credentials { tls: tls.clone(), membership: served };
        let accepting = TcpListener::from_std(listener.try_clone()?)?;
        let serving = OptionFuture::from(served.map(|_| serve_with(accepting, credentials, handler.clone())));
        let found = tokio::select! {
            Some(()) = serving => continue,
            found = other_membership(args, tls.is_some(), served) => found,
        };
        if let Some(served) = served.filter(|served| served.cluster != found.cluster) {
            anyhow::bail!(
                "--dir belongs to cluster {}, but --coordinators to cluster {}; correct the one that is wrong, or empty \
                 --dir to move this node",
                served.cluster,
                found.cluster
            );
        }
        if let Err(error) = folder.restore(SERVED, serde_json::to_vec(&found)?.into()).await {
            tracing::warn!(%error, "cannot note the cluster's identity in this node's folder");
        }
        served = Some(found);
    }
}

/// Whom the log has served by itself since it last joined with deep storage, if it has learnt that from coordinators.
pub async fn noted_in(folder: &dyn Store) -> Result<Option<Membership>, StoreError> {
    Ok(folder.get_if_exists(SERVED).await?.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
}

/// Deletes the note of whom the log has served. After it has joined with deep storage, the folder's identity is newer.
pub async fn forget_served(args: &Args) {
    if let Err(error) = async { DirStore::shared(&args.dir)?.delete(SERVED).await.map_err(anyhow::Error::from) }.await {
        tracing::warn!(%error, "cannot delete the cluster's former identity from this node's folder");
    }
}

/// Returns once a coordinator has another membership than the one that is `served`, and none has that one.
async fn other_membership(args: &Args, has_tls: bool, served: Option<Membership>) -> Membership {
    loop {
        let asks: FuturesUnordered<_> = args.coordinators.iter().map(|to| membership_of(to, has_tls, served)).collect();
        let answers = asks.filter_map(ready).take(if served.is_some() { usize::MAX } else { 1 });
        let answers: Vec<_> = answers.collect().await;
        match answers.first() {
            Some(other) if served.is_none_or(|served| !answers.contains(&served)) => return *other,
            _ => sleep(if served.is_some() { ASK_EVERY } else { FIRST_ASK_EVERY }).await,
        }
    }
}
