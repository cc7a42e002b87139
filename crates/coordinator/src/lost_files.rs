//! Finds the files that deep storage has lost, in the sweep's listing. Servers can put back only those that they still have.

use baton_catalog::{Catalog, SegmentEntry, Table};
use baton_types::{FileId, TableId};
use std::sync::Arc;

/// For each table, what operators are told if deep storage lacks some of its rows, and the lost files that a server has or that
/// can be built again.
///
/// `paths` is a sorted listing that was made between two versions, so it must have every file that is in both.
pub(crate) fn find(before: &Catalog, after: &Catalog, paths: &[String]) -> Vec<(TableId, Option<String>, Vec<FileId>)> {
    let of_table = |table: &Arc<Table>| {
        let earlier = before.tables.get(&table.id);
        let is_lost = |segment: &&Arc<SegmentEntry>| {
            earlier.is_some_and(|it| it.timeline.get(segment.id()).is_some())
                && paths.binary_search(&segment.id().path()).is_err()
        };
        let (derived, others): (Vec<_>, Vec<_>) = table.timeline.iter().filter(is_lost).partition(|it| it.is_derived());
        let repairable = others.iter().filter(|it| !it.holders.is_empty()).chain(&derived).map(|it| it.id()).collect();
        (table.id, problem(others), repairable)
    };
    after.tables.values().map(of_table).collect()
}

fn problem(lost: Vec<&Arc<SegmentEntry>>) -> Option<String> {
    let (cold, held): (Vec<_>, Vec<_>) = lost.into_iter().partition(|it| it.holders.is_empty());
    let (lost, kind, unless) = match cold.is_empty() {
        true => (held, "", "unless a server still has them and puts them back, "),
        false => (cold, "cold ", ""),
    };
    let first = lost.first()?;
    Some(format!(
        "deep storage has lost {} {kind}files, such as {} with rows of {}; {unless}queries that need them fail. Restore \
             them from a backup, or replace their time with `baton load`",
        lost.len(),
        first.id().path(),
        first.file.spans.hull(),
    ))
}
