//! Aggregates ("folds") the selected rows of one input after another into a partial, on one thread.
//!
//! An [`Aggregator`] owns the partial. [`Aggregator::open`] binds the scan to an input, and [`Aggregator::fold`] then
//! adds that input's rows a step at a time. For each batch of rows, `key` finds the groups and `feed` updates the
//! aggregates. A scan that returns plain rows goes through `rows` instead.

mod bounds;
mod computed_key;
mod feed;
mod feeds;
pub(crate) mod group_limit;
mod key;
mod lengths;
mod lookup_key;
mod own_rows;
mod packed;
mod partition;
mod rows;
mod sift;
mod split;
mod stage;
mod sums;
pub(crate) mod tables;
mod text_sources;
pub(crate) mod vocabulary;

use crate::{
    Input, Partial, ScanError,
    error::Result,
    partial::{Body, Groups, dictionary::Dictionary, top, totals::Targets},
    select::{
        Columns, STEP_ROWS, SelectionStats, Selector,
        batch::Batch,
        bound_expr::BoundExpr,
        columns_read::ColumnsRead,
        cost::{RowCost, StepBudget},
        find_column, full_column,
    },
    sieve::Ranking,
    summary,
    vector::Cell,
};
use baton_segment::{BLOCK, Column, Kind, Section};
use baton_types::{
    ColumnType, TIME,
    scan::{Expr, Filter, Order, Output, Scan},
};
use bounds::Bounds;
use feed::Grouped;
use feeds::{Feeds, FeedsScratch};
use group_limit::GroupLimit;
use key::{Key, KeyScratch};
use own_rows::OwnRows;
use packed::PackedTable;
use partition::Partitioner;
use rows::RowScratch;
use serde::{Deserialize, Serialize};
use sift::{Sifted, Sifter};
use std::{
    ops::{AddAssign, Range},
    sync::Arc,
    time::Duration,
};
use tables::CodeHashes;
use vocabulary::{Numbering, Vocabulary};

/// Counts the work that a scan did, after pruning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// The raw rows that were examined.
    pub raw: u64,
    /// The rows of summaries that were examined.
    pub summarised: u64,
    /// How many of the examined rows an index led to.
    pub indexed: u64,
    /// How many of the examined rows passed the filter.
    pub selected: u64,
    pub blocks: u64,
    /// The CPU time of all threads together. Only a pool with threads measures it.
    pub cpu: std::time::Duration,
}

impl AddAssign for Stats {
    fn add_assign(&mut self, other: Self) {
        self.raw += other.raw;
        self.summarised += other.summarised;
        self.indexed += other.indexed;
        self.selected += other.selected;
        self.blocks += other.blocks;
        self.cpu += other.cpu;
    }
}

/// A scan that is bound to one input. It caches which group ids the input's dictionary codes map to, so it must stay
/// with the aggregator that first uses it.
pub(crate) struct BoundScan<'a> {
    pub selector: Selector<'a>,
    /// The scan in terms of this input's columns.
    scan: &'a Scan,
    /// The outputs are bound only once a row is selected, so that their columns are not even opened before that.
    outputs: Option<Outputs<'a>>,
    /// The most that a selected row can cost, once the outputs are bound.
    output_cost: RowCost,
    /// How many rows the next step may select from: a power of two. It adapts to the share of rows that are selected.
    pub step: usize,
    sifted: Option<Sifted<'a>>,
    /// Set if the columns' least and greatest keys answer the scan, so that no row needs to be read.
    bounds: Option<Bounds<'a>>,
    /// The value of [`Aggregator::threshold`] that has been added to the selector's predicate.
    threshold: i64,
    /// Set while the scan can still change over to `own_rows`.
    input: Option<&'a Input>,
    /// Set if the scan has a row filter, or would cost too much for the input's longest values.
    own_rows: Option<Box<OwnRows<'a>>>,
    partners: Vec<split::Partners<'a>>,
}

