//! Opens a load's files, cuts them into slices, and reads those.

use super::{columnar, gather::Gatherer, plan::Slice};
use crate::machine;
use anyhow::Context;
use baton_import::input::{self, Format, Input, NullMarkers};
use baton_types::{
    TIME, TableSpec,
    shaping::{Origin, PathStep},
};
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

pub async fn open_all(places: &[PathBuf], &Reading { format, .. }: &Reading) -> anyhow::Result<Vec<Input>> {
    let mut found = Vec::new();
    for place in places {
        found.extend(input::find(place).await?);
    }
    let open = |(name, source): (String, _)| blocking(move || Input::open(name.clone(), source, format).context(name));
    stream::iter(found).map(open).buffered(machine::cores()).try_collect().await
}

/// The top-level field of a file that a column is read from. `None` if it is computed, or takes the whole record.
pub fn field_of(spec: &TableSpec, column: &str) -> Option<String> {
    let column = spec.columns.declared().iter().find(|it| it.name == column && it.sql.is_none())?;
    match spec.origin_of(column).ok()? {
        Origin::Envelope(_) => Some(column.name.clone()),
        Origin::Value(path) => match path.into_iter().next()? {
            PathStep::Member(field) => Some(field),
            PathStep::Element(_) => None,
        },
    }
}

/// Returns the slices of the load's input number `position`, and notes on how its fields differ from the table's
/// columns.
pub fn survey(input: &Input, position: usize, spec: &TableSpec) -> anyhow::Result<(Vec<Slice>, Vec<String>)> {
    let (slices, fields) = match input.format() {
        Format::Parquet => columnar::survey(input, position, spec)?,
        _ => (text_slices(input, position, spec), input.csv_header().unwrap_or_default().to_vec()),
    };
    if input.format() == Format::Ndjson {
        return Ok((slices, Vec::new()));
    }
    if let Some(time) = field_of(spec, TIME).filter(|time| !fields.contains(time)) {
        anyhow::ensure!(input.format() == Format::Parquet, "line 1 must name the columns, {time} among them");
        anyhow::bail!("it has no column {time}; give the event time that name");
    }
    let ignored = fields.iter().filter(|field| !spec.reads_field(field));
    let ignored = ignored.map(|field| format!("the table has no column {field:?}, so it is left out"));
    let absent =
        spec.columns.queryable().filter_map(|column| field_of(spec, &column.name)).filter(|it| !fields.contains(it));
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
