//! Sealing, which runs behind ingestion, and dropping what has been handed off.

use crate::{
    Ingester,
    held::{Batch, Kind},
    policy,
    slot::Slot,
    write,
};
use baton_catalog::TableOp;
use baton_segment::Segment;
use baton_types::{EnvExt, Epoch, FileId, Millis, Offset, TableSpec};
use metrics::counter;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// How often the policies are asked.
const LOOK: Duration = Duration::from_millis(500);

impl Ingester {
    pub(crate) async fn seal(&self, slot: &Slot, epoch: Epoch) {
        loop {
            // A lost file can be given up only when all before it has been handed off.
            let pressed = self.usage().is_pressed() || slot.has_lost();
            let due = {
                let held = slot.held.borrow();
                let (sealed, now) = (held.tail.sealed, self.clock().steady);
                let batches = policy::seal(&self.config, held.spec.chunk.0, held.run_from(sealed), now, pressed);
                batches.map(|batches| (held.spec.clone(), batches.to_vec(), sealed))
            };
            if let Some((spec, batches, from)) = due {
                match self.seal_batches(slot, epoch, spec, batches, from).await {
                    Ok(()) => continue,
                    Err(why) => tracing::warn!(table = %slot.table, partition = %slot.partition, why, "not sealed"),
                }
            }
            sleep(LOOK).await;
        }
    }

    async fn seal_batches(
        &self,
        slot: &Slot,
        epoch: Epoch,
        spec: Arc<TableSpec>,
        batches: Vec<Arc<Batch>>,
        from: Offset,
    ) -> Result<(), String> {
        let offsets = from..batches[batches.len() - 1].offsets.end;
        let taken = offsets.clone();
        let encoded = self.encode(move || {
            let described = |segment: Segment| Ok((segment.describe(FileId::default())?, segment));
            write::encode(&write::gather(&spec, &batches, &taken)?, Kind::Seal)?.into_iter().map(described).collect()
        });
        let seal = |files| TableOp::Seal { partition: slot.partition, epoch, offsets: offsets.clone(), files };
        self.save(slot, Kind::Seal, &offsets, encoded.await?, seal).await?;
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

    /// Runs `work` at low priority, and only a few at a time, since each needs memory to sort in.
    pub(crate) async fn encode<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, baton_segment::Error> + Send + 'static,
    ) -> Result<T, String> {
        let turn = self.encoders.clone().acquire_owned().await;
        self.env.background(move || (work(), turn).0).await.map_err(|error| error.to_string())
    }
}
