//! Arrays with a number for each group, and the loops that add rows to them.

use crate::{
    codec::{Malformed, Reader, Writer},
    select::batch::compress,
};
use baton_segment::{BLOCK, Mask, count_bytes, prefetch, vectorized};
use std::ops::Range;

/// Up to this many neighbouring groups are [`Targets::Few`].
const FEW: usize = 64;
/// How many copies of the totals [`Targets::Few`] uses.
const COPIES: usize = 4;
/// Up to this many groups are counted by comparing all rows with each.
const COMPARED_GROUPS: usize = 32;
/// Up to this many are counted in narrow copies.
const COPIED_GROUPS: usize = 256;

/// The groups that some rows belong to.
#[derive(Clone, Copy)]
pub(crate) enum Targets<'a> {
    /// All rows are in one group, so their values can be reduced in registers first.
    Same { group: u32, rows: usize },
    /// All rows are among the `count` groups from `first`. Neighbouring rows then often share a group, and each
    /// addition would wait for the one before. So they are added to several copies of the totals in turn.
    Few { each: &'a [u32], first: u32, count: usize },
    /// Any groups: one for each row.
    Each(&'a [u32]),
}

/// The least range that has all these groups.
pub(crate) fn span_of(groups: &[u32]) -> Range<u32> {
    let bounds = |(min, max): (u32, u32), &group: &u32| (min.min(group), max.max(group));
    let (first, last) = vectorized(
        #[inline(always)]
        || groups.iter().fold((u32::MAX, 0), bounds),
    );
    first..last + 1
}

impl<'a> Targets<'a> {
    pub fn of(groups: &'a [u32]) -> Self {
        let span = span_of(groups);
        match span.len() {
            1 => Self::Same { group: span.start, rows: groups.len() },
            count @ ..=FEW if groups.len() >= 2 * FEW => Self::Few { each: groups, first: span.start, count },
            _ => Self::Each(groups),
        }
    }

    /// The groups of the rows at some positions.
    pub fn at<'r>(self, positions: &Mask, room: &'r mut Vec<u32>) -> Targets<'r> {
        match self {
            Self::Same { group, .. } => Targets::Same { group, rows: positions.count() },
            Self::Few { each, first, count } if positions.count() >= 2 * FEW => {
                compress(each, positions, room);
                Targets::Few { each: room, first, count }
            }
            Self::Few { each, .. } | Self::Each(each) => {
                compress(each, positions, room);
                Targets::Each(room)
            }
        }
    }

    /// As [`Self::at`], for positions that are listed.
    pub fn listed<'r>(self, positions: &[u16], room: &'r mut Vec<u32>) -> Targets<'r> {
        match self {
            Self::Same { group, .. } => Targets::Same { group, rows: positions.len() },
            Self::Few { each, .. } | Self::Each(each) => {
                room.clear();
                room.extend(positions.iter().map(|&position| each[usize::from(position)]));
                Targets::of(room)
            }
        }
    }

    /// Calls `visit` with each row and its group.
    #[inline(always)]
    pub fn for_each(self, mut visit: impl FnMut(usize, u32)) {
        match self {
            Self::Same { group, rows } => {
                for row in 0..rows {
                    visit(row, group);
                }
            }
            Self::Few { each, .. } | Self::Each(each) => {
                for (row, &group) in each.iter().enumerate() {
                    visit(row, group);
                }
            }
        }
    }

    /// Folds a value made from each of `items` into its group's total. `fold` is associative, and ignores `neutral`.
    #[inline(always)]
    pub fn fold<I: Copy, T: Copy>(
        self,
        totals: &mut [T],
        (items, value): (&[I], impl Fn(I) -> T),
        (neutral, fold): (T, impl Fn(T, T) -> T),
    ) {
        match self {
            Self::Same { group, .. } => vectorized(
                #[inline(always)]
                || {
                    totals[group as usize] =
                        items.iter().fold(totals[group as usize], |total, &it| fold(total, value(it)));
                },
            ),
            Self::Few { each, first, count } => {
                let mut copies = [[neutral; FEW]; COPIES];
                let mut add = |groups: &[u32], items: &[I]| {
                    for ((copy, &group), &item) in copies.iter_mut().zip(groups).zip(items) {
                        let total = &mut copy[group as usize % FEW];
                        *total = fold(*total, value(item));
                    }
                };
                let (each, items) = (each.as_chunks::<COPIES>(), items.as_chunks::<COPIES>());
                each.0.iter().zip(items.0).for_each(|(groups, items)| add(groups, items));
                add(each.1, items.1);
                for group in first as usize..first as usize + count {
                    totals[group] = copies.iter().fold(totals[group], |total, copy| fold(total, copy[group % FEW]));
                }
            }
            Self::Each(groups) => {
                update_each(totals, groups, items, |_, total, item| *total = fold(*total, value(item)))
            }
        }
    }
}

