//! Finds the sort keys that are worth a closer look, and says how well each compresses.

use crate::{
    cost::penalty,
    select::Design,
    statistics::Statistics,
    workload::{Workload, by_frequency, group_by, scan_columns},
};
use baton_types::{
    Column, Layout, TIME, TableSpec,
    scan::{Filter, Output},
};

const MAX_KEY_COLUMNS: usize = 3;
/// The search keeps so many keys of each length.
const BEAM_WIDTH: usize = 3;
/// A further column must lower the penalty to this share.
const LONGER_KEY_PENALTY: f64 = 0.98;
/// So many of the costliest keys of group-bys are tried as the last column, for the rows that they keep together.
const GROUPED_COLUMNS_TRIED: usize = 3;
/// A key's effect on compression is measured on so many of the most used columns.
const MAX_SIZED_COLUMNS: usize = 48;
/// A column that no scan picks is taken to have so many values that nothing after it prunes.
const UNMEASURED_VARIETY: f64 = 1e6;

/// Files are pruned, cut into shards and compared with summaries by the first column of their key alone, and the newest rows
/// have no indexes. The model of blocks does not see that. So a key's penalty is raised by this share if all scans pick only a
/// later column.
const LATER_COLUMN_HANDICAP: f64 = 0.25;
/// It is raised by this share if all scans pick one column, and none picks the key's first. Their refreshes would then read
/// all of the newest rows.
const PASSED_OVER_HANDICAP: f64 = 0.5;

/// What a key's penalty is multiplied by. See [`LATER_COLUMN_HANDICAP`].
pub(crate) fn handicap(key: &[String], workload: &Workload) -> f64 {
    let positions: Vec<_> = key.iter().map(|name| workload.position(name)).collect();
    let (mut all, mut only_later, mut picking) = (f64::MIN_POSITIVE, 0.0, vec![0.0; workload.columns.len()]);
    for demand in &workload.demands {
        all += demand.weight;
        demand.picks.iter().for_each(|pick| picking[pick.column] += demand.weight);
        let first_picked = positions.iter().position(|column| column.is_some_and(|it| demand.pick(it).is_some()));
        if first_picked.is_some_and(|position| position > 0) {
            only_later += demand.weight;
        }
    }
    let most = picking.iter().copied().fold(0.0, f64::max);
    let passed_over = positions.first().map_or(0.0, |first| most - first.map_or(0.0, |it| picking[it]));
    1.0 + f64::max(LATER_COLUMN_HANDICAP * only_later, PASSED_OVER_HANDICAP * passed_over) / all
}

/// Translates a key's column names into the cost model's [`SortKey`](crate::cost::SortKey).
pub(crate) fn modelled(key: &[String], workload: &Workload) -> Vec<(Option<usize>, f64)> {
    let column = |name: &String| {
        let position = workload.position(name);
        (position, position.map_or(UNMEASURED_VARIETY, |at| workload.columns[at].values.variety()))
    };
    key.iter().map(column).collect()
}

/// The key that starts with the declared columns and prunes best what the summaries of `design` leave to be read.
pub(crate) fn best_for(design: &Design, declared: &[String], workload: &Workload) -> Vec<String> {
    let scored =
        |key: Vec<String>| (design.penalty_if_sorted_by(&modelled(&key, workload)) * handicap(&key, workload), key);
    let mut best = scored(declared.to_vec());
    let mut beam = vec![best.clone()];
    for _ in declared.len()..MAX_KEY_COLUMNS {
        let mut longer = Vec::new();
        for (_, key) in &beam {
            let names = workload.columns.iter().map(|it| &it.column.name).filter(|name| !key.contains(name));
            longer.extend(names.map(|name| scored([&key[..], std::slice::from_ref(name)].concat())));
        }
        longer.sort_by(|a, b| a.0.total_cmp(&b.0));
        longer.truncate(BEAM_WIDTH);
        if let Some(challenger) = longer.first().filter(|(penalty, _)| *penalty < LONGER_KEY_PENALTY * best.0) {
            best = challenger.clone();
        }
        beam = longer;
    }
    best.1
}

/// Keys that prune less than `key` or no better, but may keep related rows together, such as those of one visit:
/// its prefixes, and its first column followed by a column that costly scans group by.
pub(crate) fn variants(key: &[String], declared: usize, design: &Design, workload: &Workload) -> Vec<Vec<String>> {
    let mut grouped = Vec::new();
    for (demand, cost) in workload.demands.iter().zip(design.costs()) {
        if let Output::Groups { keys, .. } = &demand.entry.scan.output {
            let columns = keys.iter().filter_map(|key| key.as_column()).filter(|column| column.name != TIME);
            grouped.extend(columns.map(|column| (&column.name, demand.weight * penalty(cost))));
        }
    }
    let total = |uses: Vec<(&String, f64)>| (uses[0].0.clone(), uses.iter().map(|(_, cost)| cost).sum::<f64>());
    let mut totals: Vec<_> = group_by(grouped, |(name, _)| *name).into_iter().map(total).collect();
    totals.sort_by(|a, b| b.1.total_cmp(&a.1));

    let stem = &key[..declared.max(1).min(key.len())];
    let others = totals.into_iter().map(|(name, _)| name).filter(|name| !stem.contains(name));
    let extended = others.take(GROUPED_COLUMNS_TRIED).map(|name| [stem, &[name]].concat());
    (stem.len()..key.len()).map(|length| key[..length].to_vec()).chain(extended).collect()
}

/// What a row of the columns that scans read takes when the rows are sorted by `key`.
pub(crate) fn bytes_per_row(
    key: &[String],
    spec: &TableSpec,
    workload: &Workload,
    statistics: &Statistics,
) -> Option<f64> {
    let used = workload.families.iter().flat_map(|family| scan_columns(family[0]));
    let mut columns: Vec<Column> = by_frequency(used, 1).into_iter().take(MAX_SIZED_COLUMNS).cloned().collect();
    columns.extend(key.iter().filter_map(|name| spec.column(name)).cloned());
    columns.retain(|column| column.name != TIME);
    columns.sort_by(|a, b| a.name.cmp(&b.name));
    columns.dedup();
    statistics.bytes_per_row(&Filter::TRUE, &columns, Layout { sort_by: key.to_vec(), indexes: Vec::new() })
}
