//! Which rows of a tail entry were dropped as repeats, so that the log gives the same rows again without any id.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Positions among the rows that some offsets would have given without `dedupe`.
///
/// Tails are sent whole, so the lengths of the runs of stored and of dropped rows are in Elias's gamma code. That takes
/// two bytes for a lone repeat in a hundred rows, and never more than two bits a row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DroppedRows(Vec<u8>);

impl DroppedRows {
    /// `ranges` must ascend, and none may be empty.
    pub fn new(ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        let (mut bytes, mut bits, mut end) = (Vec::new(), 0usize, 0);
        for range in ranges {
            for number in [(range.start - end).saturating_add(1), (range.end - range.start).max(1)] {
                bits += number.ilog2() as usize;
                for place in (0..=number.ilog2()).rev() {
                    bytes.resize(bits / 8 + 1, 0);
                    bytes[bits / 8] |= ((number >> place) as u8 & 1) << (bits % 8);
                    bits += 1;
                }
            }
            end = range.end;
        }
        Self(bytes)
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let mut bits = self.0.iter().flat_map(|byte| (0..8).map(move |place| u64::from(byte >> place & 1)));
        let mut number = move || {
            let digits = bits.position(|bit| bit == 1).filter(|digits| *digits < u64::BITS as usize)?;
            (0..digits).try_fold(1u64, |number, _| Some(number << 1 | bits.next()?))
        };
        let mut end = 0u64;
        std::iter::from_fn(move || {
            let start = end.checked_add(number()? - 1)?;
            end = start.checked_add(number()?)?;
            Some(start..end)
        })
    }

    pub fn count(&self) -> u64 {
        self.ranges().map(|range| range.end - range.start).sum()
    }

    /// Joins those of consecutive tail entries. Each comes with the number of rows that its entry has stored.
    pub(crate) fn joined<'a>(parts: impl Iterator<Item = (&'a Self, u64)>) -> Self {
        let mut rows_before = 0u64;
        Self::new(parts.flat_map(|(dropped, stored)| {
            let shift = rows_before;
            rows_before = shift.saturating_add(stored).saturating_add(dropped.count());
            let moved = move |position: u64| shift.saturating_add(position).min(rows_before);
            dropped.ranges().map(move |range| moved(range.start)..moved(range.end))
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_survive_encoding_and_joining() {
        let ranges = [0..1, 2..5, 300..301, 1 << 40..1 << 41];
        assert!(DroppedRows::new(ranges.clone()).ranges().eq(ranges));
        let [first, none, last] = [vec![0..1, 8..10], vec![], vec![0..2, 3..4]].map(DroppedRows::new);
        let joined = DroppedRows::joined([(&first, 7), (&none, 100), (&last, 1), (&last, 5)].into_iter());
        assert!(joined.ranges().eq([0..1, 8..10, 110..112, 113..114, 114..116, 117..118]));
    }
}
