//! Converts Parquet's lists, structs and maps to the canonical text that array and `json` columns store.

use arrow_array::{
    Array, ArrayRef, StringArray,
    cast::AsArray,
    types::{Float64Type, Int64Type, UInt64Type},
};
use arrow_cast::cast;
use arrow_schema::{ArrowError, DataType};
use baton_types::{ColumnType, Value, json};
use std::{ops::Range, sync::Arc};

/// Converts each row to canonical text. A column of strings is taken to hold JSON. The error has the first row that
/// does not fit, and the reason.
pub fn canonical_texts(array: &ArrayRef, kind: ColumnType) -> Result<ArrayRef, (usize, String)> {
    let failed = |error: ArrowError| (0, error.to_string());
    let texts = match array.data_type() {
        DataType::Dictionary(_, values) => return canonical_texts(&cast(array, values).map_err(failed)?, kind),
        text if text.is_string() => strings(array, |text| text.to_owned()),
        _ => json_texts(array),
    };
    let canonical = |(at, text): (usize, &String)| {
        json::canonical(text.as_bytes(), kind).map_err(|mismatch| (at, format!("{mismatch}; correct it")))
    };
    Ok(Arc::new(texts.map_err(failed)?.iter().enumerate().map(canonical).collect::<Result<StringArray, _>>()?))
}

/// Each row as JSON. Times, dates and whatever else JSON has no type for are written as strings.
fn json_texts(array: &ArrayRef) -> Result<Vec<String>, ArrowError> {
    let rows = 0..array.len();
    let object = |members: Vec<String>| format!("{{{}}}", members.join(","));
    let mut texts: Vec<String> = match array.data_type() {
        DataType::Dictionary(_, values) => return json_texts(&cast(array, values)?),
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            let lists = cast(array, &DataType::List(item.clone()))?;
            let lists = lists.as_list::<i32>();
            let elements = json_texts(lists.values())?;
            ranges(lists.value_offsets()).map(|range| json::array(&elements[range])).collect()
        }
        DataType::Map(..) => {
            let maps = array.as_map();
            let (names, values) = (strings(maps.keys(), quoted)?, json_texts(maps.values())?);
            let member = |at: usize| format!("{}:{}", names[at], values[at]);
            ranges(maps.value_offsets()).map(|range| object(range.map(member).collect())).collect()
        }
        DataType::Struct(fields) => {
            let names: Vec<_> = fields.iter().map(|field| quoted(field.name())).collect();
            let columns = array.as_struct().columns().iter().map(json_texts).collect::<Result<Vec<_>, _>>()?;
            let members =
                |row: usize| names.iter().zip(&columns).map(|(name, it)| format!("{name}:{}", it[row])).collect();
            rows.map(members).map(object).collect()
        }
        DataType::Boolean => array.as_boolean().values().iter().map(|it| it.to_string()).collect(),
        DataType::UInt64 => array.as_primitive::<UInt64Type>().values().iter().map(u64::to_string).collect(),
        integer if integer.is_integer() => {
            cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().values().iter().map(i64::to_string).collect()
        }
        float if float.is_floating() => {
            let doubles = cast(array, &DataType::Float64)?;
            doubles
                .as_primitive::<Float64Type>()
                .values()
                .iter()
                .map(|&it| json::of_scalar(&Value::Double(it)))
                .collect()
        }
        decimal if decimal.is_numeric() => strings(array, |digits| digits.to_owned())?,
        _ => strings(array, quoted)?,
    };
    for (text, is_valid) in texts.iter_mut().zip(array.logical_nulls().iter().flatten()) {
        if !is_valid {
            *text = json::NULL.into();
        }
    }
    Ok(texts)
}

fn strings(array: &ArrayRef, write: fn(&str) -> String) -> Result<Vec<String>, ArrowError> {
    let strict = arrow_cast::CastOptions { safe: false, ..Default::default() };
    let strings = arrow_cast::cast_with_options(array, &DataType::Utf8View, &strict)?;
    Ok(strings.as_string_view().iter().map(|text| text.map_or(json::NULL.into(), write)).collect())
}

fn quoted(text: &str) -> String {
    json::of_scalar(&Value::String(text.into()))
}

fn ranges(offsets: &[i32]) -> impl Iterator<Item = Range<usize>> {
    offsets.windows(2).map(|ends| ends[0] as usize..ends[1] as usize)
}
