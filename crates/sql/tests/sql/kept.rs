//! Summaries that were stored by a release in which their text meant something else.

use crate::fixture::{ENGINE, Fixture, NESTED_SPEC, SPEC, lines};
use baton_sql::Options;
use baton_types::{DeclaredSummary, Interval, QueryError, Snapshot, TableSpec};
use serde_json::{Value, json};
use std::sync::Arc;

fn by(key: &str) -> Value {
    json!({"by": [key], "aggregates": ["COUNT(*)"]})
}

fn of(total: &str) -> Value {
    json!({"aggregates": [total]})
}

fn with(condition: &str) -> Value {
    json!({"aggregates": ["COUNT(*)"], "where": condition})
}

/// A table, the kind of summary, its text, and a text for what an earlier release stored. No text gives the function to which
/// 0.3.0 compiled `LOG`, so `ATAN2` stands for it.
type Case = (&'static str, fn(&str) -> Value, &'static str, &'static str);
const CASES: &[Case] = &[
    (SPEC, by, "LOWER(SUBSTRING(domain, 2))", r#"LOWER("substr"(domain, 2))"#),
    (SPEC, by, r"REGEXP_REPLACE(domain, '\d', 'N')", r#""regexp_replace"(domain, '\d', 'N')"#),
    (SPEC, by, r"REGEXP_LIKE(domain, '\d')", r#""regexp_like"(domain, '\d')"#),
    (SPEC, by, "domain = 1", "TEXT_TO_EQUAL_LONG(domain) = 1"),
    (SPEC, by, "UPPER(CAST(domain AS VARCHAR(2)))", "UPPER(CAST(domain AS VARCHAR))"),
    (SPEC, by, "LOG(2, price)", "ATAN2(2, price)"),
    (SPEC, by, "LOG(cost, EXTRACT(HOUR FROM __time) + 2)", "ATAN2(cost, EXTRACT(HOUR FROM __time) + 2)"),
    (SPEC, by, "CASE WHEN cost > 5 THEN cost ELSE '0' END", "CASE WHEN cost > 5 THEN cost::varchar ELSE '0' END"),
    (SPEC, by, "cost + 2 /* a /* b */ -- */\n", "cost + 2"),
    (
        SPEC,
        by,
        "MILLIS_TO_TIMESTAMP(cost) + -INTERVAL '5 hours 30 minutes'",
        "MILLIS_TO_TIMESTAMP(cost) + INTERVAL '-270 minutes'",
    ),
    (SPEC, of, "SUM(CAST(price AS DECIMAL(9, 1)) + 1)", "SUM(price + 1)"),
    (
        SPEC,
        of,
        "SUM(LOG(2, price)) FILTER (WHERE LOG(2, cost) > 2)",
        "SUM(ATAN2(2, price)) FILTER (WHERE ATAN2(2, cost) > 2)",
    ),
    (SPEC, of, "DS_HISTOGRAM(DS_QUANTILES_SKETCH(cost), 8, 5)", "COUNT(CASE WHEN cost > 8 AND cost <= 5 THEN 1 END)"),
    (SPEC, with, "domain ~ '^a+'", "domain LIKE 'a%'"),
    (SPEC, with, "won AND LOG(2, cost) > 2", "won AND ATAN2(2, cost) > 2"),
    (NESTED_SPEC, of, "MAX(ext)", "MAX(TO_JSON_STRING(ext))"),
    (NESTED_SPEC, of, "SUM('1' || id + 1)", "SUM(TEXT_TO_LONG('1' || id) + 1)"),
    (NESTED_SPEC, of, "SUM(JSON_VALUE(ext, '$.n') * id)", "SUM(JSON_VALUE(ext, '$.n' RETURNING DOUBLE) * id)"),
    (
        NESTED_SPEC,
        of,
        "COUNT(*) FILTER (WHERE ext < JSON_QUERY(ext, '$.a'))",
        "COUNT(*) FILTER (WHERE TO_JSON_STRING(ext) < TO_JSON_STRING(JSON_QUERY(ext, '$.a')))",
    ),
    (NESTED_SPEC, with, "ext IN ('1', '2')", "TO_JSON_STRING(ext) IN ('1', '2')"),
];

/// The table as the earlier release left it.
async fn stored((table, kind, text, meant): Case, keeps_raw_rows: bool) -> Arc<Fixture> {
    let fixture = if table == SPEC { Fixture::sample() } else { Fixture::nested() };
    let mut spec = TableSpec::from_json(table).unwrap();
    spec.keep.raw = (!keeps_raw_rows).then(|| serde_json::from_value(json!("30d")).unwrap());
    spec.summaries = vec![serde_json::from_value(kind(meant)).unwrap()];
    let mut spec = ENGINE.compile_summaries(spec).await.unwrap();
    let compiled = serde_json::to_string(&spec.summaries[0].compiled).unwrap().replace("atan2", "log");
    let compiled = serde_json::from_str(&compiled).unwrap();
    spec.summaries = vec![DeclaredSummary { compiled, ..serde_json::from_value(kind(text)).unwrap() }];
    *fixture.spec.lock() = spec.into();
    fixture
}

async fn restated(fixture: &Fixture) -> Option<TableSpec> {
    let table = &fixture.tables()[0];
    ENGINE.restate_summaries(table, table, fixture.kept_summaries("events")).await.unwrap()
}

async fn answer(fixture: &Arc<Fixture>, sql: &str, is_rolled_up: bool) -> Result<Vec<String>, QueryError> {
    *fixture.rolled_up.lock() = if is_rolled_up { Interval::ALL.into() } else { Default::default() };
    let mut rows = lines(&fixture.run(sql, &[], Options::default()).await?);
    rows.sort();
    Ok(rows)
}

/// The last query that the error of a query for raw rows quotes.
async fn quoted(fixture: &Arc<Fixture>) -> Option<String> {
    let Err(QueryError::RowsGone(missing)) = answer(fixture, "SELECT * FROM events", true).await else { panic!() };
    Some(missing[0].reason.rsplit_once("is read by: ")?.1.into())
}

#[tokio::test]
async fn a_text_never_gets_its_earlier_meaning() {
    for case @ (_, kind, text, _) in CASES {
        let sql = match kind(text) {
            it if it == by(text) => format!("SELECT {text}, COUNT(*) FROM events GROUP BY 1"),
            it if it == of(text) => format!("SELECT {text} FROM events"),
            _ => format!("SELECT COUNT(*) FROM events WHERE {text}"),
        };
        assert!(answer(&stored(*case, false).await, &sql, true).await.is_err(), "{sql}");
    }
}

#[tokio::test]
async fn the_error_quotes_the_query_that_reads_the_summary() {
    for case in CASES {
        let fixture = stored(*case, false).await;
        let sql = quoted(&fixture).await.expect(case.2);
        let from_raw_rows = answer(&fixture, &sql, false).await.expect(&sql);
        assert_eq!(answer(&fixture, &sql, true).await.as_ref(), Ok(&from_raw_rows), "{sql}");

        *fixture.undeclared_summaries.lock() = fixture.kept_summaries("events");
        Arc::make_mut(&mut fixture.spec.lock()).summaries.clear();
        assert_eq!(quoted(&fixture).await.as_ref(), Some(&sql));
        assert_eq!(answer(&fixture, &sql, true).await, Ok(from_raw_rows), "{sql}");
    }
}

#[tokio::test]
async fn a_restated_file_keeps_the_summary_and_compiles_to_itself() {
    for case in CASES {
        let fixture = stored(*case, false).await;
        let (before, sql) = (fixture.tables()[0].summaries[0].compiled.clone(), quoted(&fixture).await);
        let spec = restated(&fixture).await.expect(case.2);
        assert_eq!(spec.summaries.last().unwrap().compiled, before, "{}", case.2);
        *fixture.spec.lock() = spec.clone().into();
        assert_eq!(restated(&fixture).await, None, "{}", case.2);
        assert_eq!(quoted(&fixture).await, sql);

        let file = TableSpec::from_json(&json!(spec.as_file()).to_string()).unwrap();
        let updated = ENGINE.compile_summaries_beside(file, fixture.kept_summaries("events")).await.unwrap();
        assert_eq!(updated.summaries, spec.summaries);
    }
}

#[tokio::test]
async fn a_summary_with_raw_rows_gets_only_the_present_meaning() {
    let fixture = stored(CASES[0], true).await;
    let file = TableSpec::from_json(&json!(fixture.tables()[0].as_file()).to_string()).unwrap();
    assert_eq!(restated(&fixture).await.unwrap().summaries, ENGINE.compile_summaries(file).await.unwrap().summaries);
}

#[tokio::test]
async fn a_kept_expression_is_a_function_of_its_columns() {
    let fixture = stored((SPEC, by, "LOG(2, price)", "ATAN2(2, price)"), false).await;
    let sql = quoted(&fixture).await.unwrap();
    let call = sql.strip_prefix("SELECT ").unwrap().split_once(", ").unwrap().0;
    assert!(call.starts_with("KEPT_"), "{sql}");
    for (form, is_rolled_up) in [
        ("SELECT ROUND(@, 6), COUNT(*) FROM events WHERE @ > 0 GROUP BY ROLLUP (1)", true),
        ("SELECT ROUND(MAX(@), 6) FROM events WHERE @ > 0", true),
        ("SELECT price, ROUND(@, 6), COUNT(*) FROM events WHERE price > 0 GROUP BY 1, 2", false),
    ] {
        let expected = answer(&fixture, &form.replace('@', "LOG2(price)"), false).await.unwrap();
        assert_eq!(answer(&fixture, &form.replace('@', call), is_rolled_up).await, Ok(expected), "{form}");
    }
    for other in ["cost", "price + 1"] {
        let sql = sql.replace(r#""price""#, other);
        assert!(matches!(answer(&fixture, &sql, false).await, Err(QueryError::Unsupported(_))), "{sql}");
    }
    assert!(answer(&Fixture::sample(), &sql, false).await.is_err());
}
