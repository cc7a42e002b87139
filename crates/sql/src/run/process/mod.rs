//! Worker processes, for the work that nothing bounds beforehand. See journal/runaway-queries.md.
//!
//! A worker is this same binary, and runs one job at a time. It holds no data: it asks the broker for whatever it needs
//! of the query's snapshot. It is killed when its query ends, for whatever reason, and it exits by itself rather than
//! pass its memory limit. So the bounds hold for any code that it runs, whether or not anybody has read that code.
//!
//! Jobs start in the *light* [`lane`], which has many slots with little memory each. One that needs more, or that is slow
//! while others wait, starts again in the *heavy* lane.

mod child;
mod fragments;
mod idle;
mod lane;
mod protocol;
#[cfg(target_os = "linux")]
mod swap;
mod worker;

pub use fragments::{FragmentPool, serve_fragments};
pub use protocol::OUT_OF_MEMORY;
pub(crate) use protocol::Recording;
pub use worker::serve;

use crate::{
    Description, Limits, Rows, Statement, error, plan,
    resolve::pg_catalog,
    run::{
        execute,
        partitioned::{gate::Gate, outline::Outline},
        refusal::Diagnosis,
    },
};
use baton_types::{
    ColumnType, QueryError, Snapshot, TableScan, TableSpec, cpu_usage,
    scan::{Expr, Filter},
};
use child::{Child, CpuMeter, Failure, MemoryGauge, PAUSE_CHECK_INTERVAL, Paused, Pipes};
use datafusion::arrow::array::RecordBatch;
use idle::IdleWorkers;
use lane::{Applicant, Lane, Slot};
use parking_lot::Mutex;
use protocol::{Job, Outcome, Request, RowsAnswer, Task};
use std::{borrow::Cow, collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};
use tokio::{
    sync::mpsc::{self, Receiver},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

/// What a worker takes beyond what it allocates, such as its stack and the program's own data.
const OVERHEAD_BYTES: usize = 12 << 20;
/// A worker that holds more than this after a job is not kept for the next.
const MAX_IDLE_BYTES: usize = 24 << 20;
/// The least that a job may allocate, however low `--query-memory` is. A worker needs some of it to start.
const MIN_JOB_BYTES: usize = 24 << 20;
/// How often a busy worker's resident memory is read. That catches what its allocator cannot see, such as its stack.
const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A paused job that has freed no memory for this long is taken to be unable to swap out, as when its disk is full.
const SWAP_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Each new hostile job holds a light slot for a tenth of a second, so a flood of them must not find only one or two.
const MIN_LIGHT_SLOTS: usize = 4;
/// The heavy lane's part of the workers' memory.
const HEAVY_PERCENT: usize = 60;
/// The longest that a job is guaranteed to run without preemption, in the light and in the heavy lane. A light job that
/// is preempted after running this long moves to the heavy lane.
const LIGHT_RUN: Duration = Duration::from_millis(400);
const HEAVY_RUN: Duration = Duration::from_secs(10);

/// Does work other than SQL in a worker process, such as reading a client's file. The engine passes its request, its reply
/// and its rows on without looking at them.
pub type Handler = fn(&[u8]) -> Result<(Vec<u8>, Option<Rows>), QueryError>;

/// How worker processes are started, and how much memory they may use.
#[derive(Clone, Debug)]
pub struct Config {
    /// The executable of a worker. When it is started with `argument`, it must call [`serve`].
    pub program: PathBuf,
    pub argument: &'static str,
    /// Bytes for all worker processes together. There is always room for four light jobs and a heavy one.
    pub memory: usize,
    /// Where a paused job's heap goes while another job needs the memory.
    pub swap_folder: PathBuf,
}

/// A scan that the broker has read before the worker asks for it.
pub(crate) type Prefetched<'a> = (&'a TableScan, Result<RecordBatch, QueryError>);

/// Light or heavy jobs: the lane in which they wait, and the bytes that each may allocate.
struct JobClass {
    lane: Lane,
    memory_limit: usize,
}

/// The broker's worker processes. Each method runs one kind of job in a worker and waits for its result.
pub(crate) struct Pool {
    config: Config,
    query_memory: usize,
    light: JobClass,
    heavy: JobClass,
    /// A worker is started only when none is idle, so there are never more of them than slots.
    idle: Mutex<IdleWorkers<Child>>,
    /// The resident memory of each worker that has a job, by its process id, as it was last read.
    busy_bytes: Mutex<BTreeMap<Option<u32>, usize>>,
    /// The workers that have lent their slots, by their process ids.
    lenders: Mutex<BTreeMap<Option<u32>, Paused>>,
}

