//! Commits a client's change. However many copies of the request arrive, and at whichever leaders, they have one outcome.

use crate::{
    loads::{self, Loader},
    members::HEARTBEAT_FRESH_FOR,
    retention,
    term::{TICK, Term},
    upgrade,
};
use baton_catalog::{Catalog, Op, Refusal, TableOp};
use baton_types::{Millis, TableId, Version, time::MINUTE};
use baton_wire::{CallError, Propose};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// How long the creation of a table waits to learn deep storage's time.
const STORE_CLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// Deep storage's clock may be this far behind without holding a table's clock back. The undo period covers far more.
const STORE_CLOCK_TOLERANCE: Millis = 5 * MINUTE;

/// Waits until another node is heard, and returns the time that the nodes agree on.
async fn agreed_time(term: &Term) -> Millis {
    loop {
        if let Some(time) = term.agreed_time() {
            return time;
        }
        sleep(TICK).await;
    }
}

/// The latest that the time can be by deep storage's clock, which may have another source than the nodes' clocks. A store
/// that does not answer in time sets no limit, so that tables can be created while it is full or down.
async fn latest_by_deep_storage(term: &Term) -> Millis {
    let now = timeout(STORE_CLOCK_TIMEOUT, term.deep.now()).await.ok().and_then(Result::ok).flatten();
    now.map_or(Millis::MAX, |now| now.saturating_add(STORE_CLOCK_TOLERANCE))
}

/// A backup has a table as unfinished if its statement was running. It makes way for the table that the statement went on to make.
async fn drop_if_unfinished(term: &Term, table: TableId) -> Result<(), CallError> {
    if term.catalog().is_unfinished(table) {
        term.committer.commit(vec![Op::DropTable(table)]).await?;
        // This lets the nodes see it go, before another table has its id.
        sleep(HEARTBEAT_FRESH_FOR).await;
    }
    Ok(())
}

/// Commits `ops`, of which `op` creates or updates a table, together with the time that its clock starts from.
async fn declare(term: &Term, mut ops: Vec<Op>, op: Op, senders_clock: Millis) -> Result<Arc<Catalog>, CallError> {
    if let Op::CreateTableAgain(_, identity) = op {
        drop_if_unfinished(term, identity.id).await?;
    }
    // This node's clock alone is not trusted. A node that sends a request sends heartbeats too, so the wait is brief.
    // The sender's clock is a limit too, or more rows could be hidden than the client has agreed to.
    let mut wall = agreed_time(term).await.min(senders_clock);
    if let Op::Table(table, TableOp::Update(spec) | TableOp::UpdateIfUnchanged { spec, .. }) = op {
        retention::turn_back_for_update(term, table, &spec, wall).await?;
        wall = wall.min(retention::latest_restart(term, table).unwrap_or(wall));
    } else {
        // A table's deletions go by measured time from this moment on, so every clock that can be asked is asked.
        wall = wall.min(latest_by_deep_storage(term).await);
    }
    ops.push(Op::StartClocks(wall));
    term.committer.commit(ops).await
}

/// Commits a proposal at most once, and returns the version that has it.
pub(crate) async fn run(
    term: &Term,
    loader: &Loader,
    Propose { stamp, id, op, receipt, clock, premises }: Propose,
) -> Result<Version, CallError> {
    let mut ops = vec![Op::Once { stamp, id }];
    ops.extend(receipt.map(Op::Receipt));
    ops.extend(premises.map(Op::Require));
    ops.push(op.clone());
    let outcome = match op {
        Op::Lead { .. }
        | Op::RaiseFloor(_)
        | Op::Once { .. }
        | Op::Never { .. }
        | Op::Receipt(_)
        | Op::Require(_)
        | Op::StartClocks(_)
        | Op::ColdScrubbed(..)
        | Op::AddWitnesses(_)
        | Op::SetQuorum(_)
        | Op::Table(_, TableOp::Tick(_)) => {
            return Err(Refusal::Invalid("only a coordinator does that".into()).into());
        }
        Op::Table(
            table,
            TableOp::FinishLoad { load, files } | TableOp::FinishReplay(baton_catalog::Replay { load, files, .. }),
        )
        | Op::View(baton_catalog::ViewOp::Finish { table, load, files, .. }) => {
            term.during(loads::finish(loader, ops, table, load, files)).await?
        }
        Op::CreateTable(_)
        | Op::CreateTableAgain(..)
        | Op::Relation(baton_catalog::RelationOp::BeginTable { .. })
        | Op::View(baton_catalog::ViewOp::Create { .. })
        | Op::Table(_, TableOp::Update(_) | TableOp::UpdateIfUnchanged { .. }) => {
            term.during(declare(term, ops, op, clock)).await?
        }
        Op::Forget(id) => {
            // A node that is heard joins again, and one that has just stopped still counts as heard.
            sleep(HEARTBEAT_FRESH_FOR).await;
            let node = term.catalog().nodes.get(&id).cloned();
            match node.filter(|node| term.members.lock().is_heard(&node.name, Instant::now())) {
                Some(node) => {
                    let why = format!("{} is running and would join again; stop it first", node.name);
                    Err(Refusal::Stale(why).into())
                }
                None => term.committer.commit(ops).await,
            }
        }
        Op::Table(table, TableOp::SetClock(_)) => {
            let is_held = term.catalog().tables.get(&table).is_some_and(|it| it.is_held());
            if !is_held && retention::is_before_holds(term).await {
                let why = "a restore is under way, and its events could become too old before they are read again; \
                    first hold the table, or start the ingesters (docs/guides/catalog.md)";
                Err(Refusal::Stale(why.into()).into())
            } else {
                term.committer.commit(ops).await
            }
        }
        Op::FinishUpgrade(format) => match term.during(upgrade::await_nodes(term, format)).await? {
            Ok(()) => term.committer.commit(ops).await,
            Err(refusal) => Err(refusal.into()),
        },
        _ => term.committer.commit(ops).await,
    };
    let refusal = match outcome {
        Err(CallError::Refused(Refusal::Repeated(version))) => return Ok(version),
        Err(CallError::Refused(refusal)) => refusal,
        outcome => return outcome.map(|catalog| catalog.version),
    };
    // A refusal promises that no copy of the request has been carried out, or ever will be. So it is committed too.
    match term.committer.commit(vec![Op::Never { stamp, id }]).await {
        Err(CallError::Refused(Refusal::Repeated(version))) => Ok(version),
        Err(CallError::Refused(why)) if stamp < term.catalog().floor => Err(CallError::Failed(why.to_string())),
        Ok(_) | Err(CallError::Refused(_)) => Err(refusal.into()),
        Err(unknown) => Err(unknown),
    }
}