/// The scan's output expressions, bound to one input. In a summary, `weights` has the number of raw rows that each row
/// stands for.
enum Outputs<'a> {
    Groups { keys: Vec<Key<'a>>, feeds: Feeds<'a>, weights: Option<&'a Column> },
    Rows(Vec<BoundExpr<'a>>),
}

impl<'a> BoundScan<'a> {
    fn new(scan: &'a Scan, selector: Selector<'a>, budget: StepBudget) -> Self {
        Self {
            step: selector.step(),
            selector,
            scan,
            outputs: None,
            output_cost: RowCost::within(budget),
            sifted: None,
            bounds: None,
            threshold: i64::MAX,
            input: None,
            own_rows: None,
            partners: Vec::new(),
        }
    }

    pub fn needs_rows(&self) -> bool {
        self.bounds.is_none()
    }

    /// How many rows to offer to the next step: a power of two. Where pruning leaves few blocks, a step of ordinary length
    /// would have too few to load any ahead. So it is offered more, and stops once it has as many as an ordinary one.
    pub fn reach(&self, backwards: bool) -> usize {
        /// Pruning so many steps' rows takes about as long as testing the blocks of one.
        const STEPS_PRUNED: usize = 16;
        let is_ordinary = self.step == STEP_ROWS && self.own_rows.is_none() && self.selector.indexed_share().is_none();
        // Where steps end decides the last digits of a sum of doubles, which stay the same from release to release.
        if is_ordinary && !backwards && !self.scan.rounds() { STEPS_PRUNED * STEP_ROWS } else { self.step }
    }

    /// Shortens the step if the last time slice ran far too long. Some costs cannot be foreseen, such as that of a
    /// sketch that has grown large, and show only in the time that was taken.
    pub fn shorten_step_after(&mut self, slice: Duration) {
        const LONG_SLICE: Duration = Duration::from_millis(100);
        const SHORTER_BY: usize = 16;
        if slice > LONG_SLICE {
            let rows = self.own_rows.as_mut().map_or(&mut self.step, |own| &mut own.most_rows);
            *rows = (*rows / SHORTER_BY).max(1);
        }
    }
}

impl<'a> Outputs<'a> {
    /// Adds the most that one row can cost.
    fn add_cost(&mut self, scan: &Scan, columns: Columns, cost: &mut RowCost) -> Result<()> {
        match (self, &scan.output) {
            (Self::Groups { keys, feeds, .. }, Output::Groups { .. }) => {
                keys.iter_mut().for_each(|key| key.add_cost(cost));
                feeds.add_cost(columns, cost)?;
            }
            (Self::Rows(bound_exprs), _) => {
                for bound_expr in bound_exprs {
                    bound_expr.add_cost(cost);
                    // The partial keeps a copy, and makes another when it prunes.
                    cost.add_text(2 * (bound_expr.longest() + size_of::<i64>()));
                }
            }
            _ => unreachable!("they were bound for this scan"),
        }
        Ok(())
    }

    fn bind(scan: &'a Scan, columns: Columns<'a>) -> Result<Self> {
        Ok(match &scan.output {
            Output::Groups { keys, aggregates } => Self::Groups {
                keys: keys.iter().map(|key| Key::bind(key, columns)).collect::<Result<_>>()?,
                feeds: Feeds::bind(aggregates, columns, scan.is_exact)?,
                weights: columns.summary().map(|section| full_column(section, summary::ROWS)).transpose()?,
            },
            Output::Rows(_) if columns.summary().is_some() => {
                return Err(ScanError::Internal("a summary has no raw rows".into()));
            }
            Output::Rows(values) => {
                Self::Rows(values.iter().map(|it| BoundExpr::bind(it, columns)).collect::<Result<_>>()?)
            }
        })
    }

    /// Drops the cached ids of keys and groups. They are invalid once the aggregator's table has been emptied.
    fn forget_ids(&mut self) {
        if let Self::Groups { keys, feeds, .. } = self {
            keys.iter_mut().for_each(Key::forget_ids);
            feeds.forget_groups();
        }
    }
}

/// If the scan returns rows with a limit, and is ordered first by a column of numbers or times, returns that column and
/// its order. Blocks can then be pruned by it.
pub(crate) fn leading_column(scan: &Scan) -> Option<(&str, Order)> {
    let (Output::Rows(values), Some(top)) = (&scan.output, &scan.top) else { return None };
    let order = top.limit.and(top.order.first())?;
    match &values[order.column] {
        Expr::Column(column) if matches!(column.kind.into(), Kind::Long | Kind::Double) => Some((&column.name, *order)),
        _ => None,
    }
}

/// Builds one partial from any number of inputs.
pub(crate) struct Aggregator<'a> {
    scan: &'a Scan,
    partial: Partial,
    pub stats: Stats,
    /// The top-N threshold of a scan with a [`leading_column`]. Enough rows are known whose [`top::rank`] is at most
    /// this, so rows with a higher rank can be skipped.
    pub threshold: i64,
    pub group_limit: GroupLimit,
    /// How many rows of the current input are left for this aggregator, if that is known to be less than all.
    pub claimed_rows: usize,
    /// The most that the rows so far can have cost, in nanoseconds.
    pub worst_nanos: usize,
    budget: StepBudget,
    /// The memory limit of the whole scan.
    memory_bytes: usize,
    hashes: &'a CodeHashes,
    sifter: Option<Sifter<'a>>,
    partitioner: Option<Partitioner<'a>>,
    splitter: Option<split::Splitter>,
    /// One entry for each key, or empty if no key uses a vocabulary.
    numberings: Vec<Option<Numbering<'a>>>,
    batch: Batch,
    scratch: Scratch,
}

