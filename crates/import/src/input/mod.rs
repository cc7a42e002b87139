//! What kind of file each input is, and its records.

mod cells;
mod compression;
mod csv;
mod fields;
mod folders;
mod json;
mod pandas;
mod parquet_rows;
mod parquet_types;
mod pg_array;
mod read_ahead;
mod source;

pub use self::csv::NullMarkers;
pub(crate) use self::csv::USUAL_MARKERS;
pub use cells::Quoting;
pub(crate) use fields::folded;
pub use fields::{Binding, field_of, time_field};
pub(crate) use folders::local_names_in;
pub use json::OnRecord;
pub use source::Source;

use self::csv::Csv;
use crate::iceberg::{self, IcebergFile, IcebergSnapshot};
use anyhow::{Context, bail, ensure};
use baton_decode::MAX_RECORD_BYTES;
use baton_storage::{ForeignBuckets, ForeignObject, ListedFolder, ObjectVersion, lake};
use baton_types::TableSpec;
use compression::Compression;
use folders::FolderMembers;
use indexmap::IndexMap;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use serde::{Deserialize, Serialize};
use std::{
    io::{BufRead, Read},
    ops::Range,
    path::{Path, PathBuf},
};
use tokio::runtime::Handle;

/// A plain NDJSON file is shared among workers in ranges of this size.
const RANGE_BYTES: u64 = 32 << 20;
/// This much of a text's start tells how it is laid out.
const START_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Format {
    Parquet,
    /// An object on each line, an array of objects, or objects that follow each other
    #[value(alias = "json")]
    Ndjson,
    /// With a header, and commas, tabs, semicolons or bars between the cells
    #[value(alias = "tsv")]
    Csv,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Layout {
    Parquet,
    JsonLines,
    JsonObjects,
    Csv(Csv),
}

/// One input file. All its methods block the thread, and none of their errors names the file.
#[derive(Clone)]
pub struct Input {
    /// Its path or its address.
    pub name: String,
    pub source: Source,
    compression: Compression,
    pub(crate) layout: Layout,
    /// What folders such as `country=DE/` add to each record, unless the file has a column of that name. `None` is null.
    pub folder_fields: IndexMap<String, Option<String>>,
    pub(crate) iceberg: Option<IcebergFile>,
}

/// A file that has been found, and not yet opened.
pub struct Found {
    /// Its path or its address.
    pub name: String,
    pub source: Source,
    pub iceberg: Option<IcebergFile>,
}

impl Found {
    /// Of two paths to one file, keeps the one whose folders give all the fields that the other's do.
    pub fn join(&mut self, other: Self) -> anyhow::Result<()> {
        let (own, others) = (folders::fields_of(&self.name)?, folders::fields_of(&other.name)?);
        if others.iter().any(|(name, value)| own.get(name) != Some(value)) {
            ensure!(
                own.iter().all(|(name, value)| others.get(name) == Some(value)),
                "{} and {} are one file, to which their folders give different fields; load only one of them",
                self.name,
                other.name
            );
            *self = other;
        }
        Ok(())
    }

    pub fn open(self, format: Option<Format>) -> anyhow::Result<Input> {
        let Self { name, source, iceberg } = self;
        if iceberg.is_none() {
            return Input::open(name.clone(), source, format).context(name);
        }
        // The folders of an Iceberg table are named after transforms, such as `ts_day=2027-01-04`, and give no fields.
        let (compression, folder_fields) = (Compression::None, IndexMap::new());
        Ok(Input { name, source, compression, layout: Layout::Parquet, folder_fields, iceberg })
    }
}

/// What is at a path, or at an address such as `s3://BUCKET/KEY`.
#[derive(Default)]
pub struct Listing {
    pub files: Vec<Found>,
    /// The snapshots of Iceberg tables that some of the files belong to.
    pub snapshots: Vec<IcebergSnapshot>,
    /// What the user should know about the choice of files.
    pub notes: Vec<String>,
    /// The folders of buckets that the files were chosen from.
    pub folders: Vec<ListedFolder>,
}

impl Listing {
    /// Only the snapshot of an Iceberg table can be without files.
    pub fn require_files(&self) -> anyhow::Result<()> {
        ensure!(!self.files.is_empty(), "the Iceberg table: it has no rows");
        Ok(())
    }

    /// Fails if a file is in a folder that [may be unfinished](lake::unclear_ending), unless one of the `places` that were
    /// listed names a folder with that field and that ending.
    pub fn refuse_unclear_folders(&self, places: &[PathBuf]) -> anyhow::Result<()> {
        let named = Vec::from_iter(places.iter().flatten().filter_map(|it| lake::unclear_ending(it.to_str()?)));
        for file in self.files.iter().filter(|it| it.iceberg.is_none()) {
            let mut folders = Path::new(&file.name).ancestors().skip(1);
            let ending_of = |folder: &Path| {
                lake::unclear_ending(folder.file_name()?.to_str()?).filter(|it| !named.contains(it)).map(|it| it.1)
            };
            if let Some((folder, ending)) = folders.find_map(|it| Some((it.display(), ending_of(it)?))) {
                bail!(
                    "{folder} may still be written to; load again once it has been renamed, or, if {ending} is a part of the \
                     value, also name that folder in the command"
                );
            }
        }
        Ok(())
    }
}

pub async fn find(place: &Path, buckets: &ForeignBuckets) -> anyhow::Result<Listing> {
    let name = place.display().to_string();
    if let Some(table) = iceberg::find(&name, buckets).await.with_context(|| format!("the Iceberg table {name}"))? {
        return Ok(table);
    }
    let (mut notes, mut folders) = (Vec::new(), Vec::new());
    let files = if name.contains("://") {
        let named = |object: ForeignObject| (object.version.address.clone(), Source::object(object, Handle::current()));
        buckets.find(&name, &mut notes, &mut folders).await?.into_iter().map(named).collect()
    } else {
        folders::local_files(place, &mut notes).context(name)?
    };
    let files = files.into_iter().map(|(name, source)| Found { name, source, iceberg: None }).collect();
    Ok(Listing { files, snapshots: Vec::new(), notes, folders })
}

/// An [`Input`] in a bucket, as another process opens it. That process guesses nothing anew, since two readers that
/// took a file for different things could both read one record.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RemoteInput {
    object: ObjectVersion,
    compression: Compression,
    layout: Layout,
    folder_fields: Vec<(String, Option<String>)>,
    iceberg: Option<IcebergFile>,
}

