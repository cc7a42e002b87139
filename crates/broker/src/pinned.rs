//! One query's view of the cluster: one catalog version, one `NOW()`.

use crate::{
    Broker, Lease, QueryOptions, Stats,
    exchange::GroupBy,
    freshness,
    gather::Reader,
    rounds::{Rounds, with_retries},
    rows_gone, system,
    trace::Trace,
    tuning::Recording,
};
use arrow_array::{RecordBatch, cast::AsArray, types::Int64Type};
use arrow_schema::SchemaRef;
use async_trait::async_trait;
use baton_catalog::{Catalog, FirstChoice, Role, Sampler, Table};
use baton_scan::{Classes, LookupTable, Period, partitioned::ExchangePlan, run_stage, summary};
use baton_types::{
    DimensionClasses, EnvExt, EstimateBasis, Format, Intervals, Millis, QueryError, Snapshot, Summary, TableId,
    TableScan, TableSpec, in_flight,
    sample::{Need, Sampling},
    scan::{Classified, Demand, Dimension, Scan},
    shuffle::{PartnerFilter, Split, StageRows, Stages},
};
use baton_wire::Span;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};
use tokio::sync::mpsc::Sender;

/// A later stage runs on the thread that answers requests if it can take at most this long, in nanoseconds.
const QUICK_STAGE_NANOS: usize = 500_000;

/// An estimate's default budget with one server. Errors depend on the rows that are read, however small the cluster.
const MIN_ROW_BUDGET: u64 = 20_000_000;
/// Each further server adds so many rows, up to the full budget at 121 servers.
const ROWS_PER_SERVER: u64 = 250_000;
const FULL_ROW_BUDGET: u64 = 50_000_000;

fn default_row_budget(servers: usize) -> u64 {
    (MIN_ROW_BUDGET + ROWS_PER_SERVER * servers.saturating_sub(1) as u64).min(FULL_ROW_BUDGET)
}

/// About how many of the table's rows its latest replacement hides. A dimension that is reloaded every minute keeps many former
/// copies, and would otherwise look larger than its facts. Each join asks, so a table of many files is not searched.
fn replaced_rows(table: &Table) -> u64 {
    const MOST_FILES: usize = 1_024;
    let latest = table.tombstones.iter().rfind(|it| it.filter.is_true() && it.forgetting.is_none());
    let Some(latest) = latest.filter(|_| table.timeline.len() <= MOST_FILES) else { return 0 };
    let earlier =
        table.timeline.iter().filter(|it| !it.is_derived() && !it.is_rolled_up() && it.as_of < latest.version);
    earlier.filter(|it| it.file.spans.subtract(&latest.interval.into()).is_empty()).map(|it| it.rows()).sum()
}

/// The *pilots* that a query has run, with their results. A pilot is a count that helps to choose an estimate's sample.
/// They are kept when the query is run again for a partial answer, so that it reads the same sample.
pub(crate) type Pilots = Arc<Mutex<Vec<(TableScan, Vec<i64>)>>>;

/// The [`Snapshot`] that one run of a query reads.
pub(crate) struct Pinned {
    pub broker: Arc<Broker>,
    pub catalog: Arc<Catalog>,
    pub now: Millis,
    pub options: QueryOptions,
    /// The time that a partial answer leaves out, of every table.
    pub without: Intervals,
    pub lease: Option<Arc<Lease>>,
    pub pilots: Pilots,
    pub freshness: Arc<freshness::Check>,
    /// The tables that the query has looked up.
    pub named: Mutex<Vec<TableId>>,
    pub finished: Mutex<Vec<(TableScan, Trace)>>,
    /// The memory of the system tables that were read, which is held until the query ends.
    pub system_memory: Mutex<Vec<in_flight::Reservation>>,
    /// The tables that its scans may look keys up in, which are held until the query ends.
    pub lookup_tables: Mutex<Vec<Arc<LookupTable>>>,
    /// See [`Snapshot::expect_few_rows`].
    pub expects_few_rows: std::sync::atomic::AtomicBool,
    pub stage_failures: Mutex<crate::stages::Failures>,
    /// The query's place on the servers, which it keeps when it is run again.
    pub stage_place: Arc<tokio::sync::OnceCell<crate::stages::Place>>,
    pub outlived: crate::outlived::Outlived,
    pub runs: Arc<crate::pin::Runs>,
}

