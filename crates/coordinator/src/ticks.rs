//! Commits ingesters' ticks, and says which checkpoints are to blame for a refusal.

use crate::{term::Term, witnesses};
use baton_catalog::{Catalog, Draft, NewTick, Op, Refusal, TableOp};
use baton_types::{Partition, TableId};
use baton_wire::{CallError, CommitTick, TickOutcome};

pub(crate) async fn commit(term: &Term, CommitTick { table, tick }: CommitTick) -> Result<TickOutcome, CallError> {
    let commit = term.commit(table, vec![TableOp::SaveTick(NewTick::clone(&tick))]);
    let refusal = match witnesses::acknowledge(term, commit).await {
        Ok(_) => return Ok(TickOutcome::Saved),
        Err(CallError::Refused(refusal)) => refusal,
        Err(error) => return Err(error),
    };
    let refused = refused_checkpoints(&term.catalog(), term.env.now(), table, &tick);
    // A stale tick may fit the newest version, and is then sent again. No change of the catalog mends an invalid one.
    if refused.is_empty() && matches!(refusal, Refusal::Invalid(_)) {
        return Err(refusal.into());
    }
    Ok(TickOutcome::Refused(refused))
}

/// The checkpoints that `catalog` refuses, each after the accepted ones before it. All are named at once, so that a tick is
/// not refused again for the next.
fn refused_checkpoints(catalog: &Catalog, now: i64, table: TableId, tick: &NewTick) -> Vec<(Partition, Refusal)> {
    let mut draft = Draft::new(catalog, now, 0);
    let tried = tick.checkpoints.iter().map(|checkpoint| {
        (checkpoint.partition, draft.add([Op::Table(table, TableOp::Checkpoint(checkpoint.clone()))]))
    });
    tried.filter_map(|(partition, outcome)| Some((partition, outcome.err()?))).collect()
}
