//! `STRING_FORMAT`, whose patterns are those of Java's `String.format`: `%[place$][flags][width][.precision]letter`.

use super::{
    kernel::CASE_GROWTH,
    rounding::shortest_decimal,
    scalar::{Argument, Call, Definition, MAX_STRING_BYTES, check_length, define},
};
use crate::error::invalid;
use baton_types::{ColumnType::String as Text, Value};
use datafusion::error::Result;

/// The digits after the point, or for `%g` in all, of a pattern that gives no precision.
const DEFAULT_PRECISION: usize = 6;
/// Java writes a double without an exponent if its first digit has one of these powers of ten.
const PLAIN_POWERS: std::ops::Range<i64> = -3..7;
/// `%g` writes an exponent for a first digit with a lower power of ten than this.
const LOWEST_GENERAL_POWER: i64 = -4;
/// The most bytes that a number can take besides its precision: 309 digits, their commas, and a sign.
const NUMBER_BYTES: usize = 420;

pub const FUNCTIONS: &[Definition] =
    &[define("string_format", &[Text], 1..=1000, Text, format).taking_any_type(1..1000)];

enum Piece {
    Literal(String),
    Field(Field),
}

struct Field {
    /// The index of the field's argument in the call, where the pattern itself has index 0.
    place: usize,
    flags: String,
    width: usize,
    precision: Option<usize>,
    letter: char,
}

fn parse(pattern: &str) -> Result<Vec<Piece>> {
    let wrong = || invalid(format!("{pattern:?} is not a format; use %s, %d, %x, %o, %f, %e, %g, %b, %n and %%"));
    let (mut pieces, mut rest) = (Vec::new(), pattern);
    let (mut next_place, mut last_place) = (1, 0);
    while let Some((literal, field)) = rest.split_once('%') {
        pieces.push(Piece::Literal(literal.into()));
        let end = field.find(|c: char| c.is_ascii_alphabetic() || c == '%').ok_or_else(wrong)?;
        let (options, letter) = (&field[..end], char::from(field.as_bytes()[end]));
        rest = &field[end + 1..];
        if let ("", '%' | 'n') = (options, letter) {
            pieces.push(Piece::Literal(if letter == 'n' { "\n" } else { "%" }.into()));
            continue;
        }
        let mut field = parse_field(options, letter).ok_or_else(wrong)?;
        if field.flags.contains('<') {
            field.place = last_place;
        } else if !options.contains('$') {
            field.place = next_place;
            next_place += 1;
        }
        last_place = Some(field.place).filter(|place| *place > 0).ok_or_else(wrong)?;
        pieces.push(Piece::Field(field));
    }
    pieces.push(Piece::Literal(rest.into()));
    Ok(pieces)
}

/// Parses one format specifier. The field's `place` is 0 unless `options` gives an argument index, as in `%2$s`.
fn parse_field(options: &str, letter: char) -> Option<Field> {
    let (place, options) = options.split_once('$').unwrap_or(("0", options));
    let (options, precision) = match options.split_once('.') {
        Some((options, precision)) => (options, Some(precision.parse::<u32>().ok()? as usize)),
        None => (options, None),
    };
    let width = options.trim_start_matches(['-', '#', '+', ' ', '0', ',', '(', '<']);
    let flags = options[..options.len() - width.len()].to_owned();
    let width = if width.is_empty() { 0 } else { width.parse::<u32>().ok()? as usize };
    "sSbBdxXofeEgG".contains(letter).then_some(Field { place: place.parse().ok()?, flags, width, precision, letter })
}

/// The most bytes of a result, given those of each argument, and the pattern if it is a constant.
pub fn longest_result(pattern: Option<&str>, argument_bytes: &[usize]) -> usize {
    let Some(Ok(pieces)) = pattern.map(parse) else { return MAX_STRING_BYTES };
    let bytes = |piece: &Piece| match piece {
        Piece::Literal(text) => text.len(),
        Piece::Field(field) => {
            let text = argument_bytes.get(field.place).map_or(0, |bytes| bytes.saturating_mul(CASE_GROWTH));
            text.saturating_add(field.width + field.precision.unwrap_or(0) + NUMBER_BYTES)
        }
    };
    pieces.iter().map(bytes).fold(0, usize::saturating_add).min(MAX_STRING_BYTES)
}

fn format(call: &Call) -> Result<Value> {
    let mut result = String::new();
    for piece in call.parsed(0, parse)?.iter() {
        match piece {
            Piece::Literal(text) => result += text,
            Piece::Field(field) => {
                let missing = || invalid(format!("the format {:?} needs more arguments", call.text(0)));
                let argument = call.argument(field.place).ok_or_else(missing)?;
                let most_digits = field.precision.unwrap_or(0) + NUMBER_BYTES;
                check_length(result.len() + field.width.max(most_digits))?;
                result += &field.write(argument)?;
            }
        }
        check_length(result.len())?;
    }
    Ok(Value::String(result))
}

impl Field {
    fn has(&self, flag: char) -> bool {
        self.flags.contains(flag)
    }

