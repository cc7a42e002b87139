//! Estimates through the whole SQL layer, on real segments whose draws are made anew for each trial.

use crate::fixture::{Fixture, lines};
use baton_sql::{Accuracy, Options, Rows};
use baton_types::{
    Column, ColumnType, Interval, QueryError, Snapshot, TableScan, Value,
    sample::{Method, Sampling, Weight},
    scan::{Filter, Scan},
};
use datafusion::arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::cast,
    datatypes::{DataType, Float64Type},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
};

const ALLOWED: Options = Options {
    may_stream: false,
    starts_guarded: false,
    narrows_joined_times: false,
    time_zone: None,
    plan_cache: true,
    estimate: true,
    estimate_rows: None,
    row_limit: None,
    dialect: baton_sql::Dialect::BATON,
    join_rewrites: true,
    partitioned: None,
};
const PLAIN: Sampling = Sampling { method: Method::UNWEIGHTED, level: 6 };

/// Domains are of all sizes and countries of one. Costs have a heavy tail, and prices both signs. Both may be null.
static EVENTS: LazyLock<Arc<Fixture>> = LazyLock::new(|| {
    let mut rng = StdRng::seed_from_u64(1);
    let event = |time: i64| {
        let domain = format!("d{}", 200_f64.powf(rng.random()) as u32);
        let cost = rng.random_bool(0.9).then(|| (10.0 * rng.random::<f64>().powf(-1.0 / 1.2)) as i64);
        let price = rng.random_bool(0.7).then(|| f64::from(rng.random_range(-200..1_000)) / 4.0);
        let (country, user, won) =
            (format!("c{}", rng.random_range(0..150)), rng.random_range(0..20_000), rng.random_bool(0.2));
        json!({"__time": time, "domain": domain, "Country": country, "cost": cost, "price": price, "big": user, "won": won}).to_string()
    };
    Fixture::new(&(0..60_000).map(event).collect::<Vec<_>>())
});

fn weighted() -> Sampling {
    let weights = vec![Weight { column: Column { name: "cost".into(), kind: ColumnType::Long }, scale_log2: 6 }];
    Sampling { method: Method::Rows { weights }, level: 6 }
}

fn numbers(column: &ArrayRef) -> Vec<Option<f64>> {
    cast(column, &DataType::Float64).unwrap().as_primitive::<Float64Type>().iter().collect()
}

/// The first column, which names the groups.
fn keys(rows: &Rows) -> Vec<String> {
    lines(rows).iter().map(|line| line.split(" | ").next().unwrap().to_owned()).collect()
}

/// For each group, the true value of every column.
async fn truth(sql: &str) -> BTreeMap<String, Vec<Option<f64>>> {
    let unlimited = sql.split(" ORDER BY").next().unwrap().replace("APPROX_COUNT_DISTINCT(", "COUNT(DISTINCT ");
    let rows = EVENTS.run(&unlimited, &[], Options::default()).await.unwrap();
    let columns: Vec<_> = rows.batches[0].columns().iter().map(numbers).collect();
    keys(&rows)
        .into_iter()
        .enumerate()
        .map(|(row, key)| (key, columns.iter().map(|column| column[row]).collect()))
        .collect()
}

