//! `ESTIMATE`, `ESTIMATE_LOW` and `ESTIMATE_HIGH`. They only mark an expression: in an exact answer each is its argument.

use crate::parse::bounds;
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{Expr, LogicalPlan, expr_rewriter::NamePreserver},
};

#[derive(Clone, Copy, PartialEq)]
pub enum Mark {
    Estimate,
    Low,
    High,
}

pub const MARKS: [(&str, Mark); 3] =
    [("estimate", Mark::Estimate), ("estimate_low", Mark::Low), ("estimate_high", Mark::High)];

/// The mark that `expr` is a call of, and its argument.
pub fn of(expr: &Expr) -> Option<(Mark, &Expr)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    Some((MARKS.iter().find(|(name, _)| *name == call.name())?.1, call.args.first()?))
}

/// Whether the plan has a mark anywhere.
pub fn are_in(plan: &LogicalPlan) -> Result<bool> {
    let mut found = false;
    bounds::for_each_term(plan, |term| found |= of(term).is_some())?;
    Ok(found)
}

/// Replaces each mark with its argument, which gives the plan of the exact answer.
pub fn remove(plan: LogicalPlan) -> Result<LogicalPlan> {
    let unmark = |term: Expr| Ok(of(&term).map(|(_, it)| it.clone()).map_or(Transformed::no(term), Transformed::yes));
    let node = |node: LogicalPlan| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let unmarked = expr.transform_up(unmark)?;
            Ok(if unmarked.transformed { unmarked.update_data(|expr| name.restore(expr)) } else { unmarked })
        })
    };
    plan.transform_up_with_subqueries(node).data()
}
