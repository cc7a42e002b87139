//! Arrays, JSON and dates in replies, samples and rolled-up days. `scripts/check-queries` compares their answers with DuckDB's.

use crate::support::{
    Site, eventually, ndjson,
    rows::{DAY, NEW_YEAR},
};
use serde_json::{Value, json};

const ROWS: i64 = 12_000;

/// Each row's `ext` has one of three systems and of a hundred users.
fn stocked_site(mut settings: Value, flags: &[&str]) -> Site {
    let columns = [("__time", "timestamp"), ("id", "long"), ("tags", "string[]"), ("ext", "json"), ("born", "date")];
    settings["columns"] = columns.iter().map(|(name, kind)| json!({"name": name, "type": kind})).collect();
    (settings["sort_by"], settings["indexes"], settings["tuning"]) = (json!([]), json!([]), json!("off"));
    let site = Site::start(settings, flags);
    let row = |id: i64| {
        let ext = json!({"os": format!("os{}", id % 3), "user": id % 100});
        let tags = ["all".to_owned(), format!("tag{}", id % 2)];
        json!({"__time": NEW_YEAR + id * DAY / ROWS, "id": id, "tags": tags, "ext": ext, "born": "1990-05-17"})
    };
    site.succeed(&["load", "t", &site.file("rows.ndjson", &ndjson(&(0..ROWS).map(row).collect::<Vec<_>>()))]);
    site
}

#[test]
fn each_protocol_has_its_own_shapes() {
    let site = stocked_site(json!({"summaries": []}), &[]);
    let query = "SELECT tags, ext, born FROM t WHERE id = 1 AND ARRAY_OVERLAP(tags, ?)";
    let (_, ours) = site.cluster.post("/v1/sql", &json!({"query": query, "parameters": [["tag1"]]}).to_string());
    assert_eq!(ours["rows"], json!([[["all", "tag1"], {"os": "os1", "user": 1}, "1990-05-17"]]), "{ours}");
    assert_eq!(ours["columns"][0], json!({"name": "tags", "type": "string[]"}));

    let ask_druid = |context: Value| {
        let parameters = json!([{"type": "ARRAY", "value": ["tag1"]}]);
        let request = json!({"query": query, "parameters": parameters, "resultFormat": "array", "context": context});
        site.cluster.post("/druid/v2/sql", &request.to_string()).1
    };
    let ext = r#"{"os":"os1","user":1}"#;
    assert_eq!(ask_druid(json!({})), json!([[r#"["all","tag1"]"#, ext, "1990-05-17"]]));
    assert_eq!(ask_druid(json!({"sqlStringifyArrays": false})), json!([[["all", "tag1"], ext, "1990-05-17"]]));

    let native = json!({
        "queryType": "timeseries", "dataSource": "t", "intervals": ["1970/2100"], "granularity": "all",
        "filter": {"type": "arrayContainsElement", "column": "tags", "elementMatchValue": "tag1"},
        "aggregations": [{"type": "count", "name": "n"}],
    });
    assert_eq!(site.cluster.post("/druid/v2", &native.to_string()).1[0]["result"]["n"], ROWS / 2);
}

#[test]
fn renamed_and_widened_columns_have_their_new_types() {
    let mut site = stocked_site(json!({"summaries": []}), &[]);
    let mut columns = site.spec["columns"].clone();
    columns[3] = json!({"name": "attributes", "type": "json", "was": "ext"});
    columns[4] = json!({"name": "birthday", "type": "date", "was": "born"});
    site.update("columns", columns.clone());
    let query = "SELECT JSON_VALUE(attributes, '$.os'), birthday, tags FROM t WHERE id IN (1, -1) ORDER BY id";
    assert_eq!(json!(site.rows(query)), json!([["os1", "1990-05-17", ["all", "tag1"]]]));

    (columns[2]["type"], columns[4]["type"]) = (json!("json"), json!("timestamp"));
    site.update("columns", columns);
    let row =
        json!({"__time": NEW_YEAR, "id": -1, "tags": {"a": 1}, "ext": {"os": "new"}, "born": "1990-05-17T12:00:00Z"});
    site.succeed(&["load", "t", &site.file("more.ndjson", &ndjson(&[row]))]);
    let midnight = 642_902_400_000;
    let both = json!([["new", midnight + DAY / 2, {"a": 1}], ["os1", midnight, ["all", "tag1"]]]);
    assert_eq!(json!(site.rows(query)), both);
}

#[test]
fn samples_serve_estimates_and_forget_a_json_column() {
    let summary = json!({"by": ["tags", "ext"], "aggregates": ["COUNT(*)"]});
    let settings = json!({"summaries": [summary], "samples": {"orders": [{"sort_by": ["born"]}]}});
    let mut site = stocked_site(settings, &["--expiry-undo", "1s"]);
    eventually("the cluster settles", || site.cluster.get("/v1/status").1["settled"] == true);
    let count_sql = |users: &str| {
        format!(
            "SELECT COUNT(*) FROM t WHERE JSON_VALUE(ext, '$.user') {users} AND ARRAY_CONTAINS(tags, 'all') AND id >= 0"
        )
    };
    // What each level of the sample must give, worked out from the raw rows.
    let by_level = |users: &str| -> Vec<i64> {
        (0..=12).map(|level| site.number(&format!("{} AND __draw >= {level}", count_sql(users))) << level).collect()
    };
    let (before, after) = (by_level("< 50"), by_level("BETWEEN 25 AND 49"));
    let check_estimate = |site: &Site, by_level: &[i64]| {
        let request = json!({"query": count_sql("< 50"), "estimate": true, "estimate_rows": 2_500});
        let (_, answer) = site.cluster.post("/v1/sql", &request.to_string());
        let level = answer["estimate"]["samples"][0]["level"].as_u64().unwrap_or_else(|| panic!("{answer}"));
        assert_eq!(answer["rows"][0][0], by_level[level as usize], "{answer}");
    };
    check_estimate(&site, &before);

    site.update("keep", json!({"raw": "30d"}));
    eventually("no raw row is left", || site.segments("origin <> 'rollup' OR overshadowed_by IS NOT NULL") == 0);
    check_estimate(&site, &before);

    site.succeed(&["table", "delete", "t", "--where", "JSON_VALUE(ext, '$.user') < 25", "--forget", "ext", "--yes"]);
    let by_tag =
        "SELECT tag, COUNT(*), COUNT(JSON_VALUE(ext, '$.os')) FROM t, UNNEST(tags) AS u(tag) GROUP BY 1 ORDER BY 1";
    let check_forgotten = |site: &Site| {
        let counts = json!([["all", 12_000, 9_000], ["tag0", 6_000, 4_440], ["tag1", 6_000, 4_560]]);
        assert_eq!(json!(site.rows(by_tag)), counts);
        check_estimate(site, &after);
    };
    check_forgotten(&site);
    eventually("every mask has been applied", || site.number("SELECT COUNT(*) FROM sys.masks") == 0);
    check_forgotten(&site);
}
