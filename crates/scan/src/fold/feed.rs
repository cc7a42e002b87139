//! Reads the input of one aggregate from one section, and adds it to the aggregate's state. The input is either raw
//! values or the states that a summary has stored.

use super::{
    key::{Key, KeyScratch},
    tables::CodeHashes,
    text_sources::{ExtremeCodes, HashedCodes},
};
use crate::{
    ScanError,
    error::Result,
    partial::{
        state::{AggregateState, is_of_same_row, operand},
        totals::Targets,
    },
    select::{
        Columns,
        batch::{Batch, compress, nonzero_positions},
        bound_expr::BoundExpr,
        cost::RowCost,
        find_column, full_column,
        memo::Memoized,
        predicate::Predicate,
    },
    summary::{self, Forgotten},
    vector::{Vector, to_word},
};
use baton_segment::{BLOCK, Column, Kind, Mask, Section, vectorized};
use baton_types::{
    ColumnType, Value,
    scan::{Aggregate, Expr, Filter, Function, Operator},
};

/// The worst-case time and memory of one aggregate in one row, apart from its text. That is a row that starts a new
/// group.
pub(super) const AGGREGATE_NANOS: usize = 5;
pub(super) const AGGREGATE_BYTES: usize = 32;
/// Sets and sketches take this much longer.
const SKETCH_NANOS: usize = 50;
/// One of Apache's sketches takes this much for a group's first value.
const APACHE_NANOS: usize = 300;
const APACHE_BYTES: usize = 768;
/// A stored sketch is up to this many times larger once it has been read.
const SKETCH_GROWTH: usize = 4;

/// One aggregate, bound to a section: its `FILTER` clause, and how its input is read.
pub(super) struct Feed<'a> {
    filter: Option<Predicate<'a>>,
    source: AggregateInput<'a>,
}

