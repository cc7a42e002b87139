//! How far a deletion by a condition reaches, so that it costs only what it touches.
//!
//! Before such a deletion is proposed, a broker *probes* one version of the table for the rows that match. The commit
//! adds whatever has arrived since that version, and the tombstone keeps the result as its [`Reach`]. A file outside the reach
//! is not rewritten, and summaries and cached partials stay in use outside it. A deletion without a probe reaches all of
//! its interval. Either way it hides the same rows.

use crate::{
    Cause, ClosedDays, Corrections, KeptSummary, Refusal, SegmentEntry, Table, TailPiece, Tombstone, commit::Step,
    encode, rules::MAX_CHANGE_BYTES, table::Change, tombstone::fence_of,
};
use baton_types::{
    ChoiceId, Choices, FileId, HiddenRows, Interval, Intervals, Offset, Offsets, Partition, Summary, Value, Version,
    scan::{Aggregate, Expr, Filter, Output, Scan},
};
use serde::{Deserialize, Serialize};
use std::{
    cell::RefCell,
    collections::VecDeque,
    sync::{Arc, Weak},
};

/// A reach has at most this many intervals, since every query looks at them. Beyond that the narrowest gaps are closed.
const MOST_INTERVALS: usize = 64;
/// A longer list is not joined with others. Joining copies it, and saves little time for each of its values.
const MOST_VALUES_JOINED: usize = 128;
/// How many different unions of lists a thread can give to further pieces.
const JOINS_REMEMBERED: usize = 64;
/// What a deletion's change may take beside its condition and its probe: the columns to forget, and the client's receipt.
const REST_OF_CHANGE_BYTES: usize = 64 << 10;

/// What a search for a deletion's rows has found in one version of the table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    pub read_at: Version,
    /// From [`Table::times_to_erase`].
    pub times: Intervals,
    /// Raw files that touch `times` and have no matching row.
    pub spared: Vec<FileId>,
    /// No event that was saved after `read_at` and up to this version matches.
    pub no_new_match_until: Version,
    /// From [`Table::corrections`].
    pub corrections: Option<Corrections>,
}

impl Probe {
    /// As much of the probe as fits into one change with `filter`. A probe must never get its deletion refused.
    pub fn fitted_beside(mut self, filter: &Filter) -> Option<Self> {
        let room = MAX_CHANGE_BYTES.saturating_sub(encode(filter).len() + REST_OF_CHANGE_BYTES);
        let fits = |probe: &Self| encode(probe).len() <= room;
        if !fits(&self) {
            self.corrections = None;
        }
        if !fits(&self) {
            self.spared.clear();
        }
        Some(self).filter(fits)
    }
}

/// Where the rows that a tombstone hides can be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    /// Holds the time of every hidden row, but for streamed rows at or above `probed`.
    pub times: Intervals,
    /// Sorted. These raw files have no hidden row.
    spared: Vec<FileId>,
    /// For each partition, the first offset that `times` does not speak for. Rows from there up to the tombstone's fence
    /// were in the tail at its commit, so they keep their offsets until a job has applied the tombstone to them.
    probed: Vec<Offset>,
}

impl Reach {
    /// The reach of a tombstone that may hide rows anywhere in its interval.
    pub(crate) fn whole(interval: Interval) -> Self {
        Self { times: interval.into(), spared: Vec::new(), probed: Vec::new() }
    }

    /// Whether the segment is a raw file without a hidden row, or a second copy of one.
    pub(crate) fn spares(&self, segment: &SegmentEntry) -> bool {
        let host = segment.parent.filter(|_| segment.is_attachment()).unwrap_or(segment.id());
        self.spared.binary_search(&host).is_ok()
    }

    /// Notes that a raw file has no hidden row.
    pub(crate) fn spare(&mut self, file: FileId) {
        self.spared.insert(self.spared.partition_point(|it| *it < file), file);
    }

    /// Whether some of these offsets lie below the tombstone's fence and were not seen by its probe.
    pub(crate) fn has_unprobed(&self, fence: &[Offset], partition: Partition, offsets: &Offsets) -> bool {
        offsets.start.max(fence_of(&self.probed, partition)) < offsets.end.min(fence_of(fence, partition))
    }

    /// Whether `times` speaks for all rows below the tombstone's fence.
    pub(crate) fn is_all_probed(&self, fence: &[Offset]) -> bool {
        self.probed == fence
    }
}

impl Table {
    /// The table as a probe searches it: with the rows that are deleted for good, but that their files still hold. A deletion
    /// must reach those too, or it would seem to be finished before they have been purged.
    pub fn with_unpurged_rows(&self) -> Self {
        let mut table = self.clone();
        table.tombstones.retain(|tombstone| tombstone.is_restorable());
        table
    }

