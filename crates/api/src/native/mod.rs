//! Druid's native queries. Each becomes SQL for the one planner, and its rows are then laid out as Druid's would be.
//!
//! Requests are read strictly: a type or a field that we do not know is refused by name, never skipped.

mod filter;
mod grouped;
mod listed;
mod parts;

pub use listed::druid_type;

use crate::{
    ApiError, Code, Query, Service,
    buffer::{INLINE_BYTES, ReplyBuffer, off_network_thread},
    encode,
};
use baton_broker::Answer;
use baton_sql::{Options, Rows};
use baton_types::{QueryError, Snapshot, TableSpec, ZoneRules, in_flight::Reservation};
use parts::Scope;
use serde::Deserialize;
use serde_json::{Map, Value as Json};
use std::sync::Arc;

/// The limit on a reply's values. A reply is built as a JSON tree, which is slow to allocate and to free.
const MAX_VALUES: usize = 2_000_000;
/// The memory that the reply's tree takes for each value, without names and strings. Each row costs as much as
/// `TREE_ROW_VALUES` further values.
const TREE_VALUE_BYTES: usize = 400;
const TREE_ROW_VALUES: usize = 2;
/// A name or a string is in the rows, in the tree, and in the copy that `json!` makes of the tree.
const TREE_TEXT_COPIES: usize = 3;
/// How deeply `filtered` aggregators, or `inverted` metrics, may be nested in each other. Each level copies what it
/// holds.
const MAX_WRAPPINGS: usize = 4;
/// How many copies of a request's tree there can be while it is translated.
pub const REQUEST_COPIES: usize = MAX_WRAPPINGS + 2;
/// The limit on the generated SQL. A named expression is inlined wherever it is used, so a short request could
/// otherwise expand without bound.
const MAX_SQL_BYTES: usize = 4 << 20;
/// Context flags that would change the reply's layout, each with the only value that is not refused.
const LAYOUT_FLAGS: [(&str, bool); 6] = [
    ("bySegment", false),
    ("finalize", true),
    ("grandTotal", false),
    ("resultAsArray", false),
    ("serializeDateTimeAsLong", false),
    ("sortByDimsFirst", false),
];

type Result<T> = std::result::Result<T, QueryError>;
type Table = Vec<Vec<Json>>;
type MakeReply = Box<dyn FnOnce(Vec<Table>, &mut Tree) -> Result<Json> + Send>;

/// Statements to run on one snapshot, and how to make the reply from their results.
struct Translation {
    statements: Vec<String>,
    /// The bytes of the names that each row of the reply repeats.
    name_bytes: usize,
    /// Whether the reply gets additional rows for the time buckets that have no data.
    fills_gaps: bool,
    reply: MakeReply,
}

impl Translation {
    fn new(
        statements: Vec<String>,
        name_bytes: usize,
        reply: impl FnOnce(Vec<Table>) -> Result<Json> + Send + 'static,
    ) -> Self {
        Self { statements, name_bytes, fills_gaps: false, reply: Box::new(|results, _| reply(results)) }
    }
}

fn name_bytes(names: &[String]) -> usize {
    names.iter().map(String::len).sum()
}

/// Counts the rows of a reply's tree against the broker's memory, before they are made.
struct Tree<'a> {
    out: &'a ReplyBuffer,
    name_bytes: usize,
    values: usize,
    held: Reservation,
}

impl Tree<'_> {
    fn add(&mut self, rows: usize, columns: usize, text_bytes: usize) -> Result<()> {
        self.out.check_wanted()?;
        let values = rows * (columns + TREE_ROW_VALUES);
        self.values += rows * columns;
        check_size(self.values)?;
        self.held.grow(values * TREE_VALUE_BYTES + (rows * self.name_bytes + text_bytes) * TREE_TEXT_COPIES)
    }
}

