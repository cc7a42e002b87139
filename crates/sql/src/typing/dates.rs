//! What operators and functions do with dates and times.
//!
//! Whole days of a date are counted in UTC, where it is kept, and so alike in every zone. For anything else it becomes the time
//! at which it starts in the query's zone. Days are calendar days for times too, so both ways agree.

use super::{
    Calendar, Operand,
    Type::{self, *},
    intervals, is_spelled_out, retyped, spelled,
};
use crate::{
    error::invalid,
    functions::{
        Scalar,
        calendar::{Length, parse_time, wall_time},
        time::BY_CALENDAR_DAYS,
    },
};
use baton_types::{time::DAY, time_text::day_with_foreign_offset};
use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{
        Expr,
        Operator::{self, Minus, Multiply, Plus},
        ScalarUDFImpl, binary_expr, cast, lit,
    },
};
use std::mem;

/// A date or a midnight as it is kept: the time of its midnight in UTC.
pub(super) fn in_utc(day: Expr) -> Expr {
    retyped(cast(day, Midnight.arrow()), Time)
}

/// The length by which a call counts or cuts time in the query's zone, if it is written out.
pub(super) fn length_in(function: &str, arguments: &[Expr]) -> Option<Length> {
    match (function, arguments) {
        ("date_trunc" | "date_ceil", [unit, _]) | ("timestampadd" | "timestampdiff", [unit, _, _]) => {
            Length::unit(spelled(unit)?).ok()
        }
        ("time_floor" | "time_ceil" | "time_shift", [_, period] | [_, period, _]) => {
            Length::parse(spelled(period)?).ok()
        }
        ("date_bin" | "time_bucket", [stride, ..]) => {
            spelled(stride).map_or_else(|| intervals::length(stride), Length::in_words).ok()
        }
        _ => None,
    }
}

impl Calendar {
    /// Whether `value` is a string literal that names a day, or the time at which one starts.
    fn spells_day(self, value: &Expr) -> bool {
        spelled(value).is_some_and(|text| match day_with_foreign_offset(text, self.zone) {
            Some(written) => written.is_midnight && !self.is_druids,
            None => parse_time(text, self.zone).is_some_and(|time| wall_time(time, self.zone) % DAY == 0),
        })
    }

    /// Plans arithmetic in which one operand at least is a date, a time or an interval.
    pub(super) fn arithmetic(self, left: Operand, op: Operator, right: Operand, schema: &DFSchema) -> Result<Expr> {
        let again = |left, right| self.arithmetic(left, op, right, schema);
        let sign = if op == Minus { -1 } else { 1 };
        // A string or a null that a date is subtracted from, or that is subtracted from one.
        let read = |value: Operand| match (&value.expr, value.kind) {
            (Expr::Placeholder(_), Text) => Err(invalid("cast the parameter beside this date to DATE or TIMESTAMP")),
            (text, Text) if !self.spells_day(text) => Ok(value.to(Time)),
            _ => Ok(value.assumed(Date)),
        };
        Ok(match (left.kind, op, right.kind) {
            (Date | Midnight, ..) if self.is_druids => again(left.to(Time), right)?,
            (.., Date | Midnight) if self.is_druids => again(left, right.to(Time))?,
            (other, Plus, Date | Midnight | Time | Local) if !other.is_day_or_time() => again(right, left)?,

            (Days | Duration | Interval, Multiply, _) => intervals::multiple(left, right)?,
            (_, Multiply, Days | Duration | Interval) => intervals::multiple(right, left)?,
            (Days | Duration | Interval, _, Text) => match spelled(&right.expr).map(intervals::in_words) {
                Some(Ok(length)) => binary_expr(left.expr, op, intervals::literal(length)),
                _ => again(left, right.to(Time))?,
            },
            (Text | Null, _, Days | Duration | Interval) => again(left.to(Time), right)?,
            (DayCount, _, Days | Duration | Interval) => again(left.to(Days), right)?,

            (Local, Plus | Minus, Days | Duration | Interval) => {
                retyped(Self::UTC.shift(retyped(left.expr, Time), sign, &right.expr, schema)?, Local)
            }
            (Local, Minus, Local | Date | Midnight | Text | Null) | (Date | Midnight | Text | Null, Minus, Local) => {
                retyped(left.to(Local).expr, Time) - retyped(right.to(Local).expr, Time)
            }

            (Date, Plus | Minus, Long) | (Date, Plus, Null) => {
                let arguments = vec![in_utc(left.expr), lit(format!("P{sign}D")), right.assumed(Long).expr];
                retyped(Self::UTC.call("time_shift", arguments), Date)
            }
            // Only a query that is being described has such a parameter.
            (Midnight | Time | Local, Plus, Null) if matches!(right.expr, Expr::Placeholder(_)) => {
                super::marker("plus an interval".into(), left.kind, vec![left.expr, right.assumed(Interval).expr])
            }
            (Date, Plus | Minus, DayCount) => retyped(again(left, right.to(Days))?, Date),
            (_, Plus | Minus, DayCount) => again(left, right.to(Days))?,
            (Date | Midnight, Plus | Minus, Days) => {
                retyped(Self::UTC.shift(in_utc(left.expr), sign, &right.expr, schema)?, Midnight)
            }
            (Date | Midnight, Plus | Minus, Interval) if self.has_uneven_days() => {
                self.shift_day(in_utc(left.expr), sign, &right.expr, schema)?
            }
            (Date | Midnight | Time, Plus | Minus, Days | Duration | Interval) => {
                self.shift(left.to(Time).expr, sign, &right.expr, schema)?
            }

            (Date | Midnight, Minus, Text | Null) => again(left, read(right)?)?,
            (Text | Null, Minus, Date | Midnight) => again(read(left)?, right)?,
            (Date, Minus, Date) => retyped(intervals::day_count(in_utc(left.expr) - in_utc(right.expr)), DayCount),
            (Date | Midnight, Minus, Date | Midnight) => retyped(in_utc(left.expr) - in_utc(right.expr), Days),
            (Date | Midnight | Time | Local, Minus, Date | Midnight | Time | Local) => {
                left.to(Time).expr - right.to(Time).expr
            }

            (Date | Midnight, ..) | (.., Date | Midnight) | (Time | Local, _, Long | Double) => {
                return Err(invalid(
                    "to a time you can add an interval, such as INTERVAL '7' DAY, and to a date also a whole number of days",
                ));
            }
            _ => binary_expr(left.expr, op, right.expr),
        })
    }

