//! Tables with a key, through the command, real Kafka and SQL. The simulation has their faults and races.

use super::*;
use baton_testkit::{Kafka, SchemaRegistry};
use std::{fs, path::Path};

fn campaigns() -> Value {
    let columns = [("id", "long"), ("revision", "long"), ("op", "string"), ("name", "string"), ("advertiser", "long")];
    json!({"name": "c", "key": ["id"], "version": "revision", "deleted": "op = 'd'", "chunk": "1s",
           "columns": columns.map(|(name, kind)| json!({"name": name, "type": kind}))})
}

fn define(cluster: &Cluster, verb: &str, spec: &Value) -> Result<String, (i32, String)> {
    run(cluster.command(), &["table", verb, "-"], &spec.to_string())
}

fn lines(rows: impl IntoIterator<Item = Value>) -> String {
    rows.into_iter().map(|row| format!("{row}\n")).collect()
}

fn campaign(id: i64, revision: i64, name: &str) -> Value {
    json!({"id": id, "revision": revision, "name": name, "advertiser": name.len()})
}

#[track_caller]
fn wait_for_rows(cluster: &Cluster, sql: &str, expected: Value) {
    wait_for(&format!("{sql} to give {expected}"), || (rows(cluster.command(), sql) == expected).then_some(()));
}

/// Appends the rows, and waits until they are saved.
fn change(cluster: &Cluster, changes: &[Value]) {
    let saved = || cluster.post("/v1/sql", r#"{"query": "SELECT COUNT(*) FROM c"}"#).1["as_of"]["offsets"].clone();
    let before = saved();
    assert_eq!(cluster.post("/v1/tables/c/events", &lines(changes.to_vec())).0, 200);
    wait_for("the changes to be saved", || (saved() != before).then_some(()));
}

fn has_text(path: &Path, text: &str) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| has_text(&entry.path(), text)),
        Err(_) => fs::read(path).is_ok_and(|bytes| bytes.windows(text.len()).any(|it| it == text.as_bytes())),
    }
}

const NAMES: &str = "SELECT id, name FROM c ORDER BY id";

#[test]
fn the_winner_of_each_key_shows_in_joins_row_filters_and_exports_and_can_be_erased() {
    let cluster = cluster(&[]);
    define(&cluster, "create", &campaigns()).unwrap();
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*), MAX(id) FROM c"), json!([[0, null]]));
    let deletion = json!({"id": 3, "revision": 5, "op": "d"});
    let (no_key, no_version) = (json!({"revision": 9}), json!({"id": 1}));
    let first = [campaign(1, 2, "new"), campaign(1, 1, "late"), campaign(2, 1, "tied"), campaign(2, 1, "later")];
    change(&cluster, &[&first[..], &[deletion, no_key, no_version]].concat());
    change(&cluster, &[campaign(3, 4, "outranked"), campaign(4, 1, "Zq7"), campaign(4, 2, "Xj9")]);
    assert_eq!(rows(cluster.command(), NAMES), json!([[1, "new"], [2, "later"], [4, "Xj9"]]));
    assert_eq!(
        rows(cluster.command(), "SELECT * FROM c WHERE name IN ('late', 'later')"),
        json!([[2, 1, null, "later", 5]])
    );
    assert_eq!(rows(cluster.command(), "SELECT 7 FROM c"), json!([[7], [7], [7]]));
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*) FROM sys.rejected"), json!([[2]]));

    run(cluster.command(), &["produce", "t"], &events(0..5)).unwrap();
    let joined = "SELECT c.name, COUNT(*) FROM t JOIN c ON t.n = c.id GROUP BY 1 ORDER BY 1";
    wait_for_rows(&cluster, joined, json!([["Xj9", 1], ["later", 1], ["new", 1]]));
    change(&cluster, &[campaign(2, 2, "new")]);
    assert_eq!(rows(cluster.command(), joined), json!([["Xj9", 1], ["new", 2]]));

    // Only a winner is deleted, no older row takes its place, and its version goes on counting.
    baton(&cluster, &["table", "delete", "c", "--where", "name IN ('Xj9', 'late')", "--yes"]);
    assert_eq!(rows(cluster.command(), NAMES), json!([[1, "new"], [2, "new"]]));
    wait_for_rows(&cluster, "SELECT COUNT(*) FROM sys.masks", json!([[0]]));
    change(&cluster, &[campaign(4, 1, "older"), campaign(3, 5, "back")]);
    assert_eq!(rows(cluster.command(), NAMES), json!([[1, "new"], [2, "new"], [3, "back"]]));
    let ids = rows(cluster.command(), "SELECT segment FROM sys.segments WHERE table_name = 'c'");
    let path = |id: &Value| {
        cluster.dir().join("deep").join(id[0].as_str().unwrap().parse::<baton_types::FileId>().unwrap().path())
    };
    let is_stored = |text| ids.as_array().unwrap().iter().any(|id| has_text(&path(id), text));
    assert_eq!(["new", "Zq7", "Xj9"].map(is_stored), [true, false, false]);

    let exported = cluster.dir().join("c.parquet").display().to_string();
    baton(&cluster, &["export", "SELECT * FROM c", &exported]);
    baton(
        &cluster,
        &["load", "c", &file(&cluster, "other.csv", "id,revision,name\n1,0,a\n9,0,b\n9,0,c\n"), "--replace", "all"],
    );
    assert_eq!(rows(cluster.command(), NAMES), json!([[1, "a"], [9, "c"]]));
    baton(&cluster, &["load", "c", &exported]);
    assert_eq!(rows(cluster.command(), NAMES), json!([[1, "new"], [2, "new"], [3, "back"], [9, "c"]]));
    let replaced_at = rows(cluster.command(), "SELECT MAX(version) FROM sys.masks")[0][0].to_string();
    baton(&cluster, &["table", "rollback", "c", &replaced_at, "--yes"]);
    assert_eq!(rows(cluster.command(), NAMES), json!([[1, "new"], [2, "new"], [3, "back"]]));
    let keyless = file(&cluster, "keyless.csv", "id,revision\n,1\n");
    refused(cluster.command(), &["load", "c", &keyless], &["id", "nothing was loaded"]);
    refused(cluster.command(), &["load", "c", &exported, "--replace", "2027-01-01/2027-01-02"], &["--replace all"]);
    refused(cluster.command(), &["table", "replay", "c"], &["a table with a key"]);
}

