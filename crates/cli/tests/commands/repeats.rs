//! A request that is sent again after a lost reply has the same result and no second effect.

use crate::*;
use std::{
    collections::HashSet,
    io::{BufRead, BufReader, Read},
    net::{TcpListener, TcpStream},
    thread,
};

const TOKEN: &str = "0123456789abcdef0123456789abcdef";

fn guarded_cluster(dir: &tempfile::TempDir) -> Cluster {
    let path = dir.path().join("token");
    std::fs::write(&path, TOKEN).unwrap();
    Cluster::start(BATON, &["--brokers", "2", "--admin-token-file", path.to_str().unwrap()])
}

fn admin(cluster: &Cluster) -> Command {
    let mut command = cluster.command();
    command.env("BATON_TOKEN", TOKEN);
    command
}

/// `request` is a method and a path.
fn send(cluster: &Cluster, broker: &str, request: &str, key: &str, body: &str) -> (u16, Value) {
    let (method, path) = request.split_once(' ').unwrap();
    let url = format!("{}{path}", cluster.node(broker)["url"].as_str().unwrap());
    let bearer = format!("Bearer {TOKEN}");
    let headers = [("Authorization", bearer.as_str()), ("Idempotency-Key", key)];
    let (status, reply) = cluster.request(method, &url, &headers, body.as_bytes());
    (status, serde_json::from_str(&reply).unwrap())
}

#[test]
fn a_change_with_a_key_is_made_once_on_any_broker_and_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = guarded_cluster(&dir);
    let mut history = Vec::new();
    // Two copies race each other on two brokers.
    let mut change = |request: &str, body: Value| {
        let (key, body) = (format!("key-{}", history.len()), body.to_string());
        let [first, second] = thread::scope(|scope| {
            let (cluster, key, body) = (&cluster, &key, &body);
            ["broker-0", "broker-1"]
                .map(|broker| scope.spawn(move || send(cluster, broker, request, key, body)))
                .map(|copy| copy.join().unwrap())
        });
        assert_eq!((first.0, &first), (200, &second), "{request}");
        history.push((request.to_owned(), key, body, first));
        second.1
    };
    change("POST /v1/tables", table("t"));
    change("DELETE /v1/tables/t", json!({}));
    change("POST /v1/tables", table("t"));
    change("PUT /v1/tables/t", table("t"));
    change("POST /v1/tables/t/delete", json!({"where": "n >= 0"}));
    change("POST /v1/tables/t/events?partition=1", json!({"__time": "1970-01-01T00:00:05Z"}));
    let load = change("POST /v1/tables/t/loads", json!({"replace": "0/1000"}))["load"].take();
    let replaced = change(&format!("POST /v1/tables/t/loads/{}/finish", load.as_str().unwrap()), json!({"files": 0}));
    change("POST /v1/tables/t/rollback", replaced);
    change("POST /v1/users", json!({"name": "u"}));
    change("DELETE /v1/users/u", json!({}));
    change("POST /v1/users", json!({"name": "u"}));
    let token = change("POST /v1/users/u/token", json!({}))["token"].take();
    change("POST /v1/users/u/grants", json!({"table": "t", "rights": ["read"]}));
    change("POST /v1/upgrade/finish", json!({}));
    change("POST /v1/nodes/server-0/drain", json!({}));
    change("DELETE /v1/nodes/server-0/drain", json!({}));
    run(admin(&cluster), &["load", "t", &file(&cluster, "a.ndjson", events(0..10))], "").unwrap();

    cluster.restart();
    for (request, key, body, reply) in history.iter().rev() {
        assert_eq!(&send(&cluster, "broker-0", request, key, body), reply, "{request}");
    }
    let user = || {
        let mut command = cluster.command();
        command.env("BATON_TOKEN", token.as_str().unwrap());
        command
    };
    wait_for_count(user, 11);
    assert_eq!(send(&cluster, "broker-0", "DELETE /v1/tables/t", "key-0", "").0, 409);
}

#[test]
fn the_end_of_a_load_can_be_repeated_without_a_key() {
    let cluster = cluster(&[]);
    let begin =
        || format!("/v1/tables/t/loads/{}", cluster.post("/v1/tables/t/loads", "{}").1["load"].as_str().unwrap());
    let finish = |load: &str| cluster.post(&format!("{load}/finish"), r#"{"files": 0}"#);
    let abort = |load: &str| cluster.request("DELETE", load, &[], b"");

    let (finished, aborted) = (begin(), begin());
    let replies = (finish(&finished), abort(&aborted));
    assert_eq!((replies.0.0, replies.1.0), (200, 200));
    assert_eq!((finish(&finished), abort(&aborted)), replies);
    assert_eq!(abort(&finished).0, 409);
    assert!(finish(&aborted).1["message"].as_str().unwrap().contains("run it again"));
    assert!(!finish("/v1/tables/t/loads/1").1["message"].as_str().unwrap().contains("run it again"));
}

/// Passes requests on to `broker`, and hangs up on the first copy of each change once the broker has answered it.
fn lose_first_replies(listener: TcpListener, broker: &str) {
    let mut seen = HashSet::new();
    for client in listener.incoming() {
        let mut client = BufReader::new(client.unwrap());
        let lines: Vec<_> = client.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        let length = lines.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        client.read_exact(&mut body).unwrap();

        let mut upstream = TcpStream::connect(broker).unwrap();
        write!(upstream, "{}\r\nconnection: close\r\n\r\n", lines.join("\r\n")).unwrap();
        upstream.write_all(&body).unwrap();
        let reply = std::io::read_to_string(upstream).unwrap();
        let changes = !lines[0].starts_with("GET") && !lines[0].contains("dry_run");
        if !(changes && seen.insert((lines, body))) {
            client.get_mut().write_all(reply.as_bytes()).unwrap();
        }
    }
}

#[test]
fn the_commands_succeed_once_although_every_first_reply_is_lost() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = guarded_cluster(&dir);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = format!("http://{}", listener.local_addr().unwrap());
    let broker = cluster.url()["http://".len()..].to_owned();
    thread::spawn(move || lose_first_replies(listener, &broker));
    let lossy = |words: &[&str]| run(admin(&cluster), &[words, &["--url", &proxy]].concat(), "").unwrap();

    lossy(&["table", "create", &file(&cluster, "t.json", table("t").to_string())]);
    lossy(&["load", "t", &file(&cluster, "a.ndjson", events(0..10))]);
    lossy(&["table", "delete", "t", "--where", "n = 1", "--yes"]);
    let token = lossy(&["user", "create", "u"]);
    lossy(&["user", "grant", "u", "t", "read"]);
    let mut user = cluster.command();
    user.env("BATON_TOKEN", token.trim());
    assert_eq!(rows(user, "SELECT COUNT(*) FROM t"), json!([[9]]));
    lossy(&["user", "drop", "u"]);
    lossy(&["table", "drop", "t", "--yes"]);
}
