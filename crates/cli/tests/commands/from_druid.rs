//! What a move from Druid needs: a table file from a supervisor's spec, and Kafka's OAuth login.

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
        the column owner; its function lookup,the column all_ids; the flattenSpec,the filtered metric wins,thetaSketch";
    for what in lost.split(',') {
        assert!(notes.lines().any(|note| note.contains("not carried over") && note.contains(what)), "{what}: {notes}");
    }
    assert!(!notes.contains("changeit") && !notes.contains("correct the table file"), "{notes}");
    assert!(!table.to_string().contains("owner"), "{table}");

    let mut spec = supervisor();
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
