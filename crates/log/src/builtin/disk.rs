//! The built-in log's files: how they are written, recovered, read and deleted.
//!
//! ```text
//! log/N.group           the Nth group of appends
//! log/N-RUN.snapshot    the index of the groups before N
//! reserve/BYTES         room for the next snapshot
//! ```
//!
//! Invariant: every group from the newest snapshot's N on exists. Older groups are deleted when nothing in them is needed.
//!
//! Freeing a full disk therefore takes a snapshot, which itself takes room. So appends are written only while a reserve
//! file holds that room, and a snapshot that does not fit deletes the reserve.

use super::{
    format,
    index::{BatchMeta, Group, Index, StoredBatch, TablePartition},
};
use baton_storage::{Store, StoreError};
use baton_types::Env;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

const FOLDER: &str = "log";
const RESERVE_FOLDER: &str = "reserve";
/// The reserve is at least this much larger than the next snapshot, for the file system's own records.
pub const RESERVE_SLACK_BYTES: usize = 256 << 10;
/// The files last written stay in memory up to this size, as each is wanted by the readers of many partitions.
const CACHE_BYTES: usize = 64 << 20;

/// The log's files, and the index of what they hold.
pub struct Disk {
    store: Arc<dyn Store>,
    pub index: Mutex<Index>,
    /// Held from the planning of a group until it has been written, since another write could change its offsets.
    pub writing: tokio::sync::Mutex<()>,
    cache: Mutex<Cache>,
    /// An upper bound on the next snapshot's size.
    snapshot_bytes: AtomicUsize,
    /// The size of the reserve, or 0 if there may be none. It is locked while a group is written, so that no group
    /// takes the room that was freed for a snapshot.
    reserve_bytes: tokio::sync::Mutex<usize>,
}

/// The group files that were written last, by their numbers.
#[derive(Default)]
struct Cache {
    files: BTreeMap<u64, Bytes>,
    oldest_first: VecDeque<u64>,
    bytes: usize,
}

impl Disk {
    /// Reads the newest snapshot and the groups after it, and begins a new run. If the disk is too full to record
    /// that, the log can still be read and released, under the previous run.
    pub async fn recover(env: &dyn Env, store: Arc<dyn Store>) -> Result<Self, StoreError> {
        let paths = store.list(FOLDER).await?;
        let disk = Self {
            store,
            index: Mutex::default(),
            writing: Default::default(),
            cache: Mutex::default(),
            snapshot_bytes: 0.into(),
            reserve_bytes: 0.into(),
        };
        let mut damaged = None;
        let newest_snapshot = paths.iter().rfind(|path| snapshot_number(path).is_some());
        if let Some(path) = newest_snapshot {
            let file = disk.store.get_or_damaged(path).await?;
            match format::decode::<Index>(&file)? {
                Some((mut index, head_bytes)) => {
                    let between = file.get(head_bytes..file.len().saturating_sub(head_bytes)).unwrap_or_default();
                    index.recover_checksums(format::decode(between)?.map(|(checksums, _)| checksums));
                    *disk.index.lock() = index;
                }
                None => damaged = snapshot_number(path),
            }
        }
        let covered = disk.index.lock().next_file;
        for file in paths.iter().filter_map(|path| group_number(path)).filter(|file| *file >= covered) {
            disk.adopt(file).await?;
        }
        // A crash may have come before the last group was synced. That is done now, since a snapshot must not outlive a
        // group that it covers.
        if let Some(last) = paths.iter().rfind(|path| group_number(path) >= Some(covered)) {
            disk.make_durable(last).await?;
        }
        if let Some(number) = damaged {
            tracing::error!("the log's snapshot is damaged; recovered what its groups hold");
            // One number is left out, so that the next snapshot is the newest by name whatever its run.
            let mut index = disk.index.lock();
            let file = index.next_file.max(number) + 1;
            index.lose_files_before(file);
        }
        disk.index.lock().begin_run(env.random());
        if let Err(error) = disk.snapshot().await {
            let has_previous_run = disk.index.lock().previous_run.is_some();
            let Some(path) = newest_snapshot.filter(|_| has_previous_run) else { return Err(error) };
            disk.make_durable(path).await?;
            tracing::warn!(%error, "the log starts, but takes no appends until its disk can be written");
        }
        // Without its mount, the folder would take appends that are hidden once the mount is back.
        disk.store.anchor(FOLDER).await?;
        Ok(disk)
    }

    /// Syncs a file that exists, by creating it again.
    async fn make_durable(&self, path: &str) -> Result<(), StoreError> {
        self.create_or_keep(path, self.store.get_or_damaged(path).await?).await
    }

