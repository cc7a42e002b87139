//! Pushes a whole `GROUP BY` into the scan.

use super::{OperatorChain, Outputs, Translator};
use crate::{
    definitions::summary::Kept,
    functions::{APPROX_DISTINCT, funnel, quantile, sketch_union},
    pushdown::template,
};
use baton_types::{
    ColumnType, Value,
    scan::{self, Filter, Function, Statistic},
};
use datafusion::{
    common::{Column, tree_node::TreeNode},
    logical_expr::{
        Aggregate, Expr,
        expr::{AggregateFunction, AggregateFunctionParams, NullTreatment},
        lit, when,
    },
};

/// Adds `aggregate` to the chain. Returns `None` if a scan cannot compute one of its keys or aggregates.
pub fn push(chain: &mut OperatorChain, aggregate: &Aggregate) -> Option<()> {
    // A key that is named twice has only one output column. The optimizer must remove the duplicate before pushdown.
    if aggregate.group_expr.len() + aggregate.aggr_expr.len() != aggregate.schema.fields().len() {
        return None;
    }
    let schema = aggregate.input.schema();
    let (table, mut outputs, mut columns) = (Translator(&chain.table), Outputs::default(), Vec::new());
    let keys = aggregate.group_expr.iter().map(|key| chain.inline(key, schema)).collect::<Option<Vec<_>>>()?;
    for key in &keys {
        let value = table.value(key)?;
        // A key that is a function of other keys makes no further groups, so it is computed once for each group and not
        // for each row.
        let is_implied = |column: &Column| keys.contains(&Expr::Column(column.clone()));
        let inputs = key.column_refs();
        let is_computed = key.try_as_col().is_none() && !key.exists(|it| Ok(Kept::of(it).is_some())).ok()?;
        if is_computed && !inputs.is_empty() && inputs.into_iter().all(is_implied) {
            columns.push(outputs.columns_of(key.clone(), table).ok()?);
        } else {
            columns.push(outputs.value(value));
        }
    }
    for call in &aggregate.aggr_expr {
        let Expr::AggregateFunction(call) = chain.inline(call, schema)? else { return None };
        let (function, filter) = translate(&call, table)?;
        columns.push(outputs.simplest(function, filter)?);
    }
    if columns.is_empty() {
        outputs.aggregate(Function::Rows, Filter::TRUE);
    }
    (chain.outputs, chain.columns, chain.grouped) = (outputs, columns, true);
    Some(())
}

/// The keys and aggregates of a `GROUP BY`, one for each of its columns, if a single scan can compute them as they are.
pub fn grouping(aggregate: &Aggregate) -> Option<(Vec<scan::Expr>, Vec<scan::Aggregate>)> {
    let chain = OperatorChain::of(&aggregate.input)
        .filter(|it| it.is_rows() && it.earlier.is_empty() && it.residual.is_empty() && it.unnested.is_empty())?;
    let (table, schema) = (Translator(&chain.table), aggregate.input.schema());
    let key = |key| table.value(&chain.inline(key, schema)?);
    let call = |call| {
        let Expr::AggregateFunction(call) = chain.inline(call, schema)? else { return None };
        translate(&call, table).map(|(function, filter)| scan::Aggregate { function, filter })
    };
    let keys: Vec<_> = aggregate.group_expr.iter().map(key).collect::<Option<_>>()?;
    let calls: Vec<_> = aggregate.aggr_expr.iter().map(call).collect::<Option<_>>()?;
    (keys.len() + calls.len() == aggregate.schema.fields().len()).then_some((keys, calls))
}

/// Translates an aggregate call into a scan's function and filter, if a scan can compute it.
pub fn translate(call: &AggregateFunction, table: Translator) -> Option<(Function, Filter)> {
    in_newest_format(call, table).filter(super::upgrade::is_known_to_all_nodes)
}

fn in_newest_format(call: &AggregateFunction, table: Translator) -> Option<(Function, Filter)> {
    let (name, sketching, call) = (call.func.name(), sketch_union::of(&call.func), &call.params);
    let filter = call.filter.as_ref().map_or(Some(Filter::TRUE), |filter| table.filter(filter))?;
    let number = |expr| table.value(expr).filter(|value| value.kind().is_number());
    // Averages and quantiles take longs without the cast to double. That is more exact, and it is what a summary
    // stores.
    let uncast = |expr| number(expr).map(|value| if let scan::Expr::ToDouble(long) = value { *long } else { value });
    let function = match (name, &call.args[..], call.distinct) {
        ("count", [value], true) => count_distinct(table.value(value)?),
        ("count", [value], false) => Function::Count(table.value(value)?),
        ("sum", [value], false) => Function::Sum(number(value)?),
        ("avg", [value], false) => Function::Avg(uncast(value)?),
        ("min" | "bool_and", [value], _) => Function::Min(table.value(value)?),
        ("max" | "bool_or", [value], _) => Function::Max(table.value(value)?),
        (APPROX_DISTINCT, [value], _) => Function::ApproxDistinct(table.value(value)?),
        (_, [value], _) if let Some(how) = sketching => Function::Sketch(table.value(value)?, how),
        (quantile::NAME, [value, fraction, ..], false) => Function::ApproxQuantile(
            uncast(value)?,
            quantile::millionths(fraction, &call.order_by)?,
            super::quantile_precision(),
        ),
        (funnel::NAME, [interval, steps, time, bits], false) => Function::Funnel(
            Box::new([table.value(time)?, table.value(bits)?]),
            funnel::described_by(interval.as_literal(), steps.as_literal())?,
        ),
        ("first_value", _, false) => {
            return pick(call, filter.clone(), table).or_else(|| first_row(call, filter, table));
        }
        (_, [value], false) if let Some(statistic) = Statistic::named(name, 1) => {
            Function::Moments(uncast(value)?, statistic)
        }
        (_, [x, y], false) if let Some(statistic) = Statistic::named(name, 2) => {
            Function::Comoments(Box::new([uncast(x)?, uncast(y)?]), statistic)
        }
        _ => return None,
    };
    let is_kept = call.args.first().and_then(Kept::of).is_some();
    Some(if is_kept { (function, filter) } else { without_case(function, filter) })
}

