//! Which scans a summary answers, how it is built, and how its columns are named.
//!
//! A summary's section has its keys, `__time`, `COUNT(*)`, and for each column `x` that it aggregates `NULLS(x)`
//! and whichever of `SUM(x)`, `MIN(x)`, `MAX(x)`, `DISTINCT(x)`, `THETA(x)`, `HLL(x)`, `QUANTILES(x)` and `MOMENTS(x)` it keeps. No table's column
//! has a bracket in its name. Counting nulls rather than values makes that column a constant, and free, when there are none.
//!
//! A sum of doubles may have [`remainders`] beside it, with which it is exact.
//!
//! A computed key is the column `KEY(n)`. An aggregate of an expression, or one with a filter, is stored as if it were
//! of a column `VALUE(n)` that is null where the filter does not hold. So is a function of two arguments. A scan is
//! rewritten to name those columns.

mod forget;
pub(crate) mod remainders;
mod rewrite;

pub(crate) use forget::Forgotten;
pub use remainders::can_be_exact;

use crate::{
    Input, Partial, ScanError,
    error::Result,
    partial::{Body, state::operand},
    vector::Vector,
};
use arrow_array::{ArrayRef, BinaryArray, Int64Array, RecordBatch};
use baton_segment::{Field, Kind, MAX_SECTION_ROWS, Rows, Section, SummaryWriter};
use baton_types::{
    Column, ColumnType, DRAW, Level, QueryError, Summary, SummaryId, SummaryShape, TIME,
    datasketch::SketchKind,
    json::path_column,
    scan::{Aggregate, Expr, Function, Output, Scan},
};
use std::sync::Arc;

/// The column with the number of raw rows that each row of a summary stands for.
pub(crate) const ROWS: &str = "COUNT(*)";

/// How the name of a [`value_column`] begins that is not a column of the table.
const VALUE: &str = "VALUE(";

fn named(what: &str, column: &str) -> String {
    [what, "(", column, ")"].concat()
}

/// The inverse of [`named`]: the column whose count of nulls, or whose state of some function, has this name.
pub(crate) fn state_of(name: &str) -> Option<&str> {
    name.split_once('(')?.1.strip_suffix(')')
}

/// The column in which a summary keeps the state of a function of `column`, if the function needs more than the count
/// of nulls.
fn state_field(function: &Function, column: &Column) -> Option<Field> {
    let (state, kind) = match function {
        Function::Rows | Function::Count(_) | Function::CountDistinct(..) => return None,
        Function::Funnel(..) | Function::FirstRow(..) => return None,
        Function::Sum(_) | Function::Avg(_) => ("SUM", column.kind.into()),
        Function::Min(_) => ("MIN", column.kind.into()),
        Function::Max(_) => ("MAX", column.kind.into()),
        Function::ApproxDistinct(_) => ("DISTINCT", Kind::Binary),
        Function::Sketch(_, how) => match (how.kind, how.of_sketches) {
            (SketchKind::Theta, false) => ("THETA", Kind::Binary),
            (SketchKind::Theta, true) => ("THETA_UNION", Kind::Binary),
            (SketchKind::Hll, false) => ("HLL", Kind::Binary),
            (SketchKind::Hll, true) => ("HLL_UNION", Kind::Binary),
        },
        Function::ApproxQuantile(..) => ("QUANTILES", Kind::Binary),
        Function::Moments(..) | Function::Comoments(..) => ("MOMENTS", Kind::Binary),
        Function::Earliest(_) => ("EARLIEST", Kind::Binary),
        Function::Latest(_) => ("LATEST", Kind::Binary),
    };
    Some(Field { name: named(state, &column.name), kind })
}

/// Finds the columns of a summary that serve a function: its count of nulls, and its state. Returns `None` for a
/// section of raw rows, and for a function of one of the summary's keys.
pub(crate) fn stored_in(section: &Section, function: &Function) -> Result<Option<(String, Option<Field>)>> {
    let can_be_stored = section.summary().is_some() && !matches!(function, Function::CountDistinct(..));
    let column = match function.arguments() {
        [Expr::Column(first), _] => Some(first).filter(|it| it.name.starts_with(VALUE)),
        _ => operand(function).and_then(Expr::as_column),
    };
    let Some(column) = column.filter(|_| can_be_stored) else { return Ok(None) };
    let nulls = named("NULLS", &column.name);
    // Segments leave out columns that are all null. So a key may be absent too, but then it needs no state.
    let is_key = column.name != TIME && section.column(&column.name)?.is_some();
    Ok((!is_key && section.column(&nulls)?.is_some()).then(|| (nulls, state_field(function, column))))
}