/// How one attempt at a job ended.
#[expect(clippy::large_enum_variant, reason = "it is returned once for each task, and never stored")]
enum Attempt {
    Finished(Result<(Outcome, Option<Rows>), QueryError>),
    OutOfMemory,
    /// It was in a borrowed slot, and did not fit beside the other workers.
    CrowdedOut,
    Preempted,
}

/// A worker's entry in [`Pool::busy_bytes`], until this is dropped.
struct Busy<'a> {
    pool: &'a Pool,
    pid: Option<u32>,
}

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        self.pool.busy_bytes.lock().remove(&self.pid);
    }
}

/// A worker's entry in [`Pool::lenders`], which keeps it paused until this is dropped.
struct Lending<'a>(&'a Busy<'a>);

impl Drop for Lending<'_> {
    fn drop(&mut self) {
        self.0.pool.lenders.lock().remove(&self.0.pid);
    }
}

/// About what these scans take in memory.
pub(crate) fn scan_bytes(scans: &[TableScan]) -> usize {
    postcard::experimental::serialized_size(scans).unwrap_or(0) * protocol::SCAN_EXPANSION
}

impl Pool {
    pub fn new(config: Config, limits: &Limits) -> Self {
        let class = |memory_limit: usize, percent: usize, least_slots: usize, max_guarantee: Duration| {
            let memory_limit = memory_limit.max(MIN_JOB_BYTES);
            let fitting = config.memory / 100 * percent / resident_limit(memory_limit);
            JobClass { lane: Lane::new(fitting.min(limits.threads).max(least_slots), max_guarantee), memory_limit }
        };
        Self {
            light: class(limits.query_memory / 8, 100 - HEAVY_PERCENT, MIN_LIGHT_SLOTS, LIGHT_RUN),
            // DataFusion counts what its operators keep against the query's memory, but not what they copy on the way.
            heavy: class(limits.query_memory / 4 * 7, HEAVY_PERCENT, 1, HEAVY_RUN),
            query_memory: limits.query_memory,
            idle: Mutex::default(),
            busy_bytes: Mutex::default(),
            lenders: Mutex::default(),
            config,
        }
    }

    /// Plans the statement. Returns the scans that running it would need, and the CPU time that planning took.
    pub async fn rehearse(
        &self,
        statement: &Statement<'_>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<(Vec<TableScan>, Duration), QueryError> {
        match self.perform(Task::Rehearse(statement.borrowed()), &[], Some(snapshot)).await? {
            (Outcome::Rehearsed(scans, took), _) => Ok((scans, took)),
            _ => Err(unexpected()),
        }
    }

    pub async fn diagnose(
        &self,
        statement: &Statement<'_>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Diagnosis, QueryError> {
        match self.perform(Task::Diagnose(statement.borrowed()), &[], Some(snapshot)).await? {
            (Outcome::Diagnosed(diagnosis), _) => Ok(diagnosis),
            _ => Err(unexpected()),
        }
    }

