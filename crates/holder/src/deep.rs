//! Segments in deep storage. Every call has a deadline, and no whole file is handed out unverified.

use crate::{
    pack::{Pack, PackReader},
    query_reads::QueryReads,
    timeout::with_timeout,
    write_waits::WriteWaits,
};
use baton_segment::Segment;
use baton_storage::{Store, StoreError};
use baton_types::{Env, EnvExt, FileId, FileRef};
use bytes::Bytes;
use metrics::counter;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// The size that is assumed, for the timeout, of a file whose size is not known.
const ASSUMED_FILE_BYTES: u64 = 256 << 20;
/// How many packed files are verified at once. Each takes a thread, and one pack can bring hundreds at the same moment.
const PACK_CHECKS_AT_ONCE: usize = 4;

/// Why a file could not be fetched.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum FetchError {
    /// The file is missing, unreadable or fails its checksums. Asking again will not help until somebody restores it.
    #[error("{0}")]
    Damaged(String),
    /// The store failed or did not answer, which says nothing about the file.
    #[error("{0}")]
    Unavailable(String),
}

impl From<StoreError> for FetchError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::NotFound(_) | StoreError::Unreadable(_) => Self::Damaged(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

/// A file to fetch, and as much as is known of its contents. A server that has restarted knows only its files' names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WantedFile {
    /// The file must have this size and checksum.
    Exactly(FileRef),
    /// The file must be a segment that matches its own checksums.
    Named(FileId),
}

impl WantedFile {
    pub fn id(self) -> FileId {
        match self {
            Self::Exactly(FileRef { id, .. }) | Self::Named(id) => id,
        }
    }

    pub fn size(self) -> Option<u64> {
        match self {
            Self::Exactly(file) => Some(file.bytes),
            Self::Named(_) => None,
        }
    }

    /// Reads the file from an object of its own in any store, and checks every byte.
    pub async fn read(self, env: &dyn Env, store: &dyn Store) -> Result<Segment, FetchError> {
        let (id, size) = (self.id(), self.size().unwrap_or(ASSUMED_FILE_BYTES));
        self.verify(env, with_timeout(size, store.get(&id.path())).await?).await
    }

    async fn verify(self, env: &dyn Env, bytes: Bytes) -> Result<Segment, FetchError> {
        let verified = env.compute(move || {
            let segment = match self {
                Self::Exactly(file) => Segment::open(bytes, &file),
                Self::Named(_) => Segment::from_bytes(bytes),
            }?;
            segment.verify_checksums().map(|()| segment)
        });
        verified.await.map_err(|error| FetchError::Damaged(format!("{}: {error}", self.id().path())))
    }
}

/// Reads and writes segments and packs in deep storage.
#[derive(Clone)]
pub struct DeepStore {
    env: Arc<dyn Env>,
    store: Arc<dyn Store>,
    packs: Arc<PackReader>,
    pack_checks: Arc<Semaphore>,
    query_reads: Arc<QueryReads>,
    write_waits: Arc<WriteWaits>,
}

impl DeepStore {
    pub fn new(env: Arc<dyn Env>, store: Arc<dyn Store>) -> Self {
        let pack_checks = Arc::new(Semaphore::new(PACK_CHECKS_AT_ONCE));
        Self {
            packs: PackReader::new(env.clone(), store.clone()),
            pack_checks,
            query_reads: QueryReads::new().into(),
            write_waits: Arc::default(),
            env,
            store,
        }
    }

    /// Whether a write has had to wait for the store within the last `time`. `None` if there has been no write.
    pub fn writes_waited_within(&self, time: Duration) -> Option<bool> {
        self.write_waits.within(time)
    }

    /// See [`baton_wire::Welcome::store_pressure`].
    pub fn set_pressure(&self, pressure: u8) {
        self.query_reads.set_pressure(pressure.into());
    }

    /// Whether fetches that can be done without should be left undone.
    pub fn is_under_pressure(&self) -> bool {
        self.query_reads.pressure() > 0
    }

    /// Writes a segment. After a failure, the caller must use a new id, since the old write may yet take effect.
    pub async fn put(&self, id: FileId, segment: &Segment) -> Result<(), StoreError> {
        self.put_object(id, segment.bytes().clone()).await
    }

    /// Writes a pack. After a failure, the caller must make a new pack, with a new id.
    pub async fn put_pack(&self, pack: Pack) -> Result<(), StoreError> {
        self.put_object(pack.id(), pack.into_bytes()).await
    }

