//! The `columns` of a table file.

use crate::{Column, ColumnType};
use serde::{Deserialize, Serialize};
use std::ops::Deref;

/// A column, and how it gets its values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeclaredColumn {
    pub name: String,
    #[serde(rename = "type")]
    pub kind: ColumnType,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<String>,
    #[serde(default, rename = "as", skip_serializing_if = "Option::is_none")]
    pub sql: Option<String>,
    /// If not, it is read only for `as` and `where`, and queries do not know it.
    #[serde(default = "yes", skip_serializing_if = "bool::clone")]
    pub stored: bool,
}

fn yes() -> bool {
    true
}

impl DeclaredColumn {
    pub fn column(&self) -> Column {
        Column { name: self.name.clone(), kind: self.kind }
    }
}

impl From<Column> for DeclaredColumn {
    fn from(Column { name, kind }: Column) -> Self {
        Self { name, kind, from: None, format: None, sql: None, stored: true }
    }
}

/// As a list it has the stored columns, which are all that anything but ingestion needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<DeclaredColumn>", into = "Vec<DeclaredColumn>")]
pub struct Columns {
    stored: Vec<Column>,
    declared: Vec<DeclaredColumn>,
}

impl Columns {
    pub fn declared(&self) -> &[DeclaredColumn] {
        &self.declared
    }

    /// Those that are declared with more than a name and a type.
    pub fn mapped(&self) -> impl Iterator<Item = &DeclaredColumn> {
        self.declared.iter().filter(|it| it.from.is_some() || it.format.is_some() || it.sql.is_some() || !it.stored)
    }

    pub fn push(&mut self, column: impl Into<DeclaredColumn>) {
        let column = column.into();
        self.stored.extend(column.stored.then(|| column.column()));
        self.declared.push(column);
    }

    pub fn retain(&mut self, keep: impl Fn(&Column) -> bool) {
        self.stored.retain(&keep);
        self.declared.retain(|it| keep(&it.column()));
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
        columns.declared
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