#[test]
fn a_definition_is_refused_if_it_makes_no_sense_or_would_choose_other_winners() {
    let cluster = Cluster::start(BATON, &[]);
    let with = |option: &str, value| {
        let mut spec = campaigns();
        spec[option] = value;
        spec
    };
    let is_refused = |verb, option, spec: Value| {
        let (_, said) = define(&cluster, verb, &spec).expect_err(option);
        assert!(said.contains(&format!("{option}:")), "{said}");
    };
    for (option, value) in [
        ("key", json!(["nothing"])),
        ("version", json!("name")),
        ("deleted", json!("id / revision > 1")),
        ("dedupe", json!({"by": ["id"], "within": "1m"})),
        ("keep", json!({"raw": "1d"})),
        ("retention", json!("1d")),
        ("sort_by", json!(["name"])),
        ("summaries", json!([{"by": ["name"], "aggregates": ["COUNT(*)"]}])),
    ] {
        is_refused("create", option, with(option, value));
    }
    define(&cluster, "create", &campaigns()).unwrap();
    for (option, value) in [("key", json!(["name"])), ("version", json!(null)), ("deleted", json!("op = 'x'"))] {
        is_refused("update", option, with(option, value));
    }
    change(&cluster, &[campaign(1, 2, "kept"), campaign(2, 1, "gone")]);
    let mut renamed = with("key", json!(["campaign"]));
    renamed["deleted"] = json!("verb = 'd'");
    renamed["columns"][0] = json!({"name": "campaign", "type": "long", "was": "id"});
    renamed["columns"][2] = json!({"name": "verb", "type": "string", "was": "op"});
    define(&cluster, "update", &renamed).unwrap();
    change(&cluster, &[campaign(1, 1, "late"), json!({"id": 2, "revision": 1, "op": "d"})]);
    assert_eq!(rows(cluster.command(), "SELECT campaign, name FROM c"), json!([[1, "kept"]]));
}

