//! The cost model: estimates what a scan will cost, from its inputs' bounds and a small sample of their rows. Estimates
//! steer admission, scheduling and the choice of strategy, so a wrong one never makes an answer wrong.

use super::{Limits, class::WorkKind, read_ahead::seems_in_memory};
use crate::{
    Input, LookupTable, Stats,
    error::Result,
    fold::BoundScan,
    select::{STEP_ROWS, Selector, batch::Batch, cost::StepBudget},
};
use baton_segment::{BLOCK, Column, Generation, Section, ZONE};
use baton_types::{
    OFFSET, TIME, functions,
    scan::{Expr, Filter, Function, Grouping, Output, Scan, SetForm},
    work_budget,
};
use std::time::Duration;

/// The cost of opening one input. Like all the `PER_` constants, it is in nanoseconds of one core, roughly as the
/// example `shapes` measures them.
const PER_INPUT: f64 = 2_000.0;
/// To find one value of an `IN` in an input's dictionary, or to bind one condition.
const PER_CONDITION: f64 = 100.0;
const PER_BLOCK: f64 = 350.0;
const PER_VALUE: f64 = 1.5;
/// For sketches and sets, and for each value that is returned as it is.
const PER_SLOW_VALUE: f64 = 8.0;
/// For a call of a function, between one that is looked up and one that is computed for each row.
const PER_CALL: f64 = 5.0;
const PER_PATTERN: f64 = 100.0;
/// To find a group in one segment, and to merge it with the same group of other lanes.
const PER_GROUP: f64 = 50.0;
/// To clear one bit of a distinct count's bitmaps, and to merge it likewise.
const PER_BIT: f64 = 0.1;
const PER_BUCKET: f64 = 4.0;
/// Numbers with a larger range than this are unlikely to fill bitmaps.
const MAX_BITMAP_RANGE: u64 = 1 << 30;
/// Where the keys could make more groups than there are rows, this many rows are assumed to share a group.
const ROWS_PER_GROUP: f64 = 8.0;
/// What a run costs however few its groups are, to write and to merge.
const RUN_OVERHEAD: Duration = Duration::from_micros(500);
/// The bounds on the work that justifies one more lane. Between them, it grows with what a further lane costs.
const LANE_WORK: [Duration; 2] = [Duration::from_micros(300), Duration::from_millis(150)];
/// The most that the lower of those bounds grows to.
const LANE_WORK_OF_MANY_NODES: Duration = Duration::from_millis(10);

/// Sections up to this size are checked so quickly, when first read, that any thread may do it.
const SMALL_SECTION_ROWS: usize = 1 << 16;
/// An estimate looks at no more than this many inputs, and in each at so many zones' bounds and so many blocks' rows.
const SAMPLED_INPUTS: usize = 8;
/// It looks at fewer inputs if opening them would take more nanoseconds than this, since its thread has other requests to answer.
const MOST_SAMPLING: f64 = 500_000.0;
/// What binding and trying out the filter on one input may take, in the steps of [`work_budget`].
const STEPS_PER_SAMPLE: u64 = 2 << 20;
const SAMPLED_ZONES: usize = 64;
const SAMPLED_BLOCKS: usize = 4;
/// The share of rows that is taken to be selected where nothing can be sampled.
const BLIND_SHARE: f64 = 0.05;

/// Prices one scan's work.
#[derive(Clone, Copy)]
pub(super) struct CostModel<'a> {
    scan: &'a Scan,
    per_input: f64,
    per_block: f64,
    per_row: f64,
    /// Set if a function must run where it can be stopped, which is in a lane.
    may_overrun: bool,
    /// The scan is given up at about this many groups, so no lane makes more.
    group_limit: f64,
}

/// What the cost model expects of a scan.
#[derive(Clone, Copy, Default)]
pub(super) struct Estimate {
    pub cost: Duration,
    /// The work that each further lane adds, since it finds the same groups again.
    per_lane: Duration,
    pub selected: usize,
    /// The groups and distinct values that one input alone is likely to have, if the filter does not pick by them.
    pub likely_groups: u64,
    /// Whether it counts distinct numbers that may lie close enough together for bitmaps.
    pub may_have_bitmaps: bool,
}

impl Estimate {
    /// For the same scan when it is partitioned. Its lanes then share no work, but each of their groups is written out.
    pub fn partitioned(self) -> Self {
        let runs = nanos(self.selected as f64 / ROWS_PER_GROUP * PER_GROUP);
        Self { cost: self.cost.saturating_sub(self.per_lane) + runs, per_lane: RUN_OVERHEAD, ..self }
    }

