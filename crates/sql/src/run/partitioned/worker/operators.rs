//! Chooses a task's operators. Each join holds the side that is smaller in this task, so the rows of a frequent key stream past,
//! whichever side has them.

use super::input::Input;
use crate::functions::{counted::Disk, ordered_set, percentile};
use datafusion::{
    common::{
        JoinType,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    config::ConfigOptions,
    error::Result,
    logical_expr::{Expr, LogicalPlan},
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        ExecutionPlan,
        aggregates::AggregateExec,
        filter::FilterExec,
        joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode},
        limit::LocalLimitExec,
        sorts::sort::SortExec,
        union::UnionExec,
    },
};
use std::sync::Arc;

/// So many rows fit in the memory of any task, unless they are very wide.
const MAX_TOP_ROWS: usize = 10_000;

type Node = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub struct ChooseOperators {
    /// Whether to use [our window operator](super::window), which cannot spill.
    pub replaces_windows: bool,
}

/// A guess. Filters, and each of an aggregate's two steps, are taken to leave half of their rows.
fn rows(node: &Node) -> u64 {
    let inputs = node.children().into_iter().map(rows);
    match node.downcast_ref::<Input>() {
        Some(input) => input.rows,
        None if node.is::<UnionExec>() => inputs.sum(),
        None if node.is::<FilterExec>() || node.is::<AggregateExec>() => inputs.sum::<u64>() / 2,
        None => inputs.max().unwrap_or(0),
    }
}

fn swapped(node: &Node) -> Result<Option<Node>> {
    if !matches!(node.children()[..], [held, streamed] if rows(held) > rows(streamed)) {
        return Ok(None);
    }
    if let Some(join) = node.downcast_ref::<HashJoinExec>() {
        let can_swap = join.join_type().supports_swap() && (!join.null_aware || join.join_type == JoinType::LeftAnti);
        can_swap.then(|| join.swap_inputs(PartitionMode::CollectLeft))
    } else if let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() {
        join.join_type().supports_swap().then(|| join.swap_inputs())
    } else {
        node.downcast_ref::<CrossJoinExec>().map(CrossJoinExec::swap_inputs)
    }
    .transpose()
}

/// Turns each large top-N, which cannot spill, into a whole sort and a limit.
pub fn with_spilling_sorts(plan: Node) -> Result<Node> {
    let split = |node: Node| {
        let sort = node.downcast_ref::<SortExec>();
        Ok(match sort.zip(sort.and_then(SortExec::fetch).filter(|rows| *rows > MAX_TOP_ROWS)) {
            Some((sort, rows)) => {
                Transformed::yes(Arc::new(LocalLimitExec::new(Arc::new(sort.with_fetch(None)), rows)) as Node)
            }
            None => Transformed::no(node),
        })
    };
    plan.transform_up(split).data()
}

/// Lets each exact percentile and `MODE` spill the values of one group. DataFusion spills only whole groups.
pub fn with_spilling_groups(plan: LogicalPlan, disk: &Disk) -> Result<LogicalPlan> {
    let give_disk = |mut term: Expr| {
        if let Expr::AggregateFunction(call) = &mut term
            && let Some(spilling) = percentile::with_disk(&call.func, disk).or(ordered_set::with_disk(&call.func, disk))
        {
            call.func = spilling.into();
        }
        Ok(Transformed::yes(term))
    };
    plan.transform_up_with_subqueries(|node| node.map_expressions(|expr| expr.transform_up(give_disk))).data()
}

impl PhysicalOptimizerRule for ChooseOperators {
    fn name(&self) -> &str {
        "choose_operators"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Node, _: &ConfigOptions) -> Result<Node> {
        let choose = |node| {
            Ok(match swapped(&node)? {
                Some(join) => Transformed::yes(join),
                None if self.replaces_windows => super::window::replace(node),
                None => Transformed::no(node),
            })
        };
        plan.transform_up(choose).data()
    }
}
