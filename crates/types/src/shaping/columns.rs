//! The `columns` of a table file.

use crate::{Column, ColumnType, SpecError, format::Since0_3_1, table::require};
use serde::{Deserialize, Serialize};
use std::ops::Deref;

/// A column, and how it gets its values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeclaredColumn {
    pub name: String,
    #[serde(rename = "type")]
    pub kind: ColumnType,
    /// Where in a record the value is. It defaults to the field with the column's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// How a time, or a string of bytes, is written in a record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<String>,
    /// An SQL expression that computes the value.
    #[serde(default, rename = "as", skip_serializing_if = "Option::is_none")]
    pub sql: Option<String>,
    /// Whether the column is stored. If not, it is read only for `as` and `where`, and queries do not know it.
    #[serde(default = "yes", skip_serializing_if = "bool::clone")]
    pub stored: bool,
    /// The name that it had before it was renamed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub was: Option<String>,
    /// The stored columns that have its values, newest first. Empty if that is one with its own name and type.
    /// This and the fields after it are not for the table's owner to set: see [`crate::TableSpec::succeeding`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stored_as: Vec<Column>,
    /// Whether the column has been dropped, so that it is only a stored column that older files may have.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dropped: bool,
    /// Whether the oldest values of a column that was widened twice are cast through the type in between. Earlier releases
    /// cast them straight to the newest, and the summaries that rolled-up days have from them are found by that expression.
    #[serde(default, with = "Since0_3_1", skip_serializing_if = "std::ops::Not::not")]
    pub cast_in_steps: bool,
}

fn yes() -> bool {
    true
}

impl DeclaredColumn {
    pub fn column(&self) -> Column {
        Column { name: self.name.clone(), kind: self.kind }
    }

    /// The name of the stored column that new rows have its value in.
    pub fn stored_name(&self) -> &str {
        self.stored_as.first().map_or(&self.name, |newest| &newest.name)
    }

    /// The stored columns that hold its values, newest first.
    pub fn stored_columns(&self) -> Vec<Column> {
        if self.stored_as.is_empty() { vec![self.column()] } else { self.stored_as.clone() }
    }

    /// The column as its owner would write it.
    pub(crate) fn as_written(&self) -> Self {
        Self { stored_as: Vec::new(), cast_in_steps: false, ..self.clone() }
    }

    /// The one stored column to sort, index or sample by. A widened column has several, and is refused.
    pub fn only_stored_column(&self) -> Result<Column, SpecError> {
        require!(self.stored_as.len() <= 1, "a widened column cannot be listed here; leave out {:?}", self.name);
        Ok(Column { name: self.stored_name().into(), kind: self.kind })
    }
}

impl From<Column> for DeclaredColumn {
    fn from(Column { name, kind }: Column) -> Self {
        Self {
            name,
            kind,
            from: None,
            format: None,
            sql: None,
            stored: true,
            was: None,
            stored_as: Vec::new(),
            dropped: false,
            cast_in_steps: false,
        }
    }
}

/// A table's columns. Used as a slice, it has the stored columns, which are all that files and scans know. Ingestion
/// and SQL go by the declared ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<DeclaredColumn>", into = "Vec<DeclaredColumn>")]
pub struct Columns {
    stored: Vec<Column>,
    declared: Vec<DeclaredColumn>,
    dropped: Vec<Column>,
}

impl Columns {
    pub fn declared(&self) -> &[DeclaredColumn] {
        &self.declared
    }

    /// The declared columns that queries know.
    pub fn queryable(&self) -> impl Iterator<Item = &DeclaredColumn> {
        self.declared.iter().filter(|it| it.stored)
    }

    /// The column that a query means by this name.
    pub fn find(&self, name: &str) -> Option<&DeclaredColumn> {
        self.queryable().find(|it| it.name == name)
    }

    /// The declared column that has values in the stored column of this name.
    pub fn owner_of(&self, stored: &str) -> Option<&DeclaredColumn> {
        self.queryable().find(|it| it.stored_name() == stored || it.stored_as.iter().any(|it| it.name == stored))
    }

    /// The column that continues one of an earlier definition, or has taken its name.
    pub fn successor_of(&self, earlier: &DeclaredColumn) -> Option<&DeclaredColumn> {
        let renamed = || self.declared.iter().find(|it| it.was.as_ref() == Some(&earlier.name));
        let owner = self.owner_of(earlier.stored_name()).filter(|_| earlier.stored);
        owner.or_else(|| self.declared.iter().find(|it| it.name == earlier.name)).or_else(renamed)
    }

    /// The stored columns that no declared column has any more.
    pub fn dropped(&self) -> &[Column] {
        &self.dropped
    }

    /// The columns that are declared with more than a name and a type.
    pub fn mapped(&self) -> impl Iterator<Item = &DeclaredColumn> {
        let is_converted = |it: &DeclaredColumn| it.from.is_some() || it.format.is_some() || it.sql.is_some();
        self.declared.iter().filter(move |it| is_converted(it) || !it.stored || !it.stored_as.is_empty())
    }

    pub fn push(&mut self, column: impl Into<DeclaredColumn>) {
        let column = column.into();
        if column.stored {
            self.stored.extend(column.stored_columns());
        }
        if column.dropped { self.dropped.push(column.column()) } else { self.declared.push(column) }
    }

    /// Keeps only some of the stored columns, for writing files. What was declared is forgotten.
    pub fn retain(&mut self, keep: impl Fn(&Column) -> bool) {
        *self = self.stored.iter().filter(|it| keep(it)).cloned().collect();
    }
}

impl<C: Into<DeclaredColumn>> FromIterator<C> for Columns {
    fn from_iter<I: IntoIterator<Item = C>>(columns: I) -> Self {
        let mut all = Self::default();
        columns.into_iter().for_each(|column| all.push(column));
        all
    }
}

impl<C: Into<DeclaredColumn>> From<Vec<C>> for Columns {
    fn from(columns: Vec<C>) -> Self {
        columns.into_iter().collect()
    }
}

impl From<Columns> for Vec<DeclaredColumn> {
    fn from(columns: Columns) -> Self {
        let dropped = columns.dropped.into_iter().map(|it| DeclaredColumn { dropped: true, ..it.into() });
        columns.declared.into_iter().chain(dropped).collect()
    }
}

impl Deref for Columns {
    type Target = [Column];

    fn deref(&self) -> &[Column] {
        &self.stored
    }
}

impl<'a> IntoIterator for &'a Columns {
    type Item = &'a Column;
    type IntoIter = std::slice::Iter<'a, Column>;

    fn into_iter(self) -> Self::IntoIter {
        self.stored.iter()
    }
}
