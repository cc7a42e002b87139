//! What a cluster still does without etcd's quorum, and without deep storage.

use super::{freshness::psql_errors, *};
use baton_testkit::{ConditionalPuts, Etcd, Process, S3, S3Fault, free_port};
use std::time::Duration;

const COUNT: &str = "SELECT COUNT(*) FROM t";
const NOT_CURRENT: &str = "cannot tell that its version of the catalog is the newest";

fn url_of(cluster: &Cluster, node: &str) -> String {
    cluster.node(node)["url"].as_str().unwrap().into()
}

/// Starts a node like `model` under a name that the cluster has never seen, and returns it with its URL.
fn start_stranger(cluster: &Cluster, model: &str, listen: &str, more: &[(&str, &str)]) -> (Process, String) {
    let (name, http) = (format!("new-{model}"), format!("127.0.0.1:{}", free_port()));
    let dir = cluster.dir().join(&name).display().to_string();
    let changes = [&[("--name", &*name), ("--dir", &dir), ("--listen", listen), ("--http", &http)], more].concat();
    let mut node = Process::start(cluster.node_command(model, &changes), &cluster.dir().join(format!("{name}.log")));
    node.wait_until(|| std::net::TcpStream::connect(&http).is_ok());
    (node, format!("http://{http}"))
}

#[test]
fn without_a_quorum_brokers_answer_as_long_as_all_agree_and_then_only_if_a_stale_answer_will_do() {
    let (etcd, port) = (Etcd::start(), free_port().to_string());
    let mut cluster =
        cluster(&["--etcd", &etcd.endpoints().join(","), "--brokers", "2", "--pg-port", &port, "--no-restart"]);
    let other = url_of(&cluster, "broker-1");
    wait_for_count(|| cluster.command(), 0);

    // The first broker can learn of this load only from the other nodes.
    cluster.signal("broker-0", libc::SIGSTOP);
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events(0..3)), "--url", &other]);
    (0..3).for_each(|member| etcd.pause(member));
    cluster.signal("broker-0", libc::SIGCONT);
    assert_eq!(rows(cluster.command(), COUNT), json!([[3]]));
    run(cluster.command(), &["produce", "t"], &events(3..5)).unwrap();

    cluster.signal("broker-1", libc::SIGKILL);
    refused(cluster.command(), &["sql", COUNT], &["etcd is unavailable", "another node may have seen a newer version"]);
    let ask = |mut request: Value| {
        request["allow_stale"] = true.into();
        cluster.post("/v1/sql", &request.to_string()).1
    };
    let reply = ask(json!({"query": COUNT}));
    assert_eq!((&reply["rows"], &reply["stale"][0]["table"]), (&json!([[3]]), &json!("t")), "{reply}");
    assert_eq!(ask(json!({"query": "SELECT COUNT(*) FROM sys.segments"}))["stale"][0]["table"], "sys");
    assert_eq!(ask(json!({"query": COUNT, "max_lag_ms": 1_000}))["code"], "stale");
    let native = json!({"queryType": "timeBoundary", "dataSource": "t"});
    for (path, mut request) in [("/druid/v2/sql", json!({"query": COUNT})), ("/druid/v2", native)] {
        request["context"] = json!({"allowStale": true});
        assert!(cluster.header_of_post(path, &request.to_string(), "x-baton-stale").unwrap().contains(NOT_CURRENT));
    }
    for statement in [COUNT, "COPY t TO STDOUT", "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t; FETCH 1 FROM c"] {
        let said = psql_errors(&port, &["SET allow_stale = on", statement]);
        assert!(said.starts_with("NOTICE") && said.contains(NOT_CURRENT) && said.lines().count() == 1, "{said}");
    }
    let output = cluster.command().args(["sql", "--allow-stale", COUNT]).output().unwrap();
    assert!(output.status.success() && String::from_utf8(output.stderr).unwrap().contains(NOT_CURRENT));

    (0..3).for_each(|member| etcd.resume(member));
    wait_for("a current answer with the appends", || {
        let reply = ask(json!({"query": COUNT}));
        (reply["rows"] == json!([[5]]) && reply["stale"] == json!([])).then_some(())
    });
}

