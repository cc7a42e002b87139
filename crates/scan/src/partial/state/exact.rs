//! Turns the states that round as they go into ones that do not, for an [exact](baton_types::scan::Scan::is_exact) scan.
//!
//! A state becomes exact when such a scan feeds it, or when an exact one is merged into it, and its bytes say so. The later
//! steps of a partitioned group-by, which have no row filter, therefore need not be told.

use super::{Accumulator, AggregateState};
use crate::{
    codec::{Malformed, Reader},
    partial::totals::Targets,
    sketch::{ExactMoments, Moments, Sketch, Sketches},
    vector::Vector,
};

fn converted<T: Copy, S: Sketch + From<T>>(rounded: &[T]) -> Sketches<S> {
    rounded.iter().map(|&it| S::from(it)).collect()
}

impl AggregateState {
    pub fn is_exact(&self) -> bool {
        use Accumulator::*;
        matches!(self.accumulator, ExactSum(_) | ExactMoments(..) | ExactComoments(..))
    }

    /// For an exact sum: the [remainders](crate::sketch::Exact::remainders) of each of these groups, if they all fit.
    pub fn remainders<const N: usize>(&self, groups: &[u32]) -> Option<Vec<[f64; N]>> {
        let Accumulator::ExactSum(sums) = &self.accumulator else { return None };
        groups.iter().map(|&group| sums.get(group).remainders()).collect()
    }

    /// This leaves a state that never rounds as it is.
    pub fn make_exact(&mut self) {
        self.accumulator = match &mut self.accumulator {
            Accumulator::DoubleSum(sums) => Accumulator::ExactSum(converted(sums.as_slice())),
            Accumulator::Moments(each, of_doubles) => {
                Accumulator::ExactMoments(converted(each.as_mut_slice()), *of_doubles)
            }
            Accumulator::Comoments(each, of_doubles) => {
                Accumulator::ExactComoments(converted(each.as_mut_slice()), *of_doubles)
            }
            _ => return,
        };
    }
}

/// Merges the moments that a summary has stored.
pub(super) fn add_stored_moments<const N: usize>(
    each: &mut Sketches<ExactMoments<N>>,
    targets: Targets,
    stored: &Vector,
) -> Result<(), Malformed> {
    let mut outcome = Ok(());
    targets.for_each(|row, group| {
        let mut from = Reader(stored.text(row));
        let merged = Moments::<N>::read(&mut from).map(|theirs| each.change(group, |mine| mine.merge(&theirs.into())));
        outcome = outcome.and(merged).and(from.end());
    });
    outcome
}
