//! Everything that a table has or could have, each with its size and with what it does for each demand.

use crate::{
    Inputs, candidates,
    clustering::ClusterModel,
    cost::{self, Effect, Levels, penalty},
    density, sort_key,
    statistics::{GroupSizes, Statistics},
    workload::{Demand, Workload, group_by},
};
use baton_catalog::ValueLists;
use baton_scan::summary::answers;
use baton_types::{
    ChoiceId, Layout, Summary, SummaryShape,
    scan::{Filter, Output},
    time::HOUR,
};
use std::sync::Arc;

/// Whether brokers would read the summary for this scan, if tuning chose it.
pub(crate) fn serves(summary: &Summary, scan: &baton_types::scan::Scan) -> bool {
    answers(summary, scan) && !summary.is_revealing_to(scan)
}

/// Each candidate takes a measurement, so only the costliest families get a summary, and only so many copies are tried.
const MAX_FAMILIES: usize = 64;
const MAX_COPIES: usize = 32;
/// A summary's bytes are taken from its files, in place of the estimate, once it covers this share of the rows.
const MEASURED_COVERAGE: f64 = 0.3;
/// With `keep.tuned`, a summary is chosen only if an hour is expected to have at most so many cells. One job holds about a
/// third of that, but such estimates are two to four times too high. A larger hour stays in many leaves, which repeat each
/// other's cells and can be nearly as large as the raw rows.
const MAX_ROLLED_UP_CELLS_AN_HOUR: f64 = 32e6;
/// The bytes that an index is assumed to take for each row, if it cannot be measured.
const INDEX_BYTES: f64 = 1.5;

/// Something that can be built for a table. A second copy is a kind of [`Summary`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Structure {
    Index(String),
    Summary(Arc<Summary>),
}

impl Structure {
    pub fn id(&self) -> ChoiceId {
        match self {
            Self::Index(column) => ChoiceId::Index(column.clone()),
            Self::Summary(summary) => ChoiceId::Summary(summary.id()),
        }
    }

    pub fn describe(&self) -> String {
        match self {
            Self::Index(column) => format!("index on {column}"),
            Self::Summary(summary) => summary.to_string(),
        }
    }

    /// Indexes and copies give rows with exact times, and so can serve the edges that a summary leaves.
    pub fn gives_rows(&self) -> bool {
        !matches!(self, Self::Summary(summary) if !summary.is_copy() || summary.has_rounded_times())
    }

    /// Whether it is a summary of groups.
    pub fn is_grouped(&self) -> bool {
        matches!(self, Self::Summary(summary) if !summary.is_copy())
    }

    pub fn is_clustered(&self) -> bool {
        matches!(self, Self::Summary(summary) if !summary.cluster_by().is_empty())
    }
}

/// Whether the table has an option already, and why.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum OptionOrigin {
    Declared,
    Chosen,
    /// Chosen, and rolled-up days keep it. Without it in later days, a window that spans both would have no exact answer.
    RolledUp,
    New,
}

/// A structure, with its size and its benefits.
pub(crate) struct DesignOption {
    pub structure: Structure,
    pub origin: OptionOrigin,
    pub bytes: f64,
    /// Its effect on each demand that it can serve, with that demand's position in the workload.
    pub effects: Vec<(usize, Effect)>,
}

/// Turns structures into options, by applying the cost model to the workload.
pub(crate) struct Pricing<'a> {
    pub inputs: &'a Inputs<'a>,
    pub workload: &'a Workload<'a>,
    pub statistics: &'a Statistics,
}

