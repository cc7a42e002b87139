//! What a run measured: latencies, and what the cluster spent on them.

mod latency;
mod monitor;
mod usage;

pub use latency::{Line, Tally};
pub use monitor::{Monitor, MonitorArgs};

use baton_types::{
    Millis, Span,
    time::{self, SECOND},
};
use latency::{Failures, Record, Summary};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};
use usage::Usage;

/// What one driver, or several, saw at one rate.
#[derive(Clone, Serialize, Deserialize)]
pub struct Measured {
    pub qps: f64,
    pub seconds: u32,
    pub from: Millis,
    pub record: Record,
}

impl Measured {
    pub fn rounded(mut self) -> Self {
        self.record.round();
        self
    }

    fn to(&self) -> Millis {
        self.from + Millis::from(self.seconds) * SECOND
    }

    /// Joins those steps of several drivers that have the same number and overlap in time.
    pub fn merge<'a>(drivers: impl Iterator<Item = &'a [Self]>) -> Vec<Self> {
        let mut merged = Vec::<(usize, Self)>::new();
        for (number, step) in drivers.flat_map(|steps| steps.iter().enumerate()) {
            match merged.iter_mut().find(|(n, it)| *n == number && it.from < step.to() && step.from < it.to()) {
                Some((_, all)) => {
                    (all.qps, all.from) = (all.qps + step.qps, all.from.min(step.from));
                    all.record.absorb(&step.record);
                }
                None => merged.push((number, step.clone())),
            }
        }
        merged.sort_by_key(|(_, step)| step.from);
        merged.into_iter().map(|(_, step)| step).collect()
    }

    /// Prints a line for each stretch of this length.
    pub fn print_series(&self, every: Span) {
        let length = (every.0 / SECOND).max(1);
        for second in (self.from / SECOND + 1..=self.to() / SECOND).step_by(length as usize) {
            println!(
                "{} {}",
                time::format(second * SECOND),
                outline(&self.record.summaries_of(second..second + length))
            );
        }
    }

    /// The results without what the cluster used.
    pub fn step(&self) -> Step {
        Step::new(self, 1, &Usage::default(), &Usage::default())
    }
}

/// The main figures, for one line of a time series.
fn outline(latencies: &BTreeMap<Line, Summary>) -> String {
    let (count, failed) = latencies.get(&Line::All).map_or((0, 0), |all| (all.count, all.failed));
    let mut text = format!("{count:>7} queries {failed} failed | p99 ms");
    for line in [Line::Dashboards, Line::FirstOpening, Line::AdHoc, Line::Analyst, Line::Visibility] {
        text.extend(latencies.get(&line).map(|summary| format!(" {line:?} {:.1}", summary.p99)));
    }
    text
}

/// The results at one rate.
#[derive(Serialize)]
pub struct Step {
    pub qps: u32,
    seconds: u32,
    /// In milliseconds since 1970.
    from: Millis,
    to: Millis,
    /// No query failed, and every line's p99 is within its limit.
    pub within_limits: bool,
    #[serde(flatten)]
    failures: Failures,
    latency_ms: BTreeMap<Line, Summary>,
    /// By role, and for this process as `driver`.
    cores: BTreeMap<String, f64>,
    /// All the cluster's CPU time, ingestion included, over all the queries.
    cpu_ms_per_query: Option<f64>,
    anonymous_mib: BTreeMap<String, u64>,
}

impl Step {
    /// `measured` is of one of so many `drivers`, which ask alike.
    pub fn new(
        measured @ Measured { qps, seconds, from, record }: &Measured,
        drivers: usize,
        before: &Usage,
        after: &Usage,
    ) -> Self {
        let latency_ms = record.summaries();
        let queries = latency_ms.get(&Line::All).map_or(0, |all| all.count * drivers);
        let in_time = latency_ms.iter().all(|(line, summary)| summary.p99 <= line.limit_ms());
        let cluster_ms = (after.cluster_cpu_s() - before.cluster_cpu_s()) * 1e3;
        Self {
            qps: qps.round() as u32,
            seconds: *seconds,
            from: *from,
            to: measured.to(),
            within_limits: in_time && record.failures.count() == 0,
            failures: record.failures.clone(),
            latency_ms,
            cores: after.cores_since(before),
            cpu_ms_per_query: (cluster_ms > 0.0 && queries > 0).then(|| cluster_ms / queries as f64),
            anonymous_mib: after.anonymous_mib.clone(),
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.within_limits { "within" } else { "OUTSIDE" };
        writeln!(f, "\n{} queries/s for {} s: {verdict} the limits", self.qps, self.seconds)?;
        writeln!(
            f,
            "  {:<18}{:>10}{:>10}{:>10}{:>10}{:>10}{:>20}{:>14}",
            "ms", "count", "failed", "p50", "p99", "max", "p99 of worst 10 s", "limit of p99"
        )?;
        for (line, Summary { count, failed, p50, p99, max, worst_10s_p99 }) in &self.latency_ms {
            let (limit, mark) = (line.limit_ms(), if *p99 > line.limit_ms() { "  OVER" } else { "" });
            writeln!(
                f,
                "  {:<18}{count:>10}{failed:>10}{p50:>10.1}{p99:>10.1}{max:>10.1}{worst_10s_p99:>20.1}{limit:>14}{mark}",
                format!("{line:?}")
            )?;
        }
        let Failures { errors, refusals, partials, first_failure } = &self.failures;
        write!(f, "  {errors} errors, {refusals} refusals, {partials} partial answers")?;
        first_failure.iter().try_for_each(|failure| write!(f, "; the first: {failure}"))?;
        write!(f, "{}", if self.cores.is_empty() { "" } else { "\n  cores:" })?;
        self.cores.iter().try_for_each(|(role, cores)| write!(f, " {role} {cores:.2}"))?;
        if let Some(cpu) = self.cpu_ms_per_query {
            let memory: u64 = self.anonymous_mib.values().sum();
            write!(f, "; {cpu:.3} ms of CPU a query; {memory} MiB of anonymous memory")?;
        }
        writeln!(f)
    }
}
