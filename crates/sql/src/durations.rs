//! Intervals and differences of times, as one type: a duration in milliseconds.
//!
//! DataFusion's intervals have months, days and nanoseconds, which it compares field by field and adds in UTC. None is
//! left in a plan. A time plus an interval becomes a call of `add_interval`, which counts months in the query's zone.
//! Every other interval becomes a duration, in which a day has 24 hours, and is refused if it has months.

use crate::{
    error::unsupported,
    functions::{self, CHECKED, NAMED, calendar::Length, time::CALENDAR_DAY},
};
use baton_types::{ColumnType, Zone, time::DAY};
use datafusion::{
    arrow::{
        compute::kernels::cast_utils::{IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config},
        datatypes::{DataType, IntervalMonthDayNano, TimeUnit},
    },
    common::{DFSchema, ScalarValue},
    error::{DataFusionError, Result},
    logical_expr::{
        BinaryExpr, Case, Cast, Expr, ExprSchemable, Operator, WindowFrame,
        WindowFrameBound::{self, Following, Preceding},
        binary_expr, cast,
        expr::WindowFunctionParams,
        lit,
    },
};

pub const DURATION: DataType = DataType::Duration(TimeUnit::Millisecond);
const NANOS_PER_MICRO: i64 = 1_000;
pub const NANOS_PER_MILLI: i64 = 1_000_000;
const SHORTEST_MONTH: i64 = 28 * DAY;

pub fn is_duration(kind: &DataType) -> bool {
    matches!(kind, DataType::Duration(_) | DataType::Interval(_))
}

fn has_type(expr: &Expr, schema: &DFSchema, test: fn(&DataType) -> bool) -> bool {
    expr.get_type(schema).is_ok_and(|kind| test(&kind))
}

fn is_time(kind: &DataType) -> bool {
    matches!(kind, DataType::Timestamp(..))
}

/// Reads the text of an interval, such as `1 day 2 hours`. As in PostgreSQL, a number without a unit is seconds.
pub fn in_words(text: &str) -> Result<IntervalMonthDayNano> {
    let mut interval = parse_interval_month_day_nano_config(text, IntervalParseConfig::new(IntervalUnit::Second))?;
    if text.contains('.') {
        interval.nanoseconds = round_to_micros(interval.nanoseconds);
    }
    Ok(interval)
}

/// As in PostgreSQL, a decimal fraction of a unit is rounded to microseconds, so that 0.333333333333 days are 8 hours.
pub fn round_to_micros(nanos: i64) -> i64 {
    nanos.saturating_add(nanos.signum() * NANOS_PER_MICRO / 2) / NANOS_PER_MICRO * NANOS_PER_MICRO
}

/// Writes a length as an ISO 8601 period. The period has no days, because an interval's days last 24 hours in any zone.
pub fn period(Length { months, days, millis, .. }: Length, sign: i64) -> String {
    format!("P{}MT{}S", sign * months, (sign * (days * DAY + millis)) as f64 / 1e3)
}

/// Reads a period. One that [`period`] wrote gets its days back.
pub fn of_period(text: &str) -> Option<Length> {
    let length = Length::parse(text).ok()?;
    let is_interval = length.days == 0 && period(length, 1) == text;
    Some(if is_interval { Length { days: length.millis / DAY, millis: length.millis % DAY, ..length } } else { length })
}

/// Whether adding the interval can make a time earlier.
pub fn may_go_back(interval: IntervalMonthDayNano) -> bool {
    interval.months < 0 || i64::from(interval.months) * SHORTEST_MONTH + fixed_millis(interval, 1) < 0
}

/// The interval that `expr` spells out, as a literal or as a string that is cast to one.
pub fn spelled(expr: &Expr) -> Result<Option<IntervalMonthDayNano>> {
    let value = match expr {
        Expr::Literal(value @ ScalarValue::IntervalMonthDayNano(_), _) => value.clone(),
        Expr::Cast(Cast { expr, field }) if matches!(field.data_type(), DataType::Interval(_)) => match &**expr {
            Expr::Literal(ScalarValue::Utf8(Some(text)), _) => return in_words(text).map(Some),
            _ => return Ok(None),
        },
        _ => return Ok(None),
    };
    Ok(if let ScalarValue::IntervalMonthDayNano(interval) = value { interval } else { None })
}

