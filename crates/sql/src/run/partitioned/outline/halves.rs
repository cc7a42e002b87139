//! Splits an aggregate, a top-N or a limit in two. The first half runs on each part of the rows, and the second on what those give.

use crate::{
    optimizer::exact::WIDE_INTEGER,
    pushdown::{output, project_as},
};
use datafusion::{
    arrow::datatypes::DataType,
    common::{DataFusionError, internal_datafusion_err},
    error::Result,
    functions_aggregate::{count::count_udaf, sum::sum_udaf},
    logical_expr::{
        Aggregate, Expr, ExprSchemable, FetchType, GroupingSet, Limit, LogicalPlan, LogicalPlanBuilder, SkipType, Sort,
        cast, expr::AggregateFunction, lit, utils::grouping_set_to_exprlist, when,
    },
};
use std::sync::Arc;

/// The aggregates that are their own second half.
const REPEATABLE: [&str; 7] = ["sum", "min", "max", "bool_and", "bool_or", "bit_and", "bit_or"];

/// How many of its input's first rows a sort or limit can return.
pub fn rows_needed(plan: &LogicalPlan) -> Option<usize> {
    match plan {
        LogicalPlan::Sort(it) => it.fetch,
        LogicalPlan::Limit(it) => match (it.get_skip_type().ok()?, it.get_fetch_type().ok()?) {
            (SkipType::Literal(skip), FetchType::Literal(fetch)) => skip.checked_add(fetch?),
            _ => None,
        },
        _ => None,
    }
    .filter(|rows| i64::try_from(*rows).is_ok())
}

fn calls(aggregate: &Aggregate) -> Option<Vec<AggregateFunction>> {
    let call =
        |it: &Expr| if let Expr::AggregateFunction(it) = it.clone().unalias_nested().data { Some(it) } else { None };
    aggregate.aggr_expr.iter().map(call).collect()
}

/// What `value` is wherever it is not null, as `x` is for `CASE WHEN c THEN x END`.
fn unless_null(value: &Expr) -> &Expr {
    match value {
        Expr::Case(case)
            if let [(_, only)] = &case.when_then_expr[..]
                && case.else_expr.as_ref().is_none_or(|it| it.as_literal().is_some_and(|it| it.is_null())) =>
        {
            unless_null(only)
        }
        Expr::Cast(it) if *it.field.data_type() == WIDE_INTEGER => unless_null(&it.expr),
        other => other,
    }
}

/// What its first call with `DISTINCT` takes.
pub fn distinct_value(aggregate: &Aggregate) -> Option<Expr> {
    let call = calls(aggregate)?.into_iter().find(|call| call.params.distinct)?;
    call.params.args.first().map(unless_null).cloned()
}

pub fn can_split(aggregate: &Aggregate) -> bool {
    let distinct = distinct_value(aggregate).filter(|_| !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]));
    let is_double = |value: &Expr| value.get_type(aggregate.input.schema()).is_ok_and(|it| it == DataType::Float64);
    let can_split = |AggregateFunction { func, params }: &AggregateFunction| match (func.name(), &params.args[..]) {
        (name @ ("count" | "sum" | "avg"), [value]) if params.distinct => {
            Some(unless_null(value)) == distinct.as_ref() && (name != "avg" || is_double(value))
        }
        _ if params.distinct => false,
        ("avg", [value]) => is_double(value),
        (name, _) => name == "count" || REPEATABLE.contains(&name),
    };
    calls(aggregate).is_some_and(|calls| calls.iter().all(can_split))
}

fn no_halves() -> DataFusionError {
    internal_datafusion_err!("the operator has no halves")
}

/// The first half of `plan`, over the same input.
pub fn first(plan: LogicalPlan) -> Result<LogicalPlan> {
    match &plan {
        LogicalPlan::Sort(_) => Ok(plan),
        LogicalPlan::Limit(it) => LogicalPlanBuilder::from(it.input.clone()).limit(0, rows_needed(&plan))?.build(),
        LogicalPlan::Aggregate(it) => {
            let parts = calls(it).ok_or_else(no_halves)?.into_iter().flat_map(|call| match call.func.name() {
                "avg" => [sum_udaf(), count_udaf()].map(|func| AggregateFunction { func, ..call.clone() }).into(),
                _ => vec![call],
            });
            let keys = grouping_set_to_exprlist(&it.group_expr)?;
            let columns = keys.iter().copied().cloned().chain(parts.map(Expr::AggregateFunction));
            let mut columns: Vec<_> =
                columns.enumerate().map(|(nth, it)| it.unalias().alias(format!("#{nth}"))).collect();
            let calls = columns.split_off(keys.len());
            Aggregate::try_new(it.input.clone(), columns, calls).map(LogicalPlan::Aggregate)
        }
        _ => Err(no_halves()),
    }
}

/// The second half of `plan`. `parts` has the rows of the first, with its columns named as a scan's.
pub fn second(plan: &LogicalPlan, parts: LogicalPlan) -> Result<LogicalPlan> {
    let columns = |plan: &LogicalPlan| plan.schema().columns().into_iter().map(Expr::Column).collect::<Vec<_>>();
    let renamed = || project_as(parts.clone(), columns(&parts), plan.schema()).map(Arc::new);
    let aggregate = match plan {
        LogicalPlan::Sort(it) => return Ok(LogicalPlan::Sort(Sort { input: renamed()?, ..it.clone() })),
        LogicalPlan::Limit(it) => return Ok(LogicalPlan::Limit(Limit { input: renamed()?, ..it.clone() })),
        LogicalPlan::Aggregate(it) => it,
        _ => return Err(no_halves()),
    };
    let keys = grouping_set_to_exprlist(&aggregate.group_expr)?;
    let of_parts = |listed: &Vec<Expr>| -> Vec<_> {
        listed.iter().filter_map(|key| keys.iter().position(|it| *it == key)).map(output).collect()
    };
    let groups = match &aggregate.group_expr[..] {
        [Expr::GroupingSet(sets)] => vec![Expr::GroupingSet(match sets {
            GroupingSet::Rollup(keys) => GroupingSet::Rollup(of_parts(keys)),
            GroupingSet::Cube(keys) => GroupingSet::Cube(of_parts(keys)),
            GroupingSet::GroupingSets(sets) => GroupingSet::GroupingSets(sets.iter().map(of_parts).collect()),
        })],
        _ => (0..keys.len()).map(output).collect(),
    };
    let calls = calls(aggregate).ok_or_else(no_halves)?;
    let functions = calls.iter().flat_map(|call| match call.func.name() {
        "avg" => vec![sum_udaf(); 2],
        "count" => vec![sum_udaf()],
        _ => vec![call.func.clone()],
    });
    let totals: Vec<_> = functions.zip(keys.len()..).map(|(it, place)| it.call(vec![output(place)])).collect();
    let merged = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(parts), groups, totals)?);

    let mut results = columns(&merged);
    let mut totals = results.split_off(plan.schema().fields().len() - calls.len()).into_iter();
    for call in &calls {
        let mut total = totals.next().ok_or_else(no_halves)?;
        if call.func.name() == "avg" {
            // Where the count is zero, the sum is null.
            total = total / cast(totals.next().ok_or_else(no_halves)?, DataType::Float64);
        }
        if call.func.name() == "count" {
            // The grand total of grouping sets has a row even if no part has.
            total = when(total.clone().is_null(), lit(0_i64)).otherwise(total)?;
        }
        results.push(total.cast_to(plan.schema().field(results.len()).data_type(), merged.schema())?);
    }
    project_as(merged, results, plan.schema())
}
