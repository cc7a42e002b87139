//! Parameters, descriptions, filters, and errors from below.

use crate::fixture::{ENGINE, Fixture, SPEC, lines};
use baton_sql::{Dialect, Options, Parameter};
use baton_types::{
    ColumnType, Interval, Missing, QueryError, TableSpec, Value,
    scan::{Expr, Filter},
    time,
};
use std::ops::Bound;

#[tokio::test]
async fn parameters_work_anywhere() {
    let [long, null] = [Value::Long(2), Value::Null].map(Parameter::Value);
    let [text, period, sly] = ["de", "P1M", "' OR 1 = 1 --"].map(|it| Parameter::Value(Value::String(it.into())));
    let [least, infinite] = [Value::Long(i64::MIN), Value::Double(f64::INFINITY)].map(Parameter::Value);
    let time = Parameter::Timestamp(time::parse("2026-11-01").unwrap());
    let cases = [
        ("SELECT COUNT(*), '?' FROM events WHERE Country = ? AND __time < ?", vec![&text, &time], "1 | ?"),
        (
            "SELECT $2, cost * $1 FROM events WHERE cost > $1 ORDER BY cost LIMIT $1",
            vec![&long, &text],
            "de | 20, de | 40",
        ),
        (
            "SELECT MAX(TIME_FLOOR(__time, ?)), ? FROM events",
            vec![&period, &time],
            "2026-11-01T00:00:00Z | 2026-11-01T00:00:00Z",
        ),
        ("SELECT COUNT(*) FROM events WHERE $1 IS NULL OR Country = $1", vec![&null], "6"),
        ("SELECT COUNT(*) FROM events WHERE $1 IS NULL OR Country = $1", vec![&text], "2"),
        ("SELECT COUNT(*) FROM events WHERE Country LIKE ? OR domain = ?", vec![&text, &sly], "2"),
        ("SELECT COUNT(*) FROM events WHERE big = ? AND price < ?", vec![&least, &infinite], "2"),
    ];
    for (sql, parameters, expected) in cases {
        let parameters: Vec<_> = parameters.into_iter().cloned().collect();
        for plan_cache in [true, true, false] {
            let rows = Fixture::sample()
                .run(sql, &parameters, Options { time_zone: None, plan_cache, ..Options::default() })
                .await;
            assert_eq!(rows.map(|rows| lines(&rows).join(", ")).as_deref(), Ok(expected), "{sql}");
        }
    }
}

#[tokio::test]
async fn describes_without_running() {
    use ColumnType::*;
    let cases: [(_, &[_], &[_]); 4] = [
        (
            "SELECT domain, AVG(cost) FROM events WHERE __time > ? AND cost IN (?) GROUP BY 1 LIMIT ?",
            &[String, Double],
            &[Some(Timestamp), Some(Long), Some(Long)],
        ),
        ("SELECT $2, cost + $1 FROM events", &[String, Long], &[Some(Long), None]),
        ("SELECT TIME_FLOOR(__time, ?), CAST(? AS BIGINT) FROM events", &[Timestamp, Long], &[None, None]),
        ("EXPLAIN SELECT 1", &[String], &[]),
    ];
    for (sql, columns, parameters) in cases {
        let fixture = Fixture::sample();
        let description = ENGINE.describe(sql, &[], Dialect::BATON, fixture.clone()).await.unwrap();
        let types: Vec<_> = description.schema.fields().iter().map(|field| field.data_type().clone()).collect();
        assert_eq!(types, columns.iter().map(|kind| kind.arrow()).collect::<Vec<_>>(), "{sql}");
        let parameters: Vec<_> = parameters.iter().map(|it| it.map(baton_sql::pg_catalog::postgres_type)).collect();
        assert_eq!(description.parameters, parameters, "{sql}");
        assert!(fixture.scans.lock().is_empty());
    }
}

#[test]
fn a_condition_becomes_a_whole_filter_or_an_error() {
    let spec = TableSpec::from_json(SPEC).unwrap();
    let column = |name| Expr::Column(spec.column(name).unwrap().clone());
    let expected = Filter::All(vec![
        Filter::In(column("domain"), ["a", "b"].map(|it| Value::String(it.into())).into()),
        Filter::Range(column("__time"), Bound::Unbounded, Bound::Excluded(Value::Long(time::DAY))),
    ]);
    assert_eq!(ENGINE.filter("domain IN ('b', 'a') AND __time < DATE '1970-01-02'", &spec), Ok(expected));
    assert_eq!(ENGINE.filter("1 = 1", &spec), Ok(Filter::TRUE));
    assert_eq!(ENGINE.filter("cost = NULL", &spec), Ok(Filter::Any(Vec::new())));
    let can_fail = |text| ENGINE.filter(text, &spec).unwrap().can_fail();
    for text in ["UPPER(domain) = 'A'", "LENGTH(LOWER(domain)) > 3", "TRY_CAST(domain AS BIGINT) = 1", "LN(price) > 0"]
    {
        assert!(!can_fail(text), "{text}");
    }
    for text in
        ["REGEXP_LIKE(domain, 'a')", "CAST(domain AS BIGINT) = 1", "POWER(price, -1) > 1", "REPEAT(domain, 9) = ''"]
    {
        assert!(can_fail(text), "{text}");
    }
    for text in [
        "",
        "won AND domain LIKE Country",
        "nothing = 1",
        "cost",
        "cost = ?",
        "won; SELECT 1",
        "won) OR (TRUE",
        "__time < NOW()",
        "cost IN (SELECT 1)",
        "SUM(cost) > 1",
    ] {
        assert!(ENGINE.filter(text, &spec).is_err(), "{text}");
    }
}

