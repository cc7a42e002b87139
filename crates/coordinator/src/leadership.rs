//! All that a coordinator does while it leads: this starts the duties, gives each what it needs, and answers requests.
//!
//! Whoever holds several locks takes them in this order: loads, placement, members, jobs, the term's problems.

use crate::{
    caught_up::CaughtUp,
    cold_scrub,
    commit::{self, Committed, Committer},
    commit_copies,
    context::Context,
    garbage::{self, Collector},
    handoff,
    jobs::{self, Scheduler},
    live,
    loads::{self, Loader},
    long_queries,
    partitions::{self, Watchers},
    placer::Placer,
    propose, rejects,
    repair::{self, Repair},
    retention, status,
    suspects::{self, Suspects},
    term::{TICK, Term},
    witnesses,
};
use baton_catalog::{Catalog, Op, Refusal, Role, TableOp, Tail};
use baton_types::Version;
use baton_wire::{AssignmentChanges, Assignments, CallError, Propose, Save, Status, WatchTails, Welcome};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// The state that a leader needs to answer requests. When the term ends, all of it is dropped.
pub(crate) struct Leadership {
    pub term: Arc<Term>,
    pub placer: Arc<Placer>,
    loader: Arc<Loader>,
    scheduler: Arc<Scheduler>,
    caught_up: Arc<CaughtUp>,
    watchers: Watchers,
}

impl Leadership {
    /// Starts a term and all its duties. `catalog` is the version that has the claim, which took `claiming` to commit.
    pub fn begin(context: Arc<Context>, catalog: Arc<Catalog>, claiming: Duration) -> Arc<Self> {
        crate::change_log::note_inherited_tables(&catalog, &*context.env);
        let (committer, changes) = Committer::new(catalog, claiming);
        let term = Arc::new(Term::new(context, committer));
        let placer = Arc::new(Placer::new(term.clone()));
        let suspects = Arc::new(Suspects::default());
        let scheduler = Arc::new(Scheduler::new(placer.clone(), suspects.clone()));
        let collector = Arc::new(Collector::new(term.clone(), scheduler.clone()));
        let loader = Arc::new(Loader::new(placer.clone()));
        let caught_up = Arc::new(CaughtUp::default());
        let unsnapshotted = Arc::new(AtomicU64::new(0));

        term.spawn({
            let (term, collector, unsnapshotted) = (term.clone(), collector.clone(), unsnapshotted.clone());
            async move {
                let notify = |Committed { version, retired, weight }| {
                    garbage::retire(&collector, &retired, version);
                    unsnapshotted.fetch_add(weight, Ordering::Relaxed);
                };
                let mut seen = term.replica.watch();
                tokio::select! {
                    biased;
                    _ = seen.wait_for(|catalog| catalog.epoch > term.epoch) => {}
                    () = commit::run(&term, &term.committer, changes, notify) => {}
                }
                term.end();
            }
        });
        term.spawn(register_nodes(term.clone()));
        term.spawn(crate::health::keep_judging(term.clone()));
        term.spawn(witnesses::keep_adding(term.clone()));
        term.spawn(crate::quorum::keep_choosing(term.clone()));
        term.spawn(partitions::assign(term.clone(), caught_up.clone()));
        term.spawn(partitions::discover(term.clone()));
        term.spawn(partitions::release_dropped(term.clone()));
        term.spawn(partitions::reconcile_log(term.clone()));
        term.spawn(live::keep_sharding(term.clone()));
        term.spawn(live::keep_listing(term.clone()));
        term.spawn(suspects::run(term.clone(), suspects.clone()));
        term.spawn(cold_scrub::run(term.clone()));
        term.spawn(cold_scrub::revisit(term.clone()));
        term.spawn(retention::expire(term.clone()));
        term.spawn(rejects::merge_small_files(term.clone()));
        term.spawn(retention::snapshot(term.clone(), unsnapshotted));
        term.spawn(retention::trim(term.clone()));
        term.spawn(commit_copies::keep_copying(term.clone()));
        term.spawn(crate::etcd_quota::watch(term.clone()));
        term.spawn(garbage::sweep(collector.clone()));
        term.spawn(garbage::free_packs(collector));
        term.spawn(long_queries::end_lapsed(term.clone()));
        term.spawn(long_queries::match_results(term.clone()));
        let this = Arc::new(Self { term, placer, loader, scheduler, caught_up, watchers: Watchers::default() });
        this.term.spawn(this.clone().start_placing(suspects));
        this
    }

    /// Starts the duties that put files on servers, once it is known what each server holds.
    async fn start_placing(self: Arc<Self>, suspects: Arc<Suspects>) {
        let Self { term, placer, loader, scheduler, caught_up, .. } = &*self;
        placer.index_catalog().await;
        let repair =
            Repair { placer: placer.clone(), scheduler: scheduler.clone(), suspects, caught_up: caught_up.clone() };
        term.spawn(repair::run(Arc::new(repair)));
        term.spawn(repair::ping_servers(term.clone()));
        term.spawn(handoff::run(placer.clone()));
        term.spawn(live::keep_sealing(placer.clone()));
        term.spawn(loads::run(loader.clone()));
        if term.config.job_slots > 0 {
            term.spawn(jobs::run(scheduler.clone()));
        }
    }

