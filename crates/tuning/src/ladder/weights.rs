//! The scale of a weighted column. A smaller one makes the column's sums more precise, and the samples larger.

use crate::statistics::Magnitudes;
use baton_types::{
    Column, DRAW, TIME,
    sample::Ladder,
    scan::{Expr, Function, Output, Scan},
};

/// A scale is given up only for one whose price is this many times lower.
const INCUMBENT_ADVANTAGE: f64 = 2.0;

/// The columns whose values go into a scan's sums. Those that only decide which rows count do not.
pub(super) fn summed_columns(scan: &Scan) -> Vec<&Column> {
    fn collect<'a>(value: &'a Expr, columns: &mut Vec<&'a Column>) {
        match value {
            Expr::Column(column) if column.name != TIME && !columns.contains(&column) => columns.push(column),
            Expr::ToDouble(inner) => collect(inner, columns),
            Expr::Arithmetic(left, _, right) => [left, right].into_iter().for_each(|it| collect(it, columns)),
            Expr::Case(branches, otherwise) => {
                branches.iter().map(|(_, it)| it).chain([&**otherwise]).for_each(|it| collect(it, columns));
            }
            _ => {}
        }
    }
    let Output::Groups { aggregates, .. } = &scan.output else { return Vec::new() };
    let mut columns = Vec::new();
    for aggregate in aggregates {
        if let Function::Sum(value) | Function::Avg(value) = &aggregate.function {
            collect(value, &mut columns);
        }
    }
    columns.retain(|column| column.kind.is_number() && column.name != DRAW);
    columns
}

/// How many times as likely as an ordinary row one with this value is to be kept. Magnitudes are powers of two.
fn sampling_boost(magnitude: f64, scale: f64) -> f64 {
    (magnitude / scale).max(1.0)
}

/// How many times as many rows a sparse sample has with this weight as without.
pub(super) fn rows_kept(magnitudes: &Magnitudes, scale: f64) -> f64 {
    magnitudes.mean(|magnitude| sampling_boost(magnitude, scale))
}

/// The variance of the column's estimated sum, relative to that of an estimated count from a sample without weights.
fn variance(magnitudes: &Magnitudes, scale: f64) -> f64 {
    magnitudes.mean(|it| it * it / sampling_boost(it, scale)) / magnitudes.mean(|it| it).powi(2)
}

/// What a scale is chosen by: the variances of a count and of the sum, times the rows that a query reads for them,
/// times the rows that are stored.
fn price(magnitudes: &Magnitudes, scale: f64) -> f64 {
    (1.0 + variance(magnitudes, scale)) * rows_kept(magnitudes, scale).powi(2)
}

/// The best scale, unless the `current` one is nearly as good or all values are zero. Even a column without outliers
/// gets one, since only a weight bounds what the rows outside the sample can add to a sum.
pub(super) fn better_scale(magnitudes: &Magnitudes, current: Option<f64>) -> Option<f64> {
    let price = |scale: f64| price(magnitudes, scale);
    let (least, most) = magnitudes.range()?;
    // With few values above zero, the best scale is below them all.
    let lowest = least.min(magnitudes.mean(|it| it).log2().ceil().exp2());
    let scales =
        std::iter::successors(Some(most), |scale| Some(scale / 2.0).filter(|it| *it >= lowest && it.is_normal()));
    let usable = scales.filter(|it| Ladder::is_usable_scale(*it) && price(*it).is_finite());
    let best = usable.min_by(|a, b| price(*a).total_cmp(&price(*b)))?;
    current.is_none_or(|current| price(current) > INCUMBENT_ADVANTAGE * price(best)).then_some(best)
}

/// The sentence that `sys.tuning` shows for a weight.
pub(super) fn describe(magnitudes: &Magnitudes, scale: f64) -> String {
    format!(
        "With this weight its sums should have {:.0}% of the error that they have without, and the samples {:.0}% more rows",
        100.0 * (variance(magnitudes, scale) / variance(magnitudes, f64::INFINITY)).sqrt(),
        100.0 * (rows_kept(magnitudes, scale) - 1.0),
    )
}
