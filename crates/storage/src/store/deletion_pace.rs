//! Spreads a directory's deletions out in time.
//!
//! Deletions come in bursts: a table is dropped, or the catalog is trimmed of thousands of commits. The kernel frees a
//! file's cached pages on the thread that deletes it, so a burst would take whole cores from queries and ingestion, for
//! work that nobody waits for. See journal/hostile-audit.md.

use std::time::Duration;
use tokio::time::Instant;

/// Deletions may take one core divided by this. That is thousands of small files a second, or hundreds of megabytes.
const CORE_SHARE: u32 = 10;
/// A thread deletes for this long at a time, since handing it the work costs more than deleting a small file does.
pub(super) const TURN: Duration = Duration::from_millis(3);
/// What a turn costs besides its deletions, in timers and hand-overs between threads.
const OVERHEAD: Duration = Duration::from_micros(200);
/// Deletions may run ahead of their rate by this much, so that a few need not wait at all.
const BURST: Duration = Duration::from_millis(50);
/// Even a huge file holds up the next deletion for no longer than this, since its caller may have a deadline.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// A rate limiter for the CPU time that deletions take.
#[derive(Default)]
pub(super) struct DeletionPace {
    /// When the deletions so far will have fallen back to their share of a core.
    caught_up_at: Option<Instant>,
}

impl DeletionPace {
    /// How long the next turn must wait.
    pub fn pause(&self, now: Instant) -> Duration {
        self.caught_up_at.map_or(Duration::ZERO, |caught_up_at| caught_up_at.saturating_duration_since(now + BURST))
    }

    /// Accounts for a turn that has taken this much CPU time.
    pub fn charge(&mut self, cpu: Duration, now: Instant) {
        let delay = ((cpu + OVERHEAD) * CORE_SHARE).min(LONGEST_PAUSE);
        self.caught_up_at = Some(self.caught_up_at.map_or(now, |caught_up_at| caught_up_at.max(now)) + delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many turns of so much CPU time each are begun in half a second.
    fn turns_in_half_a_second(cpu: Duration) -> u32 {
        let (start, mut pace) = (Instant::now(), DeletionPace::default());
        let (mut now, mut count) = (start, 0);
        while now < start + Duration::from_millis(500) {
            count += 1;
            now += cpu;
            pace.charge(cpu, now);
            now += pace.pause(now);
        }
        count
    }

    #[test]
    fn a_burst_of_small_or_large_files_takes_about_a_tenth_of_a_core() {
        for cpu in [20, 1_000, 10_000].map(Duration::from_micros) {
            let used = (cpu + OVERHEAD) * turns_in_half_a_second(cpu);
            assert!((45..=65).contains(&used.as_millis()), "{used:?} for files of {cpu:?}");
        }
    }
}
