//! Numbers that could be taken for others.

use crate::value::Value;
use baton_types::{
    Interval, Millis,
    convert::PLAUSIBLE_TIMES,
    shaping::Decoding,
    time::{DAY, SECOND},
};

pub use baton_types::json::loses_digits_as_double;

/// A double holds every whole number up to this size.
pub const MAX_EXACT_WHOLE: u64 = 1 << 53;
/// A float times one of these is exact as a double.
const POWERS_OF_TEN: [f64; 13] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12];
/// From here on, floats lie so far apart that their shortest digits may end before the decimal point.
const SPARSE_FLOATS: f32 = (1 << f32::MANTISSA_DIGITS) as f32;

/// Whether a bare number may stand for this time, in a column without a `format`. One that could count seconds may not, and
/// that covers dates such as 20240305 and a spreadsheet's count of days. The usual placeholders pass.
pub fn needs_no_time_format(time: Millis) -> bool {
    let Interval { from, to } = Interval::ALL;
    let is_placeholder = || [from..from + DAY, -1..1, to - DAY..to].iter().any(|times| times.contains(&time));
    (PLAUSIBLE_TIMES.contains(&time) && !Interval::ALL.contains(time * SECOND)) || is_placeholder()
}

/// The double that a float was most likely made of. That is the one of its shortest digits, so that a float of 19.99 equals the
/// literal 19.99. But a whole number such as 2^30 stays as it is, unless it stands for one of so few digits that any float keeps them.
pub fn double_of_float(float: f32) -> f64 {
    let has_few_digits = || format!("{float:.*e}", f32::DIGITS as usize - 1).parse() == Ok(float);
    let is_long = (SPARSE_FLOATS..i64::MAX as f32).contains(&float.abs());
    if is_long && !has_few_digits() { float.into() } else { double_of_shortest_digits(float) }
}

fn double_of_shortest_digits(float: f32) -> f64 {
    let size = float.abs();
    let rounded = |power: f64| (f64::from(size) * power + 0.5) as i64 as f64 / power;
    if size < SPARSE_FLOATS
        && let Some(double) = POWERS_OF_TEN.into_iter().map(rounded).find(|double| *double as f32 == size)
    {
        return double.copysign(float.into());
    }
    format!("{float:e}").parse().expect("a float's text is a double's too")
}

pub(crate) fn float_value(float: f32, decoding: Decoding) -> Value {
    Value::Double(match decoding {
        _ if decoding >= Decoding::V0_4_1 => double_of_float(float),
        _ if decoding >= Decoding::V0_4 => double_of_shortest_digits(float),
        _ => float.into(),
    })
}

/// Whether the text is a whole number that would come back from a double with other digits. Some writers pad a double's
/// shortest digits with zeros, and others give all of its digits.
pub(crate) fn is_rounded_as_double(text: &str) -> bool {
    let digits = text.trim_start_matches(['-', '+', '0']);
    digits.len() > f64::DIGITS as usize
        && digits.bytes().all(|byte| byte.is_ascii_digit())
        && digits.parse().is_ok_and(|double: f64| format!("{double}") != digits && format!("{double:.0}") != digits)
}

/// Whether a query would show another number than this decimal, which has no exponent, if it were stored as a double.
pub fn is_changed_as_double(decimal: &str) -> bool {
    let digits = if decimal.contains('.') { decimal.trim_end_matches('0').trim_end_matches('.') } else { decimal };
    digits.len() > f64::DIGITS as usize && digits.parse().is_ok_and(|double: f64| double.to_string() != digits)
}

/// Whether this is an amount, with few places, whose digits a double would change. It may still be some rounding of that double,
/// as both 89418634543489.12 and 89418634543489.13 are.
pub fn is_changed_amount(text: &str) -> bool {
    const MOST_PLACES: usize = 6;
    let has_few_places = |(_, places): (&str, &str)| {
        places.trim_end_matches('0').len() <= MOST_PLACES && places.bytes().all(|it| it.is_ascii_digit())
    };
    text.len() > f64::DIGITS as usize && text.split_once('.').is_some_and(has_few_places) && is_changed_as_double(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_loses_digits_unless_it_is_some_way_to_write_a_double() {
        for text in ["19.990000000000000000", "0.30000000000000004", "0.10000000000000001", "-1.000000000000000056e-01"]
        {
            assert!(!loses_digits_as_double(text), "{text}");
        }
        for text in ["123456789012345678.91", "-1.000000000000000001", "1.2345678901234567891E+20"] {
            assert!(loses_digits_as_double(text), "{text}");
        }
    }

    #[test]
    fn a_decimal_must_come_back_as_it_is() {
        for text in ["0.000000000000000000", "-19.990000000000000000", "0.000000000000000001", "100000000000000000.00"]
        {
            assert!(!is_changed_as_double(text), "{text}");
        }
        for text in ["123456789012345678.91", "-1.000000000000000001", "900719925474099.12", "9007199254740993.00"] {
            assert!(is_changed_as_double(text), "{text}");
        }
    }

    #[test]
    fn a_float_becomes_the_double_that_it_was_written_as() {
        for digits in (1..1_000_000).step_by(97) {
            for exponent in [-30, -13, -9, -5, -2, 0, 1, 3, 20] {
                let text = format!("-{digits}e{exponent}");
                assert_eq!(double_of_float(text.parse().unwrap()), text.parse::<f64>().unwrap(), "{text}");
            }
        }
    }

    #[test]
    fn a_power_of_two_stays_whole() {
        (0..63).for_each(|power| assert_eq!(double_of_float(2f32.powi(power)), 2f64.powi(power), "{power}"));
    }

    #[test]
    fn no_two_floats_become_one_double() {
        for float in (0..=u32::MAX).step_by(8_191).map(f32::from_bits).chain([f32::INFINITY]) {
            let back = double_of_float(float) as f32;
            assert!(back.to_bits() == float.to_bits() || (back.is_nan() && float.is_nan()), "{float}");
        }
    }
}
