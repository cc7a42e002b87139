//! The right answer, worked out event by event. It shares no code with what answers queries.

use super::{
    expected,
    query::{Aggregate, Key, Panel, Query},
};
use crate::{
    Shard,
    client::Bounds,
    generate::{Event, labels},
    ledger::{Ledger, Offsets},
};
use baton_types::time;
use foldhash::HashMap;
use rayon::prelude::*;
use serde_json::Value;
use std::{cmp::Reverse, collections::BTreeMap};

/// Over four standard errors of a sketch of 4,096 registers.
const SKETCH_TOLERANCE: f64 = 0.07;
const ROUNDING: f64 = 1e-9;
/// A count below this may be off by as much as this one, since a single collision in a sketch costs one.
const FEW: f64 = 30.0;
/// One true value in twenty may lie outside its bounds. Chance does not put one further out than this many times their
/// width, which is about ten standard errors from the estimate.
const WIDTHS_BEYOND_CHANCE: f64 = 2.0;

/// What the tables held when an answer was made.
#[derive(Debug, Default)]
pub struct State {
    pub offsets: Offsets,
    /// That of the labels.
    pub revision: u64,
}

/// Says how `rows` differ from the right answer, if they do.
pub fn difference(ledger: &Ledger, query: &Query, state: &State, rows: &[Vec<Value>]) -> Option<String> {
    let expected = evaluate(ledger, query, state);
    let same_row = |right: &[Value], given: &[Value]| {
        right.len() == given.len() && (0..right.len()).all(|i| is_same(query, i, &right[i], &given[i]))
    };
    let i = (0..expected.len().max(rows.len()))
        .find(|&i| !expected.get(i).zip(rows.get(i)).is_some_and(|(right, given)| same_row(right, given)))?;
    let show = |row: Option<&Vec<Value>>| row.map_or("absent".to_owned(), |row| Value::from(row.clone()).to_string());
    Some(format!("row {i} is {}, but should be {}", show(rows.get(i)), show(expected.get(i))))
}

/// Says why `rows` can be the answer of no state from `early` to `late`, if that is so. The query's aggregates must only grow,
/// as those of dashboards do.
pub fn beyond(ledger: &Ledger, query: &Query, [early, late]: [&State; 2], rows: &[Vec<Value>]) -> Option<String> {
    let Panel { keys, aggregates, top, .. } = query.panel;
    let split = |row: &[Value]| {
        let (keys, values) = row.split_at_checked(keys.len()).filter(|it| it.1.len() == aggregates.len())?;
        let keys: Option<Vec<_>> = keys.iter().map(|it| it.as_str().map(String::from)).collect();
        Some((keys?, Vec::from_iter(values.iter().map(Value::as_u64))))
    };
    let [mut least, most] = [early, late].map(|state| -> BTreeMap<_, _> {
        first_rows(ledger, query, state, usize::MAX).iter().filter_map(|row| split(row)).collect()
    });
    let place = |keys: &[String], values: &[Option<u64>]| (Reverse(top.and(values[0])), keys.to_vec());
    let mut last = None;
    for (i, row) in rows.iter().enumerate() {
        let wrong = |why: &str| Some(format!("row {i} is {}, {why}", Value::from(row.clone())));
        let Some((keys, values)) = split(row).filter(|it| most.contains_key(&it.0)) else {
            return wrong("but there is no such group");
        };
        let (low, high) = (least.remove(&keys).unwrap_or_else(|| vec![None; values.len()]), &most[&keys]);
        if !(0..values.len()).all(|i| (low[i]..=high[i]).contains(&values[i])) {
            return wrong(&format!("but should be from {low:?} to {high:?}"));
        }
        if last.replace(place(&keys, &values)) >= last {
            return wrong("which is out of order");
        }
    }
    let is_cut_off = |keys, values| *top == Some(rows.len()) && Some(place(keys, values)) > last;
    let lacking = least.iter().find(|(keys, values)| !is_cut_off(keys, values));
    let too_many = top.filter(|top| rows.len() > *top).map(|_| "it has too many rows".to_owned());
    too_many.or(lacking.map(|(keys, _)| format!("it lacks the group {keys:?}")))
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
    state: &State,
    rows: &[Vec<Value>],
    bounds: &[Vec<Option<Bounds>>],
    coverage: &mut Coverage,
) -> Option<String> {
    let groups = replayed_groups(ledger, query, state);
    let is_plausible = |right: &Value, [low, high]: Bounds| {
        let slack = WIDTHS_BEYOND_CHANCE * (high - low);
        right.as_f64().is_none_or(|right| (low - slack..=high + slack).contains(&right))
    };
    rows.iter().enumerate().find_map(|(i, row)| {
        let (right, bounds) = (true_row(ledger, query, &groups, row), bounds.get(i));
        for (right, bounds) in right.iter().flatten().zip(bounds.into_iter().flatten()) {
            if let Some((right, [low, high])) = right.as_f64().zip(*bounds) {
                coverage.cells += 1;
                coverage.covered += u64::from((low..=high).contains(&right));
            }
        }
        let fits = Option::zip(right.as_ref(), bounds).is_some_and(|(right, bounds)| {
            let fits = |column: usize| {
                is_same(query, column, &right[column], &row[column])
                    || bounds[column].is_some_and(|bounds| is_plausible(&right[column], bounds))
            };
            [row.len(), bounds.len()] == [right.len(); 2] && (0..right.len()).all(fits)
        });
        let right = right.map_or("absent".to_owned(), |row| Value::from(row).to_string());
        (!fits).then(|| format!("row {i} is {} within {bounds:?}, but should be {right}", Value::from(row.clone())))
    })
}

