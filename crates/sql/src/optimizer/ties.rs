//! Gives all uses of a `WITH` query or a view the same rows.
//!
//! Each use is a copy that is optimized and run by itself, so each could choose differently among rows that tie in an order.
//! Wherever a plan has copies of an operator that makes such a choice, the order therefore gets further keys: all columns that
//! any copy's readers need. Rows that still tie cannot be told apart.

use super::{
    columns,
    needed::{self, Places, column_at, needed_of},
    order::{
        BY_POSITION, ORDERED_AGGREGATES, depends_on_ties, has_own_order, is_ordered, is_whole, shows_order, window_call,
    },
};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{
        Aggregate, Expr, LogicalPlan, Projection, Sort, SortExpr, SubqueryAlias, Window, WindowFrameBound,
        WindowFrameUnits,
        expr::{NullTreatment, WindowFunction},
        expr_rewriter::NamePreserver,
    },
};
use std::sync::Arc;

/// The plan's types must be resolved, and it must not be optimized yet, so that its copies are still equal.
pub fn settle_in_copies(plan: LogicalPlan) -> Result<LogicalPlan> {
    let copies = needed::of_copies(&plan, &chooses, &|node, needed| needed_of(node.inputs()[0], node, needed))?;
    if copies.is_empty() { Ok(plan) } else { needed::rewrite_copies(plan, &copies, &settle) }
}

/// Whether the operator's result depends on the order of rows that tie. One that follows a subquery's order leaves the choice to
/// that subquery's sort.
/// Rows that come from no table have the same order in each copy.
fn chooses(node: &LogicalPlan) -> bool {
    let goes_by_order = match node {
        LogicalPlan::Sort(_) => true,
        // That of a correlated subquery has no effect, or is refused.
        LogicalPlan::Limit(it) => !is_ordered(&it.input) && node.all_out_ref_exprs().is_empty(),
        LogicalPlan::Window(it) => {
            it.window_expr.iter().filter_map(window_call).any(|call| takes_keys(call, &it.input))
        }
        LogicalPlan::Aggregate(it) => it.aggr_expr.iter().any(shows_order),
        _ => false,
    };
    goes_by_order && node.exists(|it| Ok(matches!(it, LogicalPlan::TableScan(_)))).unwrap_or(true)
}

/// Whether the query gives these rows an order, by `ORDER BY` or as the elements of a list. A call without its own follows that.
/// Lists order only their own elements, so they count only for a call that `may_see_one_list`.
fn has_given_order(rows: &LogicalPlan, may_see_one_list: bool) -> bool {
    match rows {
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Unnest(_) | LogicalPlan::Values(_) if may_see_one_list => true,
        LogicalPlan::Aggregate(_) | LogicalPlan::Join(_) | LogicalPlan::Distinct(_) => false,
        _ => rows.inputs().into_iter().any(|it| has_given_order(it, may_see_one_list)),
    }
}

/// Whether the call's result depends on the order of rows that tie, and further keys change nothing else about it.
fn takes_keys(call: &WindowFunction, rows: &LogicalPlan) -> bool {
    let (name, frame) = (call.fun.name(), &call.params.window_frame);
    let is_first_of_all = name == "first_value"
        && call.params.null_treatment != Some(NullTreatment::IgnoreNulls)
        && frame.start_bound.is_unbounded()
        && frame.end_bound == WindowFrameBound::CurrentRow;
    depends_on_ties(call)
        && (has_own_order(call) || !has_given_order(rows, !call.params.partition_by.is_empty()))
        && (BY_POSITION.contains(&name) || frame.units == WindowFrameUnits::Rows || is_whole(frame) || is_first_of_all)
}

fn project(values: Vec<Expr>, rows: LogicalPlan) -> Result<LogicalPlan> {
    Projection::try_new(values, Arc::new(rows)).map(LogicalPlan::Projection)
}

