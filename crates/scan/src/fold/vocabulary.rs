//! Vocabularies: global dictionaries, which give a column's strings numbers that hold across segments and queries.
//!
//! Every segment has its own codes. In a scan with many groups, turning each segment's codes into groups by way of
//! their strings costs more than everything else. So a pool caches the number that each code stands for, as scans meet
//! it. Lanes group by these numbers, and the strings are put back once, at the end. See journal/kernels.md.

use super::tables::{CodeHashes, CodeTables};
use crate::{partial::dictionary::Dictionary, select::batch::values_of_keys, vector::Vector};
use baton_segment::{Column, prefetch};
use baton_types::ColumnType;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

/// A pool's cache of vocabularies, by column name, and of the hashes of codes. Each of the two is emptied completely
/// when it outgrows the budget.
pub(crate) struct Vocabularies {
    budget: usize,
    by_name: Mutex<BTreeMap<String, Arc<Vocabulary>>>,
    hashes: Mutex<Arc<CodeHashes>>,
}

impl Vocabularies {
    pub fn new(budget: usize) -> Self {
        Self { budget, by_name: Mutex::default(), hashes: Mutex::new(Arc::new(CodeHashes::within(budget))) }
    }

    pub fn hashes(&self) -> Arc<CodeHashes> {
        let mut hashes = self.hashes.lock();
        if hashes.bytes() > self.budget {
            *hashes = Arc::new(CodeHashes::within(self.budget));
        }
        hashes.clone()
    }

    pub fn forget(&self) {
        self.by_name.lock().clear();
        self.hashes.lock().verdicts.forget();
    }

    pub fn of(&self, column: &str) -> Arc<Vocabulary> {
        let mut by_name = self.by_name.lock();
        if by_name.values().map(|it| it.bytes.load(Relaxed) + it.tables.bytes()).sum::<usize>() > self.budget {
            by_name.clear();
        }
        let new = || {
            let strings = Mutex::new(Dictionary::new(ColumnType::String));
            Arc::new(Vocabulary { strings, tables: CodeTables::default(), bytes: AtomicUsize::new(0) })
        };
        by_name.entry(column.to_owned()).or_insert_with(new).clone()
    }
}

/// The global dictionary of one column name.
pub(crate) struct Vocabulary {
    /// The string of each number. It only grows, so a number never changes its meaning.
    strings: Mutex<Dictionary>,
    /// For each code of each open column, its number plus 1, or 0 if that is not known yet.
    tables: CodeTables<AtomicU32>,
    /// The memory of `strings`.
    bytes: AtomicUsize,
}

/// One lane's use of a vocabulary for one key.
pub(crate) struct Numbering<'a> {
    vocabulary: &'a Vocabulary,
    /// The serial number and the table of the column that was read last.
    table: Option<(u64, Arc<[AtomicU32]>)>,
    /// For each number, its id in the lane's partial plus 1, or 0 if it has none yet.
    ids: Vec<u32>,
    /// What this lane has made the vocabulary grow by.
    added_bytes: usize,
    missing: Vec<u32>,
    found: Vec<u32>,
}

impl Vocabulary {
    /// Turns a dictionary of numbers into that of their strings.
    pub fn restore_strings(&self, numbers: &Dictionary) -> Dictionary {
        const AT_ONCE: usize = 4_096;
        let mut restored = Vector::new(ColumnType::String);
        restored.reserve(numbers.len());
        for numbers in numbers.values().words.chunks(AT_ONCE) {
            let guard = self.strings.lock();
            let strings = guard.values();
            numbers.iter().for_each(|&number| prefetch(&strings.words, number as usize));
            numbers.iter().for_each(|&number| prefetch(strings.text(number as usize), 0));
            numbers.iter().for_each(|&number| restored.push(strings.get(number as usize)));
        }
        Dictionary::of(restored)
    }
}

impl<'a> Numbering<'a> {
    pub fn new(vocabulary: &'a Vocabulary) -> Self {
        Self { vocabulary, table: None, ids: Vec::new(), added_bytes: 0, missing: Vec::new(), found: Vec::new() }
    }

    pub fn heap_bytes(&self) -> usize {
        self.ids.capacity() * 4 + self.added_bytes
    }

    /// Replaces `ids` with the id in `dictionary` of each of `slots`. A slot is one of the column's codes less its
    /// least code, and the dictionary holds vocabulary numbers.
    pub fn ids_of_slots(&mut self, column: &Column, slots: &[u32], dictionary: &mut Dictionary, ids: &mut Vec<u32>) {
        let table = match self.table.take() {
            Some((serial, table)) if serial == column.serial() => table,
            _ => {
                self.vocabulary.tables.get_or_make(column, || (column.min()..=column.max()).map(|_| 0.into()).collect())
            }
        };
        slots.iter().for_each(|&slot| prefetch(&table, slot as usize));
        ids.clear();
        ids.extend(slots.iter().map(|&slot| table[slot as usize].load(Relaxed).wrapping_sub(1)));
        if ids.iter().fold(0, |max, &number| number.max(max)) == u32::MAX {
            let mut missing = std::mem::take(&mut self.missing);
            missing.clear();
            missing.extend((0..).zip(&*ids).filter(|it| *it.1 == u32::MAX).map(|it| it.0));
            let mut values = Vector::default();
            values_of_keys(
                column,
                missing.iter().map(|&row| column.min() + i64::from(slots[row as usize])),
                &mut values,
            );
            self.learn(|strings, found| strings.intern(&values, found));
            for (&row, &number) in missing.iter().zip(&self.found) {
                table[slots[row as usize] as usize].store(number + 1, Relaxed);
                ids[row as usize] = number;
            }
            self.missing = missing;
        }
        self.table = Some((column.serial(), table));
        self.number_to_id(dictionary, ids);
    }

    /// As [`Self::ids_of_slots`], for a section that lacks the column.
    pub fn ids_of_values(&mut self, values: &Vector, dictionary: &mut Dictionary, ids: &mut Vec<u32>) {
        self.learn(|strings, found| strings.intern(values, found));
        ids.clone_from(&self.found);
        self.number_to_id(dictionary, ids);
    }

    fn learn(&mut self, intern: impl FnOnce(&mut Dictionary, &mut Vec<u32>)) {
        let mut strings = self.vocabulary.strings.lock();
        let before = strings.heap_bytes();
        intern(&mut strings, &mut self.found);
        self.added_bytes += strings.heap_bytes() - before;
        self.vocabulary.bytes.fetch_add(strings.heap_bytes() - before, Relaxed);
    }

    fn number_to_id(&mut self, dictionary: &mut Dictionary, numbers: &mut [u32]) {
        let most = numbers.iter().fold(0, |max, &number| number.max(max)) as usize;
        if self.ids.len() <= most {
            self.ids.resize(most + 1, 0);
        }
        numbers.iter().for_each(|&number| prefetch(&self.ids, number as usize));
        for number in numbers {
            let id = &mut self.ids[*number as usize];
            if *id == 0 {
                *id = dictionary.add_new(i64::from(*number)) + 1;
            }
            *number = *id - 1;
        }
    }
}
