//! Turns a load's files into segments.
//!
//! ```text
//! survey ─► slices ─► plan ─► read ─► gather ─► segments
//! ```

mod columnar;
pub mod gather;
pub mod part;
pub mod plan;

use crate::input::{Binding, Format, Input, Layout, NullMarkers, time_field};
use anyhow::ensure;
use baton_types::TableSpec;
use gather::Gatherer;
use plan::Slice;
use std::ops::ControlFlow;

/// A guess at how many times larger a compressed text becomes.
const EXPANSION: u64 = 6;

/// What the records of a load's files are.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Holds {
    /// Records as the table's source has them, which the table file shapes
    Events,
    /// Rows with the table's own columns, such as an export's, which are stored as they are
    Rows,
}

/// Returns the slices of the load's input number `position`, and notes on how its fields differ from the table's
/// columns.
pub fn survey(
    input: &Input,
    position: usize,
    spec: &TableSpec,
    holds: Option<Holds>,
) -> anyhow::Result<(Vec<Slice>, Vec<String>)> {
    let fields = Binding::new(spec, input.fields()?);
    if let Some(doubt) = fields.doubt().filter(|_| holds.is_none()) {
        anyhow::bail!(
            "{doubt}; add --holds rows to store its columns as they are, or --holds events to shape it by the table file"
        );
    }
    fields.refuse_former_names()?;
    input.refuse_values_in_metadata(|name| fields.would_read(name))?;
    let notes = fields.notes();
    if let Layout::Csv(csv) = &input.layout {
        // A job writes such a part for a task that had no rows. Uncompressed, a folder would not even list it.
        if csv.names.iter().all(|it| it.trim().is_empty()) && input.is_compressed() && input.is_blank()? {
            return Ok(Default::default());
        }
        csv.refuse_names_with_quotes(spec)?;
        if holds.is_none() {
            csv.refuse_unclear_nan(input, spec)?;
        }
    }
    let time = time_field(spec);
    let time_in_file = time.as_ref().and_then(|time| fields.in_file(time));
    let missing = time.filter(|_| time_in_file.is_none());
    if let Layout::Csv(csv) = &input.layout
        && missing.is_none()
    {
        ensure!(
            csv.has_sure_header || fields.is_surely_header(&csv.names),
            "line 1 must name the columns, and may be a record, since its cells differ from the table's fields; add a header, or \
             --header if it is one"
        );
    }
    match (input.format(), missing) {
        (Format::Ndjson, _) => Ok((text_slices(input, position, spec), Vec::new())),
        (Format::Csv, Some(field)) => anyhow::bail!("line 1 must name the columns, {field} among them"),
        (Format::Csv, None) => Ok((text_slices(input, position, spec), notes)),
        (Format::Parquet, Some(time)) => anyhow::bail!("it has no column {time}; give the event time that name"),
        (Format::Parquet, None) => Ok((columnar::survey(input, position, time_in_file.unwrap_or_default())?, notes)),
    }
}

fn text_slices(input: &Input, position: usize, spec: &TableSpec) -> Vec<Slice> {
    let row_bytes: u64 = match input.format() {
        Format::Csv => spec.columns.len() as u64 * 8,
        _ => spec.columns.iter().map(|column| column.name.len() as u64 + 12).sum(),
    };
    let expansion = if input.is_compressed() { EXPANSION } else { 1 };
    let slice = |range: std::ops::Range<u64>| {
        let bytes = range.end.min(input.source.bytes()) - range.start;
        Slice { input: position, range, rows: bytes * expansion / row_bytes, bytes, month: None }
    };
    input.ranges().into_iter().map(slice).collect()
}

pub fn read(input: &Input, slice: &Slice, nulls: &NullMarkers, into: &mut Gatherer) -> anyhow::Result<()> {
    if input.format() == Format::Parquet {
        return columnar::read(input, slice, into);
    }
    let spec = into.spec().clone();
    input.read_events(slice.range.clone(), &spec, nulls, &mut |event| {
        into.push_json(event)?;
        into.write_if_full().map(ControlFlow::Continue)
    })
}
