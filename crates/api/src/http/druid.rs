//! Druid's endpoints. Its clients cannot show that an answer is partial, so here missing data is always an error.

use super::{
    guard::QueryCaller,
    message::{self, MAX_JSON_BYTES},
    sql, statements,
};
use crate::{
    ApiError, Code, Query,
    buffer::ReplyBuffer,
    encode::{self, Layout, Shape},
    native,
};
use axum::{
    body::Body,
    http::{HeaderName, HeaderValue},
    response::Response,
};
use baton_broker::{Answer, Stale};
use baton_sql::{Parameter, Rows, parse_zone};
use baton_types::{ColumnType, Value, Zone};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::{borrow::Cow, time::Duration};

/// The release of Druid whose behaviour these routes follow. Clients choose features by it.
const DRUID_VERSION: &str = "33.0.0";
const QUERY_ID: HeaderName = HeaderName::from_static("x-druid-sql-query-id");
const NATIVE_QUERY_ID: HeaderName = HeaderName::from_static("x-druid-query-id");
/// The header that says whether an answer is exact, since Druid's reply bodies have no place for that.
const EXACT: HeaderName = HeaderName::from_static("x-baton-exact");
/// The header that has the list `stale` of `/v1/sql`, unless that is empty.
const STALE: HeaderName = HeaderName::from_static("x-baton-stale");
/// The same for the list `rolled_up`.
const ROLLED_UP: HeaderName = HeaderName::from_static("x-baton-rolled-up");
const HEADER_INCLUDED: HeaderName = HeaderName::from_static("x-druid-sql-header-included");

/// The body of a Druid SQL request. Unknown fields are ignored, as in Druid, because some clients send them.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Request<'a> {
    #[serde(borrow)]
    query: Cow<'a, str>,
    #[serde(borrow)]
    result_format: Option<Text<'a>>,
    header: Option<bool>,
    types_header: Option<bool>,
    sql_types_header: Option<bool>,
    parameters: Option<Vec<Option<Typed>>>,
    context: Option<Context>,
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
struct Typed {
    #[serde(rename = "type")]
    kind: String,
    #[serde(default)]
    value: Json,
}

/// A query's `context`. Numbers and booleans are kept as JSON values, because Druid also accepts them as strings.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Context {
    use_cache: Option<Json>,
    use_summaries: Option<Json>,
    timeout: Option<Json>,
    #[serde(alias = "max_lag_ms")]
    max_lag_ms: Option<Json>,
    // This switch is explained at `allow_stale` in crates/broker/src/lib.rs.
    #[serde(alias = "allow_stale")]
    allow_stale: Option<Json>,
    // This switch is explained at `estimate` in crates/sql/src/lib.rs.
    estimate: Option<Json>,
    #[serde(alias = "estimate_rows")]
    estimate_rows: Option<Json>,
    // This switch is explained at `counts_approximately` in crates/sql/src/lib.rs.
    use_approximate_count_distinct: Option<Json>,
    sql_stringify_arrays: Option<Json>,
    sql_time_zone: Option<String>,
    sql_outer_limit: Option<Json>,
    sql_current_timestamp: Option<Json>,
    #[serde(alias = "queryId")]
    sql_query_id: Option<String>,
}

impl Context {
    pub fn apply<'a>(&'a self, query: &mut Query<'a>) -> Result<(), ApiError> {
        if self.sql_current_timestamp.is_some() {
            return Err(
                Code::Unsupported.because("context.sqlCurrentTimestamp is not supported; write the time in the query")
            );
        }
        query.options.cache = setting("useCache", &self.use_cache)?.unwrap_or(true);
        query.options.summaries = setting("useSummaries", &self.use_summaries)?.unwrap_or(true);
        query.set_timeout(match setting("timeout", &self.timeout)? {
            Some(0) => Some(Duration::MAX),
            given => given.map(Duration::from_millis),
        });
        query.options.max_lag = setting("maxLagMs", &self.max_lag_ms)?.map(Duration::from_millis);
        query.options.allow_stale = setting("allowStale", &self.allow_stale)?.unwrap_or(false);
        query.estimate = setting("estimate", &self.estimate)?.unwrap_or(false);
        query.estimate_rows = setting("estimateRows", &self.estimate_rows)?;
        query.time_zone = self.sql_time_zone.as_deref().map(parse_zone).transpose()?.flatten();
        query.label = self.sql_query_id.as_deref();
        Ok(())
    }
}

