//! A window operator for very many small partitions, such as users. DataFusion's spends about a microsecond on each.
//!
//! It holds a task's rows, and sorts only their numbers. The common [`functions`] then take one pass over all partitions together.

mod functions;
mod order;

use crate::{optimizer::physical::window_functions, run::execute::batch};
use datafusion::{
    arrow::{
        array::{ArrayRef, RecordBatch},
        compute::{concat, concat_batches, take, take_record_batch},
    },
    common::tree_node::{Transformed, TreeNodeRecursion},
    error::{DataFusionError, Result},
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::{EquivalenceProperties, PhysicalExpr, window::WindowExpr},
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
        execution_plan::{Boundedness, EmissionType},
        stream::RecordBatchStreamAdapter,
    },
};
use futures::{TryFutureExt, TryStreamExt, stream};
use order::Order;
use std::{fmt, sync::Arc};

type Node = Arc<dyn ExecutionPlan>;

#[derive(Clone, Debug)]
struct Windows {
    input: Node,
    /// They all have the same partitions and the same order.
    functions: Vec<Arc<dyn WindowExpr>>,
    properties: Arc<PlanProperties>,
}

/// Takes the place of `node`, if that is one of DataFusion's window operators.
pub fn replace(node: Node) -> Transformed<Node> {
    let functions = window_functions(&node);
    let agrees = |it: &Arc<dyn WindowExpr>| {
        it.partition_by() == functions[0].partition_by() && it.order_by() == functions[0].order_by()
    };
    if functions.is_empty() || !functions.iter().all(agrees) {
        return Transformed::no(node);
    }
    let (known, partitioning) = (EquivalenceProperties::new(node.schema()), Partitioning::UnknownPartitioning(1));
    let properties = Arc::new(PlanProperties::new(known, partitioning, EmissionType::Final, Boundedness::Bounded));
    Transformed::yes(Arc::new(Windows { input: node.children()[0].clone(), functions: functions.to_vec(), properties }))
}

/// Computes any function with DataFusion's code, a partition at a time.
fn by_partition(function: &dyn WindowExpr, rows: &RecordBatch, order: &Order) -> Result<ArrayRef> {
    let sorted = take_record_batch(rows, &order.rows)?;
    let parts = order.partitions().map(|range| function.evaluate(&sorted.slice(range.start, range.len())));
    let parts = parts.collect::<Result<Vec<_>>>()?;
    Ok(take(&concat(&parts.iter().map(Arc::as_ref).collect::<Vec<_>>())?, &order.positions(), None)?)
}

impl Windows {
    /// The rows keep their order, and ties go by it. So two windows by the same keys agree on them.
    fn apply(&self, rows: RecordBatch) -> Result<RecordBatch> {
        if rows.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(self.schema()));
        }
        let (partition_by, order_by) = (self.functions[0].partition_by(), self.functions[0].order_by());
        let (order, mut columns) = (Order::of(&rows, partition_by, order_by)?, rows.columns().to_vec());
        for function in &self.functions {
            let common = functions::evaluate(&**function, &rows, &order).transpose();
            columns.push(common.unwrap_or_else(|| by_partition(&**function, &rows, &order))?);
        }
        let rows = batch(&self.schema(), columns, rows.num_rows())?;
        // As on a broker, a window over all rows leaves them in its order.
        Ok(if partition_by.is_empty() && !order_by.is_empty() { take_record_batch(&rows, &order.rows)? } else { rows })
    }
}

impl DisplayAs for Windows {
    fn fmt_as(&self, _: DisplayFormatType, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(self.name())
    }
}

impl ExecutionPlan for Windows {
    fn name(&self) -> &str {
        "Windows"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Node> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Node>) -> Result<Node> {
        Ok(Arc::new(Self { input: children.remove(0), ..Self::clone(&self) }))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (this, most_rows) = (self.clone(), context.session_config().batch_size());
        let input = self.input.execute(0, context)?;
        let batches = async move {
            let rows = concat_batches(&input.schema(), &input.try_collect::<Vec<_>>().await?)?;
            Ok::<_, DataFusionError>(stream::iter(super::input::slices(this.apply(rows)?, most_rows)))
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.try_flatten_stream())))
    }
}