    /// The time in which a deletion can find rows, given the times of the `matches` in [`Self::with_unpurged_rows`].
    /// It includes the time of the other rows that files still hold: replaced rows, which a rollback brings back, and
    /// expired ones, which a longer retention may.
    pub fn times_to_erase(&self, interval: Interval, matches: &Intervals) -> Intervals {
        let replaced =
            self.tombstones.iter().filter(|tombstone| tombstone.is_restorable()).map(|tombstone| tombstone.interval);
        let expired = Interval::new(Interval::ALL.from, self.expiry.visible_from);
        let times: Intervals = matches.iter().chain(replaced).chain([expired]).collect();
        times.intersect(&interval.into()).coarsen(MOST_INTERVALS)
    }

    /// The reach of a deletion that is being committed, and the time in which it may change an answer.
    /// `None` if the probe is so old that the table has forgotten what has arrived since.
    pub(crate) fn reach_of(&self, interval: Interval, probe: Probe) -> Option<(Reach, Intervals)> {
        let Probe { read_at, times, mut spared, no_new_match_until, .. } = probe;
        let mut times: Vec<_> = times.iter().collect();
        let mut probed = self.fence();
        let mut times_in_tails = Vec::new();
        let is_cleared = |change: &Change| change.appended.is_some() && change.version <= no_new_match_until;
        for change in self.changes.after(read_at)?.filter(|change| !change.only_removes && !is_cleared(change)) {
            match self.appended_to_tail(change) {
                Some((partition, offsets)) => {
                    let first_unseen = &mut probed[partition.0 as usize];
                    *first_unseen = offsets.start.min(*first_unseen);
                    times_in_tails.extend(change.spans.iter());
                }
                // Rows that are in the timeline already may have lost their offsets, so they count by their time.
                _ => times.extend(change.spans.iter()),
            }
        }
        let bounded = |times: Intervals| times.intersect(&interval.into()).coarsen(MOST_INTERVALS);
        let times = bounded(times.into_iter().collect());
        let changed = bounded(times.iter().chain(times_in_tails).collect());
        spared.sort_unstable();
        Some((Reach { times, spared, probed }, changed))
    }

    /// The condition of the deletion at `version`, and the events that were saved between its probe and its commit.
    /// `None` if there are none, or if some have left the tail.
    pub fn unprobed_events(&self, version: Version) -> Option<(&Filter, Vec<TailPiece>)> {
        let tombstone = self
            .tombstones
            .iter()
            .find(|tombstone| tombstone.version == version && tombstone.cause == Cause::Deleted)?;
        let pieces = self.events_between(&tombstone.reach.probed, &tombstone.fence, tombstone.interval)?;
        (!pieces.is_empty() && !tombstone.filter.is_true()).then_some((&*tombstone.filter, pieces))
    }

    /// The events in `interval` that this version has saved and an `older` one had not. `None` if some have left the tail.
    pub fn events_since(&self, older: &Self, interval: Interval) -> Option<Vec<TailPiece>> {
        self.events_between(&older.fence(), &self.fence(), interval)
    }

    /// The events between two fences, including hidden ones. `None` if some have left the tail.
    fn events_between(&self, from: &[Offset], to: &[Offset], interval: Interval) -> Option<Vec<TailPiece>> {
        let mut pieces = Vec::new();
        for (partition, tail) in self.partitions() {
            let offsets = fence_of(from, partition)..fence_of(to, partition);
            if !offsets.is_empty() {
                if offsets.start < tail.cut {
                    return None;
                }
                pieces.push(TailPiece {
                    table: self.id,
                    partition,
                    offsets,
                    intervals: interval.into(),
                    hidden: Vec::new(),
                });
            }
        }
        Some(pieces)
    }

    /// Drops the summaries that tuning chose whose definitions list a value that the deletion's `filter` lists. Those that
    /// it has given up are only text, which cannot be searched for values, so they all lose theirs.
    pub(crate) fn drop_choices_that_list(&mut self, filter: &Filter, version: Version) {
        let mut choices = Choices::clone(&self.physical.choices);
        choices.summaries.retain(|summary| !lists_value_of(summary, filter));
        for rejection in &mut choices.notes.rejected {
            if matches!(rejection.id, ChoiceId::Summary(_)) && !filter.is_true() {
                rejection.definition = "(forgotten at a deletion)".into();
            }
        }
        if choices != *self.physical.choices
            && let Ok(physical) = self.physical.tuned(&self.spec, self.physical.revision, Arc::new(choices))
        {
            self.physical = Arc::new(physical);
        }
        let lists_erased = |closed: &&ClosedDays| closed.summaries.iter().any(|it| it.is_choice_that_lists(filter));
        let has_days_without_leaf =
            |closed: &ClosedDays| !closed.days.subtract(&self.rolled_up_days(Interval::ALL)).is_empty();
        if self.closing.closed.iter().filter(lists_erased).any(has_days_without_leaf) {
            self.relist(version);
        }
    }

