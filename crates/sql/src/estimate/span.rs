//! Interval arithmetic: what an operation can give for any values within two spans.

use baton_types::scan::Operator;

/// The numbers from `low` to `high`. Either end may be infinite.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Span {
    pub low: f64,
    pub high: f64,
}

impl Span {
    pub const ALL: Self = Self { low: f64::NEG_INFINITY, high: f64::INFINITY };
    /// The span of a value that is certainly null.
    pub const EMPTY: Self = Self { low: f64::INFINITY, high: f64::NEG_INFINITY };
    pub const ZERO: Self = Self { low: 0.0, high: 0.0 };

    /// Makes a span. An end that is NaN becomes infinite, so that side is unbounded.
    pub fn new(low: f64, high: f64) -> Self {
        Self { low: low.max(f64::NEG_INFINITY), high: high.min(f64::INFINITY) }
    }

    pub fn point(value: f64) -> Self {
        Self::new(value, value)
    }

    pub fn is_empty(self) -> bool {
        self.low > self.high
    }

    pub fn is_finite(self) -> bool {
        self.low.is_finite() && self.high.is_finite()
    }

    pub fn contains(self, value: f64) -> bool {
        self.low <= value && value <= self.high
    }

    /// The least span that holds both.
    pub fn hull(self, other: Self) -> Self {
        Self { low: self.low.min(other.low), high: self.high.max(other.high) }
    }

    pub fn intersect(self, other: Self) -> Self {
        Self { low: self.low.max(other.low), high: self.high.min(other.high) }
    }

    pub fn scaled(self, factor: f64) -> Self {
        self.combine(Operator::Multiply, Self::point(factor))
    }

    /// Applies `function`, which must never decrease, to both ends.
    pub fn map(self, function: impl Fn(f64) -> f64) -> Self {
        if self.is_empty() { self } else { Self::new(function(self.low), function(self.high)) }
    }

    pub fn abs(self) -> Self {
        self.hull(self.scaled(-1.0)).intersect(Self::new(self.low.max(-self.high).max(0.0), f64::INFINITY))
    }

    pub fn combine(self, operator: Operator, right: Self) -> Self {
        if self.is_empty() || right.is_empty() {
            return Self::EMPTY;
        }
        match operator {
            Operator::Add => Self::new(self.low + right.low, self.high + right.high),
            Operator::Subtract => Self::new(self.low - right.high, self.high - right.low),
            Operator::Multiply => self.corners(right, |a, b| a * b),
            Operator::Divide if right.low < 0.0 && right.high >= 0.0 || right == Self::ZERO => Self::ALL,
            // Adding zero turns a negative zero into the positive one, so that dividing by it keeps the sign.
            Operator::Divide => self.corners(right, |a, b| a / (b + 0.0)),
            Operator::Remainder => {
                let most = right.abs().high;
                self.hull(Self::ZERO).intersect(Self::new(-most, most))
            }
        }
    }

    /// Returns the smallest span that contains `operation` of every pair of ends. A NaN, as from zero times infinity,
    /// counts as zero, which is what the finite values next to that end give.
    fn corners(self, right: Self, operation: fn(f64, f64) -> f64) -> Self {
        let corners = [self.low, self.high].map(|a| [right.low, right.high].map(|b| operation(a, b)));
        let points = corners.as_flattened().iter().map(|it| Self::point(if it.is_nan() { 0.0 } else { *it }));
        points.fold(Self::EMPTY, Self::hull)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_lies_within_the_span_of_its_operands() {
        let ends = [f64::NEG_INFINITY, -7.0, -0.5, 0.0, 0.25, 3.0, f64::INFINITY];
        let spans: Vec<_> = ends.iter().flat_map(|low| ends.map(|high| Span::new(*low, high))).collect();
        let within = |span: Span| {
            [-90.0, -7.0, -0.5, 0.0, 0.25, 1.0, 3.0, 90.0].into_iter().filter(move |it| span.contains(*it))
        };
        for (left, right) in spans.iter().flat_map(|left| spans.iter().map(|right| (*left, *right))) {
            for (a, b) in within(left).flat_map(|a| within(right).map(move |b| (a, b))) {
                assert!(left.abs().contains(a.abs()));
                let results = [
                    (Operator::Add, a + b),
                    (Operator::Subtract, a - b),
                    (Operator::Multiply, a * b),
                    (Operator::Divide, a / b),
                    (Operator::Remainder, a % b),
                ];
                for (operator, result) in results.into_iter().filter(|(_, result)| result.is_finite()) {
                    assert!(
                        left.combine(operator, right).contains(result),
                        "{left:?} {operator:?} {right:?}: {result}"
                    );
                }
            }
        }
    }
}
