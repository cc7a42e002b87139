//! Deep storage as a running node sees it: writable only while the node's catalog owns it.
//!
//! Before it deletes or replaces a file, the guard reads the owner again. So a node that was paused for any length of
//! time, with a list of files to delete, finds the takeover before it acts. A new file harms nobody, so for those the
//! guard goes by what it read last. A lost mount is noticed by the store itself, at each call ([`Store::anchor`]).

use super::{
    Identity, Mismatch, Owner, deletions,
    pulse::{PULSE_INTERVAL, Pulse, Pulses},
};
use crate::{EtcdSequence, Store, StoreError, store::WRITE_ADVICE};
use async_trait::async_trait;
use baton_types::{FileId, Format, Millis};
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
/// One in this many of those reads lists all records, even if nothing seems to have changed.
const WATCHES_PER_LISTING: u64 = 30;
/// Deletions and repairs wait for a read of the owner, so one that hangs is given up after this long.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A read gets twice the time of the one before if that is more, up to this, so that a slow store is not taken for a hung one.
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(20);
/// A client's change is reported as of unknown outcome if deep storage takes longer than this to say that it is still ours.
const FENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A pulse that hangs is given up after this long, so that the next one can be tried.
const PULSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The pauses before a deletion that has failed is sent again. The store's client does not repeat those of segments.
const DELETION_RETRY_PAUSES: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(200), Duration::from_millis(400)];
/// Deleting this tests whether segments may be deleted.
const NO_SUCH_FILE: &str = "segments/none";
/// How long a failed write is reported, unless one succeeds. A node may have had nothing to write since.
const WRITE_FAILURE_MEMORY: Duration = Duration::from_secs(15);

/// Whether this node's catalog owns deep storage, as of the last read of the owner.
#[derive(Clone, Debug, PartialEq)]
enum Ownership {
    Ours,
    /// The record is gone, as when an empty mount point has taken the place of deep storage. It may come back.
    Missing,
    /// Another catalog owns deep storage, and that is final.
    Lost(Mismatch),
}

/// Wraps deep storage, and refuses writes and deletions unless this node's catalog owns it.
pub struct GuardedStore {
    inner: Arc<dyn Store>,
    identity: Identity,
    /// The catalog, if it is in etcd and this node is a coordinator.
    pub(super) etcd: Option<Arc<EtcdSequence>>,
    ownership: Mutex<Ownership>,
    reads_begun: AtomicU64,
    /// The number of the last read of the owner that succeeded. It is locked during a read.
    last_read: tokio::sync::Mutex<u64>,
    /// How long the last read of the owner took, or ran until it was given up.
    read_time: Mutex<Duration>,
    /// The outcomes of the last write and of the last deletion, if they failed.
    failed_write: Mutex<Option<(StoreError, Instant)>>,
    failed_deletion: Mutex<Option<StoreError>>,
}

impl GuardedStore {
    pub fn new(inner: Arc<dyn Store>, identity: Identity) -> Arc<Self> {
        Self::with_etcd(inner, identity, None)
    }

    /// The guard of a coordinator. Before it deletes, it also makes sure that no copy of its etcd has come into use.
    pub fn with_etcd(inner: Arc<dyn Store>, identity: Identity, etcd: Option<Arc<EtcdSequence>>) -> Arc<Self> {
        Arc::new(Self {
            inner,
            identity,
            etcd,
            ownership: Mutex::new(Ownership::Ours),
            reads_begun: AtomicU64::new(0),
            last_read: tokio::sync::Mutex::new(0),
            read_time: Mutex::default(),
            failed_write: Mutex::new(None),
            failed_deletion: Mutex::new(None),
        })
    }

    /// Returns once another catalog owns this deep storage.
    pub async fn taken_over(&self) -> Mismatch {
        let mut watches = 0u64;
        loop {
            sleep(WATCH_INTERVAL).await;
            watches += 1;
            // Only a further listing can show that they are no longer slow.
            let lists = watches.is_multiple_of(WATCHES_PER_LISTING) || self.is_slow();
            let is_unchanged = !lists && self.looks_unchanged().await;
            if !is_unchanged && let Err(error) = self.read_owner().await {
                tracing::debug!(%error, "cannot read who owns deep storage");
            }
            if let Ownership::Lost(why) = &*self.ownership.lock() {
                return why.clone();
            }
        }
    }

