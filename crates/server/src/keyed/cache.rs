//! Keeps each base's replay between queries, so that a query applies only the changes that are new since the last.
//!
//! All that is here follows from the requests alone. Dropping any of it costs time, and changes no answer.

use super::{contained, refresh::RefreshCache};
use crate::{segment_cache::CopyError, source::OpenSegment};
use baton_scan::{
    ScanError,
    winners::{OpenFiles, Replay, Winners},
};
use baton_segment::Segment;
use baton_types::{
    Budget, Env, EnvExt, FileRef, Reservation, TableId, Version,
    keyed::{Base, History},
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::Instant,
};

/// What no query has used for this long is dropped. Erased values may be in a fetched file until then.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// For this long, winners serve queries of other versions than their own files'. Deep storage keeps retired files for much longer.
const OVERLAP: Duration = Duration::from_secs(3);
/// A base is dropped sooner if its table's queries have done without it for this long, as they do after a fold.
const PASSED_OVER_TIMEOUT: Duration = Duration::from_secs(10);
/// A replay of at most this many rows runs on the calling thread, so that it never waits behind large ones.
const QUICK_ROWS: usize = 8_192;
/// Opening a file of changes takes about as long as applying this many.
const ROWS_PER_FILE: usize = 32;
/// The most winners that are kept of one base.
const MAX_RECENT: usize = 16;
/// Fetched files, partials and the replays under way each get the cache's memory divided by this. The bases get the rest.
const SHARE: u64 = 6;
/// Fetched files get the server's capacity divided by this. By default, that is the rest of its disk.
const DISK_SHARE: u64 = 4;
/// The most fetched files that are kept. Each may be a mapping, of which a process can have about 65,000.
const MAX_FETCHED: usize = 16_384;

/// Tells apart the bases whose replays differ: by table, first bucket, revision, `as_of` and last bucket.
type BaseId = (TableId, u16, Version, Version, u16);
/// Has each value with the time of its last use.
type UsedMap<K, V> = Mutex<BTreeMap<K, (Arc<V>, Instant)>>;
type Fetched = OnceCell<(OpenSegment, Option<Reservation>)>;

#[derive(Default)]
struct Kept {
    replay: Option<Replay>,
    /// Each with the time at which a request last named its files. The newest is last.
    recent: Vec<(Arc<Winners>, Instant)>,
}

impl Kept {
    fn bytes(&self) -> u64 {
        let winners: usize = self.recent.iter().map(|(winners, _)| winners.heap_bytes()).sum();
        (winners + self.replay.as_ref().map_or(0, Replay::heap_bytes)) as u64
    }

    fn drop_old_winners(&mut self) {
        let last_used = self.recent.iter().map(|(_, used)| *used).max();
        self.recent.retain(|(_, used)| used.elapsed() < OVERLAP || Some(*used) == last_used);
        self.recent.drain(..self.recent.len().saturating_sub(MAX_RECENT));
    }
}

pub struct WinnerCache {
    env: Arc<dyn Env>,
    bases: UsedMap<BaseId, tokio::sync::Mutex<Kept>>,
    fetched: UsedMap<FileRef, Fetched>,
    pub partials: RefreshCache,
    /// The room on the disk for the files that one base needs of other servers.
    pub disk: Budget,
    kept_bytes: u64,
    fetched_memory: Budget,
    replay_memory: Budget,
    threads: Arc<Semaphore>,
}

impl WinnerCache {
    /// A `capacity_bytes` of zero is unlimited.
    pub fn new(env: Arc<dyn Env>, bytes: u64, capacity_bytes: u64, threads: usize) -> Self {
        Self {
            env,
            bases: Mutex::default(),
            fetched: Mutex::default(),
            partials: RefreshCache::new(bytes / SHARE),
            disk: Budget::new(if capacity_bytes == 0 { u64::MAX } else { capacity_bytes / DISK_SHARE }),
            kept_bytes: bytes - 3 * (bytes / SHARE),
            fetched_memory: Budget::new(bytes / SHARE),
            replay_memory: Budget::new(bytes / SHARE),
            threads: Arc::new(Semaphore::new(threads.max(1))),
        }
    }