    /// The same for a materialized view, when a `deletion` in a table below has reached it. The value may be in any of its columns.
    pub(crate) fn drop_choices_after(&mut self, deletion: &Tombstone, step: &Step) {
        let erased = lists_in(&deletion.filter);
        let is_erased = |(_, value): &(_, &Value)| erased.iter().any(|(_, all)| all.binary_search(value).is_ok());
        let chosen = self.physical.choices.summaries.iter().map(|summary| ValueLists::of_summary(summary));
        let listed = chosen.flat_map(|lists| lists.values().filter(is_erased).collect::<Vec<_>>());
        let filter = Filter::Any(listed.map(|(of, value)| Filter::In(of.clone(), vec![value.clone()])).collect());
        self.drop_choices_that_list(&filter, step.version);
        self.last_erasure = Some((step.version, step.at));
    }

    /// Notes that none of the [`Self::unprobed_events`] matches. Until then queries evaluate the tombstone's filter on
    /// those events, with a fence of its own, so a run of deletions would add one predicate each to every query of the
    /// tail.
    pub(crate) fn finish_probe(&mut self, version: Version) -> Result<(), Refusal> {
        let tombstone = self.tombstones.iter_mut().find(|tombstone| tombstone.version == version);
        let tombstone =
            Arc::make_mut(tombstone.ok_or_else(|| Refusal::NotFound(format!("version {version} has no tombstone")))?);
        tombstone.reach.probed = tombstone.fence.clone();
        self.changes.narrow(version, tombstone.reach.times.clone());
        Ok(())
    }
}

/// Joins the short conditions that list values of the same expression, so that a thousand erasures become one predicate.
/// Conditions that blank columns stay in the order of their commits, since one may blank a column that an earlier one
/// reads.
pub(crate) fn join_lists(hidden: Vec<HiddenRows>) -> Vec<HiddenRows> {
    let (mut lists, mut others, mut blanking) = (Vec::<Vec<_>>::new(), Vec::new(), Vec::<Vec<_>>::new());
    for next in hidden {
        if !next.blank.is_empty() {
            match blanking.last_mut().filter(|group| can_join(&group[0], &next)) {
                Some(group) => group.push(next),
                None => blanking.push(vec![next]),
            }
        } else if short_list(&next.filter).is_none() {
            others.push(next);
        // Tombstones come in the order of their commits, so a list with the same fence is most likely the last.
        } else if let Some(group) = lists.iter_mut().rfind(|group| can_join(&group[0], &next)) {
            group.push(next);
        } else {
            lists.push(vec![next]);
        }
    }
    lists.into_iter().map(join).chain(others).chain(blanking.into_iter().map(join)).collect()
}

impl KeptSummary {
    /// Whether tuning chose the summary, and its definition lists a value that a deletion's `filter` lists.
    pub(crate) fn is_choice_that_lists(&self, filter: &Filter) -> bool {
        !self.is_declared && !self.definition.is_sample() && lists_value_of(&self.definition, filter)
    }
}

impl Table {
    /// Whether the summary's definition lists a value that a pending deletion lists.
    pub(crate) fn is_erasing_value_of(&self, summary: &Summary) -> bool {
        self.tombstones.iter().any(|tombstone| lists_value_of(summary, &tombstone.filter))
    }
}

/// Whether the summary's definition lists a value that `filter` lists for the same expression.
fn lists_value_of(summary: &Summary, filter: &Filter) -> bool {
    let erased = ValueLists(lists_in(filter));
    ValueLists::of_summary(summary).values().any(|value| erased.has(value))
}

/// The lists of values in some conditions, each with the expression that is looked up in it.
pub struct ValueLists<'a>(Vec<(&'a Expr, &'a [Value])>);

impl<'a> ValueLists<'a> {
    pub fn of_summary(summary: &'a Summary) -> Self {
        Self::of(&summary.filter, summary.keys(), summary.aggregates())
    }

    pub fn of_scan(scan: &'a Scan) -> Self {
        match &scan.output {
            Output::Groups { keys, aggregates } => Self::of(&scan.filter, keys, aggregates),
            Output::Rows(values) => Self::of(&scan.filter, values, &[]),
        }
    }