/// Finds columns that determine the `needed` ones, and gives `rows` with any that it lacked at the end. They are the inputs of
/// computed columns, which may fail in a row that a limit leaves out, and the keys of groups.
fn with_keys(rows: &LogicalPlan, needed: &Places) -> Result<(LogicalPlan, Places)> {
    match rows {
        LogicalPlan::Projection(it) => {
            let (input, keys) = with_keys(&it.input, &needed_of(&it.input, rows, needed)?)?;
            let places = it.expr.len()..it.expr.len() + keys.len();
            let keys = keys.into_iter().zip(places.clone());
            let keys = keys.map(|(key, place)| column_at(&input, key).alias(format!("(tie {place})")));
            Ok((project(it.expr.iter().cloned().chain(keys).collect(), input)?, places.collect()))
        }
        LogicalPlan::SubqueryAlias(it) => {
            let (input, keys) = with_keys(&it.input, needed)?;
            Ok((LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input.into(), it.alias.clone())?), keys))
        }
        LogicalPlan::Filter(it) => {
            let ((input, keys), mut filter) = (with_keys(&it.input, needed)?, it.clone());
            filter.input = input.into();
            Ok((LogicalPlan::Filter(filter), keys))
        }
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            Ok((rows.clone(), (0..it.schema.fields().len() - it.aggr_expr.len()).collect()))
        }
        _ => Ok((rows.clone(), needed.clone())),
    }
}

/// Makes an operator that [`chooses`] go by the `needed` columns of its input.
fn settle(node: LogicalPlan, needed: &Places) -> Result<LogicalPlan> {
    let (rows, mut keys) = with_keys(node.inputs()[0], needed)?;
    keys.retain(|place| !rows.schema().field(*place).data_type().is_null());
    let keys: Vec<_> = keys.into_iter().map(|place| column_at(&rows, place).sort(true, true)).collect();
    if keys.is_empty() {
        return Ok(node);
    }
    let (shown, names) = (columns(&node), NamePreserver::new(&node));
    let with_more_keys = |expr: Expr| {
        let name = names.save(&expr);
        expr.transform_down(|term| Ok(extend_order(term, &keys, &rows))).data().map(|expr| name.restore(expr))
    };
    let settled = match node {
        LogicalPlan::Sort(it) => LogicalPlan::Sort(Sort { expr: [it.expr, keys].concat(), input: rows.into(), ..it }),
        LogicalPlan::Limit(mut it) => {
            it.input = LogicalPlan::Sort(Sort { expr: keys, input: rows.into(), fetch: None }).into();
            LogicalPlan::Limit(it)
        }
        LogicalPlan::Window(it) => {
            let calls = it.window_expr.into_iter().map(with_more_keys).collect::<Result<Vec<_>>>()?;
            // All calls of one operator must have the same order.
            let (longer, others): (Vec<_>, Vec<_>) =
                calls.into_iter().partition(|it| window_call(it).is_some_and(|call| takes_keys(call, &rows)));
            let mut operators = [others, longer].into_iter().filter(|calls| !calls.is_empty());
            operators.try_fold(rows, |rows, calls| Window::try_new(calls, rows.into()).map(LogicalPlan::Window))?
        }
        LogicalPlan::Aggregate(it) => {
            let calls = it.aggr_expr.into_iter().map(with_more_keys).collect::<Result<_>>()?;
            return Aggregate::try_new(rows.into(), it.group_expr, calls).map(LogicalPlan::Aggregate);
        }
        other => return Ok(other),
    };
    project(shown, settled)
}

/// Adds `keys` to the order of a window function or an aggregate that needs them.
fn extend_order(mut term: Expr, keys: &[SortExpr], rows: &LogicalPlan) -> Transformed<Expr> {
    let order = match &mut term {
        Expr::WindowFunction(call) if takes_keys(call, rows) => &mut call.params.order_by,
        Expr::AggregateFunction(call)
            if ORDERED_AGGREGATES.contains(&call.func.name())
                && !call.params.distinct
                && !(call.params.order_by.is_empty() && has_given_order(rows, true)) =>
        {
            &mut call.params.order_by
        }
        _ => return Transformed::no(term),
    };
    order.extend_from_slice(keys);
    Transformed::yes(term)
}
