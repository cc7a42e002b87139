//! Decides when the changes of a table with a key are folded into its bases. That is all the work that such a table needs.

use super::{UpkeepContext, UpkeepTask, Work, erase};
use baton_catalog::{Cause, Fold, SegmentEntry, SparedChanges, Table, TableOp, Tombstone};
use baton_types::{
    Content, FileId, Format, Interval, LoadId, Millis, SegmentMeta, TableSpec, Version,
    keyed::{ALL_BUCKETS, Base, History, deletions},
    time::{DAY, HOUR},
};
use std::{collections::BTreeSet, sync::Arc};

/// Bases are folded once the changes are more than their rows divided by this. A higher number spares queries the changes
/// and servers their keys, and rewrites the table more often. See journal/keyed-tables.md.
const ROWS_PER_CHANGE: u64 = 6;
/// A file of changes costs queries about as much as this many rows do, however few it has.
const ROWS_PER_FILE: u64 = 50_000;
/// A table's age is recorded at least this often.
const AGE_LAG: Millis = HOUR;

/// What a fold locks in the place of a segment, for each of its buckets. No file has the stamp 0.
fn lock_of(bucket: u16, spared_by: Option<LoadId>) -> FileId {
    FileId {
        stamp: Version(0),
        nonce: spared_by.map_or(0, |load| (load.0 | 1) << u16::BITS) | u64::from(bucket),
        is_spread: false,
    }
}

/// Whether a task can lock this in the table.
pub(crate) fn is_lockable(table: &Table, lock: FileId) -> bool {
    table.keyed.is_some() || table.timeline.get(lock).is_some()
}

pub(super) fn due(context: &UpkeepContext, history: History, busy: &BTreeSet<FileId>) -> Vec<UpkeepTask> {
    let mut tasks = folds(context, context.table.bases(), history, None, busy);
    if context.policy.format >= Format::V0_4_1 && !context.table.tombstones.is_empty() {
        for SparedChanges { load, bases, history } in context.table.spared_changes() {
            let taken = tasks.iter().flat_map(|task| &task.locks).chain(busy).copied().collect();
            tasks.extend(folds(context, bases.iter().cloned(), history, Some(load), &taken));
        }
    }
    // No delta can go before the oldest base has its changes.
    tasks.sort_by_key(|task| if let Work::Fold { base, .. } = &task.work { base.as_of } else { Version(0) });
    tasks
}

fn folds(
    context: &UpkeepContext,
    bases: impl Iterator<Item = Base>,
    history: History,
    spared_by: Option<LoadId>,
    busy: &BTreeSet<FileId>,
) -> Vec<UpkeepTask> {
    let lock_of = |bucket| lock_of(bucket, spared_by);
    let (&UpkeepContext { table, policy, .. }, history) = (context, Arc::new(history));
    let now = table.keyed.as_ref().map_or(0, |keyed| keyed.age);
    let decoded_bytes = table.timeline.iter().map(|segment| segment.file.decoded_bytes).sum();
    let file_rows = policy.file.rows_like(table.timeline.rows(), decoded_bytes);
    let rows_of = |base: &Base| table.rows_of_base(base) + table.deletions_of_base(base) + history.changes_after(base);
    let mut tasks = Vec::new();
    let deferral = if spared_by.is_some() { deferral_of_spared } else { deferral };
    for base in bases {
        let Some(is_deferred) = deferral(context, &history, &base) else { continue };
        for base in base.divided(rows_of(&base).div_ceil(file_rows.div_ceil(2))) {
            if busy.range(lock_of(base.buckets.start)..lock_of(base.buckets.end)).next().is_none() {
                let rows = rows_of(&base);
                let locks = base.buckets.clone().map(lock_of).collect();
                let task = context.task("fold", &[], Work::Fold { base, history: history.clone(), now, spared_by });
                tasks.push(UpkeepTask { interval: Interval::ALL, rows, locks, is_deferred, ..task });
            }
        }
    }
    tasks
}

