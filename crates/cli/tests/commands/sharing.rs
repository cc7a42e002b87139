//! Several users and several brokers on one cluster: limits, `sys.queries`, cancellation and traces.

use crate::{
    secured::{Guarded, certs},
    *,
};
use opentelemetry_proto::tonic::{collector::trace::v1::ExportTraceServiceRequest, trace::v1::Span};
use prost::Message;
use std::{
    sync::{Arc, Mutex},
    thread,
};

const SERVERS: [&str; 2] = ["server-0", "server-1"];

fn two_brokers() -> Guarded {
    let it = Guarded::start(certs(), &["--brokers", "2", "--no-restart"]);
    it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..50_000))]);
    it
}

fn call(it: &Guarded, token: &str, broker: &str, route: &str, body: Value) -> (u16, Value) {
    let (method, path) = route.split_once(' ').unwrap();
    let url = format!("{}{path}", it.cluster.node(broker)["url"].as_str().unwrap());
    let header = ("Authorization", &*format!("Bearer {token}"));
    let (status, reply) = it.cluster.request(method, &url, &[header], body.to_string().as_bytes());
    (status, serde_json::from_str(&reply).unwrap_or_default())
}

fn ask(it: &Guarded, token: &str, broker: &str, sql: &str) -> (u16, Value) {
    call(it, token, broker, "POST /v1/sql", json!({"query": sql, "cache": false}))
}

#[test]
fn a_query_on_one_broker_is_listed_counted_and_cancelled_on_another() {
    let mut it = two_brokers();
    let [ann, bob] = ["ann", "bob"].map(|name| it.user(name, &["t", "read"]));
    it.rule(&["user", "limit", "ann", "--queries", "1"]);
    SERVERS.into_iter().for_each(|server| it.cluster.signal(server, libc::SIGSTOP));
    let running = "SELECT user_name, broker FROM sys.queries WHERE label = 'stuck' AND state = 'running'";
    thread::scope(|scope| {
        // With the servers paused, a query ends by itself after some seconds, so it is sent until it is cancelled.
        let stuck = scope.spawn(|| {
            wait_for("the cancellation", || {
                let query = json!({"query": "SELECT MAX(n) FROM t", "label": "stuck"});
                (call(&it, &ann, "broker-0", "POST /v1/sql", query).1["code"] == "cancelled").then_some(())
            });
        });
        wait_for("the query to be listed", || {
            (ask(&it, &it.admin, "broker-1", running).1["rows"] == json!([["ann", "broker-0"]])).then_some(())
        });
        wait_for("the limit to hold", || (ask(&it, &ann, "broker-1", "SELECT 1").0 == 429).then_some(()));
        assert_eq!(ask(&it, &bob, "broker-1", running).1["rows"], json!([]));
        let cancel = |token| call(&it, token, "broker-1", "DELETE /v1/queries/stuck", Value::Null).0;
        assert_eq!(cancel(&bob), 404);
        wait_for("its owner to cancel it", || (cancel(&ann) == 202).then_some(()));
        stuck.join().unwrap();
    });
    wait_for("the user's slot", || (ask(&it, &ann, "broker-1", "SELECT 1").0 == 200).then_some(()));

    it.cluster.signal("broker-0", libc::SIGKILL);
    let silent = "SELECT broker FROM sys.queries WHERE state = 'broker_unreachable'";
    assert_eq!(ask(&it, &bob, "broker-1", silent).1["rows"], json!([["broker-0"]]));
    assert_eq!(call(&it, &bob, "broker-1", "DELETE /v1/queries/stuck", Value::Null).0, 503);
}

