//! A supervisor's `dataSchema`: its time, dimensions, metrics, transforms and filter.
//!
//! Each column gets the name that Druid's queries use, so a metric is named after its output and read from its input.

use super::{expression, is_set, lost, part, source::Fields, take, take_list, take_text};
use baton_decode::MAX_EXACT_WHOLE;
use baton_types::{ColumnType, TIME};
use serde::Serialize;
use serde_json::Value;
use std::{cell::RefCell, collections::BTreeMap};

/// The start of the names of Druid's aggregators, and the type of the values that each takes.
const METRIC_TYPES: [(&str, ColumnType); 13] = [
    ("long", ColumnType::Long),
    ("double", ColumnType::Double),
    ("float", ColumnType::Double),
    ("string", ColumnType::String),
    ("thetaSketch", ColumnType::Theta),
    ("HLLSketchBuild", ColumnType::Hll),
    ("HLLSketchMerge", ColumnType::Hll),
    ("hyperUnique", ColumnType::String),
    ("quantilesDoublesSketch", ColumnType::Double),
    ("Kll", ColumnType::Double),
    ("tDigestSketch", ColumnType::Double),
    ("approxHistogram", ColumnType::Double),
    ("fixedBucketsHistogram", ColumnType::Double),
];
/// The first this many of those keep what a column can hold. The rest keep other sketches.
const KNOWN_METRICS: usize = 7;

#[derive(Clone, Serialize)]
pub struct ConvertedColumn {
    name: String,
    #[serde(rename = "type")]
    kind: ColumnType,
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    format: Option<String>,
    #[serde(rename = "as", skip_serializing_if = "Option::is_none")]
    sql: Option<String>,
    #[serde(skip_serializing_if = "Clone::clone")]
    stored: bool,
    /// The field whose very value it holds, if any.
    #[serde(skip)]
    field: Option<String>,
}

impl ConvertedColumn {
    fn computed(name: &str, kind: ColumnType, sql: String) -> Self {
        Self { name: name.into(), kind, from: None, format: None, sql: Some(sql), stored: true, field: None }
    }
}

/// A column that the datasource has.
struct Wanted {
    name: String,
    kind: ColumnType,
    /// A field of the record, or a transform.
    input: String,
    /// The function that makes its sketch of that input, if the input is a plain value.
    sketched_by: Option<&'static str>,
}

struct Columns {
    columns: Vec<ConvertedColumn>,
    fields: Fields,
    transforms: BTreeMap<String, String>,
    /// The names that helper columns must avoid.
    reserved: Vec<String>,
}

/// Returns the table's columns and its `where`.
pub fn convert(schema: &mut Value, fields: Fields, notes: &mut Vec<String>) -> (Vec<ConvertedColumn>, Option<String>) {
    let transform =
        |it: Value| Some((it["name"].as_str()?.to_owned(), it["expression"].as_str().unwrap_or_default().to_owned()));
    let transforms = take_list(part(schema, "transformSpec"), "transforms").into_iter().filter_map(transform).collect();
    let (mut wanted, mut counts) = (dimensions(part(schema, "dimensionsSpec"), notes), Vec::new());
    for it in take_list(schema, "metricsSpec") {
        match (it["type"].as_str().unwrap_or_default(), it["name"].as_str().unwrap_or_default()) {
            ("count", name) => counts.push(ConvertedColumn::computed(name, ColumnType::Long, "1".into())),
            (kind, name) => wanted.extend(metric(kind, name, &it, notes)),
        }
    }
    let reserved = wanted.iter().map(|it| &it.name).chain(counts.iter().map(|it| &it.name)).cloned().collect();
    let mut table = Columns { columns: Vec::new(), fields, transforms, reserved };
    table.add_time(part(schema, "timestampSpec"), notes);
    // The columns that are read as they are come first, so that expressions can use them.
    wanted.sort_by_key(|it| table.transforms.contains_key(&it.input));
    for Wanted { name, kind, input, sketched_by } in wanted {
        let add = |table: &mut Columns| match sketched_by {
            Some(function) => table.add_sketch(&name, kind, function, &input),
            None => table.add(&name, kind, &input),
        };
        if let Err(why) = table.or_unchanged(add) {
            notes.push(lost(&format!("the column {name}"), &why));
        }
    }
    table.columns.extend(counts);
    let filter = Some(take(part(schema, "transformSpec"), "filter")).filter(is_set);
    let condition = filter.map(|filter| table.or_unchanged(|table| table.condition(filter))).transpose();
    let condition = condition.unwrap_or_else(|why| {
        notes
            .push(lost("transformSpec.filter", &format!("{why}. Until you write source.where, all events are stored")));
        None
    });
    let guessed = table.columns.iter().filter(|it| !it.stored && it.sql.is_none() && it.kind != ColumnType::Json);
    notes.extend(guessed.map(|ConvertedColumn { name, kind, .. }| match kind {
        ColumnType::Double => format!(
            "make {name} a long if its values are whole, since Druid then divides and prints them without a fraction, and a \
             double keeps only 15 digits"
        ),
        _ => format!("a spec has no types for inputs, so check that {name} is a {kind}"),
    }));
    (table.columns, condition)
}

