//! Chooses the time buckets that rows are sorted into, and where one file ends and the next begins.

use crate::{MAX_SECTION_ROWS, rows::Keys};
use baton_types::{
    Clustering, Division, Grain, Interval, Millis,
    time::{DAY, HOUR, MINUTE, Period, SECOND},
};
use std::{collections::BTreeMap, ops::Range};

/// Buckets are as long as they can be without holding more rows than this, on average.
const BUCKET_ROWS: f64 = 1.5e6;
const SAMPLES: usize = 1_024;

/// How rows are divided among segments. By default they all go into one, if they fit.
#[derive(Clone, Debug)]
pub struct Split {
    /// Files are cut to at most this many rows: at the edges of buckets if possible, else along the sort key.
    /// There a tenant's rows are divided only if they are too many by themselves.
    pub most_rows: usize,
    /// No file has rows on both sides of one of these times. They must ascend.
    pub edges: Vec<Millis>,
    /// If this is set, late and future rows that are far from the bulk go together into a last segment, whatever the
    /// edges.
    pub strays_apart: bool,
    /// Whether rows are sorted into time buckets before the sort key. If not, all rows with one value are together,
    /// however long a time the segment spans. But a query of a short window must then read the whole segment, unless it
    /// filters on that value.
    pub time_buckets: bool,
    /// If this is set, the rows are clustered, and the sort key orders only the rows of each block. Clustering knows nothing
    /// of time, so the rows are then not divided by it.
    pub clustering: Option<Clustering>,
    /// If this is set, no file has rows of two of these shards, and all else holds within each. Clustered rows ignore it.
    pub division: Option<Division>,
}

impl Default for Split {
    fn default() -> Self {
        Self {
            most_rows: MAX_SECTION_ROWS,
            edges: Vec::new(),
            strays_apart: false,
            time_buckets: true,
            clustering: None,
            division: None,
        }
    }
}

impl Split {
    /// Returns each row's time bucket, numbered in the order of output, and for each segment its range of positions in
    /// the sorted rows. `tenants` are the keys of the first sort column, if that is the tenant column.
    pub(super) fn plan(&self, times: &[Millis], tenants: Option<&Keys>) -> (Vec<u32>, Vec<Range<usize>>) {
        let middle = middle_half(times);
        let grain = grain_for(times.len() as f64 / 2.0 / middle.length() as f64);
        let margin = 2 * middle.length() + MINUTE;
        let bulk = Interval::new(middle.from - margin, middle.to + margin);
        let bulk = if self.strays_apart { bulk } else { Interval::ALL };

        // Buckets by their group of files and their start, and how many rows each has, in order of arrival.
        let (mut buckets, mut sizes) = (BTreeMap::new(), Vec::new());
        let (mut numbers, mut rest) = (Vec::with_capacity(times.len()), times);
        while let Some(&time) = rest.first() {
            let (group, cell) = self.cell(time, bulk);
            let bucket = if self.time_buckets { grain.bucket(time).intersect(cell) } else { cell };
            let number = *buckets.entry((group, bucket.from)).or_insert(sizes.len());
            sizes.resize(buckets.len(), 0);
            let run = 1 + rest[1..].iter().take_while(|&&time| bucket.contains(time)).count();
            sizes[number] += run;
            numbers.resize(numbers.len() + run, number as u32);
            rest = &rest[run..];
        }
        let mut ranks = vec![0; sizes.len()];
        buckets.values().zip(0..).for_each(|(&number, rank)| ranks[number] = rank);
        numbers.iter_mut().for_each(|number| *number = ranks[*number as usize]);

        let mut sized: Vec<_> = buckets.iter().map(|(&(group, _), &number)| (group, sizes[number])).collect();
        if let Some(tenants) = tenants {
            sized = self.divided_by_tenant(&sized, &numbers, tenants);
        }
        (numbers, self.cut(&sized))
    }

