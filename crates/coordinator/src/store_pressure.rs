//! Gives ingestion precedence in deep storage. While its writes wait, the *pressure* rises, and each step halves what jobs, moves and
//! queries may ask of the store. This module does no I/O. See journal/overload-and-sick-nodes.md.

use std::time::Duration;
use tokio::time::Instant;

/// Even at this pressure all work goes on, since the store may be slow for other reasons.
const HIGHEST: u8 = 5;
/// The least time after a change before the pressure rises, and before it falls. A change takes a second to show in heartbeats.
const RISES_AFTER: Duration = Duration::from_secs(1);
const FALLS_AFTER: Duration = Duration::from_secs(3);
/// Once two falls have made no write wait, the overload is over, and the pressure falls as quickly as it rises. Seals pile up
/// unmerged for as long as it lasts.
const CAUTIOUS_FALLS: u8 = 2;

#[derive(Default)]
pub(crate) struct StorePressure {
    pub level: u8,
    changed_at: Option<Instant>,
    /// How often it has fallen since writes last waited.
    falls: u8,
}

impl StorePressure {
    /// `waits` has a value for each ingester that writes. The trouble of one among several is its own.
    pub fn observe(&mut self, waits: &[bool], now: Instant) {
        let waiting = waits.iter().filter(|waits| **waits).count();
        let is_general = waiting >= waits.len().div_ceil(3).max(2).min(waits.len()).max(1);
        if is_general {
            self.falls = 0;
        }
        let (level, pause) = match is_general {
            true => ((self.level + 1).min(HIGHEST), RISES_AFTER),
            false => {
                (self.level.saturating_sub(1), if self.falls < CAUTIOUS_FALLS { FALLS_AFTER } else { RISES_AFTER })
            }
        };
        if (is_general || self.level > 0) && self.changed_at.is_none_or(|at| now - at >= pause) {
            (self.level, self.changed_at) = (level, Some(now));
            self.falls += u8::from(!is_general);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_rises_while_several_ingesters_wait_and_falls_more_slowly() {
        let (mut pressure, mut now) = (StorePressure::default(), Instant::now());
        let mut after = |seconds: u32, waiting: usize, writers: usize| {
            for _ in 0..10 * seconds {
                now += Duration::from_millis(100);
                pressure.observe(&Vec::from_iter((0..writers).map(|nth| nth < waiting)), now);
            }
            pressure.level
        };
        assert_eq!([after(9, 0, 0), after(9, 1, 2), after(9, 3, 12)], [0; 3]);
        assert_eq!([after(2, 4, 12), after(60, 1, 1)], [2, HIGHEST]);
        assert_eq!([after(6, 0, 1), after(10, 0, 0)], [HIGHEST - 2, 0]);
        assert_eq!([after(60, 1, 1), after(6, 0, 1), after(3, 0, 1)], [HIGHEST, HIGHEST - 2, 0]);
    }
}
