//! The least and greatest values of numeric columns. They bound what a sample can have missed.

use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Ends are rounded outwards to four significant bits. So a table's ranges seldom change, and keep no erased row's value.
const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - 4;

/// For each column that has had a value: its name, and two numbers between which all its values lie.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValueRanges(Arc<Vec<(String, f64, f64)>>);

/// Rounds towards infinity. NaN is above all numbers.
fn round_up(value: f64) -> f64 {
    let dropped = (1 << DROPPED_BITS) - 1;
    match value {
        _ if value.is_nan() => f64::INFINITY,
        0.0.. => f64::from_bits((value.to_bits() + dropped) & !dropped),
        _ => f64::from_bits(value.to_bits() & !dropped),
    }
}

impl ValueRanges {
    fn position(&self, column: &str) -> Result<usize, usize> {
        self.0.binary_search_by(|(name, ..)| name.as_str().cmp(column))
    }

    /// The bounds on a column's values. `None` if the column has only ever been null.
    pub fn of(&self, column: &str) -> Option<(f64, f64)> {
        self.position(column).ok().map(|position| (self.0[position].1, self.0[position].2))
    }

    /// Widens a column's range to include `low` and `high`.
    pub fn widen(&mut self, column: &str, low: f64, high: f64) {
        // Adding zero makes a negative zero positive.
        let (low, high) = (-round_up(-low) + 0.0, round_up(high) + 0.0);
        match self.position(column) {
            Ok(position) if self.0[position].1 <= low && high <= self.0[position].2 => {}
            Ok(position) => {
                let (_, least, greatest) = &mut Arc::make_mut(&mut self.0)[position];
                (*least, *greatest) = (least.min(low), greatest.max(high));
            }
            Err(position) => Arc::make_mut(&mut self.0).insert(position, (column.to_owned(), low, high)),
        }
    }

    /// Widens these ranges to include those of `other`.
    pub fn include(&mut self, other: &Self) {
        other.0.iter().for_each(|(column, low, high)| self.widen(column, *low, *high));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_rounded_outwards_and_only_grow() {
        let mut ranges = ValueRanges::default();
        ranges.widen("b", 0.0, 100.0);
        ranges.widen("a", 17.0, 17.0);
        ranges.widen("b", -0.3, 5.0);
        ranges.widen("c", 1.0, f64::NAN);
        let found = ["a", "b", "c", "d"].map(|column| ranges.of(column));
        assert_eq!(found, [Some((16.0, 18.0)), Some((-0.3125, 104.0)), Some((1.0, f64::INFINITY)), None]);
    }
}
