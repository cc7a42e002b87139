//! The types that a column can have, and which of them files and scans know.

use crate::datasketch::SketchKind;
use arrow_schema::{DataType, Field, TimeUnit};
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, fmt};

/// The type of a column. The first five are the *stored* types, which are all that files and scans tell apart. Each of
/// the others is kept as one of those: see [`Self::stored`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ColumnType {
    Timestamp,
    String,
    Long,
    Double,
    Boolean,
    Date,
    #[serde(rename = "string[]")]
    StringArray,
    #[serde(rename = "long[]")]
    LongArray,
    #[serde(rename = "double[]")]
    DoubleArray,
    #[serde(rename = "boolean[]")]
    BooleanArray,
    Json,
    Theta,
    Hll,
}

/// The key in an Arrow field's metadata that names its type, where that is not a stored one.
const TYPE_KEY: &str = "baton.type";

impl ColumnType {
    pub const STORED: [Self; 5] = [Self::Timestamp, Self::String, Self::Long, Self::Double, Self::Boolean];
    pub const ARRAYS: [Self; 4] = [Self::StringArray, Self::LongArray, Self::DoubleArray, Self::BooleanArray];

    /// The type that files and scans use for it. A date is stored as the timestamp of its midnight in UTC. An array or
    /// a JSON value is stored as a string, which holds its [canonical text](crate::json), and a sketch as its Base64.
    pub fn stored(self) -> Self {
        match self {
            Self::Date => Self::Timestamp,
            Self::Theta | Self::Hll => Self::String,
            _ if self.is_nested() => Self::String,
            _ => self,
        }
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Long | Self::Double)
    }

    /// Whether it is an array or JSON.
    pub fn is_nested(self) -> bool {
        self == Self::Json || self.element().is_some()
    }

    /// The kind of sketch that it holds, if it holds any.
    pub fn sketch(self) -> Option<SketchKind> {
        SketchKind::ALL.into_iter().find(|kind| kind.column_type() == self)
    }

    /// The type of its elements, if it is an array.
    pub fn element(self) -> Option<Self> {
        match self {
            Self::StringArray => Some(Self::String),
            Self::LongArray => Some(Self::Long),
            Self::DoubleArray => Some(Self::Double),
            Self::BooleanArray => Some(Self::Boolean),
            _ => None,
        }
    }

    /// The array that has elements of this type, if there is one.
    pub fn array(self) -> Option<Self> {
        Self::ARRAYS.into_iter().find(|array| array.element() == Some(self))
    }

    /// The Arrow type of the stored type.
    pub fn arrow(self) -> DataType {
        match self.stored() {
            Self::Timestamp => DataType::Timestamp(TimeUnit::Millisecond, None),
            Self::Long => DataType::Int64,
            Self::Double => DataType::Float64,
            Self::Boolean => DataType::Boolean,
            _ => DataType::Utf8,
        }
    }

    /// A nullable field of the stored type, from which [`Self::of_field`] gives this type back.
    pub fn field(self, name: &str) -> Field {
        let field = Field::new(name, self.arrow(), true);
        if self == self.stored() {
            return field;
        }
        field.with_metadata(HashMap::from([(TYPE_KEY.to_owned(), self.to_string())]))
    }

    /// The type of a column of a table or a result.
    pub fn of_field(field: &Field) -> Self {
        let stored = Self::STORED.into_iter().find(|it| it.arrow() == *field.data_type()).unwrap_or(Self::String);
        let Some(name) = field.metadata().get(TYPE_KEY) else { return stored };
        let mut others = Self::ARRAYS.into_iter().chain([Self::Date, Self::Json, Self::Theta, Self::Hll]);
        others.find(|it| it.name() == name && it.stored() == stored).unwrap_or(stored)
    }

    /// The type's name in a table file.
    pub fn name(self) -> &'static str {
        match self {
            Self::Timestamp => "timestamp",
            Self::String => "string",
            Self::Long => "long",
            Self::Double => "double",
            Self::Boolean => "boolean",
            Self::Date => "date",
            Self::StringArray => "string[]",
            Self::LongArray => "long[]",
            Self::DoubleArray => "double[]",
            Self::BooleanArray => "boolean[]",
            Self::Json => "json",
            Self::Theta => "theta",
            Self::Hll => "hll",
        }
    }

    pub fn sql_name(self) -> &'static str {
        match self {
            Self::Timestamp => "TIMESTAMP",
            Self::String => "VARCHAR",
            Self::Long => "BIGINT",
            Self::Double => "DOUBLE",
            Self::Boolean => "BOOLEAN",
            Self::Date => "DATE",
            Self::StringArray => "VARCHAR ARRAY",
            Self::LongArray => "BIGINT ARRAY",
            Self::DoubleArray => "DOUBLE ARRAY",
            Self::BooleanArray => "BOOLEAN ARRAY",
            Self::Json => "JSON",
            Self::Theta | Self::Hll => "VARCHAR",
        }
    }
}

impl fmt::Display for ColumnType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
