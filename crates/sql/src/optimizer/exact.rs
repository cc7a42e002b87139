//! Rewrites the parts of a plan where DataFusion would silently give a wrong answer by our rules. DataFusion lets
//! integers wrap around, keeps times in nanoseconds and UTC, and tells doubles apart by their bits.

use crate::{
    functions::{
        self, APPROX_DISTINCT, CHECKED, FOLD_CASE, NAMED, WHOLE, canonical,
        conversion::FIT_DECIMAL,
        moments, moving, ordered_set, quantile,
        time::{COMPARED_CLOCK, ROUND_DOWN, ROUND_NEVER, ROUND_UP},
    },
    optimizer::{guards, pitfalls},
    pushdown::project_as,
    typing::{
        Calendar, Type, casts::CastKind, comparisons, copies, decimals, frames, intervals, is_spelled_out,
        map_keeping_names,
    },
};
use baton_types::scan::Statistic;
use datafusion::{
    arrow::datatypes::{DataType, FieldRef},
    common::{
        DFSchema, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    functions_aggregate::count::count_udaf,
    logical_expr::{
        AggregateUDF, BinaryExpr, Case, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, Union,
        WindowFrameBound::{Following, Preceding},
        WindowFrameUnits, WindowFunctionDefinition, cast,
        expr::{AggregateFunctionParams, WindowFunction, WindowFunctionParams},
        expr_rewriter::NamePreserver,
        lit,
        utils::merge_schema,
    },
};
use std::sync::Arc;

/// The 128-bit type in which longs are summed, so that an overflow is detected instead of wrapping around.
pub const WIDE_INTEGER: DataType = DataType::Decimal128(28, 0);
/// The longest bucket that is rewritten as `TIME_FLOOR`: about 68 years, well within what that function takes.
const MAX_BUCKET_SECONDS: i64 = 1 << 31;
const STRING_AGG: &str = "string_agg";
/// The functions that return one of their arguments unchanged, so that their result is canonical if their arguments
/// are.
const PICKING: [&str; 5] = ["coalesce", "nullif", "greatest", "least", canonical::NAME];

/// Rewrites every expression of a plan whose types have been resolved. Afterwards every time is in milliseconds.
pub fn expressions(plan: LogicalPlan, calendar: Calendar) -> Result<LogicalPlan> {
    let node = |plan: LogicalPlan| {
        let schema = merge_schema(&plan.inputs());
        let plan = map_keeping_names(plan, &mut |expr| {
            let rewriter = Rewriter { schema: &schema, calendar, is_deep_nest: copies::is_deep_nest(&expr) };
            expr.transform_down_up(
                |expr| rewriter.fix_implicit_casts(expr).map(Transformed::yes),
                |expr| rewriter.rewrite(expr).map(|expr| Transformed::yes(rewriter.canonicalize(expr))),
            )
        })?;
        Ok(Transformed::yes(match plan.data {
            LogicalPlan::Union(union) => LogicalPlan::Union(Union::try_new_with_loose_types(union.inputs)?),
            LogicalPlan::Values(mut values) => {
                let field = |field: &FieldRef| match Type::of(field.data_type()).is_interval() {
                    true => Arc::new(field.as_ref().clone().with_data_type(Type::Duration.arrow())),
                    false => field.clone(),
                };
                let fields = values.schema.iter().map(|(table, it)| (table.cloned(), field(it))).collect();
                values.schema = Arc::new(DFSchema::new_with_metadata(fields, values.schema.metadata().clone())?);
                LogicalPlan::Values(values)
            }
            other => other.recompute_schema()?,
        }))
    };
    plan.transform_up_with_subqueries(node).data()
}

/// Whether a condition of the plan checks that a number fits a `DECIMAL`.
pub fn filters_by_decimal(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| match node {
        LogicalPlan::Filter(it) => it.predicate.exists(|term| Ok(arguments_of(term, FIT_DECIMAL).is_some())),
        _ => Ok(false),
    })
}

