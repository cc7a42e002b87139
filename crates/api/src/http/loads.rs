//! A load: begun, sent as segment files, and then finished in one commit or abandoned.

use super::message::{self, Json, Name, Named, Reply};
use crate::{ApiError, Code};
use axum::body::{Body, HttpBody};
use baton_catalog::TableOp;
use baton_types::{Env, LoadId, SystemEnv};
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

fn id(Name(name): Name) -> Result<LoadId, ApiError> {
    name.parse().map(LoadId).map_err(|_| Code::NotFound.because(format!("{name:?} is not the id of a load")))
}

pub async fn begin(named: Named, Json(begin): Json<Begin>) -> Reply {
    let (load, replace) = (LoadId(SystemEnv.random()), begin.replace.as_deref().map(message::interval).transpose()?);
    let mut reply = named.change(TableOp::BeginLoad { load, replace }).await?;
    reply["load"] = load.to_string().into();
    Ok(reply)
}

pub async fn upload(Named { service, table }: Named, load: Name, body: Body) -> Reply {
    let bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_FILE_BYTES as u64);
    let (load, _room) = (id(load)?, UPLOADS.acquire_many((bytes >> 20).max(LEAST_UPLOAD_MIB) as u32).await);
    let rows = service.broker.stage(table.id, load, message::read(body, MAX_FILE_BYTES).await?).await?;
    Ok(json!({"rows": rows}).into())
}

pub async fn finish(named: Named, load: Name, Json(Finish { files }): Json<Finish>) -> Reply {
    named.change(TableOp::FinishLoad { load: id(load)?, files }).await
}

pub async fn abort(named: Named, load: Name) -> Reply {
    named.change(TableOp::AbortLoad(id(load)?)).await
}
