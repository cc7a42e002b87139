//! Limits the memory of window operators. DataFusion's may keep all of their input without counting it against the
//! memory pool. If the input comes from a join or from a scan in shares, it can be far more than a query may hold, so
//! this module counts it.

use crate::{error, run::execute};
use datafusion::{
    common::tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    error::Result,
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::PhysicalExpr,
    physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, stream::RecordBatchStreamAdapter},
};
use futures::StreamExt;
use std::{fmt, sync::Arc};

type Node = Arc<dyn ExecutionPlan>;

/// If `node` is a window, makes it fail once it has been given more than `max_bytes`.
pub fn bound(node: Node, max_bytes: usize) -> Result<Transformed<Node>> {
    if !node.name().contains("WindowAgg") {
        return Ok(Transformed::no(node));
    }
    node.map_children(|input| Ok(Transformed::yes(Arc::new(Counted { input, max_bytes }) as Node)))
}

/// An operator that passes its input on, and fails once more than `max_bytes` have passed.
#[derive(Debug)]
struct Counted {
    input: Node,
    max_bytes: usize,
}

impl DisplayAs for Counted {
    fn fmt_as(&self, _: DisplayFormatType, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(self.name())
    }
}

impl ExecutionPlan for Counted {
    fn name(&self) -> &str {
        "Counted"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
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
        Ok(Arc::new(Self { input: children.remove(0), max_bytes: self.max_bytes }))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let mut room = self.max_bytes;
        let counted = self.input.execute(partition, context)?.map(move |rows| {
            let rows = rows?;
            room = room
                .checked_sub(execute::bytes(&rows))
                .ok_or_else(|| error::carry(error::out_of_memory_for("a window function")))?;
            Ok(rows)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), counted)))
    }
}
