//! Finds and opens a load's files.

use crate::machine;
use anyhow::Context;
use baton_import::input::{self, Format, Input, NullMarkers, Quoting};
use futures::{StreamExt, TryStreamExt, stream};
use std::path::PathBuf;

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
