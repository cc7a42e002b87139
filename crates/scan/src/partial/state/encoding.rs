//! The bytes of an aggregate's state in a partial.

use super::{Accumulator, AggregateState, match_accumulator, operand};
use crate::{
    codec::{Malformed, Reader, Writer},
    partial::{
        dictionary::{Dictionary, Pairs},
        totals::{Counts, Sums},
    },
    sketch::{Sketch, Sketches},
    vector::{Vector, to_double, to_word},
};
use baton_types::scan::Function;

/// This number comes before an exact state. Any other begins with a number of groups.
const EXACT: u64 = 1 << 32;

impl AggregateState {
    fn write_form(&self, to: &mut Writer) {
        if self.is_exact() {
            to.number(EXACT);
        }
    }

    pub fn write(&self, to: &mut Writer) {
        self.write_form(to);
        self.counted.write(to);
        match_accumulator!(&self.accumulator, sketches => sketches.write(to),
            Accumulator::Nothing | Accumulator::SameAs(_) => {}
            Accumulator::LongSum(sums) => sums.write(to),
            Accumulator::DoubleSum(sums) => to.words(sums.iter().map(|&sum| to_word(sum))),
            Accumulator::Extreme { words, .. } => to.words(words.iter().copied()),
            Accumulator::Funnels(it) => it.write(to),
            Accumulator::FirstRows(it) => it.write(to),
            Accumulator::Values(accumulator) => {
                accumulator.0.values().write(to);
                accumulator.1.write(to);
            }
        );
    }

    /// What [`Self::write`] gives for the state of only these groups. It must not keep sets.
    pub fn write_groups(&self, groups: &[u32], to: &mut Writer) {
        self.write_form(to);
        self.counted.write_groups(groups, to);
        match_accumulator!(&self.accumulator, sketches => groups.iter().for_each(|&group| sketches.get(group).write(to)),
            Accumulator::Nothing | Accumulator::SameAs(_) => {}
            Accumulator::LongSum(sums) => sums.write_groups(groups, to),
            Accumulator::DoubleSum(sums) => to.words_at(groups, |group| to_word(sums[group as usize])),
            Accumulator::Extreme { words, .. } => to.words_at(groups, |group| words[group as usize]),
            Accumulator::Funnels(it) => it.write_groups(groups, to),
            Accumulator::FirstRows(it) => it.write_groups(groups, to),
            Accumulator::Values(_) => unreachable!("a partitioned scan has no distinct counts"),
        );
    }

    /// Fills an empty state of `function`.
    pub fn read(mut self, function: &Function, groups: usize, from: &mut Reader) -> Result<Self, Malformed> {
        if Reader(from.0).number()? == EXACT {
            from.number()?;
            self.make_exact();
        }
        let mut state = Self { counted: Counts::read(groups, from)?, ..self };
        let one_each = |from: &mut Reader| from.words().ok().filter(|words| words.len() == groups).ok_or(Malformed);
        match_accumulator!(&mut state.accumulator, sketches => *sketches = Sketches::read(groups, from)?,
            Accumulator::Nothing | Accumulator::SameAs(_) => {}
            Accumulator::LongSum(sums) => *sums = Sums::read(groups, from)?,
            Accumulator::DoubleSum(sums) => *sums = one_each(from)?.into_iter().map(to_double).collect(),
            Accumulator::Extreme { words, .. } => *words = one_each(from)?,
            Accumulator::Funnels(it) => it.read(groups, from)?,
            Accumulator::FirstRows(it) => it.read(groups, from)?,
            Accumulator::Values(accumulator) => {
                accumulator.0 = Dictionary::of(Vector::read(operand(function).ok_or(Malformed)?.kind(), from)?);
                accumulator.1 = Pairs::read([groups, accumulator.0.len()], from)?;
            }
        );
        if let Accumulator::Words(each, weights) = &mut state.accumulator {
            *weights = (0..groups as u32).map(|group| each.get(group).weight()).sum();
        }
        Ok(state)
    }
}
