//! All that this node does for a partition while it leads it: saving checkpoints, sealing, and releasing the log.
//!
//! Reading runs one checkpoint ahead of saving. When a checkpoint is not saved, for whatever reason, all that was read
//! is thrown away and reading starts again at `saved`. That is the only way to recover, from a crash too.

use crate::{
    config::RETRY_PAUSE,
    context::Context,
    held::{HeldTail, WriteKind},
    pack::UnwrittenFile,
    partition::PartitionState,
    policy::Packing,
    read::{Checkpointer, UnsavedCheckpoint},
    save::{SaveError, Saver},
    seal::Sealer,
    source::LogSource,
    stop,
    write::UnstoredRecords,
};
use baton_catalog::{Checkpoint, RejectFile, Stop, TableOp};
use baton_log::{LogError, Stream};
use baton_types::{Epoch, FileId, Format, Millis, Offset};
use metrics::counter;
use serde::Serialize;
use std::sync::Arc;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

/// The log is told what it may delete this many times in each `release_after`, so it keeps little more than it must.
const RELEASES_PER_DELAY: u32 = 8;

/// The duties of a leader, shared by all the partitions that this node leads.
pub struct PartitionLeader {
    pub context: Arc<Context>,
    pub source: Arc<LogSource>,
    pub checkpointer: Checkpointer,
    pub sealer: Sealer,
    pub saver: Arc<Saver>,
}

impl PartitionLeader {
    /// Leads the partition in every epoch in which the catalog names this node. A new epoch cancels all the work of the last.
    pub async fn run(&self, state: &PartitionState) {
        loop {
            let epoch = state.until(HeldTail::epoch_led).await;
            tracing::info!(table = %state.table, partition = %state.partition, %epoch, "leading");
            let work =
                async { tokio::join!(self.ingest(state, epoch), self.sealer.run(state, epoch), self.release(state)) };
            tokio::select! {
                biased;
                () = state.until(|held| (held.epoch_led() != Some(epoch)).then_some(())) => {}
                _ = work => {}
            }
            state.status.lock().end_leading();
        }
    }

    /// Reads and saves checkpoints, and starts again from `saved` after every failure.
    async fn ingest(&self, state: &PartitionState, epoch: Epoch) {
        loop {
            let (tail, spec) = (state.held.borrow().tail.clone(), state.held.borrow().spec.clone());
            if !tail.log_partition(&spec, state.partition).is_read_by(&spec) {
                // The partition's topic has been taken out of the table's source, so nothing is waiting to be read.
                state.status.lock().log_end = Some((tail.saved, Instant::now()));
                sleep(RETRY_PAUSE).await;
                continue;
            }
            if let Some(stop) = &tail.stop {
                stop::review(&self.source, &self.saver, state, epoch, &tail, stop).await;
                continue;
            }
            let (made, mut to_save) = mpsc::channel(1);
            let reading = async {
                let error = self.checkpointer.read(state, &tail, &made).await;
                // What the log gave before it failed is still saved.
                drop(made);
                error
            };
            let saving = async {
                while let Some(unsaved) = to_save.recv().await {
                    self.save_checkpoint(state, epoch, unsaved).await?;
                }
                Ok(())
            };
            match tokio::try_join!(biased; saving, async { Ok::<_, SaveError>(reading.await) }) {
                Ok(((), LogError::Lost { reason, resume, log, bookmarks, is_expired }))
                    if state.held.borrow().tail.saved == tail.saved =>
                {
                    if is_expired && tail.saved == Offset::default() && tail.log.is_none() {
                        // Nothing of ours is lost: the table is younger than the start of its topic.
                        let skip = TableOp::Skip { partition: state.partition, saved: tail.saved, resume, log };
                        self.saver.commit(state, skip, |now| now.epoch != epoch).await;
                    } else {
                        stop::commit(&self.saver, state, epoch, &tail, Stop { reason, resume, log, bookmarks }).await;
                    }
                }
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
    ) -> Result<(), SaveError> {
        let UnsavedCheckpoint {
            offsets,
            log,
            bookmarks,
            columns,
            accepted_from,
            file,
            digest,
            unstored,
            charge: _until_saved,
        } = unsaved;
        let rows = file.as_ref().map_or(0, |(file, _)| file.rows());
        let UnstoredRecords { rejected, samples, mut records, filtered, too_old } = unstored;
        if self.saver.format() < Format::V0_3 {
            // Nodes of release 0.2 cannot read a checkpoint that keeps its rejected records.
            records.clear();
        }
        let segments = self.saver.store_segments(state, WriteKind::Checkpoint, Packing::ThisTick, Vec::from_iter(file));
        let (files, rejects, records) =
            tokio::join!(biased; segments, self.store_rejects(state, samples), self.store_rejects(state, records));
        let checkpoint = |mut files: Vec<_>| {
            TableOp::Checkpoint(Checkpoint {
                partition: state.partition,
                epoch,
                offsets: offsets.clone(),
                file: files.pop(),
                log,
                bookmarks,
                columns,
                rejected,
                rejects,
                records,
                filtered,
                too_old,
                accepted_from,
                digest,
            })
        };
        self.saver.save(state, WriteKind::Checkpoint, &offsets, files, checkpoint).await?;
        counter!("baton_ingest_checkpoints_total").increment(1);
        counter!("baton_ingest_rows_total").increment(rows);
        counter!("baton_ingest_rejected_total").increment(rejected);
        counter!("baton_ingest_filtered_total").increment(filtered);
        counter!("baton_ingest_too_old_total").increment(too_old);
        Ok(())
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
            sleep(delay / RELEASES_PER_DELAY).await;
            let (stream, offset, has_stopped) = {
                let held = state.held.borrow();
                let cut = held.cut_at(self.context.clock().steady - delay.as_millis() as Millis);
                let (stream, _) = Stream::of_partition(state.table, &held.spec, state.partition, &held.tail);
                (stream, held.tail.log_offset(cut), held.tail.stop.is_some())
            };
            // While reading fails, the log may be another one, in which this offset means something else.
            if offset > Offset::default() && !has_stopped && state.status.lock().reading.is_none() {
                _ = timeout(delay, self.source.log.release(&stream, state.partition, offset)).await;
            }
        }
    }
}
