//! `keep.raw`: which days are closed, what each of them keeps, and when their raw rows may go.
//!
//! ```text
//! ── raw rows are rolled up ── due_before ── closed, and can be reopened ── closed_before ── open ──►
//! ```
//!
//! A day closes when all of it is older than `keep.raw` by the slow hand of the table's [`PacedClock`]. From then on it
//! has a list of summaries, and takes only the deletions that all of them can apply. Its raw rows go once it has been
//! closed for the undo period. A day that has a rolled-up leaf stays closed, with the same list, whatever the table
//! file says later.

use crate::{
    KeptSummary, PacedClock, Refusal, Table,
    commit::{Step, require},
};
use baton_types::{
    Format, Interval, Intervals, Level, Millis, Summary, TIME, TableSpec, Version,
    scan::{Expr, Filter},
    time::{self, DAY},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Which of a table's days are closed, and which summaries each of them keeps. That set of summaries is the day's
/// *list*.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Closing {
    /// Invariant: no day and no list of summaries is in two entries.
    pub closed: Vec<ClosedDays>,
    /// All days before this midnight are closed. A later day is closed only if it has had a leaf.
    pub closed_before: Millis,
    /// Raw rows before this midnight are to be rolled up.
    pub due_before: Millis,
    /// Oldest first. Invariant: each `before` is above `due_before`, and at most `closed_before`.
    waiting: Vec<ClosedSince>,
    /// A job that read the table before this version may have gone by a list that has since been withdrawn.
    pub(crate) reopened_at: Version,
    /// Sorted. The columns that a deletion has ever made leaves forget.
    pub(crate) forgotten: Vec<String>,
}

/// Closed days that keep the same list of summaries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClosedDays {
    pub days: Intervals,
    /// What these days keep: samples, and summaries of groups. At least one has no filter.
    pub summaries: Vec<KeptSummary>,
}

/// All days before `before` have been closed without a break since the table's clock had `measured` this much.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct ClosedSince {
    before: Millis,
    measured: Millis,
}

impl Default for Closing {
    fn default() -> Self {
        Self {
            closed: Vec::new(),
            closed_before: Interval::ALL.from,
            due_before: Interval::ALL.from,
            waiting: Vec::new(),
            reopened_at: Version::default(),
            forgotten: Vec::new(),
        }
    }
}

/// The start of the UTC day that contains `time`.
pub(crate) fn midnight_before(time: Millis) -> Millis {
    time - time.rem_euclid(DAY)
}

/// The UTC day that contains `time`.
pub(crate) fn day_of(time: Millis) -> Interval {
    Interval::new(midnight_before(time), midnight_before(time).saturating_add(DAY))
}

/// Where raw rows start at the time `now`, by the table file alone. Whole UTC days lose their raw rows.
pub fn raw_from(spec: &TableSpec, now: Millis) -> Millis {
    let Some(raw) = spec.keep.raw else { return Interval::ALL.from };
    midnight_before(now.saturating_sub(raw.0).clamp(Interval::ALL.from, Interval::ALL.to))
}

impl Closing {
    /// The levels of the leaves of a table without `keep.grain`, finest first.
    pub const LEVELS: [Level; 2] = [Level::Hour, Level::Day];

    /// The consecutive days around `time` that have one list, and that list.
    pub fn closed_days_at(&self, time: Millis) -> Option<(Interval, &[KeptSummary])> {
        self.closed.iter().find_map(|closed| {
            let days = closed.days.iter().find(|days| days.contains(time))?;
            Some((days, closed.summaries.as_slice()))
        })
    }

    /// The end of the last closed day.
    pub fn end(&self) -> Millis {
        self.closed.iter().map(|closed| closed.days.hull().to).max().unwrap_or(Interval::ALL.from)
    }

    /// The summaries that closed days keep, including those that the table file no longer declares.
    pub fn summaries(&self) -> impl Iterator<Item = &KeptSummary> {
        self.closed.iter().flat_map(|closed| &closed.summaries)
    }

    fn reopen_all_but(&mut self, days: &Intervals) {
        for closed in &mut self.closed {
            closed.days = closed.days.intersect(days);
        }
        self.closed.retain(|closed| !closed.days.is_empty());
    }

