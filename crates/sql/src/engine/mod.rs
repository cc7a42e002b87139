//! Runs a query: gets its plan, reads its scans, and computes its rows, each in the cheapest place that is safe.
//!
//! | Place | What runs there | What bounds it |
//! |---|---|---|
//! | The caller's thread | Binding a cached plan; [operators](crate::run::direct) on a few thousand rows | A [`work_budget`] |
//! | The engine's threads | Planning what a worker process has planned quickly; operators on tens of thousands | The same; the plan's [`Cost`](crate::plan::cost::Cost) |
//! | A worker process | Everything else | It is killed |
//!
//! An engine without worker processes, such as the one inside a worker process, does that last part on its own threads.

mod conditions;
mod late_page;
mod operators;
mod subqueries_first;

use crate::{
    Accuracy, Description, Limits, Options, Parameter, Rows, Statement,
    definitions::summary::Quotations,
    error,
    estimate::{self, Decision, Reading},
    optimizer::physical::MaxJoinRows,
    parse::Mode,
    plan::{
        Attempt,
        cache::{BoundPlan, PlanCache},
        explain,
        rehearsed::{Purpose, Rehearsed},
    },
    resolve::{catalog::SourceKind, pg_catalog},
    run::{
        direct::KeyIndexes,
        execute::{self, Input},
        partitioned::gate::{Gate, Known},
        process::{self, Prefetched},
        refusal,
        workers::Workers,
    },
};
use baton_types::{ColumnType, QueryError, Snapshot, TableScan, in_flight::Reservation, work_budget};
use datafusion::arrow::array::RecordBatch;
use futures::{StreamExt, future::try_join, stream};
use std::sync::Arc;
use tokio::sync::mpsc;

/// The plan cache has this many bytes, or fewer on a broker with little memory. The indexes of dimensions have a quarter as many.
const PLAN_CACHE_BYTES: usize = 64 << 20;
/// How many of one query's scans run at a time.
const CONCURRENT_SCANS: usize = 8;
/// The most work for the caller's thread, which serves other connections too: a few milliseconds at the very worst.
const CALLER_STEPS: u64 = 2 << 20;
/// The work budget for planning on the engine's threads. It is too small to compile a regular expression.
const PLANNING_STEPS: u64 = 3 << 20;
/// The work budget for operators on the engine's threads: some tens of milliseconds at the very worst.
const OPERATOR_STEPS: u64 = 16 << 20;

/// Plans and runs SQL. One engine serves many queries at once, and they share its plan cache, threads and worker
/// processes.
pub struct Engine {
    pub(crate) plans: Arc<PlanCache>,
    pub(crate) workers: Workers,
    pub(crate) processes: Option<process::Pool>,
    indexes: Arc<KeyIndexes>,
    rehearsed: Rehearsed,
    pub(crate) quotations: Quotations,
    /// The bytes that one query may hold: [`Limits::query_memory`].
    pub(crate) memory: usize,
}

/// The result of reading one of a plan's sources.
enum Fetched {
    Whole(RecordBatch),
    /// The scan's result is too large to fetch at once, so it must be read in [shares](crate::run::shares).
    TooLarge(QueryError),
}

impl Fetched {
    fn whole(&self) -> Option<&RecordBatch> {
        match self {
            Self::Whole(rows) => Some(rows),
            Self::TooLarge(_) => None,
        }
    }
}

/// Where a statement can be planned safely.
enum Prepared {
    /// The statement has been planned in this process.
    InBroker(BoundPlan),
    /// Only a worker process may plan the statement. These are the scans that the worker will ask for.
    InWorker(Vec<TableScan>),
}

impl Engine {
    /// An engine that runs the whole of each query in this process, where an operator cannot be stopped halfway. Use it
    /// for trusted SQL only.
    pub fn new(limits: Limits) -> Self {
        Self::with_plan_cache(limits, PLAN_CACHE_BYTES)
    }

    /// Empties the caches that can have a query's literals or a table's values.
    pub fn forget(&self) {
        self.plans.forget();
        self.indexes.forget();
        self.processes.iter().for_each(process::Pool::retire_workers);
    }

    pub(crate) fn with_plan_cache(limits: Limits, bytes: usize) -> Self {
        Self {
            plans: Arc::new(PlanCache::new(bytes)),
            workers: Workers::new(limits.threads),
            processes: None,
            indexes: Arc::new(KeyIndexes::new(bytes / 4)),
            rehearsed: Rehearsed::new(),
            quotations: Quotations::default(),
            memory: limits.query_memory,
        }
    }

