//! Reads the tables' newest rejected events from deep storage, for `sys.rejected`.

use crate::Broker;
use baton_catalog::{Catalog, KeptRejects, RejectFile};
use baton_holder::{DeepStore, FetchError};
use baton_types::{FileRef, QueryError, Reject, TableId, in_flight::Reservation};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;

/// One query reads about this many files at most. The tables that have any share them equally.
const MAX_FILES: usize = 2_000;
const FILES_AT_ONCE: usize = 128;
/// A file is in memory as it was fetched, as events, and as rows of the answer.
const COPIES: usize = 4;

pub(crate) type Rejects = BTreeMap<TableId, Vec<Reject>>;

/// Reads the newest rejected events of every table, and reserves their size in `memory`.
pub(crate) async fn read(broker: &Broker, catalog: &Catalog, memory: &mut Reservation) -> Result<Rejects, QueryError> {
    let tables = || catalog.tables.values().filter(|table| !table.rejects.is_empty());
    let share = MAX_FILES.div_ceil(tables().count().max(1));
    let mut files = Vec::new();
    for table in tables() {
        files.extend(table.rejects.iter().rev().take(share).map(|kept| (table.id, kept)));
    }
    memory.grow(files.iter().map(|(_, kept)| COPIES * kept.rejects.file.bytes as usize).sum())?;
    // Oldest first, and with the files of one pack together, so that they share a request.
    files.sort_by_key(|(_, kept)| (kept.rejects.file.object(), kept.offsets.start));
    let (deep, mut rejects) = (DeepStore::new(broker.env.clone(), broker.deep.clone()), Rejects::new());
    for some in files.chunks(FILES_AT_ONCE) {
        let reads: Vec<_> = some.iter().map(|(_, kept)| read_file(&deep, kept)).collect();
        for ((table, _), events) in some.iter().zip(join_all(reads).await) {
            rejects.entry(*table).or_default().extend(events?);
        }
    }
    Ok(rejects)
}

/// The events of a [`RejectFile`]. `None` if it is lost or damaged.
pub(crate) async fn fetch<T: DeserializeOwned>(deep: &DeepStore, file: FileRef) -> Result<Option<Vec<T>>, QueryError> {
    match deep.fetch_unchecked(file).await {
        Ok(bytes) => Ok(RejectFile::decode(&bytes, &file)),
        Err(FetchError::Damaged(_)) => Ok(None),
        Err(FetchError::Unavailable(why)) => Err(QueryError::Unavailable(format!("deep storage: {why}"))),
    }
}

/// The events of one file. A file that is lost or damaged gives one entry that says so.
async fn read_file(deep: &DeepStore, kept: &KeptRejects) -> Result<Vec<Reject>, QueryError> {
    let KeptRejects { rejects: RejectFile { file, events }, partition, offsets, .. } = kept;
    Ok(fetch(deep, *file).await?.unwrap_or_else(|| {
        let reason =
            format!("deep storage has lost {events} rejected events from here on, in {}", file.object().path());
        vec![Reject { partition: *partition, offset: offsets.start, reason, sample: String::new() }]
    }))
}
