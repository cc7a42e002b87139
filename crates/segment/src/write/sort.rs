//! A stable sort by one column after another, with only one of them in memory.
//!
//! The leading columns are packed into one word a row, for as long as they fit, and sorted by radix, or
//! merged if they come in a few sorted runs.
//! Each later column then orders the runs of rows that still tie.

use crate::{rows::Keys, vectorized};
use std::ops::Range;

const DIGIT_BITS: u32 = 11;
const CACHED_WORDS: usize = 1 << 20;

/// Computes the sorted order of some rows, given one sort column after another.
pub struct Sorter {
    rows: usize,
    state: State,
}

enum State {
    /// For each row, the leading columns' ranks, in `bits` bits.
    Packing {
        words: Vec<u64>,
        bits: u32,
    },
    Refining {
        order: Vec<u32>,
        ties: Vec<Range<u32>>,
    },
}

fn bits_for(most: u64) -> u32 {
    64 - most.leading_zeros()
}

impl Sorter {
    pub fn new(rows: usize) -> Self {
        Self { rows, state: State::Packing { words: vec![0; rows], bits: 0 } }
    }

    /// Adds a sort column, with nulls first.
    pub fn by(&mut self, keys: &Keys) {
        match keys {
            Keys::Codes(codes) => self.by_codes(codes),
            Keys::Numbers { keys, valid } => self.by_numbers(keys, valid.as_deref()),
        }
    }

    pub fn by_numbers(&mut self, keys: &[i64], valid: Option<&[bool]>) {
        let Some(valid) = valid else {
            let (min, max) = bounds_of(keys);
            if !self.pack(max.abs_diff(min), keys.iter().map(|key| key.wrapping_sub(min) as u64)) {
                self.refine(|row| keys[row]);
            }
            return;
        };
        let key = |row: usize| valid[row].then(|| keys[row]);
        let bounds = |(min, max): (i64, i64), key| (min.min(key), max.max(key));
        let (min, max) = (0..self.rows).filter_map(key).fold((i64::MAX, i64::MIN), bounds);
        let rank = |row| key(row).map_or(0, |key| key.abs_diff(min) + 1);
        if min <= max && !self.pack(max.abs_diff(min).saturating_add(1), (0..keys.len()).map(rank)) {
            self.refine(key);
        }
    }

    pub fn by_codes(&mut self, codes: &[u32]) {
        if !self.pack(bounds_of(codes).1.max(0) as u64, codes.iter().map(|&code| code.into())) {
            self.refine(|row| codes[row]);
        }
    }

    /// Appends a rank of at most `most` to each row's word, if that leaves room for the row's number.
    fn pack(&mut self, most: u64, ranks: impl Iterator<Item = u64>) -> bool {
        let (more, row_bits) = (bits_for(most), bits_for(self.rows as u64));
        match &mut self.state {
            State::Packing { words, bits } if *bits + more + row_bits <= 64 => {
                words.iter_mut().zip(ranks).for_each(|(word, rank)| *word = *word << more | rank);
                *bits += more;
                true
            }
            _ => false,
        }
    }

    /// Orders the rows that tie so far.
    fn refine<K: Ord + Copy>(&mut self, key: impl Fn(usize) -> K) {
        let (mut order, ties) = self.take();
        let (mut run, mut still_tied) = (Vec::new(), Vec::new());
        for tie in ties {
            let rows = &mut order[tie.start as usize..tie.end as usize];
            run.clear();
            run.extend(rows.iter().map(|&row| (key(row as usize), row)));
            run.sort_by_key(|&(key, _)| key);
            rows.iter_mut().zip(&run).for_each(|(row, sorted)| *row = sorted.1);
            find_ties(&run, tie.start, |a, b| a.0 == b.0, &mut still_tied);
        }
        self.state = State::Refining { order, ties: still_tied };
    }

    pub fn finish(self) -> Vec<u32> {
        match self.state {
            State::Refining { order, .. } => order,
            State::Packing { mut words, bits } => sort_packed(&mut words, bits),
        }
    }

    /// The order so far, and its runs of ties.
    pub fn take(&mut self) -> (Vec<u32>, Vec<Range<u32>>) {
        match std::mem::replace(&mut self.state, State::Packing { words: Vec::new(), bits: 0 }) {
            State::Refining { order, ties } => (order, ties),
            State::Packing { mut words, bits } => {
                let (order, row_bits, mut ties) =
                    (sort_packed(&mut words, bits), bits_for(self.rows as u64), Vec::new());
                find_ties(&words, 0, |a, b| a >> row_bits == b >> row_bits, &mut ties);
                (order, ties)
            }
        }
    }
}

/// The least and the greatest of the keys.
pub fn bounds_of<T: crate::Lane>(keys: &[T]) -> (i64, i64) {
    vectorized(
        #[inline(always)]
        || keys.iter().fold((i64::MAX, i64::MIN), |(min, max), &key| (min.min(key.into()), max.max(key.into()))),
    )
}

/// Appends each row's number to its word of so many bits, sorts the words, and returns the rows in their order.
fn sort_packed(words: &mut Vec<u64>, bits: u32) -> Vec<u32> {
    let row_bits = bits_for(words.len() as u64);
    let runs = vectorized(
        #[inline(always)]
        || {
            words.iter_mut().zip(0..).for_each(|(word, row)| *word = *word << row_bits | row);
            1 + words.iter().zip(words.iter().skip(1)).filter(|(word, next)| word > next).count()
        },
    );
    // The standard sort merges the runs that it finds. A round of that costs as much as a digit, or half beyond the cache.
    let rounds_for_a_digit = if words.len() > CACHED_WORDS { 2 } else { 1 };
    if runs.next_power_of_two().ilog2() <= rounds_for_a_digit * bits.div_ceil(DIGIT_BITS) {
        words.sort();
    } else {
        radix_sort(words, row_bits..row_bits + bits);
    }
    words.iter().map(|word| (word & ((1 << row_bits) - 1)) as u32).collect()
}

fn find_ties<T>(sorted: &[T], mut at: u32, tie: impl Fn(&T, &T) -> bool, ties: &mut Vec<Range<u32>>) {
    for run in sorted.chunk_by(tie) {
        let end = at + run.len() as u32;
        if run.len() > 1 {
            ties.push(at..end);
        }
        at = end;
    }
}

/// Sorts by some bits of the words, above which there are none. Ties keep their order if their lower bits ascend.
pub fn radix_sort(words: &mut Vec<u64>, bits: Range<u32>) {
    if words.len() < 1 << DIGIT_BITS {
        return words.sort_unstable();
    }
    let passes = (bits.len() as u32).div_ceil(DIGIT_BITS);
    let (digit_bits, mut sorted) = ((bits.len() as u32).div_ceil(passes.max(1)), vec![0; words.len()]);
    for shift in (0..passes).map(|pass| bits.start + pass * digit_bits) {
        let ones = (1 << digit_bits.min(bits.end - shift)) - 1;
        let digit = |word: u64| (word >> shift & ones) as usize % (1 << DIGIT_BITS);
        let mut next = [0u32; 1 << DIGIT_BITS];
        words.iter().for_each(|&word| next[digit(word)] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for &word in &*words {
            sorted[next[digit(word)] as usize] = word;
            next[digit(word)] += 1;
        }
        std::mem::swap(words, &mut sorted);
    }
}
