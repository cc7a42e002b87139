//! Keeps a load from giving a long column times in two units. A column records none, so its stored values have to tell.

use super::input;
use crate::{client::Client, sql::items};
use anyhow::bail;
use baton_import::{doubts, input::Input};
use baton_types::{Interval, TIME, TableSpec};
use serde_json::json;
use std::sync::Arc;

/// How many of a column's stored values are looked at.
const VALUES_SAMPLED: usize = 1_000;

/// Fails if the files differ in a long column's unit, from each other or from the rows that are not to be `replaced`.
pub async fn require_same(
    client: &Client,
    inputs: &[Input],
    spec: &Arc<TableSpec>,
    replaced: Option<&str>,
) -> anyhow::Result<()> {
    let (inputs, its_spec) = (inputs.to_vec(), spec.clone());
    let units = input::blocking(move || doubts::units_of_long_columns(&inputs, &its_spec)).await?;
    // What a formula has stored need not be in the unit that it was given.
    for column in spec.columns.queryable().filter(|column| column.sql.is_none()) {
        let Some(unit) = units.get(&column.name) else { continue };
        let stored = stored_values(client, &spec.name, &column.name, replaced).await.unwrap_or_default();
        if let Some(other) = unit.contradicted_by(&stored) {
            bail!(
                "the long column {:?} would get times in {}, but those that it has look like {}; write the files in that \
                 unit, or as plain integers",
                column.name,
                unit.name,
                other.name
            );
        }
    }
    Ok(())
}

/// `None` if they cannot be read, as when the user may only write.
async fn stored_values(client: &Client, table: &str, column: &str, replaced: Option<&str>) -> Option<Vec<i64>> {
    let [table, column] = [table, column].map(|name| format!("\"{}\"", name.replace('"', "\"\"")));
    let mut condition = format!("{column} IS NOT NULL");
    if let Some(interval) = replaced {
        let Interval { from, to } = baton_api::http::interval(interval).ok()?;
        condition += &format!(" AND ({TIME} < MILLIS_TO_TIMESTAMP({from}) OR {TIME} >= MILLIS_TO_TIMESTAMP({to}))");
    }
    // As text, so that no long loses digits in JSON.
    let query = format!("SELECT CAST({column} AS VARCHAR) FROM {table} WHERE {condition} LIMIT {VALUES_SAMPLED}");
    let answer = client.post(&["sql"], &json!({"query": query, "allow_partial": true})).await.ok()?;
    items(&answer["rows"]).map(|row| row[0].as_str()?.parse().ok()).collect()
}