/// A fold reads the tails too, but only frees what has been handed off.
fn handed_off<'a>(table: &'a Table, history: &History, base: &Base) -> Vec<&'a Arc<SegmentEntry>> {
    history.deltas_after(base).filter_map(|it| table.timeline.get(it.file.id)).collect()
}

/// Whether a fold of these deltas brings the end of the tombstone nearer.
fn waits_for(table: &Table, tombstone: &Tombstone, deltas: &[&Arc<SegmentEntry>]) -> bool {
    deltas.iter().any(|segment| tombstone.is_newer_than(segment)) && !table.has_tail_before(tombstone)
}

/// As [`deferral`], for a base of [`SparedChanges`]. No query reads it yet, so it is folded only for deletions.
fn deferral_of_spared(context: &UpkeepContext, history: &History, base: &Base) -> Option<bool> {
    let (table, deltas) = (context.table, handed_off(context.table, history, base));
    let mut deletions = table.tombstones.iter().filter(|it| matches!(it.cause, Cause::Deleted | Cause::Expired));
    let is_in_base = |tombstone: &Tombstone| base.as_of < tombstone.version && base.files().next().is_some();
    let oldest = deletions.find(|it| is_in_base(it) || waits_for(table, it, &deltas))?;
    Some(erase::may_wait_for_more(context, oldest))
}

/// `None` unless the base is to be folded. Otherwise, whether that should wait for further deletions.
fn deferral(context: &UpkeepContext, history: &History, base: &Base) -> Option<bool> {
    let UpkeepContext { table, policy, .. } = *context;
    let handed_off = handed_off(table, history, base);
    let changes: u64 = handed_off.iter().map(|segment| segment.rows()).sum();
    // A fold ends the time in which a replacement can be undone.
    if table.tombstones.iter().any(|it| it.is_restorable()) && changes <= policy.file.rows {
        return None;
    }
    let rows_if_all_were_like_it = table.rows_of_base(base) * (ALL_BUCKETS.len() / base.buckets.len()) as u64;
    let burden = changes + ROWS_PER_FILE * handed_off.len() as u64;
    let layout = table.spec.layout_of_winners().id();
    let is_outdated = table.segments_of(base).any(|segment| {
        context.has_outlived_rows(segment)
            || matches!(&segment.file.content, Content::Rows { layout: its, .. } if its.id != layout)
    });
    // Records without a value have the time 0, and nothing to purge. Changes of expired rows may keep coming, so they share a fold.
    let has_outlived = |span: Interval| {
        !(1..=DAY).contains(&span.to) && span.from.saturating_add(policy.expired_slack) < table.kept().from
    };
    let has_outlived_changes = handed_off.iter().any(|segment| segment.file.spans.iter().any(has_outlived))
        && table.age_of_base(base) >= policy.expired_slack - AGE_LAG;
    if burden * ROWS_PER_CHANGE > rows_if_all_were_like_it || is_outdated || has_outlived_changes {
        return Some(false);
    }
    let mut unpurged = table
        .tombstones
        .iter()
        .filter(|tombstone| base.as_of < tombstone.version || waits_for(table, tombstone, &handed_off));
    unpurged.next().map(|oldest| erase::may_wait_for_more(context, oldest))
}

/// The definition by which the job writes rows.
pub(super) fn spec_of_rows(table: &Table) -> Arc<TableSpec> {
    let (mut spec, purged) = (table.spec.for_winners(), table.purgeable_columns());
    spec.columns.retain(|column| !purged.contains(&column));
    Arc::new(spec)
}

pub(super) fn op(read_at: Version, base: &Base, spared_by: Option<LoadId>, outputs: &[SegmentMeta]) -> TableOp {
    let of_deletions = deletions::layout().id();
    let has_deletions =
        |file: &SegmentMeta| matches!(&file.content, Content::Rows { layout, .. } if layout.id == of_deletions);
    let (deletions, rows) = outputs.iter().cloned().partition(has_deletions);
    TableOp::Fold(Fold { read_at, buckets: base.buckets.clone(), rows, deletions, spared_by })
}
