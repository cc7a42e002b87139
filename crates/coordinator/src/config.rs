//! The coordinator's settings and their defaults. No value of them can make an answer wrong.

use crate::{BackfillPace, LivePolicy, Pace, upkeep::UpkeepPolicy};
use baton_catalog::Node;
use std::time::Duration;

/// The settings of one coordinator.
#[derive(Clone, Debug)]
pub struct Config {
    pub node: Node,
    /// The addresses of all coordinators.
    pub coordinators: Vec<String>,
    /// The least time between the starts of two commits. The changes that arrive meanwhile share the next commit.
    pub commit_interval: Duration,
    // This saves commits, each of which costs two objects in a bucket. The gain was not measured. It is zero because it
    // delays changes, and files and etcd do not charge for a commit. Turn it on when the catalog is in a bucket, as
    // `baton node` does by itself, with 1 s. No journal entry covers it.
    /// How long background changes, such as compactions, may wait to share a commit with an urgent one. This saves money
    /// where the sequence is in an object store, which charges for each commit.
    pub commit_linger: Duration,
    /// How long a server may be silent before its segments are copied elsewhere.
    pub repair_grace: Duration,
    /// How fast repair and balancing may copy segments.
    pub pace: Pace,
    /// How long a server keeps a segment that a commit has taken off it, for the queries that pinned an earlier version.
    pub release_delay: Duration,
    /// How long deep storage keeps a file that is no longer used, and how long a writer may take to commit a new one.
    /// Keep it above the longest query deadline.
    pub garbage_grace: Duration,
    /// How long the built-in log keeps the events of a table that a restore has undone.
    pub release_after: Duration,
    /// How long Kafka's producers may take to hear of new partitions. It is twice their default `metadata.max.age.ms`.
    pub rerouting_grace: Duration,
    /// How long a replacement can be undone.
    pub rollback_window: Duration,
    /// How long, in measured time, the rows that expiry has hidden can be brought back.
    pub expiry_undo: Duration,
    /// The time in which every cold file is read and checked once. A cluster with few of them takes less.
    pub cold_scrub_period: Duration,
    /// A load that stages nothing for this long is aborted.
    pub load_timeout: Duration,
    /// The number of commits between two snapshots of a small catalog. A large catalog gets them less often.
    pub snapshot_every: u64,
    /// The most compaction and summary jobs that one server runs at once, however many cores it has. Zero turns both off.
    pub job_slots: usize,
    /// The share of the servers' cores for jobs that rework existing data.
    pub backfill: BackfillPace,
    /// When to compact, summarise and sample, and how large files may be.
    pub policy: UpkeepPolicy,
    /// How servers hold the newest rows of each table.
    pub live: LivePolicy,
}

impl Config {
    /// The default settings.
    pub fn new(node: Node, coordinators: Vec<String>) -> Self {
        Self {
            node,
            coordinators,
            commit_interval: Duration::from_millis(50),
            commit_linger: Duration::ZERO,
            repair_grace: Duration::from_secs(60),
            pace: Pace::default(),
            release_delay: Duration::from_secs(5),
            garbage_grace: Duration::from_secs(600),
            release_after: Duration::from_secs(120),
            rerouting_grace: Duration::from_secs(600),
            rollback_window: Duration::from_secs(3_600),
            expiry_undo: Duration::from_secs(24 * 3_600),
            cold_scrub_period: Duration::from_secs(90 * 24 * 3_600),
            load_timeout: Duration::from_secs(600),
            snapshot_every: 2_000,
            job_slots: 8,
            backfill: BackfillPace::default(),
            policy: UpkeepPolicy::default(),
            live: LivePolicy::default(),
        }
    }
}
