//! Group commit: the one task that appends to the sequence.
//!
//! Each change is checked against a draft of the next version. Its caller hears of a refusal only once that draft has been
//! committed or, if the draft is empty, once its base has proved to be the head. So a deposed leader never refuses what its
//! successor has accepted.

use crate::context::Context;
use baton_catalog::{Catalog, CatalogError, Draft, Op, Refusal, TableOp};
use baton_types::{FileRef, Version};
use baton_wire::CallError;
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep, sleep_until, timeout_at},
};

/// How many changes may be queued. Callers that find the queue full wait.
const MAX_QUEUED_CHANGES: usize = 4_096;
/// A commit takes no more changes once it has this many bytes. With the largest change, it stays below what etcd takes at once.
const FULL_BYTES: usize = 256 << 10;
/// A leader whose commit takes longer than this, and much longer than usual, lets the nodes look for another.
const STALLED_AFTER: Duration = Duration::from_millis(1_500);
/// The pause between two attempts to read the head.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// An urgent change waits for `commit_linger` divided by this, so that the other checkpoints of its tick can arrive.
const URGENT_LINGER_DIVISOR: u32 = 16;

/// Ops that are committed together or not at all.
pub(crate) struct Change {
    ops: Vec<Op>,
    bytes: usize,
    outcome: oneshot::Sender<Result<Arc<Catalog>, Refusal>>,
}

/// The handle through which duties commit. [`run`] does the work.
pub(crate) struct Committer {
    queue: mpsc::Sender<Change>,
    timing: Mutex<Timing>,
    /// The last version that this term has committed.
    catalog: watch::Sender<Arc<Catalog>>,
}

/// What the duties that clean up after commits are told of each commit, before anybody can see its version.
pub(crate) struct Committed {
    pub version: Version,
    /// The files that the catalog no longer refers to after this commit.
    pub retired: Vec<FileRef>,
    /// Roughly how many segments a replica touches when it replays this commit.
    pub weight: u64,
}

/// How long commits take, to tell a stalled one from a sequence that is always slow.
struct Timing {
    /// When the commit that is under way began.
    busy_since: Option<Instant>,
    /// A moving average of the time that a commit takes.
    usual: Duration,
}

impl Committer {
    /// `usual` is how long the commit of `catalog` took.
    pub fn new(catalog: Arc<Catalog>, usual: Duration) -> (Self, mpsc::Receiver<Change>) {
        let (queue, changes) = mpsc::channel(MAX_QUEUED_CHANGES);
        let timing = Mutex::new(Timing { busy_since: None, usual });
        (Self { queue, timing, catalog: watch::Sender::new(catalog) }, changes)
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone()
    }

    pub async fn until_version_after(&self, seen: Version) {
        _ = self.catalog.subscribe().wait_for(|catalog| catalog.version > seen).await;
    }

    /// Commits `ops`, all or none, and returns the version that has them. If the call is dropped or the term ends, the
    /// outcome is unknown.
    pub async fn commit(&self, ops: Vec<Op>) -> Result<Arc<Catalog>, CallError> {
        let bytes = baton_catalog::encode_change(&ops)?.len();
        let (outcome, known) = oneshot::channel();
        _ = self.queue.send(Change { ops, bytes, outcome }).await;
        Ok(known.await.map_err(|_| CallError::NotLeader)??)
    }

    /// Whether the commit under way has taken so long that this coordinator is probably cut off from the sequence.
    pub fn is_stalled(&self) -> bool {
        let timing = self.timing.lock();
        timing.busy_since.is_some_and(|since| since.elapsed() > STALLED_AFTER.max(4 * timing.usual))
    }
}

/// For each change of a draft: where to send its outcome, and whether the draft accepted it.
type Verdicts = Vec<(oneshot::Sender<Result<Arc<Catalog>, Refusal>>, Result<(), Refusal>)>;

/// Adds changes from the front of `waiting` to the draft, and leaves there those that must wait for the next commit.
fn fill(draft: &mut Draft, waiting: &mut VecDeque<Change>) -> Verdicts {
    let mut verdicts = Verdicts::new();
    let mut deferred = Vec::new();
    let mut bytes = 0;
    while bytes < FULL_BYTES
        && let Some(change) = waiting.pop_front()
    {
        if change.outcome.is_closed() {
            continue;
        }
        match draft.add(change.ops.iter().cloned()) {
            Err(Refusal::NextCommit) if !draft.ops().is_empty() => deferred.push(change),
            verdict => {
                bytes += change.bytes;
                metrics::counter!("baton_commit_bytes_total").increment(if verdict.is_ok() {
                    change.bytes as u64
                } else {
                    0
                });
                verdicts.push((change.outcome, verdict));
            }
        }
    }
    deferred.into_iter().rev().for_each(|change| waiting.push_front(change));
    verdicts
}

