//! Which field of a record a name in the table file stands for.
//!
//! The field of that very name does. If there is none, so does the last one that differs from it only as [`fold_name`] allows,
//! unless the table names that field too, or the name is among its [exact ones](super::Conventions::exact_names).
//! Since 0.5, a record is rejected where a name of one letter would get its other case in that way.

use hashbrown::HashMap;
use std::collections::BTreeSet;

/// Appends the name in lower case, without white space and without the underscores inside it. Those at its ends stay, since
/// `_id` is often another field than `id`.
pub fn fold_name(name: &[u8], to: &mut Vec<u8>) {
    let lowered;
    let mut name = name.trim_ascii();
    if !name.is_ascii() {
        lowered = String::from_utf8_lossy(name).to_lowercase().replace(char::is_whitespace, "");
        name = lowered.as_bytes();
    }
    let is_other = |byte: &u8| *byte != b'_';
    let inside = name.iter().position(is_other).unwrap_or(0)..name.iter().rposition(is_other).unwrap_or(0);
    let counts = |(at, byte): &(usize, &u8)| !byte.is_ascii_whitespace() && (is_other(byte) || !inside.contains(at));
    to.extend(name.iter().enumerate().filter(counts).map(|(_, byte)| byte.to_ascii_lowercase()));
}

/// How a field's name matches one of the [`FieldNames`].
pub enum Found<T> {
    Exactly(T),
    Folded(T),
}

/// The names that a table reads in one object, each with a value.
pub struct FieldNames<T> {
    exact: HashMap<Box<[u8]>, T>,
    /// `None` for a folded name that several names share.
    folded: HashMap<Box<[u8]>, Option<T>>,
}

/// What servers of 0.4.1 report about names of one letter. It is only decoded.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct OtherCases {
    beside: BTreeSet<String>,
    instead: BTreeSet<String>,
}

impl<T> Default for FieldNames<T> {
    fn default() -> Self {
        Self { exact: HashMap::default(), folded: HashMap::default() }
    }
}

impl<T: Copy + Ord> FieldNames<T> {
    pub fn is_empty(&self) -> bool {
        self.exact.is_empty()
    }

    /// Returns the name's value, which is `new` unless it had one. No other spelling stands for a name that `is_exact`.
    pub fn add(&mut self, name: &str, new: T, is_exact: bool) -> T {
        let value = *self.exact.entry(name.as_bytes().into()).or_insert(new);
        if !is_exact {
            let mut folded = Vec::new();
            fold_name(name.as_bytes(), &mut folded);
            self.folded.entry(folded.into()).or_insert(Some(value)).take_if(|it| *it != value);
        }
        value
    }

    #[inline]
    pub fn exactly(&self, field: &[u8]) -> Option<T> {
        self.exact.get(field).copied()
    }

    /// Looks up one field, whatever others its object has. `buffer` only saves allocating.
    #[inline]
    pub fn find(&self, field: &[u8], buffer: &mut Vec<u8>) -> Option<Found<T>> {
        let exact = self.exactly(field);
        if exact.is_some() || self.folded.is_empty() {
            return exact.map(Found::Exactly);
        }
        buffer.clear();
        fold_name(field, buffer);
        self.folded.get(&buffer[..])?.map(Found::Folded)
    }

    /// For each of an object's fields, the value of the name that stands for it.
    pub fn resolve<'a>(&self, fields: impl Iterator<Item = &'a [u8]>) -> Vec<Option<T>> {
        let mut buffer = Vec::new();
        let found: Vec<_> = fields.map(|field| self.find(field, &mut buffer)).collect();
        let exact =
            found.iter().filter_map(|it| if let Some(Found::Exactly(value)) = it { Some(*value) } else { None });
        let mut taken: BTreeSet<_> = exact.collect();
        let take = |found: Option<Found<T>>| match found? {
            Found::Exactly(value) => Some(value),
            Found::Folded(value) => taken.insert(value).then_some(value),
        };
        let mut values: Vec<_> = found.into_iter().rev().map(take).collect();
        values.reverse();
        values
    }
}
