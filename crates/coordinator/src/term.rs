//! One spell of leadership: its tasks and what they share. When it ends, all of it is dropped.

use crate::{
    Context, cold_scrub,
    commit::{self, Committer},
    garbage::{self, ReleasedPacks},
    handoff,
    jobs::{self, Jobs},
    loads::{self, Loads},
    long_queries,
    members::{Liveness, Member},
    mend::{self, Suspects},
    partitions::{self, Watchers},
    placement::Placement,
    repair, retention,
};
use baton_catalog::{Catalog, Op, Refusal, Role, TableOp, Tail};
use baton_types::{EnvExt, Epoch, Millis, NodeId, TableId, Version};
use baton_wire::{Call, CallError, Save, TransportExt, Welcome};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::{SetOnce, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

/// How often a task looks at what no commit announces, such as a node's silence.
pub(crate) const TICK: Duration = Duration::from_millis(100);

pub(crate) struct Term {
    context: Arc<Context>,
    pub epoch: Epoch,
    over: CancellationToken,
    /// The last version that this term has committed.
    catalog: watch::Sender<Arc<Catalog>>,
    pub committer: Committer,
    /// The work of replaying the commits since the last snapshot, in parts touched.
    pub unsnapshotted: AtomicU64,
    turns: AtomicU64,
    /// Indexing a large catalog takes a moment, for which checkpoints do not wait.
    placement: SetOnce<Mutex<Placement>>,
    /// The incarnations that have caught up.
    pub caught_up: Mutex<BTreeMap<NodeId, u64>>,
    pub watchers: Mutex<Watchers>,
    pub loads: Mutex<Loads>,
    pub jobs: Mutex<Jobs>,
    pub released_packs: Mutex<ReleasedPacks>,
    pub suspects: Mutex<Suspects>,
    /// By table and by what has the problem.
    pub problems: Mutex<BTreeMap<(TableId, &'static str), String>>,
}

impl Deref for Term {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.context
    }
}

impl Term {
    /// For a hold, after its server is reserved. For releases, under the same lock as they are decided.
    pub fn next_turn(&self) -> u64 {
        self.turns.fetch_add(1, std::sync::atomic::Ordering::Relaxed)
    }

    /// `catalog` is the version of the claim, which took `claiming` to commit.
    pub fn begin(context: Arc<Context>, catalog: Arc<Catalog>, claiming: Duration) -> Arc<Self> {
        let (committer, changes) = Committer::new(claiming);
        let term = Arc::new(Self {
            epoch: catalog.epoch,
            over: CancellationToken::new(),
            catalog: watch::Sender::new(catalog),
            committer,
            unsnapshotted: AtomicU64::new(0),
            turns: AtomicU64::new(0),
            placement: SetOnce::new(),
            caught_up: Mutex::default(),
            watchers: Mutex::default(),
            loads: Mutex::default(),
            suspects: Mutex::default(),
            jobs: Mutex::default(),
            released_packs: Mutex::default(),
            problems: Mutex::default(),
            context,
        });
        let this = term.clone();
        term.spawn(async move {
            let mut seen = this.replica.watch();
            tokio::select! {
                biased;
                _ = seen.wait_for(|catalog| catalog.epoch > this.epoch) => {}
                () = commit::run(this.clone(), changes) => {}
            }
            this.over.cancel();
        });
        term.spawn(term.clone().register());
        term.spawn(partitions::assign(term.clone()));
        term.spawn(partitions::discover(term.clone()));
        term.spawn(partitions::release_dropped(term.clone()));
        term.spawn(mend::run(term.clone()));
        term.spawn(cold_scrub::go_round(term.clone()));
        term.spawn(cold_scrub::revisit(term.clone()));
        term.spawn(retention::expire(term.clone()));
        term.spawn(crate::rejects::merge_small_files(term.clone()));
        term.spawn(retention::snapshot(term.clone()));
        term.spawn(garbage::sweep(term.clone()));
        term.spawn(garbage::free_packs(term.clone()));
        term.spawn(long_queries::end_lapsed(term.clone()));
        term.spawn(long_queries::delete_forgotten_results(term.clone()));
        term.spawn(term.clone().place());
        term
    }

    async fn register(self: Arc<Self>) {
        loop {
            let nodes = self.members.lock().unregistered(&self.catalog(), Instant::now());
            if !nodes.is_empty() {
                nodes.iter().for_each(|node| tracing::info!(node.name, node.address, %node.role, "a node joins"));
                _ = self.committer.commit(nodes.into_iter().map(Op::Register).collect()).await;
            }
            sleep(TICK).await;
        }
    }

    async fn place(self: Arc<Self>) {
        let (catalog, pace, delay, now) = (self.catalog(), self.config.pace, self.config.release_delay, Instant::now());
        let servers = self.members(Role::Server);
        let placement = self.env.compute(move || Placement::new(catalog, &servers, pace, delay, now)).await;
        _ = self.placement.set(Mutex::new(placement));
        self.spawn(repair::run(self.clone()));
        self.spawn(handoff::run(self.clone()));
        self.spawn(loads::run(self.clone()));
        if self.config.job_slots > 0 {
            self.spawn(jobs::run(self.clone()));
        }
    }

    /// Starts a task that ends with the term.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let over = self.over.clone();
        self.env.start(async move {
            // The end comes first: after it every commit fails at once, and a task that retries would never yield.
            tokio::select! {
                biased;
                () = over.cancelled() => {}
                () = task => {}
            }
        });
    }

    /// For handlers, which are not among the term's tasks.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> Result<T, CallError> {
        self.over.run_until_cancelled(work).await.ok_or(CallError::NotLeader)
    }

    pub fn is_over(&self) -> bool {
        self.over.is_cancelled()
    }

    pub async fn ended(&self) {
        self.over.cancelled().await;
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone()
    }

    pub fn publish(&self, catalog: Arc<Catalog>, weight: u64) {
        self.unsnapshotted.fetch_add(weight, Ordering::Relaxed);
        self.catalog.send_replace(catalog);
    }

    /// Waits for a version after `seen`, but no longer than `time_limit`.
    pub async fn advance(&self, seen: Version, time_limit: Duration) {
        _ = timeout(time_limit, self.catalog.subscribe().wait_for(|catalog| catalog.version > seen)).await;
    }

    pub fn is_placing(&self) -> bool {
        self.placement.initialized()
    }

    pub async fn placing(&self) -> Result<(), CallError> {
        self.during(self.placement.wait()).await.map(drop)
    }

    /// Up to date with the catalog. Only for the tasks that `place` starts, and for those who have awaited `placing`.
    pub fn placement(&self) -> MutexGuard<'_, Placement> {
        let mut placement = self.placement.get().expect("the catalog has been indexed").lock();
        placement.observe(self.catalog(), Instant::now());
        placement
    }

    pub fn members(&self, role: Role) -> Vec<Member> {
        self.members.lock().with_role(&self.catalog(), role)
    }

    pub fn member(&self, id: NodeId) -> Option<Member> {
        self.members.lock().member(&self.catalog(), id)
    }

    pub fn agreed_time(&self) -> Option<Millis> {
        self.members.lock().agreed_time(self.env.now(), Instant::now())
    }

    /// Calls a node, and gives up as soon as it falls silent or starts again.
    pub async fn call<C: Call>(&self, id: NodeId, call: C, time_limit: Duration) -> Result<C::Reply, CallError> {
        self.call_bearing(id, call, time_limit, |_| Duration::ZERO).await
    }

    /// Bears a silence for as long as `bearable` gives for the time that the node had worked on the call by then.
    pub async fn call_bearing<C: Call>(
        &self,
        id: NodeId,
        call: C,
        time_limit: Duration,
        bearable: fn(Duration) -> Duration,
    ) -> Result<C::Reply, CallError> {
        let silent = || CallError::Unreachable(format!("node {id} has fallen silent"));
        let callee = self.member(id).filter(|member| member.liveness == Liveness::Up).ok_or_else(silent)?;
        let gone = async {
            let (started, mut heard) = (Instant::now(), Instant::now());
            while let Some(member) = self.member(id).filter(|member| member.incarnation == callee.incarnation) {
                match member.liveness {
                    Liveness::Up => heard = Instant::now(),
                    Liveness::Away if heard.elapsed() < bearable(heard - started) => {}
                    _ => break,
                }
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            reply = self.transport.call(&callee.node.address, call, time_limit) => reply,
            () = gone => Err(silent()),
        }
    }

    pub async fn commit(&self, table: TableId, ops: Vec<TableOp>) -> Result<Arc<Catalog>, CallError> {
        self.committer.commit(ops.into_iter().map(|op| Op::Table(table, op)).collect()).await
    }

    pub fn report(&self, table: TableId, source: &'static str, problem: Option<String>) {
        let mut problems = self.problems.lock();
        match problem {
            Some(problem) if problems.insert((table, source), problem.clone()).is_none() => {
                tracing::warn!(%table, source, problem);
            }
            Some(_) => {}
            None => drop(problems.remove(&(table, source))),
        }
    }

    pub fn welcome(&self, name: &str, incarnation: u64) -> Result<Welcome, CallError> {
        if self.committer.is_stalled() {
            return Err(CallError::Failed("this coordinator cannot reach the catalog".into()));
        }
        let catalog = self.catalog();
        let caught_up = catalog.node(name).is_some_and(|(id, node)| {
            !matches!(node.role, Role::Server | Role::Ingester) || self.caught_up.lock().get(&id) == Some(&incarnation)
        });
        // Only brokers need it, and finding it takes a look at every server.
        let is_broker = catalog.node(name).is_some_and(|(_, node)| node.role == Role::Broker);
        let servers = if is_broker { self.members(Role::Server) } else { Vec::new() };
        let file_bytes = self.config.policy.fitted_to(&servers).file.bytes;
        let own = catalog.node(name).and_then(|(id, _)| self.members.lock().member(&catalog, id));
        let extra_copy_bytes = self.room_for_extra_copies(if is_broker { &servers } else { own.as_slice() });
        Ok(Welcome {
            epoch: self.epoch,
            version: catalog.version,
            caught_up,
            file_bytes,
            extra_copy_bytes,
            format: catalog.format,
        })
    }

    pub async fn save(&self, Save { table, partition, op }: Save) -> Result<Arc<Tail>, CallError> {
        match &op {
            TableOp::Checkpoint(checkpoint) if checkpoint.partition == partition => {}
            TableOp::MergeCheckpoints(merge) if merge.partition == partition => {}
            TableOp::Rewrite(rewrite) if rewrite.partition == partition => {}
            TableOp::Seal { partition: its, .. }
            | TableOp::Stop { partition: its, .. }
            | TableOp::Skip { partition: its, .. }
                if *its == partition => {}
            _ => return Err(Refusal::Invalid("only a partition's own progress is saved".into()).into()),
        }
        let catalog = self.commit(table, vec![op]).await?;
        let tail = catalog.tables.get(&table).and_then(|table| table.tails.get(partition.0 as usize));
        Ok(tail.ok_or_else(|| Refusal::NotFound("the table has been dropped".into()))?.clone())
    }
}
