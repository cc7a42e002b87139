//! Records that name their schemas, against a stand-in for a registry.

use crate::*;
use baton_decode::Registry;
use baton_testkit::SchemaRegistry;

fn framed(id: u32, body: &[u8]) -> Vec<u8> {
    [&[0][..], &id.to_be_bytes(), body].concat()
}

async fn read(spec: &TableSpec, cache: &Registry, payloads: &[Vec<u8>]) -> Result<(Value, Vec<String>), String> {
    let schemas = cache.schemas(&spec.source, payloads.iter().map(Vec::as_slice)).await.map_err(|it| it.to_string())?;
    Ok(shape_records(spec, &schemas, &Vec::from_iter(payloads.iter().map(|it| Record::of(it)))))
}

#[tokio::test]
async fn each_record_is_read_by_its_own_schema_and_only_an_unknown_id_rejects_it() {
    let (registry, cache) = (SchemaRegistry::start(), Registry::default());
    registry.add("kind", "AVRO", r#"{"type": "enum", "name": "shop.Kind", "symbols": ["A", "B"]}"#, &[]);
    let old = registry.add(
        "old",
        "AVRO",
        r#"{"type": "record", "name": "E", "fields": [{"name": "t", "type": "long"}]}"#,
        &[],
    );
    let new = r#"{"type": "record", "name": "E", "fields": [{"name": "kind", "type": "shop.Kind"}, {"name": "t", "type": "int"}]}"#;
    let new = registry.add("new", "AVRO", new, &["kind"]);
    let spec = table(&["kind string"], json!({"kafka": "k", "format": "avro", "registry": registry.url()}));
    let records = [framed(old, &[2]), framed(new, &[2, 4]), framed(99, &[2]), b"{}".into()];

    for status in [500, 401, 404] {
        registry.fail_with(Some(status));
        assert!(read(&spec, &cache, &records).await.unwrap_err().contains(&format!("it answers {status}")));
    }
    registry.fail_with(None);
    let (rows, outcomes) = read(&spec, &cache, &records).await.unwrap();
    assert_eq!(rows, json!([[1, null], [2, "B"]]));
    assert_starts(&outcomes[2..], &["the registry has no schema 99", "expected a zero byte"]);

    drop(registry);
    assert_eq!(read(&spec, &cache, &records[..2]).await.unwrap().0, rows, "schemas are kept");
    assert!(read(&spec, &cache, &records).await.is_err(), "an unknown id may have been registered since");
}

#[tokio::test]
async fn an_id_that_the_registry_refuses_while_it_gives_others_rejects_its_own_records_alone() {
    let (registry, cache) = (SchemaRegistry::start(), Registry::default());
    let schema = r#"{"type": "record", "name": "E", "fields": [{"name": "t", "type": "long"}]}"#;
    let [good, orphan] = [&[][..], &["gone"]].map(|references| registry.add("s", "AVRO", schema, references));
    let spec = table(&[], json!({"kafka": "k", "format": "avro", "registry": registry.url()}));
    registry.refuse(77, 422);
    registry.refuse(u32::MAX, 404);
    let records = [good, orphan, u32::MAX, 77].map(|id| framed(id, &[2]));

    assert!(read(&spec, &cache, &records[3..]).await.unwrap_err().contains("422"), "the URL may be wrong");
    let (_, outcomes) = read(&spec, &cache, &records).await.unwrap();
    let reasons = [
        "1",
        "its schema 2 cannot be used: it refers to gone",
        "the registry has no schema 4294967295",
        "its schema 77 cannot be used: the registry gives others",
    ];
    assert_starts(&outcomes, &reasons);
    registry.fail_with(Some(403));
    assert!(read(&spec, &cache, &records).await.unwrap_err().contains("403"), "the credentials have been revoked");
}

#[tokio::test]
async fn stray_records_that_name_forbidden_ids_are_rejected_on_the_operators_word() {
    let (registry, cache) = (SchemaRegistry::start(), Registry::default());
    let schema = r#"{"type": "record", "name": "E", "fields": [{"name": "t", "type": "long"}]}"#;
    let good = registry.add("s", "AVRO", schema, &[]);
    let spec = table(&[], json!({"kafka": "k", "format": "avro", "registry": registry.url()}));
    registry.refuse(6, 403);
    registry.refuse(7, 403);
    let records = [6, 7, good].map(|id| framed(id, &[2]));
    assert!(read(&spec, &cache, &records).await.unwrap_err().contains("add 6 to source.stray_schemas"));

    let spec = TableSpec { source: Source { stray_schemas: vec![6, 7], ..spec.source.clone() }, ..spec };
    let (_, outcomes) = read(&spec, &cache, &records).await.unwrap();
    assert_starts(&outcomes, &["its schema 6 cannot be used", "its schema 7 cannot be used", "1"]);
}

#[tokio::test]
async fn the_records_of_a_schema_that_the_credentials_do_not_cover_wait() {
    let (registry, cache) = (SchemaRegistry::start(), Registry::default());
    let schema = r#"{"type": "record", "name": "E", "fields": [{"name": "t", "type": "long"}]}"#;
    let [old, new, referring] =
        [&[][..], &[], &["shared"]].map(|references| registry.add("s", "AVRO", schema, references));
    let spec = table(&[], json!({"kafka": "k", "format": "avro", "registry": registry.url()}));
    registry.refuse(new, 403);
    registry.refuse_path("/subjects/shared/versions/1", 403);
    read(&spec, &cache, &[framed(old, &[2])]).await.unwrap();
    registry.refuse(77_000_000, 403);
    for (id, count) in [(new, 11), (new, 1), (77_000_000, 11), (77_000_000, 2), (77_000_000, 1), (referring, 1)] {
        let records = vec![framed(id, &[2]); count];
        assert!(read(&spec, &cache, &records).await.unwrap_err().contains("403"));
    }
}

#[tokio::test]
async fn no_number_of_records_makes_a_partition_wait_for_schema_0() {
    let registry = SchemaRegistry::start();
    let schema = r#"{"type": "record", "name": "E", "fields": [{"name": "t", "type": "long"}]}"#;
    let good = registry.add("s", "AVRO", schema, &[]);
    let spec = table(&[], json!({"kafka": "k", "format": "avro", "registry": registry.url()}));
    registry.refuse(0, 403);
    let mut records = vec![5_i64.to_be_bytes().to_vec(); 11];
    records.push(framed(good, &[2]));
    assert_eq!(read(&spec, &Registry::default(), &records).await.unwrap().0, json!([[1]]));
}

#[tokio::test]
async fn a_protobuf_record_names_its_message() {
    let registry = SchemaRegistry::start();
    registry.add("shop/base.proto", "PROTOBUF", r#"syntax = "proto3"; message Base { string s = 1; }"#, &[]);
    let schema = r#"syntax = "proto3"; import "shop/base.proto";
        message First { int64 t = 1; }
        message Second { map<string, int32> m = 1; message Inner { Base base = 1; int64 t = 2; } }"#;
    let id = registry.add("main", "PROTOBUF", schema, &["shop/base.proto"]);
    let spec =
        table(&["s string from=base.s"], json!({"kafka": "k", "format": "protobuf", "registry": registry.url()}));
    let records = [framed(id, &[0, 8, 1]), framed(id, &[4, 2, 0, 10, 3, 10, 1, b'x', 16, 2]), framed(id, &[2, 4])];
    let (rows, outcomes) = read(&spec, &Registry::default(), &records).await.unwrap();
    assert_eq!((rows, &*outcomes[2]), (json!([[1, null], [2, "x"]]), "its schema has no such message"));
}

/// Without their bounds, the compilers overflow the stack, take all memory or run for minutes on most of these.
#[tokio::test]
async fn a_schema_that_cannot_be_used_rejects_its_own_records_alone() {
    let with_option = |option: String| {
        format!(
            r#"syntax = "proto3"; import "google/protobuf/descriptor.proto"; message R {{ int64 t = 1; R r = 2; }}
               extend google.protobuf.FileOptions {{ R x = 5000; }} option (x){option};"#
        )
    };
    let nested = |depth| with_option(format!(" = {{{}{}}}", "r {".repeat(depth), "}".repeat(depth)));
    let messages: String = (0..30_000).map(|number| format!("message M{number} {{}}")).collect();
    let fixed = |number| json!({"type": "fixed", "name": format!("F{number}"), "size": 1});
    let fields: Value = (0..8_000).map(|number| json!({"name": format!("f{number}"), "type": fixed(number)})).collect();
    let avro = json!({"type": "record", "name": "R", "namespace": "a".repeat(400_000), "fields": fields});
    let schemas = [
        ("PROTOBUF", nested(1_999), "1"),
        ("PROTOBUF", nested(200_000), "its schema 2 cannot be used"),
        ("PROTOBUF", with_option(".r".repeat(200_000) + ".t = 1"), "its schema 3 cannot be used"),
        ("PROTOBUF", format!("package {}; {messages}", "a".repeat(400_000)), "its schema 4 cannot be used"),
        ("AVRO", avro.to_string(), "its schema 5 cannot be used: a name in it has over 512 bytes"),
        ("JSON", "{}".into(), "its schema 6 cannot be used: it is neither"),
        ("PROTOBUF", format!("message M {{{}}}", "optional bool b = 1;".repeat(50_000)), "its schema 7 cannot be used"),
    ];
    let registry = SchemaRegistry::start();
    let spec = table(&[], json!({"kafka": "k", "format": "protobuf", "registry": registry.url()}));
    let records = schemas.each_ref().map(|(format, text, _)| framed(registry.add("s", format, text, &[]), &[0, 8, 1]));
    let (_, outcomes) = read(&spec, &Registry::default(), &records).await.unwrap();
    assert_starts(&outcomes, &schemas.map(|(.., outcome)| outcome));
}

#[tokio::test]
async fn a_schema_may_declare_its_map_entries_and_import_what_the_registry_takes_as_known() {
    let schema = r#"syntax = "proto3"; import "confluent/meta.proto"; import "confluent/type/decimal.proto";
        import "google/type/date.proto"; import "google/type/timeofday.proto";
        message Outer {
          repeated MEntry m = 1;
          message MEntry { option map_entry = true; string key = 1; int32 value = 2; }
          message Inner {
            google.type.Date day = 1;
            int64 t = 2 [(confluent.field_meta) = { params: [{ key: "connect.type", value: "int16" }] }];
          }
        }"#;
    let registry = SchemaRegistry::start();
    let id = registry.add("main", "PROTOBUF", schema, &[]);
    let source = json!({"kafka": "k", "format": "protobuf", "registry": registry.url()});
    let records = [framed(id, &[4, 0, 2, 10, 2, 8, 7, 16, 2])];
    let read = read(&table(&["year long from=day.year"], source), &Registry::default(), &records).await;
    assert_eq!(read.unwrap(), (json!([[2, 7]]), vec!["1".into()]));
}
