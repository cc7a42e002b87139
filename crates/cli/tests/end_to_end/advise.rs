//! `baton advise`: an untuned table, some queries, and the table file that it prints.

use crate::support::{
    Mode, Site,
    rows::{DAY, HOUR, NEW_YEAR},
};
use serde_json::{Value, json};

#[test]
fn advice_makes_queries_cheaper_and_no_less_right() {
    let mut site = Site::start(json!({"sort_by": [], "indexes": [], "summaries": []}), &[]);
    site.refuse(&["advise", "t"], "has seen no queries");
    let rows = site.dice.rows_within(12_000, NEW_YEAR, NEW_YEAR + 6 * HOUR);
    site.load(&rows);

    let window = format!("__time >= @{NEW_YEAR}@ AND __time < @{}@", NEW_YEAR + DAY);
    let panel = |what: &str| {
        format!("SELECT flag, {what} FROM t WHERE {window} AND tenant = 'bolt' GROUP BY 1 ORDER BY 1 NULLS FIRST")
    };
    let (often, seldom) = (panel("SUM(price)"), panel("MAX(small)"));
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
    assert!(frugal["sort_by"].as_array().unwrap().contains(&json!("tenant")), "{frugal}");
    let advice = advise("0.5");
    let shared = json!({"by": ["tenant", "flag"], "aggregates": ["COUNT(*)", "MAX(small)", "SUM(price)"]});
    assert_eq!(advice["summaries"], json!([shared]));

    site.succeed(&["table", "update", &site.file("advice.json", &advice.to_string())]);
    site.settle();
    for sql in [&often, &seldom] {
        let read = site.compare(sql, uncached).unwrap();
        assert!(read * 10 < raw, "{sql} read {read} rows, and {raw} before");
    }
}
