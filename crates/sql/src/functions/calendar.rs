//! Reading times, zones and periods, and moving through the calendar.

use crate::{
    error::{classify, invalid, unsupported},
    typing::intervals::NANOS_PER_MILLI,
};
pub use baton_types::time_text::{parse_time, read_time};
use baton_types::{
    Grain, Interval, Millis, QueryError, Zone,
    time::{DAY, HOUR, MINUTE, Period, SECOND, add_to_date},
    time_text::{instant, read_offset},
};
use chrono::{DateTime, Datelike, FixedOffset};
use datafusion::{
    arrow::compute::kernels::cast_utils::parse_interval_month_day_nano,
    error::{DataFusionError, Result},
};

/// Monday, 5 January 1970, from which weeks are counted.
const FIRST_MONDAY: Millis = 4 * DAY;

pub fn out_of_range() -> DataFusionError {
    invalid("a time is out of range; times lie in the years 1 to 9999")
}

/// Takes a name like `Asia/Kolkata`, or an offset in whole hours like `-08:00`. UTC is `None`.
pub fn parse_zone(name: &str) -> Result<Option<Zone>, QueryError> {
    let by_offset = || match read_offset(name)? {
        // The `Etc/GMT` zones have the opposite sign: `Etc/GMT+8` is `-08:00`.
        offset if offset % HOUR == 0 => Zone::named(&format!("Etc/GMT{:+}", -offset / HOUR)),
        _ => None,
    };
    match Zone::named(name).or_else(by_offset) {
        Some(zone) => Ok(zone.unless_utc()),
        None => Err(QueryError::Invalid(format!("there is no time zone {name:?}; use a name such as Asia/Kolkata"))),
    }
}

/// Parses a time, and applies `round` to it if a fraction of a millisecond was dropped.
pub fn round_time(text: &str, zone: Option<Zone>, round: fn(Millis) -> Millis) -> Result<Millis> {
    match read_time(text, zone) {
        Some((time, inexact)) => Ok(if inexact { round(time) } else { time }),
        None => Err(invalid(format!("{text:?} is not a time; write it like 2027-01-04 08:00:00"))),
    }
}

/// Whether a text is the same time in any zone.
pub fn has_offset(text: &str) -> bool {
    let [in_utc, elsewhere] = [None, Zone::named("Etc/GMT+1")].map(|zone| parse_time(text, zone));
    in_utc == elsewhere
}

pub fn interval(text: &str, zone: Option<Zone>) -> Result<Interval> {
    let wrong = || invalid(format!("{text:?} is not an interval; write it like 2027-01-04/P1D"));
    let (start, end) = text.split_once('/').ok_or_else(wrong)?;
    // Druid's clients say "always" with years of nine digits.
    let time = |text: &str| match text.split_once('-') {
        Some(("", _)) => Ok(Interval::ALL.from),
        Some((year, _)) if year.len() > 4 && year.parse::<u32>().is_ok() => Ok(Interval::ALL.to),
        _ => round_time(text, zone, |time| time + 1),
    };
    // A period is counted from the time as it is written, even if the zone's clocks skip that time.
    let moved = |text: &str, period: &str, times| {
        let (length, time) = (Length::parse(period)?, time(text)?);
        let wall =
            if has_offset(text) { zone.unwrap_or_default().wall(time) } else { round_time(text, None, |it| it + 1)? };
        length.add_to_wall(time, wall, times, zone)
    };
    let (from, to) = match (start.starts_with(['P', 'p']), end.starts_with(['P', 'p'])) {
        (true, _) => (moved(end, start, -1)?, time(end)?),
        (_, true) => (time(start)?, moved(start, end, 1)?),
        _ => (time(start)?, time(end)?),
    };
    if from <= to { Ok(Interval::new(from, to)) } else { Err(wrong()) }
}

/// Takes `start/end`, `start/period` or `period/end`, as `TIME_IN_INTERVAL` does.
pub fn parse_interval(text: &str) -> Result<Interval, QueryError> {
    interval(text, None).map_err(classify)
}

/// The buckets of `TIME_FLOOR` with these arguments.
pub fn parse_grain(period: &str, origin: Option<Millis>, zone: Option<Zone>) -> Result<Grain, QueryError> {
    match Length::parse(period).and_then(|length| length.buckets(origin, zone)).map_err(classify)? {
        Buckets::Grain(grain) => Ok(grain),
        Buckets::Months { .. } => Err(classify(unaligned_months())),
    }
}