#[tokio::test]
async fn a_scans_error_comes_back_unchanged() {
    let fixture = Fixture::sample();
    let missing = Missing { table: "events".into(), interval: Interval::new(0, 1), reason: "no server".into() };
    *fixture.failure.lock() = Some(QueryError::Missing(vec![missing]));
    for sql in [
        "SELECT COUNT(*) FROM events",
        "SELECT UPPER(domain), COUNT(*) FROM events GROUP BY 1",
        "SELECT (SELECT MAX(cost) FROM events)",
        "SELECT 1 UNION ALL SELECT cost FROM events LIMIT 1",
        "EXPLAIN ANALYZE SELECT * FROM events",
    ] {
        assert_eq!(fixture.run(sql, &[], Options::default()).await.err(), *fixture.failure.lock(), "{sql}");
    }
}

/// Checks that a query gives these rows, or a refusal for `None`, with the plan cache and without it.
async fn assert_both_ways(sql: &str, parameters: &[Parameter], dialect: Dialect, expected: Option<&str>) {
    for plan_cache in [true, true, false] {
        let rows = Fixture::sample().run(sql, parameters, Options { plan_cache, dialect, ..Options::default() }).await;
        assert_eq!(rows.map(|rows| lines(&rows).join(", ")).ok().as_deref(), expected, "{sql}");
    }
}

#[tokio::test]
async fn a_parameter_means_what_its_literal_means() {
    let text = |text: &str| Value::String(text.into());
    let times = Parameter::Array(vec![text("2026-03-08T07:00:00Z"), text("2026-11-01 05:30")]);
    let count = |condition| format!("SELECT COUNT(*) FROM events WHERE {condition}");
    let cases = [
        (count("__time >= TO_TIMESTAMP(?)"), Parameter::Value(text("2026-11-01 06:00:00")), Some("2")),
        (count("__time = ANY(?)"), times.clone(), Some("2")),
        (count("__time <> ALL(?)"), times.clone(), Some("4")),
        (count("DATE(__time) = ANY(CAST(? AS DATE ARRAY))"), times.clone(), Some("5")),
        (count("ARRAY_CONTAINS(?, __time)"), times, None),
        (count("price = ANY(?)"), Parameter::Array(vec![text("-4")]), Some("1")),
        (count("cost = ANY(?)"), Parameter::Array(Vec::new()), Some("0")),
        (count("domain = ?"), Parameter::Value(Value::Long(i64::MIN)), Some("0")),
        (count("domain = ?"), Parameter::Value(Value::Double(f64::NAN)), Some("0")),
        (count("cost > -?"), Parameter::Value(Value::Long(-15)), Some("2")),
        ("SELECT COALESCE(COUNT(*), ?) > 10 FROM events".into(), Parameter::Value(text("0")), Some("false")),
    ];
    for (sql, parameter, expected) in cases {
        assert_both_ways(&sql, &[parameter], Dialect::BATON, expected).await;
    }
}

#[tokio::test]
async fn a_backslash_in_like_escapes_unless_the_dialect_is_druids() {
    let sql = r"SELECT s LIKE 'C:\%', s ILIKE ?, s LIKE 'C:\%' ESCAPE '\' FROM (VALUES ('C:\a'), ('C:%')) t(s)";
    let pattern = [Parameter::Value(Value::String(r"c:\%".into()))];
    assert_both_ways(sql, &pattern, Dialect::DRUID, Some("true | true | false, false | false | true")).await;
    assert_both_ways(sql, &pattern, Dialect::BATON, Some("false | false | false, true | true | true")).await;
}

#[tokio::test]
async fn only_its_name_shows_the_column_of_draws() {
    for rest in ["WHERE domain <> 'with__drawn'", "WHERE domain <> '__draw' /* __draw */", "AS cad__drawings"] {
        for plan_cache in [true, false] {
            let (sql, options) = (format!("SELECT * FROM events {rest}"), Options { plan_cache, ..Options::default() });
            assert_eq!(Fixture::sample().run(&sql, &[], options).await.unwrap().schema.fields().len(), 7, "{sql}");
        }
    }
}
