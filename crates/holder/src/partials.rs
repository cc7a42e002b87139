//! Keeps the partials of whole files, or of whole live runs, that are scanned in the same way again and again. See
//! journal/what-a-panel-costs.md.
//!
//! A large tenant's panel is watched by many viewers, with several spans and on every broker, and each of those windows would read
//! the same rows. Neither a file nor a run ever changes, so its partial never has to be brought up to date.
//!
//! This only ever saves work. Whatever goes wrong here, the input is scanned with the others, and that scan meets any error.

use crate::{ScanAnswer, answer::merging, refusal};
use baton_scan::{Input, Limits, Partial, Pool, ScanError, SharedScan, Stats};
use baton_types::{
    Env,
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

/// So many first readings of an input by a scan are remembered, in about 3 MiB.
const READINGS_KEPT: u64 = 1 << 16;
/// An input's scan is given up at about so many groups.
const MOST_GROUPS: u64 = 1 << 15;
/// Merging a group takes about as long as reading so many rows, so a partial with more groups for its rows saves too little.
const ROWS_PER_GROUP: u64 = 8;
/// One partial may take the cache's size divided by this.
const LARGEST_SHARE: u64 = 16;
/// One request scans so many inputs at a time for the cache.
const SCANS_AT_ONCE: usize = 4;
/// What an entry takes beside its scan and its partial.
const ENTRY_BYTES: usize = 256;

#[derive(Clone, PartialEq, Eq)]
struct Key<Name> {
    /// Of the other two fields.
    hash: u64,
    name: Name,
    scan: Arc<Scan>,
}

impl<Name> Hash for Key<Name> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.hash.hash(hasher);
    }
}

/// `None` for a scan whose partial is not worth keeping.
type Kept = Option<Arc<Partial>>;

#[derive(Clone)]
struct ByBytes;

impl<Name> Weighter<Key<Name>, Kept> for ByBytes {
    fn weight(&self, key: &Key<Name>, kept: &Kept) -> u64 {
        (ENTRY_BYTES + key.scan.estimated_bytes() + kept.as_ref().map_or(0, |it| it.heap_bytes())) as u64
    }
}

/// Invariant: all inputs that have one `Name` have the same rows.
pub struct KeptPartials<Name> {
    env: Arc<dyn Env>,
    /// What its inputs are, for the metrics.
    kind: &'static str,
    partials: Cache<Key<Name>, Kept, ByBytes, FixedState>,
    /// The hashes of the keys that have been asked for. Most scans never come again, so nothing is kept of the first.
    readings: Cache<u64, (), UnitWeighter, FixedState>,
    /// No partial is kept of a scan that reads fewer rows of its input. At zero, all are that fit.
    pub least_rows: u64,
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

impl<Name: Clone + Eq + Hash + Send + Sync> KeptPartials<Name> {
    pub fn new(env: Arc<dyn Env>, kind: &'static str, bytes: u64, least_rows: u64) -> Self {
        let (partials, readings) = (cache(bytes, 16 << 10, ByBytes), cache(READINGS_KEPT, 1, UnitWeighter));
        Self { env, kind, partials, readings, least_rows }
    }

    pub fn retain(&self, is_kept: impl Fn(&Name) -> bool) {
        self.partials.retain(|key, _| is_kept(&key.name));
    }

    /// Whether any of this answer may come from here.
    pub fn may_serve(&self, answer: &ScanAnswer) -> bool {
        let (scan, limits) = answer.asked();
        answer.reuse() != FileReuse::Never
            && self.partials.capacity() > 0
            && matches!(
                (&scan.output, &scan.sieve, limits.grouping),
                (Output::Groups { .. }, None, Grouping::Whole { .. })
            )
    }

