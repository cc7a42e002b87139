//! What a broker that has started or returned asks of the others.

use baton_types::{Interval, Millis, TableId, Version, scan::Scan};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// Asks a broker whether it is ready, and not catching up after an absence. It needs format 9.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsServing;

/// Asks a broker for the partials that it has cached for a scan and an anchor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LendWindow {
    /// See [`baton_catalog::Replica::owner`]. Another catalog's versions stand for other rows.
    pub owner: u64,
    pub table: TableId,
    pub scan: Arc<Scan>,
    pub anchor: Millis,
    /// Whether they may have been read from summaries.
    pub summaries: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LentWindow {
    /// Nothing in it was read longer ago.
    pub age: Duration,
    /// What it would cost to make again, in rows.
    pub worth: u64,
    /// Its edge, its settled part and its recent part.
    pub parts: [Option<LentPart>; 3],
}

/// The encoded partial of the rows that `interval` has at `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LentPart {
    pub interval: Interval,
    pub version: Version,
    pub partial: Bytes,
}
