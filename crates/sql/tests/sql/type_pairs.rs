//! Which pairs of types each operator takes. Every other pair must be refused, so a new release of DataFusion cannot bring a
//! conversion that nobody has checked. What is taken must give the same in a scan and above it.

use crate::fixture::{Fixture, lines};
use baton_sql::Options;
use baton_types::QueryError;

const SPEC: &str = r#"{"name": "events", "columns": [{"name": "__time", "type": "timestamp"}, {"name": "l", "type": "long"},
    {"name": "d", "type": "double"}, {"name": "s", "type": "string"}, {"name": "b", "type": "boolean"},
    {"name": "t", "type": "timestamp"}, {"name": "a", "type": "long[]"}, {"name": "j", "type": "json"}]}"#;
const EVENTS: [&str; 2] = [
    r#"{"__time": "2027-01-04", "l": 2, "d": 2.0, "s": "2", "b": true, "t": "2027-01-04", "a": [10], "j": 10}"#,
    r#"{"__time": "2027-01-05", "l": 1, "d": 0.5, "s": "3.5", "b": false, "t": "2027-01-03", "a": [9], "j": 9}"#,
];
/// The columns, and `i` for an interval.
const TYPES: &str = "ldsbtaji";

/// The forms, and the pairs that they take in either order. A string beside a time must spell one, so that pair is left out.
const FORMS: [(&[&str], &str); 6] = [
    (&["X = Y", "X IN (Y, Y)", "X IN (SELECT Y FROM events)"], "ll ld ls lb dd ds db ss sb bb tt aa jj ii sj"),
    (&["X < Y"], "ll ld ls lb dd ds db ss sb bb tt aa ii"),
    (&["X * Y", "X % Y"], "ll ld ls dd ds ss"),
    (&["X + Y"], "ll ld ls dd ds ss ti ii"),
    (&["COALESCE(X, Y)"], "ll ld ls dd ds ss bb tt aa jj ii"),
    (&["NULLIF(X, Y)"], CHOSEN),
];
const CHOICES: [&str; 2] = [
    "SELECT CASE WHEN l = 2 THEN X ELSE Y END FROM events ORDER BY __time",
    "SELECT X FROM events WHERE l = 2 UNION ALL SELECT Y FROM events WHERE l = 1",
];
const CHOSEN: &str = "ll ld ls dd ds ss bb tt aa jj ii sj";

#[tokio::test]
async fn only_the_listed_pairs_of_types_are_taken() {
    let fixture = Fixture::of_table(SPEC, &EVENTS.map(String::from));
    let value = |kind: char| if kind == 'i' { "(__time - t)".into() } else { kind.to_string() };
    let query = |form: &str| format!("SELECT {form} FROM events ORDER BY __time");
    let queries = FORMS.iter().flat_map(|(forms, taken)| forms.iter().map(|form| (query(form), *taken)));
    let mut failures = Vec::new();
    for (query, taken) in queries.chain(CHOICES.map(|query| (query.into(), CHOSEN))) {
        let pairs = TYPES.chars().flat_map(|x| TYPES.chars().map(move |y| (x, y)));
        for (x, y) in pairs.filter(|pair| !matches!(pair, ('s', 't') | ('t', 's'))) {
            let sql = query.replace(" X", &format!(" {}", value(x))).replace("(X", &format!("({}", value(x)));
            let sql = sql.replace(" Y", &format!(" {}", value(y))).replace("(Y", &format!("({}", value(y)));
            let run = async |sql: &str| fixture.run(sql, &[], Options::default()).await.map(|rows| lines(&rows));
            let is_listed = [format!("{x}{y}"), format!("{y}{x}")].iter().any(|pair| taken.contains(pair));
            let is_right = match run(&sql).await {
                Ok(rows) if is_listed => run(&sql.replace("events", "sys.plain")).await.is_ok_and(|it| it == rows),
                Err(QueryError::Invalid(_) | QueryError::Unsupported(_)) => !is_listed,
                _ => false,
            };
            if !is_right {
                failures.push(format!("{sql}: {:?}", run(&sql).await));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
