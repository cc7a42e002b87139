//! The files in a local folder, and the fields that folders such as `country=DE/` give to the files in them.

use super::{Input, Source};
use anyhow::{Context, ensure};
use arrow_array::{ArrayRef, RecordBatch, StringArray};
use arrow_schema::ArrowError;
use baton_storage::lake::{PossibleLog, is_hidden};
use indexmap::IndexMap;
use percent_encoding::percent_decode_str;
use std::{fs, iter::repeat_n, path::Path, sync::Arc};
use walkdir::{DirEntry, WalkDir};

/// How Hive writes null in a folder's name.
const HIVE_NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// The file at a path, or the files under it in order of their paths, with their names.
pub(super) fn local_files(place: &Path) -> anyhow::Result<Vec<(String, Source)>> {
    let absolute = place.canonicalize().context("cannot read it; check the path")?;
    let is_shown = |it: &DirEntry| it.depth() == 0 || !is_hidden(&it.file_name().to_string_lossy());
    let (mut files, mut paths) = (Vec::new(), Vec::new());
    for entry in WalkDir::new(place).follow_links(true).sort_by_file_name().into_iter().filter_entry(is_shown) {
        let entry = entry?;
        let about = entry.metadata()?;
        if about.is_file() && (about.len() > 0 || entry.depth() == 0) {
            let inner = entry.path().strip_prefix(place)?;
            paths.push(inner.iter().fold(absolute.clone(), |path, name| path.join(name)).display().to_string());
            files.push((entry.path().display().to_string(), Source::file(entry.into_path(), &about)));
        }
    }
    ensure!(!files.is_empty(), "it is neither a file nor a folder that has files");
    for log in PossibleLog::of(paths.iter().map(String::as_str)) {
        let mut entries = fs::read_dir(Path::new("/").join(&log.folder)).into_iter().flatten().flatten();
        ensure!(!entries.any(|it| log.is_shown_by(&it.file_name().to_string_lossy())), log.refusal());
    }
    Ok(files)
}

/// The fields that the folders of a path give. `None` is null.
pub(super) fn fields_of(path: &str) -> anyhow::Result<IndexMap<String, Option<String>>> {
    let unescape = |text: &str| {
        anyhow::Ok(percent_decode_str(text).decode_utf8().context("a folder's name is not UTF-8")?.into_owned())
    };
    let folders = path.rsplit_once('/').map_or("", |(folders, _)| folders).split('/');
    let pairs = folders.filter_map(|folder| folder.split_once('=')).filter(|(name, _)| !name.is_empty());
    pairs.map(|(name, value)| Ok((unescape(name)?, (value != HIVE_NULL).then_some(unescape(value)?)))).collect()
}

impl Input {
    /// Adds a column of strings for each field of the file's folders.
    pub fn with_folder_columns(&self, batch: RecordBatch) -> Result<RecordBatch, ArrowError> {
        if self.folder_fields.is_empty() {
            return Ok(batch);
        }
        let own = batch.schema_ref().fields().iter().map(|it| it.name()).zip(batch.columns().iter().cloned());
        let repeated = |value| Arc::new(StringArray::from_iter(repeat_n(value, batch.num_rows()))) as ArrayRef;
        let added = self.folder_fields.iter().map(|(name, value)| (name, repeated(value.as_deref())));
        RecordBatch::try_from_iter(own.chain(added))
    }

    /// Gives `each` its events with the fields of the file's folders. They come first, so that an event's own field of such
    /// a name counts.
    pub(super) fn with_folder_members<T>(&self, mut each: impl FnMut(&[u8]) -> T) -> impl FnMut(&[u8]) -> T {
        let members = self.folder_fields.iter().map(|(name, value)| (name, value.clone()));
        let mut extended = serde_json::Value::from_iter(members).to_string().into_bytes();
        let (before_brace, has_fields) = (extended.len() - 1, !self.folder_fields.is_empty());
        move |event| match event.trim_ascii_start().strip_prefix(b"{").filter(|_| has_fields) {
            Some(own) => {
                extended.truncate(before_brace);
                extended.extend((!own.trim_ascii_start().starts_with(b"}")).then_some(b','));
                extended.extend_from_slice(own);
                each(&extended)
            }
            None => each(event),
        }
    }
}
