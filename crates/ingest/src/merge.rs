//! Merges a thin partition's checkpoints, and moves old checkpoints out of their packs.
//!
//! A checkpoint costs memory on several nodes and a place in the catalog, however few rows it has. And a pack is deleted
//! only when none of its files is in use, so one slow partition could keep other tables' erased rows in deep storage.

use crate::{
    context::Context,
    held::WriteKind,
    partition::PartitionState,
    policy::{self, PlannedMerge},
    save::{SaveError, Saver},
    write,
};
use baton_catalog::{Merge, TableOp};
use baton_holder::tail;
use baton_types::{Epoch, FileId};

/// Makes the merge that is due, if there is one. Returns whether it did.
pub async fn run_if_due(
    context: &Context,
    saver: &Saver,
    state: &PartitionState,
    epoch: Epoch,
) -> Result<bool, SaveError> {
    let (due, spec, merges) = {
        let held = state.held.borrow();
        (
            policy::merge(&context.config, &held.checkpoints(), context.clock().steady),
            held.spec.clone(),
            held.tail.merges,
        )
    };
    let Some(PlannedMerge { batches, packing }) = due else { return Ok(false) };
    let offsets = batches[0].offsets.start..batches[batches.len() - 1].offsets.end;
    let wanted = offsets.clone();
    let _until_saved = context.memory.budgets.unsaved_seals.reserve(tail::size_of(&batches).bytes).await;
    let encoded = context.encode(tail::output_limit(&batches).writing_memory(), move || {
        let segments = write::encode(&spec, &write::gather(&spec, &batches, &wanted)?, WriteKind::Merge)?;
        assert!(segments.len() <= 1, "merged checkpoints outgrew one file");
        segments
            .into_iter()
            .map(|segment| Ok((segment.describe(FileId::default())?, segment)))
            .collect::<Result<_, _>>()
    });
    let files = encoded.await.inspect_err(|error| state.discard_if_damaged(&offsets, error))?;
    let files = saver.store_segments(state, WriteKind::Merge, packing, files).await;
    let merge = |mut files: Vec<_>| {
        let offsets = offsets.clone();
        TableOp::MergeCheckpoints(Merge { partition: state.partition, epoch, merges, offsets, file: files.pop() })
    };
    saver.save(state, WriteKind::Merge, &offsets, files, None, merge).await?;
    metrics::counter!("baton_ingest_merges_total").increment(1);
    Ok(true)
}