#[test]
fn a_kafka_record_without_a_value_deletes_the_key_that_its_kafka_key_gives() {
    let (kafka, registry, cluster) = (Kafka::start(), SchemaRegistry::start(), Cluster::start(BATON, &[]));
    kafka.create_topic("changes", 1);
    let producer = kafka.producer(&[]);
    // The table's offsets are then not Kafka's.
    producer.send("changes", 0, ["before", "the start"]);
    let guide = include_str!("../../../../docs/guides/changing-rows.md");
    let mut blocks =
        guide.split("```").filter_map(|block| serde_json::from_str::<Value>(block.strip_prefix("json")?).ok());
    let mut spec = blocks.find(|spec| spec["source"]["kafka"].is_string()).unwrap();
    spec["source"] = json!({"kafka": kafka.address(), "topic": "changes", "start": "latest"});
    spec["version"] = json!("lsn");
    spec["columns"].as_array_mut().unwrap().push(json!({"name": "lsn", "type": "long", "from": "source.lsn"}));
    define(&cluster, "create", &spec).unwrap();
    let envelope =
        |op, side: &str, id, lsn| json!({"op": op, side: {"id": id, "name": "n"}, "source": {"lsn": lsn}}).to_string();
    producer.send(
        "changes",
        0,
        (1..8).map(|id| envelope("c", "after", id, 10)).chain([envelope("d", "before", 1, 11)]),
    );
    for key in [r#"{"id": 1}"#, r#"{"id": 2}"#, "3", r#"{"schema": {}, "payload": {"id": 4}}"#, "9", r#"{"other": 5}"#]
    {
        producer.send_without_value("changes", 0, key.as_bytes());
    }
    producer.send_without_value("changes", 0, b"\0\0\0\0\x00006");
    let later = [(2, 9), (3, 10), (9, 1)];
    producer.send("changes", 0, later.map(|(id, lsn)| envelope("u", "after", id, lsn)));
    wait_for_rows(&cluster, "SELECT campaign_id FROM campaigns ORDER BY 1", json!([[3], [5], [6], [7], [9]]));
    assert_eq!(
        rows(cluster.command(), "SELECT reason FROM sys.rejected ORDER BY 1"),
        json!([["$kafka.key: expected text or JSON"], ["campaign_id: missing"]])
    );

    // In Avro, the key has a schema of its own. Small longs are written as twice their value.
    kafka.create_topic("avro", 1);
    let schema = |name: &str, fields: &[&str]| {
        let fields: Vec<_> = fields.iter().map(|name| json!({"name": name, "type": "long"})).collect();
        registry.add(name, "AVRO", &json!({"type": "record", "name": name, "fields": fields}).to_string(), &[])
    };
    let record = |id: u32, bytes: &[u8]| [&[0][..], &id.to_be_bytes(), bytes].concat();
    let (of_keys, of_values) = (schema("Key", &["b", "a"]), schema("Value", &["a", "b"]));
    let columns = ["a", "b"].map(|name| json!({"name": name, "type": "long"}));
    let source = json!({"kafka": kafka.address(), "format": "avro", "registry": registry.url()});
    producer.send("avro", 0, [[2, 4], [4, 2]].map(|bytes| record(of_values, &bytes)));
    producer.send_without_value("avro", 0, &record(of_keys, &[2, 4]));
    define(&cluster, "create", &json!({"name": "avro", "key": ["a", "b"], "columns": columns, "source": source}))
        .unwrap();
    wait_for_rows(&cluster, "SELECT a, b FROM avro", json!([[1, 2]]));

    // Without a registry, a key of another message would be read as the id 0.
    kafka.create_topic("proto", 1);
    producer.send("proto", 0, [[0x08, 1, 0x10, 0], [0x08, 1, 0x10, 5], [0x08, 1, 0x10, 6]]);
    producer.send_without_value("proto", 0, &[0x08, 5]);
    producer.send_without_value("proto", 0, &[0x10, 6]);
    let schema = "syntax = \"proto3\"; message V { int64 a = 1; int64 b = 2; }";
    let source = json!({"kafka": kafka.address(), "format": "protobuf", "schema": schema});
    define(&cluster, "create", &json!({"name": "proto", "key": ["b"], "columns": columns, "source": source})).unwrap();
    wait_for_rows(&cluster, "SELECT b FROM proto ORDER BY 1", json!([[0], [5]]));
}

#[test]
fn a_deletion_goes_by_the_kafka_keys_of_earlier_records_through_restarts_and_otherwise_waits() {
    let (kafka, mut cluster) = (Kafka::start(), Cluster::start(BATON, &[]));
    kafka.create_topic("t", 3);
    let producer = kafka.producer(&[]);
    // Small longs are written as twice their value, so the keys 25 to 28 are also the texts of 2, 4, 6 and 8.
    let add = |partition, id: u8| producer.send_with_key("t", partition, &[2 * id], Some(&[0, 2 * id]));
    let delete = |partition, id: u8| producer.send_without_value("t", partition, &[2 * id]);
    let expect = |cluster: &Cluster, ids: &[u8]| {
        wait_for_rows(cluster, "SELECT id FROM t ORDER BY 1", ids.iter().map(|id| json!([id])).collect());
    };
    let wait_until_unclear = |cluster: &Cluster, partition: usize| {
        let reason = || cluster.get("/v1/status").1["tables"][0]["partitions"][partition]["reason"].to_string();
        wait_for("a reason", || reason().contains("source.key_format to text or json or avro_fields").then_some(()));
    };
    let fields = ["n", "id"].map(|name| json!({"name": name, "type": "long"}));
    let schema = json!({"type": "record", "name": "V", "fields": fields}).to_string();
    let source = json!({"kafka": kafka.address(), "format": "avro", "schema": schema});
    let mut spec = json!({"name": "t", "key": ["id"], "columns": fields, "source": source});
    [2, 4, 6, 8, 25, 26, 27, 28].into_iter().for_each(|id| add(0, id));
    delete(0, 25);
    define(&cluster, "create", &spec).unwrap();
    expect(&cluster, &[2, 4, 6, 8, 26, 27, 28]);
    cluster.restart();
    delete(0, 26);
    delete(1, 27);
    delete(2, 28);
    (1..3).for_each(|partition| wait_until_unclear(&cluster, partition));
    expect(&cluster, &[2, 4, 6, 8, 27, 28]);
    add(1, 9);
    expect(&cluster, &[2, 4, 6, 8, 9, 28]);
    spec["source"]["key_format"] = json!("avro_fields");
    define(&cluster, "update", &spec).unwrap();
    expect(&cluster, &[2, 4, 6, 8, 9]);
}
