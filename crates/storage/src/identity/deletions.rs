//! Keeps a deletion that is on its way during a takeover from taking a file that the new owner needs.
//!
//! No store can make a deletion depend on another file, so such a deletion cannot be stopped. But a node announces its
//! deletions before it reads the owner, and a takeover reads the announcements after it has replaced the owner. Either
//! the node sees the takeover and deletes nothing, or the takeover sees the announcement and makes spare copies, under
//! names that the former owner never deletes. Those stand in for the files if they go.

use super::{checked_line, read_checked_line};
use crate::{Store, StoreError};
use baton_types::FileId;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

const ANNOUNCEMENTS: &str = "cluster/deleting";
const SPARES: &str = "cluster/spare";
/// After so many failures, deep storage is taken to be full, and only deleting can make room.
const ANNOUNCE_ATTEMPTS: usize = 3;

/// Where this owner's spare copy of a file would be. Only segments can have one, and a cluster's first owner has none.
pub(super) fn spare_path(generation: u64, path: &str) -> Option<String> {
    let name = path.strip_prefix(FileId::FOLDER)?.strip_prefix('/')?;
    (generation > 1).then(|| format!("{SPARES}/{generation}/{name}"))
}

/// The spare copies of these owners, by the paths of their segments.
pub(super) async fn spares(
    deep: &dyn Store,
    generations: RangeInclusive<u64>,
) -> Result<BTreeMap<String, String>, StoreError> {
    let mut spares = BTreeMap::new();
    for folder in generations.filter(|generation| *generation > 1).map(|generation| format!("{SPARES}/{generation}")) {
        spares.extend(deep.list(&folder).await?.into_iter().map(|it| (it.replacen(&folder, FileId::FOLDER, 1), it)));
    }
    Ok(spares)
}

/// The sorted paths of all segments that are there, if only as a spare copy of one of these owners.
pub(super) async fn list_segments(
    deep: &dyn Store,
    generations: RangeInclusive<u64>,
) -> Result<Vec<String>, StoreError> {
    let mut paths = deep.list(FileId::FOLDER).await?;
    paths.extend(spares(deep, generations).await?.into_keys());
    paths.sort();
    paths.dedup();
    Ok(paths)
}

/// Records that these files are about to be deleted, if any is a segment. Returns the announcement's path. The
/// announcement must stay for as long as one of the deletions may still arrive.
pub(super) async fn announce(deep: &dyn Store, paths: &[String]) -> Option<String> {
    if !paths.iter().any(|path| path.starts_with(FileId::FOLDER)) {
        return None;
    }
    let announcement = format!("{ANNOUNCEMENTS}/{:016x}", rand::random::<u64>());
    for _ in 0..ANNOUNCE_ATTEMPTS {
        match deep.create_unique(&announcement, checked_line(&paths)).await {
            Ok(()) | Err(StoreError::Exists(_)) => return Some(announcement),
            Err(error) => tracing::warn!(%error, "cannot announce deletions"),
        }
    }
    None
}

/// Gives a new owner a copy of every file that is announced and still there, and moves the former owners' copies to it.
/// Garbage collection removes those that are not needed.
pub(super) async fn make_spares(deep: &dyn Store, generation: u64) -> Result<(), StoreError> {
    let mut announced = BTreeSet::new();
    for announcement in deep.list(ANNOUNCEMENTS).await? {
        let Some(bytes) = deep.get_if_exists(&announcement).await? else { continue };
        let damaged = || {
            StoreError::Failed(format!(
                "{announcement} is damaged; remove it once no former coordinator can be running"
            ))
        };
        announced.extend(read_checked_line::<Vec<String>>(&bytes).ok_or_else(damaged)?);
    }
    let inherited = spares(deep, 1..=generation - 1).await?;
    let mut sources = inherited.clone();
    let endangered = deep.list(FileId::FOLDER).await?.into_iter().filter(|path| announced.contains(path));
    sources.extend(endangered.map(|path| (path.clone(), path)));
    for (path, source) in sources {
        if let Some((spare, bytes)) = spare_path(generation, &path).zip(deep.get_if_exists(&source).await?) {
            deep.restore(&spare, bytes).await?;
        }
    }
    // A failure is ignored, since it only leaves garbage behind.
    _ = deep.delete_many(&Vec::from_iter(inherited.into_values())).await;
    Ok(())
}
