//! Schedules and runs scans. See journal/scheduling.md and journal/overload.md.
//!
//! A tiny scan for a dashboard runs on its caller's thread. Any other scan is priced (`cost`), sorted into a class
//! (`class`), and admitted or refused (`admission`). It then runs as a `job` of parallel *lanes*, which take turns on
//! the pool's threads in short time slices (`queue` and `order`). Pages that are not in memory are read by other threads
//! (`read_ahead`, `fetch` and `disk`).

mod activity;
mod admission;
mod class;
mod cost;
mod disk;
mod fetch;
mod job;
mod memory;
mod order;
mod queue;
mod read_ahead;
mod reduce;

pub use activity::Scanning;
pub use memory::Held;
pub(crate) use reduce::LaneMonitor;
pub use reduce::Reduction;

use crate::{
    Input, Partial, ScanError, Stats,
    error::Result,
    fold::{
        Aggregator,
        group_limit::GroupLimit,
        leading_column,
        tables::CodeHashes,
        vocabulary::{Vocabularies, Vocabulary},
    },
    partial::Body,
    partitioned::{RunWriter, Runs, Slice, Spill, Storage},
    select::cost::StepBudget,
    sieve, summary,
};
use activity::Activity;
use admission::Backlog;
use baton_segment::Generation;
use baton_types::{
    QueryId, ThreadUsage,
    scan::{Expr, Function, Grouping, Output, Priority, Progress, Scan, Sieve, Trial},
    work_budget,
};
use class::WorkKind;
use cost::CostModel;
use disk::Disk;
use job::{Claim, Job, JobPlan, goes_backwards};
use memory::{Account, Memory};
use queue::Queue;
use read_ahead::{ReadAhead, Reading, seems_in_memory};
use reduce::ReduceJob;
use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::sync::oneshot;

/// A scan runs on its caller for about this long at most: a few times what handing it to a thread and back costs.
const ON_CALLER: Duration = Duration::from_micros(250);
/// The worst case on the caller, with every string as long as the longest, may be this many times [`ON_CALLER`].
const WORST_ON_CALLER: u32 = 16;
/// What dictionary searches and functions may take on the caller, in the steps of [`work_budget`].
const STEPS_ON_CALLER: u64 = 8 << 20;
/// A step's memory is counted only after the step. So the steps of all threads together may take at most the pool's
/// memory divided by this.
const STEPS_IN_POOL: usize = 4;
/// One step may also take at most its scan's memory limit divided by this.
const STEPS_IN_SCAN: usize = 8;
/// A partitioned scan's hash tables, one on each thread, together take at most the pool's memory divided by this.
const TABLES_IN_POOL: usize = 3;
const MAX_TABLE_BYTES: usize = 128 << 20;
/// Runs of partitioned scans may take the pool's memory divided by this, on top of it. Further runs go to disk.
const RUNS_IN_POOL: usize = 2;
/// Cached vocabularies may take the pool's memory divided by this, on top of it.
const VOCABULARIES_IN_POOL: usize = 2;
/// Merging and finishing handles about this many bytes of runs in a nanosecond.
const REDUCED_BYTES_PER_NANO: f64 = 0.7;
/// A reduction gets one more lane for every so many bytes of runs.
const LANE_RUN_BYTES: u64 = 256 << 10;
/// A scan that may end early reads missing pages by faults, in so many lanes.
const LANES_ON_DISK: usize = 4;
/// A vocabulary saves too little if the scan selects fewer rows than this.
const NUMBERED_ROWS: usize = 4_096;
/// A vocabulary also saves too little if the key's dictionary has fewer strings than this.
const NUMBERED_STRINGS: usize = 1_024;

/// The limits and options with which one scan runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The memory limit for the scan's partials. Beyond it the scan fails as too large.
    pub memory_bytes: usize,
    /// If this is set, a top-N that has too many groups returns a sample's ceilings instead. See [`crate::sieve`].
    pub trial: Option<Trial>,
    pub priority: Priority,
    pub grouping: Grouping,
    /// Scans of the same query take turns if they do not fit in the pool together.
    pub query: Option<QueryId>,
    /// How many nodes share the scan, this one included. Its whole cost is taken to be so many times the cost here.
    pub nodes: u32,
}

