//! Tables that read real Kafka in other formats and shapes, from several topics, or with credentials of their own.

use super::*;
use baton_testkit::{Kafka, SchemaRegistry, install};
use std::{collections::BTreeMap, fs, path::Path};

fn create(cluster: &Cluster, source: Value, more_columns: Value) -> Value {
    let mut spec = table_of_millis();
    spec["source"] = source;
    spec["columns"].as_array_mut().unwrap().extend(more_columns.as_array().cloned().unwrap());
    run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
    spec
}

fn update(cluster: &Cluster, spec: &Value) {
    run(cluster.command(), &["table", "update", "-"], &spec.to_string()).unwrap();
}

fn status(cluster: &Cluster) -> Value {
    cluster.get("/v1/status").1["tables"][0].clone()
}

#[track_caller]
fn wait_for_rows(cluster: &Cluster, sql: &str, expected: Value) {
    wait_for(&format!("{sql} to give {expected}"), || (rows(cluster.command(), sql) == expected).then_some(()));
}

/// Runs an example as its README says, and compares each line of its chart with the totals that its producer prints.
fn run_example(name: &str, topic: &str, check: (&str, Value)) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(name);
    let python = install::python("examples", include_str!("../../../../examples/requirements.txt"));
    let (kafka, cluster) = (Kafka::start(), Cluster::start(BATON, &[]));
    kafka.create_topic(topic, 2);
    for entry in fs::read_dir(&folder).unwrap().flatten().filter(|entry| entry.path().is_file()) {
        let text = fs::read_to_string(entry.path()).unwrap().replace("127.0.0.1:9092", &kafka.address());
        file(&cluster, entry.file_name().to_str().unwrap(), text);
    }
    let path = |name: &str| cluster.dir().join(name).display().to_string();
    baton(&cluster, &["table", "create", &path("table.json")]);
    let totals = run(Command::new(python), &[&path("produce.py"), &kafka.address(), "2000"], "").unwrap();
    let totals: BTreeMap<String, f64> = serde_json::from_str(&totals).unwrap();
    let chart = fs::read_to_string(path("chart.sql")).unwrap();
    wait_for("the chart to have every record", || {
        let (points, mut drawn) = (rows(cluster.command(), &chart), BTreeMap::<String, f64>::new());
        for point in points.as_array().unwrap() {
            *drawn.entry(point[1].as_str().unwrap().into()).or_default() += point[2].as_f64().unwrap();
        }
        (drawn == totals).then(|| assert!(points.as_array().unwrap().len() >= 60))
    });
    assert_eq!((rows(cluster.command(), check.0), &status(&cluster)["rejected"]), (check.1, &json!(0)));
}

#[test]
fn the_openrtb_example_goes_from_kafka_to_a_chart() {
    let sql = "SELECT MIN(domain), COUNT(DISTINCT exchange), MIN(currency), COUNT(*) = COUNT(\"floor\"), \
               COUNT(DISTINCT categories) FROM impressions";
    run_example("openrtb", "bid-requests", (sql, json!([["news.example", 2, "USD", true, 3]])));
}

#[test]
fn the_opentelemetry_example_goes_from_kafka_to_a_chart() {
    let sql = "SELECT kind, MIN(LENGTH(trace_id)), COUNT(DISTINCT route), MAX(http_status), COUNT(DISTINCT attributes) \
               FROM spans GROUP BY 1 ORDER BY 1";
    let expected = json!([["SPAN_KIND_CLIENT", 32, 0, null, 1], ["SPAN_KIND_SERVER", 32, 3, 500, 6]]);
    run_example("opentelemetry", "otlp_spans", (sql, expected));
}

