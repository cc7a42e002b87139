//! The routes that were made for the console. Its pages are tested in `console/test`.

use crate::*;
use baton_testkit::Kafka;

#[test]
fn a_sample_has_the_latest_records_of_the_partitions_that_have_any() {
    let (kafka, cluster) = (Kafka::start(), cluster(&[]));
    let sample =
        |topic: &str| cluster.post("/v1/sample", &json!({"kafka": kafka.address(), "topic": topic}).to_string());
    // A busy Kafka may not answer in time.
    let records = || wait_for("a sample", || Some(sample("k")).filter(|it| it.0 == 200)).1["events"].take();
    kafka.create_topic("k", 6);
    assert_eq!(records(), json!([]));
    kafka.producer(&[]).send("k", 1, events(0..3).lines());
    kafka.producer(&[]).send("k", 5, events(0..5_000).lines());
    assert_eq!(records(), json!(events(0..3).lines().chain(events(4_900..5_000).lines()).collect::<Vec<_>>()));
    assert_eq!(sample("absent").0, 503);

    // `table create` takes one too. A busy Kafka can give it the other note.
    let notes = |name: &str, topic: &str| {
        let mut spec = table(name);
        spec["source"] = json!({"kafka": kafka.address(), "topic": topic, "time_field": "ts"});
        let created = cluster.command().args(["table", "create", &file(&cluster, "t.json", spec.to_string())]).output();
        String::from_utf8(created.unwrap().stderr).unwrap()
    };
    assert!(notes("a", "absent").contains("keeps trying"));
    let told = (0..20).map(|n| notes(&format!("t{n}"), "k")).find(|told| !told.contains("keeps trying")).unwrap();
    assert!(told.contains("103 of the topic's latest 103 events") && told.contains("time_field"), "{told}");
}

#[test]
fn the_timeline_accounts_for_every_segment_once() {
    let cluster = cluster(&[]);
    let timeline = |query: &str| cluster.get(&format!("/v1/tables/t/timeline?{query}")).1;
    assert_eq!(timeline("")["filled"], Value::Null);
    // A file for each month of 2000 to 2002. Nothing is compacted across months.
    let month = |n: u32| format!("{}-{:02}-01T00:00:00.000Z", 2000 + n / 12, n % 12 + 1);
    for n in 0..36 {
        baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", json!({"__time": month(n)}).to_string())]);
    }
    let list = |of: Value, name: &str| of[name].as_array().unwrap().clone();
    let pages = ["page=0", "page=1", "page=2"].into_iter().flat_map(|page| list(timeline(page), "segments"));
    let starts: Vec<_> = pages.map(|it| it["interval"].as_str().unwrap()[..24].to_owned()).collect();
    assert_eq!(starts, (0..36).rev().map(month).collect::<Vec<_>>());
    for (query, files) in [("", 36), ("interval=2001-01-01/2002-01-01", 12), ("interval=0/1", 0)] {
        let sum = |name| list(timeline(query), "bars").iter().map(|bar| bar[name].as_u64().unwrap()).sum::<u64>();
        assert_eq!([sum("files"), sum("rows"), timeline(query)["total"].as_u64().unwrap()], [files; 3], "{query}");
    }
}

#[test]
fn refusals_speak_of_what_was_typed() {
    let it = secured::Guarded::start(secured::certs(), &[]);
    let (login, mut spec) = (format!("Bearer {}", it.admin), table("new"));
    let create = |spec: &Value| {
        it.cluster.request("POST", "/v1/tables", &[("Authorization", &login)], spec.to_string().as_bytes())
    };
    spec["columns"][1]["name"] = " ".into();
    assert!(create(&spec).1.contains("a name needs more than spaces"));
    spec["retention"] = "30 days".into();
    let (status, said) = create(&spec);
    assert!(
        status == 400 && said.contains("is not a duration") && !said.contains("line") && !said.contains("body"),
        "{said}"
    );

    it.rule(&["user", "create", "agency"]);
    let grant = ["user", "grant", "agency", "t", "read", "--where", "n IN (SELECT n FROM u)"];
    refused(it.by(&it.admin), &grant, &["a subquery is not allowed"]);
}