/// Reads a value that may also be written as a string, in any case.
pub(crate) fn lenient<T: serde::de::DeserializeOwned>(value: &Json) -> Option<T> {
    T::deserialize(value).ok().or_else(|| serde_json::from_str(&value.as_str()?.to_lowercase()).ok())
}

fn setting<T: serde::de::DeserializeOwned>(name: &str, value: &Option<Json>) -> Result<Option<T>, ApiError> {
    let refusal = |value| Code::BadRequest.because(format!("context.{name} cannot be {value}"));
    value.as_ref().map(|value| lenient(value).ok_or_else(|| refusal(value))).transpose()
}

fn parameter(i: usize, typed: &Option<Typed>, zone: Option<Zone>) -> Result<Parameter, ApiError> {
    let Some(Typed { kind, value }) = typed else { return Ok(Parameter::Value(Value::Null)) };
    let text = || value.as_str().map_or_else(|| value.to_string(), Into::into);
    let plain = |value: Option<Value>| value.map(Parameter::Value);
    let (own_kind, parameter) = match kind.to_uppercase().as_str() {
        "CHAR" | "VARCHAR" => (ColumnType::String, plain(Some(Value::String(text())))),
        "TINYINT" | "SMALLINT" | "INTEGER" | "BIGINT" => (ColumnType::Long, plain(lenient(value).map(Value::Long))),
        "FLOAT" | "REAL" | "DOUBLE" => (ColumnType::Double, plain(lenient(value).map(Value::Double))),
        "DECIMAL" => (ColumnType::Double, Parameter::decimal(text().trim())),
        "BOOLEAN" => (ColumnType::Boolean, plain(lenient(value).map(Value::Boolean))),
        // A date that is a number counts days since 1970.
        "DATE" if let Some(days) = value.as_i64() => {
            let day = days.checked_mul(baton_types::time::DAY).and_then(chrono::DateTime::from_timestamp_millis);
            (ColumnType::Timestamp, day.and_then(|day| Parameter::time(&day.date_naive().to_string(), zone)))
        }
        "TIMESTAMP" | "DATE" => {
            let written = || Parameter::time(value.as_str()?, zone);
            (ColumnType::Timestamp, value.as_i64().map(Parameter::Timestamp).or_else(written))
        }
        "ARRAY" | "OTHER" => return sql::parameter(value),
        _ if value.is_null() => return Ok(Parameter::Value(Value::Null)),
        _ => return Err(Code::Unsupported.because(format!("parameters[{i}]: the type {kind} is not supported"))),
    };
    if value.is_null() {
        return Ok(Parameter::null(own_kind));
    }
    parameter.ok_or_else(|| Code::BadRequest.because(format!("parameters[{i}]: {value} is not a {kind}")))
}

#[derive(Clone, Copy)]
struct Format {
    shape: Shape,
    /// Whether each row is on a line of its own, with an empty line at the end.
    lines: bool,
    header: bool,
    types: bool,
    sql_types: bool,
    /// Whether arrays are written as strings that hold their JSON. JSON values always are.
    stringifies_arrays: bool,
}

impl Format {
    fn of(request: &Request) -> Result<Self, ApiError> {
        let formats = [
            ("array", Shape::Array, false),
            ("object", Shape::Object, false),
            ("arrayLines", Shape::Array, true),
            ("objectLines", Shape::Object, true),
            ("csv", Shape::CsvWithEndMark, true),
        ];
        let name = request.result_format.as_ref().map_or("object", |name| &name.0);
        let (_, shape, lines) = formats.into_iter().find(|it| it.0.eq_ignore_ascii_case(name)).ok_or_else(|| {
            Code::BadRequest.because(format!("resultFormat: use one of {}", formats.map(|it| it.0).join(", ")))
        })?;
        let [header, types, sql_types] =
            [request.header, request.types_header, request.sql_types_header].map(Option::unwrap_or_default);
        if !header && (types || sql_types) {
            return Err(Code::BadRequest.because("typesHeader and sqlTypesHeader need header: true"));
        }
        let stringifies = request.context.as_ref().map_or(&None, |context| &context.sql_stringify_arrays);
        let stringifies_arrays = setting("sqlStringifyArrays", stringifies)?.unwrap_or(true);
        Ok(Self { shape, lines, header, types, sql_types, stringifies_arrays })
    }