impl From<Limits> for WorkKind {
    fn from(limits: Limits) -> Self {
        Self { priority: limits.priority, may_overrun: false, nodes: limits.nodes }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::of(1 << 30)
    }
}

impl Limits {
    pub fn of(memory_bytes: usize) -> Self {
        Self {
            memory_bytes,
            trial: None,
            priority: Priority::New,
            grouping: Grouping::Whole { most_groups: u64::MAX },
            query: None,
            nodes: 1,
        }
    }

    fn is_partitioned(&self) -> bool {
        !matches!(self.grouping, Grouping::Whole { .. })
    }

    /// If the scan is partitioned, its table is written to `storage` whenever it has `table_bytes`.
    fn aggregator<'a>(
        &self,
        scan: &'a Scan,
        hashes: &'a CodeHashes,
        step: StepBudget,
        table_bytes: usize,
        storage: &Arc<Storage>,
    ) -> Aggregator<'a> {
        let aggregator = Aggregator::new(scan, hashes, step, self.memory_bytes);
        if let Grouping::Split(split) = self.grouping {
            return aggregator.splitting(RunWriter::new(storage.clone(), 0), split, table_bytes);
        }
        let Grouping::Partitioned { table_groups, form } = self.grouping else { return aggregator };
        aggregator.partitioned(RunWriter::new(storage.clone(), 0), form, table_groups as usize, table_bytes)
    }

    fn check(&self, bytes: usize) -> Result<()> {
        if bytes > self.memory_bytes {
            return Err(ScanError::TooLarge(
                "the query needs more than --node-memory allows on one node; narrow it, group by less, or use \
                 APPROX_COUNT_DISTINCT"
                    .into(),
            ));
        }
        Ok(())
    }
}

/// Stores the slices of runs that other nodes send, in the same memory or on the same disk as the pool's own runs.
pub struct RunCopier(RunWriter);

impl RunCopier {
    /// Stores a slice whose first partition is `first`. This may write to disk.
    pub fn copy(&mut self, first: usize, slice: Slice) -> Result<()> {
        self.0.copy(first, slice)
    }

    pub fn finish(self) -> Runs {
        self.0.finish()
    }
}

fn unbounded_storage() -> Arc<Storage> {
    Storage::new(u64::MAX, None)
}

/// The threads and the memory with which a node runs scans. Clones share the threads, which end when the last clone is
/// dropped.
#[derive(Clone)]
pub struct Pool(Option<Arc<Threads>>);

struct Threads {
    count: usize,
    queue: Queue,
    activity: Arc<Activity>,
    backlog: Backlog,
    disk: Arc<Disk>,
    memory: Arc<Memory>,
    vocabularies: Vocabularies,
    storage: Arc<Storage>,
}

impl Pool {
    /// Starts `threads` threads for each of four tiers: refreshes, cheap scans, expensive ones, and those that may
    /// overrun.
    ///
    /// The partials of all scans share `memory_bytes`, and can hold up to twice that while hash tables double and lanes
    /// merge. On top of that, half of `memory_bytes` goes to cached vocabularies, and another half to runs.
    pub fn new(threads: usize, memory_bytes: usize) -> Self {
        Self::with_spill(threads, memory_bytes, None)
    }

    /// Counts what others spill against the same limit as runs, until the result is dropped. `None` if it does not fit.
    pub fn take_disk(&self, bytes: u64) -> Option<impl Send + use<>> {
        self.0.as_ref()?.storage.for_caller().take_disk(bytes)
    }

    /// Like [`Self::new`]. Without a place to spill to, a partitioned scan whose runs do not fit in memory is too
    /// large.
    pub fn with_spill(threads: usize, memory_bytes: usize, spill: Option<Spill>) -> Self {
        let storage = Storage::new((memory_bytes / RUNS_IN_POOL) as u64, spill);
        let count = threads.max(1);
        let memory = Memory::new(memory_bytes);
        let (activity, backlog) = Default::default();
        let disk = Arc::new(Disk::new(&activity));
        let queue = Queue::new(count, &activity);
        let vocabularies = Vocabularies::new(memory_bytes / VOCABULARIES_IN_POOL);
        Self(Some(Arc::new(Threads { count, queue, activity, backlog, disk, memory, vocabularies, storage })))
    }

