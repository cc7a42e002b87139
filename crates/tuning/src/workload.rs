//! From the log to demands: what each logged scan asks of the table, in the terms of the cost model, and what it counts for.

use crate::{
    cost,
    density::Era,
    log::{CacheUse, LoggedScan},
    statistics::{GroupSizes, Statistics},
};
use baton_catalog::ranged_column;
use baton_types::{
    Column, Interval, Millis, TIME, Value,
    scan::{Expr, Filter, Output, Scan},
};
use foldhash::fast::FixedState;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    hash::Hash,
};

/// A scan that the cache answered counts for this share of one that it did not: the cached partial has to be computed
/// again after a restart, an eviction or a late event.
const CACHED_WEIGHT: f64 = 0.02;
/// The most columns, and the most other conditions, whose selectivity is measured. The most used ones are.
const MEASURED_COLUMNS: usize = 16;
const MEASURED_CONDITIONS: usize = 24;
/// A condition is measured only if it has been logged this often, with the same literals.
const MIN_CONDITION_USES: usize = 8;
/// The share of the rows that a condition is taken to pass if it has not been measured.
const UNMEASURED_SELECTIVITY: f64 = 0.3;

/// A column whose values scans pick with `=` or `IN`.
pub(crate) struct FilterColumn<'a> {
    pub column: Column,
    pub values: &'a GroupSizes,
    pub frequent: &'a [(Value, f64)],
}

/// What a scan's filter says of one [`FilterColumn`].
#[derive(Clone, Copy)]
pub(crate) struct Pick {
    /// Its position in [`Workload::columns`].
    pub column: usize,
    pub values: f64,
    pub selectivity: f64,
}

/// One logged scan in the terms of the cost model. A scan that used the cache gives two demands: one for what it read,
/// and a lighter one for its whole window.
pub(crate) struct Demand<'a> {
    pub entry: &'a LoggedScan,
    /// Its position in [`Workload::families`].
    pub family: usize,
    pub weight: f64,
    /// Whether `intervals` are those that were really read, so that the entry's measured cost is this demand's.
    pub was_read: bool,
    pub intervals: &'a [Interval],
    pub picks: Vec<Pick>,
    /// The columns that its filter keeps to a range, each with the share of the rows that are in it.
    pub ranges: Vec<(&'a Column, f64)>,
    /// The share of the rows that pass the whole filter.
    pub selectivity: f64,
    pub conditions: f64,
    /// The columns that only its output reads.
    pub output_columns: f64,
    pub nanos_per_selected_row: f64,
}

impl Demand<'_> {
    pub fn pick(&self, column: usize) -> Option<&Pick> {
        self.picks.iter().find(|pick| pick.column == column)
    }

    pub fn rows_in(&self, era: &Era) -> f64 {
        self.intervals.iter().map(|interval| era.rows_in(*interval)).sum()
    }
}

/// All the demands on one table, with the statistics that the cost model needs for them.
pub(crate) struct Workload<'a> {
    pub demands: Vec<Demand<'a>>,
    /// Scans that differ only in their literals and time buckets, such as one panel of a dashboard for all tenants.
    pub families: Vec<Vec<&'a Scan>>,
    pub columns: Vec<FilterColumn<'a>>,
    pub eras: &'a [Era],
}

/// Groups items by a key. The groups are in the order of their first items.
pub(crate) fn group_by<T, K: Hash + Eq>(items: impl IntoIterator<Item = T>, key: impl Fn(&T) -> K) -> Vec<Vec<T>> {
    let (mut positions, mut groups) = (HashMap::<K, usize, FixedState>::default(), Vec::<Vec<T>>::new());
    for item in items {
        let position = *positions.entry(key(&item)).or_insert(groups.len());
        groups.resize_with(groups.len().max(position + 1), Vec::new);
        groups[position].push(item);
    }
    groups
}

