//! The stretch of the calendar within which segments are merged. It widens as they age, which rolls old chunks into
//! longer ones.

use baton_types::{FileId, Interval, Level, Millis, time::MINUTE};

/// How long after its end, and before its start, an hour, day or month is taken to be filling.
const OPEN_MARGIN: Millis = 15 * MINUTE;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Home {
    Calendar {
        level: Level,
        from: Millis,
        open: bool,
    },
    /// Late or future events from several months.
    Scattered,
    /// Below a summary, where nothing new arrives.
    Under(FileId),
}

impl Home {
    /// The longest closed bucket that the segment fits or, failing that, the shortest open one. A segment fits the bucket that
    /// it starts in unless it sticks out by over a quarter, so whatever is merged within a home stays in it.
    pub fn of(segment: Interval, now: Millis) -> Self {
        let present = Interval::new(now - OPEN_MARGIN, now + OPEN_MARGIN);
        let mut home = Self::Scattered;
        for level in [Level::Month, Level::Day, Level::Hour] {
            let bucket = level.grain().bucket(segment.from);
            if segment.to > bucket.to + bucket.length() / 4 {
                break;
            }
            home = Self::Calendar { level, from: bucket.from, open: bucket.overlaps(present) };
            if !home.is_open() {
                break;
            }
        }
        home
    }

    pub fn is_open(self) -> bool {
        matches!(self, Self::Calendar { open: true, .. } | Self::Scattered)
    }
}
