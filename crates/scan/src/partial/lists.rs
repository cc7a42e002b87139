//! A scan whose filter lists values of a column, answered from the scan that groups by that column instead. Viewers who have
//! each their own list can then share one partial.

use super::{Body, Partial, cells::has_cells};
use crate::vector::Cell;
use baton_types::{
    ColumnType, Value,
    scan::{Expr, Filter, Output, Scan},
};
use std::sync::Arc;

/// A scan, as the groups of a `wide` one that have some values.
pub struct ListedScan {
    pub wide: Arc<Scan>,
    /// The position of the listed column among the wide scan's keys.
    key: usize,
    values: Vec<Value>,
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

impl ListedScan {
    /// `None` if the scan has no list, or if its groups cannot be divided.
    pub fn of(scan: &Scan) -> Option<Self> {
        let mut wide = has_cells(scan).then(|| Scan { top: None, ..scan.clone() })?;
        let ((column, values), Output::Groups { keys, .. }) = (take_list(&mut wide.filter)?, &mut wide.output) else {
            return None;
        };
        let key = keys.iter().position(|it| *it == column).unwrap_or(keys.len());
        keys.extend((key == keys.len()).then_some(column));
        Some(Self { wide: wide.into(), key, values })
    }

    /// Turns partials of the wide scan into those of `scan`, which this was made of.
    pub fn narrowing<'a>(&'a self, scan: &'a Scan) -> impl Fn(&Partial) -> Partial + 'a {
        let mut listed: Vec<Cell> = self.values.iter().map(Cell::from).filter(|it| *it != Cell::Null).collect();
        listed.sort_unstable();
        move |wide| {
            let Body::Groups(groups) = &wide.0 else { panic!("the wide scan has groups") };
            let values = groups.keys.columns[self.key].values();
            let is_listed: Vec<_> = (0..values.len()).map(|id| listed.binary_search(&values.get(id)).is_ok()).collect();
            let selected: Vec<_> =
                (0..wide.len() as u32).filter(|group| is_listed[groups.keys.id(self.key, *group) as usize]).collect();
            Partial::of_cells(scan, (wide, &self.wide), &selected)
        }
    }
}
