//! Merges a thin partition's checkpoints, and moves old checkpoints out of their packs.
//!
//! A checkpoint costs memory on several nodes and a place in the catalog, however few rows it has. And a pack is deleted
//! only when none of its files is in use, so one slow partition could keep other tables' erased rows in deep storage.

use crate::{
    Ingester,
    held::Kind,
    policy::{self, Merging},
    slot::Slot,
    write,
};
use baton_catalog::{Merge, TableOp};
use baton_holder::tail;
use baton_types::{Epoch, FileId};

impl Ingester {
    /// Makes the merge that is due, if there is one. Returns whether it did.
    pub(crate) async fn merge(&self, slot: &Slot, epoch: Epoch) -> Result<bool, String> {
        let (due, spec, merges) = {
            let held = slot.held.borrow();
            (policy::merge(&self.config, &held.checkpoints(), self.clock().steady), held.spec.clone(), held.tail.merges)
        };
        let Some(Merging { batches, packing }) = due else { return Ok(false) };
        let offsets = batches[0].offsets.start..batches[batches.len() - 1].offsets.end;
        let (wanted, memory) = (offsets.clone(), tail::output_limit(&batches).writing_memory());
        let _until_saved = self.budgets.unsaved_seals.reserve(tail::size_of(&batches).bytes).await;
        let encoded = self.encode(memory, move || {
            let segments = write::encode(&write::gather(&spec, &batches, &wanted)?, Kind::Merge)?;
            assert!(segments.len() <= 1, "merged checkpoints outgrew one file");
            segments
                .into_iter()
                .map(|segment| Ok((segment.describe(FileId::default())?, segment)))
                .collect::<Result<_, _>>()
        });
        let files = encoded.await.map_err(|error| slot.encoding_failed(&offsets, &error))?;
        let files = self.store_segments(slot, Kind::Merge, packing, files).await;
        self.save(slot, Kind::Merge, &offsets, files, |mut files| {
            let (partition, offsets) = (slot.partition, offsets.clone());
            TableOp::MergeCheckpoints(Merge { partition, epoch, merges, offsets, file: files.pop() })
        })
        .await?;
        metrics::counter!("baton_ingest_merges_total").increment(1);
        Ok(true)
    }
}
