//! Bundles: the rows of many small batches, of any partitions, sorted and indexed together.
//!
//! Opening an input costs a scan time, and each second brings a checkpoint from every partition. With bundles a scan
//! opens one input for each second. A bundle is only a copy: which rows count is still decided batch by batch, and each
//! row is labelled with its batch, so that any choice of batches can be read.

use super::{TailBatch, known_section, with_room_to_grow};
use baton_segment::{Error, Rows, Segment, Split};
use baton_types::{Budget, Env, EnvExt, FileId, FileLimits, Intervals, Millis, TableSpec};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// A batch with more rows is not bundled, since opening it costs a scan little beside reading it.
const SMALL_BATCH_ROWS: u64 = 50_000;
/// A batch with more decoded bytes is not bundled, for the same reason.
const SMALL_BATCH_BYTES: u64 = 4 << 20;
/// The most rows in a new bundle, which keeps it quick to write.
const BUNDLE_ROWS: u64 = 1_000_000;
/// The most batches in any bundle, which bounds the filter that selects some of them.
const BUNDLE_BATCHES: usize = 16_384;
/// How many small bundles are merged at a time.
const MERGE_WIDTH: usize = 8;
/// Bundles are merged only if they have at most this many rows together.
const MERGED_ROWS: u64 = 200_000;
/// A bundle is given up once it has this many times the rows that are still held, or a slow partition could keep all
/// its neighbours' rows in memory.
const MAX_WASTE: u64 = 3;
/// The budget is this many times the largest bundle, so that writing one takes about half of the budget at most.
const BUDGET_PER_BUNDLE_BYTE: u64 = 16;

/// A copy of the rows of several batches, in one segment.
#[derive(Debug)]
pub struct Bundle {
    pub segment: Segment,
    pub spans: Intervals,
    /// How many batches it was made of. Their labels count from 0.
    pub batches: usize,
    pub rows: u64,
}

/// Where a batch's rows are in a bundle. Invariant: the bundle's rows with this label are exactly those of the batch.
#[derive(Clone, Debug)]
pub struct BundlePlace {
    pub bundle: Arc<Bundle>,
    pub label: usize,
}

impl Bundle {
    /// How large a bundle of these batches may come out. It describes each column once, where each of them does.
    fn output_limit(batches: &[Arc<TailBatch>]) -> FileLimits {
        let metadata_bytes = batches.iter().flat_map(|batch| &batch.segments).map(Segment::metadata_bytes).max();
        let bytes = batches.iter().map(|batch| batch.row_bytes()).chain(metadata_bytes).sum();
        with_room_to_grow(FileLimits { rows: batches.iter().map(|batch| batch.rows).sum(), bytes })
    }

    /// The bundle that the first of these batches make up, if they are all of its batches in the order of their labels.
    fn whole_at_start(batches: &[Arc<TailBatch>]) -> Option<&Self> {
        let bundle = &batches.first()?.place.as_ref()?.bundle;
        let is_in_place = |(label, batch): (usize, &Arc<TailBatch>)| {
            batch.place.as_ref().is_some_and(|place| Arc::ptr_eq(&place.bundle, bundle) && place.label == label)
        };
        batches.get(..bundle.batches)?.iter().enumerate().all(is_in_place).then_some(bundle)
    }

    /// Encodes the batches as one bundle. Each must have one segment, and its label is its position.
    fn write(spec: &TableSpec, batches: &[Arc<TailBatch>]) -> Result<Self, Error> {
        let mut rows = Rows::with_labels(spec);
        let mut rest = batches;
        while let [first, ..] = rest {
            let [own] = &first.segments[..] else { unreachable!("the policy bundles no other") };
            // One bundle is far quicker to read than its hundreds of thin checkpoints.
            let (segment, count) = Self::whole_at_start(rest).map_or((own, 1), |it| (&it.segment, it.batches));
            known_section(spec, segment)?;
            rows.push_section(segment, 0, None)?;
            rest = &rest[count..];
        }
        if batches.len() > 1 {
            rows.limit_output(Self::output_limit(batches).bytes);
        }
        Self::of_rows(&rows, batches.len(), &Split::default())
    }

    /// Encodes rows that have so many labels, and that fit in one segment.
    pub(crate) fn of_rows(rows: &Rows, batches: usize, split: &Split) -> Result<Self, Error> {
        let [segment] = <[_; 1]>::try_from(rows.write(split)?).expect("the policy bounds its rows");
        open_columns(&segment)?;
        let spans = segment.describe(FileId::default())?.spans;
        Ok(Self { spans, batches, rows: rows.len() as u64, segment })
    }
}

/// Columns and indexes are checked when they are first read. This does that now, so that no query waits for it.
pub(crate) fn open_columns(segment: &Segment) -> Result<(), Error> {
    let section = &segment.sections()[0];
    for (name, _) in section.columns() {
        section.column(name)?.map(|column| column.index()).transpose()?;
    }
    Ok(())
}