    /// How many lanes to run in parallel: as many as add no more than half to the work. Each of the scan's `nodes` would wake as
    /// many threads, so the work that justifies one grows with their number.
    pub fn lanes(&self, nodes: u32) -> usize {
        let [least, most] = LANE_WORK;
        let least = (least * nodes.max(1)).min(LANE_WORK_OF_MANY_NODES);
        1 + self.cost.div_duration_f64((least + 2 * self.per_lane).min(most)) as usize
    }
}

/// How many conditions a filter has, counting each value of an `IN` as one.
fn conditions(filter: &Filter) -> usize {
    match filter {
        Filter::All(parts) | Filter::Any(parts) => parts.iter().map(conditions).sum(),
        Filter::Not(inner) => conditions(inner),
        Filter::In(_, values) => values.len(),
        _ => 1,
    }
}

fn nanos(nanos: f64) -> Duration {
    Duration::from_nanos(nanos as u64)
}

impl<'a> CostModel<'a> {
    pub fn new(scan: &'a Scan) -> Self {
        let price = |function: &Function| match function {
            Function::Rows => 0.2 * PER_VALUE,
            Function::CountDistinct(_, SetForm::Bitmaps) => 3.0 * PER_VALUE,
            Function::CountDistinct(..) | Function::ApproxQuantile(..) => 2.0 * PER_SLOW_VALUE,
            Function::Moments(..) => 2.0 * PER_VALUE,
            Function::Comoments(..) | Function::Earliest(_) | Function::Latest(_) => PER_SLOW_VALUE,
            Function::Funnel(..) => 2.0 * PER_SLOW_VALUE,
            Function::Sketch(_, how) if how.of_sketches => 20.0 * PER_SLOW_VALUE,
            Function::Sketch(..) => 4.0 * PER_SLOW_VALUE,
            Function::FirstRow(..) => PER_SLOW_VALUE,
            _ => PER_VALUE,
        };
        let per_row = match &scan.output {
            Output::Groups { keys, aggregates } => {
                keys.len() as f64 * PER_VALUE + aggregates.iter().map(|it| price(&it.function)).sum::<f64>()
            }
            Output::Rows(values) => values.len() as f64 * PER_SLOW_VALUE,
        };
        let filters = match &scan.output {
            Output::Groups { aggregates, .. } => aggregates.iter().map(|it| conditions(&it.filter)).sum(),
            Output::Rows(_) => 0,
        };
        let per_input = PER_INPUT + (conditions(&scan.filter) + filters) as f64 * PER_CONDITION;
        let (mut per_row, mut may_overrun) = (per_row, false);
        scan.walk(&mut |part| {
            if let Expr::Call(call) = part {
                let overruns = functions::kernel(call).is_ok_and(|kernel| kernel.may_overrun());
                per_row += if overruns { PER_PATTERN } else { PER_CALL };
                may_overrun |= overruns;
            }
        });
        // A function in the filter is computed for rows that are not selected too.
        let mut per_block = PER_BLOCK;
        let is_function = |part: &Expr| matches!(part, Expr::Call(_) | Expr::Fingerprint(_));
        scan.filter.walk(&mut |part| per_block += f64::from(is_function(part)) * PER_CALL * BLOCK as f64);
        Self { scan, per_input, per_block, per_row, may_overrun, group_limit: f64::INFINITY }
    }

    pub fn within(self, limits: Limits) -> Self {
        let Grouping::Whole { most_groups } = limits.grouping else { return self };
        Self { group_limit: most_groups as f64, ..self }
    }

    fn price(&self, inputs: usize, blocks: f64, selected: f64) -> f64 {
        inputs as f64 * self.per_input + blocks * self.per_block + selected * self.per_row
    }

    pub fn kind(&self, limits: Limits) -> WorkKind {
        WorkKind { may_overrun: self.may_overrun, ..limits.into() }
    }

    /// The modelled cost of the work that `stats` counts.
    pub fn spent(&self, inputs: usize, stats: &Stats) -> Duration {
        nanos(self.price(inputs, stats.blocks as f64, stats.selected as f64))
    }

    /// Whether the input can be read in one step, and without first checking many bytes.
    pub fn is_ready(&self, input: &Input) -> bool {
        let scan = input.rewritten.as_deref().unwrap_or(self.scan);
        self.can_select(input) && are_open(input, |visit| scan.for_each_input(&mut |it| visit(it)))
    }

    /// Whether the input's rows can be selected here, without first checking many bytes or running a function that may
    /// overrun.
    fn can_select(&self, input: &Input) -> bool {
        let scan = input.rewritten.as_deref().unwrap_or(self.scan);
        let filters = input.hidden.iter().map(|hidden| &*hidden.filter).chain([scan.filter.prunable()]);
        !self.may_overrun
            && are_open(input, |visit| filters.for_each(|filter| filter.for_each_input(&mut |it| visit(it))))
    }