pub fn local(time: Millis, zone: Option<Zone>) -> Result<DateTime<FixedOffset>> {
    zone.unwrap_or_default().local(time).ok_or_else(out_of_range)
}

/// What the zone's clocks show at `time`, as a time in UTC. A day starts at midnight even if the clocks skip that.
pub fn wall_time(time: Millis, zone: Option<Zone>) -> Millis {
    let Some(zone) = zone else { return time };
    let wall = zone.wall(time);
    let midnight = wall - wall.rem_euclid(DAY);
    if zone.wall(time - 1) < midnight { midnight } else { wall }
}

fn unaligned_months() -> DataFusionError {
    unsupported("only TIME_FLOOR and TIME_CEIL take buckets of months or years that do not follow the calendar's")
}

/// How `TIME_FLOOR` cuts time.
pub enum Buckets {
    Grain(Grain),
    /// Months that a [`Grain`] cannot count, such as a fiscal year. Each bucket is made of whole `days`.
    Months {
        months: i64,
        origin: Millis,
        days: Grain,
    },
}

impl Buckets {
    pub fn containing(&self, time: Millis) -> Result<Interval> {
        let (months, origin, days) = match self {
            Self::Grain(grain) => return Ok(grain.bucket(time)),
            Self::Months { months, origin, days } => (*months, *origin, days),
        };
        let start = |bucket| Length { months, ..Length::default() }.add_to(origin, bucket, days.zone);
        let start = |bucket| start(bucket).map(|start| days.floor(start));
        let mut bucket = (month_number(time, days.zone)? - month_number(origin, days.zone)?).div_euclid(months);
        if start(bucket)? > time {
            bucket -= 1;
        }
        Ok(Interval::new(start(bucket)?, start(bucket + 1)?))
    }
}

/// Counts months from the year 0.
pub fn month_number(time: Millis, zone: Option<Zone>) -> Result<i64> {
    local(time, zone).map(|it| i64::from(it.year()) * 12 + i64::from(it.month()))
}

/// A length of time. Months and days are counted on the wall clock, and the rest as time that passes.
#[derive(Clone, Copy, Default)]
pub struct Length {
    pub months: i64,
    pub days: i64,
    pub millis: Millis,
    /// How many of the days were written as weeks. `P1W` and `P7D` are equally long, but their buckets differ.
    pub weeks: i64,
}

impl Length {
    /// Takes an ISO 8601 period such as `P1M` or `PT0.5S`.
    pub fn parse(text: &str) -> Result<Self> {
        let read = || {
            let (mut length, mut in_time) = (Self::default(), false);
            let parts = text.strip_prefix(['P', 'p']).filter(|rest| !rest.is_empty())?;
            for part in parts.to_ascii_uppercase().split_inclusive(|c: char| c.is_ascii_alphabetic()) {
                let (number, unit) = part.split_at_checked(part.len() - 1)?;
                let count = || number.parse::<i32>().ok().map(i64::from);
                let (field, amount) = match (unit, in_time) {
                    ("T", false) if number.is_empty() => {
                        in_time = true;
                        continue;
                    }
                    ("Y", false) => (&mut length.months, 12 * count()?),
                    ("M", false) => (&mut length.months, count()?),
                    ("W", false) => {
                        length.weeks = count()?;
                        (&mut length.days, 7 * length.weeks)
                    }
                    ("D", false) => (&mut length.days, count()?),
                    ("H", true) => (&mut length.millis, HOUR * count()?),
                    ("M", true) => (&mut length.millis, MINUTE * count()?),
                    ("S", true) => (&mut length.millis, (number.parse::<f64>().ok()? * 1e3).round() as i64),
                    _ => return None,
                };
                *field = field.checked_add(amount)?;
            }
            Some(length)
        };
        read().ok_or_else(|| invalid(format!("{text:?} is not a period; write it like PT15M, PT1H, P1D or P3M")))
    }

    /// Takes the text of an `INTERVAL`, such as `15 minutes` or `300s`. A number without a unit is months, and stored
    /// expressions rely on that, so the planner adds the unit.
    pub fn in_words(text: &str) -> Result<Self> {
        match parse_interval_month_day_nano(text) {
            Ok(it) if it.nanoseconds % NANOS_PER_MILLI == 0 => {
                let millis = it.nanoseconds / NANOS_PER_MILLI;
                Ok(Self { months: it.months.into(), days: it.days.into(), millis, weeks: 0 })
            }
            _ => Err(invalid(format!("{text:?} is not an interval of whole milliseconds; write it like 15 minutes"))),
        }
    }

