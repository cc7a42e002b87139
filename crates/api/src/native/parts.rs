//! Translates the building blocks of native queries: the table, intervals, the granularity, dimensions and aggregators.

use super::{Result, check_sql, check_wrappings, filter::Filter, invalid, read, unsupported};
use baton_types::{ColumnType, Grain, Interval, Intervals, Millis, TIME, TableSpec, Value, Zone};
use chrono::SecondsFormat;
use serde::Deserialize;
use serde_json::Value as Json;

/// Quotes a SQL identifier.
pub fn name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Quotes a SQL string literal.
pub fn text(text: &str) -> String {
    Value::String(text.into()).to_string()
}

pub fn time(millis: Millis) -> String {
    format!("MILLIS_TO_TIMESTAMP({millis})")
}

/// Parses a specification that may be abbreviated to a bare string. The string then stands for `field` in an object
/// whose type is `kind`, which is also the default type.
pub fn spelled_out<T: serde::de::DeserializeOwned>(value: &Json, kind: &str, field: &str) -> Result<T> {
    let mut whole = if value.is_object() { value.clone() } else { serde_json::json!({field: value}) };
    if whole.get("type").is_none() {
        whole["type"] = kind.into();
    }
    read(whole)
}

/// The fields that every type of query may have.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Common {
    data_source: Json,
    intervals: Option<Json>,
    granularity: Option<Json>,
    filter: Option<Filter>,
}

impl Common {
    pub const FIELDS: [&str; 4] = ["dataSource", "intervals", "granularity", "filter"];

