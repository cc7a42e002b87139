//! Chooses a table's samples for the logged scans that estimates were made from: the weights, the columns that are
//! sampled by value, and the orders that each sample is kept in.
//!
//! Any change has samples built anew from all raw rows. So all that is due changes at once, and then nothing does for
//! a pause, which doubles each time that another change follows soon.

mod orders;
mod weights;

use crate::{
    Inputs,
    density::Era,
    log::LoggedScan,
    review::MAX_IDLE,
    statistics::Statistics,
    workload::{Demand, Workload, group_by},
};
use baton_types::{
    ChoiceId, ChoiceNote, Choices, Column, Interval, Millis,
    sample::{self, Ladder, Method, Sampling, WeightedColumn},
    scan::Scan,
};
use std::sync::Arc;

/// A column gets a weight or a sample of its values only if this share of the estimates needs that.
const MIN_DEMAND_SHARE: f64 = 0.02;
/// A sampled row takes up to so many times the bytes of a raw one, since it shares less with its neighbours. See
/// journal/measurements/estimates.md.
const SAMPLED_ROW_SIZE: f64 = 1.4;
/// After a change none is made for this many settling times. That doubles with each further change, until none has been
/// needed for four such pauses.
const PAUSE_SETTLING_TIMES: Millis = 2;
const MAX_PAUSE_DOUBLINGS: u8 = 9;

/// The entries of a log that read a sample, each without the condition that keeps to the sample, and the other entries.
pub(crate) struct SplitLog {
    pub sampled: Vec<LoggedScan>,
    /// The sampling method of each entry in `sampled`.
    pub methods: Vec<Method>,
    pub exact: Vec<LoggedScan>,
}

impl SplitLog {
    pub fn of(log: &[LoggedScan]) -> Self {
        let (mut sampled, mut methods, mut exact) = (Vec::new(), Vec::new(), Vec::new());
        for entry in log {
            let Some((sampling, filter)) = Sampling::of(&entry.scan.filter) else {
                exact.push(entry.clone());
                continue;
            };
            sampled.push(LoggedScan { scan: Arc::new(Scan { filter, ..Scan::clone(&entry.scan) }), ..entry.clone() });
            methods.push(sampling.method);
        }
        Self { sampled, methods, exact }
    }

    /// The column by whose values this one of the `sampled` entries was sampled, if any.
    fn sampled_values(&self, entry: &LoggedScan) -> Option<&Column> {
        match &self.methods[self.sampled.element_offset(entry)?] {
            Method::Values { column } => Some(column),
            Method::Rows { .. } => None,
        }
    }
}

/// What some of the estimates ask of one column.
struct Use<'a> {
    column: &'a Column,
    /// Their share of all estimates.
    share: f64,
    last: Millis,
    /// Whether they are enough, and have gone on for long enough, to build something for them.
    is_due: bool,
}

impl Use<'_> {
    fn percent(&self) -> String {
        format!("{:.0}% of the estimates", 100.0 * self.share)
    }
}

struct Round<'a> {
    inputs: &'a Inputs<'a>,
    workload: Workload<'a>,
    statistics: &'a Statistics,
    /// What tuning has chosen before, and then what it chooses now.
    chosen: Ladder,
    /// The reason for each choice that is new in `chosen`.
    reasons: Vec<(ChoiceId, String)>,
}

/// Brings the samples in `choices` up to date, with their notes. Measurements may turn out to be missing.
pub(crate) fn choose(inputs: &Inputs, log: &SplitLog, eras: &[Era], statistics: &Statistics, choices: &mut Choices) {
    let is_within = |(at, doublings): (Millis, u8), pauses: Millis| {
        (inputs.now - at).abs() < pauses * (PAUSE_SETTLING_TIMES << doublings) * inputs.policy.settling_time
    };
    let last_change = choices.notes.last_sample_change;
    if !inputs.is_advice && last_change.is_some_and(|last| is_within(last, 1)) {
        return;
    }
    let workload = Workload::new(&log.sampled, inputs.table.tenant(), eras, statistics, inputs.now);
    let mut round = Round { inputs, workload, statistics, chosen: choices.samples.clone(), reasons: Vec::new() };
    round.choose_weights();
    round.choose_distinct(log);
    round.choose_orders();
    if round.chosen == choices.samples {
        return;
    }

    let (notes, ids) = (&mut choices.notes, ChoiceId::of_samples(&round.chosen));
    let is_replaced = |id: &ChoiceId| round.reasons.iter().any(|(new, _)| new == id);
    notes.chosen.retain(|note| !note.id.is_sample() || ids.contains(&note.id) && !is_replaced(&note.id));
    let note = |(id, reason)| ChoiceNote { id, since: inputs.now, reason, measured_percent: 100 };
    notes.chosen.extend(round.reasons.into_iter().map(note));
    let doublings = last_change.filter(|last| is_within(*last, 4)).map_or(0, |(_, doublings)| doublings + 1);
    notes.last_sample_change = Some((inputs.now, doublings.min(MAX_PAUSE_DOUBLINGS)));
    choices.samples = round.chosen;
}

