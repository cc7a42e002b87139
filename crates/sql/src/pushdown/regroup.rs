//! Two-step aggregation, for a `GROUP BY` that cannot be pushed down whole because it has grouping sets, an aggregate
//! such as `BIT_OR`, a condition with a subquery, or [joins](super::joined) below it.
//!
//! In the first step the scan groups by every value that those constructs need, which gives finer groups than the query
//! asks for. In the second step DataFusion groups the finer groups again.

use super::{
    DistinctCount, OperatorChain, Regrouping, Translator, aggregate, column, output, place_in, project_as,
    totals::Total, translate,
};
use crate::functions::{APPROX_DISTINCT, moments, ordered_set, percentile, sketch_union};
use crate::typing::Type;
use baton_types::{
    ColumnType,
    datasketch::{SketchResult, Sketching},
    json,
    scan::{self, Filter, Function, Statistic},
};
use datafusion::{
    arrow::datatypes::DataType,
    common::tree_node::{Transformed, TreeNode},
    error::Result,
    functions_aggregate::expr_fn::{count_distinct, first_value, max, min, sum},
    logical_expr::{
        Aggregate, AggregateUDF, Expr, ExprSchemable, LogicalPlan, Projection, cast, expr::AggregateFunction, lit, when,
    },
};
use std::sync::Arc;

/// How one aggregate is put together from the finer groups.
enum Step {
    /// Merges the same aggregate of each finer group. The expression is the aggregate's `FILTER`, if the scan cannot
    /// check it.
    Merge(Function, Filter, Option<Expr>),
    /// Duplicate rows do not change the aggregate, so its arguments become keys of the scan and it is applied to those.
    Reapply(AggregateFunction),
    /// A [`DistinctCount`] with this aggregate.
    Distinct(scan::Aggregate),
    /// What a weighted sum becomes once its inputs are read, with its `FILTER`.
    Sum(Total, Option<Expr>),
    /// A count, sum or average of something that a scan cannot compute: each value counts as often as it has rows.
    Weighted(AggregateFunction),
    /// An exact percentile, and the aggregate that computes it from each value and its count of rows.
    Percentile(AggregateFunction, AggregateUDF),
    /// The value in the earliest or latest row. It is taken from the finer group with the least or greatest time.
    ByTime(AggregateFunction),
}

