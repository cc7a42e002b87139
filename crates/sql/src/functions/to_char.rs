//! The templates of PostgreSQL's `TO_CHAR`, for times. DataFusion's function of that name takes `strftime`'s instead.

use crate::error::invalid;
use baton_types::{
    Millis, Zone,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use chrono::{DateTime, Datelike, FixedOffset, Timelike};
use datafusion::error::Result;
use std::fmt::Write;

type Time = DateTime<FixedOffset>;

#[derive(Clone, Copy)]
enum Field {
    /// With the digits to which it is padded.
    Number(usize, fn(&Time) -> i64),
    /// With its width, and its `strftime` pattern. It takes the case in which the template names it.
    Word(usize, &'static str),
    Offset,
    ZoneName,
    Unsupported,
}

/// Each keyword, with a length of wall time over which it does not change. A keyword comes before those that it starts with.
const KEYWORDS: &[(&str, Millis, Field)] = &[
    ("HH24", HOUR, Field::Number(2, |it| it.hour().into())),
    ("HH12", HOUR, Field::Number(2, |it| it.hour12().1.into())),
    ("HH", HOUR, Field::Number(2, |it| it.hour12().1.into())),
    ("MI", MINUTE, Field::Number(2, |it| it.minute().into())),
    ("SSSSS", SECOND, Field::Number(1, |it| it.num_seconds_from_midnight().into())),
    ("SSSS", SECOND, Field::Number(1, |it| it.num_seconds_from_midnight().into())),
    ("SS", SECOND, Field::Number(2, |it| it.second().into())),
    ("MS", 1, Field::Word(0, "%3f")),
    ("FF3", 1, Field::Word(0, "%3f")),
    ("US", 1, Field::Word(0, "%6f")),
    ("FF6", 1, Field::Word(0, "%6f")),
    ("AM", HOUR, Field::Word(0, "%p")),
    ("PM", HOUR, Field::Word(0, "%p")),
    ("Y,YYY", DAY, Field::Unsupported),
    ("YYYY", DAY, Field::Number(4, |it| it.year().into())),
    ("YYY", DAY, Field::Number(3, |it| i64::from(it.year()) % 1_000)),
    ("YY", DAY, Field::Number(2, |it| i64::from(it.year()) % 100)),
    ("Y", DAY, Field::Number(1, |it| i64::from(it.year()) % 10)),
    ("IYYY", DAY, Field::Number(4, |it| it.iso_week().year().into())),
    ("IYY", DAY, Field::Number(3, |it| i64::from(it.iso_week().year()) % 1_000)),
    ("IY", DAY, Field::Number(2, |it| i64::from(it.iso_week().year()) % 100)),
    ("IW", DAY, Field::Number(2, |it| it.iso_week().week().into())),
    ("IDDD", DAY, Field::Number(3, |it| (7 * it.iso_week().week0() + it.weekday().number_from_monday()).into())),
    ("ID", DAY, Field::Number(1, |it| it.weekday().number_from_monday().into())),
    ("I", DAY, Field::Number(1, |it| i64::from(it.iso_week().year()) % 10)),
    ("MONTH", DAY, Field::Word(9, "%B")),
    ("MON", DAY, Field::Word(0, "%b")),
    ("MM", DAY, Field::Number(2, |it| it.month().into())),
    ("DAY", DAY, Field::Word(9, "%A")),
    ("DY", DAY, Field::Word(0, "%a")),
    ("DDD", DAY, Field::Number(3, |it| it.ordinal().into())),
    ("DD", DAY, Field::Number(2, |it| it.day().into())),
    ("D", DAY, Field::Number(1, |it| it.weekday().number_from_sunday().into())),
    ("WW", DAY, Field::Number(2, |it| (it.ordinal0() / 7 + 1).into())),
    ("W", DAY, Field::Number(1, |it| (it.day0() / 7 + 1).into())),
    ("Q", DAY, Field::Number(1, |it| it.quarter().into())),
    ("CC", DAY, Field::Number(2, |it| (i64::from(it.year()) + 99) / 100)),
    ("J", DAY, Field::Number(1, |it| i64::from(it.num_days_from_ce()) + JULIAN_DAYS_BEFORE_OUR_ERA)),
    ("TZH", SECOND, Field::Word(0, "%:::z")),
    ("TZM", SECOND, Field::Number(2, |it| i64::from(it.offset().local_minus_utc()).abs() / 60 % 60)),
    ("TZ", SECOND, Field::ZoneName),
    ("OF", SECOND, Field::Offset),
    ("FF1", 1, Field::Unsupported),
    ("FF2", 1, Field::Unsupported),
    ("FF4", 1, Field::Unsupported),
    ("FF5", 1, Field::Unsupported),
    ("FX", 1, Field::Unsupported),
    ("RM", 1, Field::Unsupported),
    ("AD", 1, Field::Unsupported),
    ("BC", 1, Field::Unsupported),
    ("A.D.", 1, Field::Unsupported),
    ("B.C.", 1, Field::Unsupported),
    ("A.M.", 1, Field::Unsupported),
    ("P.M.", 1, Field::Unsupported),
];
/// The only keywords that may mix cases.
const CAPITALISED: [&str; 4] = ["Month", "Mon", "Day", "Dy"];
const JULIAN_DAYS_BEFORE_OUR_ERA: i64 = 1_721_425;

#[derive(Clone, Copy)]
enum Case {
    Upper,
    Lower,
    Capitalised,
}

impl Case {
    /// If `text` starts with the keyword, takes it off, and returns the case that it is written in.
    fn take(text: &mut &str, keyword: &str) -> Option<Self> {
        let (written, rest) = text.split_at_checked(keyword.len()).filter(|it| it.0.eq_ignore_ascii_case(keyword))?;
        let case = match written {
            _ if written == keyword => Self::Upper,
            _ if written == keyword.to_ascii_lowercase() => Self::Lower,
            _ if CAPITALISED.contains(&written) => Self::Capitalised,
            _ => return None,
        };
        *text = rest;
        Some(case)
    }

    fn apply(self, text: &str) -> String {
        match self {
            Self::Upper => text.to_ascii_uppercase(),
            Self::Lower => text.to_ascii_lowercase(),
            Self::Capitalised => text.into(),
        }
    }
}

enum Item {
    Character(char),
    /// `ordinal` is the case of a suffix such as `st`.
    Field {
        field: Field,
        case: Case,
        is_padded: bool,
        ordinal: Option<Case>,
    },
}

pub struct Template {
    items: Vec<Item>,
    /// A length of wall time over which the text does not change.
    pub finest: Millis,
    /// Whether it has `TH` or `FM` where they do not work as in PostgreSQL. Only stored expressions may have that.
    pub has_odd_modifier: bool,
}

impl Template {
    pub fn parse(mut text: &str) -> Result<Self> {
        let (mut template, mut is_quoted) = (Self { items: Vec::new(), finest: DAY, has_odd_modifier: false }, false);
        loop {
            let mut rest = text;
            // `TM` asks for the locale's names, which are English here, without padding.
            let (is_filled, is_translated) =
                (Case::take(&mut rest, "FM").is_some(), Case::take(&mut rest, "TM").is_some());
            let keyword = KEYWORDS.iter().find_map(|it| Some((it, Case::take(&mut rest, it.0)?)));
            if let Some((&(name, length, field), case)) = keyword.filter(|_| !is_quoted) {
                if matches!(field, Field::Unsupported) {
                    return Err(invalid(format!("TO_CHAR does not take {name}; put plain text in double quotes")));
                }
                let is_padded = !(is_filled || is_translated && matches!(field, Field::Word(..)));
                let ordinal = Case::take(&mut rest, "TH");
                let is_fraction = length < SECOND;
                template.has_odd_modifier |=
                    ordinal.is_some() && (is_fraction || name == "TZM") || is_filled && name == "TZM";
                template.items.push(Item::Field { field, case, is_padded, ordinal });
                (template.finest, text) = (template.finest.min(length), rest);
                continue;
            }
            let mut characters = text.chars();
            match characters.next() {
                None => return Ok(template),
                Some('"') => is_quoted = !is_quoted,
                Some('\\') if is_quoted || characters.as_str().starts_with('"') => {
                    template.items.push(Item::Character(characters.next().unwrap_or('\\')));
                }
                Some(other) => template.items.push(Item::Character(other)),
            }
            text = characters.as_str();
        }
    }

    /// `zone` is `None` for a time that has none.
    pub fn write(&self, time: Time, zone: Option<Zone>) -> String {
        let mut text = String::new();
        for item in &self.items {
            let (field, case, is_padded, ordinal) = match *item {
                Item::Field { field, case, is_padded, ordinal } => (field, case, is_padded, ordinal),
                Item::Character(character) => {
                    text.push(character);
                    continue;
                }
            };
            let width = |full: usize| if is_padded { full } else { 0 };
            match field {
                Field::Number(digits, number) => {
                    _ = write!(text, "{:01$}", number(&time), width(digits));
                    text.extend(ordinal.map(|case| case.apply(ordinal_suffix(number(&time)))));
                }
                Field::Word(letters, pattern) => {
                    _ = write!(text, "{:1$}", case.apply(&time.format(pattern).to_string()), width(letters));
                }
                Field::Offset => {
                    let minutes = time.offset().local_minus_utc() / 60;
                    _ = write!(text, "{}{:02$}", if minutes < 0 { '-' } else { '+' }, minutes.abs() / 60, width(2));
                    text.extend((minutes % 60 != 0).then(|| format!(":{:02}", minutes.abs() % 60)));
                }
                Field::ZoneName => text.extend(zone.map(|it| case.apply(&it.abbreviation(time.timestamp_millis())))),
                Field::Unsupported => {}
            }
        }
        text
    }
}

fn ordinal_suffix(number: i64) -> &'static str {
    match (number % 100, number % 10) {
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    }
}