fn dimensions(spec: &mut Value, notes: &mut Vec<String>) -> Vec<Wanted> {
    let listed = take_list(spec, "dimensions");
    let discovers = ["useSchemaDiscovery", "includeAllDimensions"].map(|flag| take(spec, flag) == true);
    if listed.is_empty() || discovers.contains(&true) {
        let advice = "a table has only the columns that it lists, and `baton infer --kafka` finds the others";
        notes.push(lost(
            "the discovery of dimensions (useSchemaDiscovery, includeAllDimensions or an empty list)",
            advice,
        ));
    }
    take(spec, "dimensionExclusions");
    let mut wanted = Vec::new();
    for it in listed {
        let name = it.as_str().or(it["name"].as_str()).unwrap_or_default();
        let kind = match it["type"].as_str().unwrap_or("string") {
            _ if name == TIME => continue,
            "string" => ColumnType::String,
            "long" => ColumnType::Long,
            "float" | "double" => ColumnType::Double,
            "json" => ColumnType::Json,
            other => {
                notes.push(lost(&format!("the type {other} of {name}"), "it is json, which takes any value"));
                ColumnType::Json
            }
        };
        wanted.push(Wanted { name: name.into(), kind, input: name.into(), sketched_by: None });
    }
    if wanted.iter().any(|it| it.kind == ColumnType::String) {
        notes.push("a spec does not say which dimensions have several values; give those the type string[]".into());
    }
    wanted
}

fn metric(kind: &str, name: &str, metric: &Value, notes: &mut Vec<String>) -> Option<Wanted> {
    let position = METRIC_TYPES.iter().position(|(start, _)| kind.starts_with(start));
    let takes_sketches = metric["isInputHyperUnique"] == true;
    let (Some(position), Some(input), false) = (position, metric["fieldName"].as_str(), takes_sketches) else {
        notes.push(lost(
            &format!("the {kind} metric {name}"),
            "add columns for what it reads, and aggregate those in queries",
        ));
        return None;
    };
    if position >= KNOWN_METRICS {
        notes.push(lost(&format!("the {kind} sketch of {name}"), &format!("that column holds the values of {input}")));
    }
    let is_other_size = |(field, default): (&str, u64)| metric[field].as_u64().is_some_and(|size| size != default);
    let column_type = METRIC_TYPES[position].1;
    if column_type.sketch().is_some() && [("size", 16_384), ("lgK", 12)].into_iter().any(is_other_size) {
        notes.push(lost(&format!("the size of the sketch {name}"), "sketches are united at Druid's default size"));
    }
    let sketched_by = match kind {
        "thetaSketch" if metric["isInputThetaSketch"] != true => Some("TO_THETA"),
        "HLLSketchBuild" if metric["stringEncoding"].as_str().is_some_and(|it| it.eq_ignore_ascii_case("utf8")) => {
            Some("TO_HLL_UTF8")
        }
        "HLLSketchBuild" => Some("TO_HLL"),
        _ => None,
    };
    Some(Wanted { name: name.into(), kind: column_type, input: input.into(), sketched_by })
}

