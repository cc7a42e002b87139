//! Opens a load's files, cuts them into slices, and reads those.

use super::{columnar, gather::Gatherer, plan::Slice};
use crate::machine;
use anyhow::Context;
use baton_import::{
    doubts,
    input::{self, Format, Input, NullMarkers, Quoting, field_of, time_field},
};
use baton_types::TableSpec;
use futures::{StreamExt, TryStreamExt, stream};
use std::{ops::ControlFlow, path::PathBuf};

/// A guess at how many times larger a compressed text becomes.
const EXPANSION: u64 = 6;

/// How files are read.
#[derive(Default, clap::Args)]
pub struct Reading {
    /// For files whose names and contents do not tell
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// A cell of CSV that means null, beside the empty one; may be repeated [default: NA, NULL, \N and the like]
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Vec<String>,
    /// Whether cells of CSV may be quoted [default: on, but a quoted cell whose lines look like records is refused]
    #[arg(long, value_enum)]
    pub quoting: Option<Quoting>,
}

/// What the records of a load's files are.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Holds {
    /// Records as the table's source has them, which the table file shapes
    Events,
    /// Rows with the table's own columns, such as an export's, which are stored as they are
    Rows,
}

impl Reading {
    pub fn null_markers(&self) -> NullMarkers {
        NullMarkers::new(&self.null)
    }
}

/// Runs work that reads files. Their readers may panic on damage.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await.context("a file could not be read; it may be damaged")?
}

pub async fn open_all(places: &[PathBuf], &Reading { format, quoting, .. }: &Reading) -> anyhow::Result<Vec<Input>> {
    let mut found = Vec::new();
    for place in places {
        found.extend(input::find(place).await?);
    }
    let open = |(name, source): (String, _)| {
        blocking(move || Ok(Input::open(name.clone(), source, format).context(name)?.with_quoting(quoting)))
    };
    stream::iter(found).map(open).buffered(machine::cores()).try_collect().await
}

/// Returns the slices of the load's input number `position`, and notes on how its fields differ from the table's
/// columns.
pub fn survey(
    input: &Input,
    position: usize,
    spec: &TableSpec,
    holds: Option<Holds>,
    nulls: &NullMarkers,
) -> anyhow::Result<(Vec<Slice>, Vec<String>)> {
    let slices = match input.format() {
        Format::Parquet => columnar::survey(input, position, spec)?,
        _ => text_slices(input, position, spec),
    };
    let fields = input.fields()?;
    if let Some(doubt) = holds.is_none().then(|| doubts::of_rows(input, &fields, spec, nulls)).flatten() {
        anyhow::bail!(
            "{doubt}; add --holds rows to store its columns as they are, or --holds events to shape it by the table file"
        );
    }
    // A table's own rows are read without its formats, so no format could settle that.
    if let Some((column, format)) =
        (holds != Some(Holds::Rows)).then(|| doubts::of_first_numbers(input, spec, nulls)).flatten()
    {
        anyhow::bail!(
            "its times for {column:?} look like {format}, but would be taken for milliseconds since 1970; give that \
             column the format {format} or epoch_ms in the table file"
        );
    }
    if input.format() == Format::Ndjson {
        return Ok((slices, Vec::new()));
    }
    let fields = fields.names;
    if let Some(time) = time_field(spec).filter(|time| !fields.contains(time)) {
        anyhow::ensure!(input.format() == Format::Parquet, "line 1 must name the columns, {time} among them");
        anyhow::bail!("it has no column {time}; give the event time that name");
    }
    let ignored = fields.iter().filter(|field| !spec.reads_field(field));
    let ignored = ignored.map(|field| format!("the table has no column {field:?}, so it is left out"));
    let absent = spec.columns.queryable().filter_map(|column| field_of(spec, column)).filter(|it| !fields.contains(it));
    let absent = absent.map(|field| format!("a file has no column {field:?}, so it is null there"));
    Ok((slices, ignored.chain(absent).collect()))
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
    input.read_events(slice.range.clone(), &into.spec().clone(), nulls, &mut |event| {
        into.push_json(event)?;
        into.write_if_full()?;
        Ok(ControlFlow::Continue(()))
    })
}
