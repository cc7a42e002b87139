//! The samples that tables keep and queries ask for, and which rows the documentation says that they hold.

use super::{events::Row, queries::column};
use crate::world::Dice;
use baton_catalog::{FirstChoice, Sampler, Table};
use baton_types::{
    Column, Interval, Layout, TableSpec,
    sample::{Ladder, Method, Need, Sampling, Weight, WeightedColumn, level_of_long},
    scan::Scan,
};

/// Values are below 2^40, so these scales give half of the rows a weight, or nearly all of them a large one.
const SCALES: [f64; 2] = [(1u64 << 39) as f64, (1u64 << 35) as f64];

/// The densest level that outlives raw rows.
pub const KEPT_LEVEL: u8 = 6;

/// How a query comes by its sample.
#[derive(Clone, Debug, PartialEq)]
pub enum Sample {
    Given(Sampling),
    /// The broker chooses it, or none.
    Chosen {
        need: Need,
        row_budget: u64,
    },
}

impl Sample {
    /// Whether all closed days can answer with it, whatever ladder they closed with.
    pub fn outlives_raw_rows(&self) -> bool {
        match self {
            Self::Given(Sampling { method, level }) => *method == Method::UNWEIGHTED && *level >= KEPT_LEVEL,
            Self::Chosen { need, .. } => *need == Need::Rows,
        }
    }
}

/// What a broker must choose for this scan of all of `window`, unless that takes a pilot.
pub fn choice_for(table: &Table, scan: &Scan, window: Interval, sample: &Sample, summaries: bool) -> Option<Sampling> {
    let Sample::Chosen { need, row_budget } = sample else { return None };
    let answers = |summary: &_, scan: &_| summaries && baton_scan::summary::answers(summary, scan);
    let intervals = window.intersect(table.retained()).into();
    match Sampler::new(table, scan, &intervals, *row_budget, &answers).first_choice(need) {
        FirstChoice::Final(sampling) => sampling,
        FirstChoice::NeedsPilot(_) => None,
    }
}

fn value_column() -> Column {
    column("value").as_column().expect("it is one").clone()
}

pub fn any_ladder(dice: &Dice) -> Ladder {
    let weight = || WeightedColumn { column: "value".into(), scale: dice.one_of(SCALES) };
    let order = |name: &str| Layout { sort_by: vec![name.into()], indexes: Vec::new() };
    Ladder {
        weights: dice.chance(0.7).then(weight).into_iter().collect(),
        orders: ["key", "origin"].into_iter().filter(|_| dice.chance(0.4)).map(order).collect(),
        distinct: dice.chance(0.3).then(|| "value".into()).into_iter().collect(),
    }
}

/// Mostly one that the table keeps.
pub fn any_sample(dice: &Dice, table: &TableSpec, kept: &Ladder) -> Sample {
    if dice.chance(0.3) {
        let need = if dice.chance(0.2) { Need::Values(value_column()) } else { Need::Rows };
        return Sample::Chosen { need, row_budget: dice.spread(10, 500) };
    }
    let methods = if dice.chance(0.8) { kept.methods(table) } else { any_ladder(dice).methods(table) };
    Sample::Given(Sampling { method: dice.pick(&methods).clone(), level: dice.one_of([3, 6, 6, 6, 9]) })
}

/// Follows docs/concepts/samples.md, in whole numbers.
pub fn keeps(Sampling { method, level }: &Sampling, row: &Row) -> bool {
    let level = i64::from(*level);
    let cell = |column: &Column| match column.name.as_str() {
        "value" => Some(row.value),
        "extra" => row.extra,
        "origin" => Some(row.origin),
        other => panic!("no query sums or counts {other}"),
    };
    let weights = match method {
        Method::Rows { weights } => weights,
        Method::Values { column } => return cell(column).is_some_and(|value| level_of_long(value) >= level),
    };
    let weight = |it: &Weight| {
        let value = cell(&it.column).filter(|value| *value > 0)?;
        Some(i64::from((value as u64).next_power_of_two().ilog2()) - i64::from(it.scale_log2))
    };
    let weight = weights.iter().filter_map(weight).fold(0, i64::max);
    level - weight < 3 || row.draw >= level - weight
}
