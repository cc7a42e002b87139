//! Keeps the partials of whole files that are scanned in the same way again and again. See journal/what-a-panel-costs.md.
//!
//! A large tenant's panel is opened by many viewers, with several spans and on every broker, and each of those windows would read
//! the same files. A file never changes, so its partial never has to be brought up to date.
//!
//! This only ever saves work. Whatever goes wrong here, the piece is scanned with the others, and that scan meets any error.

use crate::{Server, answer::RequestedPiece, source::OpenSegment};
use baton_catalog::SegmentPiece;
use baton_holder::{ScanAnswer, refusal};
use baton_scan::{Limits, ListedScan, Partial, ScanError, Stats};
use baton_types::{
    EnvExt, FileRef, Intervals,
    scan::{Grouping, Output, Scan},
};
use baton_wire::{CallError, FileReuse};
use foldhash::{fast::FixedState, quality};
use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use quick_cache::{OptionsBuilder, UnitWeighter, Weighter, sync::Cache};
use std::{
    hash::{BuildHasher, Hash, Hasher},
    sync::Arc,
};

/// So many first readings of a file by a scan are remembered, in about 6 MiB.
const READINGS_KEPT: u64 = 1 << 17;
/// A file's scan is given up at about so many groups.
const MOST_GROUPS: u64 = 1 << 15;
/// Merging a group takes about as long as reading so many rows, so a partial with more groups for its rows saves too little.
const ROWS_PER_GROUP: u64 = 8;
/// One partial may take the cache's size divided by this.
const LARGEST_SHARE: u64 = 16;
/// One request scans so many files at a time for the cache.
const SCANS_AT_ONCE: usize = 4;
/// Fewer bytes of partials are merged on the request's own thread, since handing them over would take longer.
const LIGHT_BYTES: usize = 128 << 10;
/// What an entry takes beside its scan and its partial.
const ENTRY_BYTES: usize = 256;

type Open<'a> = (RequestedPiece<'a>, OpenSegment);

#[derive(Clone, PartialEq, Eq)]
struct Key {
    /// Of the other two fields.
    hash: u64,
    file: FileRef,
    scan: Arc<Scan>,
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.hash.hash(hasher);
    }
}

/// `None` for a scan whose partial is not worth keeping.
type Kept = Option<Arc<Partial>>;

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Kept> for ByBytes {
    fn weight(&self, key: &Key, kept: &Kept) -> u64 {
        (ENTRY_BYTES + key.scan.estimated_bytes() + kept.as_ref().map_or(0, |it| it.heap_bytes())) as u64
    }
}

pub(crate) struct FilePartials {
    partials: Cache<Key, Kept, ByBytes, FixedState>,
    /// The hashes of the keys that have been asked for. Most scans never come again, so nothing is kept of the first.
    readings: Cache<u64, (), UnitWeighter, FixedState>,
    least_rows: u64,
}

fn cache<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(
    capacity: u64,
    usual_weight: u64,
    weighter: W,
) -> Cache<K, V, W, FixedState> {
    let mut options = OptionsBuilder::new();
    options.weight_capacity(capacity).estimated_items_capacity((capacity / usual_weight) as usize + 1).shards(1);
    let options = options.build().expect("the options are complete");
    Cache::with_options(options, weighter, FixedState::default(), Default::default())
}

impl FilePartials {
    pub fn new(bytes: u64, least_rows: u64) -> Self {
        Self { partials: cache(bytes, 16 << 10, ByBytes), readings: cache(READINGS_KEPT, 1, UnitWeighter), least_rows }
    }

    pub fn forget(&self) {
        self.partials.clear();
    }

    /// Whether the piece is all the raw rows of a file on this server's disk, and those are many.
    fn may_have(&self, ((_, piece), source): &Open) -> bool {
        let SegmentPiece { file: _, section: 0, intervals, offsets: None, hidden, blocks: None } = piece else {
            return false;
        };
        let section = source.on_disk().and_then(|mapped| mapped.segment.sections().first());
        hidden.is_empty()
            && *intervals == Intervals::all()
            && section.is_some_and(|it| it.definition().is_none() && it.rows() as u64 >= self.least_rows)
    }

    fn is_repeat(&self, key: &Key) -> bool {
        let is_repeat = self.readings.get(&key.hash).is_some() || self.partials.contains_key(key);
        if !is_repeat {
            self.readings.insert(key.hash, ());
        }
        is_repeat
    }

    fn is_worth_keeping(&self, partial: &Partial, rows: u64) -> bool {
        let saves_enough = rows >= self.least_rows && rows / ROWS_PER_GROUP >= partial.len() as u64;
        (saves_enough || self.least_rows == 0)
            && partial.decoded_bytes() as u64 <= self.partials.capacity() / LARGEST_SHARE
    }
}