/// Makes each cast to a `DECIMAL` only round, since a stored condition must not fail. Those above an aggregate keep their check.
/// It runs after [`expressions`].
pub fn with_unchecked_decimals(plan: LogicalPlan) -> Result<LogicalPlan> {
    let unchecked = |term: Expr| {
        let checked = arguments_of(&term, canonical::NAME).and_then(|it| arguments_of(it.first()?, FIT_DECIMAL));
        Ok(checked.map(|it| it[0].clone()).map_or(Transformed::no(term), Transformed::yes))
    };
    let node = |node: LogicalPlan| {
        let is_aggregate = |it: &LogicalPlan| Ok(matches!(it, LogicalPlan::Aggregate(_)));
        let reads_groups = node.inputs().iter().any(|input| input.exists(is_aggregate).unwrap_or(true));
        if reads_groups {
            return Ok(Transformed::no(node));
        }
        map_keeping_names(node, &mut |expr| expr.transform_up(unchecked))
    };
    plan.transform_up_with_subqueries(node).data()
}

struct Rewriter<'a> {
    schema: &'a DFSchema,
    calendar: Calendar,
    is_deep_nest: bool,
}

impl Rewriter<'_> {
    fn call(&self, name: &str, arguments: Vec<Expr>) -> Expr {
        self.calendar.call(name, arguments)
    }

    fn is_long(&self, expr: &Expr) -> Result<bool> {
        Ok(expr.get_type(self.schema)? == DataType::Int64)
    }

    /// Makes a computed double [`canonical`] at every step, as a scan does.
    fn canonicalize(&self, expr: Expr) -> Expr {
        let may_differ = match &expr {
            Expr::Literal(ScalarValue::Float64(Some(double)), _) => !canonical::holds(*double),
            Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) => {
                Type::of_expr(expr, self.schema) == Type::Text
            }
            Expr::ScalarFunction(call) => !PICKING.contains(&call.name()),
            other => matches!(other, Expr::Negative(_) | Expr::BinaryExpr(_)),
        };
        if may_differ && is_double(&expr, self.schema) { canonical::wrap(expr) } else { expr }
    }

    /// Runs before the operands are rewritten, while DataFusion's casts can still be told from the query's own.
    fn fix_implicit_casts(&self, mut expr: Expr) -> Result<Expr> {
        join_times_as_millis(&mut expr, self.schema);
        let expr = intervals::lower(expr)?;
        Ok(decimals::exact_comparison(&expr, self.schema).unwrap_or(expr))
    }

    fn rewrite(&self, expr: Expr) -> Result<Expr> {
        Ok(match expr {
            Expr::ScalarFunction(mut call) if call.name() == NAMED => call.args.swap_remove(0),
            Expr::ScalarFunction(mut call)
                if WHOLE.contains(&call.name()) && call.args.len() == 1 && self.is_long(&call.args[0])? =>
            {
                let whole = call.args.swap_remove(0);
                if call.name() == "floor" { self.epoch_bucket(&whole).unwrap_or(whole) } else { whole }
            }
            Expr::ScalarFunction(mut call) if call.name() == "nullif" => match &mut call.args[..] {
                // The result is the written time without its fraction, but the comparison is with all of it.
                [value, unless] if is_written_time(value) && !is_written_time(unless) => {
                    let is_equal = self.round(value.clone(), ROUND_NEVER).eq(std::mem::take(unless));
                    let null = lit(ScalarValue::try_from(value.get_type(self.schema)?)?);
                    let branches = vec![(is_equal.into(), null.into())];
                    Expr::Case(Case::new(None, branches, Some(std::mem::take(value).into())))
                }
                [value, unless] if !is_written_time(value) => {
                    *unless = self.round(std::mem::take(unless), ROUND_NEVER);
                    Expr::ScalarFunction(call)
                }
                _ => Expr::ScalarFunction(call),
            },
            Expr::ScalarFunction(call) if copies::doubles_operand(&call) => {
                copies::choose_form(call, self.is_deep_nest)
            }
            Expr::Cast(it) => self.cast(*it.expr, it.field.data_type(), CastKind::Cast)?,
            Expr::TryCast(it) => self.cast(*it.expr, it.field.data_type(), CastKind::TryCast)?,
            Expr::Negative(value) if self.is_long(&value)? => self.call("subtract", vec![lit(0_i64), *value]),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => self.binary(*left, op, *right)?,
            Expr::Between(mut between) if Type::of_expr(&between.expr, self.schema).is_interval() => {
                for operand in [&mut between.expr, &mut between.low, &mut between.high] {
                    **operand = intervals::millis(std::mem::take(operand));
                }
                Expr::Between(between)
            }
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

    /// `EXTRACT(EPOCH FROM t) / n` as an argument of `FLOOR`, which is how PostgreSQL's tools write buckets. There the
    /// division is exact, so times before 1970 are rounded down too, and the buckets are those of `TIME_FLOOR`.
    fn epoch_bucket(&self, quotient: &Expr) -> Option<Expr> {
        let [epoch, divisor @ Expr::Literal(ScalarValue::Int64(Some(seconds @ 1..=MAX_BUCKET_SECONDS)), _)] =
            arguments_of(quotient, "divide")?
        else {
            return None;
        };
        let [time, field @ Expr::Literal(name, _)] = arguments_of(epoch, "time_extract")? else { return None };
        if !name.try_as_str()??.eq_ignore_ascii_case("EPOCH") {
            return None;
        }
        let floor = functions::call("time_floor", None, vec![time.clone(), lit(format!("PT{seconds}S"))]);
        let epoch = functions::call("time_extract", None, vec![floor, field.clone()]);
        Some(self.call("divide", vec![epoch, divisor.clone()]))
    }

    fn cast(&self, value: Expr, to: &DataType, kind: CastKind) -> Result<Expr> {
        let from = value.get_type(self.schema)?;
        self.calendar.cast(value, &from, to, kind)
    }

    fn binary(&self, left: Expr, op: Operator, right: Expr) -> Result<Expr> {
        use Operator::*;
        if let Some((_, name, _)) = CHECKED.iter().find(|(it, ..)| *it == op)
            && self.is_long(&left)?
            && self.is_long(&right)?
        {
            return Ok(self.call(name, vec![left, right]));
        }
        if !op.is_logic_operator()
            && let Some(of_durations) = intervals::binary(&left, op, &right, self.schema)?
        {
            return Ok(of_durations);
        }
        let (on_left, on_right) = match op {
            GtEq | Lt => (ROUND_DOWN, ROUND_UP),
            LtEq | Gt => (ROUND_UP, ROUND_DOWN),
            _ => (ROUND_NEVER, ROUND_NEVER),
        };
        let compares = op.supports_propagation() || matches!(op, IsDistinctFrom | IsNotDistinctFrom);
        let (left, right) = match (is_written_time(&left), is_written_time(&right)) {
            (true, false) if compares => (self.round(left, on_left), right),
            (false, true) if compares => (left, self.round(right, on_right)),
            _ => (left, right),
        };
        Ok(Expr::BinaryExpr(BinaryExpr::new(left.into(), op, right.into())))
    }

    /// Rounds a written time that is finer than a millisecond so that comparing with it stays exact.
    fn round(&self, expr: Expr, how: &str) -> Expr {
        match expr {
            Expr::ScalarFunction(mut call) if call.name() == COMPARED_CLOCK => {
                self.call(COMPARED_CLOCK, vec![call.args.swap_remove(0), lit(how)])
            }
            Expr::ScalarFunction(call) if is_written_time(&expr) => self.call(how, call.args),
            other => other,
        }
    }
}

/// As in Druid, `STRING_AGG` writes a time as its milliseconds.
fn join_times_as_millis(expr: &mut Expr, schema: &DFSchema) {
    let joined = match expr {
        Expr::AggregateFunction(it) if it.func.name() == STRING_AGG => it.params.args.first_mut(),
        Expr::WindowFunction(it) if it.fun.name() == STRING_AGG => it.params.args.first_mut(),
        _ => None,
    };
    if let Some(Expr::Cast(Cast { expr: value, .. })) = joined
        && value.get_type(schema).is_ok_and(|it| it.is_temporal())
    {
        **value = cast(std::mem::take(value), DataType::Int64);
    }
}

fn arguments_of<'e>(expr: &'e Expr, function: &str) -> Option<&'e [Expr]> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == function => Some(&call.args),
        _ => None,
    }
}

