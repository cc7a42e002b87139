//! Time functions, and what pushdown needs to know about them.

use super::{
    calendar::{self, Buckets, Length},
    scalar::{Call, Definition, check_length, define},
    series,
    to_char::Template,
};
use crate::error::{carry, invalid, unsupported};
use crate::typing::intervals;
use baton_types::{
    ColumnType::{Boolean, Long, String as Text, Timestamp},
    Grain, Interval, Millis, Value, Zone,
    functions::NANOS_OF_TEXT,
    time::{DAY, HOUR, MINUTE, Period, SECOND},
    time_text::{OffsetDay, Pattern, day_with_foreign_offset, read_nanos, without_offset},
};
use chrono::{Datelike, NaiveTime, SecondsFormat, Timelike};
use datafusion::{
    arrow::{
        array::AsArray,
        datatypes::{Int64Type, TimestampMillisecondType},
    },
    error::Result,
};
use std::{rc::Rc, sync::Arc};

/// The functions that parse a string as a time. They differ in what they do with a fraction of a millisecond.
pub const ROUND_DOWN: &str = "to_timestamp";
pub const ROUND_UP: &str = "to_timestamp_up";
/// For a time with a fraction of a millisecond, this function returns a time that equals no other.
pub const ROUND_NEVER: &str = "to_timestamp_exact";
/// Gives the start of a day in the query's zone as the start of the same day in UTC, and refuses any other time.
pub const CALENDAR_DAY: &str = "calendar_day";
/// Gives the day alone for the text of a time whose offset moves it in the query's zone, and any other text as it is.
pub const WRITTEN_DAY: &str = "written_day";
/// Does so only for the text of a midnight.
pub const WRITTEN_MIDNIGHT: &str = "written_midnight";
/// Takes the offset from the text of a time.
pub const WITHOUT_OFFSET: &str = "without_offset";
/// [`calendar::wall_time`] for a comparison with dates, of which only the start of a day may equal one.
pub const WALL_TIME: &str = "wall_time";
/// Like [`WALL_TIME`], but it refuses a time that the clocks have shown before, and so keeps the order of times.
pub const WALL_ORDER: &str = "wall_order";
/// The reverse of [`WALL_TIME`]. It refuses a day that the zone has skipped.
pub const ZONED_TIME: &str = "zoned_time";
/// `AT TIME ZONE` of an instant: what the named zone's clocks show, as a time in UTC.
pub const LOCAL_TIME: &str = "local_time";
/// The reverse of [`LOCAL_TIME`].
pub const FROM_LOCAL_TIME: &str = "from_local_time";
/// [`LOCAL_TIME`] in the query's zone.
pub const WITHOUT_ZONE: &str = "without_zone";
/// Reads a string as a local time.
pub const WRITTEN_CLOCK: &str = "written_clock";
/// Reads a string that is compared with a local time. Its second argument is [`ROUND_DOWN`], [`ROUND_UP`] or [`ROUND_NEVER`].
pub const COMPARED_CLOCK: &str = "compared_clock";
pub const TO_CHAR: &str = "to_char";
/// [`TO_CHAR`] of a local time, which has no zone to name.
pub const LOCAL_TO_CHAR: &str = "local_to_char";
/// Reads the text of an interval, and gives the part that its second argument names.
pub const INTERVAL_PART: &str = "interval_part";
/// Refuses the nanoseconds of a time that an `INSERT` cannot keep, and is true if there are none.
pub const WITHOUT_NANOS: &str = "without_nanos";
pub const FINER_THAN_MILLIS: &str = "a time or an interval is finer than a millisecond, and this INSERT fills a key or a version; \
    leave a version as text until it is stored, or cast the text to TIMESTAMP(3) to drop the digits";
/// The nanoseconds beyond the whole milliseconds, in the text of an interval.
pub const NANOS_OF_INTERVAL: &str = "nanos_of_interval";
/// Gives null for a time that no table can hold.
pub const TRY_MILLIS_TO_TIME: &str = "try_millis_to_timestamp";
/// Like [`INTERVAL_PART`], but it reads fractions of weeks and years as a literal does.
pub const POSTGRES_INTERVAL_PART: &str = "postgres_interval_part";
/// The functions whose days have 24 hours in any zone, each with the one that follows the calendar of the query's zone instead.
pub const BY_CALENDAR_DAYS: [(&str, &str); 4] = [
    ("timestampadd", "calendar_add"),
    ("timestampdiff", "calendar_diff"),
    ("date_bin", "calendar_bin"),
    ("time_bucket", "calendar_bucket"),
];

