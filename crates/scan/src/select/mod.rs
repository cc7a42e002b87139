//! Finds the rows of an input that pass a filter.
//!
//! A [`Selector`] first prunes zones and blocks by their least and greatest keys. It then uses an index if one helps,
//! and evaluates the rest of the predicate on bit-packed keys. A scan advances in *steps*: ranges of rows that are
//! small enough to bound the time and memory between two checks (see [`cost`]).

mod arithmetic;
pub(crate) mod batch;
mod blind;
pub(crate) mod bound_expr;
mod call;
pub(crate) mod columns_read;
pub(crate) mod cost;
mod fingerprint;
mod key_set;
mod like;
mod like_codes;
mod like_words;
pub(crate) mod memo;
mod needs;
pub(crate) mod numbers;
mod own_blocks;
pub(crate) mod predicate;
pub(crate) mod price;
mod rot;
mod row_mask;
mod sample;
pub(crate) mod slots;

pub use like::fold as fold_case;
pub(crate) use like_codes::KeptVerdicts;
pub use needs::{NeededColumns, needed_blocks, needed_columns};
pub(crate) use rot::LineChecksums;
pub use row_mask::RowMask;

use crate::{ScanError, error::Result, fold::tables::CodeHashes, frame::Frame};
use batch::{Batch, Picked};
use baton_segment::{BLOCK, Column, Kind, Listing, Mask, Section, Segment, ZONE};
use baton_types::{
    DRAW, HiddenRows, Interval, Intervals, OFFSET, Offset, Offsets, TIME,
    scan::{Filter, Scan},
    work_budget,
};
use blind::BlindTest;
use columns_read::ColumnsRead;
use cost::{RowCost, StepBudget};
use own_blocks::OwnBlocks;
use predicate::{Predicate, passing_bits};
use rot::Reads;
use smallvec::SmallVec;
use std::{
    iter::once_with,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

/// The number of rows in an ordinary step. Steps are shorter if rows are costly.
pub(crate) const STEP_ROWS: usize = 2 * ZONE * BLOCK;
/// With an index, a step is made long enough to contain about this many of the rows that the index lists.
const LISTED_STEP_ROWS: f64 = 4_096.0;

/// The rows of a section whose `__time` is in `intervals`, whose `__offset` is in `offsets`, and that are not `hidden`.
///
/// In a summary, `__time` is the start of a row's bucket, and the scan must be one that [`crate::summary::answers`].
#[derive(Clone, Debug)]
pub struct Input {
    pub segment: Segment,
    pub section: usize,
    pub intervals: Intervals,
    pub offsets: Option<Offsets>,
    pub hidden: Vec<HiddenRows>,
    /// If this is set, no other rows are part of the input.
    pub only: Option<Arc<RowMask>>,
    /// The scan, rewritten to use a summary's own columns or JSON path columns, if this section needs that. Callers
    /// leave it `None`, and the code that runs the scan fills it in.
    pub rewritten: Option<Arc<Scan>>,
    /// Whether the scan may take the time of a summary's cell for that of its rows. Otherwise reading it is an error.
    pub at_grain: bool,
    /// Filters of a join, which a scan is free to ignore.
    pub partners: Vec<baton_types::shuffle::PartnerFilter>,
}

impl Input {
    /// Every row of a section.
    pub fn whole(segment: Segment, section: usize) -> Self {
        Self {
            segment,
            section,
            intervals: Intervals::all(),
            offsets: None,
            hidden: Vec::new(),
            only: None,
            rewritten: None,
            at_grain: false,
            partners: Vec::new(),
        }
    }

    pub(crate) fn section(&self) -> Result<&Section> {
        let missing = || ScanError::Internal(format!("{:?} has no section {}", self.segment, self.section));
        self.segment.sections().get(self.section).ok_or_else(missing)
    }
}

/// Lists the input's rows in ascending order, or returns `None` if they are all the rows of its section. This is the
/// form that [`baton_segment::Rows::push_section`] takes.
pub fn visible_rows(input: &Input) -> Result<Option<Vec<u32>>> {
    let selector = Selector::of_all_rows(input, StepBudget::of(0))?;
    if matches!(selector.predicate, Predicate::Always(true)) && input.only.is_none() {
        return Ok(None);
    }
    let all = selector.section.rows();
    Ok(Some(selected_rows(selector)?).filter(|visible| visible.len() < all))
}

/// Lists the input's rows that pass the filter, in ascending order.
pub(crate) fn matching_rows(input: &Input, filter: &Filter) -> Result<Vec<u32>> {
    selected_rows(Selector::new(input, filter, StepBudget::of(0))?)
}

fn selected_rows(mut selector: Selector) -> Result<Vec<u32>> {
    let (mut visible, mut batch) = (Vec::new(), Batch::default());
    let (rows, step) = (selector.section.rows(), selector.step());
    for start in (0..rows).step_by(step) {
        let examined = selector.select(start..rows.min(start + step), &mut batch)?;
        work_budget::spend(examined.rows as usize * selector.cost.nanos)?;
        batch.list(&mut visible);
    }
    selector.check_reads().map(|()| visible)
}

/// The columns that a filter or an expression is bound to.
#[derive(Clone, Copy)]
pub(crate) enum Columns<'a> {
    Section(&'a Section),
    /// A section that has rows which the author of the expression may not see. Only the values of selected rows may be
    /// compared with what that user wrote: no bound, no index, and no other value of a dictionary. See journal/tenants.md.
    Shared(&'a Section),
    /// For a later stage of a scan: the result of the stage before.
    Frame(&'a Frame),
}

impl<'a> Columns<'a> {
    pub fn section(self) -> Option<&'a Section> {
        if let Self::Section(section) | Self::Shared(section) = self { Some(section) } else { None }
    }

    pub fn are_shared(self) -> bool {
        matches!(self, Self::Shared(_))
    }

    /// The section, if it is one of a summary.
    pub fn summary(self) -> Option<&'a Section> {
        self.section().filter(|section| section.summary().is_some())
    }
}

/// Looks up a column and checks its kind. Returns `None` if the column is absent or all null.
pub(crate) fn find_column<'a>(section: &'a Section, name: &str, kind: Kind) -> Result<Option<&'a Column>> {
    match section.column(name)? {
        Some(column) if column.kind() != kind => {
            Err(ScanError::Internal(format!("the column {name:?} is {:?} in a file, not {kind:?}", column.kind())))
        }
        found => Ok(found),
    }
}

