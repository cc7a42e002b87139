//! When the rewrites that deletions call for may wait, so that a run of deletions shares one pass over each file.

use super::UpkeepContext;
use baton_catalog::{Cause, SegmentEntry, Tombstone};
use baton_types::{
    Millis,
    time::{MINUTE, SECOND},
};

/// A run of deletions has ended when none has come for this long. Until then their rewrites wait.
const QUIET: Millis = 5 * SECOND;
/// While a run goes on, a raw file is purged once its oldest deletion has waited this long.
const MAX_PURGE_WAIT: Millis = 5 * MINUTE;
/// A summary that queries cannot correct waits far less, since they read its stale buckets from raw rows meanwhile.
const MAX_RENEWAL_WAIT: Millis = 10 * SECOND;

/// Whether the tombstone deletes the rows that meet a condition, rather than all rows of an interval.
fn is_erasure(tombstone: &Tombstone) -> bool {
    tombstone.cause == Cause::Deleted && !tombstone.filter.is_true()
}

/// Whether the tombstone is an erasure that has waited less than `longest`, and further ones are likely to come.
fn is_in_run(UpkeepContext { table, now, .. }: &UpkeepContext, tombstone: &Tombstone, longest: Millis) -> bool {
    // The distance counts in either direction, so that a clock which jumps back cannot hold up a purge.
    let is_younger = |tombstone: &Tombstone, age: Millis| now.abs_diff(tombstone.at) < age as u64;
    let newest = table.tombstones.iter().rfind(|tombstone| is_erasure(tombstone));
    newest.is_some_and(|newest| is_younger(newest, QUIET)) && is_erasure(tombstone) && is_younger(tombstone, longest)
}

/// Whether the purge of a tombstone's raw rows should wait for further deletions.
pub(super) fn may_wait_for_more(context: &UpkeepContext, tombstone: &Tombstone) -> bool {
    is_in_run(context, tombstone, MAX_PURGE_WAIT)
}

/// Whether a segment with tombstones should wait for further deletions before it is rewritten.
pub(super) fn may_wait(context @ UpkeepContext { table, .. }: &UpkeepContext, segment: &SegmentEntry) -> bool {
    let longest = |tombstone: &Tombstone| {
        if segment.is_derived() && !table.can_correct(segment, tombstone) { MAX_RENEWAL_WAIT } else { MAX_PURGE_WAIT }
    };
    let mut applying = table.tombstones.iter().filter(|tombstone| tombstone.over(segment).is_some()).peekable();
    applying.peek().is_some() && applying.all(|tombstone| is_in_run(context, tombstone, longest(tombstone)))
}
