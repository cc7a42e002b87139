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
/// A lane first notes its rate of new groups when it has this many. It can forecast from twice as many on.
const FIRST_LOOK_GROUPS: f64 = 1_500.0;
/// A forecast allows for this many standard deviations of chance in that rate.
const NOISE_MARGIN: f64 = 2.0;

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
    growth: Option<Growth>,
}

/// How fast a lane has been finding groups, from which it forecasts those of the whole scan.
#[derive(Clone, Copy, Default)]
struct Growth {
    most_groups: f64,
    /// The rows that this lane, and all lanes together, are expected to add.
    lane_rows: f64,
    all_rows: f64,
    /// The groups and the rows at the last look.
    groups: f64,
    rows: f64,
    /// Between the last two looks: the mean number of groups, and the new groups for each row.
    earlier: Option<(f64, f64)>,
}

impl Growth {
    /// A lane that is well under way would lose more by giving up than it gains.
    fn is_too_fast(&mut self, groups: f64, rows: f64) -> bool {
        rows <= self.lane_rows / 3.0 && self.forecast(groups, rows).is_some_and(|all| all > self.most_groups)
    }

    /// Each time that the groups have doubled, returns a low estimate of how many the scan will have.
    ///
    /// If all keys are equally frequent, the rate of new ones falls in a straight line as they are found, and reaches 0
    /// with the last. With uneven keys it falls ever more slowly, so that the line ends too soon.
    fn forecast(&mut self, groups: f64, rows: f64) -> Option<f64> {
        if groups < FIRST_LOOK_GROUPS.max(2.0 * self.groups) {
            return None;
        }
        let (found, middle) = (groups - self.groups, groups.midpoint(self.groups));
        let rate = found / (rows - self.rows).max(1.0);
        (self.groups, self.rows) = (groups, rows);
        let (earlier_middle, earlier_rate) = self.earlier.replace((middle, rate))?;
        let noise = NOISE_MARGIN * rate * ((1.0 - rate).max(0.0) / found).sqrt();
        let slope = ((earlier_rate - rate).max(0.0) + noise) / (middle - earlier_middle);
        Some((middle + rate / slope).min(groups + rate * (self.all_rows - rows)))
    }
}

impl Limit {
    fn new(early: u64, late_factor: u64, expected_rows: u64) -> Self {
        Self {
            early,
            late: early.saturating_mul(late_factor),
            early_rows: early.saturating_mul(4).max(expected_rows / 4),
            growth: None,
        }
    }

    fn is_passed(&mut self, count: usize, rows: u64) -> bool {
        count as u64 > if rows <= self.early_rows { self.early } else { self.late }
            || self.growth.as_mut().is_some_and(|growth| growth.is_too_fast(count as f64, rows as f64))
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

    /// Makes each of so many `lanes` give up as soon as its first groups show that `all_rows` would have to be partitioned.
    pub fn with_forecast(mut self, grouping: Grouping, all_rows: usize, lanes: usize) -> Self {
        let Grouping::Whole { most_groups } = grouping else { return self };
        let (most_groups, all_rows) = (most_groups as f64, all_rows as f64);
        for limit in self.trial.iter_mut().chain(&mut self.whole) {
            limit.growth =
                Some(Growth { most_groups, lane_rows: all_rows / lanes as f64, all_rows, ..Growth::default() });
        }
        self
    }

    /// Fails if there are too many groups, given that `rows` rows have gone into them.
    pub fn check(&mut self, groups: &Groups, rows: u64) -> Result<()> {
        if self.trial.as_mut().is_some_and(|limit| limit.is_passed(groups.keys.len(), rows)) {
            return Err(ScanError::TooLarge("the scan has too many groups for its trial".into()));
        }
        let count = groups.set_members() + if self.trial.is_some() { 0 } else { groups.keys.len() };
        if self.whole.as_mut().is_some_and(|limit| limit.is_passed(count, rows)) {
            return Err(ScanError::NeedsPartitions);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sketch::hash_word;
    use std::collections::HashSet;

    /// The groups at which a lane gives up a scan of `all_rows` that may have 100,000, if it does. Each key stays for three rows.
    fn given_up_at(keys: u64, all_rows: u64) -> Option<usize> {
        let grouping = Grouping::Whole { most_groups: 100_000 };
        let limit = GroupLimit::new(None, grouping, all_rows, 0);
        let (mut limit, mut groups) = (limit.with_forecast(grouping, all_rows as usize, 1).whole?, HashSet::new());
        let passed = (1..=all_rows).find(|&row| {
            groups.insert(hash_word(row as i64 / 3) % keys);
            limit.is_passed(groups.len(), row)
        });
        passed.map(|_| groups.len())
    }

    #[test]
    fn a_lane_gives_up_early_only_if_the_scan_has_too_many_groups() {
        assert!(given_up_at(5_000_000, 1_000_000).is_some_and(|groups| groups < 25_000));
        assert_eq!(given_up_at(50_000, 1_000_000), None);
        assert_eq!(given_up_at(5_000_000, 200_000), None);
    }
}
