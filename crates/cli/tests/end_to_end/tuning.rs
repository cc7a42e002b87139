//! An untuned table and some queries: what tuning then chooses, and what `baton advise` prints.

use crate::support::{
    Mode, Site, eventually,
    rows::{DAY, HOUR, NEW_YEAR, now},
};
use serde_json::{Value, json};

#[test]
fn advice_makes_queries_cheaper_and_no_less_right() {
    let mut site = Site::start(json!({"sort_by": [], "indexes": [], "summaries": []}), &[]);
    site.refuse(&["advise", "t"], "has seen no queries");
    let rows = site.dice.rows_within(12_000, NEW_YEAR, NEW_YEAR + 6 * HOUR);
    site.load(&rows);

    let window = format!("__time >= @{NEW_YEAR}@ AND __time < @{}@", NEW_YEAR + DAY);
    let panel = |what: &str, tenant: &str| {
        format!("SELECT flag, {what} FROM t WHERE {window} AND tenant = '{tenant}' GROUP BY 1 ORDER BY 1 NULLS FIRST")
    };
    let (often, seldom) = (panel("SUM(price)", "bolt"), panel("MAX(small)", "bolt"));
    // The tenant varies, so it becomes a key and not a filter. Neither has so many rows that the CPU time of its
    // scans, which varies with the machine's load, would enter the decision.
    for what in ["SUM(price)", "MAX(small)"] {
        site.compare(&panel(what, "Ängström"), Mode::ALL[1]).unwrap();
    }
    // No summary can pay for it: every row has an id of its own.
    let unique = format!("SELECT id, COUNT(*) FROM t WHERE {window} AND label = 'x' GROUP BY 1 ORDER BY 1 LIMIT 5");
    let uncached = Mode::ALL[1];
    let raw = site.compare(&seldom, uncached).unwrap();
    for _ in 0..10 {
        site.compare(&often, uncached).unwrap();
        site.compare(&unique, uncached).unwrap();
    }

    let advise = |budget: &str| -> Value {
        let output = site.run(&["advise", "t", "--budget", budget]);
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
    };
    let frugal = advise("0.000001");
    assert!(frugal["summaries"].as_array().is_none_or(Vec::is_empty), "{frugal}");
    assert!(frugal["sort_by"].as_array().is_some_and(|key| key.contains(&json!("tenant"))), "{frugal}");
    let advice = advise("0.5");
    let shared = json!({"by": ["tenant", "flag"], "aggregates": ["COUNT(*)", "SUM(price)", "MAX(small)"]});
    assert_eq!(advice["summaries"], json!([shared]));

    site.succeed(&["table", "update", &site.file("advice.json", &advice.to_string())]);
    site.settle();
    for sql in [&often, &seldom] {
        let read = site.compare(sql, uncached).unwrap();
        assert!(read * 10 < raw, "{sql} read {read} rows, and {raw} before");
    }
}