    fn content_type(self) -> &'static str {
        match (self.shape, self.lines) {
            (Shape::CsvWithEndMark, _) => "text/csv; charset=utf-8",
            (_, true) => "text/plain; charset=utf-8",
            (_, false) => "application/json",
        }
    }

    fn write(self, rows: &Rows, zone: Option<Zone>, out: &mut ReplyBuffer) -> Result<(), ApiError> {
        let layout = Layout { shape: self.shape, separator: if self.lines { b'\n' } else { b',' }, zone };
        out.extend((!self.lines).then_some(b'['));
        if self.header {
            self.write_header(rows, layout.separator, out);
        }
        let is_stringified = |kind: ColumnType| kind == ColumnType::Json || kind.is_nested() && self.stringifies_arrays;
        encode::rows_with_strings(rows, &layout, is_stringified, out)?;
        if !self.lines {
            encode::close(b']', out);
        }
        out.push(b'\n');
        Ok(())
    }

    fn write_header(self, rows: &Rows, separator: u8, out: &mut Vec<u8>) {
        let column = |field: &arrow_schema::FieldRef| {
            let kind = ColumnType::of_field(field);
            let sql_type = match kind {
                ColumnType::Json => "OTHER",
                _ if kind.is_nested() => "ARRAY",
                _ => kind.sql_name(),
            };
            [crate::native::druid_type(kind), sql_type]
        };
        let types = [(self.types, "type"), (self.sql_types, "sqlType")].into_iter().enumerate();
        let types = || types.clone().filter(|(_, (wanted, _))| *wanted).map(|(i, (_, key))| (i, key));
        let fields = rows.schema.fields();
        if self.shape == Shape::Object {
            out.push(b'{');
            for (field, name) in fields.iter().zip(encode::object_keys(rows)) {
                let about: Json = types().map(|(i, key)| (key, column(field)[i])).collect();
                encode::json_string(&name, out);
                encode::formatted(
                    format_args!(":{},", if self.types || self.sql_types { about } else { Json::Null }),
                    out,
                );
            }
            encode::close(b'}', out);
            return out.push(separator);
        }
        for line in [None].into_iter().chain(types().map(Some)) {
            out.extend((self.shape == Shape::Array).then_some(b'['));
            for (n, field) in fields.iter().enumerate() {
                out.extend((n > 0).then_some(b','));
                let text = line.map_or(field.name().as_str(), |(i, _)| column(field)[i]);
                if self.shape.is_csv() { encode::csv_string(text, out) } else { encode::json_string(text, out) }
            }
            out.extend((self.shape == Shape::Array).then_some(b']'));
            out.push(separator);
        }
    }
}

pub async fn query(asker: Result<QueryCaller, ApiError>, http: axum::extract::Request) -> Response {
    answer(asker, http).await.unwrap_or_else(failure)
}

async fn answer(asker: Result<QueryCaller, ApiError>, http: axum::extract::Request) -> Result<Response, ApiError> {
    let (parts, body) = http.into_parts();
    let QueryCaller { service, credential } = asker?;
    let body = message::read(body, MAX_JSON_BYTES).await?;
    let (request, _held) = message::parse::<Request>(&body, sql::QUERY_COPIES)?;
    let (format, mut query) = (Format::of(&request)?, Query::new(&credential, &request.query));
    query.dialect = baton_sql::Dialect::DRUID;
    if let Some(context) = &request.context {
        context.apply(&mut query)?;
        query.row_limit = setting("sqlOuterLimit", &context.sql_outer_limit)?;
        query.dialect.counts_approximately =
            setting("useApproximateCountDistinct", &context.use_approximate_count_distinct)?.unwrap_or(false);
    }
    let zone = service.by_present_rules(query.time_zone);
    let parameters = request.parameters.iter().flatten().enumerate();
    let parameters = parameters.map(|(i, typed)| parameter(i, typed, zone)).collect::<Result<Vec<_>, _>>()?;
    let Answer { value: rows, stale, as_of, .. } =
        statements::answer(&service, (parts, &body), &query, &parameters).await?;
    let is_exact = rows.accuracy.estimate().is_none();
    let body = encode::reply(rows, move |rows, out| format.write(rows, zone, out));
    let body = baton_types::cpu_usage::charged_to(credential.account(), body).await?;

    let mut response = with_headers(
        message::respond(format.content_type(), body),
        QUERY_ID,
        &query,
        is_exact,
        (&stale, &as_of.at_grain),
    );
    if format.header {
        response.headers_mut().insert(HEADER_INCLUDED, HeaderValue::from_static("yes"));
    }
    Ok(response)
}

