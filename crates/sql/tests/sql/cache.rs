//! The plan cache must be used, and must never be noticed. `generated` checks the same on random queries.

use crate::fixture::{Fixture, lines};
use baton_sql::{Options, Parameter};
use baton_types::{Column, ColumnType, Intervals, TableSpec, Value, time};
use std::sync::Arc;

/// Asks `sql` with each list of texts in place of its `@`s, and expects what planning afresh gives.
async fn ask(fixture: &Arc<Fixture>, sql: &str, fillings: &[&[&str]]) {
    for filling in fillings {
        let sql = filling.iter().fold(sql.to_owned(), |sql, text| sql.replacen('@', text, 1));
        let answer = async |plan_cache| {
            let rows = fixture.run(&sql, &[], Options { time_zone: None, plan_cache, ..Options::default() }).await;
            rows.map(|rows| (lines(&rows), rows.schema))
        };
        assert_eq!(answer(true).await, answer(false).await, "{sql}");
    }
}

#[tokio::test]
async fn no_literal_of_an_earlier_query_survives() {
    let fixture = Fixture::sample();
    let count = |condition: &str| format!("SELECT COUNT(*) FROM events WHERE {condition}");
    let (early, late) = ("'2026-01-01 00:00:00'", "'2026-11-01 06:00:00'");
    let strings: &[&[&str]] = &[&["'de'", "'de'"], &["'de'", "'fr'"], &["'it''s'", "'fr'"], &["'fr'", "'fr'"]];
    let numbers: &[&[&str]] =
        &[&["0", "0"], &["1", "20"], &["20", "1"], &["1.5", "1e1"], &["9223372036854775808", "1"]];
    let times: &[&[&str]] =
        &[&[late, early], &[early, early], &[early, late], &["'never'", late], &["'2026-03-08 06:59:59.9995'", late]];
    for (condition, fillings) in [
        ("Country = @ AND Country = @", strings),
        ("Country = @ OR Country <> @", strings),
        ("@ = @", strings),
        ("LOWER(Country) IN (@, @)", strings),
        ("CASE WHEN Country = @ THEN cost END > 0 AND domain > @", strings),
        ("cost = @ OR cost > @", strings),
        ("cost > @ AND cost < @", numbers),
        ("cost NOT BETWEEN @ AND @", numbers),
        ("cost > @ * cost - @", numbers),
        ("cost > 100 / @ OR cost = @ / 0", numbers),
        ("__time >= TIMESTAMP @ AND __time < TIMESTAMP @", times),
        ("__time >= DATE @ AND \"__time\" < @", times),
        ("__time >= TO_DATE(@, 'YYYY-MM-DD') AND __time < TO_TIMESTAMP(@, 'YYYY-MM-DD HH24:MI:SS.US')", times),
        ("__time = TIME_PARSE(@) OR UPPER(domain) = 'A.COM' AND __time < CAST(@ AS TIMESTAMP)", times),
    ] {
        ask(&fixture, &count(condition), fillings).await;
    }
    let sql = "SELECT @, COUNT(*) FILTER (WHERE Country = 'de') AS \"WHERE x = 'de'\" FROM events WHERE Country = @";
    ask(&fixture, sql, strings).await;
    ask(&fixture, "SELECT cost FROM events WHERE cost > @ ORDER BY 1 LIMIT @", numbers).await;
    ask(&fixture, "SELECT (SELECT MAX(cost) FROM events WHERE cost < @), cost > @ FROM events ORDER BY cost", numbers)
        .await;
}

#[tokio::test]
async fn every_value_of_a_long_list_counts() {
    let fixture = Fixture::sample();
    // Only values beyond those that a shape keeps are in any row.
    let lists = |unused: &str, ends: [&str; 4]| ends.map(|end| format!("{}{end}", format!("{unused}, ").repeat(5)));
    let strings = lists("'?'", ["'de'", "'fr', '(,)','us'", "NULL, 'de'", "'1', '20'"]);
    let numbers = lists("777777", ["0", "1, 5, 10, 20", "0.5, 10", "1 + 9"]);
    let times = lists("TIMESTAMP '2000-01-01 00:00:00'", ["TIMESTAMP '2026-01-01 00:00:00'"; 4]);
    for (values, lists) in [
        (&["Country", "LOWER(Country)", "cost", "'de'"][..], strings),
        (&["cost", "cost * 0.5", "CAST(cost AS VARCHAR)", "CASE WHEN cost > 1 THEN 10 ELSE 0 END", "10"], numbers),
        (&["TIME_FLOOR(__time, 'P1Y')", "CAST(__time AS DATE)"], times),
    ] {
        for sql in [
            "SELECT COUNT(*) FROM events WHERE # IN (@)",
            "SELECT COUNT(*) FROM events WHERE # NOT IN (@ ) AND cost <> 3",
            "SELECT COUNT(*) FROM events WHERE (# IN (@)) IS NULL OR NOT # NOT IN (@)",
            "SELECT COUNT(*) FROM events WHERE CASE WHEN # IN (@) THEN 1 END = 1",
            "SELECT COUNT(*) FROM (SELECT * FROM events ORDER BY cost, __time LIMIT 900) WHERE # IN (@)",
        ] {
            for (value, list) in values.iter().flat_map(|value| lists.iter().map(move |list| (value, list))) {
                ask(&fixture, &sql.replace('#', value), &[&[list, list]]).await;
            }
        }
    }
}

