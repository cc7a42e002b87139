//! `CREATE TABLE ... AS` and `INSERT`: a stream of rows becomes a load.

use super::{
    Action, Changed, Prepared, Statement,
    columns::{self, Mapping},
    fine_times::FineTimes,
    invalid,
};
use crate::{ApiError, Caller, Code, MAY_YET_HAPPEN, Query, Service, buffer, running::QueryRecord, stream::RowStream};
use arrow_array::RecordBatch;
use arrow_schema::Schema;
use baton_broker::{Broker, QueryOptions};
use baton_catalog::{Op, RelationOp, Table, TableOp};
use baton_sql::{Description, Dialect, FinePlaces, Parameter, Rows};
use baton_types::{Column, Env, Format, LoadId, SystemEnv, dedupe::Dedupe};
use baton_wire::CallError;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{sleep, timeout},
};

/// How many files one statement writes at a time. Each takes a core.
const FILES_AT_ONCE: usize = 3;
/// How often a load shows that it is alive, since its query may give no rows for longer than `--load-timeout`.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// For how long, and how often, a load's abortion is tried. After that, the coordinator aborts it by itself.
const ABORT_TIMEOUT: Duration = Duration::from_secs(3_600);
const ABORT_INTERVAL: Duration = Duration::from_millis(100);
/// How long the leader may take to abort a load whose last commit may be on its way, before it is fenced.
const FENCE_AFTER: Duration = Duration::from_millis(500);

/// A load that is aborted when this is dropped, unless it has ended by then.
pub(crate) struct OpenLoad {
    pub id: LoadId,
    pub table: Arc<Table>,
    finished: oneshot::Sender<()>,
    /// Whether the request that finishes it may have been sent.
    is_finishing: Arc<AtomicBool>,
}

/// The error of a step before the last commit. Whatever became of that step, no row has been added.
fn without_effect(error: CallError) -> ApiError {
    match ApiError::from(error) {
        ApiError { code: Code::OutcomeUnknown, message, .. } => {
            Code::Unavailable.because(message.replace(MAY_YET_HAPPEN, "; nothing was changed, so try again"))
        }
        other => other,
    }
}

impl OpenLoad {
    /// Commits the op that begins it. `sys.queries` shows `text` while it is being aborted.
    pub async fn begin(
        service: &Service,
        query: &Query<'_>,
        text: String,
        op: impl FnOnce(LoadId) -> Op,
    ) -> Result<Self, ApiError> {
        let (id, broker) = (LoadId(SystemEnv.random()), service.broker.clone());
        let (op, (to_statement, begun), (finished, dropped)) = (op(id), oneshot::channel(), oneshot::channel());
        let registry = service.registry.clone();
        let record = QueryRecord::of(&Query { label: query.label, ..Query::new(query.by, &text) });
        let is_finishing = Arc::new(AtomicBool::new(false));
        let may_finish = is_finishing.clone();
        // A task of its own cleans up, at whichever point the statement is cancelled.
        tokio::spawn(async move {
            let find = async || Ok(broker.head().await?.tables.values().find(|it| it.loads.contains_key(&id)).cloned());
            let begin = async {
                broker.propose(op).await.map_err(without_effect)?;
                find().await
            };
            _ = to_statement.send(begin.await);
            let is_finished = dropped.await.is_ok();
            // A commit that is on its way can finish the load until it has been aborted. So long, the statement is listed.
            let is_open = broker.newest().tables.values().any(|it| it.loads.contains_key(&id));
            let _listed = (is_open && !is_finished).then(|| registry.enter(record));
            let abort = async {
                loop {
                    match find().await {
                        Ok(Some(table)) if may_finish.load(Relaxed) => {
                            if timeout(FENCE_AFTER, broker.abandon_load(&table, id)).await.is_err() {
                                _ = broker.fence_load(table.id, id).await;
                            }
                        }
                        Ok(Some(table)) => broker.abandon_load(&table, id).await,
                        Ok(None) => return,
                        Err(_) => {}
                    }
                    sleep(ABORT_INTERVAL).await;
                }
            };
            _ = timeout(ABORT_TIMEOUT, abort).await;
        });
        let table: Result<_, ApiError> = begun.await.unwrap_or(Ok(None));
        let table = table?.ok_or_else(|| Code::Conflict.because("the table was dropped or changed meanwhile"))?;
        Ok(Self { id, table, finished, is_finishing })
    }