    pub async fn watch_tails(&self, request: WatchTails) -> Result<Assignments, CallError> {
        partitions::watch(&self.term, &self.watchers, request).await
    }

    pub async fn watch_tail_changes(&self, request: WatchTails) -> Result<AssignmentChanges, CallError> {
        partitions::watch_changes(&self.term, &self.watchers, request).await
    }

    pub async fn propose(&self, proposal: Propose) -> Result<Version, CallError> {
        // Forgetting the witnesses is how an operator goes on without them.
        let is_forgetting = matches!(proposal.op, Op::Forget(_));
        let commit = propose::run(&self.term, &self.loader, proposal);
        let version = if is_forgetting { commit.await } else { witnesses::acknowledge(&self.term, commit).await }?;
        // A repeat has its first copy's version, which may be so old that a note of it alone would look like another history.
        let note = self.term.replica.confirm(version.max(self.term.catalog().version));
        let (noted, ()) = futures::future::join(note, commit_copies::copy_before_confirming(&self.term)).await;
        // Not even this node's own folder takes a note.
        noted.inspect_err(|_| self.resign()).map_err(CallError::unnoted)?;
        Ok(version)
    }

    /// Has the nodes vote for another leader, if there is a standby.
    fn resign(&self) {
        let (mut members, now) = (self.term.members.lock(), Instant::now());
        if members.hears_standby(now) {
            members.resignation.offer(self.term.epoch, now);
        }
    }

    pub async fn status(&self) -> Result<Status, CallError> {
        status::gather(&self.placer, &self.scheduler, &self.caught_up).await
    }

    /// The reply to a node's heartbeat.
    pub fn welcome(&self, name: &str, incarnation: u64) -> Result<Welcome, CallError> {
        let term = &self.term;
        if term.committer.is_stalled() {
            return Err(CallError::Failed("this coordinator cannot reach the catalog".into()));
        }
        if term.members.lock().reaches_no_server(Instant::now()) {
            self.resign();
        }
        if term.members.lock().resignation.is_offered(term.epoch, Instant::now()) {
            return Err(CallError::Failed("this coordinator cannot use its disks, or reach any server".into()));
        }
        let catalog = term.catalog();
        let caught_up = catalog.node(name).is_some_and(|(id, node)| {
            !matches!(node.role, Role::Server | Role::Ingester) || self.caught_up.has(id, incarnation)
        });
        // Only brokers need the limits of all servers, and working those out is too slow to do for every heartbeat.
        let is_broker = catalog.node(name).is_some_and(|(_, node)| node.role == Role::Broker);
        let servers = if is_broker { term.members(Role::Server) } else { Vec::new() };
        let file_bytes = term.config.policy.fitted_to(&servers).file.bytes;
        let own = catalog.node(name).and_then(|(id, _)| term.members.lock().member(&catalog, id));
        let extra_copy_bytes = self.placer.room_for_extra_copies(if is_broker { &servers } else { own.as_slice() });
        // Both come from what nodes report only from format 11 on, so an earlier format never has to express them.
        let health = term.health.lock();
        Ok(Welcome {
            store_pressure: health.store.level,
            is_sick: health.brokers.illness(name).is_some(),
            epoch: term.epoch,
            version: catalog.version,
            caught_up,
            file_bytes,
            extra_copy_bytes,
            format: catalog.format,
        })
    }

    pub fn leaders(&self, table: baton_types::TableId) -> (u32, Vec<String>) {
        partitions::leaders(&self.term.catalog(), table)
    }

    /// Commits an ingester's progress in one partition.
    pub async fn save(&self, Save { table, partition, op }: Save) -> Result<Arc<Tail>, CallError> {
        match &op {
            TableOp::Checkpoint(checkpoint) if checkpoint.partition == partition => {}
            TableOp::MergeCheckpoints(merge) if merge.partition == partition => {}
            TableOp::Rewrite(rewrite) if rewrite.partition == partition => {}
            TableOp::Seal { partition: its, .. }
            | TableOp::ChangeIds { partition: its, .. }
            | TableOp::ChangeGroup { partition: its, .. }
            | TableOp::Stop { partition: its, .. }
            | TableOp::Settle { partition: its, .. }
            | TableOp::Skip { partition: its, .. }
                if *its == partition => {}
            _ => return Err(Refusal::Invalid("only a partition's own progress is saved".into()).into()),
        }
        let catalog = witnesses::acknowledge(&self.term, self.term.commit(table, vec![op])).await?;
        let tail = catalog.tables.get(&table).and_then(|table| table.tails.get(partition.0 as usize));
        Ok(tail.ok_or_else(|| Refusal::NotFound("the table has been dropped".into()))?.clone())
    }
}

/// Adds the nodes that send heartbeats to the catalog.
async fn register_nodes(term: Arc<Term>) {
    loop {
        let nodes = term.members.lock().unregistered(&term.catalog(), Instant::now());
        if !nodes.is_empty() {
            nodes.iter().for_each(|node| tracing::info!(node.name, node.address, %node.role, "a node joins"));
            _ = term.committer.commit(nodes.into_iter().map(Op::Register).collect()).await;
        }
        sleep(TICK).await;
    }
}
