//! A load: begun, sent as segment files, and then finished in one commit or abandoned.

use super::{
    guard::Writing,
    idempotency::request_key,
    message::{self, Json, Name, Reply},
};
use crate::{ApiError, Code};
use axum::{
    body::{Body, HttpBody},
    http::HeaderMap,
};
use baton_catalog::{Right, TableOp};
use baton_types::{Env, Interval, LoadId, SystemEnv};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Semaphore;

const MAX_FILE_BYTES: usize = 1 << 30;
/// In MiB; further uploads wait unread. Each waits for a commit, so small ones must be let in by the hundred.
static UPLOADS: Semaphore = Semaphore::const_new(4 * (MAX_FILE_BYTES >> 20));
const LEAST_UPLOAD_MIB: u64 = 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Begin {
    replace: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finish {
    files: u64,
}

/// A replacement destroys rows, so each of its steps takes more than the right to write.
fn check_right(named: &Writing, replace: Option<Interval>) -> Result<(), ApiError> {
    named.caller.rows(&named.table.spec.name, if replace.is_some() { Right::Admin } else { Right::Write })?;
    Ok(())
}

fn id(named: &Writing, Name(name): Name) -> Result<LoadId, ApiError> {
    let id = LoadId(name.parse().map_err(|_| Code::NotFound.because(format!("{name:?} is not the id of a load")))?);
    check_right(named, named.table.loads.get(&id).and_then(|load| load.replace)).map(|()| id)
}

pub async fn begin(named: Writing, Json(begin): Json<Begin>) -> Reply {
    let (load, replace) = (LoadId(SystemEnv.random()), begin.replace.as_deref().map(message::interval).transpose()?);
    check_right(&named, replace)?;
    let reply = json!({"load": load.to_string()});
    named.change_with_reply("the start of a load", TableOp::BeginLoad { load, replace }, reply).await
}

pub async fn upload(named: Writing, load: Name, headers: HeaderMap, body: Body) -> Reply {
    let key = request_key(&headers, &named)?;
    let bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_FILE_BYTES as u64);
    let (load, _room) = (id(&named, load)?, UPLOADS.acquire_many((bytes >> 20).max(LEAST_UPLOAD_MIB) as u32).await);
    let file = message::read(body, MAX_FILE_BYTES).await?;
    let rows = named.service.broker.stage(named.table.id, load, file, key).await?;
    Ok(json!({"rows": rows}).into())
}

pub async fn finish(named: Writing, load: Name, Json(Finish { files }): Json<Finish>) -> Reply {
    named.change("a load", TableOp::FinishLoad { load: id(&named, load)?, files }).await
}

pub async fn abort(named: Writing, load: Name) -> Reply {
    named.change("an abandoned load", TableOp::AbortLoad(id(&named, load)?)).await
}
