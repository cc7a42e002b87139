//! Converts a record's values to the types of the columns that take them.

use crate::{
    numbers::{MAX_EXACT_WHOLE, is_changed_amount, is_changed_as_double, is_rounded_as_double, needs_no_time_format},
    rejection::{Rejection, Result},
    value::{Text, Value, children, time_text, write_json},
};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_types::{
    ColumnType, Millis,
    convert::{self, Expected, LIKELY_TIMES, TimeUnit},
    datasketch::SketchKind,
    json,
    shaping::{Decoding, ValueFormat},
    time, time_text,
};
use std::{borrow::Cow, sync::OnceLock};

/// The initial capacity of the buffer for a nested value's JSON, so that it rarely has to grow.
const TYPICAL_JSON_BYTES: usize = 512;
/// PostgreSQL's further words for false and for true.
const BOOLEAN_WORDS: [[&str; 4]; 2] = [["f", "n", "no", "off"], ["t", "y", "yes", "on"]];

const DAY_NANOS: u64 = time::DAY as u64 * 1_000_000;

const WITHOUT_COMMAS: Expected = "a number without commas; give the column the format 1,234.5 or 1.234,5";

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

/// Where records come from.
#[derive(Clone, Copy, PartialEq)]
pub enum Provenance {
    Kafka,
    BuiltinLog,
    Load,
}

/// What is needed of a declared column to convert a record's value for it.
pub struct Input {
    pub kind: ColumnType,
    pub format: Option<ValueFormat>,
    pub decoding: Decoding,
    pub provenance: Provenance,
    /// The column's name in rejections, which is its path in the record.
    pub label: String,
    /// Whether it is a [twin](crate::nanos), whose cells are the nanoseconds that its column drops.
    pub is_twin: bool,
    /// The position of its own twin.
    pub twin: Option<usize>,
    /// Its entry in [`baton_types::shaping::Conventions::units`].
    pub settled_unit: Option<u64>,
    /// Without that, the unit of the first time that it has been given.
    pub first_unit: OnceLock<u64>,
    /// Whether a key or an id is made of it.
    pub identifies: bool,
}

/// The cell of a value that needs no converting, in a column without a `format`.
#[inline(always)]
pub fn as_it_is(kind: ColumnType, value: Value) -> Option<Cell> {
    match (value, kind) {
        (Value::String(text), ColumnType::String) => Some(Cell::Text(text)),
        (Value::Long(long), ColumnType::Long) => Some(Cell::Long(long)),
        (Value::Long(time), ColumnType::Timestamp) if LIKELY_TIMES.contains(&time) => Some(Cell::Long(time)),
        (Value::Long(long), ColumnType::Double) if long.unsigned_abs() <= MAX_EXACT_WHOLE => {
            Some(Cell::Double(long as f64))
        }
        (Value::Double(double), ColumnType::Double) => Some(Cell::Double(double)),
        (Value::Boolean(boolean), ColumnType::Boolean) => Some(Cell::Long(boolean.into())),
        (Value::Null, _) => Some(Cell::Null),
        _ => None,
    }
}

impl Input {
    /// Whether [`as_it_is`] gives its cells. Otherwise a number's meaning as a time must be looked at.
    pub fn takes_values_as_they_are(&self) -> bool {
        !self.is_twin && (self.kind != ColumnType::Timestamp || self.format.is_none())
    }

