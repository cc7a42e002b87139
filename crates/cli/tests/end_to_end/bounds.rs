//! Queries that would run for minutes or take gigabytes, against a broker with little memory.
#![cfg(target_os = "linux")]

use crate::support::{Site, eventually};
use baton_testkit::Cluster;
use serde_json::{Value, json};
use std::fs;

const MEMORY_KIB: u64 = 1 << 20;
const ROWS: usize = 40_000;

fn start() -> (Site, u64) {
    start_with(&[])
}

fn start_with(flags: &[&str]) -> (Site, u64) {
    let mut site = Site::start(json!({}), &[&["--memory", "1GiB", "--threads", "2", "--no-restart"], flags].concat());
    let rows = site.dice.rows(ROWS, |dice| dice.time());
    site.load(&rows);
    let broker = site.cluster.node("broker-0")["pid"].as_u64().unwrap();
    (site, broker)
}

fn ask(cluster: &Cluster, sql: &str, timeout_ms: u64) -> (u16, Value) {
    cluster.post("/v1/sql", &json!({"query": sql, "timeout_ms": timeout_ms}).to_string())
}

fn tasks(process: u64) -> Vec<std::path::PathBuf> {
    fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten().map(|task| task.path()).collect()
}

fn children(process: u64) -> Vec<u64> {
    let lists = tasks(process).into_iter().filter_map(|task| fs::read_to_string(task.join("children")).ok());
    lists.flat_map(|list| list.split_whitespace().map(|id| id.parse().unwrap()).collect::<Vec<_>>()).collect()
}

/// Whether any of its threads is on a core or waits for one.
fn is_running(process: u64) -> bool {
    let mut states = tasks(process).into_iter().filter_map(|task| fs::read_to_string(task.join("stat")).ok());
    states.any(|state| state.contains(") R "))
}

fn peak_kib(process: u64) -> u64 {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim_end_matches("kB").trim().parse().ok()).unwrap()
}

/// Each of these takes far longer than the test is prepared to wait.
const ENDLESS: [&str; 4] = [
    "SELECT LENGTH(REGEXP_REPLACE(REPEAT(IS_JOINABLE, 500000), '.*[^A-Z]|[A-Z]', 'x')) FROM INFORMATION_SCHEMA.TABLES",
    "SELECT LENGTH(REGEXP_REPLACE(REPEAT('A', 1000000), '.*[^A-Z]|[A-Z]', 'x'))",
    "SELECT MAX(m) FROM (SELECT MEDIAN(a.id + b.id) OVER (ORDER BY a.id + b.id * 40000) m FROM t a, \
     (SELECT id FROM t LIMIT 10) b)",
    "SELECT COUNT(*) FROM t WHERE REPEAT('a', 1000000 - id % 2) LIKE '%' || REPEAT('a', 1000) || '_b%'",
];

#[test]
fn no_work_outlives_its_deadline_and_other_queries_go_on() {
    let (site, broker) = start();
    std::thread::scope(|scope| {
        for sql in ENDLESS.iter().chain(&ENDLESS) {
            scope.spawn(|| {
                let (status, answer) = ask(&site.cluster, sql, 1_000);
                assert!(status == 504 || answer["code"] == "too_large", "{sql}: {answer}", sql = *sql);
            });
        }
    });
    eventually("the broker is idle", || !is_running(broker) && !children(broker).into_iter().any(is_running));
    assert_eq!(site.number("SELECT COUNT(*) FROM t HAVING COUNT(*) > 1"), ROWS as i64);
    assert_eq!(site.number("SELECT COUNT(*) FROM t a JOIN (SELECT DISTINCT id FROM t) b ON a.id = b.id"), ROWS as i64);
}

#[test]
fn a_runaway_function_in_a_scan_is_stopped_long_before_its_deadline() {
    let (site, _) = start();
    // Each row takes seconds, since every one of its matches is found only after reading all the rest.
    let endless = "LENGTH(REGEXP_REPLACE(REPEAT('A', 200000 + id), '.*[^A-Z]|[A-Z]', 'x'))";
    for sql in [
        format!("SELECT MAX({endless}) FROM t"),
        format!("SELECT COUNT(*) FROM t WHERE {endless} > 0"),
        format!("SELECT MAX({endless}) FROM (SELECT id FROM t GROUP BY 1)"),
    ] {
        let (_, answer) = ask(&site.cluster, &sql, 120_000);
        assert_eq!(answer["code"], "too_large", "{sql}: {answer}");
    }
    let nodes = ["broker-0", "server-0", "server-1"].map(|name| site.cluster.node(name)["pid"].as_u64().unwrap());
    eventually("the nodes are idle", || !nodes.into_iter().any(is_running));
    for too_large in ["COUNT(DISTINCT REPEAT(id || '', 300000))", "MAX(REGEXP_LIKE(REPEAT(id || '', 90000), 'a{999}'))"]
    {
        let (_, answer) = ask(&site.cluster, &format!("SELECT {too_large} FROM t"), 120_000);
        assert_eq!(answer["code"], "too_large", "{too_large}: {answer}");
    }
    assert!(nodes.into_iter().all(|node| peak_kib(node) < MEMORY_KIB));
}

