//! Chooses the summaries that save the most reading for their bytes.

use super::{Demand, layout::Spread};
use baton_types::{
    DeclaredSummary, Level, TIME, TableSpec,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};
use std::collections::{BTreeMap, BTreeSet};

/// Each is measured with a query.
const MOST_CANDIDATES: usize = 96;
/// A summary that saves less than this share of what is still read is not worth its upkeep.
const LEAST_SAVING: f64 = 0.005;

/// A summary of plain columns, which is all that advice considers.
#[derive(Clone)]
pub(super) struct Summary {
    pub by: Vec<String>,
    aggregates: Vec<Measure>,
}

/// An aggregate in its stored form, as a table file has it.
type Measure = String;

const ROWS: &str = "COUNT(*)";

fn is_sketch(measure: &Measure) -> bool {
    measure.starts_with("APPROX_")
}

fn measure(function: &Function) -> Measure {
    match baton_types::Summary::stored_form(function) {
        Function::ApproxQuantile(value, _) => format!("APPROX_QUANTILE({value})"),
        function => Aggregate { function, filter: Filter::TRUE }.to_string(),
    }
}

fn answers(summary: &Summary, scan: &Scan) -> bool {
    let Output::Groups { aggregates, .. } = &scan.output else { return false };
    let mut keys = Vec::new();
    scan.for_each_input(&mut |input| {
        keys.extend(input.as_column().filter(|it| summary.by.contains(&it.name)).map(|_| input.clone()));
    });
    let kept = aggregates.iter().filter(|it| summary.aggregates.contains(&measure(&it.function)));
    let kept = kept.map(|it| Aggregate { function: it.function.clone(), filter: Filter::TRUE });
    baton_scan::summary::answers(&baton_types::Summary::groups(Filter::TRUE, keys, kept), scan)
}

impl From<Summary> for DeclaredSummary {
    fn from(Summary { by, aggregates }: Summary) -> Self {
        Self { by, aggregates, ..Self::default() }
    }
}

/// How the number of groups grows with the number of rows: as their power.
#[derive(Clone, Copy)]
pub(super) struct Growth {
    pub rows: f64,
    pub groups: f64,
    pub exponent: f64,
}

impl Growth {
    /// The length of each level that would be kept, finest first, and its rows for each raw row.
    pub fn levels(self, rows_per_ms: f64) -> Vec<(f64, f64)> {
        let level = |level: Level| {
            let length = level.grain().bucket(0).length() as f64;
            let rows = (rows_per_ms * length).max(1.0);
            // The power falls as rows grow, so below the sample it is nearer to one.
            let exponent = 0.9 * if rows < self.rows { self.exponent.max(0.1).sqrt() } else { self.exponent };
            (length, (self.groups * (rows / self.rows).powf(exponent) / rows).min(1.0))
        };
        let pays = |(_, share): &(f64, f64)| share * baton_types::Summary::SHRINK as f64 <= 1.0;
        Level::FINE_TO_COARSE.map(level).into_iter().filter(pays).collect()
    }
}

pub(super) struct Candidate {
    summary: Summary,
    levels: Vec<(f64, f64)>,
    /// The rows of all levels, for each raw row.
    stored: f64,
}

impl Candidate {
    pub fn new(summary: Summary, growth: Growth, rows_per_ms: f64) -> Self {
        let levels = growth.levels(rows_per_ms);
        Self { summary, stored: levels.iter().map(|(_, share)| share).sum(), levels }
    }

    /// The rows that a demand would read: raw, at the ragged edges of its window, and in the summary.
    fn reads(&self, demand: &Demand, spreads: &BTreeMap<String, Spread>) -> (f64, f64) {
        let (mut ragged, mut summarised) = (1.0, 0.0);
        let grain = finest_grain(&demand.scan);
        for (length, share) in self.levels.iter().rev().filter(|(length, _)| *length <= grain) {
            let left = (length / demand.length).min(ragged);
            summarised += (ragged - left) * share;
            ragged = left;
        }
        let picked = picked_share(&demand.scan, self.summary.by.first(), spreads);
        (demand.rows * ragged, demand.rows * summarised * picked)
    }

