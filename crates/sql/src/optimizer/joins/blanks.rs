//! Finds the keys that a scan may give as null wherever they have no partner, in a join that keeps the rows without one.
//!
//! A chart of the top ten series and "Others" reads `CASE WHEN top.k IS NOT NULL THEN facts.k ELSE 'Others' END` above a left join.
//! All keys without a partner are then alike, and make one group in place of thousands.

use crate::resolve::catalog::PlanSource;
use datafusion::{
    common::{
        DFSchema,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Aggregate, Expr, Join, JoinType, LogicalPlan, utils::split_conjunction},
};
use std::sync::Arc;

/// What one column of a plan is to the join.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// A copy of the key.
    Key,
    /// It is null in a row without a partner.
    OfPartner,
    /// It is true in a row with a partner. In any other it is false or null, and which of the two may depend on the key.
    Mark,
    Other,
}

/// A column of a scan, and the join that compares it as its key at the place `pair`.
pub struct Key<'a> {
    pub source: &'a Arc<PlanSource>,
    pub column: usize,
    pub join: &'a Join,
    pub pair: usize,
}

impl Key<'_> {
    /// Whether `aggregate` reads the key only in the rows that have a partner. The key's scan must be below it.
    pub fn may_be_blanked_below(&self, aggregate: &Aggregate) -> bool {
        let Some(roles) = self.roles(&aggregate.input) else { return false };
        let row = Row { schema: aggregate.input.schema(), roles: &roles };
        roles.iter().any(|it| *it != Role::Other)
            && aggregate.group_expr.iter().chain(&aggregate.aggr_expr).all(|it| row.is_blind_to_key(it))
    }

    /// The role of each of the plan's columns. `None` if it may tell keys without a partner apart.
    fn roles(&self, plan: &LogicalPlan) -> Option<Vec<Role>> {
        let others = || vec![Role::Other; plan.schema().fields().len()];
        if let LogicalPlan::TableScan(scan) = plan {
            let mut roles = others();
            if PlanSource::of(scan).is_some_and(|it| Arc::ptr_eq(&it, self.source)) {
                roles[self.column] = Role::Key;
            }
            return Some(roles);
        }
        let mut inputs = plan.inputs().into_iter().map(|it| self.roles(it)).collect::<Option<Vec<_>>>()?;
        if inputs.iter().flatten().all(|it| *it == Role::Other) {
            return Some(others());
        }
        let row = Row { schema: plan.inputs()[0].schema(), roles: &inputs[0] };
        match plan {
            LogicalPlan::SubqueryAlias(_) => inputs.pop(),
            LogicalPlan::Filter(it) => row.is_blind_to_key(&it.predicate).then(|| inputs.remove(0)),
            LogicalPlan::Projection(it) => it
                .expr
                .iter()
                .map(|it| row.role(it).or_else(|| row.is_blind_to_key(it).then_some(Role::Other)))
                .collect(),
            LogicalPlan::Join(join) => self.roles_after(join, inputs.try_into().ok()?),
            _ => None,
        }
    }

    fn roles_after(&self, join: &Join, [mut left, mut right]: [Vec<Role>; 2]) -> Option<Vec<Role>> {
        let is_own = std::ptr::eq(join, self.join);
        let (schema, roles) = (join.left.schema().join(join.right.schema()).ok()?, [&left[..], &right].concat());
        let row = Row { schema: &schema, roles: &roles };
        let pairs = join.on.iter().enumerate().filter(|(place, _)| !is_own || *place != self.pair);
        if !pairs.flat_map(|(_, (left, right))| [left, right]).chain(&join.filter).all(|it| row.is_blind_to_key(it)) {
            return None;
        }
        match join.join_type {
            JoinType::Left if is_own => right.fill(Role::OfPartner),
            JoinType::Right if is_own => left.fill(Role::OfPartner),
            JoinType::LeftMark => right = vec![if is_own { Role::Mark } else { Role::Other }],
            JoinType::Inner | JoinType::Left | JoinType::Right => {}
            _ => return None,
        }
        Some([left, right].concat())
    }
}

/// The columns that an expression reads.
struct Row<'a> {
    schema: &'a DFSchema,
    roles: &'a [Role],
}

impl Row<'_> {
    /// `None` unless `expr` is a column.
    fn role(&self, expr: &Expr) -> Option<Role> {
        match expr {
            Expr::Alias(alias) => self.role(&alias.expr),
            // A column that is not found may be the key.
            Expr::Column(column) => {
                Some(self.schema.maybe_index_of_column(column).map_or(Role::Key, |it| self.roles[it]))
            }
            _ => None,
        }
    }

    /// Whether `expr` is the same for all keys in a row without a partner.
    fn is_blind_to_key(&self, expr: &Expr) -> bool {
        if let Some(role) = self.role(expr) {
            return matches!(role, Role::OfPartner | Role::Other);
        }
        if let Expr::Case(case) = expr
            && case.expr.is_none()
        {
            for (when, then) in case.when_then_expr.iter().filter(|(when, _)| !self.needs_partner(when)) {
                if !self.is_blind_to_key(when) || !self.is_blind_to_key(then) {
                    return false;
                }
                if matches!(&**when, Expr::IsNull(it) if self.role(it) == Some(Role::OfPartner)) {
                    return true;
                }
            }
            return case.else_expr.iter().all(|it| self.is_blind_to_key(it));
        }
        let go_on = |is_blind| Ok(if is_blind { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop });
        matches!(expr.apply_children(|it| go_on(self.is_blind_to_key(it))), Ok(TreeNodeRecursion::Continue))
    }

    /// Whether the condition holds only in rows with a partner.
    fn needs_partner(&self, condition: &Expr) -> bool {
        split_conjunction(condition).into_iter().any(|part| match part {
            Expr::IsNotNull(it) => self.role(it) == Some(Role::OfPartner),
            other => self.role(other) == Some(Role::Mark),
        })
    }
}
