//! Tokens, rights, row filters, TLS, and the pages of other sites.

use crate::*;
use baton_testkit::{Etcd, Kafka, free_port};
use std::{fs, path::Path};
use tempfile::TempDir;

const METHODS: [&str; 5] = ["GET", "POST", "PUT", "PATCH", "DELETE"];
/// The routes that tell nothing of the data, and so ask for no token.
const OPEN: [&str; 6] = ["/status/health", "/", "/console.js", "/vendor.js", "/console.css", "/icon.svg"];
/// Those that any user may call, because they show only what that user has rights on.
const FOR_ANY_USER: [&str; 14] = [
    "POST /v1/sql",
    "POST /v1/export",
    "POST /v1/queries",
    "GET /v1/queries/{id}",
    "GET /v1/queries/{id}/result",
    "POST /druid/v2",
    "POST /druid/v2/",
    "DELETE /druid/v2/{id}",
    "POST /druid/v2/sql",
    "POST /druid/v2/sql/",
    "DELETE /v1/queries/{id}",
    "DELETE /druid/v2/sql/{id}",
    "GET /v1/tables",
    "GET /status",
];

pub fn certs() -> TempDir {
    let dir = TempDir::new().unwrap();
    run(Command::new(BATON), &["certs", dir.path().to_str().unwrap()], "").unwrap();
    dir
}

fn within(dir: &TempDir, name: &str) -> String {
    dir.path().join(name).display().to_string()
}

/// A cluster that asks for tokens, with tables `t` and `u`.
pub struct Guarded {
    pub cluster: Cluster,
    certs: TempDir,
    pub admin: String,
}

impl Guarded {
    pub fn start(certs: TempDir, flags: &[&str]) -> Self {
        let token = within(&certs, "admin.token");
        let cluster = Cluster::start(BATON, &[&["--admin-token-file", &token], flags].concat());
        let this = Self { cluster, certs, admin: fs::read_to_string(token).unwrap().trim().into() };
        let mut spec = table("t");
        spec["summaries"] = json!([{"by": ["s"], "aggregates": ["COUNT(*)"]}, {"aggregates": ["COUNT(*)"]}]);
        for spec in [spec, table("u")] {
            run(this.by(&this.admin), &["table", "create", "-"], &spec.to_string()).unwrap();
        }
        this
    }

    pub fn by(&self, token: &str) -> Command {
        let mut command = self.cluster.command();
        command.env("BATON_TOKEN", token).env("BATON_CA", within(&self.certs, "ca.pem"));
        command
    }

    #[track_caller]
    pub fn rule(&self, words: &[&str]) -> String {
        run(self.by(&self.admin), words, "").unwrap().trim().into()
    }

    pub fn user(&self, name: &str, grant: &[&str]) -> String {
        let token = self.rule(&["user", "create", name]);
        self.rule(&[&["user", "grant", name], grant].concat());
        token
    }
}

#[test]
fn long_queries_and_their_results_follow_rights_and_row_filters() {
    let it = Guarded::start(certs(), &[]);
    it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..9))]);
    let (tenant, other) = (it.user("tenant", &["t", "read", "--where", "s = 'k1'"]), it.user("other", &["u", "read"]));
    let out = within(&it.certs, "out.csv");
    run(it.by(&tenant), &["export", "SELECT n FROM t WHERE n < 3", &out], "").unwrap();
    assert_eq!(fs::read_to_string(&out).unwrap(), "n\n1\n");
    refused(it.by(&other), &["export", "SELECT n FROM t", &out], &["was not written"]);

    let call = |token: &str, method: &str, path: &str, body: &str| {
        let (status, reply) =
            it.cluster.request(method, path, &[("Authorization", &format!("Bearer {token}"))], body.as_bytes());
        (status, serde_json::from_str::<Value>(&reply).unwrap())
    };
    let started = call(&tenant, "POST", "/v1/queries", r#"{"query": "SELECT COUNT(*) FROM t"}"#).1;
    let query = format!("/v1/queries/{}", started["id"].as_str().unwrap());
    let result = format!("{query}/result");
    wait_for("the query", || (call(&tenant, "GET", &query, "").1["state"] == "done").then_some(()));
    for (method, path) in [("GET", &query), ("GET", &result), ("DELETE", &query)] {
        assert_eq!(call(&other, method, path, "").0, 404);
    }
    for token in [&tenant, &it.admin] {
        assert_eq!(call(token, "GET", &result, "").1["rows"], json!([[3]]));
    }
    it.rule(&["user", "grant", "tenant", "t", "read", "--where", "s = 'k2'"]);
    assert_eq!(call(&tenant, "GET", &result, "").0, 403);
}