/// The column under whose name a summary stores an aggregate: the aggregate's own column, or else `VALUE(n)`.
fn value_column(position: usize, aggregate: &Aggregate) -> Column {
    match aggregate.function.arguments() {
        [Expr::Column(column)] if aggregate.filter.is_true() => column.clone(),
        values => {
            Column { name: format!("{VALUE}{position})"), kind: values.first().map_or(ColumnType::Long, Expr::kind) }
        }
    }
}

/// Whether the summary's columns have the names that a scan of raw rows uses, so that scans need no rewriting.
fn is_plain(summary: &Summary) -> bool {
    let is_of_column = |it: &Aggregate| it.filter.is_true() && matches!(it.function.arguments(), [Expr::Column(_)]);
    summary.filter.is_true()
        && summary.keys().iter().all(|key| key.as_column().is_some())
        && summary.aggregates().iter().all(is_of_column)
}

/// Whether the summary's rows give the scan's exact result, provided that its level's buckets make up both the scan's
/// intervals and the buckets of every [`Expr::TimeFloor`].
pub fn answers(summary: &Summary, scan: &Scan) -> bool {
    let mut has_columns = true;
    match &summary.shape {
        // Which rows share a block follows from the values of all rows, so pruning could tell of the hidden ones.
        SummaryShape::Clustered { .. } if scan.filter.as_restricted().is_some() => false,
        SummaryShape::Copy { columns, .. } | SummaryShape::Clustered { columns, .. } => {
            let is_kept = |column: &Column| match column.name.as_str() {
                TIME => !summary.has_rounded_times(),
                name => name == DRAW || columns.contains(column),
            };
            scan.for_each_input(&mut |input| has_columns &= input.as_column().is_none_or(is_kept));
            has_columns && scan.filter.implies(&summary.filter)
        }
        SummaryShape::Sample { .. } => scan.filter.implies(&summary.filter),
        SummaryShape::Groups { keys, .. } => {
            // Every query is compared with every summary. Most lack a column of its filter, which is cheap to see.
            scan.filter.for_each_input(&mut |input| {
                let mut is_read = !has_columns || input.as_column().is_none();
                keys.iter().for_each(|key| key.for_each_input(&mut |it| is_read = is_read || it == input));
                summary.filter.for_each_input(&mut |it| is_read = is_read || it == input);
                has_columns &= is_read;
            });
            has_columns && rewrite::rewrite(summary, scan).is_some()
        }
    }
}

/// Sets [`Input::rewritten`] for `scan`. Inputs of the same summary share one rewritten scan.
pub(crate) fn prepare(scan: &Scan, inputs: &mut [Input]) {
    rewrite_for_summaries(scan, inputs);
    if !path_column::may_serve(scan) {
        return;
    }
    // Path columns are substituted second, since a path column still has the values that a forgotten column had.
    let mut scans = SharedScans::default();
    for input in inputs {
        let (Ok(section), Ok(scan)) = (input.section(), input.scan(scan)) else { continue };
        input.rewritten = Some(scans.share(path_column::rewrite(scan, &|name| section.has_column(name))));
    }
}

/// The scans that the latest inputs were given. A scan can list many values, so inputs share those that are equal.
#[derive(Default)]
struct SharedScans(Vec<Arc<Scan>>);

impl SharedScans {
    /// Only so many are compared, lest the time grow with the square of the inputs.
    const COMPARED: usize = 16;

    fn share(&mut self, scan: Scan) -> Arc<Scan> {
        let known = self.0.iter().rev().take(Self::COMPARED).find(|known| ***known == scan).cloned();
        known.unwrap_or_else(|| {
            let scan = Arc::new(scan);
            self.0.push(scan.clone());
            scan
        })
    }
}