#[test]
fn a_bare_table_tunes_itself_from_the_queries_of_all_brokers_until_tuning_is_turned_off() {
    let eager = ["--tuning-patience", "0s", "--tuning-interval", "200ms", "--tuning-rows", "1", "--brokers", "2"];
    let mut site = Site::start(json!({"sort_by": [], "indexes": [], "summaries": []}), &eager);
    let rows = site.dice.rows_within(12_000, NEW_YEAR, NEW_YEAR + 6 * HOUR);
    site.load(&rows);
    let panel = |tenant: &str| {
        format!(
            "SELECT flag, SUM(small) FROM t WHERE tenant = '{tenant}' AND rare IS NULL GROUP BY 1 ORDER BY 1 NULLS FIRST"
        )
    };
    let uncached = Mode::ALL[1];
    eventually("a summary answers the panel", || {
        ["acme", "bolt"].iter().all(|tenant| site.compare(&panel(tenant), uncached).unwrap() < 500)
    });
    let used =
        "SELECT COUNT(*) FROM sys.tuning WHERE origin = 'chosen' AND bytes > 0 AND uses > 0 AND reason LIKE '%CPU%'";
    assert!(site.number(used) > 0);
    assert!(json!(site.rows(&format!("EXPLAIN {}", panel("bolt")))).to_string().contains("chosen by tuning"));
    assert_eq!(site.cluster.get("/v1/tables/t").1.get("summaries"), None);
    site.settle();

    // Each broker shows the other's scans, and they outlast a restart of everything.
    let logged = "SELECT COUNT(*) FROM sys.query_log WHERE conditions LIKE '%bolt%' AND cpu_us > 0";
    let other = site.cluster.node("broker-1")["url"].as_str().unwrap().to_owned();
    eventually("the other broker has the log", || {
        let output = site.run(&["sql", "--format", "json", "--url", &other, logged]);
        serde_json::from_slice::<Value>(&output.stdout).is_ok_and(|answer| answer["rows"] != json!([[0]]))
    });
    site.cluster.kill_all();
    site.cluster.restart();
    assert!(site.number(logged) > 0);

    site.spec["tuning"] = "off".into();
    site.succeed(&["table", "update", &site.file("off.json", &site.spec.to_string())]);
    site.settle();
    assert_eq!(site.number("SELECT COUNT(*) FROM sys.tuning"), 0);
    let explained = json!(site.rows(&format!("EXPLAIN {}", panel("bolt")))).to_string();
    assert!(explained.contains("faster with") && explained.contains("tuning is off"), "{explained}");
}

#[test]
fn with_keep_tuned_a_chosen_summary_outlives_raw_rows_and_stays_chosen() {
    let eager = ["--tuning-patience", "0s", "--tuning-interval", "200ms", "--tuning-rows", "1", "--expiry-undo", "1s"];
    let keep = json!({"raw": "30d", "tuned": true});
    let mut site = Site::start(json!({"sort_by": [], "indexes": [], "summaries": [], "keep": keep}), &eager);
    let recent = site.dice.rows_within(12_000, now() - 7 * HOUR, now() - HOUR);
    site.load(&recent);
    let panel = |tenant: &str| {
        format!("SELECT flag, SUM(small) FROM t WHERE tenant = '{tenant}' GROUP BY 1 ORDER BY 1 NULLS FIRST")
    };
    let uncached = Mode::ALL[1];
    eventually("a summary answers the panel", || {
        ["acme", "bolt"].iter().all(|tenant| site.compare(&panel(tenant), uncached).unwrap() < 500)
    });

    // These days were closed before tuning had chosen anything.
    let old = site.dice.rows_within(12_000, NEW_YEAR, NEW_YEAR + 6 * DAY);
    site.load(&old);
    eventually("they are rolled up", || {
        site.segments("origin = 'rollup'") > 0 && site.cluster.get("/v1/status").1["settled"] == true
    });
    site.compare(&panel("bolt"), uncached).unwrap();
    let chosen = "SELECT COUNT(*) FROM sys.tuning WHERE origin = 'chosen' AND kind = 'summary' AND coverage = 1";
    assert!(site.number(chosen) > 0);
}

#[test]
fn an_update_from_a_stale_revision_is_refused() {
    let mut site = Site::start(json!({}), &[]);
    let revision = String::from_utf8(site.run(&["table", "show", "t", "--revision"]).stdout).unwrap();
    let mut update = |replicas: u8| {
        site.spec["replicas"] = replicas.into();
        site.file(&format!("{replicas}.json"), &site.spec.to_string())
    };
    let (first, second) = (update(1), update(3));
    site.succeed(&["table", "update", &first, "--if-revision", revision.trim()]);
    site.refuse(&["table", "update", &second, "--if-revision", revision.trim()], "somebody else has changed");
    assert_eq!(site.cluster.get("/v1/tables/t").1["replicas"], 1);
}