    /// The most that a pool of `memory_bytes` holds in all. [`Self::new`] says for what.
    pub fn peak_bytes(memory_bytes: usize) -> usize {
        2 * memory_bytes + memory_bytes / VOCABULARIES_IN_POOL + memory_bytes / RUNS_IN_POOL
    }

    /// Runs every scan on its caller, with no thread and no clock: for the simulation and tests.
    pub fn inline() -> Self {
        Self(None)
    }

    /// What the partials of all scans may hold together.
    pub fn memory_bytes(&self) -> usize {
        self.0.as_ref().map_or(usize::MAX, |threads| threads.memory.budget)
    }

    /// Reserves memory for a finished scan's result until it has been sent. Running scans get that much less.
    pub fn hold(&self, bytes: usize) -> Held {
        Held(self.0.as_ref().map(|threads| Account::new(&threads.memory, bytes)))
    }

    /// Counts `query` as having a scan in the pool until the result is dropped.
    pub fn scanning(&self, query: QueryId) -> Option<Scanning> {
        self.0.as_ref().map(|threads| threads.activity.scanning(query))
    }

    /// How the threads get on with the [scans](Self::scanning) of `query`. It watches them for a moment.
    pub async fn progress(&self, query: QueryId) -> Progress {
        let Some(threads) = &self.0 else { return Progress::Idle };
        threads.activity.progress(query).await
    }

    /// The limits for a further round of a scan, whose earlier rounds are `held`. So a scan that fills the pool by
    /// itself is too large, and is not told to try again.
    pub fn limits_beside(&self, held: &Held, limits: Limits) -> Limits {
        let Some(account) = &held.0 else { return limits };
        let (bytes, _) = account.own_and_used();
        Limits { memory_bytes: limits.memory_bytes.min(account.memory.budget.saturating_sub(bytes)), ..limits }
    }

    /// Merges, on this thread, the partials of two rounds of a scan. Together they have the limit of one.
    pub fn merge_rounds(&self, scan: &Scan, mut partial: Partial, other: Partial, limits: Limits) -> Result<Partial> {
        partial.absorb(scan, other);
        let limits = self.0.as_ref().map_or(limits, |threads| threads.fitted(limits));
        conclude(scan, (partial, Stats::default()), limits).map(|(partial, _)| partial)
    }

    /// Aggregates all of `inputs` into one partial. Dropping the future stops the work within a time slice.
    ///
    /// If the scan is too large and `limits` has a trial, the partial has the estimated ceilings of a [`sieve`] instead
    /// of groups.
    pub async fn run(&self, scan: Arc<Scan>, mut inputs: Vec<Input>, limits: Limits) -> Result<(Partial, Stats)> {
        summary::prepare(&scan, &mut inputs);
        let inputs: Arc<[Input]> = inputs.into();
        let trial = match (self.fold(scan.clone(), inputs.clone(), limits).await, limits.trial) {
            (Err(ScanError::TooLarge(_)), Some(trial)) => trial,
            (outcome, _) => return outcome,
        };
        let limits = Limits { trial: None, priority: limits.priority.continued(), ..limits };
        let closed = Arc::new(Scan { sieve: Some(sieve::closed(trial)), ..Scan::clone(&scan) });
        // Drawing the sample opens every input's time column, which may have to be read first. So it runs on the pool.
        let now = Generation::now();
        let may_overrun = !inputs.iter().all(|input| seems_in_memory(&scan, input, now));
        let draw = move || {
            let selected = CostModel::new(&scan).estimate(&inputs).unwrap_or_default().selected;
            let share = (trial.sample_rows as f64 / selected as f64).min(1.0);
            Ok((share, sieve::sample(&inputs, share).into_iter().unzip()))
        };
        let (share, (positions, sample)): (_, (Vec<_>, Vec<_>)) =
            self.on_a_thread(WorkKind { may_overrun, ..limits.into() }, draw).await?;
        let sampled = self.fold(closed, sample.into(), limits).await;
        let (mut partial, stats) = sampled.map_err(|error| match error {
            ScanError::Corrupt { input, .. } => error.at(positions[input]),
            other => other,
        })?;
        sieve::extrapolate(&mut partial, trial, share);
        Ok((partial, stats))
    }

