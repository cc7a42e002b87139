//! Appends events to the built-in log. Events are not validated here: the ingester rejects the bad ones, by offset.

use super::{
    guard::TableWriter,
    idempotency::{bare_key, request_key},
    message::{self, Options, Reply},
};
use crate::{ApiError, Code, Service};
use axum::{body::Body, http::HeaderMap};
use baton_catalog::{Op, RequestKey, Table, TableOp};
use baton_log::AppendOptions;
use baton_types::{Env, Partition, SystemEnv};
use serde::Deserialize;
use serde_json::json;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const MAX_BODY_BYTES: usize = 32 << 20;
/// An append is in memory as its body, as a list of events, packed, and as a message to the log.
const BODY_COPIES: u64 = 4;
const MAX_EVENTS: usize = 500_000;
const MAX_PRODUCER_BYTES: usize = 128;
/// How long the creation or update of a table waits for the log, which it can do without.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Target {
    partition: Option<u32>,
    // With `sequence`, this keeps a repeated append from counting twice. The gain was not measured. It is off because
    // only the client can tell a repeat from new events. Give both whenever an append may be sent again. See
    // journal/idempotency.md.
    producer: Option<String>,
    sequence: Option<u64>,
}

pub async fn append(
    TableWriter { by, table, .. }: TableWriter,
    Options(target): Options<Target>,
    headers: HeaderMap,
    body: Body,
) -> Reply {
    let (name, refuse) = (&table.spec.name, |why: String| Err(Code::BadRequest.because(why)));
    let refusal = (table.spec.source.kafka.is_some())
        .then(|| format!("table {name} reads from Kafka; produce to its topic {} instead", table.spec.topic()));
    let count = table.builtin_partitions().unwrap_or(0);
    if let Some(why) = refusal.clone() {
        // An append may have been made before the table moved to Kafka. Only the log can tell.
        let is_named = target.producer.is_some() || bare_key(&headers)?.is_some();
        if !is_named || target.partition.is_none_or(|partition| partition >= count) {
            return refuse(why);
        }
    }
    let producer_of = |key: RequestKey| format!("key-{:032x}", u128::from_le_bytes(key.0));
    let own_producer = if target.producer.is_none() { bare_key(&headers)?.map(producer_of) } else { None };
    let once = match (target.producer, target.sequence, target.partition) {
        (None, None, partition) => match (request_key(&headers, &by)?, partition) {
            (None, _) => None,
            // The log deduplicates by producer and sequence, so an idempotency key becomes a producer that appends
            // once.
            (Some(key), Some(_)) => Some((producer_of(key), 0)),
            (Some(_), None) => {
                return refuse("give a partition with an Idempotency-Key, since each has its own keys".into());
            }
        },
        (Some(id), Some(sequence), Some(_)) if (1..=MAX_PRODUCER_BYTES).contains(&id.len()) => Some((id, sequence)),
        _ => {
            return refuse(format!("give producer (1 to {MAX_PRODUCER_BYTES} bytes), sequence and partition together"));
        }
    };
    let partition = target.partition.unwrap_or_else(|| any_partition(&table, count));
    if partition >= count {
        return refuse(format!("partition: table {name} has partitions 0 to {}, not {partition}", count - 1));
    }
    let (body, _memory) = message::read_upload(&by, BODY_COPIES, body, MAX_BODY_BYTES).await?;
    let lines = body.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).filter(|line| !line.is_empty());
    let events: Vec<_> = lines.take(MAX_EVENTS + 1).map(|line| body.slice_ref(line)).collect();
    if events.len() > MAX_EVENTS {
        return Err(Code::TooLarge.because(format!("send at most {MAX_EVENTS} events at once")));
    }
    let (user, user_mark) = (Some(by.caller.name_in_log()), by.caller.mark_in_log());
    let mut options = AppendOptions { once, user, user_mark, own_producer, saved: None, refusal };
    let is_unidentified = options.refusal.is_none() && table.tails[partition as usize].is_unidentified();
    let identified = if is_unidentified { identify(&by.service, &table).await? } else { table.clone() };
    let tail = &identified.tails[partition as usize];
    // The log's own check goes by the last checkpoint, and the partition's reader may have seen a later run of it.
    if tail.has_stopped_for_divergence() {
        return Err(Code::Unavailable.because(format!(
            "partition {partition} has stopped, and takes no appends; see `baton status` and run `baton table skip`"
        )));
    }
    options.saved = tail.log.map(|log| (log, tail.log_offset(tail.saved)));
    by.service.broker.note_append(table.id);
    let offsets = by.service.log.append(table.id, Partition(partition), options, events).await?;
    Ok(json!({"partition": partition, "from": offsets.start, "to": offsets.end}).into())
}

/// A random one of the table's `count` partitions, and one that has not stopped if there is any.
fn any_partition(table: &Table, count: u32) -> u32 {
    let first = SystemEnv.random() as u32 % count;
    (first..count).chain(0..first).find(|number| table.tails[*number as usize].stop.is_none()).unwrap_or(first)
}

/// Tries to [`identify`] a table's new partitions at once, so that their first appends need no coordinator.
pub async fn prepare(service: &Service, name: &str) {
    let attempt = async {
        let head = service.broker.head().await.ok()?;
        let table = head.table(name).filter(|table| table.spec.source.builtin_partitions().is_some())?;
        identify(service, table).await.ok()
    };
    _ = timeout(PREPARE_TIMEOUT, attempt).await;
}

/// Commits which log a table's partitions belong to, and returns the table as it is then. No append is acknowledged before
/// that, since the loss of its disk or its file could not be told from a partition that never had an event.
async fn identify(service: &Service, table: &Arc<Table>) -> Result<Arc<Table>, ApiError> {
    let unidentified = table.partitions().filter(|(_, tail)| tail.is_unidentified());
    let partitions: Vec<_> = unidentified.map(|(partition, _)| partition).collect();
    if partitions.is_empty() {
        return Ok(table.clone());
    }
    let log = service.log.builtin_identity().await?;
    service.broker.propose(Op::Table(table.id, TableOp::Identify { partitions, log })).await?;
    let head = service.broker.head().await?;
    head.tables.get(&table.id).cloned().ok_or_else(|| Code::NotFound.because("the table has been dropped"))
}
