//! What a broker that has started, returned or is stopping asks of the others.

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

/// Gives a broker some of the windows of one that is stopping, and tells it to look for the others among its peers. The reply says
/// whether it stays, and so takes any. It needs format 11.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeWindows(pub Vec<HandedWindow>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandedWindow {
    pub key: LendWindow,
    pub window: LentWindow,
}
