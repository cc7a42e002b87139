//! Copies of busy files that this server has not been told to hold. See [`baton_wire::Striping`].
//!
//! They are a cache that no catalog knows of: a copy is made when a broker asks for the file, and dropped when none has
//! for a while. It has no name on the disk, so a restart leaves nothing behind. This module decides, and the segment cache fetches.

use crate::segment_cache::MappedSegment;
use baton_types::{FileRef, TableId};
use baton_wire::Striping;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::Instant;

/// A copy that no scan has read for this long is dropped, and with it any rows that have been erased since.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A copy makes room for another only if it has been idle for this long, and for so many of its usual pauses between two reads.
/// So one that is still in use stays, as does one that has yet to earn its bytes. Otherwise, when busy files do not all fit, the
/// server would fetch the same ones again and again.
const MIN_IDLE_TO_EVICT: Duration = Duration::from_secs(10);
const PAUSES_TO_EVICT: u32 = 4;
/// A file that could not be copied is not tried again for this long.
const FAILURE_PAUSE: Duration = Duration::from_secs(5);
/// A table's striping counts as in use for this long after a broker last named it.
const STRIPING_TIMEOUT: Duration = Duration::from_secs(20);
/// Each copy is a mapping, of which Linux allows a process 65,530 by default.
const MAX_COPIES: usize = 4_096;

enum Copy<M> {
    Fetching,
    Ready { mapped: M, usage: Usage },
    Failed { at: Instant },
}

#[derive(Clone, Copy)]
struct Usage {
    last_at: Instant,
    /// About the longest of the latest pauses between two reads.
    pause: Duration,
}

impl Usage {
    fn note_read(&mut self) {
        /// The share of its length that a long pause loses with each further read.
        const FADING: u32 = 8;
        (self.pause, self.last_at) = (self.last_at.elapsed().max(self.pause - self.pause / FADING), Instant::now());
    }

    fn has_ended(&self) -> bool {
        self.last_at.elapsed() >= MIN_IDLE_TO_EVICT.max(self.pause * PAUSES_TO_EVICT)
    }
}

/// What a copy is kept as. It is a mapped segment, except in tests.
pub trait Mapping: Clone {
    fn metadata_bytes(&self) -> u64;
}

impl Mapping for Arc<MappedSegment> {
    fn metadata_bytes(&self) -> u64 {
        self.memory_bytes()
    }
}

/// The extra copies that this server has or is fetching, within its limits on disk and memory.
pub struct ExtraCopies<M = Arc<MappedSegment>> {
    copies: BTreeMap<FileRef, Copy<M>>,
    /// The most bytes that the copies may take on the disk. The coordinator lowers it as the server's own files fill
    /// the disk.
    most_bytes: u64,
    /// The most memory that their metadata may take.
    most_metadata_bytes: u64,
    /// The last striping that a broker named for each table, and when.
    stripings: BTreeMap<TableId, (Striping, Instant)>,
}

impl<M: Mapping> ExtraCopies<M> {
    pub fn new(most_metadata_bytes: u64) -> Self {
        Self { copies: BTreeMap::new(), most_bytes: 0, most_metadata_bytes, stripings: BTreeMap::new() }
    }

    pub fn get(&mut self, file: &FileRef) -> Option<M> {
        let Some(Copy::Ready { mapped, usage }) = self.copies.get_mut(file) else { return None };
        usage.note_read();
        Some(mapped.clone())
    }

    pub fn discard(&mut self, file: &FileRef) {
        if matches!(self.copies.get(file), Some(Copy::Ready { .. })) {
            self.copies.remove(file);
        }
    }

    pub fn note_striping(&mut self, striping: Striping) {
        self.stripings.insert(striping.table, (striping, Instant::now()));
    }

    pub fn stripings(&self) -> Vec<Striping> {
        self.stripings.values().map(|(striping, _)| *striping).collect()
    }

    /// The size of the copies that are here or on their way.
    pub fn bytes(&self) -> u64 {
        self.copies.iter().filter(|(_, copy)| !matches!(copy, Copy::Failed { .. })).map(|(file, _)| file.bytes).sum()
    }

    fn ready(&self) -> impl Iterator<Item = (&FileRef, &M, Usage)> {
        self.copies.iter().filter_map(|(file, copy)| match copy {
            Copy::Ready { mapped, usage } => Some((file, mapped, *usage)),
            Copy::Fetching | Copy::Failed { .. } => None,
        })
    }

