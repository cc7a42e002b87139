//! Approximate quantiles: how often each value occurs once rounded to 7 significant bits.
//!
//! That is DDSketch with the double's own exponent for a logarithm. An answer is within 0.8% of the value at the exact
//! rank, and integers up to 128 are exact.

use super::Sketch;
use crate::{
    codec::{Malformed, Reader, Writer},
    vector::to_word,
};

const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - 7;
const INFINITE: u64 = f64::INFINITY.to_bits() >> DROPPED_BITS;
const BEFORE_FIRST: i32 = -(1 << 17) - 1;
/// The window is placed, or placed anew, once the list has gained at least this many buckets.
const MIN_NEW_BUCKETS: usize = 16;
/// A window has at most this many counters for each bucket of the sketch, which bounds the memory that it wastes.
const COUNTERS_PER_BUCKET: usize = 6;

/// A count for each *bucket*: a rounded value, as a word without its dropped bits. There are at most 2^18 buckets.
///
/// Most values lie within a few powers of two. Their buckets are counted in an array, the *window*, and only the
/// others are looked up in a list. Where the window lies shows in neither the bytes nor the estimates.
#[derive(Clone, Debug, Default)]
pub struct Quantiles {
    /// Sorted. Invariant: no count is 0, and no bucket is within the window.
    listed: Vec<(i32, u64)>,
    window: Option<Box<Window>>,
}

#[derive(Clone, Debug)]
struct Window {
    first: i32,
    counts: Box<[u64]>,
    /// The window is placed anew when the list has grown to this length.
    max_listed: usize,
}

