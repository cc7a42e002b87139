//! Druid's native queries use or refuse all that they are given.

use crate::*;

const ID: i64 = 9_007_199_254_740_993;

fn loaded() -> Cluster {
    let cluster = Cluster::start(BATON, &[]);
    let columns = "__time:timestamp due:date paid:timestamp s:string n:long tags:string[] odd:boolean".split(' ');
    let columns = columns.filter_map(|it| it.split_once(':')).map(|(name, kind)| json!({"name": name, "type": kind}));
    let spec = json!({"name": "t", "columns": columns.collect::<Value>()});
    run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
    let event = |day: u32, s: Value, n: Value, tags: Value| {
        let time = format!("2024-03-0{day}T12:00:00Z");
        json!({"__time": time, "due": time[..10], "paid": time, "s": s, "n": n, "tags": tags, "odd": day % 2 == 1})
            .to_string()
    };
    let events = [
        event(1, json!(ID.to_string()), json!(47), json!(["a47", "b"])),
        event(2, json!((ID - 1).to_string()), json!(1), json!(["a47"])),
        event(3, json!("beta"), Value::Null, json!([])),
        event(4, Value::Null, json!(2), Value::Null),
    ];
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events.join("\n"))]);
    cluster
}

/// Asks a `groupBy` that counts, with `fields` in the place of its own. A null leaves a field out.
fn ask(cluster: &Cluster, fields: Value) -> (u16, Value) {
    let mut query = json!({
        "queryType": "groupBy", "dataSource": "t", "intervals": ["2000/2100"], "granularity": "all",
        "aggregations": [{"type": "count", "name": "rows"}],
    });
    query.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    cluster.post("/druid/v2", &query.to_string())
}

fn column(cluster: &Cluster, name: &str, fields: Value) -> Value {
    let (status, reply) = ask(cluster, fields.clone());
    assert_eq!(status, 200, "{fields}: {reply}");
    reply.as_array().unwrap().iter().map(|row| row["event"][name].clone()).collect()
}

#[test]
fn filters_select_the_rows_that_their_values_name() {
    let cluster = loaded();
    for (filter, days) in [
        (json!({"type": "selector", "dimension": "due", "value": "2024-03-01"}), &[1][..]),
        (json!({"type": "selector", "dimension": "due", "value": "1709251200000"}), &[1]),
        (json!({"type": "in", "dimension": "paid", "values": ["2024-03-02T13:00:00+01:00", null]}), &[2]),
        (json!({"type": "bound", "dimension": "due", "lower": "2024-03-02", "lowerStrict": true}), &[3, 4]),
        (json!({"type": "bound", "dimension": "__time", "upper": "2024-03-02"}), &[1]),
        (json!({"type": "range", "column": "paid", "matchValueType": "STRING", "lower": "2024-03-04"}), &[4]),
        (json!({"type": "like", "dimension": "paid", "pattern": "2024-03-03T12%"}), &[3]),
        (json!({"type": "columnComparison", "dimensions": ["__time", "paid"]}), &[1, 2, 3, 4]),
        (json!({"type": "columnComparison", "dimensions": ["due", "paid"]}), &[]),
        (json!({"type": "selector", "dimension": "odd", "value": "True"}), &[1, 3]),
        (json!({"type": "regex", "dimension": "due", "pattern": "-0[12]$"}), &[1, 2]),
        (json!({"type": "equals", "column": "s", "matchValueType": "LONG", "matchValue": ID}), &[1]),
        (json!({"type": "bound", "dimension": "s", "ordering": "numeric", "lower": ID.to_string()}), &[1]),
        (json!({"type": "not", "field": {"type": "in", "dimension": "s", "values": []}}), &[1, 2, 3, 4]),
        (json!({"type": "not", "field": {"type": "in", "dimension": "tags", "values": []}}), &[1, 2, 3, 4]),
    ] {
        let wanted: Value = days.iter().map(|day| format!("2024-03-0{day}")).collect();
        assert_eq!(column(&cluster, "due", json!({"dimensions": ["due"], "filter": filter})), wanted, "{filter}");
    }
}

