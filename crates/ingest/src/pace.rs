//! Spreads the events that have piled up during a short outage over some seconds. It does no I/O.
//!
//! Every refresh waits until its broker has copied and folded the last commit, so one commit of ten seconds' events holds up
//! all dashboards. A partition therefore catches up in checkpoints of its usual size, several to an interval. They grow if
//! that would take too long, and a large backlog is not paced at all. See journal/returns.md.

use baton_catalog::Tail;
use std::time::Duration;
use tokio::time::Instant;

/// While a partition catches up, it makes so many checkpoints in each interval.
pub const STEPS_PER_INTERVAL: u32 = 3;
/// Catching up may take so many intervals. That leaves half of promise 3's time for whatever else is slow.
const CATCH_UP_INTERVALS: u32 = 8;
/// A backlog of more than so many usual checkpoints is read at full speed.
const MAX_PACED_CHECKPOINTS: u64 = 60;
/// No checkpoint is cut below this many events, which cost a broker about a millisecond.
const MIN_PACED_EVENTS: u64 = 1_000;
/// The usual size is the median of so many checkpoints.
const MEASURED_CHECKPOINTS: usize = 5;
/// A save that takes so many intervals was held up by an outage, and has so many checkpoints waiting behind it.
const STALLED_INTERVALS: u32 = 3;
const READ_AHEAD_CHECKPOINTS: u32 = 2;

/// How many offsets the partition's checkpoints have lately had. Zero if that is not known.
pub fn usual_events(tail: &Tail) -> u64 {
    let checkpoints = tail.entries_in(&(tail.sealed..tail.saved)).iter().rev().take(MEASURED_CHECKPOINTS);
    let mut sizes: Vec<_> = checkpoints.map(|it| it.offsets.end.0 - it.offsets.start.0).collect();
    sizes.sort_unstable();
    sizes.get(sizes.len() / 2).copied().unwrap_or(0)
}

/// Whether one partition's reader is catching up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pace {
    /// It takes whatever the log has at each tick.
    Free,
    /// It has only just begun, or its checkpoints are not being saved.
    HeldUp,
    CatchingUp {
        since: Instant,
    },
}

impl Pace {
    /// The number of events at which the next checkpoint ends, if it is paced. `backlog` is what the log has from that
    /// checkpoint's start on.
    pub fn most_events(self, usual: u64, backlog: u64, interval: Duration, now: Instant) -> Option<u64> {
        let elapsed = match self {
            Self::Free => return None,
            Self::HeldUp => Duration::ZERO,
            Self::CatchingUp { since } => now - since,
        };
        let left = (interval * CATCH_UP_INTERVALS).saturating_sub(elapsed);
        let steps = (left * STEPS_PER_INTERVAL).div_duration_f64(interval) as u64;
        let needed = backlog.checked_div(steps)? + usual / u64::from(STEPS_PER_INTERVAL);
        (backlog <= usual * MAX_PACED_CHECKPOINTS).then_some(needed.max(usual).max(MIN_PACED_EVENTS))
    }

    /// The pace after the saver has accepted a checkpoint, which `was_cut` by [`Self::most_events`] or was not.
    pub fn after_checkpoint(self, was_cut: bool, now: Instant) -> Self {
        match self {
            _ if !was_cut => Self::Free,
            Self::HeldUp => Self::CatchingUp { since: now },
            unchanged => unchanged,
        }
    }
}

/// Keeps the checkpoints that were made during an outage from being committed all at once after it.
pub struct Spacing {
    interval: Duration,
    waiting: u32,
}

impl Spacing {
    pub fn new(interval: Duration) -> Self {
        Self { interval, waiting: 0 }
    }

    /// How long the saver rests after a checkpoint of so many `events`, whose save `took` so long.
    pub fn pause_after(&mut self, events: u64, took: Duration) -> Option<Duration> {
        if took >= self.interval * STALLED_INTERVALS {
            self.waiting = READ_AHEAD_CHECKPOINTS;
        }
        self.waiting = self.waiting.checked_sub(1)?;
        (events >= MIN_PACED_EVENTS).then_some(self.interval / STEPS_PER_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_secs(1);
    const RATE: u64 = 15_000;

    /// The checkpoints by which a partition catches up after an outage of so many seconds.
    fn checkpoints_after(seconds: u64) -> Vec<u64> {
        let (mut pace, mut backlog, mut now, mut sizes) = (Pace::HeldUp, seconds * RATE, Instant::now(), Vec::new());
        while pace != Pace::Free {
            let cut = pace.most_events(RATE, backlog, INTERVAL, now).filter(|most| *most <= backlog);
            sizes.push(cut.unwrap_or(backlog));
            pace = pace.after_checkpoint(cut.is_some(), now);
            backlog = backlog - cut.unwrap_or(backlog) + RATE / u64::from(STEPS_PER_INTERVAL);
            now += INTERVAL / STEPS_PER_INTERVAL;
        }
        sizes
    }

    #[test]
    fn a_short_outage_is_made_up_for_in_checkpoints_of_the_usual_size() {
        assert_eq!(checkpoints_after(12).into_iter().max(), Some(RATE));
    }

    #[test]
    fn the_saver_rests_only_after_a_stall() {
        let mut spacing = Spacing::new(INTERVAL);
        let rests =
            [50, 2_000, 12_000, 50, 50].map(|ms| spacing.pause_after(RATE, Duration::from_millis(ms)).is_some());
        assert_eq!(rests, [false, false, true, true, false]);
    }

    #[test]
    fn no_backlog_is_paced_for_longer_than_its_time_and_a_large_one_not_at_all() {
        for seconds in 1..=MAX_PACED_CHECKPOINTS {
            let sizes = checkpoints_after(seconds);
            assert!(sizes.len() as u32 <= CATCH_UP_INTERVALS * STEPS_PER_INTERVAL + 1, "{seconds}: {sizes:?}");
            assert!(sizes.iter().all(|size| *size <= 3 * RATE), "{seconds}: {sizes:?}");
        }
        assert_eq!(checkpoints_after(100), [100 * RATE]);
        assert_eq!(Pace::HeldUp.most_events(0, RATE, INTERVAL, Instant::now()), None, "a new table's first events");
    }
}
