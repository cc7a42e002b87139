//! The copies of segments on this server's own disk. An *original* is the same file in deep storage.
//!
//! A copy is checked in full when it is fetched, against the catalog's checksum when it is opened, and page by
//! page as it is first read. A mapping shows later writes to its file, so its fingerprint is checked around each use.
//! Rot leaves no such trace, so each scan also checks the bytes that it has read.

use crate::{Config, extra_copies::ExtraCopies, written::WrittenFiles};
use baton_holder::{DeepStore, FetchError, WantedFile};
use baton_segment::Segment;
use baton_storage::{DirStore, Store, StoreError};
use baton_types::{Budget, Env, EnvExt, FileId, FileRef};
use bytes::Bytes;
use foldhash::fast::FixedState;
use futures::TryFutureExt;
use metrics::{counter, gauge};
use parking_lot::Mutex;
use quick_cache::{
    Weighter,
    sync::{Cache, DefaultLifecycle},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    ops::Bound,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    sync::{Semaphore, SetOnce, oneshot},
    time::{Instant, sleep, timeout},
};

/// A disk that takes longer than this to list or open a file is reported as failing.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);
const LIST_PAUSE: Duration = Duration::from_millis(500);
/// A failure of the disk is reported for this long.
const PROBLEM_SHOWN_FOR: Duration = Duration::from_secs(30);
/// The most files that are fetched at once to be held. Each is in memory whole, so there are fewer if the files are
/// large.
const FETCHES_AT_ONCE: u64 = 8;
/// The most originals that are checked at once before their spare copies are released. A server that is back after a
/// long absence has many of those, and handoffs must not wait for them.
const CHECKS_AT_ONCE: usize = 4;
/// The most extra copies that are fetched at once.
const EXTRA_FETCHES_AT_ONCE: u64 = 4;
/// The metadata of extra copies may take the open files' memory divided by this.
const EXTRA_METADATA_SHARE: u64 = 4;
/// Files share this many locks, by their ids. That is enough for two files that are being changed seldom to share one.
const LOCKS: usize = 256;
const SPILL_FOLDER: &str = "spilled";

/// Why a file could not be opened, held, repaired or released. Brokers and coordinators show the text after the
/// server's name.
#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error("it does not hold {0}")]
    NotHeld(FileId),
    /// The copy was intact when it was read, but was no longer on the disk a moment later.
    #[error("its copy has just gone")]
    Vanished,
    #[error("the server is stopping")]
    Stopping,
    /// The disk failed, or deep storage did while an original was being restored.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The copy's bytes are not the segment that was asked for.
    #[error(transparent)]
    Damaged(#[from] baton_segment::Error),
    /// The original could not be fetched.
    #[error("deep storage: {0}")]
    Fetch(FetchError),
    /// The copy or its original could not be read, so it is not known to be intact.
    #[error(transparent)]
    Unverified(FetchError),
}

/// A copy that is open.
pub struct MappedSegment {
    pub segment: Segment,
    path: String,
    /// The file's fingerprint from before it was mapped. If it differs later, something has written to the file.
    fingerprint: Option<u64>,
}

impl MappedSegment {
    /// Its metadata, and its bytes if it is too small to be mapped.
    pub fn memory_bytes(&self) -> u64 {
        let size = self.segment.bytes().len() as u64;
        self.segment.metadata_bytes() + if DirStore::maps(size) { 0 } else { size }
    }
}

/// A file weighs the memory that it takes. A mapped one weighs at least its share, which bounds their number.
#[derive(Clone)]
struct ByMetadata {
    bytes_per_file: u64,
}

impl Weighter<FileId, Arc<MappedSegment>> for ByMetadata {
    fn weight(&self, _: &FileId, mapped: &Arc<MappedSegment>) -> u64 {
        let is_mapped = DirStore::maps(mapped.segment.bytes().len() as u64);
        (mapped.memory_bytes() + mapped.segment.checksum_bytes()).max(if is_mapped { self.bytes_per_file } else { 0 })
    }
}

