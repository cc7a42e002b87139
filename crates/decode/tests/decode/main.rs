//! Records in every format, shaped into rows. Tables with SQL are tested in `baton-sql`, which compiles it.

mod avro;
mod decodings;
mod kafka_keys;
mod protobuf;
mod registry;
mod shaping;

use baton_decode::{Outcome, Record, Schemas, Shaper};
use baton_segment::Rows;
use baton_types::{Offset, Source, TableSpec};
use serde_json::{Value, json};

/// Each column is its name, its type, and then any options as `from=a.b`. `__time` is `t` unless it is among them.
fn table(columns: &[&str], source: Value) -> TableSpec {
    let column = |text: &&str| {
        let mut words = text.split(' ');
        let mut column = json!({"name": words.next(), "type": words.next()});
        words.filter_map(|option| option.split_once('=')).for_each(|(name, value)| column[name] = value.into());
        column
    };
    let time = (!columns.iter().any(|it| it.starts_with("__time"))).then_some(&"__time timestamp from=t");
    let columns: Value = time.into_iter().chain(columns).map(column).collect();
    TableSpec::from_json(&json!({"name": "t", "columns": columns, "source": source}).to_string()).unwrap()
}

/// The rows in the order of their times, and what became of each record.
fn shape_records(spec: &TableSpec, schemas: &Schemas, records: &[Record]) -> (Value, Vec<String>) {
    let (mut rows, mut outcomes) = (Rows::with_offsets(spec), Vec::new());
    Shaper::new(spec, &rows, schemas).unwrap().push_all(&mut rows, records, |_, outcome| {
        outcomes.push(match outcome {
            Outcome::Kept { rows, too_old: 0 } => rows.to_string(),
            Outcome::Kept { rows, too_old } => format!("{rows}, and {too_old} too old"),
            Outcome::Filtered => "filtered".into(),
            Outcome::Rejected(why) => why.to_string(),
        });
    });
    (rows_as_json(spec, &rows), outcomes)
}

fn shape(spec: &TableSpec, payloads: &[impl AsRef<[u8]>]) -> (Value, Vec<String>) {
    let records = payloads.iter().zip(0..).map(|(it, at)| Record { offset: Offset(at), ..Record::of(it.as_ref()) });
    shape_records(spec, &Schemas::default(), &records.collect::<Vec<_>>())
}

fn rows_as_json(spec: &TableSpec, rows: &Rows) -> Value {
    let value = |value| match value {
        baton_types::Value::Null => Value::Null,
        baton_types::Value::Boolean(it) => json!(it),
        baton_types::Value::Long(it) => json!(it),
        baton_types::Value::Double(it) => json!(it),
        baton_types::Value::String(it) => json!(it),
    };
    let rows = rows.read_back(&spec.columns).unwrap();
    rows.into_iter().map(|row| row.into_iter().map(value).collect::<Value>()).collect()
}

/// All of a record, or why it cannot be read.
fn as_json(source: &Source, record: &[u8]) -> Result<Value, String> {
    let schemas = Schemas::default();
    let text = baton_decode::records_as_json(source, &schemas, [record].into_iter()).unwrap().next().unwrap();
    Ok(serde_json::from_str(&text.map_err(|why| why.to_string())?).unwrap())
}

#[track_caller]
fn assert_starts(outcomes: &[String], expected: &[&str]) {
    let are_alike =
        outcomes.len() == expected.len() && outcomes.iter().zip(expected).all(|(it, start)| it.starts_with(start));
    assert!(are_alike, "{outcomes:#?}");
}
