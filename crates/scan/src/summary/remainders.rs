//! Keeps what a summary's sums of doubles have lost in rounding, so that an [exact](baton_types::scan::Scan::is_exact) scan gets the
//! same digits from the summary as from the rows. See journal/tools-cliffs.md.
//!
//! `SUM(x)` is the nearest double, which is all that other scans read. `REST1(x)` is the double nearest to what is left, and
//! so on. The first of those is always there, and a later one only if some cell needs it. A section has them for all its sums or none.

use super::{named, state_field, state_of, value_column};
use crate::{Input, error::Result, partial::Groups, select::find_column};
use arrow_array::{ArrayRef, Float64Array};
use baton_segment::{Column, Kind, Section};
use baton_types::{
    Summary,
    scan::{Aggregate, Function},
};
use std::sync::Arc;

/// With the sum itself, these are enough for a cell's values to span 60 orders of magnitude.
const MOST: usize = 4;

fn name(place: usize, sum: &str) -> String {
    named(&format!("REST{}", place + 1), state_of(sum).unwrap_or(sum))
}

/// Whether an exact scan of these inputs would give the summary exact sums. Moments have no exact form that can be stored.
pub fn can_be_exact(summary: &Summary, inputs: &[Input]) -> bool {
    let rounding = || summary.aggregates().iter().filter(|it| it.rounds());
    let has_lost_nothing = |section: &Section| {
        section.has_exact_sums() || section.definition().is_none_or(|it| !it.aggregates().iter().any(Aggregate::rounds))
    };
    rounding().next().is_some()
        && rounding().all(|it| matches!(it.function, Function::Sum(_)))
        && inputs.iter().all(|input| input.section().is_ok_and(has_lost_nothing))
}

/// The columns of remainders for these `cells`. `None` unless all sums of doubles are exact, and fit.
pub(super) fn columns(aggregates: &[Aggregate], groups: &Groups, cells: &[u32]) -> Option<Vec<(String, ArrayRef)>> {
    let mut columns = Vec::new();
    for (position, aggregate) in aggregates.iter().enumerate().filter(|(_, it)| it.rounds()) {
        let sum = state_field(&aggregate.function, &value_column(position, aggregate))?.name;
        let remainders = groups.state(position).remainders::<MOST>(cells)?;
        for place in (0..MOST).take_while(|&place| place == 0 || remainders.iter().any(|it| it[place] != 0.0)) {
            let values = Float64Array::from_iter_values(remainders.iter().map(|it| it[place]));
            columns.push((name(place, &sum), Arc::new(values) as ArrayRef));
        }
    }
    Some(columns)
}

/// The remainders that a section has of the column `sum`.
pub(crate) fn of<'a>(section: &'a Section, sum: &str) -> Result<Vec<&'a Column>> {
    (0..MOST).map_while(|place| find_column(section, &name(place, sum), Kind::Double).transpose()).collect()
}
