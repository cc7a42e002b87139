//! A segment's merge scope: the hour, day or month within which it may be merged with others. The scope widens as segments
//! age, so that old data ends up in files that cover longer times.

use baton_types::{
    FileId, Interval, Level, Millis,
    time::{DAY, MINUTE},
};

/// An hour, day or month counts as *open*, which means still filling, from this long before its start until this long
/// after its end.
const OPEN_MARGIN: Millis = 15 * MINUTE;

/// A month counts as complete so long after its start. That leaves a week for late events.
const COMPLETE_AFTER: Millis = 39 * DAY;

/// Segments are merged and summarised together only if they have the same scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MergeScope {
    /// The hour, day or month that starts at `from`.
    Calendar { level: Level, from: Millis, open: bool },
    /// Late or future events from several months.
    Scattered,
    /// The children of this summary, among which nothing new arrives.
    Under(FileId),
}

impl MergeScope {
    /// The longest closed bucket that the segment fits or, failing that, the shortest open one. A segment fits the bucket that
    /// it starts in unless it sticks out by over a quarter, so whatever is merged within a scope stays in it.
    pub fn of(segment: Interval, now: Millis) -> Self {
        let present = Interval::new(now - OPEN_MARGIN, now + OPEN_MARGIN);
        let mut scope = Self::Scattered;
        for level in [Level::Month, Level::Day, Level::Hour] {
            let bucket = level.grain().bucket(segment.from);
            if segment.to > bucket.to + bucket.length() / 4 {
                break;
            }
            scope = Self::Calendar { level, from: bucket.from, open: bucket.overlaps(present) };
            if !scope.is_open() {
                break;
            }
        }
        scope
    }

    /// Whether this scope will neither widen nor get many more late events.
    pub fn is_complete(self, now: Millis) -> bool {
        match self {
            Self::Calendar { level, from, .. } => level == Level::Month && from + COMPLETE_AFTER <= now,
            Self::Scattered => false,
            Self::Under(_) => true,
        }
    }

    /// Whether new segments are likely to arrive in this scope.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Calendar { open: true, .. } | Self::Scattered)
    }
}