/// The interval without its months, times `sign`. A fraction of a millisecond is rounded down, as in a time.
fn fixed_millis(interval: IntervalMonthDayNano, sign: i64) -> i64 {
    sign * i64::from(interval.days) * DAY + interval.nanoseconds.saturating_mul(sign).div_euclid(NANOS_PER_MILLI)
}

/// The interval without its months. A fraction of a millisecond is refused.
pub fn whole_millis(interval: IntervalMonthDayNano) -> Result<i64> {
    if interval.nanoseconds % NANOS_PER_MILLI != 0 {
        return Err(unsupported("an interval that is compared or computed with must be whole milliseconds"));
    }
    Ok(fixed_millis(interval, 1))
}

/// Replaces `expr` if it is an interval that is spelled out, or adds an interval to a time. It must run before the
/// operands of `expr` are rewritten.
pub fn lower(expr: Expr, schema: &DFSchema, zone: Option<Zone>) -> Result<Expr> {
    if let Some(interval) = spelled(&expr)? {
        return match interval.months {
            0 => Ok(lit(ScalarValue::DurationMillisecond(Some(whole_millis(interval)?)))),
            _ => Err(no_fixed_length()),
        };
    }
    let shifts = |time, interval| has_type(time, schema, is_time) && has_type(interval, schema, is_duration);
    Ok(match &expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) => match op {
            Operator::Minus if shifts(left, right) => shift(left, -1, right, zone)?,
            Operator::Plus if shifts(left, right) => shift(left, 1, right, zone)?,
            Operator::Plus if shifts(right, left) => shift(right, 1, left, zone)?,
            _ => expr,
        },
        // `DATE_BIN` reads the text of its interval.
        Expr::Cast(Cast { expr: value, field }) if field.data_type().is_string() => match &**value {
            Expr::Literal(interval @ ScalarValue::IntervalMonthDayNano(_), _) => {
                lit(interval.cast_to(field.data_type())?)
            }
            _ => expr,
        },
        Expr::Literal(null @ ScalarValue::IntervalMonthDayNano(_), _) if null.is_null() => {
            lit(ScalarValue::DurationMillisecond(None))
        }
        Expr::OuterReferenceColumn(field, column) if is_duration(field.data_type()) => {
            Expr::OuterReferenceColumn(field.as_ref().clone().with_data_type(DURATION).into(), column.clone())
        }
        _ => expr,
    })
}

/// The months and milliseconds of an interval that is made of literals alone.
fn constant(interval: &Expr, sign: i64) -> Result<Option<(i64, i64)>> {
    Ok(match interval {
        _ if let Some(it) = spelled(interval)? => Some((sign * i64::from(it.months), fixed_millis(it, sign))),
        Expr::ScalarFunction(call) if call.name() == NAMED => constant(&call.args[0], sign)?,
        Expr::Negative(inner) => constant(inner, -sign)?,
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) => {
            let both = constant(left, sign)?.zip(constant(right, if *op == Operator::Minus { -sign } else { sign })?);
            both.and_then(|(left, right)| left.0.checked_add(right.0).zip(left.1.checked_add(right.1)))
        }
        _ => None,
    })
}

/// A time plus `sign` times an interval.
fn shift(time: &Expr, sign: i64, interval: &Expr, zone: Option<Zone>) -> Result<Expr> {
    let (months, millis) = parts(interval, sign)?;
    Ok(functions::call("add_interval", zone, vec![cast(time.clone(), ColumnType::Timestamp.arrow()), months, millis]))
}

/// The months and the milliseconds of `sign` times an interval, as longs.
pub fn parts(interval: &Expr, sign: i64) -> Result<(Expr, Expr)> {
    if let Some((months, millis)) = constant(interval, sign)? {
        return Ok((lit(months), lit(millis)));
    }
    let Expr::Case(case) = interval else {
        return Ok((lit(0_i64), cast(interval.clone(), DataType::Int64) * lit(sign)));
    };
    let (mut months, mut millis) = (case.clone(), case.clone());
    fn results(case: &mut Case) -> impl Iterator<Item = &mut Box<Expr>> {
        case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr)
    }
    for (months, millis) in results(&mut months).zip(results(&mut millis)) {
        (**months, **millis) = parts(months, sign)?;
    }
    Ok((Expr::Case(months), Expr::Case(millis)))
}