    pub fn table(&self) -> Result<String> {
        spelled_out(&self.data_source, "table", "name").map(|DataSource::Table { name }| name)
    }
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", deny_unknown_fields)]
enum DataSource {
    Table { name: String },
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", deny_unknown_fields)]
enum IntervalList {
    /// Druid's request logs have the second name for intervals that were given as a plain list.
    #[serde(alias = "LegacySegmentSpec")]
    Intervals { intervals: Json },
}

/// A name that is written as a string, or as an object that has nothing but its `type`.
pub fn type_name(given: &Json) -> Result<String> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Named {
        #[serde(rename = "type")]
        name: String,
    }
    given.as_str().map_or_else(|| read(given.clone()).map(|Named { name }| name), |name| Ok(name.into()))
}

pub fn intervals(given: &Json) -> Result<Intervals> {
    let IntervalList::Intervals { intervals: given } = &spelled_out(given, "intervals", "intervals")?;
    let list = given.as_array().map_or(std::slice::from_ref(given), Vec::as_slice);
    let one =
        |it: &Json| baton_sql::parse_interval(it.as_str().ok_or_else(|| invalid(format!("{it} is no interval")))?);
    list.iter().map(one).collect()
}

pub fn within(value: &str, intervals: &Intervals) -> String {
    let one = |it: Interval| format!("{value} >= {} AND {value} < {}", time(it.from), time(it.to));
    joined(intervals.iter().map(one).collect(), "OR")
}

/// Joins conditions by `with`, which is `AND` or `OR`. No conditions give `true` for `AND`, and `false` for `OR`.
pub fn joined(conditions: Vec<String>, with: &str) -> String {
    match conditions.is_empty() {
        true => (with == "AND").to_string(),
        false => format!("({})", conditions.join(&format!(" {with} "))),
    }
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase", deny_unknown_fields)]
enum Granularity {
    Period { period: String, time_zone: Option<String>, origin: Option<Json> },
    Duration { duration: Json, origin: Option<Json> },
}

const GRANULARITIES: &str = "none=PT0.001S second=PT1S minute=PT1M five_minute=PT5M ten_minute=PT10M \
    fifteen_minute=PT15M thirty_minute=PT30M hour=PT1H six_hour=PT6H eight_hour=PT8H day=P1D week=P1W month=P1M \
    quarter=P3M year=P1Y";

/// Translates a granularity into the SQL for a row's bucket, and its grain. The granularity `all` gives `None`.
fn buckets(given: &Json) -> Result<Option<(String, Grain)>> {
    let word = given.as_str().or(given["type"].as_str()).unwrap_or_default().to_lowercase();
    let simple = GRANULARITIES.split(' ').find_map(|it| it.strip_prefix(&word)?.strip_prefix('='));
    let (period, zone, origin) = match simple {
        _ if word == "all" => return type_name(given).map(|_| None),
        Some(period) => type_name(given).map(|_| (period.to_owned(), None, None))?,
        None if given.is_string() => return Err(unsupported(format!("the granularity {given}"))),
        None => match read(given.clone())? {
            Granularity::Period { period, time_zone, origin } => (period, time_zone, origin),
            Granularity::Duration { duration, origin } => {
                let millis = duration.as_f64().or_else(|| duration.as_str()?.parse().ok()).unwrap_or_default();
                (format!("PT{}S", millis / 1e3), None, origin)
            }
        },
    };
    let zone = zone.as_deref().map_or(Ok(None), baton_sql::parse_zone)?;
    let instant = |it: &Json| it.as_i64().or_else(|| baton_sql::parse_time(it.as_str()?, None));
    let origin =
        origin.map(|it| instant(&it).ok_or_else(|| invalid(format!("the origin {it} is no time")))).transpose()?;
    let (start, place) = (origin.map_or("NULL".into(), time), text(zone.unwrap_or(Zone::UTC).name()));
    let floor = format!("TIME_FLOOR(__time, {}, {start}, {place})", text(&period));
    Ok(Some((floor, baton_sql::parse_grain(&period, origin, zone)?)))
}

/// The fields that all query types share, translated to SQL.
pub struct Scope<'a> {
    pub table: Columns<'a>,
    /// `FROM ... WHERE ...`
    pub rows: String,
    /// The SQL for the start of a row's bucket, or `None` for the granularity `all`.
    pub floor: Option<String>,
    pub clock: Clock,
}

/// Computes and formats the timestamps of a reply's buckets.
#[derive(Clone)]
pub struct Clock {
    pub grain: Option<Grain>,
    pub intervals: Intervals,
}

impl Clock {
    /// Returns the `timestamp` of a row's bucket. If the query has a granularity, the row's first column is the
    /// bucket's start, and is removed.
    pub fn stamp(&self, row: &mut Vec<Json>) -> (Millis, Json) {
        let floor = self.grain.as_ref().map(|_| row.remove(0));
        let at = floor.and_then(|it| baton_types::time::parse(it.as_str()?)).unwrap_or(self.intervals.hull().from);
        (at, self.show(at))
    }

    pub fn show(&self, at: Millis) -> Json {
        let zone = self.grain.as_ref().and_then(|grain| grain.zone).unwrap_or(Zone::UTC);
        zone.local(at).unwrap_or_default().to_rfc3339_opts(SecondsFormat::Millis, true).into()
    }
}

impl<'a> Scope<'a> {
    pub fn new(common: &Common, spec: &'a TableSpec) -> Result<Self> {
        let (table, intervals) = (Columns(spec), common.intervals.as_ref().map_or(Ok(Intervals::all()), intervals)?);
        let filter =
            common.filter.as_ref().map_or(Ok("true".into()), |filter| filter.sql(&|name| table.column(name)))?;
        let rows = format!("FROM {} WHERE {} AND {filter}", name(&spec.name), within("__time", &intervals));
        let (floor, grain) = common.granularity.as_ref().map(buckets).transpose()?.flatten().unzip();
        Ok(Self { table, rows, floor, clock: Clock { grain, intervals } })
    }