/// Monday, 3 January 2000, from which TimescaleDB counts its buckets.
const TIME_BUCKET_ORIGIN: Millis = 10_959 * DAY;

pub const FUNCTIONS: &[Definition] = &[
    define("time_floor", &[Timestamp, Text, Timestamp, Text], 2..=4, Timestamp, |c| {
        Ok(Value::Long(period_bucket(c)?.from))
    }),
    define("time_ceil", &[Timestamp, Text, Timestamp, Text], 2..=4, Timestamp, |c| {
        Ok(Value::Long(ceil(period_bucket(c)?, c.time(0)?)))
    }),
    define("date_trunc", &[Text, Timestamp, Text], 2..=3, Timestamp, |c| {
        Ok(Value::Long(unit_grain(c)?.floor(c.time(1)?)))
    }),
    define("date_bin", &[Text, Timestamp, Timestamp], 2..=3, Timestamp, |c| {
        Ok(Value::Long(stride_grain(c, 0, None)?.floor(c.time(1)?)))
    }),
    define("time_bucket", &[Text, Timestamp, Timestamp], 2..=3, Timestamp, |c| {
        Ok(Value::Long(stride_grain(c, TIME_BUCKET_ORIGIN, None)?.floor(c.time(1)?)))
    }),
    define("date_ceil", &[Text, Timestamp, Text], 2..=3, Timestamp, |c| {
        Ok(Value::Long(ceil(unit_grain(c)?.bucket(c.time(1)?), c.time(1)?)))
    }),
    define("time_shift", &[Timestamp, Text, Long, Text], 3..=4, Timestamp, |c| {
        c.parsed(1, Length::parse)?.add_to(c.time(0)?, c.long(2), c.zone(3)?).map(Value::Long)
    }),
    define("timestampadd", &[Text, Long, Timestamp], 3..=3, Timestamp, |c| {
        let unit = *c.parsed(0, Length::unit)?;
        let unit = unit.fixed().map_or(unit, |millis| Length { millis, ..Length::default() });
        unit.add_to(c.time(2)?, c.long(1), c.query_zone()).map(Value::Long)
    }),
    define("add_interval", &[Timestamp, Long, Long], 3..=3, Timestamp, |c| {
        let length = Length { months: c.long(1), millis: c.long(2), ..Length::default() };
        length.add_to(c.time(0)?, 1, c.query_zone()).map(Value::Long)
    }),
    define("calendar_shift", &[Timestamp, Long], 4..=4, Timestamp, |c| {
        let length = Length { months: c.long(1), days: c.long(2), millis: c.long(3), weeks: 0 };
        length.add_to(c.time(0)?, 1, c.query_zone()).map(Value::Long)
    }),
    define("calendar_add", &[Text, Long, Timestamp], 3..=3, Timestamp, |c| {
        c.parsed(0, Length::unit)?.add_to(c.time(2)?, c.long(1), c.query_zone()).map(Value::Long)
    }),
    define("calendar_diff", &[Text, Timestamp, Timestamp], 3..=3, Long, |c| match c.parsed(0, Length::unit)?.days {
        0 => difference(c),
        days => Ok(Value::Long((wall_time(c, 2)? - wall_time(c, 1)?) / (days * DAY))),
    }),
    define("calendar_bin", &[Text, Timestamp, Timestamp], 2..=3, Timestamp, |c| {
        Ok(Value::Long(stride_grain(c, 0, c.query_zone())?.floor(c.time(1)?)))
    }),
    define("calendar_bucket", &[Text, Timestamp, Timestamp], 2..=3, Timestamp, |c| {
        Ok(Value::Long(stride_grain(c, TIME_BUCKET_ORIGIN, c.query_zone())?.floor(c.time(1)?)))
    }),
    define(LOCAL_TIME, &[Timestamp, Text], 2..=2, Timestamp, |c| Ok(Value::Long(named_zone(c)?.wall(c.time(0)?)))),
    define(FROM_LOCAL_TIME, &[Timestamp, Text], 2..=2, Timestamp, |c| {
        Ok(Value::Long(named_zone(c)?.instant(c.time(0)?)))
    }),
    define(WITHOUT_ZONE, &[Timestamp], 1..=1, Timestamp, |c| {
        Ok(Value::Long(c.query_zone().unwrap_or_default().wall(c.time(0)?)))
    }),
    define(WRITTEN_CLOCK, &[Text], 1..=1, Timestamp, written_clock),
    define(COMPARED_CLOCK, &[Text, Text], 2..=2, Timestamp, compared_clock),
    define(TO_CHAR, &[Timestamp, Text], 2..=2, Text, |c| to_char(c, Some(c.query_zone().unwrap_or_default()))),
    define(LOCAL_TO_CHAR, &[Timestamp, Text], 2..=2, Text, |c| to_char(c, None)),
    define(INTERVAL_PART, &[Text, Text], 2..=2, Long, |c| {
        intervals::named_part(intervals::by_arrow(c.text(0))?, c.text(1)).map(Value::Long)
    }),
    define(POSTGRES_INTERVAL_PART, &[Text, Text], 2..=2, Long, |c| {
        intervals::named_part(intervals::in_words(c.text(0))?, c.text(1)).map(Value::Long)
    }),
    define(series::OF_TIMES, &[Timestamp, Timestamp, Long], 5..=5, Text, series::of_times),
    define(WALL_TIME, &[Timestamp], 1..=1, Timestamp, beside_dates),
    define(WALL_ORDER, &[Timestamp], 1..=1, Timestamp, wall_order),
    define(ZONED_TIME, &[Timestamp], 1..=1, Timestamp, zoned_time),
    define(CALENDAR_DAY, &[Timestamp], 1..=1, Timestamp, calendar_day),
    define(WRITTEN_DAY, &[Text], 1..=1, Text, |c| Ok(written_day(c, |_| true))),
    define(WRITTEN_MIDNIGHT, &[Text], 1..=1, Text, |c| Ok(written_day(c, |it| it.is_midnight))),
    define(WITHOUT_OFFSET, &[Text], 1..=1, Text, |c| {
        Ok(Value::String(without_offset(c.text(0)).unwrap_or(c.text(0)).into()))
    }),
    define("timestampdiff", &[Text, Timestamp, Timestamp], 3..=3, Long, difference),
    define("time_extract", &[Timestamp, Text, Text], 2..=3, Long, |c| {
        let time = calendar::local(c.time(0)?, c.zone(2)?)?;
        Ok(Value::Long(c.parsed(1, field)?.0(&time)))
    }),
    define("time_parse", &[Text, Text, Text], 1..=3, Timestamp, |c| {
        let time = match c.optional_text(1) {
            Some(_) => pattern(c)?.read(c.text(0), c.zone(2)?),
            None => calendar::parse_time(c.text(0), c.zone(2)?),
        };
        Ok(time.map_or(Value::Null, Value::Long))
    }),
    define(NANOS_OF_TEXT, &[Text, Text], 1..=2, Long, |c| {
        let nanos = match c.optional_text(1) {
            Some(_) => pattern(c)?.read_nanos(c.text(0)),
            None => read_nanos(c.text(0)),
        };
        Ok(Value::Long(nanos.unwrap_or(0)))
    }),
    define(NANOS_OF_INTERVAL, &[Text], 1..=1, Long, |c| {
        Ok(Value::Long(intervals::in_words(c.text(0))?.nanoseconds % intervals::NANOS_PER_MILLI))
    }),
    define(WITHOUT_NANOS, &[Long], 1..=1, Boolean, |c| match c.optional_long(0) {
        None | Some(0) => Ok(Value::Boolean(true)),
        Some(_) => Err(invalid(FINER_THAN_MILLIS)),
    })
    .taking_nulls(),
    define("time_format", &[Timestamp, Text, Text], 1..=3, Text, |c| {
        let zone = c.zone(2)?;
        let time = calendar::local(c.time(0)?, zone)?;
        check_length(c.text(1).len() * 8)?;
        Ok(Value::String(match c.optional_text(1) {
            Some(_) => pattern(c)?.write(time, zone.unwrap_or_default()),
            None => time.to_rfc3339_opts(SecondsFormat::Millis, false),
        }))
    }),
    define("millis_to_timestamp", &[Long], 1..=1, Timestamp, |c| Ok(Value::Long(c.long(0)))).with_array_form(
        |millis| Arc::new(millis.as_primitive::<Int64Type>().reinterpret_cast::<TimestampMillisecondType>()),
    ),
    define(TRY_MILLIS_TO_TIME, &[Long], 1..=1, Timestamp, |c| {
        Ok(if baton_types::Interval::ALL.contains(c.long(0)) { Value::Long(c.long(0)) } else { Value::Null })
    }),
    define("timestamp_to_millis", &[Timestamp], 1..=1, Long, |c| Ok(Value::Long(c.long(0)))).with_array_form(|times| {
        Arc::new(times.as_primitive::<TimestampMillisecondType>().reinterpret_cast::<Int64Type>())
    }),
    define("interval_start", &[Text], 1..=1, Timestamp, |c| {
        Ok(Value::Long(calendar::interval(c.text(0), c.query_zone())?.from))
    }),
    define("interval_end", &[Text], 1..=1, Timestamp, |c| {
        Ok(Value::Long(calendar::interval(c.text(0), c.query_zone())?.to))
    }),
    define(ROUND_DOWN, &[Text], 1..=1, Timestamp, |c| rounded(c.text(0), c.query_zone(), ROUND_DOWN).map(Value::Long)),
    define(ROUND_UP, &[Text], 1..=1, Timestamp, |c| rounded(c.text(0), c.query_zone(), ROUND_UP).map(Value::Long)),
    define(ROUND_NEVER, &[Text], 1..=1, Timestamp, |c| {
        rounded(c.text(0), c.query_zone(), ROUND_NEVER).map(Value::Long)
    }),
];

