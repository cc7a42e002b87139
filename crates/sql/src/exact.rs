//! Where DataFusion would be silently wrong by our rules: it wraps integers, and keeps times in nanoseconds and UTC.

use crate::{
    functions::{
        self, APPROX_DISTINCT, CHECKED, NAMED, WHOLE, moving,
        time::{ROUND_DOWN, ROUND_NEVER, ROUND_UP},
    },
    pushdown::project_as,
    values,
};
use baton_types::{ColumnType, time::DAY};
use chrono_tz::Tz;
use datafusion::{
    arrow::datatypes::DataType,
    common::{
        DFSchema, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    functions_aggregate::count::count_udaf,
    logical_expr::{
        AggregateUDF, BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, Union, WindowFunctionDefinition, cast,
        expr::WindowFunctionParams, expr_rewriter::NamePreserver, lit, try_cast, utils::merge_schema,
    },
};
use std::sync::Arc;

/// Rewrites every expression of a plan whose types have been resolved. Afterwards every time is in milliseconds.
pub fn expressions(plan: LogicalPlan, zone: Option<Tz>) -> Result<LogicalPlan> {
    let node = |plan: LogicalPlan| {
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        let rewriter = Rewriter { schema: &schema, zone };
        let rewrite = |expr: Expr| {
            let name = names.save(&expr);
            let rewritten = expr.transform_up(|expr| rewriter.rewrite(expr).map(Transformed::yes))?;
            Ok(rewritten.update_data(|expr| name.restore(expr)))
        };
        let plan = plan.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(rewrite),
            _ => rewrite(expr),
        })?;
        Ok(Transformed::yes(match plan.data {
            LogicalPlan::Union(union) => LogicalPlan::Union(Union::try_new_with_loose_types(union.inputs)?),
            other => other.recompute_schema()?,
        }))
    };
    plan.transform_up_with_subqueries(node).data()
}

struct Rewriter<'a> {
    schema: &'a DFSchema,
    zone: Option<Tz>,
}

impl Rewriter<'_> {
    fn call(&self, name: &str, arguments: Vec<Expr>) -> Expr {
        functions::call(name, self.zone, arguments)
    }

    fn is_long(&self, expr: &Expr) -> Result<bool> {
        Ok(expr.get_type(self.schema)? == DataType::Int64)
    }

    fn rewrite(&self, expr: Expr) -> Result<Expr> {
        Ok(match expr {
            Expr::ScalarFunction(mut call) if call.name() == NAMED => call.args.swap_remove(0),
            Expr::ScalarFunction(mut call) if WHOLE.contains(&call.name()) && self.is_long(&call.args[0])? => {
                call.args.swap_remove(0)
            }
            Expr::Cast(it) => self.cast(*it.expr, it.field.data_type(), false)?,
            Expr::TryCast(it) => self.cast(*it.expr, it.field.data_type(), true)?,
            Expr::Negative(value) if self.is_long(&value)? => self.call("subtract", vec![lit(0_i64), *value]),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => self.binary(*left, op, *right)?,
            Expr::Between(mut between) => {
                *between.low = self.round(*between.low, ROUND_UP);
                Expr::Between(between)
            }
            Expr::InList(mut list) => {
                list.list = list.list.into_iter().map(|item| self.round(item, ROUND_NEVER)).collect();
                Expr::InList(list)
            }
            other => other,
        })
    }

    fn cast(&self, value: Expr, to: &DataType, lenient: bool) -> Result<Expr> {
        let from = value.get_type(self.schema)?;
        let to = if matches!(to, DataType::Timestamp(..)) { ColumnType::Timestamp.arrow() } else { to.clone() };
        Ok(match (values::kind(&from), values::kind(&to)) {
            _ if from == to => value,
            (Some(ColumnType::String), Some(ColumnType::Timestamp)) => {
                self.call(if lenient { "time_parse" } else { ROUND_DOWN }, vec![value])
            }
            (Some(ColumnType::Timestamp), Some(ColumnType::String)) => {
                self.call("time_format", vec![value, lit("yyyy-MM-dd HH:mm:ss")])
            }
            (Some(ColumnType::Timestamp), Some(ColumnType::Long)) => self.call("timestamp_to_millis", vec![value]),
            (Some(ColumnType::Long), Some(ColumnType::Timestamp)) => self.call("millis_to_timestamp", vec![value]),
            _ if lenient => try_cast(value, to),
            _ => cast(value, to),
        })
    }

    fn binary(&self, left: Expr, op: Operator, right: Expr) -> Result<Expr> {
        use Operator::*;
        if let Some((_, name, _)) = CHECKED.iter().find(|(it, ..)| *it == op) {
            if self.is_long(&left)? && self.is_long(&right)? {
                return Ok(self.call(name, vec![left, right]));
            }
            let shifted = match op {
                Plus => self.shift(&left, 1, &right).or_else(|| self.shift(&right, 1, &left)),
                Minus => self.shift(&left, -1, &right),
                _ => None,
            };
            if let Some(shifted) = shifted {
                return Ok(shifted);
            }
        }
        let (on_left, on_right) = match op {
            GtEq | Lt => (ROUND_DOWN, ROUND_UP),
            LtEq | Gt => (ROUND_UP, ROUND_DOWN),
            _ => (ROUND_NEVER, ROUND_NEVER),
        };
        let (left, right) = match (is_read(&left), is_read(&right)) {
            (true, false) if op.supports_propagation() => (self.round(left, on_left), right),
            (false, true) if op.supports_propagation() => (left, self.round(right, on_right)),
            _ => (left, right),
        };
        Ok(Expr::BinaryExpr(BinaryExpr::new(left.into(), op, right.into())))
    }

    /// A time plus an interval. As in Druid, a day is 24 hours here.
    fn shift(&self, time: &Expr, sign: i64, interval: &Expr) -> Option<Expr> {
        let Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(interval)), _) = interval else { return None };
        let millis = i64::from(interval.days) * DAY + interval.nanoseconds / 1_000_000;
        let arguments = vec![time.clone(), lit(sign * i64::from(interval.months)), lit(sign * millis)];
        (time.get_type(self.schema).ok()? == ColumnType::Timestamp.arrow())
            .then(|| self.call("add_interval", arguments))
    }

    /// Rounds a written time that is finer than a millisecond so that comparing with it stays exact.
    fn round(&self, expr: Expr, how: &str) -> Expr {
        match expr {
            Expr::ScalarFunction(call) if is_read(&expr) => self.call(how, call.args),
            other => other,
        }
    }
}

