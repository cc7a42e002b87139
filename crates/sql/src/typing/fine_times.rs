//! Makes an `INSERT` fail where it would drop digits below a millisecond, if it fills a timestamp of a key or a version.
//!
//! SQL's timestamps have no such digits, so they are lost where a text or a count of seconds becomes a time. Any such time could
//! become the version or decide which row is stored, so each is checked where it is read. See journal/fine-times.md.

use super::{Type, comparisons::is_constant, intervals, map_keeping_names, spelled, strings::either};
use crate::{
    error::invalid,
    functions::{
        self, TYPED_CASE, canonical,
        time::{
            COMPARED_CLOCK, FINER_THAN_MILLIS, INTERVAL_PART, NANOS_OF_INTERVAL, ROUND_DOWN, WITHOUT_NANOS,
            WRITTEN_CLOCK,
        },
    },
    parse::{grammar, walk},
};
use baton_types::{
    functions::{NANOS_OF_TEXT, TIME_BUCKETS},
    time_text::read_nanos,
};
use datafusion::{
    arrow::datatypes::IntervalMonthDayNano,
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Expr, LogicalPlan, LogicalPlanBuilder, cast, lit,
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawScalarExpr},
    },
    sql::sqlparser::ast::{self, VisitMut},
};
use serde::{Deserialize, Serialize};
use std::{mem, ops::ControlFlow};

/// The places in a result of the times whose finer digits count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FinePlaces {
    version: Option<u16>,
    keys: [Option<u16>; Self::MAX_KEYS],
}

impl FinePlaces {
    pub const NONE: Self = Self { version: None, keys: [None; Self::MAX_KEYS] };
    pub const MAX_KEYS: usize = 8;

    /// `None` if there are more than [`Self::MAX_KEYS`].
    pub fn new(version: Option<u16>, keys: &[u16]) -> Option<Self> {
        (keys.len() <= Self::MAX_KEYS).then(|| Self { version, keys: std::array::from_fn(|at| keys.get(at).copied()) })
    }

    pub(crate) fn version(self) -> Option<usize> {
        self.version.map(usize::from)
    }

    fn has(self, place: usize) -> bool {
        self.keys.into_iter().chain([self.version]).flatten().any(|it| usize::from(it) == place)
    }
}

/// A cast to `TIMESTAMP(3)` is planned as any other to a timestamp, though it asks to drop the finer digits. This writes that out.
pub fn spell_out_cuts(tree: &mut impl VisitMut) {
    let _ = walk::visit_expressions_mut(tree, |term| {
        if let ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) = term
            && matches!(data_type, ast::DataType::Timestamp(Some(3), _))
        {
            let unit = ast::Expr::value(ast::Value::SingleQuotedString("millisecond".into()));
            *term = grammar::call("date_trunc", [unit, mem::replace(term, ast::Expr::value(ast::Value::Null))]);
        }
        ControlFlow::<()>::Continue(())
    });
}

/// Checks each interval as it is planned, since it is rounded to milliseconds at once.
#[derive(Debug)]
pub struct WholeIntervals;

fn require_whole(interval: Option<IntervalMonthDayNano>) -> Result<()> {
    match interval {
        Some(it) if it.nanoseconds % intervals::NANOS_PER_MILLI != 0 => Err(invalid(FINER_THAN_MILLIS)),
        _ => Ok(()),
    }
}

impl ExprPlanner for WholeIntervals {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if Type::of_expr(&raw.left, schema).is_interval() {
            require_whole(spelled(&raw.right).and_then(|it| intervals::in_words(it).ok()))?;
        }
        Ok(PlannerResult::Original(raw))
    }

    fn plan_scalar(&self, mut raw: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        match (raw.func.name(), &mut raw.args[..]) {
            (TYPED_CASE, [value]) => require_whole(intervals::spelled(value))?,
            ("time_shift", [_, period, ..]) => {
                // Only the seconds of a period, which come last, can have a fraction that fine.
                let digits =
                    functions::call("regexp_extract", None, vec![period.clone(), lit(r"\.\d{3}0*([1-9])"), lit(1_i64)]);
                if spelled(period).is_none_or(|it| it.contains('.')) {
                    *period = unless_finer(mem::take(period), cast(digits, Type::Long.arrow()));
                }
            }
            (INTERVAL_PART, [text]) if Type::of_expr(text, schema) == Type::Text => {
                let nanos = functions::call(NANOS_OF_INTERVAL, None, vec![text.clone()]);
                *text = unless_finer(mem::take(text), nanos);
            }
            _ => {}
        }
        Ok(PlannerResult::Original(raw))
    }
}

