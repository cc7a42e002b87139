//! Intervals: how they are added to times, and how they are kept.
//!
//! A value of any type of interval is kept as milliseconds, in which a day has 24 hours. That is how intervals compare, and the type
//! says whether it is added by the calendar. Months have no such length, so an interval with months can only be added to a time where
//! it is written out. So it is with one that has both days and hours, in a zone.

use super::{
    Calendar, Operand,
    Type::{self, Boolean, DayCount, Days, Duration, Interval, Long, Null, Time},
    marker, retyped,
};
use crate::{
    error::{invalid, unsupported},
    functions::{
        CHECKED, NAMED,
        calendar::Length,
        time::{INTERVAL_PART, POSTGRES_INTERVAL_PART},
    },
    pushdown::corrects_unusual_values,
};
use baton_types::time::{DAY, HOUR, MINUTE, SECOND};
use datafusion::{
    arrow::{
        compute::kernels::cast_utils::{IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config},
        datatypes::IntervalMonthDayNano,
    },
    common::{DFSchema, ScalarValue},
    error::{DataFusionError, Result},
    logical_expr::{
        BinaryExpr, Cast, Expr,
        Operator::{self, *},
        binary_expr, cast, lit,
    },
};
use regex::{Captures, Regex};
use std::sync::LazyLock;

const NANOS_PER_MICRO: i64 = 1_000;
pub const NANOS_PER_MILLI: i64 = 1_000_000;
const SHORTEST_MONTH: i64 = 28 * DAY;
const NO_FIXED_LENGTH: &str =
    "months and years have no fixed length, so they can only be added to a time; or use TIMESTAMPDIFF";

/// The [`marker`] of a literal interval times a long.
const MULTIPLE: &str = "multiple of";
/// The [`marker`] of a computed string that is cast to an interval.
const OF_TEXT: &str = "interval of";

/// Reads the text of an interval, such as `1 day 2 hours` or `1 day 02:00:00`. As in PostgreSQL, a number without a unit is seconds.
pub fn in_words(text: &str) -> Result<IntervalMonthDayNano> {
    static FRACTION: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?i)([-+]?\d*\.\d+)\s*(?:(w|weeks?)|(y|yrs?|years?)|(decs?|decades?)|c|cent|century|centuries)\b")
            .expect("it is valid")
    });
    // Arrow makes hours of a week's fraction, and cuts off a year's. PostgreSQL makes days, and rounds to months.
    let spelled_out = |found: Captures| {
        let (number, is) = (found[1].parse::<f64>().unwrap_or(f64::NAN), |unit| found.get(unit).is_some());
        if is(2) {
            return format!("{:.12} days", 7.0 * number);
        }
        let years = if is(3) {
            1.0
        } else if is(4) {
            10.0
        } else {
            100.0
        };
        format!("{} months", (12.0 * years * number).round_ties_even())
    };
    let mut interval = by_arrow(text)?;
    for found in FRACTION.captures_iter(text) {
        let (misread, meant) = (by_arrow(&found[0])?, by_arrow(&spelled_out(found))?);
        let mended = interval.checked_sub(misread).and_then(|it| it.checked_add(meant));
        interval = mended.ok_or_else(|| invalid("the interval is too long"))?;
    }
    Ok(interval)
}

/// Reads a text as [`INTERVAL_PART`] does. Stored expressions call that, so the results must not change.
pub fn by_arrow(text: &str) -> Result<IntervalMonthDayNano> {
    let text = &clock_in_words(text).unwrap_or_else(|| text.into());
    let mut interval = parse_interval_month_day_nano_config(text, IntervalParseConfig::new(IntervalUnit::Second))?;
    if text.contains('.') {
        interval.nanoseconds = round_to_micros(interval.nanoseconds);
    }
    Ok(interval)
}