#[test]
fn every_route_refuses_whoever_lacks_the_right() {
    let it = Guarded::start(certs(), &[]);
    let (other, reader) = (it.user("other", &["u", "admin"]), it.user("reader", &["t", "read"]));
    let (writer, forged) = (it.user("writer", &["t", "write"]), format!("reader.{}", "0".repeat(64)));
    let looks = ["GET /v1/tables/{table}", "GET /v1/tables/{table}/offsets"];
    for (path, method) in baton_api::http::paths().into_iter().flat_map(|path| METHODS.map(|method| (path, method))) {
        let (route, target) = (format!("{method} {path}"), path.replace("{table}", "t").replace(['{', '}'], ""));
        let status = |token: Option<&str>| {
            let bearer = token.map(|token| format!("Bearer {token}"));
            let headers: Vec<_> = bearer.iter().map(|bearer| ("Authorization", bearer.as_str())).collect();
            it.cluster.request(method, &target, &headers, b"").0
        };
        if OPEN.contains(&path) {
            continue;
        }
        assert_eq!([None, Some(""), Some(&forged), Some(&it.admin[..40])].map(status), [401; 4], "{route}");
        if status(Some(&other)) == 405 {
            continue;
        }
        let (for_all, looks) = (FOR_ANY_USER.contains(&route.as_str()), looks.contains(&route.as_str()));
        let writes = ["/events", "/loads"].iter().any(|part| path.contains(part));
        let allowed = [&other, &reader, &writer].map(|token| status(Some(token)) != 403);
        assert_eq!(allowed, [for_all, for_all || looks, for_all || looks || writes], "{route}");
    }
    let rows = file(&it.cluster, "a.ndjson", events(0..9));
    run(it.by(&writer), &["load", "t", &rows], "").unwrap();
    refused(it.by(&writer), &["load", "t", &rows, "--replace", "0/1000"], &["no admin right"]);
    refused(it.by(&writer), &["sql", "SELECT * FROM t"], &["t"]);
    let update_source = |token: &str, source: Value| {
        let (mut spec, authorization) = (table("u"), format!("Bearer {token}"));
        spec["source"] = source;
        it.cluster.request("PUT", "/v1/tables/u", &[("Authorization", &authorization)], spec.to_string().as_bytes()).0
    };
    assert_eq!(update_source(&other, json!({"kafka": "127.0.0.1:1"})), 403);
    assert_eq!(update_source(&it.admin, json!({"kafka": "127.0.0.1:1", "topics": ["u", "v"]})), 200);
    assert_eq!(update_source(&other, json!({"kafka": "127.0.0.1:1", "topics": ["u", "payroll"]})), 403);
    assert_eq!(update_source(&other, json!({"kafka": "127.0.0.1:1", "topics": ["u"]})), 200);
}

