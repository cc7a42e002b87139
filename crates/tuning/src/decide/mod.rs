//! One round of tuning for one table: whether to change anything, and what.
//!
//! A change needs a reason that noise cannot give. A large gain opens a period of learning, in which smaller ones are
//! taken too. After it, everything that is left saves far less than it takes to open another, so steady traffic
//! leads to no further change.

mod clustered;

use crate::{
    density::{self, Era},
    ladder::{self, SplitLog},
    log::LoggedScan,
    options::{DesignOption, OptionOrigin, Pricing, Structure},
    review::{self, Verdict},
    select::{Design, DesignBudget, Gain},
    sort_key,
    statistics::{MeasurementRequest, Statistics},
    workload::{Workload, group_by},
};
use baton_catalog::Table;
use baton_types::{
    ChoiceId, ChoiceNote, Choices, Format, Interval, Intervals, Layout, Millis, Rejection, Summary, TableSpec,
    TuningNotes,
    time::{DAY, MINUTE, SECOND},
};
use std::sync::Arc;

/// The shares of the penalty that a change must save: to open a period of learning, and within one.
const LARGE_GAIN: f64 = 0.12;
const LEARNING_GAIN: f64 = 0.015;
/// What each new option must save, once something changes anyway.
const OPTION_GAIN: f64 = 0.001;
/// Between periods of learning, only families with this share of the penalty are measured. The others could not open one.
const SETTLED_FAMILY_SHARE: f64 = 0.01;
/// What another sort key must save beyond that, since it has files rewritten. The first one need not.
const SORT_KEY_GAIN: f64 = 0.15;
/// In units of [`Policy::settling_time`]: how long learning lasts, and how long new traffic must have lasted to change a
/// table that has been tuned before.
const LEARNING_SETTLING_TIMES: Millis = 7;
const RETUNING_SETTLING_TIMES: Millis = 3;
/// After a choice has been replaced, none is for this many settling times. That doubles with each further replacement,
/// until none has been needed for four such pauses.
const REPLACEMENT_SETTLING_TIMES: Millis = 5;
const MAX_REPLACEMENT_DOUBLINGS: u8 = 8;
/// A family counts only once the log has so many of its scans.
const MIN_ENTRIES: usize = 5;
/// A choice that turned out not to be worthwhile is not tried again for this long.
const REJECTION_EXPIRY: Millis = DAY;
/// The catalog remembers at most this many such choices for a table.
const MAX_REJECTIONS: usize = 64;
/// What it costs to add an event to one summary, and to rewrite a row in another layout, in nanoseconds.
const MAINTENANCE_NANOS_PER_EVENT: f64 = 100.0;
const REWRITE_NANOS_PER_ROW: f64 = 1_500.0;
/// Old files get a new layout where that saves its cost within this time.
const REWRITE_PAYBACK: Millis = 7 * DAY;

/// The budgets and thresholds that the operator has set for tuning.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// What summaries, copies and indexes may take together, declared ones included, as a share of the raw bytes.
    pub bytes_share: f64,
    /// What samples may take together, as a share of the raw bytes.
    pub sample_bytes_share: f64,
    /// The share of the servers' cores that keeping summaries up with the stream may take.
    pub cpu_share: f64,
    /// How long scans must have been asked before anything is built for them. All other waits are multiples of it.
    /// Zero makes tuning eager: it then acts on single queries, and for any gain.
    pub settling_time: Millis,
    /// Smaller tables are quick to scan whole, and are left alone.
    pub min_rows: u64,
}

impl Policy {
    fn is_eager(&self) -> bool {
        self.settling_time == 0
    }

    fn threshold(&self, gain: f64) -> f64 {
        if self.is_eager() { 0.0 } else { gain }
    }

    /// Whether these scans are numerous enough, and span enough time, to build something for them.
    pub(crate) fn is_lasting<'a>(&self, entries: impl Iterator<Item = &'a LoggedScan>) -> bool {
        let times: Vec<_> = entries.map(|entry| entry.at).collect();
        let span = Option::zip(times.iter().max(), times.iter().min()).map_or(0, |(last, first)| last - first);
        self.is_eager() || times.len() >= MIN_ENTRIES && span >= self.settling_time
    }
}

