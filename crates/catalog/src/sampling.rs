//! Chooses the sample that an estimate reads, from the scan and one version of the table alone. See docs/concepts/samples.md.

use crate::{KeptSummary, PlannedSegment, ScanPlan, Table, TailPiece, choose};
use baton_types::{
    Content, Interval, Intervals, Layout, Millis, Summary, SummaryShape,
    sample::{self, FIRST_LEVEL, LAST_LEVEL, LEVEL_STEP, Ladder, Method, Need, Sampling},
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
    time::{DAY, HOUR, MINUTE},
};
use parking_lot::Mutex;
use std::sync::Arc;

/// The first so many pieces of a plan do not count towards its budget, so that a small budget goes to rows.
const FREE_PIECES: usize = 256;
/// Rows that have no stored sample yet are read at any level. However many they are, this share of the budget is left for the others.
const LEAST_SHARE_FOR_STORED_SAMPLES: f64 = 0.5;
/// Aggregating a row costs about as much as testing so many, so a sample's matching rows are kept to the budget divided by
/// this. It costs precision only where hundreds of thousands of rows match. See journal/analysts-on-a-cluster.md.
const MATCHING_ROW_COST: f64 = 16.0;
/// So many matching rows cost less than the requests for them, whatever the budget.
const FREE_MATCHING_ROWS: f64 = 100_000.0;
/// A pilot reads at most this share of the budget.
const PILOT_SHARE_OF_BUDGET: f64 = 1.0 / 8.0;
/// Added to what a pilot counts, so that a value which it missed by chance is not taken to have no rows.
const PILOT_PADDING_ROWS: f64 = 2.0;
/// A file that is one range of the sort key has up to this many times its share of a value's rows.
const SHARD_CONCENTRATION: f64 = 16.0;
/// The time that summaries answer ends on a multiple of one of these: the first that leaves few enough raw rows before it.
const SUMMARISED_ENDS: [Millis; 5] = [1, MINUTE, 10 * MINUTE, HOUR, DAY];

impl Table {
    /// Samples at this level are not kept for rows before this time. The densest level goes when raw rows leave the
    /// servers. The next has an eighth of its rows, and stays eight times as long. All others stay.
    pub fn sample_kept_from(&self, level: u8) -> Millis {
        const SECOND_LEVEL: u8 = FIRST_LEVEL + LEVEL_STEP;
        let (local_from, local) = (self.expiry.local_from, self.spec.keep.local.map_or(0, |span| span.0));
        match level {
            FIRST_LEVEL => local_from,
            SECOND_LEVEL => local_from.saturating_sub(local.saturating_mul((1 << LEVEL_STEP) - 1)),
            _ => Interval::ALL.from,
        }
    }
}

/// The choice of a sample for one exact scan. See [`baton_types::Snapshot::sampling`].
///
/// One value of a column can have ten thousand times the rows of another, and the catalog does not know which. So the
/// caller may first have to run a pilot, which counts the rows of the filter, and of the values by which files can be searched.
pub struct Sampler<'a> {
    table: &'a Table,
    scan: &'a Scan,
    intervals: &'a Intervals,
    row_budget: f64,
    /// Whether a summary answers a scan.
    answers: &'a (dyn Fn(&Summary, &Scan) -> bool + Sync),
    /// The share of the rows that have the values which the scan picks of a column. Without an entry, it is all of them.
    shares: Vec<(&'a str, f64)>,
    /// The share of the rows that are known to pass the whole filter.
    matching_share: f64,
    /// The plans that have been made to their ends. They do not depend on the shares, so each is judged several times.
    plans: Arc<Mutex<Vec<PlanOf<'a>>>>,
}

type PlanOf<'a> = (Scan, Arc<ScanPlan<'a>>);

/// What the catalog alone can tell.
pub enum FirstChoice {
    /// See [`Sampler::choose`].
    Final(Option<Sampling>),
    /// The one row of counts of this small scan belongs in [`Sampler::learn_from_pilot`].
    NeedsPilot(Scan),
}