fn is_read(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call)
        if call.name() == ROUND_DOWN && matches!(call.args[..], [Expr::Literal(..) | Expr::Placeholder(_)]))
}

fn is_double(expr: &Expr, schema: &DFSchema) -> bool {
    expr.get_type(schema).is_ok_and(|it| it == DataType::Float64)
}

/// Adding zero makes a negative zero positive. Returns whether the key is a double.
fn one_zero(key: &mut Expr, schema: &DFSchema) -> bool {
    let changes = is_double(key, schema);
    if changes {
        *key = key.clone() + lit(0.0);
    }
    changes
}

/// For what was not pushed down: sums longs in 128 bits, counts distinct values exactly, keeps moving frames free of
/// the rows that have left them, and treats both zeros alike.
pub fn operators(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = |mut plan: LogicalPlan| {
        if let LogicalPlan::Sort(sort) = &mut plan {
            sort.expr.iter_mut().for_each(|order| _ = one_zero(&mut order.expr, sort.input.schema()));
            return Ok(Transformed::yes(plan));
        }
        if !matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) {
            return Ok(Transformed::no(plan));
        }
        let (input, wanted) = (merge_schema(&plan.inputs()), plan.schema().clone());
        let names = NamePreserver::new(&plan);
        let widen = |function: &mut Arc<AggregateUDF>, arguments: &mut Vec<Expr>, distinct: &mut bool| {
            if function.name() == APPROX_DISTINCT {
                (*function, *distinct) = (count_udaf(), true);
            } else if function.name() == "sum" && arguments[0].get_type(&input).is_ok_and(|it| it.is_integer()) {
                arguments[0] = cast(arguments[0].clone(), DataType::Decimal128(28, 0));
            } else if !*distinct {
                return false;
            }
            arguments.iter_mut().filter(|_| *distinct).for_each(|argument| _ = one_zero(argument, &input));
            true
        };
        let changed = plan.map_expressions(|expr| {
            let name = names.save(&expr);
            let changed = expr.transform_down(|mut expr| {
                let changed = match &mut expr {
                    Expr::AggregateFunction(it) => widen(&mut it.func, &mut it.params.args, &mut it.params.distinct),
                    Expr::WindowFunction(it) => {
                        let WindowFunctionParams { args, distinct, partition_by, order_by, .. } = &mut it.params;
                        let keys = partition_by.iter_mut().chain(order_by.iter_mut().map(|order| &mut order.expr));
                        let mut changed = keys.fold(false, |changed, key| one_zero(key, &input) | changed);
                        if let WindowFunctionDefinition::AggregateUDF(function) = &mut it.fun {
                            changed |= widen(function, args, distinct);
                            if !*distinct
                                && args.first().is_some_and(|first| is_double(first, &input))
                                && let Some(moving) = moving::instead_of(function)
                            {
                                (*function, changed) = (moving, true);
                            }
                        }
                        changed
                    }
                    _ => false,
                };
                Ok(Transformed::new_transformed(expr, changed))
            })?;
            Ok(if changed.transformed { changed.update_data(|expr| name.restore(expr)) } else { changed })
        })?;
        if !changed.transformed {
            return Ok(changed);
        }
        let plan = changed.data.recompute_schema()?;
        let narrow = |(column, field): (_, &Arc<datafusion::arrow::datatypes::Field>)| {
            Expr::Column(column).cast_to(field.data_type(), plan.schema())
        };
        let columns = plan.schema().columns().into_iter().zip(wanted.fields()).map(narrow).collect::<Result<_>>()?;
        project_as(plan, columns, &wanted).map(Transformed::yes)
    };
    plan.transform_up_with_subqueries(node).data()
}