#[test]
fn a_registry_that_is_down_stalls_a_table_and_its_credentials_are_never_shown() {
    const SECRETS: [&str; 2] = ["sesame-street", "registry-secret"];
    let (certs, registry) = (tempfile::tempdir().unwrap(), SchemaRegistry::start());
    run(Command::new(BATON), &["certs", certs.path().to_str().unwrap()], "").unwrap();
    let (kafka, mut cluster) = (Kafka::start_secured(certs.path(), "baton", SECRETS[0]), Cluster::start(BATON, &[]));
    let fields = json!([{"name": "__time", "type": "long"}, {"name": "n", "type": "long"}]);
    let id = registry.add("t", "AVRO", &json!({"type": "record", "name": "E", "fields": fields}).to_string(), &[]);
    let send = |numbers: std::ops::Range<u8>| {
        kafka.producer(&[]).send("t", 0, numbers.map(|n| [0, 0, 0, 0, id as u8, 2 * n, 2 * n]));
    };
    registry.require(&format!("Bearer {}", SECRETS[1]));
    registry.fail_with(Some(503));
    kafka.create_topic("t", 1);
    send(0..10);
    let credentials = json!({
        "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "baton", "sasl.password": SECRETS[0],
        "ssl.ca.pem": fs::read_to_string(certs.path().join("ca.pem")).unwrap(), "registry.token": SECRETS[1],
    });
    let (kafka_address, url) = (kafka.secured_address(), registry.url());
    create(
        &cluster,
        json!({"kafka": kafka_address, "format": "avro", "registry": url, "credentials": credentials}),
        json!([]),
    );
    wait_for("the stall", || {
        status(&cluster)["partitions"][0]["reason"].as_str()?.contains("answers 503").then_some(())
    });
    let mut shown = status(&cluster).to_string();
    registry.fail_with(None);
    wait_for_count(|| cluster.command(), 10);

    // What a reply shows can be sent back, and leaves the credentials as they are.
    let mut spec = cluster.get("/v1/tables/t").1;
    spec["source"]["where"] = "n % 2 = 0".into();
    update(&cluster, &spec);
    cluster.restart();
    send(10..20);
    kafka.producer(&[]).send("t", 0, [[0, 0, 0, 0, id as u8, 2]]);
    wait_for_count(|| cluster.command(), 15);
    wait_for_rows(
        &cluster,
        "SELECT reason FROM sys.rejected",
        json!([["n: the record ends too soon, or has another schema"]]),
    );
    assert_eq!(status(&cluster)["filtered"], 5);
    for path in ["tables", "tables/t", "tables/t?tuned_layout=true", "tables/t/advice", "tables/t/timeline", "status"] {
        shown += &cluster.get(&format!("/v1/{path}")).1.to_string();
    }
    let is_log = |path: &Path| path.is_file() && path.extension().is_some_and(|it| it == "log");
    let logs: Vec<_> =
        walkdir::WalkDir::new(cluster.dir()).into_iter().flatten().filter(|it| is_log(it.path())).collect();
    shown.extend(logs.iter().map(|log| fs::read_to_string(log.path()).unwrap()));
    assert!(!logs.is_empty() && shown.contains("(hidden)") && !SECRETS.iter().any(|secret| shown.contains(secret)));
}

#[test]
fn topics_start_where_the_table_says_and_can_be_added_and_removed() {
    const BY_TOPIC: &str = "SELECT topic, COUNT(*), MIN(n) FROM t GROUP BY 1 ORDER BY 1";
    let (kafka, cluster) = (Kafka::start(), Cluster::start(BATON, &[]));
    let send = |topic, partition, numbers| kafka.producer(&[]).send(topic, partition, events(numbers).lines());
    for (topic, partitions) in [("a", 1), ("b", 2), ("c", 2)] {
        kafka.create_topic_on(topic, &vec![&[1][..]; partitions], &[("retention.ms", "-1")]);
    }
    send("a", 0, 0..10);
    send("b", 1, 10..20);
    for (time, numbers) in [(1_000_000, 20..25), (2_000_000, 25..30)] {
        kafka.producer(&[]).with_timestamp(time).send("c", 0, events(numbers).lines());
    }

    // The table begins on the built-in log, whose events are read even if they are still there when it moves.
    let mut spec = create(&cluster, json!({"partitions": 1}), json!([{"name": "topic", "type": "string"}]));
    run(cluster.command(), &["produce", "t"], &events(90..92)).unwrap();
    spec["source"] = json!({"kafka": kafka.address(), "topics": ["a", "b"], "start": "latest"});
    spec["columns"][5]["from"] = "$kafka.topic".into();
    update(&cluster, &spec);
    send("a", 0, 30..33);
    send("b", 1, 40..44);
    kafka.grow_topic("a", 2);
    send("a", 1, 33..35);
    wait_for_rows(&cluster, BY_TOPIC, json!([[null, 2, 90], ["a", 5, 30], ["b", 4, 40]]));

    spec["source"] = json!({"kafka": kafka.address(), "topics": ["c", "a"], "start": "1970-01-01T00:20:00Z"});
    update(&cluster, &spec);
    send("b", 1, 44..50);
    send("a", 0, 35..36);
    wait_for_rows(&cluster, BY_TOPIC, json!([[null, 2, 90], ["a", 6, 30], ["b", 4, 40], ["c", 5, 25]]));
    wait_for("no lag", || (status(&cluster)["lag"] == 0).then_some(()));

    spec["source"]["topics"] = json!(["b"]);
    update(&cluster, &spec);
    wait_for_rows(&cluster, BY_TOPIC, json!([[null, 2, 90], ["a", 6, 30], ["b", 10, 40], ["c", 5, 25]]));
}

