//! How raw rows are laid out in files, and what tuning has chosen for a table.

use crate::{Intervals, LayoutId, Summary, TableSpec, TuningNotes, sample::Ladder};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The order of a file's rows, and its indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Layout {
    pub sort_by: Vec<String>,
    pub indexes: Vec<String>,
}

impl Layout {
    pub fn id(&self) -> LayoutId {
        LayoutId(crate::format::stable_hash(self))
    }

    /// This layout, followed by those sort columns and indexes of `more` that it lacks.
    pub fn extended_by(&self, more: &Self) -> Self {
        let joined = |first: &[String], second: &[String]| {
            first.iter().chain(second.iter().filter(|name| !first.contains(name))).cloned().collect()
        };
        Self { sort_by: joined(&self.sort_by, &more.sort_by), indexes: joined(&self.indexes, &more.indexes) }
    }

    /// Whether a file with this layout has the order and the indexes that `wanted` asks for.
    pub fn satisfies(&self, wanted: &Self) -> bool {
        self.sort_by.starts_with(&wanted.sort_by) && wanted.indexes.iter().all(|name| self.indexes.contains(name))
    }

    pub fn has(&self, column: &str) -> bool {
        self.sort_by.iter().chain(&self.indexes).any(|name| name == column)
    }

    /// The columns whose values can be found without a scan: the first of the sort key, then the indexed ones.
    pub fn seekable_columns(&self) -> impl Iterator<Item = &String> {
        self.sort_by.first().into_iter().chain(&self.indexes)
    }
}

/// Whether Baton may add to what a table file declares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TuningMode {
    #[default]
    Auto,
    Off,
}

impl TuningMode {
    pub fn is_auto(&self) -> bool {
        *self == Self::Auto
    }
}

/// What tuning has added to a table's declaration. It changes what queries cost, never what they answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Choices {
    /// The chosen sort columns and indexes, which follow the declared ones. New files are written that way.
    pub layout: Layout,
    /// Existing files that have rows in these intervals are rewritten in the new layout too.
    pub rewrite: Intervals,
    pub summaries: Vec<Arc<Summary>>,
    /// The chosen samples, which follow the declared ones. They change which sample an estimate reads, but no exact
    /// answer.
    pub samples: Ladder,
    pub notes: TuningNotes,
    /// The column that all row filters went by. It counts only while the table file names no `tenant`.
    #[serde(with = "crate::format::Since0_4")]
    pub found_tenant: Option<String>,
}

impl Choices {
    /// The table's tenant column, whether it was declared or found.
    pub fn tenant<'a>(&'a self, declared: &'a TableSpec) -> Option<&'a String> {
        declared.tenant.as_ref().or(self.found_tenant.as_ref().filter(|found| declared.may_be_tenant(found)))
    }

    /// The part of the layout that does not depend on the queries: the tenant column, and then what is declared.
    pub fn fixed_layout(&self, declared: &TableSpec) -> Layout {
        let sort_by = self.tenant(declared).into_iter().cloned().collect();
        Layout { sort_by, indexes: Vec::new() }.extended_by(&declared.layout())
    }
}
