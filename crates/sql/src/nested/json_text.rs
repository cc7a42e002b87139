//! Finds the strings that come from `JSON_VALUE` by way of a subquery, a `CASE` or a `COALESCE`. Their type does not tell.

use crate::functions::NAMED;
use baton_types::json;
use datafusion::{
    common::{
        Column, DFSchema,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, utils::merge_schema},
};

/// Where a string comes from. One that has several origins has the last of them in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// A constant or a number, which may stand in for a JSON value.
    Fallback,
    Json,
    Other,
}

/// What is known of the columns that an expression reads.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub schema: &'a DFSchema,
    /// The plans that give the columns of `schema`.
    pub inputs: &'a [&'a LogicalPlan],
    /// What [`outer_json_columns`] gave.
    pub outer: &'a [Column],
}

/// The columns that come from `JSON_VALUE`, and that a correlated or `LATERAL` subquery of `plan` reads from outside itself.
pub fn outer_json_columns(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let mut found = Vec::new();
    let mut search = |subquery: &LogicalPlan, inputs: &[&LogicalPlan]| {
        let mut note = |term: &Expr| {
            if let Expr::OuterReferenceColumn(_, column) = term
                && of_column(column, inputs, &found) == Origin::Json
            {
                found.push(column.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        };
        subquery.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut note)))
    };
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Join(join) = node {
            search(&join.right, &[&join.left])?;
        }
        node.apply_subqueries(|subquery| search(subquery, &node.inputs()))
    })?;
    Ok(found)
}

impl Scope<'_> {
    /// Whether `expr` is what a `JSON_VALUE` gave, or a constant or a number in its place.
    pub fn is_json_text(self, expr: &Expr) -> bool {
        self.origin(expr) == Origin::Json
    }

    fn origin(self, expr: &Expr) -> Origin {
        let of = |expr| self.origin(expr);
        let picked = |name: &str, arguments: &[Expr]| match name {
            "min" | "max" | "first_value" | "last_value" | "nth_value" | "lag" | "lead" | "nullif" | NAMED => {
                arguments.first().map_or(Origin::Other, |first| self.origin(first))
            }
            _ => Origin::Other,
        };
        let origin = match expr {
            Expr::Literal(..) | Expr::Placeholder(_) => Origin::Fallback,
            Expr::Cast(it) if of(&it.expr) == Origin::Fallback => Origin::Fallback,
            Expr::Alias(it) => of(&it.expr),
            Expr::Column(column) => of_column(column, self.inputs, self.outer),
            Expr::OuterReferenceColumn(_, column) if self.outer.contains(column) => Origin::Json,
            Expr::Case(it) => {
                let results = it.when_then_expr.iter().map(|(_, then)| then).chain(&it.else_expr);
                results.map(|result| of(result)).max().unwrap_or(Origin::Other)
            }
            Expr::ScalarFunction(call) if call.name() == json::VALUE_FUNCTION => Origin::Json,
            Expr::ScalarFunction(call) if call.name() == "coalesce" => {
                call.args.iter().map(of).max().unwrap_or(Origin::Other)
            }
            Expr::ScalarFunction(call) => picked(call.name(), &call.args),
            Expr::AggregateFunction(call) => picked(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => picked(call.fun.name(), &call.params.args),
            Expr::ScalarSubquery(it) => of_place(&it.subquery, 0, self.outer),
            _ => Origin::Other,
        };
        match origin {
            Origin::Other if expr.get_type(self.schema).is_ok_and(|kind| kind.is_numeric()) => Origin::Fallback,
            _ => origin,
        }
    }
}

fn of_column(column: &Column, inputs: &[&LogicalPlan], outer: &[Column]) -> Origin {
    let of = |input: &&LogicalPlan| Some(of_place(input, input.schema().maybe_index_of_column(column)?, outer));
    inputs.iter().find_map(of).unwrap_or(Origin::Other)
}

fn of_place(plan: &LogicalPlan, place: usize, outer: &[Column]) -> Origin {
    let inputs = plan.inputs();
    let origin = |expr: &Expr| Scope { schema: &merge_schema(&inputs), inputs: &inputs, outer }.origin(expr);
    let of = |expr: Option<&Expr>| expr.map_or(Origin::Other, origin);
    match plan {
        LogicalPlan::Projection(it) => of(it.expr.get(place)),
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            of(it.group_expr.iter().chain(&it.aggr_expr).nth(place))
        }
        LogicalPlan::Window(it) if let Some(own) = place.checked_sub(it.input.schema().fields().len()) => {
            of(it.window_expr.get(own))
        }
        LogicalPlan::Subquery(it) => of_place(&it.subquery, place, outer),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            inputs.iter().map(|input| of_place(input, place, outer)).max().unwrap_or(Origin::Other)
        }
        _ => of_column(&Column::from(plan.schema().qualified_field(place)), &inputs, outer),
    }
}
