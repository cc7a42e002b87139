//! Predicates: filters that are bound to one section. A filter's constants are turned into that section's keys, so most
//! predicates run on packed blocks without decoding them.

use super::{
    Columns,
    batch::{Batch, Picked, is_cached},
    blind::BlindTest,
    bound_expr::{BoundExpr, can_fail, same_kind},
    cost::RowCost,
    key_set::KeySet,
    like::{Case, Pattern},
    like_codes::LikeCodes,
    like_words::{self, LEAST_TERMS},
    memo::{Inputs, Memo},
    sample,
};
use crate::{
    ScanError,
    error::Result,
    fold::tables::CodeHashes,
    vector::{Cell, Vector},
};
use baton_segment::{BLOCK, Column, Mask, vectorized};
use baton_types::{
    Value,
    scan::{Expr, Filter},
    work_budget,
};
use smallvec::SmallVec;
use std::{
    cmp::Ordering,
    ops::{Bound, RangeBounds, RangeInclusive},
};

/// The function that puts a string in lower case. BI tools write their searches with it.
const LOWER: &str = "lower";
/// Up to this many keys are each compared with the packed block; more are looked up row by row.
const FEW_KEYS: usize = 6;
/// How many blocks ahead of the one being tested a column is prefetched.
const BLOCKS_AHEAD: usize = 4;
/// The worst-case time for one row whose value is computed and checked.
const CHECK_NANOS: usize = 50;
/// What a [`Computed`] predicate holds however few its rows are: its batch, and the bitmap of an `IN`.
const COMPUTED_BYTES: usize = 12 << 10;