pub async fn native(asker: Result<QueryCaller, ApiError>, body: Body) -> Response {
    let answer = async {
        let QueryCaller { service, credential } = asker?;
        let body = message::read(body, MAX_JSON_BYTES).await?;
        let (request, held) = message::parse::<Json>(&body, native::REQUEST_COPIES)?;
        let text = String::from_utf8_lossy(&body);
        let context = Option::<Context>::deserialize(&request["context"]).map_err(|it| Code::BadRequest.because(it))?;
        let (context, mut query) = (context.unwrap_or_default(), Query::new(&credential, &text));
        context.apply(&mut query)?;
        let Answer { value: (body, is_exact), stale, as_of, .. } =
            native::Request::read(request, held)?.answer(&service, &query).await?;
        Ok(with_headers(
            message::respond("application/json", body),
            NATIVE_QUERY_ID,
            &query,
            is_exact,
            (&stale, &as_of.at_grain),
        ))
    };
    answer.await.unwrap_or_else(failure)
}

fn with_headers(
    mut response: Response,
    id_header: HeaderName,
    query: &Query,
    is_exact: bool,
    (stale, at_grain): (&[Stale], &[baton_broker::AtGrain]),
) -> Response {
    if !at_grain.is_empty() {
        let list = HeaderValue::try_from(message::rolled_up(at_grain).to_string());
        response.headers_mut().insert(ROLLED_UP, list.expect("tables' names and times are plain text"));
    }
    if !stale.is_empty() {
        let list = HeaderValue::try_from(message::stale(stale).to_string());
        response.headers_mut().insert(STALE, list.expect("tables' names and the reasons are plain text"));
    }
    response.headers_mut().insert(EXACT, HeaderValue::from_static(if is_exact { "true" } else { "false" }));
    let label = query.label.and_then(|label| HeaderValue::from_str(label).ok());
    response.headers_mut().insert(id_header, label.unwrap_or_else(|| query.options.id.0.into()));
    response
}

/// Builds an error response in Druid's shape. Clients match these exact words to decide whether to retry.
pub fn failure(error: ApiError) -> Response {
    let (words, class, category) = match error.code {
        Code::Syntax => ("SQL parse failed", "sql.SqlPlanningException", "INVALID_INPUT"),
        Code::InvalidQuery => ("Plan validation failed", "sql.SqlPlanningException", "INVALID_INPUT"),
        Code::Unsupported => ("Unsupported operation", "query.QueryUnsupportedException", "UNSUPPORTED"),
        Code::TooLarge | Code::NotEstimable => {
            ("Resource limit exceeded", "query.ResourceLimitExceededException", "INVALID_INPUT")
        }
        Code::Cancelled => ("Query cancelled", "query.QueryInterruptedException", "CANCELED"),
        Code::Overloaded => ("Query capacity exceeded", "query.QueryCapacityExceededException", "CAPACITY_EXCEEDED"),
        Code::Deadline => ("Query timeout", "query.QueryTimeoutException", "TIMEOUT"),
        Code::Unauthenticated | Code::Forbidden => ("Unauthorized request", "query.QueryException", "FORBIDDEN"),
        Code::MissingData | Code::Stale | Code::Unavailable => {
            ("Data unavailable", "query.QueryException", "RUNTIME_FAILURE")
        }
        Code::BadRequest | Code::RowsGone => ("Unknown exception", "query.BadQueryException", "INVALID_INPUT"),
        _ => ("Unknown exception", "query.QueryException", "UNCATEGORIZED"),
    };
    let (class, unsupported) = (format!("org.apache.druid.{class}"), error.code == Code::Unsupported);
    let fields =
        json!({"error": words, "errorMessage": error.message, "errorClass": class, "category": category, "host": null});
    let mut response = error.respond_with(fields);
    if unsupported {
        *response.status_mut() = axum::http::StatusCode::NOT_IMPLEMENTED;
    }
    response
}

pub async fn status(_: QueryCaller) -> axum::Json<Json> {
    json!({"version": DRUID_VERSION, "modules": [], "baton": env!("CARGO_PKG_VERSION")}).into()
}
