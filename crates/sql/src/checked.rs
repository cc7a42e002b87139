//! Makes the aggregates of windows check their query's [`supervision`] for every frame.

use crate::error;
use baton_types::supervision;
use datafusion::{
    arrow::{array::ArrayRef, datatypes::DataType},
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, Expr, LogicalPlan, Signature, WindowFunctionDefinition,
        function::AccumulatorArgs,
    },
};
use std::sync::Arc;

pub fn windows(plan: LogicalPlan) -> Result<LogicalPlan> {
    let term = |mut term: Expr| {
        if let Expr::WindowFunction(call) = &mut term
            && let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun
        {
            *function = Arc::new(CheckedAggregate(function.clone()).into());
            return Ok(Transformed::yes(term));
        }
        Ok(Transformed::no(term))
    };
    plan.transform_up_with_subqueries(|node| node.map_expressions(|expr| expr.transform_up(term))).data()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CheckedAggregate(Arc<AggregateUDF>);

impl AggregateUDFImpl for CheckedAggregate {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn default_value(&self, kind: &DataType) -> Result<ScalarValue> {
        self.0.default_value(kind)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(CheckedAccumulator(self.0.accumulator(arguments)?)))
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(CheckedAccumulator(self.0.create_sliding_accumulator(arguments)?)))
    }
}

#[derive(Debug)]
struct CheckedAccumulator(Box<dyn Accumulator>);

impl Accumulator for CheckedAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        supervision::check().map_err(error::carry)?;
        self.0.evaluate()
    }

    fn size(&self) -> usize {
        self.0.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.0.supports_retract_batch()
    }
}
