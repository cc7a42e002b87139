//! Merges sorted dictionaries into one, without hashing or sorting their values again.

use super::words::{Head, shared_prefix};
use std::{hint::select_unpredictable, ops::Range};

/// So many bytes of a value are compared as a number, which leaves a byte for its length.
const KEY_BYTES: usize = 15;

/// The values of several dictionaries end to end, numbered from 1. Each dictionary is a *run* of ascending values.
pub struct SortedRuns {
    bytes: Vec<u8>,
    /// Where each number's value ends, from number 0.
    ends: Vec<usize>,
    /// How many values there are up to the end of each run that has any.
    run_ends: Vec<usize>,
}

/// The distinct values of some [`SortedRuns`].
pub struct MergedRuns {
    pub bytes: Vec<u8>,
    /// Where each is in `bytes`, in the order of the values.
    pub places: Vec<Range<usize>>,
    /// For each of the runs' numbers, its value's rank from 1.
    pub ranks: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The value's first bytes after those that all share, and then its length, up to one more than [`KEY_BYTES`].
    key: [u64; 2],
    number: u32,
}

impl Entry {
    #[inline(always)]
    fn key(self) -> u128 {
        u128::from(self.key[0]) << u64::BITS | u128::from(self.key[1])
    }
}

impl SortedRuns {
    pub fn new() -> Self {
        Self { bytes: Vec::new(), ends: vec![0], run_ends: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.ends.len() - 1
    }

    pub fn value_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Adds values to the open run, as [`crate::Dictionary::gather`] gives them.
    pub fn extend(&mut self, bytes: &[u8], ends: &[i64]) {
        self.ends.extend(ends.iter().map(|&end| self.bytes.len() + end as usize));
        self.bytes.extend_from_slice(bytes);
    }

    pub fn end_run(&mut self) {
        if self.len() > self.run_ends.last().copied().unwrap_or(0) {
            self.run_ends.push(self.len());
        }
    }

    #[inline]
    fn place(&self, number: usize) -> Range<usize> {
        self.ends[number - 1]..self.ends[number]
    }

    pub fn merge(mut self) -> MergedRuns {
        self.bytes.extend([0; Head::BYTES]);
        let edges = self.run_ends.iter().flat_map(|&end| [end, end % self.len() + 1]);
        let shared = shared_prefix(edges.map(|number| &self.bytes[self.place(number)]));
        let entry = |(place, number): (&[usize], u32)| {
            let start = place[1].min(place[0] + shared);
            let [first, second, ..] = Head::of(&self.bytes[start..], KEY_BYTES.min(place[1] - start)).ordered();
            Entry { key: [first, second | (place[1] - start).min(KEY_BYTES + 1) as u64], number }
        };
        let mut entries: Vec<_> = self.ends.windows(2).zip(1..).map(entry).collect();
        let mut merged = vec![Entry::default(); if self.run_ends.len() > 1 { entries.len() } else { 0 }];
        // For each number, a lower one with the same value, or else itself.
        let mut same_as: Vec<_> = (0..self.ends.len() as u32).collect();
        let mut run_ends = std::mem::take(&mut self.run_ends);
        while run_ends.len() > 1 {
            let (mut start, mut written) = (0, 0);
            let merge_pair = |ends: &[usize]| {
                let (first, second) = entries[start..ends[ends.len() - 1]].split_at(ends[0] - start);
                start = ends[ends.len() - 1];
                written += self.merge_two(first, second, &mut merged[written..], &mut same_as);
                written
            };
            run_ends = run_ends.chunks(2).map(merge_pair).collect();
            std::mem::swap(&mut entries, &mut merged);
        }
        drop(merged);
        let distinct = &entries[..run_ends.last().copied().unwrap_or(0)];
        let mut ranks = vec![0; same_as.len()];
        distinct.iter().zip(1..).for_each(|(entry, rank)| ranks[entry.number as usize] = rank);
        same_as.iter().enumerate().for_each(|(number, &first)| ranks[number] = ranks[first as usize]);
        let places = distinct.iter().map(|entry| self.place(entry.number as usize)).collect();
        MergedRuns { bytes: self.bytes, places, ranks }
    }

    /// Returns how many entries it has written. No branch depends on the order of short values, which is unpredictable.
    fn merge_two(&self, first: &[Entry], second: &[Entry], to: &mut [Entry], same_as: &mut [u32]) -> usize {
        let (mut i, mut j, mut written) = (0, 0, 0);
        while let (Some(one), Some(other)) = (first.get(i), second.get(j)) {
            let (mut takes_one, mut takes_other) = (one.key() <= other.key(), other.key() <= one.key());
            let is_cut = usize::from(one.key[1] as u8) > KEY_BYTES;
            if is_cut && one.key == other.key {
                let value = |entry: &Entry| &self.bytes[self.place(entry.number as usize)];
                let order = value(one).cmp(value(other));
                (takes_one, takes_other) = (order.is_le(), order.is_ge());
            }
            to[written] = *select_unpredictable(takes_one, one, other);
            same_as[other.number as usize] = select_unpredictable(takes_one & takes_other, one.number, other.number);
            (i, j, written) = (i + usize::from(takes_one), j + usize::from(takes_other), written + 1);
        }
        let rest = if i < first.len() { &first[i..] } else { &second[j..] };
        to[written..][..rest.len()].copy_from_slice(rest);
        written + rest.len()
    }
}
