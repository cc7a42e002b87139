//! Our types in PostgreSQL's text and binary forms.

use crate::{ApiError, Code, encode};
use arrow_array::{
    Array, RecordBatch,
    cast::AsArray,
    types::{Float64Type, Int64Type, TimestampMillisecondType},
};
use arrow_schema::Schema;
use baton_sql::Parameter;
use baton_types::{ColumnType, Millis, Value, json, time::DAY};
use bytes::{BufMut, BytesMut};
use chrono::DateTime;
use chrono_tz::Tz;
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};

/// Binary times count from the year 2000.
const EPOCH: Millis = 946_684_800_000;

const DATE: u32 = 1082;
const TIMESTAMP: u32 = 1114;
const NUMERIC: u32 = 1700;

/// The type's id, and its size if that is fixed.
pub fn id(kind: ColumnType) -> (u32, i16) {
    match kind {
        ColumnType::Timestamp => (1184, 8),
        ColumnType::String => (25, -1),
        ColumnType::Long => (20, 8),
        ColumnType::Double => (701, 8),
        ColumnType::Boolean => (16, 1),
        ColumnType::Date => (DATE, 4),
        ColumnType::StringArray => (1009, -1),
        ColumnType::LongArray => (1016, -1),
        ColumnType::DoubleArray => (1022, -1),
        ColumnType::BooleanArray => (1000, -1),
        ColumnType::Json => (114, -1),
    }
}

/// `None` where the client left the type to us.
pub fn kind(id: u32) -> Result<Option<ColumnType>, ApiError> {
    Ok(Some(match id {
        0 | 705 => return Ok(None),
        16 => ColumnType::Boolean,
        20 | 21 | 23 => ColumnType::Long,
        700 | 701 | NUMERIC => ColumnType::Double,
        19 | 25 | 1042 | 1043 => ColumnType::String,
        DATE | TIMESTAMP | 1184 => ColumnType::Timestamp,
        _ => {
            return Err(Code::Unsupported.because(format!("parameters of the type with the id {id} are not supported")));
        }
    }))
}

/// There is a code for each value, or one for all, or none for text.
pub fn is_binary(codes: &[i16], place: usize) -> bool {
    codes.get(if codes.len() == 1 { 0 } else { place }) == Some(&1)
}

pub fn parameter(bytes: &[u8], id: u32, binary: bool, zone: Option<Tz>) -> Result<Parameter, ApiError> {
    let kind = kind(id)?.unwrap_or(ColumnType::String);
    let value = match binary && kind != ColumnType::String {
        true => from_binary(bytes, id, kind, zone),
        false => str::from_utf8(bytes).ok().and_then(|text| from_text(text, kind, zone)),
    };
    match (value, kind) {
        (Some(Value::Long(time)), ColumnType::Timestamp) => Ok(Parameter::Timestamp(time)),
        (Some(value), _) => Ok(Parameter::Value(value)),
        (None, _) => Err(Code::InvalidQuery.because(format!("{:?} is not a {kind}", String::from_utf8_lossy(bytes)))),
    }
}

fn from_text(text: &str, kind: ColumnType, zone: Option<Tz>) -> Option<Value> {
    Some(match (kind, text.trim().to_lowercase().as_str()) {
        (ColumnType::String, _) => Value::String(text.into()),
        (ColumnType::Timestamp, _) => Value::Long(baton_sql::parse_time(text, zone)?),
        (ColumnType::Long, digits) => Value::Long(digits.parse().ok()?),
        (ColumnType::Double, digits) => Value::Double(digits.parse().ok()?),
        (ColumnType::Boolean, "t" | "true" | "1") => Value::Boolean(true),
        (ColumnType::Boolean, "f" | "false" | "0") => Value::Boolean(false),
        _ => return None,
    })
}

fn from_binary(bytes: &[u8], id: u32, kind: ColumnType, zone: Option<Tz>) -> Option<Value> {
    let integer = |bytes: &[u8]| {
        let (first, rest) = bytes.split_first().filter(|_| bytes.len() <= 8)?;
        Some(rest.iter().fold(i64::from(*first as i8), |sum, byte| sum << 8 | i64::from(*byte)))
    };
    let on_the_wall = |time: Millis| baton_sql::parse_time(baton_types::time::format(time).trim_end_matches('Z'), zone);
    Some(match (kind, id) {
        (ColumnType::Boolean, _) => Value::Boolean(integer(bytes)? != 0),
        (ColumnType::Timestamp, DATE) => {
            Value::Long(on_the_wall(integer(bytes)?.checked_mul(DAY)?.checked_add(EPOCH)?)?)
        }
        (ColumnType::Timestamp, TIMESTAMP) => Value::Long(on_the_wall(integer(bytes)?.div_euclid(1_000) + EPOCH)?),
        (ColumnType::Timestamp, _) => Value::Long(integer(bytes)?.div_euclid(1_000) + EPOCH),
        (ColumnType::Double, NUMERIC) => {
            // A count, a weight, a sign, a scale, and then digits in base 10,000.
            let words: Vec<_> = bytes.chunks(2).map(integer).collect::<Option<_>>()?;
            let ([count, weight, sign @ (0 | 0x4000), _], digits) = words.split_first_chunk()? else { return None };
            let digits: String = digits.iter().map(|digit| format!("{digit:04}")).collect();
            let sign = if *sign == 0 { "" } else { "-" };
            Value::Double(format!("{sign}0{digits}e{}", 4 * (weight + 1 - count)).parse().ok()?)
        }
        (ColumnType::Double, _) if bytes.len() == 4 => Value::Double(f32::from_be_bytes(bytes.try_into().ok()?).into()),
        (ColumnType::Double, _) => Value::Double(f64::from_be_bytes(bytes.try_into().ok()?)),
        _ => Value::Long(integer(bytes)?),
    })
}

