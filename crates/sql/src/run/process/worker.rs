//! Inside a worker process: an engine of its own, over a snapshot that asks the broker for everything.

use super::{
    Handler,
    protocol::{self, Frame, HEADER_BYTES, Job, Outcome, Recording, Request, RowsAnswer, Task},
};
use crate::{
    Engine, Limits, Rows, error,
    estimate::Decision,
    parse::Mode,
    plan::explain,
    run::partitioned::{
        PlanOrigin, earlier_servers,
        outline::{Numbered, Outline},
    },
};
use async_trait::async_trait;
use baton_types::{
    DimensionClasses, EstimateBasis, Format, Intervals, Millis, QueryError, Snapshot, Summary, TableScan, TableSpec,
    ThreadUsage, ViewSpec,
    format::{decode_body, encode_body},
    sample::{Need, Sampling},
    scan::{Classified, Demand, Dimension},
};
use datafusion::arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeSet, btree_map::Entry},
    fs::File,
    io::{self, BufReader, BufWriter, Read, Write},
    os::fd::AsFd,
    panic::{AssertUnwindSafe, UnwindSafe},
    sync::Arc,
};
use tokio::sync::mpsc::Sender;

/// A worker's plan cache is small, since it counts against the memory of every job.
const PLAN_CACHE_BYTES: usize = 2 << 20;

/// Runs jobs until the broker goes. `limit_memory` must make the process exit with [`protocol::OUT_OF_MEMORY`] rather
/// than hold more than so many bytes.
pub fn serve(limit_memory: fn(usize), handler: Handler) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    super::swap::block_signals();
    until_parent_goes(move || serve_jobs(limit_memory, handler))
}

/// Runs `work` on a thread with a deep stack. The process ends with it, or with the node that started it.
pub(super) fn until_parent_goes(work: impl FnOnce() -> io::Result<()> + Send + UnwindSafe + 'static) -> io::Result<()> {
    // A worker that is paused when its broker dies must wake, or it would never notice.
    // SAFETY: takes plain integers.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGCONT)
    };
    // Arrow's panic over a column that is too large only refuses the query. It is not a bug, so it is not printed.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !error::is_column_too_large(panic.payload_as_str()) {
            report(panic);
        }
    }));
    baton_types::threads::builder("sql-worker").spawn(move || {
        let served = std::panic::catch_unwind(work);
        std::process::exit(i32::from(!matches!(served, Ok(Ok(())))));
    })?;
    // This thread only waits for the broker's end of the pipe to close, so that no job outlives its broker.
    let mut input = libc::pollfd { fd: libc::STDIN_FILENO, events: 0, revents: 0 };
    // SAFETY: `input` outlives the call, and is the one entry that the call is told of.
    while unsafe { libc::poll(&mut input, 1, -1) } <= 0 {}
    Ok(())
}

fn serve_jobs(limit_memory: fn(usize), handler: Handler) -> io::Result<()> {
    let runtime = baton_types::threads::local_runtime().build()?;
    let link = Arc::new(Mutex::new(Link::new()?));
    #[cfg(target_os = "linux")]
    super::swap::enable(std::env::var_os(protocol::SWAP_FOLDER).unwrap_or_default().as_ref());
    let mut engine = None;
    loop {
        let (Job { task, now, memory_limit, query_memory }, _) = link.lock().receive()?;
        limit_memory(memory_limit);
        let engine = engine
            .get_or_insert_with(|| Engine::with_plan_cache(Limits { query_memory, threads: 0 }, PLAN_CACHE_BYTES));
        let snapshot = Arc::new(BrokerSnapshot { link: Some(link.clone()), now, recording: None });
        let ended = runtime.block_on(AssertUnwindSafe(perform(engine, handler, task, snapshot)).catch_unwind());
        match ended.unwrap_or_else(|cause| Err(error::panicked(cause))) {
            Ok((outcome, rows)) => link.lock().send(&Request::Done(Ok(outcome)), rows.as_ref())?,
            Err(error) => link.lock().send(&Request::Done(Err(error)), None)?,
        }
        // The next job may be a heavy one, whose message alone is over this job's limit.
        limit_memory(isize::MAX as usize);
    }
}

