//! The values of a result, in PostgreSQL's text and binary forms.

use crate::{ApiError, Code, encode};
use arrow_array::{
    Array, ArrayRef, BooleanArray, RecordBatch, StringArray,
    cast::AsArray,
    types::{Float64Type, Int64Type, TimestampMillisecondType},
};
use arrow_schema::{DataType, Schema};
use baton_pg_catalog::{Type, arrays};
use baton_sql::pg_catalog::{own_type, type_of};
use baton_types::{Interval, Millis, Value, Zone, json, time::DAY};
use pgwire::messages::data::{FieldDescription, RowDescription};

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
    columns: Vec<Column<'a>>,
}

/// One column of a batch.
pub struct Column<'a> {
    values: Values<'a>,
    /// Set if it has nulls.
    nullable: Option<&'a ArrayRef>,
    form: Form,
}

enum Values<'a> {
    Booleans(&'a BooleanArray),
    Integers(&'a [i64]),
    Floats(&'a [f64]),
    Dates(&'a [Millis]),
    Times(&'a [Millis]),
    Arrays(&'a StringArray),
    Strings(&'a StringArray),
}

impl<'a> Cells<'a> {
    pub fn new(schema: &Schema, batch: &'a RecordBatch, formats: &[i16], zone: Option<Zone>) -> Self {
        let column = |(place, array)| {
            Column::new(array, Form::new(type_of(schema.field(place)), is_binary(formats, place), zone))
        };
        Self { columns: batch.columns().iter().enumerate().map(column).collect() }
    }

    pub fn columns(&self) -> &[Column<'a>] {
        &self.columns
    }

    /// Writes the number of values, and each after its length. Fails if a value in the text form has a zero byte. The
    /// protocol allows none, and psql would show only what precedes it.
    pub fn write_row(&self, row: usize, out: &mut Vec<u8>) -> Result<(), ApiError> {
        out.extend_from_slice(&(self.columns.len() as i16).to_be_bytes());
        for (place, column) in self.columns.iter().enumerate() {
            let value = with_length(out, |out| column.write(row, out));
            if !column.form.is_binary && value.contains(&0) {
                return Err(Code::InvalidQuery.because(format!(
                    "a string in column {} has a zero byte, which PostgreSQL's text format cannot carry; select \
                     TO_JSON_STRING of it, or ask for binary values",
                    place + 1
                )));
            }
        }
        Ok(())
    }
}

/// Puts a length before what `write` appends, and returns those bytes. If it returns false, the length is that of a null.
#[inline]
fn with_length(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> bool) -> &[u8] {
    out.extend_from_slice(&(-1_i32).to_be_bytes());
    let start = out.len();
    if write(out) {
        let length = (out.len() - start) as i32;
        out[start - size_of::<i32>()..start].copy_from_slice(&length.to_be_bytes());
    }
    &out[start..]
}

impl<'a> Column<'a> {
    fn new(array: &'a ArrayRef, form: Form) -> Self {
        let times = || &array.as_primitive::<TimestampMillisecondType>().values()[..];
        let values = match array.data_type() {
            DataType::Boolean => Values::Booleans(array.as_boolean()),
            DataType::Int64 => Values::Integers(array.as_primitive::<Int64Type>().values()),
            DataType::Float64 => Values::Floats(array.as_primitive::<Float64Type>().values()),
            DataType::Timestamp(..) if form.kind == Type::DATE => Values::Dates(times()),
            DataType::Timestamp(..) => Values::Times(times()),
            _ if form.kind.is_array() => Values::Arrays(array.as_string()),
            _ => Values::Strings(array.as_string()),
        };
        Self { values, nullable: Some(array).filter(|it| it.null_count() > 0), form }
    }

    /// Appends a row's value. For a null it returns false instead.
    #[inline]
    pub fn write(&self, row: usize, out: &mut Vec<u8>) -> bool {
        if self.nullable.is_some_and(|array| array.is_null(row)) {
            return false;
        }
        match self.values {
            Values::Booleans(values) => self.form.boolean(values.value(row), out),
            Values::Integers(values) => self.form.integer(values[row], out),
            Values::Floats(values) => self.form.float(values[row], out),
            Values::Dates(values) => self.form.date(values[row], out),
            Values::Times(values) => self.form.time(values[row], out),
            Values::Arrays(values) => self.form.array(values.value(row), out),
            Values::Strings(values) => out.extend_from_slice(values.value(row).as_bytes()),
        }
        true
    }
}

struct Form {
    kind: Type,
    is_binary: bool,
    /// The bytes of a binary integer.
    width: usize,
    /// `None` is UTC.
    zone: Option<Zone>,
}

impl Form {
    fn new(kind: Type, is_binary: bool, zone: Option<Zone>) -> Self {
        Self { kind, is_binary, width: usize::try_from(kind.bytes()).unwrap_or(8).min(8), zone }
    }

    fn boolean(&self, value: bool, out: &mut Vec<u8>) {
        out.push(if self.is_binary { [0, 1] } else { *b"ft" }[usize::from(value)]);
    }

    #[inline]
    fn integer(&self, value: i64, out: &mut Vec<u8>) {
        match (self.is_binary, self.width) {
            (true, 8) => out.extend_from_slice(&value.to_be_bytes()),
            (true, width) => out.extend_from_slice(&value.to_be_bytes()[8 - width..]),
            (false, _) => out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes()),
        }
    }

    fn float(&self, value: f64, out: &mut Vec<u8>) {
        match (self.is_binary, self.kind) {
            (true, Type::FLOAT4) => out.extend_from_slice(&(value as f32).to_be_bytes()),
            (true, _) => out.extend_from_slice(&value.to_be_bytes()),
            _ if value.is_infinite() => out.extend_from_slice(if value < 0.0 { b"-Infinity" } else { b"Infinity" }),
            _ => {
                encode::formatted(format_args!("{value:?}"), out);
                drop_suffix(b".0", out);
            }
        }
    }

    fn date(&self, midnight: Millis, out: &mut Vec<u8>) {
        let days = midnight.saturating_sub(EPOCH).div_euclid(DAY) as i32;
        if self.is_binary { out.extend(days.to_be_bytes()) } else { out.extend(encode::date(midnight).as_bytes()) }
    }

    fn time(&self, time: Millis, out: &mut Vec<u8>) {
        if self.is_binary {
            return out.extend_from_slice(&time.saturating_sub(EPOCH).saturating_mul(1_000).to_be_bytes());
        }
        // The usual case, which chrono's formats would make several times slower.
        if self.zone.is_none() && Interval::ALL.contains(time) {
            let separator = out.len() + "2000-01-01".len();
            encode::utc(time, out);
            out[separator] = b' ';
            drop_suffix(b"Z", out);
            drop_suffix(b".000", out);
            return out.extend_from_slice(b"+00");
        }
        let Some(at) = self.zone.unwrap_or(Zone::UTC).local(time) else {
            return out.extend_from_slice(if time < 0 { b"-infinity" } else { b"infinity" });
        };
        out.extend_from_slice(at.format("%Y-%m-%d %H:%M:%S%.f%::z").to_string().trim_end_matches(":00").as_bytes());
    }

    /// Encodes an array. `text` is the array as a result holds it, in JSON.
    fn array(&self, text: &str, out: &mut Vec<u8>) {
        let form = Self::new(self.kind.element(), self.is_binary, self.zone);
        let elements = json::elements(text).into_iter().flatten();
        let alone = |text| {
            let mut bytes = Vec::new();
            form.element(text, &mut bytes).then_some(bytes)
        };
        if !self.is_binary {
            let texts = elements.map(|it| String::from_utf8(alone(it)?).ok());
            return out.extend_from_slice(arrays::format(texts).as_bytes());
        }
        let (count, has_null) = (elements.clone().count() as i32, elements.clone().any(|it| alone(it).is_none()));
        // A binary array starts with its number of dimensions, a flag for nulls, and its elements' type. Unless it is
        // empty, its length and first index follow.
        let header = [i32::from(count > 0), has_null.into(), form.kind.id() as i32, count, 1];
        out.extend(header.iter().take(if count > 0 { 5 } else { 3 }).flat_map(|it| it.to_be_bytes()));
        elements.for_each(|it| _ = with_length(out, |out| form.element(it, out)));
    }

    /// Encodes one element of an array from its JSON `text`. For a null it returns false instead.
    fn element(&self, text: &str, out: &mut Vec<u8>) -> bool {
        match json::to_value(text, own_type(self.kind)) {
            _ if self.kind == Type::JSON => out.extend_from_slice(text.as_bytes()),
            Value::Null => return false,
            Value::Boolean(it) => self.boolean(it, out),
            Value::Long(it) => self.integer(it, out),
            Value::Double(it) => self.float(it, out),
            Value::String(it) => out.extend_from_slice(it.as_bytes()),
        }
        true
    }
}

fn drop_suffix(suffix: &[u8], out: &mut Vec<u8>) {
    out.truncate(out.strip_suffix(suffix).map_or(out.len(), <[u8]>::len));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortcut_for_utc_writes_times_as_any_zone_does() {
        for time in [Interval::ALL.from, -1, 0, 100, 1_700_000_040_000, 1_700_000_000_120, Interval::ALL.to - 1] {
            let [short, long] = [None, Some(Zone::UTC)].map(|zone| {
                let mut out = Vec::new();
                Form::new(Type::TIMESTAMPTZ, false, zone).time(time, &mut out);
                String::from_utf8(out).unwrap()
            });
            assert_eq!(short, long);
        }
    }
}
