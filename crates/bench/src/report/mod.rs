//! What a run measured: latencies, and what the cluster spent on them.

mod latency;
mod monitor;
mod usage;

pub use latency::{Line, Tally};
pub use monitor::{Monitor, MonitorArgs};

use latency::{Failures, Record, Summary};
use serde::Serialize;
use std::{collections::BTreeMap, fmt};
use usage::Usage;

/// The results at one rate.
#[derive(Serialize)]
pub struct Step {
    pub qps: u32,
    seconds: u32,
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
    pub fn new(qps: u32, seconds: u32, record: &Record, before: &Usage, after: &Usage) -> Self {
        let latency_ms = record.summaries();
        let queries = latency_ms.get(&Line::All).map_or(0, |all| all.count);
        let in_time = latency_ms.iter().all(|(line, summary)| summary.p99 <= line.limit_ms());
        let cluster_ms = (after.cluster_cpu_s() - before.cluster_cpu_s()) * 1e3;
        Self {
            qps,
            seconds,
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
            "  {:<15}{:>10}{:>10}{:>10}{:>10}{:>10}{:>20}",
            "ms", "count", "failed", "p50", "p99", "max", "p99 of worst 10 s"
        )?;
        for (line, Summary { count, failed, p50, p99, max, worst_10s_p99 }) in &self.latency_ms {
            writeln!(
                f,
                "  {:<15}{count:>10}{failed:>10}{p50:>10.1}{p99:>10.1}{max:>10.1}{worst_10s_p99:>20.1}",
                format!("{line:?}")
            )?;
        }
        let Failures { errors, refusals, partials, first_failure } = &self.failures;
        write!(f, "  {errors} errors, {refusals} refusals, {partials} partial answers")?;
        first_failure.iter().try_for_each(|failure| write!(f, "; the first: {failure}"))?;
        write!(f, "\n  cores:")?;
        self.cores.iter().try_for_each(|(role, cores)| write!(f, " {role} {cores:.2}"))?;
        if let Some(cpu) = self.cpu_ms_per_query {
            let memory: u64 = self.anonymous_mib.values().sum();
            write!(f, "; {cpu:.3} ms of CPU a query; {memory} MiB of anonymous memory")?;
        }
        writeln!(f)
    }
}
