//! What a move from Druid needs: a table file from a supervisor's spec, lookups, and Kafka's OAuth login.

use crate::*;
use baton_testkit::{Kafka, OAuthIssuer};

fn supervisor() -> Value {
    serde_json::from_str(include_str!("supervisor.json")).unwrap()
}

/// The table file, and the notes.
fn convert(spec: &Value) -> (Value, String) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, spec.to_string()).unwrap();
    let output = Command::new(BATON).arg("infer").arg(file.path()).output().unwrap();
    (serde_json::from_slice(&output.stdout).unwrap_or_default(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_supervisors_spec_gives_a_table_that_logs_in_by_oauth_and_has_druids_columns() {
    let (issuer, cluster) = (OAuthIssuer::start("druid", "sesame", "read events"), Cluster::start(BATON, &[]));
    let (kafka, mut spec) = (Kafka::start_with_oauth(), supervisor());
    kafka.create_topic("bids", 1);
    let send = |site: &str, status: u32| {
        let event = json!({
            "ts": 1_700_000_000, "site": {"domain": site}, "geo.country": "de", "email": "Ann@Example.org", "status": status,
            "price": 1.5, "user": 7, "cats": ["a", "b"], "ext": {"k": 1}, "hidden": "x",
        });
        kafka.producer(&[]).send("bids", 0, [event.to_string()]);
    };
    [("a.example", 200), ("a.example", 404), ("a.example", 500), ("test.example", 200)]
        .iter()
        .for_each(|it| send(it.0, it.1));
    let properties = &mut spec["spec"]["ioConfig"]["consumerProperties"];
    properties["bootstrap.servers"] = kafka.secured_address().into();
    properties["sasl.oauthbearer.token.endpoint.url"] = issuer.url().into();
    refused(cluster.command(), &["table", "create", &file(&cluster, "spec.json", spec.to_string())], &["baton infer"]);
    let (mut table, _) = convert(&spec);
    run(cluster.command(), &["table", "create", "-"], &table.to_string()).unwrap();

    let wait_for_events = |count: u64| {
        wait_for("the events", || {
            (rows(cluster.command(), r#"SELECT SUM("count") FROM bids"#) == json!([[count]])).then_some(())
        })
    };
    wait_for_events(2);
    let query = r#"SELECT __time, domain, "geo.country", email, first_cat, "kafka.topic", JSON_VALUE(ext, '$.k'),
        SUM(revenue), SUM(micros), SUM(failed), APPROX_COUNT_DISTINCT(users) FROM bids GROUP BY ALL"#;
    let row = json!(["2023-11-14T22:13:20.000Z", "a.example", "de", "ann*", "a", "bids", "1", 3.0, 3_000_000, 1, 1]);
    assert_eq!(rows(cluster.command(), query), json!([row]));

    // Kafka ends a session when its token expires, so reading on takes a new one.
    let given = issuer.tokens_given();
    wait_for("those tokens to expire", || (issuer.tokens_expired() >= given).then_some(()));
    send("a.example", 200);
    wait_for_events(3);

    (table["name"], table["source"]["credentials"]["sasl.oauthbearer.client.secret"]) =
        ("wrong".into(), "simsim".into());
    run(cluster.command(), &["table", "create", "-"], &table.to_string()).unwrap();
    let status = || cluster.get("/v1/status").1.to_string();
    let status = wait_for("the problem", || Some(status()).filter(|it| it.contains("the OAuth issuer gives no token")));
    assert!(status.contains("401") && !status.contains("simsim"), "{status}");
}

#[test]
fn what_is_not_carried_over_is_named() {
    let (table, notes) = convert(&supervisor());
    let lost = "rollup,queryGranularity,taskCount,tuningConfig,lateMessageRejectionPeriod,missingValue,ssl.truststore.password,\
        the column owner; its function lookup,the column all_ids; the flattenSpec,the filtered metric wins";
    for what in lost.split(',') {
        assert!(notes.lines().any(|note| note.contains("not carried over") && note.contains(what)), "{what}: {notes}");
    }
    assert!(!notes.contains("changeit") && !notes.contains("correct the table file"), "{notes}");
    assert!(!table.to_string().contains("owner"), "{table}");
    let users = json!({"name": "users", "type": "theta", "as": "TO_THETA(\"user\")"});
    assert!(table["columns"].as_array().unwrap().contains(&users) && !notes.contains("thetaSketch"), "{table} {notes}");
    assert!(notes.contains("make status a long if its values are whole"), "{notes}");

    let mut spec = supervisor();
    spec["spec"]["dataSchema"]["transformSpec"]["transforms"][3]["expression"] = "domain + first_cat".into();
    spec["spec"]["dataSchema"]["metricsSpec"][4]["type"] = "hyperUnique".into();
    assert!(convert(&spec).1.contains("not carried over: the hyperUnique sketch of users"));
    assert!(convert(&spec).1.contains("the column owner; its + works on numbers or on text"));
    spec["spec"]["dataSchema"]["transformSpec"]["filter"] =
        json!({"type": "javascript", "dimension": "a", "function": ""});
    assert!(convert(&spec).1.contains("not carried over: transformSpec.filter"));
    spec["spec"]["ioConfig"]["inputFormat"] = json!({"type": "csv"});
    assert!(convert(&spec).1.contains("its inputFormat is csv"));
    assert!(
        convert(&json!({"type": "kinesis", "dataSchema": {}, "ioConfig": {}})).1.contains("only the spec of a Kafka")
    );
}

#[test]
fn an_old_spec_has_its_format_in_a_parser() {
    let parse = json!({"format": "avro", "timestampSpec": {"column": "at"}, "dimensionsSpec": {"dimensions": ["a"]}});
    let decoder = json!({"type": "schema_registry", "url": "http://registry.invalid"});
    let (table, _) = convert(&json!({
        "type": "kafka",
        "dataSchema": {"dataSource": "old-one", "parser": {"type": "avro_stream", "avroBytesDecoder": decoder, "parseSpec": parse}},
        "ioConfig": {"topicPattern": "x|y", "consumerProperties": {"bootstrap.servers": "kafka.invalid:9092"}},
    }));
    let columns = json!([{"name": "__time", "type": "timestamp", "from": "at"}, {"name": "a", "type": "string"}]);
    let source = json!({
        "kafka": "kafka.invalid:9092", "topics": ["x", "y"], "start": "latest", "format": "avro", "registry": "http://registry.invalid",
    });
    assert_eq!(table, json!({"name": "old-one", "columns": columns, "source": source}));
}

#[test]
fn a_mangled_spec_gets_a_table_or_a_reason() {
    fn pointers(value: &Value, at: String) -> Vec<String> {
        let members = value.as_object().into_iter().flatten();
        members.flat_map(|(name, it)| pointers(it, format!("{at}/{name}"))).chain([at.clone()]).collect()
    }
    for pointer in pointers(&supervisor(), String::new()) {
        let mut spec = supervisor();
        *spec.pointer_mut(&pointer).unwrap() = json!([7]);
        let (table, notes) = convert(&spec);
        assert!(table.is_object() || notes.contains("error: "), "{pointer}: {notes}");
    }
}

#[test]
fn a_lookup_reads_the_present_rows_of_a_table_with_a_key() {
    let cluster = cluster(&[]);
    let load = |table, csv| baton(&cluster, &["load", table, &file(&cluster, "a.csv", csv)]);
    for (name, key, value, csv) in
        [("Names", "string", "string", "k,v\nk0,x\nk1,y\n2,two\n"), ("sizes", "long", "long", "k,v\n0,2\n1,10\n")]
    {
        let spec =
            json!({"name": name, "key": ["k"], "columns": [{"name": "v", "type": value}, {"name": "k", "type": key}]});
        run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
        load(name, csv);
    }
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events(0..7))]);
    baton(&cluster, &["sql", "CREATE VIEW named AS SELECT n, LOOKUP(s, 'Names') AS name FROM t"]);
    let by_name = "SELECT LOOKUP(s, 'Names'), COUNT(*) FROM t GROUP BY 1 ORDER BY 1";
    let cases = [
        (by_name, json!([[null, 2], ["x", 3], ["y", 2]])),
        ("SELECT LOOKUP('k1', 'Names'), LOOKUP(NULL, 'Names'), LOOKUP('k9', 'Names', '?')", json!([["y", null, "?"]])),
        (
            "SELECT LOOKUP('1', 'sizes'), LOOKUP('a', 'sizes'), LOOKUP(LOOKUP(0, 'sizes'), 'Names')",
            json!([[10, null, "two"]]),
        ),
        ("SELECT * FROM (SELECT s, n FROM t) WHERE LOOKUP(s, 'Names') = 'y' ORDER BY n", json!([["k1", 1], ["k1", 4]])),
        ("SELECT COUNT(*) FROM t WHERE LOOKUP(s, 'Names') IS NULL OR n = 0", json!([[3]])),
        ("SELECT SUM(LOOKUP(n, 'sizes')), COUNT(*) FILTER (WHERE LOOKUP(s, 'Names') = 'x') FROM t", json!([[12, 3]])),
        ("SELECT LOOKUP(s, 'Names'), SUM(n) FROM t GROUP BY s HAVING LOOKUP(MIN(n), 'sizes') > 5", json!([["y", 5]])),
        ("SELECT n FROM t ORDER BY LOOKUP(s, 'Names') DESC, n LIMIT 3", json!([[1], [4], [0]])),
        (
            "SELECT n, COUNT(*) OVER (PARTITION BY LOOKUP(s, 'Names')) FROM t ORDER BY n LIMIT 2",
            json!([[0, 3], [1, 2]]),
        ),
        (
            "SELECT LOOKUP(s, 'Names'), GROUPING(LOOKUP(s, 'Names')), COUNT(*) FROM t WHERE n < 2 GROUP BY ROLLUP (LOOKUP(s, 'Names')) ORDER BY 1",
            json!([[null, 1, 2], ["x", 0, 1], ["y", 0, 1]]),
        ),
        ("SELECT DISTINCT LOOKUP(s, 'Names', s) FROM t ORDER BY 1", json!([["k2"], ["x"], ["y"]])),
        (
            "SELECT n, LOOKUP(s, 'Names') FROM (SELECT * FROM t ORDER BY n DESC LIMIT 4)",
            json!([[6, "x"], [5, null], [4, "y"], [3, "x"]]),
        ),
        (
            "SELECT DISTINCT ON (LOOKUP(s, 'Names')) LOOKUP(s, 'Names'), n FROM t ORDER BY 1, n DESC",
            json!([[null, 5], ["x", 6], ["y", 4]]),
        ),
        ("SELECT COUNT(*) FROM t WHERE n IN (SELECT LOOKUP(n, 'sizes') FROM t)", json!([[1]])),
        ("SELECT name, LOOKUP(n, 'sizes') FROM named WHERE n = 1", json!([["y", 10]])),
    ];
    let ask = |query| cluster.post("/v1/sql", &json!({"query": query}).to_string()).1;
    let wrong =
        cases.iter().map(|(query, rows)| (query, rows, ask(*query))).filter(|(_, rows, got)| got["rows"] != **rows);
    assert_eq!(
        Vec::from_iter(wrong.map(|(query, _, got)| format!("{query}: {} {}", got["rows"], got["message"]))),
        [""; 0]
    );
    assert!(baton(&cluster, &["sql", &format!("EXPLAIN {by_name}")]).contains("rewrite:"));
    load("Names", "k,v\nk1,x\n");
    assert_eq!(rows(cluster.command(), by_name), json!([[null, 2], ["x", 5]]));

    for (query, why) in [
        ("SELECT LOOKUP(s, 't') FROM t", "a table of two columns"),
        ("SELECT LOOKUP(s, s) FROM t", "a table's name"),
        ("SELECT 1 FROM t a JOIN t b ON LOOKUP(a.s, 'Names') = b.s", "a join's condition"),
    ] {
        refused(cluster.command(), &["sql", query], &[why]);
    }
    refused(
        cluster.command(),
        &["table", "delete", "t", "--yes", "--where", "LOOKUP(s, 'Names') = 'x'"],
        &["only in a query"],
    );
}
