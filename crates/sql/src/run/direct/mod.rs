//! Runs a plan's operators on a few rows, without DataFusion's operators, which take far longer to build than to run.
//!
//! A plan is compiled once into steps. Each makes one whole batch from the batches of earlier steps, with DataFusion's
//! expressions, accumulators and window functions. It pays from the thread's [`work_budget`](baton_types::work_budget)
//! before it works, so a run on too many rows stops early.

mod aggregate;
mod compile;
mod join;
mod key_index;
mod order;

pub use compile::expression;
pub use key_index::KeyIndexes;

use crate::{
    error::{invalid, spend},
    plan::cost::RowCost,
    run::execute::{self, batch},
};
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array},
        compute::{concat_batches, filter_record_batch, take},
        datatypes::SchemaRef,
    },
    common::{cast::as_boolean_array, float_semantics::normalize_floats},
    error::Result,
    physical_expr::{PhysicalExpr, PhysicalSortExpr},
};
use std::sync::Arc;

/// The steps for copying one value, beside the bytes of a string.
const COPY_STEPS: usize = 16;

type Expression = Arc<dyn PhysicalExpr>;

pub struct DirectPlan {
    /// Each comes after its inputs, and the last gives the result.
    steps: Vec<Step>,
}

struct Step {
    operator: Operator,
    /// Their places in [`DirectPlan::steps`].
    inputs: Vec<usize>,
    schema: SchemaRef,
    cost: RowCost,
}

enum Operator {
    /// The rows of the plan's source at this place.
    Source(usize),
    /// So many rows without columns, or none.
    Empty(usize),
    /// The columns at these places. This costs nothing for each row.
    Pick(Vec<usize>),
    Project(Vec<Expression>),
    /// Adds the one value of its second input, a scalar subquery, to each row of its first.
    AddScalar,
    Filter(Expression),
    Aggregate(aggregate::Aggregate),
    Join(join::Join),
    Window(order::Window),
    Sort {
        keys: Vec<PhysicalSortExpr>,
        fetch: Option<usize>,
    },
    Limit {
        skip: usize,
        fetch: Option<usize>,
    },
    Union,
}

/// One query's way through a [`DirectPlan`]. If its budget ends, it can go on with another, on another thread.
pub struct Run {
    sources: Vec<RecordBatch>,
    /// The rows of the steps that have ended.
    done: Vec<RecordBatch>,
    skipped: usize,
}

impl Run {
    /// If the plan is a projection, its source may already lack so many of the rows that its `OFFSET` skips.
    pub fn new(sources: Vec<RecordBatch>, skipped: usize) -> Self {
        Self { sources, done: Vec::new(), skipped }
    }

    /// Takes the steps that are left, and gives the result with the columns of `schema`.
    pub fn finish(&mut self, plan: &DirectPlan, schema: &SchemaRef, indexes: &KeyIndexes) -> Result<RecordBatch> {
        self.done.reserve(plan.steps.len());
        for step in &plan.steps[self.done.len()..] {
            let rows = self.take_step(step, indexes)?;
            // A function may have swallowed the end of the budget, and given a null instead.
            spend(0)?;
            self.done.push(rows);
        }
        let rows = self.done.last().expect("a plan has a step");
        batch(schema, rows.columns().to_vec(), rows.num_rows())
    }

    fn take_step(&self, Step { operator, inputs, schema, cost }: &Step, indexes: &KeyIndexes) -> Result<RecordBatch> {
        let input = |place: usize| &self.done[inputs[place]];
        let paid_input = || cost.pay_for(input(0)).map(|()| input(0));
        let (columns, rows) = match operator {
            Operator::Source(place) => (self.sources[*place].columns().to_vec(), self.sources[*place].num_rows()),
            Operator::Empty(rows) => (RecordBatch::new_empty(schema.clone()).into_parts().1, *rows),
            Operator::Pick(places) => {
                (places.iter().map(|it| input(0).column(*it).clone()).collect(), input(0).num_rows())
            }
            Operator::Project(columns) => (evaluate_all(columns, paid_input()?)?, input(0).num_rows()),
            Operator::AddScalar => {
                let (rows, value) = (input(0), input(1));
                let copies = match value.num_rows() {
                    0 => UInt32Array::new_null(rows.num_rows()),
                    1 => UInt32Array::from_value(0, rows.num_rows()),
                    _ => return Err(invalid("a scalar subquery gives more than one row")),
                };
                ([rows.columns(), &gather(value, &copies)?].concat(), rows.num_rows())
            }
            Operator::Filter(condition) => {
                let kept = filter_record_batch(input(0), &evaluate_condition(condition, paid_input()?)?)?;
                // The columns that follow are the condition's subqueries.
                (kept.columns()[..schema.fields().len()].to_vec(), kept.num_rows())
            }
            Operator::Aggregate(aggregate) => aggregate.apply(paid_input()?)?,
            Operator::Join(join) => join.apply([input(0), input(1)], cost, indexes)?,
            Operator::Window(_) if input(0).num_rows() == 0 => return Ok(RecordBatch::new_empty(schema.clone())),
            Operator::Window(window) => (window.apply(paid_input()?)?, input(0).num_rows()),
            Operator::Sort { keys, fetch } => return order::sort(paid_input()?, keys, *fetch),
            Operator::Limit { skip, fetch } => {
                let skip = input(0).num_rows().min(skip - self.skipped);
                return Ok(input(0).slice(skip, (input(0).num_rows() - skip).min(fetch.unwrap_or(usize::MAX))));
            }
            Operator::Union => {
                let branches = (0..inputs.len()).map(input);
                spend(branches.clone().map(execute::bytes).sum())?;
                return Ok(concat_batches(schema, branches)?);
            }
        };
        batch(schema, columns, rows)
    }
}

pub fn evaluate(expression: &Expression, rows: &RecordBatch) -> Result<ArrayRef> {
    expression.evaluate(rows)?.into_array(rows.num_rows())
}

fn evaluate_all(expressions: &[Expression], rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
    expressions.iter().map(|it| evaluate(it, rows)).collect()
}

/// Keys are compared by their bits, so equal doubles must have equal bits.
pub fn evaluate_key(key: &Expression, rows: &RecordBatch) -> Result<ArrayRef> {
    Ok(normalize_floats(&evaluate(key, rows)?))
}

pub fn evaluate_keys(keys: &[Expression], rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
    keys.iter().map(|it| evaluate_key(it, rows)).collect()
}

fn evaluate_condition(condition: &Expression, rows: &RecordBatch) -> Result<BooleanArray> {
    as_boolean_array(&evaluate(condition, rows)?).cloned()
}

/// The columns of the rows at `places`, where a null stands for a row of nulls.
fn gather(rows: &RecordBatch, places: &UInt32Array) -> Result<Vec<ArrayRef>> {
    if places.null_count() == 0 && places.values().iter().copied().eq(0..rows.num_rows() as u32) {
        return Ok(rows.columns().to_vec());
    }
    let copy = |column: &ArrayRef| {
        spend(places.len() * COPY_STEPS)?;
        if let Some(strings) = column.as_string_opt::<i32>() {
            spend(places.iter().flatten().map(|row| strings.value_length(row as usize) as usize).sum())?;
        }
        Ok(take(column, places, None)?)
    };
    rows.columns().iter().map(copy).collect()
}
