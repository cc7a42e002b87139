//! Expressions that are bound to the columns of one section or frame, and their evaluation a batch at a time.

use super::{
    Columns,
    arithmetic::{self, Linear},
    batch::Batch,
    call::BoundCall,
    cost::{self, RowCost},
    draw_column, find_column,
    memo::Memoized,
    predicate::Predicate,
    sample::BoundSampleCall,
    time_column,
};
use crate::{
    ScanError,
    error::Result,
    frame::Frame,
    vector::{Cell, Vector, to_word},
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

/// An [`Expr`] whose column names have been resolved, so that it can be evaluated.
pub(crate) enum BoundExpr<'a> {
    Constant(Cell<'a>, ColumnType),
    Column(&'a Column),
    /// A column of the stage before, by its position.
    Earlier(&'a Frame, usize),
    TimeFloor(&'a Column, &'a Grain),
    Call(Box<BoundCall<'a>>),
    Sample(Box<BoundSampleCall<'a>>),
    Memoized(Box<Memoized<'a>>),
    ToDouble(Box<Self>),
    Linear(Linear<'a>),
    Arithmetic {
        sides: Box<[Self; 2]>,
        operator: Operator,
        of_doubles: bool,
    },
    /// The last branch's predicate always holds.
    Case(Vec<Branch<'a, Self>>, ColumnType),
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
        let passed = self.when.passing(batch, *rest)?;
        *rest = rest.without(&passed);
        let positions = passed.list(room);
        cost::meter(positions.len(), self.nanos);
        Ok(positions)
    }
}

/// Whether evaluating `expr` can return an error.
pub(super) fn can_fail(expr: &Expr) -> bool {
    match expr {
        Expr::Column(_) | Expr::Literal(..) | Expr::TimeFloor(_) => false,
        Expr::ToDouble(inner) => can_fail(inner),
        Expr::Lookup(lookup) => can_fail(&lookup.key),
        Expr::Sample(call) => call.arguments.iter().any(can_fail),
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
                Self::Arithmetic { sides, operator: *operator, of_doubles: expr.kind() == ColumnType::Double }
            }
            Expr::Case(branches, otherwise) => {
                let mut bound = Vec::with_capacity(branches.len() + 1);
                for (when, then) in branches {
                    same_kind(then, otherwise)?;
                    bound.push(Branch::new(Predicate::bind(when, columns)?, Self::bind(then, columns)?));
                }
                bound.push(Branch::new(Predicate::Always(true), Self::bind(otherwise, columns)?));
                Memoized::wrap(Self::Case(bound, expr.kind()), expr, columns)?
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
            Self::Case(branches, _) => branches.iter().map(|it| it.then.longest()).max().unwrap_or(0),
            Self::Constant(..)
            | Self::TimeFloor(..)
            | Self::Sample(_)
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
            Self::Memoized(memoized) => memoized.add_cost(cost),
            Self::Linear(_) => {}
            Self::ToDouble(inner) => inner.add_cost(cost),
            Self::Arithmetic { sides, .. } => sides.iter_mut().for_each(|side| side.add_cost(cost)),
            Self::Case(branches, _) => {
                branches.iter_mut().for_each(|branch| branch.add_cost(cost, Self::add_cost));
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
            Self::Linear(linear) => linear.eval(batch, to),
            Self::Call(call) => call.eval(batch, to)?,
            Self::Sample(call) => call.eval(batch, to)?,
            Self::Memoized(memoized) => memoized.eval(batch, to)?,
            Self::Column(column) => batch.values(column, to),
            Self::Earlier(frame, position) => frame.values(*position, batch, to)?,
            Self::TimeFloor(time, grain) => {
                batch.values(time, to);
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
            Self::ToDouble(inner) => {
                inner.eval(batch, to)?;
                to.words.iter_mut().for_each(|word| *word = to_word(*word as f64));
            }
            Self::Arithmetic { sides, operator, of_doubles } => {
                let mut right = Vector::default();
                sides[0].eval(batch, to)?;
                sides[1].eval(batch, &mut right)?;
                if *of_doubles {
                    arithmetic::of_doubles(to, *operator, &right);
                } else {
                    arithmetic::of_longs(to, *operator, &right)?;
                }
            }
            Self::Case(branches, kind) => choose(branches, *kind, batch, to)?,
        }
        Ok(())
    }
}

/// Evaluates a `CASE`. Each branch is evaluated only in the rows that take it, so it cannot fail on the others.
fn choose(branches: &mut [Branch<BoundExpr>], kind: ColumnType, batch: &Batch, to: &mut Vector) -> Result<()> {
    let mut rest = Mask::first(batch.len());
    let mut taken = Batch::default();
    let room = &mut [0; BLOCK];
    // The branches' values end to end, and where among them each row's is.
    let (mut all, mut places) = (Vector::new(kind), vec![0; batch.len()]);
    for branch in branches {
        let (positions, then) = (branch.take(batch, &mut rest, room)?, &mut branch.then);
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