/// Calls `update` with each item, its group and that group's total.
///
/// The processor overlaps the cache misses of only a few dozen rows, and those are often of a few groups, such as one visit's
/// events. So totals that are not in its cache are prefetched much further ahead.
#[inline(always)]
fn update_each<I: Copy, T>(totals: &mut [T], groups: &[u32], items: &[I], mut update: impl FnMut(u32, &mut T, I)) {
    const CACHED_BYTES: usize = 512 << 10;
    const AHEAD: usize = 128;
    let mut rows = groups.iter().zip(items);
    if size_of_val(totals) > CACHED_BYTES {
        let (first, later) = groups.split_at(groups.len().min(AHEAD));
        first.iter().for_each(|&group| prefetch(totals, group as usize));
        for (&later, (&group, &item)) in later.iter().zip(rows) {
            prefetch(totals, later as usize);
            update(group, &mut totals[group as usize], item);
        }
        rows = groups[later.len()..].iter().zip(items.get(later.len()..).unwrap_or_default());
    }
    rows.for_each(|(&group, &item)| update(group, &mut totals[group as usize], item));
}

/// If few of `values` matter, finds them with vector instructions, visits them with their groups, and returns true.
#[inline(always)]
fn visit_if_few(each: &[u32], values: &[i64], matters: impl Fn(i64) -> bool, mut visit: impl FnMut(u32, i64)) -> bool {
    vectorized(
        #[inline(always)]
        || {
            let sample = &values[..values.len().min(64)];
            if sample.iter().filter(|&&value| matters(value)).count() * 4 > sample.len() {
                return false;
            }
            for (each, values) in each.chunks(BLOCK).zip(values.chunks(BLOCK)) {
                Mask::of(values, &matters)
                    .list(&mut [0; BLOCK])
                    .iter()
                    .for_each(|&row| visit(each[usize::from(row)], values[usize::from(row)]));
            }
            true
        },
    )
}

/// Adds the doubles that `words` stand for to their groups' sums.
pub(crate) fn add_doubles(sums: &mut [f64], targets: Targets, words: &[i64], to_double: impl Fn(i64) -> f64) {
    // The compiler must keep the order of additions of doubles, so it vectorizes only sums that are independent.
    const LANES: usize = 16;
    let Targets::Same { group, .. } = targets else {
        return targets.fold(sums, (words, to_double), (0.0, |sum, value| sum + value));
    };
    sums[group as usize] += vectorized(
        #[inline(always)]
        || {
            let ((whole, rest), mut lanes) = (words.as_chunks::<LANES>(), [0.0; LANES]);
            for words in whole {
                lanes.iter_mut().zip(words).for_each(|(lane, &word)| *lane += to_double(word));
            }
            lanes.into_iter().chain(rest.iter().map(|&word| to_double(word))).sum::<f64>()
        },
    );
}

/// A lower bound on `best` for all the groups among the targets.
pub(crate) fn lowest(best: &[i64], targets: Targets) -> i64 {
    let among = match targets {
        Targets::Same { group, .. } => &best[group as usize..][..1],
        Targets::Few { first, count, .. } => &best[first as usize..][..count],
        Targets::Each(each) if best.len() <= each.len() => best,
        Targets::Each(_) => &[i64::MIN],
    };
    among.iter().fold(i64::MAX, |min, &it| min.min(it))
}

/// Raises each group's `best` to the greatest of its `words ^ flip`. After a while few words can raise any.
pub(crate) fn raise(best: &mut [i64], targets: Targets, words: &[i64], flip: i64) {
    if let Targets::Few { each, .. } = targets {
        let lowest = lowest(best, targets);
        let raise = |group: u32, word: i64| best[group as usize] = best[group as usize].max(word ^ flip);
        if visit_if_few(each, words, |word| word ^ flip > lowest, raise) {
            return;
        }
    }
    targets.fold(best, (words, |word| word ^ flip), (i64::MIN, i64::max));
}

/// A count for each group. The array may be shorter than the number of groups, and the missing counts are 0. So a count
/// that stays 0 costs nothing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Counts(Vec<i64>);

impl Counts {
    #[inline]
    pub fn get(&self, group: u32) -> i64 {
        self.0.get(group as usize).copied().unwrap_or(0)
    }

