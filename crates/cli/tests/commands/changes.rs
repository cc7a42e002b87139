//! Changes to a live table's columns, and replaying the events that it rejected.

use super::*;
use baton_testkit::Kafka;

fn columns(list: Value) -> Value {
    let mut spec = table("t");
    spec["columns"] =
        [&[json!({"name": "__time", "type": "timestamp"})], &list.as_array().unwrap()[..]].concat().into();
    spec
}

fn update(cluster: &Cluster, spec: &Value) -> Result<String, (i32, String)> {
    run(cluster.command(), &["table", "update", "-", "--yes"], &spec.to_string())
}

#[track_caller]
fn refuse_update(cluster: &Cluster, spec: &Value, told: &str) {
    let (_, said) = update(cluster, spec).expect_err("it should have been refused");
    assert!(said.contains(told), "{said}");
}

fn produce(cluster: &Cluster, events: &[Value], rows_in_all: u64) {
    let lines: String = events.iter().map(|event| format!("{event}\n")).collect();
    run(cluster.command(), &["produce", "t"], &lines).unwrap();
    wait_for_count(|| cluster.command(), rows_in_all);
}

fn status(cluster: &Cluster) -> Value {
    cluster.get("/v1/status").1["tables"][0].clone()
}

fn wait_for_rejected(cluster: &Cluster, count: u64) {
    wait_for("the events to be rejected", || (status(cluster)["rejected"] == count).then_some(()));
}

