//! For each aggregate: the sums that a scan of a sample must make, and the estimate and bounds that follow from them.

use super::{
    query::Obstacle,
    ranges,
    span::Span,
    statistics::{self, Ratio, Total},
};
use crate::{
    error::invalid,
    pushdown::{place_in, template},
};
use baton_types::{
    ColumnType, Value,
    sample::{Method, Sampling, ValueRanges},
    scan::{Aggregate, Expr, Filter, Function, Operator, Precision},
};
use datafusion::{
    arrow::array::{Array, ArrayRef, Float64Array, Int64Array},
    error::Result,
};
use std::{collections::BTreeMap, sync::Arc};

/// A scan gives a quantile's fraction in millionths.
const MILLION: u32 = 1_000_000;
/// A quantile's confidence bounds are two other quantiles. Which two depends on the size of the group, which is unknown
/// before the scan. So the scan computes this many quantiles ("rungs") on each side, each half as far from the wanted
/// one as the last. They all come from one sketch.
const QUANTILE_RUNGS: u32 = 11;

/// A sum over the sample: a column of the scans' results times a factor. Over no rows it is zero.
#[derive(Clone, Copy)]
pub struct Moment {
    column: usize,
    factor: f64,
}

/// What is added up: a double, or 1, for each row that passes the filter.
#[derive(Clone)]
struct Summand {
    value: Option<Expr>,
    filter: Filter,
}

/// The columns of the scans' results from which a [`Total`] is read.
#[derive(Clone)]
pub struct TotalColumns {
    summand: Summand,
    estimate: Moment,
    variance: Moment,
    /// For a count, the column with the number of matching rows in the sample.
    seen: Option<usize>,
    /// The column with the exact total over the time ranges that are not sampled, if there are any.
    summarised: Option<usize>,
    reach: Span,
}

/// The columns of the scans' results from which a [`Ratio`] is read.
pub struct RatioColumns {
    dividend: TotalColumns,
    divisor: TotalColumns,
    covariance: Moment,
    averaged: Option<Span>,
}

/// How one aggregate is computed from the scans' results. Each `usize` is the index of a column in those results.
pub enum Estimator {
    Exact(usize),
    Total(TotalColumns),
    Average(Box<RatioColumns>),
    Distinct { counted: usize, inverse_probability: f64 },
    Quantile { fraction: u32, count: usize, rungs: BTreeMap<u32, usize>, values: Span },
}

impl Estimator {
    /// The column that orders groups as their estimates do, if there is one, and whether null in it stands for zero.
    pub fn ranking_column(&self) -> Option<(usize, bool)> {
        match self {
            Self::Exact(column) | Self::Distinct { counted: column, .. } => Some((*column, false)),
            Self::Total(total) => Some((total.estimate.column, total.seen.is_some())),
            Self::Quantile { fraction, rungs, .. } => Some((rungs[fraction], false)),
            Self::Average(_) => None,
        }
    }
}

/// Collects the aggregates of one scan of a sample.
pub struct SampleScan<'a> {
    pub sampling: &'a Sampling,
    pub ranges: &'a ValueRanges,
    /// The exact totals over the time that this scan leaves out, each with its column. See [`totals_of`].
    pub summarised: Vec<(Aggregate, usize)>,
    /// The column that the first aggregate will have among the results of all scans.
    pub first_column: usize,
    pub aggregates: Vec<Aggregate>,
}

fn double(value: &Expr) -> Expr {
    if value.kind() == ColumnType::Double { value.clone() } else { Expr::ToDouble(Box::new(value.clone())) }
}

fn arithmetic(left: Expr, operator: Operator, right: Expr) -> Expr {
    Expr::Arithmetic(Box::new(left), operator, Box::new(right))
}

/// Returns the counts and sums from which an aggregate can be computed, or `None` if it cannot be computed that way.
/// Such totals can be added across time ranges.
pub fn totals_of(Aggregate { function, filter }: &Aggregate) -> Option<Vec<Aggregate>> {
    let functions = match function {
        Function::Rows | Function::Count(_) | Function::Sum(_) => vec![function.clone()],
        Function::Avg(value) => vec![Function::Sum(double(value)), Function::Count(value.clone())],
        _ => return None,
    };
    Some(functions.into_iter().map(|function| Aggregate { function, filter: filter.clone() }).collect())
}