/// Fetches, opens, repairs and deletes this server's copies.
pub struct SegmentCache {
    env: Arc<dyn Env>,
    disk: Arc<dyn Store>,
    deep: DeepStore,
    /// The files on the disk that are not known to be damaged. Set once the disk has been listed.
    files: SetOnce<Mutex<BTreeSet<FileId>>>,
    /// Files that are not among `files`, but of which a failed write or deletion may have left something on the disk.
    in_doubt: Mutex<BTreeMap<FileId, WantedFile>>,
    open: Cache<FileId, Arc<MappedSegment>, ByMetadata, FixedState>,
    /// Whoever writes or deletes a file holds the lock that its id picks.
    locks: Vec<tokio::sync::Mutex<()>>,
    /// The memory of the files that are being fetched to be held.
    fetches: Budget,
    /// The memory of the originals that are being checked, restored or fetched as extra copies. It is apart so that handoffs do not wait for it.
    originals: Budget,
    checks: Arc<Semaphore>,
    /// The latest hold of each file since this start, so that an older release which arrives late does not undo it. An
    /// entry is written under the file's lock, and forgotten with the file.
    holds: Mutex<BTreeMap<FileId, CommandOrder>>,
    /// The inputs of the running jobs. An entry is dead once its job has dropped the other end.
    job_inputs: Mutex<Vec<Weak<BTreeSet<FileId>>>>,
    problem: Mutex<Option<(Instant, String)>>,
    pub extra: Mutex<ExtraCopies>,
    pub written: Mutex<WrittenFiles>,
}

/// The order in which holds and releases were decided.
type CommandOrder = (baton_types::Epoch, u64);

impl SegmentCache {
    pub fn start(env: Arc<dyn Env>, disk: Arc<dyn Store>, deep: DeepStore, config: &Config) -> Arc<Self> {
        let open_files = config.open_files;
        let weighter = ByMetadata { bytes_per_file: (config.open_file_bytes / open_files as u64).max(1) };
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        let segment_cache = Arc::new(Self {
            env,
            disk,
            deep,
            files: SetOnce::new(),
            in_doubt: Mutex::default(),
            holds: Mutex::default(),
            job_inputs: Mutex::default(),
            open: Cache::with(open_files, config.open_file_bytes, weighter, hasher, lifecycle),
            locks: (0..LOCKS).map(|_| tokio::sync::Mutex::default()).collect(),
            fetches: Budget::new(config.fetch_bytes / 3 * 2),
            originals: Budget::new(config.fetch_bytes / 3),
            checks: Arc::new(Semaphore::new(CHECKS_AT_ONCE)),
            problem: Mutex::default(),
            written: Mutex::default(),
            extra: ExtraCopies::new(config.open_file_bytes / EXTRA_METADATA_SHARE).into(),
        });
        segment_cache.env.start(segment_cache.clone().list());
        segment_cache
    }

    /// Lists the disk. It reads names only, so that a start is quick however many files there are.
    async fn list(self: Arc<Self>) {
        let paths = loop {
            match self.on_disk(self.disk.list(FileId::FOLDER)).await {
                Ok(paths) => break paths,
                Err(_) => sleep(LIST_PAUSE).await,
            }
        };
        for left_by_a_crash in self.on_disk(self.disk.list(SPILL_FOLDER)).await.unwrap_or_default() {
            _ = self.on_disk(self.disk.delete(&left_by_a_crash)).await;
        }
        _ = self.files.set(Mutex::new(paths.iter().filter_map(|path| path.parse().ok()).collect()));
    }

    /// The same file, mapped from the disk instead of held in memory. It has no name, so it goes with its last user.
    pub async fn spill(self: &Arc<Self>, file: FileRef, segment: &Segment) -> Result<MappedSegment, CopyError> {
        let this = self.clone();
        let bytes = segment.bytes().clone();
        let (done, outcome) = oneshot::channel();
        self.env.start(async move {
            let path = format!("{SPILL_FOLDER}/{:016x}", this.env.random());
            let mapped = this.disk.create(&path, bytes).and_then(|()| this.disk.get(&path)).await;
            _ = this.on_disk(this.disk.delete(&path)).await;
            _ = done.send(mapped.map(|mapped| (mapped, path)));
        });
        let (bytes, path) = outcome.await.map_err(|_| CopyError::Stopping)??;
        let fingerprint = self.disk.fingerprint(&path);
        let segment = Segment::open_mapped(bytes, &file)?;
        Ok(MappedSegment { segment, path, fingerprint })
    }

    /// Begins an extra copy, unless the file is here, on its way, or has no room, or deep storage is overloaded. The receiver hears when that has ended.
    pub fn start_extra_copy(self: &Arc<Self>, file: FileRef) -> Option<oneshot::Receiver<()>> {
        if self.has(file.id) || self.deep.is_under_pressure() || !self.extra.lock().begin(file) {
            return None;
        }
        let this = self.clone();
        let (done, ended) = oneshot::channel();
        self.env.start(async move {
            let _memory = this.originals.reserve(file.bytes.max(this.originals.total() / EXTRA_FETCHES_AT_ONCE)).await;
            let mapped = match this.deep.fetch(WantedFile::Exactly(file)).await {
                Ok(segment) => this.spill(file, &segment).await,
                Err(error) => Err(CopyError::Fetch(error)),
            };
            let mapped = mapped.inspect_err(|why| tracing::debug!(file = %file.id, %why, "cannot make an extra copy"));
            counter!("baton_server_extra_copies_total").increment(mapped.is_ok().into());
            this.extra.lock().finish(file, mapped.ok().map(Arc::new));
            _ = done.send(());
        });
        Some(ended)
    }

