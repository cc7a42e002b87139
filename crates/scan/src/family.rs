//! Lets scans that differ only in their constants share one pass over new rows.
//!
//! Such scans are the *panels* of one *family*. The family's scan groups by the columns that the panels compare with their
//! constants, by the second, and by the panels' keys. Its groups are [`crate::Cells`], of which each panel adds up its own.
//!
//! The family's scan meets every row, so it must not be able to fail. Under a row filter it also holds nothing that the
//! user wrote but the names of columns and aggregates. The user's constants meet only the cells of the user's own rows.

use crate::{
    partial::cells::can_hold,
    vector::{Cell, to_double, to_word},
};
use baton_types::{
    ColumnType, Grain, Millis, Value,
    scan::{Expr, Filter, Output, Scan},
    time::{Period, SECOND},
};
use std::{
    ops::{Bound, RangeBounds},
    sync::Arc,
};

/// A longer list of values selects no cells, since each value is looked up in each commit's cells.
const MAX_SELECTED_VALUES: usize = 1_024;

/// What all the panels of a family have in common.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FamilyScan {
    /// Its keys are the selectors, the second, and then all others.
    pub scan: Arc<Scan>,
    /// The number of *selectors*: columns for which every panel lists the values that it wants.
    pub(crate) selectors: usize,
}

impl FamilyScan {
    pub fn has_selectors(&self) -> bool {
        self.selectors > 0
    }

    /// The scan for only the rows that have one of the values that are given for each selector. They must be sorted.
    pub fn limited_to(&self, values: impl IntoIterator<Item = (usize, Vec<Value>)>) -> Scan {
        let Output::Groups { keys, .. } = &self.scan.output else { unreachable!("a family has groups") };
        let lists = values.into_iter().map(|(selector, values)| Filter::In(keys[selector].clone(), values));
        let filter = Filter::All(lists.chain(self.scan.filter.conjuncts().into_iter().cloned()).collect());
        Scan { filter, ..Scan::clone(&self.scan) }
    }
}

/// How one scan's groups are made from the cells of its family.
#[derive(Debug)]
pub struct Panel {
    /// For each selector, the values that are wanted. They are sorted and distinct.
    pub(crate) selected: Vec<Vec<Value>>,
    /// What else a cell must pass, a row filter's conditions first.
    pub(crate) conditions: Vec<Condition>,
    pub(crate) keys: Vec<PanelKey>,
    pub(crate) aggregates: Vec<PanelAggregate>,
}

#[derive(Debug)]
pub(crate) enum PanelKey {
    /// The family's key at this position.
    Shared(usize),
    /// The bucket that holds the cell's second.
    Bucket(Grain),
    Constant(Value),
}

#[derive(Debug)]
pub(crate) struct PanelAggregate {
    /// The position of the family's aggregate.
    pub source: usize,
    /// The aggregate's filter, if the family's aggregate lacks it.
    pub condition: Option<Condition>,
}

/// A [`Filter`] on the family's keys, which it names by their positions.
#[derive(Debug)]
pub(crate) enum Condition {
    All(Vec<Self>),
    Any(Vec<Self>),
    Not(Box<Self>),
    IsNull(usize),
    In(usize, Vec<Value>),
    Range(usize, Bound<Value>, Bound<Value>),
}

/// Whether `cell` is among sorted values.
pub(crate) fn is_listed(values: &[Value], cell: Cell) -> bool {
    values.binary_search_by(|value| Cell::from(value).cmp(&cell)).is_ok()
}

impl Condition {
    pub fn holds<'a>(&self, key: &impl Fn(usize) -> Cell<'a>) -> bool {
        match self {
            Self::All(parts) => parts.iter().all(|part| part.holds(key)),
            Self::Any(parts) => parts.iter().any(|part| part.holds(key)),
            Self::Not(inner) => !inner.holds(key),
            Self::IsNull(position) => key(*position) == Cell::Null,
            Self::In(position, values) => is_listed(values, key(*position)),
            Self::Range(position, from, to) => {
                let (cell, bounds) = (key(*position), (from.as_ref().map(Cell::from), to.as_ref().map(Cell::from)));
                cell != Cell::Null && bounds.contains(&cell)
            }
        }
    }

    /// Adds the columns that `filter` reads to `keys`. `None` if it does more than compare them with constants.
    fn of(filter: &Filter, keys: &mut Vec<Expr>) -> Option<Self> {
        let mut each = |parts: &[Filter]| parts.iter().map(|part| Self::of(part, keys)).collect::<Option<_>>();
        Some(match filter {
            Filter::All(parts) => Self::All(each(parts)?),
            Filter::Any(parts) => Self::Any(each(parts)?),
            Filter::Not(inner) => Self::Not(Box::new(Self::of(inner, keys)?)),
            Filter::IsNull(column @ Expr::Column(_)) => Self::IsNull(position_in(keys, column)),
            Filter::In(column, values) if is_comparable(column, values) => {
                Self::In(position_in(keys, column), sorted(values))
            }
            Filter::Range(column, from, to)
                if is_comparable(column, [from, to].into_iter().filter_map(bound_value)) =>
            {
                Self::Range(position_in(keys, column), from.clone(), to.clone())
            }
            _ => return None,
        })
    }
}

fn bound_value(bound: &Bound<Value>) -> Option<&Value> {
    match bound {
        Bound::Included(value) | Bound::Excluded(value) => Some(value),
        Bound::Unbounded => None,
    }
}

