//! Exact percentiles of values that each come with a count of their rows, as a scan that groups by them gives them.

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
use std::{cmp::Ordering, sync::Arc};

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
    Some(Percentile { fraction_bits: f64::to_bits(fraction), signature }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile {
    fraction_bits: u64,
    signature: Signature,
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
        Ok(Box::new(Counted { fraction: f64::from_bits(self.fraction_bits), values: Vec::new() }))
    }
}

#[derive(Debug)]
struct Counted {
    fraction: f64,
    /// Each with its count. A value may be there several times.
    values: Vec<(f64, i64)>,
}

/// The state of the aggregate `name` is a list of values and a list of their counts.
pub fn state_fields(name: &str, values: DataType) -> Vec<FieldRef> {
    let list = |what, kind| Field::new(format!("{name}[{what}]"), DataType::new_list(kind, true), true);
    vec![list("values", values).into(), list("counts", DataType::Int64).into()]
}

pub fn merge_states(into: &mut impl Accumulator, states: &[ArrayRef]) -> Result<()> {
    let lists = states[0].as_list::<i32>().iter().zip(states[1].as_list::<i32>().iter());
    lists.filter_map(|(values, counts)| Some([values?, counts?])).try_for_each(|it| into.update_batch(&it))
}

/// The value of the row that `rank` rows precede in order, which must exist. It takes linear time.
pub fn at_rank<T>(mut values: &mut [(T, i64)], mut rank: i64, compare: impl Fn(&T, &T) -> Ordering) -> &T {
    loop {
        let (below, &mut (ref middle, count), above) =
            values.select_nth_unstable_by(values.len() / 2, |a, b| compare(&a.0, &b.0));
        let before: i64 = below.iter().map(|it| it.1).sum();
        if rank < before {
            values = below;
        } else if rank >= before + count {
            (values, rank) = (above, rank - before - count);
        } else {
            return middle;
        }
    }
}

impl Accumulator for Counted {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let rows = columns[0].as_primitive::<Float64Type>().iter().zip(columns[1].as_primitive::<Int64Type>());
        self.values.extend(rows.filter_map(|(value, count)| value.zip(count)));
        Ok(())
    }

    /// It interpolates as DataFusion does from rows, to six digits, so that the answer does not depend on the plan.
    fn evaluate(&mut self) -> Result<ScalarValue> {
        let rows: i64 = self.values.iter().map(|it| it.1).sum();
        if rows == 0 {
            return Ok(ScalarValue::Float64(None));
        }
        let rank = self.fraction * (rows - 1) as f64;
        let lower = *at_rank(&mut self.values, (rank as i64).min(rows - 1), f64::total_cmp);
        if rank.fract() == 0.0 {
            return Ok(lower.into());
        }
        let upper = *at_rank(&mut self.values, rank as i64 + 1, f64::total_cmp);
        Ok((lower + (upper - lower) * ((rank.fract() * 1e6).trunc() / 1e6)).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<(f64, i64)>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let (values, counts): (Vec<_>, Vec<_>) = self.values.iter().copied().unzip();
        let columns: [ArrayRef; 2] = [Arc::new(Float64Array::from(values)), Arc::new(Int64Array::from(counts))];
        Ok(columns.map(|it| SingleRowListArrayBuilder::new(it).build_list_scalar()).into())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        merge_states(self, states)
    }
}
