//! Adds and counts the days of dates by the calendar. To the planner a date is a midnight in the query's zone, and where the
//! clocks change, 24 hours after one midnight is not the next.

use crate::{
    durations,
    functions::{self, NAMED, calendar::Length, time::CALENDAR_DAY},
    nested::dates::{self, Dates},
};
use baton_types::{ColumnType, Zone, time::DAY};
use datafusion::{
    common::{DFSchema, ScalarValue},
    error::Result,
    logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast, lit, when},
};
use std::mem;

const BUCKETS: [&str; 2] = ["date_bin", "time_bucket"];

/// The second argument of the call of [`NAMED`] around a date that has been moved by whole days.
const MOVED_LABEL: &str = "moved date";

/// A time plus a length.
struct Shift<'a> {
    time: &'a Expr,
    months: Expr,
    days: Expr,
    /// What is left of the length beyond its whole days.
    millis: Expr,
}

fn text(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

fn long(expr: &Expr) -> Option<i64> {
    if let Expr::Literal(ScalarValue::Int64(long), _) = expr { *long } else { None }
}

fn has_whole_days(length: &Length) -> bool {
    length.millis == 0
}

fn is_unit_of_days(unit: &Expr) -> bool {
    text(unit).is_some_and(|it| Length::unit(it).is_ok_and(|it| has_whole_days(&it)))
}

fn is_interval(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|kind| durations::is_duration(&kind))
}

/// Whether both are dates. One may be a string that is spelled out.
fn are_dates(operands: [&Expr; 2], dates: Dates) -> bool {
    let (dates, others): (Vec<_>, Vec<_>) = operands.into_iter().partition(|it| dates.include(it));
    !dates.is_empty() && others.into_iter().all(dates::is_spelled)
}

/// The days of the calendar in `sign` times an interval. Hours and the difference of two times have none.
fn days_of(interval: &Expr, sign: i64, dates: Dates, schema: &DFSchema) -> Option<Expr> {
    let of = |part: &Expr, sign: i64| days_of(part, sign, dates, schema);
    Some(match interval {
        _ if let Some(it) = durations::spelled(interval).ok()? => lit(sign * i64::from(it.days)),
        Expr::ScalarFunction(call) if call.name() == NAMED => of(&call.args[0], sign)?,
        Expr::Cast(it) if is_interval(&it.expr, schema) => of(&it.expr, sign)?,
        Expr::Negative(inner) => of(inner, -sign)?,
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_interval(left, schema) => {
            let (left, right) = (of(left, sign)?, of(right, if *op == Operator::Minus { -sign } else { sign })?);
            match (long(&left), long(&right)) {
                (Some(left), Some(right)) => lit(left + right),
                _ => left + right,
            }
        }
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) if !are_dates([left, right], dates) => {
            // This is how `n * INTERVAL '1' DAY` is written where it is not added to a time.
            let multiple = Shift::of(dates::bare(left), dates, schema);
            let multiple =
                multiple.filter(|it| dates::bare(it.time) == dates::bare(right) && long(&it.months) == Some(0));
            multiple.map_or(lit(0_i64), |it| it.days * lit(sign))
        }
        Expr::Case(case) => {
            let mut days = case.clone();
            for result in days.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut days.else_expr) {
                **result = of(result, sign)?;
            }
            Expr::Case(days)
        }
        // Of any other only the length is known.
        _ => {
            let millis = durations::parts(interval, sign).ok()?.1;
            when((millis.clone() % lit(DAY)).eq(lit(0_i64)), millis / lit(DAY)).otherwise(lit(0_i64)).ok()?
        }
    })
}

