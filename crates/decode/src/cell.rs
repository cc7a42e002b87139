//! Converts a record's values to the types of the columns that take them.

use crate::{
    rejection::{Rejection, Result},
    value::{Text, Value, time_text, write_json},
};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_types::{
    ColumnType, Interval, Millis,
    convert::{self, Expected},
    json,
    shaping::ValueFormat,
    time,
};
use std::borrow::Cow;

/// The initial capacity of the buffer for a nested value's JSON, so that it rarely has to grow.
const TYPICAL_JSON_BYTES: usize = 512;

/// A value of a column's stored type.
#[derive(Clone, Copy, Debug)]
pub enum Cell {
    Null,
    /// An integer, a time in milliseconds, or a boolean as 0 or 1.
    Long(i64),
    Double(f64),
    Text(Text),
    /// A value that did not convert, by its position among the stage's faults. It rejects its record only if its row is
    /// needed, so that a `where` can leave out events of another shape.
    Fault(usize),
}

/// What is needed of a declared column to convert a record's value for it.
pub struct Input {
    pub kind: ColumnType,
    pub format: Option<ValueFormat>,
    /// The column's name in rejections, which is its path in the record.
    pub label: String,
}

/// The cell of a value that needs no converting, in a column without a `format`.
#[inline(always)]
pub fn as_it_is(kind: ColumnType, value: Value) -> Option<Cell> {
    match (value, kind) {
        (Value::String(text), ColumnType::String) => Some(Cell::Text(text)),
        (Value::Long(long), ColumnType::Long) => Some(Cell::Long(long)),
        (Value::Long(time), ColumnType::Timestamp) if Interval::ALL.contains(time) => Some(Cell::Long(time)),
        (Value::Long(long), ColumnType::Double) => Some(Cell::Double(long as f64)),
        (Value::Double(double), ColumnType::Double) => Some(Cell::Double(double)),
        (Value::Boolean(boolean), ColumnType::Boolean) => Some(Cell::Long(boolean.into())),
        (Value::Null, _) => Some(Cell::Null),
        _ => None,
    }
}

impl Input {
    /// Converts the value that starts at `tokens[0]` to the column's type. New texts are appended to `scratch`.
    pub fn convert(&self, tokens: &[Value], record: &[u8], scratch: &mut Vec<u8>) -> Result<Cell> {
        let is_formatted_time = self.kind == ColumnType::Timestamp && self.format.is_some();
        if let Some(cell) =
            as_it_is(self.kind, tokens[0]).filter(|cell| !is_formatted_time || matches!(cell, Cell::Null))
        {
            return Ok(cell);
        }
        if self.kind.is_nested() {
            let mut text = Vec::with_capacity(TYPICAL_JSON_BYTES);
            write_json(tokens, record, scratch, &mut text);
            return self.of_json(&text, scratch);
        }
        let value = tokens[0];
        let text = || text_of(value, record, scratch);
        let cell = match (self.kind, value) {
            (ColumnType::String, _) => self.string(value, record, scratch).map(Cell::Text),
            (ColumnType::Long, Value::Time(count, _)) => Ok(Cell::Long(count)),
            (ColumnType::Long, Value::Date(number) | Value::Symbol(_, number)) => Ok(Cell::Long(number.into())),
            (ColumnType::Long, _) => convert::long(&text()).map(Cell::Long),
            (ColumnType::Double, _) => convert::double(&text()).map(Cell::Double),
            (ColumnType::Boolean, Value::Long(bit @ (0 | 1))) => Ok(Cell::Long(bit)),
            (ColumnType::Boolean, _) => convert::boolean(&text()).map(|boolean| Cell::Long(boolean.into())),
            _ => self.time(value, text).and_then(|time| self.checked_time(time)).map(Cell::Long),
        };
        cell.map_err(Rejection::expected)
    }

    /// Converts JSON text to the canonical form that an array column or a `json` column stores.
    pub fn of_json(&self, text: &[u8], scratch: &mut Vec<u8>) -> Result<Cell> {
        let canonical = json::canonical(text, self.kind).map_err(Rejection::new)?;
        Ok(canonical.map_or(Cell::Null, |text| Cell::Text(Text::copied(text.as_bytes(), scratch))))
    }

    fn string(&self, value: Value, record: &[u8], scratch: &mut Vec<u8>) -> std::result::Result<Text, Expected> {
        let made = match (value, &self.format) {
            (Value::Decimal(text) | Value::Symbol(text, _), _) => return Ok(text),
            (Value::Bytes(bytes), Some(ValueFormat::Hex)) => hex(bytes.get(record, scratch)),
            (Value::Bytes(bytes), Some(_)) => BASE64_STANDARD.encode(bytes.get(record, scratch)),
            (Value::Bytes(bytes), None) => {
                let text = str::from_utf8(bytes.get(record, scratch));
                return text.map(|_| bytes).map_err(|_| "UTF-8; give the column the format hex or base64");
            }
            (Value::Object { .. } | Value::Array { .. }, _) => return Err("a string; a json column takes any value"),
            _ => text_of(value, record, scratch).into_owned(),
        };
        Ok(Text::copied(made.as_bytes(), scratch))
    }

    fn time<'a>(&self, value: Value, text: impl Fn() -> Cow<'a, str>) -> std::result::Result<Millis, Expected> {
        match (value.time(), &self.format, value) {
            (Some(time), ..) => Ok(time),
            (_, Some(ValueFormat::Epoch(unit)), Value::Long(count)) => Ok(unit.millis(count)),
            (_, Some(ValueFormat::Epoch(unit)), _) => unit.read(&text()).ok_or("a number, as the column's format says"),
            (_, Some(ValueFormat::Pattern(pattern)), _) => {
                pattern.read(&text(), None).ok_or("a time in the column's format")
            }
            (_, _, Value::Long(_) | Value::Double(_) | Value::Decimal(_)) => convert::time_of_number(&text()),
            _ => convert::time_of_text(&text()),
        }
    }

    /// Refuses a time that is out of range, or that has a time of day although the column holds dates.
    pub fn checked_time(&self, time: Millis) -> std::result::Result<Millis, Expected> {
        match convert::time_in_range(Some(time))? {
            time if self.kind == ColumnType::Date && !time::is_date(time) => Err("a date, without a time of day"),
            time => Ok(time),
        }
    }
}

/// Returns a scalar as text. Null, objects and arrays give an empty text.
fn text_of<'a>(value: Value, record: &'a [u8], scratch: &'a [u8]) -> Cow<'a, str> {
    match value {
        Value::Decimal(text) | Value::String(text) | Value::Bytes(text) | Value::Symbol(text, _) => {
            text.as_str(record, scratch).into()
        }
        Value::Boolean(boolean) => boolean.to_string().into(),
        Value::Long(long) => itoa::Buffer::new().format(long).to_owned().into(),
        Value::Double(double) => convert::text_of_double(double).into(),
        Value::Time(..) | Value::Date(_) => time_text(value).into(),
        Value::Null | Value::Object { .. } | Value::Array { .. } | Value::Name(_) => "".into(),
    }
}

pub fn hex(bytes: &[u8]) -> String {
    let digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    let digits: Vec<_> = bytes.iter().map(|byte| [digit(byte >> 4), digit(byte & 15)]).collect();
    String::from_utf8(digits.into_flattened()).expect("digits are ASCII")
}
