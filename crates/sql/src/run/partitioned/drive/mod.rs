//! Walks an outline from its root, and runs a stage wherever rows must move.
//!
//! Each operator asks its inputs for a [`Flow`], and says by which columns it would like their rows split. A scan can always
//! grant that. If a flow is not split as the operator needs, it becomes a stage, whose rows are.

mod deliver;
mod estimate;
mod flow;
mod join;
mod narrow;
mod scan;
mod spool;

pub use deliver::Delivery;

use super::{
    Fragment, Probes,
    outline::{Aggregate, Node, Operator, Outline},
};
use crate::{Rows, error, plan::explain};
use baton_types::{
    QueryError, Snapshot,
    shuffle::{Split, Stage, StageRows, Stages},
};
use estimate::Estimate;
use flow::Flow;
use futures::{FutureExt, future::BoxFuture};
use narrow::Narrowing;
use parking_lot::Mutex;
use tokio::time::Instant;

/// One task is quicker for so few rows than a further stage would be.
const FEW_ROWS: u64 = 1 << 16;
/// A costly query's limits are so many times lower. They are not zero, so that small tables reach every choice that large ones do.
const COSTLY_SCALE: u64 = 1 << 11;

/// Why a query's stages were not run to their end.
pub enum Stop {
    /// A scan below a join would make nearly a group of each row, so a plan that joins the rows is faster.
    GroupingIsFutile,
    Failed(QueryError),
}

impl From<QueryError> for Stop {
    fn from(error: QueryError) -> Self {
        Self::Failed(error)
    }
}

type Result<T> = std::result::Result<T, QueryError>;

/// What an operator asks of an input.
#[derive(Clone, Default)]
struct Demand {
    /// The columns by which it would like the rows split. The first alone would do.
    keys: Vec<usize>,
    narrowings: Vec<Narrowing>,
}

impl Demand {
    /// The same of an input whose columns are copied like this.
    fn through(&self, copies: &[Option<usize>]) -> Self {
        let origin = |column: &usize| copies.get(*column).copied().flatten();
        let has_first = self.keys.first().and_then(origin).is_some();
        Self {
            keys: self.keys.iter().filter_map(origin).filter(|_| has_first).collect(),
            narrowings: self.narrowings.iter().filter_map(|it| it.of_columns(origin)).collect(),
        }
    }

    fn by(self, keys: &[usize]) -> Self {
        Self { keys: keys.to_vec(), ..self }
    }
}

pub struct Driver<'a> {
    outline: &'a Outline,
    /// See [`Fragment::origin`].
    origin: &'a [u8],
    snapshot: &'a dyn Snapshot,
    stages: &'a dyn Stages,
    probes: &'a Probes,
    /// See [`Stage::is_costly`].
    is_costly: bool,
    /// These go with the outline's nodes.
    estimates: Vec<Estimate>,
    sources: Vec<Option<scan::Source>>,
    /// The lines of `EXPLAIN ANALYZE` for the stages so far.
    history: Mutex<Vec<String>>,
}

impl<'a> Driver<'a> {
    pub fn new(
        outline: &'a Outline,
        origin: &'a [u8],
        (snapshot, stages): (&'a dyn Snapshot, &'a dyn Stages),
        probes: &'a Probes,
        is_costly: bool,
    ) -> Self {
        Self {
            outline,
            origin,
            snapshot,
            stages,
            probes,
            is_costly,
            estimates: Vec::new(),
            sources: Vec::new(),
            history: Mutex::default(),
        }
    }

    pub async fn run(mut self, delivery: Delivery<'_>) -> std::result::Result<Rows, Stop> {
        self.sources = self.survey().await?;
        self.estimates = estimate::all(self.outline, &self.sources);
        let root = self.flow(self.outline.nodes.len() - 1, Demand::default()).await?;
        let result = self.run_stage(root, Split::default(), delivery.most_bytes()).await?;
        let rows = self.deliver(&result, delivery).await?;
        let Some(plan) = self.outline.explanation.clone() else { return Ok(rows) };
        Ok(explain::as_rows([plan, self.history.into_inner()].concat(), Some(&rows)).map_err(error::classify)?)
    }

    async fn run_stage(&self, flow: Flow, split: Split, most_bytes: u64) -> Result<StageRows> {
        let (refusal, name, started) = (flow.refusal(), flow.name(), Instant::now());
        let (cuts, inputs) = flow.inputs.into_iter().map(|it| (it.cut, (it.rows, it.share))).unzip();
        let fragment = Fragment { origin: self.origin, output: flow.output, inputs: cuts };
        let fragment = postcard::to_stdvec(&fragment).expect("it has only plain data").into();
        let rows =
            self.stages.run(Stage { fragment, inputs, split, is_costly: self.is_costly, most_bytes, refusal }).await?;
        if self.outline.explanation.is_some() {
            self.note_stage(&name, started, &rows);
        }
        Ok(rows)
    }

    fn note_stage(&self, name: &str, started: Instant, StageRows { rows, bytes, .. }: &StageRows) {
        // Under a row filter, the size depends on how the user's rows are divided among files.
        let is_known = |node: &Node| !matches!(&node.operator, Operator::Scan { scan, .. } if self.snapshot.rough_rows(&scan.table).is_none());
        let size =
            self.outline.nodes.iter().all(is_known).then(|| {
                format!(", giving about {rows} rows in {bytes} bytes, in {} ms", started.elapsed().as_millis())
            });
        self.history.lock().push(format!("Stage: {name}{}", size.unwrap_or_default()));
    }