#[test]
fn columns_are_renamed_widened_and_dropped_without_a_gap() {
    let mut cluster = cluster(&[]);
    let all = |cluster: &Cluster| rows(cluster.command(), "SELECT * FROM t ORDER BY __time");
    let without_time = |rows: Value| -> Value {
        rows.as_array().unwrap().iter().map(|row| Value::from(&row.as_array().unwrap()[1..])).collect()
    };
    produce(&cluster, &[json!({"__time": time(1), "s": "a", "n": 1, "x": 0.5, "b": true})], 1);

    let mut spec = columns(json!([
        {"name": "label", "type": "string", "was": "s"},
        {"name": "n", "type": "double"},
        {"name": "b", "type": "string"},
    ]));
    spec["sort_by"] = json!(["label"]);
    spec["summaries"] = json!([{"by": ["label", "UPPER(b)"], "aggregates": ["SUM(n)", "COUNT(*)"]}]);
    let put = |query: &str| cluster.request("PUT", &format!("/v1/tables/t{query}"), &[], spec.to_string().as_bytes());
    assert!(matches!(put(""), (409, said) if said.contains("drops x and widens n, b")));
    let dry_run: Value = serde_json::from_str(&put("?dry_run=true").1).unwrap();
    assert_eq!(dry_run, json!({"rows": 0, "dropped_columns": ["x"], "widened_columns": ["n", "b"]}));
    update(&cluster, &spec).unwrap();
    produce(&cluster, &[json!({"__time": time(2), "s": "b", "n": 2.5, "x": "no number", "b": "maybe"})], 2);
    assert_eq!(without_time(all(&cluster)), json!([["a", 1.0, "true"], ["b", 2.5, "maybe"]]));
    refused(cluster.command(), &["sql", "SELECT x FROM t"], &["x"]);

    // Neither the same file again nor the one that is shown changes anything, so neither needs a confirmation.
    let shown = baton(&cluster, &["table", "show", "t"]);
    assert!(!shown.contains('#') && !shown.contains("dropped") && shown.contains(r#""sort_by": ["label"]"#), "{shown}");
    for text in [spec.to_string(), shown.clone()] {
        run(cluster.command(), &["table", "update", "-"], &text).unwrap();
        assert_eq!(baton(&cluster, &["table", "show", "t"]), shown);
    }

    // Names that have been used before get none of the old values.
    let reused = [json!({"name": "x", "type": "string"}), json!({"name": "s", "type": "long", "from": "size"})];
    spec["columns"].as_array_mut().unwrap().extend(reused);
    update(&cluster, &spec).unwrap();
    produce(&cluster, &[json!({"__time": time(3), "s": "a", "size": 7, "x": "new"})], 3);
    let loaded = file(&cluster, "more.csv", "__time,s,n,b,x,size\n2020-01-01T00:00:00Z,b,4.5,true,loaded,8\n");
    baton(&cluster, &["load", "t", &loaded]);
    let expected = json!([
        ["a", 1.0, "true", null, null],
        ["b", 2.5, "maybe", null, null],
        ["a", null, null, "new", 7],
        ["b", 4.5, "true", "loaded", 8],
    ]);
    assert_eq!(without_time(all(&cluster)), expected);
    let totals = "SELECT label, SUM(n), COUNT(n), MAX(s) FROM t WHERE b = 'true' OR b IS NULL GROUP BY 1 ORDER BY 1";
    assert_eq!(rows(cluster.command(), totals), json!([["a", 1.0, 1, 7], ["b", 4.5, 1, 8]]));
    let described =
        "SELECT COLUMN_NAME FROM INFORMATION_SCHEMA.COLUMNS WHERE TABLE_NAME = 't' ORDER BY ORDINAL_POSITION";
    assert_eq!(rows(cluster.command(), described), json!([["__time"], ["label"], ["n"], ["b"], ["x"], ["s"]]));

    // A deletion finds values from before and after the widening, and has every file rewritten.
    baton(&cluster, &["table", "delete", "t", "--where", "n = 1 OR n = 2.5", "--yes"]);
    wait_for("the deleted rows to be purged", || (status(&cluster)["rows"] == 2).then_some(()));
    cluster.restart();
    assert_eq!(without_time(all(&cluster)), json!([expected[2], expected[3]]));
}

#[test]
fn a_change_that_would_alter_values_is_refused() {
    let cluster = cluster(&[]);
    produce(&cluster, &[json!({"__time": time(1), "n": (1u64 << 53) + 1})], 1);
    refuse_update(&cluster, &columns(json!([{"name": "n", "type": "double"}])), "too large for a double");
    refuse_update(&cluster, &columns(json!([{"name": "x", "type": "long"}])), "reinterpret");
    refuse_update(&cluster, &columns(json!([{"name": "m", "type": "long", "was": "typo"}])), "no column \"typo\"");
    refuse_update(&cluster, &columns(json!([{"name": "x", "type": "double", "was": "n"}])), "cannot be renamed");
    let mut sorted = columns(json!([{"name": "n", "type": "string"}]));
    sorted["sort_by"] = json!(["n"]);
    refuse_update(&cluster, &sorted, "sort_by: a widened column");

    update(&cluster, &columns(json!([{"name": "n", "type": "string"}]))).unwrap();
    assert_eq!(rows(cluster.command(), "SELECT n FROM t"), json!([["9007199254740993"]]));
}

#[test]
fn rejected_events_are_replayed_once_each_however_many_ask() {
    let mut cluster = cluster(&[]);
    // Far more than sys.rejected shows, and more than one batch of a replay.
    const EVENTS: u64 = 30_000;
    let event = |n: u64| json!({"__time": time(n), "n": n as f64 + 0.5, "padding": "p".repeat(400)});
    let mut events: Vec<_> = (0..EVENTS).map(event).collect();
    events.extend([json!({"n": 1}), json!({"__time": time(1), "n": 0})]);
    produce(&cluster, &events, 1);
    wait_for_rejected(&cluster, EVENTS + 1);
    assert!(baton(&cluster, &["status"]).contains("baton table replay t"));
    let unmended = baton(&cluster, &["table", "replay", "t"]);
    assert!(unmended.contains("replayed 0 events") && unmended.contains("rejected again"), "{unmended}");
    assert_eq!(status(&cluster)["replayable"], EVENTS + 1);

    cluster.restart();
    update(&cluster, &columns(json!([{"name": "n", "type": "double"}]))).unwrap();
    std::thread::scope(|scope| {
        for command in [cluster.command(), cluster.command(), cluster.command()] {
            // One may give up because the others keep taking its batches.
            scope.spawn(|| drop(run(command, &["table", "replay", "t"], "")));
        }
    });
    baton(&cluster, &["table", "replay", "t"]);
    let totals = json!([[EVENTS + 1, EVENTS + 1, (EVENTS * EVENTS) as f64 / 2.0]]);
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*), COUNT(DISTINCT n), SUM(n) FROM t"), totals);
    assert_eq!((&status(&cluster)["rejected"], &status(&cluster)["replayable"]), (&json!(1), &json!(1)));

    assert!(baton(&cluster, &["table", "replay", "t", "--discard", "--yes"]).contains("discarded 1 rejected event"));
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*) FROM sys.rejected"), json!([[0]]));
    assert_eq!((&status(&cluster)["rejected"], &status(&cluster)["replayable"]), (&json!(1), &json!(0)));
}