/// The distinct items that occur at least `min_count` times, the most frequent first.
pub(crate) fn by_frequency<T: Hash + Eq + Copy>(items: impl IntoIterator<Item = T>, min_count: usize) -> Vec<T> {
    let mut groups = group_by(items, |item| *item);
    groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
    groups.into_iter().filter(|group| group.len() >= min_count).map(|group| group[0]).collect()
}

/// The column of a condition such as `tenant = 'a'`.
pub(crate) fn picked_column(condition: &Filter) -> Option<&Column> {
    match condition {
        Filter::In(Expr::Column(column), _) if column.name != TIME => Some(column),
        _ => None,
    }
}

pub(crate) fn filter_columns(filter: &Filter) -> Vec<&Column> {
    let mut columns = Vec::new();
    filter.for_each_input(&mut |input| columns.extend(input.as_column()));
    distinct(columns)
}

pub(crate) fn scan_columns(scan: &Scan) -> Vec<&Column> {
    let mut columns = Vec::new();
    scan.for_each_input(&mut |input| columns.extend(input.as_column()));
    distinct(columns)
}

fn distinct(mut columns: Vec<&Column>) -> Vec<&Column> {
    columns.sort_by_key(|column| &column.name);
    columns.dedup();
    columns
}

/// Whether it depends on nothing but a time bucket. Every summary has those without a key.
pub(crate) fn is_time_bucket(value: &Expr) -> bool {
    let mut reads_column = false;
    value.for_each_input(&mut |input| reads_column |= input.as_column().is_some());
    !reads_column
}

/// What the scans of one family have in common.
fn family_key(scan: &Scan) -> impl Hash + Eq {
    let keys = match &scan.output {
        Output::Groups { keys, .. } => Some(keys.iter().filter(|key| !is_time_bucket(key)).collect::<Vec<_>>()),
        Output::Rows(_) => None,
    };
    let names = |condition| filter_columns(condition).into_iter().map(|column| &column.name).collect::<Vec<_>>();
    let conditions: BTreeSet<_> = scan.filter.conjuncts().into_iter().map(names).collect();
    // Under a row filter, fewer summaries may serve a scan.
    (keys, conditions, scan_columns(scan), scan.filter.as_restricted().is_some())
}

/// What each user's scans are multiplied by. A user who asks a hundred times as much as another counts ten times as
/// much, so that nobody can take the whole budget by flooding the log.
fn user_weights(entries: &[LoggedScan], now: Millis) -> BTreeMap<u64, f64> {
    let mut totals = BTreeMap::<u64, f64>::new();
    for entry in entries {
        *totals.entry(entry.user).or_default() += entry.count * entry.recency(now);
    }
    totals.into_iter().map(|(user, total)| (user, 1.0 / total.max(1.0).sqrt())).collect()
}

