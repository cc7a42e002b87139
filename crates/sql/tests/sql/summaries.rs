//! The SQL in a table file's summaries.

use crate::fixture::{ENGINE, NESTED_SPEC, SPEC};
use baton_types::{DeclaredSummary, Format, Summary, TableSpec};
use serde_json::json;
use std::sync::Arc;

async fn compile(table: &str, declared: DeclaredSummary) -> Arc<Summary> {
    let spec = TableSpec { summaries: vec![declared.clone()], ..TableSpec::from_json(table).unwrap() };
    let compiled = ENGINE.compile_summaries(spec).await.unwrap_or_else(|error| panic!("{declared:?}: {error}"));
    compiled.summary_definitions().unwrap().remove(0).unwrap()
}

/// Advice is printed as a table file, which must declare the very summaries that were chosen.
#[tokio::test]
async fn a_definition_survives_being_written_as_sql() {
    let cases = [
        json!({"by": ["Country", "domain"], "aggregates": ["AVG(cost)", "APPROX_QUANTILE(price)", "MIN(Country)"]}),
        json!({"by": ["cost % 10", "won"], "aggregates": ["SUM(price * 2.5)", "SUM(CAST(big AS DOUBLE) / 3)"]}),
        json!({"by": ["cost >= 500"], "aggregates": ["COUNT(*) FILTER (WHERE domain LIKE 'a''%' OR won)"]}),
        json!({"by": ["CASE WHEN cost < 10 THEN 'low' ELSE domain END"], "aggregates": ["APPROX_QUANTILE(cost + 1, 0.9)"]}),
        json!({"by": ["TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kolkata')"], "aggregates": ["MAX(__time)"]}),
        json!({"by": ["SUBSTRING(domain, 2, 3)", "REGEXP_EXTRACT(domain, '[\\w-]+')"], "aggregates": ["COUNT(*)"]}),
        json!({"by": ["domain > 5.5", "domain = big", "LOG(2, price)"], "aggregates": ["SUM(domain + 1)", "SUM(domain * 1.0)"]}),
        json!({"by": ["__time - TIMESTAMP '2026-01-01' > INTERVAL '1' DAY"], "aggregates": ["COUNT(*)"]}),
        json!({"by": ["DATE_TRUNC('week', __time)"], "aggregates": ["COUNT(*)"]}),
        json!({"aggregates": ["COUNT(*)"], "where": "domain <> 'x' AND \"Country\" IN ('DE', 'FR')"}),
        json!({"sort_by": ["cost"], "columns": ["price"], "where": "won AND big IS NOT NULL"}),
    ];
    let nested_cases = [
        json!({"by": ["tags", "born", "JSON_VALUE(ext, '$.os')"], "aggregates": ["SUM(JSON_VALUE(ext, '$.n'))"]}),
        json!({"by": ["ARRAY_CONTAINS(tags, 'it''s')", "ARRAY_LENGTH(sizes)"], "aggregates": ["MAX(born)"]}),
        json!({"aggregates": ["COUNT(*)"], "where": "ARRAY_OVERLAP(prices, ARRAY[2, NULL]) AND JSON_VALUE(ext, '$.n') > 1"}),
    ];
    let with_table = |table| move |case| (table, case);
    for (table, case) in cases.map(with_table(SPEC)).into_iter().chain(nested_cases.map(with_table(NESTED_SPEC))) {
        let summary = compile(table, serde_json::from_value(case).unwrap()).await;
        let written = DeclaredSummary::of(&summary);
        assert_eq!(compile(table, written.clone()).await, summary, "{written:?}");
    }
}

#[tokio::test]
async fn an_update_keeps_an_interval_as_an_earlier_release_read_it() {
    let declared = |key| serde_json::from_value(json!({"by": [key], "aggregates": ["COUNT(*)"]})).unwrap();
    let misread = "TIME_FLOOR(__time + -INTERVAL '5 hours 30 minutes', 'P1D')";
    let earlier = compile(SPEC, declared("TIME_FLOOR(__time + INTERVAL '-270 minutes', 'P1D')")).await;
    let mut current = TableSpec::from_json(SPEC).unwrap();
    current.keep.raw = Some(serde_json::from_value(json!("30d")).unwrap());
    current.summaries = vec![declared(misread)];
    let mut next = ENGINE.compile_summaries(current.clone()).await.unwrap();
    assert_ne!(next.summaries[0].compiled.as_ref(), Some(&earlier));
    current.summaries[0].compiled = Some(earlier.clone());
    ENGINE.keep_earlier_definitions(&mut next, &current, Format::NEWEST).await;
    assert_eq!(next.summaries[0].compiled, Some(earlier));
}

#[tokio::test]
async fn an_update_keeps_an_earlier_definition_if_days_without_raw_rows_may_have_it() {
    let declared = |key| serde_json::from_value(json!({"by": [key], "aggregates": ["COUNT(*)"]})).unwrap();
    let earlier = compile(SPEC, declared(r#"LOWER("substr"(domain, 2))"#)).await;
    for (raw, format, is_kept) in
        [(true, Format::NEWEST, true), (false, Format::V0_2, true), (false, Format::NEWEST, false)]
    {
        let mut current = TableSpec::from_json(SPEC).unwrap();
        current.keep.raw = raw.then(|| serde_json::from_value(json!("30d")).unwrap());
        current.summaries = vec![declared("LOWER(SUBSTRING(domain, 2))")];
        let mut next = ENGINE.compile_summaries(current.clone()).await.unwrap();
        current.summaries[0].compiled = Some(earlier.clone());
        ENGINE.keep_earlier_definitions(&mut next, &current, format).await;
        assert_eq!(next.summaries[0].compiled.as_ref() == Some(&earlier), is_kept, "{raw} {format}");
    }
}
