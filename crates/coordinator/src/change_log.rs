//! Logs between which events each load and deletion takes effect. A restore loses that with the catalog, and needs it to repeat them.

use baton_catalog::{Catalog, Draft, Op, TableOp};
use baton_types::{Offset, TableId};
use std::collections::BTreeMap;

/// It comes before the commit, so that no crash leaves a change without its line.
pub(crate) fn note(base: &Catalog, draft: &Draft) {
    use TableOp::*;
    let is_change = |op: &Op| matches!(op, Op::Table(_, FinishLoad { .. } | Delete { .. } | Forget { .. }));
    if !draft.ops().iter().any(is_change) {
        return;
    }
    let mut fences = BTreeMap::<TableId, Vec<Offset>>::new();
    for op in draft.ops() {
        let Op::Table(id, op) = op else { continue };
        let Some(table) = base.tables.get(id) else { continue };
        let saved = fences.entry(*id).or_insert_with(|| table.fence());
        let (change, fence) = match op {
            Checkpoint(checkpoint) => {
                if let Some(saved) = saved.get_mut(checkpoint.partition.0 as usize) {
                    *saved = checkpoint.offsets.end;
                }
                continue;
            }
            FinishLoad { load, .. } => match table.loads.get(load).filter(|load| load.replace.is_some()) {
                Some(load) => ("replacement", &load.fence),
                None => ("load", &*saved),
            },
            Delete { .. } | Forget { .. } => ("deletion", &*saved),
            _ => continue,
        };
        let (version, offsets) = (draft.catalog().version, table.describe_fence(fence));
        tracing::info!(table = %table.spec.name, %change, %version, %offsets, "changing rows");
    }
}
