//! `DS_THETA` and `DS_HLL` above the scans. They keep the scans' own union, so they give the same wherever they are computed.

use crate::{error::invalid, typing::values};
use baton_types::{
    ColumnType, Value,
    datasketch::{Item, SketchKind, SketchResult, SketchUnion, Sketching},
};
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray},
        compute::cast,
        datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type},
    },
    common::{ScalarValue, internal_datafusion_err},
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use std::sync::Arc;

/// Those that a query can name. They take plain values until [`crate::typing`] has seen that an argument is a sketch.
pub fn aggregates() -> impl Iterator<Item = Arc<AggregateUDF>> {
    let of_kind = |kind| SketchResult::ALL.map(|result| aggregate(Sketching { kind, of_sketches: false, result }));
    SketchKind::ALL.into_iter().flat_map(of_kind)
}

pub fn aggregate(how: Sketching) -> Arc<AggregateUDF> {
    Arc::new(Uniting(how, Signature::any(1, Volatility::Immutable)).into())
}

/// What `function` computes, if it is an [`aggregate`].
pub fn of(function: &AggregateUDF) -> Option<Sketching> {
    Some(function.inner().downcast_ref::<Uniting>()?.0)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Uniting(Sketching, Signature);

impl AggregateUDFImpl for Uniting {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.0.result.stored_type().arrow())
    }

    fn default_value(&self, _: &DataType) -> Result<ScalarValue> {
        United(self.0, SketchUnion::default()).evaluate()
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[sketch]", arguments.name), DataType::Binary, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(United(self.0, SketchUnion::default())))
    }
}

#[derive(Debug)]
struct United(Sketching, SketchUnion);

impl Accumulator for United {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let (Self(Sketching { kind, of_sketches, .. }, union), column) = (self, &columns[0]);
        match values::nearest_kind(column.data_type()) {
            ColumnType::String => {
                for text in cast(column, &DataType::Utf8)?.as_string::<i32>().iter().flatten().map(str::as_bytes) {
                    if *of_sketches {
                        union.add_text(*kind, text).map_err(|it| invalid(it.to_string()))?;
                    } else {
                        union.add(*kind, Item::Text(text));
                    }
                }
            }
            ColumnType::Double => {
                let doubles = cast(column, &DataType::Float64)?;
                doubles
                    .as_primitive::<Float64Type>()
                    .iter()
                    .flatten()
                    .for_each(|it| union.add(*kind, Item::Double(it)));
            }
            _ => {
                let longs = cast(column, &DataType::Int64)?;
                longs.as_primitive::<Int64Type>().iter().flatten().for_each(|it| union.add(*kind, Item::Long(it)));
            }
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let Self(Sketching { kind, result, .. }, union) = self;
        let value = match result {
            SketchResult::Sketch => Value::String(union.to_text(*kind)),
            SketchResult::Estimate => Value::Double(union.estimate()),
            SketchResult::Count => Value::Long(kind.count(union.estimate())),
        };
        Ok(values::scalar(value, result.stored_type()))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.1.heap_bytes()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(self.1.to_stored()))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let mut states = states[0].as_binary::<i32>().iter().flatten();
        states.try_for_each(|state| self.1.add_stored(state)).map_err(|it| internal_datafusion_err!("{it}"))
    }
}
