//! Reads a summary or a sample without the values that a deletion has forgotten: see [`HiddenRows::blank`].

use crate::{
    Partial,
    partial::Body,
    sketch::{hash_text, hash_word, sparse_entry},
    vector::to_word,
};
use baton_types::{
    HiddenRows, Interval, Level, QueryError, Summary, Value,
    scan::{Expr, Filter, Function, Scan},
};
use std::ops::Bound;

/// Rewrites a scan so that it reads forgotten values as null. The scan must already name the section's own columns.
/// Returns `None` if nothing is forgotten.
///
/// In a `summary` of groups only keys can be blanked. In a section of rows, any column can.
pub(super) fn blank_columns(scan: &Scan, summary: Option<&Summary>, hidden: &[HiddenRows]) -> Option<Scan> {
    if hidden.iter().all(|it| it.blank.is_empty()) {
        return None;
    }
    let blanker = Blanker { summary, hidden };
    scan.map_children(&mut |it| blanker.expr(it), &mut |it| blanker.filter(it))
}

/// Wraps each blanked column in a `CASE`. Its methods never return `None`, and have that type only because
/// `map_children` asks for it.
#[derive(Clone, Copy)]
struct Blanker<'a> {
    summary: Option<&'a Summary>,
    hidden: &'a [HiddenRows],
}

impl Blanker<'_> {
    fn filter(self, filter: &Filter) -> Option<Filter> {
        filter.map_children(&mut |it| self.expr(it), &mut |it| self.filter(it))
    }

    fn expr(self, value: &Expr) -> Option<Expr> {
        let Some(key) = value.as_column().filter(|_| self.summary.is_none_or(|it| it.keys().contains(value))) else {
            return value.map_children(&mut |it| self.expr(it), &mut |it| self.filter(it));
        };
        let cells: Vec<_> = self.hidden.iter().filter(|it| it.blank.contains(&key.name)).map(matching_cells).collect();
        if cells.is_empty() {
            return Some(value.clone());
        }
        Some(Expr::Case(
            vec![(Filter::Any(cells), Expr::Literal(Value::Null, key.kind.stored()))],
            Box::new(value.clone()),
        ))
    }
}

/// The filter for the cells whose values a deletion has forgotten.
fn matching_cells(HiddenRows { interval: Interval { from, to }, filter, .. }: &HiddenRows) -> Filter {
    // The interval covers whole cells, so the minute in which a cell starts tells whether it is inside.
    let time = Expr::TimeFloor(Level::Minute.grain());
    let within = Filter::Range(time, Bound::Included(Value::Long(*from)), Bound::Excluded(Value::Long(*to)));
    Filter::All(vec![within, Filter::clone(filter)])
}

/// Takes forgotten values out of the sketches of distinct values in a partial of [`super::scan`]. A small sketch keeps
/// enough of each value's hash to recognise it. A large one has only registers, which hold no value, and stays as it
/// is.
pub fn forget_distinct_values<'a>(
    partial: &mut Partial,
    summary: &Summary,
    hidden: impl IntoIterator<Item = &'a HiddenRows>,
) -> Result<(), QueryError> {
    let Body::Groups(groups) = &mut partial.0 else { panic!("not the partial of a summary's scan") };
    for HiddenRows { interval, filter, blank, .. } in hidden {
        for (position, aggregate) in summary.aggregates().iter().enumerate() {
            let Function::ApproxDistinct(Expr::Column(column)) = &aggregate.function else { continue };
            let Some(values) = filter.values_of(&column.name).filter(|_| blank.contains(&column.name)) else {
                continue;
            };
            let mut entries: Vec<_> = values.iter().filter_map(hash).map(sparse_entry).collect();
            entries.sort_unstable();
            // The scan's last key is the time bucket.
            let times = groups.column(summary.aggregates(), summary.keys().len(), 0..groups.keys.len() as u32)?.words;
            let within = (0..).zip(times).filter(|(_, time)| interval.contains(*time)).map(|(group, _)| group);
            groups.states[position].remove_sparse_entries(within, &entries);
        }
    }
    Ok(())
}

/// Hashes a value in the same way as a sketch of distinct values does.
fn hash(value: &Value) -> Option<u64> {
    Some(match value {
        Value::Null => return None,
        Value::Boolean(value) => hash_word((*value).into()),
        Value::Long(value) => hash_word(*value),
        Value::Double(value) => hash_word(to_word(*value)),
        Value::String(text) => hash_text(text.as_bytes()),
    })
}
