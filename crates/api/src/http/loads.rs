//! The routes of a bulk load. A client begins it, uploads segments, and then finishes it in one commit or aborts it.

use super::{
    guard::{Known, TableWriter},
    idempotency::request_key,
    message::{self, Json, Name, Reply},
};
use crate::{ApiError, Code};
use axum::{body::Body, http::HeaderMap};
use baton_broker::UPLOAD_COPIES;
use baton_catalog::{Op, Right, SampledLoad, TableOp};
use baton_types::{Env, FileLimits, Interval, LoadId, SystemEnv, TableSpec, dedupe::Dedupe};
use serde::Deserialize;
use serde_json::json;

/// The lowest size limit of an upload. However small segments are configured to be, one that holds a single event of
/// the largest size must be accepted.
const MIN_UPLOAD_LIMIT_BYTES: u64 = 4 << 20;

/// The header in which the start of a load may say about how many rows it will have.
pub const EXPECTED_ROWS: &str = "baton-expected-rows";
/// The header in which an upload may give the `bits` of the division that its load was cut by.
pub const SHARD_BITS: &str = "baton-shard-bits";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Begin {
    // This swaps an interval's rows for the load's in one commit. The gain was not measured. It is off because it
    // destroys the old rows, and can be undone only for an hour by default. Turn it on to correct time that the table
    // already has. See journal/summary-forest.md.
    replace: Option<String>,
    // This lets a sample stand for all its events: 854 million rows stood for 28 trillion, and the bounds of estimates
    // held the true value in 99.1% of cells. It is off because that time then has no exact answers. Turn it on whenever
    // the files are a sample, or counts and sums will be too small. See journal/sampled-history.md.
    sampled: Option<Sampled>,
    // This lets a replacement hide rows that came after its user's export of that time. It is off because those rows would be lost if
    // the files were made from that export. Turn it on if they were not. See journal/exports-and-replacements.md.
    #[serde(default)]
    overwrite: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Sampled {
    one_in: u32,
    interval: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finish {
    files: u64,
}

/// Requires the admin right for each step of a replacement, which destroys rows, or of a sampled load, which ends exact
/// answers for its interval. Other loads need only the write right.
fn check_right(access: &TableWriter, replaces_or_is_sampled: bool) -> Result<(), ApiError> {
    access.caller.rows(&access.table.spec.name, if replaces_or_is_sampled { Right::Admin } else { Right::Write })?;
    Ok(())
}

pub(super) fn id(access: &TableWriter, Name(name): Name) -> Result<LoadId, ApiError> {
    let id = LoadId(name.parse().map_err(|_| Code::NotFound.because(format!("{name:?} is not the id of a load")))?);
    let load = access.table.loads.get(&id);
    check_right(access, load.is_some_and(|load| load.replace.is_some() || load.sampled.is_some())).map(|()| id)
}

fn number_in<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Result<Option<T>, ApiError> {
    let number = |value: &axum::http::HeaderValue| value.to_str().ok()?.parse().ok();
    let refusal = || Code::BadRequest.because(format!("the header {name} must be a whole number"));
    headers.get(name).map(|value| number(value).ok_or_else(refusal)).transpose()
}

pub async fn begin(access: TableWriter, headers: HeaderMap, Json(begin): Json<Begin>) -> Reply {
    let replaced = |text| if text == "all" { Ok(Interval::ALL) } else { message::interval(text) };
    let (load, replace) = (LoadId(SystemEnv.random()), begin.replace.as_deref().map(replaced).transpose()?);
    check_right(&access, replace.is_some() || begin.sampled.is_some())?;
    let (max_file_bytes, format) = (access.service.broker.max_upload_bytes(), access.caller.catalog.format);
    let mut reply = json!({"load": load.to_string(), "max_file_bytes": max_file_bytes, "format": format});
    note_if_deduplicated(&access.table.spec, &mut reply);
    if let Some(rows) = number_in(&headers, EXPECTED_ROWS)?
        && let Some(division) = access.caller.catalog.division(&access.table, rows, FileLimits::DEFAULT.rows)
    {
        reply["division"] = json!(division);
    }
    let op = match begin.sampled {
        None => TableOp::BeginLoad { load, replace },
        Some(Sampled { one_in, interval }) => {
            let sampled = SampledLoad { one_in, interval: message::interval(&interval)? };
            TableOp::BeginSampledLoad { load, replace, sampled }
        }
    };
    let checked = replace.filter(|_| !begin.overwrite);
    check_exports(&access, checked).await?;
    let reply = access.change_with_reply("the start of a load", op, reply).await?;
    // Rows may have come just now. The replacement spares all later ones, and its client learns that it was abandoned.
    if let Err(refusal) = check_exports(&access, checked).await {
        // If this fails, the coordinator abandons the load.
        _ = access.service.broker.propose(Op::Table(access.table.id, TableOp::AbortLoad(load))).await;
        return Err(refusal);
    }
    Ok(reply)
}

/// See [`baton_catalog::Export::user`].
pub(super) fn user_of(by: &Known) -> u64 {
    super::listed_name(&json!(by.credential.name()).to_string())
}

/// Refuses to replace time that has got rows since the user last exported it.
async fn check_exports(access: &TableWriter, replaced: Option<Interval>) -> Result<(), ApiError> {
    let Some(replaced) = replaced else { return Ok(()) };
    let head = access.service.broker.head().await?;
    let added =
        head.tables.get(&access.table.id).and_then(|it| it.added_since_export(user_of(access), replaced, head.at));
    let Some((version, time)) = added else { return Ok(()) };
    Err(Code::Conflict.because(format!(
        "rows within {time} were added after your export at version {version}, and the replacement would hide them. Run the same \
         export again, or one of SELECT * for that time, or add --overwrite if the files do not come from that export"
    )))
}

/// Tells whoever adds rows to a table with `dedupe`, other than through its log, that those are not deduplicated.
pub(super) fn note_if_deduplicated(spec: &TableSpec, reply: &mut serde_json::Value) {
    if spec.dedupe.is_some() {
        reply["note"] = Dedupe::NOTE_FOR_LOADS.into();
    }
}

pub async fn upload(access: TableWriter, load: Name, headers: HeaderMap, body: Body) -> Reply {
    let key = request_key(&headers, &access)?;
    let (load, broker) = (id(&access, load)?, &access.service.broker);
    let limit = broker.max_upload_bytes().max(MIN_UPLOAD_LIMIT_BYTES) as usize;
    let (file, _memory) = message::read_upload(&access, UPLOAD_COPIES, body, limit).await?;
    let rows = broker.stage_in_shard(access.table.id, load, file, key, number_in(&headers, SHARD_BITS)?).await?;
    Ok(json!({"rows": rows}).into())
}

pub async fn finish(access: TableWriter, load: Name, Json(Finish { files }): Json<Finish>) -> Reply {
    access.change("a load", TableOp::FinishLoad { load: id(&access, load)?, files }).await
}

pub async fn abort(access: TableWriter, load: Name) -> Reply {
    access.change("an abandoned load", TableOp::AbortLoad(id(&access, load)?)).await
}
