//! Makes witnesses of new brokers and coordinators. `baton_catalog`'s module of the same name says what those are for.

use crate::term::{TICK, Term};
use baton_catalog::{Catalog, Op, Witnesses};
use baton_types::Format;
use baton_wire::{CallError, GetNewest, TransportExt};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{future::ready, sync::Arc, time::Duration};

/// How long a witness may take to name its newest version.
const ASK_TIMEOUT: Duration = Duration::from_millis(600);

pub(crate) async fn keep_adding(term: Arc<Term>) {
    let owner = term.replica.owner();
    // The new nodes, and the first version in which this term saw them all.
    let mut waiting: Option<(Witnesses, Arc<Catalog>)> = None;
    loop {
        let catalog = term.catalog();
        let new = catalog.nodes.iter().filter(|(_, node)| node.role.has_replica() && !catalog.is_witness(owner, node));
        let new = Witnesses { owner, nodes: new.map(|(id, _)| *id).collect() };
        waiting.take_if(|(earlier, _)| *earlier != new);
        if !new.nodes.is_empty() && catalog.format >= Format::V0_4 {
            let (_, since) = waiting.get_or_insert_with(|| (new.clone(), catalog.clone()));
            if may_acknowledge(&term) || some_witness_has(&term, &catalog, since).await {
                _ = term.committer.commit(vec![Op::AddWitnesses(new)]).await;
            }
        }
        term.wait_for_version_after(catalog.version, TICK).await;
    }
}

/// Whether any witness of `catalog` has the version `wanted`, or a later one.
async fn some_witness_has(term: &Term, catalog: &Catalog, wanted: &Catalog) -> bool {
    let asks = catalog.witnesses(term.replica.owner()).map(|node| {
        term.transport.call(&node.address, GetNewest { name: node.name.clone(), known: catalog.version }, ASK_TIMEOUT)
    });
    let replies: FuturesUnordered<_> = asks.collect();
    replies.any(|reply| ready(reply.is_ok_and(|newest| newest.version >= wanted.version))).await
}

fn may_acknowledge(term: &Term) -> bool {
    term.catalog().may_be_exposed_by(term.replica.owner(), &term.config.node)
}

/// Waits until every broker's poll reaches this leader. A query could miss what it acknowledged before that.
async fn until_polled(term: &Term) {
    while !may_acknowledge(term) {
        term.wait_for_version_after(term.catalog().version, TICK).await;
    }
}

/// Waits until no poll can miss `catalog`, so that this leader may act on it.
pub(crate) async fn until_exposable(term: &Term, catalog: &Arc<Catalog>) {
    until_polled(term).await;
    term.holders.until_held(catalog).await;
}

/// Runs a request's `work`, which may commit, and gives its outcome once no poll can miss what that rests on.
pub(crate) async fn acknowledge<T>(
    term: &Term,
    work: impl Future<Output = Result<T, CallError>>,
) -> Result<T, CallError> {
    term.during(until_polled(term)).await?;
    let outcome = work.await;
    term.during(term.holders.until_held(&term.catalog())).await?;
    outcome
}

/// Why this leader takes no changes, for an operator.
pub(crate) fn problem(term: &Term) -> Option<String> {
    (!may_acknowledge(term)).then(|| term.catalog().describe_missing_witnesses(term.replica.owner(), &term.config.node))
}
