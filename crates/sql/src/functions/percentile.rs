//! Exact percentiles of values that each come with a count of their rows, as a scan that groups by them gives them.

use super::counted::{Counted, Disk};
use crate::typing::values;
use baton_types::Value;
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, Float64Array, Int64Array},
        datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type},
    },
    common::{ScalarValue, utils::SingleRowListArrayBuilder},
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
        expr::AggregateFunction,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use std::sync::Arc;

/// The aggregate of doubles and their counts that gives what `call` gives of rows. `None` unless that is a `MEDIAN`, or a
/// `PERCENTILE_CONT` with a constant from 0 to 1.
pub fn of_counts(call: &AggregateFunction) -> Option<AggregateUDF> {
    let fraction = match (call.func.name(), &call.params.args[..]) {
        ("median", [_]) => 0.5,
        ("percentile_cont", [_, fraction]) => {
            let Value::Double(fraction @ 0.0..=1.0) = values::value(fraction.as_literal()?)? else { return None };
            if call.params.order_by.first().is_some_and(|order| !order.asc) { 1.0 - fraction } else { fraction }
        }
        _ => return None,
    };
    let signature = Signature::exact(vec![DataType::Float64, DataType::Int64], Volatility::Immutable);
    Some(Percentile { fraction_bits: f64::to_bits(fraction), signature, disk: None }.into())
}

/// The same aggregate with a disk, if it is one of [`of_counts`].
pub fn with_disk(function: &AggregateUDF, disk: &Disk) -> Option<AggregateUDF> {
    Some(Percentile { disk: Some(disk.clone()), ..function.inner().downcast_ref::<Percentile>()?.clone() }.into())
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Percentile {
    fraction_bits: u64,
    signature: Signature,
    disk: Option<Disk>,
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        "percentile_of_counts"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(state_fields(arguments.name, DataType::Float64))
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Interpolating {
            fraction: f64::from_bits(self.fraction_bits),
            values: Counted::new(self.disk.clone()),
        }))
    }
}

#[derive(Debug)]
struct Interpolating {
    fraction: f64,
    /// See [`ordered`].
    values: Counted<i64>,
}

/// The state of the aggregate `name` is a list of values and a list of their counts.
pub fn state_fields(name: &str, values: DataType) -> Vec<FieldRef> {
    let list = |what, kind| Field::new(format!("{name}[{what}]"), DataType::new_list(kind, true), true);
    vec![list("values", values).into(), list("counts", DataType::Int64).into()]
}

pub fn state(values: ArrayRef, counts: Vec<i64>) -> Vec<ScalarValue> {
    [values, Arc::new(Int64Array::from(counts))].map(|it| SingleRowListArrayBuilder::new(it).build_list_scalar()).into()
}

pub fn merge_states(into: &mut impl Accumulator, states: &[ArrayRef]) -> Result<()> {
    let lists = states[0].as_list::<i32>().iter().zip(states[1].as_list::<i32>().iter());
    lists.filter_map(|(values, counts)| Some([values?, counts?])).try_for_each(|it| into.update_batch(&it))
}

/// Maps a double's bits to a long that has the same order, and back.
fn ordered(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn double(key: i64) -> f64 {
    f64::from_bits(ordered(key) as u64)
}

impl Accumulator for Interpolating {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let rows = columns[0].as_primitive::<Float64Type>().iter().zip(columns[1].as_primitive::<Int64Type>());
        let mut rows = rows.filter_map(|(value, count)| value.zip(count));
        rows.try_for_each(|(value, count)| self.values.push(ordered(value.to_bits() as i64), count))
    }

    /// It interpolates as DataFusion does from rows, to six digits, so that the answer does not depend on the plan.
    fn evaluate(&mut self) -> Result<ScalarValue> {
        let rows = self.values.rows();
        if rows == 0 {
            return Ok(ScalarValue::Float64(None));
        }
        let rank = self.fraction * (rows - 1) as f64;
        let lower = double(self.values.at_rank((rank as i64).min(rows - 1))?);
        if rank.fract() == 0.0 {
            return Ok(lower.into());
        }
        let upper = double(self.values.at_rank(rank as i64 + 1)?);
        Ok((lower + (upper - lower) * ((rank.fract() * 1e6).trunc() / 1e6)).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.heap_bytes()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let (keys, counts) = self.values.lists()?;
        Ok(state(Arc::new(Float64Array::from_iter_values(keys.into_iter().map(double))), counts))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        merge_states(self, states)
    }
}