    /// Merges some partitions, and folds their finished groups into a partial of the next stage. Dropping the future
    /// stops the work within a slice.
    pub async fn reduce(&self, reduction: Reduction, limits: Limits) -> Result<Partial> {
        check(&reduction.next)?;
        check_grouping(&reduction.next, limits)?;
        let Some(threads) = &self.0 else {
            let sizes = (StepBudget::of(0), limits.memory_bytes.min(MAX_TABLE_BYTES));
            let (job, outcome) = ReduceJob::new(reduction, limits, sizes, unbounded_storage(), None);
            job.lane().await;
            return outcome.await.unwrap_or_else(|_| Err(lost()));
        };
        threads
            .memory
            .with_second_try(limits.query, || Self::reduce_on(threads, reduction.clone(), threads.fitted(limits)))
            .await
    }

    async fn reduce_on(threads: &Threads, reduction: Reduction, limits: Limits) -> Result<Partial> {
        let bytes = reduction.runs.bytes(&reduction.partitions);
        let cost = Duration::from_nanos((bytes as f64 / REDUCED_BYTES_PER_NANO) as u64);
        let kind = CostModel::new(&reduction.next).kind(limits);
        let admitted = threads.backlog.admit(kind, cost, threads.count)?;
        let lanes = (1 + (bytes / LANE_RUN_BYTES) as usize).min(threads.count);
        let sizes = (threads.step(limits), threads.table_bytes());
        let account = Account::new(&threads.memory, 0);
        let _awaited = account.awaited();
        let (job, outcome) = ReduceJob::new(reduction, limits, sizes, threads.storage.for_caller(), Some(account));
        threads.queue.submit(kind, cost, (0..lanes).map(move |_| Box::pin(job.clone().lane()) as _));
        admitted.until(outcome).await.unwrap_or_else(|_| Err(lost()))
    }

    /// Drops the strings that scans have cached.
    pub fn forget_values(&self) {
        self.0.iter().for_each(|threads| threads.vocabularies.forget());
    }

    /// For the slices that other nodes send of their runs.
    pub fn run_copier(&self) -> RunCopier {
        let storage = self.0.as_ref().map_or_else(unbounded_storage, |threads| threads.storage.for_caller());
        RunCopier(RunWriter::new(storage, 0))
    }

