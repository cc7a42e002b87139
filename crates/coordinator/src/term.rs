//! One term of leadership, as every duty sees it: the catalog, a way to commit, calls to nodes, and tasks that end with it.
//! A term knows none of the duties. `leadership.rs` starts them, and gives each the state that it needs.

use crate::{
    commit::Committer,
    context::Context,
    members::{Liveness, Member},
};
use baton_catalog::{Catalog, Op, PacedClock, Role, TableOp};
use baton_types::{EnvExt, Epoch, Millis, NodeId, TableId, Version};
use baton_wire::{Call, CallError, TransportExt};
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::Deref, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// How often a task looks at what no commit announces, such as a node's silence.
pub(crate) const TICK: Duration = Duration::from_millis(100);

/// The time from one coordinator's claim until another's.
pub(crate) struct Term {
    context: Arc<Context>,
    pub epoch: Epoch,
    over: CancellationToken,
    pub committer: Committer,
    /// The problems that duties have reported for operators, by table and by the name of the duty.
    pub problems: Mutex<BTreeMap<(TableId, &'static str), String>>,
    /// Why the last listing of deep storage failed, if it did.
    pub sweep_problem: Mutex<Option<String>>,
    /// Set while etcd is near its quota.
    pub etcd_problem: Mutex<Option<String>>,
    /// Each table's clock as it has run on from the catalog's, and when it was last read.
    pub clocks: Mutex<BTreeMap<TableId, (PacedClock, Instant)>>,
    /// No other lock is taken while this is held.
    pub health: Mutex<crate::health::Health>,
}

impl Deref for Term {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.context
    }
}

impl Term {
    /// `committer` starts from the version of this coordinator's claim.
    pub fn new(context: Arc<Context>, committer: Committer) -> Self {
        let epoch = committer.catalog().epoch;
        let (over, problems, sweep_problem, etcd_problem, clocks, health) = Default::default();
        Self { context, epoch, over, committer, problems, sweep_problem, etcd_problem, clocks, health }
    }

    /// Ends the term, and cancels all its tasks.
    pub fn end(&self) {
        self.over.cancel();
    }

    /// Starts a task that ends with the term.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let over = self.over.clone();
        self.env.start(async move {
            // The end is checked first: after it every commit fails at once, and a task that retries would never yield.
            tokio::select! {
                biased;
                () = over.cancelled() => {}
                () = task => {}
            }
        });
    }

    /// Awaits `work`, unless the term ends first. Request handlers need this, since they are not among the term's tasks.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> Result<T, CallError> {
        self.over.run_until_cancelled(work).await.ok_or(CallError::NotLeader)
    }

    pub fn is_over(&self) -> bool {
        self.over.is_cancelled()
    }

    pub async fn ended(&self) {
        self.over.cancelled().await;
    }

    /// The last version that this term has committed.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.committer.catalog()
    }

    /// Waits for a version after `seen`, but no longer than `time_limit`.
    pub async fn wait_for_version_after(&self, seen: Version, time_limit: Duration) {
        _ = timeout(time_limit, self.committer.until_version_after(seen)).await;
    }

    pub fn members(&self, role: Role) -> Vec<Member> {
        self.members.lock().with_role(&self.catalog(), role)
    }

    pub fn member(&self, id: NodeId) -> Option<Member> {
        self.members.lock().member(&self.catalog(), id)
    }

    /// The wall-clock time that this node and most others agree has passed, if any other node is heard.
    pub fn agreed_time(&self) -> Option<Millis> {
        self.members.lock().agreed_time(self.env.now(), Instant::now())
    }

    /// Calls a node, and gives up as soon as it falls silent or starts again.
    pub async fn call<C: Call>(&self, id: NodeId, call: C, time_limit: Duration) -> Result<C::Reply, CallError> {
        self.call_tolerating_silence(id, call, time_limit, |_| Duration::ZERO).await
    }

    /// Like [`Self::call`], but waits out a silence of the node. `tolerated_silence` is given the time that the node had worked on the
    /// call when it fell silent, and returns how long to wait.
    pub async fn call_tolerating_silence<C: Call>(
        &self,
        id: NodeId,
        call: C,
        time_limit: Duration,
        tolerated_silence: fn(Duration) -> Duration,
    ) -> Result<C::Reply, CallError> {
        let silent = || CallError::Unreachable(format!("node {id} has fallen silent"));
        let callee = self.member(id).filter(|member| member.liveness == Liveness::Up).ok_or_else(silent)?;
        let gone = async {
            let started = Instant::now();
            let mut heard = started;
            while let Some(member) = self.member(id).filter(|member| member.incarnation == callee.incarnation) {
                match member.liveness {
                    Liveness::Up => heard = Instant::now(),
                    Liveness::Away if heard.elapsed() < tolerated_silence(heard - started) => {}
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

    /// Commits `ops` on one table, all or none.
    pub async fn commit(&self, table: TableId, ops: Vec<TableOp>) -> Result<Arc<Catalog>, CallError> {
        self.committer.commit(ops.into_iter().map(|op| Op::Table(table, op)).collect()).await
    }

    /// Sets or clears the problem that the duty called `source` has with a table. Only a problem's first report is logged.
    pub fn report(&self, table: TableId, source: &'static str, problem: Option<String>) {
        let mut problems = self.problems.lock();
        let Some(problem) = problem else {
            problems.remove(&(table, source));
            return;
        };
        if problems.insert((table, source), problem.clone()).is_none() {
            tracing::warn!(%table, source, problem);
        }
    }
}