impl SampleScan<'_> {
    pub fn estimator(&mut self, aggregate @ Aggregate { function, filter }: &Aggregate) -> Result<Estimator, Obstacle> {
        let totals = totals_of(aggregate).unwrap_or_default();
        let count_of =
            |value| Summand { value: None, filter: template::all([filter.clone(), template::not_null(value)]) };
        let sum_of = |value| Summand { value: Some(double(value)), filter: filter.clone() };
        Ok(match function {
            Function::Rows => {
                Estimator::Total(self.total(Summand { value: None, filter: filter.clone() }, &totals[0])?)
            }
            Function::Count(value) => Estimator::Total(self.total(count_of(value), &totals[0])?),
            Function::Sum(value) => Estimator::Total(self.total(sum_of(value), &totals[0])?),
            Function::Avg(value) => {
                let (dividend, divisor) =
                    (self.total(sum_of(value), &totals[0])?, self.total(count_of(value), &totals[1])?);
                // Where the dividend has a value the divisor counts the row, so the divisor's filter adds nothing.
                let covariance = self.covariance(&dividend.summand, &Summand { value: None, filter: Filter::TRUE });
                let averaged = Some(ranges::values(value, self.ranges));
                Estimator::Average(Box::new(RatioColumns { dividend, divisor, covariance, averaged }))
            }
            Function::ApproxDistinct(_) => Estimator::Distinct {
                counted: self.column(function.clone(), filter.clone()),
                inverse_probability: self.sampling.max_inverse_probability(),
            },
            Function::ApproxQuantile(value, fraction, precision) => self.quantile(value, *fraction, *precision, filter),
            Function::Min(_) | Function::Max(_) => return Err(Obstacle::Extreme),
            Function::CountDistinct(..) => return Err(Obstacle::ExactDistinct),
            Function::Moments(..)
            | Function::Comoments(..)
            | Function::Earliest(_)
            | Function::Latest(_)
            | Function::Funnel(..)
            | Function::Sketch(..)
            | Function::FirstRow(..) => {
                return Err(Obstacle::AlwaysExact);
            }
        })
    }

    pub fn ratio(&mut self, dividend: &TotalColumns, divisor: &TotalColumns) -> RatioColumns {
        let (above, below) = (&dividend.summand, &divisor.summand);
        let is_within = below.filter.conjuncts().iter().all(|it| above.filter.conjuncts().contains(it));
        let values = above.value.as_ref().map_or(Span::point(1.0), |value| ranges::values(value, self.ranges));
        let averaged = (is_within && below.value.is_none()).then(|| values.hull(Span::ZERO));
        RatioColumns {
            covariance: self.covariance(above, below),
            dividend: dividend.clone(),
            divisor: divisor.clone(),
            averaged,
        }
    }

    pub fn column(&mut self, function: Function, filter: Filter) -> usize {
        self.first_column + place_in(&mut self.aggregates, Aggregate { function, filter })
    }

    /// Adds the sum of the product of `factors` to the scan. Positive constant factors are applied after the scan, so
    /// that the scan often needs only a plain sum or count.
    fn moment(&mut self, factors: impl Iterator<Item = Expr>, filter: Filter) -> Moment {
        let mut factor = 1.0;
        let variable = factors.filter(|it| match it {
            Expr::Literal(Value::Double(constant), _) if *constant > 0.0 => {
                factor *= constant;
                false
            }
            _ => true,
        });
        let product = variable.reduce(|left, right| arithmetic(left, Operator::Multiply, right));
        Moment { column: self.column(product.map_or(Function::Rows, Function::Sum), filter), factor }
    }

    fn covariance(&mut self, first: &Summand, second: &Summand) -> Moment {
        let constant = |value| Expr::Literal(Value::Double(value), ColumnType::Double);
        let inverse = self.sampling.inverse_probability();
        let less_one = match &inverse {
            Expr::Literal(Value::Double(inverse), _) => constant(inverse - 1.0),
            _ => arithmetic(inverse.clone(), Operator::Subtract, constant(1.0)),
        };
        let mut conditions = first.filter.conjuncts();
        second.filter.conjuncts().into_iter().for_each(|condition| _ = place_in(&mut conditions, condition));
        let values = first.value.iter().chain(&second.value).cloned();
        self.moment(values.chain([inverse, less_one]), template::all(conditions.into_iter().cloned()))
    }

    /// Adds the columns that estimate the total of `summand`. `exact` is the same total written as an ordinary
    /// aggregate, and is used to find its exact part in `summarised`.
    fn total(&mut self, summand: Summand, exact: &Aggregate) -> Result<TotalColumns, Obstacle> {
        let reach = match &summand.value {
            Some(value) => ranges::reach(value, self.ranges, self.sampling),
            None => Span::new(0.0, self.sampling.max_inverse_probability()),
        };
        if !reach.is_finite() {
            return Err(Obstacle::UnknownRange);
        }
        let weighted = summand.value.iter().cloned().chain([self.sampling.inverse_probability()]);
        Ok(TotalColumns {
            estimate: self.moment(weighted, summand.filter.clone()),
            variance: self.covariance(&summand, &summand),
            seen: summand.value.is_none().then(|| self.column(Function::Rows, summand.filter.clone())),
            summarised: self.summarised.iter().find(|(total, _)| total == exact).map(|(_, column)| *column),
            summand,
            reach,
        })
    }

    /// A sketch counts each row once, so it is given only those rows that the sample would have without weights.
    fn quantile(&mut self, value: &Expr, fraction: u32, precision: Precision, filter: &Filter) -> Estimator {
        let uniform = Sampling { method: Method::UNWEIGHTED, level: self.sampling.level };
        let filter =
            template::all([filter.clone()].into_iter().chain((uniform != *self.sampling).then(|| uniform.filter())));
        let around = |rung| [fraction - (fraction >> rung), fraction + ((MILLION - fraction) >> rung)];
        let fractions = (0..QUANTILE_RUNGS).flat_map(around).chain([fraction]);
        let rungs = fractions
            .map(|it| (it, self.column(Function::ApproxQuantile(value.clone(), it, precision), filter.clone())))
            .collect();
        let count = self.column(Function::Count(value.clone()), filter);
        Estimator::Quantile { fraction, count, rungs, values: ranges::values(value, self.ranges) }
    }
}

