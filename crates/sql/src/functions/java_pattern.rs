//! Regular expressions in Java's syntax, which Druid's SQL has, as patterns that mean the same to our regex engine.
//!
//! The two syntaxes differ in few places, but most of those would change an answer without an error: `\w` takes any
//! letter here and only ASCII in Java. Translating a translated pattern changes nothing, so the SQL that is written for a
//! scan can be read again.

use super::scalar::{Definition, check_length, define};
use crate::error::unsupported;
use baton_types::{ColumnType::String as Text, Value};
use datafusion::error::Result;

pub const FUNCTIONS: &[Definition] = &[define("java_pattern", &[Text], 1..=1, Text, |call| {
    let pattern = translate(call.text(0))?;
    check_length(pattern.len()).map(|()| Value::String(pattern))
})];

/// Java's escapes for classes of characters, and what is between the brackets of each. The capital letter is the opposite.
const CLASSES: [(&str, &str); 18] = [
    ("d", "0-9"),
    ("s", "[:space:]"),
    ("w", "[:word:]"),
    ("h", r"\t\p{Zs}\x{180E}"),
    ("v", r"\n-\r\x{85}\x{2028}\x{2029}"),
    ("p{ASCII}", "[:ascii:]"),
    ("p{Alnum}", "[:alnum:]"),
    ("p{Alpha}", "[:alpha:]"),
    ("p{Blank}", "[:blank:]"),
    ("p{Cntrl}", "[:cntrl:]"),
    ("p{Digit}", "[:digit:]"),
    ("p{Graph}", "[:graph:]"),
    ("p{Lower}", "[:lower:]"),
    ("p{Print}", "[:print:]"),
    ("p{Punct}", "[:punct:]"),
    ("p{Space}", "[:space:]"),
    ("p{Upper}", "[:upper:]"),
    ("p{XDigit}", "[:xdigit:]"),
];

/// The class that `escaped`, the text after a backslash, starts with, and the text after that class.
fn class(escaped: &str) -> Option<(String, &str)> {
    CLASSES.iter().find_map(|(name, members)| {
        let (letter, rest) = escaped.split_at_checked(1)?;
        let rest = rest.strip_prefix(&name[1..]).filter(|_| letter.eq_ignore_ascii_case(&name[..1]))?;
        Some((format!("[{}{members}]", if letter == &name[..1] { "" } else { "^" }), rest))
    })
}

/// Writes the escape that `escaped`, the text after a backslash, starts with, and returns the text after it.
fn write_escape<'a>(escaped: &'a str, is_in_class: bool, translated: &mut String) -> &'a str {
    if let Some((class, rest)) = class(escaped) {
        *translated += &class;
        // Java reads the dash in `[\w-.]` as a literal dash, not as a range.
        if is_in_class && rest.starts_with('-') {
            translated.push('\\');
            translated.push('-');
            return &rest[1..];
        }
        return rest;
    }
    let length = match escaped.chars().next() {
        Some('Q') => escaped.find(r"\E").map_or(escaped.len(), |end| end + r"\E".len()),
        Some('p' | 'P' | 'x') if escaped[1..].starts_with('{') => escaped.find('}').map_or(1, |end| end + 1),
        first => first.map_or(0, char::len_utf8),
    };
    let (escape, rest) = escaped.split_at(length);
    // Our regex engine would read `\<` and `\>` as word boundaries, while Java reads them as literal characters.
    if !matches!(escape, "<" | ">") {
        translated.push('\\');
    }
    *translated += escape;
    rest
}

fn translate(pattern: &str) -> Result<String> {
    let (mut translated, mut rest, mut open_classes) = (String::new(), pattern, 0_usize);
    while let Some(character) = rest.chars().next() {
        rest = &rest[character.len_utf8()..];
        match character {
            '\\' => {
                rest = write_escape(rest, open_classes > 0, &mut translated);
                continue;
            }
            '[' => open_classes += 1,
            ']' => open_classes = open_classes.saturating_sub(1),
            _ if open_classes > 0 => {}
            // Our regex engine would read Java's possessive `+` as a second repetition, and Java's Unicode flag `U` as
            // the flag that makes repetitions lazy, so both are refused.
            '*' | '+' | '?' if rest.starts_with('+') => return Err(possessive()),
            '}' if rest.starts_with('+') && translated.ends_with(|c: char| c.is_ascii_digit() || c == ',') => {
                return Err(possessive());
            }
            '(' if flags(rest).contains('U') => {
                return Err(unsupported(r"the flag U is not supported; write \p{L} for any letter"));
            }
            _ => {}
        }
        translated.push(character);
    }
    Ok(translated)
}

fn possessive() -> datafusion::error::DataFusionError {
    unsupported("possessive repetitions such as *+ are not supported; leave out the +")
}

/// The flags that a group turns on, given the text after its opening bracket.
fn flags(group: &str) -> &str {
    let flags = group.strip_prefix('?').unwrap_or_default();
    flags.split(|c: char| !c.is_ascii_alphabetic()).next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::translate;

    #[test]
    fn a_translated_pattern_stays_as_it_is() {
        for pattern in [r"\w+\W\d\D\s\S", r"[\w-.]+[^\S\h]\V", r"\p{Alpha}\P{Punct}\p{L}+\<", r"\Q\w*+\E\\w\x{41}+é\é"]
        {
            let once = translate(pattern).unwrap();
            assert_eq!(translate(&once).unwrap(), once);
        }
    }
}
