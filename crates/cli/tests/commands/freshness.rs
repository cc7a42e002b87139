//! A table that has stalled says so on every protocol, and a quiet one does not.

use super::*;
use baton_testkit::{Kafka, free_port};
use baton_types::{Env, Millis, SystemEnv, time};

const COUNT: &str = "SELECT COUNT(*) FROM t";
const INGESTERS: [&str; 2] = ["ingester-0", "ingester-1"];

fn ask(cluster: &Cluster, query: &str, max_lag_ms: Option<u64>) -> (u16, Value) {
    cluster.post("/v1/sql", &json!({"query": query, "max_lag_ms": max_lag_ms}).to_string())
}

/// Waits until `table` is stale for `reason`, and returns the time that it is fresh to.
#[track_caller]
fn wait_until_stale(cluster: &Cluster, table: &str, reason: &str) -> Millis {
    let stale = wait_for(&format!("{table} to be stale: {reason}"), || {
        let stale = ask(cluster, &format!("SELECT COUNT(*) FROM {table}"), None).1["stale"][0].clone();
        stale["reason"].as_str()?.contains(reason).then_some(stale)
    });
    assert_eq!(stale["table"], table);
    time::parse(stale["fresh_to"].as_str().unwrap()).unwrap()
}

/// Waits for an answer that allows no lag at all, which must then have `count` events.
#[track_caller]
fn wait_until_fresh(cluster: &Cluster, table: &str, count: u64) {
    let reply = wait_for(&format!("{table} to be fresh"), || {
        let (status, reply) = ask(cluster, &format!("SELECT COUNT(*) FROM {table}"), Some(0));
        (status == 200).then_some(reply)
    });
    assert_eq!((&reply["rows"], &reply["stale"]), (&json!([[count]]), &json!([])), "{table}");
}

/// What `psql` writes to standard error for these statements.
pub fn psql_errors(port: &str, statements: &[&str]) -> String {
    let mut psql = Command::new("psql");
    psql.args([&format!("postgresql://baton@127.0.0.1:{port}/druid"), "-wX"]);
    String::from_utf8(psql.args(statements.iter().flat_map(|it| ["-c", it])).output().unwrap().stderr).unwrap()
}

#[test]
fn every_protocol_tells_a_stalled_table_from_a_quiet_one() {
    let port = free_port().to_string();
    let mut cluster = cluster(&["--pg-port", &port]);
    run(cluster.command(), &["table", "create", "-"], &table("quiet").to_string()).unwrap();
    for name in ["t", "quiet"] {
        run(cluster.command(), &["produce", name], &events(0..3)).unwrap();
        wait_until_fresh(&cluster, name, 3);
    }
    let native = json!({"queryType": "timeBoundary", "dataSource": "t"});
    let druid = [("/druid/v2/sql", json!({"query": COUNT})), ("/druid/v2", native)];
    for (path, request) in &druid {
        assert_eq!(cluster.header_of_post(path, &request.to_string(), "x-baton-stale"), None);
    }
    assert_eq!(psql_errors(&port, &["SET max_lag = 0", COUNT]), "");

    INGESTERS.into_iter().for_each(|node| cluster.signal(node, libc::SIGSTOP));
    let paused = SystemEnv.now() - 1;
    wait_until_fresh(&cluster, "t", 3);
    run(cluster.command(), &["produce", "t"], &events(3..4)).unwrap();
    let logged = SystemEnv.now();
    assert!((paused..logged).contains(&wait_until_stale(&cluster, "t", "behind")));

    let tables = |stale: &Value| Value::from_iter(stale.as_array().unwrap().iter().map(|it| it["table"].clone()));
    let both = "SELECT COUNT(*) FROM quiet WHERE n IN (SELECT n FROM t) OR n = (SELECT MAX(n) FROM t)";
    let reply = ask(&cluster, both, Some(3_600_000)).1;
    assert_eq!(json!([reply["rows"], reply["complete"], tables(&reply["stale"])]), json!([[[3]], true, ["t"]]));
    assert_eq!(ask(&cluster, "SELECT 1", Some(0)).1["stale"], json!([]));
    let refusal =
        |(status, reply): (u16, Value)| assert_eq!((status, &reply["code"]), (503, &json!("stale")), "{reply}");
    refusal(ask(&cluster, both, Some(15_000)));
    for (path, mut request) in druid {
        let header = cluster.header_of_post(path, &request.to_string(), "x-baton-stale").unwrap();
        assert_eq!(tables(&header.parse().unwrap()), json!(["t"]));
        request["context"] = json!({"maxLagMs": 5_000});
        refusal(cluster.post(path, &request.to_string()));
    }

    for statement in [COUNT, "COPY t TO STDOUT", "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t"] {
        let said = psql_errors(&port, &[statement, "SELECT COUNT(*) FROM quiet"]);
        assert!(said.starts_with("NOTICE:  stale: table t may lack") && said.lines().count() == 1, "{said}");
        let said = psql_errors(&port, &["SET max_lag = 5000", statement, "RESET max_lag", statement]);
        assert!(said.starts_with("ERROR:  table t may lack") && said.contains("NOTICE"), "{said}");
    }

    let exported = cluster.dir().join("t.csv").display().to_string();
    for words in [&["sql", COUNT][..], &["sql", "--async", COUNT], &["export", "SELECT * FROM t", &exported]] {
        let output = cluster.command().args(words).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && said.contains("STALE: table t may lack events logged after"), "{said}");
    }
    refused(cluster.command(), &["sql", "--max-lag", "5s", "--async", COUNT], &["a lag of 5000 ms"]);

    INGESTERS.into_iter().for_each(|node| cluster.signal(node, libc::SIGCONT));
    wait_until_fresh(&cluster, "t", 4);
}

