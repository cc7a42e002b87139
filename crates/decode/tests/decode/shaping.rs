//! Paths, exploding and conversions, which are the same for every format.

use crate::*;
use arrow_array::{
    ArrayRef, Decimal128Array, Int32Array, ListArray, RecordBatch, StringArray, StructArray, TimestampMicrosecondArray,
    types::Int32Type,
};
use baton_types::{DRAW, Partition, shaping::Envelope};
use std::sync::Arc;

#[test]
fn paths_reach_into_objects_and_arrays() {
    let columns =
        ["a string from=a.b.c", "first long from=n[0]", "dotted long from=m['x.y']", "p.q long", "m json", "n long[]"];
    let (rows, outcomes) = shape(
        &table(&columns, json!({})),
        &[
            r#"{"t": 1, "a": {"z": [{}], "b": {"c": "x"}}, "n": [7, "8"], "m": {"x.y": 2, "a": [1.50]}, "p.q": 3}"#,
            r#"{"a": {"b": null}, "n": [], "t": 2, "p": {"q": 4}}"#,
            r#"{"t": 3, "a": [], "m": "text"}"#,
            r#"{"t": 4, "a": [{"b": {"c": "x"}}]}"#,
            r#"{"t": 5, "a": {"b": {"c": {}}}}"#,
            r#"{"t": 6, "a": {"b": {"c": tru}}}"#,
            r#"{"t": 7, "n": [1, 1.5]}"#,
        ],
    );
    let first = json!([1, "x", 7, 2, 3, r#"{"a":[1.5],"x.y":2}"#, "[7,8]"]);
    assert_eq!(
        rows,
        json!([first, [2, null, null, null, null, null, "[]"], [3, null, null, null, null, "\"text\"", null]])
    );
    let reasons = ["a.b.c: there is an array", "a.b.c: expected a string", "a.b.c: malformed JSON", "n: element 1"];
    assert_starts(&outcomes[3..], &reasons);
}

#[test]
fn an_exploded_record_is_stored_or_rejected_whole() {
    let spec = table(&["__time timestamp from=a.b.t", "id string", "k long from=a.k"], json!({"explode": "a.b"}));
    let (rows, outcomes) = shape(
        &spec,
        &[
            r#"{"a": [{"b": [{"t": 1}, {"t": 2}], "k": 10}, {"k": 11, "b": []}, {"b": {"t": 3}}], "id": "x"}"#,
            r#"{"id": "y", "a": [{"b": [{"t": 4}, {"t": "soon"}]}]}"#,
            r#"{"id": "y", "a": [{"b": [{"t": 4}, null]}]}"#,
            r#"{"id": "y", "a": {"b": null}}"#,
            r#"{"id": "y"}"#,
            r#"{"a": {"b": [{"t": 5}]}}"#,
        ],
    );
    assert_eq!(rows, json!([[1, "x", 10], [2, "x", 10], [3, "x", null], [5, null, null]]));
    assert_starts(&outcomes, &["3", "a.b.t: expected", "a.b.t: missing", "filtered", "filtered", "1"]);

    let record = Record { accepted_from: 2, ..Record::of(br#"{"a": {"b": [{"t": 1}, {"t": 2}]}}"#) };
    assert_eq!(shape_records(&spec, &Schemas::default(), &[record]).1, ["1, and 1 too old"]);
    let (rows, _) = shape(&table(&["all json from=$"], json!({"explode": "$"})), &[r#"[{"t": 1}, {"t": 2}]"#]);
    assert_eq!(rows, json!([[1, r#"{"t":1}"#], [2, r#"{"t":2}"#]]));
}

#[test]
fn a_record_cannot_grow_without_bound() {
    let spec = table(&["text string", "n long"], json!({"explode": "n"}));
    let record = |bytes, rows| json!({"t": 0, "text": "x".repeat(bytes), "n": vec![1; rows]}).to_string();
    assert_starts(&shape(&spec, &[record(500_000, 200_000), record(100, 200_000)]).1, &["the record grows", "200000"]);
}

/// Estimates assume that rows are sampled independently. With one draw for a record, their bounds would be too narrow.
#[test]
fn the_rows_of_one_record_are_drawn_independently() {
    let spec = table(&["n long"], json!({"explode": "n"}));
    let mut rows = Rows::of_partition(&spec, Partition(0));
    baton_decode::push_json(&mut rows, &spec, json!({"t": 0, "n": vec![1; 8_000]}).to_string(), Offset(5)).unwrap();
    let file = rows.write(&Default::default()).unwrap().remove(0);
    let draws = file.sections()[0].column(DRAW).unwrap().unwrap();
    assert!((900..1_100).contains(&(0..8_000).filter(|row| draws.get(*row) >= Some(3)).count()));
}

#[test]
fn a_format_says_how_a_time_is_written() {
    let columns = [
        "__time timestamp format=epoch_s",
        "ns timestamp format=epoch_ns",
        "p timestamp format=dd.MM.yyyy",
        "day date",
    ];
    let (rows, outcomes) = shape(
        &table(&columns, json!({})),
        &[
            r#"{"__time": 1.5, "ns": "1799049600123456789", "p": "02.01.1970", "day": "1970-01-03"}"#,
            r#"{"__time": 1799049600123456}"#,
            r#"{"__time": 1, "p": "1970-01-02"}"#,
            r#"{"__time": 1, "day": "1970-01-03 10:00"}"#,
        ],
    );
    assert_eq!(rows, json!([[1_500, 1_799_049_600_123i64, 86_400_000, 172_800_000]]));
    assert_starts(
        &outcomes[1..],
        &["__time: expected a time in the years", "p: expected a time in the col", "day: expected a date"],
    );
}

#[test]
fn kafka_gives_columns_too() {
    let columns = [
        "__time timestamp from=$kafka.timestamp",
        "k string from=$kafka.key format=hex",
        "h long from=$kafka.headers.a.b",
    ];
    let header = |value: &str| ("a.b".to_owned(), Some(value.into()));
    let full = Envelope {
        timestamp: Some(9),
        key: Some(vec![0xff, 1]),
        headers: vec![header("1"), header("2")],
        ..Envelope::default()
    };
    let envelopes = [full.clone(), Envelope { headers: vec![header("two")], ..full }, Envelope::default()];
    let records = envelopes.each_ref().map(|it| Record { envelope: Some(it), ..Record::of(b"{}") });
    let (rows, outcomes) = shape_records(&table(&columns, json!({"kafka": "k"})), &Schemas::default(), &records);
    assert_eq!(rows, json!([[9, "ff01", 2]]));
    assert_starts(&outcomes[1..], &["$kafka.headers.a.b: expected a whole number", "$kafka.timestamp: missing"]);
}

#[test]
fn lists_of_keys_and_values_are_objects() {
    let spec =
        table(&["a json", "n long from=a['x.n']", "deep string from=a.map.k"], json!({"key_value_lists": ["a"]}));
    let record = json!({"t": 0, "a": [
        {"key": "x.n", "value": {"intValue": "12"}},
        {"value": "plain", "name": "header"},
        {"key": "list", "value": {"arrayValue": {"values": [{"boolValue": true}, {}]}}},
        {"key": "map", "value": {"kvlistValue": {"values": [{"key": "k", "value": {"stringValue": "v"}}]}}},
        {"key": "object", "value": {"one": {"intValue": 1}}},
        5,
    ]});
    let all = r#"{"header":"plain","list":[true,null],"map":{"k":"v"},"object":{"one":{"intValue":1}},"x.n":12}"#;
    assert_eq!(shape(&spec, &[record.to_string()]).0, json!([[0, all, 12, "v"]]));
}

#[test]
fn a_batch_is_shaped_as_records_are() {
    let site =
        StructArray::try_from(vec![("domain", Arc::new(StringArray::from(vec![Some("a"), None, None])) as ArrayRef)]);
    let lists = [Some(vec![Some(1), None]), None, Some(vec![Some(3)])];
    let batch = RecordBatch::try_from_iter([
        ("t", Arc::new(TimestampMicrosecondArray::from(vec![1_999, 2_000, 3_000])) as ArrayRef),
        ("site", Arc::new(site.unwrap())),
        ("n", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists))),
        ("price", Arc::new(Decimal128Array::from(vec![1_200, 0, 1_250]).with_precision_and_scale(9, 2).unwrap())),
        ("unused", Arc::new(Int32Array::from(vec![0; 3]))),
    ]);
    let spec = table(&["domain string from=site.domain", "n long", "price long"], json!({"explode": "n"}));
    let (mut rows, mut outcomes) = (Rows::new(&spec), Vec::new());
    let mut shaper = Shaper::for_files(&spec, &rows).unwrap();
    shaper.push_batch(&mut rows, &batch.unwrap(), |_, outcome| outcomes.push(outcome)).unwrap();
    assert_eq!(rows_as_json(&spec, &rows), json!([[1, "a", 1, 12], [1, "a", null, 12]]));
    assert!(matches!(&outcomes[1..], [Outcome::Filtered, Outcome::Rejected(why)] if why.field() == "price"));
}
