//! A table file's `as` and `where`, from their text to the rows that they give.

use crate::fixture::ENGINE;
use baton_decode::{Outcome, Record, Shaper};
use baton_segment::Rows;
use baton_types::{
    TableSpec, Value,
    functions::worst_row_nanos,
    scan::{Filter, Scan},
};
use serde_json::json;

/// It has `a` and `b`, which are longs, the string `s`, and then the `computed` columns.
async fn table(computed: &[(&str, &str, &str)], condition: Option<&str>) -> Result<TableSpec, String> {
    let read = [("__time", "timestamp"), ("a", "long"), ("b", "long"), ("s", "string")];
    let read = read.into_iter().filter(|(name, _)| computed.iter().all(|it| it.0 != *name));
    let columns = read.map(|(name, kind)| json!({"name": name, "type": kind, "stored": name == "__time"}));
    let computed = computed.iter().map(|(name, kind, sql)| json!({"name": name, "type": kind, "as": sql}));
    let file = json!({"name": "t", "columns": Vec::from_iter(columns.chain(computed)), "source": {"where": condition}});
    ENGINE.compile_formulas(TableSpec::from_json(&file.to_string()).unwrap()).await.map_err(|error| error.to_string())
}

fn shape(spec: &TableSpec, events: &[String]) -> (Vec<String>, Vec<Outcome>) {
    let (mut rows, mut outcomes) = (Rows::new(spec), Vec::new());
    let records: Vec<_> = events.iter().map(|event| Record::of(event.as_bytes())).collect();
    Shaper::for_files(spec, &rows).unwrap().push_all(&mut rows, &records, |_, outcome| outcomes.push(outcome));
    let text = |row: Vec<Value>| row.iter().map(Value::to_string).collect::<Vec<_>>().join(" ");
    (rows.read_back(&spec.columns).unwrap().into_iter().map(text).collect(), outcomes)
}

#[tokio::test]
async fn folded_constants_are_limited_together() {
    let computed = ["c", "d", "e"].map(|name| (name, "string", "REPEAT('x', 400000)"));
    assert!(table(&computed[..2], None).await.is_ok());
    assert!(table(&computed, None).await.unwrap_err().contains("compiled SQL has over"));
    let error = table(&computed[..2], Some("s < REPEAT('x', 400000)")).await.unwrap_err();
    assert!(error.contains("source.where: with this"), "{error}");
}

#[tokio::test]
async fn the_worst_cost_of_a_row_includes_the_branches_that_few_rows_take() {
    let nanos = async |sql| {
        let value = table(&[("c", "long", sql)], None).await.unwrap().formulas.remove(0).value;
        worst_row_nanos(&Scan::count(Filter::IsNull(value)), 100)
    };
    assert!(nanos("LENGTH(LOWER(REGEXP_EXTRACT(s, '^https?://([^/]+)', 1)))").await < 200_000);
    assert!(nanos("CASE WHEN a = 0 THEN b ELSE LENGTH(UPPER(REPEAT(s, 30000))) END").await > 1_000_000);
}

#[tokio::test]
async fn columns_are_computed_in_order_and_the_condition_spares_them() {
    let computed = [
        ("s", "string", "LOWER(s)"),
        ("ratio", "double", "a / b"),
        ("label", "string", "s || '-' || CAST(ratio AS VARCHAR)"),
        ("hour", "timestamp", "TIME_FLOOR(__time, 'PT1H')"),
        ("one", "long", "1"),
        ("length", "long", "LENGTH(s)"),
        ("big", "boolean", "a > 5"),
    ];
    let spec = table(&computed, Some("s <> 'skip' AND b <> 0")).await.unwrap();
    let events = [
        json!({"__time": 3_600_001, "a": 6, "b": 2, "s": "X"}),
        json!({"__time": 2, "a": 6, "b": 0, "s": "X"}),
        json!({"a": "of another kind, and without a time", "b": 1, "s": "SKIP"}),
        json!({"__time": 3, "a": 6, "s": "X"}),
        json!({"__time": 4, "a": 6, "b": "two", "s": "X"}),
    ];
    let (rows, outcomes) = shape(&spec, &events.map(|it| it.to_string()));
    assert_eq!(rows, ["3600001 'x' 3.0 'x-3.0' 3600000 1 1 true"]);
    assert!(outcomes[1..4].iter().all(|it| *it == Outcome::Filtered), "{outcomes:?}");
    assert!(matches!(&outcomes[4], Outcome::Rejected(why) if why.field() == "b"));
}