impl<'a> Shift<'a> {
    /// Matches a sum of a time and an interval, and a call that adds whole days or months to a time.
    fn of(term: &'a Expr, dates: Dates, schema: &DFSchema) -> Option<Self> {
        let times = |time, length: Length, count: &Expr| {
            let part = |each: i64| if each == 0 { lit(0_i64) } else { count.clone() * lit(each) };
            let (months, days) = (part(length.months), part(length.days));
            (has_whole_days(&length) && (length.months, length.days) != (0, 0)).then(|| Self {
                time,
                months,
                days,
                millis: lit(0_i64),
            })
        };
        match term {
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) => {
                let is_interval = |it: &Expr| is_interval(it, schema);
                let (time, sign, interval) = match op {
                    Operator::Minus if is_interval(right) => (left, -1, right),
                    Operator::Plus if is_interval(right) => (left, 1, right),
                    Operator::Plus if is_interval(left) => (right, 1, left),
                    _ => return None,
                };
                let (months, millis) = durations::parts(interval, sign).ok()?;
                let days = days_of(interval, sign, dates, schema)?;
                let millis = match (long(&millis), long(&days)) {
                    (Some(millis), Some(days)) => lit(millis - days * DAY),
                    _ => millis - days.clone() * lit(DAY),
                };
                Some(Self { time, months, days, millis })
            }
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("timestampadd", [unit, count, time]) => times(time, Length::unit(text(unit)?).ok()?, count),
                ("time_shift", [time, period, count]) => times(time, durations::of_period(text(period)?)?, count),
                _ => None,
            },
            _ => None,
        }
    }
}

/// Whether `term` is a date that [`DayCounter`] has moved.
pub fn is_moved(term: &Expr) -> bool {
    matches!(term, Expr::ScalarFunction(call) if call.name() == NAMED && call.args.get(1).and_then(text) == Some(MOVED_LABEL))
}

/// If `term` is a whole day wherever certain of its operands are, returns those.
pub fn moved_days<'a>(term: &'a Expr, dates: Dates, schema: &DFSchema) -> Option<Vec<&'a Expr>> {
    match term {
        Expr::ScalarFunction(call) if let ("date_trunc" | "date_ceil", [_, time]) = (call.name(), &call.args[..]) => {
            Some(vec![time])
        }
        Expr::ScalarFunction(call)
            if let ("time_floor" | "time_ceil", [time, period, origin @ ..]) = (call.name(), &call.args[..]) =>
        {
            let is_day = has_whole_days(&Length::parse(text(period)?).ok()?) && origin.len() < 2;
            is_day.then(|| [time].into_iter().chain(origin).collect())
        }
        Expr::ScalarFunction(call) if BUCKETS.contains(&call.name()) => {
            let stride = dates::uncast(&call.args[0]).unwrap_or(&call.args[0]);
            let millis = match text(stride) {
                Some(words) => Length::in_words(words).ok()?.millis,
                None => long(&durations::parts(stride, 1).ok()?.1)?,
            };
            (millis % DAY == 0).then(|| call.args[1..].iter().collect())
        }
        _ => Shift::of(term, dates, schema).filter(|it| long(&it.millis) == Some(0)).map(|it| vec![it.time]),
    }
}

/// The time that `term` puts in a bucket, if it is a call of one of [`BUCKETS`].
pub fn bucketed(term: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = term else { return None };
    call.args.get(1).filter(|_| BUCKETS.contains(&call.name()))
}

/// Makes the bucket of a date one that the buckets of times can equal. Those start at midnight in UTC, or else whole strides after
/// the instant of their origin.
pub fn bucket_as_time(term: &mut Expr, zone: Zone) {
    if let Expr::ScalarFunction(call) = term {
        let time = as_time(&call.args[1]);
        call.args[1] = match call.args.len() {
            2 => functions::call(CALENDAR_DAY, Some(zone), vec![time]),
            _ => functions::library_call(NAMED, vec![time, lit("TIMESTAMP")]),
        };
    }
}

/// Rewrites the terms of one node.
pub struct DayCounter<'a> {
    /// It must find [moved dates](Dates::with_moved) too.
    pub dates: Dates<'a>,
    pub schema: &'a DFSchema,
    pub zone: Zone,
}