fn named_zone(call: &Call) -> Result<Zone> {
    if call.text(1).starts_with(['+', '-']) {
        return Err(invalid(
            "SQLs differ in the sign of an offset after AT TIME ZONE; use a name such as Asia/Kolkata",
        ));
    }
    if ["CET", "EET", "MET", "WET"].contains(&call.text(1)) {
        return Err(invalid(format!(
            "SQLs differ in whether {} has summer time; use a name such as Europe/Berlin",
            call.text(1)
        )));
    }
    Ok(call.zone(1)?.unwrap_or_default())
}

/// PostgreSQL ignores an offset in the text. That is seldom what was meant, unless it is `Z`.
fn written_clock(call: &Call) -> Result<Value> {
    let time = calendar::round_time(call.text(0), None, |time| time)?;
    if calendar::has_offset(call.text(0)) && !call.text(0).ends_with('Z') {
        return Err(invalid(format!(
            "{:?} has an offset, so cast it to TIMESTAMPTZ before AT TIME ZONE",
            call.text(0)
        )));
    }
    Ok(Value::Long(time))
}

fn rounded(text: &str, zone: Option<Zone>, how: &str) -> Result<Millis> {
    let round: fn(Millis) -> Millis = match how {
        ROUND_UP => |time| time + 1,
        ROUND_NEVER => |_| Millis::MIN,
        _ => |time| time,
    };
    calendar::round_time(text, zone, round)
}

