//! Reading and writing times, zones and periods, and moving through the calendar.

use crate::error::{classify, invalid, unsupported};
use baton_types::{
    Grain, Interval, Millis, QueryError,
    time::{DAY, HOUR, MINUTE, Period, SECOND},
};
use chrono::{
    DateTime, Months, NaiveDate, NaiveDateTime, TimeZone,
    format::{Parsed, StrftimeItems},
};
use chrono_tz::Tz;
use datafusion::error::{DataFusionError, Result};

pub fn out_of_range() -> DataFusionError {
    invalid("a time is out of range; times lie in the years 1 to 9999")
}

/// Takes a name like `Asia/Kolkata`, or an offset in whole hours like `-08:00`. UTC is `None`.
pub fn parse_zone(name: &str) -> Result<Option<Tz>, QueryError> {
    let by_offset = || match read_offset(name)? {
        // These names count westwards.
        offset if offset % HOUR == 0 => format!("Etc/GMT{:+}", -offset / HOUR).parse().ok(),
        _ => None,
    };
    match name.parse::<Tz>().ok().or_else(by_offset) {
        Some(Tz::UTC | Tz::Etc__UTC | Tz::GMT | Tz::Etc__GMT | Tz::Etc__GMTPlus0) => Ok(None),
        Some(zone) => Ok(Some(zone)),
        None => Err(QueryError::Invalid(format!("there is no time zone {name:?}; use a name such as Asia/Kolkata"))),
    }
}

fn digits(text: &str) -> Option<u32> {
    text.bytes().try_fold(0, |sum, byte| byte.is_ascii_digit().then(|| sum * 10 + u32::from(byte - b'0')))
}

fn read_offset(text: &str) -> Option<Millis> {
    let (sign, rest) = match text.split_at_checked(1)? {
        ("Z", "") | ("U", "TC") => return Some(0),
        ("+", rest) => (1, rest),
        ("-", rest) => (-1, rest),
        _ => return None,
    };
    let (hours, minutes) = rest.split_at_checked(2)?;
    let minutes = Some(minutes.strip_prefix(':').unwrap_or(minutes)).filter(|it| matches!(it.len(), 0 | 2))?;
    let (hours, minutes) = (digits(hours).filter(|it| *it < 24)?, digits(minutes).filter(|it| *it < 60)?);
    Some(sign * (i64::from(hours) * HOUR + i64::from(minutes) * MINUTE))
}

/// Takes ISO 8601, with a space or a `T`, and cut short anywhere after the year. `zone` counts unless it has an offset.
pub fn parse_time(text: &str, zone: Option<Tz>) -> Option<Millis> {
    read_time(text, zone).map(|(time, _)| time)
}

/// Also says whether a fraction of a millisecond was dropped.
pub fn read_time(text: &str, zone: Option<Tz>) -> Option<(Millis, bool)> {
    let (year, mut rest) = text.trim().split_at_checked(4)?;
    let mut fields = [1, 1, 0, 0, 0];
    for (field, separators) in fields.iter_mut().zip([&b"-"[..], b"-", b"T ", b":", b":"]) {
        let Some(number) = rest.get(1..3).filter(|_| separators.contains(&rest.as_bytes()[0])).and_then(digits) else {
            break;
        };
        (*field, rest) = (number, &rest[3..]);
    }
    let (mut millis, mut inexact) = (0, false);
    if let Some(fraction) = rest.strip_prefix('.').filter(|_| text.trim().len() - rest.len() == 19) {
        let length = fraction.bytes().take_while(u8::is_ascii_digit).count();
        let (whole, finer) = fraction[..length].split_at(length.min(3));
        millis = digits(whole)? * 10_u32.pow(3 - whole.len() as u32);
        (inexact, rest) = (finer.bytes().any(|byte| byte != b'0'), &fraction[length..]);
    }
    let [month, day, hour, minute, second] = fields;
    let wall =
        NaiveDate::from_ymd_opt(digits(year)? as i32, month, day)?.and_hms_milli_opt(hour, minute, second, millis)?;
    let time = match rest.trim_start() {
        "" => instant(wall, zone)?,
        offset => wall.and_utc().timestamp_millis() - read_offset(offset)?,
    };
    Some((time, inexact))
}

/// `round` is applied if a fraction of a millisecond was dropped.
pub fn round_time(text: &str, zone: Option<Tz>, round: fn(Millis) -> Millis) -> Result<Millis> {
    match read_time(text, zone) {
        Some((time, inexact)) => Ok(if inexact { round(time) } else { time }),
        None => Err(invalid(format!("{text:?} is not a time; write it like 2027-01-04 08:00:00"))),
    }
}