#[test]
fn a_row_filter_holds_through_caches_summaries_and_system_tables_until_the_user_is_dropped() {
    let it = Guarded::start(certs(), &["--summary-rows", "100", "--log-level", "baton=debug"]);
    it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..3_000))]);
    run(it.by(&it.admin), &["produce", "t"], "not an event").unwrap();
    let tenant = it.user("tenant", &["t", "read", "--where", "s = 'k1'"]);
    let (all, own) = (|sql: &str| rows(it.by(&it.admin), sql), |sql: &str| rows(it.by(&tenant), sql));
    wait_for("a summary", || {
        (all("SELECT COUNT(summary_rows) > 0 FROM sys.segments") == json!([[true]])).then_some(())
    });
    wait_for("a reject", || (all("SELECT COUNT(*) FROM sys.rejected") == json!([[1]])).then_some(()));
    // Only the broker's log tells that the tenant's own count came from a summary.
    assert_eq!(own("SELECT COUNT(*) AS uncached FROM t"), json!([[1_000]]));
    let rows_read: u64 = wait_for("the query in the log", || {
        let log = std::fs::read_to_string(it.cluster.dir().join("logs/broker-0.log")).unwrap();
        let line = log.lines().find(|line| line.contains("AS uncached"))?;
        line.split_once("rows_read=")?.1.split_once(' ')?.0.parse().ok()
    });
    assert!((1..1_000).contains(&rows_read), "{rows_read}");
    for sql in ["SELECT COUNT(*) FROM t", "SELECT COUNT(*) FROM t WHERE s = 'k0' OR n >= 0"].repeat(3) {
        assert_eq!([all(sql), own(sql)], [json!([[3_000]]), json!([[1_000]])]);
    }
    // This is the very scan that the tenant's count becomes. The tenant is not told how it is answered.
    assert!(all("EXPLAIN SELECT COUNT(*) FROM t WHERE s = 'k1'").to_string().contains("summary by (s)"));
    assert!(!own("EXPLAIN SELECT COUNT(*) FROM t").to_string().contains("summary by"));
    // No error tells of a hidden row either: 3 is not the tenant's.
    assert_eq!(own("SELECT COUNT(*) FROM t WHERE 1 / (n - 3) = 9"), json!([[0]]));

    assert_eq!(all("SELECT COUNT(*) FROM u"), json!([[0]]));
    refused(it.by(&tenant), &["sql", "SELECT COUNT(*) FROM u"], &["u"]);
    refused(it.by(&tenant), &["sql", "SELECT * FROM sys.nodes"], &["only an admin"]);
    assert_eq!(own("SELECT TABLE_NAME FROM INFORMATION_SCHEMA.TABLES WHERE TABLE_SCHEMA = 'druid'"), json!([["t"]]));
    assert_eq!(own("SELECT DISTINCT user_name FROM sys.queries"), json!([["tenant"]]));
    for table in ["rejected", "segments", "partitions"] {
        assert_eq!(own(&format!("SELECT COUNT(*) FROM sys.{table}")), json!([[0]]));
    }
    assert!(it.rule(&["user", "list"]).contains("s = 'k1'"));
    refused(it.by(&it.admin), &["user", "grant", "tenant", "t", "write", "--where", "n = 1"], &["read alone"]);

    let basic = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, format!("tenant:{tenant}"));
    let druid = || {
        it.cluster.request(
            "POST",
            "/druid/v2/sql",
            &[("Authorization", &format!("Basic {basic}"))],
            br#"{"query": "SELECT COUNT(*) AS n FROM t"}"#,
        )
    };
    assert_eq!(druid(), (200, "[{\"n\":1000}]\n".into()));
    let native = |table: &str| {
        let query =
            json!({"queryType": "timeseries", "dataSource": table, "aggregations": [{"type": "count", "name": "n"}]});
        it.cluster.request(
            "POST",
            "/druid/v2",
            &[("Authorization", &format!("Basic {basic}"))],
            query.to_string().as_bytes(),
        )
    };
    assert!(native("t").1.contains(r#"{"n":1000}"#) && native("u").0 == 400);
    let renewed = it.rule(&["user", "token", "tenant"]);
    assert_eq!(druid().0, 401);
    assert_eq!(rows(it.by(&renewed), "SELECT COUNT(*) FROM t"), json!([[1_000]]));
    it.rule(&["user", "drop", "tenant"]);
    refused(it.by(&renewed), &["sql", "SELECT 1"], &["token"]);
    assert_nowhere(it.cluster.dir(), &[&tenant, &renewed, &it.admin]);
}

#[test]
fn rights_do_not_widen_when_a_table_is_made_again_or_a_grant_is_revoked() {
    let it = Guarded::start(certs(), &[]);
    let load = || it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..30))]);
    let narrow = || it.rule(&["user", "grant", "tenant", "t", "read", "--where", "s = 'k1'"]);
    let (tenant, count) = (it.user("tenant", &["*", "admin"]), "SELECT COUNT(*) FROM t");
    let is_shut_out = || {
        refused(it.by(&tenant), &["sql", count], &["no table t"]);
        refused(it.by(&tenant), &["user", "list"], &["only an admin"]);
        assert_eq!(rows(it.by(&tenant), "SELECT COUNT(*) FROM u"), json!([[0]]));
    };
    narrow();
    it.rule(&["table", "drop", "t", "--yes"]);
    run(it.by(&it.admin), &["table", "create", "-"], &table("t").to_string()).unwrap();
    load();
    is_shut_out();

    narrow();
    assert_eq!(rows(it.by(&tenant), count), json!([[10]]));
    it.rule(&["user", "revoke", "tenant", "t"]);
    is_shut_out();
    assert!(it.rule(&["user", "list"]).contains("none"));
    it.rule(&["user", "revoke", "tenant", "t", "--inherit"]);
    assert_eq!(rows(it.by(&tenant), count), json!([[30]]));

    it.rule(&["user", "drop", "tenant"]);
    let namesake = it.user("tenant", &["u", "read"]);
    assert_eq!(rows(it.by(&namesake), "SELECT COUNT(*) FROM sys.queries WHERE state <> 'running'"), json!([[0]]));
}

