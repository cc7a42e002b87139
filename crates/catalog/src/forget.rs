//! Erases a person from rolled-up days, whose summaries cannot take that person's rows out.
//!
//! Such a deletion names columns to *forget*. Raw rows are deleted as ever. Rolled-up rows go on counting, and those
//! columns become null in the cells that match. Queries read them so from the commit on, and a job then rewrites the leaves.
//!
//! A deletion without such columns takes whole cells out of rolled-up days. It needs the same consent to drop a summary
//! there, if tuning chose one whose definition lists an erased value.

use crate::{
    Catalog, ClosedDays, Closing, KeptSummary, Probe, Refusal, SegmentEntry, Table, Tombstone,
    closing::day_of,
    commit::{Step, require},
};
use baton_types::{
    Interval, Intervals, Level, SegmentMeta, Summary, SummaryId, TIME,
    format::Since0_3_1,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
    time::DAY,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// What a deletion is to do in rolled-up days.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forget {
    /// From format 8 on there may be none, and the matching cells are then deleted.
    pub columns: Vec<String>,
    /// Whether those days may lose the summaries that hold values of `columns` and cannot forget them.
    pub may_drop_summaries: bool,
    /// What the client is told. The deletion is refused if it would do anything else.
    #[serde(with = "Since0_3_1")]
    pub expected: Option<Box<ForgetOutcome>>,
}

/// What a deletion does in rolled-up days.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForgetOutcome {
    /// From the first to the last rolled-up day of its interval. Their rows go on counting.
    pub still_counted_in: Option<Interval>,
    /// The summaries that rolled-up days lose.
    pub dropped: Vec<KeptSummary>,
}

/// What a tombstone does to rolled-up leaves, instead of hiding their cells.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forgetting {
    pub columns: Vec<String>,
    /// The summaries that are known to hold no values of `columns`. A leaf with only those is not rewritten. Any other
    /// counts as holding some, since a leaf can still have a summary that its days no longer list.
    unaffected: Vec<SummaryId>,
}

impl Forgetting {
    /// Whether the leaf has a summary that may hold values of the forgotten columns.
    pub(crate) fn changes(&self, leaf: &SegmentEntry) -> bool {
        leaf.sections().iter().any(|section| !self.unaffected.contains(&section.summary))
    }
}

/// The column whose values a condition lists, if it does nothing else.
fn listed_column(filter: &Filter) -> Option<&str> {
    match filter.conjuncts()[..] {
        [Filter::In(Expr::Column(column), _)] => Some(&column.name),
        _ => None,
    }
}

fn is_among(input: &Expr, columns: &[String]) -> bool {
    input.as_column().is_some_and(|column| columns.contains(&column.name))
}

fn reads_any(filter: &Filter, columns: &[String]) -> bool {
    let mut reads = false;
    filter.for_each_input(&mut |input| reads |= is_among(input, columns));
    reads
}

/// Whether a condition holds in the rows in which `columns` are null, if that is sure.
fn holds_for_nulls(filter: &Filter, columns: &[String]) -> Option<bool> {
    let decided_by = |parts: &[Filter], decisive: bool| {
        let each: Vec<_> = parts.iter().map(|part| holds_for_nulls(part, columns)).collect();
        if each.contains(&Some(decisive)) { Some(decisive) } else { (!each.contains(&None)).then_some(!decisive) }
    };
    match filter {
        Filter::All(parts) => decided_by(parts, false),
        Filter::Any(parts) => decided_by(parts, true),
        Filter::Not(inner) => holds_for_nulls(inner, columns).map(|holds| !holds),
        Filter::IsNull(value) => is_among(value, columns).then_some(true),
        Filter::In(value, _) | Filter::Range(value, ..) | Filter::Like { value, .. } => {
            is_among(value, columns).then_some(false)
        }
        Filter::Equal(a, b) | Filter::Less(a, b) => (is_among(a, columns) || is_among(b, columns)).then_some(false),
        Filter::Restricted { .. } => None,
    }
}

