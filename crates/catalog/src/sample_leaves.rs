//! The samples that closed days keep after their raw rows have gone. See docs/concepts/samples.md.
//!
//! A roll-up writes a leaf for each sample of its days' list, beside the leaf of summaries and in the same commit. From
//! then on the leaves of each sample are merged and purged apart from all others, so a sparse one soon has a file a month.
//! Invariant: together, the leaves of one listed sample hold exactly the rolled-up rows that it keeps, each once.

use crate::{
    KeptSummary, Origin, Refusal, SegmentEntry, Table,
    commit::{Step, require},
};
use baton_types::{Content, SegmentMeta, Summary, SummaryId, Version, sample::Sampling, scan::Scan};
use std::sync::Arc;

/// The sample that a roll-up's input or output holds, if any. Only samples have a section without time buckets there.
pub(crate) fn sample_in(file: &SegmentMeta) -> Option<SummaryId> {
    let Content::Summaries(sections) = &file.content else { return None };
    sections.first().filter(|section| section.level.is_none()).map(|section| section.summary)
}

fn sampled_rows(file: &SegmentMeta) -> u64 {
    let Content::Summaries(sections) = &file.content else { return 0 };
    sections.iter().map(|section| section.rows).fold(0, u64::saturating_add)
}

impl SegmentEntry {
    /// The sample that it holds, if it is a rolled-up leaf of one.
    pub fn rolled_up_sample(&self) -> Option<SummaryId> {
        sample_in(&self.file).filter(|_| self.is_rolled_up())
    }
}

/// The sample of a list that answers the scan with the fewest rows. It depends on no leaf, so all leaves agree on it.
pub(crate) fn sample_to_read(
    list: &[KeptSummary],
    scan: &Scan,
    answers: impl Fn(&Summary) -> bool,
) -> Option<SummaryId> {
    if !Sampling::restricts(&scan.filter) {
        return None;
    }
    let answering = list.iter().filter(|it| it.definition.is_sample() && answers(&it.definition));
    let merit =
        |it: &&KeptSummary| (it.definition.sample_level(), it.definition.values_picked_by(&scan.filter).is_some());
    answering.max_by_key(merit).map(|it| it.id)
}

impl Table {
    /// The samples that a day which closes now would keep.
    pub(crate) fn samples_to_keep(&self) -> impl Iterator<Item = &KeptSummary> {
        let first_level = self.spec.keep.first_sample_level();
        self.physical
            .samples
            .iter()
            .filter(move |it| first_level.is_some() && it.definition.sample_level() >= first_level)
    }

    pub(crate) fn add_sample_leaves(&mut self, files: Vec<SegmentMeta>, read_at: Version) -> Result<(), Refusal> {
        for file in files {
            let (hull, sample) = (file.spans.hull(), sample_in(&file));
            let closed = self.closing.closed_days_at(hull.from).filter(|(days, _)| days.covers(hull));
            let is_it = |kept: &KeptSummary| Some(kept.id) == sample && kept.definition.is_sample();
            require!(closed.is_some_and(|(_, list)| list.iter().any(is_it)), Stale, "{hull} keeps no such sample");
            let origin = Origin::RolledUp { rows: sampled_rows(&file) };
            self.timeline.insert(SegmentEntry::new(file, origin, read_at))?;
        }
        Ok(())
    }

    /// Swaps leaves of one sample for files with those of their rows that were visible at `read_at`.
    pub(crate) fn merge_sample_leaves(
        &mut self,
        read_at: Version,
        inputs: &[Arc<SegmentEntry>],
        outputs: Vec<SegmentMeta>,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let sample = inputs[0].rolled_up_sample();
        let mut samples = inputs.iter().map(|segment| segment.rolled_up_sample()).chain(outputs.iter().map(sample_in));
        require!(samples.all(|it| it == sample), Invalid, "the leaves of a sample are merged only with each other");
        let had = inputs.iter().map(|segment| segment.rows()).fold(0, u64::saturating_add);
        let has = outputs.iter().map(sampled_rows).fold(0, u64::saturating_add);
        let is_whole = inputs.iter().all(|segment| self.is_wholly_visible(segment));
        require!(has == had || has < had && !is_whole, Invalid, "{had} sampled rows went in, {has} came out");
        inputs.iter().try_for_each(|segment| self.retire(segment.id(), step))?;
        self.add_sample_leaves(outputs, read_at)
    }
}
