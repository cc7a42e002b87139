//! `/v1/sql`: an answer that says how complete and how fresh it is.

use super::{
    guard::{Known, QueryCaller},
    message::{self, MAX_JSON_BYTES, Name},
    statements,
};
use crate::{
    ApiError, Code, Credential, Query,
    buffer::ReplyBuffer,
    encode::{self, Layout, Shape},
};
use axum::{http::StatusCode, response::Response};
use baton_broker::{Answer, AsOf, Lease, QueryOptions, Stats};
use baton_catalog::Table;
use baton_sql::{Accuracy, CONFIDENCE, Estimate, Parameter, Rows, SampleRead};
use baton_types::{
    Interval, QueryId, Value, Zone,
    sample::{Method, Sampling, Weight},
    time,
};
use bytes::Bytes;
use parking_lot::RwLock;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::{
    borrow::Cow,
    num::NonZeroU64,
    sync::{Arc, Weak},
    time::Duration,
};

/// A query's text and parameters are copied for the engine, and again on the way to a worker process.
pub const QUERY_COPIES: usize = 3;

/// The body of a SQL request. An unknown field is refused, so that a misspelt `allow_partial` or `cache` does not pass
/// unnoticed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request<'a> {
    #[serde(borrow)]
    query: Cow<'a, str>,
    #[serde(default)]
    parameters: Vec<Json>,
    // This switch is explained at `allow_partial` in crates/broker/src/lib.rs.
    #[serde(default)]
    allow_partial: bool,
    timeout_ms: Option<u64>,
    max_lag_ms: Option<u64>,
    // This switch is explained at `allow_stale` in crates/broker/src/lib.rs.
    #[serde(default)]
    allow_stale: bool,
    // Turning this off is explained at `no_cache` in crates/cli/src/sql.rs.
    cache: Option<bool>,
    // Turning this off is explained at `no_summaries` in crates/cli/src/sql.rs.
    summaries: Option<bool>,
    // Turning this off is explained at `join_rewrites` in crates/sql/src/lib.rs.
    join_rewrites: Option<bool>,
    // This switch is explained at `partitioned` in crates/sql/src/lib.rs.
    partitioned: Option<bool>,
    // This switch is explained at `estimate` in crates/sql/src/lib.rs.
    #[serde(default)]
    pub estimate: bool,
    estimate_rows: Option<NonZeroU64>,
    // This switch is explained at `counts_approximately` in crates/sql/src/lib.rs.
    #[serde(default)]
    approximate_count_distinct: bool,
    #[serde(default, deserialize_with = "zone_by_name")]
    time_zone: Option<Zone>,
    label: Option<String>,
}

fn zone_by_name<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<Zone>, D::Error> {
    let name = Option::<String>::deserialize(from)?;
    name.map_or(Ok(None), |name| baton_sql::parse_zone(&name).map_err(serde::de::Error::custom))
}

impl Request<'_> {
    pub fn query<'a>(&'a self, by: &'a Credential) -> Query<'a> {
        let mut query = Query::new(by, &self.query);
        (query.label, query.time_zone) = (self.label.as_deref(), self.time_zone);
        (query.estimate, query.estimate_rows) = (self.estimate, self.estimate_rows);
        query.options.allow_partial = self.allow_partial;
        query.set_timeout(self.timeout_ms.map(Duration::from_millis));
        query.options.max_lag = self.max_lag_ms.map(Duration::from_millis);
        query.options.allow_stale = self.allow_stale;
        query.join_rewrites = self.join_rewrites.unwrap_or(true);
        query.partitioned = self.partitioned;
        query.dialect.counts_approximately = self.approximate_count_distinct;
        query.options.cache = self.cache.unwrap_or(true);
        query.options.summaries = self.summaries.unwrap_or(true);
        query
    }

    /// Builds an asynchronous query or an export, which takes its id from `lease` and has a longer default timeout.
    pub fn long_query<'a>(&'a self, by: &'a Credential, lease: Arc<Lease>) -> Query<'a> {
        let mut query = self.query(by);
        query.options.id = lease.id;
        query.options.timeout = self.timeout_ms.map_or(QueryOptions::LONGEST_LEASED, Duration::from_millis);
        Query { lease: Some(lease), ..query }
    }

    pub fn parameters(&self) -> Result<Vec<Parameter>, ApiError> {
        self.parameters.iter().map(parameter).collect()
    }
}