/// All that a decision depends on, apart from the [`Statistics`].
pub struct Inputs<'a> {
    pub table: &'a Table,
    /// The table's entries in the query log.
    pub log: &'a [LoggedScan],
    pub now: Millis,
    pub policy: Policy,
    /// The cluster's format, which must be able to express the choices.
    pub format: Format,
    /// This table's share of the servers' cores, which are divided among the tables that have streams.
    pub cores: f64,
    /// Since when all of the current choices are known to have been built.
    pub built_at: Option<Millis>,
    /// Whether to decide on what the log has so far, without waiting to see whether the traffic lasts.
    pub is_advice: bool,
}

/// What the table's choices should be. They equal the current ones if nothing is to change.
/// It fails with the measurements that it needs; add them to `statistics` and call it again.
pub fn decide(inputs: &Inputs, statistics: &Statistics) -> Result<Choices, Vec<MeasurementRequest>> {
    let table = inputs.table;
    let eras = density::eras(table, inputs.now);
    if eras.is_empty() || table.stored_rows() < inputs.policy.min_rows && !inputs.is_advice {
        return Ok(Choices::clone(&table.physical.choices));
    }
    let log = SplitLog::of(inputs.log);
    let mut choices = decide_for_exact_scans(&Inputs { log: &log.exact, ..*inputs }, &eras, statistics)?;
    ladder::choose(inputs, &log, &eras, statistics, &mut choices);
    statistics.require_complete()?;
    Ok(choices)
}

/// Chooses everything but the samples.
fn decide_for_exact_scans(
    inputs: &Inputs,
    eras: &[Era],
    statistics: &Statistics,
) -> Result<Choices, Vec<MeasurementRequest>> {
    let table = inputs.table;
    let workload = Workload::new(inputs.log, table.tenant(), eras, statistics, inputs.now);
    statistics.require_complete()?;
    let pricing = Pricing { inputs, workload: &workload, statistics };
    let existing = pricing.existing();
    statistics.require_complete()?;

    let mut round = Round::new(inputs, &workload, &existing);
    round.drop_useless_choices();
    let current = round.design(round.current_key(), round.kept.iter().copied());
    let is_settled = !round.is_learning() && !round.is_first() && !inputs.is_advice;
    let min_share = if is_settled { inputs.policy.threshold(SETTLED_FAMILY_SHARE) } else { 0.0 };
    let mut candidates = pricing.candidates(&current.costs(), min_share);
    statistics.require_complete()?;
    candidates.retain(|option| round.may_add(option, &current));

    let proposal = round.propose(round.kept_clustered(), &candidates, statistics);
    statistics.require_complete()?;
    let mut clustered = Vec::new();
    if inputs.format >= Format::V0_5 {
        clustered = round.clustered_copies(&proposal, &candidates, &pricing);
        statistics.require_complete()?;
        clustered.retain(|(_, option)| round.may_add(option, &current));
    }
    let proposal = round.with_best_of(&clustered, proposal, &candidates);
    let gain = 1.0 - proposal.design.total_penalty() / current.total_penalty();
    let is_new =
        proposal.key != round.current_key() || proposal.design.options.iter().any(|it| it.origin == OptionOrigin::New);
    let needed = inputs.policy.threshold(if is_settled { LARGE_GAIN } else { LEARNING_GAIN });
    if is_new && gain > needed {
        return Ok(round.adopt(&proposal, &current));
    }
    // The measured sizes may have outgrown the budget. Then the options that save least for their bytes go.
    let within_budget = round.fill(round.kept_clustered(), round.current_key(), &[], true);
    Ok(round.choices(round.current_key(), &within_budget.options, table.physical.choices.rewrite.clone()))
}

struct Proposal<'a> {
    key: Vec<String>,
    design: Design<'a>,
}

/// The working state of one decision.
struct Round<'a> {
    inputs: &'a Inputs<'a>,
    workload: &'a Workload<'a>,
    /// What the table has, less what has been dropped in this round.
    kept: Vec<&'a DesignOption>,
    notes: TuningNotes,
    limits: DesignBudget,
}

