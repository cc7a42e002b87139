//! Arrays with a number for each group, and the loops that add rows to them.

use crate::codec::{Malformed, Reader, Writer};

/// The groups that some rows belong to.
#[derive(Clone, Copy)]
pub(crate) enum Targets<'a> {
    /// All in one group, so that they can be reduced in registers first.
    Same {
        group: u32,
        rows: usize,
    },
    Each(&'a [u32]),
}

impl<'a> Targets<'a> {
    pub fn of(groups: &'a [u32]) -> Self {
        match groups {
            [first, .., last] if first == last && groups.iter().fold(0, |any, it| any | (it ^ first)) == 0 => {
                Self::Same { group: *first, rows: groups.len() }
            }
            _ => Self::Each(groups),
        }
    }

    /// Calls `visit` with each row and its group.
    #[inline]
    pub fn for_each(self, mut visit: impl FnMut(usize, u32)) {
        match self {
            Self::Same { group, rows } => (0..rows).for_each(|row| visit(row, group)),
            Self::Each(groups) => groups.iter().enumerate().for_each(|(row, &group)| visit(row, group)),
        }
    }

    /// Folds `values` into their groups' `totals` with an associative `fold`.
    #[inline]
    pub fn fold<T: Copy>(self, totals: &mut [T], values: impl Iterator<Item = T>, fold: impl Fn(T, T) -> T) {
        match self {
            Self::Same { group, .. } => totals[group as usize] = values.fold(totals[group as usize], fold),
            Self::Each(groups) => groups.iter().zip(values).for_each(|(&group, value)| {
                let total = &mut totals[group as usize];
                *total = fold(*total, value);
            }),
        }
    }
}

/// A count for each group. It may stop short, and the rest are 0: so a count that stays 0 costs nothing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Counts(Vec<i64>);

impl Counts {
    #[inline]
    pub fn get(&self, group: u32) -> i64 {
        self.0.get(group as usize).copied().unwrap_or(0)
    }

    fn first(&mut self, groups: usize) -> &mut [i64] {
        if self.0.len() < groups {
            self.0.resize(groups, 0);
        }
        &mut self.0
    }

    pub fn add(&mut self, group: u32, amount: i64) {
        let count = &mut self.first(group as usize + 1)[group as usize];
        *count = count.wrapping_add(amount);
    }

    /// Adds each row's weight, or else 1. There are `groups` in all.
    pub fn add_rows(&mut self, groups: usize, targets: Targets, weights: Option<&[i64]>) {
        match (weights, targets) {
            (Some(weights), _) => targets.fold(self.first(groups), weights.iter().copied(), i64::wrapping_add),
            (None, Targets::Same { group, rows }) => self.add(group, rows as i64),
            (None, Targets::Each(each)) => targets.fold(self.first(groups), each.iter().map(|_| 1), i64::wrapping_add),
        }
    }

    pub fn merge(&mut self, groups: usize, other: &Self, targets: &[u32]) {
        if !other.0.is_empty() {
            self.add_rows(groups, Targets::Each(targets), Some(&other.0));
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * 8
    }

    pub fn write(&self, to: &mut Writer) {
        to.words(self.0.iter().copied());
    }

    pub fn read(groups: usize, from: &mut Reader) -> Result<Self, Malformed> {
        let counts = from.words()?;
        Malformed::unless(counts.len() <= groups).map(|()| Self(counts))
    }
}

/// An exact sum for each group: `low + carry * 2^64`. The carries take no room and no time until a sum overflows.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sums {
    low: Counts,
    carry: Counts,
}

impl Sums {
    #[inline]
    pub fn get(&self, group: u32) -> i128 {
        (i128::from(self.carry.get(group)) << 64).wrapping_add(self.low.get(group).into())
    }

    pub fn all_fit_a_long(&self) -> bool {
        self.carry.0.iter().all(|&carry| carry == 0)
    }

    pub fn add(&mut self, group: u32, amount: i128) {
        let total = amount.wrapping_add(self.low.get(group).into());
        self.low.first(group as usize + 1)[group as usize] = total as i64;
        let carry = (total.wrapping_sub((total as i64).into()) >> 64) as i64;
        if carry != 0 {
            self.carry.add(group, carry);
        }
    }

    pub fn add_rows(&mut self, groups: usize, targets: Targets, values: &[i64]) {
        match targets {
            Targets::Same { group, .. } => {
                // Halves cannot overflow within a batch, and unlike 128-bit sums they vectorise.
                let halves = |(high, low), &value: &i64| (high + (value >> 32), low + (value & 0xffff_ffff));
                let (high, low): (i64, i64) = values.iter().fold((0, 0), halves);
                self.add(group, (i128::from(high) << 32) + i128::from(low));
            }
            Targets::Each(each) => {
                let low = self.low.first(groups);
                for (&group, &value) in each.iter().zip(values) {
                    let (sum, wrapped) = low[group as usize].overflowing_add(value);
                    low[group as usize] = sum;
                    if wrapped {
                        std::hint::cold_path();
                        self.carry.add(group, value.signum());
                    }
                }
            }
        }
    }

    pub fn merge(&mut self, groups: usize, other: &Self, targets: &[u32]) {
        self.add_rows(groups, Targets::Each(targets), &other.low.0);
        self.carry.merge(groups, &other.carry, targets);
    }

    pub fn heap_bytes(&self) -> usize {
        self.low.heap_bytes() + self.carry.heap_bytes()
    }

    pub fn write(&self, to: &mut Writer) {
        self.low.write(to);
        self.carry.write(to);
    }

    pub fn read(groups: usize, from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { low: Counts::read(groups, from)?, carry: Counts::read(groups, from)? })
    }
}
