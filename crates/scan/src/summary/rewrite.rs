//! Turns a scan of raw rows into a scan of a summary's columns that gives the same partial.
//!
//! Expressions match by their structure. Whatever the scan reads must become a key, a stored aggregate or a time
//! bucket. What the summary computed from raw rows is preferred to computing it again, which would see only the
//! buckets' times.

use super::{state_field, value_column};
use crate::partial::state::operand;
use baton_types::{
    Column, Level, Summary, TIME, Value,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};

/// Rewrites the scan for a summary of groups. Returns `None` if the summary does not answer the scan.
pub(super) fn rewrite(summary: &Summary, scan: &Scan) -> Option<Scan> {
    let Output::Groups { keys, aggregates } = &scan.output else { return None };
    if !scan.filter.implies(&summary.filter) {
        return None;
    }
    let rewriter = Rewriter(summary);
    let keys = keys.iter().map(|key| rewriter.expr(key)).collect::<Option<_>>()?;
    let filter = match scan.filter.as_restricted() {
        Some((row_filter, conditions)) => {
            Filter::restricted(rewriter.filter(row_filter)?, rewriter.filter(conditions)?)
        }
        None => rewriter.filter(&scan.filter)?,
    };
    let aggregates = aggregates.iter().map(|it| rewriter.aggregate(it)).collect::<Option<_>>()?;
    let output = Output::Groups { keys, aggregates };
    Some(Scan { filter, output, top: scan.top.clone(), sieve: scan.sieve.clone(), is_exact: scan.is_exact })
}

#[derive(Clone, Copy)]
struct Rewriter<'a>(&'a Summary);

