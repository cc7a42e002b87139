//! Rows that were sampled before their load never pass for all rows, and are estimated within their bounds.

use crate::support::{
    Mode, Site, eventually, ndjson, rfc3339,
    rows::{DAY, NEW_YEAR},
};
use serde_json::{Value, json};

const START: i64 = NEW_YEAR;

fn days(from: i64, to: i64) -> String {
    format!("{}/{}", rfc3339(START + from * DAY), rfc3339(START + to * DAY))
}

fn in_days(select: &str, from: i64, to: i64) -> String {
    let time = |day| format!("MILLIS_TO_TIMESTAMP({})", START + day * DAY);
    format!("SELECT {select} FROM t WHERE __time >= {} AND __time < {}", time(from), time(to))
}

/// Loads so many rows into some days, with further flags.
fn load(site: &mut Site, rows: usize, (from, to): (i64, i64), flags: &[&str]) {
    let rows = ndjson(&site.dice.rows_within(rows, START + from * DAY, START + to * DAY));
    site.succeed(&[&["load", "t", &site.file("rows.ndjson", &rows)], flags].concat());
}

fn estimate(site: &Site, sql: &str, row_budget: u64) -> Value {
    let request = json!({"query": sql, "estimate": true, "estimate_rows": row_budget});
    site.cluster.post("/v1/sql", &request.to_string()).1
}

/// The broker draws at random, so the truth may be outside the bounds, but not by twice their width.
#[track_caller]
fn assert_estimates(reply: &Value, truth: f64) {
    let [low, high] = [0, 1].map(|end| reply["bounds"][0][0][end].as_f64().unwrap_or_else(|| panic!("{reply}")));
    let width = high - low;
    assert!(width < truth / 2.0 && (low - 2.0 * width..high + 2.0 * width).contains(&truth), "{truth}: {reply}");
}

#[track_caller]
fn assert_gone(site: &Site, sql: &str, interval: &str) {
    for mode in Mode::ALL {
        let (_, reply) = site.ask(sql, mode);
        let end = |name: &str| reply["missing"][0][name].as_str().unwrap_or_else(|| panic!("{sql}: {reply}"));
        assert_eq!(reply["code"], "rows_gone", "{reply}");
        assert_eq!(format!("{}/{}", end("from"), end("to")), interval);
    }
}

fn roll_back_last_replacement(site: &Site) {
    let version = site.number("SELECT MAX(version) FROM sys.masks").to_string();
    site.succeed(&["table", "rollback", "t", &version, "--yes"]);
}

fn await_upkeep(site: &Site) {
    eventually("no job is due", || site.cluster.get("/v1/status").1["settled"] == true);
}

#[test]
fn sampled_time_is_estimated_and_never_counted_exactly() {
    let mut site = Site::start(json!({"tuning": "off"}), &["--sample-rows", "1000"]);
    load(&mut site, 3_000, (6, 8), &[]);
    let count_all = in_days("COUNT(*)", 0, 8);
    assert_eq!(site.number(&count_all), 3_000);

    let outside = ndjson(&site.dice.rows_within(5, START - DAY, START));
    let flags = ["--sampled-one-in", "64", "--sampled-time", &days(0, 4)];
    site.refuse(&[&["load", "t", &site.file("outside.ndjson", &outside)], &flags[..]].concat(), "outside the sampled");
    // The fourth day was sampled too, although none of its rows was kept.
    for day in [0, 0, 1, 1, 2, 2] {
        load(&mut site, 4_000, (day, day + 1), &flags);
    }
    assert_gone(&site, &count_all, &days(0, 4));
    assert_gone(&site, &in_days("COUNT(*)", 3, 5), &days(3, 4));
    assert_gone(&site, &format!("{} AND __draw >= 5", in_days("id", 0, 8)), &days(0, 4));
    let (_, partial) = site.cluster.post("/v1/sql", &json!({"query": count_all, "allow_partial": true}).to_string());
    assert_eq!((&partial["complete"], &partial["rows"]), (&json!(false), &json!([[3_000]])), "{partial}");
    for unbounded in ["MAX(small)", "APPROX_COUNT_DISTINCT(id)"] {
        let request = json!({"query": in_days(unbounded, 0, 8), "estimate": true});
        assert_eq!(site.cluster.post("/v1/sql", &request.to_string()).1["code"], "rows_gone");
    }
    assert_eq!(estimate(&site, &in_days("COUNT(*)", 0, 4), 1_000_000)["rows"], json!([[24_000 * 64]]));

    // Sparser samples are built, and read in the place of the loaded rows.
    let before = estimate(&site, &count_all, 5_000);
    assert_eq!(before["estimate"]["samples"][0]["level"], 9, "{before}");
    assert_estimates(&before, 24_000.0 * 64.0 + 3_000.0);
    eventually("the estimate reads a stored sample", || {
        let after = estimate(&site, &count_all, 5_000);
        assert_eq!(after["rows"], before["rows"]);
        after["stats"]["rows_read"].as_u64() < Some(8_000)
    });

    // A rate that is no power of two, beside the other.
    load(&mut site, 8_000, (4, 6), &["--sampled-one-in", "100", "--sampled-time", &days(4, 6)]);
    assert_estimates(&estimate(&site, &in_days("COUNT(*)", 4, 6), 1_000_000), 800_000.0);
    assert_estimates(&estimate(&site, &count_all, 1_000_000), 24_000.0 * 64.0 + 803_000.0);
    let listed = json!([{"interval": days(0, 4), "one_in": 64}, {"interval": days(4, 6), "one_in": 100}]);
    assert_eq!(site.cluster.get("/v1/status").1["tables"][0]["sampled"], listed);
}

