//! Which scans a summary answers, how it is built, and how its columns are named.
//!
//! A summary's section has its `by` columns, `__time`, `COUNT(*)`, and for each column `x` that it aggregates `NULLS(x)`
//! and whichever of `SUM(x)`, `MIN(x)`, `MAX(x)`, `DISTINCT(x)` and `QUANTILES(x)` it keeps. No table's column has a
//! bracket in its name. Counting nulls rather than values makes that column a constant, and free, when there are none.

use crate::{
    Partial, ScanError,
    error::Result,
    partial::{Body, state::operand},
    vector::Vector,
};
use arrow_array::{ArrayRef, BinaryArray, RecordBatch};
use baton_segment::{Field, Kind, MAX_SECTION_ROWS, Rows, Section, SummaryWriter};
use baton_types::{
    ColumnType, Level, Measure, QueryError, Summary, TIME, TableSpec,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};
use std::sync::Arc;

pub(crate) const ROWS: &str = "COUNT(*)";

/// The column that a function reads, if that is all it reads, and what a summary must keep for it beside the nulls.
fn needs(function: &Function) -> Option<(&baton_types::Column, Option<&'static str>)> {
    let Expr::Column(column) = operand(function)? else { return None };
    let state = match function {
        Function::Rows | Function::CountDistinct(_) => return None,
        Function::Count(_) => None,
        Function::Sum(_) | Function::Avg(_) => Some("SUM"),
        Function::Min(_) => Some("MIN"),
        Function::Max(_) => Some("MAX"),
        Function::ApproxDistinct(_) => Some("DISTINCT"),
        Function::ApproxQuantile(..) => Some("QUANTILES"),
    };
    Some((column, state))
}

fn named(what: &str, column: &str) -> String {
    [what, "(", column, ")"].concat()
}

fn state_field(function: &Function) -> Option<Field> {
    let (column, state) = needs(function)?;
    let is_sketch = matches!(function, Function::ApproxDistinct(_) | Function::ApproxQuantile(..));
    Some(Field { name: named(state?, &column.name), kind: if is_sketch { Kind::Binary } else { column.kind.into() } })
}

/// The columns of nulls and of states that serve a function. `None` in raw rows, and for functions of `by` columns.
pub(crate) fn stored_in(section: &Section, function: &Function) -> Result<Option<(String, Option<Field>)>> {
    let Some((column, _)) = section.summary().and(needs(function)) else { return Ok(None) };
    let nulls = named("NULLS", &column.name);
    // Files leave out columns that are all null. So a `by` column may be absent too, but then it needs no state.
    let is_by = column.name != TIME && section.column(&column.name)?.is_some();
    Ok((!is_by && section.column(&nulls)?.is_some()).then(|| (nulls, state_field(function))))
}

/// The function whose state a measure keeps.
fn function_of(measure: &Measure, value: Expr) -> Function {
    match measure {
        Measure::Rows => Function::Rows,
        Measure::Count(_) => Function::Count(value),
        Measure::Sum(_) | Measure::Avg(_) => Function::Sum(value),
        Measure::Min(_) => Function::Min(value),
        Measure::Max(_) => Function::Max(value),
        Measure::ApproxDistinct(_) => Function::ApproxDistinct(value),
        Measure::ApproxQuantile(_) => Function::ApproxQuantile(value, 500_000),
    }
}

/// Whether a filter can be applied to the summary's rows, as that of a [`baton_types::Hidden`] must.
pub fn can_filter(summary: &Summary, filter: &Filter) -> bool {
    let mut known = true;
    filter.for_each_input(&mut |input| known &= is_kept(summary, input));
    known
}

fn is_kept(summary: &Summary, input: &Expr) -> bool {
    !matches!(input, Expr::Column(column) if !summary.by.contains(&column.name))
}

/// Whether the summary's rows give the scan's exact result, provided that its level's buckets make up both the scan's
/// intervals and the buckets of every [`Expr::TimeFloor`].
pub fn answers(summary: &Summary, scan: &Scan) -> bool {
    let Output::Groups { keys, aggregates } = &scan.output else { return false };
    let known = |value: &Expr| {
        let mut known = true;
        value.for_each_input(&mut |input| known &= is_kept(summary, input));
        known
    };
    let stored = |function: &Function| {
        let Some((column, state)) = needs(function) else { return false };
        let mut measures = summary.aggregates.iter().filter(|measure| measure.column() == Some(&column.name));
        let keeps = |measure| needs(&function_of(measure, Expr::Column(column.clone()))).and_then(|it| it.1);
        measures.any(|measure| state.is_none() || keeps(measure) == state)
    };
    let served = |Aggregate { function, filter }: &Aggregate| {
        can_filter(summary, filter) && (function.argument().is_none_or(known) || stored(function))
    };
    can_filter(summary, &scan.filter) && keys.iter().all(known) && aggregates.iter().all(served)
}