#[tokio::test]
async fn bounds_hold_the_true_values() {
    const AGGREGATES: &str = "COUNT(*) AS n, COUNT(price), SUM(cost) AS spend, SUM(price), AVG(cost), AVG(price) AS mean, \
        100.0 * COUNT(*) FILTER (WHERE won) / COUNT(*), SUM(cost) / NULLIF(COUNT(cost), 0), SAFE_DIVIDE(SUM(price), SUM(cost)), \
        SUM(CASE WHEN won THEN cost * 2 - big ELSE 0 END), ROUND(COALESCE(SUM(price), 0) / 1000 - COUNT(*), 1), \
        APPROX_QUANTILE(price, 0.5), APPROX_QUANTILE(cost, 0.9)";
    let queries = [
        format!("SELECT 'all', {AGGREGATES} FROM events"),
        format!("SELECT domain, {AGGREGATES} FROM events GROUP BY 1"),
        format!("SELECT domain, {AGGREGATES} FROM events WHERE won GROUP BY 1 ORDER BY spend DESC LIMIT 10"),
        format!("SELECT \"Country\", {AGGREGATES} FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 5"),
        format!("SELECT \"Country\", {AGGREGATES} FROM events GROUP BY 1 ORDER BY n, 1 LIMIT 5 OFFSET 1"),
        format!("SELECT \"Country\", {AGGREGATES} FROM events GROUP BY 1 ORDER BY mean DESC, 1 LIMIT 5"),
        "SELECT domain, APPROX_COUNT_DISTINCT(big), COUNT(*) / APPROX_COUNT_DISTINCT(big)::DOUBLE, MAX(cost) FROM events GROUP BY 1".into(),
    ];
    for (sql, sampling) in queries.iter().flat_map(|sql| [(sql, PLAIN), (sql, weighted())]) {
        let (truth, mut tallies) = (truth(sql).await, BTreeMap::<usize, (u32, u32)>::new());
        for seed in 0..100 {
            let rows = EVENTS.sampled(seed, sampling.clone()).run(sql, &[], ALLOWED).await.unwrap();
            let (estimate, keys) = (rows.accuracy.estimate().expect(sql), keys(&rows));
            for column in &estimate.estimated_columns {
                let [lows, highs] = estimate.ends_of(*column).unwrap().each_ref().map(numbers);
                for (row, key) in keys.iter().enumerate() {
                    let Some(value) = truth[key][*column] else { continue };
                    let (held, all) = tallies.entry(*column).or_default();
                    *held += u32::from(lows[row].is_some_and(|low| low <= value) && highs[row] >= Some(value));
                    *all += 1;
                }
                let Some(Some([Value::Long(low), Value::Long(high)])) = estimate.unseen.as_ref().map(|it| &it[*column])
                else {
                    continue;
                };
                let unseen = truth.iter().filter(|(key, _)| !sql.contains("LIMIT") && !keys.contains(key));
                assert!(
                    unseen.filter_map(|(_, row)| row[*column]).all(|value| (*low..=*high).contains(&(value as i64))),
                    "{sql}"
                );
            }
        }
        println!("{sampling}: {tallies:?}");
        assert!(tallies.values().all(|(held, all)| held * 100 >= all * 95), "{sql}, {sampling}: {tallies:?}");
    }
}

#[tokio::test]
async fn an_estimate_is_the_same_computation_on_the_sample() {
    let inverse =
        "CASE WHEN cost > 512 THEN 1 WHEN cost > 256 THEN 8 WHEN cost > 128 THEN 16 WHEN cost > 64 THEN 32 ELSE 64 END";
    for (sampling, inverse) in [(PLAIN, "64"), (weighted(), inverse)] {
        let fixture = EVENTS.sampled(0, sampling);
        let sample = format!("(SELECT *, {inverse} AS u FROM events) WHERE __draw >= ROUND(LOG2(u))");
        let tail = "GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 7 OFFSET 2";
        let asked = format!("SELECT domain, COUNT(*), SUM(cost), AVG(price) FROM events {tail}");
        let by_hand = format!(
            "SELECT domain, SUM(u), SUM(cost * u), SUM(price * u) / SUM(u) FILTER (WHERE price IS NOT NULL) FROM {sample} {tail}"
        );
        let estimated = fixture.run(&asked, &[], ALLOWED).await.unwrap();
        assert_eq!(fixture.scans.lock()[0].scan.top.as_ref().unwrap().limit, Some(10));
        assert_eq!(lines(&estimated), lines(&fixture.run(&by_hand, &[], Options::default()).await.unwrap()));
    }
}

