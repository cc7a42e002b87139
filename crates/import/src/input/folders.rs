//! The files in a local folder, and the fields that folders such as `country=DE/` give to the files in them.

use super::{Input, Source, folded};
use anyhow::{Context, ensure};
use arrow_array::{ArrayRef, RecordBatch, StringArray};
use arrow_schema::{ArrowError, DataType, Field, Schema};
use baton_storage::lake::{PossibleLog, is_hidden, is_unfinished, unfinished_note};
use indexmap::IndexMap;
use percent_encoding::percent_decode_str;
use serde_json::value::RawValue;
use std::{collections::BTreeMap, fs, io::ErrorKind, iter::repeat_n, path::Path, sync::Arc};
use walkdir::{DirEntry, WalkDir};

/// How Hive writes null in a folder's name.
const HIVE_NULL: &str = "__HIVE_DEFAULT_PARTITION__";

/// The names in a folder, of which there are none if it does not exist. `None` if this process may not list it.
pub(crate) fn local_names_in(folder: &Path) -> anyhow::Result<Option<Vec<String>>> {
    let names = |entries: fs::ReadDir| entries.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect();
    match fs::read_dir(folder).and_then(names) {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(Some(Vec::new())),
        Err(it) if it.kind() == ErrorKind::PermissionDenied => Ok(None),
        names => names.map(Some).with_context(|| format!("cannot list {}", folder.display())),
    }
}

/// The file at a path, or the files under it in order of their paths, with their names.
pub(super) fn local_files(place: &Path, notes: &mut Vec<String>) -> anyhow::Result<Vec<(String, Source)>> {
    let absolute = place.canonicalize().context("cannot read it; check the path")?;
    let mut unfinished = None;
    let is_shown = |it: &DirEntry| {
        let name = it.file_name().to_string_lossy();
        if it.depth() > 0 && is_unfinished(&name, it.file_type().is_dir()) {
            unfinished.get_or_insert_with(|| unfinished_note(it.path().display()));
            return false;
        }
        it.depth() == 0 || !is_hidden(&name)
    };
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
        match local_names_in(&Path::new("/").join(&log.folder))? {
            Some(names) => ensure!(!names.iter().any(|it| log.is_shown_by(it)), log.refusal()),
            None => notes.extend(PossibleLog::forbidden_note(paths.iter().map(String::as_str))),
        }
    }
    notes.extend(unfinished);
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

/// Whether the event has a field that stands for `name`, and is spelled otherwise.
fn spells_otherwise(event: &[u8], name: &str) -> bool {
    let initial = |name: &[u8]| name.trim_ascii().first().filter(|it| it.is_ascii()).map(u8::to_ascii_lowercase);
    let is_it = |own: &[u8]| {
        initial(own) == initial(name.as_bytes())
            && own != name.as_bytes()
            && folded(&String::from_utf8_lossy(own)) == folded(name)
    };
    // The event is parsed only if such a name stands before some colon.
    let before = |colon: usize| event[..colon].trim_ascii_end().strip_suffix(b"\"")?.rsplit(|it| *it == b'"').next();
    memchr::memchr_iter(b':', event).filter_map(before).any(is_it)
        && serde_json::from_slice::<BTreeMap<String, &RawValue>>(event)
            .is_ok_and(|it| it.keys().any(|it| is_it(it.as_bytes())))
}

impl Input {
    /// The program that wrote it, as far as the file says.
    pub(super) fn writer(&self) -> anyhow::Result<String> {
        let footer = (self.format() == super::Format::Parquet).then(|| self.parquet_footer()).transpose()?;
        Ok(footer.as_ref().and_then(|it| it.metadata().file_metadata().created_by()).unwrap_or_default().into())
    }

    /// Makes the fields of its folders null where they are among these markers.
    pub fn with_null_folders(mut self, markers: &[String]) -> Self {
        for value in self.folder_fields.values_mut() {
            value.take_if(|it| markers.contains(it));
        }
        self
    }

    /// Adds a column of strings for each field of the file's folders.
    pub fn with_folder_columns(&self, batch: RecordBatch) -> Result<RecordBatch, ArrowError> {
        if self.folder_fields.is_empty() {
            return Ok(batch);
        }
        let (mut fields, mut columns) = (batch.schema_ref().fields().to_vec(), batch.columns().to_vec());
        for (name, value) in &self.folder_fields {
            fields.push(Field::new(name, DataType::Utf8, true).into());
            columns.push(Arc::new(StringArray::from_iter(repeat_n(value.as_deref(), batch.num_rows()))) as ArrayRef);
        }
        RecordBatch::try_new(Schema::new(fields).into(), columns)
    }
}

/// Gives a file's events the fields of its folders. They come first, so that an event's own field of such a name counts.
pub(super) struct FolderMembers {
    /// Each field's name, and its text in an object.
    members: Vec<(String, String)>,
    has_header: bool,
    extended: Vec<u8>,
}

impl FolderMembers {
    pub fn of(input: &Input) -> Self {
        let member = |(name, value): (&String, &Option<String>)| {
            (name.clone(), format!("{}:{},", serde_json::json!(name), serde_json::json!(value)))
        };
        let members = input.folder_fields.iter().map(member).collect();
        Self { members, has_header: input.format() != super::Format::Ndjson, extended: vec![b'{'] }
    }

    pub fn add_to<'a>(&'a mut self, event: &'a [u8]) -> &'a [u8] {
        let Self { members, has_header, extended } = self;
        let Some(own) = event.trim_ascii_start().strip_prefix(b"{").filter(|_| !members.is_empty()) else {
            return event;
        };
        extended.truncate(1);
        for (_, member) in members.iter().filter(|(name, _)| *has_header || !spells_otherwise(event, name)) {
            extended.extend_from_slice(member.as_bytes());
        }
        extended.pop_if(|last| *last == b',' && own.trim_ascii_start().starts_with(b"}"));
        extended.extend_from_slice(own);
        extended
    }
}
