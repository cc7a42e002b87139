//! The [`Store`] trait, for write-once files that are named by paths with `/` in them, and its implementations.

pub mod bucket;
pub mod deferred;
mod deletion_pace;
pub mod dir;
pub mod foreign;
pub mod lent;
mod listing;
mod mapped;
pub mod memory;
pub mod probe;

use async_trait::async_trait;
use baton_types::Millis;
use bytes::Bytes;
use futures::future::join_all;
use std::ops::Range;

/// How many deletions run at a time, in a store that has no request to delete several files.
const DELETES_AT_ONCE: usize = 8;

/// Why a call to a store or to a sequence failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StoreError {
    #[error("{0} does not exist")]
    NotFound(String),
    #[error("{0} already exists")]
    Exists(String),
    /// Reading this file fails again and again, while the store works for others. That is how a bad sector shows.
    #[error("{0}")]
    Unreadable(String),
    /// The store has refused a read because it gets too many, and wants fewer.
    #[error("{0}")]
    SlowDown(String),
    /// For a write the outcome is unknown: it may have happened, or may yet happen.
    #[error("{0}")]
    Failed(String),
}

/// The file whose time of writing tells a store's clock.
const CLOCK_FILE: &str = "probe/clock";

/// Follows the error of a write to deep storage. Stores have no common way to say that they are full.
pub(crate) const WRITE_ADVICE: &str =
    "If deep storage is full, free some space there or enlarge it; Baton then goes on by itself";

/// Deep storage, or a node's own disk. Any call may hang, so callers set their own deadlines.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// Writes a new file, whole or not at all. On `Ok` or `Exists`, the file of that name survives a loss of power.
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError>;

    /// Like `create`, for a name that nobody ever gives to other bytes. The store need not look whether the file
    /// exists, so this takes no conditional write, and a request that is sent twice does not collide with itself.
    async fn create_unique(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.create(path, bytes).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError>;

    async fn get_if_exists(&self, path: &str) -> Result<Option<Bytes>, StoreError> {
        match self.get(path).await {
            Err(StoreError::NotFound(_)) => Ok(None),
            bytes => bytes.map(Some),
        }
    }

    /// Like `get`, for a caller that verifies the bytes. An unreadable file gives none, and so counts as damaged.
    async fn get_or_damaged(&self, path: &str) -> Result<Bytes, StoreError> {
        match self.get(path).await {
            Err(StoreError::Unreadable(_)) => Ok(Bytes::new()),
            bytes => bytes,
        }
    }

    /// Reads as much of `range` as the file has.
    async fn get_range(&self, path: &str, range: Range<usize>) -> Result<Bytes, StoreError> {
        let whole = self.get(path).await?;
        Ok(whole.slice(range.start.min(whole.len())..range.end.min(whole.len())))
    }

    /// The paths of the files directly in `folder`, sorted.
    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError>;

    /// Those paths of [`Self::list`] that sort after `after`, for a folder without folders in it.
    async fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        Ok(self.list(folder).await?.into_iter().filter(|path| path.as_str() > after).collect())
    }

    /// Deletes a file. This also succeeds if the file does not exist.
    async fn delete(&self, path: &str) -> Result<(), StoreError>;

    /// Deletes files in as few requests as the store allows. After an error, any of them may or may not be gone.
    async fn delete_many(&self, paths: &[String]) -> Result<(), StoreError> {
        let mut outcome = Ok(());
        for some in paths.chunks(DELETES_AT_ONCE) {
            outcome = outcome.and(join_all(some.iter().map(|path| self.delete(path))).await.into_iter().collect());
        }
        outcome
    }

    /// Puts back, in one step, the bytes that a damaged or missing file was created with. Repairs may race or arrive
    /// late, and cannot spoil a good copy: they all write what it has.
    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError>;

    /// The time by the store's own clock, if it has one. It writes a small file to find out.
    async fn now(&self) -> Result<Option<Millis>, StoreError> {
        Ok(None)
    }

    /// From now on, every call fails unless `folder` is the very one that it is now. So a directory whose mount is lost
    /// is not taken for an empty store, nor for a copy that lies under the mount point. Buckets need nothing.
    async fn anchor(&self, _folder: &str) -> Result<(), StoreError> {
        Ok(())
    }

    /// What the store has lately refused to do and what would end that, for an operator. Only deep storage keeps track.
    fn problems(&self) -> Vec<String> {
        Vec::new()
    }

    /// Changes when anything writes to the file, so bytes that `get` has mapped are as they were while it stays the
    /// same. `None` if the file is gone, and always in stores that map nothing. It takes about a microsecond.
    fn fingerprint(&self, _path: &str) -> Option<u64> {
        None
    }
}
