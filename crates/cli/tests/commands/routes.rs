//! The HTTP API, byte for byte where clients depend on that.

use crate::*;
use std::{net::TcpStream, thread};

const SQL: &str = "SELECT __time, s, n, x, b FROM t ORDER BY 1";

fn loaded(flags: &[&str]) -> Cluster {
    let cluster = cluster(flags);
    let text = r#"{"__time": 0, "s": "a,\\", "n": 9007199254740993, "x": 1, "b": true}
                  {"__time": "1970-01-01T00:00:01.001Z"}"#;
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", text)]);
    cluster
}

fn druid(cluster: &Cluster, request: Value) -> String {
    let (status, body) = cluster.request("POST", "/druid/v2/sql/", &[], request.to_string().as_bytes());
    assert_eq!(status, 200, "{body}");
    body
}

#[test]
fn druids_result_formats_headers_parameters_and_context() {
    let cluster = loaded(&[]);
    let arrays = [
        r#"["1970-01-01T00:00:00.000Z","a,\u005c",9007199254740993,1.0,true]"#,
        r#"["1970-01-01T00:00:01.001Z",null,null,null,null]"#,
    ];
    let ask = |format: &str| druid(&cluster, json!({"query": SQL, "resultFormat": format, "queryType": "sql"}));
    assert_eq!(ask("array"), format!("[{}]\n", arrays.join(",")));
    assert_eq!(ask("arrayLines"), format!("{}\n\n", arrays.join("\n")));
    assert_eq!(
        ask("csv"),
        "1970-01-01T00:00:00.000Z,\"a,\\\",9007199254740993,1.0,true\n1970-01-01T00:00:01.001Z,,,,\n\n"
    );

    let headed = |format: &str, types: bool, sql_types: bool| {
        let query = "SELECT b, __time AS t FROM t WHERE n = 0";
        let types = json!({"query": query, "resultFormat": format, "header": true, "typesHeader": types, "sqlTypesHeader": sql_types});
        druid(&cluster, types)
    };
    assert_eq!(headed("object", false, false), "[{\"b\":null,\"t\":null}]\n");
    assert_eq!(
        headed("objectLines", false, true),
        "{\"b\":{\"sqlType\":\"BOOLEAN\"},\"t\":{\"sqlType\":\"TIMESTAMP\"}}\n\n"
    );
    assert_eq!(headed("array", true, true), "[[\"b\",\"t\"],[\"LONG\",\"LONG\"],[\"BOOLEAN\",\"TIMESTAMP\"]]\n");
    assert_eq!(headed("csv", true, false), "b,t\nLONG,LONG\n\n");
    assert_eq!(druid(&cluster, json!({"query": "SELECT n FROM t WHERE n = 0"})), "[]\n");

    let request = json!({
        "query": "SELECT __time FROM t WHERE __time < ? AND n > ? AND s <> ?",
        "parameters": [{"type": "TIMESTAMP", "value": "1970-01-01 05:30:01"}, {"type": "BIGINT", "value": "1"},
                       {"type": "VARCHAR", "value": "z"}],
        "context": {"sqlTimeZone": "Asia/Kolkata", "useCache": "false", "timeout": 0, "priority": -1},
    });
    assert_eq!(druid(&cluster, request), "[{\"__time\":\"1970-01-01T05:30:00.000+05:30\"}]\n");
    for (query, words) in [("SELEC 1", "SQL parse failed"), ("SELECT z FROM t", "Plan validation failed")] {
        let (status, error) = cluster.post("/druid/v2/sql", &json!({"query": query}).to_string());
        assert_eq!((status, &error["error"], &error["errorMessage"]), (400, &json!(words), &error["message"]));
    }
}

