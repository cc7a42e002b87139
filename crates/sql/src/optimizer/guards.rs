//! Keeps an expression that may fail behind the conditions that guard it, wherever the plan computes it.
//!
//! In `k = 'n' AND CAST(s AS BIGINT) = n`, the cast can become a join's key, or go into a scan while its guard stays above.
//! It then meets rows that the guard excludes. If it fails on one, the query is planned again with the guard inside the
//! cast, as in `CAST(CASE WHEN k = 'n' THEN s END AS BIGINT)`. That costs keys and pushdown, so it is not the first plan.

use super::{condition_of, is_cast_of_string};
use crate::{bounds, error::spend, functions::kernel, subqueries::is_test};
use baton_types::TIME;
use datafusion::{
    common::{
        DFSchema, DFSchemaRef, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Case, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator, binary_expr,
        expr_rewriter::NamePreserver,
        lit,
        utils::{merge_schema, split_binary_owned},
    },
};
use std::mem;

fn may_fail(term: &Expr, schema: &DFSchema) -> bool {
    is_cast_of_string(term, schema) || matches!(term, Expr::ScalarFunction(call) if !kernel::never_fails(call.name()))
}

/// Whether a value of a `SELECT` list is taken apart, as one with `IN (SELECT ...)` is to make a join.
fn is_taken_apart(value: &Expr) -> bool {
    value.exists(|term| Ok(is_test(term))).unwrap_or(true)
}

