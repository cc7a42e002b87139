//! How the partitioned groups of a large group-by travel between data nodes. See `baton_scan::partitioned`.
//!
//! A node that has scanned in partitions *keeps* its runs, and tells the broker only where they are. The broker then
//! gives each partition to one node, which fetches the others' chunks of it. Nothing here is needed twice: if any of
//! it is lost, the broker starts the group-by again.

use crate::Origin;
use baton_types::{
    QueryId,
    scan::{Grouping, Priority, Scan},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc, time::Duration};

/// Names the runs that a node keeps. It is random, so it never means other runs, even after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunsId(pub u64);

/// What a scan or a stage gave on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Produced {
    /// The groups themselves, as an encoded partial result.
    Partial {
        encoded: Bytes,
        /// The memory that the partial takes once it has been decoded.
        decoded_bytes: u64,
    },
    /// Runs that stay on the node. It drops them soon, unless it gets a [`KeepRuns`].
    Runs { id: RunsId, bytes: u64, bytes_on_disk: u64 },
    /// The same for runs of rows, with the size of each partition.
    Rows { id: RunsId, partition_bytes: Vec<u64>, bytes_on_disk: u64 },
}

/// Asks a node to keep runs until this call is dropped, or for `at_most`. Tying them to a call keeps them from
/// outliving their query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepRuns {
    pub id: RunsId,
    pub at_most: Duration,
}

/// Gives a node an encoded `baton_scan::LookupTable`, which it keeps for as long as it has room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepLookup(pub Bytes);

/// Asks for some partitions of as many runs, from `first_run` on, as make a reply of a few megabytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchRuns {
    pub id: RunsId,
    pub partitions: Range<u16>,
    pub first_run: u32,
}

/// The reply to [`FetchRuns`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchedRuns {
    /// For each run, the bytes of each partition's chunk, and the chunks.
    pub slices: Vec<(Vec<u32>, Bytes)>,
    /// The first run that is still to be fetched, if any is.
    pub next_run: Option<u32>,
}

/// Merges some partitions of all the runs of a group-by, and runs the next stage over their groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reduce {
    pub query: QueryId,
    /// The scan that made the runs, which has the keys and aggregates of the groups.
    pub groups: Arc<Scan>,
    /// All the runs, each with the address of its node unless that is this one.
    pub sources: Vec<(Option<String>, RunsId)>,
    pub partitions: Range<u16>,
    /// The stage to run over the merged groups.
    pub next: Arc<Scan>,
    /// This field and the next two apply to `next`, as in [`crate::RunScan`].
    pub grouping: Grouping,
    pub memory_bytes: u64,
    pub priority: Priority,
    pub origin: Origin,
}
