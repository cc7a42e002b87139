//! Finds each row's id for a key that is computed, without making and hashing the key's value for each row if it can.

use super::key::{Key, KeyScratch};
use crate::{
    error::Result,
    partial::dictionary::{Dictionary, UNKNOWN},
    select::{
        Columns,
        batch::Batch,
        bound_expr::{BoundExpr, Branch, same_kind},
        cost::RowCost,
        memo::{Inputs, Memo},
        predicate::Predicate,
    },
    vector::{Cell, Vector},
};
use baton_segment::{BLOCK, Mask};
use baton_types::{
    TIME,
    scan::{Expr, Filter},
};

pub(super) enum ComputedKey<'a> {
    /// A constant, with its id once a row has had it.
    Constant(Cell<'a>, Option<u32>),
    /// A `CASE` or `COALESCE` of several inputs. Each branch is a key of its own, so a column's codes lead straight to
    /// ids.
    Branches { branches: Vec<Branch<'a, Key<'a>>>, taken: Box<Batch>, taken_ids: Vec<u32> },
    /// Any other expression. If it has a single input, the memo has the id for each value of that input.
    Values { bound_expr: BoundExpr<'a>, memo: Option<Box<Memo<'a>>>, recent: RecentWords },
}

impl<'a> ComputedKey<'a> {
    pub fn bind(expr: &'a Expr, columns: Columns<'a>) -> Result<Self> {
        let memo = Memo::of(Inputs::of([expr]), columns)?;
        let is_looked_up = memo.as_ref().is_some_and(|memo| memo.has_one_input());
        if let (Expr::Case(cases, otherwise), false) = (expr, is_looked_up) {
            let mut branches = Vec::with_capacity(cases.len() + 1);
            for (when, then) in cases {
                same_kind(then, otherwise)?;
                // Of all columns' bounds, only those of the time are no secret. They settle most blocks without a look at a row.
                let is_of_time = matches!(when, Filter::Range(Expr::Column(it), ..) if it.name == TIME);
                let tested = columns.section().filter(|_| is_of_time).map_or(columns, Columns::Section);
                branches.push(Branch::new(Predicate::bind(when, tested)?, Key::bind(then, columns)?));
            }
            branches.push(Branch::new(Predicate::Always(true), Key::bind(otherwise, columns)?));
            return Ok(Self::Branches { branches, taken: Box::default(), taken_ids: Vec::new() });
        }
        Ok(match BoundExpr::bind(expr, columns)? {
            BoundExpr::Constant(cell, _) => Self::Constant(cell, None),
            bound_expr => Self::Values { bound_expr, memo, recent: RecentWords::default() },
        })
    }

    pub fn longest(&self) -> usize {
        match self {
            Self::Constant(Cell::Text(text), _) => text.len(),
            Self::Constant(..) => 0,
            Self::Branches { branches, .. } => branches.iter().map(|it| it.then.longest()).max().unwrap_or(0),
            Self::Values { bound_expr, .. } => bound_expr.longest(),
        }
    }

    pub fn forget_ids(&mut self) {
        match self {
            Self::Constant(_, id) => *id = None,
            Self::Branches { branches, .. } => branches.iter_mut().for_each(|it| it.then.forget_ids()),
            Self::Values { memo, recent, .. } => {
                memo.iter_mut().for_each(|memo| memo.forget());
                *recent = RecentWords::default();
            }
        }
    }

    pub fn add_cost(&mut self, cost: &mut RowCost) {
        match self {
            Self::Constant(..) => {}
            Self::Branches { branches, .. } => {
                branches.iter_mut().for_each(|branch| branch.add_cost(cost, Key::add_cost));
            }
            Self::Values { bound_expr, memo, .. } => {
                cost.add_fixed(RecentWords::BYTES);
                match memo {
                    Some(memo) => memo.add_cost(0, cost, |cost| bound_expr.add_cost(cost)),
                    None => bound_expr.add_cost(cost),
                }
            }
        }
    }

