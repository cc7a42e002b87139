//! Bundles: the rows of many small batches, of any partitions, sorted and indexed together.
//!
//! A scan pays for each input that it opens, and a second brings a checkpoint from every partition. With bundles it
//! opens one input for each second. A bundle is only a copy: which rows count is still decided batch by batch, and each
//! row is labelled with its batch, so that any choice of them can be read.

use super::{TailBatch, known_section, limit_output, output_limit};
use baton_segment::{Error, Rows, Segment, Split};
use baton_types::{Budget, Env, EnvExt, Intervals, Millis, TableSpec};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Beyond this many rows, what a scan spends on opening a batch matters little.
const SMALL_BATCH_ROWS: u64 = 50_000;
const SMALL_BATCH_BYTES: u64 = 4 << 20;
const BUNDLE_ROWS: u64 = 1_000_000;
const BUNDLE_BATCHES: usize = 4_096;
/// So many bundles are merged at a time, if they have at most `MERGED_ROWS`.
const MERGE_WIDTH: usize = 8;
const MERGED_ROWS: u64 = 200_000;
/// A bundle is given up once it has this many times the rows that are still held, or a slow partition could keep all
/// its neighbours' rows in memory.
const MOST_WASTE: u64 = 3;
/// So that writing a bundle takes about half of its budget, at most.
const BUDGET_PER_BUNDLE_BYTE: u64 = 16;

#[derive(Debug)]
pub struct Bundle {
    pub segment: Segment,
    pub spans: Intervals,
    /// Its rows are labelled from 0 up to this.
    pub batches: usize,
    pub rows: u64,
}

/// Invariant: the rows of the bundle that have this label are exactly those of the batch that holds the place.
#[derive(Clone, Debug)]
pub struct BundlePlace {
    pub bundle: Arc<Bundle>,
    pub label: usize,
}

impl Bundle {
    /// Each batch must be one segment. Its label is its position.
    fn write(spec: &TableSpec, batches: &[Arc<TailBatch>]) -> Result<Self, Error> {
        let mut rows = Rows::with_labels(spec);
        for batch in batches {
            let [segment] = &batch.segments[..] else { unreachable!("the policy bundles no other") };
            known_section(spec, segment)?;
            rows.push_section(segment, 0, None)?;
        }
        limit_output(&mut rows, batches);
        let [segment] = <[_; 1]>::try_from(rows.write(&Split::default())?).expect("the policy bounds its rows");
        // Checking a column is left to its first reader, who would be a dashboard.
        let section = &segment.sections()[0];
        for (name, _) in section.columns() {
            section.column(name)?.map(|column| column.index()).transpose()?;
        }
        let spans = batches.iter().flat_map(|batch| batch.spans.iter()).collect();
        Ok(Self { spans, batches: batches.len(), rows: rows.len() as u64, segment })
    }
}

/// A batch of one of the partitions that are bundled together.
pub struct BundleMember<T> {
    pub batch: Arc<TailBatch>,
    /// It will soon be dropped.
    pub sealed: bool,
    pub owner: T,
}

pub struct Bundling<T> {
    /// They leave their bundles.
    pub dissolve: Vec<BundleMember<T>>,
    /// They make one new bundle, oldest first. Each has one segment.
    pub gather: Vec<BundleMember<T>>,
}

impl<T> Bundling<T> {
    /// Writes the new bundle, and has `place` note where each member's rows are from now on.
    pub async fn carry_out(
        self,
        env: &dyn Env,
        spec: &Arc<TableSpec>,
        budget: &Budget,
        place: impl Fn(&BundleMember<T>, Option<BundlePlace>),
    ) {
        let Self { dissolve, mut gather } = self;
        dissolve.iter().for_each(|member| place(member, None));
        if gather.is_empty() {
            return;
        }
        let bundle = loop {
            let (spec, batches): (_, Vec<_>) = (spec.clone(), gather.iter().map(|it| it.batch.clone()).collect());
            let memory = budget.reserve(output_limit(&batches).writing_memory()).await;
            // Not in the background: if queries could starve it, each of them would cost more, and starve it further.
            match env.compute(move || (Bundle::write(&spec, &batches), memory).0).await {
                Ok(bundle) => break Arc::new(bundle),
                Err(Error::TooLarge) => drop(gather.drain(..gather.len() / 2)),
                Err(_) => return,
            }
        };
        for (label, member) in gather.iter().enumerate() {
            place(member, Some(BundlePlace { bundle: bundle.clone(), label }));
        }
        metrics::counter!("baton_ingest_bundles_total").increment(1);
    }
}

fn rows_of<T>(members: &[BundleMember<T>]) -> u64 {
    members.iter().map(|member| member.batch.rows).sum()
}

fn bytes_of<T>(members: &[BundleMember<T>]) -> u64 {
    members.iter().map(|member| member.batch.decoded_bytes()).sum()
}

/// What to bundle, and when. Pure. None of it can change an answer.
#[derive(Clone, Copy, Debug)]
pub struct BundlePolicy {
    /// How often each partition gets a new batch.
    checkpoint_interval: Duration,
    /// How old small bundles are before they are merged with each other.
    merge_after: Duration,
    /// A new bundle is made of batches with at most so many decoded bytes together.
    most_bytes: u64,
}

impl BundlePolicy {
    /// For bundles that are written within `budget`.
    pub fn new(checkpoint_interval: Duration, merge_after: Duration, budget: &Budget) -> Self {
        Self { checkpoint_interval, merge_after, most_bytes: budget.total() / BUDGET_PER_BUNDLE_BYTE }
    }

