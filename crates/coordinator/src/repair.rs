//! Carries out what [`crate::placement`] asks for: moves, releases, and comparing the servers' disks with the catalog.

use crate::{
    caught_up::CaughtUp,
    copies::{hold, time_limit},
    jobs::Scheduler,
    members::{Liveness, Member},
    placement::Move,
    placer::Placer,
    suspects::Suspects,
    term::{TICK, Term},
};
use baton_catalog::{Role, TableOp};
use baton_types::{FileId, Format, NodeId};
use baton_wire::{CallError, Inventory, Ping, Release, TransportExt};
use futures::future::join_all;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

/// The pause while placement has segments left to look at. It lets handoffs take the placement's lock in between.
const BUSY_PAUSE: Duration = Duration::from_millis(2);
/// The timeout of asking a server for the list of its files.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The pause before a server is asked again after that has failed.
const RETRY_PAUSE: Duration = Duration::from_millis(300);
/// How often a server is asked for its files, since files get damaged and releases get lost.
const INVENTORY_EVERY: Duration = Duration::from_secs(10);
/// Each file on the server adds this to that interval, so that the cost stays the same however many it has.
const INVENTORY_PER_SEGMENT: Duration = Duration::from_millis(20);
/// The pause between two rounds of pings, and how long a server may take to answer one.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(5);

/// What repair needs of the other duties.
pub(crate) struct Repair {
    pub placer: Arc<Placer>,
    /// A server keeps the inputs of the jobs that it runs.
    pub scheduler: Arc<Scheduler>,
    /// The files that a server could not load are added to these.
    pub suspects: Arc<Suspects>,
    pub caught_up: Arc<CaughtUp>,
}

/// Starts the moves and releases that are due, and keeps an audit running for each server that is up.
pub(crate) async fn run(repair: Arc<Repair>) {
    let term = &repair.placer.term;
    let mut audits = BTreeMap::<(NodeId, u64), DropGuard>::new();
    loop {
        let servers = term.members(Role::Server);
        let now = Instant::now();
        let total_bytes_per_s = term.config.pace.total_bytes_per_s >> term.health.lock().store.level;
        let (moves, mut releases, turn, behind) = {
            let mut placement = repair.placer.placement();
            placement.set_servers(&servers);
            placement.pace.total_bytes_per_s = total_bytes_per_s;
            let current = |server: &&Member| server.liveness == Liveness::Up && placement.is_complete(server.id);
            repair.caught_up.add(servers.iter().filter(current).map(|it| (it.id, it.incarnation)));
            (placement.moves(now), placement.releases(now), repair.placer.next_turn(), placement.is_behind())
        };
        moves.into_iter().for_each(|step| term.spawn(carry_out(repair.clone(), step)));
        for server in &servers {
            if let Some(files) = releases.remove(&server.id) {
                term.spawn(release(repair.clone(), server.id, server.incarnation, files, turn));
            }
        }

        // A server gets a new audit whenever it restarts or comes back. Dropping the guard of an old one cancels it.
        let mut last = std::mem::take(&mut audits);
        for spell in servers.iter().filter(|it| it.liveness == Liveness::Up).map(|it| (it.id, it.incarnation)) {
            let audit = last.remove(&spell).unwrap_or_else(|| {
                let over = CancellationToken::new();
                let audit = over.clone().run_until_cancelled_owned(audit(repair.clone(), spell.0, spell.1));
                term.spawn(async { _ = audit.await });
                over.drop_guard()
            });
            audits.insert(spell, audit);
        }
        drop(last);
        sleep(if behind { BUSY_PAUSE } else { TICK }).await;
    }
}

