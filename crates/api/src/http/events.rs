//! Appends events to the built-in log. Events are not validated here: the ingester rejects the bad ones, by offset.

use super::{
    guard::TableWriter,
    idempotency::request_key,
    message::{self, Options, Reply},
};
use crate::Code;
use axum::{body::Body, http::HeaderMap};
use baton_types::{Env, Partition, SystemEnv};
use serde::Deserialize;
use serde_json::json;

const MAX_BODY_BYTES: usize = 32 << 20;
/// An append is in memory as its body, as a list of events, packed, and as a message to the log.
const BODY_COPIES: u64 = 4;
const MAX_EVENTS: usize = 500_000;
const MAX_PRODUCER_BYTES: usize = 128;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Target {
    partition: Option<u32>,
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
    let Some(count) = table.spec.source.builtin_partitions() else {
        return refuse(format!("table {name} reads from Kafka; produce to its topic {} instead", table.spec.topic()));
    };
    let once = match (target.producer, target.sequence, target.partition) {
        (None, None, partition) => match (request_key(&headers, &by)?, partition) {
            (None, _) => None,
            // The log deduplicates by producer and sequence, so an idempotency key becomes a producer that appends
            // once.
            (Some(key), Some(_)) => Some((format!("key-{:032x}", u128::from_le_bytes(key.0)), 0)),
            (Some(_), None) => {
                return refuse("give a partition with an Idempotency-Key, since each has its own keys".into());
            }
        },
        (Some(id), Some(sequence), Some(_)) if (1..=MAX_PRODUCER_BYTES).contains(&id.len()) => Some((id, sequence)),
        _ => {
            return refuse(format!("give producer (1 to {MAX_PRODUCER_BYTES} bytes), sequence and partition together"));
        }
    };
    let partition = target.partition.unwrap_or_else(|| SystemEnv.random() as u32 % count);
    if partition >= count {
        return refuse(format!("partition: table {name} has partitions 0 to {}, not {partition}", count - 1));
    }
    let (body, _memory) = message::read_within(&by.service.broker.uploads, BODY_COPIES, body, MAX_BODY_BYTES).await?;
    let lines = body.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).filter(|line| !line.is_empty());
    let events: Vec<_> = lines.take(MAX_EVENTS + 1).map(|line| body.slice_ref(line)).collect();
    if events.len() > MAX_EVENTS {
        return Err(Code::TooLarge.because(format!("send at most {MAX_EVENTS} events at once")));
    }
    let offsets = by.service.log.append(table.id, Partition(partition), once, events).await?;
    Ok(json!({"partition": partition, "from": offsets.start, "to": offsets.end}).into())
}