    /// Converts the value that starts at `tokens[0]` to the column's type. New texts are appended to `scratch`.
    pub fn convert(&self, tokens: &[Value], record: &[u8], scratch: &mut Vec<u8>) -> Result<Cell> {
        if let Some(cell) =
            as_it_is(self.kind, tokens[0]).filter(|cell| self.takes_values_as_they_are() || matches!(cell, Cell::Null))
        {
            return Ok(cell);
        }
        if self.is_twin {
            return Ok(self.nanos(tokens[0], || text_of(tokens[0], record, scratch)).map_or(Cell::Null, Cell::Long));
        }
        if let Some(kind) = self.kind.sketch() {
            return sketch(kind, tokens[0], record, scratch);
        }
        if let Value::ConnectTime(count, unit) = tokens[0] {
            let value = match self.kind.stored() {
                ColumnType::Timestamp | ColumnType::Long => Value::Time(count, unit),
                ColumnType::Double => {
                    Value::Long(self.count_of_time(count, unit.nanos()).map_err(Rejection::expected)?)
                }
                _ => Value::Long(count),
            };
            return self.convert(&[value], record, scratch);
        }
        if self.provenance == Provenance::Load && matches!(self.kind, ColumnType::Double | ColumnType::DoubleArray) {
            tokens.iter().try_for_each(|value| self.check_digits(*value, record, scratch))?;
        }
        if self.decoding >= Decoding::V0_3_1 {
            match self.kind {
                ColumnType::Long if matches!(tokens[0], Value::FarTime(_)) && self.unit().is_none() => {
                    return Err(Rejection::expected("a time from 1678 to 2261, whose nanoseconds fit a long"));
                }
                ColumnType::Long | ColumnType::Timestamp | ColumnType::Date => {}
                _ if tokens.iter().any(|token| token.lacks_true_text() && !self.takes_days(*token)) => {
                    return Err(Rejection::expected("a time in the years 1 to 9999"));
                }
                _ => {}
            }
        }
        if self.kind.is_nested() {
            let mut text = Vec::with_capacity(TYPICAL_JSON_BYTES);
            if self.kind.element().is_some() && self.decoding >= Decoding::V0_3_1 {
                self.write_elements(tokens, record, scratch, &mut text)?;
            } else {
                write_json(&self.with_long_numbers_quoted(tokens, record, scratch), record, scratch, &mut text);
            }
            return self.of_json(&text, scratch);
        }
        let value = tokens[0];
        let text = || text_of(value, record, scratch);
        let cell = match (self.kind, value) {
            (ColumnType::String, _) => self.string(value, record, scratch).map(Cell::Text),
            (ColumnType::Long, Value::Time(count, unit)) => self.count_of_time(count, unit.nanos()).map(Cell::Long),
            (ColumnType::Long, Value::FarTime(count)) => {
                self.count_of_time(count, TimeUnit::Micro.nanos()).map(Cell::Long)
            }
            (ColumnType::Long, Value::Date(days)) if self.unit().is_some() || self.provenance != Provenance::Load => {
                self.count_of_time(days.into(), DAY_NANOS).map(Cell::Long)
            }
            (ColumnType::Long, Value::Date(number) | Value::Symbol(_, number)) => Ok(Cell::Long(number.into())),
            (ColumnType::Long, _) => self.plain_number(value, text()).and_then(|it| long(&it)).map(Cell::Long),
            (ColumnType::Double, _) => {
                self.plain_number(value, text()).and_then(|it| self.double(&it)).map(Cell::Double)
            }
            (ColumnType::Boolean, Value::Long(bit @ (0 | 1))) => Ok(Cell::Long(bit)),
            (ColumnType::Boolean, _) => self.boolean(&text()).map(|boolean| Cell::Long(boolean.into())),
            _ => self.time(value, text).and_then(|time| self.checked_time(time)).map(Cell::Long),
        };
        cell.map_err(Rejection::expected)
    }

    /// Refuses an exact number that a double would round. A fraction in text may itself be rounded, so it passes.
    fn check_digits(&self, value: Value, record: &[u8], scratch: &[u8]) -> Result<()> {
        // The rows of a batch have no record, and their decimals are declared as such.
        let (text, is_declared) = (|| text_of(value, record, scratch), record.is_empty());
        match value {
            Value::Double(_) => Ok(()),
            _ if self.plain_number(value, text()).is_ok_and(|text| is_rounded_as_double(&text)) => {
                Err(Rejection::new("a double would round this whole number; make the column a long or a string"))
            }
            Value::Decimal(_) if is_declared && is_changed_as_double(&text()) => Err(Rejection::new(
                "a double would round this decimal; make the column a string, from which another can be computed with \
                 \"as\": \"CAST(... AS DOUBLE)\"",
            )),
            _ => Ok(()),
        }
    }

