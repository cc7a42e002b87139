//! Parameters, descriptions, filters, and errors from below.

use crate::fixture::{ENGINE, Fixture, NESTED_SPEC, SPEC, lines};
use baton_sql::{Dialect, Options, Parameter};
use baton_types::{
    ColumnType, DeclaredSummary, Format, Interval, Missing, QueryError, TableSpec, Value,
    scan::{Expr, Filter},
    time,
};
use std::{ops::Bound, sync::Arc};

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
        let description = ENGINE.describe(sql, &[], fixture.clone()).await.unwrap();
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

/// For each form in which a query's scan is tried when its rows are gone: whether it has each of the expressions that later
/// releases brought. The table has a summary by each `declared` text, with the definition that the `stored` text has now.
async fn tries_when_rows_are_gone(summaries: &[[&str; 2]], are_declared: bool) -> Vec<[bool; 5]> {
    let (fixture, mut spec) = (Fixture::sample(), TableSpec::from_json(SPEC).unwrap());
    let by = |[_, stored]: &[&str; 2]| serde_json::json!({"by": [stored], "aggregates": ["COUNT(*)"]});
    spec.summaries = summaries.iter().map(|it| serde_json::from_value(by(it)).unwrap()).collect();
    let mut spec = ENGINE.compile_summaries(spec).await.unwrap();
    spec.summaries.iter_mut().zip(summaries).for_each(|(it, [declared, _])| it.by = vec![declared.to_string()]);
    if !are_declared {
        *fixture.undeclared_summaries.lock() = spec.summaries.drain(..).filter_map(|it| it.compiled).collect();
    }
    *fixture.spec.lock() = spec.into();
    let missing = Missing { table: "events".into(), interval: Interval::ALL, reason: String::new() };
    *fixture.failure.lock() = Some(QueryError::RowsGone(vec![missing]));
    let sql = r"SELECT LOWER(SUBSTRING(domain, 2)), REGEXP_REPLACE(domain, '\d', 'N'), domain = 1, SUM(LOG(price)),
        SUM(CAST(price AS DECIMAL(9, 1))) FROM events GROUP BY 1, 2, 3";
    assert!(matches!(fixture.run(sql, &[], Options::default()).await, Err(QueryError::RowsGone(_))));
    let uses = |scan: &baton_types::TableScan| {
        let text = format!("{:?}", scan.scan);
        ["round", "log10", "empty_to_null", "[0-9]", "digits_to"].map(|part| text.contains(part))
    };
    let mut tries: Vec<_> = fixture.scans.lock().iter().map(uses).collect();
    tries.dedup();
    tries
}

