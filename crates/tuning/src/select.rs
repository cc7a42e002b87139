//! Picks, for one sort key, the options that save most for their bytes.

use crate::{
    cost::{self, Effect, SortKey, penalty},
    options::{DesignOption, OptionOrigin, Structure},
    workload::Workload,
};

/// Whatever its bytes, a summary takes CPU time to keep up. That is priced as this share of the budget.
const MAINTENANCE_PRICE: f64 = 0.01;
/// A new option displaces one that exists only if it saves this many times as much for its bytes.
const INCUMBENT_ADVANTAGE: f64 = 2.0;
/// A new option must save [`DesignBudget::min_saving`] once, and once more for each such share of the budget that it takes.
const SMALL_SHARE: f64 = 0.02;
/// New options fill no more than this share of the budget, since their sizes are only estimates.
const PLANNED_SHARE: f64 = 0.95;

/// The sources that one demand can read.
#[derive(Clone)]
struct Sources {
    /// The cost of reading the sorted raw rows, and that of the cheapest source of rows.
    sorted: f64,
    rows: f64,
    summaries: Vec<Effect>,
}

impl Effect {
    fn cost(self, of_the_rest: f64) -> f64 {
        self.nanos + self.share_left * of_the_rest
    }
}

impl Sources {
    fn cost_given(&self, rows: f64) -> f64 {
        self.summaries.iter().map(|summary| summary.cost(rows)).fold(rows, f64::min)
    }

    fn cost(&self) -> f64 {
        self.cost_given(self.rows)
    }
}

/// A sort key and some options, with what each demand then costs.
#[derive(Clone)]
pub(crate) struct Design<'a> {
    workload: &'a Workload<'a>,
    sources: Vec<Sources>,
    pub options: Vec<&'a DesignOption>,
}

impl<'a> Design<'a> {
    pub fn new(workload: &'a Workload, key: &SortKey, options: impl IntoIterator<Item = &'a DesignOption>) -> Self {
        let costs = workload.demands.iter().map(|demand| cost::sorted(workload, demand, key));
        let sources = costs.map(|sorted| Sources { sorted, rows: sorted, summaries: Vec::new() }).collect();
        let mut design = Self { workload, sources, options: Vec::new() };
        options.into_iter().for_each(|option| design.add(option));
        design
    }

    pub fn add(&mut self, option: &'a DesignOption) {
        for &(demand, effect) in &option.effects {
            let sources = &mut self.sources[demand];
            if option.structure.gives_rows() {
                sources.rows = sources.rows.min(effect.cost(sources.sorted));
            } else {
                sources.summaries.push(effect);
            }
        }
        self.options.push(option);
    }

    /// The cost of each demand, in nanoseconds.
    pub fn costs(&self) -> Vec<f64> {
        self.sources.iter().map(Sources::cost).collect()
    }

    /// What tuning minimises.
    pub fn total_penalty(&self) -> f64 {
        self.workload.demands.iter().zip(&self.sources).map(|(demand, it)| demand.weight * penalty(it.cost())).sum()
    }

    /// The total penalty if the raw rows were sorted by another key, and there were no indexes and no copies.
    pub fn penalty_if_sorted_by(&self, key: &SortKey) -> f64 {
        let demands = self.workload.demands.iter().zip(&self.sources);
        demands
            .map(|(demand, it)| demand.weight * penalty(it.cost_given(cost::sorted(self.workload, demand, key))))
            .sum()
    }

    pub fn bytes(&self) -> f64 {
        self.options.iter().map(|option| option.bytes).sum()
    }

    /// The demands that `option` would make cheaper.
    pub fn gains<'s>(&'s self, option: &'s DesignOption) -> impl Iterator<Item = Gain> + 's {
        let gives_rows = option.structure.gives_rows();
        option.effects.iter().filter_map(move |&(demand, effect)| {
            let sources = &self.sources[demand];
            let after =
                if gives_rows { sources.cost_given(effect.cost(sources.sorted)) } else { effect.cost(sources.rows) };
            let before = sources.cost();
            (after < before).then_some(Gain { demand, before, after })
        })
    }

    pub fn saving(&self, option: &DesignOption) -> f64 {
        self.gains(option).map(|gain| self.saving_of(gain)).sum()
    }

    pub fn saving_of(&self, Gain { demand, before, after }: Gain) -> f64 {
        self.workload.demands[demand].weight * (penalty(before) - penalty(after))
    }

    pub fn has_room_for(&self, option: &DesignOption, limits: &DesignBudget) -> bool {
        let is_summary = |option: &DesignOption| matches!(option.structure, Structure::Summary(_));
        let summaries = self.options.iter().filter(|option| is_summary(option)).count();
        let share = if option.origin == OptionOrigin::New { PLANNED_SHARE } else { 1.0 };
        self.bytes() + option.bytes <= share * limits.bytes && !(is_summary(option) && summaries >= limits.summaries)
    }

    /// Adds the best option for its price until none is left that fits. What was chosen before stays if there is room
    /// for it, however little it saves at the moment.
    pub fn fill(&mut self, mut open: Vec<&'a DesignOption>, limits: &DesignBudget) {
        loop {
            let left = self.total_penalty();
            open.retain(|option| self.has_room_for(option, limits));
            let worth = |(position, option): (usize, &&DesignOption)| {
                let (saving, price) = (self.saving(option), option.bytes / limits.bytes.max(1.0) + MAINTENANCE_PRICE);
                match option.origin {
                    OptionOrigin::New => {
                        limits.is_worthwhile(option, saving, left).then_some((position, saving / price))
                    }
                    _ => Some((position, INCUMBENT_ADVANTAGE * saving / price)),
                }
            };
            let best = open.iter().enumerate().filter_map(worth).max_by(|a, b| a.1.total_cmp(&b.1));
            let Some((position, _)) = best else { return };
            self.add(open.remove(position));
        }
    }

    /// Takes out the new options that later ones have made needless, such as a summary of the busiest keys beside
    /// one of all keys.
    pub fn without_redundant(mut self, key: &SortKey, limits: &DesignBudget) -> Self {
        for option in self.options.clone().into_iter().filter(|option| option.origin == OptionOrigin::New) {
            let others = self.options.iter().copied().filter(|other| other.structure != option.structure);
            let leaner = Self::new(self.workload, key, others);
            if !limits.is_worthwhile(option, leaner.saving(option), self.total_penalty()) {
                self = leaner;
            }
        }
        self
    }
}

/// What one demand costs without an option and with it, in nanoseconds.
#[derive(Clone, Copy)]
pub(crate) struct Gain {
    pub demand: usize,
    pub before: f64,
    pub after: f64,
}

/// What a design may spend: bytes of storage, and a number of summaries to maintain.
pub(crate) struct DesignBudget {
    pub bytes: f64,
    pub summaries: usize,
    /// A new option must save this share of the penalty that is left.
    pub min_saving: f64,
}

impl DesignBudget {
    fn is_worthwhile(&self, option: &DesignOption, saving: f64, penalty_left: f64) -> bool {
        saving > self.min_saving * penalty_left * (1.0 + option.bytes / self.bytes.max(1.0) / SMALL_SHARE)
    }
}