static NO_CONDITION: Filter = Filter::TRUE;

/// What is done once outputs have been bound to an input that will give so many rows. See [`Aggregator::prepare_table`].
type PrepareTable<'a, 'b> = fn(&mut Aggregator<'a>, &mut Outputs<'b>, usize) -> Result<()>;

/// Buffers that are reused from batch to batch.
#[derive(Default)]
struct Scratch {
    groups: Vec<u32>,
    ids: Vec<u32>,
    weights: Vec<i64>,
    key: KeyScratch,
    feeds: FeedsScratch,
    rows: RowScratch,
}

impl<'a> Aggregator<'a> {
    pub fn new(scan: &'a Scan, hashes: &'a CodeHashes, budget: StepBudget, memory_bytes: usize) -> Self {
        let sifter = scan.sieve.as_ref().and_then(|sieve| Some(Sifter::new(sieve, Ranking::of(scan)?, hashes)));

        Self {
            scan,
            partial: Partial::empty(scan),
            stats: Stats::default(),
            threshold: i64::MAX,
            group_limit: GroupLimit::UNLIMITED,
            claimed_rows: usize::MAX,
            worst_nanos: 0,
            budget,
            memory_bytes,
            hashes,
            sifter,
            partitioner: None,
            splitter: None,
            numberings: Vec::new(),
            batch: Batch::default(),
            scratch: Scratch::default(),
        }
    }

    /// Makes the keys that have a vocabulary group by its numbers and not by strings. The partial then holds numbers,
    /// until [`restore_strings`] turns them back into strings.
    pub fn numbered(self, vocabularies: &'a [Option<Arc<Vocabulary>>]) -> Self {
        let numberings = vocabularies.iter().map(|it| it.as_deref().map(Numbering::new)).collect();
        let mut aggregator = Self { numberings, ..self };
        replace_dictionaries(&mut aggregator.partial, vocabularies, |_, _| Dictionary::new(ColumnType::Long));
        aggregator
    }

    /// Goes on from the partial of an aggregator that has ended. Neither may be numbered or partitioned.
    pub fn resumed(self, partial: Partial) -> Self {
        Self { partial, ..self }
    }

