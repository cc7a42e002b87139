//! Merges a partition's older checkpoints into seals, and drops the rows that have been handed off to servers.
//! Sealing runs behind ingestion, so a slow seal holds up no checkpoint. A table with several live shards is mostly sealed by
//! those, and here only up to [`baton_catalog::Tail::seal_to`].

use crate::{
    context::Context,
    held::WriteKind,
    merge,
    partition::PartitionState,
    policy::{self, Packing},
    save::{SaveError, Saver},
    write,
};
use baton_catalog::TableOp;
use baton_holder::tail::{TailBatch, limit_output, output_limit, size_of};
use baton_segment::{Error, Segment};
use baton_types::{Epoch, FileId, FileLimits, Millis, Offset, TableSpec};
use metrics::counter;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// How often each partition checks whether a seal, a merge or a drop is due.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The largest seal, in decoded bytes. A seal is fetched whole, by servers whose memory this node does not know.
const MAX_SEAL_BYTES: u64 = 64 << 20;
/// After each ingester that has died while it sealed, seals are this many times smaller.
const SHRINK_PER_FAILURE: u64 = 4;
/// Seals that were made smaller double in size again after each this many that succeed.
const SEALS_PER_DOUBLING: u64 = 8;
/// The pause before a seal that other ingesters have failed at doubles with each of them, up to eight seconds.
const MAX_PAUSE_DOUBLINGS: u32 = 4;

/// Makes the seals and merges of the partitions that this node leads.
pub struct Sealer {
    pub context: Arc<Context>,
    pub saver: Arc<Saver>,
}

impl Sealer {
    /// Seals and merges whatever is due, until it is cancelled at the end of `epoch`.
    pub async fn run(&self, state: &PartitionState, epoch: Epoch) {
        let largest = FileLimits { rows: self.context.config.seal_rows, bytes: MAX_SEAL_BYTES }
            .within(self.context.memory.budgets.seals.total());
        // Seals are this many times smaller than the largest.
        let mut divisor = 1;
        let mut sealed_in_term = 0u64;
        let mut changes = state.held.subscribe();
        let mut seal_until = state.seal_until.subscribe();
        loop {
            let failures = state.status.lock().failed_seals;
            divisor = divisor.max(SHRINK_PER_FAILURE.saturating_pow(failures));
            let limits = FileLimits { rows: largest.rows / divisor, bytes: largest.bytes / divisor };
            let chosen = *seal_until.borrow_and_update();
            // A lost file can be given up only when all before it has been handed off.
            let until = if state.has_lost() { Offset(u64::MAX) } else { chosen };
            let (due, is_fetching, is_left_to_shards) = {
                let held = changes.borrow_and_update();
                let (sealed, seal_to) = (held.tail.sealed, held.tail.seal_to);
                let until = until.max(seal_to.unwrap_or_default());
                let now = self.context.clock().steady;
                let share =
                    if sealed_in_term == 0 { policy::first_seal_share(state.table, state.partition) } else { 1.0 };
                let batches =
                    policy::seal(&self.context.config, limits, held.spec.chunk.0, share, held.sealable(), now, until);
                // A seal beyond the border would take the tails from the live shards until the next one.
                let batches = batches.filter(|_| seal_to.is_none() || sealed < until);
                let due = batches.map(|batches| (held.spec.clone(), batches.to_vec(), sealed));
                (due, held.reach(sealed) < held.tail.saved, seal_to.is_some())
            };
            if due.is_none() && !is_left_to_shards {
                match Box::pin(merge::run_if_due(&self.context, &self.saver, state, epoch)).await {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) => {
                        tracing::warn!(table = %state.table, partition = %state.partition, why = error.to_string(), "not merged");
                        sleep(POLL_INTERVAL).await;
                    }
                }
            }
            let Some((spec, batches, from)) = due else {
                tokio::select! {
                    biased;
                    _ = seal_until.changed() => {}
                    // An inherited tail that does not fit is fetched and sealed in turns, so each turn must be quick.
                    _ = changes.changed(), if is_fetching => {}
                    () = sleep(POLL_INTERVAL) => {}
                }
                continue;
            };
            if sealed_in_term == 0 {
                announce(state, from, failures).await;
            }
            match Box::pin(self.seal_batches(state, epoch, spec, batches, from)).await {
                Ok(()) => {
                    sealed_in_term += 1;
                    if sealed_in_term.is_multiple_of(SEALS_PER_DOUBLING) {
                        divisor = divisor.div_ceil(2);
                    }
                }
                Err(error) => {
                    tracing::warn!(table = %state.table, partition = %state.partition, why = error.to_string(), "not sealed");
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
    }

    /// Encodes, stores and commits one seal. It takes fewer of the batches if they come out much larger together than apart.
    async fn seal_batches(
        &self,
        state: &PartitionState,
        epoch: Epoch,
        spec: Arc<TableSpec>,
        mut batches: Vec<Arc<TailBatch>>,
        from: Offset,
    ) -> Result<(), SaveError> {
        let _until_saved = self.context.memory.budgets.unsaved_seals.reserve(size_of(&batches).bytes).await;
        let (offsets, files) = loop {
            let offsets = from..batches[batches.len() - 1].offsets.end;
            let (spec, taken, wanted) = (spec.clone(), batches.clone(), offsets.clone());
            state.status.lock().seal_from = Some(from);
            let encoded = self.context.encode(output_limit(&batches).writing_memory(), move || {
                let mut rows = write::gather(&spec, &taken, &wanted)?;
                limit_output(&mut rows, &taken);
                let described = |segment: Segment| Ok((segment.describe(FileId::default())?, segment));
                write::encode(&spec, &rows, WriteKind::Seal)?.into_iter().map(described).collect()
            });
            let encoded = encoded.await;
            state.status.lock().seal_from = None;
            match encoded {
                Err(Error::TooLarge) => batches.truncate(batches.len() / 2),
                Err(error) => {
                    state.discard_if_damaged(&offsets, &error);
                    return Err(error.into());
                }
                Ok(files) => break (offsets, files),
            }
        };
        let seal = |files| TableOp::Seal { partition: state.partition, epoch, offsets: offsets.clone(), files };
        let files = self.saver.store_segments(state, WriteKind::Seal, Packing::Alone, files).await;
        self.saver.save(state, WriteKind::Seal, &offsets, files, None, seal).await?;
        self.context.make_room();
        counter!("baton_ingest_seals_total").increment(1);
        Ok(())
    }
}

/// Drops the partition's rows once they have been handed off for longer than `linger`.
pub async fn drop_handed_off(context: &Context, state: &PartitionState) {
    loop {
        sleep(POLL_INTERVAL).await;
        let lingered = context.clock().steady - context.config.linger.as_millis() as Millis;
        state.held.send_if_modified(|held| held.drop_handed_off(lingered));
    }
}

/// Waits before the first seal of an epoch, which may be what killed the last leader. The wait gives a heartbeat time to
/// tell the coordinator that this node is trying the seal too, and it grows with each failure.
async fn announce(state: &PartitionState, from: Offset, failures: u32) {
    {
        let mut status = state.status.lock();
        status.seal_from = Some(from);
        if failures > 1 {
            status.sealing = Some(format!(
                "{failures} ingesters have died or lost it while they sealed it, so its seals are put off and made \
                 smaller; check that each really has its --memory"
            ));
        }
    }
    sleep(POLL_INTERVAL * 2u32.pow(failures.min(MAX_PAUSE_DOUBLINGS))).await;
}
