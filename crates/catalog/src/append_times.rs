//! For each moment of a table's time, the last version that may have appended a row there.
//!
//! It tells that a cached partial of old time is still right, however long ago it was made, at a cost that does not grow with
//! the commits since.

use baton_types::{Interval, Intervals, Millis, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Time is divided into at most so many steps.
const MAX_STEPS: usize = 64;

/// Steps in the order of their starts, each with its version. Each lasts until the next starts, and the first has no start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppendTimes(Arc<Vec<(Millis, Version)>>);

impl AppendTimes {
    /// Knows nothing of the appends up to `version`.
    pub(crate) fn since(version: Version) -> Self {
        Self(Arc::new(vec![(Millis::MIN, version)]))
    }

    /// The position of the step that has `time`.
    fn position(&self, time: Millis) -> usize {
        self.0.partition_point(|(start, _)| *start <= time).saturating_sub(1)
    }

    /// Whether a commit after `version` may have appended rows in `interval`.
    pub fn has_any_after(&self, version: Version, interval: Interval) -> bool {
        let steps = self.0.iter().skip(self.position(interval.from));
        !interval.is_empty() && steps.take_while(|(start, _)| *start < interval.to).any(|(_, last)| *last > version)
    }

    /// Notes rows in `spans`, which `version` has appended. No later version may have been noted.
    pub(crate) fn note(&mut self, spans: &Intervals, version: Version) {
        for Interval { from, to } in spans.iter() {
            let after = self.0.get(self.position(to)).map_or(version, |(_, last)| *last);
            let steps = Arc::make_mut(&mut self.0);
            let covered = steps.partition_point(|it| it.0 < from)..steps.partition_point(|it| it.0 <= to);
            steps.splice(covered, [(from, version), (to, after)]);
        }
        let steps = Arc::make_mut(&mut self.0);
        steps.dedup_by_key(|(_, last)| *last);
        while steps.len() > MAX_STEPS
            && let Some(first) = (0..steps.len() - 1).min_by_key(|first| loss_of_joining(steps, *first, version))
        {
            let (_, second) = steps.remove(first + 1);
            steps[first].1 = steps[first].1.max(second);
        }
    }
}

/// How much is lost if the step at `first` and the next become one, so that the older seems as young as the other. It is most
/// where their ages differ, so time that gets no rows stays apart from time that does. Without the length, a quiet year would
/// take in one younger neighbour after another.
fn loss_of_joining(steps: &[(Millis, Version)], first: usize, now: Version) -> u64 {
    let age = |position: usize| now.0.saturating_sub(steps[position].1.0).saturating_add(1);
    let (older, younger) = if age(first) > age(first + 1) { (first, first + 1) } else { (first + 1, first) };
    let length = steps.get(older + 1).map_or(Millis::MAX, |next| next.0).abs_diff(steps[older].0);
    (age(older) - age(younger)).saturating_mul(length.isqrt() << 8) / age(younger)
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::time::{DAY, SECOND};

    #[test]
    fn no_append_is_missed_and_quiet_time_stays_quiet() {
        let (mut times, mut all, start) = (AppendTimes::since(Version(5)), Vec::new(), 400 * DAY);
        for second in 0..20_000 {
            let (version, now) = (Version(6 + second as u64), start + second * SECOND);
            let late = (1..4).map(|nth| now - (second * 7_919 * nth * SECOND) % (7 * DAY));
            let very_late = (second == 100).then_some(start - 200 * DAY);
            let spans: Intervals = late.chain(very_late).chain([now]).map(|it| Interval::new(it, it + 1)).collect();
            times.note(&spans, version);
            all.push((version, spans));
        }
        assert!(times.0.len() <= MAX_STEPS);
        for (version, spans) in all {
            assert!(spans.iter().all(|span| times.has_any_after(Version(version.0 - 1), span)));
        }
        let old = Interval::new(0, start - 8 * DAY);
        assert!(times.has_any_after(Version(4), old) && !times.has_any_after(Version(18_000), old));
        assert!(!times.has_any_after(Version(5), Interval::new(start + DAY, start + 2 * DAY)));
    }
}
