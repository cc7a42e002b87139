//! Finds the strings that come from `JSON_VALUE` by way of a subquery, a `CASE` or a `COALESCE`. Their type does not tell.

use crate::functions::NAMED;
use baton_types::json;
use datafusion::{
    common::Column,
    logical_expr::{Distinct, Expr, LogicalPlan},
};

/// Where a string comes from. One that has several origins has the last of them in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Constant,
    Json,
    Other,
}

/// Whether `expr`, over the columns of `inputs`, is what a `JSON_VALUE` gave, or a constant in its place.
pub fn is_json_text(expr: &Expr, inputs: &[&LogicalPlan]) -> bool {
    of_expr(expr, inputs) == Origin::Json
}

fn of_expr(expr: &Expr, inputs: &[&LogicalPlan]) -> Origin {
    let of = |expr| of_expr(expr, inputs);
    let picked = |name: &str, arguments: &[Expr]| match name {
        "min" | "max" | "first_value" | "last_value" | "nth_value" | "lag" | "lead" | "nullif" | NAMED => {
            arguments.first().map_or(Origin::Other, |first| of_expr(first, inputs))
        }
        _ => Origin::Other,
    };
    match expr {
        Expr::Literal(..) | Expr::Placeholder(_) => Origin::Constant,
        Expr::Cast(it) if of(&it.expr) == Origin::Constant => Origin::Constant,
        Expr::Alias(it) => of(&it.expr),
        Expr::Column(column) => of_column(column, inputs),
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
        Expr::ScalarSubquery(it) => of_place(&it.subquery, 0),
        _ => Origin::Other,
    }
}

fn of_column(column: &Column, inputs: &[&LogicalPlan]) -> Origin {
    let found = inputs.iter().find_map(|input| Some(of_place(input, input.schema().maybe_index_of_column(column)?)));
    found.unwrap_or(Origin::Other)
}

fn of_place(plan: &LogicalPlan, place: usize) -> Origin {
    let inputs = plan.inputs();
    let of = |expr: Option<&Expr>| expr.map_or(Origin::Other, |expr| of_expr(expr, &inputs));
    match plan {
        LogicalPlan::Projection(it) => of(it.expr.get(place)),
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            of(it.group_expr.iter().chain(&it.aggr_expr).nth(place))
        }
        LogicalPlan::Window(it) if let Some(own) = place.checked_sub(it.input.schema().fields().len()) => {
            of(it.window_expr.get(own))
        }
        LogicalPlan::Subquery(it) => of_place(&it.subquery, place),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            inputs.iter().map(|input| of_place(input, place)).max().unwrap_or(Origin::Other)
        }
        _ => of_column(&Column::from(plan.schema().qualified_field(place)), &inputs),
    }
}