/// The right row for the group that `row` is of, if there is such a group.
fn true_row(ledger: &Ledger, query: &Query, groups: &Groups, row: &[Value]) -> Option<Vec<Value>> {
    let (Panel { keys, aggregates, .. }, mut codes) = (query.panel, [0; 2]);
    let spelled = row.get(..keys.len())?;
    for ((key, text), code) in keys.iter().zip(spelled).zip(&mut codes) {
        *code = match key {
            Key::Of(field) => field.code(text.as_str()?)?.into(),
            _ => time::parse(text.as_str()?)?,
        };
    }
    let (group, spelled) = (groups.get(&codes), spelled.iter().cloned());
    if query.window.from >= ledger.complete_from() {
        return Some(spelled.chain(group?.finish(aggregates)).collect());
    }
    let (sampled_rows, sampled_totals) = expected::totals(&ledger.history, query, codes);
    let (rows, totals) = group.map_or_else(Default::default, |group| (group.rows, group.values));
    let rows = rows as f64 + sampled_rows;
    let value = |((aggregate, sampled), replayed): ((&Aggregate, f64), u64)| {
        Value::from((sampled + replayed as f64) / if matches!(aggregate, Aggregate::Avg(_)) { rows } else { 1.0 })
    };
    let values = aggregates.iter().zip(sampled_totals).zip(totals).map(value);
    (rows > 0.0 || keys.is_empty()).then(|| spelled.chain(values).collect())
}

fn is_same(query: &Query, column: usize, right: &Value, given: &Value) -> bool {
    let tolerance = match column.checked_sub(query.panel.keys.len()).map(|i| query.panel.aggregates[i]) {
        Some(Aggregate::Avg(_)) => ROUNDING,
        Some(Aggregate::ApproxDistinct(_)) => SKETCH_TOLERANCE,
        _ => 0.0,
    };
    match (right.as_f64(), given.as_f64()) {
        (Some(right), Some(given)) if tolerance > 0.0 => (right - given).abs() <= right.max(FEW) * tolerance,
        _ => right == given,
    }
}

#[derive(Default)]
struct Group {
    rows: u64,
    values: [u64; 5],
    /// A bit for each value of the column that is counted distinctly.
    seen: Vec<u64>,
}

type Groups = HashMap<[i64; 2], Group>;

fn replayed_groups(ledger: &Ledger, query: &Query, state: &State) -> Groups {
    let (panel, grain) = (query.panel, query.grain().1);
    let wanted = |event| query.tests.iter().all(|test| test.passes(event));
    let count = rayon::current_num_threads();
    let of_shard = |index| {
        let mut groups = Groups::default();
        ledger.replay(Shard { index, count }, query.window, &state.offsets, wanted, |time, event| {
            let label = panel.joined.map(|field| labels::label(field, event.get(field), state.revision));
            if label.is_some() && label == panel.excluded_label() {
                return;
            }
            let key = [0, 1].map(|i| match panel.keys.get(i) {
                Some(Key::Time) => time - time.rem_euclid(grain),
                Some(Key::Hour) => time - time.rem_euclid(time::HOUR),
                Some(Key::Of(field)) => event.get(*field).into(),
                Some(Key::Label) => label.unwrap_or(0).into(),
                None => 0,
            });
            groups.entry(key).or_default().add(panel.aggregates, event);
        });
        groups
    };
    let merge = |mut groups: Groups, more: Groups| {
        more.into_iter().for_each(|(key, group)| groups.entry(key).or_default().absorb(panel.aggregates, group));
        groups
    };
    let mut groups = (0..count).into_par_iter().map(of_shard).reduce_with(merge).unwrap_or_default();
    if panel.keys.is_empty() {
        groups.entry([0; 2]).or_default();
    }
    groups
}