    pub fn is_zero(&self) -> bool {
        self.0.iter().all(|&count| count == 0)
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
            (Some(weights), _) => targets.fold(self.first(groups), (weights, |it| it), (0, i64::wrapping_add)),
            (None, Targets::Same { group, rows }) => self.add(group, rows as i64),
            (None, Targets::Few { each, first, count: count @ ..=COMPARED_GROUPS }) => {
                count_by_comparing(&mut self.first(groups)[first as usize..][..count], first, each);
            }
            (None, Targets::Each(each)) if groups <= COPIED_GROUPS && (2 * groups..=BLOCK).contains(&each.len()) => {
                count_in_copies(&mut self.first(groups)[..groups], each);
            }
            (None, Targets::Few { each, .. } | Targets::Each(each)) => {
                targets.fold(self.first(groups), (each, |_| 1), (0, i64::wrapping_add));
            }
        }
    }

    /// Undoes [`Self::add_rows`].
    pub fn subtract_rows(&mut self, groups: usize, targets: Targets, weights: Option<&[i64]>) {
        match (weights, targets) {
            (Some(weights), _) => {
                targets.fold(self.first(groups), (weights, i64::wrapping_neg), (0, i64::wrapping_add))
            }
            (None, Targets::Same { group, rows }) => self.add(group, -(rows as i64)),
            (None, Targets::Few { each, .. } | Targets::Each(each)) => {
                targets.fold(self.first(groups), (each, |_| -1), (0, i64::wrapping_add));
            }
        }
    }

    pub fn merge(&mut self, groups: usize, other: &Self, targets: &[u32]) {
        if !other.0.is_empty() {
            self.add_rows(groups, Targets::Each(targets), Some(&other.0));
        }
    }

    /// Undoes [`Self::merge`].
    pub fn subtract(&mut self, groups: usize, other: &Self, targets: &[u32]) {
        if !other.0.is_empty() {
            self.subtract_rows(groups, Targets::Each(targets), Some(&other.0));
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * 8
    }

    pub fn write(&self, to: &mut Writer) {
        to.words(self.0.iter().copied());
    }

    /// What [`Self::write`] gives for the counts of only these groups.
    pub fn write_groups(&self, groups: &[u32], to: &mut Writer) {
        to.words_at(if self.0.is_empty() { &[] } else { groups }, |group| self.get(group));
    }

    pub fn read(groups: usize, from: &mut Reader) -> Result<Self, Malformed> {
        let counts = from.words()?;
        Malformed::unless(counts.len() <= groups).map(|()| Self(counts))
    }
}

/// Adds to the counts of a few groups, from the `first` on, how often each occurs.
fn count_by_comparing(counts: &mut [i64], first: u32, each: &[u32]) {
    for each in each.chunks(BLOCK) {
        vectorized(
            #[inline(always)]
            || {
                let mut narrow = [u8::MAX; BLOCK];
                narrow.iter_mut().zip(each).for_each(|(to, group)| *to = (group - first) as u8);
                for (count, group) in counts.iter_mut().zip(0u8..) {
                    *count += count_bytes(&narrow, group) as i64;
                }
            },
        );
    }
}

/// Adds to each group's count how often it occurs among up to [`BLOCK`].
fn count_in_copies(counts: &mut [i64], each: &[u32]) {
    let (mut copies, (whole, rest)) = ([[0u32; COPIED_GROUPS]; COPIES], each.as_chunks::<COPIES>());
    for groups in whole {
        copies.iter_mut().zip(groups).for_each(|(copy, &group)| copy[group as usize % COPIED_GROUPS] += 1);
    }
    rest.iter().for_each(|&group| counts[group as usize] += 1);
    vectorized(
        #[inline(always)]
        || {
            for (count, group) in counts.iter_mut().zip(0..COPIED_GROUPS) {
                *count += i64::from(copies.iter().map(|copy| copy[group]).sum::<u32>());
            }
        },
    );
}

/// An upper bound on the words' absolute values, which is at most twice too high.
fn magnitude(words: &[i64]) -> u128 {
    vectorized(
        #[inline(always)]
        || words.iter().fold(0, |bits, word| bits | (word ^ (word >> 63))),
    ) as u128
        + 1
}

/// Sums longs without overflow, by adding their upper and lower halves separately. There must be fewer than 2^31
/// values.
pub(crate) fn exact_sum(values: &[i64]) -> i128 {
    let add = |(upper, lower): (i64, i64), value: &i64| (upper + (value >> 32), lower + (value & 0xffff_ffff));
    let (upper, lower) = vectorized(
        #[inline(always)]
        || values.iter().fold((0, 0), add),
    );
    (i128::from(upper) << 32) + i128::from(lower)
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
        self.carry.is_zero()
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
        let low = self.low.first(groups);
        let cannot_overflow = |sums| magnitude(sums) + magnitude(values) * values.len() as u128 <= i64::MAX as u128;
        let each = match targets {
            Targets::Same { group, .. } => return self.add(group, exact_sum(values)),
            Targets::Few { first, count, .. } if cannot_overflow(&low[first as usize..][..count]) => {
                return targets.fold(low, (values, |it| it), (0, i64::wrapping_add));
            }
            Targets::Few { each, .. } | Targets::Each(each) => each,
        };
        let mut add = |group: u32, sum: &mut i64, value: i64| {
            let wrapped;
            (*sum, wrapped) = sum.overflowing_add(value);
            if wrapped {
                std::hint::cold_path();
                self.carry.add(group, value.signum());
            }
        };
        if !visit_if_few(each, values, |value| value != 0, |group, value| add(group, &mut low[group as usize], value)) {
            update_each(low, each, values, add);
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

    pub fn write_groups(&self, groups: &[u32], to: &mut Writer) {
        self.low.write_groups(groups, to);
        self.carry.write_groups(groups, to);
    }

    pub fn read(groups: usize, from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { low: Counts::read(groups, from)?, carry: Counts::read(groups, from)? })
    }
}
