//! The SQL in a table file's summaries.

use crate::fixture::{ENGINE, NESTED_SPEC, SPEC};
use baton_types::{DeclaredSummary, Summary, TableSpec};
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
        json!({"aggregates": ["SUM(CAST(price AS DECIMAL(6, 2)))"], "where": "CAST(price AS DECIMAL(6, 1)) > 1"}),
        json!({"by": ["SUBSTRING(domain FROM '(co|com)')"], "aggregates": ["COUNT(*)"]}),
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