/// Whether `expr` parses a literal or a placeholder as a time.
fn is_written_time(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call)
        if matches!((call.name(), &call.args[..]), (ROUND_DOWN, [text]) | (COMPARED_CLOCK, [text, _]) if is_spelled_out(text)))
}

fn is_double(expr: &Expr, schema: &DFSchema) -> bool {
    expr.get_type(schema).is_ok_and(|it| it == DataType::Float64)
}

/// Corrects the aggregates and windows that were not pushed down. Longs are summed in 128 bits, distinct values are
/// counted exactly, quantiles, moments and ties are as in a scan, `STRING_AGG(DISTINCT ...)` sorts its strings, and windows are fixed by [`fix_window`].
pub fn operators(plan: LogicalPlan) -> Result<LogicalPlan> {
    let node = |plan: LogicalPlan| {
        if !matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) {
            return Ok(Transformed::no(plan));
        }
        let (input, wanted) = (merge_schema(&plan.inputs()), plan.schema().clone());
        let changed = map_keeping_names(plan, &mut |expr| {
            expr.transform_down(|mut expr| {
                let is_guarded = guards::keep_behind_filter(&mut expr, &input)?;
                let changed = match &mut expr {
                    Expr::AggregateFunction(it) if it.func.name() == quantile::NAME => {
                        it.func = quantile::sketched(&it.params.args, &std::mem::take(&mut it.params.order_by))?;
                        true
                    }
                    Expr::AggregateFunction(it) if ordered_set::NAMES.contains(&it.func.name()) => {
                        it.func = ordered_set::of_counts(it)?.into();
                        (it.params.args, it.params.order_by) = (vec![it.params.args.remove(0), lit(1_i64)], Vec::new());
                        true
                    }
                    Expr::AggregateFunction(it) if it.func.name() == "first_value" => break_ties(&mut it.params),
                    Expr::AggregateFunction(it)
                        if !it.params.distinct
                            && it.params.args.iter().all(|it| is_double(it, &input))
                            && let Some(statistic) = Statistic::named(it.func.name(), it.params.args.len()) =>
                    {
                        it.func = moments::aggregate(statistic, it.params.args.len());
                        keep_longs(&mut it.params.args, &input);
                        true
                    }
                    Expr::AggregateFunction(it) => {
                        widen(&mut it.func, &mut it.params.args, &mut it.params.distinct, &input)
                    }
                    Expr::WindowFunction(it) => fix_window(it, &input)?,
                    _ => false,
                };
                Ok(Transformed::new_transformed(expr, changed || is_guarded))
            })
        })?;
        if !changed.transformed && wanted.fields().iter().all(|field| *field.data_type() != DataType::Float64) {
            return Ok(changed);
        }
        let plan = match changed.data {
            LogicalPlan::Window(window) => frames::one_window_each(window)?,
            other => other.recompute_schema()?,
        };
        let narrow = |(column, field): (_, &FieldRef)| match field.data_type() {
            DataType::Float64 => Ok(canonical::wrap(Expr::Column(column))),
            kind => Expr::Column(column).cast_to(kind, plan.schema()),
        };
        let columns = plan.schema().columns().into_iter().zip(wanted.fields()).map(narrow).collect::<Result<_>>()?;
        project_as(plan, columns, &wanted).map(Transformed::yes)
    };
    plan.transform_up_with_subqueries(|plan| fold_cases(plan)?.transform_data(node)).data()
}

