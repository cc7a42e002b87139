//! Reads a value that an event gave in another type than its column's. It converts if nothing is lost: `"12"` and `12.0`
//! fit a long, and `12.5` does not. Times are the exception, in that digits finer than a millisecond are dropped.
//!
//! A checkpoint that is rebuilt from the log must get the same rows, so what these functions accept may change only with a
//! new [`Decoding`].

use crate::{
    Interval, Millis,
    shaping::Decoding,
    time_text::{self, Pattern},
};
use chrono::DateTime;
use std::{ops::Range, sync::LazyLock};

/// The years 1990 to 2199. A number can be in this range in one unit at most, so its size tells its unit.
pub const LIKELY_TIMES: Range<Millis> = 631_152_000_000..7_258_118_400_000;
/// The years 1800 to 2199. A pattern also takes `1/2/27` as a day of the year 27, and `4711` as a year.
pub const PLAUSIBLE_TIMES: Range<Millis> = -5_364_662_400_000..LIKELY_TIMES.end;
/// The start of the year 1000. An earlier year in one of [`USUAL_PATTERNS`] is more likely a day or a month.
const FOUR_DIGIT_YEARS: Millis = -30_610_224_000_000;
/// The length of the shortest whole date, `2027-1-5`. SQL takes `2027` as a time too, but an event hardly means that.
const SHORTEST_DATE_BYTES: usize = 8;
/// No time that is written in a usual way is longer.
const LONGEST_TIME_BYTES: usize = 100;

/// Ways to write a time that cannot be misread, beside ISO 8601 and RFC 2822. `01/05/2027` is not one of them.
static USUAL_PATTERNS: LazyLock<Vec<Pattern>> = LazyLock::new(|| {
    let patterns = [
        "yyyyMMdd'T'HHmmssZ",
        "yyyyMMdd'T'HHmmss",
        "yyyyMMddHHmmss",
        "yyyyMMdd",
        "yyyy/MM/dd HH:mm:ss.SSSSSSSSS",
        "yyyy/MM/dd HH:mm:ss",
        "yyyy/MM/dd",
        "dd/MMM/yyyy:HH:mm:ss Z",
        "EEE MMM dd HH:mm:ss Z yyyy",
    ];
    patterns.into_iter().map(|text| Pattern::parse(text).expect("these patterns are valid")).collect()
});

/// What an event's value should have been, to follow the word "expected".
pub type Expected = &'static str;

/// What a time that is written as a number counts, since 1970. Larger units come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeUnit {
    Second,
    Milli,
    Micro,
    Nano,
}

impl TimeUnit {
    pub const ALL: [Self; 4] = [Self::Second, Self::Milli, Self::Micro, Self::Nano];

    /// The `format` of a column whose times are in this unit.
    pub fn format(self) -> &'static str {
        match self {
            Self::Second => "epoch_s",
            Self::Milli => "epoch_ms",
            Self::Micro => "epoch_us",
            Self::Nano => "epoch_ns",
        }
    }

    /// Rounds down to a millisecond.
    #[inline]
    pub fn millis(self, count: i64) -> Millis {
        match self {
            Self::Second => count.saturating_mul(1_000),
            Self::Milli => count,
            Self::Micro => count.div_euclid(1_000),
            Self::Nano => count.div_euclid(1_000_000),
        }
    }

    /// Rounds down to a millisecond. `None` if `number` is not a decimal number, or is far too large.
    pub fn read(self, number: &str) -> Option<Millis> {
        shift_decimal(number, self.places()).map(|it| it.floor)
    }

    /// The nanoseconds that [`Self::read`] drops. After 2261, these are whole microseconds.
    pub fn read_nanos(self, number: &str) -> Option<i64> {
        let below = |digits: u32| {
            let count = shift_decimal(number, self.places() + i64::from(digits))?.floor;
            Some(count.rem_euclid(10_i64.pow(digits)) * 10_i64.pow(6 - digits))
        };
        below(6).or_else(|| below(3))
    }

    /// How many nanoseconds it has.
    pub fn nanos(self) -> u64 {
        self.millis(1_000_000).unsigned_abs()
    }

    /// It has ten to the power of this many milliseconds.
    fn places(self) -> i64 {
        match self {
            Self::Second => 3,
            Self::Milli => 0,
            Self::Micro => -3,
            Self::Nano => -6,
        }
    }
}

/// A decimal number, rounded down to an integer, and whether that lost nothing.
struct Shifted {
    floor: i64,
    is_exact: bool,
}

