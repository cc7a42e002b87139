//! The cost model: the CPU time that a demand takes with a sort key, an index, a second copy or a summary.
//!
//! Prices are in nanoseconds of one core. They need only rank the options: what a choice then saves is measured.

use crate::{
    density::Era,
    log::LoggedScan,
    statistics::{GroupSizes, Statistics},
    workload::{Demand, Workload},
};
use baton_segment::BLOCK;
use baton_types::{
    Interval, Level, Millis, Summary,
    scan::{Aggregate, Expr, Function, Output, Scan},
    time::{DAY, HOUR, MINUTE, Period},
};

/// What any scan costs the nodes, however little it reads.
pub(crate) const PER_SCAN: f64 = 60_000.0;
/// The cost of testing a row that pruning has left, and what each condition adds to that.
const PER_TESTED_ROW: f64 = 0.25;
const PER_CONDITION: f64 = 0.15;
/// The cost of reading one column of a row: together with its neighbours, or alone, which misses the processor's
/// caches.
const PER_DENSE_VALUE: f64 = 0.5;
const PER_SPARSE_VALUE: f64 = 12.0;
/// The cost of getting a row from an index.
const PER_INDEXED_ROW: f64 = 15.0;
/// The cost of adding a selected row to one aggregate or key, or to a sketch or a set. These two are used until a
/// family is measured.
const PER_VALUE: f64 = 1.5;
const PER_SKETCHED_VALUE: f64 = 10.0;
/// No measurement is believed beyond this for each selected row.
const MAX_PER_SELECTED_ROW: f64 = 300.0;
/// Only scans that selected this many rows say anything of the cost of a row.
const MIN_MEASURED_ROWS: u64 = 5_000;
/// A scan that tested so many rows for each that it selected says what finding rows costs.
const FINDING_RATIO: f64 = 20.0;
/// Finding rows varies from scan to scan. Only what a scan took beyond so many times the usual is put down to its selected rows.
const FINDING_MARGIN: f64 = 1.5;
/// Beyond this, the scans' conditions are likely to be costly ones, and not the machine slow.
const MAX_SLOWNESS: f64 = 8.0;
/// The cost of merging a stored sketch: for each value that it holds, and at most.
const PER_SKETCH_ENTRY: f64 = 3.0;
const MAX_PER_SKETCH: f64 = 2_000.0;
/// Up to here a scan's cost counts in full. See [`penalty`].
const SLOW_SCAN: f64 = 10e6;

/// Where sizes cannot be measured, these are the bytes assumed of a summary's row with its time and count, of each key,
/// and of each aggregate.
const CELL_BYTES: f64 = 2.0;
const KEY_BYTES: f64 = 1.5;
const AGGREGATE_BYTES: f64 = 4.0;
/// A measured row lacks its time and its counts of nulls, and its sums are smaller than those of coarse levels.
const MEASURED_CELL_FACTOR: f64 = 1.15;
const MEASURED_CELL_EXTRA_BYTES: f64 = 1.2;
/// A sketch grows with its group, up to a few kilobytes.
const SKETCH_BYTES: f64 = 6.0;
const SKETCH_ENTRY_BYTES: f64 = 3.0;
const MAX_SKETCH_BYTES: f64 = 4_000.0;

/// What tuning minimises for each scan. It is the cost, but beyond 10 ms it grows only as the square root. Otherwise
/// a few reports over the whole table would count for more than all dashboards, whose users wait for every refresh.
pub(crate) fn penalty(nanos: f64) -> f64 {
    let nanos = nanos + PER_SCAN;
    if nanos <= SLOW_SCAN { nanos } else { 2.0 * (nanos * SLOW_SCAN).sqrt() - SLOW_SCAN }
}

fn is_sketch(aggregate: &&Aggregate) -> bool {
    aggregate.function.has_large_state() || matches!(aggregate.function, Function::CountDistinct(..))
}

