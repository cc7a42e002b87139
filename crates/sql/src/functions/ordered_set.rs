//! `PERCENTILE_DISC` and `MODE`, which pick one of a group's values. They take each value with a count of its rows, so that a
//! scan can group by the value, as for the other [exact percentiles](super::percentile).

use super::percentile::at_rank;
use crate::{
    error::{invalid, unsupported},
    typing::{Type, is_nested, values},
};
use baton_types::{ColumnType, Value};
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, Int64Array},
        compute::cast,
        datatypes::{DataType, FieldRef, Int64Type},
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

pub const NAMES: [&str; 2] = [PERCENTILE_DISC, MODE];
const PERCENTILE_DISC: &str = "percentile_disc";
const MODE: &str = "mode";

/// The aggregates as a query calls them. Each call is replaced by one of [`of_counts`] before it runs.
pub fn aggregates() -> [Arc<AggregateUDF>; 2] {
    NAMES.map(|name| Arc::new(OrderedSet::new(name, None).into()))
}

/// The aggregate of values and their counts that gives what `call` gives of rows.
pub fn of_counts(call: &AggregateFunction) -> Result<AggregateUDF> {
    let fraction = |it: &datafusion::logical_expr::Expr| match it.as_literal().and_then(values::value) {
        Some(Value::Double(fraction @ 0.0..=1.0)) => Ok(fraction.to_bits()),
        _ => Err(invalid("the fraction of PERCENTILE_DISC must be a constant from 0 to 1")),
    };
    let fraction_bits = call.params.args.get(1).map(fraction).transpose()?;
    let descending = call.params.order_by.first().is_some_and(|order| !order.asc);
    let name = if fraction_bits.is_some() { "percentile_disc_of_counts" } else { "mode_of_counts" };
    Ok(OrderedSet::new(name, Some(Choice { fraction_bits, descending })).into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Choice {
    /// `None` for the most frequent value.
    fraction_bits: Option<u64>,
    descending: bool,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OrderedSet {
    name: &'static str,
    /// Set if it takes counts.
    choice: Option<Choice>,
    signature: Signature,
}

impl OrderedSet {
    fn new(name: &'static str, choice: Option<Choice>) -> Self {
        Self { name, choice, signature: Signature::user_defined(Volatility::Immutable) }
    }
}

/// The stored type that holds these values in their order.
fn kept_as(kind: &DataType) -> ColumnType {
    if Type::of(kind).is_interval() { ColumnType::Long } else { values::nearest_kind(kind) }
}

impl AggregateUDFImpl for OrderedSet {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn supports_within_group_clause(&self) -> bool {
        self.choice.is_none()
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        let typed = |value: &DataType| if value.is_null() { DataType::Utf8 } else { value.clone() };
        match (self.name, given) {
            (PERCENTILE_DISC, [value, fraction]) if !is_nested(value) && fraction.is_numeric() => {
                Ok(vec![typed(value), DataType::Float64])
            }
            (MODE, [value]) if !is_nested(value) => Ok(vec![typed(value)]),
            _ if self.choice.is_some() => Ok(given.to_vec()),
            _ => Err(invalid(
                "write PERCENTILE_DISC(0.9) or MODE() before WITHIN GROUP (ORDER BY x), where x is no array or JSON",
            )),
        }
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments.first().cloned().unwrap_or(DataType::Null))
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(super::percentile::state_fields(arguments.name, kept_as(arguments.return_type()).arrow()))
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let choice = self.choice.ok_or_else(|| unsupported("PERCENTILE_DISC and MODE take no window"))?;
        Ok(Box::new(Counted { choice, kind: arguments.return_type().clone(), values: Vec::new(), text_bytes: 0 }))
    }
}

#[derive(Debug)]
struct Counted {
    choice: Choice,
    kind: DataType,
    /// Each with its count. A value may be there several times.
    values: Vec<(Value, i64)>,
    text_bytes: usize,
}

impl Counted {
    fn chosen(&mut self) -> Option<Value> {
        let Choice { fraction_bits, descending } = self.choice;
        let count = |values: &[(Value, i64)]| values.iter().map(|it| it.1).sum::<i64>();
        let Some(fraction) = fraction_bits.map(f64::from_bits) else {
            // Of equally frequent values the first in the order wins, and `max_by_key` gives the last.
            self.values.sort_unstable_by(|a, b| if descending { a.0.cmp(&b.0) } else { b.0.cmp(&a.0) });
            return Some(self.values.chunk_by(|a, b| a.0 == b.0).max_by_key(|equal| count(equal))?[0].0.clone());
        };
        let rows = Some(count(&self.values)).filter(|rows| *rows > 0)?;
        let place = ((fraction * rows as f64).ceil() as i64).clamp(1, rows);
        Some(at_rank(&mut self.values, if descending { rows - place } else { place - 1 }, Value::cmp).clone())
    }
}

impl Accumulator for Counted {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let given = cast(&columns[0], &kept_as(&self.kind).arrow())?;
        for (row, count) in columns[1].as_primitive::<Int64Type>().iter().enumerate() {
            let value = values::value(&ScalarValue::try_from_array(&given, row)?).filter(|it| *it != Value::Null);
            self.text_bytes += value.as_ref().map_or(0, Value::text_bytes);
            self.values.extend(value.zip(count));
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        values::scalar(self.chosen().unwrap_or(Value::Null), kept_as(&self.kind)).cast_to(&self.kind)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<(Value, i64)>() + self.text_bytes
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let kept = values::array(self.values.iter().map(|it| Ok(it.0.clone())), kept_as(&self.kind))?;
        let counts: ArrayRef = Arc::new(Int64Array::from_iter_values(self.values.iter().map(|it| it.1)));
        Ok([kept, counts].map(|it| SingleRowListArrayBuilder::new(it).build_list_scalar()).into())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        super::percentile::merge_states(self, states)
    }
}