impl DayCounter<'_> {
    fn call(&self, name: &str, arguments: Vec<Expr>) -> Expr {
        functions::call(name, Some(self.zone), arguments)
    }

    /// Returns whether it changed `term`, whose operands must not have been rewritten yet.
    pub fn rewrite(&self, term: &mut Expr) -> Result<bool> {
        if let Some(shift) = Shift::of(term, self.dates, self.schema).filter(|it| self.dates.include(it.time))
            && [&shift.months, &shift.days].into_iter().any(|it| long(it) != Some(0))
        {
            *term = cast(self.shifted(shift), term.get_type(self.schema)?);
            return Ok(true);
        }
        match term {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Minus, right }) => Ok(self.move_to_utc([left, right])),
            Expr::ScalarFunction(call) if call.name() == "timestampdiff" => {
                let [unit, from, to] = &mut call.args[..] else { return Ok(false) };
                let is_moved = is_unit_of_days(unit) && self.move_to_utc([from, to]);
                if is_moved {
                    *term = functions::call("timestampdiff", None, mem::take(&mut call.args));
                }
                Ok(is_moved)
            }
            // These cut time in UTC.
            Expr::ScalarFunction(call) if BUCKETS.contains(&call.name()) && self.dates.include(&call.args[1]) => {
                let is_day = self.dates.include(&Expr::ScalarFunction(call.clone()));
                call.args[1..].iter_mut().for_each(|time| *time = self.in_utc(time));
                let start = on_same_clock(mem::take(term), None, Some(self.zone));
                *term = if is_day { moved(start) } else { start };
                Ok(true)
            }
            Expr::WindowFunction(window) if durations::has_fixed_range(&window.params.window_frame) => {
                let Some(order) = window.params.order_by.first_mut().filter(|it| self.dates.include(&it.expr)) else {
                    return Ok(false);
                };
                order.expr = self.in_utc(&order.expr);
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    fn shifted(&self, Shift { time, months, days, millis }: Shift) -> Expr {
        let mut day = as_time(time);
        // A call that names its zone is no `Shift`, and so is not rewritten again.
        for (period, count) in [("P1M", months), ("P1D", days)] {
            if long(&count) != Some(0) {
                day = self.call("time_shift", vec![day, lit(period), count, lit(self.zone.name())]);
            }
        }
        // Where the clocks skip midnight, a day starts at one o'clock.
        let day = moved(self.call("date_trunc", vec![lit("day"), day]));
        if long(&millis) == Some(0) { day } else { self.call("add_interval", vec![day, lit(0_i64), millis]) }
    }

    /// Moves two dates to UTC, in which all days are equally long.
    fn move_to_utc(&self, operands: [&mut Expr; 2]) -> bool {
        let are_dates = are_dates([&*operands[0], &*operands[1]], self.dates);
        if are_dates {
            operands.into_iter().for_each(|it| *it = self.in_utc(it));
        }
        are_dates
    }

    /// The same day, or the same time on the clock, in UTC.
    fn in_utc(&self, time: &Expr) -> Expr {
        match self.dates.include(time) {
            true => self.call(CALENDAR_DAY, vec![as_time(time)]),
            false => on_same_clock(as_time(time), Some(self.zone), None),
        }
    }
}

/// The time at which the clocks in the zone `to` show what those in `from` show at `time`.
fn on_same_clock(time: Expr, from: Option<Zone>, to: Option<Zone>) -> Expr {
    let written = functions::call("time_format", from, vec![time, lit("yyyy-MM-dd HH:mm:ss.SSS")]);
    functions::call("time_parse", to, vec![written])
}

fn moved(day: Expr) -> Expr {
    functions::library_call(NAMED, vec![day, lit(MOVED_LABEL)])
}

fn as_time(value: &Expr) -> Expr {
    cast(value.clone(), ColumnType::Timestamp.arrow())
}
