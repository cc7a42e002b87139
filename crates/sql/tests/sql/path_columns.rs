//! A query on JSON has the same answer whether or not the files have columns for its paths.

use crate::fixture::{Fixture, NESTED_SPEC, lines};
use baton_sql::Options;
use std::sync::Arc;

/// A file needs about a thousand rows to get path columns.
const ROWS_A_FILE: usize = 1_100;

/// What the path has in one file: each mix of types is stored in its own way.
const MIXES: [&[&str]; 6] = [
    &["12", "-3", "0", "7", "9007199254740993", "null"],
    &["12", "12.0", "12.5", "11.5", "-3.5", "1e300", "9007199254740993", "9007199254740992"],
    &["12", r#""12""#, r#""012""#, r#""x""#, "true", "[12]", r#"{"a":1}"#],
    &["12"],
    &["null"],
    &["true", "false"],
];

/// `{}` is `JSON_VALUE` of the path, less its closing bracket.
const VALUES: [&str; 6] = [
    "{})",
    "{} RETURNING BIGINT)",
    "{} RETURNING DOUBLE)",
    "{} RETURNING BOOLEAN)",
    "{} RETURNING DOUBLE) * 2",
    "{}) * 2.0",
];
/// It fails where the path has a whole number that a double would round.
const EXACT_PRODUCT: &str = "SELECT {}) * 2, COUNT(*) FROM events GROUP BY 1 ORDER BY 1";
const CONDITIONS: [&str; 16] = [
    "= '12'",
    "IN ('012', '7', '+7', '-3', '12.0')",
    "<> 'x'",
    "> '12'",
    "= 12",
    "<> 12",
    "= 12.5",
    "IN (-3, 12)",
    "= 9007199254740992",
    "> 9007199254740992",
    "> 12",
    ">= 12",
    "< -3",
    "<= 12",
    "NOT BETWEEN -3 AND 12",
    "IS NULL",
];

async fn answer(fixture: &Arc<Fixture>, sql: &str, document: &str, path: &str) -> Vec<String> {
    let sql = sql.replace("{}", &format!("JSON_VALUE({document}, '{path}'"));
    lines(&fixture.run(&sql, &[], Options::default()).await.unwrap_or_else(|error| panic!("{sql}: {error}")))
}

#[tokio::test]
async fn give_what_the_json_gives() {
    let groups = VALUES.map(|value| format!("SELECT {value}, COUNT(*) FROM events GROUP BY 1 ORDER BY 1"));
    let counts = CONDITIONS.map(|condition| format!("SELECT COUNT(*), SUM(id) FROM events WHERE {{}}) {condition}"));
    for mixes in MIXES.chunks(3) {
        let event = |row: usize| {
            let mix = mixes[row / ROWS_A_FILE];
            // The last file has too many paths for all to get a column.
            let key = if row / ROWS_A_FILE == 2 { row } else { 0 };
            format!(r#"{{"__time": 0, "id": {row}, "ext": {{"a": {{"n": {}}}, "k{key}": 1}}}}"#, mix[row % mix.len()])
        };
        let fixture = Fixture::of_table(NESTED_SPEC, &(0..3 * ROWS_A_FILE).map(event).collect::<Vec<_>>());
        assert!(fixture.has_stored_column("ext($.k0) long"));
        for sql in groups.iter().chain(&counts) {
            for path in ["$.a.n", "$.a", "$.a.n[0]", "$.k2500", "$.absent"] {
                let parsed = answer(&fixture, sql, "JSON_QUERY(ext, '$')", path).await;
                assert_eq!(answer(&fixture, sql, "ext", path).await, parsed, "{sql} at {path}");
            }
        }
        for document in ["JSON_QUERY(ext, '$')", "ext"] {
            for path in ["$.a.n", "$.a", "$.a.n[0]", "$.k2500", "$.absent"] {
                if path == "$.a.n" && mixes[0] == MIXES[0] {
                    let sql = EXACT_PRODUCT.replace("{}", &format!("JSON_VALUE({document}, '{path}'"));
                    let refusal = fixture.run(&sql, &[], Options::default()).await.err();
                    assert!(refusal.is_some_and(|it| it.to_string().contains("may have lost digits")), "{sql}");
                } else {
                    let of_doubles = answer(&fixture, &groups[4], document, path).await;
                    assert_eq!(
                        answer(&fixture, EXACT_PRODUCT, document, path).await,
                        of_doubles,
                        "{document} at {path}"
                    );
                }
            }
        }
    }
}