/// A string with an offset names an instant, which is read from the clocks of the query's zone.
fn compared_clock(call: &Call) -> Result<Value> {
    let time = rounded(call.text(0), None, call.text(1))?;
    let is_instant = time != Millis::MIN && calendar::has_offset(call.text(0));
    Ok(Value::Long(if is_instant { call.query_zone().unwrap_or_default().wall(time) } else { time }))
}

fn to_char(call: &Call, zone: Option<Zone>) -> Result<Value> {
    check_length(call.text(1).len() * 8)?;
    Ok(Value::String(call.parsed(1, Template::parse)?.write(calendar::local(call.time(0)?, zone)?, zone)))
}

fn wall_time(call: &Call, place: usize) -> Result<Millis> {
    Ok(calendar::wall_time(call.time(place)?, call.query_zone()))
}

fn beside_dates(call: &Call) -> Result<Value> {
    let (wall, zone) = (wall_time(call, 0)?, call.query_zone().unwrap_or_default());
    let is_second_midnight = wall % DAY == 0 && zone.instant(wall) < call.time(0)?;
    Ok(Value::Long(wall + i64::from(is_second_midnight)))
}

fn wall_order(call: &Call) -> Result<Value> {
    let (time, zone) = (call.time(0)?, call.query_zone().unwrap_or_default());
    if zone.instant(zone.wall(time)) != time {
        return Err(unsupported(
            "a RANGE of days or months cannot order an hour that the zone's clocks repeat; \
            write the RANGE in hours, or order by DATE_TRUNC('day', t)",
        ));
    }
    wall_time(call, 0).map(Value::Long)
}

