//! A hash that is the same for queries that differ only in their values, such as the refreshes of one panel by all tenants.

use crate::postgres::tokens::{Token, Tokens};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Only so much of a text counts, since it is read on a thread that serves other connections too.
const MAX_BYTES: usize = 16 << 10;
/// The fields of Druid's native queries whose strings are names. All other strings there are values.
const NAMING_FIELDS: [&str; 8] =
    ["queryType", "dataSource", "type", "dimension", "dimensions", "fieldName", "granularity", "metric"];

/// Spaces and comments do not count, and a list of values counts as one.
pub fn fingerprint(text: &str) -> u64 {
    let text = &text[..text.floor_char_boundary(MAX_BYTES)];
    let is_native = text.trim_start().starts_with('{');
    let (mut hash, mut follows_value, mut is_in_naming_field) = (0, false, false);
    for token in Tokens::new(text) {
        let rest = &text[token.end()..];
        let is_value = match token.text.as_bytes() {
            [b'"', ..] if is_native && rest.trim_start().starts_with(':') => {
                is_in_naming_field = NAMING_FIELDS.contains(&token.text.trim_matches('"'));
                false
            }
            [b'"', ..] => is_native && !is_in_naming_field,
            [b',' | b'.' | b'-' | b'+'] if follows_value => true,
            [b'-' | b'.'] => rest.starts_with(|it: char| it.is_ascii_digit()),
            _ => is_literal_or_parameter(token),
        };
        if !(is_value && follows_value) {
            hash = xxh3_64_with_seed(if is_value { b"?" } else { token.text.as_bytes() }, hash);
        }
        follows_value = is_value;
    }
    hash
}

fn is_literal_or_parameter(token: Token) -> bool {
    matches!(token.text.as_bytes(), [b'0'..=b'9' | b'\'' | b'$' | b'?', ..] | [b'E' | b'e', b'\'', ..])
}

#[cfg(test)]
mod tests {
    use super::fingerprint;
    use std::collections::BTreeSet;

    #[test]
    fn only_texts_that_differ_in_more_than_values_have_different_fingerprints() {
        let shapes: [&[&str]; 6] = [
            &[
                "SELECT a FROM t WHERE b IN ('x') AND c > 1",
                "SELECT a /* é */ FROM t\nWHERE b IN ($1, E'y', $$z$$) AND c>-2.5",
            ],
            &["SELECT a FROM t WHERE b IN ('x') AND c < 1", "SELECT a FROM t WHERE b IN (?, ?) AND c < ?"],
            &[r#"SELECT "a" FROM t"#],
            &[r#"SELECT "b" FROM t"#],
            &[r#"{"dimension": "a", "values": ["x", "y"]}"#, r#" {"dimension" : "a", "values": ["z"]}"#],
            &[r#"{"dimension": "b", "values": ["x"]}"#],
        ];
        let of = |texts: &[&str]| texts.iter().map(|text| fingerprint(text)).collect::<BTreeSet<_>>();
        assert_eq!(shapes.map(|texts| of(texts).len()), [1; 6]);
        assert_eq!(of(&shapes.concat()).len(), shapes.len());
    }
}
