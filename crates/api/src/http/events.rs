//! Appends events to the built-in log. Events are not validated here: the ingester rejects the bad ones, by offset.

use super::{
    guard::{Known, TableWriter},
    idempotency::{bare_key, request_key},
    message::{self, Options, Reply},
};
use crate::{ApiError, Code, Service};
use axum::{body::Body, http::HeaderMap};
use baton_catalog::{LogIdentity, Op, RequestKey, Table, TableOp};
use baton_log::{AppendOptions, LogError, RoutedRecords};
use baton_types::{Env, EnvExt, Format, Millis, Offset, Offsets, Partition, SystemEnv, TableId, time};
use baton_wire::{AppendSender, RoutedReply};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::Deserialize;
use serde_json::json;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const MAX_BODY_BYTES: usize = 32 << 20;
/// An append is in memory as its body, as a list of events, packed, and as a message to the log.
const BODY_COPIES: u64 = 4;
const MAX_EVENTS: usize = 500_000;
const MAX_PRODUCER_BYTES: usize = 128;
/// An append takes a second attempt after a restart of the log, and one more for each checkpoint that was then on its way.
const MAX_ATTEMPTS: usize = 6;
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
    by.caller.catalog.require_own_rows(&table).map_err(baton_wire::CallError::from)?;
    let (name, refuse) = (&table.spec.name, |why: String| Err(Code::BadRequest.because(why)));
    let mut refusal = (table.spec.source.kafka.is_some())
        .then(|| format!("table {name} reads from Kafka; produce to its topic {} instead", table.spec.topic()));
    let count = table.builtin_partitions().unwrap_or(0);
    let is_named = target.producer.is_some() || bare_key(&headers)?.is_some();
    let is_routed = target.partition.is_none() && (is_named || table.spec.dedupe.is_some());
    let with_producer =
        if is_routed && table.spec.dedupe.is_some() { " and sequence" } else { ", sequence and partition" };
    let incomplete = || format!("give producer (1 to {MAX_PRODUCER_BYTES} bytes){with_producer} together");
    if is_routed && table.spec.dedupe.is_none() {
        refusal.get_or_insert_with(|| match target.producer {
            Some(_) => incomplete(),
            None => "give a partition with an Idempotency-Key, since each has its own keys".into(),
        });
    }
    if let Some(why) = refusal.clone() {
        // An append may have been made before the table moved to Kafka, or lost its `dedupe`. Only the log can tell.
        let may_have_been_routed = count > 0 && by.caller.catalog.format >= Format::V0_4;
        if !is_named || !target.partition.map_or(may_have_been_routed, |partition| partition < count) {
            return refuse(why);
        }
    }
    let producer_of = |key: RequestKey| format!("key-{:032x}", u128::from_le_bytes(key.0));
    let own_producer = if target.producer.is_none() { bare_key(&headers)?.map(producer_of) } else { None };
    let names_producer = target.producer.is_some();
    let once = match (target.producer, target.sequence) {
        // The log deduplicates by producer and sequence, so an idempotency key becomes a producer that appends once.
        (None, None) => request_key(&headers, &by)?.map(|key| (producer_of(key), 0)),
        (Some(id), Some(sequence)) if (1..=MAX_PRODUCER_BYTES).contains(&id.len()) => Some((id, sequence)),
        _ => return refuse(incomplete()),
    };
    let partition = target.partition.unwrap_or_else(|| any_partition(&table, count));
    if partition >= count {
        return refuse(format!("partition: table {name} has partitions 0 to {}, not {partition}", count - 1));
    }
    let (body, _memory) = message::read_upload(&by, BODY_COPIES, body, MAX_BODY_BYTES).await?;
    let (mut start, ends) = (0, memchr::memchr_iter(b'\n', &body).chain([body.len()]));
    let lines = ends.map(|end| &body[std::mem::replace(&mut start, end + 1)..end]);
    let lines = lines.map(<[u8]>::trim_ascii).filter(|line| !line.is_empty());
    let events: Vec<_> = lines.take(MAX_EVENTS + 1).map(|line| body.slice_ref(line)).collect();
    if events.len() > MAX_EVENTS {
        return Err(Code::TooLarge.because(format!("send at most {MAX_EVENTS} events at once")));
    }
    let (user, user_mark) = (Some(by.caller.name_in_log()), by.caller.mark_in_log());
    // With a refusal, the log only answers repeats.
    let in_saved_run = by.caller.catalog.format >= Format::V0_4 && refusal.is_none();
    let sender = (by.caller.catalog.format >= Format::V0_4_1).then(|| AppendSender {
        clock: SystemEnv.now(),
        names_producer,
        log_time: by.caller.catalog.log_time(),
    });
    let options = AppendOptions { once, user, user_mark, own_producer, saved: None, in_saved_run, refusal, sender };
    refuse_key_of_former_table(&by, &table, target.partition, &options, &events).await?;
    let untimed = (table.spec.dedupe.is_some() && sender.is_some_and(|it| it.log_time.is_none())).then_some(table.id);
    let note_time =
        || untimed.into_iter().for_each(|table| _ = tokio::spawn(record_log_time(by.service.clone(), table)));
    if is_routed {
        let (ranges, logged_at) = send_routed(&by.service, table, options, events.into()).await?;
        note_time();
        return Ok(describe_routed(ranges, logged_at).into());
    }
    let offsets = send(&by.service, table, Partition(partition), options, &events).await?;
    note_time();
    Ok(describe((Partition(partition), offsets)).into())
}

