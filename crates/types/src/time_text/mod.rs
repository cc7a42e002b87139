//! Times as text: ISO 8601, and Joda-Time's patterns. SQL's functions and ingestion read them alike.

mod cursor;
mod pattern;

pub use pattern::Pattern;

use crate::{
    Millis, Zone,
    time::{HOUR, MINUTE, SECOND},
};
use chrono::{NaiveDate, NaiveDateTime, NaiveTime, TimeDelta, Weekday};
use cursor::Cursor;

/// The nanoseconds by which a time with a decimal sign in its seconds is beyond its millisecond. `None` if it has no such digits.
pub fn read_nanos(text: &str) -> Option<i64> {
    let mut signs = text.match_indices(['.', ',']).map(|(at, _)| at);
    let sign = signs.find(|at| text[..*at].ends_with(|it: char| it.is_ascii_digit()));
    Cursor(&text[sign? + 1..]).nanos_of_fraction(usize::MAX)
}

/// How far a clock is ahead of UTC, from a text such as `Z` or `+05:30`.
pub fn read_offset(text: &str) -> Option<Millis> {
    let mut text = Cursor(text);
    text.offset().filter(|_| text.0.is_empty())
}

/// Takes ISO 8601, with a space or a `T`, and cut short anywhere after the year. `zone` counts unless it has an offset.
///
/// As in Druid, a field after the year may lack its leading zero, and the last field of the time may have a fraction.
pub fn parse_time(text: &str, zone: Option<Zone>) -> Option<Millis> {
    read_time(text, zone).map(|(time, _)| time)
}

/// As [`parse_time`], but also says whether a fraction of a millisecond was dropped.
pub fn read_time(text: &str, zone: Option<Zone>) -> Option<(Millis, bool)> {
    let mut text = Cursor(text.trim());
    let midnight = read_date(&mut text)?.and_time(NaiveTime::MIN);
    let (millis, inexact) = if text.word("T") || text.word(" ") { read_time_of_day(&mut text)? } else { (0, false) };
    let wall = midnight + TimeDelta::milliseconds(millis);
    let time = match text.0.trim_start() {
        "" => instant(wall, zone)?,
        offset => wall.and_utc().timestamp_millis() - read_offset(offset)?,
    };
    Some((time, inexact))
}

/// The day in a text that has an offset.
#[derive(Clone, Copy)]
pub struct OffsetDay {
    pub day: NaiveDate,
    /// Whether a time of day is written too.
    pub has_clock: bool,
    /// Whether that is midnight, or there is none.
    pub is_midnight: bool,
}

/// The day that is written, if the text's offset moves it in `zone`: to another day, or away from midnight.
pub fn day_with_foreign_offset(text: &str, zone: Option<Zone>) -> Option<OffsetDay> {
    let (written @ OffsetDay { day, is_midnight, .. }, _) = before_offset(text)?;
    let (time, start) = (parse_time(text, zone)?, instant(day.and_time(NaiveTime::MIN), zone)?);
    let end = if is_midnight { start + 1 } else { instant(day.succ_opt()?.and_time(NaiveTime::MIN), zone)? };
    (!(start..end).contains(&time)).then_some(written)
}

/// The text of a time without its offset, if it has one.
pub fn without_offset(text: &str) -> Option<&str> {
    before_offset(text).map(|(_, start)| start)
}

/// What is written before a text's offset, and that part of the text.
fn before_offset(text: &str) -> Option<(OffsetDay, &str)> {
    let text = text.trim();
    let mut rest = Cursor(text);
    let day = read_date(&mut rest)?;
    let has_clock = (rest.word("T") || rest.word(" ")) && rest.0.starts_with(|it: char| it.is_ascii_digit());
    let is_midnight = !has_clock || read_time_of_day(&mut rest)? == (0, false);
    read_offset(rest.0.trim_start())?;
    Some((OffsetDay { day, has_clock, is_midnight }, text[..text.len() - rest.0.len()].trim_end()))
}

/// Whether a text that ISO 8601 reads is more likely a clock's time with other separators: `08-15` would have an offset of 15
/// hours, and `08.15` would be nine minutes past eight. Only seconds may have a fraction, and a negative offset after an hour needs
/// a colon. A date alone may have one, since midnight at `-08:15` is the same instant as 08:15 in UTC.
pub fn is_easily_misread(text: &str) -> bool {
    let mut text = Cursor(text.trim());
    if read_date(&mut text).is_none() || !text.0.starts_with(['T', 't', ' ']) {
        return false;
    }
    let clock = text.0.trim_start_matches(['T', 't', ' ']);
    let rest = clock.trim_start_matches(|it: char| it.is_ascii_digit() || it == ':');
    let fields = clock[..clock.len() - rest.len()].split_terminator(':').count();
    fields < 3 && rest.starts_with(['.', ',']) || fields == 1 && rest.starts_with('-') && !rest.contains(':')
}

/// Takes `2024-03-05`, `2024-W10-2` or `2024-065`.
fn read_date(text: &mut Cursor) -> Option<NaiveDate> {
    let year = text.digits(4).filter(|digits| digits.len() == 4)?.parse().ok()?;
    if let Some(week) = text.number_after("-W", 2) {
        return week_date(year, week, text.number_after("-", 1).unwrap_or(1));
    }
    if !text.word("-") {
        return NaiveDate::from_yo_opt(year, 1);
    }
    match text.digits(3)? {
        day if day.len() == 3 => NaiveDate::from_yo_opt(year, day.parse().ok()?),
        month => NaiveDate::from_ymd_opt(year, month.parse().ok()?, text.number_after("-", 2).unwrap_or(1)),
    }
}

/// A day of an ISO week. Monday is 1.
fn week_date(year: i32, week: u32, weekday: u32) -> Option<NaiveDate> {
    let from_monday = u8::try_from(weekday.checked_sub(1)?).ok()?;
    NaiveDate::from_isoywd_opt(year, week, Weekday::try_from(from_monday).ok()?)
}

/// The time since midnight, and whether a fraction of a millisecond was dropped.
fn read_time_of_day(text: &mut Cursor) -> Option<(Millis, bool)> {
    let mut millis = 0;
    let mut last_unit = None;
    for (separator, unit, limit) in [("", HOUR, 24), (":", MINUTE, 60), (":", SECOND, 60)] {
        let Some(number) = text.number_after(separator, 2) else { break };
        if number >= limit {
            return None;
        }
        millis += i64::from(number) * unit;
        last_unit = Some(unit);
    }
    let (fraction, inexact) = match last_unit {
        Some(unit) if text.word(".") || text.word(",") => text.fraction(usize::MAX, unit)?,
        _ => (0, false),
    };
    Some((millis + fraction, inexact))
}

/// When the clock first shows `wall`. A time that the clock skipped is read with the offset from before the skip.
pub fn instant(wall: NaiveDateTime, zone: Option<Zone>) -> Option<Millis> {
    let wall = wall.and_utc().timestamp_millis();
    Some(zone.map_or(wall, |zone| zone.instant(wall)))
}
