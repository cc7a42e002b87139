//! Chooses, for each subtree of the timeline, whether to read its summaries, its second copies, its samples, or what is
//! below it.
//!
//! All choices give the same answer. They are compared by an estimate of the rows that they read.

use crate::{Cause, PlannedSegment, SegmentEntry, SegmentPiece, Table, Tombstone};
use baton_types::{
    Column, Content, Interval, Intervals, Level, NamedTenants, Summary, SummaryId, SummarySection,
    sample::Sampling,
    scan::{Aggregate, Expr, Filter, Output, Scan},
};
use std::{cell::OnceCell, sync::Arc};

/// Opening a piece takes about as long as reading this many rows.
pub(crate) const PIECE_ROWS: f64 = 2_000.0;
/// What a comparison is charged for each segment that it looks at, so that it ends even if all of them are pruned.
const VISIT_ROWS: f64 = 20.0;
/// A summary that costs less than this is taken without a comparison, which would cost more than it could save.
const CHEAP_ROWS: f64 = 4.0 * PIECE_ROWS;
/// Rows are skipped in blocks of this many.
const BLOCK_ROWS: f64 = 1_024.0;
/// A row that an index leads to costs this many rows that are read in order.
pub const INDEXED_ROW_COST: f64 = 20.0;
/// A comparison looks at most this many generations down. Background jobs build forests that are shallower.
const COMPARISON_DEPTH: u8 = 8;

/// Plans one scan over the timeline of one table version.
pub(crate) struct Chooser<'a, 's, F> {
    table: &'a Table,
    scan: &'s Scan,
    window: Interval,
    /// Tells whether a summary can answer the scan.
    answers: F,
    /// The scan's filter keeps to a sample, so stored samples may answer it.
    is_sampled: bool,
    /// The scan has a quantile, to which coarse sketches would give another answer than the rows below them.
    has_quantiles: bool,
    /// Whether the reader subtracts the erased rows that tombstones know a summary to count.
    can_subtract: bool,
    /// The tenants that the filter names, if files can be cut by them.
    tenants: Option<NamedTenants>,
    usable: OnceCell<Usable>,
}

/// The summaries that can answer a scan, and the levels that its time buckets allow.
struct Usable {
    summaries: Vec<Candidate>,
    /// Coarsest first. `None` stands for the second copies and samples that have exact times.
    levels: Vec<Option<Level>>,
}

/// A summary, second copy or sample that can answer the scan.
struct Candidate {
    id: SummaryId,
    /// Whether it is a second copy or a sample, which have rows rather than groups.
    has_rows: bool,
    is_sample: bool,
    /// Other sections' sums were rounded wherever their files and blocks ended.
    needs_exact_sums: bool,
    /// How many values of its first key the filter picks, if it picks any.
    picked: Option<usize>,
    /// For a clustered copy: the share of its columns that the filter restricts. See [`clustered_rows_read`].
    restricted_share: Option<f64>,
    /// The filter picks values of another column, by which raw rows or a copy can be searched.
    has_alternative: bool,
}

impl Candidate {
    fn cost(&self, section: &SummarySection, time_share: f64) -> f64 {
        PIECE_ROWS
            + match self.restricted_share {
                Some(share) => clustered_rows_read(section.rows, share),
                None => sorted_rows_read(section.rows, section.rows_per_value, self.picked, time_share),
            }
    }
}

/// What the files of one segment and of its attachments can supply.
#[derive(Default)]
struct LocalPlan<'a> {
    pieces: Vec<PlannedSegment<'a>>,
    cost: f64,
    /// The time that is left for the segment's raw rows or its children.
    rest: Intervals,
    /// Whether the raw rows or children below the segment might supply the same time for less.
    has_alternative: bool,
}