    /// Binds the scan to an input. The partial counts only once [`Self::close`] has passed for each.
    pub fn open(&self, input: &'a Input) -> Result<BoundScan<'a>> {
        let scan = input.scan(self.scan)?;
        if let Some((_, conditions)) = scan.filter.as_restricted() {
            return self.open_own_rows(input, scan, scan.filter.prunable(), conditions);
        }
        let mut selector = self.selector(input, scan, scan.filter.prunable())?;
        match selector.check_cost(self.memory_bytes) {
            // That goes by the file's longest values, which the simple conditions may leave out.
            Err(ScanError::TooCostly) => return self.open_own_rows(input, scan, &NO_CONDITION, &scan.filter),
            checked => checked?,
        }
        // Not under a row filter: what the tables have follows from the rows that other users have selected.
        selector.share(self.hashes);
        Ok(BoundScan { input: Some(input), partners: split::Partners::of(input)?, ..self.bind(scan, selector)? })
    }

    fn selector(&self, input: &'a Input, scan: &'a Scan, filter: &'a Filter) -> Result<Selector<'a>> {
        let mut selector = Selector::new(input, filter, self.budget)?;
        selector.will_read(|| ColumnsRead::of_output(&scan.output));
        Ok(selector)
    }

    /// Binds the scan so that only the rows which pass `filter` decide what its `conditions` and its outputs may cost.
    fn open_own_rows(
        &self,
        input: &'a Input,
        scan: &'a Scan,
        filter: &'a Filter,
        conditions: &'a Filter,
    ) -> Result<BoundScan<'a>> {
        let mut selector = self.selector(input, scan, filter)?;
        let own_rows = Some(Box::new(OwnRows::new(input, scan, conditions, &mut selector)?));
        let step = selector.section.rows().next_power_of_two();
        Ok(BoundScan { own_rows, step, ..BoundScan::new(scan, selector, self.budget) })
    }

    /// Ends the scan of an input. Fails if any bytes that were read from it have rotted.
    pub fn close(&mut self, mut bound_scan: BoundScan) -> Result<()> {
        self.leave_input()?;
        bound_scan.selector.check_reads()
    }

    fn bind<'b>(&self, scan: &'b Scan, selector: Selector<'b>) -> Result<BoundScan<'b>> {
        let bounds = if self.partitioner.is_none() { Bounds::of(scan, &selector)? } else { None };
        let step = if bounds.is_some() { selector.section.rows().next_power_of_two() } else { selector.step() };
        Ok(BoundScan { step, bounds, ..BoundScan::new(scan, selector, self.budget) })
    }

    /// What reading an input holds between steps, beside the aggregator's own memory.
    pub fn bytes_to_read(&self, bound_scan: &BoundScan) -> usize {
        let [selecting, adding] =
            [bound_scan.selector.cost, bound_scan.output_cost].map(|it| it.held_bytes(self.budget));
        match &bound_scan.own_rows {
            // The sizes of tables follow from all rows, so they must not be able to refuse the scan.
            Some(own) => {
                [selecting, adding, own.held_bytes(self.budget)].map(|it| it.min(self.budget.most_held())).iter().sum()
            }
            None => selecting + adding,
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.partial_bytes() + self.numberings.iter().flatten().map(Numbering::heap_bytes).sum::<usize>()
    }

    /// The aggregator's memory, not counting what it has added to shared vocabularies.
    pub fn partial_bytes(&self) -> usize {
        self.partial.heap_bytes()
            + self.sifter.as_ref().map_or(0, Sifter::heap_bytes)
            + self.partitioner.as_ref().map_or(0, Partitioner::heap_bytes)
    }

    /// See [`Partial::shrink_beyond`].
    pub fn shrink_to_its_limit(&mut self) {
        self.partial.shrink_beyond(self.memory_bytes);
    }

    pub fn end(mut self) -> Result<(Partial, Stats)> {
        self.end_runs()?;
        self.split_rows(true)?;
        if let (Body::Groups(groups), Some(sifter)) = (&mut self.partial.0, self.sifter) {
            groups.ceilings = sifter.ceilings();
        }
        Ok((self.partial, self.stats))
    }

    /// Whether the scan asks for any few rows, in no order, and the partial already has enough.
    pub fn is_satisfied(&self) -> bool {
        let enough = |it: &_| self.partial.len() >= top::limit(it) && (it.order.is_empty() || top::limit(it) == 0);
        matches!(self.scan.output, Output::Rows(_)) && self.scan.top.as_ref().is_some_and(enough)
    }

    /// Takes one step among `rows`, from their start or their end. Returns how many of them it has dealt with. The caller
    /// must offer the others again, no more than [`BoundScan::reach`] at a time.
    pub fn fold(&mut self, bound_scan: &mut BoundScan<'a>, rows: Range<usize>, backwards: bool) -> Result<usize> {
        let done = match bound_scan.own_rows.take() {
            Some(mut own) => {
                self.fold_own_rows(bound_scan, &mut own, rows, backwards).inspect(|_| bound_scan.own_rows = Some(own))
            }
            None => {
                let most_rows = if rows.len() > bound_scan.step { bound_scan.step } else { usize::MAX };
                self.fold_first_rows(bound_scan, rows, most_rows, Self::prepare_table)
            }
        };
        // The outputs would cost too much for the file's longest values, but perhaps not for those of the selected rows.
        if let (Err(ScanError::TooCostly), Some(input)) = (&done, bound_scan.input) {
            let scan = bound_scan.scan;
            let by_own_rows = self.open_own_rows(input, scan, scan.filter.prunable(), &NO_CONDITION)?;
            return self.close(std::mem::replace(bound_scan, by_own_rows)).map(|()| 0);
        }
        // Rotten bytes can cause any error.
        done.or_else(|error| bound_scan.selector.check_reads().and(Err(error)))
    }

    /// Adds all rows of an input, closes it and returns true. If they could exceed a step's budget, it adds none.
    pub fn fold_all(&mut self, mut bound_scan: BoundScan<'a>) -> Result<bool> {
        let rows = 0..bound_scan.selector.section.rows();
        let is_added = match bound_scan.own_rows.take() {
            Some(mut own) => self.fold_all_own_rows(&mut bound_scan, &mut own),
            None => self.fold_rows(&mut bound_scan, rows, Self::prepare_table),
        };
        match is_added {
            Ok(true) => self.close(bound_scan).map(|()| true),
            Ok(false) | Err(ScanError::TooCostly) => Ok(false),
            Err(error) => bound_scan.selector.check_reads().and(Err(error)),
        }
    }

    /// Selects among `rows`, adds the selected rows to the partial, and returns true.
    ///
    /// If so many rows are selected that they could exceed a step's budget, it adds none, shortens the step and returns
    /// false.
    fn fold_rows<'b>(
        &mut self,
        bound_scan: &mut BoundScan<'b>,
        rows: Range<usize>,
        prepare_table: PrepareTable<'a, 'b>,
    ) -> Result<bool> {
        self.fold_first_rows(bound_scan, rows.clone(), usize::MAX, prepare_table).map(|done| done == rows.len())
    }

    /// As [`Self::fold_rows`], but it examines only the first `most_rows` that pruning leaves. Returns how many of `rows` it
    /// has dealt with.
    fn fold_first_rows<'b>(
        &mut self,
        bound_scan: &mut BoundScan<'b>,
        rows: Range<usize>,
        most_rows: usize,
        prepare_table: PrepareTable<'a, 'b>,
    ) -> Result<usize> {
        self.apply_threshold(bound_scan)?;
        if bound_scan.selector.selects_nothing() || self.is_satisfied() {
            return Ok(rows.len());
        }
        if let Some(bounds) = &bound_scan.bounds {
            self.add_bounds(bounds, rows.len());
            return Ok(rows.len());
        }
        let section = bound_scan.selector.section;
        let examined = bound_scan.selector.select_first(rows.clone(), most_rows / BLOCK, &mut self.batch)?;
        let done = rows.len() - examined.deferred;
        self.worst_nanos += examined.rows as usize * bound_scan.selector.cost.nanos;
        if !self.can_afford(bound_scan, (done, done.min(most_rows)), prepare_table)? {
            return Ok(0);
        }
        self.count(section, examined);
        self.drop_rows_without_partners(bound_scan, Columns::Section(section))?;
        self.add_selected(bound_scan, Columns::Section(section)).map(|()| done)
    }

