//! Records in each format, for a table that shapes them in every way, and the schemas that they are read by.

use super::Target;
use crate::mutate;
use anyhow::{Result, anyhow};
use apache_avro::{Schema, writer::datum::GenericDatumWriter};
use baton_decode::{Outcome, Record, SchemaText, Schemas, Shaper, records_as_json};
use baton_segment::{Rows, Split};
use baton_sql::{Engine, Limits};
use baton_types::{FileId, Partition, RecordFormat, TableSpec};
use prost_reflect::{DescriptorPool, DynamicMessage, prost::Message};
use rand::rngs::SmallRng;
use serde_json::{Value, json};

const AVRO: &str = r#"{"type": "record", "name": "Order", "fields": [
    {"name": "t", "type": {"type": "long", "logicalType": "timestamp-micros"}},
    {"name": "kind", "type": {"type": "enum", "name": "Kind", "symbols": ["WEB", "SHOP"]}},
    {"name": "note", "type": ["null", "string"]},
    {"name": "raw", "type": "bytes"},
    {"name": "numbers", "type": {"type": "array", "items": "long"}},
    {"name": "labels", "type": {"type": "map", "values": "double"}},
    {"name": "pairs", "type": {"type": "array", "items": {"type": "record", "name": "Pair", "fields": [
        {"name": "key", "type": "string"},
        {"name": "value", "type": {"type": "record", "name": "Any", "fields": [{"name": "string_value", "type": "string"}]}}]}}},
    {"name": "items", "type": {"type": "array", "items": {"type": "record", "name": "Item", "fields": [
        {"name": "count", "type": "int"}, {"name": "price", "type": "float"}, {"name": "gift", "type": "boolean"},
        {"name": "parts", "type": {"type": "array", "items": "Item"}}]}}},
    {"name": "rare", "default": null, "type": ["null", {"type": "bytes", "logicalType": "decimal", "precision": 30, "scale": 4},
        {"type": "fixed", "name": "Id", "size": 16, "logicalType": "uuid"}, {"type": "int", "logicalType": "date"},
        {"type": "array", "items": "null"}]}]}"#;

const PROTOBUF: &str = r#"syntax = "proto3";
    import "google/protobuf/timestamp.proto";
    import "google/protobuf/struct.proto";
    message Order {
        enum Kind { WEB = 0; SHOP = 1; }
        message Item { sint32 count = 1; float price = 2; bool gift = 3; repeated Item parts = 4; }
        message Pair { string key = 1; Any value = 2; }
        message Any { oneof value { string string_value = 1; uint64 int_value = 2; List array_value = 3; Pairs kvlist_value = 4; } }
        message List { repeated Any values = 1; }
        message Pairs { repeated Pair values = 1; }
        google.protobuf.Timestamp t = 1; Kind kind = 2; optional string note = 3; bytes raw = 4; repeated int64 numbers = 5;
        map<string, double> labels = 6; repeated Pair pairs = 7; repeated Item items = 8; google.protobuf.Value rare = 9;
    }"#;

const COLUMNS: &str = r#"[{"name": "__time", "type": "timestamp", "from": "t"}, {"name": "kind", "type": "string"},
    {"name": "note", "type": "string", "as": "REGEXP_REPLACE(UPPER(note), '[0-9]+', '#')"},
    {"name": "raw", "type": "string", "format": "hex"}, {"name": "numbers", "type": "long[]"},
    {"name": "first", "type": "double", "from": "numbers[0]"}, {"name": "labels", "type": "json"},
    {"name": "day", "type": "date", "from": "pairs.day", "format": "dd.MM.yyyy"}, {"name": "pairs", "type": "json"},
    {"name": "count", "type": "long", "from": "items.count"}, {"name": "gift", "type": "boolean", "from": "items.gift"},
    {"name": "price", "type": "double", "from": "items.price", "stored": false}, {"name": "rare", "type": "json"},
    {"name": "parts", "type": "json", "from": "items.parts"}, {"name": "share", "type": "long", "as": "100 / (\"count\" - 3)"}]"#;

fn orders() -> [Value; 2] {
    let item = |count: i64, parts: Value| json!({"count": count, "price": 1.5, "gift": true, "parts": parts});
    let order = |items: Value| {
        json!({"t": 1_799_064_000_000_000_i64, "kind": "SHOP", "note": "é 12", "raw": "AAAA", "numbers": [1, -70_000],
               "labels": {"a": 0.25}, "pairs": [{"key": "day", "value": {"string_value": "04.01.2027"}}], "items": items})
    };
    [order(json!([item(2, json!([item(1, json!([]))])), item(0, json!([]))])), order(json!([item(-5, json!([]))]))]
}

pub struct Records {
    spec: TableSpec,
    schemas: Schemas,
}

