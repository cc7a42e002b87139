//! SQL that changes something, on `/v1/sql` and on Druid's route. Its answer is one row that says what was done.

use super::{guard::Known, idempotency::KeyedRequest};
use crate::{
    ApiError, Code, Query, Service,
    buffer::off_network_thread,
    statements::{Change, Changed, Statement, is_change},
};
use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use axum::{extract::FromRequestParts, http::request::Parts};
use baton_broker::{Answer, AsOf};
use baton_catalog::Catalog;
use baton_sql::{Parameter, Rows};
use baton_types::{Env, SystemEnv, Version};
use serde_json::json;
use std::sync::Arc;

/// Answers the text of `query`, be it a query or a change. It came in a request with these `parts` and this `body`.
pub async fn answer(
    service: &Arc<Service>,
    (parts, body): (Parts, &[u8]),
    query: &Query<'_>,
    parameters: &[Parameter],
) -> Result<Answer<Rows>, ApiError> {
    if off_network_thread(query.text.len(), || is_change(query.text)) {
        // Boxed, so that the future of a query stays small.
        return Box::pin(change(service, (parts, body), query, parameters)).await;
    }
    service.sql(query, parameters).await
}

/// Makes an error that names a line and a column of a statement's `query` name those of the whole statement.
fn placed_in(statement: &str, query: Option<&str>, error: ApiError) -> ApiError {
    let moved = || {
        let before = &statement[..statement.rfind(query?)?];
        let (start, place) = error.message.rsplit_once("Line: ")?;
        let (line, rest) = place.split_once(", Column: ")?;
        let (column, end) = rest.split_at(rest.find(|it: char| !it.is_ascii_digit()).unwrap_or(rest.len()));
        let (line, column) = (line.parse::<usize>().ok()?, column.parse::<usize>().ok()?);
        let indent = if line == 1 { before.rsplit('\n').next()?.chars().count() } else { 0 };
        let (line, column) = (line.checked_add(before.matches('\n').count())?, column.checked_add(indent)?);
        Some(format!("{start}Line: {line}, Column: {column}{end}"))
    };
    match moved() {
        Some(message) if error.code == Code::Syntax => ApiError { message, ..error },
        _ => error,
    }
}

async fn change(
    service: &Arc<Service>,
    (mut parts, body): (Parts, &[u8]),
    whole: &Query<'_>,
    parameters: &[Parameter],
) -> Result<Answer<Rows>, ApiError> {
    let started = tokio::time::Instant::now();
    let (change, text) = off_network_thread(whole.text.len(), || Change::read(whole.text))?;
    let by = Known::from_request_parts(&mut parts, service).await?;
    let keyed = KeyedRequest::of(&parts, body, &by)?;
    let receipt = |Changed { rows, note, stale, has_no_effect, .. }: &Changed| {
        let reply = json!({"rows": rows, "note": note, "stale": stale, "no_effect": has_no_effect});
        Some(keyed.as_ref()?.receipt(&reply, &by.caller))
    };
    let query = Query { text: text.as_deref().unwrap_or_default(), lease: None, ..*whole };
    let statement = Statement {
        service,
        change: &change,
        query,
        parameters,
        receipt: &receipt,
        cancellation: &Default::default(),
        started,
    };
    let changed = match earlier_outcome(service, keyed.as_ref(), &by.caller.catalog).await {
        Some(outcome) => outcome,
        None => match statement.run(&by.caller).await {
            // Another copy of the request may have been committed since we looked.
            Err(error) if keyed.is_some() && error.code != Code::OutcomeUnknown => {
                earlier_outcome(service, keyed.as_ref(), &service.broker.head().await?).await.unwrap_or(Err(error))
            }
            outcome => outcome,
        },
    };
    let Changed { rows, version, stale, note, .. } =
        changed.map_err(|error| placed_in(whole.text, text.as_deref(), error))?;
    let columns: [(_, ArrayRef); 4] = [
        ("statement", Arc::new(StringArray::from(vec![change.action.tag()]))),
        ("rows", Arc::new(Int64Array::from(vec![rows as i64]))),
        ("version", Arc::new(Int64Array::from(vec![version.map(|it| it.0 as i64)]))),
        ("note", Arc::new(StringArray::from(vec![note]))),
    ];
    let row = RecordBatch::try_from_iter(columns)?;
    let as_of = AsOf {
        now: SystemEnv.now(),
        catalog: by.caller.catalog.clone(),
        tables: Vec::new(),
        filtered_tables: Vec::new(),
        at_grain: Vec::new(),
    };
    Ok(Answer { value: Rows::exact(row.schema(), vec![row]), missing: Vec::new(), stale, as_of, stats: None })
}

/// What the first copy of a repeated request has done, if `catalog` has its receipt.
async fn earlier_outcome(
    service: &Service,
    keyed: Option<&KeyedRequest>,
    catalog: &Arc<Catalog>,
) -> Option<Result<Changed, ApiError>> {
    Some(keyed?.stored_reply(service, catalog).await?.map(|reply| Changed {
        rows: reply["rows"].as_u64().unwrap_or_default(),
        has_no_effect: reply["no_effect"] == true,
        version: reply["version"].as_u64().map(Version).filter(|_| reply["no_effect"] != true),
        note: reply["note"].as_str().map(String::from),
        stale: serde_json::from_value(reply["stale"].clone()).unwrap_or_default(),
    }))
}
