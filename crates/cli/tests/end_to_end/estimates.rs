//! Estimates on every protocol, over rows that are loaded, streamed and compacted.

use crate::support::{
    Site, eventually,
    rows::{MINUTE, NEW_YEAR},
};
use serde_json::{Value, json};

const ROW_BUDGET: u64 = 1_000;
const BY_TENANT: &str = "SELECT tenant, COUNT(*) AS n, SUM(small) FROM t WHERE id >= 0 GROUP BY 1 ORDER BY 1";

fn stocked_site(flags: &[&str]) -> Site {
    let mut site = Site::start(json!({}), flags);
    let [loaded, streamed] = [20_000, 4_000].map(|count| site.dice.rows(count, |dice| NEW_YEAR + dice.below(MINUTE)));
    site.load(&loaded);
    site.append(0, &streamed);
    site.catch_up();
    site
}

fn ask(site: &Site, sql: &str, row_budget: Option<u64>) -> (u16, Value) {
    let request = json!({"query": sql, "estimate": true, "estimate_rows": row_budget, "timeout_ms": 120_000});
    site.cluster.post("/v1/sql", &request.to_string())
}

#[track_caller]
fn estimate(site: &Site, sql: &str) -> Value {
    let (status, answer) = ask(site, sql, Some(ROW_BUDGET));
    assert_eq!((status, &answer["exact"], &answer["confidence"]), (200, &json!(false), &json!(0.95)), "{answer}");
    answer
}

/// An estimate must be the same computation on the sample that it names, and its bounds must hold it.
#[track_caller]
fn check_by_tenant(site: &Site) {
    let answer = estimate(site, BY_TENANT);
    let level = answer["estimate"]["samples"][0]["level"].as_u64().unwrap();
    let by_hand = format!(
        "SELECT tenant, COUNT(*) * {0}, SUM(small) * {0} FROM t WHERE id >= 0 AND __draw >= {level} GROUP BY 1 ORDER BY 1",
        1 << level
    );
    assert_eq!(answer["rows"], json!(site.rows(&by_hand)));
    for (row, bounds) in answer["rows"].as_array().unwrap().iter().zip(answer["bounds"].as_array().unwrap()) {
        assert!(
            bounds[0].is_null() && bounds[1][0].as_i64() <= row[1].as_i64() && row[1].as_i64() < bounds[1][1].as_i64(),
            "{answer}"
        );
    }
    assert!(answer["estimate"]["unseen"][1][1].as_u64() > Some(1 << level), "{answer}");
}

#[test]
fn an_estimate_is_its_sample_scaled_wherever_the_rows_are() {
    let mut site = stocked_site(&[]);
    check_by_tenant(&site);
    site.settle();
    check_by_tenant(&site);

    let (_, cheap) = ask(&site, BY_TENANT, None);
    assert_eq!(
        (&cheap["exact"], cheap.get("bounds"), &cheap["rows"]),
        (&json!(true), None, &json!(site.rows(BY_TENANT)))
    );
    let (status, refused) = ask(&site, "SELECT COUNT(*), MIN(id) FROM t WHERE id >= 0", Some(ROW_BUDGET));
    assert_eq!((status, &refused["code"]), (400, &json!("not_estimable")), "{refused}");

    // The pattern sends the last step to a worker process.
    let apart = estimate(
        &site,
        &BY_TENANT
            .replace("SELECT tenant,", "SELECT REGEXP_REPLACE(tenant, 'nothing', ''),")
            .replace("GROUP BY 1 ORDER BY 1", "GROUP BY tenant ORDER BY tenant"),
    );
    let here = estimate(&site, BY_TENANT);
    assert!(["rows", "bounds", "estimate"].iter().all(|field| apart[field] == here[field]), "{apart} is not {here}");
}

#[test]
fn summaries_answer_the_whole_buckets_and_a_sample_the_ragged_start() {
    let mut site = Site::start(json!({}), &[]);
    let rows = site.dice.rows(40_000, |dice| NEW_YEAR + dice.below(10 * MINUTE));
    site.load(&rows);
    site.settle();
    let window = format!("__time >= MILLIS_TO_TIMESTAMP({})", NEW_YEAR + 1_234);
    let answer = estimate(&site, &format!("SELECT COUNT(*) FROM t WHERE {window}"));
    let (sample, bounds) = (&answer["estimate"]["samples"][0], &answer["bounds"][0][0]);
    let is_sampled = |it: &Value| {
        format!("TIME_IN_INTERVAL(__time, '{}/{}')", it["from"].as_str().unwrap(), it["to"].as_str().unwrap())
    };
    let sampled: Vec<_> = sample["intervals"].as_array().expect("a mixed answer").iter().map(is_sampled).collect();
    let (sampled, level) = (sampled.join(" OR "), sample["level"].as_u64().unwrap());
    let count = |condition: String| site.number(&format!("SELECT COUNT(*) FROM t WHERE {window} AND {condition}"));
    let (exact, kept) = (count(format!("NOT ({sampled})")), count(format!("({sampled}) AND __draw >= {level}")));
    assert_eq!(answer["rows"], json!([[exact + (kept << level)]]));
    assert!(exact > 30_000 && bounds[0].as_i64() > Some(exact), "{answer}");
}