/// How all of a query's aggregates follow from the results of its scans.
#[derive(Default)]
pub struct Estimators {
    /// The estimator of each aggregate, by the aggregate's index in the query.
    pub each: BTreeMap<usize, Estimator>,
    /// The ratios whose dividend and divisor are totals over the same sample, by the indices of those two aggregates.
    pub ratios: BTreeMap<(usize, usize), RatioColumns>,
}

impl Estimators {
    pub fn is_exact(&self, aggregate: usize) -> bool {
        matches!(self.each[&aggregate], Estimator::Exact(_))
    }
}

/// The scans' results for some groups, one row for each, from which estimates and their bounds are read.
pub struct Evidence<'a> {
    estimators: &'a Estimators,
    columns: &'a [ArrayRef],
    /// `columns` converted to doubles. A column that is not numeric is all null here.
    numbers: Vec<Float64Array>,
}

impl<'a> Evidence<'a> {
    pub fn new(estimators: &'a Estimators, columns: &'a [ArrayRef]) -> Result<Self> {
        let numbers = columns.iter().map(|column| {
            if column.data_type().is_numeric() {
                super::doubles(column)
            } else {
                Ok(Float64Array::new_null(column.len()))
            }
        });
        Ok(Self { estimators, columns, numbers: numbers.collect::<Result<_>>()? })
    }

    fn number(&self, column: usize, row: usize) -> Option<f64> {
        let numbers = &self.numbers[column];
        numbers.is_valid(row).then(|| numbers.value(row))
    }

    fn moment(&self, Moment { column, factor }: Moment, row: usize) -> f64 {
        self.number(column, row).unwrap_or(0.0) * factor
    }

    fn read_total(&self, total: &TotalColumns, row: usize) -> Total {
        let least = if total.reach.low < 0.0 { f64::NEG_INFINITY } else { 0.0 };
        let floor = total.seen.and_then(|seen| self.number(seen, row)).unwrap_or(least);
        let summarised = total.summarised.and_then(|column| self.number(column, row)).unwrap_or(0.0);
        Total {
            estimate: summarised + self.moment(total.estimate, row),
            variance: self.moment(total.variance, row),
            reach: total.reach,
            floor: summarised + floor,
        }
    }

