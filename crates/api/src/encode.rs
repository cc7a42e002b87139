//! Writes results as JSON or CSV, straight from their Arrow columns.

use crate::{
    ApiError,
    buffer::{INLINE_BYTES, ReplyBuffer},
    error::Code,
};
use arrow_array::{
    Array, BooleanArray, StringArray,
    cast::AsArray,
    types::{Float64Type, Int64Type, TimestampMillisecondType},
};
use baton_sql::{Estimate, Rows};
use baton_types::{ColumnType, Interval, Millis, Zone, in_flight::Reservation, time};
use bytes::Bytes;
use chrono::{DateTime, Datelike, SecondsFormat, Timelike};
use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    fmt,
    io::Write,
};
use tokio_util::sync::CancellationToken;

/// An estimate of one encoded value's size, used to size buffers.
const VALUE_BYTES: usize = 16;

/// How one row is written.
#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Array,
    Object,
    Csv,
    /// CSV in which an empty line marks the end, as Druid's clients expect. A lone null is therefore written as `""`.
    CsvWithEndMark,
}

impl Shape {
    pub fn is_csv(self) -> bool {
        matches!(self, Self::Csv | Self::CsvWithEndMark)
    }
}

/// How rows are encoded: their shape, their separator, and the time zone of their timestamps.
pub struct Layout {
    pub shape: Shape,
    /// The byte that is written after every row.
    pub separator: u8,
    pub zone: Option<Zone>,
}

/// Calls `write` with a buffer of about the right size, on another thread if there is much to write.
pub async fn reply(
    rows: Rows,
    write: impl FnOnce(&Rows, &mut ReplyBuffer) -> Result<(), ApiError> + Send + 'static,
) -> Result<Bytes, ApiError> {
    let (expected_bytes, held) = (expected_bytes(&rows), Reservation::new(rows.bytes())?);
    write_reply(expected_bytes, move |out| write(&rows, out).map(|()| drop(held))).await
}

/// Estimates the encoded size of `rows`, assuming that each value comes with its column's name.
pub fn expected_bytes(rows: &Rows) -> usize {
    let row_bytes: usize = rows.schema.fields().iter().map(|field| field.name().len() + VALUE_BYTES).sum();
    rows.bytes() + row_bytes * rows.count()
}

/// Builds a reply with `write`, on a blocking thread if it is expected to be large. Dropping the future stops `write`
/// at its next check of the buffer.
pub async fn write_reply(
    expected_bytes: usize,
    write: impl FnOnce(&mut ReplyBuffer) -> Result<(), ApiError> + Send + 'static,
) -> Result<Bytes, ApiError> {
    let finish = move |mut out: ReplyBuffer| write(&mut out).and_then(|()| out.finish());
    if expected_bytes <= INLINE_BYTES {
        return finish(ReplyBuffer::new(512 + expected_bytes / 2, None));
    }
    let abandoned = CancellationToken::new();
    let out = ReplyBuffer::new(INLINE_BYTES, Some(abandoned.clone()));
    let _abandon_when_dropped = abandoned.drop_guard();
    tokio::task::spawn_blocking(baton_types::cpu_usage::inherited_call(|| finish(out)))
        .await
        .map_err(|error| Code::Internal.because(error))?
}

pub fn rows(rows: &Rows, layout: &Layout, out: &mut ReplyBuffer) -> Result<(), ApiError> {
    rows_with_strings(rows, layout, |_| false, out)
}

/// The key of each column in an object. A parser would keep only one value of a repeated key, so as in Druid a second `id`
/// becomes `id0`, or gets the first number that makes it no other column's name.
pub fn object_keys(rows: &Rows) -> Vec<String> {
    let names = || rows.schema.fields().iter().map(|field| field.name());
    let (mut taken, mut numbers): (HashSet<_>, HashMap<_, _>) = (names().cloned().collect(), HashMap::new());
    let key = |name: &String| match numbers.entry(name.clone()) {
        Entry::Vacant(first) => {
            first.insert(0_usize..);
            name.clone()
        }
        Entry::Occupied(mut next) => {
            let mut numbered = next.get_mut().map(|number| format!("{name}{number}"));
            numbered.find(|key| taken.insert(key.clone())).expect("numbers do not run out")
        }
    };
    names().map(key).collect()
}

