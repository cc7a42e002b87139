//! Against what `apache-avro` writes.

use crate::*;
use apache_avro::{Decimal, Schema, types::Value as Avro, writer::datum::GenericDatumWriter};
use baton_types::shaping::Decoding;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const SCHEMA: &str = r#"{"type": "record", "name": "Event", "namespace": "shop", "fields": [
    {"name": "t", "type": {"type": "long", "logicalType": "timestamp-micros"}},
    {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 2}},
    {"name": "day", "type": {"type": "int", "logicalType": "date"}},
    {"name": "colour", "type": {"type": "enum", "name": "Colour", "symbols": ["RED", "BLUE"]}},
    {"name": "id", "type": {"type": "fixed", "name": "Id", "size": 2}},
    {"name": "tree", "type": {"type": "record", "name": "Tree", "fields": [
        {"name": "value", "type": ["null", "boolean", "int", "long", "float", "double", "string", "Colour"]},
        {"name": "children", "type": {"type": "array", "items": "Tree"}},
        {"name": "named", "type": {"type": "map", "values": ["null", "shop.Tree"]}}]}}]}"#;

fn source(schema: &str) -> Value {
    json!({"kafka": "k", "format": "avro", "schema": schema})
}

fn record(fields: Vec<(&str, Avro)>) -> Avro {
    Avro::Record(fields.into_iter().map(|(name, value)| (name.into(), value)).collect())
}

fn tree(random: &mut StdRng, depth: u32) -> (Avro, Value) {
    let (long, variant) = (random.random::<i64>() >> random.random_range(0..64), random.random_range(0..8));
    let (value, expected) = match variant {
        0 => (Avro::Null, Value::Null),
        1 => (Avro::Boolean(long < 0), json!(long < 0)),
        2 => (Avro::Int(long as i32), json!(long as i32)),
        3 => (Avro::Long(long), json!(long)),
        4 => (Avro::Float(long as f32), json!(read_as_double(long as f32))),
        5 => (Avro::Double(long as f64 / 7.0), json!(long as f64 / 7.0)),
        6 => (Avro::String(format!("é\"{long}")), json!(format!("é\"{long}"))),
        _ => (Avro::Enum(1, "BLUE".into()), json!("BLUE")),
    };
    let mut trees =
        || -> (Vec<_>, Vec<_>) { (0..random.random_range(0..=depth)).map(|_| tree(random, depth - 1)).unzip() };
    let ((children, as_array), (named, as_object)) = (trees(), trees());
    let names = || (0..).map(|number: u32| number.to_string());
    let named = names().zip(named.into_iter().map(|it| Avro::Union(1, it.into()))).collect();
    let written = record(vec![
        ("value", Avro::Union(variant, value.into())),
        ("children", Avro::Array(children)),
        ("named", Avro::Map(named)),
    ]);
    (written, json!({"value": expected, "children": as_array, "named": names().zip(as_object).collect::<Value>()}))
}

fn event(tree: Avro) -> Vec<u8> {
    let event = record(vec![
        ("t", Avro::TimestampMicros(1_234_567)),
        ("price", Avro::Decimal(Decimal::new([0xfb]).unwrap())),
        ("day", Avro::Date(2)),
        ("colour", Avro::Enum(0, "RED".into())),
        ("id", Avro::Fixed(2, vec![0xab, 0xff])),
        ("tree", tree),
    ]);
    let schema = Schema::parse_str(SCHEMA).unwrap();
    GenericDatumWriter::builder(&schema).build().unwrap().write_value_to_vec(event).unwrap()
}

#[test]
fn it_reads_what_was_written_and_refuses_what_is_cut_short() {
    let columns = ["price double", "day date", "colour string", "id string format=hex", "exact string from=price"];
    let (spec, random) = (table(&columns, source(SCHEMA)), &mut StdRng::seed_from_u64(1));
    for _ in 0..200 {
        let (tree, expected) = tree(random, 3);
        let whole = event(tree);
        let read = as_json(&spec.source, &whole).unwrap();
        assert_eq!((&read["tree"], &read["t"]), (&expected, &json!("1970-01-01T00:00:01.234567Z")));
        let cut = &whole[..random.random_range(10..whole.len())];
        let (rows, outcomes) = shape(&spec, &[cut, &whole, &[&whole[..], &[0]].concat()]);
        assert_eq!(rows, json!([[1_234, -0.05, 172_800_000, "RED", "abff", "-0.05"]]));
        assert_starts(&outcomes, &["tree.", "1", "the record goes on"]);
    }
}

#[test]
fn values_that_take_no_bytes_cannot_take_all_time() {
    let nulls =
        r#"{"type": "record", "name": "R", "fields": [{"name": "a", "type": {"type": "array", "items": "null"}}]}"#;
    let endless = r#"{"type": "record", "name": "R", "fields": [{"name": "again", "type": "R"}]}"#;
    let very_many = [0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f, 0];
    assert_starts(&shape(&table(&[], source(nulls)), &[very_many]).1, &["a: the record grows"]);
    assert!(shape(&table(&[], source(endless)), &[b""]).1[0].ends_with("nested more than 64 deep"));
}

