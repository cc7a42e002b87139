//! `APPROX_QUANTILE` above the scans. It uses the scans' own sketch, so its answer is the same wherever it is computed.

use crate::{error::invalid, pushdown::quantile_precision, typing::values};
use baton_scan::Quantiles;
use baton_types::{Value, scan::Precision};
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray},
        compute::cast,
        datatypes::{DataType, Field, FieldRef, Float64Type},
    },
    common::{ScalarValue, internal_datafusion_err},
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, SortExpr, Volatility,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use std::sync::Arc;

pub const NAME: &str = "approx_percentile_cont";

/// The fraction that a call asks for, in millionths. `None` unless it is a constant from 0 to 1.
pub fn millionths(fraction: &Expr, order: &[SortExpr]) -> Option<u32> {
    let Value::Double(fraction @ 0.0..=1.0) = values::value(fraction.as_literal()?)? else { return None };
    let fraction = if order.first().is_some_and(|order| !order.asc) { 1.0 - fraction } else { fraction };
    Some((fraction * 1e6).round() as u32)
}

/// The aggregate that takes the place of DataFusion's in a call with these arguments and this `WITHIN GROUP`.
pub fn sketched(arguments: &[Expr], order: &[SortExpr]) -> Result<Arc<AggregateUDF>> {
    let millionths = arguments.get(1).and_then(|fraction| millionths(fraction, order));
    let millionths = millionths.ok_or_else(|| invalid("a quantile's fraction must be a constant from 0 to 1"))?;
    Ok(Arc::new(
        Quantile {
            millionths,
            precision: quantile_precision(),
            signature: Signature::variadic_any(Volatility::Immutable),
        }
        .into(),
    ))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Quantile {
    millionths: u32,
    precision: Precision,
    signature: Signature,
}

impl AggregateUDFImpl for Quantile {
    fn name(&self) -> &str {
        "approx_quantile"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[sketch]", arguments.name), DataType::Binary, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Sketched { millionths: self.millionths, precision: self.precision, sketch: Quantiles::default() }))
    }
}

#[derive(Debug)]
struct Sketched {
    millionths: u32,
    precision: Precision,
    sketch: Quantiles,
}

impl Accumulator for Sketched {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let doubles = cast(&columns[0], &DataType::Float64)?;
        doubles.as_primitive::<Float64Type>().iter().flatten().for_each(|value| self.sketch.add(value, self.precision));
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64(self.sketch.estimate(self.millionths)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.sketch.bytes_held()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(self.sketch.encode()))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let mut states = states[0].as_binary::<i32>().iter().flatten();
        states.try_for_each(|state| self.sketch.merge_encoded(state)).map_err(|it| internal_datafusion_err!("{it}"))
    }
}