/// How much more a summary keeps of an aggregate in each cell than its final value, which is what is measured.
fn state_bytes(aggregate: &Aggregate) -> f64 {
    match aggregate.function {
        Function::Moments(..) | Function::Earliest(_) | Function::Latest(_) => 12.0,
        Function::Comoments(..) => 40.0,
        _ => 0.0,
    }
}

/// How many plain values a scan computes for each row, and how many sketches or sets it feeds.
fn outputs(scan: &Scan) -> (f64, f64) {
    match &scan.output {
        Output::Groups { keys, aggregates } => {
            let sketches = aggregates.iter().filter(is_sketch).count();
            ((keys.len() + aggregates.len() - sketches) as f64, sketches as f64)
        }
        Output::Rows(values) => (values.len() as f64, 0.0),
    }
}

/// A scan of raw rows whose CPU time is known. Apart from `measured`, all its costs are the model's.
struct Observed {
    measured: f64,
    finding: f64,
    tested: f64,
    selected: f64,
}

impl Observed {
    fn of(entry: &LoggedScan) -> Option<Self> {
        let (cost, (values, sketches)) = (entry.cost.filter(|cost| cost.summary_rows == 0)?, outputs(&entry.scan));
        let (tested, selected) = (cost.raw_rows as f64, cost.selected_rows as f64);
        let conditions = entry.scan.filter.conjuncts().len().max(1) as f64;
        let finding =
            tested * (PER_TESTED_ROW + conditions * PER_CONDITION) + (values + sketches) * fetch(selected, tested);
        Some(Self { measured: cost.cpu_us as f64 * 1e3 - PER_SCAN, finding, tested, selected })
    }
}

/// How many times as long as the model says it takes this cluster to find rows, judging by the scans that did little else.
///
/// Without this, all that a slow machine or a wide column adds would be put down to the few rows that were selected, and
/// skipping the others would seem to save next to nothing.
pub(crate) fn slowness(log: &[LoggedScan]) -> f64 {
    let only_finds = |it: &Observed| {
        it.tested >= MIN_MEASURED_ROWS as f64 * FINDING_RATIO && it.tested >= it.selected * FINDING_RATIO
    };
    let scans = log.iter().filter_map(Observed::of).filter(only_finds);
    let (measured, modelled) = scans.fold((0.0, 0.0), |sum, it| (sum.0 + it.measured, sum.1 + it.finding));
    if modelled == 0.0 { 1.0 } else { (measured / modelled).clamp(1.0, MAX_SLOWNESS) }
}

/// What a family's scans spend on each row that they select, as measured where they read raw rows.
pub(crate) fn nanos_per_selected_row(family: &[&LoggedScan], slowness: f64) -> f64 {
    let (values, sketches) = outputs(&family[0].scan);
    let listed = values * PER_VALUE + sketches * PER_SKETCHED_VALUE;
    let scans = family.iter().filter_map(|it| Observed::of(it)).filter(|it| it.selected >= MIN_MEASURED_ROWS as f64);
    let (nanos, rows) = scans.fold((0.0, 0.0), |sum, it| {
        (sum.0 + it.measured / slowness - FINDING_MARGIN * it.finding, sum.1 + it.selected)
    });
    if rows == 0.0 { listed } else { (nanos / rows).min(MAX_PER_SELECTED_ROW).max(listed) }
}

/// The cost of reading one column of `selected` rows, which lie among `tested` ones.
fn fetch(selected: f64, tested: f64) -> f64 {
    (selected * PER_SPARSE_VALUE).min(tested * PER_DENSE_VALUE)
}

/// A sort key in the model's terms: each column's position among the workload's, if any scan picks it, and its variety.
pub(crate) type SortKey = [(Option<usize>, f64)];

