//! Catches up with every other broker and every coordinator. No other node can have shown a version to a client, so that
//! keeps rule 2 without the sequence. `baton_catalog::Witnesses` and testing/models/pin.pml have the argument.

use crate::Broker;
use baton_catalog::{Catalog, CatalogError, Node};
use baton_types::{EnvExt, Format};
use baton_wire::{CallError, GetNewest, GetNewestWhole, TransportExt};
use futures::future::try_join_all;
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
    #[error(transparent)]
    Catalog(#[from] CatalogError),
}

/// The nodes of this version that the broker called `own_name` must ask.
pub fn others<'a>(catalog: &'a Catalog, own_name: &'a str) -> impl Iterator<Item = &'a Arc<Node>> {
    catalog.nodes.values().filter(move |node| node.role.has_replica() && node.name != own_name)
}

/// After this, the broker's newest version is no older than any that was exposed before the call.
pub async fn poll(broker: &Broker) -> Result<(), PollError> {
    let mut answered: Vec<Arc<Node>> = Vec::new();
    loop {
        // A restarted broker has forgotten what it answered from.
        let (has_read_head, catalog) = (broker.replica.has_read_head(), broker.newest());
        if !has_read_head || !catalog.is_witness(broker.replica.owner(), &broker.pins.node) {
            return Err(PollError::NoWitness);
        }
        // The answers may have brought a version with further nodes.
        let unasked: Vec<_> = others(&catalog, &broker.name).filter(|it| !answered.contains(it)).cloned().collect();
        if unasked.is_empty() {
            return Ok(());
        }
        let caught_up = try_join_all(unasked.iter().map(|node| catch_up_with(broker, node))).await?;
        match caught_up.iter().position(|has_caught_up| !has_caught_up) {
            Some(far_ahead) => copy_newest(broker, &unasked[far_ahead]).await?,
            None => answered.extend(unasked),
        }
    }
}

/// Returns false if the node no longer has all the commits that this broker lacks.
async fn catch_up_with(broker: &Broker, Node { name, address, .. }: &Node) -> Result<bool, PollError> {
    let known = broker.newest();
    let reply = broker.transport.call(address, GetNewest { name: name.clone(), known: known.version }, ASK_TIMEOUT);
    let theirs = reply.await.map_err(|error| PollError::Silent(name.clone(), error))?;
    Ok(theirs.version <= known.version || broker.replica.extend(known, theirs.commits)?.version >= theirs.version)
}

/// Takes a node's newest version whole. That costs both of them much, so it is done only while the sequence fails.
async fn copy_newest(broker: &Broker, Node { name, address, .. }: &Node) -> Result<(), PollError> {
    if broker.replica.problem().is_none() || broker.newest().format < Format::V0_4_1 {
        return Err(PollError::Behind(name.clone()));
    }
    let reply = broker.transport.call(address, GetNewestWhole, WHOLE_TIMEOUT);
    let bytes = reply.await.map_err(|error| PollError::Silent(name.clone(), error))?;
    let decoded = broker.env.compute(move || baton_catalog::decode::<Catalog>(&bytes)).await;
    broker.replica.publish(&Arc::new(decoded.map_err(|error| CatalogError::Damaged(error.to_string()))?));
    Ok(())
}