    /// Whether reading the input costs at most `budget`, even if every row that pruning leaves is selected, and whether
    /// selecting those rows fits in one `step`.
    pub fn fits(&self, bound_scan: &BoundScan, budget: Duration, step: StepBudget) -> bool {
        if !bound_scan.needs_rows() {
            return true;
        }
        let selector = &bound_scan.selector;
        let rows = selector.indexed_share().unwrap_or(1.0) * BLOCK as f64;
        let most = (budget.as_nanos() as f64 / self.price(0, rows.min(1.0), rows)) as usize;
        let tested = selector.cost.rows_within(step);
        let most = if tested >= selector.section.rows() { most } else { most.min((tested as f64 / rows) as usize) };
        let blocks = selector.section.blocks();
        blocks <= most || selector.candidates(0..blocks).nth(most).is_none()
    }

    /// The estimate for the inputs from `first` on, of which only those before `ready` may be looked at.
    pub fn estimate_rest(&self, inputs: &[Input], first: usize, ready: usize) -> Result<Estimate> {
        if ready == inputs.len() {
            return self.estimate(&inputs[first..]);
        }
        let blocks =
            |inputs: &[Input]| inputs.iter().map(|it| it.section().map_or(0, Section::blocks)).sum::<usize>() as f64;
        let (known, times) =
            (self.estimate(&inputs[..ready])?, blocks(&inputs[first..]) / blocks(&inputs[..ready]).max(1.0));
        let cost = known.cost.saturating_sub(known.per_lane).mul_f64(times) + known.per_lane;
        Ok(Estimate { cost, selected: (known.selected as f64 * times) as usize, ..known })
    }

    /// Looks closely at a few inputs, and takes the others to be like them.
    pub fn estimate(&self, inputs: &[Input]) -> Result<Estimate> {
        let blocks_of = |input: &Input| input.section().map_or(0, Section::blocks) as f64;
        let samples = (MOST_SAMPLING / self.per_input).floor().clamp(1.0, SAMPLED_INPUTS as f64);
        // Each sample stands for an equal share of all the blocks, so large inputs are the likely ones.
        let share = inputs.iter().map(blocks_of).sum::<f64>() / samples;
        let (mut blocks, mut selected, mut groups, mut passed) = (0.0, 0.0, 1.0f64, share / 2.0);
        let (mut likely_groups, mut may_have_bitmaps) = (0.0f64, false);
        for input in inputs {
            let weight = (((passed + blocks_of(input)) / share).floor() - (passed / share).floor()) * share;
            passed += blocks_of(input);
            if weight == 0.0 {
                continue;
            }
            let look = || -> Result<_> {
                // Under a row filter only those blocks have been fetched that the user's own conditions leave too.
                let may_read =
                    self.scan.filter.as_restricted().is_none() || seems_in_memory(self.scan, input, Generation::now());
                Ok(sample(
                    &mut Selector::new(input, input.scan(self.scan)?.filter.prunable(), StepBudget::of(0))?,
                    may_read,
                ))
            };
            // Without the tables that lanes share, a fingerprint would have each sampled row's strings spelled.
            let is_cheap = |it: &&Filter| !matches!(it, Filter::In(Expr::Fingerprint(_), _));
            let may_look = self.can_select(input) && self.scan.filter.conjuncts().iter().all(is_cheap);
            let sampled = may_look.then(|| work_budget::within(STEPS_PER_SAMPLE, look).ok()).flatten();
            let (left, rows) = sampled.transpose()?.unwrap_or((1.0, BLIND_SHARE * BLOCK as f64));
            blocks += weight * left;
            selected += weight * left * rows;
            // The sizes of dictionaries count hidden rows, and must not decide how a user's groups are made.
            if self.scan.filter.as_restricted().is_some() {
                continue;
            }
            groups = groups.max(self.most_groups(input.section()?));
            may_have_bitmaps |= self.may_have_bitmaps(input.section()?);
            let selected_share = left * rows / BLOCK as f64;
            likely_groups = likely_groups.max(self.most_strings(input.section()?) as f64 * selected_share);
        }
        let made = self.scan.sieve.as_ref().map_or(1.0, |it| it.open.len() as f64 / f64::from(it.bits).exp2());
        let buckets = self.scan.sieve.as_ref().map_or(0.0, |it| f64::from(it.bits).exp2());
        let per_lane = groups.min(selected / ROWS_PER_GROUP) * made * PER_GROUP + buckets * PER_BUCKET;
        Ok(Estimate {
            cost: nanos(self.price(inputs.len(), blocks, selected) + per_lane),
            per_lane: nanos(per_lane),
            selected: selected as usize,
            likely_groups: (likely_groups * made) as u64,
            may_have_bitmaps,
        })
    }

