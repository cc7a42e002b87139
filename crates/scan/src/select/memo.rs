//! Computes an expression of few inputs once for each combination of their values, and not for each row.
//!
//! An input is a column of strings, a narrow range of numbers, or a bucket of time. When a batch has values that are
//! new, the expression is evaluated in the first row that has each. So it never sees a value that no selected row has,
//! which matters both for speed and for expressions that can fail. See journal/functions.md.

use super::{
    Columns,
    batch::Batch,
    bound_expr::BoundExpr,
    cost::RowCost,
    slots::{SLOTS_PER_ROW, Slots, look_up_or_find},
};
use crate::{error::Result, partial::dictionary::UNKNOWN, vector::Vector};
use baton_segment::vectorized;
use baton_types::scan::Expr;
use smallvec::SmallVec;

/// Without a function, an expression of numbers is so quick that only a table in the processor's cache can beat it.
const MAX_CHEAP_SLOTS: usize = 1 << 14;
/// The most inputs, and the most combinations of their values if there are several.
const MAX_INPUTS: usize = 4;
const MAX_COMBINATIONS: usize = 1 << 17;
/// What finding a row's entry takes at most, in nanoseconds, and the bytes of the buffers for it.
const ROW_NANOS: usize = 20;
const ROW_BYTES: usize = 32;

/// What an expression reads.
#[derive(Default)]
pub(crate) struct Inputs<'a> {
    first: SmallVec<[&'a Expr; MAX_INPUTS]>,
    has_others: bool,
    has_call: bool,
}

impl<'a> Inputs<'a> {
    pub fn of(expressions: impl IntoIterator<Item = &'a Expr>) -> Self {
        let mut inputs = Self::default();
        for expr in expressions {
            expr.walk(&mut |part| match part {
                Expr::Column(_) | Expr::TimeFloor(_) if inputs.first.contains(&part) => {}
                Expr::Column(_) | Expr::TimeFloor(_) if inputs.first.len() == MAX_INPUTS => inputs.has_others = true,
                Expr::Column(_) | Expr::TimeFloor(_) => inputs.first.push(part),
                Expr::Call(_) => inputs.has_call = true,
                // It has tables of its own.
                Expr::Fingerprint(_) => inputs.has_others = true,
                _ => {}
            });
        }
        inputs
    }
}