#[inline(always)]
pub(crate) fn bucket(value: f64) -> i32 {
    let nearest = (value.abs().to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS;
    let magnitude = if value.is_finite() { nearest.min(INFINITE - 1) } else { INFINITE + u64::from(value.is_nan()) };
    (to_word(f64::from_bits(magnitude << DROPPED_BITS).copysign(value)) >> DROPPED_BITS) as i32
}

fn value(bucket: i32) -> f64 {
    let magnitude = |bucket: i32| f64::from_bits((bucket as u64) << DROPPED_BITS);
    if bucket < 0 { -magnitude(!bucket) } else { magnitude(bucket) }
}

impl Quantiles {
    pub fn add(&mut self, value: f64) {
        self.count(bucket(value), 1);
    }

    pub fn bytes_held(&self) -> usize {
        self.heap_bytes()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut to = Writer::default();
        self.write(&mut to);
        to.0
    }

    /// Adds the values of a sketch that [`Self::encode`] wrote.
    pub fn merge_encoded(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        Self::read(&mut Reader(bytes)).map(|other| self.merge(&other))
    }

    /// Counts a bucket if it is within the window, which allocates nothing. Returns whether it was.
    #[inline(always)]
    pub(crate) fn count_in_window(&mut self, bucket: i32, times: u64) -> bool {
        let Some(window) = &mut self.window else { return false };
        let Some(count) = window.counts.get_mut((bucket - window.first) as usize) else { return false };
        *count = count.saturating_add(times);
        true
    }

    pub(crate) fn count(&mut self, bucket: i32, times: u64) {
        if times == 0 || self.count_in_window(bucket, times) {
            return;
        }
        match self.listed.binary_search_by_key(&bucket, |it| it.0) {
            Ok(place) => self.listed[place].1 = self.listed[place].1.saturating_add(times),
            Err(place) => {
                self.listed.insert(place, (bucket, times));
                if self.listed.len() >= self.window.as_ref().map_or(MIN_NEW_BUCKETS, |window| window.max_listed) {
                    self.place_window();
                }
            }
        }
    }

    /// Moves the window to where it holds the most buckets.
    #[cold]
    fn place_window(&mut self) {
        let mut all: Vec<_> = self.buckets().collect();
        let width = (all.len() * COUNTERS_PER_BUCKET) as i32;
        let (mut fullest, mut start) = (0..0, 0);
        for (last, &(bucket, _)) in all.iter().enumerate() {
            while bucket - all[start].0 >= width {
                start += 1;
            }
            if last + 1 - start > fullest.len() {
                fullest = start..last + 1;
            }
        }
        // Moving takes time for every bucket, so a large sketch waits for more new ones.
        let max_listed = all.len() - fullest.len() + MIN_NEW_BUCKETS.max(all.len() / 8);
        let (first, last) = (all[fullest.start].0, all[fullest.end - 1].0);
        let mut counts = vec![0; (last - first) as usize + 1].into_boxed_slice();
        all.drain(fullest).for_each(|(bucket, times)| counts[(bucket - first) as usize] = times);
        all.shrink_to_fit();
        *self = Self { listed: all, window: Some(Box::new(Window { first, counts, max_listed })) };
    }

    /// The buckets that have a count, in order.
    fn buckets(&self) -> impl Iterator<Item = (i32, u64)> {
        let (first, counts) = self.window.as_ref().map_or((0, &[][..]), |window| (window.first, &window.counts));
        let (below, above) = self.listed.split_at(self.listed.partition_point(|it| it.0 < first));
        let within = (first..).zip(counts.iter().copied()).filter(|it| it.1 > 0);
        below.iter().copied().chain(within).chain(above.iter().copied())
    }

    /// The least value that at least `millionths` of all values do not exceed, as in SQL's `PERCENTILE_DISC`.
    pub fn estimate(&self, millionths: u32) -> Option<f64> {
        let total: u128 = self.buckets().map(|it| u128::from(it.1)).sum();
        let rank = (total * u128::from(millionths.min(1_000_000))).div_ceil(1_000_000);
        let mut seen = 0;
        self.buckets().find_map(|(bucket, times)| {
            seen += u128::from(times);
            (seen >= rank).then(|| value(bucket))
        })
    }
}

impl Sketch for Quantiles {
    fn merge(&mut self, other: &Self) {
        if self.listed.is_empty() && self.window.is_none() {
            return self.clone_from(other);
        }
        other.buckets().for_each(|(bucket, times)| {
            if !self.count_in_window(bucket, times) {
                self.count(bucket, times);
            }
        });
    }

    fn heap_bytes(&self) -> usize {
        let window = self.window.as_ref().map_or(0, |window| size_of::<Window>() + size_of_val(&*window.counts));
        self.listed.capacity() * size_of::<(i32, u64)>() + window
    }

    /// The number of buckets, then for each its distance from the one before, and its count.
    fn write(&self, to: &mut Writer) {
        to.number(self.buckets().count() as u64);
        let mut before = BEFORE_FIRST;
        self.buckets().for_each(|(bucket, times)| {
            to.number(bucket.abs_diff(before).into());
            to.number(times);
            before = bucket;
        });
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let count = from.number()?;
        // Each bucket takes at least two bytes.
        Malformed::unless(count <= from.0.len() as u64 / 2)?;
        let (mut listed, mut bucket) = (Vec::with_capacity(count as usize), BEFORE_FIRST);
        for _ in 0..count {
            let (step, times) = (from.number()?, from.number()?);
            Malformed::unless((1..1 << 19).contains(&step) && bucket + (step as i32) < 1 << 17 && times > 0)?;
            bucket += step as i32;
            listed.push((bucket, times));
        }
        Ok(Self { listed, window: None })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use std::collections::BTreeMap;

    #[test]
    fn the_window_shows_in_neither_bytes_nor_merges() {
        let random = &mut SmallRng::seed_from_u64(1);
        for (values, powers_of_two) in [(10, 1.0f64), (100, 0.2), (5_000, 3.0), (5_000, 30.0), (5_000, 900.0)] {
            let (mut parts, mut counts) = (vec![Quantiles::default(); 3], BTreeMap::new());
            for _ in 0..values {
                let factor = [1.0, 1.0, 1.0, 1.0, -1.0, 0.0, 1e100, f64::NAN][random.random_range(0..8)];
                let bucket = bucket(factor * random.random_range(0.0..powers_of_two).exp2());
                parts[random.random_range(0..3)].count(bucket, 2);
                *counts.entry(bucket).or_default() += 2;
            }
            let expected = Quantiles { listed: counts.into_iter().collect(), window: None }.encode();
            for _ in 0..parts.len() {
                let mut merged = Quantiles::read(&mut Reader(&parts[0].encode())).unwrap();
                parts[1..].iter().for_each(|part| merged.merge(part));
                assert_eq!(merged.encode(), expected);
                assert!(merged.heap_bytes() <= 1_000 + 80 * merged.buckets().count());
                parts.rotate_left(1);
            }
        }
    }
}
