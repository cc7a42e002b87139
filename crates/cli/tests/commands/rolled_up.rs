//! docs/guides/from-druid.md from its start to its end, with sketches. Apache's Java library has given the history and the answers.

use crate::*;
use baton_testkit::Kafka;
use baton_types::{
    Format, TableSpec,
    time::{DAY, HOUR, MINUTE},
};

const HISTORY: &str = include_str!("../../../../testing/datasketches/history.ndjson");
const ANSWERS: &str = include_str!("../../../../testing/datasketches/answers.json");
const REACH: &str =
    "SELECT THETA_SKETCH_ESTIMATE(a), THETA_SKETCH_ESTIMATE(b), THETA_SKETCH_ESTIMATE(THETA_SKETCH_UNION(a, b)),
    THETA_SKETCH_ESTIMATE(THETA_SKETCH_INTERSECT(a, b)), THETA_SKETCH_ESTIMATE(THETA_SKETCH_NOT(a, b)), devices FROM (
    SELECT DS_THETA(users) FILTER (WHERE advertiser = 'a') AS a, DS_THETA(users) FILTER (WHERE advertiser = 'b') AS b,
    HLL_SKETCH_ESTIMATE(DS_HLL(devices)) AS devices FROM reach)";

fn supervisor(kafka: &Kafka) -> Value {
    let metrics = json!([
        {"type": "count", "name": "count"},
        {"type": "thetaSketch", "name": "users", "fieldName": "user"},
        {"type": "HLLSketchBuild", "name": "devices", "fieldName": "device"},
    ]);
    json!({"type": "kafka", "spec": {
        "dataSchema": {
            "dataSource": "reach", "timestampSpec": {"column": "ts", "format": "millis"},
            "dimensionsSpec": {"dimensions": ["advertiser"]}, "metricsSpec": metrics,
            "granularitySpec": {"queryGranularity": "thirty_minute", "rollup": true},
        },
        "ioConfig": {
            "topic": "reach", "inputFormat": {"type": "json"}, "useEarliestOffset": true,
            "consumerProperties": {"bootstrap.servers": kafka.address()},
        },
    }})
}

fn assert_reach_as_in_java(cluster: &Cluster) {
    let answers: Value = serde_json::from_str(ANSWERS).unwrap();
    let ours = rows(cluster.command(), REACH);
    for (place, name) in ["a", "b", "either", "both", "only_a", "devices"].into_iter().enumerate() {
        assert!((ours[0][place].as_f64().unwrap() - answers[name].as_f64().unwrap()).abs() < 1e-6, "{name} of {ours}");
    }
    let whole = |name: &str| answers[name].as_f64().unwrap() as i64;
    let top = "SELECT advertiser, APPROX_COUNT_DISTINCT_DS_THETA(users) FROM reach GROUP BY 1 ORDER BY 2 DESC LIMIT 5";
    assert_eq!(rows(cluster.command(), top), json!([["a", whole("a")], ["b", whole("b")]]));

    let of = |name: &str| {
        let filter = json!({"type": "selector", "dimension": "advertiser", "value": name});
        json!({"type": "filtered", "filter": filter, "aggregator": {"type": "thetaSketch", "name": name, "fieldName": "users"}})
    };
    let fields = ["a", "b"].map(|name| json!({"type": "fieldAccess", "fieldName": name}));
    let both = json!({"type": "thetaSketchSetOp", "func": "INTERSECT", "fields": fields});
    let native = json!({
        "queryType": "timeseries", "dataSource": "reach", "granularity": "all", "intervals": ["2000-01-01/2200-01-01"],
        "aggregations": [of("a"), of("b")], "postAggregations": [{"type": "thetaSketchEstimate", "name": "both", "field": both}],
    });
    let reply = cluster.post("/druid/v2", &native.to_string()).1;
    assert_eq!(reply[0]["result"]["both"].as_f64().map(|it| it as i64), Some(whole("both")), "{reply}");
}