    /// Creates a file unless it exists. Its name must determine what it holds, so that one from an earlier attempt is as good.
    async fn create_or_keep(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        match self.store.create(path, bytes).await {
            Err(StoreError::Exists(_)) => Ok(()),
            created => created,
        }
    }

    /// Adds a group that is already on the disk to the index.
    async fn adopt(&self, file: u64) -> Result<(), StoreError> {
        let decoded = format::decode(&self.store.get_or_damaged(&group_path(file)).await?)?;
        let mut index = self.index.lock();
        let whole_from = if decoded.is_some() { file } else { file + 1 };
        if index.next_file < whole_from {
            tracing::error!("the log's groups from {} to {whole_from} are missing or unreadable", index.next_file);
            index.lose_files_before(whole_from);
        }
        if let Some((group, at)) = decoded {
            index.add_file(group, at);
        }
        Ok(())
    }

    /// Durably writes the next group. The caller holds [`Self::writing`]. `Exists` means that an earlier write of unknown
    /// outcome had succeeded: that group is in the index now, and this one must be planned again.
    pub async fn write(&self, group: Group, batches: &[Bytes]) -> Result<(), StoreError> {
        if self.index.lock().previous_run.is_some() {
            self.snapshot().await?;
        }
        let mut reserve_bytes = self.reserve_bytes.lock().await;
        let has_appends = !group.entries.is_empty();
        // Compaction makes room, so it must be able to do without the reserve.
        if has_appends {
            self.grow_reserve(&mut reserve_bytes).await?;
        }
        let file = self.index.lock().next_file;
        let bytes = format::encode(&group, batches);
        let created = self.store.create(&group_path(file), bytes.clone()).await;
        match created {
            Ok(()) => {
                // The head is written twice, before and after the batches.
                let heads = bytes.len() - batches.iter().map(Bytes::len).sum::<usize>();
                // An entry's checksum takes less room in a snapshot than the entry does here.
                self.snapshot_bytes.fetch_add(2 * heads, Ordering::Relaxed);
                if has_appends {
                    self.cache.lock().keep(file, bytes);
                }
                self.index.lock().add_file(group, heads / 2);
            }
            Err(StoreError::Exists(_)) => self.adopt(file).await?,
            Err(_) => {}
        }
        created
    }

    /// Durably writes a group without appends, which has only the copies of these batches.
    pub async fn write_moved(
        &self,
        moved: Vec<(TablePartition, BatchMeta)>,
        batches: &[Bytes],
    ) -> Result<(), StoreError> {
        let _writing = self.writing.lock().await;
        let group = {
            let index = self.index.lock();
            let moved = moved.into_iter().map(|(id, batch)| (id, batch, index.writer_of(id, batch.first))).collect();
            Group { run: index.run, moved, ..Group::default() }
        };
        self.write(group, batches).await
    }

    /// Reads one batch, even if compaction has moved it since. Returns `None` if it is damaged or its file is gone.
    pub async fn read(&self, partition: TablePartition, mut stored: StoredBatch) -> Result<Option<Bytes>, StoreError> {
        loop {
            let read = self.read_at(stored).await?;
            if read.is_some() {
                return Ok(read);
            }
            match self.index.lock().find(partition, stored.batch.first) {
                Some(moved) if moved.file != stored.file => stored = moved,
                _ => return Ok(None),
            }
        }
    }

    /// How many batches a group file was written with, or `None` if the head at its start cannot be read.
    pub async fn batches_in(&self, file: u64) -> Result<Option<usize>, StoreError> {
        let path = group_path(file);
        let start = match self.store.get_range(&path, 0..format::HEAD_LENGTH_BYTES).await {
            Err(StoreError::NotFound(_) | StoreError::Unreadable(_)) => return Ok(None),
            start => start?,
        };
        let Some(end) = format::head_end(&start) else { return Ok(None) };
        let head = format::decode::<Group>(&self.store.get_range(&path, 0..end).await?)?;
        Ok(head.map(|(group, _)| group.entries.iter().filter(|it| it.batch.records > 0).count() + group.moved.len()))
    }

    /// The numbers of the group files that exist.
    pub async fn files(&self) -> Result<BTreeSet<u64>, StoreError> {
        Ok(self.store.list(FOLDER).await?.iter().filter_map(|path| group_number(path)).collect())
    }

    /// Lets compaction use the reserve's room. The next append reserves it again.
    pub async fn free_reserve(&self) -> Result<(), StoreError> {
        self.delete_reserve(&mut *self.reserve_bytes.lock().await).await
    }