/// The memory on each node for rows that could be streamed instead. Reading so many costs far more than a stream's lease.
const FEW_ROWS_BYTES: usize = 32 << 20;

impl Pinned {
    /// The tables that the query named, and what it read.
    pub fn outcome(&self) -> (Vec<TableId>, Stats) {
        (self.named.lock().clone(), Stats::of(self.finished.lock().iter().map(|(_, trace)| trace)))
    }

    /// Looks up a table, and records that the query named it.
    fn find(&self, name: &str) -> Option<&Arc<Table>> {
        let table = self.catalog.table(name)?;
        let mut named = self.named.lock();
        if !named.contains(&table.id) {
            named.push(table.id);
        }
        Some(table)
    }

    /// Checks how fresh the table is that `scan` is about to read.
    async fn check_freshness(&self, scan: &TableScan) -> Result<(), QueryError> {
        // The rows of one table may leave before the next is read, and their reader must know of both by then.
        let named = if self.lease.is_some() { self.named.lock().clone() } else { Vec::new() };
        for id in named {
            self.freshness.admit(&self.broker, &self.catalog, &self.catalog.tables[&id]).await?;
        }
        let Some(table) = self.catalog.table(&scan.table) else { return Ok(()) };
        self.lease.iter().for_each(|lease| lease.note_scanned(table.id, &scan.intervals));
        self.freshness.admit(&self.broker, &self.catalog, table).await
    }

