//! How the columns of a result become those of a table.

use super::{fine_times::FineTimes, invalid, syntax::plain_values};
use crate::{ApiError, postgres::tokens::Token};
use arrow_array::{
    ArrayRef, RecordBatch, TimestampMillisecondArray,
    cast::AsArray,
    types::{Float64Type, Int64Type},
};
use arrow_schema::Schema;
use baton_sql::repeated;
use baton_types::{
    Column, ColumnType, TIME, TableSpec, Value, Zone, json,
    scan::{Expr, Filter},
    shaping::DeclaredColumn,
    time::DAY,
    time_text::{day_with_foreign_offset, parse_time},
};
use serde_json::json;
use std::{collections::BTreeSet, sync::Arc};

/// The time of all rows of a table whose query gives them none.
const FIXED_TIME: &str = "TIMESTAMP '1970-01-01T00:00:00.000Z'";

/// A result's columns, of which the first get these `names`.
pub fn of_result(result: &Schema, names: &[String]) -> Result<Vec<Column>, ApiError> {
    let fields = result.fields();
    if names.len() > fields.len() {
        return Err(invalid(format!("{} columns are named, but the query has {}", names.len(), fields.len())));
    }
    let names = names.iter().chain(fields.iter().map(|field| field.name()).skip(names.len()));
    let columns: Vec<_> =
        names.zip(fields).map(|(name, it)| Column { name: name.clone(), kind: ColumnType::of_field(it) }).collect();
    let mut seen = BTreeSet::new();
    if let Some(column) = columns.iter().find(|column| !seen.insert(&column.name)) {
        return Err(invalid(format!("two columns are called {}; give them different names", column.name)));
    }
    Ok(columns)
}

/// The table file for a result. Its formulas are not compiled.
pub fn new_table(name: &str, result: &[Column]) -> Result<TableSpec, ApiError> {
    let mut columns: Vec<_> = result.iter().map(|column| json!(column)).collect();
    if result.iter().all(|column| column.name != TIME) {
        columns.push(json!({"name": TIME, "type": ColumnType::Timestamp, "as": FIXED_TIME}));
    }
    Ok(TableSpec::from_json(&json!({"name": name, "columns": columns}).to_string())?.succeeding(None)?)
}

/// The columns of an `INSERT`'s result, under the names of the table's columns that they go to.
pub fn inserted(result: &Schema, names: &[String], table: &TableSpec) -> Result<Vec<Column>, ApiError> {
    let count = result.fields().len();
    let first: Vec<_> = table.columns.queryable().map(|column| column.name.clone()).take(count).collect();
    let names = if names.is_empty() { &first } else { names };
    if names.len() < count {
        return Err(invalid(format!("the query has {count} columns, but only {} are to be filled", names.len())));
    }
    of_result(result, names)
}

/// For each place in the result of an `INSERT` that has these `names`, the table's column.
pub fn filled<'a>(names: &[String], table: &'a TableSpec) -> Vec<Option<&'a DeclaredColumn>> {
    match names {
        [] => table.columns.queryable().map(Some).collect(),
        _ => names.iter().map(|name| table.columns.find(name)).collect(),
    }
}

/// The [`plain_values`] of an `INSERT`'s query, each with the column that it goes to.
pub fn destinations<'a>(
    query: &'a str,
    names: &[String],
    table: &'a TableSpec,
) -> Vec<(Token<'a>, &'a DeclaredColumn)> {
    let filled = filled(names, table);
    plain_values(query).into_iter().filter_map(|(place, value)| Some((value, (*filled.get(place)?)?))).collect()
}

fn is_exact_as_double(long: i64) -> bool {
    long as f64 as i128 == i128::from(long)
}

/// What a formula stores in a column of the type `to`, if that is the same in every row.
fn constant(formula: &Expr, to: ColumnType) -> Option<Value> {
    match formula {
        Expr::Literal(Value::Long(long), _) if to == ColumnType::Double => {
            is_exact_as_double(*long).then_some(Value::Double(*long as f64))
        }
        Expr::Literal(value, kind) => (kind.stored() == to.stored() || *value == Value::Null).then(|| value.clone()),
        Expr::ToDouble(long) => constant(long, to),
        Expr::Case(branches, otherwise) => match branches.iter().find(|(condition, _)| *condition != Filter::FALSE) {
            Some((condition, value)) => constant(value, to).filter(|_| *condition == Filter::TRUE),
            None => constant(otherwise, to),
        },
        _ => None,
    }
}

