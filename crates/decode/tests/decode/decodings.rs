//! What each version of the decoding gives. The older one must never change, since tails are rebuilt by it.

use crate::*;
use baton_decode::SchemaText;
use baton_types::{
    RecordFormat,
    shaping::{Decoding, Envelope},
};

/// The rows without their times, or why there are none, by the older decoding and by the newer.
fn by_each(spec: &TableSpec, schemas: &Schemas, record: Record) -> [String; 2] {
    by([Decoding::V0_3, Decoding::V0_3_1], spec, schemas, record)
}

fn by(decodings: [Decoding; 2], spec: &TableSpec, schemas: &Schemas, record: Record) -> [String; 2] {
    decodings.map(|decoding| {
        let (rows, outcomes) = shape_records(&TableSpec { decoding, ..spec.clone() }, schemas, &[record]);
        let text = |it: &Value| it.as_str().map_or_else(|| it.to_string(), String::from);
        let values: Vec<_> = rows.as_array().unwrap().iter().map(|row| text(&row[1])).collect();
        match &outcomes[0] {
            _ if !values.is_empty() => values.join(" "),
            filtered if filtered == "filtered" => filtered.clone(),
            _ => "rejected".into(),
        }
    })
}

#[test]
fn values_that_the_older_decoding_changed_are_kept_or_rejected() {
    let pairs = r#""a": [{"key": "k", "value": {"b": 1}}, {"key": "k", "value": {"c": 2}}]"#;
    for (column, source, fields, expected) in [
        (
            "v string[]",
            json!({}),
            r#""v": [89014103211118510720]"#,
            [r#"["8.901410321111851e19"]"#, r#"["89014103211118510720"]"#],
        ),
        ("v long[]", json!({}), r#""v": [1.00000000000000000001]"#, ["[1]", "rejected"]),
        ("v long[]", json!({}), r#""v": 9007199254740993.0"#, ["rejected", "[9007199254740993]"]),
        ("v timestamp", json!({}), r#""v": "1970-01-01 00:00:01+00 BC""#, ["1000", "rejected"]),
        ("v timestamp", json!({}), r#""v": "1970-01-01 01:00:01+01 CET""#, ["1000", "1000"]),
        ("v long from=a.b", json!({}), r#""a": {"b": 1}, "a": {"c": 2}"#, ["1", "null"]),
        ("v long from=a[1]", json!({}), r#""a": [1, 2], "a": [3]"#, ["2", "null"]),
        ("v long from=a", json!({"explode": "a"}), r#""a": [1], "a": [2]"#, ["1 2", "2"]),
        ("v long from=a.k.b", json!({"key_value_lists": ["a"]}), pairs, ["1", "null"]),
    ] {
        let record = format!(r#"{{"t": 0, {fields}}}"#);
        let got = by_each(&table(&[column], source), &Schemas::default(), Record::of(record.as_bytes()));
        assert_eq!(got, expected, "{fields}");
    }
}

#[test]
fn a_tombstone_gives_no_row_but_an_empty_message_does() {
    let schema = "syntax = 'proto3'; message M { int64 t = 1; int64 v = 2; }";
    let spec = table(&["v long"], json!({"kafka": "k:1", "format": "protobuf", "schema": schema}));
    assert_eq!(by_each(&spec, &Schemas::default(), Record::of(&[])), ["0", "0"]);
    assert_eq!(by_each(&spec, &Schemas::default(), Record { has_value: false, ..Record::of(&[]) }), ["0", "filtered"]);
}

#[test]
fn a_registry_need_not_give_googles_common_types() {
    let files = "calendar_period color datetime dayofweek decimal expr fraction interval latlng localized_text money \
        month phone_number postal_address quaternion";
    let imports: String = files.split(' ').map(|file| format!("import 'google/type/{file}.proto';")).collect();
    let main = format!("syntax = 'proto3'; {imports} message M {{ int64 t = 1; google.type.Money price = 2; }}");
    let mut schemas = Schemas::default();
    schemas.insert(1, RecordFormat::Protobuf, &SchemaText { main, ..Default::default() }).unwrap();
    let spec =
        table(&["v long from=price.units"], json!({"kafka": "k:1", "format": "protobuf", "registry": "http://r"}));
    assert_eq!(by_each(&spec, &schemas, Record::of(&[0, 0, 0, 0, 1, 0, 0x12, 2, 0x10, 7])), ["rejected", "7"]);
}

#[test]
fn the_older_decoding_knows_no_extensions() {
    let schema = "syntax = 'proto2'; message M { optional int64 t = 1; optional N v = 2; }
        message N { extensions 1 to 9; } extend N { repeated int32 many = 1; optional int32 one = 2; }";
    let source = json!({"kafka": "k:1", "format": "protobuf", "schema": schema, "message": "M"});
    for (column, expected) in
        [("v json", ["{}", r#"{"many":[7,8],"one":9}"#]), ("v long[] from=v.many", ["null", "[7,8]"])]
    {
        let record = Record::of(&[8, 0, 0x12, 6, 8, 7, 8, 8, 0x10, 9]);
        assert_eq!(by_each(&table(&[column], source.clone()), &Schemas::default(), record), expected);
    }
}

#[test]
fn a_decimal_may_be_declared_beside_its_type() {
    for (kind, record) in [(json!("bytes"), &b"\0\x021"[..]), (json!(["null", {"type": "bytes"}]), b"\0\x02\x021")] {
        let decimal = json!({"name": "v", "type": kind, "logicalType": "decimal", "precision": 9, "scale": 2});
        let schema = json!({"type": "record", "name": "R", "fields": [{"name": "t", "type": "long"}, decimal]});
        let spec = table(&["v double"], json!({"kafka": "k:1", "format": "avro", "schema": schema.to_string()}));
        assert_eq!(by_each(&spec, &Schemas::default(), Record::of(record)), ["1.0", "0.49"]);
    }
}

#[test]
fn only_the_newer_decoding_takes_a_scale_from_beside_a_valid_decimal() {
    let decimal = json!({"type": "bytes", "logicalType": "decimal", "precision": 5});
    let fields = json!([{"name": "t", "type": "long"}, {"name": "v", "type": decimal, "scale": 2}]);
    let schema = json!({"type": "record", "name": "R", "fields": fields}).to_string();
    let spec = table(&["v double"], json!({"kafka": "k:1", "format": "avro", "schema": schema}));
    assert_eq!(by_each(&spec, &Schemas::default(), Record::of(b"\0\x021")), ["49.0", "0.49"]);
}

#[test]
fn only_the_newer_decoding_takes_a_scale_from_connects_parameters() {
    let decimal =
        json!({"type": "bytes", "logicalType": "decimal", "precision": 5, "connect.parameters": {"scale": "2"}});
    let fields = json!([{"name": "t", "type": "long"}, {"name": "v", "type": decimal}]);
    let schema = json!({"type": "record", "name": "R", "fields": fields}).to_string();
    let spec = table(&["v string"], json!({"kafka": "k:1", "format": "avro", "schema": schema}));
    assert_eq!(by_each(&spec, &Schemas::default(), Record::of(&[0, 2, 125])), ["125", "1.25"]);
}

const MILLIS: &str = "__time timestamp from=t format=epoch_ms";

fn newest_table(columns: &[&str], source: Value) -> TableSpec {
    TableSpec { decoding: Decoding::NEWEST, ..table(&[&[MILLIS], columns].concat(), source) }
}

fn before_and_since_0_4(column: &str, source: Value, record: &[u8]) -> [String; 2] {
    by([Decoding::V0_3_1, Decoding::V0_4], &table(&[MILLIS, column], source), &Schemas::default(), Record::of(record))
}

#[test]
fn a_field_may_be_spelled_otherwise_unless_the_very_name_is_there() {
    for (column, fields, expected) in [
        ("user_id long", r#"" User ID": 1"#, ["null", "1"]),
        ("größe long", r#""GRÖßE\u00a0": 1"#, ["null", "1"]),
        ("id long", r#""_id": 1"#, ["null", "null"]),
        ("e long", r#""E": "x", "e": 2"#, ["2", "2"]),
        ("e long", r#""e": null, "E": 1"#, ["null", "null"]),
        ("v long from=a.b", r#""A": {"c": [], "B": 1}"#, ["null", "1"]),
        ("v json", r#""V": {"B": 1}"#, ["null", r#"{"B":1}"#]),
    ] {
        let record = format!(r#"{{"t": 0, {fields}}}"#);
        assert_eq!(before_and_since_0_4(column, json!({}), record.as_bytes()), expected, "{fields}");
    }
    let of_0_4_1 = |spec| TableSpec { decoding: Decoding::V0_4_1, ..spec };
    let spec = of_0_4_1(newest_table(&["e long", "E long", "a long[]", "all json from=$"], json!({})));
    let row = json!([0, null, 1, "[2]", r#"{"A":[2],"E":1,"T":0}"#]);
    assert_eq!(shape(&spec, &[r#"{"T": 0, "E": 1, "A": [2]}"#; 2]).0, json!([row, row]));
    let exploded = of_0_4_1(newest_table(&["v long from=a.b"], json!({"explode": "a"})));
    let rows = shape(&exploded, &[r#"{"A": [{"B": 1}, {"b": 2}], "t": 0}"#, r#"{"A": [{"B": 3}], "t": 1}"#]).0;
    assert_eq!(rows, json!([[0, 1], [0, 2], [1, 3]]));
}

/// One record of `{"t": 0, NAME: 1}` in each format: its table's source, and its bytes.
fn in_each_format(name: &str) -> [(Value, Vec<u8>); 3] {
    let fields = json!([{"name": "t", "type": "long"}, {"name": name, "type": "long"}]);
    let avro = json!({"type": "record", "name": "R", "fields": fields}).to_string();
    let protobuf = format!("syntax = 'proto3'; message M {{ int64 t = 1; int64 {name} = 2; int64 unset = 3; }}");
    let source = |format, schema| json!({"kafka": "k:1", "format": format, "schema": schema});
    [
        (json!({}), json!({"t": 0, name: 1}).to_string().into()),
        (source("avro", avro), vec![0, 2]),
        (source("protobuf", protobuf), vec![0x10, 1]),
    ]
}

#[test]
fn a_letter_is_no_longer_taken_for_its_other_case() {
    for (source, record) in in_each_format("E") {
        let by_each = |columns: &[&str]| {
            let spec = table(&[&[MILLIS], columns].concat(), source.clone());
            by([Decoding::V0_4_1, Decoding::V0_5], &spec, &Schemas::default(), Record::of(&record))
        };
        assert_eq!(by_each(&["e long"]), ["1", "rejected"], "{source}");
        assert_eq!(by_each(&["e long from=E"]), ["1", "1"], "{source}");
        assert_eq!(by_each(&["v long from=E", "e long"]), ["1", "1"], "{source}");
        let outcomes = shape(&newest_table(&["e long"], source), &[&record, &record]).1;
        assert_starts(&outcomes, &[r#"the field "E" may or may not be "e""#; 2]);
    }
}

#[test]
fn fields_that_no_column_takes_are_counted() {
    for (source, record) in in_each_format("price") {
        for (column, expected) in
            [("prize long", vec![("price".to_owned(), 3)]), ("Price long", vec![]), ("all json from=$", vec![])]
        {
            let spec = newest_table(&[column], source.clone());
            let mut rows = Rows::with_offsets(&spec);
            let mut shaper = Shaper::new(&spec, &rows, &Schemas::default()).unwrap();
            shaper.push_all(&mut rows, &[Record::of(&record); 3], |_, outcome| outcome.into_result().unwrap());
            assert_eq!(shaper.unread_fields(), expected, "{column} of {source}");
        }
    }
}

#[test]
fn a_schemas_float_keeps_its_digits_and_its_name_may_be_spelled_otherwise() {
    let fields = json!([{"name": "t", "type": "long"}, {"name": "unitPrice", "type": "float"}]);
    let avro = json!({"type": "record", "name": "R", "fields": fields}).to_string();
    let protobuf = "syntax = 'proto3'; message M { int64 t = 1; float unitPrice = 2; }";
    for (format, schema, first_byte) in [("avro", &*avro, 0), ("protobuf", protobuf, 0x15)] {
        let source = json!({"kafka": "k:1", "format": format, "schema": schema});
        let record = [&[first_byte][..], &19.99_f32.to_le_bytes()].concat();
        assert_eq!(before_and_since_0_4("unitPrice double", source.clone(), &record), ["19.989999771118164", "19.99"]);
        assert_eq!(before_and_since_0_4("unit_price double", source, &record), ["null", "19.99"]);
    }
}

#[test]
fn ordinary_records_that_were_rejected_are_read() {
    for (column, record, expected) in [
        ("v string", &br#"{"t": 0, "v": "a\ud83d"}"#[..], "a\u{fffd}"),
        ("v string", br#"{"t": 0, "v": "\ude00\ud83d\ud83d\ude00\ud83d\u0041"}"#, "\u{fffd}\u{fffd}😀\u{fffd}A"),
        ("v json", br#"{"t": 0, "v": {"\ud83d": 1}}"#, "{\"\u{fffd}\":1}"),
        ("v boolean", br#"{"t": 0, "v": "f"}"#, "false"),
        ("v timestamp format=epoch_s", br#"{"t": 0, "v": "1970-01-01T00:00:01Z"}"#, "1000"),
        ("v long", b"\0\0\0\x01\xff{\"t\": 0, \"v\": 1}", "1"),
        ("v long", b"{\"t\": 0, \"v\": 1}\r\n{\"t\": 1}\n{\"t\": 2, \"v\": 3}\n", "1 null 3"),
        ("v long", br#"{"t": 0, "v": 1} {"t": 1, "v": "x"}"#, "rejected"),
        ("v long", br#"{"t": 0, "v": 1} {"t": 1"#, "rejected"),
        ("v long", br#"{"t": 0, "v": 1} {"v": 2}"#, "rejected"),
    ] {
        let got = before_and_since_0_4(column, json!({"kafka": "k:1"}), record);
        assert_eq!(got, ["rejected", expected], "{}", record.escape_ascii());
    }
}

#[test]
fn each_event_of_a_record_is_exploded_apart_and_has_its_envelope() {
    let spec =
        newest_table(&["a long", "n long", "key string from=$kafka.key"], json!({"kafka": "k:1", "explode": "a"}));
    let envelope = Envelope { key: Some(b"k".into()), ..Envelope::default() };
    let events = br#"{"t": 0, "a": [1, 2], "n": 7} {"t": 1, "a": [], "n": 8} {"t": 2, "a": [3]}"#;
    let (rows, _) =
        shape_records(&spec, &Schemas::default(), &[Record { envelope: Some(&envelope), ..Record::of(events) }]);
    assert_eq!(rows, json!([[0, 1, 7, "k"], [0, 2, 7, "k"], [2, 3, null, "k"]]));
}

#[test]
fn a_number_that_could_count_seconds_is_no_longer_taken_for_milliseconds() {
    let read = |column, number: i64| {
        before_and_since_0_4(column, json!({"kafka": "k:1"}), json!({"t": 0, "v": number}).to_string().as_bytes())
    };
    for number in [7, 45_356, 20_240_305, 1_709_625_600, 202_403_050_815, 20_240_305_081_500, 253_402_300_799] {
        assert_eq!(read("v timestamp", number), [&number.to_string(), "rejected"]);
        assert_eq!(read("v timestamp format=epoch_ms", number), [&*number.to_string(); 2]);
    }
    for number in [0, -1, 1_709_625_600_000, 473_385_600_000, -631_152_000_000, 253_402_300_799_999] {
        assert_eq!(read("v timestamp", number), [&*number.to_string(); 2]);
    }
}

#[test]
fn the_types_of_kafka_connect_give_their_values_where_a_column_asks_for_them() {
    let avro = |kind: Value| {
        let fields = json!([{"name": "t", "type": "long"}, {"name": "v", "type": kind}]);
        (RecordFormat::Avro, json!({"type": "record", "name": "R", "fields": fields}).to_string())
    };
    let protobuf = |import: &str, field: &str| {
        let text = format!("syntax = 'proto3'; import '{import}.proto'; message M {{ int64 t = 1; {field}; }}");
        (RecordFormat::Protobuf, text)
    };
    let micros = json!(["null", {"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"}]);
    let micros = (avro(micros), vec![0, 2, 0xa0, 0x1f]);
    let duration = protobuf("google/protobuf/duration", "google.protobuf.Duration v = 2");
    let duration = (duration, vec![0, 0x12, 4, 0x08, 30, 0x10, 100]);
    let decimal = protobuf("confluent/type/decimal", "confluent.type.Decimal v = 2 [(any.option) = {a: 1}]");
    let decimal = (decimal, vec![0, 0x12, 5, 0x0a, 1, 0xfb, 0x18, 2]);
    for (((format, main), bytes), column, expected) in [
        (&micros, "v timestamp", ["rejected", "2"]),
        (&micros, "v long format=epoch_ms", ["2000", "2"]),
        (&micros, "v long", ["2000", "2000"]),
        (&micros, "v string", ["2000", "2000"]),
        (&duration, "v long", ["rejected", "30000000100"]),
        (&duration, "v long format=epoch_ms", ["rejected", "30000"]),
        (&duration, "v double", ["rejected", "30.0000001"]),
        (&duration, "v string", ["rejected", "30.0000001s"]),
        (&duration, "v long from=v.seconds", ["30", "30"]),
        (&decimal, "v double", ["rejected", "-0.05"]),
    ] {
        let mut schemas = Schemas::default();
        schemas.insert(1, *format, &SchemaText { main: main.clone(), ..Default::default() }).unwrap();
        let spec = table(&[column], json!({"kafka": "k:1", "format": format, "registry": "http://r"}));
        let record = [&[0, 0, 0, 0, 1], &bytes[..]].concat();
        assert_eq!(by([Decoding::V0_4, Decoding::V0_4_1], &spec, &schemas, Record::of(&record)), expected, "{column}");
    }
}
