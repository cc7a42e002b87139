//! `/v1/queries`: asynchronous queries, which keep running without their client. Their state is in the catalog and
//! their results are in deep storage, so any broker can answer for them.

use super::{
    guard::Known,
    message::{self, MAX_JSON_BYTES, Name, Reply},
    sql::{self, QUERY_COPIES, Request},
    takeover,
};
use crate::{
    ApiError, Code, Query, Service, access, buffer,
    commit::Target,
    leases::{self, OUTCOME_TIMEOUT, RETRY_INTERVAL, commit},
};
use axum::{
    body::Body,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use baton_broker::Lease;
use baton_catalog::{LongQuery, Op, QueryOp, QueryState, StoredObject};
use baton_sql::Parameter;
use baton_storage::StoreError;
use baton_types::{QueryError, QueryId};
use bytes::Bytes;
use serde_json::json;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

/// The size limit of a stored result, which the broker that serves it reads whole. Larger results need an export.
const MAX_RESULT_BYTES: usize = 64 << 20;
const STORE_TIMEOUT: Duration = Duration::from_secs(60);
const RIGHTS_CHANGED: &str = "your rights have changed since the query began; run it again";

/// Records a long query in the catalog, and pins the version that `by` was authenticated in.
pub async fn begin(by: &mut Known, request: &Request<'_>, parameters: &[Parameter]) -> Result<Arc<Lease>, ApiError> {
    let (lease, op) = by.service.prepare_lease(request.query(&by.credential), parameters, &mut by.caller).await?;
    match by.service.commit(&by.caller, Target::Cluster, "start of a long query", op, None).await {
        Err(error) if error.code == Code::OutcomeUnknown => {
            let (service, id) = (by.service.clone(), lease.id);
            tokio::spawn(async move { commit(&service, id, QueryOp::Forget).await });
            Err(Code::Unavailable.because("no coordinator has recorded the query; try again"))
        }
        begun => begun.map(|_| lease).map_err(leases::refusal),
    }
}

/// The 202, and the receipt from which a repeat gets it, come with the commit that lets any broker take the query over.
pub async fn start(mut by: Known, body: Body) -> Reply {
    let body = message::read(body, MAX_JSON_BYTES).await?;
    let (to_client, started) = oneshot::channel();
    // The query runs in a task of its own, so that once it is committed it runs even if its client has disconnected.
    tokio::spawn(async move {
        let prepare = async {
            let (request, held) = message::parse::<Request>(&body, QUERY_COPIES)?;
            let parameters = request.parameters()?;
            let lease = begin(&mut by, &request, &parameters).await?;
            Ok((request, held, parameters, lease))
        };
        let (request, _held, parameters, lease) = match prepare.await {
            Ok(prepared) => prepared,
            Err(error) => return drop(to_client.send(Err(error))),
        };
        let accept = async {
            let op = Op::Query(lease.id, QueryOp::Save(takeover::save(&by, &lease, body.clone()).await?));
            by.commit_with_reply("an asynchronous query can now be taken over", op, json!({"id": lease.id.to_string()}))
                .await
        };
        let reply = tokio::select! {
            reply = accept => reply,
            ended = lease.keep_renewing(&by.service.broker) => Err(ended.into()),
        };
        let is_refused = reply.as_ref().is_err_and(|error| error.code != Code::OutcomeUnknown);
        _ = to_client.send(reply);
        if is_refused {
            return commit(&by.service, lease.id, QueryOp::Forget).await;
        }
        run_to_end(&by.service, &request.long_query(&by.credential, lease), &parameters).await;
    });
    started.await.map_err(|_| Code::Internal.because("a bug; the node's log says where"))?
}

/// Turns a 200 into a 202. This is a middleware so that it also covers the reply to a repeated request, which does not
/// come from [`start`].
pub async fn mark_accepted(mut response: Response) -> Response {
    if response.status() == StatusCode::OK {
        *response.status_mut() = StatusCode::ACCEPTED;
    }
    response
}

/// Runs an asynchronous query, and commits its outcome.
pub(super) async fn run_to_end(service: &Service, query: &Query<'_>, parameters: &[Parameter]) {
    let id = query.options.id;
    let run = async {
        let result = sql::write_answer(service.sql(query, parameters).await?, id);
        let result = baton_types::cpu_usage::charged_to(query.by.account(), result).await?;
        if result.len() > MAX_RESULT_BYTES {
            let limit = MAX_RESULT_BYTES >> 20;
            return Err(Code::TooLarge.because(format!("a kept result may have {limit} MiB; use `baton export`")));
        }
        store(service, id, result, |record, stored| record.result_path(id, stored)).await
    };
    let outcome =
        run.await.map_or_else(|error| QueryState::failed(error.code.name(), &error.message), QueryState::Done);
    commit(service, id, QueryOp::Report(outcome)).await;
}

/// Stores an object that belongs to a query's record.
pub(super) async fn store(
    service: &Service,
    id: QueryId,
    object: Bytes,
    path: impl FnOnce(&LongQuery, &StoredObject) -> String,
) -> Result<StoredObject, ApiError> {
    let sha256 = buffer::off_network_thread(object.len(), || access::hash(&object));
    let stored = StoredObject { bytes: object.len() as u64, sha256 };
    let (broker, give_up) = (&service.broker, Instant::now() + OUTCOME_TIMEOUT);
    let head = loop {
        match broker.head().await {
            Err(_) if Instant::now() < give_up => sleep(RETRY_INTERVAL).await,
            head => break head?,
        }
    };
    let path = path(head.long_queries.get(&id).ok_or(QueryError::Cancelled)?, &stored);
    loop {
        match timeout(OUTCOME_TIMEOUT, broker.deep().create_unique(&path, object.clone())).await {
            Ok(Ok(()) | Err(StoreError::Exists(_))) => return Ok(stored),
            Ok(Err(_)) if Instant::now() < give_up => sleep(RETRY_INTERVAL).await,
            _ => return Err(Code::Unavailable.because("deep storage did not take the query or its result")),
        }
    }
}

/// Reads what [`store`] has stored, and checks it.
pub(super) async fn fetch(service: &Service, path: &str, stored: &StoredObject) -> Result<Bytes, ApiError> {
    let held = buffer::wait_for_room(stored.bytes as usize).await?;
    let unreadable = |why: String| Code::Unavailable.because(format!("the result cannot be read: {why}"));
    let object = timeout(STORE_TIMEOUT, service.broker.deep().get(path)).await;
    let object = object.map_err(|_| unreadable("deep storage does not answer".into()))?;
    let object = object.map_err(|error| unreadable(error.to_string()))?;
    if buffer::off_network_thread(object.len(), || access::hash(&object)) != stored.sha256 {
        return Err(unreadable("it is damaged, so run the query again".into()));
    }
    Ok(buffer::counted(object, held))
}

/// Finds an asynchronous query that the caller may see. Another user's query gives the same error as one that does not
/// exist.
fn find<'a>(by: &'a Known, name: &str) -> Result<(QueryId, &'a LongQuery), ApiError> {
    let id = name.parse().ok().map(QueryId);
    let found = id.and_then(|id| Some((id, &**by.caller.catalog.long_queries.get(&id)?)));
    let visible = found.filter(|(_, query)| by.caller.is_admin() || query.owner.token == by.credential.log_tag());
    let (id, query) = visible.ok_or_else(|| {
        Code::NotFound.because(format!("you have no asynchronous query {name:?}; results are kept for a day"))
    })?;
    Ok((id, query))
}

