//! What an expression can give for any row of a table, from the ranges of the table's columns.

use super::span::Span;
use baton_types::{
    ColumnType, DRAW, Value,
    sample::{Sampling, ValueRanges},
    scan::{Call, Expr, Operator},
};

/// Returns a span that contains every non-null value of `expr`.
pub fn values(expr: &Expr, ranges: &ValueRanges) -> Span {
    let of = |inner: &Expr| values(inner, ranges);
    let whole = |span: Span| span.map(f64::floor).hull(span.map(f64::ceil));
    match expr {
        Expr::Column(column) if column.name == DRAW || !column.kind.is_number() => Span::ALL,
        Expr::Column(column) => ranges.of(&column.name).map_or(Span::EMPTY, |(low, high)| Span::new(low, high)),
        Expr::Literal(Value::Long(long), _) => Span::point(*long as f64),
        Expr::Literal(Value::Double(double), _) => Span::point(*double),
        Expr::Literal(Value::Null, _) => Span::EMPTY,
        Expr::ToDouble(long) => of(long),
        Expr::Arithmetic(left, operator, right) => {
            let span = of(left).combine(*operator, of(right));
            if expr.kind() == ColumnType::Long { whole(span) } else { span }
        }
        Expr::Case(branches, otherwise) => branches.iter().map(|(_, then)| of(then)).fold(of(otherwise), Span::hull),
        Expr::Call(call) => match (call.name.as_str(), &call.arguments[..]) {
            (Call::CAST | Call::TRY_CAST, [value]) if value.kind() == ColumnType::Boolean => Span::new(0.0, 1.0),
            (Call::CAST | Call::TRY_CAST | "round" | "trunc" | "floor" | "ceil", [value])
                if value.kind().is_number() =>
            {
                whole(of(value))
            }
            ("abs", [value]) => of(value).abs(),
            ("least" | "greatest", arguments) => arguments.iter().map(of).fold(Span::EMPTY, Span::hull),
            _ => Span::ALL,
        },
        _ => Span::ALL,
    }
}

/// Returns the range of what one row can contribute to an estimated sum of `expr`: see
/// [`super::statistics::Total::reach`]. A weighted sample keeps rows with large values more often, so it scales them up
/// less, which narrows the range.
pub fn reach(expr: &Expr, ranges: &ValueRanges, sampling: &Sampling) -> Span {
    let of = |inner: &Expr| reach(inner, ranges, sampling);
    let by_weights = match expr {
        Expr::Column(column) => sampling.largest_contribution(column).map_or(Span::ALL, |most| Span::new(-most, most)),
        Expr::ToDouble(long) => of(long),
        Expr::Arithmetic(left, operator @ (Operator::Add | Operator::Subtract), right) => {
            of(left).combine(*operator, of(right))
        }
        Expr::Arithmetic(left, Operator::Multiply, right) => {
            let times = |weighted: &Expr, other: &Expr| of(weighted).combine(Operator::Multiply, values(other, ranges));
            times(left, right).intersect(times(right, left))
        }
        Expr::Arithmetic(left, Operator::Divide, right) => of(left).combine(Operator::Divide, values(right, ranges)),
        Expr::Case(branches, otherwise) => branches.iter().map(|(_, then)| of(then)).fold(of(otherwise), Span::hull),
        _ => Span::ALL,
    };
    let unweighted = values(expr, ranges).scaled(sampling.max_inverse_probability());
    by_weights.hull(Span::ZERO).intersect(unweighted.hull(Span::ZERO))
}
