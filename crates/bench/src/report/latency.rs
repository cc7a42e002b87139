//! Every latency, kept exactly and by the second in which its query was due: four bytes for each line that it counts in.

use crate::{client::Failure, now};
use baton_types::{Millis, time::SECOND};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

type Micros = u32;

/// The wait for a query that failed.
const FOREVER: Micros = Micros::MAX;
const WORST_OF_SECONDS: i64 = 10;

/// A line of the report. A panel's first opening counts as that, and not under its class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    All,
    Dashboards,
    Advertiser,
    Publisher,
    Exchange,
    /// The largest advertiser's and the largest publisher's dashboards.
    LargestTenant,
    /// The refreshes of the ten largest advertisers.
    TenLargest,
    /// Refreshes whose answers have no rows, or only zeros and nulls.
    Empty,
    NotEmpty,
    /// From when a page's refresh is due until its last panel is answered.
    Page,
    FirstOpening,
    TenLargestOpening,
    PageOpening,
    /// Tenants' own questions.
    AdHoc,
    TenLargestAdHoc,
    Analyst,
    /// Those of the analysts' answers that are exact, and those that are not.
    Exact,
    Estimate,
    /// The queries of the tenant that floods, which count in no other line. It may be refused, and has no limit.
    Flood,
    /// The age of the oldest event that answers do not count yet.
    Visibility,
}

impl Line {
    pub fn limit_ms(self) -> f64 {
        match self {
            Self::Dashboards | Self::Advertiser | Self::Publisher | Self::Exchange => 100.0,
            Self::TenLargest | Self::Empty | Self::NotEmpty | Self::Page => 100.0,
            Self::All | Self::LargestTenant | Self::FirstOpening | Self::Analyst => 1_000.0,
            Self::TenLargestOpening | Self::PageOpening | Self::AdHoc | Self::TenLargestAdHoc => 1_000.0,
            Self::Exact | Self::Estimate => 1_000.0,
            Self::Flood => f64::INFINITY,
            Self::Visibility => 15_000.0,
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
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

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    /// By the second since 1970.
    seconds: BTreeMap<Line, BTreeMap<i64, Vec<Micros>>>,
    pub failures: Failures,
}

impl Record {
    fn add(&mut self, line: Line, second: i64, wait: Micros) {
        self.seconds.entry(line).or_default().entry(second).or_default().push(wait);
    }

    /// Adds another process's waits.
    pub fn absorb(&mut self, other: &Self) {
        for (line, seconds) in &other.seconds {
            for (second, waits) in seconds {
                self.seconds.entry(*line).or_default().entry(*second).or_default().extend(waits);
            }
        }
        let (own, more) = (&mut self.failures, &other.failures);
        (own.errors, own.refusals) = (own.errors + more.errors, own.refusals + more.refusals);
        own.partials += more.partials;
        own.first_failure = own.first_failure.take().or(more.first_failure.clone());
    }

    /// Rounds the waits up to three digits and sorts them, so that they compress well.
    pub fn round(&mut self) {
        for waits in self.seconds.values_mut().flat_map(BTreeMap::values_mut) {
            for wait in waits.iter_mut() {
                let unit = 10u32.pow(wait.checked_ilog10().unwrap_or(0).saturating_sub(2));
                *wait = wait.checked_next_multiple_of(unit).unwrap_or(FOREVER);
            }
            waits.sort_unstable();
        }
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
        self.summaries_of(i64::MIN..i64::MAX)
    }

    /// Of the queries that were due in these seconds since 1970.
    pub fn summaries_of(&self, time: Range<i64>) -> BTreeMap<Line, Summary> {
        let summary = |seconds: &BTreeMap<i64, Vec<Micros>>| {
            let waits = |time: Range<i64>| Vec::from_iter(seconds.range(time).flat_map(|it| it.1).copied());
            let (first, last) = (*seconds.range(time.clone()).next()?.0, *seconds.range(time.clone()).next_back()?.0);
            let mut all = waits(time.clone());
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|fraction| quantile(&mut all, fraction));
            let windows =
                (first..=first.max(last + 1 - WORST_OF_SECONDS)).map(|it| it..time.end.min(it + WORST_OF_SECONDS));
            let worst_10s_p99 = windows.map(|window| quantile(&mut waits(window), 0.99)).fold(0.0, f64::max);
            let failed = all.iter().filter(|wait| **wait == FOREVER).count();
            Some(Summary { count: all.len(), failed, p50, p99, max, worst_10s_p99 })
        };
        self.seconds.iter().filter_map(|(line, seconds)| Some((*line, summary(seconds)?))).collect()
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
pub struct Tally {
    /// One moment by both clocks.
    start: (Instant, Millis),
    step: Record,
    recent: Record,
}

impl Default for Tally {
    fn default() -> Self {
        Self { start: (Instant::now(), now()), step: Record::default(), recent: Record::default() }
    }
}

impl Tally {
    /// Adds a wait, which is `None` if it never ended.
    pub fn time(&mut self, line: Line, due: Instant, wait: Option<Duration>) {
        let wait = wait.map_or(FOREVER, |wait| wait.as_micros().try_into().unwrap_or(FOREVER));
        let second = (self.start.1 + (due - self.start.0).as_millis() as Millis) / SECOND;
        self.step.add(line, second, wait);
        self.recent.add(line, second, wait);
    }

    /// Adds a query's outcome.
    pub fn record(&mut self, lines: impl IntoIterator<Item = Line>, due: Instant, outcome: Result<Duration, &Failure>) {
        let mut may_fail = false;
        for line in lines {
            may_fail |= line == Line::Flood;
            self.time(line, due, outcome.ok());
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