    /// The outline of the statement's plan and its encoded [origin](crate::run::partitioned::PlanOrigin), if servers can run it.
    pub async fn outline(
        &self,
        statement: &Statement<'_>,
        attempt: plan::Attempt,
        is_exact: bool,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Option<(Outline, Vec<u8>)>, QueryError> {
        match self.perform(Task::Outline(statement.borrowed(), attempt, is_exact), &[], Some(snapshot)).await? {
            (Outcome::Outlined(outline), _) => Ok(outline),
            _ => Err(unexpected()),
        }
    }

    pub async fn stream_plan(
        &self,
        statement: &Statement<'_>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Option<crate::run::stream::StreamPlan>, QueryError> {
        match self.perform(Task::PlanStream(statement.borrowed()), &[], Some(snapshot)).await? {
            (Outcome::PlannedStream(plan), _) => Ok(plan),
            _ => Err(unexpected()),
        }
    }

    pub async fn inspect(
        &self,
        statement: &Statement<'_>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<crate::Inspection, QueryError> {
        match self.perform(Task::Inspect(statement.borrowed()), &[], Some(snapshot)).await? {
            (Outcome::Inspected(inspection), _) => Ok(inspection),
            _ => Err(unexpected()),
        }
    }

    /// Runs the statement in a worker, which plans it for itself. A scan that is not `prefetched` is read when the
    /// worker asks for it.
    pub async fn run(
        &self,
        statement: &Statement<'_>,
        prefetched: &[Prefetched<'_>],
        snapshot: &Arc<dyn Snapshot>,
        gate: &Gate,
    ) -> Result<Rows, QueryError> {
        match self.perform_or_leave(Task::Run(statement.borrowed()), prefetched, Some(snapshot), gate).await? {
            (Outcome::Ran(accuracy), Some(rows)) => protocol::unpack(accuracy, rows),
            _ => Err(unexpected()),
        }
    }

    /// Finds the types of a query's result and parameters. Also returns the CPU time that the worker took.
    pub async fn describe(
        &self,
        sql: &str,
        known: &[Option<ColumnType>],
        dialect: crate::Dialect,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<(Description, Duration), QueryError> {
        match self.perform(Task::Describe(sql.into(), known.into(), dialect), &[], Some(snapshot)).await? {
            (Outcome::Described(parameters, long_quantities, places, reads, took), Some(Rows { schema, .. })) => {
                Ok((Description { schema, parameters, long_quantities, places, reads }, took))
            }
            _ => Err(unexpected()),
        }
    }

    pub async fn filter(&self, text: &str, table: &Arc<TableSpec>) -> Result<Filter, QueryError> {
        self.compile_filter(Task::Filter(Cow::Borrowed(text), table.clone())).await
    }

    pub async fn row_filter(&self, text: &str, table: &Arc<TableSpec>) -> Result<Filter, QueryError> {
        self.compile_filter(Task::RowFilter(Cow::Borrowed(text), table.clone())).await
    }

    async fn compile_filter(&self, task: Task<'_>) -> Result<Filter, QueryError> {
        match self.perform(task, &[], None).await? {
            (Outcome::Filtered(filter), _) => Ok(filter),
            _ => Err(unexpected()),
        }
    }

    pub async fn value(&self, text: &str, table: &Arc<TableSpec>) -> Result<Expr, QueryError> {
        match self.perform(Task::Value(Cow::Borrowed(text), table.clone()), &[], None).await? {
            (Outcome::Valued(value), _) => Ok(value),
            _ => Err(unexpected()),
        }
    }

    pub async fn ask_catalog(
        &self,
        question: &pg_catalog::Question,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Option<(pg_catalog::Findings, Rows)>, QueryError> {
        match self.perform(Task::AskCatalog(Cow::Borrowed(question)), &[], Some(snapshot)).await? {
            (Outcome::AskedCatalog(findings), rows) => Ok(findings.zip(rows)),
            _ => Err(unexpected()),
        }
    }

    pub async fn handle(&self, request: &[u8]) -> Result<(Vec<u8>, Option<Rows>), QueryError> {
        match self.perform(Task::Handle(Cow::Borrowed(request)), &[], None).await? {
            (Outcome::Handled(reply), rows) => Ok((reply, rows)),
            _ => Err(unexpected()),
        }
    }

    /// Runs a task to its end. The task starts again if it is preempted, or if it runs out of memory in the light lane or
    /// in a borrowed slot.
    /// Dropping the future kills the worker.
    async fn perform(
        &self,
        task: Task<'_>,
        prefetched: &[Prefetched<'_>],
        snapshot: Option<&Arc<dyn Snapshot>>,
    ) -> Result<(Outcome, Option<Rows>), QueryError> {
        self.perform_or_leave(task, prefetched, snapshot, &Gate::open()).await
    }

    /// As [`Self::perform`], but a long query goes to the servers rather than to the heavy lane, if `gate` lets it.
    async fn perform_or_leave(
        &self,
        task: Task<'_>,
        prefetched: &[Prefetched<'_>],
        snapshot: Option<&Arc<dyn Snapshot>>,
        gate: &Gate,
    ) -> Result<(Outcome, Option<Rows>), QueryError> {
        let input_bytes: usize = prefetched.iter().flat_map(|(_, rows)| rows).map(execute::bytes).sum();
        let mut is_heavy = input_bytes > self.light.memory_limit / 2;
        let mut applicant = Applicant::default();
        loop {
            let JobClass { lane, memory_limit } = if is_heavy { &self.heavy } else { &self.light };
            let now = snapshot.map_or(0, |snapshot| snapshot.now());
            applicant.is_long = is_heavy && snapshot.is_some_and(|snapshot| snapshot.is_long());
            applicant.is_slow = is_heavy && applicant.ran_before >= LIGHT_RUN;
            if applicant.is_long {
                gate.close().await;
            }
            let slot = lane.enter(applicant).await;
            let job = Job { task: task.clone(), now, memory_limit: *memory_limit, query_memory: self.query_memory };
            let started = Instant::now();
            let host = Host { snapshot, prefetched, shares: None };
            match self.attempt(&job, host, &slot).await? {
                Attempt::Finished(outcome) => return outcome,
                Attempt::CrowdedOut => applicant.needs_whole_slot = true,
                Attempt::OutOfMemory if is_heavy => return Err(error::out_of_memory()),
                Attempt::OutOfMemory => is_heavy = true,
                Attempt::Preempted => {
                    applicant.ran_before = applicant.ran_before.max(started.elapsed());
                    // Only in a slot of its own can it keep its progress.
                    applicant.needs_whole_slot |= applicant.is_long;
                    is_heavy |= applicant.ran_before >= LIGHT_RUN;
                }
            }
        }
    }

    /// Runs the job once, in one worker. The worker is kept for the next job only if it finished and holds little
    /// memory.
    async fn attempt(&self, job: &Job<'_>, host: Host<'_>, slot: &Slot<'_>) -> Result<Attempt, QueryError> {
        let era = self.idle.lock().era();
        let mut child = self.idle_or_new()?;
        let mut cpu = child.cpu_meter();
        let pid = child.pid();
        let busy = Busy { pool: self, pid };
        let stages = host.snapshot.filter(|it| it.is_long()).and_then(|it| it.stages());
        let is_overdrawn = || stages.is_some_and(|it| it.is_overdrawn());
        let pause = || async {
            #[cfg(target_os = "linux")]
            until_swapped_in(pid).await;
            self.lenders.lock().insert(pid, Paused::new(pid));
            Lending(&busy)
        };
        let ended = tokio::select! {
            biased;
            ended = host.serve_job(&mut child.pipes, job) => ended.map(Attempt::Finished),
            ended = self.watch_memory(&busy, &child.memory, job, slot, &mut cpu, is_overdrawn) => Ok(ended),
            () = slot.until_preempted(pause) => Ok(Attempt::Preempted),
        };
        drop((cpu, busy));
        let is_small = || child.memory.private_bytes().is_none_or(|bytes| bytes <= MAX_IDLE_BYTES);
        let is_reusable = matches!(ended, Ok(Attempt::Finished(_))) && is_small();
        let unwanted = if is_reusable { self.idle.lock().keep(child, era) } else { Some(child) };
        let had_run_out = match unwanted {
            Some(child) => child.kill().await,
            None => false,
        };
        match ended {
            Ok(attempt) => Ok(attempt),
            Err(Failure::Pipe(_)) if had_run_out => Ok(Attempt::OutOfMemory),
            Err(Failure::Pipe(error)) => {
                Err(QueryError::Unavailable(format!("the query's worker process has ended ({error}); try again")))
            }
            Err(Failure::Query(error)) => Err(error),
        }
    }

    /// Returns once the worker holds more memory than it may. Meanwhile it charges its CPU time to the user's account,
    /// and pauses it while that `is_overdrawn`.
    ///
    /// A job in a borrowed slot is sure only of what the paused job leaves. It may go beyond that for as long as the other
    /// slots leave enough of the workers' memory unused, and then paused jobs swap out. So neither job waits for the other's end.
    async fn watch_memory(
        &self,
        busy: &Busy<'_>,
        memory: &MemoryGauge,
        job: &Job<'_>,
        slot: &Slot<'_>,
        cpu: &mut Option<CpuMeter>,
        is_overdrawn: impl Fn() -> bool,
    ) -> Attempt {
        let is_crowded = |bytes| {
            let assured = job.memory_limit.saturating_sub(self.largest_lender()).max(MIN_JOB_BYTES);
            bytes > resident_limit(assured) && self.resident_bytes() > self.config.memory
        };
        let mut until_repaid = None;
        loop {
            sleep(if until_repaid.is_some() { PAUSE_CHECK_INTERVAL } else { MEMORY_CHECK_INTERVAL }).await;
            if let Some(cpu) = cpu {
                cpu.charge();
            }
            let is_overdrawn = is_overdrawn();
            if is_overdrawn && slot.is_borrowed {
                // The job that has lent the slot must not wait for this one's debt.
                return Attempt::CrowdedOut;
            }
            if is_overdrawn || until_repaid.is_some() {
                until_repaid = self.pause_for_debt(busy.pid, until_repaid, is_overdrawn);
            }
            let bytes = memory.private_bytes().unwrap_or(0);
            self.busy_bytes.lock().insert(busy.pid, bytes);
            if bytes > resident_limit(job.memory_limit) {
                return Attempt::OutOfMemory;
            }
            if slot.is_borrowed && is_crowded(bytes) {
                let _until_there_is_room = Paused::new(busy.pid);
                if !self.swap_lenders_out(|| !is_crowded(bytes)).await {
                    return Attempt::CrowdedOut;
                }
            }
        }
    }

    /// Renews or ends the pause of a worker whose user is overdrawn. A worker that has lent its slot is paused and resumed
    /// by that, and one that swaps must be able to run.
    fn pause_for_debt(&self, pid: Option<u32>, earlier: Option<Paused>, is_overdrawn: bool) -> Option<Paused> {
        let is_left_alone = self.lenders.lock().contains_key(&pid);
        #[cfg(target_os = "linux")]
        let is_left_alone = is_left_alone || earlier.is_none() && pid.is_some_and(swap::is_under_way);
        if is_left_alone || is_overdrawn {
            earlier.into_iter().for_each(Paused::disown);
        }
        (is_overdrawn && !is_left_alone).then(|| Paused::new(pid))
    }

    /// Returns true once there is room, or false if the paused jobs free no more memory.
    async fn swap_lenders_out(&self, has_room: impl Fn() -> bool) -> bool {
        let (mut least, mut fell_at) = (usize::MAX, Instant::now());
        while !has_room() {
            self.lenders.lock().values_mut().for_each(Paused::swap_out);
            let held = self.largest_lender();
            if held < least {
                (least, fell_at) = (held, Instant::now());
            } else if fell_at.elapsed() > SWAP_STALL_TIMEOUT {
                return false;
            }
            sleep(MEMORY_CHECK_INTERVAL).await;
        }
        true
    }

    /// The most memory that any paused job holds.
    fn largest_lender(&self) -> usize {
        let (lenders, busy_bytes) = (self.lenders.lock(), self.busy_bytes.lock());
        lenders.keys().filter_map(|pid| busy_bytes.get(pid)).max().copied().unwrap_or(0)
    }

    /// What all workers hold together.
    fn resident_bytes(&self) -> usize {
        let idle: usize = self.idle.lock().iter().filter_map(|child| child.memory.private_bytes()).sum();
        idle + self.busy_bytes.lock().values().sum::<usize>()
    }

    /// Ends the workers, and with them the plans that they have cached. A busy one first finishes its job.
    pub fn retire_workers(&self) {
        let idle = self.idle.lock().end_era();
        drop(idle);
    }

    fn idle_or_new(&self) -> Result<Child, QueryError> {
        while let Some(mut child) = { self.idle.lock().pop() } {
            if child.is_alive() {
                return Ok(child);
            }
        }
        Child::start(&self.config)
            .map_err(|error| QueryError::Overloaded(format!("cannot start a SQL worker process: {error}")))
    }
}

/// Lets a job that is reading its heap back end that and run a little. Otherwise jobs that follow each other closely would starve it.
#[cfg(target_os = "linux")]
async fn until_swapped_in(pid: Option<u32>) {
    let (is_swapping, give_up) = (|| pid.is_some_and(swap::is_under_way), Instant::now() + HEAVY_RUN);
    if is_swapping() {
        while is_swapping() && Instant::now() < give_up {
            sleep(MEMORY_CHECK_INTERVAL).await;
        }
        sleep(lane::MIN_RUN).await;
    }
}

/// The most that a worker may have resident while it allocates up to `memory_limit`, with an eighth for gaps in its heap.
fn resident_limit(memory_limit: usize) -> usize {
    memory_limit + memory_limit / 8 + OVERHEAD_BYTES
}

fn unexpected() -> QueryError {
    protocol::broken("it sent what its job does not call for")
}

/// The broker's side of one job: it answers the worker's requests from the query's snapshot.
struct Host<'a> {
    snapshot: Option<&'a Arc<dyn Snapshot>>,
    prefetched: &'a [Prefetched<'a>],
    shares: Option<Shares>,
}

/// A scan in shares that is under way.
struct Shares {
    arriving: Receiver<RecordBatch>,
    scanning: AbortOnDropHandle<Result<(), QueryError>>,
}

impl Host<'_> {
    /// Sends the job, and answers the worker's requests until it is done. The inner result is the job's own. After an
    /// outer error the worker is in an unknown state, and must not be used again.
    async fn serve_job(
        mut self,
        pipes: &mut Pipes,
        job: &Job<'_>,
    ) -> Result<Result<(Outcome, Option<Rows>), QueryError>, Failure> {
        pipes.send(job, None).await?;
        loop {
            let (request, rows, _held) = pipes.receive().await?;
            match request {
                Request::Done(outcome) => return Ok(outcome.map(|outcome| (outcome, rows))),
                Request::Tables => pipes.send(&self.snapshot()?.tables(), None).await?,
                Request::Table(name) => pipes.send(&self.snapshot()?.table(&name), None).await?,
                Request::Views => pipes.send(&self.snapshot()?.views(), None).await?,
                Request::MaterializedViews => pipes.send(&self.snapshot()?.materialized_views(), None).await?,
                Request::View(name) => pipes.send(&self.snapshot()?.view(&name), None).await?,
                Request::Sampling(scan, need, row_budget) => {
                    pipes.send(&self.snapshot()?.sampling(&scan, &need, row_budget).await, None).await?;
                }
                Request::Summarised(scan, rows) => pipes.send(&self.snapshot()?.summarised(&scan, rows), None).await?,
                Request::KeptSummaries(table) => pipes.send(&self.snapshot()?.kept_summaries(&table), None).await?,
                Request::RoughRows(table) => pipes.send(&self.snapshot()?.rough_rows(&table), None).await?,
                Request::Format => pipes.send(&self.snapshot()?.format(), None).await?,
                Request::EstimateBasis(table) => pipes.send(&self.snapshot()?.estimate_basis(&table), None).await?,
                Request::Explain(scan) => pipes.send(&self.snapshot()?.explain(&scan), None).await?,
                Request::SystemSchema(place) => {
                    let (name, schema) = self.snapshot()?.system_tables().into_iter().nth(place).unzip();
                    pipes.send(&name, schema.map(|schema| Rows::exact(schema, Vec::new())).as_ref()).await?;
                }
                Request::SystemTable(name) => {
                    send_rows(pipes, self.snapshot()?.system_table(&name).await.map(Some)).await?;
                }
                Request::Scan(scan) => {
                    let rows = match self.prefetched.iter().find(|(read, _)| **read == scan) {
                        Some((_, rows)) => rows.clone(),
                        None => self.snapshot()?.scan(&scan).await,
                    };
                    send_rows(pipes, rows.map(Some)).await?;
                }
                Request::KeyClasses(dimension, demand) => {
                    let mut rows = None;
                    let set_aside = |(about, batch): (_, RecordBatch)| {
                        rows = Some(Rows::exact(batch.schema(), vec![batch]));
                        about
                    };
                    let answer = self.snapshot()?.key_classes(&dimension, demand).await.map(|it| it.map(set_aside));
                    pipes.send(&answer, rows.as_ref()).await?;
                }
                Request::FirstShare(scan) => {
                    let (snapshot, (to, arriving)) = (self.snapshot()?.clone(), mpsc::channel(1));
                    // A task of its own, so that it goes on while the worker computes.
                    let scan = async move { snapshot.scan_in_shares(&scan, to).await };
                    let scanning = tokio::spawn(cpu_usage::inherited(scan));
                    self.shares = Some(Shares { arriving, scanning: AbortOnDropHandle::new(scanning) });
                    send_rows(pipes, self.next_share().await).await?;
                }
                Request::NextShare => send_rows(pipes, self.next_share().await).await?,
            }
        }
    }

    fn snapshot(&self) -> Result<&Arc<dyn Snapshot>, QueryError> {
        self.snapshot.ok_or_else(unexpected)
    }

    /// The next share of the scan that is under way. `None` is returned only once the scan has succeeded.
    async fn next_share(&mut self) -> Result<Option<RecordBatch>, QueryError> {
        let mut shares = self.shares.take().ok_or_else(unexpected)?;
        let Some(share) = shares.arriving.recv().await else {
            return shares.scanning.await.map_err(protocol::broken)?.map(|()| None);
        };
        self.shares = Some(shares);
        Ok(Some(share))
    }
}

async fn send_rows(pipes: &mut Pipes, rows: Result<Option<RecordBatch>, QueryError>) -> Result<(), Failure> {
    match rows {
        Ok(batch) => {
            let rows = batch.map(|batch| Rows::exact(batch.schema(), vec![batch]));
            pipes.send(&RowsAnswer::Ok(()), rows.as_ref()).await
        }
        Err(error) => pipes.send(&RowsAnswer::Err(error), None).await,
    }
}
