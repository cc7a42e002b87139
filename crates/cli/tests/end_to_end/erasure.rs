//! A deletion costs only what it touches.

use crate::support::{
    Mode, Site, eventually,
    rows::{DAY, NEW_YEAR},
};
use serde_json::{Value, json};

const UNCACHED: Mode = Mode::ALL[1];
const BY_FLAG: &str = "SELECT flag, COUNT(*) FROM t GROUP BY 1 ORDER BY 1 NULLS FIRST";
const ROWS_A_FILE: usize = 4_000;

fn erase(site: &mut Site, name: &str) {
    let condition = format!("name = '{name}'");
    site.succeed(&["table", "delete", "t", "--where", &condition, "--yes"]);
    site.reference.execute(&format!("DELETE FROM log WHERE {condition}"));
}

fn files(site: &Site, condition: &str) -> Vec<Vec<Value>> {
    site.rows(&format!("SELECT segment FROM sys.segments WHERE {condition} ORDER BY 1"))
}

fn await_purge(site: &mut Site) {
    eventually("every mask has been applied", || site.number("SELECT COUNT(*) FROM sys.masks") == 0);
    site.settle();
    site.agree();
}

#[test]
fn a_deletion_rewrites_only_the_files_that_hold_a_match() {
    let summaries = json!([{"by": ["flag"], "aggregates": ["COUNT(*)"]}]);
    let spec = json!({"indexes": [], "tuning": "off", "summaries": summaries});
    let mut site = Site::start(spec, &["--compaction", "false"]);
    // The files all cover the same time, so time alone does not tell which of them has a match.
    for file in 0..3 {
        let mut rows = site.dice.rows_within(ROWS_A_FILE, NEW_YEAR, NEW_YEAR + DAY);
        if file == 0 {
            for (row, name) in rows.iter_mut().zip(["first", "second"]) {
                (row["name"], row["__time"]) = (json!(name), json!(NEW_YEAR + DAY / 2));
            }
        }
        site.load(&rows);
    }
    site.settle();
    let (all_before, raw_before) = (files(&site, "TRUE"), files(&site, "origin = 'load'"));
    let rows_read = |site: &mut Site| {
        site.compare(BY_FLAG, UNCACHED).unwrap();
        site.ask(BY_FLAG, UNCACHED).1["stats"]["rows_read"].as_u64().unwrap()
    };
    let from_summaries = rows_read(&mut site);

    erase(&mut site, "nobody");
    assert_eq!(rows_read(&mut site), from_summaries);
    await_purge(&mut site);
    assert_eq!(files(&site, "TRUE"), all_before);

    for name in ["first", "second"] {
        erase(&mut site, name);
        site.compare(BY_FLAG, UNCACHED).unwrap();
        let plan = json!(site.rows(&format!("EXPLAIN {BY_FLAG}"))).to_string();
        assert!(plan.contains("summary by (flag)"), "the summary should stay in use: {plan}");
        site.agree();
    }
    await_purge(&mut site);
    assert_eq!(files(&site, "origin = 'load'").len(), raw_before.len() - 1);
}