#[tokio::test]
async fn the_lexer_finds_literals_where_the_parser_does() {
    let fixture = Fixture::sample();
    for gap in [
        "-- it's\n",
        "/* = 'x' */",
        "/* /* ' */ */",
        "--'\r'\n",
        "/*/ ' */",
        "/**/",
        " ",
        "--",
        "/*",
        "'",
        "\"",
        "$s",
        "E",
        "U&",
        "x",
        "$$",
        "1",
        ".",
        "-",
        "\u{a0}",
        "TIMESTAMP",
        "DATE ",
        "\\",
    ] {
        let sql = "SELECT COUNT(*) FROM events WHERE Country = @'de'@ OR cost = @0@";
        let fillings: [&[&str]; 5] =
            [&[gap, "", "", ""], &["", gap, "", ""], &["", "", gap, ""], &["", "", "", gap], &[gap, "", "", gap]];
        ask(&fixture, sql, &fillings).await;
    }
}

#[tokio::test]
async fn a_sliding_window_keeps_its_scan() {
    let text = |text: &str| Parameter::Value(Value::String(text.into()));
    for (condition, with_parameter) in [
        ("__time >= TIMESTAMP '@' AND __time < NOW()", false),
        ("\"__time\" BETWEEN '@' AND CURRENT_TIMESTAMP - INTERVAL '1' HOUR AND won", false),
        ("__time >= CAST(TIME_PARSE('@') AS DATE) AND (Country LIKE domain OR Country = 'DE')", false),
        ("TIME_IN_INTERVAL(__time, '@/P1Y') -- asked at @", false),
        ("__time > ?", true),
    ] {
        let fixture = Fixture::sample();
        for start in ["2026-01-01 00:00:00", "2026-02-01 00:00:00"] {
            let sql =
                format!("SELECT domain, COUNT(*) FROM events WHERE {} \nGROUP BY 1", condition.replace('@', start));
            let parameters = Vec::from_iter(with_parameter.then(|| text(start)));
            *fixture.now.lock() += time::SECOND;
            fixture.run(&sql, &parameters, Options::default()).await.unwrap();
        }
        let scans = fixture.scans.lock();
        assert!(Arc::ptr_eq(&scans[0].scan, &scans[1].scan), "{condition} was planned twice");
        assert!(scans[0].intervals != scans[1].intervals && scans[1].intervals != Intervals::all(), "{condition}");
    }
}

#[tokio::test]
async fn no_time_of_an_earlier_comparison_survives() {
    let fixture = Fixture::sample();
    let times =
        ["'2026-01-01 00:00:00'", "'2026-11-01 06:00:00'", "'2026-03-08 06:59:59.9995'", "'0001-01-01 00:00:00'"];
    for test in [
        "__time >= TIMESTAMP @",
        "__time <= TIMESTAMP @ - INTERVAL '1' MONTH",
        "NOT __time > TIMESTAMP @ + INTERVAL '7' DAY OR won",
        "__time BETWEEN TIMESTAMP @ AND DATE_TRUNC('day', NOW()) AND cost > 0",
        "__time = TIMESTAMP @",
        "NOW() - INTERVAL '200' DAY < __time",
    ] {
        for sql in [
            "SELECT COUNT(*) FILTER (WHERE #), SUM(cost), COUNT(DISTINCT domain) FILTER (WHERE #) FROM events",
            "SELECT CASE WHEN # THEN 'now' ELSE 'then' END, SUM(CASE WHEN # THEN cost ELSE 0 END) FROM events GROUP BY 1 ORDER BY 1",
            "SELECT CASE WHEN # THEN 1 END, COUNT(*) FROM events GROUP BY CASE WHEN # THEN 1 END ORDER BY 1",
            "SELECT #, COUNT(*) FROM events GROUP BY 1 ORDER BY 1",
            "SELECT COUNT(*) FROM events WHERE CASE WHEN # THEN cost END > 1",
            "SELECT won, MAX(cost) FILTER (WHERE #) FROM events GROUP BY ROLLUP(won) ORDER BY 1, 2",
            "SELECT COUNT(*) FILTER (WHERE #) FROM (SELECT MAX(__time) AS __time, won, cost FROM events GROUP BY 2, 3)",
            "SELECT COUNT(*) FILTER (WHERE #) FROM events WHERE domain IN (SELECT domain FROM copy_of_events WHERE won)",
        ] {
            for time in times {
                *fixture.now.lock() += 9 * time::HOUR;
                ask(&fixture, &sql.replace('#', test), &[&[time, time]]).await;
            }
        }
    }
}