fn evaluate(ledger: &Ledger, query: &Query, state: &State) -> Vec<Vec<Value>> {
    first_rows(ledger, query, state, query.panel.top.unwrap_or(usize::MAX))
}

fn first_rows(ledger: &Ledger, query: &Query, state: &State, limit: usize) -> Vec<Vec<Value>> {
    let (panel, groups) = (query.panel, replayed_groups(ledger, query, state));
    let rank = |group: &Group| Reverse(panel.top.map_or(0, |_| group.values[0]));
    let mut groups: Vec<_> = groups.into_iter().collect();
    if groups.len() > limit {
        // Spell out only the keys that can make it.
        let last = rank(&groups.select_nth_unstable_by_key(limit, |(_, group)| rank(group)).1.1);
        groups.retain(|(_, group)| rank(group) <= last);
    }
    let spell = |(key, code): (&Key, i64)| match key {
        Key::Time | Key::Hour => time::format(code),
        Key::Of(field) => field.text(code as u32),
        Key::Label => labels::text(code as u32),
    };
    let mut rows: Vec<(Vec<String>, Group)> =
        groups.into_iter().map(|(codes, group)| (panel.keys.iter().zip(codes).map(spell).collect(), group)).collect();
    rows.sort_by(|a, b| (rank(&a.1), &a.0).cmp(&(rank(&b.1), &b.0)));
    let row = |(keys, group): (Vec<String>, Group)| {
        keys.into_iter().map(Value::from).chain(group.finish(panel.aggregates)).collect()
    };
    rows.into_iter().take(limit).map(row).collect()
}

impl Group {
    fn add(&mut self, aggregates: &[Aggregate], event: Event) {
        for (aggregate, value) in aggregates.iter().zip(&mut self.values) {
            let get = |field| u64::from(event.get(field));
            *value = match *aggregate {
                Aggregate::Count => *value + 1,
                Aggregate::CountWhere(test) => *value + u64::from(test.passes(event)),
                Aggregate::Sum(field) | Aggregate::Avg(field) => *value + get(field),
                Aggregate::Min(field) if self.rows == 0 => get(field),
                Aggregate::Min(field) => get(field).min(*value),
                Aggregate::Max(field) => get(field).max(*value),
                Aggregate::ApproxDistinct(field) => {
                    let (word, bit) = (get(field) as usize / 64, 1 << (get(field) % 64));
                    self.seen.resize(self.seen.len().max(word + 1), 0);
                    let new = self.seen[word] & bit == 0;
                    self.seen[word] |= bit;
                    *value + u64::from(new)
                }
            };
        }
        self.rows += 1;
    }

    fn absorb(&mut self, aggregates: &[Aggregate], other: Self) {
        self.seen.resize(self.seen.len().max(other.seen.len()), 0);
        self.seen.iter_mut().zip(other.seen).for_each(|(word, more)| *word |= more);
        for ((aggregate, value), more) in aggregates.iter().zip(&mut self.values).zip(other.values) {
            *value = match aggregate {
                Aggregate::Count | Aggregate::CountWhere(_) | Aggregate::Sum(_) | Aggregate::Avg(_) => *value + more,
                Aggregate::Min(_) if self.rows == 0 => more,
                Aggregate::Min(_) => more.min(*value),
                Aggregate::Max(_) => more.max(*value),
                Aggregate::ApproxDistinct(_) => self.seen.iter().map(|word| u64::from(word.count_ones())).sum(),
            };
        }
        self.rows += other.rows;
    }

