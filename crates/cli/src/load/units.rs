//! Keeps a load from giving a long column times in two units. A column records none, so its stored values have to tell.

use super::input;
use crate::{
    client::{Client, Failure},
    sql::items,
};
use anyhow::{Context, bail};
use baton_import::{
    doubts,
    input::{Input, NullMarkers},
};
use baton_types::{Interval, TIME, TableSpec, time_numbers::SMALLEST_TELLING};
use serde_json::json;
use std::sync::Arc;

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
    for (column, counts) in input::blocking(move || doubts::counts_of_long_columns(&inputs, &its_spec, &nulls)).await? {
        let stored = stored_values(client, &spec.name, &column, replaced).await;
        let stored = stored.with_context(|| format!("cannot tell the unit of the times in {column:?}"))?;
        if let Some((new, stored)) = counts.contradicted_by(&stored) {
            bail!(
                "the long column {column:?} would get times in {}, but those that it has look like {}; write the files \
                 in the unit of the earlier ones, or as plain integers",
                new.name(),
                stored.name()
            );
        }
    }
    Ok(())
}

/// There are none if they can never be read, as when the user may only write.
async fn stored_values(
    client: &Client,
    table: &str,
    column: &str,
    replaced: Option<&str>,
) -> Result<Vec<i64>, Failure> {
    let [table, column] = [table, column].map(|name| format!("\"{}\"", name.replace('"', "\"\"")));
    let mut condition = format!("({column} >= {SMALLEST_TELLING} OR {column} <= -{SMALLEST_TELLING})");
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