/// Whether making `columns` null in a row may change a condition's outcome to `outcome`.
fn may_turn(filter: &Filter, columns: &[String], outcome: bool) -> bool {
    let by_a_part = || match filter {
        Filter::All(parts) | Filter::Any(parts) => parts.iter().any(|part| may_turn(part, columns, outcome)),
        Filter::Not(inner) => may_turn(inner, columns, !outcome),
        _ => reads_any(filter, columns),
    };
    holds_for_nulls(filter, columns) != Some(!outcome) && by_a_part()
}

impl Catalog {
    /// Refuses to forget `columns` in closed days if the nulls could show a user rows that a row filter hides.
    pub fn check_forgetting(&self, table: &Table, interval: Interval, columns: &[String]) -> Result<(), Refusal> {
        let meets_closed_days = table.closing.closed.iter().any(|closed| closed.days.meets(&interval.into()));
        // A table's admin gets this refusal, and may learn neither the user nor the filter.
        require!(
            !meets_closed_days || !self.row_filters(&table.spec.name).any(|filter| may_turn(filter, columns, true)),
            Invalid,
            "a user with a row filter could see hidden rows once these values are null; an admin of the cluster must first \
             revoke that grant, which `baton user list` shows, or make it exclude nulls"
        );
        Ok(())
    }
}

fn holds_any(summary: &Summary, columns: &[String]) -> bool {
    let mut holds = summary.is_sample();
    summary.for_each_input(&mut |input| holds |= is_among(input, columns));
    holds
}

/// Whether a summary can be made what it would be if `columns` were null in the rows that match `filter`. They may be
/// its keys, if the keys tell which cells match. They may have sketches of distinct values, if the filter lists the values.
fn can_forget(summary: &Summary, filter: &Filter, columns: &[String]) -> bool {
    if summary.is_sample() {
        return true;
    }
    let depends_on_them = |value: &Expr| {
        let mut depends = false;
        value.for_each_input(&mut |input| depends |= is_among(input, columns));
        depends
    };
    let mut can_match_cells = true;
    filter
        .for_each_input(&mut |input| can_match_cells &= input.as_column().is_some() && summary.keys().contains(input));
    let key_can = |key: &Expr| !depends_on_them(key) || key.as_column().is_some() && can_match_cells;
    let aggregate_can = |Aggregate { function, filter: own_filter }: &Aggregate| {
        let is_listed = |value: &Expr| value.as_column().is_some_and(|it| Some(&*it.name) == listed_column(filter));
        let is_sketch_of_listed = function.sketched_values().is_some_and(is_listed);
        !reads_any(own_filter, columns) && (is_sketch_of_listed || !function.arguments().iter().any(depends_on_them))
    };
    !reads_any(&summary.filter, columns)
        && summary.keys().iter().all(key_can)
        && summary.aggregates().iter().all(aggregate_can)
}

/// A file that has too many spans gets its narrowest gaps closed. If all the gaps that are left could hold a day, so could
/// those, and only the ends of the spans are certain.
fn may_hide_empty_days(spans: &Intervals) -> bool {
    let mut gaps = spans.as_slice().windows(2).map(|pair| pair[1].from - pair[0].to);
    gaps.len() + 1 >= SegmentMeta::MAX_SPANS && gaps.all(|gap| gap >= DAY)
}

/// Some time in each day in which a leaf is known to have rows.
fn time_with_rows(spans: &Intervals) -> Vec<Interval> {
    if !may_hide_empty_days(spans) {
        return spans.iter().collect();
    }
    spans.iter().flat_map(|span| [day_of(span.from), day_of(span.to - 1)]).collect()
}