    fn of(filter: &'a Filter, keys: &'a [Expr], aggregates: &'a [Aggregate]) -> Self {
        let conditions = filter.conjuncts().into_iter().chain(aggregates.iter().map(|it| &it.filter));
        let mut lists: Vec<_> = conditions.flat_map(lists_in).collect();
        for value in keys.iter().chain(aggregates.iter().flat_map(|it| it.function.arguments())) {
            value.walk(&mut |part| {
                if let Expr::Case(arms, _) = part {
                    lists.extend(arms.iter().flat_map(|arm| lists_in(&arm.0)));
                }
            });
        }
        Self(lists)
    }

    pub fn values(&self) -> impl Iterator<Item = (&'a Expr, &'a Value)> {
        self.0.iter().flat_map(|&(of, values)| values.iter().map(move |value| (of, value)))
    }

    pub fn has(&self, (of, value): (&Expr, &Value)) -> bool {
        self.0.iter().any(|(its, values)| *its == of && values.binary_search(value).is_ok())
    }
}

/// The lists of values in a condition, each with the expression that is looked up in it.
fn lists_in(filter: &Filter) -> Vec<(&Expr, &[Value])> {
    match filter {
        Filter::In(expr, values) => vec![(expr, values)],
        Filter::All(parts) | Filter::Any(parts) => parts.iter().flat_map(lists_in).collect(),
        Filter::Not(inner) => lists_in(inner),
        _ => Vec::new(),
    }
}

fn short_list(filter: &Filter) -> Option<(&Expr, &[Value])> {
    match filter {
        Filter::In(expr, values) if values.len() <= MOST_VALUES_JOINED => Some((expr, values)),
        _ => None,
    }
}

/// Whether the two differ in nothing but the values of their short lists.
fn can_join(one: &HiddenRows, other: &HiddenRows) -> bool {
    (one.interval, one.below, &one.blank) == (other.interval, other.below, &other.blank)
        && short_list(&one.filter).zip(short_list(&other.filter)).is_some_and(|(one, other)| one.0 == other.0)
}

/// One condition for all of `group`. Most pieces of a plan join the same lists, and they share the result.
fn join(mut group: Vec<HiddenRows>) -> HiddenRows {
    /// Some lists, and their union. The references are weak, so no value outlives its tombstone and its plans here.
    type Joined = (Vec<Weak<Filter>>, Weak<Filter>);
    thread_local!(static RECENT: RefCell<VecDeque<Joined>> = const { RefCell::new(VecDeque::new()) });

    let (Some((expr, _)), [_, _, ..]) = (short_list(&group[0].filter), &group[..]) else { return group.swap_remove(0) };
    let is_of_group =
        |(parts, _): &&Joined| parts.iter().map(Weak::as_ptr).eq(group.iter().map(|it| Arc::as_ptr(&it.filter)));
    let filter = RECENT.with_borrow_mut(|recent| {
        recent.iter().filter(is_of_group).find_map(|(_, union)| union.upgrade()).unwrap_or_else(|| {
            let lists = group.iter().filter_map(|it| short_list(&it.filter));
            let mut values: Vec<_> = lists.flat_map(|(_, values)| values).cloned().collect();
            values.sort_unstable();
            values.dedup();
            let union = Arc::new(Filter::In(expr.clone(), values));
            recent.push_front((group.iter().map(|it| Arc::downgrade(&it.filter)).collect(), Arc::downgrade(&union)));
            recent.truncate(JOINS_REMEMBERED);
            union
        })
    });
    HiddenRows { filter, ..group.swap_remove(0) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::{Column, ColumnType};

    fn is(column: &str, values: &[i64]) -> Filter {
        let column = Expr::Column(Column { name: column.into(), kind: ColumnType::Long });
        Filter::In(column, values.iter().copied().map(Value::Long).collect())
    }

    fn blanks(filter: Filter, columns: &[&str]) -> HiddenRows {
        HiddenRows {
            interval: Interval::ALL,
            below: None,
            filter: filter.into(),
            blank: columns.iter().map(|&it| it.into()).collect(),
        }
    }

    #[test]
    fn a_list_does_not_blank_a_column_before_an_earlier_condition_has_tested_it() {
        let of_user = blanks(Filter::All(vec![is("user", &[7]), is("tenant", &[1])]), &["user", "email"]);
        let of_devices = |devices: &[i64]| blanks(is("device", devices), &["user", "device"]);
        let joined = join_lists(vec![of_devices(&[1]), of_user.clone(), of_devices(&[3]), of_devices(&[2])]);
        assert_eq!(joined, [of_devices(&[1]), of_user, of_devices(&[2, 3])]);
    }
}
