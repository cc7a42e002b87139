//! `PERCENTILE_DISC` and `MODE`, which pick one of a group's values. They take each value with a count of its rows, so that a
//! scan can group by the value, as for the other [exact percentiles](super::percentile).

use super::counted::{Counted, Disk};
use crate::{
    error::{invalid, unsupported},
    typing::{Type, is_nested, values},
};
use baton_types::{ColumnType, Value};
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray},
        compute::cast,
        datatypes::{DataType, FieldRef, Int64Type},
    },
    common::ScalarValue,
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
        expr::AggregateFunction,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use std::{ops::ControlFlow, sync::Arc};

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

/// The same aggregate with a disk, if it is one of [`of_counts`].
pub fn with_disk(function: &AggregateUDF, disk: &Disk) -> Option<AggregateUDF> {
    Some(OrderedSet { disk: Some(disk.clone()), ..function.inner().downcast_ref::<OrderedSet>()?.clone() }.into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Choice {
    /// `None` for the most frequent value.
    fraction_bits: Option<u64>,
    descending: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct OrderedSet {
    name: &'static str,
    /// Set if it takes counts.
    choice: Option<Choice>,
    signature: Signature,
    disk: Option<Disk>,
}

impl OrderedSet {
    fn new(name: &'static str, choice: Option<Choice>) -> Self {
        Self { name, choice, signature: Signature::user_defined(Volatility::Immutable), disk: None }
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
        Ok(Box::new(Choosing {
            choice,
            kind: arguments.return_type().clone(),
            values: Counted::new(self.disk.clone()),
        }))
    }
}

#[derive(Debug)]
struct Choosing {
    choice: Choice,
    kind: DataType,
    values: Counted<Value>,
}

impl Choosing {
    fn chosen(&mut self) -> Result<Value> {
        let (Choice { fraction_bits, descending }, rows) = (self.choice, self.values.rows());
        let Some(fraction) = fraction_bits.map(f64::from_bits).filter(|_| rows > 0) else { return self.mode() };
        let place = ((fraction * rows as f64).ceil() as i64).clamp(1, rows);
        self.values.at_rank(if descending { rows - place } else { place - 1 })
    }

    /// Of equally frequent values, the first in the order wins.
    fn mode(&mut self) -> Result<Value> {
        let (mut best, mut current) = ((Value::Null, 0), (Value::Null, 0));
        self.values.in_order(|value, count| {
            current = (value.clone(), count + if current.0 == *value { current.1 } else { 0 });
            if current.1 > best.1 || current.1 == best.1 && self.choice.descending {
                best = current.clone();
            }
            ControlFlow::Continue(())
        })?;
        Ok(best.0)
    }
}

impl Accumulator for Choosing {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let given = cast(&columns[0], &kept_as(&self.kind).arrow())?;
        for (row, count) in columns[1].as_primitive::<Int64Type>().iter().enumerate() {
            let value = values::value(&ScalarValue::try_from_array(&given, row)?).filter(|it| *it != Value::Null);
            value.zip(count).map_or(Ok(()), |(value, count)| self.values.push(value, count))?;
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        values::scalar(self.chosen()?, kept_as(&self.kind)).cast_to(&self.kind)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.heap_bytes()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let (kept, counts) = self.values.lists()?;
        Ok(super::percentile::state(values::array(kept.into_iter().map(Ok), kept_as(&self.kind))?, counts))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        super::percentile::merge_states(self, states)
    }
}
