//! Which tables may have unsaved records in the built-in log, as far as one broker's appends go. It does no I/O.

use baton_types::TableId;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Stands for an append until the log has replied to it.
#[must_use]
pub struct AppendUnderWay {
    _counted: Arc<()>,
}

#[derive(Default)]
struct OfTable {
    /// It has a further reference for each [`AppendUnderWay`].
    under_way: Arc<()>,
    begun: u64,
    /// Whether the table has moved to Kafka, and has saved all that the log had after this broker's last append.
    is_drained: bool,
}

/// The tables that this broker has passed an append on for, or has seen in the built-in log.
#[derive(Default)]
pub struct Appends {
    tables: BTreeMap<TableId, OfTable>,
    /// Until the broker has seen the log, it knows nothing of the appends of its earlier runs.
    has_listed: bool,
}

/// How many appends to each table had ended at some moment.
pub struct Ended(BTreeMap<TableId, u64>);

impl Appends {
    pub fn begin(&mut self, table: TableId) -> AppendUnderWay {
        let table = self.tables.entry(table).or_default();
        (table.begun, table.is_drained) = (table.begun + 1, false);
        AppendUnderWay { _counted: table.under_way.clone() }
    }

    pub fn ended(&self) -> Ended {
        let ended = |table: &OfTable| table.begun + 1 - Arc::strong_count(&table.under_way) as u64;
        Ended(self.tables.iter().map(|(id, table)| (*id, ended(table))).collect())
    }

    /// Notes the tables of a listing that was asked for after `before`, and whether each is drained by that listing.
    pub fn note_listed(&mut self, before: &Ended, tables: impl Iterator<Item = (TableId, bool)>) {
        for (id, is_drained) in tables {
            let table = self.tables.entry(id).or_default();
            table.is_drained = is_drained && before.0.get(&id).copied().unwrap_or(0) == table.begun;
        }
        self.has_listed = true;
    }

    /// See [`baton_wire::ListAppended`].
    pub fn tables(&self) -> Option<BTreeSet<TableId>> {
        self.has_listed.then(|| self.tables.iter().filter(|(_, it)| !it.is_drained).map(|(id, _)| *id).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_drained_only_by_a_listing_after_its_last_append() {
        let (mut appends, table) = (Appends::default(), TableId(1));
        let is_drained_by = |appends: &mut Appends, before| {
            appends.note_listed(&before, [(table, true)].into_iter());
            appends.tables().unwrap().is_empty()
        };
        let (before, append) = (appends.ended(), appends.begin(table));
        let meanwhile = appends.ended();
        drop(append);
        let after = appends.ended();
        assert_eq!([before, meanwhile, after].map(|it| is_drained_by(&mut appends, it)), [false, false, true]);
        drop(appends.begin(table));
        assert_eq!(appends.tables(), Some([table].into()));
    }
}
