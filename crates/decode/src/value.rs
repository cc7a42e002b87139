//! A record's values in no particular format. An object or an array that is wanted whole is a list of *tokens*: a value
//! for itself, and then those of all that is in it, in order.

use crate::rejection::{Rejection, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_types::{Interval, Millis, convert::TimeUnit, json, time};
use std::{fmt, io::Write, ops::Range};

/// What one value counts for in an [`Allowance`], beside its text. It is about what the value takes in `Rows`.
pub const VALUE_BYTES: usize = 8;
/// A record may grow to this many times its size, beside an allowance for the table's columns.
const MAX_GROWTH: usize = 128;
const LEAST_ALLOWANCE_BYTES: usize = 4 << 10;
pub const MOST_ALLOWANCE_BYTES: usize = 32 << 20;

/// A byte of an [`Allowance`] can take this many while its rows are staged and stored.
const STAGED_COPIES: usize = 6;

/// About the most memory that records of so many bytes can need on their way into rows.
pub fn most_memory(record_bytes: usize) -> usize {
    STAGED_COPIES * (MAX_GROWTH * record_bytes).min(MOST_ALLOWANCE_BYTES)
}

/// The bytes that a record may still grow to. A few bytes can stand for very many values: Avro's nulls take none, and an
/// exploded record repeats its outer fields in each row. This keeps memory and time in proportion to what was read.
#[derive(Clone, Copy)]
pub struct Allowance(usize);

impl Allowance {
    pub fn of(record_bytes: usize, columns: usize) -> Self {
        Self((LEAST_ALLOWANCE_BYTES + 2 * VALUE_BYTES * columns + MAX_GROWTH * record_bytes).min(MOST_ALLOWANCE_BYTES))
    }

    #[inline(always)]
    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.0 = self.0.checked_sub(bytes).ok_or_else(Self::exceeded)?;
        Ok(())
    }

    #[cold]
    fn exceeded() -> Rejection {
        let most = MOST_ALLOWANCE_BYTES >> 20;
        Rejection::new(format_args!("the record grows to over {MAX_GROWTH} times its size, or over {most} MiB"))
    }
}

/// Some bytes of the record, or of the scratch buffer that has the texts which were made for it.
#[derive(Clone, Copy, Debug)]
pub struct Text {
    start: u32,
    end: u32,
}

impl Text {
    /// The bit of `start` that is set if the text is in the scratch buffer.
    const IN_SCRATCH: u32 = 1 << 31;

    #[inline(always)]
    pub fn in_record(range: Range<usize>) -> Self {
        Self { start: range.start as u32, end: range.end as u32 }
    }

    /// The bytes from `start` to the buffer's end.
    #[inline(always)]
    pub fn since(start: usize, scratch: &[u8]) -> Self {
        Self { start: start as u32 | Self::IN_SCRATCH, end: scratch.len() as u32 }
    }

    #[inline]
    pub fn copied(bytes: &[u8], scratch: &mut Vec<u8>) -> Self {
        scratch.extend_from_slice(bytes);
        Self::since(scratch.len() - bytes.len(), scratch)
    }

    pub fn displayed(value: impl fmt::Display, scratch: &mut Vec<u8>) -> Self {
        let start = scratch.len();
        write!(scratch, "{value}").expect("a Vec takes all");
        Self::since(start, scratch)
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        (self.end - (self.start & !Self::IN_SCRATCH)) as usize
    }

    /// Where it is in the scratch buffer, once its record has been copied there at `record_at`.
    #[inline(always)]
    pub fn in_scratch(self, record_at: u32) -> Range<u32> {
        let shift = if self.start & Self::IN_SCRATCH == 0 { record_at } else { 0 };
        (self.start & !Self::IN_SCRATCH) + shift..self.end + shift
    }

    /// The same bytes, once the text that they were found in has been copied to the scratch buffer at `record_at`.
    pub fn moved_to_scratch(self, record_at: u32) -> Self {
        let Range { start, end } = self.in_scratch(record_at);
        Self { start: start | Self::IN_SCRATCH, end }
    }

    #[inline(always)]
    pub fn get<'a>(self, record: &'a [u8], scratch: &'a [u8]) -> &'a [u8] {
        let buffer = if self.start & Self::IN_SCRATCH == 0 { record } else { scratch };
        &buffer[(self.start & !Self::IN_SCRATCH) as usize..self.end as usize]
    }

    /// Returns a text that a decoder has checked to be UTF-8. Any other bytes give an empty string.
    pub fn as_str<'a>(self, record: &'a [u8], scratch: &'a [u8]) -> &'a str {
        str::from_utf8(self.get(record, scratch)).unwrap_or_default()
    }
}

