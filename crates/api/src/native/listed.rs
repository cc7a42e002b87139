//! Translates the native queries that list rows, values, times or columns: `scan`, `search`, `timeBoundary`,
//! `dataSourceMetadata` and `segmentMetadata`.

use super::{
    Result, Table, Translation, check_sql, filter,
    grouped::{by_bucket, limit},
    invalid, name_bytes, object,
    parts::{Scope, name, text},
    unsupported,
};
use baton_types::{ColumnType, TIME, TableSpec, time};
use serde::Deserialize;
use serde_json::{Map, Value as Json, json};

/// The name of an array's element in a search. Its space keeps it apart from the names of tables.
const ELEMENT: &str = "\"searched element\"";

pub fn druid_type(kind: ColumnType) -> &'static str {
    match kind {
        ColumnType::String => "STRING",
        ColumnType::Double => "DOUBLE",
        ColumnType::Long | ColumnType::Boolean | ColumnType::Timestamp | ColumnType::Date => "LONG",
        ColumnType::StringArray => "ARRAY<STRING>",
        ColumnType::LongArray | ColumnType::BooleanArray => "ARRAY<LONG>",
        ColumnType::DoubleArray => "ARRAY<DOUBLE>",
        ColumnType::Json => "COMPLEX<json>",
        ColumnType::Theta => "COMPLEX<thetaSketch>",
        ColumnType::Hll => "COMPLEX<HLLSketch>",
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Scan {
    columns: Option<Vec<String>>,
    result_format: Option<Format>,
    limit: Option<u64>,
    offset: Option<u64>,
    order: Option<String>,
    #[serde(default)]
    legacy: bool,
    /// Accepted and ignored. The reply always has one batch, since some clients read only the first.
    #[serde(rename = "batchSize")]
    _batch_size: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
enum Format {
    List,
    CompactedList,
}

impl Scan {
    pub fn translate(&self, scope: Scope) -> Result<Translation> {
        let all = || scope.table.0.columns.queryable().map(|column| column.name.clone()).collect();
        let names: Vec<String> = self.columns.clone().unwrap_or_else(all);
        if names.len() > TableSpec::MAX_COLUMNS {
            return Err(invalid(format!("a result has at most {} columns", TableSpec::MAX_COLUMNS)));
        }
        let terms = names.iter().map(|name| scope.table.column(name)).collect::<Result<Vec<_>>>()?;
        let order = match self.order.as_deref().unwrap_or("none").to_lowercase().as_str() {
            _ if self.legacy => return Err(unsupported("a legacy scan")),
            "none" => "",
            "ascending" => "ORDER BY __time",
            "descending" => "ORDER BY __time DESC",
            other => return Err(unsupported(format!("the order {other}"))),
        };
        let columns = terms.iter().map(|term| term.sql.as_str()).collect::<Vec<_>>().join(", ");
        let limit = limit(self.limit.filter(|rows| (1..i64::MAX as u64).contains(rows)), self.offset);
        let statements = vec![format!("SELECT {columns} {} {order} {limit}", scope.rows)];
        let signature =
            names.iter().zip(&terms).map(|(name, term)| json!({"name": name, "type": druid_type(term.kind)}));
        let (signature, compact) = (signature.collect::<Json>(), self.result_format == Some(Format::CompactedList));
        let name_bytes = name_bytes(&names);
        let reply = move |mut results: Vec<Table>| {
            let event = |row: Vec<Json>| if compact { row.into() } else { object(&names, row) };
            let events: Vec<_> = results.remove(0).into_iter().map(event).collect();
            let batch = (!events.is_empty())
                .then(|| json!({"segmentId": null, "columns": names, "events": events, "rowSignature": signature}));
            Ok(batch.into_iter().collect())
        };
        Ok(Translation::new(statements, name_bytes, reply))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Search {
    search_dimensions: Option<Vec<Json>>,
    query: Option<filter::Search>,
    limit: Option<std::num::NonZeroU32>,
    #[serde(rename = "sort")]
    _sort: Option<Sort>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", deny_unknown_fields)]
enum Sort {
    Lexicographic {},
}

impl Search {
    pub fn translate(&self, scope: Scope) -> Result<Translation> {
        let all = scope.table.0.columns.queryable().filter(|it| it.name != TIME && it.kind != ColumnType::Json);
        let dimensions: Vec<Json> =
            self.search_dimensions.clone().unwrap_or_else(|| all.map(|it| it.name.clone().into()).collect());
        if dimensions.is_empty() {
            return Ok(Translation::new(Vec::new(), 0, |_| Ok(json!([]))));
        }
        let (max_items, floor) = (self.limit.map_or(1_000, |it| it.get() as usize), scope.floor.as_ref());
        let (bucket, by_bucket_first) = floor.map_or((String::new(), ""), |floor| (format!("{floor} AS t, "), "t, "));
        let mut bytes = 0;
        let one = |dimension: &Json| {
            let column = dimension.as_str().and_then(|it| scope.table.0.columns.find(it));
            let (label, value, rows) = match column.filter(|it| it.kind.element().is_some()) {
                // An array's elements are searched, like the values of a multi-value string in Druid.
                Some(array) => {
                    let elements = format!("CROSS JOIN UNNEST({}) AS {ELEMENT}({ELEMENT})", name(&array.name));
                    (array.name.clone(), format!("CAST({ELEMENT} AS VARCHAR)"), scope.rows_joined(&elements))
                }
                None => {
                    let (label, term) = scope.table.dimension(dimension)?;
                    (label, term.scalar()?.to(ColumnType::String).sql, scope.rows.clone())
                }
            };
            let name = text(&label);
            let matches = self.query.as_ref().map_or("true".into(), |query| query.sql(&value));
            bytes += rows.len() + matches.len();
            check_sql(bytes)?;
            let groups = floor.map_or(String::new(), |floor| format!("{floor}, ")) + &value;
            Ok(format!("SELECT {bucket}{name} AS d, {value} AS v, COUNT(*) {rows} AND {matches} GROUP BY {groups}"))
        };
        let each = dimensions.iter().map(one).collect::<Result<Vec<_>>>()?.join(" UNION ALL ");
        let limit = limit(floor.is_none().then_some(max_items as u64), None);
        let statements = vec![format!("{each} ORDER BY {by_bucket_first}v, d {limit}")];
        let (names, clock) = (["dimension", "value", "count"].map(String::from), scope.clock);
        let reply = move |mut results: Vec<Table>| {
            Ok(by_bucket(&clock, results.remove(0), max_items, |row| object(&names, row)))
        };
        Ok(Translation::new(statements, 0, reply))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeBoundary {
    bound: Option<Bound>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
enum Bound {
    MinTime,
    MaxTime,
}

/// The statement that finds the earliest or the latest time. A scan for one row reads only the oldest or the newest
/// segments, where `MIN` and `MAX` would visit them all.
fn edge(scope: &Scope, bound: Bound) -> String {
    // Rolled-up rows have a time then, but only an aggregate can read it.
    if scope.table.0.keep.grain.is_some() {
        let extreme = if bound == Bound::MinTime { "MIN" } else { "MAX" };
        return format!("SELECT {extreme}(__time) {} HAVING COUNT(*) > 0", scope.rows);
    }
    format!(
        "SELECT __time {} ORDER BY __time {} LIMIT 1",
        scope.rows,
        if bound == Bound::MinTime { "ASC" } else { "DESC" }
    )
}

fn edges(scope: &Scope, wanted: Vec<(Bound, &str)>) -> Translation {
    let statements = wanted.iter().map(|(bound, _)| edge(scope, *bound)).collect();
    let names: Vec<String> = wanted.into_iter().map(|(_, name)| name.into()).collect();
    let reply = move |results: Vec<Table>| {
        let times: Vec<Json> = results.into_iter().flatten().flatten().collect();
        Ok(times
            .first()
            .map(|first| json!({"timestamp": first, "result": object(&names, times.clone())}))
            .into_iter()
            .collect())
    };
    Translation::new(statements, 0, reply)
}

impl TimeBoundary {
    pub fn translate(&self, scope: Scope) -> Translation {
        let both = [(Bound::MinTime, "minTime"), (Bound::MaxTime, "maxTime")];
        edges(&scope, both.into_iter().filter(|(it, _)| self.bound.is_none_or(|bound| bound == *it)).collect())
    }
}

pub fn newest_event(scope: Scope) -> Translation {
    edges(&scope, vec![(Bound::MaxTime, "maxIngestedEventTime")])
}

/// A `segmentMetadata` query. Our segments do not correspond to Druid's, so the answer is always one merged entry.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct SegmentMetadata {
    to_include: Option<Include>,
    analysis_types: Option<Vec<String>>,
    #[serde(rename = "merge")]
    _merge: Option<Json>,
    #[serde(rename = "lenientAggregatorMerge", alias = "aggregatorMergeStrategy")]
    _strategy: Option<Json>,
    #[serde(rename = "usingDefaultInterval")]
    _default_interval: Option<bool>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", deny_unknown_fields)]
enum Include {
    All {},
    None {},
    List { columns: Vec<String> },
}

impl SegmentMetadata {
    pub fn translate(&self, scope: Scope) -> Result<Translation> {
        let asked: Vec<_> = self.analysis_types.iter().flatten().map(|it| it.to_lowercase()).collect();
        let known = ["cardinality", "minmax", "interval", "aggregators", "querygranularity", "rollup", "timestampspec"];
        if let Some(other) = asked.iter().find(|it| !known.contains(&it.as_str())) {
            return Err(unsupported(format!("the analysis type {other}")));
        }
        let [cardinality, extremes] = ["cardinality", "minmax"].map(|analysis| asked.iter().any(|it| it == analysis));
        let included = |name: &String| match &self.to_include {
            Some(Include::List { columns }) => columns.contains(name),
            other => !matches!(other, Some(Include::None {})),
        };
        let columns: Vec<_> =
            scope.table.0.columns.queryable().filter(|it| included(&it.name)).map(|it| it.column()).collect();
        let analyses = [
            ("cardinality", "APPROX_COUNT_DISTINCT", cardinality),
            ("minValue", "MIN", extremes),
            ("maxValue", "MAX", extremes),
        ];
        let mut calls = vec!["COUNT(*)".to_owned()];
        for column in columns.iter().filter(|column| column.kind == ColumnType::String) {
            calls.extend(
                analyses.iter().filter(|it| it.2).map(|(_, function, _)| format!("{function}({})", name(&column.name))),
            );
        }
        let statements = vec![
            format!("SELECT {} {}", calls.join(", "), scope.rows),
            edge(&scope, Bound::MinTime),
            edge(&scope, Bound::MaxTime),
        ];
        let table = scope.table.0.name.clone();
        let reply = move |results: Vec<Table>| {
            let mut values = results.into_iter().flatten().flatten();
            let (rows, mut described) = (values.next(), Map::new());
            for column in columns {
                let kind = druid_type(column.kind);
                let family = match column.kind {
                    ColumnType::Json => "json",
                    array if array.is_nested() => "ARRAY",
                    _ => kind,
                };
                let mut about = json!({"typeSignature": kind, "type": family, "hasMultipleValues": false, "hasNulls": column.name != TIME, "size": 0, "errorMessage": null});
                for (field, _, wanted) in analyses {
                    about[field] =
                        if wanted && column.kind == ColumnType::String { values.next().into() } else { Json::Null };
                }
                described.insert(column.name, about);
            }
            let times: Vec<_> = values.filter_map(|it| time::parse(it.as_str()?)).collect();
            let [first, last] = times[..] else { return Ok(json!([])) };
            Ok(json!([{
                "id": table, "intervals": [baton_types::Interval::new(first, last + 1).to_string()], "columns": described,
                "size": 0, "numRows": rows, "aggregators": {}, "timestampSpec": null, "queryGranularity": {"type": "none"},
                "rollup": false,
            }]))
        };
        Ok(Translation::new(statements, 0, reply))
    }
}