/// The rows that are left of `rows` when blocks are pruned by a sort key. Runs of equal keys that are shorter than a
/// block prune nothing, and only a run of the whole key is in order of time.
fn rows_after_pruning(demand: &Demand, key: &SortKey, rows: f64, bucket_rows: f64) -> f64 {
    let buckets = rows / bucket_rows + 1.0;
    let (mut share, mut runs, mut least) = (1.0, 1.0, buckets * bucket_rows);
    for (column, variety) in key {
        match column.and_then(|column| demand.pick(column)) {
            Some(pick) => {
                share *= pick.selectivity;
                runs *= pick.values;
            }
            None => runs *= variety,
        }
        least = least.min(buckets * (share * bucket_rows + runs * BLOCK as f64));
    }
    least.min(share * rows + buckets * runs * BLOCK as f64)
}

/// The cost of a demand's rows in one era, from a source that is sorted by `key` and has `kept_share` of the rows.
fn scan_era(demand: &Demand, era: &Era, key: &SortKey, kept_share: f64) -> f64 {
    let rows = demand.rows_in(era);
    if rows == 0.0 {
        return 0.0;
    }
    let selected = rows * demand.selectivity;
    read(demand, rows_after_pruning(demand, key, rows * kept_share, era.bucket_rows() * kept_share), selected)
}

/// The cost of finding `selected` rows among the `tested` ones that pruning has left, and of adding them up.
fn read(demand: &Demand, tested: f64, selected: f64) -> f64 {
    let tested = tested.max(selected);
    tested * (PER_TESTED_ROW + demand.conditions * PER_CONDITION)
        + demand.output_columns * fetch(selected, tested)
        + selected * demand.nanos_per_selected_row
}

/// The cost of reading raw rows that are sorted by `key`.
pub(crate) fn sorted(workload: &Workload, demand: &Demand, key: &SortKey) -> f64 {
    workload.eras.iter().map(|era| scan_era(demand, era, key, 1.0)).sum()
}

/// What an option makes of a demand: it costs `nanos`, and leaves a share of the reading to the other sources of rows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Effect {
    pub nanos: f64,
    pub share_left: f64,
}

/// The effect of an index on `column`. `None` if the demand picks no values of the column.
pub(crate) fn indexed(workload: &Workload, demand: &Demand, column: usize) -> Option<Effect> {
    let rows: f64 = workload.eras.iter().map(|era| demand.rows_in(era)).sum();
    let listed = rows * demand.pick(column)?.selectivity;
    let per_selected = demand.output_columns * PER_SPARSE_VALUE + demand.nanos_per_selected_row;
    let nanos = listed * (PER_INDEXED_ROW + demand.conditions * PER_SPARSE_VALUE);
    Some(Effect { nanos: nanos + rows * demand.selectivity * per_selected, share_left: 0.0 })
}

/// The effect of a second copy that has `kept_share` of the rows.
pub(crate) fn copied(workload: &Workload, demand: &Demand, key: &SortKey, kept_share: f64) -> Effect {
    let is_sought = |(column, _): &(Option<usize>, f64)| column.is_none_or(|it| workload.can_seek(demand, it));
    let key = if key.first().is_some_and(is_sought) { key } else { &[] };
    let (mut nanos, mut all_rows, mut rows_left) = (0.0, 0.0, 0.0);
    for era in workload.eras {
        all_rows += demand.rows_in(era);
        if era.is_summarised {
            nanos += scan_era(demand, era, key, kept_share);
        } else {
            rows_left += demand.rows_in(era);
        }
    }
    Effect { nanos, share_left: rows_left / all_rows }
}