fn zoned_time(call: &Call) -> Result<Value> {
    let (wall, zone) = (call.time(0)?, call.query_zone().unwrap_or_default());
    let time = zone.instant(wall);
    if zone.wall(time) - wall >= DAY {
        return Err(invalid(format!("the query's zone has skipped {}", calendar::local(wall, None)?.date_naive())));
    }
    Ok(Value::Long(time))
}

fn calendar_day(call: &Call) -> Result<Value> {
    let (time, zone) = (call.time(0)?, call.query_zone());
    let date = calendar::local(time, zone)?.date_naive();
    if calendar::local(time - 1, zone)?.date_naive() == date {
        return Err(unsupported("CALENDAR_DAY takes the start of a day; use CAST(t AS DATE)"));
    }
    Ok(Value::Long(date.and_time(NaiveTime::MIN).and_utc().timestamp_millis()))
}

fn written_day(call: &Call, is_chosen: fn(&OffsetDay) -> bool) -> Value {
    let written = day_with_foreign_offset(call.text(0), call.query_zone()).filter(is_chosen);
    Value::String(written.map_or_else(|| call.text(0).into(), |it| it.day.to_string()))
}

fn pattern(call: &Call) -> Result<Rc<Pattern>> {
    call.parsed(1, |text| Ok(Pattern::parse(text).map_err(carry)?.under(call.zone_rules())))
}

/// Whether `name` is one of this module's functions. No other function depends on the query's time zone.
pub fn defines(name: &str) -> bool {
    FUNCTIONS.iter().any(|function| function.names == name)
}

fn period_buckets(call: &Call) -> Result<Buckets> {
    let origin = call.optional_long(2).map(|_| call.time(2)).transpose()?;
    call.parsed(1, Length::parse)?.buckets(origin, call.zone(3)?)
}

fn period_bucket(call: &Call) -> Result<Interval> {
    period_buckets(call)?.containing(call.time(0)?)
}

fn unit_grain(call: &Call) -> Result<Grain> {
    call.parsed(0, Length::unit)?.grain(None, call.zone(2)?)
}

/// PostgreSQL's buckets. Those of whole days or months are cut in `zone`, and all others are equally long. Months are counted
/// from January. `default_origin` is on the wall clock.
fn stride_grain(call: &Call, default_origin: Millis, zone: Option<Zone>) -> Result<Grain> {
    let stride = *call.parsed(0, Length::in_words)?;
    let zone = zone.filter(|_| stride.millis == 0);
    let origin = call.optional_long(2).map(|_| call.time(2)).transpose()?.map(|it| calendar::wall_time(it, zone));
    Ok(Grain { zone, ..stride.grain(origin.or(stride.fixed().map(|_| default_origin)), None)? })
}

/// The first start of a bucket at or after `time`, which is in `bucket`.
pub fn ceil(bucket: Interval, time: Millis) -> Millis {
    if bucket.from == time { time } else { bucket.to }
}

/// The whole units from the first time to the second.
fn difference(call: &Call) -> Result<Value> {
    let (unit, from, to) = (*call.parsed(0, Length::unit)?, call.time(1)?, call.time(2)?);
    if let Some(length) = unit.fixed() {
        return Ok(Value::Long((to - from) / length));
    }
    let month = |time| calendar::month_number(time, call.query_zone());
    let (months, direction) = (month(to)? - month(from)?, (to - from).signum());
    let reached = Length { months, ..Length::default() }.add_to(from, 1, call.query_zone())?;
    let whole = if (reached - to).signum() == direction { months - direction } else { months };
    Ok(Value::Long(whole / unit.months))
}