    fn finish(&self, aggregates: &[Aggregate]) -> impl Iterator<Item = Value> {
        aggregates.iter().zip(self.values).map(|(aggregate, value)| match aggregate {
            Aggregate::Count | Aggregate::CountWhere(_) | Aggregate::ApproxDistinct(_) => value.into(),
            _ if self.rows == 0 => Value::Null,
            Aggregate::Avg(_) => (value as f64 / self.rows as f64).into(),
            _ => value.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ask::query::{CENSUS, Class},
        generate::{self, History, Stream},
    };
    use baton_types::{Interval, time::DAY};

    fn ledger() -> Ledger {
        let first = Stream { late_share: 0.3, late_by: DAY, ..Stream::steady(2, 9 * DAY, 100, 2) };
        let second = Stream { first_offsets: vec![40, 39], ..Stream::steady(3, 10 * DAY, 100, 2) };
        let history =
            History { seed: 1, advertisers: generate::ADVERTISERS, rows: 5_000, one_in: 1, from: 0, to: 9 * DAY };
        Ledger {
            table: generate::table(),
            partitions: 2,
            history,
            streams: vec![first, second],
            has_labels: true,
            portal_key: None,
        }
    }

    fn at(offset: u64, revision: u64) -> State {
        State { offsets: Offsets::from([(0, offset)]), revision }
    }

    #[test]
    fn an_answer_without_offsets_is_wrong_outside_the_states_around_it() {
        let ledger = ledger();
        let joined = [1, 3].into_iter().filter_map(|place| Class::Exchange.joined_panel(1, place));
        for panel in Class::Exchange.panels().iter().chain(joined) {
            let query = Query::new(panel, Vec::new(), Interval::new(0, 11 * DAY));
            let is_wrong =
                |rows: &[Vec<Value>]| beyond(&ledger, &query, [&at(3_000, 0), &at(3_100, 0)], rows).is_some();
            let of = |offset, revision| evaluate(&ledger, &query, &at(offset, revision));
            assert_eq!(
                [0, 3_000, 3_050, 3_100, 6_000].map(|it| is_wrong(&of(it, 0))),
                [true, false, false, false, true]
            );
            let right = of(3_050, 0);
            assert!(is_wrong(&right[1..]) && is_wrong(&[&right[..1], &right].concat()), "{}", panel.name);
            assert_eq!(is_wrong(&of(3_050, 10)), panel.joined.is_some());
        }
    }

    #[test]
    fn windows_that_tile_the_time_count_every_event_once() {
        let (ledger, offsets) = (ledger(), Offsets::from([(0, 70), (1, 20)]));
        let edges = [0, DAY + 1, 8 * DAY + DAY / 2, 9 * DAY + 77, 10 * DAY + 100, 11 * DAY];
        let mut count = 0;
        for window in edges.windows(2) {
            for shard in (0..3).map(|index| Shard { index, count: 3 }) {
                ledger.replay(shard, Interval::new(window[0], window[1]), &offsets, |_| true, |_, _| count += 1);
            }
        }
        assert_eq!(count, 5_000 + 70 + 20);
    }

    #[test]
    fn an_answer_that_is_one_event_off_is_wrong() {
        let ledger = ledger();
        let (claimed, read) = (at(70, 0), at(69, 0));
        for panel in [&CENSUS, &Class::Exchange.panels()[0], &Class::Analyst.panels()[4]] {
            let query = Query::new(panel, Vec::new(), Interval::new(0, 11 * DAY));
            let rows = evaluate(&ledger, &query, &read);
            assert_eq!(difference(&ledger, &query, &read, &rows), None);
            assert!(difference(&ledger, &query, &claimed, &rows).is_some());
            assert!(difference(&ledger, &query, &read, &rows[1..]).is_some());
        }
    }

    #[test]
    fn an_estimate_is_wrong_if_it_is_far_outside_its_bounds_or_has_a_group_that_does_not_exist() {
        let (ledger, state) = (ledger(), State::default());
        let query = Query::new(&Class::Analyst.panels()[4], Vec::new(), Interval::new(0, 11 * DAY));
        let right = evaluate(&ledger, &query, &state).swap_remove(0);
        let count = right[1].as_f64().unwrap();
        let judge = |column: usize, value: Value, bounds: Option<Bounds>| {
            let (mut row, mut all_bounds) = (right.clone(), vec![None; right.len()]);
            (row[column], all_bounds[column]) = (value, bounds);
            misestimate(&ledger, &query, &state, &[row], &[all_bounds], &mut Coverage::default())
        };
        let off_by = |error: f64| judge(1, (count + error).into(), Some([-5.0, 5.0].map(|it| count + error + it)));
        assert_eq!(off_by(7.0), None);
        assert!(off_by(30.0).is_some() && off_by(-30.0).is_some());
        assert!(judge(0, "no such system".into(), None).is_some());
        assert!(judge(3, 1.into(), None).is_some(), "a cell without bounds must be exact");
    }
}
