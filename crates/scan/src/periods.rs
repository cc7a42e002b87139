//! Divides a scan that compares periods, such as this week and the last, into a plain scan for each period.
//!
//! Such a scan has several intervals, or compares `__time` with constants in its keys and aggregates. Those constants move
//! with its window, so neither a cache nor a summary could serve it. But between two of them each comparison is always true or
//! always false, and what is left of the scan stays the same while the window slides.

use crate::{Partial, partial::Body};
use baton_types::{
    Interval, Intervals, Value,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};
use std::{collections::BTreeSet, ops::Bound, sync::Arc};

/// A scan with more periods is read in one pass, since each period has requests of its own.
const MAX_PERIODS: usize = 6;
/// Comparisons that are nested deeper than this are left as they are, which bounds the stack.
const MAX_DEPTH: usize = 16;

/// One part of a scan's time, and what the scan computes there.
#[derive(Debug)]
pub struct Period {
    pub interval: Interval,
    /// It has the whole scan's keys, and no `top`.
    pub scan: Arc<Scan>,
    /// The position that each of the whole scan's aggregates has in this one, unless it counts no row of the period.
    positions: Vec<Option<usize>>,
}

/// The position of `item`, which is added if it is new.
fn position_in<T: PartialEq + Clone>(list: &mut Vec<T>, item: &T) -> usize {
    list.iter().position(|it| it == item).unwrap_or_else(|| {
        list.push(item.clone());
        list.len() - 1
    })
}

impl Period {
    /// The periods that together are `intervals`. `None` if the scan is better read as it is.
    pub fn all_of(scan: &Scan, intervals: &Intervals) -> Option<Vec<Self>> {
        let Output::Groups { .. } = scan.output else { return None };
        let (mut reads_time, mut borders) = (false, BTreeSet::new());
        scan.walk(&mut |value| reads_time |= value.is_time());
        if reads_time {
            let borders = std::cell::RefCell::new(&mut borders);
            Decider(&|Interval { from, to }| {
                borders.borrow_mut().extend([from, to]);
                true
            })
            .scan(scan)?;
        }
        if intervals.is_empty() || borders.is_empty() && intervals.as_slice().len() == 1 {
            return None;
        }
        let mut parts = Vec::new();
        for Interval { mut from, to } in intervals.iter() {
            for &end in borders.range(from + 1..to).chain([&to]) {
                parts.push(Interval::new(std::mem::replace(&mut from, end), end));
            }
        }
        if parts.len() > MAX_PERIODS {
            return None;
        }
        parts.into_iter().map(|interval| Self::new(scan, interval)).collect()
    }

    /// No comparison may change within `interval`.
    fn new(whole: &Scan, interval: Interval) -> Option<Self> {
        let mut scan = Scan { top: None, ..Decider(&|times| times.covers(interval)).scan(whole)? };
        let Output::Groups { aggregates, .. } = &mut scan.output else { return None };
        let all = std::mem::take(aggregates);
        let positions =
            all.iter().map(|it| (it.filter != Filter::FALSE).then(|| position_in(aggregates, it))).collect();
        if aggregates.is_empty() {
            aggregates.push(Aggregate { function: Function::Rows, filter: Filter::TRUE });
        }
        Some(Self { interval, scan: Arc::new(scan), positions })
    }

    /// Merges `own`, a partial of this period's scan, into `total`, which is one of the `whole` scan. Neither may have a sieve.
    pub fn merge(&self, own: &Partial, whole: &Scan, total: &mut Partial) {
        let (Body::Groups(own), Body::Groups(total)) = (&own.0, &mut total.0) else { panic!("periods have groups") };
        assert!(own.ceilings.is_none(), "a period's partial must have all its groups");
        let is_filtered = |scan: &Scan, position: usize| matches!(&scan.output, Output::Groups { aggregates, .. } if !aggregates[position].filter.is_true());
        let targets = total.keys.merge(&own.keys);
        let groups = total.grow();
        total.rows.merge(groups, &own.rows, &targets);
        for (position, state) in total.states.iter_mut().enumerate().filter(|(_, state)| state.owner().is_none()) {
            let Some(own_position) = self.positions[position] else { continue };
            state.merge(groups, own.state(own_position), &targets);
            // An aggregate without a filter counts its values relative to the group's rows.
            if is_filtered(whole, position) && !is_filtered(&self.scan, own_position) {
                state.counted.merge(groups, &own.rows, &targets);
            }
        }
    }
}