/// A cache with a number for each slot. What the numbers stand for is up to the caller.
pub(crate) struct Memo<'a> {
    /// Each with the number of its own slots.
    inputs: SmallVec<[(Slots<'a>, usize); 1]>,
    count: usize,
    /// The table stays empty until enough rows have come to make it worthwhile.
    table: Vec<u32>,
    has_room: bool,
    rows_seen: usize,
    wanted: Vec<u32>,
    keys: Vector,
    firsts: Batch,
}

impl<'a> Memo<'a> {
    /// `None` unless the inputs have few enough values.
    pub fn of(inputs: Inputs<'a>, columns: Columns<'a>) -> Result<Option<Box<Self>>> {
        let Inputs { first, has_others: false, has_call } = inputs else { return Ok(None) };
        let (mut inputs, mut count) = (SmallVec::<[_; 1]>::new(), 1_usize);
        for input in first {
            let Some((slots, own_count)) = Slots::of(&BoundExpr::bind(input, columns)?) else { return Ok(None) };
            inputs.push((slots, own_count));
            count = count.saturating_mul(own_count);
        }
        let is_costly = has_call || inputs.iter().all(|(slots, _)| slots.are_strings());
        let is_worthwhile = match inputs.len() {
            0 => false,
            1 => is_costly || count <= MAX_CHEAP_SLOTS,
            _ => is_costly && count <= MAX_COMBINATIONS,
        };
        if !is_worthwhile {
            return Ok(None);
        }
        let (table, wanted, keys, firsts) = Default::default();
        Ok(Some(Box::new(Self { inputs, count, table, has_room: false, rows_seen: 0, wanted, keys, firsts })))
    }

    pub fn has_one_input(&self) -> bool {
        self.inputs.len() == 1
    }

    pub fn slots(&self) -> usize {
        self.count
    }

    /// Asks for memory for the table and `more_bytes`. The memo is never used unless that is granted. `inner` adds the
    /// cost of the expression itself, whose operands need no tables of their own if it has a single input.
    pub fn add_cost(&mut self, more_bytes: usize, cost: &mut RowCost, inner: impl FnOnce(&mut RowCost)) {
        self.has_room = cost.grant_table(self.count * size_of::<u32>() + more_bytes);
        cost.add(ROW_NANOS, ROW_BYTES);
        if self.inputs.len() == 1 { cost.without_tables(inner) } else { inner(cost) }
    }

    /// Counts a batch's rows, and returns whether it is now worthwhile to [`Self::look_up`] them.
    pub fn is_worthwhile_for(&mut self, batch: &Batch) -> bool {
        self.rows_seen += batch.len();
        self.has_room && self.rows_seen >= self.count / SLOTS_PER_ROW && batch.len() > 0
    }

    /// Calls [`Self::look_up`] if there is a memo and it is worthwhile. Otherwise `compute` is given the whole batch.
    pub fn look_up_or_compute(
        memo: &mut Option<Box<Self>>,
        batch: &Batch,
        numbers: &mut Vec<u32>,
        compute: impl FnOnce(&Batch, &mut Vec<u32>) -> Result<()>,
    ) -> Result<()> {
        if let Some(memo) = memo
            && memo.is_worthwhile_for(batch)
        {
            return memo.look_up(batch, numbers, compute);
        }
        numbers.clear();
        compute(batch, numbers)
    }

    pub fn forget(&mut self) {
        self.table.fill(UNKNOWN);
    }

    /// Replaces `numbers` with each row's. `compute` fills an empty list for a batch of rows whose slots are all new.
    pub fn look_up(
        &mut self,
        batch: &Batch,
        numbers: &mut Vec<u32>,
        compute: impl FnOnce(&Batch, &mut Vec<u32>) -> Result<()>,
    ) -> Result<()> {
        self.table.resize(self.count, UNKNOWN);
        self.inputs[0].0.read(batch, &mut self.keys, &mut self.wanted);
        for (slots, count) in &self.inputs[1..] {
            slots.read(batch, &mut self.keys, numbers);
            let (both, count) = (self.wanted.iter_mut().zip(&*numbers), *count as u32);
            vectorized(
                #[inline(always)]
                move || both.for_each(|(combined, slot)| *combined = *combined * count + slot),
            );
        }
        look_up_or_find(&mut self.table, &self.wanted, numbers, |new, found| {
            batch.subset(new.positions, &mut self.firsts);
            compute(&self.firsts, found)
        })
    }
}

/// An expression with a cache of the values that it has given so far.
pub(crate) struct Memoized<'a> {
    bound_expr: BoundExpr<'a>,
    /// For each slot, its place in `known`.
    memo: Box<Memo<'a>>,
    known: Vector,
    places: Vec<u32>,
}

impl<'a> Memoized<'a> {
    /// The cache is emptied when its values outgrow this. The common ones are soon computed again.
    const MAX_KNOWN_BYTES: usize = 2 << 20;

    /// Gives `bound_expr` as it is if `expr`, to which it is bound, cannot be memoized.
    pub fn wrap(bound_expr: BoundExpr<'a>, expr: &'a Expr, columns: Columns<'a>) -> Result<BoundExpr<'a>> {
        Ok(match Memo::of(Inputs::of([expr]), columns)? {
            Some(memo) => BoundExpr::Memoized(Box::new(Self {
                bound_expr,
                memo,
                known: Vector::new(expr.kind()),
                places: Vec::new(),
            })),
            None => bound_expr,
        })
    }

    pub fn longest(&self) -> usize {
        self.bound_expr.longest()
    }

    pub fn add_cost(&mut self, cost: &mut RowCost) {
        let longest = self.longest();
        let text_bytes = if cost.is_of_shared && self.known.is_text { Self::MAX_KNOWN_BYTES } else { longest };
        let all_bytes = self.memo.slots().saturating_mul(size_of::<i64>() + size_of::<bool>() + text_bytes);
        // A vector has up to twice the capacity that it needs.
        self.memo.add_cost(2 * all_bytes.min(Self::MAX_KNOWN_BYTES), cost, |cost| self.bound_expr.add_cost(cost));
        cost.add_text(2 * longest);
    }

    pub fn eval(&mut self, batch: &Batch, to: &mut Vector) -> Result<()> {
        let Self { bound_expr, memo, known, places } = self;
        if !memo.is_worthwhile_for(batch) {
            return bound_expr.eval(batch, to);
        }
        if known.len() * size_of::<i64>() + known.bytes.len() > Self::MAX_KNOWN_BYTES {
            memo.forget();
            known.clear_text(known.is_text);
            known.words.clear();
        }
        memo.look_up(batch, places, |firsts, places| {
            bound_expr.eval(firsts, to)?;
            places.extend((known.len() as u32..).take(firsts.len()));
            known.append(to);
            Ok(())
        })?;
        known.gather(places, to);
        Ok(())
    }
}