#[tokio::test]
async fn summarised_time_is_exact_and_tightens_the_bounds() {
    let sql =
        "SELECT won, COUNT(*), SUM(price), AVG(price), 1.0 * COUNT(cost) / COUNT(*) FROM events GROUP BY 1 ORDER BY 1";
    let by_hand = "SELECT won, SUM(u), SUM(u * price), SUM(u * price) / SUM(u) FILTER (WHERE price IS NOT NULL), \
        1.0 * SUM(u) FILTER (WHERE cost IS NOT NULL) / SUM(u) FROM (SELECT *, CASE WHEN TIMESTAMP_TO_MILLIS(__time) \
        BETWEEN 1000 AND 57999 THEN 1 ELSE 64 END AS u FROM events) WHERE u = 1 OR __draw >= 6 GROUP BY 1 ORDER BY 1";
    let (truth, mut held) = (truth(sql).await, [0; 4]);
    for seed in 0..200 {
        let fixture = EVENTS.sampled(seed, PLAIN);
        let sampled = fixture.run(sql, &[], ALLOWED).await.unwrap();
        *fixture.summarised.lock() = Interval::new(1_000, 58_000).into();
        let mixed = fixture.run(sql, &[], ALLOWED).await.unwrap();
        assert_eq!(lines(&mixed), lines(&fixture.run(by_hand, &[], Options::default()).await.unwrap()));
        for (column, held) in (1..).zip(&mut held) {
            let ends = |rows: &Rows| {
                rows.accuracy.estimate().unwrap().ends_of(column).unwrap().each_ref().map(|it| numbers(it)[0].unwrap())
            };
            let ([low, high], [wide_low, wide_high]) = (ends(&mixed), ends(&sampled));
            // The deviation falls by the root of 20, but the allowance for missed rows stays as it is.
            assert!(2.0 * (high - low) < wide_high - wide_low, "column {column}");
            *held += u32::from((low..=high).contains(&truth["false"][column].unwrap()));
        }
    }
    assert!(held.iter().all(|held| *held >= 190), "{held:?}");
}

#[tokio::test]
async fn the_certain_rows_of_a_top_n_are_in_the_true_one() {
    let sql = "SELECT domain, COUNT(*) AS n FROM events GROUP BY 1 ORDER BY n DESC LIMIT 20";
    let winners = keys(&EVENTS.run(sql, &[], Options::default()).await.unwrap());
    for seed in 0..20 {
        let rows = EVENTS.sampled(seed, Sampling { level: 3, ..PLAIN }).run(sql, &[], ALLOWED).await.unwrap();
        let certain = rows.accuracy.estimate().unwrap().certain_rows.unwrap();
        assert!(
            (5..20).contains(&certain) && keys(&rows)[..certain].iter().all(|key| winners.contains(key)),
            "{certain}"
        );
    }
}

#[tokio::test]
async fn marks_ask_for_the_same_estimate_and_leave_the_rest_exact() {
    let fixture = EVENTS.sampled(0, PLAIN);
    let run = async |sql: &str, options| fixture.run(sql, &[], options).await.unwrap();
    let allowed = run("SELECT SUM(price) / 2 FROM events", ALLOWED).await;
    let [low, high] = allowed.accuracy.estimate().unwrap().ends_of(0).unwrap();
    let marks = "SELECT ESTIMATE(SUM(price) / 2), ESTIMATE_LOW(SUM(price) / 2), ESTIMATE_HIGH(SUM(price) / 2), MAX(cost) FROM events";
    let marked = run(marks, Options::default()).await;
    assert_eq!(marked.batches[0].columns()[..3], [allowed.batches[0].column(0), low, high].map(Clone::clone));
    assert_eq!(marked.accuracy.estimate().unwrap().estimated_columns, [0]);

    let exact = lines(
        &run("SELECT SUM(price) / 2, SUM(price) / 2, SUM(price) / 2, MAX(cost) FROM events", Options::default()).await,
    );
    assert_eq!(lines(&run(marks, Options { estimate_rows: Some(1 << 20), ..Options::default() }).await), exact);
    assert!(lines(&marked)[0].ends_with(exact[0].rsplit('|').next().unwrap()));
    // The plan that was cached for an estimate must not serve the same text without one.
    assert!(matches!(run("SELECT SUM(price) / 2 FROM events", Options::default()).await.accuracy, Accuracy::Exact));
    assert_eq!(
        lines(&run("SELECT ESTIMATE(COUNT(price)) > 0, COUNT(*) FROM events", Options::default()).await),
        ["true | 60000"]
    );
}