/// An exact distinct count, in the best form that all nodes know.
fn count_distinct(value: scan::Expr) -> Function {
    let best = Function::count_distinct(value.clone());
    if super::upgrade::is_known_to_all_nodes(&best) { best } else { Function::CountDistinct(value, Default::default()) }
}

/// Translates the `first_value` that `EARLIEST`, `LATEST` or one of their `_BY` forms was rewritten to.
fn pick(call: &AggregateFunctionParams, mut filter: Filter, table: Translator) -> Option<(Function, Filter)> {
    let ([value], [order]) = (&call.args[..], &call.order_by[..]) else { return None };
    let time = table.value(&order.expr).filter(|it| it.kind() != ColumnType::String)?;
    let (value, has_time) = (table.value(value)?, table.filter(&order.expr.clone().is_not_null())?);
    // A scan skips the rows without a time. That is the same only if they come last, and their value is null.
    let value = match single_branch(&value) {
        Some((when, then, Value::Null)) if *when == has_time && !order.nulls_first => then.clone(),
        _ if time.is_time() => value,
        _ => return None,
    };
    if value.can_fail() && !time.is_time() && !filter.implies(&has_time) {
        filter = template::all([filter, has_time]);
    }
    if call.null_treatment == Some(NullTreatment::IgnoreNulls) {
        filter = template::all([filter, template::not_null(&value)]);
    }
    let pair = Box::new([value, time]);
    Some((if order.asc { Function::Earliest(pair) } else { Function::Latest(pair) }, filter))
}

/// Translates a `first_value` in any other order.
fn first_row(call: &AggregateFunctionParams, mut filter: Filter, table: Translator) -> Option<(Function, Filter)> {
    let ([value], [_, ..]) = (&call.args[..], &call.order_by[..]) else { return None };
    let value = table.value(value)?;
    if call.null_treatment == Some(NullTreatment::IgnoreNulls) {
        filter = template::all([filter, template::not_null(&value)]);
    }
    Some((super::first_row::first_value(value, &call.order_by, table)?, filter))
}

/// Summaries serve a filtered aggregate of a column. So `SUM(CASE WHEN c THEN x END)` becomes `SUM(x) FILTER (WHERE c)`.
fn without_case(mut function: Function, mut filter: Filter) -> (Function, Filter) {
    use Function::*;
    if let Count(value)
    | Sum(value)
    | Avg(value)
    | Min(value)
    | Max(value)
    | CountDistinct(value, _)
    | ApproxDistinct(value)
    | Sketch(value, _)
    | Moments(value, _)
    | ApproxQuantile(value, ..) = &mut function
        && let Some((when, then, Value::Null)) = single_branch(value)
    {
        (filter, *value) = (template::all([filter, when.clone()]), then.clone());
    }
    match &function {
        Count(scan::Expr::Literal(value, _)) if *value != Value::Null => (Rows, filter),
        Count(value) if value.is_time() => (Rows, filter),
        _ => (function, filter),
    }
}

/// Matches `CASE WHEN condition THEN value ELSE literal END`, and returns those three parts.
fn single_branch(value: &scan::Expr) -> Option<(&Filter, &scan::Expr, &Value)> {
    let scan::Expr::Case(branches, otherwise) = value else { return None };
    let ([(when, then)], scan::Expr::Literal(otherwise, _)) = (&branches[..], &**otherwise) else { return None };
    Some((when, then, otherwise))
}

impl Outputs {
    /// Like [`Self::aggregate`], but computes `SUM(CASE WHEN c THEN x ELSE 0 END)` and `SUM(1)` from filtered sums and
    /// counts, which summaries can serve.
    pub fn simplest(&mut self, function: Function, filter: Filter) -> Option<Expr> {
        let Function::Sum(value) = &function else { return Some(self.aggregate(function, filter)) };
        let (chosen, then, zero) = match single_branch(value) {
            Some((chosen, then, Value::Long(0))) => (chosen.clone(), then, lit(0_i64)),
            Some((chosen, then, Value::Double(0.0))) => (chosen.clone(), then, lit(0.0)),
            _ => (Filter::TRUE, value, lit(0_i64)),
        };
        let with = |more: Filter| template::all([filter.clone(), more]);
        if *then == scan::Expr::Literal(Value::Long(1), ColumnType::Long) {
            let count = self.aggregate(Function::Rows, with(chosen));
            if filter.is_true() && !self.values.is_empty() {
                return Some(count); // a group has a row, so its sum is not null
            }
            return when(self.aggregate(Function::Rows, filter).gt(zero), count).end().ok();
        }
        let sum = self.aggregate(Function::Sum(then.clone()), with(chosen.clone()));
        if chosen.is_true() {
            return Some(sum);
        }
        let others = self.aggregate(Function::Rows, with(template::not(chosen)));
        when(sum.clone().is_null().and(others.gt(lit(0_i64))), zero).otherwise(sum).ok()
    }
}