/// Looks up a column of longs that must have a value in every row.
pub(crate) fn full_column<'a>(section: &'a Section, name: &str) -> Result<&'a Column> {
    let column = find_column(section, name, Kind::Long)?.filter(|column| !column.has_nulls());
    column.ok_or_else(|| ScanError::Internal(format!("the scan needs {name}, which a file lacks")))
}

/// Looks up the column of draws, and fails unless every row has one. A row without a draw would be in no sample, and
/// estimates would silently leave it out.
fn draw_column(section: &Section) -> Result<&Column> {
    let column = find_column(section, DRAW, Kind::Long)?.filter(|column| !column.has_nulls());
    let why = "some of these rows were written by a version without samples; ask exactly, or load them again";
    column.ok_or_else(|| ScanError::Invalid(why.into()))
}

pub(crate) fn time_column(section: &Section) -> Result<&Column> {
    let time = full_column(section, TIME)?;
    if !(Interval::ALL.contains(time.min()) && Interval::ALL.contains(time.max())) {
        return Err(baton_segment::Error::Corrupt("its times are out of range".into()).into());
    }
    Ok(time)
}

fn time_within(time: &Column, interval: Interval) -> Predicate<'_> {
    Predicate::between(time, interval.from..=interval.to.saturating_sub(1))
}

fn offset_within(section: &Section, offsets: Offsets) -> Result<Predicate<'_>> {
    let key = |offset: Offset| i64::try_from(offset.0).unwrap_or(i64::MAX);
    Ok(Predicate::between(full_column(section, OFFSET)?, key(offsets.start)..=key(offsets.end) - 1))
}

/// The predicate that holds for the rows that `hidden` describes.
fn is_hidden<'a>(hidden: &'a HiddenRows, section: &'a Section) -> Result<Predicate<'a>> {
    let time = once_with(|| Ok(time_within(time_column(section)?, hidden.interval)));
    let below = hidden.below.iter().map(|&below| offset_within(section, Offset(0)..below));
    Predicate::all(time.chain(below).chain(once_with(|| Predicate::bind(&hidden.filter, Columns::Section(section)))))
}

/// The zones of some blocks whose least and greatest keys allow a row to pass.
fn zones_left(predicate: &Predicate, blocks: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
    let zones = blocks.start / ZONE..blocks.end.div_ceil(ZONE);
    zones.filter(|&zone| predicate.may_hold(1, &|column, _| column.zone_bounds(zone)) != 0)
}