async fn perform(
    engine: &Engine,
    handler: Handler,
    task: Task<'_>,
    broker: Arc<BrokerSnapshot>,
) -> Result<(Outcome, Option<Rows>), QueryError> {
    let snapshot: Arc<dyn Snapshot> = broker.clone();
    let started = ThreadUsage::now();
    let took = || ThreadUsage::now().since(started).cpu;
    Ok(match task {
        Task::Rehearse(statement) => {
            let bound = engine.plans.planned(&statement, &*snapshot).map_err(error::classify)?;
            (Outcome::Rehearsed(bound.scans_to_run(), took()), None)
        }
        Task::Run(statement) => protocol::pack(
            engine.run_as_planned(&statement.sql, &statement.parameters, statement.options, snapshot).await?,
        )?,
        Task::Diagnose(statement) => (Outcome::Diagnosed(engine.diagnose(&statement, &snapshot).await?), None),
        Task::Outline(statement, attempt, is_exact) => {
            let format = broker.format().max(Format::V0_4);
            let recorder =
                BrokerSnapshot { link: broker.link.clone(), recording: Some((format, Mutex::default())), ..*broker };
            let bound = engine.plans.plan_uncached(&statement, attempt, &recorder).map_err(error::classify)?;
            let mut statement = statement.to_static();
            if format == Format::V0_4 {
                let texts = bound.plan.views.iter().map(|view| &view.sql[..]).chain([&statement.sql[..]]);
                texts.for_each(|sql| earlier_servers::ask_for_with_names(sql, &recorder));
                let fingerprint = |bound: &_| Numbered::of(bound).map(|it| it.fingerprint());
                let has_same_plan = |reworded: &_| {
                    let again = engine.plans.plan_uncached(reworded, attempt, &recorder);
                    again.is_ok_and(|again| fingerprint(&again) == fingerprint(&bound))
                };
                let readable = earlier_servers::readable_parameters(&statement.parameters)
                    .map(|parameters| crate::Statement { parameters: parameters.into(), ..statement.to_static() });
                statement = readable.filter(has_same_plan).unwrap_or(statement);
                let aliased = earlier_servers::with_aliases(&statement.sql)
                    .map(|sql| crate::Statement { sql: sql.into(), ..statement.to_static() });
                statement = aliased.filter(has_same_plan).unwrap_or(statement);
            }
            let recording = recorder.recording.unwrap_or_default().1.into_inner();
            // Format 9 lacks this option, which only passes over the first attempt.
            let is_skipped =
                std::mem::take(&mut statement.options.starts_guarded) && attempt == crate::plan::Attempt::Shortcuts;
            let attempt = if is_skipped { crate::plan::Attempt::Guarded } else { attempt };
            let explain = || explain::lines(&bound, &Decision::Exact, &*snapshot).map_err(error::classify);
            let explanation = (bound.plan.mode == Mode::ExplainAnalyze).then(explain).transpose()?;
            let with_origin = |it: Numbered| {
                let origin = PlanOrigin {
                    statement,
                    attempt,
                    now: broker.now,
                    recording,
                    fingerprint: it.fingerprint(),
                    format,
                };
                Some((Outline { explanation, ..it.outline }, origin.encode()?))
            };
            (
                Outcome::Outlined(
                    Numbered::of(&bound).filter(|_| is_exact || bound.plan.estimable.is_none()).and_then(with_origin),
                ),
                None,
            )
        }
        Task::PlanStream(statement) => (Outcome::PlannedStream(engine.stream_plan(&statement, &snapshot).await?), None),
        Task::Inspect(crate::Statement { sql, parameters, options }) => {
            (Outcome::Inspected(engine.inspect(&sql, &parameters, options, snapshot).await?), None)
        }
        Task::Describe(sql, known, dialect) => {
            let description = engine.describe(&sql, &known, dialect, snapshot).await?;
            let schema = Rows::exact(description.schema, Vec::new());
            (
                Outcome::Described(
                    description.parameters,
                    description.long_quantities,
                    description.places,
                    description.reads,
                    took(),
                ),
                Some(schema),
            )
        }
        Task::Value(text, table) => (Outcome::Valued(engine.value(&text, &table)?), None),
        Task::AskCatalog(question) => {
            let (findings, rows) = engine.ask_catalog(&question, snapshot).await?.unzip();
            (Outcome::AskedCatalog(findings), rows)
        }
        Task::Handle(request) => handler(&request).map(|(reply, rows)| (Outcome::Handled(reply), rows))?,
        Task::RowFilter(text, table) => (Outcome::Filtered(engine.row_filter(&text, &table)?), None),
        Task::Filter(text, table) => (Outcome::Filtered(engine.filter(&text, &table)?), None),
    })
}

