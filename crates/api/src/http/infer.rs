//! Infers a table from a topic or from the start of a file, and shows what a table would store of them.

use super::{guard::Admin, message, sample, table_file};
use crate::{
    ApiError, Code,
    encode::{self, Layout, Shape},
};
use axum::{body::Body, response::Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_import::{
    infer::{Hints, table_name},
    input::{self, Input, NullMarkers},
    sample::{Preview, Sample, Tally},
};
use baton_sql::Rows;
use baton_types::{ColumnType, EnvExt, Source, SystemEnv, TableSpec, panics};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::BTreeMap, sync::Arc};

/// It holds 16 MiB of a file, in base64.
const MAX_BODY_BYTES: usize = 24 << 20;
/// The body, the file, its decompressed text, and the rows.
const BODY_COPIES: u64 = 4;
/// A compressed file can take far more memory than its request has reserved, so only this many are read at a time.
static READING: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(2);
const SHOWN_REASONS: usize = 5;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    source: Option<Source>,
    file: Option<File>,
    #[serde(default)]
    hints: Hints,
    /// It is previewed as it is, and nothing is inferred.
    table: Option<Value>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    name: String,
    base64: String,
    /// These are only its first bytes.
    #[serde(default)]
    cut: bool,
}

/// The readers of files and schemas are other people's, so a panic in them is the input's fault.
async fn compute<T: Send + 'static>(work: impl FnOnce() -> anyhow::Result<T> + Send + 'static) -> Result<T, ApiError> {
    let done = SystemEnv.compute(|| panics::contain(work)).await;
    let done = done.map_err(|_| Code::BadRequest.because("the input is damaged"))?;
    done.map_err(|error| Code::BadRequest.because(format!("{error:#}")))
}

/// For admins only, as a sample of a topic is.
pub async fn infer(Admin(by): Admin, body: Body) -> Result<Response, ApiError> {
    let (body, _memory) = message::read_within(&by.service.broker.uploads, BODY_COPIES, body, MAX_BODY_BYTES).await?;
    let (Request { source, file, hints, table }, _held) = message::parse(&body, 1)?;
    let _turn = READING.acquire().await;
    let (name, sample) = match (source, file) {
        (Some(source), None) => {
            let (topic, records, schemas) = sample::latest_records(&by, &source).await?;
            (table_name(&topic, false), Sample::Topic { source, schemas, records })
        }
        (None, Some(File { name, base64, cut })) => {
            let open = move || {
                let source = input::Source::memory(BASE64_STANDARD.decode(base64)?.into());
                let (table, input) = (table_name(&name, true), Input::open(name, source, None)?);
                anyhow::Ok((table, Sample::of_file(input, cut, NullMarkers::new(&[]))?))
            };
            compute(open).await?
        }
        _ => return Err(Code::BadRequest.because("give either a source or a file")),
    };
    let (sample, is_inferred) = (Arc::new(sample), table.is_none());
    let (table, notes) = match (table, sample.clone()) {
        (Some(table), _) => (table, Vec::new()),
        (None, sample) => compute(move || sample.propose(&name, &hints).map(|it| (it.table, it.notes))).await?,
    };
    let mut spec: TableSpec = serde_json::from_value(table.clone()).map_err(|error| Code::BadRequest.because(error))?;
    // The sample has been read, so they are not needed. An inferred table has them hidden.
    spec.source.credentials = Default::default();
    let spec = table_file::compile(&by.service, spec, None).await?;
    let Preview { rows, tally } = compute(move || sample.preview(&spec)).await?;

    let column = |field: &arrow_schema::FieldRef| json!({"name": field.name(), "type": ColumnType::of_field(field)});
    let columns: Value = rows.schema().fields().iter().map(column).collect();
    let mut reply = json!({"notes": notes, "columns": columns, "tried": describe(&tally)});
    // A table that the client gave is not sent back, since it may have credentials.
    if is_inferred {
        reply["table"] = table;
    }
    let body = encode::reply(Rows::exact(rows.schema(), vec![rows]), move |rows, out| {
        out.extend_from_slice(reply.to_string().strip_suffix('}').expect("it is an object").as_bytes());
        out.extend_from_slice(br#","rows":["#);
        encode::rows(rows, &Layout { shape: Shape::Array, separator: b',', zone: None }, out)?;
        encode::close(b']', out);
        out.push(b'}');
        Ok(())
    });
    Ok(message::respond("application/json", body.await?))
}

fn describe(Tally { records, rows, filtered, rejections }: &Tally) -> Value {
    let mut counts = BTreeMap::<_, usize>::new();
    rejections.iter().for_each(|rejection| *counts.entry(rejection.to_string()).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    let reasons = counts.iter().take(SHOWN_REASONS).map(|(reason, count)| json!({"reason": reason, "records": count}));
    json!({
        "records": records, "stored_rows": rows, "filtered": filtered, "rejected": rejections.len(),
        "reasons": reasons.collect::<Value>(),
    })
}
