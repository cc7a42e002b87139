//! Finds or makes a query's plan, runs its scans, and returns its rows.

use crate::{
    Description, Limits, Options, Parameter, Rows,
    catalog::{Origin, Source},
    error,
    execute::{self, Input},
    explain,
    parse::Mode,
    plan::{Plan, Planner},
    shape::{self, Argument, Lift, Shape},
    workers::Workers,
};
use baton_types::{ColumnType, QueryError, Snapshot, TableScan, TableSpec, Value, scan::Filter};
use datafusion::arrow::array::RecordBatch;
use futures::{StreamExt, future::try_join, stream};
use quick_cache::{Weighter, sync::Cache};
use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};
use tokio::sync::mpsc;

const PLAN_CACHE_BYTES: u64 = 64 << 20;
/// How many of one query's scans run at a time.
const CONCURRENT_SCANS: usize = 8;

pub struct Engine {
    planner: Arc<Planner>,
    /// `None` is for a shape whose plan needs the lifted values.
    plans: Cache<Shape, Option<Arc<Plan>>, EstimatedBytes>,
    workers: Workers,
    memory: usize,
}

#[derive(Clone)]
struct EstimatedBytes;

impl Weighter<Shape, Option<Arc<Plan>>> for EstimatedBytes {
    fn weight(&self, shape: &Shape, plan: &Option<Arc<Plan>>) -> u64 {
        let known = |it: &Argument| {
            if let Argument::Known(Parameter::Value(Value::String(text))) = it { text.len() } else { 0 }
        };
        let text = shape.text.len() + shape.parameters.iter().map(known).sum::<usize>();
        let columns = plan.iter().flat_map(|plan| &plan.sources).map(|it| it.schema.fields().len()).sum::<usize>();
        (1024 + 16 * text + 512 * columns) as u64
    }
}

/// A plan with its holes filled: for each of its sources the scan, if it is one.
struct Bound {
    plan: Arc<Plan>,
    scans: Vec<Option<TableScan>>,
}

impl Bound {
    fn new(plan: Arc<Plan>, slots: &[Value]) -> Result<Self, QueryError> {
        let scans = plan.sources.iter().map(|source| match &source.origin {
            Origin::Scan(template) => template.bind(slots).map(Some).map_err(error::classify),
            _ => Ok(None),
        });
        Ok(Self { scans: scans.collect::<Result<_, _>>()?, plan })
    }
}

impl Engine {
    pub fn new(limits: Limits) -> Self {
        Self {
            planner: Arc::new(Planner::new()),
            plans: Cache::with_weighter(4_096, PLAN_CACHE_BYTES, EstimatedBytes),
            workers: Workers::new(limits.threads),
            memory: limits.query_memory,
        }
    }

    /// Dropping the future stops the query. An error from the snapshot comes back unchanged.
    pub async fn run(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let cached = if options.plan_cache { self.cached(sql, parameters, options, &snapshot).await } else { None };
        let afresh = |may_regroup| {
            let parameters = parameters.iter().cloned().map(Argument::Known).collect();
            self.afresh(Shape { text: sql.into(), parameters, zone: options.time_zone }, may_regroup, snapshot.clone())
        };
        let bound = match cached {
            Some(bound) => bound,
            None => afresh(true).await?,
        };
        let result = match bound.plan.mode {
            Mode::Run => {
                return match self.execute(&bound, &*snapshot).await {
                    Err(QueryError::Invalid(message)) if bound.plan.regroups && message.contains("overflows") => {
                        match self.execute(&afresh(false).await?, &*snapshot).await {
                            Err(QueryError::TooLarge(_)) => Err(QueryError::Invalid(message)),
                            from_rows => from_rows,
                        }
                    }
                    result => result,
                };
            }
            Mode::Explain => None,
            Mode::ExplainAnalyze => Some(self.execute(&bound, &*snapshot).await?),
        };
        self.workers.plan(move || explain::rows(&bound.plan, &bound.scans, &*snapshot, result.as_ref())).await
    }