impl Rewriter<'_> {
    fn key_column(self, position: usize) -> Expr {
        let key = &self.0.keys()[position];
        // See `Summary::with_time_as_key`. Every cell starts at a whole minute.
        if key.as_column().is_some_and(|it| it.name == TIME) {
            return Expr::TimeFloor(Level::Minute.grain());
        }
        Expr::Column(Column { name: Summary::key_name(position, key), kind: key.kind() })
    }

    fn expr(self, value: &Expr) -> Option<Expr> {
        if let Some(position) = self.0.keys().iter().position(|key| key == value) {
            return Some(self.key_column(position));
        }
        match value {
            Expr::Column(_) => None,
            _ => value.map_children(&mut |it| self.expr(it), &mut |it| self.filter(it)),
        }
    }

    fn filter(self, filter: &Filter) -> Option<Filter> {
        if let Filter::All(_) = filter {
            return self.conjunction(filter.conjuncts());
        }
        let of_keys = || filter.map_children(&mut |it| self.expr(it), &mut |it| self.filter(it));
        let always = || self.0.filter.implies(filter).then_some(Filter::TRUE);
        let as_key = || Some(self.condition_keys().find(|(condition, _)| *condition == filter)?.1);
        always().or_else(as_key).or_else(of_keys)
    }

    /// Rewrites an `AND`. It keeps the conditions in order, since an earlier one may guard a later one's division.
    fn conjunction(self, parts: Vec<&Filter>) -> Option<Filter> {
        let as_part_of_key = |part: &Filter| {
            let mut keys = self.condition_keys();
            let matches = |needed: Vec<&Filter>| needed.contains(&part) && needed.iter().all(|it| parts.contains(it));
            Some(keys.find(|(condition, _)| matches(condition.conjuncts()))?.1)
        };
        let rewritten = parts.iter().map(|part| as_part_of_key(part).or_else(|| self.filter(part)));
        rewritten.collect::<Option<_>>().map(Filter::All)
    }

    /// Finds the keys of the form `CASE WHEN condition THEN constant ...`. Returns each condition with a filter on that
    /// key which holds for exactly the same rows.
    fn condition_keys(&self) -> impl Iterator<Item = (&Filter, Filter)> {
        self.0.keys().iter().enumerate().filter_map(|(position, key)| {
            let Expr::Case(branches, otherwise) = key else { return None };
            let ((condition, Expr::Literal(mark, _)), others) = branches.split_first()? else { return None };
            let differs = |value: &Expr| matches!(value, Expr::Literal(other, _) if other != mark);
            let is_unique = others.iter().all(|(_, value)| differs(value)) && differs(otherwise);
            let test = || Filter::In(self.key_column(position), vec![mark.clone()]);
            (is_unique && *mark != Value::Null).then(|| (condition, test()))
        })
    }

    fn aggregate(self, wanted: &Aggregate) -> Option<Aggregate> {
        let stored = || self.0.aggregates().iter().enumerate();
        let mut same_filter_first = stored().filter(|(_, it)| it.filter == wanted.filter).chain(stored());
        let found = same_filter_first.find_map(|it| self.stored_aggregate(wanted, it));
        let found = found.or_else(|| self.aggregate_of_keys(wanted));
        let found = found.or_else(|| stored().find_map(|it| self.pick_among_cells(wanted, it)));
        let Aggregate { function, filter } = found?;
        // A partial counts the values of a filtered aggregate in another way, so a filter must remain one.
        let is_lost = filter.is_true() && !wanted.filter.is_true();
        Some(Aggregate { function, filter: if is_lost { Filter::All(vec![Filter::TRUE]) } else { filter } })
    }

    fn aggregate_of_keys(self, wanted: &Aggregate) -> Option<Aggregate> {
        let function = with_operands(&wanted.function, |value| self.expr(value))?;
        Some(Aggregate { function, filter: self.filter(&wanted.filter)? })
    }

    fn stored_aggregate(self, wanted: &Aggregate, (position, stored): (usize, &Aggregate)) -> Option<Aggregate> {
        // Every stored aggregate of one argument counts its values too.
        let has_state = || {
            matches!(wanted.function, Function::Count(_)) || Summary::stored_form(&wanted.function) == stored.function
        };
        if operand(&wanted.function) != operand(&stored.function) || !has_state() {
            return None;
        }
        let filter = self.remaining_filter(wanted, stored)?;
        let value = Expr::Column(value_column(position, stored));
        let function = match &wanted.function {
            Function::Rows => Function::Count(value),
            other => with_operands(other, |_| Some(value.clone()))?,
        };
        Some(Aggregate { function, filter })
    }

    /// The latest value of a key is that of the cell with the greatest time, so a stored `MAX` of the time serves it.
    fn pick_among_cells(self, wanted: &Aggregate, (position, stored): (usize, &Aggregate)) -> Option<Aggregate> {
        let extreme = wanted.function.picking_extreme().filter(|it| *it == stored.function)?;
        let name = state_field(&extreme, &value_column(position, stored))?.name;
        let mut function = wanted.function.clone();
        let [value, time] = function.arguments_mut() else { return None };
        (*value, *time) = (self.expr(value)?, Expr::Column(Column { name, kind: extreme.kind() }));
        // A cell may have no row that passes the stored filter, and then its value must not be computed.
        let has_time = Filter::Not(Box::new(Filter::IsNull(time.clone())));
        let remaining = self.remaining_filter(wanted, stored)?;
        let filter = if stored.filter.is_true() { remaining } else { has_time.and(remaining) };
        Some(Aggregate { function, filter })
    }

    /// What is left to check of the wanted aggregate's filter, if it has all the conditions of the stored one's.
    fn remaining_filter(self, wanted: &Aggregate, stored: &Aggregate) -> Option<Filter> {
        let (applied, mut remaining) = (stored.filter.conjuncts(), wanted.filter.conjuncts());
        if !applied.iter().all(|part| remaining.contains(part)) {
            return None;
        }
        remaining.retain(|part| !applied.contains(part));
        self.conjunction(remaining)
    }
}

/// The same function of other values. `None` if any replacement is.
fn with_operands(function: &Function, replace: impl Fn(&Expr) -> Option<Expr>) -> Option<Function> {
    let mut function = function.clone();
    let operands = match &mut function {
        Function::Sum(Expr::ToDouble(long)) | Function::Avg(Expr::ToDouble(long)) => std::slice::from_mut(&mut **long),
        other => other.arguments_mut(),
    };
    for operand in operands {
        *operand = replace(operand)?;
    }
    Some(function)
}