#[test]
fn a_partial_answer_reads_the_sample_of_the_complete_one() {
    let mut site = Site::start(json!({}), &["--no-restart"]);
    let loaded = site.dice.rows(20_000, |dice| NEW_YEAR + dice.below(MINUTE));
    site.load(&loaded);
    let sql = "SELECT COUNT(*) FROM t WHERE id >= 0";
    let complete = estimate(&site, sql);
    for server in ["server-0", "server-1"] {
        site.cluster.signal(server, libc::SIGKILL);
    }
    let request = json!({"query": sql, "estimate": true, "estimate_rows": ROW_BUDGET, "allow_partial": true, "cache": false, "timeout_ms": 120_000});
    let (_, partial) = site.cluster.post("/v1/sql", &request.to_string());
    assert_eq!((&partial["complete"], &partial["estimate"]), (&json!(false), &complete["estimate"]), "{partial}");
}

#[test]
fn bounds_allow_for_a_large_value_that_the_sample_missed() {
    let mut site = stocked_site(&[]);
    for (nth, whale) in [1_000_000_000_i64, -1_000_000_000_000].into_iter().enumerate() {
        let mut rows = site.dice.rows(1, |_| NEW_YEAR);
        rows[0]["small"] = json!(whale);
        if nth == 0 {
            site.load(&rows)
        } else {
            site.append(1, &rows)
        }
        site.catch_up();
        let sql = "SELECT SUM(small) FROM t WHERE id >= 0";
        let (bounds, truth) = (&estimate(&site, sql)["bounds"][0][0], Some(site.number(sql)));
        assert!(bounds[0].as_i64() <= truth && truth <= bounds[1].as_i64(), "{bounds} misses {truth:?}");
    }
}

#[test]
fn every_protocol_marks_an_estimate() {
    let port = baton_testkit::free_port().to_string();
    let site = stocked_site(&["--pg-port", &port]);
    let sql = "SELECT COUNT(*) AS n FROM t WHERE id >= 0";
    let answer = estimate(&site, sql);
    let (count, bounds) = (&answer["rows"][0][0], &answer["bounds"][0][0]);

    let marked = "SELECT ESTIMATE(COUNT(*)), ESTIMATE_LOW(COUNT(*)), ESTIMATE_HIGH(COUNT(*)) FROM t WHERE id >= 0";
    let request = json!({"query": marked, "resultFormat": "array", "context": {"estimateRows": ROW_BUDGET}});
    assert_eq!(site.cluster.post("/druid/v2/sql", &request.to_string()).1, json!([[count, bounds[0], bounds[1]]]));

    let set = format!("SET estimate_rows = {ROW_BUDGET}");
    let psql = std::process::Command::new("psql")
        .args(["-h", "127.0.0.1", "-p", &port, "-wXAtq", "-c", &set, "-c", marked])
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&psql.stdout), format!("{count}|{}|{}\n", bounds[0], bounds[1]));

    let context = json!({"estimate": true, "estimateRows": ROW_BUDGET});
    let native = json!({
        "queryType": "timeseries", "dataSource": "t", "intervals": ["2000/3000"], "granularity": "all", "context": context,
        "filter": {"type": "range", "column": "id", "matchValueType": "LONG", "lower": 0}, "aggregations": [{"type": "count", "name": "n"}],
    });
    let requests = [
        ("/druid/v2/sql", json!({"query": sql, "context": context}), "false"),
        ("/druid/v2", native, "false"),
        ("/druid/v2/sql", json!({"query": sql}), "true"),
    ];
    for (path, request, exact) in requests {
        assert_eq!(
            site.cluster.header_of_post(path, &request.to_string(), "x-baton-exact").as_deref(),
            Some(exact),
            "{request}"
        );
    }

    let shown = site.run(&["sql", "--estimate", "--estimate-rows", &ROW_BUDGET.to_string(), sql]);
    let (table, notes) = (String::from_utf8_lossy(&shown.stdout), String::from_utf8_lossy(&shown.stderr));
    assert!(
        table.replace(',', "").contains(&format!("{count} ±")) && notes.contains("ESTIMATE: from 1 in"),
        "{table}{notes}"
    );
}

#[test]
fn a_bare_table_gets_the_samples_that_its_estimates_need() {
    let eager = ["--tuning-patience", "0s", "--tuning-interval", "200ms", "--tuning-rows", "1"];
    let mut site = Site::start(json!({"sort_by": [], "indexes": [], "summaries": []}), &eager);
    let rows = site.dice.rows(20_000, |dice| NEW_YEAR + dice.below(MINUTE));
    site.load(&rows);
    let (sum, reach) = ("SELECT SUM(small) FROM t WHERE tenant = 'bolt'", "SELECT APPROX_COUNT_DISTINCT(id) FROM t");
    let ask_both = |site: &Site| [sum, reach].map(|sql| ask(site, sql, Some(ROW_BUDGET / 10)).1);
    let chosen = "SELECT kind FROM sys.tuning WHERE origin = 'chosen' AND uses > 0 AND reason LIKE '% of the estimates %' ORDER BY 1";
    eventually("tuning has chosen, and its choices are in use", || {
        let [of_sum, _] = ask_both(&site);
        of_sum["estimate"]["samples"][0]["weights"][0]["column"] == "small"
            && json!(site.rows(chosen)) == json!([["sample of values"], ["sample order"], ["sample weight"]])
    });
    let advice: Value = serde_json::from_slice(&site.run(&["advise", "t"]).stdout).unwrap();
    assert_eq!(advice["samples"]["distinct"], json!(["id"]), "{advice}");
    // This comes last, since settling asks exact queries, for which tuning builds summaries.
    site.settle();
    assert!(
        site.number("SELECT COUNT(*) FROM sys.tuning WHERE kind = 'sample level' AND bytes > 0 AND coverage > 0") > 0
    );
}
