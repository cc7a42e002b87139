//! Samples a few of a topic's latest records, as an ingester would read them.

use super::{cluster::run_blocking, prefetch::Buffers, reader, session::Position, topic::Topic};
use crate::{LogError, Reader};
use baton_catalog::Bookmarks;
use baton_types::{Offset, Partition, shaping::Envelope};
use bytes::Bytes;
use futures::{StreamExt, stream};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// Of the partitions that have records, this many are read.
const MAX_PARTITIONS: usize = 4;
/// After this long, the records that have been found are the sample.
const TIMEOUT: Duration = Duration::from_secs(20);
/// Each step back in a partition takes this many times as many offsets as the one before.
const STEP_GROWTH: u64 = 8;

type Records = Vec<(Bytes, Envelope)>;

/// About `count` of the topic's latest records, in equal shares from a few partitions.
pub async fn latest(topic: Arc<Topic>, count: usize) -> Result<Records, LogError> {
    let partitions = topic.describe(Duration::ZERO).await?.partitions();
    let deadline = Instant::now() + TIMEOUT;
    let partitions = (0..partitions).take_while(|_| Instant::now() < deadline);
    let mut samples = stream::iter(partitions)
        .map(|partition| latest_in(topic.clone(), Partition(partition), count, deadline))
        .buffered(MAX_PARTITIONS);
    let mut found = Vec::new();
    while found.len() < MAX_PARTITIONS
        && let Some(records) = samples.next().await
    {
        found.extend(Some(records?).filter(|records| !records.is_empty()));
    }
    if found.is_empty() && Instant::now() >= deadline {
        return Err(topic.unavailable(format!("it gave no committed record within {TIMEOUT:?}")));
    }
    let share = count / found.len().max(1);
    Ok(found.into_iter().flat_map(|mut records| records.split_off(records.len().saturating_sub(share))).collect())
}

/// Up to `count` of a partition's latest records. Its last offsets may have none, because they belong to aborted transactions
/// or tombstones, so this steps back until it has half as many. Transactions' markers can take the other half.
async fn latest_in(
    topic: Arc<Topic>,
    partition: Partition,
    count: usize,
    deadline: Instant,
) -> Result<Records, LogError> {
    let at = Position { topic, partition, next: Offset(0), start: Offset(0), bookmarks: Bookmarks::default() };
    let asking = at.clone();
    let mut unread = run_blocking(move || asking.committed()).await?;
    let (mut records, mut step) = (Vec::new(), count as u64);
    while 2 * records.len() < count && !unread.is_empty() && Instant::now() < deadline {
        let next = Offset(unread.end.0.saturating_sub(step)).max(unread.start);
        let earlier = last_before(Position { next, ..at.clone() }, unread.end, count - records.len(), deadline).await?;
        records.splice(..0, earlier);
        unread.end = next;
        step = step.saturating_mul(STEP_GROWTH);
    }
    Ok(records)
}

/// The last `count` records with a value that lie between `from` and `end`, and arrive before the deadline.
async fn last_before(from: Position, end: Offset, count: usize, deadline: Instant) -> Result<Records, LogError> {
    let mut reader = reader::start(from, None, None, true, Buffers::new(u64::MAX));
    let mut records = VecDeque::new();
    while let Ok(fetched) = timeout_at(deadline, reader.fetch()).await {
        let fetched = match fetched {
            Err(LogError::Throttled) => continue,
            fetched => fetched?,
        };
        let is_wanted = |offset| offset < end && fetched.valueless.binary_search(&offset).is_err();
        let held = fetched.records.into_iter().zip(fetched.envelopes).filter(|((offset, _), _)| is_wanted(*offset));
        records.extend(held.map(|((_, record), envelope)| (record, envelope)));
        records.drain(..records.len().saturating_sub(count));
        if fetched.offsets.end >= end {
            break;
        }
    }
    Ok(records.into())
}
