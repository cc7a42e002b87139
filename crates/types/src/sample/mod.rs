//! Samples: fixed subsets of a table's rows, which estimates read in place of all rows. See docs/concepts/samples.md.
//!
//! A sample is defined by an ordinary filter, so a scan of it is exact, and gives the same result wherever the rows are
//! read from. Each level of a sample holds all the rows of the sparser levels.

mod draw;
mod ladder;
mod ranges;

pub use draw::{DrawGenerator, draw_column, level_of_long, level_of_text};
pub use ladder::{Ladder, WeightedColumn};
pub use ranges::ValueRanges;

use crate::{
    Column, ColumnType, DRAW, Value,
    scan::{Expr, Filter, SampleCall, SampleFunction},
};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Bound};

/// The densest level, which keeps one row in eight. Lower draws are all stored as 0, which makes the column small.
pub const FIRST_LEVEL: u8 = 3;
/// Each level that is stored or read is this much above the one before, and so has an eighth of its rows.
pub const LEVEL_STEP: u8 = 3;
/// The sparsest level. It leaves 26,000 of 28 trillion rows.
pub const LAST_LEVEL: u8 = 30;

/// The levels that are stored and read, densest first.
pub fn levels() -> impl DoubleEndedIterator<Item = u8> + Clone {
    (FIRST_LEVEL..=LAST_LEVEL).step_by(LEVEL_STEP.into())
}

/// One sample of a table. It keeps a row of ordinary weight with the probability 2^-`level`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sampling {
    pub method: Method,
    /// At least [`FIRST_LEVEL`].
    pub level: u8,
}

/// How a sample picks its rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Method {
    /// Each row is kept or not by its own draw. A large value in a weighted column makes it likelier to be kept.
    Rows { weights: Vec<Weight> },
    /// All the rows that share a value of this long or string column are kept or not together, by the value's hash.
    /// Rows in which it is null are never kept.
    Values { column: Column },
}

/// What an estimate must be made from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Need {
    /// For counts, sums, averages and quantiles.
    Rows,
    /// For a count of the column's distinct values.
    Values(Column),
}

/// Doubles a row's chance to be kept for each doubling of a numeric column's magnitude above its scale.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Weight {
    pub column: Column,
    /// The scale is two to this power.
    pub scale_log2: i16,
}

/// `ceil(log2(|value|)) - scale_log2`, or 0 if that is less. Infinities and NaN weigh more than any number.
#[inline(always)]
pub fn weight_of(value: f64, scale_log2: i16) -> i64 {
    const MANTISSA_BITS: u32 = 52;
    const EXPONENT_BIAS: i64 = 1_023;
    // Any set bit of the mantissa carries into the exponent, which rounds the logarithm up.
    let exponent = (value.abs().to_bits() + (1 << MANTISSA_BITS) - 1) >> MANTISSA_BITS;
    (exponent as i64 - EXPONENT_BIAS - i64::from(scale_log2)).max(0)
}

/// The highest level that keeps a row. A row whose weight leaves it less than [`FIRST_LEVEL`] to draw is always kept.
#[inline(always)]
pub fn level_of_row(draw: i64, weight: i64) -> i64 {
    draw.max(i64::from(FIRST_LEVEL) - 1).saturating_add(weight)
}

/// How many rows a row of this weight stands for, in a sample at `level`.
#[inline(always)]
pub fn inverse_probability(level: u8, weight: i64) -> f64 {
    let needed = (i64::from(level) - weight).min(63);
    if needed < i64::from(FIRST_LEVEL) { 1.0 } else { (1u64 << needed) as f64 }
}

impl Method {
    pub const UNWEIGHTED: Self = Self::Rows { weights: Vec::new() };

