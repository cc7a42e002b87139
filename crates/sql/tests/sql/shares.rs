//! Groups that arrive in shares: what stops them, and what is refused. `generated` checks the rows.

use crate::fixture::{Fixture, Shares, lines};
use baton_sql::{Engine, Limits, Options};
use baton_types::{Interval, Missing, QueryError};
use serde_json::json;
use std::sync::Arc;

/// No stage of a scan can compute `BIT_XOR`, so the broker gets all the groups.
const ALL_GROUPS: &str = "SELECT BIT_XOR(n) + SUM(n) FROM (SELECT big, COUNT(*) AS n FROM events GROUP BY 1)";

/// Has 20,000 values of `big`. The first three occur twice.
fn many_groups(shares: Shares) -> Arc<Fixture> {
    let event = |row: u32| json!({"__time": row, "big": row % 20_000}).to_string();
    let fixture = Fixture::new(&(0..20_003).map(event).collect::<Vec<_>>());
    *fixture.shares.lock() = shares;
    fixture
}

/// In less memory than the groups take.
async fn ask(fixture: &Arc<Fixture>, sql: &str) -> Result<Vec<String>, QueryError> {
    let engine = Engine::new(Limits { query_memory: 100 << 10, threads: 1 });
    let mut lines = lines(&engine.run(sql, &[], Options::default(), fixture.clone()).await?);
    lines.sort();
    Ok(lines)
}

#[tokio::test]
async fn all_shares_are_read_or_the_query_fails() {
    let missing = Missing { table: "events".into(), interval: Interval::new(0, 1), reason: "no server".into() };
    let failures = [
        QueryError::Missing(vec![missing]),
        QueryError::TooLarge(String::new()),
        QueryError::Overloaded(String::new()),
    ];
    for failure in failures.map(Some).into_iter().chain([None]) {
        let fixture = many_groups(Shares { too_large: 1, failure: failure.clone(), ..Shares::default() });
        // Three groups have two rows, and an odd number have one, so the XOR is 3. The sum shows any share that is lost.
        assert_eq!(ask(&fixture, ALL_GROUPS).await, failure.map_or(Ok(vec!["20006".into()]), Err));
    }
}

#[tokio::test]
async fn stages_keep_the_groups_away_from_the_broker() {
    let fixture = many_groups(Shares { partitions_all: true, ..Shares::default() });
    let twice = "SELECT big FROM events GROUP BY 1 HAVING COUNT(*) > 1";
    assert_eq!(ask(&fixture, twice).await.unwrap(), ["0", "1", "2"]);
    for (sql, rows) in [
        (format!("{twice} UNION ALL {twice}").as_str(), 6),
        ("SELECT big FROM events GROUP BY 1 HAVING COUNT(*) = 1 LIMIT 5", 5),
        ("SELECT big FROM events GROUP BY 1 ORDER BY COUNT(*) * big DESC LIMIT 4 OFFSET 100", 4),
        ("SELECT n, COUNT(DISTINCT big) FROM (SELECT big, COUNT(*) AS n FROM events GROUP BY 1) GROUP BY 1", 2),
    ] {
        assert_eq!(ask(&fixture, sql).await.map(|lines| lines.len()), Ok(rows), "{sql}");
    }
}

#[tokio::test]
async fn shares_end_when_no_more_rows_are_wanted() {
    let fixture = many_groups(Shares { too_large: 1, ..Shares::default() });
    let sql = "SELECT big FROM events GROUP BY 1 HAVING COUNT(*) = (SELECT 1) LIMIT 5";
    assert_eq!(ask(&fixture, sql).await.unwrap().len(), 5);
}

#[tokio::test]
async fn keeping_too_much_or_a_second_scan_in_shares_is_refused() {
    for sql in [
        "SELECT big FROM events GROUP BY 1 HAVING COUNT(*) = 1",
        "SELECT big, SUM(COUNT(*)) OVER () FROM events GROUP BY 1 LIMIT 1",
        &format!("{ALL_GROUPS} UNION ALL {ALL_GROUPS}"),
    ] {
        let fixture = many_groups(Shares { too_large: 2, ..Shares::default() });
        assert!(matches!(ask(&fixture, sql).await, Err(QueryError::TooLarge(_))), "{sql}");
    }
}