pub fn interval(text: &str, zone: Option<Tz>) -> Result<Interval> {
    let wrong = || invalid(format!("{text:?} is not an interval; write it like 2027-01-04/P1D"));
    let (start, end) = text.split_once('/').ok_or_else(wrong)?;
    // Druid's clients say "always" with years of nine digits.
    let time = |text: &str| match text.split_once('-') {
        Some(("", _)) => Ok(Interval::ALL.from),
        Some((year, _)) if year.len() > 4 && year.parse::<u32>().is_ok() => Ok(Interval::ALL.to),
        _ => round_time(text, zone, |time| time + 1),
    };
    let (from, to) = match (start.starts_with(['P', 'p']), end.starts_with(['P', 'p'])) {
        (true, _) => (Length::parse(start)?.add_to(time(end)?, -1, zone)?, time(end)?),
        (_, true) => (time(start)?, Length::parse(end)?.add_to(time(start)?, 1, zone)?),
        _ => (time(start)?, time(end)?),
    };
    if from <= to { Ok(Interval::new(from, to)) } else { Err(wrong()) }
}

/// Takes `start/end`, `start/period` or `period/end`, as `TIME_IN_INTERVAL` does.
pub fn parse_interval(text: &str) -> Result<Interval, QueryError> {
    interval(text, None).map_err(classify)
}

/// The buckets of `TIME_FLOOR` with these arguments.
pub fn parse_grain(period: &str, origin: Option<Millis>, zone: Option<Tz>) -> Result<Grain, QueryError> {
    Length::parse(period).and_then(|length| length.grain(origin, zone)).map_err(classify)
}

pub fn local(time: Millis, zone: Option<Tz>) -> Result<DateTime<Tz>> {
    Ok(DateTime::from_timestamp_millis(time).ok_or_else(out_of_range)?.with_timezone(&zone.unwrap_or(Tz::UTC)))
}

/// When the clock first shows `wall`. A time that the clock skipped is read with the offset from before the skip.
fn instant(wall: NaiveDateTime, zone: Option<Tz>) -> Option<Millis> {
    let Some(zone) = zone else { return Some(wall.and_utc().timestamp_millis()) };
    let first = |wall: NaiveDateTime| zone.from_local_datetime(&wall).earliest().map(|it| it.timestamp_millis());
    first(wall).or_else(|| Some(first(wall.checked_sub_days(chrono::Days::new(1))?)? + DAY))
}

/// A length of time. Months and days are counted on the wall clock, and the rest as time that passes.
#[derive(Clone, Copy, Default)]
pub struct Length {
    pub months: i64,
    pub days: i64,
    pub millis: Millis,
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
                    ("W", false) => (&mut length.days, 7 * count()?),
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
        Ok(Self { months, days, millis })
    }

    /// Unless it has months: its length where every day has 24 hours.
    pub fn fixed(self) -> Option<Millis> {
        self.days.checked_mul(DAY)?.checked_add(self.millis).filter(|_| self.months == 0)
    }

    pub fn add_to(self, time: Millis, times: i64, zone: Option<Tz>) -> Result<Millis> {
        let mut wall = local(time, zone)?.naive_local();
        let mut add = || {
            let (months, days) = (self.months.checked_mul(times)?, self.days.checked_mul(times)?);
            let step = Months::new(months.unsigned_abs().try_into().ok()?);
            wall = if months < 0 { wall.checked_sub_months(step)? } else { wall.checked_add_months(step)? };
            wall = wall.checked_add_signed(chrono::TimeDelta::try_days(days)?)?;
            let moved = if (months, days) == (0, 0) { time } else { instant(wall, zone)? };
            moved.checked_add(self.millis.checked_mul(times)?)
        };
        add().ok_or_else(out_of_range)
    }

    /// Buckets of this length, one of which starts at `origin`. By default weeks start on Monday, and others in 1970.
    pub fn grain(self, origin: Option<Millis>, zone: Option<Tz>) -> Result<Grain> {
        let wall =
            origin.map(|it| local(it, zone)).transpose()?.map(|it| it.naive_local().and_utc().timestamp_millis());
        let period = match (self.fixed(), self.months) {
            (Some(length), _) if (1..=Interval::ALL.length()).contains(&length) => {
                let weeks = self.millis == 0 && self.days % 7 == 0;
                Period::Fixed { length, origin: wall.unwrap_or(if weeks { -3 * DAY } else { 0 }).rem_euclid(length) }
            }
            (None, months @ 1..=12_000) if (self.days, self.millis) == (0, 0) => Period::Months(months as u16),
            _ => {
                return Err(invalid(
                    "a bucket's period must be positive, and either months and years or shorter units",
                ));
            }
        };
        if wall.is_some_and(|wall| Grain { period, zone: None }.floor(wall) != wall) {
            return Err(unsupported("buckets of months or years cannot have an origin of their own"));
        }
        Ok(Grain { period, zone })
    }
}

