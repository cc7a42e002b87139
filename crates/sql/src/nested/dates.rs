//! Columns of dates. In a query a date is the time of its midnight in the query's zone, just as `DATE '...'` is, while
//! files and results have its midnight in UTC.

use crate::{
    catalog::{PlanSource, SourceKind},
    day_counts,
    functions::{self, NAMED},
    origins::{self, Origin, Scope},
};
use baton_types::{ColumnType, Zone};
use chrono::NaiveDate;
use datafusion::{
    common::{Column, DFSchema},
    logical_expr::{
        Case, Cast, Expr, ExprSchemable, LogicalPlan, TryCast, cast, lit,
        utils::{grouping_set_to_exprlist, merge_schema},
    },
};

/// The aggregates and window functions that return one of the values of their first argument, and so a date for a date.
const PICKING: [&str; 7] = ["min", "max", "first_value", "last_value", "nth_value", "lag", "lead"];

/// The second argument of the call of [`NAMED`] around a cast to a date.
pub const DATE_LABEL: &str = "DATE";

/// The text of the day that `time` is on.
pub fn day_text(time: Expr, zone: Option<Zone>) -> Expr {
    functions::call("time_format", zone, vec![time, lit("yyyy-MM-dd")])
}

/// Converts a day's midnight in the zone `from` to the same day's midnight in the zone `to`.
pub fn move_midnight(midnight: Expr, from: Option<Zone>, to: Option<Zone>) -> Expr {
    let written = day_text(midnight, from);
    let moved = functions::call("time_parse", to, vec![written.clone()]);
    if !to.is_some_and(functions::calendar::has_skipped_a_day) {
        return moved;
    }
    // Such a day would become the next. It is cast with a remark instead, which fails and shows that remark.
    let remark = functions::call("concat", None, vec![written.clone(), lit(", which the query's zone has skipped,")]);
    let refusal = cast(remark, ColumnType::Timestamp.arrow());
    let is_skipped = day_text(moved.clone(), to).not_eq(written);
    Expr::Case(Case::new(None, vec![(is_skipped.into(), refusal.into())], Some(moved.into())))
}

/// The `x` of a rewritten `CAST(x AS DATE)`.
pub fn cast_to_date(expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(named) = expr else { return None };
    let [Expr::ScalarFunction(rounded), label] = &named.args[..] else { return None };
    let is_date = named.name() == NAMED && label.as_literal()?.try_as_str()? == Some(DATE_LABEL);
    uncast(rounded.args.get(1)?).filter(|_| is_date)
}

/// The operand of a cast.
pub fn uncast(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) => Some(expr),
        _ => None,
    }
}

/// A value without its casts.
pub fn bare(value: &Expr) -> &Expr {
    uncast(value).map_or(value, bare)
}

/// Whether `value` is a string that is spelled out, whatever it has been cast to.
pub fn is_spelled(value: &Expr) -> bool {
    matches!(bare(value), Expr::Literal(..) | Expr::Placeholder(_))
        && bare(value).get_type(&DFSchema::empty()).is_ok_and(|kind| kind.is_string())
}

/// Whether a column of the plan only passes on the values of a table's column of dates. It is then shown as a date, and
/// whatever is computed from a date is shown as a time.
pub fn is_date(plan: &LogicalPlan, place: usize) -> bool {
    Dates { with_casts: false, with_moved: false, rows: &[] }.are_in(plan, place)
}

/// Finds the values that are dates.
#[derive(Clone, Copy)]
pub struct Dates<'a> {
    /// Whether a cast to a date gives one, as does a string that is spelled out among dates. A result shows those as times.
    pub with_casts: bool,
    /// Whether a date that is rounded, or moved by whole days, is one too. It then counts only what is certainly a whole day.
    pub with_moved: bool,
    /// The plans whose columns are in scope. Those around a subquery come first.
    pub rows: &'a [&'a LogicalPlan],
}