pub fn describe(schema: &Schema, formats: &[i16]) -> RowDescription {
    let field = |(place, field): (usize, &arrow_schema::FieldRef)| {
        let (id, size) = id(ColumnType::of_field(field));
        FieldDescription::new(field.name().clone(), 0, 0, id, size, -1, is_binary(formats, place).into())
    };
    RowDescription::new(schema.fields().iter().enumerate().map(field).collect())
}

pub fn row(batch: &RecordBatch, row: usize, formats: &[i16], zone: Option<Tz>) -> DataRow {
    let mut data = BytesMut::new();
    for (place, column) in batch.columns().iter().enumerate() {
        if column.is_null(row) {
            data.put_i32(-1);
            continue;
        }
        let bytes =
            cell(column, ColumnType::of_field(batch.schema_ref().field(place)), row, is_binary(formats, place), zone);
        data.put_i32(bytes.len() as i32);
        data.put_slice(&bytes);
    }
    DataRow::new(data, batch.num_columns() as i16)
}

fn cell(column: &dyn Array, kind: ColumnType, row: usize, binary: bool, zone: Option<Tz>) -> Vec<u8> {
    match kind {
        ColumnType::String | ColumnType::Json => column.as_string::<i32>().value(row).into(),
        ColumnType::Boolean => scalar(Value::Boolean(column.as_boolean().value(row)), binary),
        ColumnType::Long => scalar(Value::Long(column.as_primitive::<Int64Type>().value(row)), binary),
        ColumnType::Double => scalar(Value::Double(column.as_primitive::<Float64Type>().value(row)), binary),
        ColumnType::StringArray | ColumnType::LongArray | ColumnType::DoubleArray | ColumnType::BooleanArray => {
            let element = kind.element().expect("it is an array");
            let elements = json::elements(column.as_string::<i32>().value(row)).into_iter().flatten();
            let elements = elements.map(|text| json::to_value(text, element)).collect();
            if binary { binary_array(elements, element) } else { text_array(elements) }
        }
        ColumnType::Date => match column.as_primitive::<TimestampMillisecondType>().value(row) {
            midnight if binary => ((midnight.saturating_sub(EPOCH) / DAY) as i32).to_be_bytes().into(),
            midnight => encode::date(midnight).into(),
        },
        ColumnType::Timestamp => match column.as_primitive::<TimestampMillisecondType>().value(row) {
            time if binary => time.saturating_sub(EPOCH).saturating_mul(1_000).to_be_bytes().into(),
            time => match DateTime::from_timestamp_millis(time) {
                Some(at) => {
                    let text =
                        at.with_timezone(&zone.unwrap_or(Tz::UTC)).format("%Y-%m-%d %H:%M:%S%.f%::z").to_string();
                    text.trim_end_matches(":00").into()
                }
                None => if time < 0 { "-infinity" } else { "infinity" }.into(),
            },
        },
    }
}

fn scalar(value: Value, binary: bool) -> Vec<u8> {
    match value {
        Value::Null => b"NULL".into(),
        Value::String(text) => text.into(),
        Value::Boolean(boolean) => vec![if binary { [0, 1] } else { *b"ft" }[usize::from(boolean)]],
        Value::Long(long) if binary => long.to_be_bytes().into(),
        Value::Long(long) => long.to_string().into(),
        Value::Double(double) if binary => double.to_be_bytes().into(),
        Value::Double(double) => format!("{double:?}").trim_end_matches(".0").replace("inf", "Infinity").into(),
    }
}

/// Like `{a,"b c",NULL}`. A string is quoted only where it could be misread.
fn text_array(elements: Vec<Value>) -> Vec<u8> {
    let is_special = |c: char| c.is_ascii_whitespace() || "{},\"\\\x0b".contains(c);
    let element = |value| match value {
        Value::String(text) if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special) => {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")).into()
        }
        other => scalar(other, false),
    };
    [b"{", &elements.into_iter().map(element).collect::<Vec<_>>().join(&b',')[..], b"}"].concat()
}

/// The number of dimensions, whether there are nulls, the elements' type, each dimension's length and first index, and
/// then each element after its length.
fn binary_array(elements: Vec<Value>, element: ColumnType) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_i32((!elements.is_empty()).into());
    bytes.put_i32(elements.contains(&Value::Null).into());
    bytes.put_u32(id(element).0);
    if !elements.is_empty() {
        bytes.put_i32(elements.len() as i32);
        bytes.put_i32(1);
    }
    for value in elements {
        let value = (value != Value::Null).then(|| scalar(value, true));
        bytes.put_i32(value.as_ref().map_or(-1, |value| value.len() as i32));
        bytes.extend(value.unwrap_or_default());
    }
    bytes
}
