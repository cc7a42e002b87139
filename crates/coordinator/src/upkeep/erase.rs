//! When the rewrites that deletions call for may wait, so that a run of deletions shares one pass over each file.

use super::View;
use baton_catalog::{Cause, Mask, Part};
use baton_types::{
    Millis,
    time::{MINUTE, SECOND},
};

/// A run of deletions has ended when none has come for this long.
const QUIET: Millis = 5 * SECOND;
/// While a run goes on, a raw file is purged once its oldest deletion has waited this long.
const LONGEST_PURGE_WAIT: Millis = 5 * MINUTE;
/// A summary that queries cannot correct waits far less, since they read its stale buckets from raw rows meanwhile.
const LONGEST_RENEWAL_WAIT: Millis = 10 * SECOND;

fn is_erasure(mask: &Mask) -> bool {
    mask.cause == Cause::Deleted && !mask.filter.is_true()
}

/// Whether a masked part should wait for further deletions before it is rewritten.
pub(super) fn may_wait(View { table, now, .. }: &View, part: &Part) -> bool {
    // The distance counts in either direction, so that a clock which jumps back cannot hold up a purge.
    let is_younger = |mask: &Mask, age: Millis| now.abs_diff(mask.at) < age as u64;
    let newest = table.masks.iter().rfind(|mask| is_erasure(mask));
    if !newest.is_some_and(|mask| is_younger(mask, QUIET)) {
        return false;
    }
    let longest = |mask: &Mask| match part.is_derived() && !table.can_correct(part, mask) {
        true => LONGEST_RENEWAL_WAIT,
        false => LONGEST_PURGE_WAIT,
    };
    let mut applying = table.masks.iter().filter(|mask| mask.over(part).is_some());
    applying.all(|mask| is_erasure(mask) && is_younger(mask, longest(mask)))
}