impl Dates<'_> {
    /// Whether `expr` is a date, or picks one.
    pub fn include(self, expr: &Expr) -> bool {
        let picks_all = |values: Vec<&Expr>| {
            let mut values = values.into_iter().filter(|value| !self.is_untyped(value)).peekable();
            values.peek().is_some() && values.all(|value| self.include(value))
        };
        match expr {
            _ if cast_to_date(expr).is_some() => self.with_casts,
            _ if self.with_moved && day_counts::is_moved(expr) => true,
            _ if let Some(days) = self.moved_days(expr) => picks_all(days),
            Expr::Alias(it) => self.include(&it.expr),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                let mut rows = self.rows.iter().enumerate().rev();
                let found = rows.find_map(|(depth, plan)| Some((depth, plan.schema().maybe_index_of_column(column)?)));
                found.is_some_and(|(depth, place)| {
                    Dates { rows: &self.rows[..depth], ..self }.are_in(self.rows[depth], place)
                })
            }
            Expr::ScalarSubquery(it) => self.are_in(&it.subquery, 0),
            // DataFusion has added it, to give times one unit.
            Expr::Cast(it) => self.with_casts && it.field.data_type().is_temporal() && self.include(&it.expr),
            Expr::Case(it) => {
                picks_all(it.when_then_expr.iter().map(|(_, then)| &**then).chain(it.else_expr.as_deref()).collect())
            }
            Expr::ScalarFunction(call) => match call.name() {
                "coalesce" | "greatest" | "least" => picks_all(call.args.iter().collect()),
                "nullif" => self.include(&call.args[0]),
                name => name == NAMED && uncast(&call.args[0]).is_none() && self.include(&call.args[0]),
            },
            Expr::AggregateFunction(call) => PICKING.contains(&call.func.name()) && self.include(&call.params.args[0]),
            // A third argument is a default.
            Expr::WindowFunction(call) if PICKING.contains(&call.fun.name()) => {
                picks_all(call.params.args.iter().step_by(2).collect())
            }
            _ => false,
        }
    }

    fn moved_days(self, expr: &Expr) -> Option<Vec<&Expr>> {
        let may_move = self.with_moved && matches!(expr, Expr::BinaryExpr(_) | Expr::ScalarFunction(_));
        may_move.then(|| day_counts::moved_days(expr, self, &merge_schema(self.rows)))?
    }

    /// Whether `value` takes the type of the values beside it.
    fn is_untyped(self, value: &Expr) -> bool {
        let is_null = |input: &&LogicalPlan| {
            Scope { schema: input.schema(), inputs: &[input], outer: &[] }.origin(value) == Origin::Null
        };
        let is_day = || bare(value).as_literal().and_then(|it| it.try_as_str()??.parse::<NaiveDate>().ok()).is_some();
        self.with_casts && is_spelled(value) && (!self.with_moved || is_day()) || self.rows.last().is_some_and(is_null)
    }

    /// Whether a column of the plan holds dates.
    pub fn are_in(self, plan: &LogicalPlan, place: usize) -> bool {
        let passes_on =
            |expr: &Expr, input: &LogicalPlan| Dates { rows: &[self.rows, &[input]].concat(), ..self }.include(expr);
        let column = || Column::from(plan.schema().qualified_field(place));
        match plan {
            LogicalPlan::TableScan(scan) => PlanSource::of(scan).is_some_and(|source| {
                let SourceKind::Table(table) = &source.origin else { return false };
                table
                    .columns
                    .find(scan.projected_schema.field(place).name())
                    .is_some_and(|it| it.kind == ColumnType::Date)
            }),
            LogicalPlan::Values(it) => {
                let mut values = it.values.iter().map(|row| &row[place]).filter(|it| !self.is_untyped(it)).peekable();
                values.peek().is_some() && values.all(|value| self.include(value))
            }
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
            LogicalPlan::Subquery(it) => self.are_in(&it.subquery, place),
            LogicalPlan::Union(union) => {
                let mut inputs =
                    union.inputs.iter().filter(|it| origins::of_place(it, place, &[]) != Origin::Null).peekable();
                inputs.peek().is_some() && inputs.all(|input| self.are_in(input, place))
            }
            LogicalPlan::SubqueryAlias(it) => self.are_in(&it.input, place),
            // The right side of a `LATERAL` join reads the row of the left.
            LogicalPlan::Join(it) if let Some(place) = it.right.schema().maybe_index_of_column(&column()) => {
                Dates { rows: &[self.rows, &[&*it.left]].concat(), ..self }.are_in(&it.right, place)
            }
            _ => plan.inputs().into_iter().any(|input| passes_on(&Expr::Column(column()), input)),
        }
    }
}
