//! After the faults and the clients have stopped: the cluster comes to rest, whole and tidy, and can lose any node.

use super::{Violation, ensure, horizons::CLOCKS};
use crate::{
    clients::{
        admin::keep_all_local,
        queries::{Shape, ask},
    },
    cluster::Cluster,
    faults::is_intact,
    scenario::Fault,
    world::{Volume, ms},
};
use baton_broker::QueryOptions;
use baton_catalog::{Role, SegmentEntry};
use baton_types::{FileId, FileRef, Interval, Intervals, QueryId};
use baton_wire::{Ingestion, NodeState};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const SETTLES: &str = "the cluster settles after the faults stop";
const TWO_COPIES: &str = "promise 4: no single node has the only copy";
const TIMEOUT: Duration = ms(300_000);
/// As long as a query waits for a follower.
const FOLLOWING: Duration = ms(100);

/// With cold rows it settles twice: with them in deep storage alone, and after they have been brought back.
pub async fn settle(cluster: &Cluster) -> Result<(), Violation> {
    if cluster.scenario.cold_rows {
        come_to_rest(cluster).await?;
        keep_all_local(cluster).await;
    }
    come_to_rest(cluster).await
}

async fn come_to_rest(cluster: &Cluster) -> Result<(), Violation> {
    let give_up = Instant::now() + TIMEOUT;
    loop {
        let settled = is_at_rest(cluster).await.and_then(|()| has_exactly_its_files(cluster));
        if settled.is_ok() || Instant::now() >= give_up {
            return settled;
        }
        sleep(ms(1_000)).await;
    }
}

async fn is_at_rest(cluster: &Cluster) -> Result<(), Violation> {
    let status = cluster.status().await.ok_or(Violation { checker: SETTLES, what: "no coordinator leads".into() })?;
    let table = cluster.table();
    for (partition, log) in &cluster.history.lock().log {
        let saved = table.tails.get(partition.0 as usize).map(|tail| tail.log_offset(tail.saved));
        ensure!(
            saved > log.iter().rfind(|logged| !logged.is_lost).map(|last| last.offset),
            SETTLES,
            "partition {partition} is at {saved:?}: {status:?}"
        );
    }
    // Machines keep their own skew for good, but a jump of all clocks ends with the faults, and must leave no trace.
    if let Some(retention) = table.spec.retention.filter(|_| !cluster.scenario.faults.contains(&Fault::Skew)) {
        let early = table.retained().from - (cluster.world.now() - retention.0);
        ensure!(early <= 0, CLOCKS, "rows are hidden {early} ms before their time");
    }
    let partly_expired = cluster.ledger.partly_expired_days(&table);
    let due = Intervals::from(Interval::new(table.kept().from, table.closing.due_before)).subtract(&partly_expired);
    let is_overdue = |segment: &&Arc<SegmentEntry>| {
        let catalog = cluster.ledger.catalog();
        !segment.is_summary() && !table.is_frozen(segment, catalog.version, catalog.format)
    };
    let overdue = due.iter().flat_map(|days| table.timeline.descendants(None, days)).find(is_overdue);
    ensure!(overdue.is_none(), SETTLES, "{overdue:?} has not been rolled up");
    let reading = status.tables.iter().flat_map(|it| &it.partitions).all(|it| it.state == Ingestion::Reading);
    let up = status.nodes.iter().all(|node| node.state == NodeState::Up);
    ensure!(status.settled && status.tables.len() == 1 && reading && up, SETTLES, "{status:?}");
    Ok(())
}

fn has_exactly_its_files(cluster: &Cluster) -> Result<(), Violation> {
    let (catalog, table) = (cluster.ledger.catalog(), cluster.table());
    for segment in table.timeline.iter() {
        // The system's word that a segment is cold counts only if the segment is old enough by the true time.
        let is_old =
            table.spec.keep.local.is_some_and(|local| segment.file.spans.hull().to <= cluster.world.now() - local.0);
        let wanted = if is_old { table.copies_wanted(&segment.file) } else { table.spec.replicas.into() };
        let copies = BTreeSet::from_iter(&segment.holders).len();
        ensure!(copies == wanted, TWO_COPIES, "{} has {copies} holders, not {wanted}", segment.id());
    }
    has_exactly(&cluster.deep, "deep storage", catalog.files().collect())?;
    for server in cluster.with_role(Role::Server) {
        let id = catalog.node(server.name).map(|(id, _)| id);
        let placed = table.timeline.iter().filter(|segment| id.is_some_and(|id| segment.holders.contains(&id)));
        has_exactly(&server.disk, server.name, placed.map(|segment| segment.file.file).collect())?;
    }
    Ok(())
}

fn has_exactly(volume: &Volume, name: &str, files: Vec<FileRef>) -> Result<(), Violation> {
    let mut others: BTreeSet<FileId> = volume.state.lock().files.keys().filter_map(|path| path.parse().ok()).collect();
    files.iter().flat_map(|file| file.objects()).for_each(|object| _ = others.remove(&object));
    ensure!(others.is_empty(), SETTLES, "{name} keeps garbage: {others:?}");
    let damaged = files.iter().find(|file| !is_intact(volume, file));
    ensure!(damaged.is_none(), TWO_COPIES, "{name} lacks a good copy of {damaged:?}");
    Ok(())
}

/// Destroys any one node. Even without deep storage's files, the others must have every row.
pub async fn lose_a_node(cluster: &Arc<Cluster>) -> Result<(), Violation> {
    let dice = &cluster.world.dice;
    let role = dice.one_of([Role::Server, Role::Server, Role::Ingester, Role::Coordinator]);
    let victim = dice.any(cluster.with_role(role)).expect("every role has a node");
    victim.process().kill();
    // A follower that is short of memory leaves a tail to deep storage.
    if role != Role::Ingester || cluster.scenario.gentle {
        // A checkpoint that was committed this very moment is still on its way to the follower, from deep storage.
        let newest = cluster.table().tails.iter().filter_map(|tail| Some(tail.entries.last()?.at)).max();
        let age = newest.map_or(FOLLOWING, |at| ms((cluster.world.now() - at).max(0) as u64));
        if role == Role::Ingester && age < FOLLOWING {
            sleep(FOLLOWING - age).await;
        }
        cluster.deep.state.lock().unreadable = Some(FileId::FOLDER);
    }
    let options = QueryOptions { cache: false, ..QueryOptions::new(QueryId(0)) };
    let raw_time = Interval::new(cluster.table().closing.end(), Interval::ALL.to);
    for (shape, window) in [(Shape::EveryRow, raw_time), (Shape::ByKey, Interval::ALL)] {
        ask(cluster.clone(), shape, None, window, options).await;
        let error = cluster.history.lock().queries.last().and_then(|asked| asked.outcome.as_ref().err().cloned());
        ensure!(error.is_none(), TWO_COPIES, "without {}: {error:?}", victim.name);
    }
    Ok(())
}
