//! How the leaders of a table's partitions compare their ids during a [`baton_catalog::Rerouting`].

use baton_types::{Millis, Partition, TableId, dedupe::EventId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Asks the leading coordinator how many partitions a table has, and for the addresses of the ingesters that lead them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLeaders(pub TableId);

/// Asks an ingester which of these ids the partitions that it leads have stored, or are about to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareIds {
    pub table: TableId,
    /// That of the sender's claim, whose partition is left out.
    pub rank: ClaimRank,
    /// The sender's [`baton_catalog::SharedWindow::from`].
    pub from: Millis,
    /// In ascending order, as [`EventId::to_bytes`] gives them.
    pub ids: Bytes,
}

/// The reply to [`CompareIds`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ComparedIds {
    Stored {
        /// The partitions that have answered, with their tokens.
        tokens: Vec<(Partition, u64)>,
        ids: Vec<(EventId, Millis)>,
    },
    /// Another partition has claimed one of the ids, and goes first.
    Claimed,
}

/// When a partition began to compare a checkpoint's ids, and its number. The lowest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClaimRank(pub Millis, pub Partition);
