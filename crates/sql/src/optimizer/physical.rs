//! The rules that choose a plan's operators.
//!
//! An operator that believes its input to be sorted, or a column to be constant, skips a sort or ends a group early.
//! So each reads its inputs through an [`Opaque`], of which it can know nothing, and is given a sort wherever it needs
//! an order.

use crate::{error::too_large, functions::TIE_KEYS};
use datafusion::{
    arrow::array::RecordBatch,
    common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    config::ConfigOptions,
    error::Result,
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::{
        EquivalenceProperties, LexOrdering, PhysicalExpr, PhysicalSortExpr, ScalarFunctionExpr, window::WindowExpr,
    },
    physical_optimizer::{
        PhysicalOptimizerRule, combine_partial_final_agg::CombinePartialFinalAggregate, join_selection::JoinSelection,
        utils::is_window,
    },
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning, PlanProperties,
        execution_plan::replace_children_if_necessary,
        sorts::sort::SortExec,
        stream::RecordBatchStreamAdapter,
        windows::{BoundedWindowAggExec, WindowAggExec},
    },
};
use futures::{StreamExt, stream};
use std::{fmt, sync::Arc};

type Node = Arc<dyn ExecutionPlan>;

/// As an extension of a task's configuration, this fails each join that gives more rows.
#[derive(Clone, Copy)]
pub struct MaxJoinRows(pub usize);

/// Statistics only choose which side of a join is held in memory. They never stand in for rows.
// DataFusion's other rules could skip sorts of rows that are in order already. That gain was not measured. They are off
// because it infers orders wrongly. Add one only once it has been checked not to rely on them. See
// journal/bugs/plan_moving_aggregate_taken_as_sorted.md.
pub fn rules() -> Vec<Rule> {
    rules_with(Arc::new(JoinSelection::new()))
}

type Rule = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

/// [`rules`], with another way to choose the side that a join holds.
pub fn rules_with(join_sides: Rule) -> Vec<Rule> {
    vec![join_sides, Arc::new(CombinePartialFinalAggregate::new()), Arc::new(HideProperties)]
}

/// Puts an [`Opaque`] above each operator, so the whole plan too has one partition.
#[derive(Debug)]
struct HideProperties;

impl PhysicalOptimizerRule for HideProperties {
    fn name(&self) -> &str {
        "hide_properties"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Node, _: &ConfigOptions) -> Result<Node> {
        plan.transform_up(|node| Ok(Transformed::yes(Opaque::above(with_sorted_inputs(node)?)))).data()
    }
}

fn required_orders(node: &Node) -> impl Iterator<Item = Option<LexOrdering>> {
    node.required_input_ordering().into_iter().map(|required| required.map(|it| it.into_single().into()))
}

/// The functions of `node`, if it is one of DataFusion's window operators.
pub fn window_functions(node: &Node) -> &[Arc<dyn WindowExpr>] {
    let streaming = node.downcast_ref::<BoundedWindowAggExec>().map(|it| it.window_expr());
    streaming.or(node.downcast_ref::<WindowAggExec>().map(|it| it.window_expr())).unwrap_or_default()
}

/// The [`TIE_KEYS`] of a window operator.
fn tie_keys(node: &Node) -> Result<Vec<PhysicalSortExpr>> {
    let mut keys = Vec::new();
    for argument in window_functions(node).iter().flat_map(|it| it.expressions()) {
        argument.apply(|term| {
            let call = term.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == TIE_KEYS);
            keys.extend(call.iter().flat_map(|it| &it.args()[1..]).cloned().map(PhysicalSortExpr::new_default));
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(keys)
}

fn with_sorted_inputs(node: Node) -> Result<Node> {
    let further = tie_keys(&node)?;
    let orders = required_orders(&node).map(|own| LexOrdering::new(own.into_iter().flatten().chain(further.clone())));
    let sorted = |(input, order): (&Node, Option<LexOrdering>)| match order {
        Some(order) if input.output_ordering() != Some(&order) => Arc::new(SortExec::new(order, input.clone())),
        _ => input.clone(),
    };
    let inputs = node.children().into_iter().zip(orders).map(sorted).collect();
    replace_children_if_necessary(node, inputs)
}

/// An operator that passes on its input's rows, and none of what DataFusion has inferred about them.
#[derive(Debug)]
struct Opaque {
    input: Node,
    properties: Arc<PlanProperties>,
}

impl Opaque {
    fn above(input: Node) -> Node {
        // A window only adds columns to rows that were sorted for it. If the next window sorted them again by the same
        // keys, the two could disagree on the order of rows that tie.
        let order = required_orders(&input).next().flatten().filter(|_| is_window(&input));
        let properties = PlanProperties::new(
            EquivalenceProperties::new_with_orderings(input.schema(), order),
            Partitioning::UnknownPartitioning(1),
            input.pipeline_behavior(),
            input.boundedness(),
        );
        Arc::new(Self { input, properties: Arc::new(properties) })
    }
}

impl DisplayAs for Opaque {
    fn fmt_as(&self, _: DisplayFormatType, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(self.name())
    }
}

impl ExecutionPlan for Opaque {
    fn name(&self) -> &str {
        "Opaque"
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
        Ok(Arc::new(Self { input: children.remove(0), properties: self.properties.clone() }))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        // The partitions of a `UNION ALL` are its branches. They follow each other in the query's order, as in Druid.
        let partitions = 0..self.input.output_partitioning().partition_count();
        let partitions = partitions.map(|it| self.input.execute(it, context.clone())).collect::<Result<Vec<_>>>()?;
        let most =
            context.session_config().get_extension::<MaxJoinRows>().filter(|_| self.input.name().ends_with("JoinExec"));
        let mut left = most.map_or(usize::MAX, |it| it.0);
        let count = move |rows: Result<RecordBatch>| {
            left = left
                .checked_sub(rows.as_ref().map_or(0, RecordBatch::num_rows))
                .ok_or_else(|| too_large("a join gives too many rows"))?;
            rows
        };
        // A join can make billions of rows from one batch. It must yield between them, or it could not be cancelled.
        // DataFusion's own wrapper takes from tokio's budget before it polls, so it never gets to the bottom of 128 operators.
        let pace = async |rows| {
            tokio::task::coop::consume_budget().await;
            rows
        };
        let rows = stream::iter(partitions).flatten().map(count).then(pace);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}