impl Pricing<'_> {
    fn rows(&self) -> f64 {
        self.workload.eras.iter().map(|era| era.rows()).sum()
    }

    fn effects(&self, effect: impl Fn(&Demand) -> Option<Effect>) -> Vec<(usize, Effect)> {
        self.workload.demands.iter().enumerate().filter_map(|(at, demand)| Some((at, effect(demand)?))).collect()
    }

    /// What the table has now: what is declared, and then what was chosen.
    pub fn existing(&self) -> Vec<DesignOption> {
        let (table, coverage) = (self.inputs.table, self.inputs.table.coverage());
        let origin = |is_declared| if is_declared { OptionOrigin::Declared } else { OptionOrigin::Chosen };
        let indexes = table.physical.spec.indexes.iter();
        let mut options: Vec<_> =
            indexes.map(|name| self.index(name, origin(table.spec.indexes.contains(name)))).collect();
        for kept in &table.physical.summaries {
            let structure = Structure::Summary(kept.definition.clone());
            let unpriced = || DesignOption { structure, origin: OptionOrigin::New, bytes: 0.0, effects: Vec::new() };
            let mut option = self.summary(&kept.definition).unwrap_or_else(unpriced);
            let is_rolled_up = !kept.is_declared && table.is_in_leaves(kept.id);
            option.origin = if is_rolled_up { OptionOrigin::RolledUp } else { origin(kept.is_declared) };
            if let Some(built) = coverage.get(&kept.id) {
                let share = (built.covered_rows as f64 / self.rows()).min(1.0);
                let bytes = built.bytes as f64;
                option.bytes = if share >= MEASURED_COVERAGE { bytes / share } else { option.bytes.max(bytes) };
            }
            options.push(option);
        }
        options
    }

    /// What the table could have, for the families that cost most as it is, and at least `min_share` of all.
    pub fn candidates(&self, costs: &[f64], min_share: f64) -> Vec<DesignOption> {
        let Workload { demands, families, columns, .. } = self.workload;
        let by_family = group_by(demands.iter().zip(costs), |(demand, _)| demand.family);
        let mut totals = Vec::new();
        for members in by_family {
            if !self.inputs.is_advice && !self.inputs.policy.is_lasting(members.iter().map(|(demand, _)| demand.entry))
            {
                continue;
            }
            let total: f64 = members.iter().map(|(demand, cost)| demand.weight * penalty(**cost)).sum();
            totals.push((&families[members[0].0.family][..], total));
        }
        // A family that can get no summary must not crowd out the others.
        totals
            .retain(|(family, _)| candidates::summary_for(family, columns).is_none_or(|it| candidates::is_cheap(&it)));
        let all: f64 = totals.iter().map(|(_, total)| total).sum();
        totals.retain(|(_, total)| *total >= min_share * all);
        totals.sort_by(|a, b| b.1.total_cmp(&a.1));
        let costliest: Vec<_> = totals.into_iter().take(MAX_FAMILIES).map(|(family, _)| family).collect();

        let is_valid =
            |summary: &Summary| summary.validate(&self.inputs.table.spec).is_ok() && candidates::is_cheap(summary);
        let mut wanted = Vec::new();
        let of_families = costliest.iter().filter_map(|family| candidates::summary_for(family, columns));
        for summary in of_families.filter(|it| is_valid(it) && !self.may_list_erased_value(it)) {
            if self.levels(&summary).is_some_and(|levels| !levels.is_fine()) {
                wanted.extend(candidates::for_busy_keys(&summary, columns));
            }
            wanted.push(summary);
        }
        let copies = candidates::copies_for(&costliest, self.workload).into_iter();
        wanted.extend(copies.filter(|it| !self.may_list_erased_value(it)).take(MAX_COPIES));
        wanted.retain(|summary| !self.is_too_large_for_leaves(summary));

        let distinct = group_by(wanted.into_iter().filter(is_valid), Summary::id).into_iter();
        let mut options: Vec<_> = distinct.filter_map(|same| self.summary(&Arc::new(same[0].clone()))).collect();
        options.extend(columns.iter().map(|it| self.index(&it.column.name, OptionOrigin::New)));
        options
    }

    /// Whether it lists a value that no query has named since the table's last erasure.
    fn may_list_erased_value(&self, summary: &Summary) -> bool {
        let Some((_, erased_at)) = self.inputs.table.last_erasure else { return false };
        let later = || self.inputs.log.iter().filter(|entry| entry.at > erased_at);
        ValueLists::of_summary(summary)
            .values()
            .any(|value| !later().any(|it| ValueLists::of_scan(&it.scan).has(value)))
    }

    fn is_too_large_for_leaves(&self, summary: &Summary) -> bool {
        let most_rows = self.workload.eras.iter().map(|era| era.rows_per_ms * HOUR as f64).fold(1.0, f64::max);
        let is_too_large = |sizes: &GroupSizes| sizes.groups_among(most_rows) > MAX_ROLLED_UP_CELLS_AN_HOUR;
        self.inputs.table.spec.keep.tuned
            && !summary.is_copy()
            && self.statistics.groups(&summary.filter, summary.keys()).is_some_and(is_too_large)
    }

    fn levels(&self, summary: &Summary) -> Option<Levels> {
        Some(Levels::new(self.statistics.groups(&summary.filter, summary.keys())?, self.workload.eras))
    }

    /// Prices a summary or a second copy. `None` if it has not been measured, or cannot be.
    pub fn summary(&self, summary: &Arc<Summary>) -> Option<DesignOption> {
        let workload = self.workload;
        // Nothing can be said of the size of one whose filter passes no row of the sample.
        self.statistics.groups(&summary.filter, summary.keys()).filter(|groups| !groups.sizes.is_empty())?;
        let (bytes, effects) = match &summary.shape {
            SummaryShape::Groups { keys, .. } => {
                let levels = self.levels(summary)?;
                let leading = keys.first().and_then(|key| workload.position(&key.as_column()?.name));
                let effect = |demand: &Demand| {
                    let scan = &demand.entry.scan;
                    let is_served = matches!(scan.output, Output::Groups { .. }) && serves(summary, scan);
                    is_served.then(|| levels.effect(workload, demand, leading))
                };
                (levels.bytes(summary, workload.eras, self.statistics), self.effects(effect))
            }
            SummaryShape::Sample { .. } => return None,
            SummaryShape::Clustered { .. } => {
                let share = self.statistics.groups(&summary.filter, &[]).map(|sizes| sizes.selectivity());
                let (bytes, share) = self.bytes_of_clustered(summary).zip(share)?;
                (share * bytes, ClusterModel::new(self.inputs.table, workload).effects(summary, share))
            }
            SummaryShape::Copy { columns, sort_by } => {
                let layout = Layout { sort_by: sort_by.clone(), indexes: Vec::new() };
                let share = self.statistics.groups(&summary.filter, &[]).map(|sizes| sizes.selectivity());
                let (bytes_per_row, share) =
                    self.statistics.bytes_per_row(&summary.filter, columns, layout).zip(share)?;
                let key = sort_key::modelled(sort_by, workload);
                let effect =
                    |it: &Demand| serves(summary, &it.entry.scan).then(|| cost::copied(workload, it, &key, share));
                (self.rows() * share * bytes_per_row, self.effects(effect))
            }
        };
        Some(DesignOption { structure: Structure::Summary(summary.clone()), origin: OptionOrigin::New, bytes, effects })
    }

    /// A sample has larger dictionaries for its rows than a file. That would be too far out for a copy that takes most of the
    /// budget, so the copy's sample is compared with one of the raw rows, whose real size is known.
    fn bytes_of_clustered(&self, copy: &Summary) -> Option<f64> {
        let spec = &self.inputs.table.physical.spec;
        let columns: Vec<_> = spec.columns.iter().cloned().collect();
        let of_raw = self.statistics.bytes_per_row(&Filter::TRUE, &columns, spec.layout());
        let (of_copy, of_raw) = self.statistics.bytes_per_clustered_row(copy).zip(of_raw)?;
        let raw_bytes: f64 = density::raw_files(self.inputs.table).map(|file| file.file.bytes as f64).sum();
        let saved = ClusterModel::new(self.inputs.table, self.workload).bytes_saved_beyond_a_sample() * self.rows();
        let scaled = raw_bytes * of_copy / of_raw;
        Some((scaled - saved).max(scaled / 2.0))
    }

    fn index(&self, name: &str, origin: OptionOrigin) -> DesignOption {
        let columns = Vec::from_iter(self.inputs.table.spec.column(name).cloned());
        let size =
            |indexes| self.statistics.bytes_per_row(&Filter::TRUE, &columns, Layout { sort_by: Vec::new(), indexes });
        let measured = Option::zip(size(vec![name.to_owned()]), size(Vec::new()));
        let bytes = self.rows() * measured.map_or(INDEX_BYTES, |(with, without)| (with - without).max(0.0));
        let column = self.workload.position(name);
        let effects = self.effects(|demand| cost::indexed(self.workload, demand, column?));
        DesignOption { structure: Structure::Index(name.to_owned()), origin, bytes, effects }
    }
}
