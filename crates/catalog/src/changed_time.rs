//! In which time a table's rows have changed since a version, however long ago that was.
//!
//! The table's log of [changes](crate::Change) is exact, but 40 partitions fill it in seven minutes. What leaves the log is
//! folded into a short map from time to the version that last changed it. Its answers can only be too wide.

use crate::{Change, Table};
use baton_types::{Grain, Interval, Intervals, Millis, Version, time::HOUR};
use serde::{Deserialize, Serialize};

/// A map has at most this many steps, since it is in every snapshot. Three weeks in which each hour differs fit.
const MAX_STEPS: usize = 512;

/// For each stretch of time, a version after which its rows have not changed.
///
/// Invariant: the starts ascend, and the first is that of all time. A stretch ends where the next starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LastChanged(Vec<(Millis, Version)>);

impl LastChanged {
    /// `version` must be no older than any that was noted before.
    fn note(&mut self, spans: &Intervals, version: Version) {
        let steps = &mut self.0;
        for Interval { from, to } in spans.widen(&Grain::every(HOUR)).iter() {
            let (first, end) = (steps.partition_point(|it| it.0 < from), steps.partition_point(|it| it.0 <= to));
            let after = steps[..end].last().map_or(version, |it| it.1);
            steps.splice(first..end.max(first), [(from, version), (to, after)]);
        }
        while steps.len() > MAX_STEPS {
            // Readers are mostly recent, so the two neighbours that changed longest ago are joined.
            let newer = |place: &usize| steps[place - 1].1.max(steps[*place].1);
            let place = (1..steps.len()).min_by_key(newer).expect("there are many steps");
            steps[place - 1].1 = newer(&place);
            steps.remove(place);
        }
    }

    fn after(&self, version: Version) -> Intervals {
        let ends = self.0.iter().skip(1).map(|it| it.0).chain([Interval::ALL.to]);
        self.0.iter().zip(ends).filter(|(it, _)| it.1 > version).map(|(it, end)| Interval::new(it.0, end)).collect()
    }
}

/// The changes that have left a table's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ForgottenChanges {
    all: LastChanged,
    /// Only those that did more than append events from the stream.
    revisions: LastChanged,
}

impl ForgottenChanges {
    /// Nothing is known of the changes up to `version`.
    pub fn unknown_until(version: Version) -> Self {
        let all = LastChanged(vec![(Interval::ALL.from, version)]);
        Self { revisions: all.clone(), all }
    }

    pub fn note(&mut self, change: &Change) {
        self.all.note(&change.spans, change.version);
        if change.appended.is_none() {
            self.revisions.note(&change.spans, change.version);
        }
    }
}

impl Table {
    /// Includes all time in which rows have come, gone or changed after `version`, other than by expiring.
    pub fn time_changed_after(&self, version: Version) -> Intervals {
        self.time_of_changes(version, |_| true, |forgotten| &forgotten.all)
    }

    /// The same without the events that were appended. In a table with a key, none counts as merely appended.
    pub(crate) fn time_revised_after(&self, version: Version) -> Intervals {
        self.time_of_changes(version, |change| change.appended.is_none(), |forgotten| &forgotten.revisions)
    }

    fn time_of_changes(
        &self,
        version: Version,
        counts: impl Fn(&Change) -> bool,
        map: impl Fn(&ForgottenChanges) -> &LastChanged,
    ) -> Intervals {
        let remembered = self.changes.remembered_after(version).filter(|change| counts(change));
        let forgotten = match &self.changes.forgotten {
            _ if self.changes.after(version).is_some() => Intervals::default(),
            Some(forgotten) => map(forgotten).after(version),
            None => Intervals::all(),
        };
        remembered.flat_map(|change| change.spans.iter()).chain(forgotten.iter()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_map_misses_no_change_and_is_exact_for_recent_ones() {
        let hour_of = |version: u64| (version * version * 7_919 % 5_000) as Millis * HOUR;
        let mut map = ForgottenChanges::unknown_until(Version(0)).all;
        for version in 1..=2_000 {
            map.note(&Interval::new(hour_of(version) + 1, hour_of(version) + 2).into(), Version(version));
        }
        assert!(map.0.len() <= MAX_STEPS);
        for since in [0, 1_000, 1_900, 1_999, 2_000] {
            let changed: Intervals = (since + 1..=2_000).map(hour_of).map(|it| Interval::new(it, it + HOUR)).collect();
            let told = map.after(Version(since));
            assert!(changed.subtract(&told).is_empty(), "{since}");
            assert!(since < 1_900 || told == changed, "{since}");
        }
    }
}
