//! Asynchronous queries and exports.

use crate::*;
use arrow_array::{cast::AsArray, types::Int64Type};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use std::{fs, path::Path};

/// Enough for several rounds and batches.
const ROWS: u64 = 300_000;
const SERVERS: [&str; 2] = ["server-0", "server-1"];

fn loaded(flags: &[&str], events: String) -> Cluster {
    let (cluster, mut spec) = (Cluster::start(BATON, flags), table("t"));
    spec["chunk"] = "1h".into();
    run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events)]);
    cluster
}

/// Returns the query's path.
fn start(cluster: &Cluster, sql: &str) -> String {
    let (status, reply) = cluster.post("/v1/queries", &json!({"query": sql}).to_string());
    assert_eq!(status, 202, "{reply}");
    format!("/v1/queries/{}", reply["id"].as_str().unwrap())
}

fn outcome(cluster: &Cluster, query: &str) -> (u16, Value) {
    wait_for("the query to end", || (cluster.get(query).1["state"] != "running").then_some(()));
    cluster.get(&format!("{query}/result"))
}

fn export(cluster: &Cluster, sql: &str, name: &str) -> String {
    let path = cluster.dir().join(name).display().to_string();
    baton(cluster, &["export", sql, &path]);
    path
}

fn sorted_lines(path: &str) -> Vec<String> {
    let mut lines: Vec<_> = fs::read_to_string(path).unwrap().lines().map(String::from).collect();
    lines.sort();
    lines
}

/// The first column of a Parquet file.
fn sorted_longs(path: &str) -> Vec<i64> {
    let batches = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(path).unwrap()).unwrap().build().unwrap();
    let longs = |batch: arrow_array::RecordBatch| batch.column(0).as_primitive::<Int64Type>().values().to_vec();
    let mut all: Vec<_> = batches.map(Result::unwrap).flat_map(longs).collect();
    all.sort();
    all
}

fn files_in(folder: &Path) -> usize {
    fs::read_dir(folder).unwrap().count()
}