impl Columns {
    fn or_unchanged<T>(&mut self, change: impl FnOnce(&mut Self) -> Result<T, String>) -> Result<T, String> {
        let columns = self.columns.len();
        change(self).inspect_err(|_| self.columns.truncate(columns))
    }

    fn add_time(&mut self, spec: &mut Value, notes: &mut Vec<String>) {
        let field = take_text(spec, "column").unwrap_or("timestamp".into());
        let format = take_text(spec, "format").and_then(|format| match format.to_lowercase().as_str() {
            "auto" | "iso" => None,
            "posix" | "ruby" => Some("epoch_s".into()),
            "millis" => Some("epoch_ms".into()),
            "micro" => Some("epoch_us".into()),
            "nano" => Some("epoch_ns".into()),
            _ => Some(format),
        });
        let mut time = self.reading(TIME, ColumnType::Timestamp, &field, format.clone()).unwrap_or_else(|why| {
            notes.push(lost("timestampSpec", &why));
            ConvertedColumn {
                sql: None,
                format,
                ..ConvertedColumn::computed(TIME, ColumnType::Timestamp, String::new())
            }
        });
        (time.stored, time.field) = (true, Some(TIME.into()));
        self.columns.push(time);
        if self.transforms.remove(TIME).is_some() {
            notes
                .push(lost("the transform of __time", "give that column the from, the format or the as that it needs"));
        }
    }

    /// Adds a column for a field or a transform.
    fn add(&mut self, name: &str, kind: ColumnType, input: &str) -> Result<(), String> {
        let column = match self.transforms.get(input).cloned() {
            Some(text) => {
                let sql = self.translate(&text, Some(kind), Self::field)?.cast_to(kind)?;
                ConvertedColumn::computed(
                    name,
                    kind,
                    if kind == ColumnType::Long { self.unless_rounded(sql) } else { sql },
                )
            }
            None => self.reading(name, kind, input, None)?,
        };
        self.columns.push(ConvertedColumn { stored: true, ..column });
        Ok(())
    }

    /// Adds a column with a sketch of a field or a transform. Druid hashes the number 7 and the string "7" differently, so a
    /// field is read as JSON, which keeps each event's own type.
    fn add_sketch(&mut self, name: &str, kind: ColumnType, function: &str, input: &str) -> Result<(), String> {
        let value = match self.transforms.get(input).cloned() {
            Some(text) => self.translate(&text, None, Self::field)?.sql,
            None => {
                let helper = self.free_name(input);
                let column = self.reading(&helper, ColumnType::Json, input, None)?;
                self.columns.push(ConvertedColumn { field: None, ..column });
                format!("\"{helper}\"")
            }
        };
        self.columns.push(ConvertedColumn::computed(name, kind, format!("{function}({value})")));
        Ok(())
    }

    /// Has a long's formula reject an event if an input that was guessed to be a double may have lost digits.
    fn unless_rounded(&self, sql: String) -> String {
        let is_guessed = |it: &&ConvertedColumn| !it.stored && it.kind == ColumnType::Double;
        let inputs = self.columns.iter().filter(is_guessed).map(|it| format!("\"{}\"", it.name));
        let refusal = |input| {
            format!(
                "WHEN ABS({input}) >= {MAX_EXACT_WHOLE} THEN CAST('rounded as a double: ' || CAST({input} AS VARCHAR) AS BIGINT) "
            )
        };
        let refusals: String = inputs.filter(|input| sql.contains(input)).map(refusal).collect();
        if refusals.is_empty() { sql } else { format!("CASE {refusals}ELSE {sql} END") }
    }