/// How an aggregate's input is read. Most variants are shortcuts that avoid decoding every value.
enum AggregateInput<'a> {
    /// For `COUNT(*)`, which needs no values.
    Rows,
    /// For `COUNT` of a column, which needs only to know which rows are null.
    Presence(&'a Column),
    Values(BoundExpr<'a>),
    /// For a function of two arguments.
    Pairs(Box<[BoundExpr<'a>; 2]>),
    /// For a function of any number of arguments, with a buffer for each.
    Columns(Vec<BoundExpr<'a>>, Vec<Vector>),
    /// For a sum of longs that are mostly 0. Only the other values are read.
    Nonzero(&'a Column),
    /// For `MIN` or `MAX` of numbers. Only the blocks whose bounds beat the value so far are read.
    ExtremeNumber(&'a Column),
    /// For a sum of a column of longs plus a constant, which cannot overflow in any row.
    Shifted(&'a Column, i64),
    ExtremeText(ExtremeCodes<'a>),
    DistinctText(HashedCodes<'a>),
    /// For an exact distinct count of a column's strings. Like a key, each is hashed once and then known by its code.
    Members(&'a Column, Box<(Key<'a>, KeyScratch)>),
    /// Reuses the values that the previous aggregate has just read, in the same rows.
    SameAsPrevious,
    /// The columns that a summary has stored. `state` is absent if every value was null, or if only the count is
    /// wanted.
    Stored {
        nulls: &'a Column,
        state: Option<&'a Column>,
        needs_state: bool,
        /// See [`summary::remainders`].
        remainders: Vec<&'a Column>,
        forgotten: Forgotten<'a>,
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
    pub hashes: &'a CodeHashes,
    /// If this is set, values below zero count as zero, so that the sum is an upper bound on the sum of any subset of
    /// the rows. A sieve's ceilings need that.
    pub ignores_negatives: bool,
}

impl Grouped<'_> {
    fn adjust(&self, values: &mut Vector) {
        if self.ignores_negatives && !values.is_text {
            // For doubles too, since their words order as they do.
            vectorized(
                #[inline(always)]
                || values.words.iter_mut().for_each(|word| *word = 0.max(*word)),
            );
        }
    }
}

/// Buffers for the groups and weights of some of a batch's rows.
#[derive(Default)]
struct SubsetBuffers {
    targets: Vec<u32>,
    weights: Vec<i64>,
}

impl<'a> Grouped<'a> {
    /// The groups and weights of the rows at some positions. The batch stays as it is.
    fn at(self, positions: &Mask, room: &'a mut SubsetBuffers) -> Self {
        let weights = self.weights.map(|all| {
            compress(all, positions, &mut room.weights);
            room.weights.as_slice()
        });
        Self { targets: self.targets.at(positions, &mut room.targets), weights, ..self }
    }

    /// Subtracts the rows that are not `present` from the count of values, since every row has been counted already.
    fn uncount_nulls(self, present: &Mask, state: &mut AggregateState, room: &mut SubsetBuffers) {
        let nulls = Mask::first(self.batch.len()).without(present);
        if nulls.is_empty() {
            return;
        }
        let nulls = if present.is_empty() { self } else { self.at(&nulls, room) };
        state.counted.subtract_rows(self.groups, nulls.targets, nulls.weights);
    }

    /// As [`Self::at`], but free if no row is left out.
    fn only(self, present: &Mask, room: &'a mut SubsetBuffers) -> Self {
        if present.count() == self.batch.len() { self } else { self.at(present, room) }
    }
}

#[derive(Default)]
pub(super) struct FeedScratch {
    subset: Batch,
    room: SubsetBuffers,
    source: InputScratch,
}

#[derive(Default)]
struct InputScratch {
    /// The last values that were read, without the nulls, and their positions in the batch.
    values: Vector,
    present: Option<Mask>,
    spare: Vector,
    codes: Vec<u32>,
    present_codes: Vec<u32>,
    nonzero: (Vec<u16>, Vec<i64>),
    room: SubsetBuffers,
}

impl<'a> Feed<'a> {
    pub fn bind(
        function: &'a Function,
        filter: &'a Filter,
        before: Option<&'a Aggregate>,
        columns: Columns<'a>,
    ) -> Result<Self> {
        let counts = |function: &Function| matches!(function, Function::Count(_));
        let read_already = before.is_some_and(|it| {
            let alike = operand(&it.function) == operand(function) && it.filter == *filter;
            alike && !counts(&it.function) && AggregateInput::shortcut(&it.function, columns).is_none()
        });
        let unwrapped = columns.summary().map_or(Ok(None), |section| Forgotten::unwrap(function, section, columns))?;
        let (plain, forgotten) = unwrapped.unzip();
        let stored = match columns.summary() {
            Some(section) => {
                summary::stored_in(section, plain.as_ref().unwrap_or(function))?.map(|stored| (section, stored))
            }
            None => None,
        };
        let source = match (operand(function), stored) {
            // Its state is that of the aggregate before, so it is never fed.
            (None, None) if before.is_some_and(|it| is_of_same_row(&it.function, function) && it.filter == *filter) => {
                AggregateInput::Rows
            }
            (None, None) => match function.arguments() {
                all if matches!(function, Function::FirstRow(..)) => AggregateInput::Columns(
                    all.iter().map(|it| BoundExpr::bind(it, columns)).collect::<Result<_>>()?,
                    vec![Vector::default(); all.len()],
                ),
                // The steps of most funnels are told apart by one column.
                [time, bits] if matches!(function, Function::Funnel(..)) => AggregateInput::Pairs(Box::new([
                    BoundExpr::bind(time, columns)?,
                    Memoized::wrap(BoundExpr::bind(bits, columns)?, bits, columns)?,
                ])),
                [first, second] => AggregateInput::Pairs(Box::new([
                    BoundExpr::bind(first, columns)?,
                    BoundExpr::bind(second, columns)?,
                ])),
                _ => AggregateInput::Rows,
            },
            (_, Some((section, (nulls, state)))) => AggregateInput::Stored {
                nulls: full_column(section, &nulls)?,
                needs_state: state.is_some(),
                forgotten: forgotten.unwrap_or_default(),
                remainders: match state.as_ref().filter(|it| it.kind == Kind::Double) {
                    Some(sum) => summary::remainders::of(section, &sum.name)?,
                    None => Vec::new(),
                },
                state: state.map_or(Ok(None), |state| find_column(section, &state.name, state.kind))?,
            },
            (Some(_), None) if read_already && columns.summary().is_none() => AggregateInput::SameAsPrevious,
            (Some(value), None) => match BoundExpr::bind(value, columns)? {
                BoundExpr::Column(column) if counts(function) => AggregateInput::Presence(column),
                bound_expr => AggregateInput::shortcut(function, columns).unwrap_or(AggregateInput::Values(bound_expr)),
            },
        };
        Ok(Self { filter: (!filter.is_true()).then(|| Predicate::bind(filter, columns)).transpose()?, source })
    }

    /// Whether it would read less than every value.
    pub fn has_shortcut(function: &'a Function, columns: Columns<'a>) -> bool {
        AggregateInput::shortcut(function, columns).is_some()
    }

    /// Adds the most that one row can cost, in the aggregate of `function`.
    pub fn add_cost(&mut self, function: &Function, columns: Columns, cost: &mut RowCost) -> Result<()> {
        cost.add(AGGREGATE_NANOS, AGGREGATE_BYTES);
        if matches!(
            function,
            Function::CountDistinct(..)
                | Function::ApproxDistinct(_)
                | Function::ApproxQuantile(..)
                | Function::Moments(..)
        ) {
            cost.add(SKETCH_NANOS, AGGREGATE_BYTES);
        }
        if matches!(function, Function::Sketch(..)) {
            cost.add(APACHE_NANOS, APACHE_BYTES);
        }
        if let Some(filter) = &mut self.filter {
            filter.add_cost(cost);
        }
        match (&mut self.source, operand(function)) {
            (AggregateInput::Values(bound_expr), _) => {
                bound_expr.add_cost(cost);
                cost.add_text(bound_expr.longest());
            }
            (AggregateInput::Pairs(pair), _) => add_cost_of_arguments(&mut **pair, cost),
            (AggregateInput::Columns(all, _), _) => add_cost_of_arguments(all, cost),
            (AggregateInput::ExtremeText(codes), _) => {
                cost.add_value_of(codes.column);
                // The state keeps a copy.
                cost.add_text(codes.column.dictionary().longest());
            }
            (AggregateInput::DistinctText(codes), _) => {
                codes.add_cost(cost);
                cost.add_value_of(codes.column);
            }
            (AggregateInput::Members(_, key), _) => key.0.add_cost(cost),
            (AggregateInput::SameAsPrevious, Some(value)) if value.kind() == ColumnType::String => {
                cost.add_text(BoundExpr::bind(value, columns)?.longest());
            }
            (AggregateInput::Stored { state: Some(state), .. }, _) => {
                cost.add_text(SKETCH_GROWTH * state.dictionary().longest());
            }
            _ => {}
        }
        Ok(())
    }

    /// Drops what is cached for each group, which is invalid once the partial's groups have been numbered anew.
    pub fn forget_groups(&mut self) {
        if let AggregateInput::ExtremeText(codes) = &mut self.source {
            codes.forget_groups();
        }
    }

    pub fn feed(&mut self, state: &mut AggregateState, rows: Grouped, scratch: &mut FeedScratch) -> Result<()> {
        let FeedScratch { subset, room, source } = scratch;
        let Some(filter) = &mut self.filter else { return self.source.feed(state, rows, source) };
        let passing = filter.passing(rows.batch, Mask::first(rows.batch.len()))?;
        if passing.is_empty() {
            return Ok(());
        }
        let passed = rows.only(&passing, room);
        state.counted.add_rows(rows.groups, passed.targets, passed.weights);
        if matches!(self.source, AggregateInput::Rows) {
            return Ok(());
        }
        if passing.count() == rows.batch.len() {
            return self.source.feed(state, rows, source);
        }
        rows.batch.subset(passing.list(&mut [0; BLOCK]), subset);
        self.source.feed(state, Grouped { batch: subset, ..passed }, source)
    }
}

impl<'a> AggregateInput<'a> {
    /// Returns a source that is quicker than reading every value, if there is one. Such a source leaves no values for
    /// [`Self::SameAsPrevious`] to reuse.
    fn shortcut(function: &'a Function, columns: Columns<'a>) -> Option<Self> {
        let section = columns.section().filter(|section| section.summary().is_none())?;
        let wanted = match (function, operand(function)?) {
            (_, Expr::Column(wanted)) => wanted,
            (Function::Sum(_) | Function::Avg(_), computed) if !columns.are_shared() => {
                return Self::shifted(computed, section);
            }
            _ => return None,
        };
        let column = section.column(&wanted.name).ok()??;
        match (column.kind(), function) {
            (Kind::String, Function::CountDistinct(value, _)) => {
                Some(Self::Members(column, Box::new((Key::bind(value, columns).ok()?, KeyScratch::default()))))
            }
            (Kind::String, Function::Min(_)) => Some(Self::ExtremeText(ExtremeCodes::new(column, false, columns))),
            (Kind::String, Function::Max(_)) => Some(Self::ExtremeText(ExtremeCodes::new(column, true, columns))),
            (Kind::String, Function::ApproxDistinct(_)) => Some(Self::DistinctText(HashedCodes::new(column, columns))),
            _ if column.has_nulls() || columns.are_shared() => None,
            (Kind::Long, Function::Sum(_) | Function::Avg(_)) if column.is_mostly_zero() => Some(Self::Nonzero(column)),
            (Kind::Long | Kind::Double, Function::Min(_) | Function::Max(_)) => Some(Self::ExtremeNumber(column)),
            _ => None,
        }
    }

    fn shifted(value: &Expr, section: &'a Section) -> Option<Self> {
        let Expr::Arithmetic(left, operator, right) = value else { return None };
        let (Expr::Column(wanted), &Expr::Literal(Value::Long(constant), _)) = (&**left, &**right) else { return None };
        let shift = match operator {
            Operator::Add => constant,
            Operator::Subtract => constant.checked_neg()?,
            _ => return None,
        };
        let column = section.column(&wanted.name).ok()??;
        let fits = column.min().checked_add(shift).is_some() && column.max().checked_add(shift).is_some();
        (fits && column.kind() == Kind::Long && !column.has_nulls()).then_some(Self::Shifted(column, shift))
    }

    fn feed(&mut self, state: &mut AggregateState, rows: Grouped, scratch: &mut InputScratch) -> Result<()> {
        let InputScratch { values, spare, codes, present_codes, room, .. } = scratch;
        let Grouped { batch, targets, groups, .. } = rows;
        match self {
            Self::Rows => {}
            Self::Stored { nulls, state: stored, needs_state, forgotten, remainders } => {
                feed_stored(state, rows, nulls, (*needs_state).then_some(*stored), forgotten, scratch)?;
                let InputScratch { values, room, .. } = scratch;
                for remainder in if state.is_exact() { &remainders[..] } else { &[] } {
                    let present = batch.present_values(remainder, values);
                    if !present.is_empty() {
                        rows.adjust(values);
                        state.add(groups, rows.only(&present, room).targets, values, None);
                    }
                }
            }
            Self::Presence(column) => rows.uncount_nulls(&batch.valid(column), state, room),
            Self::Values(BoundExpr::Column(column)) => {
                scratch.present = Some(batch.present_values(column, values));
                feed_values(state, rows, scratch);
            }
            Self::Values(bound_expr) => {
                bound_expr.eval(batch, values)?;
                scratch.present = Some(values.drop_nulls(spare));
                feed_values(state, rows, scratch);
            }
            Self::Pairs(pair) => {
                pair[0].eval(batch, values)?;
                pair[1].eval(batch, spare)?;
                state.add_pairs(targets, [values, spare], rows.weights);
            }
            Self::Columns(all, buffers) => {
                all.iter_mut().zip(&mut *buffers).try_for_each(|(bound_expr, to)| bound_expr.eval(batch, to))?;
                state.add_rows(targets, buffers);
            }
            Self::SameAsPrevious => feed_values(state, rows, scratch),
            Self::Nonzero(column) => {
                let (positions, keys) = batch.nonzero(column, &mut scratch.nonzero);
                values.reset(ColumnType::Long);
                values.words.extend_from_slice(keys);
                rows.adjust(values);
                state.add(groups, targets.listed(positions, &mut room.targets), values, None);
            }
            Self::ExtremeNumber(column) => {
                let may_change = state.may_change(targets);
                let word = |key| if column.kind() == Kind::Double { to_word(column.double(key)) } else { key };
                let matter = |(min, max)| may_change((word(min), word(max)));
                values.clear_text(false);
                if matter((column.min(), column.max())) && batch.keys_where(column, matter, &mut values.words) {
                    column.unscale(&mut values.words);
                    state.add(groups, targets, values, None);
                }
            }
            Self::Shifted(column, shift) => match targets {
                Targets::Same { group, .. } if !rows.ignores_negatives => {
                    state.add_to_sum(group, batch.cached_sum(column) + i128::from(*shift) * batch.len() as i128);
                }
                _ => {
                    values.reset(ColumnType::Long);
                    values.words.extend(batch.cached_keys(column).iter().map(|key| key + *shift));
                    rows.adjust(values);
                    state.add(groups, targets, values, None);
                }
            },
            Self::ExtremeText(extreme) if !extreme.may_change(rows) => {
                rows.uncount_nulls(&batch.valid(extreme.column), state, room);
            }
            Self::ExtremeText(extreme) => {
                let rows = read_codes(extreme.column, state, rows, (codes, present_codes), room);
                extreme.feed(state, rows, present_codes, values);
            }
            Self::Members(column, key) => {
                let present = batch.valid(column);
                rows.uncount_nulls(&present, state, room);
                if !present.is_empty() {
                    key.0.ids(batch, (state.members(), None), &mut key.1, codes)?;
                    compress(codes, &present, present_codes);
                    state.add_members(groups, rows.only(&present, room).targets, present_codes);
                }
            }
            Self::DistinctText(hashed) => {
                let rows = read_codes(hashed.column, state, rows, (codes, present_codes), room);
                hashed.hash(present_codes, rows.hashes, values);
                state.add_sparse_entries(rows.targets, present_codes);
            }
        }
        Ok(())
    }
}

fn add_cost_of_arguments(arguments: &mut [BoundExpr], cost: &mut RowCost) {
    for bound_expr in arguments {
        bound_expr.add_cost(cost);
        cost.add(SKETCH_NANOS, AGGREGATE_BYTES);
        // The state may keep a copy.
        cost.add_text(2 * bound_expr.longest());
    }
}

/// Feeds the values that the scratch has.
fn feed_values(state: &mut AggregateState, rows: Grouped, scratch: &mut InputScratch) {
    let InputScratch { values, present, room, .. } = scratch;
    let present = present.as_ref().expect("values have been read");
    rows.uncount_nulls(present, state, room);
    if !present.is_empty() {
        let rows = rows.only(present, room);
        rows.adjust(values);
        state.add(rows.groups, rows.targets, values, rows.weights);
    }
}

/// Replaces `present_codes` with the codes that are not null, takes the nulls off the count, and returns the other
/// rows.
fn read_codes<'r>(
    column: &Column,
    state: &mut AggregateState,
    rows: Grouped<'r>,
    (all_codes, present_codes): (&mut Vec<u32>, &mut Vec<u32>),
    room: &'r mut SubsetBuffers,
) -> Grouped<'r> {
    if !column.has_nulls() {
        rows.batch.codes(column, 0, present_codes);
        return rows;
    }
    rows.batch.codes(column, 0, all_codes);
    let present = nonzero_positions(all_codes);
    compress(all_codes, &present, present_codes);
    rows.uncount_nulls(&present, state, room);
    rows.only(&present, room)
}

fn feed_stored(
    state: &mut AggregateState,
    rows @ Grouped { batch, targets, weights, groups, .. }: Grouped,
    nulls: &Column,
    stored: Option<Option<&Column>>,
    forgotten: &mut Forgotten,
    InputScratch { values, room, .. }: &mut InputScratch,
) -> Result<()> {
    if nulls.max() != 0 || matches!(stored, Some(None)) {
        batch.keys(nulls, &mut values.words);
        if matches!(stored, Some(None)) && Some(values.words.as_slice()) != weights {
            return Err(ScanError::Internal("a summary was asked for an aggregate that it does not keep".into()));
        }
        // Counts take memory, which must not tell a user with a row filter whether other rows have nulls.
        if values.words.iter().any(|&nulls| nulls != 0) {
            state.counted.subtract_rows(groups, targets, Some(&values.words));
        }
    }
    let Some(Some(stored)) = stored else { return Ok(()) };
    let present = batch.present_values(stored, values);
    if present.is_empty() {
        return Ok(());
    }
    rows.adjust(values);
    forgotten.remove_from(values, batch, present)?;
    let outcome = state.add_stored(groups, rows.only(&present, room).targets, values);
    outcome.map_err(|_| baton_segment::Error::Corrupt("a stored sketch is malformed".into()).into())
}