    fn extra_copy(&self, file: &FileRef) -> Option<Arc<MappedSegment>> {
        let mapped = self.extra.lock().get(file)?;
        if !self.is_unchanged(&mapped) {
            self.extra.lock().discard(file);
            return None;
        }
        Some(mapped)
    }

    async fn on_disk<T>(&self, call: impl Future<Output = Result<T, StoreError>>) -> Result<T, StoreError> {
        let result = timeout(DISK_TIMEOUT, call).await;
        let result = result.unwrap_or_else(|_| Err(StoreError::Failed("it does not answer".into())));
        if let Err(StoreError::Failed(why) | StoreError::Unreadable(why)) = &result {
            self.report_disk_failure(why);
        }
        result
    }

    /// Waits for a write however long it takes, but reports the disk for as long as the write is overdue.
    async fn watched<T>(&self, write: impl Future<Output = T>) -> T {
        let mut write = pin!(write);
        loop {
            match timeout(DISK_TIMEOUT, &mut write).await {
                Ok(outcome) => return outcome,
                Err(_) => self.report_disk_failure("a write does not end"),
            }
        }
    }

    fn report_disk_failure(&self, why: &str) {
        tracing::error!(why, "the disk is failing");
        *self.problem.lock() = Some((Instant::now(), format!("its disk is full or failing: {why}")));
    }

    pub fn problem(&self) -> Option<String> {
        gauge!("baton_server_files").set(self.files.get().map_or(0, |files| files.lock().len()) as f64);
        self.problem.lock().clone().filter(|(since, _)| since.elapsed() < PROBLEM_SHOWN_FOR).map(|(_, problem)| problem)
    }

    pub async fn inventory(&self) -> Vec<FileId> {
        self.files.wait().await.lock().iter().copied().collect()
    }

    pub fn has(&self, id: FileId) -> bool {
        self.files.get().is_some_and(|files| files.lock().contains(&id))
    }

    /// The next file in order, going round.
    pub async fn after(&self, id: FileId) -> Option<FileId> {
        let files = self.files.wait().await.lock();
        files.range((Bound::Excluded(id), Bound::Unbounded)).next().or(files.first()).copied()
    }

    /// The copy of `file`, if it is open already and has not been written to.
    pub fn opened(&self, file: &FileRef) -> Option<Arc<MappedSegment>> {
        let own = self.open.get(&file.id).filter(|it| it.segment.file_ref(file.id) == *file && self.is_unchanged(it));
        own.or_else(|| if self.has(file.id) { None } else { self.extra_copy(file) })
    }

    pub fn is_unchanged(&self, mapped: &MappedSegment) -> bool {
        self.disk.fingerprint(&mapped.path) == mapped.fingerprint
    }

    /// Maps this server's copy of a file. A copy that cannot be opened is checked and fetched again in the background.
    pub async fn open(self: &Arc<Self>, file: FileRef) -> Result<Arc<MappedSegment>, CopyError> {
        if !self.has(file.id) {
            return Err(CopyError::NotHeld(file.id));
        }
        let path = file.id.path();
        let fingerprint = self.disk.fingerprint(&path);
        let segment = match self.on_disk(self.disk.get(&path)).await {
            // Reading the footer may wait for the disk.
            Ok(bytes) => self.env.compute(move || Segment::open_mapped(bytes, &file)).await.map_err(CopyError::Damaged),
            Err(error) => Err(CopyError::Store(error)),
        };
        let segment = segment.inspect_err(|_| self.suspect(file))?;
        let mapped = Arc::new(MappedSegment { segment, path, fingerprint });
        self.open.insert(file.id, mapped.clone());
        // A mapping that outlived a release would keep the file's space.
        if !self.has(file.id) {
            self.open.remove(&file.id);
        }
        Ok(mapped)
    }

    /// Stops using a copy at once, and has it checked and, if need be, fetched again.
    pub fn suspect(self: &Arc<Self>, file: FileRef) {
        self.extra.lock().discard(&file);
        if self.forget(file.id) {
            let this = self.clone();
            self.env.start(async move { _ = this.install(WantedFile::Exactly(file), None).await });
        }
    }

