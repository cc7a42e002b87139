//! The order of JSON values, which is not that of their text: there 10 is less than 9.

use super::read::{scalar_text, tokens};
use std::fmt::Write;

/// What stands between a [`sort_key`] and the value's own text, which never has it.
pub const KEY_SEPARATOR: &str = "\t";

/// From here on, several longs round to one double.
const INEXACT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// A string that sorts as the value does: null, strings, numbers, booleans, arrays and objects, the last two by their items.
/// It ends with the value's text, which tells `1` from `1.0`.
pub fn sort_key(text: &str) -> String {
    let mut key = String::new();
    for token in tokens(text) {
        match token.as_bytes()[0] {
            b',' | b':' => {}
            b']' | b'}' => key.push('0'),
            b'n' => key.push('1'),
            b'"' => key.extend(["2", &scalar_text(token).unwrap_or_default().replace('\0', "\0\x01"), "\0\0"]),
            b'f' => key.push('4'),
            b't' => key.push('5'),
            b'[' => key.push('6'),
            b'{' => key.push('7'),
            _ => push_number(&mut key, token),
        }
    }
    key + KEY_SEPARATOR + text
}

/// A number goes by its nearest double, and then by how far it is from that.
fn push_number(key: &mut String, number: &str) {
    let double = number.parse::<f64>().unwrap_or_default() + 0.0;
    let bits = if double < 0.0 { !double.to_bits() } else { double.to_bits() | 1 << 63 };
    write!(key, "3{bits:016x}").expect("a string takes all");
    if double.abs() >= INEXACT {
        let beyond = number.parse::<i64>().map_or(0, |long| i128::from(long) - double as i128);
        write!(key, "{:03x}", beyond + 0x800).expect("a string takes all");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_their_values() {
        let ascending = r#""" "\u0000" "\n" "\"" "10" "9" "é" -1e300 -9007199254740993 -9007199254740992 -10 -9.5 0 1 1.0 9 10
            9007199254740992 9007199254740993 9007199254740994.0 9223372036854775807 1e19 false true
            [] [null] ["a",1] ["a,"] [9] [9,1] [10] [[9]] [[10]] {} {"a":9} {"a":9,"b":1} {"a":10} {"b":1}"#;
        let values: Vec<_> = ascending.split_whitespace().collect();
        for pair in values.windows(2) {
            assert!(sort_key(pair[0]) < sort_key(pair[1]), "{pair:?}");
            assert_eq!(sort_key(pair[0]).rsplit(KEY_SEPARATOR).next(), Some(pair[0]));
        }
    }
}