/// The worker's end of its pipes to the broker.
pub(super) struct Link {
    from: BufReader<File>,
    to: BufWriter<File>,
}

impl Link {
    pub fn new() -> io::Result<Self> {
        let from = BufReader::new(File::from(io::stdin().as_fd().try_clone_to_owned()?));
        Ok(Self { from, to: BufWriter::new(File::from(io::stdout().as_fd().try_clone_to_owned()?)) })
    }

    /// Sends a frame whose rows are encoded already.
    pub fn send_bytes(&mut self, message: &impl Serialize, rows: &[u8]) -> io::Result<()> {
        self.to.write_all(&protocol::encode_head(message, rows.len()).map_err(io::Error::other)?)?;
        self.to.write_all(rows)?;
        self.to.flush()
    }

    fn send(&mut self, request: &Request, rows: Option<&Rows>) -> io::Result<()> {
        for piece in protocol::encode(request, rows).map_err(io::Error::other)? {
            self.to.write_all(&piece)?;
        }
        self.to.flush()
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<(T, Option<Rows>)> {
        decode(self.receive_frame()?)
    }

    pub fn receive_frame(&mut self) -> io::Result<Frame> {
        let mut header = [0; HEADER_BYTES];
        self.from.read_exact(&mut header)?;
        let (message_bytes, row_bytes) = protocol::lengths(header);
        let (mut message, mut rows) = (vec![0; message_bytes], vec![0; row_bytes]);
        self.from.read_exact(&mut message)?;
        self.from.read_exact(&mut rows)?;
        Ok((message, rows))
    }
}

fn decode<T: DeserializeOwned>((message, rows): Frame) -> io::Result<(T, Option<Rows>)> {
    let message = protocol::decode_message(&message).map_err(io::Error::other)?;
    Ok((message, protocol::decode_rows(rows).map_err(io::Error::other)?))
}

/// A snapshot must give the few names of system tables as static strings.
fn static_name(name: String) -> &'static str {
    static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let mut names = NAMES.lock();
    let name = names.get(name.as_str()).copied().unwrap_or_else(|| name.leak());
    names.insert(name);
    name
}

/// A snapshot that knows only what a plan was once made from.
pub(super) fn replay(origin: &PlanOrigin) -> Box<dyn Snapshot> {
    Box::new(BrokerSnapshot {
        link: None,
        now: origin.now,
        recording: Some((origin.format, origin.recording.clone().into())),
    })
}

/// A snapshot that forwards its calls to the broker. Each call blocks until the broker has answered, since the process
/// has nothing else to do meanwhile.
struct BrokerSnapshot {
    link: Option<Arc<Mutex<Link>>>,
    now: Millis,
    /// If this is set, it has all answers so far, and none of them is asked for again. Other nodes read them, in this format.
    recording: Option<(Format, Mutex<Recording>)>,
}

impl BrokerSnapshot {
    /// Sends a request and waits for the answer. The process exits if none comes, since a guess could make the query's
    /// result wrong.
    fn ask<T: serde::Serialize + DeserializeOwned>(&self, request: Request) -> (T, Option<Rows>) {
        self.answer(&request).unwrap_or_else(|_| std::process::exit(1))
    }