impl<'a> Round<'a> {
    fn new(inputs: &'a Inputs, workload: &'a Workload, existing: &'a [DesignOption]) -> Self {
        let Inputs { table, policy, .. } = inputs;
        let indexes = existing.iter().filter(|option| matches!(option.structure, Structure::Index(_)));
        let files: f64 = density::raw_files(table).map(|file| file.file.bytes as f64).sum();
        // Indexes are inside the raw files. Their size is an estimate, which must not be able to undo the budget.
        let raw_bytes = (files - indexes.map(|option| option.bytes).sum::<f64>()).max(files / 2.0);
        let live = workload.eras.iter().filter(|era| !era.is_summarised);
        let events_per_s = live.map(|era| era.rows()).sum::<f64>() / (density::LIVE / SECOND) as f64;
        let affordable = policy.cpu_share * inputs.cores * 1e9 / (events_per_s.max(1.0) * MAINTENANCE_NANOS_PER_EVENT);
        let limits = DesignBudget {
            bytes: policy.bytes_share * raw_bytes,
            summaries: (affordable as usize).min(TableSpec::MAX_SUMMARIES),
            min_saving: policy.threshold(OPTION_GAIN),
        };
        Self { inputs, workload, kept: existing.iter().collect(), notes: table.physical.choices.notes.clone(), limits }
    }

