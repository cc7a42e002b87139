//! The state of the cluster, and its nodes.

use super::{
    Shared,
    message::{self, Name, Reply},
    tables,
};
use crate::{ApiError, Code, Service};
use axum::http::Method;
use baton_catalog::{Catalog, Cause, Mask, Op, Table};
use baton_types::{NodeId, time};
use baton_wire::{Ingestion, JobStatus, NodeState, NodeStatus, Status, TableStatus};
use serde_json::{Value, json};

pub async fn leader_status(service: &Service) -> Result<Status, ApiError> {
    let silent = |error| Code::Unavailable.because(format!("{error}; check that a coordinator runs, and read its log"));
    service.broker.status().await.map_err(silent)
}

pub async fn status(service: Shared) -> Reply {
    let status = leader_status(&service).await?;
    let catalog = service.broker.head().await?;
    let reported = |table: &Table| status.tables.iter().find(|reported| reported.id == table.id);
    let leader = catalog.nodes.values().find(|node| Some(&node.address) == catalog.leader.as_ref());
    Ok(json!({
        "version": catalog.version,
        "settled": status.settled && catalog.tables.values().all(|table| reported(table).is_some()),
        "leader": leader.map(|node| &node.name),
        "epoch": catalog.epoch,
        "nodes": status.nodes.iter().map(node).collect::<Value>(),
        "tables": catalog.tables.values().map(|it| table(&catalog, it, reported(it))).collect::<Value>(),
        "jobs": status.jobs.iter().map(|it| job(&catalog, it)).collect::<Value>(),
    })
    .into())
}

fn node(NodeStatus { node, state, parts, bytes, problem, .. }: &NodeStatus) -> Value {
    json!({
        "name": node.name, "role": node.role, "state": state, "address": node.address, "zone": node.zone,
        "segments": parts, "bytes": bytes, "problem": problem,
    })
}

fn table(catalog: &Catalog, table: &Table, status: Option<&TableStatus>) -> Value {
    let reports = status.map_or(&[][..], |status| &status.partitions);
    let name = |node: Option<NodeId>| Some(&catalog.nodes.get(&node?)?.name);
    let partitions = table.partitions().map(|(id, tail)| {
        let report = reports.iter().find(|report| report.partition == id);
        let (state, reason) = match report.map(|report| &report.state) {
            None | Some(Ingestion::Following) => ("starting", None),
            Some(Ingestion::Reading) => ("reading", None),
            Some(Ingestion::Slowed(reason) | Ingestion::Full(reason)) => ("slowed", Some(reason)),
            Some(Ingestion::Stopped { reason, .. }) => ("stopped", Some(reason)),
        };
        json!({
            "partition": id, "state": state, "reason": reason, "lag": report.map(|report| report.lag),
            "leader": name(tail.leader), "follower": name(tail.follower), "offsets": tables::progress(tail),
        })
    });
    json!({
        "name": table.spec.name,
        "segments": table.timeline.len(),
        "rows": table.timeline.rows(),
        "bytes": table.timeline.bytes(),
        "lag": reports.iter().map(|report| report.lag).sum::<u64>(),
        "rejected": table.rejected,
        "under_replicated": status.map_or(0, |status| status.under_replicated),
        "jobs_due": status.map_or(0, |status| status.jobs_due),
        "loads": table.loads.len(),
        "problem": status.and_then(|status| status.problem.as_ref()),
        "partitions": partitions.collect::<Value>(),
        "masks": table.masks.iter().map(|it| mask(it)).collect::<Value>(),
    })
}

fn mask(mask: &Mask) -> Value {
    json!({
        "version": mask.version, "at": time::format(mask.at), "interval": mask.interval.to_string(),
        "cause": if mask.cause == Cause::Deleted { "delete" } else { "replace" }, "restorable": mask.is_restorable(),
    })
}

fn job(catalog: &Catalog, job: &JobStatus) -> Value {
    json!({
        "table": catalog.tables.get(&job.table).map(|table| &table.spec.name), "kind": job.kind,
        "interval": job.interval.to_string(), "node": job.node, "rows": job.rows,
        "started": time::format(job.started), "ended": job.ended.map(time::format), "error": job.error,
    })
}

async fn find(service: &Service, Name(name): &Name) -> Result<NodeStatus, ApiError> {
    let found = leader_status(service).await?.nodes.into_iter().find(|it| it.node.name == *name);
    found.ok_or_else(|| Code::NotFound.because(format!("there is no node {name:?}; `baton status` lists them")))
}

/// POST starts it, and DELETE ends it.
pub async fn drain(service: Shared, method: Method, name: Name) -> Reply {
    let node = find(&service, &name).await?.id;
    message::commit(&service, Op::Drain { node, draining: method == Method::POST }).await
}

pub async fn forget(service: Shared, name: Name) -> Reply {
    let NodeStatus { id, state, .. } = find(&service, &name).await?;
    if matches!(state, NodeState::Up | NodeState::CatchingUp) {
        return Err(Code::Conflict.because(format!("{} is running and would join again; stop it first", name.0)));
    }
    message::commit(&service, Op::Forget(id)).await
}