/// A [`Filter`] that is bound to the columns of one section or frame.
pub(crate) enum Predicate<'a> {
    Always(bool),
    All(Vec<Self>),
    Any(Vec<Self>),
    Not(Box<Self>),
    Between(&'a Column, RangeInclusive<i64>),
    /// An `IN`: the sorted keys and, for when they are many, a bitmap of them.
    AnyOf(&'a Column, SmallVec<[i64; 4]>, KeySet),
    Like(Box<LikeCodes<'a>>),
    /// What stands for the three above in [shared](Columns::Shared) columns.
    Blind(Box<BlindTest<'a>>),
    /// A long `IN` on a shared column of longs. Unlike [`Self::AnyOf`], it has every key of the list, and looks at no bounds.
    BlindList(&'a Column, Vec<i64>, KeySet),
    /// Any condition that cannot be decided from the keys of a single column.
    Computed(Box<Computed<'a>>),
}

/// A predicate that evaluates an expression and checks its value.
pub(crate) struct Computed<'a> {
    left: BoundExpr<'a>,
    check: Check<'a>,
    can_fail: bool,
    /// If the predicate reads a single input: 1 for each value of that input for which it holds, and 0 for the others.
    memo: Option<Box<Memo<'a>>>,
    verdicts: Vec<u32>,
    batch: Batch,
    values: [Vector; 2],
}

enum Check<'a> {
    IsNull,
    /// An `IN` list, with a bitmap that is made when it is first needed. The bitmap has a bit for the low 16 bits of
    /// each word in the list, and so rules out most other words.
    In(&'a [Value], Vec<u64>),
    /// An `IN` list of fingerprints, with a bit for each that is possible.
    Fingerprints(Vec<u32>),
    Range(Bound<Cell<'a>>, Bound<Cell<'a>>),
    Like(Box<Pattern>),
    Compare(Ordering, BoundExpr<'a>),
}

impl<'a> Predicate<'a> {
    pub fn bind(filter: &'a Filter, columns: Columns<'a>) -> Result<Self> {
        keep_binding(1)?;
        if let Columns::Shared(section) = columns
            && let Some(predicate) = BlindTest::bind(filter, section)?
        {
            return Ok(predicate);
        }
        let may_search = !columns.are_shared();
        let each = |parts: &'a [Filter]| parts.iter().map(|part| Self::bind(part, columns));
        let (value, check) = match filter {
            Filter::All(parts) | Filter::Any(parts) if may_search && parts.len() >= LEAST_TERMS => {
                let is_and = matches!(filter, Filter::All(_));
                return Self::join(like_words::bind_operands(parts, is_and, columns)?, is_and);
            }
            Filter::All(parts) => return Self::all(each(parts)),
            Filter::Any(parts) => return Self::any(each(parts)),
            Filter::Not(inner) => return Ok(Self::bind(inner, columns)?.not()),
            Filter::Restricted { .. } => return Err(ScanError::Internal("a row filter is out of place".into())),
            Filter::IsNull(value) => (value, Check::IsNull),
            Filter::In(value, values) => (value, Check::In(values, Vec::new())),
            Filter::Range(value, low, high) => {
                if let BoundExpr::Column(column) = BoundExpr::bind(value, columns)?
                    && may_search
                {
                    return Ok(Self::between(column, column.keys_between(low.as_ref(), high.as_ref())));
                }
                (value, Check::Range(low.as_ref().map(Cell::from), high.as_ref().map(Cell::from)))
            }
            Filter::Like { value, pattern, ignore_case } => {
                let (case, (text, case_of_text)) = (Case::ignored_if(*ignore_case), searched_text(value, *ignore_case));
                if may_search
                    && let BoundExpr::Column(column) = BoundExpr::bind(text, columns)?
                    && column.kind().is_coded()
                {
                    return Self::like(column, pattern, case_of_text);
                }
                (value, Check::Like(Box::new(Pattern::new(pattern, case))))
            }
            Filter::Equal(left, right) | Filter::Less(left, right) => {
                same_kind(left, right)?;
                let wanted = if matches!(filter, Filter::Less(..)) { Ordering::Less } else { Ordering::Equal };
                (left, Check::Compare(wanted, BoundExpr::bind(right, columns)?))
            }
        };
        Ok(match (BoundExpr::bind(value, columns)?, check) {
            (BoundExpr::Constant(Cell::Null, _), check) => Self::Always(matches!(check, Check::IsNull)),
            (BoundExpr::Earlier(frame, position), Check::IsNull) if !frame.has_nulls(position) => Self::Always(false),
            (BoundExpr::Column(column), Check::IsNull) if may_search => {
                Self::between(column, column.keys_between(Bound::Unbounded, Bound::Unbounded)).not()
            }
            (BoundExpr::Column(column), Check::In(values, _)) if may_search && are_quickly_found(column, values) => {
                Self::any_of(column, values)?
            }
            (left, mut check) => {
                if let (BoundExpr::Fingerprint(fingerprint), Check::In(values, _)) = (&left, &check) {
                    check = Check::Fingerprints(fingerprint.bitmap_of(values));
                }
                let sides: [&Expr; 2] = match filter {
                    Filter::Equal(left, right) | Filter::Less(left, right) => [left, right],
                    _ => [value; 2],
                };
                let can_fail = sides.into_iter().any(can_fail);
                let (verdicts, batch, values) = Default::default();
                let memo = Memo::of(Inputs::of(sides), columns)?;
                let exact = Self::Computed(Box::new(Computed { left, check, can_fail, memo, verdicts, batch, values }));
                sample::with_shortcut(exact, filter, columns)?
            }
        })
    }

    pub fn between(column: &'a Column, keys: RangeInclusive<i64>) -> Self {
        let (low, high) = (column.min().max(*keys.start()), column.max().min(*keys.end()));
        if low > high {
            return Self::Always(false);
        }
        let covers = (low, high) == (column.min(), column.max()) && !column.has_nulls();
        if covers { Self::Always(true) } else { Self::Between(column, low..=high) }
    }

    fn like(column: &'a Column, text: &'a str, case: Case) -> Result<Self> {
        let pattern = Box::new(Pattern::new(text, case));
        let (prefix, suffices) = pattern.prefix();
        let candidates = column.dictionary().with_prefix(prefix.as_bytes());
        let starts = Self::between(column, candidates.clone());
        if suffices {
            return Ok(starts);
        }
        let rest = Self::Like(Box::new(LikeCodes::new(column, pattern, ([text].into(), case), &candidates)));
        Self::all([Ok(starts), Ok(rest)].into_iter())
    }

    fn any_of(column: &'a Column, values: &[Value]) -> Result<Self> {
        let mut keys = SmallVec::<[i64; 4]>::new();
        for values in values.chunks(column.dictionary().values_per_search()) {
            keep_binding(values.len())?;
            for key in column.keys_of(values) {
                if column.may_contain(key)? {
                    keys.push(key);
                }
            }
        }
        keys.sort_unstable();
        keys.dedup();
        Ok(match (keys.first(), keys.last()) {
            (Some(&low), Some(&high)) if high.abs_diff(low) < keys.len() as u64 => Self::between(column, low..=high),
            (None, _) => Self::Always(false),
            _ => Self::AnyOf(column, keys, KeySet::default()),
        })
    }

    pub fn not(self) -> Self {
        match self {
            Self::Always(holds) => Self::Always(!holds),
            Self::Not(inner) => *inner,
            other => Self::Not(Box::new(other)),
        }
    }

    pub fn all(parts: impl Iterator<Item = Result<Self>>) -> Result<Self> {
        Self::join(parts, true)
    }

    pub fn any(parts: impl Iterator<Item = Result<Self>>) -> Result<Self> {
        Self::join(parts, false)
    }

    /// Builds an `AND` if `neutral` is true, and an `OR` otherwise. Constant operands are folded, and binding stops at
    /// one that decides the outcome.
    fn join(parts: impl Iterator<Item = Result<Self>>, neutral: bool) -> Result<Self> {
        let mut kept = SmallVec::<[Self; 1]>::new();
        for part in parts {
            match part? {
                Self::Always(holds) if holds == neutral => {}
                Self::Always(holds) => return Ok(Self::Always(holds)),
                Self::All(inner) if neutral => kept.extend(inner),
                part => kept.push(part),
            }
        }
        if kept.len() < 2 {
            return Ok(kept.pop().unwrap_or(Self::Always(neutral)));
        }
        kept.sort_by(|a, b| a.evaluation_order().total_cmp(&b.evaluation_order()));
        Ok(if neutral { Self::All(kept.into_vec()) } else { Self::Any(kept.into_vec()) })
    }

    /// The sort key for the operands of an `AND` or `OR`, of which the lowest runs first.
    ///
    /// Those that match the smallest share of a column's keys come first. Those that can fail come last, in the order
    /// in which they were written. So a predicate never sees a row that an earlier one was meant to keep from it.
    fn evaluation_order(&self) -> f64 {
        let share = |column: &Column, keys: f64| keys / (column.max().abs_diff(column.min()) as f64 + 1.0);
        match self {
            Self::Always(_) => 0.0,
            Self::Between(column, keys) => share(column, keys.end().abs_diff(*keys.start()) as f64 + 1.0),
            Self::AnyOf(column, keys, _) => share(column, keys.len() as f64).min(1.0),
            Self::Not(inner) => inner.evaluation_order().max(1.0),
            Self::All(parts) | Self::Any(parts) => parts.iter().map(Self::evaluation_order).fold(0.0, f64::max),
            Self::Blind(_) | Self::BlindList(..) => 1.0,
            Self::Like(..) => 2.0,
            Self::Computed(computed) => 3.0 + f64::from(computed.can_fail),
        }
    }

    /// Lets it use the tables that are kept from scan to scan.
    pub fn share(&mut self, tables: &'a CodeHashes) {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter_mut().for_each(|part| part.share(tables)),
            Self::Not(inner) => inner.share(tables),
            Self::Like(like) => like.kept = Some(&tables.verdicts),
            Self::Computed(computed) => {
                if let BoundExpr::Fingerprint(fingerprint) = &mut computed.left {
                    fingerprint.tables = Some(tables);
                }
            }
            _ => {}
        }
    }

    /// Adds the most that testing one row can cost.
    pub fn add_cost(&mut self, cost: &mut RowCost) {
        match self {
            Self::Always(_) => {}
            Self::All(parts) | Self::Any(parts) => parts.iter_mut().for_each(|part| part.add_cost(cost)),
            Self::Not(inner) => inner.add_cost(cost),
            Self::Between(..) => cost.add(1, 0),
            Self::AnyOf(_, keys, _) if keys.len() <= FEW_KEYS => cost.add(keys.len(), 0),
            Self::AnyOf(_, keys, set) => set.add_cost(keys, cost),
            Self::Like(like) => like.add_cost(cost),
            Self::Blind(test) => test.add_cost(cost),
            Self::BlindList(_, keys, set) => set.add_cost(keys, cost),
            Self::Computed(computed) => {
                let Computed { left, check, memo, .. } = &mut **computed;
                cost.add(CHECK_NANOS, 0);
                cost.add_fixed(COMPUTED_BYTES);
                match memo {
                    Some(memo) => memo.add_cost(0, cost, |cost| check.add_cost(left, cost)),
                    None => check.add_cost(left, cost),
                }
            }
        }
    }

    /// Prunes up to 32 zones or blocks, each of which is a bit of `among`. Returns those in which the predicate may
    /// hold for some row. `bounds` gives the least and greatest key that a column has in each.
    #[inline]
    pub fn may_hold(&self, among: u32, bounds: &impl Fn(&Column, usize) -> (i64, i64)) -> u32 {
        match self {
            Self::Always(false) => 0,
            Self::All(parts) => parts.iter().fold(among, |left, part| part.may_hold(left, bounds)),
            Self::Any(parts) => parts.iter().fold(0, |found, part| found | part.may_hold(among & !found, bounds)),
            Self::Between(column, keys) => passing_bits(among, |i| {
                let (min, max) = bounds(column, i);
                min.max(*keys.start()) <= max.min(*keys.end())
            }),
            Self::AnyOf(column, keys, _) => passing_bits(among, |i| !within(keys, bounds(column, i)).is_empty()),
            Self::Not(inner) => match &**inner {
                Self::Between(column, keys) if !column.has_nulls() => passing_bits(among, |i| {
                    let (min, max) = bounds(column, i);
                    min < *keys.start() || *keys.end() < max
                }),
                _ => among,
            },
            Self::Like(like) => passing_bits(among, |i| like.may_match(bounds(like.column(), i))),
            Self::Always(true) | Self::Blind(_) | Self::BlindList(..) | Self::Computed(_) => among,
        }
    }

    /// Removes from `picked` the rows for which the predicate does not hold. It works a column at a time, so that each
    /// column is read sequentially.
    pub fn narrow(&mut self, picked: &mut [Picked]) -> Result<()> {
        self.narrow_in(None, picked)
    }

    /// Returns those of a batch's `positions` at which the predicate holds.
    pub fn passing(&mut self, batch: &Batch, positions: Mask) -> Result<Mask> {
        let mut picked = [Picked { block: 0, rows: positions }];
        self.narrow_in(Some(batch), &mut picked).map(|()| picked[0].rows)
    }

    /// If there is a `batch`, then `picked` has a single mask, which names the batch's positions and not a block's
    /// rows.
    fn narrow_in(&mut self, batch: Option<&Batch>, picked: &mut [Picked]) -> Result<()> {
        match (self, batch) {
            (Self::Always(true), _) => {}
            (Self::Always(false), _) => picked.iter_mut().for_each(|it| it.rows = Mask::NONE),
            (_, Some(_)) if picked[0].rows.is_empty() => {}
            (Self::All(parts), _) => parts.iter_mut().try_for_each(|part| part.narrow_in(batch, picked))?,
            (Self::Any(parts), _) => {
                let mut undecided = SmallVec::<[_; 1]>::from_slice(picked);
                parts.iter_mut().try_for_each(|part| part.reject(batch, &mut undecided))?;
                subtract(picked, &undecided);
            }
            (Self::Not(inner), _) => inner.reject(batch, picked)?,
            (Self::Between(column, keys), Some(batch)) => picked[0].rows &= &batch.between(column, keys),
            (Self::Between(column, keys), None) => {
                let reads = |(min, max)| min < *keys.start() || *keys.end() < max;
                stream(
                    column,
                    picked,
                    reads,
                    #[inline(always)]
                    |block, rows| *rows &= &column.block(block).between(keys),
                );
            }
            (Self::AnyOf(column, keys, _), Some(batch)) if keys.len() <= FEW_KEYS => {
                let mut found = Mask::NONE;
                keys.iter().for_each(|&key| found |= &batch.between(column, &(key..=key)));
                picked[0].rows &= &found;
            }
            (Self::AnyOf(column, keys, set), Some(batch)) => set.narrow_batch(keys, column, batch, &mut picked[0].rows),
            (Self::AnyOf(column, keys, set), None) => stream(
                column,
                picked,
                |_| true,
                #[inline(always)]
                |block, rows| {
                    let near = within(keys, column.block_bounds(block));
                    match near.len() {
                        ..=FEW_KEYS => *rows &= &column.block(block).any_of(near),
                        _ => set.narrow_block(keys, column, block, rows),
                    }
                },
            ),
            (Self::Like(like), Some(batch)) => like.narrow_batch(batch, &mut picked[0].rows),
            (Self::Like(like), None) => stream(
                like.column(),
                picked,
                |_| true,
                #[inline(always)]
                |block, rows| like.narrow_block(block, rows),
            ),
            (Self::Blind(test), Some(batch)) => test.narrow_batch(batch, &mut picked[0].rows)?,
            (Self::Blind(test), None) => test.narrow(picked)?,
            (Self::BlindList(column, keys, set), Some(batch)) => {
                set.narrow_batch(keys, column, batch, &mut picked[0].rows)
            }
            (Self::BlindList(column, keys, set), None) => {
                stream(column, picked, |_| true, |block, rows| set.narrow_block_blindly(keys, column, block, rows));
            }
            (Self::Computed(computed), _) => {
                picked.iter_mut().filter(|it| !it.rows.is_empty()).try_for_each(|it| computed.narrow(batch, it))?;
            }
        }
        Ok(())
    }

    /// Removes from `picked` the rows for which the predicate holds.
    fn reject(&mut self, batch: Option<&Batch>, picked: &mut [Picked]) -> Result<()> {
        let mut passed = SmallVec::<[_; 1]>::from_slice(picked);
        self.narrow_in(batch, &mut passed).map(|()| subtract(picked, &passed))
    }
}

/// The text that a `LIKE` of `value` can be tested on, and what must then be done about its case.
pub(super) fn searched_text(value: &Expr, ignore_case: bool) -> (&Expr, Case) {
    match value {
        Expr::Call(call)
            if let (LOWER, [text @ Expr::Column(_)], false) =
                (call.name.as_str(), &call.arguments[..], ignore_case) =>
        {
            (text, Case::Lowered)
        }
        _ => (value, Case::ignored_if(ignore_case)),
    }
}

/// Fails if the searches of dictionaries so far have used up the thread's budget, or if nobody waits for the scan.
pub(super) fn keep_binding(conditions: usize) -> Result<()> {
    const STEPS_PER_CONDITION: usize = 100;
    Ok(work_budget::spend(conditions * STEPS_PER_CONDITION)?)
}

/// Whether searching a column's dictionary for all `values` takes less time than a step may. The search happens while
/// binding, which cannot yield its thread. If it would take longer, each row's value is looked up in the list instead.
fn are_quickly_found(column: &Column, values: &[Value]) -> bool {
    const MOST_NANOS: usize = 20_000_000;
    values.len().saturating_mul(column.dictionary().search_nanos()) <= MOST_NANOS
}

/// The bits of `among` that pass.
#[inline(always)]
pub(super) fn passing_bits(mut among: u32, passes: impl Fn(usize) -> bool) -> u32 {
    let mut passed = 0;
    while among != 0 {
        passed |= u32::from(passes(among.trailing_zeros() as usize)) << among.trailing_zeros();
        among &= among - 1;
    }
    passed
}

fn subtract(picked: &mut [Picked], other: &[Picked]) {
    picked.iter_mut().zip(other).for_each(|(mine, theirs)| mine.rows = mine.rows.without(&theirs.rows));
}

/// Visits the blocks that still have rows. Meanwhile it prefetches the next blocks, if `reads` says from their bounds
/// that they will be read.
#[inline(always)]
pub(super) fn stream(
    column: &Column,
    picked: &mut [Picked],
    reads: impl Fn((i64, i64)) -> bool,
    mut visit: impl FnMut(usize, &mut Mask),
) {
    let ahead = if is_cached(column) { 0 } else { BLOCKS_AHEAD };
    vectorized(
        #[inline(always)]
        || {
            for i in 0..picked.len() + ahead {
                if let Some(Picked { block, rows }) = picked.get(i).filter(|_| ahead > 0)
                    && !rows.is_empty()
                    && reads(column.block_bounds(*block))
                {
                    column.prefetch(*block, &[]);
                }
                if let Some(Picked { block, rows }) =
                    picked.get_mut(i.wrapping_sub(ahead)).filter(|it| !it.rows.is_empty())
                {
                    visit(*block, rows);
                }
            }
        },
    );
}

pub(super) fn within(keys: &[i64], (min, max): (i64, i64)) -> &[i64] {
    let keys = &keys[keys.partition_point(|&key| key < min)..];
    &keys[..keys.partition_point(|&key| key <= max)]
}

fn add_cost_of_like(pattern: &Pattern, longest: usize, cost: &mut RowCost) {
    cost.add_search(longest, pattern.passes());
    // It may keep a copy of the last string, with its case folded.
    cost.add_fixed(pattern.heap_bytes() + if cost.is_of_shared { 0 } else { longest });
}

fn is_like(pattern: &mut Pattern, cell: Cell) -> bool {
    matches!(cell, Cell::Text(text) if str::from_utf8(text).is_ok_and(|text| pattern.matches(text)))
}

/// `passes` is given each row's position among the rows, and the row.
fn keep(rows: &mut Mask, mut passes: impl FnMut(usize, usize) -> bool) {
    let (before, mut position) = (std::mem::replace(rows, Mask::NONE), 0);
    before.for_each(|row| {
        rows.0[row / 64] |= u64::from(passes(position, row)) << (row % 64);
        position += 1;
    });
}

impl Computed<'_> {
    fn narrow(&mut self, outer: Option<&Batch>, picked: &mut Picked) -> Result<()> {
        let Self { left, check, memo, verdicts, batch, values, .. } = self;
        let batch = match outer {
            Some(outer) if picked.rows.count() == outer.len() => outer,
            Some(outer) => {
                outer.subset(picked.rows.list(&mut [0; BLOCK]), batch);
                batch
            }
            None => {
                batch.select(&[*picked]);
                batch.advance();
                batch
            }
        };
        let passed = match memo.as_mut().and_then(|memo| memo.is_worthwhile_for(batch).then_some(memo)) {
            Some(memo) => {
                memo.look_up(batch, verdicts, |firsts, verdicts| {
                    let passed = check.passing(left, firsts, values)?;
                    verdicts.extend((0..firsts.len()).map(|position| u32::from(passed.contains(position))));
                    Ok(())
                })?;
                vectorized(
                    #[inline(always)]
                    || Mask::of(verdicts, |verdict| verdict == 1),
                )
            }
            None => check.passing(left, batch, values)?,
        };
        picked.rows = picked.rows.at_ranks(&passed);
        Ok(())
    }
}

impl Check<'_> {
    /// Adds the most that one row can cost, with the value that is checked.
    fn add_cost(&mut self, value: &mut BoundExpr, cost: &mut RowCost) {
        value.add_cost(cost);
        match self {
            Self::IsNull | Self::Range(..) => {}
            Self::Fingerprints(bitmap) => cost.add_fixed(size_of_val(&bitmap[..])),
            Self::In(values, _) => cost.add_search(value.longest(), values.len().max(1).ilog2() as usize),
            Self::Like(pattern) => add_cost_of_like(pattern, value.longest(), cost),
            Self::Compare(_, right) => right.add_cost(cost),
        }
    }

    /// The batch's positions at which `value` passes.
    fn passing(&mut self, value: &mut BoundExpr, batch: &Batch, [left, right]: &mut [Vector; 2]) -> Result<Mask> {
        if let (Self::Fingerprints(bitmap), BoundExpr::Fingerprint(fingerprint)) = (&*self, &mut *value) {
            return Ok(Mask::of_bits(bitmap, fingerprint.read(batch, left)?));
        }
        value.eval(batch, left)?;
        if let Self::Compare(_, bound_expr) = self {
            bound_expr.eval(batch, right)?;
        }
        if let Some(passed) = self.passing_words(left, right) {
            return Ok(passed);
        }
        let likely = if left.is_text { None } else { self.maybe_in_list(&left.words) };
        let mut passed = likely.unwrap_or_else(|| Mask::first(batch.len()));
        keep(&mut passed, |_, position| self.passes(left, right, position));
        Ok(passed)
    }

    /// The positions that pass, if vector instructions can tell.
    fn passing_words(&self, left: &Vector, right: &Vector) -> Option<Mask> {
        let mut passed = match self {
            Self::IsNull => return Some(Mask::first(left.len()).without(&left.present())),
            _ if left.is_text => return None,
            Self::Range(low, high) => {
                let edge = |bound: &Bound<Cell>, inwards: i128, open: i64| match *bound {
                    Bound::Included(Cell::Word(word)) => Some(i128::from(word)),
                    Bound::Excluded(Cell::Word(word)) => Some(i128::from(word) + inwards),
                    Bound::Unbounded => Some(i128::from(open)),
                    _ => None,
                };
                let (low, high) = (edge(low, 1, i64::MIN)?, edge(high, -1, i64::MAX)?);
                let (Ok(low), Ok(high)) = (i64::try_from(low), i64::try_from(high)) else { return Some(Mask::NONE) };
                vectorized(
                    #[inline(always)]
                    || Mask::of(&left.words, |word| (low <= word) & (word <= high)),
                )
            }
            Self::Compare(wanted, _) => {
                let (flags, pairs) = (&mut [false; BLOCK][..left.len()], left.words.iter().zip(&right.words));
                let mut passed = vectorized(
                    #[inline(always)]
                    || {
                        match wanted {
                            Ordering::Equal => flags.iter_mut().zip(pairs).for_each(|(flag, (a, b))| *flag = a == b),
                            Ordering::Less => flags.iter_mut().zip(pairs).for_each(|(flag, (a, b))| *flag = a < b),
                            Ordering::Greater => flags.iter_mut().zip(pairs).for_each(|(flag, (a, b))| *flag = a > b),
                        }
                        Mask::of(flags, |flag| flag)
                    },
                );
                passed &= &right.present();
                passed
            }
            Self::In(values, _) if values.len() <= FEW_KEYS => {
                let mut passed = Mask::NONE;
                for value in *values {
                    let Cell::Word(wanted) = value.into() else { return None };
                    passed |= &vectorized(
                        #[inline(always)]
                        || Mask::of(&left.words, |word| word == wanted),
                    );
                }
                passed
            }
            Self::In(..) | Self::Fingerprints(_) | Self::Like(_) => return None,
        };
        passed &= &left.present();
        Some(passed)
    }

    /// For an `IN`, returns the positions of the words that may be in its list. There may be false positives.
    fn maybe_in_list(&mut self, words: &[i64]) -> Option<Mask> {
        let Self::In(values, bitmap) = self else { return None };
        let place = |word: i64| (word as u16 as usize / 64, word as u16 % 64);
        if bitmap.is_empty() {
            bitmap.resize(1 << 10, 0);
            for value in values.iter() {
                if let Cell::Word(word) = value.into() {
                    bitmap[place(word).0] |= 1 << place(word).1;
                }
            }
        }
        Some(Mask::of(words, |word| bitmap[place(word).0] >> place(word).1 & 1 == 1))
    }

    fn passes(&mut self, left: &Vector, right: &Vector, position: usize) -> bool {
        match (left.get(position), self) {
            (Cell::Null, check) => matches!(check, Check::IsNull),
            (_, Check::IsNull) => false,
            (cell, Check::In(values, _)) => values.binary_search_by(|value| Cell::from(value).cmp(&cell)).is_ok(),
            (_, Check::Fingerprints(_)) => unreachable!("they are tested all at once"),
            (cell, Check::Range(low, high)) => (*low, *high).contains(&cell),
            (cell, Check::Like(pattern)) => is_like(pattern, cell),
            (cell, Check::Compare(wanted, _)) => cell.cmp(&right.get(position)) == *wanted,
        }
    }
}