fn describe((partition, offsets): (Partition, Offsets)) -> serde_json::Value {
    json!({"partition": partition, "from": offsets.start, "to": offsets.end})
}

fn describe_routed(ranges: Vec<(Partition, Offsets)>, logged_at: Millis) -> serde_json::Value {
    let ranges: Vec<_> = ranges.into_iter().map(describe).collect();
    json!({"partitions": ranges, "logged_at": (logged_at > 0).then(|| time::format(logged_at))})
}

/// Refuses a key that a dropped table of this name has taken. It may be a late copy, or a job that fills the new table, so
/// neither a second append nor the first reply is safe. A producer, unlike a key, may start again for the new table.
async fn refuse_key_of_former_table(
    by: &Known,
    table: &Table,
    partition: Option<u32>,
    options: &AppendOptions,
    events: &[Bytes],
) -> Result<(), ApiError> {
    for former in by.caller.catalog.former_tables(table).filter(|_| options.own_producer.is_some()) {
        let only_repeats = AppendOptions { in_saved_run: false, refusal: Some("it is new".into()), ..options.clone() };
        let log = &by.service.log;
        let was_taken = match partition {
            None => {
                let reply = log.append_routed(former.id, former.partitions, only_repeats, Vec::new()).await?;
                matches!(reply, RoutedReply::Appended { .. })
            }
            Some(partition) => match log.append(former.id, Partition(partition), only_repeats, events).await {
                Err(LogError::Invalid(_)) => false,
                offsets => offsets.map(|_| true)?,
            },
        };
        if was_taken {
            return Err(Code::Conflict.because(
                "this Idempotency-Key was used for a table of this name that has been dropped, so nothing was appended; \
                 give the new table's events a new key",
            ));
        }
    }
    Ok(())
}

/// What the log must go on from to take a partition's appends.
fn saved_in_log(table: &Table, partition: Partition) -> Result<Option<(LogIdentity, Offset)>, ApiError> {
    let tail = &table.tails[partition.0 as usize];
    // The log's own check goes by the run that was recorded last, and the partition's reader may have seen a later one.
    // After any other loss the log would keep the events, but no query would count them until the skip.
    if tail.stop.is_some() {
        return Err(Code::Unavailable.because(format!(
            "partition {partition} has stopped, and takes no appends; see `baton status` and run `baton table skip`"
        )));
    }
    Ok(tail.saved_in_log())
}

