//! Feeds one aggregate from one section: with its raw values, or with what a summary stored.

use crate::{
    ScanError,
    error::Result,
    partial::{
        state::{State, operand},
        totals::Targets,
    },
    select::{
        Columns,
        batch::{Batch, take},
        cost::RowCost,
        find_column, full_column,
        term::Term,
        test::Test,
    },
    summary,
    vector::Vector,
};
use baton_segment::{BLOCK, Column, Kind, Mask, vectorized};
use baton_types::{
    ColumnType,
    scan::{Aggregate, Expr, Filter, Function},
};

/// The most that one row takes for each aggregate, apart from its text, if it starts a group.
const AGGREGATE_NANOS: usize = 5;
const AGGREGATE_BYTES: usize = 32;
/// Sets and sketches take this much longer.
const SKETCH_NANOS: usize = 50;
/// A stored sketch is up to this many times larger once it has been read.
const SKETCH_GROWTH: usize = 4;

pub(super) struct Feed<'a> {
    filter: Option<Test<'a>>,
    source: Source<'a>,
}

enum Source<'a> {
    Rows,
    /// Only whether they are null matters.
    Presence(&'a Column),
    Values(Term<'a>),
    /// For a sum of longs that are mostly 0: only the others.
    Nonzero(&'a Column),
    /// For the least or greatest long: only the blocks whose bounds pass what is known.
    Outliers(&'a Column),
    /// The values that the aggregate before has just read, in the same rows.
    Again,
    /// The state is absent if every value was null, or if the count is all that is wanted.
    Stored {
        nulls: &'a Column,
        state: Option<&'a Column>,
        needs_state: bool,
    },
}

/// Some rows, their groups, and in a summary how many raw rows each stands for.
#[derive(Clone, Copy)]
pub(super) struct Grouped<'a> {
    pub batch: &'a Batch,
    pub targets: Targets<'a>,
    pub weights: Option<&'a [i64]>,
    /// How many groups the partial has.
    pub groups: usize,
    /// Values below zero count as zero, so that a sum bounds that of any of the rows.
    pub only_gains: bool,
}

impl Grouped<'_> {
    fn adjust(&self, values: &mut Vector) {
        if self.only_gains && !values.is_text {
            // For doubles too, since their words order as they do.
            vectorized(
                #[inline(always)]
                || values.words.iter_mut().for_each(|word| *word = 0.max(*word)),
            );
        }
    }
}

#[derive(Default)]
pub(super) struct FeedScratch {
    passed: Vec<u16>,
    subset: Batch,
    targets: Vec<u32>,
    weights: Vec<i64>,
    source: SourceScratch,
}

#[derive(Default)]
struct SourceScratch {
    values: Vector,
    nonzero: (Vec<u16>, Vec<i64>),
    targets: Vec<u32>,
}

/// The groups of the rows at some positions.
fn targets_at<'a>(all: Targets, positions: &[u16], room: &'a mut Vec<u32>) -> Targets<'a> {
    match all {
        Targets::Same { group, .. } => Targets::Same { group, rows: positions.len() },
        Targets::Few { each, .. } | Targets::Each(each) => {
            take(each, positions, room);
            Targets::of(room)
        }
    }
}

impl<'a> Feed<'a> {
    pub fn bind(
        function: &'a Function,
        filter: &'a Filter,
        before: Option<&Aggregate>,
        columns: Columns<'a>,
    ) -> Result<Self> {
        let counts = |function: &Function| matches!(function, Function::Count(_));
        let read_already = before.is_some_and(|it| {
            let alike = operand(&it.function) == operand(function) && it.filter == *filter;
            alike && !counts(&it.function) && Source::partly(&it.function, columns).is_none()
        });
        let stored = match columns.summary() {
            Some(section) => summary::stored_in(section, function)?.map(|stored| (section, stored)),
            None => None,
        };
        let source = match (operand(function), stored) {
            (None, _) => Source::Rows,
            (_, Some((section, (nulls, state)))) => Source::Stored {
                nulls: full_column(section, &nulls)?,
                needs_state: state.is_some(),
                state: state.map_or(Ok(None), |state| find_column(section, &state.name, state.kind))?,
            },
            (Some(_), None) if read_already && columns.summary().is_none() => Source::Again,
            (Some(value), None) => match Term::bind(value, columns)? {
                Term::Column(column) if counts(function) => Source::Presence(column),
                term => Source::partly(function, columns).unwrap_or(Source::Values(term)),
            },
        };
        Ok(Self { filter: (!filter.is_true()).then(|| Test::bind(filter, columns)).transpose()?, source })
    }

    /// Adds the most that one row can cost, in the aggregate of `function`.
    pub fn add_cost(&mut self, function: &Function, columns: Columns, cost: &mut RowCost) -> Result<()> {
        cost.add(AGGREGATE_NANOS, AGGREGATE_BYTES);
        if matches!(function, Function::CountDistinct(_) | Function::ApproxDistinct(_) | Function::ApproxQuantile(..)) {
            cost.add(SKETCH_NANOS, AGGREGATE_BYTES);
        }
        if let Some(filter) = &mut self.filter {
            filter.add_cost(cost);
        }
        match (&mut self.source, operand(function)) {
            (Source::Values(term), _) => {
                term.add_cost(cost);
                cost.add_text(term.longest());
            }
            (Source::Again, Some(value)) if value.kind() == ColumnType::String => {
                cost.add_text(Term::bind(value, columns)?.longest());
            }
            (Source::Stored { state: Some(state), .. }, _) => {
                cost.add_text(SKETCH_GROWTH * state.dictionary().longest());
            }
            _ => {}
        }
        Ok(())
    }