impl RemoteInput {
    /// `None` for an input that only this process can read.
    pub fn of(input: &Input) -> Option<Self> {
        let Input { source, compression, layout, folder_fields, iceberg, .. } = input.clone();
        let object = source.object_version().filter(|it| is_for_servers(it))?.clone();
        Some(Self { object, compression, layout, folder_fields: folder_fields.into_iter().collect(), iceberg })
    }

    pub fn open(self, buckets: &ForeignBuckets, runtime: &Handle) -> anyhow::Result<Input> {
        let Self { object, compression, layout, folder_fields, iceberg } = self;
        ensure!(is_for_servers(&object), "servers read only objects in S3 whose ETags they are given");
        let (name, source) = (object.address.clone(), Source::object(buckets.open(object)?, runtime.clone()));
        Ok(Input { name, source, compression, layout, folder_fields: folder_fields.into_iter().collect(), iceberg })
    }
}

/// Whether servers may read the object for a client. Only access to S3 can be lent. The ETag shows that the client could
/// reach the object itself, where a bucket trusts the servers' network more than the client's.
pub fn is_for_servers(object: &ObjectVersion) -> bool {
    object.address.starts_with("s3://") && object.etag.is_some()
}

/// The last ending of a file's name that is not that of a compression, in lower case.
fn ending(name: &str) -> String {
    name.to_lowercase().rsplit('.').find(|ending| !compression::EXTENSIONS.contains(ending)).unwrap_or_default().into()
}