    /// As [`Key::ids`]. The batch must have a row.
    pub fn ids(
        &mut self,
        batch: &Batch,
        dictionary: &mut Dictionary,
        scratch: &mut KeyScratch,
        ids: &mut Vec<u32>,
    ) -> Result<()> {
        match self {
            Self::Constant(cell, known) => {
                let id = id_of(*cell, known, dictionary);
                ids.clear();
                ids.resize(batch.len(), id);
            }
            Self::Branches { branches, taken, taken_ids } => {
                let (mut rest, room) = (Mask::first(batch.len()), &mut [0; BLOCK]);
                ids.resize(batch.len(), 0);
                for branch in branches {
                    let passed = branch.take_mask(batch, &mut rest)?;
                    if passed.count() == batch.len() {
                        return branch.then.ids(batch, (dictionary, None), scratch, ids);
                    }
                    match (passed.list(room), &mut branch.then) {
                        ([], _) => {}
                        (positions, Key::Computed(Self::Constant(cell, known))) => {
                            let id = id_of(*cell, known, dictionary);
                            positions.iter().for_each(|&row| ids[usize::from(row)] = id);
                        }
                        (positions, key) => {
                            batch.subset(positions, taken);
                            key.ids(taken, (dictionary, None), scratch, taken_ids)?;
                            positions.iter().zip(&*taken_ids).for_each(|(&row, &id)| ids[usize::from(row)] = id);
                        }
                    }
                }
            }
            Self::Values { bound_expr, memo, recent } => {
                let compute = |rows: &Batch, ids: &mut Vec<u32>| {
                    bound_expr.eval(rows, &mut scratch.values)?;
                    recent.intern(&scratch.values, dictionary, ids);
                    Ok(())
                };
                Memo::look_up_or_compute(memo, batch, ids, compute)?;
            }
        }
        Ok(())
    }
}

fn id_of(cell: Cell, known: &mut Option<u32>, dictionary: &mut Dictionary) -> u32 {
    *known.get_or_insert_with(|| {
        let mut ids = Vec::new();
        dictionary.intern_cells(1, |_| cell, &mut ids);
        ids[0]
    })
}

/// A direct-mapped cache of the ids of recent numbers. Computed numbers are often buckets, of which there are few.
#[derive(Default)]
pub(super) struct RecentWords {
    /// A word has a single place, where it replaces any other. Empty until a large batch comes.
    entries: Vec<(i64, u32)>,
    null_id: Option<u32>,
}

impl RecentWords {
    const BITS: u32 = 11;
    const PLACES: usize = 1 << Self::BITS;
    const BYTES: usize = Self::PLACES * size_of::<(i64, u32)>();
    /// With more values than this in the dictionary, too many words would share a place.
    const MAX_VALUES: usize = Self::PLACES / 2;
    /// For a smaller batch, hashing its values is quicker than setting up the cache.
    const MIN_ROWS: usize = BLOCK / 4;

    fn place(word: i64) -> usize {
        // Round doubles differ only in their high bits.
        let folded = word as u64 ^ (word as u64 >> 32);
        (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - Self::BITS)) as usize
    }

    /// Does what [`Dictionary::intern`] does.
    fn intern(&mut self, values: &Vector, dictionary: &mut Dictionary, ids: &mut Vec<u32>) {
        if values.is_text || dictionary.len() > Self::MAX_VALUES || values.len() < Self::MIN_ROWS {
            return dictionary.intern(values, ids);
        }
        self.entries.resize(Self::PLACES, (0, UNKNOWN));
        let entries = &mut self.entries[..Self::PLACES];
        ids.clear();
        ids.extend(values.words.iter().map(|&word| {
            let (known, id) = entries[Self::place(word)];
            if known == word { id } else { UNKNOWN }
        }));
        if values.nulls.contains(&true) {
            let null_id = id_of(Cell::Null, &mut self.null_id, dictionary);
            ids.iter_mut().zip(&values.nulls).for_each(|(id, &is_null)| *id = if is_null { null_id } else { *id });
        }
        if !ids.contains(&UNKNOWN) {
            return;
        }
        let (missing, mut found): (Vec<_>, _) =
            ((0..ids.len()).filter(|&row| ids[row] == UNKNOWN).collect(), Vec::new());
        dictionary.intern_cells(missing.len(), |i| Cell::Word(values.words[missing[i]]), &mut found);
        for (row, id) in missing.into_iter().zip(found) {
            entries[Self::place(values.words[row])] = (values.words[row], id);
            ids[row] = id;
        }
    }
}
