//! `FROM t CROSS JOIN UNNEST(array) AS u(x)`, which DataFusion plans as a lateral join that it cannot run.

use super::calls::UNNESTED;
use crate::error::unsupported;
use datafusion::{
    common::{
        Column, TableReference, UnnestOptions,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, Projection},
};
use std::sync::Arc;

/// The column that holds each array, and then each of its elements. No query can name it.
const ELEMENT: &str = "(element)";

/// Replaces each such join by DataFusion's operator that unnests a column of its input.
pub fn plan(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = |node: LogicalPlan| {
        let replaced = match &node {
            LogicalPlan::Join(join) if let Some(unnested) = Unnested::of(&join.right) => {
                if join.join_type != JoinType::Inner || !join.on.is_empty() {
                    return Err(unsupported("UNNEST takes a CROSS JOIN, or a comma"));
                }
                let rows = unnested.for_each_row_of(join.left.clone())?;
                join.filter.iter().cloned().try_fold(rows, LogicalPlanBuilder::filter)?
            }
            LogicalPlan::Projection(projection) if let Some(unnested) = Unnested::of(&node) => {
                unnested.for_each_row_of(projection.input.clone())?
            }
            _ => return Ok(Transformed::no(node)),
        };
        replaced.build().map(Transformed::yes)
    };
    plan.transform_down_with_subqueries(node).data()
}

/// An `UNNEST`, recognised in the plan of the subquery that [`super::syntax`] rewrote it to.
struct Unnested<'a> {
    array: &'a Expr,
    table: Option<TableReference>,
    column: &'a str,
}

impl<'a> Unnested<'a> {
    fn of(plan: &'a LogicalPlan) -> Option<Self> {
        match plan {
            LogicalPlan::SubqueryAlias(it) => Some(Self { table: Some(it.alias.clone()), ..Self::of(&it.input)? }),
            LogicalPlan::Subquery(it) => Self::of(&it.subquery),
            LogicalPlan::Projection(Projection { expr, .. }) => {
                let [Expr::Alias(alias)] = &expr[..] else { return None };
                let Expr::ScalarFunction(call) = &*alias.expr else { return None };
                Some(Self {
                    array: call.args.first().filter(|_| call.name() == UNNESTED)?,
                    table: None,
                    column: &alias.name,
                })
            }
            _ => None,
        }
    }

    fn for_each_row_of(self, rows: Arc<LogicalPlan>) -> Result<LogicalPlanBuilder> {
        let own = |expr| match expr {
            Expr::OuterReferenceColumn(_, column) if rows.schema().has_column(&column) => {
                Ok(Transformed::yes(Expr::Column(column)))
            }
            other => Ok(Transformed::no(other)),
        };
        let array = self.array.clone().transform_up(own)?.data;
        let columns = rows.schema().columns().into_iter().map(Expr::Column);
        let element = Column::new_unqualified(ELEMENT);
        // A null array has no elements.
        let options = UnnestOptions::new().with_preserve_nulls(false);
        LogicalPlanBuilder::from(rows)
            .project(columns.clone().chain([array.alias(ELEMENT)]))?
            .unnest_column_with_options(element.clone(), options)?
            .project(columns.chain([Expr::Column(element).alias_qualified(self.table, self.column)]))
    }
}