/// Turns a result's rows into a table's stored columns.
pub struct Mapping {
    /// For each column of the result, the table's.
    targets: Vec<DeclaredColumn>,
    /// The columns that are left out, and whose `as` is a constant.
    constants: Vec<(DeclaredColumn, Value)>,
    /// The zone of a time that is given as text without an offset.
    zone: Option<Zone>,
    fine_times: FineTimes,
}

impl Mapping {
    pub fn new(
        result: &[Column],
        table: &TableSpec,
        zone: Option<Zone>,
        fine_times: FineTimes,
    ) -> Result<Self, ApiError> {
        let target = |Column { name, .. }: &Column| {
            table.columns.find(name).cloned().ok_or_else(|| invalid(format!("{} has no column {name}", table.name)))
        };
        let targets = result.iter().map(target).collect::<Result<Vec<_>, _>>()?;
        let mut constants = Vec::new();
        for column in table.columns.queryable().filter(|column| !targets.contains(column)) {
            let name = &column.name;
            match table.formulas.iter().find(|it| it.column.as_ref() == Some(name)).map(|it| &it.value) {
                Some(formula) if let Some(value) = constant(formula, column.kind) => {
                    constants.push((column.clone(), value))
                }
                None if name != TIME => {}
                None => return Err(invalid(format!("every row needs a time; give the column {TIME}"))),
                Some(_) => {
                    return Err(invalid(format!("give the column {name} too, since INSERT does not compute its `as`")));
                }
            }
        }
        Ok(Self { targets, constants, zone, fine_times })
    }

    /// For a result whose columns have the names of the table's.
    pub fn by_name(result: &Schema, table: &TableSpec) -> Result<Self, ApiError> {
        Self::new(&of_result(result, &[])?, table, None, FineTimes::of(table))
    }

    pub fn apply(&self, rows: &RecordBatch) -> Result<RecordBatch, ApiError> {
        let mut stored = Vec::new();
        for ((values, field), to) in rows.columns().iter().zip(rows.schema_ref().fields()).zip(&self.targets) {
            stored.push((to.stored_name(), convert(values, ColumnType::of_field(field), to, self.zone)?));
            stored.extend(self.fine_times.beside(&to.name, values)?);
        }
        for (to, value) in &self.constants {
            stored.push((to.stored_name(), repeated(value, to.kind, rows.num_rows())?));
        }
        Ok(RecordBatch::try_from_iter(stored)?)
    }
}

/// Gives the values the column's type, if that changes none of them.
fn convert(values: &ArrayRef, from: ColumnType, to: &DeclaredColumn, zone: Option<Zone>) -> Result<ArrayRef, ApiError> {
    let longs = || values.as_primitive::<Int64Type>();
    let are_arrays = from.element().is_some() && to.kind.element().is_some();
    let elements = || values.as_string::<i32>().iter().flatten().flat_map(json::elements).flatten();
    match (from, to.kind) {
        (_, wanted) if let Some(kind) = wanted.sketch().filter(|_| [wanted, ColumnType::String].contains(&from)) => {
            let checked =
                |text: &str| kind.checked_text(text.as_bytes()).map_err(|why| invalid(format!("{}: {why}", to.name)));
            let sketches = values.as_string::<i32>().iter().map(|text| text.map(checked).transpose());
            Ok(Arc::new(sketches.collect::<Result<arrow_array::StringArray, _>>()?))
        }
        _ if from == to.kind => Ok(values.clone()),
        _ if values.null_count() == values.len() => Ok(repeated(&Value::Null, to.kind, values.len())?),
        _ if are_arrays && elements().all(|it| it == "null") => Ok(values.clone()),
        (ColumnType::Long, ColumnType::Double) if longs().iter().flatten().all(is_exact_as_double) => {
            Ok(Arc::new(longs().unary::<_, Float64Type>(|long| long as f64)))
        }
        (ColumnType::String, ColumnType::Timestamp | ColumnType::Date) => {
            let read = |text| match to.kind {
                ColumnType::Date => match day_with_foreign_offset(text, None) {
                    Some(written) => parse_time(&written.day.to_string(), None).filter(|_| written.is_midnight),
                    None => parse_time(text, None).filter(|time| time % DAY == 0),
                },
                _ => parse_time(text, zone),
            };
            let unreadable =
                |text| invalid(format!("the column {} is a {}, which '{text:.40}' is not", to.name, to.kind));
            let time = |text| read(text).ok_or_else(|| unreadable(text));
            let times = values.as_string::<i32>().iter().map(|text| text.map(time).transpose());
            Ok(Arc::new(times.collect::<Result<TimestampMillisecondArray, _>>()?))
        }
        _ => Err(invalid(format!("the column {} is a {}, but the query gives a {from}; cast it", to.name, to.kind))),
    }
}