#[test]
fn a_schema_may_be_large_or_deeply_nested_but_not_both() {
    let compiles = |fields: usize, depth: usize| {
        let fields = Vec::from_iter((0..fields).map(|n| json!({"name": format!("f{n}"), "type": "int"})));
        let innermost = json!({"type": "record", "name": "R", "fields": fields});
        let around =
            |inner, n| json!({"type": "record", "name": format!("R{n}"), "fields": [{"name": "f", "type": inner}]});
        let text =
            baton_decode::SchemaText { main: (0..depth).fold(innermost, around).to_string(), ..Default::default() };
        baton_decode::Schemas::default().insert(1, baton_types::RecordFormat::Avro, &text).is_ok()
    };
    assert_eq!([compiles(30_000, 5), compiles(3_000, 39), compiles(30_000, 39)], [true, true, false]);
}

fn source_of_fields(fields: &Value) -> Value {
    source(&json!({"type": "record", "name": "R", "fields": fields}).to_string())
}

#[test]
fn an_array_of_longs_takes_dates_as_days() {
    let debezium = json!({"type": "int", "connect.name": "io.debezium.time.Date"});
    for days in [
        json!({"name": "days", "type": {"type": "array", "items": debezium}}),
        json!({"name": "days", "type": {"type": "array", "items": "int"}, "logicalType": "date"}),
        json!({"name": "days", "type": {"type": "array", "items": {"type": "int", "logicalType": "date"}}}),
    ] {
        let source = source_of_fields(&json!([{"name": "t", "type": "long"}, days]));
        let spec = table(&["days long[]", "first date from=days[0]"], source);
        let (rows, outcomes) = shape(&TableSpec { decoding: Decoding::V0_3_1, ..spec }, &[[0, 2, 6, 0]]);
        assert_eq!(rows, json!([[0, "[3]", 259_200_000]]), "{days}: {outcomes:?}");
    }
}

#[test]
fn a_date_beyond_the_calendar_is_stored_only_as_its_days() {
    let fields = json!([{"name": "t", "type": "long"}, {"name": "v", "type": {"type": "int", "logicalType": "date"}}]);
    let (never, year_10000) = (&b"\0\xfe\xff\xff\xff\x0f"[..], &b"\0\xc2\x82\xe6\x02"[..]);
    let spec = |column| TableSpec { decoding: Decoding::V0_3_1, ..table(&[column], source_of_fields(&fields)) };
    let read = |column, record| shape(&spec(column), &[record]);
    for column in ["v string", "v double", "v json", "v string[]", "v double[]"] {
        assert!(read(column, never).1[0].contains("a time in the years 1 to 9999"), "{column}");
    }
    assert_eq!(read("v long", never).0, json!([[0, i32::MAX]]));
    assert_eq!(read("v long[]", never).0, json!([[0, "[2147483647]"]]));
    assert_eq!(read("v string", year_10000).0, json!([[0, "+10000-01-01"]]));
}

#[test]
fn a_decimal_has_its_scale_wherever_that_stands() {
    let connect = "org.apache.kafka.connect.data.Decimal";
    let parameters = json!({"scale": "2"});
    let cases = json!([
        {"type": "Scaled", "logicalType": "decimal"},
        {"type": {"type": "Scaled", "logicalType": "decimal"}},
        {"type": {"type": "Plain", "logicalType": "decimal", "precision": 5, "scale": 2}},
        {"type": {"type": "bytes", "logicalType": "decimal", "connect.name": connect, "connect.parameters": parameters}},
        {"type": {"type": "bytes", "logicalType": "decimal", "precision": 5, "connect.parameters": parameters}},
        {"type": "bytes", "logicalType": "decimal", "connect.name": connect, "connect.parameters": parameters},
        {"type": {"type": "bytes", "connect.parameters": parameters}, "logicalType": "decimal"},
        {"type": {"type": "bytes", "connect.name": connect, "scale": 2}},
        {"type": ["Scaled", "null"], "logicalType": "decimal"},
    ]);
    let read = |mut price: Value| {
        let prefix: &[u8] = match &price["type"] {
            Value::Array(_) => &[0],
            declared if declared == "bytes" || declared["type"] == "bytes" => &[4],
            _ => &[],
        };
        price["name"] = "price".into();
        let fields = json!([
            {"name": "a", "type": {"type": "fixed", "name": "Scaled", "size": 2, "precision": 5, "scale": 2}},
            {"name": "b", "type": {"type": "fixed", "name": "Plain", "size": 2}},
            price,
        ]);
        let record = [&[0; 4], prefix, &12594_u16.to_be_bytes()].concat();
        as_json(&table(&[], source_of_fields(&fields)).source, &record).map(|it| it["price"].clone())
    };
    let prices = Vec::from_iter(cases.as_array().unwrap().iter().cloned().map(read));
    assert_eq!(prices, vec![Ok(json!(125.94)); prices.len()]);
}

/// A whole float is read as its shortest digits if they are at most six, or if no long holds it, and otherwise exactly.
fn read_as_double(whole: f32) -> f64 {
    let text = whole.to_string();
    if text.trim_matches(['-', '0']).len() <= 6 || whole.abs() >= 2f32.powi(63) {
        text.parse().unwrap()
    } else {
        whole.into()
    }
}