    /// The types of the result and of the parameters, without running anything. Some of the latter may be `known`.
    pub async fn describe(
        &self,
        sql: &str,
        known: &[Option<ColumnType>],
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Description, QueryError> {
        let (planner, sql, known) = (self.planner.clone(), sql.to_owned(), known.to_vec());
        self.workers.plan(move || planner.describe(sql, &known, &*snapshot)).await
    }

    /// A `WHERE` clause as a filter that can run where the data is. Its conditions on time stay in it.
    pub fn filter(&self, text: &str, table: &TableSpec) -> Result<Filter, QueryError> {
        crate::workers::with_deep_stack(|| self.planner.filter(text, table))
    }

    async fn afresh(&self, query: Shape, may_regroup: bool, snapshot: Arc<dyn Snapshot>) -> Result<Bound, QueryError> {
        let planner = self.planner.clone();
        let plan = self.workers.plan(move || planner.plan(&query, may_regroup, &*snapshot)).await?;
        Bound::new(Arc::new(plan), &[])
    }

    /// Whatever goes wrong here, planning the client's own text says it better.
    async fn cached(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Option<Bound> {
        for lift in [Lift::Values, Lift::Times] {
            let mut slots = Vec::with_capacity(parameters.len() + 8);
            slots.extend(parameters.iter().map(Parameter::value));
            let shape = shape::of(sql, parameters, options.time_zone, lift, &mut slots)?;
            slots.push(Value::Long(snapshot.now()));
            let is_current = |table: &Arc<TableSpec>| {
                snapshot.table(&table.name).is_some_and(|it| Arc::ptr_eq(&it, table) || it == *table)
            };
            let plan = match self.plans.get(&shape) {
                Some(plan) if plan.iter().flat_map(|plan| &plan.tables).all(is_current) => plan,
                _ => {
                    let (planner, snapshot, key) = (self.planner.clone(), snapshot.clone(), shape.clone());
                    let plan =
                        self.workers.plan(move || planner.plan_shape(&shape, &*snapshot)).await.ok()?.map(Arc::new);
                    self.plans.insert(key, plan.clone());
                    plan
                }
            };
            if let Some(plan) = plan {
                return Bound::new(plan, &slots).ok();
            }
        }
        None
    }

    async fn execute(&self, Bound { plan, scans }: &Bound, snapshot: &dyn Snapshot) -> Result<Rows, QueryError> {
        let schema = plan.schema.clone();
        let (mut inputs, mut in_shares) = (Vec::new(), None);
        if let Some(direct) = &plan.direct {
            let rows = read(&plan.sources[0], scans[0].as_ref(), snapshot).await?;
            if direct.is_quick(&rows, plan.row_bytes, self.memory) {
                let apply = AssertUnwindSafe(|| direct.apply(rows, &schema));
                let batch = catch_unwind(apply).map_err(error::panicked)?.map_err(error::classify)?;
                return Ok(Rows { schema, batches: vec![batch] });
            }
            inputs.push(Input::Whole(rows));
        } else {
            let reads: Vec<_> =
                plan.sources.iter().zip(scans).map(|(source, scan)| read(source, scan.as_ref(), snapshot)).collect();
            let (mut reads, mut room) = (stream::iter(reads).buffered(CONCURRENT_SCANS), self.memory);
            while let Some(rows) = reads.next().await {
                let input = match (rows, &scans[inputs.len()]) {
                    (Ok(rows), _) => {
                        room = room.checked_sub(execute::bytes(&rows)).ok_or_else(error::out_of_memory)?;
                        Input::Whole(rows)
                    }
                    // Only one, and after all the others: two could each have a turn that the other waits for.
                    (Err(QueryError::TooLarge(_)), Some(scan)) if scan.scan.is_divisible() && in_shares.is_none() => {
                        let (to, arriving) = mpsc::channel(1);
                        in_shares = Some((scan, to));
                        Input::Shares(arriving)
                    }
                    (Err(error), _) => return Err(error),
                };
                inputs.push(input);
            }
        }
        let (planner, plan, memory) = (self.planner.clone(), plan.clone(), self.memory);
        let compute = self.workers.execute(async move { execute::operators(&planner, &plan, inputs, memory).await });
        let batches = match in_shares {
            Some((scan, to)) => try_join(snapshot.scan_in_shares(scan, to), compute).await?.1,
            None => compute.await?,
        };
        Ok(Rows { schema, batches })
    }
}

async fn read(source: &Source, scan: Option<&TableScan>, snapshot: &dyn Snapshot) -> Result<RecordBatch, QueryError> {
    match (&source.origin, scan) {
        (_, Some(scan)) => snapshot.scan(scan).await,
        (Origin::System(name), _) => snapshot.system_table(name).await,
        (Origin::Information(view), _) => view.rows(snapshot).map_err(error::classify),
        _ => Err(QueryError::Internal("a table was left without a scan".into())),
    }
}