    fn current_key(&self) -> &'a [String] {
        &self.inputs.table.physical.spec.sort_by
    }

    /// What every sort key must start with.
    fn fixed_key(&self) -> Vec<String> {
        self.inputs.table.physical.choices.fixed_layout(&self.inputs.table.spec).sort_by
    }

    fn design<'o>(&self, key: &[String], options: impl IntoIterator<Item = &'o DesignOption>) -> Design<'o>
    where
        'a: 'o,
    {
        Design::new(self.workload, &sort_key::modelled(key, self.workload), options)
    }

    /// Whether less than so many settling times have passed since `time`. A clock that was set back does not prolong that.
    fn is_within(&self, time: Millis, settling_times: Millis) -> bool {
        (self.inputs.now - time).abs() < settling_times * self.inputs.policy.settling_time
    }

    fn is_first(&self) -> bool {
        self.notes.learning_since.is_none()
    }

    fn is_learning(&self) -> bool {
        self.notes.learning_since.is_some_and(|since| self.is_within(since, LEARNING_SETTLING_TIMES))
    }

    fn may_replace(&self) -> bool {
        self.notes
            .last_replacement
            .is_none_or(|(at, doublings)| !self.is_within(at, REPLACEMENT_SETTLING_TIMES << doublings))
    }

    /// Drops the choices that are unused or not worthwhile. They are judged one at a time, since two that serve the
    /// same scans each look useless beside the other.
    fn drop_useless_choices(&mut self) {
        for option in self.kept.clone().into_iter().filter(|option| option.origin != OptionOrigin::Declared) {
            let id = option.structure.id();
            let Some(note) = self.notes.note(&id) else { continue };
            let others: Vec<_> = self.kept.iter().copied().filter(|it| it.structure != option.structure).collect();
            let without = self.design(self.current_key(), others.iter().copied());
            match review::review(option, note, &without, self.workload, self.inputs) {
                Verdict::Keep => continue,
                Verdict::Unused => {}
                Verdict::NotWorthwhile(_) if option.origin == OptionOrigin::RolledUp => continue,
                Verdict::NotWorthwhile(reason) => {
                    let (definition, at) = (option.structure.describe(), self.inputs.now);
                    self.notes.rejected.push(Rejection { id, definition, at, reason });
                }
            }
            self.kept = others;
        }
        let rejected = &mut self.notes.rejected;
        rejected.retain(|it| (self.inputs.now - it.at).abs() < REJECTION_EXPIRY);
        rejected.drain(..rejected.len().saturating_sub(MAX_REJECTIONS));
    }

    /// Whether the scans that a change would serve have lasted long enough, and are still being asked.
    fn is_lasting(&self, gains: impl Iterator<Item = Gain>) -> bool {
        let entries: Vec<_> = gains.map(|gain| self.workload.demands[gain.demand].entry).collect();
        let settling_times = if self.is_first() || self.is_learning() { 1 } else { RETUNING_SETTLING_TIMES };
        let policy = Policy { settling_time: settling_times * self.inputs.policy.settling_time, ..self.inputs.policy };
        let newest = self.inputs.log.iter().map(|entry| entry.at).max().unwrap_or(0);
        let times = || entries.iter().map(|entry| entry.at);
        let is_current =
            Option::zip(times().min(), times().max()).is_some_and(|(first, last)| newest - last <= last - first);
        self.inputs.is_advice || policy.is_lasting(entries.iter().copied()) && (is_current || policy.is_eager())
    }

    /// Whether a candidate is new, has not been rejected lately, and serves traffic that has lasted.
    fn may_add(&self, option: &DesignOption, current: &Design) -> bool {
        let id = option.structure.id();
        let is_known = self.notes.note(&id).is_some() || self.kept.iter().any(|it| it.structure == option.structure);
        // Under another sort key it may serve scans that it gains nothing for now.
        let served = option.effects.iter().map(|&(demand, _)| Gain { demand, before: 0.0, after: 0.0 });
        let is_lasting = match current.gains(option).next() {
            Some(_) => self.is_lasting(current.gains(option)),
            None => self.is_lasting(served),
        };
        !is_known && is_lasting && self.notes.rejected.iter().all(|it| it.id != id)
    }

    /// The best design with this sort key that fits the budget. Earlier choices may be displaced only if `may_replace`.
    /// `first` is a clustered copy, which is taken before all that is not fixed.
    fn fill<'o>(
        &self,
        first: Option<&'o DesignOption>,
        key: &[String],
        candidates: &'o [DesignOption],
        may_replace: bool,
    ) -> Design<'o>
    where
        'a: 'o,
    {
        let is_fixed = |option: &&DesignOption| {
            matches!(option.origin, OptionOrigin::Declared | OptionOrigin::RolledUp) || !may_replace
        };
        let (fixed, mut open): (Vec<&DesignOption>, Vec<_>) = self.kept.iter().copied().partition(is_fixed);
        // The first column of the sort key needs no index.
        let is_redundant =
            |option: &&DesignOption| matches!(&option.structure, Structure::Index(name) if key.first() == Some(name));
        open.extend(candidates.iter().filter(|option| !is_redundant(option)));
        let mut design = self.design(key, fixed);
        // A clustered copy takes most of the budget. Small options that save more for their bytes would leave it no room.
        open.retain(|option| !option.structure.is_clustered());
        let is_missing = |first: &&DesignOption| design.options.iter().all(|it| it.structure != first.structure);
        if let Some(first) = first.filter(is_missing).filter(|first| design.has_room_for(first, &self.limits)) {
            design.add(first);
        }
        design.fill(open, &self.limits);
        design.without_redundant(&sort_key::modelled(key, self.workload), &self.limits)
    }

    /// The best design, with the current sort key unless another is clearly better. Summaries change which key is best
    /// and the key which summaries are, so keys are sought both with the summaries and without.
    fn propose<'o>(
        &self,
        clustered: Option<&'o DesignOption>,
        candidates: &'o [DesignOption],
        statistics: &Statistics,
    ) -> Proposal<'o>
    where
        'a: 'o,
    {
        let Self { workload, .. } = self;
        let (spec, fixed) = (&self.inputs.table.spec, self.fixed_key());
        let proposal =
            |key: Vec<String>| Proposal { design: self.fill(clustered, &key, candidates, self.may_replace()), key };
        let unchanged = proposal(self.current_key().to_vec());
        let has_key = !self.current_key().is_empty();
        if has_key && !self.may_replace() {
            return unchanged;
        }
        let bare = self.design(&[], self.kept.iter().copied().chain(clustered));
        let first = proposal(sort_key::best_for(&bare, &fixed, workload));
        let others = [&unchanged.design, &first.design].map(|design| sort_key::best_for(design, &fixed, workload));
        let penalty =
            |proposal: &Proposal| proposal.design.total_penalty() * sort_key::handicap(&proposal.key, workload);
        let rivals = others.into_iter().map(proposal).chain([first]);
        let best = rivals.min_by(|a, b| penalty(a).total_cmp(&penalty(b))).expect("there are three");

        let needed = self.inputs.policy.threshold(if has_key { SORT_KEY_GAIN } else { LEARNING_GAIN });
        let costs = unchanged.design.costs().into_iter().zip(best.design.costs()).enumerate();
        let gains = costs.map(|(demand, (before, after))| Gain { demand, before, after });
        if penalty(&best) >= (1.0 - needed) * penalty(&unchanged)
            || !self.is_lasting(gains.filter(|it| it.after < it.before))
        {
            return unchanged;
        }
        // Fewer bytes are quicker to read and to group, and cheaper to keep, so a key's penalty is weighed by its size.
        let variants = sort_key::variants(&best.key, fixed.len(), &best.design, workload);
        let scored = |proposal: Proposal<'o>| {
            let bytes = sort_key::bytes_per_row(&proposal.key, spec, workload, statistics);
            (penalty(&proposal) * bytes.unwrap_or(f64::INFINITY), proposal)
        };
        let finalists = [best].into_iter().chain(variants.into_iter().map(proposal)).map(scored);
        finalists.min_by(|a, b| a.0.total_cmp(&b.0)).expect("the best is among them").1
    }

    /// Turns a proposal into the table's new choices, with a note that explains each change.
    fn adopt(&mut self, Proposal { key, design }: &Proposal, current: &Design) -> Choices {
        let (now, old_key) = (self.inputs.now, self.current_key());
        let is_dropped = |old: &&DesignOption| design.options.iter().all(|it| it.structure != old.structure);
        if self.kept.iter().any(is_dropped) || key != old_key && !old_key.is_empty() {
            let recent =
                |(at, doublings): &(Millis, u8)| self.is_within(*at, 4 * (REPLACEMENT_SETTLING_TIMES << doublings));
            let doublings = self.notes.last_replacement.filter(recent).map_or(0, |(_, doublings)| doublings + 1);
            self.notes.last_replacement = Some((now, doublings.min(MAX_REPLACEMENT_DOUBLINGS)));
        }
        let was_learning = self.is_learning();
        if !was_learning {
            self.notes.learning_since = Some(now);
        }

        let (new, staying): (Vec<&DesignOption>, Vec<_>) =
            design.options.iter().partition(|it| it.origin == OptionOrigin::New);
        let merged = merge_equal_groupings(&new);
        let all: Vec<&DesignOption> = staying.iter().copied().chain(&merged).collect();
        for option in &merged {
            let others = self.design(key, all.iter().copied().filter(|it| it.structure != option.structure));
            let reason = self.reason(others.gains(option));
            let measured_percent = review::measured_percent(option, current, self.workload);
            self.notes.chosen.push(ChoiceNote { id: option.structure.id(), since: now, reason, measured_percent });
        }

        // What the sort key and the new indexes gain, beside the summaries that there will be.
        let is_summary = |option: &&DesignOption| matches!(option.structure, Structure::Summary(_));
        let old_layout = self.design(old_key, staying.iter().copied().chain(merged.iter().filter(is_summary)));
        let costs = old_layout.costs().into_iter().zip(design.costs()).enumerate();
        let gains: Vec<_> = costs.map(|(demand, (before, after))| Gain { demand, before, after }).collect();
        if key != old_key {
            let reason = self.reason(gains.iter().copied().filter(|gain| gain.after < gain.before));
            self.notes.chosen.retain(|note| note.id != ChoiceId::SortKey);
            self.notes.chosen.push(ChoiceNote { id: ChoiceId::SortKey, since: now, reason, measured_percent: 100 });
        }
        let is_laid_out_anew = key != old_key || !merged.iter().all(|option| is_summary(&option));
        let earlier = &self.inputs.table.physical.choices.rewrite;
        let rewrite = match (is_laid_out_anew, was_learning) {
            (false, _) => earlier.clone(),
            // The rewriting for the last change may not have ended.
            (true, true) => earlier.union(&self.worth_rewriting(&gains)),
            (true, false) => self.worth_rewriting(&gains),
        };
        self.choices(key, &all, rewrite)
    }

    /// The sentence that `sys.tuning` and `EXPLAIN` show for a choice with these gains.
    fn reason(&self, gains: impl Iterator<Item = Gain>) -> String {
        let weight = |demand: usize| self.workload.demands[demand].weight;
        let (mut share, mut before, mut after) = (0.0, 0.0, 0.0);
        for gain in gains {
            share += weight(gain.demand);
            before += weight(gain.demand) * gain.before;
            after += weight(gain.demand) * gain.after;
        }
        let milliseconds = |nanos: f64| nanos / share.max(f64::MIN_POSITIVE) / 1e6;
        format!(
            "{:.1}% of the scans that read rows should take {:.2} ms of CPU time with it, and {:.2} ms without",
            100.0 * share / (0..self.workload.demands.len()).map(weight).sum::<f64>(),
            milliseconds(after),
            milliseconds(before),
        )
    }

    /// The time from the newest rows back to the oldest whose rewriting would be worthwhile, if the traffic goes on as
    /// it was logged.
    fn worth_rewriting(&self, gains: &[Gain]) -> Intervals {
        let Workload { demands, eras, .. } = self.workload;
        let logged = self.inputs.log.iter().map(|entry| entry.age(self.inputs.now)).max().unwrap_or(0).max(MINUTE);
        let mut savings = Vec::new();
        for gain in gains {
            let demand = &demands[gain.demand];
            let rows: f64 = eras.iter().map(|era: &Era| demand.rows_in(era)).sum();
            let repeats =
                if demand.was_read { demand.entry.count * REWRITE_PAYBACK as f64 / logged as f64 } else { 0.0 };
            let from = demand.intervals.iter().map(|interval| interval.from).min().unwrap_or(Interval::ALL.to);
            savings.push((from, repeats * (gain.before - gain.after) / rows));
        }
        savings.sort_by_key(|(from, _)| *from);
        let mut saved_per_row = 0.0;
        let is_worthwhile = |(_, more): &&(Millis, f64)| {
            saved_per_row += more;
            saved_per_row >= self.inputs.policy.threshold(REWRITE_NANOS_PER_ROW)
        };
        savings
            .iter()
            .find(is_worthwhile)
            .map_or_else(Intervals::default, |(from, _)| Interval::new(*from, Interval::ALL.to).into())
    }

    /// The choices for a design. It keeps the order of the current choices, so that the result equals them if nothing
    /// has changed.
    fn choices(&self, key: &[String], options: &[&DesignOption], rewrite: Intervals) -> Choices {
        let physical = &self.inputs.table.physical;
        let mut choices = Choices { rewrite, ..Choices::clone(&physical.choices) };
        let is_in_design = |structure: Structure| options.iter().any(|option| option.structure == structure);
        choices.summaries.retain(|summary| is_in_design(Structure::Summary(summary.clone())));
        choices.layout.indexes.retain(|column| is_in_design(Structure::Index(column.clone())));
        for option in options.iter().filter(|option| option.origin == OptionOrigin::New) {
            match &option.structure {
                Structure::Index(column) => choices.layout.indexes.push(column.clone()),
                Structure::Summary(summary) => choices.summaries.push(summary.clone()),
            }
        }
        if key != self.current_key() {
            choices.layout = Layout { sort_by: key[self.fixed_key().len()..].to_vec(), ..choices.layout };
        }
        choices.notes = self.notes.clone();
        let is_chosen = |id: &ChoiceId| *id == ChoiceId::SortKey || options.iter().any(|it| it.structure.id() == *id);
        choices.notes.chosen.retain(|note| note.id.is_sample() || is_chosen(&note.id));
        choices
    }
}