/// How many blocks and rows a selector has examined, after pruning.
#[derive(Clone, Copy, Default)]
pub(crate) struct SelectionStats {
    pub blocks: u64,
    pub rows: u64,
    /// Of those rows, the ones that an index led to.
    pub indexed: u64,
    /// How many rows at the end were left for a later step. See [`Selector::select_first`].
    pub deferred: usize,
}

/// A filter that is bound to one input, together with the input's own conditions on time, offsets and tombstones.
pub(crate) struct Selector<'a> {
    pub section: &'a Section,
    filter: &'a Filter,
    /// Whether `filter` is a row filter, so that the section may have rows of which nothing must show.
    pub has_row_filter: bool,
    /// See [`Input::only`].
    only: Option<&'a RowMask>,
    predicate: Predicate<'a>,
    /// Set if the filter is a row filter, and some of its user's conditions are applied right after it.
    own_blocks: Option<Box<OwnBlocks<'a>>>,
    /// The most that the predicate can cost.
    pub cost: RowCost,
    budget: StepBudget,
    /// The index's row lists for one condition, if an index is used. That condition is then no longer in `predicate`.
    listings: SmallVec<[Listing<'a>; 1]>,
    listed: Vec<u32>,
    picked: Vec<Picked>,
    /// Set if the section is mapped.
    reads: Option<Box<Reads<'a>>>,
}

impl<'a> Selector<'a> {
    pub fn new(input: &'a Input, filter: &'a Filter, budget: StepBudget) -> Result<Self> {
        let section = input.section()?;
        let time = time_column(section)?;
        let times = Predicate::any(input.intervals.iter().map(|interval| Ok(time_within(time, interval))))?;
        let has_window = !matches!(times, Predicate::Always(_));
        let mut reads = section.is_mapped().then(Box::<Reads>::default);
        if let Some(tested) = reads.as_mut().map(|reads| &mut reads.tested.columns) {
            input.hidden.iter().map(|hidden| &*hidden.filter).chain([filter]).for_each(|it| tested.add_filter(it));
            if !input.hidden.is_empty() {
                tested.add(TIME);
            } else if has_window {
                tested.add_name(TIME);
            }
            if input.offsets.is_some() || !input.hidden.is_empty() {
                tested.add(OFFSET);
            }
        }
        let offsets = input.offsets.iter().map(|offsets| offset_within(section, offsets.clone()));
        let shown = input
            .hidden
            .iter()
            .filter(|hidden| hidden.blank.is_empty())
            .map(|hidden| is_hidden(hidden, section).map(Predicate::not));
        // The filter comes last, so that it cannot fail on a row that is not part of the input.
        let predicate = Predicate::all(
            [Ok(times)]
                .into_iter()
                .chain(offsets)
                .chain(shown)
                .chain(once_with(|| Predicate::bind(filter, Columns::Section(section)))),
        )?;
        let mut selector = Self {
            section,
            filter,
            has_row_filter: false,
            only: input.only.as_deref(),
            predicate,
            own_blocks: None,
            cost: RowCost::within(budget),
            budget,
            listings: SmallVec::new(),
            listed: Vec::new(),
            picked: Vec::new(),
            reads,
        };
        selector.choose_index()?;
        if let Some(reads) = &mut selector.reads {
            // The rows that an index lists are tested whatever their blocks' bounds are.
            reads.tested.window = selector.listings.is_empty().then_some(input.intervals.as_slice());
            reads.selected.window = Some(&[Interval::ALL]);
        }
        selector.predicate.add_cost(&mut selector.cost);
        Ok(selector)
    }

    pub fn of_all_rows(input: &'a Input, budget: StepBudget) -> Result<Self> {
        static EVERYTHING: Filter = Filter::TRUE;
        Self::new(input, &EVERYTHING, budget)
    }

