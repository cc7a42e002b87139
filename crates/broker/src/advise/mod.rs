//! From the recent queries and the data's cardinalities to a sort key, indexes and summaries.
//!
//! This file remembers queries and measures the data. `summaries` and `layout` decide, and are pure.

mod layout;
mod summaries;

use crate::{Broker, QueryOptions};
use arrow_array::{RecordBatch, cast::AsArray, types::Int64Type};
use baton_catalog::Table;
use baton_types::{
    Interval, Millis, QueryError, QueryId, Snapshot, TableId, TableScan, TableSpec,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};
use summaries::Summary;

const QUERIES_KEPT: usize = 20_000;
/// Of the scans that are kept. Fewer are, if they have long lists of values.
const KEPT_BYTES: usize = 24 << 20;
const MEASURED_AT_ONCE: usize = 3;
/// The id of our own measurements, which are no demand.
const MEASURING: QueryId = QueryId(u64::MAX);

/// A scan that a client ran, and the time that it was over.
#[derive(Clone)]
struct Asked {
    table: TableId,
    scan: Arc<Scan>,
    window: Interval,
    /// Of the scan.
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Recent(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    asked: VecDeque<Asked>,
    bytes: usize,
}

impl Recent {
    pub fn note(&self, query: QueryId, table: TableId, scan: &Arc<Scan>, window: Interval) {
        let bytes = scan.estimated_bytes();
        // A sample will do, so no query waits for its turn here.
        let Some(mut kept) = self.0.try_lock().filter(|_| query != MEASURING) else { return };
        kept.asked.push_back(Asked { table, scan: scan.clone(), window, bytes });
        kept.bytes += bytes;
        while (kept.asked.len() > QUERIES_KEPT || kept.bytes > KEPT_BYTES)
            && let Some(oldest) = kept.asked.pop_front()
        {
            kept.bytes -= oldest.bytes;
        }
    }
}

/// A scan, and the rows that it reads if nothing helps.
struct Demand {
    scan: Arc<Scan>,
    rows: f64,
    /// Of its window, in milliseconds.
    length: f64,
}

/// Measures the table on a stretch of time that is typical of its history: that of its largest file.
struct Sample<'a> {
    snapshot: Arc<dyn Snapshot>,
    spec: &'a TableSpec,
    window: Interval,
}