    /// Runs a little work, on the caller's thread if that is safe. That thread answers other requests too, so the work
    /// goes to the pool for unexpected queries, of which there can be a flood.
    async fn run_short_work<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let is_expected = priority.is_protected() || priority == Priority::Foreseen;
        match &self.0 {
            Some(_) if !is_expected => self.on_a_thread(priority.into(), work).await,
            _ => contained(work),
        }
    }

    async fn on_a_thread<T: Send + 'static>(
        &self,
        kind: WorkKind,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(threads) = &self.0 else { return work() };
        let admitted = threads.backlog.admit(kind, ON_CALLER, threads.count)?;
        let (done, outcome) = oneshot::channel();
        let work = Box::pin(async move { _ = done.send(contained(work)) });
        threads.queue.submit(kind, ON_CALLER, std::iter::once(work as _));
        admitted.until(outcome).await.unwrap_or_else(|_| Err(lost()))
    }

    /// Runs one pass over the inputs.
    async fn fold(&self, scan: Arc<Scan>, inputs: Arc<[Input]>, limits: Limits) -> Result<(Partial, Stats)> {
        let Some(threads) = &self.0 else { return run_here(&scan, &inputs, limits) };
        threads
            .memory
            .with_second_try(limits.query, || self.fold_on(threads, scan.clone(), inputs.clone(), limits))
            .await
    }

    /// Starts with the inputs that are cheap to read, estimates the rest, and runs them as a job.
    async fn fold_on(
        &self,
        threads: &Threads,
        scan: Arc<Scan>,
        inputs: Arc<[Input]>,
        mut limits: Limits,
    ) -> Result<(Partial, Stats)> {
        check(&scan)?;
        check_grouping(&scan, limits)?;
        limits = threads.fitted(limits);
        let hashes = threads.vocabularies.hashes();
        let step = threads.step(limits);
        let reading = threads.read_ahead(&scan, &inputs, limits);
        let ready = match &reading {
            Some(reading) => reading.first_inputs().await?,
            None => inputs.len(),
        };
        let begin = {
            let (scan, inputs, hashes) = (scan.clone(), inputs.clone(), hashes.clone());
            move || {
                let cost_model = CostModel::new(&scan).within(limits);
                let cpu_before = ThreadUsage::cpu_time();
                let start_on = |inputs| start(&scan, inputs, &hashes, cost_model, step, limits);
                // Nothing can stop this thread, so work that turns out to be long is dropped and left to the lanes.
                let started = work_budget::within(STEPS_ON_CALLER, || start_on(&inputs[..ready]));
                let (first, mut done) = started.unwrap_or_else(|_| start_on(&[]))?;
                done.1.cpu += ThreadUsage::cpu_time() - cpu_before;
                Ok((
                    first,
                    done,
                    cost_model.estimate_rest(&inputs, first, ready).unwrap_or_default(),
                    cost_model.kind(limits),
                ))
            }
        };
        let (first, done, estimate, mut kind) = self.run_short_work(limits.priority, begin).await?;
        if first == inputs.len() {
            return conclude(&scan, done, limits);
        }
        let estimate = if limits.is_partitioned() { estimate.partitioned() } else { estimate };
        // A scan for a few rows usually ends early. If not, the queue sees what it has cost so far.
        let cost = if ends_early(&scan) { estimate.cost.min(ON_CALLER) } else { estimate.cost };
        // With so few rows, two more passes would cost more than the groups.
        limits.trial = limits.trial.filter(|trial| estimate.selected as u64 >= trial.sample_rows / 4);
        let waits_for_disk = ends_early(&scan) && ready < inputs.len();
        kind.may_overrun |= waits_for_disk;
        let admitted = threads.backlog.admit(kind, cost, threads.count)?;
        let lanes = if waits_for_disk { LANES_ON_DISK } else { estimate.lanes(limits.nodes) }.min(threads.count);
        let (done, stats) = done;
        let account = Account::new(&threads.memory, done.heap_bytes());
        let _awaited = account.awaited();
        // What a vocabulary adds to a scan's memory depends on other users' scans, which a row filter must not show.
        let is_restricted = scan.filter.as_restricted().is_some();
        let many_rows = estimate.selected >= NUMBERED_ROWS && !limits.is_partitioned() && !is_restricted;
        let vocabularies = if many_rows { threads.vocabularies_for(&scan, &inputs[first..]) } else { Vec::new() };
        let rows_per_lane = (estimate.selected / lanes) as u64;
        let mut group_limit = GroupLimit::new(limits.trial, limits.grouping, rows_per_lane, estimate.likely_groups);
        // A dashboard gains more from a partial that can be cached, and bitmaps stop growing all at once.
        if !is_restricted && !limits.priority.is_protected() && !estimate.may_have_bitmaps {
            group_limit = group_limit.with_forecast(limits.grouping, estimate.selected, lanes);
        }
        let count = inputs.len();
        let plan = JobPlan {
            scan,
            inputs,
            first,
            done,
            vocabularies,
            hashes,
            group_limit,
            limits,
            step,
            table_bytes: threads.table_bytes(),
            storage: threads.storage.for_caller(),
            lanes,
            read_ahead: reading.as_deref().filter(|_| ready < count && !waits_for_disk).cloned(),
        };
        let (job, outcome) = Job::new(plan, stats, account);
        threads.queue.submit(kind, cost, (0..lanes).map(move |_| Box::pin(job.clone().lane()) as _));
        admitted.until(outcome).await.unwrap_or_else(|_| Err(lost()))
    }
}

/// Runs `work`, and turns a panic into an error.
fn contained<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    baton_types::panics::contain(work).map_err(ScanError::Panicked)?
}

