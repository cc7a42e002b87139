//! Corrects what DataFusion makes of the relations after `FROM`, before it plans the rest of a `SELECT` on them.

use crate::{error::unsupported, optimizer::forget_dependencies};
use datafusion::{
    common::{
        Column,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::{DataFusionError, Result},
    logical_expr::{
        Expr, JoinConstraint, JoinType, LogicalPlan, Projection,
        planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning},
        utils::expand_wildcard,
    },
    sql::sqlparser::ast::{
        self, Ident, JoinOperator, Select, SelectItem, TableAlias, TableFactor, TableWithJoins, VisitMut, VisitorMut,
    },
};
use std::{
    mem,
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

/// The alias that [`bracket_merging_joins`] gives to joins whose columns `*` selects. No query can write it.
const UNDER_STAR: &str = "\0*";

/// Puts brackets around the joins that have `USING` or `NATURAL`, so that [`Relations`] is given them as one relation.
pub fn bracket_merging_joins(tree: &mut impl VisitMut) -> Result<()> {
    tree.visit(&mut Bracketer).break_value().map_or(Ok(()), Err)
}

struct Bracketer;

impl VisitorMut for Bracketer {
    type Break = DataFusionError;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        let has_star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
        let has_table_star = select.projection.iter().any(|item| matches!(item, SelectItem::QualifiedWildcard(..)));
        for from in select.from.iter_mut().filter(|from| merges_columns(from)) {
            if has_star && has_table_star {
                return ControlFlow::Break(unsupported("with USING or NATURAL, select either * or a table's .*"));
            }
            let joins = TableWithJoins { relation: from.relation.clone(), joins: mem::take(&mut from.joins) };
            let alias = TableAlias { explicit: true, name: Ident::new(UNDER_STAR), columns: Vec::new(), at: None };
            from.relation =
                TableFactor::NestedJoin { table_with_joins: joins.into(), alias: has_star.then_some(alias) };
        }
        ControlFlow::Continue(())
    }
}

fn constraint(join: &ast::Join) -> Option<&ast::JoinConstraint> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match &join.join_operator {
        Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it) | FullOuter(it) => Some(it),
        _ => None,
    }
}

fn merges_columns(from: &TableWithJoins) -> bool {
    let inside = |table: &TableFactor| match table {
        TableFactor::NestedJoin { table_with_joins, .. } => merges_columns(table_with_joins),
        _ => false,
    };
    let merges = |join| matches!(constraint(join), Some(ast::JoinConstraint::Using(_) | ast::JoinConstraint::Natural));
    inside(&from.relation) || from.joins.iter().any(|join| merges(join) || inside(&join.relation))
}

/// Has each relation of one query planned as usual, and then corrects its plan. It must be the first of the planners.
#[derive(Debug, Default)]
pub struct Relations {
    /// Set while a relation is handed back to DataFusion, which first offers it to this planner again.
    is_handing_back: AtomicBool,
}

impl RelationPlanner for Relations {
    fn plan_relation(
        &self,
        mut relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.is_handing_back.swap(false, Relaxed) {
            return Ok(RelationPlanning::Original(Box::new(relation)));
        }
        let (mut joins, mut is_under_star) = (None, false);
        if let TableFactor::NestedJoin { table_with_joins, alias } = &mut relation {
            is_under_star = alias.take_if(|alias| alias.name.value == UNDER_STAR).is_some();
            joins = merges_columns(table_with_joins).then(|| table_with_joins.clone());
            if joins.is_some() && alias.is_some() {
                return Err(unsupported("a join with USING or NATURAL cannot have an alias; select from it instead"));
            }
        }
        self.is_handing_back.store(true, Relaxed);
        let plan = forget_dependencies(context.plan(relation)?)?;
        let plan = match joins {
            Some(joins) => {
                let merged = merged_columns(&joins.relation, &joins.joins, &plan)?;
                if is_under_star { in_order(merged, plan)? } else { plan }
            }
            None => forget_merged_columns(plan)?,
        };
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}

/// DataFusion would let a `USING` inside a subquery hide the columns of those outer tables that have the same names.
fn forget_merged_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let forget = |mut node| {
        if let LogicalPlan::Join(join) = &mut node {
            join.join_constraint = JoinConstraint::On;
        }
        Ok(Transformed::yes(node))
    };
    plan.transform_up(forget).data()
}

/// The columns of `plan`, which joins `first` with `joins`, in the standard's order: those that a join merges come
/// first. Each entry has the tables' columns that were merged into one.
fn merged_columns(first: &TableFactor, joins: &[ast::Join], plan: &LogicalPlan) -> Result<Vec<Vec<Column>>> {
    let Some((last, earlier)) = joins.split_last() else {
        return match first {
            TableFactor::NestedJoin { table_with_joins: it, alias: None } => {
                merged_columns(&it.relation, &it.joins, plan)
            }
            _ => Ok(plan.schema().columns().into_iter().map(|column| vec![column]).collect()),
        };
    };
    let LogicalPlan::Join(join) = plan else { return Err(unsupported("this join cannot have USING or NATURAL")) };
    let mut left = merged_columns(first, earlier, &join.left)?;
    let mut right = merged_columns(&last.relation, &[], &join.right)?;
    let place =
        |side: &[Vec<Column>], key: &Expr| side.iter().position(|it| it.iter().any(|it| key.try_as_col() == Some(it)));
    let mut keys = if join.join_constraint == JoinConstraint::Using { join.on.clone() } else { Vec::new() };
    if let Some(ast::JoinConstraint::Natural) = constraint(last) {
        // Without a common column DataFusion makes a cross join, which has no row if the right side has none.
        let is_inner = matches!(last.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_));
        if !is_inner && join.join_type == JoinType::Inner {
            return Err(unsupported("the sides of this NATURAL outer join have no column in common; write ON TRUE"));
        }
        keys.sort_by_key(|(key, _)| place(&left, key));
    }
    let mut merged = Vec::new();
    for (left_key, right_key) in &keys {
        let places = place(&left, left_key).zip(place(&right, right_key));
        let (on_left, on_right) = places.ok_or_else(|| unsupported("USING names a column twice"))?;
        merged.push([left.remove(on_left), right.remove(on_right)].concat());
    }
    Ok([merged, left, right].concat())
}

/// Orders the columns of `plan` so that `*`, which shows one of the columns that were merged, gives them like `merged`.
fn in_order(merged: Vec<Vec<Column>>, plan: LogicalPlan) -> Result<LogicalPlan> {
    let count = merged.len();
    let columns = merged.into_iter().flatten().map(Expr::Column).collect();
    let plan = LogicalPlan::Projection(Projection::try_new(columns, Arc::new(plan))?);
    if expand_wildcard(plan.schema(), &plan, None)?.len() != count {
        return Err(unsupported("* cannot merge a column of these joins with USING or NATURAL; name the columns"));
    }
    Ok(plan)
}