impl<'a> Workload<'a> {
    pub fn new(
        entries: &'a [LoggedScan],
        tenant: Option<&String>,
        eras: &'a [Era],
        statistics: &'a Statistics,
        now: Millis,
    ) -> Self {
        let conditions = || entries.iter().flat_map(|entry| entry.scan.filter.conjuncts());
        let measure = |column: &Column| {
            let frequent = statistics.frequent_values(column);
            Some(FilterColumn { column: column.clone(), values: statistics.values(column)?, frequent })
        };
        let picked = by_frequency(conditions().filter_map(picked_column), 1);
        let columns: Vec<_> = picked.into_iter().take(MEASURED_COLUMNS).filter_map(measure).collect();

        // A condition on the time would select all of the sample or none of it.
        let is_measurable = |it: &&Filter| filter_columns(it).iter().all(|column| column.name != TIME);
        let others = conditions().filter(|it| picked_column(it).is_none()).filter(is_measurable);
        let others = by_frequency(others, MIN_CONDITION_USES).into_iter().take(MEASURED_CONDITIONS);
        let measured: Vec<_> = others.filter_map(|it| Some((it, statistics.groups(it, &[])?.selectivity()))).collect();

        let families = group_by(entries, |entry| family_key(&entry.scan));
        let slowness = cost::slowness(entries);
        let (users, mut demands) = (user_weights(entries, now), Vec::new());
        for (family, members) in families.iter().enumerate() {
            let nanos_per_selected_row = cost::nanos_per_selected_row(members, slowness);
            for &entry in members {
                let filter = &entry.scan.filter;
                // A user's conditions skip only blocks that have none but that user's rows, as a tenant's do.
                let is_tenants = tenant.is_some_and(|tenant| filter.values_of(tenant).is_some());
                let (picks, selectivity) =
                    selectivities(if is_tenants { filter } else { filter.prunable() }, &columns, &measured);
                let range = |condition| Some((ranged_column(condition)?, share_passing(condition, &measured)));
                let ranges: Vec<_> = filter.conjuncts().into_iter().filter_map(range).collect();
                let demand = |share: f64, was_read, intervals| Demand {
                    entry,
                    family,
                    weight: share * entry.count * entry.recency(now) * users[&entry.user],
                    was_read,
                    intervals,
                    picks: picks.clone(),
                    ranges: ranges.clone(),
                    selectivity,
                    conditions: filter.conjuncts().len() as f64,
                    output_columns: (scan_columns(&entry.scan).len() - filter_columns(filter).len()) as f64,
                    nanos_per_selected_row,
                };
                demands.push(demand(1.0, true, &entry.read[..]));
                if entry.cache != CacheUse::Miss {
                    demands.push(demand(CACHED_WEIGHT, false, entry.window.as_slice()));
                }
            }
        }
        demands.retain(|demand| eras.iter().any(|era| demand.rows_in(era) > 0.0));
        let families = families.iter().map(|members| members.iter().map(|entry| &*entry.scan).collect()).collect();
        Self { demands, families, columns, eras }
    }

    /// Whether the demand can skip rows that are sorted first by this column. Under a row filter, only that filter's picks can.
    pub fn can_seek(&self, demand: &Demand, column: usize) -> bool {
        let filter = &demand.entry.scan.filter;
        filter.as_restricted().is_none() || filter.values_of(&self.columns[column].column.name).is_some()
    }

    pub fn position(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|it| it.column.name == name)
    }
}

/// A filter's picks, and the share of the rows that pass all of it if its conditions are independent.
fn selectivities(filter: &Filter, columns: &[FilterColumn], measured: &[(&Filter, f64)]) -> (Vec<Pick>, f64) {
    let (mut picks, mut selectivity) = (Vec::new(), 1.0);
    for condition in filter.conjuncts() {
        let column = picked_column(condition).and_then(|column| columns.iter().position(|it| it.column == *column));
        if let (Some(column), Filter::In(_, values)) = (column, condition) {
            let pick = Pick { column, values: values.len() as f64, selectivity: columns[column].selectivity(values) };
            selectivity *= pick.selectivity;
            picks.push(pick);
        } else {
            selectivity *= share_passing(condition, measured);
        }
    }
    (picks, selectivity)
}

fn share_passing(condition: &Filter, measured: &[(&Filter, f64)]) -> f64 {
    measured.iter().find(|(other, _)| *other == condition).map_or(UNMEASURED_SELECTIVITY, |(_, share)| *share)
}

impl FilterColumn<'_> {
    /// The share of the rows that have one of `values`, which must be sorted.
    fn selectivity(&self, values: &[Value]) -> f64 {
        let listed = self.frequent.iter().filter(|(value, _)| values.binary_search(value).is_ok());
        let (count, share) = listed.fold((0, 0.0), |(count, sum), (_, share)| (count + 1, sum + share));
        // Any other value is rarer than the last of the frequent ones.
        let rare = self.frequent.last().map_or(self.values.typical_share(), |(_, least)| least / 3.0);
        (share + (values.len() - count) as f64 * rare).min(1.0)
    }
}
