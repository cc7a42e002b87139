//! The routes for the cluster's status, draining and forgetting nodes, and finishing an upgrade, and the status as
//! Prometheus gauges.

use super::{
    guard::{Admin, Operator},
    message::{Name, Reply},
    tables,
};
use crate::{ApiError, Code, Service};
use axum::http::Method;
use baton_catalog::{Catalog, LogPartition, Op, Table, Tail, Tombstone};
use baton_types::{Env, Format, Interval, Millis, NodeId, SystemEnv, time};
use baton_wire::{Ingestion, JobStatus, NodeState, NodeStatus, Status, TableStatus};
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);
/// A table is said to be rejecting for this long after it rejected an event, which outlasts the pauses of a slow stream.
const REJECTING_WINDOW: Millis = 5 * time::MINUTE;

/// Asks the leading coordinator for the status. If that fails, the error includes the problems that the broker knows
/// of.
pub async fn leader_status(service: &Service) -> Result<Status, ApiError> {
    let error = match service.broker.status().await {
        Ok(status) => return Ok(status),
        Err(error) => error,
    };
    let problems = service.broker.problems().await;
    if problems.is_empty() {
        return Err(Code::Unavailable.because(format!("{error}; check that a coordinator runs, and read its log")));
    }
    Err(Code::Unavailable.because(format!("{error}: {}", problems.join("; "))))
}

pub async fn status(Operator(by): Operator) -> Reply {
    describe(&by.service).await
}

async fn describe(service: &Service) -> Reply {
    let status = leader_status(service).await?;
    let catalog = service.broker.head_for_operator().await?;
    let reported = |table: &Table| status.tables.iter().find(|reported| reported.id == table.id);
    // A coordinator that has stopped may have had the same address.
    let at_address = status.nodes.iter().filter(|it| Some(&it.node.address) == catalog.leader.as_ref());
    let leader = at_address.min_by_key(|it| matches!(it.state, NodeState::Away | NodeState::Lost)).map(|it| &it.node);
    Ok(json!({
        "version": catalog.version,
        "settled": status.settled && catalog.tables.values().all(|table| reported(table).is_some()),
        "leader": leader.map(|node| &node.name),
        "epoch": catalog.epoch,
        "format": catalog.format,
        "time_zone_rules": baton_types::ZoneRules::of(catalog.format).name(),
        "upgrading": catalog.is_restatement_due || status.nodes.iter().flat_map(|it| &it.build).any(|build| build.format > catalog.format),
        "problems": status.problems,
        "nodes": status.nodes.iter().map(node).collect::<Value>(),
        "tables": catalog.tables.values().map(|it| table(&catalog, it, reported(it))).collect::<Value>(),
        "jobs": status.jobs.iter().map(|it| job(&catalog, it)).collect::<Value>(),
    })
    .into())
}

fn node(NodeStatus { node, state, segments, bytes, problem, build, restarted, .. }: &NodeStatus) -> Value {
    json!({
        "name": node.name, "role": node.role, "state": state, "address": node.address, "zone": node.zone,
        "segments": segments, "bytes": bytes, "problem": problem, "release": build.as_ref().map(|build| &build.release),
        "restarted": restarted.map(time::format),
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
            Some(Ingestion::Slowed(reason) | Ingestion::Full(reason)) => ("slowed", Some(reason.clone())),
            Some(Ingestion::Stopped { reason, resume, .. }) => {
                let command = format!("baton table skip {} {id}", table.spec.name);
                ("stopped", Some(format!("{reason}; `{command}` reads on from offset {resume}")))
            }
        };
        let (topic, topic_partition) = match tail.log_partition(&table.spec, id) {
            LogPartition::Builtin => (None, None),
            LogPartition::Kafka { topic, partition } => (Some(topic), Some(partition)),
        };
        json!({
            "partition": id, "topic": topic, "topic_partition": topic_partition, "state": state, "reason": reason, "lag": report.and_then(|report| report.lag),
            "leader": name(tail.leader), "follower": name(tail.follower), "offsets": tables::progress(tail),
            "unverified_at": tail.unverified_at.map(time::format),
        })
    });
    // The table's lag is unknown if any partition's is, or if the topic's partitions have not been found yet.
    let lag = reports.iter().map(|report| report.lag).sum::<Option<u64>>().filter(|_| !reports.is_empty());
    let mut unread_fields = std::collections::BTreeMap::<&str, u64>::new();
    for (name, count) in reports.iter().flat_map(|report| &report.unread_fields) {
        *unread_fields.entry(name).or_default() += count;
    }
    json!({
        "name": table.spec.name,
        "segments": table.timeline.len(),
        "rows": table.stored_rows(),
        "bytes": table.timeline.bytes(),
        "local_bytes": table.timeline.local_bytes(),
        "deep_bytes": table.deep_bytes(),
        "cold_before": horizon(table.expiry.local_from),
        "lag": lag,
        "rejected": table.rejected,
        "replayable": table.replayable(),
        "last_rejected": table.last_rejected_at().map(time::format),
        "rejecting": table.last_rejected_at().is_some_and(|at| SystemEnv.now() - at < REJECTING_WINDOW),
        "filtered": table.filtered,
        "too_old": table.too_old,
        "duplicates": table.duplicates,
        "unread_fields": unread_fields,
        "expired_before": horizon(table.expiry.visible_from),
        "deleted_before": horizon(table.expiry.kept_from),
        "closed_before": horizon(table.closing.end()),
        "rolled_up_before": horizon(table.closing.due_before),
        "sampled": sampled_times(table),
        "under_replicated": status.map_or(0, |status| status.under_replicated),
        "jobs_due": status.map_or(0, |status| status.jobs_due),
        "loads": table.loads.len(),
        // An earlier release accepted such a condition.
        "problem": status.and_then(|status| status.problem.clone()).or_else(|| Some(table.spec.check_where_with_key().err()?.0)),
        "partitions": partitions.collect::<Value>(),
        "masks": table.tombstones.iter().map(|it| tombstone(it)).collect::<Value>(),
    })
}

