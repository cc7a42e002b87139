//! Gives one form to the ways of asking for the first row of each key: a filter `ROW_NUMBER() = 1`, alone, directly above its window.
//! Pushdown makes an aggregate of that.

use datafusion::{
    common::{
        Column, ScalarValue,
        tree_node::{Transformed, TransformedResult},
    },
    error::Result,
    functions_window::expr_fn::row_number,
    logical_expr::{
        BinaryExpr, Distinct, DistinctOn, Expr, ExprFunctionExt, Filter, LogicalPlan, Operator, Projection, Sort,
        Window, WindowFrame,
        expr::WindowFunctionParams,
        lit,
        utils::{conjunction, split_conjunction_owned},
    },
};
use std::sync::Arc;

/// Replaces each `DISTINCT ON` by a window and a filter.
pub fn distinct_on_as_window(plan: LogicalPlan) -> Result<LogicalPlan> {
    const PLACE: &str = "#place in key";
    let replace = |node| {
        let LogicalPlan::Distinct(Distinct::On(DistinctOn { on_expr, select_expr, sort_expr, input, .. })) = node
        else {
            return Ok(Transformed::no(node));
        };
        // DataFusion has checked that an order starts with the keys.
        let mut of_keys = sort_expr.unwrap_or_default();
        let within_keys = of_keys.split_off(on_expr.len().min(of_keys.len()));
        let frame = WindowFrame::new(None);
        let place = row_number().partition_by(on_expr).order_by(within_keys).window_frame(frame).build()?.alias(PLACE);
        let numbered = LogicalPlan::Window(Window::try_new(vec![place], input)?);
        let is_first = Expr::Column(Column::from_name(PLACE)).eq(lit(1_u64));
        let mut rows = LogicalPlan::Filter(Filter::try_new(is_first, numbered.into())?);
        if !of_keys.is_empty() {
            rows = LogicalPlan::Sort(Sort { expr: of_keys, input: rows.into(), fetch: None });
        }
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(select_expr, rows.into())?)))
    };
    plan.transform_up_with_subqueries(replace).data()
}

/// Moves such a test out of its filter, into one of its own directly above the window.
pub fn isolate(plan: LogicalPlan) -> Result<LogicalPlan> {
    let filtered = |condition, rows: LogicalPlan| Filter::try_new(condition, Arc::new(rows)).map(LogicalPlan::Filter);
    let split = |node: LogicalPlan| {
        let LogicalPlan::Filter(Filter { predicate, input, .. }) = &node else { return Ok(Transformed::no(node)) };
        // The optimizer drops the columns that only the window reads.
        let (kept, window) = match &**input {
            LogicalPlan::Projection(it) if it.expr.iter().all(|it| it.try_as_col().is_some()) => {
                (Some(&it.expr), &*it.input)
            }
            other => (None, other),
        };
        let Some((place, ..)) = numbering(window) else { return Ok(Transformed::no(node)) };
        let (mut tests, others): (Vec<_>, Vec<_>) =
            split_conjunction_owned(predicate.clone()).into_iter().partition(|it| keeps_only_first(it, &place));
        let Some(test) = tests.pop() else { return Ok(Transformed::no(node)) };
        let mut rows = filtered(test, window.clone())?;
        if let Some(kept) = kept {
            rows = LogicalPlan::Projection(Projection::try_new(kept.clone(), Arc::new(rows))?);
        }
        if let Some(others) = conjunction(others) {
            rows = filtered(others, rows)?;
        }
        Ok(Transformed::yes(rows))
    };
    plan.transform_up_with_subqueries(split).data()
}

/// If `plan` keeps the first row of each key: the keys and the order, and the rows that it chooses among.
pub fn chosen_by(plan: &LogicalPlan) -> Option<(&WindowFunctionParams, &LogicalPlan)> {
    let LogicalPlan::Filter(filter) = plan else { return None };
    let (place, window, rows) = numbering(&filter.input)?;
    keeps_only_first(&filter.predicate, &place).then_some((window, rows))
}

/// If `plan` only adds a `ROW_NUMBER()` to its input: that column, its window, and the input.
fn numbering(plan: &LogicalPlan) -> Option<(Column, &WindowFunctionParams, &LogicalPlan)> {
    let LogicalPlan::Window(Window { window_expr, input, schema }) = plan else { return None };
    let [call] = &window_expr[..] else { return None };
    let call = super::order::window_call(call)?;
    (call.fun.name() == "row_number").then_some((schema.columns().pop()?, &call.params, input))
}

fn keeps_only_first(condition: &Expr, place: &Column) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return false };
    let is_test = |mut value: &Expr, op: Option<Operator>, bound: &Expr| {
        while let Expr::Cast(cast) = value
            && cast.field.data_type().is_integer()
        {
            value = &cast.expr;
        }
        let is = |number: u8| {
            [ScalarValue::from(i64::from(number)), u64::from(number).into()]
                .iter()
                .any(|it| bound.as_literal() == Some(it))
        };
        value.try_as_col() == Some(place)
            && (matches!(op, Some(Operator::Eq | Operator::LtEq)) && is(1) || op == Some(Operator::Lt) && is(2))
    };
    is_test(left, Some(*op), right) || is_test(right, op.swap(), left)
}
