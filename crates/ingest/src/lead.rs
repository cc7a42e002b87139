//! All that this node does for a partition while it leads it: saving checkpoints, sealing, and releasing the log.
//!
//! Reading runs one checkpoint ahead of saving. When a checkpoint is not saved, for whatever reason, all that was read
//! is thrown away and reading starts again at `saved`. That is the only way to recover, from a crash too.

use crate::{
    config::RETRY_PAUSE,
    context::Context,
    dedupe::{reader::IdError, upkeep::IdKeeper},
    group_offset,
    held::{HeldTail, WriteKind},
    pace::Spacing,
    pack::UnwrittenFile,
    partition::PartitionState,
    phases::{Phase, Stopwatch},
    policy::Packing,
    read::{Checkpointer, ReadError, UnsavedCheckpoint},
    save::{SaveError, Saver},
    seal::Sealer,
    source::LogSource,
    stop::Stopper,
    tick::Ticker,
    write::UnstoredRecords,
};
use baton_catalog::{Checkpoint, CheckpointIds, LogPartition, RejectFile, Stop, TableOp};
use baton_decode::Doubt;
use baton_log::{LogError, Stream};
use baton_types::{Epoch, FileId, Millis, Offset};
use baton_wire::{Ingestion, ReleaseLogLater};
use bytes::Bytes;
use futures::FutureExt;
use metrics::counter;
use serde::Serialize;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

/// The log is told what it may delete this many times in each `release_after`, so it keeps little more than it must.
const RELEASES_PER_DELAY: u32 = 8;
/// The longest pause between two of those requests, and their timeout. Each new epoch begins with such a pause.
const LONGEST_RELEASE_PAUSE: Duration = Duration::from_secs(15);

/// The pause before another attempt at ids that could be neither fetched nor rebuilt.
const LOST_IDS_PAUSE: Duration = Duration::from_secs(2);
/// The pause before a deletion is read again whose Kafka key is unclear. That keeps the partition's lag known.
const UNCLEAR_KEY_PAUSE: Duration = Duration::from_secs(2);

/// The duties of a leader, shared by all the partitions that this node leads.
pub struct PartitionLeader {
    pub context: Arc<Context>,
    pub source: Arc<LogSource>,
    pub checkpointer: Checkpointer,
    pub sealer: Sealer,
    pub id_keeper: IdKeeper,
    pub saver: Arc<Saver>,
    pub ticker: Arc<Ticker>,
}

impl PartitionLeader {
    /// Leads the partition in every epoch in which the catalog names this node. A new epoch cancels all the work of the last.
    pub async fn run(&self, state: &PartitionState) {
        loop {
            let epoch = state.until(HeldTail::epoch_led).await;
            tracing::info!(table = %state.table, partition = %state.partition, %epoch, "leading");
            let this_node = state.held.borrow().tail.leader;
            let stopper = Stopper { source: &self.source, saver: &self.saver, state, epoch };
            let work = async {
                let sealing = self.sealer.run(state, epoch);
                let keeping_ids = self.id_keeper.run(state, epoch).boxed();
                tokio::join!(
                    self.ingest(state, epoch, &stopper),
                    sealing,
                    keeping_ids,
                    self.release(state),
                    stopper.watch_history()
                )
            };
            tokio::select! {
                biased;
                () = state.until(|held| (held.epoch_led() != Some(epoch)).then_some(())) => {}
                // Large futures are boxed, so that a partition takes their memory only while it needs them.
                _ = work.boxed() => {}
            }
            state.status.lock().end_leading();
            // Most new epochs have the same leader, which then need not fetch its ids again.
            let leads_on =
                |held: &HeldTail| held.epoch_led().map(|_| true).or((held.tail.leader != this_node).then_some(false));
            if !state.until(leads_on).await {
                *state.ids.lock().await = None;
            }
        }
    }

