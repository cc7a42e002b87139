//! Samples a few of a topic's latest records, as an ingester would read them.

use super::{cluster::run_blocking, reader, session::Position, topic::Topic};
use crate::{LogError, Reader};
use baton_catalog::Bookmarks;
use baton_types::{Budget, Offset, Offsets, Partition, shaping::Envelope};
use bytes::Bytes;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Of the partitions that have records, this many are read.
const MAX_PARTITIONS: usize = 4;
/// The timeout for finding those partitions, and again for reading each. An open transaction can hide a partition's end for good.
const TIMEOUT: Duration = Duration::from_secs(10);

/// About `count` of the topic's latest records, in equal shares from a few partitions.
pub async fn latest(topic: Arc<Topic>, count: usize) -> Result<Vec<(Bytes, Envelope)>, LogError> {
    let partitions = topic.describe(Duration::ZERO).await?.partitions();
    let asked = topic.clone();
    let filled = run_blocking(move || filled(&asked, partitions)).await.map_err(|why| topic.unavailable(why))?;
    let share = count / filled.len().max(1);
    let readers: Vec<_> = filled
        .into_iter()
        .map(|(partition, held)| {
            let next = Offset(held.end.0.saturating_sub(share as u64)).max(held.start);
            let at =
                Position { topic: topic.clone(), partition, next, start: Offset(0), bookmarks: Bookmarks::default() };
            (reader::start(at, None, true, Budget::new(u64::MAX)), held.end)
        })
        .collect();
    let mut records = Vec::new();
    for (mut reader, end) in readers {
        let started = Instant::now();
        while started.elapsed() < TIMEOUT {
            let fetched = reader.fetch().await?;
            let is_wanted = |offset| offset < end && fetched.valueless.binary_search(&offset).is_err();
            let held = fetched.records.into_iter().zip(fetched.envelopes).filter(|((offset, _), _)| is_wanted(*offset));
            records.extend(held.map(|((_, record), envelope)| (record, envelope)));
            if fetched.offsets.end >= end {
                break;
            }
        }
    }
    Ok(records)
}

/// The first few partitions that have records, each with the offsets that it holds.
fn filled(topic: &Topic, partitions: u32) -> Result<Vec<(Partition, Offsets)>, String> {
    let started = Instant::now();
    let partitions = (0..partitions).map(Partition);
    let held =
        partitions.take_while(|_| started.elapsed() < TIMEOUT).map(|it| Ok((it, topic.cluster.held(&topic.name, it)?)));
    held.filter(|held| !matches!(held, Ok((_, offsets)) if offsets.is_empty())).take(MAX_PARTITIONS).collect()
}
