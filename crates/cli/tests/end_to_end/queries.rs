//! Generated queries, over rows in every kind of place, while they move from one to the next.

use crate::support::{
    Mode, Site,
    rows::{DAY, Dice, HOUR, MINUTE, NEW_YEAR, SECOND, now},
};
use serde_json::json;

/// Loads, and a stream with many late events, left until they are compacted and summarised. Then some that are not.
fn stocked_site() -> Site {
    let mut site = Site::start(json!({}), &[]);
    for partition in 0..6 {
        let [loaded, streamed] = [1_000, 500].map(|count| site.dice.rows(count, |dice| dice.time()));
        site.load(&loaded);
        site.append(partition % 4, &streamed);
    }
    site.settle();
    let rows = site.dice.rows(200, |dice| dice.time());
    site.load(&rows);
    for origin in ["load", "compaction", "summary"] {
        assert!(site.segments(&format!("origin = '{origin}'")) > 0, "no segment comes from {origin}");
    }
    site
}

#[track_caller]
fn expect_none(differences: &[String]) {
    assert!(
        differences.is_empty(),
        "{} differences:\n{}",
        differences.len(),
        differences[..differences.len().min(20)].join("\n")
    );
}

/// Each shape is asked with two sets of literals, which tries the plan cache, and each query in every mode.
fn ask_generated(site: &mut Site, shapes: usize) {
    let (mut differences, mut summarised) = (Vec::new(), 0);
    for shape in 0..shapes {
        if shape % 10 == 0 {
            site.trickle(20);
        }
        for sql in site.dice.alike(2, Dice::query) {
            match Mode::ALL.iter().map(|mode| site.compare(&sql, *mode)).collect::<Result<Vec<_>, _>>() {
                Ok(rows_read) => summarised += usize::from(rows_read[1] * 2 < rows_read[3]),
                Err(difference) => differences.push(difference),
            }
        }
    }
    expect_none(&differences);
    assert!(summarised * 50 >= shapes, "summaries served only {summarised} queries");
}

#[test]
fn generated_queries_agree_with_sqlite() {
    ask_generated(&mut stocked_site(), 1_000);
}

/// Only large segments have indexes, and many blocks to skip.
#[test]
fn generated_queries_agree_with_sqlite_on_a_large_segment() {
    let mut site = Site::start(json!({"indexes": ["name", "label", "rare", "big"]}), &[]);
    let rows =
        site.dice.rows(40_000, |dice| if dice.one_in(8) { dice.time() } else { NEW_YEAR + dice.below(2 * MINUTE) });
    site.load(&rows);
    site.settle();
    assert!(site.segments("num_rows > 33000") > 0);
    ask_generated(&mut site, 200);
}

#[test]
fn more_groups_than_fit_in_memory_agree_with_sqlite() {
    let mut site = Site::start(json!({}), &["--node-memory", "1MiB"]);
    let [loaded, streamed] = [40_000, 2_000].map(|count| site.dice.rows(count, |dice| NEW_YEAR + dice.below(MINUTE)));
    site.load(&loaded);
    site.append(0, &streamed);
    site.catch_up();
    for sql in [
        "SELECT id / 2, COUNT(*), MAX(name) FROM t GROUP BY 1 HAVING SUM(small) > 12 ORDER BY 1",
        "SELECT id, name, SUM(small) FROM t GROUP BY 1, 2 HAVING NOT MIN(small) < 0 ORDER BY 3 DESC, 1 LIMIT 9 OFFSET 3",
        "SELECT id / 2 FROM t GROUP BY 1 HAVING COUNT(DISTINCT tenant) = 1 ORDER BY COUNT(small) - COUNT(name), 1 LIMIT 50",
        "SELECT n, COUNT(*) FROM (SELECT id, COUNT(small) AS n FROM t GROUP BY 1) GROUP BY 1 ORDER BY 1",
    ] {
        for mode in [Mode::ALL[0], Mode::ALL[3]] {
            site.trickle(20);
            site.compare(sql, mode).unwrap();
            let (_, plan) = site.ask(&format!("EXPLAIN ANALYZE {sql}"), mode);
            assert!(plan.to_string().contains("partitioned:"), "{plan}");
        }
    }
    site.compare("SELECT id, COUNT(*) FROM t GROUP BY 1 ORDER BY 1", Mode::ALL[0]).unwrap();
    let (status, answer) = site.ask("SELECT id, name, COUNT(*), MAX(name) FROM t GROUP BY 1, 2", Mode::ALL[0]);
    assert_eq!((status, &answer["code"]), (400, &json!("too_large")), "{answer}");
}

#[test]
fn sliding_windows_agree_with_sqlite() {
    let mut site = stocked_site();
    let dashboard = |_| {
        let span = site.dice.pick(&[10 * SECOND, 3 * MINUTE, HOUR, 2 * DAY, 400 * DAY]);
        let stride = site.dice.pick(&[0, 1, SECOND, SECOND, 7 * SECOND, MINUTE, span / 10]);
        (site.dice.panel(), span, site.dice.pick(&[1, SECOND, MINUTE]), site.dice.time() - 10 * stride, stride)
    };
    let dashboards: Vec<_> = (0..40).map(dashboard).collect();
    let mut differences = Vec::new();
    for refresh in 0..50 {
        let late = site.dice.rows(30, |dice| dice.time());
        if refresh % 10 == 9 {
            site.load(&late)
        } else {
            site.append(0, &late)
        }
        site.trickle(30);
        for (i, (panel, span, align, start, stride)) in dashboards.iter().enumerate() {
            // Half follow the present, and the others wander over the past.
            let to = if i % 2 == 0 { now() / SECOND * SECOND } else { start + refresh * stride };
            let window = format!("__time >= @{}@ AND __time < @{to}@", (to - span) / align * align);
            differences.extend(site.compare(&panel.replace("{window}", &window), Mode::ALL[i / 2 % 2 * 2]).err());
        }
    }
    expect_none(&differences);
}
