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

/// Rounded values as words without their dropped bits, and their counts. Sorted, so at most 2^18 long.
#[derive(Clone, Debug, Default)]
pub(crate) struct Quantiles(Vec<(i32, u64)>);

fn bucket(value: f64) -> i32 {
    let nearest = (value.abs().to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS;
    let magnitude = if value.is_finite() { nearest.min(INFINITE - 1) } else { INFINITE + u64::from(value.is_nan()) };
    (to_word(f64::from_bits(magnitude << DROPPED_BITS).copysign(value)) >> DROPPED_BITS) as i32
}

fn value(bucket: i32) -> f64 {
    let magnitude = |bucket: i32| f64::from_bits((bucket as u64) << DROPPED_BITS);
    if bucket < 0 { -magnitude(!bucket) } else { magnitude(bucket) }
}

impl Quantiles {
    pub fn add(&mut self, value: f64, times: u64) {
        self.count(bucket(value), times);
    }

    fn count(&mut self, bucket: i32, times: u64) {
        match self.0.binary_search_by_key(&bucket, |it| it.0) {
            Ok(place) => self.0[place].1 = self.0[place].1.saturating_add(times),
            Err(place) => self.0.insert(place, (bucket, times)),
        }
    }

    /// The first value that at least this fraction of all do not exceed, as SQL's `PERCENTILE_DISC`.
    pub fn estimate(&self, millionths: u32) -> Option<f64> {
        let total: u128 = self.0.iter().map(|it| u128::from(it.1)).sum();
        let rank = (total * u128::from(millionths.min(1_000_000))).div_ceil(1_000_000);
        let mut seen = 0;
        self.0.iter().find_map(|&(bucket, times)| {
            seen += u128::from(times);
            (seen >= rank).then(|| value(bucket))
        })
    }
}

impl Sketch for Quantiles {
    fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&(bucket, times)| self.count(bucket, times));
    }

    fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(i32, u64)>()
    }

    /// The number of buckets, then for each its distance from the one before, and its count.
    fn write(&self, to: &mut Writer) {
        to.number(self.0.len() as u64);
        let mut before = BEFORE_FIRST;
        for &(bucket, times) in &self.0 {
            to.number(bucket.abs_diff(before).into());
            to.number(times);
            before = bucket;
        }
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let mut bucket = BEFORE_FIRST;
        let buckets = (0..from.number()?).map(|_| {
            let step = from.number()?;
            Malformed::unless((1..1 << 19).contains(&step) && bucket + (step as i32) < 1 << 17)?;
            bucket += step as i32;
            Ok((bucket, from.number()?))
        });
        buckets.collect::<Result<_, _>>().map(Self)
    }
}

const BEFORE_FIRST: i32 = -(1 << 17) - 1;