    /// Gives a list to days that have none.
    pub(crate) fn add_days(&mut self, days: Intervals, summaries: Vec<KeptSummary>) {
        match self.closed.iter_mut().find(|closed| closed.summaries == summaries) {
            Some(alike) => alike.days = alike.days.union(&days),
            None if days.is_empty() => {}
            None => self.closed.push(ClosedDays { days, summaries }),
        }
    }

    /// Closes the days before `horizon` that are open, and lets no later day's rows go.
    fn close_before(&mut self, horizon: Millis, summaries: Vec<KeptSummary>) {
        let earlier = Intervals::from(Interval::new(Interval::ALL.from, horizon));
        let days = self.closed.iter().fold(earlier, |open, closed| open.subtract(&closed.days));
        self.add_days(days, summaries);
        self.closed_before = horizon;
        self.due_before = self.due_before.min(horizon);
        // Days that are reopened get a whole undo period when they next close.
        for waiting in &mut self.waiting {
            waiting.before = waiting.before.min(horizon);
        }
        self.waiting.dedup_by_key(|it| it.before);
        self.waiting.retain(|it| it.before > self.due_before);
    }

    /// Days are timed from the first tick after their closing, since a commit is later than the clock that it carries.
    fn start_timing(&mut self, measured: Millis) {
        let timed_before = self.waiting.last().map_or(self.due_before, |last| last.before);
        if timed_before < self.closed_before {
            self.waiting.push(ClosedSince { before: self.closed_before, measured });
        }
    }

    fn release_days_closed_for(&mut self, undo: Millis, measured: Millis) {
        let due = self.waiting.iter().take_while(|it| measured.saturating_sub(it.measured) >= undo).count();
        if let Some(newest_due) = self.waiting.drain(..due).next_back() {
            self.due_before = newest_due.before;
        }
    }
}

impl Table {
    /// What a day that closes now would keep: the declared summaries of groups and, unless one of them covers all
    /// rows, a count of the rows. What tuning chose is left out unless `keep.tuned` asks for it, since its keys could
    /// make a deletion impossible. That does not hold for samples, which have all columns.
    pub(crate) fn summaries_to_keep(&self) -> Vec<KeptSummary> {
        let grouped = self.physical.summaries.iter().filter(|it| !it.definition.is_copy());
        let mut kept: Vec<_> = grouped.filter(|it| it.is_declared || self.spec.keep.tuned).cloned().collect();
        if !kept.iter().any(|it| it.definition.filter.is_true()) {
            let count = Summary::groups(Filter::TRUE, Vec::new(), []);
            kept.push(KeptSummary { id: count.id(), definition: Arc::new(count), is_declared: false });
        }
        kept.extend(self.samples_to_keep().cloned());
        kept.sort_by_key(|it| it.id);
        kept
    }

    /// With `keep.tuned`, the days that have no leaf yet follow tuning's choices. `earlier` is their list before those.
    ///
    /// From format 8 on, days whose rows are due keep their list. A job may be rolling them up, and none can be at work on
    /// other days, so no job has to start again.
    pub(crate) fn relist_after_tuning(&mut self, earlier: &[KeptSummary], step: &Step) {
        let list = self.summaries_to_keep();
        if !self.spec.keep.tuned || list == earlier {
            return;
        }
        if step.format < Format::V0_3_1 {
            return self.relist(step.version);
        }
        let due = Interval::new(Interval::ALL.from, self.closing.due_before);
        let with_rows: Intervals = self.timeline.children(None, due).flat_map(|it| it.file.spans.iter()).collect();
        let fixed =
            with_rows.intersect(&due.into()).widen(&Level::Day.grain()).union(&self.rolled_up_days(Interval::ALL));
        let closing = Arc::make_mut(&mut self.closing);
        closing.reopen_all_but(&fixed);
        closing.close_before(closing.closed_before, list);
    }

