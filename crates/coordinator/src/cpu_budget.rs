//! Limits the jobs that rework existing data to a share of the servers' cores, and of the network. This module does no I/O: the time is passed in.

use std::time::Duration;
use tokio::time::Instant;

/// The share of the servers' cores for jobs that rework existing data.
#[derive(Clone, Copy, Debug)]
pub struct BackfillPace {
    /// The share, in percent of all servers' threads.
    pub cpu_percent: usize,
    /// The share can be saved up for this long, and then spent at once.
    pub burst: Duration,
}

impl Default for BackfillPace {
    fn default() -> Self {
        Self { cpu_percent: 10, burst: Duration::from_secs(600) }
    }
}

/// A token bucket of CPU time. A job is charged only when it ends, so the bucket can be overdrawn.
#[derive(Default)]
pub(crate) struct CpuBudget {
    /// The CPU seconds that have been spent and not yet earned back.
    spent: f64,
    updated: Option<Instant>,
}

impl CpuBudget {
    pub fn charge(&mut self, cpu: Duration) {
        self.spent += cpu.as_secs_f64();
    }

    /// Whether another paced job may start, if the servers have this many `threads` in all.
    pub fn allows_job(&mut self, pace: BackfillPace, threads: u32, now: Instant) -> bool {
        let cores = f64::from(threads) * pace.cpu_percent as f64 / 100.0;
        let elapsed = self.updated.replace(now).map_or(Duration::ZERO, |earlier| now - earlier);
        self.spent = (self.spent - cores * elapsed.as_secs_f64()).max(0.0);
        cores > 0.0 && self.spent <= cores * pace.burst.as_secs_f64()
    }
}

/// The bytes that paced jobs move between machines. Their share of repair's rate is half of their share of the cores, since each
/// job's bytes come in bursts, and queries wait behind those.
#[derive(Default)]
pub(crate) struct ByteBudget {
    /// The bytes that have been charged and not yet earned back.
    spent: f64,
    updated: Option<Instant>,
}

impl ByteBudget {
    /// The share can be saved up for this long, so that a small table waits for nothing.
    const BURST: Duration = Duration::from_secs(20);

    /// A job is charged an estimate when it starts, and the difference, which may be negative, when it ends.
    pub fn charge(&mut self, bytes: f64) {
        self.spent = (self.spent + bytes).max(0.0);
    }

    pub fn allows_job(&mut self, pace: BackfillPace, repair_bytes_per_s: u64, now: Instant) -> bool {
        let rate = repair_bytes_per_s as f64 * pace.cpu_percent as f64 / 200.0;
        let elapsed = self.updated.replace(now).map_or(Duration::ZERO, |earlier| now - earlier);
        self.charge(-rate * elapsed.as_secs_f64());
        self.spent <= rate * Self::BURST.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_work_moves_a_twentieth_of_what_repair_may() {
        let (mut budget, start, mut moved) = (ByteBudget::default(), Instant::now(), 0);
        for tenth in 0..6_000 {
            if budget.allows_job(BackfillPace::default(), 2_000, start + Duration::from_millis(100 * tenth)) {
                budget.charge(500.0);
                budget.charge(-200.0);
                moved += 300;
            }
        }
        assert!((62_000..=62_300).contains(&moved), "{moved}");
    }

    #[test]
    fn endless_work_gets_the_burst_and_then_its_share() {
        let (mut budget, start, mut used) = (CpuBudget::default(), Instant::now(), 0);
        for second in 0..3_600 {
            if budget.allows_job(BackfillPace::default(), 20, start + Duration::from_secs(second)) {
                budget.charge(Duration::from_secs(15));
                used += 15;
            }
            if second == 100 {
                assert!(used >= 1_200, "{used} s");
            }
        }
        assert!((8_380..=8_420).contains(&used), "{used} s");
    }
}
