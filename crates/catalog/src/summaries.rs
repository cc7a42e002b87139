//! Changes to the segments that are derived from raw rows: summaries above them, and attachments beside either.

use crate::{
    KeptSummary, Origin, Refusal, SegmentEntry, Table,
    commit::{Step, require},
    timeline::tenants_of,
};
use baton_types::{
    Content, FileId, Format, Interval, Intervals, Millis, SegmentMeta, SummaryId, SummarySection, Version,
    scan::Aggregate,
};
use std::sync::Arc;

fn require_summaries(file: &SegmentMeta) -> Result<&[SummarySection], Refusal> {
    match &file.content {
        Content::Summaries(sections) => Ok(sections),
        Content::Rows { .. } => Err(Refusal::Invalid(format!("{} holds no summaries", file.file.id))),
    }
}

impl Table {
    /// Whether a job has built the summary for this segment, or has found that it is not worthwhile there.
    pub fn has_tried(&self, segment: &SegmentEntry, summary: SummaryId) -> bool {
        segment.unprofitable.contains(&summary) || self.timeline.has_section(segment, summary)
    }

    /// Whether a section of this file has sketches of quantiles that are coarser than its raw rows would now give.
    pub(crate) fn is_coarse(&self, file: &SegmentEntry, section: &SummarySection) -> bool {
        let has_quantiles = |kept: &KeptSummary| kept.definition.aggregates().iter().any(Aggregate::is_quantile);
        file.as_of < self.fine_quantiles_from && self.physical.summary(section.summary).is_some_and(has_quantiles)
    }

    /// Whether a section of this file may have local times after 2099 that its raw rows no longer give.
    pub(crate) fn lacks_late_summers(&self, file: &SegmentEntry, section: &SummarySection) -> bool {
        let reads_them = |kept: &KeptSummary| kept.definition.may_read_late_summers(file.file.spans.hull());
        file.as_of < self.late_summers_from && self.physical.summary(section.summary).is_some_and(reads_them)
    }

    /// Whether the segment is a summary that has a section of either kind, in its own file or in an attachment.
    pub fn has_outdated_sections(&self, segment: &SegmentEntry) -> bool {
        let is_outdated = |file: &SegmentEntry| {
            file.sections().iter().any(|it| self.is_coarse(file, it) || self.lacks_late_summers(file, it))
        };
        segment.is_derived()
            && segment.as_of < self.fine_quantiles_from.max(self.late_summers_from)
            && self.timeline.with_attachments(segment).any(is_outdated)
    }

    /// The summaries in `tried` that have no section in `built`, leaving out those that the table has dropped.
    fn unprofitable(&self, tried: &[SummaryId], built: &[SummarySection]) -> Box<[SummaryId]> {
        let kept = self.physical.summaries_and_samples().map(|summary| summary.id);
        kept.filter(|id| tried.contains(id) && built.iter().all(|section| section.summary != *id)).collect()
    }