    /// What it adds to the summaries that are chosen, for each raw row. One with the same columns shares its rows.
    fn bytes(&self, chosen: &[Summary]) -> f64 {
        let size = |measure: &Measure| match measure {
            _ if measure.starts_with("COUNT") => 1.2,
            // A sketch grows with its group, up to a few kilobytes.
            _ if is_sketch(measure) => (3.0 / self.stored.max(1e-9)).min(4_000.0),
            _ => 2.2,
        };
        let (keys, kept) = match chosen.iter().find(|other| other.by == self.summary.by) {
            Some(twin) => (0.0, &twin.aggregates[..]),
            None => (0.5 + self.summary.by.len() as f64, &[][..]),
        };
        self.stored * (keys + self.summary.aggregates.iter().filter(|it| !kept.contains(it)).map(size).sum::<f64>())
    }
}

/// The smallest summary that answers a scan, led by the most selective column that the scan picks values of.
fn needed(scan: &Scan, spreads: &BTreeMap<String, Spread>) -> Option<Summary> {
    let Output::Groups { keys, aggregates } = &scan.output else { return None };
    let mut by = BTreeSet::new();
    let mut note = |input: &Expr| {
        if let Expr::Column(column) = input {
            by.insert(column.name.clone());
        }
    };
    keys.iter().for_each(|key| key.for_each_input(&mut note));
    aggregates.iter().map(|it| &it.filter).chain([&scan.filter]).for_each(|filter| filter.for_each_input(&mut note));
    let mut measures = BTreeSet::from([ROWS.to_owned()]);
    for aggregate in aggregates {
        let Some(argument) = aggregate.function.argument() else { continue };
        let inner = if let Expr::ToDouble(inner) = argument { inner } else { argument };
        let Expr::Column(column) = inner else { return None };
        if matches!(aggregate.function, Function::CountDistinct(_)) {
            by.insert(column.name.clone());
        } else {
            measures.insert(measure(&aggregate.function));
        }
    }
    let mut by: Vec<_> = by.into_iter().collect();
    by.sort_by(|a, b| picked_share(scan, Some(a), spreads).total_cmp(&picked_share(scan, Some(b), spreads)));
    by.get_mut(1..).into_iter().for_each(<[_]>::sort);
    let summary = Summary { by, aggregates: measures.into_iter().collect() };
    (!summary.by.iter().any(|name| name == TIME) && answers(&summary, scan)).then_some(summary)
}

/// The length of the time buckets that a scan groups by. No coarser level can serve it.
fn finest_grain(scan: &Scan) -> f64 {
    let Output::Groups { keys, .. } = &scan.output else { return f64::INFINITY };
    let mut finest = f64::INFINITY;
    let mut note = |input: &Expr| {
        if let Expr::TimeFloor(grain) = input {
            finest = finest.min(grain.bucket(0).length() as f64);
        }
    };
    keys.iter().for_each(|key| key.for_each_input(&mut note));
    finest
}

/// The share of rows that a scan's filter leaves, by what it says of one column.
fn picked_share(scan: &Scan, column: Option<&String>, spreads: &BTreeMap<String, Spread>) -> f64 {
    column.and_then(|name| Some(spreads.get(name)?.picked(scan.filter.values_of(name)?.len()))).unwrap_or(1.0)
}

/// What the scans need, most wanted first. Each also has the aggregates of the scans that need fewer of its columns.
pub(super) fn candidates(demands: &[Demand], spreads: &BTreeMap<String, Spread>) -> Vec<Summary> {
    let mut wanted = BTreeMap::<(Vec<String>, Vec<Measure>), f64>::new();
    for demand in demands {
        if let Some(Summary { by, aggregates }) = needed(&demand.scan, spreads) {
            *wanted.entry((by, aggregates)).or_default() += demand.rows;
        }
    }
    let mut widened = BTreeMap::<_, f64>::new();
    for ((by, own), rows) in &wanted {
        let fits = |other: &Vec<String>| other.first() == by.first() && other.iter().all(|name| by.contains(name));
        let others = wanted.iter().filter(|((other, _), other_rows)| fits(other) && **other_rows >= rows / 4.0);
        let cheap = others.flat_map(|((_, measures), _)| measures).filter(|measure| !is_sketch(measure));
        *widened.entry((by.clone(), cheap.chain(own).cloned().collect::<BTreeSet<_>>())).or_default() += rows;
    }
    let mut widened: Vec<_> = widened.into_iter().collect();
    widened.sort_by(|a, b| b.1.total_cmp(&a.1));
    let summary = |((by, measures), _): ((_, BTreeSet<_>), _)| Summary { by, aggregates: Vec::from_iter(measures) };
    widened.into_iter().take(MOST_CANDIDATES).map(summary).collect()
}