    /// A `json` column's numbers are doubles or have 64 bits. Any other becomes a string, which keeps its digits.
    fn with_long_numbers_quoted<'a>(&self, tokens: &'a [Value], record: &[u8], scratch: &[u8]) -> Cow<'a, [Value]> {
        let mut quoted = Cow::Borrowed(tokens);
        for (at, token) in tokens.iter().enumerate().filter(|_| self.decoding >= Decoding::V0_4) {
            if let Value::Decimal(digits) = *token
                && let text = text_of(*token, record, scratch)
                && (json::is_long_number(&text) || self.decoding >= Decoding::V0_4_1 && is_changed_amount(&text))
            {
                quoted.to_mut()[at] = Value::String(digits);
            }
        }
        quoted
    }

    /// A date among longs is its count of days, as it would be alone.
    fn takes_days(&self, element: Value) -> bool {
        self.kind == ColumnType::LongArray && matches!(element, Value::Date(_))
    }

    /// Writes an array, or a lone value as an array of one. A decimal is written as a string, so that it converts from
    /// its digits as it would alone, and not from a double. So are a file's bytes, which old writers use for text.
    fn write_elements(&self, tokens: &[Value], record: &[u8], scratch: &[u8], to: &mut Vec<u8>) -> Result<()> {
        let lone = (!matches!(tokens[0], Value::Array { .. })).then_some(tokens);
        to.push(b'[');
        for element in lone.into_iter().chain(children(tokens).filter(|_| lone.is_none())) {
            match element[0] {
                Value::Decimal(digits) => write_json(&[Value::String(digits)], record, scratch, to),
                Value::Date(days) if self.takes_days(element[0]) => {
                    write_json(&[Value::Long(days.into())], record, scratch, to);
                }
                Value::Bytes(bytes) if self.provenance == Provenance::Load => {
                    str::from_utf8(bytes.get(record, scratch))
                        .map_err(|_| Rejection::expected("UTF-8; a json column takes any bytes, in Base64"))?;
                    write_json(&[Value::String(bytes)], record, scratch, to);
                }
                _ => write_json(element, record, scratch, to),
            }
            to.push(b',');
        }
        to.pop_if(|last| *last == b',');
        to.push(b']');
        Ok(())
    }

    fn unit(&self) -> Option<TimeUnit> {
        if let Some(ValueFormat::Epoch(unit)) = self.format { Some(unit) } else { None }
    }

    /// What a number stores of a time whose `unit` has so many nanoseconds. Without a `format`, a stream keeps to its first unit. Files
    /// have no first, so a load needs the `format`.
    fn count_of_time(&self, count: i64, unit: u64) -> std::result::Result<i64, Expected> {
        let nanos = i128::from(count) * i128::from(unit);
        let count_in = |wanted: u64| {
            let count = nanos.checked_div_euclid(wanted.into()).and_then(|it| it.try_into().ok());
            count.ok_or("a time whose count in the column's unit fits a long")
        };
        match (self.unit(), self.settled_unit) {
            (Some(wanted), _) => count_in(wanted.nanos()),
            _ if self.provenance == Provenance::Load => Err(
                "a number, not a time; make the column a timestamp, or give it the format epoch_s, epoch_ms, epoch_us or epoch_ns",
            ),
            (_, Some(settled)) if settled == unit => Ok(count),
            (_, Some(settled))
                if (self.identifies || settled == DAY_NANOS) && nanos.checked_rem(settled.into()) != Some(0) =>
            {
                Err("a time that is whole in the unit of the column's first times; read finer ones into a new column")
            }
            (_, Some(settled)) => count_in(settled),
            (_, None) => {
                self.first_unit.get_or_init(|| unit);
                Ok(count)
            }
        }
    }

    /// The nanoseconds that [`Self::time`] drops. `None` if the value is no time, or is loaded and a whole millisecond.
    fn nanos<'a>(&self, value: Value, text: impl Fn() -> Cow<'a, str>) -> Option<i64> {
        if self.kind.is_number() {
            let (count, unit) = match value {
                Value::Time(count, unit) | Value::ConnectTime(count, unit) => (count, unit),
                Value::FarTime(count) => (count, TimeUnit::Micro),
                _ => return None,
            };
            let settled = self.settled_unit.filter(|_| self.unit().is_none())?;
            return (i128::from(count) * i128::from(unit.nanos())).checked_rem_euclid(settled.into())?.try_into().ok();
        }
        let of_number = |unit: TimeUnit, number: &str| unit.read_nanos(number);
        let nanos = match (value, &self.format) {
            (Value::Time(count, unit) | Value::ConnectTime(count, unit), _) => {
                of_number(unit, itoa::Buffer::new().format(count))
            }
            (Value::FarTime(count), _) => of_number(TimeUnit::Micro, itoa::Buffer::new().format(count)),
            (_, Some(ValueFormat::Pattern(pattern))) => pattern.read_nanos(&text()),
            _ => {
                let (time, text) = (self.time(value, &text).ok()?, text());
                match self.unit().into_iter().chain(TimeUnit::ALL).find(|unit| unit.read(&text) == Some(time)) {
                    Some(unit) => of_number(unit, &text),
                    None => time_text::read_nanos(&text),
                }
            }
        };
        self.unless_rounded(nanos)
    }

    /// Only a load may have a version that a query has rounded. Parquet's writers and Python pad that with zeros.
    pub fn unless_rounded(&self, nanos: Option<i64>) -> Option<i64> {
        nanos.filter(|it| *it != 0).or((self.provenance != Provenance::Load).then_some(0))
    }

    /// Applies a number's `format` to the text of a string. The record's own numbers have no separators.
    fn plain_number<'a>(&self, value: Value, text: Cow<'a, str>) -> std::result::Result<Cow<'a, str>, Expected> {
        match (&self.format, value) {
            (Some(ValueFormat::Number(sign)), Value::String(_) | Value::Bytes(_)) => {
                sign.plain(&text).map(Cow::Owned).ok_or("a number in the column's format")
            }
            _ => Ok(text),
        }
    }

    /// A load also takes the words for the doubles that JSON has no numbers for, such as `inf` and `NaN`.
    fn double(&self, text: &str) -> std::result::Result<f64, Expected> {
        convert::double(text).or_else(|expected| match text.parse() {
            Ok(word) if self.provenance == Provenance::Load && text.ends_with(char::is_alphabetic) => Ok(word),
            _ if text.contains(',') => Err(WITHOUT_COMMAS),
            _ => Err(expected),
        })
    }

    fn boolean(&self, text: &str) -> std::result::Result<bool, Expected> {
        convert::boolean(text).or_else(|expected| {
            let found = BOOLEAN_WORDS.iter().position(|words| words.iter().any(|it| it.eq_ignore_ascii_case(text)));
            found.filter(|_| self.decoding >= Decoding::V0_4).map(|bit| bit == 1).ok_or(expected)
        })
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
            (_, Some(ValueFormat::Epoch(unit)), _) => {
                let text = text();
                let is_text = || self.decoding >= Decoding::V0_4 && convert::double(&text).is_err();
                let as_text = || convert::time_of_text_by(self.decoding, &text).ok().filter(|_| is_text());
                unit.read(&text).or_else(as_text).ok_or("a number, as the column's format says")
            }
            (_, Some(ValueFormat::Pattern(pattern)), _) => {
                let is_strict = self.decoding >= Decoding::V0_3_1;
                let time = if is_strict { pattern.read_strictly(&text()) } else { pattern.read(&text(), None) };
                time.ok_or("a time in the column's format")
            }
            (_, _, Value::Long(time)) if needs_no_time_format(time) => Ok(time),
            (_, _, Value::Long(_) | Value::Double(_) | Value::Decimal(_)) => match convert::time_of_number(&text()) {
                time if self.decoding < Decoding::V0_4 || time.is_ok_and(needs_no_time_format) => time,
                _ => Err(
                    "the milliseconds of a time from 1979 to 2199; for another number, give the column a format such as \
                          epoch_s, epoch_ms or yyyyMMdd, or write the time as in 2027-01-04T08:00:00Z",
                ),
            },
            _ => convert::time_of_text_by(self.decoding, &text()),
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

/// Takes a sketch's bytes, or their Base64.
pub fn sketch(kind: SketchKind, value: Value, record: &[u8], scratch: &mut Vec<u8>) -> Result<Cell> {
    let text = match value {
        Value::Bytes(bytes) => kind.text_of_bytes(bytes.get(record, scratch)),
        other => kind.checked_text(text_of(other, record, scratch).as_bytes()),
    };
    Ok(Cell::Text(Text::copied(text.map_err(Rejection::new)?.as_bytes(), scratch)))
}

fn long(text: &str) -> std::result::Result<i64, Expected> {
    convert::long(text).map_err(|expected| if text.contains(',') { WITHOUT_COMMAS } else { expected })
}

/// Returns a scalar as text. Null, objects and arrays give an empty text.
fn text_of<'a>(value: Value, record: &'a [u8], scratch: &'a [u8]) -> Cow<'a, str> {
    match value {
        Value::Decimal(text) | Value::String(text) | Value::Bytes(text) | Value::Symbol(text, _) => {
            text.as_str(record, scratch).into()
        }
        Value::Boolean(boolean) => boolean.to_string().into(),
        Value::Long(long) | Value::ConnectTime(long, _) => itoa::Buffer::new().format(long).to_owned().into(),
        Value::Double(double) => convert::text_of_double(double).into(),
        Value::Time(..) | Value::FarTime(_) | Value::Date(_) => time_text(value).into(),
        Value::Null | Value::Object { .. } | Value::Array { .. } | Value::Name(_) => "".into(),
    }
}

pub fn hex(bytes: &[u8]) -> String {
    let digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    let digits: Vec<_> = bytes.iter().map(|byte| [digit(byte >> 4), digit(byte & 15)]).collect();
    String::from_utf8(digits.into_flattened()).expect("digits are ASCII")
}
