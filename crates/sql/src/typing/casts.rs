//! The table of coercions: what a cast from one type to another computes, whether the query wrote it or not.
//!
//! Arrow is left to convert only between numbers, booleans and their texts. It knows neither the query's zone nor its rules.

use super::{Calendar, Type, intervals, is_nested, is_spelled_out, lowered_type, shown_kind, spelled};
use crate::{
    error::invalid,
    functions::{
        NAMED,
        conversion::{TEXT_TO_BOOLEAN, TRY_TEXT_TO_BOOLEAN},
        sketch_values,
        time::{
            CALENDAR_DAY, ROUND_DOWN, TRY_MILLIS_TO_TIME, WALL_TIME, WITHOUT_ZONE, WRITTEN_CLOCK, WRITTEN_DAY,
            WRITTEN_MIDNIGHT, ZONED_TIME,
        },
    },
    pushdown::corrects_unusual_values,
    typing::nested::typed::Typed,
};
use baton_types::time_text::day_with_foreign_offset;
use datafusion::{
    arrow::datatypes::DataType,
    common::ScalarValue,
    error::Result,
    logical_expr::{Expr, cast, lit, try_cast},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CastKind {
    /// The planner added it where two types meet, so it must lose nothing.
    Implicit,
    Cast,
    TryCast,
}

impl Calendar {
    /// Converts a lowered value that had the type `from`.
    pub fn cast(self, value: Expr, from: &DataType, to: &DataType, kind: CastKind) -> Result<Expr> {
        use {CastKind::*, Type::*};
        let via =
            |middle: Type, value| self.cast(self.cast(value, from, &middle.arrow(), kind)?, &middle.arrow(), to, kind);
        let by_kind = |strict, lenient| if kind == TryCast { lenient } else { strict };
        Ok(match (Type::of(from), Type::of(to)) {
            (Text, other) if other != Text && *from != Text.arrow() => via(Text, value)?,
            (Time | Local | Date | Midnight, Text) if *to != Text.arrow() => via(Text, value)?,
            (Sketch(own), Sketch(other)) if own == other => value,
            (Sketch(_), Text) => self.cast(value, &Text.arrow(), to, kind)?,
            (Null, Sketch(_)) => cast(value, Text.arrow()),
            (Text, Sketch(wanted)) => self.call(sketch_values::checked(wanted), vec![value]),
            (Sketch(_), _) | (_, Sketch(_)) => {
                return Err(invalid(format!("a {} cannot be cast to {}", shown_kind(from), shown_kind(to))));
            }
            (Local, _) if is_nested(to) => via(Time, value)?,
            (_, Local) if is_nested(from) => via(Time, value)?,
            (own, other) if (is_nested(from) || is_nested(to)) && !own.is_day() && !other.is_day() => {
                let refused = || invalid(format!("a {} cannot be cast to {}", shown_kind(from), shown_kind(to)));
                Typed::new(value, from.clone()).to(to).ok_or_else(refused)?
            }

            (Null, Days | Duration | Interval) => lit(ScalarValue::DurationMillisecond(None)),
            (Days | Duration | Interval, Days | Duration | Interval) => value,
            (Days | Duration | Interval, Long) => intervals::millis(value),
            (Days | Duration | Interval, Text) => cast(value, to.clone()),
            (DayCount, Days | Duration | Interval) => intervals::of_day_count(value),
            (Days | Duration | Interval, _) | (_, Days | Duration | Interval) => return Err(intervals::only_sums()),

            (Local | Date | Midnight, Local) => value,
            (Time, Local) => self.outside_utc(WITHOUT_ZONE, value),
            (Local, Time) => self.outside_utc(ZONED_TIME, value),
            (Text, Local) => Self::UTC.call(WRITTEN_CLOCK, vec![value]),
            (Local, _) => Self::UTC.cast(value, &Time.arrow(), to, kind)?,
            (_, Local) => via(Time, value)?,

            (Date | Midnight, Date | Midnight) if kind == Implicit => value,
            (Null, Date | Midnight) => cast(value, Time.arrow()),
            (Text, day @ (Date | Midnight)) if kind == Implicit => self.read_beside(day, value),
            (_, Date | Midnight) if kind == Implicit => {
                return Err(invalid(format!("a date cannot be mixed with a {}; add a CAST", shown_kind(from))));
            }
            (Date | Midnight, Date | Midnight) => Self::UTC.day_of(value),
            (Text, Date) if !self.is_druids => {
                let written = Self::UTC.call(WRITTEN_DAY, vec![value]);
                Self::UTC.day_of(Self::UTC.cast(written, from, &Time.arrow(), kind)?)
            }
            (Time, Date | Midnight) => self.day_of(value),
            (_, Date | Midnight) => via(Time, value)?,

            (Date | Midnight, Time) => self.start_of(value),
            // On Druid's route, only a cast to a date gives a midnight.
            (day @ (Date | Midnight), Text) if day == Date || self.is_druids => {
                Self::UTC.call("time_format", vec![value, lit("yyyy-MM-dd")])
            }
            (Date | Midnight, _) => via(Time, value)?,

            (DayCount, Long) | (Time, Time) => value,
            _ if from == to => value,
            (DayCount, _) | (Double, Time) => via(Long, value)?,
            (Long, Time) if kind == TryCast && corrects_unusual_values() => self.call(TRY_MILLIS_TO_TIME, vec![value]),
            (Long, Time) => self.call("millis_to_timestamp", vec![value]),
            (Text, Time) => self.call(by_kind(ROUND_DOWN, "time_parse"), vec![value]),
            (Time, Long) => self.call("timestamp_to_millis", vec![value]),
            (Time, Text) => self.call("time_format", vec![value, lit("yyyy-MM-dd HH:mm:ss")]),
            (Text, Boolean) => self.call(by_kind(TEXT_TO_BOOLEAN, TRY_TEXT_TO_BOOLEAN), vec![value]),
            _ if kind == TryCast => try_cast(value, lowered_type(to)),
            _ => cast(value, lowered_type(to)),
        })
    }

    /// Calls a function that would change nothing in UTC.
    fn outside_utc(self, function: &str, value: Expr) -> Expr {
        if self.zone.is_some() { self.call(function, vec![value]) } else { value }
    }

    fn day_of(self, time: Expr) -> Expr {
        self.outside_utc(CALENDAR_DAY, self.call("date_trunc", vec![lit("day"), time]))
    }

    fn start_of(self, day: Expr) -> Expr {
        match day {
            _ if self.zone.is_none() => day,
            Expr::ScalarFunction(mut call) if call.name() == NAMED => self.start_of(call.args.remove(0)),
            Expr::ScalarFunction(mut call) if [CALENDAR_DAY, WALL_TIME].contains(&call.name()) => call.args.remove(0),
            _ => self.call(ZONED_TIME, vec![day]),
        }
    }

    /// Reads a string that is compared with a date or a midnight, as the wall clock shows it. It keeps its time of day. But drivers
    /// write a date with their own offset, and `'2024-02-29 +00'` must not become the day before in New York.
    fn read_beside(self, other: Type, text: Expr) -> Expr {
        let written = spelled(&text).and_then(|it| day_with_foreign_offset(it, self.zone));
        let text = match written.filter(|it| if other == Type::Date { it.is_midnight } else { !it.has_clock }) {
            _ if self.is_druids => text,
            Some(written) => lit(written.day.to_string()),
            // The plan cache makes no placeholder of such a string.
            None if other == Type::Date && !is_spelled_out(&text) => self.call(WRITTEN_MIDNIGHT, vec![text]),
            None => text,
        };
        self.outside_utc(WALL_TIME, self.call(ROUND_DOWN, vec![text]))
    }
}
