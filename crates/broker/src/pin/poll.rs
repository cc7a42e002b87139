//! Catches up with a majority of the quorum or, if there is none, with every other broker and every coordinator. They have every
//! version that a client has been shown, so that keeps rule 2 without the sequence. `baton_catalog::Quorum`,
//! `baton_catalog::Witnesses` and testing/models/pin.pml have the argument.

use crate::Broker;
use baton_catalog::{Catalog, CatalogError, Node};
use baton_types::{EnvExt, Format, NodeId, Version};
use baton_wire::{CallError, GetNewest, GetNewestWhole, TransportExt};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};

/// A request that may have been lost is given up after this long, so that the next poll can begin.
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// A large catalog has hundreds of megabytes.
const WHOLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a poll gave no version. Each message continues one that says why the sequence gave none.
#[derive(Clone, Debug, thiserror::Error)]
pub enum PollError {
    #[error("this broker cannot do without it yet")]
    NoWitness,
    #[error("{0} may have seen a newer version: {1}")]
    Silent(String, CallError),
    #[error("this broker is too far behind {0} to catch up without it")]
    Behind(String),
    #[error("most of the coordinators that brokers ask have been forgotten")]
    Forgotten,
    #[error(transparent)]
    Catalog(#[from] CatalogError),
}

/// The requests that a poll has sent and that have not been answered, each of which gives its node and that node's version.
pub type Unanswered<'a> = FuturesUnordered<BoxFuture<'a, (Arc<Node>, Result<Version, PollError>)>>;

/// After this, the broker's newest version is no older than any that was exposed before the call.
pub async fn poll(broker: &Broker) -> Result<Unanswered<'_>, PollError> {
    let (owner, mut unanswered) = (broker.replica.owner(), Unanswered::new());
    let [mut asked, mut answered, mut failed] = <[Vec<Arc<Node>>; 3]>::default();
    let mut failure = PollError::Forgotten;
    loop {
        // A restarted broker has forgotten what it answered from.
        let (has_read_head, catalog) = (broker.replica.has_read_head(), broker.newest());
        if !has_read_head || !catalog.is_witness(owner, &broker.pins.node) {
            return Err(PollError::NoWitness);
        }
        if catalog.is_poll_complete(owner, |node| node.name == broker.name || answered.contains(node)) {
            return Ok(unanswered);
        }
        if !catalog.is_poll_complete(owner, |node| !failed.contains(node)) {
            return Err(failure);
        }
        // The answers may have brought a version with further nodes.
        for (id, node) in catalog.polled_nodes(owner) {
            if node.name != broker.name && !asked.contains(node) {
                asked.push(node.clone());
                let node = node.clone();
                unanswered.push(async move { (node.clone(), ask(broker, id, &node).await) }.boxed());
            }
        }
        let (node, theirs) = unanswered.next().await.expect("a node that could complete the poll has been asked");
        match async { catch_up_whole(broker, &node, theirs?).await }.await {
            Ok(()) => answered.push(node),
            Err(error) => {
                failure = error;
                failed.push(node);
            }
        }
    }
}

/// Returns the node's version, and takes the commits that lead there, if it still has them all.
async fn ask(broker: &Broker, id: NodeId, Node { name, address, .. }: &Node) -> Result<Version, PollError> {
    let known = broker.newest();
    let reply = broker.transport.call(address, GetNewest { name: name.clone(), known: known.version }, ASK_TIMEOUT);
    let theirs = reply.await.map_err(|error| PollError::Silent(name.clone(), error))?;
    if theirs.version > known.version {
        broker.replica.extend(known, theirs.commits)?;
    }
    broker.holders.note(id, theirs.version);
    Ok(theirs.version)
}

/// Takes a node's newest version whole, if this broker is still behind `theirs`. That costs both of them much, so it is done only
/// while the sequence fails.
async fn catch_up_whole(broker: &Broker, Node { name, address, .. }: &Node, theirs: Version) -> Result<(), PollError> {
    if broker.newest().version >= theirs {
        return Ok(());
    }
    let copying = broker.pins.copying.try_lock();
    if copying.is_err() || broker.replica.problem().is_none() || broker.newest().format < Format::V0_4_1 {
        return Err(PollError::Behind(name.clone()));
    }
    let reply = broker.transport.call(address, GetNewestWhole, WHOLE_TIMEOUT);
    let bytes = reply.await.map_err(|error| PollError::Silent(name.clone(), error))?;
    let decoded = broker.env.compute(move || baton_catalog::decode::<Catalog>(&bytes)).await;
    broker.replica.publish(&Arc::new(decoded.map_err(|error| CatalogError::Damaged(error.to_string()))?));
    Ok(())
}
