//! The aggregate functions of a scan.

use super::Expr;
use crate::{ColumnType, datasketch::Sketching};
use serde::{Deserialize, Serialize};

/// An aggregate function. Unless it says otherwise, it skips nulls. Over no values the counts give 0 and the others null.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// `COUNT(*)`.
    Rows,
    Count(Expr),
    /// Longs are summed in 128 bits; a total outside 64 bits is an error.
    Sum(Expr),
    /// The result is a double. Longs are summed exactly first, and never overflow.
    Avg(Expr),
    Min(Expr),
    Max(Expr),
    CountDistinct(Expr, #[serde(with = "crate::format::Since0_4")] SetForm),
    ApproxDistinct(Expr),
    /// The result is a double. The fraction is in millionths.
    ApproxQuantile(Expr, u32, #[serde(with = "crate::format::Since0_3_1")] Precision),
    /// A statistic of the spread of numbers. Longs are taken as doubles.
    Moments(Expr, Statistic),
    /// A statistic of pairs of numbers, in the rows that have both.
    Comoments(Box<[Expr; 2]>, Statistic),
    /// The first argument, even if it is null, of the row in which the second is least. The second is not a string, and rows
    /// in which it is null are skipped. Of rows that tie it gives the `Min`.
    Earliest(Box<[Expr; 2]>),
    /// As `Earliest`, of the row in which the second is greatest. Of rows that tie it gives the `Max`.
    Latest(Box<[Expr; 2]>),
    /// A count: the most steps that the rows take. The arguments are a time, and a long with a bit for each step that the row meets.
    Funnel(Box<[Expr; 2]>, Funnel),
    /// The value at this place in the order, of the row that comes first by it. It skips no nulls.
    FirstRow(RowOrder, usize),
    /// One of Druid's sketches of distinct values, or its estimate. It is never null.
    Sketch(Expr, Sketching),
}

/// Rows take the steps in order, each strictly later than the one before, and all less than `within_ms` after the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Funnel {
    pub steps: u32,
    pub within_ms: u64,
}

impl Funnel {
    pub const MAX_STEPS: u32 = u32::BITS;

    pub fn is_valid(&self) -> bool {
        (1..=Self::MAX_STEPS).contains(&self.steps) && self.within_ms > 0
    }
}

/// An order of rows: by each of the values in turn, in the direction at its place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowOrder {
    pub values: Vec<Expr>,
    pub directions: Vec<Direction>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Direction {
    pub descending: bool,
    pub nulls_first: bool,
}

impl RowOrder {
    /// A state has one word with a bit for each value. Each aggregate of a row also lists them all.
    pub const MAX_VALUES: usize = 60;

    /// Lets `value` settle ties, unless the order has it already. Returns its place.
    pub fn then_by(&mut self, value: Expr, direction: Direction) -> usize {
        self.values.iter().position(|it| *it == value).unwrap_or_else(|| {
            self.values.push(value);
            self.directions.push(direction);
            self.values.len() - 1
        })
    }
}

/// What is computed from moments. The variances of pairs are their covariances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Statistic {
    SampleVariance,
    PopulationVariance,
    SampleDeviation,
    PopulationDeviation,
    Correlation,
    /// The moments themselves as a string, for an operator above the scan that merges groups.
    State,
}

impl Statistic {
    /// What SQL's aggregate of this name, in lower case, computes from so many arguments.
    pub fn named(name: &str, arguments: usize) -> Option<Self> {
        Some(match (name, arguments) {
            ("var" | "var_samp" | "variance", 1) | ("covar_samp", 2) => Self::SampleVariance,
            ("var_pop", 1) | ("covar_pop", 2) => Self::PopulationVariance,
            ("stddev" | "stddev_samp", 1) => Self::SampleDeviation,
            ("stddev_pop", 1) => Self::PopulationDeviation,
            ("corr", 2) => Self::Correlation,
            _ => return None,
        })
    }

    /// The inverse of [`Self::named`].
    pub fn name(self, arguments: usize) -> &'static str {
        match (self, arguments) {
            (Self::SampleVariance, 1) => "variance",
            (Self::SampleVariance, _) => "covar_samp",
            (Self::PopulationVariance, 1) => "var_pop",
            (Self::PopulationVariance, _) => "covar_pop",
            (Self::SampleDeviation, _) => "stddev",
            (Self::PopulationDeviation, _) => "stddev_pop",
            (Self::Correlation, _) => "corr",
            (Self::State, _) => "moments",
        }
    }
}

/// How much a sketch of quantiles may keep of its values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Precision {
    /// 7 significant bits. Releases before 0.3.1 stored no other sketch.
    #[default]
    Coarse,
    /// As many bits as it has room for, and the least and the greatest value.
    Fine,
    /// Like `Fine`, but subnormal doubles keep as many significant bits as others. New in 0.4.1.
    Full,
}

impl Precision {
    /// The best that a cluster with this format can store and send.
    pub fn of(format: crate::Format) -> Self {
        if format >= crate::Format::V0_4_1 { Self::Full } else { Self::Fine }
    }
}

