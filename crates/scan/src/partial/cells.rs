//! A scan's groups with the time as a further key. Those *cells* give the scan's own groups for any part of their time.

use super::{Body, Partial};
use crate::vector::Cell;
use baton_types::{
    Interval, Millis,
    scan::{Aggregate, Expr, Function, Output, Scan},
};

/// Whether the aggregate's state can be taken group by group. Those listed here are kept for all groups together.
fn can_divide(aggregate: &Aggregate) -> bool {
    !matches!(aggregate.function, Function::CountDistinct(..) | Function::Funnel(..) | Function::FirstRow(..))
}

/// Whether there is a [`scan_of_cells`] for it.
pub fn has_cells(scan: &Scan) -> bool {
    matches!(&scan.output, Output::Groups { aggregates, .. } if aggregates.iter().all(can_divide))
}

/// The scan that makes all of `scan`'s groups, with `time` as a first key. That must give a timestamp for every row.
pub fn scan_of_cells(scan: &Scan, time: Expr) -> Option<Scan> {
    let Output::Groups { keys, aggregates } = &scan.output else { return None };
    let others = keys.iter().filter(|key| **key != time).cloned();
    let output =
        Output::Groups { keys: [time.clone()].into_iter().chain(others).collect(), aggregates: aggregates.clone() };
    has_cells(scan).then(|| Scan { is_exact: scan.is_exact, ..Scan::new(scan.filter.clone(), output) })
}

impl Partial {
    /// Of a partial of cells, those whose time is in `time`.
    pub fn cells_in(&self, time: Interval) -> Vec<u32> {
        let Body::Groups(groups) = &self.0 else { panic!("cells are groups") };
        let times = &groups.keys.columns[0].values().words;
        (0..groups.keys.len() as u32).filter(|cell| time.contains(times[groups.keys.id(0, *cell) as usize])).collect()
    }

    /// The partial of `scan` for the rows of some cells, which `of` has made. A key that `of` lacks takes the cells' time.
    pub fn of_cells(scan: &Scan, cells: (&Self, &Scan), selected: &[u32]) -> Self {
        Self::of_groups(scan, cells, selected, None)
    }

    /// As [`Self::of_cells`], but if there is a `first_key`, all groups have that and `of` lacks it.
    pub(super) fn of_groups(
        scan: &Scan,
        (cells, of): (&Self, &Scan),
        selected: &[u32],
        first_key: Option<Millis>,
    ) -> Self {
        let mut partial = Self::empty(scan);
        let (
            Body::Groups(groups),
            Body::Groups(cells),
            Output::Groups { keys, .. },
            Output::Groups { keys: theirs, .. },
        ) = (&mut partial.0, &cells.0, &scan.output, &of.output)
        else {
            panic!("cells are groups")
        };
        assert!(cells.ceilings.is_none(), "a sieve leaves cells out");
        let (mut targets, mut ids) = (vec![0; selected.len()], Vec::new());
        for (column, key) in keys.iter().enumerate() {
            if let (0, Some(time)) = (column, first_key) {
                groups.keys.columns[0].intern_cells(selected.len(), |_| Cell::Word(time), &mut targets);
                continue;
            }
            let source = theirs.iter().position(|it| it == key).unwrap_or(0);
            let values = cells.keys.columns[source].values();
            let value = |nth: usize| values.get(cells.keys.id(source, selected[nth]) as usize);
            let into = if column == 0 { &mut targets } else { &mut ids };
            groups.keys.columns[column].intern_cells(selected.len(), value, into);
            if column > 0 {
                groups.keys.combine(column, &mut targets, &ids);
            }
        }
        groups.grow();
        let moves = || selected.iter().copied().zip(targets.iter().copied());
        moves().for_each(|(cell, group)| groups.rows.add(group, cells.rows.get(cell)));
        for (position, state) in groups.states.iter_mut().enumerate().filter(|(_, state)| state.owner().is_none()) {
            state.merge_groups(cells.state(position), moves());
        }
        partial
    }
}