    /// Takes on those of a user's `conditions` that only compare columns with constants, and returns the others. Its own
    /// filter must be that user's row filter.
    pub fn take_simple(&mut self, conditions: &'a Filter) -> Result<Vec<&'a Filter>> {
        self.has_row_filter = true;
        // A copy of some rows has their very times.
        self.reads.iter_mut().for_each(|reads| reads.selected.window = None);
        if self.selects_nothing() {
            return Ok(Vec::new());
        }
        let (simple, others): (Vec<_>, _) = conditions.conjuncts().into_iter().partition(|it| blind::covers(it));
        for condition in simple {
            self.reads.iter_mut().for_each(|reads| reads.tested.columns.add_filter(condition));
            self.add_own_condition(Predicate::bind(condition, Columns::Shared(self.section))?)?;
        }
        Ok(others)
    }

    fn add_own_condition(&mut self, mut condition: Predicate<'a>) -> Result<()> {
        condition.add_cost(&mut self.cost);
        self.own_blocks()?.add(condition);
        Ok(())
    }

    fn own_blocks(&mut self) -> Result<&mut OwnBlocks<'a>> {
        Ok(match &mut self.own_blocks {
            Some(own_blocks) => own_blocks,
            none => {
                none.insert(Box::new(OwnBlocks::new(Predicate::bind(self.filter, Columns::Section(self.section))?)))
            }
        })
    }

    /// As [`Self::restrict`] under a row filter, in place of the keys of the last call. It may select nulls too.
    pub fn restrict_blindly(
        &mut self,
        (name, column): (&'a str, &'a Column),
        keys: RangeInclusive<i64>,
        or_null: bool,
    ) -> Result<()> {
        self.reads.iter_mut().for_each(|reads| reads.tested.columns.add(name));
        let is_null = or_null.then(|| BlindTest::between(column, i64::MIN..=i64::MAX).not());
        let threshold = Predicate::any([BlindTest::between(column, keys)].into_iter().chain(is_null).map(Ok))?;
        self.own_blocks()?.threshold = threshold;
        Ok(())
    }

    /// Refuses the scan if its filter could take too much time or memory for a single row. The conditions of deletions do not
    /// count, since a query cannot do without them.
    pub fn check_cost(&self, memory_bytes: usize) -> Result<()> {
        self.cost.check(memory_bytes).or_else(|_| {
            let mut cost = RowCost::within(self.budget);
            Predicate::bind(self.filter, Columns::Section(self.section))?.add_cost(&mut cost);
            cost.check(memory_bytes)
        })
    }

    /// Finds the indexed equality or `IN` condition that matches the fewest rows, and replaces it with the index's row
    /// lists. An index is used only if it lists less than a sixteenth of the rows.
    fn choose_index(&mut self) -> Result<()> {
        let parts = match &mut self.predicate {
            Predicate::All(parts) => parts.as_mut_slice(),
            only => std::slice::from_mut(only),
        };
        let (mut fewest, mut replaced) = (self.section.rows() / 16, None);
        for part in parts {
            let (column, keys) = match &*part {
                Predicate::Between(column, keys) if keys.start() == keys.end() => {
                    (*column, std::slice::from_ref(keys.start()))
                }
                Predicate::AnyOf(column, keys, _) => (*column, keys.as_slice()),
                _ => continue,
            };
            let Some(index) = column.index()? else { continue };
            let Some(listings) = keys.iter().map(|&key| index.list(key)).collect::<Option<SmallVec<_>>>() else {
                continue;
            };
            let rows = listings.iter().map(Listing::count).sum();
            if rows < fewest {
                (fewest, self.listings) = (rows, listings);
                replaced = Some(part);
            }
        }
        if let Some(part) = replaced {
            *part = Predicate::Always(true);
        }
        Ok(())
    }

    /// Says which columns the caller reads in the rows that are selected, so that those are checked too.
    pub fn will_read(&mut self, columns: impl FnOnce() -> ColumnsRead<'a>) {
        if let Some(reads) = &mut self.reads {
            reads.selected.columns.extend(&columns());
        }
    }

    /// Lets it use what other scans have found out of the same columns, and leave what it finds. It can then also check less than
    /// whole blocks, where it selects few of their rows.
    pub fn share(&mut self, tables: &'a CodeHashes) {
        self.predicate.share(tables);
        if let Some(reads) = &mut self.reads {
            reads.tested.line_checksums = Some(tables);
            reads.selected.line_checksums = Some(tables);
        }
    }

    /// Says that the caller is about to read these rows, which [`Self::pick`] has given.
    pub fn note_read(&mut self, rows: &[Picked]) -> Result<()> {
        let Some(reads) = &mut self.reads else { return Ok(()) };
        reads.selected.check_if_many(self.section)?;
        reads.selected.note_blocks(rows.iter().map(|it| it.block));
        Ok(())
    }

    /// Fails if any bytes that have been read have rotted. Nothing that was made of them counts before this has passed.
    pub fn check_reads(&mut self) -> Result<()> {
        let Some(reads) = &mut self.reads else { return Ok(()) };
        reads.tested.check_all(self.section)?;
        reads.selected.check_all(self.section)
    }