    /// Plans a call that counts or cuts dates by whole days. `None` for any other.
    pub(super) fn call_on_days(self, function: &Scalar, arguments: &mut Vec<Expr>, schema: &DFSchema) -> Option<Expr> {
        length_in(function.name(), arguments).filter(|it| it.millis == 0 && !self.is_druids)?;
        let times = arguments.iter_mut().enumerate().filter(|(place, _)| function.takes_time_at(*place));
        let (days, others): (Vec<_>, Vec<_>) =
            times.map(|(_, it)| it).partition(|it| Type::of_expr(it, schema).is_day());
        if days.is_empty() || !others.iter().all(|it| self.spells_day(it)) {
            return None;
        }
        days.into_iter().for_each(|day| *day = in_utc(mem::take(day)));
        others.into_iter().for_each(|text| *text = in_utc(cast(mem::take(text), Date.arrow())));
        let call = Self::UTC.call(function.name(), mem::take(arguments));
        Some(if function.name() == "timestampdiff" { call } else { retyped(call, Midnight) })
    }

    /// The function to call instead of `name`, if that one would count days or cut buckets as in UTC.
    pub(super) fn by_calendar_days(self, name: &str, arguments: &[Expr], schema: &DFSchema) -> Option<&'static str> {
        let (_, instead) = BY_CALENDAR_DAYS.iter().find(|(plain, _)| *plain == name && self.has_uneven_days())?;
        let has_days = match length_in(name, arguments) {
            Some(length) => length.millis == 0 && (length.days != 0 || !name.starts_with("timestamp")),
            None => Type::of_expr(arguments.first()?, schema) != Duration,
        };
        has_days.then_some(instead)
    }

    /// Gives one type to the values that a `CASE` or its like chooses among, if they are dates, times or intervals.
    pub(super) fn unify(self, values: Vec<&mut Expr>, kinds: &[Type]) {
        let has = |test: fn(Type) -> bool| kinds.iter().copied().any(test);
        let has_clock = |(value, kind): (&&mut Expr, &Type)| match kind {
            Text => !matches!(value, Expr::Placeholder(_)) && !self.spells_day(value),
            _ => *kind == Time,
        };
        let common = match () {
            () if has(Type::is_interval) => Days,
            () if !has(Type::is_day_or_time) => return,
            () if kinds.contains(&Local) && !kinds.contains(&Time) => Local,
            () if values.iter().zip(kinds).any(has_clock) => Time,
            () => Date,
        };
        for (value, kind) in values.into_iter().zip(kinds) {
            let converts = match (kind, common) {
                // It is read as it is beside a date, and keeps its time of day.
                (Text, Time) if kinds.contains(&Date) && !kinds.contains(&Time) => {
                    *value = cast(mem::take(value), Date.arrow());
                    true
                }
                (Text, Date | Time | Local) => is_spelled_out(value),
                pair => matches!(pair, (Date | Midnight, Time | Local) | (Local, Time) | (DayCount, Days)),
            };
            if converts {
                *value = cast(mem::take(value), common.arrow());
            }
        }
    }
}
