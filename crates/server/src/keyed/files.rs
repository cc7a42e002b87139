//! Gets the files that a piece of keys needs. Its server holds the base, but few of the changes.

use super::Sources;
use crate::{Server, segment_cache::CopyError, source::OpenSegment};
use baton_segment::Segment;
use baton_types::{
    FileRef, Offset,
    keyed::{Base, History},
};
use baton_wire::{CopyTail, TransportExt};
use futures::{StreamExt, TryStreamExt, stream};
use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};
use tokio::time::timeout;

/// So many files are fetched at once, which hides the latency of deep storage.
const FETCHES_AT_ONCE: usize = 32;
/// If the ingesters have not given a file of a tail after this long, deep storage is asked as well.
const HEAD_START: Duration = Duration::from_millis(50);
/// How long an ingester gets for a copy, before the next is asked.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);
/// A larger seal is left to deep storage, so that copying it takes no ingester's memory.
const MAX_COPY_BYTES: u64 = 16 << 20;

impl Server {
    /// The file, if it is open already.
    pub(super) fn at_hand(&self, file: FileRef) -> Option<OpenSegment> {
        self.winners.fetched(file).or_else(|| self.segment_cache.opened(&file).map(OpenSegment::Disk))
    }

    pub(super) async fn open_all(
        &self,
        history: &History,
        files: BTreeSet<FileRef>,
        sources: &mut Sources,
    ) -> Result<(), CopyError> {
        let mut opening = Vec::new();
        for file in files {
            match self.at_hand(file) {
                Some(source) => drop(sources.insert(file, source)),
                None => opening.push(async move { Ok((file, self.open_and_keep(history, file).await?)) }),
            }
        }
        let opened: Result<Vec<_>, CopyError> =
            stream::iter(opening).buffer_unordered(FETCHES_AT_ONCE).try_collect().await;
        sources.extend(opened?);
        Ok(())
    }

    /// Fetches the changes for a fold, and keeps them for the folds of the table's other bases.
    pub(crate) async fn fetch_deltas(&self, base: &Base, history: &History) -> Result<(), CopyError> {
        self.open_all(history, history.deltas_after(base).map(|delta| delta.file).collect(), &mut Sources::new()).await
    }

    /// Every query reads every file of changes, so one that is fetched is kept: in memory if there is room, or else on disk.
    async fn open_and_keep(&self, history: &History, file: FileRef) -> Result<OpenSegment, CopyError> {
        if let Ok(own) = self.open(file, false).await {
            return Ok(own);
        }
        let fetch = async || {
            let _until_kept = self.read_through_cache.reserve(file.bytes).await;
            let source = self.fetch(history, file).await?;
            let memory = self.winners.room_for(source.segment());
            Ok(match (source, &memory) {
                (OpenSegment::DeepStore(segment), None) => {
                    (OpenSegment::Disk(Arc::new(self.segment_cache.spill(file, &segment).await?)), None)
                }
                (source, _) => (source, memory),
            })
        };
        self.winners.fetch_once(file, fetch).await
    }

    pub(super) async fn fetch(&self, history: &History, file: FileRef) -> Result<OpenSegment, CopyError> {
        let mut copying = pin!(self.copy_from_tail(history, file));
        match timeout(HEAD_START, &mut copying).await {
            Ok(Some(copy)) => Ok(copy),
            Ok(None) => self.open(file, true).await,
            Err(_) => tokio::select! {
                biased;
                Some(copy) = copying => Ok(copy),
                original = self.open(file, true) => original,
            },
        }
    }

    /// `None` unless the file is in a tail, and one of its ingesters still has exactly that file.
    async fn copy_from_tail(&self, history: &History, file: FileRef) -> Option<OpenSegment> {
        let delta = history.deltas.iter().find(|delta| delta.file == file)?;
        let (partition, &(_, end)) = (delta.partition?, delta.commits.last()?);
        let request =
            CopyTail { table: history.table, partition, offsets: Offset(end.0 - 1)..end, most_bytes: MAX_COPY_BYTES };
        for address in delta.ingesters.iter().filter_map(|node| history.addresses.get(node)) {
            let batches = self.transport.call(address, request.clone(), COPY_TIMEOUT).await.unwrap_or_default();
            let mut copies = batches.into_iter().flat_map(|batch| batch.segments);
            if let Some(copy) = copies.find_map(|bytes| Segment::open(bytes, &file).ok()) {
                return Some(OpenSegment::DeepStore(copy));
            }
        }
        None
    }
}
