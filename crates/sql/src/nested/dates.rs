//! Columns of dates. In a query a date is the time of its midnight in the query's zone, just as `DATE '...'` is, while
//! files and results have its midnight in UTC.

use crate::{
    catalog::{PlanSource, SourceKind},
    functions,
};
use baton_types::ColumnType;
use chrono_tz::Tz;
use datafusion::logical_expr::{Case, Expr, LogicalPlan, cast, lit, utils::grouping_set_to_exprlist};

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
    let passes_on = |expr: &Expr, input: &LogicalPlan| {
        let value = match expr.clone().unalias() {
            Expr::AggregateFunction(mut call) if PICKING.contains(&call.func.name()) => call.params.args.swap_remove(0),
            // A third argument is a default, which may be any time.
            Expr::WindowFunction(mut call) if PICKING.contains(&call.fun.name()) && call.params.args.len() < 3 => {
                call.params.args.swap_remove(0)
            }
            other => other,
        };
        if let Expr::ScalarSubquery(it) = &value {
            return is_date(&it.subquery, 0);
        }
        let place = value.try_as_col().and_then(|column| input.schema().maybe_index_of_column(column));
        place.is_some_and(|place| is_date(input, place))
    };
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
        LogicalPlan::Subquery(it) => is_date(&it.subquery, place),
        LogicalPlan::Union(union) => union.inputs.iter().all(|input| is_date(input, place)),
        LogicalPlan::SubqueryAlias(it) => is_date(&it.input, place),
        _ => {
            let column = Expr::Column(plan.schema().qualified_field(place).into());
            plan.inputs().into_iter().any(|input| passes_on(&column, input))
        }
    }
}