    /// Writes a file that need not be a segment. After a failure, the caller must use a new id.
    pub async fn put_object(&self, id: FileId, bytes: Bytes) -> Result<(), StoreError> {
        let size = bytes.len() as u64;
        let write = self.write_waits.begin(size);
        with_timeout(size, self.store.create(&id.path(), bytes)).await?;
        write.succeed();
        counter!("baton_deep_written_bytes_total").increment(size);
        Ok(())
    }

    /// Fetches a whole segment, and verifies every byte of it.
    pub async fn fetch(&self, wanted: WantedFile) -> Result<Segment, FetchError> {
        let segment = match wanted {
            WantedFile::Exactly(file) if file.packed.is_some() => self.fetch_packed(file).await,
            _ => wanted.read(&*self.env, &*self.store).await,
        }?;
        counter!("baton_deep_read_bytes_total").increment(segment.bytes().len() as u64);
        Ok(segment)
    }

    /// As [`Self::fetch`], for a small file that a query waits for.
    pub async fn fetch_for_query(&self, file: FileRef) -> Result<Segment, FetchError> {
        let (wanted, path) = (WantedFile::Exactly(file), file.id.path());
        if file.packed.is_some() {
            return self.fetch(wanted).await;
        }
        let bytes = self.query_reads.read(&*self.env, file.bytes, || self.store.get(&path)).await?;
        counter!("baton_deep_read_bytes_total").increment(bytes.len() as u64);
        wanted.verify(&*self.env, bytes).await
    }

    /// A pack is never written again, so the repaired copy of a file that is damaged there is an object of its own.
    async fn fetch_packed(&self, file: FileRef) -> Result<Segment, FetchError> {
        let wanted = WantedFile::Exactly(file);
        let from_pack = async {
            let bytes = self.packs.read(file).await?;
            let _thread = self.pack_checks.acquire().await;
            wanted.verify(&*self.env, bytes).await
        };
        match from_pack.await {
            Err(FetchError::Damaged(damage)) => match wanted.read(&*self.env, &*self.store).await {
                Err(FetchError::Damaged(_)) => {
                    Err(FetchError::Damaged(format!("in the pack {}: {damage}", file.object().path())))
                }
                repaired => repaired,
            },
            fetched => fetched,
        }
    }

    /// Fetches a small file that is not a segment. The caller must check its checksum.
    pub async fn fetch_unchecked(&self, file: FileRef) -> Result<Bytes, FetchError> {
        Ok(self.packs.read(file).await?)
    }

    /// Fetches exactly this range of a file, for a query. The caller must compare the bytes with their checksums.
    pub async fn fetch_range(&self, id: FileId, range: Range<u64>) -> Result<Bytes, FetchError> {
        let (path, size) = (id.path(), range.end - range.start);
        let request = || self.store.get_range(&path, range.start as usize..range.end as usize);
        let bytes = self.query_reads.read(&*self.env, size, request).await?;
        counter!("baton_deep_read_bytes_total").increment(bytes.len() as u64);
        counter!("baton_deep_range_bytes_total").increment(bytes.len() as u64);
        counter!("baton_deep_range_requests_total").increment(1);
        if bytes.len() as u64 == size { Ok(bytes) } else { Err(FetchError::Damaged(format!("{path} is cut off"))) }
    }

    /// Puts our copy in the place of a file that [`Self::fetch`] found damaged, and reads it back. The caller must
    /// know that the file is in use: garbage may hold erased rows.
    pub async fn restore(&self, id: FileId, ours: &Segment) -> Result<(), StoreError> {
        // Our copy may have been damaged on disk since it was checked, or during the write. So it is copied and verified first.
        let ours = ours.clone();
        let copied = self.env.background(move || {
            let copy = Segment::open(ours.bytes().to_vec().into(), &ours.file_ref(id))?;
            copy.verify().map(|()| copy)
        });
        let good = copied.await.map_err(|error| StoreError::Failed(format!("our own copy is damaged too: {error}")))?;
        with_timeout(good.bytes().len() as u64, self.store.restore(&id.path(), good.bytes().clone())).await?;
        // Ours may be the last good copy, and is given up on the strength of this.
        let read_back = WantedFile::Exactly(good.file_ref(id)).read(&*self.env, &*self.store).await;
        read_back.map_err(|error| StoreError::Failed(format!("a restored file cannot be read back: {error}")))?;
        tracing::warn!(file = %id, "restored a damaged or missing file in deep storage");
        counter!("baton_deep_restored_files_total").increment(1);
        Ok(())
    }
}
