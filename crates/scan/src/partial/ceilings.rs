//! The ceilings of a [`crate::sieve`]: for each bucket, an upper bound on the value of every group in it.

use crate::codec::{Malformed, Reader, Writer};
use baton_types::scan::Sieve;
use xxhash_rust::xxh3::Xxh3;

/// One ceiling for each bucket.
///
/// Invariant: no ceiling is negative or NaN, and all arithmetic on them rounds upwards.
#[derive(Clone, Debug)]
pub(crate) struct Ceilings {
    pub totals: Vec<f32>,
    /// The fingerprint of the sieve that all the partial's rows went through. It is `None` if the rows are only a
    /// sample, or if they did not all go through the same sieve. The partial's groups then prove nothing.
    through: Option<u64>,
}

fn fingerprint(sieve: &Sieve) -> u64 {
    let mut hasher = Xxh3::with_seed(sieve.bits.into());
    sieve.open.iter().for_each(|bucket| hasher.update(&bucket.to_le_bytes()));
    hasher.digest()
}

/// The factor that rounds a total upwards. It outweighs the rounding of one operation, and the difference between two
/// orders of adding doubles.
const UPWARDS: f32 = 1.0 + 4.0 * f32::EPSILON;
/// On the wire a total loses this many low bits and is rounded up, which raises it by at most 0.8%.
const DROPPED_BITS: u32 = 16;

impl Ceilings {
    /// The totals must not be negative.
    pub fn new(sieve: &Sieve, totals: impl Iterator<Item = f64>) -> Self {
        let up = |total: f64| match total {
            0.0 => 0.0,
            _ if total.is_nan() => f32::INFINITY,
            _ => (total as f32).max(f32::MIN_POSITIVE) * UPWARDS,
        };
        Self { totals: totals.map(up).collect(), through: Some(fingerprint(sieve)) }
    }

    pub fn went_through(&self, sieve: &Sieve) -> bool {
        self.through == Some(fingerprint(sieve)) && self.totals.len() == 1 << sieve.bits
    }

    /// Scales the ceilings of a sample into an estimate for `times` as many rows.
    pub fn extrapolate(&mut self, times: f32) {
        self.totals.iter_mut().for_each(|total| *total *= times);
        self.through = None;
    }

    /// Merges the ceilings of two partials, neither of which may be empty.
    pub fn merge(mine: &mut Option<Self>, theirs: &Option<Self>) {
        match (mine.as_mut(), theirs) {
            (None, None) => {}
            (None, Some(theirs)) => *mine = Some(Self { through: None, ..theirs.clone() }),
            (Some(mine), Some(theirs)) if mine.totals.len() == theirs.totals.len() => {
                let add = |(mine, &theirs): (&mut f32, &f32)| {
                    *mine = (*mine + theirs) * if theirs > 0.0 { UPWARDS } else { 1.0 };
                };
                mine.totals.iter_mut().zip(&theirs.totals).for_each(add);
                mine.through = mine.through.filter(|_| mine.through == theirs.through);
            }
            (Some(mine), _) => mine.through = None,
        }
    }

    pub fn write(this: &Option<Self>, to: &mut Writer) {
        let Some(Self { totals, through }) = this else { return to.number(0) };
        to.number(totals.len() as u64);
        to.words(through.iter().map(|&it| it as i64));
        let short = |total: &f32| i64::from(total.to_bits().div_ceil(1 << DROPPED_BITS));
        if totals.iter().filter(|&&total| total > 0.0).count() < totals.len() / 2 {
            let places: Vec<_> = (0..totals.len()).filter(|&place| totals[place] > 0.0).collect();
            to.words(places.iter().map(|&place| place as i64));
            to.words(places.iter().map(|&place| short(&totals[place])));
        } else {
            to.words(std::iter::empty());
            to.words(totals.iter().map(short));
        }
    }

    pub fn read(from: &mut Reader) -> Result<Option<Self>, Malformed> {
        let count = from.number()?;
        if count == 0 {
            return Ok(None);
        }
        Malformed::unless(count.is_power_of_two() && count <= 1 << Sieve::MAX_BITS)?;
        let (through, places, shorts) = (from.words()?.first().map(|&it| it as u64), from.words()?, from.words()?);
        let most = i64::from(f32::INFINITY.to_bits() >> DROPPED_BITS);
        Malformed::unless(shorts.iter().fold(true, |sound, short| sound & (0..=most).contains(short)))?;
        let values = shorts.iter().map(|&short| f32::from_bits((short as u32) << DROPPED_BITS));
        if places.is_empty() && shorts.len() as u64 == count {
            return Ok(Some(Self { totals: values.collect(), through }));
        }
        Malformed::unless(places.len() == shorts.len())?;
        let mut totals = vec![0.0; count as usize];
        for (place, value) in places.into_iter().zip(values) {
            *totals.get_mut(place as usize).ok_or(Malformed)? = value;
        }
        Ok(Some(Self { totals, through }))
    }
}