type Field = fn(&chrono::DateTime<chrono::FixedOffset>) -> i64;

pub fn is_field(name: &str) -> bool {
    field(name).is_ok()
}

/// How to extract a field, and a length of wall time over which it does not change.
fn field(name: &str) -> Result<(Field, Millis)> {
    Ok(match name.to_ascii_uppercase().as_str() {
        "EPOCH" => (|it| it.timestamp(), SECOND),
        "MILLISECOND" => (|it| it.timestamp_subsec_millis().into(), 1),
        "SECOND" => (|it| it.second().into(), SECOND),
        "MINUTE" => (|it| it.minute().into(), MINUTE),
        "HOUR" => (|it| it.hour().into(), HOUR),
        "DAY" => (|it| it.day().into(), DAY),
        "DOW" | "ISODOW" => (|it| it.weekday().number_from_monday().into(), DAY),
        "DOY" => (|it| it.ordinal().into(), DAY),
        "WEEK" => (|it| it.iso_week().week().into(), DAY),
        "MONTH" => (|it| it.month().into(), DAY),
        "QUARTER" => (|it| it.quarter().into(), DAY),
        "YEAR" => (|it| it.year().into(), DAY),
        "ISOYEAR" => (|it| it.iso_week().year().into(), DAY),
        "DECADE" => (|it| it.year().div_euclid(10).into(), DAY),
        "CENTURY" => (|it| (it.year() + 99).div_euclid(100).into(), DAY),
        "MILLENNIUM" => (|it| (it.year() + 999).div_euclid(1000).into(), DAY),
        _ => return Err(invalid(format!("{name:?} is not a field of a time; use HOUR, DAY, DOW, MONTH and so on"))),
    })
}

/// What a function does with its time, once its other arguments are known.
pub enum Effect {
    Floor(Grain),
    /// Its result is the same for all times in one of these buckets.
    Within(Grain),
    Shift(Millis),
    /// It gives what the clocks of this zone show, as a time in UTC.
    Localize(Option<Zone>),
}

/// What the function `name` does to its time argument, and the index of that argument, if its effect is known.
pub fn effect(name: &str, call: &Call) -> Option<(usize, Effect)> {
    let within = |length, zone| Effect::Within(Grain { period: Period::Fixed { length, origin: 0 }, zone });
    Some(match name {
        "time_floor" => match period_buckets(call).ok()? {
            Buckets::Grain(grain) => (0, Effect::Floor(grain)),
            Buckets::Months { days, .. } => (0, Effect::Within(days)),
        },
        "date_trunc" => (1, Effect::Floor(unit_grain(call).ok()?)),
        "date_bin" => (1, Effect::Floor(stride_grain(call, 0, None).ok()?)),
        "time_bucket" => (1, Effect::Floor(stride_grain(call, TIME_BUCKET_ORIGIN, None).ok()?)),
        "calendar_bin" => (1, Effect::Floor(stride_grain(call, 0, call.query_zone()).ok()?)),
        "calendar_bucket" => (1, Effect::Floor(stride_grain(call, TIME_BUCKET_ORIGIN, call.query_zone()).ok()?)),
        "time_extract" => (0, within(field(call.text(1)).ok()?.1, call.zone(2).ok()?)),
        "time_format" => (0, within(Pattern::parse(call.optional_text(1)?).ok()?.finest(), call.zone(2).ok()?)),
        TO_CHAR => (0, within(Template::parse(call.optional_text(1)?).ok()?.finest, call.query_zone())),
        LOCAL_TO_CHAR => (0, within(Template::parse(call.optional_text(1)?).ok()?.finest, None)),
        LOCAL_TIME if call.optional_text(1).is_some() => (0, Effect::Localize(named_zone(call).ok()?.unless_utc())),
        "time_shift" if call.zone(3).ok()?.is_none() => {
            (0, Effect::Shift(Length::parse(call.text(1)).ok()?.fixed()?.checked_mul(call.optional_long(2)?)?))
        }
        "timestampadd" => {
            (2, Effect::Shift(Length::unit(call.text(0)).ok()?.fixed()?.checked_mul(call.optional_long(1)?)?))
        }
        "add_interval" if call.optional_long(1)? == 0 => (0, Effect::Shift(call.optional_long(2)?)),
        _ => return None,
    })
}