    /// Work that is not known to be small runs in worker processes, which are killed if they pass their limits.
    pub fn with_processes(limits: Limits, processes: process::Config) -> Self {
        let plan_cache_bytes = PLAN_CACHE_BYTES.min(processes.memory / 12);
        Self {
            processes: Some(process::Pool::new(processes, &limits)),
            ..Self::with_plan_cache(limits, plan_cache_bytes)
        }
    }

    /// Runs a query on `snapshot`. Dropping the future cancels the query. An error from the snapshot is returned
    /// unchanged.
    pub async fn run(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        match self.run_as_planned(sql, parameters, options, snapshot.clone()).await {
            Err(error) if error == baton_types::shuffle::result_too_large() => Err(error),
            Err(QueryError::TooLarge(why)) if refusal::is_for_memory(&why) => {
                Box::pin(self.after_refusal(why, (sql, parameters, options), snapshot)).await
            }
            result => result,
        }
    }

    /// [`Self::run`], without what [follows a refusal](crate::run::refusal).
    pub(crate) async fn run_as_planned(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let result = self.run_once(sql, parameters, options, snapshot.clone()).await;
        let Err(QueryError::RowsGone(missing)) = result else { return result };
        // A summary is compiled with its literals known, by which the planner may simplify what a cached plan leaves as it is.
        let uncached = Options { plan_cache: false, ..options };
        let unchecked = crate::Dialect { has_unchecked_decimals: true, ..options.dialect };
        let unchecked = (snapshot.format() >= baton_types::Format::V0_4_1).then_some(unchecked);
        let of_0_4 = crate::Dialect { reads_summaries_of_0_4: true, ..options.dialect };
        let in_other_dialects = unchecked.into_iter().chain([of_0_4]).map(|dialect| Options { dialect, ..uncached });
        let is_sketch =
            |it: &baton_types::scan::Aggregate| matches!(it.function, baton_types::scan::Function::Sketch(..));
        let kept = missing.iter().take(1).flat_map(|it| snapshot.kept_summaries(&it.table));
        let keeps_sketches = kept.into_iter().any(|summary| summary.aggregates().iter().any(is_sketch));
        let dialect = crate::Dialect { combines_sketches: true, ..options.dialect };
        let as_given = [Options { dialect, ..options }, uncached, Options { dialect, ..uncached }].into_iter();
        let as_given = as_given.zip([keeps_sketches && options.plan_cache, options.plan_cache, keeps_sketches]);
        let attempts: Vec<_> =
            as_given.filter_map(|(it, is_due)| is_due.then_some(it)).chain(in_other_dialects).collect();
        for options in attempts {
            match Box::pin(self.run_once(sql, parameters, options, snapshot.clone())).await {
                Err(QueryError::RowsGone(_) | QueryError::Unsupported(_)) => {}
                found => return found,
            }
        }
        Err(QueryError::RowsGone(Box::pin(self.quote_kept_summaries(missing, &*snapshot)).await?))
    }

    pub(crate) async fn run_once(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let statement = Statement::new(sql, parameters, options, snapshot.format());
        let cached = work_budget::within(CALLER_STEPS, || self.plans.cached(&statement, &*snapshot));
        // Boxed, here and below, so that the future of a cached plan stays small.
        let prepared = match cached {
            Ok(Some(bound)) => Prepared::InBroker(bound),
            Ok(None) | Err(work_budget::Exhausted) => Box::pin(self.prepare(&statement, &snapshot)).await?,
        };
        let bound = match prepared {
            Prepared::InBroker(bound) => bound,
            Prepared::InWorker(scans) => return Box::pin(self.run_in_worker(&statement, scans, &snapshot)).await,
        };
        let _held = Reservation::new(bound.steps as usize)?;
        if bound.plan.mode != Mode::Run {
            return Box::pin(self.explain(&statement, bound, snapshot)).await;
        }
        if options.may_stream && bound.streams_a_tables_rows() {
            snapshot.expect_few_rows();
        }
        if bound.plan.estimable.is_none() {
            return self.run_exactly(&statement, &bound, &snapshot).await;
        }
        let decision = Box::pin(estimate::decide(&bound, options.estimate_rows, &*snapshot)).await?;
        Box::pin(self.run_as_decided(&statement, &bound, &decision, &snapshot)).await
    }

