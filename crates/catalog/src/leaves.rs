//! Rolled-up leaves: files of summaries that have taken the place of raw rows, and so are originals themselves.
//!
//! A leaf is a root of the timeline, with no children and no attachments. It lies within consecutive closed days that
//! have one list, and has that list's summaries at [its finest level and the coarser ones](Level::and_coarser_in_leaves). It lacks a summary only if none of its
//! rows passed that summary's filter. The list's samples have leaves of their own: see `sample_leaves`.

use crate::{
    KeptSummary, Origin, PlannedSegment, Refusal, ScanPlan, SegmentEntry, SegmentPiece, Table,
    closing::{midnight_before, obstacle},
    commit::{Step, require},
    sample_leaves::{sample_in, sample_to_read},
    timeline::tenants_of,
};
use baton_types::{
    Content, FileId, Format, Interval, Intervals, Level, Millis, SegmentMeta, Summary, SummaryId, Version,
    scan::{Expr, Scan},
    time::DAY,
};
use std::{collections::BTreeSet, sync::Arc};

/// Within this time a zone goes through all the offsets of its present rules.
const ZONE_CYCLE: Millis = 366 * DAY;

impl SegmentEntry {
    /// The finest level of a leaf's summaries. A sample has none.
    pub fn finest_level(&self) -> Option<Level> {
        self.sections().iter().filter_map(|section| section.level).min()
    }
}

/// The summaries of a list that answer a scan.
#[derive(Default)]
struct Answering<'a> {
    summaries: Vec<&'a KeptSummary>,
    /// Whether the scan reads `__time` itself, which only the finest cells have, and only under a grain.
    reads_times: bool,
}

/// The whole buckets that start within `time`.
fn buckets_starting_in(time: &Intervals, level: Level) -> Intervals {
    let grain = level.grain();
    let next_start = |time: Millis| grain.bucket(time - 1).to;
    time.iter().map(|it| Interval::new(next_start(it.from), next_start(it.to))).collect()
}

impl Table {
    /// The rolled-up leaves that touch `window`.
    pub fn leaves(&self, window: Interval) -> impl Iterator<Item = &Arc<SegmentEntry>> {
        let closed = window.intersect(Interval::new(Interval::ALL.from, self.closing.end()));
        self.timeline.children(None, closed).filter(|segment| segment.is_rolled_up())
    }

    /// The summaries and samples that a leaf's days keep.
    pub fn kept_in(&self, leaf: &SegmentEntry) -> &[KeptSummary] {
        self.closing.closed_days_at(leaf.file.spans.hull().from).map_or(&[], |(_, summaries)| summaries)
    }

    /// Whether some rolled-up days keep this summary.
    pub fn is_in_leaves(&self, id: SummaryId) -> bool {
        let listing = self.closing.closed.iter().filter(|closed| closed.summaries.iter().any(|it| it.id == id));
        listing.flat_map(|closed| closed.days.iter()).any(|days| self.leaves(days).next().is_some())
    }

    /// The definition of a summary or sample, even of one that only closed days still keep.
    pub fn definition_of(&self, id: SummaryId) -> Option<&Summary> {
        let kept = self.physical.summaries_and_samples().chain(self.closing.summaries()).find(|it| it.id == id);
        kept.map(|it| &*it.definition)
    }

    /// Whether the table file declares this summary, or did when some closed days got it.
    pub fn declares(&self, summary: &Summary) -> bool {
        let mut kept = self.physical.summaries.iter().chain(self.closing.summaries());
        kept.any(|it| it.is_declared && *it.definition == *summary)
    }

    /// The summaries that the table file declares, and those of closed days.
    pub fn kept_summaries(&self) -> Vec<Arc<Summary>> {
        let kept = self.physical.summaries.iter().filter(|it| it.is_declared).chain(self.closing.summaries());
        let by_id = kept.filter(|it| !it.definition.is_sample()).map(|it| (it.id, it.definition.clone()));
        by_id.collect::<std::collections::BTreeMap<_, _>>().into_values().collect()
    }

    /// Whether some rolled-up days in `time` keep this summary.
    pub fn keeps_in(&self, summary: &Summary, time: Interval) -> bool {
        let mut lists = self.rolled_up_periods().into_iter().filter(|(period, _)| period.overlaps(time));
        lists.any(|(_, list)| list.iter().any(|it| *it.definition == *summary))
    }