/// A pattern in the letters of Joda-Time, as in `yyyy-MM-dd HH:mm`.
pub struct Pattern {
    strftime: String,
    /// The shortest unit that it shows, a day at most.
    pub finest: Millis,
}

impl Pattern {
    pub fn parse(text: &str) -> Result<Self> {
        let (mut strftime, mut finest, mut quoted) = (String::new(), DAY, false);
        let mut letters = text.chars().peekable();
        while let Some(letter) = letters.next() {
            if letter == '\'' && letters.next_if_eq(&'\'').is_none() {
                quoted = !quoted;
            } else if quoted || !letter.is_ascii_alphabetic() {
                strftime.extend(std::iter::repeat_n(letter, if letter == '%' { 2 } else { 1 }));
            } else {
                let count = 1 + std::iter::from_fn(|| letters.next_if_eq(&letter)).count();
                let (code, unit) = Self::field(letter, count).ok_or_else(|| {
                    unsupported(format!("the pattern {text:?} has {letter:?}, which is not supported"))
                })?;
                strftime += if count == 1 && "mdHIMSjV".contains(code) { "%-" } else { "%" };
                strftime += code;
                finest = finest.min(unit);
            }
        }
        Ok(Self { strftime, finest })
    }

    fn field(letter: char, count: usize) -> Option<(&'static str, Millis)> {
        Some(match (letter, count) {
            ('y' | 'Y', 2) => ("y", DAY),
            ('y' | 'Y', _) => ("Y", DAY),
            ('x', _) => ("G", DAY),
            ('M', 1 | 2) => ("m", DAY),
            ('M', 3) => ("b", DAY),
            ('M', _) => ("B", DAY),
            ('w', _) => ("V", DAY),
            ('D', _) => ("j", DAY),
            ('d', _) => ("d", DAY),
            ('e', _) => ("u", DAY),
            ('E', 1..=3) => ("a", DAY),
            ('E', _) => ("A", DAY),
            ('a', _) => ("p", HOUR),
            ('H', _) => ("H", HOUR),
            ('h', _) => ("I", HOUR),
            ('m', _) => ("M", MINUTE),
            ('s', _) => ("S", SECOND),
            ('S', 3) => ("3f", 1),
            ('S', 6) => ("6f", 1),
            ('S', 9) => ("9f", 1),
            ('Z', 1) => ("z", SECOND),
            ('Z', 2) => (":z", SECOND),
            ('z', _) => ("Z", SECOND),
            _ => return None,
        })
    }

    pub fn write(&self, time: DateTime<Tz>) -> String {
        time.format(&self.strftime).to_string()
    }

    /// What the pattern leaves out is taken from the start of 1970.
    pub fn read(&self, text: &str, zone: Option<Tz>) -> Option<Millis> {
        let mut parsed = Parsed::new();
        let strftime = self.strftime.replace("%:z", "%#z").replace("%z", "%#z");
        chrono::format::parse(&mut parsed, text, StrftimeItems::new(&strftime)).ok()?;
        if parsed.to_naive_date().is_err() {
            let year = parsed.year_mod_100().is_none().then(|| parsed.set_year(1970));
            let _defaults_fail_where_set = (year, parsed.set_month(1), parsed.set_day(1));
        }
        let hour = parsed.hour_div_12().unwrap_or(0) * 12 + parsed.hour_mod_12().unwrap_or(0);
        let [minute, second, nanos] = [parsed.minute(), parsed.second(), parsed.nanosecond()].map(|it| it.unwrap_or(0));
        let wall = parsed.to_naive_date().ok()?.and_hms_nano_opt(hour, minute, second, nanos)?;
        match parsed.offset() {
            Some(seconds) => Some(wall.and_utc().timestamp_millis() - i64::from(seconds) * SECOND),
            None => instant(wall, zone),
        }
    }
}
