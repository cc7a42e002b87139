//! The functions that define samples, over vectors. [`baton_types::sample`] has their formulas.

use super::{Columns, batch::Batch, cost::RowCost, term::Term};
use crate::{
    ScanError,
    error::Result,
    vector::{Vector, to_double, to_word},
};
use baton_segment::vectorized;
use baton_types::{
    ColumnType,
    sample::{inverse_probability, level_of_long, level_of_row, level_of_text, weight_of},
    scan::{SampleCall, SampleFunction},
};

pub(crate) struct BoundSampleCall<'a> {
    call: &'a SampleCall,
    arguments: Vec<Term<'a>>,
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
        if call.arguments.len() != expected {
            return Err(ScanError::Internal("a function of a sample has the wrong number of arguments".into()));
        }
        let arguments = call.arguments.iter().map(|it| Term::bind(it, columns)).collect::<Result<_>>()?;
        Ok(Self { call, arguments, values: Vector::default(), weights: Vec::new() })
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
                self.weigh(scales_log2, batch)?;
                to.reset(ColumnType::Double);
                let inverses = self.weights.iter().map(|&weight| to_word(inverse_probability(*level, weight)));
                vectorized(
                    #[inline(always)]
                    || to.words.extend(inverses),
                );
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
        let Self { call, arguments, values, weights } = self;
        weights.clear();
        weights.resize(batch.len(), 0);
        for ((term, argument), &scale_log2) in arguments.iter_mut().zip(&call.arguments).zip(scales_log2) {
            term.eval(batch, values)?;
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
