//! Whether an answer's rows are those that the groups of [`super::totals`] call for.

use super::{
    expected,
    query::{Aggregate, Key, Panel, Query},
    totals::{Codes, Group, Groups},
};
use crate::{
    client::Bounds,
    generate::{MICROS, labels},
    ledger::Ledger,
};
use baton_types::time::{self, SECOND};
use foldhash::{HashMap, HashSet};
use serde_json::Value;
use std::{cmp::Reverse, ops::RangeInclusive};

/// Over four standard errors of a sketch of 4,096 registers.
const SKETCH_TOLERANCE: f64 = 0.07;
/// One event among 100 billion is more than this.
const ROUNDING: f64 = 1e-12;
/// A count below this may be off by as much as this one, since a single collision in a sketch costs one.
const FEW: f64 = 30.0;
/// One true value in twenty may lie outside its bounds. Chance does not put one further out than this many times their
/// width, which is about ten standard errors from the estimate.
const WIDTHS_BEYOND_CHANCE: f64 = 2.0;

/// What a cell may be.
#[derive(Debug)]
pub enum Allowed {
    Null,
    Whole(RangeInclusive<u64>),
    Real(RangeInclusive<f64>),
}

impl Allowed {
    /// In any state from that of `early` to that of `late`, unless the group is still empty in it.
    pub fn between(panel: &Panel, column: usize, early: &Group, late: &Group) -> Self {
        let (low, high) = (early.values[column], late.values[column]);
        let real = |low: f64, high: f64| Self::Real(low * (1.0 - ROUNDING)..=high * (1.0 + ROUNDING));
        let mean =
            |unit: f64| real(low as f64 / late.rows as f64 / unit, high as f64 / early.rows.max(1) as f64 / unit);
        match panel.aggregates[column] {
            Aggregate::Count | Aggregate::CountWhere(_) => Self::Whole(low..=high),
            Aggregate::Distinct(_) => Self::Whole(early.distinct()..=late.distinct()),
            Aggregate::ApproxDistinct(_) => {
                let slack = ((late.distinct() as f64).max(FEW) * SKETCH_TOLERANCE) as u64;
                Self::Whole(early.distinct().saturating_sub(slack)..=late.distinct() + slack)
            }
            _ if late.rows == 0 => Self::Null,
            Aggregate::Sum(field) if field.is_double() => real(low as f64 / MICROS, high as f64 / MICROS),
            Aggregate::Avg(field) if field.is_double() => mean(MICROS),
            Aggregate::Avg(_) | Aggregate::Share(_) => mean(1.0),
            Aggregate::Min(_) => Self::Whole(high..=if early.rows == 0 { u64::MAX } else { low }),
            Aggregate::Sum(_) | Aggregate::Max(_) => Self::Whole(low..=high),
        }
    }

    fn admits(&self, cell: &Value) -> bool {
        match self {
            Self::Null => cell.is_null(),
            Self::Whole(range) => cell.as_u64().is_some_and(|it| range.contains(&it)),
            Self::Real(range) => cell.as_f64().is_some_and(|it| range.contains(&it)),
        }
    }

    /// The right value, if both states were the same.
    pub fn middle(&self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Whole(range) => range.start().midpoint(*range.end()).into(),
            Self::Real(range) => range.start().midpoint(*range.end()).into(),
        }
    }
}

/// How a key is written in an answer.
pub fn spell(key: Key, code: i64) -> Value {
    match key {
        Key::Time | Key::Hour => time::format(code).into(),
        Key::Epoch => (code / SECOND).into(),
        Key::Of(field) if field.is_string() => field.text(code as u32).into(),
        Key::Of(_) => code.into(),
        Key::Label => labels::text(code as u32).into(),
    }
}

/// The group that a row is of, if the row has the query's shape.
fn codes_of(Panel { keys, aggregates, .. }: &Panel, row: &[Value]) -> Option<Codes> {
    let mut codes = [0; 2];
    for ((key, cell), code) in keys.iter().zip(row).zip(&mut codes) {
        *code = match key {
            Key::Time | Key::Hour => time::parse(cell.as_str()?).filter(|time| spell(*key, *time) == *cell)?,
            Key::Epoch => (cell.as_f64()? * SECOND as f64) as i64,
            Key::Of(field) if field.is_string() => field.code(cell.as_str()?)?.into(),
            Key::Of(_) => cell.as_i64()?,
            Key::Label => labels::code(cell.as_str()?)?.into(),
        };
    }
    (row.len() == keys.len() + aggregates.len()).then_some(codes)
}

/// Sorts as `ORDER BY` does: strings by their text, and all else by its number.
fn order_of(key: Key, code: i64) -> (String, i64) {
    match spell(key, code) {
        Value::String(text) if !key.is_time() => (text, 0),
        _ => (String::new(), code),
    }
}

/// Where a group stands in the answer, if its first aggregate has this value.
pub fn place(panel: &Panel, codes: Codes, first: u64) -> (Reverse<Option<u64>>, Vec<(String, i64)>) {
    let keys = panel.keys.iter().zip(codes).map(|(key, code)| order_of(*key, code));
    (Reverse(panel.top.map(|_| first)), keys.collect())
}

/// Where each value of the second key stands under a series limit.
pub fn places_of_series(panel: &Panel, groups: &Groups) -> HashMap<i64, (Reverse<u64>, (String, i64))> {
    let mut totals = HashMap::<i64, u64>::default();
    groups.iter().for_each(|(codes, group)| *totals.entry(codes[1]).or_default() += group.values[0]);
    totals.into_iter().map(|(code, total)| (code, (Reverse(total), order_of(panel.keys[1], code)))).collect()
}

