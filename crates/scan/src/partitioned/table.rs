//! The table in which one partition's groups are found by their keys.
//!
//! A group's keys are a row of words: a number as it is, and a string as its id in a dictionary of the partition's own.

use super::chunk::KeyColumn;
use crate::{
    partial::dictionary::{Dictionary, look_up},
    vector::Vector,
};
use baton_segment::{prefetch, vectorized};
use baton_types::scan::Expr;
use foldhash::fast::RandomState;
use std::{hash::BuildHasher, hint::select_unpredictable};

/// So many rows are hashed, and their slots prefetched, before the first is looked up.
const AT_ONCE: usize = 128;
/// With this many slots for each row, few look-ups meet another row first, which is a branch that cannot be foreseen.
const SLOTS_PER_ROW: usize = 3;
/// Rows that take no more words than this are likely to be in the processor's cache, and are not prefetched.
const CACHED_WORDS: usize = 1 << 15;

/// Gives numbers to groups, in the order in which they first appear.
pub(super) struct KeyTable {
    /// For each key that is a string. A string that is the only key needs no `rows`.
    dictionaries: Vec<Option<Dictionary>>,
    /// A word for each key. Once a number has been null, further words have a bit for each key that is.
    rows: WordRows,
    incoming: Vec<u64>,
    ids: Vec<u32>,
}

impl KeyTable {
    /// `sizes` are those of a similar table, if there was one.
    pub fn new(keys: &[Expr], sizes: &[usize]) -> Self {
        let size = |position: usize| sizes.get(position).copied().unwrap_or(0);
        let dictionary = |(position, key): (usize, &Expr)| {
            let mut dictionary = Some(Dictionary::new(key.kind())).filter(|it| it.values().is_text)?;
            dictionary.reserve(size(position));
            Some(dictionary)
        };
        let dictionaries = keys.iter().enumerate().map(dictionary).collect();
        let rows = WordRows::new(keys.len().max(1), size(keys.len()));
        Self { dictionaries, rows, incoming: Vec::new(), ids: Vec::new() }
    }

    pub fn sizes(&self) -> Vec<usize> {
        let strings = self.dictionaries.iter().map(|it| it.as_ref().map_or(0, Dictionary::len));
        strings.chain([self.rows.len()]).collect()
    }

    /// The number of groups. Without keys there is always one.
    pub fn len(&self) -> usize {
        match &self.dictionaries[..] {
            [] => 1,
            [Some(only)] => only.len(),
            _ => self.rows.len(),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        let strings: usize = self.dictionaries.iter().flatten().map(Dictionary::heap_bytes).sum();
        strings + self.rows.words.capacity() * size_of::<u64>() + size_of_val(&self.rows.slots[..])
    }

    /// Replaces `groups` with the number of each group that the `keys` have. There must be one.
    pub fn find_or_add(&mut self, keys: &[KeyColumn], groups: &mut Vec<u32>) {
        match &mut self.dictionaries[..] {
            [] => return *groups = vec![0],
            [Some(only)] => return intern(only, &keys[0], &mut self.ids, groups),
            _ => {}
        }
        let has_null_number = |key: &KeyColumn| !key.values.is_text && !key.values.nulls.is_empty();
        if self.rows.width == keys.len() && keys.iter().any(has_null_number) {
            self.rows.widen(keys.len().div_ceil(64));
        }
        let width = self.rows.width;
        self.incoming.clear();
        self.incoming.resize(keys[0].len() * width, 0);
        for (position, (key, dictionary)) in keys.iter().zip(&mut self.dictionaries).enumerate() {
            let rows = self.incoming.chunks_exact_mut(width);
            if let Some(dictionary) = dictionary {
                intern(dictionary, key, &mut self.ids, groups);
                rows.zip(&*groups).for_each(|(row, &id)| row[position] = id.into());
                continue;
            }
            rows.zip(&key.values.words).for_each(|(row, &word)| row[position] = word as u64);
            for (row, &is_null) in self.incoming.chunks_exact_mut(width).zip(&key.values.nulls) {
                row[position] = select_unpredictable(is_null, 0, row[position]);
                row[keys.len() + position / 64] |= u64::from(is_null) << (position % 64);
            }
        }
        groups.resize(keys[0].len(), 0);
        self.rows.find_or_add(&self.incoming, groups);
    }

    pub fn into_columns(self) -> Vec<KeyColumn> {
        let (keys, WordRows { width, words, .. }) = (self.dictionaries.len(), self.rows);
        let rows = || words[width..].chunks_exact(width);
        let column = |(position, dictionary): (usize, Option<Dictionary>)| match dictionary {
            Some(strings) => {
                let ids = (keys > 1).then(|| rows().map(move |row| row[position] as u32).collect());
                KeyColumn { values: strings.into_values(), ids }
            }
            None => {
                let mut values =
                    Vector { words: rows().map(move |row| row[position] as i64).collect(), ..Vector::default() };
                if width > keys {
                    values.nulls.extend(rows().map(|row| row[keys + position / 64] >> (position % 64) & 1 == 1));
                }
                KeyColumn::plain(values)
            }
        };
        self.dictionaries.into_iter().enumerate().map(column).collect()
    }
}

/// Replaces `ids` with the id of each group's string.
fn intern(dictionary: &mut Dictionary, key: &KeyColumn, scratch: &mut Vec<u32>, ids: &mut Vec<u32>) {
    let Some(positions) = &key.ids else { return dictionary.intern(&key.values, ids) };
    dictionary.intern(&key.values, scratch);
    ids.resize(positions.len(), 0);
    look_up(scratch, positions, ids);
}

/// Distinct rows of words, with an open-addressed index.
struct WordRows {
    width: usize,
    /// The rows, one after another, after one that is not in use.
    words: Vec<u64>,
    /// Each is a row's position in `words`, or 0 if it is free. Their number is a power of two.
    slots: Vec<u32>,
    seed: u64,
}

impl WordRows {
    fn new(width: usize, expected: usize) -> Self {
        let mut words = Vec::with_capacity((1 + expected + expected / 8) * width);
        words.resize(width, 0);
        let slots = vec![0; (expected * SLOTS_PER_ROW).next_power_of_two()];
        Self { width, words, slots, seed: RandomState::default().hash_one(0) }
    }

