//! Keeps fetched extents on the server's disk, behind the cache in memory.
//!
//! The extents of one fetch are written as one *cache file*, and the oldest cache files make room for new ones. Those
//! with pages go before those with footers, heads and indexes, each of which saves a round trip. Only an index in memory
//! says what each holds, so a restart empties the cache. What is read back is checked like any other
//! extent, and whatever goes wrong here only means that deep storage is asked.

use super::fetch::{CoalescedRange, coalesce};
use baton_segment::{Extent, Fetched};
use baton_storage::Store;
use baton_types::{Budget, Env, EnvExt, FileRef};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

const FOLDER: &str = "cached";
/// A cache file is deleted at this age, so that rows which have been erased do not live on here.
const MAX_AGE: Duration = Duration::from_secs(3_600);
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
/// A disk that is slower than this is no better than deep storage.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// An extent counts as at least this large, which keeps the index in memory to a few thousandths of the cache's size.
const MIN_EXTENT_BYTES: u64 = 16 << 10;
/// A cache file counts as at least this large, which bounds the number of files.
const MIN_CACHE_FILE_BYTES: u64 = 256 << 10;
/// A lookup searches only so many of a segment's cache files, the newest.
const CACHE_FILES_SEARCHED: usize = 64;

/// How long a cache file stays when others need its room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kept {
    Briefly,
    /// Such files make room for the others only while they fill half of the cache.
    Long,
}

struct CacheFile {
    kept: Kept,
    path: String,
    written: Instant,
    /// Each extent, and where in the cache file it starts. Both ascend.
    extents: Vec<(Extent, u64)>,
    /// What it counts for against the capacity.
    weight: u64,
}

impl CacheFile {
    fn long_weight(&self) -> u64 {
        if self.kept == Kept::Long { self.weight } else { 0 }
    }
}

#[derive(Default)]
struct Index {
    /// Both this and `by_age` list every cache file, oldest first.
    by_file: BTreeMap<(FileRef, Kept), VecDeque<Arc<CacheFile>>>,
    /// For each kind of [`Kept`].
    by_age: [VecDeque<(FileRef, Arc<CacheFile>)>; 2],
    /// The weight of those that are [kept long](Kept::Long).
    long_weight: u64,
    /// The weight of all cache files that may be on the disk, with those that are being written or deleted.
    weight: u64,
    /// Whether all cache files are to go, and no more are written.
    is_off: bool,
}

impl Index {
    /// Takes out a cache file that is too old, or the next to go if the weight is above `most_weight`.
    fn evict(&mut self, most_weight: u64) -> Option<Arc<CacheFile>> {
        let is_heavy = self.weight > most_weight || self.is_off;
        let [brief, long] = &mut self.by_age;
        let (first, second) = if self.long_weight > most_weight / 2 { (long, brief) } else { (brief, long) };
        let must_go = |(_, it): &mut (FileRef, Arc<CacheFile>)| is_heavy || it.written.elapsed() >= MAX_AGE;
        let (file, cache_file) = first.pop_front_if(must_go).or_else(|| second.pop_front_if(must_go))?;
        self.long_weight -= cache_file.long_weight();
        let of_file = self.by_file.get_mut(&(file, cache_file.kept)).expect("both list every cache file");
        of_file.pop_front();
        if of_file.is_empty() {
            self.by_file.remove(&(file, cache_file.kept));
        }
        Some(cache_file)
    }
}

/// The cache of extents on the server's disk.
pub struct RangeCache {
    env: Arc<dyn Env>,
    disk: Arc<dyn Store>,
    capacity_bytes: u64,
    /// The memory for the cache files that are being written. When it is used up, fetched extents are not cached here.
    write_memory: Budget,
    /// `None` until the cache files of an earlier process have been deleted.
    index: Mutex<Option<Index>>,
}

impl RangeCache {
    pub fn start(env: Arc<dyn Env>, disk: Arc<dyn Store>, capacity_bytes: u64, memory_bytes: u64) -> Arc<Self> {
        let write_memory = Budget::new(memory_bytes);
        let cache = Arc::new(Self { env, disk, capacity_bytes, write_memory, index: Mutex::default() });
        cache.env.start(cache.clone().keep_evicting());
        cache
    }

    async fn keep_evicting(self: Arc<Self>) {
        let left_over = loop {
            match self.disk.list(FOLDER).await {
                Ok(paths) => break paths,
                Err(_) => sleep(EVICTION_INTERVAL).await,
            }
        };
        for path in left_over {
            self.delete(&path).await;
        }
        *self.index.lock() = Some(Index::default());
        // A tenth is kept free for the cache files that arrive before the next check.
        let most_weight = self.capacity_bytes - self.capacity_bytes / 10;
        loop {
            let evicted = self.index.lock().as_mut().and_then(|index| index.evict(most_weight));
            match evicted {
                Some(cache_file) => self.discard(&cache_file).await,
                None => sleep(EVICTION_INTERVAL).await,
            }
        }
    }