    /// A reader for the scan, and the intervals to read. Those that a partial answer leaves out are not among them.
    pub fn reader<'a>(&'a self, scan: &'a TableScan) -> Result<(Reader<'a>, Intervals), QueryError> {
        let (reader, intervals) = self.reader_of_all(scan)?;
        let left = intervals.subtract(&self.without);
        // Rows without a time are in no interval. They are left out only if all time is.
        let intervals =
            if left == intervals || left.is_empty() || reader.table.spec.has_time() { left } else { intervals };
        reader.refuse_possibly_gone(&intervals)?;
        Ok((reader, intervals))
    }

    /// As [`Self::reader`], but with the intervals of the complete answer, even if this answer is to be partial.
    fn reader_of_all<'a>(&'a self, scan: &'a TableScan) -> Result<(Reader<'a>, Intervals), QueryError> {
        // SQL pushes nothing new down during an upgrade, unless there is no other way to compute it.
        // What was planned is only logged, and reaches no other node.
        let sent = TableScan { planned: None, ..scan.clone() };
        self.catalog.format.check(&sent).map_err(|error| QueryError::Unsupported(error.to_string()))?;
        let unknown = || QueryError::Invalid(format!("there is no table {:?}", scan.table));
        let table = self.find(&scan.table).ok_or_else(unknown)?;
        let intervals = scan.intervals.intersect(&table.retained().into());
        let mut reader = Reader::new(&self.broker, &self.catalog, table, &scan.scan, self.options);
        reader.outlived = self.lease.is_none().then_some(&self.outlived);
        Ok((reader, intervals))
    }

    /// The one row of a scan of counts. Tuning does not hear of it, since no client asked for it.
    ///
    /// It counts in all of the scan's time, also for a partial answer. Without some rows it could choose another sample
    /// than other brokers do, so if they are missing there is no answer.
    async fn count(&self, scan: &TableScan) -> Result<Vec<i64>, QueryError> {
        if let Some((_, counts)) = self.pilots.lock().iter().find(|(ran, _)| ran == scan) {
            return Ok(counts.clone());
        }
        let (reader, intervals) = self.reader_of_all(scan)?;
        let counts = reader.answer(&intervals).await.map_err(|error| match error {
            QueryError::Missing(_) if self.options.allow_partial => QueryError::Unavailable(
                "the rows that decide which sample to read are missing; try again, or ask without an estimate".into(),
            ),
            other => other,
        })?;
        self.finished.lock().push((scan.clone(), reader.trace.into_inner()));
        let counts: Vec<_> =
            counts.columns().iter().map(|column| column.as_primitive::<Int64Type>().value(0)).collect();
        self.pilots.lock().push((scan.clone(), counts.clone()));
        Ok(counts)
    }

    /// As [`Snapshot::sampling`], for the scan within `intervals`.
    async fn sampling_within(
        &self,
        table: &Table,
        scan: &TableScan,
        intervals: &Intervals,
        need: &Need,
        row_budget: u64,
    ) -> Result<Option<Sampling>, QueryError> {
        let answers = |summary: &_, scan: &_| self.options.summaries && summary::answers(summary, scan);
        let mut sampler = Sampler::new(table, &scan.scan, intervals, row_budget, &answers);
        let pilot = match sampler.first_choice(need) {
            FirstChoice::Final(sampling) => return Ok(sampling),
            FirstChoice::NeedsPilot(pilot) => Arc::new(pilot),
        };
        let pilot = TableScan { scan: pilot, stages: Vec::new(), intervals: intervals.clone(), ..scan.clone() };
        sampler.learn_from_pilot(&self.count(&pilot).await?);
        Ok(sampler.choose(need))
    }

    /// The periods of a scan that compares some, if each should have a cached window of its own.
    fn periods(&self, reader: &Reader, intervals: &Intervals, is_repeat: bool) -> Option<Vec<Period>> {
        // Periods go through no sieve, which a question that is asked only once would miss more than the cache.
        let has_limit = reader.scan.top.as_ref().is_some_and(|top| top.limit.is_some());
        // Summaries answer more periods than whole scans, and whether rows are gone must not depend on the cache.
        let is_raw = intervals.hull().from >= reader.table.closing.end();
        let is_worthwhile = is_raw && self.without.is_empty() && (is_repeat || !has_limit);
        is_worthwhile.then(|| Period::all_of(reader.scan, intervals))?
    }

    /// The scan's result, or `None` if it is too large for one table and not `may_partition`.
    async fn scan_whole(&self, scan: &TableScan, may_partition: bool) -> Result<Option<RecordBatch>, QueryError> {
        self.check_freshness(scan).await?;
        if let Some(lease) = &self.lease {
            return Box::pin(self.scan_in_rounds(scan, lease, may_partition)).await;
        }
        let (mut reader, intervals) = self.reader(scan)?;
        let mut span = Span::step(self.options.trace, "scan");
        span.set("db.collection.name", || scan.table.clone());
        reader.options.trace = span.context();
        let observed = self.broker.shapes.observe(reader.table.id, &scan.scan);
        reader.shape = observed.kind;
        // Its periods would be logged as they are read.
        reader.options.is_logged &= scan.planned.is_none();
        if self.expects_few_rows.swap(false, std::sync::atomic::Ordering::Relaxed) {
            reader.node_bytes = reader.node_bytes.min(FEW_ROWS_BYTES);
        }
        let uses_cache = self.options.cache && !self.options.is_of_stored_rows;
        let periods = self.periods(&reader, &intervals, observed.is_repeat).filter(|_| uses_cache);
        let is_cached = periods.is_some() || uses_cache && intervals.as_slice().len() == 1;
        let under_way =
            if is_cached { Some(self.runs.begin_read(reader.table.id, intervals.hull()).await) } else { None };
        let by_period = match periods {
            Some(periods) => {
                Some(Box::pin(self.broker.windows.answer_by_period(&reader, periods, self.now, &self.runs)).await)
            }
            None => None,
        };
        let by_period = match by_period {
            // In one pass it may go through a sieve, or be partitioned. A new reader holds none of the memory.
            Some(Err(QueryError::TooLarge(_))) => {
                reader = reader.for_part(&scan.scan);
                None
            }
            other => other,
        };
        let has_logged_periods = by_period.is_some() && reader.options.is_logged;
        let logging = QueryOptions { is_logged: self.options.is_logged && !has_logged_periods, ..self.options };
        let logged = &scan.without_stored_values();
        let recording = Recording::new(&self.broker, logging, self.now, reader.table.id, logged, &intervals);
        let rows = match (by_period, intervals.as_slice()) {
            (Some(rows), _) => rows,
            (None, [window]) if uses_cache => self.broker.windows.answer(&reader, *window, self.now, &self.runs).await,
            _ => reader.answer(&intervals).await,
        };
        drop(under_way);
        let rows = match rows {
            Ok(rows) if scan.stages.is_empty() => Ok(rows),
            Ok(rows) => run_stages(&reader, rows, &scan.stages).await,
            // The cache reads a window in parts, and the error is only of the first that failed.
            Err(QueryError::RowsGone(missing)) => {
                let named = missing.iter().map(|missing| missing.interval).collect();
                Err(rows_gone::error(reader.table, &scan.scan, &reader.plan(&intervals).gone.union(&named)))
            }
            // With a key, every part needs the same files.
            Err(QueryError::Missing(missing))
                if reader.table.keyed.is_some() && missing.iter().all(|it| it.table == scan.table) =>
            {
                let time = intervals.widen(&baton_types::Grain::every(reader.table.spec.chunk.0));
                let named = |interval| Some(baton_types::Missing { interval, ..missing.first()?.clone() });
                Err(QueryError::Missing(time.iter().filter_map(named).collect()))
            }
            failed => failed,
        };
        let is_too_large = matches!(rows, Err(QueryError::TooLarge(_)));
        if is_too_large && !may_partition {
            return Ok(None);
        }
        let rows = match is_too_large.then(|| ExchangePlan::new(&scan.scan, &scan.stages)).flatten() {
            Some(plan) => {
                // A new reader holds none of the memory that this one reserved.
                reader = self.reader(scan)?.0;
                reader.options.trace = span.context();
                Box::pin(GroupBy { reader: &reader, intervals: &intervals, plan }.answer()).await
            }
            None => rows,
        };
        let mut trace = reader.trace.into_inner();
        trace.times.note_end();
        span.set("baton.cache", || trace.reused.unwrap_or("nothing"));
        span.end(&rows);
        recording.finish(rows.as_ref().map(|_| &trace));
        let rows = rows?;
        if !self.options.is_rerun {
            observed.answered(trace.effort());
        }
        self.finished.lock().push((scan.clone(), trace));
        Ok(Some(rows))
    }

    /// Runs a scan of a long query. It uses no cache, and is left out of the query log and of the history of shapes.
    async fn scan_in_rounds(
        &self,
        scan: &TableScan,
        lease: &Lease,
        may_partition: bool,
    ) -> Result<Option<RecordBatch>, QueryError> {
        let (reader, intervals) = self.reader(scan)?;
        let mut rounds = Rounds::new(&reader, &intervals, self.options, lease);
        let rows = match rounds.answer().await {
            // Each try has a new reader, which holds none of the memory that the last one reserved.
            Ok(rows) => {
                with_retries(|| async { run_stages(&self.reader(scan)?.0, rows.clone(), &scan.stages).await }).await
            }
            failed => failed,
        };
        let (rows, trace) = match rows {
            Err(QueryError::TooLarge(_)) if !may_partition => return Ok(None),
            Err(error @ QueryError::TooLarge(_)) => {
                let plan = ExchangePlan::new(&scan.scan, &scan.stages).ok_or(error)?;
                let group_by = GroupBy { reader: &reader, intervals: &intervals, plan };
                (with_retries(|| group_by.answer()).await?, reader.trace.into_inner())
            }
            rows => (rows?, rounds.trace.into_inner()),
        };
        self.finished.lock().push((scan.clone(), trace));
        Ok(Some(rows))
    }
}