#[test]
fn replies_tell_nothing_of_hidden_rows_or_tables() {
    let it = Guarded::start(certs(), &[]);
    it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..300))]);
    let tenant = it.user("tenant", &["t", "read", "--where", "n % 3 = 1"]);
    let ask = |sql: &str| {
        let answer = run(it.by(&tenant), &["sql", "--format", "json", sql], "").unwrap();
        serde_json::from_str::<Value>(&answer).unwrap()
    };
    // Only hidden rows have k0, and no row has k7.
    for mode in ["", "EXPLAIN", "EXPLAIN ANALYZE"] {
        let [hidden, absent] = ["k0", "k7"].map(|value| {
            let answer = ask(&format!("{mode} SELECT COUNT(*) FROM t WHERE s = '{value}'"));
            json!([answer["rows"], answer["stats"]]).to_string().replace(value, "?")
        });
        assert_eq!(hidden, absent);
    }
    // A level would tell how many rows there are, and a bound how large their values get.
    let estimate = |token| {
        let words = ["sql", "--format", "json", "--estimate", "--estimate-rows", "9", "SELECT SUM(n) FROM t"];
        serde_json::from_str::<Value>(&run(it.by(token), &words, "").unwrap()).unwrap()["exact"].take()
    };
    assert_eq!([&tenant, &it.admin].map(|token| estimate(token)), [true, false]);
    assert_eq!(ask("SELECT COUNT(*) FROM sys.queries WHERE rows_read > 0")["rows"], json!([[0]]));
    assert_eq!(ask("WITH u AS (SELECT 1) SELECT * FROM u")["as_of"]["offsets"], json!({}));
    // Offsets count everybody's events. A query names the table even if it scans nothing.
    for sql in ["SELECT COUNT(*) FROM t", "SELECT * FROM t LIMIT 0", "EXPLAIN SELECT * FROM t"] {
        assert_eq!(ask(sql)["as_of"]["offsets"], json!({}), "{sql}");
    }
    let kept = run(it.by(&tenant), &["sql", "--format", "json", "--async", "SELECT COUNT(*) FROM t"], "").unwrap();
    assert_eq!(kept.parse::<Value>().unwrap()["as_of"]["offsets"], json!({}));
    let bearer = format!("Bearer {tenant}");
    assert_eq!(it.cluster.request("GET", "/v1/tables/t/offsets", &[("Authorization", &bearer)], b"").0, 403);

    let reader = it.user("reader", &["u", "read"]);
    it.rule(&["load", "u", &file(&it.cluster, "a.ndjson", events(0..3))]);
    assert_eq!(rows(it.by(&reader), "SELECT DISTINCT table_name FROM sys.segments"), json!([["u"]]));

    // The log shows a user its own scans only, and nothing of a table whose rows are filtered for it.
    rows(it.by(&reader), "SELECT SUM(n) FROM u WHERE s = 'mine'");
    rows(it.by(&it.admin), "SELECT SUM(n) FROM u WHERE s = 'another'");
    let logged = "SELECT user_name, conditions FROM sys.query_log WHERE conditions LIKE 's IN%' ORDER BY 2";
    assert_eq!(rows(it.by(&reader), logged), json!([["reader", "s IN ('mine')"]]));
    assert_eq!(rows(it.by(&it.admin), logged), json!([[null, "s IN ('another')"], ["reader", "s IN ('mine')"]]));
    for table in ["query_log", "tuning"] {
        assert_eq!(ask(&format!("SELECT COUNT(*) FROM sys.{table}"))["rows"], json!([[0]]));
    }

    let monitor = it.user("monitor", &["*", "read"]);
    let scrape =
        |token: &str| it.cluster.request("GET", "/metrics", &[("Authorization", &format!("Bearer {token}"))], b"").0;
    assert_eq!(["", &tenant, &reader, &monitor, &it.admin].map(scrape), [401, 403, 403, 200, 200]);
}