    /// Computes the exact answer. A plan that fails as `Invalid` is followed by the next [`Attempt`], if it names one. If that
    /// is refused, the earlier error is returned.
    async fn run_exactly(
        &self,
        statement: &Statement<'_>,
        bound: &BoundPlan,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let (mut result, mut next) = (self.execute(statement, bound, snapshot).await, bound.plan.next_attempt);
        while let (Err(QueryError::Invalid(_)), Some(attempt)) = (&result, next) {
            let again;
            (again, next) = Box::pin(self.run_again(statement, attempt, snapshot)).await;
            if !matches!(again, Err(QueryError::TooLarge(_) | QueryError::Unsupported(_) | QueryError::RowsGone(_))) {
                result = again;
            }
        }
        result
    }

    /// Estimates the answer or computes it exactly, as `decision` says.
    async fn run_as_decided(
        &self,
        statement: &Statement<'_>,
        bound: &BoundPlan,
        decision: &Decision,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let accuracy = match decision {
            Decision::Estimated(reading) => return self.estimate(statement, reading, bound, snapshot).await,
            Decision::NotEstimated(obstacle) => Accuracy::NotEstimated(obstacle.to_string()),
            Decision::Exact => Accuracy::Exact,
        };
        Ok(Rows { accuracy, ..self.run_exactly(statement, bound, snapshot).await? })
    }

    /// Reads the samples that `reading` names and computes the estimate from them, in a worker process if that is
    /// costly.
    async fn estimate(
        &self,
        statement: &Statement<'_>,
        reading: &Arc<Reading>,
        bound: &BoundPlan,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let scans = || reading.scans.iter().map(|(scan, _)| scan);
        let (fetched, _held) = self.fetch(scans().map(|scan| (snapshot.scan(scan), None)).collect()).await?;
        let mut results: Vec<_> = fetched.iter().filter_map(Fetched::whole).cloned().collect();
        let steps = reading.query.cost.within(results.iter(), OPERATOR_STEPS);
        match (&self.processes, steps.and_then(|(steps, _)| Reservation::new(steps as usize).ok())) {
            (Some(processes), None) => {
                processes.run(statement, &prefetched(scans().map(Some), fetched), snapshot, &Gate::open()).await
            }
            (_, _working_memory) => {
                if let Some(extremes) = &reading.extremes {
                    results.push(Box::pin(extremes.find(reading, &results, &**snapshot)).await?);
                }
                let (reading, schema) = (reading.clone(), bound.plan.schema.clone());
                self.workers.plan(move || estimate::finish(&reading, &results, schema)).await
            }
        }
    }