    pub(super) fn note_finishing(&self) {
        self.is_finishing.store(true, Relaxed);
    }

    pub fn note_finished(self) {
        _ = self.finished.send(());
    }

    /// Writes a whole result as files of the load. Returns how many rows and how many files those are.
    pub async fn stage(
        &self,
        service: &Service,
        mapping: impl FnOnce(&Schema) -> Result<Mapping, ApiError>,
        rows: &mut RowStream,
    ) -> Result<(u64, u64), ApiError> {
        let stage = async {
            let first = rows.first().await?;
            self.stage_all(&service.broker, &mapping(first.schema_ref())?, first, rows).await
        };
        tokio::select! {
            staged = stage => staged,
            refusal = self.keep_alive(service) => Err(refusal),
        }
    }

    async fn stage_all(
        &self,
        broker: &Arc<Broker>,
        mapping: &Mapping,
        first: RecordBatch,
        rest: &mut RowStream,
    ) -> Result<(u64, u64), ApiError> {
        let (mut next, mut staging, mut rows, mut files, mut part) = (Some(first), JoinSet::new(), 0, 0, 0);
        loop {
            while next.is_some() && staging.len() < FILES_AT_ONCE {
                let (mut batches, mut held, mut bytes) = (Vec::new(), Vec::new(), 0);
                while let Some(batch) = next.take_if(|_| bytes as u64 <= broker.staged_row_bytes()) {
                    let batch = mapping.apply(&batch)?;
                    let batch_bytes = Rows::exact(batch.schema(), vec![batch.clone()]).bytes();
                    held.push(buffer::wait_for_room(batch_bytes).await?);
                    (bytes, rows) = (bytes + batch_bytes, rows + batch.num_rows() as u64);
                    batches.push(batch);
                    next = rest.next().await?;
                }
                let (broker, table, id) = (broker.clone(), self.table.clone(), self.id);
                staging.spawn(async move {
                    let _until_staged = held;
                    broker.stage_rows(&table, id, part, batches).await.map_err(without_effect)
                });
                part += 1;
            }
            let Some(staged) = staging.join_next().await else { return Ok((rows, files)) };
            files += staged.map_err(|panic| Code::Internal.because(panic))??;
        }
    }

    /// Returns once the load has ended.
    async fn keep_alive(&self, service: &Service) -> ApiError {
        loop {
            sleep(KEEP_ALIVE_INTERVAL).await;
            let nothing = Op::Table(self.table.id, TableOp::Stage { load: self.id, files: Vec::new() });
            if let Err(refusal @ CallError::Refused(_)) = service.broker.propose(nothing).await {
                return refusal.into();
            }
        }
    }
}

