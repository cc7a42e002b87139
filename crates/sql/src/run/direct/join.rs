//! Joins two batches. Each array of two has the left side's part, and then the right's.

use super::{
    Expression, KeyIndexes,
    compile::{expression, nullable},
    evaluate_condition, evaluate_keys, gather,
    key_index::KeyIndex,
};
use crate::{error::spend, plan::cost::RowCost, run::execute::batch};
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array},
        datatypes::SchemaRef,
    },
    common::NullEquality,
    error::Result,
    logical_expr::{self, JoinType},
    physical_expr::expressions::Column,
};
use std::{iter::repeat_n, sync::Arc};

const LEFT: usize = 0;
const RIGHT: usize = 1;

pub struct Join {
    keys: [Vec<Expression>; 2],
    nulls: NullEquality,
    /// A further condition, and the columns of both sides, which it reads.
    filter: Option<(Expression, SchemaRef)>,
    output: Output,
    /// The side that is a table's rows, where the other is not. Its index is worth keeping.
    dimension: Option<usize>,
}

enum Output {
    /// The pairs, and the rows without a partner of each side that is kept.
    Pairs { keeps: [bool; 2] },
    /// Rows of one side. As for SQL's `IN`, a null may leave it unknown whether a row has a partner.
    Rows { side: usize, which: Which, is_null_aware: bool },
}

#[derive(Clone, Copy, PartialEq)]
enum Which {
    WithPartner,
    WithoutPartner,
    /// All, with a column that says whether each has a partner.
    Marked,
}

impl Join {
    pub fn of(logical: &logical_expr::Join, is_rows_of_a_table: [bool; 2]) -> Option<Self> {
        let logical_expr::Join { left, right, on, filter, null_aware, .. } = logical;
        if *null_aware && (on.len() != 1 || filter.is_some()) {
            return None;
        }
        let rows = |side, which| Output::Rows { side, which, is_null_aware: *null_aware };
        let output = match logical.join_type {
            JoinType::Inner => Output::Pairs { keeps: [false, false] },
            JoinType::Left => Output::Pairs { keeps: [true, false] },
            JoinType::Right => Output::Pairs { keeps: [false, true] },
            JoinType::Full => Output::Pairs { keeps: [true, true] },
            JoinType::LeftSemi => rows(LEFT, Which::WithPartner),
            JoinType::RightSemi => rows(RIGHT, Which::WithPartner),
            JoinType::LeftAnti => rows(LEFT, Which::WithoutPartner),
            JoinType::RightAnti => rows(RIGHT, Which::WithoutPartner),
            JoinType::LeftMark => rows(LEFT, Which::Marked),
            JoinType::RightMark => rows(RIGHT, Which::Marked),
        };
        let filter = match filter {
            Some(filter) => {
                let both = left.schema().join(right.schema()).ok()?;
                Some((expression(filter, &both)?, nullable(both.fields())))
            }
            None => None,
        };
        let keys = [
            on.iter().map(|(key, _)| expression(key, left.schema())).collect::<Option<_>>()?,
            on.iter().map(|(_, key)| expression(key, right.schema())).collect::<Option<_>>()?,
        ];
        let dimension = [LEFT, RIGHT].into_iter().find(|it| is_rows_of_a_table[*it] && !is_rows_of_a_table[1 - it]);
        Some(Self { keys, nulls: logical.null_equality, filter, output, dimension })
    }