/// Spells out a last part such as `-02:30` or `02:30:15.5`, if the text has one.
fn clock_in_words(text: &str) -> Option<String> {
    let (before, clock) = text.trim().rsplit_once(' ').unwrap_or(("", text.trim()));
    let (sign, clock) = clock.strip_prefix('-').map_or(("", clock), |clock| ("-", clock));
    let (hours, rest) = clock.split_once(':')?;
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let (hours, minutes) = (hours.parse::<u32>().ok()?, minutes.parse::<u8>().ok().filter(|it| *it < 60)?);
    // A number without a unit before it is days.
    let unit = if before.trim_end().ends_with(|it: char| it.is_ascii_digit()) { " days" } else { "" };
    (0.0..60.0).contains(&seconds.parse::<f64>().ok()?).then(|| {
        format!("{before}{unit} {sign}{hours} hours {sign}{minutes} minutes {sign}{seconds} seconds").trim().into()
    })
}

/// The interval that a string spells in each row.
pub(super) fn of_text(text: Expr) -> Expr {
    marker(OF_TEXT.into(), Interval, vec![text])
}

fn part_of_text(text: &Expr, part: &str) -> Expr {
    let function = if corrects_unusual_values() { POSTGRES_INTERVAL_PART } else { INTERVAL_PART };
    Calendar::UTC.call(function, vec![text.clone(), lit(part)])
}

/// The part of an interval that has this [name](Part::name).
pub fn named_part(interval: IntervalMonthDayNano, part: &str) -> Result<i64> {
    match Part::ALL.into_iter().find(|it| it.name() == part) {
        Some(part) => Ok(part.of(interval, 1)),
        None if interval.months == 0 => Ok(Part::Fixed.of(interval, 1)),
        None => Err(invalid(NO_FIXED_LENGTH)),
    }
}

/// `EXTRACT(field FROM t2 - t1)`, for a field from `DAY` to `SECOND`. `None` for any other field, and for any other interval, since
/// PostgreSQL makes days of 24 hours only in a difference.
pub(super) fn field_of_difference(interval: &Expr, field: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Minus, .. }) = interval else { return None };
    let millis = (Type::of_expr(left, schema) == Time).then(|| cast(interval.clone(), Long.arrow()))?;
    Some(match super::spelled(field)?.to_ascii_lowercase().trim_end_matches('s') {
        "day" => millis / lit(DAY),
        "hour" => millis % lit(DAY) / lit(HOUR),
        "minute" => millis % lit(HOUR) / lit(MINUTE),
        "second" => millis % lit(MINUTE) / lit(SECOND),
        _ => return None,
    })
}

/// As in PostgreSQL, a decimal fraction of a unit is rounded to microseconds, so that 0.333333333333 days are 8 hours.
pub fn round_to_micros(nanos: i64) -> i64 {
    nanos.saturating_add(nanos.signum() * NANOS_PER_MICRO / 2) / NANOS_PER_MICRO * NANOS_PER_MICRO
}

/// Whether adding the interval can make a time earlier.
pub fn may_go_back(interval: IntervalMonthDayNano) -> bool {
    interval.months < 0 || i64::from(interval.months) * SHORTEST_MONTH + Part::Fixed.of(interval, 1) < 0
}

/// A literal of the type that its fields give it.
pub(super) fn literal(interval: IntervalMonthDayNano) -> Expr {
    let kind = match interval {
        IntervalMonthDayNano { months: 0, days: 0, .. } => Duration,
        IntervalMonthDayNano { nanoseconds: 0, .. } => Days,
        _ => Interval,
    };
    cast(lit(ScalarValue::IntervalMonthDayNano(Some(interval))), kind.arrow())
}

/// The value of a [`literal`].
pub(super) fn spelled(expr: &Expr) -> Option<IntervalMonthDayNano> {
    match expr {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(interval), _) => *interval,
        Expr::Cast(it) if Type::of(it.field.data_type()).is_interval() => spelled(&it.expr),
        _ => None,
    }
}

