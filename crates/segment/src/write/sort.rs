//! A stable sort by one column after another, with only one of them in memory.
//!
//! The leading columns are packed into one word a row, for as long as they fit, and sorted by radix.
//! Each later column then orders the runs of rows that still tie.

use crate::rows::Keys;
use std::ops::Range;

const DIGIT_BITS: u32 = 11;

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
        let key = |row: usize| valid.is_none_or(|valid| valid[row]).then(|| keys[row]);
        let bounds = |(min, max): (i64, i64), key| (min.min(key), max.max(key));
        let (min, max) = (0..self.rows).filter_map(key).fold((i64::MAX, i64::MIN), bounds);
        let rank = |row| key(row).map_or(0, |key| key.abs_diff(min) + 1);
        if min <= max && !self.pack(max.abs_diff(min).saturating_add(1), rank) {
            self.refine(key);
        }
    }

    pub fn by_codes(&mut self, codes: &[u32]) {
        if !self.pack(codes.iter().copied().max().unwrap_or(0).into(), |row| codes[row].into()) {
            self.refine(|row| codes[row]);
        }
    }

    /// Appends a rank of at most `most` to each row's word, if that leaves room for the row's number.
    fn pack(&mut self, most: u64, rank: impl Fn(usize) -> u64) -> bool {
        let (more, row_bits) = (bits_for(most), bits_for(self.rows as u64));
        match &mut self.state {
            State::Packing { words, bits } if *bits + more + row_bits <= 64 => {
                words.iter_mut().enumerate().for_each(|(row, word)| *word = *word << more | rank(row));
                *bits += more;
                true
            }
            _ => false,
        }
    }

    /// Orders the rows that tie so far.
    pub fn refine<K: Ord + Copy>(&mut self, key: impl Fn(usize) -> K) {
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

    pub fn finish(mut self) -> Vec<u32> {
        self.take().0
    }

    /// The order so far, and its runs of ties.
    pub fn take(&mut self) -> (Vec<u32>, Vec<Range<u32>>) {
        match std::mem::replace(&mut self.state, State::Packing { words: Vec::new(), bits: 0 }) {
            State::Refining { order, ties } => (order, ties),
            State::Packing { mut words, bits } => {
                let (row_bits, mut ties) = (bits_for(self.rows as u64), Vec::new());
                words.iter_mut().zip(0..).for_each(|(word, row)| *word = *word << row_bits | row);
                radix_sort(&mut words, row_bits..row_bits + bits);
                find_ties(&words, 0, |a, b| a >> row_bits == b >> row_bits, &mut ties);
                (words.iter().map(|word| (word & ((1 << row_bits) - 1)) as u32).collect(), ties)
            }
        }
    }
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

/// A stable sort by some bits of the words.
fn radix_sort(words: &mut Vec<u64>, bits: Range<u32>) {
    if words.len() < 256 {
        return words.sort_by_key(|word| word.unbounded_shl(64 - bits.end).unbounded_shr(64 - bits.len() as u32));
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
