//! The query log: a weighted sample of the scans that clients have asked for.
//!
//! The sample is bounded in bytes. When it is full, entries are dropped at random, and those that stay count for more,
//! so that sums over the sample estimate sums over all scans. Costly and recent scans are the likeliest to stay.

use baton_types::{Interval, Intervals, Millis, SummaryId, TableId, scan::Scan, time::MINUTE};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The last few times this span hold half of the weight in tuning's decisions. See [`LoggedScan::recency`].
const RECENT: Millis = 2 * MINUTE;
/// What a scan counts for in sampling beside its CPU time, in microseconds. A scan that a summary has made cheap must
/// stay in the sample, since it shows that the summary is needed.
const READ_IMPORTANCE_US: f64 = 1_000.0;
const CACHED_IMPORTANCE_US: f64 = 100.0;
/// CPU time beyond this makes a scan no likelier to stay, so that a few heavy scans cannot crowd out all others.
const MAX_IMPORTANCE_US: u64 = 10_000;

/// What the broker's cache supplied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheUse {
    Miss,
    /// Only the window's edges and the newest rows were read.
    Partial,
    Hit,
}

/// What the nodes did for a scan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MeasuredCost {
    pub cpu_us: u64,
    /// The rows that were looked at, after pruning.
    pub raw_rows: u64,
    pub summary_rows: u64,
    /// The raw and summary rows that passed the filter.
    pub selected_rows: u64,
}

/// One entry of the query log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedScan {
    pub at: Millis,
    pub table: TableId,
    /// Stands for the token that the query came with. Zero if it had none.
    pub user: u64,
    pub scan: Arc<Scan>,
    pub window: Intervals,
    /// The intervals of the window that the cache did not supply. Each was planned on its own.
    pub read: Vec<Interval>,
    pub cache: CacheUse,
    /// The summaries and second copies that it read.
    pub summaries: Vec<SummaryId>,
    /// `None` if it ran out of time, was refused as overload or was cancelled.
    pub cost: Option<MeasuredCost>,
    /// How many scans this entry stands for.
    pub count: f64,
}

/// How likely a scan is to be kept, relative to others of its age.
pub fn importance(cache: CacheUse, cpu_us: u64) -> f64 {
    let least = if cache == CacheUse::Miss { READ_IMPORTANCE_US } else { CACHED_IMPORTANCE_US };
    least + cpu_us.min(MAX_IMPORTANCE_US) as f64
}

impl LoggedScan {
    pub fn estimated_bytes(&self) -> usize {
        let intervals = self.window.as_slice().len() + self.read.len();
        let lists = intervals * size_of::<Interval>() + self.summaries.len() * size_of::<SummaryId>();
        size_of::<Self>() + self.scan.estimated_bytes() + lists
    }

    /// An entry from a clock that was ahead counts as old too.
    pub fn age(&self, now: Millis) -> Millis {
        now.saturating_sub(self.at).saturating_abs()
    }

    /// Falls from 1 as the entry ages. With steady traffic, the last 6 minutes have half of all weight, the last 3
    /// hours nine tenths, and the rest is shared by everything older. So new traffic counts soon, yet old traffic
    /// is not forgotten overnight.
    pub fn recency(&self, now: Millis) -> f64 {
        (1.0 + self.age(now) as f64 / RECENT as f64).powf(-1.5)
    }
}

/// A number from 0 up to 1 that depends on both arguments.
pub fn uniform(seed: u64, draw: u64) -> f64 {
    (xxhash_rust::xxh3::xxh3_64_with_seed(&draw.to_le_bytes(), seed) >> 11) as f64 / (1u64 << 53) as f64
}

/// Drops entries until the rest take at most `max_bytes`. The order of those that stay is kept.
///
/// This is priority sampling (Duffield, Lund and Thorup). It returns the threshold: an entry whose weight was below it
/// stayed with a probability of its weight divided by the threshold. That is zero if nothing was dropped.
pub fn thin(entries: &mut Vec<LoggedScan>, max_bytes: usize, now: Millis, seed: u64) -> f64 {
    let weight = |entry: &LoggedScan| {
        entry.count * importance(entry.cache, entry.cost.map_or(0, |cost| cost.cpu_us)) * entry.recency(now)
    };
    let priorities: Vec<f64> = (0..).zip(&*entries).map(|(n, it)| weight(it) / (1.0 - uniform(seed, n))).collect();
    let mut by_priority: Vec<usize> = (0..entries.len()).collect();
    by_priority.sort_by(|a, b| priorities[*b].total_cmp(&priorities[*a]));
    let mut bytes = 0;
    let first_dropped = by_priority.into_iter().find(|position| {
        bytes += entries[*position].estimated_bytes();
        bytes > max_bytes
    });
    let Some(threshold) = first_dropped.map(|position| priorities[position]) else { return 0.0 };
    let mut priorities = priorities.into_iter();
    entries.retain_mut(|entry| {
        entry.count *= (threshold / weight(entry)).max(1.0);
        priorities.next().is_some_and(|priority| priority > threshold)
    });
    threshold
}