impl<'a, 's, F: Fn(&Summary) -> bool> Chooser<'a, 's, F> {
    pub fn new(table: &'a Table, scan: &'s Scan, window: Interval, answers: F) -> Self {
        let is_sampled = Sampling::restricts(&scan.filter);
        let has_quantiles =
            matches!(&scan.output, Output::Groups { aggregates, .. } if aggregates.iter().any(Aggregate::is_quantile));
        let (tenants, usable) = (table.tenants_named_by(&scan.filter), OnceCell::new());
        Self { table, scan, window, answers, is_sampled, has_quantiles, can_subtract: false, tenants, usable }
    }

    pub fn with_subtraction(self, can_subtract: bool) -> Self {
        Self { can_subtract, ..self }
    }

    /// The pieces for the rows within `wanted` that are in and below `tops`.
    /// `None` as soon as one of them is not `accepted`.
    pub fn plan_while(
        &self,
        tops: impl Iterator<Item = &'a Arc<SegmentEntry>>,
        wanted: &Intervals,
        mut accepted: impl FnMut(&PlannedSegment) -> bool,
    ) -> Option<Vec<PlannedSegment<'a>>> {
        let mut planned = Vec::new();
        // Summary segments, each with the time that its children must still supply.
        let mut open = Vec::new();
        let mut visit = |segment: &'a SegmentEntry, wanted: &Intervals, open: &mut Vec<_>| {
            let before = planned.len();
            open.extend(self.visit(segment, wanted, &mut planned));
            planned[before..].iter().all(&mut accepted).then_some(())
        };
        for segment in tops {
            visit(segment, wanted, &mut open)?;
        }
        while let Some((parent, rest)) = open.pop() {
            for child in self.table.timeline.children(Some(parent.id()), rest.hull()) {
                visit(child, &rest, &mut open)?;
            }
        }
        Some(planned)
    }

    /// Plans what the segment itself supplies. For a summary, returns the time that its children must supply.
    fn visit(
        &self,
        segment: &'a SegmentEntry,
        wanted: &Intervals,
        planned: &mut Vec<PlannedSegment<'a>>,
    ) -> Option<(&'a SegmentEntry, Intervals)> {
        assert!(!segment.is_rolled_up(), "a leaf has nothing below it to supply what it cannot");
        if self.is_pruned(segment, wanted) {
            return None;
        }
        let local = self.local_plan(segment, wanted);
        let rest = if local.pieces.is_empty() || self.cheaper_cost(segment, wanted, &local, f64::MAX, 0).is_some() {
            wanted.clone()
        } else {
            planned.extend(local.pieces);
            local.rest
        };
        if segment.is_summary() {
            return Some((segment, segment.file.spans.intersect(&rest)));
        }
        planned.extend(self.table.rows_of(segment, &rest).map(|piece| PlannedSegment { segment, piece }));
        None
    }

    fn is_pruned(&self, segment: &SegmentEntry, wanted: &Intervals) -> bool {
        let lacks_values = || {
            let Content::Rows { key: Some(key), .. } = &segment.file.content else { return false };
            let values = self.scan.filter.values_of(&key.column);
            values.is_some_and(|values| !values.iter().any(|it| (&key.min..=&key.max).contains(&it)))
        };
        let is_of_others = self.tenants.as_ref().is_some_and(|named| !named.may_be_in(segment.file.tenants));
        is_of_others || !segment.file.spans.meets(wanted) || lacks_values()
    }

    /// What the segment and its attachments can supply of `wanted`. Whole buckets are taken, coarsest first, and each
    /// level comes from the section that costs least.
    fn local_plan(&self, segment: &'a SegmentEntry, wanted: &Intervals) -> LocalPlan<'a> {
        let (table, spans) = (self.table, &segment.file.spans);
        let has_copies = || table.physical.summaries.iter().any(|it| it.definition.is_copy());
        if !segment.is_summary() && !self.is_sampled && !has_copies() {
            return LocalPlan::default();
        }
        let usable = self.usable.get_or_init(|| self.usable());
        let mut sections = Vec::new();
        for file in table.timeline.with_attachments(segment).take_while(|_| !usable.summaries.is_empty()) {
            for (position, section) in (0..).zip(file.sections()) {
                let candidate = usable.summaries.iter().find(|it| it.id == section.summary);
                let candidate = candidate.filter(|_| !(self.has_quantiles && table.is_coarse(file, section)));
                let candidate = candidate.filter(|it| section.has_exact_sums || !it.needs_exact_sums);
                let candidate = candidate.filter(|_| !table.lacks_late_summers(file, section));
                sections.extend(candidate.map(|candidate| (file, position, section, candidate)));
            }
        }
        if sections.is_empty() {
            return LocalPlan::default();
        }
        let is_absent = |it: &Candidate| !it.has_rows && sections.iter().all(|(.., present)| present.id != it.id);
        // A summary that is absent here may be below, since a parent keeps only the levels that shrink its children's.
        let has_alternative = usable.summaries.iter().any(is_absent);
        let mut local = LocalPlan { rest: spans.intersect(wanted), has_alternative, ..LocalPlan::default() };
        // The levels mostly come from one summary in one file, whose stale time is then worked out once.
        let mut stale_source = None;
        let mut stale = Intervals::default();
        for &level in &usable.levels {
            let share = time_share(spans, &local.rest);
            let at_level = sections.iter().filter(|(_, _, section, _)| section.resolution() == level);
            let cheapest = at_level.min_by_key(|(_, _, section, it)| it.cost(section, share) as u64);
            let Some(&(file, position, section, candidate)) = cheapest else { continue };
            // A sample has all columns, so it can leave deleted rows out. It lacks the offsets that a replacement's fence needs.
            let is_applied = |tombstone: &Tombstone| candidate.is_sample && tombstone.cause == Cause::Deleted;
            let is_corrected = |tombstone: &Tombstone| {
                self.can_subtract && tombstone.corrections_of(segment, section.summary).is_some()
            };
            let source = (file.id(), section.summary);
            if stale_source.replace(source) != Some(source) {
                let tombstones = table
                    .tombstones
                    .iter()
                    .filter(|it| !is_applied(it) && !is_corrected(it) && it.over(file).is_some())
                    .filter(|it| !it.spares_all(&self.scan.filter));
                stale = tombstones.flat_map(|tombstone| tombstone.reach.times.iter()).collect();
            }
            let fresh = local.rest.subtract(&stale);
            let intervals = match level.map(Level::grain) {
                // A bucket will do if all that the segment has in it is still wanted, and up to date.
                Some(grain) => local.rest.widen(&grain).subtract(&spans.subtract(&fresh).widen(&grain)),
                None => fresh,
            };
            if !intervals.is_empty() {
                local.rest = local.rest.subtract(&intervals);
                local.cost += candidate.cost(section, time_share(spans, &intervals));
                local.has_alternative |= candidate.has_alternative;
                let (intervals, hidden) = if candidate.is_sample {
                    table.apply_tombstones(&intervals, |tombstone| {
                        tombstone.over_during(file, &intervals).filter(|_| is_applied(tombstone))
                    })
                } else {
                    (intervals, Vec::new())
                };
                let piece = SegmentPiece {
                    file: file.file.file,
                    section: position,
                    intervals,
                    offsets: None,
                    hidden,
                    blocks: None,
                    at_grain: false,
                };
                local.pieces.push(PlannedSegment { segment: file, piece });
            }
            if local.rest.is_empty() {
                break;
            }
        }
        local
    }

    /// The cost of reading the local plan's time from below the segment instead, if that is at most the local plan's cost and at
    /// most `limit`.
    fn cheaper_cost(
        &self,
        segment: &'a SegmentEntry,
        wanted: &Intervals,
        local: &LocalPlan,
        limit: f64,
        depth: u8,
    ) -> Option<f64> {
        if segment.is_summary() && (!local.has_alternative || local.cost <= CHEAP_ROWS) {
            return None;
        }
        let supplied = segment.file.spans.intersect(wanted).subtract(&local.rest);
        let limit = limit.min(local.cost);
        Some(self.cost_below(segment, &supplied, limit, depth)).filter(|cost| *cost <= limit)
    }

    /// The cost of a segment's own raw rows, or of the best plan for its children. Counting stops once it has passed
    /// `limit`.
    fn cost_below(&self, segment: &'a SegmentEntry, wanted: &Intervals, limit: f64, depth: u8) -> f64 {
        if wanted.is_empty() {
            return 0.0;
        }
        if !segment.is_summary() {
            return self.raw_cost(segment, time_share(&segment.file.spans, wanted));
        }
        if depth == COMPARISON_DEPTH {
            return f64::INFINITY;
        }
        let mut total = 0.0;
        for child in self.table.timeline.children(Some(segment.id()), wanted.hull()) {
            total += VISIT_ROWS + self.best_cost(child, wanted, limit - total, depth + 1);
            if total > limit {
                break;
            }
        }
        total
    }

    fn best_cost(&self, segment: &'a SegmentEntry, wanted: &Intervals, limit: f64, depth: u8) -> f64 {
        if self.is_pruned(segment, wanted) {
            return 0.0;
        }
        let local = self.local_plan(segment, wanted);
        if local.pieces.is_empty() {
            return self.cost_below(segment, wanted, limit, depth);
        }
        let supplied = self.cheaper_cost(segment, wanted, &local, limit, depth).unwrap_or(local.cost);
        if supplied > limit {
            supplied
        } else {
            supplied + self.cost_below(segment, &local.rest, limit - supplied, depth)
        }
    }

    fn raw_cost(&self, segment: &SegmentEntry, time_share: f64) -> f64 {
        let Content::Rows { rows, layout: file, .. } = &segment.file.content else { return f64::INFINITY };
        let Some(layout) = self.table.physical.layout(file.id) else { return PIECE_ROWS + *rows as f64 * time_share };
        let mut cheapest = *rows as f64 * time_share;
        for (position, (name, &per_value)) in layout.seekable_columns().zip(&file.rows_per_value).enumerate() {
            let picked = self.scan.filter.values_of(name).map(<[_]>::len);
            if position == 0 && !layout.sort_by.is_empty() {
                cheapest = sorted_rows_read(*rows, per_value, picked, time_share);
            } else if let Some(values) = picked {
                cheapest = cheapest.min(values as f64 * f64::from(per_value) * time_share * INDEXED_ROW_COST);
            }
        }
        PIECE_ROWS + cheapest
    }

    fn usable(&self) -> Usable {
        let (physical, filter) = (&self.table.physical, &self.scan.filter);
        let samples = physical.known_samples().take_while(|_| self.is_sampled);
        let has_rows = |summary: &Summary| summary.is_copy() || summary.is_sample();
        let answering: Vec<_> =
            physical.summaries.iter().chain(samples).filter(|it| (self.answers)(&it.definition)).collect();
        if answering.is_empty() {
            return Usable { summaries: Vec::new(), levels: Vec::new() };
        }
        let of_copies =
            answering.iter().filter(|it| has_rows(&it.definition)).flat_map(|it| it.definition.sort_column());
        let clustered = answering.iter().flat_map(|it| it.definition.cluster_by());
        let seekable = physical.current_layout().1.seekable_columns().chain(clustered);
        let seekable = seekable.map(String::as_str).chain(of_copies);
        let sought: Vec<_> = seekable.filter(|name| filter.values_of(name).is_some()).collect();
        let summaries = answering.iter().map(|kept| Candidate {
            id: kept.id,
            has_rows: has_rows(&kept.definition),
            is_sample: kept.definition.is_sample(),
            needs_exact_sums: self.scan.is_exact && kept.definition.aggregates().iter().any(Aggregate::rounds),
            picked: kept.definition.values_picked_by(filter),
            restricted_share: restricted_share(&kept.definition, filter),
            has_alternative: sought.iter().any(|name| Some(*name) != kept.definition.sort_column()),
        });

        let mut levels: Vec<_> = Level::FINE_TO_COARSE.into_iter().rev().map(Some).chain([None]).collect();
        self.scan.for_each_input(&mut |input| {
            if let Expr::TimeFloor(grain) = input {
                // Checking a time zone walks the window day by day, so keep to the time that has summaries.
                let window = if grain.zone.is_some() { self.summarised_window() } else { self.window };
                levels.retain(|level| level.is_none_or(|level| grain.is_made_of(level, window)));
            }
        });
        Usable { summaries: summaries.collect(), levels }
    }

    /// An interval around all summary buckets, up to a day long, that the window touches.
    fn summarised_window(&self) -> Interval {
        let timeline = &self.table.timeline;
        let sections = |root: &'a SegmentEntry| timeline.with_attachments(root).flat_map(SegmentEntry::sections);
        let has_buckets =
            |root: &&'a Arc<SegmentEntry>| root.is_derived() || sections(root).any(|it| it.rounded_to.is_some());
        let roots = timeline.children(None, self.window).filter(has_buckets);
        let spans: Intervals = roots.map(|segment| segment.file.spans.hull().intersect(self.window)).collect();
        spans.widen(&Level::Day.grain()).hull()
    }
}

