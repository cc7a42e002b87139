//! Queries that turn out too large: which are answered by another plan, and what the others are told.

use crate::fixture::{Fixture, lines};
use baton_sql::{Engine, Limits, Options};
use baton_types::{
    QueryError,
    sample::{Method, Sampling},
    scan::Filter,
};
use serde_json::json;
use std::sync::Arc;

/// Has 20,000 rows, each with a `big` of its own.
fn unique_ids() -> Arc<Fixture> {
    let event = |row: u32| json!({"__time": row, "big": row, "cost": row % 10}).to_string();
    Fixture::new(&(0..20_000).map(event).collect::<Vec<_>>())
}

async fn ask(fixture: &Arc<Fixture>, query_memory: usize, sql: &str) -> Result<Vec<String>, QueryError> {
    let engine = Engine::new(Limits { query_memory, threads: 1 });
    Ok(lines(&engine.run(sql, &[], Options::default(), fixture.clone()).await?))
}

#[tokio::test]
async fn a_join_whose_groups_are_larger_than_its_rows_is_answered_from_the_rows() {
    let sums: Vec<_> = (0..40).map(|it| format!("SUM(a.cost + {it})")).collect();
    let sql = format!("SELECT {} FROM events a JOIN events b ON a.big = b.big", sums.join(" + "));
    assert_eq!(ask(&unique_ids(), 4 << 20, &sql).await.unwrap(), ["19200000"]);
}

#[tokio::test]
async fn the_keys_of_all_filters_together_are_bounded() {
    let (fixture, branches) = (unique_ids(), ["SELECT big FROM events WHERE big = 7"; 40].join(" UNION ALL "));
    let sql = format!("SELECT a.big FROM (SELECT big FROM events LIMIT 20000) a JOIN ({branches}) b ON a.big = b.big");
    assert_eq!(ask(&fixture, 64 << 20, &sql).await.unwrap(), ["7"; 40]);
    let scans = fixture.scans.lock();
    let conditions = scans.iter().flat_map(|it| it.scan.filter.conjuncts());
    let keys: usize = conditions.map(|it| if let Filter::In(_, keys) = it { keys.len() } else { 0 }).sum();
    assert!(keys <= 1 << 17, "{keys}");
}

#[tokio::test]
async fn a_refusal_names_the_operator_and_advises_only_what_would_help() {
    let fixture = unique_ids().sampled(1, Sampling { method: Method::UNWEIGHTED, level: 6 });
    *fixture.failure.lock() = Some(QueryError::TooLarge("a scan is over --node-memory".into()));
    let phrases = ["a join", "a window function", "BIT_XOR", "estimate", "export"];
    for (sql, wanted) in [
        ("SELECT big FROM events", &["export"][..]),
        ("SELECT big FROM events ORDER BY 1", &[]),
        ("SELECT big, COUNT(*) FROM events GROUP BY 1", &["estimate", "export"]),
        ("SELECT big, MAX(price) FROM events GROUP BY 1 ORDER BY 1", &[]),
        ("SELECT BIT_XOR(big) FROM events", &["BIT_XOR"]),
        ("SELECT RANK() OVER (ORDER BY big) FROM events", &["a window function"]),
        ("SELECT COUNT(*) FROM events a JOIN events b ON a.big = b.big", &["a join"]),
    ] {
        let Err(QueryError::TooLarge(message)) = ask(&fixture, 64 << 20, sql).await else { panic!("{sql}") };
        let found: Vec<_> = phrases.into_iter().filter(|it| message.contains(it)).collect();
        assert_eq!(found, wanted, "{sql}: {message}");
    }
}

#[tokio::test]
async fn an_operator_that_runs_out_of_memory_is_named() {
    let sql = "WITH g AS (SELECT DISTINCT big FROM events) SELECT 1 FROM g JOIN g h USING (big)";
    let error = ask(&unique_ids(), 350 << 10, sql).await.unwrap_err();
    assert!(error.to_string().starts_with("a join needs more memory"), "{error}");
}