/// How the partials of an exact distinct count hold each group's values. It never changes a result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SetForm {
    /// As pairs of a group and a value. Releases before 0.4 know no other form.
    #[default]
    Pairs,
    /// As bitmaps, where they lie close together. Strings are still held as pairs.
    Bitmaps,
}

impl Function {
    /// In the form that suits its values.
    pub fn count_distinct(value: Expr) -> Self {
        let is_scattered = matches!(value.kind(), ColumnType::String | ColumnType::Double);
        Self::CountDistinct(value, if is_scattered { SetForm::Pairs } else { SetForm::Bitmaps })
    }

    pub fn arguments(&self) -> &[Expr] {
        use Function::*;
        match self {
            Rows => &[],
            Count(it)
            | Sum(it)
            | Avg(it)
            | Min(it)
            | Max(it)
            | CountDistinct(it, _)
            | ApproxDistinct(it)
            | ApproxQuantile(it, ..)
            | Sketch(it, _)
            | Moments(it, _) => std::slice::from_ref(it),
            Comoments(pair, _) | Earliest(pair) | Latest(pair) | Funnel(pair, _) => &**pair,
            FirstRow(order, _) => &order.values,
        }
    }

    pub fn arguments_mut(&mut self) -> &mut [Expr] {
        use Function::*;
        match self {
            Rows => &mut [],
            Count(it)
            | Sum(it)
            | Avg(it)
            | Min(it)
            | Max(it)
            | CountDistinct(it, _)
            | ApproxDistinct(it)
            | ApproxQuantile(it, ..)
            | Sketch(it, _)
            | Moments(it, _) => std::slice::from_mut(it),
            Comoments(pair, _) | Earliest(pair) | Latest(pair) | Funnel(pair, _) => &mut **pair,
            FirstRow(order, _) => &mut order.values,
        }
    }

    /// For `Earliest` and `Latest`, the function that gives the second argument of the row that they pick.
    pub fn picking_extreme(&self) -> Option<Self> {
        match self {
            Self::Earliest(pair) => Some(Self::Min(pair[1].clone())),
            Self::Latest(pair) => Some(Self::Max(pair[1].clone())),
            _ => None,
        }
    }

    /// Whether rows can be taken out of the function's state again. For a minimum or a maximum, that holds for all rows
    /// but those with the extreme value. Taking a large value out of a sum of doubles would leave only its rounding
    /// error.
    pub fn is_subtractable(&self) -> bool {
        match self {
            Self::Rows | Self::Count(_) | Self::Sum(Expr::ToDouble(_)) | Self::Avg(Expr::ToDouble(_)) => true,
            Self::Sum(value) | Self::Avg(value) => value.kind() != ColumnType::Double,
            Self::Min(value) | Self::Max(value) => value.kind() != ColumnType::String,
            Self::CountDistinct(..) | Self::ApproxDistinct(_) | Self::ApproxQuantile(..) => false,
            Self::Moments(..) | Self::Comoments(..) | Self::Earliest(_) | Self::Latest(_) => false,
            Self::Funnel(..) | Self::FirstRow(..) | Self::Sketch(..) => false,
        }
    }

    /// Whether its state in a summary can take kilobytes for each cell.
    pub fn has_large_state(&self) -> bool {
        matches!(self, Self::ApproxDistinct(_) | Self::ApproxQuantile(..) | Self::Sketch(..))
    }

    /// For a sketch of distinct values, those values. Some of them can be taken out of it again.
    pub fn sketched_values(&self) -> Option<&Expr> {
        match self {
            Self::ApproxDistinct(value) | Self::Sketch(value, Sketching { of_sketches: false, .. }) => Some(value),
            _ => None,
        }
    }

    /// Whether a scan can run it. Another node may have sent anything.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Funnel(_, funnel) => funnel.is_valid(),
            Self::Sketch(value, how) => !how.of_sketches || value.kind() == ColumnType::String,
            Self::FirstRow(RowOrder { values, directions }, place) => {
                (place.saturating_add(1)..=RowOrder::MAX_VALUES).contains(&values.len())
                    && directions.len() == values.len()
            }
            _ => true,
        }
    }

    pub fn kind(&self) -> ColumnType {
        match self {
            Self::Rows | Self::Count(_) | Self::CountDistinct(..) | Self::ApproxDistinct(_) => ColumnType::Long,
            Self::Moments(_, Statistic::State) | Self::Comoments(_, Statistic::State) => ColumnType::String,
            Self::Avg(_) | Self::ApproxQuantile(..) | Self::Moments(..) | Self::Comoments(..) => ColumnType::Double,
            Self::Earliest(pair) | Self::Latest(pair) => pair[0].kind(),
            Self::Funnel(..) => ColumnType::Long,
            Self::Sketch(_, how) => how.result.stored_type(),
            Self::FirstRow(order, place) => order.values.get(*place).map_or(ColumnType::Long, Expr::kind),
            Self::Sum(value) | Self::Min(value) | Self::Max(value) => value.kind(),
        }
    }
}