#[tokio::test]
async fn what_cannot_be_estimated_is_exact_or_refused_with_the_reason() {
    let fixture = EVENTS.sampled(0, PLAIN);
    let cases = [
        ("SELECT MAX(price) FROM events", "MIN and MAX"),
        ("SELECT COUNT(*), MAX(price + 1) FROM events", "MIN and MAX"),
        ("SELECT domain, COUNT(*), MAX(price) FROM events GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 3", "MIN and MAX"),
        ("SELECT COUNT(DISTINCT big) FROM events", "always exact"),
        ("SELECT APPROX_COUNT_DISTINCT(big / 2) FROM events", "long or string column"),
        ("SELECT SUM(1.0 / price) FROM events WHERE price > 0", "nothing bounds"),
        ("SELECT domain FROM events GROUP BY 1 HAVING COUNT(*) > 900 ORDER BY 1", "HAVING"),
        ("SELECT won, SUM(COUNT(*)) OVER () FROM events GROUP BY 1 ORDER BY 1", "windows"),
        ("SELECT COUNT(*) FROM (SELECT big FROM events GROUP BY 1)", "single GROUP BY"),
        ("SELECT won, COUNT(*) FROM events GROUP BY ROLLUP (1) ORDER BY 2", "grouping sets"),
        ("SELECT DISTINCT won FROM events ORDER BY 1", "counts, sums"),
        ("SELECT CAST(COUNT(*) AS VARCHAR) FROM events", "no bounds"),
        ("SELECT won FROM events GROUP BY 1 ORDER BY ESTIMATE_LOW(COUNT(*))", "ordered by"),
    ];
    for (sql, reason) in cases {
        let rows = fixture.run(sql, &[], ALLOWED).await.unwrap();
        assert!(
            matches!(&rows.accuracy, Accuracy::NotEstimated(why) if why.contains(reason)),
            "{sql}: {:?}",
            rows.accuracy
        );
        assert_eq!(lines(&rows), lines(&EVENTS.run(sql, &[], Options::default()).await.unwrap()));
        let limited = fixture.run(sql, &[], Options { estimate_rows: Some(10), ..ALLOWED }).await;
        assert!(matches!(&limited, Err(QueryError::NotEstimable(why)) if why.contains(reason)), "{sql}: {limited:?}");
    }
    for sql in [
        "SELECT STDDEV(cost) FROM events",
        "SELECT STDDEV(cost) FROM (SELECT cost FROM events LIMIT 1000)",
        "SELECT a.cost FROM events a JOIN events b ON a.big = b.big",
        "SELECT RANK() OVER (ORDER BY cost) FROM events",
    ] {
        let limited = fixture.run(sql, &[], Options { estimate_rows: Some(10), ..ALLOWED }).await;
        assert!(matches!(&limited, Err(QueryError::NotEstimable(_))), "{sql}");
    }
    let listed =
        fixture.run("SELECT * FROM events LIMIT 1", &[], Options { estimate_rows: Some(10), ..ALLOWED }).await.unwrap();
    assert!(matches!(listed.accuracy, Accuracy::Exact) && listed.schema.fields().len() == 7);
}