/// The effect of a clustered copy, of whose rows pruning leaves `read_share`. Time prunes only whole files of `file_rows`.
/// `buckets` has, for each era, the length of the buckets to which the copy's times are rounded, if they are.
pub(crate) fn clustered(
    workload: &Workload,
    demand: &Demand,
    buckets: &[Option<Millis>],
    file_rows: f64,
    read_share: f64,
) -> Effect {
    let coarsest = coarsest_usable(&demand.entry.scan);
    let (mut nanos, mut all_rows, mut rows_left) = (0.0, 0.0, 0.0);
    for (era, bucket) in workload.eras.iter().zip(buckets) {
        for window in demand.intervals.iter().filter(|window| window.overlaps(era.interval)) {
            let rows = era.rows_in(*window);
            let covered = match *bucket {
                _ if !era.is_summarised => 0.0,
                None => rows,
                Some(length) if length <= coarsest => era.rows_in(whole_buckets(*window, era, length)),
                Some(_) => 0.0,
            };
            if covered > 0.0 {
                nanos += read(demand, (covered + file_rows).min(era.rows()) * read_share, covered * demand.selectivity);
            }
            let (all, left) = with_edge(era, rows, covered);
            (all_rows, rows_left) = (all_rows + all, rows_left + left);
        }
    }
    Effect { nanos, share_left: rows_left / all_rows }
}

/// What reading a window of `rows` raw costs, and reading only those that are not `covered`, both in rows. Raw rows are
/// sorted by key within a bucket, so the shortest edge costs a good part of one.
fn with_edge(era: &Era, rows: f64, covered: f64) -> (f64, f64) {
    let edge = (era.bucket_rows() / 2.0).min(rows);
    (rows + edge, if rows - covered < 1.0 { 0.0 } else { rows - covered + edge })
}

/// One level of a summary in one era.
#[derive(Clone, Copy)]
struct KeptLevel {
    length: Millis,
    /// A *cell* is one row of a summary. This is how many of those the level has for each raw row.
    cells_per_row: f64,
}

/// The levels that servers would keep of a summary, by the rule in the server's `summarise`.
pub(crate) struct Levels {
    /// For each era, coarsest first.
    by_era: Vec<Vec<KeptLevel>>,
    /// The share of the rows that pass the summary's filter.
    selectivity: f64,
}

pub(crate) fn level_length(level: Level) -> Millis {
    level.grain().bucket(0).length()
}

impl Levels {
    pub fn new(sizes: &GroupSizes, eras: &[Era]) -> Self {
        let kept = |era: &Era| {
            let (mut levels, mut most) = (Vec::new(), 1.0 / Summary::SHRINK as f64);
            for length in Level::FINE_TO_COARSE.map(level_length) {
                let rows = (era.rows_per_ms * length as f64).min(era.rows());
                let cells_per_row = sizes.groups_among(rows) / rows;
                if era.is_summarised && cells_per_row <= most {
                    levels.insert(0, KeptLevel { length, cells_per_row });
                    most = cells_per_row / 2.0;
                }
            }
            levels
        };
        Self { by_era: eras.iter().map(kept).collect(), selectivity: sizes.selectivity() }
    }

    /// Whether the oldest era has a level of hours or a finer one, so that little is left to be read raw.
    pub fn is_fine(&self) -> bool {
        self.by_era.last().is_some_and(|levels| levels.iter().any(|level| level.length <= HOUR))
    }

    fn rows_per_cell(&self, level: &KeptLevel) -> f64 {
        self.selectivity / level.cells_per_row.max(1e-12)
    }

    /// The estimated size of all levels in all eras.
    pub fn bytes(&self, summary: &Summary, eras: &[Era], statistics: &Statistics) -> f64 {
        if self.by_era.iter().all(Vec::is_empty) {
            return 0.0;
        }
        let (sketches, plain): (Vec<_>, Vec<_>) = summary.aggregates().iter().partition(is_sketch);
        let assumed = CELL_BYTES + summary.keys().len() as f64 * KEY_BYTES + plain.len() as f64 * AGGREGATE_BYTES;
        let without_sketches =
            Summary::groups(summary.filter.clone(), summary.keys().to_vec(), plain.into_iter().cloned());
        let measured = statistics.bytes_per_cell(without_sketches);
        let fixed = measured.map_or(assumed, |bytes| bytes * MEASURED_CELL_FACTOR + MEASURED_CELL_EXTRA_BYTES);
        let fixed = fixed + summary.aggregates().iter().map(state_bytes).sum::<f64>();
        let sketches = sketches.len() as f64;
        let per_row = |level: &KeptLevel| {
            let sketch = SKETCH_BYTES + (self.rows_per_cell(level) * SKETCH_ENTRY_BYTES).min(MAX_SKETCH_BYTES);
            level.cells_per_row * (fixed + sketches * sketch)
        };
        eras.iter().zip(&self.by_era).map(|(era, levels)| era.rows() * levels.iter().map(per_row).sum::<f64>()).sum()
    }