impl Statement<'_> {
    pub(super) async fn create_table(&self, caller: &Caller) -> Result<Prepared, ApiError> {
        caller.catalog.require_free_name(&self.change.name).map_err(CallError::from)?;
        let mut rows = self.open_rows(caller, FinePlaces::NONE).await?;
        let first = rows.first().await?;
        let columns = columns::of_result(first.schema_ref(), &self.change.columns)?;
        rows.put_back(first);
        self.refuse_intervals(&columns).await?;
        let spec =
            self.service.engine.compile_formulas_after(columns::new_table(&self.change.name, &columns)?, None).await?;
        let mapping = Mapping::new(&columns, &spec, self.query.time_zone, FineTimes::of(&spec))?;
        let begin = |load| Op::Relation(RelationOp::BeginTable { spec: spec.into(), load });
        self.load(self.begin_load(begin).await?, |_| Ok(mapping), rows).await
    }

    pub(super) async fn insert(&self, caller: &Caller, table: &Table) -> Result<Prepared, ApiError> {
        let begin = |load| self.service.registry.begin_insert(table.id, load, &self.query);
        // From here on, a change of the table's columns aborts the load.
        let load = self.begin_load(begin).await?;
        let (names, spec) = (&self.change.columns, &load.table.spec.clone());
        let fine_times = FineTimes::of(spec);
        let rows = self.open_rows(caller, fine_times.places(names, spec)?).await?;
        let mapping =
            |result: &_| Mapping::new(&columns::inserted(result, names, spec)?, spec, self.query.time_zone, fine_times);
        self.load(load, mapping, rows).await
    }

    pub(super) async fn begin_load(&self, op: impl FnOnce(LoadId) -> Op) -> Result<OpenLoad, ApiError> {
        let Self { service, query, change, .. } = self;
        let text = format!("{} {}: {}", change.action.tag(), change.name, QueryRecord::shorten(query.text));
        OpenLoad::begin(service, query, text, op).await
    }

    pub(super) async fn describe(&self) -> Result<Description, ApiError> {
        let kinds: Vec<_> = self.parameters.iter().map(Parameter::kind).collect();
        let (service, query) = (self.service, Query::new(self.query.by, self.query.text));
        let describe = |snapshot| service.engine.describe(query.text, &kinds, self.query.dialect, snapshot);
        Ok(service.run(&query, describe).await?.value)
    }

    /// No column has the type of an interval, and its text would compare otherwise.
    pub(super) async fn refuse_intervals(&self, columns: &[Column]) -> Result<(), ApiError> {
        let intervals = match self.describe().await {
            Ok(description) => description.places.intervals,
            // The query runs, so it needs its parameters' values or its dialect to be planned.
            Err(error) if matches!(error.code, Code::Syntax | Code::InvalidQuery | Code::Unsupported) => return Ok(()),
            Err(error) => return Err(error),
        };
        let Some(Column { name, .. }) = intervals.first().and_then(|place| columns.get(*place)) else { return Ok(()) };
        Err(invalid(format!(
            "a table cannot hold the interval {name}; store EXTRACT(EPOCH FROM ...) of it, or cast it to VARCHAR"
        )))
    }

    pub(super) async fn open_rows(
        &self,
        Caller { catalog, .. }: &Caller,
        fine_places: FinePlaces,
    ) -> Result<RowStream, ApiError> {
        let time_limit = self.query.own_timeout.unwrap_or(QueryOptions::LONGEST_LEASED);
        // Servers plan the statement again, so they must all know this.
        let is_inserted =
            matches!(self.change.action, Action::Insert | Action::Replace { .. }) && catalog.format >= Format::V0_4_1;
        let fine_places = if is_inserted { fine_places } else { FinePlaces::NONE };
        let query =
            Query { dialect: Dialect { is_inserted, fine_places, ..self.query.dialect }, lease: None, ..self.query };
        RowStream::open(self.service, &query, self.parameters, time_limit).await
    }

    /// Stages all rows, and finishes the load.
    pub(super) async fn load(
        &self,
        load: OpenLoad,
        mapping: impl FnOnce(&Schema) -> Result<Mapping, ApiError>,
        mut result: RowStream,
    ) -> Result<Prepared, ApiError> {
        let (rows, files) = load.stage(self.service, mapping, &mut result).await?;
        let note = load.table.spec.dedupe.as_ref().map(|_| Dedupe::NOTE_FOR_LOADS.into());
        let finish = Op::Table(load.table.id, TableOp::FinishLoad { load: load.id, files });
        let changed = Changed { rows, stale: result.take_stale(), note, ..Changed::default() };
        Ok(Prepared { op: Some(finish), changed, load: Some(load) })
    }
}