    /// Runs the flow as a stage, and goes on from its rows.
    async fn moved(&self, flow: Flow, split: Split) -> Result<Flow> {
        Ok(Flow::of_partitions(flow.output, self.run_stage(flow, split, u64::MAX).await?, split))
    }

    /// A limit on what counts as small.
    fn scaled(&self, limit: u64) -> u64 {
        if self.is_costly { limit / COSTLY_SCALE } else { limit }
    }

    fn is_small(&self, flow: &Flow) -> bool {
        !flow.may_grow && flow.input_rows() <= self.scaled(FEW_ROWS)
    }

    /// Brings all rows into one task.
    async fn gathered(&self, flow: Flow) -> Result<Flow> {
        let is_cheap = flow.is_single() || flow.stored_rows().is_some() || self.is_small(&flow);
        Ok(if is_cheap { flow } else { self.moved(flow, Split::default()).await? }.into_single())
    }

    /// Brings the rows that agree in `keys` into one task.
    async fn grouped(&self, flow: Flow, keys: &[usize]) -> Result<Flow> {
        if keys.is_empty() || self.is_small(&flow) {
            return self.gathered(flow).await;
        }
        if flow.keeps_together(keys) { Ok(flow) } else { self.moved(flow, Split::by(keys)).await }
    }

    /// The flow that ends with the operator `number`.
    fn flow(&self, number: usize, demand: Demand) -> BoxFuture<'_, Result<Flow>> {
        async move {
            let node = &self.outline.nodes[number];
            let mut subqueries = Vec::new();
            for &subquery in &node.subqueries {
                let flow = self.flow(subquery, Demand::default()).await?;
                subqueries.extend(self.moved(flow, Split::default()).await?.into_single().inputs);
            }
            let step = flow::Step { number, node, subqueries };
            let input = |demand| self.flow(node.inputs[0], demand);
            Ok(match &node.operator {
                Operator::Scan { .. } | Operator::SystemTable(_) => self.source(number, demand).await?,
                Operator::Values => step.over(Vec::new()),
                Operator::Project | Operator::FilterOrUnnest => {
                    step.over(vec![input(demand.through(&node.copies[0])).await?])
                }
                Operator::Window { keys } => {
                    let mut demand = demand.through(&node.copies[0]).by(keys);
                    demand.narrowings.retain(|it| it.columns.iter().all(|column| keys.contains(column)));
                    step.over(vec![self.grouped(input(demand).await?, keys).await?])
                }
                Operator::Order { limit } => match input(Demand::default()).await? {
                    flow if limit.is_none() || flow.is_single() || self.is_small(&flow) => {
                        step.over(vec![self.gathered(flow).await?])
                    }
                    flow => step.second_half(self.gathered(step.first_half(flow)).await?),
                },
                Operator::Aggregate(aggregate) => Box::pin(self.aggregate(&step, aggregate, demand)).await?,
                Operator::Join(join) => step.over(Box::pin(self.join_inputs(node, join, demand)).await?.into()),
                Operator::Union { is_ordered } => step.over(Box::pin(self.branches(node, *is_ordered, demand)).await?),
            })
        }
        .boxed()
    }

    async fn aggregate(&self, step: &flow::Step<'_>, aggregate: &Aggregate, demand: Demand) -> Result<Flow> {
        let copies = &step.node.copies[0];
        let (own_keys, keys): (Vec<_>, Vec<_>) =
            (0..).zip(copies).filter_map(|(own, key)| Some((own, (*key)?))).unzip();
        let with_distinct: Vec<_> = aggregate.distinct.iter().chain(&keys).copied().collect();
        let wanted = match aggregate {
            Aggregate { has_halves: false, .. } => &keys[..],
            Aggregate { distinct: Some(_), .. } => &with_distinct,
            // A few groups would keep only a few tasks busy.
            Aggregate { distinct: None, .. } => &[],
        };
        let mut flow = self.flow(step.node.inputs[0], demand.through(copies).by(wanted)).await?;
        if !aggregate.has_halves || flow.keeps_together(&keys) || self.is_small(&flow) {
            return Ok(step.over(vec![self.grouped(flow, &keys).await?]));
        }
        if aggregate.distinct.is_some() {
            flow = self.grouped(flow, &with_distinct).await?;
        }
        let parts = self.moved(step.first_half(flow), Split::by(&own_keys)).await?;
        Ok(step.second_half(self.grouped(parts, &own_keys).await?))
    }

    /// The branches of a union, all divided alike.
    async fn branches(&self, node: &Node, is_ordered: bool, demand: Demand) -> Result<Vec<Flow>> {
        let (demand, mut flows, mut alike) = (demand.through(&node.copies[0]), Vec::new(), Vec::new());
        for &input in &node.inputs {
            flows.push(self.flow(input, demand.clone()).await?);
        }
        let (is_single, split) = (is_ordered || flows.iter().all(Flow::is_single), Split::by(&demand.keys));
        for flow in flows {
            alike.push(match flow {
                _ if is_single => self.gathered(flow).await?,
                _ if !flow.is_single() && (demand.keys.is_empty() || flow.is_split_by(&split.keys())) => flow,
                _ => self.moved(flow, split).await?,
            });
        }
        Ok(alike)
    }
}

fn damaged(error: baton_scan::Malformed) -> QueryError {
    QueryError::Internal(error.to_string())
}
