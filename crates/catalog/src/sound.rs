//! Checks of the invariants that the rest of this crate relies on. A checksum says only that a commit or a snapshot is
//! as it was written, not that its contents make sense, so they are checked too.

use crate::{Refusal, Table, Tail, TailEntry, commit::require};
use baton_types::{Content, FileRef, Interval, Offset, SegmentMeta, TIME, TableId, TableSpec};
use imbl::OrdMap;
use std::sync::Arc;

/// The limit on a file's bytes and on its rows. It keeps sums over millions of files from overflowing.
const MAX_SIZE: u64 = 1 << 40;

pub(crate) fn size(file: &FileRef) -> Result<(), Refusal> {
    require!(file.bytes <= MAX_SIZE, Invalid, "{} is larger than any file can be", file.id);
    Ok(())
}

pub(crate) fn file(
    SegmentMeta { file, decoded_bytes, spans, content, tenants, .. }: &SegmentMeta,
) -> Result<(), Refusal> {
    require!(!spans.is_empty(), Invalid, "{} covers no time", file.id);
    require!(tenants.is_none_or(|it| it.is_sound()), Invalid, "{} names no shard", file.id);
    let rows = match content {
        Content::Rows { rows, .. } => *rows,
        Content::Summaries(sections) => sections.iter().map(|section| section.rows).max().unwrap_or(0),
    };
    require!(
        rows.max(file.bytes).max(*decoded_bytes) <= MAX_SIZE,
        Invalid,
        "{} is larger than any file can be",
        file.id
    );
    Ok(())
}

/// The least that the catalog needs of a definition. All else about it is for [`crate::rules`].
pub(crate) fn spec(spec: &TableSpec) -> Result<(), Refusal> {
    require!(
        spec.chunk.0 > 0 && (spec.column(TIME).is_some() || spec.has_key()),
        Invalid,
        "the table has no chunks or no time"
    );
    let partitions = spec.source.builtin_partitions().unwrap_or(0);
    require!(partitions <= TableSpec::MAX_PARTITIONS, Invalid, "{partitions} partitions are too many");
    Ok(())
}

/// Whether the tail's entries cover `[cut, saved)` without a gap or an overlap, and one of their edges is `sealed`.
fn is_tiled(tail: &Tail) -> bool {
    let edges = || [tail.cut].into_iter().chain(tail.entries.iter().map(|entry| entry.offsets.end));
    let follows = |(edge, entry): (Offset, &Arc<TailEntry>)| entry.offsets.start == edge && edge < entry.offsets.end;
    edges().zip(&tail.entries).all(follows)
        && edges().any(|edge| edge == tail.sealed)
        && edges().next_back() == Some(tail.saved)
}

fn table(table: &Table) -> Result<(), Refusal> {
    spec(&table.spec)?;
    table.check_keyed()?;
    table.check_live()?;
    require!(!table.physical.layouts.is_empty(), Invalid, "the table has no layout");
    require!(table.tails.iter().all(|tail| is_tiled(tail)), Invalid, "a tail has a gap or an overlap");
    let in_tails = table.tails.iter().flat_map(|tail| &tail.entries).flat_map(|entry| &entry.files);
    in_tails.chain(table.loads.values().flat_map(|load| load.files.values())).try_for_each(file)?;
    table.reject_files().chain(table.id_files()).try_for_each(|file| size(&file))?;
    let mut appended = table.changes.partitions();
    require!(appended.all(|it| (it.0 as usize) < table.tails.len()), Invalid, "a change names no partition");
    // A segment that no root leads to would be left out of every answer, or be its own ancestor.
    let reached = table.timeline.descendants(None, Interval::ALL).len();
    require!(reached == table.timeline.len(), Invalid, "the segments are not a forest");
    // Plans look for leaves only among the roots in closed days.
    let leaves = table.timeline.iter().filter(|segment| segment.is_rolled_up()).count();
    require!(table.leaves(Interval::ALL).count() == leaves, Invalid, "a rolled-up leaf is out of place");
    Ok(())
}

/// Decodes a snapshot's tables.
pub(crate) fn tables<'de, D: serde::Deserializer<'de>>(from: D) -> Result<OrdMap<TableId, Arc<Table>>, D::Error> {
    let tables: OrdMap<TableId, Arc<Table>> = crate::codec::map(from)?;
    tables.values().try_for_each(|it| table(it)).map_err(serde::de::Error::custom)?;
    Ok(tables)
}