    /// Gives the columns of the joined rows, and their number.
    pub fn apply(
        &self,
        sides: [&RecordBatch; 2],
        cost: &RowCost,
        indexes: &KeyIndexes,
    ) -> Result<(Vec<ArrayRef>, usize)> {
        let keys_of = |side: usize| {
            if !self.keys[side].iter().all(|key| key.is::<Column>()) {
                cost.pay_for(sides[side])?;
            }
            evaluate_keys(&self.keys[side], sides[side])
        };
        let (keys, counts) = ([keys_of(LEFT)?, keys_of(RIGHT)?], sides.map(RecordBatch::num_rows));
        let mut pairs = self.pairs_by_keys(&keys, counts, indexes)?;
        if let Some((filter, schema)) = &self.filter {
            let both = batch(schema, gather_both(sides, pairs.clone().map(Into::into))?, pairs[LEFT].len())?;
            cost.pay_for(&both)?;
            let holds = evaluate_condition(filter, &both)?;
            pairs = pairs.map(|rows| rows.into_iter().zip(&holds).filter_map(|(row, it)| it?.then_some(row)).collect());
        }
        let has_partner = |side: usize| -> Result<Vec<bool>> {
            spend(counts[side] * size_of::<u64>())?;
            let mut found = vec![false; counts[side]];
            pairs[side].iter().for_each(|row| found[*row as usize] = true);
            Ok(found)
        };
        match self.output {
            Output::Pairs { keeps } => {
                let alone = |side: usize| match keeps[side] {
                    true => has_partner(side).map(|found| places_where(found.into_iter().map(|it| !it))),
                    false => Ok(Vec::new()),
                };
                let (left, right) = (alone(LEFT)?, alone(RIGHT)?);
                let count = pairs[LEFT].len() + left.len() + right.len();
                let places = if count == pairs[LEFT].len() {
                    pairs.map(Into::into)
                } else {
                    let no_rows = |count| repeat_n(None, count);
                    [
                        rows(&pairs[LEFT]).chain(rows(&left)).chain(no_rows(right.len())).collect(),
                        rows(&pairs[RIGHT]).chain(no_rows(left.len())).chain(rows(&right)).collect(),
                    ]
                };
                Ok((gather_both(sides, places)?, count))
            }
            Output::Rows { side, which, is_null_aware } => {
                let mut marks: Vec<_> = has_partner(side)?.into_iter().map(Some).collect();
                if is_null_aware && counts[1 - side] > 0 {
                    let (own, has_null) = (keys[side][0].logical_nulls(), keys[1 - side][0].logical_null_count() > 0);
                    for (row, mark) in marks.iter_mut().enumerate() {
                        mark.take_if(|found| !*found && (has_null || own.as_ref().is_some_and(|it| it.is_null(row))));
                    }
                }
                if which == Which::Marked {
                    let marks: ArrayRef = Arc::new(BooleanArray::from(marks));
                    return Ok(([sides[side].columns(), &[marks]].concat(), counts[side]));
                }
                let kept = places_where(marks.into_iter().map(|mark| mark == Some(which == Which::WithPartner)));
                let count = kept.len();
                Ok((gather(sides[side], &kept.into())?, count))
            }
        }
    }

    fn pairs_by_keys(
        &self,
        keys: &[Vec<ArrayRef>; 2],
        counts: [usize; 2],
        indexes: &KeyIndexes,
    ) -> Result<[Vec<u32>; 2]> {
        // The choice decides the order of the rows, so it must not depend on what is cached.
        let own = self.dimension.unwrap_or(if counts[LEFT] <= counts[RIGHT] { LEFT } else { RIGHT });
        let index = match self.dimension {
            Some(_) => indexes.of(&keys[own], counts[own])?,
            None => Arc::new(KeyIndex::new(&keys[own], counts[own])?),
        };
        let mut pairs = index.pairs(&keys[own], &keys[1 - own], counts[1 - own], self.nulls)?;
        pairs.swap(LEFT, own);
        Ok(pairs)
    }
}

fn rows(places: &[u32]) -> impl Iterator<Item = Option<u32>> {
    places.iter().copied().map(Some)
}

fn places_where(conditions: impl Iterator<Item = bool>) -> Vec<u32> {
    conditions.zip(0..).filter_map(|(holds, row)| holds.then_some(row)).collect()
}

fn gather_both(sides: [&RecordBatch; 2], places: [UInt32Array; 2]) -> Result<Vec<ArrayRef>> {
    let mut columns = gather(sides[LEFT], &places[LEFT])?;
    columns.extend(gather(sides[RIGHT], &places[RIGHT])?);
    Ok(columns)
}
