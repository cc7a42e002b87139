//! A scan without what differs from one viewer of its panel to the next, so that all of them can share its partials.

use super::{Body, Partial, cells::has_cells};
use crate::vector::Cell;
use baton_types::{
    ColumnType, Millis, TIME, Value,
    scan::{Expr, Filter, Output, Scan},
};
use std::{borrow::Cow, ops::Bound};

/// A scan, as some of the groups of a `wide` one.
pub struct SharedScan {
    pub wide: Scan,
    /// The wide scan stands for it only in rows from this time on.
    pub since: Millis,
    /// The column that it filters by a list, which is one of the wide scan's keys, and that list.
    list: Option<(Expr, Vec<Value>)>,
    /// The value of its first key, if the wide scan lacks that.
    first_key: Option<Millis>,
}

/// Takes the first list of several values out of a filter. A row filter stays whole.
fn take_list(filter: &mut Filter) -> Option<(Expr, Vec<Value>)> {
    match filter {
        Filter::Restricted { conditions, .. } => take_list(conditions),
        Filter::All(parts) => parts.iter_mut().find_map(take_list),
        Filter::In(column @ Expr::Column(_), values)
            if values.len() > 1 && matches!(column.kind(), ColumnType::String | ColumnType::Long) =>
        {
            let list = (column.clone(), std::mem::take(values));
            *filter = Filter::TRUE;
            Some(list)
        }
        _ => None,
    }
}

impl SharedScan {
    pub fn of(scan: &Scan) -> Self {
        Self { wide: Scan { top: None, ..scan.clone() }, since: Millis::MIN, list: None, first_key: None }
    }

    /// Groups by a column that the filter lists values of, in place of that condition.
    pub fn without_list(mut self) -> Self {
        if has_cells(&self.wide)
            && let Output::Groups { keys, .. } = &mut self.wide.output
            && let Some((column, values)) = take_list(&mut self.wide.filter)
        {
            keys.extend((!keys.contains(&column)).then(|| column.clone()));
            self.list = Some((column, values));
        }
        self
    }

    /// Leaves out a first key that is constant from some time on, as is the one that tells the parts of a window apart.
    pub fn without_parts(mut self) -> Self {
        if has_cells(&self.wide)
            && let Output::Groups { keys, .. } = &mut self.wide.output
            && let Some(Expr::Case(branches, _)) = keys.first()
            && let Some((when, Expr::Literal(Value::Long(key), ColumnType::Timestamp))) = branches.first()
            && let Filter::Range(Expr::Column(column), Bound::Included(Value::Long(since)), Bound::Unbounded) = when
            && column.name == TIME
        {
            (self.since, self.first_key) = (*since, Some(*key));
            keys.remove(0);
        }
        self
    }

    /// Turns partials of the wide scan into those of `scan`, which this was made of.
    pub fn narrowing<'a>(&'a self, scan: &'a Scan) -> impl for<'p> Fn(&'p Partial) -> Cow<'p, Partial> + 'a {
        let Output::Groups { keys, .. } = &self.wide.output else { panic!("only groups are shared") };
        let list = self.list.as_ref().map(|(column, values)| {
            let mut listed: Vec<Cell> = values.iter().map(Cell::from).filter(|it| *it != Cell::Null).collect();
            listed.sort_unstable();
            (keys.iter().position(|key| key == column).expect("it has been made a key"), listed)
        });
        move |wide| {
            let Body::Groups(groups) = &wide.0 else { panic!("the wide scan has groups") };
            // A partial without keys has a group even if it has no rows.
            let all = 0..if wide.is_empty() { 0 } else { wide.len() as u32 };
            let selected: Vec<_> = match &list {
                None if self.first_key.is_none() => return Cow::Borrowed(wide),
                None => all.collect(),
                Some((key, listed)) => {
                    let values = groups.keys.columns[*key].values();
                    let is_listed =
                        Vec::from_iter((0..values.len()).map(|id| listed.binary_search(&values.get(id)).is_ok()));
                    all.filter(|group| is_listed[groups.keys.id(*key, *group) as usize]).collect()
                }
            };
            Cow::Owned(Partial::of_groups(scan, (wide, &self.wide), &selected, self.first_key))
        }
    }
}