    /// Selects only rows in which a column has one of these keys, from now on.
    pub fn restrict(&mut self, (name, column): (&'a str, &'a Column), keys: RangeInclusive<i64>) -> Result<()> {
        self.reads.iter_mut().for_each(|reads| reads.tested.columns.add(name));
        let predicate = Predicate::between(column, keys);
        let before = std::mem::replace(&mut self.predicate, Predicate::Always(false));
        self.predicate = Predicate::all([Ok(predicate), Ok(before)].into_iter())?;
        Ok(())
    }

    pub fn selects_all(&self) -> bool {
        matches!(self.predicate, Predicate::Always(true)) && self.listings.is_empty() && self.only.is_none()
    }

    pub fn selects_nothing(&self) -> bool {
        matches!(self.predicate, Predicate::Always(false))
    }

    /// The share of the section's rows that the index leads to, if one is used.
    pub fn indexed_share(&self) -> Option<f64> {
        let rows = self.listings.iter().map(Listing::count).reduce(|a, b| a + b)?;
        Some(rows as f64 / self.section.rows() as f64)
    }

    /// How many rows to select from at a time: a power of two.
    pub fn step(&self) -> usize {
        let affordable = self.cost.rows_within(self.budget);
        let step = match self.indexed_share() {
            // The listed rows may all be close together, so only a cheap predicate may rely on how few they are.
            Some(share) if affordable >= STEP_ROWS => {
                let step = ((LISTED_STEP_ROWS / share) as usize).min(self.section.rows());
                step.max(STEP_ROWS).next_power_of_two()
            }
            _ => STEP_ROWS.min(affordable),
        };
        1 << step.ilog2()
    }

    /// Prunes `blocks`: returns those whose least and greatest keys allow a row to pass.
    pub fn candidates(&self, blocks: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        zones_left(&self.predicate, blocks.clone()).flat_map(move |zone| {
            let near = blocks.start.max(zone * ZONE)..blocks.end.min((zone + 1) * ZONE);
            let (first, all) = (near.start, u32::MAX.unbounded_shr((ZONE - near.len()) as u32));
            let all = self.only.map_or(all, |only| passing_bits(all, |i| !only.block(first + i).is_empty()));
            let left = self.predicate.may_hold(all, &|column, i| column.block_bounds(first + i));
            let left = self.own_blocks.as_ref().map_or(left, |own| own.may_hold(first, left));
            near.filter(move |block| left >> (block - first) & 1 == 1)
        })
    }

    /// Selects among `rows`, and replaces the contents of `batch` with the rows that pass.
    pub fn select(&mut self, rows: Range<usize>, batch: &mut Batch) -> Result<SelectionStats> {
        self.select_first(rows, usize::MAX, batch)
    }

    /// As [`Self::select`]. But unless it uses an index, it stops after so many of the blocks that pruning leaves.
    pub fn select_first(
        &mut self,
        rows: Range<usize>,
        most_blocks: usize,
        batch: &mut Batch,
    ) -> Result<SelectionStats> {
        let blocks = self.begin_step(&rows)?;
        let effort = match self.listings.is_empty() {
            true => self.test(rows, blocks, most_blocks).inspect(|_| batch.select(&self.picked)),
            false => self.look_up(rows, batch),
        }?;
        self.reads.iter_mut().for_each(|reads| reads.selected.note_selected(batch));
        Ok(effort)
    }

    /// As [`Self::select`] under a row filter, but returns the rows that pass. `batch` is scratch. The caller must
    /// [say](Self::note_read) which of them it reads.
    pub fn pick(&mut self, rows: Range<usize>, batch: &mut Batch) -> Result<(&[Picked], SelectionStats)> {
        let blocks = self.begin_step(&rows)?;
        let effort = match self.listings.is_empty() {
            true => self.test(rows, blocks, usize::MAX)?,
            false => {
                let effort = self.look_up(rows, batch)?;
                self.listed.clear();
                batch.list(&mut self.listed);
                self.picked = Picked::of_rows(&self.listed);
                let blocks = self.picked.iter().map(|it| it.block);
                self.reads.iter_mut().for_each(|reads| reads.tested.note_blocks(blocks.clone()));
                effort
            }
        };
        if let Some(own_blocks) = &mut self.own_blocks {
            own_blocks.narrow(&mut self.picked)?;
        }
        self.picked.retain(|it| !it.rows.is_empty());
        Ok((&self.picked, effort))
    }

