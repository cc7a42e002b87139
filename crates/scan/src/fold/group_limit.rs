//! Limits on the number of groups, at which an aggregator abandons a scan because another strategy will be faster: a
//! sieve, or partitioning.

use crate::{ScanError, error::Result, partial::Groups};
use baton_types::scan::{Grouping, Trial};

/// A scan that is well under way would lose its work so far. So a trial gives up late only at this many times its
/// limit.
const LATE_TRIAL_FACTOR: u64 = 16;
/// The same factor for the limit at which a scan is partitioned.
const LATE_FACTOR: u64 = 2;
/// A scan that is expected to have too many groups gives up once it has its limit divided by this.
const CONFIRMING_SHARE: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) struct GroupLimit {
    /// For a top-N's trial: the number of groups at which a sample for a sieve is taken instead.
    trial: Option<Limit>,
    /// The number of groups and distinct values at which the scan is partitioned instead. In a trial only the distinct
    /// values count.
    whole: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Limit {
    early: u64,
    late: u64,
    /// The rows up to which `early` applies.
    early_rows: u64,
}

impl Limit {
    fn new(early: u64, late_factor: u64, expected_rows: u64) -> Self {
        Self {
            early,
            late: early.saturating_mul(late_factor),
            early_rows: early.saturating_mul(4).max(expected_rows / 4),
        }
    }

    fn is_passed(self, count: usize, rows: u64) -> bool {
        count as u64 > if rows <= self.early_rows { self.early } else { self.late }
    }
}

impl GroupLimit {
    pub const UNLIMITED: Self = Self { trial: None, whole: None };

    /// The limits for an aggregator that will read about `rows` rows, in a scan that is likely to find at least
    /// `likely_groups`.
    pub fn new(trial: Option<Trial>, grouping: Grouping, rows: u64, likely_groups: u64) -> Self {
        let Grouping::Whole { most_groups } = grouping else { return Self::UNLIMITED };
        let whole = if likely_groups > most_groups {
            // The dictionaries predict too many groups, so a few are enough to show that the filter does not rule them
            // out.
            Limit::new(most_groups / CONFIRMING_SHARE, CONFIRMING_SHARE, rows)
        } else {
            Limit::new(most_groups, LATE_FACTOR, rows)
        };
        Self { trial: trial.map(|trial| Limit::new(trial.most_groups, LATE_TRIAL_FACTOR, rows)), whole: Some(whole) }
    }

    /// Fails if there are too many groups, given that `rows` rows have gone into them.
    pub fn check(&self, groups: &Groups, rows: u64) -> Result<()> {
        if self.trial.is_some_and(|limit| limit.is_passed(groups.keys.len(), rows)) {
            return Err(ScanError::TooLarge("the scan has too many groups for its trial".into()));
        }
        let count = groups.set_members() + if self.trial.is_some() { 0 } else { groups.keys.len() };
        if self.whole.is_some_and(|limit| limit.is_passed(count, rows)) {
            return Err(ScanError::NeedsPartitions);
        }
        Ok(())
    }
}
