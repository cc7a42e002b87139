//! The event parser, against serde_json.

use crate::model::{self, Row, for_seeds};
use baton_decode::{MAX_RECORD_BYTES, Record, Shaper};
use baton_segment::{Rows, Split};
use baton_types::{ColumnType, Interval, Offset, TableSpec, Value, convert};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// An object's members as they were written, repeated ones too.
struct Members;

impl<'de> Visitor<'de> for Members {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

/// A value that is written in its column's own type. Unlike the values that need converting, it is read without any of our code.
fn plain_value(kind: ColumnType, raw: &str) -> Option<Value> {
    let json: serde_json::Value = serde_json::from_str(raw).ok()?;
    Some(match kind {
        ColumnType::Timestamp => {
            let text = json.as_str().and_then(|it| chrono::DateTime::parse_from_rfc3339(it).ok());
            let time = text.map(|it| it.timestamp_millis()).or(raw.parse().ok());
            Value::Long(time.filter(|&time| Interval::ALL.contains(time))?)
        }
        ColumnType::Long => Value::Long(raw.parse().ok()?),
        ColumnType::Double => Value::Double(json.as_f64()? + 0.0),
        ColumnType::Boolean => Value::Boolean(json.as_bool()?),
        _ => Value::String(json.as_str()?.to_owned()),
    })
}

/// The row that `record` stands for, if it is to be accepted.
fn reference(spec: &TableSpec, record: &[u8]) -> Option<Row> {
    let mut parser = serde_json::Deserializer::from_str(str::from_utf8(record).ok()?);
    let members = parser.deserialize_map(Members).ok()?;
    parser.end().ok()?;
    let mut row = vec![Value::Null; spec.columns.len()];
    for (name, raw) in members {
        let Some(i) = spec.columns.iter().position(|column| column.name == name) else { continue };
        if let Some(value) = plain_value(spec.columns[i].kind, raw.get()) {
            row[i] = value;
            continue;
        }
        let json: serde_json::Value =
            match raw.get().starts_with(['-', '0', '1', '2', '3', '4', '5', '6', '7', '8', '9']) {
                true => raw.get().into(),
                false => serde_json::from_str(raw.get()).ok()?,
            };
        let text = json.as_str().or(json.is_boolean().then_some(raw.get()));
        row[i] = match spec.columns[i].kind {
            // Of a repeated member the last counts, so even a null time rejects nothing yet.
            _ if json.is_null() => Value::Null,
            ColumnType::Timestamp if raw.get().starts_with('"') => Value::Long(convert::time_of_text(text?).ok()?),
            ColumnType::Timestamp => Value::Long(convert::time_of_number(text?).ok()?),
            ColumnType::Long => Value::Long(convert::long(text?).ok()?),
            ColumnType::Double => Value::Double(convert::double(text?).ok()? + 0.0),
            ColumnType::Boolean => Value::Boolean(convert::boolean(text?).ok()?),
            _ => Value::String(text?.to_owned()),
        };
    }
    Some(row).filter(|row| row[0] != Value::Null)
}

const NUMBERS: &str = "0 -0 7 -12 12345678 123456789 1234567890123456 1799064000000 9223372036854775807 \
    -9223372036854775808 9223372036854775808 18446744073709551617 1.0 -0.0 0.1 2.5e-3 1E+2 1e400 9007199254740993 null";
const STRINGS: &str = r#""" "a" "seven77" "eight888" "nine99999" "sixteen-bytes-16" "a-value-of-more-than-thirty-two-bytes"
    "é😀" "\"\\\/\b\f\n\r\t" "x\u00e9\u0000y" "\ud83d\ude00" "\ud83d" "\ude00" "\ud83d\u0041" "2027-01-04T12:00:00.123+01:00" null"#;
const OTHERS: &str = r#"true false null {} [] {"a":[1,{"b":"}"}],"s":2} [[],[null,-1.5e3]]"#;

fn record(random: &mut StdRng) -> Vec<u8> {
    let mut names = vec!["__time", "s", "t", "l", "d", "b"];
    names.retain(|_| random.random_bool(0.9));
    for _ in 0..random.random_range(0..3) {
        let name = ["s", "l", "other", "\\u0073", "", "__time2"].choose(random).unwrap();
        names.insert(random.random_range(0..=names.len()), name);
    }
    let space = *["", "", " ", "\t\r\n "].choose(random).unwrap();
    let member = |name: &&str| {
        let (choices, usual) = match (*name, random.random_bool(0.95)) {
            ("__time" | "l", true) => (NUMBERS, 8),
            ("d", true) => (NUMBERS, 20),
            ("s" | "t" | "\\u0073", true) => (STRINGS, 11),
            ("b", true) => (OTHERS, 3),
            _ => (*[NUMBERS, STRINGS, OTHERS].choose(random).unwrap(), 20),
        };
        let choices: Vec<_> =
            choices.split_whitespace().take(if random.random_bool(0.8) { usual } else { 20 }).collect();
        format!("{space}\"{name}\"{space}:{space}{}{space}", choices.choose(random).unwrap())
    };
    let mut record =
        format!("{space}{{{}}}{space}", names.iter().map(member).collect::<Vec<_>>().join(",")).into_bytes();
    while random.random_bool(0.3) && !record.is_empty() {
        let (at, byte) =
            (random.random_range(0..record.len()), *b"\"\\{}[],:0-.eEu \0\n\x7f\xc3\xff/9".choose(random).unwrap());
        match random.random_range(0..7) {
            0 => record.truncate(at),
            1 | 2 => drop(record.remove(at)),
            3 | 4 => record.insert(at, byte),
            _ => record[at] = byte,
        }
    }
    record
}

#[test]
fn it_agrees_with_serde_json_and_rejects_leave_no_trace() {
    let spec = model::spec(&[]);
    for_seeds(100, |random| {
        let (mut rows, mut expected) = (Rows::new(&spec), Vec::new());
        let mut shaper = Shaper::for_files(&spec, &rows).unwrap();
        for record in (0..3_000).map(|_| record(random)) {
            let (row, outcome) = (reference(&spec, &record), shaper.push(&mut rows, Record::of(&record)).into_result());
            assert_eq!(outcome.is_ok(), row.is_some(), "{}: {outcome:?}", record.escape_ascii());
            expected.extend(row);
        }
        assert!((300..2_700).contains(&expected.len()));
        assert!(rows.write(&Split::default()).unwrap()[0].bytes() == model::write(&spec, &expected).bytes());
    });
}

#[test]
fn the_last_of_two_times_counts() {
    let spec = model::spec(&[]);
    for (record, is_accepted) in [(r#"{"__time":null,"__time":7}"#, true), (r#"{"__time":7,"__time":null}"#, false)] {
        let outcome = baton_decode::push_json(&mut Rows::new(&spec), &spec, record, Offset(0));
        assert_eq!((outcome.is_ok(), reference(&spec, record.as_bytes()).is_some()), (is_accepted, is_accepted));
    }
}

#[test]
fn reasons_name_the_field() {
    let deep = format!(r#"{{"x":{}"#, "[".repeat(100_000));
    let long = format!(r#"{{"__time":1,"s":"{}"}}"#, "x".repeat(MAX_RECORD_BYTES));
    let spec = model::spec(&[]);
    let mut rows = Rows::new(&spec);
    for (record, reason) in [
        (&br#"{"__time":1,"l":"one"}"#[..], "l: expected a whole number"),
        (br#"{"__time":1,"l":1.5}"#, "l: expected a whole number within 64 bits"),
        (br#"{"__time":1,"s":[1]}"#, "s: expected a string"),
        (br#"{"__time":1,"s":"\x"}"#, "s: malformed JSON at byte 18"),
        (br#"{"__time":"yesterday"}"#, "__time: expected milliseconds"),
        (br#"{"__time":253402300800000}"#, "__time: expected a time in the years"),
        (br#"{"s":"a"}"#, "__time: missing"),
        (b"[1]", "expected a JSON object"),
        (b"{\"s\":\"\xff\"}", "invalid UTF-8 at byte 6"),
        (deep.as_bytes(), "x: nested more than 64 deep"),
        (long.as_bytes(), "the record has"),
    ] {
        let error = baton_decode::push_json(&mut rows, &spec, record, Offset(0)).unwrap_err().to_string();
        assert!(error.starts_with(reason), "{error}");
    }
    assert!(rows.is_empty() && rows.memory() == 0);
}

#[test]
fn absent_fields_take_no_memory_and_the_output_can_be_limited() {
    const COLUMNS: usize = 1_000;
    let columns: String = (0..COLUMNS).map(|i| format!(r#", {{"name": "c{i}", "type": "long"}}"#)).collect();
    let table = format!(r#"{{"name": "t", "columns": [{{"name": "__time", "type": "timestamp"}}{columns}]}}"#);
    let spec = TableSpec::from_json(&table).unwrap();
    let mut rows = Rows::new(&spec);
    let mut shaper = Shaper::for_files(&spec, &rows).unwrap();
    (0..20_000).for_each(|_| shaper.push(&mut rows, Record::of(br#"{"__time": 0}"#)).into_result().unwrap());
    let fields: String = (0..COLUMNS).map(|i| format!(r#", "c{i}": {i}"#)).collect();
    baton_decode::push_json(&mut rows, &spec, format!(r#"{{"__time": 1{fields}}}"#).as_bytes(), Offset(0)).unwrap();
    assert!(rows.memory() < 1 << 20, "{} bytes", rows.memory());

    let file = rows.write(&Split::default()).unwrap().remove(0);
    let column = file.sections()[0].column("c7").unwrap().unwrap();
    assert_eq!((column.get(19_999), column.get(20_000)), (None, Some(7)));
    rows.limit_output(1_000);
    assert_eq!(rows.write(&Split::default()).unwrap_err(), baton_segment::Error::TooLarge);
}
