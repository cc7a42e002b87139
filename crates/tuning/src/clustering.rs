//! The clustered copies that would serve what a design leaves to be read row by row, and what each would spare.
//!
//! One copy serves filters on any of its columns, so it is made for all scans together, and not for a family. Analysts'
//! scans fall into hundreds of families, of which few would be worth anything alone. See journal/clustering.md.

use crate::{
    cost::{self, Effect},
    density,
    options::{DesignOption, OptionOrigin, Structure, serves},
    select::Design,
    statistics::ENCODED_ROWS,
    workload::{Demand, Workload, by_frequency, group_by, scan_columns},
};
use baton_catalog::Table;
use baton_segment::BLOCK;
use baton_types::{
    Clustering, Column, ColumnType, Interval, Millis, Summary, TIME,
    scan::{Filter, Output},
};
use std::sync::Arc;

/// A further column to cluster by must raise the saving by this factor.
const FURTHER_COLUMN_GAIN: f64 = 1.02;
/// Beside the columns whose values scans pick, so many of those that they most often keep to a range are tried.
const RANGED_COLUMNS_TRIED: usize = 8;
/// The rows that do not fill a block go to wider cells, which costs about so many of a file's cuts.
const LOST_CUTS: f64 = 1.0;
/// Narrower copies are tried too. Each leaves out as many columns as it can while it keeps this share of the saving.
const KEPT_SAVINGS: [f64; 5] = [0.98, 0.85, 0.7, 0.55, 0.35];

/// Prices the clustered copies of one table.
pub(crate) struct ClusterModel<'a> {
    workload: &'a Workload<'a>,
    /// The rows of the file that a typical row is in. Each file is clustered by itself.
    file_rows: f64,
}

impl<'a> ClusterModel<'a> {
    pub fn new(table: &Table, workload: &'a Workload<'a>) -> Self {
        let sum = |power| density::raw_files(table).map(|file| (file.rows() as f64).powi(power)).sum::<f64>();
        Self { workload, file_rows: sum(2) / sum(1).max(1.0) }
    }

    /// How much smaller a row is in a file than in the sample that is encoded. Each further cut narrows its keys by a bit.
    pub fn bytes_saved_beyond_a_sample(&self) -> f64 {
        (self.file_rows / ENCODED_ROWS as f64).log2().max(0.0) / 8.0
    }

    /// The share of a file's blocks whose range of one of these columns has a given rare value. The columns share the
    /// cuts evenly, but one of few values takes only as many as tell those apart.
    fn cell_share(&self, columns: &[Option<usize>]) -> f64 {
        let needed =
            |column: &Option<usize>| column.map_or(f64::MAX, |it| self.workload.columns[it].values.variety().log2());
        let mut needs: Vec<_> = columns.iter().map(needed).collect();
        needs.sort_by(f64::total_cmp);
        let mut cuts = ((self.file_rows / BLOCK as f64).log2() - LOST_CUTS).max(0.0);
        for (served, needed) in needs.iter().enumerate() {
            let each = cuts / (needs.len() - served) as f64;
            if each < *needed {
                return (-each).exp2();
            }
            cuts -= needed;
        }
        0.0
    }

    /// The effect of a clustered copy that has `kept_share` of the rows, on each demand that it serves.
    pub fn effects(&self, copy: &Summary, kept_share: f64) -> Vec<(usize, Effect)> {
        let workload = self.workload;
        let columns: Vec<_> = copy.cluster_by().iter().map(|name| workload.position(name)).collect();
        let cell_share = self.cell_share(&columns);
        let bucket_length = |era: &density::Era| {
            let span = (self.file_rows / era.rows_per_ms).min(era.interval.length() as f64) as Millis;
            let level = copy.clustering(&Interval::new(0, span.max(1)).into())?.time_level?;
            Some(cost::level_length(level))
        };
        let buckets: Vec<_> = workload.eras.iter().map(bucket_length).collect();
        let effect = |demand: &Demand| {
            let picks = columns.iter().filter_map(|column| demand.pick((*column)?));
            let shares = picks.map(|pick| pick.selectivity.max(pick.values * cell_share));
            let ranges = demand.ranges.iter().filter(|(column, _)| copy.cluster_by().contains(&column.name));
            let shares = shares.chain(ranges.map(|(_, share)| share + cell_share)).map(|share| share.min(1.0));
            let share = shares.reduce(|a, b| a * b).filter(|_| serves(copy, &demand.entry.scan))?;
            Some(cost::clustered(workload, demand, &buckets, self.file_rows, share * kept_share))
        };
        workload.demands.iter().enumerate().filter_map(|(at, demand)| Some((at, effect(demand)?))).collect()
    }

    /// The copy as an option whose size is not known yet.
    pub fn option(&self, copy: Summary) -> DesignOption {
        let effects = self.effects(&copy, 1.0);
        DesignOption { structure: Structure::Summary(Arc::new(copy)), origin: OptionOrigin::New, bytes: 0.0, effects }
    }

