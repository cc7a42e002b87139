//! Caches of lookup tables that have an entry for each code of a column. A table is kept from scan to scan, for as long
//! as its column is open.

use crate::{
    fingerprint::Fingerprinter,
    key_hash::hash_of_each_code,
    select::{KeptVerdicts, LineChecksums},
};
use baton_segment::Column;
use baton_types::scan::LookupId;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU16, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

/// Tables of closed columns are swept out whenever the number of tables is a multiple of this.
const FORGET_EVERY: usize = 16;
/// A dictionary is hashed whole for a partitioned scan that has a group for so many of its strings. Later scans gain too.
const STRINGS_PER_GROUP: usize = 16;
/// The verdicts of `LIKE` may take the budget divided by this.
const VERDICTS_IN_BUDGET: usize = 8;

/// A table for each open column. The key is [`Column::serial`] and not the file, so that what was read from a damaged
/// copy is never applied to the next copy. A column may have a table for each `K`.
#[derive(Default)]
pub(crate) struct CodeTables<T, K = ()> {
    tables: Mutex<BTreeMap<(u64, K), Table<T>>>,
    bytes: AtomicUsize,
}

struct Table<T> {
    column: Weak<u64>,
    entries: Arc<[T]>,
}

impl<T, K: Copy + Ord + Default> CodeTables<T, K> {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn get(&self, column: &Column) -> Option<Arc<[T]>> {
        self.get_of(K::default(), column)
    }

    fn get_of(&self, kind: K, column: &Column) -> Option<Arc<[T]>> {
        self.tables.lock().get(&(column.serial(), kind)).map(|table| table.entries.clone())
    }

    pub fn get_or_make(&self, column: &Column, make: impl FnOnce() -> Arc<[T]>) -> Arc<[T]> {
        self.get_or_make_of(K::default(), column, make)
    }

    fn sweep(&self, tables: &mut BTreeMap<(u64, K), Table<T>>) {
        for (_, gone) in tables.extract_if(.., |_, table| table.column.strong_count() == 0) {
            self.bytes.fetch_sub(size_of_val(&*gone.entries), Relaxed);
        }
    }

    fn get_or_make_of(&self, kind: K, column: &Column, make: impl FnOnce() -> Arc<[T]>) -> Arc<[T]> {
        if let Some(known) = self.get_of(kind, column) {
            return known;
        }
        let entries = make();
        let mut tables = self.tables.lock();
        // Sweep only now and then, so that the cost for each table is small.
        if tables.len().is_multiple_of(FORGET_EVERY) {
            self.sweep(&mut tables);
        }
        let table = tables.entry((column.serial(), kind)).or_insert_with(|| {
            self.bytes.fetch_add(size_of_val(&*entries), Relaxed);
            Table { column: column.watch(), entries }
        });
        table.entries.clone()
    }
}

/// The hashes of the strings that codes stand for.
#[derive(Default)]
pub(crate) struct CodeHashes {
    /// The hashes that sieves and partitions use. Each table starts at its column's least code.
    pub of_keys: CodeTables<u32>,
    /// The entries that sketches of distinct values use, and classes plus 1. They are 0 until a scan meets their code.
    pub entries: CodeTables<AtomicU32, Option<LookupId>>,
    /// Whole fingerprints, and their lowest bits. Each table starts at its column's least code.
    fingerprints: CodeTables<u128, Fingerprinter>,
    short_fingerprints: CodeTables<u32, Fingerprinter>,
    pub verdicts: KeptVerdicts,
    lengths: CodeTables<AtomicU16>,
    /// These have an entry for each line of a column, and not for each code.
    line_checksums: CodeTables<AtomicU32>,
    /// Once the tables take this many bytes, no further table of `entries` is cached.
    budget: usize,
}

