//! Columns of dates. In a query a date is the time of its midnight in the query's zone, just as `DATE '...'` is, while
//! files and results have its midnight in UTC.

use crate::{
    catalog::{PlanSource, SourceKind},
    functions::{self, NAMED},
    origins::{self, Origin, Scope},
};
use baton_types::ColumnType;
use chrono_tz::Tz;
use datafusion::{
    common::Column,
    logical_expr::{Case, Expr, LogicalPlan, cast, lit, utils::grouping_set_to_exprlist},
};

/// The aggregates and window functions that return one of the values of their first argument, and so a date for a date.
const PICKING: [&str; 7] = ["min", "max", "first_value", "last_value", "nth_value", "lag", "lead"];

/// Converts a day's midnight in the zone `from` to the same day's midnight in the zone `to`.
pub fn move_midnight(midnight: Expr, from: Option<Tz>, to: Option<Tz>) -> Expr {
    let day = |midnight, zone| functions::call("time_format", zone, vec![midnight, lit("yyyy-MM-dd")]);
    let written = day(midnight, from);
    let moved = functions::call("time_parse", to, vec![written.clone()]);
    if !to.is_some_and(functions::calendar::has_skipped_a_day) {
        return moved;
    }
    // Such a day would become the next. It is cast with a remark instead, which fails and shows that remark.
    let remark = functions::call("concat", None, vec![written.clone(), lit(", which the query's zone has skipped,")]);
    let refusal = cast(remark, ColumnType::Timestamp.arrow());
    let is_skipped = day(moved.clone(), to).not_eq(written);
    Expr::Case(Case::new(None, vec![(is_skipped.into(), refusal.into())], Some(moved.into())))
}

/// Whether a column of the plan only passes on the values of a table's column of dates. It is then shown as a date, and
/// whatever is computed from a date is shown as a time.
pub fn is_date(plan: &LogicalPlan, place: usize) -> bool {
    holds_dates(plan, place, None)
}

/// Whether `expr` is a date among the columns of `input`, or picks one. `outer` gives the row around a subquery.
fn picks_date(expr: &Expr, input: &LogicalPlan, outer: Option<&LogicalPlan>) -> bool {
    let picks = |value: &Expr| picks_date(value, input, outer);
    let picks_all = |values: Vec<&Expr>| {
        let is_null =
            |value| Scope { schema: input.schema(), inputs: &[input], outer: &[] }.origin(value) == Origin::Null;
        let mut values = values.into_iter().filter(|value| !is_null(value)).peekable();
        values.peek().is_some() && values.all(picks)
    };
    let is_date_in = |plan: &LogicalPlan, column, outer| {
        plan.schema().maybe_index_of_column(column).is_some_and(|place| holds_dates(plan, place, outer))
    };
    match expr {
        Expr::Alias(it) => picks(&it.expr),
        Expr::Column(column) => is_date_in(input, column, outer),
        Expr::OuterReferenceColumn(_, column) => outer.is_some_and(|outer| is_date_in(outer, column, None)),
        Expr::ScalarSubquery(it) => holds_dates(&it.subquery, 0, Some(input)),
        Expr::Case(it) => {
            picks_all(it.when_then_expr.iter().map(|(_, then)| &**then).chain(it.else_expr.as_deref()).collect())
        }
        Expr::ScalarFunction(call) => match call.name() {
            "coalesce" | "greatest" | "least" => picks_all(call.args.iter().collect()),
            name => matches!(name, "nullif" | NAMED) && picks(&call.args[0]),
        },
        Expr::AggregateFunction(call) => PICKING.contains(&call.func.name()) && picks(&call.params.args[0]),
        // A third argument is a default.
        Expr::WindowFunction(call) if PICKING.contains(&call.fun.name()) => {
            picks_all(call.params.args.iter().step_by(2).collect())
        }
        _ => false,
    }
}

fn holds_dates(plan: &LogicalPlan, place: usize, outer: Option<&LogicalPlan>) -> bool {
    let passes_on = |expr: &Expr, input: &LogicalPlan| picks_date(expr, input, outer);
    let column = || Column::from(plan.schema().qualified_field(place));
    match plan {
        LogicalPlan::TableScan(scan) => PlanSource::of(scan).is_some_and(|source| {
            let SourceKind::Table(table) = &source.origin else { return false };
            table.columns.find(scan.projected_schema.field(place).name()).is_some_and(|it| it.kind == ColumnType::Date)
        }),
        LogicalPlan::Projection(it) => passes_on(&it.expr[place], &it.input),
        LogicalPlan::Aggregate(it) => {
            // Grouping sets have one more column between the keys and the aggregates, which says what is grouped.
            let keys = grouping_set_to_exprlist(&it.group_expr).unwrap_or_default();
            let value = match place.checked_sub(it.schema.fields().len() - it.aggr_expr.len()) {
                Some(call) => it.aggr_expr.get(call),
                None => keys.get(place).copied(),
            };
            value.is_some_and(|value| passes_on(value, &it.input))
        }
        LogicalPlan::Window(it) if let Some(call) = place.checked_sub(it.input.schema().fields().len()) => {
            passes_on(&it.window_expr[call], &it.input)
        }
        LogicalPlan::Subquery(it) => holds_dates(&it.subquery, place, outer),
        LogicalPlan::Union(union) => {
            let mut inputs =
                union.inputs.iter().filter(|it| origins::of_place(it, place, &[]) != Origin::Null).peekable();
            inputs.peek().is_some() && inputs.all(|input| holds_dates(input, place, outer))
        }
        LogicalPlan::SubqueryAlias(it) => holds_dates(&it.input, place, outer),
        // The right side of a `LATERAL` join reads the row of the left.
        LogicalPlan::Join(it) if let Some(place) = it.right.schema().maybe_index_of_column(&column()) => {
            holds_dates(&it.right, place, Some(&it.left))
        }
        _ => plan.inputs().into_iter().any(|input| passes_on(&Expr::Column(column()), input)),
    }
}
