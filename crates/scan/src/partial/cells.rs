//! The groups of a [family's scan](FamilyScan), arranged so that a panel finds its own without looking at the others.

use super::{Body, Groups, Partial, dictionary::Dictionary, state::AggregateState, totals::Counts};
use crate::{
    family::{FamilyScan, Panel, PanelKey, is_listed},
    vector::Cell,
};
use baton_types::{
    Interval, Millis,
    scan::{Aggregate, Function, Output},
};
use std::ops::Range;

/// Whether the aggregate's state can be taken group by group. Those listed here are kept for all groups together.
pub(crate) fn can_hold(aggregate: &Aggregate) -> bool {
    !matches!(aggregate.function, Function::CountDistinct(..) | Function::Funnel(..) | Function::FirstRow(..))
}

/// What a family's scan has made of some rows.
#[derive(Debug)]
pub struct Cells {
    /// For each of the family's keys: its values, and the id that each cell has among them.
    keys: Vec<(Dictionary, Vec<u32>)>,
    /// The position of the key that is the second.
    second: usize,
    /// The selector with the most values. The cells are in the order of its ids.
    lead: Option<usize>,
    /// Where the cells of each of those ids start, and then where the last ones end.
    starts: Vec<u32>,
    rows: Counts,
    states: Vec<AggregateState>,
}

impl Cells {
    /// `partial` must be of the family's scan, and have all its groups.
    pub fn new(family: &FamilyScan, partial: &Partial) -> Self {
        let (Body::Groups(groups @ Groups { ceilings: None, .. }), Output::Groups { aggregates, .. }) =
            (&partial.0, &family.scan.output)
        else {
            panic!("cells are made of all the groups of a family's scan")
        };
        let (columns, ids, count) = (&groups.keys.columns, groups.keys.ids(), groups.keys.len());
        let lead = (0..family.selectors).max_by_key(|&selector| columns[selector].len());
        let (order, starts) = match lead {
            Some(lead) => sort_by_id(&ids[lead], columns[lead].len()),
            None => ((0..count as u32).collect(), vec![0, count as u32]),
        };
        let in_order = |ids: &Vec<u32>| order.iter().map(|&group| ids[group as usize]).collect();
        let values = columns.iter().map(|column| Dictionary::of(column.values().clone()));
        let mut keys: Vec<_> = values.zip(ids.iter().map(in_order)).collect();
        if let Some(lead) = lead {
            keys[lead].0.index_all();
        }
        // The last cell comes first, so that each array is allocated once, at its full size.
        let moves = || order.iter().copied().zip(0..count as u32).rev();
        let (mut rows, mut states) = (Counts::default(), AggregateState::for_all(aggregates));
        moves().for_each(|(group, cell)| rows.add(cell, groups.rows.get(group)));
        for (state, theirs) in states.iter_mut().zip(&groups.states) {
            state.grow(count);
            state.merge_groups(theirs, moves());
        }
        Self { keys, second: family.selectors, lead, starts, rows, states }
    }

    pub fn heap_bytes(&self) -> usize {
        let keys = self.keys.iter().map(|(values, ids)| values.heap_bytes() + size_of_val(&ids[..]));
        let states = self.states.iter().map(AggregateState::heap_bytes);
        keys.chain(states).sum::<usize>() + size_of_val(&self.starts[..]) + self.rows.heap_bytes()
    }

    #[inline]
    fn key(&self, position: usize, cell: u32) -> Cell<'_> {
        let (values, ids) = &self.keys[position];
        values.values().get(ids[cell as usize] as usize)
    }

    #[inline]
    fn second(&self, cell: u32) -> Millis {
        let (values, ids) = &self.keys[self.second];
        values.values().words[ids[cell as usize] as usize]
    }

    fn of_id(&self, id: u32) -> Range<u32> {
        self.starts[id as usize]..self.starts[id as usize + 1]
    }

    /// The cells that a panel of this family counts, among those whose second starts within `seconds`.
    pub fn select(&self, panel: &Panel, seconds: Interval) -> Vec<u32> {
        let is_wanted = |&cell: &u32| {
            let key = |position| self.key(position, cell);
            let mut others = panel.selected.iter().enumerate().filter(|(position, _)| Some(*position) != self.lead);
            seconds.contains(self.second(cell)) && others.all(|(position, values)| is_listed(values, key(position)))
        };
        let Some(lead) = self.lead else { return self.of_id(0).filter(is_wanted).collect() };
        let mut selected = Vec::new();
        for id in panel.selected[lead].iter().filter_map(|value| self.keys[lead].0.find(value.into())) {
            selected.reserve(self.of_id(id).len());
            selected.extend(self.of_id(id).filter(is_wanted));
        }
        selected
    }

    /// Adds the rows of cells that [`Self::select`] gave to a partial of the panel's scan, which must not have a sieve.
    pub fn add_to(&self, partial: &mut Partial, panel: &Panel, selected: &[u32]) {
        let Body::Groups(groups) = &mut partial.0 else { panic!("a panel has groups") };
        assert!(!panel.only_watches, "its cells are not of its scan");
        let (mut targets, mut ids) = (vec![0; selected.len()], Vec::new());
        for (column, key) in panel.keys.iter().enumerate() {
            let value = |nth: usize| match key {
                PanelKey::Shared(position) => self.key(*position, selected[nth]),
                PanelKey::Constant(value) => value.into(),
                PanelKey::Bucket(grain) => Cell::Word(grain.floor(self.second(selected[nth]))),
            };
            let into = if column == 0 { &mut targets } else { &mut ids };
            groups.keys.columns[column].intern_cells(selected.len(), value, into);
            if column > 0 {
                groups.keys.combine(column, &mut targets, &ids);
            }
        }
        groups.grow();
        let moves = || selected.iter().copied().zip(targets.iter().copied());
        moves().for_each(|(cell, group)| groups.rows.add(group, self.rows.get(cell)));
        for (state, source) in groups.states.iter_mut().zip(&panel.aggregates) {
            let source = &self.states[self.states[*source].owner().unwrap_or(*source)];
            if state.owner().is_none() {
                state.merge_groups(source, moves());
            }
        }
    }
}

/// Orders the positions of `ids`, which are below `count`, by their ids. Also returns where each id starts.
fn sort_by_id(ids: &[u32], count: usize) -> (Vec<u32>, Vec<u32>) {
    let mut starts = vec![0; count + 1];
    ids.iter().for_each(|&id| starts[id as usize + 1] += 1);
    (0..count).for_each(|id| starts[id + 1] += starts[id]);
    let (mut order, mut next) = (vec![0; ids.len()], starts.clone());
    for (position, &id) in (0..).zip(ids) {
        order[next[id as usize] as usize] = position;
        next[id as usize] += 1;
    }
    (order, starts)
}