impl<'a> Round<'a> {
    fn declared(&self) -> &'a Ladder {
        &self.inputs.table.spec.samples
    }

    /// How the estimates use each of the columns that `columns_of` gives, the most used column first.
    fn uses<'s, 'c>(&'s self, columns_of: impl Fn(&'s Demand<'a>) -> Vec<&'c Column>) -> Vec<Use<'c>> {
        let demands = &self.workload.demands;
        let all: f64 = demands.iter().map(|demand| demand.weight).sum();
        let pairs = demands.iter().flat_map(|demand| columns_of(demand).into_iter().map(move |it| (it, demand)));
        let of_column = |pairs: Vec<(&'c Column, &Demand)>| {
            let entries = || pairs.iter().map(|(_, demand)| demand.entry);
            let share = pairs.iter().map(|(_, demand)| demand.weight).sum::<f64>() / all;
            let is_lasting = self.inputs.is_advice || self.inputs.policy.is_lasting(entries());
            let last = entries().map(|entry| entry.at).max().unwrap_or(0);
            let is_due = share >= MIN_DEMAND_SHARE && is_lasting && !self.has_lapsed(last);
            Use { column: pairs[0].0, share, last, is_due }
        };
        let mut uses: Vec<_> = group_by(pairs, |(column, _)| *column).into_iter().map(of_column).collect();
        uses.sort_by(|a, b| b.share.total_cmp(&a.share));
        uses
    }

    /// Whether the table has gone on being queried for days since `time`.
    fn has_lapsed(&self, time: Millis) -> bool {
        self.inputs.log.iter().any(|entry| entry.at > time + MAX_IDLE)
    }

    /// Whether the choice that was made for a column has not been needed for days.
    fn is_idle(&self, id: &ChoiceId, column: &str, uses: &[Use]) -> bool {
        let since = self.inputs.table.physical.choices.notes.note(id).map(|note| note.since);
        let last_use = uses.iter().find(|it| it.column.name == column).map(|it| it.last);
        self.has_lapsed(since.max(last_use).unwrap_or(0))
    }

    /// What the samples take in one order without indexes, at all levels, as a share of the raw bytes.
    fn bytes_share_of_an_order(&self) -> f64 {
        let ladder = self.declared().extended_by(&self.chosen);
        let growth = |it: &WeightedColumn| {
            let magnitudes = self.statistics.magnitudes(self.inputs.table.spec.column(&it.column)?)?;
            Some(weights::rows_kept(magnitudes, it.scale) - 1.0)
        };
        let of_rows = 1.0 + ladder.weights.iter().filter_map(growth).sum::<f64>();
        let of_levels: f64 = sample::levels().map(|level| 1.0 / sample::inverse_probability(level, 0)).sum();
        (of_rows + ladder.distinct.len() as f64) * of_levels * SAMPLED_ROW_SIZE
    }

    /// Whether the budget has room for the samples in as few orders as they can have.
    fn fits(&self) -> bool {
        self.bytes(&[]) * self.bytes_share_of_an_order() <= self.inputs.policy.sample_bytes_share
    }

    /// Chooses the columns whose large values make a row likelier to be sampled, for estimates of their sums.
    fn choose_weights(&mut self) {
        // The samples of rolled-up rows, and loaded ones, cannot be drawn again, and would be of no use with other weights.
        let table = self.inputs.table;
        if table.leaves(Interval::ALL).next().is_some() || table.sampled_times().next().is_some() {
            return;
        }
        let uses = self.uses(|demand| weights::summed_columns(&demand.entry.scan));
        let before = self.chosen.weights.clone();
        for asked in uses.iter().filter(|it| it.is_due) {
            let name = &asked.column.name;
            let is_declared = self.declared().weights.iter().any(|it| it.column == *name);
            let Some(magnitudes) = self.statistics.magnitudes(asked.column).filter(|_| !is_declared) else { continue };
            let current = before.iter().find(|it| it.column == *name).map(|it| it.scale);
            let Some(scale) = weights::better_scale(magnitudes, current) else { continue };

            let unchanged = self.chosen.weights.clone();
            // Another weight has the samples built anew anyway, so the idle ones go with it.
            let is_idle =
                |it: &WeightedColumn| self.is_idle(&ChoiceId::SampleWeight(it.column.clone()), &it.column, &uses);
            let staying = unchanged.iter().filter(|it| it.column != *name && !(before.contains(it) && is_idle(it)));
            self.chosen.weights = staying.cloned().chain([WeightedColumn { column: name.clone(), scale }]).collect();
            if self.declared().weights.len() + self.chosen.weights.len() > Ladder::MAX_ENTRIES || !self.fits() {
                self.chosen.weights = unchanged;
                continue;
            }
            let reason = format!("{} sum it. {}", asked.percent(), weights::describe(magnitudes, scale));
            self.reasons.push((ChoiceId::SampleWeight(name.clone()), reason));
        }
    }

    /// Chooses the columns that are sampled by value, for estimates of their distinct counts.
    fn choose_distinct(&mut self, log: &SplitLog) {
        let uses = self.uses(|demand| Vec::from_iter(log.sampled_values(demand.entry)));
        let mut staying = self.chosen.distinct.clone();
        staying.retain(|name| !self.is_idle(&ChoiceId::SampleValues(name.clone()), name, &uses));
        self.chosen.distinct = staying;
        while !self.fits() && !self.chosen.distinct.is_empty() {
            self.chosen.distinct.pop();
        }
        for asked in uses.iter().filter(|it| it.is_due) {
            let (name, all) = (&asked.column.name, self.declared().extended_by(&self.chosen).distinct);
            if all.contains(name) || all.len() == Ladder::MAX_ENTRIES {
                continue;
            }
            self.chosen.distinct.push(name.clone());
            if self.fits() {
                let reason = format!("{} count its distinct values", asked.percent());
                self.reasons.push((ChoiceId::SampleValues(name.clone()), reason));
            } else {
                self.chosen.distinct.pop();
            }
        }
    }
}