/// Lists the retained intervals for which the table has only a sample of the rows.
fn sampled_times(table: &Table) -> Vec<Value> {
    let mut listed = Vec::new();
    for (sampled, time) in table.sampled_times() {
        let entry = |interval: Interval| json!({"interval": interval.to_string(), "one_in": sampled.one_in});
        listed.extend(time.intersect(&table.retained().into()).iter().map(entry));
    }
    listed
}

/// Formats the time before which rows have expired, gone cold or been rolled up, or gives `None` if none have.
pub(super) fn horizon(before: Millis) -> Option<String> {
    (before > Interval::ALL.from).then(|| time::format(before))
}

fn tombstone(tombstone: &Tombstone) -> Value {
    json!({
        "version": tombstone.version, "at": time::format(tombstone.at), "interval": tombstone.interval.to_string(),
        "cause": tombstone.cause.name(), "restorable": tombstone.is_restorable(),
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

/// POST starts draining a node, and DELETE lets the node take work again.
pub async fn drain(Admin(by): Admin, method: Method, name: Name) -> Reply {
    let node = find(&by.service, &name).await?.id;
    by.commit(&format!("{method} of the drain of {}", name.0), Op::Drain { node, draining: method == Method::POST })
        .await
}

pub async fn forget(Operator(by): Operator, name: Name) -> Reply {
    let id = find(&by.service, &name).await?.id;
    by.commit(&format!("forgetting {}", name.0), Op::Forget(id)).await
}

/// Raises the cluster's format to the newest that any of its nodes reads. The coordinator refuses unless all do.
pub async fn finish_upgrade(Admin(by): Admin) -> Reply {
    let nodes = leader_status(&by.service).await?.nodes;
    let newest = nodes.iter().flat_map(|node| &node.build).map(|build| build.format).fold(Format::NEWEST, Ord::max);
    by.confirm_rights().await?;
    super::table_file::check_restatements(&by).await?;
    by.service.broker.propose(Op::FinishUpgrade(newest)).await?;
    super::table_file::restate_summaries(&by).await?;
    // Only this commit has the request's receipt, which would otherwise take the place of an error above.
    by.commit("finishing the upgrade", Op::SummariesRestated).await
}

/// Renders the status as Prometheus gauges. They are made anew for each scrape, so that no gauge outlives its table or
/// node.
pub async fn gauges(service: Arc<Service>) -> String {
    let status = timeout(SCRAPE_TIMEOUT, describe(&service)).await.ok().and_then(Result::ok).map(|status| status.0);
    let mut text = String::new();
    let mut gauge = |name: &str, samples: Vec<(String, u64)>| {
        text += &format!("# TYPE baton_{name} gauge\n");
        text.extend(samples.iter().map(|(labels, value)| format!("baton_{name}{{{labels}}} {value}\n")));
    };
    gauge("leader_reachable", vec![(String::new(), status.as_ref().map_or(0, |_| 1))]);
    let Some(status) = status else { return text };
    let list = |of: &Value, name: &str| of[name].as_array().cloned().unwrap_or_default();
    let (tables, nodes) = (list(&status, "tables"), list(&status, "nodes"));
    gauge("cluster_problems", vec![(String::new(), list(&status, "problems").len() as u64)]);
    let per_table = |value: &dyn Fn(&Value) -> u64| {
        tables.iter().map(|table| (format!("table={}", table["name"]), value(table))).collect()
    };
    for field in [
        "segments",
        "rows",
        "bytes",
        "local_bytes",
        "deep_bytes",
        "rejected",
        "filtered",
        "too_old",
        "duplicates",
        "under_replicated",
        "jobs_due",
    ] {
        gauge(&format!("table_{field}"), per_table(&|table| table[field].as_u64().unwrap_or(0)));
    }
    let lag = |table: &Value| Some((format!("table={}", table["name"]), table["lag"].as_u64()?));
    gauge("table_lag", tables.iter().filter_map(lag).collect());
    gauge("table_lag_unknown", per_table(&|table| u64::from(table["lag"].is_null())));
    gauge("table_problem", per_table(&|table| u64::from(!table["problem"].is_null())));
    for state in ["slowed", "stopped"] {
        let count = |table: &Value| list(table, "partitions").iter().filter(|it| it["state"] == state).count() as u64;
        gauge(&format!("table_partitions_{state}"), per_table(&count));
    }
    let catalog = service.broker.newest();
    let unsaved = |table: &Value| {
        let stored = catalog.table(table["name"].as_str()?)?;
        let waited = |(tail, partition): (&Arc<Tail>, Value)| {
            // Events may be waiting unless the lag is known to be zero.
            (partition["lag"] != 0).then(|| match tail.entries.last() {
                Some(last) => (SystemEnv.now() - last.at).max(0) as u64 / 1_000,
                // A tail that has been handed off no longer says when it was saved.
                None => service.broker.time_behind(&catalog, stored).as_secs(),
            })
        };
        stored.tails.iter().zip(list(table, "partitions")).filter_map(waited).max()
    };
    gauge("table_unsaved_seconds", per_table(&|table| unsaved(table).unwrap_or(0)));
    let labels = |node: &Value| format!("node={},role={},state={}", node["name"], node["role"], node["state"]);
    gauge("node_state", nodes.iter().map(|node| (labels(node), 1)).collect());
    let troubled = nodes.iter().filter(|node| !node["problem"].is_null());
    gauge("node_problem", troubled.map(|node| (labels(node), 1)).collect());
    text
}