    async fn read_at(&self, StoredBatch { batch, file, at }: StoredBatch) -> Result<Option<Bytes>, StoreError> {
        let range = at..at + batch.bytes as usize;
        let is_intact =
            |bytes: &Bytes| bytes.len() == batch.bytes as usize && format::checksum(bytes) == batch.checksum;
        let cached = self.cache.lock().files.get(&file).cloned();
        if let Some(bytes) = cached.and_then(|whole| Some(whole.slice_ref(whole.get(range.clone())?))).filter(is_intact)
        {
            return Ok(Some(bytes));
        }
        // Only the batch is read, not its file. Readers that have fallen behind drift apart, and each would otherwise read
        // every partition's events.
        match self.store.get_range(&group_path(file), range).await {
            Err(StoreError::NotFound(_) | StoreError::Unreadable(_)) => Ok(None),
            bytes => Ok(Some(bytes?).filter(is_intact)),
        }
    }

    /// Makes the reserve file large enough for the next snapshot.
    async fn grow_reserve(&self, reserve_bytes: &mut usize) -> Result<(), StoreError> {
        let wanted = (self.snapshot_bytes.load(Ordering::Relaxed) + RESERVE_SLACK_BYTES).next_power_of_two();
        if *reserve_bytes < wanted {
            self.delete_reserve(reserve_bytes).await?;
            self.create_or_keep(&format!("{RESERVE_FOLDER}/{wanted}"), vec![0; wanted].into()).await?;
            *reserve_bytes = wanted;
        }
        Ok(())
    }

    async fn delete_reserve(&self, reserve_bytes: &mut usize) -> Result<(), StoreError> {
        *reserve_bytes = 0;
        for path in self.store.list(RESERVE_FOLDER).await? {
            self.store.delete(&path).await?;
        }
        Ok(())
    }

    /// Writes a snapshot of the index. If that fails, it deletes the reserve and tries again.
    pub async fn snapshot(&self) -> Result<(), StoreError> {
        if self.write_snapshot().await.is_ok() {
            return Ok(());
        }
        let mut reserve_bytes = self.reserve_bytes.lock().await;
        self.delete_reserve(&mut reserve_bytes).await?;
        self.write_snapshot().await
    }

    async fn write_snapshot(&self) -> Result<(), StoreError> {
        let (path, bytes) = {
            let index = self.index.lock();
            let checksums = format::encode(&index.receipts.checksums, &[]);
            (
                format!("{FOLDER}/{:016}-{:016x}.snapshot", index.next_file, index.run.0),
                format::encode(&*index, &[checksums]),
            )
        };
        self.snapshot_bytes.store(bytes.len(), Ordering::Relaxed);
        self.create_or_keep(&path, bytes).await?;
        self.index.lock().previous_run = None;
        Ok(())
    }

    /// Deletes the files that are not needed, and returns whether a snapshot would free more. It needs no room, so it can
    /// empty a full disk.
    pub async fn sweep(&self) -> Result<bool, StoreError> {
        let paths = self.store.list(FOLDER).await?;
        let Some(newest) = paths.iter().rfind(|path| snapshot_number(path).is_some()) else { return Ok(true) };
        let covered = snapshot_number(newest);
        let in_use = self.index.lock().files_in_use();
        let unneeded = |path: &&String| match group_number(path) {
            Some(file) => Some(file) < covered && !in_use.contains(&file),
            None => snapshot_number(path).is_some() && *path < newest,
        };
        // A snapshot whose write failed may be listed without being durable.
        if paths.iter().any(|path| unneeded(&path)) {
            self.make_durable(newest).await?;
        }
        let garbage: Vec<_> = paths.iter().filter(unneeded).cloned().collect();
        self.store.delete_many(&garbage).await?;
        Ok(Some(self.index.lock().next_file) > covered)
    }
}

impl Cache {
    fn keep(&mut self, file: u64, bytes: Bytes) {
        self.bytes += bytes.len();
        match self.files.insert(file, bytes) {
            Some(replaced) => self.bytes -= replaced.len(),
            None => self.oldest_first.push_back(file),
        }
        while self.bytes > CACHE_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.files.remove(&oldest).map_or(0, |bytes| bytes.len());
        }
    }
}

fn group_path(file: u64) -> String {
    format!("{FOLDER}/{file:016}.group")
}

fn group_number(path: &str) -> Option<u64> {
    path.rsplit('/').next()?.strip_suffix(".group")?.parse().ok()
}

fn snapshot_number(path: &str) -> Option<u64> {
    path.rsplit('/').next()?.strip_suffix(".snapshot")?.split_once('-')?.0.parse().ok()
}