    /// The next step for all the batches of some partitions.
    pub fn next_step<T>(self, partitions: usize, mut members: Vec<BundleMember<T>>, now: Millis) -> Bundling<T> {
        let Self { checkpoint_interval, merge_after, most_bytes } = self;
        members.sort_by_key(|member| member.batch.saved_at);
        // In the order of their oldest batches.
        let (mut bundles, mut positions, mut loose) = (Vec::<(u64, Vec<_>)>::new(), BTreeMap::new(), Vec::new());
        for member in members {
            let TailBatch { place, segments, rows, .. } = &*member.batch;
            if let Some(place) = place {
                let position = *positions.entry(Arc::as_ptr(&place.bundle)).or_insert(bundles.len());
                bundles.extend((position == bundles.len()).then(|| (place.bundle.rows, Vec::new())));
                bundles[position].1.push(member);
            } else if !member.sealed
                && segments.len() == 1
                && *rows <= SMALL_BATCH_ROWS
                && member.batch.decoded_bytes() <= SMALL_BATCH_BYTES.min(most_bytes / 2)
            {
                loose.push(member);
            }
        }
        let wasteful = bundles.extract_if(.., |(rows, members)| rows_of(members) * MOST_WASTE < *rows);
        let dissolve = wasteful.flat_map(|(_, members)| members).collect();

        // Checkpoints come in rounds, one from each partition. Half an interval is long enough to wait for the last.
        let is_older =
            |member: &BundleMember<T>, age: Duration| now - member.batch.saved_at >= age.as_millis() as Millis;
        if loose.len() > 1 && (loose.len() >= partitions || is_older(&loose[0], checkpoint_interval / 2)) {
            let (mut rows, mut bytes) = (0, 0);
            let newest = loose.iter().rev().take(BUNDLE_BATCHES).take_while(|member| {
                rows += member.batch.rows;
                bytes += member.batch.decoded_bytes();
                rows <= BUNDLE_ROWS && bytes <= most_bytes
            });
            return Bundling { dissolve, gather: loose.split_off(loose.len() - newest.count()) };
        }

        // Small neighbours. None has over a third of their rows, so a row is rewritten only a few times.
        bundles.retain(|(_, members)| members.iter().all(|it| !it.sealed && is_older(it, merge_after)));
        let first = bundles.windows(MERGE_WIDTH).position(|run| {
            let (rows, batches) = run.iter().fold((0, 0), |sum, (rows, members)| (sum.0 + rows, sum.1 + members.len()));
            rows <= MERGED_ROWS
                && batches <= BUNDLE_BATCHES
                && run.iter().all(|(own, _)| own * 3 <= rows)
                && run.iter().map(|(_, members)| bytes_of(members)).sum::<u64>() <= most_bytes
        });
        let merged = bundles.drain(first.map_or(0..0, |first| first..first + MERGE_WIDTH));
        Bundling { dissolve, gather: merged.flat_map(|(_, members)| members).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::{Offset, time::SECOND};
    use std::ops::Range;

    /// A round of checkpoints at each of `seconds`, bundled if `bundled` says of how many rows.
    fn rounds(seconds: Range<Millis>, partitions: usize, rows: u64, bundled: Option<u64>) -> Vec<BundleMember<Millis>> {
        let spec =
            TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#).unwrap();
        let mut one = Rows::with_offsets(&spec);
        baton_decode::push_json(&mut one, &spec, br#"{"__time": 0}"#, Offset(0)).unwrap();
        let segment = one.write(&Split::default()).unwrap().remove(0);
        let round = |second: Millis| {
            let bundle = |rows| Bundle { segment: segment.clone(), spans: Intervals::all(), batches: partitions, rows };
            let place = bundled.map(|rows| BundlePlace { bundle: Arc::new(bundle(rows)), label: 0 });
            let (segments, saved_at) = (vec![segment.clone()], second * SECOND);
            let (offsets, spans) = (Offset(0)..Offset(1), Intervals::default());
            let batch = Arc::new(TailBatch { offsets, segments, spans, rows, saved_at, place });
            (0..partitions).map(move |_| BundleMember { batch: batch.clone(), sealed: false, owner: second })
        };
        seconds.flat_map(round).collect()
    }

    #[test]
    fn a_round_is_bundled_when_it_is_whole_and_small_bundles_merge() {
        let (checkpoint_interval, merge_after) = (Duration::from_secs(1), Duration::from_secs(2));
        let policy = BundlePolicy { checkpoint_interval, merge_after, most_bytes: u64::MAX };
        let step = |members, now| {
            let Bundling { dissolve, gather } = policy.next_step(4, members, now);
            (dissolve.len(), gather.len(), gather.first().map(|it| it.owner))
        };
        assert_eq!(step(rounds(0..1, 4, 100, None), 0), (0, 4, Some(0)));
        assert_eq!(step(rounds(0..1, 3, 100, None), 100), (0, 0, None));
        assert_eq!(step(rounds(0..1, 3, 100, None), 500), (0, 3, Some(0)));
        assert_eq!(step(rounds(0..1, 4, 100_000, None), 500), (0, 0, None), "large ones are read as they are");
        assert_eq!(step(rounds(0..9, 4, 50_000, None), 9_000), (0, 20, Some(4)), "the newest first");
        assert_eq!(step(rounds(0..9, 4, 100, Some(400)), 8_000), (0, 0, None));
        assert_eq!(step(rounds(0..9, 4, 100, Some(400)), 9_000), (0, 32, Some(0)));
        assert_eq!(step(rounds(0..9, 4, 10_000, Some(40_000)), 20_000), (0, 0, None));
        assert_eq!(step(rounds(0..2, 1, 100, Some(400)), 9_000), (2, 0, None));
    }
}
