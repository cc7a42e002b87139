//! How a topic's Kafka keys are written, which says what row a record without a value deletes. See docs/guides/changing-rows.md.

use serde::{Deserialize, Serialize};
use std::fmt;

/// One way to write a table's key as a Kafka key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
