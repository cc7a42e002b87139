//! Refreshes materialized views. See journal/materialized-views.md.
//!
//! A refresh begins a load, leases a version that has that load, finds the time in which the view's answer may have changed
//! (`reach`), and computes that time again. One commit swaps the rows. Every broker starts those that are due (`schedule`).

mod reach;
mod schedule;

pub(crate) use schedule::keep_refreshing;

use crate::{
    ApiError, Code, Query, Service,
    statements::{Mapping, OpenLoad},
    stream::RowStream,
};
use baton_broker::{Lease, QueryOptions};
use baton_catalog::{Op, QueryOp, QueryOwner, Refresh, Refusal, ViewDefinition, ViewOp};
use baton_sql::{Dialect, Inspection, Options};
use baton_types::{Env, QueryId, SystemEnv, TableId, ViewSpec};
use baton_wire::CallError;
use reach::ViewQuery;
use std::sync::Arc;
use tokio::{sync::oneshot, time::Instant};

/// All refreshes count as one owner of long queries, so that they leave room for users' exports.
const OWNER_TOKEN: u64 = u64::from_le_bytes(*b"refreshs");

/// How a view's query is planned. Its text keeps its own dialect, as a plain view's does.
pub(crate) fn options(definition: &ViewDefinition) -> Options {
    let dialect = Dialect { is_druids: definition.is_druids, ..Dialect::BATON };
    Options { time_zone: definition.zone, dialect, plan_cache: false, narrows_joined_times: true, ..Options::default() }
}

pub(crate) fn require_repeatable(inspection: &Inspection) -> Result<(), ApiError> {
    let Some(variation) = inspection.variation else { return Ok(()) };
    Err(Code::InvalidQuery.because(format!(
        "a materialized view could not be kept equal to this query, since {variation}; put that part into the queries that read \
         the view"
    )))
}

impl OpenLoad {
    /// `None` if another refresh is under way.
    pub(crate) async fn begin_refresh(
        service: &Service,
        query: &Query<'_>,
        table: TableId,
    ) -> Result<Option<Self>, ApiError> {
        let statement = service.registry.insert_of(query);
        let begin = |load| Op::View(ViewOp::Begin { table, load, statement });
        match Self::begin(service, query, "a refresh of a materialized view".into(), begin).await {
            Err(refusal) if refusal.code == Code::Conflict => Ok(None),
            begun => begun.map(Some),
        }
    }
}

/// Computes and commits a refresh, or records why that has failed. Returns how many rows it has written.
pub(crate) async fn run(service: &Arc<Service>, load: OpenLoad) -> Result<u64, ApiError> {
    let (table, started) = (load.table.clone(), Instant::now());
    let refresh = async {
        let (finish, rows) = compute(service, &load).await?;
        service.broker.propose(finish).await?;
        Ok::<_, ApiError>(rows)
    };
    let outcome = refresh.await;
    let label = if outcome.is_ok() { "done" } else { "failed" };
    metrics::counter!("baton_view_refreshes_total", "outcome" => label).increment(1);
    match &outcome {
        Ok(rows) => {
            tracing::debug!(view = table.spec.name, rows, ms = started.elapsed().as_millis() as u64, "a refresh");
            load.note_finished();
        }
        Err(error) => {
            // The message can quote a row, so it goes only into the catalog, until the next refresh.
            tracing::warn!(
                view = table.spec.name,
                code = error.code.name(),
                "a refresh failed; see sys.materialized_views"
            );
            _ = service.broker.propose(Op::View(ViewOp::Fail { table: table.id, reason: error.message.clone() })).await;
        }
    }
    outcome
}

/// Stages the rows of a refresh. Returns the op that finishes it, and how many rows it has.
pub(crate) async fn compute(service: &Arc<Service>, load: &OpenLoad) -> Result<(Op, u64), ApiError> {
    let (catalog, table) = (service.broker.head().await?, &load.table);
    let view = catalog.materialized_view(table.id).cloned();
    let view = view.ok_or_else(|| CallError::from(Refusal::NotFound("the view has been dropped".into())))?;
    let id = QueryId(SystemEnv.random());
    // No table or view can have this name.
    let query = ViewSpec { name: format!("query of {}", table.spec.name), ..ViewSpec::clone(&view.definition.query) };
    let lease = Lease::new(Instant::now(), id, catalog.clone(), true);
    let query = ViewQuery {
        service: service.clone(),
        spec: lease.define_view(query),
        definition: view.definition.clone(),
        limits: QueryOptions { timeout: QueryOptions::LONGEST_LEASED, is_logged: false, ..QueryOptions::new(id) },
        lease: lease.clone(),
    };
    let (changes, chunk, (to_stager, planned)) = (catalog.changes_below(&view), table.spec.chunk, oneshot::channel());
    let run = async move |to| {
        let time = query.time_to_compute(changes, chunk).await?;
        _ = to_stager.send(time.clone());
        if time.is_empty() { Ok(()) } else { query.stream(&time, to).await }
    };
    let owner = QueryOwner { token: OWNER_TOKEN, ..QueryOwner::default() };
    let begin = Op::Query(id, QueryOp::Begin { owner, pinned: catalog.version });
    let mut result = RowStream::on_lease(service, lease, begin, run).await?;
    let Ok(time) = planned.await else {
        return Err(result.next().await.err().unwrap_or_else(|| Code::Internal.because("a refresh has no time")));
    };
    let (rows, files) = if time.is_empty() {
        (0, 0)
    } else {
        load.stage(service, |columns| Mapping::by_name(columns, &table.spec), &mut result).await?
    };
    let refresh = Refresh { basis: catalog.basis_for(&view), time, rows }.into();
    Ok((Op::View(ViewOp::Finish { table: table.id, load: load.id, files, refresh }), rows))
}