#[tokio::test]
async fn only_the_expressions_of_an_earlier_summary_get_their_earlier_meaning() {
    let (now, but) = ([true; 5], |old: usize| std::array::from_fn(|place| place != old));
    let substring = ["LOWER(SUBSTRING(domain, 2))", r#"LOWER("substr"(domain, 2))"#];
    let pattern = [r"REGEXP_REPLACE(domain, '\d', 'N')", r#""regexp_replace"(domain, '\d', 'N')"#];
    let equality = ["domain = 1", "TEXT_TO_EQUAL_LONG(domain) = 1"];
    let unused = ["domain > 5.5", "TRY_CAST(domain AS DOUBLE) > 5.5"];
    for are_declared in [true, false] {
        assert_eq!(tries_when_rows_are_gone(&[], are_declared).await, [now]);
        assert_eq!(tries_when_rows_are_gone(&[[substring[0]; 2], unused], are_declared).await, [now]);
        assert_eq!(tries_when_rows_are_gone(&[substring], are_declared).await, [now, but(2)]);
    }
    assert_eq!(tries_when_rows_are_gone(&[pattern, equality], true).await, [now, but(3), but(4)]);
    assert_eq!(tries_when_rows_are_gone(&[equality], false).await, [now, but(4)]);
    assert_eq!(tries_when_rows_are_gone(&[pattern], false).await, [now, but(3)]);
    let sized = ["CAST(price AS DECIMAL(9, 1))", "CAST(price AS DECIMAL)"];
    assert_eq!(tries_when_rows_are_gone(&[sized], true).await, [now, but(0)]);
}

/// The scans that are tried for `sql` at `format` when its rows are gone, beside a summary with the text `declared` and the
/// definition that the text `stored` has now.
async fn tries_beside(sql: &str, format: Format, texts: [serde_json::Value; 2]) -> Vec<String> {
    tries_in_table(SPEC, sql, format, texts).await
}

/// A table whose rows are gone: see [`tries_beside`].
async fn with_earlier_summary(table: &str, format: Format, [declared, stored]: [serde_json::Value; 2]) -> Arc<Fixture> {
    let (fixture, mut spec) = (Fixture::sample(), TableSpec::from_json(table).unwrap());
    spec.summaries = vec![serde_json::from_value(stored).unwrap()];
    let mut spec = ENGINE.compile_summaries(spec).await.unwrap();
    let compiled = serde_json::to_string(&spec.summaries[0].compiled).unwrap().replace("atan2", "log");
    let compiled = serde_json::from_str(&compiled).unwrap();
    spec.summaries = vec![DeclaredSummary { compiled, ..serde_json::from_value(declared).unwrap() }];
    (*fixture.spec.lock(), *fixture.format.lock()) = (spec.into(), format);
    let missing = Missing { table: "events".into(), interval: Interval::ALL, reason: String::new() };
    *fixture.failure.lock() = Some(QueryError::RowsGone(vec![missing]));
    fixture
}

async fn tries_in_table(table: &str, sql: &str, format: Format, texts: [serde_json::Value; 2]) -> Vec<String> {
    let fixture = with_earlier_summary(table, format, texts).await;
    assert!(matches!(fixture.run(sql, &[], Options::default()).await, Err(QueryError::RowsGone(_))));
    let mut tries: Vec<_> =
        fixture.scans.lock().iter().map(|it| format!("{:?} then {:?}", it.scan, it.stages)).collect();
    tries.dedup();
    tries
}

/// No text gives the function to which 0.3.0 compiled `LOG` any more, so [`tries_beside`] puts it in the place of `ATAN2`.
fn summary_of_earlier_log() -> [serde_json::Value; 2] {
    ["LOG(2, price)", "ATAN2(2, price)"].map(summary_by)
}

fn summary_by(key: &str) -> serde_json::Value {
    serde_json::json!({"by": [key], "aggregates": ["COUNT(*)"]})
}

#[tokio::test]
async fn another_text_does_not_get_the_earlier_meaning_of_a_summary() {
    let summary = || ["UPPER(CAST(domain AS VARCHAR(2)))", "UPPER(CAST(domain AS VARCHAR))"].map(summary_by);
    for (key, tries) in [("UPPER(CAST(domain AS VARCHAR(2)))", 2), ("UPPER(LEFT(domain, 2))", 1)] {
        let sql = format!("SELECT {key}, COUNT(*) FROM events GROUP BY 1");
        assert_eq!(tries_beside(&sql, Format::NEWEST, summary()).await.len(), tries, "{key}");
    }
}

#[tokio::test]
async fn an_earlier_summary_is_read_by_a_text_that_is_now_refused_or_of_another_type() {
    let choice = "COALESCE(JSON_VALUE(ext, '$.n'), 0)";
    let cases = [
        [
            "MAX(CASE WHEN id > 5 THEN id ELSE '0' END)".into(),
            "MAX(CASE WHEN id > 5 THEN id ELSE '0'::varchar END)".into(),
        ],
        [format!("SUM({choice} * id)"), format!("SUM(TEXT_TO_LONG(CAST({choice} AS VARCHAR)) * id)")],
        [
            "COUNT(*) FILTER (WHERE ext < JSON_QUERY(ext, '$.a'))".into(),
            "COUNT(*) FILTER (WHERE TO_JSON_STRING(ext) < TO_JSON_STRING(JSON_QUERY(ext, '$.a')))".into(),
        ],
        ["SUM('1' || id + 1)".into(), "SUM(TEXT_TO_LONG('1' || id) + 1)".to_owned()],
    ];
    for [declared, stored] in cases {
        let with = |total: &str| {
            let summaries = vec![DeclaredSummary { aggregates: vec![total.into()], ..Default::default() }];
            TableSpec { summaries, ..TableSpec::from_json(NESTED_SPEC).unwrap() }
        };
        let compiled = ENGINE.compile_summaries(with(&stored)).await.unwrap().summaries.remove(0).compiled;
        let mut current = with(&declared);
        current.summaries[0].compiled.clone_from(&compiled);
        let asks_for_stored = async |sql: String, are_rows_gone: bool| {
            let fixture = Fixture::nested();
            *fixture.spec.lock() = current.clone().into();
            let missing = Missing { table: "events".into(), interval: Interval::ALL, reason: String::new() };
            *fixture.failure.lock() = are_rows_gone.then(|| QueryError::RowsGone(vec![missing]));
            let _ = fixture.run(&sql, &[], Options::default()).await;
            let stored = format!("{:?}", compiled.as_ref().unwrap().aggregates().last().unwrap());
            fixture.scans.lock().iter().any(|it| format!("{:?}", it.scan).contains(&stored))
        };
        assert!(asks_for_stored(format!("SELECT {declared} FROM events"), true).await, "{declared}");
        assert!(!asks_for_stored(format!("SELECT {declared} FROM events"), false).await, "{declared}");
        assert!(!asks_for_stored(format!("SELECT {declared}, 1 < 2 < 3 FROM events"), true).await, "{declared}");
        let mut next = with(&declared);
        ENGINE.keep_refused_summaries(&mut next, &current).await.unwrap();
        assert!(ENGINE.compile_summaries(next).await.is_ok(), "{declared}");
    }
}

fn summary_of(total: &str) -> serde_json::Value {
    serde_json::json!({"aggregates": [total]})
}

/// A table with a summary of the text `declared`, and of the definition that the text `stored` has now.
async fn table_with_earlier([declared, stored]: [serde_json::Value; 2]) -> TableSpec {
    let summaries = vec![serde_json::from_value(stored).unwrap()];
    let mut spec =
        ENGINE.compile_summaries(TableSpec { summaries, ..TableSpec::from_json(SPEC).unwrap() }).await.unwrap();
    let compiled = spec.summaries[0].compiled.take();
    spec.summaries = vec![DeclaredSummary { compiled, ..serde_json::from_value(declared).unwrap() }];
    spec
}

#[tokio::test]
async fn an_earlier_text_keeps_its_meaning_only_where_its_summary_answers() {
    let value = "CASE WHEN cost > 5 THEN cost ELSE '0' END";
    let total = format!("MAX({value})");
    let spec = table_with_earlier([&*total, &*total.replace("'0'", "'0'::varchar")].map(summary_of)).await;
    let [old, recent] = ["<", ">="].map(|op| format!("events WHERE __time {op} TIMESTAMP '2026-06-01'"));
    let cases = [
        (format!("SELECT {total} FROM events"), true),
        (format!("SELECT {} FROM events e", total.replace("cost", "e.cost")), true),
        (format!("SELECT {total} FROM (SELECT * FROM {old})"), true),
        (format!("SELECT {total}, (SELECT COUNT(*) FROM (VALUES (1)) t(cost)) FROM {old}"), true),
        (format!("SELECT (SELECT {total} FROM {old}), (SELECT {total} FROM {recent})"), false),
        (format!("SELECT (SELECT {total} FROM {old}), (SELECT {total} FROM (VALUES (9), (10)) t(cost))"), false),
    ];
    for (sql, is_answered) in cases {
        let fixture = Fixture::sample();
        *fixture.spec.lock() = spec.clone().into();
        *fixture.rolled_up.lock() = Interval::new(0, time::parse("2026-06-01").unwrap()).into();
        let answer = fixture.run(&sql, &[], Options::default()).await.map(|rows| lines(&rows));
        assert_eq!(answer.is_ok(), is_answered, "{sql}: {answer:?}");
    }
}

#[tokio::test]
async fn an_earlier_summary_of_a_descending_histogram_answers_only_its_own_text() {
    for splits in ["8, 5", "4 + 4, 5"] {
        let total = format!("DS_HISTOGRAM(DS_QUANTILES_SKETCH(cost), {splits})");
        let bins =
            ["cost <= 8", "cost > 8 AND cost <= 5", "cost > 5"].map(|it| format!("COUNT(CASE WHEN {it} THEN 1 END)"));
        let spec = table_with_earlier([summary_of(&total), serde_json::json!({"aggregates": bins})]).await;
        let [old, recent] = ["<", ">="].map(|op| format!("events WHERE __time {op} TIMESTAMP '2026-06-01'"));
        let cases = [
            (format!("SELECT {total} FROM events"), true),
            (format!("SELECT {} FROM {old}", total.to_lowercase()), true),
            (format!("SELECT {total} FROM {recent}"), false),
            (format!("SELECT {total}, DS_HISTOGRAM(DS_QUANTILES_SKETCH(1), 8, 5) FROM {old}"), false),
            (format!("SELECT (SELECT {total} FROM {old}), (SELECT {total} FROM (VALUES (6), (7)) t(cost))"), false),
        ];
        for (sql, is_answered) in cases {
            let fixture = Fixture::sample();
            *fixture.spec.lock() = spec.clone().into();
            *fixture.rolled_up.lock() = Interval::new(0, time::parse("2026-06-01").unwrap()).into();
            let answer = fixture.run(&sql, &[], Options::default()).await.map(|rows| lines(&rows));
            assert_eq!(answer.is_ok(), is_answered, "{sql}: {answer:?}");
        }
    }
}

#[tokio::test]
async fn an_earlier_summary_with_a_number_in_quotes_is_read() {
    let choice = ["'0'", "'0'::varchar"].map(|it| summary_by(&format!("CASE WHEN cost > 5 THEN cost ELSE {it} END")));
    let cases = [
        ("SELECT SUM(cost * '2.5') FROM events", ["SUM(cost * '2.5')", "SUM(cost * 2)"].map(summary_of)),
        ("SELECT '2.5' + cost, COUNT(*) FROM events GROUP BY 1", ["'2.5' + cost", "2 + cost"].map(summary_by)),
        ("SELECT CASE WHEN cost > 5 THEN cost ELSE '0' END, COUNT(*) FROM events GROUP BY 1", choice),
    ];
    for (sql, texts) in cases {
        let (fixture, spec) = (Fixture::sample(), table_with_earlier(texts).await);
        (*fixture.spec.lock(), *fixture.rolled_up.lock()) = (spec.into(), Interval::ALL.into());
        assert_eq!(fixture.run(sql, &[], Options::default()).await.err(), None, "{sql}");
    }
}

#[tokio::test]
async fn an_earlier_summary_with_a_comment_that_is_now_refused_allows_a_new_column() {
    for key in ["cost + 2 /* a /* b */ -- */\n", "cost + 2 -- a\r b\n"] {
        let mut current = table_with_earlier([key, "cost + 2"].map(summary_by)).await;
        let mut next = current.clone();
        next.summaries[0].compiled = None;
        current.columns = TableSpec::from_json(NESTED_SPEC).unwrap().columns;
        assert!(ENGINE.compile_summaries(next.clone()).await.is_err(), "{key}");
        ENGINE.keep_refused_summaries(&mut next, &current).await.unwrap();
        assert!(ENGINE.compile_summaries(next).await.is_ok(), "{key}");
    }
}

#[tokio::test]
async fn an_earlier_summary_whose_condition_could_now_fail_allows_an_update() {
    let summary = |condition| serde_json::json!({"aggregates": ["SUM(cost)"], "where": condition});
    let current = table_with_earlier(["domain ~ '^a+'", "domain LIKE 'a%'"].map(summary)).await;
    let mut next = current.clone();
    next.summaries[0].compiled = None;
    ENGINE.keep_refused_summaries(&mut next, &current).await.unwrap();
    assert!(ENGINE.compile_summaries(next).await.is_ok());
}

#[tokio::test]
async fn a_former_summary_by_a_pattern_is_read_with_the_operator() {
    let (fixture, mut spec) = (Fixture::sample(), TableSpec::from_json(SPEC).unwrap());
    spec.summaries = vec![serde_json::from_value(summary_by(r#""regexp_like"(domain, '\d')"#)).unwrap()];
    let stored = ENGINE.compile_summaries(spec).await.unwrap().summaries.remove(0).compiled.unwrap();
    (*fixture.undeclared_summaries.lock(), *fixture.rolled_up.lock()) = (vec![stored], Interval::ALL.into());
    for (key, is_read) in [(r"domain ~ '\d'", true), (r"REGEXP_LIKE(domain, '\d')", false)] {
        let sql = format!("SELECT {key}, COUNT(*) FROM events GROUP BY 1");
        assert_eq!(fixture.run(&sql, &[], Options::default()).await.is_ok(), is_read, "{key}");
    }
}

#[tokio::test]
async fn during_an_upgrade_a_key_of_a_summary_does_not_stand_for_its_input() {
    let tries = |sql| tries_beside(sql, Format::V0_3, summary_of_earlier_log());
    assert_eq!(tries("SELECT price, COUNT(*) FROM events GROUP BY 1").await.len(), 1);
    // The stored key is read only in the place of the whole expression, which nodes lack.
    let of_key = tries("SELECT LOG(2, price), COUNT(*) FROM events GROUP BY 1").await;
    assert!(matches!(&of_key[..], [_, whole, _] if whole.contains("logarithm")), "{of_key:?}");
}

#[tokio::test]
async fn during_an_upgrade_the_stages_after_an_earlier_summary_have_only_what_nodes_know() {
    let sql = "SELECT LOG(2, price), COUNT(*) FROM events GROUP BY 1 ORDER BY LOG(2, COUNT(*)) LIMIT 1";
    let tries = tries_beside(sql, Format::V0_3, summary_of_earlier_log()).await;
    assert!(!tries.last().unwrap().contains("logarithm") && tries.len() == 3, "{tries:?}");
}

#[tokio::test]
async fn during_an_upgrade_a_scan_beside_an_earlier_summary_has_only_what_nodes_know() {
    let sql = "SELECT LOG(3, price) FROM events UNION ALL SELECT LOG(2, price) FROM events GROUP BY 1";
    let tries = tries_beside(sql, Format::V0_3, summary_of_earlier_log()).await;
    assert!(tries.iter().all(|it| !it.contains("Double(3.0)")), "{tries:?}");
}

#[tokio::test]
async fn an_earlier_summary_of_a_json_number_answers_only_for_its_own_spelling() {
    let summary = |value| serde_json::json!({"aggregates": ["COUNT(*)"], "where": format!("{value} = '1'")});
    for (number, tries) in [("1", 2), ("1.0", 1)] {
        let sql = format!("SELECT COUNT(*) FROM events WHERE ext = '{number}'");
        let texts = ["ext", "TO_JSON_STRING(ext)"].map(summary);
        let tried = tries_in_table(NESTED_SPEC, &sql, Format::NEWEST, texts).await;
        assert_eq!(tried.len(), tries, "{tried:?}");
    }
}

#[tokio::test]
async fn an_earlier_summary_of_a_long_json_constant_answers_only_for_its_own_spelling() {
    let summary = |value| serde_json::json!({"aggregates": ["COUNT(*)"], "where": format!("{value} = '[1,2,3,4,5]'")});
    for (first, tries) in [("1", 2), ("1.0", 1)] {
        let sql = format!("SELECT COUNT(*) FROM events WHERE ext = '[{first},2,3,4,5]'");
        let tried =
            tries_in_table(NESTED_SPEC, &sql, Format::NEWEST, ["ext", "TO_JSON_STRING(ext)"].map(summary)).await;
        assert_eq!(tried.len(), tries, "{tried:?}");
    }
}

#[tokio::test]
async fn an_earlier_summary_of_a_list_of_json_numbers_answers_for_one_of_them() {
    let summary = |value| serde_json::json!({"aggregates": ["COUNT(*)"], "where": format!("{value} IN ('1', '2')")});
    for (test, tries) in [("= '2'", 2), ("= '2.0'", 1), ("IN ('2', '3')", 1), ("<> '2'", 1)] {
        let sql = format!("SELECT COUNT(*) FROM events WHERE ext {test}");
        let tried =
            tries_in_table(NESTED_SPEC, &sql, Format::NEWEST, ["ext", "TO_JSON_STRING(ext)"].map(summary)).await;
        assert_eq!(tried.len(), tries, "{tried:?}");
    }
}

#[tokio::test]
async fn during_an_upgrade_raw_rows_do_not_get_the_earlier_meaning_of_a_summary() {
    let fixture = with_earlier_summary(SPEC, Format::V0_3, summary_of_earlier_log()).await;
    let end = time::parse("2020-01-01").unwrap();
    *fixture.rolled_up.lock() = Interval { to: end, ..Interval::ALL }.into();
    *fixture.failure.lock() = None;
    let part = |test| format!("SELECT LOG(2, price) FROM events WHERE __time {test} TIMESTAMP '2020-01-01' GROUP BY 1");
    let sql = [">=", "<"].map(part).join(" UNION ALL ");
    assert!(matches!(fixture.run(&sql, &[], Options::default()).await, Err(QueryError::RowsGone(_))));
    let raw = Interval { from: end, ..Interval::ALL }.into();
    let scans = fixture.scans.lock();
    let mut of_raw_rows = scans.iter().filter(|it| !it.intervals.intersect(&raw).is_empty());
    assert!(of_raw_rows.all(|it| !format!("{:?}", it.scan).contains("\"log\"")));
}

#[tokio::test]
async fn during_an_upgrade_a_scan_has_computed_json_and_not_its_inputs() {
    for (rest, expected) in [
        ("1 FROM events GROUP BY JSON_QUERY_ARRAY(ext, '$.a')", "keys: [Call("),
        ("COUNT(DISTINCT JSON_QUERY_ARRAY(ext, '$.a')) FROM events", "keys: [Call("),
        ("MAX(id) FROM events WHERE JSON_QUERY(ext, '$.a') IS DISTINCT FROM '1'", "keys: []"),
    ] {
        let fixture = Fixture::nested();
        *fixture.format.lock() = Format::V0_3;
        fixture.run(&format!("SELECT {rest}"), &[], Options::default()).await.unwrap();
        let scan = format!("{:?}", fixture.scans.lock()[0].scan);
        assert!(scan.contains(expected), "{scan}");
    }
}

#[tokio::test]
async fn a_summary_without_a_text_is_not_read_for_what_another_text_stores() {
    let key = "TEXT_TO_EQUAL_LONG(BOOLEAN_TO_DIGIT(JSON_VALUE(ext, '$.a'))) = 1";
    let cases = [
        (vec![], "MIN(TO_JSON_STRING(ext))", "MIN(ext)"),
        (vec![key], "MAX(CAST(ext AS VARCHAR))", "MAX(ext)"),
        (
            vec![],
            r"COUNT(*) FILTER (WHERE TO_JSON_STRING(ext) ~ '\d')",
            r"COUNT(*) FILTER (WHERE REGEXP_LIKE(TO_JSON_STRING(ext), '\d'))",
        ),
    ];
    for (by, stored, asked) in cases {
        let (fixture, mut spec) = (Fixture::sample(), TableSpec::from_json(NESTED_SPEC).unwrap());
        spec.summaries = vec![serde_json::from_value(serde_json::json!({"by": by, "aggregates": [stored]})).unwrap()];
        let mut spec = ENGINE.compile_summaries(spec).await.unwrap();
        *fixture.undeclared_summaries.lock() = spec.summaries.drain(..).filter_map(|it| it.compiled).collect();
        *fixture.spec.lock() = spec.into();
        let missing = Missing { table: "events".into(), interval: Interval::ALL, reason: String::new() };
        *fixture.failure.lock() = Some(QueryError::RowsGone(vec![missing]));
        let answer = fixture.run(&format!("SELECT {asked} FROM events"), &[], Options::default()).await;
        assert!(matches!(answer, Err(QueryError::RowsGone(_))));
        let scans = fixture.scans.lock();
        assert!(scans.iter().all(|it| it.scan == scans[0].scan), "{asked}");
    }
}

#[tokio::test]
async fn during_an_upgrade_a_scan_compares_a_string_with_a_long_unless_it_could_lose_a_digit() {
    let safe = ["1", "1.0", "1.000000000000000000000", "0.5", "1e0", "10e-1", "1e30", "x.e", "9007199254740993"];
    let fine =
        ["1.0000000000000000001", "0.99999999999999999999", "1e-400", "9007199254740993.0", "10000000000000000001E-19"];
    for (text, tries) in safe.map(|it| (it, 1)).into_iter().chain(fine.map(|it| (it, 2))) {
        for test in ["s = 1", "s > 0", "s >= 1", "s = 9007199254740993", "STRING_AS_LONG(s) = 1", "s + 0 = 1"] {
            let test = test.replace('s', &format!("LOWER(CASE WHEN won THEN '{text}' ELSE '7' END)"));
            let sql = format!("SELECT COUNT(*) FROM events WHERE {test}");
            let expected = Fixture::sample().run(&sql, &[], Options::default()).await.map(|rows| lines(&rows));
            let fails = text == "1e30" && (test.contains('+') || test.starts_with("STRING"));
            assert_eq!(expected.is_err(), fails, "{sql}");
            for format in [Format::V0_2, Format::V0_3] {
                let fixture = Fixture::sample();
                *fixture.format.lock() = format;
                let answer = fixture.run(&sql, &[], Options::default()).await.map(|rows| lines(&rows));
                assert_eq!(answer, expected, "{sql}");
                let scans = fixture.scans.lock();
                assert!(scans.iter().all(|it| format.check(&it.scan).is_ok()), "{sql}");
                assert_eq!(scans.len(), if fails { 2 } else { tries }, "{sql}");
            }
        }
    }
}