/// What to run to build a summary's section, over raw rows or over its own finer sections. The table must be valid.
pub fn scan(spec: &TableSpec, summary: &Summary, level: Level) -> Scan {
    let column = |name: &str| Expr::Column(spec.column(name).expect("a valid table's summary").clone());
    let keys = summary.by.iter().map(|name| column(name)).chain([Expr::TimeFloor(level.grain())]).collect();
    let mut functions = Vec::new();
    for measure in &summary.aggregates {
        let function = measure.column().map(|name| function_of(measure, column(name)));
        functions.extend(function.filter(|function| !functions.contains(function)));
    }
    let aggregates = functions.into_iter().map(|function| Aggregate { function, filter: Filter::TRUE }).collect();
    Scan { filter: Filter::TRUE, output: Output::Groups { keys, aggregates }, top: None, sieve: None }
}

/// Adds to `file` the section that holds a partial of [`scan`], sorted by `by[0]`, time, and the rest of `by`.
/// Returns false, and adds none, if it has no rows or too many, or if a sum does not fit 64 bits.
pub fn section(
    file: &mut SummaryWriter,
    spec: &TableSpec,
    summary: &Summary,
    level: Level,
    partial: &Partial,
) -> Result<bool> {
    if partial.is_empty() || partial.len() > MAX_SECTION_ROWS {
        return Ok(false);
    }
    // The only errors are sums that overflow, and columns of more than 2 GiB.
    let Ok(columns) = columns(summary, &scan(spec, summary, level), partial) else { return Ok(false) };
    let unfit = |error: &dyn std::fmt::Display| ScanError::Internal(format!("cannot write a summary: {error}"));
    let batch = RecordBatch::try_from_iter(columns).map_err(|error| unfit(&error))?;
    let mut order: Vec<&str> = summary.by.iter().map(String::as_str).collect();
    order.insert(order.len().min(1), TIME);
    let mut rows = Rows::with_schema(&batch.schema()).map_err(|error| unfit(&error))?;
    rows.push_batch(&batch).and_then(|()| file.push(summary.id(), level, &rows, &order)).map_err(|it| unfit(&it))?;
    Ok(true)
}

fn columns(summary: &Summary, scan: &Scan, partial: &Partial) -> Result<Vec<(String, ArrayRef)>, QueryError> {
    let (Body::Groups(groups), Output::Groups { keys, aggregates }) = (&partial.0, &scan.output) else {
        panic!("not the partial of a summary's scan");
    };
    let all: Vec<u32> = (0..partial.len() as u32).collect();
    let longs = |value: &dyn Fn(u32) -> i64| {
        Vector { words: all.iter().map(|&group| value(group)).collect(), ..Vector::default() }
            .into_arrow(ColumnType::Long)
    };
    let mut columns = vec![(ROWS.to_owned(), longs(&|group| groups.rows.get(group))?)];
    for (i, (name, key)) in summary.by.iter().map(String::as_str).chain([TIME]).zip(keys).enumerate() {
        columns.push((name.to_owned(), groups.column(aggregates, i, all.iter().copied())?.into_arrow(key.kind())?));
    }
    for (aggregate, state) in aggregates.iter().zip(&groups.states) {
        let (column, _) = needs(&aggregate.function).expect("a measure reads one column");
        let nulls = named("NULLS", &column.name);
        if columns.iter().all(|(name, _)| *name != nulls) {
            columns.push((nulls, longs(&|group| -state.counted.get(group))?));
        }
        let Some(Field { name, kind }) = state_field(&aggregate.function) else { continue };
        let stored = state.stored(aggregate, &groups.rows, &all)?;
        columns.push((
            name,
            match kind {
                Kind::Binary => {
                    Arc::new(BinaryArray::try_new(stored.offsets()?, stored.bytes.into(), None).expect("in order"))
                }
                _ => stored.into_arrow(if column.name == TIME { ColumnType::Long } else { column.kind })?,
            },
        ));
    }
    Ok(columns)
}