impl Format {
    pub(crate) fn of_name(name: &str) -> Option<Self> {
        match ending(name).as_str() {
            "parquet" | "pq" => Some(Self::Parquet),
            "ndjson" | "jsonl" | "json" => Some(Self::Ndjson),
            "csv" | "tsv" => Some(Self::Csv),
            _ => None,
        }
    }

    fn of_content(start: &[u8]) -> Option<Self> {
        match start.trim_ascii_start() {
            [b'P', b'A', b'R', b'1', ..] => Some(Self::Parquet),
            [b'{' | b'[', ..] => Some(Self::Ndjson),
            _ => csv::delimiter(start, false).map(|_| Self::Csv),
        }
    }
}

impl Input {
    /// Opens a file. If no `format` is given, it is detected from the file's name, or else from its content.
    pub fn open(name: String, source: Source, format: Option<Format>) -> anyhow::Result<Self> {
        let (compression, mut start) = (Compression::of(&source)?, Vec::new());
        compression.with_text(&source, 0, |text| {
            // Damage after the first bytes is found, with its line, when they are read.
            let read = text.take(START_BYTES).read_to_end(&mut start);
            if start.is_empty() { Ok(read.map(drop)?) } else { Ok(()) }
        })?;
        let start = start.strip_prefix(json::BYTE_ORDER_MARK).unwrap_or(&start);
        let layout = match format.or_else(|| Format::of_name(&name)).or_else(|| Format::of_content(start)) {
            None => bail!("neither its name nor its start tells its format; add --format parquet, ndjson or csv"),
            Some(Format::Parquet) if compression != Compression::None => {
                bail!("Parquet must not be wrapped; decompress it first")
            }
            Some(Format::Parquet) => Layout::Parquet,
            Some(Format::Ndjson) if json::has_a_record_a_line(start) => Layout::JsonLines,
            Some(Format::Ndjson) => Layout::JsonObjects,
            Some(Format::Csv) => {
                Layout::Csv(compression.with_text(&source, 0, |text| Csv::of(start, ending(&name) == "tsv", text))?)
            }
        };
        let mut folder_fields = folders::fields_of(&name)?;
        let input = Self { name, source, compression, layout, folder_fields: IndexMap::new(), iceberg: None };
        if !folder_fields.is_empty() {
            let own = input.fields()?;
            // Only some records of JSON may have the field, and theirs counts only if both are spelled alike.
            let beside_own = |(name, value): (String, _)| match own.iter().find(|it| folded(it) == folded(&name)) {
                Some(own) => (input.format() == Format::Ndjson).then(|| (own.clone(), value)),
                None => Some((name, value)),
            };
            folder_fields = folder_fields.into_iter().filter_map(beside_own).collect();
        }
        Ok(Self { folder_fields, ..input })
    }

    /// Says how CSV is quoted. Without that, a record whose lines could each be a record too is refused.
    pub fn with_quoting(mut self, quoting: Option<Quoting>) -> Self {
        if let Layout::Csv(csv) = &mut self.layout {
            csv.quoting = quoting;
        }
        self
    }

    /// Says whether line 1 of CSV is the header even if nothing shows that.
    pub fn with_sure_header(mut self, is_sure: bool) -> Self {
        if let Layout::Csv(csv) = &mut self.layout {
            csv.has_sure_header = is_sure;
        }
        self
    }

    /// Says that the file holds a table's own rows, in which CSV's `NaN` is a double.
    pub fn set_exported(&mut self) {
        if let Layout::Csv(csv) = &mut self.layout {
            csv.is_like_an_export = true;
        }
    }

    pub fn is_of_iceberg(&self) -> bool {
        self.iceberg.is_some()
    }