/// Whether it is a column, and all the values are such as it can hold.
fn is_comparable<'a>(column: &Expr, values: impl IntoIterator<Item = &'a Value>) -> bool {
    use ColumnType::*;
    let fits = |value: &Value| match (value, column.kind()) {
        (Value::Long(_), Long | Timestamp) | (Value::Boolean(_), Boolean) | (Value::String(_), String) => true,
        // A cell makes 0.0 of -0.0, and one NaN of all, while a scan's filter tells them apart.
        (Value::Double(double), Double) => to_double(to_word(*double)).to_bits() == double.to_bits(),
        _ => false,
    };
    column.as_column().is_some() && values.into_iter().all(fits)
}

fn sorted(values: &[Value]) -> Vec<Value> {
    let mut values = values.to_vec();
    values.sort_by(|a, b| Cell::from(a).cmp(&Cell::from(b)));
    values.dedup_by(|a, b| Cell::from(&*a) == Cell::from(&*b));
    values
}

/// The position of `item`, which is added if it is new.
fn position_in<T: PartialEq + Clone>(list: &mut Vec<T>, item: &T) -> usize {
    list.iter().position(|it| it == item).unwrap_or_else(|| {
        list.push(item.clone());
        list.len() - 1
    })
}

/// Every zone's offsets are whole seconds.
fn is_made_of_seconds(grain: &Grain) -> bool {
    match grain.period {
        Period::Fixed { length, origin } => length % SECOND == 0 && origin % SECOND == 0,
        Period::Months(_) => true,
    }
}

impl Panel {
    /// Each value that it wants of a selector, with that selector's position.
    pub fn selected_values(&self) -> impl Iterator<Item = (usize, &Value)> {
        self.selected.iter().enumerate().flat_map(|(selector, values)| values.iter().map(move |it| (selector, it)))
    }

    /// A family of this scan alone, whose cells have the time in buckets of `step` in the place of the second.
    pub fn in_steps(scan: &Scan, step: Millis) -> Option<(FamilyScan, Self)> {
        let Output::Groups { keys: own_keys, aggregates } = &scan.output else { return None };
        let mut keys = vec![Expr::TimeFloor(Grain::every(step))];
        let panel = Self {
            selected: Vec::new(),
            conditions: Vec::new(),
            keys: own_keys.iter().map(|key| PanelKey::Shared(position_in(&mut keys, key))).collect(),
            aggregates: (0..aggregates.len()).map(|source| PanelAggregate { source, condition: None }).collect(),
        };
        let output = Output::Groups { keys, aggregates: aggregates.clone() };
        let scan = Arc::new(Scan { filter: scan.filter.clone(), output, top: None, sieve: None });
        aggregates.iter().all(can_hold).then_some((FamilyScan { scan, selectors: 0 }, panel))
    }

    /// Divides a scan into what its family shares and what is its own. `None` if it can be in no family.
    pub fn of(scan: &Scan) -> Option<(FamilyScan, Self)> {
        let Output::Groups { keys: own_keys, aggregates: own_aggregates } = &scan.output else { return None };
        let user_conditions = scan.filter.as_restricted().map(|(_, conditions)| conditions);
        let is_restricted = user_conditions.is_some();

        let (mut keys, mut selected, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for conjunct in scan.filter.as_restricted().map_or(&scan.filter, |(row_filter, _)| row_filter).conjuncts() {
            match conjunct {
                Filter::In(column, values)
                    if values.len() <= MAX_SELECTED_VALUES
                        && is_comparable(column, values)
                        && !keys.contains(column) =>
                {
                    keys.push(column.clone());
                    selected.push(sorted(values));
                }
                other => others.push(other),
            }
        }
        if is_restricted && selected.is_empty() {
            return None;
        }
        keys.push(Expr::TimeFloor(Grain::every(SECOND)));

        let (filter, conditions) = match user_conditions {
            None => (Filter::All(others.into_iter().cloned().collect()), Vec::new()),
            Some(own) => {
                let all = others.into_iter().chain(own.conjuncts());
                (Filter::TRUE, all.map(|it| Condition::of(it, &mut keys)).collect::<Option<_>>()?)
            }
        };
        let mut panel = Self { selected, conditions, keys: Vec::new(), aggregates: Vec::new() };
        for key in own_keys {
            panel.keys.push(match key {
                Expr::TimeFloor(grain) if is_made_of_seconds(grain) => PanelKey::Bucket(grain.clone()),
                Expr::Literal(value, _) => PanelKey::Constant(value.clone()),
                other => PanelKey::Shared(position_in(&mut keys, other)),
            });
        }
        let mut aggregates = Vec::new();
        for own in own_aggregates {
            let (mut shared, mut condition) = (own.clone(), None);
            if is_restricted && !own.filter.is_true() {
                condition = Some(Condition::of(&own.filter, &mut keys)?);
                shared.filter = Filter::TRUE;
            }
            panel.aggregates.push(PanelAggregate { source: position_in(&mut aggregates, &shared), condition });
        }
        if !aggregates.iter().all(can_hold) {
            return None;
        }

        let shared = Scan { filter, output: Output::Groups { keys, aggregates }, top: None, sieve: None };
        let mut may_meet_all_rows = true;
        shared.walk(&mut |expr| {
            may_meet_all_rows &= match expr {
                Expr::Column(_) | Expr::ToDouble(_) => true,
                Expr::TimeFloor(grain) if *grain == Grain::every(SECOND) => true,
                other => !is_restricted && !other.can_fail(),
            }
        });
        may_meet_all_rows.then(|| (FamilyScan { scan: Arc::new(shared), selectors: panel.selected.len() }, panel))
    }
}
