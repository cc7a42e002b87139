//! Keeps the cluster's format one that every node can read. See docs/guides/upgrading.md.

use crate::members::Members;
use baton_catalog::{Catalog, CatalogError, Refusal, Replica};
use baton_types::{Format, Version};
use baton_wire::{CallError, Heartbeat};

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

/// Whether every registered node is known to read `format`. A silent one may come back with its old binary.
pub(crate) fn check_nodes(catalog: &Catalog, members: &Members, format: Format) -> Result<(), Refusal> {
    let obstacle = |name: &String| match members.beat(name) {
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
