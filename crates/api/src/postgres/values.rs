//! The values of a result, in PostgreSQL's text and binary forms.

use crate::{ApiError, Code, encode};
use arrow_array::{
    Array, ArrayRef, RecordBatch,
    cast::AsArray,
    types::{Float64Type, Int64Type, TimestampMillisecondType},
};
use arrow_schema::{DataType, Schema};
use baton_pg_catalog::{Type, arrays};
use baton_sql::pg_catalog::{own_type, type_of};
use baton_types::{Millis, Value, Zone, json, time::DAY};
use bytes::{BufMut, BytesMut};
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};

/// PostgreSQL's epoch, from which binary times count: the start of the year 2000.
pub const EPOCH: Millis = 946_684_800_000;
pub const BINARY: i16 = 1;

/// Whether the value at `place` is in binary form. `codes` has a format code for each value, one for all values, or
/// none if all are text.
pub fn is_binary(codes: &[i16], place: usize) -> bool {
    codes.get(if codes.len() == 1 { 0 } else { place }) == Some(&BINARY)
}

pub fn describe(schema: &Schema, formats: &[i16]) -> RowDescription {
    let field = |(place, field): (usize, &arrow_schema::FieldRef)| {
        let kind = type_of(field);
        FieldDescription::new(field.name().clone(), 0, 0, kind.id(), kind.bytes(), -1, is_binary(formats, place).into())
    };
    RowDescription::new(schema.fields().iter().enumerate().map(field).collect())
}

/// A batch of rows, with the form that each column is to be sent in.
pub struct Cells<'a> {
    columns: Vec<(&'a ArrayRef, Form)>,
}

impl<'a> Cells<'a> {
    pub fn new(schema: &Schema, batch: &'a RecordBatch, formats: &[i16], zone: Option<Zone>) -> Self {
        let form = |(place, field): (usize, &arrow_schema::FieldRef)| Form {
            kind: type_of(field),
            is_binary: is_binary(formats, place),
            zone: zone.unwrap_or(Zone::UTC),
        };
        Self { columns: batch.columns().iter().zip(schema.fields().iter().enumerate().map(form)).collect() }
    }

    pub fn width(&self) -> usize {
        self.columns.len()
    }

    pub fn of_row(&self, row: usize) -> impl Iterator<Item = Option<Vec<u8>>> {
        self.columns.iter().map(move |(column, form)| column.is_valid(row).then(|| form.cell(column, row)))
    }

    pub fn write_with_lengths(&self, row: usize, out: &mut BytesMut) {
        self.of_row(row).for_each(|value| put_with_length(value, out));
    }

    /// Fails if a value in the text form has a zero byte. The protocol allows none, and psql would show only what precedes it.
    pub fn message(&self, row: usize) -> Result<DataRow, ApiError> {
        let mut data = BytesMut::new();
        for (place, (value, (_, form))) in self.of_row(row).zip(&self.columns).enumerate() {
            if !form.is_binary && value.as_ref().is_some_and(|text| text.contains(&0)) {
                return Err(Code::InvalidQuery.because(format!(
                    "a string in column {} has a zero byte, which PostgreSQL's text format cannot carry; select \
                     TO_JSON_STRING of it, or ask for binary values",
                    place + 1
                )));
            }
            put_with_length(value, &mut data);
        }
        Ok(DataRow::new(data, self.width() as i16))
    }
}

/// Writes a value after its length. A null is written as the length -1.
fn put_with_length(value: Option<Vec<u8>>, out: &mut impl BufMut) {
    out.put_i32(value.as_ref().map_or(-1, |bytes| bytes.len() as i32));
    out.put_slice(&value.unwrap_or_default());
}

#[derive(Clone, Copy)]
struct Form {
    kind: Type,
    is_binary: bool,
    zone: Zone,
}

impl Form {
    fn cell(self, column: &dyn Array, row: usize) -> Vec<u8> {
        match column.data_type() {
            DataType::Boolean => self.boolean(column.as_boolean().value(row)),
            DataType::Int64 => self.integer(column.as_primitive::<Int64Type>().value(row)),
            DataType::Float64 => self.float(column.as_primitive::<Float64Type>().value(row)),
            DataType::Timestamp(..) if self.kind == Type::DATE => {
                self.date(column.as_primitive::<TimestampMillisecondType>().value(row))
            }
            DataType::Timestamp(..) => self.time(column.as_primitive::<TimestampMillisecondType>().value(row)),
            _ if self.kind.is_array() => self.array(column.as_string::<i32>().value(row)),
            _ => column.as_string::<i32>().value(row).into(),
        }
    }

    fn boolean(self, value: bool) -> Vec<u8> {
        vec![if self.is_binary { [0, 1] } else { *b"ft" }[usize::from(value)]]
    }

    fn integer(self, value: i64) -> Vec<u8> {
        let width = usize::try_from(self.kind.bytes()).unwrap_or(8).min(8);
        if self.is_binary { value.to_be_bytes()[8 - width..].into() } else { value.to_string().into() }
    }

    fn float(self, value: f64) -> Vec<u8> {
        match (self.is_binary, self.kind) {
            (true, Type::FLOAT4) => (value as f32).to_be_bytes().into(),
            (true, _) => value.to_be_bytes().into(),
            (false, _) => format!("{value:?}").trim_end_matches(".0").replace("inf", "Infinity").into(),
        }
    }

    fn date(self, midnight: Millis) -> Vec<u8> {
        let days = midnight.saturating_sub(EPOCH).div_euclid(DAY) as i32;
        if self.is_binary { days.to_be_bytes().into() } else { encode::date(midnight).into() }
    }

    fn time(self, time: Millis) -> Vec<u8> {
        if self.is_binary {
            return time.saturating_sub(EPOCH).saturating_mul(1_000).to_be_bytes().into();
        }
        let Some(at) = self.zone.local(time) else {
            return if time < 0 { "-infinity" } else { "infinity" }.into();
        };
        let text = at.format("%Y-%m-%d %H:%M:%S%.f%::z").to_string();
        text.trim_end_matches(":00").into()
    }

    /// Encodes an array. `text` is the array as a result holds it, in JSON.
    fn array(self, text: &str) -> Vec<u8> {
        let form = Self { kind: self.kind.element(), ..self };
        let elements = json::elements(text).into_iter().flatten().map(|it| form.element(it));
        if !self.is_binary {
            return arrays::format(elements.map(|it| it.and_then(|bytes| String::from_utf8(bytes).ok()))).into();
        }
        let (count, has_null) = (elements.clone().count() as i32, elements.clone().any(|it| it.is_none()));
        // A binary array starts with its number of dimensions, a flag for nulls, and its elements' type. Unless it is
        // empty, its length and first index follow.
        let header = [i32::from(count > 0), has_null.into(), form.kind.id() as i32, count, 1];
        let mut out: Vec<_> =
            header.iter().take(if count > 0 { 5 } else { 3 }).flat_map(|it| it.to_be_bytes()).collect();
        elements.for_each(|it| put_with_length(it, &mut out));
        out
    }

    /// Encodes one element of an array from its JSON `text`. A null gives `None`.
    fn element(self, text: &str) -> Option<Vec<u8>> {
        match json::to_value(text, own_type(self.kind)) {
            _ if self.kind == Type::JSON => Some(text.into()),
            Value::Null => None,
            Value::Boolean(it) => Some(self.boolean(it)),
            Value::Long(it) => Some(self.integer(it)),
            Value::Double(it) => Some(self.float(it)),
            Value::String(it) => Some(it.into()),
        }
    }
}