#[test]
fn a_user_who_has_used_up_its_cpu_is_stopped_on_every_broker_and_others_are_not() {
    let it = two_brokers();
    let [ann, bob] = ["ann", "bob"].map(|name| it.user(name, &["t", "read"]));
    it.rule(&["user", "limit", "ann", "--cores", "0.01"]);
    assert!(it.rule(&["user", "list"]).contains("0.01"));
    // It would take minutes, so only the limit can end it.
    let endless = "SELECT COUNT(*) FROM t a, t b, t c WHERE a.n + b.n + c.n = 7";
    let (status, refusal) =
        call(&it, &ann, "broker-0", "POST /v1/sql", json!({"query": endless, "timeout_ms": 300_000}));
    assert_eq!(status, 429, "{refusal}");
    assert!(refusal["message"].as_str().unwrap().contains("share of the CPU"), "{refusal}");
    wait_for("the other broker", || (ask(&it, &ann, "broker-1", "SELECT 1").0 == 429).then_some(()));
    assert_eq!(ask(&it, &bob, "broker-1", "SELECT COUNT(*) FROM t").1["rows"], json!([[50_000]]));

    let (status, begun) = call(&it, &ann, "broker-0", "POST /v1/queries", json!({"query": "SELECT MAX(n) FROM t"}));
    assert_eq!(status, 202);
    it.rule(&["user", "limit", "ann"]);
    let result = format!("GET /v1/queries/{}/result", begun["id"].as_str().unwrap());
    wait_for("the long query, which waited", || {
        (call(&it, &ann, "broker-1", &result, Value::Null).1["rows"] == json!([[49_999]])).then_some(())
    });
}

#[test]
fn a_new_limit_on_cpu_stops_a_query_that_is_running() {
    let it = two_brokers();
    let ann = it.user("ann", &["t", "read"]);
    let endless =
        json!({"query": "SELECT COUNT(*) FROM t a, t b, t c WHERE a.n + b.n + c.n = 7", "timeout_ms": 100_000});
    let running = "SELECT COUNT(*) FROM sys.queries WHERE user_name = 'ann' AND state = 'running'";
    thread::scope(|scope| {
        let query = scope.spawn(|| call(&it, &ann, "broker-0", "POST /v1/sql", endless));
        wait_for("the query", || (ask(&it, &it.admin, "broker-1", running).1["rows"] == json!([[1]])).then_some(()));
        it.rule(&["user", "limit", "ann", "--cores", "0.01"]);
        let (status, refusal) = query.join().unwrap();
        assert_eq!(status, 429, "{refusal}");
    });
}

/// The spans that a collector has received, each with its service's name.
type Spans = Arc<Mutex<Vec<(String, Span)>>>;

/// Returns its URL. It runs until the process ends.
fn start_collector(spans: Spans) -> String {
    let receive = async move |body: bytes::Bytes| {
        for batch in ExportTraceServiceRequest::decode(body).unwrap().resource_spans {
            let attributes = batch.resource.unwrap().attributes;
            let service = format!("{:?}", attributes.iter().find(|it| it.key == "service.name").unwrap().value);
            let received = batch.scope_spans.into_iter().flat_map(|scope| scope.spans);
            spans.lock().unwrap().extend(received.map(|span| (service.clone(), span)));
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().route("/v1/traces", axum::routing::post(receive));
    thread::spawn(move || runtime.block_on(async { axum::serve(listener, router).await }));
    url
}

#[test]
fn a_clients_trace_is_continued_through_the_broker_to_a_server() {
    let spans = Spans::default();
    let cluster = cluster(&["--otlp-endpoint", &start_collector(spans.clone()), "--traced-share", "0"]);
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events(0..100))]);
    let query = json!({"query": "SELECT MAX(n) FROM t", "cache": false}).to_string();
    assert_eq!(cluster.post("/v1/sql", &query).0, 200);
    let traceparent = format!("00-{}-{}-01", "ab".repeat(16), "cd".repeat(8));
    assert_eq!(cluster.request("POST", "/v1/sql", &[("traceparent", &traceparent)], query.as_bytes()).0, 200);

    let from_server_to_client = wait_for("the spans of both nodes", || {
        let spans = spans.lock().unwrap();
        let (_, span) = spans.iter().find(|(service, _)| service.contains("baton-server"))?;
        let (mut names, mut parent) = (vec![span.name.clone()], &span.parent_span_id);
        while *parent != [0xcd; 8] {
            let (_, span) = spans.iter().find(|(_, span)| span.span_id == *parent)?;
            names.push(span.name.clone());
            parent = &span.parent_span_id;
        }
        Some(names)
    });
    assert_eq!(from_server_to_client, ["RunScan", "ask node", "scan", "query"]);
    assert!(spans.lock().unwrap().iter().all(|(_, span)| span.trace_id == [0xab; 16]), "another query was traced");
}
