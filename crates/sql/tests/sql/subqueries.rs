//! Subqueries are read as groups, so that duplicates in them cost nothing. `cases/subqueries.txt` checks the nulls.

use crate::fixture::{Fixture, lines};
use baton_sql::Options;
use baton_types::scan::Output;
use serde_json::json;

#[tokio::test]
async fn a_subquery_is_read_as_one_row_for_each_key() {
    let event = |row: usize| json!({"__time": row, "domain": (["a", "b", "c"][row % 3]), "cost": row}).to_string();
    let fixture = Fixture::new(&(0..3_000).map(event).collect::<Vec<_>>());
    let cases = [
        ("domain IN (SELECT domain FROM events)", "3000"),
        ("domain NOT IN (SELECT domain FROM events WHERE domain <> 'a')", "1000"),
        ("cost = 0 OR domain IN (SELECT UPPER(domain) FROM events)", "1"),
        ("EXISTS (SELECT 1 FROM events)", "3000"),
        ("EXISTS (SELECT 1 FROM events i WHERE i.domain = o.domain)", "3000"),
        ("NOT EXISTS (SELECT 1 FROM events i WHERE i.domain = o.domain AND i.cost > o.cost)", "3"),
        ("domain = ANY (SELECT domain FROM events)", "3000"),
        ("domain <> ALL (SELECT domain FROM events)", "0"),
        ("cost >= ALL (SELECT cost FROM events i WHERE i.domain = o.domain)", "3"),
        ("domain IN (SELECT domain FROM events EXCEPT SELECT domain FROM events WHERE cost < 2)", "1000"),
    ];
    for (condition, count) in cases {
        let sql = format!("SELECT COUNT(*) FROM events o WHERE {condition}");
        assert_eq!(lines(&fixture.run(&sql, &[], Options::default()).await.unwrap()), [count], "{sql}");
        let scans = std::mem::take(&mut *fixture.scans.lock());
        let of_all_rows = scans.iter().filter(|it| matches!(it.scan.output, Output::Rows(_)) && it.scan.top.is_none());
        assert_eq!(of_all_rows.count(), 0, "a table is read row by row in {sql}");
    }
}
