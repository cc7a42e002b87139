//! Refreshes a dashboard's partial result by the rows that have changed: it adds those that win now, and subtracts those
//! that no longer do.
//!
//! A partial is kept with the masks of exactly the rows that it counts. So this is right between any two sets of rows, and
//! knows nothing of keys or versions.

use super::Sources;
use crate::{Server, ranges::cache_of};
use baton_holder::ScanAnswer;
use baton_scan::{Input, Limits, Partial, RowMask, ScanError, Stats};
use baton_segment::Segment;
use baton_types::{
    EnvExt, FileRef, Intervals, TableId,
    scan::{Grouping, Scan},
};
use foldhash::fast::FixedState;
use futures::future::{try_join, try_join_all};
use quick_cache::{Weighter, sync::Cache};
use std::{collections::BTreeMap, sync::Arc};

/// With more groups, merging the partials of all bases would take about as long as scanning their rows.
const MAX_GROUPS: u64 = 30_000;

/// Some rows of each of some files.
pub(super) type Masks = BTreeMap<FileRef, Arc<RowMask>>;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    table: TableId,
    scan: Arc<Scan>,
    intervals: Intervals,
    /// Each base has a partial of its own, so that a fold voids no other. `None` is for all files of changes.
    base: Option<FileRef>,
}

#[derive(Clone)]
enum Known {
    Partial(Arc<(Masks, Partial)>),
    /// The scan has too many groups.
    Unfit,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Known> for ByBytes {
    fn weight(&self, key: &Key, known: &Known) -> u64 {
        let Known::Partial(kept) = known else { return key.scan.estimated_bytes() as u64 };
        let masks: usize = kept.0.values().map(|mask| size_of::<FileRef>() + mask.heap_bytes()).sum();
        (key.scan.estimated_bytes() + masks + kept.1.heap_bytes()) as u64
    }
}

pub struct RefreshCache(Cache<Key, Known, ByBytes, FixedState>);

impl RefreshCache {
    pub fn new(bytes: u64) -> Self {
        Self(cache_of(bytes, ByBytes))
    }

    pub fn forget(&self) {
        self.0.clear();
    }
}

/// The rows that a request asks for.
pub(super) struct Wanted<'a> {
    pub table: TableId,
    pub intervals: &'a Intervals,
    pub masks: &'a Masks,
    /// Which of their files are those of bases.
    pub bases: Vec<FileRef>,
}

impl Server {
    /// The partial of the wanted rows. `None` if they must be scanned in the ordinary way, which then reports any error.
    pub(super) async fn refresh(
        &self,
        answer: &ScanAnswer,
        wanted: Wanted<'_>,
        sources: &Sources,
    ) -> Option<(Partial, Stats)> {
        let ((scan, limits), cache) = (answer.asked(), &self.winners.partials.0);
        let Grouping::Whole { most_groups } = limits.grouping else { return None };
        // A subtraction can change which groups are the first, so all are made.
        let scan = Arc::new(Scan { top: None, ..scan.clone() });
        let limits =
            Limits { trial: None, grouping: Grouping::Whole { most_groups: most_groups.min(MAX_GROUPS) }, ..limits };
        let key = Key { table: wanted.table, scan: scan.clone(), intervals: wanted.intervals.clone(), base: None };
        if !scan.is_subtractable() || scan.sieve.is_some() || matches!(cache.get(&key), Some(Known::Unfit)) {
            return None;
        }
        let mut parts = BTreeMap::<_, Masks>::new();
        for (file, rows) in wanted.masks {
            parts.entry(wanted.bases.contains(file).then_some(*file)).or_default().insert(*file, rows.clone());
        }
        let _until_scanned = limits.query.map(|query| self.pool.scanning(query));
        let refresh = |(base, masks)| self.refresh_part(Key { base, ..key.clone() }, masks, sources, limits);
        let parts = try_join_all(Vec::from_iter(parts.into_iter().map(refresh))).await;
        if let Err(ScanError::NeedsPartitions | ScanError::TooLarge(_)) = parts {
            cache.insert(key, Known::Unfit);
        }
        let (parts, mut total) = (parts.ok()?, (Partial::empty(&scan), Stats::default()));
        let merge = move || {
            for (kept, stats) in parts {
                total.0.merge(&scan, &kept.1);
                total.1 += stats;
            }
            total
        };
        Some(self.env.compute(merge).await).filter(|(partial, _)| partial.len() <= most_groups as usize)
    }

    async fn refresh_part(
        &self,
        key: Key,
        masks: Masks,
        sources: &Sources,
        limits: Limits,
    ) -> Result<(Arc<(Masks, Partial)>, Stats), ScanError> {
        let cache = &self.winners.partials.0;
        let run = async |inputs: Vec<Input>| match inputs.is_empty() {
            true => Ok((Partial::empty(&key.scan), Stats::default())),
            false => self.pool.run(key.scan.clone(), inputs, limits).await,
        };
        // The rows of `these` that `those` lack, if their files are at hand.
        let difference = |these: &Masks, those: &Masks| {
            let changed = these.iter().filter(|(file, rows)| those.get(file).is_none_or(|it| !Arc::ptr_eq(it, rows)));
            let input = |(file, rows): (&FileRef, &Arc<RowMask>)| {
                let source = sources.get(file).cloned().or_else(|| self.at_hand(*file))?;
                let rows =
                    those.get(file).map_or_else(|| rows.clone(), |it| Arc::new(RowMask::clone(rows).without(it)));
                Some(input_of(source.segment(), &key.intervals, rows))
            };
            changed.map(input).collect::<Option<Vec<_>>>()
        };
        let mut refreshed = None;
        if let Some(Known::Partial(former)) = cache.get(&key)
            && let Some((gained, lost)) = difference(&masks, &former.0).zip(difference(&former.0, &masks))
        {
            let ((mut partial, mut stats), (lost, of_lost)) = try_join(run(gained), run(lost)).await?;
            partial.merge(&key.scan, &former.1);
            stats += of_lost;
            refreshed = partial.subtract(&lost).map(|partial| (partial, stats));
        }
        let by = if refreshed.is_some() { "difference" } else { "scan" };
        metrics::counter!("baton_server_refreshed_partials_total", "by" => by).increment(1);
        let (partial, stats) = match refreshed {
            Some(refreshed) => refreshed,
            None => run(difference(&masks, &Masks::new()).expect("the wanted files are open")).await?,
        };
        let kept = Arc::new((masks, partial.lean()));
        cache.insert(key, Known::Partial(kept.clone()));
        Ok((kept, stats))
    }
}

pub(super) fn input_of(segment: &Segment, intervals: &Intervals, rows: Arc<RowMask>) -> Input {
    Input { intervals: intervals.clone(), only: Some(rows), ..Input::whole(segment.clone(), 0) }.without_full_mask()
}
