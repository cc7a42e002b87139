//! Where a subquery's `ORDER BY` shows, and how it survives the joins that the planner itself makes.

use datafusion::{
    arrow::datatypes::DataType,
    common::{
        Column,
        tree_node::{Transformed, TreeNode},
    },
    error::Result,
    functions_window::expr_fn::row_number,
    logical_expr::{
        Distinct, Expr, LogicalPlan, LogicalPlanBuilder, SortExpr, WindowFrame, WindowFrameUnits, cast,
        expr::WindowFunction,
    },
};
use std::sync::Arc;

/// The aggregates whose result shows the order in which they were given their rows.
pub const ORDERED_AGGREGATES: [&str; 2] = ["array_agg", "string_agg"];

/// These give the same result for all rows that tie.
const RANKS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];
/// These go by a row's position, whatever the frame.
pub const BY_POSITION: [&str; 4] = ["row_number", "ntile", "lag", "lead"];
/// These go by the positions in the frame.
const PICKS: [&str; 3] = ["first_value", "last_value", "nth_value"];

/// Whether an aggregate's result shows the order in which it was given its rows.
pub fn shows_order(call: &Expr) -> bool {
    let is_ordered =
        |it: &Expr| matches!(it, Expr::AggregateFunction(it) if ORDERED_AGGREGATES.contains(&it.func.name()));
    call.exists(|it| Ok(is_ordered(it))).unwrap_or(true)
}

/// Whether a subquery's `ORDER BY` may show in these rows.
pub fn is_ordered(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Distinct(Distinct::On(it)) => it.sort_expr.is_some(),
        LogicalPlan::Aggregate(_) | LogicalPlan::Join(_) | LogicalPlan::Distinct(_) => false,
        _ => plan.inputs().into_iter().any(is_ordered),
    }
}

/// If `rows` [are ordered](is_ordered), numbers them in a column `name`. Also gives the key that then restores their order
/// after a join.
pub fn remember(rows: LogicalPlan, name: &str) -> Result<(LogicalPlan, Option<SortExpr>)> {
    if !is_ordered(&rows) {
        return Ok((rows, None));
    }
    number(rows, name).map(|(rows, key)| (rows, Some(key)))
}

/// [`remember`], for any rows.
pub fn number(rows: LogicalPlan, name: &str) -> Result<(LogicalPlan, SortExpr)> {
    let key = cast(Expr::Column(Column::from_name(name)), DataType::Int64).sort(true, true);
    Ok((LogicalPlanBuilder::from(rows).window([row_number().alias(name)])?.build()?, key))
}

/// The call that one of a window operator's expressions makes.
pub fn window_call(expr: &Expr) -> Option<&WindowFunction> {
    match expr {
        Expr::Alias(alias) => window_call(&alias.expr),
        Expr::WindowFunction(call) => Some(call),
        _ => None,
    }
}

/// Whether the window is ordered by more than constants.
pub fn has_own_order(call: &WindowFunction) -> bool {
    call.params.order_by.iter().any(|key| key.expr.any_column_refs())
}

pub fn is_whole(frame: &WindowFrame) -> bool {
    frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded()
}

/// Whether the call's result depends on the order of the rows that tie in its window.
pub fn depends_on_ties(call: &WindowFunction) -> bool {
    let (name, frame) = (call.fun.name(), &call.params.window_frame);
    [&BY_POSITION[..], &PICKS, &ORDERED_AGGREGATES].iter().any(|names| names.contains(&name))
        || !RANKS.contains(&name) && frame.units == WindowFrameUnits::Rows && !is_whole(frame)
}

/// Removes each `ORDER BY` of a subquery whose order nothing above it can show, since it would hinder pushdown.
/// `is_seen` says whether the order of the rows of `plan` can show.
pub fn drop_unseen_sorts(plan: LogicalPlan, is_seen: bool) -> Result<Transformed<LogicalPlan>> {
    let passes_on = |call: &WindowFunction| is_seen && !call.params.partition_by.iter().any(Expr::any_column_refs);
    let sees_input = |call: &WindowFunction| !has_own_order(call) && (depends_on_ties(call) || passes_on(call));
    let is_input_seen = match plan {
        LogicalPlan::Sort(sort) if !is_seen && sort.fetch.is_none() => {
            return drop_unseen_sorts(Arc::unwrap_or_clone(sort.input), false).map(|it| Transformed::yes(it.data));
        }
        LogicalPlan::Limit(_) => true,
        LogicalPlan::Window(ref it) => it.window_expr.iter().any(|expr| window_call(expr).is_none_or(sees_input)),
        LogicalPlan::Aggregate(ref it) => it.aggr_expr.iter().any(shows_order),
        LogicalPlan::Sort(_) | LogicalPlan::Join(_) | LogicalPlan::Distinct(_) => false,
        _ => is_seen,
    };
    plan.map_subqueries(|subquery| drop_unseen_sorts(subquery, false))?
        .transform_data(|plan| plan.map_children(|input| drop_unseen_sorts(input, is_input_seen)))
}
