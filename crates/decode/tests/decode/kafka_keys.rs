//! Which key a Kafka record without a value deletes.

use super::*;
use baton_decode::Doubt;
use baton_types::{
    KeyFormat, KeysShown, Tombstones,
    shaping::{Decoding, Envelope},
};

const SCHEMA: &str =
    r#"{"type": "record", "name": "V", "fields": [{"name": "n", "type": "long"}, {"name": "id", "type": "ID"}]}"#;

/// A Kafka key, and the value if there is one.
type Sent = (Option<Vec<u8>>, Option<Vec<u8>>);
type Read = (Vec<Vec<u8>>, Vec<String>, Option<Doubt>);
type KeyWriter<'a> = &'a dyn Fn(&Value) -> Vec<u8>;

/// A table whose key `id` is a `column`. Its source is Avro if the type of that field is given.
fn keyed(column: &str, avro: Option<&str>, key_format: Option<&str>) -> TableSpec {
    let mut source = json!({"kafka": "k:1", "key_format": key_format});
    if let Some(field) = avro {
        (source["format"], source["schema"]) = ("avro".into(), SCHEMA.replace("ID", field).into());
    }
    let spec = json!({"name": "t", "key": ["id"], "columns": [{"name": "id", "type": column}], "source": source});
    newest(&spec)
}

fn newest(spec: &Value) -> TableSpec {
    TableSpec { decoding: Decoding::NEWEST, ..TableSpec::from_json(&spec.to_string()).unwrap() }
}

fn text(id: &Value) -> Vec<u8> {
    id.as_str().map_or_else(|| id.to_string(), String::from).into()
}