    /// The copies that would save most beside `design`, widest first. A single column is better served by a sorted copy.
    pub fn candidates(&self, design: &Design) -> Vec<Summary> {
        let read = self.workload.families.iter().flat_map(|family| scan_columns(family[0]));
        let with_times: Vec<Column> = group_by(read, |it| *it).into_iter().map(|same| same[0].clone()).collect();
        let without_times: Vec<_> = with_times.iter().filter(|it| it.name != TIME).cloned().collect();
        let cluster_by = self.best_columns(design, &without_times);
        if cluster_by.len() < 2 {
            return Vec::new();
        }
        let mut copies = self.narrowed(design, without_times, &cluster_by);
        // Exact times take about as much as two other columns, but serve every window, time zone and list of rows.
        let time = Column { name: TIME.into(), kind: ColumnType::Timestamp };
        let exact = self.narrowed(design, [with_times, vec![time.clone()]].concat(), &cluster_by);
        copies.extend(exact.into_iter().take(1));
        copies.dedup();
        copies
    }

    /// Adds the column that saves most, for as long as that pays. Each further one takes cuts from the others.
    fn best_columns(&self, design: &Design, columns: &[Column]) -> Vec<Column> {
        let (mut best, mut saved) = (Vec::<Column>::new(), 0.0);
        let ranged = self.workload.demands.iter().flat_map(|demand| &demand.ranges).map(|(column, _)| *column);
        let ranged = by_frequency(ranged.filter(|it| it.name != TIME && self.workload.position(&it.name).is_none()), 1);
        let picked = self.workload.columns.iter().map(|it| &it.column);
        let filtered: Vec<_> = picked.chain(ranged.into_iter().take(RANGED_COLUMNS_TRIED)).collect();
        while best.len() < Clustering::MAX_COLUMNS {
            let others = filtered.iter().copied().filter(|it| !best.contains(it));
            let scored = others.map(|column| {
                let longer = [&best[..], std::slice::from_ref(column)].concat();
                let copy = Summary::clustered(Filter::TRUE, columns.to_vec(), longer.clone(), Vec::new());
                (design.saving(&self.option(copy)), longer)
            });
            match scored.max_by(|a, b| a.0.total_cmp(&b.0)) {
                Some((saving, longer)) if saving > FURTHER_COLUMN_GAIN * saved => (saved, best) = (saving, longer),
                _ => break,
            }
        }
        best.sort_by(|a, b| a.name.cmp(&b.name));
        best
    }

    /// A copy for each of [`KEPT_SAVINGS`], with some of `columns`. It has exact times if those include `__time`.
    fn narrowed(&self, design: &Design, mut columns: Vec<Column>, cluster_by: &[Column]) -> Vec<Summary> {
        let widest = self.option(Summary::clustered(Filter::TRUE, columns.clone(), cluster_by.to_vec(), Vec::new()));
        let mut served: Vec<_> = design
            .gains(&widest)
            .map(|gain| (&self.workload.demands[gain.demand], design.saving_of(gain)))
            .map(|(demand, saving)| (demand, scan_columns(&demand.entry.scan), saving))
            .collect();
        let all: f64 = served.iter().map(|(.., saving)| saving).sum();
        let (mut left, mut copies) = (all, Vec::new());
        for share in KEPT_SAVINGS {
            loop {
                let loss = |column: &Column| {
                    served.iter().filter(|(_, read, _)| read.contains(&column)).map(|(.., saving)| saving).sum::<f64>()
                };
                let optional = columns.iter().filter(|it| it.name != TIME && !cluster_by.contains(it));
                let least = optional.map(|column| (loss(column), column.clone())).min_by(|a, b| a.0.total_cmp(&b.0));
                let Some((loss, column)) = least.filter(|(loss, _)| left - loss >= share * all) else { break };
                left -= loss;
                served.retain(|(_, read, _)| !read.contains(&&column));
                columns.retain(|it| *it != column);
            }
            let sort_by = self.order_in_blocks(cluster_by, served.iter().map(|(demand, _, saving)| (*demand, *saving)));
            copies.push(Summary::clustered(Filter::TRUE, columns.clone(), cluster_by.to_vec(), sort_by));
        }
        copies
    }

    /// Blocks have the most values left of the most varied column, so sorting them by it saves most bytes, and keeps its
    /// matches together. The string that the served scans group by most comes next.
    fn order_in_blocks<'d>(
        &self,
        cluster_by: &[Column],
        served: impl Iterator<Item = (&'d Demand<'d>, f64)>,
    ) -> Vec<Column> {
        let measured = self.workload.columns.iter().filter(|it| cluster_by.contains(&it.column));
        let most_varied = measured.max_by(|a, b| a.values.variety().total_cmp(&b.values.variety()));
        let mut grouped = Vec::new();
        for (demand, saving) in served {
            if let Output::Groups { keys, .. } = &demand.entry.scan.output {
                let columns = keys.iter().filter_map(|key| key.as_column());
                let strings = columns.filter(|it| it.kind == ColumnType::String && !cluster_by.contains(it));
                grouped.extend(strings.map(|column| (column, saving)));
            }
        }
        let total = |uses: &Vec<(&Column, f64)>| uses.iter().map(|(_, saving)| saving).sum::<f64>();
        let most_grouped =
            group_by(grouped, |(column, _)| *column).into_iter().max_by(|a, b| total(a).total_cmp(&total(b)));
        most_varied.map(|it| &it.column).into_iter().chain(most_grouped.map(|uses| uses[0].0)).cloned().collect()
    }
}
