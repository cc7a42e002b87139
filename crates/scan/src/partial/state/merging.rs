//! Adds the state of one aggregate to that of another, or takes it away again.

use super::{Accumulator, AggregateState};
use crate::{
    partial::{rowwise::change_set, totals::Targets},
    sketch::{Sketch, Sketches},
};
use std::{borrow::Cow, ops::Add};

impl AggregateState {
    /// Makes this state and `other` both exact if one of them is.
    fn match_exactness<'a>(&mut self, other: &'a Self) -> Cow<'a, Self> {
        let mut other = Cow::Borrowed(other);
        if other.is_exact() {
            self.make_exact();
        } else if self.is_exact() {
            other.to_mut().make_exact();
        }
        other
    }

    /// Merges each group of `other` into the group that `targets` gives for it. This state must already have grown to
    /// `groups` groups.
    pub fn merge(&mut self, groups: usize, other: &Self, targets: &[u32]) {
        let other = &*self.match_exactness(other);
        self.counted.merge(groups, &other.counted, targets);
        match (&mut self.accumulator, &other.accumulator) {
            (Accumulator::Nothing, Accumulator::Nothing) | (Accumulator::SameAs(_), Accumulator::SameAs(_)) => {}
            (Accumulator::LongSum(mine), Accumulator::LongSum(theirs)) => mine.merge(groups, theirs, targets),
            (Accumulator::DoubleSum(mine), Accumulator::DoubleSum(theirs)) => {
                Targets::Each(targets).fold(mine, (theirs, |it| it), (0.0, f64::add));
            }
            (Accumulator::Extreme { words: mine, .. }, Accumulator::Extreme { words: theirs, .. }) => {
                Targets::Each(targets).fold(mine, (theirs, |it| it), (i64::MIN, i64::max));
            }
            (Accumulator::LeastText(mine), Accumulator::LeastText(theirs)) => mine.merge(theirs, targets),
            (Accumulator::GreatestText(mine), Accumulator::GreatestText(theirs)) => mine.merge(theirs, targets),
            (Accumulator::Distinct(mine), Accumulator::Distinct(theirs)) => mine.merge(theirs, targets),
            (Accumulator::Apache(mine, ..), Accumulator::Apache(theirs, ..)) => mine.merge(theirs, targets),
            (Accumulator::Quantiles { sketches: mine, .. }, Accumulator::Quantiles { sketches, .. }) => {
                mine.merge(sketches, targets)
            }
            (Accumulator::Moments(mine, _), Accumulator::Moments(theirs, _)) => mine.merge(theirs, targets),
            (Accumulator::Comoments(mine, _), Accumulator::Comoments(theirs, _)) => mine.merge(theirs, targets),
            (Accumulator::ExactSum(mine), Accumulator::ExactSum(theirs)) => mine.merge(theirs, targets),
            (Accumulator::ExactMoments(mine, _), Accumulator::ExactMoments(theirs, _)) => mine.merge(theirs, targets),
            (Accumulator::ExactComoments(mine, _), Accumulator::ExactComoments(theirs, _)) => {
                mine.merge(theirs, targets)
            }
            (Accumulator::Earliest(mine), Accumulator::Earliest(theirs)) => mine.merge(theirs, targets),
            (Accumulator::Latest(mine), Accumulator::Latest(theirs)) => mine.merge(theirs, targets),
            (Accumulator::Funnels(mine), Accumulator::Funnels(theirs)) => mine.merge(theirs, targets),
            (Accumulator::FirstRows(mine), Accumulator::FirstRows(theirs)) => mine.merge(theirs, targets),
            (Accumulator::Words(mine, weights), Accumulator::Words(theirs, _)) => {
                for (group, &target) in (0..).zip(targets) {
                    change_set(mine, weights, target, |set| set.merge(theirs.get(group)));
                }
            }
            (Accumulator::Values(mine), Accumulator::Values(theirs)) => {
                let mut ids = Vec::new();
                mine.0.intern(theirs.0.values(), &mut ids);
                mine.1.merge(&theirs.1, targets, &ids, [groups, mine.0.len()]);
            }
            _ => panic!("merged the partials of two different scans"),
        }
    }

    /// As [`Self::merge`], for some groups only. Each of `moves` is a group of `other` and its target. Neither state may
    /// keep sets.
    pub fn merge_groups(&mut self, other: &Self, moves: impl Iterator<Item = (u32, u32)> + Clone) {
        fn each<S: Sketch>(mine: &mut Sketches<S>, theirs: &Sketches<S>, moves: impl Iterator<Item = (u32, u32)>) {
            moves.for_each(|(from, to)| mine.change(to, |sketch| sketch.merge(theirs.get(from))));
        }
        use Accumulator::*;
        let other = &*self.match_exactness(other);
        for (from, to) in moves.clone().filter(|(from, _)| other.counted.get(*from) != 0) {
            self.counted.add(to, other.counted.get(from));
        }
        match (&mut self.accumulator, &other.accumulator) {
            (Nothing, Nothing) | (SameAs(_), SameAs(_)) => {}
            (LongSum(mine), LongSum(theirs)) => moves.for_each(|(from, to)| mine.add(to, theirs.get(from))),
            (DoubleSum(mine), DoubleSum(theirs)) => {
                moves.for_each(|(from, to)| mine[to as usize] += theirs[from as usize])
            }
            (Extreme { words: mine, .. }, Extreme { words: theirs, .. }) => {
                moves.for_each(|(from, to)| mine[to as usize] = mine[to as usize].max(theirs[from as usize]));
            }
            (LeastText(mine), LeastText(theirs)) => each(mine, theirs, moves),
            (GreatestText(mine), GreatestText(theirs)) => each(mine, theirs, moves),
            (Distinct(mine), Distinct(theirs)) => each(mine, theirs, moves),
            (Apache(mine, ..), Apache(theirs, ..)) => each(mine, theirs, moves),
            (Quantiles { sketches: mine, .. }, Quantiles { sketches: theirs, .. }) => each(mine, theirs, moves),
            (Moments(mine, _), Moments(theirs, _)) => each(mine, theirs, moves),
            (Comoments(mine, _), Comoments(theirs, _)) => each(mine, theirs, moves),
            (ExactSum(mine), ExactSum(theirs)) => each(mine, theirs, moves),
            (ExactMoments(mine, _), ExactMoments(theirs, _)) => each(mine, theirs, moves),
            (ExactComoments(mine, _), ExactComoments(theirs, _)) => each(mine, theirs, moves),
            (Earliest(mine), Earliest(theirs)) => each(mine, theirs, moves),
            (Latest(mine), Latest(theirs)) => each(mine, theirs, moves),
            _ => panic!("merged the groups of two different aggregates"),
        }
    }

    /// Undoes [`Self::merge`]. Returns false if it cannot, and the state must then be dropped.
    pub fn subtract(&mut self, groups: usize, other: &Self, targets: &[u32]) -> bool {
        self.counted.subtract(groups, &other.counted, targets);
        match (&mut self.accumulator, &other.accumulator) {
            (Accumulator::Nothing, Accumulator::Nothing) => true,
            (Accumulator::LongSum(mine), Accumulator::LongSum(theirs)) => {
                (0..).zip(targets).for_each(|(group, &target)| mine.add(target, theirs.get(group).wrapping_neg()));
                true
            }
            // An extreme is unchanged if the rows taken out did not reach it. `i64::MIN` also stands for a group
            // without values.
            (Accumulator::Extreme { words: mine, .. }, Accumulator::Extreme { words: theirs, .. }) => {
                theirs.iter().zip(targets).all(|(&word, &target)| word == i64::MIN || word < mine[target as usize])
            }
            _ => false,
        }
    }
}
