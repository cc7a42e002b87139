//! Time for which the table has only a sample of its rows, because they were sampled before they were loaded.
//!
//! Such rows are ordinary raw rows, whose draws are as high as those of the rows that a sample of that rate keeps. So
//! compaction, deletion, replacement and expiry treat them like any others. The table only remembers their time, and a
//! scan that could match a row which was never loaded finds that time `gone`. See docs/guides/sampled-loads.md.

use crate::{Refusal, SegmentEntry, Table, Tombstone, commit::require};
use baton_types::{
    Interval, Intervals, Version,
    sample::{FIRST_LEVEL, LAST_LEVEL, Method, Sampling},
    scan::Filter,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What a load says of its rows: each row of `interval` had the same chance, one in `one_in`, to be among them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledLoad {
    pub interval: Interval,
    pub one_in: u32,
}

/// The time of one or more sampled loads of one rate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledTime {
    pub(crate) time: Intervals,
    pub one_in: u32,
    /// The version of its last load. A later tombstone that hides all of an interval takes that interval out of `time`.
    version: Version,
}

impl SampledLoad {
    pub(crate) fn check(self, replace: Option<Interval>) -> Result<(), Refusal> {
        let Self { interval, one_in } = self;
        let sparsest = 1 << LAST_LEVEL;
        require!((2..=sparsest).contains(&one_in), Invalid, "a sample keeps from one row in 2 to one in {sparsest}");
        require!(!interval.is_empty() && Interval::ALL.covers(interval), Invalid, "{interval} is not an interval");
        let is_within_replacement = replace.is_none_or(|replaced| replaced.covers(interval));
        require!(is_within_replacement, Invalid, "the sampled time {interval} reaches outside the replaced interval");
        Ok(())
    }
}

impl SampledTime {
    /// The densest sample that has all its rows in this time.
    pub fn whole_sample(&self) -> Sampling {
        let level = (self.one_in.next_power_of_two().ilog2() as u8).max(FIRST_LEVEL);
        Sampling { method: Method::UNWEIGHTED, level }
    }

    fn time_outside<'a>(&self, tombstones: impl Iterator<Item = &'a Arc<Tombstone>>) -> Intervals {
        Tombstone::time_left(&self.time, self.version, tombstones)
    }
}

impl Table {
    /// Each rate that rows were loaded at, with the time in which those rows have been neither replaced nor dropped.
    pub fn sampled_times(&self) -> impl Iterator<Item = (&SampledTime, Intervals)> {
        self.sampled.iter().map(|sampled| (sampled, sampled.time_outside(self.tombstones.iter())))
    }

    /// The time within `wanted` in which a row that was never loaded could pass the filter.
    pub(crate) fn time_lacking_rows(&self, filter: &Filter, wanted: &Intervals) -> Intervals {
        let lacks_rows = |it: &&SampledTime| it.time.meets(wanted) && !filter.implies(&it.whole_sample().filter());
        let lacking = self.sampled.iter().filter(lacks_rows).map(|it| it.time_outside(self.tombstones.iter()));
        lacking
            .reduce(|all, time| all.union(&time))
            .map_or_else(Intervals::default, |all| all.intersect(wanted).intersect(&self.retained().into()))
    }

    /// About how many rows each of the segment's raw rows stands for. It is 1 unless all of the segment is in sampled time.
    /// It decides what is built and read, and never which rows count.
    pub fn sampled_one_in(&self, segment: &SegmentEntry) -> u32 {
        let spans = &segment.file.spans;
        let has_segment = |it: &&SampledTime| {
            it.time.meets(spans) && spans.subtract(&it.time_outside(self.tombstones.iter())).is_empty()
        };
        self.sampled.iter().filter(has_segment).map(|it| it.one_in).max().unwrap_or(1)
    }

    pub(crate) fn add_sampled_time(&mut self, SampledLoad { interval, one_in }: SampledLoad, version: Version) {
        self.changes.rewritten(version, interval.into());
        self.changes.loaded([interval].into_iter());
        Arc::make_mut(&mut self.sampled).push(SampledTime { time: interval.into(), one_in, version });
        self.tidy_sampled_time();
    }

    pub(crate) fn roll_back_sampled_time(&mut self, replacement: Version) {
        Arc::make_mut(&mut self.sampled).retain(|it| it.version != replacement);
    }

    /// Takes out the time that is hidden for good, which must happen before its tombstones go, and joins loads of one rate.
    pub(crate) fn tidy_sampled_time(&mut self) {
        let mut tidied = Vec::<SampledTime>::new();
        for sampled in self.sampled.iter() {
            let final_tombstones = self.tombstones.iter().filter(|tombstone| !tombstone.is_restorable());
            let time = sampled.time_outside(final_tombstones).intersect(&self.kept().into());
            // A rollback must be able to tell its own load, and the loads that it hid, from the others.
            let can_join = |earlier: &&mut SampledTime| {
                let between = earlier.version..=sampled.version;
                earlier.one_in == sampled.one_in
                    && !self
                        .tombstones
                        .iter()
                        .any(|tombstone| tombstone.is_restorable() && between.contains(&tombstone.version))
            };
            match tidied.iter_mut().find(can_join) {
                _ if time.is_empty() => {}
                Some(earlier) => {
                    earlier.time = earlier.time.union(&time);
                    earlier.version = sampled.version;
                }
                None => tidied.push(SampledTime { time, ..*sampled }),
            }
        }
        tidied.sort_by_key(|it| it.version);
        self.sampled = Arc::new(tidied);
    }
}