/// How a plan compares with a budget.
#[derive(Clone, Copy)]
enum Verdict {
    /// The rows that the sample keeps are within the budget. To find them, `rows_read` are read.
    Fits {
        rows_read: f64,
    },
    TooLarge,
    /// The plan needs rows that have been rolled up, or were never loaded.
    Gone,
}

impl Verdict {
    fn fits(self) -> bool {
        self.rows_read().is_some()
    }

    fn rows_read(self) -> Option<f64> {
        if let Self::Fits { rows_read } = self { Some(rows_read) } else { None }
    }
}

impl<'a> Sampler<'a> {
    pub fn new(
        table: &'a Table,
        scan: &'a Scan,
        intervals: &'a Intervals,
        row_budget: u64,
        answers: &'a (dyn Fn(&Summary, &Scan) -> bool + Sync),
    ) -> Self {
        let matching_share = f64::from(scan.filter.is_true());
        let (shares, plans) = Default::default();
        Self { table, scan, intervals, row_budget: row_budget as f64, answers, shares, matching_share, plans }
    }

    /// Chooses without a pilot, if the choice is the same whether the scan's conditions hold for all rows or for none.
    pub fn first_choice(&self, need: &Need) -> FirstChoice {
        if self.judge(self.scan, None, self.row_budget).fits() {
            return FirstChoice::Final(None);
        }
        let [of_none, of_all] = [0.0, 1.0].map(|share| self.with_shares(std::iter::repeat(share)).choose(need));
        match (of_none != of_all).then(|| self.pilot()).flatten() {
            Some(pilot) => FirstChoice::NeedsPilot(pilot),
            None => FirstChoice::Final(of_all),
        }
    }

    fn pilot(&self) -> Option<Scan> {
        let count = |filter: &Filter| Aggregate { function: Function::Rows, filter: filter.clone() };
        let conditions = self.prunable_conditions().into_iter().map(|(_, condition)| condition);
        let filters = [&Filter::TRUE].into_iter().chain(conditions).chain(self.countable_filter()).map(count).collect();
        let counts =
            Scan { output: Output::Groups { keys: Vec::new(), aggregates: filters }, ..Scan::count(Filter::TRUE) };
        let budget = self.row_budget * PILOT_SHARE_OF_BUDGET;
        // No more is needed than that a value which the pilot misses is cheap, even through an index.
        let is_dense_enough = |level: &u8| {
            sample::inverse_probability(*level, 0) * PILOT_PADDING_ROWS * choose::INDEXED_ROW_COST <= budget
        };
        let densest = sample::levels().rfind(is_dense_enough).unwrap_or(FIRST_LEVEL);
        Some(sampled(&counts, &self.densest_within(&counts, &[Method::UNWEIGHTED], densest, budget)?))
    }