fn rewrite_for_summaries(scan: &Scan, inputs: &mut [Input]) {
    let mut scans = SharedScans::default();
    // Even in a plain summary, these may read a column of another name. See `Rewriter::pick_among_cells`.
    let picks = matches!(&scan.output, Output::Groups { aggregates, .. } if aggregates.iter().any(|it| it.function.picking_extreme().is_some()));
    let mut known = Vec::<((SummaryId, bool), Option<Arc<Scan>>)>::new();
    for input in inputs {
        let Ok(section) = input.section() else { continue };
        let (Some((id, _)), Some(summary)) = (section.summary(), section.definition()) else {
            input.rewritten = forget::blank_columns(scan, None, &input.hidden).map(|it| scans.share(it));
            continue;
        };
        let position = known.iter().position(|(other, _)| *other == (id, input.at_grain)).unwrap_or_else(|| {
            let rewritten = match input.at_grain {
                true => summary.with_time_as_key().and_then(|it| rewrite::rewrite(&it, scan)),
                false if is_plain(summary) && !picks => None,
                false => rewrite::rewrite(summary, scan),
            };
            known.push(((id, input.at_grain), rewritten.map(Arc::new)));
            known.len() - 1
        });
        let rewritten = known[position].1.clone();
        // If the summary does not answer the scan, `rewritten` stays `None`, and `Input::scan` then returns an error.
        let answered = rewritten.as_deref().or(is_plain(summary).then_some(scan));
        input.rewritten = answered
            .and_then(|it| forget::blank_columns(it, Some(summary), &input.hidden))
            .map(|it| scans.share(it))
            .or(rewritten);
    }
}

impl Input {
    /// The scan to bind to this input's section in place of `scan`. The input must have been through [`prepare`].
    pub(crate) fn scan<'a>(&'a self, scan: &'a Scan) -> Result<&'a Scan> {
        match &self.rewritten {
            Some(rewritten) => Ok(rewritten),
            // Columns that a section lacks read as null, so going on would give a wrong answer.
            None if self.section()?.definition().is_some_and(|summary| !is_plain(summary)) => {
                Err(ScanError::Internal("a summary was asked for a scan that it does not answer".into()))
            }
            None => Ok(scan),
        }
    }
}

/// The scan that builds one level of a summary of groups. It may run over raw rows, or over summaries that answer it.
pub fn scan(summary: &Summary, level: Level) -> Scan {
    let keys = summary.keys().iter().cloned().chain([Expr::TimeFloor(level.grain())]).collect();
    let output = Output::Groups { keys, aggregates: summary.aggregates().to_vec() };
    Scan::new(summary.filter.clone(), output)
}

/// Writes a partial of [`scan`] to `file` as one section, sorted by the first key, then time, then the other keys.
///
/// Returns false, and adds no section, if the partial has no rows or too many, or if a sum does not fit 64 bits.
pub fn section(file: &mut SummaryWriter, summary: &Summary, level: Level, partial: Partial) -> Result<bool> {
    section_with_parts(file, summary, level, partial, &[])
}

/// As [`section`], for cells that have nowhere else to go. A sum that does not fit 64 bits is continued in further rows
/// of its cell, which count no raw rows.
pub fn section_of_any_sums(
    file: &mut SummaryWriter,
    summary: &Summary,
    level: Level,
    mut partial: Partial,
) -> Result<bool> {
    let cells = partial.len();
    let Body::Groups(groups) = &mut partial.0 else { panic!("not the partial of a summary's scan") };
    let parts: Vec<_> = groups.states.iter_mut().map(|state| state.take_excess(cells)).collect();
    section_with_parts(file, summary, level, partial, &parts)
}

