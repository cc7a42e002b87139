//! What users do to the cluster: produce events, ask queries, and change the table. All of it goes in the history.

pub mod admin;
pub mod comparisons;
pub mod dashboards;
pub mod events;
pub mod joins;
pub mod queries;
mod repeats;
pub mod samples;
pub mod tuning;

use crate::cluster::Cluster;
use baton_catalog::Table;
use std::sync::Arc;

pub const TABLE: &str = "events";

impl Cluster {
    /// As of the newest commit. The clients start once it exists.
    pub fn table(&self) -> Arc<Table> {
        self.ledger.catalog().table(TABLE).expect("it is never dropped").clone()
    }
}