    /// The scan's filter, if a pilot can count its rows by itself and without failing.
    fn countable_filter(&self) -> Option<&'a Filter> {
        let mut has_lookup = false;
        self.scan.filter.walk(&mut |part| has_lookup |= matches!(part, Expr::Lookup(_)));
        Some(&self.scan.filter).filter(|filter| !(has_lookup || filter.can_fail() || filter.is_true()))
    }

    /// This sampler with a share of the rows for each prunable condition, and then one for the countable filter.
    fn with_shares(&self, mut shares: impl Iterator<Item = f64>) -> Self {
        let of_columns = self.prunable_conditions().into_iter().map(|(column, _)| column).zip(&mut shares).collect();
        let matching_share = self.countable_filter().and(shares.next()).unwrap_or(self.matching_share);
        Self { shares: of_columns, matching_share, plans: self.plans.clone(), ..*self }
    }

    /// Takes in the result of the pilot: the count of all rows, and then the others.
    pub fn learn_from_pilot(&mut self, counts: &[i64]) {
        let Some((&all, picked)) = counts.split_first() else { return };
        let share = |count: &i64| ((*count as f64 + PILOT_PADDING_ROWS) / all as f64).min(1.0);
        *self = self.with_shares(picked.iter().map(share));
    }

    /// The sample to read, or `None` if the exact scan fits the budget or no sample can serve.
    pub fn choose(&self, need: &Need) -> Option<Sampling> {
        if self.judge(self.scan, None, self.row_budget).fits() {
            return None;
        }
        self.densest_within(self.scan, &self.methods(need), FIRST_LEVEL, self.row_budget)
    }

    /// The time that summaries answer exactly: from the first whole bucket to where they have caught up. See
    /// [`baton_types::Snapshot::summarised`].
    pub fn summarised(&self) -> Intervals {
        let answers = |summary: &Summary| (self.answers)(summary, self.scan);
        let is_grouped = |summary: &Summary| matches!(summary.shape, SummaryShape::Groups { .. });
        if !self.table.physical.summaries.iter().any(|kept| is_grouped(&kept.definition) && answers(&kept.definition)) {
            return Intervals::default();
        }
        let plan = self.table.plan(self.scan, self.intervals, answers);
        let time = |PlannedSegment { segment, piece }: &PlannedSegment| {
            let wanted = piece.intervals.hull();
            Interval::new(wanted.from, wanted.to.min(segment.file.spans.hull().to))
        };
        let from_summaries = plan.segments.iter().filter(|planned| self.definition(planned).is_some_and(is_grouped));
        let reached = from_summaries.map(time).collect::<Intervals>().hull();
        // The last summary may be ahead of other partitions' rows, so earlier ends are tried too.
        let ends = SUMMARISED_ENDS.into_iter().map(|step| (reached.to - step / 2).div_euclid(step) * step);
        let spans = ends.filter(|end| *end > reached.from).map(|end| Interval::new(reached.from, end));
        let mut candidates = spans.map(|span| self.intervals.intersect(&span.into()));
        let fits = |intervals: &Intervals| {
            Sampler::new(self.table, self.scan, intervals, self.row_budget as u64, self.answers)
                .judge(self.scan, None, self.row_budget)
                .fits()
        };
        candidates.find(fits).unwrap_or_default()
    }

    /// The methods that can serve, the best first. While new weights are being built, it is faster to do without any,
    /// since every sample of rows holds the unweighted one.
    fn methods(&self, need: &Need) -> Vec<Method> {
        let mut methods = match need {
            Need::Rows => {
                let current = self.table.physical.ladder.methods(&self.table.spec).into_iter().take(1);
                current.chain([Method::UNWEIGHTED]).collect()
            }
            Need::Values(column) if Ladder::can_sample_values_of(column.kind) => {
                vec![Method::Values { column: column.clone() }]
            }
            Need::Values(_) => Vec::new(),
        };
        methods.dedup();
        methods
    }

    /// The densest level from `first` on that is within the budget, or else the sparsest, by the first of the methods for which it is.
    fn densest_within(&self, scan: &Scan, methods: &[Method], first: u8, row_budget: f64) -> Option<Sampling> {
        let at = |level| methods.iter().map(move |method| Sampling { method: method.clone(), level });
        let judge = |sampling: &Sampling| self.judge(&sampled(scan, sampling), Some(sampling.level), row_budget);
        let is_affordable = |rows: f64| {
            let mut unavoidable = at(LAST_LEVEL).filter_map(|it| judge(&it).rows_read());
            rows <= row_budget || unavoidable.all(|it| rows <= it + LEAST_SHARE_FOR_STORED_SAMPLES * row_budget)
        };
        let levels = sample::levels().filter(|level| *level >= first);
        let densest = levels.flat_map(at).find(|it| judge(it).rows_read().is_some_and(is_affordable));
        densest.or_else(|| at(LAST_LEVEL).find(|it| !matches!(judge(it), Verdict::Gone)))
    }

    /// Compares the plan of a scan with the budget. Planning stops once the budget is spent, so the time that this
    /// takes follows the budget and not the window.
    fn judge(&self, scan: &Scan, level: Option<u8>, row_budget: f64) -> Verdict {
        if !self.table.time_lacking_rows(&scan.filter, self.intervals).is_empty() {
            return Verdict::Gone;
        }
        let (mut rows, mut rows_read, mut pieces) = (0.0, 0.0, 0);
        // An exact answer within the budget is promised, however many rows match.
        let most_matching = level.map_or(f64::INFINITY, |_| (row_budget / MATCHING_ROW_COST).max(FREE_MATCHING_ROWS));
        let mut matching = 0.0;
        let is_affordable = |planned: &PlannedSegment| {
            let (kept, read) = (self.share_kept(planned, level), self.rows_read(planned));
            matching += kept * rows_in_time(planned) * self.matching_share;
            rows_read += read;
            pieces += 1;
            // A sparser level makes fewer pieces only once samples have been built, so those without them count for less.
            let opening = choose::PIECE_ROWS * (kept * sample::inverse_probability(LEVEL_STEP, 0)).min(1.0);
            rows += kept * read + if pieces > FREE_PIECES { opening } else { 0.0 };
            rows <= row_budget && matching <= most_matching
        };
        let Some(plan) = self.plan_while(scan, is_affordable) else { return Verdict::TooLarge };
        let in_tails: f64 = plan.tails.iter().map(|piece| self.rows_in_tail(piece)).sum();
        let read_in_tails = in_tails * self.share_sought(&self.table.physical.current_layout().1);
        let one_in = sample::inverse_probability(level.unwrap_or(0), 0);
        matching += in_tails / one_in * self.matching_share;
        if !plan.gone.is_empty() {
            Verdict::Gone
        } else if rows + read_in_tails / one_in <= row_budget && matching <= most_matching {
            Verdict::Fits { rows_read: rows_read + read_in_tails * self.share_of_tails_read(scan) }
        } else {
            Verdict::TooLarge
        }
    }

    /// The scan's plan, unless one of its pieces is not `accepted`.
    fn plan_while(&self, scan: &Scan, mut accepted: impl FnMut(&PlannedSegment) -> bool) -> Option<Arc<ScanPlan<'a>>> {
        let mut plans = self.plans.lock();
        if let Some((_, plan)) = plans.iter().find(|(planned, _)| planned == scan) {
            return plan.segments.iter().all(&mut accepted).then(|| plan.clone());
        }
        let answers = |summary: &Summary| (self.answers)(summary, scan);
        let plan = Arc::new(self.table.plan_while(scan, self.intervals, answers, scan.is_subtractable(), accepted)?);
        plans.push((scan.clone(), plan.clone()));
        Some(plan)
    }

    /// Less than all if the digest can answer for the tails.
    fn share_of_tails_read(&self, scan: &Scan) -> f64 {
        let digest = self.table.live_tail(self.intervals).and_then(|rows| self.table.digest_piece(&rows, &scan.filter));
        digest.map_or(1.0, |_| 1.0 / sample::inverse_probability(FIRST_LEVEL + LEVEL_STEP, 0))
    }

    /// The share of a piece's rows that pass the filter of a sample at `level`. Rows that this level has aged out for all
    /// count, since they may be in deep storage alone.
    fn share_kept(&self, planned: &PlannedSegment, level: Option<u8>) -> f64 {
        let Some(level) = level else { return 1.0 };
        let stored_level = self.definition(planned).and_then(Summary::sample_level);
        if stored_level.is_none() && planned.segment.file.spans.hull().to <= self.table.sample_kept_from(level) {
            return 1.0;
        }
        let loaded_one_in = f64::from(self.table.sampled_one_in(planned.segment));
        let stored_one_in = sample::inverse_probability(stored_level.unwrap_or(0), 0).max(loaded_one_in);
        stored_one_in / sample::inverse_probability(level, 0)
    }

    fn definition(&self, planned: &PlannedSegment) -> Option<&'a Summary> {
        self.table.definition_of(planned.summary()?.summary)
    }

    /// About how many rows of a piece are left after pruning by time, by its order and by its indexes.
    fn rows_read(&self, planned: &PlannedSegment) -> f64 {
        let PlannedSegment { segment, piece } = planned;
        let time_share = choose::time_share(&segment.file.spans, &piece.intervals);
        let Some((section, definition)) = planned.summary().zip(self.definition(planned)) else {
            let Content::Rows { rows, layout, .. } = &segment.file.content else { return 0.0 };
            let share = self.table.physical.layout(layout.id).map_or(1.0, |layout| self.share_sought(layout));
            let concentration = if segment.is_shard() { SHARD_CONCENTRATION } else { 1.0 };
            return *rows as f64 * time_share * (share * concentration).min(1.0);
        };
        let share = match &definition.shape {
            SummaryShape::Sample { layout, .. } => self.share_sought(layout),
            SummaryShape::Copy { .. } => self.share_of(definition.sort_column()),
            SummaryShape::Clustered { .. } => {
                let share = choose::restricted_share(definition, &self.scan.filter);
                return choose::clustered_rows_read(section.rows, share.unwrap_or(0.0));
            }
            SummaryShape::Groups { .. } => {
                let picked = definition.values_picked_by(&self.scan.filter);
                return choose::sorted_rows_read(section.rows, section.rows_per_value, picked, time_share);
            }
        };
        section.rows as f64 * time_share * share
    }

    fn rows_in_tail(&self, piece: &TailPiece) -> f64 {
        let entries = self.table.tails[piece.partition.0 as usize].entries_in(&piece.offsets);
        let files = entries.iter().flat_map(|entry| &entry.files);
        files.map(|file| file.rows() as f64 * choose::time_share(&file.spans, &piece.intervals)).sum()
    }

    /// The cost of finding the picked values in this layout, as a share of the cost of reading all rows.
    fn share_sought(&self, layout: &Layout) -> f64 {
        let by_index = layout.indexes.iter().map(|name| self.share_of(Some(name)) * choose::INDEXED_ROW_COST);
        by_index.fold(self.share_of(layout.sort_by.first().map(String::as_str)), f64::min)
    }

    fn share_of(&self, column: Option<&str>) -> f64 {
        self.shares.iter().find(|(name, _)| Some(*name) == column).map_or(1.0, |(_, share)| *share)
    }

    /// The scan's conditions that list values of a column by which some of the table's files can be searched.
    fn prunable_conditions(&self) -> Vec<(&'a str, &'a Filter)> {
        let physical = &self.table.physical;
        let is_sorted_by = |name: &str, kept: &KeptSummary| kept.definition.sort_column() == Some(name);
        let is_seekable = |name: &str| {
            let mut layouts = physical.ladder.orders.iter().chain([&physical.current_layout().1]);
            layouts.any(|layout| layout.seekable_columns().any(|it| it == name))
                || physical.summaries.iter().any(|kept| kept.definition.is_copy() && is_sorted_by(name, kept))
        };
        let prunable = |condition: &'a Filter| match condition {
            Filter::In(Expr::Column(column), _) if is_seekable(&column.name) => Some((column.name.as_str(), condition)),
            _ => None,
        };
        self.scan.filter.conjuncts().into_iter().filter_map(prunable).collect()
    }
}

/// About how many rows a piece has, before any filter.
fn rows_in_time(planned @ PlannedSegment { segment, piece }: &PlannedSegment) -> f64 {
    let rows = planned.summary().map_or(segment.rows(), |section| section.rows);
    rows as f64 * choose::time_share(&segment.file.spans, &piece.intervals)
}

fn sampled(scan: &Scan, sampling: &Sampling) -> Scan {
    Scan { filter: Filter::All(vec![sampling.filter(), scan.filter.clone()]), ..scan.clone() }
}