/// The lines of a result, without their last column.
fn all_but_last(rows: &Rows) -> Vec<String> {
    lines(rows).iter().map(|line| line.rsplit_once(" | ").unwrap().0.to_owned()).collect()
}

#[tokio::test]
async fn extremes_beside_an_estimate_are_exact() {
    const EXTREMES: &str = "MIN(price), MAX(price), MAX(big), MIN(big) FILTER (WHERE cost > 300), MAX(__time)";
    let queries = [
        format!("SELECT {EXTREMES}, COUNT(*) FROM events"),
        format!("SELECT {EXTREMES}, COUNT(*) FROM events WHERE big < 3"),
        format!("SELECT won, {EXTREMES}, AVG(price) FROM events WHERE big > 57 AND price <= 100 GROUP BY 1"),
        format!("SELECT domain, {EXTREMES}, SUM(cost) FROM events GROUP BY 1"),
        format!("SELECT NULLIF(domain, 'd7'), cost > 99, {EXTREMES}, COUNT(*) FROM events GROUP BY 1, 2"),
        format!("SELECT cost, {EXTREMES}, COUNT(*) + APPROX_COUNT_DISTINCT(big) FROM events GROUP BY 1"),
        "SELECT big / 1000, MIN(big), MAX(big), COUNT(*) FROM events GROUP BY 1".into(),
        "SELECT big, MAX(price), COUNT(*) FROM events GROUP BY 1".into(),
    ];
    for sql in &queries {
        let truth = all_but_last(&EVENTS.run(sql, &[], Options::default()).await.unwrap());
        let truth = BTreeSet::from_iter(truth);
        for seed in 0..12 {
            let sampling = [PLAIN, weighted(), Sampling { level: 3, ..PLAIN }][seed as usize % 3].clone();
            let fixture = EVENTS.sampled(seed, sampling);
            *fixture.summarised.lock() = Interval::new(0, if seed % 4 == 0 { 30_000 } else { 0 }).into();
            let rows = fixture.run(sql, &[], ALLOWED).await.unwrap();
            assert_eq!(rows.accuracy.estimate().expect(sql).estimated_columns, [rows.schema.fields().len() - 1]);
            let found = all_but_last(&rows);
            assert!(!found.is_empty() && fixture.scans.lock().len() <= 5, "{sql}");
            assert_eq!(found.iter().find(|line| !truth.contains(*line)), None, "{sql}, with the seed {seed}");
        }
    }
    let strict = Options { estimate_rows: Some(10), ..ALLOWED };
    let refused = EVENTS.sampled(0, PLAIN).run(&queries[0], &[], strict).await;
    assert!(matches!(&refused, Err(QueryError::NotEstimable(why)) if why.contains("MIN and MAX")), "{refused:?}");
}

#[tokio::test]
async fn extremes_are_sought_only_beyond_those_of_the_sample() {
    let fixture = EVENTS.sampled(0, PLAIN);
    let sql = "SELECT won, MAX(big), MIN(big), COUNT(*) FROM events GROUP BY 1";
    fixture.run(sql, &[], ALLOWED).await.unwrap();
    let scans = fixture.scans.lock().clone();
    assert_eq!(scans.len(), 2);
    let count = TableScan { scan: Scan::count(scans[1].scan.filter.clone()).into(), ..scans[1].clone() };
    let beyond = numbers(fixture.scan(&count).await.unwrap().column(0))[0].unwrap();
    assert!((1.0..2_000.0).contains(&beyond), "{beyond} of 60,000 rows");
    // Its thresholds are stored values, which must not be logged.
    assert!(scans[1].without_stored_values().filter.is_true());

    // The filter shows that no row is below the sample's least value.
    let fixture = EVENTS.sampled(0, PLAIN);
    let rows = fixture.run("SELECT MIN(cost), MAX(big), COUNT(*) FROM events WHERE cost > 11", &[], ALLOWED).await;
    assert!(lines(&rows.unwrap())[0].starts_with("12 | "));
    let filter = fixture.scans.lock()[1].scan.filter.clone();
    assert!(filter.conjuncts().iter().all(|it| matches!(it, Filter::Range(..))), "{filter:?}");
}