/// Makes `ILIKE` ignore case just as a scan does. Arrow's would take the long s for an `s`.
pub fn fold_cases(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    fold_cases_of(plan, |_| true)
}

/// [`fold_cases`] for the constants alone, which no scan gets to see. It must run before they are simplified.
pub fn fold_cases_of_constants(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    fold_cases_of(plan, comparisons::is_constant)
}

fn fold_cases_of(plan: LogicalPlan, is_chosen: fn(&Expr) -> bool) -> Result<Transformed<LogicalPlan>> {
    let fold = |term| match term {
        Expr::Like(mut like) if like.case_insensitive && is_chosen(&like.expr) => {
            for text in [&mut like.expr, &mut like.pattern] {
                **text = functions::call(FOLD_CASE, None, vec![cast(std::mem::take(text), DataType::Utf8)]);
            }
            like.case_insensitive = false;
            Ok(Transformed::yes(Expr::Like(like)))
        }
        other => Ok(Transformed::no(other)),
    };
    let names = NamePreserver::new(&plan);
    let rewrite = |expr: Expr| {
        if !expr.exists(|term| Ok(matches!(term, Expr::Like(like) if like.case_insensitive)))? {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        Ok(expr.transform_up(fold)?.update_data(|expr| name.restore(expr)))
    };
    plan.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(rewrite),
        _ => rewrite(expr),
    })
}