#[test]
fn an_export_has_every_row_once_in_each_format() {
    let cluster = loaded(&[], events(0..ROWS));
    run(cluster.command(), &["produce", "t"], &events(ROWS..ROWS + 100)).unwrap();
    wait_for_count(|| cluster.command(), ROWS + 100);
    let all = 0..ROWS as i64 + 100;
    for (sql, expected) in [
        ("SELECT n, s, __time FROM t", all.clone().collect::<Vec<_>>()),
        (
            "SELECT n * 2 + 1 AS m FROM t WHERE s = 'k1' AND __time < NOW()",
            all.clone().filter(|n| n % 3 == 1).map(|n| n * 2 + 1).collect(),
        ),
        ("SELECT n FROM t WHERE REGEXP_LIKE(s, '^k[02]$')", all.clone().filter(|n| n % 3 != 1).collect()),
        ("SELECT n, COUNT(*) AS c FROM t GROUP BY 1", all.clone().collect()),
        ("SELECT COUNT(*) AS c FROM t", vec![all.end]),
        ("SELECT n FROM t ORDER BY n DESC LIMIT 2 OFFSET 1", vec![all.end - 3, all.end - 2]),
        ("SELECT n FROM t WHERE n = (SELECT MAX(n) FROM t)", vec![all.end - 1]),
        ("SELECT n FROM t WHERE n < 0", Vec::new()),
    ] {
        assert!(sorted_longs(&export(&cluster, sql, "out.parquet")) == expected, "{sql}");
    }
    let few = "SELECT __time, s || ',' AS \"s,\", x FROM t WHERE n = 1";
    assert_eq!(
        sorted_lines(&export(&cluster, few, "out.csv")),
        ["1970-01-01T00:00:00.001Z,\"k1,\",", "__time,\"s,\",x"]
    );
    assert_eq!(
        sorted_lines(&export(&cluster, few, "out.ndjson")),
        [r#"{"__time":"1970-01-01T00:00:00.001Z","s,":"k1,","x":null}"#]
    );

    // It fails after it has sent rows, and leaves what was there.
    let (folder, failing) = (tempfile::tempdir().unwrap(), format!("SELECT 1 / (n - {ROWS}) AS q FROM t"));
    let kept = folder.path().join("kept.csv");
    fs::write(&kept, "old").unwrap();
    refused(cluster.command(), &["export", &failing, kept.to_str().unwrap()], &["was not written", "zero"]);
    refused(cluster.command(), &["export", "SELECT 1", "out.xml"], &[".parquet"]);
    assert_eq!((fs::read_to_string(kept).unwrap().as_str(), files_in(folder.path())), ("old", 1));
}

#[test]
fn an_export_is_not_limited_by_a_brokers_memory() {
    let wide = |n: u64| {
        format!("{}\n", json!({"__time": baton_types::time::format(n as i64), "n": n, "s": format!("{n:0200}")}))
    };
    let cluster = loaded(&["--merge-memory", "8MiB"], (0..100_000).map(wide).collect());
    refused(cluster.command(), &["sql", "SELECT n, s FROM t"], &["baton export"]);
    for sql in ["SELECT n, s FROM t", "SELECT n, MAX(s) AS s FROM t GROUP BY 1"] {
        assert!(sorted_longs(&export(&cluster, sql, "out.parquet")).into_iter().eq(0..100_000), "{sql}");
    }
}

#[test]
fn an_asynchronous_query_answers_as_any_other_and_is_kept_until_it_is_removed() {
    let mut cluster = loaded(&["--garbage-grace", "5s"], events(0..ROWS));
    for sql in [
        "SELECT s, COUNT(DISTINCT n), SUM(n) FROM t GROUP BY 1 ORDER BY 1",
        "SELECT n, COUNT(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
        "SELECT COUNT(*) FROM t WHERE __time > NOW()",
    ] {
        let expected = rows(cluster.command(), sql);
        assert_eq!(outcome(&cluster, &start(&cluster, sql)).1["rows"], expected, "{sql}");
        let printed: Value =
            serde_json::from_str(&baton(&cluster, &["sql", "--async", "--format", "json", sql])).unwrap();
        assert_eq!(printed["rows"], expected, "{sql}");
    }
    let (status, error) = outcome(&cluster, &start(&cluster, "SELEC 1"));
    assert_eq!((status, &error["code"]), (400, &json!("syntax")));

    let send = || cluster.request("POST", "/v1/queries", &[("Idempotency-Key", "k")], br#"{"query": "SELECT 7"}"#);
    let (first, repeat) = (send(), send());
    assert_eq!((first.0, &first), (202, &repeat));
    let query = format!("/v1/queries/{}", serde_json::from_str::<Value>(&first.1).unwrap()["id"].as_str().unwrap());
    outcome(&cluster, &query);
    cluster.stop();
    cluster.restart();
    assert_eq!(outcome(&cluster, &query).1["rows"], json!([[7]]));
    assert_eq!(cluster.request("DELETE", &query, &[], b"").0, 202);
    assert_eq!(cluster.get(&query).0, 404);
    wait_for("the removed results to be deleted", || {
        (files_in(&cluster.dir().join("deep/results")) == 3).then_some(())
    });
}

#[test]
fn an_asynchronous_query_keeps_its_version_while_servers_die_and_its_table_is_dropped() {
    let mut cluster = loaded(&["--no-restart", "--garbage-grace", "5s"], events(0..1_000));
    run(cluster.command(), &["table", "create", "-"], &table("u").to_string()).unwrap();
    let segments = cluster.dir().join("deep/segments");
    SERVERS.into_iter().for_each(|server| cluster.signal(server, libc::SIGKILL));
    let [query, cancelled] = [(); 2].map(|()| start(&cluster, "SELECT SUM(n) FROM t"));
    assert_eq!(cluster.get(&format!("{query}/result")).0, 409);
    assert_eq!(cluster.request("DELETE", &cancelled, &[], b"").0, 202);
    assert_eq!(outcome(&cluster, &cancelled).1["code"], "cancelled");

    // The second checkpoint of `u` is newer than the lease, and is let go after the files of `t`.
    // Once it is gone, their grace is over too.
    for count in 1..=2 {
        cluster.post("/v1/tables/u/events?partition=0", &events(0..1));
        wait_for("a checkpoint", || (cluster.get("/v1/tables/u/offsets").1["0"]["saved"] == count).then_some(()));
    }
    let paths = fs::read_dir(&segments).unwrap().map(|file| file.unwrap().path());
    let newest = paths.max_by_key(|path| path.to_str().unwrap().parse::<baton_types::FileId>().unwrap()).unwrap();
    for table in ["t", "u"] {
        baton(&cluster, &["table", "drop", table, "--yes"]);
    }
    wait_for("the checkpoint to be deleted", || (!newest.exists()).then_some(()));
    fs::remove_dir_all(cluster.dir().join(SERVERS[0])).unwrap();
    cluster.start_node(SERVERS[0]);
    assert_eq!(outcome(&cluster, &query).1["rows"], json!([[499_500]]));
    wait_for("the files of t to be deleted", || (files_in(&segments) == 0).then_some(()));
}

#[test]
fn an_export_whose_broker_dies_leaves_no_file() {
    let mut cluster = loaded(&["--no-restart"], events(0..1_000));
    SERVERS.into_iter().for_each(|server| cluster.signal(server, libc::SIGKILL));
    let (folder, command) = (tempfile::tempdir().unwrap(), cluster.command());
    let target = folder.path().join("out.csv").display().to_string();
    let export =
        std::thread::spawn(move || refused(command, &["export", "SELECT n FROM t", &target], &["not written"]));
    let has_header = |file: std::io::Result<fs::DirEntry>| file.unwrap().metadata().unwrap().len() > 0;
    wait_for("the export to begin", || fs::read_dir(folder.path()).unwrap().any(has_header).then_some(()));
    cluster.signal("broker-0", libc::SIGKILL);
    export.join().unwrap();
    assert_eq!(files_in(folder.path()), 0);
}

#[test]
fn another_broker_runs_a_query_on_its_version_after_its_own_broker_has_died() {
    let mut cluster = loaded(&["--no-restart", "--brokers", "2"], events(0..ROWS));
    SERVERS.into_iter().for_each(|server| cluster.signal(server, libc::SIGKILL));
    let query = start(&cluster, "SELECT COUNT(*), SUM(n) FROM t");
    let interval = json!({"interval": "1970-01-01T00:00:00Z/1970-01-01T00:01:00Z"}).to_string();
    assert_eq!(cluster.post("/v1/tables/t/delete", &interval).0, 200);
    let log = cluster.dir().join("logs/broker-0.log");
    wait_for("the query to be saved", || {
        fs::read_to_string(&log).unwrap().contains("can now be taken over").then_some(())
    });

    cluster.signal("broker-0", libc::SIGKILL);
    cluster.start_node(SERVERS[0]);
    let query = format!("{}{query}", cluster.node("broker-1")["url"].as_str().unwrap());
    assert_eq!(outcome(&cluster, &query).1["rows"], json!([[ROWS, (0..ROWS).sum::<u64>()]]));
}

#[test]
fn too_many_queries_are_refused_as_overload_even_if_all_start_at_once() {
    let mut cluster = loaded(&[], events(0..100));
    // Without servers, the queries that begin go on running.
    SERVERS.into_iter().for_each(|server| cluster.signal(server, libc::SIGSTOP));
    let request = json!({"query": "SELECT SUM(n) FROM t"}).to_string();
    let statuses: std::collections::BTreeSet<_> = std::thread::scope(|scope| {
        let starts: Vec<_> = (0..48).map(|_| scope.spawn(|| cluster.post("/v1/queries", &request).0)).collect();
        starts.into_iter().map(|start| start.join().unwrap()).collect()
    });
    SERVERS.into_iter().for_each(|server| cluster.signal(server, libc::SIGCONT));
    assert_eq!(statuses, [202, 429].into());
}
