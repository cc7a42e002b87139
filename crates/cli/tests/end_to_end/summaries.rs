//! Summaries that are declared in SQL, second copies, and what adding and dropping them costs.

use crate::support::{
    Mode, Site,
    rows::{DAY, NEW_YEAR},
};
use serde_json::{Value, json};

const UNCACHED: Mode = Mode::ALL[1];

fn declare(site: &mut Site, summaries: &[Value]) {
    site.spec["summaries"] = json!(summaries);
    site.succeed(&["table", "update", "--yes", &site.file("t.json", &site.spec.to_string())]);
    site.settle();
}

#[track_caller]
fn assert_reads(site: &mut Site, sql: &str, what: &str) {
    site.compare(sql, UNCACHED).unwrap();
    let plan = json!(site.rows(&format!("EXPLAIN {sql}"))).to_string();
    assert!(plan.contains(what), "{sql} should read {what}: {plan}");
}

#[test]
fn summaries_come_and_go_without_disturbing_each_other() {
    let plain = json!({"by": ["flag"], "aggregates": ["SUM(price)"]});
    let mut site = Site::start(json!({"indexes": [], "tuning": "off", "summaries": [plain]}), &[]);
    let rows = site.dice.rows_within(12_000, NEW_YEAR, NEW_YEAR + DAY);
    site.load(&rows);
    site.settle();
    let files = |site: &Site| site.rows("SELECT segment FROM sys.segments ORDER BY 1");
    let before = files(&site);

    let computed = json!({
        "by": ["small % 2", "price >= 100"],
        "aggregates": ["SUM(small * 3)", "COUNT(*) FILTER (WHERE label LIKE 'a%')", "AVG(CASE WHEN flag THEN price END)"],
    });
    let busy = json!({"by": ["tenant", "flag"], "aggregates": ["MAX(small)"], "where": "tenant IN ('acme', 'bolt')"});
    let copy = json!({"sort_by": ["name"], "columns": ["price", "id"]});
    let by_parity = "SELECT small % 2, SUM(small * 3), COUNT(*) FILTER (WHERE label LIKE 'a%'), \
                     SUM(price) FILTER (WHERE flag) FROM t WHERE price >= 100 GROUP BY 1 ORDER BY 1 NULLS FIRST";
    let of_tenant = |name| format!("SELECT MAX(small) FROM t WHERE tenant = '{name}' AND flag");
    let of_name = format!("SELECT id, price FROM t WHERE name = 'n7' AND __time > @{}@ ORDER BY 1", NEW_YEAR + 1_234);

    declare(&mut site, &[plain.clone(), computed.clone(), busy.clone(), copy]);
    assert!(before.iter().all(|file| files(&site).contains(file)), "no file is rewritten for a new summary");
    assert_reads(&mut site, by_parity, "summary by ((small % 2)");
    assert_reads(&mut site, &of_tenant("bolt"), "summary by (tenant, flag) where");
    assert_reads(&mut site, &of_tenant("Ängström"), "raw: 1 files");
    assert_reads(&mut site, &of_name, "copy sorted by (name)");

    let refuse = |site: &Site, summary: Value, why| {
        let mut spec = site.spec.clone();
        spec["summaries"] = json!([summary]);
        site.refuse(&["table", "update", &site.file("bad.json", &spec.to_string())], why);
    };
    refuse(&site, json!({"by": ["nothing + 1"], "aggregates": ["COUNT(*)"]}), "summaries[0]");
    refuse(&site, json!({"aggregates": ["COUNT(DISTINCT name)"]}), "APPROX_COUNT_DISTINCT");
    refuse(&site, json!({"aggregates": ["COUNT(*)"], "where": "__time > '2020-01-01'"}), "cannot restrict __time");

    // The two that were added together share a file, out of which one is now cut.
    declare(&mut site, &[plain.clone(), computed]);
    assert_reads(&mut site, by_parity, "summary by ((small % 2)");
    assert_eq!(site.segments("origin = 'attachment'"), 1);
    declare(&mut site, &[plain]);
    assert_eq!(files(&site), before);
}