    /// Whether the summary's definition may show what some user asked. Only admins are then shown it.
    pub fn is_confidential(&self, summary: &Summary) -> bool {
        !summary.is_sample() && (summary.has_constants() || !summary.filter.is_true()) && !self.declares(summary)
    }

    /// The summary with its columns' present names, unless one of them has been dropped or widened.
    pub fn as_declared(&self, summary: &Summary) -> Summary {
        self.spec.columns.declared_summary(summary).unwrap_or_else(|| summary.clone())
    }

    /// How a summary is named to a user who is an admin, or to one who is not.
    pub fn summary_name(&self, summary: &Summary, to_admin: bool) -> String {
        if to_admin || !self.is_confidential(summary) {
            self.as_declared(summary).to_string()
        } else {
            "summary that tuning chose".into()
        }
    }

    /// Whether a summary that answers `scan` may be used for it.
    pub fn may_use(&self, summary: &Summary, scan: &Scan) -> bool {
        let is_declared_but_for_time = || {
            self.closing
                .summaries()
                .any(|it| it.is_declared && it.definition.with_time_as_key().as_ref() == Some(summary))
        };
        !summary.is_revealing_to(scan)
            || self.declares(summary)
            || self.spec.keep.grain.is_some() && is_declared_but_for_time()
    }

    /// The rolled-up time in one period for each list that leaves have, oldest first. A period ends with its list's last leaf,
    /// and the last one no sooner than the days that are due. So they do not tell which of the other days have rows.
    pub fn rolled_up_periods(&self) -> Vec<(Interval, &[KeptSummary])> {
        let end_of = |days: Interval| self.leaves(days).map(|leaf| leaf.file.spans.hull().to).max();
        let mut ends: Vec<_> = (self.closing.closed.iter())
            .filter_map(|it| {
                Some((Level::Day.grain().bucket(it.days.iter().filter_map(end_of).max()? - 1).to, &it.summaries[..]))
            })
            .collect();
        ends.sort_by_key(|(end, _)| *end);
        if let Some((last, _)) = ends.last_mut() {
            *last = self.closing.due_before.max(*last);
        }
        let mut start = Interval::ALL.from;
        ends.into_iter().map(|(end, list)| (Interval::new(std::mem::replace(&mut start, end), end), list)).collect()
    }

    /// No leaf of the table has coarser cells than these. It is one level for all days, so it does not tell which have rows.
    pub fn coarsest_grain(&self) -> Level {
        self.leaves(Interval::ALL).filter_map(|leaf| leaf.finest_level()).max().unwrap_or(self.spec.keep.finest_level())
    }

    /// With `keep.grain`, the part of `window` in which rows may count at the start of a bucket, and that bucket's level.
    pub fn read_at_grain(&self, window: Interval) -> Option<(Interval, Level)> {
        if self.spec.keep.grain.is_none() || window.from >= self.closing.end() {
            return None;
        }
        let rolled_up = window.intersect(Interval::new(self.retained().from, self.rolled_up_periods().last()?.0.to));
        (!rolled_up.is_empty()).then(|| (rolled_up, self.coarsest_grain()))
    }

    /// The time within `wanted` that would be gone for the scan if all rolled-up hours had rows. A user with a row filter is
    /// refused this time, since what is really gone would tell when the hidden rows are.
    pub fn possibly_gone(&self, scan: &Scan, wanted: &Intervals, answers: impl Fn(&Summary) -> bool) -> Intervals {
        let mut gone = Intervals::default();
        if !wanted.overlaps(Interval::new(Interval::ALL.from, self.closing.end())) {
            return gone;
        }
        let unwanted = Intervals::from(self.retained()).subtract(wanted);
        for (period, list) in self.rolled_up_periods() {
            let time = wanted.intersect(&period.into());
            if time.is_empty() || sample_to_read(list, scan, &answers).is_some() {
                continue;
            }
            let is_answered = !self.answering(list, scan, &answers).summaries.is_empty();
            if is_answered && self.spec.keep.grain.is_some() {
                continue;
            }
            // Hardly any zone was made of whole hours in the distant past, so that counts only if there are leaves in it.
            let hull = time.hull();
            let first_leaf = self.leaves(hull).map(|leaf| leaf.file.spans.hull().from).min().unwrap_or(hull.to);
            let judged = hull.intersect(Interval::new(first_leaf.min(hull.to - ZONE_CYCLE), hull.to));
            let fits = |level: &Level| is_answered && has_buckets_made_of(scan, *level, judged);
            let finest = self.coarsest_grain().max(Level::Hour).and_coarser_in_leaves().find(fits);
            gone = gone.union(&finest.map_or(time.clone(), |level| time.intersect(&unwanted.widen(&level.grain()))));
        }
        gone
    }

