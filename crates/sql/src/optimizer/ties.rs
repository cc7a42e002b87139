//! Gives all uses of a `WITH` query or a view the same rows.
//!
//! Each use is a copy that is optimized and run by itself, so each could choose differently among rows that tie in an order.
//! Wherever a plan has copies of an operator that makes such a choice, the order therefore gets further keys: all columns that
//! any copy's readers need. Rows that still tie cannot be told apart.

use super::{
    columns,
    needed::{self, Places, column_at, needed_of},
    order::{
        BY_POSITION, ORDERED_AGGREGATES, depends_on_ties, has_own_order, is_ordered, is_whole, number, shows_order,
        window_call,
    },
};
use crate::functions::with_tie_keys;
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
use std::{mem, sync::Arc};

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
            it.window_expr.iter().filter_map(window_call).any(|call| goes_by_arrival(call, is_ordered(&it.input)))
        }
        LogicalPlan::Aggregate(it) => it.aggr_expr.iter().any(shows_order),
        _ => false,
    };
    goes_by_order && node.exists(|it| Ok(matches!(it, LogicalPlan::TableScan(_)))).unwrap_or(true)
}

/// Whether these rows come in lists, as the elements of an `UNNEST` do. A call without an order of its own follows each list's.
fn has_lists(rows: &LogicalPlan) -> bool {
    match rows {
        LogicalPlan::Unnest(_) | LogicalPlan::Values(_) => true,
        LogicalPlan::Aggregate(_) | LogicalPlan::Join(_) | LogicalPlan::Distinct(_) | LogicalPlan::Sort(_) => false,
        _ => rows.inputs().into_iter().any(has_lists),
    }
}

/// Puts whole lists in the order of the columns that they and the `needed` ones come from.
fn with_sorted_lists(rows: LogicalPlan, needed: &Places) -> Result<LogicalPlan> {
    if has_lists(&rows) {
        let reader = rows.clone();
        let sort = |input| needed_of(&input, &reader, needed).and_then(|it| with_sorted_lists(input, &it));
        return rows.map_children(|input| sort(input).map(Transformed::yes)).data();
    }
    let (shown, (keyed, keys)) = (columns(&rows), with_sort_keys(&rows, needed)?);
    if keys.is_empty() {
        return Ok(rows);
    }
    project(shown, LogicalPlan::Sort(Sort { expr: keys, input: keyed.into(), fetch: None }))
}

/// Whether the call's result depends on the order of rows that tie, and that is open. An `ORDER BY` of a subquery settles it.
fn goes_by_arrival(call: &WindowFunction, is_settled: bool) -> bool {
    depends_on_ties(call) && (has_own_order(call) || !is_settled)
}

/// Whether the call [`goes_by_arrival`], and further keys in its `ORDER BY` change nothing else about it.
fn takes_keys(call: &WindowFunction, is_settled: bool) -> bool {
    let (name, frame) = (call.fun.name(), &call.params.window_frame);
    let is_first_of_all = name == "first_value"
        && call.params.null_treatment != Some(NullTreatment::IgnoreNulls)
        && frame.start_bound.is_unbounded()
        && frame.end_bound == WindowFrameBound::CurrentRow;
    goes_by_arrival(call, is_settled)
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

fn with_sort_keys(rows: &LogicalPlan, needed: &Places) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let (rows, mut keys) = with_keys(rows, needed)?;
    keys.retain(|place| !rows.schema().field(*place).data_type().is_null());
    let keys: Vec<_> = keys.into_iter().map(|place| column_at(&rows, place).sort(true, true)).collect();
    Ok((rows, keys))
}

/// Whether an operator has a call that shows the order of its input, and has no order of its own.
fn follows_input(node: &LogicalPlan) -> bool {
    let follows = |term: &Expr| {
        Ok(match term {
            Expr::WindowFunction(call) => depends_on_ties(call) && !has_own_order(call),
            Expr::AggregateFunction(call) => {
                shows_order(term) && !call.params.distinct && call.params.order_by.is_empty()
            }
            _ => false,
        })
    };
    matches!(node, LogicalPlan::Limit(_)) || node.expressions().iter().any(|it| it.exists(follows).unwrap_or(true))
}

/// Makes an operator that [`chooses`] go by the `needed` columns of its input.
fn settle(node: LogicalPlan, needed: &Places) -> Result<LogicalPlan> {
    let (rows, keys) = match node.inputs()[0] {
        lists if has_lists(lists) && !is_ordered(lists) && follows_input(&node) => {
            let (rows, position) = number(with_sorted_lists(lists.clone(), needed)?, "(place in lists)")?;
            (rows, vec![position])
        }
        rows => with_sort_keys(rows, needed)?,
    };
    let is_settled = is_ordered(node.inputs()[0]);
    if keys.is_empty() { Ok(node) } else { with_further_keys(node, rows, keys, is_settled) }
}

/// Lets a window that has partitions but no order keep that of a subquery or a list. Sorting by the partitions would lose it.
pub fn keep_order_in_partitions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let loses_order = |call: &WindowFunction| {
        depends_on_ties(call) && !has_own_order(call) && call.params.partition_by.iter().any(Expr::any_column_refs)
    };
    let keep = |node: LogicalPlan| match &node {
        LogicalPlan::Window(it)
            if it.window_expr.iter().filter_map(window_call).any(loses_order)
                && (is_ordered(&it.input) || has_lists(&it.input))
                && node.all_out_ref_exprs().is_empty() =>
        {
            let (rows, position) = number((*it.input).clone(), "(place in input)")?;
            with_further_keys(node, rows, vec![position], false).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    };
    plan.transform_up_with_subqueries(keep).data()
}

/// Puts the operator above `rows`, and adds `keys` to its orders. `is_settled` leaves out the calls that have none of their own.
fn with_further_keys(
    node: LogicalPlan,
    rows: LogicalPlan,
    keys: Vec<SortExpr>,
    is_settled: bool,
) -> Result<LogicalPlan> {
    let (shown, names) = (columns(&node), NamePreserver::new(&node));
    let with_more_keys = |expr: Expr| {
        let name = names.save(&expr);
        expr.transform_down(|term| Ok(extend_order(term, &keys, is_settled))).data().map(|expr| name.restore(expr))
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
                calls.into_iter().partition(|it| window_call(it).is_some_and(|call| takes_keys(call, is_settled)));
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
fn extend_order(mut term: Expr, keys: &[SortExpr], is_settled: bool) -> Transformed<Expr> {
    let order = match &mut term {
        Expr::WindowFunction(call) if takes_keys(call, is_settled) => &mut call.params.order_by,
        // In its `ORDER BY`, the keys would narrow the frame.
        Expr::WindowFunction(call) if goes_by_arrival(call, is_settled) && !call.params.distinct => {
            for value in call.params.args.iter_mut().take(1) {
                *value = with_tie_keys(
                    [mem::take(value)].into_iter().chain(keys.iter().map(|it| it.expr.clone())).collect(),
                );
            }
            return Transformed::yes(term);
        }
        Expr::AggregateFunction(call)
            if ORDERED_AGGREGATES.contains(&call.func.name())
                && !call.params.distinct
                && !(call.params.order_by.is_empty() && is_settled) =>
        {
            &mut call.params.order_by
        }
        _ => return Transformed::no(term),
    };
    order.extend_from_slice(keys);
    Transformed::yes(term)
}
