//! Gets a table's rows into files of one shard each. All other upkeep then keeps within a shard. See journal/placing-by-shard.md.

use super::{UpkeepContext, UpkeepTask, Work, runs, summarise::MAX_WAIT};
use baton_catalog::SegmentEntry;
use baton_types::{Interval, TenantRange};
use baton_wire::Cut;

/// A file whose shard is wider by no more bits than this is cut only if it is merged anyway. So one more server never has a whole
/// table rewritten twice, and a number of servers that hovers at a power of two has none rewritten.
const TOLERATED_BITS: u8 = 1;
/// One job cuts at most about so many files' worth of rows. More would be written in several slices, each with its own small files.
const FILES_PER_JOB: u64 = 2;

impl UpkeepContext<'_> {
    /// The shard whose files the segment may be merged and summarised with. `None` is that of all tenants.
    pub(super) fn shard_of(&self, segment: &SegmentEntry) -> Option<TenantRange> {
        let (range, division) = segment.file.tenants.zip(self.division)?;
        (range.key == division.key.id()).then(|| range.widened_to(division.bits))
    }

    /// How often the segment's shard must be halved to be one of the table's.
    fn bits_lacking(&self, segment: &SegmentEntry) -> u8 {
        self.division.map_or(0, |division| division.bits - self.shard_of(segment).map_or(0, |shard| shard.bits))
    }

    /// Whether the segment has the rows of so many shards that it is worth being replaced for that alone.
    pub(super) fn is_undivided(&self, segment: &SegmentEntry) -> bool {
        self.bits_lacking(segment) > TOLERATED_BITS
    }
}

/// The task that rewrites these raw segments as files of one shard each. `None` if they are of one shard, or have too few rows.
pub(super) fn rewrite(context: &UpkeepContext, kind: &'static str, run: &[&SegmentEntry]) -> Option<UpkeepTask> {
    let bits = run.iter().map(|segment| context.bits_lacking(segment)).max().filter(|bits| *bits > 0)?;
    let rows: u64 = run.iter().map(|segment| context.policy.fill(segment)).sum();
    (rows >= context.policy.file.rows_worth_cutting(1 << bits)).then(|| UpkeepTask {
        division: context.division.cloned(),
        ..context.task(kind, run, Work::Compact { cut: Cut::Time })
    })
}

/// The cuts that are due among raw siblings which no merge takes.
pub(super) fn due(context: &UpkeepContext, mut raw: Vec<&SegmentEntry>) -> Vec<UpkeepTask> {
    let UpkeepContext { table, now, policy, .. } = *context;
    let awaits_merge = |segment: &SegmentEntry| {
        !policy.is_full(segment) && (now - segment.file.spans.hull().to).abs() < MAX_WAIT.min(table.spec.chunk.0)
    };
    raw.retain(|it| {
        context.is_undivided(it) && !awaits_merge(it) && context.gets_fixed_layout(it) && !table.is_cold(&it.file)
    });
    raw.sort_by_key(|segment| (segment.file.spans.hull(), segment.id()));
    let runs = runs(&raw, |segment| policy.fill(segment), FILES_PER_JOB * policy.file.rows);
    // Files below a summary can be all of history. Others are new, and their summaries wait for the cut.
    let task = |run: &[&SegmentEntry]| {
        Some(UpkeepTask { is_paced: run[0].parent.is_some(), ..rewrite(context, "divide", run)? })
    };
    runs.filter_map(task).collect()
}

/// Removes the summaries of all tenants below which rows have been cut, so that each shard gets summaries of its own.
pub(super) fn dissolutions(context: &UpkeepContext, siblings: &[&SegmentEntry]) -> Vec<UpkeepTask> {
    let UpkeepContext { table, policy, division, .. } = *context;
    let Some(division) = division else { return Vec::new() };
    let is_outgrown = |summary: &SegmentEntry| {
        let (mut undivided_rows, mut has_divided) = (0, false);
        for child in table.timeline.children(Some(summary.id()), Interval::ALL) {
            match (child.is_summary(), context.is_undivided(child)) {
                (true, true) => return false,
                (false, true) => undivided_rows += policy.fill(child),
                (false, false) => has_divided = true,
                (true, false) => {}
            }
        }
        has_divided && undivided_rows < policy.file.rows_worth_cutting(division.shards().into())
    };
    let outgrown = siblings.iter().filter(|it| it.is_summary() && context.is_undivided(it) && is_outgrown(it));
    let task = |summary: &&SegmentEntry| context.task("drop summary", &[summary], Work::Dissolve(summary.id()));
    outgrown.map(task).collect()
}