    fn read_ratio(&self, ratio: &RatioColumns, row: usize) -> Ratio {
        let (dividend, divisor) = (self.read_total(&ratio.dividend, row), self.read_total(&ratio.divisor, row));
        Ratio { dividend, divisor, covariance: self.moment(ratio.covariance, row), averaged: ratio.averaged }
    }

    /// `None` unless the aggregate is an estimated count, sum or number of distinct values.
    pub fn total(&self, aggregate: usize, row: usize) -> Option<Total> {
        match &self.estimators.each[&aggregate] {
            Estimator::Total(total) => Some(self.read_total(total, row)),
            Estimator::Distinct { counted, inverse_probability } => {
                Some(Total::of_distinct(self.number(*counted, row).unwrap_or(0.0), *inverse_probability))
            }
            _ => None,
        }
    }

    /// The aggregate's value in every group. As in SQL, a sum or an average is null where the sample has no value.
    pub fn estimates(&self, aggregate: usize, function: &Function) -> Result<ArrayRef> {
        let estimator = &self.estimators.each[&aggregate];
        let estimate = |row| match (estimator, function) {
            (Estimator::Total(total), Function::Sum(_)) => {
                let mut columns = total.summarised.into_iter().chain([total.estimate.column]);
                columns.any(|column| self.number(column, row).is_some()).then(|| self.read_total(total, row).estimate)
            }
            (Estimator::Average(average), _) => {
                let Ratio { dividend, divisor, .. } = self.read_ratio(average, row);
                (divisor.estimate > 0.0).then(|| dividend.estimate / divisor.estimate)
            }
            _ => self.total(aggregate, row).map(|total| total.estimate),
        };
        let long = |estimate: f64| {
            let overflow = || invalid("an estimated sum overflows a 64-bit integer; sum CAST(... AS DOUBLE) instead");
            (estimate.abs() < i64::MAX as f64).then(|| estimate.round() as i64).ok_or_else(overflow)
        };
        let estimates = (0..self.columns[0].len()).map(estimate);
        Ok(match estimator {
            Estimator::Exact(column) => self.columns[*column].clone(),
            Estimator::Quantile { fraction, rungs, .. } => self.columns[rungs[fraction]].clone(),
            _ if function.kind() == ColumnType::Double => Arc::new(estimates.collect::<Float64Array>()),
            _ => Arc::new(estimates.map(|it| it.map(long).transpose()).collect::<Result<Int64Array>>()?),
        })
    }

    pub fn bounds(&self, aggregate: usize, row: usize, z: f64) -> Span {
        match &self.estimators.each[&aggregate] {
            Estimator::Exact(column) => super::span_at(&self.numbers[*column], row),
            Estimator::Total(_) | Estimator::Distinct { .. } => {
                self.total(aggregate, row).map_or(Span::ALL, |it| it.bounds(z))
            }
            Estimator::Average(average) => self.read_ratio(average, row).bounds(z),
            Estimator::Quantile { fraction, count, rungs, values } => {
                let (fraction, count) =
                    (f64::from(*fraction) / f64::from(MILLION), self.number(*count, row).unwrap_or(0.0));
                let [low, high] =
                    statistics::quantile_fractions(fraction, count, z).map(|it| Some(it? * f64::from(MILLION)));
                let low = low.and_then(|low| rungs.range(..=low as u32).next_back());
                let high = high.and_then(|high| rungs.range(high.ceil() as u32..).next());
                let value = |rung: Option<(&u32, &usize)>| self.number(*rung?.1, row);
                statistics::before_rounding(Span::new(
                    value(low).unwrap_or(values.low),
                    value(high).unwrap_or(values.high),
                ))
            }
        }
    }

    pub fn ratio_bounds(&self, dividend: usize, divisor: usize, row: usize, z: f64) -> Span {
        match self.estimators.ratios.get(&(dividend, divisor)) {
            Some(ratio) => self.read_ratio(ratio, row).bounds(z),
            None => self.bounds(dividend, row, z).combine(Operator::Divide, self.bounds(divisor, row, z)),
        }
    }
}
