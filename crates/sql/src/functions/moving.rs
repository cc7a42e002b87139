//! Aggregates of doubles over a moving frame. DataFusion subtracts the rows that leave it, so its result keeps the rounding
//! error of the largest value that ever passed, and is NaN for good after an infinity. Here rows are only ever added.

use datafusion::{
    arrow::{
        array::{ArrayBuilder, ArrayRef, AsArray, Float64Builder},
        compute::cast,
        datatypes::{DataType, FieldRef, Float64Type},
    },
    common::{ScalarValue, internal_err},
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Signature,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
    physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr},
};
use std::sync::Arc;

const SUBTRACTING: [&str; 9] =
    ["sum", "avg", "var", "var_pop", "stddev", "stddev_pop", "covar_samp", "covar_pop", "corr"];
/// States are packed into arrays of this many, since a frame may have millions of rows.
const CHUNK: usize = 1_024;

/// What to use in a window instead of `function`, whose first argument is a double.
pub fn instead_of(function: &Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>> {
    SUBTRACTING.contains(&function.name()).then(|| Arc::new(Moving(function.clone()).into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Moving(Arc<AggregateUDF>);

impl AggregateUDFImpl for Moving {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(arguments)
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let call = AggregateExprBuilder::new(self.0.clone(), arguments.exprs.to_vec());
        let call = call.schema(Arc::new(arguments.schema.clone())).alias(arguments.name).build()?;
        let newer_rows = arguments.exprs.iter().map(|_| Float64Builder::with_capacity(0)).collect();
        Ok(Box::new(Frame { newer: call.create_accumulator()?, call, newer_rows, older: Vec::new(), older_rows: 0 }))
    }
}

/// A queue made of two stacks, so that each row is added twice however long the frame is.
#[derive(Debug)]
struct Frame {
    call: AggregateFunctionExpr,
    /// A column for each argument, and what they add up to.
    newer_rows: Vec<Float64Builder>,
    newer: Box<dyn Accumulator>,
    /// In chunks: at each position, the state of the newest so many of the rows before those.
    older: Vec<Vec<ArrayRef>>,
    older_rows: usize,
}

fn row(columns: &[ArrayRef], position: usize) -> Vec<ArrayRef> {
    columns.iter().map(|column| column.slice(position, 1)).collect()
}

impl Frame {
    /// Makes all the newer rows older ones, once there are none of those left.
    fn turn_over(&mut self) -> Result<()> {
        let rows: Vec<_> = self.newer_rows.iter_mut().map(ArrayBuilder::finish).collect();
        let mut total = self.call.create_accumulator()?;
        (self.newer, self.older, self.older_rows) = (self.call.create_accumulator()?, Vec::new(), rows[0].len());
        for end in (1..=self.older_rows).rev().step_by(CHUNK) {
            let add = |position| total.update_batch(&row(&rows, position)).and_then(|()| total.state());
            let states = (end.saturating_sub(CHUNK)..end).rev().map(add).collect::<Result<Vec<_>>>()?;
            let column = |field: usize| ScalarValue::iter_to_array(states.iter().map(|state| state[field].clone()));
            self.older.push((0..states[0].len()).map(column).collect::<Result<_>>()?);
        }
        Ok(())
    }
}

impl Accumulator for Frame {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for (rows, values) in self.newer_rows.iter_mut().zip(values) {
            rows.append_array(cast(values, &DataType::Float64)?.as_primitive::<Float64Type>());
        }
        self.newer.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let mut leaving = values[0].len();
        if leaving > self.older_rows {
            leaving -= self.older_rows;
            self.turn_over()?;
        }
        let Some(left) = self.older_rows.checked_sub(leaving) else { return internal_err!("a frame lost its place") };
        self.older_rows = left;
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut total = self.call.create_accumulator()?;
        if let Some(oldest) = self.older_rows.checked_sub(1) {
            total.merge_batch(&row(&self.older[oldest / CHUNK], oldest % CHUNK))?;
        }
        total.merge_batch(&self.newer.state()?.iter().map(ScalarValue::to_array).collect::<Result<Vec<_>>>()?)?;
        total.evaluate()
    }

    fn size(&self) -> usize {
        let older = self.older.iter().flatten().map(|column| column.get_array_memory_size());
        older.chain(self.newer_rows.iter().map(|rows| rows.capacity() * size_of::<f64>())).sum()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a moving frame has no state to hand on")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a moving frame takes rows, not states")
    }
}