    /// Adds to the answer the inputs whose partials are kept, or are to be, and returns their positions in order. `is_intact` tells
    /// whether the input at a position has stayed the same while it was scanned.
    pub async fn add_repeated(
        &self,
        answer: &mut ScanAnswer,
        (pool, shared): (&Pool, SharedScan),
        inputs: Vec<(usize, Name, Input)>,
        is_intact: &(dyn Fn(usize) -> bool + Sync),
    ) -> Result<Vec<usize>, CallError> {
        let shared = if answer.reuse() == FileReuse::WithAnyList { shared.without_list() } else { shared };
        let (wide, hasher, (scan, limits)) =
            (Arc::new(shared.wide.clone()), quality::FixedState::default(), answer.asked());
        let (scan_hash, mut repeated) = (hasher.hash_one(&wide), Vec::new());
        for (position, name, input) in inputs {
            let key = Key { hash: hasher.hash_one((scan_hash, &name)), name, scan: wide.clone() };
            if self.is_repeat(&key) {
                repeated.push(async move {
                    let found = self.partial_of(key, input, (pool, limits), || is_intact(position)).await?;
                    Ok::<_, CallError>((position, found))
                });
            }
        }
        let _until_scanned = limits.query.map(|query| pool.scanning(query));
        let found: Vec<_> = stream::iter(repeated).buffered(SCANS_AT_ONCE).try_collect().await?;
        let (mut positions, mut partials, mut stats) = (Vec::new(), Vec::new(), Stats::default());
        for (position, (partial, read)) in found {
            stats += read;
            positions.extend(partial.is_some().then_some(position));
            partials.extend(partial);
        }
        if partials.is_empty() {
            return Ok(positions);
        }
        let (bytes, scan, own_pool) =
            (partials.iter().map(|it| it.heap_bytes()).sum::<usize>(), scan.clone(), pool.clone());
        let merge = move || {
            let narrow = shared.narrowing(&scan);
            partials.iter().try_fold(Partial::empty(&scan), |mut total, partial| {
                total.merge(&scan, &narrow(partial));
                own_pool.merge_rounds(&scan, total, Partial::empty(&scan), limits)
            })
        };
        let total = merging(&*self.env, bytes, merge).await?;
        answer.add(&*self.env, pool, (total, stats)).await.map(|()| positions)
    }

    fn is_repeat(&self, key: &Key<Name>) -> bool {
        let is_repeat = self.readings.get(&key.hash).is_some() || self.partials.contains_key(key);
        if !is_repeat {
            self.readings.insert(key.hash, ());
        }
        is_repeat
    }

    /// The input's partial unless it must be scanned with the others, and what was read for it. Requests that come together share one scan.
    async fn partial_of(
        &self,
        key: Key<Name>,
        input: Input,
        (pool, limits): (&Pool, Limits),
        is_intact: impl Fn() -> bool,
    ) -> Result<(Kept, Stats), CallError> {
        let count = |step, kept: &Kept| {
            counter!("baton_server_kept_partials_total", "of" => self.kind, "step" => step)
                .increment(kept.is_some().into());
        };
        let vacancy = match self.partials.get_value_or_guard_async(&key).await {
            Ok(kept) => {
                count("used", &kept);
                return Ok((kept, Stats::default()));
            }
            Err(vacancy) => vacancy,
        };
        let limits = Limits { trial: None, grouping: Grouping::Whole { most_groups: MOST_GROUPS }, ..limits };
        let (partial, stats) = match pool.run(key.scan.clone(), vec![input], limits).await {
            _ if !is_intact() => return Ok(Default::default()),
            Ok((partial, stats)) => (Some(Arc::new(partial.lean())), stats),
            Err(error @ ScanError::Overloaded(_)) => return Err(refusal(error)),
            Err(_) => Default::default(),
        };
        let kept = partial.clone().filter(|it| self.is_worth_keeping(it, stats.raw));
        count("made", &kept);
        _ = vacancy.insert(kept);
        Ok((partial, stats))
    }

    fn is_worth_keeping(&self, partial: &Partial, rows: u64) -> bool {
        let saves_enough = rows >= self.least_rows && rows / ROWS_PER_GROUP >= partial.len() as u64;
        let fits = partial.decoded_bytes() as u64 <= self.partials.capacity() / LARGEST_SHARE;
        fits && (saves_enough || self.least_rows == 0)
    }
}
