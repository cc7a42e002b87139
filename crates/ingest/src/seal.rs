//! Sealing, which runs behind ingestion, and dropping what has been handed off.

use crate::{Ingester, held::Kind, pack::Packing, policy, slot::Slot, write};
use baton_catalog::TableOp;
use baton_holder::tail::{TailBatch, limit_output, output_limit, size_of};
use baton_segment::{Error, Segment};
use baton_types::{EnvExt, Epoch, FileId, FileLimits, Millis, Offset, TableSpec};
use metrics::counter;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// How often the policies are asked.
const LOOK: Duration = Duration::from_millis(500);
/// In decoded bytes. A seal is fetched whole, by servers whose memory this node does not know.
const MOST_SEAL_BYTES: u64 = 64 << 20;
/// After each ingester that has died while it sealed, seals are this many times smaller.
const SHRINK_PER_FAILURE: u64 = 4;
/// They double again after each this many that succeed.
const SEALS_PER_DOUBLING: u64 = 8;
/// The pause before a seal that others have failed at doubles with each of them, up to eight seconds.
const MOST_PAUSE_DOUBLINGS: u32 = 4;

impl Ingester {
    pub(crate) async fn seal(&self, slot: &Slot, epoch: Epoch) {
        let largest =
            FileLimits { rows: self.config.seal_rows, bytes: MOST_SEAL_BYTES }.within(self.budgets.seals.total());
        let (mut divisor, mut sealed_in_term) = (1, 0u64);
        let mut changes = slot.held.subscribe();
        loop {
            let failures = slot.status.lock().failed_seals;
            divisor = divisor.max(SHRINK_PER_FAILURE.saturating_pow(failures));
            let limits = FileLimits { rows: largest.rows / divisor, bytes: largest.bytes / divisor };
            // A lost file can be given up only when all before it has been handed off.
            let pressed = self.usage().is_pressed() || slot.has_lost();
            let (due, is_fetching) = {
                let held = changes.borrow_and_update();
                let (sealed, now) = (held.tail.sealed, self.clock().steady);
                let share =
                    if sealed_in_term == 0 { policy::first_seal_share(slot.table, slot.partition) } else { 1.0 };
                let batches =
                    policy::seal(&self.config, limits, held.spec.chunk.0, share, held.sealable(), now, pressed);
                let due = batches.map(|batches| (held.spec.clone(), batches.to_vec(), sealed));
                (due, held.reach(sealed) < held.tail.saved)
            };
            if due.is_none() {
                match self.merge(slot, epoch).await {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(why) => {
                        tracing::warn!(table = %slot.table, partition = %slot.partition, why, "not merged");
                        sleep(LOOK).await;
                    }
                }
            }
            if due.is_none() && is_fetching {
                // An inherited tail that does not fit is fetched and sealed in turns, so each turn must be quick.
                _ = timeout(LOOK, changes.changed()).await;
                continue;
            }
            if let Some((spec, batches, from)) = due {
                if sealed_in_term == 0 {
                    announce(slot, from, failures).await;
                }
                match self.seal_batches(slot, epoch, spec, batches, from).await {
                    Ok(()) => {
                        sealed_in_term += 1;
                        if sealed_in_term.is_multiple_of(SEALS_PER_DOUBLING) {
                            divisor = divisor.div_ceil(2);
                        }
                        continue;
                    }
                    Err(why) => tracing::warn!(table = %slot.table, partition = %slot.partition, why, "not sealed"),
                }
            }
            sleep(LOOK).await;
        }
    }

    /// Seals fewer of the batches if they come out much larger together than apart.
    async fn seal_batches(
        &self,
        slot: &Slot,
        epoch: Epoch,
        spec: Arc<TableSpec>,
        mut batches: Vec<Arc<TailBatch>>,
        from: Offset,
    ) -> Result<(), String> {
        let _until_saved = self.budgets.unsaved_seals.reserve(size_of(&batches).bytes).await;
        let (offsets, files) = loop {
            let offsets = from..batches[batches.len() - 1].offsets.end;
            let (spec, taken, wanted) = (spec.clone(), batches.clone(), offsets.clone());
            slot.status.lock().seal_from = Some(from);
            let encoded = self.encode(output_limit(&batches).writing_memory(), move || {
                let mut rows = write::gather(&spec, &taken, &wanted)?;
                limit_output(&mut rows, &taken);
                let described = |segment: Segment| Ok((segment.describe(FileId::default())?, segment));
                write::encode(&rows, Kind::Seal)?.into_iter().map(described).collect()
            });
            let encoded = encoded.await;
            slot.status.lock().seal_from = None;
            match encoded {
                Err(Error::TooLarge) => batches.truncate(batches.len() / 2),
                encoded => break (offsets.clone(), encoded.map_err(|error| slot.encoding_failed(&offsets, &error))?),
            }
        };
        let seal = |files| TableOp::Seal { partition: slot.partition, epoch, offsets: offsets.clone(), files };
        let files = self.store_segments(slot, Kind::Seal, Packing::Alone, files).await;
        self.save(slot, Kind::Seal, &offsets, files, seal).await?;
        self.make_room();
        counter!("baton_ingest_seals_total").increment(1);
        Ok(())
    }

    pub(crate) async fn drop_handed_off(&self, slot: &Slot) {
        loop {
            sleep(LOOK).await;
            let lingered = self.clock().steady - self.config.linger.as_millis() as Millis;
            slot.held.send_if_modified(|held| held.drop_handed_off(lingered));
        }
    }

    /// Runs `work` at low priority, when it can have a thread and its `memory`.
    pub(crate) async fn encode<T: Send + 'static>(&self, memory: u64, work: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = (self.encoders.clone().acquire_owned().await, self.budgets.seals.reserve(memory).await);
        self.env.background(move || (work(), turn).0).await
    }
}

/// The first seal of a term may be what killed the last leader. So a heartbeat is given time to say that it is being
/// tried, and it is put off for longer after each failure.
async fn announce(slot: &Slot, from: Offset, failures: u32) {
    {
        let mut status = slot.status.lock();
        status.seal_from = Some(from);
        if failures > 1 {
            status.sealing = Some(format!(
                "{failures} ingesters have died or lost it while they sealed it, so its seals are put off and made \
                 smaller; check that each really has its --memory"
            ));
        }
    }
    sleep(LOOK * 2u32.pow(failures.min(MOST_PAUSE_DOUBLINGS))).await;
}