    fn is_slow(&self) -> bool {
        *self.read_time.lock() >= READ_TIMEOUT
    }

    /// Whether our record is there, and none after it. That takes no listing, which costs as much as twelve reads.
    async fn looks_unchanged(&self) -> bool {
        let successor = Identity { generation: self.identity.generation + 1, ..self.identity.clone() };
        let record = async |of: &Identity| self.inner.get_if_exists(&of.owner_path()).await;
        let records = timeout(READ_TIMEOUT, async { tokio::join!(record(&self.identity), record(&successor)) }).await;
        let Ok((Ok(Some(ours)), Ok(None))) = records else { return false };
        super::read_checked_line(&ours).as_ref() == Some(&self.identity) && self.require_ownership().is_ok()
    }

    /// Fails unless a read that begins now shows that no recovery has begun to replace this catalog.
    pub(super) async fn require_unfenced(&self) -> Result<(), StoreError> {
        let why = match timeout(FENCE_TIMEOUT, self.identity.is_fenced(&*self.inner)).await {
            Ok(Ok(false)) => return Ok(()),
            Ok(Ok(true)) => {
                "`baton catalog recover` has begun to replace this catalog; if it was interrupted, run it again".into()
            }
            Ok(Err(error)) => format!("deep storage cannot be read: {error}"),
            Err(_) => "deep storage does not answer".into(),
        };
        Err(StoreError::Failed(why))
    }

    /// Leaves pulses for as long as the process lives, if it has an etcd. `location` is its `--deep-storage`, and
    /// `format` gives the cluster's format as far as it is known.
    pub async fn keep_pulsing(self: Arc<Self>, location: String, format: impl Fn() -> Format) {
        let Some(etcd) = &self.etcd else { return };
        let mut pulse = Pulse::new(location);
        loop {
            let beat = async {
                let checked = self.require_original(etcd).await?;
                pulse.beat(&*self.inner, etcd, &self.identity, checked, format()).await
            };
            if let Ok(Err(error)) = timeout(PULSE_TIMEOUT, beat).await {
                tracing::debug!(%error, "cannot leave a pulse");
            }
            if pulse.has_parted() {
                self.give_up(Mismatch::OldDeepStorage);
            }
            sleep(PULSE_INTERVAL).await;
        }
    }

    /// Ends all writes for good, and has [`Self::taken_over`] return `why`.
    pub(super) fn give_up(&self, why: Mismatch) {
        *self.ownership.lock() = Ownership::Lost(why);
    }

    /// Returns the pulses in deep storage if `etcd` has them all, and otherwise gives up the ownership.
    pub(super) async fn require_original(&self, etcd: &EtcdSequence) -> Result<Pulses, StoreError> {
        let pulses = Pulses::read(&*self.inner, etcd, &self.identity).await?;
        if pulses.is_etcd_old() {
            self.give_up(Mismatch::OldCopy);
        }
        self.require_ownership().map(|()| pulses)
    }

    /// Updates `ownership` by a read that begins after this call does. Calls that wait together share one.
    async fn read_owner(&self) -> Result<(), StoreError> {
        let begun_before = self.reads_begun.load(Ordering::SeqCst);
        let mut last_read = self.last_read.lock().await;
        if *last_read > begun_before {
            return Ok(());
        }
        let this_read = self.reads_begun.fetch_add(1, Ordering::SeqCst) + 1;
        let (started, time_limit) =
            (Instant::now(), (2 * *self.read_time.lock()).clamp(READ_TIMEOUT, MAX_READ_TIMEOUT));
        let owner = timeout(time_limit, Owner::of(&*self.inner)).await;
        *self.read_time.lock() = started.elapsed();
        let owner = owner.map_err(|_| StoreError::Failed("deep storage does not say who owns it".into()))??;
        let mut ownership = self.ownership.lock();
        *ownership = match owner.identity {
            _ if matches!(*ownership, Ownership::Lost(_)) => ownership.clone(),
            _ if owner.generation > self.identity.generation => Ownership::Lost(Mismatch::TakenOver),
            _ if owner.generation < self.identity.generation => Ownership::Missing,
            Some(other) if other != self.identity => Ownership::Lost(Mismatch::TakenOver),
            // One damaged file must not stop a running cluster, and a takeover would have added a record.
            Some(_) | None => Ownership::Ours,
        };
        *last_read = this_read;
        Ok(())
    }