/// New summaries with the same filter and keys become one, which shares their rows.
fn merge_equal_groupings(options: &[&DesignOption]) -> Vec<DesignOption> {
    let twins = group_by(options.iter().enumerate(), |(position, option)| match &option.structure {
        Structure::Summary(summary) if !summary.is_copy() => Ok((&summary.filter, summary.keys())),
        _ => Err(*position),
    });
    let merge = |twins: Vec<(usize, &&DesignOption)>| {
        let mut structure = twins[0].1.structure.clone();
        for (_, twin) in &twins[1..] {
            if let (Structure::Summary(merged), Structure::Summary(more)) = (&mut structure, &twin.structure) {
                let aggregates = merged.aggregates().iter().chain(more.aggregates()).cloned();
                *merged = Arc::new(Summary::groups(merged.filter.clone(), merged.keys().to_vec(), aggregates));
            }
        }
        let mut effects: Vec<_> = twins.iter().flat_map(|(_, twin)| twin.effects.iter().copied()).collect();
        effects.sort_by_key(|(demand, _)| *demand);
        effects.dedup_by_key(|(demand, _)| *demand);
        DesignOption {
            structure,
            origin: OptionOrigin::New,
            bytes: twins.iter().map(|(_, twin)| twin.bytes).sum(),
            effects,
        }
    };
    twins.into_iter().map(merge).collect()
}