    /// Adds the selected rows to the partial. The outputs must have been bound to `columns`, unless there are none.
    fn add_selected<'b>(&mut self, bound_scan: &mut BoundScan<'b>, columns: Columns<'b>) -> Result<()> {
        let BoundScan { outputs, sifted, scan, output_cost, .. } = bound_scan;
        if let Some(sifter) = &mut self.sifter {
            self.stats.selected += self.batch.selected() as u64;
            self.batch.retain(|batch| sifter.sift(sifted, scan, columns, batch, output_cost))?;
            if columns.are_shared() {
                own_rows::fill_batches(&mut self.batch);
            }
        }
        if self.batch.selected_blocks() > 0 {
            self.add_batches(outputs.as_mut().expect("bound once a row is selected"))?;
        }
        if columns.are_shared() {
            self.measure_keys();
        }
        if self.is_table_full() {
            self.write_run()?;
            outputs.iter_mut().for_each(Outputs::forget_ids);
        }
        Ok(())
    }

    fn count(&mut self, section: &Section, SelectionStats { blocks, rows, indexed, .. }: SelectionStats) {
        let (raw, summarised) = if section.summary().is_some() { (0, rows) } else { (rows, 0) };
        self.stats += Stats { raw, summarised, indexed, blocks, ..Stats::default() };
    }

    /// Whether the rows that were selected fit a step's budget. They lie among `spanned` rows, and were found by a step of
    /// `asked`. Also binds the outputs when the first row is selected, and sets the length of the next step.
    fn can_afford<'b>(
        &mut self,
        bound_scan: &mut BoundScan<'b>,
        (spanned, asked): (usize, usize),
        prepare_table: PrepareTable<'a, 'b>,
    ) -> Result<bool> {
        let (selected, section) = (self.batch.selected(), bound_scan.selector.section);
        let is_new = selected > 0 && bound_scan.outputs.is_none();
        if is_new {
            let outputs = bound_scan.outputs.insert(Outputs::bind(bound_scan.scan, Columns::Section(section))?);
            prepare_table(self, outputs, section.rows().min(self.claimed_rows) * selected / spanned)?;
            self.expect_keys(outputs);
            outputs.add_cost(bound_scan.scan, Columns::Section(section), &mut bound_scan.output_cost)?;
            bound_scan.output_cost.check(self.memory_bytes)?;
        }
        let affordable = bound_scan.output_cost.rows_within(self.budget);
        // Even a single row is put off once if it is too costly for a step, so that its memory is counted first.
        if selected > affordable || is_new && affordable == 1 {
            bound_scan.step = 1 << (asked * affordable / selected).ilog2();
            return Ok(false);
        }
        if selected <= affordable / 2 {
            bound_scan.step = bound_scan.selector.step().min(2 * bound_scan.step);
        }
        self.worst_nanos += selected * bound_scan.output_cost.nanos;
        Ok(true)
    }

    /// Adds the top-N threshold to the selector's predicate, so that rows that cannot win are pruned. Returns whether it
    /// has changed.
    fn apply_threshold(&self, BoundScan { selector, scan, threshold, .. }: &mut BoundScan) -> Result<bool> {
        let Some((name, order)) = leading_column(scan).filter(|_| self.threshold < *threshold) else {
            return Ok(false);
        };
        *threshold = self.threshold;
        let keys = if order.descending { !self.threshold..=i64::MAX } else { i64::MIN..=self.threshold };
        let Some(column) = find_column(selector.section, name, scan.kinds()[order.column].into())? else {
            return Ok(true);
        };
        let keys = column.keys_of_words(keys);
        // The user chooses the threshold. Of all columns' bounds, only those of the time are no secret.
        if selector.has_row_filter && name != TIME {
            selector.restrict_blindly((name, column), keys, order.nulls_first)?;
        } else if !(order.nulls_first && column.has_nulls()) {
            selector.restrict((name, column), keys)?;
        }
        Ok(true)
    }

    /// Adds the selected rows of a step.
    fn add_batches(&mut self, outputs: &mut Outputs) -> Result<()> {
        while !self.is_satisfied() && self.batch.advance() {
            self.add_batch(outputs)?;
        }
        if let (Outputs::Groups { feeds, .. }, Body::Groups(groups)) = (outputs, &mut self.partial.0) {
            feeds.flush(groups, &mut self.scratch.feeds);
        }
        Ok(())
    }

    fn add_batch(&mut self, outputs: &mut Outputs) -> Result<()> {
        let Self { scan, batch, scratch, hashes, .. } = self;
        match (outputs, &mut self.partial.0) {
            (Outputs::Groups { keys, feeds, weights }, Body::Groups(groups)) => {
                let packed = self.partitioner.as_mut().and_then(|it| it.packed.as_mut());
                let count = find_groups(groups, batch, (keys, &mut self.numberings), packed, hashes, scratch)?;
                add_to_groups(groups, count, batch, feeds, *weights, hashes, scratch)?;
                self.group_limit.check(groups, self.stats.selected)?;
            }
            (Outputs::Rows(bound_exprs), Body::Rows(rows)) => {
                if rows::add_rows(rows, scan, bound_exprs, batch, &mut scratch.rows)?
                    && let Some((_, order)) = leading_column(scan)
                {
                    let last = rows.len.checked_sub(1).map_or(Cell::Null, |last| rows.columns[order.column].get(last));
                    self.threshold = self.threshold.min(top::rank(last, order));
                }
            }
            _ => unreachable!("both were made for this scan"),
        }
        self.stats.selected += batch.len() as u64;
        self.split_rows(false)
    }
}

