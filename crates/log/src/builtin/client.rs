//! The client of the built-in log, which calls the log node.

use super::{bookmarks, format, node::MAX_APPEND_BYTES};
use crate::{
    AppendOptions, Fetched, LogError, Place, Reader, RoutedRecords,
    divergence::{Evidence, ReadPosition},
};
use async_trait::async_trait;
use baton_catalog::{Bookmarks, LogIdentity};
use baton_types::{Offset, Offsets, Partition, TableId};
use baton_wire::{
    AppendInRun, AppendLog, AppendRouted, Call, CallError, FetchLog, IdentifyLog, ListLog, LogContents, LogReply,
    ReleaseLog, ReleaseLogLater, RoutedPart, RoutedReply, Transport, TransportExt,
};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};

/// The timeout of an append, which may queue behind many others for the disk.
const APPEND_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout of a fetch or a release.
const TIMEOUT: Duration = Duration::from_secs(3);

/// Appends to the built-in log, reads it and releases it.
#[derive(Clone)]
pub struct Client {
    pub transport: Arc<dyn Transport>,
    /// The log node's address, if the cluster has one.
    pub address: Option<String>,
}

impl Client {
    async fn call<C: Call>(&self, call: C, time_limit: Duration) -> Result<C::Reply, LogError> {
        self.transport.call(self.address()?, call, time_limit).await.map_err(unavailable)
    }

    fn address(&self) -> Result<&str, LogError> {
        let none = || LogError::Invalid("this node was given no built-in log; name one, or read from Kafka".into());
        self.address.as_deref().ok_or_else(none)
    }

    pub async fn append(
        &self,
        table: TableId,
        partition: Partition,
        AppendOptions { once, user, user_mark, own_producer, saved, in_saved_run, refusal, sender }: AppendOptions,
        records: &[Bytes],
    ) -> Result<Offsets, LogError> {
        let records = format::pack(records);
        if records.len() > MAX_APPEND_BYTES {
            return Err(LogError::Invalid(format!("send at most {} MiB of events at once", MAX_APPEND_BYTES >> 20)));
        }
        let (address, append) = (
            self.address()?,
            AppendLog { table, partition, once, records, user, user_mark, own_producer, saved, refusal, sender },
        );
        let reply = if in_saved_run {
            self.transport.call(address, AppendInRun(append), APPEND_TIMEOUT).await
        } else {
            self.transport.call(address, append, APPEND_TIMEOUT).await.map(Ok)
        };
        reply.map_err(unavailable)?.map_err(LogError::NewRun)?.map_err(LogError::Invalid)
    }

    pub async fn append_routed(
        &self,
        table: TableId,
        partitions: u32,
        AppendOptions { once, user, user_mark, refusal, sender, .. }: AppendOptions,
        parts: Vec<RoutedRecords>,
    ) -> Result<RoutedReply, LogError> {
        let packed = |RoutedRecords { partition, saved, records }| RoutedPart {
            partition,
            saved,
            records: format::pack(&records),
        };
        let (parts, user) = (parts.into_iter().map(packed).collect(), user.unwrap_or_default());
        self.call(AppendRouted { table, partitions, parts, once, user, user_mark, refusal, sender }, APPEND_TIMEOUT)
            .await
    }

    pub async fn release(
        &self,
        table: TableId,
        partition: Partition,
        before: Offset,
        expected: Option<LogIdentity>,
    ) -> Result<(), LogError> {
        self.call(ReleaseLog { table, partition, before, expected }, TIMEOUT).await
    }

    pub async fn release_later(&self, release: ReleaseLogLater) -> Result<(), LogError> {
        self.call(release, TIMEOUT).await
    }

    pub async fn contents(&self) -> Result<LogContents, LogError> {
        self.call(ListLog, TIMEOUT).await
    }

    pub async fn identity(&self) -> Result<LogIdentity, LogError> {
        self.call(IdentifyLog, TIMEOUT).await
    }

    pub fn reader(&self, table: TableId, partition: Partition, from: Place) -> Box<dyn Reader> {
        let Place { next: from, log: expected, bookmarks, .. } = from;
        Box::new(BuiltinReader { client: self.clone(), next: FetchLog { table, partition, from, expected }, bookmarks })
    }
}

fn unavailable(error: CallError) -> LogError {
    LogError::Unavailable(format!("the built-in log is unavailable: {error}"))
}

struct BuiltinReader {
    client: Client,
    /// The next request, which has the reader's offset.
    next: FetchLog,
    /// The bookmarks of the records before that offset.
    bookmarks: Bookmarks,
}

#[async_trait]
impl Reader for BuiltinReader {
    async fn fetch(&mut self) -> Result<Fetched, LogError> {
        let (log, writer, mut next, batches, end, batch_times, log_partitions) =
            match self.client.call(self.next.clone(), TIMEOUT).await? {
                LogReply::Batches { log, writer, first, batches, end, times, routed_over } => {
                    (log, writer, first, batches, end, times, routed_over)
                }
                LogReply::Lost { log, reason, resume } => {
                    return Err(LogError::Lost {
                        reason,
                        resume,
                        log,
                        bookmarks: self.bookmarks.clone(),
                        is_expired: false,
                    });
                }
                LogReply::Diverged { log, reason, start, writers } => {
                    let position =
                        ReadPosition { log, next: self.next.from, start: Offset(0), bookmarks: &self.bookmarks };
                    return Err(bookmarks::common_prefix(&position, start, &writers).into_loss(&reason, &position));
                }
            };
        let from = self.next.from;
        let mut records = Vec::new();
        // The first batch may start before `from`, but a start after it would leave records out.
        let mut well_formed = next <= from;
        let mut times = Vec::new();
        for (position, batch) in batches.iter().enumerate() {
            times.extend(batch_times.get(position).map(|time| (next.max(from), *time)));
            let unpacked = format::unpack(batch, |record| {
                if next >= from {
                    records.push((next, batch.slice_ref(record)));
                }
                next.0 += 1;
            });
            well_formed &= unpacked.is_some();
        }
        if !well_formed || next < from {
            return Err(LogError::Unavailable("the built-in log gave a malformed reply".into()));
        }
        self.next.from = next;
        self.next.expected = Some(log);
        let bookmark = records.last().map(|(offset, _)| bookmarks::written_by(writer, *offset));
        if let Some(bookmark) = bookmark {
            self.bookmarks.advance(bookmark);
        }
        Ok(Fetched {
            log_start: Offset(0),
            log,
            offsets: from..next,
            records,
            times,
            envelopes: Vec::new(),
            valueless: Vec::new(),
            bookmark,
            end,
            log_partitions,
            evidence: Evidence::Records,
        })
    }
}