    /// [`Self::rows`], with a join after the table.
    pub fn rows_joined(&self, join: &str) -> String {
        self.rows.replacen(" WHERE ", &format!(" {join} WHERE "), 1)
    }
}

/// SQL for a value, and its type. Times count as longs.
#[derive(Clone)]
pub struct Term {
    pub sql: String,
    pub kind: ColumnType,
    /// Set if it is the milliseconds of a column of times or dates.
    pub times: Option<Times>,
    /// If it is the estimate of a theta sketch or an HLL, the SQL of that sketch.
    sketch: Option<String>,
}

#[derive(Clone)]
pub struct Times {
    /// The SQL for the column.
    column: String,
    is_date: bool,
    /// The pattern of a value as a string. `__time` has none, since Druid writes it as milliseconds.
    pub pattern: Option<&'static str>,
}

impl Term {
    pub fn of_column(column: &str, kind: ColumnType) -> Self {
        if !matches!(kind, ColumnType::Timestamp | ColumnType::Date) {
            return Self::new(name(column), kind);
        }
        let is_date = kind == ColumnType::Date;
        let pattern = if is_date { "yyyy-MM-dd" } else { "yyyy-MM-dd'T'HH:mm:ss.SSS'Z'" };
        let times = Times { column: name(column), is_date, pattern: (column != TIME).then_some(pattern) };
        Self { times: Some(times), ..Self::new(format!("TIMESTAMP_TO_MILLIS({})", name(column)), ColumnType::Long) }
    }

    pub fn new(sql: String, kind: ColumnType) -> Self {
        Self { sql, kind, times: None, sketch: None }
    }

    /// Refuses an array or JSON, whose text is not what a query means.
    pub fn scalar(self) -> Result<Self> {
        if self.kind.is_nested() {
            return Err(unsupported(format!("using the {} {} as a single value", self.kind, self.sql)));
        }
        Ok(self)
    }

    pub fn to(&self, kind: ColumnType) -> Self {
        let cast = if self.kind == ColumnType::String { "TRY_CAST" } else { "CAST" };
        let sql = match kind {
            _ if kind == self.kind => self.sql.clone(),
            ColumnType::String if let Some(Times { column, pattern: Some(pattern), .. }) = &self.times => {
                format!("TIME_FORMAT({column}, {})", text(pattern))
            }
            ColumnType::String => format!("CAST({} AS VARCHAR)", self.sql),
            ColumnType::Double if self.kind == ColumnType::String => format!("STRING_AS_DOUBLE({})", self.sql),
            ColumnType::Double => format!("{cast}({} AS DOUBLE)", self.sql),
            _ => format!("{cast}({} AS BIGINT)", self.sql),
        };
        Self::new(sql, kind)
    }

    /// This term if it is a number, and otherwise its cast to a double.
    pub fn number(&self) -> Self {
        self.to(if self.kind.is_number() { self.kind } else { ColumnType::Double })
    }
}

#[derive(Clone, Copy)]
pub struct Columns<'a>(pub &'a TableSpec);

