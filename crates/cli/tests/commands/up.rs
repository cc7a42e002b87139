//! `up`, `node` and `demo`: processes, their settings, and their ends.

use crate::*;
use std::{fs, net::TcpStream};

#[test]
fn a_dead_node_comes_back_and_a_used_directory_resumes_as_it_was() {
    let mut cluster = cluster(&["--servers", "3"]);
    run(cluster.command(), &["produce", "t"], &events(0..100)).unwrap();
    let before = cluster.node("log-0");
    cluster.signal("log-0", libc::SIGKILL);
    run(cluster.command(), &["produce", "t"], &events(100..200)).unwrap();
    wait_for("a new pid", || (cluster.node("log-0")["pid"] != before["pid"]).then_some(()));
    assert_eq!(cluster.node("log-0")["argv"], before["argv"]);

    let dir = cluster.dir().to_str().unwrap().to_owned();
    refused(Command::new(BATON), &["up", "--dir", &dir, "--port", "0"], &["in use", "--dir"]);
    cluster.stop();
    assert!(!cluster.dir().join("cluster.json").exists());
    refused(Command::new(BATON), &["up", "--dir", &dir, "--etcd", "127.0.0.1:1"], &["was made with", "--etcd"]);
    refused(Command::new(BATON), &["up", "--dir", &dir, "--deep-storage", "/tmp"], &["was made with"]);
    cluster.restart();
    wait_for_count(|| cluster.command(), 200);
    assert_eq!(cluster.nodes().len(), 8);
}

#[test]
fn no_node_outlives_a_killed_up() {
    let mut cluster = cluster(&[]);
    let nodes = cluster.nodes();
    cluster.signal("server-0", libc::SIGSTOP);
    cluster.kill_all();
    for node in nodes {
        let lock = fs::File::open(format!("{}/lock", node["dir"].as_str().unwrap())).unwrap();
        wait_for("a node to end", || lock.try_lock().ok());
    }
}

#[test]
fn up_waits_for_a_node_that_is_slow_to_die() {
    let mut cluster = cluster(&[]);
    let lock = fs::File::open(format!("{}/lock", cluster.node("server-0")["dir"].as_str().unwrap())).unwrap();
    cluster.stop();
    lock.lock().unwrap();
    let dying = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(4));
        drop(lock);
    });
    cluster.restart();
    dying.join().unwrap();
    assert!(!fs::read_to_string(cluster.node("server-0")["log"].as_str().unwrap()).unwrap().contains("in use"));
}

#[test]
fn a_drain_and_a_rolling_restart_by_argv_fail_no_query() {
    let mut cluster = cluster(&["--no-restart", "--servers", "3", "--coordinators", "2", "--brokers", "2"]);
    run(cluster.command(), &["produce", "t"], &events(0..3_000)).unwrap();
    wait_for_count(|| cluster.command(), 3_000);
    let check = |cluster: &Cluster| {
        let (status, answer) = cluster.post("/v1/sql", r#"{"query": "SELECT SUM(n) FROM t", "cache": false}"#);
        assert_eq!((status, &answer["rows"]), (200, &json!([[4_498_500]])), "{answer}");
    };
    refused(cluster.command(), &["node", "forget", "server-2"], &["stop it first"]);
    assert!(baton(&cluster, &["node", "drain", "server-2"]).contains("can be stopped"));
    cluster.signal("server-2", libc::SIGTERM);
    baton(&cluster, &["node", "forget", "server-2"]);
    for name in ["server-0", "server-1", "ingester-0", "ingester-1", "coordinator-0", "coordinator-1", "log-0"] {
        cluster.signal(name, libc::SIGTERM);
        check(&cluster);
        assert_eq!(cluster.node(name)["running"], false);
        cluster.start_node(name);
        check(&cluster);
    }
    assert!(!baton(&cluster, &["status"]).contains("server-2"));
}

#[test]
fn a_stopping_broker_answers_the_request_that_it_has_begun() {
    let cluster = cluster(&["--no-restart"]);
    let (address, body) = (&cluster.url()["http://".len()..], r#"{"query": "SELECT 42"}"#);
    let (mut client, mut reply) = (TcpStream::connect(address).unwrap(), [0; 25]);
    write!(client, "POST /v1/sql HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n", body.len()).unwrap();
    std::io::Read::read_exact(&mut client, &mut reply).unwrap();
    // SAFETY: takes plain integers.
    unsafe { libc::kill(cluster.node("broker-0")["pid"].as_i64().unwrap() as i32, libc::SIGTERM) };
    wait_for("the broker to stop listening", || TcpStream::connect(address).err());
    client.write_all(body.as_bytes()).unwrap();
    assert!(std::io::read_to_string(client).unwrap().contains("[[42]]"));
}

#[test]
fn settings_come_from_flags_then_variables_then_a_file() {
    let dir = tempfile::tempdir().unwrap();
    let (path, text) = (dir.path().join("s.toml"), "seal-rows = 7\nfan-in = 5\nthreads = 9\nlog-format = 'json'");
    fs::write(&path, text).unwrap();
    let cluster = cluster(&["--settings", path.to_str().unwrap(), "--fan-in", "6", "--log-level", "baton=debug"]);
    let argv = cluster.node("ingester-0")["argv"].to_string();
    assert!(["--seal-rows=7", "--fan-in=6", "--threads=2"].iter().all(|flag| argv.contains(flag)), "{argv}");

    // The same id names a query in its answer and in the logs of the nodes that worked for it.
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events(0..10))]);
    let id = cluster.post("/v1/sql", r#"{"query": "SELECT SUM(n) FROM t"}"#).1["query_id"].take();
    let logs_it = |node: &&Value| {
        let log = fs::read_to_string(node["log"].as_str().unwrap()).unwrap();
        log.lines().any(|line| serde_json::from_str::<Value>(line).is_ok_and(|line| line["query"] == id))
    };
    let roles: Vec<_> = cluster.nodes().iter().filter(logs_it).map(|node| node["role"].clone()).collect();
    assert_eq!(roles, ["server", "broker"]);

    fs::write(&path, "seal-rose = 7").unwrap();
    refused(Command::new(BATON), &["up", "--settings", path.to_str().unwrap()], &["s.toml", "seal-rose"]);
    refused(Command::new(BATON), &["up", "--repair-grace", "soon"], &["--repair-grace", "like 500ms"]);
    let (dir, port) = (dir.path().to_str().unwrap(), cluster.url().rsplit(':').next().unwrap());
    refused(Command::new(BATON), &["up", "--dir", dir, "--port", port], &[port, "--port"]);
}

