//! Puts one summary above all shards' summaries of a complete month. See journal/placing-by-shard.md.
//!
//! A summary that does not group by tenant has the same cells in every shard, and a thin shard may have too few rows to shrink at
//! all. So those summaries and the samples are kept across the shards too. A tenant's query passes through to its shard.

use super::{UpkeepContext, UpkeepTask, scope::MergeScope, summarise};
use baton_catalog::{KeptSummary, SegmentEntry};
use baton_types::Interval;
use std::collections::BTreeSet;

/// The task for the idle summaries of one shard each among the roots of a scope in which nothing else is due.
pub(super) fn due(context: &UpkeepContext, scope: MergeScope, summaries: &[&SegmentEntry]) -> Option<UpkeepTask> {
    // Summaries below another are merged no more, so this waits for their last scope.
    let is_last = scope.is_complete(context.now) && !matches!(scope, MergeScope::Under(_));
    let shards = BTreeSet::from_iter(summaries.iter().map(|segment| context.shard_of(segment))).len();
    // It may have to read the raw rows. Where those are too many, each shard has enough of its own to shrink.
    let rows: u64 = summaries.iter().map(|segment| segment.rows()).sum();
    let fits_a_job = rows <= summarise::FILES_PER_JOB * context.policy.file.rows;
    (is_last && fits_a_job && 2 * shards > usize::from(context.division?.shards()))
        .then(|| UpkeepTask { is_paced: true, ..summarise::task(context, "summarise shards", summaries, false) })
}

impl UpkeepContext<'_> {
    /// Whether a summary above these children would have only shards' summaries below it.
    fn is_across_shards<'s>(&self, children: impl Iterator<Item = &'s SegmentEntry>) -> bool {
        let (mut shards, mut is_across) = (BTreeSet::new(), false);
        for child in children.filter(|child| child.is_summary()) {
            match self.is_undivided(child) {
                true => is_across |= self.is_across_shards(self.children_of(child)),
                false => _ = shards.insert(self.shard_of(child)),
            }
        }
        is_across || shards.len() > 1
    }

    pub(super) fn children_of(&self, segment: &SegmentEntry) -> impl Iterator<Item = &SegmentEntry> {
        self.table.timeline.children(Some(segment.id()), Interval::ALL).map(|child| &**child)
    }

    /// Tells which summaries are to be built above these children. Across shards, one by tenant would be hardly smaller than
    /// theirs, and would take each tenant's queries away from its shard's servers.
    pub(super) fn wanted_above<'s, C>(&self, children: C) -> impl Fn(&KeptSummary) -> bool + use<'_, C>
    where
        C: Iterator<Item = &'s SegmentEntry>,
    {
        let tenant = self.division.filter(|_| self.is_across_shards(children)).map(|it| &it.key.column);
        move |summary| tenant.is_none_or(|it| summary.definition.keys().iter().all(|key| key.as_column() != Some(it)))
    }
}