/// Like [`rows`], but arrays and JSON values whose type `is_stringified` are written as strings that hold their text.
pub fn rows_with_strings(
    rows: &Rows,
    layout: &Layout,
    is_stringified: impl Fn(ColumnType) -> bool,
    out: &mut ReplyBuffer,
) -> Result<(), ApiError> {
    let kind =
        |field| Some(ColumnType::of_field(field)).filter(|it| !is_stringified(*it)).unwrap_or(ColumnType::String);
    let key = |name: String| {
        let mut key = Vec::new();
        json_string(&name, &mut key);
        key.push(b':');
        key
    };
    let (open, close, keys): (&[u8], &[u8], Vec<_>) = match layout.shape {
        Shape::Array => (b"[", b"]", Vec::new()),
        Shape::Object => (b"{", b"}", object_keys(rows).into_iter().map(key).collect()),
        Shape::Csv | Shape::CsvWithEndMark => (b"", b"", Vec::new()),
    };
    for batch in &rows.batches {
        let columns = batch.columns().iter().zip(rows.schema.fields());
        let columns = columns.map(|(array, field)| Ok((array.nulls(), Values::of(array, kind(field))?)));
        let columns = columns.collect::<Result<Vec<_>, ApiError>>()?;
        for row in 0..batch.num_rows() {
            out.extend_from_slice(open);
            for (i, (nulls, values)) in columns.iter().enumerate() {
                if i > 0 {
                    out.push(b',');
                }
                out.extend_from_slice(keys.get(i).map_or(&[], |key| &key[..]));
                match (nulls.is_some_and(|nulls| nulls.is_null(row)), layout.shape) {
                    (false, _) => values.write(row, layout, out),
                    (true, Shape::CsvWithEndMark) if columns.len() == 1 => out.extend_from_slice(b"\"\""),
                    (true, Shape::Csv | Shape::CsvWithEndMark) => {}
                    (true, _) => out.extend_from_slice(b"null"),
                }
                out.check()?;
            }
            out.extend_from_slice(close);
            out.push(layout.separator);
        }
    }
    Ok(())
}

/// Writes a JSON list in the shape of the rows, with `[low, high]` for each estimated value and null for the others.
pub fn bounds(rows: &Rows, estimate: &Estimate, out: &mut ReplyBuffer) -> Result<(), ApiError> {
    let layout = Layout { shape: Shape::Array, separator: b',', zone: None };
    let column = |place| {
        let values = |end| Values::of(end, ColumnType::of_field(rows.schema.field(place)));
        estimate.ends_of(place).map(|[low, high]| Ok((low, [values(low)?, values(high)?]))).transpose()
    };
    let columns = (0..rows.schema.fields().len()).map(column).collect::<Result<Vec<_>, ApiError>>()?;
    out.push(b'[');
    for row in 0..rows.count() {
        out.push(b'[');
        for column in &columns {
            let Some((_, ends)) = column.as_ref().filter(|(low, _)| low.is_valid(row)) else {
                out.extend_from_slice(b"null,");
                continue;
            };
            for (opening, end) in [b'[', b','].into_iter().zip(ends) {
                out.push(opening);
                end.write(row, &layout, out);
            }
            out.extend_from_slice(b"],");
        }
        close(b']', out);
        out.push(b',');
        out.check()?;
    }
    close(b']', out);
    Ok(())
}

/// Ends a JSON list or object whose every item was followed by a comma.
pub fn close(bracket: u8, out: &mut Vec<u8>) {
    out.pop_if(|last| *last == b',');
    out.push(bracket);
}