    /// Makes sure that deep storage is still ours. Returns the paths with those of their spare copies.
    async fn permit_deletion(&self, paths: &[String]) -> Result<Vec<String>, StoreError> {
        let spares = deletions::spares(&*self.inner, self.identity.generation..=self.identity.generation).await?;
        let with_spares = paths.iter().chain(paths.iter().filter_map(|path| spares.get(path))).cloned().collect();
        self.read_owner().await?;
        if let Some(etcd) = &self.etcd {
            self.require_original(etcd).await?;
        }
        self.require_ownership().map(|()| with_spares)
    }

    /// Where else to look for a file after this attempt to read it.
    fn spare_for(&self, path: &str, read: &Result<Bytes, StoreError>) -> Option<String> {
        match read {
            Err(StoreError::NotFound(_)) => deletions::spare_path(self.identity.generation, path),
            _ => None,
        }
    }

    pub(super) fn require_ownership(&self) -> Result<(), StoreError> {
        match &*self.ownership.lock() {
            Ownership::Ours => Ok(()),
            Ownership::Missing => Err(StoreError::Failed(format!(
                "--deep-storage no longer has {}, so nothing is written there; mount it again, or put that file back",
                self.identity.owner_path()
            ))),
            Ownership::Lost(why) => Err(StoreError::Failed(why.to_string())),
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
        let read = self.inner.get(path).await;
        let Some(spare) = self.spare_for(path, &read) else { return read };
        self.inner.get_if_exists(&spare).await?.map_or(read, Ok)
    }

    async fn get_range(&self, path: &str, range: Range<usize>) -> Result<Bytes, StoreError> {
        let read = self.inner.get_range(path, range.clone()).await;
        let Some(spare) = self.spare_for(path, &read) else { return read };
        match self.inner.get_range(&spare, range).await {
            Err(StoreError::NotFound(_)) => read,
            from_spare => from_spare,
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        if folder == FileId::FOLDER {
            return deletions::list_segments(&*self.inner, self.identity.generation..=self.identity.generation).await;
        }
        self.inner.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.delete_many(&[path.into()]).await
    }

    async fn delete_many(&self, paths: &[String]) -> Result<(), StoreError> {
        // An announcement is a write, so it must not go to a deep storage that is known not to be ours.
        if self.require_ownership().is_err() {
            self.read_owner().await?;
            self.require_ownership()?;
        }
        // A store that forbids deletions would only fill up with their announcements.
        if self.failed_deletion.lock().is_some() {
            self.inner.delete(NO_SUCH_FILE).await?;
        }
        let mut announcement = deletions::announce(&*self.inner, paths).await;
        let permitted = self.permit_deletion(paths).await;
        if let Ok(with_spares) = &permitted {
            let mut deleted = self.inner.delete_many(with_spares).await;
            for pause in DELETION_RETRY_PAUSES {
                if deleted.is_err() {
                    // The request that has failed may yet be carried out, so its announcement stays.
                    announcement = None;
                    sleep(pause).await;
                    deleted = self.inner.delete_many(with_spares).await;
                }
            }
            *self.failed_deletion.lock() = deleted.clone().err();
            deleted?;
        }
        if let Some(announcement) = announcement {
            _ = self.inner.delete(&announcement).await;
        }
        permitted.map(drop)
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.read_owner().await?;
        self.require_ownership()?;
        self.inner.restore(path, bytes).await
    }

    async fn now(&self) -> Result<Option<Millis>, StoreError> {
        self.require_ownership()?;
        self.inner.now().await
    }

    fn problems(&self) -> Vec<String> {
        let mut problems = Vec::from_iter(self.require_ownership().err().map(|error| error.to_string()));
        problems.extend(self.inner.problems());
        if let Some((error, at)) = &*self.failed_write.lock()
            && at.elapsed() < WRITE_FAILURE_MEMORY
        {
            problems.push(format!("{error}. {WRITE_ADVICE}"));
        }
        if self.is_slow() {
            problems.push(format!(
                "deep storage takes over {} s to list and read its owner, which every deletion waits for. It may only \
                 grow, and keep erased rows, until it answers sooner",
                READ_TIMEOUT.as_secs()
            ));
        }
        if let Some(error) = &*self.failed_deletion.lock() {
            problems.push(format!(
                "{error}. Deep storage only grows until coordinators may delete files there (in S3, s3:DeleteObject)"
            ));
        }
        problems
    }
}