/// Pings the servers that are heard, so that one which nothing can reach comes to count as lost.
pub(crate) async fn ping_servers(term: Arc<Term>) {
    term.members.lock().forget_calls();
    let ping = async |server: Member| {
        let reply = term.transport.call(&server.node.address, Ping, PING_TIMEOUT).await;
        term.members.lock().note_call(&server.node.name, reply.is_ok());
    };
    loop {
        sleep(PING_INTERVAL).await;
        let mut servers = term.members(Role::Server);
        servers.retain(|server| server.liveness != Liveness::Awaited);
        join_all(servers.into_iter().map(ping)).await;
    }
}

/// Carries out one move. The commit that takes a segment off one server puts it on another that has already loaded it.
async fn carry_out(repair: Arc<Repair>, step: Move) {
    let term = &repair.placer.term;
    let outcome = async {
        if let Some(server) = step.to {
            hold(&repair.placer, server, step.file).await?;
            metrics::counter!("baton_moved_bytes_total", "cause" => step.cause.name()).increment(step.file.bytes);
        }
        match step.holders.clone() {
            Some(holders) => {
                term.commit(step.key.table, vec![TableOp::Place { segment: step.key.id, holders }]).await.map(drop)
            }
            None => Ok(()),
        }
    };
    let outcome = outcome.await;
    if let Err(CallError::Failed(_)) = outcome {
        repair.suspects.add(step.key.table, [step.key.id]);
    }
    repair.placer.placement().finish(&step, outcome.is_ok(), Instant::now());
}

/// Tells a server to delete its copies of `files`. Any that are left, because a job reads them or the call fails, are found
/// again by the next audit.
async fn release(repair: Arc<Repair>, server: NodeId, incarnation: u64, mut files: Vec<FileId>, turn: u64) {
    let term = &repair.placer.term;
    // A restarted server has forgotten the newest epoch, and a deposed leader would have it delete all newer files.
    let Some(head) = term.replica.head().await.ok().filter(|head| head.epoch == term.epoch) else { return };
    repair.scheduler.jobs.lock().spare_inputs(server, &mut files);
    let mut garbage = BTreeSet::from_iter(files);
    let spare = head.files_among(&garbage);
    for file in &spare {
        garbage.remove(&file.id);
    }
    let time_limit = time_limit(spare.iter().map(|file| file.bytes).sum());
    // A long query reads the files of its version from deep storage, so their originals must be good before the copies go.
    let is_leased = |file: &FileId| head.long_queries.values().any(|query| query.may_read(*file, head.version));
    let (leased, garbage) = garbage.into_iter().partition(is_leased);
    let release = Release { turn, epoch: term.epoch, incarnation, garbage, spare, leased };
    _ = term.call(server, release, time_limit).await;
}

/// Compares a server's disk with the catalog, now and at intervals.
async fn audit(repair: Arc<Repair>, server: NodeId, incarnation: u64) {
    let term = &repair.placer.term;
    loop {
        let before = term.catalog();
        let empties_cache = before.draining.contains(&server) && before.format >= Format::V0_4_1;
        let Ok(files) = term.call(server, Inventory { epoch: term.epoch, empties_cache }, TIMEOUT).await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let pause = INVENTORY_EVERY + INVENTORY_PER_SEGMENT * files.len() as u32;
        let missing = repair.placer.placement().reconcile(server, incarnation, files, &before, Instant::now());
        if missing > 0 {
            tracing::warn!(%server, missing, "a server lacks segments that it should hold");
        }
        drop(before);
        // The next comparison comes early if the server reports a new problem, which may be a damaged file.
        let problem = || {
            let name = term.catalog().nodes.get(&server)?.name.clone();
            term.members.lock().beat(&name)?.report.problem.clone()
        };
        let known = problem();
        let since = Instant::now();
        while since.elapsed() < pause && problem() == known {
            sleep(10 * TICK).await;
            // The end of a drain waits for it.
            if term.catalog().draining.contains(&server) {
                let holding = repair.placer.placement().holding(server);
                if holding.is_empty && !holding.has_empty_disk {
                    break;
                }
            }
        }
    }
}