enum Values<'a> {
    Times(&'a [Millis]),
    Longs(&'a [i64]),
    Doubles(&'a [f64]),
    Booleans(&'a BooleanArray),
    Strings(&'a StringArray),
    Dates(&'a [Millis]),
    /// Arrays or JSON values, as their text.
    Nested(&'a StringArray),
}

impl<'a> Values<'a> {
    fn of(array: &'a dyn Array, kind: ColumnType) -> Result<Self, ApiError> {
        let times = || array.as_primitive_opt::<TimestampMillisecondType>().map(|it| &it.values()[..]);
        let values = match kind {
            ColumnType::Timestamp => times().map(Self::Times),
            ColumnType::Date => times().map(Self::Dates),
            ColumnType::Long => array.as_primitive_opt::<Int64Type>().map(|it| Self::Longs(it.values())),
            ColumnType::Double => array.as_primitive_opt::<Float64Type>().map(|it| Self::Doubles(it.values())),
            ColumnType::Boolean => array.as_boolean_opt().map(Self::Booleans),
            ColumnType::String | ColumnType::Theta | ColumnType::Hll => array.as_string_opt().map(Self::Strings),
            _ => array.as_string_opt().map(Self::Nested),
        };
        values.ok_or_else(|| Code::Internal.because(format!("a result has the type {}", array.data_type())))
    }

    fn write(&self, row: usize, layout: &Layout, out: &mut Vec<u8>) {
        let string = if layout.shape.is_csv() { csv_string } else { json_string };
        match self {
            Self::Times(times) => match layout.zone.and_then(|zone| zone.local(times[row])) {
                Some(at) if Interval::ALL.contains(times[row]) => {
                    string(&at.to_rfc3339_opts(SecondsFormat::Millis, true), out);
                }
                _ if layout.shape.is_csv() => utc(times[row], out),
                _ => json_time(times[row], out),
            },
            Self::Longs(longs) => out.extend_from_slice(itoa::Buffer::new().format(longs[row]).as_bytes()),
            Self::Doubles(doubles) => match doubles[row] {
                value if value.is_finite() => out.extend_from_slice(ryu::Buffer::new().format_finite(value).as_bytes()),
                value if value.is_nan() => string("NaN", out),
                value => string(if value > 0.0 { "Infinity" } else { "-Infinity" }, out),
            },
            Self::Booleans(booleans) => out.extend_from_slice(if booleans.value(row) { b"true" } else { b"false" }),
            Self::Strings(strings) => string(strings.value(row), out),
            Self::Dates(dates) => string(&date(dates[row]), out),
            Self::Nested(texts) if layout.shape.is_csv() => csv_string(texts.value(row), out),
            Self::Nested(texts) => out.extend_from_slice(texts.value(row).as_bytes()),
        }
    }
}

/// Formats a day like `2027-01-31`, given that day's midnight in UTC.
pub fn date(midnight: Millis) -> String {
    let mut text = time::format(midnight);
    text.truncate(text.find('T').unwrap_or(text.len()));
    text
}

pub fn formatted(text: fmt::Arguments, out: &mut Vec<u8>) {
    out.write_fmt(text).expect("a vector takes all");
}

pub fn json_time(at: Millis, out: &mut Vec<u8>) {
    out.push(b'"');
    utc(at, out);
    out.push(b'"');
}

/// Writes the same text as [`time::format`] without allocating, since a time series has a timestamp in every row.
pub fn utc(at: Millis, out: &mut Vec<u8>) {
    let Some(it) = DateTime::from_timestamp_millis(at).filter(|_| Interval::ALL.contains(at)) else {
        return out.extend_from_slice(time::format(at).as_bytes());
    };
    let (it, mut text) = (it.naive_utc(), *b"0000-00-00T00:00:00.000Z");
    let date = [(0..4, it.year() as u32), (5..7, it.month()), (8..10, it.day())];
    let clock = [(11..13, it.hour()), (14..16, it.minute()), (17..19, it.second())];
    for (place, mut value) in date.into_iter().chain(clock).chain([(20..23, it.nanosecond() / 1_000_000)]) {
        for digit in text[place].iter_mut().rev() {
            (*digit, value) = (b'0' + (value % 10) as u8, value / 10);
        }
    }
    out.extend_from_slice(&text);
}

/// Writes a JSON string. A backslash is written as `\u005c`, because pydruid drops all rows from the first string that
/// ends in `\\`.
pub fn json_string(text: &str, out: &mut Vec<u8>) {
    out.push(b'"');
    let mut rest = text.as_bytes();
    while let Some(at) = rest.iter().position(|&byte| byte < 0x20 || byte == b'"' || byte == b'\\') {
        out.extend_from_slice(&rest[..at]);
        let hex = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
        match rest[at] {
            b'"' => out.extend_from_slice(b"\\\""),
            b'\n' => out.extend_from_slice(b"\\n"),
            byte => out.extend_from_slice(&[b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)]),
        }
        rest = &rest[at + 1..];
    }
    out.extend_from_slice(rest);
    out.push(b'"');
}

/// Writes a CSV field. The empty string is quoted, to distinguish it from null.
pub fn csv_string(text: &str, out: &mut Vec<u8>) {
    if text.is_empty() || text.contains([',', '"', '\n', '\r']) {
        out.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
    } else {
        out.extend_from_slice(text.as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn strings_read_back(text in "(\\PC|[\\x00-\\x1f\"\\\\])*") {
            let mut out = Vec::new();
            json_string(&text, &mut out);
            assert_eq!(serde_json::from_slice::<String>(&out).unwrap(), text);
        }

        #[test]
        fn times_are_written_as_everywhere_else(at in 2 * Interval::ALL.from..2 * Interval::ALL.to) {
            let mut out = Vec::new();
            utc(at, &mut out);
            assert_eq!(out, time::format(at).as_bytes());
        }
    }
}