    /// The keys, and the values that are paired with them to be counted distinctly.
    fn grouped_by(&self) -> impl Iterator<Item = &'a Expr> {
        let (keys, aggregates) = match &self.scan.output {
            Output::Groups { keys, aggregates } => (&keys[..], &aggregates[..]),
            Output::Rows(_) => Default::default(),
        };
        let sets = aggregates.iter().filter(|it| matches!(it.function, Function::CountDistinct(_, SetForm::Pairs)));
        keys.iter().chain(sets.flat_map(|it| it.function.arguments()))
    }

    /// A rough bound on the number of groups, from the ranges of the key columns that are already open.
    /// A group with bitmaps counts for as many as cost the same.
    fn most_groups(&self, section: &Section) -> f64 {
        let values = |key: &Expr| match (key, open_column(key, section)) {
            (_, Some(column)) => column.map_or(1.0, |it| it.max().abs_diff(it.min()) as f64 + 1.0),
            (Expr::Lookup(it), _) if let Some(table) = LookupTable::find(it.table) => {
                table.representatives().len() as f64
            }
            (Expr::Literal(..), _) => 1.0,
            _ => 100.0,
        };
        let Output::Groups { aggregates, .. } = &self.scan.output else { return 1.0 };
        let sets = aggregates.iter().filter(|it| matches!(it.function, Function::CountDistinct(_, SetForm::Bitmaps)));
        let bits: f64 = sets.flat_map(|it| it.function.arguments()).map(values).sum();
        self.grouped_by().map(values).product::<f64>().min(self.group_limit) * (1.0 + bits * PER_BIT / PER_GROUP)
    }

    fn may_have_bitmaps(&self, section: &Section) -> bool {
        let Output::Groups { aggregates, .. } = &self.scan.output else { return false };
        let is_wide = |column: &Column| column.max().abs_diff(column.min()) > MAX_BITMAP_RANGE;
        aggregates.iter().any(|it| match &it.function {
            Function::CountDistinct(value, SetForm::Bitmaps) => {
                !open_column(value, section).flatten().is_some_and(is_wide)
            }
            _ => false,
        })
    }

    /// The size of the largest dictionary among the open columns that the scan groups by.
    fn most_strings(&self, section: &Section) -> usize {
        let columns = self.grouped_by().filter_map(|key| open_column(key, section)?);
        columns.map(|column| column.dictionary().len()).max().unwrap_or(0)
    }
}

/// Returns `None` unless `value` is a column that has been checked already, and so is free to look at. Returns
/// `Some(None)` for a column that is absent or all null.
fn open_column<'s>(value: &Expr, section: &'s Section) -> Option<Option<&'s Column>> {
    let Expr::Column(column) = value else { return None };
    section.is_open(&column.name).then(|| section.column(&column.name).ok().flatten())
}

/// Whether the input is small, or else its time and offset columns and the columns that `list` visits have all been
/// checked already.
fn are_open(input: &Input, list: impl FnOnce(&mut dyn FnMut(&Expr))) -> bool {
    let Some(section) = input.section().ok().filter(|it| it.rows() > SMALL_SECTION_ROWS) else { return true };
    let mut open = section.is_open(TIME) && (input.offsets.is_none() || section.is_open(OFFSET));
    list(&mut |it| open &= !matches!(it, Expr::Column(column) if !section.is_open(&column.name)));
    open
}

/// Estimates the share of the blocks that pruning leaves, and how many rows are selected in each such block. Unless
/// it `may_read` some blocks, it takes all their rows to be.
fn sample(selector: &mut Selector, may_read: bool) -> (f64, f64) {
    let blocks = selector.section.blocks();
    // Of a large section, only some zones are looked at.
    let zones = (0..blocks).step_by(ZONE * blocks.div_ceil(ZONE * SAMPLED_ZONES)).map(|it| it..blocks.min(it + ZONE));
    let left: Vec<_> = zones.clone().flat_map(|zone| selector.candidates(zone)).collect();
    let share = left.len() as f64 / zones.map(|zone| zone.len()).sum::<usize>() as f64;
    if let Some(listed) = selector.indexed_share().map(|share| share * BLOCK as f64) {
        return (share * listed.min(1.0), listed.max(1.0));
    }
    if !may_read {
        return (share, BLOCK as f64);
    }
    if selector.step() < STEP_ROWS / 8 {
        // The filter is too costly to be tried out here, where the scan cannot be stopped.
        return (share, BLIND_SHARE * BLOCK as f64);
    }
    let sampled = left.iter().step_by(left.len().div_ceil(SAMPLED_BLOCKS).max(1));
    let (samples, mut selected, mut batch) = (sampled.len().max(1), 0, Batch::default());
    for &block in sampled {
        // An error will be met again, by the lane that reads this block.
        let rows = block * BLOCK..selector.section.rows().min((block + 1) * BLOCK);
        selected += selector.select(rows, &mut batch).map_or(0, |_| batch.selected());
    }
    (share, selected as f64 / samples as f64)
}