#[test]
fn bad_requests_get_a_code_and_a_message() {
    let cluster = loaded(&[]);
    let nested = format!(r#"{{"query": "SELECT ?", "parameters": {}}}"#, "[".repeat(100_000));
    let deep = json!({"query": format!("SELECT {}1{}", "(".repeat(100_000), ")".repeat(100_000))}).to_string();
    let cases = [
        ("POST /v1/sql", "{", 400, "bad_request"),
        ("POST /v1/sql", r#"{"query": "SELECT 1", "allowPartial": true}"#, 400, "bad_request"),
        ("POST /v1/sql", r#"{"query": "SELECT 1", "timeout_ms": -1}"#, 400, "bad_request"),
        ("POST /v1/sql", &nested, 400, "bad_request"),
        ("POST /v1/sql", &deep, 400, ""),
        ("POST /v1/sql", r#"{"query": "SELECT n * n FROM t"}"#, 400, "invalid_query"),
        ("POST /v1/sql", r#"{"query": "COPY t TO '/tmp/t.csv'"}"#, 400, ""),
        ("POST /v1/sql", r#"{"query": "SELECT * FROM '/etc/passwd'"}"#, 400, ""),
        ("POST /druid/v2/sql", r#"{"query": "SELECT 1", "resultFormat": "xml"}"#, 400, "bad_request"),
        ("POST /druid/v2/sql", r#"{"query": "SELECT 1", "context": {"useCache": "no"}}"#, 400, "bad_request"),
        ("GET /v1/sql", "", 405, "wrong_method"),
        ("GET /v2", "", 404, "not_found"),
        ("GET /v1/tables/%ff", "", 400, "bad_request"),
        ("GET /v1/tables/u/offsets", "", 404, "not_found"),
        ("POST /v1/tables", &table("t").to_string(), 409, "conflict"),
        ("PUT /v1/tables/t", &table("u").to_string(), 400, "bad_request"),
        ("DELETE /v1/tables/t?dryrun=true", "", 400, "bad_request"),
        ("POST /v1/tables/t/delete", "", 400, "bad_request"),
        ("POST /v1/tables/t/events?partition=4", "{}", 400, "bad_request"),
        ("POST /v1/tables/t/events?partition=x", "{}", 400, "bad_request"),
        ("POST /v1/tables/t/events?partition=0&producer=p", "{}", 400, "bad_request"),
        ("POST /v1/tables/t/loads/1/files", "no segment", 400, "bad_request"),
        ("POST /v1/tables/t/loads/1/finish", r#"{"files": 0}"#, 404, "not_found"),
        ("POST /v1/nodes/nobody/drain", "", 404, "not_found"),
        ("POST /v1/users", r#"{"name": "first"}"#, 409, "conflict"),
    ];
    for (request, body, status, code) in cases {
        let (method, path) = request.split_once(' ').unwrap();
        let reply = cluster.request(method, path, &[], body.as_bytes());
        let error: Value = serde_json::from_str(&reply.1).unwrap();
        let told = error["code"].as_str().unwrap().contains(code) && error["message"].is_string();
        assert!(reply.0 == status && told, "{request} {body:.80}: {reply:?}");
    }
    let mut client = TcpStream::connect(&cluster.url()["http://".len()..]).unwrap();
    write!(client, "POST /v1/sql HTTP/1.1\r\nConnection: close\r\nContent-Length: 999999999999\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(client).unwrap().contains("too_large"));
    assert!(cluster.get("/metrics").1.as_str().unwrap().contains("baton_panics_total 0"));
}

#[test]
fn a_repeated_append_counts_once_and_bad_events_are_kept_with_their_offsets() {
    let cluster = cluster(&[]);
    let append = || {
        cluster.post("/v1/tables/t/events?partition=2&producer=p&sequence=0", "{\"__time\":0}\r\n\nbad\n{\"__time\":0}")
    };
    assert_eq!([append(), append()], [0; 2].map(|_| (200, json!({"partition": 2, "from": 0, "to": 3}))));
    wait_for_count(|| cluster.command(), 2);
    assert_eq!(cluster.get("/v1/status").1["tables"][0]["rows"], 2, "the status counts rows that are still in a tail");
    assert_eq!(rows(cluster.command(), "SELECT log_offset, event FROM sys.rejected"), json!([[1, "bad"]]));
    let script = run(cluster.command(), &["sql", "--format", "csv"], "SELECT ';' AS a; -- two\nSELECT 2 AS b");
    assert_eq!(script.unwrap(), "a\n;\nb\n2\n");
}

#[test]
fn a_query_ends_by_its_deadline_by_request_and_when_its_client_leaves() {
    let mut cluster = loaded(&["--no-restart"]);
    ["server-0", "server-1"].into_iter().for_each(|server| cluster.signal(server, libc::SIGSTOP));
    let body = |label: &str| json!({"query": SQL, "label": label}).to_string();
    let reaches = |label: &str, state: &str| {
        let sql = json!({"query": "SELECT state FROM sys.queries WHERE label = ?", "parameters": [label]}).to_string();
        wait_for(state, || (cluster.post("/v1/sql", &sql).1["rows"] == json!([[state]])).then_some(()));
    };
    let (status, error) = cluster.post("/v1/sql", &json!({"query": SQL, "timeout_ms": 1}).to_string());
    assert_eq!((status, &error["code"]), (504, &json!("deadline")));
    thread::scope(|scope| {
        let asked = scope.spawn(|| cluster.post("/v1/sql", &body("asked")));
        reaches("asked", "running");
        assert_eq!(cluster.request("DELETE", "/druid/v2/sql/asked", &[], b"").0, 202);
        assert_eq!(asked.join().unwrap().1["code"], "cancelled");
    });
    let mut client = TcpStream::connect(&cluster.url()["http://".len()..]).unwrap();
    write!(client, "POST /v1/sql HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}", body("left").len(), body("left")).unwrap();
    reaches("left", "running");
    drop(client);
    reaches("left", "cancelled");
}

#[test]
fn missing_data_is_an_error_unless_a_partial_answer_is_asked_for() {
    let mut cluster = loaded(&["--no-restart"]);
    ["server-0", "server-1"].into_iter().for_each(|server| cluster.signal(server, libc::SIGKILL));
    let mut request = json!({"query": "SELECT COUNT(s) FROM t"});
    for route in ["/v1/sql", "/druid/v2/sql"] {
        let (status, error) = cluster.post(route, &request.to_string());
        assert_eq!((status, &error["missing"][0]["from"]), (503, &json!("1970-01-01T00:00:00.000Z")), "{error}");
    }
    request["allow_partial"] = true.into();
    let (status, answer) = cluster.post("/v1/sql", &request.to_string());
    assert_eq!((status, &answer["complete"], &answer["rows"]), (200, &json!(false), &json!([[0]])));
    assert_eq!(cluster.post("/druid/v2/sql", &request.to_string()).0, 503);
}

#[test]
fn a_native_query_formats_the_time_column_that_it_names() {
    let cluster = Cluster::start(BATON, &[]);
    let columns = [("__time", "timestamp"), ("paid", "timestamp"), ("born", "date")];
    let spec = json!({"name": "t", "columns": columns.map(|(name, kind)| json!({"name": name, "type": kind}))});
    run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
    let event = json!({"__time": "2020-01-01T00:00:00Z", "paid": "2021-01-01T00:00:00Z", "born": "1999-01-01"});
    run(cluster.command(), &["produce", "t"], &event.to_string()).unwrap();
    wait_for_count(|| cluster.command(), 1);
    let format = json!({"type": "timeFormat", "format": "yyyy"});
    let years = columns.map(|(name, _)| json!({"type": "extraction", "dimension": name, "extractionFn": format}));
    let query = json!({
        "queryType": "groupBy", "dataSource": "t", "intervals": ["2000-01-01/2030-01-01"], "granularity": "all", "dimensions": years,
    });
    let (_, reply) = cluster.post("/druid/v2", &query.to_string());
    assert_eq!(reply[0]["event"], json!({"__time": "2020", "paid": "2021", "born": "1999"}), "{reply}");
}

#[test]
fn every_route_refuses_what_it_does_not_read() {
    let cluster = loaded(&[]);
    let paths = baton_api::http::paths().into_iter().filter(|it| it.starts_with("/v1/") || it.starts_with("/druid/"));
    for (path, method) in paths.flat_map(|path| ["GET", "POST", "PUT", "DELETE"].map(|method| (path, method))) {
        let target = path.replace("{table}", "t").replace("{node}", "server-0").replace(['{', '}'], "");
        let (status, reply) = cluster.request(method, &format!("{target}?dryrun=true"), &[], b"");
        assert!(status == 405 || status == 400 && reply.contains("dryrun"), "{method} {path}: {status} {reply}");
    }
    for (method, path) in [("DELETE", "/v1/tables/t"), ("POST", "/v1/nodes/server-0/drain")] {
        assert_eq!(cluster.request(method, path, &[], br#"{"dry_run": true}"#).0, 400, "{path}");
    }
    let stale = [("If-Match", "\"0\"")];
    assert_eq!(cluster.request("POST", "/v1/tables/t/delete", &stale, br#"{"where": "b"}"#).0, 400);
    assert_eq!(cluster.request("DELETE", "/v1/tables/t", &stale, b"").0, 409);
    assert_eq!(cluster.post("/v1/tables/t/delete", r#"{"where": "b", "drop_summaries": true}"#).0, 400);
    assert_eq!(
        cluster.post("/druid/v2/sql?pretty", r#"{"query": "SELECT COUNT(*) AS n FROM t"}"#).1,
        json!([{"n": 2}])
    );
}

#[test]
fn a_discard_spares_the_events_that_were_rejected_after_its_dry_run() {
    let cluster = cluster(&[]);
    let discard = |options: &str| -> Value {
        serde_json::from_str(&cluster.request("DELETE", &format!("/v1/tables/t/rejected?{options}"), &[], b"").1)
            .unwrap()
    };
    let reject = |kept: u64| {
        assert_eq!(cluster.post("/v1/tables/t/events?partition=0", "bad").0, 200);
        wait_for("a rejected event", || Some(discard("dry_run=true")).filter(|counted| counted["events"] == kept))
    };
    let before = reject(1)["before"].clone();
    reject(2);
    assert_eq!(discard(&format!("before={before}"))["events"], 1);
    assert_eq!(discard("dry_run=true")["events"], 1);

    // This is the bound that a dry run gives if the clock was far ahead when the event that it counted was rejected.
    reject(2);
    assert_eq!(discard(&format!("before={}", i64::MAX - 1))["code"], "conflict");
    assert_eq!(discard(&format!("before={}&events=1", i64::MAX))["events"], 1);
    assert_eq!(discard("dry_run=true")["events"], 1);
}