#[tokio::test]
async fn a_sample_without_a_matching_row_still_bounds_the_answer() {
    let fixture = EVENTS.sampled(0, PLAIN);
    let rows =
        fixture.run("SELECT COUNT(*), SUM(big), AVG(big) FROM events WHERE big < 0", &[], ALLOWED).await.unwrap();
    let ends = &rows.accuracy.estimate().unwrap().ends;
    assert_eq!(lines(&rows), ["0 | NULL | NULL"]);
    assert_eq!(
        ends.iter().map(|end| numbers(end)[0].unwrap()).collect::<Vec<_>>(),
        [0.0, 324.0, 0.0, 6_635_520.0, 0.0, 20_480.0]
    );
    for sql in [
        "SELECT domain, COUNT(*) FROM events WHERE big < 0 GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
        "SELECT won, AVG(big) FROM events GROUP BY 1 ORDER BY 2 LIMIT 3 OFFSET 9",
    ] {
        let rows = fixture.run(sql, &[], ALLOWED).await.unwrap();
        assert!(rows.count() == 0 && rows.accuracy.estimate().unwrap().ends[0].is_empty());
    }
}

#[tokio::test]
async fn a_divisor_that_the_sample_missed_gives_null_with_bounds() {
    let fixture = EVENTS.sampled(0, PLAIN);
    let unsampled =
        fixture.run("SELECT MIN(TIMESTAMP_TO_MILLIS(__time)) FROM events WHERE __draw = 0", &[], Options::default());
    let few = format!("COUNT(*) FILTER (WHERE __time = MILLIS_TO_TIMESTAMP({}))", lines(&unsampled.await.unwrap())[0]);
    let sql = format!(
        "SELECT 'all', SUM(big) / {few}, SUM(price) / {few}, CAST(1e6 / {few} AS BIGINT) FROM events ORDER BY 2"
    );
    let rows = fixture.run(&sql, &[], ALLOWED).await.unwrap();
    assert_eq!(lines(&rows), ["all | NULL | NULL | NULL"]);
    for (column, value) in truth(&sql).await["all"].iter().enumerate().skip(1) {
        let [low, high] =
            rows.accuracy.estimate().unwrap().ends_of(column).unwrap().each_ref().map(|it| numbers(it)[0]);
        assert!(low.is_some() && low <= *value && *value <= high, "column {column}");
    }
}

#[tokio::test]
async fn a_query_on_the_draws_is_not_estimated() {
    let fixture = EVENTS.sampled(0, PLAIN);
    for sql in [
        "SELECT COUNT(*) FROM events WHERE __draw < 3",
        "SELECT __draw, COUNT(*) FROM events GROUP BY 1",
        "SELECT SUM(cost) FILTER (WHERE __draw > 3) FROM events",
    ] {
        assert!(matches!(fixture.run(sql, &[], ALLOWED).await.unwrap().accuracy, Accuracy::NotEstimated(_)), "{sql}");
    }
}

#[tokio::test]
async fn explain_shows_the_samples() {
    let sql = "EXPLAIN ANALYZE SELECT won, COUNT(*), APPROX_COUNT_DISTINCT(big), MAX(cost) FROM events GROUP BY 1";
    let mut shown = lines(&EVENTS.sampled(0, weighted()).run(sql, &[], ALLOWED).await.unwrap());
    shown.retain(|line| !line.starts_with("    "));
    let scans = ["all rows", "1 in 64 rows, weighted by cost", "1 in 64 values of big"]
        .map(|it| format!("  Scan: events, {it}"));
    assert_eq!(shown[1..4], scans);
}