/// Refuses more than [`MAX_WRAPPINGS`] objects that each hold the next in `field`.
fn check_wrappings(outermost: &Json, field: &str) -> Result<()> {
    let depth = std::iter::successors(outermost.get(field), |inner| inner.get(field)).count();
    if depth <= MAX_WRAPPINGS { Ok(()) } else { Err(QueryError::TooLarge(format!("{field} is nested too deeply"))) }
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
    DataSourceMetadata(NoFields),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

/// A parsed native query.
pub struct Request {
    common: parts::Common,
    kind: Kind,
    skip_empty: bool,
    /// The memory reserved for the request itself.
    held: Reservation,
}

fn invalid(message: impl Into<String>) -> QueryError {
    QueryError::Invalid(message.into())
}

fn unsupported(what: impl std::fmt::Display) -> QueryError {
    QueryError::Unsupported(format!("{what} is not supported; docs/reference/compatibility.md lists what is"))
}

fn read<T: serde::de::DeserializeOwned>(value: Json) -> Result<T> {
    serde_json::from_value(value).map_err(|error| match error.to_string() {
        unknown if unknown.starts_with("unknown") => QueryError::Unsupported(unknown.replacen("variant", "type", 1)),
        other => invalid(other),
    })
}

/// Translates a native filter into a SQL condition. `column` gives the name and the type of the column for each field.
pub fn native_filter_sql(filter: Json, column: &dyn Fn(&str) -> (String, baton_types::ColumnType)) -> Result<String> {
    let term = |field: &str| {
        let (name, kind) = column(field);
        Ok(parts::Term::of_column(&name, kind))
    };
    read::<filter::Filter>(filter)?.sql(&term)
}

/// Reads a flag, which may also be written as a string. A null is `None`.
fn flag(name: &str, value: &Json) -> Result<Option<bool>> {
    let refusal = || invalid(format!("{name} must be true or false, not {value}"));
    (!value.is_null()).then(|| crate::http::lenient(value).ok_or_else(refusal)).transpose()
}

/// Removes the fields that are null or an empty list, which is how clients write those that they leave unset. An empty
/// `intervals` is kept, because it selects no time at all.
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
    /// Parses a native query. `held` must reserve [`REQUEST_COPIES`] copies of it.
    pub fn read(query: Json, held: Reservation) -> Result<Self> {
        off_network_thread(held.bytes(), || Self::read_here(query, held))
    }

    fn read_here(mut query: Json, held: Reservation) -> Result<Self> {
        drop_unset(&mut query);
        let Json::Object(mut fields) = query else { return Err(invalid("a query is a JSON object")) };
        let context = fields.remove("context").unwrap_or_default();
        let setting = |name: &str| flag(&format!("context.{name}"), &context[name]);
        for (name, usual) in LAYOUT_FLAGS {
            if setting(name)?.is_some_and(|given| given != usual) {
                return Err(unsupported(format!("context.{name}")));
            }
        }
        if !context["timestampResultField"].is_null() {
            return Err(unsupported("context.timestampResultField"));
        }
        let common: Map<_, _> = parts::Common::FIELDS.iter().filter_map(|name| fields.remove_entry(*name)).collect();
        Ok(Self {
            common: read(common.into())?,
            kind: read(fields.into())?,
            skip_empty: setting("skipEmptyBuckets")?.unwrap_or(false),
            held,
        })
    }

    fn translate(&self, table: &TableSpec, rules: ZoneRules) -> Result<Translation> {
        let mut scope = Scope::new(&self.common, table)?;
        scope.clock.grain = scope.clock.grain.map(|grain| grain.under(rules));
        let has_buckets = matches!(self.kind, Kind::Timeseries(_) | Kind::TopN(_) | Kind::GroupBy(_) | Kind::Search(_));
        // Druid's tools give a scan the granularity `none`, which leaves each time as it is.
        if !has_buckets && scope.clock.grain.as_ref().is_some_and(|grain| grain.bucket(0).length() > 1) {
            return Err(unsupported("a granularity in this type of query"));
        }
        match &self.kind {
            Kind::Timeseries(query) => query.translate(scope, self.skip_empty),
            Kind::TopN(query) => query.translate(scope),
            Kind::GroupBy(query) => query.translate(scope),
            Kind::Scan(query) => query.translate(scope),
            Kind::Search(query) => query.translate(scope),
            Kind::TimeBoundary(query) => Ok(query.translate(scope)),
            Kind::SegmentMetadata(query) => query.translate(scope),
            Kind::DataSourceMetadata(NoFields {}) => Ok(listed::newest_event(scope)),
        }
    }

    /// Runs the query. Returns the whole reply, and whether it is exact.
    pub async fn answer(
        &self,
        service: &Service,
        query: &Query<'_>,
    ) -> std::result::Result<Answer<(bytes::Bytes, bool)>, ApiError> {
        // The other query types list values or describe the table, so a sample would leave something out.
        let estimate = query.estimate && matches!(self.kind, Kind::Timeseries(_) | Kind::TopN(_) | Kind::GroupBy(_));
        let options = Options { time_zone: None, estimate, ..query.sql_options() };
        let work = |snapshot: Arc<dyn Snapshot>| async move {
            let name = self.common.table()?;
            let table = snapshot.table(&name).ok_or_else(|| invalid(format!("there is no table {name:?}")))?;
            let rules = ZoneRules::of(snapshot.format());
            let translation = off_network_thread(self.held.bytes(), || self.translate(&table, rules))?;
            let mut held = Reservation::new(translation.statements.iter().map(String::len).sum())?;
            let mut results = Vec::new();
            for sql in &translation.statements {
                let rows = service.engine.run(sql, &[], options, snapshot.clone()).await?;
                held.grow(rows.bytes())?;
                results.push(rows);
            }
            Ok((translation, results, held))
        };
        let Answer { value, missing, stale, as_of, stats } = service.run(query, work).await?;
        let (Translation { name_bytes, fills_gaps, reply, .. }, results, held) = value;
        let is_exact = results.iter().all(|rows| rows.accuracy.estimate().is_none());
        let expected = |rows: &Rows| encode::expected_bytes(rows) + rows.count() * name_bytes;
        // Even two rows can have any number of empty buckets between them, so such a reply is treated as large.
        let gap_bytes = if fills_gaps { INLINE_BYTES } else { 0 };
        let expected_bytes = results.iter().map(expected).sum::<usize>() + gap_bytes;
        let write = move |out: &mut ReplyBuffer| {
            let mut tree = Tree { out, name_bytes, values: 0, held };
            for rows in &results {
                tree.add(rows.count(), rows.schema.fields().len(), rows.bytes())?;
            }
            let reply = reply(results.iter().map(table).collect::<std::result::Result<_, _>>()?, &mut tree)?;
            let _held = tree.held;
            serde_json::to_writer(&mut *out, &reply)
                .map_err(|error| out.check().err().unwrap_or_else(|| Code::Overloaded.because(error)))
        };
        let body = baton_types::cpu_usage::charged_to(query.by.account(), encode::write_reply(expected_bytes, write));
        Ok(Answer { value: (body.await?, is_exact), missing, stale, as_of, stats })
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

/// Converts rows to JSON values, written as every other route writes them.
fn table(rows: &Rows) -> std::result::Result<Table, ApiError> {
    let mut text = ReplyBuffer::default();
    text.push(b'[');
    encode::rows(rows, &encode::Layout { shape: encode::Shape::Array, separator: b',', zone: None }, &mut text)?;
    encode::close(b']', &mut text);
    serde_json::from_slice(&text).map_err(|error| Code::Internal.because(error))
}

fn object(names: &[String], values: impl IntoIterator<Item = Json>) -> Json {
    names.iter().cloned().zip(values).collect::<Map<_, _>>().into()
}
