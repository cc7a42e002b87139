//! Where an Iceberg table's files are, in a bucket or in a directory.

use super::metadata::TableMetadata;
use crate::input::{Format, Source, local_names_in};
use anyhow::{Context, ensure};
use baton_storage::{
    ForeignBuckets,
    lake::{ICEBERG_ENTRY, ICEBERG_LOG, is_hidden},
};
use bytes::Bytes;
use parquet::file::reader::ChunkReader;
use std::{collections::BTreeMap, fs};
use tokio::{runtime::Handle, task::spawn_blocking};

pub(super) struct TableFiles<'a> {
    place: &'a str,
    buckets: &'a ForeignBuckets,
    /// The folder that the metadata names, and the one in which it was found. They differ in a copy of a table.
    moved: Option<(String, String)>,
}

fn is_metadata_file(name: &str) -> bool {
    name.trim_end_matches(".gz").ends_with(ICEBERG_ENTRY)
}

/// Spells the address of a file as Baton does. Hadoop has its own names for some schemes.
pub(super) fn usual_form(address: &str) -> String {
    match address.split_once(':') {
        Some(("s3a" | "s3n", rest)) => format!("s3:{rest}"),
        Some(("file", path)) => path.strip_prefix("//").unwrap_or(path).into(),
        _ => address.into(),
    }
}

impl<'a> TableFiles<'a> {
    pub fn new(place: &'a str, buckets: &'a ForeignBuckets) -> Self {
        Self { place, buckets, moved: None }
    }

    /// The metadata file that the place names, or the newest in it if it is a table's folder.
    pub async fn metadata_file(&self) -> anyhow::Result<Option<String>> {
        if is_metadata_file(self.place) {
            return Ok(Some(self.place.into()));
        }
        let folder = format!("{}/{ICEBERG_LOG}", self.place.trim_end_matches('/'));
        let names = match self.place.contains("://") {
            true if self.place.contains('*') || Format::of_name(self.place).is_some() => None,
            true => self.buckets.names_in(&folder).await?,
            false => local_names_in(folder.as_ref())?,
        };
        // If it is forbidden, the search for the logs of the place's files says so.
        let names = names.unwrap_or_default();
        let unclear = format!(
            "the names in {folder} do not tell which version is current; load the {ICEBERG_ENTRY} file that the table's \
             catalog names"
        );
        // Only the table's catalog knows its current version. The names tell it too, unless a commit has failed or an
        // earlier table has left its files here.
        let mut versions = BTreeMap::new();
        for name in names.iter().filter(|name| is_metadata_file(name) && !is_hidden(name)) {
            let number = name.trim_start_matches('v').split(['-', '.']).next().and_then(|it| it.parse::<u64>().ok());
            ensure!(number.is_some_and(|it| versions.insert(it, format!("{folder}{name}")).is_none()), unclear);
        }
        let Some((_, highest)) = versions.pop_last() else { return Ok(None) };
        // A dropped table that had trimmed its first versions leaves their numbers to its successor.
        let parse = async |name: &String| TableMetadata::parse(&self.read(name).await?).context(name.clone());
        let assumed = parse(&highest).await?;
        for (_, first) in versions.iter().filter(|(number, _)| !versions.contains_key(&number.wrapping_sub(1))) {
            ensure!(!parse(first).await?.may_succeed(&assumed), unclear);
        }
        Ok(Some(highest))
    }

    /// The table's folder in the one way that it is spelled here, with a last slash, if `metadata_file` is in its usual place.
    pub async fn folder_of(&self, metadata_file: &str) -> anyhow::Result<Option<String>> {
        let mut name = self.open(metadata_file).await?.0;
        if !name.contains("://") {
            name = std::path::absolute(name)?.display().to_string();
        }
        let folder = name.trim_end_matches(|it| it != '/').strip_suffix(ICEBERG_LOG);
        Ok(match folder.filter(|it| it.ends_with('/')) {
            Some(local) if !local.contains("://") => Some(format!("{}/", fs::canonicalize(local)?.display())),
            other => other.map(String::from),
        })
    }

    /// From now on, looks for the files under `location` in `folder`.
    pub fn follow_move(&mut self, location: &str, folder: &str) {
        self.moved = Some((usual_form(location.trim_end_matches('/')) + "/", folder.into()));
    }

    /// Finds a file that the metadata names, and returns its name here with it.
    pub async fn open(&self, address: &str) -> anyhow::Result<(String, Source)> {
        let address = usual_form(address);
        let moved = self.moved.as_ref().and_then(|(from, to)| Some(format!("{to}{}", address.strip_prefix(from)?)));
        let name = moved.unwrap_or(address);
        let source = if name.contains("://") {
            Source::object(self.buckets.object(&name).await?, Handle::current())
        } else {
            ensure!(!self.place.contains("://"), "it is in a bucket, and names the local file {name}");
            Source::file(name.clone().into(), &fs::metadata(&name).with_context(|| format!("cannot read {name}"))?)
        };
        Ok((source.object_version().map_or(name, |it| it.address.clone()), source))
    }

    pub async fn read(&self, address: &str) -> anyhow::Result<Bytes> {
        let (name, source) = self.open(address).await?;
        spawn_blocking(move || source.get_bytes(0, source.bytes() as usize)).await?.context(name)
    }
}
