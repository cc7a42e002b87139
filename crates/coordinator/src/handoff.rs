//! Hands seals off from ingesters to servers: servers load a seal's files, and one commit then moves `cut` past them.

use crate::{
    copies::{NewFile, load_and_commit},
    placer::Placer,
};
use baton_catalog::{TableOp, Tail};
use baton_types::{Partition, TableId};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// A partition that is behind hands off this many seals at a time.
const SEALS_AT_ONCE: usize = 8;
/// The pause before a partition tries again after its handoff has failed.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Runs one handoff at a time for each partition that has a seal waiting.
pub(crate) async fn run(placer: Arc<Placer>) {
    let term = &placer.term;
    let mut busy = BTreeSet::new();
    let mut running = FuturesUnordered::new();
    loop {
        let catalog = term.catalog();
        for table in catalog.tables.values() {
            for (partition, tail) in table.partitions() {
                if tail.cut < tail.sealed && busy.insert((table.id, partition)) {
                    running.push(hand_off(&placer, table.id, partition, tail.clone()));
                }
            }
        }
        tokio::select! {
            biased;
            Some(done) = running.next() => {
                busy.remove(&done);
            }
            () = term.wait_for_version_after(catalog.version, Duration::MAX) => {}
        }
    }
}

/// Makes one attempt to hand off a partition's oldest seals. Returns the partition, whatever came of it.
async fn hand_off(placer: &Arc<Placer>, table: TableId, partition: Partition, tail: Arc<Tail>) -> (TableId, Partition) {
    let started = Instant::now();
    let seals = tail.entries_in(&(tail.cut..tail.sealed));
    let first = |count: usize| async move {
        let seals = &seals[..seals.len().min(count)];
        let to = seals.last().expect("a seal is waiting").offsets.end;
        let files = NewFile::all(seals.iter().flat_map(|seal| seal.files.clone()), None);
        load_and_commit(placer, table, &files, None, vec![TableOp::Handoff { partition, to }]).await
    };
    // A seal with a damaged file must get to the front, which is where ingesters look for one to repair.
    let outcome = match first(SEALS_AT_ONCE).await {
        Err(_) if seals.len() > 1 => first(1).await,
        outcome => outcome,
    };
    match outcome {
        Ok(()) => {
            placer.term.report(table, "handoff", None);
            metrics::histogram!("baton_handoff_seconds").record(started.elapsed());
        }
        Err(error) => {
            placer.term.report(table, "handoff", Some(format!("partition {partition} cannot be handed off: {error}")));
            sleep(RETRY_PAUSE).await;
        }
    }
    (table, partition)
}
