//! The dropped tables that a late copy of an append may have been meant for. The log knows appends only by their tables' ids.

use crate::{Catalog, Table, receipt::RecentMap};
use baton_types::{Format, Millis, TableId, time::DAY};
use serde::{Deserialize, Serialize};

const NAMES_KEPT: usize = 1_000;
/// Each former table costs the appends to its name a question to the log, so they are few, and count for a limited time.
const TABLES_PER_NAME: usize = 4;
const LIFETIME: Millis = DAY;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerTable {
    pub id: TableId,
    pub partitions: u32,
    dropped_at: Millis,
}

/// By name, and the latest first.
pub(crate) type FormerTables = RecentMap<String, Vec<FormerTable>, NAMES_KEPT>;

impl Catalog {
    /// The tables that had this one's name, were dropped lately, and may have taken appends.
    pub fn former_tables(&self, table: &Table) -> impl Iterator<Item = &FormerTable> {
        self.former_tables
            .get(&table.spec.name)
            .into_iter()
            .flatten()
            .filter(|it| self.at.saturating_sub(it.dropped_at) < LIFETIME)
    }

    pub(crate) fn remember_dropped(&mut self, table: &Table) {
        let has_log = self.format >= Format::V0_4_1 && table.tails.iter().any(|tail| !tail.is_unidentified());
        let Some(partitions) = table.builtin_partitions().filter(|_| has_log) else { return };
        let dropped = FormerTable { id: table.id, partitions, dropped_at: self.at };
        let all = [dropped].into_iter().chain(self.former_tables(table).cloned()).take(TABLES_PER_NAME).collect();
        self.former_tables.insert(table.spec.name.clone(), all);
    }
}