/// The length of a [`literal`]. A fraction of a millisecond is refused.
pub(super) fn length(literal: &Expr) -> Result<Length> {
    let not_spelled = || unsupported("only an interval that is written out can be multiplied");
    let IntervalMonthDayNano { months, days, nanoseconds } = spelled(literal).ok_or_else(not_spelled)?;
    if nanoseconds % NANOS_PER_MILLI != 0 {
        return Err(unsupported("an interval that is compared or computed with must be whole milliseconds"));
    }
    Ok(Length { months: months.into(), days: days.into(), millis: nanoseconds / NANOS_PER_MILLI, weeks: 0 })
}

pub(super) fn multiple(interval: Operand, count: Operand) -> Result<Expr> {
    length(&interval.expr)?;
    if !matches!(count.kind, Long | DayCount | Boolean | Null) {
        return Err(unsupported("an interval can only be multiplied by a BIGINT; add a CAST"));
    }
    Ok(marker(MULTIPLE.into(), interval.kind, vec![interval.expr, count.assumed(Long).expr]))
}

/// The length and the count of a [`multiple`].
fn as_multiple(expr: &Expr) -> Option<(Length, &Expr)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    match call.name() {
        NAMED => as_multiple(&call.args[0]),
        MULTIPLE => Some((length(&call.args[0]).ok()?, &call.args[1])),
        _ => None,
    }
}

/// A part of an interval, as a long.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Months,
    Days,
    /// The milliseconds beyond the days.
    Exact,
    /// The days and the exact part together in milliseconds, where every day has 24 hours.
    Fixed,
}

impl Part {
    const ALL: [Self; 4] = [Self::Months, Self::Days, Self::Exact, Self::Fixed];

    /// Stored expressions have these names. Any other stands for the whole of an interval that has no months.
    fn name(self) -> &'static str {
        match self {
            Self::Months => "months",
            Self::Days => "days",
            Self::Exact => "exact",
            Self::Fixed => "fixed",
        }
    }

    /// This part of `sign` times a literal. A fraction of a millisecond is rounded down, as in a time.
    fn of(self, interval: IntervalMonthDayNano, sign: i64) -> i64 {
        match self {
            Self::Months => sign * i64::from(interval.months),
            Self::Days => sign * i64::from(interval.days),
            Self::Exact => interval.nanoseconds.saturating_mul(sign).div_euclid(NANOS_PER_MILLI),
            Self::Fixed => Self::Days.of(interval, sign) * DAY + Self::Exact.of(interval, sign),
        }
    }

    /// The same, for an interval that is made of literals alone.
    fn of_constant(self, interval: &Expr, sign: i64) -> Option<i64> {
        match interval {
            Expr::ScalarFunction(call) if call.name() == NAMED => self.of_constant(&call.args[0], sign),
            Expr::Negative(inner) => self.of_constant(inner, -sign),
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Plus | Minus), right }) => {
                let right = self.of_constant(right, if *op == Minus { -sign } else { sign })?;
                self.of_constant(left, sign)?.checked_add(right)
            }
            _ => spelled(interval).map(|it| self.of(it, sign)),
        }
    }

    /// The same, for any interval.
    fn of_expr(self, interval: &Expr, sign: i64, schema: &DFSchema) -> Result<Expr> {
        if let Some(constant) = self.of_constant(interval, sign) {
            return Ok(lit(constant));
        }
        let of = |inner: &Expr| self.of_expr(inner, sign, schema);
        let fixed = || cast(interval.clone(), Long.arrow()) * lit(sign);
        Ok(match (self, Type::of_expr(interval, schema), interval) {
            (.., Expr::Case(_)) => {
                let mut case = interval.clone();
                for result in super::subtypes::choices_mut(&mut case) {
                    *result = of(result)?;
                }
                case
            }
            (.., Expr::ScalarFunction(call)) if call.name() == OF_TEXT => {
                part_of_text(&call.args[0], self.name()) * lit(sign)
            }
            (Self::Months, Days | Duration | Null, _) | (Self::Days, Duration | Null, _) => lit(0_i64),
            (Self::Fixed, ..) | (Self::Exact, Duration | Null, _) => fixed(),
            (Self::Days, Days, _) => fixed() / lit(DAY),
            // An average of days need not be whole.
            (Self::Exact, Days, _) => fixed() % lit(DAY),
            (.., Expr::ScalarFunction(call)) if call.name() == NAMED => of(&call.args[0])?,
            (.., Expr::ScalarFunction(call)) if call.name() == MULTIPLE => of(&call.args[0])? * call.args[1].clone(),
            (.., Expr::Negative(inner)) => self.of_expr(inner, -sign, schema)?,
            (.., Expr::BinaryExpr(BinaryExpr { left, op: op @ (Plus | Minus), right })) => {
                binary_expr(of(left)?, *op, of(right)?)
            }
            (Self::Months, ..) => lit(0_i64),
            _ => {
                return Err(unsupported(
                    "in a time zone, an interval of both days and hours can only be added where it is written out; \
                    write all of it in hours, or add the two apart",
                ));
            }
        })
    }
}

