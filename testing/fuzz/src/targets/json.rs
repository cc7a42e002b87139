//! Events and table files.

use super::Target;
use crate::{mutate, sample};
use anyhow::Result;
use baton_decode::{Record, Shaper, push_json};
use baton_segment::{Rows, Split};
use baton_types::{FileId, Offset, TableSpec};
use rand::rngs::SmallRng;

const ODD_EVENTS: [&str; 3] = [
    r#"{"domain":"a\"\\\/\b\f\n\r\t\u00e9\ud83e\udd80","__time":1799064000000,"cost":-1e3,"price":1.25E-7,"won":null}"#,
    r#" { "\u005f_time" : "2026-03-08 07:00:00.123456+05:45", "x" : [ {"y": [1.5, "]", null]}, {} ], "cost": "12" } "#,
    r#"{"__time":"2026-03-08","a name that is longer than any lead can be":false,"price":"0.1","Country":"日本語日本語日本語"}"#,
];

pub struct Events;

impl Target for Events {
    fn seeds(&self) -> Vec<Vec<u8>> {
        sample::AWKWARD_EVENTS.lines().chain(ODD_EVENTS).map(Vec::from).collect()
    }

    fn mutate(&self, input: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
        mutate::text(input, other, "\"", random)
    }

    /// Between sound events, since the parser remembers how the last began, and a refusal must leave no trace.
    fn run(&self, input: &[u8]) -> Result<()> {
        let (mut rows, sound) = (Rows::with_offsets(&sample::TABLE), sample::AWKWARD_EVENTS.lines().next());
        let sound = sound.expect("there are events").as_bytes();
        let mut shaper = Shaper::for_files(&sample::TABLE, &rows)?;
        let [alone, _, after_sound, again, last] =
            [input, sound, input, input, sound].map(|event| shaper.push(&mut rows, Record::of(event)).into_result());
        assert!(alone.is_ok() == after_sound.is_ok() && alone.is_ok() == again.is_ok() && last.is_ok());
        let file = rows.write(&Split::default()).expect("accepted events can be written").remove(0);
        let written = file.verify().and_then(|()| file.describe(FileId::default())).expect("what is written is sound");
        assert_eq!(written.rows(), if alone.is_ok() { 5 } else { 2 });
        Ok(alone?)
    }
}

pub struct Tables;

impl Target for Tables {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let kafka = r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}], "chunk": "10m",
            "source": {"kafka": "localhost:9092", "topic": "t"}, "summaries": [{"aggregates": ["count(*)"]}]}"#;
        let shaped = include_str!("../../../../examples/openrtb/table.json");
        [sample::TABLE_FILE, sample::TABLE_FILE, kafka, shaped, include_str!("../../../../examples/adx/table.json")]
            .map(Vec::from)
            .into()
    }

    fn mutate(&self, input: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
        mutate::text(input, other, "\"", random)
    }

    fn run(&self, input: &[u8]) -> Result<()> {
        let table = TableSpec::from_json(str::from_utf8(input)?)?;
        let stored = baton_catalog::decode::<TableSpec>(&baton_catalog::encode(&table));
        assert_eq!(stored.as_ref(), Ok(&table), "the catalog keeps a table as it was given");
        _ = sample::TABLE.validate_change(&table);
        let mut rows = Rows::with_offsets(&table);
        let event = serde_json::json!({table.field_of("__time"): 0}).to_string();
        let pushed = push_json(&mut rows, &table, event, Offset(0));
        if table.is_shaped() {
            return Ok(pushed?);
        }
        pushed.expect("only the time is needed");
        let file = rows.write(&Split::default()).expect("a valid table can have rows").remove(0);
        sample::summarise(&table, &file).expect("a valid table's summaries can be built");
        Ok(())
    }
}