impl Columns<'_> {
    pub fn column(self, wanted: &str) -> Result<Term> {
        let column = self.0.columns.find(wanted).ok_or_else(|| invalid(format!("there is no column {wanted:?}")))?;
        Ok(Term::of_column(wanted, column.kind))
    }

    /// Translates a dimension into its name in the result and its value.
    pub fn dimension(self, given: &Json) -> Result<(String, Term)> {
        let Dimension { _kind, dimension, output_name, output_type, extraction_fn } =
            spelled_out(given, "default", "dimension")?;
        let value = self.column(&dimension)?;
        let is_own_type = |name: &String| name.eq_ignore_ascii_case(super::druid_type(value.kind));
        if value.kind.is_nested() && extraction_fn.is_none() && output_type.as_ref().is_some_and(is_own_type) {
            return Ok((output_name.unwrap_or(dimension), value));
        }
        let value = Extraction::apply(&extraction_fn, value.scalar()?)?;
        let kind = match output_type.unwrap_or("STRING".into()).to_uppercase().as_str() {
            "STRING" => ColumnType::String,
            "LONG" => ColumnType::Long,
            "FLOAT" | "DOUBLE" => ColumnType::Double,
            other => return Err(unsupported(format!("the outputType {other}"))),
        };
        Ok((output_name.unwrap_or(dimension), value.to(kind)))
    }

    pub fn aggregator(self, given: &Json) -> Result<(String, Term)> {
        use ColumnType::{Double, Long, String};
        if given["type"] == "filtered" {
            check_wrappings(given, "aggregator")?;
            let Filtered { _type, name, filter, aggregator } = read(given.clone())?;
            let ((own, inner), condition) = (self.aggregator(&aggregator)?, filter.sql(&|name| self.column(name))?);
            let filtered = |sql: &str| match aggregator["type"] == "filtered" {
                true => format!("{} AND {condition})", &sql[..sql.len() - 1]),
                false => format!("{sql} FILTER (WHERE {condition})"),
            };
            let sketch = inner.sketch.as_deref().map(filtered);
            return Ok((name.unwrap_or(own), Term { sketch, ..Term::new(filtered(&inner.sql), inner.kind) }));
        }
        let Aggregator { kind, name, field_name, fields, by_row, .. } = read(given.clone())?;
        let input = || match (&field_name, &fields[..]) {
            (Some(column), []) => self.column(column),
            (None, [dimension]) => Ok(self.dimension(dimension)?.1),
            _ => Err(unsupported(format!("the aggregator {kind} without exactly one column"))),
        };
        let typed = [("long", Long), ("double", Double), ("float", Double), ("string", String)]
            .into_iter()
            .find_map(|(prefix, to)| Some((kind.strip_prefix(prefix)?, to)));
        let (function, to) = match (kind.as_str(), typed) {
            // pydruid gives every count a `fieldName`, and Druid counts rows all the same.
            ("count", _) if fields.is_empty() => return Ok((name, Term::new("COUNT(*)".into(), Long))),
            // Null is one more value, so it gets a text that no other has.
            ("cardinality", _) if super::flag("byRow", &by_row)? == Some(true) => {
                let marked = format!("COALESCE('=' || {}, '')", input()?.scalar()?.to(String).sql);
                return Ok((name, Term::new(format!("APPROX_COUNT_DISTINCT({marked})"), Long)));
            }
            ("thetaSketch" | "HLLSketchBuild" | "HLLSketchMerge", _) => {
                let family = if kind == "thetaSketch" { "THETA" } else { "HLL" };
                let sketch = format!("DS_{family}({})", input()?.scalar()?.sql);
                let count = Term::new(format!("APPROX_COUNT_DISTINCT_{sketch}"), Long);
                return Ok((name, Term { sketch: Some(sketch), ..count }));
            }
            ("cardinality" | "hyperUnique", _) => {
                return Ok((name, Term::new(format!("APPROX_COUNT_DISTINCT({})", input()?.scalar()?.sql), Long)));
            }
            (_, Some(("Sum", to))) => ("SUM", to),
            (_, Some(("Min", to))) => ("MIN", to),
            (_, Some(("Max", to))) => ("MAX", to),
            (_, Some(("Mean", Double))) => ("AVG", Double),
            (_, Some(("First", to))) => ("EARLIEST", to),
            (_, Some(("Last", to))) => ("LATEST", to),
            (_, Some(("Any", to))) => ("ANY_VALUE", to),
            _ => return Err(unsupported(format!("the aggregator {kind}"))),
        };
        let value = match (input()?.scalar()?, to) {
            (text, Long) if text.kind == String => format!("STRING_AS_LONG({})", text.sql),
            (other, _) => other.to(to).sql,
        };
        Ok((name, Term::new(format!("{function}({value})"), to)))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum DimensionKind {
    Default,
    Extraction,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Dimension {
    #[serde(rename = "type")]
    _kind: DimensionKind,
    dimension: String,
    output_name: Option<String>,
    output_type: Option<String>,
    extraction_fn: Option<Extraction>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase", deny_unknown_fields)]
pub enum Extraction {
    Upper {},
    Lower {},
    Strlen {},
    Substring { index: u32, length: Option<u32> },
    Regex { expr: String, index: Option<u32> },
    TimeFormat { format: Option<String>, time_zone: Option<String> },
}

impl Extraction {
    pub fn apply(this: &Option<Self>, value: Term) -> Result<Term> {
        let (Some(this), it) = (this, value.to(ColumnType::String).sql) else { return Ok(value) };
        let sql = match this {
            Self::Upper {} => format!("UPPER({it})"),
            Self::Lower {} => format!("LOWER({it})"),
            Self::Strlen {} => format!("CAST(LENGTH({it}) AS VARCHAR)"),
            Self::Substring { index, length } => {
                format!("SUBSTRING({it}, {index} + 1, {})", length.unwrap_or(i32::MAX as u32))
            }
            Self::Regex { expr, index } => {
                let (pattern, group) = (text(expr), index.unwrap_or(1));
                format!(
                    "CASE WHEN REGEXP_LIKE({it}, {pattern}) THEN REGEXP_EXTRACT({it}, {pattern}, {group}) ELSE {it} END"
                )
            }
            Self::TimeFormat { format, time_zone } => {
                let Times { column, is_date, .. } =
                    value.times.ok_or_else(|| unsupported("timeFormat of a column that has no times"))?;
                // A date is the same day in any zone.
                let zone = time_zone.as_deref().filter(|_| !is_date);
                let [pattern, zone] = [format.as_deref(), zone].map(|it| it.map_or("NULL".into(), text));
                let written = format!("TIME_FORMAT({column}, {pattern}, {zone})");
                if format.is_some() { written } else { format!("REPLACE({written}, '+00:00', 'Z')") }
            }
        };
        Ok(Term::new(sql, ColumnType::String))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Filtered {
    #[serde(rename = "type")]
    _type: String,
    name: Option<String>,
    filter: Filter,
    aggregator: Json,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Aggregator {
    #[serde(rename = "type")]
    kind: String,
    name: String,
    field_name: Option<String>,
    #[serde(default, alias = "fieldNames")]
    fields: Vec<Json>,
    #[serde(default)]
    by_row: Json,
    // These fields are accepted and ignored: they tune a sketch or a buffer.
    #[serde(rename = "isInputHyperUnique", alias = "isInputThetaSketch", alias = "tgtHllType")]
    _form: Option<Json>,
    #[serde(rename = "size", alias = "lgK", alias = "maxStringBytes")]
    _size: Option<u64>,
    #[serde(rename = "round")]
    _round: Option<bool>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PostAggregator {
    #[serde(rename = "type")]
    kind: String,
    pub name: Option<String>,
    field_name: Option<String>,
    #[serde(default)]
    fields: Vec<PostAggregator>,
    #[serde(rename = "fn")]
    operator: Option<String>,
    value: Option<serde_json::Number>,
    /// These are of the post-aggregators of sketches, and the last two have no effect.
    field: Option<Box<PostAggregator>>,
    func: Option<String>,
    round: Option<bool>,
    #[serde(rename = "size", alias = "lgK")]
    _size: Option<u64>,
    #[serde(rename = "tgtHllType")]
    _form: Option<String>,
    #[serde(flatten)]
    unknown: std::collections::BTreeMap<String, serde::de::IgnoredAny>,
}

/// The columns of a result, by name.
pub type Outputs = Vec<(String, Term)>;

pub fn place(outputs: &Outputs, wanted: &str) -> Result<usize> {
    let place = outputs.iter().position(|(name, _)| name == wanted);
    place.ok_or_else(|| invalid(format!("the query has no dimension or aggregator {wanted:?}")))
}

impl PostAggregator {
    /// An estimate, or a set operation. The latter is shown as its estimate too.
    fn of_sketches(&self, known: &Outputs) -> Result<Term> {
        let mut operands = String::new();
        for field in self.field.as_deref().into_iter().chain(&self.fields) {
            let sketch = field.term(known)?.sketch;
            operands += if operands.is_empty() { "" } else { ", " };
            operands += &sketch.ok_or_else(|| invalid(format!("the post-aggregator {} takes sketches", self.kind)))?;
            check_sql(operands.len())?;
        }
        let (family, operation) = match (self.kind.as_str(), self.func.as_deref(), &self.fields[..]) {
            _ if operands.is_empty() => return Err(invalid(format!("the post-aggregator {} needs fields", self.kind))),
            ("thetaSketchEstimate", None, []) => ("THETA", None),
            ("HLLSketchEstimate", None, []) => ("HLL", None),
            ("thetaSketchSetOp", Some(func @ ("UNION" | "INTERSECT" | "NOT")), _) => ("THETA", Some(func)),
            ("HLLSketchUnion", None, _) => ("HLL", Some("UNION")),
            (kind, ..) => return Err(unsupported(format!("the post-aggregator {kind}, with these fields,"))),
        };
        let sketch = operation.map(|it| format!("{family}_SKETCH_{it}({operands})"));
        let estimate = format!("{family}_SKETCH_ESTIMATE({})", sketch.as_ref().unwrap_or(&operands));
        let sql = if self.round == Some(true) { format!("ROUND({estimate})") } else { estimate };
        Ok(Term { sketch, ..Term::new(sql, ColumnType::Double) })
    }

    pub fn term(&self, known: &Outputs) -> Result<Term> {
        use ColumnType::{Double, Long};
        let fold = |form: fn(String, String) -> String, kind| {
            let mut operands = self.fields.iter().map(|field| field.term(known).map(|term| term.to(kind).sql));
            let first =
                operands.next().ok_or_else(|| invalid(format!("the post-aggregator {} needs fields", self.kind)))??;
            let sql =
                operands.try_fold(first, |sql, next| check_sql(sql.len()).and(next).map(|next| form(sql, next)))?;
            check_sql(sql.len()).map(|()| Term::new(sql, kind))
        };
        if let Some(field) = self.unknown.keys().next() {
            return Err(unsupported(format!("the post-aggregator {}, with the unknown field `{field}`,", self.kind)));
        }
        let given = [self.field_name.is_some(), self.value.is_some(), !self.fields.is_empty(), self.field.is_some()];
        let is_of_sketches = self.kind.contains("Sketch");
        if given.into_iter().filter(|it| *it).count() > 1
            || self.operator.is_some() && self.kind != "arithmetic"
            || (self.func.is_some() || self.round.is_some()) && !is_of_sketches
        {
            return Err(unsupported(format!("the post-aggregator {}, with these fields,", self.kind)));
        }
        if is_of_sketches {
            return self.of_sketches(known);
        }
        match (self.kind.as_str(), &self.field_name, &self.value, self.operator.as_deref()) {
            ("fieldAccess" | "finalizingFieldAccess" | "hyperUniqueCardinality", Some(name), ..) => {
                Ok(known[place(known, name)?].1.clone())
            }
            ("constant", _, Some(value), _) if value.is_i64() => Ok(Term::new(value.to_string(), Long)),
            ("constant", _, Some(value), _) => {
                Ok(Term::new(format!("{:?}", value.as_f64().unwrap_or_default()), Double))
            }
            ("arithmetic", .., Some("+")) => fold(|a, b| format!("({a} + {b})"), Double),
            ("arithmetic", .., Some("-")) => fold(|a, b| format!("({a} - {b})"), Double),
            ("arithmetic", .., Some("*")) => fold(|a, b| format!("({a} * {b})"), Double),
            ("arithmetic", .., Some("quotient")) => fold(|a, b| format!("({a} / {b})"), Double),
            ("arithmetic", .., Some("pow")) => fold(|a, b| format!("POWER({a}, {b})"), Double),
            ("arithmetic", .., Some("/")) => {
                fold(|a, b| format!("CASE WHEN {b} = 0 AND {a} IS NOT NULL THEN 0.0 ELSE {a} / {b} END"), Double)
            }
            ("doubleGreatest", ..) => fold(|a, b| format!("GREATEST({a}, {b})"), Double),
            ("doubleLeast", ..) => fold(|a, b| format!("LEAST({a}, {b})"), Double),
            ("longGreatest", ..) => fold(|a, b| format!("GREATEST({a}, {b})"), Long),
            ("longLeast", ..) => fold(|a, b| format!("LEAST({a}, {b})"), Long),
            (kind, ..) => Err(unsupported(format!("the post-aggregator {kind}, with these fields,"))),
        }
    }
}
