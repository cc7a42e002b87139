//! What brokers ask, so that users' limits, `sys.queries` and cancellation cover the whole cluster.

use baton_types::{AccountId, Millis, QueryId, cpu_usage};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// The user whose token is in the brokers' `--admin-token-file`, and not in the catalog.
pub const ADMIN: &str = "admin";

/// Asks a server, an ingester or a broker what users with limits have used there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUsage {
    /// The cursor in the node's last reply, if there was one.
    pub cursor: Option<u64>,
}

/// The reply to [`GetUsage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// The CPU time that each account has spent since the request's cursor.
    pub cpu: Vec<(AccountId, Duration)>,
    pub cursor: u64,
    /// From brokers: how many queries each user is running there.
    pub running: Vec<(AccountId, u32)>,
}

impl GetUsage {
    /// This process's reply, without running queries.
    pub fn cpu_usage(&self) -> Usage {
        let (cpu, cursor) = cpu_usage::charges_since(self.cursor);
        Usage { cpu, cursor, running: Vec::new() }
    }
}

/// Whose queries a request is about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Owners {
    All,
    /// The queries that were sent with the token of this hash. A name would not do, since a new user can get the name
    /// of a dropped one. All signed tokens of one subject have the same hash here.
    Token([u8; 32]),
}

/// Asks a broker for the queries that it is running, and the last few that ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListQueries {
    pub owners: Owners,
}

/// A row of `sys.queries`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedQuery {
    pub id: QueryId,
    pub label: Option<Arc<str>>,
    pub user: Option<Arc<str>>,
    /// `running`, `done`, or the code of its error.
    pub state: String,
    pub started: Millis,
    pub took: Duration,
    pub rows_read: Option<u64>,
    pub text: Arc<str>,
    /// The `sub` of the signed token that it came with.
    #[serde(with = "baton_types::format::Since0_4")]
    pub subject: Option<Arc<str>>,
    #[serde(with = "baton_types::format::Since0_5")]
    pub cost: Option<QueryCost>,
}

/// What a query has cost so far.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryCost {
    /// On all nodes.
    pub cpu_us: u64,
    /// A hash of its text without the values.
    pub fingerprint: u64,
    /// Whether its user had a row filter, and so may not see its costs.
    pub is_filtered: bool,
    pub run: QueryRun,
}

/// How a query that has ended was run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryRun {
    /// The time of each of [`Self::PHASES`]. A query that failed has only those before its run.
    pub phases_us: [Option<u64>; QueryRun::PHASES.len()],
    /// How many requests to data nodes were answered.
    pub requests: Option<u64>,
    /// `None` if it failed, or scanned no table.
    pub cache: Option<CacheShare>,
    /// How its scans were read, if it was slow.
    pub plan: Option<Arc<str>>,
}

impl QueryRun {
    pub const PHASES: [&str; 5] = ["door", "pin", "planning", "scans", "finishing"];
    /// A query that takes longer is kept in the history, with its plan.
    pub const SLOW: Duration = Duration::from_secs(1);
}

/// How much of a query's scans the cache of windows supplied.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CacheShare {
    Miss,
    Partial,
    Hit,
}

impl CacheShare {
    pub fn name(self) -> &'static str {
        match self {
            Self::Miss => "miss",
            Self::Partial => "partial",
            Self::Hit => "hit",
        }
    }
}

/// Asks a broker to cancel its running queries with this id or label. The reply says whether there were any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelQueries {
    pub name: String,
    pub owners: Owners,
}