    /// Stops listing and using a copy, but leaves it on the disk. Returns whether it was listed.
    fn forget(&self, id: FileId) -> bool {
        let had = self.files.get().is_some_and(|files| files.lock().remove(&id));
        self.open.remove(&id);
        had
    }

    /// Makes sure that there is a verified copy here, and one in deep storage: other holders may be released next. Only the
    /// first hold of a file that this server has just written does not look at deep storage.
    pub async fn hold(self: &Arc<Self>, wanted: WantedFile, turn: CommandOrder) -> Result<(), CopyError> {
        let this = self.clone();
        let fetched = self.run_uncancellable(async move { this.install(wanted, Some(turn)).await }).await?;
        if fetched { Ok(()) } else { self.repair(wanted, ready(true)).await.map(drop) }
    }

    /// Runs `work` to its end even if the caller is cancelled, so that a file's lock is not let go before the disk has
    /// done its part.
    async fn run_uncancellable<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, CopyError>> + Send + 'static,
    ) -> Result<T, CopyError> {
        let (done, outcome) = oneshot::channel();
        self.env.start(async move { _ = done.send(work.await) });
        outcome.await.unwrap_or(Err(CopyError::Stopping))
    }

    /// Makes sure that the disk has a verified and synced copy. Returns whether the file had to be fetched.
    async fn install(&self, wanted: WantedFile, hold: Option<CommandOrder>) -> Result<bool, CopyError> {
        let id = wanted.id();
        let files = self.files.wait().await;
        let _file_lock = self.lock(id).lock().await;
        let lack = wanted.read(&*self.env, &*self.disk).await.err();
        if let Some(error) = &lack {
            self.forget(id);
            self.in_doubt.lock().insert(id, wanted);
            let size = wanted.size().unwrap_or(u64::MAX);
            let _memory = self.fetches.reserve(size.max(self.fetches.total() / FETCHES_AT_ONCE)).await;
            let own = self.written.lock().take(id).filter(|(file, _)| wanted == WantedFile::Exactly(*file));
            let bytes = match own {
                Some((file, bytes)) => {
                    counter!("baton_server_kept_bytes_total").increment(file.bytes);
                    bytes
                }
                None => self.deep.fetch(wanted).await.map_err(CopyError::Fetch)?.bytes().clone(),
            };
            // Writing a large file takes as long as it takes: the caller has the deadline.
            let written = match self.watched(self.disk.create(&id.path(), bytes.clone())).await {
                Err(StoreError::Exists(_)) => {
                    tracing::warn!(%error, "replacing a damaged copy");
                    counter!("baton_server_damaged_files_total").increment(1);
                    self.disk.restore(&id.path(), bytes).await
                }
                written => written,
            };
            written.inspect_err(|error| self.report_disk_failure(&error.to_string()))?;
        } else {
            // Its write may have failed, or its writer died, before the folder was synced. Creating it again syncs that.
            match self.disk.create(&id.path(), Bytes::new()).await {
                Err(StoreError::Exists(_)) => {}
                other => {
                    self.forget(id);
                    self.in_doubt.lock().insert(id, wanted);
                    return Err(other.err().map_or(CopyError::Vanished, CopyError::Store));
                }
            }
        }
        self.in_doubt.lock().remove(&id);
        files.lock().insert(id);
        if let Some(turn) = hold {
            self.holds.lock().entry(id).and_modify(|latest| *latest = turn.max(*latest)).or_insert(turn);
        }
        Ok(lack.is_some())
    }

    /// No release deletes these files until the result is dropped. A job could not tell such a deletion from damage.
    pub fn keep_for_job(&self, files: BTreeSet<FileId>) -> Arc<BTreeSet<FileId>> {
        let (files, mut job_inputs) = (Arc::new(files), self.job_inputs.lock());
        job_inputs.retain(|inputs| inputs.strong_count() > 0);
        job_inputs.push(Arc::downgrade(&files));
        files
    }

    /// Deletes a copy, unless a later hold or a running job needs it. If the file is still `in_use`, this may be its
    /// last good copy, so the original is checked first, and restored if it is damaged.
    pub async fn release(
        self: &Arc<Self>,
        id: FileId,
        in_use: Option<WantedFile>,
        turn: CommandOrder,
    ) -> Result<(), CopyError> {
        // A release that is still waiting here is cancelled with its caller. The coordinator then asks again.
        let check = if in_use.is_some() { Some(self.checks.clone().acquire_owned().await) } else { None };
        let this = self.clone();
        self.run_uncancellable(async move {
            let _until_done = check;
            this.files.wait().await;
            let _file_lock = this.lock(id).lock().await;
            if this.holds.lock().get(&id).is_some_and(|held| *held > turn) {
                return Ok(());
            }
            if let Some(wanted) = in_use {
                match wanted.read(&*this.env, &*this.disk).await {
                    Ok(ours) => this.back_up(wanted, ours, ready(true)).await?,
                    Err(FetchError::Damaged(_)) => {}
                    Err(error @ FetchError::Unavailable(_)) => return Err(CopyError::Unverified(error)),
                }
            }
            {
                let job_inputs = this.job_inputs.lock();
                // The coordinator finds the file in a later inventory, and asks again.
                if job_inputs.iter().filter_map(Weak::upgrade).any(|inputs| inputs.contains(&id)) {
                    return Ok(());
                }
                // The file is forgotten before it is deleted, so that a scan which sees the file go does not fetch it
                // again.
                this.forget(id);
            }
            this.in_doubt.lock().insert(id, WantedFile::Named(id));
            this.delete(id).await
        })
        .await
    }

    async fn delete(&self, id: FileId) -> Result<(), CopyError> {
        // This has no timeout: a deletion that was given up on could take a copy that has been acknowledged since.
        self.disk.delete(&id.path()).await.inspect_err(|error| self.report_disk_failure(&error.to_string()))?;
        self.in_doubt.lock().remove(&id);
        self.holds.lock().remove(&id);
        Ok(())
    }

    /// Deletes what failures have left behind, unless it is a good copy: that goes in the inventory, for the coordinator
    /// to keep or release.
    pub async fn resolve_in_doubt(&self) {
        let (files, doubts) = (self.files.wait().await, self.in_doubt.lock().clone());
        for (id, wanted) in doubts {
            let Ok(_file_lock) = self.lock(id).try_lock() else { continue };
            match wanted.read(&*self.env, &*self.disk).await {
                _ if !self.in_doubt.lock().contains_key(&id) => {}
                Ok(_) => {
                    self.in_doubt.lock().remove(&id);
                    files.lock().insert(id);
                }
                Err(FetchError::Damaged(_)) => _ = self.delete(id).await,
                Err(FetchError::Unavailable(_)) => {}
            }
        }
    }

    fn lock(&self, id: FileId) -> &tokio::sync::Mutex<()> {
        &self.locks[id.nonce as usize % LOCKS]
    }

    /// Checks a file here and in deep storage, and repairs either copy from the other. Returns its size. The original is
    /// restored only if `is_in_use`, which is awaited after the damage has been seen.
    pub async fn repair(&self, wanted: WantedFile, is_in_use: impl Future<Output = bool>) -> Result<u64, CopyError> {
        let id = wanted.id();
        let ours = wanted.read(&*self.env, &*self.disk).await;
        if !self.has(id) {
            return Err(CopyError::NotHeld(id));
        }
        let size = ours.as_ref().map_or(0, |segment| segment.bytes().len() as u64);
        match ours {
            Ok(ours) => self.back_up(wanted, ours, is_in_use).await,
            Err(_) => self.install(wanted, None).await.map(drop),
        }
        .map(|()| size)
    }

    /// Checks only this server's copy, and fetches it again if it is damaged. Returns its size.
    pub async fn repair_copy(&self, id: FileId) -> Result<u64, CopyError> {
        match WantedFile::Named(id).read(&*self.env, &*self.disk).await {
            Ok(ours) => Ok(ours.bytes().len() as u64),
            Err(_) => self.repair(WantedFile::Named(id), ready(false)).await,
        }
    }

    /// Checks a file in deep storage, whether or not this server holds it.
    pub async fn check_original(&self, file: FileRef) -> Result<(), FetchError> {
        let _memory = self.originals.reserve(file.bytes).await;
        self.deep.fetch(WantedFile::Exactly(file)).await.map(drop)
    }

    /// Checks the original, and restores it from our copy if it is damaged. `Ok` only if deep storage has a good copy
    /// afterwards.
    async fn back_up(
        &self,
        wanted: WantedFile,
        ours: Segment,
        is_in_use: impl Future<Output = bool>,
    ) -> Result<(), CopyError> {
        let id = wanted.id();
        let _memory = self.originals.reserve(ours.decoded_bytes()).await;
        let theirs = self.deep.fetch(wanted).await;
        if !matches!(theirs, Err(FetchError::Damaged(_))) {
            return theirs.map(drop).map_err(CopyError::Unverified);
        }
        // Garbage is gone for good reason, and may hold erased rows.
        if !is_in_use.await || !self.has(id) && matches!(wanted, WantedFile::Named(_)) {
            return Err(CopyError::NotHeld(id));
        }
        self.deep.restore(id, &ours).await.map_err(CopyError::Store)
    }
}