    /// The effect of reading whole buckets from the summary, which must answer the demand. The window's ragged edges
    /// are left.
    pub fn effect(&self, workload: &Workload, demand: &Demand, leading_key: Option<usize>) -> Effect {
        // A busy value has less than its share of a summary's rows, and a rare one more.
        let leading_key = leading_key.filter(|&column| workload.can_seek(demand, column));
        let pick = leading_key.and_then(|column| Some((demand.pick(column)?, workload.columns[column].values)));
        let picked = pick.map_or(1.0, |(pick, values)| {
            let share = (pick.selectivity / self.selectivity).min(1.0);
            (share * pick.values / values.groups().sqrt()).sqrt().min(1.0)
        });
        let (values, sketches) = outputs(&demand.entry.scan);
        let coarsest = coarsest_usable(&demand.entry.scan);
        let (mut nanos, mut all_rows, mut rows_left) = (0.0, 0.0, 0.0);
        for (era, levels) in workload.eras.iter().zip(&self.by_era) {
            for window in demand.intervals.iter().filter(|window| window.overlaps(era.interval)) {
                let (rows, mut covered) = (era.rows_in(*window), 0.0);
                for level in levels.iter().filter(|level| level.length <= coarsest) {
                    let more = (era.rows_in(whole_buckets(*window, era, level.length)) - covered).max(0.0);
                    let tested = more * level.cells_per_row * picked;
                    let selected = tested.min(more * demand.selectivity);
                    let per_sketch = (self.rows_per_cell(level) * PER_SKETCH_ENTRY).min(MAX_PER_SKETCH);
                    nanos += tested * (PER_TESTED_ROW + demand.conditions * PER_CONDITION)
                        + selected * (2.0 * values * PER_VALUE + sketches * (PER_SKETCHED_VALUE + per_sketch));
                    covered += more;
                }
                let (all, left) = with_edge(era, rows, covered);
                (all_rows, rows_left) = (all_rows + all, rows_left + left);
            }
        }
        Effect { nanos, share_left: rows_left / all_rows }
    }
}

/// The whole buckets in a window. One that sticks out of the window counts if the era has no rows out there.
fn whole_buckets(window: Interval, era: &Era, length: Millis) -> Interval {
    let from = if window.from <= era.interval.from {
        window.from
    } else {
        (window.from - 1).div_euclid(length) * length + length
    };
    let to = if window.to >= era.interval.to { window.to } else { window.to.div_euclid(length) * length };
    Interval::new(from, to)
}

/// The length of the coarsest level whose buckets make up all time buckets of a scan.
fn coarsest_usable(scan: &Scan) -> Millis {
    let mut coarsest = Millis::MAX;
    scan.for_each_input(&mut |input| {
        let Expr::TimeFloor(grain) = input else { return };
        let usable = match grain.period {
            Period::Months(_) => Millis::MAX,
            Period::Fixed { length, origin } => {
                [DAY, HOUR, MINUTE].into_iter().find(|level| length % level == 0 && origin % level == 0).unwrap_or(0)
            }
        };
        coarsest = coarsest.min(if grain.zone.is_some() { usable.min(HOUR) } else { usable });
    });
    coarsest
}
