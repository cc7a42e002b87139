//! Finds out whether a distinct count's groups are spread evenly enough to keep each group's values in one partition.
//!
//! Its groups are then whole when their values have been counted. Otherwise each comes out of many partitions, and with
//! very many groups the second exchange is as large as the first. See journal/packed-keys.md.

use crate::{gather::Reader, strategy::Strategy};
use baton_scan::{partitioned::PARTITIONS, sieve};
use baton_types::Intervals;

/// With fewer rows in its files, a scan is too quick to gain from a further round.
const MIN_ROWS: u64 = 1_000_000;
/// One file in this many is read.
const SAMPLED_FILES: usize = 8;
/// One thread merges a partition. So the fullest may have only so many times the mean, or else so many rows.
const MAX_UNEVENNESS: f32 = 4.0;
const MAX_PARTITION_ROWS: f32 = 600_000.0;

/// The reader's scan must be a [pilot](baton_scan::partitioned::ExchangePlan::pilot). If that fails, the answer is no.
pub(crate) async fn is_even(reader: &Reader<'_>, intervals: &Intervals) -> bool {
    let mut plan = reader.plan(intervals);
    let all_rows: u64 = plan.segments.iter().map(|it| it.segment.rows()).sum();
    // Where files end may depend on hidden rows.
    if all_rows < MIN_ROWS || reader.scan.filter.as_restricted().is_some() {
        return false;
    }
    plan.tails.clear();
    plan.segments.sort_by_key(|it| std::cmp::Reverse(it.segment.rows()));
    plan.segments = plan.segments.into_iter().step_by(SAMPLED_FILES).collect();
    let sampled_rows: u64 = plan.segments.iter().map(|it| it.segment.rows()).sum();
    let replies = reader.read_pieces(plan, &Strategy::whole(reader.scan)).await;
    let Ok(partial) = replies.and_then(|it| it.merge_into(None, reader.scan, &reader.reservation())) else {
        return false;
    };
    let rows = sieve::ceilings(&partial);
    let (fullest, total) = (rows.iter().copied().fold(0.0, f32::max), rows.iter().sum::<f32>());
    let few_rows = MAX_PARTITION_ROWS * sampled_rows as f32 / all_rows as f32;
    total > 0.0 && fullest <= few_rows.max(MAX_UNEVENNESS * total / PARTITIONS as f32)
}
