//! Infers a table from a topic or from the start of a file, and shows what a table would store of them.

use super::{guard::Admin, message, sample, table_file};
use crate::{
    ApiError, Code, Service,
    buffer::off_network_thread,
    encode::{self, Layout, Shape},
};
use axum::{body::Body, response::Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_import::{
    infer::{Hints, Proposal, table_name},
    input::{self, Input, NullMarkers},
    sample::{Preview, Sample, Tally},
};
use baton_sql::Rows;
use baton_types::{ColumnType, EnvExt, QueryError, Source, SystemEnv, TableSpec, panics};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::timeout;

/// The size limit of a request, which is enough for 16 MiB of a file in base64.
const MAX_BODY_BYTES: usize = 24 << 20;
/// The body, its base64 text, the file, and the copies of that on their way to a worker.
const BODY_COPIES: u64 = 4;
/// For each of the two passes over a file, with the wait for a worker. An ordinary file of the largest size takes a second.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const DAMAGED: &str = "the input is damaged";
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
struct Upload {
    name: String,
    bytes: Vec<u8>,
    cut: bool,
}

/// What to do with a sample of records: propose a table for them, or preview a given one.
#[derive(Serialize, Deserialize)]
enum Question {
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
                (describe(&tally), Some(Rows::exact(rows.schema(), vec![rows])))
            }
        })
    }
}

/// Runs `work`, and reports a panic as damaged input. Files and schemas are read by third-party libraries, which may
/// panic on such input.
fn contained<T>(work: impl FnOnce() -> anyhow::Result<T>) -> Result<T, QueryError> {
    let done = panics::contain(work).map_err(|_| QueryError::Invalid(DAMAGED.into()))?;
    done.map_err(|error| QueryError::Invalid(format!("{error:#}")))
}

/// The [`baton_sql::process::Handler`] of a broker's workers.
pub fn read_file_in_worker(request: &[u8]) -> Result<(Vec<u8>, Option<Rows>), QueryError> {
    contained(|| {
        let (Upload { name, bytes, cut }, question): (Upload, Question) = postcard::from_bytes(request)?;
        let input = Input::open(name, input::Source::memory(bytes.into()), None)?;
        let (answer, rows) = question.answer(&Sample::of_file(input, cut, NullMarkers::new(&[]))?)?;
        Ok((serde_json::to_vec(&answer)?, rows))
    })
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
        answered.map_err(|error| match error {
            QueryError::Invalid(why) => Code::BadRequest.because(why),
            other => other.into(),
        })
    }
}

impl Upload {
    async fn ask(&self, service: &Service, question: &Question) -> Result<(Value, Option<Rows>), QueryError> {
        let internal = |error: &dyn std::error::Error| QueryError::Internal(error.to_string());
        let request = off_network_thread(self.bytes.len(), || postcard::to_extend(&(self, question), Vec::new()));
        let request = request.map_err(|error| internal(&error))?;
        match timeout(READ_TIMEOUT, service.engine.handle_in_worker(&request)).await {
            Ok(Ok((answer, rows))) => Ok((serde_json::from_slice(&answer).map_err(|error| internal(&error))?, rows)),
            Err(_) | Ok(Err(QueryError::TooLarge(_))) => Err(QueryError::TooLarge(
                "reading the file takes more memory or time than a broker allows; run `baton infer` on it".into(),
            )),
            // The worker has died, as it does when a file's nesting overflows its stack.
            Ok(Err(QueryError::Internal(why))) => Err(QueryError::Invalid(format!("{DAMAGED} ({why})"))),
            Ok(Err(other)) => Err(other),
        }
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
    let spec = table_file::compile(&by.service, spec, None).await?;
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