    /// Checks what earlier steps have read, if it is much, and returns the blocks of `rows`.
    fn begin_step(&mut self, rows: &Range<usize>) -> Result<Range<usize>> {
        let blocks = rows.start / BLOCK..rows.end.div_ceil(BLOCK);
        if let Some(reads) = &mut self.reads {
            reads.tested.check_if_many(self.section)?;
            reads.selected.check_if_many(self.section)?;
            // The bounds of zones are not mapped, so no entry is read in one that they rule out.
            for zone in zones_left(&self.predicate, blocks.clone()) {
                reads.tested.note_entries(blocks.start.max(zone * ZONE)..blocks.end.min((zone + 1) * ZONE));
            }
        }
        Ok(blocks)
    }

    /// Tests up to `most` of the blocks that pruning leaves, and puts the rows that pass into `picked`.
    fn test(&mut self, rows: Range<usize>, blocks: Range<usize>, most: usize) -> Result<SelectionStats> {
        let (mut picked, mut effort) = (std::mem::take(&mut self.picked), SelectionStats::default());
        picked.clear();
        picked.reserve(blocks.len().min(ZONE));
        self.candidates(blocks).take(most).for_each(|block| {
            effort.blocks += 1;
            effort.rows += (rows.end.min((block + 1) * BLOCK) - rows.start.max(block * BLOCK)) as u64;
            picked.push(Picked::among(block, &rows));
        });
        if let Some(last) = picked.last().filter(|_| picked.len() == most) {
            effort.deferred = rows.end.saturating_sub((last.block + 1) * BLOCK);
        }
        if let Some(only) = self.only {
            picked.iter_mut().for_each(|it| it.rows &= only.block(it.block));
        }
        self.reads.iter_mut().for_each(|reads| reads.tested.note_blocks(picked.iter().map(|it| it.block)));
        self.predicate.narrow(&mut picked)?;
        self.picked = picked;
        Ok(effort)
    }

    /// Puts into `listed` the rows that the index lists, in and near the blocks that pruning leaves of `rows`.
    fn list_rows(&mut self, rows: Range<usize>) {
        /// A gap between such blocks is skipped if it has about so many listed rows, which cost more than a seek in the list.
        const SKIPPED_ROWS: f64 = 32.0;
        let mut candidates = self.candidates(rows.start / BLOCK..rows.end.div_ceil(BLOCK));
        let mut runs = SmallVec::<[Range<usize>; 1]>::from_iter(candidates.next().map(|first| first..first + 1));
        // With fewer listed rows than blocks, looking at each block's bounds would cost more than it spares.
        match self.indexed_share().map(|share| share * BLOCK as f64).filter(|it| *it >= 1.0 && !self.has_row_filter) {
            Some(rows_per_block) => candidates.for_each(|block| match runs.last_mut() {
                Some(run) if (block - run.end) as f64 * rows_per_block < SKIPPED_ROWS => run.end = block + 1,
                _ => runs.push(block..block + 1),
            }),
            None => runs.iter_mut().zip(candidates.rev()).for_each(|(run, last)| run.end = last + 1),
        }
        let Self { listings, listed, only, .. } = self;
        listed.clear();
        for run in runs {
            let near = (run.start * BLOCK).max(rows.start)..(run.end * BLOCK).min(rows.end);
            listings.iter_mut().for_each(|listing| listing.rows(near.clone(), listed));
        }
        if listings.len() > 1 {
            listed.sort();
            // Only a hostile file lists a row twice.
            listed.dedup();
        }
        if let Some(only) = only {
            listed.retain(|row| only.contains(*row));
        }
    }

    /// Selects through the index. The listed rows are tested a batch at a time, because most blocks have too few of
    /// them to be worth comparing whole.
    fn look_up(&mut self, rows: Range<usize>, batch: &mut Batch) -> Result<SelectionStats> {
        self.list_rows(rows);
        let Self { listed, predicate, reads, .. } = self;
        batch.select_listed(listed);
        let effort = SelectionStats {
            blocks: batch.selected_blocks() as u64,
            rows: listed.len() as u64,
            indexed: listed.len() as u64,
            deferred: 0,
        };
        if !matches!(predicate, Predicate::Always(true)) {
            reads.iter_mut().for_each(|reads| reads.tested.note_selected(batch));
            batch.retain(|batch| predicate.passing(batch, Mask::first(batch.len())))?;
        }
        Ok(effort)
    }
}
