//! How a topic's Kafka keys are written, which says what row a record without a value deletes. See docs/guides/changing-rows.md.

use serde::{Deserialize, Serialize};
use std::fmt;

/// One way to write a table's key as a Kafka key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyFormat {
    /// The value of the key's one column, in UTF-8.
    Text,
    Json,
    /// Four or eight bytes, the highest first.
    Integer,
    /// The key's fields alone, with the types and the order that they have in the table file's Avro schema.
    AvroFields,
    /// Avro or Protobuf, by the registry or by the table file's schema.
    LikeValues,
}

impl KeyFormat {
    pub const ALL: [Self; 5] = [Self::Text, Self::Json, Self::Integer, Self::AvroFields, Self::LikeValues];

    /// As the table file spells it.
    pub fn name(self) -> &'static str {
        ["text", "json", "integer", "avro_fields", "like_values"][self as usize]
    }
}

impl fmt::Display for KeyFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            ["text", "JSON", "a binary integer", "the key's fields in Avro", "the values' format"][*self as usize],
        )
    }
}

/// A set of [`KeyFormat`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFormats(u8);

impl KeyFormats {
    pub fn contains(self, format: KeyFormat) -> bool {
        self.0 & 1 << format as u8 != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = KeyFormat> {
        KeyFormat::ALL.into_iter().filter(move |format| self.contains(*format))
    }
}

impl FromIterator<KeyFormat> for KeyFormats {
    fn from_iter<I: IntoIterator<Item = KeyFormat>>(formats: I) -> Self {
        Self(formats.into_iter().fold(0, |all, format| all | 1 << format as u8))
    }
}

/// What Kafka's records without a value do in a table with a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tombstones {
    /// They delete their rows, unless the Kafka key of a record with a value has named another row than its own.
    #[default]
    Checked,
    /// They delete the rows that they name in the source's `key_format`.
    Unchecked,
    /// They count as filtered.
    Ignored,
}

impl Tombstones {
    pub fn is_checked(&self) -> bool {
        *self == Self::Checked
    }
}

/// One way in which a Kafka key becomes a table's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyReading {
    pub format: KeyFormat,
    /// Whether the Kafka key has the results of the key's formulas, and not their inputs.
    pub has_results: bool,
}

impl KeyReading {
    pub fn all() -> impl Iterator<Item = Self> {
        (0..2 * KeyFormat::ALL.len())
            .map(|number| Self { format: KeyFormat::ALL[number / 2], has_results: number % 2 == 1 })
    }

    fn bit(self) -> u16 {
        1 << (2 * self.format as u16 + u16::from(self.has_results))
    }
}

/// A set of [`KeyReading`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReadings(u16);

impl KeyReadings {
    pub fn contains(self, reading: KeyReading) -> bool {
        self.0 & reading.bit() != 0
    }

    pub fn insert(&mut self, reading: KeyReading) {
        self.0 |= reading.bit();
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = KeyReading> {
        KeyReading::all().filter(move |reading| self.contains(*reading))
    }

    pub fn filter(self, is_kept: impl Fn(KeyReading) -> bool) -> Self {
        self.iter().filter(|reading| is_kept(*reading)).collect()
    }
}

impl FromIterator<KeyReading> for KeyReadings {
    fn from_iter<I: IntoIterator<Item = KeyReading>>(readings: I) -> Self {
        Self(readings.into_iter().fold(0, |all, reading| all | reading.bit()))
    }
}

/// What all of a partition's records with values have shown. A reading *fits* a record if it turns its Kafka key into its own key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFindings {
    /// `None` if no record had a Kafka key.
    pub fit_all: Option<KeyReadings>,
    pub fit_some: KeyReadings,
    /// The readings that gave some record the key of another row. No later record undoes that.
    pub disproved: KeyReadings,
}

impl KeyFindings {
    /// The findings after one more record.
    pub fn after(self, fit: KeyReadings, disproved: KeyReadings) -> Self {
        self.and(Self { fit_all: Some(fit), fit_some: fit, disproved })
    }

    /// What the records behind both have shown together.
    pub fn and(self, other: Self) -> Self {
        Self {
            fit_all: self.fit_all.into_iter().chain(other.fit_all).reduce(|a, b| KeyReadings(a.0 & b.0)),
            fit_some: KeyReadings(self.fit_some.0 | other.fit_some.0),
            disproved: KeyReadings(self.disproved.0 | other.disproved.0),
        }
    }
}

/// What a partition's records up to some offset have shown of their Kafka keys. The options are `None` until a record had a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeysShown {
    /// The formats that fit the last record, which is all that `Decoding::V0_4` goes by.
    pub formats: Option<KeyFormats>,
    pub findings: Option<KeyFindings>,
    /// What all of the topic's partitions have shown. It changes a deletion's row only by becoming the `findings`, so a rebuild needs none.
    pub of_topic: KeyFindings,
}

impl KeysShown {
    /// The findings, which begin with the last record of the earlier decoding. `declared` is the source's `key_format`.
    pub fn as_findings(self, declared: Option<KeyFormat>) -> Option<KeyFindings> {
        self.findings.or(self.formats.map(|formats| {
            // Only a record without a Kafka key left both open.
            if formats.contains(KeyFormat::Text) && formats.contains(KeyFormat::Json) {
                return KeyFindings::default();
            }
            // That decoding did not note whether a format gave another row's key or none, so the worse is assumed wherever a
            // deletion would go by it. It left JSON out beside text.
            let may_fit =
                |format| formats.contains(format) || format == KeyFormat::Json && formats.contains(KeyFormat::Text);
            let is_disproved =
                |format: &KeyFormat| formats.is_empty() || declared == Some(*format) && !may_fit(*format);
            let reading = |format| KeyReading { format, has_results: false };
            let disproved = KeyFormat::ALL.into_iter().filter(is_disproved).map(reading);
            KeyFindings::default().after(formats.iter().map(reading).collect(), disproved.collect())
        }))
    }
}