/// The share of a file's time that is wanted.
pub(crate) fn time_share(spans: &Intervals, wanted: &Intervals) -> f64 {
    spans.intersect(wanted).length() as f64 / spans.length().max(1) as f64
}

/// The column that a condition keeps to a range, as `price < 10` and `path LIKE 'shop/%'` do.
pub fn ranged_column(condition: &Filter) -> Option<&Column> {
    match condition {
        Filter::Range(value, ..) => value.as_column(),
        Filter::Like { value, pattern, ignore_case: false } if !pattern.starts_with(['%', '_']) => value.as_column(),
        _ => None,
    }
}

/// The share of a clustered copy's columns that a filter restricts. `None` for any other summary.
///
/// The first column counts in full, and a list of values or a range half. Conditions beyond the first count half too, since
/// columns of few values, which filters add, take fewer of a file's cuts.
pub(crate) fn restricted_share(copy: &Summary, filter: &Filter) -> Option<f64> {
    const FEW_VALUES: usize = 4;
    let columns = Some(copy.cluster_by()).filter(|it| !it.is_empty())?;
    let weight = |condition: &Filter| match condition {
        Filter::In(Expr::Column(it), values) if columns.contains(&it.name) && values.len() <= FEW_VALUES => 1.0,
        Filter::In(Expr::Column(it), _) if columns.contains(&it.name) => 0.5,
        _ if ranged_column(condition).is_some_and(|it| columns.contains(&it.name)) => 0.5,
        _ => 0.0,
    };
    let weights = filter.conjuncts().into_iter().map(weight);
    let (most, all) = weights.fold((0.0, 0.0), |(most, all), weight| (f64::max(most, weight), all + weight));
    Some(((most + all) / 2.0 / columns.len() as f64).min(1.0))
}

/// Estimates how many rows are read from a clustered copy. Its columns share the cuts that divide it into blocks, and each
/// cut of a column that the filter restricts halves the rows. Time prunes nothing.
pub(crate) fn clustered_rows_read(rows: u64, restricted_share: f64) -> f64 {
    rows as f64 / (rows as f64 / BLOCK_ROWS).max(1.0).powf(restricted_share)
}

/// Estimates how many rows are read from a section that is sorted by a key and then by time, if the filter picks
/// `picked` values of that key. Time prunes only where a value has several blocks of rows.
pub(crate) fn sorted_rows_read(rows: u64, rows_per_value: u32, picked: Option<usize>, time_share: f64) -> f64 {
    let (rows, per_value) = (rows as f64, f64::from(rows_per_value.max(1)));
    let of_values = picked.map_or(rows, |values| rows.min(values as f64 * per_value));
    of_values * (time_share + BLOCK_ROWS / per_value).min(1.0)
}
