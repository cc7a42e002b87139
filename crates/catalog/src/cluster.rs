//! The catalog as a whole: who leads, which nodes and tables there are, and which files are in use.

use crate::{
    LongQuery, RequestKey, Table, Trust, User,
    receipt::{RECEIPTS_KEPT, RecentMap},
};
use baton_types::{Epoch, FileId, FileRef, Format, Millis, NodeId, QueryId, TableId, Version, format::Since0_3_1};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::{Arc, OnceLock},
};

/// One version of the catalog. A clone shares its structure, so pinning a version is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub version: Version,
    /// The leader's wall clock at the last commit. For people and for policies, never for correctness.
    pub at: Millis,
    pub epoch: Epoch,
    /// The address of the coordinator that claimed `epoch`.
    pub leader: Option<String>,
    /// Files and requests that are stamped below this version can no longer be committed (rule 7 in ARCHITECTURE.md).
    /// The floor only rises.
    pub floor: Version,
    #[serde(deserialize_with = "crate::codec::map")]
    pub nodes: OrdMap<NodeId, Arc<Node>>,
    /// Nodes that are to be given nothing, and relieved of what they have.
    pub draining: OrdSet<NodeId>,
    #[serde(deserialize_with = "crate::sound::tables")]
    pub tables: OrdMap<TableId, Arc<Table>>,
    #[serde(deserialize_with = "crate::codec::map")]
    pub users: OrdMap<String, Arc<User>>,
    /// By the name of the user who trusts. They are apart from the users, since a signed token finds its user here.
    #[serde(with = "baton_types::format::Since0_4")]
    pub trusts: Arc<BTreeMap<String, Arc<Trust>>>,
    /// [`Self::user_bytes`], once it has been asked for.
    #[serde(skip)]
    pub(crate) measured_user_bytes: OnceLock<usize>,
    #[serde(skip)]
    pub(crate) measured_tables: crate::size::MeasuredTables,
    /// The partition counts of the last few dropped tables that used the built-in log, which may still have their
    /// events.
    #[serde(deserialize_with = "crate::codec::map")]
    pub dropped_logs: OrdMap<TableId, u32>,
    /// Asynchronous queries and exports, while they run and while their results are kept.
    #[serde(deserialize_with = "crate::codec::map")]
    pub long_queries: OrdMap<QueryId, Arc<LongQuery>>,
    /// The segment that the scrub of cold files checked last, as of some minutes ago.
    pub cold_scrubbed: (TableId, FileId),
    /// The requests at or above the floor by stamp and id, and the version that carried each out: 0 if it was refused.
    #[serde(deserialize_with = "crate::codec::map")]
    pub(crate) requests: OrdMap<(Version, u64), Version>,
    /// The latest changes that came with a client's key: the version that made each, and its [`crate::Receipt::reply`].
    pub(crate) receipts: RecentMap<RequestKey, (Version, Vec<u8>), RECEIPTS_KEPT>,
    /// The keys of those `receipts` that have a [`crate::Receipt::sender`], oldest first.
    #[serde(with = "Since0_3_1")]
    pub(crate) receipts_by_sender: Arc<BTreeMap<u64, Vector<RequestKey>>>,
    /// By name, how many users have been dropped since the catalog has had format 8.
    #[serde(with = "Since0_3_1")]
    pub(crate) users_dropped: RecentMap<String, u64, { crate::user::DROPPED_NAMES_KEPT }>,
    /// How many node ids have been given out. An id is never used again.
    pub(crate) nodes_ever: u32,
    /// The highest table id that has been given out.
    pub(crate) last_table: TableId,
    /// The newest format that may be written, which every node can read. Only [`crate::Op::FinishUpgrade`] raises it.
    pub format: Format,
    /// Whether the finish of an upgrade has raised the format, but has not yet restated all tables' summaries.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub is_restatement_due: bool,
    #[serde(with = "baton_types::format::Since0_4")]
    pub(crate) witnesses: crate::Witnesses,
    #[serde(with = "baton_types::format::Since0_4")]
    pub relations: crate::Relations,
    /// The [`crate::Receipt::user`] of each sender in `receipts_by_sender` that has one.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub(crate) users_of_senders: Arc<BTreeMap<u64, u64>>,
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub(crate) former_tables: crate::former_tables::FormerTables,
    /// See [`crate::LogTime`].
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub(crate) log_lead: Option<baton_types::Millis>,
    #[serde(with = "baton_types::format::Since0_5")]
    pub(crate) quorum: Arc<crate::Quorum>,
}

impl Catalog {
    pub fn table(&self, name: &str) -> Option<&Arc<Table>> {
        self.tables.values().find(|table| table.spec.name == name)
    }

    /// The version that made the change with this key, and what was stored for its reply.
    pub fn receipt(&self, key: RequestKey) -> Option<(Version, &[u8])> {
        self.receipts.get(&key).map(|(version, reply)| (*version, &reply[..]))
    }

    pub fn node(&self, name: &str) -> Option<(NodeId, &Arc<Node>)> {
        self.nodes.iter().find(|(_, node)| node.name == name).map(|(id, node)| (*id, node))
    }

    /// Every file that this version refers to. One that is not among them and is stamped below the floor is garbage
    /// for all later versions too.
    pub fn files(&self) -> impl Iterator<Item = FileRef> + '_ {
        self.tables.values().flat_map(|table| table.files())
    }

    /// Those of [`Self::files`] that have these ids, without a walk through every timeline.
    pub fn files_among(&self, ids: &BTreeSet<FileId>) -> Vec<FileRef> {
        let mut found = Vec::new();
        for table in self.tables.values() {
            found.extend(ids.iter().filter_map(|id| table.timeline.get(*id)).map(|segment| segment.file.file));
            found.extend(table.files_outside_timeline().filter(|file| ids.contains(&file.id)));
        }
        found
    }
}

/// A member of the cluster, as it registered itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// Unique in the cluster, and the same after a restart.
    pub name: String,
    pub role: Role,
    /// Where other nodes reach it.
    pub address: String,
    pub zone: String,
}

/// What a node does. ARCHITECTURE.md describes each role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Log,
    Ingester,
    Server,
    Coordinator,
    Broker,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Log => "log",
            Self::Ingester => "ingester",
            Self::Server => "server",
            Self::Coordinator => "coordinator",
            Self::Broker => "broker",
        })
    }
}