impl Closing {
    /// Whether a summary that would answer the scan has forgotten too little for it. A sketch of distinct values also counts
    /// its values, and cannot tell how many of them were forgotten.
    pub fn miscounts(&self, summary: &Summary, scan: &Scan) -> bool {
        let Output::Groups { aggregates, .. } = &scan.output else { return false };
        // A summary with any other aggregate of the column is dropped wherever the column is forgotten.
        let has_only_sketch = |of: &Expr| {
            let mut functions = summary
                .aggregates()
                .iter()
                .map(|it| &it.function)
                .filter(|it| matches!(it.arguments(), [only] if only == of))
                .peekable();
            functions.peek().is_some() && functions.all(|it| it.sketched_values().is_some())
        };
        aggregates.iter().any(|it| match &it.function {
            Function::Count(value) => is_among(value, &self.forgotten) && has_only_sketch(value),
            _ => false,
        })
    }

    /// Takes summaries off the lists of some days, in which whole leaves lie.
    fn drop_summaries(&mut self, days: &Intervals, is_dropped: impl Fn(&KeptSummary) -> bool) {
        for ClosedDays { days: all, summaries } in std::mem::take(&mut self.closed) {
            let shortened = summaries.iter().filter(|it| !is_dropped(it)).cloned().collect();
            self.add_days(all.intersect(days), shortened);
            self.add_days(all.subtract(days), summaries);
        }
    }
}

impl Table {
    /// The days in `window` that have a rolled-up leaf, or lie between two days of one leaf. The latter have
    /// had one too, unless a release before 0.3.1 made that leaf.
    pub fn rolled_up_days(&self, window: Interval) -> Intervals {
        let hulls: Intervals = self.leaves(window).map(|leaf| leaf.file.spans.hull()).collect();
        hulls.widen(&Level::Day.grain())
    }

    /// The days whose raw rows stay though they are due. Either a part of them has expired, or a leaf reaches across them
    /// without rows there, and so has fixed a list for them that is outdated. A purge that is pending may yet empty a day.
    pub fn days_left_raw(&self) -> Intervals {
        let gaps = |days| {
            // Only the spans of summaries are kept to the days that have rows, and every sample's rows are among those.
            let summaries = self.leaves(days).filter(|leaf| leaf.rolled_up_sample().is_none());
            let filled: Intervals = summaries.flat_map(|leaf| self.lasting_time(leaf).as_slice().to_vec()).collect();
            self.rolled_up_days(days).subtract(&filled.widen(&Level::Day.grain()))
        };
        self.days_with_outdated_list().into_iter().fold(self.partly_expired_days(), |all, days| all.union(&gaps(days)))
    }

    /// The days that leaves only reach across, and at which they may be split. A leaf whose spans may hide empty days stays
    /// whole, since not all of the days to split it at are known.
    pub fn days_to_split_at(&self) -> Intervals {
        let to_keep_whole = |spans: &Intervals| -> Vec<Interval> {
            if may_hide_empty_days(spans) { vec![spans.hull()] } else { spans.iter().collect() }
        };
        let whole: Intervals = self.leaves(Interval::ALL).flat_map(|leaf| to_keep_whole(&leaf.file.spans)).collect();
        self.rolled_up_days(Interval::ALL).subtract(&whole.widen(&Level::Day.grain()))
    }

    /// The runs of closed days whose list is not what the table file asks for. What tuning has chosen since does not count,
    /// unless it has extended declared samples.
    pub(crate) fn days_with_outdated_list(&self) -> Vec<Interval> {
        let declared =
            |list: &[KeptSummary]| -> BTreeSet<_> { list.iter().filter(|it| it.is_declared).map(|it| it.id).collect() };
        let densest_sample = |list: &[KeptSummary]| list.iter().filter_map(|it| it.definition.sample_level()).min();
        let count = Summary::groups(Filter::TRUE, Vec::new(), []).id();
        let is_chosen = |it: &KeptSummary| !it.is_declared && !it.definition.is_sample() && it.id != count;
        let wanted = self.summaries_to_keep();
        let is_outdated = |ClosedDays { summaries: list, .. }: &&ClosedDays| {
            declared(list) != declared(&wanted)
                || densest_sample(list) != densest_sample(&wanted)
                || !self.spec.keep.tuned && list.iter().any(is_chosen)
        };
        self.closing.closed.iter().filter(is_outdated).flat_map(|closed| closed.days.iter()).collect()
    }

