//! Numbers that neither 64 bits nor a double hold. A JSON value keeps such a number as a string of its digits.

use super::read::string_length;

/// Whether a number, with or without a fraction or an exponent, would come back from a double with other digits.
pub fn loses_digits_as_double(text: &str) -> bool {
    let significant = |text: &str| {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.trim_matches(['-', '+', '0', '.']).replace('.', "")
    };
    if text.trim_end_matches('0').len() <= f64::DIGITS as usize {
        return false;
    }
    let digits = significant(text);
    digits.len() > f64::DIGITS as usize
        && text.parse().is_ok_and(|double: f64| {
            significant(&format!("{double:e}")) != digits
                && significant(&format!("{double:.0$e}", digits.len() - 1)) != digits
        })
}

/// Whether a number of a JSON text needs a string to keep its digits.
pub fn is_long_number(text: &str) -> bool {
    loses_digits_as_double(text) && text.parse::<u64>().is_err() && text.parse::<i64>().is_err()
}

/// Puts quotes around each [long number](is_long_number) of a valid JSON text. `None` if it has none.
pub fn quote_long_numbers(json: &str) -> Option<String> {
    let (mut quoted, mut copied, mut at) = (String::new(), 0, 0);
    while let Some(rest @ [first, ..]) = json.as_bytes().get(at..) {
        let start = at;
        match first {
            b'"' => at += string_length(rest),
            b'-' | b'0'..=b'9' => {
                at += rest.iter().take_while(|byte| byte.is_ascii_digit() || b"+-.eE".contains(byte)).count();
                if is_long_number(&json[start..at]) {
                    quoted.extend([&json[copied..start], "\"", &json[start..at], "\""]);
                    copied = at;
                }
            }
            _ => at += 1,
        }
    }
    (copied > 0).then(|| quoted + &json[copied..])
}
