//! Whether the point in a cell of CSV such as `1.250` may separate thousands.

/// How the cells of one column write numbers.
#[derive(Clone, Copy, Default)]
pub struct Spelling {
    /// How many are numbers if the point separates thousands, as in `1.299,00`.
    comma_numbers: u64,
    /// How many of those have a comma that cannot separate thousands.
    decimal_commas: u64,
    /// How many others have digits. Placeholders such as `-` say nothing.
    misfits: u64,
    /// Some is like `980`, which a writer of three decimals would pad.
    has_bare_number: bool,
    /// Some is like `1.250`, which any other writer of fractions would shorten.
    has_last_zero: bool,
}

/// How much says that a file's decimal sign is the comma.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    None,
    Weak,
    Strong,
}

impl Spelling {
    pub fn add(&mut self, text: &str) {
        match as_comma_number(text) {
            Some(has_decimal_comma) => {
                self.comma_numbers += 1;
                self.decimal_commas += u64::from(has_decimal_comma);
                self.has_bare_number |= can_start_groups(text);
                self.has_last_zero |= text.ends_with('0') && text.contains('.');
            }
            None => self.misfits += u64::from(text.bytes().any(|byte| byte.is_ascii_digit())),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.comma_numbers += other.comma_numbers;
        self.decimal_commas += other.decimal_commas;
        self.misfits += other.misfits;
        self.has_bare_number |= other.has_bare_number;
        self.has_last_zero |= other.has_last_zero;
    }

    /// What this column of so many `cells` says about a file with this `delimiter`.
    pub fn evidence(&self, cells: u64, delimiter: u8) -> Evidence {
        let has_decimal_commas = self.decimal_commas > 0 && self.comma_numbers >= self.misfits;
        // Unless semicolons separate the cells, a few such as "3,17" are likelier to be lists or names.
        if has_decimal_commas && (delimiter == b';' || self.decimal_commas * 2 >= cells) {
            Evidence::Strong
        } else if has_decimal_commas || delimiter == b';' {
            Evidence::Weak
        } else {
            Evidence::None
        }
    }

    /// Whether the points of a column of so many `values` may separate thousands.
    pub fn may_group_by_points(&self, values: u64, evidence: Evidence) -> bool {
        let needed = if self.has_bare_number && self.has_last_zero { Evidence::Weak } else { Evidence::Strong };
        self.comma_numbers == values && evidence >= needed
    }
}

fn are_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn can_start_groups(text: &str) -> bool {
    text.len() <= 3 && are_digits(text) && !text.starts_with('0')
}

/// `None` unless it is a number like `-1.299,00 €` or `980`. Otherwise, whether it has a comma that must be the decimal sign.
fn as_comma_number(text: &str) -> Option<bool> {
    let is_sign_or_unit = |it: char| it.is_whitespace() || it.is_alphabetic() || "+-€$£%°".contains(it);
    let number = text.trim_matches(is_sign_or_unit);
    // `3,-` is a whole price.
    let number = number.strip_suffix(',').unwrap_or(number);
    let (whole, fraction) = number.split_once(',').map_or((number, None), |(whole, it)| (whole, Some(it)));
    let is_whole = match whole.split_once('.') {
        Some((first, rest)) => can_start_groups(first) && rest.split('.').all(|it| it.len() == 3 && are_digits(it)),
        None => are_digits(whole),
    };
    (is_whole && fraction.is_none_or(are_digits))
        .then(|| fraction.is_some_and(|it| it.len() != 3 || !can_start_groups(whole)))
}
