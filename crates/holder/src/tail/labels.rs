//! Selects some of a bundle's batches by their labels.

use super::Bundle;
use baton_segment::LABEL;
use baton_types::{
    Column, ColumnType, HiddenRows, Interval, Value,
    scan::{Expr, Filter},
};
use std::ops::Bound::Included;

/// Labels that fall into more runs than this are named by a list, and not by a range for each run.
const MAX_RANGES: usize = 4;

impl Bundle {
    /// What hides the rows of all batches but these. `None` if there are no others.
    pub(crate) fn all_but(&self, labels: Vec<usize>) -> Option<HiddenRows> {
        let mut is_chosen = vec![false; self.batches];
        labels.into_iter().for_each(|label| is_chosen[label] = true);
        if !is_chosen.contains(&false) {
            return None;
        }
        let (chosen, others): (Vec<_>, Vec<_>) = (0..self.batches).partition(|label| is_chosen[*label]);
        let filter =
            if others.len() <= chosen.len() { one_of(&others) } else { Filter::Not(Box::new(one_of(&chosen))) };
        Some(HiddenRows { blank: Vec::new(), interval: Interval::ALL, below: None, filter: filter.into() })
    }
}

/// Holds for the rows that have one of these labels, which must be in order.
fn one_of(labels: &[usize]) -> Filter {
    let column = || Expr::Column(Column { name: LABEL.into(), kind: ColumnType::Long });
    let value = |label: &usize| Value::Long(*label as i64);
    let within =
        |run: &[usize]| Filter::Range(column(), Included(value(&run[0])), Included(value(&run[run.len() - 1])));
    let runs = || labels.chunk_by(|one, next| one + 1 == *next);
    match runs().nth(MAX_RANGES) {
        None => Filter::Any(runs().map(within).collect()),
        Some(_) => Filter::In(column(), labels.iter().map(value).collect()),
    }
}