fn avro(id: &Value) -> Vec<u8> {
    let Some(long) = id.as_i64() else { return [avro(&text(id).len().into()), text(id)].concat() };
    let (mut rest, mut bytes) = ((long << 1 ^ long >> 63) as u64, Vec::new());
    while rest >= 0x80 {
        bytes.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    [bytes, vec![rest as u8]].concat()
}

fn value(spec: &TableSpec, id: &Value) -> Vec<u8> {
    if spec.source.format.is_json() { json!({"id": id}).to_string().into() } else { [vec![0], avro(id)].concat() }
}

/// Shapes the records `at_once` at a time, each time with a new shaper, as checkpoints do. Returns all rows' ids as sorted
/// texts, the rejections, and the first doubt.
fn read(spec: &TableSpec, sent: &[Sent], at_once: usize) -> Read {
    read_after(KeysShown::default(), spec, sent, at_once).0
}

/// As [`read`], after earlier records. Also returns what all of them have shown.
fn read_after(shown: KeysShown, spec: &TableSpec, sent: &[Sent], at_once: usize) -> (Read, KeysShown) {
    let envelopes: Vec<_> = sent.iter().map(|(key, _)| Envelope { key: key.clone(), ..Envelope::default() }).collect();
    let records = sent.iter().zip(&envelopes).map(|((_, value), envelope)| Record {
        has_value: value.is_some(),
        envelope: Some(envelope),
        ..Record::of(value.as_deref().unwrap_or_default())
    });
    let (mut rows, mut rejections, mut formats, mut doubt) = (Rows::with_offsets(spec), Vec::new(), shown, None);
    for records in Vec::from_iter(records).chunks(at_once) {
        let mut shaper = Shaper::new(spec, &rows, &Schemas::default()).unwrap();
        shaper.go_on_from(formats);
        shaper.push_all(&mut rows, records, |_, it| rejections.extend(it.into_result().err().map(|it| it.to_string())));
        formats = shaper.key_evidence().last;
        doubt = doubt.or(shaper.key_evidence().unclear.map(|it| it.doubt));
    }
    let id = spec.columns.iter().position(|column| column.name == "id").unwrap();
    let mut ids: Vec<_> = rows_as_json(spec, &rows).as_array().unwrap().iter().map(|row| text(&row[id])).collect();
    ids.sort();
    ((ids, rejections, doubt), formats)
}

#[test]
fn each_producers_deletions_give_their_own_keys_however_the_log_is_divided() {
    // The text of 28 happens to be the Avro of a value with that id too. The next test has it.
    let longs = (-28..-23)
        .chain(23..28)
        .chain([0, 1, 17, 29, 64, 0x3132_3334, 0x2231_3222, 0x7b7d])
        .map(Value::from)
        .collect::<Vec<_>>();
    let strings = ["abc", "\"abc\"", r#"{"id":"abc"}"#, "1234", " 1", "null", &"0".repeat(25), &"\"".repeat(17)];
    let strings = strings.map(Value::from).to_vec();
    for (column, field, ids) in [("long", "long", &longs), ("string", "long", &longs), ("string", "string", &strings)] {
        let by = |decoding| [None, Some(field)].map(|avro| TableSpec { decoding, ..keyed(column, avro, None) });
        for spec in [Decoding::V0_4, Decoding::NEWEST].into_iter().flat_map(by) {
            let like_values = |id: &Value| value(&spec, id);
            let mut producers: Vec<KeyWriter> = vec![
                &text,
                &like_values,
                &|id| id.to_string().into(),
                &|id| json!({"schema": {}, "payload": {"id": id}}).to_string().into(),
                &|id| format!("\0\0\0\0\x07{}", json!({"id": id})).into(),
            ];
            if field == "long" {
                producers.push(&|id| id.as_i64().unwrap().to_be_bytes().into());
                producers.push(&|id| (id.as_i64().unwrap() as i32).to_be_bytes().into());
            }
            if !spec.source.format.is_json() {
                producers.push(&avro);
            }
            for (number, key_of) in producers.iter().enumerate() {
                // Each deletion follows the value of another key.
                let pairs = ids.iter().zip(ids.iter().cycle().skip(1));
                let sent = pairs.flat_map(|(a, b)| [(Some(key_of(a)), Some(value(&spec, a))), (Some(key_of(b)), None)]);
                let (sent, mut expected) = (Vec::from_iter(sent), Vec::from_iter(ids.iter().chain(ids).map(text)));
                expected.sort();
                for at_once in [1, 3, usize::MAX] {
                    let found = read(&spec, &sent, at_once);
                    assert!(
                        found == (expected.clone(), vec![], None),
                        "{column} of {field}, producer {number}: {:?}",
                        found.1
                    );
                }
            }
        }
    }
}

#[test]
fn a_deletion_that_could_hit_another_row_waits_until_the_format_is_known() {
    for decoding in [Decoding::V0_4, Decoding::NEWEST] {
        let in_avro = |key_format| TableSpec { decoding, ..keyed("long", Some("long"), key_format) };
        let deletion = |key: &[u8]| (Some(key.to_vec()), None);
        let spec = in_avro(None);
        let doubt = |sent: &[Sent]| read(&spec, sent, 9).2;
        let with_key = |key: Option<&[u8]>| (key.map(Vec::from), Some(value(&spec, &7.into())));
        assert_eq!(doubt(&[deletion(b"2")]), Some(Doubt::NothingShown));
        assert_eq!(doubt(&[deletion(&2i64.to_be_bytes())]), Some(Doubt::NothingShown));
        assert_eq!(doubt(&[with_key(None), deletion(b"2")]), Some(Doubt::SeveralKeys));
        assert_eq!(
            doubt(&[(Some(b"28".into()), Some(value(&spec, &28.into()))), deletion(b"29")]),
            Some(Doubt::SeveralKeys)
        );
        assert_eq!(doubt(&[with_key(Some(b"800")), deletion(b"200")]), Some(Doubt::OtherKeys));
        assert_eq!(read(&spec, &[deletion(b"200"), deletion(br#"{"id": 3}"#)], 9).0, [&b"200"[..], b"3"]);
        for (format, id) in [("text", "2"), ("avro_fields", "25")] {
            assert_eq!(read(&in_avro(Some(format)), &[deletion(b"2")], 9), (vec![id.into()], vec![], None));
        }
        let (_, rejections, doubt) = read(&spec, &[with_key(Some(b"7")), deletion(&2i64.to_be_bytes())], 9);
        assert_eq!((rejections, doubt), (vec!["$kafka.key: expected text".into()], None));
    }
}

#[test]
fn one_record_that_disproves_a_format_counts_wherever_it_is() {
    for key_format in [None, Some("text")] {
        let mut spec = keyed("long", None, key_format);
        for (stray, at_once) in (0..5).flat_map(|stray| [(stray, 1), (stray, 2), (stray, 9)]) {
            let record = |id: i64| (Some(text(&(id + i64::from(id == stray)).into())), Some(value(&spec, &id.into())));
            let sent: Vec<_> = (0..5).map(record).chain([(Some(b"3".into()), None)]).collect();
            use Tombstones::*;
            for (tombstones, rows, doubt) in
                [(Checked, 5, Some(Doubt::OtherKeys)), (Ignored, 5, None), (Unchecked, 6, None)]
            {
                spec.source.tombstones = tombstones;
                let found = read(&spec, &sent, at_once);
                assert_eq!((found.0.len(), found.2), (rows, doubt), "{key_format:?}, {tombstones:?}, {stray}");
            }
        }
    }
}

#[test]
fn each_field_of_a_kafka_key_goes_to_its_own_column() {
    // The paths of the columns `shop_id` and `id`, and their fields in the Kafka key.
    for (paths, fields) in [
        (["shop.id", "id"], ["shop_id", "id"]),
        (["shop.id", "order.id"], ["shop_id", "id"]),
        (["store.id", "order.id"], ["storeId", "orderId"]),
        (["after.store.id", "after.id"], ["shop_id", "id"]),
        (["after.id", "after.number"], ["id", "number"]),
        (["id", "shop_id"], ["id", "shop_id"]),
    ] {
        let columns = [("shop_id", paths[0]), ("id", paths[1])]
            .map(|(name, from)| json!({"name": name, "type": "string", "from": from}));
        let spec =
            newest(&json!({"name": "t", "key": ["shop_id", "id"], "columns": columns, "source": {"kafka": "k:1"}}));
        let key = format!(r#"{{"{}": 89014103211118510720, "{}": 12.50}}"#, fields[0], fields[1]);
        let (envelope, mut rows) =
            (Envelope { key: Some(key.into()), ..Envelope::default() }, Rows::with_offsets(&spec));
        let deletion = Record { has_value: false, envelope: Some(&envelope), ..Record::of(&[]) };
        Shaper::new(&spec, &rows, &Schemas::default()).unwrap().push(&mut rows, deletion).into_result().unwrap();
        assert_eq!(rows_as_json(&spec, &rows), json!([["89014103211118510720", "12.50"]]), "{paths:?}");
    }
}

#[test]
fn a_time_of_debezium_has_its_unit_in_a_kafka_key_too() {
    let mut spec = keyed("timestamp", Some("long"), None);
    let micros = r#"{"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"}"#;
    spec.source.schema = Some(SCHEMA.replace(r#""ID""#, micros));
    let id = json!(2_678_400_000_000i64);
    let sent = [(Some(avro(&id)), Some(value(&spec, &id))), (Some(avro(&id)), None)];
    assert_eq!(read(&spec, &sent, 2), (vec![b"2678400000".to_vec(); 2], Vec::new(), None));
}

#[test]
fn a_string_key_can_be_deleted_by_hand_whatever_the_producers_write() {
    let object: KeyWriter = &|id| json!({"id": id}).to_string().into();
    for (field, key_of) in [(None, object), (Some("string"), object), (Some("string"), &avro)] {
        let spec = keyed("string", field, None);
        let record = |key| (Some(key), Some(value(&spec, &"z".into())));
        let produced = record(key_of(&"z".into()));
        for id in ["a2", "abcd", "abcdefgh", "a b", "123"] {
            let found = read(&spec, &[produced.clone(), (Some(id.into()), None)], 1);
            assert_eq!(found, (vec![id.into(), "z".into()], vec![], None), "{field:?}");
        }
        for broken in [r#"{"other": "a2"}"#, r#"{"id": "a"#, "\x08a2"] {
            let (ids, rejections, _) = read(&spec, &[produced.clone(), (Some(broken.into()), None)], 1);
            assert_eq!((ids.len(), rejections.len()), (1, 1), "{broken}");
        }
        let after_stray = [produced, record("buyer".into()), (Some("a2".into()), None)];
        assert_eq!(read(&spec, &after_stray, 1).2, Some(Doubt::OtherKeys));
    }
}

#[test]
fn a_misfit_counts_after_an_upgrade_and_in_a_partition_without_values() {
    let in_avro = keyed("long", Some("long"), None);
    for (spec, key, doubt) in [
        (&keyed("long", None, None), "25", None),
        (&keyed("long", None, None), "7", Some(Doubt::OtherKeys)),
        (&in_avro, "25", None),
        (&in_avro, "2", Some(Doubt::OtherKeys)),
    ] {
        let mut spec = TableSpec { decoding: Decoding::NEWEST, ..spec.clone() };
        spec.source.key_format = Some(KeyFormat::Text);
        let sent = [(Some(key.into()), Some(value(&spec, &25.into())))];
        let [upgraded, other] = [Decoding::V0_4, Decoding::NEWEST]
            .map(|decoding| read_after(KeysShown::default(), &TableSpec { decoding, ..spec.clone() }, &sent, 1).1);
        for shown in [upgraded, KeysShown { of_topic: other.findings.unwrap(), ..KeysShown::default() }] {
            for (tombstones, doubt) in [(Tombstones::Checked, doubt), (Tombstones::Unchecked, None)] {
                spec.source.tombstones = tombstones;
                let (ids, _, found) = read_after(shown, &spec, &[(Some("3".into()), None)], 1).0;
                assert_eq!((ids.len(), found), (usize::from(doubt.is_none()), doubt), "{key}, {shown:?}");
            }
        }
    }
}