    /// The time in which a leaf is known to have rows, and to keep some after its next purge.
    fn lasting_time(&self, leaf: &SegmentEntry) -> Intervals {
        let deleting = self.tombstones.iter().filter(|it| it.forgetting.is_none()).filter_map(|it| it.over(leaf));
        let at_risk: Intervals = deleting.map(|hidden| hidden.interval).collect();
        Intervals::from_iter(time_with_rows(&leaf.file.spans)).subtract(&at_risk)
    }

    /// The closed days, with their lists of summaries, that have a leaf in `interval`.
    fn lists_in(&self, interval: Interval) -> impl Iterator<Item = &ClosedDays> {
        let days = self.rolled_up_days(interval);
        self.closing.closed.iter().filter(move |closed| closed.days.meets(&days))
    }

    /// Refuses unless the deletion can be made, and says what it would do.
    pub fn judge_forgetting(
        &self,
        interval: Interval,
        filter: &Filter,
        forget: &Forget,
    ) -> Result<ForgetOutcome, Refusal> {
        let Forget { columns, may_drop_summaries, .. } = forget;
        let deletes_cells = columns.is_empty() && *may_drop_summaries;
        require!(
            !filter.is_true() && (deletes_cells || !columns.is_empty()),
            Invalid,
            "say whose values to forget, and in which columns"
        );
        if deletes_cells {
            self.require_applicable(interval, filter)?;
            return Ok(ForgetOutcome {
                still_counted_in: None,
                dropped: self.choices_lost_to(interval, filter, true)?,
            });
        }
        for name in columns {
            require!(
                name != TIME && self.spec.column(name).is_some(),
                Invalid,
                "{name:?} is no column that can be forgotten"
            );
        }
        self.require_applicable(interval, &Filter::TRUE)?;
        let is_like_pending = |tombstone: &Tombstone| {
            let has_same_columns = tombstone.forgetting.as_ref().is_some_and(|it| it.columns == *columns);
            has_same_columns
                && listed_column(filter).is_some_and(|listed| Some(listed) == listed_column(&tombstone.filter))
        };
        self.require_unaffected_by_forgetting(interval, filter, is_like_pending)?;

        let is_lost = |summary: &KeptSummary| !can_forget(&summary.definition, filter, columns);
        let lack_of_consent = (!may_drop_summaries).then_some("allow drop_summaries");
        let dropped =
            self.summaries_lost(interval, is_lost, "holds such values, and cannot forget them", lack_of_consent)?;
        let rolled_up = self.rolled_up_days(interval).intersect(&interval.into());
        Ok(ForgetOutcome { still_counted_in: (!rolled_up.is_empty()).then(|| rolled_up.hull()), dropped })
    }