    /// The earliest time in the segments that become the children of a summary of `covers`.
    pub fn start_of_rows_below<'a>(
        &self,
        covers: impl Iterator<Item = &'a SegmentEntry>,
        absorbs: &[FileId],
    ) -> Millis {
        let start = |segment: &SegmentEntry| segment.file.spans.hull().from;
        let start_below = |segment: &SegmentEntry| {
            let children = self.timeline.children(Some(segment.id()), Interval::ALL).map(|child| start(child));
            absorbs.contains(&segment.id()).then(|| children.min()).flatten().unwrap_or(start(segment))
        };
        covers.map(start_below).min().unwrap_or(Interval::ALL.from)
    }

    /// Applies [`crate::TableOp::Summarise`].
    pub(crate) fn summarise(
        &mut self,
        read_at: Version,
        tried: &[SummaryId],
        covers: &[FileId],
        absorbs: &[FileId],
        mut file: SegmentMeta,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let children = self.job_inputs(read_at, covers, step)?;
        let parent = children[0].parent;
        require!(children.iter().all(|child| !child.is_attachment()), Invalid, "an attachment cannot be covered");
        require!(children.iter().all(|child| !child.is_rolled_up()), Invalid, "a rolled-up leaf cannot be covered");
        require!(children.iter().all(|child| child.parent == parent), Stale, "the segments are no longer siblings");
        require!(absorbs.iter().all(|id| covers.contains(id)), Invalid, "a summary absorbs only what it covers");
        let unprofitable = self.unprofitable(tried, require_summaries(&file)?);
        let mut spans: Intervals = children.iter().flat_map(|child| child.file.spans.iter()).collect();
        if step.format >= Format::V0_3_1 {
            // An absorbed summary may reach back into expired time, of which the job has left out the rows.
            let below = self.start_of_rows_below(children.iter().map(Arc::as_ref), absorbs);
            spans = spans.intersect(&Interval::new(below.min(file.spans.hull().from), Interval::ALL.to).into());
        }
        file.spans = spans.coarsen(SegmentMeta::MAX_SPANS);
        file.tenants = tenants_of(&children);
        step.admit([&file])?;
        let id = file.file.id;
        let rows = children.iter().map(|child| child.rows()).fold(0, u64::saturating_add);
        self.timeline.insert(SegmentEntry {
            parent,
            unprofitable,
            ..SegmentEntry::new(file, Origin::Summarised { rows }, read_at)
        })?;
        self.inherit_corrections(id, read_at, &children);
        covers.iter().try_for_each(|child| self.timeline.change(*child, |child| child.parent = Some(id)))?;
        absorbs.iter().try_for_each(|absorbed| self.dissolve(*absorbed, step))
    }

    /// Applies [`crate::TableOp::Attach`].
    pub(crate) fn attach(
        &mut self,
        read_at: Version,
        host: FileId,
        tried: &[SummaryId],
        file: Option<SegmentMeta>,
        step: &Step,
    ) -> Result<(), Refusal> {
        let host = self.job_inputs(read_at, &[host], step)?.remove(0);
        require!(!host.is_attachment(), Invalid, "an attachment cannot have attachments");
        require!(!host.is_rolled_up(), Invalid, "a rolled-up leaf cannot have attachments");
        let built = file.as_ref().map_or(Ok(&[][..]), require_summaries)?;
        // The planner checks time zones only for the time that summary segments cover.
        let has_buckets = built.iter().any(|section| section.level.is_some());
        require!(host.is_summary() || !has_buckets, Invalid, "only copies and samples can be attached to raw rows");
        let unprofitable = self.unprofitable(&[tried, &host.unprofitable].concat(), built);
        self.timeline.change(host.id(), |host| host.unprofitable = unprofitable)?;
        let Some(mut file) = file else { return Ok(()) };
        file.spans = host.file.spans.clone();
        file.tenants = host.file.tenants;
        step.admit([&file])?;
        let origin = Origin::Attached { rows: host.rows() };
        self.timeline.insert(SegmentEntry { parent: Some(host.id()), ..SegmentEntry::new(file, origin, read_at) })
    }

    /// Applies [`crate::TableOp::Repack`].
    pub(crate) fn repack(&mut self, inputs: &[FileId], mut file: SegmentMeta, step: &mut Step) -> Result<(), Refusal> {
        let segments = inputs.iter().map(|id| self.timeline.current(*id)).collect::<Result<Vec<_>, _>>()?;
        let Some(first) = segments.first() else { return Err(Refusal::Invalid("there is nothing to repack".into())) };
        let is_beside_first = |segment: &SegmentEntry| segment.is_attachment() && segment.parent == first.parent;
        require!(
            first.is_derived() && (segments.len() == 1 || segments.iter().all(|segment| is_beside_first(segment))),
            Invalid,
            "only one summary, or attachments of one segment, can be repacked"
        );
        let is_known = |section| segments.iter().any(|segment| segment.sections().contains(section));
        require!(require_summaries(&file)?.iter().all(is_known), Invalid, "repacking cannot change a section");
        // The sections will share one `as_of`, so a tombstone must have been applied to all of them or to none.
        for tombstone in &self.tombstones {
            let is_alike =
                segments.iter().all(|segment| tombstone.over(segment).is_some() == tombstone.over(first).is_some());
            require!(is_alike, Stale, "some of the files are out of date");
        }
        let as_of = segments.iter().map(|segment| segment.as_of).max().unwrap_or(first.as_of);
        let spans: Intervals = segments.iter().flat_map(|segment| segment.file.spans.iter()).collect();
        file.spans = spans.coarsen(SegmentMeta::MAX_SPANS);
        file.tenants = tenants_of(&segments);
        step.admit([&file])?;

        let (id, old) = (file.file.id, first.id());
        self.timeline.insert(SegmentEntry {
            file,
            as_of,
            holders: Default::default(),
            ..SegmentEntry::clone(first)
        })?;
        if !first.is_attachment() {
            self.inherit_corrections(id, as_of, &segments);
        }
        let dependants = self.timeline.children(Some(old), Interval::ALL).chain(self.timeline.attachments(old));
        for dependant in dependants.map(|segment| segment.id()).collect::<Vec<_>>() {
            self.timeline.change(dependant, |segment| segment.parent = Some(id))?;
        }
        inputs.iter().try_for_each(|input| self.retire(*input, step))
    }

    pub(crate) fn dissolve(&mut self, id: FileId, step: &mut Step) -> Result<(), Refusal> {
        require!(self.timeline.current(id)?.is_derived(), Invalid, "{id} holds rows that nothing else has");
        self.retire(id, step)
    }
}