#[test]
fn lost_checkpoints_are_rebuilt_by_their_own_definitions_and_never_with_other_rows() {
    const BY_ITEM: &str = "SELECT item, COUNT(*), SUM(n) FROM t GROUP BY 1 ORDER BY 1";
    let (kafka, mut cluster) = (Kafka::start(), Cluster::start(BATON, &[]));
    let (registry, mistaken) = (SchemaRegistry::start(), SchemaRegistry::start());
    let schema = |first: &str, second: &str| {
        let fields =
            [(first, json!("long")), (second, json!("long")), ("items", json!({"type": "array", "items": "long"}))];
        let fields = fields.map(|(name, kind)| json!({"name": name, "type": kind}));
        json!({"type": "record", "name": "E", "fields": fields}).to_string()
    };
    let id = registry.add("t", "AVRO", &schema("__time", "n"), &[]);
    mistaken.add("t", "AVRO", &schema("__time", "other"), &[]);
    // Avro writes a small number as twice its value. Each record has the time 1 and the items 1, 2 and 3.
    let send = |numbers: std::ops::Range<u8>| {
        kafka.producer(&[]).send("t", 0, numbers.map(|n| [0, 0, 0, 0, id as u8, 2, 2 * n, 6, 2, 4, 6, 0]));
    };
    kafka.create_topic("t", 1);
    let mut spec = create(
        &cluster,
        json!({"kafka": kafka.address(), "format": "avro", "registry": registry.url(), "explode": "items", "where": "item < 3"}),
        json!([{"name": "item", "type": "long", "from": "items"}]),
    );
    spec["chunk"] = "1d".into(); // Nothing is sealed by itself.
    update(&cluster, &spec);
    send(0..10);
    wait_for_count(|| cluster.command(), 20);
    (spec["source"]["where"], spec["columns"][5]["as"]) = ("item > 10".into(), "10 * item".into());
    update(&cluster, &spec);
    send(10..20);
    let expected = json!([[1, 10, 45], [2, 10, 45], [20, 10, 145], [30, 10, 145]]);
    wait_for_rows(&cluster, BY_ITEM, expected.clone());

    // This registry has another schema under the same id, so the log gives as many rows with other values.
    spec["source"]["registry"] = mistaken.url().into();
    update(&cluster, &spec);
    cluster.stop();
    let files = fs::read_dir(cluster.dir().join("deep/segments")).unwrap();
    files.for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());
    cluster.restart();
    wait_for("the loss", || baton(&cluster, &["status"]).contains("a file of its tail is lost").then_some(()));
    refused(cluster.command(), &["sql", BY_ITEM], &["unavailable"]);

    spec["source"]["registry"] = registry.url().into();
    update(&cluster, &spec);
    wait_for("the files to be rebuilt", || run(cluster.command(), &["sql", BY_ITEM], "").ok());
    assert_eq!(rows(cluster.command(), BY_ITEM), expected);
}

#[test]
fn files_are_shaped_as_events_are() {
    let cluster = Cluster::start(BATON, &[]);
    let columns =
        json!([{"name": "item", "type": "long", "from": "items"}, {"name": "twice", "type": "long", "as": "2 * item"}]);
    create(&cluster, json!({"explode": "items", "where": "item > 1"}), columns);
    let lines = "{\"__time\": 1, \"items\": [1, 2, \"3\"]}\n{\"__time\": 2, \"items\": []}\n";
    run(cluster.command(), &["produce", "t"], lines).unwrap();
    baton(
        &cluster,
        &[
            "load",
            "t",
            &file(&cluster, "a.ndjson", lines),
            &file(&cluster, "a.csv", "items,__time\n4,2027-01-04\n1,5\n"),
        ],
    );
    let parquet = cluster.dir().join("a.parquet").display().to_string();
    baton(&cluster, &["export", "SELECT MILLIS_TO_TIMESTAMP(3) AS __time, 5 AS items", &parquet]);
    baton(&cluster, &["load", "t", &parquet]);
    wait_for_rows(
        &cluster,
        "SELECT twice, COUNT(*) FROM t GROUP BY 1 ORDER BY 1",
        json!([[4, 2], [6, 2], [8, 1], [10, 1]]),
    );
    let bad = file(&cluster, "bad.ndjson", "{\"__time\": 1, \"items\": [2, 2.5]}");
    refused(cluster.command(), &["load", "t", &bad], &["line 1", "items: expected a whole number"]);
}
