//! Expressions that are bound to the columns of one section or frame, and their evaluation a batch at a time.

use super::{
    Columns,
    arithmetic::{self, Linear},
    batch::Batch,
    call::BoundCall,
    columns_read::is_one_bucket,
    cost::{self, RowCost},
    draw_column, find_column,
    fingerprint::BoundFingerprint,
    memo::Memoized,
    numbers::{Numbers, bits_of},
    predicate::Predicate,
    sample::BoundSampleCall,
    time_column,
};
use crate::{
    ScanError,
    error::Result,
    frame::Frame,
    vector::{Cell, Vector, to_double},
};
use baton_segment::{BLOCK, Column, Mask};
use baton_types::{
    ColumnType, DRAW, Grain, Interval, TIME,
    scan::{Expr, Operator},
};

/// The worst-case time for one row of any expression.
const VALUE_NANOS: usize = 3;
/// The further time to find a row's time bucket in UTC.
const TIME_NANOS: usize = 30;
/// The further time to find a row's time bucket in a time zone.
const ZONED_TIME_NANOS: usize = 200;
/// A cheap `CASE` with up to so many conditions is computed sooner than it is looked up.
const FEW_BRANCHES: usize = 4;
/// Picking a row out of a batch takes about as long as computing a cheap expression in so many.
const ROWS_PER_PICKED_ROW: usize = 16;