/// Says why `rows` can be the answer of no state from `early` to `late`, if that is so. If those are the same, only one
/// answer passes.
pub fn mistake(panel: &Panel, [early, late]: [&Groups; 2], rows: &[Vec<Value>]) -> Option<String> {
    let (empty, mut given, mut last) = (Group::default(), HashSet::default(), None);
    for (i, row) in rows.iter().enumerate() {
        let wrong = |why: &str| Some(format!("row {i} is {}, {why}", Value::from(row.clone())));
        let Some((codes, most)) = codes_of(panel, row).and_then(|codes| Some((codes, late.get(&codes)?))) else {
            return wrong("but there is no such group");
        };
        let (least, cells) = (early.get(&codes).unwrap_or(&empty), &row[panel.keys.len()..]);
        let fits = |most: &Group| (0..cells.len()).all(|i| Allowed::between(panel, i, least, most).admits(&cells[i]));
        // Only a query without keys shows a group that has no rows.
        if !(fits(most) || panel.keys.is_empty() && fits(least)) {
            let allowed = Vec::from_iter((0..cells.len()).map(|i| Allowed::between(panel, i, least, most)));
            return wrong(&format!("but should be {allowed:?}"));
        }
        let before = last.replace(place(panel, codes, cells[0].as_u64().unwrap_or(0)));
        if before >= last || !given.insert(codes) {
            return wrong("which is out of order");
        }
    }
    let series = HashSet::from_iter(given.iter().map(|codes| codes[1]));
    if panel.top.is_some_and(|top| rows.len() > top) || panel.series.is_some_and(|limit| series.len() > limit) {
        return Some("it has too many rows".to_owned());
    }
    let mut outranked = HashSet::default();
    if panel.series == Some(series.len()) {
        let (least, most) = (places_of_series(panel, early), places_of_series(panel, late));
        let weakest = series.iter().map(|code| &most[code]).max();
        outranked.extend(least.iter().filter(|it| !series.contains(it.0) && Some(it.1) > weakest).map(|it| *it.0));
    }
    let is_cut_off = |codes: Codes, first: u64| match last.as_ref().filter(|_| panel.top == Some(rows.len())) {
        Some(last) => Reverse(Some(first)) > last.0 || place(panel, codes, first) > *last,
        None => outranked.contains(&codes[1]),
    };
    let (codes, _) =
        early.iter().find(|(codes, group)| !given.contains(*codes) && !is_cut_off(**codes, group.values[0]))?;
    let keys = Value::from_iter(panel.keys.iter().zip(codes).map(|(key, code)| spell(*key, *code)));
    Some(format!("it lacks the group {keys}"))
}

/// How many cells of estimates had bounds, and how many of those held the true value.
#[derive(Default)]
pub struct Coverage {
    pub cells: u64,
    pub covered: u64,
}

/// Says where an estimate is further from the right answer than chance explains, if it is. It may lack groups.
pub fn misestimate(
    ledger: &Ledger,
    query: &Query,
    groups: &Groups,
    rows: &[Vec<Value>],
    bounds: &[Vec<Option<Bounds>>],
    coverage: &mut Coverage,
) -> Option<String> {
    let is_plausible = |right: Option<f64>, [low, high]: Bounds| {
        let slack = WIDTHS_BEYOND_CHANCE * (high - low);
        right.is_none_or(|right| (low - slack..=high + slack).contains(&right))
    };
    rows.iter().enumerate().find_map(|(i, row)| {
        let right = codes_of(query.panel, row).and_then(|codes| true_cells(ledger, query, groups, codes));
        let bounds = bounds.get(i).filter(|bounds| bounds.len() == row.len());
        let fits = Option::zip(right.as_ref(), bounds).is_some_and(|(right, bounds)| {
            let cells = row.iter().zip(bounds).skip(query.panel.keys.len());
            right.iter().zip(cells).all(|(allowed, (cell, bounds))| {
                let right = allowed.middle().as_f64();
                if let Some((right, [low, high])) = right.zip(*bounds) {
                    coverage.cells += 1;
                    coverage.covered += u64::from((low..=high).contains(&right));
                }
                allowed.admits(cell) || bounds.is_some_and(|bounds| is_plausible(right, bounds))
            })
        });
        (!fits).then(|| format!("row {i} is {} within {bounds:?}, but should be {right:?}", Value::from(row.clone())))
    })
}

/// The right aggregates of a group, if there is such a group.
fn true_cells(ledger: &Ledger, query: &Query, groups: &Groups, codes: Codes) -> Option<Vec<Allowed>> {
    let (panel, group) = (query.panel, groups.get(&codes));
    if query.window.from >= ledger.complete_from() {
        let group = group?;
        return Some((0..panel.aggregates.len()).map(|i| Allowed::between(panel, i, group, group)).collect());
    }
    let (sampled_rows, sampled_totals) = expected::totals(&ledger.history, query, codes);
    let (rows, totals) = group.map_or_else(Default::default, |group| (group.rows, group.values));
    let rows = rows as f64 + sampled_rows;
    let value = |((aggregate, sampled), replayed): ((&Aggregate, f64), u64)| {
        let value = (sampled + replayed as f64) / if matches!(aggregate, Aggregate::Avg(_)) { rows } else { 1.0 };
        Allowed::Real(value * (1.0 - ROUNDING)..=value * (1.0 + ROUNDING))
    };
    let values = panel.aggregates.iter().zip(sampled_totals).zip(totals).map(value);
    (rows > 0.0 || panel.keys.is_empty()).then(|| values.collect())
}