#[test]
fn the_demo_has_history_and_a_live_stream() {
    let dir = tempfile::tempdir().unwrap();
    let mut demo = Command::new(BATON);
    demo.args(["demo", "--port", "0", "--threads", "2", "--rows", "3000", "--events-per-s", "100", "--dir"]);
    demo.arg(dir.path());
    let mut demo = baton_testkit::Process::start(demo, &dir.path().join("demo.log"));
    let said = || fs::read_to_string(dir.path().join("demo.log")).unwrap();
    demo.wait_until(|| said().contains("baton status --url"));
    let url = said().split_whitespace().last().unwrap().to_owned();
    demo.wait_until(|| {
        let mut command = Command::new(BATON);
        command.env("BATON_URL", &url);
        let query = "SELECT COUNT(*) FILTER (WHERE __time < NOW() - INTERVAL '1' DAY) > 2500,
                            COUNT(*) FILTER (WHERE __time > NOW() - INTERVAL '1' HOUR) > 100 FROM events";
        rows(command, query) == json!([[true, true]])
    });
    demo.signal(libc::SIGINT);
    demo.run_to_end();
}

#[test]
fn a_restore_counts_events_once_and_gives_no_new_table_those_of_a_forgotten_one() {
    let mut cluster = cluster(&[]);
    let (deep, backup) = (cluster.dir().join("deep"), cluster.dir().join("backup"));
    let produce = |cluster: &Cluster, table: &str, numbers| {
        let lines = events(numbers);
        assert_eq!(cluster.post(&format!("/v1/tables/{table}/events?partition=0"), &lines).0, 200);
    };
    let create = |cluster: &Cluster, name| assert_eq!(cluster.post("/v1/tables", &table(name).to_string()).0, 200);
    produce(&cluster, "t", 0..100);
    wait_for_count(|| cluster.command(), 100);
    cluster.stop();
    assert!(Command::new("cp").arg("-r").args([&deep, &backup]).status().unwrap().success());
    cluster.restart();
    produce(&cluster, "t", 100..150);
    create(&cluster, "forgotten");
    produce(&cluster, "forgotten", 0..7);
    wait_for_count(|| cluster.command(), 150);
    let coordinator = cluster.node_command("coordinator-0", &[]);
    cluster.stop();
    std::fs::remove_dir_all(&deep).unwrap();
    std::fs::rename(&backup, &deep).unwrap();
    refused(coordinator, &[], &["has lost commits"]);
    run(Command::new(BATON), &["catalog", "take-over", "--deep-storage", deep.to_str().unwrap(), "--yes"], "").unwrap();
    cluster.restart();

    wait_for_count(|| cluster.command(), 150);
    create(&cluster, "fresh");
    produce(&cluster, "fresh", 50..51);
    let ask = || rows(cluster.command(), "SELECT n FROM fresh");
    assert_eq!(wait_for("its event", || Some(ask()).filter(|rows| *rows != json!([]))), json!([[50]]));
}