#[test]
fn the_exit_status_tells_what_was_done_even_if_no_message_can_be_written() {
    let cluster = cluster(&[]);
    let status = |words: &[&str]| {
        let full = || std::fs::File::create("/dev/full").unwrap();
        cluster.command().args(words).stdin(Stdio::null()).stdout(full()).stderr(full()).status().unwrap().code()
    };
    let rows = file(&cluster, "rows.ndjson", events(0..10));
    assert_eq!(status(&["load", "t", &rows, "--replace", "1970-01-01/1970-01-02"]), Some(0));
    assert_eq!(status(&["produce", "t"]), Some(0));
    assert_eq!(status(&["table", "delete", "t", "--where", "n = 1"]), Some(1));
    assert_eq!(status(&["table", "delete", "t", "--where", "n = 2", "--yes"]), Some(0));
    assert_eq!(status(&["sql", "SELECT 1"]), Some(1));
    wait_for_count(|| cluster.command(), 9);
}

#[test]
fn a_discard_also_takes_the_replayed_events_out_of_sys_rejected() {
    let cluster = cluster(&[]);
    produce(&cluster, &[json!({"__time": time(1), "n": 0.5})], 0);
    wait_for_rejected(&cluster, 1);
    update(&cluster, &columns(json!([{"name": "n", "type": "double"}]))).unwrap();
    assert!(baton(&cluster, &["table", "replay", "t"]).contains("replayed 1 event"));
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*) FROM sys.rejected"), json!([[1]]));
    baton(&cluster, &["table", "replay", "t", "--discard", "--yes"]);
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*) FROM sys.rejected"), json!([[0]]));
}

#[test]
fn a_trickle_of_rejected_records_from_many_partitions_is_merged_and_replayed() {
    const PARTITIONS: u64 = 48;
    let (kafka, cluster) = (Kafka::start(), Cluster::start(BATON, &[]));
    kafka.create_topic("t", PARTITIONS as _);
    let mut spec =
        columns(json!([{"name": "topic", "type": "string", "from": "$kafka.topic"}, {"name": "n", "type": "long"}]));
    spec["source"] = json!({"kafka": kafka.address()});
    run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
    for n in 0..PARTITIONS {
        kafka.producer(&[]).send("t", n as _, [json!({"ts": time(n), "n": n}).to_string()]);
    }
    wait_for_rejected(&cluster, PARTITIONS);
    let merges = || {
        let scrape = |node: &Value| cluster.get(&format!("{}/metrics", node["url"].as_str().unwrap())).1.to_string();
        cluster.nodes().iter().any(|node| scrape(node).contains("baton_rejected_files_merged_total"))
    };
    wait_for("the files to be merged", || merges().then_some(()));

    spec["source"]["time_field"] = "ts".into();
    spec["source"]["where"] = "n >= 8".into();
    update(&cluster, &spec).unwrap();
    assert_eq!(
        baton(&cluster, &["table", "replay", "t"]),
        "replayed 48 events, which gave 40 rows\n8 events gave no row\n"
    );
    assert_eq!(
        rows(cluster.command(), "SELECT topic, COUNT(DISTINCT n), COUNT(*) FROM t GROUP BY 1"),
        json!([["t", 40, 40]])
    );
    assert_eq!((&status(&cluster)["rejected"], &status(&cluster)["filtered"]), (&json!(0), &json!(8)));
}

#[test]
fn a_run_of_deletions_does_not_keep_a_replay_from_its_end() {
    const EVENTS: u64 = 20_000;
    let cluster = cluster(&[]);
    produce(&cluster, &(0..EVENTS).map(|n| json!({"__time": time(n), "n": n as f64 + 0.5})).collect::<Vec<_>>(), 0);
    wait_for_rejected(&cluster, EVENTS);
    update(&cluster, &columns(json!([{"name": "n", "type": "double"}]))).unwrap();
    let delete = |n: f64| cluster.post("/v1/tables/t/delete", &json!({"where": format!("n = {n}")}).to_string());
    assert_eq!(delete(7.5).0, 200);
    std::thread::scope(|scope| {
        let command = cluster.command();
        let replay = scope.spawn(|| run(command, &["table", "replay", "t"], ""));
        for n in (0..).take_while(|_| !replay.is_finished()) {
            assert_eq!(delete(n.into()).0, 200);
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        replay.join().unwrap().unwrap();
    });
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*) FROM t"), json!([[EVENTS - 1]]));
}