#[test]
fn under_a_row_filter_all_of_a_window_is_missing_and_a_partial_answer_leaves_it_out() {
    let mut it = Guarded::start(certs(), &["--no-restart"]);
    it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..300))]);
    it.rule(&["load", "u", &file(&it.cluster, "a.ndjson", r#"{"__time": "9999-12-31T23:59:59.999Z", "n": 1}"#)]);
    let tenant = it.user("tenant", &["t", "read", "--where", "n % 3 = 1"]);
    it.rule(&["user", "grant", "tenant", "u", "read", "--where", "n % 3 = 1"]);
    ["server-0", "server-1"].into_iter().for_each(|server| it.cluster.signal(server, libc::SIGKILL));
    let ask = |from: &str, allow_partial: bool| {
        let body = json!({"query": format!("SELECT COUNT(n) FROM {from}"), "allow_partial": allow_partial});
        let bearer = format!("Bearer {tenant}");
        let (status, reply) =
            it.cluster.request("POST", "/v1/sql", &[("Authorization", &bearer)], body.to_string().as_bytes());
        let reply: Value = serde_json::from_str(&reply).unwrap();
        let gaps = reply["missing"].as_array().unwrap().iter();
        (status, gaps.map(|gap| json!([gap["from"], gap["to"]])).collect::<Value>(), reply["rows"].clone())
    };
    for (from, gaps) in [
        (
            "t WHERE __time >= '1960-01-01' AND __time < '1980-01-01'",
            ["1960-01-01T00:00:00.000Z", "1980-01-01T00:00:00.000Z"],
        ),
        ("t", ["0001-01-01T00:00:00.000Z", "9999-12-31T23:59:59.999Z"]),
        ("u", ["0001-01-01T00:00:00.000Z", "+10000-01-01T00:00:00.000Z"]),
    ] {
        assert_eq!(ask(from, false), (503, json!([gaps]), Value::Null));
        assert_eq!(ask(from, true), (200, json!([gaps]), json!([[0]])));
    }
}

#[test]
fn postgres_clients_need_tls_and_a_token_and_get_only_their_rows() {
    let (certs, port) = (certs(), free_port().to_string());
    let dir = within(&certs, "");
    let it = Guarded::start(certs, &["--tls", &dir, "--pg-port", &port]);
    it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..30))]);
    let tenant = it.user("tenant", &["t", "read", "--where", "s = 'k1'"]);
    let psql = |login: String, sql: &str| {
        let target = format!("host=127.0.0.1 port={port} sslmode=verify-ca sslrootcert={dir}/ca.pem {login}");
        let output = Command::new("psql").args([&target, "-wXAtc", sql]).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let (own, count) = (format!("user=tenant password={tenant}"), "SELECT COUNT(*) FROM t");
    assert_eq!(psql(format!("user=admin password={}", it.admin), count), "30\n");
    assert_eq!([count, "\\dt"].map(|sql| psql(own.clone(), sql)), ["10\n", "druid|t|table|baton\n"]);
    assert!(psql(own.clone(), "SELECT * FROM u").contains("no table u"));
    let listed = "SELECT DISTINCT table_name, to_regclass('u'), current_user FROM information_schema.columns \
                  WHERE table_schema = 'druid' ORDER BY 1";
    assert_eq!(psql(own.clone(), listed), "t||tenant\n");
    assert_eq!(psql(format!("user=admin password={}", it.admin), listed), "t|u|admin\nu|u|admin\n");
    assert_eq!(psql(own.clone(), "COPY t (s) TO STDOUT"), "k1\n".repeat(10));
    assert!(psql(format!("{own} sslmode=disable"), count).contains("needs TLS"));
    assert!(psql(format!("user=admin password={tenant}"), count).contains("FATAL"));
}

