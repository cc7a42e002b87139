//! How a cached window has been moving, and so where it will be. A wrong guess costs a read, and cannot change an answer.

use crate::{QueryOptions, shapes::ShapeKind};
use baton_types::{
    Interval, Millis,
    time::{DAY, HOUR, SECOND},
};
use tokio::time::Instant;

/// A window whose end is this near the broker's clock ends now. A query may also be this long on its way.
const CLOCK_SLACK: Millis = 2 * SECOND;

#[derive(Clone, Copy)]
pub(super) struct Motion {
    /// The latest window that was asked for, and the broker's two clocks at that moment.
    window: Interval,
    now: Millis,
    at: Instant,
    /// When any query last asked for it.
    pub asked_at: Instant,
    /// Every move of its start was a multiple of this. It is zero until the first.
    start_step: Millis,
    /// Each of its ends was a multiple of this.
    end_step: Millis,
    has_end_moved: bool,
    always_ends_now: bool,
    pub is_repeat: bool,
    /// Those of the latest query, so that its user is charged for what is read ahead.
    pub options: QueryOptions,
    pub shape: ShapeKind,
}

pub(super) fn gcd(a: Millis, b: Millis) -> Millis {
    if b == 0 { a.abs() } else { gcd(b, a % b) }
}

impl Motion {
    /// The motion after a query for `window`.
    pub fn after(
        before: Option<&Self>,
        window: Interval,
        now: Millis,
        options: QueryOptions,
        shape: ShapeKind,
    ) -> Self {
        let (at, options) = (Instant::now(), QueryOptions { trace: None, ..options });
        let first = Self {
            window,
            now,
            at,
            asked_at: at,
            start_step: 0,
            end_step: gcd(window.to, DAY),
            has_end_moved: false,
            always_ends_now: (now - window.to).abs() < CLOCK_SLACK,
            is_repeat: false,
            options,
            shape,
        };
        match before {
            None => first,
            // Requests that were sent in one order may arrive in another.
            Some(before) if window.from < before.window.from => Self { asked_at: at, is_repeat: true, ..*before },
            Some(before) => Self {
                start_step: gcd(window.from - before.window.from, before.start_step),
                end_step: gcd(first.end_step, before.end_step),
                has_end_moved: before.has_end_moved || window.to > before.window.to,
                always_ends_now: before.always_ends_now && first.always_ends_now,
                is_repeat: true,
                ..first
            },
        }
    }

    /// Whether further queries for the window are likely.
    pub fn is_watched(&self) -> bool {
        self.is_repeat || self.shape == ShapeKind::Dashboard
    }

    /// The window once its start has slid to `from`, if it keeps its length.
    pub fn slid_to(&self, from: Millis) -> Interval {
        Interval::new(from, from + self.window.length())
    }

    fn elapsed(&self, at: Instant) -> Millis {
        at.saturating_duration_since(self.at).as_millis() as Millis
    }

    /// The least end that a query for it will have from `at` on. A partial can only grow, so it must not end later.
    pub fn end_at(&self, at: Instant) -> Millis {
        let step = match self {
            Self { always_ends_now: true, .. } => SECOND,
            Self { has_end_moved: true, end_step, .. } if end_step % SECOND == 0 => *end_step,
            Self { has_end_moved: true, .. } => SECOND,
            _ => return self.window.to,
        };
        let end = self.window.to + self.elapsed(at) - CLOCK_SLACK;
        (end - end.rem_euclid(step)).clamp(self.window.to, Interval::ALL.to)
    }

    /// Where its start will be at `at`, if it slides by a multiple of `least_step`. We take its length to be a multiple of its
    /// step, as in "the last day, from the start of a minute". A window that ends now is expected to slide before it first has.
    pub fn start_at(&self, at: Instant, least_step: Millis) -> Option<Start> {
        let from = self.window.from;
        let step = match self.start_step {
            0 if self.always_ends_now && self.is_watched() && from % HOUR != 0 => least_step,
            step => step,
        };
        if step == 0 || step % least_step != 0 || from % least_step != 0 {
            return None;
        }
        let since_slide = (self.now - from).rem_euclid(step) + self.elapsed(at);
        Some(Start { from: from + since_slide / step * step, step, slides_in: step - since_slide % step })
    }
}

/// The start of a sliding window at some moment.
#[derive(Debug, PartialEq)]
pub(super) struct Start {
    pub from: Millis,
    pub step: Millis,
    /// How long after that moment it moves next.
    pub slides_in: Millis,
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::{QueryId, time::MINUTE};
    use std::time::Duration;

    /// After queries with these starts, ends and clocks.
    fn after(queries: &[[Millis; 3]]) -> Motion {
        let next = |before: Option<Motion>, &[from, to, now]: &[Millis; 3]| {
            let options = QueryOptions::new(QueryId(1));
            Some(Motion::after(before.as_ref(), Interval::new(from, to), now, options, ShapeKind::Unknown))
        };
        queries.iter().fold(None, next).unwrap()
    }

    #[test]
    fn only_a_slide_by_whole_minutes_is_expected_again() {
        let wait = |start: Millis, step: Millis, now| {
            let motion = after(&[[start - step, 9 * DAY, now], [start, 9 * DAY, now]]);
            motion.start_at(motion.at, MINUTE).map(|start| start.slides_in)
        };
        assert_eq!(wait(7 * MINUTE, MINUTE, DAY + 7 * MINUTE + 5 * SECOND), Some(55 * SECOND));
        let half_past = 30 * MINUTE;
        assert_eq!(wait(half_past, HOUR, DAY + half_past + MINUTE), Some(59 * MINUTE), "in a zone such as India's");
        for (start, step) in [(MINUTE, 0), (MINUTE, -MINUTE), (MINUTE, 5 * SECOND), (MINUTE + 1, MINUTE)] {
            assert_eq!(wait(start, step, DAY), None);
        }
    }

    #[test]
    fn a_window_that_nobody_asks_for_goes_on_sliding() {
        let motion = after(&[[MINUTE, DAY + SECOND, DAY + 1_500], [MINUTE, DAY + 4 * SECOND, DAY + 4_500]]);
        let later = motion.at + Duration::from_secs(130);
        assert_eq!(motion.start_at(later, MINUTE), Some(Start { from: 3 * MINUTE, step: MINUTE, slides_in: 45_500 }));
        assert_eq!(motion.end_at(later), DAY + 132 * SECOND);
    }

    #[test]
    fn an_end_that_is_fixed_or_rounded_is_not_overtaken() {
        let later = |motion: Motion, seconds| motion.end_at(motion.at + Duration::from_secs(seconds));
        assert_eq!(later(after(&[[0, DAY, DAY], [0, DAY, DAY + MINUTE]]), 100), DAY);
        let rounded = after(&[[0, DAY, DAY], [0, DAY + 5 * MINUTE, DAY + 6 * MINUTE]]);
        assert_eq!([later(rounded, 200), later(rounded, 400)], [DAY + 5 * MINUTE, DAY + 10 * MINUTE]);
    }
}