impl CodeHashes {
    pub fn within(budget: usize) -> Self {
        let for_verdicts = budget / VERDICTS_IN_BUDGET;
        Self { budget: budget - for_verdicts, verdicts: KeptVerdicts::within(for_verdicts), ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        let fingerprints = self.fingerprints.bytes() + self.short_fingerprints.bytes();
        fingerprints + self.of_keys.bytes() + self.entries.bytes() + self.lengths.bytes() + self.line_checksums.bytes()
    }

    /// The hashes of a column's strings, if they are known or so many `groups` make them worth keeping.
    pub fn for_partitions(&self, column: &Column, groups: usize) -> Option<Arc<[u32]>> {
        match column.dictionary().len() <= groups * STRINGS_PER_GROUP && self.bytes() < self.budget {
            true => Some(self.of_keys.get_or_make(column, || hash_of_each_code(column))),
            false => self.of_keys.get(column),
        }
    }

    /// The same for their fingerprints. Those are large, so they leave room for the other tables.
    pub fn fingerprints_for(&self, column: &Column, by: Fingerprinter, groups: usize) -> Option<Arc<[u128]>> {
        let (strings, known) = (column.dictionary().len(), self.fingerprints.get_of(by, column));
        if known.is_some() || strings > groups * STRINGS_PER_GROUP {
            return known;
        }
        let has_room = || self.bytes() + strings * size_of::<u128>() < self.budget / 2;
        if !has_room() {
            self.fingerprints.sweep(&mut self.fingerprints.tables.lock());
        }
        has_room().then(|| self.fingerprints.get_or_make_of(by, column, || by.of_each_code(column)))
    }

    /// The same for the lowest bits of their fingerprints, which so many `rows` are to look up.
    pub fn short_fingerprints_for(&self, column: &Column, by: Fingerprinter, rows: usize) -> Option<Arc<[u32]>> {
        let whole = self.fingerprints.get_of(by, column);
        let is_worthwhile = whole.is_some() || column.dictionary().len() <= rows * STRINGS_PER_GROUP;
        let make = || whole.unwrap_or_else(|| by.of_each_code(column)).iter().map(|&it| it as u32).collect();
        match is_worthwhile && self.bytes() < self.budget {
            true => Some(self.short_fingerprints.get_or_make_of(by, column, make)),
            false => self.short_fingerprints.get_of(by, column),
        }
    }

    /// The table of the codes' classes that scans share. If there is none, it is made if that `is_worthwhile` and there is room.
    pub fn classes_for(&self, lookup: LookupId, column: &Column, is_worthwhile: bool) -> Option<Arc<[AtomicU32]>> {
        let make = || (0..=column.max()).map(|_| AtomicU32::new(0)).collect();
        match is_worthwhile && self.bytes() < self.budget {
            true => Some(self.entries.get_or_make_of(Some(lookup), column, make)),
            false => self.entries.get_of(Some(lookup), column),
        }
    }

    /// The table of [`Lengths`](super::lengths::Lengths). If there is none and one `is_worthwhile`, it is made, and shared if there is room.
    pub fn lengths_for(&self, column: &Column, is_worthwhile: bool) -> Option<Arc<[AtomicU16]>> {
        let make = || (0..=column.max()).map(|_| AtomicU16::new(0)).collect();
        match is_worthwhile && self.bytes() < self.budget {
            true => Some(self.lengths.get_or_make(column, make)),
            false => self.lengths.get(column).or_else(|| is_worthwhile.then(make)),
        }
    }

    /// The table that scans share, or else one for the caller alone.
    pub fn entries_for(&self, column: &Column) -> Arc<[AtomicU32]> {
        self.cached_entries_for(column).unwrap_or_else(|| no_entries(column))
    }

    /// The table that scans share, if there is one or room for it.
    pub fn cached_entries_for(&self, column: &Column) -> Option<Arc<[AtomicU32]>> {
        match self.bytes() < self.budget {
            true => Some(self.entries.get_or_make(column, || no_entries(column))),
            false => self.entries.get(column),
        }
    }
}

impl LineChecksums for CodeHashes {
    fn of(&self, column: &Column, is_worthwhile: bool) -> Option<Arc<[AtomicU32]>> {
        let make = || (0..column.lines()).map(|_| AtomicU32::new(0)).collect();
        // They leave room for the other tables, which save more time for their size.
        match is_worthwhile && self.bytes() < self.budget / 2 {
            true => Some(self.line_checksums.get_or_make(column, make)),
            false => self.line_checksums.get(column),
        }
    }
}

fn no_entries(column: &Column) -> Arc<[AtomicU32]> {
    (0..=column.max()).map(|_| AtomicU32::new(0)).collect()
}