/// A decimal number times ten to the `places`. It never passes through a double, which would round large numbers.
fn shift_decimal(number: &str, places: i64) -> Option<Shifted> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.bytes().chain(fraction.bytes());
    if whole.len() + fraction.len() == 0 || !digits.clone().all(|digit| digit.is_ascii_digit()) {
        return None;
    }
    let mut before_point = whole.len() as i64 + i64::from(exponent.parse::<i32>().ok()?) + places;
    let mut size = 0u64;
    let mut is_exact = true;
    for digit in digits {
        if before_point > 0 {
            size = size.checked_mul(10)?.checked_add((digit - b'0').into())?;
            before_point -= 1;
        } else {
            is_exact &= digit == b'0';
        }
    }
    if size > 0 && before_point > 0 {
        size = size.checked_mul(10u64.checked_pow(before_point.try_into().ok()?)?)?;
    }
    let floor = if mantissa.starts_with('-') {
        0i64.checked_sub_unsigned(size)?.checked_sub((!is_exact).into())?
    } else {
        size.try_into().ok()?
    };
    Some(Shifted { floor, is_exact })
}

pub fn long(text: &str) -> Result<i64, Expected> {
    shift_decimal(text, 0).filter(|it| it.is_exact).map(|it| it.floor).ok_or("a whole number within 64 bits")
}

pub fn double(text: &str) -> Result<f64, Expected> {
    text.parse().ok().filter(|value: &f64| value.is_finite()).ok_or("a number within the range of a double")
}

/// A whole double is written with all its digits, since the shortest that stand for a large one are another integer.
pub fn text_of_double(double: f64) -> String {
    if double.fract() == 0.0 { format!("{double:.1}") } else { double.to_string() }
}

pub fn boolean(text: &str) -> Result<bool, Expected> {
    match long(text) {
        Ok(number @ (0 | 1)) => Ok(number == 1),
        _ if text.eq_ignore_ascii_case("true") => Ok(true),
        _ if text.eq_ignore_ascii_case("false") => Ok(false),
        _ => Err("true, false, 1 or 0"),
    }
}

pub fn time_in_range(time: Option<Millis>) -> Result<Millis, Expected> {
    time.filter(|time| Interval::ALL.contains(*time)).ok_or("a time in the years 1 to 9999")
}

/// Reads a number in the one unit that makes it one of the [`LIKELY_TIMES`].
fn time_by_size(number: &str) -> Option<Millis> {
    TimeUnit::ALL.into_iter().filter_map(|unit| unit.read(number)).find(|time| LIKELY_TIMES.contains(time))
}

/// Reads a number as a time, for a column without a `format`. An integer is milliseconds if it can be. The size of any
/// other number tells its unit.
pub fn time_of_number(number: &str) -> Result<Millis, Expected> {
    time_in_range(number.parse().ok()).or_else(|_| time_in_range(time_by_size(number).or(long(number).ok())))
}

/// Reads text as a time, for a column without a `format`. A time without a zone is in UTC.
pub fn time_of_text(text: &str) -> Result<Millis, Expected> {
    time_of_text_by(Decoding::NEWEST, text)
}

pub fn time_of_text_by(decoding: Decoding, text: &str) -> Result<Millis, Expected> {
    // These words change the time before them, and must not be dropped as the name of a zone would be.
    let is_qualified = || [" BC", " BCE", " AM", " PM"].iter().any(|word| text.ends_with(word));
    let time = match DateTime::parse_from_rfc3339(text) {
        Ok(time) => Some(time.timestamp_millis()),
        Err(_) if decoding >= Decoding::V0_3_1 && (is_qualified() || time_text::is_easily_misread(text)) => None,
        Err(_) if (SHORTEST_DATE_BYTES..=LONGEST_TIME_BYTES).contains(&text.len()) => unusual_time(text),
        Err(_) => None,
    };
    time_in_range(Some(time.ok_or(
        "milliseconds since 1970, or a time such as 2027-01-04T08:00:00Z; for other forms, a column needs a format",
    )?))
}

fn unusual_time(text: &str) -> Option<Millis> {
    let by_pattern = |pattern: &Pattern| pattern.read(text, None).filter(|time| *time >= FOUR_DIGIT_YEARS);
    time_text::parse_time(without_zone_name(text), None)
        .or_else(|| time_by_size(text))
        .or_else(|| Some(DateTime::parse_from_rfc2822(text).ok()?.timestamp_millis()))
        .or_else(|| USUAL_PATTERNS.iter().find_map(by_pattern))
}

