//! An experiment: partials cached on the data nodes, one for each file. `BATON_NODE_CACHE=1` turns it on.

use baton_scan::{Input, Limits, Partial, Pool, ScanError, Stats};
use baton_types::{FileId, Interval, Intervals, scan::Scan};
use quick_cache::{Weighter, sync::Cache};
use std::sync::{Arc, LazyLock};

pub static ENABLED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("BATON_NODE_CACHE").is_some());

/// The scan, the file's checksum, the section, and the part of the section's time that is wanted.
type Key = (Arc<Scan>, u64, usize, Intervals);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Arc<Partial>> for ByBytes {
    fn weight(&self, _: &Key, partial: &Arc<Partial>) -> u64 {
        partial.heap_bytes() as u64 + 512
    }
}

static CACHE: LazyLock<Cache<Key, Arc<Partial>, ByBytes>> =
    LazyLock::new(|| Cache::with_weighter(500_000, 1 << 30, ByBytes));

fn key(scan: &Arc<Scan>, input: &Input) -> Option<Key> {
    let times = input.segment.sections().get(input.section)?.times().ok()?;
    let wanted = input.intervals.intersect(&Interval::new(times.min(), times.max() + 1).into());
    let checksum = input.segment.file_ref(FileId::default()).checksum;
    (input.offsets.is_none() && input.hidden.is_empty()).then(|| (scan.clone(), checksum, input.section, wanted))
}

pub async fn run(pool: &Pool, scan: &Arc<Scan>, inputs: Vec<Input>) -> Result<(Partial, Stats), ScanError> {
    let one = |input: Input| async move {
        let key = key(scan, &input);
        if let Some(cached) = key.as_ref().and_then(|key| CACHE.get(key)) {
            return Ok((cached, Stats::default()));
        }
        let (partial, stats) = pool.run(scan.clone(), vec![input], Limits::default()).await?;
        let partial = Arc::new(partial);
        key.into_iter().for_each(|key| CACHE.insert(key, partial.clone()));
        Ok::<_, ScanError>((partial, stats))
    };
    let (mut total, mut read) = (Partial::empty(scan), Stats::default());
    for (partial, stats) in futures::future::try_join_all(inputs.into_iter().map(one)).await? {
        total.merge(scan, &partial);
        read += stats;
    }
    Ok((total, read))
}
