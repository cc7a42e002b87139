//! Fetches extents from deep storage in few requests, many at a time. It checks each, and caches those that are good.

use super::{
    damaged,
    disk_cache::{Kept, RangeCache},
};
use baton_holder::{DeepStore, FetchError};
use baton_segment::{Contents, Extent, Fetched};
use baton_storage::Store;
use baton_types::{Env, EnvExt, FileRef};
use bytes::Bytes;
use foldhash::fast::FixedState;
use futures::future::try_join_all;
use metrics::counter;
use quick_cache::{
    OptionsBuilder, Weighter,
    sync::{Cache, DefaultLifecycle},
};
use std::{hash::Hash, ops::Range, sync::Arc};

/// A store gives each request a limited bandwidth, so a longer range is fetched in pieces.
const REQUEST_BYTES: u64 = 2 << 20;
/// Extents that are this close share a request: the bytes between them cost less than another request.
const BRIDGED_GAP_BYTES: u64 = 32 << 10;
/// The end of a file that is fetched in the hope that it holds the whole footer. It does for about 200 columns.
const FOOTER_GUESS_BYTES: u64 = 16 << 10;
/// What a cache's entry takes beside its bytes.
const ENTRY_BYTES: u64 = 256;
/// Footers get the cache's memory divided by this.
const FOOTERS_SHARE: u64 = 8;
/// The extents that are on their way to the disk get the cache's memory divided by this.
const DISK_WRITES_SHARE: u64 = 3;

#[derive(Clone)]
struct BySize;

impl Weighter<(FileRef, Extent), Bytes> for BySize {
    fn weight(&self, _: &(FileRef, Extent), bytes: &Bytes) -> u64 {
        bytes.len() as u64 + ENTRY_BYTES
    }
}

impl Weighter<FileRef, Arc<Contents>> for BySize {
    fn weight(&self, _: &FileRef, contents: &Arc<Contents>) -> u64 {
        contents.metadata_bytes() + ENTRY_BYTES
    }
}

/// A cache that holds `bytes`. It has one shard, since an entry that is larger than its shard would not be kept.
pub fn cache_of<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(bytes: u64, by: W) -> Cache<K, V, W, FixedState> {
    let options = OptionsBuilder::new().shards(1).estimated_items_capacity(1_024).weight_capacity(bytes.max(1)).build();
    Cache::with_options(
        options.expect("both capacities are set"),
        by,
        FixedState::default(),
        DefaultLifecycle::default(),
    )
}

#[derive(Clone, Copy)]
pub struct CacheSizes {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// Reads footers and extents through the caches in memory and on disk.
pub struct Fetcher {
    env: Arc<dyn Env>,
    deep: DeepStore,
    footers: Cache<FileRef, Arc<Contents>, BySize, FixedState>,
    extents: Cache<(FileRef, Extent), Bytes, BySize, FixedState>,
    pub(super) disk: Arc<RangeCache>,
}

impl Fetcher {
    pub fn new(env: Arc<dyn Env>, deep: DeepStore, disk: Arc<dyn Store>, cache: CacheSizes) -> Self {
        let (footer_bytes, write_bytes) = (cache.memory_bytes / FOOTERS_SHARE, cache.memory_bytes / DISK_WRITES_SHARE);
        Self {
            footers: cache_of(footer_bytes, BySize),
            extents: cache_of(cache.memory_bytes - footer_bytes - write_bytes, BySize),
            disk: RangeCache::start(env.clone(), disk, cache.disk_bytes, write_bytes),
            env,
            deep,
        }
    }

    /// Empties the cache in memory.
    pub fn forget(&self) {
        self.extents.clear();
    }

    /// The file's table of contents, from its footer.
    pub async fn contents(&self, file: FileRef) -> Result<Arc<Contents>, FetchError> {
        let fetch = async {
            let cached = self.disk.end_of(file).await;
            let end = match &cached {
                Some(end) => end.clone(),
                None => self.fetch_end(file).await?,
            };
            let read = self.env.compute(move || Contents::read(&end, &file).map(|contents| (contents, end)));
            let (contents, end) = read.await.map_err(|error| damaged(file, error))?;
            if cached.is_none() {
                self.disk.insert(file, [(Contents::extent_of(&end, &file), end)].into(), Kept::Long);
            }
            Ok(Arc::new(contents))
        };
        self.footers.get_or_insert_async(&file, fetch).await
    }