#[test]
fn a_cursor_ends_when_its_users_rights_change() {
    let port = free_port().to_string();
    let it = Guarded::start(certs(), &["--pg-port", &port]);
    it.rule(&["load", "t", &file(&it.cluster, "a.ndjson", events(0..30))]);
    let target = format!("host=127.0.0.1 port={port} user=reader password={}", it.user("reader", &["t", "read"]));
    let narrow = format!("\\! {BATON} user grant reader t read --where false >&2");
    let statements = ["DECLARE c CURSOR WITH HOLD FOR SELECT 7 FROM t", "FETCH c", &narrow, "FETCH c", "MOVE ALL c"];
    let mut psql = Command::new("psql");
    psql.envs([("BATON_URL", it.cluster.url()), ("BATON_TOKEN", &it.admin)]).args([&target, "-wXAtq"]);
    let output = psql.args(statements.iter().flat_map(|statement| ["-c", statement])).output().unwrap();
    let [rows, errors] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert_eq!((&*rows, errors.matches("your rights have changed").count()), ("7\n", 2), "{errors}");
}

#[test]
fn a_replaced_token_fetches_the_new_one_only_with_a_key_that_cannot_be_guessed() {
    let it = Guarded::start(certs(), &[]);
    let old = format!("Bearer {}", it.user("boss@home", &["*", "admin"]));
    let replace = |key| {
        let headers = [("Authorization", old.as_str()), ("Idempotency-Key", key)];
        it.cluster.request("POST", "/v1/users/boss%40home/token", &headers, b"")
    };
    assert_eq!(replace("rotate-1").0, 400);
    let first = replace("6f1c0a52-93be-4d07");
    assert_eq!((first.0, &first), (200, &replace("6f1c0a52-93be-4d07")));
    assert_eq!(replace("6f1c0a52-93be-4d08").0, 401);
}

#[test]
fn one_users_stalled_appends_do_not_hold_up_anothers() {
    let it = Guarded::start(certs(), &["--upload-memory", "64MiB"]);
    let writer = it.user("writer", &["u", "write"]);
    // Each of these could hold all the memory for 20 s, so together they would outlast any client.
    let stall = |_| {
        let mut link = std::net::TcpStream::connect(&it.cluster.url()["http://".len()..]).unwrap();
        let headers = format!("Authorization: Bearer {writer}\r\nContent-Length: 30000000");
        write!(link, "POST /v1/tables/u/events HTTP/1.1\r\n{headers}\r\n\r\n{{").unwrap();
        link
    };
    let _stalled: Vec<_> = (0..30).map(stall).collect();
    for _ in 0..5 {
        run(it.by(&it.admin), &["produce", "t"], &events(0..1)).unwrap();
    }
}

#[test]
fn a_short_append_waits_for_no_stalled_ones_of_any_users() {
    let it = Guarded::start(certs(), &["--upload-memory", "64MiB"]);
    let writers = ["ann", "bob", "cy"].map(|name| it.user(name, &["u", "write"]));
    // Each has sent enough to be given memory, and holds that for 20 s.
    let stall = |writer: &String| {
        let mut link = std::net::TcpStream::connect(&it.cluster.url()["http://".len()..]).unwrap();
        let headers = format!("Authorization: Bearer {writer}\r\nContent-Length: 30000000");
        write!(link, "POST /v1/tables/u/events HTTP/1.1\r\n{headers}\r\n\r\n{}", " ".repeat(5_000)).unwrap();
        link
    };
    let _stalled: Vec<_> = writers.iter().cycle().take(30).map(stall).collect();
    for writer in writers.iter().cycle().take(6) {
        run(it.by(writer), &["produce", "u"], &events(0..1)).unwrap();
    }
}

