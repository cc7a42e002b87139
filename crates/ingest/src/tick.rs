//! Commits the checkpoints that this node makes of one table at one time as one tick. See journal/ticks.md.
//!
//! ```text
//! checkpoints ─┬─► written to deep storage ───┬─► one commit
//!              └─► sliced ─► pushed to holders ┘
//! ```
//!
//! A tick commits whole or not at all, yet no partition can hold up the others. One whose files are late is left for a later
//! tick. One that the catalog refuses is left out, and the others go again at once with the files and ids that they have.

use crate::{
    config::{COMMIT_TIMEOUT, RETRY_PAUSE},
    context::Context,
    pack::Packer,
    partition::PartitionState,
    slice::{Slicer, TickRows},
};
use baton_catalog::{Checkpoint, NewTick, Refusal, Slices};
use baton_segment::Segment;
use baton_types::{EnvExt, Format, Partition, TableId, TableSpec};
use baton_wire::{CallError, CommitTick, Leader, TickOutcome};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{Instant, sleep, sleep_until, timeout_at},
};

/// A checkpoint that is written after its tick has closed, or as a file of its own, waits this long for others.
const GATHERING: Duration = Duration::from_millis(2);
/// The least that a written checkpoint waits for the others of its tick, in percent of the checkpoint interval.
const STRAGGLERS_PERCENT: u32 = 1;
/// The most that a slow store adds to that. Writes that take long also differ by more.
const SLOW_STORE_PERCENT: u32 = 25;
/// The most checkpoints in a tick, and the most bytes in its request unless it has only one. etcd bounds a commit.
const MAX_CHECKPOINTS: usize = 1_024;
const MAX_REQUEST_BYTES: usize = 512 << 10;

/// Where a checkpoint comes from.
#[derive(Clone)]
struct Source {
    table: TableId,
    partition: Partition,
    /// A definition that has all of the checkpoint's columns.
    spec: Arc<TableSpec>,
}

impl Source {
    fn of(state: &PartitionState) -> Self {
        Self { table: state.table, partition: state.partition, spec: state.held.borrow().spec.clone() }
    }
}

/// One partition's checkpoint, on its way into a tick.
struct Part {
    source: Source,
    rows: Option<Segment>,
    /// It has a value once all the checkpoint's files are in deep storage.
    written: watch::Receiver<Option<Checkpoint>>,
    /// Whether it must have a tick to itself.
    is_alone: bool,
    verdict: oneshot::Sender<Verdict>,
}

impl Part {
    fn is_written(&self) -> bool {
        self.written.borrow().is_some()
    }

    /// Whether its partition has lost interest, since it has a new epoch or has seen the outcome in its tail.
    fn is_abandoned(&self) -> bool {
        self.verdict.is_closed()
    }

    async fn until_written(&self) {
        _ = self.written.clone().wait_for(Option::is_some).await;
    }
}

enum Verdict {
    Saved,
    Refused(Refusal),
    /// The tick has gone ahead without it.
    TooLate,
}

/// A checkpoint's place in the next tick. Dropping it gives that up, but a commit that is under way may still succeed.
pub struct Place<'a> {
    ticker: &'a Ticker,
    source: Source,
    rows: Option<Segment>,
    is_alone: bool,
    written: watch::Sender<Option<Checkpoint>>,
}

/// A [`Place`] that has been taken.
pub struct Joined<'a>(Place<'a>, oneshot::Receiver<Verdict>);

impl Place<'_> {
    fn enqueue(&self) -> oneshot::Receiver<Verdict> {
        let (verdict, heard) = oneshot::channel();
        let (source, rows, written) = (self.source.clone(), self.rows.clone(), self.written.subscribe());
        self.ticker.waiting.lock().push(Part { source, rows, written, is_alone: self.is_alone, verdict });
        heard
    }
}

impl Joined<'_> {
    /// Hands in the checkpoint, whose files have been written, and waits until a tick with it has been committed or refused.
    /// A refusal does not show that it had no effect: an earlier attempt may have been carried out.
    pub async fn commit(self, checkpoint: Checkpoint) -> Result<(), Refusal> {
        let Self(place, mut verdict) = self;
        place.written.send_replace(Some(checkpoint));
        loop {
            place.ticker.has_written.notify_one();
            match verdict.await {
                Ok(Verdict::Saved) => return Ok(()),
                Ok(Verdict::Refused(refusal)) => return Err(refusal),
                Ok(Verdict::TooLate) | Err(_) => verdict = place.enqueue(),
            }
        }
    }
}

/// Makes the ticks of all tables.
pub struct Ticker {
    context: Arc<Context>,
    coordinator: Arc<Leader>,
    slicer: Arc<Slicer>,
    /// The checkpoints that are in no tick yet. A partition has at most one that it has not abandoned.
    waiting: Mutex<Vec<Part>>,
    has_written: Notify,
}

impl Ticker {
    pub fn new(context: Arc<Context>, coordinator: Arc<Leader>, slicer: Arc<Slicer>) -> Self {
        Self { context, coordinator, slicer, waiting: Mutex::default(), has_written: Notify::new() }
    }