impl Sample<'_> {
    /// The number of rows in each group.
    async fn counts(&self, by: &[String]) -> Result<Vec<f64>, QueryError> {
        let keys = by.iter().filter_map(|name| self.spec.column(name).cloned()).map(Expr::Column).collect();
        let aggregates = vec![Aggregate { function: Function::Rows, filter: Filter::TRUE }];
        let scan = Arc::new(Scan {
            filter: Filter::TRUE,
            output: Output::Groups { keys, aggregates },
            top: None,
            sieve: None,
        });
        let scan = TableScan { table: self.spec.name.clone(), intervals: self.window.into(), scan, stages: Vec::new() };
        let groups: RecordBatch = self.snapshot.scan(&scan).await?;
        Ok(groups.column(by.len()).as_primitive::<Int64Type>().values().iter().map(|rows| *rows as f64).collect())
    }

    async fn growth(&self, by: &[String]) -> Result<summaries::Growth, QueryError> {
        let counts = self.counts(by).await?;
        let (rows, groups) = (counts.iter().sum::<f64>().max(1.0), counts.len().max(1) as f64);
        // Groups that were seen once tell how fast new ones still appear.
        let exponent = counts.iter().filter(|rows| **rows == 1.0).count() as f64 / groups;
        Ok(summaries::Growth { rows, groups, exponent })
    }

    /// Of those sets of columns that would pay. Sets with very many groups are slow to measure, so single columns go
    /// first, and no set is tried that holds one that has failed.
    async fn growths(
        &self,
        wanted: &[Summary],
        rows_per_ms: f64,
    ) -> Result<BTreeMap<Vec<String>, summaries::Growth>, QueryError> {
        let singles = wanted.iter().flat_map(|summary| &summary.by).map(|name| vec![name.clone()]);
        let mut sets = Vec::from_iter(wanted.iter().map(columns).chain(singles).collect::<BTreeSet<_>>());
        sets.sort_by_key(Vec::len);
        let (mut growths, mut failed) = (BTreeMap::new(), Vec::<&Vec<String>>::new());
        for round in sets.chunk_by(|a, b| a.len() == b.len()) {
            let hopeful = |set: &&Vec<_>| !failed.iter().any(|part| part.iter().all(|name| set.contains(name)));
            let round: Vec<_> = round.iter().filter(hopeful).collect();
            let measurements: Vec<_> = round.iter().map(|set| self.growth(set)).collect();
            let measured: Vec<_> = stream::iter(measurements).buffered(MEASURED_AT_ONCE).collect().await;
            for (set, growth) in round.into_iter().zip(measured) {
                match growth {
                    Ok(growth) if !growth.levels(rows_per_ms).is_empty() => _ = growths.insert(set.clone(), growth),
                    Ok(_) | Err(QueryError::TooLarge(_)) => failed.push(set),
                    Err(QueryError::Overloaded(_)) => {} // says nothing sure about larger sets
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(growths)
    }
}

/// A summary's columns, in an order that does not depend on which one leads.
fn columns(summary: &Summary) -> Vec<String> {
    let mut by = summary.by.clone();
    by.sort();
    by
}

impl Broker {
    /// The table's definition, with the layout and summaries that this broker's recent queries call for. The summaries
    /// are estimated to need at most `budget` times the bytes of the raw rows.
    pub async fn advise(self: &Arc<Self>, name: &str, budget: f64) -> Result<TableSpec, QueryError> {
        let catalog = self.head().await?;
        let table = catalog.table(name).ok_or_else(|| QueryError::Invalid(format!("there is no table {name:?}")))?;
        let asked: Vec<_> =
            self.recent.0.lock().asked.iter().filter(|asked| asked.table == table.id).cloned().collect();
        if asked.is_empty() {
            let why = format!("this broker has seen no queries on {name}; run your dashboards for a minute first");
            return Err(QueryError::Invalid(why));
        }
        let options = QueryOptions { timeout: QueryOptions::LONGEST, cache: false, ..QueryOptions::new(MEASURING) };
        let advice = self.query(options, |snapshot| advise(table, &asked, budget, snapshot)).await?;
        Ok(advice.value)
    }
}

async fn advise(
    table: &Table,
    asked: &[Asked],
    budget: f64,
    snapshot: Arc<dyn Snapshot>,
) -> Result<TableSpec, QueryError> {
    let tails = table.tails.iter().flat_map(|tail| &tail.stretches).flat_map(|stretch| &stretch.files);
    let files: Vec<_> = table.timeline.iter().map(|part| &part.file).chain(tails).filter(|it| it.rows() > 0).collect();
    let empty = || QueryError::Invalid(format!("{} has no rows to measure; load some first", table.spec.name));
    let largest = files.iter().max_by_key(|file| file.rows()).ok_or_else(empty)?;
    let sample = Sample { snapshot, spec: &table.spec, window: largest.spans.hull() };
    let rows_per_ms = sample.counts(&[]).await?[0].max(1.0) / sample.window.length() as f64;
    let bytes_per_row = largest.file.bytes as f64 / largest.rows() as f64;

    let from = files.iter().map(|file| file.spans.hull().from).min().unwrap_or(Millis::MIN);
    let to = files.iter().map(|file| file.spans.hull().to).max().unwrap_or(Millis::MAX);
    let demand = |asked: &Asked| {
        let length = asked.window.intersect(Interval::new(from, to)).length().max(1) as f64;
        Demand { scan: asked.scan.clone(), rows: length * rows_per_ms, length }
    };
    let mut demands: Vec<_> = asked.iter().map(demand).collect();

    let picks = |demand: &Demand| {
        let columns = table.spec.columns.iter().map(|column| &column.name);
        columns
            .filter(|name| *name != baton_types::TIME && demand.scan.filter.values_of(name).is_some())
            .collect::<Vec<_>>()
    };
    let mut spreads = BTreeMap::new();
    for name in demands.iter().flat_map(picks).collect::<BTreeSet<_>>() {
        let counts = sample.counts(std::slice::from_ref(name)).await?;
        spreads.insert(name.clone(), layout::Spread::of(&counts));
    }

    let wanted = summaries::candidates(&demands, &spreads);
    let growths = sample.growths(&wanted, rows_per_ms).await?;
    let candidate = |summary: Summary| {
        let growth = *growths.get(&columns(&summary))?;
        Some(summaries::Candidate::new(summary, growth, rows_per_ms))
    };
    let candidates = wanted.into_iter().filter_map(candidate).collect();
    let summaries = summaries::choose(candidates, &mut demands, &spreads, budget * bytes_per_row);
    let (sort_by, indexes) = layout::choose(&demands, &spreads, rows_per_ms);
    let summaries = summaries.into_iter().map(Into::into).collect();
    Ok(TableSpec { sort_by, indexes, summaries, ..(*table.spec).clone() })
}
