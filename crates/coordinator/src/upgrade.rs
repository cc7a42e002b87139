//! Keeps the cluster's format one that every node can read. See docs/guides/upgrading.md.

use crate::{
    members::Members,
    term::{TICK, Term},
};
use baton_catalog::{Catalog, CatalogError, Refusal, Replica, Role};
use baton_types::{Format, Version};
use baton_wire::{CallError, HEARTBEAT, Heartbeat};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long the end of an upgrade waits for a new heartbeat from every node.
const HEARTBEATS_TIMEOUT: Duration = Duration::from_secs(3);

/// Refuses the heartbeat of a node that cannot read the cluster's format. Such a node is never heard, so it gets no work.
pub(crate) fn admit(beat: &Heartbeat, catalog: &Catalog) -> Result<(), CallError> {
    if beat.build.format < catalog.format {
        return Err(CallError::Failed(format!("Baton {} is too old for this cluster", beat.build.release)));
    }
    Ok(())
}

/// The cluster's format as of the head, even if this coordinator is too old to read that head.
pub(crate) async fn cluster_format(replica: &Replica) -> Result<Format, CallError> {
    match replica.head().await {
        Ok(head) if head.version == Version::default() => Err(CallError::NotLeader),
        Ok(head) => Ok(head.format),
        Err(CatalogError::TooNew(format)) => Ok(format),
        Err(error) => Err(CallError::Failed(error.to_string())),
    }
}

/// Whether there are nodes of this role, and each has said in its last heartbeat that it reads `format`.
pub(crate) fn runs_release(catalog: &Catalog, members: &Members, role: Role, format: Format) -> bool {
    let mut nodes = catalog.nodes.values().filter(|node| node.role == role).peekable();
    nodes.peek().is_some() && nodes.all(|node| members.beat(&node.name).is_some_and(|beat| beat.build.format >= format))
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