    pub fn feed(&mut self, state: &mut State, rows: Grouped, scratch: &mut FeedScratch) -> Result<()> {
        let FeedScratch { passed, subset, targets, weights, source } = scratch;
        let Some(filter) = &mut self.filter else { return self.source.feed(state, rows, source) };
        let passing = filter.passing(rows.batch, Mask::first(rows.batch.len()))?;
        if let (Source::Rows, Targets::Same { group, .. }, None) = (&self.source, rows.targets, rows.weights) {
            state.counted.add(group, passing.count() as i64);
            return Ok(());
        }
        passed.resize(BLOCK, 0);
        let passed = passing.list(passed.first_chunk_mut().expect("just made room"));
        if passed.is_empty() {
            return Ok(());
        }
        let targets = targets_at(rows.targets, passed, targets);
        let weights = rows.weights.map(|all| {
            take(all, passed, weights);
            weights.as_slice()
        });
        state.counted.add_rows(rows.groups, targets, weights);
        if matches!(self.source, Source::Rows) {
            return Ok(());
        }
        rows.batch.subset(passed, subset);
        self.source.feed(state, Grouped { batch: subset, targets, weights, ..rows }, source)
    }
}

impl<'a> Source<'a> {
    /// A source that leaves out values that cannot change the aggregate, if there is one.
    fn partly(function: &Function, columns: Columns<'a>) -> Option<Self> {
        let section = columns.section().filter(|section| section.summary().is_none())?;
        let Expr::Column(column) = operand(function)? else { return None };
        let column = section.column(&column.name).ok()?.filter(|it| it.kind() == Kind::Long && !it.has_nulls())?;
        match function {
            Function::Sum(_) | Function::Avg(_) if column.is_mostly_zero() => Some(Self::Nonzero(column)),
            Function::Min(_) | Function::Max(_) => Some(Self::Outliers(column)),
            _ => None,
        }
    }

    /// Every row has been counted already, so this takes the nulls off again.
    fn feed(&mut self, state: &mut State, rows: Grouped, scratch: &mut SourceScratch) -> Result<()> {
        let values = &mut scratch.values;
        let Grouped { batch, targets, weights, groups, .. } = rows;
        match self {
            Self::Rows => return Ok(()),
            Self::Stored { nulls, state: stored, needs_state } => {
                return feed_stored(state, rows, nulls, (*needs_state).then_some(*stored), values);
            }
            Self::Presence(column) => {
                values.clear_text(false);
                values.words.resize(batch.len(), 0);
                batch.mark_nulls(column, values);
            }
            Self::Values(term) => term.eval(batch, values)?,
            Self::Nonzero(column) => {
                let (positions, keys) = batch.nonzero(column, &mut scratch.nonzero);
                values.reset(ColumnType::Long);
                values.words.extend_from_slice(keys);
                rows.adjust(values);
                state.add(groups, targets_at(targets, positions, &mut scratch.targets), values, None);
                return Ok(());
            }
            Self::Outliers(column) => {
                let matter = state.may_change(targets);
                values.clear_text(false);
                if !matter((column.min(), column.max())) || !batch.keys_where(column, matter, &mut values.words) {
                    return Ok(());
                }
            }
            Self::Again => {}
        }
        rows.adjust(values);
        if values.nulls.is_empty() {
            state.add(groups, targets, values, weights);
            return Ok(());
        }
        targets.for_each(|row, group| {
            if values.is_null(row) {
                state.counted.add(group, -weights.map_or(1, |weights| weights[row]));
            }
        });
        let (present, owners) = present(values, targets);
        let weights = weights.map(|weights| present.iter().map(|&row| weights[row as usize]).collect::<Vec<_>>());
        state.add(groups, Targets::of(&owners), &values.take(present.into_iter()), weights.as_deref());
        Ok(())
    }
}

/// The rows that are not null, and their groups.
fn present(values: &Vector, targets: Targets) -> (Vec<u32>, Vec<u32>) {
    let mut present = (Vec::with_capacity(values.len()), Vec::with_capacity(values.len()));
    targets.for_each(|row, group| present.extend((!values.is_null(row)).then_some((row as u32, group))));
    present
}

fn feed_stored(
    state: &mut State,
    rows @ Grouped { batch, targets, weights, groups, .. }: Grouped,
    nulls: &Column,
    stored: Option<Option<&Column>>,
    values: &mut Vector,
) -> Result<()> {
    if nulls.max() != 0 || matches!(stored, Some(None)) {
        batch.keys(nulls, &mut values.words);
        if matches!(stored, Some(None)) && Some(values.words.as_slice()) != weights {
            return Err(ScanError::Internal("a summary was asked for an aggregate that it does not keep".into()));
        }
        values.words.iter_mut().for_each(|nulls| *nulls = nulls.wrapping_neg());
        state.counted.add_rows(groups, targets, Some(&values.words));
    }
    let Some(Some(stored)) = stored else { return Ok(()) };
    batch.values(stored, values);
    rows.adjust(values);
    let outcome = if values.nulls.is_empty() {
        state.add_stored(groups, targets, values)
    } else {
        let (present, owners) = present(values, targets);
        state.add_stored(groups, Targets::of(&owners), &values.take(present.into_iter()))
    };
    outcome.map_err(|_| baton_segment::Error::Corrupt("a stored sketch is malformed".into()).into())
}