    /// Turns the cache off or on again. If off, it returns once the disk has no cache file.
    pub async fn set_off(&self, is_off: bool) {
        let has_files = |index: &mut Index| {
            index.is_off = is_off;
            index.weight > 0
        };
        while self.index.lock().as_mut().is_none_or(has_files) && is_off {
            sleep(EVICTION_INTERVAL).await;
        }
    }

    async fn delete(&self, path: &str) {
        while self.disk.delete(path).await.is_err() {
            sleep(EVICTION_INTERVAL).await;
        }
    }

    async fn discard(&self, cache_file: &CacheFile) {
        self.delete(&cache_file.path).await;
        if let Some(index) = self.index.lock().as_mut() {
            index.weight -= cache_file.weight;
        }
    }

    /// Writes the extents in the background, if there is room and the disk keeps up.
    pub fn insert(self: &Arc<Self>, file: FileRef, fetched: Fetched, kept: Kept) {
        let (mut extents, mut bytes) = (Vec::with_capacity(fetched.len()), 0);
        for extent in fetched.keys() {
            extents.push((*extent, bytes));
            bytes += extent.bytes;
        }
        let weight = bytes.max(fetched.len() as u64 * MIN_EXTENT_BYTES).max(MIN_CACHE_FILE_BYTES);
        // The extents are in memory twice while they are joined.
        if fetched.is_empty() || 2 * bytes > self.write_memory.total() {
            return;
        }
        let Some(memory) = self.write_memory.try_reserve(2 * bytes) else { return };
        match self.index.lock().as_mut() {
            Some(index) if !index.is_off && index.weight + weight <= self.capacity_bytes => index.weight += weight,
            _ => return,
        }
        let path = format!("{FOLDER}/{:016x}", self.env.random());
        let (this, cache_file) =
            (self.clone(), Arc::new(CacheFile { kept, path, written: Instant::now(), extents, weight }));
        self.env.start(async move {
            let joined = this.env.compute(move || fetched.into_values().collect::<Vec<_>>().concat()).await;
            let written = this.disk.create(&cache_file.path, joined.into()).await;
            drop(memory);
            if written.is_err() {
                return this.discard(&cache_file).await;
            }
            if let Some(index) = this.index.lock().as_mut() {
                index.long_weight += cache_file.long_weight();
                index.by_file.entry((file, kept)).or_default().push_back(cache_file.clone());
                index.by_age[kept as usize].push_back((file, cache_file));
            }
        });
    }

    fn newest_of(&self, file: FileRef, kept: Kept) -> Vec<Arc<CacheFile>> {
        let index = self.index.lock();
        let all = index.as_ref().and_then(|index| index.by_file.get(&(file, kept)));
        all.into_iter().flat_map(|all| all.iter().rev().take(CACHE_FILES_SEARCHED)).cloned().collect()
    }

    /// The last bytes of a file, with its footer, if the cache has an intact copy.
    pub async fn end_of(&self, file: FileRef) -> Option<Bytes> {
        let ends_file = |(extent, _): &(Extent, u64)| (extent.at + extent.bytes == file.bytes).then_some(*extent);
        let end = self.newest_of(file, Kept::Long).iter().find_map(|it| ends_file(it.extents.last()?))?;
        self.get(file, &[end]).await.remove(&end)
    }

    /// Reads those of the `wanted` extents that the cache has intact copies of.
    pub async fn get(&self, file: FileRef, wanted: &[Extent]) -> Fetched {
        let cache_files = [self.newest_of(file, Kept::Long), self.newest_of(file, Kept::Briefly)].concat();
        let (mut left, mut reads) = (wanted.to_vec(), Vec::new());
        for cache_file in &cache_files {
            // This maps each extent's place in the cache file to its place in the segment.
            let mut found = BTreeMap::new();
            left.retain(|&extent| match cache_file.extents.binary_search_by_key(&extent, |(extent, _)| *extent) {
                Ok(position) => {
                    found.insert(Extent { at: cache_file.extents[position].1, ..extent }, extent);
                    false
                }
                Err(_) => true,
            });
            for run in coalesce(found.keys().copied().collect()) {
                let originals = run.extents.iter().map(|moved| found[moved]).collect();
                reads.push(self.read(&cache_file.path, run, originals));
            }
        }
        join_all(reads).await.into_iter().flatten().flatten().collect()
    }

    /// Reads and checks one range of a cache file. `originals` are the same extents at their places in the segment.
    async fn read(&self, path: &str, run: CoalescedRange, originals: Vec<Extent>) -> Option<Vec<(Extent, Bytes)>> {
        let reading = self.disk.get_range(path, run.range.start as usize..run.range.end as usize);
        let bytes = timeout(READ_TIMEOUT, reading).await.ok()?.ok()?;
        let pieces = self.env.compute(move || run.split(bytes)).await.ok()?;
        Some(originals.into_iter().zip(pieces).collect())
    }
}
