//! Infers a table from a topic or from the start of a file, and shows what a table would store of them.

use super::{
    guard::Admin,
    message, sample, table_file,
    worker::{Done, Task, bad_input, contained},
};
use crate::{
    ApiError, Code, Service,
    encode::{self, Layout, Shape},
};
use arrow_array::{cast::AsArray, types::TimestampMillisecondType};
use axum::{body::Body, response::Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_import::{
    infer::{Hints, Proposal, table_name},
    input::{self, Input, NullMarkers},
    sample::{Preview, Sample, Tally},
};
use baton_sql::Rows;
use baton_types::{ColumnType, Env, EnvExt, QueryError, Source, SystemEnv, TIME, TableSpec};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{collections::BTreeMap, sync::Arc};

/// The size limit of a request, which is enough for 16 MiB of a file in base64.
const MAX_BODY_BYTES: usize = 24 << 20;
/// The body, its base64 text, the file, and the copies of that on their way to a worker.
const BODY_COPIES: u64 = 4;
const SHOWN_REASONS: usize = 5;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    source: Option<Source>,
    file: Option<File>,
    #[serde(default)]
    hints: Hints,
    /// A table definition to preview as it is. If it is given, nothing is inferred.
    table: Option<Value>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    name: String,
    base64: String,
    /// Whether `base64` holds only the first bytes of the file.
    #[serde(default)]
    cut: bool,
}

/// An uploaded file. A crafted file could take any amount of memory, time or stack, so a worker process reads it.
#[derive(Serialize, Deserialize)]
pub(super) struct Upload {
    name: String,
    bytes: Vec<u8>,
    cut: bool,
}

/// What to do with a sample of records: propose a table for them, or preview a given one.
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    Propose { name: String, hints: Hints },
    Preview(Box<TableSpec>),
}

enum Records {
    File(Upload),
    Topic(Arc<Sample>),
}

impl Question {
    /// Returns the JSON fields for the reply, and the rows if this is a preview.
    fn answer(&self, sample: &Sample) -> anyhow::Result<(Value, Option<Rows>)> {
        Ok(match self {
            Self::Propose { name, hints } => {
                let Proposal { table, notes, .. } = sample.propose(name, hints)?;
                (json!({"table": table, "notes": notes}), None)
            }
            Self::Preview(spec) => {
                let Preview { rows, tally } = sample.preview(spec)?;
                (describe(&tally, expired_rows(sample, spec)?), Some(Rows::exact(rows.schema(), vec![rows])))
            }
        })
    }
}

/// [`Task::ReadFile`].
pub(super) fn read_file((Upload { name, bytes, cut }, question): (Upload, Question)) -> anyhow::Result<Done> {
    let input = Input::open(name, input::Source::memory(bytes.into()), None)?;
    let (answer, rows) = question.answer(&Sample::of_file(input, cut, NullMarkers::new(&[]))?)?;
    Ok((serde_json::to_vec(&answer)?, rows))
}

impl Records {
    async fn ask(&self, service: &Service, question: Question) -> Result<(Value, Option<Rows>), ApiError> {
        let answered = match self {
            Self::File(upload) => upload.ask(service, &question).await,
            Self::Topic(sample) => {
                let sample = sample.clone();
                SystemEnv.compute(move || contained(|| question.answer(&sample))).await
            }
        };
        answered.map_err(bad_input)
    }
}

impl Upload {
    async fn ask(&self, service: &Service, question: &Question) -> Result<(Value, Option<Rows>), QueryError> {
        let (answer, rows) = Task::ReadFile.run(service, &(self, question), self.bytes.len()).await?;
        Ok((serde_json::from_slice(&answer).map_err(|error| QueryError::Internal(error.to_string()))?, rows))
    }
}

/// `POST /v1/infer`. Only admins may call it, because it can make the broker connect to any Kafka address.
pub async fn infer(Admin(by): Admin, body: Body) -> Result<Response, ApiError> {
    let (body, _memory) = message::read_upload(&by, BODY_COPIES, body, MAX_BODY_BYTES).await?;
    let (Request { source, file, hints, table }, _held) = message::parse(&body, 1)?;
    let (name, records) = match (source, file) {
        (Some(source), None) => {
            let (topic, records, schemas) = sample::latest_records(&by, &source).await?;
            (table_name(&topic, false), Records::Topic(Arc::new(Sample::Topic { source, schemas, records })))
        }
        (None, Some(File { name, base64, cut })) => {
            let bytes = SystemEnv.compute(|| BASE64_STANDARD.decode(base64)).await;
            let bytes = bytes.map_err(|error| Code::BadRequest.because(error))?;
            (table_name(&name, true), Records::File(Upload { name, bytes, cut }))
        }
        _ => return Err(Code::BadRequest.because("give either a source or a file")),
    };
    let (mut reply, table) = match table {
        // A table that the client gave is not sent back, since it may have credentials.
        Some(table) => (json!({"notes": []}), table),
        None => {
            let (proposal, _) = records.ask(&by.service, Question::Propose { name, hints }).await?;
            let table = proposal["table"].clone();
            (proposal, table)
        }
    };
    let mut spec: TableSpec = serde_json::from_value(table).map_err(|error| Code::BadRequest.because(error))?;
    // The sample has been read, so the credentials are no longer needed. In an inferred table they are hidden anyway.
    spec.source.credentials = Default::default();
    let spec = table_file::compile(&by, spec, None).await?;
    let (tried, rows) = records.ask(&by.service, Question::Preview(spec.into())).await?;
    let rows = rows.expect("a preview has rows");

    let column = |field: &arrow_schema::FieldRef| json!({"name": field.name(), "type": ColumnType::of_field(field)});
    reply["columns"] = rows.schema.fields().iter().map(column).collect();
    reply["tried"] = tried;
    let body = encode::reply(rows, move |rows, out| {
        out.extend_from_slice(reply.to_string().strip_suffix('}').expect("it is an object").as_bytes());
        out.extend_from_slice(br#","rows":["#);
        encode::rows(rows, &Layout { shape: Shape::Array, separator: b',', zone: None }, out)?;
        encode::close(b']', out);
        out.push(b'}');
        Ok(())
    });
    Ok(message::respond("application/json", body.await?))
}

/// How many of the rows that were tried are older than a new table's retention.
fn expired_rows(sample: &Sample, spec: &TableSpec) -> anyhow::Result<usize> {
    if spec.retention.is_none() {
        return Ok(0);
    }
    let (rows, from) = (sample.stored_rows(spec, None)?.rows, baton_catalog::first_retained(spec, SystemEnv.now()));
    Ok(rows[TIME].as_primitive::<TimestampMillisecondType>().values().iter().filter(|time| **time < from).count())
}

fn describe(Tally { records, rows, filtered, rejections, is_all }: &Tally, too_old: usize) -> Value {
    let mut counts = BTreeMap::<_, usize>::new();
    rejections.iter().for_each(|rejection| *counts.entry(rejection.to_string()).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    let reasons = counts.iter().take(SHOWN_REASONS).map(|(reason, count)| json!({"reason": reason, "records": count}));
    json!({
        "records": records, "all": is_all, "stored_rows": rows - too_old, "too_old": too_old, "filtered": filtered,
        "rejected": rejections.len(), "reasons": reasons.collect::<Value>(),
    })
}