fn assert_nowhere(path: &Path, secrets: &[&str]) {
    fs::read_dir(path).into_iter().flatten().flatten().for_each(|entry| assert_nowhere(&entry.path(), secrets));
    let bytes = fs::read(path).unwrap_or_default();
    assert!(!secrets.iter().any(|it| String::from_utf8_lossy(&bytes).contains(it)), "{path:?} has a secret");
}

#[test]
fn with_tls_everywhere_events_flow_and_strangers_stay_out() {
    let (ours, theirs) = (certs(), certs());
    let (kafka, etcd) = (Kafka::start_secured(ours.path(), "baton", "sesame-street"), Etcd::start_secured(ours.path()));
    let properties = format!(
        "security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\nsasl.username=baton\nsasl.password=sesame-street\n\
         ssl.ca.location={}",
        within(&ours, "ca.pem")
    );
    let (dir, path, members) = (within(&ours, ""), within(&ours, "kafka"), etcd.secured_endpoints().join(","));
    fs::write(&path, properties).unwrap();
    let it =
        Guarded::start(ours, &["--tls", &dir, "--kafka-properties", &path, "--etcd", &members, "--etcd-tls", &dir]);
    assert!(it.cluster.url().starts_with("https://"));

    kafka.create_topic("k", 1);
    kafka.producer(&[]).send("k", 0, events(0..5_000).lines());
    let mut spec = table("k");
    spec["source"] = json!({"kafka": kafka.secured_address()});
    run(it.by(&it.admin), &["table", "create", "-"], &spec.to_string()).unwrap();
    // More than one TLS record, and more than the sockets' buffers, in both directions.
    run(it.by(&it.admin), &["produce", "t"], &events(0..200_000)).unwrap();
    wait_for_count(|| it.by(&it.admin), 200_000);
    wait_for("Kafka's events", || (rows(it.by(&it.admin), "SELECT COUNT(*) FROM k") == json!([[5_000]])).then_some(()));
    assert_eq!(rows(it.by(&it.admin), "SELECT n, s FROM t").as_array().unwrap().len(), 200_000);

    refused(it.by(&it.admin), &["status", "--ca", &within(&theirs, "ca.pem")], &["cannot trust", "--ca"]);
    let (stranger, scratch) = (within(&theirs, ""), within(&theirs, "cluster"));
    refused(Command::new(BATON), &["up", "--dir", &scratch, "--etcd", &members, "--etcd-tls", &stranger], &["etcd"]);
    // It trusts the cluster's authority, so only the cluster can be the one to refuse.
    fs::copy(within(&it.certs, "ca.pem"), within(&theirs, "ca.pem")).unwrap();
    let coordinator = it.cluster.node("coordinator-0");
    for (flags, told) in [(&["--tls", &stranger][..], "TLS: invalid peer certificate"), (&[], "only one of the two")] {
        let [listen, http] = [0; 2].map(|_| format!("127.0.0.1:{}", free_port()));
        let mut node = Command::new(BATON);
        node.args(["node", "log", "--name", "stranger", "--dir", &scratch, "--listen", &listen, "--http", &http]);
        node.args(["--coordinators", coordinator["address"].as_str().unwrap()]).args(flags);
        let log = || fs::read_to_string(coordinator["log"].as_str().unwrap()).unwrap();
        baton_testkit::Process::start(node, &theirs.path().join("log")).wait_until(|| log().contains(told));
    }
    assert!(!it.rule(&["status"]).contains("stranger"));
    assert_nowhere(it.cluster.dir(), &["sesame-street"]);
}

