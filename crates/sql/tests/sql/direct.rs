//! The compiled steps above a plan's scans, against DataFusion's operators.

use crate::fixture::{Fixture, lines};
use baton_sql::Options;
use futures::FutureExt;
use std::sync::Arc;

const GROUPS: &str = "(SELECT big, domain, SUM(cost) AS c, MAX(price) AS p FROM events GROUP BY 1, 2)";
const LABELS: &str = "(SELECT big, Country, price FROM events WHERE won)";

const PANELS: [&str; 14] = [
    "SELECT Country, COUNT(*), SUM(c), MIN(domain) FILTER (WHERE c > 2) FROM {g} g JOIN {l} l USING (big) GROUP BY 1",
    "SELECT g.big, Country FROM {g} g LEFT JOIN {l} l ON g.big = l.big AND c > price",
    "SELECT g.big, l.big FROM {l} l RIGHT JOIN {g} g ON g.big + 1 = l.big",
    "SELECT g.big, l.big, Country FROM {g} g FULL JOIN {l} l ON g.big = l.big AND p = price",
    "SELECT a.c, b.c FROM {g} a JOIN {g} b ON a.big IS NOT DISTINCT FROM b.big AND a.domain IS NOT DISTINCT FROM b.domain",
    "SELECT big FROM {g} g WHERE EXISTS (SELECT 1 FROM {l} l WHERE l.big = g.big AND price <> c)",
    "SELECT big FROM {g} WHERE big NOT IN (SELECT big FROM {l} WHERE big IS NOT NULL)",
    "SELECT big FROM {g} WHERE big NOT IN (SELECT big FROM {l})",
    "SELECT big, big IN (SELECT big FROM {l}) FROM {g}",
    "SELECT big, 100.0 * c / (SELECT SUM(cost) + 1 FROM events) FROM {g} WHERE c >= (SELECT MIN(cost) FROM events)",
    "SELECT big, RANK() OVER (PARTITION BY domain ORDER BY p DESC), LAG(c) OVER (ORDER BY big, domain) FROM {g}",
    "SELECT domain, SUM(SUM(cost)) OVER (ORDER BY domain) FROM events GROUP BY 1",
    "SELECT * FROM (SELECT big, domain FROM {g} UNION ALL SELECT big, Country FROM {l}) ORDER BY 1 DESC, 2 LIMIT 7 OFFSET 2",
    "SELECT COUNT(DISTINCT domain), AVG(c), COUNT(*) FILTER (WHERE c > n) FROM {g}, (SELECT MAX(cost) - 3 AS n FROM events)",
];

fn panels() -> impl Iterator<Item = String> {
    PANELS.iter().map(|it| it.replace("{g}", GROUPS).replace("{l}", LABELS))
}

/// Most keys come twice. Every column has nulls, and `price` has both zeros.
fn events(count: usize) -> Arc<Fixture> {
    let event = |n: usize| {
        let unless = |period: usize, value: String| if n % period == 4 { "null".into() } else { value };
        let (big, cost) = (unless(101, (n / 2).to_string()), unless(11, (n % 9).to_string()));
        let (domain, country) = (unless(13, format!("\"d{}\"", n % 5)), unless(17, format!("\"c{}\"", n % 7)));
        let (price, won) = (unless(19, ["0.0", "-0.0", "2.0", "4.5"][n % 4].into()), n % 3 == 1);
        format!(
            r#"{{"__time": "2026-01-01", "big": {big}, "cost": {cost}, "domain": {domain}, "Country": {country}, "price": {price}, "won": {won}}}"#
        )
    };
    Fixture::new(&(0..count).map(event).collect::<Vec<_>>())
}

/// The larger inputs end the budget of the caller's thread part of the way, and the largest that of the engine's too.
#[tokio::test]
async fn steps_give_what_the_operators_give() {
    for count in [1, 40, 3_000, 9_000, 70_000] {
        let fixture = events(count);
        for sql in panels() {
            let answer = async |join_rewrites| {
                let mut rows =
                    lines(&fixture.run(&sql, &[], Options { join_rewrites, ..Options::default() }).await.unwrap());
                rows.sort();
                rows
            };
            assert!(answer(true).await == answer(false).await, "{count} events: {sql}");
        }
    }
}

#[tokio::test]
async fn a_repeated_panel_waits_for_no_other_thread() {
    let fixture = events(40);
    for sql in panels() {
        let first = fixture.run(&sql, &[], Options::default()).await.unwrap();
        let again = tokio::task::unconstrained(fixture.run(&sql, &[], Options::default())).now_or_never();
        assert_eq!(again.map(|rows| lines(&rows.unwrap())), Some(lines(&first)), "{sql}");
    }
}