    /// Takes a place for a checkpoint whose files are about to be written, so that its `rows` can be sliced meanwhile. A
    /// partition whose last checkpoint was refused goes `alone`, so that it cannot spoil two ticks in a row.
    ///
    /// `None` before format 11, when each checkpoint is committed by itself.
    pub fn join(&self, state: &PartitionState, rows: Option<Segment>, alone: bool) -> Option<Joined<'_>> {
        (self.coordinator.format() >= Format::V0_5).then_some(())?;
        let written = watch::Sender::default();
        let place = Place { ticker: self, source: Source::of(state), rows, is_alone: alone, written };
        let verdict = place.enqueue();
        Some(Joined(place, verdict))
    }

    /// Begins ticks for as long as the node runs: with each pack, and for the checkpoints that have been written otherwise.
    pub async fn run(self: Arc<Self>, packer: Arc<Packer>) {
        let with_packs = async {
            loop {
                packer.round_closed.notified().await;
                self.begin_ticks(|_| true);
            }
        };
        let between_packs = async {
            loop {
                self.has_written.notified().await;
                sleep(GATHERING).await;
                self.begin_ticks(Part::is_written);
            }
        };
        tokio::join!(biased; with_packs, between_packs);
    }

    fn begin_ticks(self: &Arc<Self>, is_due: fn(&Part) -> bool) {
        let due: Vec<_> = self.waiting.lock().extract_if(.., |part| part.is_abandoned() || is_due(part)).collect();
        let mut groups = BTreeMap::<(TableId, Option<Partition>), Vec<Part>>::new();
        for part in due.into_iter().filter(|part| !part.is_abandoned()) {
            groups.entry((part.source.table, part.is_alone.then_some(part.source.partition))).or_default().push(part);
        }
        for mut parts in groups.into_values() {
            parts.sort_by_key(|part| part.source.partition);
            while !parts.is_empty() {
                let sizes = parts.iter().take(MAX_CHECKPOINTS).map(|part| part.rows.as_ref());
                let rest = parts.split_off(self.slicer.how_many_fit(parts[0].source.table, sizes));
                // A commit that hangs must not hold up the next tick's.
                self.context.env.start(self.clone().save(std::mem::replace(&mut parts, rest)));
            }
        }
    }

    /// Commits as many of these checkpoints of one table as can be.
    async fn save(self: Arc<Self>, mut parts: Vec<Part>) {
        let began = Instant::now();
        let slices = self.slice(&parts).await;
        // Leaving a checkpoint out means slicing and pushing again, so it is worth waiting for as long as that takes.
        let interval = self.context.config.checkpoint_interval;
        let patience = began.elapsed().max(interval * STRAGGLERS_PERCENT / 100);
        futures::future::select_all(parts.iter().map(|part| Box::pin(part.until_written()))).await;
        let patience = patience.max(began.elapsed().min(interval * SLOW_STORE_PERCENT / 100));
        _ = timeout_at(Instant::now() + patience, join_all(parts.iter().map(Part::until_written))).await;
        let late: Vec<_> = parts.extract_if(.., |part| !part.is_written() || part.is_abandoned()).collect();
        let slices = late.iter().all(|part| part.rows.is_none()).then_some(slices);
        metrics::counter!("baton_ingest_late_checkpoints_total").increment(late.len() as u64);
        late.into_iter().for_each(|part| _ = part.verdict.send(Verdict::TooLate));

        let mut attempts = vec![(parts, slices)];
        while let Some((parts, slices)) = attempts.pop() {
            if !parts.is_empty() {
                let slices = match slices {
                    Some(slices) => slices,
                    None => self.slice(&parts).await,
                };
                attempts.extend(self.commit(parts, slices).await.into_iter().map(|again| (again, None)));
            }
        }
    }

    async fn slice(&self, parts: &[Part]) -> Option<TickRows> {
        let widest = parts.iter().map(|part| &part.source).max_by_key(|it| it.spec.columns.len())?;
        // The catalog refuses files that are older than the garbage's grace, so waiting for holders may be why the last one failed.
        let may_wait = parts.iter().all(|part| !part.is_alone);
        let files = parts.iter().filter_map(|part| part.rows.clone()).collect();
        self.slicer.slice(widest.table, widest.spec.clone(), files, may_wait).await
    }

    /// Commits one tick, and tells its partitions. Returns the groups of checkpoints that are to be tried again.
    async fn commit(&self, mut parts: Vec<Part>, sliced: Option<TickRows>) -> Vec<Vec<Part>> {
        let checkpoints = parts.iter().filter_map(|part| part.written.borrow().clone()).collect();
        let slices: Option<Slices> = sliced.as_ref().map(|it| it.slices.clone());
        let request = CommitTick { table: parts[0].source.table, tick: NewTick::new(checkpoints, slices).into() };
        if parts.len() > 1 && baton_catalog::encode(&request.tick).len() > MAX_REQUEST_BYTES {
            return vec![parts.split_off(parts.len() / 2), parts];
        }
        let mut refused = loop {
            let next_attempt = Instant::now() + RETRY_PAUSE;
            let reply = tokio::select! {
                biased;
                _ = join_all(parts.iter_mut().map(|part| part.verdict.closed())) => return Vec::new(),
                reply = self.coordinator.call(request.clone(), COMMIT_TIMEOUT) => reply,
            };
            match reply {
                Ok(TickOutcome::Saved) => {
                    parts.into_iter().for_each(|part| _ = part.verdict.send(Verdict::Saved));
                    return Vec::new();
                }
                Ok(TickOutcome::Refused(refused)) if !refused.is_empty() => break BTreeMap::from_iter(refused),
                Err(CallError::Refused(refusal)) => {
                    break parts.iter().map(|part| (part.source.partition, refusal.clone())).collect();
                }
                Ok(TickOutcome::Refused(_)) | Err(_) => sleep_until(next_attempt).await,
            }
        };
        metrics::counter!("baton_ingest_refused_ticks_total").increment(1);
        let mut others = Vec::new();
        for part in parts {
            match refused.remove(&part.source.partition) {
                Some(refusal) => _ = part.verdict.send(Verdict::Refused(refusal)),
                None if part.is_abandoned() => {}
                None => others.push(part),
            }
        }
        vec![others]
    }
}