/// An [`Expr`] whose column names have been resolved, so that it can be evaluated.
pub(crate) enum BoundExpr<'a> {
    Constant(Cell<'a>, ColumnType),
    Column(&'a Column),
    /// A column of the stage before, by its position.
    Earlier(&'a Frame, usize),
    TimeFloor(&'a Column, &'a Grain),
    Call(Box<BoundCall<'a>>),
    Sample(Box<BoundSampleCall<'a>>),
    Fingerprint(Box<BoundFingerprint<'a>>),
    Memoized(Box<Memoized<'a>>),
    ToDouble(Box<Self>),
    Linear(Linear<'a>),
    Arithmetic {
        sides: Box<[Self; 2]>,
        operator: Operator,
        of_doubles: bool,
        right: Box<Numbers>,
    },
    /// The last branch's predicate always holds. The numbers are room for those of a branch.
    Case(Vec<Branch<'a, (Self, Partly)>>, ColumnType, Box<Numbers>),
}

/// One branch of a `CASE`.
pub(crate) struct Branch<'a, T> {
    when: Predicate<'a>,
    pub then: T,
    /// The worst-case time for one row that `then` does not meter itself, once [`Self::add_cost`] has found it.
    nanos: usize,
}

impl<'a, T> Branch<'a, T> {
    pub fn new(when: Predicate<'a>, then: T) -> Self {
        Self { when, then, nanos: 0 }
    }

    pub fn add_cost(&mut self, cost: &mut RowCost, add_then: impl FnOnce(&mut T, &mut RowCost)) {
        self.when.add_cost(cost);
        let before = cost.unmetered_nanos();
        add_then(&mut self.then, cost);
        self.nanos = cost.unmetered_nanos().saturating_sub(before);
        cost.add_metered(self.nanos);
    }

    /// Takes the rows that come to this branch out of `rest`, and lists their positions in the batch.
    pub fn take<'r>(&mut self, batch: &Batch, rest: &mut Mask, room: &'r mut [u16; BLOCK]) -> Result<&'r [u16]> {
        Ok(self.take_mask(batch, rest)?.list(room))
    }

    pub fn take_mask(&mut self, batch: &Batch, rest: &mut Mask) -> Result<Mask> {
        let passed = self.when.passing(batch, *rest)?;
        *rest = rest.without(&passed);
        cost::meter(passed.count(), self.nanos);
        Ok(passed)
    }
}

/// Computes an expression that is wanted only in some rows of a batch, and must not fail for the others.
pub(crate) struct Partly {
    of_doubles: bool,
    /// Whether to compute it in all rows, unless few are wanted. That ends when it first fails.
    tries_all: bool,
}

impl Partly {
    pub fn of(expr: &Expr) -> Self {
        Self { of_doubles: expr.kind() == ColumnType::Double, tries_all: is_cheap(expr) }
    }

    /// As [`BoundExpr::numbers`]. Returns the positions at which they are right: at least the `wanted`.
    pub fn numbers(&mut self, of: &mut BoundExpr, batch: &Batch, wanted: &Mask, to: &mut Numbers) -> Result<Mask> {
        let count = wanted.count();
        if count == batch.len() || self.tries_all && count * ROWS_PER_PICKED_ROW >= batch.len() {
            match of.numbers(batch, self.of_doubles, to) {
                Err(ScanError::Invalid(_)) if count < batch.len() => self.tries_all = false,
                outcome => return outcome.map(|()| Mask::first(batch.len())),
            }
        }
        self.pick(of, batch, wanted, to).map(|()| *wanted)
    }

    #[inline(never)]
    fn pick(&self, of: &mut BoundExpr, batch: &Batch, wanted: &Mask, to: &mut Numbers) -> Result<()> {
        let (room, mut picked) = (&mut [0; BLOCK], Batch::default());
        let listed = wanted.list(room);
        if !listed.is_empty() {
            batch.subset(listed, &mut picked);
            of.numbers(&picked, self.of_doubles, to)?;
        }
        to.spread(wanted, listed, batch.len());
        Ok(())
    }
}

/// Whether an expression has nothing but numbers, their operators and `CASE`.
pub(crate) fn is_cheap(expr: &Expr) -> bool {
    let mut is_cheap = true;
    expr.walk(&mut |part| {
        is_cheap &= match part {
            Expr::Column(_) | Expr::Literal(..) => part.kind().stored() != ColumnType::String,
            _ => matches!(part, Expr::ToDouble(_) | Expr::Arithmetic(..) | Expr::Case(..)),
        };
    });
    is_cheap
}

/// Whether evaluating `expr` can return an error.
pub(super) fn can_fail(expr: &Expr) -> bool {
    match expr {
        Expr::Column(_) | Expr::Literal(..) | Expr::TimeFloor(_) => false,
        Expr::ToDouble(inner) => can_fail(inner),
        Expr::Lookup(lookup) => can_fail(&lookup.key),
        Expr::Sample(call) => call.arguments.iter().any(can_fail),
        Expr::Fingerprint(it) => it.strings.iter().any(can_fail),
        Expr::Arithmetic(..) | Expr::Case(..) | Expr::Call(_) => true,
    }
}

/// Fails unless both operands are stored as the same kind. Otherwise one's bits would be read as the other's type.
pub(crate) fn same_kind(left: &Expr, right: &Expr) -> Result<()> {
    let stored = |expr: &Expr| baton_segment::Kind::from(expr.kind());
    if stored(left) != stored(right) {
        return Err(ScanError::Internal(format!("the scan mixes {} and {}", left.kind(), right.kind())));
    }
    Ok(())
}

impl<'a> BoundExpr<'a> {
    pub fn bind(expr: &'a Expr, columns: Columns<'a>) -> Result<Self> {
        Ok(match expr {
            Expr::Column(column) if column.name == TIME && columns.summary().is_some() => {
                return Err(ScanError::Internal("a summary does not know the times of its rows".into()));
            }
            Expr::Column(column) => match columns {
                Columns::Frame(frame) => Self::Earlier(frame, frame.position(column)?),
                Columns::Section(section) | Columns::Shared(section) if column.name == DRAW => {
                    Self::Column(draw_column(section)?)
                }
                Columns::Section(section) | Columns::Shared(section) => {
                    match find_column(section, &column.name, column.kind.into())? {
                        Some(found) => Self::Column(found),
                        None => Self::Constant(Cell::Null, expr.kind()),
                    }
                }
            },
            Expr::Literal(value, kind) => Self::Constant(value.into(), *kind),
            Expr::TimeFloor(grain) => {
                let timeless = || ScanError::Internal("a later stage does not know the times of its rows".into());
                Self::TimeFloor(time_column(columns.section().ok_or_else(timeless)?)?, grain)
            }
            Expr::Call(call) => Memoized::wrap(Self::Call(Box::new(BoundCall::bind(call, columns)?)), expr, columns)?,
            Expr::Sample(call) => {
                let bound_expr = Self::Sample(Box::new(BoundSampleCall::bind(call, columns)?));
                // Hashing a string costs more than looking its result up, but no function of numbers does.
                let has_text = call.arguments.iter().any(|it| it.kind() == ColumnType::String);
                if has_text { Memoized::wrap(bound_expr, expr, columns)? } else { bound_expr }
            }
            Expr::Fingerprint(it) => Self::Fingerprint(Box::new(BoundFingerprint::bind(it, columns)?)),
            Expr::Lookup(_) => return Err(ScanError::Internal("a look-up is out of place".into())),
            Expr::ToDouble(inner) => Self::ToDouble(Box::new(Self::bind(inner, columns)?)),
            Expr::Arithmetic(left, operator, right) => {
                same_kind(left, right)?;
                let sides = Box::new([Self::bind(left, columns)?, Self::bind(right, columns)?]);
                if let [Self::Column(column), Self::Constant(Cell::Word(constant), _)] = *sides
                    && !columns.are_shared()
                    && let Some(linear) = Linear::of(column, *operator, constant)
                {
                    return Ok(Self::Linear(linear));
                }
                Self::Arithmetic {
                    sides,
                    operator: *operator,
                    of_doubles: expr.kind() == ColumnType::Double,
                    right: Box::default(),
                }
            }
            Expr::Case(branches, otherwise) => {
                let mut bound = Vec::with_capacity(branches.len() + 1);
                for (when, then) in branches {
                    same_kind(then, otherwise)?;
                    bound.push(Branch::new(
                        Predicate::bind(when, columns)?,
                        (Self::bind(then, columns)?, Partly::of(then)),
                    ));
                }
                bound.push(Branch::new(
                    Predicate::Always(true),
                    (Self::bind(otherwise, columns)?, Partly::of(otherwise)),
                ));
                let case = Self::Case(bound, expr.kind(), Box::default());
                if branches.len() <= FEW_BRANCHES && is_cheap(expr) {
                    case
                } else {
                    Memoized::wrap(case, expr, columns)?
                }
            }
        })
    }

    /// An upper bound, in bytes, on the strings that the expression can give.
    pub fn longest(&self) -> usize {
        match self {
            Self::Constant(Cell::Text(text), _) => text.len(),
            Self::Column(column) => column.dictionary().longest(),
            Self::Earlier(frame, position) => frame.longest(*position),
            Self::Call(call) => call.longest(),
            Self::Memoized(memoized) => memoized.longest(),
            Self::Case(branches, ..) => branches.iter().map(|it| it.then.0.longest()).max().unwrap_or(0),
            Self::Constant(..)
            | Self::TimeFloor(..)
            | Self::Sample(_)
            | Self::Fingerprint(_)
            | Self::ToDouble(_)
            | Self::Linear(_)
            | Self::Arithmetic { .. } => 0,
        }
    }

    /// Adds the most that [`Self::eval`] can cost for one row.
    pub fn add_cost(&mut self, cost: &mut RowCost) {
        cost.add(VALUE_NANOS, size_of::<i64>());
        match self {
            Self::Column(column) => cost.add_value_of(column),
            Self::Constant(..) | Self::Earlier(..) => cost.add_text(self.longest()),
            Self::TimeFloor(_, grain) if grain.zone.is_some() => cost.add(ZONED_TIME_NANOS, 0),
            Self::TimeFloor(..) => cost.add(TIME_NANOS, 0),
            Self::Call(call) => call.add_cost(cost),
            Self::Sample(call) => call.add_cost(cost),
            Self::Fingerprint(it) => it.add_cost(cost),
            Self::Memoized(memoized) => memoized.add_cost(cost),
            Self::Linear(_) => {}
            Self::ToDouble(inner) => inner.add_cost(cost),
            Self::Arithmetic { sides, .. } => sides.iter_mut().for_each(|side| side.add_cost(cost)),
            Self::Case(branches, ..) => {
                branches.iter_mut().for_each(|branch| branch.add_cost(cost, |(then, _), cost| then.add_cost(cost)));
                // The branches' values are put end to end, and then into the order of the rows.
                cost.add_text(2 * self.longest());
            }
        }
    }

    /// Replaces `to` with the expression's value in each row of the batch.
    pub fn eval(&mut self, batch: &Batch, to: &mut Vector) -> Result<()> {
        match self {
            Self::Constant(cell, kind) => {
                to.reset(*kind);
                match *cell {
                    Cell::Word(word) => to.words.resize(batch.len(), word),
                    cell => (0..batch.len()).for_each(|_| to.push(cell)),
                }
            }
            Self::Call(call) => call.eval(batch, to)?,
            Self::Sample(call) => call.eval(batch, to)?,
            Self::Fingerprint(it) => it.eval(batch, to)?,
            Self::Memoized(memoized) => memoized.eval(batch, to)?,
            Self::Column(column) => batch.values(column, to),
            Self::Earlier(frame, position) => frame.values(*position, batch, to),
            Self::TimeFloor(time, grain) => {
                to.clear_text(false);
                batch.keys_or_least(time, |bounds| !is_one_bucket(grain, bounds), &mut to.words);
                let (mut known, mut floor) = (Interval::new(0, 0), 0);
                for word in &mut to.words {
                    if !known.contains(*word) {
                        // In a time zone, the bucket is known to be right only from the time that was looked up
                        // onwards.
                        let Interval { from, to } = grain.bucket(*word);
                        (known, floor) = (Interval::new(if grain.zone.is_some() { *word } else { from }, to), from);
                    }
                    *word = floor;
                }
            }
            Self::Case(branches, kind, _) if kind.stored() == ColumnType::String => {
                choose_texts(branches, *kind, batch, to)?
            }
            &mut Self::Case(_, kind, _) => self.eval_as_numbers(batch, kind == ColumnType::Double, to)?,
            &mut Self::Arithmetic { of_doubles, .. } => self.eval_as_numbers(batch, of_doubles, to)?,
            Self::Linear(_) => self.eval_as_numbers(batch, false, to)?,
            Self::ToDouble(_) => self.eval_as_numbers(batch, true, to)?,
        }
        Ok(())
    }

    fn eval_as_numbers(&mut self, batch: &Batch, of_doubles: bool, to: &mut Vector) -> Result<()> {
        let mut numbers = Numbers { bits: std::mem::take(&mut to.words), present: Mask::NONE };
        self.numbers(batch, of_doubles, &mut numbers).map(|()| numbers.give(to, of_doubles))
    }

    /// As [`Self::eval`], given whether the expression is a double. Of strings it tells only which are present.
    pub fn numbers(&mut self, batch: &Batch, of_doubles: bool, to: &mut Numbers) -> Result<()> {
        match self {
            Self::Constant(cell, _) => {
                to.present = if *cell == Cell::Null { Mask::NONE } else { Mask::first(batch.len()) };
                to.bits.resize(batch.len(), 0);
                let bits = bits_of_cell(*cell, of_doubles);
                to.map(move |_| bits);
            }
            Self::Column(column) if !column.kind().is_coded() => batch.numbers(column, to),
            Self::Linear(linear) => linear.numbers(batch, to),
            Self::ToDouble(inner) => {
                inner.numbers(batch, false, to)?;
                to.map(|long| bits_of(long as f64));
            }
            Self::Arithmetic { sides, operator, of_doubles, right } => {
                sides[0].numbers(batch, *of_doubles, to)?;
                sides[1].numbers(batch, *of_doubles, right)?;
                if *of_doubles {
                    arithmetic::of_doubles(to, *operator, right);
                } else {
                    arithmetic::of_longs(to, *operator, right)?;
                }
            }
            Self::Case(branches, _, room) => choose_numbers(branches, of_doubles, batch, room, to)?,
            _ => {
                let mut values = Vector { words: std::mem::take(&mut to.bits), ..Vector::default() };
                self.eval(batch, &mut values)?;
                to.take(&mut values, of_doubles);
            }
        }
        Ok(())
    }
}

fn bits_of_cell(cell: Cell, is_double: bool) -> i64 {
    match cell {
        Cell::Word(word) if is_double => bits_of(to_double(word)),
        Cell::Word(word) => word,
        Cell::Null | Cell::Text(_) => 0,
    }
}

/// Evaluates a `CASE` of numbers. No branch can fail on a row that does not take it.
fn choose_numbers(
    branches: &mut [Branch<(BoundExpr, Partly)>],
    of_doubles: bool,
    batch: &Batch,
    room: &mut Numbers,
    to: &mut Numbers,
) -> Result<()> {
    let mut rest = Mask::first(batch.len());
    to.bits.resize(batch.len(), 0);
    to.present = Mask::NONE;
    for branch in branches {
        let mut taken = branch.take_mask(batch, &mut rest)?;
        match &mut branch.then {
            _ if taken.is_empty() => continue,
            (BoundExpr::Constant(Cell::Null, _), _) => continue,
            (BoundExpr::Constant(cell, _), _) => {
                let bits = bits_of_cell(*cell, of_doubles);
                taken.update(&mut to.bits, move |other, ones| bits & ones | other & !ones);
            }
            (then, partly) => {
                partly.numbers(then, batch, &taken, room)?;
                taken.combine(&room.bits, &mut to.bits, |bits, other, ones| bits & ones | other & !ones);
                taken &= &room.present;
            }
        }
        to.present |= &taken;
    }
    Ok(())
}

/// Evaluates a `CASE` of strings. Each branch is evaluated only in the rows that take it.
fn choose_texts(
    branches: &mut [Branch<(BoundExpr, Partly)>],
    kind: ColumnType,
    batch: &Batch,
    to: &mut Vector,
) -> Result<()> {
    let mut rest = Mask::first(batch.len());
    let mut taken = Batch::default();
    let room = &mut [0; BLOCK];
    // The branches' values end to end, and where among them each row's is.
    let (mut all, mut places) = (Vector::new(kind), vec![0; batch.len()]);
    for branch in branches {
        let (positions, then) = (branch.take(batch, &mut rest, room)?, &mut branch.then.0);
        if positions.is_empty() {
            continue;
        }
        if let BoundExpr::Constant(cell, _) = then {
            positions.iter().for_each(|&row| places[usize::from(row)] = all.len() as u32);
            all.push(*cell);
            continue;
        }
        batch.subset(positions, &mut taken);
        then.eval(&taken, to)?;
        positions.iter().zip(all.len() as u32..).for_each(|(&row, place)| places[usize::from(row)] = place);
        all.append(to);
    }
    all.gather(&places, to);
    Ok(())
}
