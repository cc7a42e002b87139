//! Patterns in the letters of Joda-Time, as in `yyyy-MM-dd HH:mm`, for `TIME_FORMAT`, `TIME_PARSE` and a column's `format`.

use super::{cursor::Cursor, instant, week_date};
use crate::{
    Millis, QueryError, Zone, ZoneRules,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use chrono::{DateTime, Datelike, FixedOffset, NaiveDate, Timelike};

/// A year of two digits is one of the hundred that start here. Joda's hundred move with the clock; a query's must not.
const FIRST_TWO_DIGIT_YEAR: i32 = 1950;
/// Joda's year for a month or a day that comes without one. It is a leap year, so that 29 February can be read.
const DEFAULT_YEAR: i32 = 2000;
/// The most digits that Joda reads as a year.
const YEAR_DIGITS: usize = 9;
/// No zone has a longer name.
const MAX_ZONE_NAME_BYTES: usize = 40;

const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const WEEKDAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
/// The letters of a month or a weekday that make its short name.
const SHORT_NAME: usize = 3;

/// The abbreviations that Joda reads, each with the zone that Joda takes it for, and the hours by which it is ahead of UTC.
const ABBREVIATIONS: [(&str, &str, i64); 11] = [
    ("UTC", "UTC", 0),
    ("UT", "UTC", 0),
    ("GMT", "UTC", 0),
    ("EST", "America/New_York", -5),
    ("EDT", "America/New_York", -4),
    ("CST", "America/Chicago", -6),
    ("CDT", "America/Chicago", -5),
    ("MST", "America/Denver", -7),
    ("MDT", "America/Denver", -6),
    ("PST", "America/Los_Angeles", -8),
    ("PDT", "America/Los_Angeles", -7),
];

/// A field of a time that a pattern's letters can stand for.
#[derive(Clone, Copy, PartialEq)]
enum Field {
    Year,
    /// The year that the ISO week belongs to.
    WeekYear,
    Month,
    MonthName,
    Week,
    DayOfYear,
    Day,
    Weekday,
    WeekdayName,
    /// AM or PM.
    HalfDay,
    /// The hour on a clock of `cycle` hours. It shows `first` to `first + cycle - 1`.
    Hour {
        first: u32,
        cycle: u32,
    },
    Minute,
    Second,
    Fraction,
    Offset,
    ZoneName,
    ZoneAbbreviation,
}

impl Field {
    /// What a run of `count` of this letter stands for.
    fn of(letter: char, count: usize) -> Option<Self> {
        Some(match (letter, count) {
            ('y' | 'Y', _) => Self::Year,
            ('x', _) => Self::WeekYear,
            ('M', 1 | 2) => Self::Month,
            ('M', _) => Self::MonthName,
            ('w', _) => Self::Week,
            ('D', _) => Self::DayOfYear,
            ('d', _) => Self::Day,
            ('e', _) => Self::Weekday,
            ('E', _) => Self::WeekdayName,
            ('a', _) => Self::HalfDay,
            ('H', _) => Self::Hour { first: 0, cycle: 24 },
            ('k', _) => Self::Hour { first: 1, cycle: 24 },
            ('K', _) => Self::Hour { first: 0, cycle: 12 },
            ('h', _) => Self::Hour { first: 1, cycle: 12 },
            ('m', _) => Self::Minute,
            ('s', _) => Self::Second,
            ('S', _) => Self::Fraction,
            ('Z', 1 | 2) => Self::Offset,
            ('Z', _) => Self::ZoneName,
            ('z', _) => Self::ZoneAbbreviation,
            _ => return None,
        })
    }

    /// A length of wall time over which it does not change, a day at most.
    fn unit(self) -> Millis {
        match self {
            Self::HalfDay | Self::Hour { .. } => HOUR,
            Self::Minute => MINUTE,
            Self::Second | Self::Offset | Self::ZoneAbbreviation => SECOND,
            Self::Fraction => 1,
            _ => DAY,
        }
    }

    fn is_number(self) -> bool {
        use Field::*;
        !matches!(self, MonthName | WeekdayName | HalfDay | Offset | ZoneName | ZoneAbbreviation)
    }

    fn write(self, count: usize, time: &DateTime<FixedOffset>, zone: Zone) -> String {
        let number = |number: u32| {
            let digits = number.to_string();
            "0".repeat(count.saturating_sub(digits.len())) + &digits
        };
        let year = |year: i32| match count {
            2 => number(year.unsigned_abs() % 100),
            _ if year < 0 => format!("-{}", number(year.unsigned_abs())),
            _ => number(year.unsigned_abs()),
        };
        let name = |name: &str| if count > SHORT_NAME { name.to_owned() } else { name[..SHORT_NAME].to_owned() };
        match self {
            Self::Year => year(time.year()),
            Self::WeekYear => year(time.iso_week().year()),
            Self::Month => number(time.month()),
            Self::MonthName => name(MONTHS[time.month0() as usize]),
            Self::Week => number(time.iso_week().week()),
            Self::DayOfYear => number(time.ordinal()),
            Self::Day => number(time.day()),
            Self::Weekday => number(time.weekday().number_from_monday()),
            Self::WeekdayName => name(WEEKDAYS[time.weekday().num_days_from_monday() as usize]),
            Self::HalfDay => time.format("%p").to_string(),
            Self::Hour { first, cycle } => number((time.hour() + cycle - first) % cycle + first),
            Self::Minute => number(time.minute()),
            Self::Second => number(time.second()),
            Self::Fraction => {
                let millis = format!("{:03}", time.timestamp_subsec_millis());
                millis.chars().chain(std::iter::repeat('0')).take(count).collect()
            }
            Self::Offset => time.format(if count == 1 { "%z" } else { "%:z" }).to_string(),
            Self::ZoneName => zone.name().to_owned(),
            Self::ZoneAbbreviation => zone.abbreviation(time.timestamp_millis()),
        }
    }
}

enum Part {
    Literal(String),
    /// A field, and how often its letter is repeated.
    Field(Field, usize),
}

/// A parsed pattern, which can both write and read times.
pub struct Pattern {
    parts: Vec<Part>,
    rules: ZoneRules,
}

impl Pattern {
    pub fn parse(text: &str) -> Result<Self, QueryError> {
        let mut parts = Vec::new();
        let mut quoted = false;
        let mut letters = text.chars().peekable();
        while let Some(letter) = letters.next() {
            if letter == '\'' && letters.next_if_eq(&'\'').is_none() {
                quoted = !quoted;
            } else if quoted || !letter.is_ascii_alphabetic() {
                match parts.last_mut() {
                    Some(Part::Literal(literal)) => literal.push(letter),
                    _ => parts.push(Part::Literal(letter.into())),
                }
            } else {
                let count = 1 + std::iter::from_fn(|| letters.next_if_eq(&letter)).count();
                let field = Field::of(letter, count).ok_or_else(|| {
                    QueryError::Unsupported(format!("the pattern {text:?} has {letter:?}, which is not supported"))
                })?;
                parts.push(Part::Field(field, count));
            }
        }
        Ok(Self { parts, rules: ZoneRules::NEWEST })
    }

    /// The same pattern, reading the zones that texts name by other rules than the newest.
    pub fn under(self, rules: ZoneRules) -> Self {
        Self { rules, ..self }
    }

    /// The shortest unit that it shows, a day at most.
    pub fn finest(&self) -> Millis {
        let unit = |part: &Part| if let Part::Field(field, _) = part { field.unit() } else { DAY };
        self.parts.iter().map(unit).min().unwrap_or(DAY)
    }

    /// Whether a text in this pattern has a zone's name or abbreviation.
    pub fn names_a_zone(&self) -> bool {
        self.parts.iter().any(|part| matches!(part, Part::Field(Field::ZoneName | Field::ZoneAbbreviation, _)))
    }

    /// Writes `time`, which is [local](Zone::local) to `zone`.
    pub fn write(&self, time: DateTime<FixedOffset>, zone: Zone) -> String {
        let mut text = String::new();
        for part in &self.parts {
            match part {
                Part::Literal(literal) => text += literal,
                Part::Field(field, count) => text += &field.write(*count, &time, zone),
            }
        }
        text
    }

    /// Reads a time that is written in this pattern. `zone` counts unless the text has a zone or an offset of its own.
    /// As in Joda, an abbreviation stands for a zone and not an offset, so `PST` in July is summer time.
    pub fn read(&self, text: &str, zone: Option<Zone>) -> Option<Millis> {
        self.fields(text, zone)?.time()
    }

    /// Reads an event's time, which must not be stored as another. An abbreviation stands for its offset, `yyyy` needs four
    /// digits, and AM or PM must agree with the hour.
    pub fn read_strictly(&self, text: &str) -> Option<Millis> {
        let fields = self.fields(text, None)?;
        let halves_differ =
            fields.hour_of_day.zip(fields.is_afternoon).is_some_and(|(hour, is_pm)| is_pm != (hour >= 12));
        if fields.has_short_year || halves_differ {
            return None;
        }
        Fields { offset: fields.offset.or(fields.abbreviated_offset), ..fields }.time()
    }

    /// As [`super::read_nanos`], for a time that is written in this pattern.
    pub fn read_nanos(&self, text: &str) -> Option<i64> {
        self.fields(text, None)?.nanos
    }

    fn fields(&self, text: &str, zone: Option<Zone>) -> Option<Fields> {
        let mut text = Cursor(text);
        let mut fields = Fields { zone, rules: self.rules, ..Fields::default() };
        for (place, part) in self.parts.iter().enumerate() {
            match part {
                Part::Literal(literal) => text.word(literal).then_some(())?,
                Part::Field(field, count) => {
                    let abuts_number =
                        matches!(self.parts.get(place + 1), Some(Part::Field(next, _)) if next.is_number());
                    fields.read(*field, *count, abuts_number, &mut text)?;
                }
            }
        }
        text.0.is_empty().then_some(fields)
    }
}

/// What has been read of a time.
#[derive(Default)]
struct Fields {
    year: Option<i32>,
    week_year: Option<i32>,
    /// The pattern asks for a whole year, and the text has fewer than four digits for it.
    has_short_year: bool,
    month: Option<u32>,
    week: Option<u32>,
    day_of_year: Option<u32>,
    day: Option<u32>,
    /// Monday is 1.
    weekday: Option<u32>,
    is_afternoon: Option<bool>,
    hour_of_day: Option<u32>,
    hour_of_half_day: u32,
    minute: u32,
    second: u32,
    millis: u32,
    nanos: Option<i64>,
    offset: Option<Millis>,
    abbreviated_offset: Option<Millis>,
    zone: Option<Zone>,
    /// For a zone that the text names.
    rules: ZoneRules,
}

impl Fields {
    /// A number may have fewer digits than the pattern has letters, and a name may be short or whole.
    fn read(&mut self, field: Field, count: usize, abuts_number: bool, text: &mut Cursor) -> Option<()> {
        match field {
            Field::Year => self.year = Some(self.read_year(text, count, abuts_number)?),
            Field::WeekYear => self.week_year = Some(self.read_year(text, count, abuts_number)?),
            Field::Month => self.month = Some(text.number(2)?),
            Field::MonthName => self.month = Some(read_name(text, &MONTHS)?),
            Field::Week => self.week = Some(text.number(count.max(2))?),
            Field::DayOfYear => self.day_of_year = Some(text.number(count.max(3))?),
            Field::Day => self.day = Some(text.number(count.max(2))?),
            Field::Weekday => self.weekday = Some(text.number(count)?),
            Field::WeekdayName => self.weekday = Some(read_name(text, &WEEKDAYS)?),
            Field::HalfDay => self.is_afternoon = Some(["AM", "PM"].into_iter().find(|half| text.word(half))? == "PM"),
            Field::Hour { first, cycle } => {
                let hour = text.number(count.max(2)).filter(|hour| (first..first + cycle).contains(hour))? % cycle;
                if cycle == 24 {
                    self.hour_of_day = Some(hour);
                } else {
                    self.hour_of_half_day = hour;
                }
            }
            Field::Minute => self.minute = text.number(count.max(2))?,
            Field::Second => self.second = text.number(count.max(2))?,
            Field::Fraction => {
                self.nanos = text.nanos_of_fraction(count);
                self.millis = text.fraction(count, SECOND)?.0 as u32;
            }
            Field::Offset => self.offset = Some(text.offset()?),
            Field::ZoneName => self.zone = Some(read_zone_name(text, self.rules)?),
            Field::ZoneAbbreviation => {
                let (_, zone, hours) = ABBREVIATIONS.into_iter().find(|(name, ..)| text.word(name))?;
                (self.zone, self.abbreviated_offset) = (Zone::named_under(zone, self.rules), Some(hours * HOUR));
            }
        }
        Some(())
    }

    /// Fields that were left out are the first of their kind. Fields that contradict each other give no date.
    fn date(&self) -> Option<NaiveDate> {
        let has_day = [self.month, self.week, self.day_of_year, self.day, self.weekday].iter().any(Option::is_some);
        let year = self.year.or(self.week_year).unwrap_or(if has_day { DEFAULT_YEAR } else { 1970 });
        let is_week_date = self.week.is_some() || (self.week_year.is_some() && self.month.is_none());
        let date = if let Some(day) = self.day_of_year {
            NaiveDate::from_yo_opt(year, day)?
        } else if is_week_date && self.day.is_none() {
            week_date(self.week_year.unwrap_or(year), self.week.unwrap_or(1), self.weekday.unwrap_or(1))?
        } else {
            NaiveDate::from_ymd_opt(year, self.month.unwrap_or(1), self.day.unwrap_or(1))?
        };
        let checks = [
            (self.month, date.month()),
            (self.day, date.day()),
            (self.week, date.iso_week().week()),
            (self.weekday, date.weekday().number_from_monday()),
        ];
        checks.into_iter().all(|(read, actual)| read.is_none_or(|read| read == actual)).then_some(date)
    }

    fn time(&self) -> Option<Millis> {
        let hour =
            self.hour_of_day.unwrap_or(self.hour_of_half_day + if self.is_afternoon == Some(true) { 12 } else { 0 });
        let wall = self.date()?.and_hms_milli_opt(hour, self.minute, self.second, self.millis)?;
        match self.offset {
            Some(offset) => Some(wall.and_utc().timestamp_millis() - offset),
            None => instant(wall, self.zone),
        }
    }

    /// A year has as many digits as there are, unless another number follows at once, as in `yyyyMMdd`.
    fn read_year(&mut self, text: &mut Cursor, count: usize, abuts_number: bool) -> Option<i32> {
        let digits = text.digits(if abuts_number { count } else { count.max(YEAR_DIGITS) })?;
        let year: i32 = digits.parse().ok()?;
        if count == 2 && digits.len() == 2 {
            return Some(FIRST_TWO_DIGIT_YEAR + (year - FIRST_TWO_DIGIT_YEAR).rem_euclid(100));
        }
        self.has_short_year |= count > 2 && digits.len() < 4;
        Some(year)
    }
}

/// The place of the name among `names`, from 1.
fn read_name(text: &mut Cursor, names: &[&str]) -> Option<u32> {
    let place = names.iter().position(|name| text.word(name) || text.word(&name[..SHORT_NAME]))?;
    Some(place as u32 + 1)
}

/// Takes the longest name of a zone that the text starts with.
fn read_zone_name(text: &mut Cursor, rules: ZoneRules) -> Option<Zone> {
    let zone = (1..=MAX_ZONE_NAME_BYTES).rev().find_map(|length| Zone::named_under(text.0.get(..length)?, rules))?;
    text.word(zone.name()).then_some(zone)
}
