//! Keeps an expression that may fail behind the conditions that guard it, wherever the plan computes it.
//!
//! In `k = 'n' AND CAST(s AS BIGINT) = n`, the cast can become a join's key, or go into a scan while its guard stays above.
//! It then meets rows that the guard excludes. If it fails on one, the query is planned again with the guard inside the
//! cast, as in `CAST(CASE WHEN k = 'n' THEN s END AS BIGINT)`. That costs keys and pushdown, so it is not the first plan.

use super::{condition_of, is_cast_of_string};
use crate::{bounds, error::spend, functions::kernel};
use baton_types::TIME;
use datafusion::{
    common::{
        DFSchema, DFSchemaRef, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Case, Expr, ExprSchemable, Join, LogicalPlan, Operator, binary_expr, lit,
        utils::{merge_schema, split_binary_owned},
    },
};
use std::mem;

fn may_fail(term: &Expr, schema: &DFSchema) -> bool {
    is_cast_of_string(term, schema) || matches!(term, Expr::ScalarFunction(call) if !kernel::never_fails(call.name()))
}

/// Whether a condition of the plan has an expression that may fail.
pub fn may_be_needed(plan: &LogicalPlan) -> Result<bool> {
    let search = |node: &LogicalPlan| {
        let condition = match node {
            LogicalPlan::Filter(it) => &it.predicate,
            LogicalPlan::Join(Join { filter: Some(filter), .. }) => filter,
            _ => return Ok(TreeNodeRecursion::Continue),
        };
        let schema = merge_schema(&node.inputs());
        let is_found = condition.exists(|term| Ok(may_fail(term, &schema) && varies(term)))?;
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    Ok(plan.apply_with_subqueries(search)? == TreeNodeRecursion::Stop)
}

/// Makes the operands of each expression that may fail null in the rows that the conditions before it have decided.
pub fn copy_into_operands(plan: LogicalPlan) -> Result<LogicalPlan> {
    let copy = |mut node: LogicalPlan| {
        let schema = merge_schema(&node.inputs());
        let left = if let LogicalPlan::Join(join) = &node { Some(join.left.schema().clone()) } else { None };
        let Some(condition) = condition_of(&mut node) else { return Ok(Transformed::no(node)) };
        *condition = Inputs { schema, left }.condition(mem::take(condition), &mut Vec::new())?;
        Ok(Transformed::yes(node))
    };
    let plan = plan.transform_up_with_subqueries(copy)?.data;
    bounds::check_plan(&plan)?;
    Ok(plan)
}

/// Whether it reads more of a row than its time. A condition on time alone must stay one, to bound the scan's intervals.
fn varies(expr: &Expr) -> bool {
    expr.contains_outer() || expr.column_refs().iter().any(|column| column.name != TIME)
}

/// The columns that a condition reads.
struct Inputs {
    schema: DFSchema,
    /// Those of the left side, if the condition is a join's.
    left: Option<DFSchemaRef>,
}

impl Inputs {
    /// The value of `condition` does not matter in a row for which one of `guards` is true. They are computed in order.
    fn condition(&self, condition: Expr, guards: &mut Vec<Expr>) -> Result<Expr> {
        spend(size_of::<Expr>() * (1 + guards.len()))?;
        let op = match &condition {
            Expr::BinaryExpr(it) if it.op.is_logic_operator() => it.op,
            _ => return condition.transform_down(|term| self.term(term, guards)).data(),
        };
        let (inherited, mut parts) = (guards.len(), Vec::new());
        for part in split_binary_owned(condition, op) {
            parts.push(self.condition(part.clone(), guards)?);
            if !part.is_volatile() {
                let part = self.condition(part, &mut Vec::new())?;
                guards.push(if op == Operator::And { part.is_not_true() } else { part });
            }
        }
        guards.truncate(inherited);
        Ok(parts.into_iter().reduce(|left, right| binary_expr(left, op, right)).unwrap_or_default())
    }

    fn term(&self, term: Expr, guards: &[Expr]) -> Result<Transformed<Expr>> {
        if !may_fail(&term, &self.schema) {
            return Ok(Transformed::no(term));
        }
        // A guard that reads only the other side of a join tells nothing of this side's rows, unless another relates the
        // sides. Without it, the operand can still be a key.
        let are_related = guards.iter().any(|guard| self.sides(guard) == [true; 2]);
        let guard = |operand: Expr| {
            let own = self.sides(&operand);
            let matters = |guard: &&Expr| are_related || self.sides(guard) != own.map(|reads| !reads);
            let null = lit(ScalarValue::try_from(operand.get_type(&self.schema)?)?);
            let branch = |guard: &Expr| (Box::new(guard.clone()), Box::new(null.clone()));
            let branches: Vec<_> = guards.iter().filter(matters).map(branch).collect();
            Ok(match varies(&operand) && !branches.is_empty() {
                true => Transformed::yes(Expr::Case(Case::new(None, branches, Some(operand.into())))),
                false => Transformed::no(operand),
            })
        };
        Ok(Transformed::new(term.map_children(guard)?.data, true, TreeNodeRecursion::Jump))
    }

    /// Whether it reads the left side of the join, and the right.
    fn sides(&self, expr: &Expr) -> [bool; 2] {
        let (Some(left), columns) = (&self.left, expr.column_refs()) else { return [false; 2] };
        [true, false].map(|is_left| columns.iter().any(|column| left.has_column(column) == is_left))
    }
}