/// Runs later stages over the whole result of the reader's scan, here at the broker.
async fn run_stages(
    reader: &Reader<'_>,
    mut rows: RecordBatch,
    stages: &[Arc<Scan>],
) -> Result<RecordBatch, QueryError> {
    for (before, stage) in std::iter::once(reader.scan).chain(stages).zip(stages) {
        let (before, stage, reserved) = (before.clone(), stage.clone(), reader.reservation());
        let run = move |most_nanos| run_stage(&before, &rows, &stage, most_nanos, &|bytes| reserved.grow(bytes));
        rows = match run(QUICK_STAGE_NANOS)? {
            Some(rows) => rows,
            None => {
                reader.broker.env.background(move || run(usize::MAX)).await?.expect("a stage without a time limit runs")
            }
        };
    }
    Ok(rows)
}

#[async_trait]
impl Snapshot for Pinned {
    fn now(&self) -> Millis {
        self.now
    }

    fn format(&self) -> Format {
        self.catalog.format
    }

    fn is_long(&self) -> bool {
        self.lease.is_some()
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        let finished = self.catalog.tables.values().filter(|table| !self.catalog.is_unfinished(table.id));
        finished.map(|table| table.spec.clone()).collect()
    }

    fn views(&self) -> Vec<Arc<baton_types::ViewSpec>> {
        self.catalog.relations.views.values().cloned().collect()
    }