/// Has the catalog note the log's time, which it otherwise learns only when the log has restarted. After a failure, the next
/// append tries again.
async fn record_log_time(service: Arc<Service>, table: TableId) {
    static RECORDING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let Ok(_alone) = RECORDING.try_lock() else { return };
    let sender = Some(AppendSender { clock: SystemEnv.now(), names_producer: false, log_time: None });
    // This names no saved run, so the log replies with its own. The table knows of a run already, and takes only the clocks from that.
    let options = AppendOptions { in_saved_run: true, sender, ..AppendOptions::default() };
    if let Err(LogError::NewRun(run)) = service.log.append(table, Partition(0), options, &[]).await {
        _ = service.broker.propose(Op::Table(table, TableOp::RecordRun(run))).await;
    }
}

/// Sends the events to the log, once the catalog has recorded the run of the log that is to take them.
async fn send(
    service: &Service,
    mut table: Arc<Table>,
    partition: Partition,
    options: AppendOptions,
    events: &[Bytes],
) -> Result<Offsets, ApiError> {
    if options.refusal.is_none() && table.tails[partition.0 as usize].is_unidentified() {
        table = identify(service, &table).await?;
    }
    for _ in 0..MAX_ATTEMPTS {
        let options = AppendOptions { saved: saved_in_log(&table, partition)?, ..options.clone() };
        let _under_way = service.broker.note_append(table.id);
        match service.log.append(table.id, partition, options, events).await {
            Err(LogError::NewRun(run)) => table = commit(service, &table, TableOp::RecordRun(run)).await?,
            appended => return Ok(appended?),
        }
    }
    Err(Code::Unavailable.because("the built-in log has restarted, and nothing was appended; send the events again"))
}

/// As [`send`], but each event goes to the partition that its id belongs to.
async fn send_routed(
    service: &Service,
    mut table: Arc<Table>,
    options: AppendOptions,
    events: Arc<[Bytes]>,
) -> Result<(Vec<(Partition, Offsets)>, Millis), ApiError> {
    if options.refusal.is_none() {
        table = identify(service, &table).await?;
    }
    for _ in 0..MAX_ATTEMPTS {
        let (partitions, mut parts) = (table.builtin_partitions().unwrap_or(0), Vec::new());
        if options.refusal.is_none() {
            let Some(window) = &table.tails[0].ids else { break };
            let (spec, by, events) = (table.spec.clone(), (window.key, window.routing), events.clone());
            let routed = SystemEnv.compute(move || baton_decode::route(&spec, by, partitions, &events)).await;
            for (partition, records) in routed.map_err(|error| Code::BadRequest.because(error.0))? {
                parts.push(RoutedRecords { partition, saved: saved_in_log(&table, partition)?, records });
            }
        }
        let _under_way = service.broker.note_append(table.id);
        match service.log.append_routed(table.id, partitions, options.clone(), parts).await? {
            RoutedReply::Appended { ranges, logged_at } => return Ok((ranges, logged_at)),
            RoutedReply::Refused(why) => return Err(LogError::Invalid(why).into()),
            RoutedReply::NewRuns(runs) => {
                try_join_all(runs.into_iter().map(|run| commit(service, &table, TableOp::RecordRun(run)))).await?;
            }
            RoutedReply::MorePartitions => {}
        }
        table = newest(service, &table).await?;
    }
    Err(Code::Unavailable.because("the table or its log has changed, and nothing was appended; send the events again"))
}

/// A random one of the table's `count` partitions, and one that has not stopped if there is any. A table with a key
/// gets the first, so that its changes are saved in the order in which they were sent.
fn any_partition(table: &Table, count: u32) -> u32 {
    if table.spec.has_key() {
        return 0;
    }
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
    commit(service, table, TableOp::Identify { partitions, log }).await
}

/// Returns the table as it is after the commit.
async fn commit(service: &Service, table: &Table, op: TableOp) -> Result<Arc<Table>, ApiError> {
    service.broker.propose(Op::Table(table.id, op)).await.map_err(|error| {
        Code::Unavailable.because(format!("nothing was appended, since the log's start cannot be recorded: {error}"))
    })?;
    newest(service, table).await
}

async fn newest(service: &Service, table: &Table) -> Result<Arc<Table>, ApiError> {
    let head = service.broker.head().await?;
    head.tables.get(&table.id).cloned().ok_or_else(|| Code::NotFound.because("the table has been dropped"))
}