#[tokio::test]
async fn periods_of_local_times_are_the_same_from_a_cached_plan() {
    let fixture = Fixture::sample();
    // New York's clocks skip the second time, and show the third twice.
    let times = ["'2026-01-01 00:00'", "'2026-03-08 02:30'", "'2026-11-01 01:30'", "'2026-03-08 07:00+01'"];
    for test in [
        "__time >= TIMESTAMP @",
        "__time >= TIMESTAMP @ AT TIME ZONE 'America/Halifax'",
        "__time < TIMESTAMP @ AT TIME ZONE 'America/La_Paz'",
        "__time < TIMESTAMP @ AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo'",
        "__time BETWEEN TIMESTAMP @ AND NOW() AT TIME ZONE 'Asia/Tokyo'",
        "__time AT TIME ZONE 'America/La_Paz' >= TIMESTAMP @",
        "NOW() > __time AND TIMESTAMP @ <= __time AT TIME ZONE 'America/La_Paz'",
        "__time >= DATE_TRUNC('day', NOW() AT TIME ZONE 'Asia/Tokyo') AT TIME ZONE 'Asia/Tokyo' - INTERVAL '60' DAY",
    ] {
        for sql in [
            "SELECT COUNT(*) FILTER (WHERE #) AS n FROM events",
            "SELECT CASE WHEN # THEN 'now' END AS period, COUNT(*) FROM events GROUP BY 1 ORDER BY 1",
        ] {
            for (zone, time) in ["UTC", "America/New_York"].into_iter().flat_map(|zone| times.map(|it| (zone, it))) {
                *fixture.now.lock() += 9 * time::HOUR;
                let (sql, time_zone) = (sql.replace('#', test).replace('@', time), baton_types::Zone::named(zone));
                let answer = async |plan_cache| {
                    let rows = fixture.run(&sql, &[], Options { time_zone, plan_cache, ..Options::default() }).await;
                    rows.map(|rows| lines(&rows))
                };
                assert_eq!(answer(true).await, answer(false).await, "{sql} in {zone}");
            }
        }
    }
}

/// Only a cached plan gives two results the very same schema.
#[tokio::test]
async fn a_comparison_of_periods_keeps_its_plan() {
    let fixture = Fixture::sample();
    for sql in [
        "SELECT SUM(cost) FILTER (WHERE __time >= TIMESTAMP '@'), COUNT(*) FILTER (WHERE won AND __time < TIMESTAMP '@' - INTERVAL '91' DAY) FROM events",
        "SELECT CASE WHEN __time >= TIMESTAMP '@' THEN 'now' ELSE 'before' END, AVG(cost) FROM events GROUP BY 1",
        "SELECT SUM(CASE WHEN __time BETWEEN NOW() - INTERVAL '2' HOUR AND NOW() THEN cost ELSE 0 END) FROM events",
        "SELECT COUNT(*) FILTER (WHERE __time >= DATE_TRUNC('day', NOW()) - INTERVAL '1' MONTH) FROM events",
    ] {
        let schema = async |at| fixture.run(&sql.replace('@', at), &[], Options::default()).await.unwrap().schema;
        let (first, second) = (schema("2026-01-01 00:00:00").await, schema("2026-02-01 00:00:00").await);
        assert!(Arc::ptr_eq(&first, &second), "{sql} was planned twice");
    }
}

#[tokio::test]
async fn a_changed_table_is_planned_anew() {
    let (fixture, sql) = (Fixture::sample(), "SELECT * FROM events WHERE cost = 10 AND 'only this test' IS NOT NULL");
    let width = async || fixture.run(sql, &[], Options::default()).await.map(|rows| rows.schema.fields().len());
    assert_eq!(width().await, Ok(7));
    let mut spec = TableSpec::clone(&fixture.spec.lock());
    spec.columns.push(Column { name: "added".into(), kind: ColumnType::Long });
    *fixture.spec.lock() = Arc::new(spec.clone());
    assert_eq!(width().await, Ok(8));
    *fixture.spec.lock() = Arc::new(TableSpec { name: "renamed".into(), ..spec });
    assert!(width().await.is_err());
}

#[tokio::test]
async fn users_who_may_and_may_not_know_sizes_both_keep_their_plans() {
    let (fixture, sql) = (Fixture::sample(), "SELECT COUNT(*) FROM events JOIN copy_of_events USING (domain)");
    for rows in [Some(9), None, Some(9), None] {
        *fixture.rough_rows.lock() = rows;
        fixture.run(sql, &[], Options::default()).await.unwrap();
    }
    let scans = fixture.scans.lock();
    let (first, again) = scans.split_at(4);
    assert!(again.len() == 4 && first.iter().zip(again).all(|(a, b)| Arc::ptr_eq(&a.scan, &b.scan)));
}
