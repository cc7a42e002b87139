//! Reads a snapshot's manifests, and its files of deleted positions.

use super::{
    files::{TableFiles, usual_form},
    metadata::{SnapshotMetadata, TableMetadata},
};
use anyhow::{Context, ensure};
use apache_avro::types::Value;
use arrow_array::{cast::AsArray, types::Int64Type};
use arrow_cast::cast;
use arrow_schema::DataType;
use baton_storage::REQUESTS_AT_ONCE;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use std::{cmp::Reverse, collections::BTreeMap};

/// The `status` of an entry whose file has left the table.
const REMOVED: i64 = 2;
/// The values of a file's `content`. The third is for equality deletes.
const DATA: i64 = 0;
const POSITION_DELETES: i64 = 1;
const REWRITE_ADVICE: &str = "which Baton does not apply; compact the table first, as Spark's rewrite_data_files does";

/// A data file of the snapshot.
pub(super) struct LiveFile {
    pub path: String,
    pub partition_spec: i64,
    /// The positions of its deleted rows, in order and each once.
    pub deleted: Vec<u64>,
}

/// A manifest's entry for a file of the snapshot.
struct Entry {
    file: LiveFile,
    has_deletes: bool,
    /// A file of deletes applies to the data files whose sequence number is not above its own.
    sequence: i64,
    /// The snapshot that added the file.
    snapshot: Option<i64>,
    /// The position of its manifest, of which writers list the newest first, and its own position there.
    listed: (Reverse<usize>, usize),
}

/// A field of an Avro record, unless it is absent or null.
fn field<'a>(record: &'a Value, name: &str) -> Option<&'a Value> {
    let Value::Record(fields) = record else { return None };
    let value = &fields.iter().find(|(it, _)| it == name)?.1;
    Some(if let Value::Union(_, inner) = value { inner } else { value }).filter(|it| **it != Value::Null)
}

fn number(record: &Value, name: &str) -> Option<i64> {
    match *field(record, name)? {
        Value::Int(number) => Some(number.into()),
        Value::Long(number) => Some(number),
        _ => None,
    }
}

fn text<'a>(record: &'a Value, name: &str) -> anyhow::Result<&'a str> {
    let Some(Value::String(text)) = field(record, name) else { anyhow::bail!("a manifest lacks its {name}") };
    Ok(text)
}

/// Reads an Avro file, and keeps what `take` makes of each record.
async fn records<T>(
    files: &TableFiles<'_>,
    path: &str,
    take: impl Fn(Value) -> anyhow::Result<Option<T>>,
) -> anyhow::Result<Vec<T>> {
    let (bytes, unreadable) = (files.read(path).await?, || format!("cannot read {path}"));
    let reader = baton_decode::with_any_avro_names(|| apache_avro::Reader::new(&*bytes)).0.with_context(unreadable)?;
    reader.filter_map(|record| record.with_context(unreadable).and_then(&take).transpose()).collect()
}

fn entry(manifest: &Value, record: &Value) -> anyhow::Result<Option<Entry>> {
    if number(record, "status").context("a manifest lacks its status")? == REMOVED {
        return Ok(None);
    }
    let file = field(record, "data_file").context("a manifest lacks its data_file")?;
    let (content, format) = (number(file, "content").unwrap_or(DATA), text(file, "file_format")?.to_uppercase());
    ensure!([DATA, POSITION_DELETES].contains(&content), "it has equality deletes, {REWRITE_ADVICE}");
    ensure!(format != "PUFFIN", "it has deletion vectors, {REWRITE_ADVICE}");
    ensure!(format == "PARQUET", "it has {format} files, and Baton reads only those in Parquet");
    ensure!(field(file, "key_metadata").is_none(), "Baton does not read tables with encryption");
    let partition_spec = number(manifest, "partition_spec_id").unwrap_or(0);
    Ok(Some(Entry {
        file: LiveFile { path: usual_form(text(file, "file_path")?), partition_spec, deleted: Vec::new() },
        has_deletes: content == POSITION_DELETES,
        sequence: number(record, "sequence_number").or_else(|| number(manifest, "sequence_number")).unwrap_or(0),
        snapshot: number(record, "snapshot_id").or_else(|| number(manifest, "added_snapshot_id")),
        listed: Default::default(),
    }))
}

/// The snapshot's data files in the order of their commits, so that a newer row of a key wins.
pub(super) async fn live_files(
    files: &TableFiles<'_>,
    table: &TableMetadata,
    snapshot: &SnapshotMetadata,
) -> anyhow::Result<Vec<LiveFile>> {
    let list = snapshot.manifest_list.as_ref().context("Baton does not read snapshots without a manifest list")?;
    let manifests = records(files, list, |record| Ok(Some(record))).await?;
    let entries_of = async |manifest| records(files, text(manifest, "manifest_path")?, |it| entry(manifest, &it)).await;
    let entries: Vec<Vec<Entry>> =
        stream::iter(&manifests).map(entries_of).buffered(REQUESTS_AT_ONCE).try_collect().await?;
    let entries = entries.into_iter().enumerate().flat_map(|(manifest, entries)| {
        entries.into_iter().enumerate().map(move |(position, it)| Entry { listed: (Reverse(manifest), position), ..it })
    });

    let (mut data, mut deletes) = (BTreeMap::new(), Vec::new());
    for entry in entries {
        if entry.has_deletes {
            deletes.push(entry);
        } else if let Some(twin) = data.insert(entry.file.path.clone(), entry) {
            anyhow::bail!("it lists {} twice", twin.file.path);
        }
    }
    let fetch = async |entry: Entry| anyhow::Ok((files.read(&entry.file.path).await?, entry));
    let mut fetched = stream::iter(deletes).map(fetch).buffered(REQUESTS_AT_ONCE);
    while let Some((bytes, entry)) = fetched.try_next().await? {
        add_deleted_positions(bytes, entry.sequence, &mut data).context(entry.file.path)?;
    }
    let in_order = |Entry { mut file, .. }| {
        file.deleted.sort_unstable();
        file.deleted.dedup();
        file
    };
    // Version 1 has no sequence numbers.
    let (mut data, commits) = (Vec::from_iter(data.into_values()), table.commit_order(snapshot));
    data.sort_by_key(|it| (it.sequence, it.snapshot.and_then(|id| commits.get(&id)), it.listed));
    Ok(data.into_iter().map(in_order).collect())
}

fn add_deleted_positions(file: Bytes, sequence: i64, data: &mut BTreeMap<String, Entry>) -> anyhow::Result<()> {
    for batch in ParquetRecordBatchReaderBuilder::try_new(file)?.build()? {
        let batch = batch?;
        let column = |name, kind| anyhow::Ok(cast(batch.column_by_name(name).context("it is damaged")?, &kind)?);
        let (paths, positions) = (column("file_path", DataType::Utf8)?, column("pos", DataType::Int64)?);
        for (path, position) in paths.as_string::<i32>().iter().zip(positions.as_primitive::<Int64Type>()) {
            let (path, position) = path.zip(position).context("it is damaged")?;
            if let Some(entry) = data.get_mut(&usual_form(path)).filter(|it| it.sequence <= sequence) {
                entry.file.deleted.push(position.try_into()?);
            }
        }
    }
    Ok(())
}
