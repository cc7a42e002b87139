//! Which of the point and the comma is the decimal sign in cells such as `1.250` and `1,249.50`.
//!
//! Only a column's own cells in one file can show that. If they fit both signs, the sign is the point where commas separate the cells
//! and no column has decimal commas. Anywhere else the column needs a `format`. See journal/unclear-files.md.

use super::profile::Scalar;
use baton_decode::loses_digits_as_double;
use baton_types::{ColumnType, number_text::DecimalSign};
use std::{borrow::Cow, net::Ipv4Addr};

/// What spreadsheets put around a number.
const SIGNS_OF_AMOUNTS: [char; 8] = ['$', '€', '£', '¥', '₹', '%', '(', ')'];

/// What the values of a column are if they have a certain decimal sign.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Reading {
    #[default]
    Whole,
    Fractions,
    Text,
}

/// How the cells of one column write numbers.
#[derive(Clone, Copy, Default)]
pub struct Spelling {
    /// By [`DecimalSign`].
    readings: [Reading; 2],
    /// How many have digits, and otherwise only separators, symbols and a unit, as in `$1,249.50` or `12 kg`.
    amounts: u64,
    has_spaces: bool,
    /// Some has digits, and is no number even without its [`SIGNS_OF_AMOUNTS`], as `007` and `1.2.3` are not.
    has_code: bool,
    /// Some is a number with a point, a comma or one of those signs.
    has_written_number: bool,
    /// How many have a comma.
    with_comma: u64,
    /// Some is like `192.168.100.101`, and some other has a point or a comma without being such an address.
    has_address: bool,
    has_other_separators: bool,
    /// Some has more digits than a double keeps.
    pub has_long_numbers: bool,
    /// By [`DecimalSign`]: in some file the cells fit both signs, and may have this one.
    possible_signs: [bool; 2],
}

impl Spelling {
    pub fn add(&mut self, text: &str) {
        for (reading, sign) in self.readings.iter_mut().zip(DecimalSign::ALL).filter(|it| *it.0 != Reading::Text) {
            let plain = if are_digits(text) { Some(Cow::Borrowed(text)) } else { plain(text, sign).map(Cow::Owned) };
            self.has_long_numbers |= plain.as_deref().is_some_and(loses_digits_as_double);
            *reading = (*reading).max(match plain.as_deref().map(Scalar::of) {
                Some(Scalar::Integer) => Reading::Whole,
                Some(Scalar::Fraction) => Reading::Fractions,
                _ => Reading::Text,
            });
        }
        if !self.has_other_separators && text.contains(['.', ',']) {
            let is_address = text.parse::<Ipv4Addr>().is_ok();
            (self.has_address, self.has_other_separators) = (self.has_address || is_address, !is_address);
        }
        self.has_spaces = self.has_spaces || text.contains(' ');
        self.amounts += u64::from(is_amount(text));
        if !self.has_code && text.bytes().any(|byte| byte.is_ascii_digit()) {
            self.has_code = !is_number_within_signs(text);
            self.has_written_number |= text.contains(['.', ',']) || text.contains(SIGNS_OF_AMOUNTS);
        }
        self.with_comma += u64::from(text.contains(','));
    }

    pub fn merge(&mut self, other: &Self) {
        self.readings = [0, 1].map(|sign| self.readings[sign].max(other.readings[sign]));
        self.has_spaces |= other.has_spaces;
        self.has_code |= other.has_code;
        self.has_address |= other.has_address;
        self.has_other_separators |= other.has_other_separators;
        self.has_written_number |= other.has_written_number;
        self.amounts += other.amounts;
        self.with_comma += other.with_comma;
        self.has_long_numbers |= other.has_long_numbers;
        self.possible_signs = [0, 1].map(|sign| self.possible_signs[sign] || other.possible_signs[sign]);
    }

    fn fits(&self, sign: DecimalSign) -> bool {
        self.readings[sign as usize] != Reading::Text
    }

    fn are_addresses(&self) -> bool {
        self.has_address && !self.has_other_separators
    }

    /// Whether so many `values` are numbers only with decimal commas. Unless semicolons separate the cells, a few such as `3,17`
    /// among whole numbers are as likely to be lists.
    pub fn has_decimal_commas(&self, values: u64, has_semicolons: bool) -> bool {
        self.readings == [Reading::Text, Reading::Fractions] && (has_semicolons || self.with_comma * 2 >= values)
    }