/// One value of a record, or one token of an object or array.
#[derive(Clone, Copy, Debug)]
pub enum Value {
    Null,
    Boolean(bool),
    Long(i64),
    Double(f64),
    /// A number as JSON would write it, which may fit neither of the above.
    Decimal(Text),
    String(Text),
    Bytes(Text),
    /// The name of an enum's value, and its number.
    Symbol(Text, i32),
    /// A count since 1970 that the schema declares to be a time.
    Time(i64, TimeUnit),
    /// A count since 1970 that only Kafka Connect's annotation declares to be a time. It is one for a column of times or a
    /// long with a unit, and a plain number for any other.
    ConnectTime(i64, TimeUnit),
    /// Microseconds since 1970, of a time that the schema declares in nanoseconds, which cannot hold it.
    FarTime(i64),
    /// Days since 1970.
    Date(i32),
    /// The start of an object. The next `tokens` tokens are its contents, at any depth. `Array` works alike.
    Object {
        tokens: u32,
    },
    Array {
        tokens: u32,
    },
    /// The name of the member that follows. Only objects that are wanted whole have these tokens.
    Name(Text),
}

impl Value {
    /// `None` unless the schema declares it to be a time.
    pub fn time(self) -> Option<Millis> {
        match self {
            Self::Time(count, unit) => Some(unit.millis(count)),
            Self::FarTime(micros) => Some(TimeUnit::Micro.millis(micros)),
            Self::Date(days) => Some(Millis::from(days) * time::DAY),
            _ => None,
        }
    }

    /// Whether it is a time beyond the calendar, whose text is a count of milliseconds, and was declared in another unit.
    pub fn lacks_true_text(self) -> bool {
        self.time().filter(|time| !Interval::ALL.contains(*time)).is_some_and(|time| match self {
            // A date has its text up to the year 262,142.
            Self::Date(_) => !time::format(time).ends_with('Z'),
            _ => matches!(self, Self::FarTime(_) | Self::Time(_, TimeUnit::Second | TimeUnit::Micro)),
        })
    }

    /// How many tokens it takes, with all that is in it.
    #[inline(always)]
    fn extent(self) -> usize {
        if let Self::Object { tokens } | Self::Array { tokens } = self { 1 + tokens as usize } else { 1 }
    }
}

/// The values directly inside the first of `tokens`, each with its tokens. In an object, names come between them.
pub fn children(tokens: &[Value]) -> impl Iterator<Item = &[Value]> + Clone {
    let mut rest = &tokens[1..tokens[0].extent()];
    std::iter::from_fn(move || rest.split_off(..rest.first()?.extent()))
}

/// The members of an object that was wanted whole.
pub fn members(tokens: &[Value]) -> impl Iterator<Item = (Text, &[Value])> + Clone {
    let mut children = children(tokens);
    std::iter::from_fn(move || match children.next()?[0] {
        Value::Name(name) => Some((name, children.next()?)),
        _ => None,
    })
}

/// Appends the first of `tokens`, which was wanted whole, as JSON. Bytes are in Base64, as Protobuf's own JSON has them.
pub fn write_json(tokens: &[Value], record: &[u8], scratch: &[u8], to: &mut Vec<u8>) {
    let value = tokens[0];
    match value {
        Value::Null => to.extend_from_slice(b"null"),
        Value::Boolean(boolean) => to.extend_from_slice(if boolean { b"true" } else { b"false" }),
        Value::Long(long) | Value::ConnectTime(long, _) => {
            to.extend_from_slice(itoa::Buffer::new().format(long).as_bytes())
        }
        Value::Double(double) => to.extend(json::of_scalar(&baton_types::Value::Double(double)).bytes()),
        Value::Decimal(text) => to.extend_from_slice(text.get(record, scratch)),
        Value::String(text) | Value::Symbol(text, _) | Value::Name(text) => quote(text.get(record, scratch), to),
        Value::Bytes(bytes) => quote(BASE64_STANDARD.encode(bytes.get(record, scratch)).as_bytes(), to),
        Value::Time(..) | Value::FarTime(_) | Value::Date(_) => quote(time_text(value).as_bytes(), to),
        Value::Object { .. } | Value::Array { .. } => {
            let [open, close] = if matches!(value, Value::Object { .. }) { *b"{}" } else { *b"[]" };
            to.push(open);
            for child in children(tokens) {
                write_json(child, record, scratch, to);
                to.push(if matches!(child[0], Value::Name(_)) { b':' } else { b',' });
            }
            to.pop_if(|last| *last == b',');
            to.push(close);
        }
    }
}

/// Appends a text that is known to be UTF-8, as a JSON string.
fn quote(text: &[u8], to: &mut Vec<u8>) {
    if text.iter().any(|byte| matches!(byte, b'"' | b'\\' | ..b' ')) {
        return serde_json::to_writer(to, &String::from_utf8_lossy(text)).expect("a Vec takes all");
    }
    to.push(b'"');
    to.extend_from_slice(text);
    to.push(b'"');
}

/// A declared time in ISO 8601, with all its digits.
pub fn time_text(value: Value) -> String {
    let text = time::format(value.time().unwrap_or_default());
    match (value, text.strip_suffix('Z')) {
        (Value::Date(_), _) => text.split('T').next().unwrap_or_default().into(),
        (Value::Time(count, TimeUnit::Micro) | Value::FarTime(count), Some(millis)) => {
            format!("{millis}{:03}Z", count.rem_euclid(1_000))
        }
        (Value::Time(count, TimeUnit::Nano), Some(millis)) => format!("{millis}{:06}Z", count.rem_euclid(1_000_000)),
        _ => text,
    }
}