#[test]
fn erased_rows_are_subtracted_from_summaries_until_those_are_renewed() {
    let summaries = json!([{"by": ["flag", "tenant"], "aggregates": ["SUM(small)", "MAX(id)"]}]);
    let mut site = Site::start(json!({"tuning": "off", "summaries": summaries}), &[]);
    let mut rows = site.dice.rows_within(3 * ROWS_A_FILE, NEW_YEAR, NEW_YEAR + DAY);
    // Each person has rows all over the day. The last also has the greatest id, and the only rows of a tenant.
    for (nth, row) in rows.iter_mut().enumerate() {
        row["id"] = json!(1_000 + nth);
        if nth < 300 {
            row["name"] = json!(["first", "second", "last"][nth % 3]);
        }
    }
    (rows[2]["id"], rows[5]["tenant"]) = (json!(1_i64 << 40), json!("alone"));
    site.load(&rows);
    site.settle();
    // Without jobs nothing is renewed or purged.
    site.cluster.restart_with(&[("BATON_JOB_SLOTS", "0")]);

    let sums = "SELECT flag, COUNT(*), SUM(small), AVG(small), MAX(id) FROM t GROUP BY 1 ORDER BY 1 NULLS FIRST";
    let top = "SELECT tenant, COUNT(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 NULLS FIRST LIMIT 100";
    let rows_read = |site: &Site, sql| site.ask(sql, UNCACHED).1["stats"]["rows_read"].as_u64().unwrap();
    let from_summaries = [sums, top].map(|sql| rows_read(&site, sql));
    for name in ["first", "second", "first", "last"] {
        erase(&mut site, name);
        for (sql, before) in [sums, top].into_iter().zip(from_summaries) {
            Mode::ALL.into_iter().for_each(|mode| _ = site.compare(sql, mode).unwrap());
            assert_eq!(rows_read(&site, sql) == before, name != "last", "after {name}: {sql}");
        }
    }
    site.cluster.restart_with(&[]);
    await_purge(&mut site);
}

#[test]
fn a_cached_partial_outlives_deletions_from_files_and_from_the_tail() {
    let summaries = json!([{"by": ["flag"], "aggregates": ["SUM(small)"]}]);
    // Without jobs, and with events that stay in the tail, the masks stay too.
    let mut site = Site::start(
        json!({"tuning": "off", "chunk": "1h", "summaries": summaries}),
        &["--job-slots", "0", "--seal-lag", "20m"],
    );
    let named = |site: &mut Site, count| {
        let mut rows = site.dice.rows_within(count, NEW_YEAR, NEW_YEAR + DAY);
        rows.iter_mut().zip(["first", "second"].repeat(10)).for_each(|(row, name)| row["name"] = json!(name));
        rows
    };
    let (loaded, streamed) = (named(&mut site, ROWS_A_FILE), [(); 2].map(|()| named(&mut site, 100)));
    site.load(&loaded);
    let sums = "SELECT flag, COUNT(*), SUM(small) FROM t GROUP BY 1 ORDER BY 1 NULLS FIRST";
    for (name, events) in ["first", "second"].into_iter().zip(streamed) {
        site.compare(sums, Mode::ALL[0]).unwrap();
        site.append(0, &events);
        site.catch_up();
        erase(&mut site, name);
        let rows_read = site.ask(sums, Mode::ALL[0]).1["stats"]["rows_read"].as_u64().unwrap();
        assert!(rows_read <= 200, "only the new events are read, not {rows_read} rows");
        site.compare(sums, Mode::ALL[0]).unwrap();
    }
}

#[test]
fn erased_rows_are_not_subtracted_from_the_raw_rows_below_a_lost_summary() {
    let summaries = json!([{"by": ["flag"], "aggregates": ["COUNT(*)"]}]);
    let mut site = Site::start(json!({"tuning": "off", "summaries": summaries}), &[]);
    let mut rows = site.dice.rows_within(ROWS_A_FILE, NEW_YEAR, NEW_YEAR + DAY);
    rows.iter_mut().take(50).for_each(|row| row["name"] = json!("first"));
    site.load(&rows);
    site.settle();
    site.cluster.restart_with(&[("BATON_JOB_SLOTS", "0")]);
    erase(&mut site, "first");
    let lost = files(&site, "origin = 'summary'");
    site.cluster.stop();
    for folder in ["deep", "server-0/data", "server-1/data"] {
        for summary in &lost {
            let file = site.cluster.dir().join(folder).join("segments").join(summary[0].as_str().unwrap());
            std::fs::remove_file(file).unwrap();
        }
    }
    site.cluster.restart();
    assert!(!lost.is_empty());
    site.compare(BY_FLAG, UNCACHED).unwrap();
}