    /// Notes that the cells so far are those of one file.
    pub fn end_file(&mut self, has_decimal_points: bool) {
        let is_ambiguous = !self.readings.contains(&Reading::Text) && self.readings.contains(&Reading::Fractions);
        if is_ambiguous && self.has_other_separators {
            self.possible_signs = [true, !has_decimal_points];
        }
    }

    /// Whether these are numbers, and each sign that fits all of them may misread those of some file.
    pub fn has_unclear_sign(&self) -> bool {
        match DecimalSign::ALL.map(|it| self.fits(it)) {
            [true, _] => self.possible_signs[DecimalSign::Comma as usize],
            [false, true] => self.possible_signs[DecimalSign::Point as usize],
            [false, false] => false,
        }
    }

    /// The type and the decimal sign of a column that needs a `format` to be read as numbers. `None` if its values are no numbers.
    pub fn formatted(&self, values: u64, has_semicolons: bool) -> Option<(ColumnType, DecimalSign)> {
        match self.readings {
            // Digits in groups that only plain spaces separate are as likely to be telephone numbers.
            [Reading::Whole, Reading::Whole] if self.has_spaces => None,
            [Reading::Whole, _] => Some((ColumnType::Long, DecimalSign::Point)),
            [Reading::Fractions, _] => Some((ColumnType::Double, DecimalSign::Point)),
            _ => self.has_decimal_commas(values, has_semicolons).then_some((ColumnType::Double, DecimalSign::Comma)),
        }
    }

    /// Whether most of so many `values` look like amounts.
    pub fn are_mostly_amounts(&self, values: u64) -> bool {
        self.amounts > 0 && self.amounts * 2 >= values && !self.are_addresses()
    }

    /// Whether all values that have digits are written as only numbers are, so that text would surely sort them wrongly.
    pub fn are_surely_amounts(&self) -> bool {
        self.has_written_number && !self.has_code
    }
}

/// What the cells of a column of numbers without a `format` have shown about their points.
#[derive(Clone, Default)]
pub enum Points {
    #[default]
    Unseen,
    /// All are like this first one, such as `1.250`, and may separate thousands.
    Unclear(String),
    /// Some is like `19.99` or `0.125`.
    Decimal,
}

impl Points {
    pub fn add(&mut self, text: &str) {
        if matches!(self, Self::Decimal) || !text.contains('.') {
            return;
        }
        if plain(text, DecimalSign::Comma).is_none() {
            *self = Self::Decimal;
        } else if matches!(self, Self::Unseen) {
            *self = Self::Unclear(text.into());
        }
    }
}

/// What the cells of any column have shown about their commas, in a file whose cells commas separate.
#[derive(Clone, Default)]
pub struct Commas {
    /// Only of the cells that have one, which are all quoted.
    spelling: Spelling,
    values: u64,
}

impl Commas {
    pub fn add(&mut self, text: &str, is_quoted: bool) {
        self.values += u64::from(!text.is_empty());
        if is_quoted && self.spelling.fits(DecimalSign::Comma) && text.contains(',') {
            self.spelling.add(text.trim());
        }
    }

    pub fn are_decimal(&self) -> bool {
        self.spelling.has_decimal_commas(self.values, false)
    }
}

fn are_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// As [`DecimalSign::plain`], but no one writes India's groups of two digits with points. So `10.12.100` is a code.
fn plain(text: &str, sign: DecimalSign) -> Option<String> {
    let has_short_group = || text.split('.').skip(1).any(|it| it.len() == 2);
    sign.plain(text).filter(|_| sign == DecimalSign::Point || !has_short_group())
}

fn is_amount(text: &str) -> bool {
    let before_unit = text.trim_end_matches(char::is_alphabetic).strip_suffix(char::is_whitespace);
    let number = before_unit.unwrap_or(text).trim_matches(|it: char| !it.is_alphanumeric());
    !number.is_empty() && number.chars().all(|it| it.is_ascii_digit() || it.is_whitespace() || ".,'’".contains(it))
}

fn is_number_within_signs(text: &str) -> bool {
    let bare = text.trim_matches(|it: char| it.is_whitespace() || it == '-' || SIGNS_OF_AMOUNTS.contains(&it));
    let is_number = |text: &str| matches!(Scalar::of(text), Scalar::Integer | Scalar::Fraction);
    is_number(bare) || DecimalSign::ALL.iter().any(|sign| plain(bare, *sign).is_some_and(|it| is_number(&it)))
}