    /// Fetches the last bytes of a file, which hold its footer.
    async fn fetch_end(&self, file: FileRef) -> Result<Bytes, FetchError> {
        let last = |bytes: u64| self.deep.fetch_range(file.id, file.bytes.saturating_sub(bytes)..file.bytes);
        let mut end = last(FOOTER_GUESS_BYTES).await?;
        let needed = Contents::bytes_needed(&end).map_err(|error| damaged(file, error))?;
        if needed > end.len() as u64 {
            end = last(needed).await?;
        }
        Ok(end.slice(end.len().saturating_sub(needed as usize)..))
    }

    /// Gets each extent from memory, else from the disk, else from deep storage.
    pub async fn extents(&self, file: FileRef, wanted: &[Extent], kept: Kept) -> Result<Fetched, FetchError> {
        let (mut fetched, mut missing) = (Fetched::new(), Vec::new());
        for &extent in wanted {
            match self.extents.get(&(file, extent)) {
                Some(bytes) => {
                    fetched.insert(extent, bytes);
                }
                None => missing.push(extent),
            }
        }
        let from_disk = self.disk.get(file, &missing).await;
        missing.retain(|extent| !from_disk.contains_key(extent));
        let cached_bytes = fetched.keys().chain(from_disk.keys()).map(|extent| extent.bytes).sum();
        counter!("baton_server_cached_range_bytes_total").increment(cached_bytes);
        let runs = try_join_all(coalesce(missing).into_iter().map(|run| self.fetch_run(file, run))).await?;
        let from_deep: Fetched = runs.into_iter().flatten().collect();
        self.disk.insert(file, from_deep.clone(), kept);
        for (extent, bytes) in from_disk.into_iter().chain(from_deep) {
            self.extents.insert((file, extent), bytes.clone());
            fetched.insert(extent, bytes);
        }
        Ok(fetched)
    }

    async fn fetch_run(&self, file: FileRef, run: CoalescedRange) -> Result<Vec<(Extent, Bytes)>, FetchError> {
        let (starts, end) = (run.range.clone().step_by(REQUEST_BYTES as usize), run.range.end);
        let replies =
            try_join_all(starts.map(|start| self.deep.fetch_range(file.id, start..end.min(start + REQUEST_BYTES))))
                .await?;
        let checked = self.env.compute(move || {
            let joined = replies.concat();
            drop(replies);
            let pieces = run.split(joined.into())?;
            baton_segment::Result::<_>::Ok(run.extents.into_iter().zip(pieces).collect())
        });
        checked.await.map_err(|error| damaged(file, error))
    }
}

/// Extents that are fetched together. Only a range with a single extent is longer than [`REQUEST_BYTES`].
#[derive(Debug)]
pub struct CoalescedRange {
    pub range: Range<u64>,
    pub extents: Vec<Extent>,
}

impl CoalescedRange {
    /// The checked bytes of each extent, given those of the range.
    pub fn split(&self, bytes: Bytes) -> baton_segment::Result<Vec<Bytes>> {
        if let [only] = self.extents[..] {
            return only.verify(&bytes).map(|()| vec![bytes]);
        }
        // Each extent is copied, so that caching it does not keep the whole range in memory.
        let copy = |extent: &Extent| {
            let start = (extent.at - self.range.start) as usize;
            let piece = bytes.get(start..start + extent.bytes as usize).unwrap_or_default();
            extent.verify(piece).map(|()| Bytes::copy_from_slice(piece))
        };
        self.extents.iter().map(copy).collect()
    }
}

/// Groups extents that lie close together into ranges, each of which is read at once.
pub fn coalesce(mut extents: Vec<Extent>) -> Vec<CoalescedRange> {
    extents.sort_unstable();
    let mut runs = Vec::<CoalescedRange>::new();
    for extent in extents {
        let end = extent.at + extent.bytes;
        match runs.last_mut() {
            Some(run)
                if extent.at <= run.range.end + BRIDGED_GAP_BYTES
                    && end.max(run.range.end) - run.range.start <= REQUEST_BYTES =>
            {
                run.range.end = end.max(run.range.end);
                run.extents.push(extent);
            }
            _ => runs.push(CoalescedRange { range: extent.at..end, extents: vec![extent] }),
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn near_extents_share_a_request_unless_it_would_be_too_long() {
        const FAR: u64 = 1 << 20;
        let places = [(FAR, 10), (0, 100), (200, 50), (FAR + 10, REQUEST_BYTES)];
        let runs = coalesce(places.map(|(at, bytes)| Extent { at, bytes, checksum: 0 }).into());
        let ranges: Vec<_> = runs.into_iter().map(|run| run.range).collect();
        assert_eq!(ranges, [0..250, FAR..FAR + 10, FAR + 10..FAR + 10 + REQUEST_BYTES]);
    }
}