/// Plans `aggregate` in two steps, or returns `None` if its input or one of its aggregates does not allow that. Its
/// scan gets `scan_number`.
pub fn in_two_steps(aggregate: &Aggregate, regrouping: Regrouping, scan_number: usize) -> Result<Option<LogicalPlan>> {
    let chain = match regrouping {
        Regrouping::None => None,
        Regrouping::OverOneTable => OperatorChain::of(&aggregate.input).filter(OperatorChain::is_rows),
        Regrouping::All(sizes) => OperatorChain::through_joins(&aggregate.input, sizes),
    };
    let Some(mut chain) = chain else { return Ok(None) };
    let inline =
        |list: &[Expr]| list.iter().map(|it| chain.inline(it, aggregate.input.schema())).collect::<Option<Vec<_>>>();
    let originals: Vec<Expr> = match &aggregate.group_expr[..] {
        [Expr::GroupingSet(sets)] => sets.distinct_expr().into_iter().cloned().collect(),
        plain => plain.to_vec(),
    };
    // A duration cannot be weighted by a count of rows.
    let adds_durations = |call: &Expr| {
        matches!(call.clone().unalias(), Expr::AggregateFunction(it) if ["sum", "avg"].contains(&it.func.name()))
            && Type::of_expr(call, aggregate.input.schema()).is_interval()
    };
    if aggregate.aggr_expr.iter().any(adds_durations) {
        return Ok(None);
    }
    let (Some(mut keys), Some(calls)) = (inline(&originals), inline(&aggregate.aggr_expr)) else { return Ok(None) };
    chain.test_dimensions_first(&mut keys, &calls)?;
    let Some(steps) = calls.into_iter().map(|call| step(call, &chain)).collect::<Option<Vec<_>>>() else {
        return Ok(None);
    };

    let keys = keys.into_iter().map(|key| finer_key(key, &mut chain)).collect::<Result<Vec<_>>>()?;
    let steps = steps.into_iter().map(|step| step.read_inputs(&mut chain)).collect::<Result<Vec<_>>>()?;
    chain.read_residual()?;
    for step in &steps {
        if let Step::Distinct(whole) = step
            && chain.distinct_counts.iter().all(|it| it.whole != *whole)
        {
            chain.distinct_counts.push(DistinctCount::add(whole.clone(), &mut chain.outputs));
        }
    }
    chain.grouped = true;
    if chain.outputs.values.is_empty() {
        // Without keys a scan gives a row even where there are none.
        chain.residual.push(chain.outputs.aggregate(Function::Rows, Filter::TRUE).gt(lit(0_i64)));
    }
    let mut second = SecondStep { chain, calls: Vec::new() };
    let kinds = aggregate.aggr_expr.iter().map(|call| call.get_type(aggregate.input.schema()));
    let results =
        steps.into_iter().zip(kinds).map(|(step, kind)| second.result(step, kind?)).collect::<Result<Vec<_>>>()?;

    // The keys get names of their own, since two that differed may now be the same expression.
    let key = |place: usize| format!("k{place}");
    let scan = second.chain.scan(scan_number)?;
    let named = keys.into_iter().enumerate().map(|(place, it)| it.alias(key(place)));
    let finer = Projection::try_new(
        scan.schema().columns().into_iter().map(Expr::Column).chain(named).collect(),
        Arc::new(scan),
    )?;
    let rename = |expr: Expr| {
        let place = originals.iter().position(|it| *it == expr);
        Ok(Transformed::yes(place.map_or(expr, |place| column(key(place)))))
    };
    let groups = aggregate.group_expr.iter().cloned().map(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(rename),
        _ => rename(expr),
    });
    let groups = groups.map(|it| Ok(it?.data)).collect::<Result<_>>()?;
    let calls: Vec<_> = second.calls.into_iter().enumerate().map(|(place, it)| it.alias(format!("a{place}"))).collect();
    let count = calls.len();
    let plan = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(LogicalPlan::Projection(finer)), groups, calls)?);
    let keys = plan.schema().columns().into_iter().take(plan.schema().fields().len() - count).map(Expr::Column);
    let columns = keys.chain(results).collect();
    project_as(plan, columns, &aggregate.schema).map(Some)
}

/// Adds a key, or its inputs, to the scan's keys. A key whose computation can fail must not be computed for rows that a
/// condition above the scan will drop, so then only its inputs are added.
fn finer_key(key: Expr, chain: &mut OperatorChain) -> Result<Expr> {
    let value = Translator(&chain.table).value(&key).filter(|_| chain.may_precede_joins(&key));
    match value.filter(|value| chain.residual.is_empty() || !value.can_fail()) {
        Some(value) => Ok(chain.outputs.value(value)),
        None => inputs_in_every_row(key, chain),
    }
}

/// Adds the inputs of a value that is computed for each row of the chain. The input of an equality key is its JSON value,
/// which a summary may have without the columns that it is made of.
fn inputs_in_every_row(value: Expr, chain: &mut OperatorChain) -> Result<Expr> {
    match value {
        Expr::ScalarFunction(mut call) if call.name() == json::EQUALITY_KEY_FUNCTION => {
            call.args = call.args.into_iter().map(|it| finer_key(it, chain)).collect::<Result<_>>()?;
            Ok(Expr::ScalarFunction(call))
        }
        other => chain.inputs_of(other),
    }
}