/// Replaces vocabulary numbers with their strings, in a partial from [`Aggregator::numbered`].
pub(crate) fn restore_strings(partial: &mut Partial, vocabularies: &[Option<Arc<Vocabulary>>]) {
    replace_dictionaries(partial, vocabularies, Vocabulary::restore_strings);
}

fn replace_dictionaries(
    partial: &mut Partial,
    vocabularies: &[Option<Arc<Vocabulary>>],
    new: impl Fn(&Vocabulary, &Dictionary) -> Dictionary,
) {
    let Body::Groups(groups) = &mut partial.0 else { return };
    for (dictionary, vocabulary) in groups.keys.columns.iter_mut().zip(vocabularies) {
        if let Some(vocabulary) = vocabulary {
            *dictionary = new(vocabulary, dictionary);
        }
    }
}

/// Finds or creates the group of each row in the batch, and leaves those in the scratch. Returns the number of groups.
fn find_groups(
    partial: &mut Groups,
    batch: &Batch,
    (keys, numberings): (&mut [Key], &mut [Option<Numbering>]),
    packed: Option<&mut PackedTable>,
    hashes: &CodeHashes,
    scratch: &mut Scratch,
) -> Result<usize> {
    for key in &mut *keys {
        if let Key::Lookup(key) = key {
            key.expect_rows(batch.len(), hashes);
        }
    }
    if let Some(packed) = packed {
        return packed.find_groups(batch, (keys, &mut partial.keys.columns), &mut scratch.key, &mut scratch.groups);
    }
    for (column, key) in keys.iter_mut().enumerate() {
        let ids = if column == 0 { &mut scratch.groups } else { &mut scratch.ids };
        let numbering = numberings.get_mut(column).and_then(Option::as_mut);
        key.ids(batch, (&mut partial.keys.columns[column], numbering), &mut scratch.key, ids)?;
        if column > 0 {
            partial.keys.combine(column, &mut scratch.groups, &scratch.ids);
        }
    }
    Ok(partial.keys.len())
}

/// Updates every aggregate, for the rows whose groups have just been found. There are `groups` in all.
fn add_to_groups(
    partial: &mut Groups,
    groups: usize,
    batch: &Batch,
    feeds: &mut Feeds,
    weights: Option<&Column>,
    hashes: &CodeHashes,
    scratch: &mut Scratch,
) -> Result<()> {
    let has_keys = !partial.keys.columns.is_empty();
    let targets = if has_keys { Targets::of(&scratch.groups) } else { Targets::Same { group: 0, rows: batch.len() } };
    partial.states.iter_mut().for_each(|state| state.grow(groups));
    let weights = weights.map(|column| {
        batch.keys(column, &mut scratch.weights);
        scratch.weights.as_slice()
    });
    let rows = Grouped { batch, targets, weights, groups, hashes, ignores_negatives: false };
    feeds.add(partial, rows, &mut scratch.feeds)
}