    fn view(&self, name: &str) -> Option<Arc<baton_types::ViewSpec>> {
        self.catalog.view(name).or_else(|| self.lease.as_ref()?.view(name)).cloned()
    }

    fn materialized_views(&self) -> Vec<(String, Option<Arc<baton_types::ViewSpec>>)> {
        let views = self.catalog.materialized_views();
        views.map(|(table, view)| (table.spec.name.clone(), Some(view.definition.query.clone()))).collect()
    }

    fn definitions_mark(&self) -> u64 {
        self.catalog.definitions_mark()
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.find(name).map(|table| table.spec.clone())
    }

    fn rough_rows(&self, table: &str) -> Option<u64> {
        let table = self.catalog.table(table)?;
        let unsealed: u64 = table.tails.iter().map(|it| it.saved.0.saturating_sub(it.cut.0)).sum();
        Some(
            (table.timeline.rows().saturating_sub(replaced_rows(table)) + unsealed)
                .saturating_add(table.timeline.rolled_up_rows()),
        )
    }

    fn keeps_in(&self, table: &str, summary: &Summary, time: baton_types::Interval) -> bool {
        self.find(table).is_some_and(|table| table.keeps_in(summary, time))
    }

    fn kept_summaries(&self, table: &str) -> Vec<Arc<Summary>> {
        self.find(table).map(|table| table.kept_summaries()).unwrap_or_default()
    }

    fn expect_few_rows(&self) {
        self.expects_few_rows.store(true, std::sync::atomic::Ordering::Relaxed);
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        Ok(self.scan_whole(scan, true).await?.expect("it may be partitioned"))
    }

    async fn scan_if_few_groups(&self, scan: &TableScan) -> Result<Option<RecordBatch>, QueryError> {
        self.scan_whole(scan, !scan.is_divisible()).await
    }

    fn stages(&self) -> Option<&dyn Stages> {
        (self.catalog.format >= Format::V0_4).then_some(self)
    }

    async fn scan_into_partitions(
        &self,
        scan: &TableScan,
        partners: Vec<PartnerFilter>,
        split: Split,
    ) -> Result<StageRows, QueryError> {
        self.check_freshness(scan).await?;
        self.first_stage(scan, partners, split).await
    }

    async fn scan_in_shares(&self, scan: &TableScan, to: Sender<RecordBatch>) -> Result<(), QueryError> {
        self.check_freshness(scan).await?;
        let (reader, intervals) = self.reader(scan)?;
        if let Some(lease) = self.lease.as_ref().filter(|_| scan.is_plain_rows()) {
            let mut rounds = Rounds::new(&reader, &intervals, self.options, lease);
            if let Some(rows) = rounds.stream(&to).await?
                && scan.leaves_nothing_out(&reader.table.spec)
            {
                lease.note_whole_scan(&scan.intervals, rows);
            }
            self.finished.lock().push((scan.clone(), rounds.trace.into_inner()));
            return Ok(());
        }
        let plan = ExchangePlan::new(&scan.scan, &scan.stages).filter(|_| scan.is_divisible());
        let plan = plan.ok_or_else(|| QueryError::Internal("the scan cannot be read in shares".into()))?;
        GroupBy { reader: &reader, intervals: &intervals, plan }.stream(&to, &scan.stages).await?;
        self.finished.lock().push((scan.clone(), reader.trace.into_inner()));
        Ok(())
    }

