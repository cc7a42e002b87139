//! The ingester's settings and their defaults.

use baton_catalog::Node;
use std::time::Duration;

/// The pause between two attempts at something that has failed. It is a small share of the time in which events must
/// become visible, and long enough not to load a service that is already in trouble.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The timeout of one attempt at a commit. Sending it again is safe, since the catalog takes an offset only once.
pub(crate) const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

/// The settings of one ingester.
#[derive(Clone, Debug)]
pub struct Config {
    pub node: Node,
    /// The addresses of all coordinators.
    pub coordinators: Vec<String>,
    /// How often each partition's new events are saved.
    pub checkpoint_interval: Duration,
    /// A checkpoint is made early once it has this many bytes of events.
    pub checkpoint_bytes: usize,
    /// A node with more partitions than this fetches from each thin one of the built-in log only once for each checkpoint.
    pub many_partitions: usize,
    /// A seal is made when this many rows are older than `seal_lag`, or the oldest row is a chunk old.
    pub seal_rows: u64,
    /// How long rows normally stay in the tail, where cached results are updated from them. Half a chunk is the most
    /// that takes effect.
    pub seal_lag: Duration,
    /// A partition's thin checkpoints are merged into one when there are this many in a row.
    pub merged_checkpoints: usize,
    /// Rows that are still unsealed after this long are moved out of their packs, so that the packs can be deleted.
    pub pack_lifetime: Duration,
    /// How many seals may be encoded at once.
    pub seal_threads: usize,
    /// How old small bundles are before they are merged with each other.
    pub merge_after: Duration,
    /// How long rows are kept after their handoff, for queries that were planned before it, unless memory is full.
    pub linger: Duration,
    /// How long the built-in log keeps events after their handoff.
    pub release_after: Duration,
    /// The time between two checks of the tails' files in deep storage.
    pub scrub_interval: Duration,
    /// The memory for all tails, and for the events on their way into them.
    pub memory_bytes: usize,
    /// The most of that for the ids of tables with `dedupe`. They never get more than two thirds of it.
    pub most_id_bytes: u64,
    /// The memory for the work on the tails: fetching, encoding and checking. It also bounds the size of a seal.
    pub work_bytes: u64,
}

impl Config {
    /// The default settings.
    pub fn new(node: Node, coordinators: Vec<String>) -> Self {
        Self {
            node,
            coordinators,
            checkpoint_interval: Duration::from_secs(1),
            checkpoint_bytes: 32 << 20,
            many_partitions: 64,
            seal_rows: 500_000,
            seal_lag: Duration::from_secs(30),
            merged_checkpoints: 16,
            pack_lifetime: Duration::from_secs(900),
            seal_threads: 4,
            merge_after: Duration::from_secs(2),
            linger: Duration::from_secs(8),
            release_after: Duration::from_secs(120),
            scrub_interval: Duration::from_secs(5),
            memory_bytes: 8 << 30,
            most_id_bytes: u64::MAX,
            work_bytes: 4 << 30,
        }
    }
}