/// Replaces each comparison of `__time` with constants by what its function says of the times for which that holds.
#[derive(Clone, Copy)]
struct Decider<'a>(&'a dyn Fn(Interval) -> bool);

impl Decider<'_> {
    fn scan(self, scan: &Scan) -> Option<Scan> {
        scan.map_children(&mut |it| self.value(it, 0), &mut |it| self.filter(it, 0))
    }

    fn value(self, value: &Expr, depth: usize) -> Option<Expr> {
        if depth > MAX_DEPTH {
            return Some(value.clone());
        }
        let decided = value.map_children(&mut |it| self.value(it, depth + 1), &mut |it| self.filter(it, depth + 1))?;
        let Expr::Case(mut branches, mut otherwise) = decided else { return Some(decided) };
        branches.retain(|(when, _)| *when != Filter::FALSE);
        if let Some(taken) = branches.iter().position(|(when, _)| when.is_true()) {
            *otherwise = branches.drain(taken..).next()?.1;
        }
        // A state's form follows from its argument's type, and from whether that is a conversion.
        if otherwise.kind() != value.kind() {
            return None;
        }
        let is_plain = branches.is_empty() && !matches!(*otherwise, Expr::ToDouble(_));
        Some(if is_plain { *otherwise } else { Expr::Case(branches, otherwise) })
    }

    fn filter(self, filter: &Filter, depth: usize) -> Option<Filter> {
        if let Some(times) = times(filter) {
            return Some(if self.0(times) { Filter::TRUE } else { Filter::FALSE });
        }
        if let Some((row_filter, conditions)) = filter.as_restricted() {
            return Some(Filter::restricted(row_filter.clone(), self.filter(conditions, depth + 1)?));
        }
        // A constant beside a condition that fails would hide the error.
        if depth > MAX_DEPTH || filter.can_fail() {
            return Some(filter.clone());
        }
        let without = |mut parts: Vec<Filter>, neutral: Filter, join: fn(Vec<Filter>) -> Filter| {
            parts.retain(|part| *part != neutral);
            if parts.len() == 1 { parts.remove(0) } else { join(parts) }
        };
        Some(match filter.map_children(&mut |it| self.value(it, depth + 1), &mut |it| self.filter(it, depth + 1))? {
            Filter::All(parts) if parts.contains(&Filter::FALSE) => Filter::FALSE,
            Filter::Any(parts) if parts.contains(&Filter::TRUE) => Filter::TRUE,
            Filter::All(parts) => without(parts, Filter::TRUE, Filter::All),
            Filter::Any(parts) => without(parts, Filter::FALSE, Filter::Any),
            Filter::Not(inner) if inner.is_true() => Filter::FALSE,
            Filter::Not(inner) if *inner == Filter::FALSE => Filter::TRUE,
            other => other,
        })
    }
}

/// The times for which the filter holds, if it compares `__time` with constants.
fn times(filter: &Filter) -> Option<Interval> {
    let Filter::Range(value, from, to) = filter else { return None };
    let border = |bound: &Bound<Value>, unbounded, past_included| match bound {
        Bound::Unbounded => Some(unbounded),
        Bound::Included(Value::Long(time)) => time.checked_add(past_included),
        Bound::Excluded(Value::Long(time)) => time.checked_add(1 - past_included),
        _ => None,
    };
    value.is_time().then_some(Interval { from: border(from, i64::MIN, 0)?, to: border(to, i64::MAX, 1)? })
}
