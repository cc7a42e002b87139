//! Keeps a load from giving a long column times in two units. A column records none, so its stored values have to tell.

use super::input;
use crate::{
    client::{Client, Failure},
    sql::items,
};
use anyhow::{Context, bail};
use baton_import::{
    doubts, durations,
    input::{Input, NullMarkers},
};
use baton_types::{Interval, TIME, TableSpec, time_numbers::SMALLEST_TELLING};
use serde_json::json;
use std::{str::FromStr, sync::Arc};

/// How many of a column's stored values are looked at.
const VALUES_SAMPLED: usize = 1_000;

/// Fails if the files differ in a long column's unit, from each other or from the rows that are not to be `replaced`.
pub async fn require_same(
    client: &Client,
    inputs: &[Input],
    spec: &Arc<TableSpec>,
    nulls: &NullMarkers,
    replaced: Option<&str>,
) -> anyhow::Result<()> {
    let (inputs, its_spec, nulls) = (inputs.to_vec(), spec.clone(), nulls.clone());
    let (counts, results) = input::blocking(move || {
        let units = doubts::units_of_long_columns(&inputs, &its_spec)?;
        let counts = doubts::counts_of_long_columns(&inputs, &its_spec, &nulls, &units);
        let results = durations::of_computed_columns(&inputs, &its_spec, &nulls, &units, |it| counts.contains_key(it))?;
        Ok((counts, results))
    })
    .await?;
    let unknown = |column: &str| format!("cannot tell the unit of the times in {column:?}");
    let advice = "write the files in the unit of the earlier ones, or as plain integers";
    for (column, counts) in counts {
        let stored = stored_values::<i64>(client, &spec.name, &column, SMALLEST_TELLING - 1, replaced).await;
        if let Some((new, stored)) = counts.contradicted_by(&stored.with_context(|| unknown(&column))?) {
            bail!(
                "the long column {column:?} would get times in {}, but those that it has look like {}; {advice}",
                new.name(),
                stored.name()
            );
        }
    }
    for (column, results) in results {
        let stored = stored_values::<f64>(client, &spec.name, &column, 0, replaced).await;
        if let Some((new, stored)) = results.contradicted_by(&stored.with_context(|| unknown(&column))?) {
            bail!(
                "the column {column:?} would be computed from times in {}, but its values look as if they were \
                 computed from {}; {advice}",
                new.name(),
                stored.name()
            );
        }
    }
    Ok(())
}

/// Some that are further than `beyond` from 0. There are none if they can never be read, as when the user may only write.
async fn stored_values<T: FromStr>(
    client: &Client,
    table: &str,
    column: &str,
    beyond: u64,
    replaced: Option<&str>,
) -> Result<Vec<T>, Failure> {
    let [table, column] = [table, column].map(|name| format!("\"{}\"", name.replace('"', "\"\"")));
    let mut condition = format!("({column} > {beyond} OR {column} < -{beyond})");
    if let Some(Ok(Interval { from, to })) = replaced.map(baton_api::http::interval) {
        condition += &format!(" AND ({TIME} < MILLIS_TO_TIMESTAMP({from}) OR {TIME} >= MILLIS_TO_TIMESTAMP({to}))");
    }
    // As text, so that no long loses digits in JSON.
    let query = format!("SELECT CAST({column} AS VARCHAR) FROM {table} WHERE {condition} LIMIT {VALUES_SAMPLED}");
    match client.post(&["sql"], &json!({"query": query, "allow_partial": true})).await {
        Ok(answer) => Ok(items(&answer["rows"]).filter_map(|row| row[0].as_str()?.parse().ok()).collect()),
        Err(Failure::Refused(_) | Failure::Denied(_)) => Ok(Vec::new()),
        Err(failure) => Err(failure),
    }
}