    fn write(&self, argument: Argument) -> Result<String> {
        let text = match (self.letter.to_ascii_lowercase(), argument) {
            ('b', _) => self.cut(if matches!(argument, Argument::Null) { "false" } else { "true" }),
            (_, Argument::Null) => self.cut("null"),
            ('s', Argument::Text(text)) => self.cut(text),
            ('s', Argument::Long(long)) => self.cut(&long.to_string()),
            ('s', Argument::Double(double)) => self.cut(&java_text(double)),
            ('d', Argument::Long(long)) => self.signed(long < 0, &self.grouped(&long.unsigned_abs().to_string())),
            ('x', Argument::Long(long)) => {
                self.zero_padded(if self.has('#') { "0x" } else { "" }, &format!("{long:x}"))
            }
            ('o', Argument::Long(long)) => self.zero_padded(if self.has('#') { "0" } else { "" }, &format!("{long:o}")),
            ('f' | 'e' | 'g', Argument::Double(double)) => self.double(double),
            (letter, _) => {
                let wanted = if "feg".contains(letter) { "DOUBLE" } else { "BIGINT" };
                return Err(invalid(format!("%{letter} in a format takes a {wanted}; cast its argument, or use %s")));
            }
        };
        let text = if self.letter.is_ascii_uppercase() { text.to_uppercase() } else { text };
        let spaces = " ".repeat(self.width.saturating_sub(text.chars().count()));
        Ok(if self.has('-') { text + &spaces } else { spaces + &text })
    }

    fn cut(&self, text: &str) -> String {
        text.chars().take(self.precision.unwrap_or(usize::MAX)).collect()
    }

    fn double(&self, number: f64) -> String {
        let Some(decimal) = Decimal::of(number) else {
            let (before, after) = if number.is_nan() { ("", "") } else { self.signs(number < 0.0) };
            return format!("{before}{}{after}", java_text(number.abs()));
        };
        let precision = self.precision.unwrap_or(DEFAULT_PRECISION) as i64;
        let digits = match self.letter.to_ascii_lowercase() {
            'f' => self.grouped(&decimal.fixed(precision)),
            'e' => decimal.scientific(precision),
            _ => {
                let precision = precision.max(1);
                let power = decimal.rounded(precision - 1 - decimal.power()).power();
                if (LOWEST_GENERAL_POWER..precision).contains(&power) {
                    self.grouped(&decimal.fixed(precision - 1 - power))
                } else {
                    decimal.scientific(precision - 1)
                }
            }
        };
        self.signed(number < 0.0, &digits)
    }

    /// Returns the text that shows the sign, before and after the digits.
    fn signs(&self, is_negative: bool) -> (&'static str, &'static str) {
        match is_negative {
            true if self.has('(') => ("(", ")"),
            true => ("-", ""),
            false if self.has('+') => ("+", ""),
            false if self.has(' ') => (" ", ""),
            false => ("", ""),
        }
    }

    fn signed(&self, is_negative: bool, digits: &str) -> String {
        let (before, after) = self.signs(is_negative);
        self.zero_padded(before, &format!("{digits}{after}"))
    }

    fn zero_padded(&self, prefix: &str, digits: &str) -> String {
        let zeros = if self.has('0') { self.width.saturating_sub(prefix.len() + digits.len()) } else { 0 };
        [prefix, &"0".repeat(zeros), digits].concat()
    }

    /// With commas between the thousands, if the flags ask for them.
    fn grouped(&self, digits: &str) -> String {
        let mut digits = digits.to_owned();
        let mut place = digits.find('.').unwrap_or(digits.len());
        while self.has(',') && place > 3 {
            place -= 3;
            digits.insert(place, ',');
        }
        digits
    }
}

/// As Java's `Double.toString` writes it.
fn java_text(number: f64) -> String {
    match Decimal::of(number) {
        None if number.is_nan() => "NaN".into(),
        None => if number < 0.0 { "-Infinity" } else { "Infinity" }.into(),
        Some(decimal) if PLAIN_POWERS.contains(&decimal.power()) => format!("{number:?}"),
        Some(decimal) if decimal.digits < 10 => format!("{number:.1E}"),
        Some(_) => format!("{number:E}"),
    }
}

/// The magnitude of a double, as its shortest decimal digits. Java rounds these digits, so `%.2f` of 0.285 is 0.29.
#[derive(Clone, Copy)]
struct Decimal {
    digits: i64,
    /// The power of ten of the last digit.
    exponent: i64,
}

impl Decimal {
    fn of(number: f64) -> Option<Self> {
        shortest_decimal(number.abs()).map(|(digits, exponent)| Self { digits, exponent })
    }

    /// The power of ten of the first digit.
    fn power(self) -> i64 {
        self.digits.checked_ilog10().map_or(0, |more_digits| self.exponent + i64::from(more_digits))
    }

    /// With at most `places` digits after the point. Halves are rounded up.
    fn rounded(self, places: i64) -> Self {
        let Ok(dropped @ 1..) = u32::try_from(-places - self.exponent) else { return self };
        let digits = 10_i64.checked_pow(dropped).map_or(0, |unit| (self.digits + unit / 2) / unit);
        Self { digits, exponent: -places }
    }

    fn fixed(self, places: i64) -> String {
        let Self { digits, exponent } = self.rounded(places);
        let digits = digits.to_string() + &"0".repeat((exponent + places) as usize);
        let mut text = "0".repeat((places as usize + 1).saturating_sub(digits.len())) + &digits;
        if places > 0 {
            text.insert(text.len() - places as usize, '.');
        }
        text
    }

    fn scientific(self, places: i64) -> String {
        let rounded = self.rounded(places - self.power());
        let power = rounded.power();
        let mantissa = Self { exponent: rounded.exponent - power, ..rounded };
        format!("{}e{power:+03}", mantissa.fixed(places))
    }
}