#[test]
fn sampled_rows_are_erased_replaced_and_expired_like_any() {
    let mut site = Site::start(json!({"tuning": "off"}), &["--sample-rows", "1000", "--expiry-undo", "1s"]);
    load(&mut site, 12_000, (0, 4), &["--sampled-one-in", "64", "--sampled-time", &days(0, 4)]);
    await_upkeep(&site);
    let stored = |site: &Site, condition: &str| {
        site.number(&format!("{} AND __draw >= 6 AND {condition}", in_days("COUNT(*)", 0, 4)))
    };
    let (erased, who) = (stored(&site, "tenant = 'bolt'"), json!({"where": "tenant = 'bolt'"}).to_string());
    assert!(erased > 0);
    assert_eq!(site.cluster.post("/v1/tables/t/delete?dry_run=true", &who).1["rows"], erased);
    assert_eq!(site.cluster.post("/v1/tables/t/delete", &who).0, 200);
    eventually("the rows are purged", || {
        assert_eq!((stored(&site, "TRUE"), stored(&site, "tenant = 'bolt'")), (12_000 - erased, 0));
        site.number("SELECT COUNT(*) FROM sys.masks") == 0
    });
    assert_gone(&site, &in_days("COUNT(*)", 0, 4), &days(0, 4));

    // Complete rows in the place of a sample, and a sample in the place of complete rows.
    let first_day = in_days("COUNT(*)", 0, 1);
    load(&mut site, 7, (0, 1), &["--replace", &days(0, 1)]);
    assert_eq!(site.number(&first_day), 7);
    load(&mut site, 9, (0, 1), &["--replace", &days(0, 1), "--sampled-one-in", "64", "--sampled-time", &days(0, 1)]);
    assert_gone(&site, &first_day, &days(0, 1));
    roll_back_last_replacement(&site);
    assert_eq!(site.number(&first_day), 7);
    roll_back_last_replacement(&site);
    assert_gone(&site, &first_day, &days(0, 1));
    assert_eq!(stored(&site, "TRUE"), 12_000 - erased);

    // Dropped time is known to be empty, also once its mask has gone.
    assert_eq!(site.cluster.post("/v1/tables/t/delete", &json!({"interval": days(0, 1)}).to_string()).0, 200);
    eventually("the mask is spent", || {
        assert_eq!(site.number(&first_day), 0);
        site.number("SELECT COUNT(*) FROM sys.masks") == 0
    });
    assert_gone(&site, &in_days("COUNT(*)", 0, 4), &days(1, 4));

    // A roll-up leaves summaries of the loaded rows, which must not answer either.
    let sparse = format!("{} AND __draw >= 9", in_days("COUNT(*)", 0, 4));
    let kept = site.number(&sparse);
    site.update("keep", json!({"raw": "30d"}));
    eventually("no raw row is left", || site.segments("origin <> 'rollup'") == 0);
    assert_gone(&site, &in_days("COUNT(*)", 0, 4), &days(1, 4));
    assert_eq!(estimate(&site, &in_days("COUNT(*)", 0, 4), 1_000_000)["rows"], json!([[kept * 512]]));

    site.update("retention", json!("60d"));
    assert_eq!(site.number("SELECT COUNT(*) FROM t"), 0);
    assert_eq!(site.cluster.get("/v1/status").1["tables"][0]["sampled"], json!([]));
}