/// Whether the caller may still be told what the query has read. That includes its error, which can quote a value.
fn may_see_outcome(by: &Known, query: &LongQuery) -> bool {
    by.caller.is_admin() || by.caller.has_rights_of(&query.owner)
}

pub async fn show(by: Known, Name(name): Name) -> Reply {
    let (_, query) = find(&by, &name)?;
    Ok(axum::Json(match &query.state {
        QueryState::Running(thousandths) => json!({"state": "running", "progress": f64::from(*thousandths) / 1e3}),
        QueryState::Done(_) => json!({"state": "done", "progress": 1.0}),
        QueryState::Failed { .. } if !may_see_outcome(&by, query) => {
            json!({"state": "failed", "code": Code::Forbidden.name(), "message": RIGHTS_CHANGED})
        }
        QueryState::Failed { code, message } => json!({"state": "failed", "code": code, "message": message}),
    }))
}

pub async fn result(by: Known, Name(name): Name) -> Result<Response, ApiError> {
    let (id, query) = find(&by, &name)?;
    let stored = match &query.state {
        QueryState::Running(_) => return Err(Code::Conflict.because("the query is still running")),
        _ if !may_see_outcome(&by, query) => return Err(Code::Forbidden.because(RIGHTS_CHANGED)),
        QueryState::Done(stored) => stored,
        QueryState::Failed { code, message } => {
            return Err(Code::named(code).unwrap_or(Code::Internal).because(message));
        }
    };
    Ok(message::respond("application/json", fetch(&by.service, &query.result_path(id, stored), stored).await?))
}

/// Cancels a query of any kind. Of an asynchronous one that has ended, it removes the result.
pub async fn cancel(by: Known, Name(name): Name) -> Result<Response, ApiError> {
    let Ok((id, query)) = find(&by, &name) else {
        return sql::cancel(by, Name(name)).await.map(IntoResponse::into_response);
    };
    let cancelled = QueryState::failed(Code::Cancelled.name(), &QueryError::Cancelled.to_string());
    let op = if query.is_running() { QueryOp::Report(cancelled) } else { QueryOp::Forget };
    let reply = by.commit("end of a long query", Op::Query(id, op)).await?;
    // A broker that cannot be told finds out when it next renews the lease.
    _ = by.service.cancel(&name, &by.caller).await;
    Ok((StatusCode::ACCEPTED, reply).into_response())
}
