//! Doubles as keys: by their bits, or as scaled integers where a whole column allows it.

use crate::{pack::Simd, vectorized};

pub const MAX_DECIMALS: u8 = 9;
/// Scaled keys stay within this, so that different keys give different doubles.
pub const MAX_SCALED: i64 = 1 << 50;

const POWERS: [f64; MAX_DECIMALS as usize + 1] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];
const NAN_BITS: i64 = 0x7ff8 << 48;

/// Makes the bits of doubles order as [`f64::total_cmp`] does. The function is its own inverse.
#[inline]
fn flip(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

/// The unscaled key of a double. Negative zero becomes zero, and every NaN becomes one NaN that sorts above all
/// numbers.
#[inline]
pub fn key(value: f64) -> i64 {
    if value.is_nan() { NAN_BITS } else { flip((value + 0.0).to_bits() as i64) }
}

/// The double that a key stands for, in a column that is scaled by `decimals` or not at all.
#[inline]
pub fn value(key: i64, decimals: Option<u8>) -> f64 {
    match decimals {
        None => f64::from_bits(flip(key) as u64),
        Some(decimals) => key as f64 / POWERS[usize::from(decimals)],
    }
}

/// Replaces each key with what `convert` makes of its [`value`].
#[inline(always)]
pub fn convert_all(keys: &mut [i64], decimals: Option<u8>, convert: impl Fn(f64) -> i64) {
    /// Adding a scaled key to this double's bits adds it to its value. Any vector unit can convert so.
    const WHOLE: f64 = (3u64 << 51) as f64;
    let can_multiply = Simd::best().has_fused_multiply();
    vectorized(
        #[inline(always)]
        move || match decimals {
            None => keys.iter_mut().for_each(|key| *key = convert(value(*key, None))),
            Some(decimals) if can_multiply => {
                // Dividing takes five times as long. The remainder of the estimate is exact, and no quotient of a scaled key
                // lies so near the middle between two doubles that the correction could round it otherwise.
                let power = POWERS[usize::from(decimals)];
                let inverse = 1.0 / power;
                for key in keys {
                    let whole = f64::from_bits(WHOLE.to_bits().wrapping_add_signed(*key)) - WHOLE;
                    let estimate = whole * inverse;
                    *key = convert(estimate.mul_add(-power, whole).mul_add(inverse, estimate));
                }
            }
            Some(_) => keys.iter_mut().for_each(|key| *key = convert(value(*key, decimals))),
        },
    );
}

/// Scales an unscaled key: returns its double times ten to the `decimals`, if that integer gives the double back
/// exactly.
#[inline]
pub fn scaled(key: i64, decimals: u8) -> Option<i64> {
    let exact = value(key, None);
    let scaled = (exact * POWERS[usize::from(decimals)] + 0.5f64.copysign(exact)) as i64;
    (scaled.unsigned_abs() <= MAX_SCALED as u64 && value(scaled, Some(decimals)) == exact).then_some(scaled)
}

/// The fewest decimals that exactly represent at least three quarters of a sample of unscaled keys, and at most one key
/// fewer than the best number of decimals does.
pub fn usual_decimals(sample: &[i64]) -> Option<u8> {
    let fitting = |decimals| sample.iter().filter(|&&key| scaled(key, decimals).is_some()).count();
    let counts: [usize; POWERS.len()] = std::array::from_fn(|decimals| fitting(decimals as u8));
    let enough = counts.iter().max()?.saturating_sub(1).max((3 * sample.len()).div_ceil(4));
    counts.iter().position(|&count| count >= enough).map(|decimals| decimals as u8)
}

/// Whether a few of these unscaled keys need many more decimals than the others. Scaling them all alike would then
/// widen every block, so it is better to leave those few as their blocks' exceptions.
/// They are the values of so many `rows`, and `key_at` gives some key for each of those.
pub fn has_rare_digits(keys: &[i64], rows: usize, key_at: impl Fn(usize) -> i64) -> bool {
    const SAMPLES: usize = 64;
    const SPARE_DECIMALS: u8 = 2;
    let sample: Vec<_> = (0..rows).step_by(rows.div_ceil(SAMPLES)).map(key_at).collect();
    let most = usual_decimals(&sample).map(|usual| usual + SPARE_DECIMALS).filter(|&most| most < MAX_DECIMALS);
    most.is_some_and(|most| keys.iter().any(|&key| scaled(key, most).is_none() && scaled(key, MAX_DECIMALS).is_some()))
}

/// Turns unscaled keys into scaled ones, if some number of decimals gives every value back exactly.
pub fn scale(keys: &mut Vec<i64>) -> Option<u8> {
    let fewest = |from, &key| (from..=MAX_DECIMALS).find(|&decimals| scaled(key, decimals).is_some());
    let decimals = keys.iter().try_fold(0, fewest)?;
    *keys = keys.iter().map(|&key| scaled(key, decimals)).collect::<Option<_>>()?;
    Some(decimals)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn multiplying_gives_the_bits_that_dividing_does() {
        let random = &mut StdRng::seed_from_u64(1);
        let drawn = (0..200_000).map(|nth| random.random_range(-MAX_SCALED..=MAX_SCALED) >> (nth % 40));
        let keys: Vec<_> = drawn.chain(-20_000..20_000).chain([-MAX_SCALED, MAX_SCALED]).collect();
        for decimals in (0..=MAX_DECIMALS).map(Some) {
            let mut converted = keys.clone();
            convert_all(&mut converted, decimals, |double| double.to_bits() as i64);
            assert!(keys.iter().map(|&key| value(key, decimals).to_bits() as i64).eq(converted), "{decimals:?}");
        }
    }
}