impl Records {
    pub fn new(format: RecordFormat) -> Result<Self> {
        let (columns, mut schemas) = (serde_json::from_str::<Value>(COLUMNS)?, Schemas::default());
        let mut source = json!({"kafka": "k", "format": format, "explode": "items", "key_value_lists": ["pairs"],
                                "where": "\"count\" <> 0 AND price > 0"});
        if !format.is_json() {
            source["registry"] = "http://registry".into();
            let main = if format == RecordFormat::Avro { AVRO } else { PROTOBUF }.into();
            schemas.insert(1, format, &SchemaText { main, ..SchemaText::default() }).map_err(|why| anyhow!(why))?;
        }
        let spec = TableSpec::from_json(&json!({"name": "t", "columns": columns, "source": source}).to_string())?;
        let spec = futures::executor::block_on(Engine::new(Limits::default()).compile_formulas(spec))?;
        Ok(Self { spec, schemas })
    }

    fn encode(&self, mut order: Value) -> Result<Vec<u8>> {
        let schema_id = [0, 0, 0, 0, 1];
        Ok(match self.spec.source.format {
            RecordFormat::Json => order.to_string().into(),
            RecordFormat::Avro => {
                let schema = Schema::parse_str(AVRO)?;
                let order = apache_avro::types::Value::try_from(order)?.resolve(&schema)?;
                [&schema_id[..], &GenericDatumWriter::builder(&schema).build()?.write_value_to_vec(order)?].concat()
            }
            RecordFormat::Protobuf => {
                let (mut pool, file) =
                    (DescriptorPool::global(), protox::file::File::from_source("o.proto", PROTOBUF)?);
                pool.add_file_descriptor_proto(file.file_descriptor_proto().clone())?;
                (order["t"], order["rare"]) = ("2027-01-04T12:00:00.5Z".into(), json!({"a": [null, 1, "b"]}));
                let message = pool.get_message_by_name("Order").expect("the schema has it");
                [&schema_id[..], &[0], &DynamicMessage::deserialize(message, order)?.encode_to_vec()].concat()
            }
        })
    }

    fn shape(&self, payloads: &[&[u8]]) -> Vec<Outcome> {
        let (mut rows, mut outcomes) = (Rows::of_partition(&self.spec, Partition(0)), Vec::new());
        let mut shaper = Shaper::new(&self.spec, &rows, &self.schemas).expect("the table is valid");
        shaper
            .push_all(&mut rows, &Vec::from_iter(payloads.iter().map(|it| Record::of(it))), |_, it| outcomes.push(it));
        let kept = outcomes.iter().map(|it| if let Outcome::Kept { rows, .. } = it { u64::from(*rows) } else { 0 });
        let files = rows.write(&Split::default()).expect("accepted records can be written");
        let written = files.iter().map(|file| file.verify().and_then(|()| file.describe(FileId::default())));
        assert_eq!(written.map(|it| it.expect("what is written is sound").rows()).sum::<u64>(), kept.sum::<u64>());
        outcomes
    }
}

/// With the encoded seeds, which every run needs.
pub struct Shaped(Records, Vec<Vec<u8>>);

impl Shaped {
    pub fn new(format: RecordFormat) -> Result<Self> {
        let records = Records::new(format)?;
        let seeds = orders().into_iter().map(|order| records.encode(order)).collect::<Result<_>>()?;
        Ok(Self(records, seeds))
    }
}

impl Target for Shaped {
    fn seeds(&self) -> Vec<Vec<u8>> {
        self.1.clone()
    }

    fn mutate(&self, input: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
        match self.0.spec.source.format {
            RecordFormat::Json => mutate::text(input, other, "\"", random),
            _ => mutate::binary(input, other, random),
        }
    }

    /// A record must fare the same wherever it stands, and so must its sound neighbours.
    fn run(&self, input: &[u8]) -> Result<()> {
        let (Self(records, seeds), one_row) = (self, Outcome::Kept { rows: 1, too_old: 0 });
        let outcomes = records.shape(&[input, &seeds[0], input, &seeds[1]]);
        assert_eq!([&outcomes[0], &outcomes[1], &outcomes[3]], [&outcomes[2], &one_row, &one_row]);
        let source = &records.spec.source;
        for json in records_as_json(source, &records.schemas, [input].into_iter())?.flatten() {
            let is_json = serde_json::from_str::<serde::de::IgnoredAny>(&json).is_ok();
            assert!(is_json || source.format.is_json(), "{json}");
        }
        Ok(outcomes[0].clone().into_result()?)
    }
}

/// A schema is compiled, and then reads records that were written by another.
pub struct SchemaTexts([Shaped; 2]);

impl SchemaTexts {
    pub fn new() -> Result<Self> {
        Ok(Self([Shaped::new(RecordFormat::Avro)?, Shaped::new(RecordFormat::Protobuf)?]))
    }
}

impl Target for SchemaTexts {
    fn seeds(&self) -> Vec<Vec<u8>> {
        vec![AVRO.into(), PROTOBUF.into()]
    }

    fn mutate(&self, input: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
        mutate::text(input, other, "\"", random)
    }

    fn run(&self, input: &[u8]) -> Result<()> {
        let Shaped(Records { spec, .. }, seeds) = &self.0[usize::from(!input.starts_with(b"{"))];
        let (mut schemas, main) = (Schemas::default(), str::from_utf8(input)?.into());
        schemas
            .insert(1, spec.source.format, &SchemaText { main, ..SchemaText::default() })
            .map_err(|why| anyhow!(why))?;
        Records { spec: spec.clone(), schemas }.shape(&[&seeds[0], &seeds[1]]);
        Ok(())
    }
}
