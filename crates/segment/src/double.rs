//! Doubles as keys: by their bits, or as scaled integers where a whole column allows it.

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
pub fn has_rare_digits(keys: &[i64]) -> bool {
    const SAMPLES: usize = 64;
    const SPARE_DECIMALS: u8 = 2;
    let sample: Vec<_> = keys.iter().copied().step_by(keys.len().div_ceil(SAMPLES)).collect();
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