    /// Replaces each bucket that is too large for a file with a part for each of its tenants, in their order.
    fn divided_by_tenant(&self, buckets: &[(usize, usize)], numbers: &[u32], tenants: &Keys) -> Vec<(usize, usize)> {
        let mut parts = vec![BTreeMap::<Option<i64>, usize>::new(); buckets.len()];
        for (row, bucket) in numbers.iter().map(|&number| number as usize).enumerate() {
            let tenant = match tenants {
                _ if buckets[bucket].1 <= self.most_rows => None,
                Keys::Codes(codes) => Some(codes[row].into()),
                Keys::Numbers { keys, valid } => valid.as_ref().is_none_or(|valid| valid[row]).then(|| keys[row]),
            };
            *parts[bucket].entry(tenant).or_default() += 1;
        }
        let groups = buckets.iter().map(|&(group, _)| group);
        groups.zip(parts).flat_map(|(group, sizes)| sizes.into_values().map(move |size| (group, size))).collect()
    }

    /// The group of files that `time` belongs to, and an interval around it that does too.
    fn cell(&self, time: Millis, bulk: Interval) -> (usize, Interval) {
        if time < bulk.from {
            return (usize::MAX, Interval::new(Millis::MIN, bulk.from));
        }
        if time >= bulk.to {
            return (usize::MAX, Interval::new(bulk.to, Millis::MAX));
        }
        let group = self.edges.partition_point(|&edge| edge <= time);
        let from = self.edges[..group].last().copied().unwrap_or(Millis::MIN);
        (group, Interval::new(from, self.edges.get(group).copied().unwrap_or(Millis::MAX)).intersect(bulk))
    }

    /// Makes files of about equal size from each group's buckets.
    pub(super) fn cut(&self, buckets: &[(usize, usize)]) -> Vec<Range<usize>> {
        let most = self.most_rows.clamp(1, MAX_SECTION_ROWS);
        let (mut cuts, mut at) = (Vec::<Range<usize>>::new(), 0);
        for group in buckets.chunk_by(|a, b| a.0 == b.0) {
            let (first, rows) = (cuts.len(), group.iter().map(|bucket| bucket.1).sum::<usize>());
            let even = rows.div_ceil(rows.div_ceil(most));
            for &(_, size) in group {
                let pieces = size.div_ceil(most);
                match cuts[first..].last_mut() {
                    Some(open) if open.len() < even && open.len() + size <= most => open.end += size,
                    _ => cuts.extend((0..pieces).map(|i| at + size * i / pieces..at + size * (i + 1) / pieces)),
                }
                at += size;
            }
        }
        cuts
    }
}

/// The times from the first quartile to the third. A minority of late or future rows cannot widen that.
fn middle_half(times: &[Millis]) -> Interval {
    let mut sample: Vec<_> = times.iter().copied().step_by(times.len().div_ceil(SAMPLES)).collect();
    sample.sort_unstable();
    Interval::new(sample[sample.len() / 4], sample[sample.len() * 3 / 4] + 1)
}

/// How many rows fall in one time bucket, and so are sorted together, in a table with this many rows in each
/// millisecond.
pub fn bucket_rows(rows_per_milli: f64) -> f64 {
    rows_per_milli * grain_for(rows_per_milli).bucket(0).length() as f64
}

fn grain_for(rows_per_milli: f64) -> Grain {
    let longest = BUCKET_ROWS / rows_per_milli;
    if let Some(months) = [12, 3, 1].into_iter().find(|&months| f64::from(months) * (31 * DAY) as f64 <= longest) {
        return Grain { period: Period::Months(months), zone: None };
    }
    let steps = [1, 2, 5, 10, 30];
    let lengths = steps.map(|it| it * SECOND).into_iter().chain(steps.map(|it| it * MINUTE));
    let mut lengths = lengths.chain([1, 2, 6, 12, 24].map(|it| it * HOUR));
    Grain::every(lengths.rfind(|&length| length as f64 <= longest).unwrap_or(SECOND))
}