    /// The summaries that rolled-up days lose if the cells that match `filter` are deleted, since tuning has put one of its
    /// values into their definitions. Refuses if there are some, unless the deletion `may_drop` them.
    pub fn choices_lost_to(
        &self,
        interval: Interval,
        filter: &Filter,
        may_drop: bool,
    ) -> Result<Vec<KeptSummary>, Refusal> {
        let lack_of_consent = (!may_drop).then_some(r#"add --drop-summaries ("forget": [], "drop_summaries": true)"#);
        let is_lost = |summary: &KeptSummary| summary.is_choice_that_lists(filter);
        self.summaries_lost(interval, is_lost, "has one of these values in its definition", lack_of_consent)
    }

    /// The summaries of the rolled-up days in `interval` that are lost, for a `reason`. `lack_of_consent` says how to allow
    /// that, unless the sender has.
    fn summaries_lost(
        &self,
        interval: Interval,
        is_lost: impl Fn(&KeptSummary) -> bool,
        reason: &str,
        lack_of_consent: Option<&str>,
    ) -> Result<Vec<KeptSummary>, Refusal> {
        let mut dropped = Vec::<KeptSummary>::new();
        for ClosedDays { summaries, .. } in self.lists_in(interval) {
            let (lost, kept): (Vec<_>, Vec<_>) = summaries.iter().partition(|it| is_lost(it));
            let Some(KeptSummary { definition, .. }) = lost.first() else { continue };
            let why = format!("the {} of the rolled-up days {reason}", self.summary_name(definition, false));
            require!(
                kept.iter().any(|it| it.definition.filter.is_true()),
                Invalid,
                "{why}; nothing else counts all the rows of those days, so they can only be deleted whole"
            );
            if let Some(advice) = lack_of_consent {
                return Err(Refusal::Invalid(format!("{why}; {advice}, and those days lose it for good")));
            }
            dropped.extend(lost.into_iter().filter(|it| !dropped.contains(it)).cloned().collect::<Vec<_>>());
        }
        Ok(dropped)
    }

    /// Tombstones test the values that a leaf has stored. So a condition must not read a column that is still to be blanked
    /// there, or what it matches would change with the rewrite. `commutes` excuses the tombstones with which that cannot happen.
    pub(crate) fn require_unaffected_by_forgetting(
        &self,
        interval: Interval,
        filter: &Filter,
        commutes: impl Fn(&Tombstone) -> bool,
    ) -> Result<(), Refusal> {
        let is_in_the_way = |tombstone: &Tombstone| {
            tombstone.forgetting.as_ref().is_some_and(|it| reads_any(filter, &it.columns))
                && !commutes(tombstone)
                && self.leaves(interval.intersect(tombstone.interval)).any(|leaf| tombstone.over(leaf).is_some())
        };
        require!(
            !self.tombstones.iter().any(|tombstone| is_in_the_way(tombstone)),
            Stale,
            "a column of this condition is being forgotten in rolled-up days; try again once they have been rewritten"
        );
        Ok(())
    }

    pub(crate) fn forget(
        &mut self,
        interval: Interval,
        filter: Filter,
        forget: Forget,
        probe: Option<Probe>,
        step: &Step,
    ) -> Result<(), Refusal> {
        let interval = self.check_deletion(interval, step)?;
        let outcome = self.judge_forgetting(interval, &filter, &forget)?;
        let Forget { columns, expected, .. } = forget;
        require!(
            expected.is_none_or(|it| *it == outcome),
            Stale,
            "the rolled-up days have just changed; send it again"
        );
        let dropped = outcome.dropped;
        // This includes the summaries of days without a leaf yet, since a job may be making one.
        let unaffected =
            self.closing.summaries().filter(|it| !holds_any(&it.definition, &columns)).map(|it| it.id).collect();
        if self.leaves(interval).next().is_some() {
            let listed = self.lists_in(interval).flat_map(|closed| closed.days.iter()).collect();
            let days = self.rolled_up_days(Interval::ALL).intersect(&listed);
            let closing = Arc::make_mut(&mut self.closing);
            closing.forgotten.extend(columns.iter().cloned());
            closing.forgotten.sort_unstable();
            closing.forgotten.dedup();
            if !dropped.is_empty() {
                closing.drop_summaries(&days, |it| dropped.contains(it));
                closing.reopened_at = step.version;
                self.changes.rewritten(step.version, days);
            }
        }
        let forgetting = (!columns.is_empty()).then_some(Forgetting { columns, unaffected });
        self.add_deletion(interval, filter, probe, forgetting, step);
        Ok(())
    }
}
