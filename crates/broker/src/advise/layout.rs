//! Chooses the sort key and the indexes for what summaries leave to be read raw.

use super::Demand;
use baton_segment::{BLOCK, bucket_rows};
use std::collections::BTreeMap;

const LONGEST_KEY: usize = 3;
const COLUMNS_TRIED: usize = 7;
/// An index helps with values that have less than this share of the rows. It is worth its byte a row if they would
/// cause more than `INDEX_DEMAND` of the reading.
const INDEX_SELECTIVITY: f64 = 0.01;
const INDEX_DEMAND: f64 = 0.15;

/// How a column's rows are spread over its values.
#[derive(Clone, Copy)]
pub(super) struct Spread {
    /// The share of the rows that have the value of a row drawn at random: busy values are asked for more often.
    share: f64,
    /// How many equally busy values would be as varied.
    variety: f64,
    /// The share of the rows whose value an index would help with.
    rare: f64,
}

impl Spread {
    pub fn of(counts: &[f64]) -> Self {
        let rows: f64 = counts.iter().sum();
        let shares = || counts.iter().map(|count| count / rows);
        let rare = shares().filter(|it| *it < INDEX_SELECTIVITY).sum();
        Self {
            rare,
            share: shares().map(|it| it * it).sum(),
            variety: shares().map(|it| -it * it.ln()).sum::<f64>().exp(),
        }
    }

    pub fn picked(&self, values: usize) -> f64 {
        (self.share * values as f64).min(1.0)
    }
}

/// The columns that some scans pick values of, with how many, and the rows that those scans read.
type Picks<'a> = BTreeMap<BTreeMap<&'a String, usize>, f64>;

/// The share of a table that is read for these picks, if it is sorted by `key` within time buckets of so many blocks.
/// Runs of equal keys that are shorter than a block prune nothing.
fn share_read(
    key: &[&String],
    picks: &BTreeMap<&String, usize>,
    spreads: &BTreeMap<String, Spread>,
    blocks: f64,
) -> f64 {
    let (mut share, mut runs, mut best) = (1.0, 1.0, 1.0_f64);
    for name in key {
        match picks.get(name) {
            Some(values) => (share, runs) = (share * spreads[*name].picked(*values), runs * *values as f64),
            None => runs *= spreads[*name].variety,
        }
        best = best.min(share + runs / blocks);
    }
    best
}

pub(super) fn choose(
    demands: &[Demand],
    spreads: &BTreeMap<String, Spread>,
    rows_per_ms: f64,
) -> (Vec<String>, Vec<String>) {
    let blocks = bucket_rows(rows_per_ms) / BLOCK as f64;
    let mut picks = Picks::new();
    for Demand { scan, rows, .. } in demands {
        let picked = spreads.keys().filter_map(|name| Some((name, scan.filter.values_of(name)?.len())));
        *picks.entry(picked.collect()).or_default() += rows;
    }
    let read = |key: &[&String], by: Option<&String>| -> f64 {
        let concerned = picks.iter().filter(|(picks, _)| by.is_none_or(|name| picks.contains_key(name)));
        concerned.map(|(picks, rows)| rows * share_read(key, picks, spreads, blocks)).sum()
    };
    let mut columns: Vec<_> = spreads.keys().collect();
    columns.sort_by(|a, b| read(&[a], None).total_cmp(&read(&[b], None)));
    columns.truncate(COLUMNS_TRIED);

    let (mut keys, mut best): (Vec<Vec<&String>>, _) = (vec![Vec::new()], Vec::new());
    for _ in 0..LONGEST_KEY {
        let longer = |key: &Vec<_>| {
            columns.iter().filter(|it| !key.contains(*it)).map(|it| [&key[..], &[*it]].concat()).collect::<Vec<_>>()
        };
        keys = keys.iter().flat_map(longer).collect();
        let challenger = keys.iter().min_by(|a, b| read(a, None).total_cmp(&read(b, None)));
        if let Some(key) = challenger.filter(|key| read(key, None) < 0.98 * read(&best, None)) {
            best = key.clone();
        }
    }
    let pays = |(name, spread): &(&String, &Spread)| {
        spread.rare * read(&best, Some(name)) > INDEX_DEMAND * read(&best, None) && best.first() != Some(name)
    };
    let indexes = spreads.iter().filter(pays).map(|(name, _)| name.clone()).collect();
    (best.into_iter().cloned().collect(), indexes)
}