#[test]
fn renewed_certificates_keep_their_hosts_and_an_old_authority_is_announced_and_renewed() {
    let certs = TempDir::new().unwrap();
    let dir = within(&certs, "");
    let mut long_ago = Command::new("faketime");
    long_ago.args(["-f", &format!("-{}d", 20 * 365 - 10), BATON]);
    run(long_ago, &["certs", &dir, "--hosts", "baton.example,10.0.0.7"], "").unwrap();
    let old_authority = fs::read(within(&certs, "ca.pem")).unwrap();
    run(Command::new(BATON), &["certs", &dir], "").unwrap();
    let verify = ["verify", "-CAfile", &within(&certs, "ca.pem"), "-verify_hostname", "baton.example", "-verify_ip"];
    let node = within(&certs, "node.pem");
    run(Command::new("openssl"), &[&verify[..], &["10.0.0.7", &node]].concat(), "").unwrap();
    let ten_years = ["x509", "-in", &within(&certs, "ca.pem"), "-checkend", "315360000"];
    run(Command::new("openssl"), &ten_years, "").unwrap();

    fs::write(within(&certs, "ca.pem"), old_authority).unwrap();
    let it = Guarded::start(certs, &["--tls", &dir]);
    assert!(it.rule(&["status"]).contains("ca.pem expires at"));
}

#[test]
fn a_broker_with_another_authoritys_certificate_is_not_ready() {
    let (ours, theirs, mixed) = (certs(), certs(), certs());
    fs::copy(within(&ours, "ca.pem"), within(&mixed, "ca.pem")).unwrap();
    let dir = within(&ours, "");
    let it = Guarded::start(ours, &["--tls", &dir]);
    let (coordinator, deep) = (it.cluster.node("coordinator-0"), it.cluster.dir().join("deep"));
    for (certs, expected) in [(&it.certs, "200"), (&theirs, "503"), (&mixed, "503")] {
        let [listen, http] = [0; 2].map(|_| format!("127.0.0.1:{}", free_port()));
        let mut node = Command::new(BATON);
        node.args(["node", "broker", "--dir", &within(certs, "node"), "--listen", &listen, "--http", &http]);
        node.args(["--coordinators", coordinator["address"].as_str().unwrap(), "--tls", &within(certs, "")]);
        node.args(["--pg-port", "0", "--threads", "2", "--deep-storage"]).arg(&deep);
        let mut node = baton_testkit::Process::start(node, &certs.path().join("log"));
        let status_of = |path: &str| {
            let ask = ["-sk", "-o", "/dev/null", "-w", "%{http_code}", &format!("https://{http}{path}")];
            run(Command::new("curl"), &ask, "").unwrap_or_default()
        };
        node.wait_until(|| status_of("/health") == "200");
        // By then it has read the catalog, which needs no other node.
        std::thread::sleep(std::time::Duration::from_secs(1));
        node.wait_until(|| status_of("/ready") == expected);
    }
}

#[test]
fn an_open_cluster_stays_on_loopback_and_away_from_other_sites() {
    check_open_cluster(&[], 403);
    check_open_cluster(&["--allow-unauthenticated-network", "--host-names", "baton.example,other.example"], 200);
}

fn check_open_cluster(flags: &[&str], status_by_name: u16) {
    let cluster = cluster(flags);
    let status = |headers: &[(&str, &str)]| cluster.request("POST", "/v1/sql", headers, br#"{"query": "SELECT 1"}"#).0;
    assert_eq!(status(&[("Host", "other.example:8888"), ("Origin", "http://other.example:8888")]), status_by_name);
    assert_eq!(status(&[("Origin", cluster.url())]), 200);
    assert_eq!(status(&[("Host", "localhost:1"), ("Origin", "http://localhost:1")]), 200);
    assert_eq!(status(&[("Origin", "https://evil.example")]), 403);
    assert_eq!(status(&[("Origin", "null")]), 403);
    assert_eq!(status(&[("Host", "evil.example:8888"), ("Origin", "http://evil.example:8888")]), 403);

    let dir = cluster.dir().join("other").display().to_string();
    let node =
        |role, flag| ["node", role, "--dir", &dir, "--coordinators", "a:1", "--advertise", "b:1", flag, "0.0.0.0:1"];
    refused(Command::new(BATON), &node("broker", "--http"), &["--admin-token-file", "--allow-unauthenticated-network"]);
    refused(Command::new(BATON), &node("server", "--listen"), &["--tls"]);
}