impl Calendar {
    /// A time plus `sign` times an interval. The months are added first, then the days, and then the rest.
    pub(super) fn shift(self, time: Expr, sign: i64, interval: &Expr, schema: &DFSchema) -> Result<Expr> {
        if let Some((length, count)) = as_multiple(interval) {
            return Ok(self.call("time_shift", vec![time, self.period(length, sign), count.clone()]));
        }
        let (part, zero) = (|part: Part| part.of_expr(interval, sign, schema), || lit(0_i64));
        let (months, days) = (part(Part::Months)?, if self.has_uneven_days() { part(Part::Days)? } else { zero() });
        if days == zero() {
            return Ok(self.call("add_interval", vec![time, months, part(Part::Fixed)?]));
        }
        Ok(match part(Part::Exact)? {
            millis if months == zero() && millis == zero() => self.call("time_shift", vec![time, lit("P1D"), days]),
            millis => self.call("calendar_shift", vec![time, months, days, millis]),
        })
    }

    /// An interval's months, its days that go by the calendar, and its other milliseconds.
    pub(super) fn parts_of(self, interval: &Expr, schema: &DFSchema) -> Result<[Expr; 3]> {
        let part = |part: Part| part.of_expr(interval, 1, schema);
        Ok(match self.is_druids {
            true => [part(Part::Months)?, lit(0_i64), part(Part::Fixed)?],
            false => [part(Part::Months)?, part(Part::Days)?, part(Part::Exact)?],
        })
    }

    /// A midnight in UTC plus `sign` times an interval that has both kinds of parts. The exact part counts from the start of the day
    /// that the others lead to.
    pub(super) fn shift_day(self, day: Expr, sign: i64, interval: &Expr, schema: &DFSchema) -> Result<Expr> {
        let part = |part: Part| part.of_expr(interval, sign, schema);
        let day = Self::UTC.call("add_interval", vec![day, part(Part::Months)?, part(Part::Days)? * lit(DAY)]);
        let start = cast(retyped(day, Type::Midnight), Time.arrow());
        Ok(self.call("add_interval", vec![start, lit(0_i64), part(Part::Exact)?]))
    }

    /// Writes `sign` times a length as an ISO 8601 period, whose days are the calendar's.
    fn period(self, Length { months, days, millis, .. }: Length, sign: i64) -> Expr {
        let seconds = |millis: i64| (sign * millis) as f64 / 1e3;
        lit(match self.has_uneven_days() && days != 0 {
            true => format!("P{}M{}DT{}S", sign * months, sign * days, seconds(millis)),
            false => format!("P{}MT{}S", sign * months, seconds(days * DAY + millis)),
        })
    }
}