/// Roughly how many segments a replica touches when it replays this op.
fn weight(op: &Op) -> u64 {
    match op {
        Op::Table(_, TableOp::Stage { files, .. } | TableOp::StagePart { files, .. }) => files.len() as u64,
        Op::Table(_, TableOp::Summarise { covers: segments, .. } | TableOp::Compact { inputs: segments, .. }) => {
            segments.len() as u64
        }
        Op::Table(_, TableOp::SaveTick(tick)) => tick.checkpoints.len() as u64,
        _ => 1,
    }
}

/// Whether the op is background work: no client waits for it, and it makes no new events visible.
fn is_upkeep(op: &Op) -> bool {
    use TableOp::*;
    matches!(
        op,
        Op::RaiseFloor(_)
            | Op::Table(_, MergeCheckpoints(_) | Seal { .. } | Handoff { .. } | Compact { .. } | Summarise { .. })
            | Op::Table(_, PurgeSeal { .. } | Place { .. } | Attach { .. } | Tick(_) | Tidy)
            | Op::Table(_, Live(baton_catalog::LiveOp::Forget(_)))
    )
}

/// Collects more changes into `waiting` until one is urgent, for at most `longest`.
async fn linger(longest: Duration, waiting: &mut VecDeque<Change>, changes: &mut mpsc::Receiver<Change>) {
    let can_wait = |change: &Change| change.ops.iter().all(is_upkeep);
    let deadline = Instant::now() + longest;
    let mut all_can_wait = waiting.iter().all(can_wait);
    let mut bytes: usize = waiting.iter().map(|change| change.bytes).sum();
    while all_can_wait && bytes < FULL_BYTES {
        let Ok(Some(change)) = timeout_at(deadline, changes.recv()).await else { return };
        all_can_wait = can_wait(&change);
        bytes += change.bytes;
        waiting.push_back(change);
    }
    if bytes < FULL_BYTES {
        sleep(longest / URGENT_LINGER_DIVISOR).await;
    }
}

/// Commits the queued changes in groups. Returns only when another coordinator has written to the sequence.
pub(crate) async fn run(
    context: &Context,
    committer: &Committer,
    mut changes: mpsc::Receiver<Change>,
    notify: impl Fn(Committed),
) {
    let mut waiting = VecDeque::new();
    let mut next = Instant::now();
    let mut change_log = crate::change_log::ChangeLog::default();
    loop {
        if waiting.is_empty() {
            waiting.extend(changes.recv().await);
        }
        if !context.config.commit_linger.is_zero() {
            linger(context.config.commit_linger, &mut waiting, &mut changes).await;
        }
        sleep_until(next).await;
        let started = Instant::now();
        next = started + context.config.commit_interval;
        waiting.extend(
            std::iter::from_fn(|| changes.try_recv().ok()).take(MAX_QUEUED_CHANGES.saturating_sub(waiting.len())),
        );

        let base = committer.catalog();
        let mut draft = Draft::new(&base, context.env.now(), context.env.random());
        let verdicts = fill(&mut draft, &mut waiting);
        committer.timing.lock().busy_since = Some(Instant::now());
        let outcome = if draft.ops().is_empty() {
            confirm(context, base).await
        } else {
            change_log.note(&base, &draft);
            append(context, committer, draft, &notify).await
        };
        let Ok(catalog) = outcome else { return };
        let mut timing = committer.timing.lock();
        *timing = Timing { busy_since: None, usual: (3 * timing.usual + started.elapsed().min(2 * STALLED_AFTER)) / 4 };
        for (outcome, verdict) in verdicts {
            _ = outcome.send(verdict.map(|()| catalog.clone()));
        }
    }
}

/// Appends the draft to the sequence, and publishes the new version to this term.
async fn append(
    context: &Context,
    committer: &Committer,
    draft: Draft,
    notify: &impl Fn(Committed),
) -> Result<Arc<Catalog>, CatalogError> {
    let started = Instant::now();
    let retired = draft.retired().to_vec();
    let ops = draft.ops().len();
    let weight = draft.ops().iter().map(weight).sum();
    let catalog = context.replica.commit(draft).await?;
    context.holders.announce(&catalog);
    notify(Committed { version: catalog.version, retired, weight });
    committer.catalog.send_replace(catalog.clone());
    metrics::counter!("baton_commits_total").increment(1);
    metrics::counter!("baton_commit_ops_total").increment(ops as u64);
    metrics::histogram!("baton_commit_seconds").record(started.elapsed());
    Ok(catalog)
}

/// Confirms that `base` is still the head, so that the refusals which were judged on it may be sent.
async fn confirm(context: &Context, base: Arc<Catalog>) -> Result<Arc<Catalog>, CatalogError> {
    loop {
        match context.replica.head().await {
            Ok(head) if head.version > base.version => return Err(CatalogError::Superseded),
            Ok(_) => return Ok(base),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
