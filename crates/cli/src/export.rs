//! `baton export`: a query's rows into a file, however many there are.

use crate::{
    client::{Client, Connection},
    machine, terminal,
};
use anyhow::{Context, bail, ensure};
use arrow_array::RecordBatch;
use arrow_schema::{DataType, TimeUnit};
use baton_api::export::{Frame, csv_lines, json_lines};
use baton_sql::with_arrow_types;
use baton_storage::ForeignBuckets;
use baton_types::TIME;
use bytes::BytesMut;
use indicatif::ProgressBar;
use parquet::{arrow::ArrowWriter, basic::Compression, file::properties::WriterProperties};
use serde_json::json;
use std::{
    collections::BTreeSet,
    fs::{File, Metadata, Permissions},
    io::{self, Seek, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
    time::Duration,
};

/// A broker sends its progress every second, so one that is silent for this long is gone.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);
/// Parquet's writer holds a whole row group in memory.
const ROW_GROUP_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
pub struct Args {
    query: String,
    /// Ends in .parquet, .csv or .ndjson, here or at s3://, gs:// or az://. It is created or replaced only once it is whole
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy)]
enum Format {
    Parquet,
    Csv,
    Ndjson,
}

impl Format {
    fn of(path: &Path) -> anyhow::Result<Self> {
        match path.extension().and_then(|extension| extension.to_str()) {
            Some("parquet") => Ok(Self::Parquet),
            Some("csv") => Ok(Self::Csv),
            Some("ndjson") => Ok(Self::Ndjson),
            _ => bail!("the file's name must end in .parquet, .csv or .ndjson"),
        }
    }
}

