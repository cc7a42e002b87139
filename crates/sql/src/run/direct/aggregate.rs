//! Groups one batch.

use super::{
    Expression,
    compile::{expression, nullable},
    evaluate_all, evaluate_condition, evaluate_keys,
};
use crate::error::spend;
use datafusion::{
    arrow::{
        array::{ArrayRef, RecordBatch, new_empty_array},
        compute::filter_record_batch,
        datatypes::SchemaRef,
    },
    error::Result,
    logical_expr::{self, EmitTo, GroupsAccumulator, execution_props::ExecutionProps},
    physical_expr::{
        GroupsAccumulatorAdapter,
        aggregate::{AggregateFunctionExpr, LoweredAggregateBuilder},
    },
    physical_plan::aggregates::{group_values::new_group_values, order::GroupClustering},
};
use std::sync::Arc;

/// The steps for a group of a function that needs an accumulator of its own for each.
const ACCUMULATOR_STEPS: usize = 512;

pub struct Aggregate {
    keys: Vec<Expression>,
    key_schema: SchemaRef,
    calls: Vec<Call>,
}

struct Call {
    function: Arc<AggregateFunctionExpr>,
    /// The keys of its `ORDER BY` follow its own arguments.
    arguments: Vec<Expression>,
    filter: Option<Expression>,
}

impl Aggregate {
    pub fn of(logical: &logical_expr::Aggregate) -> Option<Self> {
        let (input, properties, context) = (logical.input.schema(), ExecutionProps::new(), Default::default());
        let columns = nullable(input.fields());
        let call = |call| {
            let lowered = LoweredAggregateBuilder::new(call, input, &columns, &properties, &context).build().ok()?;
            let function = Some(lowered.aggregate).filter(|it| !it.order_sensitivity().hard_requires())?;
            let order = function.order_bys().iter().map(|it| it.expr.clone());
            let arguments = function.expressions().into_iter().chain(order).collect();
            Some(Call { function, arguments, filter: lowered.filter })
        };
        Some(Self {
            keys: logical.group_expr.iter().map(|it| expression(it, input)).collect::<Option<_>>()?,
            key_schema: nullable(logical.schema.fields().get(..logical.group_expr.len())?),
            calls: logical.aggr_expr.iter().map(call).collect::<Option<_>>()?,
        })
    }

    /// Gives the columns of the groups, in the order of their first rows, and their number.
    pub fn apply(&self, rows: &RecordBatch) -> Result<(Vec<ArrayRef>, usize)> {
        if self.keys.is_empty() {
            return Ok((self.calls.iter().map(|call| call.total(rows)).collect::<Result<_>>()?, 1));
        }
        let (mut groups, mut group_of_row) =
            (new_group_values(self.key_schema.clone(), &GroupClustering::None)?, Vec::new());
        groups.intern(&evaluate_keys(&self.keys, rows)?, &mut group_of_row)?;
        let count = groups.len();
        let mut columns = groups.emit(EmitTo::All)?;
        for call in &self.calls {
            columns.push(call.by_group(rows, &group_of_row, count)?);
        }
        Ok((columns, count))
    }
}

impl Call {
    fn total(&self, rows: &RecordBatch) -> Result<ArrayRef> {
        let rows = match &self.filter {
            Some(filter) => &filter_record_batch(rows, &evaluate_condition(filter, rows)?)?,
            None => rows,
        };
        let mut state = self.function.create_accumulator()?;
        if rows.num_rows() > 0 {
            state.update_batch(&evaluate_all(&self.arguments, rows)?)?;
        }
        state.evaluate()?.to_array()
    }

    fn by_group(&self, rows: &RecordBatch, group_of_row: &[usize], groups: usize) -> Result<ArrayRef> {
        if groups == 0 {
            return Ok(new_empty_array(self.function.field().data_type()));
        }
        let mut states: Box<dyn GroupsAccumulator> = if self.function.groups_accumulator_supported() {
            self.function.create_groups_accumulator()?
        } else {
            spend(groups * ACCUMULATOR_STEPS)?;
            let function = self.function.clone();
            Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator()))
        };
        let kept = self.filter.as_ref().map(|it| evaluate_condition(it, rows)).transpose()?;
        let arguments = match &kept {
            // The filter guards arguments that can fail.
            Some(kept) => {
                let evaluate = |it: &Expression| it.evaluate_selection(rows, kept)?.into_array(rows.num_rows());
                self.arguments.iter().map(evaluate).collect::<Result<_>>()?
            }
            None => evaluate_all(&self.arguments, rows)?,
        };
        states.update_batch(&arguments, group_of_row, kept.as_ref(), groups)?;
        states.evaluate(EmitTo::All)
    }
}