    /// About `bytes` of a text's start, decompressed and in memory, and whether that is all of it. `is_cut` says that this
    /// input is itself only a file's start. A last line that may have been cut off is left out.
    pub fn start(&self, bytes: u64, is_cut: bool) -> anyhow::Result<(Self, bool)> {
        let mut start = Vec::new();
        let read = self.with_text(|text| Ok(text.take(bytes).read_to_end(&mut start)))?;
        let is_whole = !is_cut && (read? as u64) < bytes;
        if !is_whole && !matches!(self.layout, Layout::JsonObjects) {
            start.truncate(start.iter().rposition(|byte| *byte == b'\n').unwrap_or(0));
        }
        Ok((Self { source: Source::memory(start.into()), compression: Compression::None, ..self.clone() }, is_whole))
    }

    pub fn format(&self) -> Format {
        match self.layout {
            Layout::Parquet => Format::Parquet,
            Layout::JsonLines | Layout::JsonObjects => Format::Ndjson,
            Layout::Csv(_) => Format::Csv,
        }
    }

    /// Whether it has nothing but white space, as the file of an export that failed often has.
    pub fn is_blank(&self) -> anyhow::Result<bool> {
        self.with_text(|text| {
            for byte in text.bytes() {
                let byte = byte?;
                if !byte.is_ascii_whitespace() && !json::BYTE_ORDER_MARK.contains(&byte) {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }

    pub fn is_compressed(&self) -> bool {
        self.compression != Compression::None
    }

    pub fn parquet_footer(&self) -> anyhow::Result<ArrowReaderMetadata> {
        // Iceberg goes by the ids in Parquet's own schema, which the Arrow schema beside it may lack.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(self.iceberg.is_some());
        let footer = ArrowReaderMetadata::load(&self.source, options);
        if let Err(parquet::errors::ParquetError::External(unread)) = &footer
            && self.source.object_version().is_some()
        {
            bail!("{unread}");
        }
        parquet_types::for_reading(footer.context("it is not a whole Parquet file; write it again")?)
    }

    /// The ranges of its bytes that can be read apart from each other. Most files are one range.
    pub fn ranges(&self) -> Vec<Range<u64>> {
        let bytes = self.source.bytes();
        let can_be_cut = matches!(self.layout, Layout::JsonLines) && !self.is_compressed();
        if !can_be_cut {
            return (bytes > 0).then_some(0..u64::MAX).into_iter().collect();
        }
        (0..bytes).step_by(RANGE_BYTES as usize).map(|from| from..from + RANGE_BYTES).collect()
    }

    /// Gives each record of one of a text's [ranges](Self::ranges) as a JSON event, so that all are held to the same rules.
    pub fn read_events(
        &self,
        range: Range<u64>,
        spec: &TableSpec,
        nulls: &NullMarkers,
        each: OnRecord,
    ) -> anyhow::Result<()> {
        let mut folders = FolderMembers::of(self);
        let mut each = |event: &[u8]| each(folders.add_to(event));
        match &self.layout {
            Layout::Csv(csv) => self.with_text(|text| csv.read_events(text, spec, nulls, &mut each)),
            _ => self.read_json(range, &mut each),
        }
    }

    pub(crate) fn with_text<T>(&self, read: impl FnOnce(&mut dyn BufRead) -> anyhow::Result<T>) -> anyhow::Result<T> {
        self.compression.with_text(&self.source, 0, read)
    }

    pub(crate) fn read_json(&self, range: Range<u64>, each: OnRecord) -> anyhow::Result<()> {
        if matches!(self.layout, Layout::JsonObjects) {
            return self.with_text(|text| json::read_objects(text, MAX_RECORD_BYTES, each));
        }
        let (from, mut at) = (range.start.saturating_sub(1), 0);
        let read = |text: &mut dyn BufRead| json::read_lines(text, range, MAX_RECORD_BYTES, &mut at, each);
        self.compression.with_text(&self.source, from, read).with_context(|| self.line_at(at))
    }

    /// Describes which line has the byte `offset`. This reads the text again up to there, which is fine for the one
    /// error that ends a load.
    fn line_at(&self, offset: u64) -> String {
        let before = self.with_text(|text| Ok(text.take(offset).split(b'\n').map_while(Result::ok).count()));
        format!("line {}", before.unwrap_or(0) + 1)
    }
}
