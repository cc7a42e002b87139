//! Deep storage as a running node sees it: writable only while the node's catalog owns it.
//!
//! Before it deletes or replaces a file, the guard reads the owner again. So a node that was paused for any length of
//! time, with a list of files to delete, finds the takeover before it acts. A new file harms nobody, so for those the
//! guard goes by what it read last.

use super::{Identity, Mismatch, Owner};
use crate::{Store, StoreError, store::WRITE_ADVICE};
use async_trait::async_trait;
use baton_types::Version;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// How often a node reads the owner by itself. A former owner's nodes stop about this long after a takeover.
const WATCH_INTERVAL: Duration = Duration::from_secs(2);
/// Others wait for a read of the owner, so one that hangs is given up.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a failed write is reported, unless one succeeds. A node may have had nothing to write since.
const WRITE_FAILURE_MEMORY: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ownership {
    Ours,
    /// The record is gone, as when an empty mount point has taken the place of deep storage. It may come back.
    Missing,
    /// For good.
    Lost,
}

pub struct GuardedStore {
    inner: Arc<dyn Store>,
    identity: Identity,
    ownership: Mutex<Ownership>,
    reads_begun: AtomicU64,
    /// The number of the last read of the owner that succeeded. It is locked during a read.
    last_read: tokio::sync::Mutex<u64>,
    /// The outcomes of the last write and of the last deletion, if they failed.
    failed_write: Mutex<Option<(StoreError, Instant)>>,
    failed_deletion: Mutex<Option<StoreError>>,
}

impl GuardedStore {
    pub fn new(inner: Arc<dyn Store>, identity: Identity) -> Arc<Self> {
        let (reads_begun, last_read, failed_write, failed_deletion) = Default::default();
        Arc::new(Self {
            inner,
            identity,
            ownership: Mutex::new(Ownership::Ours),
            reads_begun,
            last_read,
            failed_write,
            failed_deletion,
        })
    }

    /// Returns once another catalog owns this deep storage.
    pub async fn taken_over(&self) -> Mismatch {
        loop {
            sleep(WATCH_INTERVAL).await;
            if let Err(error) = self.read_owner().await {
                tracing::debug!(%error, "cannot read who owns deep storage");
            }
            if *self.ownership.lock() == Ownership::Lost {
                return Mismatch::TakenOver;
            }
        }
    }

    /// Notes that the catalog has reached `version`, by which an older copy of it can be told from the original.
    pub async fn record_progress(&self, version: Version) -> Result<(), StoreError> {
        self.require_ownership()?;
        self.inner.restore(&self.identity.progress_path(), version.to_string().into()).await
    }

    /// Updates `ownership` by a read that begins after this call does. Calls that wait together share one.
    async fn read_owner(&self) -> Result<(), StoreError> {
        let begun_before = self.reads_begun.load(Ordering::SeqCst);
        let mut last_read = self.last_read.lock().await;
        if *last_read > begun_before {
            return Ok(());
        }
        let this_read = self.reads_begun.fetch_add(1, Ordering::SeqCst) + 1;
        let owner = timeout(READ_TIMEOUT, Owner::of(&*self.inner)).await;
        let owner = owner.map_err(|_| StoreError::Failed("deep storage does not say who owns it".into()))??;
        let mut ownership = self.ownership.lock();
        *ownership = match owner.identity {
            _ if *ownership == Ownership::Lost || owner.generation > self.identity.generation => Ownership::Lost,
            _ if owner.generation < self.identity.generation => Ownership::Missing,
            Some(other) if other != self.identity => Ownership::Lost,
            // One damaged file must not stop a running cluster, and a takeover would have added a record.
            Some(_) | None => Ownership::Ours,
        };
        *last_read = this_read;
        Ok(())
    }

    fn require_ownership(&self) -> Result<(), StoreError> {
        match *self.ownership.lock() {
            Ownership::Ours => Ok(()),
            Ownership::Missing => Err(StoreError::Failed(format!(
                "--deep-storage no longer has {}, so nothing is written there; mount it again, or put that file back",
                self.identity.owner_path()
            ))),
            Ownership::Lost => Err(StoreError::Failed(Mismatch::TakenOver.to_string())),
        }
    }
}

#[async_trait]
impl Store for GuardedStore {
    /// Roles write segments, whose names are random, and snapshots, whose names decide their contents.
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.require_ownership()?;
        let written = self.inner.create_unique(path, bytes).await;
        *self.failed_write.lock() = match &written {
            Ok(()) | Err(StoreError::Exists(_)) => None,
            Err(error) => Some((error.clone(), Instant::now())),
        };
        written
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        self.inner.get(path).await
    }

    async fn get_range(&self, path: &str, range: Range<usize>) -> Result<Bytes, StoreError> {
        self.inner.get_range(path, range).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.inner.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.delete_many(&[path.into()]).await
    }

    async fn delete_many(&self, paths: &[String]) -> Result<(), StoreError> {
        self.read_owner().await?;
        self.require_ownership()?;
        let deleted = self.inner.delete_many(paths).await;
        *self.failed_deletion.lock() = deleted.clone().err();
        deleted
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.read_owner().await?;
        self.require_ownership()?;
        self.inner.restore(path, bytes).await
    }

    fn problems(&self) -> Vec<String> {
        let mut problems = Vec::from_iter(self.require_ownership().err().map(|error| error.to_string()));
        if let Some((error, at)) = &*self.failed_write.lock()
            && at.elapsed() < WRITE_FAILURE_MEMORY
        {
            problems.push(format!("{error}. {WRITE_ADVICE}"));
        }
        if let Some(error) = &*self.failed_deletion.lock() {
            problems.push(format!(
                "{error}. Deep storage only grows until coordinators may delete files there (in S3, s3:DeleteObject)"
            ));
        }
        problems
    }
}