    fn len(&self) -> usize {
        self.words.len() / self.width - 1
    }

    /// Appends so many words of 0 to each row.
    fn widen(&mut self, more: usize) {
        let zeros = std::iter::repeat_n(0, more);
        self.words =
            self.words.chunks_exact(self.width).flat_map(|row| row.iter().copied().chain(zeros.clone())).collect();
        self.width += more;
        self.rebuild(self.len());
    }

    fn rebuild(&mut self, expected: usize) {
        let old = std::mem::replace(self, Self::new(self.width, expected));
        self.find_or_add(&old.words[old.width..], &mut vec![0; old.len()]);
    }

    /// Writes the number of each of the `incoming` rows.
    fn find_or_add(&mut self, incoming: &[u64], found: &mut [u32]) {
        if (self.len() + found.len()) * (SLOTS_PER_ROW - 1) > self.slots.len() {
            self.rebuild(self.len() + found.len());
        }
        vectorized(
            #[inline(always)]
            move || {
                for (incoming, found) in incoming.chunks(AT_ONCE * self.width).zip(found.chunks_mut(AT_ONCE)) {
                    match self.width {
                        1 => self.find_or_add_few(1, incoming, found),
                        2 => self.find_or_add_few(2, incoming, found),
                        3 => self.find_or_add_few(3, incoming, found),
                        width => self.find_or_add_few(width, incoming, found),
                    }
                }
            },
        );
    }

    /// `width` is the table's own. The loops are compiled for it where the caller gives a constant.
    #[inline(always)]
    fn find_or_add_few(&mut self, width: usize, incoming: &[u64], found: &mut [u32]) {
        let mut next = self.words.len() / width;
        self.words.resize(self.words.len() + incoming.len(), 0);
        let (words, slots, seed) = (&mut self.words[..], &mut self.slots[..], self.seed);
        let (last_slot, mut places) = (slots.len() - 1, [0; AT_ONCE]);
        let mix = |hash: u64, word: u64| {
            let product = (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            product ^ product >> 32
        };
        for (place, row) in places.iter_mut().zip(incoming.chunks_exact(width)) {
            *place = (mix(row.iter().copied().fold(seed, mix), 0) >> 32) as usize & last_slot;
        }
        if words.len() > CACHED_WORDS {
            places.iter().for_each(|&place| prefetch(slots, place));
            places.iter().for_each(|&place| prefetch(words, slots[place] as usize * width));
        }
        for ((row, found), &home) in incoming.chunks_exact(width).zip(found).zip(&places) {
            let mut place = home;
            let held = loop {
                let held = slots[place] as usize;
                let difference = words[held * width..][..width].iter().zip(row).fold(0, |all, (a, b)| all | a ^ b);
                // One branch for a free slot and for the row's own, since only other rows are rare.
                if difference.min(held as u64) == 0 {
                    break held;
                }
                place = (place + 1) & last_slot;
            };
            words[next * width..][..width].copy_from_slice(row);
            let position = select_unpredictable(held == 0, next, held) as u32;
            next += usize::from(held == 0);
            (slots[place], *found) = (position, position - 1);
        }
        self.words.truncate(next * width);
    }
}