/// Replaces an aggregate that would overflow, or that cannot run above a scan as it is. Returns whether it changed
/// anything.
fn widen(function: &mut Arc<AggregateUDF>, arguments: &mut [Expr], distinct: &mut bool, input: &DFSchema) -> bool {
    if function.name() == APPROX_DISTINCT {
        (*function, *distinct) = (count_udaf(), true);
    } else if function.name() == "sum" && arguments[0].get_type(input).is_ok_and(|it| it.is_integer()) {
        arguments[0] = cast(arguments[0].clone(), WIDE_INTEGER);
    } else if function.name() == STRING_AGG && *distinct {
        *function = moving::wrap(function);
    } else {
        return false;
    }
    true
}

/// Gives a statistic its longs without their cast to a double, as a scan does.
fn keep_longs(arguments: &mut [Expr], input: &DFSchema) {
    for argument in arguments {
        if let Expr::Cast(Cast { expr: long, .. }) = argument
            && long.get_type(input).is_ok_and(|it| it == DataType::Int64)
        {
            *argument = std::mem::take(long);
        }
    }
}

/// Makes `first_value` pick the same one of rows that tie as a scan does. Returns whether it changed anything.
fn break_ties(call: &mut AggregateFunctionParams) -> bool {
    let ([value], [order]) = (&call.args[..], &call.order_by[..]) else { return false };
    let may_differ = value.any_column_refs() && *value != order.expr;
    if may_differ {
        call.order_by.push(value.clone().sort(order.asc, false));
    }
    may_differ
}

/// Widens the integer bounds of a `RANGE` frame, and replaces an aggregate that would be wrong over a moving frame.
/// Returns whether it changed anything.
fn fix_window(window: &mut WindowFunction, input: &DFSchema) -> Result<bool> {
    pitfalls::refuse_offset(window)?;
    let WindowFunctionParams { args, distinct, order_by, window_frame: frame, .. } = &mut window.params;
    let mut changed = false;
    // A bound that overflowed would take in the rows whose key is null.
    if let (WindowFrameUnits::Range, [order]) = (frame.units, &mut order_by[..]) {
        for bound in [&mut frame.start_bound, &mut frame.end_bound] {
            if let Preceding(offset @ ScalarValue::Int64(Some(_))) | Following(offset @ ScalarValue::Int64(Some(_))) =
                bound
            {
                (*offset, changed) = (offset.cast_to(&WIDE_INTEGER)?, true);
            }
        }
        if changed {
            order.expr = cast(order.expr.clone(), WIDE_INTEGER);
        }
    }
    if let WindowFunctionDefinition::AggregateUDF(function) = &mut window.fun {
        if function.name() == quantile::NAME {
            (*function, changed) = (quantile::sketched(args, &[])?, true);
        }
        changed |= widen(function, args, distinct, input);
        let of_doubles = !*distinct && args.first().is_some_and(|first| is_double(first, input));
        if let Some(ours) = moving::instead_of(function, of_doubles) {
            if Statistic::named(ours.name(), args.len()).is_some() {
                keep_longs(args, input);
            }
            (*function, changed) = (ours, true);
        }
    }
    Ok(changed)
}