    /// Drops the least recently used of the copies that `may_go`. Returns whether there was one.
    fn evict_idlest(&mut self, may_go: fn(&Usage) -> bool) -> bool {
        let idlest = self.ready().filter(|(.., usage)| may_go(usage)).min_by_key(|(.., usage)| usage.last_at);
        idlest.map(|(file, ..)| *file).is_some_and(|file| self.copies.remove(&file).is_some())
    }

    /// Makes room for a copy, and returns whether the caller is to fetch the file. If so, the caller must then call
    /// [`Self::finish`].
    pub fn begin(&mut self, file: FileRef) -> bool {
        if self.copies.contains_key(&file) || file.bytes > self.most_bytes {
            return false;
        }
        loop {
            let metadata_bytes: u64 = self.ready().map(|(_, mapped, _)| mapped.metadata_bytes()).sum();
            let fits = self.bytes() + file.bytes <= self.most_bytes
                && self.copies.len() < MAX_COPIES
                && metadata_bytes <= self.most_metadata_bytes;
            if fits {
                self.copies.insert(file, Copy::Fetching);
                return true;
            }
            if !self.evict_idlest(Usage::has_ended) {
                if self.copies.len() < MAX_COPIES {
                    self.finish(file, None);
                }
                return false;
            }
        }
    }

    /// Records the end of a fetch. `None` means that it failed.
    pub fn finish(&mut self, file: FileRef, mapped: Option<M>) {
        let now = Instant::now();
        let usage = Usage { last_at: now, pause: IDLE_TIMEOUT / PAUSES_TO_EVICT };
        let copy = mapped.map_or(Copy::Failed { at: now }, |mapped| Copy::Ready { mapped, usage });
        self.copies.insert(file, copy);
    }

    /// Drops what has not been used for long, and what does not fit `most_bytes`.
    pub fn tidy(&mut self, most_bytes: u64) {
        self.most_bytes = most_bytes;
        self.stripings.retain(|_, (_, named)| named.elapsed() < STRIPING_TIMEOUT);
        self.copies.retain(|_, copy| match copy {
            Copy::Fetching => true,
            Copy::Ready { usage, .. } => usage.last_at.elapsed() < IDLE_TIMEOUT,
            Copy::Failed { at } => at.elapsed() < FAILURE_PAUSE,
        });
        while self.bytes() > most_bytes && self.evict_idlest(|_| true) {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::FileId;
    use tokio::time::sleep;

    fn file(nonce: u64, bytes: u64) -> FileRef {
        FileRef { id: FileId { nonce, ..FileId::default() }, bytes, checksum: 0, packed: None }
    }

    impl Mapping for () {
        fn metadata_bytes(&self) -> u64 {
            0
        }
    }

    /// Reads the files in turn, one a second, and returns the bytes that were fetched.
    async fn read(extra: &mut ExtraCopies<()>, files: std::ops::Range<u64>, seconds: usize) -> u64 {
        let mut fetched = 0;
        for file in files.cycle().take(seconds).map(|nonce| file(nonce, 10)) {
            extra.tidy(100);
            if extra.get(&file).is_none() && extra.begin(file) {
                extra.finish(file, Some(()));
                fetched += file.bytes;
            }
            sleep(Duration::from_secs(1)).await;
        }
        fetched
    }

    #[tokio::test(start_paused = true)]
    async fn with_more_files_than_room_each_copy_is_fetched_once_and_gives_way_when_its_reads_end() {
        for files in [11, 30, 100] {
            assert_eq!(read(&mut ExtraCopies::new(u64::MAX), 0..files, 3_000).await, 100, "{files} files");
        }
        let mut extra = ExtraCopies::new(u64::MAX);
        assert_eq!(read(&mut extra, 0..10, 300).await, 100);
        assert_eq!(read(&mut extra, 10..20, 50).await, 100);
    }

    #[tokio::test(start_paused = true)]
    async fn copies_on_their_way_count_and_a_failure_is_not_repeated_at_once() {
        let mut extra = ExtraCopies::<()>::new(u64::MAX);
        assert!(!extra.begin(file(1, 60)), "there is no room until the coordinator has said so");
        extra.tidy(100);
        assert_eq!(
            [file(1, 60), file(1, 60), file(2, 60), file(3, 40)].map(|it| extra.begin(it)),
            [true, false, false, true]
        );
        extra.finish(file(1, 60), None);
        assert!(extra.bytes() == 40 && !extra.begin(file(1, 60)));
        sleep(FAILURE_PAUSE).await;
        extra.tidy(100);
        assert!(extra.begin(file(1, 60)));
    }
}