#[test]
fn without_the_built_in_log_only_tables_that_have_had_appends_are_stale() {
    let mut cluster = cluster(&["--brokers", "2"]);
    run(cluster.command(), &["table", "create", "-"], &table("loaded").to_string()).unwrap();
    baton(&cluster, &["load", "loaded", &file(&cluster, "a.ndjson", events(0..3))]);
    let other = cluster.node("broker-1")["url"].as_str().unwrap().to_owned();
    baton(&cluster, &["sql", "--url", &other, "--max-lag", "1ms", COUNT]);
    wait_until_fresh(&cluster, "t", 0);

    // Only the other broker and the log know of this event.
    INGESTERS.into_iter().for_each(|node| cluster.signal(node, libc::SIGSTOP));
    run(cluster.command(), &["produce", "t", "--url", &other], &events(0..1)).unwrap();
    cluster.signal("log-0", libc::SIGSTOP);
    wait_until_stale(&cluster, "t", "cannot reach the built-in log");
    assert_eq!(ask(&cluster, "SELECT COUNT(*) FROM loaded", None).1["stale"], json!([]));
    INGESTERS.into_iter().chain(["log-0"]).for_each(|node| cluster.signal(node, libc::SIGCONT));
    wait_until_fresh(&cluster, "t", 1);
}

#[test]
fn kafka_tables_are_stale_for_a_stop_a_new_partition_an_open_transaction_or_no_kafka() {
    let (mut kafka, mut cluster) = (Kafka::start(), Cluster::start(BATON, &[]));
    let send = |topic, partition| kafka.producer(&[]).send(topic, partition, events(0..3).lines());
    for name in ["quiet", "recreated", "grown", "held"] {
        kafka.create_topic(name, 1);
        send(name, 0);
        let mut spec = table(name);
        spec["source"] = json!({"kafka": kafka.address()});
        run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
        wait_until_fresh(&cluster, name, 3);
    }
    let transactions = kafka.producer(&[("transactional.id", "one"), ("transaction.timeout.ms", "600000")]);
    transactions.begin();
    transactions.send("quiet", 0, events(0..1).lines());
    transactions.abort();
    wait_until_fresh(&cluster, "quiet", 3);

    transactions.begin();
    transactions.send("held", 0, events(0..1).lines());
    send("held", 0);
    // The new topic ends at the very offset that has been saved of the old one.
    kafka.delete_topic("recreated");
    kafka.create_topic("recreated", 1);
    send("recreated", 0);
    let logged = SystemEnv.now();
    assert!(wait_until_stale(&cluster, "recreated", "partition 0 is stopped") < logged);
    assert!(wait_until_stale(&cluster, "held", "behind") < logged);
    transactions.commit();
    baton(&cluster, &["table", "skip", "recreated", "0", "--yes"]);
    [("quiet", 3), ("held", 7), ("recreated", 6)]
        .into_iter()
        .for_each(|(name, count)| wait_until_fresh(&cluster, name, count));

    cluster.signal("coordinator-0", libc::SIGSTOP);
    kafka.grow_topic("grown", 2);
    send("grown", 1);
    wait_for("the new partition to be missed", || {
        let (status, reply) = ask(&cluster, "SELECT COUNT(*) FROM grown", Some(0));
        assert_eq!(status, 503, "{reply}");
        reply["message"].as_str().unwrap().contains("behind").then_some(())
    });
    wait_until_fresh(&cluster, "quiet", 3);
    cluster.signal("coordinator-0", libc::SIGCONT);
    wait_until_fresh(&cluster, "grown", 6);

    kafka.kill();
    cluster.restart();
    assert_eq!(wait_until_stale(&cluster, "quiet", "Kafka"), 0);
}
