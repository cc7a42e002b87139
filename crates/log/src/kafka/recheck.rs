//! Reads a range of a partition again to compare its digest, slowly enough not to hold up new events.

use super::{cluster::run_blocking, probe::Probe, topic::Topic};
use crate::{LogError, divergence::Replay};
use baton_catalog::Digest;
use baton_types::{Offsets, Partition};
use std::{
    ops::ControlFlow,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

/// How fast a node reads records again. It is a small share of what an ingester can read.
const BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// The same, while Kafka's quota is tight.
const BYTES_PER_SECOND_UNDER_QUOTA: f64 = (128 << 10) as f64;
/// The bytes that a record counts for beside its payload, so that tiny records are paced too.
const BYTES_PER_RECORD: u64 = 32;
/// Shorter pauses are put off, since a sleep for each record would cost more than reading it.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);

/// Those of `offsets` that Kafka still has, with their digest, unless they are fewer than were `read`.
/// The `turn` is kept until the reading has ended, which it does soon after the call is dropped.
pub async fn run(
    topic: Arc<Topic>,
    partition: Partition,
    offsets: Offsets,
    read: Digest,
    turn: OwnedSemaphorePermit,
) -> Result<Option<(Offsets, Digest)>, LogError> {
    let (wanted, _until_dropped) = oneshot::channel::<()>();
    run_blocking(move || {
        let _turn = turn;
        let held = topic.held(partition)?;
        let offsets = offsets.start.max(held.start)..offsets.end.min(held.end);
        if offsets.end.0.saturating_sub(offsets.start.0) < read.records {
            // The retention has taken some of the records, so the others cannot be compared.
            return Ok(None);
        }
        let consumer = topic.cluster.own_consumer(&topic.name, partition);
        let mut consumer = consumer.map_err(|why| topic.unavailable(why))?;
        let (mut due, mut found) = (Instant::now(), None);
        Probe { topic: &topic, consumer: &mut consumer }.replay(offsets.clone(), &mut |record| {
            found = Some(record.bookmark_after(found));
            let rate =
                if topic.cluster.connector.quota.is_tight() { BYTES_PER_SECOND_UNDER_QUOTA } else { BYTES_PER_SECOND };
            due += Duration::from_secs_f64((record.payload.len() as u64 + BYTES_PER_RECORD) as f64 / rate);
            if let Some(pause) = due.checked_duration_since(Instant::now()).filter(|pause| *pause >= SHORTEST_PAUSE) {
                thread::sleep(pause);
            }
            if wanted.is_closed() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(found.map(|found| (offsets, found.digest)))
    })
    .await
}