    /// Takes a word such as `hour`.
    pub fn unit(name: &str) -> Result<Self> {
        let (months, days, millis) = match name.to_ascii_lowercase().trim_end_matches('s') {
            "millisecond" => (0, 0, 1),
            "second" => (0, 0, SECOND),
            "minute" => (0, 0, MINUTE),
            "hour" => (0, 0, HOUR),
            "day" => (0, 1, 0),
            "week" => (0, 7, 0),
            "month" => (1, 0, 0),
            "quarter" => (3, 0, 0),
            "year" => (12, 0, 0),
            "decade" => (120, 0, 0),
            "century" => (1_200, 0, 0),
            "millennium" => (12_000, 0, 0),
            _ => {
                return Err(invalid(format!(
                    "{name:?} is not a unit of time; use second, minute, hour, day and so on"
                )));
            }
        };
        Ok(Self { months, days, millis, weeks: days / 7 })
    }

    /// The length in milliseconds if every day has 24 hours, or `None` if the length includes months.
    pub fn fixed(self) -> Option<Millis> {
        self.days.checked_mul(DAY)?.checked_add(self.millis).filter(|_| self.months == 0)
    }

    /// Adds this length to `time`, `times` times over, on the calendar of `zone`.
    pub fn add_to(self, time: Millis, times: i64, zone: Option<Zone>) -> Result<Millis> {
        self.add_to_wall(time, zone.unwrap_or_default().wall(time), times, zone)
    }

    /// As [`Self::add_to`], where `wall` is `time` on the wall clock.
    fn add_to_wall(self, time: Millis, wall: Millis, times: i64, zone: Option<Zone>) -> Result<Millis> {
        let add = || {
            let (months, days) = (self.months.checked_mul(times)?, self.days.checked_mul(times)?);
            let moved = match (months, days) {
                (0, 0) => time,
                _ => zone.unwrap_or_default().instant(add_to_date(wall, months, days)?),
            };
            moved.checked_add(self.millis.checked_mul(times)?)
        };
        add().ok_or_else(out_of_range)
    }

    /// Like [`Self::grain`], but months may have any origin, and without one they are counted from 1970, as in Druid.
    pub fn buckets(self, origin: Option<Millis>, zone: Option<Zone>) -> Result<Buckets> {
        if self.months == 0 {
            return self.grain(origin, zone).map(Buckets::Grain);
        }
        let calendar = self.grain(None, zone)?;
        let origin = origin.or_else(|| instant(DateTime::UNIX_EPOCH.naive_utc(), zone)).ok_or_else(out_of_range)?;
        if calendar.floor(origin) == origin {
            return Ok(Buckets::Grain(calendar));
        }
        let days = Self { days: 1, ..Self::default() }.grain(Some(origin), zone)?;
        Ok(Buckets::Months { months: self.months, origin, days })
    }

    /// Buckets of this length, one of which starts at `origin`. Without one, as in Druid, a single week starts
    /// on Monday, and any other length is counted from Thursday, 1 January 1970: `P7D` and `P2W` too.
    pub fn grain(self, origin: Option<Millis>, zone: Option<Zone>) -> Result<Grain> {
        let wall = origin.map(|it| zone.unwrap_or_default().wall(it));
        let period = match (self.fixed(), self.months) {
            (Some(length), _) if (1..=Interval::ALL.length()).contains(&length) => {
                let is_one_week = (self.weeks, self.days, self.millis) == (1, 7, 0);
                let origin = wall.unwrap_or(if is_one_week { FIRST_MONDAY } else { 0 });
                Period::Fixed { length, origin: origin.rem_euclid(length) }
            }
            (None, months @ 1..=12_000) if (self.days, self.millis) == (0, 0) => Period::Months(months as u16),
            _ => {
                return Err(invalid(
                    "a bucket's period must be positive, and either months and years or shorter units",
                ));
            }
        };
        if wall.is_some_and(|wall| Grain { period, zone: None }.floor(wall) != wall) {
            return Err(unaligned_months());
        }
        Ok(Grain { period, zone })
    }
}