    async fn key_classes(&self, asked: &Dimension, demand: Demand) -> Result<DimensionClasses, QueryError> {
        if self.catalog.format < Format::V0_4 || self.options.is_of_stored_rows {
            return Ok(Classified::Unavailable);
        }
        self.check_freshness(&asked.scan).await?;
        let (reader, intervals) = self.reader(&asked.scan)?;
        let dimension = Dimension { scan: TableScan { intervals, ..asked.scan.clone() }, ..*asked };
        let classified = self.broker.classes.classes(&reader, &dimension, demand, || self.scan(&asked.scan)).await?;
        Ok(classified.map(|Classes { table, about, rows }| {
            self.lookup_tables.lock().push(table);
            (about, rows)
        }))
    }

    async fn sampling(&self, scan: &TableScan, need: &Need, row_budget: u64) -> Result<Option<Sampling>, QueryError> {
        let (reader, all) = self.reader_of_all(scan)?;
        let sampling = self.sampling_within(reader.table, scan, &all, need, row_budget).await?;
        if sampling.is_some() || self.without.is_empty() || reader.plan(&all).gone.is_empty() {
            return Ok(sampling);
        }
        // There is no complete answer to agree with, and the time that is left may yet have a sample.
        self.sampling_within(reader.table, scan, &all.subtract(&self.without), need, row_budget).await
    }

    fn summarised(&self, scan: &TableScan, row_budget: u64) -> Intervals {
        let Ok((reader, intervals)) = self.reader_of_all(scan) else { return Intervals::default() };
        let answers = |summary: &_, scan: &_| self.options.summaries && summary::answers(summary, scan);
        Sampler::new(reader.table, &scan.scan, &intervals, row_budget, &answers).summarised()
    }

    fn estimate_basis(&self, table: &str) -> Option<EstimateBasis> {
        // A server stays registered while it is down, so the budget is the same whichever of them are up.
        let servers = self.catalog.nodes.values().filter(|node| node.role == Role::Server).count();
        Some(EstimateBasis { default_rows: default_row_budget(servers), ranges: self.find(table)?.ranges.clone() })
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        let Ok((reader, intervals)) = self.reader(scan) else { return Vec::new() };
        let (plan, is_admin) = (reader.plan(&intervals), self.options.is_admin);
        let (mut lines, raw_rows) = match self.finished.lock().iter().find(|(ran, _)| ran == scan) {
            Some((_, trace)) => (trace.describe(reader.table, true, is_admin), trace.read().raw),
            None => {
                let mut trace = Trace::default();
                trace.planned(&plan);
                let raw = plan.segments.iter().filter(|planned| planned.summary().is_none());
                (trace.describe(reader.table, false, is_admin), raw.map(|planned| planned.segment.rows()).sum())
            }
        };
        if raw_rows >= self.broker.tuning.min_rows {
            lines.extend(baton_tuning::suggestions(&scan.scan.without_lookups(), reader.table, is_admin));
        }
        lines
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        system::schemas()
    }

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        let (rows, memory) = system::read(name, &self.broker, self.catalog.clone(), None).await?;
        self.system_memory.lock().push(memory);
        Ok(rows)
    }

    async fn system_table_about(&self, name: &str, tables: &BTreeSet<String>) -> Result<RecordBatch, QueryError> {
        let (rows, memory) = system::read_about(name, tables, self.options.user, &self.broker, &self.catalog).await?;
        self.system_memory.lock().push(memory);
        Ok(rows)
    }
}