/// `parts` has, for each aggregate, the amounts that are to be added to the sums of some groups.
fn section_with_parts(
    file: &mut SummaryWriter,
    summary: &Summary,
    level: Level,
    partial: Partial,
    parts: &[Vec<(u32, i64)>],
) -> Result<bool> {
    if partial.is_empty() || partial.len() > MAX_SECTION_ROWS {
        return Ok(false);
    }
    let names: Vec<_> = summary.keys().iter().enumerate().map(|(i, key)| Summary::key_name(i, key)).collect();
    // The only errors are sums that overflow, and columns of more than 2 GiB.
    let Ok(columns) = columns(&names, &scan(summary, level), &partial) else { return Ok(false) };
    // Each form of the groups is freed once the next exists, so that at most two take memory at a time.
    drop(partial);
    let unfit = |error: &dyn std::fmt::Display| ScanError::Internal(format!("cannot write a summary: {error}"));
    let batch = RecordBatch::try_from_iter(columns).map_err(|error| unfit(&error))?;
    let mut order: Vec<&str> = names.iter().map(String::as_str).collect();
    order.insert(order.len().min(1), TIME);
    let mut rows = Rows::with_schema(&batch.schema()).map_err(|error| unfit(&error))?;
    rows.push_batch(&batch).map_err(|error| unfit(&error))?;
    for (position, parts) in parts.iter().enumerate().filter(|(_, parts)| !parts.is_empty()) {
        let aggregate = &summary.aggregates()[position];
        let sum = state_field(&aggregate.function, &value_column(position, aggregate)).expect("a sum is stored").name;
        for &(group, part) in parts {
            let cell = batch.slice(group as usize, 1);
            let long = |value| Arc::new(Int64Array::from(vec![value])) as ArrayRef;
            let columns = cell.schema_ref().fields().iter().zip(cell.columns()).filter_map(|(field, column)| {
                let value = match field.name().as_str() {
                    name if order.contains(&name) => column.clone(),
                    name if name == sum => long(part),
                    name if name == ROWS || name.starts_with("NULLS(") => long(0),
                    _ => return None,
                };
                Some((field.name(), value))
            });
            let further = RecordBatch::try_from_iter(columns).map_err(|error| unfit(&error))?;
            rows.push_batch(&further).map_err(|error| unfit(&error))?;
        }
    }
    drop(batch);
    file.push(summary, level, &rows, &order).map_err(|error| unfit(&error))?;
    Ok(true)
}

fn columns(key_names: &[String], scan: &Scan, partial: &Partial) -> Result<Vec<(String, ArrayRef)>, QueryError> {
    let (Body::Groups(groups), Output::Groups { keys, aggregates }) = (&partial.0, &scan.output) else {
        panic!("not the partial of a summary's scan");
    };
    let all: Vec<u32> = (0..partial.len() as u32).collect();
    let longs = |value: &dyn Fn(u32) -> i64| {
        Vector { words: all.iter().map(|&group| value(group)).collect(), ..Vector::default() }
            .into_arrow(ColumnType::Long)
    };
    // Only `__time` may be a timestamp in a file.
    let stored_kind = |kind| if kind == ColumnType::Timestamp { ColumnType::Long } else { kind };
    let mut columns = vec![(ROWS.to_owned(), longs(&|group| groups.rows.get(group))?)];
    for (i, (name, key)) in key_names.iter().map(String::as_str).chain([TIME]).zip(keys).enumerate() {
        let kind = if name == TIME { key.kind() } else { stored_kind(key.kind()) };
        columns.push((name.to_owned(), groups.column(aggregates, i, all.iter().copied())?.into_arrow(kind)?));
    }
    columns.extend(remainders::columns(aggregates, groups, &all).unwrap_or_default());
    for (position, aggregate) in aggregates.iter().enumerate() {
        let state = groups.state(position);
        let column = value_column(position, aggregate);
        let nulls = named("NULLS", &column.name);
        if columns.iter().all(|(name, _)| *name != nulls) {
            // See `AggregateState::counted`.
            let uncounted = |group| if aggregate.filter.is_true() { 0 } else { groups.rows.get(group) };
            columns.push((nulls, longs(&|group| uncounted(group) - state.counted.get(group))?));
        }
        let Some(Field { name, kind }) = state_field(&aggregate.function, &column) else { continue };
        let stored = state.stored(aggregate, &groups.rows, &all)?;
        columns.push((
            name,
            match kind {
                Kind::Binary => {
                    Arc::new(BinaryArray::try_new(stored.offsets()?, stored.bytes.into(), None).expect("in order"))
                }
                _ => stored.into_arrow(stored_kind(column.kind.stored()))?,
            },
        ));
    }
    Ok(columns)
}