#[test]
fn druids_history_and_live_events_give_one_reach_before_and_after_they_are_rolled_up() {
    let (cluster, kafka) = (
        Cluster::start(
            BATON,
            &["--expiry-undo", "1s", "--seal-lag", "1s", "--seal-rows", "1", "--rollback-window", "1s"],
        ),
        Kafka::start(),
    );
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let (old, handover) = (now / DAY * DAY - 20 * DAY, now / DAY * DAY - 10 * DAY);
    kafka.create_topic("reach", 1);
    let event = |advertiser: &str, i: i64| {
        let user = if i % 3 == 0 { format!("é😀-{i}") } else { format!("user-{i}") };
        json!({"ts": handover + i % 60 * MINUTE + 7, "advertiser": advertiser, "user": user, "device": i * 7919 - 1000})
            .to_string()
    };
    kafka.producer(&[]).send(
        "reach",
        0,
        (100..40_000).map(|i| event("a", i)).chain((30_000..60_000).map(|i| event("b", i))),
    );

    let converted = baton(&cluster, &["infer", &file(&cluster, "supervisor.json", supervisor(&kafka).to_string())]);
    let mut table: Value = serde_json::from_str(&converted).unwrap();
    run(cluster.command(), &["table", "create", "-"], &converted).unwrap();
    let count = || rows(cluster.command(), r#"SELECT SUM("count") FROM reach"#);
    wait_for("the events", || (count() == json!([[69_900]])).then_some(()));

    let history = HISTORY.replace('{', &format!("{{\"__time\":\"{}\",", time((old + HOUR) as u64)));
    let interval = format!("{}/{}", time(old as u64), time(handover as u64));
    let load = |name: &str, text: &str| {
        let path = file(&cluster, name, text);
        run(cluster.command(), &["load", "reach", &path, "--holds", "rows", "--replace", &interval, "--yes"], "")
    };
    let (_, refusal) = load("damaged.ndjson", &history.replacen("AgMDAA", "AgMEAA", 1)).unwrap_err();
    assert!(refusal.contains("users") && refusal.contains("not a sound theta sketch"), "{refusal}");
    load("history.ndjson", &history).unwrap();
    assert_eq!(count(), json!([[73_150]]));
    assert_reach_as_in_java(&cluster);

    table["summaries"] =
        json!([{"by": ["advertiser"], "aggregates": ["SUM(\"count\")", "DS_THETA(users)", "DS_HLL(devices)"]}]);
    table["keep"] = json!({"raw": "2d", "grain": "30m"});
    run(cluster.command(), &["table", "update", "-", "--yes"], &table.to_string()).unwrap();
    wait_for("the roll-up", || (cluster.get("/v1/status").1["tables"][0]["rows"] == 0).then_some(()));
    refused(cluster.command(), &["sql", "SELECT users FROM reach"], &["only summaries are left"]);
    assert_reach_as_in_java(&cluster);

    // The window cuts both half hours, and only the second starts in it.
    let [from, to] = [10, 40].map(|minutes| time((handover + minutes * MINUTE) as u64));
    let query = format!(r#"SELECT SUM("count") FROM reach WHERE __time >= '{from}' AND __time < '{to}'"#);
    let reply = cluster.post("/v1/sql", &json!({"query": query}).to_string()).1;
    let in_second = (100..40_000).chain(30_000..60_000).filter(|i| i % 60 >= 30).count();
    assert_eq!(reply["rows"], json!([[in_second]]), "{reply}");
    assert_eq!(reply["rolled_up"], json!([{"table": "reach", "from": from, "to": to, "grain": "30m"}]));
}

#[test]
fn sketches_and_grains_wait_for_the_end_of_an_upgrade() {
    let changes = [
        ("columns", json!([{"name": "__time", "type": "timestamp"}, {"name": "users", "type": "hll"}])),
        ("summaries", json!([{"aggregates": ["DS_THETA(s)"]}])),
        ("keep", json!({"raw": "2d", "grain": "1h"})),
    ];
    let check = |spec: &Value| Format::V0_4_1.check(&TableSpec::from_json(&spec.to_string()).unwrap());
    assert_eq!(check(&table("t")), Ok(()));
    for (option, value) in changes {
        let mut spec = table("t");
        spec[option] = value;
        assert!(check(&spec).unwrap_err().to_string().contains("baton upgrade finish"), "{option}");
    }
}