    /// Finds the types of the result and of the parameters without running the query. `known` has the parameter types
    /// that the client has declared.
    pub async fn describe(
        &self,
        sql: &str,
        known: &[Option<ColumnType>],
        dialect: crate::Dialect,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Description, QueryError> {
        if let Some(processes) = &self.processes {
            let key =
                self.rehearsed.key(Purpose::Describe, sql, &[], Options { dialect, ..Options::default() }, &*snapshot);
            if !self.rehearsed.contains(key) {
                let (description, took) = processes.describe(sql, known, dialect, &snapshot).await?;
                self.rehearsed.record(key, took);
                return Ok(description);
            }
        }
        let (plans, sql, known) = (self.plans.clone(), sql.to_owned(), known.to_vec());
        self.workers.plan(move || plans.planner.describe(sql, &known, dialect, &*snapshot)).await
    }

    /// Answers a query on the emulated PostgreSQL catalog. Returns `None` if the query is not about that catalog.
    pub async fn ask_catalog(
        &self,
        question: &pg_catalog::Question,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Option<(pg_catalog::Findings, Rows)>, QueryError> {
        if let Some(processes) = &self.processes {
            return processes.ask_catalog(question, &snapshot).await;
        }
        let question = question.clone();
        self.workers.plan(move || pg_catalog::answer(question, snapshot)).await
    }

    /// Gives `request` to the [`process::Handler`] of a worker process. Dropping the future kills that process.
    pub async fn handle_in_worker(&self, request: &[u8]) -> Result<(Vec<u8>, Option<Rows>), QueryError> {
        let lacking = || QueryError::Unsupported("this engine has no worker processes".into());
        self.processes.as_ref().ok_or_else(lacking)?.handle(request).await
    }

    /// See [`BoundPlan::stream_plan`].
    pub(crate) async fn stream_plan(
        &self,
        statement: &Statement<'_>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Option<crate::run::stream::StreamPlan>, QueryError> {
        if let Some(processes) = &self.processes {
            return processes.stream_plan(statement, snapshot).await;
        }
        let (plans, statement, snapshot) = (self.plans.clone(), statement.to_static(), snapshot.clone());
        self.workers.plan(move || Ok(plans.cached_or_planned(&statement, &*snapshot)?.stream_plan())).await
    }

    /// Plans a statement that the plan cache could not serve. If the engine has worker processes, the statement is
    /// planned here only after one of them has planned it quickly: see [`crate::plan::rehearsed`].
    async fn prepare(&self, statement: &Statement<'_>, snapshot: &Arc<dyn Snapshot>) -> Result<Prepared, QueryError> {
        let plan_here = |steps| {
            let (plans, statement, snapshot) = (self.plans.clone(), statement.to_static(), snapshot.clone());
            let plan = move || plans.cached_or_planned(&statement, &*snapshot);
            self.workers.plan(move || work_budget::within(steps, plan).ok().transpose())
        };
        let Some(processes) = &self.processes else {
            return Ok(Prepared::InBroker(plan_here(u64::MAX).await?.ok_or(work_budget::Exhausted)?));
        };
        let Statement { sql, parameters, options } = statement;
        let purpose = if options.plan_cache { Purpose::PlanShape } else { Purpose::PlanText };
        let key = self.rehearsed.key(purpose, sql, parameters, *options, &**snapshot);
        let mut scans = None;
        let _first_of_its_kind = self.rehearsed.wait_for_equal(key).await;
        if !self.rehearsed.contains(key) {
            let (found, took) = processes.rehearse(statement, snapshot).await?;
            if !self.rehearsed.record(key, took) {
                return Ok(Prepared::InWorker(found));
            }
            scans = Some(found);
        }
        Ok(match (plan_here(PLANNING_STEPS).await?, scans) {
            (Some(bound), _) => Prepared::InBroker(bound),
            (None, Some(scans)) => Prepared::InWorker(scans),
            (None, None) => Prepared::InWorker(processes.rehearse(statement, snapshot).await?.0),
        })
    }

    /// Runs the statement in a worker process. `scans` are read first, so that the worker is not kept waiting for them.
    async fn run_in_worker(
        &self,
        statement: &Statement<'_>,
        scans: Vec<TableScan>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let (_held, scans) = (Reservation::new(process::scan_bytes(&scans))?, &scans);
        let on_broker = |gate: Arc<Gate>| async move { self.read_for_worker(statement, scans, snapshot, &gate).await };
        if !self.may_partition(statement, &**snapshot) {
            return on_broker(Arc::new(Gate::open())).await;
        }
        self.on_broker_or_servers(statement, snapshot, Known::default(), on_broker).await
    }

    async fn read_for_worker(
        &self,
        statement: &Statement<'_>,
        scans: &[TableScan],
        snapshot: &Arc<dyn Snapshot>,
        gate: &Gate,
    ) -> Result<Rows, QueryError> {
        let processes = self.processes.as_ref().expect("only an engine with processes leaves work to them");
        let reads = scans.iter().map(|scan| (gate.read(scan, &**snapshot), Some(scan))).collect();
        let (fetched, _held) = match self.fetch(reads).await {
            // Only the worker has the plan, which says whether another attempt may succeed.
            Err(QueryError::Invalid(_)) => Default::default(),
            fetched => fetched?,
        };
        processes.run(statement, &prefetched(scans.iter().map(Some), fetched), snapshot, gate).await
    }

    /// Plans the statement again and runs that plan. Also gives the attempt to make if this one fails.
    async fn run_again(
        &self,
        statement: &Statement<'_>,
        attempt: Attempt,
        snapshot: &Arc<dyn Snapshot>,
    ) -> (Result<Rows, QueryError>, Option<Attempt>) {
        // The worker makes all attempts itself.
        if self.processes.is_some() {
            return (self.run_in_worker(statement, Vec::new(), snapshot).await, None);
        }
        let (plans, text, tables) = (self.plans.clone(), statement.to_static(), snapshot.clone());
        match self.workers.plan(move || plans.plan_uncached(&text, attempt, &*tables)).await {
            Ok(bound) => (self.execute(statement, &bound, snapshot).await, bound.plan.next_attempt),
            Err(error) => (Err(error), (attempt == Attempt::Guarded).then_some(Attempt::PerOuterRow)),
        }
    }

    /// Answers `EXPLAIN`. For `EXPLAIN ANALYZE` it also runs the query.
    async fn explain(
        &self,
        statement: &Statement<'_>,
        bound: BoundPlan,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        if self.processes.is_some() {
            return self.run_in_worker(statement, bound.scans_to_run(), &snapshot).await;
        }
        let decision = estimate::decide(&bound, statement.options.estimate_rows, &*snapshot).await?;
        let result = match bound.plan.mode {
            Mode::ExplainAnalyze => Some(self.run_as_decided(statement, &bound, &decision, &snapshot).await?),
            Mode::Explain | Mode::Run => None,
        };
        self.workers
            .plan(move || explain::as_rows(explain::lines(&bound, &decision, &*snapshot)?, result.as_ref()))
            .await
    }

    /// Runs the reads, at most [`CONCURRENT_SCANS`] at a time. Each comes with the scan that it reads, if that scan may
    /// be read in shares instead. The rows count as memory in use until the returned reservation is dropped.
    async fn fetch(
        &self,
        reads: Vec<(impl Future<Output = Result<RecordBatch, QueryError>>, Option<&TableScan>)>,
    ) -> Result<(Vec<Fetched>, Reservation), QueryError> {
        let (reads, scans): (Vec<_>, Vec<_>) = reads.into_iter().unzip();
        let mut reads = stream::iter(reads).buffered(CONCURRENT_SCANS);
        let (mut fetched, mut held) = (Vec::<Fetched>::new(), Reservation::default());
        while let Some(rows) = reads.next().await {
            // Only one scan can be read in shares, since a worker process asks for one scan's shares at a time.
            let may_come_in_shares = scans[fetched.len()].is_some_and(TableScan::is_divisible)
                && fetched.iter().all(|earlier| earlier.whole().is_some());
            fetched.push(match rows {
                Ok(rows) => {
                    let bytes = execute::bytes(&rows);
                    if held.bytes() + bytes > self.memory {
                        return Err(error::out_of_memory_for("holding what the scans return"));
                    }
                    held.grow(bytes)?;
                    Fetched::Whole(rows)
                }
                Err(error @ QueryError::TooLarge(_)) if may_come_in_shares => Fetched::TooLarge(error),
                Err(error) => return Err(error),
            });
        }
        Ok((fetched, held))
    }

    /// Reads one source of a plan: a scan, a subquery that has run, a system table or a view of `INFORMATION_SCHEMA`.
    pub(crate) async fn read(
        &self,
        (bound, place): (&BoundPlan, usize),
        scan: Option<&TableScan>,
        snapshot: &Arc<dyn Snapshot>,
        gate: &Gate,
    ) -> Result<RecordBatch, QueryError> {
        match (&bound.plan.sources[place].origin, scan) {
            (_, Some(scan)) => gate.read(scan, &**snapshot).await,
            (SourceKind::Subquery(place), _) => Ok(bound.subquery_rows[*place].clone()),
            (SourceKind::System(name), _) => snapshot.system_table(name).await,
            (SourceKind::Information(view), _) => {
                // Building a view is too slow for the caller's thread: it can have a row for every column of every
                // table, and a query can name it a hundred times.
                let (view, snapshot) = (*view, snapshot.clone());
                Box::pin(self.workers.plan(move || view.rows(&*snapshot))).await
            }
            _ => Err(QueryError::Internal("a table was left without a scan".into())),
        }
    }

    /// Runs DataFusion on the engine's threads.
    async fn operators(
        &self,
        bound @ BoundPlan { plan, .. }: &BoundPlan,
        fetched: &[Fetched],
        join_rows: Option<MaxJoinRows>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let mut in_shares = None;
        let input = |(place, fetched): (usize, &Fetched)| match fetched {
            Fetched::Whole(rows) => Input::Whole(rows.clone()),
            Fetched::TooLarge(_) => {
                let (to, arriving) = mpsc::channel(1);
                in_shares = bound.scan(place).map(|scan| (scan, to));
                Input::Shares(arriving)
            }
        };
        let inputs = fetched.iter().enumerate().map(input).collect();
        let schema = plan.schema.clone();
        let (plans, plan, memory) = (self.plans.clone(), plan.clone(), self.memory);
        let compute = self
            .workers
            .execute(async move { execute::operators(&plans.planner, &plan, inputs, memory, join_rows).await });
        let batches = match in_shares {
            Some((scan, to)) => try_join(snapshot.scan_in_shares(scan, to), compute).await?.1,
            None => compute.await?,
        };
        Ok(Rows::exact(schema, batches))
    }
}

/// Pairs each scan with its result, for a worker process. Sources that are not scans are left out.
fn prefetched<'a>(scans: impl Iterator<Item = Option<&'a TableScan>>, fetched: Vec<Fetched>) -> Vec<Prefetched<'a>> {
    let pair = |(scan, fetched): (Option<&'a TableScan>, Fetched)| match fetched {
        Fetched::Whole(rows) => Some((scan?, Ok(rows))),
        Fetched::TooLarge(error) => Some((scan?, Err(error))),
    };
    scans.zip(fetched).filter_map(pair).collect()
}