pub async fn query(
    QueryCaller { service, credential }: QueryCaller,
    http: axum::extract::Request,
) -> Result<Response, ApiError> {
    let (parts, body) = http.into_parts();
    let body = message::read(body, MAX_JSON_BYTES).await?;
    let (request, _held) = message::parse::<Request>(&body, QUERY_COPIES)?;
    let query = request.query(&credential);
    let answer = statements::answer(&service, (parts, &body), &query, &request.parameters()?).await?;
    let reply = baton_types::cpu_usage::charged_to(credential.account(), write_answer(answer, query.options.id));
    Ok(message::respond("application/json", reply.await?))
}

/// Encodes the JSON reply of `/v1/sql`.
pub async fn write_answer(answer: Answer<Rows>, id: QueryId) -> Result<Bytes, ApiError> {
    let Answer { value, missing, stale, as_of, stats } = answer;
    let body = encode::reply(value, move |rows, out| {
        out.extend_from_slice(br#"{"columns":["#);
        for field in rows.schema.fields() {
            out.extend_from_slice(br#"{"name":"#);
            encode::json_string(field.name(), out);
            encode::formatted(format_args!(r#","type":"{}"}},"#, baton_types::ColumnType::of_field(field)), out);
        }
        encode::close(b']', out);
        out.extend_from_slice(br#","rows":["#);
        encode::rows(rows, &Layout { shape: Shape::Array, separator: b',', zone: None }, out)?;
        encode::close(b']', out);
        write_accuracy(rows, out)?;
        let (complete, missing, stale) = (missing.is_empty(), message::missing(&missing), message::stale(&stale));
        encode::formatted(format_args!(r#","complete":{complete},"missing":{missing},"stale":{stale},"as_of":"#), out);
        write_as_of(&as_of, out);
        if !as_of.at_grain.is_empty() {
            encode::formatted(format_args!(r#","rolled_up":{}"#, message::rolled_up(&as_of.at_grain)), out);
        }
        write_stats(stats, out);
        encode::formatted(format_args!(r#","query_id":"{id}"}}"#), out);
        Ok(())
    });
    body.await
}

fn write_accuracy(rows: &Rows, out: &mut ReplyBuffer) -> Result<(), ApiError> {
    match &rows.accuracy {
        Accuracy::Exact => out.extend_from_slice(br#","exact":true"#),
        Accuracy::NotEstimated(reason) => {
            out.extend_from_slice(br#","exact":true,"not_estimated":"#);
            encode::json_string(reason, out);
        }
        Accuracy::Estimated(estimate) => {
            let about = describe_estimate(estimate);
            encode::formatted(
                format_args!(r#","exact":false,"confidence":{CONFIDENCE},"estimate":{about},"bounds":"#),
                out,
            );
            encode::bounds(rows, estimate, out)?;
        }
    }
    Ok(())
}

fn describe_estimate(Estimate { row_budget, samples, unseen, certain_rows, .. }: &Estimate) -> Json {
    let weight = |it: &Weight| json!({"column": it.column.name, "scale_log2": it.scale_log2});
    let span = |it: Interval| json!({"from": time::format(it.from), "to": time::format(it.to)});
    let sample = |SampleRead { sampling: Sampling { method, level }, intervals }: &SampleRead| {
        let mut sample = match method {
            Method::Rows { weights } => {
                json!({"method": "rows", "level": level, "weights": weights.iter().map(weight).collect::<Json>()})
            }
            Method::Values { column } => json!({"method": "values", "level": level, "column": column.name}),
        };
        if let Some(intervals) = intervals {
            sample["intervals"] = intervals.iter().map(span).collect();
        }
        sample
    };
    let number = |end: &Value| match end {
        Value::Long(long) => json!(long),
        Value::Double(double) => json!(double),
        _ => Json::Null,
    };
    let cell = |ends: &Option<[Value; 2]>| json!(ends.as_ref().map(|ends| ends.each_ref().map(number)));
    json!({
        "row_budget": row_budget,
        "samples": samples.iter().map(sample).collect::<Json>(),
        "unseen": unseen.as_ref().map(|cells| cells.iter().map(cell).collect::<Json>()),
        "certain_rows": certain_rows,
    })
}

fn write_stats(stats: Option<Stats>, out: &mut Vec<u8>) {
    match stats {
        Some(Stats { rows_read, pieces, nodes, received_bytes, cpu_us, partitioned_bytes }) => {
            encode::formatted(
                format_args!(
                    r#","stats":{{"rows_read":{rows_read},"pieces":{pieces},"nodes":{nodes},"received_bytes":{received_bytes},"cpu_us":{cpu_us},"partitioned_bytes":{partitioned_bytes}}}"#
                ),
                out,
            );
        }
        None => out.extend_from_slice(
            br#","stats":{"rows_read":null,"pieces":null,"nodes":null,"received_bytes":null,"cpu_us":null,"partitioned_bytes":null}"#,
        ),
    }
}

fn write_as_of(AsOf { now, catalog, tables, filtered_tables, .. }: &AsOf, out: &mut Vec<u8>) {
    encode::formatted(format_args!(r#"{{"version":{},"now":"#, catalog.version), out);
    encode::json_time(*now, out);
    let tables = || tables.iter().filter_map(|id| catalog.tables.get(id));
    out.extend_from_slice(br#","expired_before":{"#);
    for table in tables().filter(|table| table.retained() != Interval::ALL) {
        encode::json_string(&table.spec.name, out);
        out.push(b':');
        encode::json_time(table.retained().from, out);
        out.push(b',');
    }
    encode::close(b'}', out);
    out.extend_from_slice(br#","offsets":{"#);
    for table in tables().filter(|table| !filtered_tables.contains(&table.id)) {
        encode::json_string(&table.spec.name, out);
        out.push(b':');
        write_offsets(table, out);
        out.push(b',');
    }
    encode::close(b'}', out);
    out.push(b'}');
}

/// Writes each partition's saved offset. With a thousand partitions that takes a good part of a refresh, so the text is made once for
/// each version of such a table, and shared by all threads.
fn write_offsets(table: &Arc<Table>, out: &mut Vec<u8>) {
    const FEWEST_KEPT: usize = 16;
    /// Room for the rest of the reply, so that the text is not copied again when the buffer grows.
    const TRAILING_BYTES: usize = 256;
    /// While a `Weak` is kept, no other table can get its address.
    type Texts = Vec<(Weak<Table>, Box<[u8]>)>;
    static TEXTS: RwLock<Texts> = RwLock::new(Vec::new());
    if table.tails.len() < FEWEST_KEPT {
        return encode_offsets(table, out);
    }
    if let Some((_, text)) = TEXTS.read().iter().rfind(|(known, _)| known.as_ptr() == Arc::as_ptr(table)) {
        out.reserve(text.len() + TRAILING_BYTES);
        return out.extend_from_slice(text);
    }
    let start = out.len();
    encode_offsets(table, out);
    let mut texts = TEXTS.write();
    texts.retain(|(known, _)| known.upgrade().is_some_and(|known| known.id != table.id));
    texts.push((Arc::downgrade(table), out[start..].into()));
}

fn encode_offsets(table: &Table, out: &mut Vec<u8>) {
    let mut digits = itoa::Buffer::new();
    out.push(b'{');
    for (partition, tail) in table.partitions() {
        out.push(b'"');
        out.extend_from_slice(digits.format(partition.0).as_bytes());
        out.extend_from_slice(b"\":");
        out.extend_from_slice(digits.format(tail.log_offset(tail.saved).0).as_bytes());
        out.push(b',');
    }
    encode::close(b'}', out);
}

pub fn parameter(value: &Json) -> Result<Parameter, ApiError> {
    let scalar = |value: &Json| match value {
        Json::Null => Some(Value::Null),
        Json::Bool(value) => Some(Value::Boolean(*value)),
        Json::Number(number) if number.is_f64() => number.as_f64().map(Value::Double),
        Json::Number(number) => number.as_i64().map(Value::Long),
        Json::String(text) => Some(Value::String(text.clone())),
        _ => None,
    };
    let refusal =
        || Code::BadRequest.because("a parameter must be null, a boolean, a string, a number, or a list of those");
    let parameter = match value {
        Json::Array(elements) => elements.iter().map(scalar).collect::<Option<_>>().map(Parameter::Array),
        other => scalar(other).map(Parameter::Value),
    };
    parameter.ok_or_else(refusal)
}

pub async fn cancel(by: Known, Name(name): Name) -> Result<StatusCode, ApiError> {
    by.service.cancel(&name, &by.caller).await.map(|()| StatusCode::ACCEPTED)
}