enum Writer<'a> {
    Parquet(Box<ArrowWriter<&'a File>>),
    Csv(&'a File),
    Ndjson(&'a File),
}

impl<'a> Writer<'a> {
    /// Starts a file for batches that have the same columns as `first`.
    fn new(format: Format, mut file: &'a File, first: &RecordBatch) -> anyhow::Result<Self> {
        let names: Vec<_> = first.schema_ref().fields().iter().map(|field| field.name()).collect();
        ensure!(BTreeSet::from_iter(&names).len() == names.len(), "two columns have the same name; rename one with AS");
        // A load takes CSV's `NaN` for the double only in an export. If the times do not show that, quotes around their name do.
        let schema = with_arrow_types(first)?.schema();
        let time = schema.field_with_name(TIME).map(|field| field.data_type());
        let is_marked = time.is_ok_and(|it| !matches!(it, DataType::Timestamp(TimeUnit::Millisecond, _)));
        Ok(match format {
            Format::Parquet => {
                let properties = WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
                Self::Parquet(Box::new(ArrowWriter::try_new(file, schema, Some(properties.build()))?))
            }
            Format::Csv => {
                let mut header = Vec::new();
                for (position, name) in names.iter().enumerate() {
                    if is_marked && *name == TIME {
                        write!(header, "\"{name}\"")?;
                    } else {
                        baton_api::csv_string(name, &mut header);
                    }
                    header.push(if position + 1 < names.len() { b',' } else { b'\n' });
                }
                file.write_all(&header)?;
                Self::Csv(file)
            }
            Format::Ndjson => Self::Ndjson(file),
        })
    }

    fn write(&mut self, rows: RecordBatch) -> anyhow::Result<()> {
        match self {
            Self::Parquet(writer) => {
                writer.write(&with_arrow_types(&rows)?)?;
                if writer.memory_size() > ROW_GROUP_BYTES {
                    writer.flush()?;
                }
            }
            Self::Csv(file) => file.write_all(&csv_lines(rows)?)?,
            Self::Ndjson(file) => file.write_all(&json_lines(rows)?)?,
        }
        Ok(())
    }

    fn finish(self) -> anyhow::Result<()> {
        if let Self::Parquet(writer) = self {
            writer.close()?;
        }
        Ok(())
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (format, client) = (Format::of(&args.file)?, Client::new(&args.connection)?);
    let fill = async |file: &File| receive(&client, &args.query, format, file, &terminal::progress_bar()).await;
    let write = async {
        match args.file.to_str().filter(|name| name.contains("://")) {
            Some(address) => write_object(address, fill).await,
            None => write_file(&args.file, fill).await,
        }
    };
    let written = tokio::select! {
        written = write => written,
        () = machine::stop_requested()? => Err(anyhow::anyhow!("interrupted")),
    };
    let (rows, end) = written.with_context(|| format!("{} was not written", args.file.display()))?;
    terminal::note(&format!("exported {} as of version {}", terminal::count(rows, "row"), end["version"]));
    crate::sql::stale_notes(&end).chain(crate::sql::grain_notes(&end)).for_each(|note| terminal::note(&note));
    Ok(())
}

async fn write_file<T>(path: &Path, fill: impl AsyncFn(&File) -> anyhow::Result<T>) -> anyhow::Result<T> {
    // A symbolic link stays, and the file that it leads to is replaced.
    let target = path.canonicalize().unwrap_or_else(|_| path.into());
    let replaced = target.metadata().ok();
    let folder = target.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    // The temporary file is removed when dropped. Even if this process is killed, no partial export is left under the
    // final name.
    let partial = tempfile::Builder::new()
        .prefix(".baton-export-")
        .suffix(".partial")
        .permissions(Permissions::from_mode(if replaced.is_some() { 0o600 } else { 0o666 }))
        .tempfile_in(folder)
        .with_context(|| format!("cannot write in {}", folder.display()))?;
    let filled = fill(partial.as_file()).await?;
    if let Some(replaced) = target.metadata().ok().or(replaced) {
        inherit_access(partial.as_file(), &replaced)?;
    }
    partial.as_file().sync_all()?;
    partial.persist(&target)?;
    Ok(filled)
}

/// The rows go to a temporary file first, so that a slow bucket does not make the broker cut off its reader.
async fn write_object<T>(address: &str, fill: impl AsyncFn(&File) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let mut whole = tempfile::tempfile().context("cannot make a temporary file; set TMPDIR")?;
    let filled = fill(&whole).await?;
    whole.rewind()?;
    ForeignBuckets::of_environment().write(address, tokio::fs::File::from_std(whole)).await?;
    Ok(filled)
}

/// Gives `file` the owner, the group and the mode of the one that it replaces, so that nobody new can read it.
fn inherit_access(file: &File, replaced: &Metadata) -> io::Result<()> {
    const GROUP_BITS: u32 = 0o070;
    // Only root can give a file away. Anybody else stays its owner, and has read its rows anyway.
    _ = fchown(file, Some(replaced.uid()), None);
    let withheld = if fchown(file, None, Some(replaced.gid())).is_ok() { 0 } else { GROUP_BITS };
    file.set_permissions(Permissions::from_mode(replaced.mode() & 0o777 & !withheld))
}

/// Writes the whole result to `file`. Returns its rows, and what its last frame says.
async fn receive(
    client: &Client,
    query: &str,
    format: Format,
    file: &File,
    bar: &ProgressBar,
) -> anyhow::Result<(u64, serde_json::Value)> {
    let request = client.request(reqwest::Method::POST, &["export"]).json(&json!({"query": query}));
    let request = request.timeout(baton_broker::QueryOptions::LONGEST_LEASED + SILENCE_TIMEOUT);
    let silent = || "the broker has stopped answering";
    // An export changes nothing, so its outcome is never in doubt.
    let response = tokio::time::timeout(SILENCE_TIMEOUT, client.open(request)).await.with_context(silent)?;
    let mut response = response.map_err(|failure| anyhow::anyhow!("{failure}"))?;
    let (mut received, mut writer, mut rows) = (BytesMut::new(), None, 0);
    loop {
        match Frame::take(&mut received)? {
            None => {
                let chunk = tokio::time::timeout(SILENCE_TIMEOUT, response.chunk()).await.with_context(silent)?;
                received.extend_from_slice(&chunk.ok().flatten().context("the connection to the broker broke")?);
            }
            Some(Frame::Rows(batch)) => {
                let writer = match &mut writer {
                    Some(writer) => writer,
                    None => writer.insert(Writer::new(format, file, &batch)?),
                };
                rows += batch.num_rows() as u64;
                writer.write(batch)?;
                bar.set_message(terminal::count(rows, "row"));
            }
            Some(Frame::Progress(report)) => terminal::show_progress(bar, &report),
            Some(Frame::Error(error)) => bail!("{}", error["message"].as_str().unwrap_or("the export failed")),
            Some(Frame::End(end)) => {
                ensure!(end["rows"] == rows, "the broker sent {} rows, but {rows} arrived", end["rows"]);
                writer.context("the broker sent no columns")?.finish()?;
                return Ok((rows, end));
            }
        }
    }
}
