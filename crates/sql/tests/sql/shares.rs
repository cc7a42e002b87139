//! Groups that arrive in shares: what stops them, and what is refused. `generated` checks the rows.

use crate::fixture::{Fixture, Shares, lines};
use baton_sql::{Engine, Limits, Options};
use baton_types::{Interval, Missing, QueryError};
use serde_json::json;
use std::sync::Arc;

const TWICE: &str = "SELECT big FROM events GROUP BY 1 HAVING COUNT(*) > 1";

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
async fn a_share_that_fails_is_read_again_or_fails_the_query() {
    let missing = Missing { table: "events".into(), interval: Interval::new(0, 1), reason: "no server".into() };
    let (missing, whole) = (QueryError::Missing(vec![missing]), Ok(["0", "1", "2"].map(String::from).to_vec()));
    let cases = [
        (QueryError::TooLarge(String::new()), &whole),
        (QueryError::Overloaded(String::new()), &whole),
        (missing.clone(), &Err(missing)),
    ];
    for (error, expected) in cases {
        // Not the first or last share to be read: one of those is a remainder, too narrow to be halved.
        for at in [4, 5] {
            let fixture = many_groups(Shares { too_large: 1, reads: 0, failure: Some((at, error.clone())) });
            assert_eq!(ask(&fixture, TWICE).await, *expected);
            assert!(fixture.shares.lock().failure.is_none());
        }
    }
}

#[tokio::test]
async fn shares_end_when_no_more_rows_are_wanted() {
    let fixture = many_groups(Shares { too_large: 1, ..Shares::default() });
    assert_eq!(ask(&fixture, "SELECT big FROM events GROUP BY 1 HAVING COUNT(*) = 1 LIMIT 5").await.unwrap().len(), 5);
}

#[tokio::test]
async fn keeping_too_much_or_a_second_large_scan_is_refused() {
    for sql in [
        "SELECT big FROM events GROUP BY 1 HAVING COUNT(*) = 1",
        "SELECT big, SUM(COUNT(*)) OVER () FROM events GROUP BY 1 LIMIT 1",
        &format!("{TWICE} UNION ALL {TWICE}"),
    ] {
        let fixture = many_groups(Shares { too_large: 2, ..Shares::default() });
        assert!(matches!(ask(&fixture, sql).await, Err(QueryError::TooLarge(_))), "{sql}");
    }
}