/// A batch of one of the partitions that are bundled together.
pub struct BundleMember<T> {
    pub batch: Arc<TailBatch>,
    /// Whether the batch will soon be dropped, as a sealed one will. It then goes into no new bundle.
    pub sealed: bool,
    /// What the caller needs to find the batch's partition again.
    pub owner: T,
}

/// One step that [`BundlePolicy`] has decided on.
pub struct Bundling<T> {
    /// The batches that leave their bundles.
    pub dissolve: Vec<BundleMember<T>>,
    /// The batches that make one new bundle, oldest first. Each has one segment.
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
            let spec = spec.clone();
            let batches: Vec<_> = gather.iter().map(|it| it.batch.clone()).collect();
            let memory = budget.reserve(Bundle::output_limit(&batches).writing_memory()).await;
            let write = move || {
                let _until_written = memory;
                Bundle::write(&spec, &batches)
            };
            // This is not background work: if queries could starve it, each would cost more, and starve it further.
            match env.compute(write).await {
                Ok(bundle) => break Arc::new(bundle),
                Err(Error::TooLarge) => {
                    gather.drain(..gather.len() / 2);
                }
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
    members.iter().map(|member| member.batch.row_bytes()).sum()
}

/// Decides what to bundle, and when. It does no I/O, and cannot change an answer.
#[derive(Clone, Copy, Debug)]
pub struct BundlePolicy {
    /// How often each partition gets a new batch.
    checkpoint_interval: Duration,
    /// How old small bundles are before they are merged with each other.
    merge_after: Duration,
    /// A new bundle is made of batches whose rows have at most so many bytes together.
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
        // Each bundle's number of rows and remaining members, in the order of their oldest batches.
        let mut bundles = Vec::<(u64, Vec<_>)>::new();
        let mut positions = BTreeMap::new();
        // The batches that could be bundled and are not.
        let mut loose = Vec::new();
        for member in members {
            let TailBatch { place, segments, rows, .. } = &*member.batch;
            if let Some(place) = place {
                let position = *positions.entry(Arc::as_ptr(&place.bundle)).or_insert(bundles.len());
                if position == bundles.len() {
                    bundles.push((place.bundle.rows, Vec::new()));
                }
                bundles[position].1.push(member);
            } else if !member.sealed
                && segments.len() == 1
                && *rows <= SMALL_BATCH_ROWS
                && member.batch.decoded_bytes() <= SMALL_BATCH_BYTES.min(most_bytes / 2)
            {
                loose.push(member);
            }
        }
        let wasteful = bundles.extract_if(.., |(rows, members)| rows_of(members) * MAX_WASTE < *rows);
        let dissolve = wasteful.flat_map(|(_, members)| members).collect();

        // Checkpoints come in rounds, one from each partition. Half an interval is long enough to wait for the last.
        let is_older =
            |member: &BundleMember<T>, age: Duration| now - member.batch.saved_at >= age.as_millis() as Millis;
        if loose.len() > 1 && (loose.len() >= partitions || is_older(&loose[0], checkpoint_interval / 2)) {
            let (mut rows, mut bytes) = (0, 0);
            let newest = loose.iter().rev().take(BUNDLE_BATCHES).take_while(|member| {
                rows += member.batch.rows;
                bytes += member.batch.row_bytes();
                rows <= BUNDLE_ROWS && bytes <= most_bytes
            });
            return Bundling { dissolve, gather: loose.split_off(loose.len() - newest.count()) };
        }

        // Otherwise small neighbouring bundles are merged. None may have over a third of their rows, so that a row is
        // rewritten only a few times.
        bundles.retain(|(_, members)| members.iter().all(|it| !it.sealed && is_older(it, merge_after)));
        let first = bundles.windows(MERGE_WIDTH).position(|run| {
            let (rows, batches) = run.iter().fold((0, 0), |sum, (rows, members)| (sum.0 + rows, sum.1 + members.len()));
            rows <= MERGED_ROWS
                && batches <= BUNDLE_BATCHES
                && run.iter().all(|(own, _)| own * 3 <= rows)
                && run.iter().map(|(_, members)| bytes_of(members)).sum::<u64>() <= most_bytes
        });
        let merged = bundles.drain(first.map_or(0..0, |first| first..first + MERGE_WIDTH));
        let by_label = |(_, mut members): (_, Vec<BundleMember<T>>)| {
            members.sort_by_key(|member| member.batch.place.as_ref().map(|place| place.label));
            members
        };
        Bundling { dissolve, gather: merged.flat_map(by_label).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::{Offset, time::SECOND};
    use std::ops::Range;

    fn one_row() -> Segment {
        let spec =
            TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#).unwrap();
        let mut one = Rows::with_offsets(&spec);
        baton_decode::push_json(&mut one, &spec, br#"{"__time": 0}"#, Offset(0)).unwrap();
        one.write(&Split::default()).unwrap().remove(0)
    }

    /// A round of checkpoints at each of `seconds`. With `bundled`, each round is in a bundle of that many rows.
    fn rounds(seconds: Range<Millis>, partitions: usize, rows: u64, bundled: Option<u64>) -> Vec<BundleMember<Millis>> {
        let segment = one_row();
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
