//! Catches up with every other broker and every coordinator. No other node can have shown a version to a client, so that
//! keeps rule 2 without the sequence. `baton_catalog::Witnesses` and testing/models/pin.pml have the argument.

use crate::Broker;
use baton_catalog::{Catalog, CatalogError, Node};
use baton_wire::{CallError, GetNewest, TransportExt};
use futures::future::try_join_all;
use std::{sync::Arc, time::Duration};

/// A request that may have been lost is given up after this long, so that the next poll can begin.
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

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
        try_join_all(unasked.iter().map(|node| catch_up_with(broker, node))).await?;
        answered.extend(unasked);
    }
}

async fn catch_up_with(broker: &Broker, Node { name, address, .. }: &Node) -> Result<(), PollError> {
    let known = broker.newest();
    let reply = broker.transport.call(address, GetNewest { name: name.clone(), known: known.version }, ASK_TIMEOUT);
    let theirs = reply.await.map_err(|error| PollError::Silent(name.clone(), error))?;
    if theirs.version > known.version && broker.replica.extend(known, theirs.commits)?.version < theirs.version {
        return Err(PollError::Behind(name.clone()));
    }
    Ok(())
}