    fn answer<T: serde::Serialize + DeserializeOwned>(&self, request: &Request) -> io::Result<(T, Option<Rows>)> {
        let ask = || {
            let mut link = self.link.as_ref().ok_or(io::ErrorKind::NotFound)?.lock();
            link.send(request, None).and_then(|()| link.receive_frame())
        };
        let Some((format, recording)) = &self.recording else { return decode(ask()?) };
        let (message, rows) = match recording.lock().entry(postcard::to_stdvec(request).map_err(io::Error::other)?) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(unknown) => {
                let (message, rows) = ask()?;
                let answer: T = protocol::decode_message(&message).map_err(io::Error::other)?;
                unknown.insert((encode_body(*format, &answer).ok_or(io::ErrorKind::InvalidData)?, rows)).clone()
            }
        };
        let answer = decode_body(*format, &message).map_err(io::Error::other)?;
        Ok((answer, protocol::decode_rows(rows).map_err(io::Error::other)?))
    }

    fn ask_for_rows(&self, request: Request) -> Result<Option<RecordBatch>, QueryError> {
        let (answer, rows) = self.ask::<RowsAnswer>(request);
        answer?;
        rows.map(|mut rows| rows.batches.pop().ok_or_else(no_rows)).transpose()
    }
}

fn no_rows() -> QueryError {
    protocol::broken("an answer has no rows")
}

#[async_trait]
impl Snapshot for BrokerSnapshot {
    fn now(&self) -> Millis {
        self.now
    }

    fn kept_summaries(&self, table: &str) -> Vec<Arc<Summary>> {
        self.ask(Request::KeptSummaries(table.into())).0
    }

    fn rough_rows(&self, table: &str) -> Option<u64> {
        self.ask(Request::RoughRows(table.into())).0
    }

    fn format(&self) -> Format {
        self.ask(Request::Format).0
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        self.ask(Request::Tables).0
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.ask(Request::Table(name.into())).0
    }

    fn views(&self) -> Vec<Arc<ViewSpec>> {
        self.ask(Request::Views).0
    }

    fn materialized_views(&self) -> Vec<(String, Option<Arc<ViewSpec>>)> {
        self.ask(Request::MaterializedViews).0
    }

    fn view(&self, name: &str) -> Option<Arc<ViewSpec>> {
        self.ask(Request::View(name.into())).0
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        self.ask_for_rows(Request::Scan(scan.clone()))?.ok_or_else(no_rows)
    }

    async fn scan_in_shares(&self, scan: &TableScan, to: Sender<RecordBatch>) -> Result<(), QueryError> {
        let mut request = Request::FirstShare(scan.clone());
        while let Ok(room) = to.reserve().await
            && let Some(share) = self.ask_for_rows(request)?
        {
            room.send(share);
            request = Request::NextShare;
        }
        Ok(())
    }

    async fn key_classes(&self, dimension: &Dimension, demand: Demand) -> Result<DimensionClasses, QueryError> {
        let (answer, rows) =
            self.ask::<Result<Classified<_>, QueryError>>(Request::KeyClasses(dimension.clone(), demand));
        let rows = rows.and_then(|mut rows| rows.batches.pop());
        Ok(answer?.map(|about| (about, rows.expect("classes come with their rows"))))
    }

    async fn sampling(&self, scan: &TableScan, need: &Need, row_budget: u64) -> Result<Option<Sampling>, QueryError> {
        self.ask(Request::Sampling(scan.clone(), need.clone(), row_budget)).0
    }

    fn summarised(&self, scan: &TableScan, row_budget: u64) -> Intervals {
        self.ask(Request::Summarised(scan.clone(), row_budget)).0
    }

    fn estimate_basis(&self, table: &str) -> Option<EstimateBasis> {
        self.ask(Request::EstimateBasis(table.into())).0
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        self.ask(Request::Explain(scan.clone())).0
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        let table = |place| {
            let (name, rows) = self.ask::<Option<String>>(Request::SystemSchema(place));
            Some((static_name(name?), rows?.schema))
        };
        (0..).map_while(table).collect()
    }

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        self.ask_for_rows(Request::SystemTable(name.into()))?.ok_or_else(no_rows)
    }
}