/// Runs a lane, and turns a panic in any of its time slices into an error. Long-running functions call `is_wanted` to
/// learn whether to stop.
async fn contained_lane<T>(lane: impl Future<Output = Result<T>>, is_wanted: impl Fn() -> bool) -> Result<T> {
    let mut lane = pin!(lane);
    let slice = |context: &mut Context| match baton_types::panics::contain(|| {
        work_budget::watched(&is_wanted, || lane.as_mut().poll(context))
    }) {
        Ok(polled) => polled,
        Err(message) => Poll::Ready(Err(ScanError::Panicked(message))),
    };
    poll_fn(slice).await
}

fn lost() -> ScanError {
    ScanError::Internal("the scan was lost".into())
}

impl Threads {
    /// Caps a scan's memory limit at the pool's. A partitioned scan gets all of the pool's, since each of its tables
    /// has a bound of its own.
    fn fitted(&self, limits: Limits) -> Limits {
        let wanted = if limits.is_partitioned() { usize::MAX } else { limits.memory_bytes };
        Limits { memory_bytes: wanted.min(self.memory.budget), ..limits }
    }

    fn step(&self, limits: Limits) -> StepBudget {
        StepBudget::of((self.memory.budget / STEPS_IN_POOL / self.count).min(limits.memory_bytes / STEPS_IN_SCAN))
    }

    /// Starts to fetch the pages that a scan needs, unless all are known to be in memory.
    fn read_ahead(&self, scan: &Arc<Scan>, inputs: &Arc<[Input]>, limits: Limits) -> Option<Reading> {
        let now = Generation::now();
        if inputs.iter().all(|input| seems_in_memory(scan, input, now)) {
            return None;
        }
        let request = read_ahead::Request {
            scan: scan.clone(),
            inputs: inputs.clone(),
            priority: limits.priority,
            step: self.step(limits),
            memory_bytes: limits.memory_bytes,
            may_overrun: CostModel::new(scan).kind(limits).may_overrun,
            only_looks: ends_early(scan),
        };
        Some(ReadAhead::start(request, &self.disk, now))
    }

    fn table_bytes(&self) -> usize {
        (self.memory.budget / TABLES_IN_POOL / self.count).min(MAX_TABLE_BYTES)
    }

    /// Returns a vocabulary for each key that, judging by the largest input, has many strings that each occur several
    /// times.
    fn vocabularies_for(&self, scan: &Scan, inputs: &[Input]) -> Vec<Option<Arc<Vocabulary>>> {
        let Output::Groups { keys, .. } = &scan.output else { return Vec::new() };
        let largest = inputs.iter().filter_map(|input| input.section().ok()).max_by_key(|section| section.rows());
        let of = |key: &Expr| {
            let Expr::Column(key) = key else { return None };
            let column = largest.filter(|it| it.is_open(&key.name))?.column(&key.name).ok()??;
            let is_worthwhile = (NUMBERED_STRINGS..=column.rows() / 3).contains(&column.dictionary().len());
            is_worthwhile.then(|| self.vocabularies.of(&key.name))
        };
        keys.iter().map(of).collect()
    }
}

/// Runs a scan on this thread, for as long as the thread's [`work_budget`] lasts.
pub fn run_here(scan: &Scan, inputs: &[Input], limits: Limits) -> Result<(Partial, Stats)> {
    check(scan)?;
    check_grouping(scan, limits)?;
    let inputs = &mut inputs.to_vec();
    summary::prepare(scan, inputs);
    let hashes = CodeHashes::default();
    let step = StepBudget::of(limits.memory_bytes / STEPS_IN_SCAN);
    let table_bytes = (limits.memory_bytes / TABLES_IN_POOL).min(MAX_TABLE_BYTES);
    let mut aggregator = limits.aggregator(scan, &hashes, step, table_bytes, &unbounded_storage());
    let backwards = goes_backwards(scan);
    aggregator.group_limit = GroupLimit::new(limits.trial, limits.grouping, 0, 0);
    for mut claim in Claim::all(inputs, 0, backwards) {
        let mut bound_scan = aggregator.open(&inputs[claim.input]).map_err(|error| error.at(claim.input))?;
        while !claim.rows.is_empty() {
            let before = aggregator.worst_nanos;
            claim.step(&mut aggregator, &mut bound_scan, backwards)?;
            work_budget::spend(aggregator.worst_nanos - before)?;
            limits.check(aggregator.partial_bytes())?;
        }
        aggregator.close(bound_scan).map_err(|error| error.at(claim.input))?;
    }
    conclude(scan, aggregator.end()?, limits)
}

