//! Numbers as spreadsheets show them, with separators of thousands or a decimal comma.

/// What may separate thousands beside the point or the comma that is not the decimal sign.
const OTHER_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// What separates a number's whole part from its fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSign {
    Point,
    Comma,
}

impl DecimalSign {
    pub const ALL: [Self; 2] = [Self::Point, Self::Comma];

    /// The `format` of a column whose numbers have this sign.
    pub fn format(self) -> &'static str {
        match self {
            Self::Point => "1,234.5",
            Self::Comma => "1.234,5",
        }
    }

    /// The number with a decimal point and without separators. `None` if a separator is not between thousands, since the
    /// text then most likely has the other decimal sign.
    pub fn plain(self, text: &str) -> Option<String> {
        let (decimal, separator) = if self == Self::Point { ('.', ',') } else { (',', '.') };
        let is_separator = |it: char| it == separator || OTHER_SEPARATORS.contains(&it);
        let unsigned = text.strip_prefix(['-', '−', '+']).unwrap_or(text);
        let (whole, fraction) = unsigned.split_once(decimal).unwrap_or((unsigned, ""));
        if fraction.contains(is_separator) {
            return None;
        }
        if let Some((first, rest)) = whole.split_once(is_separator) {
            // In India, the groups before the last have two digits.
            let fits = |(place, group): (usize, &str)| group.len() == 3 || (place > 0 && group.len() == 2);
            let is_grouped = (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && whole.chars().all(|it| it.is_ascii_digit() || is_separator(it))
                && rest.rsplit(is_separator).enumerate().all(fits);
            is_grouped.then_some(())?;
        }
        let plain = |letter| match letter {
            '−' => '-',
            _ if letter == decimal => '.',
            _ => letter,
        };
        Some(text.chars().filter(|it| !is_separator(*it)).map(plain).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separators_must_lie_between_thousands() {
        for (text, expected) in [
            ("-1,249.50", [Some("-1249.50"), None]),
            ("1.249,50", [None, Some("1249.50")]),
            ("1,250", [Some("1250"), Some("1.250")]),
            ("0.250", [Some("0.250"), None]),
            ("19,99", [None, Some("19.99")]),
            ("12,34,567", [Some("1234567"), Some("12.34.567")]),
            ("1\u{a0}234'567", [Some("1234567"), Some("1234567")]),
            ("1.5E3", [Some("1.5E3"), None]),
        ] {
            assert_eq!(DecimalSign::ALL.map(|it| it.plain(text)), expected.map(|it| it.map(String::from)), "{text}");
        }
    }
}
