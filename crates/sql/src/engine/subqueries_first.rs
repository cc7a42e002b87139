//! Runs a plan's [subqueries first](crate::optimizer::subqueries_first), and then the rest with their results.

use super::{CALLER_STEPS, Engine, operators::Computed};
use crate::{Rows, Statement, error, plan::cache::BoundPlan, run::execute, run::partitioned::gate::Gate};
use baton_types::{QueryError, Snapshot, in_flight::Reservation, work_budget};
use datafusion::arrow::{array::RecordBatch, compute::concat_batches};
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use std::sync::Arc;

impl Engine {
    /// `None` if the plan must be run whole. That also decides about errors, since it may not need a subquery that fails.
    pub(super) fn run_subqueries_first<'a>(
        &'a self,
        statement: &'a Statement<'_>,
        bound: &'a BoundPlan,
        snapshot: &'a Arc<dyn Snapshot>,
        gate: &'a Gate,
    ) -> BoxFuture<'a, Result<Option<Computed>, QueryError>> {
        let run = async move {
            let Some(parts) = &bound.parts else { return Ok(None) };
            let subqueries = parts.subqueries.iter().map(|it| self.compute(statement, it, snapshot, gate).boxed());
            let (mut results, mut held) = (Vec::new(), Reservation::default());
            for computed in try_join_all(subqueries.collect::<Vec<_>>()).await? {
                let Computed::Plan(rows) = computed else { return Ok(Some(computed)) };
                results.push(in_one_batch(rows)?);
                held.grow(results.last().map_or(0, execute::bytes))?;
            }
            let Ok(Ok(rest)) = work_budget::within(CALLER_STEPS, || parts.bind_rest(results)) else { return Ok(None) };
            held.grow(rest.steps as usize)?;
            self.compute(statement, rest, snapshot, gate).await.map(Some)
        };
        run.map(|result| if matches!(result, Err(QueryError::Invalid(_))) { Ok(None) } else { result }).boxed()
    }
}

fn in_one_batch(Rows { schema, mut batches, .. }: Rows) -> Result<RecordBatch, QueryError> {
    match batches.len() {
        1 => Ok(batches.remove(0)),
        _ => concat_batches(&schema, &batches).map_err(|it| error::classify(it.into())),
    }
}