    /// A column that reads a field. If Kafka's envelope has one of that name too, a helper column reads that one.
    fn reading(
        &mut self,
        name: &str,
        kind: ColumnType,
        field: &str,
        format: Option<String>,
    ) -> Result<ConvertedColumn, String> {
        let at = |name: &str, path: String| ConvertedColumn {
            name: name.into(),
            kind,
            format: format.clone().filter(|_| path != "$kafka.timestamp"),
            from: Some(path).filter(|from| from != name),
            sql: None,
            stored: false,
            field: None,
        };
        let (path, fallback) = self.fields.paths_of(field)?;
        let mut column = ConvertedColumn { field: Some(field.into()), ..at(name, path) };
        if let Some(path) = fallback {
            let helper = self.free_name(&format!("{field}_of_kafka"));
            column.sql = Some(format!("COALESCE(\"{name}\", \"{helper}\")"));
            self.columns.push(at(&helper, path));
        }
        Ok(column)
    }

    fn translate(&mut self, text: &str, hint: Option<ColumnType>, find: Find) -> Result<expression::Typed, String> {
        expression::translate(text, hint, &mut |field, hint| find(self, field, hint))
    }

    /// The column with a field's value, before any transform. It adds a helper column if there is none.
    fn field(&mut self, field: &str, hint: Option<ColumnType>) -> Result<(String, ColumnType), String> {
        // A dimension is a string unless it says otherwise, even where the records have numbers.
        let wants_number = hint.is_some_and(ColumnType::is_number);
        let fits = |it: &&ConvertedColumn| {
            it.field.as_deref() == Some(field) && !(wants_number && it.kind == ColumnType::String)
        };
        if let Some(column) = self.columns.iter().find(fits) {
            return Ok((column.name.clone(), column.kind));
        }
        let (name, kind) = (self.free_name(field), if wants_number { ColumnType::Double } else { ColumnType::String });
        let column = self.reading(&name, kind, field, None)?;
        self.columns.push(column);
        Ok((name, kind))
    }

    /// As [`Self::field`], for the filter, which also sees the transforms.
    fn field_or_transform(&mut self, field: &str, hint: Option<ColumnType>) -> Result<(String, ColumnType), String> {
        let Some(text) = self.transforms.get(field).cloned() else { return self.field(field, hint) };
        let expression::Typed { sql, kind } = self.translate(&text, hint, Self::field)?;
        if let Some(column) = self.columns.iter().find(|it| it.sql.as_ref() == Some(&sql)) {
            return Ok((column.name.clone(), column.kind));
        }
        let name = self.free_name(field);
        self.columns.push(ConvertedColumn { stored: false, ..ConvertedColumn::computed(&name, kind, sql) });
        Ok((name, kind))
    }

    fn free_name(&self, field: &str) -> String {
        let taken = || self.reserved.iter().chain(self.columns.iter().map(|it| &it.name));
        let mut names = std::iter::successors(Some(field.to_owned()), |name| Some(format!("{name}_input")));
        names.find(|name| !taken().any(|it| it.eq_ignore_ascii_case(name))).expect("there is no end of them")
    }

    fn condition(&mut self, filter: Value) -> Result<String, String> {
        match (filter["type"].as_str(), &filter["expression"], &filter["fields"]) {
            (Some("expression"), Value::String(text), _) => {
                self.translate(text, None, Self::field_or_transform)?.condition()
            }
            (Some("not"), ..) => Ok(format!("NOT ({})", self.condition(filter["field"].clone())?)),
            (Some(word @ ("and" | "or")), _, Value::Array(filters)) if !filters.is_empty() => {
                let each: Vec<_> = filters.iter().map(|it| self.condition(it.clone())).collect::<Result<_, _>>()?;
                Ok(format!("({})", each.join(&format!(" {} ", word.to_uppercase()))))
            }
            _ => {
                let (table, failure) = (RefCell::new(self), RefCell::new(None));
                let column = |field: &str| {
                    table.borrow_mut().field_or_transform(field, None).unwrap_or_else(|why| {
                        failure.replace(Some(why));
                        (field.into(), ColumnType::String)
                    })
                };
                let sql = baton_api::native_filter_sql(filter, &column).map_err(|error| error.to_string())?;
                failure.into_inner().map_or(Ok(sql), Err)
            }
        }
    }
}

type Find = fn(&mut Columns, &str, Option<ColumnType>) -> Result<(String, ColumnType), String>;
