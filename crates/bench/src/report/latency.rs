//! Every latency, kept exactly and by the second in which its query was due: four bytes for each line that it counts in.

use crate::client::Failure;
use serde::Serialize;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

type Micros = u32;

/// The wait for a query that failed.
const FOREVER: Micros = Micros::MAX;
const WORST_OF_SECONDS: usize = 10;

/// A line of the report. A panel's first opening counts as that, and not under its class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    All,
    Dashboards,
    Advertiser,
    Publisher,
    Exchange,
    /// The largest advertiser's and the largest publisher's dashboards.
    LargestTenant,
    FirstOpening,
    Analyst,
    /// The queries of the tenant that floods, which count in no other line. It may be refused, and has no limit.
    Flood,
    /// The age of the oldest event that answers do not count yet.
    Visibility,
}

impl Line {
    pub fn limit_ms(self) -> f64 {
        match self {
            Self::Dashboards | Self::Advertiser | Self::Publisher | Self::Exchange => 100.0,
            Self::All | Self::LargestTenant | Self::FirstOpening | Self::Analyst => 1_000.0,
            Self::Flood => f64::INFINITY,
            Self::Visibility => 15_000.0,
        }
    }
}

#[derive(Clone, Default, Serialize)]
pub struct Failures {
    pub errors: u64,
    pub refusals: u64,
    pub partials: u64,
    pub first_failure: Option<String>,
}

impl Failures {
    pub fn count(&self) -> u64 {
        self.errors + self.refusals + self.partials
    }
}

/// In milliseconds. A failure is an infinite wait, which JSON shows as null.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Summary {
    pub count: usize,
    pub failed: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
    pub worst_10s_p99: f64,
}

pub struct Record {
    start: Instant,
    seconds: BTreeMap<Line, Vec<Vec<Micros>>>,
    pub failures: Failures,
}

impl Default for Record {
    fn default() -> Self {
        Self { start: Instant::now(), seconds: BTreeMap::new(), failures: Failures::default() }
    }
}

impl Record {
    fn add(&mut self, line: Line, due: Instant, wait: Micros) {
        let (seconds, second) = (self.seconds.entry(line).or_default(), (due - self.start).as_secs() as usize);
        seconds.resize(seconds.len().max(second + 1), Vec::new());
        seconds[second].push(wait);
    }

    fn fail(&mut self, failure: &Failure) {
        let failures = &mut self.failures;
        failures.first_failure.get_or_insert_with(|| failure.to_string());
        *match failure {
            Failure::Refused(_) => &mut failures.refusals,
            Failure::Partial => &mut failures.partials,
            Failure::Invalid(_) | Failure::Other(_) => &mut failures.errors,
        } += 1;
    }

    pub fn summaries(&self) -> BTreeMap<Line, Summary> {
        let summary = |seconds: &[Vec<Micros>]| {
            let mut all = seconds.concat();
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|fraction| quantile(&mut all, fraction));
            let windows = seconds.windows(WORST_OF_SECONDS.min(seconds.len()));
            let worst_10s_p99 = windows.map(|window| quantile(&mut window.concat(), 0.99)).fold(0.0, f64::max);
            let failed = all.iter().filter(|wait| **wait == FOREVER).count();
            Summary { count: all.len(), failed, p50, p99, max, worst_10s_p99 }
        };
        self.seconds.iter().map(|(line, seconds)| (*line, summary(seconds))).collect()
    }
}

fn quantile(waits: &mut [Micros], fraction: f64) -> f64 {
    let Some(rank) = ((waits.len() as f64 * fraction).ceil() as usize).checked_sub(1) else { return 0.0 };
    match *waits.select_nth_unstable(rank).1 {
        FOREVER => f64::INFINITY,
        wait => f64::from(wait) / 1e3,
    }
}

/// Outcomes, gathered both for the current step and for the next point of the time series.
#[derive(Default)]
pub struct Tally {
    step: Record,
    recent: Record,
}

impl Tally {
    pub fn record(&mut self, lines: impl IntoIterator<Item = Line>, due: Instant, outcome: Result<Duration, &Failure>) {
        let wait = outcome.map_or(FOREVER, |wait| wait.as_micros().try_into().unwrap_or(FOREVER));
        let mut may_fail = false;
        for line in lines {
            may_fail |= line == Line::Flood;
            self.step.add(line, due, wait);
            self.recent.add(line, due, wait);
        }
        if let (Err(failure), false) = (outcome, may_fail) {
            self.step.fail(failure);
            self.recent.fail(failure);
        }
    }

    /// Starts a step, and returns the one before.
    pub fn restart(&mut self) -> Record {
        std::mem::take(&mut self.step)
    }

    /// What has ended since the last call.
    pub(super) fn take_recent(&mut self) -> Record {
        std::mem::take(&mut self.recent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_outage_shows_in_the_worst_ten_seconds() {
        let mut tally = Tally::default();
        let start = Instant::now();
        for i in 0..10_000 {
            let outcome =
                if (5_000..5_020).contains(&i) { Err(&Failure::Partial) } else { Ok(Duration::from_millis(2)) };
            tally.record([Line::All], start + Duration::from_millis(i * 10), outcome);
        }
        let record = tally.restart();
        let all = record.summaries()[&Line::All];
        assert_eq!((all.count, all.p99, all.worst_10s_p99, record.failures.partials), (10_000, 2.0, f64::INFINITY, 20));
    }
}