    /// Reads and saves checkpoints, and starts again from `saved` after every failure.
    async fn ingest(&self, state: &PartitionState, epoch: Epoch, stopper: &Stopper<'_>) {
        let mut has_failed = false;
        loop {
            let (tail, spec) = (state.held.borrow().tail.clone(), state.held.borrow().spec.clone());
            let log = tail.log_partition(&spec, state.partition);
            // A partition's log is identified before its first append, so this table has only had loads.
            let has_no_log = log == LogPartition::Builtin && tail.is_unidentified() && !self.source.log.has_builtin();
            if has_no_log || !log.is_read_by(&spec) {
                // Or its topic has been taken out of the table's source. Either way, nothing is waiting to be read.
                state.status.lock().log_end = Some((tail.saved, Instant::now()));
                sleep(RETRY_PAUSE).await;
                continue;
            }
            if let Some(stop) = &tail.stop {
                Box::pin(stopper.review(&tail, stop)).await;
                continue;
            }
            if tail.has_reached_hold() {
                state.status.lock().reading = Some(Ingestion::Full(ReadError::Held.to_string()));
                sleep(RETRY_PAUSE).await;
                continue;
            }
            if let Some(window) = tail.ids.as_ref().filter(|window| window.awaits_ids) {
                let parent = window.routing.parent_of(state.partition);
                let why = format!("it is new, and waits until partition {parent} has caught up and handed it its ids");
                state.status.lock().reading = Some(Ingestion::Full(why));
                state.until(|held| (held.tail.ids != tail.ids).then_some(())).await;
                continue;
            }
            let (made, mut to_save) = mpsc::channel(1);
            let reading = async {
                let Err(error) = self.checkpointer.read(state, &tail, &made).await;
                // What the log gave before it failed is still saved.
                drop(made);
                error
            };
            let saving = async {
                let mut spacing = Spacing::new(self.context.config.checkpoint_interval);
                while let Some(unsaved) = to_save.recv().await {
                    let (began, events) = (Instant::now(), unsaved.offsets.end.0 - unsaved.offsets.start.0);
                    let saved = Box::pin(self.save_checkpoint(state, epoch, unsaved, has_failed)).await;
                    has_failed = saved.is_err();
                    saved?;
                    if let Some(pause) = spacing.pause_after(events, began.elapsed()) {
                        sleep(pause).await;
                    }
                }
                Ok(())
            };
            match tokio::try_join!(biased; saving, async { Ok::<_, SaveError>(reading.await) }) {
                Ok(((), ReadError::Log(LogError::Lost { reason, resume, log, bookmarks, is_expired })))
                    if state.held.borrow().tail.saved == tail.saved =>
                {
                    if is_expired && tail.saved == Offset::default() && tail.may_start_late(&spec, state.partition) {
                        // The coordinator has not said where the topic began, so the table is taken to be the younger.
                        let skip = TableOp::Skip { partition: state.partition, saved: tail.saved, resume, log };
                        self.saver.commit(state, skip, |now| now.epoch != epoch).await;
                    } else {
                        Box::pin(stopper.stop(&tail, Stop { reason, resume, log, bookmarks })).await;
                    }
                }
                Ok(((), ReadError::Ids(error @ IdError::Lost(..)))) => {
                    state.status.lock().note_lost_ids(error.to_string());
                    sleep(LOST_IDS_PAUSE).await;
                }
                Ok(((), ReadError::Key(unclear))) => {
                    state.status.lock().unclear_key = Some(unclear.to_string());
                    // Only a first record with a value can end the doubt, or a new definition, which begins a new epoch.
                    if unclear.doubt != Doubt::NothingShown {
                        sleep(UNCLEAR_KEY_PAUSE).await;
                    }
                }
                Ok(((), ReadError::Unsettled(conventions))) => {
                    let settle = TableOp::Settle { partition: state.partition, epoch, conventions };
                    if let Some(refusal) = self.saver.commit(state, settle, |now| now.epoch != epoch).await {
                        state.status.lock().cannot_read(refusal.to_string());
                    }
                }
                Ok(((), ReadError::Held)) => {}
                Ok(((), error)) => state.status.lock().cannot_read(error.to_string()),
                Err(error) => {
                    tracing::warn!(table = %state.table, partition = %state.partition, why = error.to_string(), "reading again");
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn save_checkpoint(
        &self,
        state: &PartitionState,
        epoch: Epoch,
        unsaved: UnsavedCheckpoint<'_>,
        follows_failure: bool,
    ) -> Result<(), SaveError> {
        let UnsavedCheckpoint {
            offsets,
            log,
            bookmarks,
            columns,
            accepted_from,
            file,
            digest,
            mut landmarks,
            ids,
            key_formats,
            unstored,
            charge: _until_saved,
        } = unsaved;
        let mut stopwatch = Stopwatch::start();
        let rows = file.as_ref().map_or(0, |(file, _)| file.rows());
        let UnstoredRecords { rejected, samples, records, filtered, too_old } = unstored;
        let tick = self.ticker.join(state, file.as_ref().map(|(_, rows)| rows.clone()), follows_failure);
        let segments = self.saver.store_segments(state, WriteKind::Checkpoint, Packing::ThisTick, Vec::from_iter(file));
        let committed = group_offset::commit(&*self.source.log, state, offsets.end);
        let (committed, files, ids, rejects, records) = tokio::join!(biased; committed, segments, self.store_ids(state, ids), self.store_rejects(state, samples), self.store_rejects(state, records));
        stopwatch.lap(Phase::Writing);
        if committed.is_some() {
            landmarks.get_or_insert_default().group_offset = committed;
        }
        let checkpoint = |mut files: Vec<_>| {
            TableOp::Checkpoint(Checkpoint {
                partition: state.partition,
                epoch,
                offsets: offsets.clone(),
                file: files.pop(),
                log,
                bookmarks: bookmarks.in_format(self.saver.format()),
                columns,
                rejected,
                rejects,
                records,
                filtered,
                too_old,
                accepted_from,
                digest,
                landmarks,
                ids,
                key_formats,
            })
        };
        self.saver.save(state, WriteKind::Checkpoint, &offsets, files, tick, checkpoint).await?;
        counter!("baton_ingest_checkpoints_total").increment(1);
        counter!("baton_ingest_rows_total").increment(rows);
        stopwatch.lap(Phase::Commit);
        counter!("baton_ingest_rejected_total").increment(rejected);
        counter!("baton_ingest_filtered_total").increment(filtered);
        counter!("baton_ingest_too_old_total").increment(too_old);
        Ok(())
    }

    async fn store_ids(
        &self,
        state: &PartitionState,
        ids: Option<(Box<CheckpointIds>, Bytes)>,
    ) -> Option<Box<CheckpointIds>> {
        let (mut ids, bytes) = ids?;
        if let Some(stored) = &mut ids.stored {
            let file = UnwrittenFile { checksum: stored.file.checksum, bytes };
            stored.file = self.saver.store(state, WriteKind::Checkpoint, Packing::WithIds, file).await;
        }
        Some(ids)
    }

    async fn store_rejects(&self, state: &PartitionState, rejects: Vec<impl Serialize>) -> Option<RejectFile> {
        if rejects.is_empty() {
            return None;
        }
        let (RejectFile { file, events }, bytes) = RejectFile::encode(&rejects, FileId::default());
        let file = UnwrittenFile { checksum: file.checksum, bytes };
        let file = self.saver.store(state, WriteKind::Checkpoint, Packing::WithRejects, file).await;
        Some(RejectFile { file, events })
    }

    /// Tells the log that it may delete the events that were handed off at least `release_after` ago.
    async fn release(&self, state: &PartitionState) {
        let delay = self.context.config.release_after;
        loop {
            sleep((delay / RELEASES_PER_DELAY).min(LONGEST_RELEASE_PAUSE)).await;
            let (stream, cut, tail) = {
                let held = state.held.borrow();
                let cut = held.cut_at(self.context.clock().steady - delay.as_millis() as Millis);
                let (stream, _) = Stream::of_partition(state.table, &held.spec, state.partition, &held.tail);
                (stream, cut, held.tail.clone())
            };
            // In another log this offset means something else. A log that is told which one is meant sees to that itself.
            // Otherwise the log may be another one while reading fails.
            let expected = tail.log;
            let is_safe = expected.is_some() || tail.stop.is_none() && state.status.lock().reading.is_none();
            let offset = tail.log_offset(cut);
            if offset > Offset::default() && is_safe && tail.former_log_at(cut).is_none() {
                let release = self.source.log.release(&stream, state.partition, offset, expected);
                _ = timeout(LONGEST_RELEASE_PAUSE, release).await;
            }
            // This node knows the age of a handoff only since it started, so the log measures it too.
            if let (Stream::Builtin(table), Some(expected), None) = (stream, expected, tail.former_log_at(tail.cut)) {
                let (partition, before) = (state.partition, tail.log_offset(tail.cut));
                _ = self.source.log.release_later(ReleaseLogLater { table, partition, before, expected, delay }).await;
            }
        }
    }
}