/// Adds the checks to a plan whose casts have become calls. If the result's own list reads the version, that column becomes a text
/// with all its digits.
pub fn check(plan: LogicalPlan, places: FinePlaces) -> Result<LogicalPlan> {
    if places == FinePlaces::NONE {
        return Ok(plan);
    }
    let check_all = |plan: LogicalPlan| {
        plan.transform_up_with_subqueries(|node| {
            map_keeping_names(node, &mut |value| checked(value).map(Transformed::yes))
        })
    };
    let as_stored = |place: usize, value: Expr, is_text: bool| match places.has(place) {
        true if is_text && places.version() == Some(place) => with_all_digits(value),
        true => checked(value),
        false => Ok(value),
    };
    let reads_version = |row: &Vec<Expr>| places.version().and_then(|it| dropped_nanos(row.get(it)?)).is_some();
    if !matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Values(_)) {
        return check_all(plan).data();
    }
    match plan.map_subqueries(check_all)?.data.map_children(check_all)?.data {
        LogicalPlan::Projection(mut top) => {
            let is_text = reads_version(&top.expr);
            for (place, value) in top.expr.iter_mut().enumerate() {
                let (table, column) = top.schema.qualified_field(place);
                *value = as_stored(place, mem::take(value).unalias(), is_text)?
                    .alias_qualified(table.cloned(), column.name());
            }
            LogicalPlan::Projection(top).recompute_schema()
        }
        LogicalPlan::Values(mut rows) => {
            let is_text = rows.values.iter().any(reads_version);
            for (place, value) in rows.values.iter_mut().flat_map(|row| row.iter_mut().enumerate()) {
                *value = as_stored(place, mem::take(value).unalias(), is_text)?;
            }
            if is_text { LogicalPlanBuilder::values(rows.values)?.build() } else { Ok(LogicalPlan::Values(rows)) }
        }
        other => Ok(other),
    }
}

/// Makes `value` fail on each time that it reads with finer digits, unless it cuts that time or compares it with a constant.
fn checked(value: Expr) -> Result<Expr> {
    let compared = match &value {
        Expr::ScalarFunction(call) if TIME_BUCKETS.contains(&call.name()) => return Ok(value),
        Expr::BinaryExpr(it) if it.op.supports_propagation() => vec![&*it.left, &it.right],
        Expr::Between(it) => vec![&*it.expr, &it.low, &it.high],
        Expr::InList(it) => it.list.iter().collect(),
        _ => Vec::new(),
    };
    let has_constant = compared.into_iter().any(is_constant);
    let nanos = dropped_nanos(&value).filter(|_| !matches!(value, Expr::Alias(_)));
    let operand = |it: Expr| if has_constant && dropped_nanos(&it).is_some() { Ok(it) } else { checked(it) };
    let value = value.map_children(|it| operand(it).map(Transformed::yes))?.data;
    Ok(match nanos {
        Some(nanos) => unless_finer(value, nanos),
        None => value,
    })
}

/// The nanoseconds that `time` drops, if it reads a text or a number that may have any.
fn dropped_nanos(time: &Expr) -> Option<Expr> {
    let of_text = |arguments: &[Expr]| match arguments {
        [text] if let Some(text) = spelled(text) => read_nanos(text).filter(|it| *it > 0).map(lit),
        _ => Some(functions::call(NANOS_OF_TEXT, None, arguments.to_vec())),
    };
    let call = match time {
        Expr::Alias(it) => return dropped_nanos(&it.expr),
        Expr::ScalarFunction(call) => call,
        _ => return None,
    };
    match (call.name(), &call.args[..]) {
        (ROUND_DOWN | COMPARED_CLOCK | WRITTEN_CLOCK, [text, ..]) => of_text(std::slice::from_ref(text)),
        ("time_parse", arguments) => of_text(&arguments[..arguments.len().min(2)]),
        // This is what `TO_TIMESTAMP(seconds)` has become.
        ("millis_to_timestamp", [Expr::Cast(whole)]) => {
            let [millis] = arguments_of(&whole.expr, "floor")? else { return None };
            arguments_of(millis, "round").filter(|it| it.len() == 2)?;
            let micros = (millis.clone() - (*whole.expr).clone()) * lit(1e3);
            Some(cast(functions::library_call("round", vec![micros]), Type::Long.arrow()) * lit(1_000_i64))
        }
        _ => None,
    }
}

fn arguments_of<'a>(double: &'a Expr, function: &str) -> Option<&'a [Expr]> {
    match double {
        Expr::ScalarFunction(call) if call.name() == canonical::NAME => arguments_of(&call.args[0], function),
        Expr::ScalarFunction(call) if call.name() == function => Some(&call.args),
        _ => None,
    }
}

fn unless_finer(value: Expr, nanos: Expr) -> Expr {
    // A text that is no time may have such digits too.
    let nanos = either(value.clone().is_not_null(), nanos, None);
    either(functions::call(WITHOUT_NANOS, None, vec![nanos]), value, None)
}

/// A time as its text in UTC, with the digits that it drops.
fn with_all_digits(time: Expr) -> Result<Expr> {
    let (nanos, time) = match dropped_nanos(&time) {
        Some(nanos) => (nanos, time.map_children(|it| checked(it).map(Transformed::yes))?.data),
        None => (lit(0_i64), checked(time)?),
    };
    let millis = functions::call("time_format", None, vec![time, lit("yyyy-MM-dd HH:mm:ss.SSS")]);
    let million_more = cast(nanos + lit(intervals::NANOS_PER_MILLI), Type::Text.arrow());
    let finer = functions::library_call("right", vec![million_more, lit(6_i64)]);
    Ok(functions::call("concat", None, vec![millis, cast(finer, Type::Text.arrow()), lit("Z")]))
}