/// Gives a term of any type of interval the one type in which intervals are kept. It must run before the operands are rewritten.
pub fn lower(expr: Expr) -> Result<Expr> {
    let fixed = |length: Length| length.fixed().ok_or_else(|| unsupported(NO_FIXED_LENGTH));
    Ok(match &expr {
        Expr::ScalarFunction(call) if call.name() == OF_TEXT => {
            let time = |millis| Calendar::UTC.call("millis_to_timestamp", vec![millis]);
            time(part_of_text(&call.args[0], "whole")) - time(lit(0_i64))
        }
        _ if spelled(&expr).is_some() => lit(ScalarValue::DurationMillisecond(Some(fixed(length(&expr)?)?))),
        _ if let Some((length, count)) = as_multiple(&expr) => {
            fixed(length)?;
            let (utc, count) = (Calendar::UTC, count.clone());
            let epoch = utc.call("millis_to_timestamp", vec![lit(0_i64)]);
            utc.call("time_shift", vec![epoch.clone(), utc.period(length, 1), count]) - epoch
        }
        Expr::Cast(it)
            if Type::of(it.field.data_type()).is_interval()
                && let Some(words) = super::spelled(&it.expr) =>
        {
            lower(literal(in_words(words)?))?
        }
        // `DATE_BIN` reads the text of its interval.
        Expr::Cast(Cast { expr: value, field }) if field.data_type().is_string() && spelled(value).is_some() => {
            lit(ScalarValue::IntervalMonthDayNano(spelled(value)).cast_to(field.data_type())?)
        }
        Expr::Literal(null, _) if null.is_null() && Type::of(&null.data_type()).is_interval() => {
            lit(ScalarValue::DurationMillisecond(None))
        }
        Expr::OuterReferenceColumn(field, column) if Type::of(field.data_type()).is_interval() => {
            Expr::OuterReferenceColumn(field.as_ref().clone().with_data_type(Duration.arrow()).into(), column.clone())
        }
        _ => expr,
    })
}

/// The days of an interval that has whole days.
pub(super) fn day_count(interval: Expr) -> Expr {
    cast(interval, Long.arrow()) / lit(DAY)
}

/// The reverse of [`day_count`]. No other count of days is a quotient, since arithmetic makes a long of one.
pub(super) fn of_day_count(days: Expr) -> Expr {
    match &days {
        Expr::ScalarFunction(call) if call.name() == NAMED => of_day_count(call.args[0].clone()),
        Expr::BinaryExpr(BinaryExpr { left, op: Divide, .. }) if let Expr::Cast(it) = &**left => (*it.expr).clone(),
        _ => marker(MULTIPLE.into(), Days, vec![literal(IntervalMonthDayNano::new(0, 1, 0)), days]),
    }
}

/// A lowered interval's milliseconds, in a form that a scan can compute if it can compute the times.
pub fn millis(duration: Expr) -> Expr {
    match duration {
        Expr::Literal(ScalarValue::DurationMillisecond(millis), _) => lit(ScalarValue::Int64(millis)),
        // Only `binary` leaves a cast to a duration.
        Expr::Cast(Cast { expr: millis, .. }) => *millis,
        other => cast(other, Long.arrow()),
    }
}

pub(super) fn only_sums() -> DataFusionError {
    unsupported("an interval can only be compared with an interval, or added to one or to a time; use TIMESTAMPDIFF")
}

/// An operator on lowered intervals, or the difference of two times, as the same on longs. `None` for any other.
pub fn binary(left: &Expr, op: Operator, right: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let long: fn(Expr) -> Expr = match (Type::of_expr(left, schema), op, Type::of_expr(right, schema)) {
        (Time, Minus, Time) => |time| Calendar::UTC.call("timestamp_to_millis", vec![time]),
        (
            Duration,
            Plus | Minus | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            Duration,
        ) => millis,
        (left, _, right) if left.is_interval() || right.is_interval() => return Err(only_sums()),
        _ => return Ok(None),
    };
    let (left, right) = (long(left.clone()), long(right.clone()));
    Ok(Some(match CHECKED.iter().find(|(it, ..)| *it == op) {
        Some((_, name, _)) => cast(Calendar::UTC.call(name, vec![left, right]), Duration.arrow()),
        None => binary_expr(left, op, right),
    }))
}
