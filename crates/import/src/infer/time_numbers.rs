//! What a number means as a time, if nothing says so, and whether all the numbers of a column mean it alike.
//!
//! Each number is judged by itself, and a placeholder speaks for nothing. One that looks otherwise than the column reads it
//! passes only if more of the others show that it does so by chance.

use baton_types::{
    Interval, Millis,
    convert::{LIKELY_TIMES, PLAUSIBLE_TIMES, TimeUnit},
    time::DAY,
};
use chrono::{DateTime, Datelike, NaiveDate};
use std::{collections::BTreeMap, ops::Range};

/// Smaller numbers, such as 0 and -1, stand for no time in particular.
const SMALLEST_TELLING: u64 = 1_000;
/// The first number of nine digits. As seconds, it is in 1973.
const SMALLEST_EPOCH_TIME: u64 = 100_000_000;
/// The years 1 to 9999 in any zone.
const WRITTEN_TIMES: Range<Millis> = Interval::ALL.from - DAY..Interval::ALL.to + DAY;

/// What a number looks like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Look {
    /// A date in this pattern.
    Date(&'static str),
    /// This is the largest unit in which it is a plausible time.
    Count(TimeUnit),
    /// In this unit it is a placeholder far from the present, such as the last day of 9999.
    Far(TimeUnit),
    /// It may count days, or the seconds of about 1970.
    Small,
}

impl Look {
    /// `None` for a number that tells nothing.
    pub fn of(number: i64) -> Option<Self> {
        let size = number.unsigned_abs();
        if size < SMALLEST_TELLING
            || size + 1 == 10u64.pow((size + 1).ilog10())
            || is_zone_offset(size)
            || [i32::MIN.into(), i32::MAX.into(), u32::MAX.into()].contains(&number)
        {
            return None;
        }
        if let Some(pattern) = date_pattern(number) {
            return Some(Self::Date(pattern));
        }
        if size < SMALLEST_EPOCH_TIME {
            return Some(Self::Small);
        }
        TimeUnit::ALL.into_iter().find_map(|unit| match unit.millis(number) {
            time if PLAUSIBLE_TIMES.contains(&time) => Some(Self::Count(unit)),
            time => (WRITTEN_TIMES.contains(&time) && is_turn_of_year(time)).then_some(Self::Far(unit)),
        })
    }

    /// The `format` of a column for such numbers, or what they are if there is none.
    pub fn format(self) -> &'static str {
        match self {
            Self::Date(pattern) => pattern,
            Self::Count(unit) | Self::Far(unit) => unit.format(),
            Self::Small => "counts of days, as spreadsheets keep dates",
        }
    }
}

/// Whether it is the start of 1970 in some zone, in seconds or milliseconds. That is a placeholder, as 0 is.
fn is_zone_offset(size: u64) -> bool {
    [900, 900_000].into_iter().any(|quarter_hour| size.is_multiple_of(quarter_hour) && size / quarter_hour <= 14 * 4)
}

/// Placeholders are on the first or the last day of a year, or on the day before, as that of spreadsheets is.
fn is_turn_of_year(time: Millis) -> bool {
    DateTime::from_timestamp_millis(time).is_some_and(|it| matches!((it.month(), it.day()), (1, 1) | (12, 30 | 31)))
}

fn date_pattern(number: i64) -> Option<&'static str> {
    const LONGEST: &str = "yyyyMMddHHmmss";
    let digits = number.checked_ilog10()? + 1;
    let pattern = LONGEST.get(..digits as usize).filter(|_| digits >= 6 && digits % 2 == 0)?;
    let two_before = |end: u32| Some((number / 10i64.pow(digits.checked_sub(end)?) % 100) as u32);
    let [hour, minute, second] = [10, 12, 14].map(|end| two_before(end).unwrap_or(0));
    let (year, day) = (number / 10i64.pow(digits - 4), two_before(8));
    let date = NaiveDate::from_ymd_opt(year as i32, two_before(6)?, day.unwrap_or(1))?;
    let time = date.and_hms_opt(hour, minute, second)?.and_utc().timestamp_millis();
    let is_date = match digits {
        // Otherwise epoch seconds of the years 2027 to 2033 would be taken for hours.
        10 => LIKELY_TIMES.contains(&time),
        8 => PLAUSIBLE_TIMES.contains(&time) || is_turn_of_year(time),
        _ => PLAUSIBLE_TIMES.contains(&time) || (year == 9999 && is_turn_of_year(time)),
    };
    is_date.then_some(pattern)
}

/// The least and the greatest of some numbers, and how many they are.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Span(i64, i64, u64);

fn widen(spans: &mut BTreeMap<Look, Span>, look: Look, more: Span) {
    let span = spans.entry(look).or_insert(Span(more.0, more.1, 0));
    *span = Span(span.0.min(more.0), span.1.max(more.1), span.2 + more.2);
}

/// What the numbers of one column look like. Their order makes no difference.
#[derive(Clone, Debug, Default)]
pub struct TimeNumbers {
    all: BTreeMap<Look, Span>,
    /// Without those that may be placeholders.
    firm: BTreeMap<Look, Span>,
}

impl TimeNumbers {
    pub fn add(&mut self, number: i64) {
        let Some(look) = Look::of(number) else { return };
        widen(&mut self.all, look, Span(number, number, 1));
        let is_firm = !matches!(look, Look::Count(unit) if is_turn_of_year(unit.millis(number)));
        if is_firm {
            widen(&mut self.firm, look, Span(number, number, 1));
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.all.iter().for_each(|(look, span)| widen(&mut self.all, *look, *span));
        other.firm.iter().for_each(|(look, span)| widen(&mut self.firm, *look, *span));
    }

    /// Whether the numbers that look like `inner` lie among more that look like `outer`. In a series of such times,
    /// some look otherwise by chance.
    fn surround(&self, outer: Look, inner: Look) -> bool {
        let spans = self.firm.get(&outer).zip(self.all.get(&inner));
        spans.is_some_and(|(outer, it)| outer.0 < it.0 && it.1 < outer.1 && it.2 < outer.2)
    }

    /// What some numbers look like that a guess of this `format` might store as other times.
    pub fn doubts_of_guess(&self, format: Option<&str>) -> impl Iterator<Item = Look> {
        let named = format.unwrap_or(TimeUnit::Milli.format());
        let unit = TimeUnit::ALL.into_iter().find(|unit| unit.format() == named);
        let is_safe = move |look: Look, Span(least, greatest, _): Span| match (look, unit) {
            // A pattern rejects a number that is too short for it.
            (Look::Small, None) => true,
            (Look::Date(_) | Look::Count(_) | Look::Far(_), _) if look.format() == named => true,
            (_, None) => false,
            // Without a format, a number that is too large for milliseconds is read by its size.
            (Look::Count(own), _) => {
                format.is_none()
                    && own > TimeUnit::Milli
                    && [least, greatest].iter().all(|it| LIKELY_TIMES.contains(&own.millis(*it)))
            }
            (_, Some(unit)) => self.surround(Look::Count(unit), look),
        };
        self.all.iter().filter(move |(look, span)| !is_safe(**look, **span)).map(|(look, _)| *look)
    }
}