    fn answering<'a>(&self, list: &'a [KeptSummary], scan: &Scan, answers: impl Fn(&Summary) -> bool) -> Answering<'a> {
        let those_for_which = |answers: &dyn Fn(&Summary) -> bool| -> Vec<_> {
            let is_usable = |it: &Summary| !it.is_sample() && answers(it) && !self.closing.miscounts(it, scan);
            list.iter().filter(|it| is_usable(&it.definition)).collect()
        };
        match those_for_which(&answers) {
            none if none.is_empty() && self.spec.keep.grain.is_some() => {
                let summaries = those_for_which(&|it| it.with_time_as_key().is_some_and(|it| answers(&it)));
                Answering { summaries, reads_times: true }
            }
            summaries => Answering { summaries, reads_times: false },
        }
    }

    /// Adds the pieces of the leaves to the plan, and the time that they cannot answer for to the plan's `gone`.
    pub(crate) fn plan_leaves<'a>(
        &'a self,
        scan: &Scan,
        wanted: &Intervals,
        answers: impl Fn(&Summary) -> bool,
        plan: &mut ScanPlan<'a>,
    ) {
        // A cell that starts in the wanted time may have only later rows.
        let window =
            if self.spec.keep.grain.is_some() { wanted.widen(&Level::Day.grain()).hull() } else { wanted.hull() };
        let leaves: Vec<_> = self.leaves(window).map(|leaf| (self.kept_in(leaf), leaf)).collect();
        let mut pieces = std::mem::take(&mut plan.segments);
        // Hundreds of leaves share a list, and comparing its summaries with the scan is the dear part.
        for of_list in leaves.chunk_by(|one, next| std::ptr::eq(one.0, next.0)) {
            let (list, _) = of_list[0];
            let sample = sample_to_read(list, scan, &answers);
            let answering = if sample.is_none() { self.answering(list, scan, &answers) } else { Answering::default() };
            for (_, leaf) in of_list {
                self.plan_leaf(leaf, scan, wanted, sample, &answering, plan);
            }
        }
        // The leaves of other shards still count for `gone`, which must not depend on how files were cut.
        let named = (!leaves.is_empty()).then(|| self.tenants_named_by(&scan.filter)).flatten();
        let is_needed =
            |it: &PlannedSegment| named.as_ref().is_none_or(|named| named.may_be_in(it.segment.file.tenants));
        pieces.extend(plan.segments.drain(..).filter(is_needed));
        plan.segments = pieces;
    }

    fn plan_leaf<'a>(
        &self,
        leaf: &'a SegmentEntry,
        scan: &Scan,
        wanted: &Intervals,
        sample: Option<SummaryId>,
        Answering { summaries: answering, reads_times }: &Answering,
        plan: &mut ScanPlan<'a>,
    ) {
        // A sample that answers has all the wanted rows of these days in its own leaves.
        if sample != leaf.rolled_up_sample() {
            return;
        }
        let finest = leaf.finest_level();
        let grain = finest.filter(|_| self.spec.keep.grain.is_some() && !answering.is_empty());
        let cells = grain.map(|level| buckets_starting_in(wanted, level));
        let Some(piece) = self.rows_of(leaf, cells.as_ref().unwrap_or(wanted)) else { return };
        if sample.is_some() {
            return plan.segments.push(PlannedSegment { segment: leaf, piece });
        }
        let SegmentPiece { file, intervals, hidden, .. } = piece;
        let spans = &leaf.file.spans;
        let has_no_rows = |it: &KeptSummary| !it.definition.filter.is_true() && !self.timeline.has_section(leaf, it.id);
        let is_empty = answering.iter().any(|it| has_no_rows(it));
        // Under a row filter, what is gone must not tell whether a hidden row passes a summary's filter.
        if is_empty && scan.filter.as_restricted().is_none() {
            return;
        }
        let mut rest = spans.intersect(&intervals);
        let days = rest.widen(&Level::Day.grain()).hull();
        let mut gap_level = Level::Day;
        let levels = finest.into_iter().flat_map(Level::and_coarser_in_leaves).rev();
        for level in
            levels.filter(|level| grain == Some(*level) || !reads_times && has_buckets_made_of(scan, *level, days))
        {
            let usable = (0..).zip(leaf.sections()).filter(|(_, section)| {
                section.level == Some(level) && answering.iter().any(|it| it.id == section.summary)
            });
            let section = usable.min_by_key(|(_, section)| section.rows).map(|(position, _)| position);
            if section.is_none() && !is_empty {
                continue;
            }
            // A bucket will do if all that the leaf has in it is still wanted.
            let grain = level.grain();
            let buckets = rest.widen(&grain).subtract(&spans.subtract(&rest).widen(&grain));
            rest = rest.subtract(&buckets);
            gap_level = level;
            if let Some(section) = section.filter(|_| !buckets.is_empty()) {
                let piece = SegmentPiece {
                    file,
                    section,
                    intervals: buckets,
                    offsets: None,
                    hidden: hidden.clone(),
                    blocks: None,
                    at_grain: *reads_times,
                };
                plan.segments.push(PlannedSegment { segment: leaf, piece });
            }
        }
        // Whole buckets are named, so that a partial answer which leaves them out cuts no bucket of another leaf.
        if !rest.is_empty() {
            plan.gone = plan.gone.union(&rest.widen(&gap_level.grain()).intersect(wanted));
        }
    }

    /// Swaps raw segments and leaves for a leaf with their rows in some closed days, and raw files with their other rows.
    /// Both are as they were visible at `read_at`. So no raw row goes before all that outlives it is in the catalog.
    /// From format 8 on, one leaf may also be swapped for several.
    pub(crate) fn roll_up(
        &mut self,
        read_at: Version,
        inputs: &[FileId],
        mut outputs: Vec<SegmentMeta>,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let inputs = self.job_inputs(read_at, inputs, step)?;
        outputs.iter_mut().for_each(|file| file.tenants = tenants_of(&inputs));
        step.admit(&outputs)?;
        require!(inputs.iter().all(|segment| !segment.is_derived()), Invalid, "only originals are rolled up");
        require!(
            inputs.iter().all(|segment| !self.is_frozen(segment, read_at, step.format)),
            Stale,
            "a replacement is in the way"
        );
        require!(self.closing.reopened_at <= read_at, Stale, "closed days have been reopened meanwhile");
        if inputs.iter().any(|segment| segment.rolled_up_sample().is_some()) {
            self.merge_sample_leaves(read_at, &inputs, outputs, step)?;
            self.relist_freed_days(step);
            return Ok(());
        }
        let (samples, outputs): (Vec<_>, Vec<_>) = outputs.into_iter().partition(|file| sample_in(file).is_some());
        let (raw, leaves): (Vec<_>, Vec<_>) =
            outputs.into_iter().partition(|file| matches!(file.content, Content::Rows { .. }));
        let deletes_raw_rows = inputs.iter().any(|segment| !segment.is_rolled_up());
        let may_split = inputs.len() == 1 && !deletes_raw_rows && step.format >= Format::V0_3_1;
        require!(leaves.len() <= 1 || may_split, Invalid, "a roll-up makes one leaf");

        let had = inputs.iter().map(|segment| segment.rows()).fold(0, u64::saturating_add);
        let stay_raw: u64 = raw.iter().map(SegmentMeta::rows).sum();
        let is_whole = inputs.iter().all(|segment| self.is_wholly_visible(segment));
        require!(stay_raw <= had, Invalid, "{had} rows went in, {stay_raw} came out");
        require!(!leaves.is_empty() || stay_raw == had || !is_whole, Invalid, "rows would go without their summaries");
        let is_within_leaf = |file: &SegmentMeta| leaves.iter().any(|it| it.spans.hull().covers(file.spans.hull()));
        let are_of_rolled_up_rows = samples.iter().all(|file| deletes_raw_rows && is_within_leaf(file));
        require!(are_of_rolled_up_rows, Invalid, "a sample has rows that are not being rolled up");
        for leaf in &leaves {
            self.require_sound_leaf(leaf, read_at, &inputs)?;
            let is_due = leaf.spans.hull().to <= self.closing.due_before;
            require!(is_due || !deletes_raw_rows, Stale, "the raw rows of these days are to be kept");
        }

        // A sketch of distinct values loses the forgotten ones only now, so a cached partial would go on counting them.
        let forgets = |leaf: &&Arc<SegmentEntry>| {
            let mut applied = self.tombstones.iter().filter(|it| it.version <= read_at).filter_map(|it| it.over(leaf));
            applied.any(|hidden| !hidden.blank.is_empty())
        };
        let changed: Intervals = inputs.iter().filter(forgets).flat_map(|leaf| leaf.file.spans.iter()).collect();
        if !changed.is_empty() && step.format >= Format::V0_3_1 {
            self.changes.rewritten(step.version, changed);
        }

        // A summary above an input would descend to it for whatever it cannot answer itself.
        let above: BTreeSet<_> =
            inputs.iter().flat_map(|segment| self.timeline.ancestors(segment)).map(|it| it.id()).collect();
        inputs.iter().map(|segment| segment.id()).chain(above).try_for_each(|id| self.retire(id, step))?;
        let rewrites = inputs.iter().map(|segment| segment.rewrites()).max().unwrap_or(0).max(1);
        for file in raw {
            self.timeline.insert(SegmentEntry::new(file, Origin::Compacted { rewrites, shard: false }, read_at))?;
        }
        self.add_sample_leaves(samples, read_at)?;
        // How many rows are behind each part of a leaf is not known, so they get equal shares.
        let rows = (had - stay_raw).div_ceil(leaves.len().max(1) as u64);
        for leaf in leaves {
            if deletes_raw_rows {
                // Whether a query is answered must not depend on a cache. With a grain, the rows have also moved.
                let moved_within = self.spec.keep.grain.map(|_| leaf.spans.widen(&Level::Day.grain()));
                self.changes.rewritten(step.version, moved_within.unwrap_or_else(|| leaf.spans.clone()));
            }
            self.timeline.insert(SegmentEntry::new(leaf, Origin::RolledUp { rows }, read_at))?;
        }
        self.relist_freed_days(step);
        Ok(())
    }

    /// The leaf must have exactly what its days keep, and be able to apply the tombstones that came after its job read.
    fn require_sound_leaf(
        &self,
        leaf: &SegmentMeta,
        read_at: Version,
        inputs: &[Arc<SegmentEntry>],
    ) -> Result<(), Refusal> {
        let hull = leaf.spans.hull();
        let closed = self.closing.closed_days_at(hull.from).filter(|(days, _)| days.covers(hull));
        let (_, summaries) = closed.ok_or_else(|| Refusal::Stale(format!("{hull} is not closed with one list")))?;
        let Content::Summaries(sections) = &leaf.content else { unreachable!("the caller set raw files apart") };
        // Leaves keep their levels. Raw rows go to the table's grain, which may have been another when the job began.
        let own = sections.iter().filter_map(|it| it.level).min().filter(|it| Level::GRAINS.contains(it));
        let of_inputs = inputs.iter().filter_map(|input| input.finest_level()).max();
        let finest = of_inputs.or(self.spec.keep.grain.and(own));
        let wanted: Vec<_> = finest.unwrap_or(Level::Hour).and_coarser_in_leaves().map(Some).collect();
        let mut listed_sections = 0;
        for KeptSummary { id, definition, .. } in summaries.iter().filter(|it| !it.definition.is_sample()) {
            let levels: Vec<_> = sections.iter().filter(|it| it.summary == *id).map(|it| it.level).collect();
            let has_no_rows = levels.is_empty() && !definition.filter.is_true();
            require!(levels == wanted || has_no_rows, Invalid, "the leaf lacks the {definition}");
            listed_sections += levels.len();
        }
        require!(listed_sections == sections.len(), Invalid, "the leaf has a summary that its days do not keep");

        for tombstone in self
            .tombstones
            .iter()
            .filter(|tombstone| tombstone.version > read_at && leaf.spans.overlaps(tombstone.interval))
        {
            let days = leaf.spans.widen(&Level::Day.grain());
            let cuts_a_day = |edge| edge != midnight_before(edge) && days.contains(edge);
            let can_apply = match tombstone.forgetting {
                // It has deleted raw rows, which would count again in a leaf.
                Some(_) => inputs.iter().all(|input| input.is_rolled_up() || tombstone.over(input).is_none()),
                None => obstacle(summaries, &tombstone.filter).is_none(),
            };
            let is_applicable = can_apply && !cuts_a_day(tombstone.interval.from) && !cuts_a_day(tombstone.interval.to);
            require!(is_applicable, Stale, "rows have been deleted meanwhile that the leaf could not take out");
        }
        Ok(())
    }
}

/// Whether each time bucket that the scan uses is made of whole buckets of `level`, within `window`.
pub fn has_buckets_made_of(scan: &Scan, level: Level, window: Interval) -> bool {
    let mut fits = true;
    scan.for_each_input(&mut |input| {
        if let Expr::TimeFloor(grain) = input {
            fits &= grain.is_made_of(level, window);
        }
    });
    fits
}