/// Chooses how an aggregate call is computed from the finer groups, if it can be.
fn step(expr: Expr, chain: &OperatorChain) -> Option<Step> {
    let Expr::AggregateFunction(call) = expr else { return None };
    if let Some(whole) = DistinctCount::whole(&call, chain) {
        return Some(Step::Distinct(whole));
    }
    let table = Translator(&chain.table);
    let mut pushed = call.clone();
    let above = pushed.params.filter.take_if(|filter| table.filter(filter).is_none()).map(|filter| *filter);
    let sees_only_its_rows = chain.residual.is_empty() && above.is_none();
    if let Some((function, filter)) = aggregate::translate(&pushed, table)
        && pushed.params.args.iter().all(|it| chain.may_precede_joins(it))
        // The rows that a join adds have no time, and must not come first.
&& pushed.params.order_by.iter().all(|it| chain.may_precede_joins(&it.expr) && !(it.nulls_first && chain.may_be_absent()))
        && (sees_only_its_rows || !(filter.can_fail() || function.arguments().iter().any(scan::Expr::can_fail)))
        && !matches!(function, Function::CountDistinct(..) | Function::ApproxDistinct(_) | Function::ApproxQuantile(..))
        && !matches!(function, Function::Funnel(..) | Function::FirstRow(..))
    {
        return Some(Step::Merge(function, filter, above));
    }
    let by_time = matches!(&call.params.order_by[..], [order] if translate::is_time(&order.expr));
    Some(match (call.func.name(), call.params.distinct) {
        ("first_value", false) if by_time => Step::ByTime(call),
        ("min" | "max" | "bool_and" | "bool_or" | "bit_and" | "bit_or" | "first_value" | APPROX_DISTINCT, _) => {
            Step::Reapply(call)
        }
        _ if sketch_union::of(&call.func).is_some() => Step::Reapply(call),
        ("count" | "sum" | "avg" | "string_agg" | "array_agg", true) => Step::Reapply(call),
        ("count" | "sum" | "avg", false) if call.params.args.len() == 1 => Step::Weighted(call),
        (_, false) if let Some(of_counts) = percentile::of_counts(&call) => Step::Percentile(call, of_counts),
        (name, false) if ordered_set::NAMES.contains(&name) => {
            let of_counts = ordered_set::of_counts(&call).ok()?;
            Step::Percentile(call, of_counts)
        }
        _ => return None,
    })
}

impl Step {
    /// Adds the aggregate's inputs to the scan's keys, and rewrites the aggregate to read those keys.
    fn read_inputs(mut self, chain: &mut OperatorChain) -> Result<Self> {
        if let Self::Weighted(call) = &mut self
            && call.func.name() == "sum"
        {
            let filter = call.params.filter.take().map(|it| chain.inputs_of(*it)).transpose()?;
            return Ok(Self::Sum(Total::of(call.params.args.remove(0), chain)?, filter));
        }
        let is_of_all_rows = matches!(&self, Self::Reapply(call) if call.params.filter.is_none());
        let inputs: Vec<&mut Expr> = match &mut self {
            Self::Sum(..) | Self::Distinct(_) => Vec::new(),
            Self::Merge(_, _, above) => above.iter_mut().collect(),
            Self::ByTime(call) | Self::Percentile(call, _) => {
                call.params.args.iter_mut().chain(call.params.filter.as_deref_mut()).collect()
            }
            Self::Reapply(call) | Self::Weighted(call) => {
                let order = call.params.order_by.iter_mut().map(|order| &mut order.expr);
                call.params.args.iter_mut().chain(call.params.filter.as_deref_mut()).chain(order).collect()
            }
        };
        for input in inputs {
            *input = if is_of_all_rows {
                inputs_in_every_row(input.clone(), chain)
            } else {
                chain.inputs_of(input.clone())
            }?;
        }
        Ok(self)
    }
}

/// The second step's aggregates.
struct SecondStep {
    chain: OperatorChain,
    calls: Vec<Expr>,
}

impl SecondStep {
    /// Adds an aggregate to the second step unless it is there already, and returns its output column.
    fn add(&mut self, mut call: Expr, filter: Option<Expr>) -> Expr {
        if let (Expr::AggregateFunction(call), Some(filter)) = (&mut call, filter) {
            call.params.filter = Some(Box::new(filter));
        }
        column(format!("a{}", place_in(&mut self.calls, call)))
    }

