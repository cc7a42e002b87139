//! Druid's native queries. Each becomes SQL for the one planner, and its rows are then laid out as Druid's would be.
//!
//! Requests are read strictly: a type or a field that we do not know is refused by name, never skipped.

mod filter;
mod grouped;
mod listed;
mod parts;

use crate::{ApiError, Code, Query, Service, encode};
use baton_sql::{Options, Rows};
use baton_types::{QueryError, Snapshot, TableSpec};
use parts::Scope;
use serde::Deserialize;
use serde_json::{Map, Value as Json};
use std::sync::Arc;

/// A reply is built as a tree, which takes about 100 bytes a value.
const MAX_VALUES: usize = 2_000_000;
/// What has a name is written out in full wherever it is used, so a short request can stand for endless SQL.
const MAX_SQL_BYTES: usize = 4 << 20;
/// These change what a reply looks like.
const UNSUPPORTED_CONTEXT: [&str; 5] =
    ["bySegment", "grandTotal", "resultAsArray", "serializeDateTimeAsLong", "sortByDimsFirst"];

type Result<T> = std::result::Result<T, QueryError>;
type Table = Vec<Vec<Json>>;

/// Statements to run on one snapshot, and how to make the reply from their results.
struct Translation {
    statements: Vec<String>,
    reply: Box<dyn FnOnce(Vec<Table>) -> Result<Json> + Send>,
}

#[derive(Deserialize)]
#[serde(tag = "queryType", rename_all = "camelCase")]
enum Kind {
    Timeseries(grouped::Timeseries),
    TopN(grouped::TopN),
    GroupBy(grouped::GroupBy),
    Scan(listed::Scan),
    Search(listed::Search),
    TimeBoundary(listed::TimeBoundary),
    SegmentMetadata(listed::SegmentMetadata),
    DataSourceMetadata {},
}

pub struct Request {
    common: parts::Common,
    kind: Kind,
    skip_empty: bool,
}

fn invalid(message: impl Into<String>) -> QueryError {
    QueryError::Invalid(message.into())
}

fn unsupported(what: impl std::fmt::Display) -> QueryError {
    QueryError::Unsupported(format!("{what} is not supported; docs/compatibility.md lists what is"))
}

fn read<T: serde::de::DeserializeOwned>(value: Json) -> Result<T> {
    serde_json::from_value(value).map_err(|error| match error.to_string() {
        unknown if unknown.starts_with("unknown") => QueryError::Unsupported(unknown.replacen("variant", "type", 1)),
        other => invalid(other),
    })
}

/// Clients write out the fields that they leave unset, as null or as an empty list. But no `intervals` are no time.
fn drop_unset(value: &mut Json) {
    match value {
        Json::Object(fields) => {
            fields.retain(|name, value| match value {
                Json::Array(list) => !list.is_empty() || name == "intervals",
                other => !other.is_null(),
            });
            fields.values_mut().for_each(drop_unset);
        }
        Json::Array(items) => items.iter_mut().for_each(drop_unset),
        _ => {}
    }
}

impl Request {
    pub fn read(mut query: Json) -> Result<Self> {
        drop_unset(&mut query);
        let Json::Object(mut fields) = query else { return Err(invalid("a query is a JSON object")) };
        let context = fields.remove("context").unwrap_or_default();
        let is = |name: &str, value: bool| {
            context[name] == value || context[name].as_str().map(str::parse) == Some(Ok(value))
        };
        if let Some(name) = UNSUPPORTED_CONTEXT.into_iter().find(|name| is(name, true)) {
            return Err(unsupported(format!("context.{name}")));
        }
        if is("finalize", false) {
            return Err(unsupported("context.finalize"));
        }
        let common: Map<_, _> = parts::Common::FIELDS.iter().filter_map(|name| fields.remove_entry(*name)).collect();
        Ok(Self { common: read(common.into())?, kind: read(fields.into())?, skip_empty: is("skipEmptyBuckets", true) })
    }

    fn translate(&self, table: &TableSpec) -> Result<Translation> {
        let scope = Scope::new(&self.common, table)?;
        match &self.kind {
            Kind::Timeseries(query) => query.translate(scope, self.skip_empty),
            Kind::TopN(query) => query.translate(scope),
            Kind::GroupBy(query) => query.translate(scope),
            Kind::Scan(query) => query.translate(scope),
            Kind::Search(query) => query.translate(scope),
            Kind::TimeBoundary(query) => Ok(query.translate(scope)),
            Kind::SegmentMetadata(query) => query.translate(scope),
            Kind::DataSourceMetadata {} => Ok(listed::newest_event(scope)),
        }
    }

    /// The whole reply.
    pub async fn answer(&self, service: &Service, query: &Query<'_>) -> std::result::Result<bytes::Bytes, ApiError> {
        let options = Options { time_zone: None, plan_cache: query.options.cache };
        let work = |snapshot: Arc<dyn Snapshot>| async move {
            let name = self.common.table()?;
            let table = snapshot.table(name).ok_or_else(|| invalid(format!("there is no table {name:?}")))?;
            let (Translation { statements, reply }, mut results, mut values) = (self.translate(&table)?, Vec::new(), 0);
            for sql in statements {
                let rows = service.engine.run(&sql, &[], options, snapshot.clone()).await?;
                values += encode::count_values(&rows);
                check_size(values)?;
                results.push(rows);
            }
            Ok((reply, results, values))
        };
        let (reply, results, values) = service.run(query, work).await?.value;
        let write = move || {
            let reply = reply(results.iter().map(table).collect::<std::result::Result<_, _>>()?)?;
            Ok(reply.to_string().into_bytes())
        };
        encode::aside_if_large(values, write).await
    }
}

fn check_sql(bytes: usize) -> Result<()> {
    let refusal = || QueryError::TooLarge("the query is too large; simplify it or split it".into());
    (bytes <= MAX_SQL_BYTES).then_some(()).ok_or_else(refusal)
}

fn check_size(values: usize) -> Result<()> {
    let refusal = || QueryError::TooLarge(format!("the result has over {MAX_VALUES} values; add a limit, or use SQL"));
    (values <= MAX_VALUES).then_some(()).ok_or_else(refusal)
}

/// The values as every other route writes them.
fn table(rows: &Rows) -> std::result::Result<Table, ApiError> {
    let mut text = vec![b'['];
    encode::rows(rows, &encode::Layout { shape: encode::Shape::Array, separator: b',', zone: None }, &mut text)?;
    encode::close(b']', &mut text);
    serde_json::from_slice(&text).map_err(|error| Code::Internal.because(error))
}

fn object(names: &[String], values: impl IntoIterator<Item = Json>) -> Json {
    names.iter().cloned().zip(values).collect::<Map<_, _>>().into()
}
