//! The functions that define samples, over vectors. [`baton_types::sample`] has their formulas.

use super::{
    Columns, batch::Batch, bound_expr::BoundExpr, cost::RowCost, draw_column, find_column, predicate::Predicate,
};
use crate::{
    ScanError,
    error::Result,
    vector::{Vector, to_double, to_word},
};
use baton_segment::vectorized;
use baton_types::{
    ColumnType, Value,
    sample::{
        FIRST_LEVEL, Method, Sampling, Weight, inverse_probability, level_of_long, level_of_row, level_of_text,
        weight_of,
    },
    scan::{Expr, Filter, SampleCall, SampleFunction},
};
use std::{
    hash::{DefaultHasher, Hash, Hasher},
    ops::Bound,
};

/// Speeds up the `exact` predicate of a weighted sample's filter, by putting a predicate on packed keys before it. A
/// row that is kept has either a weight above half the level, or a draw that makes up the rest, and both are rare.
pub(super) fn with_shortcut<'a>(exact: Predicate<'a>, filter: &Filter, columns: Columns<'a>) -> Result<Predicate<'a>> {
    let (Some(Sampling { method: Method::Rows { weights }, level }), Some(section)) =
        (Sampling::of_condition(filter), columns.section().filter(|_| !columns.are_shared()))
    else {
        return Ok(exact);
    };
    let usual_weight = (level / 2).min(level - FIRST_LEVEL);
    // At the first level, any weight keeps a row, so the shortcut is exact. The exception is longs too large for a
    // double to hold exactly, since rounding may change their weight.
    let is_exact = usual_weight == 0 && weights.iter().all(|it| it.scale_log2 < f64::MANTISSA_DIGITS as i16);
    let mut predicates = vec![Predicate::between(draw_column(section)?, i64::from(level - usual_weight)..=i64::MAX)];
    for Weight { column, scale_log2 } in weights {
        let Some(values) = find_column(section, &column.name, column.kind.into())? else { continue };
        let usual = (f64::from(scale_log2) + f64::from(usual_weight)).exp2();
        let [low, high] = match column.kind {
            ColumnType::Double => [-usual, usual].map(Value::Double),
            _ => [-usual, usual].map(|edge| Value::Long(edge as i64)),
        };
        predicates.push(Predicate::between(values, values.keys_between(Bound::Unbounded, Bound::Excluded(&low))));
        predicates.push(Predicate::between(values, values.keys_between(Bound::Excluded(&high), Bound::Unbounded)));
    }
    let candidates = Predicate::any(predicates.into_iter().map(Ok));
    if is_exact { candidates } else { Predicate::all([candidates, Ok(exact)].into_iter()) }
}

pub(crate) struct BoundSampleCall<'a> {
    call: &'a SampleCall,
    arguments: Vec<BoundExpr<'a>>,
    /// A hash of the call, under which a batch remembers its result.
    identity: u64,
    values: Vector,
    weights: Vec<i64>,
}

impl<'a> BoundSampleCall<'a> {
    pub fn bind(call: &'a SampleCall, columns: Columns<'a>) -> Result<Self> {
        let expected = match &call.function {
            SampleFunction::RowLevel { scales_log2 } => scales_log2.len() + 1,
            SampleFunction::InverseProbability { scales_log2, .. } => scales_log2.len(),
            SampleFunction::ValueLevel => 1,
        };
        // A nested call would find the batch's inverse probabilities in use.
        let is_nested = |argument: &Expr| {
            let mut is_nested = false;
            argument.walk(&mut |it| is_nested |= matches!(it, Expr::Sample(_)));
            is_nested
        };
        if call.arguments.len() != expected || call.arguments.iter().any(is_nested) {
            return Err(ScanError::Internal("a function of a sample has the wrong arguments".into()));
        }
        let arguments = call.arguments.iter().map(|it| BoundExpr::bind(it, columns)).collect::<Result<_>>()?;
        let mut identity = DefaultHasher::new();
        call.hash(&mut identity);
        Ok(Self { call, arguments, identity: identity.finish(), values: Vector::default(), weights: Vec::new() })
    }

    pub fn add_cost(&mut self, cost: &mut RowCost) {
        for argument in &mut self.arguments {
            argument.add_cost(cost);
            cost.add_search(argument.longest(), 1);
        }
    }

    pub fn eval(&mut self, batch: &Batch, to: &mut Vector) -> Result<()> {
        match &self.call.function {
            SampleFunction::RowLevel { scales_log2 } => {
                self.weigh(scales_log2, batch)?;
                self.arguments[scales_log2.len()].eval(batch, to)?;
                let rows = to.words.iter_mut().zip(&self.weights);
                vectorized(
                    #[inline(always)]
                    || rows.for_each(|(draw, &weight)| *draw = level_of_row(*draw, weight)),
                );
            }
            SampleFunction::InverseProbability { scales_log2, level } => {
                // Every sum of an estimate has this as a factor, and those of its variances have it twice.
                let (identity, inverses) = &mut *batch.inverse_probabilities();
                if identity.take() != Some(self.identity) {
                    self.weigh(scales_log2, batch)?;
                    inverses.resize(batch.len(), 0);
                    let rows = inverses.iter_mut().zip(&self.weights);
                    vectorized(
                        #[inline(always)]
                        || rows.for_each(|(inverse, &weight)| *inverse = to_word(inverse_probability(*level, weight))),
                    );
                }
                *identity = Some(self.identity);
                to.reset(ColumnType::Double);
                to.words.extend_from_slice(inverses);
            }
            SampleFunction::ValueLevel => {
                let values = &mut self.values;
                self.arguments[0].eval(batch, values)?;
                to.reset(ColumnType::Long);
                to.nulls.clone_from(&values.nulls);
                if values.is_text {
                    to.words.extend((0..values.len()).map(|row| level_of_text(values.text(row))));
                } else {
                    vectorized(
                        #[inline(always)]
                        || to.words.extend(values.words.iter().map(|&value| level_of_long(value))),
                    );
                }
            }
        }
        Ok(())
    }

    /// Sets each row's weight: the largest that any of the weighted columns gives it.
    fn weigh(&mut self, scales_log2: &[i16], batch: &Batch) -> Result<()> {
        let Self { call, arguments, values, weights, .. } = self;
        weights.clear();
        weights.resize(batch.len(), 0);
        for ((bound_expr, argument), &scale_log2) in arguments.iter_mut().zip(&call.arguments).zip(scales_log2) {
            bound_expr.eval(batch, values)?;
            let is_double = argument.kind() == ColumnType::Double;
            vectorized(
                #[inline(always)]
                || {
                    // The word 0 is the number 0 of either kind, which weighs nothing.
                    for (word, &is_null) in values.words.iter_mut().zip(&values.nulls) {
                        *word = if is_null { 0 } else { *word };
                    }
                    for (weight, &word) in weights.iter_mut().zip(&values.words) {
                        let value = if is_double { to_double(word) } else { word as f64 };
                        *weight = weight_of(value, scale_log2).max(*weight);
                    }
                },
            );
        }
        Ok(())
    }
}