/// A duration's milliseconds, in a form that a scan can compute if it can compute the times.
pub fn millis(duration: Expr) -> Expr {
    match duration {
        Expr::Literal(ScalarValue::DurationMillisecond(millis), _) => lit(ScalarValue::Int64(millis)),
        // Only `of_millis` casts to a duration.
        Expr::Cast(Cast { expr: millis, .. }) => *millis,
        other => cast(other, DataType::Int64),
    }
}

fn of_millis(millis: Expr) -> Expr {
    cast(millis, DURATION)
}

pub fn no_fixed_length() -> DataFusionError {
    unsupported("months and years have no fixed length, so they can only be added to a time; or use TIMESTAMPDIFF")
}

fn only_sums() -> DataFusionError {
    unsupported("an interval can only be compared with an interval, or added to one or to a time; use TIMESTAMPDIFF")
}

/// A cast to or from a duration. The value must have been rewritten.
pub fn convert(value: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
    match (from, to) {
        (DataType::Null, _) => Ok(lit(ScalarValue::DurationMillisecond(None))),
        (&DURATION, to) if is_duration(to) => Ok(value),
        (&DURATION, DataType::Int64) => Ok(millis(value)),
        (&DURATION, to) if to.is_string() => Ok(cast(value, to.clone())),
        _ => Err(only_sums()),
    }
}

/// An operator whose operands are durations, or the difference of two times, as the same on longs. `None` for any other.
/// The operands must have been rewritten.
pub fn binary(left: &Expr, op: Operator, right: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    use Operator::*;
    let (left_type, right_type) = (left.get_type(schema)?, right.get_type(schema)?);
    let long = |operand: &Expr, kind: &DataType| match kind {
        DataType::Timestamp(..) => functions::call("timestamp_to_millis", None, vec![operand.clone()]),
        _ => millis(operand.clone()),
    };
    match (&left_type, op, &right_type) {
        (DataType::Timestamp(..), Minus, DataType::Timestamp(..))
        | (
            &DURATION,
            Plus | Minus | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            &DURATION,
        ) => {}
        (left, _, right) if is_duration(left) || is_duration(right) => return Err(only_sums()),
        _ => return Ok(None),
    }
    let (left, right) = (long(left, &left_type), long(right, &right_type));
    Ok(Some(match CHECKED.iter().find(|(it, ..)| *it == op) {
        Some((_, name, _)) => of_millis(functions::call(name, None, vec![left, right])),
        None => binary_expr(left, op, right),
    }))
}

fn offsets(frame: &WindowFrame) -> [Option<IntervalMonthDayNano>; 2] {
    [&frame.start_bound, &frame.end_bound].map(|bound: &WindowFrameBound| match bound {
        Preceding(ScalarValue::IntervalMonthDayNano(offset)) | Following(ScalarValue::IntervalMonthDayNano(offset)) => {
            *offset
        }
        _ => None,
    })
}

/// Whether the frame is a `RANGE` of intervals without months.
pub fn has_fixed_range(frame: &WindowFrame) -> bool {
    let offsets = offsets(frame);
    offsets.iter().any(Option::is_some) && offsets.iter().flatten().all(|it| it.months == 0)
}

/// Makes a `RANGE` of months follow the calendar of `zone`, by ordering the rows by their dates. DataFusion counts
/// months in UTC, where midnight on 1 March in Tokyo is still February. Returns whether the rows are then ordered by
/// their dates, as [`crate::day_counts`] may have done already.
pub fn count_months_in(zone: Option<Zone>, window: &mut WindowFunctionParams) -> Result<bool> {
    let offsets = offsets(&window.window_frame);
    if zone.is_none() || offsets.iter().flatten().all(|it| it.months == 0) {
        let is_date = |it: &Expr| matches!(it, Expr::ScalarFunction(call) if call.name() == CALENDAR_DAY);
        return Ok(window.order_by.iter().any(|it| is_date(&it.expr)));
    }
    match &mut window.order_by[..] {
        [order] if offsets.iter().flatten().all(|it| it.days == 0 && it.nanoseconds == 0) => {
            order.expr = functions::call(CALENDAR_DAY, zone, vec![order.expr.clone()]);
            Ok(true)
        }
        _ => Err(unsupported("in a time zone, a RANGE cannot have both months and shorter units")),
    }
}
