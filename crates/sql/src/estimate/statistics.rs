//! Confidence bounds from the sums over a sample. Pure arithmetic; docs/reference/estimates.md has the same formulas in words.
//!
//! Each row is in a sample independently, with a probability of `1 / u`. Every function takes `z`, the number of standard
//! deviations that its bounds allow for.

use super::span::Span;
use baton_types::scan::Operator;

/// The least share of bounds that hold the true value.
pub const CONFIDENCE: f64 = 0.95;
/// A normal error passes this on each side 1.2% of the time. The rest of the 5% is for errors that are not quite normal.
pub const ORDINARY_Z: f64 = 2.25;
/// A normal error exceeds this many standard deviations once in a billion times, so bounds this wide hold for all the
/// groups of a sample at once.
pub const SIMULTANEOUS_Z: f64 = 6.0;
/// The `z` for a group that is absent from the sample. Its square is about the natural logarithm of a billion, and a
/// group that is expected to have that many rows in the sample is missed once in a billion times.
pub const UNSEEN_Z: f64 = 4.56;
/// The standard error of the sketch behind `APPROX_COUNT_DISTINCT`, as a share of its count.
const DISTINCT_SKETCH_ERROR: f64 = 0.0115;
/// The most by which the sketch behind `APPROX_QUANTILE` rounds a value, as a share of it.
const QUANTILE_SKETCH_ERROR: f64 = 1.0 / 128.0;

/// The Horvitz-Thompson estimate of a sum of values `x`. A count is a sum of ones.
#[derive(Clone, Copy, Debug)]
pub struct Total {
    /// The sum of `u x` over the sample.
    pub estimate: f64,
    /// The sum of `u (u - 1) x²` over the sample.
    pub variance: f64,
    /// The range of one row's contribution. It contains zero, and `u x` for every row that the sample could have
    /// missed.
    pub reach: Span,
    /// A certain lower bound on the true total.
    pub floor: f64,
}

impl Total {
    /// From the distinct values that a sketch `counted` in a sample by value.
    pub fn of_distinct(counted: f64, inverse_probability: f64) -> Self {
        let estimate = counted * inverse_probability;
        Self {
            estimate,
            variance: estimate * (inverse_probability - 1.0) + (estimate * DISTINCT_SKETCH_ERROR).powi(2),
            reach: Span::new(0.0, inverse_probability),
            floor: counted * (1.0 - SIMULTANEOUS_Z * DISTINCT_SKETCH_ERROR),
        }
    }

    /// A sample that has missed some large rows understates its own variance. So each end is where the error would be `z`
    /// deviations if all that is missing were rows of the greatest reach.
    pub fn bounds(&self, z: f64) -> Span {
        let distance = |reach: f64| positive_root(1.0, z * z * reach, z * z * self.variance);
        Span::new(
            (self.estimate - distance(-self.reach.low)).max(self.floor),
            self.estimate + distance(self.reach.high),
        )
    }

    /// The most that any group's true total can be if its estimate is no greater than this one.
    pub fn ceiling_of_lesser(&self) -> f64 {
        if self.reach.low < 0.0 {
            return f64::INFINITY; // large values of both signs may hide behind a small estimate
        }
        let variance = self.variance.max(self.estimate * self.reach.high);
        Self { variance, ..*self }.bounds(SIMULTANEOUS_Z).high
    }
}

/// The greater solution of `a d² = b d + c`, for a positive `a`.
fn positive_root(a: f64, b: f64, c: f64) -> f64 {
    (b + (b * b + 4.0 * a * c).sqrt()) / (2.0 * a)
}

/// One total over another, from the same sample. An average is a sum over a count.
#[derive(Clone, Copy, Debug)]
pub struct Ratio {
    pub dividend: Total,
    pub divisor: Total,
    /// The sum of `u (u - 1) x y` over the sample.
    pub covariance: f64,
    /// If the ratio is the mean of some value over the rows that the divisor counts, the range of that value.
    pub averaged: Option<Span>,
}

impl Ratio {
    /// Fieller's method: the ratios `r` for which the bounds on the total of `x - r y` hold zero. The errors of the two
    /// totals mostly cancel, so this is much narrower than one's bounds divided by the other's.
    pub fn bounds(&self, z: f64) -> Span {
        let (x, y) = (&self.dividend, &self.divisor);
        let is_positive = x.reach.low >= 0.0 && y.reach.low >= 0.0;
        let possible = self.averaged.unwrap_or(if is_positive { Span::new(0.0, f64::INFINITY) } else { Span::ALL });
        let leading = y.estimate * y.estimate - z * z * y.variance;
        if y.reach.low < 0.0 || leading <= 0.0 {
            return x.bounds(z).combine(Operator::Divide, y.bounds(z)).intersect(possible);
        }
        let r = x.estimate / y.estimate;
        let mut reach = x.reach.combine(Operator::Subtract, y.reach.scaled(r));
        if let Some(values) = self.averaged {
            reach = reach.intersect(values.map(|value| (value - r) * y.reach.high).hull(Span::ZERO));
        }
        let variance = (x.variance - 2.0 * r * self.covariance + r * r * y.variance).max(0.0);
        let slope = 2.0 * (r * y.variance - self.covariance);
        let distance =
            |reach: f64, slope: f64| positive_root(leading, z * z * (reach * y.estimate + slope), z * z * variance);
        Span::new(r - distance(-reach.low, -slope), r + distance(reach.high, slope)).intersect(possible)
    }
}

/// The quantiles of a uniform sample of `count` values between which the true quantile at `fraction` lies. An end is
/// `None` if the sample is too small to bound that side.
pub fn quantile_fractions(fraction: f64, count: f64, z: f64) -> [Option<f64>; 2] {
    // The number of sampled values below the true quantile is binomial. The second term allows for its skew.
    let margin = z * (count * fraction * (1.0 - fraction)).sqrt() + z * z / 6.0;
    let ranks = [(count * fraction - margin).floor(), (count * fraction + margin).ceil() + 1.0];
    ranks.map(|rank| (1.0..=count).contains(&rank).then(|| rank / count))
}

/// Holds the values that a sketch of quantiles may have rounded to those of `span`.
pub fn before_rounding(span: Span) -> Span {
    let error = |value: f64| value.abs() * QUANTILE_SKETCH_ERROR;
    Span::new(span.low - error(span.low), span.high + error(span.high))
}

/// The `z` for a row that a `LIMIT` kept, and that stands `gap` standard deviations clear of the first row left out.
///
/// Among many close rivals the winners are those whose error was in their favour. Given that a row won, its error is a
/// normal one cut off at `z - gap`, which passes `z` with a chance below `exp(((z - gap)² - z²) / 2)`.
pub fn z_after_selection(gap: f64) -> f64 {
    /// Twice the logarithm of the odds against an error beyond [`ORDINARY_Z`].
    const EXPONENT: f64 = 8.8;
    if gap >= 2.0 * ORDINARY_Z {
        return ORDINARY_Z;
    }
    let gap = gap.max(0.0).min(EXPONENT.sqrt());
    ((EXPONENT + gap * gap) / (2.0 * gap)).min(SIMULTANEOUS_Z)
}

#[cfg(test)]
mod tests;
