//! Finds cold files that deep storage has lost. No server holds or scrubs them, so the sweep's listing is checked for them.

use baton_catalog::{Catalog, SegmentEntry, Table};
use baton_types::TableId;
use std::sync::Arc;

/// For each table, what operators are told if deep storage lacks files of which it has the only copy.
///
/// `paths` is a sorted listing that was made between two versions, so it must have every file that is in both.
pub(crate) fn find(before: &Catalog, after: &Catalog, paths: &[String]) -> Vec<(TableId, Option<String>)> {
    let problem = |table: &Table| {
        let earlier = &before.tables.get(&table.id)?.timeline;
        let is_lost = |segment: &&Arc<SegmentEntry>| {
            segment.holders.is_empty()
                && earlier.get(segment.id()).is_some()
                && paths.binary_search(&segment.id().path()).is_err()
        };
        let mut lost = table.timeline.iter().filter(is_lost);
        let first = lost.next()?;
        Some(format!(
            "deep storage has lost {} cold files, such as {} with rows of {}; queries that need them fail. Restore them \
             from a backup, or replace their time with `baton load`",
            1 + lost.count(),
            first.id().path(),
            first.file.spans.hull(),
        ))
    };
    after.tables.values().map(|table| (table.id, problem(table))).collect()
}