    /// Adds the aggregates that `step` needs to both steps, and returns the expression for its final value.
    fn result(&mut self, step: Step, kind: DataType) -> Result<Expr> {
        let or_zero = |count: Expr| when(count.clone().is_null(), lit(0_i64)).otherwise(count);
        let double = |number| cast(number, DataType::Float64);
        // DataFusion would compute the argument for the rows that FILTER drops, too.
        let only_if = |filter: Option<Expr>, value: Expr| filter.map_or(Ok(value.clone()), |it| when(it, value).end());
        match step {
            Step::Reapply(call) => Ok(self.add(Expr::AggregateFunction(call), None)),
            Step::Distinct(whole) => {
                let added = self.chain.distinct_counts.iter().find(|it| it.whole == whole).expect("it has been added");
                let (values, counts) = (output(added.value), output(self.chain.outputs.values.len() + added.count));
                Ok(self.add(count_distinct(values), None) + or_zero(self.add(max(counts), None))?)
            }
            Step::ByTime(mut call) => {
                let order = &mut call.params.order_by[0];
                let time = scan::Expr::Column(baton_types::Column {
                    name: baton_types::TIME.into(),
                    kind: ColumnType::Timestamp,
                });
                let edge = if order.asc { Function::Min(time) } else { Function::Max(time) };
                order.expr = self.chain.outputs.aggregate(edge, Filter::TRUE);
                Ok(self.add(Expr::AggregateFunction(call), None))
            }
            Step::Merge(Function::Moments(value, statistic), filter, above) => {
                let states = self.chain.outputs.aggregate(Function::Moments(value, Statistic::State), filter);
                Ok(self.add(moments::aggregate(statistic, 1).call(vec![states]), above))
            }
            Step::Merge(Function::Comoments(pair, statistic), filter, above) => {
                let states = self.chain.outputs.aggregate(Function::Comoments(pair, Statistic::State), filter);
                Ok(self.add(moments::aggregate(statistic, 2).call(vec![states]), above))
            }
            Step::Merge(Function::Sketch(value, how), filter, above) => {
                let of_group = Function::Sketch(value, Sketching { result: SketchResult::Sketch, ..how });
                let sketches = self.chain.outputs.aggregate(of_group, filter);
                Ok(self
                    .add(sketch_union::aggregate(Sketching { of_sketches: true, ..how }).call(vec![sketches]), above))
            }
            Step::Merge(function, filter, above) if let Some(extreme) = function.picking_extreme() => {
                let is_earliest = matches!(function, Function::Earliest(_));
                let value = self.chain.outputs.aggregate(function, filter.clone());
                let time = self.chain.outputs.aggregate(extreme, filter);
                Ok(self.add(first_value(value, vec![time.sort(is_earliest, false)]), above))
            }
            Step::Merge(function, filter, above) => {
                let mut merge = |how: fn(Expr) -> Expr, function: Function| {
                    let partial = self.chain.outputs.simplest(function, filter.clone()).unwrap_or_default();
                    self.add(how(partial), above.clone())
                };
                match function {
                    Function::Rows | Function::Count(_) => or_zero(merge(sum, function)),
                    Function::Min(_) => Ok(merge(min, function)),
                    Function::Max(_) => Ok(merge(max, function)),
                    Function::Avg(value) => {
                        let count = merge(sum, Function::Count(value.clone()));
                        let long = value.kind() == ColumnType::Long;
                        let total = Function::Sum(if long { scan::Expr::ToDouble(Box::new(value)) } else { value });
                        Ok(merge(sum, total) / double(count))
                    }
                    _ => Ok(merge(sum, function)),
                }
            }
            Step::Sum(total, filter) => {
                let total = only_if(filter, total.into_expr(&kind, &mut self.chain)?)?;
                Ok(self.add(sum(total), None))
            }
            Step::Percentile(mut call, of_counts) => {
                let value = only_if(call.params.filter.map(|filter| *filter), call.params.args.remove(0))?;
                let rows = self.chain.rows_in_group()?;
                let value = if ordered_set::NAMES.contains(&call.func.name()) { value } else { double(value) };
                Ok(self.add(of_counts.call(vec![value, rows]), None))
            }
            Step::Weighted(mut call) => {
                let rows = self.chain.rows_in_group()?;
                let value = only_if(call.params.filter.map(|filter| *filter), call.params.args.remove(0))?;
                let count = self.add(sum(when(value.clone().is_not_null(), rows.clone()).end()?), None);
                match call.func.name() {
                    "count" => or_zero(count),
                    _ => Ok(self.add(sum(value * double(rows)), None) / double(count)),
                }
            }
        }
    }
}
