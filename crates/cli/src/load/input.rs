//! Finds, opens and surveys a load's files.

use crate::{infer, machine};
use anyhow::Context;
use baton_import::input::{self, Format, Found, Input, Listing, NullMarkers, Quoting};
use baton_import::load::{self, Holds, plan::Slice};
use baton_storage::{ForeignBuckets, REQUESTS_AT_ONCE};
use baton_types::TableSpec;
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};

/// How files are read.
#[derive(Debug, Default, clap::Args)]
pub struct Reading {
    /// For files whose names and contents do not tell
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// A cell of CSV, or a folder's value, that means null, beside the empty one; may be repeated [default: NA, NULL, \N and the like]
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Vec<String>,
    /// Whether cells of CSV may be quoted [default: on, but a quoted cell whose lines look like records is refused]
    #[arg(long, value_enum)]
    pub quoting: Option<Quoting>,
    /// Line 1 of CSV is the header [default: so it is, but a file without times is refused if nothing shows that]
    #[arg(long)]
    pub header: bool,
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

/// Finds the files at all the places. A file that several of them stand for is given once.
pub async fn find_all(places: &[PathBuf]) -> anyhow::Result<Listing> {
    let (buckets, mut all, mut seen) = (ForeignBuckets::of_environment(), Listing::default(), BTreeMap::new());
    for place in places {
        let Listing { files, snapshots, notes, folders } = input::find(place, &buckets).await?;
        for file in files {
            let is_local = file.source.object_version().is_none();
            let identity = if is_local {
                std::fs::canonicalize(&file.name).context(file.name.clone())?
            } else {
                file.name.clone().into()
            };
            let position = *seen.entry(identity).or_insert(all.files.len());
            match all.files.get_mut(position) {
                Some(known) => known.join(file)?,
                None => all.files.push(file),
            }
        }
        all.snapshots.extend(snapshots);
        all.notes.extend(notes);
        all.folders.extend(folders);
    }
    BTreeSet::from_iter(&all.notes).into_iter().for_each(|note| infer::note(note));
    let mut facts = BTreeMap::new();
    for fact in all.snapshots.iter().flat_map(|it| &it.facts) {
        let agrees = *facts.entry(&fact.name).or_insert(&fact.value) == &fact.value;
        anyhow::ensure!(agrees, "two of the places are versions or copies of one Iceberg table; name only one");
    }
    for snapshot in &all.snapshots {
        infer::note(&format!("reading snapshot {} of {}", snapshot.id, snapshot.metadata_file));
    }
    Ok(all)
}

/// How many files are opened or surveyed at a time. In a bucket that is mostly waiting.
pub fn files_at_once() -> usize {
    machine::cores().max(REQUESTS_AT_ONCE)
}

pub async fn open_all(
    found: Vec<Found>,
    &Reading { format, quoting, ref null, header }: &Reading,
) -> anyhow::Result<Vec<Input>> {
    let open = |file: Found| {
        let markers = null.clone();
        blocking(move || {
            Ok(file.open(format)?.with_quoting(quoting).with_sure_header(header).with_null_folders(&markers))
        })
    };
    stream::iter(found).map(open).buffered(files_at_once()).try_collect().await
}

/// Fails if all the files of a replacement are blank. One that says that it has no rows, as a lone header does, is not.
pub async fn refuse_blank_replacement(inputs: &[Input]) -> anyhow::Result<()> {
    for input in inputs.iter().cloned() {
        if !blocking(move || input.is_blank().context(input.name)).await? {
            return Ok(());
        }
    }
    let files = match inputs {
        // An Iceberg table says so by a snapshot without files.
        [] => return Ok(()),
        [only] => format!("{} is", only.name),
        _ => format!("all {} files are", inputs.len()),
    };
    anyhow::bail!("{files} empty, so --replace would only remove rows; if you mean that, give a JSON file that has []")
}

/// A load's files, cut into slices for its table.
pub struct Surveyed {
    /// The table's definition when they were surveyed.
    pub declared: TableSpec,
    /// The definition that their records are read by.
    pub spec: Arc<TableSpec>,
    pub inputs: Vec<Input>,
    pub slices: Vec<Slice>,
    pub nulls: NullMarkers,
}

/// Cuts the files into slices, and learns how the CSV files among them write null.
pub async fn survey(
    inputs: &[Input],
    spec: &Arc<TableSpec>,
    holds: Option<Holds>,
    mut nulls: NullMarkers,
) -> anyhow::Result<(Vec<Slice>, NullMarkers)> {
    let one = |(position, input): (usize, &Input)| {
        let (input, spec, nulls) = (input.clone(), spec.clone(), nulls.clone());
        blocking(move || {
            nulls
                .refuse_unclear_folder(&input, &spec)
                .and_then(|()| load::survey(&input, position, &spec, holds))
                .context(input.name)
        })
    };
    let surveys = stream::iter(inputs.iter().enumerate()).map(one).buffered(files_at_once());
    let (slices, notes): (Vec<_>, Vec<_>) = surveys.try_collect().await?;
    let (inputs, spec) = (inputs.to_vec(), spec.clone());
    let (of_nulls, nulls) = blocking(move || Ok((nulls.learn(&inputs, &spec)?, nulls))).await?;
    BTreeSet::from_iter(notes.into_iter().flatten().chain(of_nulls)).iter().for_each(|note| infer::note(note));
    Ok((slices.concat(), nulls))
}
