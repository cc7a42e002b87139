//! Computes a query's rows from the results of its scans, in the cheapest place that is safe.

use super::{CALLER_STEPS, Engine, Fetched, OPERATOR_STEPS, late_page::LatePage, prefetched};
use crate::{
    Rows, Statement, error,
    plan::{QueryPlan, cache::BoundPlan},
    run::{
        direct::{KeyIndexes, Run},
        execute,
        partitioned::gate::{Gate, Known},
    },
};
use baton_types::{QueryError, Snapshot, TableScan, in_flight::Reservation, work_budget};
use datafusion::arrow::array::RecordBatch;
use futures::FutureExt;
use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

/// What running one of a statement's plans has given.
pub(super) enum Computed {
    Plan(Rows),
    /// The plan needed a worker process or another plan, and either of those answers the whole statement.
    Statement(Rows),
}

impl Engine {
    /// Computes the plan's rows, here or on the servers.
    pub(super) async fn execute(
        &self,
        statement: &Statement<'_>,
        bound: &BoundPlan,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Rows, QueryError> {
        let is_streamed_if_large = statement.options.may_stream && bound.streams_a_tables_rows();
        if !bound.plan.can_be_shared || is_streamed_if_large || !self.may_partition(statement, &**snapshot) {
            return self.execute_here(statement, bound, snapshot, &Gate::open()).await;
        }
        let has_other_facts = bound.plan.sources.iter().any(|it| it.is_below_joins());
        let on_broker = |gate: Arc<Gate>| async move { self.execute_here(statement, bound, snapshot, &gate).await };
        Box::pin(self.on_broker_or_servers(statement, snapshot, Known { is_exact: true, has_other_facts }, on_broker))
            .await
    }

    /// [`Self::compute`] for the statement's own plan.
    async fn execute_here(
        &self,
        statement: &Statement<'_>,
        bound: &BoundPlan,
        snapshot: &Arc<dyn Snapshot>,
        gate: &Gate,
    ) -> Result<Rows, QueryError> {
        let (Computed::Plan(rows) | Computed::Statement(rows)) = self.compute(statement, bound, snapshot, gate).await?;
        Ok(rows)
    }

    /// Reads the plan's sources and computes its rows.
    pub(super) async fn compute(
        &self,
        statement: &Statement<'_>,
        bound: &BoundPlan,
        snapshot: &Arc<dyn Snapshot>,
        gate: &Gate,
    ) -> Result<Computed, QueryError> {
        let BoundPlan { plan, scans, .. } = bound;
        if bound.parts.is_some()
            && let Some(computed) = self.run_subqueries_first(statement, bound, snapshot, gate).await?
        {
            return Ok(computed);
        }
        if let [Some(scan)] = &scans[..]
            && let Some(wanted) = LatePage::wanted_by(plan, scan)
            && let Some(rows) = self.late_page(plan, scan, wanted, snapshot).boxed().await?
        {
            return Ok(Computed::Plan(Rows::exact(plan.schema.clone(), vec![rows])));
        }
        let (mut fetched, _held) = if plan.is_projection {
            // Shares would be of no use, since the result is as large as the scan's.
            let rows = self.read((bound, 0), scans[0].as_ref(), snapshot, gate).await?;
            let held = Reservation::new(execute::bytes(&rows))?;
            (vec![Fetched::Whole(rows)], held)
        } else if !bound.rewritten.is_empty() {
            let reading = crate::optimizer::joins::Reading::new(self, bound, snapshot, gate);
            if let Some(rows) = self.join_rows_if_faster(&reading, statement, snapshot).await? {
                return Ok(Computed::Statement(rows));
            }
            let read = |(place, scan)| (reading.input(place), Option::as_ref(scan));
            Box::pin(self.fetch(scans.iter().enumerate().map(read).collect())).await?
        } else {
            let scans = scans.iter().map(Option::as_ref).enumerate();
            self.fetch(scans.map(|(place, scan)| (self.read((bound, place), scan, snapshot, gate), scan)).collect())
                .await?
        };
        share_results(bound, &mut fetched);
        match self.run_directly(plan, &fetched, 0).await? {
            Some(rows) => Ok(Computed::Plan(Rows::exact(plan.schema.clone(), vec![rows]))),
            None => Box::pin(self.run_on_datafusion(statement, bound, fetched, snapshot, gate)).await,
        }
    }

    /// `None` if the scan must be read whole. That also decides about errors, since it need not get to a row that fails.
    async fn late_page(
        &self,
        plan: &Arc<QueryPlan>,
        scan: &TableScan,
        wanted: (u64, bool),
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Option<RecordBatch>, QueryError> {
        let LatePage { scan, skipped } = match LatePage::find(scan, wanted, &**snapshot).await {
            Err(QueryError::Invalid(_) | QueryError::RowsGone(_) | QueryError::TooLarge(_)) => return Ok(None),
            found => found?,
        };
        let rows = snapshot.scan(&scan).await?;
        let _held = Reservation::new(execute::bytes(&rows))?;
        self.run_directly(plan, &[Fetched::Whole(rows)], skipped).await
    }

    /// Runs the plan's [direct](crate::run::direct) form: on the caller's thread, and from where its budget ends on one of the engine's.
    /// Gives `None` if DataFusion's operators must do it. They also decide about errors, since under a `LIMIT` they may not
    /// get to the row that fails. See [`Run::new`] for `skipped`.
    async fn run_directly(
        &self,
        plan: &Arc<QueryPlan>,
        fetched: &[Fetched],
        skipped: usize,
    ) -> Result<Option<RecordBatch>, QueryError> {
        let sources = fetched.iter().map(|it| it.whole().cloned()).collect::<Option<_>>();
        let Some(mut run) = sources.map(|it| Run::new(it, skipped)) else { return Ok(None) };
        let memory = self.memory as u64;
        let mut go_on = move |plan: &QueryPlan, indexes: &KeyIndexes, steps: u64| {
            work_budget::within(steps.min(memory), || run.finish(plan.direct.as_ref()?, &plan.schema, indexes).ok())
        };
        let here = AssertUnwindSafe(|| go_on(plan, &self.indexes, CALLER_STEPS));
        if let Ok(rows) = catch_unwind(here).map_err(error::panicked)? {
            return Ok(rows);
        }
        let Ok(_working_memory) = Reservation::new(OPERATOR_STEPS as usize) else { return Ok(None) };
        let (plan, indexes) = (plan.clone(), self.indexes.clone());
        Box::pin(self.workers.execute(async move { Ok(go_on(&plan, &indexes, OPERATOR_STEPS).ok().flatten()) })).await
    }

    /// Runs DataFusion's operators: on the engine's threads if their cost is within [`OPERATOR_STEPS`], and otherwise in a worker
    /// process, if there is one.
    async fn run_on_datafusion(
        &self,
        statement: &Statement<'_>,
        bound @ BoundPlan { plan, scans, .. }: &BoundPlan,
        fetched: Vec<Fetched>,
        snapshot: &Arc<dyn Snapshot>,
        gate: &Gate,
    ) -> Result<Computed, QueryError> {
        let Some(processes) = &self.processes else {
            return self.operators(bound, &fetched, None, snapshot).await.map(Computed::Plan);
        };
        let is_whole = fetched.iter().all(|input| input.whole().is_some());
        let cost = plan.cost.within(fetched.iter().filter_map(Fetched::whole), OPERATOR_STEPS).filter(|_| is_whole);
        // A step of work allocates at most one byte, so the number of steps also bounds the working memory.
        if let Some((steps, join_rows)) = cost
            && let Ok(_working_memory) = Reservation::new(steps as usize)
        {
            match self.operators(bound, &fetched, Some(join_rows), snapshot).await {
                Err(QueryError::TooLarge(_)) => {}
                result => return result.map(Computed::Plan),
            }
        }
        let prefetched = prefetched((0..scans.len()).map(|place| bound.scan(place)), fetched);
        Box::pin(processes.run(statement, &prefetched, snapshot, gate)).await.map(Computed::Statement)
    }
}

/// Gives equal scans the same result, as a worker process does. See [`crate::optimizer::inexact`].
fn share_results(bound: &BoundPlan, fetched: &mut [Fetched]) {
    for later in 1..fetched.len() {
        if let Some(scan) = bound.scan(later)
            && let Some(first) = (0..later).find(|earlier| bound.scan(*earlier) == Some(scan))
            && let Some(rows) = fetched[first].whole()
        {
            fetched[later] = Fetched::Whole(rows.clone());
        }
    }
}