impl Server {
    /// Adds to the answer the pieces whose partials are kept, or are to be. Returns the others.
    pub(crate) async fn scan_repeated<'a>(
        &self,
        answer: &mut ScanAnswer,
        open: Vec<Open<'a>>,
        reuse: FileReuse,
    ) -> Result<Vec<Open<'a>>, CallError> {
        let (cache, (scan, limits)) = (&self.file_partials, answer.asked());
        let has_all_groups = matches!((&scan.output, &scan.sieve), (Output::Groups { .. }, None))
            && matches!(limits.grouping, Grouping::Whole { .. });
        let is_on = reuse != FileReuse::Never && cache.partials.capacity() > 0;
        if !is_on || !has_all_groups || !open.iter().any(|it| cache.may_have(it)) {
            return Ok(open);
        }
        let listed = (reuse == FileReuse::WithAnyList).then(|| ListedScan::of(scan)).flatten();
        let shared = listed.as_ref().map_or_else(|| Scan { top: None, ..scan.clone() }.into(), |it| it.wide.clone());
        let hasher = quality::FixedState::default();
        let scan_hash = hasher.hash_one(&shared);
        let (mut repeated, mut others) = (Vec::new(), Vec::new());
        for piece @ ((_, &SegmentPiece { file, .. }), _) in open {
            let key = Key { hash: hasher.hash_one((scan_hash, file)), file, scan: shared.clone() };
            if cache.may_have(&piece) && cache.is_repeat(&key) {
                repeated.push(self.partial_of(key, piece, limits));
            } else {
                others.push(piece);
            }
        }
        let _until_scanned = limits.query.map(|query| self.pool.scanning(query));
        let found: Vec<_> = stream::iter(repeated).buffered(SCANS_AT_ONCE).try_collect().await?;
        let (mut partials, mut stats) = (Vec::new(), Stats::default());
        for (piece, partial, read) in found {
            stats += read;
            others.extend(partial.is_none().then_some(piece));
            partials.extend(partial);
        }
        others.sort_by_key(|((position, _), _)| *position);
        if partials.is_empty() {
            return Ok(others);
        }
        let (bytes, scan, pool) =
            (partials.iter().map(|it| it.heap_bytes()).sum::<usize>(), scan.clone(), self.pool.clone());
        let merge = move || {
            let narrowing = listed.as_ref().map(|it| it.narrowing(&scan));
            partials.iter().try_fold(Partial::empty(&scan), |mut total, partial| {
                let narrowed = narrowing.as_ref().map(|narrow| narrow(partial));
                total.merge(&scan, narrowed.as_ref().unwrap_or(partial));
                pool.merge_rounds(&scan, total, Partial::empty(&scan), limits)
            })
        };
        let total = if bytes < LIGHT_BYTES { merge() } else { self.env.compute(merge).await };
        answer.add(&*self.env, &self.pool, (total.map_err(refusal)?, stats)).await.map(|()| others)
    }

    /// The file's partial unless it must be scanned with the others, and what was read for it. Requests that come together share one scan.
    async fn partial_of<'a>(
        &self,
        key: Key,
        open: Open<'a>,
        limits: Limits,
    ) -> Result<(Open<'a>, Kept, Stats), CallError> {
        let (cache, ((_, piece), source)) = (&self.file_partials, &open);
        let vacancy = match cache.partials.get_value_or_guard_async(&key).await {
            Ok(kept) => {
                counter!("baton_server_file_partials_total", "step" => "used").increment(kept.is_some().into());
                return Ok((open, kept, Stats::default()));
            }
            Err(vacancy) => vacancy,
        };
        let limits = Limits { trial: None, grouping: Grouping::Whole { most_groups: MOST_GROUPS }, ..limits };
        let scanned = self.pool.run(key.scan.clone(), vec![source.input(piece)], limits).await;
        let (partial, stats) = match scanned {
            _ if !self.is_intact(source) => return Ok((open, None, Stats::default())),
            Ok((partial, stats)) => (Some(Arc::new(partial.lean())), stats),
            Err(error @ ScanError::Overloaded(_)) => return Err(refusal(error)),
            Err(_) => Default::default(),
        };
        let kept = partial.clone().filter(|it| cache.is_worth_keeping(it, stats.raw));
        counter!("baton_server_file_partials_total", "step" => "kept").increment(kept.is_some().into());
        _ = vacancy.insert(kept);
        Ok((open, partial, stats))
    }
}