    /// Winners of the base that cover the history. Nothing is kept or reused unless the files `are_whole`.
    pub async fn find(
        &self,
        base: &Base,
        history: &Arc<History>,
        open: &Arc<OpenFiles>,
        are_whole: bool,
    ) -> Result<Arc<Winners>, ScanError> {
        let id = (history.table, base.buckets.start, history.revised_at, base.as_of, base.buckets.end);
        let mut kept = if are_whole { touch(&self.bases, id) } else { Arc::default() }.lock_owned().await;
        for (winners, named) in kept.recent.iter_mut().rev().filter(|(winners, _)| winners.cover(history)) {
            if winners.are_all_in(open) {
                *named = Instant::now();
            }
            if named.elapsed() < OVERLAP {
                return Ok(winners.clone());
            }
        }
        let applied = kept.replay.as_ref().filter(|it| it.can_reach(history)).map(Replay::applied);
        let changes = history.changes_after(&Base { as_of: applied.unwrap_or(base.as_of), ..base.clone() });
        let from = if applied.is_some() { "cache" } else { "base" };
        metrics::counter!("baton_server_replayed_changes_total", "from" => from).increment(changes);
        let base_rows: usize = base.files().map(|file| open[&file].sections()[0].rows()).sum();
        let is_quick =
            base_rows + history.changes_after(base) as usize + ROWS_PER_FILE * history.deltas.len() <= QUICK_ROWS;
        let (base, history, open, now) = (base.clone(), history.clone(), open.clone(), Instant::now());
        // The work is kept even if its query is cancelled, or a slow replay could be started over and over.
        let advance = move || {
            let replay = kept.replay.take_if(|it| it.can_reach(&history));
            let replay = replay.map_or_else(|| Replay::new(&base, &history.rules, &open), Ok)?;
            let (replay, winners) = replay.advance(&history, &open)?;
            let winners = Arc::new(winners);
            kept.replay.get_or_insert(replay);
            kept.recent.push((winners.clone(), now));
            Ok(winners)
        };
        let winners = if is_quick {
            contained(advance)
        } else {
            let memory = self.replay_memory.reserve(changes * Replay::BYTES_PER_CHANGE).await;
            let thread = self.threads.clone().acquire_owned().await;
            let with_both = move || {
                let _until_done = (memory, thread);
                contained(advance)
            };
            self.env.compute(with_both).await
        };
        self.trim();
        winners
    }

    /// Drops what has been used least recently until the rest fits: first replays, which are large, and then winners.
    fn trim(&self) {
        let bases = self.bases.lock();
        let mut idle: Vec<_> = bases.values().filter_map(|(kept, used)| Some((kept.try_lock().ok()?, *used))).collect();
        idle.sort_by_key(|(_, used)| *used);
        idle.iter_mut().for_each(|(kept, _)| kept.drop_old_winners());
        let mut bytes: u64 = idle.iter().map(|(kept, _)| kept.bytes()).sum();
        for drops_winners in [false, true] {
            for (kept, _) in &mut idle {
                if bytes > self.kept_bytes {
                    bytes -= kept.bytes();
                    kept.replay = None;
                    kept.recent.retain(|_| !drops_winners);
                    bytes += kept.bytes();
                }
            }
        }
    }

    /// Drops what is idle.
    pub fn tidy(&self) {
        let mut bases = self.bases.lock();
        let mut last_uses = BTreeMap::<TableId, Instant>::new();
        for (id, (_, used)) in bases.iter() {
            last_uses.entry(id.0).and_modify(|last| *last = (*last).max(*used)).or_insert(*used);
        }
        bases.retain(|id, (_, used)| used.elapsed() < IDLE_TIMEOUT && last_uses[&id.0] - *used < PASSED_OVER_TIMEOUT);
        self.fetched.lock().retain(|_, (_, used)| used.elapsed() < IDLE_TIMEOUT);
    }

    pub fn forget_bases(&self, table: TableId) {
        self.bases.lock().retain(|id, _| id.0 != table);
    }

    pub fn forget_file(&self, file: FileRef) {
        self.fetched.lock().remove(&file);
    }

    pub fn fetched(&self, file: FileRef) -> Option<OpenSegment> {
        let mut all = self.fetched.lock();
        let (fetched, used) = all.get_mut(&file)?;
        *used = Instant::now();
        fetched.get().map(|(source, _)| source.clone())
    }

    /// Keeps what `fetch` gives. Concurrent calls for one file share it.
    pub async fn fetch_once<F>(&self, file: FileRef, fetch: impl FnOnce() -> F) -> Result<OpenSegment, CopyError>
    where
        F: Future<Output = Result<(OpenSegment, Option<Reservation>), CopyError>>,
    {
        self.trim_fetched();
        touch(&self.fetched, file).get_or_try_init(fetch).await.map(|(source, _)| source.clone())
    }

    /// If there are too many fetched files, drops the quarter that was used least recently.
    fn trim_fetched(&self) {
        let mut fetched = self.fetched.lock();
        if fetched.len() >= MAX_FETCHED {
            let mut by_use: Vec<_> = fetched.iter().map(|(file, (_, used))| (*used, *file)).collect();
            by_use.select_nth_unstable(MAX_FETCHED / 4).0.iter().for_each(|(_, file)| drop(fetched.remove(file)));
        }
    }

    /// The memory to keep a fetched file in, if there is any.
    pub fn room_for(&self, segment: &Segment) -> Option<Reservation> {
        let bytes = segment.bytes().len() as u64 + segment.metadata_bytes();
        self.fetched_memory.try_reserve(bytes).filter(|_| bytes <= self.fetched_memory.total())
    }
}

/// The value of `key`, which is made if there is none. Notes that it is used now.
fn touch<K: Ord, V: Default>(map: &UsedMap<K, V>, key: K) -> Arc<V> {
    let (mut map, now) = (map.lock(), Instant::now());
    map.entry(key).and_modify(|(_, used)| *used = now).or_insert_with(|| (Arc::default(), now)).0.clone()
}