/// Takes the best for its bytes until `budget` bytes a raw row are spent. Leaves in `demands` what is still read raw.
pub(super) fn choose(
    candidates: Vec<Candidate>,
    demands: &mut [Demand],
    spreads: &BTreeMap<String, Spread>,
    mut budget: f64,
) -> Vec<Summary> {
    // For each candidate, the demands that it serves and what they would then read.
    let served = |candidate: &Candidate| -> Vec<(usize, (f64, f64))> {
        let serves = demands.iter().enumerate().filter(|(_, demand)| answers(&candidate.summary, &demand.scan));
        serves.map(|(i, demand)| (i, candidate.reads(demand, spreads))).collect()
    };
    let mut open: Vec<_> = candidates.into_iter().filter(|it| it.stored > 0.0).map(|it| (served(&it), it)).collect();
    let mut reads: Vec<_> = demands.iter().map(|demand| demand.rows).collect();
    // For each demand, the chosen summary that serves it best.
    let mut best_for = vec![None; demands.len()];
    let mut chosen: Vec<Summary> = Vec::new();
    while chosen.len() < TableSpec::MAX_SUMMARIES {
        let least = LEAST_SAVING * reads.iter().sum::<f64>();
        let saving = |served: &[(usize, (f64, f64))]| {
            served.iter().map(|(i, (raw, rest))| (reads[*i] - raw - rest).max(0.0)).sum::<f64>()
        };
        let worth = |(i, (served, candidate)): (usize, &(Vec<_>, Candidate))| {
            let (saving, bytes) = (saving(served), candidate.bytes(&chosen));
            (bytes <= budget && saving > least).then_some((i, saving / (bytes + 0.05)))
        };
        let Some((best, _)) = open.iter().enumerate().filter_map(worth).max_by(|a, b| a.1.total_cmp(&b.1)) else {
            break;
        };
        let (served, candidate) = open.remove(best);
        budget -= candidate.bytes(&chosen);
        let place = add(&mut chosen, candidate.summary);
        for (i, (raw, rest)) in served {
            if raw + rest < reads[i] {
                (reads[i], best_for[i]) = (raw + rest, Some(place));
            }
            demands[i].rows = demands[i].rows.min(raw);
        }
    }
    let trim = |(place, summary)| {
        let own = demands.iter().zip(&best_for).filter(|(_, best)| **best == Some(place));
        trimmed(summary, &own.map(|(demand, _)| &*demand.scan).collect::<Vec<_>>())
    };
    chosen.into_iter().enumerate().filter_map(trim).collect()
}

/// Merges a summary into the one with the same columns, if there is one, and returns its place.
fn add(chosen: &mut Vec<Summary>, summary: Summary) -> usize {
    let Some(twin) = chosen.iter().position(|other| other.by == summary.by) else {
        chosen.push(summary);
        return chosen.len() - 1;
    };
    let aggregates = &mut chosen[twin].aggregates;
    aggregates.extend(summary.aggregates);
    aggregates.sort();
    aggregates.dedup();
    twin
}

/// Without the aggregates that none of these scans needs, since later choices took over the others that it served.
fn trimmed(mut summary: Summary, scans: &[&Scan]) -> Option<Summary> {
    for measure in summary.aggregates.clone().into_iter().filter(|it| it != ROWS) {
        let mut leaner = summary.clone();
        leaner.aggregates.retain(|it| *it != measure);
        if scans.iter().all(|scan| answers(&leaner, scan)) {
            summary = leaner;
        }
    }
    (!scans.is_empty()).then_some(summary)
}
