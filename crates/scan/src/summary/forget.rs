//! Reads a summary or a sample without the values that a deletion has forgotten: see [`HiddenRows::blank`].

use crate::{
    ScanError,
    codec::{Reader, Writer},
    error::Result,
    select::{Columns, batch::Batch, predicate::Predicate},
    sketch::{Distinct, Sketch, hash_text, hash_word, sparse_entry},
    vector::{Vector, to_word},
};
use baton_segment::{BLOCK, Mask, Section};
use baton_types::{
    HiddenRows, Interval, Level, Summary, Value,
    datasketch::{Item, Removal},
    scan::{Expr, Filter, Function, Output, Scan},
};
use std::ops::Bound;

/// Rewrites a scan so that it reads forgotten values as null. The scan must already name the section's own columns.
/// Returns `None` if nothing is forgotten.
///
/// In a `summary` of groups only keys and sketches of distinct values can be blanked. In a section of rows, any column can.
pub(super) fn blank_columns(scan: &Scan, summary: Option<&Summary>, hidden: &[HiddenRows]) -> Option<Scan> {
    if hidden.iter().all(|it| it.blank.is_empty()) {
        return None;
    }
    let blanker = Blanker { summary, hidden };
    let mut scan = scan.map_children(&mut |it| blanker.expr(it), &mut |it| blanker.filter(it))?;
    if let Output::Groups { aggregates, .. } = &mut scan.output {
        aggregates.iter_mut().for_each(|aggregate| blanker.sketch(&mut aggregate.function));
    }
    Some(scan)
}

/// Wraps each blanked column in a `CASE`. `filter` and `expr` never return `None`, and have that type only because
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

    /// A column that is still bare is no key. A sketch of it can lose the values that a deletion has listed: see [`Forgotten`].
    fn sketch(self, function: &mut Function) {
        let (true, [value @ Expr::Column(_)]) = (function.sketched_values().is_some(), function.arguments_mut()) else {
            return;
        };
        let column = value.as_column().expect("it was matched");
        let arm = |hidden: &HiddenRows| {
            let listed = hidden.filter.values_of(&column.name).filter(|_| hidden.blank.contains(&column.name))?;
            let cells = Filter::All(vec![cells_within(hidden.interval), Filter::In(value.clone(), listed.to_vec())]);
            Some((cells, Expr::Literal(Value::Null, column.kind.stored())))
        };
        let arms: Vec<_> = self.hidden.iter().filter_map(arm).collect();
        if !arms.is_empty() {
            *value = Expr::Case(arms, value.clone().into());
        }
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
fn matching_cells(HiddenRows { interval, filter, .. }: &HiddenRows) -> Filter {
    Filter::All(vec![cells_within(*interval), Filter::clone(filter)])
}

fn cells_within(Interval { from, to }: Interval) -> Filter {
    // The interval covers whole cells, so the minute in which a cell starts tells whether it is inside.
    let time = Expr::TimeFloor(Level::Minute.grain());
    Filter::Range(time, Bound::Included(Value::Long(from)), Bound::Excluded(Value::Long(to)))
}

/// Takes forgotten values out of a column's stored sketches as they are read. A small sketch keeps enough of each value's hash to
/// recognise it. A large one has only registers, which hold no value, and stays as it is.
#[derive(Default)]
pub(crate) struct Forgotten<'a>(Vec<(Predicate<'a>, Removed)>);

/// The values to take out, as the sketch knows them.
enum Removed {
    /// In order.
    Entries(Vec<u32>),
    Apache(Removal),
}

impl Removed {
    fn of(function: &Function, values: &[Value]) -> Self {
        if let Function::Sketch(_, how) = function {
            return Self::Apache(Removal::of(how.kind, &Vec::from_iter(values.iter().filter_map(item))));
        }
        let mut entries: Vec<_> = values.iter().filter_map(hash).map(sparse_entry).collect();
        entries.sort_unstable();
        Self::Entries(entries)
    }

    /// Writes a stored sketch without the values. `None` if it is to stay as it is. The merge reports one that is malformed.
    fn write_without(&self, sketch: &[u8], to: &mut Writer) -> Option<()> {
        match self {
            Self::Apache(removal) => to.bytes(&removal.apply(Reader(sketch).bytes().ok()?).ok()?),
            Self::Entries(removed) => {
                let Distinct::Sparse(mut entries) = Distinct::read(&mut Reader(sketch)).ok()? else { return None };
                entries.retain(|entry| removed.binary_search(entry).is_err());
                Distinct::Sparse(entries).write(to);
            }
        }
        Some(())
    }
}

impl<'a> Forgotten<'a> {
    /// If `function` is a sketch that [`blank_columns`] has wrapped, the function that is stored, and what it is to lose.
    pub fn unwrap(
        function: &'a Function,
        section: &'a Section,
        columns: Columns<'a>,
    ) -> Result<Option<(Function, Self)>> {
        let Some(Expr::Case(arms, column)) = function.sketched_values() else { return Ok(None) };
        let mut plain = function.clone();
        plain.arguments_mut()[0] = Expr::clone(column);
        // Of a key, the `CASE` is computed like any other.
        let is_key = section.definition().is_some_and(|summary| summary.keys().contains(column));
        if is_key || super::stored_in(section, &plain)?.is_none() {
            return Ok(None);
        }
        let bind = |(arm, _): &'a (Filter, Expr)| {
            let parts = if let Filter::All(parts) = arm { &parts[..] } else { &[] };
            let [within, Filter::In(_, values)] = parts else {
                return Err(ScanError::Internal(
                    "a summary was asked for a CASE of a column that it only sketches".into(),
                ));
            };
            Ok((Predicate::bind(within, columns)?, Removed::of(function, values)))
        };
        Ok(Some((plain, Self(arms.iter().map(bind).collect::<Result<_>>()?))))
    }

    /// `sketches` has one for each of the batch's `present` cells.
    pub fn remove_from(&mut self, sketches: &mut Vector, batch: &Batch, present: Mask) -> Result<()> {
        for (within, removed) in &mut self.0 {
            let (affected, mut kept, mut ends) = (within.passing(batch, present)?, Writer::default(), Vec::new());
            for (row, cell) in present.list(&mut [0; BLOCK]).iter().enumerate() {
                if !affected.contains(*cell as usize) || removed.write_without(sketches.text(row), &mut kept).is_none()
                {
                    kept.0.extend(sketches.text(row));
                }
                ends.push(kept.0.len() as i64);
            }
            (sketches.bytes, sketches.words) = (kept.0, ends);
        }
        Ok(())
    }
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

fn item(value: &Value) -> Option<Item<'_>> {
    Some(match value {
        Value::Null => return None,
        Value::Boolean(value) => Item::Long((*value).into()),
        Value::Long(value) => Item::Long(*value),
        Value::Double(value) => Item::Double(*value),
        Value::String(text) => Item::Text(text.as_bytes()),
    })
}
