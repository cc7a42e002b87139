//! Tells that Kafka has gone back to an earlier state, by an offset that was committed to it and is gone.
//!
//! Each checkpoint commits its end to this process's consumer group, and records that in the catalog. An offset in another
//! group is replaced only after it has been looked for. If it is gone, the digests must account for every record since
//! the offset that is left, or the partition stops. An offset that is old enough to have expired says nothing by being gone.
//! Reading goes on meanwhile, and without a group if Kafka allows none.

use crate::{config::RETRY_PAUSE, partition::PartitionState, stop::Stopper};
use baton_catalog::{GroupOffset, TableOp, Tail};
use baton_log::{Log, LogError, Stream, divergence::Change};
use baton_types::{Millis, Offset, shaping::Decoding, time::HOUR};
use std::time::Duration;
use tokio::time::sleep;

/// How long a checkpoint waits for its offset to be committed. After one has waited in vain, the next ones do not.
const PATIENCE: Duration = Duration::from_millis(500);
/// The same for a partition's first checkpoint, for which Kafka may have to create its topic of offsets.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
/// How often the offset of an idle partition is committed again, since offsets expire and operators delete groups.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// How often the catalog is told of that, so that the offset is not taken for one that may have expired.
const RECORD_INTERVAL: Millis = 6 * HOUR;
/// How often an offset is asked for before the records are compared instead. A Kafka that has just started has yet to load it.
const LOOKS_FOR_OFFSET: usize = 6;

/// Commits the table's offset `end` to this process's group. `None` if that fails, or the partition has no use for it.
pub async fn commit(log: &dyn Log, state: &PartitionState, end: Offset) -> Option<GroupOffset> {
    let (tail, spec) = (state.held.borrow().tail.clone(), state.held.borrow().spec.clone());
    if spec.decoding < Decoding::V0_4_1 || !tail.log_partition(&spec, state.partition).is_read_by(&spec) {
        return None;
    }
    let (stream, partition) = Stream::of_partition(state.table, &spec, state.partition, &tail);
    let patience = if tail.saved == Offset(0) { FIRST_PATIENCE } else { PATIENCE };
    log.commit_offset(&stream, partition, state.table, tail.epoch, tail.log_offset(end), patience).await
}

impl Stopper<'_> {
    /// Keeps the tail's offset in this process's group. Returns only with the records that Kafka may have replaced.
    pub async fn until_kafka_went_back(&self) -> Change {
        let Self { source, saver, state, epoch } = *self;
        let (inherited, mut pause) = (state.held.borrow().tail.clone(), RETRY_PAUSE);
        // This first look does not wait for a commit, which takes a connection of its own.
        if inherited.stop.is_none()
            && let Ok(Some(change)) = Box::pin(self.in_doubt(&inherited)).await
        {
            return change;
        }
        loop {
            let tail = state.held.borrow().tail.clone();
            if tail.stop.is_none()
                && !tail.bookmarks.as_slice().is_empty()
                && let Some(offset) = commit(&*source.log, state, tail.saved).await
                && tail.group_offset.is_none_or(|it| it.group != offset.group || offset.at - it.at > RECORD_INTERVAL)
            {
                match Box::pin(self.in_doubt(&tail)).await {
                    Ok(Some(change)) => return change,
                    Ok(None) => {
                        let checked = tail.group_offset.map(|it| it.group);
                        let op = TableOp::ChangeGroup { partition: state.partition, epoch, checked, offset };
                        Box::pin(saver.commit(state, op, |now| now.group_offset != tail.group_offset)).await;
                    }
                    Err(error) => tracing::debug!(%error, "cannot look for a committed offset"),
                }
            }
            pause = (pause * 3 / 2).min(REFRESH_INTERVAL);
            sleep(pause).await;
        }
    }

    /// The log's offset before which Kafka has not gone back, since it still has what was `committed` after those records.
    pub async fn vouched_before(&self, tail: &Tail, committed: Option<GroupOffset>) -> Offset {
        let (Some(committed), (stream, partition)) = (committed, self.stream(tail)) else { return Offset(0) };
        for _ in 0..LOOKS_FOR_OFFSET {
            match self.source.log.committed_offset(&stream, partition, committed).await {
                Ok(left) => return left.unwrap_or_default().min(committed.offset),
                Err(_) => sleep(REFRESH_INTERVAL).await,
            }
        }
        Offset(0)
    }

    /// The records for which neither the tail's committed offset nor their digests vouch.
    async fn in_doubt(&self, tail: &Tail) -> Result<Option<Change>, LogError> {
        let Some(committed) = tail.group_offset else { return Ok(None) };
        let spec = self.state.held.borrow().spec.clone();
        // Nobody keeps the offset in a topic that the table has left from expiring.
        if !tail.log_partition(&spec, self.state.partition).is_read_by(&spec) {
            return Ok(None);
        }
        let (log, (stream, partition), place) = (&self.source.log, self.stream(tail), self.saved(tail));
        let left = log.committed_offset(&stream, partition, committed).await?;
        let Some(left) = left.filter(|left| *left < committed.offset) else { return Ok(None) };
        let log_start = log.landmarks(&stream, partition, Vec::new()).await?.log_start;
        let mut start = place.start;
        for bookmark in place.bookmarks.as_slice() {
            let offsets = std::mem::replace(&mut start, bookmark.offset.next())..bookmark.offset.next();
            if left < offsets.end && !log.is_intact(&stream, partition, offsets.clone(), bookmark.digest).await? {
                let offsets = offsets.start.max(log_start).min(place.next)..place.next;
                return Ok(Some(Change { offsets, log_start }));
            }
        }
        Ok(None)
    }
}