#[tokio::test]
async fn a_record_that_fails_is_rejected_alone_however_records_are_batched() {
    let computed = [("__time", "timestamp", "MILLIS_TO_TIMESTAMP(6000 / a)"), ("long", "string", "REPEAT(s, b)")];
    let spec = table(&computed, None).await.unwrap();
    let event = |i: usize| json!({"a": i % 7, "b": if i % 500 == 1 { 900_000 } else { 2 }, "s": "x"}).to_string();
    let events: Vec<_> = (0..3_000).map(event).collect();
    let (_, outcomes) = shape(&spec, &events);
    for (i, outcome) in outcomes.iter().enumerate() {
        let blamed = outcome.clone().into_result().err().map(|why| why.field().to_owned());
        assert_eq!(
            blamed.as_deref(),
            if i % 7 == 0 { Some("__time") } else { (i % 500 == 1).then_some("long") },
            "{i}"
        );
    }
    assert_eq!(outcomes, events.chunks(13).flat_map(|some| shape(&spec, some).1).collect::<Vec<_>>());
}

#[tokio::test]
async fn what_would_not_give_the_same_rows_again_is_refused() {
    for (kind, sql) in [
        ("timestamp", "NOW()"),
        ("timestamp", "CURRENT_DATE"),
        ("double", "RANDOM()"),
        ("long", "SUM(a)"),
        ("long", "(SELECT 1)"),
        ("long", "nowhere"),
        ("long", "s"),
        ("long", "later"),
    ] {
        let refusal = table(&[("x", kind, sql), ("later", "long", "a")], None).await.expect_err(sql);
        assert!(refusal.starts_with("columns[4].as: "), "{sql}: {refusal}");
    }
    assert!(table(&[], Some("__time > NOW()")).await.unwrap_err().starts_with("source.where: "));
}

#[tokio::test]
async fn an_update_keeps_what_an_earlier_release_compiled_of_an_unchanged_text() {
    let of = async |sql| table(&[("part", "string", sql)], None).await.unwrap();
    let earlier = of(r#""substr"(s, 2)"#).await.formulas;
    let current = TableSpec { formulas: earlier.clone(), ..of("SUBSTR(s, 2)").await };
    for (sql, is_kept) in [("SUBSTR(s, 2)", true), ("SUBSTRING(s, 2)", false)] {
        let mut next = of(sql).await;
        baton_sql::Engine::keep_earlier_formulas(&mut next, &current);
        assert_eq!(next.formulas == earlier, is_kept, "{sql}");
    }
}

#[tokio::test]
async fn an_update_keeps_an_earlier_formula_beside_one_that_is_refused_now_unless_its_input_has_changed() {
    let of = async |sql| table(&[("part", "string", sql)], None).await.unwrap();
    let earlier = of(r#""substr"(s, 2)"#).await.formulas;
    for (kind, is_kept) in [(baton_types::ColumnType::String, true), (baton_types::ColumnType::Long, false)] {
        let mut next = of("SUBSTR(s, 2)").await;
        let mut columns = Vec::from(next.columns.clone());
        columns.iter_mut().find(|it| it.name == "s").unwrap().kind = kind;
        let mut current = TableSpec { formulas: earlier.clone(), columns: columns.into(), ..next.clone() };
        current.source.condition = Some("NO_SUCH_FUNCTION(s)".into());
        baton_sql::Engine::keep_earlier_formulas(&mut next, &current);
        assert_eq!(next.formulas == earlier, is_kept, "{kind}");
    }
}

#[tokio::test]
async fn an_update_keeps_a_formula_whose_unchanged_text_is_refused_now() {
    let earlier = table(&[("x", "string", "CASE WHEN a > 5 THEN a ELSE '0'::varchar END")], None).await.unwrap();
    let with = |sql: &str| {
        let mut columns = Vec::from(earlier.columns.clone());
        columns.last_mut().unwrap().sql = Some(sql.into());
        TableSpec { columns: columns.into(), ..earlier.clone() }
    };
    let refused = with("CASE WHEN a > 5 THEN a ELSE '0' END");
    assert_eq!(
        ENGINE.compile_formulas_after(refused.clone(), Some(&refused)).await.unwrap().formulas,
        earlier.formulas
    );
    assert!(ENGINE.compile_formulas_after(refused, Some(&earlier)).await.is_err());
}