/// Whether the plan has an expression that may fail, in a place from which it may be moved.
pub fn may_be_needed(plan: &LogicalPlan) -> Result<bool> {
    let search = |node: &LogicalPlan| {
        let places = match node {
            LogicalPlan::Filter(it) => vec![&it.predicate],
            LogicalPlan::Join(it) => it.filter.iter().collect(),
            LogicalPlan::Projection(it) => it.expr.iter().filter(|value| is_taken_apart(value)).collect(),
            _ => Vec::new(),
        };
        for place in places {
            let schema = merge_schema(&node.inputs());
            if place.exists(|term| Ok(may_fail(term, &schema) && varies(term)))? {
                return Ok(TreeNodeRecursion::Stop);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    };
    Ok(plan.apply_with_subqueries(search)? == TreeNodeRecursion::Stop)
}

/// Makes the operands of each expression that may fail null in the rows that the conditions before it have decided.
pub fn copy_into_operands(plan: LogicalPlan) -> Result<LogicalPlan> {
    let copy = |mut node: LogicalPlan| {
        let left = if let LogicalPlan::Join(join) = &node { Some(join.left.schema().clone()) } else { None };
        let (inputs, names) = (Inputs { schema: merge_schema(&node.inputs()), left }, NamePreserver::new(&node));
        let mut guards =
            if let LogicalPlan::Filter(it) = &node { guards_of_inner_joins(&it.input) } else { Vec::new() };
        if let Some(condition) = condition_of(&mut node) {
            *condition = inputs.condition(mem::take(condition), &mut guards)?;
        } else if let LogicalPlan::Projection(projection) = &mut node {
            for value in projection.expr.iter_mut().filter(|value| is_taken_apart(value)) {
                *value = names.save(value).restore(inputs.value(mem::take(value), &mut guards)?);
            }
        }
        Ok(Transformed::yes(node))
    };
    let plan = plan.transform_up_with_subqueries(copy)?.data;
    bounds::check_plan(&plan)?;
    Ok(plan)
}

/// The `ON` of an inner join guards the `WHERE` above it.
fn guards_of_inner_joins(plan: &LogicalPlan) -> Vec<Expr> {
    let LogicalPlan::Join(join @ Join { join_type: JoinType::Inner, .. }) = plan else { return Vec::new() };
    let own = join.filter.iter().filter(|it| !it.is_volatile()).map(|it| it.clone().is_not_true());
    [&join.left, &join.right].into_iter().flat_map(|side| guards_of_inner_joins(side)).chain(own).collect()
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
    /// Rewrites a condition of which it matters only whether it is true, and not even that in a row for which one of
    /// `guards` is true. Those are computed in order.
    fn condition(&self, condition: Expr, guards: &mut Vec<Expr>) -> Result<Expr> {
        match condition {
            Expr::BinaryExpr(ref it) if it.op.is_logic_operator() => {
                self.chain(it.op, condition, guards, Self::condition, Expr::is_not_true)
            }
            other => self.value(other, guards),
        }
    }

    /// Like [`Self::condition`], for an expression whose exact value matters.
    fn value(&self, value: Expr, guards: &mut Vec<Expr>) -> Result<Expr> {
        spend(size_of::<Expr>() * (1 + guards.len()))?;
        match value {
            Expr::BinaryExpr(ref it) if it.op.is_logic_operator() => {
                self.chain(it.op, value, guards, Self::value, Expr::is_false)
            }
            Expr::Case(mut case)
                if case.expr.is_none() && !case.when_then_expr.iter().any(|(when, _)| when.is_volatile()) =>
            {
                let inherited = guards.len();
                for (when, then) in &mut case.when_then_expr {
                    let holds = self.condition(*when.clone(), &mut Vec::new())?;
                    **when = self.condition(mem::take(when), guards)?;
                    guards.push(holds.clone().is_not_true());
                    **then = self.value(mem::take(then), guards)?;
                    guards.pop();
                    guards.push(holds);
                }
                if let Some(otherwise) = &mut case.else_expr {
                    **otherwise = self.value(mem::take(otherwise), guards)?;
                }
                guards.truncate(inherited);
                Ok(Expr::Case(case))
            }
            term if may_fail(&term, &self.schema) && !guards.is_empty() => self.with_null_operands(term, guards),
            other => other.map_children(|child| self.value(child, guards).map(Transformed::yes)).data(),
        }
    }

    /// Rewrites each part of a chain of `AND` or of `OR`. `ends_and` gives the condition on which a part decides an `AND`.
    fn chain(
        &self,
        op: Operator,
        chain: Expr,
        guards: &mut Vec<Expr>,
        rewrite: fn(&Self, Expr, &mut Vec<Expr>) -> Result<Expr>,
        ends_and: fn(Expr) -> Expr,
    ) -> Result<Expr> {
        let (inherited, mut parts) = (guards.len(), Vec::new());
        for part in split_binary_owned(chain, op) {
            parts.push(rewrite(self, part.clone(), guards)?);
            if !part.is_volatile() {
                let part = rewrite(self, part, &mut Vec::new())?;
                guards.push(if op == Operator::And { ends_and(part) } else { part });
            }
        }
        guards.truncate(inherited);
        Ok(parts.into_iter().reduce(|left, right| binary_expr(left, op, right)).unwrap_or_default())
    }

    fn with_null_operands(&self, term: Expr, guards: &[Expr]) -> Result<Expr> {
        // A guard that reads only the other side of a join tells nothing of this side's rows, unless another relates the
        // sides. Without it, the operand can still be a key.
        let are_related = guards.iter().any(|guard| self.sides(guard) == [true; 2]);
        let guard = |operand: Expr| {
            let operand = self.value(operand, &mut Vec::new())?;
            let own = self.sides(&operand);
            let matters = |guard: &&Expr| are_related || self.sides(guard) != own.map(|reads| !reads);
            let null = lit(ScalarValue::try_from(operand.get_type(&self.schema)?)?);
            let branch = |guard: &Expr| (Box::new(guard.clone()), Box::new(null.clone()));
            let branches: Vec<_> = guards.iter().filter(matters).map(branch).collect();
            let is_guarded = varies(&operand) && !branches.is_empty();
            Ok(Transformed::yes(if is_guarded {
                Expr::Case(Case::new(None, branches, Some(operand.into())))
            } else {
                operand
            }))
        };
        term.map_children(guard).data()
    }

    /// Whether it reads the left side of the join, and the right.
    fn sides(&self, expr: &Expr) -> [bool; 2] {
        let (Some(left), columns) = (&self.left, expr.column_refs()) else { return [false; 2] };
        [true, false].map(|is_left| columns.iter().any(|column| left.has_column(column) == is_left))
    }
}
