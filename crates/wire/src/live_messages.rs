//! The messages of ticks and live shards, which [`baton_types::live`] explains. All need format 11.

use baton_catalog::{NewTick, Refusal};
use baton_types::{
    Intervals, Partition, TableId, TableSpec, Version,
    live::{Shard, Sharding, ShardingId, Slice, TickId, TickNumber, TickRange},
    scan::Filter,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What an ingester needs to know of a table's live shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slicing {
    pub sharding: Arc<Sharding>,
    /// By shard, the addresses of its holders.
    pub holders: Vec<Vec<String>>,
    /// The rows that belong in the digest, and the addresses of its holders.
    pub digest: Option<(Arc<Filter>, Vec<String>)>,
}

/// Asks the coordinator to commit a tick, whole or not at all. The sender gets the new tails with its assignments. A repeat is
/// refused as stale, so the sender learns its outcome by looking for its files in those.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitTick {
    pub table: TableId,
    pub tick: Arc<NewTick>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TickOutcome {
    Saved,
    /// This request has changed nothing, because of these checkpoints. The others can be sent again without them.
    Refused(Vec<(Partition, Refusal)>),
}

/// Gives a server a slice whose tick is about to be committed, or may never be. It counts only once it has been listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushSlice {
    pub table: TableId,
    pub tick: TickId,
    pub shard: Shard,
    pub bytes: Bytes,
}

/// Asks an ingester for a slice that a holder has missed. It keeps them for some seconds after their commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchSlice {
    pub table: TableId,
    pub tick: TickId,
    pub shard: Shard,
}

/// Tells a server which shards it holds at `version`, and which ticks they have gained since the version `after`.
///
/// The coordinator sends it after each commit that concerns the server, and each second. The server applies it only if it knows
/// `after` or a later version, and one before `version`. It replies with the version that it then knows, which is 0 at its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTicks {
    pub after: Version,
    pub version: Version,
    pub tables: Vec<LiveTable>,
    /// The tables that are as they were at `after`. The server holds no shard of any table that is in neither list.
    pub unchanged: Vec<TableId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiveTable {
    pub id: TableId,
    /// The table's definition, with the layout that new files get.
    pub spec: Arc<TableSpec>,
    pub sharding: ShardingId,
    /// The shards that the server holds.
    pub shards: Vec<HeldShard>,
    /// The ticks that this version can ask for.
    pub remembered: TickRange,
    /// The last of those, in order. They include all that are new to the server in one of its shards. It may know some already.
    pub ticks: Vec<ListedTick>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldShard {
    pub shard: Shard,
    /// See [`baton_catalog::LiveHolder::since`].
    pub since: TickNumber,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedTick {
    pub number: TickNumber,
    pub id: TickId,
    pub spans: Intervals,
    /// Where to send [`FetchSlice`].
    pub ingester: Option<String>,
    /// One for each of [`LiveTable::shards`].
    pub slices: Vec<Slice>,
}

/// Whether a server may answer for a whole file or live run from a partial that it has kept, and may keep one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileReuse {
    #[default]
    Never,
    OfSameScan,
    /// The scan reads one tenant's rows, so it costs not much more without a list of values that its filter has.
    WithAnyList,
}
