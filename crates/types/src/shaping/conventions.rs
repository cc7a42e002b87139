//! What a table file leaves open about its records, and the table's own past has settled.

use super::{DeclaredColumn, Decoding};
use crate::{ColumnType, TableSpec};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The catalog keeps these in the definition, so that a lost tail is rebuilt by the ones that made it. Columns have their declared names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conventions {
    /// The timestamps of the key or of `dedupe`'s id whose digits below a millisecond count. Keys and ids from before 0.4.1 drop
    /// those, or their records would miss what is stored.
    pub exact_times: BTreeSet<String>,
    /// The names for which no field of another spelling stands in. A nested one has its path before it, as in `k.t`.
    pub exact_names: BTreeSet<String>,
    /// For a number without a `format` that a schema has given times: the nanoseconds in the unit of the first.
    pub units: BTreeMap<String, u64>,
}

impl Conventions {
    /// Adds what records have shown, and changes nothing that is settled.
    pub fn add(&mut self, shown: Self) {
        self.exact_names.extend(shown.exact_names);
        for (column, unit) in shown.units {
            self.units.entry(column).or_insert(unit);
        }
    }
}

impl TableSpec {
    /// The conventions of this definition if it follows the one `before`, or is a table's first.
    pub fn conventions_after(&self, before: Option<&Self>) -> Conventions {
        let mut conventions = Conventions::default();
        if self.decoding < Decoding::V0_4_1 {
            return conventions;
        }
        if before.is_none_or(|it| it.identifying_times() == it.conventions.exact_times) {
            conventions.exact_times = self.identifying_times();
        }
        let Some(before) = before else { return conventions };
        conventions.exact_names.clone_from(&before.conventions.exact_names);
        for column in before.columns.declared() {
            // SQL is written for the unit of one field.
            let is_only_stored = |it: &DeclaredColumn| it.stored && it.sql.is_none();
            if let Some(unit) = before.conventions.units.get(&column.name)
                && let Some(next) = self.columns.successor_of(column).filter(|it| it.sql == column.sql)
                && (is_only_stored(next) || self.origin_of(next) == before.origin_of(column))
            {
                conventions.units.insert(next.name.clone(), *unit);
            }
        }
        conventions
    }

    /// The timestamps among the columns of the key, or of `dedupe`'s id.
    fn identifying_times(&self) -> BTreeSet<String> {
        let columns = self.key.iter().filter_map(|it| self.columns.owner_of(it)).chain(self.id_columns());
        columns.filter(|it| it.kind == ColumnType::Timestamp).map(|it| it.name.clone()).collect()
    }

    /// The `version`, if it may store less of a time than a record has: a timestamp, or a number once a unit is settled.
    pub fn rounded_version(&self) -> Option<&DeclaredColumn> {
        let rounds =
            |kind: ColumnType| kind == ColumnType::Timestamp || kind.is_number() && !self.conventions.units.is_empty();
        self.columns.owner_of(self.version.as_ref()?).filter(|it| rounds(it.kind))
    }
}