    /// From format 8 on, a day that has lost its last leaf gets the list that the table file now asks for. Without
    /// `keep.raw` it reopens, so that no later update changes how it expires beyond what [`Self::retained_from`] foresees.
    pub(crate) fn relist_freed_days(&mut self, step: &Step) {
        let has_free_day = |days: Interval| !Intervals::from(days).subtract(&self.rolled_up_days(days)).is_empty();
        let outdated = || match self.spec.keep.raw {
            Some(_) => self.days_with_outdated_list(),
            None => self.closing.closed.iter().flat_map(|closed| closed.days.iter()).collect(),
        };
        if step.format >= Format::V0_3_1 && outdated().into_iter().any(has_free_day) {
            self.relist(step.version);
        }
    }

    /// Gives the table's present list to every closed day without a leaf. Running roll-ups start again.
    pub(crate) fn relist(&mut self, version: Version) {
        self.closing = Arc::new(self.closing_at(self.expiry.clock, true, version));
    }

    /// The closing as this clock and the table file have it. If the list has changed, every day without a leaf gets
    /// the new one.
    pub(crate) fn closing_at(&self, clock: Option<PacedClock>, has_new_list: bool, version: Version) -> Closing {
        // A held table is repeating the changes of an earlier time, at which its days may have been open.
        let clock = clock.filter(|_| !self.is_held());
        let horizon = clock.map_or(Interval::ALL.from, |clock| raw_from(&self.spec, clock.irreversible_now()));
        let mut next = Closing::clone(&self.closing);
        if horizon == next.closed_before && !has_new_list {
            return next;
        }
        if horizon < next.closed_before || has_new_list {
            next.reopen_all_but(&self.rolled_up_days(Interval::ALL));
            next.reopened_at = version;
        }
        next.close_before(horizon, self.summaries_to_keep());
        next
    }

    /// The closing after a coordinator has reported this clock.
    pub(crate) fn closing_after_tick(&self, clock: PacedClock, undo: Millis, version: Version) -> Closing {
        let mut next = self.closing_at(Some(clock), false, version);
        if next.closed_before <= self.closing.closed_before {
            next.start_timing(clock.measured());
        }
        next.release_days_closed_for(undo, clock.measured());
        next
    }

    /// Refuses a deletion or a replacement unless every summary that a closed day keeps can apply it, by losing whole
    /// cells. Closed days without segments are no obstacle: a leaf that is made there later will have applied it.
    pub fn require_applicable(&self, interval: Interval, filter: &Filter) -> Result<(), Refusal> {
        let touched = Intervals::from(interval).widen(&Level::Day.grain());
        for ClosedDays { days, summaries } in &self.closing.closed {
            let has_segments = |days: Interval| self.timeline.children(None, days).next().is_some();
            if !days.intersect(&touched).iter().any(has_segments) {
                continue;
            }
            let open_from = time::format(self.closing.end());
            for edge in [interval.from, interval.to] {
                require!(
                    edge == midnight_before(edge) || !days.contains(edge),
                    Invalid,
                    "{} is in a day that keep.raw has closed, and such days change only whole; move it to a midnight \
                     in UTC, or to {open_from} or later",
                    time::format(edge)
                );
            }
            if let Some((summary, input)) = obstacle(summaries, filter) {
                let summary = self.summary_name(summary, false);
                return Err(Refusal::Invalid(format!(
                    "keep.raw has closed days before {open_from}, and their {summary} cannot take rows out by {input}; \
                     name the columns to forget in them, start the interval there, delete whole days, or use only columns \
                     that all summaries are grouped by"
                )));
            }
        }
        self.require_unaffected_by_forgetting(interval, filter, |_| false)
    }
}

/// A summary whose cells the filter would split, with the input of the filter that is not among its keys.
pub(crate) fn obstacle<'a>(summaries: &'a [KeptSummary], filter: &'a Filter) -> Option<(&'a Summary, &'a Expr)> {
    let mut inputs = Vec::new();
    filter.for_each_input(&mut |input| inputs.push(input));
    summaries.iter().filter(|it| !it.definition.is_sample()).find_map(|KeptSummary { definition, .. }| {
        let is_stored_column = |input: &Expr| input.as_column().is_some_and(|column| column.name != TIME);
        let lacking = inputs.iter().find(|input| !is_stored_column(input) || !definition.keys().contains(input))?;
        Some((&**definition, *lacking))
    })
}