/// Aggregates the first inputs, for as long as that stays within [`ON_CALLER`]. Returns how many it did, and their
/// partial.
fn start(
    scan: &Scan,
    inputs: &[Input],
    hashes: &CodeHashes,
    cost_model: CostModel,
    step: StepBudget,
    limits: Limits,
) -> Result<(usize, (Partial, Stats))> {
    let step = StepBudget { nanos: (ON_CALLER * WORST_ON_CALLER).as_nanos() as usize, ..step };
    let (mut aggregator, mut done) = (Aggregator::new(scan, hashes, step, limits.memory_bytes), 0);
    for input in inputs {
        let is_light =
            !limits.is_partitioned() && aggregator.worst_nanos < step.nanos && aggregator.partial_bytes() < step.bytes;
        let left = ON_CALLER.checked_sub(cost_model.spent(done + 1, &aggregator.stats));
        let Some(left) = left.filter(|_| is_light && cost_model.is_ready(input)) else { break };
        let bound_scan = aggregator.open(input).map_err(|error| error.at(done))?;
        if !cost_model.fits(&bound_scan, left, step)
            || !aggregator.fold_all(bound_scan).map_err(|error| error.at(done))?
        {
            break;
        }
        done += 1;
    }
    Ok((done, aggregator.end()?))
}

/// Drops the rows beyond the scan's limit, and checks the partial against the memory limit.
fn conclude(scan: &Scan, (mut partial, stats): (Partial, Stats), limits: Limits) -> Result<(Partial, Stats)> {
    if let Body::Rows(rows) = &mut partial.0 {
        rows.prune(scan);
    }
    limits.check(partial.heap_bytes()).map(|()| (partial, stats))
}

/// Whether the scan asks for a few rows, and so can usually stop before it has read all its inputs.
fn ends_early(scan: &Scan) -> bool {
    let any_will_do = scan.top.as_ref().is_some_and(|top| top.limit.is_some() && top.order.is_empty());
    leading_column(scan).is_some() || any_will_do && matches!(scan.output, Output::Rows(_))
}

fn check_grouping(scan: &Scan, limits: Limits) -> Result<()> {
    let can_be_partitioned = match &scan.output {
        output if matches!(limits.grouping, Grouping::Split(_)) => {
            matches!(output, Output::Rows(_)) && scan.top.is_none()
        }
        Output::Groups { aggregates, .. } => {
            scan.sieve.is_none() && !aggregates.iter().any(|it| matches!(it.function, Function::CountDistinct(..)))
        }
        Output::Rows(_) => false,
    };
    if limits.is_partitioned() && !can_be_partitioned {
        return Err(ScanError::Internal("the scan cannot be partitioned".into()));
    }
    Ok(())
}

/// Refuses a malformed scan, which another node may have sent, before it can cause an index out of bounds.
pub(crate) fn check(scan: &Scan) -> Result<()> {
    let columns = match &scan.output {
        Output::Groups { keys, aggregates } => keys.len() + aggregates.len(),
        Output::Rows(values) => values.len(),
    };
    if scan.top.iter().flat_map(|top| &top.order).any(|order| order.column >= columns) {
        return Err(ScanError::Internal("the scan is ordered by a column that it lacks".into()));
    }
    if matches!(&scan.output, Output::Groups { aggregates, .. } if !aggregates.iter().all(|it| it.function.is_well_formed()))
    {
        return Err(ScanError::Internal("an aggregate of the scan is malformed".into()));
    }
    let is_sound = |Sieve { bits, open }: &Sieve| {
        (1..=Sieve::MAX_BITS).contains(bits) && open.iter().all(|bucket| bucket >> bits == 0)
    };
    if !scan.sieve.iter().all(is_sound) {
        return Err(ScanError::Internal("the scan's sieve is malformed".into()));
    }
    Ok(())
}