/// Removes the zone's name that Java and Go write after an offset, as in `+01:00[Europe/Paris]` and `+0100 CET`.
fn without_zone_name(text: &str) -> &str {
    let has_offset = |time: &&str| time.split_once(':').is_some_and(|(_, rest)| rest.contains(['+', '-', 'Z']));
    let name_start = if text.ends_with(']') {
        text.rfind('[')
    } else {
        text.rfind(' ').filter(|space| text[space + 1..].bytes().all(|it| it.is_ascii_uppercase()))
    };
    name_start.map(|start| &text[..start]).filter(has_offset).unwrap_or(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_convert_only_if_nothing_is_lost() {
        for twelve in ["12", "+12", "012", "12.0", "12.", "1.2e1", "1200E-2", "0.000012e6"] {
            assert_eq!(long(twelve), Ok(12), "{twelve}");
        }
        assert_eq!(long("9007199254740993.0"), Ok(9_007_199_254_740_993));
        assert_eq!((long("-9223372036854775808"), long("0e99999")), (Ok(i64::MIN), Ok(0)));
        for unfit in ["", "-", ".", "12.5", " 12", "1e19", "9223372036854775808", "1e-400", "0x1", "1_0", "NaN", "1e"] {
            assert!(long(unfit).is_err(), "{unfit}");
        }
        assert!(["inf", "NaN", "1e400", ""].iter().all(|text| double(text).is_err()));
        assert_eq!(["1", "0", "True", "2"].map(|text| boolean(text).ok()), [Some(true), Some(false), Some(true), None]);
        assert_eq!(TimeUnit::Micro.read("-1"), Some(-1));
    }

    #[test]
    fn a_pattern_stores_no_event_at_another_time() {
        for (pattern, text, meant) in [
            ("yyyy-MM-dd HH:mm z", "2024-11-03 01:30 EDT", Some("2024-11-03T05:30Z")),
            ("yyyy-MM-dd HH:mm z", "2024-11-03 01:30 EST", Some("2024-11-03T06:30Z")),
            ("yyyy-MM-dd HH:mm z", "2024-07-01 12:00 MST", Some("2024-07-01T19:00Z")),
            ("M/d/yyyy H:mm a", "3/5/2024 15:00 PM", Some("2024-03-05T15:00Z")),
            ("M/d/yyyy H:mm a", "3/5/2024 3:00 PM", None),
            ("M/d/yyyy H:mm a", "3/5/2024 12:00 AM", None),
            ("M/d/yyyy", "3/5/24", None),
            ("M/d/yy", "3/5/24", Some("2024-03-05")),
        ] {
            let meant = meant.map(|it| time_of_text(it).unwrap());
            assert_eq!(Pattern::parse(pattern).unwrap().read_strictly(text), meant, "{text}");
        }
    }

    #[test]
    fn the_usual_ways_to_write_a_time() {
        const TIME: Millis = 1_799_049_600_000;
        for number in ["1799049600000", "1799049600000.0", "1799049600.0", "1799049600000000", "1799049600000000999"] {
            assert_eq!(time_of_number(number), Ok(TIME), "{number}");
        }
        assert_eq!(time_of_number("1799049600"), Ok(1_799_049_600), "an integer is milliseconds");
        let texts = "2027-01-04T08:00:00Z|2027-01-04T09:00:00.000999+01:00|2027-01-04T08:00:00+0000|2027-01-04T08:00:00|\
            2027-01-04 08:00:00|2027-01-04 08:00|2027-01-04 08:00:00,000|2027-01-04 08:00:00 UTC|2027-01-04 03:00:00-05|\
            2027-01-04 09:00:00 +0100 CET|2027-01-04T09:00+01:00[Europe/Paris]|20270104T080000Z|20270104080000|\
            2027/01/04 08:00:00|Mon, 04 Jan 2027 08:00:00 GMT|04/Jan/2027:00:00:00 -0800|Mon Jan 04 08:00:00 +0000 2027|\
            2027-01-04-08:00|2027-01-04 -08:00|2027-01-04-08|2027-01-04T03-05:00|\
            1799049600|1799049600.0|1799049600000|1799049600000000000";
        texts.split('|').for_each(|text| assert_eq!(time_of_text(text), Ok(TIME), "{text}"));
        assert_eq!(["2027-01-04", "20270104"].map(time_of_text), [Ok(TIME - 8 * crate::time::HOUR); 2]);
        for misread in ["2027-01-04 08-15", "2027-01-04T08-15", "2027-01-04 08.15", "2027-01-04T08:15.30"] {
            assert!(time_of_text(misread).is_err() && time_of_text_by(Decoding::V0_3, misread).is_ok(), "{misread}");
        }
        for unclear in ["", "2027", "01/04/2027", "04/01/27", "2027-02-30", "2027-01-04 08:00:00 CET", "123456789"] {
            assert!(time_of_text(unclear).is_err(), "{unclear}");
        }
    }
}