#[test]
fn intervals_may_be_written_as_in_druids_request_log() {
    let intervals = json!({"type": "LegacySegmentSpec", "intervals": ["2024-03-02/2024-03-04"]});
    assert_eq!(column(&loaded(), "rows", json!({"intervals": intervals})), json!([2]));
}

#[test]
fn having_orderings_and_searches_are_druids() {
    let cluster = loaded();
    let sum = json!([{"type": "longSum", "name": "total", "fieldName": "n"}]);
    let having = json!({"type": "not", "havingSpec": {"type": "greaterThan", "aggregation": "total", "value": 1}});
    let kept = column(&cluster, "total", json!({"dimensions": ["due"], "aggregations": sum, "having": having}));
    assert_eq!(kept, json!([1, null]));
    for (test, dimension, value, wanted) in
        [("equalTo", "s", "beta", "beta"), ("lessThan", "due", "2024-03-02", "2024-03-01")]
    {
        let having = json!({"type": test, "aggregation": dimension, "value": value});
        assert_eq!(column(&cluster, dimension, json!({"dimensions": [dimension], "having": having})), json!([wanted]));
    }

    let highest = json!({"type": "inverted", "metric": {"type": "dimension", "ordering": "numeric"}});
    let (_, top) = ask(&cluster, json!({"queryType": "topN", "dimension": "s", "threshold": 4, "metric": highest}));
    let top: Value = top[0]["result"].as_array().unwrap().iter().map(|it| it["s"].clone()).collect();
    assert_eq!(top, json!([null, ID.to_string(), (ID - 1).to_string(), "beta"]));

    let query = json!({"type": "regex", "pattern": "^a?47"});
    let (_, found) = ask(&cluster, json!({"queryType": "search", "aggregations": null, "query": query}));
    let wanted =
        json!([{"dimension": "n", "value": "47", "count": 1}, {"dimension": "tags", "value": "a47", "count": 2}]);
    assert_eq!(found[0]["result"], wanted, "{found}");
}

#[test]
fn what_would_be_passed_over_is_refused() {
    let cluster = loaded();
    let order = json!({"dimension": "rows", "dimensionOrder": {"type": "numeric", "locale": "de"}});
    for fields in [
        json!({"granularity": {"type": "day", "timeZone": "Asia/Kolkata"}}),
        json!({"granularity": {"type": "all", "origin": "2024"}}),
        json!({"dataSource": {"type": "table", "name": "t", "filter": {"type": "false"}}}),
        json!({"intervals": {"type": "intervals", "intervals": ["2000/2100"], "segments": [1]}}),
        json!({"limitSpec": {"type": "other", "limit": 1}}),
        json!({"limitSpec": {"type": "noop", "limit": 1}}),
        json!({"limitSpec": {"columns": [order]}}),
        json!({"postAggregations": [{"type": "fieldAccess", "name": "x", "fieldName": "rows", "fn": "+"}]}),
        json!({"context": {"grandTotal": "True"}}),
        json!({"context": {"skipEmptyBuckets": "yes"}}),
        json!({"queryType": "timeseries", "descending": 1}),
        json!({"queryType": "scan", "aggregations": null, "granularity": "day"}),
        json!({"queryType": "dataSourceMetadata"}),
        json!({"queryType": "search", "aggregations": null, "sort": {"type": "lexicographic", "descending": true}}),
        json!({"filter": {"type": "selector", "dimension": "s", "value": ["beta"]}}),
        json!({"filter": {"type": "selector", "dimension": "due", "value": "20240301"}}),
        json!({"filter": {"type": "bound", "dimension": "due", "upper": "2024-03"}}),
    ] {
        let (status, reply) = ask(&cluster, fields.clone());
        assert!(status == 400 || status == 501, "{fields}: {status} {reply}");
    }
}
