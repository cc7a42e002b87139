//! Finds the files of an Iceberg table's current snapshot, with the rows of them that are deleted. They are then read as
//! any Parquet is. A feature that this does not apply is refused. journal/lake.md says why no library does this.
//!
//! ```text
//! metadata ─► snapshot ─► manifest list ─► manifests ─► data files, and files of deleted positions
//! ```

mod columns;
mod files;
mod manifests;
mod metadata;

pub use columns::IcebergFile;

use crate::input::{Found, Listing};
use anyhow::{Context, ensure};
use baton_storage::{ForeignBuckets, REQUESTS_AT_ONCE};
use files::TableFiles;
use futures::{StreamExt, TryStreamExt, stream};
use manifests::LiveFile;
use metadata::TableMetadata;
use std::sync::Arc;

/// The snapshot that a load reads.
pub struct IcebergSnapshot {
    pub id: i64,
    pub metadata_file: String,
    /// The same for all snapshots of the table.
    pub table: String,
    /// The same for two snapshots only if the later one has all files of the earlier one, and deletes no more of their rows.
    pub lineage: String,
}

/// `None` unless `place` is the folder of an Iceberg table, or one of its metadata files.
pub(crate) async fn find(place: &str, buckets: &ForeignBuckets) -> anyhow::Result<Option<Listing>> {
    let mut files = TableFiles::new(place, buckets);
    let Some(metadata_file) = files.metadata_file().await? else { return Ok(None) };
    let metadata = TableMetadata::parse(&files.read(&metadata_file).await?).context(metadata_file.clone())?;
    if metadata.keeps_metadata_in_its_folder() {
        files.follow_move(&metadata.location, &metadata_file);
    }
    let snapshot = metadata.current_snapshot()?;
    let live = manifests::live_files(&files, snapshot).await?;
    ensure!(!live.is_empty(), "it has no rows");
    let (columns, files, metadata) = (&Arc::new(metadata.columns()?), &files, &metadata);
    let found = |LiveFile { path, partition_spec, deleted }| async move {
        let (name, source) = files.open(&path).await?;
        let partitioned_by = metadata.identity_columns(partition_spec);
        let iceberg = IcebergFile { columns: columns.clone(), partitioned_by, deleted: deleted.into() };
        anyhow::Ok(Found { name, source, iceberg: Some(iceberg) })
    };
    let found = stream::iter(live).map(found).buffered(REQUESTS_AT_ONCE).try_collect().await?;
    let (table, lineage) = (metadata.name(), metadata.lineage(snapshot));
    let snapshots = vec![IcebergSnapshot { id: snapshot.snapshot_id, metadata_file, table, lineage }];
    Ok(Some(Listing { files: found, snapshots }))
}