    /// For each row, the highest level that keeps it.
    fn highest_level(&self) -> Expr {
        let draw = Expr::Column(draw_column());
        match self {
            Self::Rows { weights } if weights.is_empty() => draw,
            Self::Rows { weights } => {
                let arguments = weighted_columns(weights).chain([draw]).collect();
                call(SampleFunction::RowLevel { scales_log2: scales(weights) }, arguments)
            }
            Self::Values { column } => call(SampleFunction::ValueLevel, vec![Expr::Column(column.clone())]),
        }
    }

    /// The inverse of [`Self::highest_level`].
    fn of(level: &Expr) -> Option<Self> {
        let Expr::Sample(call) = level else { return is_draw(level).then_some(Self::UNWEIGHTED) };
        match (&call.function, &call.arguments[..]) {
            (SampleFunction::ValueLevel, [Expr::Column(column)]) => Some(Self::Values { column: column.clone() }),
            (SampleFunction::RowLevel { scales_log2 }, [columns @ .., draw]) if is_draw(draw) => {
                let weight = |(value, &scale_log2): (&Expr, _)| {
                    value.as_column().map(|column| Weight { column: column.clone(), scale_log2 })
                };
                Some(Self::Rows { weights: columns.iter().zip(scales_log2).map(weight).collect::<Option<_>>()? })
            }
            _ => None,
        }
    }
}

fn is_draw(value: &Expr) -> bool {
    value.as_column().is_some_and(|column| column.name == DRAW)
}

/// Whether `higher` is the weighted level of a row whose plain draw is `lower`, and so is never below it.
pub(crate) fn is_weighted_level_of(higher: &Expr, lower: &Expr) -> bool {
    let Expr::Sample(call) = higher else { return false };
    matches!(call.function, SampleFunction::RowLevel { .. }) && is_draw(lower) && call.arguments.last() == Some(lower)
}

fn call(function: SampleFunction, arguments: Vec<Expr>) -> Expr {
    Expr::Sample(Box::new(SampleCall { function, arguments }))
}

fn scales(weights: &[Weight]) -> Vec<i16> {
    weights.iter().map(|weight| weight.scale_log2).collect()
}

fn weighted_columns(weights: &[Weight]) -> impl Iterator<Item = Expr> {
    weights.iter().map(|weight| Expr::Column(weight.column.clone()))
}

impl Sampling {
    /// The filter that holds for the rows that the sample keeps.
    pub fn filter(&self) -> Filter {
        Filter::Range(self.method.highest_level(), Bound::Included(Value::Long(self.level.into())), Bound::Unbounded)
    }

    /// The sample that a filter keeps to, if one of its conditions is a [`Self::filter`], and its other conditions.
    pub fn of(filter: &Filter) -> Option<(Self, Filter)> {
        let mut conditions = filter.conjuncts();
        let (position, sampling) =
            conditions.iter().enumerate().find_map(|(position, it)| Some((position, Self::of_condition(it)?)))?;
        conditions.remove(position);
        Some((sampling, Filter::All(conditions.into_iter().cloned().collect())))
    }

    /// Whether [`Self::of`] finds a sample in the filter. Every plan asks this, so it allocates nothing for an exact scan.
    pub fn restricts(filter: &Filter) -> bool {
        match filter {
            Filter::All(conditions) => conditions.iter().any(Self::restricts),
            Filter::Restricted { row_filter, conditions, .. } => {
                Self::restricts(row_filter) || Self::restricts(conditions)
            }
            condition => Self::of_condition(condition).is_some(),
        }
    }

    /// The inverse of [`Self::filter`].
    pub fn of_condition(condition: &Filter) -> Option<Self> {
        let Filter::Range(value, Bound::Included(Value::Long(level)), Bound::Unbounded) = condition else {
            return None;
        };
        let level = u8::try_from(*level).ok().filter(|level| (FIRST_LEVEL..=LAST_LEVEL).contains(level))?;
        Some(Self { method: Method::of(value)?, level })
    }

