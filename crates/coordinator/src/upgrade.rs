//! Keeps the cluster's format one that every node can read. See docs/guides/upgrading.md.

use crate::{
    context::Context,
    members::Members,
    term::{TICK, Term},
};
use baton_catalog::{Catalog, CatalogError, Op, Refusal};
use baton_types::{Format, Version};
use baton_wire::{CallError, HEARTBEAT, Heartbeat, Ping, TransportExt};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long a migration or the end of an upgrade waits for a new heartbeat from every node.
const HEARTBEATS_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a node may take to greet. It is short, since a node that asks for the cluster's format waits for it.
const GREETING_TIMEOUT: Duration = Duration::from_millis(500);

/// Refuses the heartbeat of a node that cannot read the cluster's format. Such a node is never heard, so it gets no work.
pub(crate) fn admit(beat: &Heartbeat, catalog: &Catalog) -> Result<(), CallError> {
    if beat.build.format < catalog.format {
        let advice = "start this node with the new binary (docs/guides/upgrading.md)";
        return Err(CallError::Failed(format!("Baton {} is too old for this cluster; {advice}", beat.build.release)));
    }
    Ok(())
}

/// The cluster's format as of the head, even if this coordinator is too old to read that head.
pub(crate) async fn cluster_format(context: &Context) -> Result<Format, CallError> {
    match context.replica.head().await {
        Ok(head) if head.version == Version::default() => Err(CallError::NotLeader),
        Ok(head) if head.needs_migration() => require_no_outdated_node(context, &head).await.map(|()| head.format),
        Ok(head) => Ok(head.format),
        Err(CatalogError::TooNew(format)) => Ok(format),
        Err(error) => Err(CallError::Failed(error.to_string())),
    }
}

/// The op that a claim of `head` must include, so that no term works on a format before the previous one. It fails while
/// a node runs that could not follow. A silent node is no obstacle, since [`admit`] keeps it out if it comes back unchanged.
pub(crate) async fn migration(context: &Context, head: &Catalog) -> Result<Option<Op>, CallError> {
    if !head.needs_migration() {
        return Ok(None);
    }
    sleep(HEARTBEATS_TIMEOUT).await;
    require_no_outdated_node(context, head).await?;
    Ok(Some(Op::FinishUpgrade(Format::PREVIOUS)))
}

/// Some releases show their age in their heartbeats, and others already in their greeting.
async fn require_no_outdated_node(context: &Context, catalog: &Catalog) -> Result<(), CallError> {
    let checks = catalog.nodes.values().map(async |node| {
        let is_heard = context.members.lock().beat(&node.name).is_some_and(|it| it.build.format < Format::PREVIOUS);
        let ping = context.transport.call(&node.address, Ping, GREETING_TIMEOUT);
        if is_heard || matches!(ping.await, Err(CallError::Outdated(_))) {
            return Err(CallError::Outdated(node.name.clone()));
        }
        Ok(())
    });
    join_all(checks).await.into_iter().collect()
}

/// Waits until every node has said anew that it reads `format`. An earlier heartbeat, or one that is on its way now, may be
/// from a process that has since been replaced by an old binary.
pub(crate) async fn await_nodes(term: &Term, format: Format) -> Result<(), Refusal> {
    let since = Instant::now() + HEARTBEAT;
    loop {
        let checked = check_nodes(&term.catalog(), &term.members.lock(), format, since);
        if checked.is_ok() || since.elapsed() >= HEARTBEATS_TIMEOUT {
            return checked;
        }
        sleep(TICK).await;
    }
}

/// Whether every registered node is known to read `format`, by a heartbeat after `since`. A silent one may come back with its
/// old binary.
fn check_nodes(catalog: &Catalog, members: &Members, format: Format, since: Instant) -> Result<(), Refusal> {
    let obstacle = |name: &String| match members.beat_after(name, since) {
        Some(beat) if beat.build.format >= format => None,
        Some(beat) => Some(format!("{name} still runs {}", beat.build.release)),
        None => Some(format!("{name} is silent (start it, or run `baton node forget`)")),
    };
    let obstacles: Vec<_> = catalog.nodes.values().filter_map(|node| obstacle(&node.name)).collect();
    if obstacles.is_empty() || format <= catalog.format {
        return Ok(());
    }
    Err(Refusal::Stale(format!("the upgrade cannot be finished yet: {}", obstacles.join("; "))))
}