#[test]
fn a_right_that_was_revoked_just_before_the_outage_stays_revoked() {
    let (etcd, folder, secret) = (Etcd::start(), tempfile::tempdir().unwrap(), "s".repeat(40));
    let token_file = folder.path().join("admin.token").display().to_string();
    std::fs::write(&token_file, &secret).unwrap();
    let flags = ["--etcd", &etcd.endpoints().join(","), "--brokers", "2", "--admin-token-file", &token_file];
    let mut cluster = Cluster::start(BATON, &flags);
    let other = url_of(&cluster, "broker-1");
    let post = |cluster: &Cluster, token: &str, target: &str, body: Value| {
        let login = [("Authorization", &*format!("Bearer {token}"))];
        let (status, reply) = cluster.request("POST", target, &login, body.to_string().as_bytes());
        (status, reply.parse::<Value>().unwrap())
    };
    let as_admin = |cluster: &Cluster, words: &[&str]| {
        baton(cluster, &[words, &["--url", &other, "--token-file", &token_file]].concat());
    };
    assert_eq!(post(&cluster, &secret, "/v1/tables", table("t")).0, 200);
    let token = post(&cluster, &secret, "/v1/users", json!({"name": "ann"})).1["token"].take();
    let status = |cluster: &Cluster| post(cluster, token.as_str().unwrap(), "/v1/sql", json!({"query": COUNT})).0;
    as_admin(&cluster, &["user", "grant", "ann", "t", "read"]);
    assert_eq!(status(&cluster), 200);

    cluster.signal("broker-0", libc::SIGSTOP);
    as_admin(&cluster, &["user", "revoke", "ann", "t"]);
    (0..3).for_each(|member| etcd.pause(member));
    cluster.signal("broker-0", libc::SIGCONT);
    assert_eq!(status(&cluster), 400, "to her, the table no longer exists");
}

#[test]
fn new_nodes_that_reach_no_earlier_broker_or_coordinator_wait_until_those_are_forgotten() {
    let mut cluster = cluster(&["--no-restart"]);
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events(0..3))]);
    ["broker-0", "coordinator-0"].into_iter().for_each(|node| cluster.signal(node, libc::SIGKILL));
    let [leader, listen] = [0; 2].map(|_| format!("127.0.0.1:{}", free_port()));
    let _coordinator = start_stranger(&cluster, "coordinator-0", &leader, &[("--coordinators", &leader)]);
    let (_broker, url) = start_stranger(&cluster, "broker-0", &listen, &[("--coordinators", &leader)]);
    wait_for("the status to say what to do", || {
        run(cluster.command(), &["status", "--url", &url], "").ok().filter(|said| said.contains("baton node forget"))
    });
    refused(cluster.command(), &["sql", "--url", &url, COUNT], &["this broker is new", "baton status"]);
    assert_eq!(cluster.get(&format!("{url}/ready")).0, 503);
    baton(&cluster, &["node", "forget", "broker-0", "--url", &url]);
    assert_eq!(cluster.post(&format!("{url}/v1/sql"), &json!({"query": COUNT}).to_string()).1["rows"], json!([[3]]));
}

#[test]
fn nodes_that_start_while_deep_storage_hangs_serve_what_they_have() {
    let (etcd, s3) = (Etcd::start(), S3::start(ConditionalPuts::Atomic));
    let flags = ["--deep-storage", "s3://baton/p", "--etcd", &etcd.endpoints().join(","), "--no-restart"];
    let mut cluster = Cluster::start_with(BATON, &flags, s3.variables());
    run(cluster.command(), &["table", "create", "-"], &table("t").to_string()).unwrap();
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events(0..3))]);

    s3.set_fault(Some(S3Fault::Delays(Duration::from_secs(3_600))));
    for node in ["server-0", "server-1", "ingester-0", "ingester-1", "broker-0"] {
        cluster.signal(node, libc::SIGKILL);
        cluster.start_node(node);
    }
    assert_eq!(rows(cluster.command(), "SELECT SUM(n * n) FROM t"), json!([[5]]));
    run(cluster.command(), &["produce", "t"], &events(3..5)).unwrap();
    let [one, other] = [0; 2].map(|_| format!("127.0.0.1:{}", free_port()));
    let (_waiting, url) = start_stranger(&cluster, "coordinator-0", &one, &[]);
    assert_eq!(["health", "ready"].map(|probe| cluster.get(&format!("{url}/{probe}")).0), [200, 503]);
    let (astray, url) = start_stranger(&cluster, "broker-0", &other, &[("--deep-storage", "s3://baton/wrong")]);
    wait_for("a broker without a folder", || (cluster.get(&format!("{url}/ready")).0 == 200).then_some(()));

    s3.set_fault(None);
    wait_for_count(|| cluster.command(), 5);
    astray.wait();
    assert!(!s3.requests().keys().any(|request| request.starts_with("PUT wrong")));
}