/// Found by the hostile audit: replies counted only once they had arrived, and a few at once took a broker past its memory.
#[test]
fn a_broker_does_not_receive_a_reply_that_it_has_no_room_for() {
    const REPLY_KIB: u64 = 150 << 10;
    let (site, broker) = start_with(&["--merge-memory", "16MiB", "--scan-memory", "2GiB"]);
    let ask_for = |copies| ask(&site.cluster, &format!("SELECT REPEAT(id || '', {copies}) FROM t"), 120_000);
    assert_eq!(ask_for(1).0, 200);
    let before = peak_kib(broker);
    // An id has four or five digits.
    let (_, answer) = ask_for((REPLY_KIB << 10) / ROWS as u64 / 5);
    assert_eq!(answer["code"], "too_large", "{answer}");
    assert!(peak_kib(broker) < before + REPLY_KIB / 3, "{} KiB, after {before}", peak_kib(broker));
}

#[test]
fn what_needs_too_much_memory_is_refused_and_what_fits_is_answered() {
    let (site, broker) = start();
    let list = |count, item: fn(usize) -> String| (0..count).map(item).collect::<Vec<_>>().join(", ");
    for sql in [
        format!("SELECT {} LIMIT 0", list(3_000, |i| format!("REPEAT('a', 1000000 + {i})"))),
        "SELECT MAX(s) FROM (SELECT STRING_AGG(id, ',') OVER (ORDER BY id) s FROM t)".into(),
        format!(
            "SELECT {} FROM (SELECT REPEAT(CAST(MAX(id) AS VARCHAR), 100000) s FROM t)",
            list(3_000, |_| "s".into())
        ),
        "SELECT COUNT(DISTINCT REPEAT('a', 900000)) OVER (ORDER BY id GROUPS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM t".into(),
    ] {
        let (_, answer) = ask(&site.cluster, &sql, 120_000);
        assert_eq!(answer["code"], "too_large", "{sql:.100}");
    }
    let long_name = json!({
        "queryType": "groupBy", "dataSource": "t", "granularity": "all", "dimensions": ["id"],
        "aggregations": [{"type": "count", "name": "n".repeat(100_000)}],
    });
    assert_eq!(site.cluster.post("/druid/v2", &long_name.to_string()).1["code"], "too_large");
    assert!(peak_kib(broker) < MEMORY_KIB);

    // A large number alone must not size anything.
    let few = "(SELECT CAST(id AS VARCHAR) AS s, id FROM t ORDER BY id LIMIT 3)";
    for sql in [
        "SELECT DISTINCT s FROM @ ORDER BY 1 LIMIT 3312979316",
        "SELECT DISTINCT s FROM @ ORDER BY 1 LIMIT 3 + 3312979316",
        "SELECT s, MAX(id) FROM @ GROUP BY 1 ORDER BY 2 DESC LIMIT 3312979316",
        "SELECT LAG(s, 3312979316) OVER (ORDER BY id), LEAD(s, 3312979316) OVER (ORDER BY id) FROM @",
        "SELECT MAX(s) OVER (ORDER BY id ROWS BETWEEN 3312979316 PRECEDING AND 3312979316 FOLLOWING) FROM @",
        "SELECT LEFT(s, 331297931600), RIGHT(s, 331297931600), SUBSTR(s, 1, 331297931600), SPLIT_PART(s, '1', 331297931600) FROM @",
    ] {
        assert_eq!(site.rows(&sql.replace('@', few)).len(), 3, "{sql}");
    }

    // Too much for the light lane, so it is run again in the heavy one.
    let fits = "SELECT COUNT(DISTINCT s) FROM (SELECT RPAD(CAST(id AS VARCHAR), 700, 'x') s FROM (SELECT id FROM t LIMIT 30000))";
    assert_eq!(site.number(fits), 30_000);
}

#[test]
fn workers_that_die_are_replaced_and_none_outlives_its_broker() {
    let (mut site, broker) = start();
    assert_eq!(site.number("SELECT LENGTH(REPEAT('a', 1000000))"), 1_000_000);
    let is_gone = |worker: &u64| {
        fs::read_to_string(format!("/proc/{worker}/stat")).is_ok_and(|it| it.contains(") Z "))
            || tasks(*worker).is_empty()
    };
    let idle = children(broker);
    for worker in &idle {
        // SAFETY: takes plain integers.
        unsafe { libc::kill(*worker as i32, libc::SIGKILL) };
    }
    eventually("the workers have died", || idle.iter().all(|worker| is_gone(worker) && tasks(*worker).len() <= 1));
    assert_eq!(site.number("SELECT LENGTH(REPEAT('b', 1000000))"), 1_000_000);

    let mut client = site.cluster.command().args(["sql", ENDLESS[1]]).spawn().unwrap();
    eventually("a worker is busy", || children(broker).into_iter().any(is_running));
    let workers = children(broker);
    site.cluster.signal("broker-0", libc::SIGKILL);
    eventually("the workers have gone", || workers.iter().all(is_gone));
    _ = client.kill();
    client.wait().unwrap();
}
