//! A load that has begun, and what its failures mean for its rows.

use crate::client::{CHANGE_RETRY_TIMEOUT, Client, Failure, LOOK_FIRST};
use anyhow::{anyhow, ensure};
use baton_types::TableSpec;
use reqwest::Method;
use serde::Deserialize;
use std::time::Duration;

#[derive(Clone)]
pub struct OpenLoad {
    pub client: Client,
    pub table: String,
    pub id: String,
}

/// What a load has committed. Some numbers are unknown if its broker was lost.
#[derive(Deserialize)]
pub struct FinishedLoad {
    pub version: u64,
    pub files: u64,
    pub rows: Option<u64>,
    /// The number of records that gave no row.
    pub filtered: Option<u64>,
}

pub fn definition_request(client: &Client, table: &str) -> reqwest::RequestBuilder {
    client.request(Method::GET, &["tables", table]).query(&[("tuned_layout", true)])
}

/// Formats an error without the advice on repeating a single request, since the outcome of the whole load is reported
/// separately.
fn cause(error: impl Into<anyhow::Error>) -> String {
    format!("{:#}", error.into()).replace(LOOK_FIRST, "")
}

/// Adds "nothing was loaded" to an error. Use this only if the load can never be committed, whatever became of the
/// failed request.
pub fn nothing_loaded(error: impl Into<anyhow::Error>) -> anyhow::Error {
    anyhow!("{}\nnothing was loaded", cause(error))
}

impl OpenLoad {
    pub fn request(&self, method: Method, step: &[&str]) -> reqwest::RequestBuilder {
        self.client.request(method, &[&["tables", &self.table, "loads", &self.id], step].concat())
    }

    /// Fails if the table no longer makes the rows that `declared` made. The catalog abandons the loads that are under
    /// way at such an update, but not one that begins just after it.
    pub async fn check_definition(&self, declared: &TableSpec) -> anyhow::Result<()> {
        let request = || definition_request(&self.client, &self.table);
        let present = serde_json::from_value(self.client.send_with_retries(CHANGE_RETRY_TIMEOUT, request).await?)?;
        ensure!(declared.loads_like(&present), "the table's columns were changed during the load; run it again");
        Ok(())
    }

    /// Ends a load that nobody has asked to finish, and so is sure never to be committed.
    pub async fn give_up(&self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        let error = nothing_loaded(error);
        self.abort().await;
        error
    }

    /// Aborts the load, and returns whether it is now certain never to be committed. If this fails, the coordinator
    /// abandons the load later.
    pub async fn abort(&self) -> bool {
        self.client.send(self.request(Method::DELETE, &[]).timeout(Duration::from_secs(10))).await.is_ok()
    }

    /// Finds out what a failed finish means for the load. An abort that succeeds proves that the load will never be
    /// committed.
    pub async fn settle(&self, failure: Failure) -> anyhow::Error {
        if self.abort().await || !matches!(failure, Failure::Unknown(_)) {
            return nothing_loaded(failure);
        }
        let advice =
            "the load is committed whole or not at all, but which is unknown; count its rows before you repeat it";
        Failure::Unknown(format!("{}\n{advice}", cause(failure))).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_that_is_known_to_have_failed_casts_no_doubt_on_that() {
        let told = format!("nobody answered{LOOK_FIRST}");
        assert_eq!(nothing_loaded(Failure::Unknown(told)).to_string(), "nobody answered\nnothing was loaded");
    }
}