    /// A double: how many rows each kept row stands for. It is a literal unless the sample has weights.
    pub fn inverse_probability(&self) -> Expr {
        match &self.method {
            Method::Rows { weights } if !weights.is_empty() => {
                let function = SampleFunction::InverseProbability { scales_log2: scales(weights), level: self.level };
                call(function, weighted_columns(weights).collect())
            }
            _ => Expr::Literal(Value::Double(self.max_inverse_probability()), ColumnType::Double),
        }
    }

    /// How many rows a kept row of ordinary weight stands for.
    pub fn max_inverse_probability(&self) -> f64 {
        inverse_probability(self.level, 0)
    }

    /// The most that a row which is not sure to be kept can add to the estimate of a column's sum, or take from it.
    /// Only a weight on that column bounds this.
    pub fn largest_contribution(&self, column: &Column) -> Option<f64> {
        let Method::Rows { weights } = &self.method else { return None };
        let weight = weights.iter().find(|weight| weight.column == *column)?;
        Some(f64::from(weight.scale_log2).exp2() * self.max_inverse_probability())
    }
}

/// As in `1 in 64 rows, weighted by cost`.
impl fmt::Display for Sampling {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "1 in {} ", self.max_inverse_probability())?;
        match &self.method {
            Method::Rows { weights } if weights.is_empty() => write!(f, "rows"),
            Method::Rows { weights } => {
                let names: Vec<_> = weights.iter().map(|weight| weight.column.name.as_str()).collect();
                write!(f, "rows, weighted by {}", names.join(" and "))
            }
            Method::Values { column } => write!(f, "values of {}", column.name),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn weighted(level: u8) -> Sampling {
        let column = Column { name: "cost".into(), kind: ColumnType::Long };
        Sampling { method: Method::Rows { weights: vec![Weight { column, scale_log2: 4 }] }, level }
    }

    #[test]
    fn a_weight_is_the_rounded_up_logarithm_of_the_value_over_its_scale() {
        let weights = [0.0, 15.0, 16.0, 16.5, -32.0, 33.0].map(|value| weight_of(value, 4));
        assert_eq!(weights, [0, 0, 0, 1, 1, 2]);
        assert!(weight_of(f64::NAN, 900) > LAST_LEVEL.into() && weight_of(f64::INFINITY, 900) > LAST_LEVEL.into());
    }

    #[test]
    fn kept_rows_stand_for_all_rows_whatever_their_weight() {
        const ROWS: u64 = 1 << 18;
        let drawer = DrawGenerator::of_seed(1);
        for weight in 0..8 {
            let kept = (0..ROWS).filter(|&row| level_of_row(drawer.draw(row), weight) >= 6).count();
            let estimate = kept as f64 * inverse_probability(6, weight);
            assert!((estimate / ROWS as f64 - 1.0).abs() < 0.06, "{estimate} with the weight {weight}");
        }
    }

    #[test]
    fn a_sampling_is_recognised_in_a_filter() {
        let column = Column { name: "user".into(), kind: ColumnType::String };
        let other = Filter::IsNull(Expr::Column(column.clone()));
        for method in [Method::UNWEIGHTED, weighted(6).method, Method::Values { column }] {
            let sampling = Sampling { method, level: 6 };
            let found = Sampling::of(&Filter::All(vec![other.clone(), sampling.filter()]));
            assert_eq!(found, Some((sampling, Filter::All(vec![other.clone()]))));
        }
        assert_eq!(Sampling::of(&other), None);
    }

    #[test]
    fn a_sample_holds_the_sparser_ones_and_the_unweighted_one() {
        let plain = |level| Sampling { method: Method::UNWEIGHTED, level }.filter();
        assert!(weighted(9).filter().implies(&weighted(6).filter()));
        assert!(plain(6).implies(&weighted(6).filter()));
        assert!(!weighted(6).filter().implies(&weighted(9).filter()));
        assert!(!plain(6).implies(&weighted(9).filter()));
        assert!(!weighted(9).filter().implies(&plain(6)));
    }
}
