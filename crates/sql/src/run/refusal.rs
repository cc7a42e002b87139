//! What follows when a query turns out too large: a plan that may need less memory, or else advice that fits the query.

use crate::{
    Engine, Options, Parameter, Rows, Statement,
    estimate::{self, Decision},
    optimizer::joins::Reading,
    plan::cache::BoundPlan,
    resolve::catalog::{PlanSource, SourceKind},
};
use baton_types::{
    QueryError, Snapshot,
    scan::{Function, Output},
};
use datafusion::{
    common::tree_node::TreeNodeRecursion,
    logical_expr::{Expr, LogicalPlan},
};
use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub const ESTIMATE_ADVICE: &str =
    ". Counts, sums and averages can be estimated from a sample: send \"estimate\": true, or write ESTIMATE(...)";
const EXPORT_ADVICE: &str = ". `baton export` can give any number of these rows";
const FUNNEL_ADVICE: &str =
    ". FUNNEL keeps a group's rows together until they take all its steps: leave out the busiest key, or null";

/// What the plan of a refused query shows.
#[derive(Serialize, Deserialize)]
pub struct Diagnosis {
    has_join_rewrites: bool,
    /// Sentences to add to the error.
    advice: String,
}

/// For each operator that is given single rows, the tables that they come from.
type RowReaders = BTreeMap<String, BTreeSet<String>>;

/// Whether a query was too large for some memory, and not for a limit on its text or on one value, which no other plan lifts.
/// Nodes send both as one kind of error, so only its words tell.
pub fn is_for_memory(why: &str) -> bool {
    why.contains("-memory")
}

impl Engine {
    /// Answers a query that was refused for the reason `why`, or refuses it with advice.
    pub(crate) async fn after_refusal(
        &self,
        why: String,
        (sql, parameters, options): (&str, &[Parameter], Options),
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let statement = Statement::new(sql, parameters, options, snapshot.format());
        let Ok(Diagnosis { has_join_rewrites, advice }) = self.diagnose(&statement, &snapshot).await else {
            return Err(QueryError::TooLarge(why));
        };
        // Groups by a unique key are as many as the rows, and may be wider.
        if has_join_rewrites && let Some(rows) = self.run_without_rewrites(&statement, snapshot).await? {
            return Ok(rows);
        }
        Err(QueryError::TooLarge(why + &advice))
    }

    /// Answers the statement without the rewrites of joins, if `reading` shows that they gain nothing and the rows fit in memory.
    pub(crate) fn join_rows_if_faster<'a>(
        &'a self,
        reading: &'a Reading,
        statement: &'a Statement,
        snapshot: &'a Arc<dyn Snapshot>,
    ) -> BoxFuture<'a, Result<Option<Rows>, QueryError>> {
        async move {
            // A worker process would not survive the refusal.
            if self.processes.is_none() || !reading.is_grouping_futile().await? {
                return Ok(None);
            }
            reading.gate.close().await;
            Box::pin(self.run_without_rewrites(statement, snapshot.clone())).await
        }
        .boxed()
    }

    /// `None` if that is refused.
    async fn run_without_rewrites(
        &self,
        Statement { sql, parameters, options }: &Statement<'_>,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Option<Rows>, QueryError> {
        match self
            .run_as_planned(
                sql,
                parameters,
                Options { join_rewrites: false, partitioned: Some(false), ..*options },
                snapshot,
            )
            .await
        {
            Err(QueryError::TooLarge(_) | QueryError::RowsGone(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    pub(crate) async fn diagnose(
        &self,
        statement: &Statement<'_>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Diagnosis, QueryError> {
        if let Some(processes) = &self.processes {
            return processes.diagnose(statement, snapshot).await;
        }
        let plan_with = |options| {
            let statement = Statement { options, ..statement.to_static() };
            let (plans, snapshot) = (self.plans.clone(), snapshot.clone());
            self.workers.plan(move || plans.cached_or_planned(&statement, &*snapshot))
        };
        let bound = plan_with(statement.options).await?;
        let (mut advice, mut readers) = (String::new(), RowReaders::new());
        add_row_readers(&bound.plan.logical, None, &mut readers);
        for (operator, tables) in readers {
            let tables = Vec::from_iter(tables).join(" and ");
            advice += &format!(". For {operator}, one broker gets every selected row of {tables}");
        }
        if bound.scans.iter().flatten().any(|it| has_funnel(&it.scan.output)) {
            advice += FUNNEL_ADVICE;
        }
        if !snapshot.is_long() && bound.stream_plan().is_some() {
            advice += EXPORT_ADVICE;
        }
        if !statement.options.estimate
            && let Ok(allowed) = plan_with(Options { estimate: true, ..statement.options }).await
            && let Some(Ok(_)) = allowed.plan.estimable
            && let Ok(Decision::Estimated(_)) = estimate::decide(&allowed, None, &**snapshot).await
        {
            advice += ESTIMATE_ADVICE;
        }
        Ok(Diagnosis { has_join_rewrites: has_join_rewrites(&bound), advice })
    }
}

fn has_funnel(output: &Output) -> bool {
    matches!(output, Output::Groups { aggregates, .. } if aggregates.iter().any(|it| matches!(it.function, Function::Funnel(..))))
}

fn has_join_rewrites(BoundPlan { plan, .. }: &BoundPlan) -> bool {
    !plan.key_filters.is_empty() || plan.sources.iter().any(|it| it.is_below_joins())
}

/// `above` is the nearest operator above `node` that combines rows.
fn add_row_readers(node: &LogicalPlan, above: Option<&str>, found: &mut RowReaders) {
    if let (LogicalPlan::TableScan(scan), Some(operator)) = (node, above)
        && let Some(SourceKind::Scan(template)) = PlanSource::of(scan).as_ref().map(|it| &it.origin)
        && matches!(template.first().output, Output::Rows(_))
        && !template.has_limit()
    {
        found.entry(operator.into()).or_default().insert(template.table().into());
    }
    let name = operator_name(node);
    for input in node.inputs() {
        add_row_readers(input, name.as_deref().or(above), found);
    }
    _ = node.apply_subqueries(|subquery| {
        add_row_readers(subquery, Some("a subquery"), found);
        Ok(TreeNodeRecursion::Continue)
    });
}

fn operator_name(node: &LogicalPlan) -> Option<String> {
    let function = |call: &Expr| match call.clone().unalias() {
        Expr::AggregateFunction(call) => Some(call.func.name().to_uppercase()),
        _ => None,
    };
    Some(match node {
        LogicalPlan::Join(_) => "a join".into(),
        LogicalPlan::Window(_) => "a window function".into(),
        LogicalPlan::Sort(_) => "ORDER BY".into(),
        LogicalPlan::Aggregate(it) if it.aggr_expr.is_empty() => "GROUP BY or DISTINCT".into(),
        LogicalPlan::Aggregate(it) => {
            Vec::from_iter(it.aggr_expr.iter().filter_map(function).collect::<BTreeSet<_>>()).join(" and ")
        }
        _ => return None,
    })
}
